"""The layer that hands a model's routed experts to the runtime.

- The layer is an ordinary module that holds all its experts, in a job too. So `model()` can initialise, load or
  freeze them like any other part.
- Until a runtime is attached, it computes them itself and routes as evaluation does.
- The bias only selects experts. The gates are whatever the model passes in.

Shapes: T tokens, D hidden size, E experts, K choices, G groups of experts.
"""

from __future__ import annotations

import contextvars
from collections.abc import Callable, Iterator
from typing import Protocol

import torch
from torch import Tensor, nn

is_making_experts = contextvars.ContextVar("is_making_experts", default=False)


class UnsupportedModel(Exception):
    """A model that the runtime cannot train. The message says what to change."""


class Runtime(Protocol):
    """What stands behind the `Experts` layers of a model. `layer` counts them in the order of their calls."""

    def choose(self, layer: int, scores_TE: Tensor, inputs: Tensor | None = None) -> Tensor:
        """Each token's experts, `[T, K]` int64. The scores are still attached, for a balance loss.

        `inputs` are those of a router's matrix that absorbs its bias, in a model where they are not the experts' rows.
        """

    def combine(self, layer: int, rows_TD: Tensor, chosen_TK: Tensor, gates_TK: Tensor) -> Tensor:
        """Each token's sum of gate times expert output. Differentiable in the rows and the gates."""


class Experts(nn.Module):
    """The routed experts of one MoE layer.

        self.experts = Experts(lambda: MyExpert(512), count=64, top_k=2)

        scores = self.router(x).sigmoid()
        chosen = self.experts.choose(scores)
        y = self.experts(x, chosen, scores.gather(-1, chosen))

    Every forward pass must call `choose` and then the layer, once each, for all of its tokens.

    Args:
        make: Returns one initialised expert, which maps `[rows, hidden]` to the same shape, row by row. It is
            called once for each, and `layer[number]` is the result.
        count: Experts in the layer.
        top_k: Experts that each token chooses.
        groups: With `top_groups`, DeepSeek-V3's group-limited routing. The experts form this many equal groups.
        top_groups: A token may use only this many groups: those whose two best biased scores add up highest.

    Attributes:
        selection_bias: Added to the scores to choose experts. The runtime steers it, and an export holds it.
    """

    selection_bias: Tensor

    # Groups limit each token to a few sets of experts, as DeepSeek-V3 does. No gain was measured. They are
    # off because they make steering harder. Set them for a model that routes so. See
    # journal/decisions/balance/group-limited-routing.md.
    def __init__(
        self, make: Callable[[], nn.Module], count: int, top_k: int, *, groups: int = 1, top_groups: int = 1
    ) -> None:
        super().__init__()
        if not 1 <= top_groups <= groups or count % groups or (groups > 1 and count < 2 * groups):
            raise UnsupportedModel(
                f"cannot choose {top_groups} of {groups} groups of {count} experts; "
                "the groups must be equal, and have at least two experts each"
            )
        if not 1 <= top_k <= (within_reach := count // groups * top_groups):
            raise UnsupportedModel(f"top_k is {top_k}, and must be between 1 and {within_reach}")
        self.count, self.top_k = count, top_k
        self.groups, self.top_groups = (groups, top_groups) if top_groups < groups else (1, 1)
        self.layer = -1
        self.runtime: Runtime | None = None
        self.register_buffer("selection_bias", torch.zeros(count))
        token = is_making_experts.set(True)
        try:
            for number in range(count):
                self.add_module(str(number), make())
        finally:
            is_making_experts.reset(token)

    def reset_parameters(self) -> None:
        """Sets the selection bias to zero. The experts have their own."""
        self.selection_bias.zero_()

    def _apply(self, fn: Callable[[Tensor], Tensor], recurse: bool = True) -> Experts:
        was_meta = self.selection_bias.is_meta
        super()._apply(fn, recurse)  # type: ignore[no-untyped-call]
        # `to_empty` leaves any values in it, and the code that initialises a model does not know of it.
        if was_meta:
            self.reset_parameters()
        return self

    def __getitem__(self, number: int) -> nn.Module:
        return self.get_submodule(str(range(self.count)[number]))

    def __iter__(self) -> Iterator[nn.Module]:
        return (self[number] for number in range(self.count))

    def __len__(self) -> int:
        return self.count

    def choose(self, scores: Tensor) -> Tensor:
        """Takes `[..., count]` scores between 0 and 1, and returns each token's experts, `[..., top_k]`."""
        scores_TE = scores.float().reshape(-1, scores.shape[-1])
        if self.runtime is not None:
            chosen_TK = self.runtime.choose(self.layer, scores_TE)
        else:
            biased_TE = within_groups(scores_TE + self.selection_bias, self.groups, self.top_groups)
            chosen_TK = biased_TE.topk(self.top_k).indices
        return chosen_TK.view(*scores.shape[:-1], self.top_k)

    def forward(self, rows: Tensor, chosen: Tensor, gates: Tensor) -> Tensor:
        """Returns each token's sum of gate times expert output. `chosen` must be what `choose` returned."""
        rows_TD = rows.reshape(-1, rows.shape[-1])
        chosen_TK, gates_TK = chosen.reshape(-1, chosen.shape[-1]), gates.reshape(-1, gates.shape[-1])
        if self.runtime is not None:
            output_TD = self.runtime.combine(self.layer, rows_TD.float(), chosen_TK, gates_TK.float())
        else:
            output_TD = self._combine_here(rows_TD, chosen_TK, gates_TK)
        return output_TD.to(rows.dtype).view(rows.shape)

    def extra_repr(self) -> str:
        return f"count={self.count}, top_k={self.top_k}"

    def _combine_here(self, rows_TD: Tensor, chosen_TK: Tensor, gates_TK: Tensor) -> Tensor:
        output_TD = torch.zeros_like(rows_TD)
        for number, expert in enumerate(self):
            tokens, choices = torch.where(chosen_TK == number)
            if len(tokens):
                gated = expert(rows_TD[tokens]) * gates_TK[tokens, choices, None]
                output_TD.index_add_(0, tokens, gated.to(output_TD.dtype))
            elif torch.is_grad_enabled():
                # An idle expert gets a gradient of zero, as in a job. An optimizer would skip one that had none.
                output_TD = output_TD + sum(it.reshape(-1)[:0].sum() for it in expert.parameters())
        return output_TD


def within_groups(biased_TE: Tensor, groups: int, top_groups: int, by_best: bool = False) -> Tensor:
    """Minus infinity for the experts outside each token's best groups, by their best two or `by_best` alone."""
    if groups == 1:
        return biased_TE
    by_group = biased_TE.view(len(biased_TE), groups, -1)
    best = by_group.topk(1 if by_best else 2).values.sum(-1).topk(top_groups).indices
    is_out_TG = torch.ones_like(by_group[..., 0], dtype=torch.bool).scatter(1, best, False)
    return by_group.masked_fill(is_out_TG[..., None], -torch.inf).flatten(1)
