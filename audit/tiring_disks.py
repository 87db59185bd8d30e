"""A job runs on two hosts of ten, whose disks are alike, and slow only while they are written to steadily. It may move once (N1080).

    python3 audit/tiring_disks.py PROGRAM

It takes two minutes and judges real time, so run it on a quiet machine.
"""

import os
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from pool import isolate

isolate()
os.environ["TRIMTAB_BIN"] = os.path.abspath(sys.argv[1])

from known_issues.small_pool import SmallPool  # noqa: E402
from known_issues.support import need  # noqa: E402

with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
    work = Path(folder)
    library, source = work / "tiring_disk.so", Path(__file__).with_name("tiring_disk.c")
    subprocess.run(["cc", "-shared", "-fPIC", "-o", library, source], check=True)
    pool = SmallPool(work, hosts=10)
    pool.start_server()
    for host in pool.hosts:
        pool.start_host(host, LD_PRELOAD=str(library), TIRING_DISK=str(work / "slow"))
    pool.submit("job", "steps = 1000000\ntokens_per_step = 512\nhosts = 2\nmodel.experts = 8")
    pool.await_step("job", 11)
    (work / "slow").touch()
    aside = set()
    for _ in range(113):
        time.sleep(1)
        aside |= {host["id"] for host in pool.ask("hosts") if host["state"] == "set_aside"}
    restarts = str(need(pool.ask("jobs/job/logs"), "the job has no log")).count("starting after") - 1
print(f"{restarts} restarts, and {len(aside)} hosts were set aside")
sys.exit(restarts > 1 and bool(aside))
