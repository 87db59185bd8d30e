"""Cases about the hosts' files, saving, repair and the archive, each in local clusters of its own."""

import collections
import contextlib
import fcntl
import json
import os
import random
import re
import shutil
import signal
import subprocess
import tempfile
import time
import urllib.error
import urllib.request
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun, heavy, need, racy, until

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

    def background(self, *arguments):
        command = [PROGRAM, *arguments, f"--dir={self.dir}", "--json"]
        child = subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.PIPE, text=True)
        self.place.children.append(child)
        return child

    def submit(self, job, *settings):
        ended = self(
            "submit", self.place.job, f"--id={job}", "--no-wait", *(f"--set={it}" for it in settings)
        )
        need(ended.status == 0, f"submit: {ended.error}")

    def status(self, job):
        return (self("status", job, timeout=30).lines or [{}])[0]

    def reach(self, job, step, seconds=180):
        return need(
            until(lambda: self.status(job).get("saved_step", 0) >= step, seconds, 0.05),
            f"{job} did not reach step {step}",
        )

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

    def host_states(self):
        return {it["id"]: it["state"] for it in self("hosts").lines}

    def kill(self, *names):
        for name in names:
            os.kill(self.processes[name]["pid"], signal.SIGKILL)
        time.sleep(0.5)

    def start(self, name, *more, folder=None):
        process = self.processes[name]
        if folder:
            process["dir"] = process["argv"][process["argv"].index("--dir") + 1] = str(folder)
        with open(self.dir / "logs" / f"{name}.log", "ab") as log:
            child = subprocess.Popen([*process["argv"], *more], stdout=log, stderr=log)
        self.place.children.append(child)
        process["pid"] = child.pid
        return child

    def await_hosts(self, *names):
        is_up = lambda: all(state != "down" for name, state in self.host_states().items() if name in names)
        return until(is_up, 30)

    def export(self, job, *flags, timeout=25):
        return self("export", job, tempfile.mkdtemp(dir=self.place.path), *flags, timeout=timeout)


def problems(pool, job):
    ended = pool("verify", job)
    return ended.lines[0]["problems"] if ended.lines else [ended.error]


def lose(pool, pattern):
    """Removes every copy of one file, as the loss of two disks would."""
    name, hosts = sorted(need(pool.holders(pattern), f"no file is called {pattern}").items())[0]
    for host in hosts:
        (pool.folder(host) / name).unlink()
    return name


@contextlib.contextmanager
def slow_to_open(path):
    """Whoever opens the file waits until this ends, or for the kernel's lease-break-time of 45 s."""
    signal.signal(signal.SIGIO, lambda *_: None)
    with open(path) as file:
        try:
            fcntl.fcntl(file, fcntl.F_SETLEASE, fcntl.F_WRLCK)
        except OSError as error:
            raise CouldNotRun(f"this file system has no leases: {error}")
        yield


def used_mib(pool):
    return {
        host: round(sum(it.stat().st_size for it in pool.folder(host).iterdir()) / 2**20, 1)
        for host in pool.hosts
    }


def with_small_disks(place, name, hosts, mib, *flags):
    pool = Pool(place, name, hosts, *flags)
    pool.kill(*pool.hosts)
    for host in pool.hosts:
        pool.processes[host]["argv"] += ["--disk-mib", str(mib)]
        pool.start(host)
    need(pool.await_hosts(*pool.hosts), "the hosts did not return")
    return pool


