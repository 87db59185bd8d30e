"""Shows whether the values that a model's code keeps have changed, at any depth.

Each number, string or tensor gets a name, such as `blocks.0.statistics['mean']`, and a *mark* that is equal for equal
values. Only containers, the user's classes, their objects, transformers' configurations and the modules that are no
part of the model are looked into. Anything else, such as a function, has changed if another object has taken its place.
"""

from __future__ import annotations

import collections
import contextlib
import enum
import functools
import itertools
import numbers
import zlib
from collections.abc import Iterable, Iterator
from types import FunctionType
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from .._code import Cell, Members, scripted_attributes
from .._model import Model

GLOBAL, CLOSURE = "the global variable ", "the variable "
_METHODS = (staticmethod, classmethod)
# What the names of the values begin with that all the passes of a process share.
SHARED = GLOBAL, CLOSURE
OF_EVERY_MODULE = set(vars(nn.Module()))
BOOKKEEPING = OF_EVERY_MODULE - {"training"}

_CLASS = "['__class__']"
_DEPTH_MAX = 5
# Of a larger container only the length counts, or the first items if it is shared and so may be a log. Of a larger
# tensor, a sample and its count of writes do.
_ITEMS_MAX = 1024
_VALUES_MAX = 1 << 18
# A teacher outside the model may have thousands of parameters.
_VALUES_OF_A_PARAMETER_MAX = 1 << 10
_MUTABLE = (dict, collections.OrderedDict, collections.defaultdict, list, set, collections.deque)
_WHOLE = (int, float, str, type(None), Tensor, nn.Module)
_PRINTED = (int, float, str, type(None), bytes, itertools.count, torch.dtype, numpy.bool_, numbers.Number)

# For each name, the value and its mark.
Marks = dict[str, tuple[object, object]]


def changed(before: Marks, after: Marks, *, by_marks_alone: bool = False) -> list[str]:
    """A new global variable is no change, and nor is an item that is added to one, as to a log."""
    names = (it for it in before | after if it in before or not it.startswith(SHARED))
    return [
        it
        for it in names
        # An object that comes or goes shows in its attributes.
        if (
            _differs(before[it], after[it], by_marks_alone)
            if it in before and it in after
            else not it.endswith(_CLASS)
        )
    ]


def _differs(before: tuple[object, object], after: tuple[object, object], by_marks_alone: bool) -> bool:
    (old, old_mark), (new, new_mark) = before, after
    mark_suffices = by_marks_alone or isinstance(new, (*_PRINTED, *_MUTABLE, Tensor, numpy.ndarray))
    if old is new or old_mark != new_mark or mark_suffices:
        return old_mark != new_mark
    # A method is bound anew each time that it is looked up.
    with contextlib.suppress(Exception):
        return (old == new) is not True
    return True


def touched(before: Marks, after: Marks) -> set[str]:
    """Those that have changed, or hold another object of the same value."""
    return {
        *changed(before, after),
        *(it for it in after if it not in before or before[it][0] is not after[it][0]),
    }


def is_of_a_file(container: Any) -> bool:
    """Whether it holds the global variables of a file or a package."""
    return isinstance(container, dict) and "__spec__" in container


def is_too_large(container: Any) -> bool:
    """Whether it has more items than are looked at. A file's global variables never have."""
    return isinstance(container, _MUTABLE) and len(container) > _ITEMS_MAX and not is_of_a_file(container)


