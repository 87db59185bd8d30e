"""Promises that a random load would seldom meet, each set up on purpose in a fresh local cluster.

A drill yields `(held, what)` as the checks of promises.py do. It signals only the pids in its own `cluster.json`.
"""

import argparse
import json
import os
import shutil
import signal
import subprocess
import sys
import tempfile
import time
from pathlib import Path

from common import JOB_FILES


class Cluster:
    def __init__(self, pool, folder, store):
        self.pool, self.folder, self.dir = pool, folder, folder / "cluster"
        flags = ["--hosts=5", "--threads=1", "--no-restart", f"--data-root={self.pool}/data", f"--archive={self.folder}/archive"]
        assert self("cluster", "up", *flags, f"--store={store}")[0] == 0
        self.processes = {process["id"]: process for process in json.loads((self.dir / "cluster.json").read_text())["processes"]}

    def __call__(self, *arguments, timeout=60):
        """The exit status, or None if the command is still waiting, and what it printed."""
        try:
            done = subprocess.run([self.pool / "trimtab", *arguments, f"--dir={self.dir}", "--json"], capture_output=True, timeout=timeout)
        except subprocess.TimeoutExpired:
            return None, []
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def submit(self, job, *settings):
        settings = [f"--set={setting}" for setting in (f"data.path={self.pool}/data", "hosts=5", *settings)]
        return self("submit", JOB_FILES["short"], f"--id={job}", "--no-wait", *settings)[0]

    def until(self, job, wanted):
        deadline = time.time() + 45
        while not ((shown := self("status", job)[1]) and wanted(shown[0])) and time.time() < deadline:
            time.sleep(0.3)
        return shown[0] if shown else {}

    def kill(self, *names):
        for name in names:
            os.kill(self.processes[name]["pid"], signal.SIGKILL)
        time.sleep(0.5)

    def start(self, *names):
        for name in names:
            process = self.processes[name]
            process["pid"] = subprocess.Popen(process["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL).pid

    def snapshot(self, name):
        shutil.copytree(self.processes[name]["dir"], self.folder / name)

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
    return {status["id"]: (status["state"], status["saved_step"]) for status in statuses}


def store_is_lost(cluster):
    """A pause meets a step that is written but not yet committed only now and then, so many jobs are paused."""
    for job in ("cancelled", "deleted", *(f"paused{number}" for number in range(16))):
        cluster.submit(job, "steps=5000")
        paused_at(cluster, job, 3)
    cluster.submit("waiting", "hosts=9", "min_hosts=9")
    for order in (("cancel", "cancelled"), ("cancel", "deleted"), ("delete", "deleted")):
        cluster(*order)
    before = brief(cluster("queue")[1])
    cluster.kill("s0")
    cluster.replace_disk("s0")
    cluster.start("s0")
    after = brief(cluster("queue")[1])
    yield after == before, f"the first queue after the store is lost is the last before: {sorted(before.items() ^ after.items())}"


def server_returns_first(cluster, old, bystanders=False):
    """The server has an old or empty disk, and the hosts that know better are back only 20 s later.

    Bystanders are hosts that never ran the job. They come back with the server.
    """
    cluster.submit("job", "steps=5000", f"hosts={2 if bystanders else 5}")
    first = paused_at(cluster, "job", 3)
    if old:
        cluster.snapshot("s0")
    cluster("resume", "job")
    before = paused_at(cluster, "job", first["saved_step"] + 10)
    team = {host for step in cluster("steps", "job")[1] for host in step["layers"][0]["host_load"]} if bystanders else HOSTS
    cluster.kill("s0", *HOSTS)
    cluster.replace_disk("s0")
    cluster.start("s0", *(host for host in HOSTS if host not in team))
    code, shown = cluster("status", "job", timeout=20)
    yield code in (None, 1) or brief(shown) == brief([before]), f"no answer rather than a stale one: {brief([before])}, then exit {code} {brief(shown)}"
    cluster.start(*team)
    after = cluster.until("job", lambda status: status["saved_step"] >= before["saved_step"])
    yield after.get("digest") == before["digest"], "the saved step is back once the hosts are"


def old_server_returns_first(cluster):
    return server_returns_first(cluster, old=True)


def empty_server_returns_first(cluster):
    return server_returns_first(cluster, old=False)


def old_server_and_bystanders(cluster):
    return server_returns_first(cluster, old=True, bystanders=True)


def empty_server_and_bystanders(cluster):
    return server_returns_first(cluster, old=False, bystanders=True)


def etcd_member_forgets(cluster, old):
    """Only e0 and e1 know of a user. Then e0 is away, e1 has forgotten, and e1 with e2 would be a majority."""
    if old:
        cluster.snapshot("e1")
    cluster.kill("e2")
    yield cluster("user", "add", "ada")[0] == 0, "two members are enough"
    cluster.kill("e0", "e1")
    cluster.replace_disk("e1")
    cluster.start("e1", "e2")
    for returning in (None, "e0"):
        if returning:
            cluster.start(returning)
        code, users = cluster("user", "list", timeout=60 if returning else 25)
        knows = any(user["user"] == "ada" for user in users)
        yield knows or (not returning and code != 0), f"with {returning or 'nobody'} back who knows: exit {code}, {users}"


def old_etcd_member(cluster):
    return etcd_member_forgets(cluster, old=True)


def empty_etcd_member(cluster):
    return etcd_member_forgets(cluster, old=False)


def every_copy_is_away(cluster):
    cluster.submit("job", "steps=5000", "min_hosts=2")
    cluster.until("job", lambda status: status["saved_step"] >= 3)
    cluster.kill(*HOSTS[:3])
    stalled = cluster.until("job", lambda status: "expert" in (status["reason"] or ""))
    yield stalled["state"] == "stalled" and "expert" in stalled["reason"], f"the job stalls and names experts: {stalled['reason']}"
    yield cluster("export", "job", cluster.folder / "model", timeout=10)[0] != 0, "half a model is not exported"
    cluster.start(*HOSTS[:3])
    going = cluster.until("job", lambda status: status["saved_step"] > stalled["saved_step"] + 2)
    yield going["saved_step"] > stalled["saved_step"] + 2, "it goes on by itself"


def drain_and_archive(cluster):
    cluster.submit("job", "steps=12", "save.keep_every=5")
    done = cluster.until("job", lambda status: status["state"] == "done")
    for host in HOSTS[:2]:
        yield cluster("drain", host)[0] == 0, f"{host} is drained"
        cluster.kill(host)
    yield cluster("verify", "job")[0] == 0, "drained hosts are not needed"
    steps = cluster("steps", "job")[1]
    codes = [cluster(*order)[0] for order in (("archive", "job"), ("delete", "job"), ("restore", "job", "--id=again"))]
    yield codes == [0, 0, 0] and cluster("steps", "again")[1] == steps, f"the archive gives the same steps back: {codes}"
    yield cluster("status", "again")[1][0]["digest"] == done["digest"], "and the same digest"
    yield cluster("export", "again", cluster.folder / "model", "--step=5")[0] == 0, "and the kept steps"


def bad_input(cluster):
    cluster.submit("job", "steps=2")
    cluster.until("job", lambda status: status["state"] == "done")
    shutil.copytree(cluster.pool / "data", cluster.folder / "outside")
    for setting in ("typo=1", "save.copies=1", "tokens_per_step=33", f"data.path={cluster.folder}/outside"):
        yield cluster.submit("bad", setting) == 2, f"{setting} exits with 2"
    yield cluster.submit("job", "steps=2", "seed=5") == 2, "an id is not reused for another result"
    for order in (("status", "nobody"), ("drops", "job", "--step=3"), ("export", "job", cluster.folder / "model", "--step=3")):
        yield cluster(*order)[0] == 2, f"`{order[0]}` of what does not exist exits with 2"
    layout = cluster.dir / "cluster.json"
    yield layout.stat().st_mode & 0o077 == 0, "cluster.json is its owner's alone"
    public = json.dumps(cluster.processes) + "".join(path.read_text() for path in (cluster.dir / "logs").iterdir())
    yield json.loads(layout.read_text())["token"] not in public, "the token is in no log or argument"
    cluster("cluster", "down")
    yield not any(Path(f"/proc/{process['pid']}/exe").exists() for process in cluster.processes.values()), "`down` leaves no process"
    yield len(cluster("steps", "job")[1]) == 2, "a stopped cluster answers"


def same_bits(cluster):
    """`run` is killed in mid-job, and resumed with other hosts, threads, arithmetic and exchange."""

    def run(name, *flags, **environment):
        settings = [f"--set=data.path={cluster.pool}/data", "--set=steps=30", f"--dir={cluster.folder / name}", "--json"]
        command = [cluster.pool / "trimtab", "run", JOB_FILES["wide"], *settings, *flags]
        return subprocess.Popen(command, env=os.environ | environment, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL)

    clean = [json.loads(line)["digest"] for line in run("clean", "--hosts=1", "--threads=1").stdout]
    first = run("mixed", "--hosts=3", "--threads=1", TRIMTAB_SIMD="portable", TRIMTAB_SHRINK="true")
    shown = [json.loads(first.stdout.readline()) for _ in range(8)]
    processes = json.loads((cluster.folder / "mixed/cluster.json").read_text())["processes"]
    first.kill()
    time.sleep(3)
    yield not any(Path(f"/proc/{process['pid']}/exe").exists() for process in processes), "a killed `run` leaves no process"
    second = run("mixed", "--hosts=5", "--threads=2", "--set=balance.spill=false", TRIMTAB_SIMD="avx2", TRIMTAB_EXCHANGE="two-hop")
    steps = [json.loads(line) for line in second.stdout]
    yield steps[:8] == shown, "it prints the same records again, from step 1"
    yield [step["digest"] for step in steps] == clean and len(clean) == 30, "and ends with the digests of one host"


DRILLS = [
    store_is_lost, old_server_returns_first, empty_server_returns_first, old_server_and_bystanders, empty_server_and_bystanders,
    old_etcd_member, empty_etcd_member, every_copy_is_away, drain_and_archive, bad_input, same_bits,
]

if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path, help="the folder from prepare.py")
    parser.add_argument("--only", default="", help="a part of the drills' names")
    options = parser.parse_args()
    pool, kept = options.pool.resolve(), True
    for drill in [drill for drill in DRILLS if options.only in drill.__name__]:
        with tempfile.TemporaryDirectory() as folder:
            cluster = Cluster(pool, Path(folder), "etcd" if "etcd" in drill.__name__ else "embedded")
            try:
                for held, what in drill(cluster):
                    print(f"{drill.__name__:27} {'held' if held else 'BROKEN':7} {what}", flush=True)
                    kept &= held
            finally:
                cluster("cluster", "down")
    sys.exit(not kept)
