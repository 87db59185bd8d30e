"""In some steps, fails a job whose real token chunks have a sequence that depends on the others.

A chunk is run again without experts, once as it is and once with other tokens in every second sequence. Both have the same
shape and seed, so the remaining sequences get the same random values, and usually the same bits.

Rounding must never stop a job. It can flip a model's own choice, such as a top-k, where shapes depend on the data. So a
difference counts only if many tokens show it, without randomness too, and wherever the sequences begin.

Shapes: B sequences, S positions, T tokens, X any width.
"""

from __future__ import annotations

import contextlib
from typing import TYPE_CHECKING

import torch
from torch import Tensor

from .._model import IGNORED_TARGET
from .._seeds import seeded
from .reference import Halves
from .short_passes import ATTEMPTS, TOLERANCES, leaving_nothing, mixes_sequences, refuse_mixing, run_dense

if TYPE_CHECKING:
    from .worker import Suspended, Worker

_SHARE_OF_TOKENS_MIN = 0.25


def refuse_mixing_in_chunk(worker: Worker, ended: Suspended) -> None:
    step, unit, length = ended.beginning.step, ended.this.unit, ended.batch[0].shape[1]
    # A single sequence gets a copy of itself as its neighbour.
    real = [it.repeat(1 + (len(it) == 1), 1) for it in ended.batch]

    def difference(parity: int, shift: int, halves: Halves | None) -> str | None:
        is_kept_B, choices = torch.arange(len(real[0])) % 2 == parity, dict[int, Tensor]()

        def of_kept(*batch: Tensor) -> dict[str, Tensor]:
            values = run_dense(
                worker, step, ended.is_training, batch, choices, halves, is_forward_only=True, unit=unit
            )[0]
            rows = {name: it.reshape(len(it), -1) for name, it in values.items()}
            return {name: it.view(len(is_kept_B), -1, it.shape[1])[is_kept_B] for name, it in rows.items()}

        inputs_BS, targets_BS = (it.roll(shift, 1) for it in real)
        with seeded(unit, shift):
            others_BS = inputs_BS.flatten()[torch.randint(inputs_BS.numel(), (len(inputs_BS), length + 1))]
        wanted = of_kept(inputs_BS, targets_BS)
        found = of_kept(
            inputs_BS.where(is_kept_B[:, None], others_BS[:, :-1]),
            targets_BS.where(is_kept_B[:, None] | (targets_BS == IGNORED_TARGET), others_BS[:, 1:]),
        )
        for name, it_BSX in wanted.items():
            differs_BS = (found[name] - it_BSX).norm(dim=2) > TOLERANCES["forward"][0] * it_BSX.norm(dim=2)
            if differs_BS.float().mean(1).max() >= _SHARE_OF_TOKENS_MIN:
                return name
        return None

    for parity in range(min(2, len(ended.batch[0]))):
        name, halves = None, Halves(are_widened=True)
        # A model need not accept such tokens, or run without gradients.
        with contextlib.suppress(Exception), leaving_nothing(worker):
            if difference(parity, 0, None) and all(
                difference(parity, it, halves) for it in range(1, ATTEMPTS)
            ):
                name = difference(parity, 0, halves)
        if name:
            # It names another cause if the model is not reproducible.
            refuse_mixing(worker, step, ended.is_training, ended.batch[0])
            raise mixes_sequences(step, ended.is_training, f"{name} changes with the other sequences' tokens")
