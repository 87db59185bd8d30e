"""Answers a host's requests, one at a time.

- A worker owns no weights. Its modules' parameters are views of the host's read-only memory, and each request says
  where.
- Between requests it keeps only its suspended passes, so any worker gives the same answer.

Shapes: B sequences, S positions, T = B * S tokens, D hidden size, E experts, K choices, R rows of one expert.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
import itertools
from typing import Any, NoReturn

import torch
from torch import Tensor, nn

from .._experts import UnsupportedModel
from .._model import IGNORED_TARGET, Model
from . import experts
from .channel import Channel, GradientWindow, SharedMemory
from .optimizers import cut
from .passes import Attributes, HostRuntime, Pass, seed

# As in crates/engine/src/engine.rs.
_EVALUATION_UNIT = 0


class FlatModule:
    """A module whose parameters lie end to end in a flat vector."""

    def __init__(self, module: nn.Module) -> None:
        self.module, self.weights = module, list(module.parameters())
        self.offsets = [0, *itertools.accumulate(weight.numel() for weight in self.weights)]
        self._start: int | None = None

    def use(self, memory: SharedMemory, start: int, is_training: bool) -> None:
        if start != self._start:
            for weight, offset in zip(self.weights, self.offsets):
                weight.data = memory.tensor(start + offset, weight.shape)
        if is_training != self.module.training:
            self.module.train(is_training)
        self._start = start


@dataclasses.dataclass
class _Suspended:
    this: Pass
    weights: int
    is_training: bool
    attributes: Attributes


class Worker:
    """It is built before the fork, and each process then calls `serve` on its own copy."""

    def __init__(self, model: Model, job: dict[str, Any]) -> None:
        self.model, self.job = model, job
        model.attach(HostRuntime(model.top_k, job["has_aux_loss"]))
        self.dense = FlatModule(model.module)
        self.experts = [FlatModule(model.make_expert(layer, 0)) for layer in range(len(model.layers))]
        self.dense_chunks, self.expert_chunks = cut(model, [it.module for it in self.experts], job)
        self._initial = [weight.detach().reshape(-1) for weight in self.dense.weights]
        self._loss = torch.compile(model.loss) if job["compile"] else model.loss
        self._modules = list(model.module.modules())
        self._attributes_as_built = Attributes(self._modules)
        self._passes: dict[int, _Suspended] = {}

    def start_pass(
        self, unit: int, inputs_BS: Tensor, targets_BS: Tensor, is_training: bool, around: Any = None
    ) -> Pass:
        """`around` is a context manager for the forward pass."""

        def work(this: Pass) -> None:
            with torch.set_grad_enabled(is_training), around or contextlib.nullcontext():
                # An evaluation is too rare to repay compiling the model a second time.
                terms = (self._loss if is_training else self.model.loss)(inputs_BS, targets_BS)
            this.losses = terms.detach().reshape(len(inputs_BS), -1).double().sum(1)
            if is_training:
                terms.sum().backward()  # type: ignore[no-untyped-call]

        return Pass(unit, work)

    def serve(self, channel: Channel, buffer: SharedMemory, weights: SharedMemory) -> NoReturn:
        self._buffer, self._weights, self._window = buffer, weights, GradientWindow(channel, buffer)
        for weight, offset in zip(self.dense.weights, self.dense.offsets):
            if weight.requires_grad:
                hook = functools.partial(self._hand_over_gradient, offset)
                weight.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]
        while True:
            ((name, arguments),) = channel.receive().items()
            self._window.reply(getattr(self, f"_{name}")(**arguments) or "done")

    def _hand_over_gradient(self, offset: int, weight: Tensor) -> None:
        gradient, weight.grad = weight.grad, None
        if gradient is not None:
            self._window.add(offset, gradient)

    def _initial_weights(self, layer: int | None, index: int) -> None:
        if layer is not None:
            seed(self.job["seed"], layer, index)
            self._buffer.write(
                nn.utils.parameters_to_vector(self.model.make_expert(layer, index).parameters())
            )
            return
        start = sum(chunk.parameters for chunk in self.dense_chunks[:index])
        end = start + self.dense_chunks[index].parameters
        tensors = zip(self._initial, self.dense.offsets)
        self._buffer.write(torch.cat([it[max(start - at, 0) : max(end - at, 0)] for it, at in tensors]))

    def _begin(self, id: int, unit: int, tokens: int, weights: int, training: bool) -> Any:
        seq_len = min(tokens, self.job["seq_len"])
        shape = (tokens // seq_len, seq_len)
        inputs_BS, targets_BS = (it.view(torch.int32).long() for it in self._buffer.arrays(shape, shape))
        targets_BS[targets_BS < 0] = IGNORED_TARGET
        this = self.start_pass(unit, inputs_BS, targets_BS, training)
        self._passes[id] = _Suspended(this, weights, training, self._attributes_as_built)
        return self._resume(id)

    def _resume(self, id: int) -> Any:
        suspended, this = self._passes[id], self._passes[id].this
        suspended.attributes.restore()
        self.dense.use(self._weights, suspended.weights, suspended.is_training)
        kind, layer, tensors = this.resume(*self._answer_to(this))
        suspended.attributes = Attributes(self._modules)
        if layer is None:
            del self._passes[id]
        elif tensors[0].shape[1] != (self.model.experts if kind == "scores" else self.model.hidden):
            raise UnsupportedModel(f"layer {layer} got {kind} of another width than when the model was built")
        self._buffer.write(*tensors, this.losses)
        return kind if layer is None else {kind: layer}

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
            self._passes.pop(id).this.abandon()

    def _expert(self, layer: int, weights: int, unit: int) -> FlatModule:
        self.experts[layer].use(self._weights, weights, unit != _EVALUATION_UNIT)
        seed(unit)
        return self.experts[layer]

    def _expert_forward(self, layer: int, weights: int, unit: int, rows: int) -> None:
        (rows_RD,) = self._buffer.arrays((rows, self.model.hidden))
        rows_RD.copy_(experts.forward(self._expert(layer, weights, unit).module, rows_RD))

    def _expert_backward(self, layer: int, weights: int, unit: int, rows: int) -> None:
        expert, shape = self._expert(layer, weights, unit), (rows, self.model.hidden)
        d_rows_RD, gates_R, inputs_RD = self._buffer.arrays(shape, (rows,), shape)
        d_inputs_RD, d_gates_R, gradients = experts.backward(expert.module, inputs_RD, gates_R, d_rows_RD)
        for weight, offset in zip(expert.weights, expert.offsets):
            if weight.requires_grad:
                self._window.add(offset, gradients[weight])
        d_rows_RD.copy_(d_inputs_RD)
        gates_R.copy_(d_gates_R)

    def _update(self, layer: int | None, index: int, step: int, rate: float) -> None:
        chunk = self.dense_chunks[index] if layer is None else self.expert_chunks[layer]
        sizes = chunk.parameters, chunk.optimizer_values
        state, gradient = self._buffer.arrays([sum(sizes)], [chunk.parameters])
        seed(self.job["seed"], layer, index, step)
        chunk.update(state[: chunk.parameters], state[chunk.parameters :], gradient, rate, is_first=step == 1)
