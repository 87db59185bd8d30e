"""One forward pass that finds the order of a model's layers, and refuses a model that the runtime would train wrongly.

The experts answer with zeros, so none of them is built. The pass leaves the model as it found it, or fails.

Shapes: T tokens, D hidden size, E experts, K choices.
"""

from __future__ import annotations

from collections.abc import Callable

import torch
from torch import Tensor, nn

from ._experts import Experts, UnsupportedModel

_ONCE = "every forward pass must call `choose` and then the layer itself, once for each Experts layer"


class Trace:
    """Stands in for the runtime.

    Attributes:
        called: The paths of the `Experts` layers, in the order of their calls.
        hidden: The width of their rows.
        autocast: For each of them, the type that autocast was set to around its call, if it was on.
    """

    def __init__(self, module: nn.Module, tokens: int, run: Callable[[], object]) -> None:
        self.called: list[str] = []
        self.hidden = 0
        self.autocast: list[torch.dtype | None] = []
        self._layers = [(path, it) for path, it in module.named_modules() if isinstance(it, Experts)]
        self._tokens = tokens
        self._waiting: tuple[int, Tensor] | None = None
        for number, (_, layer) in enumerate(self._layers):
            layer.layer, layer.runtime = number, self
        buffers = {name: it.clone() for name, it in module.named_buffers()}
        versions = {name: it._version for name, it in module.named_parameters()}
        with torch.compiler.set_stance("force_eager"), torch.no_grad():
            run()
        if skipped := [path for path, _ in self._layers if path not in self.called]:
            raise UnsupportedModel(f"{skipped[0]} was skipped; {_ONCE}")
        changed = [name for name, it in module.named_parameters() if it._version != versions.get(name)]
        changed += [name for name, it in module.named_buffers() if not _same(it, buffers.get(name))]
        if changed:
            raise UnsupportedModel(
                f"{changed[0]} changes in the forward pass. Each host sees other tokens, so the result would "
                "depend on the hosts; keep no running statistics, such as BatchNorm's"
            )

    def choose(self, layer: int, scores_TE: Tensor) -> Tensor:
        path, experts = self._layers[layer]
        if self._waiting or path in self.called:
            raise UnsupportedModel(f"{path}.choose was called out of turn; {_ONCE}")
        if scores_TE.shape != (self._tokens, experts.count):
            raise UnsupportedModel(
                f"{path} got scores of shape {list(scores_TE.shape)}, and needs one for each of the "
                f"{self._tokens} tokens and {experts.count} experts"
            )
        if not ((scores_TE >= 0) & (scores_TE <= 1)).all():
            raise UnsupportedModel(f"{path} got scores outside 0 to 1; pass it their sigmoid or softmax")
        chosen_TK = scores_TE.topk(experts.top_k).indices
        self._waiting = layer, chosen_TK.clone()
        return chosen_TK

    def combine(self, layer: int, rows_TD: Tensor, chosen_TK: Tensor, gates_TK: Tensor) -> Tensor:
        path, _ = self._layers[layer]
        if not self._waiting or self._waiting[0] != layer or not torch.equal(self._waiting[1], chosen_TK):
            raise UnsupportedModel(f"{path} did not get the choices that its `choose` returned; {_ONCE}")
        self.hidden = self.hidden or rows_TD.shape[1]
        if rows_TD.shape != (self._tokens, self.hidden) or gates_TK.shape != chosen_TK.shape:
            raise UnsupportedModel(
                f"{path} got rows of shape {list(rows_TD.shape)} and gates of shape {list(gates_TK.shape)}, "
                f"and every layer needs {[self._tokens, self.hidden]} and {list(chosen_TK.shape)}"
            )
        device = rows_TD.device.type
        self.autocast.append(torch.get_autocast_dtype(device) if torch.is_autocast_enabled(device) else None)
        self.called.append(path)
        self._waiting = None
        return torch.zeros_like(rows_TD)


def _same(now: Tensor, before: Tensor | None) -> bool:
    return before is not None and torch.equal(now.nan_to_num(), before.nan_to_num())
