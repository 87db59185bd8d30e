#!/usr/bin/env python3
"""Held-out loss and drops of `steer` against a dropless auxiliary loss, over paired seeds, with `trimtab run`.

    bench/accuracy_study.py --jobs reference mixtures --rules steer aux=0.03 --seeds 1 2 3
    bench/accuracy_study.py --jobs wide --rules steer,balance.capacity_factor=1.05 aux=0.01 --seeds 1 2 3 4 5 6
    bench/accuracy_study.py --jobs long --rules e16754d --program OTHER/target/release/trimtab --commit e16754d --threads 8
    bench/accuracy_study.py                    only prints the table of records/accuracy.jsonl
    bench/accuracy_study.py --plot bench/records/balance/long.png   also draws the curves of `long`, with matplotlib

A seed fixes the batches and the initial weights. A run's result does not depend on its cores. A run of `wide` takes
about 17 core-minutes, one of `long` 5 core-hours, and one of `sharp` or `top-1` 2 core-minutes.
"""

import argparse
import json
import os
import subprocess
import tempfile
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from itertools import cycle, islice, product
from pathlib import Path
from statistics import mean, stdev
from typing import Any

import workspace

RECORDS = workspace.BENCH / "records" / "accuracy.jsonl"
CAPACITY_FACTOR = 1.25
# Percent of code, docs, dictionary, german, japanese and russian. Each source is common once and rare at other times.
MIXTURES = [
    (60, 15, 15, 5, 3, 2),
    (5, 5, 5, 5, 70, 10),
    (5, 10, 65, 15, 2, 3),
    (10, 5, 3, 30, 2, 50),
    (45, 45, 4, 2, 2, 2),
]


def mixtures(steps_each):
    def phase(index, shares):
        weights = ",".join(f"{source}={share / 100}" for source, share in zip(workspace.SOURCES, shares))
        return f"{{from_step={1 + index * steps_each},weights={{{weights}}}}}"

    return f"data.mixture=[{','.join(phase(*each) for each in enumerate(MIXTURES))}]"


def one_source_at_a_time(steps_each, phases):
    sources = islice(cycle(workspace.SOURCES), phases)
    listed = (
        f"{{from_step={1 + at * steps_each},weights={{{source}=1}}}}" for at, source in enumerate(sources)
    )
    return f"data.mixture=[{','.join(listed)}]"


SMALL = "tokens_per_step=16384 steps=400"
FINE = "model.experts=64 model.top_k=8"
LATE = "tokens_per_step=32768 model.experts=64 model.expert_width=64 balance.count_lag=2"
SIX_LONG = f"tokens_per_step=24576 model.seq_len=4096 eval.tokens=24576 {FINE}"
# A larger held-out sample than the default, and few saves. Neither changes what is trained.
QUIET = "eval.tokens=262144 eval.every=0 save.every=100"
MANY = f"{SMALL} {QUIET} model.experts=128 model.expert_width=64"
TOP_1 = f"{MANY} model.top_k=1 data.mixture=[{{from_step=1,weights={{code=1}}}}]"
WIDE = f"{QUIET} tokens_per_step=32768 model.layers=4 model.experts=512"
# Changes to tide.toml.
JOBS = {
    "reference": SMALL,
    "mixtures": f"{SMALL} {mixtures(80)}",
    "larger": f"tokens_per_step=32768 steps=920 optimizer.lr=0.002 {FINE} model.expert_width=64 "
    f"model.hidden=256 model.heads=4 model.layers=4 {mixtures(184)}",
    "late": LATE,
    "late-no-current-counts": f"{LATE} balance.slices=1",
    "six-long-sequences": f"{SIX_LONG} model.expert_width=32",
    "six-long-sequences-reef": f"{SIX_LONG} steps=40 save.every=10 optimizer.lr=6e-4 model.expert_width=128 "
    "model.hidden=512 model.heads=8 model.layers=8",
    "tide-8": QUIET,
    "wide": f"{WIDE} model.hidden=256 model.heads=4 model.expert_width=32 model.seq_len=512 steps=200 optimizer.lr=0.002",
    "top-1": TOP_1,
    "top-1-fast": f"{TOP_1} optimizer.lr=0.01",
    "top-1-large-batch": f"{TOP_1} optimizer.lr=0.01 tokens_per_step=131072",
    "sharp": f"{MANY} {one_source_at_a_time(50, 8)}",
    "long": f"{WIDE} model.hidden=512 model.heads=8 model.expert_width=64 model.seq_len=1024 steps=1000 "
    "optimizer.lr=0.001 eval.every=50 save.every=50",
}
VOCABULARIES = {"six-long-sequences-reef": ("reference-32k", 32_768)}
VOCABULARIES |= dict.fromkeys(["top-1", "top-1-fast", "top-1-large-batch"], ("reference-bytes", 256))


