"""Cuts the power of all hosts again and again, and rebuilds the newest step that was shown without each one disk in turn.

Most cuts fall between snapshots of a gradient log. Some follow another fault so closely that the pool is still dealing with it.
The second job is large enough to keep a log by default, and to update its state while the saver still reads it.
The third has drops, and two of its hosts' folders are restored from copies, with no sync, before each cut.
"""

import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from concurrent.futures import ThreadPoolExecutor

import testbed
from client import Client
from common import JOB_FILES, fingerprint, load, report, result
from disks import remove
from power import PoweredMachine, keep_disks, power_off, power_on
from prepare import prepare
from rebuild import patiently, rebuild

CONTROLS, HOSTS = testbed.addresses(10, 3), testbed.addresses(100, 4)
COMMON = ("steps=50000", "hosts=4", "save.keep_every=0", "eval.every=0")
LARGE = ("model.hidden=128", "model.experts=47", "model.expert_width=704", "tokens_per_step=680")
# Each job's settings, the steps to let pass, and what precedes each cut.
JOBS = {
    "small": (
        ("save.snapshot_every=9",),
        11,
        ["nothing", "kill", "pause", "lose_log", "kill", "fork", "nothing"],
    ),
    "large": (LARGE, 5, ["nothing", "kill"]),
    "restored": (
        ("save.snapshot_every=7", "balance.capacity_factor=0.9"),
        9,
        ["restore", "pause_and_restore"],
    ),
}


class Cuts:
    def __init__(self, folder, program):
        prepare(folder / "pool", program, CONTROLS, HOSTS)
        testbed.shell(
            f"set -e; mount --make-rshared /; mkdir {folder}/images; mount -t tmpfs images {folder}/images"
        )
        self.folder, self.pool, self.rng = folder, folder / "pool", random.Random(9613)
        self.hosts = [PoweredMachine(folder, address, 2500) for address in HOSTS]
        for machine in [testbed.LocalMachine(folder, address, 600) for address in CONTROLS] + self.hosts:
            machine.do("start")
        self.client, self.shown = Client(self.pool, folder / "record"), {}

    def job_file(self, job):
        """The workload's short job. The large one has no `snapshot_every`, so that it gets the default."""
        text = JOB_FILES["short"].read_text().replace('"data"', f'"{self.pool}/data"')
        (path := self.folder / f"{job}.toml").write_text(text.replace("snapshot_every = 4, ", ""))
        return [path, *(f"--set={setting}" for setting in (*COMMON, *JOBS[job][0]))]

    def look(self, job):
        """Notes the steps that a client can see now, and returns their number."""
        shown = self.shown.setdefault(job, [])
        shown += self.client.insist("admin", "GET", f"jobs/{job}/steps?after={len(shown)}")[1]["steps"]
        return len(shown)

    def let_pass(self, job, steps):
        wanted = self.look(job) + steps
        on_all = lambda: self.look(job) >= wanted and len(self.shown[job][-1]["layers"][0]["host_load"]) == 4
        assert patiently(on_all), f"{job} does not go on: {self.client.insist('admin', 'GET', f'jobs/{job}')}"

    def precede(self, job, fault):
        """Returns the jobs that must then outlive the cut."""
        host = self.rng.choice(self.hosts)
        if fault == "kill":
            host.do("kill")
            time.sleep(self.rng.uniform(0.2, 1.5))
        elif fault == "pause":
            self.client.command("pause", job).communicate()
        elif fault == "fork":
            assert self.client.command("fork", job, "--id=fork", "--no-wait").wait() == 0
            return [job, "fork"]
        elif fault.endswith("restore"):
            if fault.startswith("pause"):
                self.client.command("pause", job).communicate()
            for host in self.hosts[:2]:
                host.do("copy_back")
                host.do("start")
            assert patiently(lambda: self.client.command("verify", job).wait() == 0)
        elif fault == "lose_log":
            host.do("freeze")
            for path in (host.disk / "host").glob("*.gradients"):
                remove(path)
            testbed.shell(f"sync -f {host.disk}")
            host.do("thaw")
            self.let_pass(job, 3)
        time.sleep(self.rng.uniform(0, 0.3))
        return [job]

    def cut(self, job, fault, number):
        """The servers stay on, so what they show after the cut is the newest step that they had committed."""
        self.let_pass(job, JOBS[job][1])
        jobs = self.precede(job, fault)
        power_off(self.hosts)
        statuses = [self.client.insist("admin", "GET", f"jobs/{it}")[1] for it in jobs]
        saved = {status["id"]: status["saved_step"] for status in statuses}
        keep_disks(self.hosts, disks := self.folder / f"disks-{job}-{number}")
        logged = len(list(disks.glob("*/*.gradients")))
        with ThreadPoolExecutor(2) as workers:
            found = list(workers.map(lambda host: rebuild(self.pool, disks, host.name, saved), self.hosts))
        if not any(it["problems"] for it in itertools.chain(*found)):
            shutil.rmtree(disks)
        power_on(self.hosts)
        for it in jobs:
            patiently(lambda: self.look(it) >= saved[it])
            self.client.command("cancel" if it == "fork" else "resume", it).communicate()
        return (
            f"{job} after `{fault}`, steps {saved}, {logged} log files",
            saved,
            list(itertools.chain(*found)),
        )

    def one_host(self, job, steps):
        command = [self.pool / "trimtab", "run", *self.job_file(job), "--hosts=1", "--threads=3", "--json"]
        with subprocess.Popen(
            [*command, f"--dir={self.folder}/images/clean-{job}"],
            stdout=subprocess.PIPE,
            stderr=subprocess.DEVNULL,
        ) as process:
            results = [result(json.loads(line)) for line in itertools.islice(process.stdout, steps)]
            process.terminate()
        return dict(enumerate(results, 1))

    def audit(self, job):
        assert self.client.command("submit", *self.job_file(job), f"--id={job}", "--no-wait").wait() == 0
        cuts = [self.cut(job, fault, number) for number, fault in enumerate(JOBS[job][2])]
        self.let_pass(job, 2)
        for order in ("cancel", "delete"):
            self.client.command(order, job).communicate()
        further = [step for _, _, found in cuts for it in found for step, _ in it["results"]]
        clean = self.one_host(job, max(len(self.shown[job]), *further))
        for what, saved, found in cuts:
            wrong = [
                (it["job"], len(it["marks"]), it["problems"])
                for it in found
                if it["problems"]
                or it["marks"] != [fingerprint(step) for step in self.shown[it["job"]][: saved[it["job"]]]]
                or not it["results"]
                or any(clean[step] != got for step, got in it["results"])
            ]
            yield (
                not wrong,
                f"{what}: {len(found) - len(wrong)} of {len(found)} rebuilds went on {wrong or ''}",
            )
        same = all(clean[step["step"]] == result(step) for step in self.shown[job])
        yield same, f"{job}: the pool's own {len(self.shown[job])} steps equal one host's"

    def run(self, jobs):
        for job in jobs:
            yield from self.audit(job)
        cuts = [line for line in load(self.folder / "record") if line["kind"] == "power-cut"]
        yield (
            all(it["synced"] and not it["unsynced"] for it in cuts),
            f"each of {len(cuts)} cuts lost an unsynced file",
        )


if __name__ == "__main__":
    options = testbed.begin(__doc__, jobs={"nargs": "+", "choices": JOBS, "default": JOBS})
    sys.exit(report(Cuts(options.folder, options.program).run(options.jobs), "power_cuts"))
