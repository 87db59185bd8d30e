"""Imports a user's folder of code, of which one process may load several whose files have the same names.

- A folder's code gets the files beside it, and never those of another folder or of the program that loads it.
- Python's own modules and installed packages are left alone.
"""

from __future__ import annotations

import ast
import contextlib
import gc
import importlib.util
import io
import os
import shutil
import sys
import threading
from collections.abc import Container, Iterable, Iterator, MutableMapping
from pathlib import Path
from types import CellType, FunctionType, MemberDescriptorType, ModuleType
from typing import Any
from unittest import mock

import torch
from torch import nn

from ._experts import UnsupportedModel

_folders: set[Path] = set()


def import_code(folder: Path) -> ModuleType:
    """Runs the folder's `model.py`, which may import the files beside it. Each call runs those anew too."""
    with importing(folder) as code:
        return code


@contextlib.contextmanager
def importing(folder: Path) -> Iterator[ModuleType]:
    """The same. The program's own modules of those names are set aside until the end of the block."""
    folder = folder.absolute()
    for name in [name for it in {folder, *_folders} for name in files_of(it)]:
        sys.modules.pop(name, None)
    sys.path[:] = [str(folder), *(it for it in sys.path if Path(it) not in _folders)]
    _folders.add(folder)
    importlib.invalidate_caches()
    set_aside = _take_modules(_names_in(folder))
    try:
        spec = importlib.util.spec_from_file_location("model", folder / "model.py")
        assert spec and spec.loader
        code = sys.modules["model"] = importlib.util.module_from_spec(spec)
        spec.loader.exec_module(code)
        if not callable(getattr(code, "model", None)):
            raise UnsupportedModel(
                "model.py must define `model(vocab, **args)`, which returns a torch.nn.Module"
            )
        yield code
    finally:
        sys.modules.update(set_aside)


def keep_files_with(model: nn.Module, folder: Path, files: dict[str, ModuleType]) -> None:
    """Lets an `import` within a forward pass find `files` and the rest of `folder`, whatever has been loaded since."""
    folder, files = folder.absolute(), dict(files)
    if not _imports_in_functions(folder, names := _names_in(folder)):
        return
    set_aside: list[dict[str, ModuleType]] = []

    def enter(*_: object) -> None:
        set_aside.append({} if set_aside else _take_modules(names))
        if len(set_aside) == 1:
            sys.modules.update(files)
            sys.path.insert(0, str(folder))

    def leave(*_: object) -> None:
        if len(set_aside) == 1:
            files.update(_take_modules(names))
            sys.path.remove(str(folder))
        sys.modules.update(set_aside.pop() if set_aside else {})

    for module in model.modules():
        if module is model or type(module).__module__ in files:
            module.register_forward_pre_hook(enter, prepend=True)
            module.register_forward_hook(leave, always_call=True)


@contextlib.contextmanager
def noting_relative_files(opened: list[str]) -> Iterator[None]:
    """Adds the files that this thread opens by a relative path within it."""
    stock, thread = io.open, threading.get_ident()

    def noting(file: Any, *args: Any, **kwargs: Any) -> Any:
        if threading.get_ident() == thread and isinstance(file, str | Path) and not os.path.isabs(file):
            opened.append(str(file))
        return stock(file, *args, **kwargs)

    with mock.patch("io.open", noting), mock.patch("builtins.open", noting):
        yield


def run_in(model: nn.Module, folder: Path, files: Container[str]) -> None:
    """Makes a copy of `folder` the working directory while the model, or any of its modules from `files`, is called."""
    before: list[str] = []

    def enter(*_: object) -> None:
        before.append(os.getcwd())
        os.chdir(kept)

    def leave(*_: object) -> None:
        if before:
            os.chdir(before.pop())

    # Workers have this file too, and nothing outside trimtab.torch.
    from .._folders import lasting_folder

    # The export may be moved or removed. The model's parts and copies all hold this hook.
    kept = shutil.copytree(folder, lasting_folder(enter) / "code")
    for module in model.modules():
        if (module is model or type(module).__module__ in files) and not isinstance(module, torch.jit.ScriptModule):
            module.register_forward_pre_hook(enter, prepend=True)
            module.register_forward_hook(leave, always_call=True)


def _imports_in_functions(folder: Path, names: set[str]) -> bool:
    def imported(path: Path) -> Iterator[str]:
        with contextlib.suppress(SyntaxError, ValueError):
            functions = (it for it in ast.walk(ast.parse(path.read_bytes())) if isinstance(it, ast.FunctionDef))
            for node in (it for function in functions for it in ast.walk(function)):
                if isinstance(node, ast.Import):
                    yield from (it.name for it in node.names)
                elif isinstance(node, ast.ImportFrom):
                    yield path.relative_to(folder).parts[0] if node.level else node.module or ""

    return any(it.partition(".")[0] in names for path in folder.rglob("*.py") for it in imported(path))


def _names_in(folder: Path) -> set[str]:
    names = {it.relative_to(folder).parts[0].removesuffix(".py") for it in folder.rglob("*.py")}
    return names - {*sys.stdlib_module_names, "__main__", "trimtab"}


