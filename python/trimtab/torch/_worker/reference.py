"""The user's untouched model, run by a plain loop for `check`.

Only hooks that watch are added to it. Both forms of the model run without randomness, because they would draw their
random numbers in another order.

Shapes: B sequences, S positions, T = B * S tokens, D hidden size, K choices.
"""

from __future__ import annotations

import dataclasses
import functools
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import TorchDispatchMode

from .._experts import UnsupportedModel
from .._layers import routed_arguments
from .._model import Model
from .._reporting import Report, reporting_to
from .._seeds import seed, seeded
from .guard import changed_weight
from .marks import OF_EVERY_MODULE, Marker, Marks

UNIT = 1

_aten = torch.ops.aten
_HALF_TYPES = (torch.bfloat16, torch.float16)


def _argument(function: Any, args: Any, kwargs: Any, name: str, default: Any) -> Any:
    names = [it.name for it in function._schema.arguments]
    return (dict(zip(names, args)) | kwargs).get(name, default)


@dataclasses.dataclass
class Halves:
    """What becomes of operations in 16 bits, whose rounding would hide a small mistake.

    Attributes:
        are_seen: Whether there has been one.
        are_widened: Whether they are computed in float32 for now.
    """

    are_seen: bool = False
    are_widened: bool = False

    @property
    def round(self) -> bool:
        return self.are_seen and not self.are_widened


def _widened(value: Any) -> Any:
    if isinstance(value, Tensor):
        return value.float() if value.dtype in _HALF_TYPES else value
    return torch.float32 if isinstance(value, torch.dtype) and value in _HALF_TYPES else value


class WithoutRandomness(TorchDispatchMode):
    """Gives every random value its mean, so that no value depends on its place. Dropout then keeps everything.

    Attributes:
        forbidden: The names of the tensors that no operation may read, by the addresses of their storages.
        read_only: The same for those that none may write to.
    """

    def __init__(
        self, halves: Halves, forbidden: dict[int, str] | None = None, read_only: dict[int, str] | None = None
    ) -> None:
        super().__init__()  # type: ignore[no-untyped-call]
        self.halves, self.forbidden, self.read_only = halves, forbidden, read_only

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        kwargs = kwargs or {}
        # An operator's arguments nest only once, and `tree_leaves` would cost more than most operators.
        for tensor in (it for arg in args for it in (arg if isinstance(arg, list | tuple) else [arg])):
            if self.forbidden and type(tensor) in (Tensor, nn.Parameter) and not tensor.is_sparse:
                if name := self.forbidden.get(tensor.untyped_storage().data_ptr()):
                    raise UnsupportedModel(
                        f"an expert uses {name}, which lies outside the experts. An expert runs apart from the dense "
                        "layers, so it may use only its own weights; apply that part before or after the layer"
                    )
        if self.read_only and function._schema.is_mutable:
            written = (
                it.name for it in function._schema.arguments if it.alias_info and it.alias_info.is_write
            )
            for tensor in pytree.tree_leaves([_argument(function, args, kwargs, it, None) for it in written]):
                if type(tensor) in (Tensor, nn.Parameter) and not tensor.is_sparse:
                    if name := self.read_only.get(tensor.untyped_storage().data_ptr()):
                        raise changed_weight(name)
        if self.halves.are_widened and not (function.is_view or function._schema.is_mutable):
            args, kwargs = pytree.tree_map(_widened, (args, kwargs))
        if torch.Tag.nondeterministic_seeded not in function.tags:
            result = function(*args, **kwargs)
            if isinstance(result, Tensor) and result.dtype in _HALF_TYPES:
                self.halves.are_seen = True
            return result
        kind, given = function.overloadpacket, functools.partial(_argument, function, args, kwargs)
        if kind is _aten.native_dropout:
            return args[0].clone(), torch.ones_like(args[0], dtype=torch.bool)
        with seeded(UNIT):
            result = function(*args, **kwargs)
        if kind in (_aten.bernoulli, _aten.bernoulli_):
            mean = given("p", args[0] if kind is _aten.bernoulli else 0.5)
        elif kind in (_aten.normal, _aten.normal_, _aten.randn, _aten.randn_like):
            mean = given("mean", 0.0)
        elif kind in (_aten.uniform_, _aten.rand, _aten.rand_like):
            mean = (given("from", 0.0) + given("to", 1.0)) / 2
        elif kind is _aten.exponential_:
            mean = 1 / given("lambd", 1.0)
        elif kind is _aten.multinomial:
            # The likeliest stand in for the mean.
            likeliest = args[0].argsort(descending=True, stable=True)
            mean = likeliest[..., : 1 if given("replacement", False) else result.shape[-1]]
        elif kind in (_aten.randint, _aten.randint_like):
            mean = (given("low", 0) + given("high", 1) - 1) // 2
        else:
            return result
        return result.copy_(torch.as_tensor(mean))


