"""The jobs of the routing sweep, as changes to `tide.toml`. A drawn job depends on its number alone."""

import math
import random
from dataclasses import dataclass

from workspace import SOURCES

# A drawn job that would need more multiply-adds than this for a step's forward pass, or more parameters, is drawn again.
STEP_MACS_MAX = 4e11
PARAMETERS_MAX = 1.5e8
VOCABS = {"reference-bytes": 256, "reference": 1024, "reference-32k": 32_768, "repetitive": 256}


@dataclass(frozen=True)
class Job:
    name: str
    data: str
    settings: dict


R = {
    "steps": 10,
    "tokens_per_step": 32_768,
    "model.experts": 512,
    "model.expert_width": 32,
    "model.hidden": 256,
    "model.heads": 4,
    "model.seq_len": 512,
}
L = R | {"model.layers": 8, "model.seq_len": 4096, "tokens_per_step": 262_144, "optimizer.lr": 6e-4}
NAMED = {
    "R": R,
    "L": L,
    "L-4M": L | {"tokens_per_step": 4_194_304},
    "W": R | {"model.layers": 4, "steps": 200, "optimizer.lr": 0.002},
}


def job(name):
    """One of `NAMED`, or the drawn job of that number."""
    if name in NAMED:
        return Job(name, "reference", NAMED[name])
    draw = random.Random(int(name))
    # These two are drawn only once, since the limits would otherwise leave few wide models.
    hidden, data = draw.choice([64, 128, 192, 256, 384, 512, 768, 1024]), draw.choice(list(VOCABS))
    data = "reference" if hidden * VOCABS[data] > 2e7 else data
    while not is_affordable(drawn := draw_job(name, hidden, data, draw)):
        pass
    return drawn


def draw_job(name, hidden, data, draw):
    seq_len = 2 ** draw.randint(7, 13)
    experts = draw.choice([8, 16, 24, 32, 64, 96, 128, 256, 384, 512, 1024])
    steps = draw.randint(20, 30)
    settings = {
        "seed": int(name),
        "steps": steps,
        "tokens_per_step": draw.choice([16_384, 24_576, 32_768, 65_536, 131_072, 262_144]),
        "model.hidden": hidden,
        "model.heads": max(hidden // 64, 2),
        "model.layers": draw.randint(2, 12),
        "model.seq_len": seq_len,
        "model.experts": experts,
        "model.top_k": draw.choice([k for k in (1, 1, 2, 2, 3, 4, 6, 8) if 2 * k <= experts]),
        "model.expert_width": draw.choice([16, 32, 64]),
        "model.gate": draw.choice(["softmax", "sigmoid"]),
        "optimizer.lr": round(draw.choice([0.3, 1, 3]) * 0.003 * math.sqrt(64 / hidden), 5),
        "optimizer.warmup_steps": draw.choice([5, 20]),
        "balance.count_lag": draw.choice([0, 0, 0, 2]),
        "data.order": draw.choice(["shuffled", "sequential"]),
    }
    sources = ["lines", "letters", "numbers"] if data == "repetitive" else SOURCES
    settings["data.mixture"] = [
        {
            "from_step": first,
            "weights": {it: draw.randint(1, 9) for it in draw.sample(sources, draw.randint(1, len(sources)))},
        }
        for first in (1, draw.randint(5, steps - 5))
    ]
    return Job(name, data, settings)


def is_affordable(job):
    return step_macs(job) <= STEP_MACS_MAX and parameters(job) <= PARAMETERS_MAX


def step_macs(job):
    hidden, layers, experts, top_k, width, seq_len = model_sizes(job)
    layer = hidden * (4 * hidden + seq_len + experts + 3 * top_k * width)
    return job.settings["tokens_per_step"] * (layers * layer + hidden * VOCABS[job.data])


def parameters(job):
    hidden, layers, experts, _, width, _ = model_sizes(job)
    return hidden * (layers * (4 * hidden + experts * (1 + 3 * width)) + 2 * VOCABS[job.data])


def model_sizes(job):
    keys = ["hidden", "layers", "experts", "top_k", "expert_width", "seq_len"]
    return [job.settings.get(f"model.{key}", 2) for key in keys]


def write_repetitive_text(folder):
    """A few log lines over and over, runs of one letter that can outlast a sequence, and a column of numbers."""
    draw = random.Random(0)
    lines = [f"INFO worker {worker} is {state}\n" for worker in range(3) for state in ("idle", "busy")]
    pieces = {
        "lines": lambda: draw.choice(lines) * draw.randint(1, 200),
        "letters": lambda: draw.choice("abcdefgh -=") * draw.randint(1, 2 ** draw.randint(4, 13)),
        "numbers": lambda: "".join(f"0,0,{draw.randrange(100)},0.000\n" for _ in range(100)),
    }
    for source, piece in pieces.items():
        (folder / source).mkdir(parents=True)
        for file in range(40):
            (folder / source / f"{file}.txt").write_text("".join(piece() for _ in range(100)))
    return list(pieces)
