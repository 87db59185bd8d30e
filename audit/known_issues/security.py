"""Cases about what one user can learn of the pool, each in a local cluster of its own."""

import subprocess
import tempfile
from pathlib import Path

from known_issues.support import PROGRAM, need, until

JOB = """
steps = 10_000_000
tokens_per_step = 256
data.path = "root/data"
model = { layers = 1, hidden = 8, heads = 1, seq_len = 16, experts = 4, top_k = 1, expert_width = 8 }
"""


def is_refused_as_no_manifest(top, outside):
    """Exchanges a job's manifest for a link to `outside`, and reads in its log why hosts refuse that."""

    def trimtab(line):
        return subprocess.run([PROGRAM, *line.split()], cwd=top, capture_output=True, text=True, check=False)

    def succeed(line):
        done = trimtab(line)
        need(done.returncode == 0, f"{line}: {done.stderr[-300:]}")

    (top / "text").mkdir(parents=True)
    (top / "root").mkdir()
    (top / "text/a.txt").write_text("some text " * 10_000)
    (top / "job.toml").write_text(JOB)
    succeed("data prepare root/data --source text=text")
    try:
        succeed("cluster up --dir pool --hosts 2 --threads 1 --data-root root")
        succeed("submit job.toml --id job --no-wait --dir pool")
        succeed("pause job --dir pool")
        (top / "link").symlink_to(outside)
        (top / "link").replace(top / "root/data/dataset.json")
        succeed("resume job --dir pool")
        need(until(lambda: "root/data" in trimtab("logs job --dir pool").stdout, 600), "no host refused")
        return "is not a data set's manifest" in trimtab("logs job --dir pool").stdout
    finally:
        trimtab("cluster down --dir pool")


def N145(top):
    """The hosts' refusal of a changed link tells the job's owner whether a file outside the roots exists."""
    (top / "private").mkdir(mode=0o700)
    (top / "private/there").write_text("secret")
    there = is_refused_as_no_manifest(top / "one", top / "private/there")
    missing = is_refused_as_no_manifest(top / "other", top / "private/missing")
    if there != missing:
        return "the job's log says that a file outside the roots is no manifest only if that file exists"


def run(case):
    with tempfile.TemporaryDirectory() as folder:
        return case(Path(folder).resolve())
