"""A host that only keeps a job's copies gets a narrow link. Within 30 s the job must keep them elsewhere.

The job's two hosts share a rack. Two more are idle, each in a rack of its own. Nothing else fails.
"""

import itertools
import json
import sys
import time

import ailments
import testbed
from client import Client
from common import report
from prepare import prepare
from promises import RECOVERY_SECONDS

CONTROLS, HOSTS, RACKS = testbed.addresses(10, 3), testbed.addresses(100, 4), "aabc"
JOB = """
steps = 1_000_000
tokens_per_step = 5120
hosts = 2
model = { hidden = 40, seq_len = 40, experts = 14, expert_width = 36 }
eval = { tokens = 1280 }
"""
# Wide enough for pings and heartbeats, so that the link does not count as dead.
KBIT_PER_S, COUNTED_SECONDS = 12_000, 15


def run(folder, program):
    """Yields `(held, what)`."""
    prepare(folder / "pool", program, CONTROLS, HOSTS)
    controls, hosts = ([testbed.LocalMachine(folder, it, 900) for it in group] for group in (CONTROLS, HOSTS))
    for host, rack in zip(hosts, RACKS):
        host.rack = rack
    for machine in controls + hosts:
        machine.do("start")
    client = Client(folder / "pool", folder / "record")
    (folder / "job.toml").write_text(f'{JOB}data.path = "{folder}/pool/data"')
    time.sleep(8)
    client.command("submit", folder / "job.toml", "--id=job", "--no-wait").wait()
    time.sleep(COUNTED_SECONDS + 3)

    members = client.insist("admin", "GET", "jobs/job")[1]["hosts"]
    keepers = [host for host in hosts if host.name not in members and any(host.disk.glob("host/*.shard"))]
    yield bool(keepers), f"it runs on {members}, with copies on {[host.name for host in keepers]}"
    shard_bytes = min(int(path.name.split(".")[3]) for path in keepers[0].disk.glob("host/*.shard"))
    with ailments.narrow_link(keepers[0], KBIT_PER_S):
        began = time.time()
        time.sleep(RECOVERY_SECONDS + COUNTED_SECONDS)
        end = time.time()

    moments = [json.loads(line)["saved_at"] for line in client.command("steps", "job").stdout]
    before, after = (sum(at - COUNTED_SECONDS < it < at for it in moments) for at in (began, end))
    gap = max(b - a for a, b in itertools.pairwise([began, *(it for it in moments if began < it < end), end]))
    yield gap <= RECOVERY_SECONDS, f"the longest gap between saved steps was {gap:.1f} s"
    most = COUNTED_SECONDS * KBIT_PER_S * 125 // shard_bytes + 1
    yield (
        after > most,
        f"30 s later it saves {after} steps in {COUNTED_SECONDS} s; that link allows {most}, and it saved {before} before",
    )


if __name__ == "__main__":
    options = testbed.begin(__doc__)
    sys.exit(report(run(options.folder, options.program), "idle_host"))