def _take_modules(names: set[str]) -> dict[str, ModuleType]:
    """Removes those and their submodules from `sys.modules`, unless they are installed packages."""
    return {
        name: sys.modules.pop(name)
        for name in list(sys.modules)
        if name.partition(".")[0] in names
        and not {"site-packages", "dist-packages"} & set(_path(sys.modules[name]).split("/"))
    }


def files_of(folder: Path) -> dict[str, ModuleType]:
    """The modules that have been imported from it, by their names."""
    inside = f"{folder.absolute()}/"
    return {name: it for name, it in list(sys.modules.items()) if _path(it).startswith(inside)}


class Cell(MutableMapping[str, object]):
    """A closure's variable, as a dictionary that has its value or is empty."""

    def __init__(self, cell: CellType) -> None:
        self._cell = cell

    def copy(self) -> dict[str, object]:
        try:
            return {"value": self._cell.cell_contents}
        except ValueError:
            return {}

    def __getitem__(self, key: str) -> object:
        return self.copy()[key]

    def __setitem__(self, key: str, value: object) -> None:
        self._cell.cell_contents = value

    def __delitem__(self, key: str) -> None:
        del self._cell.cell_contents

    def __iter__(self) -> Iterator[str]:
        return iter(self.copy())

    def __len__(self) -> int:
        return len(self.copy())


class Members(MutableMapping[str, object]):
    """The attributes of a class, among them its methods, or the slots of an object, as a dictionary."""

    def __init__(self, owner: object) -> None:
        self.owner = owner

    def copy(self) -> dict[str, object]:
        if isinstance(owner := self.owner, type):
            # Python keeps its own records under such names too, and makes some of them late.
            return {
                name: it
                for name, it in vars(owner).items()
                if not name.startswith("__") or callable(it) or hasattr(it, "__get__")
            }
        slots = {}
        for base in (it for it in type(owner).__mro__ if "__slots__" in vars(it)):
            for name, it in vars(base).items():
                if isinstance(it, MemberDescriptorType):
                    with contextlib.suppress(AttributeError):
                        slots[name] = it.__get__(owner)
        return slots

    def __getitem__(self, key: str) -> object:
        return self.copy()[key]

    def __setitem__(self, key: str, value: object) -> None:
        # A frozen dataclass refuses a plain assignment.
        (setattr if isinstance(self.owner, type) else object.__setattr__)(self.owner, key, value)

    def __delitem__(self, key: str) -> None:
        delattr(self.owner, key)

    def __iter__(self) -> Iterator[str]:
        return iter(self.copy())

    def __len__(self) -> int:
        return len(self.copy())


class ScriptedAttributes(Members):
    """Those that TorchScript keeps for a module outside its `__dict__`, other than its parameters and buffers."""

    def __init__(self, module: Any) -> None:
        super().__init__(module)
        self._own = module._c
        kind = getattr(torch._C, "ConcreteModuleType").from_jit_type(self._own._type())
        self._names = sorted(kind.get_attributes().keys() - {*module._parameters.keys(), *module._buffers.keys()})

    def copy(self) -> dict[str, object]:
        return {name: self._own.getattr(name) for name in self._names}

    def __setitem__(self, key: str, value: object) -> None:
        self._own.setattr(key, value)


def scripted_attributes(modules: Iterable[nn.Module]) -> list[ScriptedAttributes]:
    return [ScriptedAttributes(it) for it in modules if isinstance(it, torch.jit.ScriptModule)]


def closure_name(function: FunctionType, variable: str) -> str:
    """The same for all the closures that one function makes."""
    return f"{variable} in {function.__code__.co_qualname.rpartition('.<locals>')[0]}()"


def closures_of(files: Iterable[ModuleType]) -> dict[str, list[Cell]]:
    """The variables of the closures that the code of `files` has made, wherever those are kept.

    A function's default arguments and attributes outlive its calls too, and so count among them.
    """
    tables = [vars(it) for it in files]
    # What is found must not depend on when the collector last ran.
    gc.collect()
    return {name: [Cell(it) for it in cells.values()] for name, cells in sorted(_cells_in(tables).items())}


def _cells_in(tables: list[dict[str, object]]) -> dict[str, dict[int, CellType]]:
    found: dict[str, dict[int, CellType]] = {}
    for function in gc.get_referrers(*tables):
        if type(function) is not FunctionType or not any(function.__globals__ is it for it in tables):
            continue
        for variable, cell in zip(function.__code__.co_freevars, function.__closure__ or ()):
            if variable != "__class__":
                found.setdefault(closure_name(function, variable), {})[id(cell)] = cell
        defaults = (*(function.__defaults__ or ()), *(function.__kwdefaults__ or {}).values())
        mutable = [it for it in defaults if not isinstance(it, int | float | str | None)]
        for kind, values in (("default arguments", mutable), ("attributes", vars(function))):
            # A function may get its first attribute in any step.
            if values or kind == "attributes":
                name = f"among the {kind} of {function.__code__.co_qualname}()"
                found.setdefault(name, {})[id(function)] = CellType(values)
    return found


def _path(module: object) -> str:
    own = getattr(module, "__dict__", {})
    # A folder without an `__init__.py` has no file.
    return str(own.get("__file__") or next(iter(getattr(own.get("__path__"), "_path", None) or ()), ""))
