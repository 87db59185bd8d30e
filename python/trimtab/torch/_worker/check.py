"""Trains the user's untouched model and the form that the hosts run side by side, and refuses the job if they differ.

The untouched model takes a small batch whole, in a plain loop. The other form takes it as a job would: in two token
chunks that take turns in one worker, with each expert run by itself, and each checkpoint chunk updated by itself.

Rounding must never cause a refusal, so no difference is allowed to grow:

- Both forms read the same weights, which only the untouched model's optimizer changes.
- The adapted form is given the untouched model's choices, which must be among its own best.
- Its optimizer is given the untouched model's gradients.
- A ReLU can flip by rounding, so a step that differs is tried again on other tokens.

Shapes: B sequences, S positions, T tokens, D hidden size, E experts, K choices.
"""

from __future__ import annotations

import contextlib
import itertools
import math
from collections.abc import Callable, Iterator, Mapping
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils._python_dispatch import _disable_current_modes

from .._arguments import with_python_keys
from .._experts import Experts, UnsupportedModel
from .._layers import StackedLayer, Weight
from .._model import IGNORED_TARGET, Model
from .._reporting import Report, reporting_to
from .._seeds import seed, seeded
from .._trace import Attributes
from . import experts
from .guard import TRIAL_STEPS, TrialGuard
from .marks import SHARED, Marker, changed, scripted_values, touched
from .optimizers import Chunk
from .own_optimizer import OwnOptimizer, Rate
from .reference import UNIT, Halves, Outcome, Reference, WithoutRandomness
from .short_passes import disturbing, refuse_other_calls, stale_view
from .views import Views, has_memory, refuse_overlap, those_that_matter
from .worker import Suspended, Worker, build

_ATTEMPTS = 3
# More would take minutes.
_VALUES_MAX = 1 << 28
# For each trained value: the weight, two gradients, and about two values of state in each optimizer.
_BYTES_PER_VALUE = 32
_BYTES_OF_PYTORCH = 1 << 30
# Of a forward pass at the job's own length. More would take minutes.
_MACS_MAX = 1 << 37
# Of the one batch that has as many sequences as a step.
_BATCH_TOKENS_MAX = 1 << 16
# For an optimizer that does something new in a later step.
_STEPS_REHEARSED = 2000
# A job differentiates a chunk's summed loss. This makes the check's few tokens weigh as much as a real chunk.
_LOSS_SCALE = 64.0
# Relative to a tensor's norm: in float32, and if anything is computed in 16 bits.
_TOLERANCES = {"forward": (1e-4, 3e-2), "gradient": (1e-3, 0.15), "update": (1e-3, 1e-3)}
# By how much the rounding of its rows may change a layer's output. It usually changes that by less than 1%.
_ROUNDING_MAX = 0.05
# By which a number that the passes have left is scaled, so that it crosses any threshold of the optimizer.
_FACTORS = 1e6, 1e-6
_SCHEDULE = "For a schedule, use trimtab.torch.current_step()"


class _Differs(Exception):
    """Names the first tensor that differs."""


class _ExpertsDiffer(_Differs):
    def __init__(self, difference: _Differs) -> None:
        super().__init__(
            f"{difference}, though its input agrees. An expert gets any few of its rows, perhaps on another host, so "
            "it must be one that never mixes them and reads nothing else; and the layer must only add up gate times output"
        )


class _RuinedByRounding(_Differs):
    """The rows that travel to the experts do not bear the job's precision."""


class _TermsDiffer(_Differs):
    def __init__(self, names: list[str]) -> None:
        super().__init__(f"the term {names[0]} of the loss differs")
        self.names = names


