"""Random jobs at the default precision, on several partitions and with loss masks, against transformers and torch.optim.

`test_oracle.py` compares jobs that round nothing. Here PyTorch starts each step from the weights that the job exported,
so Muon has no momentum. Most jobs choose every expert, because rounding could otherwise swap two that are nearly
tied. `TRIMTAB_JOBS` sets the number of random jobs.
"""

import inspect
import json
import os
import random
import re
import subprocess

import pytest
import torch
from safetensors.torch import load_file, save_file
from test_oracle import ROOT, assert_close, newton_schulz_in_f32, their_gradient
from transformers import AutoModelForCausalLM

import trimtab
from trimtab._program import find_program

pytestmark = pytest.mark.filterwarnings("ignore:Initializing zero-element tensors")

LOSS_TOLERANCE, NORM_TOLERANCE, MUON_TOLERANCE = 0.005, 0.03, 0.15
TEMPLATE = """{%- for message in messages %}{%- if message.role == "assistant" %}
{%- generation %}{{ message.content }}{{ eos_token }}{% endgeneration %}
{%- else %}{{- message.content + "\\n" }}{%- endif %}{%- endfor %}"""
# The words of each source's prompts. An answer has two tokens.
PROMPT_WORDS = {"short": 4, "long": 400}


def call(*words):
    done = subprocess.run([find_program(), *map(str, words)], check=False, capture_output=True, text=True)
    assert done.returncode == 0, done.stderr
    return [json.loads(line) for line in done.stdout.splitlines() if line.startswith("{")]


