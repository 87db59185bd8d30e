"""Cases about the built-in model's arithmetic, and balance. Each gives whether it is broken, and what it measured."""

import array
import json
import math
import random
import struct
import subprocess
import tempfile
from collections import Counter
from pathlib import Path

from known_issues.support import PROGRAM, CouldNotRun, heavy

EXACT = {"exchange.precision": "f32"}
TEMPLATE = """{%- for message in messages %}{{- "### " + message.role + "\\n" }}
{%- if message.role == "assistant" %}{%- generation %}{{ message.content }}{{ eos_token }}{% endgeneration %}
{%- else %}{{- message.content + "\\n" }}{%- endif %}{%- endfor %}"""
# The same tokens, all of which have a loss.
UNMASKED_TEMPLATE = """{%- generation %}{%- for message in messages %}{{- "### " + message.role + "\\n" }}
{%- if message.role == "assistant" %}{{- message.content }}{{ eos_token }}
{%- else %}{{- message.content + "\\n" }}{%- endif %}{%- endfor %}{%- endgeneration %}"""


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


def prose(seed):
    """Returns a function that gives so many made-up words, by Zipf's law. It uses only `random()`, which never changes."""
    draw = random.Random(seed).random
    words = [
        "".join("etaoinshrdlucmfw"[int(16 * draw() ** 2)] for _ in range(2 + int(6 * draw())))
        for _ in range(2000)
    ]
    return lambda count: " ".join(words[int(2000 ** draw()) - 1] for _ in range(count))


def text_data(work, *flags):
    words, source = prose(0), work / "text"
    source.mkdir()
    for file in range(20):
        (source / f"{file}.txt").write_text(words(10_000))
    call("data", "prepare", work / "data", "--source", f"text={source}", *flags)
    return work / "data"


