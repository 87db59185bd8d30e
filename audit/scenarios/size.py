"""What only a large pool or job does by default, asked for in a small one: several replica groups."""

import math
import os
import re
import signal
import subprocess
import tempfile
import time
from collections import Counter

from promises import BUSIEST_HOST, RECOVERY_SECONDS, busiest_hosts

from .cluster import one_host
from .commands import digests_of_run
from .hosts import ENDLESS, hosts_in, unharmed, until_hosts


def grow(cluster, *flags):
    """Brings the pool to sixteen hosts, and returns those that are up."""
    cluster.flags += flags
    cluster.up(16)
    time.sleep(5)
    return live_hosts(cluster)


def live_hosts(cluster):
    """A drained host that is lost stays `drained`, but has no address."""
    return [host["id"] for host in cluster("hosts")[1] if host["state"] != "down" and host["address"]]


def up_restarts_only_for_new_flags(cluster):
    plain = list(cluster.flags)
    for flags in [[], *([f"--data-root={tempfile.mkdtemp(dir=cluster.folder)}"] for _ in range(3))]:
        before, cluster.flags = cluster.processes, list(plain)
        yield len(live := grow(cluster, *flags)) == 16, f"with {flags}, the leader hears {len(live)} of 16"
        kept = [cluster.processes[name]["pid"] == process["pid"] for name, process in before.items()]
        yield (
            not any(kept) if flags else all(kept),
            f"and `up` restarted {kept.count(False)} of {len(kept)} processes",
        )


def bystanders_fail_alone(cluster):
    """Hosts outside a job freeze, one and then four, and are killed. The job must not even begin a new generation."""
    grow(cluster)
    cluster.submit("job", *ENDLESS, "hosts=4")
    for what, count, number in (
        ("one freezes", 1, signal.SIGSTOP),
        ("four freeze", 4, signal.SIGSTOP),
        ("four are killed", 4, signal.SIGKILL),
    ):
        time.sleep(6)
        live = live_hosts(cluster)
        victims = sorted(set(live) - set(hosts_in(cluster("steps", "job")[1][-1])))[:count]
        generation, step = cluster.generation("job"), cluster("status", "job")[1][0]["saved_step"]
        cluster.signal(number, *victims)
        time.sleep(12)
        lost, went_on = (
            set(live) - set(live_hosts(cluster)),
            cluster("status", "job")[1][0]["saved_step"] > step,
        )
        held = bool(victims) and lost == set(victims) and went_on and cluster.generation("job") == generation
        yield (
            held,
            f"of the other hosts {what}: {victims} harmed, {sorted(lost)} dropped, generation {generation} then {cluster.generation('job')}",
        )
        if number == signal.SIGSTOP:
            cluster.signal(signal.SIGCONT, *victims)
            time.sleep(4)
    yield from unharmed(cluster, *ENDLESS)


def four_hosts_freeze_together(cluster, *more):
    """With copies enough to lose them all."""
    live = grow(cluster)
    group = live[::4]
    settings = [*ENDLESS, "tokens_per_step=32768", "parallelism.partition_tokens=8192", *more]
    cluster.submit(
        "job", *settings, "hosts=16", "parallelism.expert_parallel_size=4", f"save.copies={len(group) + 1}"
    )
    yield until_hosts(cluster, live, 30), "all sixteen train"
    cluster.signal_whole(signal.SIGSTOP, *group)
    began = time.time()
    yield (
        until_hosts(cluster, set(live) - set(group), RECOVERY_SECONDS),
        f"the job goes on without {group}, after {time.time() - began:.1f} s",
    )
    cluster.signal_whole(signal.SIGCONT, *group)
    yield until_hosts(cluster, live, 60), "they are taken back"
    yield from unharmed(cluster, *settings)


def one_host_of_each_group_freezes(cluster):
    """The planner gives this batch the four groups that it asks for only if it is steered."""
    return four_hosts_freeze_together(cluster, "balance.controller=steer")


def bytes_between(cluster):
    """What each process has sent to each other, as the kernel counts it."""
    names = {str(pid): name for name in cluster.processes for pid in cluster.pids(name)}
    table = subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True)
    sockets = [
        row
        for row in re.findall(r"(\S+) +(\S+) +users:\S*pid=(\d+).* bytes_acked:(\d+)", table)
        if row[2] in names
    ]
    owners, sent = {(local, peer): names[pid] for local, peer, pid, _ in sockets}, Counter()
    for local, peer, pid, count in sockets:
        sent[names[pid], owners.get((peer, local))] += int(count)
    return sent


