#!/usr/bin/env python3
"""Trains jobs of random shapes on random data, and reports the shares of assignments dropped and rerouted.

    bench/routing_sweep.py 1-200 --records sweep.jsonl        the drawn jobs with these numbers
    bench/routing_sweep.py R L --set balance.overflow=drop    named jobs, with a change
    bench/routing_sweep.py --records sweep.jsonl              only sum up what the file holds

`balance/shapes.py` defines the jobs. A job's figures depend on the job alone, not on the machine or its cores.
"""

import argparse
import json
import math
import os
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor, as_completed
from pathlib import Path

import workspace
from balance import shapes


def arguments():
    parser = argparse.ArgumentParser(
        description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter
    )
    add = parser.add_argument
    add(
        "jobs",
        nargs="*",
        metavar="JOB",
        help=f"a number, a range of them, or one of {', '.join(shapes.NAMED)}",
    )
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="changes every job")
    add(
        "--records",
        type=Path,
        help="a file that gets a line for each job; those that it has are not run again",
    )
    add("--cores", type=int, default=len(os.sched_getaffinity(0)))
    add("--threads", type=int, default=1, help="of each job")
    add("--program", type=Path, help="a trimtab that is already built")
    add("--data", type=Path, default=workspace.ROOT / "data", help="the folder of the prepared data sets")
    return parser.parse_args()


def names(jobs):
    for word in jobs:
        first, _, last = word.partition("-")
        yield from map(str, range(int(first), int(last or first) + 1)) if first.isdigit() else [word]


def prepared(program, folder, name):
    data = folder.resolve() / name
    if (data / "dataset.json").exists():
        return data
    if name != "repetitive":
        return workspace.reference_data(program, name, shapes.VOCABS[name])
    with workspace.scratch() as text:
        sources = shapes.write_repetitive_text(Path(text))
        workspace.call(program, "data", "prepare", data, *(f"--source={it}={text}/{it}" for it in sources))
    return data


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + "}"
    return "[" + ", ".join(map(toml, value)) + "]" if isinstance(value, list) else json.dumps(value)


def train(job, changes, program, data, threads):
    settings = {
        "data.path": str(data),
        "eval.tokens": 32_768,
        "eval.every": 1000,
        "save.every": 100,
    } | job.settings
    overrides = [f"{key}={toml(value)}" for key, value in settings.items()] + changes
    began = time.monotonic()
    with workspace.scratch() as folder:
        command = [
            program,
            "run",
            workspace.BENCH / "tide.toml",
            "--json",
            "--dir",
            f"{folder}/run",
            "--hosts=1",
        ]
        command += [f"--threads={threads}", *(f"--set={it}" for it in overrides)]
        done = subprocess.run(command, capture_output=True, text=True, check=False)
    result = {"job": job.name, "changes": changes, "data": job.data, "settings": job.settings}
    if done.returncode != 0:
        return result | {"failure": done.stderr[-1000:]}
    steps = [json.loads(line) for line in done.stdout.splitlines()]
    return result | condense(steps) | {"core_seconds": round(threads * (time.monotonic() - began))}


def condense(steps):
    """Counts for each step, over all layers, and each step's greatest and least demand in shares."""
    result = {"assignments": sum(sum(layer["demand"]) for layer in steps[0]["layers"])}
    for key in ("dropped", "rerouted", "overridden"):
        result[key] = [sum(layer.get(key, 0) for layer in step["layers"]) for step in steps]
    share = sum(steps[0]["layers"][0]["demand"]) / len(steps[0]["layers"][0]["demand"])
    for key, extreme in (("hottest", max), ("coldest", min)):
        result[key] = [
            round(extreme(extreme(it["demand"]) for it in step["layers"]) / share, 2) for step in steps
        ]
    by_expert = zip(*([it / share for layer in step["layers"] for it in layer["demand"]] for step in steps))
    result["swinging_experts"] = sum(max(shares) >= 3 and min(shares) <= 0.2 for shares in by_expert)
    return result | {"heldout_loss": steps[-1]["heldout_loss"], "digest": steps[-1]["digest"]}


def percent(result, key):
    return 100 * sum(result[key]) / len(result[key]) / result["assignments"]


def describe(result):
    name = " ".join([result["job"], *result["changes"]])
    if "failure" in result:
        return f"{name}: FAILED: {result['failure']}"
    return (
        f"{name}: dropped {percent(result, 'dropped'):.4f}%, rerouted {percent(result, 'rerouted'):.3f}%, "
        f"demand {min(result['coldest'])} to {max(result['hottest'])} shares, "
        f"{result['swinging_experts']} experts swing from 3 to 0.2, loss {result['heldout_loss']:.4f}"
    )


def sum_up(results):
    finished = [it for it in results if "failure" not in it]
    print(f"{len(finished)} jobs finished, and {len(results) - len(finished)} failed")
    for key in ("dropped", "rerouted") if finished else ():
        ranked = sorted(finished, key=lambda it: percent(it, key))
        median, ninth, worst = (ranked[math.ceil(part * len(ranked)) - 1] for part in (0.5, 0.9, 1))
        print(
            f"{key}: median {percent(median, key):.4f}%, nine in ten at most {percent(ninth, key):.4f}%, "
            f"worst {percent(worst, key):.4f}% (job {worst['job']})"
        )


def main():
    options = arguments()
    has_records = options.records and options.records.exists()
    results = [json.loads(line) for line in options.records.read_text().splitlines()] if has_records else []
    results = [it for it in results if it["changes"] == options.set]
    jobs = [shapes.job(name) for name in names(options.jobs) if all(it["job"] != name for it in results)]
    if jobs:
        program = options.program or workspace.trimtab()
        data = {name: prepared(program, options.data, name) for name in {job.data for job in jobs}}
        jobs.sort(key=shapes.step_macs, reverse=True)
        with ThreadPoolExecutor(max(options.cores // options.threads, 1)) as pool:
            runs = [
                pool.submit(train, job, options.set, program, data[job.data], options.threads) for job in jobs
            ]
            for run in as_completed(runs):
                results.append(run.result())
                print(describe(results[-1]), flush=True)
                if options.records:
                    with options.records.open("a") as records:
                        records.write(json.dumps(results[-1]) + "\n")
    sum_up(results)
    return int(any("failure" in it for it in results))


if __name__ == "__main__":
    raise SystemExit(main())
