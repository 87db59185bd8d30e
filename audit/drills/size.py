"""What only a large pool or job does by default, asked for in a small one: sentries, districts, hubs and heads."""

import os
import re
import signal
import subprocess
import time
from collections import Counter

from promises import RECOVERY_SECONDS

from .cluster import one_host
from .commands import digests_of_run
from .hosts import ENDLESS, team, unharmed, until_team


def grow(cluster, *flags):
    """Sixteen hosts, with each one's sentry."""
    cluster.flags += flags
    cluster.up(16)
    time.sleep(5)
    return sentries(cluster)


def sentries(cluster):
    """Of the hosts that the leader hears. A drained one that is lost stays `drained`, but has no address."""
    return {host["id"]: host["sentry"] for host in cluster("hosts")[1] if host["state"] != "down" and host["address"]}


def sentries_are_counted(cluster):
    plain = list(cluster.flags)
    for flags, direct in (([], 16), (["--sentries=6"], 6), (["--sentries=1"], 4), (["--sentries=10000"], 16)):
        before, cluster.flags = cluster.processes, list(plain)
        named = grow(cluster, *flags)
        heard = [host for host, sentry in named.items() if not sentry]
        yield len(named) == 16 and len(heard) == direct and set(named.values()) <= {None, *heard}, f"with {flags}, the leader hears {len(heard)} of 16"
        kept = [cluster.processes[name]["pid"] == process["pid"] for name, process in before.items()]
        yield not any(kept) if flags else all(kept), f"and `up` restarted {kept.count(False)} of {len(kept)} processes"


def sentries_fail_alone(cluster):
    """A job runs on wards alone. Their sentries freeze, one and then all, and are killed; it must not even begin a new epoch."""
    grow(cluster, "--sentries=4")
    cluster.submit("job", *ENDLESS, "hosts=4")
    for what, count, number in (("one freezes", 1, signal.SIGSTOP), ("all freeze", 4, signal.SIGSTOP), ("all are killed", 4, signal.SIGKILL)):
        direct = [host for host, sentry in sentries(cluster).items() if not sentry]
        cluster("drain", *direct)
        time.sleep(6)
        named, wards = sentries(cluster), team(cluster("steps", "job")[1][-1])
        victims = sorted({named[ward] for ward in wards} - {None, *wards})[:count]
        epoch, step = cluster.epoch("job"), cluster("status", "job")[1][0]["saved_step"]
        cluster.signal(number, *victims)
        time.sleep(12)
        lost, went_on = set(named) - set(sentries(cluster)), cluster("status", "job")[1][0]["saved_step"] > step
        held = bool(victims) and lost == set(victims) and went_on and cluster.epoch("job") == epoch
        yield held, f"of its sentries {what}: {victims} harmed, {sorted(lost)} dropped, epoch {epoch} then {cluster.epoch('job')}"
        if number == signal.SIGSTOP:
            cluster.signal(signal.SIGCONT, *victims)
            time.sleep(4)
            cluster("drain", *direct, "--undo")
    yield from unharmed(cluster, *ENDLESS)


def sentry_fails_with_wards(cluster):
    """With copies enough to lose them all."""
    named = grow(cluster, "--sentries=4")
    sentry = Counter(filter(None, named.values())).most_common(1)[0][0]
    group = [host for host in named if sentry in (host, named[host])]
    settings = [*ENDLESS, "tokens_per_step=32768", "exchange.zones=4"]
    cluster.submit("job", *settings, "hosts=16", "exchange.district_hosts=4", f"save.copies={len(group) + 1}")
    yield until_team(cluster, named, 30), "all sixteen train"
    cluster.signal(signal.SIGSTOP, *group)
    began = time.time()
    yield until_team(cluster, set(named) - set(group), RECOVERY_SECONDS), f"the job goes on without {group}, after {time.time() - began:.1f} s"
    cluster.signal(signal.SIGCONT, *group)
    yield until_team(cluster, named, 60), "they are taken back"
    yield from unharmed(cluster, *settings)


