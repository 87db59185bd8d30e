"""Answers a host's requests, one at a time.

- A worker owns no weights. Its modules' parameters are views of the host's read-only memory, and each request says
  where.
- Between requests it keeps only its suspended passes, so any worker gives the same answer.

Shapes: B sequences, S positions, T = B * S tokens, D hidden size, E experts, K choices, R rows of one expert,
W its inner width, P = 2 * W.
"""

from __future__ import annotations

import collections
import contextlib
import dataclasses
import itertools
import json
import math
import os
import sys
from collections.abc import Callable, Iterable, Iterator
from typing import Any, NoReturn

import torch
from torch import Tensor

from .._arguments import in_order
from .._experts import UnsupportedModel
from .._layers import ListedLayer, StackedLayer
from .._model import IGNORED_TARGET, Model
from .._reporting import Report, detach_compiled_metrics, reporting_to
from .._seeds import seed
from .._trace import Attributes, AttributesAndClasses
from . import experts, swiglu
from .channel import Channel, GradientWindow, SharedMemory
from .expert_variables import ExpertVariables
from .guard import TRIAL_STEPS, Beginning, Guard, TrialGuard, name_writes
from .optimizers import Chunks
from .other_calls import answer_another_call
from .own_optimizer import Rate
from .passes import HostRuntime, OtherChoices, Pass, Stop
from .real_batches import refuse_mixing_in_chunk
from .short_passes import (
    is_sampled,
    refuse_mixed_gradients, refuse_mixing,
    refuse_mixing_among_many,
    refuse_mixing_in_experts,
    refuse_other_calls,
    refuse_reading,
    refuse_views,
)
from .switches import Switches
from .turns import Turns, Values
from .vocabulary import is_stock, loss_in_blocks, use_sparse_embedding

# As in crates/model/src/engine.rs.
_EVALUATION_UNIT = 0
# As in crates/engine-torch/src/self_test.rs. What it prints would pass for that of step 1.
_SELF_TEST_STEP = 0
_CALLS_KEPT = 256


def predates_guard(job: dict[str, Any]) -> bool:
    """See `Probe::observed` in crates/model/src/torch/probe.rs."""
    return not job["is_trial"] and "observed" not in job


def build(job: dict[str, Any], before_passes: Callable[[Model], None] | None = None) -> Model:
    args = in_order(job["args"], job["key_order"]) if job.get("key_order") else job["args"]
    arguments = job["vocab"], args, job["seed"], job["trial_seq_len"]
    with reporting_to(Report(1)):
        folder, saves_buffers = os.environ["TRIMTAB_CODE"], not job["predates_check"]
        return Model(folder, *arguments, saves_buffers=saves_buffers, before_passes=before_passes)


class _Flat:
    """Tensors that lie end to end in a flat vector."""

    def __init__(self, tensors: Iterable[Tensor]) -> None:
        self.tensors = list(tensors)
        self.offsets = [0, *itertools.accumulate(it.numel() for it in self.tensors)]

    def place(self, memory: SharedMemory, start: int) -> None:
        for tensor, offset in zip(self.tensors, self.offsets):
            tensor.data = memory.tensor(start + offset, tensor.shape)


@dataclasses.dataclass
class Suspended:
    """A pass, and what must be put back before it goes on."""

    this: Pass
    is_training: bool
    attributes: Attributes
    report: Report
    batch: tuple[Tensor, Tensor]
    beginning: Beginning
    is_compiled: bool = False
    is_silent: bool = False
    is_guarded: bool = True
    checks_model: bool = False
    switch: UnsupportedModel | None = None
    weights: int = 0
    modes_set: int = 0
    turns: Turns = dataclasses.field(default_factory=lambda: Turns([], []))
    calls: dict[StackedLayer, Any] = dataclasses.field(default_factory=dict)
    choices_of_calls: dict[StackedLayer, Tensor] = dataclasses.field(default_factory=dict)
    attempts: dict[StackedLayer, int] = dataclasses.field(default_factory=dict)
    first_attributes: Attributes | None = None

    def begin_again(self) -> None:
        """Its thread must have ended."""
        self.this, self.attributes = Pass(self.this.unit, self.this.work), self.first_attributes or self.attributes
        for kept in (self.report.metrics, self.report.terms, self.calls, self.choices_of_calls):
            kept.clear()


