"""The steering router in torchtitan's `MoE` layer. docs/guide/other-trainers.md is the guide.

Only the router's `_select_experts` is replaced, so its scores and gates stay torchtitan's own. The data-parallel
ranks of the current SPMD mesh are evened together, and all ranks of that mesh share the bias.

Shapes: T tokens, E experts, K choices.
"""

from __future__ import annotations

import dataclasses
import inspect
from typing import Any

import spmd_types as spmd
import torch
from torch import Tensor, nn
from torchtitan.distributed.spmd_types import current_spmd_mesh, spmd_mesh_group
from torchtitan.models.base.module import Module
from torchtitan.models.common.moe.moe import MoE

from ._router import Router

__all__ = ["steer", "steered"]

# The classes whose `_select_experts` is a top-k, within DeepSeek-V3's groups at most.
_TOP_K_ROUTERS = ("TokenChoiceTopKRouter", "DeepSeekV3Router")


def steered(config: Any, **options: Any) -> Any:
    """A copy of a model's `Config` that builds the model with `steer(model, **options)` applied."""
    stock = type(config)

    def build(self: Any, **kwargs: Any) -> Any:
        steer(model := stock.build(self, **kwargs), **options)
        return model

    kind = type(stock.__name__, (stock,), {"__slots__": (), "build": build})
    return kind(**{it.name: getattr(config, it.name) for it in dataclasses.fields(config) if it.init})


def steer(model: nn.Module, **options: Any) -> list[Router]:
    """Puts a `Router` into each `MoE` of `model`, and returns them. Call it before parallelizing the model.

    A layer's `expert_bias_E`, if it has one, is the bias that is steered. `options` are those of `Router`.
    """
    found = {path: it for path, it in model.named_modules() if isinstance(it, MoE)}
    if not found:
        raise ValueError("the model has no MoE layer to steer")
    for path, moe in found.items():
        if hasattr(moe.router, "steering"):
            raise ValueError("the model is steered already; call steer() once")
        owner = next(it.__name__ for it in type(moe.router).__mro__ if "_select_experts" in vars(it))
        if owner not in _TOP_K_ROUTERS:
            raise ValueError(
                f"{path}.router chooses experts in {owner}'s own way; use a TokenChoiceTopKRouter"
            )
    _keep_state_from_conversion(model)
    return [_steer_one(model, path, layer, options) for layer, path in enumerate(found)]


def _keep_state_from_conversion(model: nn.Module) -> None:
    """transformers has no place for the routers' state, and some conversions fail on a key that they do not know."""
    stock: Any = getattr(type(model), "state_dict_adapter_cls", None)
    if stock is None:
        return

    def to_hf(self: Any, state_dict: dict[str, Any]) -> Any:
        return stock.to_hf(self, {name: it for name, it in state_dict.items() if ".steering." not in name})

    # The trainer looks for it on the model's class.
    adapter = type(stock.__name__, (stock,), {"to_hf": to_hf})
    model.__class__ = type(type(model).__name__, (type(model),), {"state_dict_adapter_cls": adapter})


def _steer_one(model: nn.Module, path: str, layer: int, options: dict[str, Any]) -> Router:
    moe: Any = model.get_submodule(path)
    stock = moe.router
    defaults: dict[str, Any] = {"layer": layer, "bias": moe.expert_bias_E is None}
    if getattr(stock, "num_expert_groups", None):
        defaults |= {"groups": stock.num_expert_groups, "top_groups": stock.num_limited_groups}
    router = _TitanRouter(stock.num_experts, stock.top_k, **defaults | options)
    stock.steering = router.to(stock.tokens_per_expert_E.device).train(stock.training)
    moe.freeze_expert_bias = True
    stock._select_experts = _SelectExperts(router, model.get_submodule(path.rpartition(".")[0]), options)
    return router


class _TitanRouter(Router, Module):  # type: ignore[misc]
    """torchtitan wants all state in a `Module` of its own, whose `init_states` calls `reset_parameters`."""


class _SelectExperts:
    def __init__(self, router: Router, block: nn.Module, options: dict[str, Any]) -> None:
        self._router, self._options = router, options
        self._positions_T: Tensor | None = None
        self._argument_names = list(inspect.signature(block.forward).parameters)
        if "positions" in self._argument_names:
            block.register_forward_pre_hook(self._note_positions, with_kwargs=True)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note_positions(self, _block: nn.Module, args: Any, kwargs: Any) -> None:
        """The layer gets one stream of packed documents, and only its block is told where they begin."""
        self._positions_T = (dict(zip(self._argument_names, args)) | kwargs).get("positions")

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(
        self,
        scores_TE: Tensor,
        expert_bias_E: Tensor | None = None,
        padding_mask_T: Tensor | None = None,
        **_: Any,
    ) -> Tensor:
        if current_spmd_mesh() is not None:
            axes = {name: group for name in ("dp", "cp", "tp") if (group := spmd_mesh_group(name))}
            # Context- and tensor-parallel ranks hold different parts of the same documents.
            together = self._options.get("balance_group", [axes["dp"]] if "dp" in axes else [])
            self._router.set_groups(self._options.get("group", list(axes.values())), together)
        with spmd.no_typecheck():
            real_T = None if padding_mask_T is None else ~padding_mask_T
            positions_T = self._positions_of(len(scores_TE))
            chosen_TK: Tensor = self._router(scores_TE, real_T, positions=positions_T, bias=expert_bias_E)
        spmd.assert_type_like(chosen_TK, scores_TE)
        return chosen_TK

    def _positions_of(self, tokens: int) -> Tensor | None:
        """None, which routes the stream in its own order, unless there is one position for each token."""
        positions_T = self._positions_T
        if positions_T is None or positions_T.ndim != 1:
            return None
        if (tensor_parallel := spmd_mesh_group("tp")) and len(positions_T) == tokens * tensor_parallel.size():
            return positions_T.view(-1, tokens)[tensor_parallel.rank()]
        return positions_T if len(positions_T) == tokens else None
