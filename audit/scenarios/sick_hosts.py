"""Hosts are alive but slow, a job's process dies or freezes, and a hang follows a job from host to host."""

import itertools
import os
import signal
import time
from contextlib import ExitStack
from pathlib import Path
from types import SimpleNamespace

import ailments
from machine import descendants
from promises import RECOVERY_SECONDS

from .cluster import HOSTS
from .hosts import file_server, unharmed, until_hosts
from .saves import LOGGED, files, is_repaired, saves
from .shares import add_users

# A healed host passes tests for 27 s, and the job then has to settle.
RETURN_SECONDS = 90


def with_slow_disks(cluster, racks=""):
    """Restarts the hosts so that `ailments.begin` can be given what this returns for each."""
    library, nodes = ailments.build_slow_disk(cluster.folder), {}
    cluster.kill(*HOSTS)
    for host, rack in itertools.zip_longest(HOSTS, racks):
        (settings := cluster.folder / f"settings-{host}").mkdir()
        enter = ["env", f"LD_PRELOAD={library}", f"SLOW_DISK={settings}"]
        cluster.start(host, enter=enter, flags=[f"--rack={rack}"] if rack else [])
        nodes[host] = SimpleNamespace(
            disk_settings=settings, send=lambda number, host=host: cluster.signal_whole(number, host)
        )
    return nodes


def set_aside(cluster):
    return {host["id"]: host["reason"] for host in cluster("hosts")[1] if host["state"] == "set_aside"}


def sick_host_is_left_out(cluster, ailment):
    nodes = with_slow_disks(cluster)
    cluster.submit("job", *LOGGED)
    yield until_hosts(cluster, HOSTS, 30) and saves(cluster, 30), "all five train"
    with ailments.begin(nodes["h0"], ailment):
        began = time.time()
        yield (
            until_hosts(cluster, HOSTS[1:], RECOVERY_SECONDS),
            f"the job goes on without h0, after {time.time() - began:.1f} s",
        )
        yield list(aside := set_aside(cluster)) == ["h0"], f"which alone is set aside: {aside}"
    began = time.time()
    yield until_hosts(cluster, HOSTS, RETURN_SECONDS), f"it is back {time.time() - began:.0f} s after healing"
    yield from unharmed(cluster, *LOGGED)


def host_with_a_slow_disk_is_left_out(cluster):
    return sick_host_is_left_out(cluster, {"SlowDisk": {"sync_ms": 1500}})


def host_that_stutters_is_left_out(cluster):
    return sick_host_is_left_out(cluster, "Stutter")


def slow_disk_outside_the_job_is_given_up(cluster):
    """The job's two hosts share a rack, so its copies go to a host that does not train it. Another such host is idle and healthy."""
    nodes = with_slow_disks(cluster, racks="aaabc")
    time.sleep(3)
    cluster.submit("job", *LOGGED, "hosts=2")
    saves(cluster, 30)
    members = cluster("status", "job")[1][0]["hosts"]
    outsiders = [host for host in HOSTS if host not in members and files(cluster, host, "gradients")]
    yield bool(outsiders), f"it runs on {members}, with copies on {outsiders}"
    with ailments.begin(nodes[outsiders[0]], {"SlowDisk": {"sync_ms": 2000}}):
        time.sleep(RECOVERY_SECONDS)
        before = cluster("status", "job")[1][0]["saved_step"]
        time.sleep(10)
        status = cluster("status", "job")[1][0]
        # No step that waits for that disk can take less than one sync.
        yield (
            (count := status["saved_step"] - before) > 6,
            f"30 s later it saves {count} steps in 10 s: {status['state']}, {status['reason']}",
        )
    yield from unharmed(cluster, *LOGGED)


def overdue_step_names_the_host_that_the_job_needs(cluster):
    nodes = with_slow_disks(cluster)
    cluster.submit("job", *LOGGED, "min_hosts=5")
    yield until_hosts(cluster, HOSTS, 30) and saves(cluster, 30), "all five train"
    with ailments.begin(nodes["h3"], {"SlowDisk": {"sync_ms": 11000}}):
        began = time.time()
        status = cluster.until("job", lambda status: status["state"] == "stalled")
        yield (
            status["state"] == "stalled" and "h3" in status["reason"],
            f"after {time.time() - began:.0f} s it is {status['state']}: {status['reason']}",
        )
    yield saves(cluster, 3), "it goes on once the disk has healed"
    yield from unharmed(cluster, *LOGGED)


def reads_hang_while_the_job_recovers(cluster):
    """Reads hang on each disk that has the manifest in turn, and a job's process dies on another host. Every file has a copy that can be read."""
    nodes = with_slow_disks(cluster)
    cluster.submit("job", *LOGGED)
    for turn in range(2):
        yield until_hosts(cluster, HOSTS, RETURN_SECONDS) and saves(cluster, 30), "all five train"
        holders = [host for host in HOSTS if files(cluster, host, "manifest")]
        with ailments.begin(nodes[holders[turn]], "HungReads"):
            began = time.time()
            os.kill(cluster.pids(max(set(HOSTS) - set(holders)))[1], signal.SIGKILL)
            went_on, seconds = saves(cluster, 3), time.time() - began
            yield (
                went_on and seconds <= RECOVERY_SECONDS,
                f"it goes on after {seconds:.1f} s, with {holders[turn]} hung",
            )
    yield from unharmed(cluster, *LOGGED)


