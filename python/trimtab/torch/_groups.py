"""DeepSeek-V3's limit: a token may use only the groups of experts whose best two score highest.

Shapes: E experts, G groups of experts. Tokens may have any leading dimensions.
"""

from __future__ import annotations

import torch
from torch import Tensor

# Scores lie in 0..1 and biases in -1..1, so an expert whose score is this much lower is never chosen.
EXCLUDED = 4.0


def within_groups(scores_E: Tensor, bias_E: Tensor, limit: tuple[int, int] | None) -> Tensor:
    """Lowers the scores of the experts that a token may not use."""
    if limit is None:
        return scores_E
    groups, top_groups = limit
    merit_G = torch.unflatten(scores_E + bias_E, -1, (groups, -1)).topk(2).values.sum(-1)
    penalty_G = torch.full_like(merit_G, EXCLUDED).scatter(-1, merit_G.topk(top_groups).indices, 0)
    return (torch.unflatten(scores_E, -1, (groups, -1)) - penalty_G[..., None]).flatten(-2)
