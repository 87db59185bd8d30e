#!/usr/bin/env python3
"""A host's memory while a wide job of 512 experts and 8 layers trains on a local pool.

For each `--every` steps this prints one JSON object, with the median and the peak of the resident memory of each host, its
job's process included, and of the server. It samples five times a second.

    bench/pool/host_memory.py --data data/reference --steps 20000
"""

import argparse
import json
import os
import statistics
import tempfile
import time
from collections import defaultdict
from pathlib import Path

from history import JOB, ROOT, Pool


def resident_mb(pid):
    """Of a process and its children. Mapped files do not count, since the kernel may drop their pages at any time."""
    status = dict(line.split(":", 1) for line in Path(f"/proc/{pid}/status").read_text().splitlines())
    children = (child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split())
    return int(status["RssAnon"].split()[0]) / 1000 + sum(map(resident_mb, children))


def watch(pool, options):
    started, samples, next_step = time.monotonic(), defaultdict(list), options.every
    while next_step <= options.steps:
        for process in pool.listing()["processes"]:
            try:
                samples[process["id"]].append(resident_mb(process["pid"]))
            except (OSError, KeyError):
                pass  # A thread has just ended.
        job = pool.get("jobs/wide")
        assert job["state"] != "failed", job["reason"]
        if job["saved_step"] >= next_step:
            megabytes = {name: [round(statistics.median(it)), round(max(it))] for name, it in samples.items()}
            figures = {"step": next_step, "seconds": round(time.monotonic() - started), "recoveries": len(job.get("recoveries", []))}
            print(json.dumps(figures | {"median_and_peak_mb": megabytes}), flush=True)
            samples.clear()
            next_step += options.every
        time.sleep(0.2)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=20_000)
    parser.add_argument("--hosts", type=int, default=4)
    parser.add_argument("--set", action="append", default=[], metavar="KEY=VALUE")
    parser.add_argument("--every", type=int, default=500)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/trimtab")
    options = parser.parse_args()
    os.environ["TRIMTAB_THREADS"] = "1"
    with tempfile.TemporaryDirectory(dir=os.environ.get("BENCH_SCRATCH")) as scratch:
        job_file, pool = Path(scratch, "wide.toml"), Pool(options.program, Path(scratch, "pool"))
        job = JOB.replace("save.snapshot_every = 1", "save.every = 20")
        job_file.write_text(f"{job}data.path = {json.dumps(str(options.data.resolve()))}\n")
        keys = [f"steps={options.steps}", *options.set]
        try:
            pool("cluster", "up", "--hosts", options.hosts)
            pool("submit", job_file, "--id=wide", "--no-wait", "--hosts", options.hosts, *(f"--set={key}" for key in keys))
            watch(pool, options)
        finally:
            pool("cluster", "down")


if __name__ == "__main__":
    main()
