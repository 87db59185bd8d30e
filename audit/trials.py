"""What faults cost your job on a local cluster. Each trial prints its figures, and fails if a promise is broken.

`trimtab-chaos watch` runs the same clients as in the nemesis's rounds, and `trimtab-chaos check` judges what they saw.
"""

import argparse
import itertools
import json
import math
import os
import shutil
import signal
import subprocess
import threading
import time
from concurrent.futures import ThreadPoolExecutor
from contextlib import contextmanager
from pathlib import Path

from oracle import write_clean_run
from promises import RECOVERY_SECONDS, WINDOW
from scenarios.cluster import Cluster

# More steps than any trial needs.
ENDLESS = 10_000
# Only a hang takes this long. The trials judge the times that they measure.
HANG_SECONDS = 600


def wait_for(what, find):
    deadline = time.time() + HANG_SECONDS
    while not (found := find()):
        assert time.time() < deadline, f"waited {HANG_SECONDS} s for {what}"
        time.sleep(0.1)
    return found


def quantile(values, share):
    return sorted(values)[max(0, math.ceil(share * len(values)) - 1)]


def step_seconds(steps):
    return [after["saved_at"] - before["saved_at"] for before, after in itertools.pairwise(steps)]


def hosts_of(step):
    return step["layers"][0]["host_load"].keys()


class Job:
    """A submitted job, the steps that it has saved so far, and the clients that watch it."""

    def __init__(self, trial, cluster, *settings):
        self.trial, self.cluster, self.steps = trial, cluster, []
        self.spec, self.history = [*trial.spec, *settings], cluster.folder / f"history-{time.time_ns()}.jsonl"
        disks = [
            f"--disk={process['dir']}" for process in cluster.processes.values() if process["role"] == "host"
        ]
        command = [
            trial.chaos,
            "watch",
            *self.spec,
            f"--trimtab={trial.program}",
            f"--history={self.history}",
            *disks,
        ]
        environment = {
            **os.environ,
            "TRIMTAB_URL": cluster.layout["url"],
            "TRIMTAB_TOKEN": cluster.layout["token"],
        }
        self.clients = subprocess.Popen(
            command, env=environment, stdin=subprocess.PIPE, stdout=subprocess.PIPE, text=True
        )
        self.id = self.clients.stdout.readline().strip()
        self.follower = subprocess.Popen(
            [trial.program, "steps", self.id, "--follow", "--json"], env=environment, stdout=subprocess.PIPE
        )
        threading.Thread(
            target=lambda: [self.steps.append(json.loads(line)) for line in self.follower.stdout], daemon=True
        ).start()

    def saved_after(self, instant):
        return [step for step in list(self.steps) if step["saved_at"] > instant]

    def await_steps(self, after, hosts, count):
        wait_for(
            f"{count} steps on {hosts} hosts",
            lambda: sum(len(hosts_of(step)) == hosts for step in self.saved_after(after)) >= count,
        )

    def stop_watching(self):
        """Returns the newest step."""
        self.follower.terminate()
        return int(self.clients.communicate()[0])

    def judge(self, compare):
        """Pauses the job, checks its history, and returns its steps."""
        assert self.cluster("pause", self.id)[0] == 0, (
            "the job cannot be paused; if it has ended, give it larger steps"
        )
        last_step = self.stop_watching()
        check = [
            self.trial.chaos,
            "check",
            *self.spec,
            f"--last-step={last_step}",
            f"--history={self.history}",
        ]
        if compare:
            check.append(
                f"--clean={write_clean_run(self.trial.program, self.spec[0], self.spec[1:], self.cluster.folder, last_step)}"
            )
        subprocess.run(check, check=True)
        return self.cluster("steps", self.id)[1]


