#!/usr/bin/env python3
"""Times tide-H with one core a host and every step saved, checks its digests, and prints goodput last.

    bench/run.py                                    tide-8, all 160 steps
    bench/run.py --steps 60 --repeats 3 --against peers
    bench/run.py --steps 14 --repeats 16 --against no-save --side-by-side
    bench/run.py --hosts 128 --steps 10             on fewer cores than hosts, they share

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
from contenders import WARMUP_STEPS, Job, run_ceiling, run_peer, run_trimtab
from report import report

LARGE = ["model.hidden=256", "model.heads=4", "model.layers=4", "model.top_k=4", "model.seq_len=512"]
PEERS = {"deepspeed": "deepspeed_moe.py", "pytorch-forced": "torch_ep.py --compile --force-balance"}
CHECKED_STEPS = 2


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--hosts", type=int, default=8, help="the H of tide-H")
    add("--steps", type=int, default=160)
    add("--large", action="store_true", help="hidden 256, 4 layers, top-4, seq_len 512")
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `trimtab run`")
    add("--repeats", type=int, default=1, help="rounds")
    add("--against", nargs="+", default=[], choices=["peers", "ceiling", "no-save", "threads"], help="who else runs")
    add("--only", nargs="+", metavar="NAME", help="run just these contenders, to take a long round in parts")
    add("--side-by-side", action="store_true", help="run a round's contenders at once, on cores of their own")
    add("--program", type=Path, metavar="TRIMTAB", help="time this build, in place of the checkout's")
    add("--against-program", type=Path, metavar="TRIMTAB", help="another build, such as the baseline commit's")
    add("--data", type=Path, help="a prepared data set with tide's sources, in place of data/reference")
    add("--records", type=Path, metavar="FILE", help="append each run's figures to this file, as JSON lines")
    add("--prepare-only", action="store_true", help="build and download, but time nothing")
    options = parser.parse_args()
    if options.steps <= WARMUP_STEPS:
        parser.error(f"--steps must be above {WARMUP_STEPS}, the steps that are not timed")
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


def contenders(options, program, job, data, digests, scratch):
    """Each contender's name, and a function that runs it once on given cores and returns its figures."""
    hosts, vocab = options.hosts, json.loads((data / "dataset.json").read_text())["vocab"]
    runs = {"trimtab": lambda cores: digests.check(run_trimtab(program, job, cores, hosts)).figures()}
    if "threads" in options.against:
        runs["threads"] = lambda cores: digests.check(run_trimtab(program, job, cores, 1, len(cores))).figures()
    if "no-save" in options.against:
        unsaving = workspace.trimtab_without_saving()
        runs["no-save"] = lambda cores: digests.check(run_trimtab(unsaving, job, cores, hosts)).figures()
    if options.against_program:
        runs["other-build"] = lambda cores: run_trimtab(options.against_program, job, cores, hosts).figures()
    if {"peers", "ceiling"} & set(options.against):
        python = workspace.peers_python()
        runs["ceiling"] = partial(run_ceiling, python, job, vocab)
    if "peers" in options.against:
        batches = scratch / "batches.bin"
        workspace.write_batches(job, batches)
        for name, script in PEERS.items():
            runs[name] = partial(run_peer, python, script, job, vocab, batches, hosts)
    if unknown := set(options.only or []) - set(runs):
        sys.exit(f"--only {' '.join(unknown)}: the contenders are {', '.join(runs)}")
    return {name: run for name, run in runs.items() if name in (options.only or runs)}


def main():
    options = arguments()
    program = options.program or workspace.trimtab()
    data = options.data or workspace.reference_data(program)
    job = Job.tide(options.hosts, data, f"steps={options.steps}", *(LARGE if options.large else []), *options.set)
    cores, digests, records = sorted(os.sched_getaffinity(0))[: options.hosts], Digests(), []
    setting = {key: getattr(options, key) for key in ("hosts", "steps", "large", "set", "side_by_side")}
    with workspace.scratch() as scratch:
        runs = contenders(options, program, job, data, digests, Path(scratch))
        if options.prepare_only:
            return
        if "trimtab" in runs:
            other_hosts = options.hosts - 1 or 2
            digests.check(run_trimtab(program, job, cores, other_hosts, stop_after=CHECKED_STEPS))
        for number in range(options.repeats):
            for name, figures in rounds.play(runs, number, len(cores), options.side_by_side):
                records.append({"contender": name, **setting, "cores": len(cores), **figures})
                rounds.keep(records[-1], options.records)
    report(records)


if __name__ == "__main__":
    main()
