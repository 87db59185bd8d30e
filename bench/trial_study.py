#!/usr/bin/env python3
"""Works off a plan of paired runs, for the study in journal/decisions/balance/lower-loss.md. It can be stopped and resumed.

    bench/trial_study.py --trial PROGRAM --program PROGRAM --data FOLDER    does the runs that have no record yet
    bench/trial_study.py --compare small-long steer                         prints a job's rules against one of them

Each line of the plan has a job, seeds with commas between them, and rules as in accuracy_study.py. The plan is read again before
each run, so it may be edited meanwhile. A rule may also name the parts `logits`, `lazy`, `router` and `common`, or single
switches in capitals. Those exist only in the trial build: `79db17ff` with journal/decisions/balance/lower-loss.patch.

The corpus changes with Debian's packages. Runs are paired only on the same data, and on other data the plan starts afresh.
"""

import argparse
import hashlib
import json
import os
import threading
from collections import defaultdict
from collections.abc import Iterator
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from statistics import mean, stdev
from typing import Any

import accuracy_study
import workspace

Record = dict[str, Any]
# A job, a rule, a seed and the data's digest.
Run = tuple[str, str, int, str]

FOLDER = workspace.BENCH / "records" / "balance"
# The trial's whitening would count a chunk twice if it were recomputed for a check.
QUIET = "eval.tokens=131072 eval.every=0 save.every=1000 checks.one_in=1048576"
SMALL = "tokens_per_step=8192 model.experts=128 model.expert_width=32"
MANY = "tokens_per_step=16384 model.experts=512 model.expert_width=16 model.hidden=96 model.heads=3"
JOBS = {name: accuracy_study.JOBS[name] for name in ("reference", "top-1", "top-1-fast", "sharp", "wide")} | {
    "small": f"{SMALL} steps=400",
    "small-long": f"{SMALL} steps=1600",
    "small-long-large-batch": f"{SMALL} steps=1600 tokens_per_step=65536",
    "mid": "tokens_per_step=8192 steps=300 model.experts=256 model.expert_width=32 model.hidden=128 "
    "model.layers=3 model.seq_len=256",
    "top-2-of-512": f"{MANY} steps=300",
    "top-2-of-512-long": f"{MANY} steps=3000",
    "top-6-of-64": "tokens_per_step=8192 steps=400 model.experts=64 model.top_k=6 model.shared_experts=1 "
    "model.expert_width=32 model.hidden=128 model.seq_len=256",
}
PARTS = {
    "logits": "LOGIT=1",
    "lazy": "HIGH=1.2,LOW=0.3,SMOOTH=0.5,PRIOR=64",
    "router": "RMUON=1,WHITE=1,RLR=2.5",
    "common": "ALIKE=0.9,PULL_UNTIL=0.3,SHARE=1,PULL=30",
}
# They keep the steps as long at a rate of 0.01 as the others are at 0.003.
FAST_PARTS = PARTS | {
    "router": "RMUON=1,WHITE=1,RINIT=2.5,ROWNORM=1.4",
    "common": "ALIKE=0.9,PULL_UNTIL=0.3,SHARE=0.3,PULL=10",
}
CURVE_POINTS = 16
# As in crates/train/src/routing/speculation.rs, at a capacity factor of 1.25.
CALM_SHARES = 1.175


def data_of(options: argparse.Namespace, job: str) -> Path:
    return Path(options.data).resolve() / accuracy_study.VOCABULARIES.get(job, ["reference"])[0]


