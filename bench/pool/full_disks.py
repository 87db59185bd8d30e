#!/usr/bin/env python3
"""A job with records of 53 kB trains on six disks of 400 MiB until it stalls. Then a seventh host is added.

The counts and held-out losses of 600 data sources pad the records. This prints one JSON object twice a minute. Each disk is a tmpfs, so run it as

    unshare --map-root-user --mount bench/pool/full_disks.py
"""

import argparse
import json
import os
import random
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from history import ROOT, Pool

HOSTS, SOURCES = 6, 600
REPORT_SECONDS, WAIT_SECONDS_MAX = 30, 1800
JOB = """
name = "padded"
steps = 10_000_000
tokens_per_step = 64
hosts = 2
model = { layers = 1, hidden = 8, heads = 1, seq_len = 8, experts = 4, top_k = 2, expert_width = 4 }
eval = { tokens = 4800, every = 1 }
save.every = 50
data.path = "data"
"""


def prepare_data(program, scratch, prefix):
    sources, letters = [], random.Random(0)
    for index in range(SOURCES):
        (text := scratch / f"{index}.txt").write_text("".join(letters.choices("abc def\n", k=4000)))
        sources.append(f"--source={prefix}{index:04}={text}")
    subprocess.run([program, "data", "prepare", scratch / "data", *sources], check=True, capture_output=True)


def give_disk(scratch, host, disk_mib):
    """Mounts a small disk where the pool will keep that host's files."""
    (folder := scratch / "pool/hosts" / host).mkdir(parents=True, exist_ok=True)
    subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={disk_mib}m", "disk", folder], check=True)


def measure(pool, scratch, options):
    pool("cluster", "up", "--hosts", HOSTS)
    pool("cluster", "down")
    for host in range(HOSTS):
        give_disk(scratch, f"h{host}", options.disk_mib)
    pool("cluster", "up", "--hosts", HOSTS)
    pool("submit", scratch / "job.toml", "--id=padded", "--no-wait")
    started = time.monotonic()

    def note(event):
        job = pool.get("jobs/padded")
        assert job["state"] != "failed", job["reason"]
        figures = {"event": event, "seconds": round(time.monotonic() - started, 1)}
        figures |= {key: job[key] for key in ("state", "saved_step", "hosts", "reason")}
        used = {host: shutil.disk_usage(process["dir"]).used >> 20 for host, process in pool.hosts().items()}
        print(json.dumps(figures | {"used_mib": used}), flush=True)
        return job

    def train_until_it_stays_stalled():
        last, job = None, note("training")
        while last is None or job["state"] != "stalled" or job["saved_step"] != last["saved_step"]:
            time.sleep(REPORT_SECONDS)
            last, job = job, note("training")
        return job

    stalled = train_until_it_stays_stalled()
    print(json.dumps({"json_bytes": len(pool("steps", "padded", "--from", 5830, "--to", 5830))}), flush=True)
    give_disk(scratch, f"h{HOSTS}", options.disk_mib)
    pool("cluster", "up", "--hosts", HOSTS + 1)
    note("host added")
    for steps in (1, 5000):
        goal_step, deadline = stalled["saved_step"] + steps, time.monotonic() + WAIT_SECONDS_MAX
        pool.until("jobs/padded", lambda job: job["saved_step"] >= goal_step or time.monotonic() > deadline)
        assert pool.get("jobs/padded")["saved_step"] >= goal_step, "it has not gone on"
        note(f"{steps} more saved")
    pool("pause", "padded")
    print(json.dumps({"problems": json.loads(pool("verify", "padded"))["problems"]}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--disk-mib", type=int, default=400)
    parser.add_argument("--no-evaluation", action="store_true", help="pad with longer names instead, which fills the disks three times as fast")
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/trimtab")
    options = parser.parse_args()
    os.environ["TRIMTAB_THREADS"] = "1"
    with tempfile.TemporaryDirectory(dir=os.environ.get("BENCH_SCRATCH")) as scratch:
        scratch = Path(scratch)
        pool = Pool(options.program, scratch / "pool")
        prepare_data(options.program, scratch, "padding-source-" * (4 if options.no_evaluation else 1))
        (scratch / "job.toml").write_text(JOB.replace("every = 1 ", "every = 0 ") if options.no_evaluation else JOB)
        try:
            measure(pool, scratch, options)
        finally:
            pool("cluster", "down")
            subprocess.run(["umount", "--lazy", *scratch.glob("pool/hosts/*")])


if __name__ == "__main__":
    main()
