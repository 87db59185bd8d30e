"""The archive against a server that speaks S3."""

import contextlib
import http.client
import http.server
import socket
import threading
import time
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


@contextlib.contextmanager
def slow_uplink(endpoint, bytes_per_second, sent):
    """Gives the address of a proxy that sends each connection's requests on at this rate."""
    host, port = endpoint.removeprefix("http://").split(":")

    def pipe(source, target, rate, lengths):
        with contextlib.suppress(OSError):
            while data := source.recv(16384):
                time.sleep(len(data) / rate)
                target.sendall(data)
                lengths.append(len(data))
        with contextlib.suppress(OSError):
            target.shutdown(socket.SHUT_WR)

    def relay(client):
        with client, socket.create_connection((host, int(port))) as store:
            threading.Thread(target=pipe, args=(client, store, bytes_per_second, sent), daemon=True).start()
            pipe(store, client, float("inf"), [])

    def accept(listener):
        with contextlib.suppress(OSError):
            while True:
                threading.Thread(target=relay, args=(listener.accept()[0],), daemon=True).start()

    with socket.create_server(("127.0.0.1", 0)) as listener:
        listener.setsockopt(socket.SOL_SOCKET, socket.SO_RCVBUF, 65536)
        threading.Thread(target=accept, args=(listener,), daemon=True).start()
        yield f"http://127.0.0.1:{listener.getsockname()[1]}"


def test_a_file_that_takes_over_30_s_to_send_is_archived(tmp_path, s3_env):
    folder = f"--dir={tmp_path / 'pool'}"
    run("data", "prepare", tmp_path / "data", f"--source=code={REPOSITORY / 'crates'}", "--vocab=256")
    keys = ["steps=1", "hosts=1", "save.copies=1", "model.hidden=128", "model.expert_width=1000"]
    changes = [f"--set={key}" for key in (*keys, f"data.path={tmp_path / 'data'}")]
    submit = ["submit", REPOSITORY / "fuzz/seeds/job_file/small.toml", "--id=big", *changes]
    run("cluster", "up", folder, "--hosts=1", "--threads=1")
    try:
        run(*submit, folder, timeout=240)
        sizes = [shard.stat().st_size for shard in tmp_path.glob("pool/hosts/h0/*.shard")]
        largest = max(sizes)
        sent = []
        with slow_uplink(s3_env["AWS_ENDPOINT"], largest / 65, sent) as endpoint:
            env = s3_env | {"AWS_ENDPOINT": endpoint}
            run("cluster", "up", folder, "--hosts=1", "--threads=1", "--archive=s3://bucket/lab", env=env)
            [archived] = run("archive", "big", folder, timeout=240)
        assert archived["step"] == 1
        assert sum(sent) < sum(sizes) + largest / 2, "a file was sent again"
    finally:
        run("cluster", "down", folder)


@contextlib.contextmanager
def gateway(endpoint, holds_up):
    """Gives the address of a proxy that answers 504 if it `holds_up` a removal, and then does not send it."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = self.command, self.path, body, dict(self.headers)

            def send():
                with contextlib.closing(http.client.HTTPConnection(endpoint.removeprefix("http://"))) as store:
                    store.request(*request)
                    answer = store.getresponse()
                    return answer.status, answer.getheaders(), answer.read()

            is_removal = self.command == "DELETE" or "?delete" in self.path
            is_held = is_removal and holds_up(self.path + body.decode(), send)
            status, headers, content = (504, [], b"") if is_held else send()
            self.send_response_only(status)
            for name, value in headers:
                if name.lower() != "transfer-encoding":
                    self.send_header(name, value)
            self.end_headers()
            self.wfile.write(content)

        do_GET = do_PUT = do_POST = do_DELETE = do_HEAD = relay

    with http.server.ThreadingHTTPServer(("127.0.0.1", 0), Handler) as server:
        threading.Thread(target=server.serve_forever, daemon=True).start()
        yield f"http://127.0.0.1:{server.server_port}"
        server.shutdown()


def test_a_removal_that_arrives_after_its_second_attempt_takes_no_kept_step_of_another_pool(tmp_path, s3_env):
    """N1147."""
    held, step = [], 0

    def holds_up(text, send):
        if held or f"files/a.{step:09}" not in text or ".shard" not in text:
            return False
        held.append(send)
        return True

    def pause_after(earlier, folder):
        while run("status", "a", folder)[0]["saved_step"] <= earlier:
            time.sleep(0.05)
        return run("pause", "a", folder)[0]["saved_step"]

    run("data", "prepare", tmp_path / "data", f"--source=code={REPOSITORY / 'crates'}", "--vocab=256")
    keys = [f"--set={key}" for key in ("steps=1000000", "save.keep_every=0", f"data.path={tmp_path / 'data'}")]
    submit = ["submit", REPOSITORY / "fuzz/seeds/job_file/small.toml", "--id=a", "--no-wait", *keys]
    first, second = (f"--dir={tmp_path / name}" for name in ("first", "second"))
    with gateway(s3_env["AWS_ENDPOINT"], holds_up) as endpoint, contextlib.ExitStack() as pools:
        for folder in (first, second):
            env = s3_env | {"AWS_ENDPOINT": endpoint}
            run("cluster", "up", folder, "--hosts=2", "--threads=1", "--archive=s3://bucket/lab", env=env)
            pools.callback(run, "cluster", "down", folder)
        run(*submit, first)
        step = pause_after(0, first)
        run("archive", "a", first, timeout=240)
        run("restore", "a", second, timeout=240)
        run("export", "a", tmp_path / "before", second)
        run("resume", "a", first)
        later = pause_after(step + 1, first)
        run("archive", "a", first, timeout=240)
        run("cancel", "a", first)
        run("delete", "a", first, timeout=240)

        # The second pool keeps the step whose removal is still on its way.
        run(*submit, f"--set=save.keep_every={step}", second)
        run(*submit, second)
        run("resume", "a", second)
        pause_after(later, second)
        run("cancel", "a", second)
        run("delete", "a", second, timeout=240)
        held[0]()
        run("restore", "a", "--id=again", second, timeout=240)
        run("export", "again", tmp_path / "after", f"--step={step}", second)
    before, after = ((tmp_path / name / "model.safetensors").read_bytes() for name in ("before", "after"))
    assert before == after
