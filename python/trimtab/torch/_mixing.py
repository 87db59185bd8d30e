"""Warns when the batches of a model are not mixed.

Steering levels every batch. If a batch holds one kind of text, that forces it onto experts that
suit other kinds. So the token frequencies of consecutive batches are compared: if sequences are drawn
at random, two batches differ only by as much as the spread between their own sequences predicts.

Only token ids are used, so training cannot raise a false alarm, and the median ignores a change of mixture.
"""

from __future__ import annotations

import warnings
from typing import Any

import torch
from torch import Tensor, nn

from ._ranks import Ranks

_BUCKETS = 61
# The host reads the device once in this many steps.
_WINDOW_STEPS = 16
# Mixed batches give about 1. journal/decisions/balance/steering-in-pytorch.md has the measurements.
_RATIO_WARNED = 3.0


class UnmixedBatchesWarning(UserWarning):
    """Consecutive batches hold different kinds of text."""


class MixingCheck:
    """A forward pre-hook for the model's token embedding."""

    def __init__(self, ranks: Ranks, micro_batches: int) -> None:
        self._ranks, self._micro_batches = ranks, micro_batches
        self._passes: list[Tensor] = []
        self._warned = False

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def __call__(self, embedding: nn.Module, args: Any) -> None:
        if self._warned or not embedding.training or not args:
            return
        self._passes.append(_moments(args[0].reshape(-1, args[0].shape[-1])))
        if len(self._passes) < _WINDOW_STEPS * self._micro_batches:
            return
        steps = torch.stack(self._passes).view(_WINDOW_STEPS, self._micro_batches, -1).sum(1)
        self._passes.clear()
        ratio = _variance_ratio(self._ranks.sum(steps, steps.device).cpu().double())
        if ratio > _RATIO_WARNED:
            self._warned = True
            message = (
                f"consecutive batches differ {ratio:.0f} times as much as random samples of sequences would. "
                "Levelling a batch that holds one kind of text costs accuracy: shuffle sequences across "
                "sources, or give steer() the micro_batches of a whole step"
            )
            warnings.warn(message, UnmixedBatchesWarning, stacklevel=1)


def _moments(tokens_BS: Tensor) -> Tensor:
    """The number of sequences, the sum of their squared token frequencies, and the sum of the frequencies."""
    weights_BS = torch.full_like(tokens_BS, 1 / tokens_BS.shape[1], dtype=torch.float32)
    frequencies = weights_BS.new_zeros(len(tokens_BS), _BUCKETS)
    frequencies.scatter_add_(1, tokens_BS.long() % _BUCKETS, weights_BS)
    count = frequencies.new_full((1,), len(tokens_BS))
    return torch.cat([count, frequencies.square().sum()[None], frequencies.sum(0)])


def _variance_ratio(steps: Tensor) -> float:
    """How far consecutive batches lie apart, over how far they should. NaN with one sequence a batch."""
    count, squares, means = steps[:, 0], steps[:, 1], steps[:, 2:] / steps[:, :1]
    if count.min() < 2:
        return float("nan")
    variance_of_mean = (squares / count - means.square().sum(1)).clamp(min=1e-9) / (count - 1)
    return float((means.diff(dim=0).square().sum(1) / (variance_of_mean[1:] + variance_of_mean[:-1])).median())
