"""The load for `tide`, which has the whole pool to itself: one user submits the same job again and again, until SIGTERM.

The first run, `wide-0`, must meet no fault. It gives the answers that the others are held against, and the goodput without faults.
The next job is always in the queue already, so the pool is never idle.
"""

import argparse
import itertools
import json
import random
import signal
import time
from pathlib import Path

from record import Load, spawn


class RepeatedLoad(Load):
    def read(self, server):
        """Rereads the last steps of the running job, since they are the ones that a bad recovery would replace."""
        while not self.stop.wait(1):
            self.call("admin", "GET", "jobs", server=server)
            job = self.running
            after = max(0, self.newest.get(job, 0) - 2)
            path = f"jobs/{job}/steps?after={after}"
            code, page = self.call("admin", "GET", path, server=server, job=job, after=after)
            if code == 200 and page["steps"]:
                self.newest[job] = page["steps"][-1]["step"]

    def read_drop_logs(self):
        while not self.stop.wait(2):
            if step := self.newest.get(job := self.running):
                self.read_drop_log(self.call, job, step)

    def watch_hosts(self):
        while not self.stop.wait(2):
            self.call("admin", "GET", "hosts", timeout=2, watching=True)

    def submit_in_turn(self):
        """A follower ends with its job."""
        for number in itertools.count(1):
            self.submit(job := f"wide-{number}")
            self.follow(self.running)
            if self.stop.is_set():
                return
            self.running = job

    def read_finished_job(self, job):
        steps = list(map(json.loads, self.command("steps", job).stdout))
        self.log.note("listing", job=job, steps=[self.sighting(job, step) for step in steps])
        dropping = [step["step"] for step in steps if any(layer["dropped"] for layer in step["layers"])]
        for step in random.sample(dropping, min(10, len(dropping))):
            self.read_drop_log(self.insist, job, step)

    def run(self):
        self.add_user("ada")
        self.running = "wide-0"
        self.submit(self.running)
        tasks = [self.submit_in_turn, self.read_drop_logs, self.read_metrics, self.watch_hosts]
        tasks = [spawn(task) for task in tasks] + [spawn(self.read, server) for server in self.servers]
        self.stop.wait()
        self.log.note("load-ended")
        for job in reversed(self.jobs[-2:]):
            self.as_owner(job, "POST", f"jobs/{job}/cancel")
        for task in tasks:
            task.join(20)
        for job in self.jobs:
            self.read_finished_job(job)
        self.insist("admin", "GET", "hosts")
        self.insist("admin", "GET", "jobs")
        self.log.note("finished")
        began, verify = time.time(), self.command("verify", self.running)
        output = verify.stdout.read().decode()
        self.log.note(
            "verify", job=self.running, output=output, code=verify.wait(), seconds=time.time() - began
        )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path, help="the folder from prepare.py")
    parser.add_argument("record", type=Path)
    load = RepeatedLoad(**vars(parser.parse_args()))
    signal.signal(signal.SIGTERM, lambda *_: load.stop.set())
    load.run()
