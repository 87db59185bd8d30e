"""What differs between transformers' routers: how logits become scores, and chosen scores become gates.

Every router here returns `(logits, gates, chosen)`. With the stock choices, `gates` gives the stock gates.

Shapes: T tokens, E experts, K choices, G groups of experts.
"""

from __future__ import annotations

import dataclasses
from typing import Any

import torch
from torch import Tensor, nn

# Scores lie in 0..1 and biases in -1..1, so an expert whose score is this much lower is never chosen.
_EXCLUDED = 4.0


@dataclasses.dataclass(frozen=True)
class Family:
    """One kind of router.

    Attributes:
        softmax: Whether scores are a softmax over the experts. Otherwise they are sigmoids.
        bias: The path from the router to its own selection bias, if the stock class has one.
    """

    softmax: bool
    bias: str | None = None

    def scores(self, logits_TE: Tensor) -> Tensor:
        return logits_TE.softmax(-1, dtype=torch.float32) if self.softmax else logits_TE.float().sigmoid()

    def gates(self, router: Any, scores_TK: Tensor) -> Tensor:
        if getattr(router, "norm_topk_prob", True):
            scores_TK = scores_TK / scores_TK.sum(-1, keepdim=True).clamp(getattr(router, "norm_min", 1e-20))
        return scores_TK if self.softmax else scores_TK * router.routed_scaling_factor


FAMILIES = {
    "Glm4MoeTopkRouter": Family(softmax=False, bias="e_score_correction_bias"),
    "DeepseekV3TopkRouter": Family(softmax=False, bias="e_score_correction_bias"),
    "Ernie4_5_MoeTopKRouter": Family(softmax=True, bias="moe_statics.e_score_correction_bias"),
    "Qwen3MoeTopKRouter": Family(softmax=True),
    "OlmoeTopKRouter": Family(softmax=True),
    "MixtralTopKRouter": Family(softmax=True),
    "GraniteMoeTopKRouter": Family(softmax=True),
}


def family_of(module: nn.Module) -> Family | None:
    """None if the module is not a router that can be steered."""
    return next((FAMILIES[c.__name__] for c in type(module).__mro__ if c.__name__ in FAMILIES), None)


def limits_groups(router: Any) -> bool:
    return bool(getattr(router, "topk_group", 1) < getattr(router, "num_group", 1))


def within_groups(router: Any, scores_TE: Tensor, bias_E: Tensor) -> Tensor:
    """DeepSeek's limit: a token may use only the groups of experts whose best two score highest."""
    group_size = len(bias_E) // router.num_group
    merit_TG = (scores_TE + bias_E).view(-1, router.num_group, group_size).topk(2).values.sum(-1)
    penalty_TG = torch.full_like(merit_TG, _EXCLUDED).scatter(1, merit_TG.topk(router.topk_group).indices, 0)
    return scores_TE - penalty_TG[:, :, None].expand(-1, -1, group_size).flatten(1)
