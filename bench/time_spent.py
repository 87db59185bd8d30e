#!/usr/bin/env python3
"""Says where a step's time goes on many machines: when each phase ended, what the cores did, and who was last.

    bench/time_spent.py sample > samples.jsonl &              on each machine, beside a host with TRIMTAB_TRACE
    bench/time_spent.py condense trace.json samples.jsonl NAME.json.gz       on each machine, afterwards
    bench/time_spent.py table --step 2 *.json.gz              anywhere

A trace of a large step has hundreds of megabytes, and its condensed form a few hundred kilobytes.
"""

import argparse
import bisect
import gzip
import itertools
import json
import os
import statistics
import time
from collections import Counter, defaultdict
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any

from timeline import Event, ends_of_passes, innermost, read

# One host's figures: `ends` of its passes, `bins` of amounts by key, and a sample of its `sent` and awaited messages.
Host = dict[str, Any]

# A message that arrived longer than this before a task began did not wake that task.
WAKE_MICROS_MAX = 50_000
MESSAGES_ONE_IN = 16
CORE_STATES = ["user", "user", "kernel", "idle", "disk", "kernel", "kernel", "stolen"]
# A phase's name, the keys of its work, and whether it ends with the first or the last of that.
PHASES = [
    ("Weights have arrived", ("received Weights",), max),
    ("First forward pass", ("task dense: forward", "task dense: head"), min),
    ("First backward pass", ("task dense: backward", "task dense: head"), min),
    ("Last forward pass", ("task dense: forward", "task dense: head"), max),
    ("Last arithmetic", ("task dense", "task experts"), max),
    ("Gradients have arrived", ("received Gradients",), max),
]


def machine_counters() -> Counter[str]:
    """Core-seconds by state, and bytes and seconds of the links and the disks, since the machine started."""
    counters: Counter[str] = Counter()
    for state, ticks in zip(CORE_STATES, Path("/proc/stat").read_text().split()[1:], strict=False):
        counters[f"core {state}"] += int(ticks) * 10_000
    for name, *fields in map(str.split, Path("/proc/net/dev").read_text().splitlines()[2:]):
        counters[f"link {name}"] = int(fields[8])
    for _, _, name, *fields in map(str.split, Path("/proc/diskstats").read_text().splitlines()):
        if Path("/sys/block", name, "device").exists():
            counters.update({"disk written": 512 * int(fields[6]), "disk busy": 1000 * int(fields[9])})
    return counters


def sample() -> None:
    before = machine_counters()
    while True:
        time.sleep(1)
        now = machine_counters()
        memory = dict(line.split()[:2] for line in Path("/proc/meminfo").read_text().splitlines())
        used = 1024 * (int(memory["MemTotal:"]) - int(memory["MemAvailable:"]))
        print(json.dumps([int(time.time() * 1e6), used, now - before]), flush=True)
        before = now


def waits(
    spans: list[tuple[int, int, Event]], arrivals: list[Event]
) -> Iterator[tuple[int, int, Event | None]]:
    """The times in which no thread had a task, each with the message that ended it."""
    times, busy_until = [it["ts"] for it in arrivals], 0
    for began, ended, _ in sorted(spans, key=lambda it: it[0]):
        if 0 < busy_until < began:
            at = bisect.bisect_right(times, began) - 1
            is_cause = at >= 0 and times[at] >= max(busy_until, began - WAKE_MICROS_MAX)
            yield busy_until, began, arrivals[at] if is_cause else None
        busy_until = max(busy_until, ended)


