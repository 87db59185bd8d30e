"""The steering router, for models that train in PyTorch on any device.

`steer(model)` hooks every router of a transformers Glm4Moe or DeepSeek-V3 model. In training, a
hook routes the batch in slices, and the runtime's own controller corrects the bias after each.

- Ranks share only integer sums, so all of them hold the same bias, to the bit.
- A token's route depends on earlier slices alone, never on later tokens of its own sequence.
- The bias lives in the model's `e_score_correction_bias`. In eval mode the hook does nothing.
- A forward pass that activation checkpointing repeats gets its first routes, and counts nothing.

Shapes: B sequences, S positions, T = B * S tokens, E experts, K choices.
"""

from __future__ import annotations

import collections
import dataclasses
import itertools
from collections.abc import Mapping
from typing import Any, cast

import numpy as np
import torch
import torch.distributed as dist
from numpy.typing import NDArray
from torch import Tensor, nn

from . import _native
from ._job_file import settings

__all__ = ["Steering", "steer"]

_ROUTER_CLASSES = {"Glm4MoeTopkRouter", "DeepseekV3TopkRouter"}
_STEP_BYTES = 8
# Scores lie in 0..1 and biases in -1..1, so an expert whose score is this much lower is never chosen.
_EXCLUDED = 4.0
# Forward passes whose backward pass may still be to come, as in a pipeline schedule.
_PASSES_IN_FLIGHT_MAX = 32