def train(options: argparse.Namespace, job: str, rule: str, seed: int, digest: str) -> Record:
    parts = FAST_PARTS if job == "top-1-fast" else PARTS
    words = ",".join(parts.get(word, word) for word in rule.split(",")).split(",")
    switches = dict(f"TT_{word}".split("=") for word in words if word[0].isupper())
    keys = accuracy_study.rule_settings(",".join(word for word in words if not word[0].isupper()))
    data = data_of(options, job)
    settings = [*JOBS[job].split(), *QUIET.split(), *keys, f"seed={seed}", f'data.path="{data}"']
    program = options.trial if switches else options.program
    steps = accuracy_study.run(program, settings, options.scratch, switches=switches)
    layers = [layer for step in steps for layer in step["layers"]]
    share, total = mean(layers[0]["demand"]), sum(sum(layer["demand"]) for layer in layers)
    record = {
        "job": job,
        "rule": rule,
        "seed": seed,
        "data": digest,
        "loss": round(steps[-1]["heldout_loss"], 4),
    }
    over = sum(
        max(0, it - accuracy_study.CAPACITY_FACTOR * share) for layer in layers for it in layer["demand"]
    )
    record["over"] = round(over / total, 5)
    for key in ("dropped", "rerouted", "overridden"):
        record[key] = round(sum(layer.get(key, 0) for layer in layers) / total, 6)
    hottest = [max(max(layer["demand"]) for layer in step["layers"]) / share for step in steps]
    record["calm"] = round(mean(it <= CALM_SHARES for it in hottest), 3)
    points = [
        steps[at * len(steps) // CURVE_POINTS :][: len(steps) // CURVE_POINTS] for at in range(CURVE_POINTS)
    ]
    return record | {"train": [round(mean(step["loss"] for step in point), 3) for point in points]}


def read(records: Path) -> dict[Run, Record]:
    lines = map(json.loads, records.read_text().splitlines())
    return {(it["job"], it["rule"], it["seed"], it["data"]): it for it in lines}


def planned(options: argparse.Namespace) -> Iterator[Run]:
    lines = (line.partition("#")[0].split() for line in options.plan.read_text().splitlines())
    for job, seeds, *rules in filter(None, lines):
        digest = hashlib.sha256((data_of(options, job) / "dataset.json").read_bytes()).hexdigest()[:8]
        yield from ((job, rule, int(seed), digest) for seed in seeds.split(",") for rule in rules)


def work_off(options: argparse.Namespace) -> None:
    taken, lock = set(read(options.records)), threading.Lock()

    def take() -> Run | None:
        with lock:
            run = next((run for run in planned(options) if run not in taken), None)
            taken.update([run] if run else [])
            return run

    def work() -> None:
        while run := take():
            line = json.dumps(train(options, *run))
            with lock, options.records.open("a") as records:
                print(line, file=records)

    with ThreadPoolExecutor(options.cores) as pool:
        for worker in [pool.submit(work) for _ in range(options.cores)]:
            worker.result()


def compare(runs: dict[Run, Record], job: str, base: str, first_seed: int) -> None:
    by_rule = defaultdict(list)
    for (its_job, rule, seed, data), record in runs.items():
        if its_job == job and seed >= first_seed and (other := runs.get((job, base, seed, data))):
            by_rule[rule].append((100 * (record["loss"] / other["loss"] - 1), record))
    print("| Rule | Seeds | Held-out loss above it, % | Over capacity, % | Dropped, % |\n" + "|---" * 5 + "|")
    for rule, pairs in sorted(by_rule.items()):
        gaps, records = zip(*pairs)
        error = f" ± {stdev(gaps) / len(gaps) ** 0.5:.2f}" if len(gaps) > 1 else ""
        shares = " | ".join(f"{100 * mean(it[key] for it in records):.3f}" for key in ("over", "dropped"))
        print(f"| {rule} | {len(gaps)} | {mean(gaps):+.2f}{error} | {shares} |")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--compare", nargs=2, metavar=("JOB", "RULE"))
    add("--first-seed", type=int, default=11, help="of the comparison; lower ones were used for tuning")
    add("--trial", type=Path, help="the trial build, for rules that name its parts or switches")
    add("--program", type=Path, help="a trimtab for all other rules")
    add("--data", type=Path, default=workspace.ROOT / "data", help="holds `reference` and `reference-bytes`")
    add("--cores", type=int, default=len(os.sched_getaffinity(0)))
    add("--scratch", type=Path, help="where runs save their steps")
    add("--plan", type=Path, default=FOLDER / "lower-loss-plan.txt")
    add("--records", type=Path, default=FOLDER / "lower-loss.jsonl")
    options = parser.parse_args()
    if options.compare:
        job, base = options.compare
        compare(read(options.records), job, base, options.first_seed)
    elif options.trial and options.program:
        work_off(options)
    else:
        parser.error("give --trial and --program, or --compare")


if __name__ == "__main__":
    main()
