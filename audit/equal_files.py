"""Pauses, kills, forks, restores and deletes jobs at random, whose contents are so plain that many of their files are equal.

    python3 audit/equal_files.py PROGRAM SEED FOLDER [--seconds N]

After each turn every job must pass `verify`, and have the records that it had and the results of one host. Every few turns all
processes are killed while the jobs train, and the jobs must go on without each one disk in turn, and without the store.
"""

import itertools
import json
import random
import shutil
import subprocess
import sys
import time
from collections import Counter
from concurrent.futures import ThreadPoolExecutor
from pathlib import Path

from common import fingerprint, result
from pool import make_data
from rebuild import patiently, rebuild
from scenarios.cluster import HOSTS, Cluster
from spot_pool import new_parser

STEPS, JOBS_MAX, TURNS_PER_REBUILD = 300, 4, 8
JOB = f"""steps = {STEPS}
tokens_per_step = 512
model = {{ layers = 1, hidden = 16, heads = 1, seq_len = 32, experts = 8, expert_width = 16 }}
eval = {{ every = 0, tokens = 256 }}
"""
SHAPES = {
    "unused-rows": ["model.vocab=16384", "tokens_per_step=128"],
    "idle-experts": ["model.experts=48", "model.top_k=1", "tokens_per_step=64", "balance.controller=none"],
    "equal-experts": ["model.experts=12", "model.init_std=1e-60"],
    "equal-drops": ["model.top_k=8", "balance.controller=none", "balance.capacity_factor=0.25"]
    + ["balance.overflow=drop"],
    "no-learning": ["optimizer.lr=0"],
}


