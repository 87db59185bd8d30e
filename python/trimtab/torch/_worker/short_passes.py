"""Short passes with a job's real weights, which show what the model does in steps and on data that the trial has not tried.

They go through the dense layers alone, since no expert is told the step. Experts are tried apart. They follow a real pass, which has put the
weights in place and has passed the guard.

- Rounding must never stop a job. A ReLU can flip by it, so a difference between batches of two shapes counts only if many
  in a row show it.
- They leave nothing behind, so the job's result does not depend on where they run.

Shapes: B sequences, S positions, T tokens, D hidden size, E experts, K choices.
"""

from __future__ import annotations

import collections
import contextlib
import functools
import math
from collections.abc import Callable, Iterable, Iterator
from typing import TYPE_CHECKING, Any, NoReturn

import torch
from torch import Tensor
from torch.utils import _pytree as pytree

from .._experts import UnsupportedModel
from .._layers import Layer, ListedLayer, StackedLayer
from .._seeds import all_seeded, seeded
from .._trace import Attributes
from . import experts
from .marks import Marker
from .passes import Answers
from .reference import UNIT, Halves, WithoutRandomness

if TYPE_CHECKING:
    from .worker import Suspended, Worker

ATTEMPTS = 8
# Relative to a tensor's norm: in float32, and if anything is computed in 16 bits. Trained weights magnify rounding more
# than the trial's do.
TOLERANCES = {"forward": (1e-3, 3e-2), "gradient": (1e-2, 0.15)}
# Of each weight's gradient. All of them would take as much memory as the dense weights.
_VALUES_COMPARED = 4096
# How many experts of each layer are tried after a change, beside one of each class. Later steps try the others in turn.
EXPERTS_TRIED = 16
_ROWS_TRIED = 4
_SAMPLED_EVERY = 100
# About what such a batch may hold at once, if it has more tokens than a token chunk.
_LARGE_BATCH_VALUES = 1 << 22
# Plain PyTorch takes the mean of the losses, and a job their sum. So a batch's parts are tried with a loss this much smaller.
_LOSS_SCALE = 1 / 1024

_Values = dict[str, Tensor]
# By name, the values of each token or sequence, and samples of the gradients.
_Outcome = tuple[_Values, _Values]
# As `LayerVariables.given`.
_Given = Callable[[], contextlib.AbstractContextManager[Callable[[], None]]]


def refuse_mixing(worker: Worker, step: int, is_training: bool, text_BS: Tensor | None = None) -> None:
    """Fails unless two sequences give the same together as one by one. They are cut from `text_BS`, or are random."""
    with leaving_nothing(worker):
        difference = _lasting_difference(worker, step, is_training, text_BS)
    if difference:
        _refuse_varying(worker, step, is_training, text_BS)
        raise UnsupportedModel(
            f"the model or its loss mixes sequences in {'' if is_training else 'the evaluation after '}step {step}, or "
            f"is not linear in the gradient: {difference} if a batch is cut into chunks. A host sees only some "
            "sequences. For a term over the batch, use trimtab.torch.add_loss"
        )


def _refuse_varying(worker: Worker, step: int, is_training: bool, text_BS: Tensor | None) -> None:
    """A model that does not repeat itself differs in any comparison, and must not be said to mix sequences."""
    with leaving_nothing(worker):
        if _varies(worker, step, is_training, short_tokens(worker, step, 0, text_BS)):
            raise UnsupportedModel(
                f"the model is not reproducible: in step {step}, the same input gave two different results. It may draw "
                "randomness only from torch's own generator, and must not depend on the time, the process or earlier calls"
            )


def is_sampled(step: int) -> bool:
    """Whether the step gets the checks that take too long for all."""
    return step.bit_count() == 1 or step % _SAMPLED_EVERY == 0


def mixes_sequences(step: int, is_training: bool, evidence: str) -> UnsupportedModel:
    return UnsupportedModel(
        f"the model or its loss mixes sequences in {'' if is_training else 'the evaluation after '}step {step}: "
        f"{evidence}. A host sees only some sequences. For a term over the batch, use trimtab.torch.add_loss"
    )


