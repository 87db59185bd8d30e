"""The usual expert of transformers, without autograd, whose bookkeeping takes a fifth of a small expert's time.

Its operations and their operands' layouts are those of `experts`, so the two give the same bits.

Shapes: R rows, D hidden size, W the expert's inner width, P = 2 * W.
"""

from __future__ import annotations

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from .._layers import Layer, StackedLayer
from .._model import Model
from .products import multiply, padded

_SILUS = {("transformers.activations", "SiLUActivation.forward"), (nn.SiLU.__module__, "SiLU.forward")}
_GATE = "transformers.integrations.moe", "_default_apply_gate"
_silu_backward = torch.ops.aten.silu_backward.grad_input


def width_of(model: Model) -> int:
    """W, if all experts are trained SwiGLUs that none of the user's code can see. Otherwise it is 0."""
    # A `train` of the user's could give the experts another activation.
    sets_modes = any(_origin(it.train)[0] in model.files for it in model.module.modules())
    return 0 if sets_modes else min(map(_width_in, model.layers))


def _width_in(layer: Layer) -> int:
    if not isinstance(layer, StackedLayer) or not (mlp := layer.mlp) or len(layer.named) != 2:
        return 0
    activation, of_all = getattr(layer.module, "act_fn", None), nn.modules.module
    if mlp.is_transposed or not layer.module.has_gate or not isinstance(activation, nn.Module):
        return 0
    hooks = [
        it for owner in (activation, of_all) for name, it in vars(owner).items() if name.endswith("_hooks")
    ]
    is_usual = (
        _origin(layer.module._apply_gate) == _GATE
        and _origin(activation.forward) in _SILUS
        and _origin(F.silu) == (F.__name__, "silu")
        and not any(hooks)
        and layer.weights(0)[0].value is mlp.up
        and all(it.requires_grad and not it._backward_hooks for it in layer.named.values())
    )
    # With a size of 1, autograd may take a matrix for its transpose.
    return mlp.down.shape[1] if is_usual and min(mlp.down.shape) > 1 else 0


def _origin(function: object) -> tuple[str, str]:
    """Where it was written, which `functools.wraps` does not hide."""
    code, module = getattr(function, "__code__", None), getattr(function, "__globals__", {})
    return module.get("__name__", ""), code.co_qualname if code else ""


def project(up_PD: Tensor, inputs_RD: Tensor) -> Tensor:
    """The first projection, which both passes begin with."""
    return multiply(padded(inputs_RD), up_PD.T)


def forward(down_DW: Tensor, projected_RP: Tensor) -> Tensor:
    gate_RW, up_RW = projected_RP.chunk(2, 1)
    return multiply(F.silu(gate_RW).mul_(up_RW), down_DW.T)


def backward(up_PD: Tensor, down_DW: Tensor, *by_row: Tensor) -> tuple[Tensor, Tensor, Tensor, Tensor]:
    """Takes the outputs' gradient, the gates, the inputs and their projection.

    Returns the gradients of the inputs and of the gates, which may have padding, and those of the two weights.
    """
    d_outputs_RD, gates_R, inputs_RD, projected_RP = map(padded, by_row)
    (gate_RW, up_RW), gates_R1 = projected_RP.chunk(2, 1), gates_R[:, None]
    activated_RW = F.silu(gate_RW)
    gated_RW, d_gated_RW = activated_RW * up_RW, multiply(d_outputs_RD, down_DW)
    d_gates_R = (gated_RW * d_gated_RW).sum(1)
    d_down_DW = multiply(d_outputs_RD.T, gated_RW.mul_(gates_R1))

    d_projected_RP = torch.empty_like(projected_RP)
    d_gate_RW, d_up_RW = d_projected_RP.chunk(2, 1)
    torch.mul(d_gated_RW.mul_(gates_R1), activated_RW, out=d_up_RW)
    _silu_backward(d_gated_RW.mul_(up_RW), gate_RW, grad_input=d_gate_RW)
    return multiply(d_projected_RP, up_PD), d_gates_R, multiply(d_projected_RP.T, inputs_RD), d_down_DW
