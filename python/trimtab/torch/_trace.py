"""One forward pass that finds a model's MoE layers, and refuses a model that the runtime would train wrongly.

The experts answer with zeros, so none of them needs its weights. The pass leaves the model as it found it, or fails.

Shapes: T tokens, D hidden size, E experts, K choices.
"""

from __future__ import annotations

import contextlib
import functools
import itertools
from collections.abc import Callable, Iterable, Iterator, MutableMapping
from typing import Any

import torch
from torch import Tensor, nn

from ._code import Members, scripted_attributes
from ._experts import Experts, UnsupportedModel
from ._layers import Layer, ListedLayer, StackedLayer, own_bias, routed_arguments, stacks_experts
from ._top_k import Observer, RouterMatrix

_ONCE = "every forward pass must call `choose` and then the layer itself, once for each Experts layer"
_SHARED = "layers cannot share their experts, so give each its own"


class Attributes:
    """The attributes of some modules as they were at one moment, and the items of `containers`. No value is copied."""

    def __init__(self, modules: Iterable[nn.Module], containers: Iterable[Any] = ()) -> None:
        modules = list(modules)
        tables: list[Any] = [*map(vars, modules), *scripted_attributes(modules), *containers]
        self._saved = [(it, it.copy()) for it in tables]

    def keep_what_has_changed(self) -> list[object]:
        """Forgets the tables that are as they were. Returns the keys of the items that are new, or are other objects."""

        def items(table: Any) -> dict[object, object]:
            return dict(table.items() if isinstance(table, MutableMapping) else enumerate(table))

        pairs = ((items(current.copy()), items(saved)) for current, saved in self._saved)
        keys = [[key for key, it in now.items() if before.get(key, before) is not it] for now, before in pairs]
        self._saved = list(itertools.compress(self._saved, keys))
        return list(itertools.chain(*keys))

    def restore(self) -> None:
        for current, saved in self._saved:
            if isinstance(current, Members):
                # A class or a frozen object may refuse an assignment, even of the value that it has.
                now = current.copy()
                for name in now.keys() - saved.keys():
                    del current[name]
                current.update({name: it for name, it in saved.items() if now.get(name, now) is not it})
                continue
            current.clear()
            (current.update if isinstance(current, MutableMapping | set) else current.extend)(saved)


class AttributesAndClasses(Attributes):
    """The same, with each module's class."""

    def __init__(self, modules: list[nn.Module], containers: Iterable[Any]) -> None:
        super().__init__(modules, containers)
        self._classes = [(it, type(it)) for it in modules]

    def restore(self) -> None:
        super().restore()
        for module, kind in self._classes:
            if type(module) is not kind:
                object.__setattr__(module, "__class__", kind)


