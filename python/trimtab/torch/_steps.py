"""One step of one layer's controller, run by the runtime's own code on the host.

`_kernels.DeviceStep` has the same methods, and keeps everything on the device.

Shapes: B sequences, S positions, E experts, K choices.
"""

from __future__ import annotations

import dataclasses
from typing import NamedTuple, Protocol

import torch
from torch import Tensor

from .. import _native
from ._ranks import Ranks
from ._rounds import Rounds

# `Saved.controller` begins with the kernels' state, two float32, and then the length of the host's, one int32.
KERNELS_STATE, HOST_LENGTH, HEADER_BYTES = slice(0, 8), slice(8, 12), 12


@dataclasses.dataclass(frozen=True)
class Settings:
    """What stays the same from step to step.

    Attributes:
        balance: A job file's `[balance]`.
        groups: The groups of experts, and how many of them a token may use, if that is not all.
        ranks: Those that share the bias.
        balance_ranks: Those of them that share this rank's rounds.
    """

    balance: str
    experts: int
    top_k: int
    groups: tuple[int, int] | None
    seed: int
    layer: int
    micro_batches: int
    rounds_per_pass: int
    ranks: Ranks
    balance_ranks: Ranks

    def controller(self) -> _native.Controller:
        """Raises `ValueError` if the settings cannot be used."""
        return _native.Controller(self.balance, self.experts, self.top_k, self.groups, self.seed, self.layer)


@dataclasses.dataclass(frozen=True)
class Saved:
    """A router's buffers, which a step updates in place. Zeros are a router that has not trained."""

    bias_E: Tensor
    steps: Tensor
    controller: Tensor


class Counts(NamedTuple):
    """A balance group's assignments in a step: before rerouting, after it, and how many were rerouted."""

    demand_E: Tensor
    load_E: Tensor
    rerouted: Tensor


class Step(Protocol):
    """Made from `Settings` and `Saved`."""

    def route(self, scores_BSE: Tensor, real_BS: Tensor | None, rounds: Rounds) -> Tensor:
        """Chooses experts for this rank's part of a forward pass, and corrects the bias after each round."""

    def finish(self) -> Counts:
        """Updates what is saved."""


class HostStep:
    """Runs any controller. On an accelerator it costs a copy of the scores, and a wait for it."""

    def __init__(self, settings: Settings, saved: Saved) -> None:
        self._settings, self._saved = settings, saved
        self._passes = self._tokens = 0
        self._controller = settings.controller()
        state = saved.controller.cpu()
        length = int(state[HOST_LENGTH].view(torch.int32))
        own = state[HEADER_BYTES:][:length].numpy().tobytes()
        self._controller.begin_step(int(saved.steps) + 1, own, saved.bias_E.tolist())

    def route(self, scores_BSE: Tensor, real_BS: Tensor | None, rounds: Rounds) -> Tensor:
        settings, device = self._settings, scores_BSE.device
        scores_BSE, (sequences, positions, _) = scores_BSE.cpu(), scores_BSE.shape
        real_BS = torch.ones(sequences, positions, dtype=torch.bool) if real_BS is None else real_BS.cpu()
        chosen_BSK = torch.empty(sequences, positions, settings.top_k, dtype=torch.int64, device="cpu")
        chosen_BSK[~real_BS] = torch.from_numpy(self._controller.top_k(scores_BSE[~real_BS].numpy()))

        before, _, totals = rounds.tokens_3R.tolist()
        self._controller.expect_tokens(self._tokens + sum(totals) * (settings.micro_batches - self._passes))
        for run, first, total in zip(rounds.runs, before, totals):
            real = real_BS[:, run]
            chosen_BSK[:, run][real] = self._route_round(scores_BSE[:, run][real], self._tokens + first)
            self._tokens += total
        self._passes += 1
        return chosen_BSK.to(device)

    def _route_round(self, scores_TE: Tensor, first_token: int) -> Tensor:
        ranks, scores = self._settings.balance_ranks, scores_TE.numpy()
        rank, size = ranks.rank_and_size()
        chosen, statistics = self._controller.choose(scores, first_token, rank, size)
        ranks.sum(torch.from_numpy(statistics), self._saved.bias_E.device)
        return torch.from_numpy(self._controller.end_round(scores, chosen, statistics, rank))

    def finish(self) -> Counts:
        settings, saved = self._settings, self._saved
        # An empty round shares the loads of the last one.
        self._route_round(torch.zeros(0, settings.experts, dtype=torch.float32, device="cpu"), self._tokens)
        reports = settings.balance_ranks.rank_and_size()[0] == 0
        totals = settings.ranks.sum(torch.from_numpy(self._controller.totals(reports)), saved.bias_E.device)
        counts = torch.from_numpy(self._controller.counts())
        own, bias_E = self._controller.finish_step(totals.numpy())
        state = torch.zeros_like(saved.controller, device="cpu")
        state[HOST_LENGTH].view(torch.int32).fill_(len(own))
        state[HEADER_BYTES:][: len(own)] = torch.from_numpy(own)
        saved.controller.copy_(state)
        saved.bias_E.copy_(torch.from_numpy(bias_E))
        saved.steps.add_(1)
        return Counts(counts[: settings.experts], counts[settings.experts : -1], counts[-1])
