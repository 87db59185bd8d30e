#!/usr/bin/env python3
"""What each cheaper arithmetic costs in held-out loss, over paired seeds. Exports are scored by transformers in f32.

    bench/arithmetic_study.py --parts scratch --optimizers adamw muon --arms int16 sampled --seeds 1 2 3 4 5 6
    bench/arithmetic_study.py --parts long --arms int16 sampled aux --threads 8
    bench/arithmetic_study.py --parts tuning --optimizers adamw muon --arms int16 sampled --seeds 1 2 --threads 4
    bench/arithmetic_study.py                    only prints the table of records/arithmetic.jsonl

An arm may join several names with `+`. The same command resumes unfinished runs, and skips those that have a record.
A run of `scratch` takes about 10 core-minutes, one of `long` 4 core-hours, and one of `tuning` 30 core-minutes and
12 GB. It needs the trimtab package, torch and transformers.
"""

import argparse
import json
import shutil
import sys
from collections import defaultdict
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from statistics import mean, stdev
from typing import Any, NamedTuple

import torch
from transformers import AutoModelForCausalLM

import trimtab
import workspace
from trimtab._program import find_program

Keys = dict[str, Any]

DENSE_MODEL = "HuggingFaceTB/SmolLM2-135M"
TUNING_SOURCES = ["docs", "dictionary", "german"]
LONG: Keys = {
    "steps": 800,
    "tokens_per_step": 131_072,
    "model.layers": 4,
    "model.hidden": 128,
    "model.seq_len": 256,
    "model.expert_width": 128,
    "optimizer.warmup_steps": 50,
    "optimizer.decay_share": 0.4,
    "eval.every": 50,
    "eval.tokens": 98_304,
    "save.every": 10,
    "data.path": Path("reference-32k"),
}
SHORT: Keys = {"tokens_per_step": 4096, "eval.every": 0, "save.every": 100}
# Paths lie in `--folder`.
PARTS: dict[str, Keys] = {
    "long": LONG,
    "scratch": LONG | SHORT | {"steps": 900, "optimizer.lr": 0.002},
    "tuning": {
        **SHORT,
        "steps": 40,
        "model.seq_len": 512,
        "optimizer.lr": 2e-4,
        "optimizer.warmup_steps": 5,
        "optimizer.decay_share": 0.4,
        "eval.tokens": 1536,
        "save.every": 10,
        "save.snapshot_every": 1,
        "data.path": Path("smol-data"),
        "init.path": Path("smol-moe"),
    },
}
SCORED_TOKENS = {"long": 786_432, "scratch": 196_608, "tuning": 24_576}
BASELINE = "int16"
ARMS: dict[str, Keys] = {
    BASELINE: {},
    "aux": {"balance.controller": "aux", "balance.capacity_factor": "inf", "balance.aux.weight": 0.01},
    "sampled": {"numerics.head_samples": 256},
    "back7": {"numerics.backward_factors": "int7"},
    "logits7": {"numerics.logit_factors": "int7"},
    "forward7": {"numerics.forward_factors": "int7"},
    "back8": {"numerics.backward_factors": "int8"},
}


class Run(NamedTuple):
    part: str
    optimizer: str
    arm: str
    seed: int


def prepare(part: str, folder: Path) -> None:
    if (folder / PARTS[part]["data.path"]).exists():
        return
    if part != "tuning":
        workspace.call(sys.executable, workspace.BENCH / "make_corpus.py", folder / "corpus")
        sources = {name: folder / "corpus" / name for name in workspace.SOURCES}
        trimtab.prepare(folder / "reference-32k", sources, vocab=32_768, separator="\n")
        return
    prepare("long", folder)
    if not (folder / "smol-moe").exists():
        trimtab.upcycle(DENSE_MODEL, folder / "smol-moe", experts=3, top_k=2)
    sources = {name: folder / "corpus" / name for name in TUNING_SOURCES}
    trimtab.prepare(folder / "smol-data", sources, tokenizer=folder / "smol-moe")


def keys_of(run: Run, folder: Path) -> Keys:
    # Naming the factors turns off every default of `[numerics]`.
    keys = {"name": "study", "seed": run.seed, "optimizer.kind": run.optimizer, "numerics.factors": "int16"}
    for more in [PARTS[run.part], *(ARMS[name] for name in run.arm.split("+"))]:
        keys |= more
    return {key: folder / value if isinstance(value, Path) else value for key, value in keys.items()}


