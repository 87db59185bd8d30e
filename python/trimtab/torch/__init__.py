"""The steering router, for models that train in PyTorch on any device.

`steer(model)` hooks every router of a transformers mixture-of-experts model. In training, a hook
routes the batch in several routing rounds, and the controller corrects the bias after each.

- Ranks share only integer sums, so all of them hold the same bias, to the bit.
- A token's route depends on earlier rounds alone, never on later tokens of its own sequence.
- The bias is the model's own `e_score_correction_bias` if it has one, and otherwise `Steering.bias`.
- A forward pass that activation checkpointing repeats gets its first routes, and counts nothing.
- On a CUDA device the default controller runs in `_kernels`, and scores never leave the device.

Shapes: B sequences, S positions, T = B * S tokens, E experts, K choices.
"""

from __future__ import annotations

import collections
import dataclasses
import importlib.util
import operator
import tomllib
from collections.abc import Mapping
from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn

from .._job_file import settings
from ._experts import Experts, UnsupportedModel
from ._export import from_pretrained
from ._mixing import MixingCheck, UnmixedBatchesWarning
from ._ranks import Ranks
from ._routers import FAMILIES, Family, family_of, limits_groups, within_groups
from ._steps import HostStep, Step, StepSettings

__all__ = ["Experts", "Steering", "UnmixedBatchesWarning", "UnsupportedModel", "from_pretrained", "steer"]

