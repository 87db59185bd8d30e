#!/usr/bin/env python3
"""Times a step's arithmetic under each of some programs, in turns, and checks that their digests agree.

    bench/step_cost.py [--rounds N] [--threads N] PROGRAM...

Two small jobs, with the widths of tide and of ocean, run on one host and on random text. They save only their last step.
"""

import argparse
import json
import random
import statistics
import subprocess
import tempfile
from pathlib import Path

JOBS = {
    "tide": "steps = 9\ntokens_per_step = 65536\nmodel = { layers = 2, hidden = 64, heads = 2, seq_len = 128, "
    "experts = 32, top_k = 2, expert_width = 256, vocab = 1024 }",
    "ocean": "steps = 5\ntokens_per_step = 8192\nmodel = { layers = 1, hidden = 1024, heads = 16, seq_len = 1024, "
    "experts = 16, top_k = 2, expert_width = 256, vocab = 4096 }",
}


def train(program: Path, job: Path, threads: int) -> tuple[float, str]:
    """The median seconds of a step, and the last digest."""
    with tempfile.TemporaryDirectory() as folder:
        flags = ["--hosts=1", f"--threads={threads}", f"--dir={folder}/run", "--json"]
        done = subprocess.run([program, "run", job, *flags], check=True, capture_output=True)
    records = [json.loads(line) for line in done.stdout.splitlines()]
    return statistics.median(sum(it["seconds"].values()) for it in records[1:-1]), records[-1]["digest"]


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("programs", nargs="+", type=lambda it: Path(it).resolve())
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--threads", type=int, default=2)
    args = parser.parse_args()
    with tempfile.TemporaryDirectory() as folder:
        text, data, job = (Path(folder, name) for name in ("text", "data", "job.toml"))
        text.write_text("".join(random.Random(1).choices("etaoin shrdlu", k=3_000_000)))
        prepare = [args.programs[0], "data", "prepare", data, f"--source=text={text}", "--vocab=256"]
        subprocess.run(prepare, check=True, capture_output=True)
        for name, keys in JOBS.items():
            job.write_text(f"{keys}\neval.tokens = 1024\nsave.every = 100\ndata.path = '{data}'\n")
            rounds = [[train(it, job, args.threads) for it in args.programs] for _ in range(args.rounds)]
            if len({digest for runs in rounds for _, digest in runs}) > 1:
                raise SystemExit(f"the digests of {name} differ: {rounds}")
            for program, runs in zip(args.programs, zip(*rounds, strict=True), strict=True):
                print(name, program.name, *(f"{seconds:.4f}" for seconds, _ in runs), "s", flush=True)


if __name__ == "__main__":
    main()