def train(keys: Keys, threads: int, cluster: Path, export: Path) -> None:
    job_file = export.with_suffix(".toml")
    job_file.touch()
    command = [
        find_program(),
        "run",
        job_file,
        "--json",
        "--dir",
        cluster,
        "--hosts=1",
        f"--threads={threads}",
    ]
    with export.with_suffix(".jsonl").open("w") as steps:
        workspace.call(*command, *(f"--set={key}={value}" for key, value in keys.items()), stdout=steps)
    workspace.call(find_program(), "export", keys["name"], export, "--dir", cluster)
    shutil.rmtree(cluster)


def score(export: Path, keys: Keys, tokens: int) -> Keys:
    sample = {key: keys[key] for key in ("steps", "model.seq_len", "data.path")} | {"eval.tokens": tokens}
    batches, losses = trimtab.Batches(sample), defaultdict(list)
    model = AutoModelForCausalLM.from_pretrained(export, dtype=torch.float32)
    with torch.no_grad():
        for row, source in zip(*batches.heldout(), strict=True):
            sequence = torch.from_numpy(row)
            loss = torch.nn.functional.cross_entropy(model(sequence[None, :-1]).logits[0], sequence[1:])
            losses[batches.sources[source]].append(float(loss))
    by_source = {name: round(mean(values), 5) for name, values in losses.items()}
    total = sum(share * by_source[name] for name, share in batches.mixture(1).items())
    return {"heldout_loss": round(total, 5), "heldout_by_source": by_source}


def carry_out(run: Run, options: argparse.Namespace) -> None:
    name, keys = "-".join(map(str, run)), keys_of(run, options.folder)
    export = options.folder / "exports" / name
    if not export.exists():
        train(keys, options.threads, (options.scratch or options.folder / "runs") / name, export)
    torch.set_num_threads(1)
    record = run._asdict() | score(export, keys, SCORED_TOKENS[run.part])
    with options.records.open("a") as records:
        print(json.dumps(record), file=records)
    shutil.rmtree(export)


def read(records: Path) -> dict[Run, Keys]:
    lines = records.read_text().splitlines() if records.exists() else []
    return {Run(*(record[field] for field in Run._fields)): record for record in map(json.loads, lines)}


def with_error(values: list[float]) -> str:
    return f"{mean(values):+.3f}" + (f" ± {stdev(values) / len(values) ** 0.5:.3f}" if values[1:] else "")


def table(records: dict[Run, Keys], baseline: str) -> None:
    groups = defaultdict(list)
    for run, record in sorted(records.items()):
        if run.arm != baseline and (paired := records.get(run._replace(arm=baseline))):
            groups[run[:3]].append((record, paired))
    print(f"| Part | Optimizer | Arm | Seeds | Loss of {baseline} | Cost, % | In the worst source, % |")
    print("|---" * 7 + "|")
    for names, pairs in groups.items():
        costs = [100 * (ours["heldout_loss"] / theirs["heldout_loss"] - 1) for ours, theirs in pairs]
        sources = [(ours["heldout_by_source"], theirs["heldout_by_source"]) for ours, theirs in pairs]
        by_source = [
            [100 * (ours[name] / theirs[name] - 1) for ours, theirs in sources] for name in sources[0][0]
        ]
        loss = mean(theirs["heldout_loss"] for _, theirs in pairs)
        cells = [
            *names,
            str(len(pairs)),
            f"{loss:.4f}",
            with_error(costs),
            with_error(max(by_source, key=mean)),
        ]
        print(f"| {' | '.join(cells)} |")


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("--parts", nargs="+", choices=PARTS, default=[])
    add("--optimizers", nargs="+", choices=["adamw", "muon"], default=["adamw"])
    add("--arms", nargs="+", default=[BASELINE], help=", ".join(ARMS))
    add("--seeds", type=int, nargs="+", default=[1])
    add("--against", default=BASELINE, help="the arm with which the table compares the others")
    add("--at-once", type=int, default=1, help="runs")
    add("--threads", type=int, default=1, help="of each run")
    add("--folder", type=Path, default=workspace.WORK / "arithmetic", help="for data, runs and exports")
    add("--scratch", type=Path, help="another place for the runs' saved steps")
    add("--records", type=Path, default=workspace.BENCH / "records" / "arithmetic.jsonl")
    options = parser.parse_args()
    options.folder = options.folder.resolve()
    (options.folder / "exports").mkdir(parents=True, exist_ok=True)
    for part in options.parts:
        prepare(part, options.folder)
    choices = product(options.seeds, options.parts, options.optimizers, options.arms)
    runs, done = (
        [Run(part, optimizer, arm, seed) for seed, part, optimizer, arm in choices],
        read(options.records),
    )
    with ProcessPoolExecutor(options.at_once) as pool:
        started = [pool.submit(carry_out, run, options) for run in runs if run not in done]
    for run in started:
        run.result()
    table(read(options.records), options.against)


if __name__ == "__main__":
    main()
