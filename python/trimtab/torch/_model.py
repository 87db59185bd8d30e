"""A user's `model.py`, made ready for the runtime.

- No routed expert is allocated until `make_expert` asks for it.
- Initial weights depend on the code, its arguments and the job's seed alone. An expert's do not depend on which
  others were built.

Shapes: B sequences, S positions.
"""

from __future__ import annotations

import contextlib
import hashlib
import importlib.util
import json
import sys
from collections.abc import Iterator, Mapping
from pathlib import Path
from types import ModuleType
from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from . import _stock
from ._experts import Experts, Runtime, UnsupportedModel, building_for_runtime
from ._trace import Trace

IGNORED_TARGET = -100


def import_code(folder: Path) -> ModuleType:
    """Runs the folder's `model.py`, which may import the files beside it."""
    spec = importlib.util.spec_from_file_location("model", folder / "model.py")
    assert spec and spec.loader
    code = sys.modules["model"] = importlib.util.module_from_spec(spec)
    sys.path.insert(0, str(folder))
    spec.loader.exec_module(code)
    if not callable(getattr(code, "model", None)):
        raise UnsupportedModel("model.py must define `model(vocab, **args)`, which returns a torch.nn.Module")
    return code


@contextlib.contextmanager
def seeded(*key: object) -> Iterator[None]:
    """Within it, torch's generator for the CPU depends on `key` alone."""
    with torch.random.fork_rng(devices=[]):
        digest = hashlib.sha256(repr(key).encode()).digest()
        torch.default_generator.manual_seed(int.from_bytes(digest[:8], "little"))
        yield


def build_dense(code: ModuleType, vocab: int, args: Mapping[str, Any], seed: int) -> nn.Module:
    """The user's model with its initial weights, and with `Experts` layers that hold none."""
    token = building_for_runtime.set(True)
    try:
        with seeded(seed, "dense"), _stock.ExpertsOnMeta():
            module = code.model(vocab, **args)
        if not isinstance(module, nn.Module):
            raise UnsupportedModel(f"model() must return a torch.nn.Module, not {type(module).__name__}")
        _stock.adapt(module)
        return module
    finally:
        building_for_runtime.reset(token)


