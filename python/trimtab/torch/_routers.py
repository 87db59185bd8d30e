"""Finds the routers of a transformers model by their structure, and answers their top-k.

A router is a module that calls `topk`, beside a module that holds experts. Its own code runs, and only its top-k
over the experts is answered by a `Router`. The gates are therefore the model's own, even in a subclass.

Shapes: B sequences, S positions, T = B * S tokens, E experts, K choices.
"""

from __future__ import annotations

import dataclasses
import functools
import inspect
import operator
import weakref
from collections.abc import Iterator
from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor, nn
from torch.optim.optimizer import register_optimizer_step_post_hook
from torch.overrides import TorchFunctionMode

from ._padding import Padding
from ._replay import is_recomputing
from ._router import Router

BIAS_NAMES = ("e_score_correction_bias", "expert_bias", "balancing_biases")
_SQUASHING = {torch.softmax, torch.sigmoid, Tensor.softmax, Tensor.sigmoid, F.softmax, F.sigmoid}
# A router's attribute: our wrappers of its `forward`, the innermost first, each with the one that it calls.
_FORWARDS = "_trimtab_forwards"


@dataclasses.dataclass(frozen=True)
class StockRouter:
    """A router where it was found.

    Attributes:
        bias: The path from `block` to the model's own selection bias, if it has one.
    """

    path: str
    block: nn.Module
    module: nn.Module
    experts: int
    top_k: int
    groups: int
    top_groups: int
    bias: str | None


def find_routers(model: nn.Module) -> Iterator[StockRouter]:
    paths, seen = {module: path for path, module in model.named_modules()}, set()
    for block in paths:
        children = dict(block.named_children())
        if (experts := children.pop("experts", None)) is None:
            continue
        for name, module in children.items():
            if module not in seen and _calls_top_k(module) and not hasattr(module, "experts"):
                seen.add(module)
                yield _describe(paths[module], block, name, experts)


def _calls_top_k(module: nn.Module) -> bool:
    methods = (it for kind in type(module).__mro__ for it in vars(kind).values() if inspect.isfunction(it))
    return any("topk" in inspect.unwrap(method).__code__.co_names for method in methods)


def _describe(path: str, block: nn.Module, name: str, experts: nn.Module) -> StockRouter:
    module = getattr(block, name)

    def number(*names: str) -> int | None:
        owners = (module, block, experts, getattr(module, "config", None))
        found = (getattr(owner, name, None) for owner in owners for name in names)
        return next((it for it in found if isinstance(it, int)), None)

    # A bias may be a buffer or a frozen weight, in the router or beside it.
    tensors = dict(block.named_buffers()) | dict(block.named_parameters())
    near = (it for it in tensors if it.startswith(f"{name}.") or "." not in it)
    bias = next((it for it in near if it.rpartition(".")[2] in BIAS_NAMES), None)
    count = tensors[bias].numel() if bias else number("num_experts", "n_routed_experts", "num_local_experts")
    if isinstance(experts, nn.ModuleList):
        count = count or len(experts)
    if count is None:
        raise ValueError(f"{path} has no `num_experts`, so steer() cannot tell how many experts it ranks")
    groups, top_groups = number("num_group", "n_group") or 1, number("topk_group") or 1
    if (method := getattr(module, "topk_method", None)) == "greedy":
        groups = 1
    elif method == "group_limited_greedy" and top_groups < groups:
        raise ValueError(f"{path} ranks its groups by their best expert, and steer() only by their best two")
    top_k = number("top_k", "top_k_experts", "num_experts_per_tok") or 1
    return StockRouter(path, block, module, count, top_k, groups, top_groups, bias)


def _replaced_forward(module: nn.Module) -> Any:
    """The module's `forward`, if a library such as accelerate has wrapped it. A fused kernel's does not count."""
    forward = vars(module).get("forward")
    is_kernel = "_kernel_repo" in vars(module) and getattr(forward, "__self__", None) is module
    return None if is_kernel else forward


def take_forward(module: nn.Module, forward: Any) -> Any:
    """Makes `forward` the module's, and returns the wrapper that it must call, if there is one."""
    keep_forwards(module)
    wrapped, module.forward = _replaced_forward(module), forward
    vars(module)[_FORWARDS] = (*vars(module).get(_FORWARDS, ()), (forward, wrapped))
    return wrapped


