"""Cases from the project's own records: its earlier audits and its documents."""

import json
import os
import re
import subprocess
import sys
import tempfile
from collections import defaultdict
from pathlib import Path
from statistics import mean

from known_issues.support import PROGRAM, heavy, need, racy

ROOT = Path(__file__).parents[2]


@heavy
@racy
def K6():
    """One host loses a quarter of its packets. About one run in ten has shown it."""
    with tempfile.TemporaryDirectory() as folder:
        command = [
            sys.executable,
            ROOT / "audit/lossy_host.py",
            f"{folder}/run",
            "0.25",
            f"--program={PROGRAM}",
        ]
        done = subprocess.run(
            command, capture_output=True, text=True, env=os.environ | {"AUDIT_WORKLOAD": "fifth"}
        )
    verdict = need(done.stdout, done.stderr[-300:]).splitlines()[0]
    return verdict.startswith("BROKEN") and verdict.removeprefix("BROKEN")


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


def K13():
    """The list of promises is frozen, so each of its lines can be looked for among the verdicts."""
    promises = re.findall(r"^- \*\*(P\d+)\.", (ROOT / "audit/promises-at-4fcd48e.md").read_text(), re.M)
    judged = set(re.findall(r"\bP\d+\b", (ROOT / "docs/promises.md").read_text()))
    seen = (
        [f"docs/promises.md has no verdict for {len(missing)} promises"]
        if (missing := set(promises) - judged)
        else []
    )
    says = lambda page, words: words in " ".join((ROOT / page).read_text().split())
    for pair in CONTRADICTIONS:
        if all(says(page, words) for page, words in pair):
            seen.append(" but ".join(f"{page} says {words!r}" for page, words in pair))
    return "; ".join(seen)


CONTRADICTIONS = [
    [("docs/testing.md", "same fields every time"), ("docs/operations.md", "another `saved_at`")],
    [
        ("docs/api.md", "Answers are never stale"),
        ("docs/operations.md", "Clients may then see [an earlier step]"),
    ],
    [
        ("docs/architecture.md", "never falls back to an older step"),
        ("docs/operations.md", "without that notice"),
    ],
    [("docs/operations.md", "Nothing. The"), ("docs/promises.md", "however long it takes")],
    [("README.md", "costs seconds"), ("docs/promises.md", "seeds still fail")],
]


def run(case):
    return case()
