"""Rounds in which every contender runs once, arranged so that neither drift nor a slow core favours one."""

import json
import os
from collections.abc import Callable, Iterator, Mapping
from concurrent.futures import ThreadPoolExecutor
from typing import Any


def play(
    runs: Mapping[str, Callable[[list[int]], Any]], number: int, cores_each: int, side_by_side: bool
) -> Iterator[tuple[str, Any]]:
    """Yields each contender's name and result. `runs` maps names to functions of a list of cores.

    In turn, they share the same cores and every other round goes backwards. Side by side, they run at the same
    moment on cores of their own, and move on to the next set of cores in each round.
    """
    cores, names = sorted(os.sched_getaffinity(0)), list(runs)
    if not side_by_side:
        for name in names[:: -1 if number % 2 else 1]:
            yield name, runs[name](cores[:cores_each])
        return
    if len(cores) < len(names) * cores_each:
        raise SystemExit(f"--side-by-side needs {len(names) * cores_each} cores, and there are {len(cores)}")
    firsts = [(index + number) % len(names) * cores_each for index in range(len(names))]
    with ThreadPoolExecutor(len(names)) as pool:
        results = pool.map(lambda name, first: runs[name](cores[first : first + cores_each]), names, firsts)
        yield from zip(names, results)


def keep(record: Mapping[str, Any], file: str | None) -> None:
    """Prints a run's figures, and appends them to `file` if there is one."""
    line = json.dumps(record) + "\n"
    print(line, end="", flush=True)
    if file:
        with open(file, "a") as records:
            records.write(line)
