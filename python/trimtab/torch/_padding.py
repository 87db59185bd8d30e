"""Tells a model's routers which tokens are padding, from the `attention_mask` that the model was called with.

Shapes: B sequences, S positions.
"""

from __future__ import annotations

import inspect
from typing import Any

import torch
from torch import Tensor, nn


class Padding:
    """Watches the modules that take a whole batch: the model, and any inner one that takes `input_ids` first."""

    def __init__(self, model: nn.Module) -> None:
        self._mask: object = None
        for module in model.modules():
            names = _argument_names(module)
            if "attention_mask" in names and (module is model or names[0] == "input_ids"):
                module.register_forward_pre_hook(self._note_mask, with_kwargs=True)

    @torch.compiler.disable  # type: ignore[untyped-decorator]
    def _note_mask(self, module: nn.Module, args: Any, kwargs: Any) -> None:
        self._mask = (dict(zip(_argument_names(module), args)) | kwargs).get("attention_mask")

    def real_tokens(self, sequences: int, positions: int) -> Tensor | None:
        """None if nothing is masked, or if the mask is for other tokens, as it is in a vision tower."""
        mask = self._mask
        if not isinstance(mask, Tensor) or mask.ndim not in (2, 4):
            return None
        # Earlier positions are those of the key-value cache.
        mask = mask[..., -positions:]
        if mask.ndim == 4:
            # A mask over pairs of positions hides padding even from itself. In floats, it is added to the logits.
            own_BS = mask[:, 0, -1] if mask.shape[2] == 1 else mask[:, 0].diagonal(dim1=1, dim2=2)
            mask = own_BS > -1e3 if own_BS.is_floating_point() else own_BS
        return mask.reshape(sequences, positions) if mask.numel() == sequences * positions else None


def _argument_names(module: nn.Module) -> list[str]:
    return list(inspect.signature(type(module).forward).parameters)[1:]
