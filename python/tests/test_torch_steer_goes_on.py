"""A steered model computes the same after it is saved and loaded, and when a pass is recomputed."""

import copy

import pytest
import torch
import torch.distributed as dist
import transformers
from tiny_classes import tiny
from torch.distributed.fsdp import fully_shard

import trimtab.torch


def steered(family, **options):
    kind, args = getattr(transformers, f"{family}ForCausalLM"), tiny(family)
    del args["family"]
    torch.manual_seed(0)
    model = kind(kind.config_class(vocab_size=256, **args)).train()
    trimtab.torch.steer(model, **options)
    return model


def skewed(seed):
    return (torch.rand(8, 32, generator=torch.Generator().manual_seed(seed)) ** 4 * 256).long()


@pytest.mark.parametrize("is_reentrant", [False, True])
@pytest.mark.parametrize("second_has_gradient", [False, True])
def test_a_batch_that_is_passed_twice_is_recomputed_with_each_passs_routes(is_reentrant, second_has_gradient):
    def gradient(checkpoints):
        model, tokens = steered("Qwen3Moe"), skewed(0)
        if checkpoints:
            model.activation_checkpointing_enable({"use_reentrant": is_reentrant})
        first = model(tokens, labels=tokens, use_cache=False).loss
        with torch.set_grad_enabled(second_has_gradient):
            second = model(tokens, labels=tokens, use_cache=False).loss
        (first + 0.5 * second).backward()
        return torch.cat([it.grad.flatten() for it in model.parameters()])

    torch.testing.assert_close(gradient(True), gradient(False))


@pytest.mark.parametrize("family", ["HYV3", "Ergo", "Zaya"])
def test_a_class_that_renames_its_router_or_resets_its_bias_goes_on_exactly(family, tmp_path):
    model = steered(family)
    for step in range(3):
        model(skewed(step), use_cache=False)
    model.save_pretrained(tmp_path)
    routers = trimtab.torch.steer(loaded := type(model).from_pretrained(tmp_path))
    assert routers[0].steps == 3
    for mode in (False, True):
        wanted, found = (it.train(mode)(skewed(9), use_cache=False).logits for it in (model, loaded))
        torch.testing.assert_close(found, wanted)


def test_an_optimizers_step_after_fewer_passes_ends_the_routers_step():
    def train(model, windows):
        optimizer = torch.optim.SGD(model.parameters(), 0.1)
        for window in windows:
            for tokens in map(skewed, window):
                model(tokens, labels=tokens).loss.backward()
            optimizer.step()
            optimizer.zero_grad()
        return model

    model, resumed = (
        train(steered("Qwen3Moe", micro_batches=2), [[0], [1, 2]]),
        steered("Qwen3Moe", micro_batches=2),
    )
    resumed.load_state_dict(copy.deepcopy(model).state_dict())
    wanted, found = (train(it, [[3, 4], [5, 6]]).state_dict() for it in (model, resumed))
    torch.testing.assert_close(found, wanted, rtol=0, atol=0)


def steer_with_and_without_fsdp(rank, folder):
    dist.init_process_group("gloo", init_method=f"file://{folder}/rendezvous", rank=rank, world_size=2)
    mesh = dist.device_mesh.init_device_mesh("cpu", (2,))
    for family in ("Ernie4_5_Moe", "Afmoe", "Laguna"):
        whole, sharded = steered(family), steered(family)
        for part in (*sharded.model.layers, sharded):
            fully_shard(part, mesh=mesh)
        for model in (whole, sharded):
            for step in range(3):
                model(tokens := skewed(2 * step + rank), labels=tokens).loss.backward()
        wanted, found = (it.eval()(skewed(9)).logits for it in (whole, sharded))
        torch.testing.assert_close(found, wanted)
        biases = {name: it for name, it in whole.state_dict().items() if name.endswith("_bias")}
        assert biases and all(it.any() for it in biases.values())
        torch.testing.assert_close({name: sharded.state_dict()[name] for name in biases}, biases)
    dist.destroy_process_group()


