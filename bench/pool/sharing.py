"""The trial of weights, caps and a reservation, which `trial.py --sharing` runs.

Forty users with weights of 1, 2 and 4 each keep a job queued that never ends. Beside them run a job with a reservation, a user
whose weight would give them the pool but for their cap on hosts, and one who queues more than their cap on disk allows. The
leader is killed halfway. A user's share is their time on hosts, as the queue shows it.
"""

import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path
from typing import Any

from cluster import JOB, Cluster, kill, prepare_data, trimtab, wait_until

HOSTS, RESERVED_HOSTS, HOST_CAP, DISK_JOBS = 32, 8, 4, 30
WEIGHTS = {f"user{number}": (1, 1, 2, 4)[number % 4] for number in range(40)}
POLL_S = 0.5

Figure = tuple[str, float, str, float]


class SharingTrial:
    def __init__(self, folder: Path) -> None:
        self.folder, self.data = folder, prepare_data(folder / "data")
        self.cluster = Cluster(folder / "pool", "--hosts", HOSTS, "--store", "etcd", "--data-root", self.data)
        self.host_seconds: dict[str, float] = dict.fromkeys(WEIGHTS, 0.0)
        self.reserved_sets: set[frozenset[str]] = set()
        self.most_hosts = self.most_bytes = self.disk_cap = 0

    def job_file(self, steps: int, seed: int = 1) -> Path:
        path = self.folder / f"{steps}-{seed}.toml"
        path.write_text(JOB.format(steps=steps, seed=seed, tokens=1024, experts=8, data=self.data))
        return path

    def add_user(self, name: str, *limits: object) -> dict[str, str]:
        token = self.cluster.command("user", "add", name)[0]["token"]
        self.cluster.command("user", "set", name, *limits)
        return self.cluster.env(token)

    def queue(self) -> list[dict[str, Any]]:
        return trimtab("queue", env=self.cluster.env())

    def set_up(self) -> list[dict[str, str]]:
        """Returns an environment for each job that has yet to be submitted."""
        endless = self.job_file(10_000_000)
        envs = [self.add_user(user, "--weight", weight) for user, weight in WEIGHTS.items()]
        greedy = self.add_user("greedy", "--weight", 1000, "--max-hosts", HOST_CAP)
        estimate = self.cluster.command("submit", self.job_file(5), "--hosts", 2, "--dry-run")[0]
        self.disk_cap = 2 * estimate["counted_disk_bytes"]
        hoarder = self.add_user(
            "hoarder", "--weight", 1000, "--max-hosts", 2, "--max-disk-gib", self.disk_cap / 2**30
        )
        self.cluster.command("submit", endless, "--hosts", RESERVED_HOSTS, "--id", "reserved", "--no-wait")
        self.cluster.command("reserve", "reserved")
        wait_until(lambda: len(self.queue()[0]["hosts"]) == RESERVED_HOSTS)
        for seed in range(DISK_JOBS):
            trimtab("submit", self.job_file(5, seed), "--hosts", 2, "--no-wait", env=hoarder)
        return [greedy] * 3 + envs

    def submit_endless_jobs(self, envs: list[dict[str, str]]) -> None:
        endless = self.job_file(10_000_000)
        for env in envs:
            trimtab("submit", endless, "--hosts", 4, "--no-wait", env=env)

    def watch(self, seconds: float) -> None:
        polled = time.time()
        end = polled + seconds
        while polled < end:
            time.sleep(POLL_S)
            jobs, hosts = [job for job in self.queue() if "hosts" in job], Counter[str]()
            for job in jobs:
                hosts[job["user"]] += len(job["hosts"])
            elapsed, polled = time.time() - polled, time.time()
            for user in WEIGHTS:
                self.host_seconds[user] += hosts[user] * elapsed
            self.reserved_sets |= {frozenset(job["hosts"]) for job in jobs if job["id"] == "reserved"}
            self.most_hosts = max(self.most_hosts, hosts["greedy"])

    def note_disk(self) -> None:
        users = {user["user"]: user for user in self.cluster.command("user", "list")}
        self.most_bytes = max(self.most_bytes, users["hoarder"]["disk_bytes"])

    def run(self, seconds: float) -> list[Figure]:
        with self.cluster, ThreadPoolExecutor(1) as thread:
            # The first users run while the last submit, and the pool remembers that too.
            submitting = thread.submit(self.submit_endless_jobs, self.set_up())
            self.watch(seconds / 2)
            submitting.result()
            self.note_disk()
            kill(self.cluster.leaders())
            self.watch(seconds / 2)
            self.note_disk()
            jobs = self.queue()
        shares = [self.host_seconds[user] / weight for user, weight in WEIGHTS.items()]
        mean = sum(shares) / len(shares)
        print("shares over weights, by user:", *(f"{share / mean:.2f}" for share in shares))
        held_back = sum("--max-disk-gib" in (job["reason"] or "") for job in jobs)
        print(
            f"the reserved job had {sorted(map(len, self.reserved_sets))} hosts, and is in generation {jobs[0]['generation']}"
        )
        return [
            (
                "a user's share over their weight, furthest from the mean",
                max(abs(it / mean - 1) for it in shares),
                "<=",
                0.1,
            ),
            (
                "hosts that the reserved job lacked, at worst",
                RESERVED_HOSTS - min(map(len, self.reserved_sets)),
                "<=",
                0,
            ),
            ("the capped user's hosts, at most", self.most_hosts, "<=", HOST_CAP),
            ("the capped user's disk over their cap, at most", self.most_bytes / self.disk_cap, "<=", 1),
            ("jobs that wait for that cap, and say so", held_back, ">=", 1),
        ]
