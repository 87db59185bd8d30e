"""Data, weights and archives outlast the same faults of S3, and no outage is taken for bad input."""

import subprocess
import time

import pytest
import test_upcycle
from test_data import write_jsonl
from test_s3_prepare import bucket, meddle
from test_tokenizer_folders import CHAT, JOB, qwen_style_tokenizer

import trimtab
from trimtab._job_file import settings
from trimtab._program import find_program

__all__ = ["bucket"]


def error(status, code):
    def answer(moto, request, respond):
        request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        respond(f"{status} Error", [])
        return [f"<Error><Code>{code}</Code></Error>".encode()]

    return answer


def cut(*headers):
    def answer(moto, request, respond):
        body = b"".join(moto(request, lambda *_: None))
        respond("200 OK", list(headers))
        return [body[:-9]]

    return answer


FAULTS = {
    "timeout": error(400, "RequestTimeout"),
    "cut": cut(("Content-Length", "99999")),
    "cut without a length": cut(),
}


def spoil(bucket, plan):
    """`plan` has, for a method and a part of a query, the answers that the next such requests get."""
    moto = bucket.moto

    def serve(request, respond):
        for (method, query), answers in plan.items():
            if answers and request["REQUEST_METHOD"] == method and query in request["QUERY_STRING"]:
                return answers.pop(0)(moto, request, respond)
        return moto(request, respond)

    bucket.moto = serve
    return plan


@pytest.fixture(autouse=True)
def variables(bucket, monkeypatch):
    for name in ("AWS_ENDPOINT", "AWS_ALLOW_HTTP"):
        monkeypatch.delenv(name, raising=False)
    # The variable for S3 alone comes first.
    monkeypatch.setenv("AWS_ENDPOINT_URL", bucket.endpoint.replace("http", "https"))
    monkeypatch.setenv("AWS_ENDPOINT_URL_S3", bucket.endpoint)
    monkeypatch.setenv("AWS_ACCESS_KEY_ID", "test")
    monkeypatch.setenv("AWS_SECRET_ACCESS_KEY", "test")
    monkeypatch.setenv("TRIMTAB_DATA_CACHE", str(bucket.folder / "cache"))


@pytest.mark.parametrize("fault", FAULTS)
def test_an_upload_outlasts_a_fault_in_each_kind_of_request(bucket, tmp_path, fault):
    (tmp_path / "text.txt").write_text("word " * 3_500_000)
    plan = {
        ("GET", "list-type"): [FAULTS[fault]],
        ("POST", "uploads"): [FAULTS[fault]],
        ("PUT", "part"): [FAULTS["timeout"]],
    }
    # A server may forget an upload that it has completed.
    plan["POST", "uploadId"] = [FAULTS[fault]] + [error(404, "NoSuchUpload")] * (fault != "timeout")
    spoil(bucket, plan)
    trimtab.prepare(url := f"s3://lab/{tmp_path.name}", {"text": tmp_path / "text.txt"}, vocab=256)
    assert not any(plan.values())
    bucket.data("verify", url)


@pytest.mark.parametrize("fault", FAULTS)
def test_an_archive_outlasts_them_too(bucket, tmp_path, fault):
    plan = spoil(bucket, {("PUT", ""): [FAULTS["timeout"]]})
    bucket.run("archive", "init", url := f"s3://lab/{tmp_path.name}")
    plan["GET", "list-type"] = [FAULTS[fault]]
    bucket.run("archive", "prune", url)
    assert not any(plan.values())


def test_copying_a_data_set_waits_out_an_outage(bucket, tmp_path):
    bucket.prepare("copied", "one")
    began = []

    def outage(request):
        if request["REQUEST_METHOD"] == "GET" and request["PATH_INFO"].endswith(".tokens"):
            began.append(time.monotonic())
            return began[-1] < began[0] + 15 and (503, "ServiceUnavailable")

    meddle(bucket, outage)
    bucket.data(
        "prepare", tmp_path / "more", "--from=s3://lab/copied", f"--source=more={tmp_path / 'one.txt'}"
    )
    assert began


