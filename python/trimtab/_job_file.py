"""Python values as the keys of a job file."""

import json
import numbers
import os
import re
from collections.abc import Iterable, Iterator, Mapping
from typing import Any

from ._program import BadInput, Path

JobFile = Path | Mapping[str, Any]
"""The path of a job file, or its keys as nested or dotted dictionaries."""


def file_and_overrides(
    job: JobFile, overrides: Mapping[str, Any] | None, keeps_tables: bool = True
) -> tuple[Path, list[str]]:
    """A file and `KEY=VALUE` settings that together say what `job` and `overrides` do.

    Without `keeps_tables` they are those of b61307be, which dropped empty tables in `model.args` and split its keys at dots.
    """
    later = list(settings(overrides or {}, "", keeps_tables))
    if isinstance(job, Mapping):
        return os.devnull, [*settings(job, "", keeps_tables), *later]
    return job, later


def settings(keys: Mapping[str, Any], prefix: str = "", keeps_tables: bool = True) -> Iterator[str]:
    """One `KEY=VALUE` for each leaf, so that setting part of a section keeps the rest."""
    for key, value in keys.items():
        if isinstance(value, Mapping):
            leaves = list(settings(value, f"{prefix}{key}.", keeps_tables))
            # A table for model() must arrive as it is, and no setting can name an empty one or such a key in it.
            is_whole = not value or not all(re.fullmatch(r"[^.=\s]([^.=]*[^.=\s])?", str(it)) for it in value)
            if keeps_tables and is_whole and f"{prefix}{key}".startswith("model.args."):
                leaves = [f"{prefix}{key}={_toml(value)}"]
            # These mean something with no keys. Another empty section leaves everything as it is.
            elif f"{prefix}{key}" in (
                "lora",
                *(() if value else ("sweep", "spikes", "eval.sets", "model.args")),
            ):
                leaves = leaves or [f"{prefix}{key}={{}}"]
            yield from leaves
        elif value is not None:
            yield f"{prefix}{key}={_toml(value)}"
        elif f"{prefix}{key}".startswith("model.args."):
            raise BadInput(
                f"`{prefix}{key}` is None, which a job file cannot hold, and leaving it out would give model() its "
                "default; pass a value that stands for None, such as false"
            )


def axis(key: str, values: Iterable[object]) -> str:
    """`KEY=A,B,...`, as `trimtab sweep --vary` takes it."""
    if isinstance(values, str):
        raise BadInput(f"give the values of `{key}` as a list")
    return f"{key}={','.join(map(_toml, values))}"


def has_other_keys(value: object) -> bool:
    """Whether any key is not a string, and so would become one."""
    if isinstance(value, Mapping):
        return any(not isinstance(key, str) or has_other_keys(it) for key, it in value.items())
    return isinstance(value, list | tuple) and any(map(has_other_keys, value))


def _toml(value: object) -> str:
    if isinstance(value, bool):
        return str(value).lower()
    if isinstance(value, numbers.Real):
        return str(value)
    if isinstance(value, str | os.PathLike):
        return json.dumps(os.fspath(value), ensure_ascii=False)
    if isinstance(value, Mapping):
        names = (_toml(it if isinstance(it, str | os.PathLike) else _toml(it)) for it in value)
        return "{" + ", ".join(f"{name} = {_toml(item)}" for name, item in zip(names, value.values())) + "}"
    if isinstance(value, Iterable):
        return "[" + ", ".join(map(_toml, value)) + "]"
    raise TypeError(f"a job file cannot hold {value!r}")
