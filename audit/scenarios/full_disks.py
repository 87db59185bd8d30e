"""Every disk of the pool is really full. A job must stall, lose nothing, and go on by itself once there is room."""

import math
import shutil
import subprocess
import time
from contextlib import contextmanager, suppress

from .cluster import HOSTS, one_host
from .hosts import restart_seeing
from .limits import GREEDY
from .saves import LOGGED, saves


@contextmanager
def small_disks(cluster, mib):
    disks = [cluster.folder / f"disk-{host}" for host in HOSTS]
    for host, disk in zip(HOSTS, disks):
        disk.mkdir()
        subprocess.run(["mount", "-t", "tmpfs", "-o", f"size={mib}m", "disk", disk], check=True)
        (disk / "host").mkdir()
        restart_seeing(cluster, host, disk / "host", cluster.processes[host]["dir"])
    try:
        time.sleep(3)
        yield disks
    finally:
        subprocess.run(["umount", "--lazy", *disks], check=True)


def fill(disks):
    for disk in disks:
        with open(disk / "filler", "ab", buffering=0) as filler, suppress(OSError):
            while True:
                filler.write(bytes(2**16))


def until_stalled(cluster, disks):
    """Keeps the disks full while hosts remove their garbage."""
    for _ in range(25):
        fill(disks)
        time.sleep(0.4)
    return cluster.until("job", lambda status: fill(disks) or status["state"] in ("stalled", "failed"))


def as_one_host(cluster):
    cluster("cancel", "job")
    digests = [step["digest"] for step in cluster("steps", "job")[1]]
    return digests == one_host(cluster, len(digests), *LOGGED), f"{len(digests)} digests equal one host's"


def every_disk_is_full(cluster):
    """All processes restart while it lasts."""
    with small_disks(cluster, 96) as disks:
        cluster.submit("job", *LOGGED)
        saves(cluster, 20)
        status = until_stalled(cluster, disks)
        yield (
            status["state"] == "stalled" and "disk" in status["reason"],
            f"{status['state']}: {status['reason']}",
        )
        shown = cluster("steps", "job")[1]
        yield len(shown) == status["saved_step"], f"its {len(shown)} records can be read"
        cluster.kill("s0")
        for host, disk in zip(HOSTS, disks):
            restart_seeing(cluster, host, disk / "host", cluster.processes[host]["dir"])
        cluster.start("s0")
        status = until_stalled(cluster, disks)
        yield (
            status.get("state") == "stalled",
            f"after a restart it is {status.get('state')}: {status.get('reason')}",
        )
        yield cluster("export", "job", cluster.folder / "model")[0] == 0, "its step is exported"
        for disk in disks:
            (disk / "filler").unlink()
        began = time.time()
        yield saves(cluster, 2), f"it goes on by itself, {time.time() - began:.0f} s after there is room"
        yield cluster("steps", "job")[1][: len(shown)] == shown, "with the records that it had"
        yield as_one_host(cluster)


def deleting_a_job_makes_room(cluster):
    """That is what the documents tell an operator to do, and it must work although no disk can take another byte."""
    with small_disks(cluster, 256) as disks:
        cluster.submit("old", "steps=30", "save.keep_every=1", "model.expert_width=150")
        done = cluster.until("old", lambda status: status["state"] == "done").get("state") == "done"
        cluster.submit("job", *LOGGED)
        saves(cluster, 20)
        status = until_stalled(cluster, disks)
        yield done and status["state"] == "stalled", f"the job is {status['state']}: {status['reason']}"
        stored = [host["stored_bytes"] >> 20 for host in cluster("hosts")[1]]
        yield (
            (code := cluster("delete", "old")[0]) == 0,
            f"`delete` exits with {code}; hosts held {stored} MiB",
        )
        began = time.time()
        yield saves(cluster, 2), f"the job goes on by itself, after {time.time() - began:.0f} s"
        yield as_one_host(cluster)


def drop_log_leaves_room_for_the_next_job(cluster):
    """A job that drops far more than its estimate allows for fills real disks. The reserve must stay free, for a small job that follows."""
    with small_disks(cluster, 16) as disks:
        cluster.submit("job", "steps=5000", "save.keep_every=0", *GREEDY)
        least, saved, changed_at = math.inf, -1, time.time()
        # It goes on for as long as moving its history makes room anywhere.
        while time.time() < changed_at + 20:
            least = min(least, *(shutil.disk_usage(disk).free for disk in disks))
            status = cluster.ask(cluster.layout["token"], "jobs/job", timeout=30)[1]
            if status["saved_step"] != saved:
                saved, changed_at = status["saved_step"], time.time()
            time.sleep(0.01)
        yield status["state"] == "stalled", f"it is {status['state']} at step {saved}: {status['reason']}"
        yield least > 0, f"no disk had less than {least >> 10} KiB free"
        cluster.submit("next", "steps=12")
        status = cluster.until("next", lambda status: status["state"] == "done")
        yield status.get("state") == "done", f"the next job is {status.get('state')}: {status.get('reason')}"
        yield cluster("verify", "job")[0] == 0, "the first is whole"


SCENARIOS = [drop_log_leaves_room_for_the_next_job, every_disk_is_full, deleting_a_job_makes_room]
