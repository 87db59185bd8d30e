"""S3 for the loads and the scenarios. It needs moto."""

import logging
import random
import threading


class Bucket:
    """An S3 server that fails a `share` of all requests, half of them after they have taken effect."""

    def __init__(self, address: str = "127.0.0.1") -> None:
        import boto3
        from moto.server import DomainDispatcherApplication, create_backend_app
        from werkzeug.serving import make_server

        logging.getLogger("werkzeug").setLevel(logging.ERROR)
        self.moto, self.random = DomainDispatcherApplication(create_backend_app), random.Random(1)
        self.share, self.failures = 0.0, 0
        self.server = make_server(address, 0, self.answer, threaded=True)
        threading.Thread(target=self.server.serve_forever, daemon=True).start()
        self.url = f"http://{address}:{self.server.server_port}"
        keys = {"aws_access_key_id": "auditor", "aws_secret_access_key": "test"}
        self.client = boto3.client("s3", endpoint_url=self.url, region_name="us-east-1", **keys)
        self.client.create_bucket(Bucket="lab")
        self.variables = {"AWS_ENDPOINT_URL": self.url, "AWS_ALLOW_HTTP": "true", "AWS_REGION": "us-east-1"}
        self.variables |= {"AWS_ACCESS_KEY_ID": "pool", "AWS_SECRET_ACCESS_KEY": "test"}

    def answer(self, request, respond):
        if (
            "Credential=auditor/" in request.get("HTTP_AUTHORIZATION", "")
            or self.random.random() >= self.share
        ):
            return self.moto(request, respond)
        self.failures += 1
        if self.random.random() < 0.5:
            list(self.moto(request, lambda *_: None))
        respond("503 Slow Down", [("Content-Length", "0")])
        return []

    def objects(self, prefix):
        pages = self.client.get_paginator("list_objects_v2").paginate(Bucket="lab", Prefix=prefix)
        keys = [it["Key"] for page in pages for it in page.get("Contents", [])]
        return {key: self.client.get_object(Bucket="lab", Key=key)["Body"].read() for key in keys}

    def put(self, objects):
        for key, content in objects.items():
            self.client.put_object(Bucket="lab", Key=key, Body=content)
