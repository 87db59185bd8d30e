"""What the cases share.

A case is a function that is named for its bug, such as `C13a` or `X6_private`. Its file's `run` sets the scene, calls it,
and returns what was wrong, or nothing if the promise held.
"""

import os
import time
from typing import TypeVar

PROGRAM = os.environ["TRIMTAB_BIN"]
Case = TypeVar("Case")


class CouldNotRun(Exception):
    """The set-up of a case failed, so it shows nothing."""


def racy(case: Case) -> Case:
    """Marks a case whose outcome depends on a race or on the machine's load. It may pass, or fail to set its scene."""
    return case


def heavy(case):
    """Marks a case that takes gigabytes, or dozens of processes. Only one of these runs at a time."""
    return case


def need(condition, what):
    if not condition:
        raise CouldNotRun(what)
    return condition


def until(wanted, seconds, pause=0.2):
    deadline = time.time() + seconds
    while not (found := wanted()) and time.time() < deadline:
        time.sleep(pause)
    return found
