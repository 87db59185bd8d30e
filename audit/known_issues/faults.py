"""Cases that freeze, cut off or restore nodes while orders are given, in the pools of ../pool.py."""

import json
import time

from known_issues.support import PROGRAM, need, racy, until
from pool import Pool, isolate, sh


def start(**layout):
    pool = Pool(PROGRAM, "/run/logs", **layout)
    pool.start()
    assert pool.await_hosts(), "the pool did not start"
    return pool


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


def N1182():
    """A server is cut off from all hosts together with its store, and is replaced by one with an empty store."""
    pool = Pool(PROGRAM, "/run/logs", hosts=3)
    # Without etcd, each server has an embedded store.
    pool.members, (old, new) = [], pool.servers
    for node in [old, *pool.hosts]:
        node.start()
    need(pool.await_hosts(), "the pool did not start")
    job = f'steps = 100000\ntokens_per_step = 256\neval.tokens = 64\ndata.path = "{pool.root}/data"\n'
    job += "model = { hidden = 16, layers = 1, seq_len = 16, experts = 6, expert_width = 16 }\n"
    need(pool.ask("POST", "jobs", {"id": "job", "job_file": job})[0] == 200, "the job was not accepted")

    def status(server):
        code, body = pool.send(server, "GET", "jobs/job")
        return json.loads(body) if code == 200 else {}

    need(until(lambda: status(old).get("saved_step"), 120), "the job saved no step")
    pool.cut([pair for host in pool.hosts for pair in ((old, host), (host, old))])
    new.start()
    need(until(lambda: pool.send_in_sequence(new, "POST", "jobs/job/cancel")[0] == 200, 120), "the cancel was not confirmed")
    if state := until(lambda: status(old).get("state"), 30):
        return [f"after the cancel, the old server says that the job is {state}"]


def run(case):
    isolate()
    return "; ".join(case() or [])
