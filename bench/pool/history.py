#!/usr/bin/env python3
"""What a long history costs: 512 experts, 8 layers and 128 hosts, on a local pool of that many hosts.

The job trains a few real steps. Its history is then extended to `--steps` through the code that saves real ones, and the
pool is started again. This prints one JSON object. It needs 33 kB of disk for each step, pandas, and the Python package.

    cargo build --release -p trimtab-cli -p trimtab-host --bins --example long_history
    bench/pool/history.py --data data/reference --steps 200000
"""

import argparse
import json
import os
import shutil
import signal
import statistics
import subprocess
import sys
import tempfile
import time
import urllib.request
from pathlib import Path

# Requests are written by hand here, and go to loopback without TLS.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"

ROOT = Path(__file__).resolve().parents[2]
JOB = """
name = "long"
steps = 2100000
tokens_per_step = 64
hosts = 2
model = { layers = 8, hidden = 8, heads = 1, seq_len = 32, experts = 512, top_k = 2, expert_width = 4 }
eval = { tokens = 64, every = 0 }
save.snapshot_every = 1
"""
PANDAS = """
import json, resource, sys, time, pandas, trimtab
started = time.monotonic()
loss = trimtab.Pool(sys.argv[1]).job("long").steps(fields=["loss"]).loss
assert loss.index.is_monotonic_increasing and len(loss) == loss.index[-1] >= int(sys.argv[2]) and loss.notna().all()
peaks = [resource.getrusage(who).ru_maxrss for who in (resource.RUSAGE_SELF, resource.RUSAGE_CHILDREN)]
print(json.dumps([round(time.monotonic() - started, 2), sum(peaks) >> 10]))
"""


class Pool:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder

    def __call__(self, *arguments):
        command = [self.program, "--json", *map(str, arguments), "--dir", self.folder]
        return subprocess.run(command, check=True, stdout=subprocess.PIPE).stdout

    def listing(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def get(self, path):
        listing = self.listing()
        request = urllib.request.Request(f"{listing['url']}/v1/{path}", headers={"Authorization": f"Bearer {listing['token']}"})
        return json.load(urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request))

    def until(self, path, holds):
        """The seconds until the answer to `path` holds."""
        started = time.monotonic()
        while True:
            try:
                if holds(self.get(path)):
                    return round(time.monotonic() - started, 2)
            except OSError:
                pass
            time.sleep(0.02)

    def hosts(self):
        return {it["id"]: it for it in self.listing()["processes"] if it["role"] == "host"}

    def history_bytes(self):
        def held(folder):
            sizes = (name.split(".") for name in os.listdir(folder))
            return sum(int(parts[3]) for parts in sizes if parts[-1] in ("records", "ledgers"))

        return {host: held(process["dir"]) for host, process in self.hosts().items()}

    def restart_server(self):
        server = next(it for it in self.listing()["processes"] if it["role"] == "server")
        os.kill(server["pid"], signal.SIGKILL)
        time.sleep(0.2)
        self.until("hosts", lambda hosts: all(host["state"] != "down" for host in hosts))

    def recover(self):
        """The seconds from killing a host of the running job to the third step that is saved after."""
        job = self.get("jobs/long")
        os.kill(self.hosts()[job["hosts"][-1]]["pid"], signal.SIGKILL)
        return self.until("jobs/long", lambda now: now["saved_step"] >= job["saved_step"] + 3)

    def train_and_recover(self, rounds):
        seconds = []
        for _ in range(rounds):
            step = self.get("jobs/long")["saved_step"]
            self.until("jobs/long", lambda now: now["saved_step"] >= step + 3 and now["hosts"])
            seconds.append(self.recover())
        return seconds


def timed(work):
    started = time.monotonic()
    work()
    return round(time.monotonic() - started, 2)


def settle(pool):
    """Waits until the history has stopped moving."""
    started, last, since = time.monotonic(), None, 0.0
    while last is None or time.monotonic() < since + 12:
        if (now := pool.history_bytes()) != last:
            last, since = now, time.monotonic()
        time.sleep(1)
    return round(since - started), last


