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
    """A member confirms a write, and is killed. A backup from just before that write is copied over its data."""
    pool = start(store="members", hosts=2)
    member = pool.members[1]
    log = pool.logs / f"{member.name}.log"
    time.sleep(10)
    member.back_up()
    assert pool.ask("POST", "users", {"user": "ada"})[0] in (200, 201)
    member.kill()
    sh(f"cp -R {member.dir}.old/data/. {member.dir}/data")
    before = len(log.read_text())
    member.start()
    time.sleep(15)
    if "going on with the disk that we last ran on" in log.read_text()[before:]:
        return ["it goes on with a disk that lacks a confirmed write"]


def restart_without_a_quorum(pool):
    """Only the server and h0 come back."""
    for node in pool.nodes:
        node.kill()
    for node in pool.servers + pool.hosts[:1]:
        node.start()
    assert until(pool, "hosts", lambda hosts: hosts[0]["state"] != "down"), "h0 did not connect"


def is_drained_under_the_next_leader(pool):
    pool.servers[0].kill()
    pool.start()
    assert pool.await_hosts() and pool.ask("GET", "jobs")[0] == 200, "the pool did not come back"
    return "drain" in pool.ask("GET", "hosts")[1][0]["state"]


def N200():
    """A drain is undone while the leader waits for hosts, and then the leader restarts. No disk loses anything."""
    pool = start(store="embedded", hosts=5)
    assert pool.ask("PUT", "hosts/h0/drain")[0] == 200
    restart_without_a_quorum(pool)
    is_confirmed = pool.ask("DELETE", "hosts/h0/drain", patience=20)[0] == 200
    if is_drained_under_the_next_leader(pool) and is_confirmed:
        return ["after a confirmed `drain --undo` the host is drained"]


def N200_old_store():
    """The store has gone back before the drain is given, and loses nothing afterwards."""
    pool = start(store="embedded", hosts=5)
    train(pool, "a", steps=8)
    pool.servers[0].back_up()
    train(pool, "b", steps=8)
    pool.store_goes_back(old=True)
    for node in pool.nodes:
        node.kill()
    pool.servers[0].start()
    is_confirmed = pool.ask("PUT", "hosts/h0/drain", patience=40)[0] == 200
    if not is_drained_under_the_next_leader(pool) and is_confirmed:
        return ["after a confirmed `drain` the host is in service"]


def run(case):
    isolate()
    return "; ".join(case() or [])
