"""Loads what `trimtab export` wrote for a job with `model.code`."""

from __future__ import annotations

import json
from collections.abc import Iterable
from pathlib import Path

import torch
from torch import Tensor, nn

from ._model import Model


def from_pretrained(folder: str | Path) -> nn.Module:
    """Returns the exported model in evaluation mode. It routes with the saved bias, as the job's evaluations did.

    This runs the job's `model.py`, which is in the folder, so load only exports that you trust.
    """
    from safetensors import safe_open

    folder = Path(folder)
    job = json.loads((folder / "config.json").read_text()).get("trimtab")
    if job is None:
        raise ValueError(f"{folder} is not from a job with model.code; load it with transformers")
    model = Model(folder / "code", job["vocab"], job["args"], job["seed"], job["seq_len"])
    checkpoint = model.checkpoint()
    with safe_open(folder / "model.safetensors", "pt") as file:
        _fill(model.module.parameters(), (file.get_tensor(it["name"]) for it in checkpoint["dense"]))
        for layer, described in zip(model.layers, checkpoint["layers"]):
            _fill([layer.selection_bias], [file.get_tensor(described["bias"]["name"])])
            names = [it["name"] for it in described["expert"]]
            for number in range(layer.count):
                layer.add_module(str(number), expert := layer.make())
                tensors = [
                    file.get_tensor(name.replace("{expert}", str(number)))
                    if "{expert}" in name
                    else file.get_slice(name)[number]
                    for name in names
                ]
                _fill(expert.parameters(), tensors)
    return model.module.eval()


def _fill(weights: Iterable[Tensor], tensors: Iterable[Tensor]) -> None:
    """A checkpoint may cut the same flat values into other tensors than the module does."""
    weights, flat = list(weights), torch.cat([tensor.flatten() for tensor in tensors])
    for weight, values in zip(weights, torch.split(flat, [weight.numel() for weight in weights])):
        weight.detach().copy_(values.view_as(weight))
