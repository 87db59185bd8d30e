"""Lets `model()` build and initialise more experts than fit in memory.

The first `EAGER_VALUES_MAX` values of experts are ordinary tensors, so a small model is built exactly as plain PyTorch
builds it. Later ones are `Deferred`: they have no memory, and record what is written to them. The record is replayed
for one expert when a host needs it.

- Deferring changes no value but the random ones, which have the same distribution and another stream.
- A replay gives the same values whatever was replayed before, and whether it is of one expert or of all.
- An operation that cannot be recorded gets its inputs replayed and runs at once. That costs memory, never a value.

A *row* is one expert's part of a tensor that stacks a layer's experts.
"""

from __future__ import annotations

import copy
import dataclasses
import math
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor, nn
from torch.overrides import TorchFunctionMode
from torch.utils import _pytree as pytree

from ._experts import UnsupportedModel, is_making_experts
from ._seeds import seeded

# It decides the initial weights, so it must not depend on the host.
EAGER_VALUES_MAX = 1 << 25

_aten = torch.ops.aten
_FILLS: dict[Any, Callable[[Tensor], object]] = {
    torch.empty: lambda tensor: None,
    torch.zeros: lambda tensor: None,
    torch.ones: lambda tensor: tensor.fill_(1),
    torch.rand: lambda tensor: tensor.uniform_(),
    torch.randn: lambda tensor: tensor.normal_(),
}
_ELEMENTWISE = {
    *(_aten.copy_, _aten.fill_, _aten.zero_, _aten.normal_, _aten.uniform_, _aten.bernoulli_, _aten.masked_fill_),
    *(_aten.clone, _aten._to_copy, _aten.empty_like, _aten.zeros_like, _aten.ones_like, _aten.full_like),
    *(_aten.rand_like, _aten.randn_like),
}  # fmt: skip
# Operations on lists of tensors whose arguments are those of the method of this name.
_FOR_EACH = {"add_", "sub_", "mul_", "div_", "neg_", "copy_", "zero_", "lerp_", "clamp_min_", "clamp_max_"}


@dataclasses.dataclass
class _History:
    """What was written to one storage, which starts as zeros. `copies` is shared by all the storages of a model."""

    values: int
    row_values: int
    copies: dict[int, Tensor]
    writes: list[_Write] = dataclasses.field(default_factory=list)


@dataclasses.dataclass(frozen=True, eq=False)
class Recipe:
    """A deferred tensor as it was after `length` writes to its storage. `view` is on the meta device."""

    history: _History
    length: int
    view: Tensor

    def __getitem__(self, index: int) -> Recipe:
        return dataclasses.replace(self, view=self.view[index])

    def replay(self) -> Tensor:
        history, writes = self.history, self.history.writes[: self.length]
        row = _row_of(self.view, history) if all(it.rows is not None for it in writes) else None
        start = (row or 0) * history.row_values
        storage = torch.zeros(history.values if row is None else history.row_values, dtype=self.view.dtype)

        def place(view: Tensor) -> Tensor:
            return storage.as_strided(view.shape, view.stride(), int(view.storage_offset()) - start)

        for write in writes:
            if row is None:
                for index in range(len(write.rows or ())) if write.is_split else [None]:
                    write.apply(place, index)
            elif write.rows is not None and row in write.rows:
                write.apply(place, write.rows.index(row) if write.is_split else None)
        return place(self.view)


@dataclasses.dataclass(frozen=True)
class _Write:
    """One operation.

    Attributes:
        in_place: Whether `target` is the first argument. Otherwise it takes the result.
        rows: The rows that it writes to, if each can be replayed without the others.
        is_split: Whether it runs once for each of those, on that slice of `target` and of the arguments.
    """

    target: Tensor
    function: Any
    arguments: tuple[Any, dict[str, Any]]
    in_place: bool
    seed: int
    rows: range | None
    is_split: bool

    def apply(self, place: Callable[[Tensor], Tensor], index: int | None) -> None:
        def sliced(tensor: Tensor) -> Tensor:
            return tensor if index is None or not tensor.ndim else tensor.expand(self.target.shape)[index]

        def resolve(it: Any) -> Any:
            if isinstance(it, Recipe):
                return dataclasses.replace(it, view=sliced(it.view)).replay()
            return sliced(it) if isinstance(it, Tensor) else it

        target, (args, kwargs) = place(sliced(self.target)), pytree.tree_map(resolve, self.arguments)
        with seeded(self.seed, index):
            if self.in_place:
                self.function(target, *args, **kwargs)
            else:
                target.copy_(self.function(*args, **kwargs))


def _row_of(view: Tensor, history: _History) -> int | None:
    """The one row in which the view lies."""
    first = int(view.storage_offset())
    last = first + sum(max(size - 1, 0) * stride for size, stride in zip(view.shape, view.stride()))
    return first // history.row_values if first // history.row_values == last // history.row_values else None


