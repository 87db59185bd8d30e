"""Cases of jobs that pass the limit of a host's load or of its memory."""

import json
import os
import random
import signal
import subprocess
import tempfile
import time
from collections import Counter
from collections.abc import Callable
from pathlib import Path

from known_issues.support import PROGRAM, racy


def output(*arguments: object) -> str:
    done = subprocess.run([PROGRAM, *map(str, arguments)], capture_output=True, text=True, check=False)
    return done.stdout if done.returncode == 0 else done.stderr


@racy
def P3(work: Path) -> str:
    """The four stages of a pipeline drop unequal shares."""
    (work / "job.toml").write_text(
        'steps = 100\ntokens_per_step = 1024\ndata.path = "data"\neval.tokens = 256\n'
        'parallelism.pipeline_stages = 4\nbalance = { controller = "none", overflow = "drop" }\n'
        '[model]\nlayers = 4\nhidden = 32\nseq_len = 32\nexpert_width = 64\ngate = "sigmoid"\n'
        "router_projection = false\n"
    )
    lines = output("run", work / "job.toml", f"--dir={work}/run", "--hosts=4", "--threads=1", "--json")
    loads: Counter[str] = Counter()
    for line in lines.splitlines():
        for layer in json.loads(line)["layers"]:
            loads.update(layer["host_load"])
    busiest = max(loads.values()) * len(loads) / loads.total()
    return f"the busiest host had {busiest:.2f} times the mean load" if busiest > 1.3 else ""


@racy
def U17(work: Path) -> str:
    """An unsteered job with a capacity gets a fifth more memory than its estimate."""
    (work / "job.toml").write_text(
        'steps = 3\nhosts = 2\ntokens_per_step = 1048576\ndata.path = "data"\nbalance.controller = "none"\n'
        "[model]\nlayers = 4\nhidden = 16\nheads = 2\nseq_len = 16\nexpert_width = 16\n"
        "experts = 64\ntop_k = 4\n"
    )
    estimate = json.loads(output("run", work / "job.toml", "--threads=1", "--dry-run", "--json"))
    mib = int(estimate["wanted"]["memory_bytes"] * 1.2) >> 20
    output("cluster", "up", f"--dir={work}/pool", "--hosts=2", "--threads=1", "--no-restart")
    for process in json.loads((work / "pool/cluster.json").read_text())["processes"]:
        if process["role"] == "host":
            os.kill(process["pid"], signal.SIGKILL)
            while Path(f"/proc/{process['pid']}").exists():
                time.sleep(0.1)
            process["argv"][process["argv"].index("--memory-mib") + 1] = str(mib)
            subprocess.Popen(process["argv"], stdout=subprocess.DEVNULL, stderr=subprocess.DEVNULL)
    ending = output("submit", work / "job.toml", f"--dir={work}/pool")
    return ending[-300:] if "failed" in ending and "memory" in ending else ""


def run(case: Callable[[Path], str]) -> str:
    draw = random.Random(1)
    words = ["".join(draw.choices("etaoinshrdlcumwfgyp", k=draw.randint(1, 9))) for _ in range(3000)]
    text = " ".join(draw.choices(words, [1 / (1 + rank) for rank in range(3000)], k=200_000))
    work = Path(tempfile.mkdtemp())
    (work / "text.txt").write_text(text)
    output("data", "prepare", work / "data", "--vocab=256", f"--source=text={work}/text.txt")
    return case(work)