def test_a_bias_that_its_class_keeps_in_a_parameter_survives_fsdp(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(steer_with_and_without_fsdp, args=(tmp_path,), nprocs=2)


def test_an_optimizer_goes_on_with_a_model_that_was_saved_and_loaded(tmp_path):
    """transformers' Trainer chooses parameters in this way, and `from_pretrained` may thaw a frozen bias."""

    def optimizer(model):
        return torch.optim.AdamW(it for it in model.parameters() if it.requires_grad)

    (model := steered("Ernie4_5_Moe")).save_pretrained(tmp_path)
    trimtab.torch.steer(loaded := type(model).from_pretrained(tmp_path))
    optimizer(loaded).load_state_dict(optimizer(model).state_dict())


@pytest.mark.parametrize("is_projected", [False, True])
@pytest.mark.parametrize("family", ["Qwen3_5Moe", "Laguna"])
def test_a_loaded_model_stays_steered_and_projected_when_its_mode_changes(family, is_projected, tmp_path):
    """Only a model from `from_pretrained` has its routers' `forward` reset by `train()`."""
    (first := steered(family))(skewed(0), use_cache=False)
    first.save_pretrained(tmp_path)
    found = []
    for options in ({}, {"use_kernels": False}):
        routers = trimtab.torch.steer(model := type(first).from_pretrained(tmp_path, **options))
        optimizer = torch.optim.SGD(model.parameters(), lr=0.1)
        if is_projected:
            trimtab.torch.project_routers(model, optimizer)
        torch.manual_seed(0)
        model.train()(skewed(1), labels=skewed(1), use_cache=False).loss.backward()
        optimizer.step()
        assert [it.steps for it in routers] == [2] * len(routers)
        found.append(model.eval()(skewed(2), use_cache=False).logits)
    torch.testing.assert_close(*found, atol=1e-4, rtol=0)


@pytest.mark.parametrize("order", ["steer train project", "project train steer", "steer eval project train"])
def test_a_loaded_model_is_steered_and_projected_if_its_mode_changes_in_between(order, tmp_path):
    (first := steered("Qwen3_5Moe")).save_pretrained(tmp_path)
    model = type(first).from_pretrained(tmp_path)
    optimizer, gate = torch.optim.SGD(model.parameters(), lr=0), model.model.layers[-1].mlp.gate
    calls = {"steer": lambda: trimtab.torch.steer(model), "train": model.train, "eval": model.eval}
    calls["project"] = lambda: trimtab.torch.project_routers(model, optimizer)
    for name in order.split():
        calls[name]()
    before = gate.weight.clone()
    for step in range(3):
        model(skewed(step), labels=skewed(step), use_cache=False).loss.backward()
        optimizer.step()
    assert gate.steering.steps == 3 and not torch.equal(gate.weight, before)


def test_a_model_that_is_steered_on_the_meta_device_has_new_routers_after_to_empty(monkeypatch):
    with torch.device("meta"):
        model = steered("Qwen3Moe")
    monkeypatch.setattr(torch, "empty_like", lambda like, **options: torch.ones_like(like, **options))
    state = model.to_empty(device="cpu").state_dict()
    assert not any(it.any() for name, it in state.items() if ".steering." in name)


def test_a_checkpoint_that_is_given_on_the_meta_device_is_there_after_to_empty(tmp_path):
    (first := steered("Qwen3Moe"))(skewed(0), use_cache=False)
    first.save_pretrained(tmp_path)
    with torch.device("meta"):
        model = type(first)(first.config)
    trimtab.torch.steer(model, checkpoint=tmp_path)
    state = model.float().to_empty(device="cpu").state_dict()
    saved = {name: it for name, it in first.state_dict().items() if ".steering." in name}
    assert any(it.any() for it in saved.values())
    assert all(torch.equal(state[name], it) for name, it in saved.items())
