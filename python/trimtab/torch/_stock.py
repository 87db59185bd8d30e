"""Puts `Experts` layers into the mixture-of-experts models of transformers.

- The stock router's own code runs, and only its top-k over the experts is answered from outside. The gates
  are therefore the model's own, even in a subclass.
- All other modules keep their names, and an expert's flat weights are in the order of the published checkpoints.

Shapes: T tokens, E experts, K choices.
"""

from __future__ import annotations

import copy
import dataclasses
import functools
import sys
from collections.abc import Callable
from types import FrameType
from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode

from ._experts import Experts, UnsupportedModel

OWN_BIAS = "e_score_correction_bias"
# Where `steer()` keeps the bias of a router that has no place for one.
ADDED_BIAS = "steering.bias"


@dataclasses.dataclass(frozen=True)
class Family:
    """What differs between the stock models.

    Attributes:
        ranks_logits: Whether the router takes its top-k over logits. Their softmax is steered instead.
        projections: The checkpoint's names for an expert's gate, up and down matrices. None if it stacks
            the experts of a layer, as the class does.
        renamed: Parts of the class's tensor names, and what the checkpoint has in their place.
    """

    ranks_logits: bool = False
    projections: tuple[str, str, str] | None = ("gate_proj", "up_proj", "down_proj")
    renamed: tuple[tuple[str, str], ...] = ()

    def checkpoint_name(self, name: str) -> str:
        return functools.reduce(lambda name, pair: name.replace(*pair), self.renamed, name)


FAMILIES = {
    "Qwen3Moe": Family(),
    "Olmoe": Family(),
    "Mixtral": Family(projections=("w1", "w3", "w2"), renamed=((".mlp.", ".block_sparse_moe."),)),
    "GraniteMoe": Family(
        ranks_logits=True,
        projections=None,
        renamed=(
            ("moe.experts.gate_up_proj", "moe.input_linear.weight"),
            ("moe.experts.down_proj", "moe.output_linear.weight"),
            ("moe.router.weight", "moe.router.layer.weight"),
        ),
    ),
    "DeepseekV3": Family(),
    "Glm4Moe": Family(),
    "GptOss": Family(ranks_logits=True, projections=None),
}
_EXPERTS_CLASSES = {f"{name}Experts": family for name, family in FAMILIES.items()}
_EXPERT_WEIGHTS = {"gate_up_proj", "gate_up_proj_bias", "down_proj", "down_proj_bias"}


def _stock_class(module: object) -> type | None:
    return next((it for it in type(module).__mro__ if it.__name__ in _EXPERTS_CLASSES), None)


class ExpertsOnMeta(TorchFunctionMode):
    """While a model is built, the stock experts' tensors go to the meta device.

    The rest is built for real, so that whatever the user's code does to initialise it takes effect.
    """

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if function in (torch.empty, torch.zeros):
            # torch has no hook that runs before a module's constructor allocates.
            frame: FrameType | None = sys._getframe(1)
            while frame and frame.f_code.co_name == "__torch_function__":
                frame = frame.f_back
            if frame and frame.f_code.co_name == "__init__" and _stock_class(frame.f_locals.get("self")):
                kwargs = kwargs | {"device": "meta"}
        return function(*args, **kwargs)


class StockExpert(nn.Module):
    """One expert of a stock layer, initialised by the model's own rule."""

    def __init__(self, stacked: Any, initialise: Callable[[nn.Module], None]) -> None:
        super().__init__()
        self.one = copy.copy(stacked)
        self.one._parameters = {
            name: nn.Parameter(torch.empty(weight.shape[1:]), weight.requires_grad)
            for name, weight in stacked.named_parameters()
        }
        initialise(self.one)

    def forward(self, rows: Tensor) -> Tensor:
        return self._project(self.one._apply_gate(self._project(rows, "gate_up_proj")), "down_proj")

    def _project(self, rows: Tensor, name: str) -> Tensor:
        weight, bias = getattr(self.one, name), getattr(self.one, f"{name}_bias", None)
        return F.linear(rows, weight.T if self.one.is_transposed else weight, bias)