@racy
def D1(place):
    """No fault at all: a job with a gradient log is paused and resumed. Most rows of its embedding are never used."""
    pool = Pool(place, "pool", 4)
    pool.submit("j", "steps=100000", "hosts=4", "save.snapshot_every=8", "model.vocab=16384")
    earlier = None
    for turn in range(40):
        pool.reach("j", pool.status("j")["saved_step"] + 4 + turn % 8)
        step = need(pool("pause", "j").lines, "pause gave no answer")[0]["saved_step"]
        found = [it for it in problems(pool, "j") if "0 of 2 copies" in it or "data was lost" in it]
        pool("resume", "j")
        if any("data was lost" in it for it in found):
            status = until(lambda: (it := pool.status("j"))["state"] == "stalled" and it, 20) or pool.status(
                "j"
            )
            return f"after pause {turn + 1}, at step {step}, the job is {status['state']}: {status['reason']}"
        earlier = earlier or found and f"at step {step}, {found[0]}"
    return earlier


def in_two_racks(place, name, *flags_of_b):
    pool = Pool(place, name, 4)
    pool.kill(*pool.hosts)
    for host, flags in zip(pool.hosts, [["--rack=a"]] * 2 + [["--rack=b", *flags_of_b]] * 2):
        pool.processes[host]["argv"] += flags
        pool.start(host)
    need(pool.await_hosts(*pool.hosts), "the hosts did not return")
    pool.submit("j", "hosts=2", "steps=1000000")
    pool.reach("j", 5)
    return pool


def saves_to_rack_b(pool):
    """From the disks. The copies in `status` are those of the last repair pass, which may be from before step 1."""
    step = pool.status("j")["saved_step"]
    pool.reach("j", step + 2)
    return any(
        int(name.split(".")[1]) > step for host in ("h2", "h3") for name in pool.files(host, "j.*.manifest")
    )


def loss_of_rack_a(pool):
    """Waits 45 s for the copies to be in both racks, destroys rack a, and says what was lost."""
    if until(lambda: saves_to_rack_b(pool), 45, 1):
        return None
    status = pool.status("j")
    pool.kill("h0", "h1")
    pool("drain", "h0", "h1", "--forget")
    lost = pool.export("j", timeout=70).error
    return f"at step {status['saved_step']} the copies were {status['copies']}, with warnings {status['warnings']}; without rack a, `export` says: {lost or 'nothing'}"


@racy
def D2(place):
    """Rack b is off for a few seconds. Much later, rack a is destroyed."""
    pool = in_two_racks(place, "pool")
    need(until(lambda: saves_to_rack_b(pool), 30), "the job began in one rack")
    pool.kill("h2", "h3")
    pool.reach("j", pool.status("j")["saved_step"] + 5)
    for host in ("h2", "h3"):
        pool.start(host)
    need(pool.await_hosts("h2", "h3"), "rack b did not return")
    return loss_of_rack_a(pool)


@racy
def D2b(place):
    """The hosts of rack b are `--storage-only`."""
    return loss_of_rack_a(in_two_racks(place, "pool", "--storage-only"))


@racy
def D3(place):
    """A drained host of one pool joins another, which has a job with the id of one that the first had deleted."""
    old, new = Pool(place, "old", 3), Pool(place, "new", 3)
    need(old("user", "add", "eve", "--admin").status == 0, "user add failed")
    old.submit("tide", "steps=3", "hosts=2")
    old.finish("tide")
    need(old("delete", "tide").status == 0, "delete failed")
    host = need(
        until(lambda: next(iter(old.holders("tide.000000002.*.card").values()), None), 20), "no submission"
    )[0]
    need(old("drain", host).status == 0, "drain failed")
    old.kill(host)
    new.submit("tide", "seed=7", "hosts=3", "save.keep_every=5")
    digest = new.finish("tide")["digest"]
    new.processes["h9"] = json.loads(json.dumps(new.processes["h0"]))
    argv = new.processes["h9"]["argv"]
    argv[argv.index("--id") + 1] = "h9"
    del argv[argv.index("--listen") : argv.index("--listen") + 2]
    new.start("h9", folder=old.folder(host))
    seen = []
    if until(lambda: not new.holders("tide.*.shard"), 40) or new.status("tide").get("digest") != digest:
        seen.append(
            f"the finished job has {len(new.holders('tide.*.shard'))} shards left ({new('status', 'tide').error})"
        )
    if {"user": "eve", "role": "admin"} in new("user", "list").lines:
        seen.append("the other pool's administrator eve is now one here")
    return "; ".join(seen)


