"""Cases in which a preloaded library makes the syncs of hosts slow."""

import subprocess
import tempfile
import time
from pathlib import Path

from ailments import build_slow_disk
from known_issues.small_pool import SmallPool
from known_issues.support import need, racy, until

JOB = "steps = 1000000\ntokens_per_step = 512\nhosts = 2\nmodel.experts = 8"


@racy
def N1080(work):
    """A job runs on two hosts of ten, whose disks are alike, and slow only while they are written to steadily."""
    library, source = work / "tiring_disk.so", Path(__file__).with_name("tiring_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    pool = SmallPool(work, hosts=10)
    pool.start_server()
    for host in pool.hosts:
        pool.start_host(host, LD_PRELOAD=str(library), TIRING_DISK=str(work / "slow"))
    pool.submit("job", JOB)
    pool.await_step("job", 11)
    (work / "slow").touch()
    aside = set()
    for _ in range(113):
        time.sleep(1)
        aside |= {host["id"] for host in pool.ask("hosts") if host["state"] == "set_aside"}
    restarts = str(need(pool.ask("jobs/job/logs"), "the job has no log")).count("starting after") - 1
    return restarts > 1 and aside and f"{restarts} restarts, and {len(aside)} hosts were set aside"


@racy
def N1189(work):
    """A host is set aside because its syncs take 2 s, and then the server restarts."""
    library, pool = build_slow_disk(work), SmallPool(work, hosts=4)
    pool.start_server()
    (work / "disk").mkdir()
    pool.start_host("h0", LD_PRELOAD=str(library), SLOW_DISK=str(work / "disk"))
    for host in pool.hosts[1:]:
        pool.start_host(host)
    pool.submit("job", JOB.replace("hosts = 2", "hosts = 4"))
    pool.await_step("job", 6)
    (work / "disk/sync_ms").write_text("2000")

    def is_in_state(state):
        return any((host["id"], host["state"]) == ("h0", state) for host in pool.ask("hosts"))

    need(until(lambda: is_in_state("set_aside"), 60), "the slow host was not set aside")
    pool.kill_server()
    pool.start_server()
    return until(lambda: is_in_state("busy"), 30) and "the next leader gives the job its slow host again"


def run(case):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        return case(Path(folder))
