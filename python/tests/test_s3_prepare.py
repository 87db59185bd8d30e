"""`data prepare` overwrites nothing in a bucket, against a server that speaks S3 and can hold a request up."""

import json
import multiprocessing
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor

import boto3
import pytest
from moto.server import DomainDispatcherApplication, create_backend_app
from test_data import write_jsonl
from test_tokenizer_folders import CHAT, qwen_style_tokenizer
from werkzeug.serving import make_server

import trimtab
from trimtab._program import BadInput, run

TIMEOUT_S = 240


class Bucket:
    """Holds up the tokens that the key `slow` uploads, until they `may_arrive`."""

    def __init__(self, folder):
        self.folder, self.are_on_their_way, self.may_arrive = folder, threading.Event(), threading.Event()
        self.moto = DomainDispatcherApplication(create_backend_app)
        self.server = make_server("127.0.0.1", 0, self.answer, threaded=True)
        self.endpoint = f"http://127.0.0.1:{self.server.server_port}"
        keys = {"aws_access_key_id": "test", "aws_secret_access_key": "test"}
        self.client = boto3.client("s3", endpoint_url=self.endpoint, region_name="us-east-1", **keys)

    def answer(self, request, respond):
        is_slow = "Credential=slow/" in request.get("HTTP_AUTHORIZATION", "")
        if is_slow and request["REQUEST_METHOD"] == "PUT" and request["PATH_INFO"].endswith(".tokens"):
            self.are_on_their_way.set()
            self.may_arrive.wait(TIMEOUT_S)
        return self.moto(request, respond)

    def data(self, *arguments, key="test"):
        return self.run("data", *arguments, key=key)

    def run(self, *arguments, key="test"):
        env = {
            "AWS_ENDPOINT": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": key,
            "AWS_SECRET_ACCESS_KEY": "test",
            "TRIMTAB_DATA_CACHE": str(self.folder / "cache"),
        }
        return run(*arguments, env=env, timeout=TIMEOUT_S)

    def prepare(self, prefix, word, key="test"):
        (text := self.folder / f"{word}.txt").write_text(f"{word} " * 50_000)
        return self.data("prepare", f"s3://lab/{prefix}", f"--source=s={text}", "--vocab=256", key=key)


@pytest.fixture
def bucket(tmp_path):
    bucket = Bucket(tmp_path)
    threading.Thread(target=bucket.server.serve_forever, daemon=True).start()
    bucket.client.create_bucket(Bucket="lab")
    yield bucket
    bucket.server.shutdown()


def test_a_prefix_with_other_objects_is_refused(bucket):
    theirs = {"Bucket": "lab", "Key": "model/tokenizer.json"}
    bucket.client.put_object(**theirs, Body=b"the only copy")
    with pytest.raises(BadInput, match="is not empty"):
        bucket.prepare("model", "one")
    assert bucket.client.get_object(**theirs)["Body"].read() == b"the only copy"


def test_of_two_data_sets_for_one_prefix_only_the_first_is_written(bucket):
    with ThreadPoolExecutor() as threads:
        first = threads.submit(bucket.prepare, "raced", "one", key="slow")
        try:
            assert bucket.are_on_their_way.wait(TIMEOUT_S)
            with pytest.raises(BadInput, match="holds a different"):
                bucket.prepare("raced", "two")
            # The same data may go on, as after an interruption.
            repeated = bucket.prepare("raced", "one")
        finally:
            bucket.may_arrive.set()
        assert first.result() == repeated
    bucket.data("verify", "s3://lab/raced")


