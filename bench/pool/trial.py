"""Forty users, two hundred jobs, thirty-two hosts; one user floods; hosts, a server and the whole pool are killed.

    python3 bench/pool/trial.py /tmp/trial
    python3 bench/pool/trial.py /tmp/trial --sharing --seconds 900    # weights, caps and a reservation; see sharing.py

Needs etcd on PATH. Prints each figure beside its target, and exits with 1 if any is missed.
"""

import argparse
import itertools
import json
import random
import statistics
import sys
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from dataclasses import dataclass, field
from pathlib import Path

from cluster import JOB, Cluster, kill, prepare_data, trimtab, wait_until
from sharing import SharingTrial

HOSTS, USERS, JOBS, FLOOD_JOBS, CANCELLED_JOBS = 32, 40, 200, 100, 10
# How often each kind is drawn, min_hosts, hosts, steps, tokens a step, experts.
KINDS = [
    (30, 2, 2, 60, 256, 4),
    (25, 2, 2, 300, 256, 8),
    (20, 2, 4, 200, 512, 8),
    (12, 2, 8, 150, 1024, 16),
    (7, 4, 16, 100, 2048, 32),
    (4, 2, 3, 1500, 256, 7),
    (2, 24, 32, 40, 4096, 64),
]
SEEDS = 4
ENDED = ("done", "failed", "cancelled")


@dataclass
class Job:
    user: str
    kind: tuple
    seed: int
    due: float
    is_cancelled: bool = False
    id: str = ""
    submitted: float = 0.0
    steps: list = field(default_factory=list)


@dataclass
class Observations:
    outages: list = field(default_factory=list)  # (from, to)
    queue: list = field(default_factory=list)  # (time, whether a job waited)
    status: list = field(default_factory=list)  # (time, seconds)
    cancel: list = field(default_factory=list)  # (time, seconds)
    broken: list = field(default_factory=list)

    def is_outage(self, start, end):
        return any(start < to and end > since for since, to in self.outages)


