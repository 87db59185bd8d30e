"""Fills a small pool with a release's program, and stores it in old_pools/ for test_old_pools.py.

    python python/tests/make_old_pool.py RELEASE PROGRAM

It needs etcd, and a `python3` with PyTorch. A stored pool stands for what users have, so never make one again.
Beside the pool's folder, its archive and its data, each holds `answers.json`, with what that program answered.
"""

import hashlib
import json
import random
import shutil
import subprocess
import sys
import tempfile
import time
from pathlib import Path

import torch

HERE = Path(__file__).parent
KEPT_STEP = 6
FURTHER_STEPS = 6
JOB = f"""
tokens_per_step = 256
optimizer.schedule = "constant"
eval = {{ tokens = 64, every = 0 }}
balance.capacity_factor = 1.0
save.keep_every = {KEPT_STEP}
"""
NATIVE = "model = { hidden = 16, layers = 1, seq_len = 16, experts = 4, expert_width = 8 }\n"
OWN = """
model.code = "code"
model.seq_len = 16
model.args = { layers = 1, hidden = 8, width = 8, experts = 4 }
"""
# Release 1e2aad9c gives these other bits on several hosts than on one: in step 1, or with `TINY` in step 2.
SHARED = """
optimizer.eps = 1e-15
model = {{ hidden = 16, layers = 6, seq_len = 16, experts = 4, expert_width = 8, shared_experts = 1, router_projection = false, init_std = {} }}
"""
TINY = (
    SHARED.format(0.0001)
    + "optimizer.lr = 0.3\noptimizer.warmup_steps = 1\nnumerics.tiny_gradients = false\nseed = 1\n"
)
PIPELINE = "parallelism = { pipeline_stages = 2, microbatch_tokens = 32 }\n"
SPLIT_BOUNDS = {
    "split": SHARED.format(0.5) + "hosts = 2\nsave.every = 6\nsteps = 6",
    "split-pipeline": SHARED.format(0.5) + PIPELINE + "hosts = 3\nseed = 3\nsteps = 1",
}
# The pool is stopped within its slow fourth step, so its third is still a gradient log. The tests lack a host for it to go on.
LOGGED = (
    TINY
    + """hosts = 6
min_hosts = 6
steps = 5
save.snapshot_every = 4
"""
)
RAMP = "[{ from_step = 1, tokens = 256 }, { from_step = 4, tokens = 4194304 }]"
SHAPES = SPLIT_BOUNDS | {
    "done": NATIVE + 'hosts = 2\nbalance.overflow = "drop"\nsteps = 9',
    "archived": NATIVE + "hosts = 3\nsave.copies = 3\nseed = 2\nsteps = 8",
    "paused": NATIVE + "hosts = 3\nsave.snapshot_every = 4\nsteps = 100000",
    "cancelled": NATIVE + 'hosts = 2\nsave.every = 3\noptimizer.kind = "muon"\nsteps = 100000',
    "torch": OWN + "hosts = 2\nsteps = 100000",
    "spot": NATIVE + "hosts = 7\nseed = 3\nsteps = 7",
    "adapters": 'init.path = "{home}/data/base"\nmodel.seq_len = 16\nlora.rank = 2\nhosts = 2\nsteps = 100000',
}
# With 79db17ff, each rule had a key. All of them change the bits of these jobs, which are paused after `RULES_STEP`.
RULES_STEP = 60
PHASES = ", ".join(f"{{ from_step = {it}, weights = {{ a = 1, b = {30 + it} }} }}" for it in range(1, 13))
ENDLESS = """
steps = 100000
tokens_per_step = 256
optimizer = { schedule = "constant", eps = 1e-15, lr = 0.03, warmup_steps = 1 }
balance.capacity_factor = 1.0
eval.tokens = 64
eval.every = 3
hosts = 2
"""
GROUPS = f"""
model = {{ family = "glm4_moe", hidden = 8, heads = 1, layers = 2, seq_len = 16, experts = 8, expert_width = 4, expert_groups = 4, top_groups = 1, top_k = 2, init_std = 0.0001 }}
spikes.skip_above = 1
data.mixture = [{PHASES}]
{PIPELINE}"""
TUNED = 'init.path = "{home}/data/base"\nmodel.seq_len = 16\nlora.rank = 2\n'
TABLE = 'model = { code = "table", seq_len = 16, args = { table = { b = 2, a = 1 } } }\n'
TABLE_CODE = """
plain = model


def model(vocab, table):
    return plain(vocab, layers=1, hidden=8, width=8, experts=4, kernel=next(iter(table.values())))
"""
RULE_JOBS = {
    "rules": GROUPS,
    "no-tiny": GROUPS + "numerics.tiny_gradients = false",
    "no-quotas": GROUPS + "data.carries_quotas = false",
    "no-skips": GROUPS + "spikes.counts_skips = false",
    "no-groups": GROUPS + "balance.leaves_full_groups = false",
    "tuned": TUNED,
    "tuned-coarsely": TUNED + 'eval.fine_rows = false\nmodel.frozen_in_f32 = "none"',
    "torch-written": TABLE,
    "torch-sorted": TABLE
    + "torch = { key_order = [], allow_weaker_guard = true }\nnumerics.tiny_gradients = false",
}
SWEEP = ["--vary=optimizer.lr=0.01,0.003", "--set=name=rates", "--set=steps=6"]


