"""`model.args` as the user wrote them. A job keeps its tables sorted, and their keys as strings."""

from __future__ import annotations

import ast
import contextlib
import tomllib
from typing import Any


def written_keys(asked: dict[str, Any]) -> dict[str, Any]:
    """`asked` is `Asked` of crates/model/src/torch/mod.rs. The values are not to be relied on."""
    written: dict[str, Any] = {}
    for text in asked["texts"]:
        # The value of an override may be a bare word.
        for form in (text, text.partition("=")[0] + "=0"):
            with contextlib.suppress(tomllib.TOMLDecodeError):
                _merge(written, tomllib.loads(form))
                break
    return written


def as_written(args: dict[str, Any], asked: dict[str, Any]) -> dict[str, Any]:
    """Only the tables within the arguments can differ."""

    def key_of(text: str) -> object:
        if asked["has_other_keys"]:
            with contextlib.suppress(ValueError, SyntaxError):
                if isinstance(key := ast.literal_eval(text), int | float | tuple):
                    return key
        return text

    def like(value: Any, pattern: Any) -> Any:
        if isinstance(value, dict) and isinstance(pattern, dict):
            return {key_of(key): like(value[key], pattern.get(key)) for key in pattern | value if key in value}
        if isinstance(value, list) and isinstance(pattern, list) and len(value) == len(pattern):
            return list(map(like, value, pattern))
        return value

    patterns = written_keys(asked).get("model", {}).get("args", {})
    return {name: like(it, patterns.get(name)) for name, it in args.items()}


def _merge(table: dict[str, Any], later: dict[str, Any]) -> None:
    for key, value in later.items():
        if isinstance(value, dict) and isinstance(table.get(key), dict):
            _merge(table[key], value)
        else:
            table[key] = value
