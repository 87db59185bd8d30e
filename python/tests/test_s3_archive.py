"""The archive against a server that speaks S3."""

import contextlib
import http.client
import http.server
import json
import os
import signal
import socket
import threading
import time
import urllib.request
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

import boto3
import pytest
from moto.server import ThreadedMotoServer

from trimtab._program import TrimtabError, run

REPOSITORY = Path(__file__).parents[2]


@pytest.fixture
def s3_env():
    server = ThreadedMotoServer("127.0.0.1", port=0, verbose=False)
    server.start()
    endpoint = "http://{}:{}".format(*server.get_host_and_port())
    urllib.request.urlopen(urllib.request.Request(f"{endpoint}/bucket", method="PUT"))
    env = {
        "AWS_ENDPOINT": endpoint,
        "AWS_ALLOW_HTTP": "true",
        "AWS_ACCESS_KEY_ID": "test",
        "AWS_SECRET_ACCESS_KEY": "test",
    }
    run("archive", "init", "s3://bucket/lab", env=env)
    yield env
    # All of a process's servers have the same objects.
    keys = {"aws_access_key_id": "test", "aws_secret_access_key": "test", "region_name": "us-east-1"}
    boto3.resource("s3", endpoint_url=endpoint, **keys).Bucket("bucket").objects.delete()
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
def gateway(endpoint, holds_up, has_conditions=True, forbids=lambda *request: False):
    """Gives the address of a proxy that answers 504 if it `holds_up` a change, or 403 if it `forbids` a request."""

    class Handler(http.server.BaseHTTPRequestHandler):
        def relay(self):
            body = self.rfile.read(int(self.headers.get("Content-Length", 0)))
            request = self.command, self.path, body, dict(self.headers)

            def send():
                with contextlib.closing(
                    http.client.HTTPConnection(endpoint.removeprefix("http://"))
                ) as store:
                    store.request(*request)
                    answer = store.getresponse()
                    return answer.status, answer.getheaders(), answer.read()

            kind = "DELETE" if "?delete" in self.path else self.command
            if not has_conditions and any(name.lower().startswith("if-") for name in self.headers):
                status, headers, content = 501, [], b""
            elif forbids(*request):
                status, headers, content = 403, [], b""
            elif kind in ("PUT", "DELETE") and holds_up(kind, self.path, body, send):
                status, headers, content = 504, [], b""
            else:
                status, headers, content = send()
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

    def holds_up(kind, path, body, send):
        text = path + body.decode() if kind == "DELETE" else ""
        if held or f"files/a.{step:09}" not in text or ".shard" not in text:
            return False
        held.append(send)
        return True

    def pause_after(earlier, folder):
        while run("status", "a", folder)[0]["saved_step"] <= earlier:
            time.sleep(0.05)
        return run("pause", "a", folder)[0]["saved_step"]

    run("data", "prepare", tmp_path / "data", f"--source=code={REPOSITORY / 'crates'}", "--vocab=256")
    keys = [
        f"--set={key}" for key in ("steps=1000000", "save.keep_every=0", f"data.path={tmp_path / 'data'}")
    ]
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
        run("archive", "prune", "s3://bucket/lab", env=env)

        # The second pool keeps the step whose removal is still on its way.
        run(*submit, f"--set=save.keep_every={step}", second)
        run(*submit, second)
        run("resume", "a", second)
        pause_after(later, second)
        run("cancel", "a", second)
        run("delete", "a", second, timeout=240)
        run("archive", "prune", "s3://bucket/lab", env=env)
        held[0]()
        run("restore", "a", "--id=again", second, timeout=240)
        run("export", "again", tmp_path / "after", f"--step={step}", second)
    before, after = ((tmp_path / name / "model.safetensors").read_bytes() for name in ("before", "after"))
    assert before == after


@contextlib.contextmanager
def two_pools(tmp_path, env, *keys):
    """Gives the command that submits the job `a`, and the flag that names each pool."""
    run("data", "prepare", tmp_path / "data", f"--source=code={REPOSITORY / 'crates'}", "--vocab=256")
    changes = [f"--set={key}" for key in (*keys, f"data.path={tmp_path / 'data'}")]
    folders = [f"--dir={tmp_path / name}" for name in ("first", "second")]
    with contextlib.ExitStack() as pools:
        for folder in folders:
            run("cluster", "up", folder, "--hosts=2", "--threads=1", "--archive=s3://bucket/lab", env=env)
            pools.callback(run, "cluster", "down", folder)
        yield ["submit", REPOSITORY / "fuzz/seeds/job_file/small.toml", "--id=a", *changes], *folders


