"""The rig of the recorded loads: a pool of stable and spot hosts in three racks, with clients that record what it shows.

A request's `sent` is taken before it leaves and its `at` after the answer is in, so the order of two
answers is never claimed wrongly. The judge compares the record with one host that met no fault.
"""

import argparse
import itertools
import json
import os
import random
import re
import subprocess
import threading
import time
import traceback
from collections import Counter, defaultdict
from collections.abc import Callable, Iterable, Iterator
from pathlib import Path
from typing import Any, NamedTuple, TypeVar

from common import report
from pool import Node, Pool, isolate, now, sh

KEEP_EVERY, PATIENCE = 50, 100
COMMON = """steps = 30_000
tokens_per_step = 960
hosts = 4
balance.capacity_factor = 1.0
optimizer.schedule = "constant"
eval = { tokens = 80, every = 0 }
data.path = "/run/pool/data"
"""
BUILT_IN = "model = { hidden = 32, layers = 2, seq_len = 20, experts = 12, expert_width = 32 }"
PYTORCH = f"""[model]
code = "{Path(__file__).resolve().parent}/jobs/fifth/model"
seq_len = 20
args = {{ layers = 2, hidden = 16, experts = 7, top_k = 2 }}"""

Verdicts = Iterator[tuple[bool, str]]
Event = TypeVar("Event", bound=Callable[..., None])
draw = random.Random()


def new_parser(description: str | None, *before: str) -> argparse.ArgumentParser:
    """Has the arguments that every recorded load takes, after the paths in `before`."""
    parser = argparse.ArgumentParser(description=description, formatter_class=argparse.RawTextHelpFormatter)
    for name in (*before, "program"):
        parser.add_argument(name, type=Path)
    parser.add_argument("seed", type=int)
    parser.add_argument("folder", type=Path, help="for the job file, the record and the logs")
    return parser


def pool_parser(description: str | None, *before: str) -> argparse.ArgumentParser:
    """Also has those that `SpotPool` reads."""
    parser = new_parser(description, *before)
    parser.add_argument("--only", default="", help="a pattern for the names of the faults")
    parser.add_argument("--set", action="append", default=[], help="a key of the job, as KEY=VALUE")
    parser.add_argument("--mbit", type=int, help="narrows each host's link")
    parser.add_argument("--pytorch", action="store_true", help="the job brings its own model")
    parser.add_argument("--host-flag", action="append", default=[], help="such as --memory-mib=200")
    if "earlier" not in before:
        parser.add_argument(
            "--earlier", type=Path, help="the build that begins the job and gives the answers"
        )
    return parser


def matching(pattern: str, events: Iterable[Event]) -> list[Event]:
    return [it for it in events if re.search(pattern, it.__name__)]


class Sighting(NamedTuple):
    sent: float
    at: float
    job: str
    step: int
    digest: str | None


def within(seconds: float, condition: Callable[[], object]) -> bool:
    end = now() + seconds
    while not condition():
        if now() > end:
            return False
        time.sleep(0.1)
    return True