def D4(place):
    """A word that is one job's id and another job's name."""
    pool, seen = Pool(place, "pool", 2), []
    layout = json.loads((pool.dir / "cluster.json").read_text())

    def api(method, path, token=layout["token"], body=None):
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        request = urllib.request.Request(
            f"{layout['url']}/v1/{path}", body and json.dumps(body).encode(), headers, method=method
        )
        try:
            return (
                urllib.request.build_opener(urllib.request.ProxyHandler({})).open(request, timeout=20).status
            )
        except urllib.error.HTTPError as error:
            return error.code

    # One job file, submitted with and without --id. The same request is then sent twice, as after a lost connection.
    for job, seed in (("tide", 1), ("j2", 2)):
        pool.submit(job, "name=tide", f"seed={seed}", "steps=2", "hosts=2")
        pool.finish(job)
    codes = [api("DELETE", "jobs/tide") for _ in range(2)]
    if not pool.status("j2"):
        seen.append(f"`DELETE jobs/tide`, sent twice, gave {codes} and deleted job j2 as well")

    # An administrator deletes another user's job by its name.
    token = need(pool("user", "add", "bo").lines, "no user")[0]["token"]
    theirs = {"id": "ocean", "job_file": f'name = "junk"\nhosts = 2\n{place.job.read_text()}'}
    need(api("POST", "jobs", token, theirs) == 200, "bo could not submit")
    pool.finish("junk")
    pool.submit("mine", "name=ocean", "seed=3", "steps=2", "hosts=2")
    pool.finish("mine")
    ended = pool("delete", "junk")
    if not pool.status("mine"):
        seen.append(
            f"`delete junk` printed {ended.lines}, kept that job, and deleted the administrator's job `mine`"
        )
    return "; ".join(seen)


@racy
def D5(place):
    """`trimtab submit job.toml && trimtab delete JOB`, in a pool with an archive."""
    archive = place.path / "archive"
    pool = Pool(place, "pool", 2, f"--archive={archive}")
    lost = []
    for job in ("a", "b", "c"):
        need(pool("submit", place.job, f"--id={job}", "--set=hosts=2").status == 0, "the job failed")
        if pool("delete", job).status == 0 and not until(
            lambda: (archive / job / "000000020.json").exists(), 15
        ):
            lost.append(f"{job} ({pool('restore', job, f'--id={job}2').error})")
    return lost and f"{len(lost)} of 3 finished jobs are in neither the pool nor the archive: {lost[0]}"


@racy
def D6(place):
    """A second pool trains a job that a first one has finished, archived and deleted."""
    archive = place.path / "archive"
    settings = ("steps=400", "hosts=2", "save.keep_every=10")
    first = Pool(place, "first", 2, f"--archive={archive}")
    first.submit("j", *settings)
    digest = first.finish("j")["digest"]
    need(first("archive", "j").status == 0 and first("delete", "j").status == 0, "archive or delete failed")
    first.down()
    second = Pool(place, "second", 3, f"--archive={archive}")
    second.submit("j", *settings, "hosts=3")
    second.reach("j", 25)
    step = second("pause", "j").lines[0]["saved_step"]
    need(step < 400, "the job ended too soon")
    # Nobody asks for an archive. A server checks it whenever it becomes the leader.
    second.kill("s0")
    second.start("s0")
    until(lambda: (archive / "j" / f"{step:09}.json").exists(), 30)
    time.sleep(3)
    ended = second("restore", "j", "--id=again")
    if ended.status != 0 or ended.lines[0]["digest"] != digest:
        return f"the archive had step 400; after a pool at step {step} had checked it, `restore` says: {ended.error or ended.lines}"