def refuse_mixing_among_many(worker: Worker, step: int, is_training: bool, text_BS: Tensor) -> None:
    """Fails unless a short sequence of `text_BS` gives the same alone as among up to a step's number of them."""
    model, length = worker.model, worker.job["trial_seq_len"]
    tokens = max(text_BS.numel(), _LARGE_BATCH_VALUES // (model.vocab + 16 * model.hidden))
    count = min(worker.job["sequences"], tokens // length)
    if count <= 2:
        return

    def difference(attempt: int, halves: Halves | None) -> str | None:
        tokens_BS, at = short_tokens(worker, step, attempt, text_BS, count), -1 - attempt % 2
        choices: dict[int, Tensor] = {}
        run = functools.partial(run_dense, worker, step, is_training, halves=halves, is_forward_only=True)
        among = {name: it.chunk(count)[at] for name, it in run(tokens_BS, choices)[0].items()}
        alone = run(tokens_BS[at, None], {layer: it.chunk(count)[at] for layer, it in choices.items()})
        return _first_difference(alone, (among, {}), rounds=False)

    found = None
    # A model need not accept more sequences than a token chunk has, or run without gradients.
    with contextlib.suppress(Exception), leaving_nothing(worker):
        halves = Halves(are_widened=True)
        if difference(0, None) and all(difference(it, halves) for it in range(1, ATTEMPTS)):
            found = difference(0, halves)
    if found:
        _refuse_varying(worker, step, is_training, text_BS)
        raise mixes_sequences(step, is_training, f"{found} if a sequence is one of {count}")


def refuse_mixed_gradients(worker: Worker, step: int, text_BS: Tensor) -> None:
    """Fails unless many short sequences of `text_BS` have the gradient of their two halves."""
    model, length = worker.model, worker.job["trial_seq_len"]
    values_per_token = model.vocab + 16 * model.hidden * len(model.layers)
    tokens = max(text_BS.numel(), _LARGE_BATCH_VALUES // values_per_token)
    count, found = min(worker.job["sequences"], tokens // length) // 2 * 2, None
    # A model need not accept more sequences than a token chunk has.
    with contextlib.suppress(Exception), leaving_nothing(worker):
        found = count > 2 and _lasting_difference(worker, step, True, text_BS, count)
    if found:
        _refuse_varying(worker, step, True, text_BS)
        raise mixes_sequences(step, True, f"{found} if {count} sequences are cut into halves")


def refuse_reading(worker: Worker, step: int, names: list[str], since: int, left: Attributes | None = None) -> None:
    """Fails unless a new worker, which lacks what a pass of step `since` added or changed, would compute the same.

    That holds for a cache or a log. If values have changed, `left` has the modules' attributes as a pass of `step` left
    them. Only the next step begins with those, since it may assign them again.
    """

    def refuse(reader: str) -> NoReturn:
        raise UnsupportedModel(
            f"{' or '.join(names[:4])} {'changes' if left else 'appears'} in step {since}, and {reader} "
            "depends on what passes have left there. Each of a job's processes has its own, so compute that value "
            "in every pass, from trimtab.torch.current_step()"
        )

    tokens_BS, last = short_tokens(worker, step, 0)[:1], worker.job["steps"]
    steps = {step + 1, step + 2, last} if step == since else {step, step + 1}
    later = [(it, True) for it in sorted(steps) if since < it <= last]
    for at, is_training in [*later, (last if step == since else step, False)]:
        choices: dict[int, Tensor] = {}
        with leaving_nothing(worker):
            carried = left if (at == step + 1 if is_training else step == last) else None
            wanted = run_dense(worker, at, is_training, tokens_BS, choices, None, is_guarded=True, left=carried)
        with leaving_nothing(worker, is_as_built=True):
            found = run_dense(worker, at, is_training, tokens_BS, choices, None, is_guarded=True)
        if _first_difference(found, wanted, rounds=False):
            refuse(f"{'step' if is_training else 'the evaluation after step'} {at}")
    for is_training in (True, False):
        outcomes = []
        for is_as_built in (True, False):
            with leaving_nothing(worker, is_as_built), worker.trying_experts(is_training, is_as_built):
                outcomes.append(run_experts(worker, step, is_training, EXPERTS_TRIED if step == since else 1))
        for name in differing_experts(*outcomes):
            refuse(name)


def refuse_other_calls(worker: Worker, ended: Suspended) -> None:
    """Fails if a pass has given stacked experts other arguments than they are run with, and those make a difference."""
    step, is_training, tried = ended.beginning.step, ended.is_training, worker.calls_tried
    calls: dict[StackedLayer, Any] = {it: call for it, given in ended.calls.items() if (call := it.call_as(given))}
    # The text of any other object does not show all its values.
    is_plain = all(isinstance(it, int | float | str | None) for it in pytree.tree_leaves([*ended.calls.values()]))
    if not calls or (key := hash((repr([*ended.calls.values()]), is_training, is_plain or step))) in tried:
        return
    as_built, outcomes = {it: it.call for it in calls}, []
    for each in (calls, as_built):
        try:
            for layer, call in each.items():
                layer.call = call
            with leaving_nothing(worker), worker.trying_experts(is_training, is_as_built=False):
                # An argument that differs in every step must not take long.
                count = EXPERTS_TRIED if len(tried) < EXPERTS_TRIED else 1
                outcomes.append(run_experts(worker, step, is_training, count))
        finally:
            for layer, call in as_built.items():
                layer.call = call
    idle = {
        _name_of(layer, number)
        for layer in calls
        for number in set(range(layer.count)).difference(ended.choices_of_calls[layer].flatten().tolist())
    }
    for name in differing_experts(*outcomes):
        if name in idle:
            # The arguments may say to skip it. They are tried again with a pass that makes other choices.
            key = hash((key, name))
            continue
        raise UnsupportedModel(
            f"{name} depends on an argument besides its rows, choices and gates, which is another in "
            f"{'' if is_training else 'the evaluation after '}step {step} than when the model was built. Experts run "
            "apart from the pass, and always get the first. Apply a schedule to their rows or gates, and let them "
            "read `self.training` themselves"
        )
    tried.append(key)


def refuse_views(worker: Worker, step: int, is_training: bool, text_BS: Tensor) -> None:
    """Fails if a pass of this step depends on the memory that a trained weight had when the model was built."""
    tokens_BS, choices = short_tokens(worker, step, 0, text_BS)[:1], dict[int, Tensor]()

    def values(disturbed: list[Tensor]) -> _Values:
        metrics: dict[str, float] = {}
        with disturbing(disturbed), leaving_nothing(worker):
            forward, gradients = run_dense(worker, step, is_training, tokens_BS, choices, None, metrics=metrics)
        found = forward | gradients | {name: torch.tensor(it) for name, it in metrics.items()}
        return {name: it.nan_to_num() for name, it in found.items()}

    def matter(memories: list[Tensor]) -> bool:
        found = values(memories)
        names = [name for name, it in wanted.items() if name not in found or not torch.equal(found[name], it)]
        # A clock's reading differs anyway.
        for _ in range(2):
            again = values([]) if names else {}
            names = [it for it in names if it in again and torch.equal(again[it], wanted[it])]
        return bool(names)

    wanted = values([])
    if matter(list(worker.viewed.values())):
        name = next((name for name, it in worker.viewed.items() if matter([it])), "a weight")
        raise stale_view(f"a tensor or an array that is read in {'' if is_training else 'the evaluation after '}step {step}", name)


def stale_view(holder: str, weight: str) -> UnsupportedModel:
    return UnsupportedModel(
        f"{holder} shares the memory of {weight}, and in a job it would keep its first values while that weight is "
        "loaded or trained. Take the view, or `detach()`, in the forward pass"
    )


@contextlib.contextmanager
def disturbing(memories: list[Tensor]) -> Iterator[None]:
    before = [it.clone() for it in memories]
    try:
        for memory in memories:
            disturb(memory)
        yield
    finally:
        for memory, it in zip(memories, before):
            memory.copy_(it)


def disturb(memory: Tensor) -> None:
    memory.add_(torch.arange(1.0, memory.numel() + 1).sin_().view(memory.shape))


def run_experts(
    worker: Worker, step: int, is_training: bool, count: int, layers: dict[int, _Given] | None = None
) -> dict[str, list[Tensor]]:
    """The outputs and samples of the gradients of some experts. A host has few experts' weights, so they are random.

    By default they are of all layers, and see the present variables.
    """
    outcome, hidden = {}, worker.model.hidden
    with all_seeded(step):
        rows_RD, d_outputs_RD = torch.randn(2, _ROWS_TRIED, hidden)
        for at, layer, number, with_random_weights in _some_experts(worker, step, count, layers or range(len(worker.model.layers))):
            try:
                with (
                    with_random_weights(),
                    layers[at]() if layers else contextlib.nullcontext(lambda: None) as begin_backward,
                ):
                    values = [experts.forward(layer, number, rows_RD.clone())]
                    if is_training:
                        batch = rows_RD.clone(), torch.ones(_ROWS_TRIED), d_outputs_RD.clone()
                        d_rows_RD, _, gradients = experts.backward(layer, number, *batch, begin_backward)
                        values += [d_rows_RD, *map(sample, gradients.values())]
            except Exception:
                # It may reject weights that it would never have. A real call reports any other error.
                values = []
            outcome[_name_of(layer, number)] = values
    return outcome


def _some_experts(
    worker: Worker, step: int, count: int, layers: Iterable[int]
) -> Iterator[tuple[int, Layer, int, Callable[[], contextlib.AbstractContextManager[None]]]]:
    """So many of each layer and one of each class, each with its layer's number, its layer and what gives it weights."""
    random = functools.cache(lambda shape: torch.randn(shape) / math.sqrt(max((1, *shape))))

    @contextlib.contextmanager
    def with_random_weights(layer: Layer, number: int) -> Iterator[None]:
        weights = [(it.value, it.value.data) for it in layer.weights(number)]
        try:
            for weight, _ in weights:
                weight.data = random(weight.shape)
            yield
        finally:
            for weight, data in weights:
                weight.data = data

    for at in layers:
        layer = worker.model.layers[at]
        listed = layer.module if isinstance(layer, ListedLayer) else ()
        by_classes = {tuple(map(type, it.modules())): number for number, it in enumerate(listed)}
        for number in sorted({*by_classes.values(), *((step + it) % layer.count for it in range(count))}):
            yield at, layer, number, functools.partial(with_random_weights, layer, number)


def refuse_mixing_in_experts(worker: Worker, step: int, is_training: bool) -> None:
    """Fails unless some experts, with the variables of this step, give the same for some rows as for their halves."""
    layers, hidden = range(len(worker.model.layers)), worker.model.hidden
    variables = [worker.expert_variables.of(step, is_training, it) for it in layers]

    def run(at: int, number: int, rows_RD: Tensor, d_outputs_RD: Tensor, scale: float, halves: Halves) -> _Outcome:
        layer, gradients = worker.model.layers[at], _Values()
        with variables[at].copy().given() as begin_backward, WithoutRandomness(halves):
            values = {"its output": experts.forward(layer, number, rows_RD.clone())}
            if is_training:
                batch = rows_RD.clone(), torch.ones(len(rows_RD)), d_outputs_RD * scale
                d_rows_RD, _, found = experts.backward(layer, number, *batch, begin_backward)
                values["the gradient of its input"] = d_rows_RD / scale
                for it in (it for it in layer.weights(number) if it.value in found):
                    gradients[f"the gradient of {it.name}"] = sample(found[it.value]) / scale
        return values, gradients

    def difference(at: int, number: int, are_widened: bool) -> str | None:
        (rows_RD, d_outputs_RD), halves = torch.randn(2, _ROWS_TRIED, hidden), Halves(are_widened=are_widened)
        # That is about the largest that one token's loss gives.
        d_outputs_RD /= math.sqrt(hidden)
        whole = run(at, number, rows_RD, d_outputs_RD, 1.0, halves)
        scale = 0.5 if halves.round else _LOSS_SCALE
        parts = [run(at, number, *it, scale, halves) for it in zip(rows_RD.chunk(2), d_outputs_RD.chunk(2))]
        return _first_difference(_joined(*parts), whole, rounds=halves.round)

    with all_seeded(step), leaving_nothing(worker), worker.trying_experts(is_training, is_as_built=False):
        scheduled = [it for it in layers if variables[it].marks]
        for at, layer, number, with_random_weights in _some_experts(worker, step, 1, scheduled):
            found = None
            for are_widened in (True, False):
                # It may depend on the types themselves, or reject weights that it would never have.
                with contextlib.suppress(Exception), with_random_weights():
                    if all(difference(at, number, are_widened) for _ in range(ATTEMPTS - 1)):
                        found = difference(at, number, are_widened)
                    break
            if found:
                raise UnsupportedModel(
                    f"{_name_of(layer, number)} mixes its rows in {'' if is_training else 'the evaluation after '}step "
                    f"{step}, or is not linear in the gradient: {found} if they are cut into halves. An expert gets any "
                    "few of its rows, and the gradient of their summed loss. For a term of its own, use "
                    "trimtab.torch.add_loss outside the experts"
                )


def differing_experts(found: dict[str, list[Tensor]], wanted: dict[str, list[Tensor]]) -> Iterator[str]:
    """Takes two results of `run_experts`."""
    for name, it in wanted.items():
        if any(_compare(name, *pair, "forward", False) for pair in zip(found.get(name, ()), it)):
            yield name


def _name_of(layer: Layer, number: int) -> str:
    return f"the expert {layer.path}.{number}"


def sample(gradient: Tensor) -> Tensor:
    values = gradient.detach().to_dense().reshape(-1)
    return values[:: len(values) // _VALUES_COMPARED | 1].clone()


def shared_now(worker: Worker) -> list[Any]:
    """`Worker.shared`, with the containers that passes have added."""
    # Those that have grown large are not found again.
    return list({id(it): it for it in (*worker.shared, *Marker(worker.model).global_containers())}.values())


@contextlib.contextmanager
def leaving_nothing(worker: Worker, is_as_built: bool = False) -> Iterator[None]:
    """With `is_as_built`, what passes share is meanwhile as a new worker has it."""
    shared, take = Attributes((), shared_now(worker)), worker.take_gradient
    # Autograd takes no notice of `data`, so a suspended pass may have saved the tensor.
    tensors = [(it, it.data, as_built) for it, as_built in worker.guard.written_tensors()]
    arrays = worker.arrays_as_built.now()
    try:
        for tensor, data, as_built in tensors:
            tensor.data = (as_built if is_as_built else data).clone()
        if is_as_built:
            worker.shared_as_built.restore()
            worker.arrays_as_built.restore()
        with torch.compiler.set_stance("force_eager"):
            yield
    finally:
        shared.restore()
        for tensor, data, _ in tensors:
            tensor.data = data
        arrays.restore()
        worker.take_gradient = take


def short_tokens(worker: Worker, step: int, attempt: int, text_BS: Tensor | None = None, count: int = 2) -> Tensor:
    length = worker.job["trial_seq_len"] + 1
    with seeded(step, attempt):
        if text_BS is None:
            return torch.randint(worker.model.vocab, (count, length))
        # Two sequences from the same place could hide that they are mixed.
        starts = torch.randint(text_BS.numel(), ()) + torch.arange(count)[:, None] * text_BS.numel() // count
        return text_BS.flatten()[(starts + torch.arange(length)) % text_BS.numel()]


def _varies(worker: Worker, step: int, is_training: bool, tokens_BS: Tensor) -> bool:
    first, *others = (run_dense(worker, step, is_training, tokens_BS, {}, None)[0]["the loss"] for _ in range(3))
    return not all(torch.equal(first.nan_to_num(), it.nan_to_num()) for it in others)


def _lasting_difference(
    worker: Worker, step: int, is_training: bool, text_BS: Tensor | None, count: int = 2
) -> str | None:
    # Most models neither draw random numbers nor round, and watching every operation takes long.
    if not worker.may_differ_by_chance:
        if not _difference(worker, step, is_training, short_tokens(worker, step, 0, text_BS, count), None):
            return None
        worker.may_differ_by_chance = True
    halves, difference = Halves(are_widened=True), None
    for attempt in range(ATTEMPTS):
        tokens_BS = short_tokens(worker, step, attempt, text_BS, count)
        try:
            difference = _difference(worker, step, is_training, tokens_BS, halves)
        except (AssertionError, RuntimeError, TypeError, ValueError):
            if not halves.are_widened:
                raise
            # The model's code depends on the types themselves.
            difference = _difference(worker, step, is_training, tokens_BS, halves := Halves())
        if not difference:
            break
    return difference


def _difference(
    worker: Worker, step: int, is_training: bool, tokens_BS: Tensor, halves: Halves | None
) -> str | None:
    """Without `halves`, the model runs as it is written."""
    choices: dict[int, Tensor] = {}
    whole = run_dense(worker, step, is_training, tokens_BS, choices, halves)
    # A small gradient could vanish in 16 bits.
    scale = 1.0 if not worker.guard.tries_large_batches else 0.5 if halves and halves.round else _LOSS_SCALE
    run = functools.partial(run_dense, worker, step, is_training, halves=halves, loss_scale=scale)
    parts = (
        run(it, {at: of.chunk(2)[number] for at, of in choices.items()}) for number, it in enumerate(tokens_BS.chunk(2))
    )
    return _first_difference(_joined(*parts), whole, rounds=bool(halves and halves.round))


def _joined(first: _Outcome, second: _Outcome) -> _Outcome:
    """That of a whole batch, given those of its halves."""
    forward = {name: torch.cat([it, second[0][name]]) for name, it in first[0].items()}
    return forward, first[1] | {name: it + first[1].get(name, 0) for name, it in second[1].items()}


def _first_difference(found: _Outcome, wanted: _Outcome, rounds: bool) -> str | None:
    for name, it in wanted[0].items():
        if words := _compare(name, found[0][name], it, "forward", rounds):
            return words
    # A gradient that is zero in theory is all rounding.
    squares = sum(it.norm().item() ** 2 for it in wanted[1].values())
    floor = 0.01 * math.sqrt(squares / max(1, sum(len(it) for it in wanted[1].values())))
    for name, like in (found[1] | wanted[1]).items():
        ours, theirs = (it[1].get(name, torch.zeros_like(like)) for it in (found, wanted))
        if words := _compare(name, ours, theirs, "gradient", rounds, floor * math.sqrt(len(like))):
            return words
    return None


def _compare(
    name: str, found: Tensor, wanted: Tensor, kind: str, rounds: bool, floor: float = 0.0
) -> str | None:
    """What is not finite shows nothing. If the step itself diverges, it says so."""
    error, size = (found - wanted).norm().item(), max(wanted.norm().item(), floor, 1e-30)
    return (
        f"{name} changes by {error / size:.2%}"
        if math.inf > error > TOLERANCES[kind][rounds] * size
        else None
    )


def stops_of(worker: Worker, this: Suspended, answers: Answers) -> Iterator[tuple[str, int, tuple[Tensor, ...]]]:
    """Runs a whole pass without experts, and makes up what `answers` lacks. It adds its choices to those."""
    model, (kind, number, tensors) = worker.model, worker.advance(this)
    while number is not None:
        first_TX = tensors[0].detach()
        if kind == "scores":
            best_TK = model.layers[number].within_groups(first_TX).topk(model.top_k).indices
            answer = answers.setdefault((kind, number), (best_TK,))
        elif kind == "rows":
            # Zeros would hide what is done with the layer's output.
            answer = answers.get((kind, number)) or (0.5 * first_TX.tanh(),)
        else:
            # Any answer that is linear in each token's gradient reaches the hooks before the layer.
            d_gates_TK = first_TX[:, :1] * torch.linspace(1, -1, model.top_k)
            answer = 0.125 * first_TX, d_gates_TK, torch.zeros(model.experts)
        yield kind, number, tensors
        kind, number, tensors = worker.advance(this, *answer)


def run_dense(
    worker: Worker,
    step: int,
    is_training: bool,
    tokens_BS: Tensor | tuple[Tensor, ...],
    choices: dict[int, Tensor],
    halves: Halves | None,
    is_guarded: bool = False,
    left: Attributes | None = None,
    metrics: dict[str, float] | None = None,
    is_forward_only: bool = False,
    unit: int = UNIT,
    loss_scale: float = 1.0,
) -> _Outcome:
    """Takes tokens, or inputs and targets. Adds any `choices` that are missing. The gradients are divided by `loss_scale`.

    It must be guarded unless a real pass of that step has been.
    """
    model, forward, samples = worker.model, _Values(), collections.defaultdict[Tensor, _Values](dict)

    def take_gradient(weight: Tensor, first: int, gradient: Tensor) -> None:
        samples[weight][f" from row {first} on" * bool(first)] = sample(gradient) / loss_scale

    worker.take_gradient = take_gradient
    around = WithoutRandomness(halves) if halves else contextlib.nullcontext()
    parts = (tokens_BS[:, :-1], tokens_BS[:, 1:]) if isinstance(tokens_BS, Tensor) else tokens_BS
    batch = parts[0].contiguous(), parts[1].contiguous()
    # A share of zero leaves out the terms of `add_loss`, which may be those of a chunk.
    this = worker.start_pass(
        unit, step, *batch, is_training, around, loss_scale, target_share=0.0, is_eager=True, is_forward_only=is_forward_only
    )
    this.is_silent, this.is_guarded = True, is_guarded
    this.attributes = left or this.attributes
    answers: Answers = {("scores", number): (it,) for number, it in choices.items()}
    for kind, number, tensors in stops_of(worker, this, answers):
        path = model.layers[number].path
        if kind == "scores":
            forward[f"a score for {path}"], choices[number] = tensors[0].detach().clone(), answers[kind, number][0]
        elif kind == "rows":
            forward[f"the input of {path}"] = tensors[0].detach().clone()
            forward[f"a gate of {path}"] = tensors[1].detach().clone()
    forward["the loss"] = this.this.losses
    if metrics is not None:
        metrics.update(this.report.values())
    return forward, {
        f"the gradient of {name}{rows}": it
        for name, weight in model.dense.items()
        for rows, it in samples[weight].items()
    }