def prose(seed):
    """A function that gives so many made-up words, by Zipf's law."""
    draw = random.Random(seed).random
    words = [
        "".join("etaoinshrdlucmfw"[int(16 * draw() ** 2)] for _ in range(2 + int(6 * draw())))
        for _ in range(2000)
    ]
    return lambda count: " ".join(words[int(2000 ** draw()) - 1] for _ in range(count))


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    folder, languages = tmp_path_factory.mktemp("data"), [prose(seed) for seed in range(3)]
    (folder / "chat.jinja").write_text(TEMPLATE)
    (folder / "text.txt").write_text(languages[0](100_000))
    for name, words in PROMPT_WORDS.items():
        with open(folder / f"{name}.jsonl", "w") as out:
            for number in range(150_000 // words):
                turns = [("user", languages[number % 3](words)), ("assistant", "abc"[number % 3])]
                print(
                    json.dumps({"messages": [{"role": role, "content": it} for role, it in turns]}), file=out
                )
    files = [f"--source={it.stem}={it}" for it in sorted(folder.iterdir()) if it.suffix != ".jinja"]
    call("data", "prepare", folder / "set", *files, "--vocab=257", "--chat-template", folder / "chat.jinja")
    return folder / "set"


def toml(value):
    if isinstance(value, dict):
        return "{" + ", ".join(f"{key} = {toml(it)}" for key, it in value.items()) + "}"
    return f"[{', '.join(map(toml, value))}]" if isinstance(value, list) else json.dumps(value)


def mixture(**first_steps):
    return [{"from_step": step, "weights": {source: 1}} for source, step in first_steps.items()]


BASE = {
    "name": "job",
    "steps": 4,
    "tokens_per_step": 8192,
    "parallelism.partition_tokens": 2048,
    "model.layers": 1,
    "model.seq_len": 64,
    "model.experts": 2,
    "model.expert_width": 32,
    "model.router_projection": False,
    "balance.controller": "none",
    "optimizer.lr": 1e-4,
    "optimizer.warmup_steps": 1,
    "optimizer.schedule": "constant",
    "optimizer.weight_decay": 0.0,
    "optimizer.muon_momentum": 0.0,
    "eval.tokens": 256,
    # Most prompts are longer than a sequence, so that a step has few targets.
    "data.packing": "wrapped",
    "save.keep_every": 1,
}
MUON = {"tokens_per_step": 32_768, "optimizer.kind": "muon", "data.mixture": mixture(text=1), "steps": 3}
WIDE = MUON | {"model.hidden": 256, "model.vocab": 4096, "tokens_per_step": 8192}
# The balance term has a gradient only if the demand is uneven.
AUX = {
    "model.experts": 4,
    "model.top_k": 2,
    "balance.controller": "aux",
    "balance.aux.weight": 5.0,
    "balance.capacity_factor": 2.0,
}
JOBS = {
    "few-targets": {"tokens_per_step": 32_768, "data.mixture": mixture(long=1), "steps": 6},
    "muon": MUON,
    "wide-muon": WIDE,
    # It gets the cheaper arithmetic.
    "wide-adamw": WIDE | {"optimizer.kind": "adamw"},
    # It has all rules of cheaper arithmetic, one of which needs larger steps to be the default.
    "wider-adamw": WIDE
    | {"optimizer.kind": "adamw", "model.hidden": 512, "model.expert_width": 160, "model.seq_len": 256}
    | {"rules": 128 + 256 + 512 + 1024, "steps": 2},
    # The gradients of its queries and keys are far below AdamW's epsilon.
    "muon-from-small-weights": MUON | {"model.init_std": 0.003},
    # The balance term is that of the whole batch only if that is one microbatch.
    "aux-with-a-mask": AUX | {"tokens_per_step": 2048, "data.mixture": mixture(short=1)},
}


def random_job(seed):
    draw = random.Random(seed)
    first, second = draw.sample(["text", "short", "long"], 2)
    return {
        "seed": seed,
        "steps": 5,
        "tokens_per_step": draw.choice([4096, 8192, 32_768]),
        "parallelism.partition_tokens": draw.choice([1024, 2048]),
        "model.layers": draw.choice([1, 2]),
        "model.hidden": draw.choice([32, 64, 96]),
        "model.seq_len": draw.choice([32, 128]),
        "model.experts": draw.choice([2, 3, 4]),
        "model.shared_experts": draw.choice([0, 1]),
        "model.gate": draw.choice(["softmax", "sigmoid"]),
        "model.tie_embeddings": draw.random() < 0.3,
        "optimizer.kind": draw.choice(["adamw", "muon"]),
        "optimizer.lr": draw.choice([1e-4, 3e-3]),
        "optimizer.clip_norm": draw.choice([0.1, 1.0, 100.0]),
        "optimizer.z_loss": draw.choice([0.0, 0.01]),
        "data.mixture": mixture(**{first: 1, second: draw.choice([3, 100])}),
    }


JOBS |= {f"random-{seed}": random_job(seed) for seed in range(int(os.environ.get("TRIMTAB_JOBS", "2")))}


def train(folder, keys, exported_steps):
    """The job's records. Each export is in a folder that is named after its step."""
    job, run = folder / "job.toml", ["--dir", folder / "run"]
    job.write_text("".join(f"{key} = {toml(value)}\n" for key, value in keys.items()))
    records = call("run", job, *run, "--json", "--hosts=2", "--threads=1")
    for step in exported_steps:
        call("export", "job", folder / str(step), *run, "--step", step)
    return records


def loss_and_gradients(export, keys, batches, record):
    model = AutoModelForCausalLM.from_pretrained(export, experts_implementation="eager")
    routed = []
    for layer in model.model.layers:
        layer.mlp.gate.register_forward_hook(lambda _module, _inputs, outputs: routed.append(outputs[0]))
    inputs = torch.as_tensor(batches.train(record["step"]).tokens[:, :-1].astype("int64"))
    targets = torch.as_tensor(batches.targets(record["step"]))
    logits = model(inputs).logits[targets >= 0]
    loss = torch.nn.functional.cross_entropy(logits, targets[targets >= 0])
    objective = loss + keys.get("optimizer.z_loss", 0) * logits.logsumexp(-1).square().mean()
    for logits, layer in zip(routed, record["layers"], strict=True):
        scores = logits.sigmoid() if keys.get("model.gate") == "sigmoid" else logits.softmax(-1)
        demand = torch.tensor(layer["demand"])
        term = len(demand) * (demand / demand.sum() * (scores / scores.sum(-1, True)).mean(0)).sum()
        objective = objective + keys.get("balance.aux.weight", 0) * term
    objective.backward()
    weights = load_file(export / "model.safetensors")
    trained = [name for name, weight in weights.items() if weight.numel() and not re.search("e_score|steering", name)]
    return loss.item(), weights, {name: their_gradient(model, name) for name in trained}


def norm_of(gradients):
    return torch.cat([gradient.flatten() for gradient in gradients.values()]).double().norm().item()


@pytest.mark.parametrize("name", JOBS)
def test_a_job_at_the_default_precision_agrees_with_pytorch(data, tmp_path, monkeypatch, name):
    keys = BASE | JOBS[name] | {"data.path": str(data)}
    keys.setdefault("model.top_k", keys["model.experts"])
    kept = range(1, keys["steps"])
    records, batches = train(tmp_path, keys, kept), trimtab.Batches(tmp_path / "job.toml")
    monkeypatch.setattr("torch.optim._muon._zeropower_via_newtonschulz", newton_schulz_in_f32)
    for step in kept:
        record = records[step]
        loss, weights, gradients = loss_and_gradients(tmp_path / str(step), keys, batches, record)
        norm = norm_of(gradients)
        assert record["loss"] == pytest.approx(loss, rel=LOSS_TOLERANCE)
        assert record["gradient_norm"] == pytest.approx(norm, rel=NORM_TOLERANCE)
        if keys.get("optimizer.kind") != "muon" or step + 1 not in kept:
            continue
        after = load_file(tmp_path / str(step + 1) / "model.safetensors")
        # A router of so few experts has a direction in which its true gradient is zero, or nearly.
        for tensor in filter(re.compile(r"_proj\.weight").search, gradients):
            start, weight = weights[tensor], weights[tensor].clone()
            weight.grad = gradients[tensor] * min(1, keys.get("optimizer.clip_norm", 1) / norm)
            torch.optim.Muon([weight], keys["optimizer.lr"], 0, 0, adjust_lr_fn="match_rms_adamw").step()
            assert_close(f"update of {tensor}", after[tensor] - start, weight - start, MUON_TOLERANCE)


def pytorchs_gradients(folder, keys, records, step):
    """Those of the step after `step`."""
    batches = trimtab.Batches(folder / "job.toml")
    return loss_and_gradients(folder / str(step), keys, batches, records[step])[1:]


def zeroed_outputs(folder, keys):
    """The keys of the same job, with output projections that start at zero."""
    folder.mkdir()
    train(folder, keys | {"steps": 1}, [1])
    weights = load_file(file := folder / "1" / "model.safetensors")
    zeroed = {name: it * (not re.search("o_proj|down_proj", name)) for name, it in weights.items()}
    save_file(zeroed, file, {"format": "pt"})
    own = {key: value for key, value in keys.items() if not key.startswith("model.")}
    return own | {"model.seq_len": keys["model.seq_len"], "init.path": str(folder / "1")}


TINY_GRADIENTS = {
    "muon-from-zero": MUON,
    "muon-at-f32": MUON | {"model.init_std": 0.0024, "exchange.precision": "f32"},
    # Without a first moment or a lasting second one, an update is the gradient's sign.
    "small-epsilon": MUON
    | {"optimizer.kind": "adamw", "optimizer.eps": 1e-15, "optimizer.betas": [0.0, 0.0]}
    | {"model.init_std": 0.002},
}


@pytest.mark.parametrize("name", TINY_GRADIENTS)
def test_tiny_gradients_that_the_optimizer_scales_up_are_not_rounded_away(data, tmp_path, name):
    compare_second_update(data, tmp_path, TINY_GRADIENTS[name], starts_at_zero=name == "muon-from-zero")


@pytest.mark.parametrize("std, precision", [(0.001, "int8"), (0.002, "f32"), (0.0001, "int8")])
def test_muon_is_not_fed_rounding_however_small_its_weights_are(data, tmp_path, std, precision):
    compare_second_update(data, tmp_path, MUON | {"model.init_std": std, "exchange.precision": precision})


def from_unannounced_small_weights(data, folder):
    """The keys of a job with Muon whose initial weights are far smaller than their configuration says."""
    folder.mkdir()
    keys = BASE | MUON | {"data.path": str(data), "model.top_k": 2, "model.init_std": 0.001, "steps": 1}
    train(folder, keys, [1])
    config = json.loads((file := folder / "1" / "config.json").read_text())
    file.write_text(json.dumps(config | {"initializer_range": 0.02}))
    return MUON | {"init.path": str(folder / "1")}


def test_muon_is_not_fed_rounding_by_small_weights_that_no_key_announces(data, tmp_path):
    compare_second_update(data, tmp_path, from_unannounced_small_weights(data, tmp_path / "start"))


def test_any_job_can_ask_for_the_integers_that_tiny_gradients_need(data, tmp_path):
    keys = from_unannounced_small_weights(data, tmp_path / "start")
    compare_second_update(data, tmp_path, keys | {"numerics.tiny_gradients": True})


def test_a_job_that_was_saved_without_those_integers_is_run_and_submitted_again_as_it_is(data, tmp_path):
    keys = BASE | from_unannounced_small_weights(data, tmp_path / "start")
    keys |= {"data.path": str(data), "model.top_k": 2, "steps": 2, "hosts": 2}
    old = keys | {"numerics.tiny_gradients": False}
    digest = train(tmp_path, old, [])[-1]["digest"]
    # Earlier versions did not have the key at all.
    recorded = json.loads((tmp_path / "run/control/job.json").read_text())
    assert "tiny_gradients = false\n" in recorded["spec"]
    recorded["spec"] = recorded["spec"].replace("tiny_gradients = false\n", "")
    (tmp_path / "run/control/job.json").write_text(json.dumps(recorded))
    train(tmp_path, keys, [])
    assert call("steps", "job", "--dir", tmp_path / "run", "--json")[-1]["digest"] == digest
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path, data]) as pool:
        pool.submit(old, id="old")
        assert pool.submit(old, id="old").wait().steps().digest.iloc[-1] == digest
        assert pool.submit(keys, id="new").wait().steps().digest.iloc[-1] != digest
        for other in (keys, keys | {"numerics.tiny_gradients": True}):
            with pytest.raises(trimtab.TrimtabError, match="belongs to another job"):
                pool.submit(other, id="old")