@dataclasses.dataclass
class Outcome:
    """What one pass computed. The first three have an entry for each layer, and `terms` are summed over tokens."""

    rows_TD: dict[int, Tensor] = dataclasses.field(default_factory=dict)
    chosen_TK: dict[int, Tensor] = dataclasses.field(default_factory=dict)
    outputs_TD: dict[int, Tensor] = dataclasses.field(default_factory=dict)
    losses_BS: Tensor = dataclasses.field(default_factory=lambda: torch.zeros(0))
    terms: dict[str, float] = dataclasses.field(default_factory=dict)
    reported: dict[str, float] = dataclasses.field(default_factory=dict)


class Reference:
    def __init__(self, model: Model, halves: Halves) -> None:
        self.model, self._halves, self._outcome = model, halves, Outcome()
        self.asks_for_step = False
        for number, layer in enumerate(model.layers):
            layer.module.register_forward_pre_hook(functools.partial(self._before, number), with_kwargs=True)
            layer.module.register_forward_hook(functools.partial(self._after, number), prepend=True)

    def run(
        self, step: int, inputs_BS: Tensor, targets_BS: Tensor, is_training: bool, tokens: int = 0
    ) -> Outcome:
        """In training, adds to the gradients those of the summed loss over `tokens`."""
        self._outcome = outcome = Outcome()
        weights = {name: it for name, it in (self.model.named | self.model.dense).items() if it.numel()}
        addresses = {name: it.untyped_storage().data_ptr() for name, it in weights.items()}
        read_only = {address: name for name, address in addresses.items()}
        buffers = {name: it.clone() for name, it in self.model.module.named_buffers()}
        with WithoutRandomness(self._halves, read_only=read_only):
            self.model.module.train(is_training)
        seed(UNIT)
        report = Report(step, is_open=is_training)
        with (
            torch.set_grad_enabled(is_training),
            WithoutRandomness(self._halves, read_only=read_only),
            reporting_to(report),
        ):
            losses_BS, report.is_open = self.model.loss(inputs_BS, targets_BS), False
            if is_training:
                ((losses_BS.sum() + sum(report.terms.values()) * targets_BS.numel()) / tokens).backward()  # type: ignore[no-untyped-call]
        for name, buffer in self.model.module.named_buffers():
            if name not in buffers or not torch.equal(buffer.nan_to_num(), buffers[name].nan_to_num()):
                raise UnsupportedModel(
                    f"{name} is a buffer that changes in training. Each host sees other tokens, so the result would "
                    "depend on the hosts; keep no running statistics, such as BatchNorm's"
                )
        for name, weight in weights.items():
            if weight.untyped_storage().data_ptr() != addresses[name]:
                raise changed_weight(name)
        outcome.losses_BS, self.asks_for_step = (
            losses_BS.detach(),
            self.asks_for_step or report.asked_for_step,
        )
        for tensors in (outcome.rows_TD, outcome.chosen_TK, outcome.outputs_TD):
            for number, layer in enumerate(self.model.layers):
                if number not in tensors or len(tensors[number]) != targets_BS.numel():
                    raise UnsupportedModel(f"{layer.path} does not get every token in every pass, as it must")
                tensors[number] = layer.in_job_order(tensors[number], len(targets_BS))
        outcome.terms = {name: it.item() * targets_BS.numel() for name, it in report.terms.items()}
        outcome.reported = report.values()
        return outcome

    def remembered(self) -> Marks:
        """The attributes of the modules and of their classes, and the user's global variables."""
        tables = {
            f"the attribute {path}{'.' * bool(path)}": vars(it)
            for path, it in self.model.module.named_modules()
        }
        classes = {type(it) for it in self.model.module.modules()}
        tables |= {f"the attribute {it.__name__}.": dict(vars(it)) for it in classes}
        marker = Marker(self.model)
        return marker.globals() | marker.marks(
            (prefix + name, value)
            for prefix, table in tables.items()
            for name, value in table.items()
            if not name.startswith("__") and name not in OF_EVERY_MODULE
        )

    def _before(self, number: int, _: nn.Module, args: Any, kwargs: Any) -> None:
        rows, chosen, _gates = routed_arguments(args, kwargs) or args[:3]
        # Activation checkpointing calls the layer again.
        self._outcome.rows_TD.setdefault(number, rows.detach().float().reshape(-1, rows.shape[-1]).clone())
        self._outcome.chosen_TK.setdefault(
            number, chosen.reshape(len(self._outcome.rows_TD[number]), -1).long()
        )

    def _after(self, number: int, _: nn.Module, args: Any, output: Tensor) -> None:
        self._outcome.outputs_TD.setdefault(
            number, output.detach().float().reshape(-1, output.shape[-1]).clone()
        )
        # As a pass of the other form does when it wakes here, so that Python's own generator agrees.
        seed(UNIT, "rows", number)
