"""Cases in which a host of a local cluster is slow."""

import json
import os
import tempfile
import time
from contextlib import suppress
from pathlib import Path
from types import SimpleNamespace

import ailments
from known_issues.support import need, racy, until
from known_issues.training import call
from machine import descendants

ROOT = Path(__file__).parents[2]
JOB = """steps = 100000
tokens_per_step = 960
hosts = 2
model = { code = "model", seq_len = 20, args = { layers = 2, hidden = 16, experts = 7, top_k = 2 } }
eval.tokens = 400
data.path = "data"
"""


@racy
def N482(work):
    """A job with its own model starts on two hosts of four, one of which has a twentieth of a processor."""
    (work / "model").mkdir()
    (work / "model/model.py").write_text((ROOT / "audit/jobs/fifth/model/model.py").read_text())
    (work / "job.toml").write_text(JOB)
    (work / "text.txt").write_text(" ".join(str(number * number) for number in range(20_000)))
    call("data", "prepare", work / "data", f"--source=text={work / 'text.txt'}", "--vocab=256")
    pool = ["--dir", work / "pool", "--json"]
    call("cluster", "up", "--hosts=4", "--threads=1", *pool)
    call("submit", work / "job.toml", "--id=job", "--no-wait", *pool)
    slow = need(until(lambda: call("status", "job", *pool)[0]["hosts"], 30), "the job got no hosts")[0]
    processes = json.loads((work / "pool/cluster.json").read_text())["processes"]
    pid = next(process["pid"] for process in processes if process["id"] == slow)

    def send(number):
        for each in [pid, *descendants(pid)]:
            with suppress(ProcessLookupError):
                os.kill(each, number)

    with ailments.begin(SimpleNamespace(send=send), {"SlowProcessor": {"times": 20}}):
        time.sleep(40)
        status = call("status", "job", *pool)[0]
    return status["saved_step"] == 0 and slow in status["hosts"] and f"after 40 s it still waits for {slow}"


def run(case):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        return case(Path(folder))
