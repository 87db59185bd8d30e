#!/usr/bin/env python3
"""Tokens a second of up to four jobs, which run side by side on a quarter of the cores each.

    bench/reference_jobs.py PROGRAM DATA                       tide-8, reef, and slices of ocean and abyss
    bench/reference_jobs.py PROGRAM DATA --jobs tuning lora reef,rules=0

It needs 32 idle cores and 40 GB. DATA holds data sets with tide's sources, in `1k`, `4k` and `32k` by their vocabularies.
A figure counts from the first saved step to the last but one, so it has no start-up and no evaluation.
To compare programs, let them take turns. With `rules=0`, a job has the digest that `79db17ff` gives it without that key.
"""

import argparse
import json
import os
import signal
import subprocess
import tempfile
from concurrent.futures import ThreadPoolExecutor
from functools import partial
from itertools import islice
from pathlib import Path
from typing import NamedTuple


class Job(NamedTuple):
    file: str
    data: str
    timed_steps: int
    keys: str
    hosts: int = 1


def model(keys: str) -> str:
    return "".join(f" model.{key}" for key in keys.split())


ONE_MACHINE = "tokens_per_step=32768"
# A sixth of SmolLM2-135M, upcycled to four experts.
TUNING = "tokens_per_step=4096 balance.controller='none' balance.capacity_factor=inf" + model(
    "family='mixtral' layers=5 hidden=576 heads=9 kv_heads=3 experts=4 top_k=2 expert_width=1536 vocab=8192"
)
ABYSS = "tokens_per_step=49152 optimizer.lr=3e-4" + model(
    "layers=1 hidden=2560 heads=20 kv_heads=4 seq_len=4096 rope_theta=500000.0 "
    "experts=16 shared_experts=2 top_k=6 expert_width=1536 tie_embeddings=true"
)
JOBS = {
    "tide": Job("tide", "1k", 24, "", hosts=8),
    "reef": Job("reef", "32k", 2, ONE_MACHINE),
    "ocean": Job("ocean", "32k", 3, ONE_MACHINE + model("layers=2 experts=64")),
    "abyss": Job("reef", "4k", 1, ABYSS),
    "tuning": Job("reef", "4k", 10, TUNING),
    "lora": Job("reef", "4k", 10, f"{TUNING} lora.rank=8"),
}


def run(args: argparse.Namespace, slot: int, variant: str) -> str:
    name, *more = variant.split(",")
    job, cores = JOBS[name], sorted(os.sched_getaffinity(0))
    cores = cores[slot * len(cores) // 4 : (slot + 1) * len(cores) // 4]
    keys = [*job.keys.split(), f"steps={job.timed_steps + 2}", f"data.path={args.data / job.data}", *more]
    with tempfile.TemporaryDirectory(dir=args.dir) as folder, tempfile.TemporaryFile("w+") as errors:
        command = [
            "taskset",
            "-c",
            ",".join(map(str, cores)),
            args.program,
            "run",
            "--json",
            f"--dir={folder}",
        ]
        command += [f"--hosts={job.hosts}", f"--threads={max(len(cores) // job.hosts, 1)}"]
        command += [Path(__file__).with_name(f"{job.file}.toml"), *(f"--set={key}" for key in keys)]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=errors) as process:
            assert process.stdout
            steps = list(map(json.loads, islice(process.stdout, job.timed_steps + 1)))
            process.send_signal(signal.SIGINT)
            process.communicate()
        if len(steps) <= job.timed_steps:
            errors.seek(0)
            return f"{variant} failed: {errors.read()[-200:]}"
    speed = sum(it["tokens"] for it in steps[1:]) / (steps[-1]["saved_at"] - steps[0]["saved_at"])
    return f"{variant}: {speed:.0f} tokens/s, loss {steps[-1]['loss']:.4f}, digest {steps[-1]['digest'][:12]}"


def main() -> None:
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    for name in ("program", "data"):
        parser.add_argument(name, type=lambda it: Path(it).resolve())
    parser.add_argument("--jobs", nargs="+", default=list(JOBS)[:4], help="each with any keys after commas")
    parser.add_argument("--dir", help="where the saved steps go")
    args = parser.parse_args()
    if len(args.jobs) > 4:
        parser.error("at most four jobs run side by side")
    with ThreadPoolExecutor(4) as pool:
        print(*pool.map(partial(run, args), range(4), args.jobs), sep="\n")


if __name__ == "__main__":
    main()