def rule_settings(rule: str) -> list[str]:
    """`steer`, `aux=WEIGHT` or `none`, the last two with no capacity, or `sigmoid`, which is `steer` with sigmoid gates.
    Any KEY=VALUE of the job file may follow, after a comma. Any other name is a label for `steer` in another --program."""
    name, *settings = rule.split(",")
    controller, _, weight = name.partition("=")
    own = ["model.gate=sigmoid"] if name == "sigmoid" else []
    if controller in ("aux", "none"):
        own += [f"balance.controller={controller}", "balance.capacity_factor=inf"]
    return own + ([f"balance.aux.weight={weight}"] if controller == "aux" else []) + settings


def run(
    program: Path,
    settings: list[str],
    scratch: Path | None,
    threads: int = 1,
    switches: dict[str, str] | None = None,
) -> list[Any]:
    """The records of tide.toml's steps on one host. `switches` are added to the environment."""
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        command = [program, "run", workspace.BENCH / "tide.toml", "--json", "--dir", folder]
        command += ["--hosts", "1", "--threads", str(threads)]
        command += [word for setting in settings for word in ("--set", setting)]
        done = subprocess.run(
            command, capture_output=True, text=True, check=False, env=os.environ | (switches or {})
        )
    if done.returncode != 0:
        raise RuntimeError(done.stderr[-2000:])
    return [json.loads(line) for line in done.stdout.splitlines()]


def train(options, data, job, rule, seed):
    settings = [*JOBS[job].split(), *rule_settings(rule), f"seed={seed}", f'data.path="{data}"']
    steps = run(options.program, settings, options.scratch, options.threads)
    layers = [layer for step in steps for layer in step["layers"]]
    share = mean(layers[0]["demand"])
    assignments = sum(sum(layer["demand"]) for layer in layers)
    loads = [demand / share for layer in layers for demand in layer["demand"]]
    record = {
        "job": job,
        "rule": rule,
        "seed": seed,
        "commit": options.commit,
        "heldout_loss": round(steps[-1]["heldout_loss"], 4),
        "heldout_by_source": {name: round(loss, 4) for name, loss in steps[-1]["heldout_by_source"].items()},
        "over_capacity": mean(max(0, load - CAPACITY_FACTOR) for load in loads),
        "dropped": sum(layer["dropped"] for layer in layers) / assignments,
        "rerouted": sum(layer.get("rerouted", 0) for layer in layers) / assignments,
        "hottest_expert": round(max(loads), 2),
        "curve": {step["step"]: round(step["heldout_loss"], 4) for step in steps if step.get("heldout_loss")},
    }
    with open(options.records, "a") as records:
        print(json.dumps(record), file=records)


def read(records):
    """For each job and rule, the newest record of each seed."""
    runs = defaultdict(dict)
    for record in map(json.loads, records.read_text().splitlines()):
        runs[record["job"], record["rule"]][record["seed"]] = record
    return runs