def compare_second_update(data, tmp_path, keys, starts_at_zero=False):
    keys = BASE | keys | {"data.path": str(data), "model.top_k": 2, "steps": 2}
    keys = zeroed_outputs(tmp_path / "start", keys) if starts_at_zero else keys
    before, gradients = pytorchs_gradients(tmp_path, keys, train(tmp_path, keys, [1, 2]), 1)
    after, clipping = load_file(tmp_path / "2" / "model.safetensors"), min(1, 1 / norm_of(gradients))
    tensor = "model.layers.0.self_attn.q_proj.weight"
    update, gradient = before[tensor] - after[tensor], gradients[tensor] * clipping
    if keys["optimizer.kind"] == "adamw":
        assert (update.sign() == gradient.sign()).float().mean() > 0.9
    else:
        theirs = newton_schulz_in_f32(gradient, (3.4445, -4.775, 2.0315), 5, 1e-7)
        assert_close(tensor, update, keys["optimizer.lr"] * 0.2 * len(update) ** 0.5 * theirs, MUON_TOLERANCE)


def test_the_norm_agrees_with_pytorch_after_the_gradient_has_fallen(data, tmp_path):
    """The parent's gradient is nearly all balance term, which its fork drops."""
    call("data", "prepare", tmp_path / "unmasked", f"--source=text={data.parent / 'text.txt'}")
    keys = BASE | AUX | {"steps": 2, "data.path": str(tmp_path / "unmasked"), "optimizer.clip_norm": 1e6}
    parent = train(tmp_path, keys | {"balance.aux.weight": 100.0}, [2])
    [record] = call(
        "fork", "job", "--dir", tmp_path / "run", "--set=steps=3", "--set=balance.aux.weight=0", "--json"
    )[-1:]
    batches = trimtab.Batches(tmp_path / "job.toml", {"steps": 3})
    _, _, gradients = loss_and_gradients(tmp_path / "2", keys | {"balance.aux.weight": 0}, batches, record)
    assert parent[-1]["gradient_norm"] > 30 * norm_of(gradients)
    assert record["gradient_norm"] == pytest.approx(norm_of(gradients), rel=NORM_TOLERANCE)