class Model:
    """A job's model. Building it runs the user's code, and one forward pass of `seq_len` tokens.

    Attributes:
        code: The imported `model.py`.
        module: All but the routed experts, on the CPU and in training mode.
        layers: The `Experts` layers, in the order of their calls.
    """

    def __init__(
        self, folder: str | Path, vocab: int, args: Mapping[str, Any], seed: int, seq_len: int = 16
    ) -> None:
        self.code = import_code(Path(folder))
        self._vocab, self._args, self._seed, self._seq_len = vocab, dict(args), seed, seq_len
        self.module = build_dense(self.code, vocab, args, seed).train()
        if not any(isinstance(it, Experts) for it in self.module.modules()):
            raise UnsupportedModel(
                "the model has no routed experts; use trimtab.torch.Experts, or one of these transformers "
                f"models: {', '.join(_stock.FAMILIES)}"
            )
        _check_weights(self.module, "", "cpu")
        with seeded(seed, "trace"):
            inputs_BS, targets_BS = torch.randint(vocab, (2, 1, seq_len))
            trace = Trace(self.module, seq_len, lambda: self.loss(inputs_BS, targets_BS))
        self._paths, self._autocast, self.hidden = trace.called, trace.autocast, trace.hidden
        self.layers: list[Experts] = [self.module.get_submodule(path) for path in self._paths]  # type: ignore[misc]
        for number, layer in enumerate(self.layers):
            layer.layer, layer.runtime = number, None
        first = self.layers[0]
        self.experts, self.top_k = first.count, first.top_k
        self.groups, self.top_groups = first.groups, first.top_groups
        self._check_experts()

    def attach(self, runtime: Runtime) -> None:
        for layer in self.layers:
            layer.runtime = runtime

    def loss(self, inputs_BS: Tensor, targets_BS: Tensor) -> Tensor:
        """Terms that add up to each sequence's summed loss: `[B, S]`, or any shape that starts with `B`."""
        if hasattr(self.code, "loss"):
            losses = self.code.loss(self.module, inputs_BS, targets_BS)
            if not isinstance(losses, Tensor) or losses.shape[:1] != inputs_BS.shape[:1]:
                raise UnsupportedModel("loss() must return each token's loss, in the shape of the targets")
            return losses
        is_stock = hasattr(getattr(self.module, "config", None), "use_cache")
        output = self.module(inputs_BS, use_cache=False) if is_stock else self.module(inputs_BS)
        logits = getattr(output, "logits", output)
        if not isinstance(logits, Tensor) or logits.shape[:-1] != inputs_BS.shape:
            raise UnsupportedModel(
                "the model must return logits, [sequences, positions, vocab]; or define loss()"
            )
        return F.cross_entropy(
            logits.flatten(0, 1).float(), targets_BS.flatten(), ignore_index=IGNORED_TARGET, reduction="none"
        ).view(targets_BS.shape)

    def initial_weights(self) -> dict[str, Tensor]:
        """The initial values of the parameters of `module`, whatever has been written to those since."""
        module = build_dense(self.code, self._vocab, self._args, self._seed)
        return {name: weight.detach() for name, weight in module.named_parameters()}

    def make_expert(self, layer: int, expert: int | None = None) -> nn.Module:
        """An expert with its initial weights, or on the meta device if no `expert` is given."""
        with seeded(self._seed, layer, expert), torch.device("meta" if expert is None else "cpu"):
            module = self.layers[layer].make()
        dtype = self._autocast[layer]
        return _UnderAutocast(module, dtype) if dtype else module

    def checkpoint(self) -> dict[str, Any]:
        """How the flat weights map to the tensors of a model folder. crates/weights reads this."""
        families = [it.family for it in self.layers if isinstance(it, _stock.StockExperts)]

        def tensor(name: str, shape: Any) -> dict[str, Any]:
            name = name.replace("_orig_mod.", "")
            return {"name": families[0].checkpoint_name(name) if families else name, "shape": list(shape)}

        layers: list[dict[str, Any]] = []
        for path, layer in zip(self._paths, self.layers):
            with torch.device("meta"):
                expert = layer.make()
            if isinstance(layer, _stock.StockExperts):
                tensors, bias = layer.checkpoint_tensors(path, expert), layer.bias_name
            else:
                tensors = [
                    (f"{path}.{{expert}}.{name}", list(it.shape)) for name, it in expert.named_parameters()
                ]
                bias = f"{path}.selection_bias"
            described = tensor(bias, [layer.count]) | {"is_added": bias.endswith(_stock.ADDED_BIAS)}
            layers.append({"expert": [tensor(*it) for it in tensors], "bias": described})
        dense = [tensor(name, weight.shape) for name, weight in self.module.named_parameters()]
        adds_bias = any(layer["bias"]["is_added"] for layer in layers)
        return {"config": self._config(adds_bias), "dense": dense, "layers": layers}

    def _config(self, adds_bias: bool) -> dict[str, Any]:
        config: dict[str, Any] = {}
        stock: Any = getattr(self.module, "config", None)
        if hasattr(stock, "to_json_string"):
            architecture = type(getattr(self.module, "_orig_mod", self.module)).__name__
            config = json.loads(stock.to_json_string()) | {
                "architectures": [architecture],
                "dtype": "float32",
            }
        job = {"vocab": self._vocab, "args": self._args, "seed": self._seed, "seq_len": self._seq_len}
        return config | {"trimtab": job | {"adds_bias": adds_bias}}

    def _check_experts(self) -> None:
        def sizes(number: int) -> tuple[int, ...]:
            layer, path, expert = self.layers[number], self._paths[number], self.make_expert(number)
            _check_weights(expert, f"{path}.0.", "meta")
            if buffer := next((name for name, _ in expert.named_buffers()), None):
                raise UnsupportedModel(
                    f"{path}.0.{buffer} is a buffer, and an expert may only have parameters"
                )
            parameters = sum(weight.numel() for weight in expert.parameters())
            return layer.count, layer.top_k, layer.groups, layer.top_groups, parameters

        for number, path in enumerate(self._paths):
            if sizes(number) != sizes(0):
                raise UnsupportedModel(
                    f"{path} differs from {self._paths[0]}; all layers need the same count, top_k and groups, "
                    "and experts with the same number of parameters"
                )


class _UnderAutocast(nn.Module):
    """An expert runs apart from its model's forward pass, so it has to enter that pass's autocast itself."""

    def __init__(self, expert: nn.Module, dtype: torch.dtype) -> None:
        super().__init__()
        self.expert, self.dtype = expert, dtype

    def forward(self, rows: Tensor) -> Tensor:
        with torch.autocast(rows.device.type, self.dtype):
            output: Tensor = self.expert(rows)
        return output.float()


def _check_weights(module: nn.Module, prefix: str, device: str) -> None:
    for name, weight in module.named_parameters():
        if weight.dtype != torch.float32:
            raise UnsupportedModel(
                f"{prefix}{name} is {weight.dtype}; keep weights in float32, and use autocast"
            )
        if weight.device.type != device:
            advice = (
                "build each expert anew inside `make`" if device == "meta" else "name no device in model()"
            )
            raise UnsupportedModel(f"{prefix}{name} is on {weight.device}; {advice}")