def table(runs):
    """Each rule's loss is compared with steer's on the seeds that both have."""
    print(
        "| Job | Rule | Seeds | Held-out | Over capacity, % | Dropped, % | Rerouted, % | Hottest | Steer above it, % | Worst source |"
    )
    print("|---" * 10 + "|")
    for (job, rule), seeds in sorted(runs.items()):
        loss = mean(record["heldout_loss"] for record in seeds.values())
        keys = ("over_capacity", "dropped", "rerouted")
        shares = " | ".join(
            f"{100 * mean(record.get(key, 0) for record in seeds.values()):.4f}" for key in keys
        )
        hottest = max(record["hottest_expert"] for record in seeds.values())
        pairs = [(ours, seeds[seed]) for seed, ours in runs.get((job, "steer"), {}).items() if seed in seeds]
        compared = comparison(pairs) if pairs and rule != "steer" else " | "
        print(f"| {job} | {rule} | {len(seeds)} | {loss:.4f} | {shares} | {hottest} | {compared} |")


def comparison(pairs):
    def percent_above(loss_of):
        return [100 * (loss_of(ours) / loss_of(theirs) - 1) for ours, theirs in pairs]

    above = percent_above(lambda run: run["heldout_loss"])
    error = f" ± {stdev(above) / len(above) ** 0.5:.2f}" if len(above) > 1 else ""
    worst = max(mean(percent_above(lambda run: run["heldout_by_source"][name])) for name in workspace.SOURCES)
    return f"{mean(above):+.2f}{error} | {worst:+.2f}"


def plot(runs, file):
    """The held-out loss of `long`, with one panel for each seed."""
    from matplotlib.figure import Figure  # Only the plot needs it.

    rules = sorted(rule for job, rule in runs if job == "long")
    seeds = sorted({seed for rule in rules for seed in runs["long", rule]})
    figure = Figure(figsize=(4 * len(seeds), 4), layout="constrained")
    panels = figure.subplots(1, len(seeds), sharey=True, squeeze=False)[0]
    for panel, seed in zip(panels, seeds):
        for colour, rule in enumerate(rules):
            if record := runs["long", rule].get(seed):
                curve = record["curve"]
                panel.plot([*map(int, curve)], [*curve.values()], f"C{colour}", label=rule)
        panel.set(title=f"Seed {seed}", xlabel="Step", ylim=(1.5, 3.2))
        panel.grid(alpha=0.3)
    panels[0].set_ylabel("Held-out loss")
    lines = {line.get_label(): line for panel in panels for line in panel.get_lines()}
    panels[0].legend(lines.values(), lines.keys(), fontsize="small")
    figure.savefig(file, dpi=100)


def main():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--jobs", nargs="+", choices=JOBS, default=[])
    add("--rules", nargs="+", default=["steer"], help=rule_settings.__doc__)
    add("--seeds", type=int, nargs="+", default=[1])
    add("--cores", type=int, default=os.cpu_count())
    add("--threads", type=int, default=1, help="of each run")
    add("--program", type=Path, help="a trimtab that is already built")
    add("--commit", default=workspace.commit(), help="what it was built from, for the records")
    add(
        "--data",
        type=Path,
        help="a folder that holds the prepared sets `reference`, `reference-bytes` and `reference-32k`",
    )
    add("--scratch", type=Path, help="where runs save their steps")
    add("--records", type=Path, default=RECORDS)
    add("--plot", type=Path, help=plot.__doc__)
    options = parser.parse_args()
    started = []
    with ThreadPoolExecutor(max(1, options.cores // options.threads)) as pool:
        for job, rule, seed in product(options.jobs, options.rules, options.seeds):
            options.program = options.program or workspace.trimtab()
            name, vocab = VOCABULARIES.get(job, ("reference", workspace.VOCAB))
            data = (
                options.data / name
                if options.data
                else workspace.reference_data(options.program, name, vocab)
            )
            started.append(pool.submit(train, options, data.resolve(), job, rule, seed))
    for each in started:
        each.result()
    runs = read(options.records)
    table(runs)
    if options.plot:
        plot(runs, options.plot)


if __name__ == "__main__":
    main()
