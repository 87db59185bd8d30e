"""Makes the global random generators depend on a key, and on nothing that ran before."""

from __future__ import annotations

import contextlib
import hashlib
import random
from collections.abc import Iterator

import numpy
import torch


def _number(key: object) -> int:
    return int.from_bytes(hashlib.sha256(repr(key).encode()).digest()[:8], "little")


def seed(*key: object) -> None:
    """Seeds the generators of torch, Python and numpy."""
    number = _number(key)
    torch.default_generator.manual_seed(number)
    random.seed(number)
    numpy.random.seed(number % 2**32)


@contextlib.contextmanager
def all_seeded(*key: object) -> Iterator[None]:
    """Like `seed`, but afterwards the three go on where they were."""
    of_torch, of_python, of_numpy = (
        torch.default_generator.get_state(),
        random.getstate(),
        numpy.random.get_state(),
    )
    seed(*key)
    try:
        yield
    finally:
        torch.default_generator.set_state(of_torch)
        random.setstate(of_python)
        numpy.random.set_state(of_numpy)


@contextlib.contextmanager
def seeded(*key: object) -> Iterator[None]:
    """Within it, torch's generator for the CPU depends on `key` alone. Afterwards it goes on where it was."""
    state = torch.default_generator.get_state()
    torch.default_generator.manual_seed(_number(key))
    try:
        yield
    finally:
        torch.default_generator.set_state(state)
