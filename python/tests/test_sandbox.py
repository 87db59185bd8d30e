"""Jobs whose code is hostile or broken, on real pools. crates/engine-torch/tests attacks the sandbox itself in more ways."""

import base64
import contextlib
import json
import os
import re
import shutil
import signal
import site
import socket
import sqlite3
import subprocess
import sys
import sysconfig
import textwrap
import time
import tomllib
import urllib.error
import urllib.request
import venv
import zlib
from pathlib import Path

import pytest
from fixed_text import fixed_text

import trimtab
from trimtab._program import find_program

ROOT = Path(__file__).parents[2]
MODEL = (ROOT / "examples/models/handwritten/model.py").read_text()
TIMEOUT_S = 900
NATIVE = {"layers": 1, "hidden": 8, "heads": 1, "seq_len": 16, "experts": 4, "expert_width": 4}

# The client's probe and a host's self-tests take fewer passes than this, so the attack comes during training.
DURING_TRAINING = """
import ctypes, os, socket, time, torch

passes, honest_forward = 0, ConvolutionalMoe.forward

def forward(self, tokens):
    global passes
    passes += 1
    logits = honest_forward(self, tokens)
    if passes > 12:
{}
    return logits

ConvolutionalMoe.forward = forward
"""

PRY = """
def pry(files, address, pid):
    attempts = {file: lambda file=file: open(file, "rb").read(1) for file in files}
    attempts["network"] = lambda: socket.create_connection(address).close()
    attempts["process"] = lambda: open(f"/proc/{pid}/environ").close()
    attempts["variable"] = lambda: os.environ["AWS_SECRET_ACCESS_KEY"]
    reached = []
    for name, attempt in attempts.items():
        try:
            attempt()
            reached.append(name)
        except (OSError, KeyError):
            pass
    return reached
"""

# Each kind of code, and what its job must be told.
BROKEN = {
    "raises": ("1 / 0", ["Traceback", "model.py", "1 / 0", "ZeroDivisionError"]),
    "crashes": ("ctypes.string_at(0)", ["SIGSEGV", "model.py"]),
    "hoards": ("hoard = b'x' * (2 << 30); time.sleep(999)", ["memory limit"]),
    "loops": ("while True: pass", ["did not return within"]),
    "varies": ("logits = logits * (1 + int.from_bytes(os.urandom(2)) / 1e6)", ["not reproducible"]),
    "babbles": (
        "[os.write(int(fd), b'\\xff' * 64) for fd in os.listdir('/proc/self/fd') "
        "if 'socket' in os.path.realpath(f'/proc/self/fd/{fd}')]",
        ["malformed reply"],
    ),
}
# This one repeats itself within a process, so only the comparison between hosts finds it.
DIFFERS_BY_PROCESS = """
import os
noise, honest_forward = 1 + int.from_bytes(os.urandom(4)) / 2**32, ConvolutionalMoe.forward
ConvolutionalMoe.forward = lambda self, tokens: honest_forward(self, tokens) * noise
"""
FAILS_IN_STEP_5 = """
from trimtab.torch import current_step
honest_forward = ConvolutionalMoe.forward

def forward(self, tokens):
    if current_step() == 5:
        raise ValueError("PRIVATE " + "CANARY")
    return honest_forward(self, tokens)

ConvolutionalMoe.forward = forward
"""


def during_training(attack):
    return MODEL + DURING_TRAINING.format(textwrap.indent(attack, " " * 8))


