"""Lets the simulator's nemesis attack real processes, in rounds. Each round is a fresh pool that suffers every fault once.

`trimtab-chaos attack` chooses the faults from the round's seed, runs the clients, and demands recovery in time. It asks this
program, one JSON line at a time, to do each thing to the machines. Afterwards `trimtab-chaos check` compares the
clients' history with the promises and with a run on one host.
"""

import argparse
import json
import os
import queue
import re
import select
import shutil
import signal
import statistics
import subprocess
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import ExitStack, suppress
from pathlib import Path

import ailments
import testbed
from client import environment
from oracle import write_clean_run
from prepare import install

JOB = Path(__file__).resolve().parent / "jobs/nemesis.toml"
# Hosts, racks and copies. The seeds take turns at them.
LAYOUTS = [(4, 1, 2), (6, 3, 2), (5, 5, 3)]
SERVERS, MEMBERS = 2, 3
CHORES_SECONDS = 0.005
STANDSTILL_SECONDS = 240
# How long a member whose disk was replaced may take to vote again.
REJOIN_SECONDS = 30
PHASE = re.compile(rb'phase="(\w+)"')


class Node(testbed.LocalMachine):
    """A machine with one process, whose log is read as it is written."""

    def __init__(self, folder, address, disk_mib, on_phase):
        super().__init__(folder, address, disk_mib)
        [self.role], self.on_phase, self.process = self.roles, on_phase, None
        self.has_voted = False
        self.slow_disk, self.disk_settings = folder.parent / "slow_disk.so", folder / "settings" / address
        self.disk_settings.mkdir(parents=True)
        self.may_read_log = threading.Event()
        self.may_read_log.set()

    def spawn(self, command, environment, log):
        environment |= {"TRIMTAB_LOG": "info,phase=debug", "NO_COLOR": "1"}
        if self.role == "host":
            environment |= {"LD_PRELOAD": str(self.slow_disk), "SLOW_DISK": str(self.disk_settings)}
        self.process = subprocess.Popen(
            command,
            env=environment,
            stdin=subprocess.DEVNULL,
            stdout=subprocess.DEVNULL,
            stderr=subprocess.PIPE,
            process_group=0,
        )
        threading.Thread(target=self.read_log, args=[self.process, log], daemon=True).start()
        return self.process

    def read_log(self, process, path):
        """Phase markers are left out, except the one that fires a trigger and those that a killed process still reached."""
        is_killed = False
        with process.stderr as lines, open(path, "ab", buffering=0) as log:
            for line in lines:
                self.may_read_log.wait()
                if not (phase := PHASE.search(line)):
                    self.has_voted |= b"caught up, and voting" in line and process is self.process
                    log.write(line)
                elif is_killed:
                    log.write(line.rstrip() + b" <- before the kill landed\n")
                elif fired := self.on_phase(self, phase[1].decode()):
                    is_killed = fired == (self, "Kill")
                    log.write(line.rstrip() + b" <- the trigger fires\n")

    def send(self, number):
        """To the whole group, since an etcd member is two processes."""
        if process := self.process:
            try:
                os.killpg(process.pid, number)
            except ProcessLookupError:
                pass


def thread_states(groups):
    for pid in map(int, filter(str.isdigit, os.listdir("/proc"))):
        with suppress(OSError):
            for thread in Path(f"/proc/{pid}/task").iterdir() if os.getpgid(pid) in groups else []:
                with suppress(OSError):
                    yield (thread / "stat").read_text().rpartition(") ")[2][:1]


def await_standstill(groups):
    """A signal takes effect a moment after it is sent, and a system call in progress still ends."""
    deadline = time.monotonic() + STANDSTILL_SECONDS
    while not {"R", "S", "D"}.isdisjoint(thread_states(groups)):
        if time.monotonic() > deadline:
            raise TimeoutError(f"the process groups {groups} do not stop")
        time.sleep(CHORES_SECONDS)