def steer(
    model: nn.Module,
    *,
    group: dist.ProcessGroup | None = None,
    micro_batches: int = 1,
    slices: int = 8,
    seed: int = 0,
    balance: Mapping[str, Any] | None = None,
) -> list[Steering]:
    """Puts the steering router into `model`, and returns one `Steering` for each of its routers.

    Args:
        model: Holds Glm4Moe or DeepSeek-V3 routers. Call this before wrapping it in DDP or FSDP.
        group: The ranks that share a batch; by default all, if torch.distributed is initialised.
            They must all run the same forward passes in training mode.
        micro_batches: Forward passes in a step, under gradient accumulation. Load is evened over
            all of them together.
        slices: Corrections of the bias in a step. Each costs one small all-reduce a layer.
        seed: Keys the noise that shares out equal scores. The same on all ranks.
        balance: Controller keys of a job file's `[balance]`, such as `{"controller": "sign"}`.
    """
    routers = [m for m in model.modules() if _ROUTER_CLASSES & {c.__name__ for c in type(m).__mro__}]
    if not routers:
        raise ValueError("the model has no Glm4Moe or DeepSeek-V3 router to steer")
    if any(hasattr(router, "steering") for router in routers):
        raise ValueError("the model is steered already; call steer() once")
    if micro_batches < 1 or slices < 1:
        raise ValueError("micro_batches and slices must be at least 1")
    if (balance or {}).get("controller") == "aux":
        raise ValueError(
            "`aux` is a term in the loss, which steer() does not touch; choose another controller"
        )
    config = _Config("\n".join(settings(balance or {})), micro_batches, -(-slices // micro_batches), seed)
    # A mistake in the settings should show here, and not in the first forward pass.
    _native.Step(
        balance=config.balance, state=b"", bias=[0, 0], top_k=1, seed=seed, layer=0, step=1, tokens=1
    )
    steerings = [Steering(config, layer, _Ranks(group)) for layer in range(len(routers))]
    for router, steering in zip(routers, steerings, strict=True):
        router.add_module("steering", steering.train(router.training))
        router.register_forward_hook(_reroute, with_kwargs=True, prepend=True)
    return steerings


@dataclasses.dataclass(frozen=True)
class _Config:
    balance: str
    micro_batches: int
    slices_per_pass: int
    seed: int


@dataclasses.dataclass(frozen=True)
class _Ranks:
    group: dist.ProcessGroup | None

    def __deepcopy__(self, memo: object) -> _Ranks:
        return self

    def rank_and_size(self) -> tuple[int, int]:
        if not (dist.is_available() and dist.is_initialized()):
            return 0, 1
        return dist.get_rank(self.group), dist.get_world_size(self.group)

    def sum(self, words: NDArray[np.int64], device: torch.device) -> NDArray[np.int64]:
        if self.rank_and_size()[1] == 1 or words.size == 0:
            return words
        on_host = "gloo" in dist.get_backend(self.group)
        total = torch.from_numpy(words).to("cpu" if on_host else device)
        dist.all_reduce(total, group=self.group)
        return total.cpu().numpy()


@dataclasses.dataclass(frozen=True)
class _Pass:
    """A forward pass's routes, and enough of its scores to know it again."""

    weight_version: int
    score_sums_E: Tensor
    chosen_TK: Tensor


class Steering(nn.Module):
    """One router's controller. Its state is in the model's `state_dict`.

    Attributes:
        steps: Steps finished so far.
        demand: Assignments that each expert got in the last of them, over all ranks.
    """

    def __init__(self, config: _Config, layer: int, ranks: _Ranks) -> None:
        super().__init__()
        self.steps = 0
        self.demand = torch.zeros(0, dtype=torch.int64)
        self._config, self._layer, self._ranks = config, layer, ranks
        self._state = b""
        self._step: _native.Step | None = None
        self._passes_in_step = 0
        self._tokens_in_step = 0
        self._recent: collections.deque[_Pass] = collections.deque(maxlen=_PASSES_IN_FLIGHT_MAX)

    def over_capacity(self, factor: float = 1.25) -> int:
        """How many of the last step's assignments a capacity factor would have dropped."""
        return int((self.demand - (factor * self.demand.double().mean()).ceil()).clamp(min=0).sum())

    def get_extra_state(self) -> Tensor:
        # A tensor, because safetensors saves nothing else.
        return torch.tensor(list(self.steps.to_bytes(_STEP_BYTES, "little") + self._state), dtype=torch.uint8)

    def set_extra_state(self, state: Tensor) -> None:
        saved = bytes(state.to(torch.uint8).tolist())
        self.steps, self._state = int.from_bytes(saved[:_STEP_BYTES], "little"), saved[_STEP_BYTES:]
        self._step = None

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *rest: Any) -> None:
        # A stock checkpoint has only the bias, which is enough to go on from.
        state_dict.setdefault(f"{prefix}_extra_state", torch.zeros(_STEP_BYTES, dtype=torch.uint8))
        super()._load_from_state_dict(state_dict, prefix, *rest)

    def _choose(self, router: Any, scores_BSE: Tensor) -> Tensor:
        device, scores_BSE = scores_BSE.device, scores_BSE.detach().float().cpu()
        score_sums_E = scores_BSE.sum((0, 1))
        # Negative outside a backward pass. torch's own module tracker asks the same way.
        if torch._C._current_graph_task_id() >= 0:
            return self._routes_of_earlier_pass(score_sums_E).to(device, torch.int64)
        chosen_TK = self._route(router, scores_BSE, device)
        while self._recent and self._recent[0].weight_version != router.weight._version:
            self._recent.popleft()
        self._recent.append(_Pass(router.weight._version, score_sums_E, chosen_TK.int()))
        return chosen_TK.to(device)

    def _routes_of_earlier_pass(self, score_sums_E: Tensor) -> Tensor:
        # The nearest, as some kernels do not repeat to the bit; and of equals, the newest.
        distances = [float((earlier.score_sums_E - score_sums_E).norm()) for earlier in self._recent]
        if not distances or min(distances) > 1e-3 * float(score_sums_E.norm()):
            raise RuntimeError(f"at most {_PASSES_IN_FLIGHT_MAX} checkpointed passes may wait for backward()")
        return self._recent[min(reversed(range(len(distances))), key=distances.__getitem__)].chosen_TK

    def _route(self, router: Any, scores_BSE: Tensor, device: torch.device) -> Tensor:
        sequences, positions, _ = scores_BSE.shape
        rank, size = self._ranks.rank_and_size()
        sizes = np.zeros((size, 2), np.int64)
        sizes[rank] = sequences, sequences * positions
        sizes = self._ranks.sum(sizes, device)
        (first_sequence, first_token), (all_sequences, all_tokens) = sizes[:rank].sum(0), sizes.sum(0)
        step = self._step or self._begin_step(router, int(all_tokens))
        first_token += self._tokens_in_step
        chosen_BSK = torch.empty(sequences, positions, router.top_k, dtype=torch.int64)
        for part in _slices(self._config.slices_per_pass, first_sequence, all_sequences, positions):
            scores_TE = _within_groups(router, scores_BSE[part].flatten(0, 1), torch.from_numpy(step.bias()))
            chosen, statistics = step.choose(scores_TE.contiguous().numpy(), int(first_token))
            chosen_BSK[part] = torch.from_numpy(chosen).view_as(chosen_BSK[part])
            step.nudge(self._ranks.sum(statistics, device))
            first_token += len(chosen)
        self._passes_in_step += 1
        self._tokens_in_step += int(all_tokens)
        if self._passes_in_step == self._config.micro_batches:
            self._finish_step(router, step, self._ranks.sum(step.totals(reports=rank == 0), device))
        return chosen_BSK.flatten(0, 1)

    def _begin_step(self, router: Any, tokens_per_pass: int) -> _native.Step:
        self._passes_in_step = self._tokens_in_step = 0
        self._step = _native.Step(
            balance=self._config.balance,
            state=self._state,
            bias=router.e_score_correction_bias.tolist(),
            top_k=router.top_k,
            seed=self._config.seed,
            layer=self._layer,
            step=self.steps + 1,
            tokens=tokens_per_pass * self._config.micro_batches,
        )
        return self._step

    def _finish_step(self, router: Any, step: _native.Step, totals: NDArray[np.int64]) -> None:
        self._state, bias = step.finish(totals)
        router.e_score_correction_bias.copy_(torch.tensor(bias))
        self.demand = torch.from_numpy(totals[: len(bias)])
        self.steps += 1
        self._step = None


def _slices(count: int, first_sequence: int, all_sequences: int, positions: int) -> list[tuple[slice, slice]]:
    """This rank's part of each slice, as an index into `[B, S]`.

    Sequences are dealt out in turn, as in the runtime. With too few for that, slices are runs of
    positions, earliest first, which is just as causal.
    """
    if all_sequences >= count:
        return [(slice((index - first_sequence) % count, None, count), slice(None)) for index in range(count)]
    edges = [positions * index // count for index in range(count + 1)]
    return [(slice(None), slice(start, end)) for start, end in itertools.pairwise(edges)]


def _within_groups(router: Any, scores_TE: Tensor, bias_E: Tensor) -> Tensor:
    """DeepSeek's limit: a token may use only the groups of experts whose best two score highest."""
    if router.topk_group >= router.num_group:
        return scores_TE
    group_size = len(bias_E) // router.num_group
    merit_TG = (scores_TE + bias_E).view(-1, router.num_group, group_size).topk(2).values.sum(-1)
    penalty_TG = torch.full_like(merit_TG, _EXCLUDED).scatter(1, merit_TG.topk(router.topk_group).indices, 0)
    return scores_TE - penalty_TG.repeat_interleave(group_size, dim=1)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _reroute(router: Any, args: Any, kwargs: Any, output: Any) -> tuple[Tensor, Tensor, Tensor] | None:
    """Replaces the stock router's choices. Gates come from the raw scores, as they do there."""
    if not router.training:
        return None
    logits_TE = cast(Tensor, output[0])
    hidden_BSH = args[0] if args else kwargs["hidden_states"]
    scores_TE = logits_TE.sigmoid()
    chosen_TK = router.steering._choose(router, scores_TE.view(-1, hidden_BSH.shape[-2], scores_TE.shape[-1]))
    gates_TK = scores_TE.gather(1, chosen_TK)
    if router.norm_topk_prob:
        gates_TK = gates_TK / (gates_TK.sum(-1, keepdim=True) + 1e-20)
    return logits_TE, gates_TK * router.routed_scaling_factor, chosen_TK
