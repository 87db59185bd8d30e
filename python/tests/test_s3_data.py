"""Sources and prepared data on a real S3 server, which is killed and frozen while it is in use."""

import os
import secrets
import shutil
import subprocess
import time
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
from fixed_text import fixed_text
from s3_server import S3Server, reserved_port

import trimtab
from trimtab._program import find_program, run

ROOT = Path(__file__).parents[2]
TIMEOUT_S = 240
JOB = {
    "steps": 1_000_000,
    "tokens_per_step": 256,
    "hosts": 2,
    "model": {"layers": 1, "hidden": 8, "heads": 1, "seq_len": 16, "experts": 4, "expert_width": 4},
}


@pytest.fixture(scope="module")
def s3(tmp_path_factory):
    if not shutil.which("radosgw"):
        pytest.skip("radosgw is not installed")
    server = S3Server(tmp_path_factory.mktemp("ceph"))
    try:
        server.start()
        with pytest.MonkeyPatch.context() as patch:
            for name, value in (server.env | {"TRIMTAB_DATA_CACHE": server.folder / "cache"}).items():
                patch.setenv(name, str(value))
            yield server
    finally:
        server.stop()


@pytest.fixture(scope="module")
def local(s3, tmp_path_factory):
    """A data set in a folder, whose sources are also in the bucket under `raw`."""
    folder = tmp_path_factory.mktemp("local")
    raw = folder / "raw"
    # S3 lists `a.md` before `a/`, and a folder is walked the other way round.
    shutil.copytree(fixed_text(), raw / "text/a")
    shutil.copy(fixed_text("README.md"), raw / "text/a.md")
    (raw / "text/.hidden").write_text("left out")
    pd.DataFrame({"text": [f"row {n}" for n in range(999)]}).to_parquet(raw / "text/rows.parquet")
    # Large enough to be uploaded in parts.
    np.save(raw / "ids.npy", np.random.default_rng(0).integers(256, size=17 << 20, dtype=np.uint8))
    for file in filter(Path.is_file, raw.rglob("*")):
        s3.client.upload_file(file, "bucket", str(file.relative_to(folder)))
    return trimtab.prepare(folder / "data", {"text": raw / "text", "ids": raw / "ids.npy"})


@pytest.fixture(scope="module")
def remote(s3, local):
    """The same data set, prepared from the bucket into the bucket while the server crashes."""
    sources = {"text": "s3://bucket/raw/text", "ids": "s3://bucket/raw/ids.npy"}
    with ThreadPoolExecutor() as threads:
        preparing = threads.submit(trimtab.prepare, "s3://bucket/data/web", sources)
        eventually(lambda: preparing.done() or any((s3.folder / "cache").glob("upload-*/.*/ids.tokens")))
        s3.kill_gateway()
        s3.start_gateway()
        return preparing.result()


class Machines:
    """A server and two hosts that share no folder: each has its own disk and its own cache."""

    def __init__(self, folder, local_data):
        self.folder, self.processes = folder, {}
        listen, api, token = f"127.0.0.1:{reserved_port()}", f"127.0.0.1:{reserved_port()}", secrets.token_hex(32)
        (folder / "secret").write_text(secrets.token_hex(32))
        (folder / "token").write_text(token)
        server = ["server", f"--listen={listen}", f"--api={api}", f"--token-file={folder}/token"]
        host = ["host", f"--servers={listen}", "--threads=1"]
        roots = ["--data-root=s3://bucket/data", f"--data-root={local_data}"]
        self.commands = {"server": [*server, "--expect-hosts=2", *roots], "h0": host, "h1": host}
        self.pool = trimtab.Pool(url=f"http://{api}", token=token)

    def cache(self, name):
        return self.folder / f"{name}-cache"

    def log(self, name):
        return self.folder / f"{name}.log"

    def start(self, name):
        own = [f"--id={name}", f"--dir={self.folder / name}", f"--secret-file={self.folder}/secret"]
        env = os.environ | {"TRIMTAB_DATA_CACHE": str(self.cache(name))}
        with self.log(name).open("w") as log:
            self.processes[name] = subprocess.Popen(
                [find_program(), *self.commands[name], *own], env=env, stderr=log
            )

    def kill(self, name):
        self.processes[name].kill()
        self.processes[name].wait()


