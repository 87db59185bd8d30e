"""Refuses a model that reads a weight through a view which it keeps.

A job puts each weight into the host's memory, and whatever shared the weight's own memory stays behind. No view is
searched for, since any object may hold one. The weights are moved as in a job, and the memory that they leave is changed.

- The model is left as it was found.
- A value that differs between two equal passes, as a clock's reading does, shows nothing.
"""

from __future__ import annotations

import contextlib
from collections.abc import Callable, Iterator

import torch
from torch import Tensor

from .._experts import UnsupportedModel
from .._layers import ListedLayer
from .._model import Model
from .._seeds import seeded
from .._trace import Attributes
from .guard import changed_weight
from .marks import Marker, changed
from .reference import Reference
from .short_passes import disturb, sample, stale_view

_HALVINGS_MAX = 64


def refuse_overlap(model: Model) -> None:
    """Parameters may be parts of one storage, if those have no value in common."""
    sharing: dict[int, list[tuple[str, Tensor]]] = {}
    for name, weight in model.named.items():
        if has_memory(weight):
            sharing.setdefault(weight.untyped_storage().data_ptr(), []).append((name, weight))
    for named in sharing.values():
        if len(named) < 2 or not any(it.requires_grad for _, it in named):
            continue
        owners = torch.full((named[0][1].untyped_storage().nbytes() // 4,), -1, dtype=torch.int32)
        for number, (name, it) in enumerate(named):
            own = owners.as_strided(it.shape, it.stride(), it.storage_offset())
            if (other := int(own.max())) >= 0 and (it.requires_grad or named[other][1].requires_grad):
                raise UnsupportedModel(
                    f"{name} shares the memory of {named[other][0]}, and a job would train them apart. Keep one parameter, "
                    "and take the part that you need in the forward pass"
                )
            own.fill_(number)


def those_that_matter(names: list[str], matter: Callable[[list[str]], bool]) -> list[str]:
    """All of them, and others too if it would take long to tell them apart. `matter` says whether any of some does."""
    due, found = [names] if names and matter(names) else [], list[str]()
    for _ in range(_HALVINGS_MAX):
        if due:
            group = due.pop(0)
            halves = list(filter(matter, _halves(group))) if len(group) > 1 else []
            due += halves
            found += [] if halves else group
    return found + [name for group in due for name in group]


def _halves(names: list[str]) -> tuple[list[str], list[str]]:
    return names[: len(names) // 2], names[len(names) // 2 :]


class Views:
    """It is made before the untouched model's first pass."""

    def __init__(self, reference: Reference) -> None:
        self._reference, self._model = reference, reference.model
        # A job's pass begins with these as they were built. Experts and global variables keep what they are given.
        listed = (it.module for it in self._model.layers if isinstance(it, ListedLayer))
        of_experts = {it for layer in listed for expert in layer for it in expert.modules()}
        modules = [it for it in self._model.module.modules() if it not in of_experts]
        self._as_built = Attributes(modules, Marker(self._model).containers(modules))

    def refuse(self, weights: dict[str, Tensor], step: int, is_training: bool, shape: tuple[int, int]) -> None:
        """It follows other passes of that step, which may have taken views. `shape` is that of a batch."""
        weights = {name: it for name, it in weights.items() if has_memory(it)}
        with self._moving(weights, step, is_training, shape) as (left, matter):
            if not matter(names := list(weights)):
                return
            while len(names) > 1 and (half := next(filter(matter, _halves(names)), None)):
                names = half
            raise stale_view(self._holder_of(left[names[0]]), names[0] if len(names) == 1 else "a weight")

    def those_read(self, tensors: dict[str, Tensor], step: int, is_training: bool, shape: tuple[int, int]) -> list[str]:
        """The names of those that such a pass reads through a view."""
        if not tensors:
            return []
        with self._moving(tensors, step, is_training, shape) as (_, matter):
            return those_that_matter(list(tensors), matter)

    @contextlib.contextmanager
    def _moving(
        self, tensors: dict[str, Tensor], step: int, is_training: bool, shape: tuple[int, int]
    ) -> Iterator[tuple[dict[str, Tensor], Callable[[list[str]], bool]]]:
        """Yields the memory that they have left, and a function that says whether a pass depends on that of some."""
        model, marker = self._model, Marker(self._model)
        as_found = Attributes(model.module.modules(), marker.global_containers() + marker.containers(model.module.modules()))
        left = {name: it.data for name, it in tensors.items()}
        gradients = [(it, it.grad) for it in model.named.values()]
        with seeded(model.seed, "views"):
            tokens = torch.randint(model.vocab, (shape[0], shape[1] + 1))

        def values() -> dict[str, Tensor]:
            as_found.restore()
            self._as_built.restore()
            for weight, _ in gradients:
                weight.grad = None
            outcome = self._reference.run(step, tokens[:, :-1].clone(), tokens[:, 1:].clone(), is_training, 1)
            found = {f"metric {name}": torch.tensor(it) for name, it in outcome.reported.items()}
            found |= {f"gradient {name}": sample(it.grad) for name, it in model.named.items() if it.grad is not None}
            return found | {"loss": outcome.losses_BS}

        def matter(names: list[str]) -> bool:
            try:
                for name in names:
                    disturb(left[name])
                found = values()
            except Exception:
                found = {}
            finally:
                for name in names:
                    left[name].copy_(tensors[name].detach())
            # A pass that differs by itself is unlikely to do so in the same way each time.
            differing = {name for name in wanted | found if not _same(wanted.get(name), found.get(name))}
            for _ in range(2):
                if differing:
                    again = values()
                    differing = {it for it in differing if _same(wanted.get(it), again.get(it))}
            return bool(differing)

        try:
            for tensor in tensors.values():
                tensor.data = tensor.data.clone()
            wanted = values()
            for name, tensor in tensors.items():
                if not _same(left[name], tensor.detach()):
                    raise changed_weight(name)
            yield left, matter
        finally:
            for name, tensor in tensors.items():
                tensor.data = left[name]
            for weight, gradient in gradients:
                weight.grad = gradient
            as_found.restore()

    def _holder_of(self, memory: Tensor) -> str:
        """It spoils those values, so a refusal must follow."""
        buffers = [(f"the buffer {name}", it) for name, it in self._model.module.named_buffers()]
        before = self._reference.remembered() | Marker(self._model).marks(buffers)
        disturb(memory)
        after = self._reference.remembered() | Marker(self._model).marks(buffers)
        return next(iter(changed(before, after, by_marks_alone=True)), "a tensor or an array that your code keeps")


def has_memory(tensor: Tensor) -> bool:
    """Whether each of its values has a place of its own."""
    is_plain = type(tensor.data) is Tensor and tensor.layout == torch.strided and tensor.numel() > 0
    return is_plain and all(stride or size == 1 for size, stride in zip(tensor.shape, tensor.stride()))


def _same(first: Tensor | None, second: Tensor | None) -> bool:
    if first is None or second is None:
        return first is second
    return torch.equal(first, second) or torch.equal(first.nan_to_num(), second.nan_to_num())
