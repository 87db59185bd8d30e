"""Cases about hangs, starvation and the 30 s, with servers, hosts and etcd members on loopback."""

import json
import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from known_issues.support import PROGRAM, heavy, need, racy, until

JOB = """
steps = 1_000_000
tokens_per_step = 1024
model = { layers = 1, hidden = 16, heads = 1, seq_len = 16, experts = 8, top_k = 2, expert_width = 16 }
"""


def free_ports(count):
    """The first of `count` consecutive free ports, below those that the kernel hands out."""
    while True:
        first, sockets = random.randrange(10_000, 32_000), [socket.socket() for _ in range(count)]
        try:
            for offset, one in enumerate(sockets):
                one.bind(("127.0.0.1", first + offset))
            return first
        except OSError:
            continue
        finally:
            for one in sockets:
                one.close()


def descendants(pid):
    found = []
    for children in Path(f"/proc/{pid}/task").glob("*/children"):
        with suppress(OSError):
            for child in map(int, children.read_text().split()):
                found += [child, *descendants(child)]
    return found


class Pool:
    """Processes in a temporary folder. It signals only those that it has started."""

    def __init__(self, program):
        self.program, self.processes, self.commands = program, {}, {}
        self.dir = Path(tempfile.mkdtemp(prefix="liveness-"))
        for name in ("secret", "token"):
            (self.dir / name).write_text(secrets.token_hex(32))
            (self.dir / name).chmod(0o600)
        self.token, self.port = (self.dir / "token").read_text(), free_ports(2)
        self.url = f"http://127.0.0.1:{self.port}"

    def __enter__(self):
        return self

    def __exit__(self, *_):
        for name in list(self.processes):
            self.kill(name)
        shutil.rmtree(self.dir, ignore_errors=True)

    def start(self, name, *command):
        self.commands[name] = command = command or self.commands[name]
        with open(self.dir / f"{name}.log", "ab") as log:
            self.processes[name] = subprocess.Popen(command, stdout=log, stderr=log)

    def daemon(self, kind, name, *flags, enter=()):
        own = [f"--id={name}", f"--dir={self.dir / name}", f"--secret-file={self.dir / 'secret'}"]
        self.start(name, *enter, self.program, kind, *own, *flags)

    def signal(self, name, number):
        """To the process and its children, as when a whole machine stops or goes on."""
        pid = self.processes[name].pid
        for pid in [pid, *descendants(pid)]:
            with suppress(ProcessLookupError):
                os.kill(pid, number)

    def kill(self, name):
        if self.processes[name].poll() is None:
            self.signal(name, signal.SIGKILL)
        self.processes.pop(name).wait()

    def log(self, name):
        return (self.dir / f"{name}.log").read_text(errors="replace")

    def server(self, hosts, *flags):
        words = random.Random(1)
        (self.dir / "text").mkdir()
        for file in range(20):
            text = " ".join("".join(words.choices("abcdefghij", k=5)) for _ in range(3000))
            (self.dir / "text" / f"{file}.txt").write_text(text)
        self.run("data", "prepare", self.dir / "root/data", f"--source=text={self.dir / 'text'}")
        (self.dir / "job.toml").write_text(f'{JOB}data.path = "{self.dir}/root/data"\n')
        addresses = [f"--api=127.0.0.1:{self.port}", f"--listen=127.0.0.1:{self.port + 1}"]
        flags = (f"--expect-hosts={hosts}", *flags)
        files = [f"--token-file={self.dir / 'token'}", f"--data-root={self.dir / 'root'}"]
        self.daemon("server", "s0", *addresses, *files, *flags)

    def host(self, name, *flags, enter=()):
        flags = flags if any(flag.startswith("--python") for flag in flags) else (*flags, "--no-python")
        self.daemon("host", name, f"--servers=127.0.0.1:{self.port + 1}", "--threads=1", *flags, enter=enter)

    def await_hosts(self, count):
        present = lambda: sum(host["state"] != "down" for host in self.get("hosts") or [])
        need(until(lambda: present() == count, 60), "the hosts did not join")

    def run(self, *arguments, token=None):
        environment = {**os.environ, "TRIMTAB_URL": self.url, "TRIMTAB_TOKEN": token or self.token}
        command = [self.program, *map(str, arguments), "--json"]
        done = subprocess.run(command, env=environment, capture_output=True, text=True, timeout=300)
        need(done.returncode == 0, f"`{arguments[0]}` failed: {done.stderr.strip()[-300:]}")
        return [json.loads(line) for line in done.stdout.splitlines()]

    def submit(self, job, *settings, token=None, file="job.toml"):
        settings = [f"--set={setting}" for setting in settings]
        self.run("submit", self.dir / file, f"--id={job}", "--no-wait", *settings, token=token)

    def get(self, path):
        request = urllib.request.Request(
            f"{self.url}/v1/{path}", headers={"Authorization": f"Bearer {self.token}"}
        )
        with suppress(OSError):
            return json.load(urllib.request.urlopen(request, timeout=5))

    def status(self, job):
        return self.get(f"jobs/{job}") or {}

    def step(self, job):
        return self.status(job).get("saved_step", 0)

    def await_step(self, job, step, seconds=90):
        need(
            until(lambda: self.step(job) >= step, seconds),
            f"{job} did not reach step {step}: {self.brief(job)}",
        )

    def brief(self, job):
        status = self.status(job)
        return f"{job} is {status.get('state')} at step {status.get('saved_step')} ({status.get('reason')})"

    def host_states(self):
        return " ".join(f"{host['id']}={host['state']}" for host in self.get("hosts") or [])

    def longest_wait(self, job, seconds):
        """The longest time without a saved step in the next `seconds`, counting one that has not ended."""
        step, since, longest, end = self.step(job), time.time(), 0, time.time() + seconds
        while time.time() < end:
            time.sleep(0.25)
            longest = max(longest, time.time() - since)
            if (now := self.step(job)) > step:
                step, since = now, time.time()
        return longest