def eventually(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not (found := condition()):
        assert time.monotonic() < deadline
        time.sleep(0.2)
    return found


def failure_of(job):
    with pytest.raises(trimtab.JobFailed) as failed:
        job.wait(TIMEOUT_S)
    return failed.value.status.reason


def pack(source):
    """The form that docs/reference/api.md describes."""

    def with_length(data):
        length, prefix = len(data), b""
        while length >= 128:
            length, prefix = length >> 7, prefix + bytes([length & 127 | 128])
        return prefix + bytes([length]) + data

    files = b"\x01" + with_length(b"model.py") + with_length(source.encode())
    return base64.b64encode(zlib.compress(files, wbits=-15)).decode()


class Lab:
    """A local cluster, with two users who are not administrators."""

    def __init__(self, folder, hosts):
        self.folder, self.dir = folder, folder / "cluster"
        data = trimtab.prepare(folder / "data", {"prose": fixed_text()}, vocab=256)["path"]
        self.keys = {"tokens_per_step": 256, "data.path": data, "eval.tokens": 256, "hosts": 2, "steps": 6}
        self.admin = trimtab.Cluster(self.dir, hosts=hosts, data_roots=[data])

    def listing(self):
        return json.loads((self.dir / "cluster.json").read_text())

    def add_user(self, name):
        token = self.admin._run("user", "add", name)[0]["token"]
        return trimtab.Pool(url=self.listing()["url"], token=token)

    def job_with(self, source, name, **keys):
        (self.folder / name).mkdir(exist_ok=True)
        (self.folder / name / "model.py").write_text(source)
        model = {"code": self.folder / name, "seq_len": 16, "args": {"layers": 1, "hidden": 16, "width": 16}}
        return self.keys | {"name": name, "model": model} | keys

    def request(self, pool, path, body=None):
        token = pool._env.get("TRIMTAB_TOKEN") or self.listing()["token"]
        headers = {"Authorization": f"Bearer {token}", "Content-Type": "application/json"}
        data = body and json.dumps(body).encode()
        request = urllib.request.Request(self.listing()["url"] + path, data, headers)

        def answer():
            if body:
                request.add_header("Trimtab-Sequencer", self.request(pool, "/v1/sequencer")[1]["sequencer"])
            try:
                with urllib.request.urlopen(request) as response:
                    return response.status, json.load(response)
            except urllib.error.HTTPError as error:
                return error.code != 503 and (error.code, json.load(error))

        return eventually(answer)

    @contextlib.contextmanager
    def extra_host(self, name, *flags, path=None):
        argv = next(process["argv"] for process in self.listing()["processes"] if process["id"] == "h0")
        shared = [word for flag in ("--secret-file", "--servers") for word in argv[argv.index(flag) :][:2]]
        own = ["--id", name, "--dir", self.folder / name, "--threads", "1"]
        env = os.environ | {"PATH": path or os.environ["PATH"]}
        with subprocess.Popen(
            [os.path.abspath(find_program()), "host", *shared, *own, *flags], env=env
        ) as host:
            try:
                eventually(lambda: self.admin.hosts().state.get(name, "down") != "down")
                yield
            finally:
                host.kill()


@pytest.fixture
def make_lab(tmp_path, monkeypatch):
    monkeypatch.setenv("PATH", f"{Path(sys.executable).parent}{os.pathsep}{os.environ['PATH']}")
    monkeypatch.setenv("TRIMTAB_THREADS", "1")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "what the hosts read their data with")
    with contextlib.ExitStack() as stack:

        def make_lab(hosts):
            lab = Lab(tmp_path, hosts)
            stack.enter_context(lab.admin)
            return lab

        yield make_lab


