"""Cases in which one user floods the API. Each flood has one core and a low priority, to spare other tests."""

import asyncio
import os
import re
import resource
import tempfile
import time
from contextlib import closing, suppress
from pathlib import Path

from known_issues.small_pool import API_PORT, SmallPool
from known_issues.support import heavy, need, racy, until

CONNECTIONS, SECONDS = 1500, 12


async def read_for_ever(path, token):
    request = f"GET /v1/{path} HTTP/1.1\r\nHost: 127.0.0.1\r\nAuthorization: Bearer {token}\r\n\r\n".encode()
    while True:
        with suppress(OSError, EOFError):
            reader, writer = await asyncio.open_connection("127.0.0.1", API_PORT)
            with closing(writer):
                while True:
                    writer.write(request)
                    head = await reader.readuntil(b"\r\n\r\n")
                    size = int(re.search(rb"content-length: (\d+)", head.lower())[1])
                    await reader.readexactly(size)
        await asyncio.sleep(0.2)


def during_flood(path, token, measure):
    async def both():
        flood = [asyncio.create_task(read_for_ever(path, token)) for _ in range(CONNECTIONS)]
        await asyncio.sleep(2)
        measured = await asyncio.to_thread(measure)
        for task in flood:
            task.cancel()
        await asyncio.gather(*flood, return_exceptions=True)
        return measured

    return asyncio.run(both())


@racy
@heavy
def N1081(work):
    """Eve reads the last 100 steps of a job that finished before the server last started, while Ada asks for a status."""
    pool, core = SmallPool(work, hosts=2), max(os.sched_getaffinity(0))
    resource.setrlimit(resource.RLIMIT_NOFILE, (resource.getrlimit(resource.RLIMIT_NOFILE)[1],) * 2)
    pool.start_server()
    for host in pool.hosts:
        pool.start_host(host)
    eve, ada = (
        need(until(lambda name=name: pool.ask("users", {"user": name}), 60), "no user was added")["token"]
        for name in ("eve", "ada")
    )
    pool.submit("eves", "steps = 105\ntokens_per_step = 128\nmodel.layers = 8\nmodel.experts = 64", eve)
    pool.submit("adas", "steps = 1\ntokens_per_step = 128\nmodel.experts = 4", ada)

    def are_done():
        return all(pool.ask(f"jobs/{name}").get("state") == "done" for name in ("eves", "adas"))

    need(until(are_done, 180), "the jobs did not finish")
    pool.kill_server()
    # The new server inherits both.
    os.sched_setaffinity(0, [core])
    os.nice(10)
    pool.start_server()
    need(until(are_done, 60), "the server did not return")

    def longest_wait():
        waits, end = [], time.time() + SECONDS
        while (began := time.time()) < end:
            pool.ask("jobs/adas", token=ada, seconds=SECONDS)
            waits.append(time.time() - began)
            time.sleep(0.2)
        return max(waits)

    # With one step more the page has a budget, so the second flood shows what load alone does.
    # It must come second, since the bug did not show after it.
    wait, usual = (during_flood(f"jobs/id:eves/steps?after={after}", eve, longest_wait) for after in (5, 4))
    seen = f"Ada's status took up to {wait:.2f} s, and {usual:.2f} s if the page had a budget"
    return wait > max(1, 5 * usual) and seen


def run(case):
    with tempfile.TemporaryDirectory(ignore_cleanup_errors=True) as folder:
        return case(Path(folder))
