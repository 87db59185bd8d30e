"""Adds archives, restores, a second user, new spot machines and power cuts to the rounds of outliving.py.

    python3 audit/overlaps.py PROGRAM SEED FOLDER [--s3] [--power] [the options of outliving.py]

`--s3` puts the archive in a bucket that fails one request in 20. `--power` gives each host ext4 on a loop device, and needs root.
"""

import fcntl
import os
import signal
import struct
import sys
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack

from bucket import Bucket
from midstep import JOB, fault, objects
from outliving import administrator_sets_limits, run, set_up
from pool import Node, sh
from power import EXT4_IOC_SHUTDOWN, NO_LOG_FLUSH
from spot import RECOVERY, crash
from spot_pool import PATIENCE, SpotPool, draw, pool_parser, within


def meanwhile(undo: ExitStack, task: Callable[[], None]) -> None:
    """The round's later events overlap it, and the round waits for it."""
    undo.callback(ThreadPoolExecutor().submit(task).result)


@fault
def spot_hosts_are_replaced(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    crash(*(hosts := draw.sample(pool.spot, draw.choice([1, 1, 3, len(pool.spot)]))))
    for it in hosts:
        it.lose_disk(False)
        pool.ids[it] = f"{it.name}-{len(pool.lines)}"
        # Its old disk is its own: empty in this round, and as it is at the round's end in later ones.
        it.back_up()
        undo.callback(it.back_up)
        it.start()


@fault
def owner_archives_and_restores(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    def task() -> None:
        job, shown = f"copy{len(pool.lines)}", pool.step(JOB)
        pool.must("archive", JOB)
        pool.must("archive", "prune", pool.archive)
        step = objects(pool.must("restore", JOB, f"--id={job}"))[0]["saved_step"]
        pool.jobs.add(job)
        assert step >= shown, f"step {shown} was shown before the archiving, and {step} is restored"
        pool.must("resume", job)
        time.sleep(2)
        pool.must("pause", job)

    meanwhile(undo, task)


@fault
def another_user_submits_under_a_cap(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    """The first job's reservation must hold, and the second job must get no more than its user's cap."""

    def hosts(job: str) -> int:
        return len(pool.ask("GET", f"jobs/{job}")[1]["hosts"])

    def check() -> None:
        pool.start()
        assert within(PATIENCE, lambda: pool.step(name)), f"{name} starves: {pool.command('queue')}"
        assert hosts(name) <= cap, f"{name} is over its cap"
        reserved = min(4, pool.ask("GET", f"jobs/{JOB}")[1]["reserved_hosts"])
        assert within(RECOVERY, lambda: hosts(JOB) >= reserved), "the reservation does not hold"
        pool.must("pause", name)

    others, name, cap = undo.pop_all(), f"user{len(pool.lines)}", draw.choice([3, 5, 10])
    undo.callback(check)
    undo.enter_context(others)
    administrator_sets_limits(pool, host, undo)
    token = objects(pool.must("user", "add", name))[0]["token"]
    pool.must("user", "set", name, "--weight=900", f"--max-hosts={cap}")
    pool.must("submit", pool.job_file, f"--id={name}", f"--set=name='{name}'", "--no-wait", token=token)
    pool.jobs.add(name)


def mount(host: Node) -> None:
    """Without the flushes by which ext4 forgives a missing fsync."""
    sh(f"mount -o loop,discard,noauto_da_alloc,commit=600 {host.dir.parent}.image {host.dir.parent}")


def power_fails(pool: SpotPool, host: Node, undo: ExitStack) -> None:
    """On all hosts, with or without the servers, and the spot hosts may be gone afterwards."""
    canary, flag = f"canary{len(pool.lines)}", struct.pack("I", NO_LOG_FLUSH)
    for it in pool.hosts:
        it.signal(signal.SIGSTOP)
    for it in pool.hosts:
        (it.dir.parent / canary).write_text("unsynced")
        fcntl.ioctl(disk := os.open(it.dir.parent, os.O_RDONLY), EXT4_IOC_SHUTDOWN, flag)
        os.close(disk)
    crash(*pool.hosts, *draw.choice([[], pool.servers + pool.stores]))
    for it in pool.hosts:
        sh(f"umount {it.dir.parent}")
        mount(it)
        assert not any(path.stat().st_size for path in it.dir.parent.glob(canary)), "the cut lost nothing"
    for it in draw.choice([[], pool.spot]):
        it.lose_disk(False)
    pool.start()


if __name__ == "__main__":
    parser = pool_parser(__doc__)
    parser.add_argument("--s3", action="store_true")
    parser.add_argument("--power", action="store_true")
    pool, options = set_up(parser)
    if options.s3:
        os.environ |= (bucket := Bucket("10.9.0.1")).variables
        pool.archive = "s3://lab/archive"
        sh(f"{pool.program} archive init {pool.archive}")
        bucket.share = 0.05
    if options.power:
        fault(power_fails)
        for host in pool.hosts:
            sh(
                f"mkdir {host.dir}; truncate -s 2G {host.dir}.image; mkfs.ext4 -q -b 4096 -J size=8 {host.dir}.image"
            )
            host.dir, pool.wrappers[host] = host.dir / "host", ["env", "-u", "LD_PRELOAD"]
            mount(host)
    sys.exit(pool.play(run(pool, options)))
