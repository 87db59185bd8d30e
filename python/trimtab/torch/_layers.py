"""A model's MoE layers, as the runtime sees them: each has experts that can be run one at a time.

A layer is an `Experts`, or any module that stacks its experts' weights and is called with rows, choices and gates, as
those of transformers are.

- An expert's names, flags, hooks and initial values are those of the model that `model()` returned.
- Once a layer is handed to the runtime, the rest of the model cannot read its experts' weights.

Shapes: T tokens, R rows of one expert, D hidden size, E experts, K choices.
"""

from __future__ import annotations

import contextlib
import dataclasses
import functools
from collections.abc import Callable, Iterator
from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor, nn
from torch.utils import _pytree as pytree

from ._experts import Experts, Runtime, UnsupportedModel, within_groups
from ._top_k import Answer, TopK, answer, answer_with_bias, wrap_forward

# Where `steer()` keeps the bias of a router that has no place for one.
ADDED_BIAS = "steering.bias"
_OWN_BIASES = ("e_score_correction_bias", "expert_bias")
_ROUTED = "<rows>", "<choices>", "<gates>"


@dataclasses.dataclass(frozen=True, eq=False)
class Weight:
    """One tensor of one expert.

    Attributes:
        name: Its full name in `named_parameters()`.
        source: That parameter.
        row: The expert's number, if `source` stacks the experts.
        value: What the expert computes with. Its memory is the host's.
    """

    name: str
    source: nn.Parameter
    row: int | None
    value: nn.Parameter

    def part_of(self, whole: Any) -> Any:
        """This expert's part of something that has the shape of `source`."""
        return whole if self.row is None else whole[self.row]


class _Elsewhere(Tensor):
    """Stands in the model for a weight that only some hosts have."""

    _name: str
    __torch_function__ = torch._C._disabled_torch_function_impl  # type: ignore[assignment]

    @staticmethod
    def __new__(cls, name: str, weight: Tensor) -> _Elsewhere:
        self = Tensor._make_wrapper_subclass(
            cls, weight.shape, dtype=weight.dtype, requires_grad=weight.requires_grad
        )
        self._name = name
        return self

    @classmethod
    def __torch_dispatch__(cls, function: Any, types: Any, args: Any = (), kwargs: Any = None) -> Any:  # type: ignore[override]
        weight = next(it for it in pytree.tree_leaves((args, kwargs)) if isinstance(it, cls))
        raise UnsupportedModel(
            f"{weight._name} is read outside its expert's forward pass, but a host has the weights of only some "
            "experts. Leave the experts' parameters out, and use the optimizer's weight decay for a penalty on them"
        )


def _place_of(module: nn.Module, name: str) -> tuple[dict[str, Any], str]:
    *path, leaf = name.split(".")
    # A scripted module has no `get_submodule`.
    return functools.reduce(getattr, path, module)._parameters, leaf


@contextlib.contextmanager
def _holding(places: list[tuple[dict[str, Any], str]], tensors: list[Tensor]) -> Iterator[None]:
    before = [place[leaf] for place, leaf in places]
    for (place, leaf), tensor in zip(places, tensors):
        place[leaf] = tensor
    try:
        yield
    finally:
        for (place, leaf), tensor in zip(places, before):
            place[leaf] = tensor


