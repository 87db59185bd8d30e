"""The optimizer of a user's `model.py`, narrowed to a few parameters at a time.

`optimizer()` is called once, with all the parameters of the untouched model, so it sees their full names and their
marks. An update then uses a copy of the result that holds only one chunk's parameters, each in its own group.

- A copy shares nothing that it may change with the original, so an update depends on its chunk's saved state alone.
- A hook or a closure may reach the model's own parameters, which no copy can redirect. `optimizer()` is then called
  again for each update, with only that chunk's parameters.
- A group's own rate follows the shape of the job's schedule, as under `LambdaLR`, unless its step sets the rate.
"""

from __future__ import annotations

import collections
import copy
import dataclasses
import itertools
import sys
from collections.abc import Container, Iterator, Sequence
from typing import Any

from torch import Tensor, nn
from torch.optim import Optimizer
from torch.overrides import TorchFunctionMode
from torch.utils import _pytree as pytree

from .._experts import UnsupportedModel
from .._model import Model

LISTS_OF_A_GROUP = ("params", "param_names")


@dataclasses.dataclass(frozen=True)
class Rate:
    """The job's learning rate at one step, and its share of the peak."""

    value: float
    share: float


@dataclasses.dataclass(frozen=True)
class StandIn:
    """The parameter that an update changes for `source`, or for one `row` of it."""

    source: Tensor
    row: int | None
    weight: nn.Parameter


class ReachesModel(Exception):
    """A copy of the optimizer used a parameter of the model, and not its stand-in."""


class _Guard(TorchFunctionMode):
    def __init__(self, ids: Container[int]) -> None:
        super().__init__()
        self._ids = ids

    def __torch_function__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        if any(id(it) in self._ids for it in pytree.tree_leaves((args, kwargs))):
            raise ReachesModel
        return function(*args, **(kwargs or {}))


