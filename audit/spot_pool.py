"""A pool of stable and spot hosts in three racks, with clients that record what it shows of its jobs.

A request's `sent` is taken before it leaves and its `at` after the answer is in, so the order of two
answers is never claimed wrongly. The judge compares the record with one host that met no fault.
"""

import itertools
import json
import os
import random
import subprocess
import threading
import time
from collections import Counter
from collections.abc import Callable, Iterator
from pathlib import Path
from typing import Any, NamedTuple

from pool import Node, Pool, now

SPOT, KEEP_EVERY = 5, 50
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


def report(verdicts: Verdicts) -> bool:
    """Prints each as it comes, and gives whether a promise was broken."""
    is_broken = False
    for held, what in verdicts:
        print(f"{'held' if held else 'BROKEN':7} {what.removesuffix(' []')}", flush=True)
        is_broken |= not held
    return is_broken


class SpotPool(Pool):
    """All its jobs have one job file, and differ only in keys that change no result."""

    spot_count = SPOT

    def __init__(self, program: Path, folder: Path, model: str, stable: int) -> None:
        self.lines: list[dict[str, Any]] = []
        super().__init__(program, folder, hosts=max(stable, 3) + self.spot_count, racks=3, note=self.record)
        self.stable, self.spot = self.hosts[:stable], self.hosts[stable:]
        self.model, self.job_file = model, self.root / "job.toml"
        self.job_file.write_text(COMMON + model)
        self.ids = {host: host.name for host in self.hosts}
        self.mbit = 10_000
        self.jobs: set[str] = set()
        self.sightings: list[Sighting] = []
        self.denials: list[str] = []
        self.is_over = threading.Event()

    def record(self, *what: object, **more: object) -> None:
        self.lines.append({"at": now(), "time": time.time(), "what": what, **more})

    def write_job(self, keys: dict[str, object], settings: list[str]) -> None:
        lines = {key: json.dumps(value) for key, value in keys.items()}
        lines.update(setting.partition("=")[::2] for setting in settings)
        for path in self.job_file, self.logs / "job.toml":
            path.write_text("".join(f"{key} = {value}\n" for key, value in lines.items()))

    def begin_recording(self) -> None:
        self.start()
        assert self.await_hosts(), "the hosts do not join"
        threading.Thread(target=self.watch, daemon=True).start()

    def end_recording(self) -> None:
        self.is_over.set()
        (self.logs / "record.jsonl").write_text("".join(json.dumps(line) + "\n" for line in self.lines[:]))

    def argv(self, node: Node) -> list[str]:
        words = super().argv(node)
        if self.model == PYTORCH and node in self.hosts:
            words.remove("--no-python")
        if node in self.servers:
            words[words.index(f"--expect-hosts={len(self.hosts)}")] = f"--expect-hosts={len(self.stable)}"
        if node in self.hosts:
            words[words.index(f"--id={node.name}")] = f"--id={self.ids[node]}"
        if node in self.spot:
            words.append("--spot")
        return words

    def command(self, *words: object) -> tuple[int, str]:
        """The exit status of the program, and all that it printed."""
        environment = os.environ | {
            "TRIMTAB_URL": ",".join(f"https://{server.address}:7400" for server in self.servers),
            "TRIMTAB_TOKEN": self.token,
            "TRIMTAB_CA": str(self.root / "ca.pem"),
        }
        sent, argv = now(), ["timeout", "150", self.program, *map(str, words), "--json"]
        done = subprocess.run(argv, env=environment, capture_output=True, text=True, check=False)
        printed = done.stdout + done.stderr
        self.record("command", *argv[3:], sent=sent, status=done.returncode, answer=printed[-2000:])
        return done.returncode, printed

    def must(self, *words: object) -> str:
        status, printed = self.command(*words)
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
