"""Spares a pass its tensors of the vocabulary's size, which are too large for the heap and so cost fresh pages each time.

Both changes are made only where nothing else can see them, and `check` compares their result like any other.

Shapes: B sequences, S positions, T tokens, D hidden size, V the vocabulary or a block of it.
"""

from __future__ import annotations

from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn

from .._model import IGNORED_TARGET, Model
from .._rope import has_other_forward
from .._top_k import wrap_forward

# A block of logits then stays in the processor's cache.
_BLOCK_ROWS = 1024

TakeRows = Callable[[Tensor, int, Tensor], None]


def _is_used_once(model: Model, module: nn.Module) -> bool:
    """Whether a module of a stock model is all that sees its weight, its output and their gradients."""
    weight = module.weight
    names = [name for name, it in model.module.named_parameters(remove_duplicate=False) if it is weight]
    hooks = (weight._backward_hooks, weight._post_accumulate_grad_hooks, module._forward_hooks)
    return len(names) == 1 and not any(hooks) and "forward" not in vars(module)


def is_stock(model: Model) -> bool:
    """Whether none of the user's code runs in a pass. That code could use the head in any step."""
    if not type(model.module).__module__.startswith("transformers.") or hasattr(model.code, "loss"):
        return False
    modules, of_all = list(model.module.modules()), nn.modules.module
    hooks = [of_all._global_forward_hooks, of_all._global_forward_pre_hooks]
    for it in modules:
        hooks += [it._forward_hooks, it._forward_pre_hooks, it._backward_hooks, it._backward_pre_hooks]
    classes = {base for it in modules for base in type(it).__mro__}
    # A method may have been replaced in a stock class, or in one module.
    functions = (it for owner in (*classes, *modules) for it in vars(owner).values() if callable(it))
    is_users = any(getattr(it, "__module__", None) in model.files for it in (*classes, *functions))
    return not (is_users or any(hooks) or any(map(has_other_forward, modules)))


def use_sparse_embedding(model: Model) -> None:
    """A token chunk's gradient then has only the rows of its tokens."""
    embedding = model.module.get_input_embeddings() if is_stock(model) else None  # type: ignore[operator]
    if (
        type(embedding) is nn.Embedding
        and _is_used_once(model, embedding)
        and not embedding.scale_grad_by_freq
    ):
        embedding.sparse = True


def loss_in_blocks(model: Model, take_rows: TakeRows) -> Callable[[Tensor, Tensor], Tensor] | None:
    """`model.loss`, with the head computed in blocks of the vocabulary, if the logits are its output as it is.

    `take_rows` is given the head's weight, the first row of a block, and that block's gradient.
    """
    head: Any = model.head
    if not (
        is_stock(model) and type(head) is nn.Linear and head.bias is None and _is_used_once(model, head)
    ):
        return None

    def keep_input(_: Any, rows_BSD: Tensor) -> Tensor:
        head.rows_BSD = rows_BSD
        return rows_BSD.new_zeros(()).expand(*rows_BSD.shape[:-1], head.out_features)

    def loss(inputs_BS: Tensor, targets_BS: Tensor) -> Tensor:
        model.logits(inputs_BS)
        rows_TD = vars(head).pop("rows_BSD").flatten(0, 1)
        losses_T: Tensor = _HeadAndLoss.apply(rows_TD, head.weight, targets_BS.flatten(), take_rows)
        return losses_T.view(targets_BS.shape)

    wrap_forward(head, keep_input)
    return loss


class _HeadAndLoss(torch.autograd.Function):
    @staticmethod
    def forward(
        ctx: Any, rows_TD: Tensor, weight_VD: Tensor, targets_T: Tensor, take_rows: TakeRows
    ) -> Tensor:
        blocks, sums = [], []
        for block_VD in torch.split(weight_VD, _BLOCK_ROWS):
            logits_VT = block_VD @ rows_TD.T
            largest_T = logits_VT.amax(0)
            blocks.append((logits_VT.sub_(largest_T).exp_(), largest_T))
            sums.append(logits_VT.sum(0).log_().add_(largest_T))
        total_T, counts_T = torch.stack(sums).logsumexp(0), targets_T != IGNORED_TARGET
        ctx.kept = rows_TD.detach(), weight_VD, targets_T, take_rows, blocks, total_T, counts_T
        return (total_T - (rows_TD * weight_VD[targets_T * counts_T]).sum(1)) * counts_T

    @staticmethod
    def backward(ctx: Any, d_losses_T: Tensor) -> tuple[Tensor, None, None, None]:
        rows_TD, weight_VD, targets_T, take_rows, blocks, total_T, counts_T = ctx.kept
        d_losses_T, d_rows_DT = d_losses_T * counts_T, rows_TD.new_zeros(rows_TD.T.shape)
        for first in range(0, len(weight_VD), _BLOCK_ROWS):
            (d_logits_VT, largest_T), block_VD = blocks.pop(0), weight_VD[first : first + _BLOCK_ROWS]
            d_logits_VT *= (largest_T - total_T).exp() * d_losses_T
            (tokens,) = torch.where((targets_T >= first) & (targets_T < first + _BLOCK_ROWS))
            d_logits_VT[targets_T[tokens] - first, tokens] -= d_losses_T[tokens]
            d_rows_DT += block_VD.T @ d_logits_VT
            if weight_VD.requires_grad:
                take_rows(weight_VD, first, d_logits_VT @ rows_TD)
        return d_rows_DT.T.contiguous(), None, None, None