class OwnOptimizer:
    """Calls `optimizer()`. Without `keeps_rates`, every group gets the job's rate, as it did in earlier versions.

    Attributes:
        optimizers: What `optimizer()` returned.
        is_remade: Whether each update calls it again.
        rates_as_made: What `rates` was at first.
    """

    def __init__(self, model: Model, keeps_rates: bool) -> None:
        self._make, self.is_remade = model.code.optimizer, False
        self._names: dict[Tensor, str] = {it: name for name, it in model.named.items()}
        self.optimizers = _listed(self._make(list(model.named.items())))
        for it in self.optimizers:
            if not _is_optimizer(it):
                raise UnsupportedModel(
                    f"optimizer() returned a {type(it).__name__}; return a torch.optim.Optimizer or a list of them. "
                    "The schedule is the job's"
                )
        self._by_id, self._keeps_rates = {id(it): it for it in model.named.values()}, keeps_rates
        self._groups = list(
            {id(it): it for each in with_inner(self.optimizers) for it in each.param_groups}.values()
        )
        self._group_ids = [
            {id(it) for each in with_inner([one]) for it in each.param_groups} for one in self.optimizers
        ]
        self._peaks = {id(group): group.get("lr") for group in self._groups}
        self.rates_as_made = self.rates()
        self._keep_their_rates: set[int] = set()
        self._places: dict[Tensor, list[tuple[dict[str, Any], int]]] = {}
        for group in self._groups:
            for index, weight in enumerate(group["params"]):
                self._places.setdefault(weight, []).append((group, index))
        if not self._places.keys() <= set(model.named.values()):
            raise UnsupportedModel(
                "the optimizer holds a tensor that is not one of the parameters that it was given"
            )
        for name, weight in model.named.items():
            for key, value in (
                it for each in with_inner(self.optimizers) for it in each.state.get(weight, {}).items()
            ):
                if isinstance(value, Tensor) and value.numel() and value.min() != value.max():
                    raise UnsupportedModel(
                        f"the optimizer's constructor fills `{key}` of {name} with values of its own, which a job "
                        "does not save; create that state in the first `step`"
                    )

    def follows_job_rate(self, lr: float) -> bool:
        """Whether any group has the job's `optimizer.lr`, or is given it."""
        return any(
            self._takes_job_rate(group, self._peaks[id(group)]) or self._peaks[id(group)] == lr
            for group in self._groups
        )

    def has_scheduler(self) -> bool:
        """Whether one of torch's is attached, which marks the optimizer's `step`."""
        return any(hasattr(it.step, "_wrapped_by_lr_sched") for it in with_inner(self.optimizers))

    def is_stock(self) -> bool:
        """Whether a step runs no code but that of `torch.optim`."""
        # The package hides this module from attribute access.
        of_all = sys.modules["torch.optim.optimizer"]
        return not (of_all._global_optimizer_pre_hooks or of_all._global_optimizer_post_hooks) and all(
            type(it).__module__.startswith("torch.optim.")
            and not (it._optimizer_step_pre_hooks or it._optimizer_step_post_hooks or "step" in vars(it))
            for it in with_inner(self.optimizers)
        )

    def rates(self) -> list[object]:
        """Those of the originals, which no copy's step may change."""
        return [(id(group.get("lr")), rounded_rate(group.get("lr"))) for group in self._groups]

    def check_rates_are_as_made(self) -> None:
        """Fails if a copy's step has set a rate of the originals, which no update uses."""
        if not self.is_remade and self.rates() != self.rates_as_made:
            raise UnsupportedModel(
                "a hook of the optimizer sets a rate through a closure in a later step, and a job runs copies of the "
                "optimizer; set it in the optimizer that the hook is given"
            )

    def guard(self) -> TorchFunctionMode:
        """Within it, any use of the model's own parameters raises `ReachesModel`."""
        return _Guard(self._by_id)

    def owners_of(self, source: Tensor) -> tuple[int, ...]:
        """The numbers of the optimizers that hold it."""
        groups = [it for it, _ in self._places.get(source, ())]
        return tuple(n for n, ids in enumerate(self._group_ids) for it in groups if id(it) in ids)

    def settings_of(self, source: Tensor) -> str:
        """Equal for parameters that the optimizer treats alike."""
        groups = [it for it, _ in self._places.get(source, ())]
        return repr(
            (
                self.owners_of(source),
                [{key: it for key, it in group.items() if key not in LISTS_OF_A_GROUP} for group in groups],
            )
        )

    def step_whole(self, rate: Rate, may_set_rates: bool) -> None:
        """Steps the originals. Like a copy, they are shown no frozen parameter."""
        for group in self._groups:
            if id(group) not in self._keep_their_rates:
                group["lr"] = self._rate_of(group, self._peaks[id(group)], rate)
            is_trained = [it.requires_grad for it in group["params"]]
            for key in group.keys() & set(LISTS_OF_A_GROUP):
                group[key][:] = itertools.compress(group[key][:], is_trained)
        given = [(group["lr"], rounded_rate(group["lr"])) for group in self._groups]
        for optimizer in self.optimizers:
            optimizer.step()
        # A plain loop goes on with a rate that the step has set.
        for group, (lr, rounded) in zip(self._groups, given):
            if rounded_rate(group["lr"]) != rounded or (may_set_rates and group["lr"] is not lr):
                self._keep_their_rates.add(id(group))

    def narrowed(self, stand_ins: Sequence[StandIn], rate: Rate) -> list[Optimizer]:
        """Copies of the optimizers that hold any of `stand_ins`, with the state that their constructors made."""
        if self.is_remade:
            remade = _listed(self._make([(self._names[it.source], it.weight) for it in stand_ins]))
            for group in {id(it): it for each in with_inner(remade) for it in each.param_groups}.values():
                group["lr"] = self._rate_of(group, group.get("lr"), rate)
            return remade
        copies: dict[int, Any] = {}
        members = [(*place, it.weight) for it in stand_ins for place in self._places.get(it.source, ())]
        for group, index, weight in sorted(members, key=lambda it: it[1]):
            if id(group) not in copies:
                lists: dict[str, Any] = {key: [] for key in LISTS_OF_A_GROUP if key in group}
                settings = copy.deepcopy({key: it for key, it in group.items() if key not in lists})
                copies[id(group)] = (
                    settings | lists | {"lr": self._rate_of(group, self._peaks[id(group)], rate)}
                )
            copies[id(group)]["params"].append(weight)
            if "param_names" in group:
                copies[id(group)]["param_names"].append(group["param_names"][index])
        holders = [it for it, ids in zip(self.optimizers, self._group_ids) if not ids.isdisjoint(copies)]
        originals = list(with_inner(holders))
        copies |= {id(it): object.__new__(type(it)) for it in originals}
        for original in originals:
            groups = [copies[id(it)] for it in original.param_groups if id(it) in copies]
            state: dict[Tensor, Any] = collections.defaultdict(dict)
            state.update(
                (it.weight, _initial_state(original, it)) for it in stand_ins if original.state.get(it.source)
            )
            copies.setdefault(id(original.param_groups), groups)
            copies.setdefault(id(original.state), state)
        copies = self._by_id | {id(it.source): it.weight for it in stand_ins} | copies
        for original in originals:
            vars(copies[id(original)]).update(copy.deepcopy(vars(original), copies))
        return [copies[id(it)] for it in holders]

    def _takes_job_rate(self, group: dict[str, Any], peak: Any) -> bool:
        return not self._keeps_rates or "lr_scale" in group or peak is None

    def _rate_of(self, group: dict[str, Any], peak: Any, rate: Rate) -> Any:
        if self._takes_job_rate(group, peak):
            return rate.value * group.get("lr_scale", 1.0)
        return peak * rate.share


def rounded_rate(lr: Any) -> str | None:
    """A step may scale a rate and scale it back, which changes its last bits."""
    return None if lr is None else f"{float(lr):.6g}"


def _listed(made: Any) -> list[Optimizer]:
    return list(made) if isinstance(made, list | tuple) else [made]


def _is_optimizer(it: object) -> bool:
    return all(hasattr(it, name) for name in ("param_groups", "state", "step"))


def with_inner(optimizers: Sequence[Optimizer]) -> Iterator[Optimizer]:
    """The optimizers, and those that they wrap."""
    for optimizer in optimizers:
        yield optimizer
        for value in vars(optimizer).values():
            values = (
                value if isinstance(value, list | tuple) and value and _is_optimizer(value[0]) else [value]
            )
            yield from with_inner([it for it in values if _is_optimizer(it)])


def _initial_state(optimizer: Optimizer, stand_in: StandIn) -> dict[str, Any]:
    def part(value: Any) -> Any:
        is_stacked = stand_in.row is not None and getattr(value, "shape", None) == stand_in.source.shape
        return value[stand_in.row][None].clone() if is_stacked else copy.deepcopy(value)

    return {key: part(value) for key, value in optimizer.state[stand_in.source].items()}
