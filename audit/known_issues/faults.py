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
def N201():
    """A host is away for a few orders, and comes back with a bit flipped in its identity and in each of its revisions."""
    pool = start(store="embedded", hosts=4)
    assert pool.ask("POST", "users", {"user": "ada", "secret": "a" * 64})[0] == 200
    time.sleep(2)
    (host := pool.hosts[3]).kill()
    for path in host.dir / "_identity", *host.dir.glob("*.register"):
        content = bytearray(path.read_bytes())
        content[len(content) // 2] ^= 1
        path.write_bytes(content)
    for number in range(20):
        assert pool.ask("POST", "users", {"user": f"u{number}", "secret": f"{number:064x}"})[0] == 200
    time.sleep(5)
    host.start()
    if not pool.await_hosts(20) and "refuses this host" in (pool.logs / "h3.log").read_text():
        return ["its own pool refuses the host, and with it every copy on its disk"]


def run(case):
    isolate()
    return "; ".join(case() or [])
