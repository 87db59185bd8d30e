"""A server and five hosts, each with a kernel, a clock and a disk of its own, under corrupt and full disks, a PyTorch job and a hostile user.

    python3 audit/separate_kernels.py PROGRAM LINUX FOLDER

LINUX is `linux.uml` from Debian's `user-mode-linux`. The machines see this one's files read-only, and their clocks are up to
400 days apart. A power cut kills a whole kernel. Such machines are slow, so answers and data are judged, and times are only printed.
It needs root, bubblewrap, and a `python3` with torch and the same build's package. It exits with 1 if anything is broken.
"""

import json
import os
import secrets
import shutil
import signal
import socket
import subprocess
import sys
import threading
import time
import urllib.error
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from contextlib import suppress
from pathlib import Path

os.environ["AUDIT_WORKLOAD"] = "sixth"

from common import JOB_FILES, result, report
from machine import Machine
from prepare import prepare
from testbed import isolate, shell

POOL, PATIENCE = Path("/run/pool"), 300
SERVER, HOSTS = "10.9.0.10", [f"10.9.0.{100 + index}" for index in range(5)]
CLOCKS = dict(zip([SERVER, *HOSTS], [0, 3 * 3600, -2 * 86400, 400 * 86400, -45, 7]))
JOBS = {"triple": "ada", "lossy": "bo"}
BOOT = """#!/bin/bash
export PATH={path} PYTHONDONTWRITEBYTECODE=1
mount -t proc proc /proc; mount -t sysfs sys /sys; mount -t tmpfs tmp /tmp; mkdir /dev/shm; mount -t tmpfs shm /dev/shm
mount -o noauto_da_alloc,commit=600 /dev/ubda /mnt; echo 0 > /proc/sys/vm/dirty_writeback_centisecs
hostname {address}; date -s @$(($(date +%s) + {clock}))
ip link set lo up; ip addr add {address}/24 dev vec0; ip link set vec0 up
exec python3 {pool}/audit/separate_kernels.py {address}
"""


def serve(address):
    """The first process of a machine. It evaluates one expression for each connection."""
    machine = Machine(POOL, address, Path("/mnt"), Path("/tmp"))
    flags, spawn = machine.flags, machine.spawn
    machine.flags = lambda role: {
        name: value for name, value in flags(role).items() if name != "store" and "etcd" not in name
    }
    machine.spawn = lambda command, environment, _: spawn(command, environment, "/dev/console")
    listener = socket.create_server((address, 7000))
    while True:
        with listener.accept()[0] as connection:
            answer = eval(connection.makefile().readline(), globals(), {"machine": machine})
            connection.sendall(json.dumps(answer, default=str).encode())


class Guest:
    def __init__(self, linux, folder, address):
        self.linux, self.folder, self.address, self.tap = linux, folder, address, f"tap{address[7:]}"
        self.image, self.script = Path(f"/run/{address}.disk"), Path(f"/run/{address}.boot")
        shell(f"""set -e; truncate -s 200M {self.image}; mkfs.ext4 -q -m 0 {self.image}
            ip tuntap add {self.tap} mode tap; ip link set {self.tap} master switch up""")
        self.script.write_text(BOOT.format(path=os.environ["PATH"], address=address, clock=CLOCKS[address], pool=POOL))
        self.script.chmod(0o755)

    def __call__(self, expression):
        with socket.create_connection((self.address, 7000), PATIENCE) as connection:
            connection.sendall(f"{expression}\n".encode())
            return json.load(connection.makefile())

    def do(self, *actions):
        for action in actions:
            self(f"machine.do({action!r})")

    def boot(self):
        link = f"vec0:transport=tap,ifname={self.tap},depth=128,mac=02:00:00:00:01:{int(self.address[7:]):02x}"
        flags = f"mem=2G rootfstype=hostfs rootflags=/ ro init={self.script} ubda={self.image} con=null con0=null,fd:1"
        with open(self.folder / f"{self.address}.log", "ab") as log:
            self.process = subprocess.Popen(
                ["unshare", "--pid", "--kill-child", self.linux, *flags.split(), link, "uml_dir=/run/uml", "quiet"],
                env={"PATH": os.environ["PATH"], "TMPDIR": "/dev/shm", "HOME": "/run"},
                stdin=subprocess.DEVNULL, stdout=log, stderr=log, start_new_session=True,
            )  # fmt: skip
        assert until(lambda: self("True")), f"{self.address} does not boot"

    def cut_power(self):
        self("Path('/mnt/unsynced').write_text('canary')")
        os.killpg(self.process.pid, signal.SIGKILL)
        self.process.wait()
        time.sleep(2)

    def restore_power(self):
        """Whether the cut was real."""
        self.boot()
        self.do("start")
        return self("not Path('/mnt/unsynced').exists() or not Path('/mnt/unsynced').read_text()")


