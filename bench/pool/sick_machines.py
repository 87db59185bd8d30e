#!/usr/bin/env python3
"""What a fault costs a job in the pool that TRIMTAB_URL names. You apply the fault, and this records and judges.

    sick_machines.py record removed --seconds 120 >> runs.jsonl   # a job with no fault, on all machines but one
    sick_machines.py record slow-disk --seconds 60 >> runs.jsonl  # start this as the fault begins
    sick_machines.py report runs.jsonl --clean removed

Each job's id names its fault, and all have the same job file, so their digests must be equal.
"""

import argparse
import gzip
import itertools
import json
import time
from pathlib import Path

from cluster import trimtab

GAP_MAX_S, RETURN_MAX_S = 20, 60
# Goodput counts from this long after the fault began.
GRACE_S = 30
DIGEST_LETTERS = 16


def hosts_of(step):
    return len(step["layers"][0]["host_load"])


def summary(step):
    """When it was saved, on how many hosts, its tokens less the share dropped, and its digest."""
    assignments = sum(sum(layer["demand"]) for layer in step["layers"])
    kept_share = 1 - sum(layer["dropped"] for layer in step["layers"]) / assignments
    tokens = round(step["tokens"] * kept_share)
    return [round(step["saved_at"], 2), hosts_of(step), tokens, step["digest"][:DIGEST_LETTERS]]


def record(job, seconds):
    """Goes on after the fault until a step has been saved on as many hosts as before it, or clearly too late."""
    began = time.time()
    newest = lambda: trimtab("steps", job, "--from", trimtab("status", job)[0]["saved_step"])[-1]
    hosts = hosts_of(newest())
    time.sleep(max(0, began + seconds - time.time()))
    ended = time.time()
    while time.time() < ended + 2 * RETURN_MAX_S:
        if (step := newest())["saved_at"] > ended and hosts_of(step) >= hosts:
            break
        time.sleep(0.5)
    run = {"job": job, "hosts": hosts, "began": began, "ended": ended, "watched_until": time.time()}
    run["causes"] = [recovery["cause"] for recovery in trimtab("status", job)[0]["recoveries"]]
    print(json.dumps({**run, "steps": [summary(step) for step in trimtab("steps", job)]}), flush=True)


def goodput(run, start, end):
    """Tokens a second. A step that spans an edge of the window counts in proportion."""
    tokens = 0
    for (before, *_), (saved_at, _, kept, _) in itertools.pairwise(run["steps"]):
        tokens += kept * max(0, min(end, saved_at) - max(start, before)) / max(saved_at - before, 0.01)
    return tokens / (end - start)


def judge(run, clean_goodput, clean_digests, goodput_min):
    began, ended, steps = run["began"], run["ended"], run["steps"]
    saves = [saved_at for saved_at, *_ in steps] + [run["watched_until"]]
    gap_s = max(after - before for before, after in itertools.pairwise(saves) if after > began)
    whole = [saved_at for saved_at, hosts, *_ in steps if saved_at > ended and hosts >= run["hosts"]]
    return_s = whole[0] - ended if whole else float("inf")
    short = [saved_at - began for saved_at, hosts, *_ in steps if saved_at > began and hosts < run["hosts"]]
    share = goodput(run, began + GRACE_S, ended) / clean_goodput
    equal = sum(digest == clean for (*_, digest), clean in zip(steps, clean_digests))
    is_met = gap_s <= GAP_MAX_S and share >= goodput_min and return_s <= RETURN_MAX_S and equal == len(steps)
    cells = [
        run["job"],
        f"{short[0]:.1f} s" if short else "never",
        min(hosts for saved_at, hosts, *_ in steps if saved_at > began),
        f"{gap_s:.1f} s",
        f"{share:.1%}",
        f"{return_s:.1f} s",
        f"{equal} of {len(steps)}",
        "met" if is_met else "MISSED",
    ]
    print("|", " | ".join(map(str, cells)), "|")


def report(path, clean_job, goodput_min):
    """The clean job may have been recorded several times, such as before and after the others."""
    text = gzip.decompress(path.read_bytes()) if path.suffix == ".gz" else path.read_bytes()
    runs = [json.loads(line) for line in text.splitlines()]
    cleans = [run for run in runs if run["job"] == clean_job]
    rates = [goodput(run, run["began"], run["ended"]) for run in cleans]
    print("Clean goodput, in tokens a second:", ", ".join(f"{rate:,.0f}" for rate in rates), end="\n\n")
    print("| Job | First step without them | Fewest hosts | Longest gap | Goodput | All hosts back | Equal digests | |")
    print("|---" * 8 + "|")
    for run in runs:
        if run["job"] != clean_job:
            judge(run, sum(rates) / len(rates), [digest for *_, digest in cleans[-1]["steps"]], goodput_min)


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    commands = parser.add_subparsers(dest="command", required=True)
    recording, reporting = commands.add_parser("record"), commands.add_parser("report")
    recording.add_argument("job")
    recording.add_argument("--seconds", type=float, required=True, help="how long the fault lasts")
    reporting.add_argument("runs", type=Path)
    reporting.add_argument("--clean", required=True, help="the job to compare with")
    reporting.add_argument("--goodput-min", type=float, default=0.85, help="as a share of that job's")
    options = parser.parse_args()
    if options.command == "record":
        record(options.job, options.seconds)
    else:
        report(options.runs, options.clean, options.goodput_min)
