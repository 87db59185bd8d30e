"""The real trainer against transformers' stock classes, and torch.optim.

crates/train/examples/oracle.rs takes the steps on three hosts. A step's gradient is read back from AdamW's
first moment, so what is checked is what the optimizer really received. Errors are relative to each tensor's norm.
"""

import contextlib
import json
import os
import re
import subprocess
from pathlib import Path

import published
import pytest
import random_models
import torch
from safetensors.torch import load_file
from torch.optim import lr_scheduler
from transformers import AutoModelForCausalLM

pytestmark = pytest.mark.filterwarnings("ignore:Initializing zero-element tensors")

ROOT = Path(__file__).parents[2]
TOLERANCE = 1e-4
# A frequent token of the program's data.
END_OF_TEXT = 1
HOSTS, STEPS, SEQUENCES = 3, 3, 5
LR, BETAS, WEIGHT_DECAY, AUX_WEIGHT = 0.01, (0.9, 0.95), 0.1, 0.5

TIDE = dict(layers=2, hidden=64, heads=2, seq_len=128, experts=32, top_k=2, expert_width=256)
# Larger weights than a real run starts from, so that attention and gates are far from uniform.
ODD = dict(layers=3, hidden=42, heads=3, seq_len=37, experts=7, top_k=3, expert_width=75, init_std=0.15)
MODELS = {
    "tide": TIDE,
    "odd-sizes": ODD,
    "odd-head-width": ODD | dict(hidden=75, seq_len=70, layers=1),
    "top-1": ODD | dict(top_k=1),
    "top-8": ODD | dict(top_k=8, experts=19, expert_width=9),
    "shared-experts": ODD | dict(shared_experts=2),
    "wide": ODD | dict(hidden=160, heads=2, seq_len=150, layers=1, init_std=0.07),
    "two-positions": ODD | dict(seq_len=2),
}
CLASSES = {"softmax": "Ernie4_5_MoeForCausalLM", "sigmoid": "Glm4MoeForCausalLM"}
# Ernie4_5_Moe has no heads of odd width.
CASES = [
    (model, gate) for model in MODELS for gate in CLASSES if (model, gate) != ("odd-head-width", "softmax")
]


@pytest.fixture(scope="module")
def oracle():
    """The path of the built program. `--workspace` gives it the features of `cargo test`, whose build it shares."""
    command = "cargo build --workspace --example oracle --message-format json".split()
    messages = subprocess.run(command, cwd=ROOT, check=True, stdout=subprocess.PIPE, text=True).stdout
    return next(filter(None, (json.loads(line).get("executable") for line in messages.splitlines())))


class Saved:
    """One step's folder."""

    def __init__(self, folder):
        self.folder = folder
        figures = json.loads((folder / "step.json").read_text())
        self.record, self.batch = figures["record"], torch.tensor(figures["batch"])
        self.weights, self.exp_avg, self.exp_avg_sq, self.next_logits = (
            load_file(folder / f"{name}.safetensors")
            for name in ("model", "exp_avg", "exp_avg_sq", "next_logits")
        )
        self.trained = [
            name for name, weight in self.weights.items() if weight.numel() and "e_score" not in name
        ]

    def load(self):
        """transformers' default, grouped, experts refuse widths that are not multiples of 4."""
        model, loading = AutoModelForCausalLM.from_pretrained(
            self.folder, experts_implementation="eager", output_loading_info=True
        )
        assert not any(loading.values()), loading
        return model


