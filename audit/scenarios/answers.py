"""What clients are told when data really is lost, while the store has no majority, and by a fork with other data."""

import signal
import time
from pathlib import Path

from .cluster import HOSTS, paused_at
from .saves import is_repaired, saves


def erase(cluster, pattern):
    for host in HOSTS:
        for path in Path(cluster.processes[host]["dir"]).glob(pattern):
            path.unlink()


def every_copy_of_a_job_is_lost(cluster):
    """One job loses its state, and another all its files. A third loses nothing. Then the store is lost too."""
    token, steps = cluster.layout["token"], {}
    for job in "stateless", "gone", "whole":
        cluster.submit(job, "steps=5000")
        steps[job] = paused_at(cluster, job, 3)["saved_step"]
    time.sleep(3)
    for is_store_lost in False, True:
        cluster.kill("s0", *HOSTS)
        erase(cluster, "stateless.*.shard")
        erase(cluster, "gone.*")
        if is_store_lost:
            cluster.replace_disk("s0")
        cluster.start("s0", *HOSTS)
        seen, deadline = {job: set() for job in steps}, time.time() + 30
        while time.time() < deadline:
            for job in steps:
                code, status = cluster.ask(token, f"jobs/{job}")
                last = (status["saved_step"], "data was lost" in (status["reason"] or "")) if status else code
                seen[job] |= {last} - {0, 503}
            time.sleep(0.1)
        when = "without the store" if is_store_lost else "with the store"
        yield seen["whole"] == {(steps["whole"], False)}, f"{when}, the whole job is shown as {seen['whole']}"
        for job in "stateless", "gone":
            reports, silent = {410, (steps[job], True), (0, True)}, (steps[job], False)
            is_reported = bool(seen[job] & reports) and seen[job] <= reports | {silent}
            yield is_reported, f"{when}, {job} had step {steps[job]}, and is shown as {seen[job]}"
            yield (
                cluster("export", job, cluster.folder / job)[0] not in (0, None),
                "its export is refused at once",
            )


def etcd_has_no_majority(cluster):
    """For 20 s there may be no answer and no saved step, at any server."""
    cluster.submit("job", "steps=50000")
    assert saves(cluster, 3)
    cluster.signal_whole(signal.SIGSTOP, "e0", "e1")
    time.sleep(0.5)
    began, codes, urls = time.time(), set(), cluster.layout["url"].split(",")
    while time.time() < began + 20:
        for path in "jobs", "jobs/job", "jobs/job/steps?limit=1", "hosts", "users":
            cluster.layout["url"] = ",".join(urls := [*urls[1:], urls[0]])
            codes.add(cluster.ask(cluster.layout["token"], path, timeout=1)[0])
    ended = time.time()
    cluster.signal_whole(signal.SIGCONT, "e0", "e1")
    yield codes <= {0, 503}, f"the answers were {codes}"
    yield saves(cluster, 3), "it goes on afterwards"
    # The step that was under way may have been stamped before its commit could be tried.
    during = [step["step"] for step in cluster("steps", "job")[1] if began < step["saved_at"] < ended]
    yield len(during) <= 1, f"steps {during} are dated in that time"


def changed_fork_gives_one_result(cluster):
    """Two equal forks have another batch and rate. One meets no fault, and the other loses two hosts and the store."""
    cluster.submit("job", "steps=5000", "save.snapshot_every=4")
    step = paused_at(cluster, "job", 6)["saved_step"]
    tokens = cluster("steps", "job")[1][0]["tokens"]
    changes = [
        f"--set={it}" for it in (f"steps={step + 60}", f"tokens_per_step={3 * tokens}", "optimizer.lr=0.001")
    ]
    assert cluster("fork", "job", "--id=calm", *changes, timeout=300)[0] == 0
    assert cluster("fork", "job", "--id=harmed", *changes, "--no-wait")[0] == 0
    for name in "h0", "s0", "h3":
        assert saves(cluster, 3, "harmed") and is_repaired(cluster, "harmed")
        cluster.kill(name)
        cluster.replace_disk(name)
        cluster.start(name)
    cluster("steps", "harmed", "--follow", timeout=300)
    calm, harmed = (
        [(it["digest"], it["sources"]) for it in cluster("steps", job)[1]] for job in ("calm", "harmed")
    )
    yield len(calm) == step + 60 and calm == harmed, f"{len(harmed)} steps have equal digests and sources"


SCENARIOS = [every_copy_of_a_job_is_lost, etcd_has_no_majority, changed_fork_gives_one_result]
