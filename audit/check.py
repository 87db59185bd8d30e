"""Holds a record against every promise. It exits with 1 if one is broken, or had nothing to be checked on."""

import argparse
import statistics
import sys
from collections import Counter

from common import LONG_JOBS, SPECS, load
from history import History
from promises import PROMISES, busiest_hosts, stalls


def swinging_experts(job, records):
    """As docs/guide/balance.md counts them: above 3 and below 0.2 times their share within 10 steps, once settled."""
    shifts = [phase["from_step"] for phase in SPECS[job]["data"].get("mixture", [])]
    extremes, swinging = {}, set()
    for record in records[50:]:
        step = record["step"]
        for index, layer in enumerate(
            [] if any(0 <= step - shift < 10 for shift in shifts) else record["layers"]
        ):
            share = sum(layer["demand"]) / len(layer["demand"])
            for expert, demand in enumerate(layer["demand"]):
                if not 0.2 * share <= demand <= 3 * share:
                    extremes[index, expert, demand > share] = step
                    if step - extremes.get((index, expert, demand < share), 0) < 10:
                        swinging.add((index, expert))
    return len(swinging)


def describe(history):
    print("answers:", dict(sorted(Counter(call["code"] for call in history.calls).items())))
    print("actions:", dict(Counter(line["action"] for line in history.lines["action"])))
    print(f"{len(history.jobs)} jobs, {len(history.censuses())} censuses, {len(history.outages())} outages")
    for job in LONG_JOBS:
        records = history.records(job)
        host_sets = {frozenset(record["layers"][0]["host_load"]) for record in records}
        ratios = [
            ratio for layer in range(len(records[0]["layers"])) for _, ratio in busiest_hosts(records, layer)
        ]
        dropped = sum(layer["dropped"] for record in records for layer in record["layers"])
        demand = sum(sum(layer["demand"]) for record in records for layer in record["layers"])
        gap = max(after["saved_at"] - before["saved_at"] for before, after in zip(records, records[1:]))
        print(
            f"{job}: {len(records)} steps on {len(host_sets)} sets of hosts, {dropped / demand:.3%} dropped,",
            f"{swinging_experts(job, records)} experts swing,",
            f"busiest host {max(ratios, default=0):.3f}x, longest stall {max(seconds for _, seconds in stalls(history, job)):.1f} s",
            f"({gap:.1f} s with outages and queueing)",
        )


def describe_faults(history):
    """For `wide`, the longest wait from one saved step to the next that began between a fault and the next."""
    records, faults = history.records("wide"), history.lines["fault"]
    waits = [
        (after["saved_at"] - before["saved_at"], before["saved_at"], after)
        for before, after in zip(records, records[1:])
    ]
    print(f"a step of wide takes {statistics.median(wait[0] for wait in waits):.2f} s at the median")
    for fault, following in zip(faults, [*faults[1:], *history.lines["load-ended"]]):
        near = [
            wait
            for wait in waits
            if fault["at"] < wait[2]["saved_at"] and wait[1] < max(fault["at"], following["at"] - 3)
        ]
        seconds, _, step = max(near, key=lambda wait: wait[0], default=(0, 0, None))
        print(
            f"{fault['what']:44}",
            f"{seconds:5.1f} s, to step {step['step']} on {len(step['layers'][0]['host_load'])} hosts"
            if step
            else "no step followed",
        )


def judge(history, promises=PROMISES):
    kept = True
    for promise in promises:
        instances = list(promise(history))
        breaches = [what for held, what in instances if not held]
        verdict = "BROKEN" if breaches else "held" if instances else "UNCHECKED"
        print(f"{promise.__name__:30} {verdict:9} {len(breaches)} breaches in {len(instances)}")
        for what in breaches[:5]:
            print("    " + what)
        kept &= verdict == "held"
    return kept


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folders", nargs="+", help="the record, and the oracle's answers")
    history = History(load(*parser.parse_args().folders))
    kept = judge(history)
    describe(history)
    if history.lines["fault"]:
        describe_faults(history)
    sys.exit(not kept)