def home_of(release):
    """Where the pool was made. Its jobs name the data in that folder."""
    return Path(f"/tmp/trimtab-pool-{release}")


def torch_platform():
    """What the bits of a PyTorch job depend on."""
    lines = Path("/proc/cpuinfo").read_text().splitlines()
    return [torch.__version__, *sorted({line for line in lines if line.startswith(("model", "flags"))})]


def digest_of(content):
    return hashlib.sha256(content).hexdigest()


class Pool:
    """The cluster in `folder`, as its users see it through `program`."""

    def __init__(self, program, folder, data, *flags):
        self.program, self.folder = program, folder
        self.flags = [
            "--hosts=4",
            "--threads=1",
            f"--data-root={data}",
            f"--archive={folder}/archive",
            *flags,
        ]

    def attempt(self, *words):
        command = [self.program, *map(str, words), f"--dir={self.folder}/cluster", "--json"]
        return subprocess.run(
            command, check=False, capture_output=True, text=True, timeout=300, cwd=self.folder
        )

    def __call__(self, *words):
        done = self.attempt(*words)
        assert done.returncode == 0, (words, done.stdout[-1000:], done.stderr[-1000:])
        return [json.loads(line) for line in done.stdout.splitlines()]

    def __enter__(self):
        self("cluster", "up", *self.flags)
        return self

    def __exit__(self, *_):
        self("cluster", "down")

    def await_status(self, job, holds):
        deadline = time.monotonic() + 300
        while not holds(status := self("status", job)[0]):
            assert status["state"] != "failed" and time.monotonic() < deadline, status
            time.sleep(0.01)
        return status

    def stop_after(self, job, step, order="pause"):
        self.await_status(job, lambda status: status["saved_step"] >= step)
        self(order, job)

    def weights(self, job, *flags):
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            self("export", job, out, *flags)
            return digest_of(Path(out, "model.safetensors").read_bytes())

    def drops(self, job, *flags):
        rows = self("drops", job, *flags)
        return {"count": len(rows), "digest": digest_of(json.dumps(rows, sort_keys=True).encode())}

    def adapter(self, job, step):
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            (exported,) = self("export", job, out, "--adapter")
            assert exported["step"] == step, f"{job} was exported at step {exported['step']}, not {step}"
            return digest_of(Path(out, "adapter_model.safetensors").read_bytes())

    def view(self, job):
        status = self("status", job)[0]
        return {key: status.get(key) for key in ("name", "user", "saved_step", "digest", "parent")} | {
            "steps": self("steps", job),
            "drops": self.drops(job),
            "rerouted": self.drops(job, "--rerouted"),
            "weights": self.weights(job),
            "kept weights": self.weights(job, f"--step={min(KEPT_STEP, status['saved_step'])}"),
        }

    def digests_until(self, job, step):
        return [record.get("digest") for record in self("steps", job)[:step]]

    def fork(self, job, *flags):
        """Trains on from the kept step with another learning rate, and returns the new job's id."""
        new, last = f"{job}-fork", KEPT_STEP + FURTHER_STEPS
        changes = [f"--set=steps={last}", f"--set=name={new}", "--set=optimizer.lr=0.001"]
        self("fork", job, f"--id={new}", f"--step={KEPT_STEP}", *changes, *flags)
        return new


def prepare_data(program, home):
    draw = random.Random(7)
    words = ["".join(draw.choices("etaoinshrdlu", k=draw.randint(2, 8))) for _ in range(400)]
    text = home / "words.txt"
    text.write_text(" ".join(draw.choices(words, [1 / (rank + 1) for rank in range(400)], k=10000)))
    subprocess.run([program, "data", "prepare", home / "data", f"--source=text={text}"], check=True)
    (other := home / "upper.txt").write_text(text.read_text().upper())
    sources = [f"--source=a={other}", f"--source=b={text}"]
    subprocess.run([program, "data", "prepare", home / "data/two", *sources], check=True)


def write_job(job, folder, home):
    shape = (SHAPES | {"logged": LOGGED})[job].replace("{home}", str(home))
    (folder / "job.toml").write_text(f'name = "{job}"\ndata.path = "{home}/data"{JOB}{shape}')
    return folder / "job.toml"


def write_rule_job(job, folder, home):
    shutil.copytree(folder / "data/table", folder / "table", dirs_exist_ok=True)
    shape = RULE_JOBS[job].replace("{home}", str(home))
    (folder / "job.toml").write_text(f'name = "{job}"\ndata.path = "{home}/data/two"{ENDLESS}{shape}')
    return folder / "job.toml"


