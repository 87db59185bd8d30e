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

from ._padding import Padding
from ._ranks import Ranks
from ._replay import is_recomputing
from ._routers import StockRouter, find_routers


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
        projection.block.register_forward_pre_hook(projection.add_inputs, with_kwargs=True)
        optimizer.register_step_pre_hook(projection.project_gradient)
        optimizer.register_step_post_hook(projection.project_weights)


class _Projection:
    def __init__(self, stock: StockRouter, optimizer: Optimizer, ranks: Ranks, padding: Padding) -> None:
        trained = {id(weight) for group in optimizer.param_groups for weight in group["params"]}
        matrices = [it for it in stock.module.parameters() if it.ndim == 2]
        if len(matrices) != 1 or len(matrices[0]) != stock.experts or id(matrices[0]) not in trained:
            raise ValueError(f"{stock.path} must be one matrix with a row for each expert, in `optimizer`")
        self.block, self._weight_ED, self._ranks = stock.block, matrices[0], ranks
        self._padding = padding
        self._sum_D = _whole_rows(self._weight_ED).new_zeros(self._weight_ED.shape[1], dtype=torch.float32)
        self._direction_D = torch.zeros_like(self._sum_D)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def add_inputs(self, block: nn.Module, args: Any, kwargs: Any) -> None:
        if block.training and not is_recomputing():
            inputs = (args[0] if args else next(iter(kwargs.values()))).detach()
            inputs = inputs.reshape(-1, *inputs.shape[-2:])
            if (real := self._padding.real_tokens(*inputs.shape[:2])) is not None:
                inputs = torch.where(real.to(inputs.device)[..., None] != 0, inputs, 0)
            self._sum_D += inputs.flatten(0, -2).sum(0, dtype=torch.float32)

    def project_gradient(self, *_: Any) -> None:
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


def _whole_rows(matrix: Tensor) -> Tensor:
    """This rank's rows. FSDP gives each rank some."""
    if not isinstance(matrix, DTensor):
        return matrix
    if Shard(1) in matrix.placements:
        raise ValueError("a router's matrix is sharded by columns; shard it by rows, or replicate it")
    return matrix.to_local()