def train(
    oracle,
    folder,
    model,
    clip_norm="inf",
    precision="f32",
    balance='controller = "none"',
    more="",
    steps=STEPS,
):
    """Pairs of saved steps: the one that a step started from, and its own. `more` follows `[optimizer]`."""
    job = folder / "job.toml"
    # The first moment holds the whole gradient only without the projection, which has a test of its own.
    model = dict(router_projection=False) | model
    job.write_text(f"""
        steps = {steps}
        tokens_per_step = {SEQUENCES * model["seq_len"]}
        data.path = "made by the program"
        eval.tokens = {model["seq_len"]}
        exchange.precision = "{"f32" if precision == "f32" else "bf16"}"
        numerics.factors = "{precision}"
        model = {{ {", ".join(f"{key} = {json.dumps(value)}" for key, value in model.items())} }}
        balance = {{ capacity_factor = inf, {balance} }}
        [optimizer]
        lr = {LR}
        warmup_steps = {STEPS}
        betas = {list(BETAS)}
        weight_decay = {WEIGHT_DECAY}
        clip_norm = {clip_norm}
        {more}
    """)
    subprocess.run([oracle, job, str(HOSTS), folder], check=True)
    saved = [Saved(folder / str(step)) for step in range(1, steps + 1)]
    return list(zip(saved, saved[1:]))


def our_gradient(before, after, name):
    """After clipping."""
    return (after.exp_avg[name].double() - BETAS[0] * before.exp_avg[name].double()) / (1 - BETAS[0])


def their_gradient(model, name):
    """In memory, transformers stacks a layer's experts and joins their gate and up projections."""
    if not (match := re.fullmatch(r"(.*\.experts)\.(\d+)\.(gate|up|down)_proj\.weight", name)):
        return model.get_parameter(name).grad
    experts, expert = model.get_submodule(match[1]), int(match[2])
    if match[3] == "down":
        return experts.down_proj.grad[expert]
    return experts.gate_up_proj.grad[expert].chunk(2)[match[3] == "up"]


def assert_close(what, ours, theirs, tolerance=TOLERANCE, noise=0.0):
    ours, theirs = torch.as_tensor(ours).double(), torch.as_tensor(theirs).detach().double()
    error, size = (ours - theirs).norm().item(), theirs.norm().item()
    assert error <= tolerance * size + noise, f"{what}: off by {error:.3g} in {size:.3g}"


def balance_term(scores, demand):
    """The `aux` baseline's loss for one layer: experts times the sum of each one's share of demand and of score."""
    demand = torch.tensor(demand)
    return AUX_WEIGHT * len(demand) * (demand / demand.sum() * (scores / scores.sum(-1, True)).mean(0)).sum()


def document_mask(inputs, end_of_text):
    ends = inputs == end_of_text
    assert ends[:, :-1].sum(1).max() >= 2, "no sequence has three documents"
    documents = ends.cumsum(1) - ends.long()
    return (documents[:, :, None] == documents[:, None, :]).tril()[:, None]


def check_step(before, after, tolerance=TOLERANCE, aux=False, z_loss=0.0, end_of_text=None, model=None):
    model, inputs = model or before.load(), after.batch[:, :-1]
    routed, softmax = [], type(model).__name__ == CLASSES["softmax"]

    def keep_scores(_module, _inputs, outputs):
        routed.append(outputs[0].softmax(-1) if softmax else outputs[0].sigmoid())

    for router in (layer.mlp.gate for layer in model.model.layers if hasattr(layer.mlp, "gate")):
        assert (router.moe_statics if softmax else router).e_score_correction_bias.abs().min() > 0
        router.register_forward_hook(keep_scores)
    mask = None if end_of_text is None else document_mask(inputs, end_of_text)
    logits = model(inputs, attention_mask=mask).logits
    loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), after.batch[:, 1:].flatten())
    demands = [layer["demand"] for layer in after.record["layers"]]
    objective = loss + z_loss * logits.logsumexp(-1).square().mean()
    (objective + sum(map(balance_term, routed, demands)) if aux else objective).backward()

    assert_close("logits", before.next_logits["logits"], logits, tolerance)
    assert_close("loss", after.record["loss"], loss, tolerance)
    gradients = {name: their_gradient(model, name) for name in before.trained}
    norm = torch.cat([gradient.flatten() for gradient in gradients.values()]).double().norm()
    assert_close("gradient norm", after.record["gradient_norm"], norm, tolerance)
    for name, gradient in gradients.items():
        # Where the true gradient is zero, reading ours from f32 moments leaves their rounding.
        noise = 2e-6 * before.exp_avg[name].norm().item()
        assert_close(name, our_gradient(before, after, name), gradient, tolerance, noise)


