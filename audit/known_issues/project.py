"""Cases from the project's own records: its earlier audits and its documents."""

import json
from collections import defaultdict
from pathlib import Path
from statistics import mean

ROOT = Path(__file__).parents[2]


def K10():
    """It judges the newest runs that bench/accuracy_study.py recorded, which take too long to repeat here.

    Jobs that are small enough for a test do not show the gap.
    """
    runs = list(map(json.loads, (ROOT / "bench/records/accuracy.jsonl").read_text().splitlines()))
    runs = [run for run in runs if "commit" in run]
    newest = [run["commit"] for run in runs if run["rule"] == "steer"][-1]
    losses = defaultdict(dict)
    for run in runs:
        if run["commit"] == newest:
            losses[run["job"], run["rule"]][run["seed"]] = run["heldout_loss"]
    gaps = defaultdict(list)
    for (job, rule), theirs in losses.items():
        ours = losses.get((job, "steer"), {})
        if rule.startswith("aux=") and len(seeds := ours.keys() & theirs.keys()) >= 3:
            gaps[job].append(mean(ours[seed] / theirs[seed] - 1 for seed in seeds))
    return "; ".join(
        f"{job} is {max(it):.1%} above its best rival" for job, it in gaps.items() if max(it) > 0.01
    )


def run(case):
    return case()