class Trace:
    """Stands in for the runtime.

    Attributes:
        layers: In the order of their calls.
        hidden: The width of their rows.
        rows_TD: What each of them was given.
        router_matrices: By a stacked layer's path, what `Observer.matrix_of` found.
    """

    def __init__(self, model: nn.Module, tokens: int, loss: Callable[[], Tensor]) -> None:
        self.layers: list[Layer] = []
        self.hidden = 0
        self.rows_TD: list[Tensor] = []
        self.router_matrices: dict[str, RouterMatrix | None] = {}
        self._model, self._tokens, self._observer = model, tokens, Observer()
        self._listed = [(path, it) for path, it in model.named_modules() if isinstance(it, Experts)]
        self._waiting: tuple[int, Tensor] | None = None
        # Layers are made afterwards, from the model as it was.
        self._called: dict[str, Callable[[], Layer]] = {}
        self._teachers: set[str] = set()
        self._routers: set[tuple[str, object]] = set()
        with self._standing_in(), self._observer.watching(model):
            buffers = {name: it.clone() for name, it in model.named_buffers()}
            versions = {name: it._version for name, it in model.named_parameters()}
            with torch.compiler.set_stance("force_eager"), torch.enable_grad():
                loss()
            changed = [name for name, it in model.named_parameters() if it._version != versions.get(name)]
            changed += [name for name, it in model.named_buffers() if not _same(it, buffers.get(name))]
        if skipped := [path for path, _ in self._listed if path not in self._called.keys() | self._teachers]:
            raise UnsupportedModel(f"{skipped[0]} was skipped; {_ONCE}")
        if changed:
            raise UnsupportedModel(
                f"{changed[0]} changes in the forward pass. Each host sees other tokens, so the result would "
                "depend on the hosts; keep no running statistics, such as BatchNorm's"
            )
        if not self._called:
            raise UnsupportedModel(_why_no_experts(model))
        self.layers = [make() for make in self._called.values()]

    @contextlib.contextmanager
    def _standing_in(self) -> Iterator[None]:
        with contextlib.ExitStack() as undo:
            undo.callback(Attributes(self._model.modules()).restore)
            for number, (_, layer) in enumerate(self._listed):
                layer.layer, layer.runtime = number, self
            for path, module in self._model.named_modules():
                if stacks_experts(module) and not isinstance(module, torch.jit.ScriptModule):
                    experts = next(len(it) for it in module.parameters(recurse=False) if it.ndim == 3)
                    bias_E = None
                    if found := own_bias(self._model, path, experts):
                        # A bias that is not zero shows whether the router adds it to its scores.
                        bias, bias_E = found[1].detach(), torch.linspace(0.01, 0.02, experts)
                        undo.callback(bias.copy_, bias.clone())
                        bias.copy_(bias_E.view_as(bias))
                    module.forward = functools.partial(self._stacked, path, experts, bias_E, module.forward)
            yield

    def _stacked(
        self, path: str, experts: int, bias_E: Tensor | None, forward: Any, /, *args: Any, **kwargs: Any
    ) -> Any:
        if (routed := routed_arguments(args, kwargs)) is None or _is_teacher(self._model.get_submodule(path)):
            return forward(*args, **kwargs)
        rows, chosen, gates = routed
        rows_TD = rows.reshape(-1, rows.shape[-1])
        if path in self._called:
            raise UnsupportedModel(f"{path} is called twice in one forward pass; {_SHARED}")
        if len(rows_TD) != self._tokens or chosen.numel() % self._tokens:
            raise UnsupportedModel(
                f"{path} got {len(rows_TD)} rows, and needs one for each of {self._tokens} tokens"
            )
        chosen_TK = chosen.reshape(self._tokens, -1).long()
        if (top_k := self._observer.find(chosen_TK, experts, bias_E)) is None:
            raise UnsupportedModel(
                f"the choices that {path} gets are not one top-k over its {experts} experts, so a bias cannot steer "
                "them; pass it the indices of one `topk`, `argmax` or `sort`, or write the layer with trimtab.torch.Experts. "
                "That call must be in Python, and not within TorchScript"
            )
        if (top_k.router, top_k.call) in self._routers:
            raise UnsupportedModel(
                f"{top_k.router} chooses for {path} and for an earlier layer; give each layer a router module of its "
                "own, and tie their weights if you like"
            )
        self._routers.add((top_k.router, top_k.call))
        self.router_matrices[path] = self._observer.matrix_of(top_k, experts, rows_TD, chosen_TK, bias_E)
        call = torch.utils._pytree.tree_map_only(Tensor, Tensor.detach, (args, kwargs))
        self._called[path] = functools.partial(StackedLayer, self._model, path, _autocast(), top_k, call)
        return self._zeros(path, rows_TD, chosen_TK, gates.reshape(self._tokens, -1)).view(rows.shape)

    def choose(self, layer: int, scores_TE: Tensor, inputs: Tensor | None = None) -> Tensor:
        path, experts = self._listed[layer]
        if _is_teacher(experts):
            self._teachers.add(path)
            experts.runtime = None
            return experts.choose(scores_TE)
        if self._waiting or path in self._called:
            raise UnsupportedModel(
                f"{path}.choose was called out of turn; {_SHARED if not self._waiting else _ONCE}"
            )
        if scores_TE.shape != (self._tokens, experts.count):
            raise UnsupportedModel(
                f"{path} got scores of shape {list(scores_TE.shape)}, and needs one for each of the "
                f"{self._tokens} tokens and {experts.count} experts"
            )
        if not ((scores_TE >= 0) & (scores_TE <= 1)).all():
            raise UnsupportedModel(f"{path} got scores outside 0 to 1; pass it their sigmoid or softmax")
        chosen_TK = scores_TE.topk(experts.top_k).indices
        self._waiting = layer, chosen_TK.clone()
        return chosen_TK

    def combine(self, layer: int, rows_TD: Tensor, chosen_TK: Tensor, gates_TK: Tensor) -> Tensor:
        path, experts = self._listed[layer]
        if not self._waiting or self._waiting[0] != layer or not torch.equal(self._waiting[1], chosen_TK):
            raise UnsupportedModel(f"{path} did not get the choices that its `choose` returned; {_ONCE}")
        self._called[path] = functools.partial(ListedLayer, path, experts, _autocast())
        self._waiting = None
        return self._zeros(path, rows_TD, chosen_TK, gates_TK)

    def _zeros(self, path: str, rows_TD: Tensor, chosen_TK: Tensor, gates_TK: Tensor) -> Tensor:
        self.hidden = self.hidden or rows_TD.shape[1]
        if rows_TD.shape != (self._tokens, self.hidden) or gates_TK.shape != chosen_TK.shape:
            raise UnsupportedModel(
                f"{path} got rows of shape {list(rows_TD.shape)} and gates of shape {list(gates_TK.shape)}, "
                f"and every layer needs {[self._tokens, self.hidden]} and {list(chosen_TK.shape)}"
            )
        self.rows_TD.append(rows_TD.detach().float())
        return 0 * rows_TD * gates_TK[:, :1].to(rows_TD.dtype)


def _is_teacher(layer: nn.Module) -> bool:
    """A frozen layer that runs without gradients, as in distillation, stays among the dense weights as it is."""
    return not torch.is_grad_enabled() and not any(it.requires_grad for it in layer.parameters())


def _autocast() -> torch.dtype | None:
    return torch.get_autocast_dtype("cpu") if torch.is_autocast_enabled("cpu") else None


def _same(now: Tensor, before: Tensor | None) -> bool:
    return before is not None and torch.equal(now.nan_to_num(), before.nan_to_num())


def _why_no_experts(model: nn.Module) -> str:
    remedy = "write the layer with trimtab.torch.Experts"
    for path, module in model.named_modules():
        if isinstance(module, torch.jit.ScriptModule) and "expert" in f"{path} {module.original_name}".lower():
            return (
                f"{path} is scripted or traced, and a job cannot reach into TorchScript to run its experts; leave that "
                "module and those around it in Python"
            )
    for path, module in model.named_modules():
        if "expert" in f"{path} {type(module).__name__}".lower() and any(True for _ in module.parameters()):
            if stacks_experts(module):
                return f"{path} is not called with each token's row, choices and gates, but in another way; {remedy}"
            return f"the weights of {path} are not stacked with one part for each expert; {remedy}"
    for path, module in model.named_modules():
        if "moe" in type(module).__name__.lower() and hasattr(module, "num_experts"):
            return f"{path} computes its experts itself, and has no module for them; {remedy}"
    return (
        "the model has no routed experts: no module stacks experts' weights and is called with each token's row, "
        f"choices and gates, as in transformers; {remedy}"
    )