@pytest.mark.parametrize("model, gate", CASES)
def test_logits_loss_and_every_gradient_match_transformers(oracle, tmp_path, model, gate):
    for before, after in train(oracle, tmp_path, MODELS[model] | dict(gate=gate)):
        assert type(before.load()).__name__ == CLASSES[gate]
        check_step(before, after)


@pytest.mark.parametrize("name", published.CONFIGS)
def test_published_configurations_import_and_match_transformers(oracle, tmp_path, name):
    """The reference has the published file's configuration, so an export that misread it would not hide the error."""
    folder = published.save(name, tmp_path / name)
    for before, after in train(oracle, tmp_path, dict(seq_len=150), more=f'[init]\npath = "{folder}"'):
        model = AutoModelForCausalLM.from_pretrained(
            folder, experts_implementation="eager", dtype=torch.float32, pad_token_id=None
        )
        model.load_state_dict(before.load().state_dict())
        check_step(before, after, model=model)
        check_step(before, after)


class TiesBrokenAs(torch.overrides.TorchFunctionMode):
    """Lets the routers take our `choices` where their scores are within rounding of the best."""

    def __init__(self, choices, experts):
        super().__init__()
        self.choices, self.shape = list(choices.long()), (choices.shape[1], experts)

    def __torch_function__(self, function, types, args=(), kwargs=None):
        if function not in (torch.topk, torch.Tensor.topk) or args[0].shape != self.shape:
            return function(*args, **kwargs or {})
        bonus = torch.zeros(self.shape).scatter(1, self.choices.pop(0), TOLERANCE)
        chosen = function(args[0] + bonus, *args[1:], **kwargs or {}).indices
        return torch.return_types.topk((args[0].gather(1, chosen), chosen))


class InFloat64(torch.overrides.TorchFunctionMode):
    """transformers casts to float32 for norms, softmaxes and the delta rule, whatever the model's type."""

    def __torch_function__(self, function, types, args=(), kwargs=None):
        def widened(it):
            return torch.float64 if it is torch.float32 else it

        function = torch.Tensor.double if function is torch.Tensor.float else function
        return function(*map(widened, args), **{key: widened(it) for key, it in (kwargs or {}).items()})


def check_training_from(base, oracle, folder, steps):
    """Each side trains on its own from the same folder. A large epsilon keeps AdamW from magnifying their rounding."""
    more = f'eps = 1e-4\nschedule = "constant"\n[init]\npath = "{base}"'
    pairs = train(oracle, folder, dict(seq_len=45), clip_norm=1.0, more=more, steps=steps)
    model, start = random_models.load(base), random_models.load(base).state_dict()
    # transformers would give the padding token's embedding no gradient.
    model.get_input_embeddings().padding_idx = None
    optimizer = torch.optim.AdamW(model.parameters(), LR, BETAS, 1e-4, WEIGHT_DECAY)
    for step, (before, after) in enumerate([(None, pairs[0][0]), *pairs], 1):
        experts = len(after.record["layers"][0]["demand"])
        with TiesBrokenAs(before.next_logits["choices"], experts) if before else contextlib.nullcontext():
            logits = model(after.batch[:, :-1]).logits
        loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), after.batch[:, 1:].flatten())
        optimizer.zero_grad()
        loss.backward()
        norm = torch.nn.utils.clip_grad_norm_(model.parameters(), 1.0)
        optimizer.param_groups[0]["lr"] = LR * min(step / STEPS, 1)
        optimizer.step()
        # Rounding adds up. By step 10, transformers itself is up to 7.5e-5 from its own run in float64.
        tolerance = TOLERANCE * max(1, (step - 5) / 2)
        if before:
            assert_close(f"logits of step {step}", before.next_logits["logits"], logits, tolerance)
        assert_close(f"loss of step {step}", after.record["loss"], loss, 1e-5)
        assert_close(f"gradient norm of step {step}", after.record["gradient_norm"], norm, tolerance)
    ours = after.load()
    for name, weight in model.state_dict().items():
        assert_close(f"change of {name}", ours.state_dict()[name] - start[name], weight - start[name], 1e-3)
    # Both have just trained on this batch, which magnifies their difference.
    tolerance = TOLERANCE * steps / 2
    assert_close("logits of the export", ours(after.batch).logits, model(after.batch).logits, tolerance)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TRIMTAB_RANDOM_MODELS", 2))))