class Run:
    shapes, clean_flags = SHAPES, []

    def __init__(self, program: Path, seed: int, folder: Path) -> None:
        self.rng, self.folder, self.pool = random.Random(seed), folder, folder / "pool"
        self.pool.mkdir(parents=True)
        shutil.copy(program, self.pool / "trimtab")
        make_data(self.pool / "trimtab", self.pool / "data")
        self.file = self.pool / "job.toml"
        self.file.write_text(f'{JOB}data.path = "{self.pool}/data"\n')
        self.cluster = Cluster(self.pool, folder, "embedded", len(HOSTS))
        self.ids, self.done = (f"j{number}" for number in itertools.count()), Counter()
        # Each job's shape and the records that it has shown; the same of archived jobs; and one host's results.
        self.jobs, self.archived, self.clean = {}, {}, {}

    def insist(self, *words: object):
        """A command that a kill has cut short may be given again."""
        answer = patiently(lambda: (it := self.cluster(*words))[0] == 0 and it)
        assert answer, f"{words} keeps failing"
        return answer[1]

    def saving(self):
        """Keys that change the files, and not the results."""
        keys = {"hosts": [2, 3, 4, 5], "save.every": [1, 1, 3], "save.snapshot_every": [1, 4, 9, 16]}
        keys |= {"save.keep_every": [0, 6, 30], "save.copies": [2, 2, 3]}
        chosen = {key: self.rng.choice(values) for key, values in keys.items()}
        chosen["hosts"] = max(chosen["hosts"], chosen["save.copies"])
        return [f"--set={key}={value}" for key, value in chosen.items()]

    def one_host(self, shape):
        if shape not in self.clean:
            settings = [f"--set={it}" for it in self.shapes[shape]]
            flags = ["--hosts=1", "--threads=1", "--json", f"--dir={self.folder}/{shape}", *self.clean_flags]
            command = [self.pool / "trimtab", "run", self.file, *settings, *flags]
            lines = subprocess.check_output(command, stderr=subprocess.DEVNULL)
            self.clean[shape] = [result(json.loads(line)) for line in lines.splitlines()]
        return self.clean[shape]

    def submit(self, _):
        job, shape = next(self.ids), self.rng.choice(sorted(self.shapes))
        settings = [f"--set={it}" for it in self.shapes[shape]]
        # The fewest tokens load only two hosts evenly, which is too few for three copies.
        saving = [it for it in self.saving() if "copies" not in it]
        self.insist("submit", self.file, f"--id={job}", "--no-wait", *settings, *saving)
        for earlier in self.jobs:
            self.stop(earlier)
        self.jobs[job] = shape, []
        assert patiently(lambda: self.insist("status", job)[0]["saved_step"]), f"{job} does not begin"

    def pause(self, job):
        for _ in range(3):
            self.stop(job)
            self.cluster("resume", job)
            time.sleep(self.rng.uniform(0, 0.3))

    def fork(self, job):
        fork, (shape, marks) = next(self.ids), self.jobs[job]
        # A step that is not kept is refused, and the newest is then forked.
        step = [f"--step={self.rng.randint(1, len(marks) // 30) * 30}"] if len(marks) >= 30 else []
        words = ["fork", job, f"--id={fork}", "--no-wait", *self.saving()]
        if not (step and self.rng.random() < 0.5 and self.cluster(*words, *step)[0] == 0):
            if self.cluster(*words)[0] != 0 and self.cluster("status", fork)[0] != 0:
                self.insist(*(word for word in words if "save.copies" not in word))
        self.jobs[fork] = shape, []

    def archive(self, job: str) -> None:
        self.insist("archive", job)
        self.archived[job] = self.jobs[job][0], list(self.jobs[job][1])

    def restore(self, job):
        if not self.archived:
            self.archive(job)
        source, copy = self.rng.choice(sorted(self.archived)), next(self.ids)
        self.insist("restore", source, f"--id={copy}")
        self.jobs[copy] = self.archived[source][0], list(self.archived[source][1])

    def delete(self, job):
        assert patiently(lambda: self.is_deleted(job)), f"{job} cannot be deleted"
        del self.jobs[job]

    def is_deleted(self, job):
        self.cluster("cancel", job)
        self.cluster("delete", job)
        return job not in {it["id"] for it in self.insist("queue")}

    def wipe(self, _):
        host = self.rng.choice(HOSTS)
        self.kill(host)
        self.cluster.replace_disk(host)
        self.cluster.start(host)

    def kill(self, *names):
        self.cluster.signal_whole(9, *names)
        time.sleep(0.3)

    def stop(self, job):
        has_stopped = lambda: self.insist("status", job)[0]["state"] in ("paused", "done", "cancelled")
        assert patiently(lambda: self.cluster("pause", job)[0] == 0 or has_stopped()), f"{job} does not pause"

    def let_run(self):
        """One user's jobs start in their order, so the first would get all the time."""
        for job in self.rng.sample(sorted(self.jobs), min(2, len(self.jobs))):
            self.cluster("resume", job)
        time.sleep(self.rng.uniform(0.1, 1))

    def check(self) -> list[str]:
        """Returns the jobs that have ended."""
        for job in self.jobs:
            self.stop(job)
        for job, (shape, marks) in self.jobs.items():
            assert patiently(lambda: self.is_sound(job)), f"verify {job}: {self.cluster('verify', job)}"
            steps = self.insist("steps", job)
            assert list(map(result, steps)) == self.one_host(shape)[: len(steps)], f"{job} has other results"
            assert list(map(fingerprint, steps[: len(marks)])) == marks, f"{job} has other records"
            marks[:] = map(fingerprint, steps)
        states = {it["id"]: it["state"] for it in self.insist("queue")}
        assert states.keys() == self.jobs.keys(), f"the pool has {list(states)}, and not {list(self.jobs)}"
        return [job for job, state in states.items() if state != "paused"]

    def is_sound(self, job):
        """Copies may be missing until they are repaired, but never all of a file's."""
        status, lines = self.cluster("verify", job)
        self.done["verify"] += 1
        assert "data was lost" not in str(lines), f"verify {job}: {lines}"
        return status == 0

    def turn(self):
        choices = [self.pause, self.wipe, self.archive, self.delete]
        choices += [self.fork, self.fork, self.restore, self.submit] * (len(self.jobs) < JOBS_MAX)
        action = self.rng.choice(choices) if self.jobs else self.submit
        job = self.rng.choice(sorted(self.jobs) or [None])
        victim = action != self.wipe and self.rng.choice([None, None, "s0", "s0", *HOSTS])
        delays = self.rng.uniform(0, 0.15), self.rng.uniform(0, 1.5)
        print(f"{action.__name__} {job}, killing {victim or 'nothing'}", file=sys.stderr, flush=True)
        self.let_run()
        with ThreadPoolExecutor(1) as workers:
            acted = workers.submit(action, job)
            if victim:
                time.sleep(delays[0])
                self.kill(victim)
                time.sleep(delays[1])
                self.cluster.start(victim)
            acted.result()
        self.done.update([action.__name__] + ["kill"] * bool(victim))
        for job in self.check():
            self.delete(job)

    def go_on_without_each_disk(self):
        self.let_run()
        shown = {job: self.insist("status", job)[0]["saved_step"] for job in self.jobs}
        self.kill(*self.cluster.processes)
        disks = shutil.copytree(self.cluster.dir / "hosts", self.folder / "disks")
        for host in HOSTS:
            for found in rebuild(self.pool, disks, host, shown):
                job, (shape, marks) = found["job"], self.jobs[found["job"]]
                assert not found["problems"], f"{job} without {host}: {found['problems']}"
                assert len(found["marks"]) == shown[job], f"{job} without {host} has lost steps"
                assert found["marks"][: len(marks)] == marks, f"{job} without {host} has other records"
                clean = self.one_host(shape)
                assert all(clean[step - 1] == got for step, got in found["results"]), f"{job} without {host}"
                self.done["rebuild"] += 1
        shutil.rmtree(disks)
        self.cluster.start(*self.cluster.processes)
        for job in self.check():
            self.delete(job)

    def run(self, seconds):
        deadline = time.time() + seconds
        for turn in itertools.takewhile(lambda _: time.time() < deadline, itertools.count(1)):
            self.turn()
            if turn % TURNS_PER_REBUILD == 0 and self.jobs:
                self.go_on_without_each_disk()


def main(kind: type[Run], description: str) -> None:
    name = Path(sys.argv[0]).stem
    parser = new_parser(description)
    parser.add_argument("--seconds", type=float, default=300)
    options = parser.parse_args()
    run = kind(options.program, options.seed, options.folder.resolve())
    try:
        run.run(options.seconds)
    except AssertionError as error:
        sys.exit(f"{name:27} BROKEN  {error}, after {dict(run.done)}")
    finally:
        run.cluster("cluster", "down")
    print(f"{name:27} held    {dict(run.done)}")


if __name__ == "__main__":
    main(Run, __doc__)
