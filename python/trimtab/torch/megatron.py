"""The steering router in Megatron-Core's `MoELayer`. docs/guide/other-trainers.md is the guide.

Megatron's own `routing` runs, with its z-loss, its gates and its dropping. Only its top-k is answered from outside,
through the hook that it has for replaying routes.

Shapes: S positions, B sequences, T = S * B tokens, E experts, K choices.
"""

from __future__ import annotations

from collections.abc import Mapping
from typing import Any

import torch
from megatron.core import parallel_state
from megatron.core.transformer.moe.moe_utils import get_capacity
from megatron.core.transformer.moe.router import TopKRouter
from torch import Tensor, nn

from ._router import Router

__all__ = ["steer"]

# Settings under which Megatron chooses experts without asking the hook.
_MUST_BE_OFF = ("moe_router_fusion", "moe_enable_routing_replay")
_OTHER_BALANCING = ("sinkhorn", "quantile_balancing")


def steer(model: nn.Module, *, balance: Mapping[str, Any] | None = None, **options: Any) -> list[Router]:
    """Puts a `Router` into each `TopKRouter` of `model`, which may be one pipeline stage, and returns them.

    With `moe_expert_capacity_factor`, each rank evens each microbatch by itself, because that is where Megatron
    applies it. Otherwise the data-parallel ranks are evened together. `options` are those of `Router`.
    """
    found = [it for it in model.modules() if isinstance(it, TopKRouter) and not it.is_hash_layer]
    for stock in found:
        _check(stock)
    return [_steer_one(stock, dict(balance or {}), options) for stock in found]


def _check(stock: Any) -> None:
    if hasattr(stock, "steering"):
        raise ValueError("the model is steered already; call steer() once")
    if key := next((key for key in _MUST_BE_OFF if getattr(stock.config, key)), None):
        raise ValueError(f"{key} chooses experts by itself; turn it off")
    if stock.routing_type in _OTHER_BALANCING:
        raise ValueError(f'moe_router_load_balancing_type is "{stock.routing_type}"; set it to "none"')
    config = stock.config
    if config.moe_router_group_topk and config.moe_router_group_topk < config.moe_router_num_groups:
        if config.moe_router_topk // config.moe_router_group_topk != 2:
            raise ValueError(
                "steer() ranks groups of experts by their best two, which Megatron does only if "
                "moe_router_topk is twice moe_router_group_topk"
            )
        if _ranks_logits(stock):
            raise ValueError(
                "steer() ranks groups of experts by their probabilities, and this router by their logits; "
                'set moe_router_pre_softmax, or moe_router_score_function="sigmoid"'
            )


def _ranks_logits(stock: Any) -> bool:
    return stock.score_function == "softmax" and not stock.config.moe_router_pre_softmax


def _steer_one(stock: Any, balance: dict[str, Any], options: dict[str, Any]) -> Router:
    config = stock.config
    defaults: dict[str, Any] = {"group": stock.tp_dp_cp_group, "layer": stock.layer_number or 0}
    if config.moe_router_group_topk:
        defaults |= {"groups": config.moe_router_num_groups, "top_groups": config.moe_router_group_topk}
    if config.moe_expert_capacity_factor is not None:
        if options.get("micro_batches", 1) != 1:
            raise ValueError("moe_expert_capacity_factor holds for each microbatch; leave micro_batches out")
        balance.setdefault("capacity_factor", config.moe_expert_capacity_factor)
        defaults["balance_group"] = "rank"
    elif stock.tp_cp_group.size() > 1 and "balance_group" not in options:
        # Tensor- and context-parallel ranks hold different parts of the same sequences.
        defaults["balance_group"] = parallel_state.get_data_parallel_group()
    router = Router(
        config.num_moe_experts,
        stock.topk,
        bias=stock.expert_bias is None,
        balance=balance,
        **defaults | options,
    )
    stock.steering = router.to(torch.cuda.current_device()).train(stock.training)
    stock.frozen_expert_bias = True
    stock.router_replay = _AnswerTopK(stock)
    return router


class _AnswerTopK:
    """Stands in for a `RouterReplay` that is neither recording nor replaying."""

    router_replay_action = None

    def __init__(self, stock: Any) -> None:
        self._stock, self._sequences = stock, 1
        self._padding_SB: Tensor | None = None
        stock.register_forward_pre_hook(self._note_tokens, with_kwargs=True)

    def _note_tokens(self, _stock: nn.Module, args: Any, kwargs: Any) -> None:
        given = dict(zip(("input", "padding_mask"), args)) | kwargs
        self._sequences, self._padding_SB = given["input"].shape[1], given.get("padding_mask")

    def get_replay_topk(self, ranked_TE: Tensor, top_k: int, *_: Any) -> tuple[Tensor, Tensor]:
        stock, config = self._stock, self._stock.config
        scores_TE = ranked_TE.detach().float()
        if stock.expert_bias is not None:
            scores_TE = scores_TE - stock.expert_bias
        elif _ranks_logits(stock):
            scores_TE = scores_TE.softmax(-1)
        scores_BSE = scores_TE.view(-1, self._sequences, scores_TE.shape[1]).transpose(0, 1)
        real_BS = None if self._padding_SB is None else ~self._padding_SB.T
        chosen_TK = stock.steering(scores_BSE, real_BS, bias=stock.expert_bias).transpose(0, 1).flatten(0, 1)
        if self._padding_SB is not None and config.moe_expert_capacity_factor is not None:
            experts = config.num_moe_experts
            capacity = get_capacity(chosen_TK.numel(), experts, config.moe_expert_capacity_factor)
            chosen_TK = _deal_out_padding(chosen_TK, self._padding_SB.flatten(), experts, capacity)
        return ranked_TE.gather(1, chosen_TK), chosen_TK


def _deal_out_padding(chosen_TK: Tensor, padding_T: Tensor, experts: int, capacity: int) -> Tensor:
    """Padding takes up Megatron's capacity, so it is spread over the room that the real tokens have left."""
    top_k, padded = chosen_TK.shape[1], padding_T.sum().clamp(min=1)
    real_TK = (~padding_T)[:, None].expand_as(chosen_TK).long()
    load_E = chosen_TK.new_zeros(experts).index_add_(0, chosen_TK.flatten().clamp(min=0), real_TK.flatten())
    ends_E = (capacity - load_E).clamp(min=0).cumsum(0)
    # A token's turns lie far apart, so that they fall to different experts.
    turns_TK = (padding_T.cumsum(0) - 1)[:, None] + padded * torch.arange(top_k, device=chosen_TK.device)
    dealt_TK = torch.searchsorted(ends_E, turns_TK * ends_E[-1] // (padded * top_k), right=True)
    return torch.where(padding_T[:, None], dealt_TK.clamp(max=experts - 1), chosen_TK)