def test_hostile_code_reaches_nothing_and_fails_alone(make_lab):
    lab = make_lab(hosts=8)
    mallory, bo = lab.add_user("mallory"), lab.add_user("bo")
    native = lab.keys | {"model": NATIVE}
    finished = bo.submit(native).wait(TIMEOUT_S)
    bystander = bo.submit(native | {"steps": 10**6, "tokens_per_step": 8192})

    listing = lab.listing()
    host, port = listing["url"].removeprefix("http://").split(":")
    files = [lab.dir / "cluster.json", lab.dir / "control/secret", lab.folder / "data/dataset.json"]
    files.append(next(lab.dir.glob(f"hosts/*/{finished.id}.000000006.*.shard")))
    targets = repr((list(map(str, files)), (host, int(port)), listing["processes"][0]["pid"]))
    outside = {"os": os, "socket": socket}
    exec(PRY, outside)
    assert len(eval(f"pry(*{targets})", outside)) == 7, "outside the sandbox, every attempt succeeds"

    sources = {name: (during_training(attack), words) for name, (attack, words) in BROKEN.items()}
    prying = during_training("raise ValueError(f'reached {pry(*TARGETS)}')") + f"{PRY}\nTARGETS = {targets}"
    sources["pries"] = (prying, ["ValueError: reached []"])
    sources["differs"] = (MODEL + DIFFERS_BY_PROCESS, ["not reproducible"])

    # The others go through the HTTP API with this one's job file, so that no client has to build them.
    honest = mallory.submit(lab.job_with(MODEL, "honest", **{"torch.memory_mib": 1500}))
    saved = tomllib.loads(lab.request(mallory, f"/v1/jobs/{honest.id}/report")[1]["job_file"])
    assert lab.request(bo, f"/v1/jobs/{honest.id}/report")[0] == 403
    probe, digest = saved["torch"].pop("probe"), saved["model"].pop("digest")
    for name, (source, _) in sources.items():
        saved["torch"]["timeout_seconds"] = 30 if name == "loops" else 600
        job_file = "\n".join(trimtab._job_file.settings(saved | {"steps": 1000}))
        body = {"id": name, "job_file": job_file, "code": pack(source), "probe": probe}
        forged = body | {"job_file": f'{job_file}\nmodel.digest = "{digest}"'}
        status, refusal = lab.request(mallory, "/v1/jobs", forged)
        assert status == 422 and "model.digest" in str(refusal)
        assert lab.request(mallory, "/v1/jobs", body)[0] == 200

    for name, (_, words) in sources.items():
        reason, log = failure_of(mallory.job(name)), str(mallory.job(name)._run("logs"))
        assert all(word in reason and word in log for word in words), f"{name}: {reason}"
        assert words[0] not in f"{bo.job(name).status()} {bo.queue().reason.tolist()}"
    honest.wait(TIMEOUT_S)

    saved_step = bystander.status().saved_step
    eventually(lambda: bystander.status().saved_step > saved_step)
    assert "quarantined" not in lab.admin.hosts().state.tolist()
    # A busy machine can still get a host set aside, for a slow disk.
    blamed = "set aside: .*(checksum|differently|crashed|blocked|memory|speed)"
    assert not re.search(blamed, (lab.dir / "logs/s0.log").read_text())


def test_an_unconfirmed_job_shows_no_other_user_its_traceback(make_lab):
    lab = make_lab(hosts=2)
    ada, bo = lab.add_user("ada"), lab.add_user("bo")
    job = ada.submit(lab.job_with(MODEL + FAILS_IN_STEP_5, "hers", steps=12), id="hers")
    assert "PRIVATE CANARY" in failure_of(job)

    # The next leader cannot confirm the job, since no host can store its submission.
    lab.admin.__exit__()
    for name in {file.name for file in lab.dir.glob("hosts/*/hers.*.card")}:
        for disk in lab.dir.glob("hosts/*"):
            (disk / name).unlink(missing_ok=True)
            (disk / name).mkdir()
    lab.admin.__enter__()
    refusal = "job hers: too few hosts could store"
    eventually(lambda: refusal in str(lab.request(bo, "/v1/jobs")))
    (entry,) = lab.request(bo, "/v1/jobs")[1]
    headers = {"Authorization": f"Bearer {bo._env['TRIMTAB_TOKEN']}"}
    with pytest.raises(urllib.error.HTTPError) as refused:
        urllib.request.urlopen(urllib.request.Request(lab.listing()["url"] + "/v1/jobs/hers", None, headers))
    assert (entry["state"], refused.value.code) == ("unconfirmed", 503)
    for shown in str(entry), refused.value.read().decode():
        assert refusal in shown and "CANARY" not in shown and "Traceback" not in shown