def condense(trace: str, samples: str, bin_micros: int) -> Host:
    events = max(read([trace]).values(), key=len)
    bins: dict[int, Counter[str]] = defaultdict(Counter)

    def spread(key: str, began: int, ended: int) -> None:
        for at in range(began // bin_micros, ended // bin_micros + 1):
            bins[at][key] += min(ended, (at + 1) * bin_micros) - max(began, at * bin_micros)

    by_thread, sent, awaited = defaultdict(list), [], []
    for event in events:
        if event["cat"] != "message":
            by_thread[event["tid"]].append(event)
        elif event.get("flow_in"):
            bins[event["ts"] // bin_micros][f"received {event['name']}"] += 1
        else:
            bins[event["ts"] // bin_micros][f"sent {event['name']}"] += event["args"]["bytes"]
            if event["bind_id"] % MESSAGES_ONE_IN == 0:
                sent.append([event["bind_id"], event["ts"]])
    threads = [
        tasks for tasks in by_thread.values() if any(it["cat"] in ("dense", "experts") for it in tasks)
    ]
    spans = [span for tasks in threads for span in innermost(tasks)]
    for began, ended, task in spans:
        spread(f"task {task['cat']}: {task['name']}", began, ended)
    for began, ended, cause in waits(spans, [it for it in events if it.get("flow_in")]):
        spread(f"wait {cause['name'] if cause else 'no message'}", began, ended)
        if cause and cause["bind_id"] % MESSAGES_ONE_IN == 0:
            awaited.append([cause["bind_id"], began, cause["ts"]])
    readings = [json.loads(line) for line in Path(samples).read_text().splitlines() if line.endswith("]")]
    for micros, _, counters in readings:
        bins[micros // bin_micros].update(counters)
    processor = next(line for line in Path("/proc/cpuinfo").read_text().splitlines() if "model name" in line)
    return {
        "processor": processor.partition(": ")[2],
        # Each generation has threads of its own.
        "threads": min(len(threads), os.cpu_count() or 1),
        "memory_bytes": max((used for _, used, _ in readings), default=0),
        "began": next(it["ts"] for it in events if it["name"] == "pack weights"),
        "ends": ends_of_passes(events),
        "bin_micros": bin_micros,
        "bins": sorted(bins.items()),
        "sent": sent,
        "awaited": awaited,
    }


def bins_within(host: Host, start: int, end: int) -> Iterator[tuple[float, dict[str, int]]]:
    for at, amounts in host["bins"]:
        if start <= (middle := (at + 0.5) * host["bin_micros"]) < end:
            yield middle, amounts


def total(host: Host, start: int, end: int) -> Counter[str]:
    amounts: Counter[str] = Counter()
    for _, more in bins_within(host, start, end):
        amounts.update(more)
    return amounts


def sum_of(amounts: Counter[str], *prefixes: str) -> int:
    return sum(amount for key, amount in amounts.items() if key.startswith(prefixes))


def quantile(values: list[float], share: float) -> float:
    return sorted(values)[round(share * (len(values) - 1))]


def phase_ends(
    hosts: dict[str, Host], start: int, end: int, keys: tuple[str, ...], pick: Callable[[list[float]], float]
) -> dict[str, float]:
    times = {
        name: [
            at for at, amounts in bins_within(host, start, end) if any(it.startswith(keys) for it in amounts)
        ]
        for name, host in hosts.items()
    }
    return {name: pick(it) for name, it in times.items() if it}


def print_phases(hosts: dict[str, Host], start: int, end: int) -> None:
    print("| Phase, in seconds | Half of the hosts | 90% | The last |\n|---|---|---|---|")
    for phase, keys, pick in PHASES:
        if ends := list(phase_ends(hosts, start, end, keys, pick).values()):
            print(f"| {phase} |", *(f"{(quantile(ends, it) - start) / 1e6:.0f} |" for it in (0.5, 0.9, 1)))


def print_shares(hosts: dict[str, Host], start: int, end: int) -> None:
    shares: dict[str, float] = defaultdict(float)
    for host in hosts.values():
        amounts, scale = total(host, start, end), 100 / (end - start) / len(hosts)
        for key, amount in amounts.items():
            if key.startswith("core"):
                shares[key] += 100 * amount / sum_of(amounts, "core") / len(hosts)
            elif key.startswith("task"):
                shares[key.partition(":")[0]] += scale * amount / host["threads"]
            elif key.startswith(("wait", "disk busy")):
                shares[key] += scale * amount
    shares["wait while other threads have tasks"] = 100 - sum(
        share for key, share in shares.items() if key.startswith(("task", "wait"))
    )
    print(f"\n| Of the first {(end - start) / 1e6:.0f} s | % |\n|---|---|")
    for key, share in sorted(shares.items(), key=lambda it: (it[0].split()[0], -it[1])):
        if share >= 0.3:
            print(f"| {key} | {share:.1f} |")
    sent = dict(itertools.chain.from_iterable(host["sent"] for host in hosts.values()))
    awaited = [
        it for host in hosts.values() for it in host["awaited"] if it[0] in sent and start <= it[1] < end
    ]
    under_way = sum(max(0, arrived - max(began, sent[message])) for message, began, arrived in awaited)
    waited = sum(arrived - began for _, began, arrived in awaited)
    print(
        f"\nIn {len(awaited)} sampled waits, the message was on its way for {under_way / (waited or 1):.0%} of the time."
    )


def print_hosts(hosts: dict[str, Host], start: int, end: int, last_arithmetic: dict[str, float]) -> None:
    totals = {name: total(host, start, end) for name, host in hosts.items()}
    busy = {name: sum_of(totals[name], "task") / it["threads"] / (end - start) for name, it in hosts.items()}
    gigabytes = statistics.mean(sum_of(it, "sent") for it in totals.values()) / 1e9
    memory = max(it["memory_bytes"] for it in hosts.values()) / 2**30
    spread = ", ".join(f"{quantile(list(busy.values()), it):.0%}" for it in (0, 0.1, 0.5, 0.9, 1))
    print(f"A host sent {gigabytes:.1f} GB, and the fullest machine used {memory:.1f} GiB.")
    print(f"Hosts were in tasks for {spread} of the step (least, 10%, median, 90%, most).")
    print(
        "\n| Host | Why it is listed | Processor | In tasks | Stolen | Last arithmetic, s |\n|---|---|---|---|---|---|"
    )
    for reason, figures in (("last", last_arithmetic), ("busiest", busy)):
        for name in sorted(figures, key=figures.__getitem__)[:-5:-1]:
            stolen = totals[name]["core stolen"] / hosts[name]["threads"] / (end - start)
            ended = (last_arithmetic.get(name, start) - start) / 1e6
            print(
                f"| {name} | {reason} | {hosts[name]['processor']} | {busy[name]:.0%} | {stolen:.0%} | {ended:.0f} |"
            )


def print_table(paths: list[Path], step: int) -> None:
    hosts = {path.name.partition(".")[0]: json.loads(gzip.decompress(path.read_bytes())) for path in paths}
    hosts = {name: host for name, host in hosts.items() if len(host["ends"]) >= step}
    if not hosts:
        raise SystemExit(f"no trace has {step} training passes")
    start = (
        min(it["began"] for it in hosts.values())
        if step == 1
        else max(it["ends"][step - 2] for it in hosts.values())
    )
    end = max(it["ends"][step - 1] for it in hosts.values())
    print(f"Step {step} took {(end - start) / 1e6:.0f} s on {len(hosts)} hosts.\n")
    print_phases(hosts, start, end)
    last_arithmetic = phase_ends(hosts, start, end, ("task dense", "task experts"), max)
    print_shares(hosts, start, int(quantile(list(last_arithmetic.values()), 0.9)))
    print_hosts(hosts, start, end, last_arithmetic)


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    commands = parser.add_subparsers(dest="command", required=True)
    commands.add_parser("sample")
    condensing = commands.add_parser("condense")
    condensing.add_argument("trace")
    condensing.add_argument("samples")
    condensing.add_argument("condensed", type=Path)
    condensing.add_argument("--bin-seconds", type=float, default=1)
    table = commands.add_parser("table")
    table.add_argument("condensed", nargs="+", type=Path)
    table.add_argument("--step", type=int, default=2, help="counts the traces' training passes, from 1")
    chosen = parser.parse_args()
    if chosen.command == "sample":
        sample()
    elif chosen.command == "condense":
        host = condense(chosen.trace, chosen.samples, round(chosen.bin_seconds * 1e6))
        chosen.condensed.write_bytes(gzip.compress(json.dumps(host).encode()))
    else:
        print_table(chosen.condensed, chosen.step)


if __name__ == "__main__":
    main()
