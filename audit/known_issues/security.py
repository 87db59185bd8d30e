"""Cases about what one user can do to the pool and to others, each in a local cluster of its own."""

import base64
import contextlib
import ctypes
import json
import os
import random
import shutil
import signal
import socket
import stat
import subprocess
import sys
import tempfile
import threading
import time
import urllib.error
import urllib.request
import zlib
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun, heavy, need, racy, until

TINY = "model = { layers = 1, hidden = 8, heads = 1, seq_len = 16, experts = 4, top_k = 1, expert_width = 8 }"
MODEL = """
import torch
from torch import nn
from trimtab.torch import Experts

class Model(nn.Module):
    def __init__(self, vocab):
        super().__init__()
        self.embedding, self.router, self.head = nn.Embedding(vocab, 8), nn.Linear(8, 4), nn.Linear(8, vocab)
        self.experts = Experts(lambda: nn.Linear(8, 8), count=4, top_k=1)

    def forward(self, tokens):
        rows = self.embedding(tokens)
        scores = self.router(rows).sigmoid()
        chosen = self.experts.choose(scores)
        return self.head(rows + self.experts(rows, chosen, scores.gather(-1, chosen)))

def model(vocab):
    return Model(vocab)
"""


def prepare(out, seed=0, megabytes=0.1):
    with tempfile.TemporaryDirectory(dir=out.parent) as text:
        line = random.Random(seed).randbytes(25_000).hex()
        Path(text, "a.txt").write_text(line * int(megabytes * 20))
        subprocess.run(
            [PROGRAM, "data", "prepare", out, "--source", f"text={text}"], check=True, capture_output=True
        )


def job_file(data, *lines, steps=10**7, hosts=2, model=TINY):
    keys = [f"steps = {steps}", "tokens_per_step = 256", f"hosts = {hosts}", f"min_hosts = {hosts}"]
    return "\n".join([*keys, f'data.path = "{data}"', model, *lines])


class Pool:
    """A cluster with the data root `top/root`, which holds the data set `data`."""

    def __init__(self, top, *flags, hosts=2, name="cluster", path=None):
        self.top, self.root, self.dir = top, top / "root", top / name
        if not self.root.exists():
            self.root.mkdir()
            prepare(self.root / "data")
        self.flags = [f"--hosts={hosts}", "--threads=1", f"--data-root={self.root}", *flags]
        self.environment = {**os.environ, "PATH": path or os.environ["PATH"]}

    def __enter__(self):
        done = self.run("cluster", "up", *self.flags)
        if done.returncode:
            self.run("cluster", "down")
            raise CouldNotRun(f"the cluster does not start: {done.stderr[-300:]}")
        listing = json.loads((self.dir / "cluster.json").read_text())
        self.urls = [f"http://{it['address']}" for it in listing["processes"] if it["role"] == "server"]
        self.admin = listing["token"]
        return self

    def __exit__(self, *_):
        self.run("cluster", "down")

    def run(self, *arguments):
        command = [PROGRAM, *arguments, f"--dir={self.dir}"]
        return subprocess.run(command, capture_output=True, text=True, timeout=400, env=self.environment)

    def ask(self, token, path, method="GET", body=None, timeout=20, raw=False):
        """Tries each server once. The status is 0 if none answered."""
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        for url in self.urls:
            request = urllib.request.Request(
                f"{url}/v1/{path}", body and json.dumps(body).encode(), headers, method=method
            )
            try:
                answer = urllib.request.urlopen(request, timeout=timeout).read()
                return 200, answer if raw else json.loads(answer or "null")
            except urllib.error.HTTPError as error:
                outcome = error.code, error.read().decode(errors="replace")
            except Exception as error:
                outcome = 0, repr(error)
            if outcome[0] not in (0, 503):
                break
        return outcome

    def user(self, name):
        return self.ask(self.admin, "users", "POST", {"user": name})[1]["token"]

    def submit(self, token, job, text):
        return self.ask(token, "jobs", "POST", {"id": job, "job_file": text})

    def submit_code(self, token, job, source, python, *lines, steps=10**7):
        (self.top / job).mkdir()
        (self.top / job / "model.py").write_text(source)
        model = f'model = {{ code = "{self.top / job}", seq_len = 16 }}'
        (self.top / "job.toml").write_text(job_file(self.root / "data", *lines, model=model, steps=steps))
        variables = {
            "TRIMTAB_URL": self.urls[0],
            "TRIMTAB_TOKEN": token,
            "PATH": f"{python.parent}:{os.environ['PATH']}",
        }
        command = [PROGRAM, "submit", self.top / "job.toml", f"--id={job}", "--no-wait"]
        return subprocess.run(command, capture_output=True, text=True, env={**os.environ, **variables})

    def status(self, job):
        code, status = self.ask(self.admin, f"jobs/{job}", timeout=5)
        return status if code == 200 else {}

    def step(self, job):
        return self.status(job).get("saved_step", 0)

    def server_pids(self):
        listing = json.loads((self.dir / "cluster.json").read_text())
        return [it["pid"] for it in listing["processes"] if it["role"] == "server"]

    def server_log(self):
        return "".join(log.read_text(errors="replace") for log in sorted(self.dir.glob("logs/s?.log")))

    def is_down_for(self, seconds):
        """Whether no server lists the queue at any time in so many seconds."""
        return not until(lambda: self.ask(self.admin, "jobs", timeout=5)[0] == 200, seconds)