class SpotPool(Pool):
    """All its jobs have one job file, and differ only in keys that change no result.

    Making one enters the namespaces and seeds the draws. Its commands, and the clean run, are those of `program`.
    An `upgraded` node runs `later`, and any other `earlier`. `mixed` hosts differ in notices, threads and instruction sets.
    """

    def __init__(self, options: argparse.Namespace, stable: int, spot: int = 5, mixed: bool = False) -> None:
        isolate()
        draw.seed(options.seed)
        self.lines: list[dict[str, Any]] = []
        self.earlier, self.later = (
            str(it.resolve()) for it in (options.earlier or options.program, options.program)
        )
        super().__init__(self.earlier, options.folder, hosts=max(stable, 3) + spot, racks=3, note=self.record)
        self.stable, self.spot = self.hosts[:stable], self.hosts[stable:]
        self.model, self.job_file = PYTORCH if options.pytorch else BUILT_IN, self.root / "job.toml"
        self.job_file.write_text("\n".join([*options.set, COMMON + self.model]))
        self.settings, self.is_mixed, self.threads, self.upgraded = options.set, mixed, 1, set[Node]()
        self.flags = defaultdict[Node, list[str]](list, {it: options.host_flag[:] for it in self.hosts})
        self.wrappers = defaultdict[Node, list[str]](list)
        self.ids = {host: host.name for host in self.hosts}
        self.mbit = options.mbit or 10_000
        self.jobs: set[str] = set()
        self.sightings: list[Sighting] = []
        self.denials: list[str] = []
        self.is_over = threading.Event()

    def record(self, *what: object, **more: object) -> None:
        self.lines.append({"at": now(), "time": time.time(), "what": what, **more})

    def narrow_links(self, mbit: int, nodes: Iterable[Node] = ()) -> None:
        """Limits what these nodes receive, or else all hosts."""
        for node in nodes or self.hosts:
            sh(f"tc qdisc replace dev p{node.name} root tbf rate {mbit}mbit burst 128kb latency 50ms")

    def write_job(self, keys: dict[str, object]) -> None:
        lines = {key: json.dumps(value) for key, value in keys.items()}
        lines.update(setting.partition("=")[::2] for setting in self.settings)
        for path in self.job_file, self.logs / "job.toml":
            path.write_text("".join(f"{key} = {value}\n" for key, value in lines.items()))

    def play(self, load: Verdicts) -> bool:
        """Starts the pool, records the load, and gives whether a promise was broken."""
        try:
            self.start()
            assert self.await_hosts(), "the hosts do not join"
            threading.Thread(target=self.watch, daemon=True).start()
            return report(load)
        except AssertionError:
            return report([(False, traceback.format_exc(limit=-3))])
        finally:
            self.is_over.set()
            (self.logs / "record.jsonl").write_text("".join(json.dumps(it) + "\n" for it in self.lines[:]))

    def argv(self, node: Node) -> list[str]:
        words = super().argv(node)
        if node in self.servers:
            words[words.index(f"--expect-hosts={len(self.hosts)}")] = f"--expect-hosts={len(self.stable)}"
        if node not in self.members:
            words[0] = self.later if node in self.upgraded else self.earlier
        if node in self.hosts:
            words[words.index(f"--id={node.name}")] = f"--id={self.ids[node]}"
            words += ["--spot"] * (node in self.spot)
            if self.is_mixed:
                words.append(f"--notice={draw.choice([2, 6, 25])}")
            varies = self.is_mixed and self.model == BUILT_IN
            words[words.index("--threads=1")] = f"--threads={draw.randint(1, 3) if varies else self.threads}"
            if varies and draw.random() < 0.4 and " avx2 " in Path("/proc/cpuinfo").read_text():
                words = ["env", "TRIMTAB_SIMD=avx2", *words]
            if self.model == PYTORCH:
                words.remove("--no-python")
        return self.wrappers[node] + words + self.flags[node]

    def submit(self, job: str, *keys: str) -> None:
        self.must("submit", self.job_file, f"--id={job}", "--no-wait", *(f"--set={it}" for it in keys))
        self.jobs.add(job)

    def await_first_step(self, job: str, seconds: float = PATIENCE) -> None:
        assert within(seconds, lambda: self.step(job)), f"it does not begin: {self.command('queue')}"

    def upgrade(self, *nodes: Node) -> None:
        for node in nodes:
            node.kill()
            self.upgraded.add(node)
            node.start()

    def verifies(self, job: str, seconds: float) -> bool:
        return within(seconds, lambda: self.command("verify", job)[0] == 0)

    def command(self, *words: object, token: str = "") -> tuple[int, str]:
        """The exit status of the program, and all that it printed."""
        environment = os.environ | {
            "TRIMTAB_URL": ",".join(f"https://{server.address}:7400" for server in self.servers),
            "TRIMTAB_TOKEN": token or self.token,
            "TRIMTAB_CA": str(self.root / "ca.pem"),
        }
        sent, argv = now(), ["timeout", "150", self.program, *map(str, words), "--json"]
        done = subprocess.run(argv, env=environment, capture_output=True, text=True, check=False)
        printed = done.stdout + done.stderr
        self.record("command", *argv[3:], sent=sent, status=done.returncode, answer=printed[-2000:])
        return done.returncode, printed

    def must(self, *words: object, token: str = "") -> str:
        status, printed = self.command(*words, token=token)
        assert status == 0, f"{words} exited with {status}: {printed[-800:]}"
        return printed

    def get(self, path: str) -> Any:
        """One attempt at a random server. Gives `None` for all but success."""
        sent = now()
        status, data = self.send(random.choice(self.servers), "GET", path)
        self.record("GET", path, sent=sent, status=status, answer=data[:600].decode(errors="replace"))
        if status in (404, 410, 500) and self.jobs & set(path.split("/")):
            self.denials.append(f"{path} gave {status}: {data!r}")
        return json.loads(data) if status == 200 else None

    def status(self, job: str) -> dict[str, Any]:
        sent = now()
        if shown := self.get(f"jobs/{job}"):
            self.sightings.append(Sighting(sent, now(), job, shown["saved_step"], shown["digest"]))
        return shown or {}

    def step(self, job: str) -> int:
        """The newest step that any client has seen."""
        return max((it.step for it in self.sightings[:] if it.job == job), default=0)

    def host_states(self) -> dict[str, str]:
        return {host["id"]: host["state"] for host in self.get("hosts") or []}

    def has_copies(self, job: str) -> bool:
        copies = (self.get(f"jobs/{job}/report") or {}).get("copies")
        return bool(copies and copies["files_short"] == 0 and not copies["lost"])

    def watch(self) -> None:
        while not self.is_over.wait(0.05):
            for job in list(self.jobs):
                self.status(job)

    def clean_digests(self, steps: int) -> list[str | None]:
        argv = [self.program, "run", str(self.job_file), "--hosts=1", "--threads=2", "--json"]
        argv.append(f"--dir={self.root}/clean")
        with subprocess.Popen(argv, stdout=subprocess.PIPE, stderr=subprocess.DEVNULL) as process:
            assert process.stdout
            digests = [json.loads(line)["digest"] for line in itertools.islice(process.stdout, steps)]
            process.terminate()
        return [None, *digests]

    def judge(self, clean: list[str | None] | None = None) -> Verdicts:
        seen = self.sightings[:]
        yield not self.denials, f"no confirmed job was denied or called lost {self.denials[:2]}"
        newest: Counter[str] = Counter()
        stale = []
        moments = [(it.sent, False, it) for it in seen] + [(it.at, True, it) for it in seen]
        for _, is_answer, it in sorted(moments, key=lambda moment: moment[0]):
            if is_answer:
                newest[it.job] = max(newest[it.job], it.step)
            elif it.step < newest[it.job]:
                stale.append((it, newest[it.job]))
        yield not stale, f"no step went back in {len(seen)} answers {stale[:2]}"
        clean = clean or self.clean_digests(max(newest.values(), default=0))
        wrong = [it for it in seen if it.step and it.digest != clean[it.step]]
        yield not wrong, f"every digest up to step {len(clean) - 1} is a clean run's {wrong[:2]}"
