"""The gradient log is harmed between snapshots, and recoveries follow each other while survivors still have a state in memory."""

import os
import random
import shutil
import signal
import time
from collections import defaultdict
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

from disks import HARMS, NAME, flip
from machine import descendants

from . import limits
from .cluster import HOSTS, one_host, paused_at
from .hosts import unharmed, until_hosts

LOG_STEPS = 16
LOGGED = (
    "steps=50000",
    f"save.snapshot_every={LOG_STEPS}",
    "save.every=1",
    "save.keep_every=0",
    "optimizer.schedule=constant",
)


def files(cluster, host, *kinds):
    paths = sorted(Path(cluster.processes[host]["dir"]).iterdir())
    return [path for path in paths if (name := NAME.fullmatch(path.name)) and name[5] in kinds]


def copies(cluster, *kinds):
    """The paths of each file of these kinds."""
    found = defaultdict(list)
    for path in (path for host in HOSTS for path in files(cluster, host, *kinds)):
        found[path.name].append(path)
    return found


def saves(cluster, count, job="job"):
    """Whether so many more steps are saved."""
    wanted = cluster.until(job, lambda status: True)["saved_step"] + count
    return cluster.until(job, lambda status: status["saved_step"] >= wanted)["saved_step"] >= wanted


def is_repaired(cluster, job="job"):
    deadline = time.time() + 60
    while cluster("verify", job)[0] != 0:
        if time.time() > deadline:
            return False
        time.sleep(1)
    return True


def goes_on_from(cluster, shown):
    """A step that was computed again would have another `saved_at`."""
    return saves(cluster, 2) and cluster("steps", "job")[1][: len(shown)] == shown


