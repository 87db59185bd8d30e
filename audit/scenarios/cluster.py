"""A fresh local cluster for one scenario. It signals only the pids in its own `cluster.json`, and those that it started."""

import itertools
import json
import os
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from client import steps_in_metrics
from common import JOB_FILES
from machine import descendants

# Requests are written by hand here, and go to loopback without TLS.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"


class Cluster:
    def __init__(self, pool: Path, folder: Path, store: str, hosts: int) -> None:
        self.pool, self.folder, self.dir = pool, folder, folder / "cluster"
        flags = [
            "--threads=1",
            "--no-restart",
            f"--data-root={self.pool}/data",
            f"--archive={self.folder}/archive",
        ]
        (folder / "root").mkdir()
        self.flags = [*flags, f"--data-root={folder}/root", f"--store={store}"]
        self.up(hosts)

    def up(self, hosts):
        assert self("cluster", "up", f"--hosts={hosts}", *self.flags)[0] == 0
        self.layout = json.loads((self.dir / "cluster.json").read_text())
        self.processes = {process["id"]: process for process in self.layout["processes"]}

    def __call__(self, *arguments, timeout=60):
        """The exit status, or None if the command is still waiting, and what it printed."""
        try:
            done = subprocess.run(
                [self.pool / "trimtab", *arguments, f"--dir={self.dir}", "--json"],
                capture_output=True,
                timeout=timeout,
            )
        except subprocess.TimeoutExpired:
            return None, []
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def ask(self, token, path, method="GET", body=None, timeout=3):
        """One try at the API. The code is 0 if no answer came."""
        url, headers = (
            self.layout["url"].split(",")[0],
            {"Authorization": f"Bearer {token}", "Content-Type": "application/json"},
        )
        if method != "GET":
            code, issued = self.ask(token, "sequencer", timeout=timeout)
            if code != 200:
                return code, None
            headers["Trimtab-Sequencer"] = issued["sequencer"]
        request = urllib.request.Request(
            f"{url}/v1/{path}", body and json.dumps(body).encode(), headers, method=method
        )
        try:
            return 200, json.loads(urllib.request.urlopen(request, timeout=timeout).read() or "null")
        except urllib.error.HTTPError as error:
            return error.code, None
        except OSError:
            return 0, None

    def saved_steps(self, job):
        """What the queue, the job's status and `/metrics` each give as its saved step, of those that answer."""
        token = self.layout["token"]
        statuses = [*(self.ask(token, "jobs")[1] or []), *filter(None, [self.ask(token, f"jobs/{job}")[1]])]
        steps = {
            status["saved_step"] for status in statuses if status["id"] == job and "saved_step" in status
        }
        with suppress(OSError):
            steps |= set(steps_in_metrics(self.metrics()).values())
        return steps

    def metrics(self):
        request = urllib.request.Request(
            f"{self.layout['url']}/metrics", headers={"Authorization": f"Bearer {self.layout['token']}"}
        )
        return urllib.request.urlopen(request, timeout=3).read()

    def generation(self, job):
        return int(
            re.search(
                rf'^trimtab_job_generation{{id="{job}".*}} (\d+)', self.metrics().decode(), re.MULTILINE
            )[1]
        )

    def submit(self, job, *settings):
        settings = [f"--set={setting}" for setting in (f"data.path={self.pool}/data", "hosts=5", *settings)]
        return self("submit", JOB_FILES["short"], f"--id={job}", "--no-wait", *settings)[0]

    def until(self, job, wanted):
        deadline = time.time() + 45
        while not ((shown := self("status", job)[1]) and wanted(shown[0])) and time.time() < deadline:
            time.sleep(0.3)
        return shown[0] if shown else {}

    def signal(self, number, *names):
        for name in names:
            os.kill(self.processes[name]["pid"], number)

    def pids(self, name):
        """The process, and then the children that do a host's work."""
        return [pid := self.processes[name]["pid"], *descendants(pid)]

    def signal_whole(self, number, *names):
        """As when a whole machine stops or goes on."""
        for name in names:
            self.signal(number, name)
            for child in self.pids(name)[1:]:
                with suppress(ProcessLookupError):
                    os.kill(child, number)

    def kill(self, *names):
        self.signal(signal.SIGKILL, *names)
        time.sleep(0.5)

    def start(self, *names, enter=(), flags=()):
        """`enter` is a command that runs its arguments."""
        for name in names:
            process = self.processes[name]
            with open(self.dir / "logs" / f"{name}.log", "ab") as log:
                process["pid"] = subprocess.Popen(
                    [*enter, *process["argv"], *flags], stdout=log, stderr=log
                ).pid

    def snapshot(self, name):
        """A process that was told to stop still ends the call that it is in, which may remove a file."""

        def copy_if_there(source, target):
            with suppress(FileNotFoundError):
                shutil.copy2(source, target)

        shutil.copytree(self.processes[name]["dir"], self.folder / name, copy_function=copy_if_there)

    def replace_disk(self, name):
        """With its snapshot, or with an empty one if there is none."""
        shutil.rmtree(self.processes[name]["dir"])
        if (self.folder / name).exists():
            (self.folder / name).rename(self.processes[name]["dir"])


HOSTS = ["h0", "h1", "h2", "h3", "h4"]


def paused_at(cluster, job, step):
    cluster.until(job, lambda status: status["saved_step"] >= step)
    return cluster("pause", job)[1][0]


def brief(statuses):
    """Only an unconfirmed job may lack its step."""
    return {
        status["id"]: (status["state"], status.get("saved_step"), status.get("digest"))
        if status["state"] == "unconfirmed"
        else (status["state"], status["saved_step"], status["digest"])
        for status in statuses
    }


def one_host(cluster, steps, *settings, job="short", file=None):
    """The first digests of a job on one host, without faults."""
    flags = [f"--set={setting}" for setting in (f"data.path={cluster.pool}/data", *settings)]
    file = file or JOB_FILES[job]
    command = [cluster.pool / "trimtab", "run", file, *flags, "--hosts=1", "--threads=2", "--json"]
    folder = tempfile.mkdtemp(dir=cluster.folder)
    with subprocess.Popen(
        [*command, f"--dir={folder}"], stdout=subprocess.PIPE, stderr=subprocess.DEVNULL
    ) as process:
        digests = [json.loads(line)["digest"] for line in itertools.islice(process.stdout, steps)]
        process.terminate()
    return digests
