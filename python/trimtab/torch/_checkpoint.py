"""How a model's flat weights map to the tensors of a model folder. crates/model/src/weights/own_model.rs reads this.

A model of transformers gets the names that its `save_pretrained` writes, if each of those tensors is a run of the flat
weights. Any other model gets the names of its `state_dict`.
"""

from __future__ import annotations

import dataclasses
import json
import math
import re
import sys
import zlib
from collections.abc import Callable
from typing import Any

import torch
from torch import Tensor

from ._arguments import key_order
from ._layers import Layer, StackedLayer
from ._model import Model

_Described = dict[str, Any]
_FLOAT = "__float__"


class _Rearranged(Exception):
    """`save_pretrained` changes the order of a tensor's values."""


def describe_checkpoint(model: Model) -> dict[str, Any]:
    module: Any = getattr(model.module, "_orig_mod", model.module)
    transformers = sys.modules.get("transformers")
    if transformers is None or not isinstance(module, transformers.PreTrainedModel):
        return _tensors(model, lambda tensors: tensors) | {"config": _config(model, {})}
    from transformers.core_model_loading import revert_weight_conversion

    whole = _config_around(model, module)

    def saved(tensors: dict[str, Tensor]) -> dict[str, Tensor]:
        tensors = revert_weight_conversion(module, tensors)
        prefix = "model.language_model." if whole else "model."
        return {re.sub(r"^model\.", prefix, name): it for name, it in tensors.items()}

    try:
        tensors = _tensors(model, saved)
    except _Rearranged:
        tensors, whole = _tensors(model, lambda tensors: tensors) | {"is_saved_rearranged": True}, {}
    config = json.loads(module.config.to_json_string()) | {"architectures": [type(module).__name__]}
    if whole:
        text = {key: it for key, it in config.items() if key != "architectures"} | {"dtype": "float32"}
        return tensors | {"config": _config(model, whole | {"text_config": text, "dtype": "float32"})}
    return tensors | {
        "config": _config(model, config | {"dtype": "float32"}),
        "config_defaults": _encoded(_defaults(module.config)),
        "config_aliases": module.config.attribute_map,
    }


def _config_around(model: Model, module: Any) -> dict[str, Any]:
    """The `config.json` of a folder with more than text, if `module` was built as its `model.language_model`."""
    from transformers.conversion_mapping import get_model_conversion_mapping

    try:
        whole: dict[str, Any] = json.loads(model.args["config_json"])
    except (KeyError, TypeError, ValueError):
        return {}
    if not isinstance(whole, dict) or "text_config" not in whole or hasattr(module.config, "text_config"):
        return {}
    conversions = get_model_conversion_mapping(module, add_legacy=False)
    return whole if any(getattr(it, "prefix_to_remove", "") == "language_model" for it in conversions) else {}


def _config(model: Model, config: dict[str, Any]) -> dict[str, Any]:
    job = {"vocab": model.vocab, "args": model.args, "seed": model.seed, "seq_len": model.seq_len}
    job |= {"key_order": order} if (order := key_order(model.args)) else {}
    job |= {"unsaved": model.unsaved}
    adds_bias = any(layer.bias is None for layer in model.layers)
    encoded: dict[str, Any] = _encoded(
        config | {"trimtab": job | {"adds_bias": adds_bias, "saves_buffers": True}}
    )
    return encoded


def _encoded(value: Any) -> Any:
    """JSON has no numbers that are not finite. transformers writes them in this way too."""
    if isinstance(value, dict):
        return {key: _encoded(it) for key, it in value.items()}
    if isinstance(value, list):
        return list(map(_encoded, value))
    return {_FLOAT: json.dumps(value)} if isinstance(value, float) and not math.isfinite(value) else value


def decode_args(args: dict[str, Any]) -> Any:
    """The `model.args` of a job, from those in its export's `config.json`."""
    return json.loads(
        json.dumps(args), object_hook=lambda it: float(it[_FLOAT]) if it.keys() == {_FLOAT} else it
    )


def _defaults(config: Any) -> dict[str, Any]:
    """What the class assumes for a key that a `config.json` leaves out, unless it derives that from other keys."""
    fields = dataclasses.fields(config) if dataclasses.is_dataclass(config) else ()
    defaults = {it.name: it.default for it in fields if isinstance(it.default, bool | int | float | str)}
    theta = getattr(config, "default_theta", None)
    return (
        defaults
        | {"rope_type": "default"}
        | ({"rope_theta": theta} if isinstance(theta, int | float) else {})
    )


