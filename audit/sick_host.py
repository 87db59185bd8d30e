"""One host of a running job, or the leader, is sick but alive for a minute. The job must do without it, and take it back.

The pool has six hosts, of which the job wants five, and three servers. Nothing else fails. Unlike the nemesis this needs
only the program, so it can judge an older version too.
"""

import itertools
import json
import sys
import time

import ailments
import testbed
from client import Client
from common import report
from nemesis import Node
from prepare import prepare

SERVERS, MEMBERS, HOSTS = testbed.addresses(10, 3), testbed.addresses(20, 3), testbed.addresses(100, 6)
JOB = """
steps = 1_000_000
tokens_per_step = 4096
hosts = 5
model = { hidden = 32, seq_len = 32, experts = 12, expert_width = 32 }
eval = { tokens = 1024 }
"""
AILMENTS = {
    "slow-disk": lambda node: ailments.disk_setting(node, "sync_ms", 1000),
    "very-slow-disk": lambda node: ailments.disk_setting(node, "sync_ms", 8000),
    "retrying-read": lambda node: ailments.disk_setting(node, "data_hangs", 1),
    "narrow-link": lambda node: ailments.narrow_link(node, 2000),
    "stutter": lambda node: ailments.begin(node, "Stutter"),
    "leader-stutter": lambda node: ailments.begin(node, "Stutter"),
}
SICK_SECONDS, LEFT_OUT_AFTER_SECONDS, GAP_SECONDS_MAX, BACK_AFTER_SECONDS = 60, 30, 20, 60


def run(folder, program, ailment):
    """Yields `(held, what)`."""
    prepare(folder / "pool", program, SERVERS, HOSTS, members=MEMBERS)
    ailments.build_slow_disk(folder.parent)
    nodes = [Node(folder, it, 1300, lambda *_: None) for it in MEMBERS + SERVERS + HOSTS]
    for node in nodes:
        node.do("start")
    client = Client(folder / "pool", folder / "record")
    status = lambda: client.insist("admin", "GET", "jobs/job")[1]
    leaders = lambda: [node for node in nodes if node.role == "server" and node.leads()]
    (folder / "job.toml").write_text(f'{JOB}data.path = "{folder}/pool/data"')
    time.sleep(8)
    client.command("submit", folder / "job.toml", "--id=job", "--no-wait").wait()
    time.sleep(15)

    name = status()["hosts"][1]
    [victim] = leaders() if ailment == "leader-stutter" else [it for it in nodes if it.role == "host" and it.name == name]
    with AILMENTS[ailment](victim):
        began = time.time()
        if ailment == "retrying-read":
            # A host opens the data again for each generation.
            for order in ("pause", "resume"):
                client.command(order, "job").wait()
        time.sleep(SICK_SECONDS)
        end = time.time()
    successors = set(leaders()) - {victim}
    states = lambda: {host["state"] for host in client.insist("admin", "GET", "hosts")[1]}
    while not (is_back := states() <= {"idle", "busy"}) and time.time() < end + BACK_AFTER_SECONDS:
        time.sleep(1)

    steps = [json.loads(line) for line in client.command("steps", "job").stdout]
    saved_in = lambda first, last: [step for step in steps if first < step["saved_at"] < last]
    moments = [began, *(step["saved_at"] for step in saved_in(began, end)), end]
    gap = max(after - before for before, after in itertools.pairwise(moments))
    late = saved_in(began + LEFT_OUT_AFTER_SECONDS, end)
    pace = len(late) / (end - began - LEFT_OUT_AFTER_SECONDS) / (len(saved_in(began - 10, began)) / 10)
    yield gap <= GAP_SECONDS_MAX, f"the longest gap between saved steps was {gap:.1f} s"
    if victim.role == "server":
        yield bool(successors), f"a standby leads; the job had {pace:.0%} of its earlier pace"
    else:
        with_it = sum(name in step["layers"][0]["host_load"] for step in late)
        yield (
            bool(late) and not with_it,
            f"from {LEFT_OUT_AFTER_SECONDS} s on, {with_it} of {len(late)} steps had {name}, at {pace:.0%} of the earlier pace",
        )
    yield is_back, f"no host is set aside {BACK_AFTER_SECONDS} s after it has healed"


if __name__ == "__main__":
    options = testbed.begin(__doc__, ailment={"choices": AILMENTS})
    sys.exit(report(run(options.folder / "run", options.program, options.ailment), options.ailment))
