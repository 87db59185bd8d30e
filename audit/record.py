"""The load: four users and their jobs, and readers at every server, until SIGTERM. Then a last look at everything.

Only public commands and the HTTP API are used. Nothing here knows which faults happen, or when.
"""

import argparse
import itertools
import json
import random
import secrets
import signal
import tempfile
import threading
import time
from pathlib import Path

from client import Client
from common import TARGETED, FLOODS, FORKS, JOB_FILES, LONG_JOBS, SPECS, fingerprint, shape
from promises import RECOVERY_SECONDS, WINDOW

OWNERS = {"wide": "ada", "lossy": "bo", "triple": "cy", "short": "di"}


class Load(Client):
    def __init__(self, pool, record):
        super().__init__(pool, record)
        self.stop, self.jobs, self.newest = threading.Event(), [], {}
        self.drop_logs_read, self.revoked = [], []
        self.faults_are_over = threading.Event()

    def add_user(self, user):
        code, answer = self.insist("admin", "POST", "users", {"user": user, "secret": secrets.token_hex(32)})
        if code < 300:
            self.tokens[user] = answer["token"]

    def as_owner(self, job, method, path, body=None):
        return self.insist(OWNERS[shape(job)], method, path, body, job=job)

    def submit_with_code(self, job):
        """Only the program can pack a model's code. Its answers are noted as the API's are."""
        user = OWNERS[shape(job)]
        flags = [f"--id={job}", f"--set=data.path={self.pool}/data", "--no-wait"]
        for _ in range(2):
            sent, process = time.time(), self.command("submit", JOB_FILES[shape(job)], *flags, user=user)
            answer = json.loads(process.stdout.read() or "null")
            request = {"user": user, "method": "POST", "path": "jobs", "sent": sent, "job": job}
            self.log.note("call", **request, code=400 if process.wait() else 200, **self.summary(answer))
        self.jobs.append(job)

    def submit(self, job):
        if "code" in SPECS[shape(job)]["model"]:
            return self.submit_with_code(job)
        text = JOB_FILES[shape(job)].read_text().replace('"data"', f'"{self.pool}/data"')
        for _ in range(2):
            self.as_owner(job, "POST", "jobs", {"id": job, "job_file": text})
        self.jobs.append(job)

    def fork(self, parent, step, job):
        """It changes nothing, so it must give its parent's results."""
        for _ in range(2):
            path = f"jobs/{parent}/fork?ticket={secrets.token_hex(8)}"
            while (
                self.insist(OWNERS[shape(job)], "POST", path, {"id": job, "step": step}, fork=job)[0] == 202
            ):
                pass
        self.jobs.append(job)

    def until(self, job, wanted):
        deadline = time.time() + 180
        while not wanted(self.as_owner(job, "GET", f"jobs/{job}")[1]) and time.time() < deadline:
            time.sleep(1)

    def read(self, server):
        """Rereads the last few steps each time, since they are the ones that a bad recovery would replace."""
        while not self.stop.wait(0.2):
            self.call("admin", "GET", "jobs", server=server)
            for job in {*LONG_JOBS, self.jobs[-1]}:
                after = max(0, self.newest.get(job, 0) - 4)
                code, page = self.call(
                    "admin", "GET", f"jobs/{job}/steps?after={after}", server=server, job=job, after=after
                )
                if code == 200 and page["steps"]:
                    self.newest[job] = page["steps"][-1]["step"]

    def follow(self, job):
        process = self.command("steps", job, "--follow")
        for step in map(json.loads, process.stdout):
            self.log.note("followed", job=job, step=self.sighting(job, step))
        self.log.note("follower-ended", job=job, code=process.wait())

    def read_drop_log(self, ask, job, step):
        steps = f"from_step={step}&to_step={step}"
        ask("admin", "GET", f"jobs/{job}/rerouted?{steps}", job=job, step=step)
        return ask("admin", "GET", f"jobs/{job}/drops?{steps}", job=job, step=step)

    def read_drop_logs(self):
        while not self.stop.wait(0.3):
            job = random.choice([*LONG_JOBS, "lossy"])
            if (step := self.newest.get(job)) and self.read_drop_log(self.call, job, step)[0] == 200:
                self.drop_logs_read.append((job, step))

    def run_short_jobs(self):
        for number in itertools.count(1):
            self.submit(job := f"short-{number}")
            if FORKS:
                kept = SPECS["short"]["save"]["keep_every"]
                self.until(job, lambda status: status.get("saved_step", 0) >= kept)
                self.fork(job, kept, f"{job}-fork")
                self.until(f"{job}-fork", lambda status: status.get("state") == "done")
            self.until(job, lambda status: status.get("state") == "done")
            if self.stop.wait(8):
                return

    def pause_and_resume(self):
        while not self.stop.wait(17):
            self.as_owner("lossy", "POST", "jobs/lossy/pause")
            time.sleep(4)
            self.as_owner("lossy", "POST", "jobs/lossy/resume")

    def try_forbidden_requests(self):
        for number in itertools.count():
            self.add_user(user := f"guest{number}")
            if user in self.tokens:
                self.call(user, "GET", "jobs/wide/steps?limit=1", forbidden=True)
                self.call(user, "POST", "jobs/wide/cancel", forbidden=True)
                self.call(user, "GET", "users", forbidden=True)
                if self.insist("admin", "DELETE", f"users/{user}")[0] < 300:
                    self.revoked.append(user)
                    for server in self.servers:
                        self.call(user, "GET", "jobs", server=server, forbidden=True)
            self.call("stranger", "GET", "jobs", forbidden=True)
            if self.stop.wait(3):
                return

    def try_old_tokens(self):
        """A store that goes back in time would bring the latest of them back to life."""
        while not self.stop.wait(1):
            for user in self.revoked[-8:]:
                self.call(user, "GET", "jobs", forbidden=True)

    def flood(self):
        """One user asks for what is costly, from several threads, and so past their budget."""
        text = JOB_FILES["wide"].read_text().replace('"data"', f'"{self.pool}/data"')
        while not self.stop.wait(1.5):
            request = random.choice(
                [
                    ("POST", "estimates", {"job_file": text.replace("hosts = 4", "hosts = 300")}),
                    ("POST", "estimates", {"job_file": text[: random.randrange(len(text))]}),
                    ("POST", f"jobs/triple/verify?ticket={secrets.token_hex(8)}"),
                    ("GET", "jobs/triple/timeline"),
                    ("GET", "jobs/triple/drops?from_step=1&to_step=8"),
                ]
            )
            self.call(OWNERS["triple"], *request, flood=True)

    def read_metrics(self):
        while not self.stop.wait(1):
            self.scrape()

    def watch_hosts(self):
        while not self.stop.wait(0.3):
            self.call("admin", "GET", "hosts", timeout=2, watching=True)

    def read_finished_job(self, job, deadline):
        """The pool has until the deadline to mend its copies. Every try is noted."""
        while True:
            verify = self.command("verify", job)
            self.log.note("verify", job=job, output=verify.stdout.read().decode(), code=verify.wait())
            if verify.returncode == 0 or time.time() > deadline:
                break
            time.sleep(3)
        steps = map(json.loads, self.command("steps", job).stdout)
        self.log.note("listing", job=job, steps=[self.sighting(job, step) for step in steps])
        if shape(job) == "short":
            for step in random.sample(range(1, SPECS["short"]["steps"] + 1), 3):
                self.read_drop_log(self.insist, job, step)
            with tempfile.TemporaryDirectory() as model:
                exported = self.command("export", job, model).wait() == 0
                weights = Path(model, "model.safetensors").read_bytes() if exported else b""
            drops = b"".join(self.command("drops", job, *more).stdout.read() for more in ([], ["--rerouted"]))
            self.log.note("outputs", job=job, drops=fingerprint(drops), weights=fingerprint(weights))

    def await_a_whole_window(self):
        """The hosts' load is judged only over that many steps. Jobs that stop saving are left to the check of recovery."""
        best, since = 0, time.time()
        while LONG_JOBS and best < WINDOW and time.time() - since < 2 * RECOVERY_SECONDS:
            time.sleep(0.2)
            if (newest := max(self.newest.get(job, 0) for job in LONG_JOBS)) > best:
                best, since = newest, time.time()

    def run(self):
        for user in OWNERS.values():
            self.add_user(user)
        for job in LONG_JOBS:
            self.submit(job)
        followers = [spawn(self.follow, job) for job in LONG_JOBS]
        tasks = [
            spawn(task)
            for task in (
                self.read_drop_logs,
                self.run_short_jobs,
                self.pause_and_resume,
                self.try_forbidden_requests,
            )
        ]
        tasks += [spawn(self.try_old_tokens), spawn(self.read_metrics)]
        tasks += [spawn(self.read, server) for server in self.servers]
        tasks += [spawn(self.watch_hosts)] if TARGETED else []
        tasks += [spawn(self.flood) for _ in range(6 * FLOODS)]
        self.faults_are_over.wait()
        self.await_a_whole_window()
        self.stop.set()
        self.log.note("load-ended")
        for job in LONG_JOBS:
            self.as_owner(job, "POST", f"jobs/{job}/cancel")
        for task in tasks + followers:
            task.join(90)
        deadline = time.time() + 60
        for job in self.jobs:
            self.read_finished_job(job, deadline)
        for job, step in self.drop_logs_read[::5]:
            self.read_drop_log(self.insist, job, step)
        for user in self.revoked:
            self.insist(user, "GET", "jobs", forbidden=True)
        self.insist("admin", "GET", "hosts")
        self.insist("admin", "GET", "jobs")
        self.log.note("finished")


def spawn(task, *arguments):
    thread = threading.Thread(target=task, args=arguments, daemon=True)
    thread.start()
    return thread


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("pool", type=Path, help="the folder from prepare.py")
    parser.add_argument("record", type=Path)
    load = Load(**vars(parser.parse_args()))
    signal.signal(signal.SIGTERM, lambda *_: load.faults_are_over.set())
    load.run()