class Marker:
    """Without `sees_methods`, it sees what 27ee6b40 did: no methods of classes, no class of an object, and nothing
    within a module or a parameter. Only with `sees_scripts` does it mark the attributes that TorchScript keeps."""

    def __init__(self, model: Model, sees_scripts: bool = False) -> None:
        self._model, self._files, self._closures = model, model.files, model.closures
        self.sees_methods, self._sees_scripts = True, sees_scripts

    @functools.cached_property
    def _of_model(self) -> set[int]:
        """The guard watches the model's own modules and parameters in another way."""
        module = self._model.module
        return set(map(id, (*module.modules(), *module.parameters(), *self._model.named.values())))

    def _is_outside(self, value: object) -> bool:
        """Whether it is a module or a parameter that is no part of the model, such as a loss in a global variable."""
        is_kind = isinstance(value, nn.Module) or type(value) is nn.Parameter
        return is_kind and self.sees_methods and id(value) not in self._of_model

    def _modules_in(self, name: str, module: nn.Module, seen: set[int]) -> Iterator[tuple[str, nn.Module]]:
        """A module outside the model, and its submodules of that kind at any depth."""
        seen.add(id(module))
        yield name, module
        for key, it in module._modules.items():
            if it is not None and self._is_outside(it) and id(it) not in seen:
                yield from self._modules_in(_item_name(name, key), it, seen)

    def marks(self, named: Iterable[tuple[str, object]]) -> Marks:
        found: Marks = {}
        for name, value in named:
            self._add(found, name, value, _DEPTH_MAX)
        return found

    def globals(self) -> Marks:
        return self.marks(self.variables().items())

    def variables(self) -> dict[str, object]:
        """The variables of closures, and the global ones of the user's files with their functions and imports."""
        of_closures: dict[str, object] = {
            CLOSURE + name: tuple(it.get("value") for it in cells) for name, cells in self._closures.items()
        }
        return of_closures | {
            self.global_name(file, name): value
            for file, module in self._files.items()
            for name, value in vars(module).items()
            if not name.startswith("__")
        }

    @staticmethod
    def global_name(file: str, name: str) -> str:
        return GLOBAL + (name if file == "model" else f"{file}.{name}")

    def containers(self, modules: Iterable[nn.Module]) -> list[Any]:
        """The dictionaries, lists and sets within the modules' attributes, and those of the objects there."""
        return self.containers_in(
            it for module in modules for name, it in vars(module).items() if name not in OF_EVERY_MODULE
        )

    def global_containers(self) -> list[Any]:
        """Each file's dictionary of global variables, each closure's variable, and the containers within those."""
        tables: list[Any] = [vars(it) for it in self._files.values()]
        tables += itertools.chain(*self._closures.values())
        return tables + self.containers_in(
            [it for table in tables for name, it in table.items() if not name.startswith("__")]
        )

    def global_counts(self) -> dict[tuple[int, object], tuple[Any, int]]:
        """Each whole number among the global variables and scripted attributes, with the table that holds it."""
        return {
            (id(table.owner if isinstance(table, Members) else table), key): (table, value)
            for table in (*self.global_containers(), *scripted_attributes(self._model.module.modules()))
            if isinstance(table, dict | list | Cell | Members)
            for key, value in (enumerate(table) if isinstance(table, list) else table.items())
            if type(value) is int
        }

    def containers_in(self, values: Iterable[object]) -> list[Any]:
        found: dict[int, Any] = {}

        def add(value: Any, depth: int) -> None:
            if depth and isinstance(value, nn.Module) and self._is_outside(value):
                for _, module in self._modules_in("", value, set()):
                    own = vars(module), module._parameters, module._buffers, module._modules
                    found.update((id(it), it) for it in own if type(it) in _MUTABLE)
                    found.update((id(module), it) for it in scripted_attributes([module]))
                    for _, it in _values_in(module):
                        add(it, depth - 1)
            elif depth and (items := self._items(value)) is not None:
                tables = [value] if isinstance(value, _MUTABLE + (tuple,)) else self._tables(value)
                found.update((id(it), it) for it in tables if type(it) in (*_MUTABLE, Members))
                for _, it in items:
                    add(it, depth - 1)

        for value in values:
            add(value, _DEPTH_MAX)
        return list(found.values())

    def _add(self, found: Marks, name: str, value: object, depth: int) -> None:
        if isinstance(value, _MUTABLE) and len(value) > _ITEMS_MAX and name.startswith(SHARED):
            # A set has no first items.
            first = itertools.islice(value, 0 if isinstance(value, set) else _ITEMS_MAX)
            value = {it: value[it] for it in first} if isinstance(value, dict) else list(first)
        if depth and isinstance(value, nn.Module) and self._is_outside(value):
            for path, module in self._modules_in(name, value, set()):
                found[path + _CLASS] = type(module), _mark(type(module))
                others = (it for it in module._modules.items() if not self._is_outside(it[1]))
                scripted = (it.copy().items() for it in scripted_attributes([module]) if self._sees_scripts)
                for key, it in itertools.chain(_values_in(module), others, *scripted):
                    self._add(found, _item_name(path, key), it, depth - 1)
        elif isinstance(value, nn.Parameter) and self._is_outside(value):
            found[name] = value, _mark(value.detach(), _VALUES_OF_A_PARAMETER_MAX)
        elif depth and (items := self._items(value)) is not None:
            if isinstance(value, type) and not self.sees_methods:
                items = (it for it in items if not hasattr(type(it[1]), "__get__"))
            if type(value).__module__ in self._files and self.sees_methods:
                found[name + _CLASS] = type(value), _mark(type(value))
            for key, it in items:
                self._add(found, _item_name(name, key), it, depth - 1)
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
        if not (tables := self._tables(value)):
            return None
        name = [("__qualname__", value.__qualname__)] if isinstance(value, type) else []
        return itertools.chain(name, *(it.copy().items() for it in tables))

    def _tables(self, value: Any) -> list[Any]:
        """Where an object or a class keeps its attributes, if it is looked into."""
        origin = type(value).__module__
        is_config = origin.startswith("transformers.") and type(value).__name__.endswith("Config")
        is_open = origin in self._files or origin in ("types", "argparse") or is_config
        has_dict = is_open and type(getattr(value, "__dict__", None)) is dict
        return ([value.__dict__] if has_dict else []) + self._members(value)

    def _members(self, value: Any) -> list[Members]:
        """Those of a class of the user's, or of an object of one with slots."""
        if isinstance(value, type):
            is_open = value.__module__ in self._files and not issubclass(value, enum.Enum)
        else:
            is_open = type(value).__module__ in self._files and hasattr(type(value), "__slots__")
        return [Members(value)] if is_open else []