_STEP_BYTES = 8
# Forward passes whose backward pass may still be to come, as in a pipeline schedule.
_PASSES_IN_FLIGHT_MAX = 32
_KERNEL_DEVICE_TYPES = {"cuda"} if importlib.util.find_spec("triton") else set()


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
        model: Holds routers of Qwen3-MoE, OLMoE, Mixtral, GraniteMoe, ERNIE 4.5, Glm4Moe or DeepSeek-V3.
            Call this before wrapping it in DDP or FSDP.
        group: The ranks that share a batch; by default all, if torch.distributed is initialised.
            They must all run the same forward passes in training mode.
        micro_batches: Forward passes in a step, under gradient accumulation. Load is evened over
            all of them together.
        slices: Routing rounds in a step. Each costs one small all-reduce a layer.
        seed: Keys the noise that shares out equal scores. The same on all ranks.
        balance: Controller keys of a job file's `[balance]`, such as `{"controller": "sign"}`.
    """
    children = ((block, child) for block in model.modules() for child in block.children())
    found = [(block, router, family) for block, router in children if (family := family_of(router))]
    if not found:
        raise ValueError(f"the model has no router to steer; these classes can be: {', '.join(FAMILIES)}")
    if any(hasattr(router, "steering") for _, router, _ in found):
        raise ValueError("the model is steered already; call steer() once")
    if micro_batches < 1 or slices < 1:
        raise ValueError("micro_batches and slices must be at least 1")
    if (balance or {}).get("controller") == "aux":
        raise ValueError(
            "`aux` is a term in the loss, which steer() does not touch; choose another controller"
        )
    keys, ranks = "\n".join(settings(balance or {})), Ranks(group)
    # A mistake in the settings should show here, and not in the first forward pass.
    HostStep(StepSettings(keys, 1, seed, 0, 1, 1, 1), torch.zeros(0), torch.zeros(2), ranks)
    config = _Config(keys, _dither_of_kernels(keys), micro_batches, -(-slices // micro_batches), seed)
    steerings = []
    for layer, (block, router, family) in enumerate(found):
        steerings.append(Steering(config, layer, ranks, family, router).train(router.training))
        router.add_module("steering", steerings[-1])
        block.register_forward_pre_hook(_note_positions, with_kwargs=True)
        router.register_forward_hook(_reroute, prepend=True)
    if embedding := next((m for m in model.modules() if isinstance(m, nn.Embedding)), None):
        embedding.register_forward_pre_hook(MixingCheck(ranks, micro_batches))
    return steerings


@dataclasses.dataclass(frozen=True)
class _Config:
    balance: str
    kernel_dither: float | None
    micro_batches: int
    rounds_per_pass: int
    seed: int


def _dither_of_kernels(balance: str) -> float | None:
    """`steer.dither`, or None if the settings ask for a controller that the kernels do not implement."""
    keys = tomllib.loads(balance)
    steer_keys = keys.get("steer", {})
    is_default = keys.get("controller", "steer") == "steer" and keys.get("count_lag", 0) == 0
    is_default &= all(key == "dither" or value == "margins" for key, value in steer_keys.items())
    return float(steer_keys.get("dither", 1)) if is_default else None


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
        bias: The selection bias, if the stock router has none of its own.
    """

    def __init__(self, config: _Config, layer: int, ranks: Ranks, family: Family, router: Any) -> None:
        super().__init__()
        self.steps = 0
        self.demand = torch.zeros(0, dtype=torch.int64)
        if family.bias is None:
            self.register_buffer("bias", router.weight.new_zeros(router.num_experts, dtype=torch.float32))
        self._config, self._layer, self._ranks, self._family = config, layer, ranks, family
        self._state = torch.zeros(0, dtype=torch.uint8)
        self._step: Step | None = None
        self._positions = 1
        self._passes_in_step = 0
        self._tokens_in_step = 0
        self._recent: collections.deque[_Pass] = collections.deque(maxlen=_PASSES_IN_FLIGHT_MAX)

    def over_capacity(self, factor: float = 1.25) -> int:
        """How many of the last step's assignments a capacity factor would have dropped."""
        return int((self.demand - (factor * self.demand.double().mean()).ceil()).clamp(min=0).sum())

    def get_extra_state(self) -> Tensor:
        # A tensor, because safetensors saves nothing else.
        steps = torch.tensor(list(self.steps.to_bytes(_STEP_BYTES, "little")), dtype=torch.uint8)
        return torch.cat([steps, self._state.cpu()])

    def set_extra_state(self, state: Tensor) -> None:
        state = state.to("cpu", torch.uint8)
        self.steps = int.from_bytes(state[:_STEP_BYTES].tolist(), "little")
        self._state, self._step = state[_STEP_BYTES:].clone(), None

    def _load_from_state_dict(self, state_dict: Any, prefix: str, *rest: Any) -> None:
        # A stock checkpoint has at most the bias, which is enough to go on from.
        state_dict.setdefault(f"{prefix}_extra_state", torch.zeros(_STEP_BYTES, dtype=torch.uint8))
        for name, buffer in self.named_buffers():
            state_dict.setdefault(prefix + name, torch.zeros_like(buffer))
        super()._load_from_state_dict(state_dict, prefix, *rest)

    def _saved_bias(self, router: Any) -> Tensor:
        bias: Tensor = operator.attrgetter(self._family.bias or "steering.bias")(router)
        return bias.detach().view(-1)

    def _choose(self, router: Any, scores_TE: Tensor) -> Tensor:
        if not router.training:
            return (scores_TE + self._saved_bias(router)).topk(router.top_k).indices
        score_sums_E = scores_TE.sum(0)
        # Negative outside a backward pass. torch's own module tracker asks the same way.
        if torch._C._current_graph_task_id() >= 0:
            return self._routes_of_earlier_pass(score_sums_E, len(scores_TE)).long()
        chosen_TK = self._route(router, scores_TE.view(-1, self._positions, scores_TE.shape[1]))
        while self._recent and self._recent[0].weight_version != router.weight._version:
            self._recent.popleft()
        self._recent.append(_Pass(router.weight._version, score_sums_E, chosen_TK.int()))
        return chosen_TK

    def _routes_of_earlier_pass(self, score_sums_E: Tensor, tokens: int) -> Tensor:
        """The nearest, as some kernels do not repeat to the bit; and of equals, the newest."""
        passes = [earlier for earlier in reversed(self._recent) if len(earlier.chosen_TK) == tokens]
        if passes:
            distances = (torch.stack([earlier.score_sums_E for earlier in passes]) - score_sums_E).norm(dim=1)
            # Comparing waits for the device, and is needed only if a pass may have been forgotten.
            if len(self._recent) < _PASSES_IN_FLIGHT_MAX or distances.min() <= 1e-3 * score_sums_E.norm():
                routes = torch.stack([earlier.chosen_TK for earlier in passes])
                return routes.index_select(0, distances.argmin()[None])[0]
        raise RuntimeError(f"at most {_PASSES_IN_FLIGHT_MAX} checkpointed passes may wait for backward()")

    def _route(self, router: Any, scores_BSE: Tensor) -> Tensor:
        (sequences, positions, _), device = scores_BSE.shape, scores_BSE.device
        shard = self._ranks.shard(self._layer, sequences, positions, device)
        step = self._step or self._begin_step(router, shard.all_tokens)
        scores_BSE, first_token = scores_BSE.to(step.device), self._tokens_in_step + shard.first_token
        chosen_BSK = scores_BSE.new_empty(sequences, positions, router.top_k, dtype=torch.int64)
        for part in shard.rounds(self._config.rounds_per_pass, positions):
            scores = scores_BSE[part]
            if limits_groups(router):
                scores = within_groups(router, scores.flatten(0, 1), step.bias()).view(scores.shape)
            step.route(scores, chosen_BSK[part], first_token)
            first_token += scores.shape[0] * scores.shape[1]
        self._passes_in_step += 1
        self._tokens_in_step += shard.all_tokens
        if self._passes_in_step == self._config.micro_batches:
            self._state, bias_E, self.demand = step.finish()
            self._saved_bias(router).copy_(bias_E)
            self.steps, self._step = self.steps + 1, None
        return chosen_BSK.flatten(0, 1).to(device)

    def _begin_step(self, router: Any, tokens_per_pass: int) -> Step:
        config, bias_E = self._config, self._saved_bias(router)
        self._passes_in_step = self._tokens_in_step = 0
        step = StepSettings(
            balance=config.balance,
            top_k=router.top_k,
            seed=config.seed,
            layer=self._layer,
            step=self.steps + 1,
            tokens=tokens_per_pass * config.micro_batches,
            rounds=config.rounds_per_pass * config.micro_batches,
        )
        on_device = bias_E.device.type in _KERNEL_DEVICE_TYPES and router.top_k < len(bias_E)
        if on_device and config.kernel_dither is not None:
            from ._kernels import DeviceStep

            self._step = DeviceStep(step, self._state, bias_E, self._ranks, config.kernel_dither)
        else:
            self._step = HostStep(step, self._state, bias_E, self._ranks)
        return self._step


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _note_positions(block: nn.Module, args: Any, kwargs: Any) -> None:
    """Most routers get their tokens flattened, so the length of a sequence is read from their block."""
    hidden_BSH = args[0] if args else next(iter(kwargs.values()))
    for router in block.children():
        if isinstance(steering := getattr(router, "steering", None), Steering):
            steering._positions = hidden_BSH.shape[-2]


@torch.compiler.disable  # type: ignore[untyped-decorator]
def _reroute(router: Any, _args: Any, output: Any) -> tuple[Tensor, Tensor, Tensor] | None:
    """Replaces the stock router's choices. Gates come from the raw scores, as they do there."""
    (logits_TE, stock_gates_TK, _), family = output, router.steering._family
    if family.bias and not router.training:
        return None
    scores_TE = family.scores(logits_TE)
    chosen_TK = router.steering._choose(router, scores_TE.detach())
    return logits_TE, family.gates(router, scores_TE.gather(1, chosen_TK)).to(stock_gates_TK.dtype), chosen_TK
