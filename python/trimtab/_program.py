"""Runs the `trimtab` program.

The package talks to a pool only through the program, so retries, TLS and stopped clusters behave
exactly as they do on the command line. Each of the program's warnings becomes a `TrimtabWarning`.
"""

import json
import os
import re
import shutil
import subprocess
import sys
import sysconfig
import tempfile
import warnings
from collections.abc import Iterator, Mapping
from typing import Any

Path = str | os.PathLike[str]

_BAD_INPUT_STATUS = 2
# A command's own warning or one in its log, with the indented lines that follow.
_WARNING = re.compile(r"^(?:warning:|\S+ +(?:WARN|ERROR)) (.*(?:\n[ \t].*)*)", re.MULTILINE)


class TrimtabError(RuntimeError):
    """A command failed. The message is the program's own."""


class BadInput(TrimtabError, ValueError):
    """A job file, a path or an argument is wrong. The message names it, and the remedy."""


class TrimtabWarning(UserWarning):
    """A command succeeded, but left something out or has doubts. The message is the program's own."""


def find_program() -> str:
    """`TRIMTAB_BIN`, or the program that was installed with this package, or the one on `PATH`."""
    installed = shutil.which("trimtab", path=sysconfig.get_path("scripts"))
    program = os.environ.get("TRIMTAB_BIN") or installed or shutil.which("trimtab")
    if not program:
        raise TrimtabError("cannot find the trimtab program; put it on PATH, or set TRIMTAB_BIN")
    return program


def run(*arguments: Path, env: Mapping[str, str] | None = None, timeout: float | None = None) -> list[Any]:
    """Runs one command with `--json`, and returns the objects that it printed."""
    command = [find_program(), "--json", *arguments]
    try:
        done = subprocess.run(
            command,
            env={**os.environ, **(env or {})},
            stdin=subprocess.DEVNULL,
            capture_output=True,
            encoding="utf-8",
            timeout=timeout,
            check=False,
        )
    except subprocess.TimeoutExpired:
        raise TimeoutError(f"`trimtab {arguments[0]}` did not end in {timeout} seconds") from None
    if done.returncode != 0:
        raise _failure(done.returncode, done.stderr)
    _pass_on_warnings(done.stderr)
    return [json.loads(line) for line in done.stdout.split("\n") if line]


def stream(*arguments: Path, env: Mapping[str, str] | None = None) -> Iterator[Any]:
    """Like `run`, but yields each object as it is printed. The command ends when the iterator is closed."""
    command = [find_program(), "--json", *arguments]
    with (
        tempfile.TemporaryFile("w+", encoding="utf-8") as stderr,
        subprocess.Popen(
            command,
            env={**os.environ, **(env or {})},
            stdin=subprocess.DEVNULL,
            stdout=subprocess.PIPE,
            stderr=stderr,
        ) as process,
    ):
        try:
            yield from map(json.loads, process.stdout or ())
            process.wait()
        finally:
            process.terminate()
            stderr.seek(0)
            # A failure's message has them already.
            if not process.returncode:
                _pass_on_warnings(stderr.read())
        if process.returncode != 0:
            raise _failure(process.returncode, stderr.read())


def _pass_on_warnings(stderr: str) -> None:
    """They name the caller's line, because Python shows a message only once for each line."""
    level, frame = 1, sys._getframe()
    while frame.f_back and frame.f_globals.get("__package__") == __package__:
        level, frame = level + 1, frame.f_back
    for message in _WARNING.findall(stderr):
        warnings.warn(message, TrimtabWarning, stacklevel=level)


def _failure(status: int, stderr: str) -> TrimtabError:
    kind = BadInput if status == _BAD_INPUT_STATUS else TrimtabError
    return kind(stderr.strip().removeprefix("error: "))


def options(**values: object) -> list[str]:
    """Turns `data_root="x"` into `--data-root=x`, leaving out what is None."""
    return [f"--{name.replace('_', '-')}={value}" for name, value in values.items() if value is not None]
