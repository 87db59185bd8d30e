"""Cases about what a pool has stored."""

import json
import os
import shutil
import subprocess
import tempfile
import time
from pathlib import Path

from known_issues.small_pool import SmallPool
from known_issues.support import need, racy, until
from known_issues.training import call

STEP = 1000


@racy
def E6(work: Path) -> str | None:
    """It sets its scene only if `TRIMTAB_OLD_RELEASE` names the program of `14289529`."""
    old = need(os.environ.get("TRIMTAB_OLD_RELEASE"), "TRIMTAB_OLD_RELEASE is not set")
    SmallPool(work, hosts=0)
    (work / "job.toml").write_text(
        f'steps = 2\ndata.path = "{work}/data"\nmodel.seq_len = 16\neval.tokens = 256'
    )
    pool = ["--dir", str(work / "pool"), "--json"]
    call("cluster", "up", "--hosts=2", *pool)
    call("submit", work / "job.toml", "--id=saved", *pool)
    call("cluster", "down", *pool)
    if subprocess.run([old, "cluster", "up", "--hosts=2", *pool], check=False).returncode:
        return None
    queue = subprocess.run([old, "queue", *pool], check=False, capture_output=True, text=True)
    return "its queue lacks the job" if queue.returncode == 0 and "saved" not in queue.stdout else None


@racy
def E41(work: Path, sources: int = 1024) -> str | None:
    """The store and one copy of a step are lost, and the other's host is away. With 16 sources the job goes on."""
    pool = SmallPool(work, hosts=5)
    shutil.rmtree(work / "data")
    (work / "short.txt").write_text((work / "text.txt").read_text()[:4000])
    names = (f"--source={number:064}={work / 'short.txt'}" for number in range(sources))
    call("data", "prepare", work / "data", *names, "--vocab=256")
    pool.start_server()
    hosts = {name: pool.start_host(name) for name in pool.hosts}
    small = "tokens_per_step = 16\nmodel.layers = 1\nmodel.experts = 2\neval.every = 0"
    pool.submit("job", f"steps = {9 * STEP}\nhosts = 2\nsave.every = {STEP}\n{small}")
    pool.await_step("job", STEP)
    pool.kill_server()
    wiped, away = (name for name in hosts if any((work / name).glob(f"job.{STEP:09}*.manifest")))
    for name in wiped, away:
        hosts[name].kill()
        hosts[name].wait()
    shutil.rmtree(work / "s0")
    for file in (work / wiped).glob(f"job.{STEP:09}*"):
        file.unlink()
    pool.start_host(wiped)
    pool.start_server()
    need(until(lambda: pool.ask("jobs"), 60), "the store was not rebuilt")

    def waits() -> bool:
        return all("manifest" in (job["reason"] or "") for job in pool.ask("jobs"))

    time.sleep(5)
    return None if until(lambda: not waits(), 25) else f"it waits: {pool.ask('jobs')[0]['reason']}"


@racy
def W3(work: Path) -> str | None:
    """It shows only if the two pauses land where the history is cut into other files."""
    SmallPool(work, hosts=0)
    (work / "job.toml").write_text(
        f'steps = 100000\ntokens_per_step = 64\ndata.path = "{work}/data"\nsave.keep_every = 10\neval.tokens = 256\n'
        "model = { seq_len = 16, layers = 1, hidden = 16, heads = 2, experts = 4, expert_width = 16 }"
    )
    pool, up = (
        ["--dir", str(work / "pool"), "--json"],
        ["cluster", "up", "--hosts=2", f"--archive={work}/archive"],
    )
    restore = ["restore", "first", "--id=j", "--step=20", *pool]

    def ask(*words: str) -> subprocess.CompletedProcess[str]:
        return subprocess.run(
            [os.environ["TRIMTAB_BIN"], *words], check=False, capture_output=True, text=True
        )

    def saved_step() -> int:
        return json.loads(ask("status", "first", *pool).stdout)["saved_step"]

    def archive_after(step: int) -> None:
        need(until(lambda: saved_step() > step, 120), "the job does not advance")
        call("pause", "first", *pool)
        call("archive", "first", *pool)

    call(*up, *pool)
    call("submit", work / "job.toml", "--id=first", "--no-wait", *pool)
    archive_after(25)
    # This file keeps the new job out of the archive.
    (work / "archive/j").touch()
    call(*restore)
    for _ in range(3):
        call("resume", "first", *pool)
        archive_after(saved_step() + 130)
    call("archive", "prune", *pool)
    call("cluster", "down", *pool)
    for manifest in work.glob("pool/hosts/*/j.*.manifest"):
        manifest.unlink()
    call(*up, *pool)
    refusal = ask(*restore).stderr
    return refusal if "neither the pool nor the archive has" in refusal else None


def run(case):
    return case(Path(tempfile.mkdtemp()))