@racy
def L1(program):
    """One host's disk fails under a job that could do without it, while a job that needs every host is queued."""

    def wait_after_the_fault(queues_a_large_job):
        with Pool(program) as pool:
            pool.server(4)
            for host in range(4):
                pool.host(f"h{host}")
            pool.await_hosts(4)
            pool.submit("running", "hosts=4")
            pool.await_step("running", 20)
            if queues_a_large_job:
                pool.submit("queued", "hosts=4", "min_hosts=4")
            (pool.dir / "h3").rename(pool.dir / "h3-gone")
            (pool.dir / "h3").write_text("no longer a folder")
            return pool.longest_wait("running", 75 if queues_a_large_job else 15), pool.brief("running")

    alone, _ = wait_after_the_fault(False)
    need(alone < 14, "the job does not survive the fault even with an empty queue")
    waited, status = wait_after_the_fault(True)
    if waited > 30:
        return f"no step for {waited:.0f} s, against {alone:.0f} s with an empty queue; {status}"


MODEL = """
import torch.nn.functional as F
from torch import nn
from trimtab.torch import Experts


class Model(nn.Module):
    def __init__(self, vocab):
        super().__init__()
        self.embedding, self.router = nn.Embedding(vocab, 16), nn.Linear(16, 4, bias=False)
        self.experts = Experts(lambda: nn.Linear(16, 16), count=4, top_k=2)

    def forward(self, tokens):
        print("forward")
        rows = self.embedding(tokens)
        scores = self.router(rows).sigmoid()
        chosen = self.experts.choose(scores)
        rows = rows + self.experts(rows, chosen, scores.gather(-1, chosen))
        return F.linear(rows, self.embedding.weight)


def model(vocab):
    return Model(vocab)
"""


def torch_job(pool, model, hosts, pythons={}):
    pool.server(hosts)
    for host in range(hosts):
        pool.host(f"h{host}", f"--python=default={pythons.get(host, sys.executable)}")
    pool.await_hosts(hosts)
    (pool.dir / "model").mkdir()
    (pool.dir / "model/model.py").write_text(model)
    keys = f'model = {{ code = "model", seq_len = 16 }}\ndata.path = "{pool.dir}/root/data"\n'
    (pool.dir / "torch.toml").write_text(f"steps = 1_000_000\ntokens_per_step = 256\nhosts = {hosts}\n{keys}")


@racy
def L2(program):
    """The server pauses for 2 s, which is within every timeout, while a model that prints saves every tenth step."""
    with Pool(program) as pool:
        torch_job(pool, MODEL, 2)
        pool.submit("prints", "save.every=10", file="torch.toml")
        pool.await_step("prints", 30, 240)
        for pause in range(1, 6):
            pool.signal("s0", signal.SIGSTOP)
            time.sleep(2)
            pool.signal("s0", signal.SIGCONT)
            time.sleep(1)
            step = pool.step("prints")
            if not until(lambda: pool.step("prints") > step, 120):
                return f"no step in the 120 s after pause number {pause}; {pool.brief('prints')}; {pool.host_states()}"