@heavy
@racy
def D7(place):
    """Three hosts are given one folder, as on a shared file system."""
    pool = Pool(place, "pool", 3)
    pool.kill("h1", "h2")
    twins = [pool.start(host, folder=pool.folder("h0")) for host in ("h1", "h2")]
    if not pool.await_hosts("h1", "h2") or any(twin.poll() is not None for twin in twins):
        return None  # The folder was refused.
    pool.submit(
        "j",
        "hosts=3",
        "steps=60",
        "tokens_per_step=262144",
        "balance.capacity_factor=0.01",
        "balance.overflow=drop",
        "model.hidden=4",
        "model.expert_width=1",
        "model.experts=128",
        "model.top_k=4",
    )
    status = pool.finish("j", 400)
    lost = until(lambda: [it for it in problems(pool, "j") if "0 of 2" in it or "lost" in it], 40, 3)
    return f"{status['saved_step']} steps were saved with one copy of each file; then: {lost[-1:] or 'nothing was removed'}"


@racy
def D8(place):
    """Two hosts are drained while a restore, which is reading a slow file, has put files on them."""
    archive = place.path / "archive"
    pool = Pool(place, "pool", 4, f"--archive={archive}")
    pool.submit("j", "hosts=4")
    pool.finish("j")
    need(pool("archive", "j").status == 0 and pool("delete", "j").status == 0, "archive or delete failed")
    with slow_to_open(sorted(archive.glob("j/files/*.ledgers"))[-1]):
        restoring = pool.background("restore", "j", "--id=again")
        written = lambda: [it for it in pool.holders("again.000000020.*.shard").items() if len(it[1]) == 2]
        name, hosts = need(until(written, 15), "the restore wrote nothing")[0]
        time.sleep(1)
        drained = pool("drain", *hosts, timeout=20)
        may_stop = drained.status == 0 and set(pool.holders(name)[name]) == set(hosts)
        if may_stop:
            pool.kill(*hosts)
            pool("drain", *hosts, "--forget")
    out, _ = restoring.communicate(timeout=90)
    if (
        may_stop
        and restoring.returncode == 0
        and (found := [it for it in problems(pool, "again") if "0 of 2" in it])
    ):
        return f"`drain` let {hosts} go with both copies of a shard; `restore` then exited with 0, and {found[0]}"


@racy
def D9(place):
    """`save.keep_every` is set so that it keeps the saved step of a paused job. Later two hosts are late for a restart."""
    pool, settings = Pool(place, "pool", 6), ("steps=100000", "hosts=4", "save.snapshot_every=8")
    pool.submit("j", *settings)
    pool.reach("j", 12)
    step = pool("pause", "j").lines[0]["saved_step"]
    pair = pool.holders(f"j.{step:09}.*.manifest").popitem()[1]
    pool.submit("j", *settings, f"save.keep_every={step}")
    # The job goes on on the other two hosts, as it would if another job had these.
    pool.kill("s0", *pair)
    for host in pair:
        pool.start(host, "--storage-only")
    pool.start("s0")
    need(pool.await_hosts(*pair), "the hosts did not return")
    pool("resume", "j")
    pool.reach("j", step + 12)
    pool("cancel", "j")
    time.sleep(3)
    ended = pool.export("j", f"--step={step}")
    if "is not kept" in ended.error:
        return None  # The new value applies only to later steps.
    need(ended.status == 0, f"export: {ended.error}")
    holders = pool.holders(f"j.{step:09}.*.manifest").popitem()[1]
    newest = max(pool.holders("j.*.manifest").items())[1]
    need(set(newest) - set(holders), f"the newest manifest is on {newest}, and the kept one on {holders}")
    pool.kill("s0", *holders)
    pool.start("s0")
    time.sleep(10)
    for host in holders:
        pool.start(host)
    need(pool.await_hosts(*holders), "the hosts did not return")
    ended = pool.export("j", f"--step={step}", timeout=90)
    return (
        ended.status != 0
        and f"kept step {step} could be exported; after {holders} had been 10 s late for a restart, it cannot: {problems(pool, 'j')[:1]}"
    )


