#!/usr/bin/env python3
"""Tokens a second of tide, reef, a slice of ocean and small-batch tuning, four at a time on eight cores each.

    bench/small_jobs.py PROGRAM DATA_1K DATA_4K [--dir /dev/shm]

It needs 32 idle cores. A figure counts from the first saved step to the last but one, so it has no start-up and no evaluation.
Both data sets need the sources that tide.toml names. `reef-0` and `ocean-0` follow no rules, so their digests are those of any release.
"""

import argparse
import json
import subprocess
import tempfile
from pathlib import Path

HERE = Path(__file__).parent
ONE_HOST = ["hosts=1", "tokens_per_step=32768", "eval.tokens=1024"]
REEF = ["reef", *ONE_HOST, "steps=5", "model.vocab=32768"]
OCEAN = ["ocean", *ONE_HOST, "steps=6", "model.layers=2", "model.experts=64", "model.vocab=8192"]
# A sixth of SmolLM2-135M, upcycled to four experts.
SHAPE = (
    "family='mixtral' layers=5 hidden=576 heads=9 kv_heads=3 experts=4 top_k=2 expert_width=1536 vocab=8192"
)
TUNING = [
    "reef",
    "hosts=1",
    "tokens_per_step=4096",
    "eval.tokens=1024",
    "steps=12",
    "balance.controller='none'",
]
TUNING += ["balance.capacity_factor=inf", *(f"model.{it}" for it in SHAPE.split())]
ROUNDS = [
    {"tide": ["tide", "steps=16"], "reef": REEF, "reef-0": [*REEF, "rules=0"], "ocean": OCEAN},
    {"tuning": TUNING, "lora": [*TUNING, "lora.rank=8"], "ocean-0": [*OCEAN, "rules=0"]},
]


def start(args: argparse.Namespace, folder: str, slot: int, keys: list[str]) -> subprocess.Popen[bytes]:
    job, *keys = keys
    data, threads = (args.data_1k, 1) if job == "tide" else (args.data_4k, 8)
    keys = [it for it in keys if it != "rules=0" or not args.before_rules] + [f"data.path={data}"]
    flags = [f"--threads={threads}", f"--dir={folder}/{slot}", "--json", *(f"--set={it}" for it in keys)]
    command = [
        "taskset",
        "-c",
        f"{8 * slot}-{8 * slot + 7}",
        args.program,
        "run",
        f"{HERE}/{job}.toml",
        *flags,
    ]
    return subprocess.Popen(command, stdout=Path(folder, f"{slot}.json").open("w"), stderr=subprocess.PIPE)


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("program", "data_1k", "data_4k"):
        parser.add_argument(name, type=lambda it: str(Path(it).resolve()))
    parser.add_argument("--dir", help="where the saved steps go")
    parser.add_argument(
        "--before-rules", action="store_true", help="for a release that lacks the key `rules`"
    )
    args = parser.parse_args()
    for jobs in ROUNDS:
        with tempfile.TemporaryDirectory(dir=args.dir) as folder:
            runs = [start(args, folder, slot, keys) for slot, keys in enumerate(jobs.values())]
            for slot, (name, run) in enumerate(zip(jobs, runs, strict=True)):
                errors = run.communicate()[1]
                if run.returncode:
                    print(name, "failed:", errors.decode()[-200:])
                    continue
                records = list(map(json.loads, Path(folder, f"{slot}.json").read_text().splitlines()))
                timed = records[1:-1]
                speed = sum(it["tokens"] for it in timed) / (timed[-1]["saved_at"] - records[0]["saved_at"])
                parts = {part: sum(it["seconds"][part] for it in timed) for part in timed[0]["seconds"]}
                waiting = parts["waiting"] / sum(parts.values())
                print(
                    f"{name}: {speed:.0f} tokens/s, {waiting:.0%} waiting, digest {records[-1]['digest'][:12]}"
                )


if __name__ == "__main__":
    main()