def bytes_between(cluster):
    """What each process has sent to each other, as the kernel counts it."""
    names = {str(process["pid"]): name for name, process in cluster.processes.items()}
    table = subprocess.check_output(["ss", "-tinpHO", "state", "established"], text=True)
    sockets = [row for row in re.findall(r"(\S+) +(\S+) +users:\S*pid=(\d+).* bytes_acked:(\d+)", table) if row[2] in names]
    owners, sent = {(local, peer): names[pid] for local, peer, pid, _ in sockets}, Counter()
    for local, peer, pid, count in sockets:
        sent[names[pid], owners.get((peer, local))] += int(count)
    return sent


def rows_stay_in_districts(cluster):
    """Rows far outweigh these experts, so the heavy links show the districts."""
    grow(cluster)
    settings = [*ENDLESS, "tokens_per_step=524288", "model.expert_width=8", "balance.controller=steer", "balance.count_lag=0", "exchange.zones=4"]
    for asked, sizes in ((["exchange.district_hosts=4"], [4] * 4), (["exchange.district_hosts=5"], [8] * 2),
                         (["exchange.district_hosts=2"], [4] * 4), (["exchange.district_hosts=4", "balance.spill=false"], [16]), ([], [16])):
        cluster.submit("job", *settings, "hosts=16", *asked)
        cluster("resume", "job")
        for _ in range(2):
            before, step = bytes_between(cluster), cluster("status", "job")[1][0]["saved_step"]
            cluster.until("job", lambda status: status["saved_step"] >= step + 3)
        sent = bytes_between(cluster) - before
        groups = {frozenset([host, *(to for (by, to), count in sent.items() if by == host and count > max(sent.values()) / 5)]) for host in sentries(cluster)}
        yield sorted(map(len, groups)) == sizes, f"with {asked}, rows stay within groups of {sorted(map(len, groups))}"
        cluster("pause", "job")
    steps = cluster("steps", "job")[1]
    yield [step["digest"] for step in steps] == one_host(cluster, len(steps), *settings), f"and all {len(steps)} digests equal one host's"


def every_route(cluster):
    """Each exchange with each way to sum, with districts and without. Two hosts are killed in each run."""

    def harm(step, processes):
        if step in (3, 7):
            os.kill([process for process in processes if process["role"] == "host"][0 if step == 3 else 6]["pid"], signal.SIGKILL)

    settings = ["steps=12", "exchange.zones=4"]
    clean = one_host(cluster, 12, *settings, job="wide")
    for exchange, sums, hosts, least in (("hubs", "heads", 17, 4), ("hubs", "butterfly", 11, 24), ("two-hop", "heads", 13, 5),
                                         ("two-hop", "butterfly", 19, 4), ("direct", "heads", 9, 24), ("direct", "butterfly", 7, 1)):
        digests = digests_of_run(cluster, [*settings, f"exchange.district_hosts={least}"], hosts, harm, TRIMTAB_EXCHANGE=exchange, TRIMTAB_SUMS=sums)
        yield len(digests) == 12 and digests == clean, f"{exchange} and {sums}, on {hosts} hosts in districts of at least {least}"


def crowded_machine(cluster):
    """Above 256 hosts, hubs and heads are the default. The first host is killed."""

    def harm(step, processes):
        if step == 3:
            os.kill(next(process for process in processes if process["role"] == "host")["pid"], signal.SIGKILL)

    settings = ["steps=8", "tokens_per_step=1048576", "model.experts=512", "balance.count_lag=0", "exchange.zones=4"]
    digests = digests_of_run(cluster, settings, 300, harm)
    yield len(digests) == 8 and digests == one_host(cluster, 8, *settings, job="wide"), "300 hosts give the digests of one"


DRILLS = [sentries_are_counted, sentries_fail_alone, sentry_fails_with_wards, rows_stay_in_districts, every_route]
ALONE = [crowded_machine]
