"""Runs one routed expert on a chunk of rows.

Nothing is kept from the forward pass, so any worker of any host can run the backward pass.

Shapes: R rows, D hidden size, W the expert's inner width.
"""

from __future__ import annotations

from collections.abc import Callable

import torch
from torch import Tensor

from .._experts import UnsupportedModel
from .._layers import Layer, Mlp, StackedLayer, Weight
from .._reporting import Report, reporting_to
from .products import padded

_VALUES_OF_A_SCALE = 32


@torch.no_grad()
def forward(layer: Layer, number: int, inputs_RD: Tensor) -> Tensor:
    with layer.running(number) as expert, reporting_to(Report(None)):
        # A user's own expert may not be finite at zero, so it gets no padding.
        outputs_RD = (
            expert(padded(inputs_RD))[: len(inputs_RD)] if isinstance(expert, Mlp) else expert(inputs_RD)
        )
    if outputs_RD.shape != inputs_RD.shape:
        raise UnsupportedModel(
            f"an expert returned {list(outputs_RD.shape)} for {list(inputs_RD.shape)}; it must keep the shape"
        )
    return outputs_RD


def backward(
    layer: Layer,
    number: int,
    inputs_RD: Tensor,
    gates_R: Tensor,
    d_outputs_RD: Tensor,
    begin_backward: Callable[[], None] = lambda: None,
) -> tuple[Tensor, Tensor, dict[Tensor, Tensor]]:
    """The gradients of `gate * expert(input)`: of the inputs, of the gates, and of the `value` of each weight it uses."""
    rows, weights = len(inputs_RD), [it for it in layer.weights(number) if it.value.requires_grad]
    trained: list[Tensor] = [it.value for it in weights]
    gradients: dict[Tensor, Tensor] = {}
    with layer.running(number) as expert, reporting_to(Report(None)):
        if isinstance(expert, Mlp):
            inputs_RD, gates_R, d_outputs_RD = padded(inputs_RD), padded(gates_R), padded(d_outputs_RD)
            # Its last projection is linear, so the gate can be applied before it. That saves repeating the projection.
            gated = expert.activations(inputs_RD.requires_grad_())
            with torch.no_grad():
                d_gated = d_outputs_RD @ (expert.down.T if expert.is_transposed else expert.down)
                d_gates_R, weighted_RW = (gated * d_gated).sum(1), gated * gates_R[:, None]
                left, right = (
                    (weighted_RW, d_outputs_RD) if expert.is_transposed else (d_outputs_RD, weighted_RW)
                )
                if expert.down.requires_grad:
                    gradients[expert.down] = left.T @ right
                if expert.down_bias is not None:
                    gradients[expert.down_bias] = gates_R @ d_outputs_RD
                    d_gates_R += d_outputs_RD @ expert.down_bias
            trained = [weight for weight in trained if weight not in gradients]
        else:
            # It may change its input in place, which autograd does not allow for a leaf.
            gated, d_gated = expert(inputs_RD.requires_grad_().clone()), d_outputs_RD
            d_gates_R = (gated.detach() * d_gated).sum(1)
            # An expert that returns a constant is in no graph.
            gated = gated if gated.requires_grad else gated.detach().requires_grad_()
        begin_backward()
        # In plain PyTorch, a stacked tensor gets a gradient as a whole.
        d_inputs_RD, *rest = torch.autograd.grad(
            gated,
            [inputs_RD, *trained],
            d_gated * gates_R[:, None],
            allow_unused=True,
            materialize_grads=isinstance(layer, StackedLayer),
        )
    gradients |= {weight: it for weight, it in zip(trained, rest) if it is not None}
    return (
        (torch.zeros_like(inputs_RD) if d_inputs_RD is None else d_inputs_RD)[:rows],
        d_gates_R[:rows],
        {it.value: hooked(it, gradients[it.value]) for it in weights if it.value in gradients},
    )


def rounded(rows_RD: Tensor, precision: str) -> Tensor:
    """Rows as an expert gets them. See crates/numerics/src/row_precision.rs."""
    if precision != "int8":
        return rows_RD.bfloat16().float() if precision == "bf16" else rows_RD
    runs = []
    for run in torch.split(rows_RD, _VALUES_OF_A_SCALE, 1):
        bits = run.abs().amax(1, keepdim=True).clamp(min=2.0**-100).view(torch.int32)
        scale = ((bits + 0xFFFF) & ~0xFFFF).view(torch.float32)
        runs.append((run * (127 / scale)).round() * (scale * (1 / 127)))
    return torch.cat(runs, 1)


def hooked(weight: Weight, gradient: Tensor) -> Tensor:
    """Applies the hooks of a stacked parameter, which autograd has not seen. They are how one expert is frozen."""
    hooks: dict[int, Callable[[Tensor], Tensor | None]] = weight.source._backward_hooks or {}
    if weight.row is None or not hooks:
        return gradient
    stacked = torch.zeros(weight.source.shape)
    stacked[weight.row] = gradient
    for hook in hooks.values():
        stacked = stacked if (changed := hook(stacked)) is None else changed
    return stacked[weight.row]
