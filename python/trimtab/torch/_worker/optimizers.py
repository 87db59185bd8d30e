"""Cuts a model's parameters into checkpoint chunks, and updates one chunk at a time.

- An optimizer is built anew for every update, so all that it remembers is in the chunk's saved state.
- That state is the leaves of `optimizer.state`, in a layout that one trial step finds.
"""

from __future__ import annotations

import dataclasses
import math
from collections.abc import Callable, Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.utils import _pytree as pytree

from .._experts import UnsupportedModel
from .._model import Model

# Smaller chunks would spend their time in Python, and more would make the job file long.
_CHUNK_PARAMETERS_MIN = 1 << 16
_DENSE_CHUNKS_WANTED = 256
_TRIAL_RATE = 1e-3


@dataclasses.dataclass(frozen=True)
class Part:
    """A parameter, or a run of its values if its optimizer treats each value by itself."""

    name: str
    shape: tuple[int, ...]
    is_trained: bool
    is_decayed: bool
    takes_muon: bool


MakeOptimizers = Callable[[list[tuple[Part, nn.Parameter]]], list[Optimizer]]


class Chunk:
    """Consecutive parts of a flat vector.

    Attributes:
        parameters: The number of its weights.
        optimizer_values: How many 32-bit words its optimizer's state takes.
    """

    def __init__(self, parts: list[Part], make: MakeOptimizers) -> None:
        self._parts, self._make = parts, make
        self._sizes = [math.prod(part.shape) for part in parts]
        self.parameters = sum(self._sizes)
        trained, optimizers = self._build(
            torch.ones(self.parameters), torch.ones(self.parameters), _TRIAL_RATE
        )
        for optimizer in optimizers:
            optimizer.step()
        leaves, self._tree = pytree.tree_flatten(_states(trained, optimizers))
        self._leaves = [_Leaf.of(leaf) for leaf in leaves]
        self.optimizer_values = sum(leaf.words for leaf in self._leaves)

    def update(self, weights: Tensor, saved: Tensor, gradient: Tensor, rate: float, is_first: bool) -> None:
        """Changes `weights` and `saved`, the optimizer's state, in place."""
        trained, optimizers = self._build(weights, gradient, rate)
        places = torch.split(saved, [leaf.words for leaf in self._leaves]) if self._leaves else ()
        if not is_first:
            values = [leaf.read(place) for leaf, place in zip(self._leaves, places)]
            for optimizer, states in zip(optimizers, pytree.tree_unflatten(values, self._tree)):
                optimizer.state.update((weight, state) for weight, state in zip(trained, states) if state)
        for optimizer in optimizers:
            optimizer.step()
        values, tree = pytree.tree_flatten(_states(trained, optimizers))
        if tree != self._tree or [_Leaf.of(value) for value in values] != self._leaves:
            raise UnsupportedModel("the optimizer's state must keep the keys and shapes of its first step")
        for leaf, place, value in zip(self._leaves, places, values):
            leaf.write(place, value)

    def _build(
        self, weights: Tensor, gradient: Tensor, rate: float
    ) -> tuple[list[nn.Parameter], list[Optimizer]]:
        trained = []
        for part, values, d_values in zip(
            self._parts, torch.split(weights, self._sizes), torch.split(gradient, self._sizes)
        ):
            if part.is_trained:
                weight = nn.Parameter(values.view(part.shape))
                weight.grad = d_values.view(part.shape)
                trained.append((part, weight))
        optimizers = self._make(trained) if trained else []
        for group in (group for optimizer in optimizers for group in optimizer.param_groups):
            group["lr"] = rate * group.get("lr_scale", 1.0)
        return [weight for _, weight in trained], optimizers


def _states(weights: list[nn.Parameter], optimizers: list[Optimizer]) -> list[list[dict[str, Any]]]:
    return [[dict(sorted(it.state.get(weight, {}).items())) for weight in weights] for it in optimizers]


