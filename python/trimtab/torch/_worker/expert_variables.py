"""Gives the experts the global variables and closures that a pass of their step has when it reaches their layer.

Experts run in any worker, which may have run no pass of that step, and on rows of many passes. So each worker finds those
values with a pass of its own: one sequence of the real length, uncompiled, forward and backward.

- That pass begins with the model as it was built, so the values depend only on the step, the mode, the length and the stop.
- A real pass that has other values at a stop fails if the experts depend on them; see `switches.py`.
- The experts of an earlier release read what compiled passes had computed. Its jobs keep that rounding.
"""

from __future__ import annotations

import contextlib
import functools
from collections.abc import Callable, Iterator
from typing import TYPE_CHECKING

import torch
from torch import Tensor

from .._seeds import seeded
from .marks import Marks, changed
from .reference import UNIT
from .short_passes import EXPERTS_TRIED, differing_experts, leaving_nothing, run_experts, shared_now, stops_of
from .turns import Values, keeping_names, without_logs

if TYPE_CHECKING:
    from .worker import Worker

# A step, an evaluation and a step that is verified may take turns.
_STEPS_KEPT = 3
# By which the compiler's rounding may change a value, relative to its size.
_ROUNDING = 1e-5


class LayerVariables:
    """The values at one layer's two stops.

    Attributes:
        marks: Theirs, by the kind of stop. It is empty if the experts see what lies between passes.
    """

    def __init__(self, forward: Values, backward: Values) -> None:
        self._forward, self._backward, self._left = forward, backward, forward
        self.marks: dict[str, Marks] = {}

    def copy(self, present_at: str | None = None) -> LayerVariables:
        """It has the present values for that kind of stop, and nothing that experts have assigned."""
        stops = {"rows": self._forward, "output_gradient": self._backward}
        return LayerVariables(*(it.now() if kind == present_at else it for kind, it in stops.items()))

    def differ_only_by_rounding(self, others: LayerVariables) -> bool:
        def are_close(ours: object, theirs: object) -> bool:
            if not isinstance(ours, Tensor | float) or not isinstance(theirs, Tensor | float):
                return False
            ours, theirs = (torch.as_tensor(it).detach().double() for it in (ours, theirs))
            is_whole = torch.equal(theirs, theirs.round())
            return ours.shape == theirs.shape and torch.allclose(
                ours, theirs, rtol=0 if is_whole else _ROUNDING, atol=0
            )

        return self.marks.keys() == others.marks.keys() and all(
            name in ours and name in theirs and are_close(ours[name][0], theirs[name][0])
            for ours, theirs in zip(self.marks.values(), others.marks.values())
            for name in changed(ours, theirs) + changed(theirs, ours)
        )

    @contextlib.contextmanager
    def given(self) -> Iterator[Callable[[], None]]:
        """For a call of an expert. Yields a function to call before its backward pass.

        What its forward pass assigns, such as a cache, is seen by that backward pass and by the layer's later calls.
        """
        left: Values | None = None

        def begin_backward() -> None:
            nonlocal left
            left = self._forward.now()
            self._backward.restore()
            left.restore_changes(since=self._forward)

        outside = self._forward.now(), self._backward.now()
        self._left.restore()
        try:
            yield begin_backward
            self._left = left or self._forward.now()
        finally:
            for it in outside:
                it.restore()


class ExpertVariables:
    def __init__(self, worker: Worker) -> None:
        self._worker, self._layers = worker, functools.lru_cache(_STEPS_KEPT)(self._find)

    def of(self, step: int, is_training: bool, layer: int, seq_len: int = 0) -> LayerVariables:
        """The length is the job's by default."""
        if not self._worker.guard.renews_variables or self._worker.swiglu_width:
            return LayerVariables(Values([], []), Values([], []))
        return self._layers(step, is_training, seq_len or self._worker.job["seq_len"])[layer]

    def given(
        self, step: int, is_training: bool, layer: int, seq_len: int = 0
    ) -> contextlib.AbstractContextManager[Callable[[], None]]:
        return self.of(step, is_training, layer, seq_len).given()

    def _find(self, step: int, is_training: bool, seq_len: int) -> list[LayerVariables]:
        job = self._worker.job
        is_of_an_earlier_release = not self._worker.guard.tries_large_batches
        is_compiled = job["compile"] and is_training and seq_len == job["seq_len"] and not job["is_trial"]
        if not (is_compiled and is_of_an_earlier_release and self._have_a_schedule):
            return self._run(step, is_training, (1, seq_len))
        # Another shape would have to be compiled too.
        shape = job["chunk_sequences"], seq_len
        pairs = zip(self._run(step, True, shape), self._run(step, True, shape, is_eager=False))
        return [compiled if compiled.differ_only_by_rounding(eager) else eager for eager, compiled in pairs]

    @functools.cached_property
    def _have_a_schedule(self) -> bool:
        """Whether the experts compute otherwise in a few later steps than in the first."""
        worker, last = self._worker, self._worker.job["steps"]

        def outcome(step: int) -> dict[str, list[Tensor]]:
            layers = self._run(step, True, (1, worker.job["trial_seq_len"]))
            with (
                leaving_nothing(worker, True),
                worker.trying_experts(True, is_as_built=True, is_suspended=True),
            ):
                return run_experts(
                    worker, 1, True, EXPERTS_TRIED, {at: it.given for at, it in enumerate(layers)}
                )

        first = outcome(1)
        return any(any(differing_experts(outcome(it), first)) for it in {min(2, last), last // 2 + 1, last})

    def _run(
        self, step: int, is_training: bool, shape: tuple[int, int], is_eager: bool = True
    ) -> list[LayerVariables]:
        worker, layers = self._worker, []
        with seeded(step, 0):
            inputs_BS, targets_BS = (torch.randint(worker.model.vocab, shape) for _ in range(2))
            targets_BS[:, :-1] = inputs_BS[:, 1:]
        this = worker.start_pass(UNIT, step, inputs_BS, targets_BS, is_training, is_eager=is_eager)
        compiled_files = [] if is_eager else worker.shared
        define_again = keeping_names(compiled_files)
        this.is_silent, this.is_guarded = True, False
        stops: list[dict[str, Values]] = [{} for _ in worker.model.layers]
        with (
            leaving_nothing(worker, is_as_built=True),
            worker.with_weights_as_built(),
            worker.trying_experts(is_training, is_as_built=True, is_suspended=True),
            contextlib.ExitStack() as undo,
        ):
            define_again()
            worker.guard.begin(this.beginning)
            arrays = worker.arrays_of(this.beginning)
            undo.callback(Values([], arrays).restore)
            worker.take_gradient = lambda *_: None
            for kind, layer, _ in stops_of(worker, this, {}):
                if kind != "scores":
                    with this.turns.taking_one(has_ended=lambda: False):
                        stops[layer][kind] = Values(without_logs(shared_now(worker)), arrays)
            for values in stops:
                layers.append(LayerVariables(values["rows"], values.get("output_gradient", values["rows"])))
                # Only now, since the pass may have gone on to change an object that `Values` does not copy.
                for kind, it in values.items():
                    it.restore()
                    layers[-1].marks[kind] = worker.guard.variables()
            define_again = keeping_names(compiled_files)
        define_again()
        return layers