def fill_with_rule_jobs(pool):
    """Returns the step at which each is paused."""
    shutil.copytree(pool.folder / "code", pool.folder / "data/table")
    with open(pool.folder / "data/table/model.py", "a") as code:
        code.write(TABLE_CODE)
    for job, shape in RULE_JOBS.items():
        pool("submit", write_rule_job(job, pool.folder, pool.folder), f"--id={job}", "--no-wait")
        pool.stop_after(job, RULES_STEP if GROUPS in shape else 3)
        pool("archive", job)
    return {job: pool("status", job)[0]["saved_step"] for job in RULE_JOBS}


def go_on_with_rule_job(pool, job, step):
    """Returns the results of a fork at `step` and of the job itself, until some steps later."""
    last = step + 3 * FURTHER_STEPS
    pool("fork", job, f"--id={job}-fork", f"--set=steps={last}", "--set=optimizer.lr=0.02")
    pool("resume", job)
    pool.stop_after(job, last)
    records = [it for name in (job, f"{job}-fork") for it in pool("steps", name)[:last]]
    return [[it.get("digest"), it.get("heldout_loss")] for it in records]


def fill(pool):
    """Returns what the pool then answers."""
    shutil.copytree(HERE.parents[1] / "examples/models/handwritten", pool.folder / "code")
    for job, shape in SHAPES.items():
        if job == "adapters":
            pool("export", "done", "data/base")
        pool("submit", write_job(job, pool.folder, pool.folder), f"--id={job}", "--no-wait")
        if "100000" not in shape:
            pool.await_status(job, lambda status: status["state"] == "done")
        else:
            pool.stop_after(job, KEPT_STEP + 3, "cancel" if job == "cancelled" else "pause")
    pool("sweep", write_job("done", pool.folder, pool.folder), *SWEEP)
    jobs = [*SHAPES, pool.fork("done")]
    jobs += [job["id"] for job in pool("queue") if job["id"] not in jobs]
    for job in jobs:
        pool("archive", job)
    views = {job: pool.view(job) for job in jobs}
    pool("delete", "archived")
    pool("drain", "h3")
    tokens = {user: pool("user", "add", user)[0]["token"] for user in ("kept", "revoked")}
    pool("user", "revoke", "revoked")
    states = {job["id"]: job["state"] for job in pool("queue")}
    logs = {job: pool("logs", job) for job in states}
    rule_steps = fill_with_rule_jobs(pool)
    pool(
        "submit",
        write_job("logged", pool.folder, pool.folder),
        f"--set=tokens_per_step={RAMP}",
        "--id=logged",
        "--no-wait",
    )
    pool.await_status("logged", lambda status: status["saved_step"] == 3)
    answers = {
        "views": views,
        "states": states,
        "logs": logs,
        "rule steps": rule_steps,
        "tokens": tokens,
        "users": pool("user", "list"),
    }
    return answers | {
        "adapter": pool.adapter("adapters", views["adapters"]["saved_step"]),
        "sweep": pool("sweep", "show", "rates"),
        "logged": pool.view("logged"),
    }


def go_on(pool, views):
    """Returns the digests with which the release itself continues the stored jobs."""
    digests = {}
    pool("cancel", "logged")
    for job in "paused", "torch", "adapters":
        last = views[job]["saved_step"] + FURTHER_STEPS
        pool("resume", job)
        pool.stop_after(job, last)
        digests[job] = pool.digests_until(job, last)
    for job in "paused", "cancelled", "torch", "split":
        fork = pool.fork(job)
        digests[fork] = pool.digests_until(fork, KEPT_STEP + FURTHER_STEPS)
    return digests


def make(release, program):
    home = home_of(release)
    home.mkdir()
    prepare_data(program, home)
    pool, stored = Pool(program, home, home / "data", "--store=etcd", "--spot=3"), home / "stored"
    with pool:
        answers = fill(pool)
    stored.mkdir()
    subprocess.run(
        ["cp", "-a", "--sparse=always", "cluster", "archive", "data", stored], cwd=home, check=True
    )
    with pool:
        answers |= {"later digests": go_on(pool, answers["views"]), "torch platform": torch_platform()}
        steps = answers["rule steps"].items()
        answers["rule results"] = {job: go_on_with_rule_job(pool, job, step) for job, step in steps}
    (stored / "answers.json").write_text(json.dumps(answers))
    # The processes' own logs are no part of what a pool has stored.
    shutil.rmtree(stored / "cluster/logs")
    tar = ["tar", "--create", "--sparse", "--owner=0", "--group=0", "--use-compress-program=xz -9"]
    subprocess.run([*tar, f"--file={HERE}/old_pools/{release}.tar.xz", "."], cwd=stored, check=True)
    shutil.rmtree(home)


if __name__ == "__main__":
    make(sys.argv[1], Path(sys.argv[2]).resolve())
