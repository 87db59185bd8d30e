"""Cases in which a preloaded library makes the syncs of hosts slow."""

import subprocess
import tempfile
import time
from pathlib import Path

from known_issues.small_pool import SmallPool
from known_issues.support import need, racy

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


def run(case):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        return case(Path(folder))
