"""Cases in which the embedded store is lost or goes back, with a server and four hosts on loopback."""

import json
import os
import random
import secrets
import shutil
import signal
import socket
import subprocess
import tempfile
import time
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun, racy

HOSTS = ["h0", "h1", "h2", "h3"]
JOB = """
steps = 1000000
tokens_per_step = 128
hosts = 2
data.path = "{data}"
model = {{ layers = 1, hidden = 16, heads = 1, seq_len = 8, experts = 6, top_k = 2, expert_width = 8 }}
"""


def free_port():
    with socket.socket() as probe:
        probe.bind(("127.0.0.1", 0))
        return probe.getsockname()[1]


class Pool:
    def __init__(self, program, folder):
        self.program, self.folder, self.processes = program, folder, {}
        self.port, self.api, self.token = free_port(), free_port(), secrets.token_hex(32)
        for name, text in (("secret", secrets.token_hex(32)), ("token", self.token)):
            (folder / name).write_text(text)
            (folder / name).chmod(0o600)

    def start(self, *names):
        for name in names:
            argv = [
                self.program,
                "server" if name == "s0" else "host",
                "--id",
                name,
                "--dir",
                self.folder / name,
            ]
            argv += ["--secret-file", self.folder / "secret"]
            if name == "s0":
                argv += [
                    "--token-file",
                    self.folder / "token",
                    "--data-root",
                    self.folder,
                    "--expect-hosts",
                    "4",
                ]
                argv += ["--listen", f"127.0.0.1:{self.port}", "--api", f"127.0.0.1:{self.api}"]
            else:
                argv += [
                    "--servers",
                    f"127.0.0.1:{self.port}",
                    "--listen",
                    "127.0.0.1:0",
                    "--threads",
                    "1",
                    "--no-python",
                ]
            log = open(self.folder / f"{name}.log", "a")
            self.processes[name] = subprocess.Popen(argv, stdout=log, stderr=log, start_new_session=True)

    def kill(self, *names):
        for name in names or list(self.processes):
            process = self.processes.pop(name)
            os.killpg(process.pid, signal.SIGKILL)
            process.wait()

    def __call__(self, *words, token=None):
        env = dict(os.environ, TRIMTAB_URL=f"http://127.0.0.1:{self.api}", TRIMTAB_TOKEN=token or self.token)
        done = subprocess.run(
            [self.program, *map(str, words), "--json"], env=env, capture_output=True, text=True, timeout=150
        )
        self.error = done.stderr.strip()
        return done.returncode, [json.loads(line) for line in done.stdout.splitlines()]

    def must(self, *words):
        code, lines = self(*words)
        if code:
            raise CouldNotRun(f"{words[0]}: {self.error}")
        return lines

    def until(self, what, condition):
        deadline = time.time() + 120
        while not condition():
            if time.time() > deadline:
                raise CouldNotRun(f"waited in vain until {what}")
            time.sleep(0.2)

    def states(self):
        return {host["id"]: host["state"] for host in self("hosts")[1]}

    def await_hosts(self):
        self.until(
            "all hosts are up", lambda: sum(it != "down" for it in self.states().values()) == len(HOSTS)
        )

    def lose_the_store(self):
        self.kill()
        shutil.rmtree(self.folder / "s0")
        self.start("s0", *HOSTS)
        self.await_hosts()


@racy
def S1(pool):
    words = random.Random(0).choices(["sea", "ship", "wind", "tide", "rope", "sail"], k=200_000)
    lines = (json.dumps({"text": " ".join(words[at : at + 100])}) for at in range(0, len(words), 100))
    (pool.folder / "text.jsonl").write_text("\n".join(lines))
    pool.must("data", "prepare", pool.folder / "data", "--source", f"text={pool.folder}/text.jsonl")
    (pool.folder / "job.toml").write_text(JOB.format(data=pool.folder / "data"))
    pool.must("submit", pool.folder / "job.toml", "--id", "job", "--no-wait")
    pool.until("a step is saved", lambda: pool.must("status", "job")[0]["saved_step"] > 0)
    os.killpg(pool.processes["h0"].pid, signal.SIGSTOP)
    pool.must("cancel", "job")
    pool.lose_the_store()
    state = pool.must("status", "job")[0]["state"]
    return state != "cancelled" and f"a job whose cancel was confirmed is {state} after the store was lost"


@racy
def S2(pool):
    token = pool.must("user", "add", "eve")[0]["token"]
    pool.kill("s0")
    shutil.copytree(pool.folder / "s0", pool.folder / "backup")
    pool.start("s0")
    pool.await_hosts()
    pool.must("user", "list")
    pool.kill(*HOSTS)
    if pool("user", "revoke", "eve")[0]:
        return False
    pool.kill()
    shutil.rmtree(pool.folder / "s0")
    (pool.folder / "backup").rename(pool.folder / "s0")
    # The hosts have a later revision than the backup, but not the revocation.
    pool.start("s0", *HOSTS)
    pool.await_hosts()
    return pool("queue", token=token)[0] == 0 and "a token whose revocation was confirmed works again"


def S3(pool):
    pool.must("drain", "h3")
    pool.lose_the_store()
    pool.must("queue")
    state = pool.states()["h3"]
    return state not in ("drained", "draining") and f"a drained host is {state} after the store was lost"


def run(case):
    with tempfile.TemporaryDirectory() as folder:
        pool = Pool(PROGRAM, Path(folder))
        try:
            pool.start("s0", *HOSTS)
            pool.await_hosts()
            return case(pool)
        finally:
            pool.kill()