# PyTorch's Muon rounds to bfloat16, which alone makes two nearly equal gradients give updates that are a quarter apart.
OWN_MUON = f"""
import torch

{inspect.getsource(newton_schulz_in_f32)}

class Muon(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in (it for it in group["params"] if it.dim() == 2 and it.grad is not None):
                weight -= group["lr"] * newton_schulz_in_f32(weight.grad, (3.4445, -4.775, 2.0315), 5, 1e-7)


def optimizer(named_parameters):
    return Muon([it for _, it in named_parameters], dict(lr=2e-5))
"""


def test_muon_as_a_models_own_optimizer_is_not_fed_rounding(data, tmp_path):
    """The reference is the job that rounds nothing, which `test_plain_pytorch.py` compares with PyTorch."""
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(
        (ROOT / "examples/models/handwritten/model.py").read_text() + OWN_MUON
    )
    keys = {key: value for key, value in BASE.items() if not key.startswith("model.")}
    keys |= {"steps": 2, "data.path": str(data), "data.mixture": mixture(text=1)}
    keys |= {"model.code": str(tmp_path / "code"), "model.args": {"layers": 1, "experts": 2, "width": 32}}
    updates = []
    for precision in ("int8", "f32"):
        folder = tmp_path / precision
        folder.mkdir()
        train(folder, keys | {"exchange.precision": precision}, [1, 2])
        before, after = (load_file(folder / step / "model.safetensors") for step in "12")
        updates.append({name: after[name] - before[name] for name in before if before[name].dim() == 2})
    for name, exact in updates[1].items():
        assert_close(f"update of {name}", updates[0][name], exact, MUON_TOLERANCE)