@pytest.mark.parametrize("family", random_models.BUILT_IN)
def test_ten_steps_from_a_random_model_match_transformers(oracle, tmp_path, family, seed):
    check_training_from(random_models.save(family, seed, tmp_path / "base"), oracle, tmp_path, steps=10)


@pytest.mark.parametrize("seed", range(int(os.environ.get("TRIMTAB_RANDOM_MODELS", 2))))
@pytest.mark.parametrize("family", ["qwen3_next", "qwen3_5_moe_text", "gemma4"])
def test_every_gradient_of_a_sharp_model_matches_transformers_in_ten_steps(oracle, tmp_path, family, seed):
    """Such a model strays from itself in float64 within four steps, so transformers starts each one from our weights."""
    base = random_models.save(family, seed, tmp_path / "base", is_sharp=True)
    more = f'eps = 1e-4\nschedule = "constant"\n[init]\npath = "{base}"'
    pairs = train(oracle, tmp_path, dict(seq_len=45), more=more, steps=10)
    model, moments = random_models.load(base).double(), {}
    model.get_input_embeddings().padding_idx = None
    for step, (before, after) in enumerate([(None, pairs[0][0]), *pairs], 1):
        experts = len(after.record["layers"][0]["demand"])
        with TiesBrokenAs(before.next_logits["choices"], experts) if before else contextlib.nullcontext():
            with InFloat64():
                logits = model(after.batch[:, :-1]).logits
        loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), after.batch[:, 1:].flatten())
        model.zero_grad()
        loss.backward()
        if before:
            assert_close(f"logits of step {step}", before.next_logits["logits"], logits)
        assert_close(f"loss of step {step}", after.record["loss"], loss, 1e-5)
        weights = after.load().state_dict()
        # Loading the moments as a model gives them the names and shapes that transformers has in memory.
        (after.folder / "exp_avg.safetensors").replace(after.folder / "model.safetensors")
        earlier, moments = moments, after.load().double().state_dict()
        # Some gradients are zero or nearly so, and those may be off by one rounding of the whole gradient.
        rounding = torch.finfo(torch.float32).eps * after.record["gradient_norm"]
        for name, weight in model.named_parameters():
            old = earlier.get(name, torch.zeros(()))
            ours = (moments[name] - BETAS[0] * old) / (1 - BETAS[0])
            theirs = torch.zeros_like(weight) if weight.grad is None else weight.grad
            # A decay's gradient is a sum of terms that cancel. In float32, transformers' own is off by up to 3.4e-4.
            tolerance = 1e-3 if name.endswith(("A_log", "dt_bias")) else TOLERANCE
            assert_close(
                f"{name} in step {step}", ours, theirs, tolerance, noise=rounding + 2e-6 * old.norm().item()
            )
        model.load_state_dict(weights)


@pytest.mark.parametrize("name", published.OTHER_FAMILIES)
def test_the_other_families_published_configurations_train_as_in_transformers(oracle, tmp_path, name):
    check_training_from(published.save(name, tmp_path / name), oracle, tmp_path, steps=2)


def test_document_masks_and_z_loss_match(oracle, tmp_path):
    options = dict(document_mask=True, end_of_text=END_OF_TEXT, kv_heads=1, head_dim=40, norm_eps=0.01)
    model = ODD | options | dict(layers=2, seq_len=150, experts=3)
    for before, after in train(oracle, tmp_path, model, more="z_loss = 0.05"):
        check_step(before, after, z_loss=0.05, end_of_text=END_OF_TEXT)