@dataclasses.dataclass(frozen=True)
class _Leaf:
    """One value of an optimizer's state: a tensor, a number or None."""

    kind: type
    dtype: torch.dtype = torch.float64
    shape: tuple[int, ...] = ()

    @staticmethod
    def of(value: object) -> _Leaf:
        if isinstance(value, Tensor):
            return _Leaf(Tensor, value.dtype, tuple(value.shape))
        if value is None or isinstance(value, int | float):
            return _Leaf(type(value))
        raise UnsupportedModel(
            f"the optimizer's state holds a {type(value).__name__}; keep tensors and numbers"
        )

    @property
    def bytes(self) -> int:
        return math.prod(self.shape) * self.dtype.itemsize

    @property
    def words(self) -> int:
        return -(-self.bytes // 4)

    def read(self, place: Tensor) -> Any:
        if self.kind is type(None):
            return None
        if self.dtype == torch.float32:
            return place.view(self.shape)
        value = place.view(torch.uint8)[: self.bytes].clone().view(self.dtype).view(self.shape)
        return value if self.kind is Tensor else self.kind(value.item())

    def write(self, place: Tensor, value: Any) -> None:
        if self.kind is not Tensor:
            value = torch.tensor(value or 0, dtype=self.dtype)
        if value.data_ptr() != place.data_ptr():
            place.view(torch.uint8)[: self.bytes] = value.detach().reshape(-1).view(torch.uint8)


def cut(model: Model, experts: list[nn.Module], job: dict[str, Any]) -> tuple[list[Chunk], list[Chunk]]:
    """The chunks of the dense vector, and the one chunk of an expert of each layer."""
    keys, own = job["optimizer"], getattr(model.code, "optimizer", None)
    embeddings = {it.weight for it in model.module.modules() if isinstance(it, nn.Embedding)}

    def parts(named: Iterable[tuple[str, nn.Parameter]], is_dense: bool) -> Iterable[Part]:
        for name, weight in named:
            is_hidden_matrix = weight.ndim == 2 and not (
                is_dense
                and (weight in embeddings or len(weight) == job["vocab"] or _is_router(name, weight, model))
            )
            takes_muon = keys["kind"] == "muon" and is_hidden_matrix
            is_decayed = keys["decay_norms"] or weight.ndim > 1
            yield Part(name, tuple(weight.shape), weight.requires_grad, is_decayed, takes_muon)

    def make(trained: list[tuple[Part, nn.Parameter]]) -> list[Optimizer]:
        if own is None:
            return _job_optimizers(keys, trained)
        made = own([(part.name, weight) for part, weight in trained])
        return list(made) if isinstance(made, list | tuple) else [made]

    runs = _runs(list(parts(model.module.named_parameters(), is_dense=True)), may_split=own is None)
    of_experts = [list(parts(expert.named_parameters("experts"), is_dense=False)) for expert in experts]
    return [Chunk(run, make) for run in runs], [Chunk(run, make) for run in of_experts]


def _is_router(name: str, weight: Tensor, model: Model) -> bool:
    return len(weight) == model.experts and not {"gate", "router"}.isdisjoint(name.split("."))


def _runs(parts: list[Part], may_split: bool) -> list[list[Part]]:
    wanted = max(_CHUNK_PARAMETERS_MIN, sum(math.prod(part.shape) for part in parts) // _DENSE_CHUNKS_WANTED)
    runs: list[list[Part]] = []
    size = wanted
    for whole in parts:
        values, pieces = math.prod(whole.shape), [whole]
        if may_split and not whole.takes_muon and values > wanted:
            lengths = (min(wanted, values - start) for start in range(0, values, wanted))
            pieces = [dataclasses.replace(whole, shape=(length,)) for length in lengths]
        for piece in pieces:
            if size >= wanted and values:
                runs.append([])
                size = 0
            if values:
                runs[-1].append(piece)
                size += math.prod(piece.shape)
    return runs


def _job_optimizers(keys: dict[str, Any], trained: list[tuple[Part, nn.Parameter]]) -> list[Optimizer]:
    """What the job's `[optimizer]` section asks for."""
    decay, optimizers = keys["weight_decay"], list[Optimizer]()
    if matrices := [weight for part, weight in trained if part.takes_muon]:
        momentum = keys["muon_momentum"]
        optimizers.append(
            torch.optim.Muon(matrices, weight_decay=decay, momentum=momentum, adjust_lr_fn="match_rms_adamw")
        )
    groups = [
        {"params": weights, "weight_decay": decay * is_decayed}
        for is_decayed in (True, False)
        if (weights := [it for part, it in trained if part.is_decayed == is_decayed and not part.takes_muon])
    ]
    if groups:
        optimizers.append(torch.optim.AdamW(groups, betas=tuple(keys["betas"]), eps=keys["eps"], fused=True))
    return optimizers
