"""Imports a user's folder of code, of which one process may load several whose files have the same names.

- A folder's code gets the files beside it, and never those of another folder or of the program that loads it.
- Python's own modules and installed packages are left alone.
"""

from __future__ import annotations

import contextlib
import importlib.util
import sys
from collections.abc import Iterator
from pathlib import Path
from types import ModuleType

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
    names = {it.relative_to(folder).parts[0].removesuffix(".py") for it in folder.rglob("*.py")}
    names -= {*sys.stdlib_module_names, "__main__", "trimtab"}
    set_aside = {
        name: sys.modules.pop(name)
        for name in list(sys.modules)
        if name.partition(".")[0] in names
        and not {"site-packages", "dist-packages"} & set(_path(sys.modules[name]).split("/"))
    }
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


def files_of(folder: Path) -> dict[str, ModuleType]:
    """The modules that have been imported from it, by their names."""
    inside = f"{folder.absolute()}/"
    return {name: it for name, it in list(sys.modules.items()) if _path(it).startswith(inside)}


def _path(module: object) -> str:
    own = getattr(module, "__dict__", {})
    # A folder without an `__init__.py` has no file.
    return str(own.get("__file__") or next(iter(getattr(own.get("__path__"), "_path", None) or ()), ""))
