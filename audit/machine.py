"""One machine of the pool: starts its processes, harms them and their disks, and takes a census of its disk.

It signals only process groups that it started, and touches only files under its own `disk`.
Everything that it does is noted in the record.
"""

import argparse
import itertools
import json
import os
import shutil
import signal
import ssl
import subprocess
import time
import urllib.request
from contextlib import suppress
from pathlib import Path

from common import THREADS, Log
from disks import HARMS, inventory


def descendants(pid):
    """Parents come before their children."""
    found = []
    for listing in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, listing.read_text().split()):
                found += [child, *descendants(child)]
    return found


class Machine:
    def __init__(self, pool, address, disk, record, enter=()):
        """`enter` is a command that runs its arguments on this machine."""
        self.pool, self.address, self.disk, self.record, self.enter = pool, address, disk, record, enter
        layout = json.loads((pool / "pool.json").read_text())
        self.servers, self.members, self.hosts, racks = (
            layout[key] for key in ("servers", "members", "hosts", "racks")
        )
        self.everyone = sorted({*self.servers, *self.members, *self.hosts})
        self.roles = [
            role
            for role, machines in (("etcd", self.members), ("server", self.servers), ("host", self.hosts))
            if address in machines
        ]
        self.log = Log(record, address)
        if address in self.hosts:
            index = self.hosts.index(address)
            self.name, self.rack = f"h{index}", racks and f"r{index % racks}"
            self.threads = THREADS[index % len(THREADS)]

    def do(self, action, *roles):
        """The role `leader` means the server, if it leads. No role means all of them."""
        if roles == ("leader",):
            roles = ["server"] if self.leads() else []
        elif not roles:
            roles = self.roles
        for role in roles:
            self.log.note("action", machine=self.address, action=action, role=role)
            getattr(self, action)(role)

    def leads(self):
        trust = ssl.create_default_context(cafile=self.pool / "ca.pem")
        with suppress(OSError):
            return (
                b"leading"
                in urllib.request.urlopen(
                    f"https://{self.address}:7400/v1/health", timeout=1, context=trust
                ).read()
            )

    def flags(self, role):
        def every(machines, pattern):
            return ",".join(pattern.format(address, index=index) for index, address in enumerate(machines))

        if role == "host":
            ports = {
                "servers": every(self.servers, "{}:7401"),
                "listen": "0.0.0.0:7402",
                "advertise": f"{self.address}:7402",
            }
            return {"id": self.name, **ports, "threads": self.threads, "rack": self.rack}
        index, pool = (self.members if role == "etcd" else self.servers).index(self.address), self.pool
        certificate, key, authority = pool / "pool.pem", pool / "pool-key.pem", pool / "ca.pem"
        store = {"etcd-ca": authority, "etcd-certificate": certificate, "etcd-key": key}
        if role == "etcd":
            return {"id": f"e{index}", "members": every(self.members, "e{index}={}:7410"), **store}
        return {
            "id": f"s{index}",
            "listen": "0.0.0.0:7401",
            "api": "0.0.0.0:7400",
            "advertise-api": f"{self.address}:7400",
            "store": every(self.members, "https://{}:7410"),
            "expect-hosts": len(self.hosts),
            "data-root": pool / "data",
            "token-file": pool / "token",
            "tls-certificate": certificate,
            "tls-key": key,
            "tls-ca": authority,
            **store,
        }

    def pid(self, role):
        with suppress(OSError, ValueError):
            pid = int((self.record / f"{self.address}.{role}.pid").read_text())
            return pid if f"--dir={self.disk / role}\0" in Path(f"/proc/{pid}/cmdline").read_text() else None

    def signal(self, role, number):
        if pid := self.pid(role):
            os.killpg(pid, number)

    def start(self, role):
        if self.pid(role):
            return
        flags = {"dir": self.disk / role, "secret-file": self.pool / "secret", **self.flags(role)}
        command = [
            *self.enter,
            self.pool / "trimtab",
            role,
            *(f"--{name}={value}" for name, value in flags.items() if value),
        ]
        environment = {**os.environ, "PATH": f"{self.pool}:{os.environ['PATH']}"}
        process = self.spawn(command, environment, self.record / f"{self.address}.{role}.log")
        (self.record / f"{self.address}.{role}.pid").write_text(str(process.pid))

    def spawn(self, command, environment, log):
        with open(log, "ab") as output:
            return subprocess.Popen(
                command,
                env=environment,
                stdin=subprocess.DEVNULL,
                stdout=output,
                stderr=output,
                process_group=0,
            )

    def kill(self, role):
        self.signal(role, signal.SIGKILL)
        while self.pid(role):
            time.sleep(0.01)

    def kill_worker(self, role, index=-1):
        """Kills the last of the processes that run a job's own model, and notes whether there was one."""
        workers = descendants(self.pid(role))[1:]
        self.log.note("worker-killed", machine=self.address, among=len(workers))
        if workers:
            with suppress(ProcessLookupError):
                os.kill(workers[index], signal.SIGKILL)

    def kill_sandbox(self, role):
        self.kill_worker(role, 0)

    def kill_job_process(self, role, is_fatal=True):
        children = descendants(self.pid(role))
        self.log.note("job-process-signalled", machine=self.address, among=len(children))
        with suppress(ProcessLookupError, IndexError):
            os.kill(children[0], signal.SIGKILL if is_fatal else signal.SIGSTOP)

    def freeze_job_process(self, role):
        self.kill_job_process(role, is_fatal=False)

    def freeze(self, role):
        self.signal(role, signal.SIGSTOP)

    def thaw(self, role):
        self.signal(role, signal.SIGCONT)

    def wipe(self, role):
        self.kill(role)
        shutil.rmtree(self.disk / role)

    def snapshot(self, role):
        self.freeze(role)
        shutil.copytree(self.disk / role, self.disk / f"{role}.old")
        self.thaw(role)

    def roll_back(self, role):
        self.wipe(role)
        (self.disk / f"{role}.old").rename(self.disk / role)

    def copy_back(self, role):
        """As an operator who restores the folder from a backup of this very moment, and does not sync."""
        self.kill(role)
        (self.disk / role).rename(backup := self.disk / f"{role}.backup")
        shutil.copytree(backup, self.disk / role)
        shutil.rmtree(backup)

    def recover(self, role):
        """The operator's part when most of etcd's disks are lost. It does not wait, so the timetable keeps its seconds."""
        subprocess.run(
            [self.pool / "trimtab", "recover-etcd", f"--dir={self.disk / role}", "--no-wait"],
            check=True,
            capture_output=True,
        )

    def corrupt(self, role):
        """Flips a bit in the middle of every file."""
        for path in (self.disk / role).iterdir():
            with suppress(OSError, IndexError), path.open("r+b") as file:
                middle = path.stat().st_size // 2
                os.pwrite(file.fileno(), bytes([os.pread(file.fileno(), 1, middle)[0] ^ 1]), middle)

    def spoil_log(self, role):
        """Of the gradient log's files, a third each are removed, torn and flipped."""
        for path, harm in zip(sorted((self.disk / role).glob("*.gradients")), itertools.cycle(HARMS)):
            with suppress(FileNotFoundError):
                harm(path)

    def fill(self, _role):
        with open(self.disk / "filler", "ab", buffering=0) as filler, suppress(OSError):
            os.posix_fallocate(filler.fileno(), 0, max(1, shutil.disk_usage(self.disk).free - 2**24))
            while True:
                filler.write(bytes(2**16))

    def unfill(self, _role):
        (self.disk / "filler").unlink()

    def census(self, role):
        """Only while every host is frozen or dead, or no job runs."""
        self.log.note("disk", machine=self.address, **inventory(self.disk / role))


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    for name in ("pool", "disk", "record"):
        parser.add_argument(f"--{name}", type=Path, required=True)
    parser.add_argument("--address", required=True)
    parser.add_argument("actions", nargs="+", metavar="ACTION[:ROLE]")
    options = parser.parse_args()
    machine = Machine(options.pool, options.address, options.disk, options.record)
    for action in options.actions:
        machine.do(*action.split(":"))
