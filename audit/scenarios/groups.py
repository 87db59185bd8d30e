"""Jobs in several replica groups lose hosts.

The workloads' jobs of these shapes were written for several groups, and the planner now gives them one. Here each has the
settings that bring its groups back, and first demands them, so that no change to the planner can take them away unnoticed.
"""

import signal
from pathlib import Path

from .cluster import one_host
from .saves import is_repaired, saves

JOBS = Path(__file__).parents[1] / "jobs"


def loses_hosts(cluster, job, groups, *settings):
    """The job takes four hosts of the five, so it has the same groups after each fault."""
    file, settings = JOBS / f"{job}.toml", ("steps=20000", "data.mixture=[]", *settings)
    flags = ["--hosts=4", *(f"--set={it}" for it in (f"data.path={cluster.pool}/data", *settings))]
    planned = cluster("submit", file, *flags, "--dry-run")[1][0]["plan"]["expert_parallel_groups"]
    yield planned == groups, f"it has {planned} groups"
    cluster("submit", file, *flags, "--id=job", "--no-wait")
    assert saves(cluster, 3)
    cluster.kill(killed := cluster("status", "job")[1][0]["hosts"][1])
    yield saves(cluster, 3), "it goes on without a host that was killed"
    cluster.replace_disk(killed)
    cluster.start(killed)
    assert saves(cluster, 3) and is_repaired(cluster)
    cluster.signal_whole(signal.SIGSTOP, frozen := cluster("status", "job")[1][0]["hosts"][-1])
    yield saves(cluster, 3), "it goes on without a host that froze"
    cluster.signal_whole(signal.SIGCONT, frozen)
    yield is_repaired(cluster), "verify finds nothing"
    cluster("cancel", "job")
    digests = [step["digest"] for step in cluster("steps", "job")[1]]
    expected = one_host(cluster, len(digests), *settings, file=file)
    yield digests == expected, f"{len(digests)} digests equal one host's"


def second_lossy_in_groups(cluster):
    """`large/lossy` is the same job."""
    sizes = [
        "tokens_per_step=20000",
        "parallelism.microbatch_tokens=400",
        "parallelism.expert_parallel_size=2",
    ]
    return loses_hosts(cluster, "second/lossy", 2, *sizes, "parallelism.partition_tokens=5000")


def third_lossy_in_groups(cluster):
    return loses_hosts(cluster, "third/lossy", 2, "parallelism.microbatch_tokens=400")


def third_short_in_groups(cluster):
    return loses_hosts(cluster, "third/short", 4, "balance.controller=steer")


def fourth_wide_in_groups(cluster):
    return loses_hosts(cluster, "fourth/wide", 2, "balance.capacity_factor=1.1")


def short_wide_in_groups(cluster):
    return loses_hosts(cluster, "short/wide", 4)


SCENARIOS = [
    second_lossy_in_groups,
    third_lossy_in_groups,
    third_short_in_groups,
    fourth_wide_in_groups,
    short_wide_in_groups,
]
