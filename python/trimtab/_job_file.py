"""Python values as the keys of a job file."""

import json
import numbers
import os
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from ._program import BadInput, Path

JobFile = Path | Mapping[str, Any]
"""The path of a job file, or its keys as nested or dotted dictionaries."""


def file_and_overrides(job: JobFile, overrides: Mapping[str, Any] | None) -> tuple[Path, list[str]]:
    """A file and `KEY=VALUE` settings that together say what `job` and `overrides` do."""
    later = list(settings(overrides or {}))
    if isinstance(job, Mapping):
        return os.devnull, [*settings(job), *later]
    return job, later


def settings(keys: Mapping[str, Any], prefix: str = "") -> Iterator[str]:
    """One `KEY=VALUE` for each leaf, so that setting part of a section keeps the rest."""
    for key, value in keys.items():
        if isinstance(value, Mapping):
            yield from settings(value, f"{prefix}{key}.")
        elif value is not None:
            yield f"{prefix}{key}={_toml(value)}"
        elif f"{prefix}{key}".startswith("model.args."):
            raise BadInput(
                f"`{prefix}{key}` is None, which a job file cannot hold, and leaving it out would give model() its "
                "default; pass a value that stands for None, such as false"
            )


def _toml(value: object) -> str:
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, numbers.Real):
        return str(value)
    if isinstance(value, str | os.PathLike):
        return json.dumps(os.fspath(value), ensure_ascii=False)
    if isinstance(value, Mapping):
        return "{" + ", ".join(f"{_toml(key)} = {_toml(item)}" for key, item in value.items()) + "}"
    if isinstance(value, Iterable):
        return "[" + ", ".join(map(_toml, value)) + "]"
    raise TypeError(f"a job file cannot hold {value!r}")
