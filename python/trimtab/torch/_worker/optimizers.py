"""Cuts a model's parameters into checkpoint chunks, and updates one chunk at a time.

- An optimizer is made anew for every update, so all that it remembers is in the chunk's saved state.
- That state is the leaves of `optimizer.state`, and the settings that a step changes, such as a count of steps in a
  group. One trial step finds their layout. An update that would not fit it fails.
- A part that has got no gradient in a step is skipped, as in plain PyTorch. It has no state until its first gradient.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import itertools
import math
import re
from collections.abc import Callable, Container
from typing import Any

import torch
from torch import Tensor, nn
from torch.optim import Optimizer
from torch.optim.optimizer import _global_optimizer_post_hooks, _global_optimizer_pre_hooks
from torch.utils import _pytree as pytree

from .._experts import UnsupportedModel
from .._model import Model
from .._reporting import Report, reporting_to
from .._seeds import all_seeded, seeded
from .own_optimizer import (
    LISTS_OF_A_GROUP,
    OwnOptimizer,
    Rate,
    ReachesModel,
    StandIn,
    rounded_rate,
    with_inner,
)
from .reference import Halves, WithoutRandomness

# Smaller chunks would spend their time in Python, and more would make the job file long.
_CHUNK_PARAMETERS_MIN = 1 << 16
_DENSE_CHUNKS_WANTED = 256
# As in crates/numerics. So many consecutive values of a chunk share the scale to which their gradients are rounded.
_SCALE_BLOCK = 64
# As in crates/job/src/spec.rs.
_USUAL_EPSILON = 1e-8
# Over all steps of a rehearsal.
_VALUES_REHEARSED = 1 << 26
# Lookahead rebuilds the weights only every so many steps.
_STEPS_AFTER_CHANGES = 128
# Those whose every update is tried beside other tensors. Each takes five times as long.
_CHUNKS_WATCHED_MAX = 4
# By how much those other tensors differ between two tries.
_OTHER_SIZE = -16.0
# Not the peak, so that it shows if a step sets the rate to that.
_TRIAL_RATE = Rate(1e-3, 0.75)
_NOT_SETTINGS = {*LISTS_OF_A_GROUP, "state", "param_groups", "defaults"}


@dataclasses.dataclass(frozen=True, eq=False)
class Part:
    """A parameter or one expert's `row` of it, or a run of its values if its optimizer treats each by itself."""

    name: str
    source: Tensor
    row: int | None
    shape: tuple[int, ...]
    is_trained: bool
    is_decayed: bool
    takes_muon: bool


MakeOptimizers = Callable[[list[tuple[Part, nn.Parameter]], Rate], list[Optimizer]]


@dataclasses.dataclass(frozen=True)
class _Layout:
    """The saved values: each optimizer's state of each trained part, the `settings` that change, and for each trained
    part whether it has ever been updated."""

    tree: pytree.TreeSpec
    leaves: list[_Leaf]
    settings: list[tuple[int, str]]


