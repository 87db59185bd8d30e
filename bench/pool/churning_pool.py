"""A pool of real processes on this machine, whose hosts can be destroyed with their disks and replaced.

Each process leads its own group, and is signalled only before it is waited for, so its id is still ours.
"""

import contextlib
import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from dataclasses import dataclass
from pathlib import Path
from typing import Any

from cluster import TRIMTAB, trimtab

JOB_NAME = "churn"
PORTS = 7
POLL_SECONDS = 0.1
FILES_OF_STEPS = (".shard", ".gradients", ".manifest", ".records", ".ledgers")


@dataclass(frozen=True)
class Layout:
    data: Path
    parent: Path | None
    hosts: int
    stable: int
    spot: bool
    zones: bool
    servers: int
    memory_mib: int
    copies: int
    steward: bool = False
    notice_seconds: float = 25


@dataclass
class Loss:
    """The end of some hosts and their disks."""

    at: float
    files: set[str]
    """The files of saved steps that they held, and that still lack a copy."""
    whole_after_seconds: float | None = None


def free_ports() -> int:
    """The first of several free ports in a row, below those that the kernel hands out."""
    while True:
        first = random.SystemRandom().randrange(20000, 30000)
        with contextlib.suppress(OSError):
            for port in range(first, first + PORTS):
                socket.create_server(("127.0.0.1", port)).close()
            return first


def step_of(file: str) -> int:
    return int(file.split(".")[-5].partition("_")[0])


