"""Keeps an export's bias on the call that chooses, if its router makes others like it in only some passes.

As a job does with the pass, it runs the block around the router and the experts again, and answers another call. If no
call's indices reach the experts, as when a hook replaces them, the block runs as it did at first.
"""

from __future__ import annotations

import contextlib
import threading
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils import _pytree as pytree

from ._experts import UnsupportedModel
from ._layers import StackedLayer, routed_arguments
from ._top_k import Answer, wrap_forward


class _OtherCall(Exception):
    pass


class _Attempt(threading.local):
    number = 0
    is_checked = False
    answer: Answer | None = None


def choose_with_bias_at_any_call(model: nn.Module, layer: StackedLayer, bias_E: Tensor) -> None:
    now, router = _Attempt(), layer.top_ks[0].router

    def prepare(answer: Answer) -> None:
        if not torch.compiler.is_compiling():
            now.answer, answer.top_k = answer, layer.top_ks[now.number]

    def other_attempts() -> list[int]:
        return [
            at for at, it in enumerate(layer.top_ks) if at and now.answer and now.answer.has_seen(it.call)
        ]

    def experts(stock: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if not torch.compiler.is_compiling() and now.is_checked and other_attempts():
            answer, routed = now.answer, routed_arguments(args, kwargs)
            if answer and routed and not answer.has_given(routed[1]):
                raise _OtherCall
        return stock(*args, **kwargs)

    def block(stock: Callable[..., Any], *args: Any, **kwargs: Any) -> Any:
        if torch.compiler.is_compiling():
            return stock(*args, **kwargs)
        try:
            now.is_checked = True
            with contextlib.suppress(_OtherCall):
                return stock(*args, **kwargs)
            if not all(
                isinstance(it, Tensor | int | float | str | None) for it in pytree.tree_leaves((args, kwargs))
            ):
                raise UnsupportedModel(
                    f"{layer.path} did not get the choices that its bias made, and its block cannot be run again, since "
                    "it may have been given a cache. Let its router rank the scores for a metric after the choice"
                )
            for number in other_attempts():
                now.number = number
                with contextlib.suppress(_OtherCall):
                    return stock(*args, **kwargs)
            now.number, now.is_checked = 0, False
            return stock(*args, **kwargs)
        finally:
            now.number, now.is_checked, now.answer = 0, False, None

    path = router
    while path and not layer.path.startswith(f"{path}."):
        path = path.rpartition(".")[0]
    layer.choose_with_bias(bias_E, prepare)
    wrap_forward(layer.module, experts)
    wrap_forward(model.get_submodule(path), block)