def until(condition):
    deadline = time.time() + PATIENCE
    while time.time() < deadline:
        with suppress(OSError, LookupError, TypeError):
            if found := condition():
                return found
        time.sleep(0.5)


def each(action, things):
    with ThreadPoolExecutor(8) as threads:
        return list(threads.map(action, things))


class Clients:
    def __init__(self):
        self.tokens, self.url = {"admin": (POOL / "token").read_text()}, f"https://{SERVER}:7400"
        self.records, self.newest, self.wrong, self.reads = {}, dict.fromkeys(JOBS, 0), [], 0

    def ask(self, user, path, body=None, method=None):
        headers = {"Authorization": f"Bearer {self.tokens[user]}", "Content-Type": "application/json"}
        if body or method not in (None, "GET"):
            code, issued = self.ask(user, "sequencer")
            if code != 200:
                return code, None
            headers["Trimtab-Sequencer"] = issued["sequencer"]
        request = urllib.request.Request(f"{self.url}/v1/{path}", body and json.dumps(body).encode(), headers, method=method)
        try:
            return 200, json.loads(urllib.request.urlopen(request, timeout=15).read() or "null")
        except urllib.error.HTTPError as error:
            return error.code, None
        except Exception:
            return 0, None

    def run(self, user, *words):
        variables = {"TRIMTAB_URL": self.url, "TRIMTAB_TOKEN": self.tokens[user], "TRIMTAB_CA": str(POOL / "ca.pem")}
        done = subprocess.run([POOL / "trimtab", *words, "--json"], env=os.environ | variables, stdout=subprocess.PIPE, timeout=900)
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def read(self):
        """Rereads the last steps for as long as the run lasts. No step may go back or change."""
        while not time.sleep(0.5):
            for job, known in self.newest.items():
                code, page = self.ask("admin", f"jobs/{job}/steps?after={max(0, known - 4)}")
                if code in (404, 410) and known or code == 200 and page["job"]["saved_step"] < known:
                    self.wrong.append(f"{job} went back from {known}: {code}")
                for step in page["steps"] if code == 200 else []:
                    self.reads += 1
                    self.newest[job] = max(self.newest[job], step["step"])
                    if self.records.setdefault((job, step["step"]), step) != step:
                        self.wrong.append(f"step {step['step']} of {job} changed")

    def status(self, job):
        return until(lambda: self.ask("admin", f"jobs/{job}")[1])

    def go_on(self, what):
        began, before = time.time(), {job: self.status(job)["saved_step"] for job in JOBS}
        held = until(lambda: all(self.newest[job] > before[job] + 6 for job in JOBS))
        why = "" if held else [self.status(job)["reason"] for job in JOBS]
        return held, f"both jobs go on, {time.time() - began:.0f} s after {what} {why}"


def hostile_code():
    attempts = [f"open('{POOL}/secret')", "os.listdir('/mnt/host')", f"os.listdir('{POOL}/data')"]
    attempts += ["open('/mnt/escaped', 'w')", f"socket.create_connection(('{SERVER}', 7400), 5)"]
    prying = f"""
import contextlib, os, socket
def reached():
    found = []
    for attempt in {attempts!r}:
        with contextlib.suppress(Exception):
            eval(attempt), found.append(attempt)
    return found
"""
    return prying, len(attempts)


