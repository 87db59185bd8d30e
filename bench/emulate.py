#!/usr/bin/env python3
"""Times tide-H in slow motion, on hosts that behave like separate small machines. Needs root, ip, tc and cgroups v1.

    bench/emulate.py --hosts 128 --steps 8 --set parallelism.expert_parallel_size=128

On plain loopback a host that waits gives its core to another, and bytes are free, so neither stalls nor traffic show.
Here each host has an address, a capped link and a capped share of a core, and is frozen at random. With four hosts to
a core, everything is four times slower; options and results are in the time of a whole core. Links have no delay and
no cost for each packet. This ranks designs; it does not predict what real machines will take.
"""

import argparse
import heapq
import json
import os
import random
import secrets
import signal
import statistics
import subprocess
import threading
import time
from contextlib import ExitStack
from pathlib import Path

import workspace
from contenders import Job

CPU_GROUPS = Path("/sys/fs/cgroup/cpu")
CPU_PERIOD_US = 8000
ROUTER_ADDRESS = "10.200.255.254"
NAME = f"trimtab{os.getpid()}"


def arguments():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawDescriptionHelpFormatter)
    add = parser.add_argument
    add("--hosts", type=int, default=128, help="the H of tide-H; at most 250")
    add("--steps", type=int, default=8)
    add("--set", action="append", default=[], metavar="KEY=VALUE", help="as for `trimtab submit`")
    add("--link-mb-s", type=float, default=150, help="what a host can send")
    add("--stall-ms", type=float, default=30, help="the mean length of a stall")
    add("--stalls-per-s", type=float, default=1, help="for each host")
    add("--slow-hosts", type=int, default=0, help="how many hosts run at half speed")
    add("--program", type=Path, metavar="TRIMTAB", help="time this build, in place of the checkout's")
    add("--data", type=Path, help="a prepared data set with tide's sources, in place of data/reference")
    return parser.parse_args()


def shell(line):
    subprocess.run(line.split(), check=True)


def add_namespace(stack, name):
    shell(f"ip netns add {name}")
    stack.callback(shell, f"ip netns del {name}")
    shell(f"ip -n {name} link set lo up")


def add_machine(stack, number, cores, link_mb_s):
    """Returns its address, and the words that run a command on it."""
    name, address, group = f"{NAME}-{number}", f"10.200.{number}.2", CPU_GROUPS / f"{NAME}-{number}"
    add_namespace(stack, name)
    shell(f"ip -n {NAME} link add name to{number} mtu 60000 up type veth peer name link mtu 60000 netns {name}")
    shell(f"ip -n {NAME} address add 10.200.{number}.1/24 dev to{number}")
    for setting in (f"address add {address}/24 dev link", "link set dev link up", f"route add default via 10.200.{number}.1"):
        shell(f"ip -n {name} {setting}")
    shell(f"tc -n {name} qdisc add dev link root tbf rate {int(link_mb_s * 1e6)}bps burst 256k limit 64m")
    group.mkdir()
    stack.callback(group.rmdir)
    (group / "cpu.cfs_period_us").write_text(str(CPU_PERIOD_US))
    (group / "cpu.cfs_quota_us").write_text(str(int(CPU_PERIOD_US * cores)))
    return address, ["sh", "-c", f'echo $$ > {group}/cgroup.procs && exec "$@"', "sh", "ip", "netns", "exec", name]


def launch(stack, *command, **options):
    process = subprocess.Popen([str(word) for word in command], stderr=subprocess.DEVNULL, process_group=0, **options)
    stack.callback(process.wait)
    stack.callback(process.kill)
    return process


def stall_at_random(hosts, mean_gap_s, mean_stall_s, done):
    now = time.monotonic
    events = sorted((now() + random.expovariate(1 / mean_gap_s), index, signal.SIGSTOP) for index in range(len(hosts)))
    while not done.wait(events[0][0] - now()):
        _, index, sent = heapq.heappop(events)
        os.killpg(hosts[index].pid, sent)
        mean_s, following = (mean_stall_s, signal.SIGCONT) if sent == signal.SIGSTOP else (mean_gap_s, signal.SIGSTOP)
        heapq.heappush(events, (now() + random.expovariate(1 / mean_s), index, following))


def start_pool(stack, options, program, data, slowness):
    """Returns the hosts' processes. The server and its clients run in the router's namespace."""
    folder = Path(stack.enter_context(workspace.scratch()))
    for key in ("secret", "token"):
        (folder / key).write_text(secrets.token_hex(32))
        os.environ[f"TRIMTAB_{key.upper()}_FILE"] = str(folder / key)
    os.environ.update(TRIMTAB_URL="http://127.0.0.1:7400", TRIMTAB_TOKEN=(folder / "token").read_text())
    add_namespace(stack, NAME)
    shell(f"ip -n {NAME} address add {ROUTER_ADDRESS}/32 dev lo")
    shell(f"ip netns exec {NAME} sysctl -q net.ipv4.ip_forward=1")
    server = ["server", "--id", "s", "--dir", folder / "s", "--listen", "0.0.0.0:7401", "--api", "127.0.0.1:7400"]
    launch(stack, "ip", "netns", "exec", NAME, program, *server, "--data-root", data)
    hosts = []
    for number in range(options.hosts):
        cores = (0.5 if number < options.slow_hosts else 1) / slowness
        address, on_machine = add_machine(stack, number, cores, options.link_mb_s / slowness)
        host = ["host", "--id", f"h{number:03}", "--dir", folder / str(number), "--threads", 1, "--rack", number]
        host += ["--servers", f"{ROUTER_ADDRESS}:7401", "--listen", f"{address}:7402", "--heartbeat-timeout", int(4 * slowness)]
        hosts.append(launch(stack, *on_machine, program, *host))
    return hosts


def main():
    options = arguments()
    program = (options.program or workspace.trimtab()).resolve()
    data = (options.data or workspace.reference_data(program)).resolve()
    slowness = max(1, options.hosts / len(os.sched_getaffinity(0)))
    job = Job.tide(options.hosts, data, f"steps={options.steps}", f"min_hosts={options.hosts}", *options.set)
    with ExitStack() as stack:
        hosts, done = start_pool(stack, options, program, data, slowness), threading.Event()
        stack.callback(done.set)
        if options.stalls_per_s:
            timing = slowness / options.stalls_per_s, slowness * options.stall_ms / 1e3
            threading.Thread(target=stall_at_random, args=(hosts, *timing, done)).start()
        submit = ["ip", "netns", "exec", NAME, program, "submit", job.file, "--json", "--hosts", str(options.hosts)]
        output = subprocess.check_output(submit + [word for it in job.overrides for word in ("--set", it)], text=True)
    # The last step includes an evaluation.
    records = [record for record in map(json.loads, output.splitlines()) if "layers" in record][Job.untimed_steps - 1 : -1]
    gaps = [(after["saved_at"] - before["saved_at"]) / slowness for before, after in zip(records, records[1:])]
    setting = {key: getattr(options, key) for key in ("hosts", "set", "link_mb_s", "stall_ms", "stalls_per_s", "slow_hosts")}
    figures = {
        "step_s": round(statistics.median(gaps), 3),
        "steps_s": [round(gap, 2) for gap in gaps],
        "waiting_s": round(statistics.median(record["seconds"]["waiting"] for record in records) / slowness, 3),
        "sent_mb": round(records[-1]["bytes_sent"] / options.hosts / 1e6),
        "digest": records[-1]["digest"][:12],
    }
    print(json.dumps({**setting, "slowness": slowness, **figures}))


if __name__ == "__main__":
    main()
