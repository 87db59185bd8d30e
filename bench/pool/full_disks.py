#!/usr/bin/env python3
"""A job with records of 53 kB on six disks of 400 MiB, which other files then fill one after another.

Its 600 data sources pad the records. Sealed, they would take millions of steps to fill the disks, so it first trains `--steps`
and then a file takes the rest of one disk that it trains on, again and again. When the job stalls, a seventh host is added.
This prints one JSON object for each event. Each disk is a tmpfs, so run it as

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

HOSTS, DISK_MIB, SOURCES = 6, 400, 600
# Less than a disk's reserve, which is 41 MiB.
LEFT_FREE_MIB = 20
JOB = """
name = "padded"
steps = 10_000_000
tokens_per_step = 256
hosts = 2
model = { layers = 1, hidden = 8, heads = 1, seq_len = 8, experts = 4, top_k = 2, expert_width = 4 }
eval = { tokens = 4800, every = 0 }
save.every = 10
data.path = "data"
"""


def prepare_data(program, scratch):
    sources, letters = [], random.Random(0)
    for index in range(SOURCES):
        (text := scratch / f"{index}.txt").write_text("".join(letters.choices("abc def\n", k=4000)))
        sources.append(f"--source={'source-with-a-long-name-' * 2}padded-more-{index:03}={text}")
    subprocess.run([program, "data", "prepare", scratch / "data", *sources], check=True, capture_output=True)


def measure(pool, scratch, options):
    pool("cluster", "up", "--hosts", HOSTS)
    folders = {host: Path(process["dir"]) for host, process in pool.hosts().items()}
    pool("cluster", "down")
    folders[f"h{HOSTS}"] = Path(str(folders["h0"]).replace("/h0", f"/h{HOSTS}"))
    for host, folder in folders.items():
        (disk := scratch / host).mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={DISK_MIB}m", "disk", disk], check=True)
        shutil.move(folder, disk / "host") if folder.exists() else (disk / "host").mkdir()
        folder.symlink_to(disk / "host")
    pool("cluster", "up", "--hosts", HOSTS)
    pool("submit", scratch / "job.toml", "--id=padded", "--no-wait")

    def note(event, seconds):
        job = pool.get("jobs/padded")
        figures = {"event": event, "seconds": seconds} | {key: job[key] for key in ("state", "saved_step", "hosts", "reason")}
        megabytes = {host: round(held / 1e6, 1) for host, held in pool.history_bytes().items()}
        print(json.dumps(figures | {"history_mb": megabytes}), flush=True)
        return job

    def goes_on_or_stalls(job, steps, may_stall=True):
        def holds(now):
            assert now["state"] != "failed", now["reason"]
            is_waiting = now["state"] == "stalled" and "disk space" in now["reason"]
            return now["saved_step"] >= job["saved_step"] + steps and now["hosts"] or may_stall and is_waiting

        return pool.until("jobs/padded", holds)

    job = note("trained", goes_on_or_stalls({"saved_step": 0}, options.steps))
    record = pool("steps", "padded", "--from", options.steps, "--to", options.steps)
    sealed = max((file for folder in folders.values() for file in folder.glob("padded.*.records")), key=lambda it: -int(it.name.split(".")[1]))
    print(json.dumps({"json_bytes": len(record), "first_sealed_file": sealed.name}), flush=True)
    with_room = [f"h{host}" for host in range(HOSTS)]
    while job["state"] != "stalled":
        with_room.remove(victim := next(host for host in job["hosts"] + with_room if host in with_room))
        with open(scratch / victim / "filler", "wb") as filler:
            os.posix_fallocate(filler.fileno(), 0, shutil.disk_usage(scratch / victim).free - (LEFT_FREE_MIB << 20))
        job = note(f"{victim} filled, {len(with_room)} left", goes_on_or_stalls(job, 1000))
    time.sleep(20)
    job = note("waited", 20)
    pool("cluster", "up", "--hosts", HOSTS + 1)
    note("host added, one step", goes_on_or_stalls(job, 1, may_stall=False))
    note("host added, 1,000 steps", goes_on_or_stalls(job, 1000))
    pool("pause", "padded")
    print(json.dumps({"problems": json.loads(pool("verify", "padded"))["problems"]}))


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--steps", type=int, default=12_000)
    parser.add_argument("--program", type=Path, default=ROOT / "target/release/trimtab")
    options = parser.parse_args()
    os.environ["TRIMTAB_THREADS"] = "1"
    with tempfile.TemporaryDirectory(dir=os.environ.get("BENCH_SCRATCH")) as scratch:
        scratch = Path(scratch)
        pool = Pool(options.program, scratch / "pool")
        prepare_data(options.program, scratch)
        (scratch / "job.toml").write_text(JOB)
        try:
            measure(pool, scratch, options)
        finally:
            pool("cluster", "down")
            subprocess.run(["umount", "--lazy", *scratch.glob("h[0-9]")])


if __name__ == "__main__":
    main()
