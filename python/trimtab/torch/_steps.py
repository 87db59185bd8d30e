"""One step of one layer's controller, run by the runtime's own code on the host.

`_kernels.DeviceStep` has the same methods, and keeps everything on the device.

Shapes: B sequences, S positions, E experts, K choices.
"""

from __future__ import annotations

import dataclasses
from typing import Protocol

import torch
from torch import Tensor

from .. import _native
from ._ranks import Ranks


@dataclasses.dataclass(frozen=True)
class StepSettings:
    balance: str
    top_k: int
    seed: int
    layer: int
    step: int
    tokens: int
    rounds: int


class Step(Protocol):
    """Made from `StepSettings`, the saved state as bytes in a tensor, the bias, and the ranks."""

    device: torch.device
    """Where scores must be."""

    def bias(self) -> Tensor:
        """The bias that routes the current round."""

    def route(self, scores_BSE: Tensor, chosen_BSK: Tensor, first_token: int) -> None:
        """Fills `chosen_BSK` for this rank's part of a round, and corrects the bias by all ranks' counts."""

    def finish(self) -> tuple[Tensor, Tensor, Tensor]:
        """The state and the bias to save, and each expert's demand."""


class HostStep:
    """Runs any controller. On an accelerator it costs a copy of the scores, and a wait for it."""

    device = torch.device("cpu")

    def __init__(self, settings: StepSettings, state: Tensor, bias_E: Tensor, ranks: Ranks) -> None:
        self._ranks, self._model_device = ranks, bias_E.device
        self._step = _native.Step(
            balance=settings.balance,
            # Four bytes are the state of a DeviceStep. The bias alone is enough to go on from.
            state=bytes(state.tolist()) if len(state) > 4 else b"",
            bias=bias_E.tolist(),
            top_k=settings.top_k,
            seed=settings.seed,
            layer=settings.layer,
            step=settings.step,
            tokens=settings.tokens,
        )

    def bias(self) -> Tensor:
        return torch.from_numpy(self._step.bias())

    def route(self, scores_BSE: Tensor, chosen_BSK: Tensor, first_token: int) -> None:
        chosen, statistics = self._step.choose(scores_BSE.flatten(0, 1).contiguous().numpy(), first_token)
        chosen_BSK.copy_(torch.from_numpy(chosen).view(chosen_BSK.shape))
        self._ranks.sum(torch.from_numpy(statistics), self._model_device)
        self._step.correct_bias(statistics)

    def finish(self) -> tuple[Tensor, Tensor, Tensor]:
        totals = torch.from_numpy(self._step.totals(reports=self._ranks.rank_and_size()[0] == 0))
        state, bias = self._step.finish(self._ranks.sum(totals, self._model_device).numpy())
        return torch.tensor(list(state), dtype=torch.uint8), torch.tensor(bias), totals[: len(bias)]
