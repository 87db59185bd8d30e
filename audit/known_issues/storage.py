"""Cases about the hosts' files, saving, repair and the archive, each in local clusters of its own."""

import collections
import contextlib
import json
import os
import random
import shutil
import signal
import subprocess
import tempfile
import time
from pathlib import Path

from known_issues.support import PROGRAM, need, until

SMALL = """steps = 20
tokens_per_step = 512
[model]
layers = 1
hidden = 16
heads = 1
seq_len = 32
experts = 8
expert_width = 16
[eval]
every = 0
tokens = 256
"""


Ended = collections.namedtuple("Ended", "status lines error")


def call(*arguments, timeout=120):
    """The status is None if the command was still waiting."""
    try:
        done = subprocess.run(
            [PROGRAM, *map(str, arguments), "--json"], capture_output=True, text=True, timeout=timeout
        )
    except subprocess.TimeoutExpired as late:
        return Ended(None, [], (late.stderr or b"").decode()[-400:])
    return Ended(
        done.returncode, [json.loads(line) for line in done.stdout.splitlines()], done.stderr.strip()[-400:]
    )


class Place:
    """A temporary folder with data and a job file. It stops all that was started in it."""

    def __init__(self):
        self.path, self.pools, self.children, self.mounts = (
            Path(tempfile.mkdtemp(prefix="trimtab-storage-")),
            [],
            [],
            [],
        )
        chance = random.Random(1)
        words = ["".join(chance.choices("etaoinshr", k=chance.randint(2, 7))) for _ in range(300)]
        (self.path / "text").mkdir()
        for number in range(40):
            (self.path / "text" / f"{number}.txt").write_text(" ".join(chance.choices(words, k=3000)))
        self.data, self.job = self.path / "data", self.path / "job.toml"
        made = call("data", "prepare", self.data, "--source", f"text={self.path}/text", "--vocab", 256)
        need(made.status == 0, f"data prepare: {made.error}")
        self.job.write_text(f'{SMALL}[data]\npath = "{self.data}"\n')

    def close(self):
        for child in self.children:
            child.kill()
            child.wait()
        for pool in self.pools:
            pool.down()
        for mount in self.mounts:
            subprocess.run(["umount", "-l", mount])
        shutil.rmtree(self.path, ignore_errors=True)


class Pool:
    def __init__(self, place, name, hosts, *flags):
        self.place, self.dir, self.flags = place, place.path / name, flags
        place.pools.append(self)
        self.up(hosts)

    def up(self, hosts):
        flags = ["--threads=1", "--no-restart", f"--data-root={self.place.data}", *self.flags]
        ended = self("cluster", "up", f"--hosts={hosts}", *flags)
        need(ended.status == 0, f"cluster up: {ended.error}")
        self.processes = {
            it["id"]: it for it in json.loads((self.dir / "cluster.json").read_text())["processes"]
        }
        self.hosts = [name for name, it in self.processes.items() if it["role"] == "host"]

    def down(self):
        self("cluster", "down")

    def __call__(self, *arguments, **more):
        return call(*arguments, f"--dir={self.dir}", **more)

    def submit(self, job, *settings):
        ended = self(
            "submit", self.place.job, f"--id={job}", "--no-wait", *(f"--set={it}" for it in settings)
        )
        need(ended.status == 0, f"submit: {ended.error}")

    def status(self, job):
        return (self("status", job, timeout=30).lines or [{}])[0]

    def finish(self, job, seconds=180):
        need(
            until(lambda: self.status(job).get("state") == "done", seconds),
            f"{job} did not finish: {self.status(job)}",
        )
        return self.status(job)

    def folder(self, host):
        return Path(self.processes[host]["dir"])

    def files(self, host, pattern="*"):
        return sorted(it.name for it in self.folder(host).glob(pattern))

    def holders(self, pattern):
        """For each file whose name matches, the hosts that have it."""
        found = collections.defaultdict(list)
        for host in self.hosts:
            for name in self.files(host, pattern):
                found[name].append(host)
        return dict(found)

    def kill(self, *names):
        for name in names:
            os.kill(self.processes[name]["pid"], signal.SIGKILL)
        time.sleep(0.5)

    def export(self, job, *flags, timeout=25):
        return self("export", job, tempfile.mkdtemp(dir=self.place.path), *flags, timeout=timeout)


def lose(pool, pattern):
    """Removes every copy of one file, as the loss of two disks would."""
    name, hosts = sorted(need(pool.holders(pattern), f"no file is called {pattern}").items())[0]
    for host in hosts:
        (pool.folder(host) / name).unlink()
    return name


def N80(place):
    """Every copy of a finished job's shards is lost, and `status` says so. Its owner asks for an export."""
    pool = Pool(place, "pool", 2)
    pool.submit("j", "hosts=2")
    pool.finish("j")
    while pool.holders("j.*.shard"):
        lose(pool, "j.*.shard")
    need(
        until(lambda: "data was lost" in (pool.status("j").get("reason") or ""), 300),
        "the loss was not reported",
    )
    error = pool.export("j", timeout=300).error
    return "data was lost" not in error and f"`export` says: {error.rpartition('error: ')[2]}"


def run(case):
    with contextlib.closing(Place()) as place:
        return case(place)
