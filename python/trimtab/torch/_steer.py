"""`steer(model)`: a `Router` in each mixture-of-experts layer of a transformers model.

- Each is the child `steering` of the stock router, whose class, weights and gates stay as they are.
- The bias is the model's own, such as `e_score_correction_bias`, if it has one, and otherwise `steering.bias`.
- It is always a buffer, because FSDP throws away what a forward pass writes to a parameter.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Mapping
from pathlib import Path
from typing import Any, Literal

from torch import nn

from ._mixing import MixingCheck
from ._padding import Padding
from ._peft import save_routers_with_adapters
from ._pretrained import OWN_BIAS, saved_states
from ._ranks import Group, Ranks
from ._router import Router
from ._routers import SteeredForward, StockRouter, find_routers
from ._top_k import SavedBias


def steer(
    model: nn.Module,
    *,
    group: Group = None,
    # With "rank", a step needs one all-reduce in place of one a round, and a rank's overflow at a factor of
    # 1.25 fell from 2.76% to 0.03% (docs/guide/other-trainers.md). It is off because the whole batch is then less
    # even: 0.01% in place of 0.00%. Choose it if your trainer drops tokens on each rank. See
    # journal/decisions/balance/router-for-other-trainers.md.
    balance_group: Group | Literal["rank"] = None,
    micro_batches: int = 1,
    slices: int | None = None,
    seed: int = 0,
    balance: Mapping[str, Any] | None = None,
    checkpoint: str | Path | None = None,
) -> list[Router]:
    """Puts the steering router into `model`, and returns one `Router` for each of its routers.

    Call it before wrapping the model in DDP or FSDP. Tokens under the model's `attention_mask` are not counted.
    The other arguments are those of `Router`.

    Args:
        checkpoint: A folder from `save_pretrained` or `trimtab export`, to take the routers' state from.
            By default it is the one that `from_pretrained` loaded the model from. It may be that of a PEFT adapter.
    """
    found = list(find_routers(model))
    if not found:
        raise ValueError(
            "the model has no router to steer: no module that calls `topk` beside one named `experts`"
        )
    loaded = [getattr(stock.module, "steering", None) for stock in found]
    if not all(isinstance(it, SavedBias | None) for it in loaded):
        raise ValueError("the model is steered already; call steer() once")
    states = saved_states(model, found, checkpoint)
    if not checkpoint:
        # `trimtab.torch.from_pretrained` has loaded these.
        states = [state if it is None else {"bias": it.bias} for it, state in zip(loaded, states)]
    # A job adds a bias beside the model's own if that one is in other units than scores, and leaves it alone.
    found = [
        dataclasses.replace(it, bias=None) if "bias" in state else it for it, state in zip(found, states)
    ]
    routers = [
        Router(
            stock.experts,
            stock.top_k,
            groups=stock.groups,
            top_groups=stock.top_groups,
            bias=stock.bias is None,
            group=group,
            balance_group=balance_group,
            micro_batches=micro_batches,
            slices=slices,
            seed=seed,
            layer=layer,
            balance=balance,
        )
        for layer, stock in enumerate(found)
    ]
    if routers[0]._is_on_logits:
        raise ValueError(
            "steer.logits is for a model that calls a Router itself: a saved model of transformers would add the "
            "bias to its scores, and route otherwise"
        )
    for stock in found:
        _make_own_bias_a_buffer(stock)
        if stock.bias:
            _KeepsPrecision(*stock.bias_owner())
    save_routers_with_adapters()
    padding = Padding(model)
    for stock, router, state in zip(found, routers, states):
        # Another controller's state is of no use, and the bias is enough to go on from.
        shapes = {name: it.shape for name, it in router.named_buffers()}
        usable = {name: it for name, it in state.items() if it.shape == shapes.get(name)}
        router.load_state_dict(usable)
        if stock.bias and OWN_BIAS in state:
            bias = getattr(*stock.bias_owner()).detach()
            bias.copy_(state[OWN_BIAS].view_as(bias))
        device = next(stock.module.parameters(), next(stock.block.parameters())).device
        stock.module.add_module("steering", router.to(device).train(stock.module.training))
        if checkpoint and device.type == "meta":
            router._state_to_come = usable
        SteeredForward(stock, router, padding)
        stock.module.register_load_state_dict_pre_hook(_reset_for_stock_weights)  # type: ignore[no-untyped-call]
    if embedding := next((m for m in model.modules() if isinstance(m, nn.Embedding)), None):
        embedding.register_forward_pre_hook(MixingCheck(Ranks.of(group), micro_batches))
    return routers


def _make_own_bias_a_buffer(stock: StockRouter) -> None:
    """It keeps its name in `state_dict`, and its values."""
    if stock.bias and isinstance(bias := getattr(*stock.bias_owner()), nn.Parameter):
        if hasattr(bias, "device_mesh"):
            raise ValueError(f"the bias of {stock.path} is sharded already; call steer() before FSDP")
        owner, name = stock.bias_owner()
        delattr(owner, name)
        owner.register_buffer(name, bias.detach())


class _KeepsPrecision:
    """Takes the place of a module's `_apply`, so that `model.bfloat16()` rounds its bias no more than a `Router`'s."""

    def __init__(self, owner: nn.Module, name: str) -> None:
        self.owner, self.name = owner, name
        vars(owner)["_apply"] = self

    def __call__(self, *args: Any, **kwargs: Any) -> nn.Module:
        exact = self.owner.get_buffer(self.name)
        type(self.owner)._apply(self.owner, *args, **kwargs)  # type: ignore[no-untyped-call]
        applied = self.owner.get_buffer(self.name)
        if applied.element_size() < 4 <= exact.element_size():
            setattr(self.owner, self.name, exact.to(applied.device))
        return self.owner


def _reset_for_stock_weights(stock: Any, state_dict: Mapping[str, Any], prefix: str, *_: Any) -> None:
    """A stock checkpoint's router has no added bias. A checkpoint of other modules alone leaves the bias be."""
    has_weights = any(prefix + name in state_dict for name, _ in stock.named_parameters())
    if has_weights and not any(name.startswith(f"{prefix}steering.") for name in state_dict):
        stock.steering.reset_parameters()
