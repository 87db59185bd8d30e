"""The steering router by itself: scores go in, and experts' indices come out.

- Ranks share only integer sums, so all of them hold the same bias, to the bit.
- A token's route never depends on the scores of later tokens of its own sequence.
- Padding, evaluation and recomputed passes are not counted, and leave the bias alone.
- All that lasts from step to step is in buffers of fixed shape, which are updated in place.
- On a CUDA device the default controller runs in `_kernels`, and the host never waits for the device.

Shapes: B sequences, S positions, T = B * S tokens, E experts, K choices.
"""

from __future__ import annotations

import dataclasses
import importlib.util
import math
import tomllib
from collections.abc import Callable, Mapping
from typing import Any, Literal, Self

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import _disable_current_modes

from .. import _job_file, _native
from ._groups import within_groups
from ._ranks import Group, Ranks
from ._replay import RecentRoutes, is_recomputing
from ._rounds import cut_into_rounds
from ._steps import HEADER_BYTES, Counts, HostStep, Saved, Settings, Step

_KERNEL_DEVICE_TYPES = {"cuda"} if importlib.util.find_spec("triton") else set()
_SLICES = 16
# A pass's sequences are new to the bias, which needs this many rounds to fit them.
_ROUNDS_PER_PASS_MIN = 8


