"""`project_routers(model, optimizer)`: the built-in model's `router_projection`, for a model that trains in PyTorch.

- The forward pass is unchanged, so the weights stay those of the stock class, and there is no state to save.
- The mean is over the real tokens of all training passes since the optimizer's last step, on all ranks.
"""

from __future__ import annotations

from typing import Any

import torch
import torch.distributed as dist
from torch import Tensor, nn
from torch.distributed.tensor import DTensor, Shard
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode

from ._padding import Padding
from ._ranks import Ranks
from ._replay import is_recomputing
from ._routers import StockRouter, find_routers, keep_forwards, take_forward

_PRODUCTS = (torch.matmul, torch.mm, Tensor.matmul, Tensor.mm, Tensor.__matmul__)


def project_routers(
    model: nn.Module, optimizer: Optimizer, *, group: dist.ProcessGroup | None = None
) -> None:
    """Makes each step of `optimizer` take the mean of a router's input out of that router's gradient and weights.

    A trained router may rely on that mean, so this is meant for training from scratch.

    Args:
        group: The ranks that share the routers' weights; by default all. Each step costs one small all-reduce a layer.
    """
    padding = Padding(model)
    projections = [_Projection(stock, optimizer, Ranks.of(group), padding) for stock in find_routers(model)]
    if not projections:
        raise ValueError("the model has no router: no module that calls `topk` beside one named `experts`")
    for projection in projections:
        projection.watch_inputs()
        optimizer.register_step_pre_hook(projection.before_step)
        optimizer.register_step_post_hook(projection.project_weights)


class _Projection:
    def __init__(self, stock: StockRouter, optimizer: Optimizer, ranks: Ranks, padding: Padding) -> None:
        trained = {id(weight) for group in optimizer.param_groups for weight in group["params"]}
        matrices = [it for it in stock.module.parameters() if it.ndim == 2]
        if len(matrices) != 1 or len(matrices[0]) != stock.experts or id(matrices[0]) not in trained:
            raise ValueError(f"{stock.path} must be one matrix with a row for each expert, in `optimizer`")
        self._stock, self._weight_ED, self._ranks = stock, matrices[0], ranks
        self._padding, self._positions = padding, 1
        self._sum_D = _whole_rows(self._weight_ED).new_zeros(self._weight_ED.shape[1], dtype=torch.float32)
        self._direction_D = torch.zeros_like(self._sum_D)

    def watch_inputs(self) -> None:
        self._stock.block.register_forward_pre_hook(self._before_block, with_kwargs=True)
        self._wrapped = take_forward(self._stock.module, self._forward)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _before_block(self, _block: nn.Module, args: Any, kwargs: Any) -> None:
        self._positions = (args[0] if args else next(iter(kwargs.values()))).shape[-2]
        keep_forwards(self._stock.module)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _forward(self, *args: Any, **kwargs: Any) -> Any:
        module = self._stock.module
        forward = self._wrapped or type(module).forward.__get__(module)
        if not module.training or is_recomputing():
            return forward(*args, **kwargs)
        with _FindInputs(self._weight_ED.shape) as found:
            output = forward(*args, **kwargs)
        if found.inputs is None:
            raise ValueError(
                f"{self._stock.path} must apply its matrix with `linear` or `matmul`, to be projected"
            )
        inputs_BSD = found.inputs.reshape(-1, self._positions, found.inputs.shape[-1])
        if (real := self._padding.real_tokens(*inputs_BSD.shape[:2])) is not None:
            inputs_BSD = torch.where(real.to(inputs_BSD.device)[..., None] != 0, inputs_BSD, 0)
        self._sum_D += inputs_BSD.flatten(0, 1).sum(0, dtype=torch.float32)
        return output

    def before_step(self, _: Optimizer, args: Any, kwargs: Any) -> tuple[Any, Any] | None:
        """With a closure, the passes are still to come. The first of `args` is the optimizer."""
        if (closure := args[1] if len(args) > 1 else kwargs.get("closure")) is None:
            self._project_gradient()
            return None

        def projected() -> Any:
            loss = closure()
            self._project_gradient()
            return loss

        return (
            ((args[0], projected, *args[2:]), kwargs)
            if len(args) > 1
            else (args, kwargs | {"closure": projected})
        )

    def _project_gradient(self) -> None:
        total_D = self._ranks.sum(self._sum_D, self._sum_D.device)
        self._direction_D = nn.functional.normalize(total_D, dim=0)
        self._sum_D.zero_()
        if self._weight_ED.grad is not None:
            self._project(self._weight_ED.grad)

    def project_weights(self, *_: Any) -> None:
        self._project(self._weight_ED)

    @torch.no_grad()
    def _project(self, matrix_ED: Tensor) -> None:
        rows_ED = _whole_rows(matrix_ED)
        rows_ED -= torch.outer(rows_ED.float() @ self._direction_D, self._direction_D)


class _FindInputs(TorchFunctionMode):
    """Finds what a router multiplies with its matrix. It may normalise or scale its input first, and cast the matrix."""

    def __init__(self, shape_ED: torch.Size) -> None:
        super().__init__()
        self._shape_ED = shape_ED
        self.inputs: Tensor | None = None

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if (
            self.inputs is None
            and len(args) > 1
            and (function is nn.functional.linear or function in _PRODUCTS)
        ):
            if args[1].shape == (self._shape_ED[::-1] if function in _PRODUCTS else self._shape_ED):
                self.inputs = args[0].detach()
        return function(*args, **(kwargs or {}))


def _whole_rows(matrix: Tensor) -> Tensor:
    """This rank's rows. FSDP gives each rank some."""
    if not isinstance(matrix, DTensor):
        return matrix
    if Shard(1) in matrix.placements:
        raise ValueError("a router's matrix is sharded by columns; shard it by rows, or replicate it")
    return matrix.to_local()
