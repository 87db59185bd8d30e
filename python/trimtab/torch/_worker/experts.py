"""Runs one routed expert on a chunk of rows.

Nothing is kept from the forward pass, so any worker of any host can run the backward pass.

Shapes: R rows, D hidden size, W the expert's inner width.
"""

from __future__ import annotations

import torch
from torch import Tensor, nn

from .._experts import UnsupportedModel
from .._stock import StockExpert
from .products import padded


@torch.no_grad()
def forward(expert: nn.Module, inputs_RD: Tensor) -> Tensor:
    # A user's own expert may not be finite at zero, so it gets no padding.
    is_stock = isinstance(expert, StockExpert)
    outputs_RD: Tensor = expert(padded(inputs_RD))[: len(inputs_RD)] if is_stock else expert(inputs_RD)
    if outputs_RD.shape != inputs_RD.shape:
        raise UnsupportedModel(
            f"an expert returned {list(outputs_RD.shape)} for {list(inputs_RD.shape)}; it must keep the shape"
        )
    return outputs_RD


def backward(
    expert: nn.Module, inputs_RD: Tensor, gates_R: Tensor, d_outputs_RD: Tensor
) -> tuple[Tensor, Tensor, dict[Tensor, Tensor]]:
    """The gradients of `gate * expert(input)`: of the inputs, of the gates, and of each trained weight."""
    rows = len(inputs_RD)
    if isinstance(expert, StockExpert):
        inputs_RD, gates_R, d_outputs_RD = padded(inputs_RD), padded(gates_R), padded(d_outputs_RD)
    inputs_RD.requires_grad_()
    trained: list[Tensor] = [weight for weight in expert.parameters() if weight.requires_grad]
    gradients: dict[Tensor, Tensor] = {}
    if isinstance(expert, StockExpert):
        # Its last projection is linear, so the gate can be applied before it. That saves repeating the projection.
        one = expert.one
        gated = one._apply_gate(expert._project(inputs_RD, "gate_up_proj"))
        with torch.no_grad():
            d_gated = d_outputs_RD @ (one.down_proj.T if one.is_transposed else one.down_proj)
            d_gates_R, weighted_RW = (gated * d_gated).sum(1), gated * gates_R[:, None]
            left, right = (weighted_RW, d_outputs_RD) if one.is_transposed else (d_outputs_RD, weighted_RW)
            gradients[one.down_proj] = left.T @ right
            if (bias_D := getattr(one, "down_proj_bias", None)) is not None:
                gradients[bias_D] = gates_R @ d_outputs_RD
                d_gates_R += d_outputs_RD @ bias_D
        trained = [weight for weight in trained if weight not in gradients]
    else:
        gated, d_gated = expert(inputs_RD), d_outputs_RD
        d_gates_R = (gated.detach() * d_gated).sum(1)
    d_inputs_RD, *rest = torch.autograd.grad(
        gated, [inputs_RD, *trained], d_gated * gates_R[:, None], materialize_grads=True
    )
    return d_inputs_RD[:rows], d_gates_R[:rows], gradients | dict(zip(trained, rest))
