#!/usr/bin/env python3
"""Measures what one sudden loss and one join a minute cost a job with long steps on many hosts.

    [TRIMTAB_BIN=PROGRAM] many_hosts.py [--hosts 1000] [--tokens N] [--minutes 10] [--seeds 1 2 3]

The hosts are processes on this machine, and each needs about 60 MB of memory. A job runs without faults, and
then again in the same pool for each seed, while hosts are killed with their disks. Raise --tokens until a step
takes over a minute. Hosts share the cores, so a missing or waiting host slows nothing down, and the figure
shows only what the changes cost. The exit status is 1 if a digest differs.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import sys
import tempfile
import time
from collections import Counter
from pathlib import Path
from typing import Any

from churning_pool import Layout, Pool
from cluster import prepare_data, trimtab

MINUTE = 60
POLL_SECONDS = 2
STALL_SECONDS = 900
# As for a pool from `cluster up`; see journal/decisions/step/crowding.md.
HOSTS_PER_CORE_AND_SECOND = 2
JOB = """steps = 10000
hosts = {hosts}
tokens_per_step = {tokens}
data.path = "{data}"
eval.every = 0
model = {{ layers = 2, hidden = 64, heads = 2, seq_len = 128, expert_width = 256, experts = 512 }}
# The planner's own choice would need twice the memory.
parallelism = {{ expert_parallel_size = 50, microbatch_tokens = 25600, microbatches_in_flight = 2 }}
"""


class CrowdedPool(Pool):
    def detachment(self) -> dict[str, Any]:
        # Linux shares cores evenly among sessions, so --nice puts heartbeats first only within one.
        return {"process_group": 0}

    def start_host(self, name: str, rack: str, *flags: str) -> None:
        crowding = self.layout.hosts // len(os.sched_getaffinity(0))
        timeout = max(4, crowding // HOSTS_PER_CORE_AND_SECOND)
        super().start_host(name, rack, *flags, f"--heartbeat-timeout={timeout}")

    def await_step(self, job: str, step: int) -> list[Any]:
        """Returns the records up to that step."""
        count, since = 0, time.time()
        while len(steps := self.records(job)) < step:
            if len(steps) > count:
                count, since = len(steps), time.time()
            if time.time() > since + STALL_SECONDS:
                sys.exit(f"The job has stalled: {self.ask('queue')}")
            time.sleep(POLL_SECONDS)
        return steps[:step]

    def records(self, job: str) -> list[Any]:
        return self.ask("steps", job, "--fields", "step,saved_at,digest,recomputed_microbatches")

    def submit(self, job: str, args: argparse.Namespace) -> float:
        """Returns when the last of its warm-up steps was saved."""
        file, began = self.dir / "job.toml", time.time()
        file.write_text(JOB.format(**vars(args)))
        trimtab("submit", file, "--id", job, "--no-wait", *(f"--set={it}" for it in args.set), env=self.env)
        steps = self.await_step(job, args.warm_steps)
        print(f"{job}: the first step was saved after {steps[0]['saved_at'] - began:.0f} s", flush=True)
        return float(steps[-1]["saved_at"])

    def finish(self, job: str, steps: list[Any], args: argparse.Namespace) -> None:
        """Counts the lines of the job's log by their words, which shows any wrong suspicion."""
        log = self.ask("logs", job)
        self.ask("cancel", job)
        for line, count in Counter(re.sub(r"[\d.]+", "N", it["message"]) for it in log).most_common():
            print(f"{count:6} {line}")
        if args.records:
            with open(args.records, "a") as records:
                print(json.dumps({"job": job, "steps": steps, "log": log}), file=records)


def churn(pool: Pool, began: float, seed: int, args: argparse.Namespace) -> None:
    rng = random.Random(seed)
    minutes = range(args.minutes)
    for minute, is_loss in sorted(
        (it + rng.random(), is_loss) for it in minutes for is_loss in (True, False)
    ):
        time.sleep(max(0, began + MINUTE * minute - time.time()))
        if is_loss:
            pool.end(pool.without_notice.pop(rng.randrange(len(pool.without_notice))))
        else:
            pool.join()
    time.sleep(max(0, began + MINUTE * args.minutes - time.time()))


def measure(pool: CrowdedPool, args: argparse.Namespace) -> bool:
    """Says whether all digests were right."""
    began, seconds = pool.submit("clean", args), MINUTE * args.minutes
    cpu_before, clean = pool.cpu_seconds(), pool.await_step("clean", args.warm_steps + 1)
    while clean[-1]["saved_at"] < began + seconds:
        clean = pool.await_step("clean", len(clean) + 1)
    step_seconds = (clean[-1]["saved_at"] - began) / (len(clean) - args.warm_steps)
    clean_cpu = (pool.cpu_seconds() - cpu_before) / (len(clean) - args.warm_steps)
    pool.finish("clean", clean, args)

    is_right = True
    for seed in args.seeds:
        job = f"churn-{seed}"
        began = pool.submit(job, args)
        cpu_before = pool.cpu_seconds()
        churn(pool, began, seed, args)
        steps = pool.await_step(job, len(pool.records(job)) + 1)
        cpu = (pool.cpu_seconds() - cpu_before) / (len(steps) - args.warm_steps)
        pool.finish(job, steps, args)
        # The faults have stopped, so all the time that the job is behind by now was lost to them.
        lost = steps[-1]["saved_at"] - began - step_seconds * (len(steps) - args.warm_steps)
        equal = [one["digest"] == other["digest"] for one, other in zip(steps, clean, strict=False)]
        set_aside = (pool.dir / "s0.log").read_text().count("set aside")
        print(
            f"seed {seed}, steps of {step_seconds:.0f} s: {1 - lost / seconds:.0%} of clean goodput",
            f"{clean_cpu / cpu:.0%} by CPU",
            f"{lost / args.minutes:.1f} s for each loss and join",
            f"{set_aside} hosts set aside",
            f"{sum(equal)} of {len(equal)} digests equal",
            sep="; ",
            flush=True,
        )
        is_right &= all(equal)
    return is_right


def main() -> int:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add = parser.add_argument
    add("--hosts", type=int, default=1000)
    add("--tokens", type=int, default=len(os.sched_getaffinity(0)) * 1_024_000, help="tokens a step")
    add("--minutes", type=int, default=10, help="how long each of the two jobs is measured")
    add("--warm-steps", type=int, default=1, help="steps of each before that")
    add("--seeds", type=int, nargs="+", default=[1])
    add("--memory-mib", type=int, default=256, help="each host's limit")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the job file")
    add("--dir", type=Path, help="where the pool's folder goes")
    add("--records", help="a file to which each job's steps and log are added, as a JSON line")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        args.data = prepare_data(Path(scratch).absolute() / "data")
        layout = Layout(
            args.data,
            args.dir,
            args.hosts,
            stable=0,
            spot=False,
            zones=False,
            servers=1,
            memory_mib=args.memory_mib,
            copies=2,
        )
        with contextlib.closing(CrowdedPool(layout)) as pool:
            began = time.time()
            pool.up(spares=0)
            print(f"{args.hosts} hosts joined in {time.time() - began:.0f} s", flush=True)
            return 0 if measure(pool, args) else 1


if __name__ == "__main__":
    sys.exit(main())