@racy
def D10(place):
    """`save.keep_every` is raised while the saved step is one that the old value keeps."""
    pool, settings = Pool(place, "pool", 2), ("hosts=2", "steps=100000", "save.every=10")
    pool.submit("j", *settings, "save.keep_every=10")
    pool.reach("j", 30)
    step = pool("pause", "j").lines[0]["saved_step"]
    pool.submit("j", *settings, "save.keep_every=50000")
    pool("resume", "j")
    pool.reach("j", step + 40)
    pool("cancel", "j")
    gone = [it for it in range(10, step + 1, 10) if pool.export("j", f"--step={it}").status != 0]
    return gone and f"of the kept steps 10 to {step}, {gone} can no longer be exported"


def D11(place):
    """The documented remedy for a lost shard."""
    pool = Pool(place, "pool", 4, f"--archive={place.path}/archive")
    pool.submit("j", "hosts=4")
    pool.finish("j")
    need(pool("archive", "j").status == 0, "archive failed")
    lose(pool, "j.000000020.*.shard")
    need(
        until(lambda: "trimtab restore" in (pool.status("j")["reason"] or ""), 30),
        "the loss was not reported",
    )
    ended = pool("restore", "j")
    if ended.status != 0:
        return f"`restore` refuses: {ended.error}"
    if not until(lambda: not problems(pool, "j"), 20, 2):
        return f"`restore` exits with 0 and reports step {ended.lines[0]['saved_step']}, but {problems(pool, 'j')[:1]}"


@racy
def D12(place):
    """One copy of the last step decays on the medium, under a file system on a loop device. Needs root."""
    image, disk = place.path / "image", place.path / "disk"
    disk.mkdir()
    shell = lambda command: need(
        subprocess.run(command, shell=True, capture_output=True).returncode == 0, f"`{command}` failed"
    )
    shell(f"truncate -s 64M {image} && mkfs.ext4 -q {image} && mount -o loop {image} {disk}")
    place.mounts.append(disk)
    pool = Pool(place, "pool", 2)
    pool.kill("h0")
    pool.start("h0", folder=disk / "h0")
    need(pool.await_hosts("h0"), "h0 did not return")
    pool.submit("j", "hosts=2", "model.expert_width=1024")
    pool.finish("j")
    need(not problems(pool, "j"), "the job is not sound to begin with")
    shard = max(pool.folder("h0").glob("j.000000020.*.shard"), key=lambda it: it.stat().st_size)
    content, medium = shard.read_bytes(), image.read_bytes()
    at = need(medium.find(content[8192:12288]) + 1, "the shard is not in the image") - 1
    with open(image, "r+b") as file:
        file.seek(at)
        file.write(bytes(4096))
    time.sleep(25)  # The scrubber passes twice.
    found = problems(pool, "j")
    with open(shard, "rb") as file:
        os.posix_fadvise(file.fileno(), 0, 0, os.POSIX_FADV_DONTNEED)
        is_damaged = file.read() != content
    return (
        is_damaged
        and not found
        and f"neither the scrubber nor `verify` saw it; once the page cache is dropped, {problems(pool, 'j')[:1]}"
    )


@racy
def D13(place):
    """One file of the history is lost. The job trains on, as documented."""
    archive = place.path / "archive"
    pool = Pool(place, "pool", 2, f"--archive={archive}")
    pool.submit("j", "hosts=2", "steps=200")
    pool.reach("j", 8)
    need(pool("pause", "j").lines[0]["saved_step"] < 200, "the job ended too soon")
    time.sleep(2)
    lose(pool, "j.*.records")
    pool("resume", "j")
    pool.finish("j")
    need(pool.export("j").status == 0, "the weights cannot be exported")
    seen = []
    if not until(lambda: (archive / "j" / "000000200.json").exists(), 40):
        seen.append(f"the finished job is never archived ({pool('archive', 'j').error})")
    if (ended := pool("fork", "j", "--set=steps=210", "--no-wait", timeout=70)).status != 0:
        seen.append(f"it cannot be forked ({ended.error})")
    return "; ".join(seen)


