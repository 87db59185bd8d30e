"""Loads what `trimtab export` wrote for a job with `model.code`."""

from __future__ import annotations

import contextlib
import json
from collections.abc import Iterable
from pathlib import Path
from typing import Any

import torch
from torch import Tensor, nn

from ._arguments import in_order
from ._checkpoint import decode_args, describe_checkpoint
from ._code import keep_files_with, noting_relative_files, run_in
from ._layers import StackedLayer
from ._model import Model
from ._pretrained import files_by_tensor
from ._retry import choose_with_bias_at_any_call
from ._unsaved import differing

_CONTEXT = "max_position_embeddings"


def from_pretrained(folder: str | Path) -> nn.Module:
    """Returns the exported model in evaluation mode. It routes with the saved bias, as the job's evaluations did.

    This runs the job's `model.py`, which is in the folder, so load only exports that you trust.
    """
    from safetensors import safe_open

    folder = Path(folder)
    config = json.loads((folder / "config.json").read_text())
    job = config.get("trimtab")
    if job is None:
        raise ValueError(f"{folder} is not from a job with model.code; load it with transformers")
    # Earlier versions exported no buffers, and did not write this key.
    saves_buffers = job.get("saves_buffers", False)
    code, opened = (folder / "code").absolute(), list[str]()
    # A job's code runs in its folder.
    with contextlib.chdir(code), contextlib.ExitStack() as passes:
        model = Model(
            code,
            job["vocab"],
            in_order(decode_args(job["args"]), job.get("key_order", ())),
            job["seed"],
            job["seq_len"],
            saves_buffers=saves_buffers,
            before_passes=lambda _: passes.enter_context(noting_relative_files(opened)),
        )
    # Nor this one, and a fork of their jobs keeps their config.json.
    if "unsaved" not in job:
        model.route_as_before_the_guard(job.get("unmasks_gates", False))
    for name in differing(model.unsaved, job.get("unsaved", {})):
        raise ValueError(
            f"{folder} was trained with other values in {name} than its model() builds here, and an export does not hold "
            "that tensor. Use the job's versions of the packages that make it. If its values do not matter, remove it "
            "from `unsaved` in config.json"
        )
    checkpoint = describe_checkpoint(model)
    for weight in model.recipes:
        weight.data = torch.empty(weight.shape)
    with contextlib.ExitStack() as stack:
        paths = files_by_tensor(str(folder), None)
        if not paths:
            raise FileNotFoundError(f"{folder} has no model.safetensors, and no index of shards")
        shards = {it: stack.enter_context(safe_open(it, "pt")) for it in set(paths.values())}

        def read(name: str) -> Any:
            return shards[paths[name]].get_tensor(name)

        _fill(model.dense.values(), (read(it["name"]) for it in checkpoint["dense"]))
        for layer, described in zip(model.layers, checkpoint["layers"]):
            bias_name = described["bias"]["name"]
            if layer.bias is not None:
                _fill([layer.bias], [read(bias_name)])
            # There is none if the routers have absorbed it.
            elif isinstance(layer, StackedLayer) and bias_name in paths:
                router = model.module.get_submodule(layer.top_ks[0].router)
                if getattr(router.forward, "__module__", "").startswith("transformers."):
                    layer.choose_with_bias(read(bias_name))
                else:
                    choose_with_bias_at_any_call(model.module, layer, read(bias_name))
            names = [it["name"] for it in described["expert"]]
            for number in range(layer.count):
                tensors = [
                    read(name.replace("{expert}", str(number)))
                    if "{expert}" in name
                    else shards[paths[name]].get_slice(name)[number]
                    for name in names
                ]
                _fill((it.part_of(it.source.detach()) for it in layer.weights(number)), tensors)
    settings = folder / "generation_config.json"
    declared = json.loads(settings.read_text()) if settings.exists() else {}
    for module in model.module.modules():
        # `model()` has given it the token of the class's own tokenizer.
        if hasattr(generation := getattr(module, "generation_config", None), "eos_token_id"):
            setattr(generation, "eos_token_id", job.get("end_of_text", config.get("eos_token_id")))
            vars(generation).update(declared)
            if _CONTEXT in config and hasattr(built := getattr(module, "config", None), _CONTEXT):
                setattr(built, _CONTEXT, config[_CONTEXT])
    keep_files_with(model.module, code, model.files)
    if opened:
        run_in(model.module, code, model.files)
    return model.module.eval()


def _fill(weights: Iterable[Tensor], tensors: Iterable[Tensor]) -> None:
    """A checkpoint may cut the same flat values into other tensors than the module does."""
    weights, flat = list(weights), torch.cat([tensor.flatten() for tensor in tensors])
    for weight, values in zip(weights, torch.split(flat, [weight.numel() for weight in weights])):
        weight.detach().copy_(values.view_as(weight))