@racy
def L5(program):
    """A job wants more copies than the pool has hosts now, and a job that fits is queued behind it."""
    with Pool(program) as pool:
        pool.server(3)
        for host in range(3):
            pool.host(f"h{host}")
        pool.await_hosts(3)
        pool.submit("careful", "hosts=2", "save.copies=3")
        pool.await_step("careful", 5)
        pool.submit("fits", "hosts=2")
        pool.kill("h2")
        if not until(lambda: pool.step("fits") > 0, 60):
            return f"after 60 s {pool.host_states()}; {pool.brief('fits')}; {pool.brief('careful')}"


def stutter(pool, name, stop):
    """Stops a host for 2.5 s in every 2.8, which is less than any timeout, until `stop` is set."""
    while not stop.is_set():
        pool.signal(name, signal.SIGSTOP)
        stop.wait(2.5)
        pool.signal(name, signal.SIGCONT)
        stop.wait(0.3)


@racy
def L9(program):
    """A job fits on two of four hosts, and one of those two becomes slow."""
    with Pool(program) as pool:
        pool.server(4)
        for name, memory_mib in (("large0", 2000), ("large1", 2000), ("small0", 80), ("small1", 80)):
            pool.host(name, f"--memory-mib={memory_mib}")
        pool.await_hosts(4)
        pool.submit("hungry", "hosts=2", "model.hidden=128", "model.experts=32", "model.expert_width=256")
        pool.await_step("hungry", 10)
        need(sorted(pool.status("hungry")["hosts"]) == ["large0", "large1"], "it fits on the small hosts too")
        stop = threading.Event()
        (thread := threading.Thread(target=stutter, args=(pool, "large1", stop))).start()
        try:
            if until(lambda: pool.status("hungry").get("state") == "queued", 90):
                step = pool.step("hungry")
                if not until(lambda: pool.step("hungry") > step, 90):
                    return f"no step for 90 s; {pool.brief('hungry')}; {pool.host_states()}"
        finally:
            stop.set()
            thread.join()


def without_data(pool):
    """A command that runs its arguments where the data's folder is empty."""
    enter = ["unshare", "--mount", "sh", "-c", f'mount -t tmpfs none {pool.dir}/root && exec "$@"', "sh"]
    enter[1:1] = ["--map-root-user"] if os.getuid() else []
    need(subprocess.run([*enter, "true"]).returncode == 0, "it needs mount namespaces")
    return enter


@heavy
@racy
def L8(program):
    """Two of 48 idle hosts have a job's data, and it needs two."""
    with Pool(program) as pool:
        pool.server(48)
        for host in range(48):
            pool.host(f"h{host:02}", enter=without_data(pool) if host < 46 else ())
        pool.await_hosts(48)
        pool.submit("local", "hosts=2")
        if not until(lambda: pool.step("local") > 0, 300):
            tries = pool.log("s0").count("starting after step")
            return f"no step in 300 s and {tries} generations; {pool.brief('local')}"


QUIET_MODEL = MODEL.replace('        print("forward")\n', "")


@racy
def L6(program):
    """A PyTorch job loses a host, and the spare's Python does not start, as when it is on a hung file server."""
    with Pool(program) as pool:
        os.mkfifo(pool.dir / "hung")
        (hung := pool.dir / "python").write_text(f"#!/bin/sh\nread never < {pool.dir}/hung\n")
        hung.chmod(0o755)
        torch_job(pool, QUIET_MODEL, 3, pythons={2: hung})
        pool.submit("own", "hosts=2", "min_hosts=1", "torch.timeout_seconds=60", file="torch.toml")
        pool.await_step("own", 5, 240)
        pool.host("h3", f"--python=default={sys.executable}")
        pool.await_hosts(4)
        pool.kill("h1")
        time.sleep(2)
        step = pool.step("own")
        if not until(lambda: pool.step("own") > step, 240):
            return f"no step for 240 s; {pool.brief('own')}; {pool.host_states()}"