@pytest.mark.parametrize("has_conditions", [True, False])
def test_two_pools_that_archive_one_job_at_once_only_add_objects(tmp_path, s3_env, has_conditions):
    changes = set()

    def note(kind, path, body, send):
        changes.add((kind, path, body))

    def train_and_delete(folder, keep_every):
        records = run(*submit, f"--set=save.keep_every={keep_every}", folder, timeout=240)
        both.wait(240)
        run("delete", "a", folder, timeout=240)
        return records

    with gateway(s3_env["AWS_ENDPOINT"], note, has_conditions) as endpoint:
        env, both = s3_env | {"AWS_ENDPOINT": endpoint}, threading.Barrier(2)
        with two_pools(tmp_path, env, "steps=10") as (submit, first, second), ThreadPoolExecutor() as threads:
            records, _ = threads.map(train_and_delete, (first, second), (3, 4))
            assert {kind for kind, _, _ in changes} == {"PUT"}
            assert len({path for _, path, _ in changes}) == len(changes), "an object was given other content"

            run("archive", "prune", first, timeout=240)
            [restored] = run("restore", "a", "--id=again", first, timeout=240)
            assert restored["digest"] == records[-1]["digest"]
            for step in (3, 4, 6, 8, 9):
                [fork] = run("fork", "again", f"--step={step}", "--no-wait", first)
                [last] = run("steps", fork["id"], "--from=10", "--follow", first, timeout=240)
                assert last["digest"] == records[-1]["digest"]


def test_a_writer_that_is_killed_at_each_write_leaves_a_step_that_can_be_restored(tmp_path, s3_env):
    is_deadly, arrived, goes_on, late = threading.Event(), threading.Event(), threading.Event(), []

    def holds_up(kind, path, body, send):
        if not is_deadly.is_set() or "/lab/a/" not in path:
            return False
        late.append(send)
        arrived.set()
        return goes_on.wait(240)

    def server():
        processes = json.loads((tmp_path / "first/cluster.json").read_text())["processes"]
        return next((it["pid"] for it in processes if it["id"] == "s0" and it["pid"]), None)

    def pause_after(earlier):
        run("resume", "a", first)
        while run("status", "a", first)[0]["saved_step"] <= earlier:
            time.sleep(0.05)
        return run("pause", "a", first)[0]["saved_step"]

    with gateway(s3_env["AWS_ENDPOINT"], holds_up) as endpoint, contextlib.ExitStack() as stack:
        env = s3_env | {"AWS_ENDPOINT": endpoint}
        submit, first, second = stack.enter_context(
            two_pools(tmp_path, env, "steps=20000", "save.keep_every=0")
        )
        stack.callback(goes_on.set)
        up = ["cluster", "up", first, "--hosts=2"]
        run(*submit, "--no-wait", first)
        step = early = pause_after(1)
        run("archive", "a", first, timeout=240)
        run(*up, "--no-archive")
        later = pause_after(early + 1)
        run("cancel", "a", first)
        records = run("steps", "a", first)
        is_deadly.set()
        run(*up, "--archive=s3://bucket/lab", env=env)
        kills, killed = 0, None
        while step != later:
            assert arrived.wait(240)
            while server() in (killed, None):
                time.sleep(0.05)
            os.kill(killed := server(), signal.SIGKILL)
            arrived.clear()
            # One of its requests arrives after its death.
            late.pop()()
            kills += 1
            step = run("restore", "a", f"--id=r{kills}", second, timeout=240)[0]["saved_step"]
            assert step in (early, later) and run("steps", f"r{kills}", second) == records[:step]
        assert kills > 4
        for send in list(late):
            send()
        run("restore", "a", "--id=last", second, timeout=240)
        assert run("steps", "last", second) == records