@racy
def D14(place):
    """One holder's disk can be read but no longer synced, and the other's is replaced. Needs strace."""
    need(shutil.which("strace"), "strace is not installed")
    pool = Pool(place, "pool", 4)
    pool.submit("j", "hosts=2")
    pool.finish("j")
    failing, replaced = pool.holders("j.000000020.*.manifest").popitem()[1]
    pool.kill("s0", failing, replaced)
    shutil.rmtree(pool.folder(replaced))
    calls = "fsync,fdatasync"
    pool.processes[failing]["argv"][:0] = [
        "strace",
        "-f",
        "-o/dev/null",
        f"-etrace={calls}",
        f"-einject={calls}:error=EROFS",
    ]
    for name in (failing, replaced, "s0"):
        pool.start(name)
    need(pool.await_hosts(failing, replaced), "the hosts did not return")
    need(pool.export("j").status == 0, "the job cannot be read")
    if pool("drain", failing, timeout=40).status != 0:
        alone = sorted(
            name.rsplit(".", 1)[1] for name, hosts in pool.holders("j.*").items() if hosts == [failing]
        )
        return f"`export` works, but after 40 s of `drain` the failing disk alone has {alone}; `status` says: {pool.status('j')['reason']}"


@racy
def D15(place):
    """The hosts of a pool that is two thirds full are restarted one at a time, as for an upgrade. Each is away for 5 s."""
    pool = with_small_disks(place, "pool", 4, 16)
    for number in range(6):
        pool.submit(
            f"j{number}", "hosts=4", f"seed={number}", "steps=8", "save.keep_every=1", "model.expert_width=64"
        )
        pool.finish(f"j{number}")
    pool.submit("control", "hosts=4", "min_hosts=4", "steps=2")
    pool.finish("control", 30)
    before = used_mib(pool)
    for host in pool.hosts:
        pool.kill(host)
        time.sleep(5)
        pool.start(host)
        need(pool.await_hosts(host), f"{host} did not return")
    pool.submit("next", "hosts=4", "min_hosts=4", "steps=2")
    if until(lambda: pool.status("next")["state"] == "done", 60) and max(used_mib(pool).values()) <= 16:
        return None
    status = pool.status("next")
    return f"MiB used of 16: {before} before, and {used_mib(pool)} a minute later; the next job is {status['state']}: {status['reason']}"


@racy
def D16(place):
    """`trimtab restore j || trimtab submit job.toml --id j`, where the archive has one damaged file."""
    archive = place.path / "archive"
    first = Pool(place, "first", 2, f"--archive={archive}")
    first.submit("j", "hosts=2", "save.keep_every=5")
    first.finish("j")
    need(first("archive", "j").status == 0, "archive failed")
    first.down()
    shard = sorted(archive.glob("j/files/j.000000015.*.shard"))[0]
    shard.write_bytes(bytes(shard.stat().st_size))
    second = Pool(place, "second", 2, f"--archive={archive}")
    time.sleep(2)
    need(second("restore", "j").status != 0, "the damage was not noticed")
    submitted = second(
        "submit", place.job, "--id=j", "--set=hosts=2", "--set=save.keep_every=5", "--no-wait", timeout=70
    )
    if until(lambda: [it["state"] for it in second("queue").lines] == ["done"], 40):
        return "; ".join(problems(second, "j")[:1])
    others = {command: second(command, "j", timeout=10).status for command in ("restore", "cancel", "delete")}
    queue = [(it["state"], it["reason"]) for it in second("queue").lines]
    return queue and f"`submit` exited with {submitted.status}, then {others}, and the queue has {queue}"


