"""`model.args` as the user wrote them. A job stores its tables sorted, with their order beside them."""

from __future__ import annotations

import ast
import contextlib
from collections.abc import Callable, Iterable
from typing import Any


def _each_table(args: dict[str, Any], keys_of: Callable[[dict[str, Any]], dict[str, Any]]) -> dict[str, Any]:
    """Gives each table within `args` the keys to which `keys_of` maps its own, in that order.

    The tables are visited as crates/job/src/key_order.rs lists them.
    """

    def visit(value: Any) -> Any:
        if isinstance(value, list):
            return [visit(it) for it in value]
        if not isinstance(value, dict):
            return value
        keys = keys_of(value)
        items = {key: visit(value[key]) for key in sorted(value)}
        return {new: items[old] for old, new in keys.items()}

    return {name: visit(args[name]) for name in sorted(args)}


def in_order(args: dict[str, Any], key_order: Iterable[list[str]]) -> dict[str, Any]:
    orders = iter(key_order)

    def keys_of(table: dict[str, Any]) -> dict[str, Any]:
        written = next(orders, []) if len(table) > 1 else []
        return {key: key for key in (*written, *table) if key in table}

    return _each_table(args, keys_of)


def key_order(args: dict[str, Any]) -> list[list[str]]:
    """What `in_order` needs to restore `args`. It is empty if all tables are sorted."""
    orders: list[list[str]] = []

    def note(table: dict[str, Any]) -> dict[str, Any]:
        orders.extend([list(table)] if len(table) > 1 else [])
        return {}

    _each_table(args, note)
    return orders if any(it != sorted(it) for it in orders) else []


def with_python_keys(args: dict[str, Any]) -> dict[str, Any]:
    """With the numbers and tuples that a job has turned into strings."""

    def key_of(text: str) -> object:
        with contextlib.suppress(ValueError, SyntaxError):
            if isinstance(key := ast.literal_eval(text), int | float | tuple):
                return key
        return text

    return _each_table(args, lambda table: {it: key_of(it) for it in table})