def rows_stay_in_groups(cluster):
    """Rows far outweigh these experts, so the heavy links show the replica groups."""
    grow(cluster)
    settings = [
        *ENDLESS,
        "tokens_per_step=524288",
        "model.expert_width=8",
        "balance.controller=steer",
        "balance.count_lag=0",
        "parallelism.partition_tokens=131072",
    ]
    # Without spill, a job is one group whatever it asks for.
    for size, others, sizes in (
        (4, [], [4] * 4),
        (8, [], [8] * 2),
        (2, [], [2] * 8),
        (4, ["balance.spill=false"], [16]),
        (16, [], [16]),
    ):
        asked = [f"parallelism.expert_parallel_size={size}", *others]
        cluster.submit("job", *settings, "hosts=16", *asked)
        cluster("resume", "job")
        for _ in range(2):
            before, step = bytes_between(cluster), cluster("status", "job")[1][0]["saved_step"]
            cluster.until("job", lambda status: status["saved_step"] >= step + 3)
        sent = bytes_between(cluster) - before
        groups = {
            frozenset(
                [
                    host,
                    *(
                        to
                        for (by, to), count in sent.items()
                        if by == host and count > max(sent.values()) / 5
                    ),
                ]
            )
            for host in live_hosts(cluster)
        }
        yield (
            sorted(map(len, groups)) == sizes,
            f"with {asked}, rows stay within groups of {sorted(map(len, groups))}",
        )
        cluster("pause", "job")
    steps = cluster("steps", "job")[1]
    yield (
        [step["digest"] for step in steps] == one_host(cluster, len(steps), *settings),
        f"and all {len(steps)} digests equal one host's",
    )


def every_group_size(cluster):
    """From one replica group to one for each host. Two hosts are killed in each run."""

    def harm(step, processes):
        if step in (3, 7):
            os.kill(
                [process for process in processes if process["role"] == "host"][0 if step == 3 else 6]["pid"],
                signal.SIGKILL,
            )

    settings = ["steps=12", "parallelism.partition_tokens=16384"]
    clean = one_host(cluster, 12, *settings, job="wide")
    for hosts, size in ((17, 4), (11, 24), (13, 5), (19, 4), (9, 24), (7, 1)):
        digests = digests_of_run(
            cluster, [*settings, f"parallelism.expert_parallel_size={size}"], hosts, harm
        )
        yield len(digests) == 12 and digests == clean, f"on {hosts} hosts in groups of about {size}"


def heavy_drops_in_unequal_groups(cluster):
    """Four partitions share a capacity that only the early microbatches fit in, and five hosts form unequal groups. One is killed on the way."""
    settings = [
        "steps=130",
        "tokens_per_step=131072",
        "model.layers=1",
        "model.hidden=8",
        "model.seq_len=16",
        "model.expert_width=8",
    ]
    settings += [
        "balance.controller=steer",
        "balance.count_lag=0",
        "balance.capacity_factor=0.8",
        "balance.overflow=drop",
    ]
    cluster.submit("job", *settings, "parallelism.expert_parallel_size=2")
    cluster.until("job", lambda status: status["saved_step"] >= 110)
    cluster.kill("h3")
    for _ in range(3):
        cluster.until("job", lambda status: status["state"] == "done")
    steps = cluster("steps", "job")[1]
    layers = [step["layers"][0] for step in steps]
    capacity = math.ceil(0.8 * sum(layers[0]["demand"]) / len(layers[0]["demand"]))
    exact = all(
        layer["dropped"] == sum(max(0, demand - capacity) for demand in layer["demand"]) > 0
        for layer in layers
    )
    yield (
        len(steps) == 130 and exact,
        f"each step drops just its demand beyond capacity, {layers[-1]['dropped']} in the last",
    )
    drops = cluster("drops", "job", "--step=111")[1]
    yield (
        len(drops) == len({(drop["token"], drop["expert"]) for drop in drops}) == layers[110]["dropped"],
        f"the log of step 111 has each of its {len(drops)} drops once",
    )
    worst = max(ratio for _, ratio in busiest_hosts(steps, 0))
    yield worst <= BUSIEST_HOST, f"the busiest host has {worst:.3f}x the mean"
    yield (
        [step["digest"] for step in steps] == one_host(cluster, 130, *settings),
        "130 digests equal one host's",
    )


