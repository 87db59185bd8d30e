"""`data prepare` overwrites nothing in a bucket, against a server that speaks S3 and can hold a request up."""

import threading
from concurrent.futures import ThreadPoolExecutor

import boto3
import pytest
from moto.server import DomainDispatcherApplication, create_backend_app
from werkzeug.serving import make_server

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
        env = {
            "AWS_ENDPOINT": self.endpoint,
            "AWS_ALLOW_HTTP": "true",
            "AWS_ACCESS_KEY_ID": key,
            "AWS_SECRET_ACCESS_KEY": "test",
            "TRIMTAB_DATA_CACHE": str(self.folder / "cache"),
        }
        return run("data", *arguments, env=env, timeout=TIMEOUT_S)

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