def D17(place):
    """A fork is restored in a pool that has the data under another path."""
    archive = f"--archive={place.path}/archive"
    first = Pool(place, "first", 2, archive)
    first.submit("parent", "hosts=2", "steps=4")
    first.finish("parent")
    need(first("fork", "parent", "--id=j", "--set=steps=100000", "--no-wait").status == 0, "fork failed")
    first.reach("j", 8)
    need(first("pause", "j").status == 0 and first("archive", "j").status == 0, "pause or archive failed")
    first.down()
    place.data = place.data.rename(place.path / "moved")
    second = Pool(place, "second", 2, archive)
    need(second("restore", "j").status == 0, "restore failed")
    shown = second.status("j")["job_file"]
    tries = []
    for text in (shown, re.sub(r"\[fork\][^\[]*", "", shown)):
        place.job.write_text(text)
        tries.append(second("submit", place.job, "--id=j", f"--set=data.path={place.data}", "--no-wait"))
    return (
        all(it.status != 0 for it in tries)
        and f"its job file is refused with [fork] ({tries[0].error}) and without ({tries[1].error})"
    )


def D18(place):
    """A job is deleted in the folder of a `trimtab run` that has ended."""
    folder = place.path / "run"
    need(call("run", place.job, "--hosts=2", "--threads=1", f"--dir={folder}").status == 0, "run failed")
    need(call("delete", "job", f"--dir={folder}").status == 0, "delete failed")
    shards = lambda: list(folder.glob("hosts/*/*.shard"))
    return (
        not until(lambda: not shards(), 20)
        and f"20 s after `delete`, {len(shards())} shards are still on the disks"
    )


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


def restart(pool, flags_of):
    """Starts each host again with more flags, given its place in the order of ids."""
    pool.kill(*pool.hosts)
    for place, host in enumerate(sorted(pool.hosts)):
        argv = pool.processes[host]["argv"]
        for flag in flags_of(place):
            name, value = flag.split("=")
            if name in argv:
                argv[argv.index(name) + 1] = value
            else:
                argv.append(flag)
        pool.start(host)
    need(pool.await_hosts(*pool.hosts), "the hosts did not return")


@racy
def G1(place):
    """No fault at all. Every token chooses every expert, so all steps drop the same assignments, as after a router's collapse."""
    pool = Pool(place, "pool", 3)
    job = [
        "steps=5",
        "tokens_per_step=131072",
        "model.experts=8",
        "model.top_k=8",
        "model.layers=9",
        "balance.controller=none",
    ]
    job += ["balance.capacity_factor=0.02", "balance.overflow=drop", "parallelism.expert_parallel_size=3"]
    pool.submit("j", *job, "hosts=2", "save.every=2")
    pool.reach("j", 2)
    need(pool("pause", "j").lines[0]["saved_step"] == 2, "the pause came too late")
    large = [name for name in pool.holders("j.*.ledgers") if int(name.split(".")[3]) > 1 << 20]
    need(len(large) < 4, "the two steps were shared out differently, so no two files are equal")
    need(not problems(pool, "j"), "the job was damaged from the start")
    pool.submit("j", *job, "hosts=3", "save.every=1")
    pool("resume", "j")
    pool.finish("j")
    return "; ".join(problems(pool, "j"))