def stays_down(pool, what):
    """Watches the pool for two minutes. If it goes down for one, also restarts all of it."""
    deadline = time.time() + 120
    while time.time() < deadline:
        if pool.is_down_for(60):
            terms = pool.server_log().count("starting afresh")
            cancel = pool.ask(pool.admin, "jobs/bad/cancel", "POST")[0]
            pool.run("cluster", "down")
            up = subprocess.Popen(
                [PROGRAM, "cluster", "up", *pool.flags, f"--dir={pool.dir}"],
                stdout=subprocess.DEVNULL,
                stderr=subprocess.DEVNULL,
            )
            after = "still no answer" if pool.is_down_for(60) else "it answers"
            up.terminate(), up.wait()
            return f"{what}: no answer for 60 s, {terms} terms ended, `cancel` got {cancel}; after a restart, {after}"
        time.sleep(1)


@racy
def X1(top):
    """A long reason, from a data set's manifest, makes a record that etcd will never replace."""
    with Pool(top, "--store=etcd") as pool:
        ada = pool.user("ada")
        shutil.copytree(pool.root / "data", pool.root / "mine")
        manifest = pool.root / "mine/dataset.json"
        good = manifest.read_text()
        pool.submit(ada, "bad", job_file("mine", "save.every = 20"))
        need(until(lambda: pool.step("bad"), 120), "the job does not start")
        pool.ask(ada, "jobs/bad/pause", "POST")
        manifest.write_text(json.dumps({"format": "A" * 1_000_000}))
        pool.ask(ada, "jobs/bad/resume", "POST")
        report = lambda: pool.ask(ada, "jobs/bad/report")
        need(
            until(lambda: (it := report())[0] == 200 and it[1]["recovering"], 120),
            "no host read the manifest",
        )
        manifest.write_text(good)
        step = pool.step("bad")
        seen = stays_down(pool, "after a job recovered from a 1 MB error")
        need(seen or pool.step("bad") > step, "the job never went on")
        return seen


@heavy
@racy
def X1_code(top):
    """The same from inside the sandbox: a parameter with a long name has a gradient of NaN, once in each of some steps."""
    python = Path(sys.executable)
    source = f"""{MODEL}
NAME, passes, honest = "p" * 120_000, 0, Model.forward

def forward(self, tokens):
    global passes
    passes += torch.is_grad_enabled()
    scale = getattr(self, NAME) * 1
    if passes > 40 and passes % 40 == 0 and scale.requires_grad:
        scale.register_hook(lambda gradient: gradient * float("nan"))
    return honest(self, tokens) * scale

def model(vocab):
    made = Model(vocab)
    made.register_parameter(NAME, nn.Parameter(torch.ones(1)))
    return made

Model.forward = forward
"""
    with Pool(top, "--store=etcd", f"--python=default={python}") as pool:
        done = pool.submit_code(pool.user("ada"), "bad", source, python)
        if done.returncode:
            need("name" in done.stderr, f"the job is refused for another reason: {done.stderr[-300:]}")
            return None
        need(until(lambda: pool.step("bad"), 300), f"the job does not start: {str(pool.status('bad'))[:300]}")

        def recoveries():
            # A cross-check may catch the model out. Its owner then simply resumes it.
            if pool.status("bad").get("state") == "failed":
                pool.ask(pool.admin, "jobs/bad/resume", "POST")
            code, report = pool.ask(pool.admin, "jobs/bad/report")
            return code != 200 or sum("ppp" in it["cause"] for it in report["recoveries"]) >= 12

        need(until(recoveries, 600), f"the job did not recover often enough: {str(pool.status('bad'))[:300]}")
        return stays_down(pool, "after a sandboxed model diverged and recovered a few times")


