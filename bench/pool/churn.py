#!/usr/bin/env python3
"""Measures what machines that come and go cost a job, with real processes on this machine.

    [TRIMTAB_BIN=PROGRAM] churn.py [--scenarios clean kill:3 quarter:30 ...] [--seed 1] [--copies 3]

  clean      No faults. It must come first: the others are held to its step time, goodput and digests.
  kill:G     Every G step times a host is killed and its disk is removed. An empty one joins up to G later.
  spare:G    The same, but two replacements have joined beforehand and are idle.
  term:G     As kill, but the host gets SIGTERM first, and is killed when --notice has run out.
  mixed:G    As term and as kill in turn.
  drain:G    As term, but the notice is `trimtab drain`.
  leader:G   Every G step times the leading server is killed, and started again. This needs `etcd` on PATH.
  quarter:S  A random quarter of the hosts is drained, and destroyed S seconds later. 0 gives no notice.
  zone:S     The same for one of four zones, which the hosts have declared with --rack.
  all:S      The same for every host that trains, after which as many join. It is meant for --stable.

KIND:G:W, or clean:0:W, lasts W step times instead of --window. Faults are a seeded Poisson process, held to
its expected count so that short runs can be compared. Each scenario has a fresh pool. Hosts share the cores,
so a missing host slows nothing down, and the figures show only what the changes cost.

Each scenario gets a line, which ends with the seconds from each loss until the disks had every copy again.
A shared machine's speed drifts, so the goodput "at equal speed" is scaled by what a step's layers cost.
The exit status is 1 if a digest differs from the clean run's.
"""

import argparse
import contextlib
import json
import os
import random
import re
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable, Iterator
from dataclasses import asdict, dataclass
from functools import partial
from itertools import pairwise
from pathlib import Path
from statistics import fmean
from typing import Any

from churning_pool import JOB_NAME, Layout, Loss, Pool
from cluster import TRIMTAB, prepare_data, trimtab

WARM_STEPS = 2
BURSTS = ("quarter", "zone", "all")
SCENARIO = re.compile(
    r"clean(:0:[1-9]\d*)?"
    r"|(kill|spare|term|mixed|drain|leader)(:(?=[0.]*[1-9])\d*\.?\d+){1,2}"
    r"|(quarter|zone|all):\d+"
)
SCENARIOS = (
    "clean kill:6 kill:3 kill:1.5 kill:0.75 spare:3 term:3 drain:3 leader:3 quarter:30 quarter:0 zone:0"
)
# Fifteen experts a layer give each host 68 MiB of state, and the gradient log begins at 64.
EXPERTS_PER_HOST = 15
JOB = """name = "{name}"
steps = 10000
hosts = {hosts}
tokens_per_step = {tokens}
data.path = "{data}"
eval.every = 0
save.copies = {copies}
parallelism.microbatch_tokens = 16384
model = {{ layers = 4, hidden = 128, heads = 2, seq_len = 128, expert_width = 256, experts = {experts} }}
"""


@dataclass(frozen=True)
class Scenario:
    kind: str
    value: float
    """Step times between two faults, or seconds of notice."""
    step_times: float


@dataclass
class Outcome:
    steps: list[Any]
    saved: float
    seconds: float
    cpu_seconds: float
    notes: list[str]

    @property
    def step_seconds(self) -> float:
        return self.seconds / self.saved

    @property
    def arithmetic_seconds(self) -> float:
        """The processor time of a step's layers. That work never changes, so this follows the machine's speed."""
        # A step that carried work over has the seconds of more than one pass, or of less.
        whole = [step for step in self.steps if not step["recomputed_microbatches"]]
        steps = whole[WARM_STEPS:] or whole
        return fmean(
            (it["seconds"]["dense"] + it["seconds"]["experts"]) * len(it["host_speed"]) for it in steps
        )


def steady_faults(
    pool: Pool, kind: str, gap_seconds: float, seconds: float, args: argparse.Namespace
) -> Iterator[tuple[float, Callable[[], None]]]:
    """Yields each action with its time. A victim is drawn when its turn comes."""
    rng = random.Random(args.seed)

    def give_notice(victim: list[str], kind: str) -> None:
        victim.append(pool.without_notice.pop(rng.randrange(len(pool.without_notice))))
        if kind == "term":
            os.kill(pool.processes[victim[0]].pid, signal.SIGTERM)
        elif kind == "drain":
            pool.ask("drain", *victim, "--no-wait")

    def destroy(victim: list[str]) -> None:
        pool.destroy(*victim)

    count = round(seconds / gap_seconds)
    free_seconds = max(0, seconds - (count - 1) * args.gap_min)
    for earlier, drawn in enumerate(sorted(rng.uniform(0, free_seconds) for _ in range(count))):
        at = drawn + earlier * args.gap_min
        if kind == "leader":
            yield at, pool.restart_leader
            continue
        victim: list[str] = []
        own_kind = ("term", "kill")[earlier % 2] if kind == "mixed" else kind
        yield at, partial(give_notice, victim, own_kind)
        yield at + (args.notice if own_kind in ("term", "drain") else 0), partial(destroy, victim)
        yield at + rng.uniform(0, gap_seconds), pool.join