class Pool:
    """Carries out the nemesis's requests, each of which is a method here. It numbers the hosts first, then servers, then etcd members."""

    def __init__(self, folder, hosts, servers, members):
        self.nodes = [
            Node(folder, address, 256 if address in hosts else 1300, self.on_phase)
            for address in hosts + servers + members
        ]
        self.members = self.nodes[-len(members) :]
        self.dark, self.full, self.forgetful, self.crashes = set(), set(), set(), []
        self.trap, self.trap_lock, self.victims = None, threading.Lock(), queue.Queue()
        self.ailing = ExitStack()
        for node in reversed(self.nodes):
            node.do("start")

    def disrupt(self, nodes, disruption):
        """A cut of power is a kill behind a silenced link. Unsynced writes survive it; power.py has the real thing."""
        nodes = [self.nodes[node] for node in nodes]
        if disruption == "CutPower":
            for node in nodes:
                node.send(signal.SIGSTOP)
            testbed.cut([(node, other) for node in set(nodes) - self.dark for other in self.nodes])
            self.dark |= set(nodes)
        groups = {process.pid for node in nodes if (process := node.process)}
        for node in nodes:
            node.send(signal.SIGSTOP if disruption == "Freeze" else signal.SIGKILL)
        for node in nodes:
            if disruption != "Freeze" and (process := node.process):
                node.process = None
                process.wait()
        if disruption == "Freeze" or set(nodes) & set(self.members):
            await_standstill(groups)

    def await_voters(self, victim):
        """Waits for the other members whose disks were replaced. The round fails if they take too long."""
        deadline, others = time.monotonic() + REJOIN_SECONDS, self.forgetful - {self.nodes[victim]}
        while late := [member.address for member in others if not member.has_voted]:
            if time.monotonic() > deadline:
                self.crashes.append(f"the etcd members {late} did not vote within {REJOIN_SECONDS} s")
                return
            self.do_chores()
            time.sleep(CHORES_SECONDS)

    def revive(self, node):
        node = self.nodes[node]
        if node in self.dark:
            self.dark.remove(node)
            testbed.cut([(node, other) for other in self.nodes], -1)
        if node.process:
            node.send(signal.SIGCONT)
        else:
            node.do("start")

    def replaced_disks(self, nodes):
        """Runs `trimtab recover-etcd` as the documents say: if most members have lost their disks, and one disk still has data."""
        replaced = {self.nodes[node] for node in nodes}
        for member in replaced:
            member.has_voted = False
        self.forgetful = {member for member in self.forgetful | replaced if not member.has_voted}
        if 2 * len(self.forgetful) > len(self.members) and any(
            any(member.disk.glob("etcd/data/*")) for member in self.members
        ):
            member = self.nodes[nodes[0]]
            (member.disk / "etcd").mkdir(exist_ok=True)
            member.do("recover")

    def cut(self, pairs, times):
        testbed.cut([(self.nodes[sender], self.nodes[receiver]) for sender, receiver in pairs], times)

    def set_full(self, host, full):
        node = self.nodes[host]
        if full:
            self.full.add(node)
            node.do("fill")
        elif node in self.full:
            self.full.remove(node)
            node.do("unfill")

    def set_ailing(self, node, ailment, is_ailing):
        """The nemesis inflicts one fault at a time here."""
        self.ailing.close()
        if is_ailing and (context := ailments.begin(self.nodes[node], ailment)):
            self.ailing.enter_context(context)
            return True
        return False

    def await_trigger(self, limit_ms, **trap):
        self.trap = trap
        try:
            victim = self.victims.get(timeout=limit_ms / 1000)
        except queue.Empty:
            with self.trap_lock:
                self.trap = None
            victim = None if self.victims.empty() else self.victims.get()
        if victim:
            self.disrupt([index := self.nodes.index(victim)], trap["disruption"])
            return index

    def on_phase(self, node, phase):
        """Called by the thread that reads the marker, so that no time is lost."""
        with self.trap_lock:
            if not (trap := self.trap) or trap["phase"].lower() != phase:
                return None
            trap["skip"] -= 1
            if trap["skip"] >= 0:
                return None
            victim = node if trap["victim"] is None else self.nodes[trap["victim"]]
            # A machine that is to go dark is held still until its link is silenced.
            victim.send(signal.SIGKILL if trap["disruption"] == "Kill" else signal.SIGSTOP)
            self.trap = None
            self.victims.put(victim)
            return victim, trap["disruption"]

    def do_chores(self):
        """Does a supervisor's work, and keeps full disks full as their hosts collect garbage."""
        for node in self.nodes:
            if node.process and (ending := node.process.poll()) is not None:
                # `trimtab etcd` asks to be run again when etcd refuses its disk.
                if node not in self.members:
                    self.crashes.append(f"{node.role} {node.address} ended with {ending}")
                node.send(signal.SIGKILL)
                node.do("start")
        for node in self.full:
            node.fill(node.role)

    def serve(self, nemesis):
        """Answers requests until the nemesis ends, and returns its report."""
        while True:
            while not select.select([nemesis.stdout], [], [], CHORES_SECONDS)[0]:
                self.do_chores()
            request = json.loads(nemesis.stdout.readline())
            if "do" not in request:
                return request
            print(json.dumps(getattr(self, request.pop("do"))(**request)), file=nemesis.stdin, flush=True)


def settings(folder, seed):
    host_count, _, copies = LAYOUTS[seed % len(LAYOUTS)]
    return [f"--set=data.path={folder}/pool/data", f"--set=hosts={host_count}", f"--set=save.copies={copies}"]


