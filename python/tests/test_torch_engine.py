"""The PyTorch engine's own work: the same bits on any hosts, PyTorch's features, and the optimizer's state."""

import itertools
import os
import shutil
import sys
from pathlib import Path

import pytest
import torch
import torch.nn.functional as F
from families import FAMILIES
from fixed_text import fixed_text
from safetensors.torch import load_file, save_file
from same_digests import check, family_job, total, training

import trimtab
from trimtab._job_file import settings
from trimtab._program import run
from trimtab.torch._model import Model, import_code
from trimtab.torch._worker import swiglu

VOCAB = 256
# Any unevenness then overflows. With a hundredth to spare, some texts fill no expert.
NO_SPARE_CAPACITY = {"balance.capacity_factor": 1.0}
CHECKPOINTED = """
from torch.utils.checkpoint import checkpoint
plain_forward = Block.forward
Block.forward = lambda self, x: checkpoint(plain_forward, self, x, use_reentrant=False)
"""
# Each router keeps its z-loss on itself, while other passes run in the same process.
AUTOCAST = """
import torch
def keep_z_loss(router, _, logits):
    router.z_loss = logits.float().logsumexp(-1).square()

plain_model = model
def model(vocab, **args):
    module = plain_model(vocab, **args)
    for block in module.blocks:
        block.router.register_forward_hook(keep_z_loss)
    return module

def loss(model, inputs, targets):
    with torch.autocast("cpu", torch.bfloat16):
        logits = model(inputs)
    z_loss = sum(block.router.z_loss for block in model.blocks)
    return F.cross_entropy(logits.float().mT, targets, reduction="none") + 0.01 * z_loss
"""
ONE_LENGTH_ONLY = """
def loss(model, inputs, targets):
    return F.cross_entropy(model(inputs.view(len(inputs), 128)).mT, targets, reduction="none")
"""
# Hooks that change nothing. Because of them, the experts go through autograd, and each update makes an optimizer.
IDLE_HOOKS = """
from torch.optim.optimizer import register_optimizer_step_pre_hook
register_optimizer_step_pre_hook(lambda *_: None)

plain_model = model
def model(vocab, **args):
    module = plain_model(vocab, **args)
    module.model.layers[0].mlp.experts.down_proj.register_hook(lambda gradient: None)
    return module
"""
# Its state has a Python number, a list and a tensor that is not float32. It leaves the embedding frozen.
OWN_OPTIMIZER = """
import torch
class Averaging(torch.optim.Optimizer):
    @torch.no_grad()
    def step(self):
        for group in self.param_groups:
            for weight in group["params"]:
                state = self.state[weight]
                if not state:
                    state.update(count=0, sums=[torch.zeros_like(weight, dtype=torch.float64)])
                state["count"] += 1
                state["sums"][0] += weight.grad
                weight -= group["lr"] * state["sums"][0].float() / state["count"]

def optimizer(named_parameters):
    return Averaging([weight for _, weight in named_parameters], {"lr_scale": 100.0})

unfrozen_model = model
def model(vocab, **args):
    module = unfrozen_model(vocab, **args)
    module.embedding.requires_grad_(False)
    return module
"""


@pytest.fixture(scope="module")
def data(tmp_path_factory):
    data = tmp_path_factory.mktemp("torch_engine") / "data"
    trimtab.prepare(data, {"docs": fixed_text()}, vocab=VOCAB)
    return data


def handwritten(folder, addition="", **args):
    """The keys of the hand-written model, with more code at the end of its file."""
    original, sizes = FAMILIES["handwritten"]
    shutil.copytree(original, folder)
    with open(folder / "model.py", "a") as file:
        file.write(addition)
    return {"model.code": folder, "model.args": sizes | args}


def first_steps(keys, data, hosts=1, threads=1):
    with training(keys, data, hosts, threads) as (_, records):
        return list(itertools.islice(records, 4))


def of(records, key):
    return [record[key] for record in records]