@pytest.fixture
def tuning(bucket, tmp_path):
    (tmp_path / "text.txt").write_text("word " * 9999)
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"}, vocab=256)
    for file in test_upcycle.save(
        tmp_path / "base", "mixtral", num_local_experts=2, num_hidden_layers=1
    ).iterdir():
        bucket.client.put_object(Bucket="lab", Key=f"base/{file.name}", Body=file.read_bytes())
    return {
        "steps": 1,
        "tokens_per_step": 64,
        "model.seq_len": 32,
        "data.path": tmp_path / "data",
        "init.path": "s3://lab/base",
    }


@pytest.mark.parametrize(
    "name, answer", [("config.json", (503, "SlowDown")), ("model.safetensors", (429, "TooMany"))]
)
def test_an_outage_does_not_make_initial_weights_bad_input(bucket, tuning, tmp_path, name, answer):
    ends = float("inf")
    meddle(bucket, lambda request: time.monotonic() < ends and request["PATH_INFO"].endswith(name) and answer)
    sets = [f"--set={it}" for it in settings(tuning)]
    assert (
        subprocess.run([find_program(), "run", "/dev/null", *sets, "--dry-run"], check=False).returncode == 1
    )
    with trimtab.Cluster(tmp_path / "pool", hosts=2) as cluster:
        ends = time.monotonic() + 12
        cluster.submit(tuning).wait(timeout=600)


def test_a_client_that_has_missed_a_config_during_an_outage_reads_it_again(
    bucket, tuning, tmp_path, monkeypatch
):
    sizes = {
        "num_experts": 4,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 8,
        "shared_expert_intermediate_size": 8,
    }
    for file in test_upcycle.save(tmp_path / "qwen", "qwen2_moe", **sizes).iterdir():
        bucket.client.put_object(Bucket="lab", Key=f"qwen/{file.name}", Body=file.read_bytes())
    is_down = True

    def until_the_server_asks(request):
        nonlocal is_down
        is_down &= "Credential=client/" in request["HTTP_AUTHORIZATION"]
        return is_down and (503, "SlowDown")

    with trimtab.Cluster(tmp_path / "pool", hosts=2) as cluster:
        monkeypatch.setenv("AWS_ACCESS_KEY_ID", "client")
        meddle(bucket, until_the_server_asks)
        cluster.submit(tuning | {"init.path": "s3://lab/qwen"}).wait(timeout=600)


def test_a_tensor_that_takes_long_to_arrive_is_read_in_one_generation(bucket, tuning, tmp_path):
    moto, names, slow = bucket.moto, set(), []

    def trickle(request, respond):
        body = b"".join(moto(request, respond))
        names.add(request["PATH_INFO"].rpartition("/")[2])
        # That file is the last that the server reads, so this is a host's first large read.
        if "generation_config.json" in names and len(body) > 10_000:
            slow.append(request)
        for piece in range(50):
            time.sleep(0.8 * (slow[:1] == [request]))
            yield body[len(body) * piece // 50 : len(body) * (piece + 1) // 50]

    bucket.moto = trickle
    with trimtab.Cluster(tmp_path / "pool", hosts=2) as cluster:
        assert cluster.submit(tuning).wait(timeout=600).status().generation == 1 and slow


def test_a_fork_of_a_chat_job_trains_from_the_cache(bucket, tmp_path):
    qwen_style_tokenizer(tmp_path / "tokenizer")
    for name, count in (("chat", 200), ("set", 100)):
        sources = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": CHAT}] * count)}
        trimtab.prepare(f"s3://lab/{name}", sources, tokenizer=tmp_path / "tokenizer")
    keys = JOB | {
        "model.seq_len": 64,
        "eval.tokens": 64,
        "data.path": "s3://lab/chat",
        "eval.sets.other": "s3://lab/set",
    }
    with trimtab.Cluster(tmp_path / "pool", hosts=2) as cluster:
        job = cluster.submit(keys | {"steps": 1_000_000})
        deadline, logs = time.monotonic() + 600, ""
        while not (
            job.status().saved_step and "chat is cached whole" in logs and "set is cached whole" in logs
        ):
            assert time.monotonic() < deadline
            logs = "".join(it.read_text() for it in (tmp_path / "pool/logs").glob("h*.log"))
        job.pause()
        meddle(bucket, lambda request: (503, "ServiceUnavailable"))
        job.fork(set={"steps": job.status().saved_step + 2}).wait(timeout=600)