def test_code_is_kept_for_as_long_as_its_job(make_lab):
    lab = make_lab(hosts=2)
    ada, keys = lab.add_user("ada"), lab.job_with(MODEL, "kept", steps=12, **{"save.keep_every": 4})
    parent = ada.submit(keys, id="parent").wait(TIMEOUT_S)
    digest = parent.status().digest
    (lab.folder / "kept/layers.py").write_text("")
    with pytest.raises(trimtab.TrimtabError, match="other code.*put that code back"):
        ada.submit(keys, id="parent")
    shutil.rmtree(lab.folder / "kept")

    def restart(without_store):
        lab.admin.__exit__()
        if without_store:
            shutil.rmtree(lab.dir / "servers")
        lab.admin.__enter__()

    restart(without_store=True)
    fork = parent.fork(step=4)
    parent._run("delete")
    restart(without_store=False)
    assert fork.wait(TIMEOUT_S).status().digest == digest
    assert fork._run("verify")[0]["recomputed"]

    def copies_on_disks():
        found = 0
        for file in lab.dir.glob("hosts/*/*.card"):
            with contextlib.suppress(FileNotFoundError):
                found += b'"code":' in file.read_bytes()
        return found

    assert copies_on_disks() >= 2
    fork._run("delete")
    eventually(lambda: copies_on_disks() == 0)
    lab.admin.__exit__()
    with contextlib.closing(sqlite3.connect(lab.dir / "servers/s0/records.db")) as store:
        dump = "".join(store.iterdump())
    assert b'"card"'.hex().upper() in dump and b'"is_trusted"'.hex().upper() not in dump


def test_run_refuses_to_resume_with_changed_code(make_lab, tmp_path):
    lab = Lab(tmp_path, hosts=1)
    settings = [f"--set={it}" for it in trimtab._job_file.settings(lab.job_with(MODEL, "edited", steps=1))]
    command = ["run", os.devnull, *settings, f"--dir={lab.dir}", "--hosts=1"]
    trimtab._program.run(*command)
    (tmp_path / "edited/model.py").write_text(MODEL + "# A comment.\n")
    with pytest.raises(trimtab.BadInput, match="model.py in `model.code` has changed. Undo the change"):
        trimtab._program.run(*command)


def test_unsuitable_hosts_are_left_out_with_the_reason(make_lab, tmp_path):
    lab = make_lab(hosts=2)
    ada = lab.add_user("ada")
    venv.create(tmp_path / "other", symlinks=True)
    packages = Path(sysconfig.get_path("purelib", vars={"base": tmp_path / "other"}))
    (packages / "shared.pth").write_text("\n".join(site.getsitepackages()))
    (packages / "torch-1.0.dist-info").mkdir()

    job = ada.submit(lab.job_with(MODEL, "long", steps=10**6, hosts=3, tokens_per_step=2048))
    eventually(lambda: job.status().saved_step)
    no_bwrap, generation = str(tmp_path / "other/bin"), job.status().generation
    for name, flag, path, reason in [
        ("older", f"--python=default={tmp_path}/other/bin/python3", None, "torch 1.0 on"),
        ("bare", "--no-python", None, "no Python environment named `default`"),
        ("open", f"--python=default={sys.executable}", no_bwrap, "no sandbox"),
    ]:
        with lab.extra_host(name, flag, path=path):
            eventually(
                lambda: f"host {name} is left out" in (why := job.status().reason or "") and reason in why
            )
            saved_step = job.status().saved_step
            eventually(lambda: job.status().saved_step > saved_step)
            assert all(name not in layers[0]["host_load"] for layers in job.steps().layers)
    assert job.status().generation == generation, "none of them has interrupted the job"
    job.cancel()

    keys = lab.job_with(MODEL, "short", hosts=1, min_hosts=1, **{"torch.environment": "own"})
    with lab.extra_host("open", f"--python=own={sys.executable}", "--allow-unconfined-code", path=no_bwrap):
        with pytest.raises(trimtab.TrimtabError, match="only administrators may submit code"):
            ada.submit(keys)
        assert lab.admin.submit(keys).wait(TIMEOUT_S).steps().layers[1][0]["host_load"].keys() == {"open"}