def lose_a_disk(pool, job_file):
    """The seconds until the weights of a small job have two copies again, and until the long job's history has."""
    pool("submit", job_file, "--id=small", "--set=name=small", "--set=steps=3")
    hosts = pool.hosts()
    shards = lambda: [file for host in hosts.values() for file in Path(host["dir"]).glob("small.000000003*.shard")]
    before, started = shards(), time.monotonic()
    victim = next(host for host in hosts.values() if Path(host["dir"]) == before[0].parent)
    os.kill(victim["pid"], signal.SIGKILL)
    shutil.rmtree(victim["dir"], ignore_errors=True)
    while len(shards()) < len(before):
        time.sleep(0.02)
    weights = round(time.monotonic() - started, 2)
    return weights, weights + pool.until("jobs/long/report", lambda report: report["copies"]["files_short"] == 0)


def build_history(pool, job_file, options):
    pool("cluster", "up", "--hosts", 2)
    pool("submit", job_file, "--id=long", "--no-wait")
    pool.until("jobs/long", lambda job: job["saved_step"] >= 3)
    pool("pause", "long")
    # A step that was on its way when the job was paused is thrown away, but not before the next one is saved.
    paused_at, disks = pool.get("jobs/long")["saved_step"], [Path(host["dir"]) for host in pool.hosts().values()]
    pool("cluster", "down")
    for file in (file for disk in disks for file in disk.glob("long.*") if file.suffix != ".card"):
        if int(file.name.split(".")[1]) > paused_at:
            file.unlink()
    extend = [options.programs / "examples/long_history", "long", str(options.steps), str(options.steps_per_file), *disks]
    figures = {"steps": options.steps, "steps_per_file": options.steps_per_file, "hosts": options.hosts}
    return figures | json.loads(subprocess.check_output(extend))


def measure(pool, job_file, options, figures):
    pool("cluster", "up", "--hosts", options.hosts)
    pool.until("jobs/long", lambda job: job["saved_step"] == options.steps)
    figures["spreading_seconds"], held = settle(pool)
    figures["bytes_per_step"] = sum(held.values()) // (2 * options.steps)
    figures["fullest_over_mean"] = round(max(held.values()) / statistics.mean(held.values()), 2)

    whole = lambda timeline: timeline["to_step"] == options.steps
    environment = {**os.environ, "TRIMTAB_BIN": str(pool.program)}
    for round_ in range(options.rounds):
        first = options.steps * (round_ + 1) // (options.rounds + 1)
        zoom = f"jobs/long/timeline?from_step={first}&to_step={first + options.steps // 10}"
        readings = {
            "dashboard_seconds": lambda: pool.until("jobs/long/timeline", whole),
            "zoom_to_a_tenth_seconds": lambda: pool.until(zoom, lambda it: it["to_step"] == first + options.steps // 10),
            "hundred_steps_seconds": lambda: timed(lambda: pool("steps", "long", "--from", first, "--to", first + 99)),
            "status_seconds": lambda: timed(lambda: pool("status", "long")),
            "pandas_seconds_and_mb": lambda: json.loads(subprocess.check_output([sys.executable, "-c", PANDAS, pool.folder, str(options.steps)], env=environment)),
        }
        for name, read in readings.items():
            pool.restart_server()
            figures.setdefault(name, []).append(read())

    pool("resume", "long")
    figures["recovery_seconds"] = pool.train_and_recover(options.rounds)
    pool("pause", "long")
    figures["weights_and_history_repaired_seconds"] = lose_a_disk(pool, job_file)
    return figures


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=Path, required=True)
    parser.add_argument("--steps", type=int, default=200_000, help="few enough, such as 100, give the figures of a young job")
    parser.add_argument("--steps-per-file", type=int, default=0, help="seal this often, to have as many files as a far longer job")
    parser.add_argument("--hosts", type=int, default=128)
    parser.add_argument("--rounds", type=int, default=3)
    parser.add_argument("--programs", type=Path, default=ROOT / "target/release")
    options = parser.parse_args()
    os.environ["TRIMTAB_THREADS"] = "1"
    # Now, and not after an hour of writing.
    subprocess.run([sys.executable, "-c", "import pandas, trimtab"], check=True)
    with tempfile.TemporaryDirectory(dir=os.environ.get("BENCH_SCRATCH")) as scratch:
        job_file, pool = Path(scratch, "long.toml"), Pool(options.programs / "trimtab", Path(scratch, "pool"))
        job_file.write_text(f"{JOB}data.path = {json.dumps(str(options.data.resolve()))}\n")
        try:
            print(json.dumps(measure(pool, job_file, options, build_history(pool, job_file, options))))
        finally:
            pool("cluster", "down")


if __name__ == "__main__":
    main()
