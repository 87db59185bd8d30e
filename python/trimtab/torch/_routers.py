"""Finds the routers of a transformers model by their structure, and answers their top-k.

A router is a module that calls `topk`, beside a module that holds experts. Its own code runs, and only its top-k
over the experts is answered by a `Router`. The gates are therefore the model's own, even in a subclass.

Shapes: B sequences, S positions, T = B * S tokens, E experts, K choices.
"""

from __future__ import annotations

import copy
import dataclasses
import functools
import inspect
import weakref
from collections.abc import Iterator
from typing import Any, cast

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

    def bias_owner(self) -> tuple[nn.Module, str]:
        """The module that has that bias, and its name there. PEFT may have wrapped or copied the router since it was found."""
        assert self.bias
        name = self.bias.rpartition(".")[2]
        if "." not in self.bias:
            return self.block, name
        return next(it for it in self.module.modules() if name in it._buffers or name in it._parameters), name


def find_routers(model: nn.Module) -> Iterator[StockRouter]:
    paths, seen = {module: path for path, module in model.named_modules()}, set()
    for block in paths:
        children = dict(block.named_children())
        if (experts := children.pop("experts", None)) is None:
            continue
        for module in map(_without_wrappers, children.values()):
            if module not in seen and _calls_top_k(module) and not hasattr(module, "experts"):
                seen.add(module)
                yield _describe(paths[module], block, module, _without_wrappers(experts))


def _without_wrappers(module: nn.Module) -> nn.Module:
    """The module that PEFT's wrappers call. Of one that it trains whole, that is the active adapter's copy."""
    if not type(module).__module__.startswith("peft."):
        return module
    if isinstance(copies := module._modules.get("modules_to_save"), nn.ModuleDict):
        active = (copies[it] for it in cast(Any, module).active_adapters if it in copies)
        return next(active, module.get_submodule("original_module"))
    inner = module._modules.get("base_layer")
    return module if inner is None else _without_wrappers(inner)


def _calls_top_k(module: nn.Module) -> bool:
    methods = (it for kind in type(module).__mro__ for it in vars(kind).values() if inspect.isfunction(it))
    return any("topk" in inspect.unwrap(method).__code__.co_names for method in methods)


def _describe(path: str, block: nn.Module, module: nn.Module, experts: nn.Module) -> StockRouter:
    name = next(name for name, it in block.named_modules() if it is module)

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
        # Those of the router's copies that run in the same block.
        self._copies: list[SteeredForward] = []
        stock.block.register_forward_pre_hook(self._before_block, with_kwargs=True)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _before_block(self, _block: nn.Module, args: Any, kwargs: Any) -> None:
        """Most routers get their tokens flattened, so the length of a sequence is read from their block."""
        self.positions = (args[0] if args else next(iter(kwargs.values()))).shape[-2]
        keep_forwards(self.stock.module)
        for it in self._copies:
            it.positions = self.positions
            keep_forwards(it.stock.module)

    def __deepcopy__(self, memo: dict[int, Any]) -> SteeredForward:
        """PEFT trains a copy of a router, or of its block, in the original's place. What is not copied along is shared."""
        copied = memo[id(self)] = object.__new__(type(self))
        memo.setdefault(id(self.padding), self.padding)
        is_in_same_block = memo.setdefault(id(self.stock.block), self.stock.block) is self.stock.block
        if is_in_same_block:
            # The caller of `steer` has that `Router`, and the module's children have been copied by now.
            memo[id(self.stock.module._modules)]["steering"] = memo[id(self.steering)] = self.steering
            memo[id(self._copies)] = self._copies
            self._copies.append(copied)
        vars(copied).update(copy.deepcopy(vars(self), memo))
        return copied

    def __setstate__(self, state: dict[str, Any]) -> None:
        vars(self).update({"_copies": []} | state)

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
        bias = getattr(*self.stock.bias_owner()) if self.stock.bias else None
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
