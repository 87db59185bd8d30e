#!/usr/bin/env python3
"""Times tide-H, reef-H or ocean-H with every step saved, checks its digests, and prints goodput last.

    bench/run.py                                    tide-8, all 160 steps
    bench/run.py --steps 60 --repeats 3 --against peers
    bench/run.py --steps 14 --repeats 16 --against no-save --side-by-side
    bench/run.py --hosts 128 --steps 10             on fewer cores than hosts, they share
    bench/run.py --job reef --hosts 4 --threads 4   reef-4
    bench/run.py --job reef --set tokens_per_step=32768 --against peers --microbatch-tokens 1024 2048 4096
    bench/run.py --job reef --hosts 2 --threads 4 --set tokens_per_step=32768 --against peers olmoe     the PyTorch engine

It builds what it needs, and makes the reference corpus if data/reference is missing (that takes Debian 12,
after `apt-get update`). Every contender runs once a round, and ratios are taken within a round.
"""

import argparse
import json
import os
import sys
from functools import partial
from pathlib import Path

import rounds
import workspace
from contenders import Job, run_ceiling, run_peer, run_trimtab, run_with_a_kill
from report import report

LARGE = ["model.hidden=256", "model.heads=4", "model.layers=4", "model.top_k=4", "model.seq_len=512"]
PEERS = {
    "deepspeed": "deepspeed_moe.py",
    "pytorch-forced": "torch_ep.py --compile --force-balance",
    "pytorch-eager-forced": "torch_ep.py --force-balance",
}
OLMOE_PEERS = {
    "olmoe-ddp": "olmoe_ddp.py",
    "olmoe-ddp-onednn": "olmoe_ddp.py --onednn",
    "pytorch-forced-onednn": "torch_ep.py --compile --force-balance --onednn",
}
DEFAULT_STEPS = {"tide": 160, "reef": 4, "ocean": 4}
# The folder under data/, and its vocabulary.
DATA = {"tide": ("reference", 1024), "reef": ("reference-32k", 32_768), "ocean": ("reference-32k", 32_768)}
CHECKED_STEPS = 2


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    named = {"action": "append", "default": [], "type": lambda text: text.split("=", 1)}
    add("--job", choices=list(DATA), default="tide")
    add("--hosts", type=int, default=8, help="the H of tide-H, reef-H or ocean-H")
    add("--threads", type=int, default=1, help="of each host")
    add("--steps", type=int, help="160 for tide and 4 for the others, unless given")
    add("--large", action="store_true", help="hidden 256, 4 layers, top-4, seq_len 512")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `trimtab run`")
    add("--repeats", type=int, default=1, help="rounds")
    add("--against", nargs="+", default=[], choices=["peers", "ceiling", "no-save", "threads", "olmoe"], help="who else runs")
    add("--microbatch-tokens", type=int, nargs="+", metavar="N", help="run each peer at each of these sizes")
    add("--skip-check", action="store_true", help="leave out the run on another number of hosts")
    add("--only", nargs="+", metavar="NAME", help="run just these contenders, to take a long round in parts")
    add("--side-by-side", action="store_true", help="run a round's contenders at once, on cores of their own")
    add("--program", type=Path, metavar="TRIMTAB", help="time this build, in place of the checkout's")
    add("--against-program", type=Path, metavar="TRIMTAB", help="another build, such as the baseline commit's")
    add("--build", **named, metavar="NAME=TRIMTAB", help="one more build, under a name of your choice")
    add("--peer", **named, metavar="NAME=SCRIPT", help="a script of peers/ with its flags, such as 'ddp=olmoe_ddp.py --bf16'")
    add("--data", type=Path, help="a prepared data set with tide's sources, in place of the one under data/")
    add("--records", type=Path, metavar="FILE", help="append each run's figures to this file, as JSON lines")
    add("--prepare-only", action="store_true", help="build and download, but time nothing")
    options = parser.parse_args()
    options.steps = options.steps or DEFAULT_STEPS[options.job]
    return options


class Digests:
    """Fails unless every run of the job saves the same steps, however many hosts and threads it has."""

    def __init__(self):
        self.longest = []

    def check(self, run):
        digests = run.digests()
        for step, (found, expected) in enumerate(zip(digests, self.longest), 1):
            if found != expected:
                sys.exit(f"step {step} has the digest {found}, and had {expected} in an earlier run")
        self.longest = max(self.longest, digests, key=len)
        return run