SMALL_OWN_MODEL = """
import transformers

def model(vocab, hidden):
    sizes = dict(hidden_size=hidden, num_hidden_layers=1, num_attention_heads=2, num_key_value_heads=2)
    sizes |= dict(num_experts=2, num_experts_per_tok=2, intermediate_size=32, initializer_range=1e-4)
    return transformers.OlmoeForCausalLM(transformers.OlmoeConfig(vocab_size=vocab, **sizes))
"""


def test_muon_is_not_fed_rounding_by_the_small_weights_of_an_own_model(data, tmp_path):
    compare_second_update_of_small_own_model(data, tmp_path, hidden=128)


def test_muon_is_not_fed_rounding_where_two_unlike_tensors_share_a_block(data, tmp_path):
    compare_second_update_of_small_own_model(data, tmp_path, hidden=48)


def test_a_job_that_was_saved_with_shared_blocks_keeps_them_and_so_do_its_forks(data, tmp_path):
    keys = small_own_model(data, tmp_path, hidden=48) | {"hosts": 2, "save.keep_every": 1}
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path, data]) as pool:

        def digest(job):
            return job.wait().steps().digest.iloc[-1]

        shared = keys | {"numerics.tiny_gradients": False}
        old = pool.submit(shared, id="old")
        assert digest(old) == digest(pool.submit(shared, id="old")) == digest(old.fork(step=1))
        assert digest(old.fork(step=1, set={"numerics.tiny_gradients": True})) != digest(old)
        new = pool.submit(keys, id="new")
        assert digest(new) == digest(pool.submit(keys, id="new")) == digest(new.fork(step=1)) != digest(old)


def small_own_model(data, tmp_path, hidden):
    (tmp_path / "code").mkdir()
    (tmp_path / "code" / "model.py").write_text(SMALL_OWN_MODEL + OWN_MUON)
    keys = {key: value for key, value in BASE.items() if not key.startswith("model.")}
    keys |= {"steps": 2, "data.path": str(data), "data.mixture": mixture(text=1), "model.seq_len": 64}
    return keys | {"model.code": str(tmp_path / "code"), "model.args": {"hidden": hidden}, "exchange.precision": "f32"}


def compare_second_update_of_small_own_model(data, tmp_path, hidden):
    """The queries share a chunk with the embedding, whose gradient is some 10^7 times theirs."""
    keys = small_own_model(data, tmp_path, hidden)
    before, gradients = pytorchs_gradients(tmp_path, keys, train(tmp_path, keys, [1, 2]), 1)
    after, clipping = load_file(tmp_path / "2" / "model.safetensors"), min(1, 1 / norm_of(gradients))
    for tensor in (f"model.layers.0.self_attn.{it}_proj.weight" for it in "qkvo"):
        theirs = newton_schulz_in_f32(gradients[tensor] * clipping, (3.4445, -4.775, 2.0315), 5, 1e-7)
        assert_close(tensor, before[tensor] - after[tensor], 2e-5 * theirs, MUON_TOLERANCE)
