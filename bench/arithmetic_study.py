#!/usr/bin/env python3
"""What each cheaper arithmetic costs in held-out loss, over paired seeds. Exports are scored by transformers in f32.

    bench/arithmetic_study.py --parts scratch --optimizers adamw muon --arms int16 sampled --seeds 1 2 3 4 5 6
    bench/arithmetic_study.py --parts long --arms int16 sampled aux --threads 8
    bench/arithmetic_study.py --parts tuning --optimizers adamw muon --arms int16 sampled --seeds 1 2 --threads 4
    bench/arithmetic_study.py --parts wide continued --arms back7 back7+activations+attention+gate_up+spans --against back7
    bench/arithmetic_study.py                    only prints the table of records/arithmetic.jsonl

An arm may join several names with `+`. The same command resumes unfinished runs, and skips those that have a record.
A run of `scratch`, `wide`, `continued` or `published` takes about 10 core-minutes, one of `long` 4 core-hours, and one of
`tuning` 30 core-minutes and 12 GB. It needs the trimtab package, torch and transformers.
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
from transformers import AutoModelForCausalLM, AutoTokenizer, Glm4MoeConfig, Glm4MoeForCausalLM

import trimtab
import workspace
from trimtab._program import find_program

Keys = dict[str, Any]

DENSE_MODEL = "HuggingFaceTB/SmolLM2-135M"
INSTRUCT_MODEL = f"{DENSE_MODEL}-Instruct"
SHARED_SIZES = [
    "vocab_size",
    "hidden_size",
    "intermediate_size",
    "num_hidden_layers",
    "num_attention_heads",
    "num_key_value_heads",
    "head_dim",
    "rms_norm_eps",
    "tie_word_embeddings",
    "eos_token_id",
]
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
# Wide enough for spans of bytes in every product, and with sequences of several spans.
WIDE: Keys = {
    "steps": 240,
    "tokens_per_step": 16_384,
    "model.layers": 2,
    "model.hidden": 256,
    "model.heads": 4,
    "model.kv_heads": 2,
    "model.seq_len": 512,
    "model.experts": 8,
    "model.shared_experts": 1,
    "model.expert_width": 128,
    "optimizer.lr": 0.002,
    "optimizer.warmup_steps": 30,
    "optimizer.decay_share": 0.4,
    "eval.every": 0,
    "eval.tokens": 49_152,
    "save.every": 100,
    "data.path": Path("level-1k"),
}
# Paths lie in `--folder`.
PARTS: dict[str, Keys] = {
    "long": LONG,
    "scratch": LONG | SHORT | {"steps": 900, "optimizer.lr": 0.002},
    "wide": WIDE,
    # It goes on from the export of `wide` with `back7` and the first seed.
    "continued": {
        **{key: value for key, value in WIDE.items() if not key.startswith("model.")},
        "steps": 60,
        "tokens_per_step": 32_768,
        "model.seq_len": 512,
        "optimizer.lr": 0.001,
        "optimizer.warmup_steps": 10,
        "init.path": Path("wide-trained"),
    },
    "published": {
        **SHORT,
        "steps": 30,
        "tokens_per_step": 2048,
        "model.seq_len": 1024,
        "optimizer.lr": 2e-4,
        "optimizer.warmup_steps": 5,
        "optimizer.decay_share": 0.4,
        "eval.tokens": 6144,
        "save.snapshot_every": 1,
        "data.path": Path("smol-data"),
        "init.path": Path("smol-last"),
    },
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
SCORED_TOKENS = {
    "long": 786_432,
    "scratch": 196_608,
    "tuning": 24_576,
    "wide": 196_608,
    "continued": 196_608,
    "published": 15_360,
}
BASELINE = "int16"
ARMS: dict[str, Keys] = {
    BASELINE: {},
    "aux": {"balance.controller": "aux", "balance.capacity_factor": "inf", "balance.aux.weight": 0.01},
    "sampled": {"numerics.head_samples": 256},
    "back7": {"numerics.backward_factors": "int7"},
    "logits7": {"numerics.logit_factors": "int7"},
    "forward7": {"numerics.forward_factors": "int7"},
    "back8": {"numerics.backward_factors": "int8"},
    # An arm's rules are added up.
    "activations": {"rules": 128},
    "attention": {"rules": 256},
    "gate_up": {"rules": 512},
    "spans": {"rules": 1024},
    "longer": {"rules": 8192},
}


class Run(NamedTuple):
    part: str
    optimizer: str
    arm: str
    seed: int


def prepare(part: str, folder: Path, threads: int) -> None:
    """Makes the data and the initial weights of a part, unless they exist."""
    corpus, data, weights = folder / "corpus", PARTS[part]["data.path"], PARTS[part].get("init.path")
    if weights and not (folder / weights).exists():
        if part == "continued":
            prepare("wide", folder, threads)
            keys = keys_of(Run("wide", "adamw", "back7", 1), folder)
            train(keys, threads, folder / "runs" / weights, folder / weights)
        elif part == "published":
            upcycle_last_layer(folder / weights)
        else:
            trimtab.upcycle(DENSE_MODEL, folder / weights, experts=3, top_k=2)
    if (folder / data).exists():
        return
    if not corpus.exists():
        workspace.call(sys.executable, workspace.BENCH / "make_corpus.py", corpus)
    sources = {name: corpus / name for name in (TUNING_SOURCES if weights else workspace.SOURCES)}
    if part in ("wide", "published"):
        sources = {name: first_files(path, 20 if name == "code" else 10) for name, path in sources.items()}
    if weights:
        trimtab.prepare(folder / data, sources, tokenizer=folder / weights)
    elif part == "wide":
        trimtab.prepare(folder / data, sources, vocab=1024)
    else:
        trimtab.prepare(folder / data, sources, vocab=32_768, separator="\n")


def first_files(source: Path, count: int) -> Path:
    part = source.with_name(f"{source.name}-{count}")
    part.mkdir(exist_ok=True)
    for file in sorted(source.iterdir())[:count]:
        shutil.copy(file, part)
    return part


def upcycle_last_layer(folder: Path) -> None:
    """Gives only the last layer experts. A small step has short expert chunks, which are slow and keep 16 bits."""
    dense = AutoModelForCausalLM.from_pretrained(INSTRUCT_MODEL, dtype=torch.float32)
    sizes, weights = dense.config.to_dict(), dense.state_dict()
    config = Glm4MoeConfig(
        **{key: sizes[key] for key in SHARED_SIZES},
        rope_parameters=sizes["rope_parameters"] | {"partial_rotary_factor": 1.0},
        first_k_dense_replace=sizes["num_hidden_layers"] - 1,
        moe_intermediate_size=sizes["intermediate_size"],
        n_routed_experts=2,
        num_experts_per_tok=1,
        n_shared_experts=1,
    )
    last = f"model.layers.{config.first_k_dense_replace}.mlp."
    torch.manual_seed(1)
    model = Glm4MoeForCausalLM(config)
    # The MLP becomes the shared expert, and the routed ones add nothing at first.
    weights = {name.replace(last, f"{last}shared_experts."): it for name, it in weights.items()}
    model.load_state_dict(weights, strict=False)
    model.get_parameter(f"{last}experts.down_proj").data.zero_()
    model.save_pretrained(folder)
    AutoTokenizer.from_pretrained(INSTRUCT_MODEL).save_pretrained(folder)


def keys_of(run: Run, folder: Path) -> Keys:
    # Naming the factors turns off every default of `[numerics]`.
    keys: Keys = {"name": "study", "seed": run.seed, "optimizer.kind": run.optimizer}
    keys |= {"numerics.factors": "int16", "rules": 0}
    for more in [PARTS[run.part], *(ARMS[name] for name in run.arm.split("+"))]:
        keys |= more | {"rules": keys["rules"] + more.get("rules", 0)}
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
    # The job's own figure is on a smaller sample, and has the errors of its forward products.
    last_step = json.loads(export.with_suffix(".jsonl").read_text().splitlines()[-1])
    record["reported_loss"] = round(last_step["heldout_loss"], 5)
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
        prepare(part, options.folder, options.threads)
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
