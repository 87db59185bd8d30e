#!/usr/bin/env python3
"""What dead links cost a job with short steps, on real host processes that each have a network namespace. Needs root.

First eight hosts are cut off, and return unable to reach two of the others. Then one link dies in mid-job.
A cut is a routing rule that drops packets, so that the sender hears nothing. Exits with 1 if a limit is passed.
"""

import argparse
import json
import os
import secrets
import statistics
import subprocess
import sys
import time
from pathlib import Path

from cluster import JOB, TRIMTAB, prepare_data, trimtab

RETURN_SECONDS_MAX = 5
DEATH_SECONDS_MAX = 15
# Longer than a step, and shorter than the hosts take to give a link up.
STILL_SECONDS = 4


def ip(commands, *options):
    subprocess.run(["ip", *options, "-batch", "-"], input="\n".join(commands), text=True, check=True)


def address(node):
    return f"10.{77 + node // 256}.{node % 256}.2"


def wire(nodes):
    """Routes between the nodes. On a bridge, every pair would need a place in the kernel's one table of neighbours."""
    subprocess.run(["mount", "-t", "tmpfs", "run", "/run"], check=True)
    for setting, value in [("ip_forward", "1"), ("conf/all/rp_filter", "0"), ("conf/default/rp_filter", "0")]:
        Path("/proc/sys/net/ipv4", setting).write_text(value)
    for node in nodes:
        gateway = address(node)[:-1] + "1"
        ip([f"netns add n{node}", f"link add name v{node} type veth peer name eth0 netns n{node}"])
        ip([f"address add {gateway}/24 dev v{node}", f"link set dev v{node} up"])
        inside = [f"address add {address(node)}/24 dev eth0", "link set dev eth0 up", "link set dev lo up"]
        ip([*inside, f"route add default via {gateway}"], "-n", f"n{node}")


def links_between(side, others):
    pairs = [(address(one), address(other)) for one in side for other in others]
    return [f"priority 2 from {one} to {other}" for pair in pairs for one, other in (pair, pair[::-1])]


def drop(verb, selectors):
    """Without priorities of their own, deleting the rule for a whole host would delete one for a link of it."""
    ip(f"rule {verb} {selector} blackhole" for selector in selectors)


class Pool:
    """One server, on the node after the last host, and one job that wants every host."""

    def __init__(self, folder, hosts):
        self.folder, self.server = folder, hosts
        wire(range(hosts + 1))
        for name in ("secret", "token"):
            (folder / name).write_text(secrets.token_hex(32))
        data, control = prepare_data(folder / "data"), f"{address(hosts)}:7401"
        flags = ["--token-file", folder / "token", "--data-root", data, "--expect-hosts", hosts]
        self.start(hosts, "s0", "server", "--listen", control, *flags)
        for host in range(hosts):
            self.start(host, f"h{host}", "host", "--servers", control, "--threads", 1, "--rack", host % 2, "--nice", 5)
        job = JOB.format(steps=1_000_000, seed=1, tokens=hosts * 64, experts=hosts, data=data)
        (folder / "job.toml").write_text(f"hosts = {hosts}\n{job}")
        self.job = self.ask("submit", folder / "job.toml", "--no-wait")[0]["id"]

    def start(self, node, name, *arguments):
        common = ["--id", name, "--dir", self.folder / name, "--secret-file", self.folder / "secret"]
        with open(self.folder / f"{name}.log", "w") as log:
            command = ["nsenter", f"--net=/run/netns/n{node}", TRIMTAB, *arguments, *common]
            subprocess.Popen(list(map(str, command)), stdout=log, stderr=log)

    def ask(self, *arguments):
        env = {"TRIMTAB_URL": "http://127.0.0.1:7400", "TRIMTAB_TOKEN": (self.folder / "token").read_text()}
        return trimtab(*arguments, env=env, enter=["nsenter", f"--net=/run/netns/n{self.server}"])

    def steps(self):
        return self.ask("steps", self.job)

    def await_steps_on(self, hosts):
        began = time.time()
        while sum(step["saved_at"] > began and len(hosts_of(step)) == hosts for step in self.steps()) < 5:
            assert time.time() < began + 600, f"no steps are saved on {hosts} hosts"
            time.sleep(2)

    def stands_still_within(self, seconds):
        time.sleep(seconds)
        return time.time() - self.steps()[-1]["saved_at"] > 0.75 * seconds

    def watch(self, name, seconds):
        """Prints and returns the waits for a saved step over the next `seconds`, counting one that has not ended."""
        began = time.time()
        time.sleep(seconds)
        ended, steps = time.time(), self.steps()
        saves = [step["saved_at"] for step in steps if step["saved_at"] < ended] + [ended]
        gaps = [after - before for before, after in zip(saves, saves[1:]) if after > began]
        figures = {
            "fault": name,
            "steps": len(gaps) - 1,
            "median_s": round(statistics.median(gaps), 2),
            "longest_s": [round(gap, 2) for gap in sorted(gaps, reverse=True)[:4]],
            "left_out": [host for host in range(self.server) if f"h{host}" not in hosts_of(steps[-1])],
        }
        print(json.dumps(figures), flush=True)
        return sorted(gaps, reverse=True)


def hosts_of(step):
    return step["layers"][0]["host_load"]


def measure(pool, hosts, seconds):
    pool.await_steps_on(hosts)
    pool.watch("none", 10)

    # They are in one rack, so every file keeps a copy in the other.
    away = range(0, 16, 2)
    partition = [f"priority 1 {way} {address(host)}" for host in away for way in ("from", "to")]
    drop("add", partition)
    pool.await_steps_on(hosts - len(away))
    dead_links = links_between(away, [hosts - 2, hosts - 1])
    drop("add", dead_links)
    drop("del", partition)
    returned = pool.watch("eight hosts return, and cannot reach two others", seconds)
    drop("del", dead_links)
    pool.await_steps_on(hosts)

    # A job does not use every pair, so links of one host are cut in turn until the job meets one.
    for peer in range(2, hosts):
        link = links_between([1], [peer])
        drop("add", link)
        if pool.stands_still_within(STILL_SECONDS):
            break
        drop("del", link)
    died = pool.watch(f"the link between h1 and h{peer} dies", seconds)
    return returned[0] <= RETURN_SECONDS_MAX and died[0] <= DEATH_SECONDS_MAX and died[1] <= RETURN_SECONDS_MAX


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder, for the logs and the hosts' disks")
    parser.add_argument("--hosts", type=int, default=72)
    parser.add_argument("--seconds", type=int, default=180, help="how long each fault lasts")
    options = parser.parse_args()
    if os.getpid() != 1:
        os.execvp("unshare", ["unshare", "--net", "--pid", "--mount-proc", "--kill-child", sys.executable, *sys.argv])
    options.folder.mkdir()
    sys.exit(not measure(Pool(options.folder.resolve(), options.hosts), options.hosts, options.seconds))
