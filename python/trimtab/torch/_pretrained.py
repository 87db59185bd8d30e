"""Reads the routers' state from the checkpoint that a transformers model was loaded from.

`from_pretrained` skips tensors that the stock class has no place for, and among them is the bias of most classes.
A checkpoint may name modules otherwise than the class does, so tensors are matched by their layers' numbers.
"""

from __future__ import annotations

import difflib
import json
import re
import warnings
from collections.abc import Sequence
from pathlib import Path

import torch
from torch import Tensor, nn

from ._peft import has_adapters, has_trained_adapters
from ._routers import StockRouter

_WEIGHTS, _INDEX = "model.safetensors", "model.safetensors.index.json"
_ADAPTER = "adapter_model.safetensors"
OWN_BIAS = "own_bias"


def saved_states(
    model: nn.Module, routers: Sequence[StockRouter], checkpoint: str | Path | None
) -> list[dict[str, Tensor]]:
    """Each router's `steering` in `checkpoint`, or else where the model came from. Empty if it is not there.

    It includes the class's own bias, as `OWN_BIAS`, because a class may change that when it is loaded.
    """
    source = checkpoint or next(filter(None, (getattr(it, "name_or_path", "") for it in model.modules())), "")
    files = files_by_tensor(str(source), getattr(getattr(model, "config", None), "_commit_hash", None))
    saved_paths = sorted({name.rpartition(".steering.")[0] for name in files if ".steering." in name})
    if checkpoint and not saved_paths:
        raise ValueError(f"{checkpoint} has no safetensors file with a steered router's bias")
    if not checkpoint and has_trained_adapters(model) and any(it.bias is None for it in routers):
        warnings.warn(
            "the model has trained adapters and does not say where they came from; if they were saved under steer(), give "
            "their folder as `checkpoint`, or the routers lack their bias",
            stacklevel=3,
        )
    nothing: list[dict[str, Tensor]] = [{} for _ in routers]
    if not saved_paths:
        return nothing
    states = []
    for router in routers:
        saved = _counterpart(router.path, saved_paths)
        of_layer = {
            name: it
            for name, it in files.items()
            if _numbers(name)[: len(_numbers(router.path))] == _numbers(router.path)
        }
        # A model that was only configured from the folder, or has been trained since, names it too.
        if saved is None or not (checkpoint or _has_weights_of(router.module, of_layer)):
            message = f"{source} has steered routers, but {router.path} is not one of them"
            if checkpoint:
                raise ValueError(message)
            warnings.warn(
                f"{message}, so no bias was loaded; give steer() a `checkpoint` to insist", stacklevel=3
            )
            return nothing
        states.append(_read(files, f"{saved}.steering."))
        biases = [it for it in of_layer if router.bias and it.endswith(f".{router.bias.rpartition('.')[2]}")]
        # Adapters may have brought a later bias than the folder of their base has.
        if len(biases) == 1 and (checkpoint or not has_adapters(model)):
            states[-1][OWN_BIAS] = _read(files, biases[0])[""]
    return states


def files_by_tensor(source: str, revision: str | None) -> dict[str, Path]:
    if not source:
        return {}
    from safetensors import safe_open

    if not (folder := Path(source)).is_dir():
        from huggingface_hub import snapshot_download

        try:
            folder = Path(snapshot_download(source, revision=revision, local_files_only=True))
        except (OSError, ValueError):
            return {}
    if (whole := folder / _WEIGHTS).exists() or not (folder / _INDEX).exists():
        path = whole if whole.exists() else folder / _ADAPTER
        if not path.exists():
            return {}
        with safe_open(path, "pt") as file:
            return dict.fromkeys(file.keys(), path)
    return {name: folder / it for name, it in json.loads((folder / _INDEX).read_text())["weight_map"].items()}


def _numbers(path: str) -> list[str]:
    return re.findall(r"\b\d+\b", path)


def _counterpart(path: str, saved_paths: list[str]) -> str | None:
    same_layer = [it for it in saved_paths if _numbers(it) == _numbers(path)]
    return next(iter(difflib.get_close_matches(path, same_layer, n=1, cutoff=0)), None)


def _read(files: dict[str, Path], prefix: str) -> dict[str, Tensor]:
    from safetensors import safe_open

    tensors = {}
    for name in filter(lambda name: name.startswith(prefix), files):
        with safe_open(files[name], "pt") as file:
            tensors[name.removeprefix(prefix)] = file.get_tensor(name)
    return tensors


def _has_weights_of(module: nn.Module, files: dict[str, Path]) -> bool:
    """The router's matrix may be saved under any name within its layer, and transposed."""
    from safetensors import safe_open

    weights = [it.detach() for it in module.parameters() if it.ndim == 2 and not it.is_meta]
    for name, path in files.items():
        with safe_open(path, "pt") as file:
            for weight in (
                it for it in weights if sorted(it.shape) == sorted(file.get_slice(name).get_shape())
            ):
                saved = file.get_tensor(name).to(weight)
                if torch.equal(weight, saved) or torch.equal(weight, saved.T):
                    return True
    return not weights
