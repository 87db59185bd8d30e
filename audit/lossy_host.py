"""One host of a running job loses a share of the packets that are sent to it, for 100 s. The job must save a step every 30 s.

The pool has six hosts, of which the job wants five, and three servers. Nothing else fails.
"""

import itertools
import json
import sys
import time

import testbed
from client import Client
from common import JOB_FILES
from prepare import prepare
from promises import RECOVERY_SECONDS

CONTROLS, HOSTS = testbed.addresses(10, 3), testbed.addresses(100, 6)
LOSS_SECONDS = 100


def run(folder, program, share):
    prepare(folder / "pool", program, CONTROLS, HOSTS)
    controls, hosts = ([testbed.LocalMachine(folder, it, 900) for it in group] for group in (CONTROLS, HOSTS))
    for machine in controls + hosts:
        machine.do("start")
    client = Client(folder / "pool", folder / "record")
    flags = ["--id=wide", "--hosts=5", f"--set=data.path={folder}/pool/data", "--no-wait"]
    time.sleep(8)
    client.command("submit", JOB_FILES["wide"], *flags).wait()
    time.sleep(10)
    deadline = time.time() + 120
    while not (status := client.insist("admin", "GET", "jobs/wide")[1]).get("saved_step"):
        assert time.time() < deadline, f"the job did not start: {status}"
        time.sleep(1)
    name = status["hosts"][1]
    began = time.time()
    next(host for host in hosts if host.name == name).lose_packets(share)
    time.sleep(LOSS_SECONDS)
    end = time.time()
    steps = map(json.loads, client.command("steps", "wide").stdout)
    steps = [step for step in steps if began < step["saved_at"] < end]
    moments = [began, *(step["saved_at"] for step in steps), end]
    longest = max(after - before for before, after in itertools.pairwise(moments))
    with_it = sum(name in step["layers"][0]["host_load"] for step in steps)
    print(
        f"{'held' if longest <= RECOVERY_SECONDS else 'BROKEN':7} {name} loses {share:.0%}:",
        f"{len(steps)} steps, {with_it} of them with it, and at most {longest:.1f} s without one",
    )
    for line in map(json.loads, client.command("logs", "wide").stdout):
        if line["level"] == "warn":
            print(f"    {line['at'] - began:5.1f} s  {line['message']}")
    return longest <= RECOVERY_SECONDS


if __name__ == "__main__":
    options = testbed.begin(__doc__, share={"type": float})
    sys.exit(not run(options.folder, options.program, options.share))