class Layer:
    """What the two kinds have in common.

    Attributes:
        module: The module that holds the experts, at `path`.
        named: All its experts' parameters, by their full names.
        bias: The tensor in which the model keeps the selection bias, at `bias_name`. None if it has no place for one.
        autocast: The type that autocast was set to around the layer's call, if it was on.
        is_time_major: Whether its rows come position by position, as in Megatron, and not sequence by sequence.
    """

    count: int
    top_k: int
    groups: int
    top_groups: int
    ranks_groups_by_best = False
    named: dict[str, nn.Parameter]
    bias: Tensor | None
    bias_name: str

    def __init__(self, path: str, module: nn.Module, autocast: torch.dtype | None) -> None:
        self.path, self.module, self.autocast = path, module, autocast
        self.is_time_major = False

    def in_job_order(self, tensor_T: Tensor, sequences: int) -> Tensor:
        """Sequence by sequence, which routing rounds need to be causal, and the drop log to name tokens."""
        return (
            tensor_T.reshape(-1, sequences, tensor_T.shape[1]).transpose(0, 1).flatten(0, 1)
            if self.is_time_major
            else tensor_T
        )

    def in_model_order(self, tensor_T: Tensor, sequences: int) -> Tensor:
        return self.in_job_order(tensor_T, len(tensor_T) // sequences)

    def within_groups(self, biased_TE: Tensor) -> Tensor:
        """Minus infinity for the experts that a token may not use."""
        return within_groups(biased_TE, self.groups, self.top_groups, self.ranks_groups_by_best)

    def weights(self, expert: int) -> list[Weight]:
        raise NotImplementedError

    @contextlib.contextmanager
    def running(self, expert: int) -> Iterator[Callable[[Tensor], Tensor]]:
        """One expert as a function of its rows. Its backward pass belongs inside too, as it may repeat the forward."""
        raise NotImplementedError
        yield

    def hand_over(self, number: int, runtime: Runtime) -> None:
        """From now on `runtime` chooses and runs the experts, as its layer `number`."""
        raise NotImplementedError

    def _under_autocast(self, function: Callable[[Tensor], Tensor]) -> Callable[[Tensor], Tensor]:
        """An expert runs apart from its model's forward pass, so it has to enter that pass's autocast itself."""
        function = torch.autocast("cpu", self.autocast)(function) if self.autocast else function
        return lambda rows_RD: function(rows_RD).float()


class ListedLayer(Layer):
    """An `Experts`, whose experts are modules."""

    module: Experts

    def __init__(self, path: str, module: Experts, autocast: torch.dtype | None) -> None:
        super().__init__(path, module, autocast)
        self.count, self.top_k = module.count, module.top_k
        self.groups, self.top_groups = module.groups, module.top_groups
        self.bias, self.bias_name = module.selection_bias, f"{path}.selection_bias"
        self._weights = [
            [Weight(name, it, None, it) for name, it in expert.named_parameters(f"{path}.{number}")]
            for number, expert in enumerate(module)
        ]
        self.named = {it.name: it.source for weights in self._weights for it in weights}
        self._places: list[dict[str, tuple[dict[str, Any], str, Tensor]]] = [
            {
                name: (*_place_of(expert, name), it)
                for name, it in expert.named_parameters(remove_duplicate=False)
            }
            for expert in module
        ]

    def weights(self, expert: int) -> list[Weight]:
        return self._weights[expert]

    @contextlib.contextmanager
    def running(self, expert: int) -> Iterator[Callable[[Tensor], Tensor]]:
        module, places = self.module[expert], self._places[expert].values()
        with _holding([it[:2] for it in places], [it[2] for it in places]):
            yield self._under_autocast(module)

    def hand_over(self, number: int, runtime: Runtime) -> None:
        self.module.layer, self.module.runtime = number, runtime
        self.module.selection_bias.zero_()
        for expert, places in enumerate(self._places):
            for name, (place, leaf, weight) in places.items():
                place[leaf] = _Elsewhere(f"{self.path}.{expert}.{name}", weight)


def stacks_experts(module: nn.Module) -> bool:
    """Whether its weights could be those of a layer's experts. Its call must show the rest."""
    return any(it.ndim == 3 and len(it) > 1 for it in module.parameters(recurse=False))


def routed_arguments(args: Any, kwargs: Any) -> tuple[Tensor, Tensor, Tensor] | None:
    """The rows, the choices and the gates, if those are the tensors of a call."""
    tensors = [it for it in (*args, *kwargs.values()) if isinstance(it, Tensor)]
    chosen = [it for it in tensors if not it.is_floating_point()]
    others = [it for it in tensors if it.is_floating_point()]
    if len(chosen) == 1 and len(others) == 2 and chosen[0].numel() == others[1].numel():
        return others[0], chosen[0], others[1]
    return None


def own_bias(model: nn.Module, path: str, experts: int) -> tuple[str, Tensor] | None:
    """The selection bias that lies beside the stacked experts at `path`."""
    block_path = path.rpartition(".")[0]
    block = model.get_submodule(block_path)
    tensors = (*block.named_buffers(block_path), *block.named_parameters(block_path))
    found = [(name, it) for name, it in tensors if name.endswith(_OWN_BIASES) and it.numel() == experts]
    return found[0] if len(found) == 1 else None


class StackedLayer(Layer):
    """A module whose tensors each stack all its experts.

    Attributes:
        mlp: The experts as two plain projections, which is faster, if the class says that they are that.
        call: The arguments with which an expert is run, which are those of the pass that built the layer.
        given: Those of its last call with any besides the rows, the choices and the gates. Names stand for these three.
        given_choices: The choices of that call.
        top_ks: The router's calls that may choose. That of number `attempt` is answered.
        shown_matrix: The router's weight, if the runtime is to see its input.
    """

    def __init__(
        self, model: nn.Module, path: str, autocast: torch.dtype | None, top_k: TopK, call: tuple[Any, Any]
    ) -> None:
        super().__init__(path, model.get_submodule(path), autocast)
        self._router, self.call = model.get_submodule(top_k.router), call
        self.top_ks, self.attempt = top_k.with_neighbours(), 0
        self.shown_matrix: Tensor | None = None
        self.given: tuple[Any, Any] | None = None
        self.given_choices = torch.zeros(0)
        self._is_given_more = len(call[0]) + len(call[1]) > len(_ROUTED)
        self.named = dict(self.module.named_parameters(path))
        self.count = next(len(it) for it in self.named.values() if it.ndim == 3)
        self.top_k, self.groups, self.top_groups = top_k.k, top_k.groups, top_k.top_groups
        self.ranks_groups_by_best = top_k.ranks_groups_by_best
        added = f"{top_k.router}.{ADDED_BIAS}".lstrip("."), None
        self.bias_name, self.bias = (top_k.adds_own_bias and own_bias(model, path, self.count)) or added
        for name, weight in self.named.items():
            if weight.shape[:1] != (self.count,):
                raise UnsupportedModel(
                    f"{name} lies among the weights of {self.count} experts, and has no part for each; "
                    "move it out of that module"
                )
        names = [name for name, _ in self.module.named_parameters()]
        self._values = {
            name: nn.Parameter(torch.zeros(()).expand(it.shape[1:]), it.requires_grad)
            for name, it in zip(names, self.named.values())
        }
        self._places = [_place_of(self.module, name) for name in names]
        self._forward = self.module.forward
        self.mlp = (
            Mlp(self.module, self._values) if not autocast and Mlp.describes(self.module, names) else None
        )

    def weights(self, expert: int) -> list[Weight]:
        pairs = zip(self.named.items(), self._values.values())
        return [Weight(name, source, expert, value) for (name, source), value in pairs]

    @contextlib.contextmanager
    def running(self, expert: int) -> Iterator[Callable[[Tensor], Tensor]]:
        if self.mlp:
            yield self.mlp
            return

        def forward(rows_RD: Tensor) -> Tensor:
            def like(traced: Tensor, tensor_R1: Tensor) -> Tensor:
                return tensor_R1.view(*[1] * (traced.ndim - 2), len(rows_RD), *[-1][: traced.ndim - 1])

            rows, chosen, gates = routed_arguments(*self.call)  # type: ignore[misc]
            tensors = {
                id(rows): like(rows, rows_RD),
                id(chosen): like(chosen, chosen.new_full((len(rows_RD), 1), expert)),
                id(gates): like(gates, gates.new_ones(len(rows_RD), 1)),
            }
            args, kwargs = pytree.tree_map(lambda it: tensors.get(id(it), it), self.call)
            output: Tensor = self._forward(*args, **kwargs)
            return output.reshape(rows_RD.shape)

        # The module's own code runs, and finds this expert's weights in every row.
        with _holding(self._places, [it.expand(self.count, *it.shape) for it in self._values.values()]):
            yield self._under_autocast(forward)

    def call_as(self, given: tuple[Any, Any]) -> tuple[Any, Any] | None:
        """`call` with the other arguments of `given`, unless they are plainly the same."""
        tensors = dict(zip(_ROUTED, routed_arguments(*self.call) or ()))
        call = pytree.tree_map(lambda it: tensors.get(it, it) if isinstance(it, str) else it, given)
        (new, new_tree), (old, old_tree) = map(pytree.tree_flatten, (call, self.call))
        is_same = (a is b or (isinstance(a, int | float | str) and a == b) for a, b in zip(new, old))
        return None if new_tree == old_tree and all(is_same) else call

    def forget_groups(self, unmasks_gates: bool) -> None:
        """See `TopK.without_groups`."""
        self.top_ks = self.top_ks[0].without_groups(unmasks_gates).with_neighbours()
        self.groups, self.top_groups, self.ranks_groups_by_best = 1, 1, False

    def choose_with(self, choose: Callable[..., Tensor]) -> None:
        """`choose` maps the router's scores `[T, E]` to experts `[T, K]`."""
        answer(self._router, lambda: self.top_ks[self.attempt], self.count, choose, self.shown_matrix)

    def choose_with_bias(self, bias_E: Tensor, prepare: Callable[[Answer], None] = lambda _: None) -> None:
        """For a router that has no place for one."""

        def choose(bias_E: Tensor, scores_TE: Tensor) -> Tensor:
            return self.within_groups(scores_TE + bias_E.to(scores_TE.device)).topk(self.top_k).indices

        answer_with_bias(self._router, self.top_ks[0], choose, bias_E, prepare)

    def hand_over(self, number: int, runtime: Runtime) -> None:
        def combine(_: Any, *args: Any, **kwargs: Any) -> Tensor:
            rows, chosen, gates = routed_arguments(args, kwargs)  # type: ignore[misc]
            if self._is_given_more or len(args) + len(kwargs) > len(_ROUTED):

                def named(it: Any) -> Any:
                    return _ROUTED[0] if it is rows else _ROUTED[1] if it is chosen else _ROUTED[2] if it is gates else it

                self.given = tuple([named(it) for it in args]), {key: named(it) for key, it in kwargs.items()}
                self.given_choices = chosen
            rows_TD = rows.reshape(-1, rows.shape[-1])
            chosen_TK, gates_TK = chosen.reshape(len(rows_TD), -1), gates.reshape(len(rows_TD), -1)
            output_TD = runtime.combine(number, rows_TD.float(), chosen_TK, gates_TK.float())
            return output_TD.to(rows.dtype).view(rows.shape)

        self.choose_with(lambda *tensors: runtime.choose(number, *tensors))
        wrap_forward(self.module, combine)
        if self.bias is not None:
            self.bias.detach().zero_()
        for (place, leaf), (name, weight) in zip(self._places, self.named.items()):
            place[leaf] = _Elsewhere(name, weight)


class Mlp:
    """One expert of a class that transformers' `use_experts_implementation` describes."""

    def __init__(self, module: Any, values: dict[str, nn.Parameter]) -> None:
        up = "gate_up_proj" if module.has_gate else "up_proj"
        self.up, self.up_bias = values[up], values.get(f"{up}_bias")
        self.down, self.down_bias = values["down_proj"], values.get("down_proj_bias")
        self.is_transposed: bool = module.is_transposed
        self._module = module

    @staticmethod
    def describes(module: Any, names: list[str]) -> bool:
        """Not if a subclass or the instance has another forward pass."""
        author = next(it for it in type(module).__mro__ if "forward" in vars(it))
        up = "gate_up_proj" if getattr(module, "has_gate", True) else "up_proj"
        return (
            author.__module__.startswith("transformers.")
            and "forward" not in vars(module)
            and hasattr(module, "is_transposed")
            and set(names) - {f"{up}_bias", "down_proj_bias"} == {up, "down_proj"}
            and not getattr(module, "has_post_expert_norm", False)
        )

    def activations(self, rows_RD: Tensor) -> Tensor:
        projected = F.linear(rows_RD, self.up.T if self.is_transposed else self.up, self.up_bias)
        activated: Tensor = (self._module._apply_gate if self._module.has_gate else self._module.act_fn)(
            projected
        )
        return activated

    def __call__(self, rows_RD: Tensor) -> Tensor:
        return F.linear(
            self.activations(rows_RD), self.down.T if self.is_transposed else self.down, self.down_bias
        )
