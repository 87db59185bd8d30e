"""Runs fresh seeds of the simulator over all of its options, a third of them harsh, and sorts their failures.

    python3 audit/fresh_seeds.py CHAOS_PROGRAM FIRST_SEED COUNT FOLDER [--parallel N] [--seconds N]

FIRST_SEED is below 900,000, and the harsh seeds lie 5,000,000 above it. Each batch of 50 seeds draws its own options.
FOLDER gets each batch's output, and a batch that is already there is not run again. It exits with 1 if a seed failed.
"""

import argparse
import os
import random
import re
import subprocess
import sys
import time
from collections import Counter, defaultdict
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import NamedTuple

BATCH, HARSH, SHARE_WITH_AN_OPTION = 50, 5_000_000, 0.25


class Batch(NamedTuple):
    seed: int
    flags: list[str]


def draw_batches(program: Path, first: int, count: int) -> list[Batch]:
    usage = subprocess.check_output([program, "sim", "--help"], text=True)
    switches = re.findall(r"^ +(--[a-z-]+)(?:  |$)", usage, re.MULTILINE)
    seeds = [it + HARSH * (n % 3 == 2) for n, it in enumerate(range(first, first + count, BATCH))]
    return [
        Batch(seed, [it for it in switches if random.Random(f"{seed}{it}").random() < SHARE_WITH_AN_OPTION])
        for seed in seeds
    ]


def summarize(outputs: list[tuple[Batch, str]]) -> bool:
    counts: Counter[str] = Counter()
    failures: dict[str, dict[str, str]] = defaultdict(dict)
    for batch, printed in outputs:
        found = re.findall(r"^seed (\d+): (\w+)(.*)", printed, re.MULTILINE)
        if f"{BATCH} seeds, " in printed:
            counts.update(["seeds", *["harsh"] * (batch.seed >= HARSH), *batch.flags] * BATCH)
        else:
            found.append((f"{batch.seed} --count {BATCH}", "Unfinished", f": {printed[-300:]}"))
        for seed, promise, how in found:
            failures[promise].setdefault(" ".join(["--seed", seed, *batch.flags]), how)
    for promise, seeds in sorted(failures.items()):
        print(*(f"{promise} {replay}{how[:300]}" for replay, how in seeds.items()), sep="\n")
    print("Ran:", ", ".join(f"{count} {what}" for what, count in counts.most_common()))
    print("Failed:", ", ".join(f"{len(seeds)} {promise}" for promise, seeds in failures.items()) or "none")
    return bool(failures)


def main() -> bool:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("program", type=Path)
    parser.add_argument("first", type=int)
    parser.add_argument("count", type=int)
    parser.add_argument("folder", type=Path)
    parser.add_argument("--parallel", type=int, default=len(os.sched_getaffinity(0)))
    parser.add_argument("--seconds", type=float, default=float("inf"), help="no batch begins after so long")
    options = parser.parse_args()
    options.folder.mkdir(parents=True, exist_ok=True)
    program, end = options.program.resolve(), time.monotonic() + options.seconds

    def output_of(batch: Batch) -> Path:
        return Path(options.folder, f"{batch.seed}.txt")

    def run(batch: Batch) -> None:
        if time.monotonic() < end and not output_of(batch).exists():
            argv = [
                "timeout",
                "1800",
                program,
                "sim",
                f"--seed={batch.seed}",
                f"--count={BATCH}",
                "--threads=1",
            ]
            done = subprocess.run([*argv, *batch.flags], capture_output=True, check=False)
            output_of(batch).write_bytes(done.stdout + done.stderr)

    batches = draw_batches(program, options.first, options.count)
    with ThreadPoolExecutor(options.parallel) as workers:
        list(workers.map(run, batches))
    return summarize([(it, output_of(it).read_text()) for it in batches if output_of(it).exists()])


if __name__ == "__main__":
    sys.exit(main())