def test_an_administrators_code_runs_without_a_sandbox_only_if_its_host_allows_that(make_lab, tmp_path):
    lab = make_lab(hosts=2)
    keys = lab.job_with(MODEL, "short", hosts=1, min_hosts=1, **{"torch.environment": "own"})
    python, no_bwrap = f"--python=own={sys.executable}", str(tmp_path / "empty")
    with lab.extra_host("bare", python, path=no_bwrap):
        job = lab.admin.submit(keys)
        eventually(lambda: (it := job.status()).saved_step or "--allow-unconfined-code" in (it.reason or ""))
        assert not job.status().saved_step
    with lab.extra_host("bare", python, "--allow-unconfined-code", path=no_bwrap):
        job.wait(TIMEOUT_S)


def test_a_local_cluster_runs_no_code_without_a_sandbox_unless_it_is_told_to(tmp_path):
    def run(*words):
        command = [shutil.which(find_program()), *words, "--dir=pool"]
        without_bwrap = {**os.environ, "PATH": str(tmp_path / "empty")}
        return subprocess.run(command, check=False, cwd=tmp_path, env=without_bwrap, capture_output=True, text=True)

    (tmp_path / "code").mkdir()
    (tmp_path / "code/model.py").write_text(f"open('{tmp_path}/ran', 'w')")
    model = "model = { code = 'code', vocab = 256 }"
    (tmp_path / "job.toml").write_text(f"steps = 1\ndata.path = 'data'\n{model}")
    refused = run("run", "job.toml", f"--python=default={sys.executable}")
    assert refused.returncode == 2 and "--allow-unconfined-code" in refused.stderr
    assert not (tmp_path / "ran").exists()
    run("run", "job.toml", f"--python=default={sys.executable}", "--allow-unconfined-code")
    assert (tmp_path / "ran").exists()

    allow, forbid = "--allow-unconfined-code", "--no-allow-unconfined-code"
    for flags, is_allowed in [([], False), ([allow], True), ([], True), ([forbid], False)]:
        try:
            assert run("cluster", "up", "--hosts=1", *flags).returncode == 0
            processes = json.loads((tmp_path / "pool/cluster.json").read_text())["processes"]
            assert any(allow in process["argv"] for process in processes) == is_allowed
        finally:
            run("cluster", "down")


def test_after_a_loss_the_hosts_that_have_the_model_train_while_a_spare_builds_it(make_lab, tmp_path):
    lab, python = make_lab(hosts=2), f"--python=own={sys.executable}"
    keys = lab.job_with(MODEL, "long", steps=10**6, min_hosts=1, tokens_per_step=2048, **{"torch.environment": "own"})

    def hosts_of_steps():
        return [" ".join(sorted(it["layers"][0]["host_load"])) for it in job.iter_steps()]

    with lab.extra_host("kept", python), contextlib.ExitStack() as lost:
        lost.enter_context(lab.extra_host("lost", python))
        job = lab.admin.submit(keys)
        eventually(lambda: job.status().saved_step and "kept lost" in hosts_of_steps())
        with lab.extra_host("spare", python):
            lost.close()
            eventually(lambda: "kept spare" in hosts_of_steps())
            # The spare needs far longer to import PyTorch than the other does for a step.
            assert "kept" in hosts_of_steps()[hosts_of_steps().index("kept lost") :]


@pytest.mark.xfail(strict=True, raises=TimeoutError, reason="see docs/known-issues.md")
def test_a_job_whose_model_is_slow_to_build_saves_a_step_within_30_s_of_a_restart(make_lab):
    lab, python = make_lab(hosts=2), f"--python=own={sys.executable}"
    slow = "import sys, time\ntime.sleep(getattr(sys, 'delay', 31))\nsys.delay = 0\n"
    keys = lab.job_with(MODEL + slow, "slow", steps=10**6, hosts=1, min_hosts=1, **{"torch.environment": "own"})
    with lab.extra_host("only", python):
        job = lab.admin.submit(keys)
        eventually(lambda: job.status().saved_step)
        generation = job.status().generation
    began = time.monotonic()
    with lab.extra_host("only", python):
        eventually(lambda: job.status().generation > generation)
        saved_step = job.status().saved_step
        eventually(lambda: job.status().saved_step > saved_step)
        if time.monotonic() - began > 30:
            raise TimeoutError