def peers(options):
    """Each peer's name, and its script with flags. reef's hosts may have fewer tokens than the peers' own default."""
    sizes = options.microbatch_tokens or (None if options.job == "tide" else [1024])
    scripts = PEERS | (OLMOE_PEERS if "olmoe" in options.against else {})
    if not sizes:
        return scripts
    return {f"{name}-{size}": f"{script} --micro {size}" for name, script in scripts.items() for size in sizes}


def contenders(options, program, job, data, digests, scratch):
    """Each contender's name, and a function that runs it once on given cores and returns its figures."""
    hosts, vocab = options.hosts, json.loads((data / "dataset.json").read_text())["vocab"]

    def as_hosts(build, cores):
        return run_trimtab(build, job, cores, hosts, options.threads)

    runs = {"trimtab": lambda cores: digests.check(as_hosts(program, cores)).figures()}
    if "threads" in options.against:
        runs["threads"] = lambda cores: digests.check(run_trimtab(program, job, cores, 1, len(cores))).figures()
    if "no-save" in options.against:
        unsaving = workspace.trimtab_without_saving()
        runs["no-save"] = lambda cores: digests.check(as_hosts(unsaving, cores)).figures()
    for name, build in [("other-build", options.against_program), *options.build]:
        if build:
            runs[name] = lambda cores, build=build: as_hosts(build, cores).figures()
    if {"peers", "ceiling"} & set(options.against):
        python = workspace.peers_python()
        runs["ceiling"] = partial(run_ceiling, python, job, vocab)
    if "olmoe" in options.against:
        # Hosts run the model with the python3 on their PATH.
        os.environ["PATH"] = f"{workspace.peers_python().parent}{os.pathsep}{os.environ['PATH']}"
        for name, keys in [("trimtab-olmoe", []), ("trimtab-olmoe-compiled", ["torch.compile=true"])]:
            run = partial(run_trimtab, program, job.as_olmoe(*keys), hosts=hosts, threads=options.threads)
            runs[name] = lambda cores, run=run: run(cores).figures()
        runs["trimtab-olmoe-killed"] = partial(run_with_a_kill, program, job.as_olmoe(), hosts=hosts, threads=options.threads)
    if scripts := (peers(options) if "peers" in options.against else {}) | dict(options.peer):
        python, batches = workspace.peers_python(), scratch / "batches.bin"
        workspace.write_batches(job, batches)
        for name, script in scripts.items():
            runs[name] = partial(run_peer, python, script, job, vocab, batches, hosts * options.threads)
    if unknown := set(options.only or []) - set(runs):
        sys.exit(f"--only {' '.join(unknown)}: the contenders are {', '.join(runs)}")
    return {name: run for name, run in runs.items() if name in (options.only or runs)}


def main():
    options = arguments()
    program = options.program or workspace.trimtab()
    data = options.data or workspace.reference_data(program, *DATA[options.job])
    make_job = getattr(Job, options.job)
    job = make_job(options.hosts, data, f"steps={options.steps}", *(LARGE if options.large else []), *options.set)
    if options.steps <= job.untimed_steps:
        sys.exit(f"--steps must be above {job.untimed_steps}, the steps that are not timed")
    cores, digests, records = sorted(os.sched_getaffinity(0))[: options.hosts * options.threads], Digests(), []
    setting = {key: getattr(options, key) for key in ("job", "hosts", "threads", "steps", "large", "set", "side_by_side")}
    with workspace.scratch() as scratch:
        runs = contenders(options, program, job, data, digests, Path(scratch))
        if options.prepare_only:
            return
        if "trimtab" in runs and not options.skip_check:
            other_hosts = options.hosts - 1 or 2
            digests.check(run_trimtab(program, job, cores, other_hosts, options.threads, stop_after=CHECKED_STEPS))
        for number in range(options.repeats):
            for name, figures in rounds.play(runs, number, len(cores), options.side_by_side):
                records.append({"contender": name, **setting, "cores": len(cores), **figures})
                rounds.keep(records[-1], options.records)
    report(records)


if __name__ == "__main__":
    main()