def reads_hang_on_every_disk(cluster):
    """A read that does not return says nothing about its file. No copy may be thrown away for it, here while clients ask for them."""
    nodes = with_slow_disks(cluster)
    cluster.submit("ended", "steps=12")
    cluster.until("ended", lambda status: status["state"] == "done")
    cluster.submit("job", *LOGGED)
    saves(cluster, 20)
    with ExitStack() as hung:
        for node in nodes.values():
            hung.enter_context(ailments.begin(node, "HungReads"))
        cluster.kill("s0")
        cluster.start("s0")
        orders = (["verify", "ended"], ["export", "ended", cluster.folder / "model"], ["verify", "job"])
        codes = [cluster(*order, timeout=20)[0] for order in orders]
        yield 0 not in codes, f"nothing can be read meanwhile: {codes}"
    began = time.time()
    yield saves(cluster, 3), f"the job goes on, {time.time() - began:.0f} s after the disks have healed"
    yield is_repaired(cluster, "ended") and is_repaired(cluster), "it and a finished job have every copy"


def hosts_that_are_slow_alike_stay(cluster):
    nodes = with_slow_disks(cluster)
    cluster.submit("job", *LOGGED)
    yield until_hosts(cluster, HOSTS, 30) and saves(cluster, 30), "all five train"
    generation = cluster.generation("job")
    for node in nodes.values():
        (node.disk_settings / "sync_ms").write_text("400")
    time.sleep(30)
    yield cluster.generation("job") == generation, f"nobody is left out: {set_aside(cluster)}"
    yield from unharmed(cluster, *LOGGED)


def job_process_dies_and_freezes(cluster):
    def children(host):
        return descendants(cluster.processes[host]["pid"])

    def remain(pids):
        return [pid for pid in pids if Path(f"/proc/{pid}/exe").exists()]

    cluster.submit("job", *LOGGED)
    for host, number in zip(HOSTS, (signal.SIGSTOP, signal.SIGKILL, signal.SIGHUP, signal.SIGABRT)):
        until_hosts(cluster, HOSTS, RETURN_SECONDS)
        [victim], began = children(host), time.time()
        os.kill(victim, number)
        yield (
            saves(cluster, 4) and not remain([victim]),
            f"it goes on {time.time() - began:.1f} s after {number.name}, and that process is gone",
        )
    until_hosts(cluster, HOSTS, RETURN_SECONDS)
    orphans = children("h4")
    os.kill(orphans[0], signal.SIGSTOP)
    cluster.kill("h4")
    yield saves(cluster, 4) and not remain(orphans), "a frozen one dies with its host"
    yield from unharmed(cluster, *LOGGED)
    deadline = time.time() + 30 + 5
    while any(map(children, HOSTS[:4])) and time.time() < deadline:
        time.sleep(1)
    yield not any(map(children, HOSTS[:4])), "none is left 30 s after the job"


def hang_follows_a_job(cluster):
    """Its data hangs on every host, of which it uses three. Another user's job then needs the whole pool."""
    [token] = add_users(cluster, "bo")
    with file_server(cluster, cluster.pool / "data", at="root/mount") as (server, mount):
        cluster.submit("job", *LOGGED, "hosts=3", f"data.path={mount}")
        paused = saves(cluster, 3) and cluster("pause", "job")[0] == 0
        cluster.kill(*HOSTS)
        server.send_signal(signal.SIGSTOP)
        cluster.start(*HOSTS)
        time.sleep(3)
        cluster("resume", "job")
        status = cluster.until(
            "job", lambda status: "data" in (status["reason"] or "") and not status["hosts"]
        )
        generation, stalled_at = cluster.generation("job"), time.time()
        yield paused and status["state"] == "stalled", f"it is {status['state']}: {status['reason']}"
        text = (
            f'steps = 20\ntokens_per_step = 4096\nhosts = 5\nmin_hosts = 5\ndata.path = "{cluster.pool}/data"'
        )
        cluster.ask(token, "jobs", "POST", {"id": "other", "job_file": text}, timeout=30)
        other = cluster.until("other", lambda status: status["state"] == "done")
        yield other.get("state") == "done", f"the other user's job is {other.get('state')}"
        # Time for three more tries to fall due.
        time.sleep(max(10, stalled_at + 55 - time.time()))
        tries = cluster.generation("job") - generation
        yield tries == 0, f"it takes no hosts: {tries} more tries in {time.time() - stalled_at:.0f} s"
        yield not set_aside(cluster), "no host is blamed"
        server.send_signal(signal.SIGCONT)
        began = time.time()
        # It is tried again at least every two minutes.
        yield (
            any(saves(cluster, 2) for _ in range(3)),
            f"it goes on by itself, {time.time() - began:.0f} s after the mount has answered",
        )
        cluster("cancel", "job")


SCENARIOS = [
    job_process_dies_and_freezes,
    host_with_a_slow_disk_is_left_out,
    host_that_stutters_is_left_out,
    slow_disk_outside_the_job_is_given_up,
    hang_follows_a_job,
    overdue_step_names_the_host_that_the_job_needs,
    reads_hang_while_the_job_recovers,
    reads_hang_on_every_disk,
    hosts_that_are_slow_alike_stay,
]