@pytest.mark.parametrize("fault", ["down", "cut short"])
def test_an_outage_while_a_later_source_is_listed_is_waited_out(bucket, fault):
    for name in "ab":
        bucket.client.put_object(Bucket="lab", Key=f"{name}/text.txt", Body=b"word " * 999)
    moto, failures = bucket.moto, []

    def failing(request, respond):
        if "prefix=b" not in request["QUERY_STRING"] or failures and time.monotonic() > failures[0] + 9:
            return moto(request, respond)
        failures.append(time.monotonic())
        status, length = ("503 Down", "1") if fault == "down" else ("200 OK", "99")
        respond(status, [("Content-Length", length)])
        return [b"<"]

    bucket.moto = failing
    sources = [f"--source={name}=s3://lab/{name}" for name in "ab"]
    (summary,) = bucket.data("prepare", bucket.folder / "data", *sources, "--vocab=256")
    assert failures and list(summary["sources"]) == ["a", "b"]


def test_an_export_has_its_stop_tokens_although_an_earlier_data_set_is_cached(bucket, tmp_path):
    tokenizer = qwen_style_tokenizer(tmp_path / "tokenizer", ["<user>", "<assistant>"])
    answer = "<assistant>{% generation %}{{ m.content }}<user>{% endgeneration %}"
    turn = "{% if m.role == 'assistant' %}" + answer + "{% else %}{{ m.content }}{% endif %}"
    tokenizer.chat_template = "<user>{% for m in messages %}" + turn + "{% endfor %}"
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    chat = write_jsonl(tmp_path / "chat.jsonl", [{"messages": CHAT}] * 200)
    options = f"--source=chat={chat}", "--tokenizer", tmp_path / "tokenizer"
    for prefix in ("old", "new"):
        bucket.data("prepare", f"s3://lab/{prefix}", *options)
    # `70367e43` wrote the same data set without this key.
    old = {"Bucket": "lab", "Key": "old/dataset.json"}
    manifest = json.load(
        bucket.client.get_object(**old)["Body"],
        object_hook=lambda table: {key: value for key, value in table.items() if key != "turn_openers"},
    )
    bucket.client.put_object(**old, Body=json.dumps(manifest))
    (tmp_path / "job.toml").write_text(
        'name = "job"\nsteps = 1\ntokens_per_step = 128\neval.tokens = 32\ndata.path = "s3://lab/new"\n'
        "model = { layers = 1, hidden = 16, heads = 2, seq_len = 32, experts = 4, expert_width = 8 }\n"
    )
    bucket.run("run", tmp_path / "job.toml", "--hosts=1", "--threads=1", "--dir", tmp_path / "run")

    def stop_tokens_after_opening(prefix):
        bucket.data("verify", f"s3://lab/{prefix}")
        bucket.run("export", "job", tmp_path / prefix, "--dir", tmp_path / "run")
        return json.loads((tmp_path / prefix / "config.json").read_text())["eos_token_id"]

    wanted = tokenizer.convert_tokens_to_ids(["</s>", "<user>"])
    assert stop_tokens_after_opening("old") == stop_tokens_after_opening("new") == wanted


def read_before_and_after_a_fork():
    batches = trimtab.Batches({"steps": 4, "tokens_per_step": 1024, "data.path": "s3://lab/data"})
    # This is how a DataLoader starts its workers.
    with ProcessPoolExecutor(
        1, multiprocessing.get_context("fork"), initializer=INHERITED.append, initargs=(batches,)
    ) as worker:
        assert worker.submit(read_inherited).result() == batches.train(1).tokens.tolist()


INHERITED = []


def read_inherited():
    return INHERITED[0].train(1).tokens.tolist()


def test_batches_on_s3_are_read_in_a_forked_process(bucket, monkeypatch):
    bucket.prepare("data", "word")
    monkeypatch.setenv("AWS_ENDPOINT", bucket.endpoint)
    monkeypatch.setenv("TRIMTAB_DATA_CACHE", str(bucket.folder / "cache"))
    for name in ("AWS_ACCESS_KEY_ID", "AWS_SECRET_ACCESS_KEY"):
        monkeypatch.setenv(name, "test")
    # In a new process, since this one has the server's threads.
    (parent := multiprocessing.get_context("spawn").Process(target=read_before_and_after_a_fork)).start()
    parent.join()
    assert parent.exitcode == 0
