#!/usr/bin/env python3
"""Times a step of each built-in family against stock transformers, in turns, on the cores that this process may use.

    bench/against_transformers.py PROGRAM DATA [--families NAME...] [--rounds N] [--tokens N] [--f32] [--cpu-time]

Both train the same folder of random weights with AdamW. trimtab saves every step. transformers saves nothing, and has
bfloat16 weights and a fused optimizer, which is its best case on a processor with instructions for bfloat16.
"""

import argparse
import json
import os
import subprocess
import time
from collections.abc import Callable
from contextlib import suppress
from itertools import islice
from pathlib import Path
from statistics import median
from typing import Any

import torch
import transformers

import workspace

STEPS, SEQ_LEN, VOCAB = 5, 1024, 32_768
SIZES: dict[str, Any] = {
    "vocab_size": VOCAB,
    "hidden_size": 768,
    "num_hidden_layers": 2,
    "num_attention_heads": 6,
    "num_key_value_heads": 2,
    "num_experts_per_tok": 4,
    "intermediate_size": 384,
    "eos_token_id": 0,
}
FINE: dict[str, Any] = {"moe_intermediate_size": 384}
SHARED = FINE | {"n_routed_experts": 16, "first_k_dense_replace": 0, "n_group": 4, "topk_group": 2}
FAMILIES: dict[str, dict[str, Any]] = {
    "ernie4_5_moe": FINE | {"moe_num_experts": 16, "moe_k": 4, "moe_layer_start_index": 0},
    "glm4_moe": SHARED,
    "deepseek_v3": SHARED | {"num_key_value_heads": 6, "q_lora_rank": 384, "kv_lora_rank": 256},
    "qwen3_moe": FINE | {"num_experts": 16},
    "olmoe": {"num_experts": 16, "num_key_value_heads": 6},
    "mixtral": {"num_local_experts": 8, "num_experts_per_tok": 2, "intermediate_size": 1024},
    "granitemoe": {"num_local_experts": 16},
    "gpt_oss": {"num_local_experts": 16, "intermediate_size": 768, "num_attention_heads": 16},
    "qwen3_5_moe_text": FINE
    | {"num_experts": 16, "shared_expert_intermediate_size": 384, "num_hidden_layers": 4}
    | {"linear_num_key_heads": 6, "linear_num_value_heads": 12},
    "qwen3_next": FINE
    | {"num_experts": 16, "shared_expert_intermediate_size": 384, "num_hidden_layers": 4}
    | {"linear_num_key_heads": 6, "linear_num_value_heads": 12},
    "gemma4_text": FINE
    | {"num_experts": 16, "top_k_experts": 4, "enable_moe_block": True, "hidden_size_per_layer_input": 0}
    | {"intermediate_size": 768, "attention_k_eq_v": True, "final_logit_softcapping": 30.0},
}


def cpu_seconds_of(cluster: Path) -> float:
    """Of its processes, and of their children, in which jobs run."""
    pids, ticks = [it["pid"] for it in json.loads((cluster / "cluster.json").read_text())["processes"]], 0
    for file in Path("/proc").glob("[0-9]*/stat"):
        with suppress(OSError):
            fields = file.read_text().rpartition(")")[2].split()
            if int(file.parent.name) in pids or int(fields[1]) in pids:
                ticks += int(fields[11]) + int(fields[12])
    return ticks / os.sysconf("SC_CLK_TCK")


def seconds_of_trimtab(folder: Path, threads: int, options: argparse.Namespace) -> float:
    keys = f"steps = {STEPS}\ntokens_per_step = {options.tokens}\nmodel.seq_len = {SEQ_LEN}\neval.tokens = 6144\n"
    (folder / "job.toml").write_text(f"{keys}init.path = 'model'\ndata.path = '{options.data.resolve()}'\n")
    flags = ["--hosts=1", f"--threads={threads}", f"--dir={folder}/run", "--json"]
    command = [options.program, "run", folder / "job.toml", *flags]
    if options.cpu_time:
        with subprocess.Popen(command, stdout=subprocess.PIPE) as run:
            # The last step also evaluates, and the cluster stops after it.
            spent = [cpu_seconds_of(folder / "run") for _ in islice(run.stdout or [], STEPS - 1)]
            run.communicate()
        return (spent[-1] - spent[0]) / (STEPS - 2)
    lines = subprocess.check_output(command).splitlines()
    return median(float(sum(json.loads(line)["seconds"].values())) for line in lines[1:-1])


def seconds_of_transformers(model: torch.nn.Module, tokens: int, clock: Callable[[], float]) -> float:
    optimizer, seconds = torch.optim.AdamW(model.parameters(), lr=1e-5, fused=True), []
    for _ in range(STEPS - 1):
        start = clock()
        for sequence in torch.randint(VOCAB, (tokens // SEQ_LEN, 1, SEQ_LEN)):
            model(sequence, labels=sequence, use_cache=False).loss.backward()
        torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.step()
        optimizer.zero_grad(set_to_none=False)
        seconds.append(clock() - start)
    return median(seconds[1:])


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    parser.add_argument("program")
    parser.add_argument("data", type=Path)
    parser.add_argument("--families", nargs="+", choices=FAMILIES, default=FAMILIES)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--tokens", type=int, default=8192, help="of a step")
    parser.add_argument("--f32", action="store_true", help="for transformers")
    parser.add_argument(
        "--cpu-time", action="store_true", help="in place of the wall clock, for one core that others use too"
    )
    options, threads = parser.parse_args(), len(os.sched_getaffinity(0))
    torch.set_num_threads(threads)
    for family in options.families:
        keys = SIZES | FAMILIES[family]
        if "top_k_experts" in keys:
            del keys["num_experts_per_tok"]
        config = transformers.AutoConfig.for_model(family, **keys)
        model = transformers.AutoModelForCausalLM.from_config(config)  # type: ignore[no-untyped-call]
        model.to(torch.float32 if options.f32 else torch.bfloat16)
        for _ in range(options.rounds):
            with workspace.scratch() as folder:
                model.save_pretrained(Path(folder, "model"))
                ours = seconds_of_trimtab(Path(folder), threads, options)
            theirs = seconds_of_transformers(
                model, options.tokens, time.process_time if options.cpu_time else time.perf_counter
            )
            print(f"{family}: {ours:.2f} s against {theirs:.2f} s, {theirs / ours:.2f}x", flush=True)


if __name__ == "__main__":
    main()