@heavy
@racy
def G2(place):
    """No fault at all. Two of 16 hosts have fewer threads, so their group gets no microbatch. Each of the two owns 68 MB."""
    pool = Pool(place, "pool", 16)
    restart(
        pool,
        lambda place: [f"--rack=r{place:02}", f"--threads={1 if place < 2 else 16}", "--memory-mib=4096"],
    )
    model = [
        "model.experts=2",
        "model.top_k=1",
        "model.hidden=512",
        "model.heads=4",
        "model.expert_width=3712",
        "model.seq_len=64",
    ]
    layout = [
        "tokens_per_step=7168",
        "parallelism.microbatch_tokens=512",
        "parallelism.expert_parallel_size=2",
    ]
    pool.submit("j", "steps=4", "hosts=16", "min_hosts=16", "save.snapshot_every=8", *model, *layout)
    is_stuck = lambda status: "since none is computing" in (status["reason"] or "")
    status = until(
        lambda: (it := pool.status("j")) and (it["state"] == "done" or is_stuck(it)) and it, 300, 1
    )
    need(status, "the job neither finished nor stalled")
    if status["state"] != "done" and not until(
        lambda: pool.status("j")["saved_step"] > status["saved_step"], 30, 1
    ):
        return f"the job stays at step {status['saved_step']}: {status['reason']}"
    pool.finish("j", 300)
    need(
        pool("steps", "j").lines[2]["layers"][0]["host_load"]["h0"] == 0,
        "the slow group got a microbatch in step 3",
    )


@heavy
@racy
def G3(place):
    """Default `save.snapshot_every`. It measures processor time, which the machine's load does not stretch as it does a wait."""
    folder = place.path / "run"
    job = [
        "steps=6",
        "tokens_per_step=64",
        "model.experts=64",
        "model.top_k=8",
        "model.hidden=64",
        "model.expert_width=8000",
    ]
    job += ["exchange.precision=f32", "save.every=3"]
    command = [
        PROGRAM,
        "run",
        place.job,
        "--hosts=1",
        "--threads=2",
        f"--dir={folder}",
        *(f"--set={it}" for it in job),
    ]
    run = subprocess.Popen(command, stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    place.children.append(run)
    need(
        until(
            lambda: call("hosts", f"--dir={folder}").lines if list(folder.glob("hosts/*/*.card")) else None,
            60,
        ),
        "it did not start",
    )
    host = next(
        it["pid"]
        for it in json.loads((folder / "cluster.json").read_text())["processes"]
        if it["role"] == "host"
    )
    since, longest, deadline = {}, 0, time.time() + 400
    while run.poll() is None and time.time() < deadline:
        try:
            for child in [
                it
                for task in Path(f"/proc/{host}/task").iterdir()
                for it in (task / "children").read_text().split()
            ]:
                thread = Path(f"/proc/{child}/task/{child}")
                seconds = int((thread / "schedstat").read_text().split()[0]) / 1e9
                waits = re.search(
                    r"^voluntary_ctxt_switches:\s+(\d+)", (thread / "status").read_text(), re.M
                )[1]
                longest = max(longest, seconds - since.setdefault((child, waits), seconds))
        except OSError:
            pass
        time.sleep(0.01)
    need(run.poll() == 0 and since, "the job did not finish")
    return (
        longest > 0.2
        and f"with 1.2 GB of state, the thread that sends heartbeats computed for {longest:.2f} s without a break"
    )


@heavy
@racy
def G4(place):
    """No fault at all. One expert's gradients of 120 steps take over 2 GiB. The long timeout keeps G3 out of the way."""
    pool = Pool(place, "pool", 2)
    restart(pool, lambda place: ["--heartbeat-timeout=60", "--memory-mib=16384"])
    job = [
        "steps=240",
        "hosts=2",
        "tokens_per_step=32",
        "model.experts=1",
        "model.top_k=1",
        "model.hidden=64",
        "model.expert_width=40000",
    ]
    pool.submit("j", *job, "exchange.precision=f32", "save.every=120", "save.snapshot_every=2")
    log = pool.dir / "logs" / "s0.log"
    endings = lambda: re.findall(r"the generation ended: (.* cannot be reached)", log.read_text())
    need(
        until(lambda: pool.status("j")["saved_step"] > 0 or len(endings()) >= 2, 600, 1),
        "the job did not reach its first save",
    )
    return (
        pool.status("j")["saved_step"] == 0
        and f"no step is saved, and two generations ended with: {endings()[0]}"
    )


def run(case):
    with contextlib.closing(Place()) as place:
        return case(place)