def test_a_prefix_that_is_no_archive_is_not_written_to(tmp_path, s3_env):
    with two_pools(tmp_path, s3_env, "steps=2") as (submit, first, _):
        run("cluster", "up", first, "--hosts=2", "--archive=s3://bucket/mistyped", env=s3_env)
        run(*submit, first, timeout=240)
        for command in ("archive", "delete"):
            with pytest.raises(Exception, match="trimtab archive init s3://bucket/mistyped"):
                run(command, "a", first, timeout=240)
    assert b"mistyped" not in urllib.request.urlopen(f"{s3_env['AWS_ENDPOINT']}/bucket").read()


def archive_a_later_step(folder):
    earlier = run("resume", "a", folder)[0]["saved_step"]
    while run("status", "a", folder)[0]["saved_step"] <= earlier + 2:
        time.sleep(0.05)
    run("pause", "a", folder)
    return run("archive", "a", folder, timeout=240)[0]["step"]


def assert_a_full_bucket_is_freed(tmp_path, s3_env, room, is_pruned_again=False):
    """`room` gives the free bytes from the sizes of the largest file and of all indices."""
    keys = {"aws_access_key_id": "test", "aws_secret_access_key": "test", "region_name": "us-east-1"}
    objects = boto3.resource("s3", endpoint_url=s3_env["AWS_ENDPOINT"], **keys).Bucket("bucket").objects

    def sizes():
        return {it.key: it.size for it in objects.all()}

    def exceeds_the_quota(kind, path, body, headers):
        size = len(body) or before.get(f"lab/a/files/{path.rpartition('/')[2]}", 0)
        return kind == "PUT" and sum(sizes().values()) + size > quota

    job = ["steps=20000", "save.keep_every=0", "save.snapshot_every=1", "model.expert_width=512"]
    with two_pools(tmp_path, s3_env, *job) as (submit, first, _):
        run(*submit, "--no-wait", first)
        for _ in range(2):
            archive_a_later_step(first)
    before = sizes()
    indices = sum(size for key, size in before.items() if "/indices/" in key)
    quota = sum(before.values()) + room(max(before.values()), indices)
    [announced] = run("archive", "prune", "s3://bucket/lab", "--dry-run", env=s3_env)[0]["jobs"]
    with gateway(s3_env["AWS_ENDPOINT"], lambda *change: False, forbids=exceeds_the_quota) as endpoint:
        has_room = quota > sum(before.values())
        with contextlib.nullcontext() if has_room else contextlib.suppress(TrimtabError):
            run("archive", "prune", "s3://bucket/lab", env=s3_env | {"AWS_ENDPOINT": endpoint})
    if is_pruned_again:
        run("archive", "prune", "s3://bucket/lab", env=s3_env)
    assert sum(sizes().values()) <= sum(before.values()) - announced["bytes"]


def test_a_prune_makes_room_for_the_copies_of_its_larger_files(tmp_path, s3_env):
    assert_a_full_bucket_is_freed(tmp_path, s3_env, lambda largest, indices: largest - indices - 1)


def test_a_prune_frees_what_an_earlier_one_had_no_room_to_delete(tmp_path, s3_env):
    assert_a_full_bucket_is_freed(tmp_path, s3_env, lambda largest, indices: 0, is_pruned_again=True)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="a known issue")
def test_a_prune_frees_a_bucket_that_has_no_room_at_all(tmp_path, s3_env):
    assert_a_full_bucket_is_freed(tmp_path, s3_env, lambda largest, indices: 0)


def test_a_restore_ends_although_its_job_is_archived_and_pruned_whenever_it_reads_a_step(tmp_path, s3_env):
    steps, turn, is_restoring = [], threading.Lock(), threading.Event()

    def overtake(kind, path, body, headers):
        if is_restoring.is_set() and path.endswith(".shard"):
            with turn:
                if f"/a.{steps[-1]:09}" in path and len(steps) < 6:
                    steps.append(archive_a_later_step(first))
                    run("archive", "prune", "s3://bucket/lab", env=s3_env)

    with two_pools(tmp_path, s3_env, "steps=20000", "save.keep_every=0") as (submit, first, second):
        run(*submit, "--no-wait", first)
        steps.append(archive_a_later_step(first))
        with gateway(s3_env["AWS_ENDPOINT"], lambda *change: False, forbids=overtake) as endpoint:
            run("cluster", "down", second)
            run("cluster", "up", second, "--hosts=2", env=s3_env | {"AWS_ENDPOINT": endpoint})
            is_restoring.set()
            assert run("restore", "a", second, timeout=240)[0]["saved_step"] == steps[1]