@racy
def L10(program):
    """One machine of three kills each process of a job soon after it starts, as a kernel that lacks memory does."""

    def outcome(job):
        with Pool(program) as pool:
            torch_job(pool, QUIET_MODEL, 3)
            pool.submit("victim", "hosts=2", file=job)
            pool.await_step("victim", 5, 240)
            sick, step, end = pool.status("victim")["hosts"][0], None, time.time() + 180
            while time.time() < end and (status := pool.status("victim")).get("state") != "failed":
                for pid in descendants(pool.processes[sick].pid)[:1]:
                    with suppress(ProcessLookupError):
                        os.kill(pid, signal.SIGKILL)
                step = step or status.get("saved_step")
                if step and status.get("saved_step", 0) > step + 5:
                    return None
                time.sleep(0.05)
            return f"{pool.brief('victim')}; {pool.host_states()}"

    need(outcome("job.toml") is None, "even the built-in model does not go on")
    return outcome("torch.toml")


MEMBERS = ("e0", "e1", "e2")


def start_members(pool, enter=()):
    need(shutil.which("etcd") and shutil.which("etcdctl"), "it needs etcd and etcdctl")
    first = free_ports(9)
    pool.members = {name: f"127.0.0.1:{first + 3 * place}" for place, name in enumerate(MEMBERS)}
    listing = ",".join(f"{name}={address}" for name, address in pool.members.items())
    for name in MEMBERS:
        pool.daemon("etcd", name, f"--members={listing}", enter=enter)


def all_members_answer(pool):
    """Also restarts those that have ended, as a supervisor would."""
    for name in MEMBERS:
        if name not in pool.processes or pool.processes[name].poll() is not None:
            pool.start(name)
    ask = lambda address: [
        "etcdctl",
        f"--endpoints={address}",
        "--command-timeout=1s",
        "--dial-timeout=1s",
        "get",
        "x",
    ]
    return all(
        subprocess.run(ask(address), capture_output=True).returncode == 0 for address in pool.members.values()
    )


def why_not(pool):
    errors = [line.split("ERROR ", 1)[1] for line in pool.log("e1").splitlines() if "ERROR " in line]
    return f"the members log: {errors[-1][:75] if errors else 'nothing'}"


@racy
def L15(program):
    """The member that starts a new store is killed just after etcd has made its folder, and is started again."""
    for _ in range(3):
        with Pool(program) as pool:
            start_members(pool)
            need(until((pool.dir / "e0/data/member").exists, 60, 0.0005), "no store was started")
            pool.processes["e0"].kill()
            pool.processes["e0"].wait()
            if not until(lambda: all_members_answer(pool), 60):
                return f"no store after 60 s; {why_not(pool)}"


CLOCK_SET_BACK = r"""
#define _GNU_SOURCE
#include <dlfcn.h>
#include <fcntl.h>
#include <stdlib.h>
#include <sys/stat.h>

/* Shows files' times as the kernel would have stamped them, had the clock been set back by an hour at STEP_AT. */
static void shift(struct statx_timestamp *time) {
    if (time->tv_sec >= atoll(getenv("STEP_AT"))) time->tv_sec -= 3600;
}

int statx(int folder, const char *path, int flags, unsigned mask, struct statx *out) {
    int (*real)(int, const char *, int, unsigned, struct statx *) = dlsym(RTLD_NEXT, "statx");
    int result = real(folder, path, flags, mask, out);
    if (result == 0) shift(&out->stx_ctime), shift(&out->stx_mtime), shift(&out->stx_btime);
    return result;
}
"""


@racy
def L16(program):
    """The clock is set back by an hour under a running store, and later its processes are restarted."""

    def restarts(seconds_until_the_step):
        with Pool(program) as pool:
            (pool.dir / "clock.c").write_text(CLOCK_SET_BACK)
            build = ["cc", "-shared", "-fPIC", "-o", pool.dir / "clock.so", pool.dir / "clock.c", "-ldl"]
            need(shutil.which("cc") and subprocess.run(build).returncode == 0, "it needs a C compiler")
            began = int(time.time())
            step = [f"LD_PRELOAD={pool.dir / 'clock.so'}", f"STEP_AT={began + seconds_until_the_step}"]
            start_members(pool, enter=["env", *step])
            need(until(lambda: all_members_answer(pool), 19), "the store did not start in time")
            time.sleep(began + 30 - time.time())
            for name in MEMBERS:
                pool.kill(name)
            return (
                None
                if until(lambda: all_members_answer(pool), 60)
                else f"no store after 60 s; {why_not(pool)}"
            )

    need(restarts(10**6) is None, "the store does not restart even with a steady clock")
    return restarts(20)


def run(case):
    return case(PROGRAM)