def play(top, seed, only):
    """One round, inside its own namespaces. It leaves `history.jsonl` and `round.json` in its folder."""
    testbed.isolate()
    folder, (host_count, racks, copies) = top / f"round-{seed}", LAYOUTS[seed % len(LAYOUTS)]
    hosts, servers, members = (
        testbed.addresses(100, host_count),
        testbed.addresses(10, SERVERS),
        testbed.addresses(20, MEMBERS),
    )
    install(folder / "pool", top / "trimtab", servers, hosts, members, racks)
    subprocess.run([top / "trimtab-chaos", "data", folder / "pool/data"], check=True)
    pool = Pool(folder, hosts, servers, members)
    site = {
        "layout": {
            "host_count": host_count,
            "server_count": SERVERS,
            "store_count": MEMBERS,
            "racks": racks,
            "copies": copies,
        },
        "disks": [str(node.disk / node.role) for node in pool.nodes],
        "store_urls": [f"https://{member}:7410" for member in members],
        "store_tls": [str(folder / "pool" / name) for name in ("ca.pem", "pool.pem", "pool-key.pem")],
    }
    command = [
        top / "trimtab-chaos",
        "attack",
        JOB,
        *settings(folder, seed),
        f"--trimtab={top / 'trimtab'}",
        f"--history={folder / 'history.jsonl'}",
    ]
    command += [f"--seed={seed}", f"--only={only}", f"--site={json.dumps(site)}"]
    with open(folder / "nemesis.log", "w") as log:
        nemesis = subprocess.Popen(
            command,
            env=environment(folder / "pool"),
            stdin=subprocess.PIPE,
            stdout=subprocess.PIPE,
            stderr=log,
            text=True,
        )
    report = pool.serve(nemesis)
    report["failures"] += pool.crashes
    (folder / "round.json").write_text(json.dumps(report))


def print_recoveries(rounds):
    recoveries = {}
    for landed in (landed for report in rounds.values() for landed in report["landed"]):
        fault = (
            landed["fault"]
            if isinstance(landed["fault"], str)
            else "{}({})".format(*next(iter(landed["fault"].items())))
        )
        recoveries.setdefault(fault, []).append(landed["recovery_s"])
    print(f"{'fault':24}{'landed':>7}   seconds until two more steps were saved: median, worst")
    for fault, times in sorted(recoveries.items()):
        seconds = [time for time in times if time is not None]
        print(
            f"{fault:24}{len(times):7}"
            + (f"{statistics.median_low(seconds):8.1f}{max(seconds):7.1f}" if seconds else "")
        )
    print(f"{'all':24}{sum(map(len, recoveries.values())):7}")


def campaign(top, program, seeds, only, parallel):
    """Plays and judges the rounds, and says whether all passed."""
    top.mkdir(parents=True)
    for name in ("trimtab", "trimtab-chaos"):
        shutil.copy(program if name == "trimtab" else program.with_name(name), top / name)
    ailments.build_slow_disk(top)

    def run(seed):
        if subprocess.run([sys.executable, __file__, top, f"--round={seed}", f"--only={only}"]).returncode:
            sys.exit(f"round {seed} could not be played; see {top}/round-{seed}/nemesis.log")
        return json.loads((top / f"round-{seed}/round.json").read_text())

    with ThreadPoolExecutor(parallel) as workers:
        rounds = dict(zip(seeds, workers.map(run, seeds)))
    last_step = max(report["last_step"] for report in rounds.values())
    clean = write_clean_run(top / "trimtab", JOB, settings(top / f"round-{seeds[0]}", 0), top, last_step)
    for seed, report in rounds.items():
        folder = top / f"round-{seed}"
        check = [
            top / "trimtab-chaos",
            "check",
            JOB,
            *settings(folder, seed),
            f"--last-step={report['last_step']}",
            f"--history={folder / 'history.jsonl'}",
        ]
        verdict = subprocess.run(
            check + [f"--clean={clean}"] * bool(report["last_step"]), capture_output=True, text=True
        )
        report["failures"] += [verdict.stdout + verdict.stderr] * bool(verdict.returncode)
        for failure in report["failures"]:
            print(f"round {seed}: {failure}")
    print_recoveries(rounds)
    failed = sum(bool(report["failures"]) for report in rounds.values())
    print(
        f"{len(rounds)} rounds, {failed} failed; {sum(report['last_step'] for report in rounds.values())} steps compared with one host's"
    )
    return not failed


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("folder", type=Path, help="a new folder for logs and histories")
    parser.add_argument(
        "--program", type=Path, default="target/release/trimtab", help="trimtab-chaos must be beside it"
    )
    parser.add_argument("--seed", type=int, default=0, help="the first round's")
    parser.add_argument("--rounds", type=int, default=1)
    parser.add_argument("--parallel", type=int, default=1)
    parser.add_argument(
        "--only", default="", help="only faults whose names contain one of these, as in Kill,Disk"
    )
    parser.add_argument("--round", type=int, help=argparse.SUPPRESS)
    options = parser.parse_args()
    if options.round is not None:
        play(options.folder, options.round, options.only)
    else:
        seeds = range(options.seed, options.seed + options.rounds)
        sys.exit(
            not campaign(options.folder.resolve(), options.program, seeds, options.only, options.parallel)
        )
