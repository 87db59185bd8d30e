"""`data prepare` overwrites nothing in a bucket, against a server that speaks S3 and can hold a request up."""

import io
import json
import multiprocessing
import shutil
import threading
import time
from concurrent.futures import ProcessPoolExecutor, ThreadPoolExecutor
from urllib.parse import parse_qsl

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


def meddle(bucket, answer):
    """`answer` sees each request, and may give it a status and an error's code."""
    moto = bucket.moto

    def serve(request, respond):
        if not (error := answer(request)):
            return moto(request, respond)
        request["wsgi.input"].read(int(request.get("CONTENT_LENGTH") or 0))
        respond(f"{error[0]} Error", [("Content-Type", "application/xml")])
        return [f"<Error><Code>{error[1]}</Code></Error>".encode()]

    bucket.moto = serve


@pytest.mark.parametrize("meanwhile", ["nothing", "new text", "a lost cache", "damage", "a lifecycle rule"])
def test_a_failed_upload_goes_on_and_leaves_no_parts(bucket, meanwhile):
    parts, errors, prefix = [], [(400, "ExpiredToken")], f"resumed after {meanwhile}"
    dropped = set()

    def answer(request):
        query = dict(parse_qsl(request["QUERY_STRING"]))
        if query.get("uploadId") in dropped:
            return 404, "NoSuchUpload"
        parts.extend(query.get("partNumber", ""))
        return errors.pop() if errors and query.get("partNumber") == "2" else None

    def unfinished():
        return bucket.client.list_multipart_uploads(Bucket="lab", Prefix=prefix).get("Uploads", [])

    meddle(bucket, answer)
    (text := bucket.folder / "a.txt").write_text("word " * 3_400_000)
    command = "prepare", f"s3://lab/{prefix}", f"--source=a={text}"
    with pytest.raises(BadInput, match="ExpiredToken.*The tokenized data is kept"):
        bucket.data(*command)
    (kept,) = bucket.folder.glob("cache/upload-*/data/a.tokens")
    if meanwhile == "new text":
        text.write_text("text " * 3_400_000)
        with pytest.raises(BadInput, match="holds a different"):
            bucket.data(*command)
        for it in bucket.client.list_objects_v2(Bucket="lab", Prefix=prefix)["Contents"]:
            bucket.client.delete_object(Bucket="lab", Key=it["Key"])
    elif meanwhile == "a lost cache":
        shutil.rmtree(bucket.folder / "cache")
    elif meanwhile == "damage":
        kept.write_bytes(kept.read_bytes()[:-1] + b"?")
    elif meanwhile == "a lifecycle rule":
        (upload,) = unfinished()
        bucket.client.abort_multipart_upload(Bucket="lab", Key=upload["Key"], UploadId=upload["UploadId"])
        dropped.add(upload["UploadId"])
    others = [f"{prefix}-other/a.tokens", f"{prefix}/inner/a.tokens", f"{prefix}/video.mp4"]
    for key in others:
        bucket.client.create_multipart_upload(Bucket="lab", Key=key)

    bucket.data(*command)
    assert "".join(parts) == ("122" if meanwhile == "nothing" else "1212")
    tokens = bucket.client.get_object(Bucket="lab", Key=f"{prefix}/a.tokens")["Body"].read()
    assert tokens == text.read_bytes() + b"\n"
    assert sorted(it["Key"] for it in unfinished()) == others
    assert not list(bucket.folder.glob("cache/upload-*"))


def test_a_slow_link_and_a_server_without_conditional_writes_take_one_upload(bucket):
    tries = []

    def answer(request):
        if request["REQUEST_METHOD"] == "PUT" and request["PATH_INFO"].endswith(".tokens"):
            tries.append(request)
            request["wsgi.input"] = io.BytesIO(request["wsgi.input"].read(int(request["CONTENT_LENGTH"])))
            # The client's usual limit is 30 s.
            time.sleep(31 if len(tries) == 1 else 0)
        return (400, "NotImplemented") if "HTTP_IF_NONE_MATCH" in request else None

    meddle(bucket, answer)
    (text := bucket.folder / "a.txt").write_text("word " * 1_000_000)
    bucket.data("prepare", "s3://lab/slow", f"--source=a={text}")
    assert len(tries) == 1


def test_folder_markers_are_no_files_and_a_key_that_is_no_path_is_named(bucket):
    for key in ("keys/", "keys/part.gz/", "keys/empty.parquet/"):
        bucket.client.put_object(Bucket="lab", Key=key, Body=b"")
    bucket.client.put_object(Bucket="lab", Key="keys/part.gz/day=1%3A2 #é+?.txt", Body=b"word\n" * 99)
    command = "prepare", bucket.folder / "data", "--source=a=s3://lab/keys/"
    bucket.data(*command)
    assert (bucket.folder / "data/a.tokens").read_bytes() == b"word\n" * 99
    for key, complaint in [("keys/cut.gz", "it has no bytes"), ("keys//b.txt", "is no path.*keys//b.txt")]:
        bucket.client.put_object(Bucket="lab", Key=key, Body=b"")
        with pytest.raises(BadInput, match=complaint):
            bucket.data(*command)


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


def test_an_export_has_the_padding_token_of_its_own_data_set(bucket, tmp_path):
    tokenizer = qwen_style_tokenizer(tmp_path / "tokenizer", ["<ours>", "<theirs>"])
    (text := tmp_path / "a.txt").write_text("word " * 5000)

    def prepare(name):
        tokenizer.pad_token = f"<{name}>"
        tokenizer.save_pretrained(folder := tmp_path / "tokenizer")
        return bucket.data("prepare", f"s3://lab/{name}", f"--source=a={text}", "--tokenizer", folder)[0][
            "digest"
        ]

    def exported(name):
        bucket.run("export", "job", tmp_path / name, "--dir", tmp_path / "run")
        return json.loads((tmp_path / name / "tokenizer_config.json").read_text()).get("pad_token")

    digest, key = prepare("ours"), {"Bucket": "lab", "Key": "ours/dataset.json"}
    # `1e2aad9c` wrote the same data set without this key.
    (manifest := json.load(bucket.client.get_object(**key)["Body"])).pop("named_tokens")
    bucket.client.put_object(**key, Body=json.dumps(manifest))
    (tmp_path / "job.toml").write_text(
        'name = "job"\nsteps = 1\ntokens_per_step = 128\neval.tokens = 32\ndata.path = "s3://lab/ours"\n'
        "model = { layers = 1, hidden = 16, heads = 2, seq_len = 32, experts = 4, expert_width = 8 }\n"
    )
    bucket.run("run", tmp_path / "job.toml", "--hosts=1", "--threads=1", "--dir", tmp_path / "run")
    assert prepare("theirs") == digest and exported("before") is None
    assert prepare("ours") == prepare("theirs") == digest and exported("after") == "<ours>"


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