class Chunk:
    """Consecutive parts of a flat vector. `like` is a chunk whose optimizer's state has the same layout.

    The trial step that finds a layout runs within `guard`. A rate that this step sets is saved like any other setting,
    and begins at its value at `peak`. Without a `peak`, as in earlier versions, no rate is saved, and a state of all
    zeros stands for none.

    Attributes:
        parameters: The number of its weights.
        optimizer_values: How many 32-bit words its optimizer's state takes.
        sets_rate: Whether its optimizer's step sets a group's rate.
    """

    def __init__(
        self,
        parts: list[Part],
        make: MakeOptimizers,
        guard: Any,
        peak: Rate | None,
        like: Chunk | None = None,
    ) -> None:
        self.parts, self._make, self._peak = parts, make, peak
        self._sizes = [math.prod(part.shape) for part in parts]
        self.parameters = sum(self._sizes)
        self._layout: _Layout = like._layout if like else self._find_layout(guard)
        self.optimizer_values = sum(leaf.words for leaf in self._layout.leaves)
        self.sets_rate = any(key == "lr" for _, key in self._layout.settings)

    def update(
        self,
        weights: Tensor,
        saved: Tensor,
        gradient: Tensor,
        rate: Rate,
        is_first: bool,
        skipped: Container[Part] = (),
    ) -> None:
        """Changes `weights` and `saved`, the optimizer's state, in place."""
        if isinstance(self, AdamWChunk) and not is_first and self._call_kernel(weights, saved, gradient, rate, skipped):
            return
        layout, (trained, optimizers) = self._layout, self._build(weights, gradient, rate)
        holders, tables = list(with_inner(optimizers)), _tables_of_settings(optimizers)
        as_made, places = self._settings(tables), self._places(saved)
        states, settings, have_states = self._restore(optimizers, trained, saved, is_first)
        if is_first and self.sets_rate and self._peak:
            at_peak = _tables_of_settings(self._build(weights, gradient, self._peak)[1])
            for table in (table for table, key in layout.settings if key == "lr"):
                tables[table]["lr"] = at_peak[table]["lr"]
        _step(optimizers, trained, skipped)
        for index, (part, weight) in enumerate(trained):
            new = [_state_of(holder, weight) for holder in holders]
            # An optimizer may also keep up the state of a part that has no gradient.
            if part not in skipped or _kinds_in(new) == _kinds_in([it[index] for it in states]):
                for of_holder, state in zip(states, new):
                    of_holder[index] = state
                if have_states:
                    have_states[index] = True
        if lost := sorted(_changed(as_made, self._settings(tables)) - set(layout.settings)):
            raise UnsupportedModel(
                f"the optimizer changes its `{lost[0][1]}` only after its first step, so that is not saved; "
                "keep it in `optimizer.state`, or set it in every step"
            )
        settings = [tables[table].get(key, old) for (table, key), old in zip(layout.settings, settings)]
        values, tree = pytree.tree_flatten((states, settings, have_states))
        if tree != layout.tree or [_Leaf.of(value) for value in values] != layout.leaves:
            raise UnsupportedModel(
                "the optimizer's state has other keys, types or shapes than after its first step; create all of it there"
            )
        # A value may be a view of another leaf's place, which is about to be overwritten.
        values = [
            it.clone()
            if isinstance(it, Tensor) and (it.data_ptr() != at.data_ptr() or not it.is_contiguous())
            else it
            for it, at in zip(values, places)
        ]
        for leaf, place, value in zip(layout.leaves, places, values):
            leaf.write(place, value)

    def refuse_coupling(
        self,
        weights: Tensor,
        saved: Tensor,
        gradient: Tensor,
        rate: Rate,
        step: int,
        skipped: Container[Part] = (),
    ) -> None:
        """Fails if this update would depend on other tensors in its optimizers. It changes no argument.

        The chunk is updated beside a copy of itself, and again beside one with other values. Both tries have the same
        shapes and draw the same random numbers, so rounding makes no difference between them.
        """

        def beside(size: float) -> dict[Part, list[Any]]:
            # By two factors, or the ratio of a weight to its gradient would stay as it is.
            others = self._trained(weights * size, gradient * size * abs(size))
            ours = self._trained(weights.clone(), gradient.clone())
            with all_seeded(step), contextlib.redirect_stdout(None):
                optimizers = self._make(others + ours, rate)
                for it in (others, ours):
                    self._restore(optimizers, it, saved.clone(), step == 1)
                _step(optimizers, others + ours, skipped)
            return {
                part: pytree.tree_leaves([it, *(_state_of(holder, it) for holder in with_inner(optimizers))])
                for part, it in ours
            }

        def coupled() -> list[Part]:
            first, second = beside(1.0), beside(_OTHER_SIZE)
            return [part for part in first if not all(map(_is_same, first[part], second[part]))]

        try:
            if not coupled():
                return
            # How many random numbers the others draw may depend on their values.
            with WithoutRandomness(Halves()):
                parts = coupled()
        except Exception:
            # An optimizer need not accept a name twice. If the update itself fails too, that says why.
            return
        for part in parts:
            raise UnsupportedModel(
                f"in step {step}, the optimizer couples tensors: its update of {part.name} depends on the others that "
                "it holds. It runs for one expert or a few tensors at a time, so it must treat each of them by itself. "
                "To clip the gradient's norm, set optimizer.clip_norm"
            )

    def rehearse(self, part: Part, steps: int, last: int) -> Callable[[], None]:
        """Takes many steps on one part, both as a job does and with one optimizer that is kept.

        Returns `refuse_coupling` for the last of them.
        """
        with reporting_to(Report(1)):
            chunk, size = (
                Chunk([part], self._make, contextlib.nullcontext(), self._peak),
                math.prod(part.shape),
            )
        ours, saved, rate = torch.linspace(-1, 1, size), torch.zeros(chunk.optimizer_values), self._peak
        assert rate
        start, theirs, gradient = ours.clone(), ours.clone(), torch.zeros(size)
        with reporting_to(Report(1)):
            trained, kept = chunk._build(theirs, gradient, rate)
        for step in sorted({*range(1, min(steps, last, _VALUES_REHEARSED // size + 1) + 1), last}):
            with reporting_to(Report(step)):
                gradient.copy_(torch.arange(size).add(step * 0.7).sin()).mul_(0.01)
                if step == last:
                    before_last = ours.clone(), saved.clone(), gradient.clone()
                try:
                    with seeded(step):
                        chunk.update(ours, saved, gradient.clone(), rate, is_first=step == 1)
                except UnsupportedModel as error:
                    raise UnsupportedModel(f"in step {step}, {error}") from None
                for _, weight in trained:
                    # As after `zero_grad`, since an optimizer may keep the last one.
                    weight.grad = gradient.clone().view_as(weight)
                with seeded(step):
                    _step(kept, trained)
            if (ours - theirs).norm() > 1e-3 * (theirs - start).norm() + 1e-6 * theirs.norm():
                raise UnsupportedModel(
                    f"in step {step}, the optimizer's update depends on something that it remembers outside "
                    "`optimizer.state`, such as a count in a closure; keep that there, or use trimtab.torch.current_step()"
                )
            theirs.copy_(ours)
        return functools.partial(chunk.refuse_coupling, *before_last, rate, last)

    def trains_on_from_changes(self, part: Part, rate: Rate) -> bool:
        """Whether its updates move that part, and go on from a change that something else has made to it in between.

        One that rebuilds the weights from its state, such as master weights, erases that change.
        """
        with reporting_to(Report(1)):
            chunk, size = Chunk([part], self._make, contextlib.nullcontext(), self._peak), math.prod(part.shape)
        start, places = torch.linspace(-1, 1, size), torch.arange(size)
        plain, changed = start.clone(), start.clone()
        states = [(it, torch.zeros(chunk.optimizer_values)) for it in (plain, changed)]
        # A schedule need not reach beyond the job's steps. Within those, `rehearse` reports any error.
        with contextlib.suppress(Exception), contextlib.redirect_stdout(None):
            for step in range(1, min(_STEPS_AFTER_CHANGES, _VALUES_REHEARSED // size + 8)):
                change = (step > 1) * 0.3 * places.cos()
                changed.copy_(plain + change)
                for weights, saved in states:
                    with reporting_to(Report(step)), seeded(step):
                        chunk.update(weights, saved, 0.01 * places.add(step * 0.7).sin(), rate, is_first=step == 1)
                # Weight decay takes a little of it.
                if (changed - plain).dot(change) < 0.75 * change.dot(change):
                    return False
        return not torch.equal(plain, start)

    def _find_layout(self, guard: Any) -> _Layout:
        # Values that differ, because an optimizer may divide by their spread.
        weights = torch.linspace(1, 2, self.parameters)
        trained, optimizers = self._build(weights, weights.clone(), _TRIAL_RATE)
        as_made = self._settings(tables := _tables_of_settings(optimizers))
        with guard:
            _step(optimizers, trained)
        settings = sorted(_changed(as_made, self._settings(tables)))
        for table, key in settings:
            if not isinstance(tables[table][key], Tensor | int | float | None):
                raise UnsupportedModel(
                    f"the optimizer keeps values from step to step in its `{key}`; keep them in `optimizer.state`"
                )
        states = [[_state_of(holder, weight) for _, weight in trained] for holder in with_inner(optimizers)]
        have_states = [True] * len(trained) if self._peak else []
        values, tree = pytree.tree_flatten(
            (states, [tables[table][key] for table, key in settings], have_states)
        )
        return _Layout(tree, [_Leaf.of(value) for value in values], settings)

    def _settings(self, tables: list[dict[str, Any]]) -> dict[tuple[int, str], object]:
        return {key: it for key, it in _settings(tables).items() if self._peak or key[1] != "lr"}

    def _build(
        self, weights: Tensor, gradient: Tensor, rate: Rate
    ) -> tuple[list[tuple[Part, nn.Parameter]], list[Optimizer]]:
        trained = self._trained(weights, gradient)
        return trained, self._make(trained, rate) if trained else []

    def _places(self, saved: Tensor) -> tuple[Tensor, ...]:
        sizes = [leaf.words for leaf in self._layout.leaves]
        return torch.split(saved[: self.optimizer_values], sizes) if sizes else ()

    def _restore(
        self,
        optimizers: list[Optimizer],
        trained: list[tuple[Part, nn.Parameter]],
        saved: Tensor,
        is_first: bool,
    ) -> tuple[list[list[dict[str, Any]]], list[Any], list[bool]]:
        """Gives the optimizers what they have saved, and returns that."""
        layout, tables = self._layout, _tables_of_settings(optimizers)
        states, settings, have_states = pytree.tree_unflatten(
            [leaf.read(place) for leaf, place in zip(layout.leaves, self._places(saved))], layout.tree
        )
        if not is_first:
            for holder, of_holder in zip(with_inner(optimizers), states):
                for index, ((_, weight), state) in enumerate(zip(trained, of_holder)):
                    if state and (have_states[index] if have_states else _has_values(state)):
                        holder.state[weight] = state
            for (table, key), value in zip(layout.settings, settings):
                tables[table][key] = value
        return states, settings, have_states

    def _trained(self, weights: Tensor, gradient: Tensor) -> list[tuple[Part, nn.Parameter]]:
        trained = []
        for part, values, d_values in zip(
            self.parts, torch.split(weights, self._sizes), torch.split(gradient, self._sizes)
        ):
            if part.is_trained:
                weight = nn.Parameter(values.view(part.shape))
                vars(weight).update(vars(part.source))
                weight.grad = d_values.view(part.shape)
                trained.append((part, weight))
        return trained


class AdamWChunk(Chunk):
    """One that has only the job's AdamW. Once all its parts have their state, it calls the kernel without an optimizer."""

    def __init__(self, keys: dict[str, Any], *args: Any) -> None:
        super().__init__(*args)
        self._keys = keys

    def _call_kernel(self, weights: Tensor, saved: Tensor, gradient: Tensor, rate: Rate, skipped: Container[Part]) -> bool:
        """Returns whether it could."""
        places = self._places(saved)
        by_part = zip(self.parts, weights.split_with_sizes(self._sizes), gradient.split_with_sizes(self._sizes))
        trained = [it for it in by_part if it[0].is_trained]
        # Each part has its two moments and its count of steps. Whether it has been updated comes after all of those.
        have_states = all(it.any() for it in places[3 * len(trained) :])
        if not have_states or _global_optimizer_pre_hooks or _global_optimizer_post_hooks:
            return False
        keys, (beta1, beta2) = self._keys, self._keys["betas"]
        settings = dict(lr=rate.value, beta1=beta1, beta2=beta2, eps=keys["eps"], amsgrad=False, maximize=False)
        for (part, weight, d_weight), first, second, steps in zip(trained, places[::3], places[1::3], places[2::3]):
            if part not in skipped:
                decay = keys["weight_decay"] * part.is_decayed
                torch._fused_adamw_(
                    [weight], [d_weight], [first], [second], [], [steps.add_(1)], weight_decay=decay, **settings
                )
        return True


def _step(
    optimizers: list[Optimizer], trained: list[tuple[Part, nn.Parameter]], skipped: Container[Part] = ()
) -> None:
    for part, weight in trained:
        if part in skipped:
            weight.grad = None
    before = [(weight.detach(), weight.grad) for _, weight in trained]
    for optimizer in optimizers:
        held = (it for group in optimizer.param_groups for it in group["params"])
        if type(optimizer) is torch.optim.SparseAdam and any(it.grad is not None for it in held):
            raise UnsupportedModel(
                "SparseAdam needs sparse gradients, and a job sums all gradients as dense tensors, also those of an "
                "embedding with sparse=True; give those weights to Adam or AdamW"
            )
        optimizer.step()
    for (_, weight), (values, gradient) in zip(trained, before):
        # An optimizer may assign to `data` or clear the gradient.
        if weight.data_ptr() != values.data_ptr():
            values.copy_(weight.detach())
        weight.grad = gradient


def _kinds_in(states: list[dict[str, Any]]) -> tuple[pytree.TreeSpec, list[_Leaf]]:
    values, tree = pytree.tree_flatten(states)
    return tree, [_Leaf.of(it) for it in values]


def _is_same(one: Any, other: Any) -> bool:
    """Only tensors count, since a number may be a clock's reading."""
    return not isinstance(one, Tensor) or torch.equal(one.nan_to_num(), other.nan_to_num())


def _state_of(optimizer: Optimizer, weight: Tensor) -> dict[str, Any]:
    return dict(sorted(optimizer.state.get(weight, {}).items()))


def _has_values(state: dict[str, Any]) -> bool:
    return any(it.any() if isinstance(it, Tensor) else it for it in pytree.tree_leaves(state))


def _tables_of_settings(optimizers: list[Optimizer]) -> list[dict[str, Any]]:
    """Where an optimizer may remember something outside its `state`: its attributes, and its groups."""
    return [table for it in with_inner(optimizers) for table in (vars(it), *it.param_groups)]


def _settings(tables: list[dict[str, Any]]) -> dict[tuple[int, str], object]:
    """Something for each setting that shows whether it has changed."""

    def mark(value: object) -> object:
        if isinstance(value, Tensor) and not isinstance(value, nn.Parameter):
            return id(value), value._version
        return value if isinstance(value, int | float | str | None) else id(value)

    return {
        (number, key): rounded_rate(value) if key == "lr" else [mark(it) for it in pytree.tree_leaves(value)]
        for number, table in enumerate(tables)
        for key, value in table.items()
        if key not in _NOT_SETTINGS and not key.startswith(("_optimizer_", "_warned_"))
    }


def _changed(
    before: dict[tuple[int, str], object], after: dict[tuple[int, str], object]
) -> set[tuple[int, str]]:
    return {key for key, value in after.items() if before.get(key) != value}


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


class Chunks:
    """A model's checkpoint chunks.

    Attributes:
        dense: Those of the dense vector.
        aligned: Those, cut further so that no matrix shares a block with another tensor. Only a trial has them, and
            only if they are more and may be needed. See `Probe::aligned_chunks` in crates/model/src/torch/probe.rs.
        experts: For each layer, that of each expert.
        expert_optimizer_values: The most that an expert's optimizer's state takes. A frozen one takes none.
        own: The optimizer of `model.py`, if it has one.
        watched: The chunks whose every update must show that this optimizer couples no tensors.
        notes: What the job's owner should know about it.
    """

    def __init__(self, model: Model, job: dict[str, Any], predates_guard: bool) -> None:
        keys, is_old = job["optimizer"], job["predates_check"]
        self._predates_guard = predates_guard
        self._peak = None if predates_guard else Rate(keys["lr"], 1.0)
        own = self.own = (
            OwnOptimizer(model, keeps_rates=not is_old) if hasattr(model.code, "optimizer") else None
        )
        if own and own.has_scheduler() and not predates_guard:
            raise UnsupportedModel(
                "optimizer() attaches a scheduler, whose state a job would not save. Use the job's optimizer.schedule, "
                "or set each group's `lr` from trimtab.torch.current_step() in a hook that runs before the step"
            )
        try:
            self._cut(model, job)
            if own and own.rates() != own.rates_as_made and not predates_guard:
                raise ReachesModel
        except ReachesModel:
            assert own
            own.is_remade = True
            try:
                self._cut(model, job)
            except ReachesModel:
                raise UnsupportedModel(
                    "the optimizer reaches a parameter through the model or a global variable. It runs for a few "
                    "tensors at a time, so it may use only those that optimizer() is given"
                ) from None
        self.watched = (
            self._smallest_of_each_kind(own) if own and not (predates_guard or own.is_stock()) else []
        )
        self.notes = []
        if own and not own.follows_job_rate(keys["lr"]):
            self.notes.append(
                "optimizer.lr is not used: the groups of model.py's optimizer have rates of their own, which follow "
                "the shape of the job's schedule"
            )
        self.sets_rates = any(it.sets_rate for it in itertools.chain(self.dense, *self.experts))
        if self.sets_rates:
            self.notes = [
                "model.py's optimizer sets rates in its step, so the job's schedule does not apply to those"
            ]

    def _smallest_of_each_kind(self, own: OwnOptimizer) -> list[Chunk]:
        """One chunk for each optimizer, and then for each kind of group while they are few."""
        of_optimizers, of_groups = dict[object, Chunk](), dict[object, Chunk]()
        firsts = (chunks[0] for chunks in self.experts)
        for chunk in sorted([*self.dense, *firsts], key=lambda it: it.parameters):
            for source in (it.source for it in chunk.parts if it.is_trained):
                of_optimizers.setdefault(own.owners_of(source), chunk)
                of_groups.setdefault(own.settings_of(source), chunk)
        found = list(dict.fromkeys([*of_optimizers.values(), *of_groups.values()]))
        return found[: max(_CHUNKS_WATCHED_MAX, len(set(of_optimizers.values())))]

    def rehearse(self, steps: int, last: int) -> list[Callable[[], None]]:
        """Refuses an optimizer of the user's that would go wrong within `steps` steps, or in the `last`.

        Returns the checks for coupling in the last step. They should follow those of the first steps, so that a refusal
        names the earliest.
        """
        if not (own := self.own):
            return []
        # For each of its optimizers, the smallest tensor that it has. An expert stands in if it has no dense one.
        smallest: dict[object, tuple[Chunk, Part]] = {}
        parts = [
            (chunk, it) for chunk in (*self.dense, self.experts[0][0]) for it in chunk.parts if it.is_trained
        ]
        for chunk, part in sorted(parts, key=lambda it: math.prod(it[1].shape)):
            smallest.setdefault(own.owners_of(part.source), (chunk, part))
        checks = [chunk.rehearse(part, steps, last) for chunk, part in smallest.values()]
        own.check_rates_are_as_made()
        return checks

    def train_on_from_changes(self, weights: list[Tensor], lr: float) -> bool:
        """Whether the user's optimizer, if there is one, does so for all those dense weights at that `optimizer.lr`."""
        if not (own := self.own):
            return True
        wanted = set(weights)
        parts = ((chunk, it) for chunk in self.dense for it in chunk.parts if it.source in wanted)
        kinds = {own.settings_of(part.source): (chunk, part) for chunk, part in parts}
        return all(chunk.trains_on_from_changes(part, Rate(lr, 1.0)) for chunk, part in kinds.values())

    def _cut(self, model: Model, job: dict[str, Any]) -> None:
        keys, own = job["optimizer"], self.own
        guard = own.guard() if own else contextlib.nullcontext()
        embeddings = {it.weight for it in model.module.modules() if isinstance(it, nn.Embedding)}

        in_layers = tuple(_list_of_layers(it.path) for it in model.layers if "." in it.path)

        def keeps_adamw(name: str, matrix: Tensor) -> bool:
            if self._predates_guard:
                return matrix in embeddings or len(matrix) == job["vocab"] or _is_router(name, matrix, model)
            # A matrix in a layer may have the size of the vocabulary by chance, and a head may be padded.
            is_head = job["vocab"] in matrix.shape or (len(matrix) > job["vocab"] and "head" in name)
            return matrix in embeddings or (is_head and not name.startswith(in_layers))

        def part(name: str, source: Tensor, row: int | None = None, is_dense: bool = False) -> Part:
            # The user's optimizer is told of a stacked tensor, with one expert in it.
            shape = tuple(source.shape) if row is None else (1,) * bool(own) + tuple(source.shape[1:])
            is_hidden_matrix = len(shape) == 2 and not (is_dense and keeps_adamw(name, source))
            if not own and keys["kind"] not in ("adamw", "muon"):
                raise UnsupportedModel(
                    f"{keys['kind']} is for the built-in model; define `optimizer` instead"
                )
            takes_muon = keys["kind"] == "muon" and is_hidden_matrix
            is_decayed = keys["decay_norms"] or len(shape) > 1
            return Part(name, source, row, shape, source.requires_grad, is_decayed, takes_muon)

        def narrow(trained: list[tuple[Part, nn.Parameter]], rate: Rate) -> list[Optimizer]:
            assert own
            return own.narrowed([StandIn(part.source, part.row, weight) for part, weight in trained], rate)

        make = narrow if own else functools.partial(_job_optimizers, keys)

        def chunk_of(parts: list[Part], like: Chunk | None = None) -> Chunk:
            is_stock = torch.optim.AdamW.__module__.startswith("torch.")
            if own or not (self._peak and is_stock) or any(it.takes_muon for it in parts):
                return Chunk(parts, make, guard, self._peak, like)
            return AdamWChunk(keys, parts, make, guard, self._peak, like)

        dense = [part(name, it, is_dense=True) for name, it in model.dense.items()]
        runs = _runs(dense, may_split=own is None)
        if job.get("dense_chunks", 0) > len(runs):
            runs = [it for run in runs for it in _aligned(run)]
        self.dense = [chunk_of(run) for run in runs]
        self.aligned: list[Chunk] = []
        small_gradients_count = own or keys["kind"] == "muon" or keys["eps"] < _USUAL_EPSILON
        if job["is_trial"] and small_gradients_count and any(len(_aligned(it)) > 1 for it in runs):
            # An optimizer may refuse so few tensors. A job that was saved with the others must still pass its trial.
            with contextlib.suppress(Exception):
                self.aligned = [
                    chunk if run == chunk.parts else chunk_of(run)
                    for chunk in self.dense
                    for run in _aligned(chunk.parts)
                ]
        self.experts: list[list[Chunk]] = [[] for _ in model.layers]
        alike: dict[object, Chunk] = {}
        for layer, chunks in zip(model.layers, self.experts):
            for number in range(layer.count):
                parts = [part(it.name, it.source, it.row) for it in layer.weights(number)]
                kind = tuple((it.shape, it.is_trained, own and own.settings_of(it.source)) for it in parts)
                chunks.append(chunk_of(parts, alike.get(kind)))
                alike.setdefault(kind, chunks[-1])
        self.expert_optimizer_values = max(it.optimizer_values for it in alike.values())


def _list_of_layers(path: str) -> str:
    """`blocks.` for `blocks.0.experts`, or else the module that holds the experts."""
    return found[0] if (found := re.match(r".*?\.(?=\d+\.)", path)) else path.rpartition(".")[0] + "."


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


def _aligned(run: list[Part]) -> list[list[Part]]:
    """A chunk begins with a new block, so this cuts a run wherever a matrix begins or ends within one."""
    runs, size = [run[:1]], math.prod(run[0].shape)
    for before, part in itertools.pairwise(run):
        if size % _SCALE_BLOCK and any(it.is_trained and len(it.shape) > 1 for it in (before, part)):
            runs.append([])
            size = 0
        runs[-1].append(part)
        size += math.prod(part.shape)
    return runs


def _job_optimizers(
    keys: dict[str, Any], trained: list[tuple[Part, nn.Parameter]], rate: Rate
) -> list[Optimizer]:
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
    for group in (group for optimizer in optimizers for group in optimizer.param_groups):
        group["lr"] = rate.value
    return optimizers
