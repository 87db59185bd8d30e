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


@racy
def N460():
    """A host is drained, and the store is lost. The hosts' disks hang, so the leader cannot rebuild it yet."""
    pool = start(store="embedded", hosts=5)
    assert pool.ask("PUT", "hosts/h0/drain")[0] == 200
    pool.store_goes_back(old=False)
    for host in pool.hosts:
        sh(f"touch {host.dir}.stall")
    pool.start_store(old=False)
    for _ in range(100):
        status, hosts = pool.ask("GET", "hosts", patience=0)
        if status == 200 and any(host["id"] == "h0" and host["state"] == "idle" for host in hosts):
            return ["`hosts` shows a host as idle after its drain was confirmed"]
        time.sleep(0.3)


def run(case):
    isolate()
    return "; ".join(case() or [])
