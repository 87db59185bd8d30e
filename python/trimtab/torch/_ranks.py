"""The ranks that share a batch, and each one's part of a routing round.

Every method that communicates must be called by all ranks in the same order.
"""

from __future__ import annotations

import dataclasses
import itertools

import torch
import torch.distributed as dist
from torch import Tensor


@dataclasses.dataclass(frozen=True)
class Shard:
    """Where this rank's sequences lie in one forward pass of all ranks."""

    first_sequence: int
    first_token: int
    all_sequences: int
    all_tokens: int

    def rounds(self, count: int, positions: int) -> list[tuple[slice, slice]]:
        """This rank's part of each routing round, as an index into `[sequences, positions]`.

        Sequences are dealt out in turn, as in the runtime. With too few for that, a round is a run of
        positions of every sequence, earliest first, which is just as causal.
        """
        if self.all_sequences >= count:
            firsts = ((index - self.first_sequence) % count for index in range(count))
            return [(slice(first, None, count), slice(None)) for first in firsts]
        edges = [positions * index // count for index in range(count + 1)]
        return [(slice(None), slice(start, end)) for start, end in itertools.pairwise(edges)]


class Ranks:
    """A process group, or this process alone. All layers of a model share one."""

    def __init__(self, group: dist.ProcessGroup | None) -> None:
        self._group = group
        self._shard: Shard | None = None
        self._layers_served: set[int] = set()

    def __deepcopy__(self, memo: object) -> Ranks:
        return Ranks(self._group)

    def rank_and_size(self) -> tuple[int, int]:
        if not (dist.is_available() and dist.is_initialized()):
            return 0, 1
        return dist.get_rank(self._group), dist.get_world_size(self._group)

    def sum(self, values: Tensor, device: torch.device) -> Tensor:
        """Adds up `values` in place. `device` is where the model computes."""
        if self.rank_and_size()[1] > 1 and values.numel():
            total = values if "gloo" in dist.get_backend(self._group) else values.to(device)
            dist.all_reduce(total, group=self._group)
            if total is not values:
                values.copy_(total)
        return values

    def shard(self, layer: int, sequences: int, positions: int, device: torch.device) -> Shard:
        """Exchanging sizes makes the host wait for the device, so only the first layer of a pass does it."""
        rank, size = self.rank_and_size()
        if self._shard is None or size == 1 or layer in self._layers_served:
            sizes = torch.zeros(size, 2, dtype=torch.int64)
            sizes[rank] = torch.tensor([sequences, sequences * positions])
            self.sum(sizes, device)
            self._shard = Shard(*sizes[:rank].sum(0).tolist(), *sizes.sum(0).tolist())
            self._layers_served.clear()
        self._layers_served.add(layer)
        return self._shard