class Trial:
    def __init__(self, options):
        self.options, self.folder = options, options.folder.resolve()
        self.folder.mkdir(parents=True)
        self.program, self.chaos = self.folder / "trimtab", options.program.with_name("trimtab-chaos")
        shutil.copy(options.program, self.program)
        self.spec = [options.job, *(f"--set={setting}" for setting in [*options.set, f"steps={ENDLESS}"])]
        self.hosts = self.plan(0)["hosts"]
        (self.folder / "data").symlink_to(self.plan(0)["data"])

    def plan(self, victims):
        return json.loads(subprocess.check_output([self.chaos, "plan", *self.spec, f"--victims={victims}"]))

    @contextmanager
    def cluster(self, name):
        (self.folder / name).mkdir()
        cluster = Cluster(self.folder, self.folder / name, "embedded", self.hosts)
        try:
            yield cluster
        finally:
            cluster("cluster", "down")

    def start(self, cluster):
        job = Job(self, cluster)
        job.await_steps(0, self.hosts, 3)
        return job

    def victims(self, count):
        """Hosts, each with a delay in ms. They come from the job's seed, by the simulator's generator."""
        return [(f"h{host}", delay_ms) for host, delay_ms in self.plan(count)["victims"]]

    def recovery(self):
        """Times each loss of a host until the first step that is saved without it. There is no spare host."""
        seconds, silently = [], self.options.silently
        with self.cluster("recovery") as cluster:
            job = self.start(cluster)
            for victim, delay_ms in self.victims(self.options.losses or 20):
                time.sleep(delay_ms / 1000)
                lost_at = time.time()
                if silently:
                    cluster.signal_whole(signal.SIGSTOP, victim)
                else:
                    cluster.signal(signal.SIGKILL, victim)
                without = wait_for(
                    "a step without the host",
                    lambda: [step for step in job.saved_after(lost_at) if victim not in hosts_of(step)],
                )
                seconds.append(without[0]["saved_at"] - lost_at)
                if silently:
                    cluster.signal_whole(signal.SIGCONT, victim)
                else:
                    restart(cluster, victim)
                job.await_steps(time.time(), self.hosts, 2)
            print(
                f"{len(seconds)} losses of one of {self.hosts} hosts: next saved step after {quantile(seconds, 0.5):.2f} s (median), {max(seconds):.2f} s (worst)"
            )
            print(
                f"the median step took {quantile(step_seconds(job.judge(self.options.compare)), 0.5):.2f} s"
            )
        assert max(seconds) <= RECOVERY_SECONDS, f"a recovery took more than {RECOVERY_SECONDS} s"

    def attrition(self):
        """Loses hosts for good, one by one, and then trains a whole window of steps on the rest."""
        losses = self.options.losses or 3
        with self.cluster("attrition") as cluster:
            job = self.start(cluster)
            for lost in range(1, losses + 1):
                # Neighbours hold each other's copies, so this fails unless copies are made again in between.
                cluster.signal(signal.SIGKILL, f"h{lost - 1}")
                job.await_steps(time.time(), self.hosts - lost, WINDOW if lost == losses else 10)
            job.judge(self.options.compare)

    def goodput(self):
        """Runs the job twice at once, on separate cores, so that both feel the same drift. In one, a host is killed every minute."""
        cores = sorted(os.sched_getaffinity(0))
        assert len(cores) >= 2 * self.hosts, f"this needs {2 * self.hosts} cores, two for each host"
        with ThreadPoolExecutor(2) as workers:
            (clean, clean_steps), (faulty, steps) = workers.map(
                self.timed_run, ["clean", "faulty"], [cores[half::2][: self.hosts] for half in (0, 1)]
            )
        same = [ours["digest"] == theirs["digest"] for ours, theirs in zip(steps, clean_steps)]
        assert all(same), f"step {same.index(False) + 1} differs from the clean run's"
        print(
            f"goodput with faults is {faulty / clean:.1%} of the clean run's; {len(same)} digests are the same"
        )

    def timed_run(self, name, cores):
        # Every process that a thread starts inherits its cores.
        os.sched_setaffinity(0, cores)
        with self.cluster(name) as cluster:
            job, minutes = self.start(cluster), self.options.minutes
            began = time.time()
            for minute, (victim, _) in enumerate(self.victims(minutes) if name == "faulty" else []):
                time.sleep(max(0, began + 60 * minute + 20 - time.time()))
                cluster.signal(signal.SIGKILL, victim)
                time.sleep(self.options.down_seconds)
                restart(cluster, victim)
            time.sleep(max(0, began + 60 * minutes - time.time()))
            ended, steps = time.time(), job.judge(compare=False)
        timed = [step for step in steps if began < step["saved_at"] <= ended]
        dropped = [
            sum(layer["dropped"] for layer in step["layers"])
            / sum(sum(layer["demand"]) for layer in step["layers"])
            for step in timed
        ]
        goodput = sum(step["tokens"] * (1 - share) for step, share in zip(timed, dropped)) / (ended - began)
        median, slow, worst = (quantile(step_seconds(timed), share) for share in (0.5, 0.99, 1))
        print(
            f"{name}: {goodput:.0f} tokens/s; steps took {median:.2f} s (median), {slow:.2f} s (99%), {worst:.2f} s (worst)"
        )
        return goodput, steps

    def wipe(self):
        """Wipes every host in turn, under a finished job and a running one. `steps`, `drops` and `export` must not change."""
        steps = self.options.steps
        with self.cluster("wipe") as cluster:
            finished = Job(self, cluster, f"--set=save.keep_every={steps}", f"--set=steps={steps}")
            wait_for("the first job's end", lambda: len(finished.steps) == steps)
            running = Job(self, cluster, f"--set=save.keep_every={steps}")
            running.await_steps(0, self.hosts, steps)
            # Their clients would count the wiped copies as missing.
            for job in (finished, running):
                job.stop_watching()
            before = [outputs(cluster, job.id, steps, "before") for job in (finished, running)]
            for host in (f"h{index}" for index in range(self.hosts)):
                cluster.kill(host)
                cluster.replace_disk(host)
                restart(cluster, host)
                for job in (finished, running):
                    wait_for("repair", lambda: cluster("verify", job.id, timeout=HANG_SECONDS)[0] == 0)
            state = cluster("status", running.id)[1][0]["state"]
            # The server then has nothing in memory to answer from.
            cluster.kill("s0")
            restart(cluster, "s0")
            assert before == [outputs(cluster, job.id, steps, "after") for job in (finished, running)], (
                "steps, drops or export have changed"
            )
            assert (state, cluster("status", finished.id)[1][0]["state"]) == ("running", "done"), (
                "a job has stopped"
            )
        drops = sum(len(drops) for _, drops, _ in before)
        print(
            f"{self.hosts} hosts wiped in turn: {steps} records of two jobs, {drops} drops and both exports are unchanged"
        )