@pytest.fixture
def machines(tmp_path, local):
    machines = Machines(tmp_path, local["path"])
    try:
        for name in machines.commands:
            machines.start(name)
        yield machines
    finally:
        for name in machines.processes:
            machines.kill(name)


def eventually(condition):
    deadline = time.monotonic() + TIMEOUT_S
    while not condition():
        assert time.monotonic() < deadline
        time.sleep(0.02)


def trains_on(job):
    step = job.status().saved_step
    eventually(lambda: job.status().saved_step > step + 5)


def test_a_bucket_gives_the_same_data_set_as_a_folder_and_never_loses_it(local, remote):
    assert remote == local | {"path": "s3://bucket/data/web"}
    assert run("data", "verify", remote["path"]) == [remote]
    with pytest.raises(trimtab.BadInput, match="holds a different"):
        trimtab.prepare(remote["path"], {"text": "s3://bucket/raw/text"})


def test_a_job_trains_through_outages_and_bad_caches_to_the_same_digests(
    s3, local, remote, machines, tmp_path
):
    job = machines.pool.submit(JOB | {"data": {"path": "web"}})
    for host in ("h0", "h1"):
        eventually(lambda host=host: "is cached whole" in machines.log(host).read_text())

    # With full caches nothing needs the server, not even a host that restarts or an export.
    s3.kill_gateway()
    machines.kill("h1")
    machines.start("h1")
    trains_on(job)
    job.export(tmp_path / "model")

    # One host loses its cache and the other's is overwritten, so the job must wait and say why.
    machines.kill("h0")
    shutil.rmtree(machines.cache("h0"))
    for tokens in machines.cache("h1").glob("*/*.tokens"):
        with tokens.open("r+b") as file:
            file.write(b"x" * tokens.stat().st_size)
    machines.start("h0")
    eventually(lambda: "cannot reach s3://bucket/data/web" in (job.status().reason or ""))
    s3.start_gateway()
    trains_on(job)
    job.cancel()

    found = list(job.steps().digest)
    oracle = machines.pool.submit(JOB | {"data": {"path": local["path"]}})
    eventually(lambda: oracle.status().saved_step >= len(found))
    oracle.cancel()
    assert found == list(oracle.steps().digest)[: len(found)]


def test_run_trains_from_a_bucket(local, remote, tmp_path):
    def digests(name, data):
        job = [ROOT / "fuzz/seeds/job_file/small.toml", f"--set=data.path='{data['path']}'", "--set=steps=3"]
        records = run("run", *job, "--hosts=2", "--threads=1", f"--dir={tmp_path / name}", timeout=TIMEOUT_S)
        return [record["digest"] for record in records]

    assert digests("remote", remote) == digests("local", local) != []


def test_data_that_cannot_be_cached_is_read_from_the_server(local, remote, monkeypatch):
    monkeypatch.setenv("TRIMTAB_DATA_CACHE", "/dev/null/cache")
    ours, theirs = (trimtab.Batches(JOB | {"data": {"path": data["path"]}}) for data in (remote, local))
    assert np.array_equal(ours.train(7).tokens, theirs.train(7).tokens)


def test_a_changed_object_is_refused(s3):
    data = trimtab.prepare("s3://bucket/changed", {"text": fixed_text("CONTRIBUTING.md")})
    size = s3.client.head_object(Bucket="bucket", Key="changed/text.tokens")["ContentLength"]
    s3.client.put_object(Bucket="bucket", Key="changed/text.tokens", Body=b"x" * size)
    with pytest.raises(ValueError, match="changed/text.tokens .* has changed"):
        trimtab.Batches(JOB | {"data": {"path": data["path"]}}).train(1)


