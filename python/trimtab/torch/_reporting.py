"""What a model may ask of its job and tell it: the step, its own metrics, and extra terms of the loss.

- The step is the same on every host, and metrics are summed exactly, so neither depends on the hosts.
- Only the forward pass of a training step reports. An evaluation does not, and nor does a part of the forward pass
  that activation checkpointing repeats.
"""

from __future__ import annotations

import contextlib
import dataclasses
import re
import warnings
from collections.abc import Iterator
from typing import Any

import torch
from torch import Tensor

from ._experts import UnsupportedModel

# As in crates/model/src/metrics.rs.
_METRICS_MAX = 128
_NAME = re.compile(r"[A-Za-z0-9_][A-Za-z0-9_./-]{0,63}")


@dataclasses.dataclass
class Report:
    """What one pass knows of its step, and what it has reported.

    Attributes:
        step: None in an expert, which is not told.
        is_open: Whether reports count.
        stands_for_compiled: Whether the trial runs this pass in place of a compiled one.
    """

    step: int | None
    is_open: bool = False
    stands_for_compiled: bool = False
    asked_for_step: bool = False
    metrics: dict[str, list[float]] = dataclasses.field(default_factory=dict)
    terms: dict[str, Tensor] = dataclasses.field(default_factory=dict)

    def values(self) -> dict[str, float]:
        means = {name: sum(values) / len(values) for name, values in self.metrics.items()}
        return means | {name: term.item() for name, term in self.terms.items()}


class _CompiledStep(Tensor):
    """The step as a compiled pass has it, and any whole number that is computed from it."""

    @classmethod
    def __torch_function__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        with torch._C.DisableTorchFunctionSubclass():
            result = function(*args, **(kwargs or {}))
        is_whole = type(result) is Tensor and not result.ndim and not result.is_floating_point()
        return result.as_subclass(cls) if is_whole else result

    def __hash__(self) -> int:
        raise UnsupportedModel(
            "current_step() is looked up in a dictionary or a set. Under torch.compile it is a tensor, which would "
            "never be found there; compare it with `==` or `<`, or set torch.compile to false"
        )


class _Now:
    """One thread of a worker runs at a time, and the worker says whose turn it is. Outside a job there is no report."""

    report: Report | None = None
    step_outside: int | None = None
    # A compiled graph would be compiled again for every new number.
    step_as_tensor = torch.zeros((), dtype=torch.int64)
    detaches_metrics = False
    # The compiler keeps a call without a result only if that claims to write to something.
    effect = torch.zeros(())


@contextlib.contextmanager
def reporting_to(report: Report) -> Iterator[Report]:
    before = _Now.report, _Now.step_as_tensor
    _Now.report, _Now.step_as_tensor = report, torch.tensor(report.step or 0)
    try:
        yield report
    finally:
        _Now.report, _Now.step_as_tensor = before


@contextlib.contextmanager
def asking_anew() -> Iterator[Report]:
    """Within it, the report's `asked_for_step` tells of this block alone."""
    report = _Now.report or Report(None)
    before, report.asked_for_step = report.asked_for_step, False
    try:
        yield report
    finally:
        report.asked_for_step |= before


def current_step() -> int:
    """The step that the job is computing, from 1. An evaluation has the step that it follows.

    It works in the model, the loss and the optimizer, but not in an expert. Under `torch.compile` it is a tensor.
    Outside a job it is what `set_current_step` was given.
    """
    if torch.compiler.is_compiling():
        # `step -= 1` changes a tensor in place.
        return _Now.step_as_tensor.clone()  # type: ignore[return-value]
    if (report := _Now.report) is None:
        if _Now.step_outside is None:
            warnings.warn("current_step() is 0 outside a job, until set_current_step is called", stacklevel=2)
        return _Now.step_outside or 0
    if report.step is None:
        raise UnsupportedModel("an expert cannot use current_step(); apply the schedule to its rows or gates")
    report.asked_for_step = True
    return torch.tensor(report.step).as_subclass(_CompiledStep) if report.stands_for_compiled else report.step  # type: ignore[return-value]


def set_current_step(step: int) -> None:
    """Sets what `current_step` returns outside a job: in a loop of your own, or for an export."""
    _Now.step_outside, _Now.step_as_tensor = step, torch.tensor(step)


def detach_compiled_metrics(is_wanted: bool) -> None:
    """Without that, a metric ends a compiled graph and takes part in its backward pass. An earlier release's job keeps those bits."""
    _Now.detaches_metrics = is_wanted


def log_metric(name: str, value: Tensor | float) -> None:
    """Adds `value`, or the mean of a tensor, to the `metrics` of the step's record.

    The record has the mean over the step's tokens. Several calls with one name, such as one in each layer, are
    averaged. Outside a job it does nothing.
    """
    if torch.compiler.is_compiling() and _Now.detaches_metrics and isinstance(value, Tensor):
        _log_within_graph(name, value.detach(), _Now.effect)
    else:
        _log_outside_graph(name, value)


def _log(name: str, value: Tensor | float) -> None:
    if report := _open_report(name, is_term=False):
        report.metrics.setdefault(name, []).append(torch.as_tensor(value).detach().double().mean().item())


_log_outside_graph = torch.compiler.disable(_log)  # type: ignore[no-untyped-call]


@torch.library.custom_op("trimtab::log_metric", mutates_args=("effect",))
def _log_within_graph(name: str, value: Tensor, effect: Tensor) -> None:
    _log(name, value)


@torch.compiler.disable  # type: ignore[untyped-decorator]
def add_loss(name: str, term: Tensor) -> None:
    """Adds the mean of `term` to the loss that is trained, and reports it among the step's `metrics`.

    The record's `loss` and the held-out loss do not include it. Several calls with one name add up. Outside a job it
    does nothing.
    """
    if report := _open_report(name, is_term=True):
        report.terms[name] = report.terms.get(name, 0) + torch.as_tensor(term).float().mean()


def _open_report(name: str, is_term: bool) -> Report | None:
    if not isinstance(name, str) or not _NAME.fullmatch(name):
        raise UnsupportedModel(f"{name!r:.80} cannot name a metric; use up to 64 letters, digits and `_./-`")
    if (report := _Now.report) and report.step is None:
        raise UnsupportedModel(f"an expert cannot report {name}; do that where its layer is called")
    if report is None or not report.is_open:
        return None
    if name in (report.metrics if is_term else report.terms):
        raise UnsupportedModel(f"{name} is given to both log_metric and add_loss, which reports it too")
    if len({name, *report.metrics, *report.terms}) > _METRICS_MAX:
        raise UnsupportedModel(f"a step may have at most {_METRICS_MAX} metrics, and {name} is one more")
    return report
