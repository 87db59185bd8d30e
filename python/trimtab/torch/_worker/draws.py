"""Tells the values that differ between two builds of a model only because their parts drew in another order.

Both are built again, and every draw then begins with the same state of its generator. What still differs follows from
the arguments themselves.
"""

from __future__ import annotations

import contextlib
import functools
import random
from collections.abc import Callable, Iterator
from typing import Any
from unittest import mock

import numpy
import torch
from torch import Tensor, nn
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import TorchDispatchMode

from .._model import Model
from .._seeds import all_seeded
from .marks import OF_EVERY_MODULE
from .worker import build

# A loop that draws until it gets a new value would never end.
_DRAWS_MAX = 1 << 16
_NO_DRAWS = {"seed", "getstate", "setstate", "get_state", "set_state"}


def plain_values(model: Model) -> dict[str, Any]:
    """The tensors, arrays, numbers and strings among its buffers and attributes, and in their lists and dictionaries."""
    return {
        prefix + pytree.keystr(keys): it
        for prefix, table, name in _places(model)
        for keys, it in _leaves(table[name])[0]
        if isinstance(it, int | float | str | numpy.generic | numpy.ndarray)
        or (type(it) is Tensor and it.layout == torch.strided)
    }


def share_random_values(ours: dict[str, Any], other: Model, job: dict[str, Any], our_args: dict[str, Any]) -> None:
    """Gives `other`, which `job` has built, those of our `plain_values` that differ by chance alone."""
    names = {name for name, it in plain_values(other).items() if name in ours and not _same(ours[name], it)}
    if not names:
        return
    try:
        first, second = _drawn_alike(job | {"args": our_args}), _drawn_alike(job)
    except Exception:
        return
    names = {it for it in names if it in first and it in second and _same(first[it], second[it])}
    for prefix, table, name in _places(other):
        leaves, tree = _leaves(table[name])
        values, is_replaced = [it for _, it in leaves], False
        for at, (keys, it) in enumerate(leaves):
            if (full := prefix + pytree.keystr(keys)) not in names:
                continue
            if isinstance(it, Tensor) and isinstance(ours[full], Tensor):
                it.data = ours[full].detach()
            else:
                values[at], is_replaced = ours[full], True
        if is_replaced:
            table[name] = pytree.tree_unflatten(values, tree)


def _places(model: Model) -> Iterator[tuple[str, dict[str, Any], str]]:
    for path, module in model.module.named_modules():
        for table in (module._buffers, vars(module)):
            if isinstance(table, dict):
                yield from ((f"{path}.{name}", table, name) for name in table.keys() - OF_EVERY_MODULE)


def _leaves(value: object) -> tuple[list[Any], Any]:
    try:
        return pytree.tree_flatten_with_path(value)
    except (RecursionError, ValueError):
        # It holds itself, or is of a class whose items have no keys.
        return [], None


def _same(first: Any, second: Any) -> bool:
    if type(first) is not type(second):
        return False
    if isinstance(first, Tensor):
        return first is second or (not first.is_meta and torch.equal(first, second))
    return bool(numpy.array_equal(first, second) if isinstance(first, numpy.ndarray) else first == second)


def _drawn_alike(job: dict[str, Any]) -> dict[str, Any]:
    with contextlib.ExitStack() as undo:
        alike = undo.enter_context(_Alike())
        # `trunc_normal_` draws until all its values fit, so it counts as one draw.
        functions = [(nn.init, "_no_grad_trunc_normal_")] + [
            (module, name)
            for module, kind in ((random, random.Random), (numpy.random, numpy.random.RandomState))
            for name, it in vars(module).items()
            if isinstance(getattr(it, "__self__", None), kind) and name not in _NO_DRAWS
        ]
        for module, name in functions:
            undo.enter_context(mock.patch.object(module, name, functools.partial(alike.draw, getattr(module, name))))
        model = build(job)
    return plain_values(model)


class _Alike(TorchDispatchMode):
    def __init__(self) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self._draws, self._is_drawing = 0, False

    def draw(self, function: Callable[..., Any], /, *args: Any, **kwargs: Any) -> Any:
        kwargs |= {"generator": None} if "generator" in kwargs else {}
        if self._is_drawing:
            return function(*args, **kwargs)
        self._draws += 1
        if self._draws > _DRAWS_MAX:
            raise RuntimeError("model() draws too often")
        self._is_drawing = True
        try:
            with all_seeded():
                return function(*args, **kwargs)
        finally:
            self._is_drawing = False

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        is_draw = torch.Tag.nondeterministic_seeded in function.tags
        return self.draw(function, *args, **(kwargs or {})) if is_draw else function(*args, **(kwargs or {}))
