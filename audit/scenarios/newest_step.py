"""The store loses just the newest step that a client has seen, while other faults hide the hosts' evidence of it.

No client may then be shown an earlier step, and that step must keep its record. Steps are slow, so that the pool is killed
before any file of the following step is written.
"""

import signal
import time

from common import result

from .cluster import HOSTS, one_host
from .full_disks import fill, small_disks
from .saves import LOGGED, files, is_repaired, saves

SLOW = (*LOGGED, "tokens_per_step=136000")


def next_step(cluster):
    """Returns the job's new records as soon as one is shown, within 20 s. A server waits 10 s at most."""
    token = cluster.layout["token"]
    saved = cluster.ask(token, "jobs/job")[1]["saved_step"]
    path = f"jobs/job/steps?after={saved}&wait_ms=10000"
    wait = lambda: cluster.ask(token, path, timeout=15)[1]["steps"]
    return wait() or wait()


def one_step_after_a_copy_of(cluster, name):
    """Kills the pool, and returns the records that were shown since the copy of that process's disk was made."""
    next_step(cluster)
    cluster.signal_whole(signal.SIGSTOP, name)
    cluster.snapshot(name)
    cluster.signal_whole(signal.SIGCONT, name)
    shown = next_step(cluster)
    cluster.kill("s0", *HOSTS)
    return shown


def watch(cluster, seconds, meanwhile=lambda: None):
    seen, deadline = set(), time.time() + seconds
    while time.time() < deadline:
        meanwhile()
        seen |= cluster.saved_steps("job")
        time.sleep(0.2)
    return seen


def is_kept(cluster, shown, seen, what):
    step = shown[-1]["step"]
    seen |= watch(cluster, 4)
    yield (
        min(seen, default=step) >= step,
        f"{what}: after step {step}, the least shown is {min(seen, default=None)}",
    )
    cluster("resume", "job")
    went_on, again = saves(cluster, 2), cluster("steps", "job")[1][shown[0]["step"] - 1 : step]
    yield went_on and [*map(result, again)] == [*map(result, shown)], "it goes on, with that step's result"
    yield again == shown, f"that step has {'its' if again == shown else 'a NEW'} record"
    yield is_repaired(cluster), f"verify finds {[it['problems'] for it in cluster('verify', 'job')[1]]}"


def as_one_host(cluster):
    cluster("cancel", "job")
    digests = [step["digest"] for step in cluster("steps", "job")[1]]
    return digests == one_host(cluster, len(digests), *SLOW), f"{len(digests)} digests equal one host's"


def manifest_is_old_and_away(cluster, hosts, is_absence_long=False):
    """The store is lost. Of the two hosts with the manifest, one is a step behind and the other away."""

    def pause():
        cluster("pause", "job", timeout=8)

    def change_the_leader():
        cluster.kill("s0")
        cluster.start("s0")

    def nothing():
        pass

    cluster.submit("job", *SLOW, f"hosts={hosts}")
    for turn, meanwhile in enumerate((nothing, pause, change_the_leader, nothing)):
        assert saves(cluster, 3) and is_repaired(cluster), cluster("verify", "job")
        newest = lambda host: max(
            (path.name.split(".")[1] for path in files(cluster, host, "manifest")), default=""
        )
        old, away = sorted(HOSTS, key=newest)[-2:][:: (-1) ** turn]
        shown = one_step_after_a_copy_of(cluster, old)
        for name in ("s0", old):
            cluster.replace_disk(name)
        cluster.start("s0", *(host for host in HOSTS if host != away))
        seen = watch(cluster, 2)
        meanwhile()
        seen |= watch(cluster, 30 if is_absence_long else 14)
        cluster.start(away)
        yield from is_kept(cluster, shown, seen, f"with `{meanwhile.__name__}` meanwhile")
    yield as_one_host(cluster)


def step_in_doubt_on_five_hosts(cluster):
    return manifest_is_old_and_away(cluster, 5)


def step_in_doubt_on_two_hosts(cluster):
    return manifest_is_old_and_away(cluster, 2)


def step_in_doubt_for_long(cluster):
    """The holder stays away for longer than a leader waits for one. The step must keep its record all the same."""
    return manifest_is_old_and_away(cluster, 5, is_absence_long=True)


def old_store_and_full_disks(cluster):
    """The store goes back by one step while no disk can take a byte. The second time, a host with the manifest is away as well."""

    def start(host):
        mount = f'mount --bind {disks[HOSTS.index(host)]}/host {cluster.processes[host]["dir"]} && exec "$@"'
        cluster.start(host, enter=["unshare", "--mount", "sh", "-c", mount, "sh"])

    with small_disks(cluster, 96) as disks:
        cluster.submit("job", *SLOW)
        for count in (0, 1):
            assert saves(cluster, 3) and is_repaired(cluster)
            shown = one_step_after_a_copy_of(cluster, "s0")
            pattern = f"host/job.{shown[-1]['step']:09}*.manifest"
            away = [host for host, disk in zip(HOSTS, disks) if any(disk.glob(pattern))][:count]
            assert len(away) == count
            fill(disks)
            cluster.replace_disk("s0")
            cluster.start("s0")
            for host in sorted(set(HOSTS) - set(away)):
                start(host)
            seen = watch(cluster, 20, lambda: fill(disks))
            for disk in disks:
                (disk / "filler").unlink()
            seen |= watch(cluster, 8)
            for host in away:
                start(host)
            yield from is_kept(cluster, shown, seen, f"with {away or 'no host'} away")
        yield as_one_host(cluster)


SCENARIOS = [
    step_in_doubt_for_long,
    step_in_doubt_on_five_hosts,
    step_in_doubt_on_two_hosts,
    old_store_and_full_disks,
]