class Trial:
    def __init__(self, folder, seconds, seed):
        self.folder, self.seconds, self.random = folder, seconds, random.Random(seed)
        self.data = prepare_data(folder / "data")
        self.cluster = Cluster(folder / "pool", "--hosts", HOSTS, "--store", "etcd", "--data-root", self.data)
        self.jobs, self.seen, self.over = self.draw_jobs(), Observations(), threading.Event()

    def draw_jobs(self):
        def job(user, due):
            kind = self.random.choices(KINDS, [kind[0] for kind in KINDS])[0][1:]
            return Job(user, kind, self.random.randrange(SEEDS), due)

        light = itertools.islice(itertools.cycle(range(1, USERS)), JOBS - FLOOD_JOBS)
        jobs = [job("user0", 0) for _ in range(FLOOD_JOBS)]
        jobs += [job(f"user{user}", self.random.uniform(5, self.seconds)) for user in light]
        for doomed in self.random.sample(jobs[FLOOD_JOBS:], CANCELLED_JOBS):
            doomed.kind, doomed.is_cancelled = (2, 4, 1_000_000, 512, 8), True
        return sorted(jobs, key=lambda job: job.due)

    def job_file(self, job):
        _, _, steps, tokens, experts = job.kind
        path = self.folder / f"{steps}-{tokens}-{job.seed}.toml"
        if not path.exists():
            path.write_text(JOB.format(steps=steps, seed=job.seed, tokens=tokens, experts=experts, data=self.data))
        return path

    def run(self):
        files = {self.job_file(job) for job in self.jobs if not job.is_cancelled}
        with ThreadPoolExecutor(4) as threads:
            self.solo = dict(zip(files, threads.map(solo_digests, files)))
        with self.cluster, ThreadPoolExecutor(JOBS + 3) as threads:
            users = (self.cluster.command("user", "add", f"user{user}")[0] for user in range(USERS))
            self.envs = {user["user"]: self.cluster.env(user["token"]) for user in users}
            self.admin, self.start = self.cluster.env(), time.time()
            work = [threads.submit(self.submit, job, self.job_file(job)) for job in self.jobs]
            work.append(threads.submit(self.break_things))
            watchers = [threads.submit(self.watch_queue), threads.submit(self.time_status)]
            try:
                [task.result() for task in work]
                wait_until(lambda: all(job["state"] in ENDED for job in self.queue()), interval=1)
            finally:
                self.over.set()
            [task.result() for task in watchers]
            self.took, self.final = time.time() - self.start, self.queue()
            for job in self.jobs:
                job.steps = trimtab("steps", job.id, env=self.admin)

    def queue(self):
        """Asks until the leader can confirm every job."""
        while True:
            jobs = trimtab("queue", env=self.admin)
            if all(job["state"] != "unconfirmed" for job in jobs):
                return jobs
            time.sleep(0.1)

    def sleep_until(self, seconds):
        time.sleep(max(0, self.start + seconds - time.time()))

    def submit(self, job, path):
        self.sleep_until(job.due)
        env, job.submitted = self.envs[job.user], time.time()
        size = ["--set", f"min_hosts={job.kind[0]}", "--hosts", job.kind[1]]
        job.id = trimtab("submit", path, *size, "--no-wait", env=env)[0]["id"]
        if job.is_cancelled:
            wait_until(lambda: trimtab("status", job.id, env=env)[0]["saved_step"] > 20, interval=1)
            asked = time.time()
            trimtab("cancel", job.id, env=env)
            wait_until(lambda: all(host["job"] != job.id for host in trimtab("hosts", env=env)))
            self.seen.cancel.append((asked, time.time() - asked))

    def break_things(self):
        """A lost host is no outage: its cost counts against the pool."""
        for tenth in range(1, 10):
            self.sleep_until(self.seconds * tenth / 10)
            if tenth == 3:
                self.outage(self.kill_the_leader)
            elif tenth == 6:
                self.outage(self.kill_the_pool)
            else:
                kill(self.random.sample(self.cluster.processes("host"), 2))

    def kill_the_leader(self):
        kill(self.cluster.leaders())

    def kill_the_pool(self):
        kill(self.cluster.processes("host", "server", "etcd"))

    def outage(self, fault):
        """Lasts until some job saves a step again."""
        since = time.time()
        fault()
        saved = sum(job["saved_step"] for job in self.queue())
        wait_until(lambda: sum(job["saved_step"] for job in self.queue()) > saved, interval=0.2)
        self.seen.outages.append((since, time.time()))

    def watch_queue(self):
        before = {}
        while not self.over.wait(0.25):
            jobs = self.queue()
            self.seen.queue.append((time.time(), any(job["state"] == "queued" for job in jobs)))
            now = {job["id"]: (job["saved_step"], job["state"]) for job in jobs}
            for id, (step, state) in before.items():
                if id not in now or now[id][0] < step or (state in ENDED and now[id] != (step, state)):
                    self.seen.broken.append(f"{id} went from {(step, state)} to {now.get(id)}")
            before = now

    def time_status(self):
        """The whole command, from the start of its process."""
        choose = random.Random(0).choice
        while not self.over.wait(0.1):
            if known := [job for job in self.jobs if job.id]:
                job, asked = choose(known), time.time()
                trimtab("status", job.id, env=self.envs[job.user])
                self.seen.status.append((asked, time.time() - asked))


def solo_digests(path):
    return [record["digest"] for record in trimtab("run", path, "--hosts", 1, "--threads", 1, "--dir", path.with_suffix(""))]


