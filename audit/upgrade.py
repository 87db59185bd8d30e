"""A pool that an earlier build filled is started by a later one. Nothing that was confirmed may be lost or changed.

    python3 audit/upgrade.py EARLIER_PROGRAM PROGRAM FOLDER

The upgrade is done four times from the same disks: with the store, after many starts that were killed, with the store lost, and from the archive alone.
An unfinished job may refuse to resume under other arithmetic, but it must be readable, exportable and forkable.
"""

import argparse
import hashlib
import json
import os
import shutil
import subprocess
import sys
import tempfile
import time
import urllib.error
import urllib.request
from contextlib import suppress
from pathlib import Path

from common import report
from orders import SHAPES, job_file
from pool import make_data

# Requests are written by hand here, and go to loopback without TLS.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"


class Pool:
    def __init__(self, program, folder):
        self.program, self.folder = program, folder

    def __call__(self, *words):
        command = [self.program, *map(str, words), f"--dir={self.folder}/cluster", "--json"]
        done = subprocess.run(command, capture_output=True, text=True, timeout=200)
        self.error = done.stderr.strip()[-300:]
        return None if done.returncode else [json.loads(line) for line in done.stdout.splitlines()]

    def __enter__(self):
        flags = [
            "--hosts=5",
            "--threads=1",
            f"--data-root={self.folder}/data",
            f"--archive={self.folder}/archive",
        ]
        assert self("cluster", "up", *flags) is not None, self.error
        return self

    def __exit__(self, *_):
        self("cluster", "down")

    def accepts(self, token):
        url = json.loads((self.folder / "cluster/cluster.json").read_text())["url"]
        try:
            urllib.request.urlopen(
                urllib.request.Request(f"{url}/v1/jobs", headers={"Authorization": f"Bearer {token}"})
            )
        except urllib.error.HTTPError as error:
            return {401: False}.get(error.code, error.code)
        return True

    def exported(self, job, *flags):
        with tempfile.TemporaryDirectory(dir=self.folder) as out:
            if self("export", job, out, *flags) is None:
                return self.error
            return hashlib.sha256(Path(out, "model.safetensors").read_bytes()).hexdigest()

    def view(self, job):
        status = (self("status", job) or [{}])[0]
        return {key: status.get(key) for key in ("state", "saved_step", "digest")} | {
            "steps": self("steps", job),
            "drops": self("drops", job),
            "rerouted": self("drops", job, "--rerouted"),
            "export": self.exported(job),
            "kept export": self.exported(job, "--step=20"),
        }


def fill(pool):
    for shape in SHAPES:
        for order, steps in ("done", 45), ("pause", 100_000), ("cancel", 100_000):
            job, file = f"{shape}-{order}", pool.folder / "job.toml"
            file.write_text(job_file(shape, steps, name=job).replace("/run/pool", str(pool.folder)))
            pool("submit", file, f"--id={job}", "--no-wait")
            while pool("status", job)[0]["saved_step"] < 45:
                time.sleep(0.05)
            if order != "done":
                pool(order, job)
            assert pool("archive", job), pool.error
    pool("fork", "log-done", "--id=fork", "--step=20", "--set=steps=50")
    pool("fork", "log-done", "--id=deleted", "--set=steps=50")
    assert pool("archive", "fork") and pool("delete", "deleted") and pool("drain", "h4") is not None, (
        pool.error
    )
    tokens = {user: pool("user", "add", user)[0]["token"] for user in ("kept", "revoked")}
    pool("user", "revoke", "revoked")
    return tokens, {job["id"]: pool.view(job["id"]) for job in pool("queue")}


def is_within(earlier, later):
    """A later build may add fields to a record."""
    if isinstance(earlier, dict) and isinstance(later, dict):
        return all(key in later and is_within(value, later[key]) for key, value in earlier.items())
    if isinstance(earlier, list) and isinstance(later, list):
        return len(earlier) == len(later) and all(map(is_within, earlier, later))
    return earlier == later


def check(pool, tokens, views, is_restored):
    if is_restored:
        for job in views:
            yield pool("restore", job), f"{job} is restored {pool.error}"
    else:
        yield (
            [pool.accepts(token) for token in tokens.values()] == [True, False],
            "only the revoked token is refused",
        )
        yield (state := pool("hosts")[-1]["state"]).startswith("drain"), f"the drained host is {state}"
    yield (
        (ids := sorted(job["id"] for job in pool("queue") or [])) == sorted(views),
        f"the queue has {len(ids)} jobs",
    )
    for job, earlier in views.items():
        later = pool.view(job)
        differs = [
            key
            for key in earlier
            if not is_within(earlier[key], later[key]) and (key, is_restored) != ("state", True)
        ]
        yield not differs, f"{job} reads as it did {[(key, f'{later[key]!s:.200}') for key in differs] or ''}"
        yield pool("verify", job), f"{job} passes verify {pool.error}"
        last = earlier["saved_step"] + 3
        pool("fork", job, f"--id={job}-fork", f"--set=steps={last}", f"--set=name={job}-fork")
        error, steps = pool.error, pool("steps", f"{job}-fork") or []
        is_whole = len(steps) == last and is_within(earlier["steps"], steps[:-3])
        yield is_whole, f"a fork of {job} has its records, and trains on {'' if is_whole else error}"


def kill_starts(program, folder):
    """Each start gets a little further. Its processes are known by a mark in their environment."""

    def kill_marked():
        killed = 0
        for path in Path("/proc").glob("[0-9]*/environ"):
            with suppress(OSError):
                if f"AUDIT_START={os.getpid()}\0".encode() in path.read_bytes():
                    os.kill(int(path.parent.name), 9)
                    killed += 1
        return killed

    environment = os.environ | {"AUDIT_START": str(os.getpid())}
    for words in ["archive", "init", folder / "archive"], ["cluster", "up", f"--dir={folder}/cluster"]:
        for number in range(30):
            quiet = {"stdout": subprocess.DEVNULL, "stderr": subprocess.DEVNULL}
            with subprocess.Popen([program, *words], env=environment, **quiet) as process:
                time.sleep(0.003 * 1.25**number)
                process.kill()
                while kill_marked():
                    pass


def run(earlier, later, folder):
    folder.mkdir()
    make_data(earlier, folder / "data")
    with Pool(earlier, folder) as pool:
        tokens, views = fill(pool)
    for name in "cluster", "archive":
        shutil.move(folder / name, folder / f"{name}.earlier")
    is_broken = False
    ways = {"with the store": [], "killed": [], "without it": ["cluster/servers"], "archive": ["cluster"]}
    for way, removed in ways.items():
        for name in "cluster", "archive":
            shutil.rmtree(folder / name, ignore_errors=True)
            subprocess.run(["cp", "-a", folder / f"{name}.earlier", folder / name], check=True)
        for name in removed:
            shutil.rmtree(folder / name)
        if way == "killed":
            kill_starts(later, folder)
        with Pool(later, folder) as pool:
            is_broken |= report(check(pool, tokens, views, way == "archive"), way)
    return is_broken


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    for name in "earlier", "program", "folder":
        parser.add_argument(name, type=lambda path: Path(path).resolve())
    options = parser.parse_args()
    sys.exit(run(options.earlier, options.program, options.folder))