class Router(nn.Module):
    """Chooses each token's experts by score plus a bias, and corrects the bias so that the load is even.

    In training it routes a batch in several rounds, and corrects the bias after each. An assignment whose expert
    has reached its capacity all the same goes to the token's best expert with room. The bias only selects:
    compute the gates from the raw scores, and add no balance term to the loss. Save it between steps.

    Args:
        experts: How many the layer has.
        top_k: How many each token chooses.
        groups: With `top_groups`, DeepSeek-V3's group-limited routing.
        bias: Whether it keeps the bias. If the model has a place for one, say False and pass that to each call.
        group: The ranks that share the bias; by default all, if torch.distributed is initialised.
            They must all run the same forward passes in training mode. A list of process groups stands for
            the mesh whose axes they are.
        balance_group: Those of them whose tokens are evened together; by default all of `group`, and with
            "rank" each by itself. They must not hold different parts of one sequence.
        micro_batches: Forward passes in a step, under gradient accumulation. Load is evened over
            all of them together.
        slices: Routing rounds in a step. Each costs one small all-reduce in the balance group.
        seed: With `layer`, keys the noise that shares out equal scores. The same on all ranks.
        balance: Keys of a job file's `[balance]`, such as `{"capacity_factor": 1.05}`. The router drops nothing
            itself, so with `{"overflow": "drop"}` it leaves what overflows to the caller.
    """

    bias: Tensor | None
    step_count: Tensor
    controller: Tensor
    # For a router that an earlier release has pickled.
    _is_on_logits = False

    def __init__(
        self,
        experts: int,
        top_k: int,
        *,
        # Groups limit each token to a few sets of experts, as DeepSeek-V3 does. No gain was measured. They
        # are off because they make steering harder. Set them for a model that routes so. See
        # journal/decisions/balance/group-limited-routing.md.
        groups: int = 1,
        top_groups: int = 1,
        bias: bool = True,
        group: Group = None,
        # With "rank", a step needs one all-reduce in place of one a round, and a rank's overflow at a factor
        # of 1.25 fell from 2.76% to 0.03% (docs/guide/other-trainers.md). It is off because the whole batch is then
        # less even: 0.01% in place of 0.00%. Choose it if your trainer drops tokens on each rank. See
        # journal/decisions/balance/router-for-other-trainers.md.
        balance_group: Group | Literal["rank"] = None,
        micro_batches: int = 1,
        slices: int | None = None,
        seed: int = 0,
        layer: int = 0,
        balance: Mapping[str, Any] | None = None,
    ) -> None:
        super().__init__()
        if micro_batches < 1 or (slices is not None and slices < 1):
            raise ValueError("micro_batches and slices must be at least 1")
        keys = "\n".join(_job_file.settings(balance or {}))
        parsed = tomllib.loads(keys)
        if parsed.get("controller") == "aux":
            raise ValueError("`aux` is a term in the loss, which the router does not touch; choose another")
        rounds = (
            -(-slices // micro_batches) if slices else max(_SLICES // micro_batches, _ROUNDS_PER_PASS_MIN)
        )
        self.top_k = top_k
        self._settings = Settings(
            balance=keys,
            experts=experts,
            top_k=top_k,
            groups=(groups, top_groups) if top_groups < groups else None,
            seed=seed,
            layer=layer,
            micro_batches=micro_batches,
            rounds_per_pass=rounds if parsed.get("controller", "steer") == "steer" else 1,
            ranks=Ranks(()),
            balance_ranks=Ranks(()),
        )
        self.set_groups(group, balance_group)
        is_steered = parsed.get("controller", "steer") == "steer"
        self._is_on_logits = is_steered and parsed.get("steer", {}).get("logits", False)
        self._kernel_keys = _keys_of_kernels(parsed)
        state_bytes = HEADER_BYTES + self._settings.controller().state_bytes_max()
        self.register_buffer("bias", torch.empty(experts, dtype=torch.float32) if bias else None)
        self.register_buffer("step_count", torch.empty((), dtype=torch.int64))
        self.register_buffer("controller", torch.empty(state_bytes, dtype=torch.uint8))
        # What it loads when it leaves the meta device, where it can hold no values.
        self._state_to_come: dict[str, Tensor] = {}
        self.reset_parameters()

    def reset_parameters(self) -> None:
        """Forgets all training."""
        for buffer in self.buffers():
            buffer.zero_()
        nothing_E = torch.zeros(self._settings.experts, dtype=torch.int64, device="cpu")
        self._counts = Counts(nothing_E, nothing_E, nothing_E.sum())
        self._step: Step | None = None
        self._passes_in_step = 0
        self._recent = RecentRoutes()

    def set_groups(
        self,
        group: Group,
        balance_group: Group | Literal["rank"] = None,
    ) -> None:
        """Sets the arguments of these names, for trainers that make their process groups after the model."""
        if isinstance(balance_group, str) and balance_group != "rank":
            raise ValueError(f'balance_group must be a process group or "rank", and not "{balance_group}"')
        together = () if isinstance(balance_group, str) else group if balance_group is None else balance_group
        self._settings = dataclasses.replace(
            self._settings, ranks=Ranks.of(group), balance_ranks=Ranks.of(together)
        )

    @property
    def steps(self) -> int:
        """Steps finished so far."""
        return int(self.step_count)

    @property
    def demand(self) -> Tensor:
        """Assignments that each expert drew in the last step, over the balance group, before rerouting."""
        return self._counts.demand_E

    @property
    def load(self) -> Tensor:
        """Those that each was given, after rerouting."""
        return self._counts.load_E

    @property
    def rerouted(self) -> int:
        """How many of them were rerouted."""
        return int(self._counts.rerouted)

    @property
    def is_in_step(self) -> bool:
        """Whether it has had some of a step's `micro_batches`, and not all. Its state is then not complete."""
        return self._step is not None

    def finish_step(self) -> None:
        """Ends a step that has fewer than `micro_batches` passes, as an epoch's last may. All ranks must call it."""
        if self._step is not None:
            self._counts, self._step = self._step.finish(), None

    def over_capacity(self, factor: float = 1.25) -> int:
        """How many of the last step's assignments were beyond a capacity factor, before rerouting."""
        return int((self.demand - (factor * self.demand.double().mean()).ceil()).clamp(min=0).sum())

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def forward(
        self,
        scores: Tensor,
        mask: Tensor | None = None,
        *,
        positions: Tensor | None = None,
        bias: Tensor | None = None,
    ) -> Tensor:
        """Returns each token's experts, as `[sequences, positions, top_k]`.

        Args:
            scores: `[sequences, positions, experts]`, best between 0 and 1. `[positions, experts]` is one sequence.
            mask: True or 1 for real tokens, and False or 0 for padding, in the shape of the tokens.
            positions: Each token's position in its document, if sequences hold several that do not attend
                to each other. Every round is then a sample of all documents.
            bias: The model's own bias, if the router keeps none. It is updated in place, so under FSDP
                it must be a buffer.
        """
        bias_E = self.bias if bias is None else bias
        if bias_E is None or (bias is not None and self.bias is not None):
            raise ValueError("give a bias to each call if and only if the Router was made with bias=False")
        if scores.ndim not in (2, 3) or scores.shape[-1] != self._settings.experts:
            raise ValueError(f"scores are {list(scores.shape)}, not [sequences, positions, {bias_E.numel()}]")
        for name, given in (("the mask is", mask), ("positions are", positions)):
            if given is not None and given.shape != scores.shape[:-1]:
                raise ValueError(f"{name} {list(given.shape)}, but the tokens are {list(scores.shape[:-1])}")
        # Selective checkpointing replays operations by their order, and those here are not repeated.
        with _disable_current_modes():
            scores_BSE = (scores if scores.ndim == 3 else scores[None]).detach().float().contiguous()
            real_BS = None if mask is None else mask.reshape(scores_BSE.shape[:2]).to(scores.device) != 0
            chosen = self._choose(scores_BSE, real_BS, positions, bias_E.detach().view(-1))
            return chosen.view(*scores.shape[:-1], self.top_k)

    def _choose(
        self, scores_BSE: Tensor, real_BS: Tensor | None, positions: Tensor | None, bias_E: Tensor
    ) -> Tensor:
        if not self.training:
            if self._is_on_logits:
                scores_BSE = (
                    scores_BSE.clamp(min=torch.finfo(torch.float32).tiny).log() / _native.LOGITS_PER_BIAS
                )
            return (
                (within_groups(scores_BSE, bias_E, self._settings.groups) + bias_E).topk(self.top_k).indices
            )
        if is_recomputing():
            return self._recent.find(scores_BSE.flatten(0, 1))
        scores_TE = scores_BSE.flatten(0, 1)
        if positions is None:
            chosen_TK = self._route(scores_BSE, real_BS, bias_E).flatten(0, 1)
        else:
            # As one sequence in the order of positions, a run of tokens is a run of every document.
            order_T = positions.flatten().argsort(stable=True)
            real_1T = None if real_BS is None else real_BS.flatten()[order_T][None]
            ordered_TK = self._route(scores_TE[order_T][None], real_1T, bias_E)[0]
            chosen_TK = torch.empty_like(ordered_TK).index_copy_(0, order_T, ordered_TK)
        self._recent.add(scores_TE, chosen_TK)
        return chosen_TK

    def _route(self, scores_BSE: Tensor, real_BS: Tensor | None, bias_E: Tensor) -> Tensor:
        settings = self._settings
        step = self._step = self._step or self._begin_step(bias_E)
        rounds = cut_into_rounds(scores_BSE, real_BS, settings.rounds_per_pass, settings.balance_ranks)
        chosen_BSK = step.route(scores_BSE, real_BS, rounds)
        self._passes_in_step += 1
        if self._passes_in_step == settings.micro_batches:
            self.finish_step()
        return chosen_BSK

    def _begin_step(self, bias_E: Tensor) -> Step:
        self._passes_in_step = 0
        settings = dataclasses.replace(self._settings, top_k=self.top_k)
        saved = Saved(bias_E, self.step_count, self.controller)
        on_device = bias_E.device.type in _KERNEL_DEVICE_TYPES and self.top_k < len(bias_E)
        if on_device and self._kernel_keys is not None:
            from ._kernels import DeviceStep

            return DeviceStep(settings, saved, *self._kernel_keys)
        return HostStep(settings, saved)

    def _apply(self, fn: Callable[[Tensor], Tensor], recurse: bool = True) -> Self:
        # `model.bfloat16()` would round away the differences between biases that choose experts.
        exact, was_meta = self.bias, self.step_count.is_meta
        super()._apply(fn, recurse)  # type: ignore[no-untyped-call]
        if exact is not None and self.bias is not None and self.bias.dtype != exact.dtype:
            self.bias = exact.to(self.bias.device)
        # `to_empty` leaves any values in the buffers, and the code that initialises a model does not know of them.
        if was_meta and not self.step_count.is_meta:
            self.reset_parameters()
            state, self._state_to_come = self._state_to_come, {}
            self.load_state_dict(state)
        return self

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *rest: Any) -> None:
        # A stock checkpoint has at most the bias, and an older one has the rest in another form. The bias is
        # enough to go on from.
        state_dict.pop(f"{prefix}_extra_state", None)
        for name, buffer in self.named_buffers():
            if prefix + name not in state_dict:
                state_dict[prefix + name] = buffer.clone()
        self._step = None
        super()._load_from_state_dict(state_dict, prefix, *rest)


def _keys_of_kernels(balance: Mapping[str, Any]) -> tuple[float, float, tuple[bool, bool]] | None:
    """The dither, the capacity factor and the rules for groups, or None if the kernels do not have the controller."""
    steer_keys = balance.get("steer", {})
    is_default = balance.get("controller", "steer") == "steer" and balance.get("count_lag", 0) == 0
    is_default &= all(key == "dither" or value == "margins" for key, value in steer_keys.items())
    factor = math.inf if balance.get("overflow") == "drop" else balance.get("capacity_factor", 1.25)
    rules = balance.get("leaves_full_groups", True), balance.get("moves_whole_tokens", True)
    return (float(steer_keys.get("dither", 1)), float(factor), rules) if is_default else None
