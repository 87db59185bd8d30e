#!/usr/bin/env python3
"""Says what the steps in a trace were waiting for.

    TRIMTAB_TRACE=trace.json trimtab run job.toml; bench/critical_path.py trace.json...

Give it every machine's file. From the last update it walks back in time. While the host at hand has a task running, the
time goes to that task. When it is idle, the walk follows the message that woke it to its sender, and the time goes to
that message. A message's time includes the difference between the two machines' clocks.
"""

import argparse
import bisect
import collections
import gzip
import json

# A message that arrived longer than this before a task began did not wake that task.
WAKE_MICROS_MAX = 20_000


def read(paths):
    """Returns each host's tasks and arrivals in order of time, and the sendings of each message id."""
    tasks, arrivals, sendings = (collections.defaultdict(list) for _ in range(3))
    for path in paths:
        with (gzip.open if path.endswith(".gz") else open)(path, "rt") as lines:
            for event in (json.loads(line[:-2]) for line in lines if line.endswith("},\n")):
                host = (path, event["pid"])
                if event.get("flow_out"):
                    sendings[event["bind_id"]].append((event["ts"], host))
                elif event.get("flow_in"):
                    arrivals[host].append((event["ts"], event["name"], event["bind_id"]))
                elif event["ph"] == "X":
                    tasks[host].append((event["ts"], event["ts"] + event["dur"], f"{event['cat']}: {event['name']}"))
    for events in (*tasks.values(), *arrivals.values()):
        events.sort()
    return tasks, arrivals, sendings


def walk(tasks, arrivals, sendings, skipped_share):
    """Returns the microseconds on the critical path, by cause."""
    updates = [(end, host) for host, of_host in tasks.items() for _, end, name in of_host if name.endswith("update")]
    (now, host), first = max(updates), min(updates)[0]
    stop, causes, followed = first + skipped_share * (now - first), collections.Counter(), set()
    while now > stop:
        at = bisect.bisect_left(tasks[host], (now,))
        start, end, name = max(tasks[host][max(0, at - 64) : at], key=lambda task: task[1], default=(0, 0, ""))
        if end >= now:
            causes[name] += now - start
            now = start
            continue
        at = bisect.bisect_right(arrivals[host], (now + 1,))
        arrived, kind, message = arrivals[host][at - 1] if at else (0, "", None)
        if arrived > max(end, now - WAKE_MICROS_MAX) and message in sendings and (message, arrived) not in followed:
            followed.add((message, arrived))
            sent, host = min(sendings[message], key=lambda sending: abs(sending[0] - arrived))
            causes[f"message: {kind}"] += now - sent
            now = sent
        else:
            causes["all-reduce, saving or the kernel" if now - end > 1000 else "between tasks"] += now - end
            now = end
    return causes


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("traces", nargs="+")
    parser.add_argument("--skip", type=float, default=0.3, help="the share of the run, from its start, to leave out")
    arguments = parser.parse_args()
    causes = walk(*read(arguments.traces), arguments.skip)
    for cause, micros in causes.most_common():
        print(f"{micros / causes.total():6.1%}  {cause}")


if __name__ == "__main__":
    main()
