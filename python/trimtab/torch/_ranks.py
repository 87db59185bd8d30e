"""The ranks that share a bias or a batch.

Every method that communicates must be called by all of the ranks, in the same order.
"""

from __future__ import annotations

import dataclasses
from collections.abc import Sequence
from typing import TypeAlias

import torch
import torch.distributed as dist
from torch import Tensor

Group: TypeAlias = "dist.ProcessGroup | Sequence[dist.ProcessGroup] | None"


@dataclasses.dataclass(frozen=True)
class Ranks:
    """The ranks that some axes of a device mesh span. With no axes it is this process alone.

    Attributes:
        axes: This rank's process group along each. None stands for all ranks, if there are any others.
    """

    axes: tuple[dist.ProcessGroup | None, ...]

    @classmethod
    def of(cls, group: Group) -> Ranks:
        return cls(tuple(group) if isinstance(group, Sequence) else (group,))

    def __deepcopy__(self, memo: object) -> Ranks:
        return self

    def rank_and_size(self) -> tuple[int, int]:
        rank, size = 0, 1
        for axis in self._shared_axes():
            rank, size = rank + size * dist.get_rank(axis), size * dist.get_world_size(axis)
        return rank, size

    def sum(self, values: Tensor, device: torch.device) -> Tensor:
        """Adds up `values` in place. `device` is where the model computes."""
        for axis in self._shared_axes():
            total = values if "gloo" in dist.get_backend(axis) else values.to(device)
            dist.all_reduce(total, group=axis)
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

    def _shared_axes(self) -> list[dist.ProcessGroup | None]:
        is_distributed = dist.is_available() and dist.is_initialized()
        return [axis for axis in self.axes if is_distributed and dist.get_world_size(axis) > 1]
