#!/usr/bin/env python3
"""What balance buys: wall-clock time to one held-out loss, for `steer` and for `sign` with no drops.

The recorded results of `sign` are without spill. Today it spills all the same, since its hosts would not stay level.

The target is the worse of the two final losses, so both reach it. Only steps under the job's last mixture
count, since the held-out loss is weighted by the mixture in force. Time spent evaluating is left out.
"""

import argparse
from functools import partial
from itertools import accumulate
from pathlib import Path

import rounds
import workspace
from contenders import Job, run_trimtab

CONTENDERS = {
    "steer": [],
    "sign": ["balance.controller='sign'", "balance.spill=false", "balance.capacity_factor=inf"],
}


def curve(run, first_step):
    """(seconds since launch, step, held-out loss) of each evaluation from `first_step` on."""
    evaluating = accumulate(record["seconds"]["evaluation"] for record in run.records)
    return [
        (record["saved_at"] - run.launched_at - spent, record["step"], record["heldout_loss"])
        for record, spent in zip(run.records, evaluating)
        if record["heldout_loss"] is not None and record["step"] >= first_step
    ]


def main():
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("--hosts", type=int, default=8)
    parser.add_argument("--steps", type=int, default=160)
    parser.add_argument("--data", type=Path)
    parser.add_argument("--program", type=Path, metavar="TRIMTAB", help="this build, in place of the checkout's")
    parser.add_argument("--side-by-side", action="store_true", help="run both at once, on cores of their own")
    parser.add_argument("--records", type=Path, metavar="FILE", help="append the figures to this file too")
    options = parser.parse_args()
    program = options.program or workspace.trimtab()
    data = options.data or workspace.reference_data(program)
    common = options.hosts, data, f"steps={options.steps}", "eval.every=5"
    phases = Job.tide(*common).keys()["data"]["mixture"]
    last_shift = max(phase["from_step"] for phase in phases if phase["from_step"] <= options.steps)
    starters = {
        name: partial(run_trimtab, program, Job.tide(*common, *overrides), hosts=options.hosts)
        for name, overrides in CONTENDERS.items()
    }
    runs = dict(rounds.play(starters, 0, options.hosts, options.side_by_side))
    curves = {name: curve(run, last_shift) for name, run in runs.items()}
    target = max(points[-1][2] for points in curves.values())
    for name, points in curves.items():
        seconds, step, _ = next(point for point in points if point[2] <= target)
        reached = {"target": round(target, 4), "seconds": round(seconds, 1), "step": step}
        figures = {key: runs[name].figures()[key] for key in ("goodput", "dropped_share", "busiest_host")}
        final = {"final_heldout_loss": round(points[-1][2], 4)}
        rounds.keep({"contender": name, "hosts": options.hosts, **reached, **final, **figures}, options.records)


if __name__ == "__main__":
    main()
