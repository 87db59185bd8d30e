"""The archive against a server that speaks S3."""

import urllib.request
from pathlib import Path

import pytest
from moto.server import ThreadedMotoServer

from trimtab._program import run

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture
def s3_env():
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    endpoint = "http://{}:{}".format(*server.get_host_and_port())
    urllib.request.urlopen(urllib.request.Request(f"{endpoint}/bucket", method="PUT"))
    yield {
        "AWS_ENDPOINT": endpoint,
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
    }
    server.stop()


def test_a_kept_step_is_exported_from_a_new_pool(tmp_path, s3_env):
    def in_pool(name, *commands):
        folder = f"--dir={tmp_path / name}"
        run("cluster", "up", folder, "--hosts=2", "--threads=1", "--archive=s3://bucket/lab", env=s3_env)
        try:
            return [run(*command, folder, timeout=240) for command in commands]
        finally:
            run("cluster", "down", folder)

    def export(name):
        return ["export", "kept", tmp_path / name, "--step=4"]

    run("data", "prepare", tmp_path / "data", f"--source=code={REPOSITORY / 'crates'}", "--vocab=256")
    keys = [f"--set={key}" for key in ("steps=10", "save.keep_every=4", f"data.path={tmp_path / 'data'}")]
    submit = ["submit", REPOSITORY / "fuzz/seeds/job_file/small.toml", "--id=kept", *keys]
    trained, *_ = in_pool("old", submit, ["archive", "kept"], export("before"))
    _, restored, [verified], _ = in_pool(
        "new", ["restore", "kept"], ["steps", "kept"], ["verify", "kept"], export("after")
    )

    assert restored == trained and verified["recomputed"]
    before, after = ((tmp_path / name / "model.safetensors").read_bytes() for name in ("before", "after"))
    assert before == after