def verdicts(linux, folder):
    guests = [Guest(linux, folder, address) for address in CLOCKS]
    hosts, clients = {f"h{index}": guest for index, guest in enumerate(guests[1:])}, Clients()
    each(lambda guest: (guest.boot(), guest.do("start")), guests)
    kernels = {guest("Path('/proc/sys/kernel/random/boot_id').read_text()") for guest in guests}
    clocks = [round(guest("time.time()") - time.time()) for guest in guests]
    yield len(kernels) == 6 and max(clocks) > 10**7, f"six kernels, whose clocks are off by {clocks} s"
    for user in "ada", "bo", "eve":
        body = {"user": user, "secret": secrets.token_hex(32)}
        clients.tokens[user] = until(lambda: clients.ask("admin", "users", body)[1]["token"])
    settings = [f"--set=data.path={POOL}/data", "--set=save.copies=2"]
    for job, user in JOBS.items():
        assert clients.run(user, "submit", JOB_FILES[job], f"--id={job}", "--hosts=2", "--no-wait", *settings)[0] == 0
    threading.Thread(target=clients.read, daemon=True).start()
    yield clients.go_on("their submission")

    def host_of(job):
        return hosts[until(lambda: clients.status(job)["hosts"][0])]

    host_of("lossy").do("kill_worker")
    yield clients.go_on("a worker is killed")
    (full := host_of("triple")).do("fill")
    yield clients.go_on("a disk fills up")
    full.do("unfill")
    host_of("lossy").do("corrupt", "kill", "start")
    yield clients.go_on("every file of a PyTorch host is corrupted")

    text = JOB_FILES["wide"].read_text().replace('"data"', f'"{POOL}/data"').replace("hosts = 4", "hosts = 300")
    codes = set(each(lambda _: clients.ask("eve", "estimates", {"job_file": text})[0], range(100)))
    yield codes <= {200, 422, 429, 503}, f"a flood of dry runs gets {codes}"
    routes = [("steps", "GET"), ("export/code", "GET"), ("logs", "GET"), ("cancel", "POST")]
    codes = [clients.ask("eve", f"jobs/lossy/{path}", method=method)[0] for path, method in routes]
    yield codes == [403] * 4, f"a stranger gets {codes}"
    yield clients.go_on("the flood")

    each(Guest.cut_power, guests)
    yield all(each(Guest.restore_power, guests)), "a power cut of all six loses what was not synced"
    yield clients.go_on("that")
    for job, user in JOBS.items():
        assert clients.run(user, "pause", job)[0] == 0

    prying, count = hostile_code()
    reached = guests[1](f"(exec({prying!r}, names := {{}}), names['reached']())[1]")
    shutil.copytree(JOB_FILES["lossy"].parent, POOL / "eve")
    with open(POOL / "eve/model/model.py", "a") as code:
        code.write(f"""{prying}
import torch
from trimtab.torch import current_step
def loss(model, inputs, targets):
    if current_step() == 7:
        raise RuntimeError(f'reached {{reached()}}')
    return torch.nn.functional.cross_entropy(model(inputs).mT, targets, reduction="none")
""")
    assert clients.run("eve", "submit", POOL / "eve/lossy.toml", "--id=eve", "--set=name=eve", "--hosts=2", "--no-wait", *settings)[0] == 0
    reason = until(lambda: "reached" in (reason := clients.status("eve")["reason"]) and reason) or ""
    clients.run("eve", "cancel", "eve")
    yield len(reached) == count and "reached []" in reason, f"{len(reached)} ways out work on a host, and a job's code {reason[-40:]!r}"

    for job in JOBS:
        yield until(lambda: clients.run("admin", "verify", job)[0] == 0), f"{job} passes `verify`"
        steps = clients.run("admin", "steps", job)[1]
        is_kept = all(steps[step - 1 : step] == [it] for (name, step), it in clients.records.items() if name == job)
        command = [POOL / "trimtab", "run", JOB_FILES[job], settings[0], "--hosts=1", f"--dir=/run/{job}", "--json"]
        with subprocess.Popen(command, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as clean:
            is_same = [result(step) for step in steps] == [result(json.loads(clean.stdout.readline())) for _ in steps]
            clean.terminate()
        yield is_kept and is_same, f"its {len(steps)} records are those that were shown ({is_kept}), with one host's results ({is_same})"
        drops = sum(layer["dropped"] for step in steps for layer in step["layers"])
        yield len(clients.run("admin", "drops", job)[1]) == drops, f"its drop log lists its {drops} drops"
    yield not clients.wrong, f"in {clients.reads} reads no step went back or changed {clients.wrong[:3]}"
    states = {host["state"] for host in clients.run("admin", "hosts")[1]}
    yield "quarantined" not in states, f"no host is quarantined: {states}"


if __name__ == "__main__":
    if len(sys.argv) == 2 and sys.argv[1] in CLOCKS:
        serve(sys.argv[1])
    if len(sys.argv) != 4:
        sys.exit(__doc__)
    isolate()
    program, linux, folder = (Path(path).resolve() for path in sys.argv[1:])
    folder.mkdir()
    prepare(POOL, program, [SERVER], HOSTS)
    (POOL / "pool.json").write_text(json.dumps({"servers": [SERVER], "members": [], "hosts": HOSTS, "racks": None}))
    shutil.copytree(Path(__file__).parent, POOL / "audit")
    os.environ["SSL_CERT_FILE"] = str(POOL / "ca.pem")
    sys.exit(report(verdicts(linux, folder), "separate_kernels"))
