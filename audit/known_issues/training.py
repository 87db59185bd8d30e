"""Cases about the built-in model's arithmetic, and balance. Each gives whether it is broken, and what it measured."""

import json
import math
import random
import subprocess
import tempfile
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun


class Refused(CouldNotRun):
    pass


def call(*words):
    done = subprocess.run([PROGRAM, *map(str, words)], capture_output=True, text=True, timeout=1800)
    if done.returncode:
        raise (Refused if done.returncode == 2 else CouldNotRun)(done.stderr.strip()[-300:])
    return [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + "}"
    if isinstance(value, list):
        return "[" + ", ".join(map(toml, value)) + "]"
    return "inf" if value == math.inf else json.dumps(value)


def train(folder, data, keys, hosts=1):
    """Returns the steps' records. The run stays in `folder`."""
    folder.mkdir()
    keys = {"name": "job", "data.path": str(data), "eval.tokens": 256} | keys
    (folder / "job.toml").write_text("".join(f"{key} = {toml(value)}\n" for key, value in keys.items()))
    steps = call(
        "run", folder / "job.toml", "--json", "--dir", folder / "run", "--hosts", hosts, "--threads", 1
    )
    if len(steps) != keys["steps"]:
        raise CouldNotRun(f"only {len(steps)} steps were printed")
    return steps


def T5(work):
    """Job 191 of the routing sweep, made smaller and with twice the experts, on its repetitive text."""
    draw = random.Random(0)
    lines = [f"INFO worker {worker} is {state}\n" for worker in range(3) for state in ("idle", "busy")]
    pieces = {
        "lines": lambda: draw.choice(lines) * draw.randint(1, 200),
        "letters": lambda: draw.choice("abcdefgh -=") * draw.randint(1, 2 ** draw.randint(4, 13)),
        "numbers": lambda: "".join(f"0,0,{draw.randrange(100)},0.000\n" for _ in range(100)),
    }
    for source, piece in pieces.items():
        (work / source).mkdir()
        for file in range(40):
            (work / source / f"{file}.txt").write_text("".join(piece() for _ in range(100)))
    call("data", "prepare", work / "data", *(f"--source={it}={work / it}" for it in pieces))
    keys = {
        "seed": 1191,
        "steps": 27,
        "model.seq_len": 2048,
        "model.experts": 2048,
        "model.top_k": 1,
        "model.gate": "sigmoid",
    }
    keys |= {
        "model.expert_width": 8,
        "optimizer.lr": 0.00173,
        "balance.count_lag": 2,
        "data.order": "sequential",
        "save.every": 27,
    }
    keys["data.mixture"] = [
        {"from_step": 1, "weights": {"lines": 1, "numbers": 9, "letters": 9}},
        {"from_step": 6, "weights": {"lines": 5, "letters": 6}},
    ]
    steps, share = train(work / "job", work / "data", keys), 16384 / 2048
    by_expert = list(
        zip(*([it / share for layer in step["layers"] for it in layer["demand"]] for step in steps))
    )
    swinging = sum(max(shares) >= 3 and min(shares) <= 0.2 for shares in by_expert)
    return (
        swinging > 0,
        f"{swinging} experts swung between 3 and 0.2 shares, and the hottest had {max(map(max, by_expert)):.1f}",
    )


def run(case):
    with tempfile.TemporaryDirectory() as folder:
        is_broken, seen = case(Path(folder))
    return is_broken and seen
