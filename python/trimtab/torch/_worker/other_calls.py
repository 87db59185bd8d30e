"""Begins a pass again if its router has chosen with another call than the one that was answered.

A call must be answered before it is known whether its indices reach the experts. If they do not, the pass is repeated up to
that layer with the answers that it has had, and another call is answered. The host notices nothing.

- Choices that the host has already made go only to a call with the same scores.
- Every pass begins with the call that chose when the model was built, so its result does not depend on earlier ones.
"""

from __future__ import annotations

import contextlib
from typing import TYPE_CHECKING

import torch

from .._layers import StackedLayer
from .passes import OtherChoices, Stop

if TYPE_CHECKING:
    from .worker import Suspended, Worker


def answer_another_call(worker: Worker, suspended: Suspended, error: OtherChoices) -> Stop:
    """Returns the pass's first stop that has had no answer."""
    layer, answers, asked = worker.model.layers[error.layer], suspended.this.answers, suspended.this.stop

    def has_other_scores(stop: Stop) -> bool:
        # Two compiled graphs may round them differently.
        is_asked = stop[:2] == asked[:2] == ("scores", error.layer)
        return is_asked and not torch.allclose(stop.tensors[0], asked.tensors[0])

    if not isinstance(layer, StackedLayer):
        raise error
    for attempt in range(suspended.attempts.get(layer, 0) + 1, len(layer.top_ks)):
        suspended.attempts[layer] = attempt
        suspended.begin_again()
        with contextlib.suppress(OtherChoices):
            stop = worker.advance_once(suspended)
            while stop.layer is not None and stop[:2] in answers and not has_other_scores(stop):
                stop = worker.advance_once(suspended, *answers[stop.kind, stop.layer])
            if not has_other_scores(stop):
                return stop
            worker.abandon(suspended)
    raise error
