"""Forks keep their parent's state, and outlive the parent and any fault."""

import signal
import time
from pathlib import Path

from disks import inventory

from .cluster import HOSTS, one_host, paused_at

# Muon's momentum, the controller's state and the late counts must all pass to a fork.
SHAPE = (
    "optimizer.kind=muon",
    "optimizer.schedule=constant",
    "model.kv_heads=1",
    "balance.count_lag=2",
    "save.keep_every=7",
)


def digests(cluster, job):
    return [step["digest"] for step in cluster("steps", job)[1]]


def fork(cluster, job, *flags):
    return cluster("fork", "job", f"--id={job}", "--no-wait", *flags)[0]


def finish(cluster, job):
    return cluster.until(job, lambda status: status["state"] == "done").get("state") == "done"


def fork_outlives_parent_and_store(cluster, old=False):
    """The server loses its disk and a host loses its own, as soon as the fork is confirmed and its parent deleted."""
    cluster.submit("job", "steps=18", *SHAPE)
    yield finish(cluster, "job"), "the parent is done"
    before = cluster("steps", "job")[1]
    if old:
        cluster.snapshot("s0")
    codes = [fork(cluster, "longer", "--set=steps=60"), cluster("delete", "job")[0]]
    cluster.kill("s0", *HOSTS)
    for name in ("s0", "h0"):
        cluster.replace_disk(name)
    cluster.start("s0", *HOSTS)
    yield codes == [0, 0] and finish(cluster, "longer"), f"the fork finishes: {codes}"
    yield cluster("steps", "longer")[1][:18] == before, "it has its parent's records"
    yield (
        digests(cluster, "longer") == one_host(cluster, 60, "steps=60", *SHAPE),
        "and the 60 digests of the longer job on one host",
    )
    yield [status["id"] for status in cluster("queue")[1]] == ["longer"], "the parent stays deleted"
    yield cluster("verify", "longer")[0] == 0, "verify passes"


def fork_outlives_old_store(cluster):
    return fork_outlives_parent_and_store(cluster, old=True)


def changed_forks_agree(cluster):
    """The same change is forked three times from a running parent: without faults, with a host lost, and with the server killed."""
    cluster.submit("job", "steps=50000", "hosts=3", *SHAPE)
    cluster.until("job", lambda status: status["saved_step"] >= 14)
    change = [
        "--step=14",
        "--set=steps=50",
        "--set=tokens_per_step=12288",
        "--set=optimizer.lr=1e-3",
        "--set=save.every=4",
    ]
    yield fork(cluster, "calm", *change) == 0 and finish(cluster, "calm"), "a running job is forked"
    cluster.kill("h1")
    yield fork(cluster, "short-handed", *change) == 0, "also while a host is away"
    cluster.replace_disk("h1")
    cluster.start("h1")
    yield fork(cluster, "interrupted", *change) == 0, "and as it returns with an empty disk"
    cluster.kill("s0")
    cluster.start("s0")
    paused_at(cluster, "job", 15)
    yield finish(cluster, "short-handed") and finish(cluster, "interrupted"), "both finish"
    calm, parent = digests(cluster, "calm"), digests(cluster, "job")
    yield (
        len(calm) == 50 and calm == digests(cluster, "short-handed") == digests(cluster, "interrupted"),
        "all three have the same 50 digests",
    )
    yield calm[:14] == parent[:14] and calm[14] != parent[14], "they leave the parent after step 14"
    yield (
        parent == one_host(cluster, len(parent), "steps=50000", *SHAPE),
        f"the parent's {len(parent)} digests equal one host's",
    )


def shards_on(cluster, host):
    return {
        file[3]
        for file in inventory(Path(cluster.processes[host]["dir"]))["files"]
        if file[:3] == ["job", 18, "shard"]
    }


def fork_is_made_while_a_copy_is_away(cluster, number=signal.SIGKILL):
    """One holder of a shard is away during the fork. The parent is deleted, and then the other holder loses its disk: one disk in all."""
    cluster.submit("job", "steps=18", *SHAPE)
    finish(cluster, "job")
    other = max(HOSTS[1:], key=lambda host: len(shards_on(cluster, host) & shards_on(cluster, "h0")))
    yield bool(shards_on(cluster, other) & shards_on(cluster, "h0")), f"h0 and {other} share a shard"
    cluster.signal(number, "h0")
    codes = [
        fork(cluster, "longer", "--set=steps=30", "--hosts=9", "--set=min_hosts=9"),
        cluster("delete", "job")[0],
    ]
    cluster.kill(other, *(["h0"] if number == signal.SIGSTOP else []))
    cluster.replace_disk(other)
    cluster.start(other, "h0")
    time.sleep(10)
    code = cluster("export", "longer", cluster.folder / "model")[0]
    yield (
        codes == [0, 0] and code == 0,
        f"the confirmed fork can be exported: {codes}, {code}, {cluster('status', 'longer')[1][0].get('reason')}",
    )


def fork_is_made_while_a_copy_is_frozen(cluster):
    return fork_is_made_while_a_copy_is_away(cluster, signal.SIGSTOP)


def bad_forks_are_refused(cluster):
    cluster.submit("job", "steps=18", *SHAPE)
    finish(cluster, "job")
    changes = ["seed=5", "model.experts=8", "balance.controller=sign", "optimizer.kind=adamw"]
    codes = [fork(cluster, "bad", "--set=steps=30", f"--set={change}") for change in changes] + [
        fork(cluster, "bad", "--step=3")
    ]
    yield (
        codes == [2] * 5,
        f"another seed, shape, controller or optimizer, and a step that was not kept, exit with 2: {codes}",
    )
    token = cluster("user", "add", "ada")[1][0]["token"]
    code = cluster.ask(token, "jobs/job/fork?ticket=1", "POST", {"id": "bad", "set": ["steps=30"]})[0]
    yield code in (403, 404), f"another user gets {code}"
    time.sleep(1)
    yield [status["id"] for status in cluster("queue")[1]] == ["job"], "no job was made"


SCENARIOS = [
    fork_outlives_parent_and_store,
    fork_outlives_old_store,
    changed_forks_agree,
    fork_is_made_while_a_copy_is_away,
    fork_is_made_while_a_copy_is_frozen,
    bad_forks_are_refused,
]
