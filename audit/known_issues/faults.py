"""Cases that freeze, cut off or restore nodes while orders are given, in the pools of ../pool.py."""

import time

from known_issues.support import PROGRAM, racy
from orders import job_file
from pool import Pool, isolate, now, sh


def start(**layout):
    pool = Pool(PROGRAM, "/run/logs", **layout)
    pool.start()
    assert pool.await_hosts(), "the pool did not start"
    return pool


def until(pool, path, test, patience=90):
    """The first answer of 200 that passes the test, or None."""
    end = now() + patience
    while now() < end:
        status, answer = pool.ask("GET", path, patience=0)
        if status == 200 and test(answer):
            return answer
        time.sleep(0.05)


def train(pool, id, steps=100_000, shape="drop", token=None):
    """Submits a job, and waits until it is done if it is short, or else until it has saved five steps."""
    assert pool.ask("POST", "jobs", {"id": id, "job_file": job_file(shape, steps, name=id)}, token)[0] == 200
    assert (
        line := until(pool, f"jobs/{id}", lambda line: line["saved_step"] >= (steps if steps < 100 else 5))
    ), "the job did not train"
    return line


@racy
def N82():
    """A `resume` is held up between a standby and the leader. Its client repeats it, and then pauses the job."""
    pool = start(store="own", hosts=4)
    train(pool, "a")
    (standby,) = set(pool.servers) - {leader := pool.leader()}
    for _ in range(5):
        assert pool.send(standby, "POST", "jobs/a/pause", timeout=30)[0] == 200
        pool.cut([(standby, leader)])
        assert pool.send(standby, "POST", "jobs/a/resume", timeout=2)[0] != 200
        for order in "resume", "pause":
            assert pool.send(leader, "POST", f"jobs/a/{order}", timeout=30)[0] == 200
        pool.cut([(standby, leader)], -1)
        if line := until(pool, "jobs/a", lambda line: line["state"] != "paused", patience=8):
            return [f"after a confirmed pause, and no later request, the job is {line['state']}"]


@racy
def K3():
    """A member confirms a write, and is killed. The files of its log from just before are written over its own."""
    pool = start(store="members", hosts=2)
    member = pool.members[1]
    log = pool.logs / f"{member.name}.log"
    time.sleep(10)
    member.back_up()
    assert pool.ask("POST", "users", {"user": "ada"})[0] in (200, 201)
    member.kill()
    sh(f"cp {member.dir}.old/data/member/wal/*.wal {member.dir}/data/member/wal")
    before = len(log.read_text())
    member.start()
    time.sleep(15)
    if "going on with the disk that we last ran on" in log.read_text()[before:]:
        return ["it goes on with a disk that lacks a confirmed write"]


def run(case):
    isolate()
    return "; ".join(case() or [])
