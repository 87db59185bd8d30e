#!/usr/bin/env python3
"""Times tide-H with one core a host and every step saved, checks its digests, and prints goodput last.

    bench/run.py                                    tide-8, all 160 steps
    bench/run.py --steps 60 --repeats 3 --against peers no-save threads
    bench/run.py --hosts 128 --steps 10             on fewer cores than hosts, they share

It builds what it needs, and makes the reference corpus if data/reference is missing (that takes Debian 12,
after `apt-get update`). Contenders take turns, and each is judged by its worst run and by its best.
"""

import argparse
import json
import os
import sys
from pathlib import Path

import workspace
from contenders import WARMUP_STEPS, Job, run_ceiling, run_peer, run_trimtab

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
    add("--repeats", type=int, default=1)
    add("--against", nargs="+", default=[], choices=["peers", "ceiling", "no-save", "threads"], help="who else runs")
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


def contenders(options, program, job, data, cores, digests, scratch):
    """Each contender's name, and a function that runs it once and returns its figures."""
    hosts, vocab = options.hosts, json.loads((data / "dataset.json").read_text())["vocab"]
    runs = {"trimtab": lambda: digests.check(run_trimtab(program, job, cores, hosts)).figures()}
    if "threads" in options.against:
        runs["threads"] = lambda: digests.check(run_trimtab(program, job, cores, 1, len(cores))).figures()
    if "no-save" in options.against:
        unsaving = workspace.trimtab_without_saving()
        runs["no-save"] = lambda: run_trimtab(unsaving, job, cores, hosts).figures()
    if options.against_program:
        runs["other-build"] = lambda: run_trimtab(options.against_program, job, cores, hosts).figures()
    if {"peers", "ceiling"} & set(options.against):
        python = workspace.peers_python()
        runs["ceiling"] = lambda: run_ceiling(python, job, vocab, cores)
    if "peers" in options.against:
        batches = scratch / "batches.bin"
        workspace.write_batches(job, batches)
        for name, script in PEERS.items():
            runs[name] = lambda script=script: run_peer(python, script, job, vocab, batches, hosts, cores)
    return runs


def report(results):
    ours = [figures["goodput"] for figures in results["trimtab"]]
    worst = min(results["trimtab"], key=lambda figures: figures["goodput"])
    print(f"\n{'':<15}{'worst':>11}{'best':>11}  trimtab's worst over its best")
    for name, runs in results.items():
        theirs = [figures["goodput"] for figures in runs]
        print(f"{name:<15}{min(theirs):>11,}{max(theirs):>11,}  {min(ours) / max(theirs):.2f}")
    total = sum(worst["step_ms"].values())
    print(f"\nA step of trimtab's worst run, mean over hosts: {total:.0f} ms")
    for part, ms in worst["step_ms"].items():
        print(f"  {part:<11}{ms:>9.1f} ms {ms / total:>6.1%}")
    print("dropped {dropped_share:.3%}, busiest host {busiest_host}x, {peak_memory_mb} MB a host,".format(**worst), end=" ")
    print("first step saved after {first_step_s} s, {goodput_from_launch} tokens/s from launch".format(**worst))
    print(f"goodput {min(ours)} tokens/s")


def main():
    options = arguments()
    program = options.program or workspace.trimtab()
    data = options.data or workspace.reference_data(program)
    job = Job.tide(options.hosts, data, f"steps={options.steps}", *(LARGE if options.large else []), *options.set)
    cores, digests = sorted(os.sched_getaffinity(0))[: options.hosts], Digests()
    setting = {key: getattr(options, key) for key in ("hosts", "steps", "large", "set")} | {"cores": len(cores)}
    with workspace.scratch() as scratch:
        runs = contenders(options, program, job, data, cores, digests, Path(scratch))
        if options.prepare_only:
            return
        other_hosts = options.hosts - 1 or 2
        digests.check(run_trimtab(program, job, cores, other_hosts, stop_after=CHECKED_STEPS))
        results = {name: [] for name in runs}
        for _ in range(options.repeats):
            for name, run in runs.items():
                results[name].append(run())
                line = json.dumps({"contender": name, **setting, **results[name][-1]})
                print(line, flush=True)
                if options.records:
                    with open(options.records, "a") as records:
                        print(line, file=records)
    report(results)


if __name__ == "__main__":
    main()
