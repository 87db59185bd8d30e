"""Gives each pass the user's global variables and closures for itself, although passes take turns in one process.

- A pass begins with what the last one to end has left, as in a plain loop.
- Until it ends, it sees no other's changes, and nothing else sees its own.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator
from typing import Any

import numpy
import torch
from torch import Tensor

from .._trace import Attributes
from .marks import is_of_a_file, is_too_large


class _Values(Attributes):
    """The items of some containers, and the values in some tensors or arrays, which passes may write in place."""

    def __init__(self, containers: list[Any], arrays: list[Any]) -> None:
        super().__init__((), containers)
        self._files = list(filter(is_of_a_file, containers))
        self._arrays = [(it, it.detach().clone() if isinstance(it, Tensor) else it.copy()) for it in arrays]

    def restore(self) -> None:
        # An import or the compiler defines a name only once, so none is removed.
        defined = [(it, it.copy()) for it in self._files]
        super().restore()
        for variables, before in defined:
            variables.update(before | variables)
        for current, saved in self._arrays:
            # One that cannot be written to has not changed, but it differs from itself if it holds a NaN.
            with contextlib.suppress(RuntimeError, ValueError):
                if not isinstance(current, Tensor):
                    numpy.copyto(current, saved)
                elif not torch.equal(current, saved):
                    current.data.copy_(saved)


class Turns:
    """Those of one pass."""

    def __init__(self, containers: list[Any], arrays: list[Any]) -> None:
        # A log would take ever longer to copy.
        self._shared = [it for it in containers if not is_too_large(it)], arrays
        self._own: _Values | None = None

    @contextlib.contextmanager
    def taking_one(self, has_ended: Callable[[], bool]) -> Iterator[None]:
        between_passes = _Values(*self._shared)
        if self._own:
            self._own.restore()
        yield
        if has_ended():
            self._own = None
        else:
            self._own = _Values(*self._shared)
            between_passes.restore()