def lose_many(pool: Pool, kind: str, notice_seconds: float, rng: random.Random) -> str:
    hosts = pool.without_notice
    victims = hosts[::4] if kind == "zone" else rng.sample(hosts, len(hosts) // (1 if kind == "all" else 4))
    began, note = time.time(), "no notice"
    if notice_seconds:
        quiet = subprocess.DEVNULL
        drain = subprocess.Popen([TRIMTAB, "drain", *victims], env=pool.env, stdout=quiet, stderr=quiet)
        is_done = pool.wait(began + notice_seconds, lambda: drain.poll() == 0)
        note = f"evacuated in {time.time() - began:.1f} s" if is_done else "not evacuated in time"
        pool.wait(began + notice_seconds)
        drain.kill()
        drain.wait()
    pool.destroy(*victims)
    for _ in victims if kind == "all" else []:
        pool.join()
    return f"{'all' if kind == 'all' else ' '.join(victims)}: {note}"


def start_job(pool: Pool, args: argparse.Namespace) -> float:
    """Returns when the last of its warm-up steps was saved."""
    file = pool.dir / "job.toml"
    values = vars(args) | {"hosts": args.hosts + args.steward, "experts": EXPERTS_PER_HOST * args.hosts}
    file.write_text(JOB.format(name=JOB_NAME, **values))
    trimtab("submit", file, "--no-wait", *(f"--set={pair}" for pair in args.set), env=pool.env)
    if not pool.wait(time.time() + 600, lambda: len(pool.steps()) >= WARM_STEPS):
        sys.exit(f"The job did not start: {pool.ask('queue')}")
    return float(pool.steps()[-1]["saved_at"])


def measure_clean(pool: Pool, scenario: Scenario, began: float) -> Outcome:
    cpu_before = pool.cpu_seconds()
    deadline = began + 120 * scenario.step_times
    pool.wait(deadline, lambda: len(pool.steps(began)) >= scenario.step_times)
    cpu_seconds, steps = pool.cpu_seconds() - cpu_before, pool.steps()
    saved = sum(step["saved_at"] > began for step in steps)
    return Outcome(steps, saved, steps[-1]["saved_at"] - began, cpu_seconds, [])


def measure_faults(
    pool: Pool, scenario: Scenario, began: float, step_seconds: float, args: argparse.Namespace
) -> Outcome:
    cpu_before = pool.cpu_seconds()
    if scenario.kind in BURSTS:
        rng = random.Random(args.seed)
        pool.wait(began + rng.uniform(0, step_seconds))
        note = lose_many(pool, scenario.kind, scenario.value, rng)
        ended = time.time() + step_seconds
    else:
        ended = began + scenario.step_times * step_seconds
        faults = steady_faults(pool, scenario.kind, scenario.value * step_seconds, ended - began, args)
        for at, action in sorted(faults, key=lambda fault: fault[0]):
            if began + at < ended:
                pool.wait(began + at)
                action()
        note = f"{len(pool.losses) or round(scenario.step_times / scenario.value)} faults"
    pool.wait(ended)
    cpu_seconds = pool.cpu_seconds() - cpu_before
    fate = await_fate(pool, ended, step_seconds)
    steps = pool.steps()
    later = [step["saved_at"] for step in steps if step["saved_at"] > ended]
    # The step that was under way at the end counts for the part that did not remain to be done.
    part = max(0, 1 - (later[0] - ended) / step_seconds) if later else 0
    saved = sum(began < step["saved_at"] <= ended for step in steps) + part
    return Outcome(steps, saved, ended - began, cpu_seconds, [note, fate])


def await_fate(pool: Pool, ended: float, step_seconds: float) -> str:
    def reason() -> str:
        return " ".join(str(job.get("reason")) for job in pool.ask("queue"))

    if not pool.wait(ended + 3 * step_seconds, lambda: pool.steps(ended)):
        # The pool calls data lost only once no absent host can have it.
        pool.ask("drain", *pool.gone, "--forget")
        pool.wait(ended + 12 * step_seconds + 30, lambda: pool.steps(ended) or "data was lost" in reason())
    if pool.steps(ended):
        pool.wait(time.time() + 60, pool.follow_repair)
        return "the job went on"
    why = reason()
    return f"{'JOB LOST' if 'data was lost' in why else 'STALLED'} ({why[:100]})"


def describe_losses(losses: list[Loss]) -> Iterator[str]:
    if gaps := [later.at - earlier.at for earlier, later in pairwise(losses)]:
        yield f"losses at least {min(gaps):.1f} s apart"
    if seconds := [loss.whole_after_seconds for loss in losses]:
        yield "copies back after " + ", ".join("never" if it is None else f"{it:.1f}" for it in seconds)


def run(name: str, clean: Outcome | None, args: argparse.Namespace) -> Outcome:
    kind, *numbers = name.split(":")
    scenario = Scenario(kind, *map(float, numbers), *[0, args.window][len(numbers) :])
    layout = Layout(
        data=args.data,
        parent=args.dir,
        hosts=args.hosts,
        stable=args.stable,
        spot=args.spot,
        steward=args.steward,
        notice_seconds=args.notice,
        zones=kind == "zone",
        servers=2 if kind == "leader" else 1,
        memory_mib=args.memory_mib,
        copies=args.copies,
    )
    with contextlib.closing(Pool(layout)) as pool:
        pool.up(spares=2 if kind == "spare" else 0)
        began = start_job(pool, args)
        if clean is None or kind == "clean":
            outcome = measure_clean(pool, scenario, began)
        else:
            outcome = measure_faults(pool, scenario, began, clean.step_seconds, args)
        outcome.notes += describe_losses(pool.losses)
        if args.records:
            record = {"scenario": name, "seed": args.seed, **asdict(outcome)}
            record["losses"] = [[loss.at, loss.whole_after_seconds] for loss in pool.losses]
            record |= {command: pool.ask(command, JOB_NAME) for command in ("logs", "status")}
            with open(args.records, "a") as records:
                print(json.dumps(record), file=records)
    return outcome


def run_all(args: argparse.Namespace) -> bool:
    """Says whether all digests were right."""
    clean, is_right = None, True
    digests: dict[int, str] = {}
    for name in args.scenarios:
        outcome = run(name, clean, args)
        clean, saved = clean or outcome, outcome.saved
        equal = [it["digest"] == digests[it["step"]] for it in outcome.steps if it["step"] in digests]
        if name.startswith("clean"):
            digests.update((step["step"], step["digest"]) for step in outcome.steps)
        is_right &= all(equal)
        by_time = saved * clean.step_seconds / outcome.seconds
        by_cpu = saved / clean.saved * clean.cpu_seconds / outcome.cpu_seconds
        figures = [
            f"{name:13} goodput {by_time:4.0%} of clean, {by_cpu:4.0%} by CPU",
            f"{by_time * outcome.arithmetic_seconds / clean.arithmetic_seconds:.0%} at equal speed",
            f"{saved:.1f} steps in {outcome.seconds:.0f} s",
            f"{outcome.cpu_seconds / saved if saved else float('inf'):.1f} CPU-s a step",
            f"{sum(equal)} of {len(equal)} digests equal",
            f"busiest host {max(step['busiest_host'] for step in outcome.steps):.2f}",
        ]
        print(*figures, *outcome.notes, sep="; ", flush=True)
    return is_right


def parse_arguments() -> argparse.Namespace:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    add, tokens = parser.add_argument, 98304 * min(16, len(os.sched_getaffinity(0)))
    add("--scenarios", nargs="+", default=SCENARIOS.split())
    add("--data", type=lambda it: Path(it).absolute(), help="a prepared data set; by default our own source")
    add("--hosts", type=int, default=16)
    add("--stable", type=int, default=0, help="further hosts that only keep copies, and are never lost")
    add("--spot", action="store_true", help="with --stable, start the hosts that train with --spot")
    add("--tokens", type=int, default=tokens, help="tokens a step; the default takes about 10 s")
    add("--steward", action="store_true", help="with --spot, the first stable host trains too")
    add("--window", type=float, default=24, help="step times that a scenario lasts")
    add("--gap-min", type=float, default=0, help="the fewest seconds between two single faults")
    add("--notice", type=float, default=30, help="seconds from a single host's notice to its end")
    add("--memory-mib", type=int, default=1024, help="each host's limit")
    add("--copies", type=int, default=2, help="the job's save.copies")
    add("--seed", type=int, default=1)
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="a key of the job file")
    add("--dir", type=Path, help="where the pools' folders go; they take about 5 GB")
    add("--records", help="a file to which each scenario's steps and log are added, as a JSON line")
    args = parser.parse_args()
    if not args.scenarios[0].startswith("clean") or not all(map(SCENARIO.fullmatch, args.scenarios)):
        parser.error("the first scenario must be clean, and --help lists the others")
    return args


def main() -> int:
    args = parse_arguments()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        args.data = args.data or prepare_data(Path(scratch).absolute() / "data")
        return 0 if run_all(args) else 1


if __name__ == "__main__":
    sys.exit(main())