def test_a_stock_model_saves_the_same_steps_while_a_host_and_a_worker_are_killed(data):
    reference, _ = check(family_job("Olmoe") | NO_SPARE_CAPACITY, data, [(3, 2)], ["host", "worker"])
    assert total(reference, "dropped") > 0


def test_rerouting_within_groups_saves_the_same_steps_while_a_host_is_killed(data):
    keys = family_job("DeepseekV3") | NO_SPARE_CAPACITY | {"balance.overflow": "reroute"}
    reference, _ = check(keys, data, [(3, 2)], ["host"])
    assert total(reference, "rerouted") > 0


@pytest.mark.parametrize("width", [64, 20])
def test_the_short_ways_for_stock_experts_and_adamw_change_no_bit(width, data, tmp_path):
    keys = family_job("Olmoe")
    keys["model.args"] = keys["model.args"] | {"hidden_size": 128, "intermediate_size": width}
    (tmp_path / "model.py").write_text((keys["model.code"] / "model.py").read_text() + IDLE_HOOKS)
    short, long = first_steps(keys, data), first_steps(keys | {"model.code": tmp_path}, data)
    assert of(short, "digest") == of(long, "digest")


@pytest.mark.parametrize(
    "change",
    [
        lambda experts: setattr(experts, "act_fn", torch.nn.GELU()),
        lambda experts: setattr(experts.act_fn, "forward", F.relu),
        lambda experts: setattr(experts, "_apply_gate", F.glu),
        lambda experts: experts.act_fn.register_forward_hook(print),
        lambda experts: experts.down_proj.register_hook(print),
        lambda experts: experts.gate_up_proj.requires_grad_(False),
    ],
)
def test_an_expert_that_the_user_has_changed_goes_through_autograd(change):
    code, args = FAMILIES["Olmoe"]
    model = Model(code, VOCAB, args, seed=1)
    assert swiglu.width_of(model) == args["intermediate_size"]
    change(model.layers[1].module)
    assert swiglu.width_of(model) == 0


def test_checkpointing_changes_no_bit_with_dropout_autocast_muon_and_a_balance_loss(data, tmp_path):
    keys = {"optimizer.kind": "muon", "balance.controller": "aux"}
    plain = first_steps(handwritten(tmp_path / "plain", AUTOCAST, dropout=0.1) | keys, data)
    checkpointed = handwritten(tmp_path / "checkpointed", AUTOCAST + CHECKPOINTED, dropout=0.1) | keys
    found = first_steps(checkpointed, data, hosts=2, threads=2)
    for key in ("loss", "heldout_loss", "gradient_norm"):
        assert of(found, key) == of(plain, key)
    without_aux = first_steps(checkpointed | {"balance.aux.weight": 0.0}, data)
    assert without_aux[0]["loss"] == plain[0]["loss"]
    assert without_aux[0]["gradient_norm"] != plain[0]["gradient_norm"]


def test_a_compiled_model_has_the_same_bits_on_other_hosts_and_the_losses_of_eager_mode(data, tmp_path):
    keys = handwritten(tmp_path / "code", layers=1) | {"eval.every": 0}
    compiled = first_steps(keys | {"torch.compile": True}, data)
    assert of(first_steps(keys | {"torch.compile": True}, data, 2, 2), "digest") == of(compiled, "digest")
    eager = first_steps(keys, data)
    for key in ("loss", "gradient_norm"):
        assert of(compiled, key) == pytest.approx(of(eager, key), rel=1e-3)


