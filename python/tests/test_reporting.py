"""What a job's own model reports: metrics, extra terms of the loss, and the lines that it prints."""

import json
import os
import signal
import time
import urllib.request
from pathlib import Path

import pytest
import torch
from own_model_cases import COMMON, OWN
from safetensors.torch import load_file, save_file
from test_plain_pytorch import EPS, KEYS, RATE, STEPS, VOCAB, prepare_data

import trimtab
from trimtab.torch import set_current_step
from trimtab.torch._model import import_code

REPORTING = """
import logging, warnings
from torch.utils.checkpoint import checkpoint
from trimtab.torch import add_loss, current_step, log_metric

def z_loss(logits):
    return 0.01 * current_step() * logits.logsumexp(-1).square()

def loss(model, inputs, targets):
    def forward(inputs):
        logits = model(inputs)
        add_loss("z_loss", z_loss(logits))
        log_metric("token", inputs)
        return token_losses(logits, targets)

    log_metric("broken", float("nan"))
    if current_step() == 3:
        log_metric("late/step", current_step())
        print("printed in step 3\\x1b[2J")
        logging.warning("logged in step 3")
        warnings.warn("warned in step 3")
    if current_step() == 4:
        print(*(f"flood {it:200}" for it in range(1000)), sep="\\n")
    return checkpoint(forward, inputs, use_reentrant=False)
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("reporting")
    prepare_data(root)
    (root / "code").mkdir()
    (root / "code" / "model.py").write_text(COMMON + OWN + REPORTING)
    (root / "start").mkdir()
    torch.manual_seed(0)
    save_file(import_code(root / "code").model(VOCAB).state_dict(), root / "start" / "model.safetensors")
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=3, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture(scope="module")
def job(root, pool):
    paths = {"data.path": root / "data", "model.code": root / "code", "init.path": root / "start"}
    return pool.submit(KEYS | paths | {"torch.chunk_tokens": 64, "save.keep_every": 2}).wait()


def test_a_scheduled_term_trains_the_model_and_is_reported_apart(root, job):
    code, batches = import_code(root / "code"), trimtab.Batches(KEYS | {"data.path": root / "data"})
    net = code.model(VOCAB)
    net.load_state_dict(load_file(root / "start" / "model.safetensors"))
    optimizer, steps = torch.optim.AdamW(net.parameters(), RATE, (0.9, 0.95), EPS, 0), job.steps()
    for step in range(1, STEPS + 1):
        set_current_step(step)
        tokens = torch.from_numpy(batches.train(step).tokens)
        logits = net(tokens[:, :-1])
        loss, z_loss = code.token_losses(logits, tokens[:, 1:]).mean(), code.z_loss(logits).mean()
        (loss + z_loss).backward()
        optimizer.step()
        optimizer.zero_grad()
        expected = {"token": tokens[:, :-1].double().mean().item(), "z_loss": z_loss.item()}
        assert steps.metrics[step].pop("broken") is None
        assert steps.metrics[step] == pytest.approx(
            expected | ({"late/step": 3} if step == 3 else {}), rel=1e-5
        )
        assert steps.loss[step] == pytest.approx(loss.item(), rel=1e-5)


def test_a_fork_on_other_hosts_has_the_same_metrics_and_is_no_recovery(pool, job):
    fork = job.fork(2, hosts=3, set={"min_hosts": 3}).wait()
    assert list(fork.steps().metrics) == list(job.steps().metrics)
    cluster = json.loads(Path(pool.dir, "cluster.json").read_text())
    request = urllib.request.Request(f"{cluster['url']}/v1/jobs/{fork.id}/timeline")
    request.add_header("Authorization", f"Bearer {cluster['token']}")
    with urllib.request.urlopen(request) as response:
        timeline = json.load(response)
    assert [it["metrics"].get("late/step") for it in timeline["points"]] == [None, None, 3, None]
    assert all(it["step"] != 3 for it in timeline["recoveries"])


def test_trackers_get_the_metrics(pool, job):
    scalars = [it["scalars"] for it in pool._run("steps", job.id, "--scalars")]
    assert [it["metrics/z_loss"] for it in scalars] == [it["z_loss"] for it in job.steps().metrics]


def test_what_the_model_prints_is_in_the_jobs_log_alone_and_bounded(pool, job):
    log = job.logs()
    printed = "\n".join(log.message[log.level == "model"])
    assert all(f"{it} in step 3" in printed for it in ("printed", "logged", "warned"))
    assert "\x1b" not in printed and "lines left out" in printed and len(printed) < 17_000
    assert log.message[log.level == "info"].str.contains("running").any()
    assert not any(b"in step 3" in it.read_bytes() for it in Path(pool.dir).rglob("*.log"))


COUNTING = """
from trimtab.torch import current_step

def loss(model, inputs, targets):
    print(f"began step {current_step()}.")
    if current_step() == 7:
        raise ValueError("it ends here")
    return token_losses(model(inputs), targets)
"""


def test_a_line_of_an_unsaved_step_is_shown_only_with_a_failure_and_is_marked(root, pool):
    (root / "counting").mkdir()
    (root / "counting" / "model.py").write_text(COMMON + OWN + COUNTING)
    paths = {"data.path": root / "data", "model.code": root / "counting"}
    job = pool.submit(KEYS | paths | {"steps": 10, "save.every": 4})
    with pytest.raises(trimtab.JobFailed, match="it ends here"):
        job.wait()
    log = job.logs()
    lines = set(log.message[log.level == "model"])
    assert {"began step 3.", "(not saved) began step 5."} <= lines
    assert not lines & {f"began step {step}." for step in (5, 6, 7)}


DAWDLING = """
import time
from trimtab.torch import current_step

def loss(model, inputs, targets):
    print(f"began step {current_step()}.", flush=True)
    time.sleep(3 * (current_step() == 3))
    return token_losses(model(inputs), targets)
"""


def test_what_a_step_printed_before_the_leader_ended_it_is_not_shown_with_an_earlier_one(root, pool):
    (root / "dawdling").mkdir()
    (root / "dawdling" / "model.py").write_text(COMMON + OWN + DAWDLING)
    paths = {"data.path": root / "data", "model.code": root / "dawdling"}
    job = pool.submit(KEYS | paths | {"steps": 5, "save.every": 100})

    def await_status(is_met):
        deadline = time.time() + 600
        while not is_met(status := pool._run("status", job.id)[0]):
            assert time.time() < deadline, status
            time.sleep(0.1)
        return status

    before = await_status(lambda it: it["saved_step"] or (it.get("computing") or {}).get("step", 0) >= 3)
    processes = json.loads(Path(pool.dir, "cluster.json").read_text())["processes"]
    frozen = [it["pid"] for it in processes if it["id"] in before["hosts"][-1:]]
    try:
        for pid in frozen:
            os.kill(pid, signal.SIGSTOP)
        await_status(lambda it: it["saved_step"] or it["generation"] > before["generation"])
    finally:
        for pid in frozen:
            os.kill(pid, signal.SIGCONT)
    log = job.wait().logs()
    lines = [it for it in log.message[log.level == "model"] if it.startswith("began step")]
    assert lines == sorted(set(lines)) and len(lines) >= 5
