#!/usr/bin/env python3
"""Counts the bytes that one change of hosts makes a job send, beyond those of its steps and their usual saves.

    [TRIMTAB_BIN=PROGRAM] unshare --net --map-root-user moved_bytes.py [--dir /dev/shm]

The job has ocean's 4,096 experts at a 32nd of their size, on 6 stable and 10 spot hosts. It is run once for
each change, with a whole rotation of snapshots before and after that. A *share* is the state that one
host owns. The count is that of the loopback device, so the script needs a network namespace of its own.
The exit status is 1 if a digest differs.
"""

import argparse
import contextlib
import os
import signal
import subprocess
import sys
import tempfile
import time
from collections.abc import Callable
from functools import partial
from pathlib import Path
from typing import Any

from churning_pool import Layout, Pool
from cluster import prepare_data, trimtab

HOSTS, STABLE, STEPS, STEPS_BEFORE = 16, 6, 21, 9
SHARE_BYTES = 4096 * 3 * 128 * 64 * 12 / HOSTS
JOB = """steps = {steps}
hosts = 16
min_hosts = 13
tokens_per_step = 32768
data.path = "{data}"
eval.every = 0
model = {{ layers = 8, hidden = 128, heads = 2, seq_len = 128, expert_width = 64, experts = 512 }}
"""


def sent_bytes() -> int:
    return int(Path("/proc/net/dev").read_text().partition("lo:")[2].split()[0])


def run_job(pool: Pool, job: str, change: Callable[[], object]) -> tuple[float, list[str]]:
    """Returns the shares that it has sent beside the messages of its saved steps, and their digests."""

    def await_step(step: int) -> list[Any]:
        records = partial(pool.ask, "steps", job, "--fields", "digest,bytes_sent")
        if not pool.wait(time.time() + 600, lambda: len(records()) >= step):
            sys.exit(f"The job does not go on: {pool.ask('queue')}")
        return records()

    before = sent_bytes()
    trimtab("submit", pool.dir / "job.toml", "--id", job, "--no-wait", env=pool.env)
    await_step(STEPS_BEFORE)
    change()
    steps = await_step(STEPS)
    sent = sent_bytes() - before - sum(step["bytes_sent"] for step in steps)
    trimtab("delete", job, "--force", env=pool.env)
    pool.wait(time.time() + 60, lambda: not pool.files("k0"))
    return sent / SHARE_BYTES, [step["digest"] for step in steps]


def changes(pool: Pool) -> dict[str, Callable[[], object]]:
    def give_notice() -> None:
        os.kill(pool.processes[pool.without_notice.pop(2)].pid, signal.SIGTERM)

    def replace() -> None:
        pool.join()
        pool.wait(time.time() + 60, lambda: any(host["state"] == "idle" for host in pool.ask("hosts")))
        give_notice()

    return {
        "a notice, with a spare": replace,
        "a notice": give_notice,
        "a join": pool.join,
        "a sudden loss": lambda: pool.end(pool.without_notice.pop(2)),
    }


def measure(pool: Pool) -> None:
    pool.start_server(0)
    for number in range(STABLE):
        pool.start_host(f"k{number}", f"k{number}")
    for _ in range(HOSTS - STABLE):
        pool.join()
    pool.wait(time.time() + 60, lambda: len(pool.ask("hosts")) == HOSTS)
    (pool.dir / "job.toml").write_text(JOB.format(steps=STEPS, data=pool.layout.data))
    usual, clean = run_job(pool, "clean", lambda: None)
    print(f"A usual save sends {usual / STEPS:.2f} shares.", flush=True)
    for number, (name, change) in enumerate(changes(pool).items()):
        shares, digests = run_job(pool, f"change{number}", change)
        print(f"{name:24}{shares - usual:6.1f} shares", flush=True)
        if digests != clean:
            sys.exit("Its digests are not those of the clean run.")


def main() -> None:
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("--data", type=lambda it: Path(it).absolute(), help="a prepared data set")
    parser.add_argument("--dir", type=Path, help="where the pool's folder goes; it takes about 6 GB")
    args = parser.parse_args()
    signal.signal(signal.SIGTERM, lambda *_: sys.exit(1))
    subprocess.run(["ip", "link", "set", "lo", "up"], check=True)
    with tempfile.TemporaryDirectory(dir=args.dir) as scratch:
        data = args.data or prepare_data(Path(scratch).absolute() / "data")
        layout = Layout(
            data, args.dir, HOSTS, STABLE, spot=True, zones=False, servers=1, memory_mib=1024, copies=2
        )
        with contextlib.closing(Pool(layout)) as pool:
            measure(pool)


if __name__ == "__main__":
    main()