@pytest.mark.parametrize("addition", ["", OWN_OPTIMIZER], ids=["adamw", "own"])
def test_several_steps_follow_a_plain_training_loop(addition, tmp_path):
    # A text that never changes. Some texts give two experts scores that differ only by rounding, and the runs then part.
    trimtab.prepare(data := tmp_path / "data", {"docs": Path(__file__).parents[2] / "LICENSE"}, vocab=VOCAB)
    keys = handwritten(tmp_path / "code", addition, dropout=0.0) | {
        "steps": 4,
        "tokens_per_step": 1024,
        "model.seq_len": 32,
        "data.path": data,
        "exchange.precision": "f32",
        "balance": {"controller": "none", "capacity_factor": float("inf")},
        "optimizer": {"schedule": "constant", "warmup_steps": 1, "clip_norm": float("inf"), "eps": 1e-4},
        "optimizer.lr": 3e-3,
        "save.keep_every": 1,
    }
    code, job, cluster = import_code(tmp_path / "code"), tmp_path / "job.toml", tmp_path / "cluster"
    torch.manual_seed(0)
    model = code.model(VOCAB, **keys["model.args"])
    (start := tmp_path / "start").mkdir()
    save_file(model.state_dict(), start / "model.safetensors")
    job.write_text("\n".join(settings(keys | {"init.path": start})))
    records = run("run", job, "--dir", cluster, "--hosts=2", "--threads=1")
    run("export", "job", tmp_path / "export", "--dir", cluster)

    trained = [(name, weight) for name, weight in model.named_parameters() if weight.requires_grad]
    adamw = torch.optim.AdamW(trained, betas=(0.9, 0.95), eps=1e-4, weight_decay=0.01)
    optimizer = code.optimizer(trained) if addition else adamw
    optimizer.param_groups[0]["lr"] = 3e-3 * optimizer.param_groups[0].get("lr_scale", 1)
    batches = trimtab.Batches(job)
    for record in records:
        tokens = torch.from_numpy(batches.train(record["step"]).tokens)
        loss = F.cross_entropy(model(tokens[:, :-1]).mT, tokens[:, 1:])
        assert record["loss"] == pytest.approx(loss.item(), rel=1e-4)
        loss.backward()
        for _, weight in trained:
            weight.grad = torch.zeros_like(weight) if weight.grad is None else weight.grad
        optimizer.step()
        optimizer.zero_grad()
    torch.testing.assert_close(
        load_file(tmp_path / "export" / "model.safetensors"), dict(model.state_dict()), rtol=0, atol=2e-4
    )


def test_experts_use_dropout_in_training_and_not_in_evaluation(data, tmp_path):
    frozen = {"optimizer.lr": 0.0, "balance.controller": "none"}
    without = first_steps(handwritten(tmp_path / "without") | frozen, data)
    with_dropout = first_steps(handwritten(tmp_path / "with", dropout=0.5) | frozen, data)
    assert with_dropout[1]["loss"] != without[1]["loss"]
    assert with_dropout[1]["heldout_loss"] == without[1]["heldout_loss"] is not None


@pytest.mark.parametrize("addition", ["", ONE_LENGTH_ONLY], ids=["any", "one"])
def test_a_model_of_long_sequences_need_not_accept_short_ones(addition, data, tmp_path):
    assert len(first_steps(handwritten(tmp_path / "code", addition) | {"model.seq_len": 128}, data)) == 4


def test_a_size_of_the_built_in_model_is_refused_beside_code(data, tmp_path):
    with pytest.raises(trimtab.BadInput, match="model.experts.*model.args"):
        first_steps(handwritten(tmp_path / "code") | {"model.experts": 4}, data)


def test_the_trial_build_uses_the_python_that_run_is_given(data, tmp_path):
    keys = handwritten(tmp_path / "code") | {"steps": 1, "data.path": data, "model.seq_len": 32}
    (tmp_path / "job.toml").write_text("\n".join(settings(keys)))
    (tmp_path / "python3").symlink_to(shutil.which("false"))
    command, env = ("run", tmp_path / "job.toml", "--dry-run"), {"PATH": f"{tmp_path}:{os.defpath}"}
    with pytest.raises(trimtab.BadInput, match="python3"):
        run(*command, env=env)
    assert run(*command, f"--python=default={sys.executable}", env=env)