def restart(cluster, name):
    def has_ended():
        try:
            return not Path(f"/proc/{cluster.processes[name]['pid']}/cmdline").read_bytes()
        except OSError:
            return True

    wait_for("a killed process to end", has_ended)
    cluster.start(name)


def outputs(cluster, job, last_step, when):
    """What the commands give for a job's first steps."""
    model = cluster.folder / f"{job}-{when}"
    orders = [("steps", job), ("drops", job), ("export", job, model, f"--step={last_step}")]
    codes, (steps, drops, _) = zip(*(cluster(*order, timeout=HANG_SECONDS) for order in orders))
    assert codes == (0, 0, 0) and len(steps) >= last_step and any(model.iterdir()), (
        f"job {job} lacks steps or an export"
    )
    return (
        steps[:last_step],
        [drop for drop in drops if drop["step"] <= last_step],
        {path.name: path.read_bytes() for path in model.iterdir()},
    )


if __name__ == "__main__":
    parser = argparse.ArgumentParser(description=__doc__)
    parser.add_argument("trial", choices=["recovery", "attrition", "goodput", "wipe"])
    parser.add_argument("job", type=Path, help="a job file that sets `hosts`; its `steps` is ignored")
    parser.add_argument("folder", type=Path, help="a new folder")
    parser.add_argument(
        "--program", type=Path, default="target/release/trimtab", help="trimtab-chaos must be beside it"
    )
    parser.add_argument(
        "--set", action="append", default=[], metavar="KEY=VALUE", help="change a key of the job file"
    )
    parser.add_argument(
        "--compare",
        action="store_true",
        help="recovery, attrition: compare every step with a run on one host",
    )
    parser.add_argument("--losses", type=int, help="recovery: 20 by default; attrition: 3")
    parser.add_argument(
        "--silently", action="store_true", help="recovery: freeze the host, so that only a timeout can tell"
    )
    parser.add_argument("--minutes", type=int, default=10, help="goodput")
    parser.add_argument(
        "--down-seconds", type=int, default=5, help="goodput: how long a killed host stays down"
    )
    parser.add_argument("--steps", type=int, default=20, help="wipe: the steps to compare")
    options = parser.parse_args()
    getattr(Trial(options), options.trial)()
