#!/usr/bin/env python3
"""Tokens a second of one layer of abyss, for up to four variants that run side by side on eight cores each.

    bench/abyss_slice.py DATA_4K OLD_PROGRAM PROGRAM PROGRAM,rules=0 [--turn 1] [--dir /dev/shm]

It needs 32 idle cores and 40 GB. A figure counts from the first saved step to the second, and all variants keep running until
the slowest has saved that. `--turn` moves each to other cores.
"""

import argparse
import json
import signal
import subprocess
import tempfile
from pathlib import Path

JOB = """
name = "slice"
seed = 1
steps = 8
tokens_per_step = 49_152
optimizer.lr = 3e-4
eval = { every = 0, tokens = 4096 }

[model]
layers = 1
hidden = 2560
heads = 20
kv_heads = 4
seq_len = 4096
rope_theta = 500000.0
experts = 16
shared_experts = 2
top_k = 6
expert_width = 1536
vocab = 4096
tie_embeddings = true
"""


def start(variant: str, data: Path, folder: Path, slot: int) -> subprocess.Popen[bytes]:
    program, *keys = variant.split(",")
    flags = ["--hosts=1", "--threads=8", f"--dir={folder}/{slot}", "--json"]
    flags += [f"--set={key}" for key in [*keys, f"data.path={data}"]]
    command = ["taskset", "-c", f"{8 * slot}-{8 * slot + 7}", program, "run", f"{folder}/job.toml", *flags]
    return subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("data", type=lambda it: Path(it).resolve())
    parser.add_argument("variants", nargs="+", help="a program, and any keys after commas")
    parser.add_argument("--turn", type=int, default=0)
    parser.add_argument("--dir", help="where the saved steps go")
    args = parser.parse_args()
    with tempfile.TemporaryDirectory(dir=args.dir, ignore_cleanup_errors=True) as folder:
        Path(folder, "job.toml").write_text(JOB)
        runs = [
            start(it, args.data, Path(folder), (at + args.turn) % 4) for at, it in enumerate(args.variants)
        ]
        try:
            for variant, run in zip(args.variants, runs, strict=True):
                assert run.stdout
                first, second = (json.loads(run.stdout.readline()) for _ in range(2))
                speed = second["tokens"] / (second["saved_at"] - first["saved_at"])
                print(
                    f"{variant}: {speed:.0f} tokens/s, loss {second['loss']:.4f}, digest {second['digest'][:12]}"
                )
        finally:
            for run in runs:
                run.send_signal(signal.SIGINT)
            for run in runs:
                run.wait()


if __name__ == "__main__":
    main()
