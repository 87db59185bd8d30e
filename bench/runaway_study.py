#!/usr/bin/env python3
"""Paired short jobs with and without rule 16384, for journal/bugs/balance/experts-that-run-away.md.

    bench/runaway_study.py --program PROGRAM --data FOLDER --jobs logits top-1 --seeds 1 2

Each run prints one JSON line. `stock_over` is the share of the assignments that the export puts above a capacity factor of 1.25
in stock transformers, and `stock_hottest` its busiest expert in shares. Both are for a sample of the job's mixture.
"""

import argparse
import json
import os
import subprocess
import tempfile
from concurrent.futures import ProcessPoolExecutor
from itertools import product
from pathlib import Path
from statistics import mean

import numpy
import torch
import transformers

import workspace

RULE = 16384
COMMON = (
    "model.family='mixtral' tokens_per_step=8192 steps=200 eval.tokens=65536 eval.every=0 save.every=1000 "
    "checks.one_in=1048576 data.mixture=[{from_step=1,weights={code=0.6,docs=0.2,dictionary=0.2}}]"
)
MANY = "model.experts=256 model.expert_width=16 model.hidden=96 model.heads=3"
FEW = "model.experts=32 model.expert_width=32 tokens_per_step=4096 steps=400"
JOBS = {
    "top-2-of-256": MANY,
    "logits": f"{MANY} balance.steer.logits=true balance.steer.slack=0.15",
    "fast": f"{FEW} optimizer.lr=0.01",
    "top-1": f"{FEW} model.family='olmoe' model.top_k=1 optimizer.lr=0.01",
    "top-8-of-64": f"{FEW} model.family='qwen3_moe' model.experts=64 model.top_k=8 model.expert_width=16",
}


def sample(data: Path) -> torch.Tensor:
    """Sequences from all over each source, in the shares of the mixture."""
    sequences = []
    for source, count in {"code": 153, "docs": 51, "dictionary": 51}.items():
        tokens = numpy.memmap(data / f"{source}.tokens", numpy.uint16, "r")
        sequences += [tokens[at : at + 128] for at in numpy.linspace(0, len(tokens) - 128, count, dtype=int)]
    return torch.from_numpy(numpy.stack(sequences).astype(numpy.int64))


def train(options: argparse.Namespace, job: str, seed: int, rules: int) -> dict[str, object]:
    settings = [*COMMON.split(), *JOBS[job].split(), *options.set, f"seed={seed}", f"rules={rules}"]
    settings.append(f"data.path='{options.data}'")
    record: dict[str, object] = {"job": job, "seed": seed, "rules": rules}
    with tempfile.TemporaryDirectory(dir=options.scratch) as folder:
        command = [options.program, "run", workspace.BENCH / "tide.toml", "--json", "--dir", f"{folder}/pool"]
        command += ["--hosts", "1", "--threads", "1", *(word for it in settings for word in ("--set", it))]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
        if done.returncode != 0:
            return record | {"error": done.stderr[-300:]}
        export = [options.program, "export", "tide", f"{folder}/export", "--dir", f"{folder}/pool"]
        subprocess.run(export, capture_output=True, check=True)
        model = transformers.AutoModelForCausalLM.from_pretrained(f"{folder}/export")
    steps = [json.loads(line) for line in done.stdout.splitlines()]
    late = [layer for step in steps[-len(steps) // 8 :] for layer in step["layers"]]
    with torch.no_grad():
        logits = model(sample(options.data), output_router_logits=True).router_logits
    top_k, experts = model.config.num_experts_per_tok, logits[0].shape[1]
    loads = torch.stack(
        [it.topk(top_k).indices.flatten().bincount(minlength=experts) for it in logits]
    ).float()
    shares = loads / loads.mean()
    routers = [it for name, it in model.named_parameters() if name.endswith(".gate.weight")]
    return record | {
        "loss": round(steps[-1]["heldout_loss"], 4),
        "late_rerouted": round(mean(it.get("rerouted", 0) / sum(it["demand"]) for it in late), 5),
        "late_hottest": round(mean(max(it["demand"]) / mean(it["demand"]) for it in late), 3),
        "dropped": sum(layer["dropped"] for step in steps for layer in step["layers"]),
        "lowest_bias": min(min(it["bias_e4"]) for it in late) / 1e4,
        "longest_row": round(max(it.norm(dim=1).max().item() for it in routers), 2),
        "stock_over": round((shares - 1.25).clamp(min=0).mean().item(), 4),
        "stock_hottest": round(shares.max().item(), 2),
    }


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("--program", type=Path, required=True)
    parser.add_argument("--data", type=Path, required=True, help="the reference corpus, prepared")
    parser.add_argument("--jobs", nargs="+", choices=JOBS, default=list(JOBS))
    parser.add_argument("--seeds", nargs="+", type=int, default=[1, 2])
    parser.add_argument("--rules", nargs="+", type=int, default=[0, RULE])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--scratch", type=Path)
    options = parser.parse_args()
    with ProcessPoolExecutor(len(os.sched_getaffinity(0))) as pool:
        runs = product(options.seeds, options.jobs, options.rules)
        for run in [pool.submit(train, options, job, seed, rules) for seed, job, rules in runs]:
            print(json.dumps(run.result()), flush=True)


if __name__ == "__main__":
    main()
