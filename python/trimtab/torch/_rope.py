"""The rotary embeddings of transformers that choose their frequencies by a sequence's length: `dynamic` and `longrope`.

They keep that choice in a buffer, so a pass could depend on the passes before it. Here each pass makes it anew.
"""

import copy
import functools
from typing import Any

from torch import nn


def keep_frequencies(model: nn.Module) -> None:
    """Has each such module compute on a copy of itself."""
    for module in model.modules():
        if type(module).__module__.startswith("transformers."):
            kind = getattr(module, "rope_type", None)
            # A model may have a kind for each type of layer.
            if any(
                it in ("dynamic", "longrope") for it in (kind.values() if isinstance(kind, dict) else [kind])
            ):
                module.forward = functools.partial(_on_a_copy, module)


def has_other_forward(module: nn.Module) -> bool:
    """Whether anything but `keep_frequencies` has replaced that of its class."""
    return "forward" in vars(module) and getattr(module.forward, "func", None) is not _on_a_copy


def _on_a_copy(module: nn.Module, /, *args: Any, **kwargs: Any) -> Any:
    return type(module).forward(_copy_of(module), *args, **kwargs)


def _copy_of(module: nn.Module) -> nn.Module:
    other = copy.copy(module)
    other._buffers = {name: None if it is None else it.clone() for name, it in module._buffers.items()}
    other._non_persistent_buffers_set = set(module._non_persistent_buffers_set)
    return other