@pytest.mark.parametrize("gate, top_k", [("sigmoid", 3), ("softmax", 3), ("softmax", 1)])
def test_the_aux_baselines_gradients_match(oracle, tmp_path, gate, top_k):
    balance = f'controller = "aux", aux.weight = {AUX_WEIGHT}'
    for before, after in train(oracle, tmp_path, ODD | dict(gate=gate, top_k=top_k), balance=balance):
        check_step(before, after, aux=True)


def test_bf16_stays_near_transformers(oracle, tmp_path):
    """Every expert is chosen, because rounding could otherwise swap two that are nearly tied."""
    for before, after in train(oracle, tmp_path, TIDE | dict(experts=4, top_k=4), precision="bf16"):
        check_step(before, after, tolerance=0.03)


@pytest.mark.parametrize("model", [TIDE, ODD | dict(shared_experts=1)], ids=["tide", "odd-sizes"])
def test_int16_stays_near_transformers(oracle, tmp_path, model):
    for before, after in train(oracle, tmp_path, model | dict(experts=4, top_k=4), precision="int16"):
        check_step(before, after, tolerance=0.03)


@pytest.mark.parametrize("clip_norm", [0.05, 1000.0])
def test_updates_match_torch_adamw(oracle, tmp_path, clip_norm):
    for before, after in train(oracle, tmp_path, ODD | dict(shared_experts=1), clip_norm):
        step, norm = after.record["step"], after.record["gradient_norm"]
        assert (norm > clip_norm) == (clip_norm < 1)
        weights = {name: before.weights[name].clone() for name in before.trained}
        optimizer = torch.optim.AdamW(weights.values(), LR * step / STEPS, BETAS, weight_decay=WEIGHT_DECAY)
        model = before.load()
        logits = model(after.batch[:, :-1]).logits
        torch.nn.functional.cross_entropy(logits.flatten(0, 1), after.batch[:, 1:].flatten()).backward()
        for name, weight in weights.items():
            weight.grad = their_gradient(model, name).clone()
            moments = dict(exp_avg=before.exp_avg[name].clone(), exp_avg_sq=before.exp_avg_sq[name].clone())
            optimizer.state[weight] = moments | dict(step=torch.tensor(step - 1.0))
        torch.nn.utils.clip_grad_norm_(weights.values(), clip_norm)
        optimizer.step()
        for name, weight in weights.items():
            start = before.weights[name]
            assert_close(f"update of {name}", after.weights[name] - start, weight - start)
            assert_close(f"exp_avg of {name}", after.exp_avg[name], optimizer.state[weight]["exp_avg"])
            assert_close(
                f"exp_avg_sq of {name}", after.exp_avg_sq[name], optimizer.state[weight]["exp_avg_sq"]
            )


@pytest.mark.parametrize("gate, top_k", [("softmax", 1), ("softmax", 3), ("sigmoid", 3)])
def test_the_projection_and_the_gate_scale_change_only_the_update(oracle, tmp_path, gate, top_k):
    scale = 2.5
    sizes = ODD | dict(gate=gate, top_k=top_k, shared_experts=1, router_projection=True, gate_scale=scale)
    for before, after in train(oracle, tmp_path, sizes):
        model, directions, step = before.load(), {}, after.record["step"]
        for index, layer in enumerate(model.model.layers):
            name = f"model.layers.{index}.mlp.gate.weight"
            layer.mlp.register_forward_pre_hook(
                lambda _, inputs, name=name: directions.update({name: inputs[0].detach().mean((0, 1))})
            )
        logits = model(after.batch[:, :-1]).logits
        torch.nn.functional.cross_entropy(logits.flatten(0, 1), after.batch[:, 1:].flatten()).backward()
        assert_close("logits", before.next_logits["logits"], logits)
        norm = torch.cat([their_gradient(model, name).flatten() for name in before.trained]).double().norm()
        assert_close("gradient norm", after.record["gradient_norm"], norm)

        def projected(name, rows):
            mean = directions.get(name)
            return rows if mean is None else rows - torch.outer(rows @ mean, mean) / (mean @ mean)

        for name in before.trained:
            start, factor = before.weights[name], scale if re.search(r"experts\.\d+\.down", name) else 1
            weight, rate = start.clone(), LR * step / STEPS * factor
            weight.grad = projected(name, their_gradient(model, name))
            optimizer = torch.optim.AdamW([weight], rate, BETAS, weight_decay=WEIGHT_DECAY / factor)
            moments = dict(exp_avg=before.exp_avg[name].clone(), exp_avg_sq=before.exp_avg_sq[name].clone())
            optimizer.state[weight] = moments | dict(step=torch.tensor(step - 1.0))
            optimizer.step()
            assert_close(
                f"update of {name}", after.weights[name] - start, projected(name, weight) - start, 1e-3
            )


