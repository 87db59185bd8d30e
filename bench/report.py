#!/usr/bin/env python3
"""Sums up the runs that `bench/run.py --records FILE` kept: bench/report.py FILE...

Runs of one setting are paired in order, so a contender's third run is compared with trimtab's third.
"""

import fileinput
import json
import math
import statistics
from collections import defaultdict

SETTING = ("job", "hosts", "threads", "steps", "large", "set", "cores", "side_by_side")


def mean_ratio(ratios, rounds_per_cycle):
    """The geometric mean, with its standard error over whole cycles: within one, each contender has every place."""
    starts = range(0, len(ratios) - rounds_per_cycle + 1, rounds_per_cycle)
    cycles = [statistics.geometric_mean(ratios[start : start + rounds_per_cycle]) for start in starts]
    if len(cycles) < 3:
        return f"{statistics.geometric_mean(ratios):.3f}"
    error = statistics.stdev(cycles) / math.sqrt(len(cycles))
    return f"{statistics.geometric_mean(cycles):.3f} +- {error:.3f}"


def print_comparison(results, side_by_side):
    ours = [run["goodput"] for run in results.get("trimtab", [])]
    print(f"{'':<27}{'worst':>10}{'best':>10}  trimtab over it: worst round, mean")
    for name, runs in results.items():
        theirs = [run["goodput"] for run in runs]
        row = f"{name:<27}{min(theirs):>10,}{max(theirs):>10,}"
        if ours and name != "trimtab":
            ratios = [our / their for our, their in zip(ours, theirs)]
            row += f"  {min(ratios):.3f}  {mean_ratio(ratios, len(results) if side_by_side else 2)}"
        print(row)


def print_trimtab(runs):
    slowest = min(runs, key=lambda run: run["goodput"])
    total = sum(slowest["step_ms"].values())
    print(f"A step of trimtab's slowest run, mean over hosts: {total:.0f} ms")
    for part, ms in slowest["step_ms"].items():
        print(f"  {part:<11}{ms:>9.1f} ms {ms / total:>6.1%}")
    worst = {key: max(run[key] for run in runs) for key in ("dropped_share", "busiest_host", "peak_memory_mb", "first_step_s")}
    print("At worst: dropped {dropped_share:.3%}, busiest host {busiest_host}x,".format(**worst), end=" ")
    print("{peak_memory_mb} MB a host, first step saved after {first_step_s} s".format(**worst))
    print(f"{slowest['goodput_from_launch']} tokens/s from launch\ngoodput {slowest['goodput']} tokens/s")


def report(records):
    settings = defaultdict(lambda: defaultdict(list))
    for record in records:
        settings[json.dumps({key: record[key] for key in SETTING if record.get(key)})][record["contender"]].append(record)
    for setting, results in settings.items():
        print(f"\n{setting}")
        print_comparison(results, "side_by_side" in setting)
        if "trimtab" in results:
            print_trimtab(results["trimtab"])


if __name__ == "__main__":
    report(map(json.loads, fileinput.input()))