class StockExperts(Experts):
    """Takes the place of a stock experts module, whose arguments are the same."""

    family: Family
    bias_name: str

    def checkpoint_tensors(self, path: str, expert: nn.Module) -> list[tuple[str, list[int]]]:
        """The names and shapes that an expert's flat weights have in a checkpoint."""
        shapes = {name.removeprefix("one."): list(it.shape) for name, it in expert.named_parameters()}
        if self.family.projections is None:
            return [(f"{path}.{name}", shape) for name, shape in shapes.items()]
        hidden, width = shapes["down_proj"]
        pairs = zip(self.family.projections, ([width, hidden], [width, hidden], [hidden, width]))
        return [(f"{path}.{{expert}}.{name}.weight", shape) for name, shape in pairs]


class _AnswerTopK(TorchFunctionMode):
    """Answers a router's top-k over the experts.

    A router that limits groups first ranks the same scores within their groups, and masks them before its
    last top-k. The scores are taken from the first call, because the bias must take part in choosing groups.
    """

    def __init__(self, experts: StockExperts) -> None:
        super().__init__()
        self.experts = experts
        self.unmasked_TE: Tensor | None = None

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if function in (torch.topk, Tensor.topk):
            ranked, count = args[0], self.experts.count
            if ranked.ndim == 3 and ranked.shape[1] * ranked.shape[2] == count:
                self.unmasked_TE = ranked.flatten(1)
            elif ranked.ndim == 2 and ranked.shape[1] == count:
                scores_TE = (ranked if self.unmasked_TE is None else self.unmasked_TE).float()
                is_logits = self.experts.family.ranks_logits
                chosen_TK = self.experts.choose(scores_TE.softmax(-1) if is_logits else scores_TE)
                return torch.return_types.topk((ranked.gather(1, chosen_TK), chosen_TK))
        return function(*args, **(kwargs or {}))


def steer_router(router: nn.Module, experts: StockExperts) -> None:
    """Makes `experts` choose for `router`. The class is replaced, as in `torch.nn.utils.parametrize`."""
    stock = type(router)

    def forward(self: nn.Module, *args: Any, **kwargs: Any) -> Any:
        with _AnswerTopK(experts):
            return stock.forward(self, *args, **kwargs)

    router.__class__ = type(stock.__name__, (stock,), {"forward": forward})


def adapt(model: nn.Module) -> None:
    """Replaces every stock experts module in `model`, and steers its router."""
    modules: dict[str, Any] = dict(model.named_modules())
    for path, block in modules.items():
        stacked: Any = getattr(block, "experts", None)
        if (stock := _stock_class(stacked)) is None:
            continue
        weights = {name for name, _ in stacked.named_parameters()}
        if type(stacked).forward is not stock.forward or not weights <= _EXPERT_WEIGHTS:  # type: ignore[attr-defined]
            raise UnsupportedModel(
                f"{path}.experts changes the forward pass or the weights of {stock.__name__}; "
                "override `_apply_gate` alone, or write the layer with trimtab.torch.Experts"
            )
        router_name = "gate" if hasattr(block, "gate") else "router"
        router = getattr(block, router_name)
        owners = (modules[path.rsplit(".", depth)[0]] for depth in range(path.count(".") + 1))
        owner: Any = next((it for it in (model, *owners) if hasattr(it, "_init_weights")), None)
        if owner is None:
            raise UnsupportedModel(
                f"{path} is outside a transformers model, so nothing initialises its experts"
            )
        experts = block.experts = StockExperts(
            functools.partial(StockExpert, stacked, owner._init_weights),
            stacked.num_experts,
            router.top_k,
            groups=getattr(router, "num_group", 1),
            top_groups=getattr(router, "topk_group", 1),
        )
        experts.family = _EXPERTS_CLASSES[stock.__name__]
        experts.bias_name = f"{path}.{router_name}.{OWN_BIAS if hasattr(router, OWN_BIAS) else ADDED_BIAS}"
        steer_router(router, experts)