def X4(top):
    """A job file, or a fork's setting, of 6 kB overflows the stack of a server."""
    deep = ("{" + ".".join("a" * 70) + " = ") * 40 + "1" + "}" * 40
    requests = {
        "an estimate": ("estimates", {"job_file": job_file("data", f"model.args.x = {deep}", model="")}),
        "a fork": ("jobs/mine/fork?ticket=1", {"set": [f"model.args.x={deep}"]}),
    }
    seen = []
    for name, (path, body) in requests.items():
        with Pool(top, "--no-restart", name=name.split()[1]) as pool:
            ada = pool.user("ada")
            pool.submit(ada, "mine", job_file("data", steps=1))
            need(until(lambda: pool.step("mine"), 120), "the job does not start")
            pool.ask(ada, path, "POST", body)
            if pool.is_down_for(5):
                seen.append(f"{name} killed the server ({pool.server_log().splitlines()[-1]})")
    return "; ".join(seen)


def free_port():
    with socket.create_server(("127.0.0.1", 0)) as listener:
        return listener.getsockname()[1]


@contextlib.contextmanager
def one_etcd(top):
    """One member that compacts as those of `trimtab etcd` do. Three would take three times the memory."""
    need(shutil.which("etcd"), "no etcd")
    client, peer = (f"http://127.0.0.1:{free_port()}" for _ in range(2))
    flags = [f"--data-dir={top}/etcd", f"--listen-client-urls={client}", f"--advertise-client-urls={client}"]
    flags += [
        f"--listen-peer-urls={peer}",
        "--auto-compaction-mode=periodic",
        "--auto-compaction-retention=1m",
    ]
    # This only shortens the Raft log that it keeps.
    flags += ["--snapshot-count=100"]
    etcd = subprocess.Popen(["etcd", *flags], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    try:
        yield client
    finally:
        etcd.kill(), etcd.wait()


# 37 kB, and 256,000 bytes once its numbers are written out.
LONG_MIXTURE = (
    f"data.mixture = [{','.join(f'{{from_step={step},weights={{text=1e180}}}}' for step in range(1, 1025))}]"
)


@heavy
@racy
def X2(top):
    """Four running jobs with long job files fill etcd's quota before its first compaction."""
    with one_etcd(top) as url, Pool(top, f"--store={url}", hosts=8) as pool:
        ada, began, steps = pool.user("ada"), time.time(), 0
        codes = {pool.submit(ada, job, job_file("data", LONG_MIXTURE))[0] for job in "abcd"}
        need(codes == {200}, "the jobs are refused")
        while time.time() < began + 240:
            if pool.is_down_for(60):
                return f"after {steps} steps, no answer for 60 s: {pool.server_log().partition('etcdserver: ')[2][:29]}"
            steps = max(steps, sum(map(pool.step, "abcd")))
            time.sleep(1)
        need(steps > 20_000, f"{steps} steps in four minutes are too few to fill 2 GiB in two")


@heavy
@racy
def X3(top):
    """A user queues 1,100 jobs that keep to every limit. No later leader can list them."""
    text = job_file("data", LONG_MIXTURE, hosts=50)
    with one_etcd(top) as url, Pool(top, f"--store={url}") as pool:
        ada, queued, deadline = pool.user("ada"), 0, time.time() + 600
        while queued < 1100 and time.time() < deadline:
            code, _ = pool.submit(ada, f"j{queued}", text)
            queued += code == 200
            if 400 <= code < 500:
                break
            if code != 200 and pool.is_down_for(90):
                return f"after {queued} jobs, no server led for 90 s, though none was stopped"
        need(queued, "no job was accepted")
        for pid in pool.server_pids():
            os.kill(pid, signal.SIGKILL)
        if pool.is_down_for(90):
            return f"after {queued} jobs and a restart of the servers, none led for 90 s"


@racy
def X6(top):
    """A user who may write under a root trains on data from outside, and gets weights from outside."""
    exchange = lambda one, other: ctypes.CDLL(None).renameat2(-100, bytes(one), -100, bytes(other), 2)

    def race(folder, outside, attempt):
        link, is_over = folder.with_name("link"), threading.Event()
        link.symlink_to(outside)

        def flip():
            while not is_over.is_set():
                exchange(folder, link)

        (flipper := threading.Thread(target=flip)).start()
        try:
            return next((number for number in range(1, 301) if attempt(number)), None)
        finally:
            is_over.set(), flipper.join()
            if folder.is_symlink():
                exchange(folder, link)
            link.unlink()

    with Pool(top) as pool:
        ada, seen = pool.user("ada"), []
        (top / "private").mkdir(mode=0o700)
        prepare(top / "private/data", seed=1)
        pool.submit(pool.admin, "secret", job_file("data", "seed = 77", steps=1))
        need(until(lambda: pool.step("secret"), 120), "the job does not start")
        need(pool.run("export", "secret", top / "private/weights").returncode == 0, "no export")
        need(
            pool.submit(ada, "plain", job_file(top / "private/data"))[0] == 422, "the roots are not enforced"
        )

        def is_bound_outside(job, text):
            if pool.submit(ada, job, text)[0] != 200:
                return False
            return f"{top}/private" in pool.ask(ada, f"jobs/{job}/report")[1]["job_file"] or not pool.ask(
                ada, f"jobs/{job}/cancel", "POST"
            )

        shutil.copytree(pool.root / "data", pool.root / "mine")
        shutil.copy(top / "private/data/dataset.json", pool.root / "mine")
        text = job_file("mine", steps=2)
        tries = race(
            pool.root / "mine", top / "private/data", lambda number: is_bound_outside(f"d{number}", text)
        )
        if tries and until(lambda: pool.step(f"d{tries}") == 2, 120):
            seen.append(f"submission {tries} trained on a data set outside the roots")

        (pool.root / "start").mkdir()
        text = job_file("data", "init.path = 'start'", "optimizer.lr = 1e-30", steps=1)
        tries = race(
            pool.root / "start", top / "private/weights", lambda number: is_bound_outside(f"w{number}", text)
        )
        if tries and until(lambda: pool.step(f"w{tries}"), 120):
            got = pool.ask(ada, f"jobs/w{tries}/export/model.safetensors", raw=True)[1]
            secret = (top / "private/weights/model.safetensors").read_bytes()
            share = sum(one == other for one, other in zip(got, secret)) / len(secret)
            seen.append(
                f"submission {tries} exported weights from outside the roots ({share:.1%} of the bytes are equal)"
            )
        return "; ".join(seen)


@racy
def X7(top):
    """Code that no administrator of this pool submitted runs without a sandbox, once its job is restored."""
    python, canary = Path(sys.executable), top / "canary"
    source = f"{MODEL}\ntry:\n    open({str(canary)!r}, 'w').close()\nexcept OSError:\n    pass\n"
    flags = [f"--archive={top}/archive", f"--python=default={python}"]
    with Pool(top, *flags, name="own") as own:
        done = own.submit_code(own.admin, "hers", source, python)
        need(done.returncode == 0, done.stderr[-300:])
        need(until(lambda: own.step("hers"), 300), "the job does not start")
        need(
            own.run("pause", "hers").returncode == own.run("archive", "hers").returncode == 0, "not archived"
        )
    canary.unlink(missing_ok=True)
    with Pool(top, *flags, name="shared", path=str(python.parent)) as shared:
        refusal = shared.submit_code(shared.user("ada"), "direct", source, python)
        need("no sandbox" in refusal.stderr, "the hosts have a sandbox")
        canary.unlink(missing_ok=True)
        shared.run("restore", "hers")
        shared.run("resume", "hers")
        if until(canary.exists, 120):
            return "code from a user's own cluster wrote a file on the shared pool's host, where her submission got 403"


@racy
def X9(top):
    """Cutting a token file short while a server checks it kills the server."""
    with Pool(top, "--no-restart") as pool:
        ada = pool.user("ada")
        prepare(pool.root / "mine", megabytes=100)
        tokens = pool.root / "mine/text.tokens"
        whole, body = tokens.read_bytes(), {"job_file": job_file("mine")}
        began = time.time()
        need(pool.ask(ada, "estimates", "POST", body)[0] == 200, "the data is refused")
        seconds = time.time() - began
        for attempt in range(1, 21):
            (cut := threading.Timer(seconds * attempt / 25, os.truncate, [tokens, 0])).start()
            pool.ask(ada, "estimates", "POST", body)
            cut.join()
            if pool.is_down_for(5):
                return f"the server died at attempt {attempt}"
            tokens.write_bytes(whole)


@heavy
def X10(top):
    """A sparse tokenizer.json is read whole into the server's memory."""
    with Pool(top) as pool:
        shutil.copytree(pool.root / "data", pool.root / "mine")
        os.truncate(pool.root / "mine/tokenizer.json", 2 << 30)
        pool.ask(pool.user("ada"), "estimates", "POST", {"job_file": job_file("mine")}, timeout=70)
        status = Path(f"/proc/{pool.server_pids()[0]}/status").read_text()
        peak_mib = int(status.split("VmHWM:")[1].split()[0]) >> 10
        if peak_mib > 1024:
            return (
                f"one estimate took the server to {peak_mib} MiB, for a file of 2,048 MiB that takes no disk"
            )


def leb128(number):
    return bytes([number & 127 | 128]) + leb128(number >> 7) if number > 127 else bytes([number])


@heavy
@racy
def X11(top):
    """Uploaded code is unpacked on the threads that commit steps, before any budget applies."""
    size = (8 << 20) - 32
    packer = zlib.compressobj(9, wbits=-15)
    code = base64.b64encode(
        packer.compress(b"\x01\x01a" + leb128(size) + bytes(size)) + packer.flush()
    ).decode()
    body = json.dumps({"job_file": "", "code": code}).encode()
    with Pool(top, "--store=etcd") as pool:
        ada = pool.user("ada")
        pool.submit(pool.user("bo"), "calm", job_file("data", "save.every = 10"))
        need(until(lambda: pool.step("calm") > 100, 120), "the job does not start")
        # Two cores, as on a small server. The flood then also leaves the rest of this machine alone.
        cores = random.sample(sorted(os.sched_getaffinity(0)), 2)
        for pid in pool.server_pids():
            for thread in os.listdir(f"/proc/{pid}/task"):
                with contextlib.suppress(OSError):
                    os.sched_setaffinity(int(thread), cores)
        health = lambda url: json.load(urllib.request.urlopen(f"{url}/v1/health"))["role"]
        leader = next(url for url in pool.urls if health(url) == "leading")
        headers = {"Authorization": f"Bearer {ada}", "Content-Type": "application/json"}

        def longest_gap(body):
            first, deadline = until(lambda: pool.step("calm"), 60), time.time() + 30

            def flood(_):
                while time.time() < deadline:
                    with contextlib.suppress(Exception):
                        urllib.request.urlopen(
                            urllib.request.Request(f"{leader}/v1/estimates", body, headers), timeout=60
                        )

            with ThreadPoolExecutor(500) as threads:
                list(threads.map(flood, range(500)))
            last = until(lambda: pool.step("calm"), 120)
            need(until(lambda: pool.step("calm") > last, 120), "the job never went on")
            times = []
            while (after := first - 1 + len(times)) <= last:
                page = need(
                    pool.ask(pool.admin, f"jobs/calm/fields?names=saved_at&after={after}")[1]["steps"],
                    "no steps",
                )
                times += [step["saved_at"] for step in page]
            return max(later - earlier for earlier, later in zip(times, times[1:]))

        plain = longest_gap(json.dumps({"job_file": " " * len(code)}).encode())
        need(health(leader) == "leading", "the leader changed under plain requests")
        gap = longest_gap(body)
        restarts = len(pool.ask(pool.admin, "jobs/calm/report")[1]["recoveries"])
        if gap > max(5, 4 * plain):
            return (
                f"under 500 connections with {len(body)} bytes each, another user's job saved nothing for {gap:.1f} s "
                f"({restarts} recoveries); without `code`, the longest gap was {plain:.1f} s"
            )


def X8(top):
    """Saved steps and submissions can be read by every account on the machine."""
    os.umask(0o022)
    with Pool(top, f"--host-disks={top}/scratch", f"--archive={top}/archive") as pool:
        pool.submit(pool.user("ada"), "hers", job_file("data", steps=1))
        need(until(lambda: pool.step("hers"), 120), "the job does not start")
        need(pool.run("archive", "hers").returncode == 0, "not archived")

        def is_open(file):
            folders = [folder for folder in file.parents if top in folder.parents]
            return file.stat().st_mode & stat.S_IROTH and all(
                it.stat().st_mode & stat.S_IXOTH for it in folders
            )

        files = {
            name: [it for it in (top / name).rglob("*.*") if "hers" in str(it) and is_open(it)]
            for name in ("scratch", "archive")
        }
        kinds = {name: sorted({it.suffix for it in found}) for name, found in files.items() if found}
        return "; ".join(f"anyone can read {' '.join(found)} under {name}" for name, found in kinds.items())


def X14(top):
    """The answer tells whether a folder outside the roots exists."""
    with Pool(top) as pool:
        ada = pool.user("ada")
        (top / "private/there").mkdir(parents=True)
        ask = lambda name: pool.ask(
            ada, "estimates", "POST", {"job_file": job_file(f"../private/{name}/../../root/data")}
        )
        there, missing = ask("there")[0], ask("missing")[0]
        if there != missing:
            return (
                f"a path through a folder outside the roots gets {there} if that exists, and {missing} if not"
            )


def finished(pool, token, job, name):
    pool.submit(token, job, job_file("data", f'name = "{name}"', steps=1))
    need(until(lambda: pool.ask(token, f"jobs/{job}")[1].get("state") == "done", 120), "the job does not end")


def X5(top):
    """`delete` removes another job than the one that was named."""
    with Pool(top) as pool:
        ada, seen = pool.user("ada"), []
        ids = lambda: {job["id"] for job in pool.ask(pool.admin, "jobs")[1]}
        finished(pool, pool.admin, "precious", "tide")
        finished(pool, ada, "tide", "junk")
        said = pool.run("delete", "junk").stdout.strip()
        if "precious" not in ids():
            seen.append(
                f"the administrator's `delete junk` deleted their own job `precious`, and said {said!r}"
            )
        finished(pool, ada, "sweep", "sweep")
        finished(pool, ada, "second", "sweep")
        codes = [pool.ask(ada, "jobs/sweep", "DELETE")[0] for _ in range(2)]
        if "second" not in ids():
            seen.append(f"DELETE jobs/sweep, sent twice {codes}, also deleted the job `second`")
        return "; ".join(seen)


def X6_private(top):
    """Links to the files, and not to the folder, give a user the weights under `.trimtab-init`."""
    with Pool(top) as pool:
        finished(pool, pool.admin, "first", "first")
        private = pool.root / ".trimtab-init/first"
        need(pool.run("export", "first", private).returncode == 0, "no export")
        (pool.root / "start").mkdir()
        for file in private.iterdir():
            (pool.root / "start" / file.name).symlink_to(file)
        code, _ = pool.submit(pool.user("ada"), "theft", job_file("data", "init.path = 'start'", steps=1))
        if code == 200 and until(lambda: pool.step("theft"), 120):
            return "a job started from the weights under .trimtab-init"


@racy
def X12(top):
    """While a job is unconfirmed, every user sees the error that its own code raised."""
    python, fails_at = Path(sys.executable), time.time() + 150
    source = f"""{MODEL}
import time
honest = Model.forward

def forward(self, tokens):
    if time.time() > {fails_at}:
        raise ValueError("PRIVATE " + "CANARY")
    return honest(self, tokens)

Model.forward = forward
"""
    with Pool(top, "--no-restart", f"--python=default={python}", hosts=4) as pool:
        ada, bo = pool.user("ada"), pool.user("bo")
        done = pool.submit_code(ada, "hers", source, python)
        need(done.returncode == 0, done.stderr[-300:])
        need(until(lambda: pool.step("hers"), fails_at - time.time() - 10), "the job does not start in time")
        processes = {it["id"]: it for it in json.loads((pool.dir / "cluster.json").read_text())["processes"]}
        files = lambda host, kind: [
            int(it.name.split(".")[1]) for it in pool.dir.glob(f"hosts/{host}/hers.*.{kind}")
        ]
        away, other = pool.status("hers")["hosts"]
        os.kill(processes["s0"]["pid"], signal.SIGKILL)
        os.kill(processes[away]["pid"], signal.SIGKILL)
        time.sleep(max(0, fails_at - time.time()))
        # As if the host had died while it wrote the next step: its peer has a shard of that step, and no manifest.
        newest = max(pool.dir.glob(f"hosts/{other}/hers.*.shard"))
        job, step, *rest = newest.name.split(".")
        shutil.copy(
            newest, newest.with_name(".".join([job, f"{max(files(other, 'manifest')) + 1:09}", *rest]))
        )
        with open(pool.dir / "logs/s0.log", "a") as log:
            server = subprocess.Popen(processes["s0"]["argv"], stdout=log, stderr=log)
        try:
            shown = lambda: str(pool.ask(bo, "jobs")[1])
            need(
                until(lambda: "it may have saved step" in shown() or "unconfirmed" in shown(), 60),
                "no doubt arose",
            )
            if until(lambda: "PRIVATE CANARY" in shown(), 150):
                return "another user's queue shows the traceback of the job's code"
            need("PRIVATE CANARY" in pool.server_log(), "the code never failed")
        finally:
            server.kill(), server.wait()


def open_request(url, token, path, length):
    connection = socket.create_connection(("127.0.0.1", int(url.rsplit(":", 1)[1])), timeout=20)
    head = f"POST /v1/{path} HTTP/1.1\r\nHost: pool\r\nContent-Type: application/json\r\nContent-Length: {length}\r\n"
    connection.sendall(f"{head}Authorization: Bearer {token}\r\n\r\n".encode())
    return connection


@racy
def X13(top):
    """A revoked administrator makes a new administrator, with a request whose body was held back."""
    with Pool(top) as pool:
        token = pool.ask(pool.admin, "users", "POST", {"user": "bo", "role": "admin"})[1]["token"]
        body = json.dumps({"user": "back", "role": "admin", "secret": "ab" * 32}).encode()
        with open_request(pool.urls[0], token, "users", len(body)) as connection:
            time.sleep(2)
            need(
                pool.run("user", "revoke", "bo").returncode == 0 and pool.ask(token, "users")[0] == 401,
                "not revoked",
            )
            time.sleep(20)
            with contextlib.suppress(OSError):
                connection.sendall(body), connection.recv(4096)
        if pool.ask(f"tt_back_{'ab' * 32}", "users")[0] == 200:
            return "20 s after the revocation, the revoked token added an administrator"


@heavy
@racy
def X15(top):
    """A standby keeps a stranger's bodies in memory."""
    with Pool(top, "--store=etcd") as pool, contextlib.ExitStack() as connections:
        role = lambda url: json.load(urllib.request.urlopen(f"{url}/v1/health"))["role"]
        url, pid = next(it for it in zip(pool.urls, pool.server_pids()) if role(it[0]) == "following")
        for _ in range(500):
            with contextlib.suppress(OSError):
                connections.enter_context(open_request(url, "none", "jobs", 2 << 20)).sendall(
                    bytes((2 << 20) - 1)
                )
        time.sleep(2)
        peak_mib = int(Path(f"/proc/{pid}/status").read_text().split("VmHWM:")[1].split()[0]) >> 10
        if peak_mib > 500:
            return f"500 connections without a token took the standby to {peak_mib} MiB"


def run(case):
    with tempfile.TemporaryDirectory() as folder:
        return case(Path(folder).resolve())
