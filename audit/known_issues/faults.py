"""Cases that freeze, cut off or restore nodes while orders are given, in the pools of ../pool.py."""

import time

from known_issues.support import PROGRAM, racy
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


def run(case):
    isolate()
    return "; ".join(case() or [])
