"""A local cluster for the pool's trials, driven only through the program and its API."""

import json
import os
import signal
import subprocess
import time
import urllib.request
from collections.abc import Callable, Sequence
from pathlib import Path
from typing import Any

# Requests are written by hand here, and go to loopback without TLS.
os.environ["TRIMTAB_ALLOW_PLAIN_HTTP"] = "1"

REPOSITORY = Path(__file__).resolve().parents[2]
TRIMTAB = os.environ.get("TRIMTAB_BIN", str(REPOSITORY / "target/release/trimtab"))

JOB = """
steps = {steps}
seed = {seed}
tokens_per_step = {tokens}
model = {{ layers = 1, hidden = 16, heads = 1, seq_len = 16, experts = {experts}, expert_width = 16 }}
eval = {{ every = 0, tokens = 256 }}
data.path = "{data}"
"""


def trimtab(*arguments: object, env: dict[str, str] | None = None, enter: Sequence[str] = ()) -> list[Any]:
    """Runs a command with --json, by way of the command `enter` if any, and returns the objects that it printed."""
    command = [*enter, TRIMTAB, *map(str, arguments), "--json"]
    done = subprocess.run(command, capture_output=True, text=True, env={**os.environ, **(env or {})})
    if done.returncode:
        raise RuntimeError(f"{' '.join(command)} exited with {done.returncode}: {done.stderr}")
    return [json.loads(line) for line in done.stdout.splitlines()]


def prepare_data(folder: Path) -> Path:
    """The repository's own source, as bytes."""
    trimtab("data", "prepare", folder, "--source", f"code={REPOSITORY / 'crates'}", "--vocab", 256)
    return folder


class Cluster:
    def __init__(self, folder: Path | str, *options: object) -> None:
        self.folder, self.options = Path(folder), options

    def __enter__(self):
        self.up()
        return self

    def __exit__(self, *_):
        trimtab("cluster", "down", "--dir", self.folder)

    def up(self):
        trimtab("cluster", "up", "--dir", self.folder, "--threads", 1, *self.options)

    def describe(self):
        return json.loads((self.folder / "cluster.json").read_text())

    def processes(self, *roles):
        return [process for process in self.describe()["processes"] if process["role"] in roles]

    def env(self, token: str | None = None) -> dict[str, str]:
        """What a user on another machine would set."""
        cluster = self.describe()
        return {"TRIMTAB_URL": ",".join(cluster["urls"]), "TRIMTAB_TOKEN": token or cluster["token"]}

    def command(self, *arguments: object) -> list[Any]:
        return trimtab(*arguments, "--dir", self.folder)

    def leaders(self) -> list[Any]:
        def role(server):
            with urllib.request.urlopen(f"http://{server['address']}/v1/health", timeout=10) as response:
                return json.load(response)["role"]

        return [server for server in self.processes("server") if role(server) == "leading"]


def kill(processes: Sequence[Any]) -> None:
    for process in processes:
        try:
            os.kill(process["pid"], signal.SIGKILL)
        except ProcessLookupError:
            pass


def wait_until(condition: Callable[[], object], interval: float = 0.05) -> float:
    """Returns the seconds that it took."""
    started = time.time()
    while not condition():
        time.sleep(interval)
    return time.time() - started
