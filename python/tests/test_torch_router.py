"""`trimtab.torch.Router` by itself, on made-up scores."""

import math

import pytest
import torch
import torch.distributed as dist
import torch.multiprocessing
from rank_threads import on_threads
from torch.utils.checkpoint import checkpoint

from trimtab.torch import Router
from trimtab.torch._replay import PASSES_IN_FLIGHT_MAX

EXPERTS, TOP_K = 32, 2


def scores(seed, sequences=8, positions=256):
    """Each sequence favours experts of its own, as in a wide model at the start of training."""
    generator = torch.Generator().manual_seed(seed)
    favour = torch.randn(sequences, 1, EXPERTS, generator=generator)
    return (2 * favour + torch.randn(sequences, positions, EXPERTS, generator=generator)).sigmoid()


def share_over(router, factor=1.25):
    return router.over_capacity(factor) / int(router.demand.sum())


@pytest.mark.parametrize("micro_batches", [1, 4])
def test_the_first_step_is_even_although_a_sequences_tokens_choose_alike(micro_batches):
    router = Router(EXPERTS, TOP_K, micro_batches=micro_batches)
    for part in scores(0, 16, 512).chunk(micro_batches):
        router(part)
    assert router.steps == 1 and share_over(router) < 0.001


def test_passes_with_very_different_padding_make_an_even_step():
    router, lengths = Router(EXPERTS, TOP_K, micro_batches=3), [40, 256, 200]
    for seed, length in enumerate(lengths):
        router(scores(seed), (torch.arange(256) < length).expand(8, -1))
    assert router.demand.sum() == TOP_K * 8 * sum(lengths) and share_over(router) < 0.002


@pytest.mark.parametrize("controller", ["steer", "none"])
@pytest.mark.parametrize("micro_batches", [1, 2])
def test_rerouting_keeps_to_capacity_and_moves_little_more_than_overflows(controller, micro_batches):
    keys, parts = {"controller": controller, "capacity_factor": 1.02}, scores(0).chunk(micro_batches)
    router = Router(EXPERTS, TOP_K, micro_batches=micro_batches, balance=keys)
    dropping = Router(EXPERTS, TOP_K, micro_batches=micro_batches, balance=keys | {"overflow": "drop"})
    chosen, drawn = (torch.cat([it(part) for part in parts]) for it in (router, dropping))
    assert torch.equal(router.load, chosen.flatten().bincount()) and router.load.max() == math.ceil(
        1.02 * 128
    )
    assert torch.equal(router.demand, dropping.load) and torch.equal(router.bias, dropping.bias)
    assert (chosen[..., 0] != chosen[..., 1]).all() and dropping.rerouted == 0
    assert 0 < router.over_capacity(1.02) <= router.rerouted == (chosen != drawn).sum()
    assert router.rerouted <= 2 * router.over_capacity(1.02)


@pytest.mark.parametrize(("controller", "factor"), [("steer", 1.25), ("steer", 1.01), ("none", 1.1)])
def test_many_ranks_reroute_little_more_than_overflows(controller, factor):
    """Each holds one sequence, so its own choices are far from even."""

    def on_rank(rank):
        router = Router(EXPERTS, TOP_K, balance={"controller": controller, "capacity_factor": factor})
        return router, router(scores(0, 16)[rank])

    routers, chosen = zip(*on_threads(16, on_rank))
    router, over = routers[-1], routers[-1].over_capacity(factor)
    assert torch.equal(router.load, torch.cat(chosen).flatten().bincount())
    assert over <= router.rerouted <= 2 * over and (over > 0) == (factor < 1.25)
    assert (router.load - math.ceil(factor * 256)).clamp(min=0).sum() <= 0.8 * over


def test_a_bias_on_the_logits_chooses_and_reroutes_as_a_plain_one_does_on_logarithms():
    # The logarithms of powers of two are exact.
    powers = torch.randint(-12, 0, (1, 256, EXPERTS), generator=torch.Generator().manual_seed(0)).float()
    routers = [
        Router(EXPERTS, TOP_K, slices=1, balance={"steer": {"logits": it, "dither": 0}})
        for it in (True, False)
    ]
    for is_training in (False, True):
        for router in routers:
            router.train(is_training).bias.copy_(torch.linspace(-0.05, 0.05, EXPERTS))
        assert torch.equal(routers[0](powers.exp2()), routers[1](powers * math.log(2) / 32))
    assert routers[0].rerouted > 0
    with pytest.raises(ValueError, match="must not be negative"):
        routers[0](powers)


def test_slack_leaves_a_step_less_even_and_within_capacity():
    level, lazy = (Router(EXPERTS, TOP_K, balance={"steer": {"slack": it}}) for it in (0, 0.15))
    for router in (level, lazy):
        router(scores(0, 16, 512))
    assert lazy.demand.double().std() > 2 * level.demand.double().std() and share_over(lazy) < 0.001


def test_nothing_is_rerouted_while_no_expert_is_full():
    router = Router(EXPERTS, TOP_K)
    router(scores(0))
    assert router.over_capacity() == router.rerouted == 0


@pytest.mark.parametrize("packed", [False, True])
def test_no_route_depends_on_later_scores_of_its_document_even_when_experts_fill_up(packed):
    def route(scores):
        router = Router(EXPERTS, TOP_K, balance={"capacity_factor": 0.8})
        if not packed:
            return router(scores)[3]
        return router(scores.flatten(0, 1), positions=torch.arange(256).repeat(8)).view(8, 256, TOP_K)[3]

    for first_changed in (1, 100, 180, 200, 250):
        changed = scores(0)
        changed[3, first_changed:] = scores(1)[0, first_changed:]
        assert torch.equal(route(changed)[:first_changed], route(scores(0))[:first_changed])