def check(worker: Worker, costs: dict[str, int]) -> list[str]:
    """Returns what the job's owner should know, such as what was too large to check. The worker is of no use to a job afterwards."""
    model, job, seq_len = worker.model, worker.job, costs["trial_seq_len"]
    assert isinstance(worker.guard, TrialGuard)
    with worker.guard.watching_optimizer():
        checks_of_last_update = worker.chunks.rehearse(_STEPS_REHEARSED, job["steps"])
    dense = sum(it.numel() for it in model.dense.values())
    one_expert = sum(it.value.numel() for it in model.layers[0].weights(0))
    spare_bytes = job["memory_bytes"] - _BYTES_OF_PYTORCH - 4 * (3 * dense + len(model.layers) * one_expert)
    if spare_bytes < 0:
        return [
            "the model was not checked against plain PyTorch, because its dense part does not fit three times into "
            "the memory of the machine that submitted it; run it with smaller model.args to check it"
        ]
    with reporting_to(Report(1)):
        unused: list[Attributes] = []
        plain = build(job | {"trial_seq_len": seq_len}, lambda it: unused.append(Attributes((), _containers_of(it))))
        cached, comparison = unused[0].keep_what_has_changed(), _Comparison(worker, plain, seq_len)
        left_out = comparison.fit(min(_VALUES_MAX, spare_bytes // _BYTES_PER_VALUE))
        if cached and comparison.is_new:
            comparison.refuse_caches(unused[0], cached)
        macs = costs["dense_macs_per_token"] + len(model.layers) * model.top_k * one_expert
        activation_bytes = 4 * job["seq_len"] * (costs["activation_bytes_per_token"] + 8 * model.vocab)
        is_quick, fits = 2 * job["seq_len"] * macs <= _MACS_MAX, 2 * activation_bytes <= spare_bytes
        changing = comparison.run(job["seq_len"] if is_quick and fits else seq_len)
        if comparison.is_new:
            tokens = min(_MACS_MAX // macs, spare_bytes * job["seq_len"] // activation_bytes, _BATCH_TOKENS_MAX)
            comparison.refuse_mixing_in(min(job.get("sequences", 0), tokens // seq_len))
        if 4 * dense <= spare_bytes and job.get("asked", {}).get("has_other_keys") and comparison.is_new:
            comparison.refuse_other_arguments(with_python_keys(plain.args), is_whole=not left_out)
    with reporting_to(Report(job["steps"])):
        for refuse_coupling in checks_of_last_update:
            refuse_coupling()
    notes = [
        f"{name:.200} changes from one forward pass to the next. Each of a job's processes has its own, so the "
        f"result must not depend on it. {_SCHEDULE}"
        for name in changing[:1]
    ]
    for name in comparison.terms_of_chunks[:1]:
        notes.append(
            f"the term {name} of the loss is not a mean over tokens, so it is that of each token chunk and not of the "
            "whole batch, as under gradient accumulation; torch.chunk_tokens sets their size"
        )
    if seq_len < job["seq_len"] and not (is_quick and fits):
        notes.append(
            f"the model was checked against plain PyTorch only on sequences of {seq_len} tokens, because it is large; "
            "run it with smaller model.args to check it at the job's length"
        )
    if left_out:
        notes.append(
            f"the gradients and updates of {len(left_out)} of the model's {len(model.named)} tensors, from "
            f"{left_out[0]:.200} on, were not checked against plain PyTorch, because they are too large; run the "
            "model with smaller model.args to check all of it"
        )
    return notes


def _containers_of(model: Model) -> list[Any]:
    marker = Marker(model)
    return marker.global_containers() + marker.containers(model.module.modules())


class _Comparison:
    def __init__(self, worker: Worker, plain: Model, seq_len: int) -> None:
        self.worker, self.model, self.plain, self.seq_len = worker, worker.model, plain, seq_len
        # A job that b61307be has admitted is spared the later checks, since it may have to be submitted again.
        self.is_new = not worker.job.get("asked", {}).get("is_admitted")
        self.loads_weights = worker.job.get("asked", {}).get("loads_weights", False)
        # The dense tensors that init.path replaces and nothing trains. A job can tell whether they are still as built.
        self.constants = {
            name: plain.dense[name]
            for name, it in self.model.dense.items()
            if self.loads_weights and not it.requires_grad and name in plain.dense and has_memory(plain.dense[name])
        }
        self.halves = Halves()
        self.reference = Reference(plain, self.halves)
        # The untouched model's tensor for each of the other's.
        names = self.model.named | self.model.dense
        if names.keys() != (theirs := plain.named | plain.dense).keys():
            raise UnsupportedModel(
                "model() returns another model each time; let it depend on its arguments alone"
            )
        self.twins: dict[Tensor, Tensor] = {it: theirs[name] for name, it in names.items()}
        self.names = {it: name for name, it in theirs.items()}
        # The memory that the other form's weights were built in, and which `fit` makes them leave.
        self.left = {name: it.data for name, it in self.model.named.items() if has_memory(it)}
        self.biases_E: list[Tensor] = []
        self.gradients: dict[Tensor, Tensor] = {}
        self.states: dict[Chunk, Tensor] = {}
        self.batches, self.step = itertools.count(), 1
        # Terms of `add_loss` that are not a mean over tokens, and so differ between a chunk and the whole batch.
        self.terms_of_chunks: list[str] = []
        self.layers_with_harmless_hooks: set[int] = set()
        self.sequences = [min(2, worker.job["chunk_sequences"]), 1]

    def fit(self, values: int) -> list[str]:
        """Makes both forms read the same weights. Freezes the tensors beyond `values`, and returns their names."""
        for tensor, twin in self.twins.items():
            if (
                twin not in self.plain.recipes
                and not torch.equal(tensor, twin)
                and tensor not in self._biases()
            ):
                raise UnsupportedModel(
                    f"model() gives {self.names[twin]} other values each time; let it depend on its arguments and "
                    "on the global random generators alone"
                )
        for layer, ours, theirs in zip(
            self.model.layers, self.model.initial_biases_E, self.plain.initial_biases_E
        ):
            if not torch.equal(ours, theirs):
                raise UnsupportedModel(f"model() leaves {layer.bias_name} without values; set it to zero")
        self.optimizer = self.worker.chunks.own and OwnOptimizer(self.plain, keeps_rates=True)
        left_out, first_values = [], dict[object, Tensor]()
        of_experts = {it: layer for layer in self.plain.layers for it in layer.named.values()}
        for weight in sorted(self.plain.named.values(), key=lambda it: it in of_experts):
            recipe, is_included = self.plain.recipes.get(weight), weight.numel() <= values
            if recipe and is_included:
                weight.data = recipe.replay()
            elif recipe and isinstance(layer := of_experts[weight], StackedLayer):
                # Every expert has the first one's values. Only transformers' loop over them leaves that view as it is.
                weight.data = recipe[0].replay().expand(weight.shape)
                with contextlib.suppress(AttributeError):
                    layer.module.config._experts_implementation_internal = "eager"  # type: ignore[union-attr]
            elif recipe:
                if (key := (of_experts[weight], weight.shape)) not in first_values:
                    first_values[key] = recipe.replay()
                weight.data = first_values[key]
            values -= weight.numel() * is_included
            if not is_included and weight.requires_grad:
                left_out.append(self.names[weight.requires_grad_(False)])
        for tensor in self.model.dense.values():
            tensor.data = self.twins[tensor].detach()
        for number, layer in enumerate(self.plain.layers):
            # A bias that is not zero shows that it selects, and does nothing else.
            with seeded(number):
                bias_E = self.plain.initial_biases_E[number] + (layer.bias is not None) * 0.01 * torch.randn(
                    layer.count
                )
            self.biases_E.append(bias_E)
            if layer.bias is not None:
                layer.bias.detach().copy_(bias_E.view_as(layer.bias))
        return left_out

    def _biases(self) -> set[Tensor | None]:
        return {layer.bias for layer in self.model.layers}

    def run(self, full_seq_len: int) -> list[str]:
        """Returns the global variables that change with each pass, and made no difference."""
        self.worker.take_gradient = lambda weight, first, gradient: self._add_gradient(
            weight, None if gradient.shape == weight.shape else slice(first, first + len(gradient)), gradient
        )
        self.views = Views(self.reference)
        if self.is_new:
            refuse_overlap(self.plain)
        for self.step in range(1, TRIAL_STEPS + 1):
            with self._hiding_from_optimizer() if self.step == TRIAL_STEPS else contextlib.nullcontext():
                self._compare_passes(f"step {self.step}", is_training=True)
            if self.step == 1:
                self._refuse_views(is_training=True)
            with _refusing(f"step {self.step}"), reporting_to(Report(self.step)):
                self._update(self.step)
        if full_seq_len > self.seq_len:
            short, self.seq_len, self.sequences = (self.seq_len, self.sequences), full_seq_len, [1, 1]
            self._compare_passes(f"a step with {full_seq_len} tokens in a sequence", is_training=True)
            self.seq_len, self.sequences = short
        if self.reference.asks_for_step:
            # A schedule may switch on a part of the model that the first steps leave out.
            last = self.worker.job["steps"]
            for self.step in range(max(TRIAL_STEPS + 1, last - 1), last + 1):
                self._compare_passes(f"step {self.step}", is_training=True)
            self._refuse_views(is_training=True)
        self._compare_passes("an evaluation", is_training=False)
        self._refuse_views(is_training=False)
        try:
            self._refuse_masked_experts()
        except Exception:
            if self.worker.job["overrides_choices"]:
                raise
            self._note_unbearable("other_choices")
        if self.worker.job.get("moves_bias") or any(it.any() for it in self.model.initial_biases_E):
            for step in sorted({1, self.step}) if self.is_new else ():
                self._refuse_reading_bias(step, metrics_alone=True)
        changing = self._what_passes_change()
        self.worker.guard.mixes_masks = hasattr(self.plain.code, "loss") and self._mixes_masks()
        return changing

    def refuse_other_arguments(self, written: dict[str, Any], is_whole: bool) -> None:
        """Fails if `model()` builds another model from those. Which weights get which random values does not count."""
        if not (names := [name for name, it in written.items() if repr(it) != repr(self.plain.args[name])]):
            return
        try:
            other = build(self.worker.job | {"args": written, "key_order": [], "trial_seq_len": self.seq_len})
        except Exception:
            # It is written for the arguments as a job gives them.
            return
        ours, theirs = (it.named | it.dense for it in (self.plain, other))
        is_same = {name: it.shape for name, it in ours.items()} == {name: it.shape for name, it in theirs.items()}
        if is_same and is_whole:
            for name, it in theirs.items():
                it.data = ours[name].detach()
            for layer, bias_E in zip(other.layers, self.biases_E):
                if layer.bias is not None:
                    layer.bias.detach().copy_(bias_E.view_as(layer.bias))
            references = self.reference, Reference(other, self.halves)

            def agrees(batch: tuple[Tensor, Tensor]) -> bool:
                wanted, found = (it.run(self.step, *batch, True, 1).losses_BS for it in references)
                return bool((found - wanted).norm() <= _TOLERANCES["forward"][self.halves.round] * wanted.norm())

            is_same = any(agrees(self._batch()) for _ in range(_ATTEMPTS))
        if not is_same:
            raise UnsupportedModel(
                f"model() builds another model from model.args.{' and '.join(names)} as you wrote it than as a job gives "
                f"it, which is {self.plain.args[names[0]]!r:.200}. A job makes the keys of a table strings; "
                "pass a list of pairs instead"
            )

    def refuse_mixing_in(self, sequences: int) -> None:
        """Fails if the first or the last of so many sequences has other losses among them than by itself."""
        if sequences <= sum(self.sequences):
            return

        def losses(inputs_BS: Tensor, targets_BS: Tensor) -> Tensor:
            return self.reference.run(self.step, inputs_BS, targets_BS, True, 1).losses_BS

        def differing(batch: tuple[Tensor, Tensor]) -> set[int]:
            whole_BS, tolerance = losses(*batch), _TOLERANCES["forward"][self.halves.round]
            alone = {at: losses(batch[0][at, None], batch[1][at, None])[0] for at in (0, -1)}
            return {at for at, it in alone.items() if (it - whole_BS[at]).norm() > tolerance * it.norm()}

        suspects = {0, -1}
        for _ in range(_ATTEMPTS):
            try:
                suspects &= differing(self._batch(sequences))
            except Exception:
                # A model need not accept more sequences than a token chunk has.
                return
            if not suspects:
                return
        with _refusing(f"a batch of {sequences} sequences"):
            raise _Differs(
                "the loss of one depends on the others, so the model mixes sequences, and a host sees only some of them"
            )

    def refuse_caches(self, unused: Attributes, keys: list[object]) -> None:
        """Building a model runs passes on random tokens, before `init.path` is read, and their items stay in its containers.

        `unused` has them without those `keys`. Fails if a pass depends on the tokens or the weights of the one that filled them.
        """
        as_built, batch = Attributes(self.plain.module.modules(), _containers_of(self.plain)), self._batch()
        weights: list[Tensor] = [
            it for name, it in self.plain.named.items() if self.loads_weights and it.is_contiguous() and name not in self.constants
        ]

        def losses(first: tuple[Tensor, Tensor], others: list[Tensor]) -> Tensor:
            as_built.restore()
            unused.restore()
            before = [it.data for it in others]
            try:
                for tensor, data in zip(others, before):
                    tensor.data = 0.5 * data + 0.01
                self.reference.run(1, *first, True, 1)
            finally:
                for tensor, data in zip(others, before):
                    tensor.data = data
            return self.reference.run(1, *batch, True, 1).losses_BS

        def differs(found: Tensor) -> bool:
            return not torch.allclose(found, wanted, rtol=1e-4, atol=1e-5, equal_nan=True)

        def matter(names: list[str]) -> bool:
            try:
                return differs(losses(batch, [self.constants[it] for it in names]))
            except Exception:
                # It may reject values that it would never have.
                return True

        wanted, found, again = losses(batch, []), losses(self._batch(), weights), losses(batch, [])
        if is_repeatable := torch.equal(again, wanted):
            guard, read = self.worker.guard, those_that_matter(list(self.constants), matter)
            assert isinstance(guard, TrialGuard)
            guard.constants.update(read)
            guard.caches_parameters = any(it in self.plain.named for it in read)
        as_built.restore()
        if is_repeatable and differs(found):
            names = ", ".join(dict.fromkeys(f"`{it}`" for it in keys))
            raise UnsupportedModel(
                f"the first pass leaves something in a dictionary, a list or a global variable ({names:.200}) that depends "
                "on its tokens or on the weights, and later passes read it. A job's first pass has random tokens, and comes "
                "before init.path is read; compute that value in every pass"
            )

    def _refuse_views(self, is_training: bool) -> None:
        if self.is_new:
            assert isinstance(self.worker.guard, TrialGuard)
            passes = self.step, is_training, (sum(self.sequences), self.seq_len)
            changing: dict[str, Tensor] = {
                name: it
                for name, it in self.plain.named.items()
                if it.requires_grad or (self.loads_weights and name not in self.model.dense)
            }
            self.views.refuse(changing, *passes)
            self.worker.guard.constants.update(self.views.those_read(self.constants, *passes))

    @contextlib.contextmanager
    def _hiding_from_optimizer(self) -> Iterator[None]:
        """Fails if an update depends on a number that the passes within it have left behind, however large that must be.

        It also fails if one reads a view of a weight.
        """
        if not self.is_new or not self.optimizer or self.optimizer.is_stock():
            yield
            return
        marker = Marker(self.model)

        def tables() -> list[Any]:
            of_weights = [vars(it) for it in self.model.named.values()]
            found = marker.global_containers() + marker.containers_in(of_weights)
            return [it for it in found if not isinstance(it, set)]

        def numbers() -> dict[tuple[int, object], tuple[Any, Any, int]]:
            return {
                (id(getattr(table, "owner", table)), key): (table, it, it._version if type(it) is Tensor else 0)
                for table in tables()
                for key, it in (table.items() if isinstance(table, Mapping) else enumerate(table))
                if isinstance(it, float) or (type(it) is Tensor and it.is_floating_point() and not it.is_inference())
            }

        before = numbers()
        yield
        left = [
            (table, place[1], it)
            for place, (table, it, version) in numbers().items()
            if place not in before or before[place][1] is not it or before[place][2] != version
        ]
        as_left = Attributes((), tables())

        def update(chunk: Chunk) -> Tensor:
            weights, saved = torch.linspace(-1, 1, chunk.parameters), torch.zeros(chunk.optimizer_values)
            with seeded(UNIT), reporting_to(Report(self.step)), contextlib.suppress(Exception):
                chunk.update(weights, saved, 0.01 * weights.cos(), Rate(1e-3, 1.0), is_first=True)
            return weights.nan_to_num()

        def not_recomputed(chunk: Chunk) -> list[tuple[Any, Any, Any]]:
            """An update that misses a memoised value, and computes the same itself, does not depend on the passes."""
            try:
                for table, key, _ in left:
                    if isinstance(table, dict):
                        table.pop(key, None)
                update(chunk)
                return [
                    (table, key, it)
                    for table, key, it in left
                    if not isinstance(table, dict)
                    or type(table.get(key)) is not type(it)
                    or not torch.equal(torch.as_tensor(table[key]), torch.as_tensor(it))
                ]
            finally:
                as_left.restore()

        def not_memoised(chunk: Chunk) -> list[tuple[Any, Any, Any]]:
            """Nor does one that computes the same in a new worker, if a pass takes that value as it finds it too."""
            try:
                now = marker.globals()
                self.worker.shared_as_built.restore()
                built, values = marker.globals(), {id(it) for _, _, it in scaled}
                names = {name for name, (it, _) in now.items() if id(it) in values}
                names = {it for it in names if it not in built or built[it][0] is not now[it][0] or built[it][1] != now[it][1]}
                stale = {id(built[it][0]) for it in names if it in built}
                for factor in _FACTORS:
                    self.worker.shared_as_built.restore()
                    for (_, key), (table, it, _) in numbers().items():
                        if id(it) in stale:
                            table[key] = (it.detach() if isinstance(it, Tensor) else it) * factor + factor
                    if not torch.equal(update(chunk), wanted):
                        return scaled
                    found = marker.globals()
                    values -= {id(now[it][0]) for it in names if it not in found or found[it][1] != now[it][1]}
                    as_left.restore()
                values &= {id(now[it][0]) for it in names}
                for factor in _FACTORS:
                    scale([it for it in scaled if id(it[2]) in values], factor)
                    given = marker.globals()
                    self._run_unguarded()
                    values -= {id(now[it][0]) for it in names.intersection(changed(given, marker.globals()))}
                    as_left.restore()
                return [it for it in scaled if id(it[2]) not in values]
            except Exception:
                return scaled
            finally:
                as_left.restore()

        def scale(items: list[tuple[Any, Any, Any]], factor: float) -> None:
            for table, key, it in items:
                table[key] = (it.detach() if isinstance(it, Tensor) else it) * factor

        def updated(chunk: Chunk, factor: float) -> Tensor:
            try:
                scale(scaled, factor)
                return update(chunk)
            finally:
                as_left.restore()

        chunks = (*self.worker.chunks.dense, *(it[0] for it in self.worker.chunks.experts))
        memories = [it for name, it in self.left.items() if self.plain.named[name].requires_grad]
        scaled: list[tuple[Any, Any, Any]] = []

        def checksum(chunk: Chunk) -> int:
            return int(updated(chunk, 1.0).view(torch.int32).sum())

        expected = {it: checksum(it) for it in chunks}
        with disturbing(memories):
            differing = [it for it in chunks if checksum(it) != expected[it]]
        if any(checksum(it) == expected[it] for it in differing):
            raise stale_view("a tensor or an array that the optimizer reads", "a weight")
        for chunk in chunks if left else ():
            scaled = not_recomputed(chunk)
            wanted = updated(chunk, 1.0)
            if not all(torch.equal(updated(chunk, it), wanted) for it in _FACTORS):
                scaled = not_memoised(chunk)
                is_same = [torch.equal(updated(chunk, it), wanted) for it in (1.0, *_FACTORS)]
                if is_same[0] and not all(is_same):
                    names = ", ".join(dict.fromkeys(f"`{key}`" for _, key, _ in scaled))
                    raise UnsupportedModel(
                        f"the optimizer depends on a value that the forward pass leaves on a parameter or in a variable "
                        f"({names:.200}). An update runs in any process, which has seen only some token chunks or none. "
                        "Let it depend on the weights, their gradients and `optimizer.state` alone"
                    )

    def _run_unguarded(self) -> None:
        inputs_BS, targets_BS = (it[:1] for it in self._batch())
        this = self.worker.start_pass(UNIT, self.step, inputs_BS, targets_BS, True, WithoutRandomness(self.halves))
        this.is_guarded, this.is_silent = False, True
        take, self.worker.take_gradient = self.worker.take_gradient, lambda *_: None
        try:
            self.worker.run_without_host(this)
        finally:
            self.worker.take_gradient = take

    def _refuse_reading_bias(self, step: int, metrics_alone: bool) -> None:
        """The hosts add the bias to the scores, and the model's own tensor is zero in every pass of a job."""
        batch, choices = [it[:1] for it in self._batch()], dict[int, Tensor]()
        biases = [it.bias.detach() for it in self.model.layers if it.bias is not None]

        def values(size: float) -> dict[str, Tensor]:
            this = self.worker.start_pass(UNIT, step, batch[0], batch[1], True, WithoutRandomness(self.halves))
            this.is_guarded, this.is_silent, found, answer = False, True, {}, list[Tensor]()
            take, self.worker.take_gradient = self.worker.take_gradient, lambda *_: None
            try:
                for bias in biases:
                    bias.copy_(torch.linspace(0, size, bias.numel()).view_as(bias))
                for number, layer in enumerate(self.model.layers):
                    scores_TE = self.worker.advance(this, *answer).tensors[0]
                    chosen_TK = choices.setdefault(number, layer.within_groups(scores_TE).topk(layer.top_k).indices)
                    rows_TD, gates_TK = self.worker.advance(this, chosen_TK).tensors
                    found[f"a gate of {layer.path}"] = gates_TK.detach().clone()
                    answer = [0.5 * rows_TD.detach().tanh()]
                self.worker.advance(this, *answer)
            finally:
                self.worker.abandon(this)
                self.worker.take_gradient = take
                for bias in biases:
                    bias.zero_()
            metrics = {f"the metric {name}": torch.tensor(it) for name, it in this.report.values().items()}
            return metrics if metrics_alone else found | {"the loss": this.this.losses} | metrics

        if biases and (without := values(0.0)):
            biased, again = values(0.25), values(0.0)
            for name, it in without.items():
                # A clock's reading differs anyway.
                if name in again and torch.equal(it, again[name]):
                    if (biased.get(name, it) - it).norm() > 1e-3 * it.norm() + 1e-6:
                        raise UnsupportedModel(
                            f"{name} depends on the routers' selection bias. A job keeps that bias on its hosts and only "
                            "chooses experts with it, so the model would always read zeros. Do not read it; each step's "
                            "record has it, as `bias_e4` of its `layers`"
                        )

    def _mixes_masks(self) -> bool:
        """Whether the last sequence's loss changes if most targets of the first are masked, as a prompt's are."""
        inputs_BS, targets_BS = self._batch()
        masked_BS = targets_BS.clone()
        masked_BS[0, : 3 * self.seq_len // 4] = IGNORED_TARGET
        try:
            whole_S, beside_masks_S = (
                self.reference.run(self.step, inputs_BS, it, True, 1).losses_BS[-1]
                for it in (targets_BS, masked_BS)
            )
        except Exception:
            # A job without masks never meets this error, and one with them fails with it.
            return False
        return bool((whole_S - beside_masks_S).norm() > _TOLERANCES["gradient"][0] * whole_S.norm())

    def _refuse_masked_experts(self) -> None:
        """A bias may choose any expert. If the router masks it, its gate is zero, and no drop is published."""
        batch = [it[:1] for it in self._batch()]
        for layer, (as_written, best_TK, gates_TK), (steered, worst_TK, steered_TK) in zip(
            self.model.layers, self._gates(batch, takes_worst=False), self._gates(batch, True)
        ):
            has_choice = self.is_new and not torch.equal(best_TK.sort().values, worst_TK.sort().values)
            if has_choice and torch.equal(gates_TK, steered_TK) and _are_gates_of(gates_TK, best_TK):
                raise UnsupportedModel(
                    f"the gates of {layer.path} are its router's best scores, whichever experts are chosen. A bias or "
                    "rerouting would give a token the gate of another expert. Take the gates and the choices from one "
                    "call, or gather the scores by the choices"
                )
            if steered and not as_written:
                raise UnsupportedModel(
                    f"the router of {layer.path} masks some of its experts, or gives them a gate of zero. A bias or "
                    "rerouting would send tokens there that then add nothing. Let it score all its experts, or limit "
                    'groups as DeepSeek does; or set balance.controller to "aux" and balance.capacity_factor to inf'
                )

    def _gates(self, batch: list[Tensor], takes_worst: bool) -> list[tuple[bool, Tensor, Tensor]]:
        """For each layer, whether a gate is masked, the chosen scores and the gates. A large bias makes the worst choices."""
        this = self.worker.start_pass(
            UNIT, self.step, batch[0], batch[1], False, WithoutRandomness(self.halves)
        )
        answer, found = list[Tensor](), []
        try:
            for layer in self.model.layers:
                (scores_TE,) = self.worker.advance(this, *answer).tensors
                chosen_TK = (
                    layer.within_groups(-scores_TE if takes_worst else scores_TE).topk(layer.top_k).indices
                )
                rows_TD, gates_TK = self.worker.advance(this, chosen_TK).tensors
                # The gates of an `Experts` may be anything, so only its scores show a mask.
                is_masked_TK = isinstance(layer, StackedLayer) | (scores_TE.gather(1, chosen_TK) == 0)
                is_masked = bool((is_masked_TK & (gates_TK.nan_to_num() == 0)).any())
                found.append((is_masked, scores_TE.gather(1, chosen_TK), gates_TK.clone()))
                answer = [torch.zeros_like(rows_TD)]
        finally:
            self.worker.abandon(this)
        return found

    def _batch(self, sequences: int = 0) -> tuple[Tensor, Tensor]:
        with seeded(self.model.seed, "check", next(self.batches)):
            tokens = torch.randint(self.model.vocab, (sequences or sum(self.sequences), self.seq_len + 1))
        return tokens[:, :-1].contiguous(), tokens[:, 1:].contiguous()

    def _compare_passes(self, when: str, is_training: bool) -> None:
        self._compare_or_refuse(when, is_training)
        if self.halves.are_seen:
            self.halves.are_widened = True
            try:
                self._compare_or_refuse(f"{when}, computed in float32,", is_training)
            except (AssertionError, RuntimeError, TypeError, ValueError):
                # The model's code depends on the types themselves. Its gradients as written must then be taken again.
                self.halves.are_widened = False
                self._compare_or_refuse(when, is_training)
            self.halves.are_widened = False

    def _compare_or_refuse(self, when: str, is_training: bool) -> None:
        for _ in range(_ATTEMPTS):
            try:
                return self._compare_once(is_training, is_whole=not self.terms_of_chunks)
            except _Differs as difference:
                first = difference
                if isinstance(difference, _TermsDiffer):
                    self.terms_of_chunks = difference.names
        if isinstance(first, _RuinedByRounding):
            with _refusing(when):
                raise first
        self._refuse_views(is_training)
        with contextlib.suppress(AssertionError, LookupError, RuntimeError, TypeError, ValueError):
            self._refuse_reading_bias(self.step, metrics_alone=False)
        hint = "".join(
            f"; {name} changes with each pass. {_SCHEDULE}" for name in self._what_passes_change()[:1]
        )
        if str(first).startswith("the gradient") and not hint:
            hint = ". If a hook or an autograd function adds a gradient of its own, pass that term to add_loss instead"
        assert isinstance(self.worker.guard, TrialGuard)
        stale = "".join(
            f". Passes change {name}, and a job does not carry that to the next; if one reads it, assign it first in "
            "every pass, in an evaluation too"
            for name in self.worker.guard.left_behind()[:1]
        )
        with _refusing(when, hint + stale):
            if isinstance(first, _ExpertsDiffer):
                raise first
            self._compare_once(is_training, is_whole=False)
        with _refusing(when, hint):
            raise _Differs(
                f"{first}. It agrees if the batch is cut into chunks, so something in the model or its loss mixes "
                "sequences, or is not linear in the gradient. A host sees only some sequences. For a balance loss, "
                'give the job `balance.controller = "aux"`'
            )

    def _compare_once(self, is_training: bool, is_whole: bool) -> None:
        inputs_BS, targets_BS = self._batch()
        chunks = list(zip(torch.split(inputs_BS, self.sequences), torch.split(targets_BS, self.sequences)))
        self.plain.module.zero_grad()
        self.gradients.clear()
        parts = [(inputs_BS, targets_BS)] if is_whole else chunks
        variables = Marker(self.plain).globals()
        expected = _joined(
            [self.reference.run(self.step, *it, is_training, targets_BS.numel()) for it in parts]
        )
        self.worker.guard.renews_variables |= bool(touched(variables, Marker(self.plain).globals()))
        scale = 1.0 if self.halves.round else _LOSS_SCALE
        self._run_adapted(chunks, expected, is_training, scale)
        trained = [it for it in self.plain.named.values() if it.requires_grad and is_training]
        wanted = {it: torch.zeros(()) if it.grad is None else it.grad.to_dense() for it in trained}
        # A gradient that is zero in theory is all rounding.
        squares = sum(it.norm().item() ** 2 for it in wanted.values())
        floor = 0.01 * math.sqrt(squares / max(1, sum(it.numel() for it in trained)))
        for weight in reversed(trained):
            found = self.gradients.pop(weight, torch.zeros(())).div_(scale * targets_BS.numel())
            name = f"the gradient of {self.names[weight]}"
            self._compare(name, "gradient", found, wanted[weight], floor * math.sqrt(weight.numel()))

    def _run_adapted(
        self, chunks: list[tuple[Tensor, Tensor]], expected: Outcome, is_training: bool, scale: float
    ) -> None:
        passes = [
            self.worker.start_pass(UNIT, self.step, *it, is_training, WithoutRandomness(self.halves), scale)
            for it in chunks
        ]
        sizes = [inputs_BS.numel() for inputs_BS, _ in chunks]
        answers: list[Any] = [()] * len(passes)
        of_first: list[tuple[Tensor, ...]] = []
        routed: dict[int, list[tuple[Tensor, Tensor, Tensor]]] = {}
        due = [(kind, layer) for layer in range(len(self.model.layers)) for kind in ("scores", "rows")]
        due += [
            ("output_gradient", layer) for layer in reversed(range(len(self.model.layers))) if is_training
        ]
        try:
            for position, (kind, layer) in enumerate([*due, ("done", -1)]):
                of_first.append(tuple(it.clone() for it in answers[0]))
                stops = [self.worker.advance(it, *answer) for it, answer in zip(passes, answers)]
                if position == 2 * len(self.model.layers):
                    losses_B = torch.cat([it.this.losses for it in passes])
                    self._compare("the loss", "forward", losses_B, expected.losses_BS.double().sum(1))
                    if terms := self._differing_terms(passes, sizes, expected):
                        raise _TermsDiffer(terms)
                if any((it.kind, -1 if it.layer is None else it.layer) != (kind, layer) for it in stops):
                    raise UnsupportedModel(
                        f"the {'backward' if kind == 'output_gradient' else 'forward'} pass did not reach "
                        f"{self.model.layers[layer].path} in its turn; every pass must use each MoE layer once, in the "
                        "same order, and its loss must depend on them all"
                    )
                if kind == "done":
                    return self._compare_metrics(passes[0].report, chunks[0], of_first)
                path, chosen = self.model.layers[layer].path, torch.split(expected.chosen_TK[layer], sizes)
                if kind == "scores":
                    self._compare_choices(layer, torch.cat([it.tensors[0] for it in stops]), expected)
                    answers = [(it,) for it in chosen]
                elif kind == "rows":
                    if self.is_new and self.model.layers[layer] in passes[0].calls:
                        refuse_other_calls(self.worker, passes[0])
                    routed[layer] = [
                        (it.tensors[0].detach().clone(), it.tensors[1].detach().clone(), its)
                        for it, its in zip(stops, chosen)
                    ]
                    rows_TD = torch.cat([it[0] for it in routed[layer]])
                    self._compare(f"the input of {path}", "forward", rows_TD, expected.rows_TD[layer])
                    answers = [(self._experts_forward(layer, is_training, *it),) for it in routed[layer]]
                    outputs_TD = torch.cat([it for (it,) in answers])
                    try:
                        self._compare(
                            f"the output of {path}", "forward", outputs_TD, expected.outputs_TD[layer]
                        )
                    except _Differs as difference:
                        raise _ExpertsDiffer(difference) from None
                    if self.is_new and is_training and self.step >= TRIAL_STEPS:
                        self._compare_rounded(layer, outputs_TD, *map(torch.cat, zip(*routed[layer])))
                else:
                    pairs = zip(routed[layer], stops)
                    answers = [self._experts_backward(layer, *it, stop.tensors[0]) for it, stop in pairs]
        finally:
            for it in passes:
                self.worker.abandon(it)

    def _compare_rounded(self, layer: int, outputs_TD: Tensor, rows_TD: Tensor, *routing_TK: Tensor) -> None:
        """A large column coarsens its neighbours, and a whole number may arrive a little too low.

        An expert with jumps, such as a `sign`, magnifies any rounding. So this must do far more harm than one that treats
        each column by itself and keeps whole numbers.
        """

        def harm(given_TD: Tensor) -> float:
            try:
                found_TD = self._experts_forward(layer, True, given_TD, *routing_TK)
            except (AssertionError, IndexError, RuntimeError, ValueError):
                return 1.0
            return float((found_TD - outputs_TD).norm() / outputs_TD.norm().clamp(min=1e-30))

        for precision in ("int8", "bf16"):
            if not (of_job := harm(experts.rounded(rows_TD, precision))) > _ROUNDING_MAX:
                continue
            unit_D = rows_TD.square().mean(0).sqrt().clamp(min=1e-30) / 24
            fair_TD = rows_TD.where((rows_TD == rows_TD.round()).all(0), (rows_TD / unit_D).round() * unit_D)
            if not of_job > 2 * harm(fair_TD):
                continue
            if precision == self.worker.job.get("row_precision"):
                raise _RuinedByRounding(
                    f"the output of {self.model.layers[layer].path} is off by {of_job:.0%} once its rows are rounded to "
                    f'{precision}, as they are on their way to the experts. Set exchange.precision to "f32" if a column '
                    "holds an id, a position or other values that are far larger than the rest"
                )
            self._note_unbearable(precision)

    def _note_unbearable(self, what: str) -> None:
        """This job does not need it, but a fork might."""
        assert isinstance(self.worker.guard, TrialGuard)
        self.worker.guard.bears.discard(what)

    def _compare_metrics(
        self, found: Report, chunk: tuple[Tensor, Tensor], answers: list[tuple[Tensor, ...]]
    ) -> None:
        """A chunk must report the same when no other takes turns with it. A clock's reading differs anyway."""

        def alone() -> dict[str, list[float]]:
            this = self.worker.start_pass(UNIT, self.step, *chunk, True, WithoutRandomness(self.halves))
            for answer in answers[: 2 * len(self.model.layers) + 1]:
                self.worker.advance(this, *(it.clone() for it in answer))
            self.worker.abandon(this)
            return this.report.metrics

        if not found.metrics or self.step == 1:
            return
        take, self.worker.take_gradient = self.worker.take_gradient, lambda *_: None
        for name, wanted in alone().items():
            if not all(math.isclose(*it, rel_tol=1e-4) for it in zip(found.metrics.get(name, ()), wanted)):
                if alone().get(name) == wanted:
                    raise UnsupportedModel(
                        f"the metric {name} depends on the other passes that take turns in one process. Assign a value "
                        "that a pass keeps to a module's attribute, and not to another package's object"
                    )
        self.worker.take_gradient = take

    def _differing_terms(self, passes: list[Suspended], sizes: list[int], expected: Outcome) -> list[str]:
        def found(name: str) -> float:
            return sum(it.report.values().get(name, 0.0) * size for it, size in zip(passes, sizes))

        tolerance = _TOLERANCES["forward"][self.halves.round]
        return [
            name
            for name, it in expected.terms.items()
            if not math.isclose(found(name), it, rel_tol=tolerance)
        ]

    def _compare_choices(self, layer: int, scores_TE: Tensor, expected: Outcome) -> None:
        chosen_TK, slack = expected.chosen_TK[layer], _TOLERANCES["forward"][self.halves.round]
        if chosen_TK.shape[1] != self.model.top_k:
            raise UnsupportedModel(
                f"{self.model.layers[layer].path} gets {chosen_TK.shape[1]} choices in step {self.step}, and got "
                f"{self.model.top_k} before; keep its top-k the same"
            )
        biased_TE = scores_TE + self.biases_E[layer]
        best_TK = self.model.layers[layer].within_groups(biased_TE).topk(self.model.top_k).values
        is_wrong_T = (
            (biased_TE.gather(1, chosen_TK).sort(descending=True).values - best_TK).abs() > slack
        ).any(1)
        # Where two groups tie, a token's choices differ by more than rounding.
        if is_wrong_T.float().mean() > (0.25 if self.halves.round else 0.02) * (self.model.groups > 1):
            raise _Differs(
                f"the choices for {self.model.layers[layer].path} differ for {int(is_wrong_T.sum())} tokens"
            )

    def _each_expert(
        self, layer: int, is_training: bool, chosen_TK: Tensor
    ) -> Iterator[tuple[int, Callable[[], None], Tensor, Tensor]]:
        guard, module = self.worker.guard, self.model.layers[layer].module
        assert isinstance(guard, TrialGuard)
        self.worker.prepare_experts(is_training)
        forbidden = {
            it.untyped_storage().data_ptr(): name for name, it in self.model.dense.items() if it.numel()
        }

        @contextlib.contextmanager
        def observed(one: nn.Module) -> Iterator[Callable[[], None]]:
            def begin_backward() -> None:
                # The variables that this changes are not the expert's doing.
                with _disable_current_modes():
                    observing.close()
                    give_backward_variables()
                    observing.enter_context(guard.observing_experts(one))

            variables = self.worker.expert_variables.given(self.step, is_training, layer, self.seq_len)
            with variables as give_backward_variables, contextlib.ExitStack() as observing:
                observing.enter_context(guard.observing_experts(one))
                yield begin_backward

        for expert in sorted(set(chosen_TK.flatten().tolist())):
            for weight in self.model.layers[layer].weights(expert):
                weight.value.data = weight.part_of(self.twins[weight.source].detach())
            with observed(module[expert] if isinstance(module, Experts) else module) as begin_backward:
                seed(UNIT)
                with WithoutRandomness(self.halves, forbidden):
                    yield expert, begin_backward, *torch.where(chosen_TK == expert)  # type: ignore[misc]

    def _experts_forward(
        self, layer: int, is_training: bool, rows_TD: Tensor, gates_TK: Tensor, chosen_TK: Tensor
    ) -> Tensor:
        outputs_TD = torch.zeros_like(rows_TD)
        for expert, _, tokens, choices in self._each_expert(layer, is_training, chosen_TK):
            outputs_RD = experts.forward(self.model.layers[layer], expert, rows_TD[tokens])
            outputs_TD.index_add_(0, tokens, outputs_RD * gates_TK[tokens, choices, None])
        return outputs_TD

    def _experts_backward(
        self, layer: int, rows_TD: Tensor, gates_TK: Tensor, chosen_TK: Tensor, d_outputs_TD: Tensor
    ) -> tuple[Tensor, ...]:
        d_rows_TD, d_gates_TK = torch.zeros_like(rows_TD), torch.zeros_like(gates_TK)
        for expert, begin_backward, tokens, choices in self._each_expert(layer, True, chosen_TK):
            with reporting_to(Report(self.step)) as of_hooks:
                d_rows_RD, d_gates_TK[tokens, choices], gradients = experts.backward(
                    self.model.layers[layer],
                    expert,
                    rows_TD[tokens],
                    gates_TK[tokens, choices],
                    d_outputs_TD[tokens],
                    begin_backward,
                )
            if self.is_new and of_hooks.asked_for_step:
                self._refuse_hooks_with_schedules(layer)
            d_rows_TD.index_add_(0, tokens, d_rows_RD)
            for weight in self.model.layers[layer].weights(expert):
                if weight.value in gradients:
                    self._add_gradient(weight.source, weight.row, gradients[weight.value])
        return d_rows_TD, d_gates_TK, torch.zeros(self.model.experts)

    def _refuse_hooks_with_schedules(self, layer: int) -> None:
        """A hook on stacked experts may ask for the step if it gives the same in each. The hosts of earlier releases tell it 0."""
        it, steps = self.model.layers[layer], self.worker.job["steps"]
        if layer in self.layers_with_harmless_hooks:
            return

        def is_harmless(weight: Weight) -> bool:
            def hooked(step: int) -> Tensor:
                with reporting_to(Report(step)), contextlib.redirect_stdout(None), seeded(UNIT):
                    return experts.hooked(weight, torch.linspace(-1, 1, weight.value.numel()).view_as(weight.value))

            count = min(_STEPS_REHEARSED, max(TRIAL_STEPS, _VALUES_MAX // weight.source.numel()))
            tried, wanted = {*range(1, min(steps, count)), *range(steps, 0, -(steps // count + 1))}, hooked(0)
            return all(torch.equal(hooked(step), wanted) for step in tried)

        with contextlib.suppress(ArithmeticError):
            if isinstance(it, StackedLayer) and all(is_harmless(w) for w in it.weights(0) if w.source._backward_hooks):
                self.layers_with_harmless_hooks.add(layer)
                self.worker.guard.hooks_ask_for_step = True
                return
        raise UnsupportedModel(
            f"a hook on a weight of {it.path} uses current_step(). It runs with the experts, whose gradients must not depend "
            "on the step; apply that schedule in your own optimizer"
        )

    def _add_gradient(self, weight: Tensor, row: int | slice | None, gradient: Tensor) -> None:
        if (twin := self.twins[weight]).requires_grad:
            if twin not in self.gradients:
                self.gradients[twin] = torch.zeros(twin.shape)
            (self.gradients[twin] if row is None else self.gradients[twin][row]).add_(gradient.detach())

    @torch.no_grad()
    def _update(self, step: int) -> None:
        trained = [it for it in self.plain.named.values() if it.grad is not None]
        if not self.optimizer:
            # The job's own optimizer needs no check. Any move will do to wake the weights that begin at zero.
            for weight in trained:
                weight.add_(weight.grad.to_dense().sign(), alpha=-1e-4)  # type: ignore[union-attr]
            return
        rate, found = Rate(self.worker.job["optimizer"]["lr"] / step, 1 / step), []
        for chunk in itertools.chain(self.worker.chunks.dense, *self.worker.chunks.experts):
            twins = [(self.twins[it.source], slice(None) if it.row is None else it.row) for it in chunk.parts]
            if not any(twin.requires_grad for twin, _ in twins):
                continue
            twins = [(twin, row if twin.ndim else ...) for twin, row in twins]  # type: ignore[misc]
            weights = torch.cat([twin[row].flatten() for twin, row in twins])
            gradient = torch.cat(
                [
                    (twin[row] * 0 if twin.grad is None else twin.grad.to_dense()[row]).flatten()
                    for twin, row in twins
                ]
            )
            before = weights.clone()
            state = self.states.setdefault(chunk, torch.zeros(chunk.optimizer_values))
            with WithoutRandomness(self.halves):
                skipped = [it for it in chunk.parts if self.twins[it.source].grad is None]
                chunk.update(weights, state, gradient, rate, step == 1, skipped)
            sizes = [math.prod(it.shape) for it in chunk.parts]
            moves = [it.norm().item() for it in torch.split(weights - before, sizes)]
            found += [it for it in zip(twins, torch.split(weights, sizes), moves) if it[0][0].requires_grad]
        with torch.enable_grad(), WithoutRandomness(self.halves):
            self.optimizer.step_whole(rate, self.worker.chunks.sets_rates)
        for (twin, row), values, moved in found:
            error = (values - twin[row].flatten()).norm().item()
            if not error <= _TOLERANCES["update"][0] * moved + 1e-6 * values.norm().item():
                raise _Differs(
                    f"the update of {self.names[twin]} is off by {error:.1e}, and is {moved:.1e} in all. The optimizer "
                    "runs for one expert or a few tensors at a time, so it must treat each of them by itself, and keep "
                    "what it remembers in `optimizer.state`. To clip the gradient's norm, set optimizer.clip_norm"
                )
        for tensor in self.model.dense.values():
            tensor.data = self.twins[tensor].detach()

    def _what_passes_change(self) -> list[str]:
        """The same batch twice must leave the same behind, or the model counts something that may matter later.

        A job would reset such an attribute, so that is refused. Global variables are returned.
        """
        batch, states, scripted = self._batch(), [], []
        marker = Marker(self.plain, sees_scripts=True)
        prefixes = {it: f"the attribute {path}." for path, it in self.plain.module.named_modules()}
        for _ in range(2):
            self.plain.module.zero_grad()
            self.reference.run(self.step, batch[0][:1], batch[1][:1], True, 1)
            states.append(self.reference.remembered())
            scripted.append(marker.marks(scripted_values(prefixes)) | marker.globals())
        changing = [
            name for name, it in states[1].items() if name not in states[0] or states[0][name][1] != it[1]
        ]
        if name := next((it for it in changing if not it.startswith(SHARED)), None):
            raise UnsupportedModel(
                f"{name} changes from one forward pass to the next, but every pass of a job begins with the model as "
                f"it was built, and each host runs other passes. {_SCHEDULE}"
            )
        counts = changing + (changed(*scripted) if self.is_new else [])
        if counts and self._depends_on_global_counts(batch[0][:1], batch[1][:1]):
            raise UnsupportedModel(
                f"{counts[0]} counts passes, and the loss depends on that later. Each of a job's processes would count "
                f"for itself. {_SCHEDULE}"
            )
        return changing

    def _depends_on_global_counts(self, inputs_BS: Tensor, targets_BS: Tensor) -> bool:
        """Whether the loss changes if they are advanced by many passes. A count that is only printed does no harm."""

        def losses() -> Tensor:
            return self.reference.run(self.step, inputs_BS, targets_BS, True, 1).losses_BS

        before, wanted = Marker(self.plain).global_counts(), losses()
        after = Marker(self.plain).global_counts()
        for passes in (self.worker.job["steps"], 1 << 20):
            for place, (table, count) in before.items():
                table[place[1]] = count + passes * (after.get(place, (table, count))[1] - count)
            if not torch.equal(losses(), wanted):
                return True
        return False

    def _compare(self, name: str, kind: str, found: Tensor, wanted: Tensor, floor: float = 0.0) -> None:
        error, size = (found - wanted).norm().item(), wanted.norm().item()
        if not math.isfinite(size):
            raise UnsupportedModel(f"{name} is not finite, in plain PyTorch too")
        if not error <= _TOLERANCES[kind][self.halves.round] * max(size, floor):
            raise _Differs(f"{name} is off by {error / max(size, floor, 1e-30):.2%}")


def _are_gates_of(gates_TK: Tensor, scores_TK: Tensor) -> bool:
    """Whether they vary, and are a multiple of those scores or of their shares."""
    gates_TK, scores_TK = gates_TK.sort().values, scores_TK.sort().values
    ratios = gates_TK / scores_TK, gates_TK / scores_TK * scores_TK.sum(1, keepdim=True)
    spread = gates_TK.std() / gates_TK.mean().abs()
    return bool(spread > 1e-5) and any(it.std() / it.mean().abs() < 0.1 * spread for it in ratios)


def _joined(outcomes: list[Outcome]) -> Outcome:
    def join(field: str) -> dict[int, Tensor]:
        return {
            layer: torch.cat([getattr(it, field)[layer] for it in outcomes]) for layer in outcomes[0].rows_TD
        }

    losses_BS = torch.cat([it.losses_BS for it in outcomes])
    terms = {
        name: sum(it.terms.get(name, 0.0) for it in outcomes) for each in outcomes for name in each.terms
    }
    return Outcome(join("rows_TD"), join("chosen_TK"), join("outputs_TD"), losses_BS, terms)


@contextlib.contextmanager
def _refusing(when: str, hint: str = "") -> Iterator[None]:
    try:
        yield
    except _Differs as difference:
        raise UnsupportedModel(
            f"a job would not compute what this model does in plain PyTorch. In {when} of a trial, {difference}{hint}. "
            "docs/guide/own-models.md lists the usual causes"
        ) from None
