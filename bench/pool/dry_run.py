#!/usr/bin/env python3
"""Compares a dry run's memory and disk with those of the fullest host in a complete run, on a local pool.

Memory is the resident size of a host and its job's process. This prints one JSON object.

    bench/pool/dry_run.py bench/tide.toml --hosts 8 data.path=data/reference steps=30
"""

import argparse
import json
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path

from history import ROOT, Pool


def resident_bytes(pid):
    """Of a process and its children, or 0 if it has just ended."""
    with suppress(OSError):
        children = [child for task in Path(f"/proc/{pid}/task").iterdir() for child in (task / "children").read_text().split()]
        pages = int(Path(f"/proc/{pid}/statm").read_text().split()[1])
        return pages * os.sysconf("SC_PAGE_SIZE") + sum(map(resident_bytes, children))
    return 0


def stored_bytes(folder):
    total = 0
    for file in os.scandir(folder):
        with suppress(FileNotFoundError):
            total += file.stat().st_size
    return total


def measure(pool, job):
    estimate = json.loads(pool("submit", *job, "--dry-run"))
    pool("submit", *job, "--id=job", "--no-wait")
    hosts, memory, disk = pool.hosts().values(), 0, 0
    while (status := pool.get("jobs/job"))["state"] != "done":
        assert status["state"] != "failed", status["reason"]
        memory = max(memory, *(resident_bytes(host["pid"]) for host in hosts))
        disk = max(disk, *(stored_bytes(host["dir"]) for host in hosts))
        time.sleep(0.1)
    expected = {"memory_mb": estimate["plan"]["memory_bytes"], "disk_mb": estimate["wanted"]["disk_used_bytes"]}
    return {
        "dry_run": {name: round(size / 1e6, 1) for name, size in expected.items()},
        "peak_memory_mb": round(memory / 1e6, 1),
        "peak_disk_mb": round(disk / 1e6, 1),
    }


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    parser.add_argument("job", type=Path)
    parser.add_argument("settings", nargs="*", help="KEY=VALUE, as for --set")
    parser.add_argument("--hosts", type=int, required=True)
    parser.add_argument("--threads", type=int, default=1)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/trimtab")
    options = parser.parse_intermixed_args()
    os.environ["TRIMTAB_THREADS"] = str(options.threads)
    with tempfile.TemporaryDirectory(dir=os.environ.get("BENCH_SCRATCH")) as scratch:
        pool = Pool(options.program, Path(scratch) / "pool")
        pool("cluster", "up", "--hosts", options.hosts)
        try:
            figures = measure(pool, [options.job, "--hosts", options.hosts, *(f"--set={it}" for it in options.settings)])
        finally:
            pool("cluster", "down")
    run = {"job": options.job.stem, "hosts": options.hosts, "threads": options.threads, "settings": options.settings}
    print(json.dumps(run | figures))


if __name__ == "__main__":
    main()
