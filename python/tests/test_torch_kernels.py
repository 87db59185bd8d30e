"""The Triton controller against the runtime's own, on a GPU if there is one and otherwise in the interpreter."""

import copy
from unittest import mock

import pytest
import torch
from rank_threads import on_threads
from test_torch import deepseek, qwen, record_routes, skewed

import trimtab.torch
from trimtab.torch import Router, _router
from trimtab.torch._ranks import Ranks
from trimtab.torch._steps import HEADER_BYTES, HOST_LENGTH, KERNELS_STATE

pytest.importorskip("trimtab.torch._kernels")
DEVICE = "cuda" if torch.cuda.is_available() else "cpu"


def by_kernels(router, scores, mask=None):
    with mock.patch.multiple(_router, _KERNEL_DEVICE_TYPES={DEVICE}, HostStep=None):
        chosen = router.to(DEVICE)(scores.to(DEVICE), mask).cpu()
    router.cpu()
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
        assert torch.equal(device.load.cpu(), chosen.flatten().bincount(minlength=experts))
        assert (device.bias - host.bias).norm() < 0.02 * host.bias.norm()


@pytest.mark.parametrize(
    ("experts", "top_k", "factor", "ranks"),
    [(16, 2, 1.0, 1), (60, 3, 1.05, 3), (7, 1, 0.9, 1), (128, 8, 1.1, 2)],
)
def test_the_kernels_reroute_exactly_as_the_runtime_does(experts, top_k, factor, ranks):
    """With one round, both route by the same bias."""
    torch.manual_seed(0)
    scores, real = (
        (torch.randn(experts) + torch.randn(ranks, 3, 40, experts)).sigmoid(),
        torch.rand(3, 40) < 0.9,
    )
    router = Router(experts, top_k, slices=1, balance={"steer": {"dither": 0}, "capacity_factor": factor})
    router.bias.normal_(std=0.02)

    def route(by):
        def on_rank(rank):
            chosen = by(own := copy.deepcopy(router), scores[rank], real)
            return chosen, own.demand.cpu(), own.load.cpu(), own.rerouted

        return on_threads(ranks, on_rank)

    with mock.patch.multiple(_router, _KERNEL_DEVICE_TYPES={DEVICE}, HostStep=None):
        found = route(lambda own, scores, real: own.to(DEVICE)(scores.to(DEVICE), real).cpu())
    torch.testing.assert_close(found, route(Router.__call__))
    assert found[0][3] > 0


def test_the_dithers_gain_follows_the_runtimes():
    torch.manual_seed(0)
    host = Router(16, 2, slices=1, balance={"steer": {"dither": 0}})
    device, gains = copy.deepcopy(host), []
    for skew in (3.0, 3.0, 3.0, 0.0):
        scores = (torch.linspace(0, skew, 16) + torch.randn(2, 256, 16)).sigmoid()
        host.bias.zero_(), device.bias.zero_()
        host(scores), by_kernels(device, scores)
        # The runtime saves its gain last.
        end = HEADER_BYTES + int(host.controller[HOST_LENGTH].view(torch.int32))
        gains.append(float(host.controller[end - 4 : end].clone().view(torch.float32)))
        assert float(device.controller[KERNELS_STATE].view(torch.float32)[1]) == pytest.approx(gains[-1])
    assert gains == pytest.approx([5, 25, 30, 24])


def test_the_mean_over_two_equal_balance_groups_is_either_ones_bias():
    torch.manual_seed(0)
    scores, alone, among = (
        torch.rand(2, 64, 16),
        Router(16, 2, slices=2),
        Router(16, 2, slices=2, balance_group="rank"),
    )
    with mock.patch.multiple(
        Ranks,
        rank_and_size=lambda self: (0, 2 ** len(self.axes)),
        sum=lambda self, values, _device: values.mul_(2 ** len(self.axes)),
    ):
        by_kernels(among, scores)
    by_kernels(alone, scores)
    torch.testing.assert_close(among.bias, alone.bias, atol=1e-7, rtol=0)


def test_the_kernels_reroute_within_a_tokens_groups():
    router = Router(16, 2, groups=4, top_groups=1, slices=1, balance={"capacity_factor": 1.0})
    chosen = by_kernels(router, (torch.linspace(0, 2, 16) + torch.randn(2, 40, 16)).sigmoid())
    assert router.rerouted > 0 and torch.equal(chosen[..., 0] // 4, chosen[..., 1] // 4)


@pytest.mark.parametrize("rules", [{}, {"moves_whole_tokens": False}, {"leaves_full_groups": False}])
@pytest.mark.parametrize(
    ("experts", "top_k", "groups", "top_groups", "factor"),
    [(16, 2, 4, 1, 1.0), (30, 5, 5, 2, 1.1), (24, 6, 12, 3, 0.9), (12, 1, 3, 2, 1.0), (32, 4, 8, 3, 1.0)],
)
def test_the_kernels_reroute_among_groups_as_the_runtime_does(
    experts, top_k, groups, top_groups, factor, rules
):
    torch.manual_seed(0)
    scores, real = (torch.randn(experts) + torch.randn(3, 30, experts)).sigmoid(), torch.rand(3, 30) < 0.9
    balance = {"steer": {"dither": 0}, "capacity_factor": factor, **rules}
    host = Router(experts, top_k, groups=groups, top_groups=top_groups, slices=1, balance=balance)
    host.bias.normal_(std=0.02)
    device = copy.deepcopy(host)
    assert torch.equal(by_kernels(device, scores, real), chosen := host(scores, real))
    assert all(len(set(row)) <= top_groups for row in (chosen // (experts // groups)).flatten(0, 1).tolist())
    assert torch.equal(device.load.cpu(), host.load) and device.rerouted == host.rerouted
    can_move = rules.get("leaves_full_groups", True) or top_k < experts // groups * top_groups
    assert (host.rerouted > 0) == can_move


def test_dither_shares_out_equal_scores_and_bad_scores_choose_distinct_experts():
    by_kernels(router := Router(12, 2, slices=4), torch.full((8, 256, 12), 1 / 12))
    assert router.demand.max() < 1.25 * router.demand.float().mean()
    chosen = by_kernels(Router(12, 3, slices=4), torch.full((4, 4, 12), torch.nan))
    assert all(len(set(row)) == 3 and set(row) <= set(range(12)) for row in chosen.flatten(0, 1).tolist())


@pytest.mark.skipif(DEVICE != "cuda", reason="only a GPU can be waited for")
def test_routing_never_waits_for_the_gpu():
    router, scores = Router(64, 4, balance={"capacity_factor": 1.0}).cuda(), torch.rand(4, 512, 64).cuda()
    real, positions = scores[..., 0] < 0.9, torch.arange(512).repeat(4, 1).cuda()
    # The first pass of each shape copies its rounds' edges to the device.
    for mode in ("default", "error"):
        torch.cuda.set_sync_debug_mode(mode)
        try:
            router(scores), router(scores, real, positions=positions)
        finally:
            torch.cuda.set_sync_debug_mode("default")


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
    assert torch.equal(steering.load, torch.cat(routes[-2:]).flatten().bincount(minlength=16))
    assert steering.over_capacity() < 0.005 * steering.demand.sum()
    torch.testing.assert_close(restored.state_dict(), model.state_dict(), rtol=0, atol=0)
