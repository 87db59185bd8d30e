"""The Triton controller against the runtime's own, on a GPU if there is one and otherwise in the interpreter."""

import copy
from unittest import mock

import pytest
import torch
from test_torch import deepseek, qwen, record_routes, skewed

import trimtab.torch
from trimtab.torch import Router, _router

pytest.importorskip("trimtab.torch._kernels")
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def by_kernels(router, scores, mask=None):
    with mock.patch.multiple(_router, _KERNEL_DEVICE_TYPES={DEVICE}, HostStep=None):
        chosen = router.to(DEVICE)(scores.to(DEVICE), mask).cpu()
    router.cpu().demand = router.demand.cpu()
    return chosen


@pytest.mark.parametrize("padded", [False, True])
@pytest.mark.parametrize(
    ("experts", "top_k", "sequences", "positions"),
    [(16, 2, 8, 100), (60, 4, 3, 333), (7, 1, 5, 77), (128, 8, 4, 128), (16, 2, 3, 2)],
)
def test_without_dither_the_kernels_choose_as_the_runtime_does(experts, top_k, sequences, positions, padded):
    torch.manual_seed(0)
    favour, host = torch.randn(experts), Router(experts, top_k, slices=4, balance={"steer": {"dither": 0}})
    real = torch.arange(positions) < torch.linspace(0.6 if padded else 1, 1, sequences)[:, None] * positions
    for _ in range(2):
        scores, device = (
            (favour + torch.randn(sequences, positions, experts)).softmax(-1),
            copy.deepcopy(host),
        )
        expected, chosen = host(scores, real)[real], by_kernels(device, scores, real)[real]
        assert (chosen == expected).float().mean() > 0.995
        assert torch.equal(device.demand, chosen.flatten().bincount(minlength=experts))
        assert (device.bias - host.bias).norm() < 0.02 * host.bias.norm()


def test_dither_shares_out_equal_scores_and_bad_scores_choose_distinct_experts():
    by_kernels(router := Router(12, 2, slices=4), torch.full((8, 256, 12), 1 / 12))
    assert router.demand.max() < 1.25 * router.demand.float().mean()
    chosen = by_kernels(Router(12, 3, slices=4), torch.full((4, 4, 12), torch.nan))
    assert chosen.flatten(0, 1).tolist() == [[0, 1, 2]] * 16


@pytest.mark.parametrize("build", [qwen, deepseek])
def test_a_model_is_steered_and_restored_by_the_kernels_alone(build, monkeypatch):
    model = build().to(DEVICE)
    steering = trimtab.torch.steer(model, micro_batches=2, slices=8)[-1]
    monkeypatch.setattr(_router, "_KERNEL_DEVICE_TYPES", {DEVICE})
    monkeypatch.delattr(_router, "HostStep")
    restored, routes = copy.deepcopy(model), record_routes(model)
    for batch in range(6):
        if batch == 4:
            restored.load_state_dict(model.state_dict())
        for each in [model, restored] if batch >= 4 else [model]:
            each(skewed(batch, 16).to(DEVICE))
    assert torch.equal(steering.demand, torch.cat(routes[-2:]).flatten().bincount(minlength=16))
    assert steering.over_capacity() < 0.005 * steering.demand.sum()
    torch.testing.assert_close(restored.state_dict(), model.state_dict(), rtol=0, atol=0)
