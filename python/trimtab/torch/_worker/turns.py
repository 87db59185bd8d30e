"""Gives each pass the user's global variables and closures for itself, although passes take turns in one process.

- A pass begins with what the last one to end has left, as in a plain loop.
- Until it ends, it sees no other's changes, and nothing else sees its own.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator, MutableMapping
from typing import Any

import numpy
import torch
from torch import Tensor

from .._trace import Attributes
from .marks import is_of_a_file, is_too_large


def without_logs(containers: list[Any]) -> list[Any]:
    """A log would take ever longer to copy."""
    return [it for it in containers if not is_too_large(it)]


def keeping_names(containers: list[Any]) -> Callable[[], None]:
    """Returns a function that gives the files among them any present name that they then lack.

    An import or the compiler defines a name only once.
    """
    defined = [(it, it.copy()) for it in containers if is_of_a_file(it)]

    def define_again() -> None:
        for variables, before in defined:
            variables.update(before | variables)

    return define_again


class Values(Attributes):
    """The items of some containers, and the values in some tensors or arrays, which passes may write in place."""

    def __init__(self, containers: list[Any], arrays: list[Any]) -> None:
        super().__init__((), containers)
        self._files = list(filter(is_of_a_file, containers))
        self._arrays = [(it, it.detach().clone() if isinstance(it, Tensor) else it.copy()) for it in arrays]

    def now(self) -> Values:
        """What the same containers and arrays hold at present."""
        return Values([it for it, _ in self._saved], [it for it, _ in self._arrays])

    def restore_changes(self, since: Values) -> None:
        """Restores only the items that are other objects than in `since`, and whole lists or sets that have any."""
        earlier = {id(current): saved for current, saved in since._saved}
        for current, saved in self._saved:
            before = earlier[id(current)]
            if isinstance(current, MutableMapping):
                current.update({key: it for key, it in saved.items() if before.get(key, before) is not it})
            elif list(map(id, saved)) != list(map(id, before)):
                current.clear()
                (current.update if isinstance(current, set) else current.extend)(saved)

    def restore(self) -> None:
        define_again = keeping_names(self._files)
        super().restore()
        define_again()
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
        self._shared = without_logs(containers), arrays
        self._own: Values | None = None

    @contextlib.contextmanager
    def taking_one(self, has_ended: Callable[[], bool]) -> Iterator[None]:
        between_passes = Values(*self._shared)
        if self._own:
            self._own.restore()
        try:
            yield
        finally:
            if has_ended():
                self._own = None
            else:
                self._own = Values(*self._shared)
                between_passes.restore()