class Pool:
    def __init__(self, layout: Layout) -> None:
        self.layout, self.port = layout, free_ports()
        self.dir = Path(tempfile.mkdtemp(prefix="churn-", dir=layout.parent))
        self.processes: dict[str, subprocess.Popen[bytes]] = {}
        self.sessions: set[int] = set()
        self.ticks: dict[tuple[str, str], int] = {}
        self.joined = 0
        self.without_notice: list[str] = []
        self.gone: list[str] = []
        self.losses: list[Loss] = []
        for name in ("secret", "token"):
            (self.dir / name).touch(0o600)
            (self.dir / name).write_text(secrets.token_hex(32))
        self.env = {
            **os.environ,
            "TRIMTAB_SECRET_FILE": str(self.dir / "secret"),
            "TRIMTAB_TOKEN": (self.dir / "token").read_text(),
            "TRIMTAB_URL": ",".join(f"http://{self.address(n)}" for n in range(layout.servers)),
        }

    def close(self) -> None:
        self.end(*self.processes)
        shutil.rmtree(self.dir, ignore_errors=True)

    def address(self, offset: int) -> str:
        return f"127.0.0.1:{self.port + offset}"

    def up(self, spares: int) -> None:
        layout = self.layout
        if layout.servers > 1:
            self.start("etcd", "e0", f"--members=e0={self.address(4)}")
        for n in range(layout.servers):
            self.start_server(n)
        for _ in range(layout.hosts + spares):
            self.join()
        for n in range(layout.stable):
            flags = [] if layout.steward and n == 0 else ["--storage-only"]
            self.start_host(f"k{n}", f"k{n}" if layout.spot else "stable", *flags)
        self.wait(time.time() + 60, lambda: len(self.ask("hosts")) == self.joined + layout.stable)

    def start(self, role: str, name: str, *flags: str) -> None:
        command = [TRIMTAB, role, f"--id={name}", f"--dir={self.dir / name}", *flags]
        with open(self.dir / f"{name}.log", "a") as log:
            process = subprocess.Popen(command, env=self.env, stdout=log, stderr=log, **self.detachment())
        self.processes[name] = process
        self.sessions.add(process.pid)

    def detachment(self) -> dict[str, Any]:
        return {"start_new_session": True}

    def start_server(self, n: int) -> None:
        layout = self.layout
        self.start(
            "server",
            f"s{n}",
            f"--api={self.address(n)}",
            f"--listen={self.address(2 + n)}",
            f"--token-file={self.dir / 'token'}",
            f"--expect-hosts={layout.stable if layout.spot else layout.hosts}",
            f"--data-root={layout.data}",
            f"--store=http://{self.address(4)}" if layout.servers > 1 else "--store=embedded",
        )

    def start_host(self, name: str, rack: str, *flags: str) -> None:
        servers = ",".join(self.address(2 + n) for n in range(self.layout.servers))
        limits = ["--threads=1", "--nice=5", f"--memory-mib={self.layout.memory_mib}"]
        limits.append(f"--notice={min(25, int(self.layout.notice_seconds))}")
        self.start("host", name, f"--servers={servers}", "--no-python", f"--rack={rack}", *limits, *flags)

    def join(self) -> None:
        """Starts an empty host with a new name."""
        layout, name = self.layout, f"h{self.joined}"
        rack = f"z{self.joined % 4}" if layout.zones else name
        if layout.spot:
            self.start_host(name, rack, "--spot")
        else:
            self.start_host(name, "spot" if layout.stable else rack)
        self.without_notice.append(name)
        self.joined += 1

    def end(self, *names: str) -> set[str]:
        """Kills processes and removes their folders. Returns the files of steps that were there."""
        self.cpu_seconds()
        files = set()
        for name in names:
            os.killpg(self.processes[name].pid, signal.SIGKILL)
        for name in names:
            self.processes.pop(name).wait()
            files.update(self.files(name))
            shutil.rmtree(self.dir / name, ignore_errors=True)
        return files

    def destroy(self, *hosts: str) -> None:
        at, files = time.time(), self.end(*hosts)
        manifests = (file for file in [*self.count_copies(), *files] if file.endswith(".manifest"))
        saved_step = max(map(step_of, manifests), default=0)
        self.losses.append(Loss(at, {file for file in files if step_of(file) <= saved_step}))
        self.gone += hosts

    def files(self, host: str) -> list[str]:
        walk = os.walk(self.dir / host)
        return [file for _, _, files in walk for file in files if file.endswith(FILES_OF_STEPS)]

    def count_copies(self) -> Counter[str]:
        return Counter(file for name in self.processes for file in self.files(name))

    def follow_repair(self) -> bool:
        """Says whether the disks have made up for every loss.

        A file without any copy has been superseded, unless the job is lost, which the pool itself says.
        """
        unrepaired = [loss for loss in self.losses if loss.whole_after_seconds is None]
        copies = self.count_copies() if unrepaired else Counter()
        for loss in unrepaired:
            loss.files = {file for file in loss.files if 0 < copies[file] < self.layout.copies}
            if not loss.files:
                loss.whole_after_seconds = time.time() - loss.at
        return not any(loss.files for loss in unrepaired)

    def restart_leader(self) -> None:
        """Kills the server to which most hosts are connected, and starts it again."""
        sockets = [line.split() for line in Path("/proc/net/tcp").read_text().splitlines()]
        ports = Counter(int(it[1].rpartition(":")[2], 16) for it in sockets if it[3] == "01")
        leader = max(range(self.layout.servers), key=lambda n: ports[self.port + 2 + n])
        self.end(f"s{leader}")
        self.start_server(leader)

    def ask(self, *words: str) -> list[Any]:
        """What a command prints, or nothing if the pool cannot answer now."""
        try:
            return trimtab(*words, env=self.env, enter=("timeout", "30"))
        except RuntimeError:
            return []

    def steps(self, after: float = 0) -> list[Any]:
        fields = "step,saved_at,digest,seconds,host_speed,recomputed_microbatches,busiest_host"
        steps = self.ask("steps", JOB_NAME, "--fields", fields)
        return [step for step in steps if step["saved_at"] > after]

    def cpu_seconds(self) -> float:
        """Of the pool's processes and their children, with those that have ended since an earlier call."""
        for pid in filter(str.isdigit, os.listdir("/proc")):
            with contextlib.suppress(OSError, IndexError):
                stat = Path(f"/proc/{pid}/stat").read_text().rpartition(")")[2].split()
                if self.sessions.intersection(map(int, stat[1:4])):
                    self.ticks[pid, stat[19]] = int(stat[11]) + int(stat[12])
        return sum(self.ticks.values()) / os.sysconf("SC_CLK_TCK")

    def wait(self, until: float, condition: Callable[[], object] = lambda: False) -> bool:
        """Says whether `condition` came true in time. It is tried twice a second."""
        while not condition():
            for _ in range(5):
                if time.time() >= until:
                    return False
                time.sleep(max(0, min(POLL_SECONDS, until - time.time())))
                self.follow_repair()
            self.cpu_seconds()
        return True