def keep_forwards(module: nn.Module) -> None:
    """Puts ours back if they are gone. transformers resets the `forward` of some routers at `train()` and `eval()`."""
    for forward, wrapped in vars(module).get(_FORWARDS, ()):
        if _replaced_forward(module) in (None, wrapped):
            module.forward = forward


class SteeredForward:
    """Takes the place of a router's `forward`. Its class stays as it is, so the model still copies and pickles."""

    def __init__(self, stock: StockRouter, steering: Router, padding: Padding) -> None:
        self.stock, self.steering, self.padding = stock, steering, padding
        self._wrapped = take_forward(stock.module, self)
        self.positions = 1
        stock.block.register_forward_pre_hook(self._before_block, with_kwargs=True)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _before_block(self, _block: nn.Module, args: Any, kwargs: Any) -> None:
        """Most routers get their tokens flattened, so the length of a sequence is read from their block."""
        self.positions = (args[0] if args else next(iter(kwargs.values()))).shape[-2]
        keep_forwards(self.stock.module)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, *args: Any, **kwargs: Any) -> Any:
        module = self.stock.module
        forward = self._wrapped or type(module).forward.__get__(module)
        if self.stock.bias and not self.steering.training:
            return forward(*args, **kwargs)
        with _AnswerTopK(self) as mode:
            output = forward(*args, **kwargs)
        if mode.answers != 1:
            raise ValueError(
                f"{self.stock.path} called `topk` over its {self.stock.experts} experts {mode.answers} times, and "
                "steer() answers one call; let the router call a trimtab.torch.Router itself"
            )
        return output

    def choose(self, ranked: Tensor, top_k: int, is_squashed: bool) -> Tensor:
        scores_BSE = ranked.detach().float().reshape(-1, self.positions, self.stock.experts)
        bias = operator.attrgetter(self.stock.bias)(self.stock.block) if self.stock.bias else None
        if bias is not None:
            scores_BSE = scores_BSE - bias.detach().view(-1)
        elif not is_squashed:
            # A bias of at most 1 could not even out logits.
            scores_BSE = scores_BSE.softmax(-1)
        self.steering.top_k = top_k
        real_BS = self.padding.real_tokens(*scores_BSE.shape[:2])
        chosen_BSK: Tensor = self.steering(scores_BSE, real_BS, bias=bias)
        if self.steering.is_in_step:
            _routers_in_steps()[self.steering] = None
        return chosen_BSK.view(*ranked.shape[:-1], top_k)


@functools.cache
def _routers_in_steps() -> weakref.WeakKeyDictionary[Router, None]:
    """An optimizer's step ends theirs too, in the same order on all ranks, however few passes it had."""
    routers = weakref.WeakKeyDictionary[Router, None]()

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def finish(*_: Any) -> None:
        # An optimizer that steps within the backward pass does so in every pass.
        if not is_recomputing():
            for router in list(routers):
                router.finish_step()
            routers.clear()

    register_optimizer_step_post_hook(finish)
    return routers


class _AnswerTopK(TorchFunctionMode):
    """Watches one call of a router.

    A router that limits groups first ranks the same scores within their groups, and masks them before its
    last top-k. The scores are taken from the first call, because the bias must take part in choosing groups.
    """

    def __init__(self, steered: SteeredForward) -> None:
        super().__init__()
        self._steered, self._stock = steered, steered.stock
        self._unmasked_TE: Tensor | None = None
        self._is_squashed = False
        self.answers = 0

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs, experts, groups = kwargs or {}, self._stock.experts, self._stock.groups
        if function in _SQUASHING and args and args[0].shape[-1] >= experts:
            self._is_squashed = True
        elif function in (torch.topk, Tensor.topk):
            given = dict(zip(("input", "k", "dim", "largest"), args)) | kwargs
            ranked = given["input"]
            if given.get("dim", -1) in (-1, ranked.ndim - 1) and given.get("largest", True):
                if ranked.shape[1:] == (groups, experts // groups) and self._ranks_within_groups():
                    self._unmasked_TE = ranked.flatten(1)
                elif ranked.shape[-1] == experts:
                    self.answers += 1
                    ranked = ranked if self._unmasked_TE is None else self._unmasked_TE
                    chosen = self._steered.choose(ranked, given["k"], self._is_squashed)
                    return torch.return_types.topk((ranked.gather(-1, chosen), chosen))
        return function(*args, **kwargs)

    def _ranks_within_groups(self) -> bool:
        """With one group, that call looks like a top-k over sequences of one position."""
        return self._unmasked_TE is None and hasattr(self._stock.module, "topk_group")
