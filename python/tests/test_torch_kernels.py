"""The Triton controller against the runtime's own, on a GPU if there is one and otherwise in the interpreter."""

import copy

import pytest
import torch
from test_torch import deepseek, qwen, record_routes, skewed

import trimtab.torch
from trimtab.torch._ranks import Ranks, Shard
from trimtab.torch._steps import HostStep, StepSettings

DeviceStep = pytest.importorskip("trimtab.torch._kernels").DeviceStep
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"
ROUNDS = 4


def route(step, scores, top_k):
    sequences, positions, _ = scores.shape
    scores = scores.to(step.device)
    chosen = scores.new_empty(sequences, positions, top_k, dtype=torch.int64)
    for index, part in enumerate(Shard(0, 0, sequences, sequences * positions).rounds(ROUNDS, positions)):
        step.route(scores[part], chosen[part], index)
    return [tensor.cpu() for tensor in (chosen, *step.finish())]


def steps(experts, top_k, tokens, bias, dither):
    settings = StepSettings(f"steer.dither = {dither}", top_k, 1, 0, 1, tokens, ROUNDS)
    no_state, ranks = torch.zeros(0, dtype=torch.uint8), Ranks(None)
    on_device = DeviceStep(settings, no_state, bias.to(DEVICE), ranks, dither)
    return HostStep(settings, no_state, bias, ranks), on_device


@pytest.mark.parametrize(
    ("experts", "top_k", "sequences", "positions"),
    [(16, 2, 8, 100), (60, 4, 3, 333), (7, 1, 5, 77), (128, 8, 4, 128), (16, 2, 3, 2)],
)
def test_without_dither_the_kernels_choose_as_the_runtime_does(experts, top_k, sequences, positions):
    torch.manual_seed(0)
    bias, favour = torch.zeros(experts), torch.randn(experts)
    for _ in range(2):
        scores = (favour + torch.randn(sequences, positions, experts)).softmax(-1)
        host, device = steps(experts, top_k, sequences * positions, bias, 0)
        (expected, _, bias, _), (chosen, _, saved, demand) = (route(s, scores, top_k) for s in (host, device))
        assert (chosen == expected).float().mean() > 0.995
        assert torch.equal(demand, chosen.flatten().bincount(minlength=experts))
        assert (saved - bias).norm() < 0.02 * bias.norm()


def test_dither_shares_out_equal_scores_and_bad_scores_choose_distinct_experts():
    demand = route(steps(12, 2, 2048, torch.zeros(12), 1)[1], torch.full((8, 256, 12), 1 / 12), 2)[3]
    assert demand.max() < 1.25 * demand.float().mean()
    chosen = route(steps(12, 3, 16, torch.zeros(12), 1)[1], torch.full((4, 4, 12), torch.nan), 3)[0]
    assert chosen.flatten(0, 1).tolist() == [[0, 1, 2]] * 16


@pytest.mark.parametrize("build", [qwen, deepseek])
def test_a_model_is_steered_and_restored_by_the_kernels_alone(build, monkeypatch):
    model = build().to(DEVICE)
    steering = trimtab.torch.steer(model, micro_batches=2, slices=8)[-1]
    monkeypatch.setattr(trimtab.torch, "_KERNEL_DEVICE_TYPES", {DEVICE})
    monkeypatch.delattr(trimtab.torch, "HostStep")
    restored, routes = copy.deepcopy(model), record_routes(model)
    for batch in range(6):
        if batch == 4:
            restored.load_state_dict(model.state_dict())
        for each in [model, restored] if batch >= 4 else [model]:
            each(skewed(batch, 16).to(DEVICE))
    assert torch.equal(steering.demand, torch.cat(routes[-2:]).flatten().bincount(minlength=16))
    assert steering.over_capacity() < 0.005 * steering.demand.sum()
    torch.testing.assert_close(restored.state_dict(), model.state_dict(), rtol=0, atol=0)
