"""Users want more hosts than the pool has."""

import time
from collections import Counter

from common import JOB_FILES

from .cluster import HOSTS


def add_users(cluster, *users):
    return [cluster("user", "add", user)[1][0]["token"] for user in users]


def submit(cluster, token, job, hosts, min_hosts=2, priority=0):
    text = (
        JOB_FILES["short"]
        .read_text()
        .replace('"data"', f'"{cluster.pool}/data"')
        .replace("steps = 60", "steps = 50000")
    )
    text = text.replace("hosts = 3", f"hosts = {hosts}\nmin_hosts = {min_hosts}\npriority = {priority}")
    assert cluster.ask(token, "jobs", "POST", {"id": job, "job_file": text}, timeout=30)[0] == 200


def shares(cluster, seconds):
    """The mean number of hosts that each job had."""
    held = Counter()
    for _ in range(seconds):
        held.update(host["job"] for host in cluster.ask(cluster.layout["token"], "hosts", timeout=30)[1])
        time.sleep(1)
    return Counter({job: count / seconds for job, count in held.items()})


def priority_is_private(cluster):
    cluster.up(6)
    ada, bo = add_users(cluster, "ada", "bo")
    for priority in (100, 300, 200):
        submit(cluster, ada, f"ada{priority}", hosts=6, priority=priority)
    submit(cluster, bo, "bo", hosts=6, priority=0)
    cluster.until("bo", lambda status: status["saved_step"] > 0)
    time.sleep(15)
    had = shares(cluster, 15)
    yield (
        had == {"ada300": 3, "bo": 3},
        f"hosts are split evenly between users, and the highest priority gets its owner's part: {dict(had)}",
    )


def nobody_starves(cluster):
    ada, bo = add_users(cluster, "ada", "bo")
    submit(cluster, ada, "small", hosts=5)
    cluster.until("small", lambda status: status["saved_step"] > 0)
    submit(cluster, bo, "whole", hosts=5, min_hosts=5)
    yield (
        cluster.until("whole", lambda status: status["saved_step"] > 0)["saved_step"] > 0,
        "a job that needs the whole pool gets it",
    )
    step = cluster("status", "small")[1][0]["saved_step"]
    yield (
        cluster.until("small", lambda status: status["saved_step"] > step)["saved_step"] > step,
        "and gives it back",
    )


def unequal_memory(cluster):
    """The job would fit on the two large hosts alone, and fits on the small ones only if it has more."""
    settings = ["steps=3", "tokens_per_step=655360"]
    cluster.kill(*HOSTS)
    for host in HOSTS:
        argv = cluster.processes[host]["argv"]
        argv[argv.index("--memory-mib") + 1] = str(16384 if host in HOSTS[:2] else 900)
    cluster.start(*HOSTS)
    time.sleep(3)
    cluster.submit("job", *settings)
    cluster.until("job", lambda status: status["state"] == "done")
    host_sets = [len(step["layers"][0]["host_load"]) for step in cluster("steps", "job")[1]]
    yield host_sets == [5, 5, 5], f"a job alone in the pool gets the small hosts too: {host_sets}"


SCENARIOS = [priority_is_private, nobody_starves, unequal_memory]