def _tensors(model: Model, convert: Callable[[dict[str, Tensor]], dict[str, Tensor]]) -> dict[str, Any]:
    shapes = {_plain(name): torch.empty(it.shape, device="meta") for name, it in model.state.items()}
    shapes |= {
        _plain(it.bias_name): torch.empty(it.count, device="meta") for it in model.layers if it.bias is None
    }
    # Experts are converted on their own below, and would only take time here.
    stacked = {_plain(name) for it in model.layers if isinstance(it, StackedLayer) for name in it.named}
    converted = convert({name: it for name, it in shapes.items() if name not in stacked})
    renamed = {id(tensor): name for name, tensor in converted.items()}

    def pieces(name: str, like: Tensor, experts: int = 0) -> list[_Described]:
        name = _plain(name)
        if name not in shapes or id(shapes[name]) in renamed:
            return [{"name": renamed.get(id(shapes.get(name)), name), "shape": list(like.shape)}]
        found = convert({name: shapes[name]})
        if not experts and any(
            key not in converted or converted[key].shape != it.shape for key, it in found.items()
        ):
            # It is joined with other tensors.
            raise _Rearranged
        # Small stand-ins show where a stacked tensor's values go.
        sizes = [experts, *(min(it, 12) for it in like.shape[1:])] if experts else like.shape
        places = torch.arange(torch.Size(sizes).numel()).view(sizes)
        moved = sorted(convert({name: places}).items(), key=lambda it: int(it[1].min()))
        if not torch.equal(torch.cat([it.flatten() for _, it in moved]), places.flatten()):
            raise _Rearranged
        described = [{"name": key, "shape": list(found[key].shape)} for key, _ in moved]
        return _of_one_expert(described, experts) if experts else described

    def one(name: str, like: Tensor) -> _Described:
        if len(found := pieces(name, like)) != 1:
            raise _Rearranged
        return found[0]

    def layer(it: Layer) -> dict[str, Any]:
        if isinstance(it, StackedLayer):
            expert = [piece for name, weight in it.named.items() for piece in pieces(name, weight, it.count)]
        else:
            names = (f"{it.path}.{{expert}}{w.name.removeprefix(f'{it.path}.0')}" for w in it.weights(0))
            expert = [one(name, weight.value) for name, weight in zip(names, it.weights(0))]
        bias = one(it.bias_name, torch.empty(it.count) if it.bias is None else it.bias)
        return {"expert": expert, "bias": bias | {"is_added": it.bias is None}}

    first_names = {it: name for name, it in model.dense.items()}
    elsewhere = {weight for it in model.layers for weight in (*it.named.values(), it.bias)}
    tied, constants = {}, {}
    for name, tensor in model.state.items():
        if tensor in first_names and name != first_names[tensor]:
            tied[one(name, tensor)["name"]] = one(first_names[tensor], tensor)["name"]
        elif tensor not in first_names and tensor not in elsewhere:
            raw = tensor.detach().to_dense().contiguous().flatten().view(torch.uint8).numpy()
            constants[one(name, tensor)["name"]] = zlib.crc32(raw.data)
    return {
        "dense": [piece for name, it in model.dense.items() for piece in pieces(name, it)],
        "layers": [layer(it) for it in model.layers],
        "tied": tied,
        "constants": constants,
    }


def _plain(name: str) -> str:
    """Without what `torch.compile` adds."""
    return name.replace("_orig_mod.", "")


def _of_one_expert(pieces: list[_Described], experts: int) -> list[_Described]:
    """Takes the pieces of a stacked tensor in order. A name without `{expert}` stays stacked."""
    if len(pieces) == 1 and pieces[0]["shape"][:1] == [experts]:
        return [pieces[0] | {"shape": pieces[0]["shape"][1:]}]
    each = len(pieces) // experts
    if not each or len(pieces) % experts:
        raise _Rearranged
    patterns = []
    for first, second in zip(pieces[:each], pieces[each:]):
        parts = zip(*(re.split(r"(\d+)", it["name"]) for it in (first, second)))
        patterns.append(first | {"name": "".join(a if a == b else "{expert}" for a, b in parts)})
    named = [it | {"name": it["name"].replace("{expert}", str(n))} for n in range(experts) for it in patterns]
    if named != pieces:
        raise _Rearranged
    return patterns
