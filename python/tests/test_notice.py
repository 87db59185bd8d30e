"""SIGTERM to every process of a host, as Slurm and a machine's shutdown send it, with a PyTorch model."""

import json
import os
import shutil
import signal
import time
from pathlib import Path

from families import FAMILIES

import trimtab


def with_descendants(pid):
    tasks = Path(f"/proc/{pid}/task").glob("*/children")
    children = [int(child) for task in tasks for child in task.read_text().split()]
    return [found for child in children for found in with_descendants(child)] + [pid]


def until(condition):
    deadline = time.monotonic() + 600
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.2)


def test_a_notice_that_reaches_the_workers_too_is_no_fault(tmp_path):
    (tmp_path / "text").mkdir()
    shutil.copy(Path(__file__).parents[2] / "LICENSE", tmp_path / "text/license.txt")
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text"}, vocab=256)
    code, args = FAMILIES["Mixtral"]
    keys = {"steps": 100_000, "tokens_per_step": 1024, "hosts": 2, "data.path": tmp_path / "data"}
    with trimtab.Cluster(tmp_path / "pool", hosts=1, spot=2, data_roots=[tmp_path]) as pool:
        assert pool.hosts().spot.to_dict() == {"h0": False, "p0": True, "p1": True}
        job = pool.submit(keys | {"model.code": code, "model.args": args, "model.seq_len": 32})
        until(lambda: job.status().saved_step > 0)
        processes = json.loads((tmp_path / "pool/cluster.json").read_text())["processes"]
        [server] = [process["pid"] for process in processes if process["id"] == "s0"]
        before = job.status()
        os.kill(server, signal.SIGKILL)
        until(lambda: job.status().saved_step > before.saved_step + 5)
        assert job.status().generation == before.generation, "a new leader adopts a PyTorch job too"
        recoveries = job._run("status")[0]["recoveries"]

        [host] = [process["pid"] for process in processes if process["id"] == "p0"]
        victims = with_descendants(host)
        assert len(victims) > 3
        for pid in victims:
            os.kill(pid, signal.SIGTERM)
        until(lambda: not any(Path(f"/proc/{pid}/exe").exists() for pid in victims))
        step = job.status().saved_step
        until(lambda: job.status().saved_step > step)
        assert job._run("status")[0]["recoveries"] == recoveries

        # Its replacement builds the model while the job trains on.
        until(lambda: len(job._run("status")[0]["hosts"]) == 2)
        step = job.status().saved_step
        until(lambda: job.status().saved_step > step)
        starts = [line["message"] for line in job._run("logs") if " after step " in line["message"]]
        kinds = [start.split(" after ")[0] for start in starts]
        assert set(kinds[kinds.index("adopted") + 1 :]) == {"handed over"}
        assert job._run("status")[0]["recoveries"] == recoveries
