#!/usr/bin/env python3
"""Training and held-out loss of trimtab and DeepSpeed-MoE on the same batches, one change at a time.

    bench/loss_study.py trimtab deepspeed --seeds 1 2 3 --set tokens_per_step=32768 --set steps=60

Each run has one core. Neither's mathematics depends on the number of hosts: DeepSpeed's capacity is per micro-batch.
"""

import argparse
import json
import os
from concurrent.futures import ThreadPoolExecutor
from itertools import product
from pathlib import Path
from queue import SimpleQueue

import rounds
import workspace
from contenders import Job, run_peer, run_trimtab

NO_DECAY = "optimizer.decay_share=0"
TORCH_DEFAULTS = NO_DECAY, "optimizer.betas=[0.9,0.999]", "optimizer.clip_norm=1e9"
# The peer's command, or None for trimtab; and changes to the job.
VARIANTS = {
    "trimtab": (None, ()),
    "trimtab-no-decay": (None, (NO_DECAY,)),
    "trimtab-torch-defaults": (None, TORCH_DEFAULTS),
    "deepspeed": ("deepspeed_moe.py", ()),
    "deepspeed-torch-defaults": ("deepspeed_moe.py", TORCH_DEFAULTS),
    "deepspeed-small-router": ("deepspeed_moe.py --router-std 0.02", ()),
    "deepspeed-our-router": ("deepspeed_moe.py --router-std 0.02 --sigmoid", ()),
}
FIGURES = "loss", "heldout_loss", "dropped_share"


def train(variant, job, program, data, core):
    script, changes = VARIANTS[variant]
    job = Job((*job.overrides, *changes))
    if script is None:
        return run_trimtab(program, job, [core], hosts=1).figures()
    vocab = json.loads((data / "dataset.json").read_text())["vocab"]
    with workspace.scratch() as scratch:
        batches = Path(scratch) / "batches.bin"
        workspace.write_batches(job, batches)
        return run_peer(workspace.peers_python(), script, job, vocab, batches, 1, [core])


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("variants", nargs="+", choices=VARIANTS)
    parser.add_argument("--seeds", type=int, nargs="+", default=[1, 2, 3])
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE", help="changes to tide-8")
    parser.add_argument("--data", type=Path)
    parser.add_argument("--program", type=Path, metavar="TRIMTAB", help="this build, in place of the checkout's")
    parser.add_argument("--records", type=Path, metavar="FILE", help="append the figures to this file too")
    options = parser.parse_args()
    program = options.program or workspace.trimtab()
    data = options.data or workspace.reference_data(program)
    free_cores = SimpleQueue()
    for core in os.sched_getaffinity(0):
        free_cores.put(core)

    def run(variant, seed):
        core = free_cores.get()
        try:
            figures = train(variant, Job.tide(8, data, f"seed={seed}", *options.set), program, data, core)
        finally:
            free_cores.put(core)
        setting = {"variant": variant, "set": options.set, "seed": seed}
        rounds.keep(setting | {key: figures[key] for key in FIGURES}, options.records)

    with ThreadPoolExecutor(free_cores.qsize()) as pool:
        list(pool.map(run, *zip(*product(options.variants, options.seeds))))


if __name__ == "__main__":
    main()