@pytest.mark.parametrize(
    ("url", "env", "complaint"),
    [
        ("s3://absent/data", {}, "NoSuchBucket"),
        ("s3://bucket/absent", {}, "is not a prepared data set"),
        ("s3://bucket/data/web", {"AWS_SECRET_ACCESS_KEY": "wrong"}, "SignatureDoesNotMatch"),
        ("s3://bucket/../x", {}, "is malformed"),
    ],
)
def test_a_bad_address_is_bad_input(s3, tmp_path, url, env, complaint):
    (tmp_path / "job.toml").write_text(f"steps = 1\ndata.path = '{url}'")
    with pytest.raises(trimtab.BadInput, match=f"{url}.*{complaint}"):
        run("run", tmp_path / "job.toml", f"--dir={tmp_path}/run", env=env)
    assert not (tmp_path / "run").exists()


DOWN = {"AWS_ENDPOINT_URL": "http://127.0.0.1:1"}


def test_a_server_that_is_down_is_named_and_is_not_bad_input(s3, tmp_path):
    url = "s3://bucket/data/web"
    (tmp_path / "job.toml").write_text(f"steps = 1\ndata.path = '{url}'")
    with pytest.raises(trimtab.TrimtabError, match=f"{url}.*refused.*AWS_ENDPOINT_URL") as failure:
        run("run", tmp_path / "job.toml", f"--dir={tmp_path}/run", env=DOWN)
    assert not isinstance(failure.value, trimtab.BadInput)
    assert not (tmp_path / "run").exists()


def test_run_and_fork_go_on_from_the_cache_while_the_server_is_down(s3, tmp_path):
    data = trimtab.prepare("s3://bucket/small", {"text": ROOT / "LICENSE"})
    job = [ROOT / "fuzz/seeds/job_file/small.toml", f"--set=data.path='{data['path']}'", "--set=steps=3"]
    folder = f"--dir={tmp_path / 'run'}"
    command = ["run", *job, "--hosts=2", "--threads=1", folder]
    assert run(*command, timeout=TIMEOUT_S) == run(*command, env=DOWN, timeout=TIMEOUT_S)
    (parent,) = run("queue", folder)
    assert len(run("fork", parent["id"], "--set=steps=5", folder, env=DOWN, timeout=TIMEOUT_S)) == 5


def test_a_server_that_never_answers_is_given_up_on(s3, remote):
    s3.pause_gateway(True)
    try:
        with pytest.raises(trimtab.TrimtabError, match="no answer") as failure:
            run("data", "verify", remote["path"], timeout=TIMEOUT_S)
        assert not isinstance(failure.value, trimtab.BadInput)
    finally:
        s3.pause_gateway(False)


def test_a_job_starts_from_weights_on_s3_within_the_roots_and_refuses_changed_ones(s3, local, tmp_path):
    def upload(folder, prefix):
        for file in folder.iterdir():
            s3.client.upload_file(str(file), "bucket", f"{prefix}/{file.name}")

    keys = {"steps": 2, "tokens_per_step": 256, "eval.tokens": 256, "model.seq_len": 16, "data.path": local["path"]}
    with trimtab.Cluster(tmp_path / "pool", 2, data_roots=[local["path"], tmp_path, "s3://bucket/models"]) as pool:
        base = pool.submit(keys | {"model.family": "mixtral", "model.experts": 4}).wait(TIMEOUT_S)
        base.export(tmp_path / "base")
        for prefix in ("models/base", "private/base"):
            upload(tmp_path / "base", prefix)
        on_disk, on_s3 = (
            pool.submit(keys | {"init.path": path}).wait(TIMEOUT_S)
            for path in (tmp_path / "base", "s3://bucket/models/base/")
        )
        assert on_s3.status().digest == on_disk.status().digest
        with pytest.raises(trimtab.BadInput, match="--data-root"):
            pool.submit(keys | {"init.path": "s3://bucket/private/base"})
        on_s3.export(tmp_path / "tuned")
    waiting = pool.submit(keys | {"init.path": "s3://bucket/models/base"})
    upload(tmp_path / "tuned", "models/base")
    with pool:
        deadline = time.monotonic() + TIMEOUT_S
        while "put those back" not in ((status := waiting.status()).reason or ""):
            assert status.saved_step == 0 and time.monotonic() < deadline, status
            time.sleep(0.1)
