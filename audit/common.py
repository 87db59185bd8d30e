"""The record, and the jobs that it is about.

A record is a folder of `*.jsonl` files, one for each writer. Every line has a `kind` and a Unix time `at`,
and is written whole and at once, so a writer that is killed loses nothing that it had noted.
"""

import hashlib
import json
import os
import time
import tomllib
from collections.abc import Iterable
from pathlib import Path

WORKLOAD = os.environ.get("AUDIT_WORKLOAD", "second")
JOB_FILES = {path.stem: path for path in sorted((Path(__file__).parent / "jobs" / WORKLOAD).glob("*.toml"))}
SPECS = {name: tomllib.loads(path.read_text()) for name, path in JOB_FILES.items()}
LONG_JOBS = [] if WORKLOAD.startswith("tide") else ["wide", "lossy", "triple"]
HOST_COUNT, RACKS = {
    "short": (8, None),
    "third": (24, None),
    "fourth": (14, 7),
    "fifth": (15, 5),
    "sixth": (12, 6),
    "seventh": (13, 4),
    "eighth": (10, 5),
    "large": (141, 9),
    "tide": (128, 8),
    "tide-late": (128, 8),
}.get(WORKLOAD, (12, None))
TARGETED = WORKLOAD in ("third", "fourth", "fifth", "sixth", "seventh", "large")
FORKS = WORKLOAD in ("fourth", "fifth", "sixth", "seventh", "eighth")
REBUILDS = WORKLOAD in ("sixth", "seventh", "eighth")
FLOODS = AILMENTS = WORKLOAD in ("sixth", "seventh")
THREADS = {"fourth": [2, 3, 1], "fifth": [1, 2, 1, 4], "seventh": [1, 1, 2]}.get(WORKLOAD, [1])


def shape(job):
    """The job file that a job's id stands for: `short-3` is `short`."""
    return job.split("-")[0]


def fingerprint(value: object) -> str:
    data = value if isinstance(value, bytes) else json.dumps(value, sort_keys=True).encode()
    return hashlib.sha256(data).hexdigest()[:16]


def result(step):
    """The part of a step's record that hosts and faults must not change."""
    layers = [
        [layer["demand"], layer["dropped"], layer["rerouted"], layer["bias_e4"]] for layer in step["layers"]
    ]
    return fingerprint([step["digest"], step["loss"], step["heldout_loss"], step["metrics"], layers])


def report(verdicts: Iterable[tuple[object, str]], label: str = "") -> bool:
    """Prints each as it comes, and gives whether a promise was broken."""
    is_broken = False
    for held, what in verdicts:
        print(f"{label:27} {'held' if held else 'BROKEN':7} {what.removesuffix(' []')}".lstrip(), flush=True)
        is_broken |= not held
    return is_broken


class Log:
    def __init__(self, folder, writer):
        os.makedirs(folder, exist_ok=True)
        self.file = os.open(f"{folder}/{writer}.jsonl", os.O_WRONLY | os.O_CREAT | os.O_APPEND, 0o644)

    def note(self, kind, **fields):
        os.write(self.file, json.dumps({"kind": kind, "at": time.time(), **fields}).encode() + b"\n")


def load(*folders):
    """Every line under the folders, oldest first."""
    paths = [path for folder in folders for path in Path(folder).rglob("*.jsonl")]
    return sorted((json.loads(line) for path in paths for line in path.open()), key=lambda line: line["at"])
