#!/usr/bin/env python3
"""Reruns the study of docs/guide/balance.md with `trimtab run`, then writes its tables and draws its plots.

    bench/balance_study.py                     everything: about two hours on 12 cores
    bench/balance_study.py failures ranges     these parts alone
    bench/balance_study.py --missing           only runs that bench/records/balance/runs.jsonl.gz lacks

The plots need matplotlib. A run's result depends on its job alone, so the number of cores changes no figure
but those of host load.
"""

import argparse
import json
import os
import subprocess
import sys
import tempfile
from concurrent.futures import ThreadPoolExecutor, as_completed
from itertools import cycle
from pathlib import Path

import workspace
from balance import records, report
from balance.runs import PARTS


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add("parts", nargs="*", metavar="PART", help=f"any of {', '.join(PARTS)}, or `none` to redraw")
    add("--missing", action="store_true", help="keep the runs already recorded")
    add("--cores", type=int, default=os.cpu_count(), help="runs at a time")
    add("--program", type=Path, help="a trimtab that is already built")
    add("--commit", default=workspace.commit(), help="what it was built from, for the records")
    add("--data", type=Path, help="a folder that holds the prepared sets `reference` and `bytes`")
    add("--scratch", type=Path, help="where runs save their steps; one with 512 experts writes 25 GB in all")
    options = parser.parse_args()
    if unknown := set(options.parts) - {*PARTS, "none"}:
        parser.error(f"no such part: {', '.join(unknown)}")
    return options


def prepared(options, program, name):
    if options.data:
        return options.data.resolve() / name
    return workspace.reference_data(program, name, vocab={"reference": workspace.VOCAB, "bytes": 256}[name])


def train(run, program, data, scratch, core):
    settings = [word for setting in [*run.overrides(), f'data.path="{data}"'] for word in ("--set", setting)]
    with tempfile.TemporaryDirectory(dir=scratch) as folder:
        command = [program, "run", workspace.BENCH / "tide.toml", "--json", "--dir", f"{folder}/run"]
        command += ["--hosts", str(run.hosts), "--threads", "1", *settings]
        pinned = ["taskset", "--cpu-list", str(core)] if run.one_core else []
        done = subprocess.run(pinned + command, capture_output=True, text=True, check=False)
    if done.returncode != 0:
        raise RuntimeError(done.stderr[-2000:])
    return records.condense([json.loads(line) for line in done.stdout.splitlines()], run.shift)


def main():
    options = arguments()
    results = records.load()
    wanted = {run.key(): run for part in options.parts or PARTS for run in PARTS.get(part, [])}
    runs = [run for key, run in wanted.items() if not (options.missing and key in results)]
    failures = 0
    if runs:
        program = options.program or workspace.trimtab()
        data = {name: prepared(options, program, name) for name in sorted({run.data for run in runs})}
        with ThreadPoolExecutor(options.cores) as pool:
            started = {
                pool.submit(train, run, program, data[run.data], options.scratch, core): run
                for run, core in zip(runs, cycle(os.sched_getaffinity(0)))
            }
            for count, future in enumerate(as_completed(started), 1):
                run = started[future]
                if error := future.exception():
                    failures += 1
                    print(f"{run.key()} failed: {error}", file=sys.stderr)
                    continue
                results = records.add(run.key(), future.result() | {"commit": options.commit})
                print(f"{count}/{len(runs)} {run.key()}: {report.headline(future.result())}", file=sys.stderr)
    report.write(results)
    return 1 if failures else 0


if __name__ == "__main__":
    sys.exit(main())