def chat_data(work, name, prompt_words, template):
    """A long prompt in one of three made-up languages, and one letter that names it."""
    languages, source = [prose(seed) for seed in range(3)], work / f"{name}-text"
    source.mkdir()
    with open(source / "chat.jsonl", "w") as out:
        for number in range(1_000_000 // prompt_words):
            turns = [("user", languages[number % 3](prompt_words)), ("assistant", "abc"[number % 3])]
            print(json.dumps({"messages": [{"role": role, "content": it} for role, it in turns]}), file=out)
    (work / f"{name}.jinja").write_text(template)
    call(
        "data",
        "prepare",
        work / name,
        "--source",
        f"chat={source}",
        "--vocab",
        257,
        "--chat-template",
        work / f"{name}.jinja",
    )
    return work / name


def tensor(export, name):
    body = (export / "model.safetensors").read_bytes()
    (length,) = struct.unpack("<Q", body[:8])
    start, end = json.loads(body[8 : 8 + length])[name]["data_offsets"]
    return array.array("f", body[8 + length + start : 8 + length + end])


def T1(work):
    """Chat data with short answers. The job that rounds nothing agrees with PyTorch to 1e-5, and is the reference."""
    data = chat_data(work, "data", 250, TEMPLATE)
    keys = {"steps": 40, "tokens_per_step": 65536, "save.every": 40, "eval.tokens": 65536, "model.hidden": 32}
    keys |= {"model.layers": 1, "model.experts": 2, "model.expert_width": 32}
    ours, exact = (
        train(work / name, data, keys | more)[-1]["heldout_loss"] for name, more in [("a", {}), ("b", EXACT)]
    )
    # At this rate the weights stay the same in both jobs, so their gradients must agree.
    still = keys | {"steps": 12, "optimizer.lr": 1e-9}
    pairs = zip(train(work / "c", data, still), train(work / "d", data, still | EXACT))
    error = max(abs(a["gradient_norm"] / b["gradient_norm"] - 1) for a, b in pairs)
    seen = f"gradient_norm is off by up to {error:.1%}; held-out loss is {ours:.3f}, and {exact:.3f} without rounding"
    return error > 0.03 or ours > 1.03 * exact, seen


def busiest(work, keys, hosts):
    small = {"steps": 100, "model.layers": 1, "model.hidden": 8, "model.expert_width": 4}
    loads = Counter()
    for step in train(work / "job", text_data(work), small | keys, hosts):
        loads.update(step["layers"][0]["host_load"])
    ratio = max(loads.values()) * len(loads) / sum(loads.values())
    return ratio > 1.3, f"over 100 steps the busiest of {len(loads)} hosts had {ratio:.3f} times the mean"


def T2(work):
    """Five microbatches on four hosts, which `hosts_max` admits."""
    keys = {"tokens_per_step": 80, "model.seq_len": 16, "model.experts": 4, "model.top_k": 1}
    return busiest(work, keys | {"parallelism.microbatch_tokens": 16}, 4)


@heavy
def T2_defaults(work):
    """No key of [balance] or [parallelism] is set."""
    return busiest(work, {"tokens_per_step": 131_072, "model.experts": 16}, 62)


def T2_spill(work):
    return busiest(work, {"tokens_per_step": 4096, "model.experts": 4, "balance.spill": False}, 3)


def T2_min_hosts(work):
    """A job that demands more hosts than it can load evenly may be refused."""
    try:
        keys = {
            "tokens_per_step": 32,
            "model.seq_len": 32,
            "model.experts": 4,
            "model.top_k": 1,
            "min_hosts": 6,
        }
        return busiest(work, keys, 6)
    except Refused as refusal:
        if "min_hosts" not in str(refusal):
            raise
        return False, "it was refused"


def T3(work):
    """Muon's second update of one matrix, against the job that rounds nothing. PyTorch's own bfloat16 costs about 5%."""
    data, name = text_data(work, "--vocab", 1024), "model.layers.0.self_attn.o_proj.weight"
    keys = {
        "steps": 2,
        "tokens_per_step": 65536,
        "optimizer.kind": "muon",
        "optimizer.lr": 1e-4,
        "optimizer.warmup_steps": 1,
    }
    keys |= {"model.layers": 1, "model.experts": 2, "model.expert_width": 32, "save.keep_every": 1}

    def update(folder, more):
        train(folder, data, keys | more)
        for step in (1, 2):
            call("export", "job", folder / str(step), "--dir", folder / "run", "--step", step)
        return [
            after - before for before, after in zip(tensor(folder / "1", name), tensor(folder / "2", name))
        ]

    ours, exact = update(work / "a", {}), update(work / "b", EXACT)
    error = math.dist(ours, exact) / math.hypot(*exact)
    return error > 0.15, f"the update of o_proj is off by {error:.0%} of its norm"


# The digest that commit c29676d, the parent of ce97d98, gives this job. Its NUMERICS_VERSION is 5.
T4_JOB = {
    "steps": 20,
    "tokens_per_step": 1024,
    "model.hidden": 256,
    "model.layers": 4,
    "model.experts": 8,
    "model.expert_width": 16,
}
T4_DIGEST = "0db279b474b93426"


def T4(work):
    """A build must either give an earlier build's bits, or have another version of the arithmetic."""
    digest = train(work / "job", text_data(work), T4_JOB)[-1]["digest"]
    texts = (path.read_text() for path in (work / "job" / "run").rglob("*.json"))
    versions = [it["numerics"] for it in map(json.loads, texts) if isinstance(it, dict) and "numerics" in it]
    if not versions:
        raise CouldNotRun("the run's folder does not name its version of the arithmetic")
    seen = f"arithmetic version {versions[0]} gives digest {digest[:16]}, and version 5 of c29676d gave {T4_DIGEST}"
    return versions[0] == 5 and not digest.startswith(T4_DIGEST), seen


def T5(work):
    """Job 191 of the routing sweep, made smaller, on the sweep's repetitive text."""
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
        "seed": 191,
        "steps": 27,
        "model.seq_len": 2048,
        "model.experts": 1024,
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
    steps, share = train(work / "job", work / "data", keys), 16384 / 1024
    by_expert = list(
        zip(*([it / share for layer in step["layers"] for it in layer["demand"]] for step in steps))
    )
    swinging = sum(max(shares) >= 3 and min(shares) <= 0.2 for shares in by_expert)
    return (
        swinging > 0,
        f"{swinging} experts swung between 3 and 0.2 shares, and the hottest had {max(map(max, by_expert)):.1f}",
    )


def T6(work):
    """The same tokens with and without a loss mask. At this weight the balance term is nearly all of the gradient."""
    keys = {
        "steps": 1,
        "tokens_per_step": 4096,
        "balance.controller": "aux",
        "balance.aux.weight": 100.0,
    } | EXACT
    masked, whole = (
        train(work / f"{name}-job", chat_data(work, name, 5, template), keys)[0]
        for name, template in [("masked", TEMPLATE), ("whole", UNMASKED_TEMPLATE)]
    )
    if [it["demand"] for it in masked["layers"]] != [it["demand"] for it in whole["layers"]]:
        raise CouldNotRun("the two data sets do not have the same tokens")
    ratio = masked["gradient_norm"] / whole["gradient_norm"]
    return ratio > 1.2, f"the balance term's gradient is {ratio:.2f} times as large with the mask"


def T7(work):
    """Glm4Moe's router takes the top 2 of each group of experts, so it cannot run with one. Refusing the job is a fix."""
    try:
        train(
            work / "job",
            text_data(work),
            {"steps": 1, "model.experts": 1, "model.top_k": 1, "model.gate": "sigmoid"},
        )
    except Refused as refusal:
        if "model." not in str(refusal):
            raise
        return False, "it was refused"
    call("export", "job", work / "export", "--dir", work / "job" / "run")
    config = json.loads((work / "export" / "config.json").read_text())
    is_broken = config["model_type"] == "glm4_moe" and config["n_routed_experts"] < 2 * config["n_group"]
    return is_broken, f"the export is a {config['model_type']} with one routed expert"


def T8(work):
    """The gradient falls a hundredfold. A fork that rounds nothing computes the same step from the same weights."""
    text_data(work)
    (work / "line").mkdir()
    (work / "line" / "log.txt").write_text("INFO worker is idle\n" * 90_000)
    call(
        "data",
        "prepare",
        work / "both",
        "--source",
        f"text={work / 'text'}",
        "--source",
        f"line={work / 'line'}",
    )
    keys = {
        "steps": 405,
        "tokens_per_step": 4096,
        "parallelism.partition_tokens": 2048,
        "model.seq_len": 64,
        "model.layers": 1,
    }
    keys |= {
        "model.experts": 2,
        "model.expert_width": 32,
        "optimizer.betas": [0.9, 0.999],
        "optimizer.schedule": "constant",
    }
    keys["data.mixture"] = [
        {"from_step": 1, "weights": {"text": 1}},
        {"from_step": 100, "weights": {"line": 1}},
    ]
    ours = train(work / "job", work / "both", keys | {"save.keep_every": 400, "save.every": 100})[400][
        "gradient_norm"
    ]
    run = ["--dir", work / "job" / "run"]
    call("fork", "job", *run, "--step", 400, "--set", "exchange.precision=f32")
    exact = call("steps", "job-fork1", *run, "--json")[400]["gradient_norm"]
    return abs(
        ours / exact - 1
    ) > 0.1, f"gradient_norm of step 401 is {ours:.5f}, and {exact:.5f} without rounding"


def run(case):
    with tempfile.TemporaryDirectory() as folder:
        is_broken, seen = case(Path(folder))
    return is_broken and seen
