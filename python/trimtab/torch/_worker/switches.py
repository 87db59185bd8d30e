"""Fails a pass that has other attributes or variables at a layer than its experts get, if they depend on those.

- Both of the layer's stops count, since the experts' backward pass may read other values than their forward pass.
- A compiled graph assigns variables only when it ends, so its stops may show old values. Such a pass is therefore judged
  by running it again, uncompiled.
"""

from __future__ import annotations

from typing import TYPE_CHECKING

from .._experts import UnsupportedModel
from .expert_variables import LayerVariables
from .marks import SHARED
from .short_passes import EXPERTS_TRIED, differing_experts, leaving_nothing, run_experts, stops_of

if TYPE_CHECKING:
    from .worker import Suspended, Worker


class Switches:
    def __init__(self, worker: Worker) -> None:
        self._worker, self._step = worker, 0
        # For each difference that this step has tried, an expert that depends on it.
        self._readers: dict[object, str | None] = {}

    def judge_stop(self, suspended: Suspended, kind: str, layer: int) -> None:
        """Within the pass's turn. It sets `switch`, since only the pass's end shows whether the change is put back."""
        worker, step, is_training = self._worker, suspended.beginning.step, suspended.is_training
        seq_len = suspended.batch[0].shape[1] if suspended.is_silent else 0
        variables = worker.expert_variables.of(step, is_training, layer, seq_len)
        has_one_mode = suspended.modes_set == worker.modes_set
        names = worker.guard.switched(
            suspended.beginning, worker.model.layers[layer], has_one_mode, variables.marks.get(kind)
        )
        if not names or suspended.switch:
            return
        if step != self._step:
            self._step, self._readers = step, {}
        key = is_training, suspended.is_compiled, seq_len, kind, layer, *names
        if key not in self._readers:
            self._readers[key] = self._find_reader(is_training, kind, layer, variables)
        if reader := self._readers[key]:
            suspended.switch = UnsupportedModel(
                f"{'' if names[0].startswith(SHARED) else 'the attribute '}{names[0]} is changed around its layer's "
                f"call in step {step}, and {reader} depends on that. Experts run apart from the pass, perhaps on "
                "another host; apply a schedule to their rows or gates"
            )
            if not names[0].startswith(SHARED):
                # This worker's experts would see the attribute meanwhile, and disagree with another host's.
                raise suspended.switch

    def judge_uncompiled(self, ended: Suspended) -> None:
        """Repeats a compiled pass with its own tokens, choices and experts' outputs."""
        worker, step = self._worker, ended.beginning.step
        this = worker.start_pass(ended.this.unit, step, *ended.batch, ended.is_training, is_eager=True)
        this.is_silent = True
        with leaving_nothing(worker):
            worker.take_gradient = lambda *_: None
            for _ in stops_of(worker, this, dict(ended.this.answers)):
                pass

    def _find_reader(self, is_training: bool, kind: str, layer: int, variables: LayerVariables) -> str | None:
        worker, outcomes = self._worker, []
        for is_as_built in (False, True):
            with (
                leaving_nothing(worker, is_as_built),
                worker.trying_experts(is_training, is_as_built, is_suspended=True),
            ):
                given = variables.copy(present_at=None if is_as_built else kind).given
                outcomes.append(run_experts(worker, self._step, is_training, EXPERTS_TRIED, {layer: given}))
        return next(differing_experts(*outcomes), None)
