"""Hosts leave, hang, or have other data than the rest."""

import contextlib
import itertools
import shutil
import signal
import subprocess
import time

from disks import NAME
from promises import RECOVERY_SECONDS

from .cluster import HOSTS, one_host

ENDLESS = ("steps=50000", "data.order=sequential")


def every_copy_is_away(cluster):
    cluster.submit("job", "steps=5000", "min_hosts=2")
    cluster.until("job", lambda status: status["saved_step"] >= 3)
    cluster.kill(*HOSTS[:3])
    stalled = cluster.until("job", lambda status: "expert" in (status["reason"] or ""))
    yield (
        stalled["state"] == "stalled" and "expert" in stalled["reason"],
        f"the job stalls and names experts: {stalled['reason']}",
    )
    yield (
        cluster("export", "job", cluster.folder / "model", timeout=10)[0] != 0,
        "half a model is not exported",
    )
    cluster.start(*HOSTS[:3])
    going = cluster.until("job", lambda status: status["saved_step"] > stalled["saved_step"] + 2)
    yield going["saved_step"] > stalled["saved_step"] + 2, "it goes on by itself"


def drain_and_archive(cluster):
    cluster.submit("job", "steps=12", "save.keep_every=5")
    done = cluster.until("job", lambda status: status["state"] == "done")
    for host in HOSTS[:2]:
        yield cluster("drain", host)[0] == 0, f"{host} is drained"
        cluster.kill(host)
    yield cluster("verify", "job")[0] == 0, "drained hosts are not needed"
    steps = cluster("steps", "job")[1]
    codes = [
        cluster(*order)[0]
        for order in (("archive", "job"), ("delete", "job"), ("restore", "job", "--id=again"))
    ]
    yield (
        codes == [0, 0, 0] and cluster("steps", "again")[1] == steps,
        f"the archive gives the same steps back: {codes}",
    )
    yield cluster("status", "again")[1][0]["digest"] == done["digest"], "and the same digest"
    yield cluster("export", "again", cluster.folder / "model", "--step=5")[0] == 0, "and the kept steps"


def archive_is_mended(cluster):
    """Of the archived job's files, every other one is removed and the rest have a bit flipped."""
    cluster.submit("job", "steps=12", "save.keep_every=5")
    cluster.until("job", lambda status: status["state"] == "done")
    steps = cluster("steps", "job")[1]
    yield cluster("archive", "job")[0] == 0, "it is archived"
    files = sorted(
        path
        for path in (cluster.folder / "archive").rglob("*")
        if path.is_file() and NAME.fullmatch(path.name)
    )
    for path in files[::2]:
        path.unlink()
    for path in files[1::2]:
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    codes = [
        cluster(*order)[0]
        for order in (
            ("archive", "job"),
            ("delete", "job"),
            ("restore", "job", "--id=again"),
            ("verify", "again"),
        )
    ]
    yield (
        len(files) > 1 and codes == [0] * 4 and cluster("steps", "again")[1] == steps,
        f"{len(files)} harmed files are replaced, and it is restored: {codes}",
    )


def hosts_in(step):
    return set(step["layers"][0]["host_load"])


def until_hosts(cluster, wanted, seconds):
    """Whether a step that is saved from now on, and within the time, has just these hosts."""
    after, deadline = cluster("status", "job")[1][0]["saved_step"], time.time() + seconds
    while time.time() < deadline:
        page = cluster.ask(cluster.layout["token"], f"jobs/job/steps?after={after}&wait_ms=1000")[1] or {
            "steps": []
        }
        for step in page["steps"]:
            after = step["step"]
            if hosts_in(step) == set(wanted):
                return True
    return False


def unharmed(cluster, *settings):
    """Ends the job, and checks its whole past."""
    cluster("cancel", "job")
    steps = cluster("steps", "job")[1]
    gap = max(after["saved_at"] - before["saved_at"] for before, after in itertools.pairwise(steps))
    yield gap <= RECOVERY_SECONDS, f"the longest stall was {gap:.1f} s"
    yield (
        [step["digest"] for step in steps] == one_host(cluster, len(steps), *settings),
        f"{len(steps)} digests equal one host's",
    )


def restart_seeing(cluster, host, folder, at):
    """Restarts a host that alone sees `folder` in place of `at`."""
    cluster.kill(host)
    cluster.start(
        host, enter=["unshare", "--mount", "sh", "-c", f'mount --bind {folder} {at} && exec "$@"', "sh"]
    )


