"""Shows whether the values that a model's code keeps have changed, at any depth.

Each number, string or tensor gets a name, such as `blocks.0.statistics['mean']`, and a *mark* that is equal for equal
values. Only containers, objects of the user's classes and transformers' configurations are looked into.
"""

from __future__ import annotations

import collections
import itertools
import numbers
import zlib
from collections.abc import Iterable
from types import FunctionType, ModuleType
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from .._code import Cell
from .._model import Model

GLOBAL, CLOSURE = "the global variable ", "the variable "
# What the names of the values begin with that all the passes of a process share.
SHARED = GLOBAL, CLOSURE
OF_EVERY_MODULE = set(vars(nn.Module()))

_DEPTH_MAX = 5
# Of a larger container only the length counts, or the first items if it is shared and so may be a log. Of a larger
# tensor, a sample and its count of writes do.
_ITEMS_MAX = 1024
_VALUES_MAX = 1 << 18
_MUTABLE = (dict, collections.OrderedDict, collections.defaultdict, list, set, collections.deque)
_WHOLE = (int, float, str, type(None), Tensor, nn.Module)
_PRINTED = (int, float, str, type(None), bytes, itertools.count, torch.dtype, numpy.bool_, numbers.Number)

# For each name, the value and its mark.
Marks = dict[str, tuple[object, object]]


def changed(before: Marks, after: Marks) -> list[str]:
    """A new global variable is no change, and nor is an item that is added to one, as to a log."""
    names = (it for it in before | after if it in before or not it.startswith(SHARED))
    return [it for it in names if it not in before or it not in after or before[it][1] != after[it][1]]


def touched(before: Marks, after: Marks) -> set[str]:
    """Those that have changed, or hold another object of the same value."""
    return {
        *changed(before, after),
        *(it for it in after if it not in before or before[it][0] is not after[it][0]),
    }


class Marker:
    def __init__(self, model: Model) -> None:
        self._files, self._closures = model.files, model.closures

    def marks(self, named: Iterable[tuple[str, object]]) -> Marks:
        found: Marks = {}
        for name, value in named:
            self._add(found, name, value, _DEPTH_MAX)
        return found

    def globals(self) -> Marks:
        return self.marks(self.variables().items())

    def variables(self) -> dict[str, object]:
        """The variables of closures, and the global ones of the user's files without what those import or define."""
        of_closures: dict[str, object] = {
            CLOSURE + name: tuple(it.get("value") for it in cells) for name, cells in self._closures.items()
        }
        return of_closures | {
            self.global_name(file, name): value
            for file, module in self._files.items()
            for name, value in vars(module).items()
            if not name.startswith("__") and not isinstance(value, ModuleType | type)
            if not (isinstance(value, FunctionType) and value.__name__ == name)
        }

    @staticmethod
    def global_name(file: str, name: str) -> str:
        return GLOBAL + (name if file == "model" else f"{file}.{name}")

    def containers(self, modules: Iterable[nn.Module]) -> list[Any]:
        """The dictionaries, lists and sets within the modules' attributes, and those of the objects there."""
        return self._containers(
            it for module in modules for name, it in vars(module).items() if name not in OF_EVERY_MODULE
        )

    def global_containers(self) -> list[Any]:
        """Each file's dictionary of global variables, each closure's variable, and the containers within those."""
        tables: list[Any] = [vars(it) for it in self._files.values()]
        tables += itertools.chain(*self._closures.values())
        return tables + self._containers(
            [it for table in tables for name, it in table.items() if not name.startswith("__")]
        )

    def global_counts(self) -> dict[tuple[int, object], tuple[Any, int]]:
        """Each whole number among the global variables, with the dictionary or the list that holds it."""
        return {
            (id(table), key): (table, value)
            for table in self.global_containers()
            if isinstance(table, dict | list | Cell)
            for key, value in (enumerate(table) if isinstance(table, list) else table.items())
            if type(value) is int
        }

    def _containers(self, values: Iterable[object]) -> list[Any]:
        found: dict[int, Any] = {}

        def add(value: Any, depth: int) -> None:
            if depth and (items := self._items(value)) is not None:
                table = value if isinstance(value, _MUTABLE + (tuple,)) else vars(value)
                if type(table) in _MUTABLE:
                    found[id(table)] = table
                for _, it in items:
                    add(it, depth - 1)

        for value in values:
            add(value, _DEPTH_MAX)
        return list(found.values())

    def _add(self, found: Marks, name: str, value: object, depth: int) -> None:
        if (
            isinstance(value, dict | list | collections.deque)
            and len(value) > _ITEMS_MAX
            and name.startswith(SHARED)
        ):
            first = itertools.islice(value, _ITEMS_MAX)
            value = {it: value[it] for it in first} if isinstance(value, dict) else list(first)
        if depth and (items := self._items(value)) is not None:
            for key, it in items:
                self._add(found, f"{name}[{key!r:.60}]", it, depth - 1)
        else:
            found[name] = value, _mark(value)

    def _items(self, value: Any) -> Iterable[tuple[object, object]] | None:
        if isinstance(value, _WHOLE):
            return None
        if isinstance(value, _MUTABLE + (tuple,)):
            if len(value) > _ITEMS_MAX:
                return None
            if isinstance(value, dict):
                return (
                    (key if isinstance(key, str | int | tuple) else at, it)
                    for at, (key, it) in enumerate(value.items())
                )
            return enumerate(
                sorted(value, key=lambda it: repr(_mark(it))) if isinstance(value, set) else value
            )
        origin = type(value).__module__
        is_config = origin.startswith("transformers.") and type(value).__name__.endswith("Config")
        is_open = origin in self._files or origin in ("types", "argparse") or is_config
        return value.__dict__.items() if is_open and type(getattr(value, "__dict__", None)) is dict else None


def _mark(value: Any) -> object:
    if isinstance(value, _PRINTED):
        return repr(value)
    if type(value) is Tensor and value.layout == torch.strided and value.is_cpu and not value.is_quantized:
        stride = value.numel() // _VALUES_MAX | 1
        sample = torch.empty(-(-value.numel() // stride), dtype=value.dtype).copy_(
            value.detach().reshape(-1)[::stride]
        )
        checksum = zlib.crc32(sample.view(torch.uint8).numpy().data) if len(sample) else 0
        return value.shape, checksum, stride > 1 and not value.is_inference() and value._version
    if isinstance(value, numpy.ndarray):
        return value.shape, zlib.crc32(value.flat[:: value.size // _VALUES_MAX | 1].tobytes())
    if isinstance(value, _MUTABLE):
        return len(value)
    # Functions and classes have names. Of anything else, only the kind counts.
    return type(value).__name__, getattr(value, "__qualname__", None) if callable(value) else None