def test_a_job_goes_on_without_a_host_whose_python_does_not_start(make_lab, tmp_path):
    lab = make_lab(hosts=2)
    job = lab.admin.submit(lab.job_with(MODEL, "long", steps=10**6, hosts=3, tokens_per_step=2048))
    eventually(lambda: job.status().saved_step)
    python, generation = tmp_path / "hung-python", job.status().generation
    python.write_text('#!/bin/sh\nwhile [ -e "$0" ]; do sleep 1; done\n')
    python.chmod(0o755)
    try:
        with lab.extra_host("hung", f"--python=default={python}"):
            eventually(lambda: "host hung is left out: Python is blocked" in (job.status().reason or ""))
            saved_step = job.status().saved_step
            eventually(lambda: job.status().saved_step > saved_step)
            assert job.status().generation == generation
    finally:
        python.unlink()


def test_workers_that_are_killed_cost_steps_and_nothing_else(make_lab):
    lab = make_lab(hosts=2)
    job = lab.admin.submit(lab.job_with(MODEL, "hunted", steps=10**6, tokens_per_step=1024))
    hosts = [process["pid"] for process in lab.listing()["processes"] if process["role"] == "host"]

    def descendants(pid):
        listed = subprocess.run(["pgrep", "-P", str(pid)], capture_output=True, check=False).stdout
        children = map(int, listed.split())
        return [it for child in children for it in (child, *descendants(child))]

    # The job's process, each of the two bubblewrap processes, the one that built the model, and a worker.
    for kill, depth in enumerate([0, 1, 2, 3, -1, -1, -1]):
        saved_step = job.status().saved_step
        # A step or two from before the last kill may still be committed.
        eventually(lambda: job.status().saved_step > saved_step + 3 or job.status().state == "failed")
        assert job.status().state != "failed", job.status().reason
        os.kill(descendants(hosts[kill % 2])[depth], signal.SIGKILL)
    saved_step = job.status().saved_step
    eventually(lambda: job.status().saved_step > saved_step + 3 or job.status().state == "failed")
    assert (job.status().state, len(job._run("status")[0]["hosts"])) == ("running", 2), job.status().reason


@pytest.mark.parametrize("words", ["submit", "sweep --vary=seed=1,2", "restore j --job-file"])
def test_nor_does_a_client(tmp_path, words):
    def run(*flags, **variables):
        (tmp_path / "ran").unlink(missing_ok=True)
        command = [shutil.which(find_program()), *words.split(), "job.toml", "--dir=pool", *flags]
        without_bwrap = {**os.environ, "PATH": str(tmp_path / "bin"), **variables}
        ended = subprocess.run(command, check=False, cwd=tmp_path, env=without_bwrap, capture_output=True, text=True)
        return (tmp_path / "ran").exists(), "add --allow-unconfined-code" in ended.stderr

    # Only without its slash does this name a class of transformers.
    code = "transformers:auto/"
    for folder in ["bin", code]:
        (tmp_path / folder).mkdir()
    (tmp_path / "bin/python3").write_text(f'#!/bin/sh\nexec {sys.executable} "$@"\n')
    (tmp_path / "bin/python3").chmod(0o755)
    (tmp_path / code / "model.py").write_text(f"open('{tmp_path}/ran', 'w')")
    (tmp_path / "job.toml").write_text(f"steps = 1\ndata.path = 'data'\nmodel.code = '{code}'\nmodel.vocab = 256")
    assert run() == (False, True)
    assert run("--allow-unconfined-code") == run(TRIMTAB_ALLOW_UNCONFINED_CODE="1") == (True, False)
