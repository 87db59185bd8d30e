#!/usr/bin/env python3
"""Draws one step of a trace as text, with a line for each host and for each kind of message.

    TRIMTAB_TRACE=trace.json trimtab run job.toml; bench/timeline.py --step 3 trace.json...

Give it every machine's file. A letter says what most of a host's threads did: f, H and b are the dense stages
forward, the head and backward; e is experts, r routing, x exchange, u the update and c checking. A dot is a
host that was mostly idle. A message's digits are its arrivals, in tenths of their peak.
"""

import argparse
import itertools
import json
import statistics
from collections import Counter, defaultdict
from collections.abc import Iterator
from typing import Any

Event = dict[str, Any]

COLUMNS = 120
DENSE_LETTERS = {"forward": "f", "head": "H", "backward": "b"}
PHASE_LETTERS = {"exchange": "x", "optimizer": "u", "steering": "r", "evaluation": "v"}


def read(paths: list[str]) -> dict[tuple[str, int], list[Event]]:
    """Each host's tasks and messages, in order of time."""
    by_host = defaultdict(list)
    for path in paths:
        with open(path) as lines:
            for event in (json.loads(line[:-2]) for line in lines if line.endswith("},\n")):
                if event["ph"] == "X":
                    by_host[path, event["pid"]].append(event)
    return {host: sorted(events, key=lambda it: it["ts"]) for host, events in sorted(by_host.items())}


def ends_of_passes(events: list[Event]) -> list[int]:
    """A training pass ends with the norm of its gradient."""
    marks = (it for it in events if it["name"] in ("norm", "backward", "head"))
    return [
        next(run)["ts"] for name, run in itertools.groupby(marks, lambda it: it["name"]) if name == "norm"
    ]


def innermost(tasks: list[Event]) -> Iterator[tuple[int, int, Event]]:
    """The spans of time in which one thread ran each task, without those that preempted it."""
    edges = [(it["ts"], True, number) for number, it in enumerate(tasks) if it["dur"]]
    edges += [(time + tasks[number]["dur"], False, number) for time, _, number in edges]
    running: list[int] = []
    for (time, begins, number), (until, _, _) in itertools.pairwise(sorted(edges)):
        (running.append if begins else running.remove)(number)
        if running:
            yield time, until, tasks[running[-1]]


def draw_host(events: list[Event], start: int, width: float) -> str:
    by_thread = defaultdict(list)
    for task in (it for it in events if it["cat"] != "message"):
        by_thread[task["tid"]].append(task)
    threads = len({it["tid"] for it in events if it["cat"] in ("dense", "experts")}) or 1
    columns: list[Counter[str]] = [Counter() for _ in range(COLUMNS)]
    for began, ended, task in itertools.chain.from_iterable(map(innermost, by_thread.values())):
        phase = task["cat"]
        letter = DENSE_LETTERS[task["name"]] if phase == "dense" else PHASE_LETTERS.get(phase, phase[0])
        for at in range(int((began - start) / width), min(COLUMNS, int((ended - start) / width) + 1)):
            columns[at][letter] += round(
                min(ended - start, (at + 1) * width) - max(began - start, at * width)
            )
    shares = [it.total() / width / threads for it in columns]
    letters = (
        " " if share < 0.15 else "." if share < 0.5 else it.most_common(1)[0][0]
        for it, share in zip(columns, shares, strict=True)
    )
    return f"{''.join(letters)}| in tasks for {statistics.mean(shares):.0%}"


def draw_messages(events: list[Event], start: int, width: float, hosts: int) -> Iterator[str]:
    sendings = {it["bind_id"]: it for it in events if it.get("flow_out")}
    by_kind = defaultdict(list)
    for arrival in (it for it in events if it.get("flow_in") and it["bind_id"] in sendings):
        by_kind[arrival["name"]].append((sendings[arrival["bind_id"]], arrival["ts"]))
    for kind, pairs in by_kind.items():
        counts = Counter(int((arrived - start) / width) for _, arrived in pairs)
        peak = max(counts.values())
        digits = "".join(str(min(9, 10 * counts[at] // peak)) if counts[at] else " " for at in range(COLUMNS))
        megabytes = sum(sent["args"]["bytes"] for sent, _ in pairs) / hosts / 1e6
        median_ms = statistics.median(arrived - sent["ts"] for sent, arrived in pairs) / 1e3
        yield f"{digits}| {kind}: {len(pairs) / hosts:.0f} a host, {megabytes:.0f} MB, {median_ms:.0f} ms"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("traces", nargs="+")
    parser.add_argument("--step", type=int, default=2, help="counts the trace's training passes, from 1")
    chosen = parser.parse_args()
    hosts = list(read(chosen.traces).values())
    ends = max(map(ends_of_passes, hosts), key=len, default=[])
    if not 2 <= chosen.step <= len(ends):
        parser.error(f"--step must be 2 or more, and the trace has {len(ends)} steps")
    start, end = ends[chosen.step - 2 : chosen.step]
    hosts = [[it for it in events if start <= it["ts"] < end] for events in hosts]
    width = (end - start) / COLUMNS
    print(f"step {chosen.step} took {(end - start) / 1e6:.2f} s")
    print(*(draw_host(events, start, width) for events in hosts), sep="\n")
    print(*draw_messages(list(itertools.chain(*hosts)), start, width, len(hosts)), sep="\n")


if __name__ == "__main__":
    main()
