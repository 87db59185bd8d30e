"""Checks that a PyTorch model saves the same steps on any number of hosts, while hosts and workers are killed.

    python python/tests/same_digests.py [MODEL]...     every model, or those named, on 1, 3 and 8 hosts

The test suite runs a part of this. Each line of output is one model's record, as JSON.
"""

import contextlib
import itertools
import json
import os
import random
import signal
import sys
import tempfile
import time
from pathlib import Path

import psutil
from families import FAMILIES
from fixed_text import fixed_text

import trimtab
from trimtab._job_file import settings
from trimtab._program import stream

# A host saves up to two steps that it has computed before a kill, so the third one after it shows a recovery.
STEPS_AFTER_A_KILL = 3


def family_job(name):
    """Dropout is on, and the capacity is tight enough to drop assignments."""
    code, args = FAMILIES[name]
    dropout = {"dropout" if name == "handwritten" else "attention_dropout": 0.1}
    balance = {"balance.capacity_factor": 1.01, "balance.overflow": "drop"}
    return {"model.code": code, "model.args": args | dropout} | balance


@contextlib.contextmanager
def training(keys, data, hosts, threads):
    """Yields the cluster's folder, and the records of a job that goes on until the block is left."""
    sizes = {"steps": 1_000_000, "tokens_per_step": 2048, "model.seq_len": 32}
    keys = sizes | {"eval.every": 2, "eval.tokens": 512, "data.path": data} | keys
    with tempfile.TemporaryDirectory() as folder:
        job, cluster = Path(folder) / "job.toml", Path(folder) / "cluster"
        job.write_text("\n".join(settings(keys)))
        records = stream("run", job, "--dir", cluster, f"--hosts={hosts}", f"--threads={threads}")
        with contextlib.closing(records):
            yield cluster, records


def kill(cluster, role, generator):
    """Kills a random host, or a random one of the hosts' Python processes. Says whether there was one."""
    processes = json.loads((cluster / "cluster.json").read_text())["processes"]
    try:
        victims = [psutil.Process(it["pid"]) for it in processes if it["role"] == "host"]
        if role == "worker":
            descendants = (it for host in victims for it in host.children(recursive=True))
            victims = [it for it in descendants if it.name().startswith("python")]
        os.kill(generator.choice(victims).pid, signal.SIGKILL)
    except (psutil.NoSuchProcess, ProcessLookupError, IndexError):
        return False
    return True


def under_kills(keys, data, hosts, threads, roles, seed):
    generator = random.Random(seed)
    with training(keys, data, hosts, threads) as (cluster, records):
        saved = list(itertools.islice(records, 2))
        for role in generator.sample(roles, len(roles)):
            time.sleep(generator.uniform(0, 0.5))
            while not kill(cluster, role, generator):
                saved.append(next(records))
            killed_at = time.time()
            while sum(record["saved_at"] > killed_at for record in saved) < STEPS_AFTER_A_KILL:
                saved.append(next(records))
        return saved


def check(keys, data, shapes, roles):
    """Runs the job under kills on each (hosts, threads), and compares every step with one undisturbed thread's."""
    runs = [under_kills(keys, data, hosts, threads, roles, f"{keys} {hosts}") for hosts, threads in shapes]
    with training(keys, data, hosts=1, threads=1) as (_, records):
        reference = list(itertools.islice(records, max(map(len, runs))))
    for shape, run in zip(shapes, runs):
        for key in ("step", "digest", "loss", "heldout_loss"):
            assert [it[key] for it in run] == [it[key] for it in reference[: len(run)]], (shape, key)
    return reference, runs


def total(records, key):
    return sum(layer[key] for record in records for layer in record["layers"])


def main():
    shapes, roles = [(1, 4), (3, 2), (8, 1)], ["host", "host", "worker", "worker"]
    with tempfile.TemporaryDirectory() as folder:
        data = Path(folder) / "data"
        trimtab.prepare(data, {"docs": fixed_text()}, vocab=256)
        for name in sys.argv[1:] or FAMILIES:
            _, runs = check(family_job(name), data, shapes, roles)
            figures = [
                {"hosts": hosts, "threads": threads, "kills": len(roles), "equal_steps": len(run)}
                | {"dropped": total(run, "dropped"), "spilled": total(run, "spilled")}
                for (hosts, threads), run in zip(shapes, runs)
            ]
            print(json.dumps({"model": name, "runs": figures}), flush=True)


if __name__ == "__main__":
    main()
