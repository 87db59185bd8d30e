"""How a forward pass is cut into routing rounds.

A round takes the same run of positions from every sequence of every rank, earliest first. It is therefore a fair
sample of the batch, and holds nothing that comes later in a sequence than what the next round routes.

Shapes: B sequences, S positions, R rounds.
"""

from __future__ import annotations

import dataclasses
import functools
import itertools

import torch
import torch.nn.functional as F
from torch import Tensor

from .. import _native
from ._ranks import Ranks


@dataclasses.dataclass(frozen=True)
class Rounds:
    """One forward pass's rounds on this rank.

    Attributes:
        runs: Each round's positions. Some are empty if the sequences are very short.
        tokens_3R: Each round's real tokens on the lower ranks, on this one, and on all. It stays on the device.
    """

    runs: tuple[slice, ...]
    tokens_3R: Tensor


def cut_into_rounds(scores_BSE: Tensor, real_BS: Tensor | None, count: int, ranks: Ranks) -> Rounds:
    sequences, positions, _ = scores_BSE.shape
    runs, edges = _runs(positions, count, scores_BSE.device)
    before_edges = edges * sequences if real_BS is None else F.pad(real_BS.sum(0).cumsum(0), (1, 0))[edges]
    return Rounds(runs, ranks.before_and_all(before_edges.diff()))


@functools.lru_cache(maxsize=1024)
def _runs(positions: int, count: int, device: torch.device) -> tuple[tuple[slice, ...], Tensor]:
    """Cached, because copying the edges to a device waits for it."""
    edges = _native.round_edges(positions, count)
    return tuple(itertools.starmap(slice, itertools.pairwise(edges))), torch.tensor(edges, device=device)