@contextlib.contextmanager
def file_server(cluster, folder, at="served"):
    """Serves a folder through FUSE. While the server is stopped, every call that misses the kernel's cache hangs."""
    mount = cluster.folder / at
    mount.mkdir()
    server = subprocess.Popen(["bindfs", "-f", "--enable-lock-forwarding", "--multithreaded", folder, mount])
    while not mount.is_mount():
        time.sleep(0.05)
    try:
        yield server, mount
    finally:
        server.kill()
        subprocess.run(["umount", "--lazy", mount], check=True)


def data_hangs(cluster, host="h2", early=False):
    """In mid-job, or `early`, before the host has opened it. The data is read in order, so it soon needs a page that is not cached."""
    others = set(HOSTS) - {host}
    with file_server(cluster, cluster.pool / "data") as (server, mount):
        restart_seeing(cluster, host, mount, cluster.pool / "data")
        time.sleep(3)
        if early:
            server.send_signal(signal.SIGSTOP)
        cluster.submit("job", *ENDLESS)
        if not early:
            yield until_hosts(cluster, HOSTS, 30), "all five train"
            server.send_signal(signal.SIGSTOP)
        began = time.time()
        yield (
            until_hosts(cluster, others, RECOVERY_SECONDS),
            f"the job goes on without {host}, after {time.time() - began:.1f} s",
        )
        time.sleep(15)
        yield until_hosts(cluster, others, 5), "and keeps going"
        server.send_signal(signal.SIGCONT)
        yield until_hosts(cluster, HOSTS, 90), "it trains again once its read returns"
        yield from unharmed(cluster, *ENDLESS)


def data_hangs_at_rank_0(cluster):
    return data_hangs(cluster, host="h0")


def data_hangs_from_the_start(cluster):
    return data_hangs(cluster, early=True)


def disk_hangs(cluster):
    disk = cluster.processes["h1"]["dir"]
    with file_server(cluster, disk) as (server, mount):
        restart_seeing(cluster, "h1", mount, disk)
        cluster.submit("job", *ENDLESS)
        yield until_hosts(cluster, HOSTS, 30), "all five train"
        server.send_signal(signal.SIGSTOP)
        began = time.time()
        yield (
            until_hosts(cluster, set(HOSTS) - {"h1"}, RECOVERY_SECONDS),
            f"the job goes on without h1, after {time.time() - began:.1f} s",
        )
        time.sleep(15)
        server.send_signal(signal.SIGCONT)
        yield until_hosts(cluster, HOSTS, 120), "it is taken back"
        yield from unharmed(cluster, *ENDLESS)


def data_differs(cluster):
    """One host's copy has a bit flipped in every page."""
    shutil.copytree(cluster.pool / "data", copy := cluster.folder / "copy")
    for path in copy.glob("*.tokens"):
        tokens = bytearray(path.read_bytes())
        tokens[::4096] = bytes(byte ^ 1 for byte in tokens[::4096])
        path.write_bytes(tokens)
    restart_seeing(cluster, "h3", copy, cluster.pool / "data")
    time.sleep(3)
    cluster.submit("job", *ENDLESS)
    yield until_hosts(cluster, set(HOSTS) - {"h3"}, RECOVERY_SECONDS), "the job runs without it"
    time.sleep(10)
    yield from unharmed(cluster, *ENDLESS)


def host_flaps(cluster):
    cluster.submit("job", *ENDLESS)
    yield until_hosts(cluster, HOSTS, 30), "all five train"
    for _ in range(16):
        cluster.kill("h4")
        cluster.start("h4")
        time.sleep(2)
    yield until_hosts(cluster, HOSTS, 120), "it is taken back once it stays"
    yield from unharmed(cluster, *ENDLESS)


def rack_is_lost(cluster):
    racks = {"h0": "a", "h1": "a", "h2": "a", "h3": "b", "h4": "b"}
    cluster.kill(*HOSTS)
    for host, rack in racks.items():
        cluster.start(host, flags=[f"--rack={rack}"])
    cluster.submit("job", *ENDLESS)
    yield until_hosts(cluster, HOSTS, 30), "all five train"
    cluster.kill(*HOSTS[:3])
    yield until_hosts(cluster, HOSTS[3:], RECOVERY_SECONDS), "two go on after the rack of three is lost"
    yield from unharmed(cluster, *ENDLESS)


SCENARIOS = [
    every_copy_is_away,
    drain_and_archive,
    data_hangs,
    data_hangs_at_rank_0,
    data_hangs_from_the_start,
    disk_hangs,
    data_differs,
    host_flaps,
    rack_is_lost,
    archive_is_mended,
]