def log_is_harmed_under_a_running_job(cluster):
    """Once the documents say that a harmed log is whole again, the disk with its other copy is lost, and no memory survives."""
    cluster.submit("job", *LOGGED)
    for harm, steps in zip(HARMS, (3, 3, LOG_STEPS + 3)):
        ready = until_hosts(cluster, HOSTS, 90) and saves(cluster, LOG_STEPS + 3) and is_repaired(cluster)
        shared = [paths for paths in copies(cluster, "gradients").values() if len(paths) == 2]
        harmed, partner = (path.parent.name for path in shared[len(shared) // 2])
        for path in (logged := files(cluster, harmed, "gradients")):
            with suppress(FileNotFoundError):
                harm(path)
        yield ready and saves(cluster, steps), f"it goes on after `{harm.__name__}` on {len(logged)} files"
        shown = cluster("steps", "job")[1]
        cluster.kill(*HOSTS)
        cluster.replace_disk(partner)
        cluster.start(*HOSTS)
        yield goes_on_from(cluster, shown), f"and from step {len(shown)}, with the other copy's disk erased"
    yield from unharmed(cluster, *LOGGED)


def log_is_harmed_while_hosts_are_off(cluster):
    """Nobody has looked at the files before they are needed. At last each file loses one copy, on any of the disks."""
    rng = random.Random(9610)

    def swap(path):
        shutil.copyfile(rng.choice(files(cluster, path.parent.name, "gradients", "shard")), f"{path}.new")
        os.rename(f"{path}.new", path)

    cluster.submit("job", *LOGGED)
    for index, harm in enumerate([*HARMS, swap, None]):
        ready = saves(cluster, LOG_STEPS + 3) and is_repaired(cluster)
        shown = cluster("steps", "job")[1]
        cluster.kill(*HOSTS)
        if harm:
            for path in (harmed := files(cluster, HOSTS[index], "gradients")):
                harm(path)
        else:
            harmed = [paths for paths in copies(cluster, "gradients", "shard").values() if len(paths) > 1]
            for paths in harmed:
                rng.choice(HARMS)(rng.choice(paths))
        cluster.start(*HOSTS)
        what = f"`{harm.__name__}` on one disk" if harm else "harm to one copy of each, on all disks"
        yield ready and goes_on_from(cluster, shown), f"it goes on after {what} ({len(harmed)} files)"
    yield is_repaired(cluster), "verify passes"
    yield from unharmed(cluster, *LOGGED)


def every_copy_of_a_log_entry_is_damaged(cluster):
    """The snapshots before it are whole, so the job could be tempted to go back."""
    cluster.submit("job", *LOGGED)
    saves(cluster, LOG_STEPS + 5)
    cluster.kill(*HOSTS)
    # A pool answers only with a majority of its hosts. These vote, but cannot train.
    cluster.start(*HOSTS, flags=["--storage-only"])
    saved = cluster("status", "job")[1][0]["saved_step"]
    cluster.kill(*HOSTS)
    entries = [paths for name, paths in copies(cluster, "gradients").items() if f".{saved - 2:09}." in name]
    good = {path: path.read_bytes() for paths in entries for path in paths}
    for path in good:
        flip(path)
    cluster.start(*HOSTS)
    cluster.until("job", lambda status: "copy" in (status["reason"] or ""))
    time.sleep(15)
    status = cluster("status", "job")[1][0]
    # The leader may commit a step that the hosts had finished storing when they were killed.
    stored = max(int(name.split(".")[1]) for name in copies(cluster, "manifest"))
    yield (
        bool(good) and status["state"] == "stalled" and saved <= status["saved_step"] <= stored,
        f"it is {status['state']} at step {status['saved_step']} of {saved}: {status['reason']}",
    )
    yield cluster("export", "job", cluster.folder / "model", timeout=10)[0] != 0, "nothing is exported"
    cluster.kill(*HOSTS)
    for paths in entries:
        paths[0].write_bytes(good[paths[0]])
    cluster.start(*HOSTS)
    yield saves(cluster, 3), "it goes on once one good copy is back"
    cluster("cancel", "job")
    digests = [step["digest"] for step in cluster("steps", "job")[1]]
    yield digests == one_host(cluster, len(digests), *LOGGED), f"{len(digests)} digests equal one host's"


def paused_step_outlives_each_disk(cluster):
    """The first disk is lost as soon as `pause` has answered, before the step can have been stored whole."""
    cluster.submit("job", *LOGGED)
    saved, exports = paused_at(cluster, "job", LOG_STEPS + 5)["saved_step"], set()
    for host in HOSTS:
        cluster.kill(host)
        cluster.replace_disk(host)
        code = cluster("export", "job", model := cluster.folder / f"without-{host}")[0]
        exports.add(code or (model / "model.safetensors").read_bytes())
        cluster.start(host)
        yield code == 0 and is_repaired(cluster), f"step {saved} is exported without {host}, and repaired"
    yield len(exports) == 1, "all exports are the same"
    cluster("resume", "job")
    yield saves(cluster, 3), "it goes on"
    cluster("cancel", "job")
    digests = [step["digest"] for step in cluster("steps", "job")[1]]
    yield digests == one_host(cluster, len(digests), *LOGGED), f"{len(digests)} digests equal one host's"


def fork_of_a_logged_step_outlives_its_parent(cluster):
    """The parent is running when it is forked. Then it is deleted, and the store and a disk are lost."""
    cluster.submit("job", *LOGGED, "min_hosts=5")
    saves(cluster, LOG_STEPS + 5)
    orders = [
        ("fork", "job", "--id=fork", "--no-wait", "--set=min_hosts=2"),
        ("cancel", "job"),
        ("delete", "job"),
    ]
    codes = [cluster(*order)[0] for order in orders]
    cluster.kill("s0", *HOSTS)
    for name in ("s0", "h2"):
        cluster.replace_disk(name)
    cluster.start("s0", *HOSTS)
    yield codes == [0] * 3 and saves(cluster, 3, "fork"), f"the fork goes on: {codes}"
    cluster("cancel", "fork")
    digests = [step["digest"] for step in cluster("steps", "fork")[1]]
    yield digests == one_host(cluster, len(digests), *LOGGED), f"{len(digests)} digests equal one host's"


def exports_are_right_under_faults(cluster):
    """The newest step of a running job is exported while a host dies or a log is harmed. An export may fail, but must not be wrong."""
    rng, exported = random.Random(9614), []
    settings = (*LOGGED, "tokens_per_step=20400")
    cluster.submit("job", *settings)
    saves(cluster, 5)
    with ThreadPoolExecutor(1) as client:
        for number in range(12):
            host, folder = rng.choice(HOSTS), cluster.folder / f"export-{number}"
            for path in files(cluster, "h1", "gradients") if number % 3 == 0 else []:
                with suppress(FileNotFoundError):
                    rng.choice(HARMS)(path)
            export = client.submit(cluster, "export", "job", folder)
            time.sleep(rng.uniform(0, 0.1))
            cluster.kill(host)
            cluster.start(host)
            if (answer := export.result())[0] == 0:
                exported.append((answer[1][0]["step"], (folder / "model.safetensors").read_bytes()))
            saves(cluster, 2)
    last = cluster("cancel", "job")[1][0]["saved_step"]
    whole = (f"steps={last}", "save.snapshot_every=1", "save.keep_every=1", "hosts=2")
    cluster.submit("whole", *settings, *whole)
    cluster.until("whole", lambda status: status["state"] == "done")
    same = []
    for number, (step, weights) in enumerate(exported):
        cluster("export", "whole", folder := cluster.folder / f"whole-{number}", f"--step={step}")
        same.append(weights == (folder / "model.safetensors").read_bytes())
    yield (
        bool(same) and all(same),
        f"{len(same)} of 12 exports succeeded, and {sum(same)} equal those of a job without a log or faults",
    )


def old_disk_and_no_store(cluster):
    """Of the two hosts with the manifest, one returns with an old disk and the other is away. The store is lost as well."""
    cluster.submit("job", *LOGGED)
    for turn, behind in enumerate((1, 2, 3, 20)):
        ready = until_hosts(cluster, HOSTS, 90) and saves(cluster, 3) and is_repaired(cluster)
        old, away = [host for host in HOSTS if files(cluster, host, "manifest")][:2][:: (-1) ** turn]
        cluster.signal_whole(signal.SIGSTOP, old)
        cluster.snapshot(old)
        wanted = cluster("status", "job")[1][0]["saved_step"] + behind
        cluster.signal_whole(signal.SIGCONT, old)
        path = f"jobs/job/steps?after={wanted - 1}&wait_ms=9000"
        page = cluster.ask(cluster.layout["token"], path, timeout=10)[1]
        shown = page["job"]["saved_step"]
        cluster.kill("s0", *HOSTS)
        for name in ("s0", old):
            cluster.replace_disk(name)
        cluster.start("s0", *(host for host in HOSTS if host != away))
        seen, deadline = set(), time.time() + 12
        while time.time() < deadline:
            seen |= cluster.saved_steps("job")
            time.sleep(0.2)
        cluster.start(away)
        yield (
            ready and min(seen, default=shown) >= shown and saves(cluster, 2),
            f"after step {shown}, clients see {min(seen, default='none')} first, and the job goes on",
        )
        first, again = page["steps"][-1], cluster("steps", "job")[1][page["steps"][-1]["step"] - 1]
        yield first == again, f"it has {'its' if first == again else 'a NEW'} record"
    yield from unharmed(cluster, *LOGGED)


def recoveries_follow_each_other(cluster, *more):
    """Forty blows at random instants, most of them during the recovery from the last. No disk loses anything."""
    rng, settings, sightings = random.Random(9611), (*LOGGED, *more), set()

    def restart(name):
        cluster.kill(name)
        cluster.start(name)

    def kill_job_process(name):
        with suppress(IndexError, ProcessLookupError):
            os.kill(descendants(cluster.processes[name]["pid"])[0], signal.SIGKILL)

    cluster.submit("job", *settings)
    saves(cluster, 5)
    for _ in range(40):
        host, blow = rng.choice(HOSTS), rng.randrange(8)
        if blow < 3:
            restart(host)
        elif blow < 5:
            kill_job_process(host)
        elif blow < 7:
            cluster("pause", "job")
            cluster("resume", "job")
        else:
            restart("s0")
        time.sleep(rng.random() ** 2 * 2)
        status = cluster("status", "job")[1][0]
        sightings.add((status["saved_step"], status["digest"]))
    yield saves(cluster, 5), "it goes on"
    steps = {(step["step"], step["digest"]) for step in cluster("steps", "job")[1]}
    yield sightings <= steps, f"each of the {len(sightings)} steps that a status showed is in its history"
    yield from unharmed(cluster, *settings)


def recoveries_follow_each_other_between_saves(cluster):
    """A survivor's memory is then mostly ahead of the saved step."""
    return recoveries_follow_each_other(cluster, "save.every=3", "optimizer.kind=muon")


def weights_flip_with_a_gradient_log(cluster):
    return limits.weights_flip_in_memory(cluster, f"save.snapshot_every={LOG_STEPS}", "tokens_per_step=6800")


def weights_flip_while_the_job_waits(cluster):
    """The hosts keep their state in memory while the server is away, and bits flip in it then."""
    settings = (*LOGGED, "optimizer.lr=0", "tokens_per_step=68000")
    cluster.submit("job", *settings)
    saves(cluster, 3)
    cluster("export", "job", cluster.folder / "model")
    wanted, places = limits.fragments(cluster.folder / "model"), []
    for index in range(3):
        until_hosts(cluster, HOSTS, 45)
        cluster.kill("s0")
        for host in HOSTS[index : index + 2]:
            places.append(limits.flip(descendants(cluster.processes[host]["pid"])[0], wanted[index::3]))
        cluster.start("s0")
        yield saves(cluster, 3), "it goes on"
    yield all(places), f"the flips were real: {places} places"
    yield from unharmed(cluster, *settings)


SCENARIOS = [
    recoveries_follow_each_other,
    recoveries_follow_each_other_between_saves,
    log_is_harmed_under_a_running_job,
    log_is_harmed_while_hosts_are_off,
    every_copy_of_a_log_entry_is_damaged,
    exports_are_right_under_faults,
    old_disk_and_no_store,
    paused_step_outlives_each_disk,
    fork_of_a_logged_step_outlives_its_parent,
    weights_flip_with_a_gradient_log,
    weights_flip_while_the_job_waits,
]
