"""Rebuilds saved steps from copies of the hosts' disks, with each one disk taken away in turn, and with no metadata store.

Each time a new local cluster is started on hard links to the copies. It must show each job's records, save further steps
of those that were running, and pass `verify`. This file only notes what it got, and its callers judge that.
"""

import argparse
import os
import shutil
import tempfile
import time
from collections.abc import Callable
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from common import Log, fingerprint, load, result
from history import History
from scenarios.cluster import Cluster

# Only a pool that will never get there takes so long.
PATIENCE_SECONDS = 120


def patiently(attempt: Callable[[], Any]) -> Any:
    deadline = time.time() + PATIENCE_SECONDS
    while not (found := attempt()) and time.time() < deadline:
        time.sleep(0.3)
    return found


def go_on(cluster, job, shown, began):
    """Lets an unfinished job save one step on the rebuilt state, and pauses it. Returns what went wrong."""

    def has_gone_on():
        page = cluster.ask(cluster.layout["token"], f"jobs/{job}/steps?after={max(0, shown - 1)}")[1]
        if page and page["job"]["state"] == "paused":
            cluster("resume", job)
        is_new = page and any(step["saved_at"] > began for step in page["steps"])
        return is_new or page and page["job"]["state"] in ("done", "cancelled")

    if not patiently(has_gone_on):
        return [f"it does not go on: {[(it['state'], it['reason']) for it in cluster('status', job)[1]]}"]
    cluster("pause", job)
    return []


def inspect(cluster, job, shown, problems):
    if not problems and not patiently(lambda: cluster("verify", job)[0] == 0):
        problems = [f"verify: {cluster('verify', job)}"]
    steps = cluster("steps", job)[1]
    return {
        "job": job,
        "marks": [fingerprint(step) for step in steps[:shown]],
        "results": [[step["step"], result(step)] for step in steps[shown:]],
        "problems": problems,
    }


def rebuild(pool, disks, away, shown):
    """`disks` has a folder for each host, and `shown` the newest step that a client had seen of each job."""
    hosts, began = sorted(disks.iterdir()), time.time()
    folder = Path(tempfile.mkdtemp(dir=disks.parent, prefix=f"without-{away}-"))
    for host in hosts:
        if host.name != away:
            shutil.copytree(host, folder / "cluster/hosts" / host.name, copy_function=os.link)
    cluster = Cluster(pool, folder, "embedded", len(hosts))
    try:
        with ThreadPoolExecutor(len(shown)) as workers:
            problems = list(workers.map(lambda job: go_on(cluster, job, shown[job], began), shown))
        found = [inspect(cluster, job, shown[job], problem) for job, problem in zip(shown, problems)]
    finally:
        cluster("cluster", "down")
    if not any(job["problems"] for job in found):
        shutil.rmtree(folder)
    return found


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="it has pool/, record/ and kept-disks/CUT/HOST/")
    parser.add_argument("--parallel", type=int, default=2)
    options = parser.parse_args()
    folder = options.folder.resolve()
    history, log = History(load(folder / "record")), Log(folder / "record", "rebuilds")

    def without(host):
        cut = int(host.parent.name)
        known = {job: history.known(job, history.lines["disks-kept"][cut]["at"]) for job in history.jobs}
        shown = {job: step for job, step in known.items() if step >= 0}
        for job in rebuild(folder / "pool", host.parent, host.name, shown):
            log.note("rebuilt", cut=cut, away=host.name, **job)

    with ThreadPoolExecutor(options.parallel) as workers:
        list(workers.map(without, sorted(folder.glob("kept-disks/[0-9]*/h*"))))
