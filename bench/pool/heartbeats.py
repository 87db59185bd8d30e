"""What a pool of idle hosts costs its leader, and how soon it notices what freezes.

    python3 bench/pool/heartbeats.py /tmp/heartbeats --hosts 1000

It prints one line of JSON. Messages are the TCP segments with data that `ss` counts, both ways. Needs etcd.
"""

import argparse
import json
import os
import re
import signal
import subprocess
import time
import urllib.request
from pathlib import Path

from cluster import Cluster, wait_until

WINDOW_S = 60
SETTLE_S = 10


def start_hosts(cluster, count):
    """Copies of the cluster's one host. The launcher would give so many a longer heartbeat timeout."""
    first = cluster.processes("host")[0]
    hosts = {}
    for name in (f"g{index}" for index in range(count)):
        argv = [first["argv"][0], "host", "--id", name, "--dir", cluster.folder / "hosts" / name, "--threads", "1"]
        for flag in ("--secret-file", "--servers"):
            argv += [flag, first["argv"][first["argv"].index(flag) + 1]]
        hosts[name] = subprocess.Popen(argv, stderr=subprocess.DEVNULL)
    return hosts


def ask(cluster, server, route):
    headers = {"Authorization": f"Bearer {cluster.describe()['token']}"}
    with urllib.request.urlopen(urllib.request.Request(f"http://{server['address']}/v1/{route}", headers=headers)) as answer:
        return json.load(answer)


def present(cluster, leader):
    return {host["id"]: host for host in ask(cluster, leader, "hosts") if host["state"] != "down"}


def usage(pid, control_port=None):
    """Processor seconds, and the messages of all its sockets and of those on its control port."""
    sockets = subprocess.check_output(["ss", "-tinpHO"], text=True).splitlines()
    counts = [(line.split()[3], sum(map(int, re.findall(r"data_segs_\w+:(\d+)", line)))) for line in sockets if f"pid={pid}," in line]
    seconds = sum(int(path.read_text().split()[0]) for path in Path(f"/proc/{pid}/task").glob("*/schedstat")) / 1e9
    return seconds, sum(count for _, count in counts), sum(count for local, count in counts if local.endswith(f":{control_port}"))


def rates(leader, host_pid):
    port = int(leader["address"].rsplit(":")[1]) + 1
    # A reading may take seconds, so both ends of the window are timed at its start.
    since, before = time.time(), usage(leader["pid"], port) + usage(host_pid)
    time.sleep(WINDOW_S)
    seconds, after = time.time() - since, usage(leader["pid"], port) + usage(host_pid)
    names = ["leader_cores", "leader_messages_per_s", "leader_control_messages_per_s", "host_cores", "host_messages_per_s"]
    return {name: float(f"{(new - old) / seconds:.3g}") for name, old, new in zip(names, before, after)}


def seconds_to_notice(cluster, leader, hosts, victims):
    """Until all the victims are shown as down. Nobody else may be."""
    everyone = set(present(cluster, leader))
    for name in victims:
        hosts[name].send_signal(signal.SIGSTOP)
    seconds = wait_until(lambda: set(present(cluster, leader)) == everyone - set(victims))
    for name in victims:
        hosts[name].send_signal(signal.SIGCONT)
    wait_until(lambda: set(present(cluster, leader)) == everyone)
    time.sleep(3.1)
    return round(seconds, 2)


def seconds_to_follow(cluster, count):
    """From the leader's freezing until the other server leads, with every host."""
    [leader] = cluster.leaders()
    [other] = [server for server in cluster.processes("server") if server != leader]
    os.kill(leader["pid"], signal.SIGSTOP)
    seconds = wait_until(lambda: ask(cluster, other, "health")["role"] == "leading" and len(present(cluster, other)) == count)
    os.kill(leader["pid"], signal.SIGCONT)
    time.sleep(SETTLE_S)
    return round(seconds, 2)


def measure(cluster, hosts, count):
    [leader] = cluster.leaders()
    wait_until(lambda: len(present(cluster, leader)) == count, interval=1)
    time.sleep(SETTLE_S)

    names = sorted(hosts)
    found = {"hosts": count, **rates(leader, hosts[names[0]].pid)}
    for name, victims in [("host", names[:1]), ("16_hosts", names[:16])]:
        found[f"frozen_{name}_s"] = [seconds_to_notice(cluster, leader, hosts, victims) for _ in range(3)]
    found["frozen_leader_s"] = [seconds_to_follow(cluster, count) for _ in range(3)]
    return found


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder to work in")
    parser.add_argument("--hosts", type=int, default=256)
    arguments = parser.parse_args()
    with Cluster(arguments.folder.resolve(), "--hosts", 1, "--store", "etcd", "--no-restart") as cluster:
        hosts = start_hosts(cluster, arguments.hosts - 1)
        try:
            print(json.dumps(measure(cluster, hosts, arguments.hosts)))
        finally:
            for host in hosts.values():
                host.kill()


if __name__ == "__main__":
    main()