class Deferred(Tensor):
    """Looks like a tensor on the CPU. A meta tensor would not do, because initialisers skip those."""

    _history: _History | None
    _view: Tensor
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @staticmethod
    def __new__(cls, history: _History, view: Tensor) -> Deferred:
        offset = view.storage_offset()
        self = Tensor._make_wrapper_subclass(cls, view.shape, view.stride(), offset, dtype=view.dtype)
        self._history, self._view = history, view
        return self

    @staticmethod
    def zeros(like: Tensor, copies: dict[int, Tensor]) -> Deferred:
        view = torch.empty(like.shape, dtype=like.dtype, device="meta")
        row_values = math.prod(view.shape[1:]) if view.ndim == 3 else view.numel()
        return Deferred(_History(view.numel(), max(row_values, 1), copies), view)

    def recipe(self) -> Recipe:
        if self._history is None:
            raise UnsupportedModel(
                "a large model must reach its weights through its modules, and keep no other"
            )
        return Recipe(self._history, len(self._history.writes), self._view)

    @property
    def data(self) -> Tensor:
        return self.detach()

    @data.setter
    def data(self, value: Tensor) -> None:
        if (value.shape, value.dtype) != (self.shape, self.dtype):
            raise UnsupportedModel(
                "keep the experts' weights in float32 and in their shape, and use autocast"
            )
        if not isinstance(value, Deferred):
            value = Deferred.zeros(self, self.recipe().history.copies).copy_(value.detach())
        self._history, self._view = value._history, value._view  # type: ignore[attr-defined]

    def __deepcopy__(self, memo: dict[int, Any]) -> Tensor:
        clone = self.detach().clone().requires_grad_(self.requires_grad)
        vars(clone).update(copy.deepcopy(_marks(self), memo))
        return clone

    def __repr__(self, **_: Any) -> str:  # type: ignore[override]
        return f"Deferred({list(self.shape)})"

    def numpy(self, **_: Any) -> Any:
        raise UnsupportedModel("the experts of a large model cannot be reached through numpy; use `copy_`")

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        kwargs, first = kwargs or {}, args[0]
        if function.is_view:
            views = function(first._view, *args[1:], **kwargs)
            return pytree.tree_map_only(Tensor, lambda it: Deferred(first.recipe().history, it), views)
        is_elementwise = torch.Tag.pointwise in function.tags or function.overloadpacket in _ELEMENTWISE
        written = [it.name for it in function._schema.arguments if it.alias_info and it.alias_info.is_write]
        if isinstance(kwargs.get("out"), Deferred):
            result = function.overloadpacket(*args, **{key: it for key, it in kwargs.items() if key != "out"})
            return kwargs["out"].copy_(result)
        if written and isinstance(first, Deferred):
            if written != ["self"] or torch.Tag.inplace_view in function.tags:
                raise UnsupportedModel(
                    f"{function} cannot write to the experts of a large model; use `copy_`"
                )
            return first._record(function, args[1:], kwargs, is_elementwise, in_place=True)
        name = function._schema.name.removeprefix("aten::_foreach_")
        if written == ["self"] and isinstance(first, list | tuple) and name in _FOR_EACH:
            for index, tensor in enumerate(first):
                rest = (it[index] if isinstance(it, list | tuple) else it for it in args[1:])
                getattr(tensor, name)(*rest, **kwargs)
            return None
        given = dict(zip((it.name for it in function._schema.arguments), args)) | kwargs
        if any(isinstance(it, Deferred) for it in pytree.tree_leaves([given.get(name) for name in written])):
            raise UnsupportedModel(f"{function} cannot write to the experts of a large model; use `copy_`")
        if is_elementwise and not written and len(function._schema.returns) == 1:
            deferred = next(it for it in pytree.tree_leaves((args, kwargs)) if isinstance(it, Deferred))
            shapes = pytree.tree_map_only(Tensor, _on_meta, args)
            like = function(*shapes, **{key: it for key, it in kwargs.items() if key != "device"})
            if isinstance(like, Tensor):
                result = Deferred.zeros(like, deferred.recipe().history.copies)
                return result._record(function, args, kwargs, is_elementwise, in_place=False)
        args, kwargs = pytree.tree_map_only(Deferred, lambda it: it.recipe().replay(), (args, kwargs))
        return function(*args, **kwargs)

    def _record(
        self, function: Any, args: Any, kwargs: Any, is_elementwise: bool, in_place: bool
    ) -> Deferred:
        history, view, kwargs = self.recipe().history, self._view, dict(kwargs)

        def keep(it: Tensor) -> Any:
            if isinstance(it, Deferred):
                return it.recipe()
            # One dense MLP that is copied into every expert is kept once.
            kept = history.copies.get(it.data_ptr())
            if kept is None or kept.dtype != it.dtype or not torch.equal(kept, it):
                kept = history.copies[it.data_ptr()] = _compact_copy(it)
            return kept

        seed, generator = 0, kwargs.get("generator")
        if torch.Tag.nondeterministic_seeded in function.tags:
            seed = int(torch.randint(1 << 62, (), generator=generator))
            kwargs |= {"generator": None} if generator else {}
        rows, is_split = None, False
        if (row := _row_of(view, history)) is not None:
            rows = range(row, row + 1)
        elif is_elementwise and view.stride(0) % history.row_values == 0:
            if (row := _row_of(view[0], history)) is not None:
                step = view.stride(0) // history.row_values
                rows, is_split = range(row, row + len(view) * step, step), True
        arguments = pytree.tree_map_only(Tensor, keep, (args, kwargs))
        history.writes.append(_Write(view, function, arguments, in_place, seed, rows, is_split))
        return self


