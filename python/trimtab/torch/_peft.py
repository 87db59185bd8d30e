"""Puts the routers' state into the PEFT adapters of a steered model.

PEFT saves only tensors with its own names, and has no hook for others. It does load any tensor of an adapter's file into the
model, so a class's own bias comes back without this package.
"""

from __future__ import annotations

import functools
import importlib
import importlib.util
import sys
from collections.abc import Callable, Mapping
from typing import Any

from torch import Tensor, nn

from ._router import Router
from ._routers import BIAS_NAMES

_SELECT = "get_peft_model_state_dict"
_Select = Callable[..., dict[str, Tensor]]


@functools.cache
def save_routers_with_adapters() -> None:
    """Wraps the function with which PEFT, transformers and accelerate pick an adapter's tensors. Other models are unaffected."""
    if importlib.util.find_spec("peft") is None:
        return
    try:
        select = getattr(importlib.import_module("peft"), _SELECT)
    except ImportError:
        # Then nothing can add adapters either.
        return
    wrapped = _with_routers(select)
    for name, module in list(sys.modules.items()):
        if name.partition(".")[0] == "peft" and vars(module).get(_SELECT) is select:
            setattr(module, _SELECT, wrapped)


def _with_routers(select: _Select) -> _Select:
    @functools.wraps(select)
    def wrapped(
        model: nn.Module, state_dict: Mapping[str, Tensor] | None = None, *args: Any, **kwargs: Any
    ) -> dict[str, Tensor]:
        selected = select(model, state_dict, *args, **kwargs)
        if not any(isinstance(it, Router) for it in model.modules()):
            return selected
        state = getattr(model, "_orig_mod", model).state_dict() if state_dict is None else state_dict
        return {name: it for name, it in state.items() if _is_of_a_router(name)} | selected

    return wrapped


def _is_of_a_router(name: str) -> bool:
    """PEFT itself saves a router that is among its `modules_to_save`."""
    parts = name.split(".")
    is_copied = "modules_to_save" in parts or "original_module" in parts
    return not is_copied and ("steering" in parts or parts[-1] in BIAS_NAMES)


def has_adapters(model: nn.Module) -> bool:
    return any(getattr(it, "peft_config", None) for it in model.modules())


def has_trained_adapters(model: nn.Module) -> bool:
    """Adapters were loaded for inference, or LoRA's second factor has left zero."""
    configs = (
        config for it in model.modules() for config in (getattr(it, "peft_config", None) or {}).values()
    )
    factors = (it for name, it in model.named_parameters() if "lora_B" in name and not it.is_meta)
    return any(it.inference_mode for it in configs) or any(it.any() for it in factors)
