"""Live metrics in MLflow's real server, and in W&B's real client, which offline writes what it would upload."""

import json
import os
import struct
import subprocess
import sys
import time

import pytest
from fixed_text import fixed_text
from mlflow import MlflowClient
from s3_server import reserved_port, is_listening
from wandb.proto.wandb_internal_pb2 import Record

import trimtab
from trimtab.tracking import to_mlflow

TIMEOUT_S = 240
MODEL = {"layers": 1, "hidden": 8, "heads": 1, "seq_len": 16, "experts": 4, "expert_width": 4}


@pytest.fixture(scope="module")
def submit(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tracking")
    data = trimtab.prepare(folder / "data", {"prose": fixed_text()})
    job = {
        "tokens_per_step": 256,
        "model": MODEL,
        "data": {"path": data["path"]},
        "eval": {"every": 4, "tokens": 256},
    }
    with trimtab.Cluster(folder / "cluster", hosts=2) as cluster:
        yield lambda id=None, **keys: cluster.submit(job | keys, id=id)


@pytest.fixture
def start(tmp_path):
    """Starts a Python module, which does not outlive the test."""
    processes = []

    def start(*arguments, **env):
        command = [sys.executable, "-m", *arguments]
        env = os.environ | {"MLFLOW_DISABLE_TELEMETRY": "true", "WANDB_ERROR_REPORTING": "false"} | env
        processes.append(subprocess.Popen(command, cwd=tmp_path, env=env))
        return processes[-1]

    yield start
    for process in processes:
        process.terminate()
        process.wait()


def eventually(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.05)
    return found


def wandb_records(path):
    """The file is a LevelDB log after a header: blocks of 32 KiB, across which a record may be cut into fragments."""
    data, at, record, header = path.read_bytes(), 7, b"", struct.Struct("<IHB")
    while at < len(data):
        if (left := -at % 32768) in range(1, header.size):
            at += left
            continue
        _, size, kind = header.unpack_from(data, at)
        at += header.size + size
        record += data[at - size : at]
        if kind in (1, 4):  # Whole, or the last fragment.
            yield Record.FromString(record)
            record = b""


def test_mlflow_shows_a_running_job_and_each_step_once_after_the_tracker_restarts(submit, start):
    port = reserved_port()
    store = ["--backend-store-uri=sqlite:///mlflow.db", "--workers=1", f"--port={port}"]
    start("mlflow", "server", *store, MLFLOW_SERVER_ENABLE_JOB_EXECUTION="false")
    eventually(lambda: is_listening(port))
    client = MlflowClient(f"http://127.0.0.1:{port}")
    experiment = client.create_experiment("lab")
    job = submit(name="live", steps=1_000_000, tokens_per_step=1 << 16)

    def track():
        flags = [f"--dir={job.pool.dir}", "--experiment=lab"]
        return start("trimtab.tracking", "mlflow", "live", *flags, MLFLOW_TRACKING_URI=client.tracking_uri)

    tracker = track()
    (run,) = eventually(lambda: client.search_runs([experiment], "metrics.`heldout/prose` > 0"))
    assert (run.info.run_name, run.info.status, job.status().state) == ("live", "RUNNING", "running")
    assert run.data.params["model.experts"] == "4"
    tracker.kill()
    step = job.status().saved_step
    eventually(lambda: job.status().saved_step > step + 2)
    job.cancel()
    assert track().wait(TIMEOUT_S) == 0

    (run,) = client.search_runs([experiment])
    logged = [
        (metric.step, metric.value) for metric in client.get_metric_history(run.info.run_id, "loss/train")
    ]
    assert sorted(logged) == list(job.steps().loss.items()) and run.info.status == "KILLED"


def test_mlflow_goes_on_after_the_job_was_submitted_again_with_another_priority(submit, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    store = f"sqlite:///{tmp_path}/mlflow.db"
    runs = {to_mlflow(submit(id="changed", steps=2, priority=it).wait(), tracking_uri=store) for it in (0, 3)}
    (run,) = map(MlflowClient(store).get_run, runs)
    assert (run.data.params["priority"], run.data.tags["trimtab.now.priority"]) == ("0", "3")


def test_mlflow_gets_metrics_whose_names_are_not_plain_paths(submit, tmp_path, monkeypatch):
    monkeypatch.chdir(tmp_path)
    monkeypatch.setenv("MLFLOW_DISABLE_TELEMETRY", "true")
    job, store = submit(steps=1).wait(), f"sqlite:///{tmp_path}/mlflow.db"
    scalars = {f"metrics/{name}": it for it, name in enumerate(["acc", "acc/", "acc//", "acc/.", "a/../acc"])}
    steps = [{"step": 1, "saved_at": 0, "scalars": scalars}]
    monkeypatch.setattr(trimtab.tracking, "_follow", lambda *_, **__: steps)
    metrics = MlflowClient(store).get_run(to_mlflow(job, tracking_uri=store)).data.metrics
    assert sorted(metrics.values()) == list(scalars.values()) and metrics["metrics/acc"] == 0


def test_wandb_gets_every_step_and_the_job_file(submit, start, tmp_path):
    job = submit(name="short", steps=9)
    folders = {f"WANDB_{kind}DIR": str(tmp_path) for kind in ("", "CACHE_", "CONFIG_", "DATA_")}
    tracker = start(
        "trimtab.tracking", "wandb", job.id, f"--dir={job.pool.dir}", WANDB_MODE="offline", **folders
    )
    assert tracker.wait(TIMEOUT_S) == 0

    records = list(wandb_records(next(tmp_path.glob("wandb/offline-*/*.wandb"))))

    def values(items):
        return {item.key or item.nested_key[0]: json.loads(item.value_json) for item in items}

    rows = [values(record.history.item) for record in records if record.HasField("history")]
    assert [(row["_step"], row["loss/train"]) for row in rows] == list(job.steps().loss.items())
    run = next(record.run for record in records if record.HasField("run"))
    assert run.display_name == "short" and values(run.config.update)["model"]["experts"] == 4


def test_wandb_leaves_a_run_that_the_process_has_open_alone(submit, start, tmp_path):
    job = submit(name="short", steps=3)
    (tmp_path / "sweep.py").write_text(
        "import sys, trimtab, trimtab.tracking, wandb\n"
        "own = wandb.init(id='own')\n"
        "assert trimtab.tracking.to_wandb(trimtab.Pool(dir=sys.argv[1]).job(sys.argv[2])) != 'own'\n"
        "own.log({'open': 1})\n"
    )
    folders = {f"WANDB_{kind}DIR": str(tmp_path) for kind in ("", "CACHE_", "CONFIG_", "DATA_")}
    assert start("sweep", job.pool.dir, job.id, WANDB_MODE="offline", **folders).wait(TIMEOUT_S) == 0
