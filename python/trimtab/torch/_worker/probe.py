"""What the host is told about a model that has been built."""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterable
from typing import Any

import torch
from torch import Tensor, nn
from torch.utils import _pytree as pytree
from torch.utils._python_dispatch import TorchDispatchMode

from .._checkpoint import describe_checkpoint
from .._experts import UnsupportedModel
from .._model import Model
from .._reporting import Report, reporting_to
from .check import check
from .guard import TrialGuard
from .optimizers import Chunk, Chunks
from .short_passes import refuse_mixing
from .worker import Worker


_TRIAL_SEQ_LEN = 64


class _BytesMade(TorchDispatchMode):  # type: ignore[no-untyped-call]
    """Counts the new tensors of a forward pass, which are all that autograd could keep."""

    bytes = 0

    def __torch_dispatch__(self, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:
        result = function(*args, **(kwargs or {}))
        if torch.is_grad_enabled() and not (function.is_view or function._schema.is_mutable):
            made = (it for it in pytree.tree_leaves(result) if isinstance(it, Tensor))
            self.bytes += sum(it.numel() * it.element_size() for it in made)
        return result


def _rehearse(worker: Worker, seq_len: int) -> int:
    """Runs one sequence forward and backward without a host. Returns about how many bytes autograd kept."""
    model, shape = worker.model, (1, seq_len)
    weights = {weight.untyped_storage().data_ptr() for weight in model.dense.values()}
    kept: dict[int, int] = {}

    def note(tensor: Tensor) -> Tensor:
        is_plain = type(tensor) in (Tensor, nn.Parameter) and not tensor.is_sparse
        if is_plain and (storage := tensor.untyped_storage()).data_ptr() not in weights:
            kept[storage.data_ptr()] = storage.nbytes()
        return tensor.detach()

    inputs, targets = (torch.zeros(shape, dtype=torch.int64) for _ in range(2))
    hooks = torch.autograd.graph.saved_tensors_hooks(note, lambda tensor: tensor)
    try:
        worker.run_without_host(worker.start_pass(1, 1, inputs, targets, True, around=hooks))
    except RuntimeError as error:
        # `torch.func.grad` does not run under such hooks.
        if "saved tensor hooks" not in str(error):
            raise
        made = _BytesMade()  # type: ignore[no-untyped-call]
        worker.run_without_host(worker.start_pass(1, 1, inputs, targets, True, around=made))
        return made.bytes
    return sum(kept.values())


def _measure_and_check(worker: Worker, costs: dict[str, int]) -> list[str]:
    """Fills in `costs`, and returns the notes."""
    model, job, layers = worker.model, worker.job, len(worker.model.layers)
    embedded = sum(it.weight.numel() for it in model.module.modules() if isinstance(it, nn.Embedding))
    dense = set(model.dense.values())
    used = sum(it.numel() for _, it in model.module.named_parameters(remove_duplicate=False) if it in dense)
    costs["dense_macs_per_token"] = max(used - embedded, 0) + layers * job["seq_len"] * model.hidden
    # A pass also keeps each layer's output, in case that layer is recomputed.
    costs["activation_bytes_per_token"] = (
        _rehearse(worker, job["seq_len"]) // job["seq_len"] + 4 * layers * model.hidden
    )
    costs["kept_values_per_row"] = 2 * worker.swiglu_width
    if job["seq_len"] > _TRIAL_SEQ_LEN:
        # A model need only accept the job's own length.
        with contextlib.suppress(Exception):
            _rehearse(worker, _TRIAL_SEQ_LEN)
            costs["trial_seq_len"] = _TRIAL_SEQ_LEN
    notes = worker.chunks.notes + check(worker, costs)
    if worker.guard.has_schedule:
        # The check goes by chunks once a term of the loss is that of a chunk, and then sees no mixing.
        worker.job = job | {"trial_seq_len": costs["trial_seq_len"]}
        refuse_mixing(worker, job["steps"], is_training=True)
    return notes


def _sizes(chunks: list[Chunk]) -> list[list[int]]:
    return [[it.parameters, it.optimizer_values] for it in chunks]


def absorbing_routers(model: Model, chunks: Chunks, lr: float) -> list[int]:
    """See `Probe::absorbing_routers` in crates/model/src/torch/probe.rs. A weight that nothing trains must stay as it is."""
    places = {weight: at for at, weight in enumerate(model.dense.values()) if weight.requires_grad}
    found = [
        places[matrix.weight]
        for layer, matrix in zip(model.layers, model.router_matrices)
        if layer.bias is None and matrix is not None and matrix.weight in places
    ]
    is_stock = type(getattr(model.module, "_orig_mod", model.module)).__module__.startswith("transformers.")
    if not is_stock or len(set(found)) != len(model.layers):
        return []
    return found if chunks.train_on_from_changes([it for it in places if places[it] in found], lr) else []


def _refuse_idle_term(worker: Worker, absorbs: bool) -> None:
    """The auxiliary loss and the term by which routers absorb the bias are both functions of the scores that are ranked."""
    job, runtime = worker.job, worker.runtime
    has_term = absorbs or job["has_aux_loss"] and not job.get("moves_bias")
    trained = set(range(len(worker.model.layers))) if absorbs else runtime.trained_gates
    for layer in sorted(trained - runtime.trained_scores):
        if has_term and not job.get("asked", {}).get("is_admitted"):
            raise UnsupportedModel(
                f"the router of {worker.model.layers[layer].path} ranks scores that have no gradient, so it could not learn "
                f"{'its bias' if absorbs else 'from the auxiliary loss'}. Rank them without `detach` or `no_grad`, which "
                "changes nothing in PyTorch, "
                + ('or set torch.allow_added_bias to true' if absorbs else 'or set balance.controller to "steer"')
            )


def _refuse_added_bias(job: dict[str, Any], config: dict[str, Any]) -> None:
    """For a job that steers, and whose routers do not absorb the bias."""
    is_settled = job.get("allow_added_bias") or job.get("asked", {}).get("is_admitted")
    if "architectures" in config and config["trimtab"]["adds_bias"] and not is_settled:
        raise UnsupportedModel(
            "its class has no place for the routers' bias, and its routers cannot absorb it, so transformers would route "
            "an export otherwise than the job. Absorbing takes a stock class whose routers are trained linear layers, and an "
            "optimizer that does not rebuild weights from its state. Set balance.controller to \"aux\" or \"none\"; or set "
            "torch.allow_added_bias to true, and load exports with trimtab.torch.from_pretrained"
        )


def describe(worker: Worker) -> dict[str, Any]:
    """`Report` of crates/engine-torch/src/protocol.rs."""
    model, job, layers = worker.model, worker.job, len(worker.model.layers)
    costs = {"dense_macs_per_token": 0, "activation_bytes_per_token": 0, "trial_seq_len": job["seq_len"]}
    notes = observed = None
    absorbing: list[int] = []
    if isinstance(worker.guard, TrialGuard):
        with worker.guard.installed(), torch.compiler.set_stance("force_eager"):
            notes = _measure_and_check(worker, costs)
        found = worker.guard.finish()
        # These two are only offers. See `JobSpec::accept_running_as_written` in crates/job/src/own_model.rs.
        found |= {"may_detach_metrics": True} if job["compile"] else {}
        if job.get("moves_bias"):
            # A fork may raise a rate of zero.
            absorbing = absorbing_routers(model, worker.chunks, job["optimizer"]["lr"] or 1e-3)
            if job.get("allow_added_bias") and len(worker.runtime.trained_scores) < layers:
                absorbing = []
            if not absorbing:
                _refuse_added_bias(job, describe_checkpoint(model)["config"])
            elif worker.chunks.own and absorbing_routers(model, worker.chunks, 0.0):
                found["may_absorb_at_own_rate"] = True
        _refuse_idle_term(worker, bool(absorbing))
        found |= {"aligned_chunks": _sizes(worker.chunks.aligned)} if worker.chunks.aligned else {}
        if job.get("asked", {}).get("has_id"):
            # If the optimizer needs what came with the guard, no earlier version has trained with it.
            with contextlib.suppress(Exception), reporting_to(Report(1)):
                old = Chunks(model, job | {"is_trial": False}, predates_guard=True)
                found["before_the_guard"] = [_sizes(old.dense), old.expert_optimizer_values]
        observed = json.dumps(found, separators=(",", ":"))

    def shapes(named: Iterable[tuple[str, Tensor]]) -> list[dict[str, Any]]:
        return [{"name": name, "shape": list(weight.shape)} for name, weight in named]

    first = model.layers[0]
    expert = (
        (it.name.removeprefix(f"{first.path}.").removeprefix("0."), it.value) for it in first.weights(0)
    )
    probe = {
        "vocab": job["vocab"],
        "groups": model.groups,
        "top_groups": model.top_groups,
        "ranks_groups_by_best": first.ranks_groups_by_best,
        "dense": shapes(model.dense.items()),
        "expert": shapes(expert),
        "chunks": _sizes(worker.chunks.dense),
        "expert_optimizer_values": worker.chunks.expert_optimizer_values,
        "checkpoint": json.dumps(describe_checkpoint(model), separators=(",", ":")),
        "costs": costs,
        "notes": notes,
        "observed": observed,
        "absorbing_routers": absorbing,
        "has_long_expert_chunks": True,
        "has_own_optimizer": worker.chunks.own is not None,
    }
    # Earlier servers refuse a field that they do not know.
    if absorbing and any(it and it.has_own_input for it in model.router_matrices):
        probe["routers_have_own_inputs"] = True
    sizes = {"layers": layers, "hidden": model.hidden, "experts": model.experts, "top_k": model.top_k}
    return {"ok": sizes | {"probe": probe}}