def newton_schulz_in_f32(matrix, coefficients, steps, eps):
    """PyTorch's own rounds to bfloat16, which would hide an error of a few percent."""
    (a, b, c), matrix = coefficients, matrix / matrix.norm().clamp(min=eps)
    for _ in range(steps):
        gram = matrix @ matrix.T
        matrix = a * matrix + (b * gram + c * gram @ gram) @ matrix
    return matrix


@pytest.mark.parametrize("in_f32, tolerance", [(True, 1e-3), (False, 0.1)])
def test_updates_match_torch_muon_with_no_decay_on_norms(oracle, tmp_path, monkeypatch, in_f32, tolerance):
    if in_f32:
        monkeypatch.setattr("torch.optim._muon._zeropower_via_newtonschulz", newton_schulz_in_f32)
    # The MLP's matrices are larger than a chunk of AdamW.
    model = ODD | dict(
        layers=2, seq_len=150, shared_experts=1, dense_layers=1, dense_width=400, attention_bias=True
    )
    more = f'kind = "muon"\nmuon_momentum = {BETAS[0]}\ndecay_norms = false'
    for before, after in train(oracle, tmp_path, model, more=more):
        check_step(before, after)
        step = after.record["step"]
        for name in before.trained:
            start, rate = before.weights[name], LR * step / STEPS
            weight, first, second = (
                start.clone(),
                before.exp_avg[name].clone(),
                before.exp_avg_sq[name].clone(),
            )
            weight.grad = our_gradient(before, after, name).float()
            if weight.dim() == 2 and "layers" in name:
                optimizer = torch.optim.Muon(
                    [weight], rate, WEIGHT_DECAY, BETAS[0], adjust_lr_fn="match_rms_adamw"
                )
                optimizer.state[weight] = dict(momentum_buffer=first)
            else:
                optimizer = torch.optim.AdamW(
                    [weight], rate, BETAS, weight_decay=WEIGHT_DECAY * (weight.dim() - 1)
                )
                optimizer.state[weight] = dict(
                    exp_avg=first, exp_avg_sq=second, step=torch.tensor(step - 1.0)
                )
            optimizer.step()
            assert_close(f"update of {name}", after.weights[name] - start, weight - start, tolerance)


@pytest.mark.parametrize("schedule", ["wsd", "cosine", "constant"])
def test_schedules_match_torch(oracle, tmp_path, schedule):
    steps, decay_steps, floor = 12, 6, 0.1
    optimizer = torch.optim.SGD([torch.zeros(1)], LR)
    warmup = lr_scheduler.LinearLR(optimizer, 1 / STEPS, total_iters=STEPS - 1)
    # A decay ends one step after the last.
    if schedule == "cosine":
        decay, start = lr_scheduler.CosineAnnealingLR(optimizer, steps + 1 - STEPS, LR * floor), STEPS - 1
    else:
        end = floor if schedule == "wsd" else 1.0
        decay, start = lr_scheduler.LinearLR(optimizer, 1.0, end, decay_steps), steps - decay_steps
    scheduler = lr_scheduler.SequentialLR(optimizer, [warmup, decay], [start])
    more = f'schedule = "{schedule}"\nmin_lr_factor = {floor}\ndecay_share = {decay_steps / steps}'
    for _, after in train(oracle, tmp_path, ODD | dict(layers=1, seq_len=2), more=more, steps=steps):
        optimizer.step()
        scheduler.step()
        assert after.record["learning_rate"] == pytest.approx(scheduler.get_last_lr()[0], rel=1e-9)