def scripted_values(prefixes: dict[Any, str]) -> Iterator[tuple[str, object]]:
    for module, prefix in prefixes.items():
        for table in scripted_attributes([module]):
            yield from ((prefix + name, it) for name, it in table.copy().items())


def _item_name(name: str, key: object) -> str:
    return f"{name}[{key!r:.60}]"


def _values_in(module: nn.Module) -> list[tuple[object, object]]:
    """Its attributes, parameters and buffers."""
    attributes = (it for it in vars(module).items() if it[0] not in BOOKKEEPING)
    return [*attributes, *module._parameters.items(), *module._buffers.items()]


def _mark(value: Any, values_max: int = _VALUES_MAX) -> object:
    if isinstance(value, _PRINTED):
        return repr(value)
    if type(value) is Tensor and value.layout == torch.strided and value.is_cpu and not value.is_quantized:
        stride = value.numel() // values_max | 1
        sample = torch.empty(-(-value.numel() // stride), dtype=value.dtype).copy_(
            value.detach().reshape(-1)[::stride]
        )
        checksum = zlib.crc32(sample.view(torch.uint8).numpy().data) if len(sample) else 0
        return value.shape, checksum, stride > 1 and not value.is_inference() and value._version
    if isinstance(value, numpy.ndarray):
        return value.shape, zlib.crc32(value.flat[:: value.size // _VALUES_MAX | 1].tobytes())
    if isinstance(value, _MUTABLE):
        return len(value)
    if isinstance(function := value.__func__ if isinstance(value, _METHODS) else value, FunctionType):
        defaults = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
        printed = [repr(it) for it in defaults if isinstance(it, int | float | str | None)]
        # Two lambdas have the same name.
        return function.__qualname__, function.__code__.co_firstlineno, *printed
    # Other functions and classes have names. Of anything else, only the kind counts.
    return type(value).__name__, getattr(value, "__qualname__", None) if callable(value) else None
