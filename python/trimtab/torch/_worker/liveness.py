"""Finds, in the user's source, the variables and attributes whose value no later call can read.

A name is *dead* if each read of it follows an assignment in the same call of a function, or only counts it up.
Names are told apart by their spelling alone, and whatever is unclear is taken to be read.
"""

from __future__ import annotations

import ast
import re
from collections.abc import Iterable
from pathlib import Path
from typing import Any

from .._code import Members
from .._model import Model
from .marks import GLOBAL

# With these, code reads a value without naming it.
_REFLECTION = {"globals", "vars", "eval", "exec", "__dict__", "__globals__", "asdict", "astuple", "getmembers"}
# Their code may run after the call that made them has ended.
_DEFERRED = (ast.FunctionDef, ast.AsyncFunctionDef, ast.Lambda, ast.GeneratorExp, ast.ClassDef)


class Liveness:
    def __init__(self, model: Model) -> None:
        # Attributes are spelled with a dot before them.
        self._read: set[str] = set()
        self._read_once_assigned: set[str] = set()
        self._counted: set[str] = set()
        paths = filter(None, (getattr(it, "__file__", None) for it in model.files.values()))
        # A pass may import the files beside those.
        for path in {it for path in paths for it in Path(path).parent.rglob("*.py")}:
            try:
                self._visit(ast.parse(path.read_bytes()), set(), set())
            except (OSError, RecursionError, SyntaxError, ValueError):
                self._read |= _REFLECTION
        used = self._read_once_assigned | self._counted
        is_clear = not _REFLECTION & {it.lstrip(".") for it in self._read}
        # A name that is only ever assigned is there for another package to read.
        self._dead = {it for it in used if is_clear and not {it, f".{it}"} & self._read}

    def is_dead(self, name: str) -> bool:
        """Whether the way to the value that has this name among the marks leads through a dead name."""
        variable = name.removeprefix(GLOBAL).partition("[")[0].rpartition(".")[2]
        attributes = (f".{it}" for it in re.findall(r"\['(?!__)(\w+)'\]", name))
        return name.startswith(GLOBAL) and not self._dead.isdisjoint((variable, *attributes))

    def places_of_one_call(self, tables: Iterable[Any]) -> list[tuple[Any, str]]:
        """The dead names among those of `tables` that a call reads after it has assigned them."""
        names = sorted({it.lstrip(".") for it in self._dead & self._read_once_assigned})
        return [(it, name) for it in tables if isinstance(it, dict | Members) for name in names if name in it]

    def _visit(self, node: ast.AST, assigned: set[str], local: set[str]) -> None:
        """`assigned` has what the call is certain to have assigned by now, and `local` has its own variables."""
        if isinstance(node, ast.Expr) and isinstance(node.value, ast.Constant):
            return
        if isinstance(node, ast.Name | ast.Attribute) and isinstance(node.ctx, ast.Load):
            is_assigned = assigned and ast.unparse(node) in assigned
            (self._read_once_assigned if is_assigned else self._read).add(_spelling(node))
        elif isinstance(node, ast.AugAssign) and isinstance(node.target, ast.Name | ast.Attribute):
            self._counted.add(_spelling(node.target))
        elif isinstance(node, ast.Constant) and isinstance(node.value, str):
            self._read.update(f".{it}" for it in re.findall(r"\w+", node.value) if it not in _REFLECTION)
        elif isinstance(node, ast.alias):
            self._read.add(node.name)
        elif isinstance(node, ast.MatchClass):
            self._read.add("vars")
        elif isinstance(node, ast.Call) and isinstance(node.func, ast.Name) and node.func.id == "getattr":
            if not any(isinstance(it, ast.Constant) for it in node.args[1:2]):
                self._read.add("vars")
        if isinstance(node, _DEFERRED):
            assigned, local = set(), local | _locals(node)
        for child in ast.iter_child_nodes(node):
            self._visit(child, assigned, local)
            if isinstance(node, ast.FunctionDef) and isinstance(child, ast.Assign):
                # A local variable may stand for another object by the time of the read.
                targets = map(ast.unparse, child.targets)
                assigned.update(it for it in targets if it.partition(".")[0] not in local)


def _spelling(node: ast.Name | ast.Attribute) -> str:
    return node.id if isinstance(node, ast.Name) else f".{node.attr}"


def _locals(function: ast.AST) -> set[str]:
    nodes = list(ast.walk(function))
    stored = {it.id for it in nodes if isinstance(it, ast.Name) and isinstance(it.ctx, ast.Store)}
    declared = {name for it in nodes if isinstance(it, ast.Global) for name in it.names}
    return stored - declared | {it.arg for it in nodes if isinstance(it, ast.arg)}