class Worker:
    """It is built before the fork, and each process then calls `serve` on its own copy.

    Attributes:
        take_gradient: Is given a dense parameter, a row of it, and its gradient from that row on, as a backward pass
            yields them.
        guard: Judges every pass.
        shared: What holds the global variables and those of closures.
        shared_as_built: Those, as a new worker has them.
        arrays_as_built: Likewise the values of the small tensors and arrays in them.
        calls_tried: Hashes of the latest arguments that `refuse_other_calls` has found harmless.
        may_differ_by_chance: Whether `refuse_mixing` has seen the model as it is written differ from itself.
        swiglu_width: That of all experts, if `swiglu` runs them. Otherwise it is 0.
        viewed: The memory that trained weights were built in, for those of which something may hold a view.
    """

    def __init__(self, model: Model, job: dict[str, Any]) -> None:
        self.model, self.job = model, job
        self.viewed = model.viewed_weights()
        if predates_guard(job):
            model.route_as_before_the_guard(unmasks_gates=True)
        with reporting_to(Report(1)):
            self.chunks = Chunks(model, job, predates_guard(job))
        self.runtime = HostRuntime(model.layers, job["has_aux_loss"], job["is_trial"])
        model.hand_over(self.runtime, job.get("sends_router_inputs", False))
        self.take_gradient: Callable[[Tensor, int, Tensor], None] = lambda weight, first, gradient: None
        runs_users_code = not is_stock(model)
        self._eager_loss: Callable[[Tensor, Tensor], Tensor] = model.loss
        if not job["compile"]:
            use_sparse_embedding(model)
            self._eager_loss = loss_in_blocks(model, self._take) or model.loss
        self._dense, self._dense_start = _Flat(model.dense.values()), -1
        for weight in self._dense.tensors:
            if weight.requires_grad:
                weight.register_post_accumulate_grad_hook(self._hand_over_gradient)  # type: ignore[no-untyped-call]
        self._initial = [weight.detach().reshape(-1) for weight in self._dense.tensors]
        is_compiled = job["compile"] and not job["is_trial"]
        detach_compiled_metrics("detaches_metrics" in json.loads(job.get("observed") or "{}"))
        self._loss = torch.compile(model.loss) if is_compiled else self._eager_loss
        # A pass does not enter the experts, and they are many.
        listed = (
            expert for layer in model.layers if isinstance(layer, ListedLayer) for expert in layer.module
        )
        of_experts = {module for expert in listed for module in expert.modules()}
        self._modules = [it for it in model.module.modules() if it not in of_experts]
        self.guard = TrialGuard(model) if job["is_trial"] else Guard(model, job.get("observed"))
        self._constants = {name: model.dense[name].data for name in sorted(self.guard.constants)}
        self._containers = self.guard.containers(self._modules)
        self._attributes_as_built = AttributesAndClasses(self._modules, self._containers)
        self.shared = self.guard.shared_containers(self._modules)
        self.shared_as_built = Attributes((), self.shared)
        self._arrays = [] if job["is_trial"] else self.guard.small_arrays()
        self.arrays_as_built = Values([], self._arrays)
        self._of_experts = list(of_experts)
        in_experts = self.guard.containers(self._of_experts) if self.guard.tries_large_batches else ()
        self._experts_as_built = AttributesAndClasses(self._of_experts, in_experts)
        self._may_mix = not predates_guard(job) and (runs_users_code or self.guard.has_schedule)
        self.may_differ_by_chance = False
        self.calls_tried: collections.deque[int] = collections.deque(maxlen=_CALLS_KEPT)
        self._experts_are_training, self.modes_set = True, 0
        self._switches = Switches(self)
        self._passes: dict[int, Suspended] = {}
        self.swiglu_width = swiglu.width_of(model)
        self.expert_variables = ExpertVariables(self)

    def start_pass(
        self,
        unit: int,
        step: int,
        inputs_BS: Tensor,
        targets_BS: Tensor,
        is_training: bool,
        around: Any = None,
        loss_scale: float = 1.0,
        target_share: float = 1.0,
        is_eager: bool = False,
        is_forward_only: bool = False,
    ) -> Suspended:
        """`around` is a context manager for the pass's thread."""
        # An evaluation is too rare to repay compiling the model a second time.
        is_eager = is_eager or self.job["is_trial"] or not is_training
        stands_for_compiled = is_training and self.job["compile"] and is_eager
        report = Report(step, is_open=is_training, stands_for_compiled=stands_for_compiled)
        beginning = Beginning(step, is_training, kind=(inputs_BS.shape, step > TRIAL_STEPS))
        self.guard.admit(beginning, targets_BS)

        def work(this: Pass) -> None:
            with (
                torch.set_grad_enabled(is_training and not is_forward_only),
                around or contextlib.nullcontext(),
                self.guard.observing(beginning),
            ):
                losses_BS = (self._eager_loss if is_eager else self._loss)(inputs_BS, targets_BS)
                this.expect_layers(len(self.model.layers))
                this.losses = losses_BS.detach().double().sum(1)
                report.is_open = False
                if is_training and not is_forward_only:
                    if losses_BS.detach()[
                        targets_BS == IGNORED_TARGET
                    ].nan_to_num().any() and not predates_guard(self.job):
                        raise UnsupportedModel(
                            "loss() is not zero where the target is -100, as it is for a prompt. A job divides the sum "
                            "by the other targets, so multiply it by `targets != -100`, or pass that term to add_loss"
                        )
                    # The host divides by the step's targets, and a term is a mean over all its tokens.
                    terms = sum(report.terms.values()) * (targets_BS.numel() * target_share)
                    (loss_scale * (losses_BS.sum() + terms)).backward()  # type: ignore[no-untyped-call]

        batch = inputs_BS, targets_BS
        is_compiled = self.job["compile"] and not is_eager
        return Suspended(Pass(unit, work), is_training, self._attributes_as_built, report, batch, beginning, is_compiled)

    def run_without_host(self, suspended: Suspended) -> None:
        """Runs a whole pass, in which the experts answer with zeros."""
        model, (kind, layer, tensors) = self.model, self.advance(suspended)
        while layer is not None:
            if kind == "scores":
                answer = [tensors[0].topk(model.top_k).indices]
            else:
                zeros = torch.zeros(tensors[0].shape), torch.zeros(len(tensors[0]), model.top_k)
                answer = [zeros[0]] if kind == "rows" else [*zeros, torch.zeros(model.experts)]
            kind, layer, tensors = self.advance(suspended, *answer)

    def advance(self, suspended: Suspended, *answer: Tensor) -> Stop:
        """Runs a pass to its next stop."""
        try:
            return self.advance_once(suspended, *answer)
        except OtherChoices as error:
            return answer_another_call(self, suspended, error)

    def advance_once(self, suspended: Suspended, *answer: Tensor) -> Stop:
        for layer in self.model.layers:
            if isinstance(layer, StackedLayer):
                layer.attempt = suspended.attempts.get(layer, 0)
        suspended.first_attributes = suspended.first_attributes or suspended.attributes
        suspended.attributes.restore()
        self.runtime.sequences = len(suspended.batch[0])
        if suspended.this.stop.kind == "new":
            # The attributes do not have all that a `train` of the user's may have set for the pass before.
            self.prepare_experts(suspended.is_training)
        elif suspended.is_training != self.model.module.training:
            self._set_mode(suspended.is_training)
        if suspended.is_guarded and suspended.this.stop.kind == "new":
            self.guard.begin(suspended.beginning)
            suspended.modes_set = self.modes_set
        if suspended.this.stop.kind == "new":
            suspended.turns = Turns(self.shared, self.arrays_of(suspended.beginning))
        with suspended.turns.taking_one(lambda: suspended.this.stop.kind == "done"):
            stop = self._take_turn(suspended, *answer)
        if stop.layer is None and suspended.is_training != self._experts_are_training:
            # It has brought back the global variables that a `train` of the user's had set for its own mode.
            self._set_mode(self._experts_are_training)
        return stop

    def arrays_of(self, beginning: Beginning) -> list[Any]:
        """The shared tensors and arrays that a pass has for itself."""
        return list({id(it): it for it in self._arrays + self.guard.writable_arrays(beginning)}.values())

    def abandon(self, suspended: Suspended) -> None:
        """The user's code may tidy up as the pass unwinds."""
        with suspended.turns.taking_one(has_ended=lambda: False):
            suspended.this.abandon()

    def _take_turn(self, suspended: Suspended, *answer: Tensor) -> Stop:
        with (
            self.guard.keeping_weights(),
            reporting_to(suspended.report),
            contextlib.redirect_stdout(None if suspended.is_silent else sys.stdout),
            torch.compiler.set_stance("default") if suspended.is_compiled else contextlib.nullcontext(),
        ):
            stop = suspended.this.resume(*answer)
        for layer in self.model.layers:
            if isinstance(layer, StackedLayer) and layer.given:
                suspended.calls[layer], layer.given = layer.given, None
                suspended.choices_of_calls.setdefault(layer, layer.given_choices.clone())
        if suspended.is_guarded and stop.kind != "scores" and stop.layer is not None and not self.job["is_trial"]:
            self._switches.judge_stop(suspended, stop.kind, stop.layer)
        if suspended.is_guarded and stop.layer is None:
            self.guard.end(suspended.beginning, suspended.report.asked_for_step)
            # `try_what_is_left` has better words for an item that has been added for good.
            is_tried_later = suspended.is_compiled or (suspended.beginning.added and not suspended.is_silent)
            if suspended.switch and not is_tried_later:
                raise suspended.switch
        suspended.attributes = AttributesAndClasses(self._modules, self._containers)
        return stop

    def try_what_is_left(self, ended: Suspended) -> None:
        """Fails if later passes depend on something that this one has left behind, and the guard has let pass."""
        step = ended.beginning.step
        refuse_other_calls(self, ended)
        if ended.switch and ended.is_compiled:
            self._switches.judge_uncompiled(ended)
        if added := self.guard.first_of_their_kind(ended.beginning.added):
            refuse_reading(self, step, added, step)
        if ended.switch and not ended.is_compiled:
            raise ended.switch
        if unjudged := [self.guard.unjudged_since[it] for it in self.guard.first_of_their_step(ended.beginning)]:
            names, steps = zip(*reversed(unjudged))
            refuse_reading(self, step, list(names), max(steps), ended.attributes)

    @contextlib.contextmanager
    def trying_experts(self, is_training: bool, is_as_built: bool, is_suspended: bool = False) -> Iterator[None]:
        """Within it the experts may be run, and their attributes are then put back.

        With `is_suspended`, the modules are as a pass has them at a stop, and only `is_as_built` changes that.
        """
        modules, were_training = self._modules + self._of_experts, self._experts_are_training
        before, modes_set = AttributesAndClasses(modules, self.guard.containers(modules)), self.modes_set
        try:
            if is_as_built:
                self._experts_as_built.restore()
            if is_as_built and is_suspended:
                self._attributes_as_built.restore()
            if is_as_built or not is_suspended or self._experts_are_training != is_training:
                self._set_mode(is_training)
            yield
        finally:
            before.restore()
            self._experts_are_training, self.modes_set = were_training, modes_set

    @contextlib.contextmanager
    def with_weights_as_built(self) -> Iterator[None]:
        """The host may have freed the dense weights of the last pass."""
        before = [it.data for it in self._dense.tensors]
        try:
            for weight, initial in zip(self._dense.tensors, self._initial):
                weight.data = initial.view(weight.shape)
            yield
        finally:
            for weight, data in zip(self._dense.tensors, before):
                weight.data = data

    def prepare_experts(self, is_training: bool) -> None:
        if not is_training == self._experts_are_training == self.model.module.training:
            self._set_mode(is_training)

    def _set_mode(self, is_training: bool) -> None:
        # Through the whole model, whose `train` may keep some parts in evaluation mode.
        with self.guard.keeping_weights(), self.guard.setting_mode():
            self.model.module.train(is_training)
        self._experts_are_training = is_training
        self.modes_set += 1

    def _hand_over_gradient(self, weight: Tensor) -> None:
        gradient, weight.grad = weight.grad, None
        if gradient is not None:
            self._take(weight, 0, gradient)

    def _take(self, weight: Tensor, first: int, gradient: Tensor) -> None:
        self.take_gradient(weight, first, gradient)

    def _in_hosts_memory(self) -> Iterator[tuple[str, Tensor]]:
        yield from self.model.dense.items()
        for layer in self.model.layers:
            yield from ((it.name, it.value) for number in range(layer.count) for it in layer.weights(number))

    def serve(self, channel: Channel, buffer: SharedMemory, weights: SharedMemory) -> NoReturn:
        self._buffer, self._weights, self._window = buffer, weights, GradientWindow(channel, buffer)
        offsets = dict(zip(self._dense.tensors, self._dense.offsets))
        parts_of = collections.defaultdict(list)
        for index, chunk in enumerate(self.chunks.dense):
            for number, part in enumerate(chunk.parts):
                parts_of[part.source].append((index, number))

        def take_gradient(weight: Tensor, first: int, gradient: Tensor) -> None:
            self._window.trained.update(parts_of[weight])
            self._window.add(offsets[weight] + first * math.prod(weight.shape[1:]), gradient)

        self.take_gradient = take_gradient
        name_writes(self._in_hosts_memory, lambda error: channel.fail(str(error)))
        while True:
            ((name, arguments),) = channel.receive().items()
            self._window.reply(getattr(self, f"_{name}")(**arguments) or "done")

    def _initial_weights(self, layer: int | None, index: int) -> None:
        if layer is not None:
            weights = self.model.layers[layer].weights(index)
            self._buffer.write(torch.cat([self.model.initial(it).flatten() for it in weights]))
            return
        start = sum(chunk.parameters for chunk in self.chunks.dense[:index])
        end = start + self.chunks.dense[index].parameters
        tensors = zip(self._initial, self._dense.offsets)
        self._buffer.write(torch.cat([it[max(start - at, 0) : max(end - at, 0)] for it, at in tensors]))

    def _initial_bias(self, layer: int) -> None:
        self._buffer.write(self.model.initial_biases_E[layer])

    def _begin(
        self,
        id: int,
        unit: int,
        step: int,
        tokens: int,
        weights: int,
        training: bool,
        target_share: float,
        checks_model: bool,
    ) -> Any:
        seq_len = min(tokens, self.job["seq_len"])
        shape = (tokens // seq_len, seq_len)
        inputs_BS, targets_BS = (it.view(torch.int32).long() for it in self._buffer.arrays(shape, shape))
        targets_BS[targets_BS < 0] = IGNORED_TARGET
        self._passes[id] = self.start_pass(
            unit, max(step, 1), inputs_BS, targets_BS, training, target_share=target_share
        )
        self._passes[id].weights, self._passes[id].is_silent = weights, step == _SELF_TEST_STEP
        self._passes[id].checks_model = checks_model
        return self._resume(id)

    def _resume(self, id: int) -> Any:
        suspended, this = self._passes[id], self._passes[id].this
        if suspended.weights != self._dense_start:
            self._dense.place(self._weights, suspended.weights)
            self._dense_start = suspended.weights
        if self._constants and not suspended.is_silent:
            self._check_constants()
        kind, layer, tensors = self.advance(suspended, *self._answer_to(this))
        if layer is None:
            del self._passes[id]
            self._window.metrics = suspended.report.values()
            self.try_what_is_left(suspended)
            self.check_model(suspended)
        elif tensors[0].shape[1] != (self.model.experts if kind == "scores" else self.model.hidden):
            raise UnsupportedModel(f"layer {layer} got {kind} of another width than when the model was built")
        self._buffer.write(*tensors, this.losses)
        return kind if layer is None else {kind: layer}

    def check_model(self, ended: Suspended) -> None:
        """Tries the model on a pass's tokens. Most checks follow only one pass of each step."""
        step, is_training, text_BS = ended.beginning.step, ended.is_training, ended.batch[0]
        if ended.checks_model and self._may_mix:
            refuse_mixing(self, step, is_training, text_BS)
        if self._may_mix and self.guard.tries_large_batches and not ended.is_silent:
            if ended.checks_model:
                refuse_mixing_among_many(self, step, is_training, text_BS)
                if self.guard.has_schedule:
                    refuse_mixing_in_experts(self, step, is_training)
                if is_training and (is_sampled(step) or self.guard.has_schedule):
                    refuse_mixed_gradients(self, step, text_BS)
                if ended.is_compiled and (is_sampled(step) or self.guard.has_schedule):
                    self._switches.judge_uncompiled(ended)
            if is_sampled(step) and (is_training or ended.checks_model):
                refuse_mixing_in_chunk(self, ended)
        if ended.checks_model and self.viewed and self.guard.watches_views:
            refuse_views(self, step, is_training, text_BS)

    def _check_constants(self) -> None:
        """Nothing trains them, so once is enough. Another processor may have rounded them otherwise."""
        for name, as_built in self._constants.items():
            if not torch.allclose(self.model.dense[name].detach(), as_built, rtol=1e-5, atol=0, equal_nan=True):
                raise UnsupportedModel(
                    f"init.path gives {name} other values than model() does, and passes would still read the latter, from a "
                    "cache that the first pass fills or through a view. Compute that value, or take that view, in every pass"
                )
        self._constants = {}

    def _answer_to(self, this: Pass) -> list[Tensor]:
        kind, layer, tensors = this.stop
        if layer is None:
            return []
        shape_TD, shape_TK = (len(tensors[0]), self.model.hidden), (len(tensors[0]), self.model.top_k)
        if kind == "scores":
            return [self._buffer.arrays(shape_TK)[0].view(torch.int32).long()]
        shapes = [shape_TD] if kind == "rows" else [shape_TD, shape_TK, (self.model.experts,)]
        return [it.clone() for it in self._buffer.arrays(*shapes)]

    def _abandon(self, ids: list[int]) -> None:
        for id in ids:
            self.abandon(self._passes.pop(id))

    @contextlib.contextmanager
    def _running_expert(
        self, layer: int, expert: int, weights: int, step: int, unit: int
    ) -> Iterator[tuple[_Flat, Callable[[], None]]]:
        """Yields its weights, and a function to call before its backward pass."""
        flat = _Flat(it.value for it in self.model.layers[layer].weights(expert))
        flat.place(self._weights, weights)
        self.prepare_experts(is_training := unit != _EVALUATION_UNIT)
        # The self-test's pass may be short, and stays at the layer's call for both of the expert's passes.
        is_self_test = step == _SELF_TEST_STEP
        seq_len = self.job["trial_seq_len" if is_self_test and not self.job["compile"] else "seq_len"]
        with (
            self.expert_variables.given(max(step, 1), is_training, layer, seq_len) as begin_backward,
            reporting_to(Report(max(step, 1))) if self.guard.hooks_ask_for_step else contextlib.nullcontext(),
        ):
            seed(unit)
            yield flat, (lambda: None) if is_self_test else begin_backward

    def _swiglu_weights(self, start: int) -> tuple[Tensor, Tensor]:
        width, hidden = self.swiglu_width, self.model.hidden
        up_PD = self._weights.tensor(start, (2 * width, hidden))
        return up_PD, self._weights.tensor(start + up_PD.numel(), (hidden, width))

    def _swiglu_forward(self, weights: int, rows: int, kept: int) -> None:
        up_PD, down_DW = self._swiglu_weights(weights)
        rows_RD, kept_RP = self._buffer.arrays((rows, self.model.hidden), (rows, kept))
        projected_RP = swiglu.project(up_PD, rows_RD)
        if kept == len(up_PD):
            kept_RP.copy_(projected_RP[:rows])
        rows_RD.copy_(swiglu.forward(down_DW, projected_RP)[:rows])

    def _swiglu_backward(self, weights: int, rows: int, kept: int) -> None:
        (up_PD, down_DW), shape = self._swiglu_weights(weights), (rows, self.model.hidden)
        d_rows_RD, gates_R, inputs_RD, kept_RP = self._buffer.arrays(shape, (rows,), shape, (rows, kept))
        projected_RP = kept_RP if kept == len(up_PD) else swiglu.project(up_PD, inputs_RD)
        d_inputs_RD, d_gates_R, d_up_PD, d_down_DW = swiglu.backward(
            up_PD, down_DW, d_rows_RD, gates_R, inputs_RD, projected_RP
        )
        d_rows_RD.copy_(d_inputs_RD[:rows])
        gates_R.copy_(d_gates_R[:rows])
        self._hand_over_expert([(0, d_up_PD), (up_PD.numel(), d_down_DW)])

    def _hand_over_expert(self, gradients: list[tuple[int, Tensor | None]]) -> None:
        """Takes the offset and the gradient of each of its tensors."""
        # The number after its last tensor's says that the expert is not idle, even if it has used none of them.
        self._window.trained.add((0, len(gradients)))
        for number, (offset, gradient) in enumerate(gradients):
            if gradient is not None:
                self._window.trained.add((0, number))
                self._window.add(offset, gradient)

    def _expert_forward(self, layer: int, expert: int, weights: int, step: int, unit: int, rows: int, kept: int) -> None:
        if self.swiglu_width:
            return self._swiglu_forward(weights, rows, kept)
        (rows_RD,) = self._buffer.arrays((rows, self.model.hidden))
        with self._running_expert(layer, expert, weights, step, unit):
            rows_RD.copy_(experts.forward(self.model.layers[layer], expert, rows_RD))

    def _expert_backward(self, layer: int, expert: int, weights: int, step: int, unit: int, rows: int, kept: int) -> None:
        if self.swiglu_width:
            return self._swiglu_backward(weights, rows, kept)
        shape = rows, self.model.hidden
        d_rows_RD, gates_R, inputs_RD = self._buffer.arrays(shape, (rows,), shape)
        with self._running_expert(layer, expert, weights, step, unit) as (flat, begin_backward):
            d_inputs_RD, d_gates_R, gradients = experts.backward(
                self.model.layers[layer], expert, inputs_RD, gates_R, d_rows_RD, begin_backward
            )
        self._hand_over_expert(list(zip(flat.offsets, map(gradients.get, flat.tensors))))
        d_rows_RD.copy_(d_inputs_RD)
        gates_R.copy_(d_gates_R)

    def _update(
        self, layer: int | None, index: int, step: int, rate: float, rate_share: float, trained: list[int]
    ) -> None:
        if layer is None:
            chunk, optimizer_values = self.chunks.dense[index], self.chunks.dense[index].optimizer_values
        else:
            chunk, optimizer_values = self.chunks.experts[layer][index], self.chunks.expert_optimizer_values
        state, gradient = self._buffer.arrays([chunk.parameters + optimizer_values], [chunk.parameters])
        seed(self.job["seed"], layer, index, step)
        weights, saved = state[: chunk.parameters], state[chunk.parameters :]
        # An idle expert has a gradient of zero, in plain PyTorch too.
        is_idle = layer is not None and not trained
        skipped = set() if is_idle else {it for at, it in enumerate(chunk.parts) if at not in trained}
        with reporting_to(Report(step)):
            if chunk in self.chunks.watched:
                chunk.refuse_coupling(weights, saved, gradient, Rate(rate, rate_share), step, skipped)
            chunk.update(weights, saved, gradient, Rate(rate, rate_share), step == 1, skipped)
        if self.chunks.own and not predates_guard(self.job):
            self.chunks.own.check_rates_are_as_made()
