"""The ranks that share a bias or a batch.

Every method that communicates must be called by all of the ranks, in the same order.
"""

from __future__ import annotations

import dataclasses

import torch
import torch.distributed as dist
from torch import Tensor


@dataclasses.dataclass(frozen=True)
class Ranks:
    """A process group, which by default has all ranks, or this process alone."""

    group: dist.ProcessGroup | None = None
    is_alone: bool = False

    def __deepcopy__(self, memo: object) -> Ranks:
        return self

    def rank_and_size(self) -> tuple[int, int]:
        if self.is_alone or not (dist.is_available() and dist.is_initialized()):
            return 0, 1
        return dist.get_rank(self.group), dist.get_world_size(self.group)

    def sum(self, values: Tensor, device: torch.device) -> Tensor:
        """Adds up `values` in place. `device` is where the model computes."""
        if self.rank_and_size()[1] > 1 and values.numel():
            total = values if "gloo" in dist.get_backend(self.group) else values.to(device)
            dist.all_reduce(total, group=self.group)
            if total is not values:
                values.copy_(total)
        return values

    def before_and_all(self, counts: Tensor) -> Tensor:
        """Stacks the sum of `counts` over the lower ranks, this rank's own, and the sum over all ranks."""
        rank, size = self.rank_and_size()
        each = counts.new_zeros(size, *counts.shape)
        each[rank] = counts
        self.sum(each, counts.device)
        return torch.stack([each[:rank].sum(0), counts, each.sum(0)])