def _on_meta(tensor: Tensor) -> Tensor:
    return torch.empty(tensor.shape, dtype=tensor.dtype, device="meta")


def _compact_copy(tensor: Tensor) -> Tensor:
    """A copy that does not fill in the dimensions that are broadcast."""
    unique = tensor.detach()[tuple(slice(None if stride else 1) for stride in tensor.stride())]
    return unique.clone().expand(tensor.shape)


def _marks(tensor: Tensor) -> dict[str, Any]:
    """The attributes that the user's code, or torch, has put on it."""
    return {key: it for key, it in vars(tensor).items() if key not in ("_history", "_view")}


class DeferringExperts(TorchFunctionMode):
    """Defers the new tensors that may be experts: those made inside `Experts`, and those of three dimensions."""

    def __init__(self) -> None:
        super().__init__()
        self._values = 0
        self._copies: dict[int, Tensor] = {}
        self._shapes: set[torch.Size] = set()

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        if function in _FILLS and str(kwargs.get("device") or torch.get_default_device()) == "cpu":
            plain = {key: it for key, it in kwargs.items() if key in ("size", "dtype")}
            if self._defers(like := torch.empty(*args, **plain, device="meta")):
                tensor = Deferred.zeros(like, self._copies)
                if generator := kwargs.get("generator"):
                    with seeded(int(torch.randint(1 << 62, (), generator=generator))):
                        _FILLS[function](tensor)
                else:
                    _FILLS[function](tensor)
                return tensor.requires_grad_(kwargs.get("requires_grad", False))
        # `to_empty`, for a model that was built on the meta device.
        elif function is torch.empty_like and args[0].is_meta and str(kwargs.get("device")) == "cpu":
            if self._defers(args[0]):
                return Deferred.zeros(args[0], self._copies)
        elif function in _FILLS and is_making_experts.get():
            self._shapes.add((made := function(*args, **kwargs)).shape)
            return made
        # That is how `copy.deepcopy` copies a parameter.
        elif function is Tensor.clone and is_making_experts.get() and type(args[0]) is Tensor:
            if not args[0].requires_grad and self._defers(args[0]):
                return Deferred.zeros(args[0], self._copies).copy_(args[0])
        elif function == Tensor.data.__set__ and isinstance(args[1], Deferred):  # type: ignore[attr-defined]
            args = args[0], args[1].recipe().replay()
        return function(*args, **kwargs)

    def _defers(self, like: Tensor) -> bool:
        if not like.is_floating_point():
            return False
        # A tensor of an expert's shape is most likely to be copied into one.
        if not (is_making_experts.get() or like.ndim == 3 or like.shape in self._shapes):
            return False
        self._values += like.numel()
        if self._values > EAGER_VALUES_MAX and like.ndim > 1:
            self._shapes.add(like.shape)
            return True
        return False


def settle(model: nn.Module) -> dict[Tensor, Recipe]:
    """Replaces every deferred tensor of `model` with an ordinary one.

    Parameters become zeros that take no memory, and their recipes are returned. Other tensors get their values.
    """
    recipes: dict[Tensor, Recipe] = {}
    replaced: dict[Deferred, Tensor] = {}

    def ordinary(tensor: Deferred) -> Tensor:
        if not isinstance(tensor, nn.Parameter):
            return tensor.recipe().replay()
        weight = nn.Parameter(torch.zeros((), dtype=tensor.dtype).expand(tensor.shape), tensor.requires_grad)
        vars(weight).update(_marks(tensor))
        for hook in (tensor._backward_hooks or {}).values():
            weight.register_hook(hook)  # type: ignore[no-untyped-call]
        for hook in (tensor._post_accumulate_grad_hooks or {}).values():
            weight.register_post_accumulate_grad_hook(hook)  # type: ignore[no-untyped-call]
        recipes[weight] = tensor.recipe()
        return weight

    for module in model.modules():
        places: list[dict[str, Any]] = [module._parameters, module._buffers, vars(module)]
        for place in places:
            for name, tensor in place.items():
                if isinstance(tensor, Deferred):
                    if tensor not in replaced:
                        replaced[tensor] = ordinary(tensor)
                    place[name] = replaced[tensor]
    for tensor in replaced:
        if isinstance(tensor, nn.Parameter):
            tensor._history = None
    return recipes