def wrong_endings(trial):
    states = {job["id"]: job["state"] for job in trial.final}
    wrong = list(trial.seen.broken)
    if len(trial.final) != JOBS:
        wrong.append(f"{len(trial.final)} jobs in the queue")
    for job in trial.jobs:
        if states.get(job.id) != ("cancelled" if job.is_cancelled else "done"):
            wrong.append(f"{job.id} is {states.get(job.id)}")
        elif not job.is_cancelled and [record["digest"] for record in job.steps] != trial.solo[trial.job_file(job)]:
            wrong.append(f"{job.id} differs from its solo run")
    return wrong


def saving_spans(jobs):
    """(from, to, hosts) between one saved step and the next. The first step after any change does not count."""
    for job in jobs:
        for hosts, run in itertools.groupby(job.steps, lambda record: list(record["layers"][0]["host_load"])):
            gaps = list(itertools.pairwise(record["saved_at"] for record in run))
            # A job can be stopped and come back to the same hosts.
            longest = max(1.0, 5 * statistics.median([end - start for start, end in gaps] or [0]))
            yield from ((start, end, len(hosts)) for start, end in gaps if end - start <= longest)


def share_of_time_saving(trial):
    polls = itertools.pairwise(trial.seen.queue)
    windows = [(start, end) for (start, waits), (end, _) in polls if waits and not trial.seen.is_outage(start, end)]
    spans = list(saving_spans(trial.jobs))
    busy = sum(
        hosts * (min(end, to) - max(start, since))
        for since, to in windows
        for start, end, hosts in spans
        if start < to and end > since
    )
    return busy / (HOSTS * sum(to - since for since, to in windows))


def figures(trial):
    def outside_outages(samples):
        return sorted(seconds for start, seconds in samples if not trial.seen.is_outage(start, start + seconds))

    firsts = {job.user: job for job in reversed(trial.jobs) if job.user != "user0"}
    starts = outside_outages((job.submitted, job.steps[0]["saved_at"] - job.submitted) for job in firsts.values())
    status, cancel = outside_outages(trial.seen.status), outside_outages(trial.seen.cancel)
    wrong = wrong_endings(trial)
    print(*wrong, sep="\n", file=sys.stderr)
    outages = ", ".join(f"{to - since:.1f} s" for since, to in trial.seen.outages)
    print(f"{trial.took:.0f} s in all; outages {outages}; {len(status)} status calls, median {status[len(status) // 2]:.3f} s")
    return [
        ("jobs that did not end once, as their solo run", len(wrong), "<=", 0),
        ("share of host time spent saving steps while work waits", share_of_time_saving(trial), ">=", 0.85),
        ("seconds to a light user's first saved step, median", statistics.median(starts), "<=", 15),
        ("seconds from cancel to free hosts, worst", cancel[-1], "<=", 5),
        ("seconds for status, 99th percentile", status[len(status) * 99 // 100], "<=", 0.1),
    ]


def run_busy_day(folder, seconds, seed):
    trial = Trial(folder, seconds, seed)
    trial.run()
    (folder / "observations.json").write_text(json.dumps([trial.seen, trial.jobs], default=vars))
    return figures(trial)


def main():
    parser = argparse.ArgumentParser(description=__doc__, formatter_class=argparse.RawTextHelpFormatter)
    parser.add_argument("folder", type=Path, help="a new folder to work in")
    parser.add_argument("--seconds", type=float, default=150, help="over which light users arrive, or shares are measured")
    parser.add_argument("--sharing", action="store_true", help="run the trial of weights, caps and a reservation")
    parser.add_argument("--seed", type=int, default=1)
    arguments = parser.parse_args()
    arguments.folder.mkdir(parents=True)
    folder, seconds = arguments.folder.resolve(), arguments.seconds
    results = SharingTrial(folder).run(seconds) if arguments.sharing else run_busy_day(folder, seconds, arguments.seed)
    missed = False
    for name, value, relation, target in results:
        met = value <= target if relation == "<=" else value >= target
        missed |= not met
        print(f"{'met   ' if met else 'MISSED'}  {value:8.3f} {relation} {target:<5} {name}")
    sys.exit(missed)


if __name__ == "__main__":
    main()