def test_positions_make_each_round_a_sample_of_all_packed_documents():
    lengths, over = [512, 300, 480, 77, 512, 200], []
    stream = torch.cat([scores(seed, 1, length)[0] for seed, length in enumerate(lengths)])
    for positions in (None, torch.cat([torch.arange(length) for length in lengths])):
        router = Router(EXPERTS, TOP_K, balance={"overflow": "drop"})
        chosen = router(stream, positions=positions)
        assert stream.gather(1, chosen).mean() > 0.75
        over.append(share_over(router, 1.05))
    assert over[1] < over[0] / 2


def test_a_batch_of_padding_or_of_nothing_leaves_the_bias_alone():
    router = Router(EXPERTS, TOP_K)
    router(scores(0))
    before = router.bias.clone()
    chosen = router(scores(1), torch.zeros(8, 256))
    assert torch.equal(chosen, router.eval()(scores(1)))
    assert router.train()(scores(2, 0)).shape == (0, 256, TOP_K)
    assert torch.equal(router.bias, before)


def test_a_bias_of_the_models_own_is_updated_in_place():
    own, lent, bias = Router(EXPERTS, TOP_K), Router(EXPERTS, TOP_K, bias=False), torch.zeros(EXPERTS)
    for seed in range(2):
        assert torch.equal(own(scores(seed)[0]), lent(scores(seed)[0], bias=bias))
    assert torch.equal(bias, own.bias) and "bias" not in lent.state_dict()


def test_a_router_built_on_the_meta_device_trains_after_a_reset():
    with torch.device("meta"):
        router = Router(EXPERTS, TOP_K)
    router.to_empty(device="cpu").reset_parameters()
    assert torch.equal(router(scores(0)), Router(EXPERTS, TOP_K)(scores(0)))


def test_a_recomputed_pass_that_was_forgotten_is_an_error():
    router, weight = Router(EXPERTS, TOP_K), torch.ones((), requires_grad=True)

    def gates(scores):
        return (weight * scores).gather(-1, router(scores)).square().sum()

    losses = [checkpoint(gates, scores(it, 2), use_reentrant=False) for it in range(PASSES_IN_FLIGHT_MAX + 1)]
    losses[1].backward()
    with pytest.raises(RuntimeError, match="not among the router's last"):
        losses[0].backward()


def route_on_rank(rank, folder):
    dist.init_process_group("gloo", init_method=f"file://{folder}/rendezvous", rank=rank, world_size=2)
    tight = {"capacity_factor": 1.02}
    together = Router(EXPERTS, TOP_K, balance=tight)
    apart = Router(EXPERTS, TOP_K, balance=tight, balance_group="rank")
    for step in range(2):
        # Only one rank has padding, and their sequences differ in length.
        own = scores(2 * step + rank, 8, 512 - 100 * rank)
        mask = (torch.arange(512) < 300).expand(8, -1) if rank == 0 else None
        together(own, mask), apart(own, mask)
    assert together.demand.sum() == TOP_K * 8 * (300 + 412) and share_over(together) < 0.001
    assert apart.demand.sum() == TOP_K * 8 * [300, 412][rank] and share_over(apart) < 0.001
    assert apart.rerouted > 0 and apart.load.max() <= math.ceil(1.02 * apart.load.sum() / EXPERTS)
    assert together.load.sum() == together.demand.sum()
    torch.save([together.state_dict(), apart.state_dict()], folder / f"{rank}.pt")
    dist.destroy_process_group()


def test_ranks_hold_one_state_whether_they_are_evened_together_or_apart(tmp_path, monkeypatch):
    monkeypatch.setenv("GLOO_SOCKET_IFNAME", "lo")
    torch.multiprocessing.spawn(route_on_rank, args=(tmp_path,), nprocs=2)
    torch.testing.assert_close(*(torch.load(tmp_path / f"{rank}.pt") for rank in range(2)), rtol=0, atol=0)


@pytest.mark.parametrize(
    ("mistake", "message"),
    [
        (lambda: Router(4, 5), "top_k is 5"),
        (lambda: Router(8, 2, groups=3, top_groups=1), "groups must"),
        (lambda: Router(8, 2, balance_group="node"), "process group or"),
        (lambda: Router(8, 2, balance={"controller": "aux"}), "term in the loss"),
        (lambda: Router(8, 2)(scores(0)), "not .sequences, positions, 8"),
        (lambda: Router(EXPERTS, 2)(scores(0), torch.ones(256, 8)), "the mask is"),
        (lambda: Router(EXPERTS, 2, bias=False)(scores(0)), "give a bias"),
    ],
)
def test_mistakes_are_refused(mistake, message):
    with pytest.raises(ValueError, match=message):
        mistake()


def test_each_later_rule_for_groups_can_be_turned_off():
    def beyond_capacity(**rules):
        router = Router(EXPERTS, TOP_K, groups=8, top_groups=1, balance={"controller": "none", **rules})
        router(scores(0))
        return int((router.load - 1.25 * router.load.double().mean()).clamp(min=0).sum())

    assert 0 == beyond_capacity() < beyond_capacity(moves_whole_tokens=False)
    assert beyond_capacity(moves_whole_tokens=False) < beyond_capacity(leaves_full_groups=False)