def drops_come_and_go(cluster, *more):
    """In four partitions, each change of mixture brings drops after steps without any. Two hosts are killed on the way."""
    sources = ["unicode", "mime", "certificates", "keyboards"]
    mixture = ", ".join(
        f"{{from_step = {1 + 15 * phase}, weights = {{{sources[phase % 4]} = 1}}}}" for phase in range(8)
    )
    settings = [
        "steps=120",
        "tokens_per_step=131072",
        "model.layers=2",
        "model.hidden=8",
        "model.seq_len=16",
        "model.expert_width=8",
        f"data.mixture=[{mixture}]",
    ]
    settings += [
        "balance.controller=quantile",
        "balance.count_lag=0",
        "balance.capacity_factor=1.6",
        "balance.overflow=drop",
        *more,
    ]
    cluster.submit("job", *settings, "parallelism.expert_parallel_size=2")
    for step, host in ((44, "h1"), (74, "h4")):
        cluster.until("job", lambda status: status["saved_step"] >= step)
        cluster.kill(host)
        cluster.start(host)
    for _ in range(3):
        cluster.until("job", lambda status: status["state"] == "done")
    steps = cluster("steps", "job")[1]
    dropped = [sum(layer["dropped"] for layer in step["layers"]) for step in steps]
    pattern = "".join("x" if count else "." for count in dropped)
    yield len(steps) == 120 and "....x" in pattern, f"steps with drops follow steps without: {pattern}"
    layers = [layer for step in steps for layer in step["layers"]]
    capacity = math.ceil(1.6 * sum(layers[0]["demand"]) / len(layers[0]["demand"]))
    yield (
        all(
            layer["dropped"] == sum(max(0, demand - capacity) for demand in layer["demand"])
            for layer in layers
        ),
        "each drops just its demand beyond capacity",
    )
    yield (
        all(sum(layer["demand"]) == sum(layer["host_load"].values()) + layer["dropped"] for layer in layers),
        "loads and drops add up",
    )
    surprises = [index + 1 for index in range(1, len(steps)) if dropped[index] and not dropped[index - 1]]
    yield (
        all(len(cluster("drops", "job", f"--step={step}")[1]) == dropped[step - 1] for step in surprises),
        f"the logs of steps {surprises} have every drop",
    )
    yield (
        [step["digest"] for step in steps] == one_host(cluster, 120, *settings),
        "120 digests equal one host's",
    )


def drops_come_and_go_between_saves(cluster):
    return drops_come_and_go(cluster, "save.every=4", "optimizer.kind=muon")


def drops_come_and_go_in_groups(cluster, *more):
    """Without steering, it takes this many microbatches for the planner to form two groups."""
    return drops_come_and_go(cluster, "parallelism.microbatch_tokens=2048", *more)


def drops_come_and_go_in_groups_between_saves(cluster):
    return drops_come_and_go_in_groups(cluster, "save.every=4", "optimizer.kind=muon")


def crowded_machine(cluster):
    """Three hundred hosts share one machine. The first host is killed."""

    def harm(step, processes):
        if step == 3:
            os.kill(
                next(process for process in processes if process["role"] == "host")["pid"], signal.SIGKILL
            )

    settings = [
        "steps=8",
        "tokens_per_step=1048576",
        "model.experts=512",
        "balance.count_lag=0",
        "parallelism.partition_tokens=262144",
    ]
    digests = digests_of_run(cluster, settings, 300, harm)
    yield (
        len(digests) == 8 and digests == one_host(cluster, 8, *settings, job="wide"),
        "300 hosts give the digests of one",
    )


SCENARIOS = [
    up_restarts_only_for_new_flags,
    bystanders_fail_alone,
    four_hosts_freeze_together,
    one_host_of_each_group_freezes,
    rows_stay_in_groups,
    every_group_size,
    heavy_drops_in_unequal_groups,
    drops_come_and_go,
    drops_come_and_go_between_saves,
    drops_come_and_go_in_groups,
    drops_come_and_go_in_groups_between_saves,
]
ALONE = [crowded_machine]
