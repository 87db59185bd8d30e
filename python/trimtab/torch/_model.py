"""A user's `model.py`, built and taken apart into its dense weights and its MoE layers.

- Until `hand_over`, `module` is the model that `model()` returned, and computes as it would in plain PyTorch.
- Initial weights depend on the code, its arguments and the job's seed alone.
- A large model's experts have no memory until `initial` is asked for one.

Shapes: B sequences, S positions, E experts.
"""

from __future__ import annotations

from collections.abc import Callable, Iterator, Mapping
from contextlib import ExitStack, contextmanager, redirect_stdout
from pathlib import Path
from typing import Any

import torch
import torch.nn.functional as F
from torch import Tensor, nn

from ._code import closures_of, files_of, import_code as import_code, importing
from ._deferred import DeferringExperts, Recipe, settle
from ._experts import Experts, Runtime, UnsupportedModel
from ._layers import Layer, ListedLayer, StackedLayer, Weight, stacks_experts
from ._reporting import Report, reporting_to
from ._seeds import all_seeded, seeded
from ._trace import Attributes, Trace
from ._rope import keep_frequencies
from ._unsaved import fingerprints

IGNORED_TARGET = -100


class Model:
    """A job's model. Building it runs the user's code, and one forward pass of `seq_len` tokens.

    Attributes:
        code: The imported `model.py`.
        files: That, and the modules that it has imported from beside it.
        closures: What the functions of those files keep from one call to the next, by name.
        module: The model, on the CPU and in training mode.
        layers: Its MoE layers, in the order of their calls.
        named: All its parameters, those of the experts included.
        dense: What a job saves outside the experts and the selection biases: parameters, and then the buffers that
            `state_dict` has in float32.
        unsaved: Fingerprints of the tensors that it holds besides, which `model()` must build the same each time.
        head: Its `lm_head`, if the model returns that module's output as it is.
        router_matrices: For each layer, the weight that makes its router's logits, if there is one.
        recipes: How to get the initial values of the experts that have no memory.
    """

    def __init__(
        self,
        folder: str | Path,
        vocab: int,
        args: Mapping[str, Any],
        seed: int,
        seq_len: int = 16,
        *,
        saves_buffers: bool = True,
        before_passes: Callable[[Model], None] | None = None,
    ) -> None:
        self.vocab, self.args, self.seed, self.seq_len = vocab, dict(args), seed, seq_len
        with all_seeded(seed), importing(Path(folder)) as self.code:
            self._make()
            if before_passes:
                self._find_code(Path(folder))
                before_passes(self)
            self._take_apart(saves_buffers)
            self._find_code(Path(folder))

    def _find_code(self, folder: Path) -> None:
        self.files = files_of(folder)
        self.closures = closures_of(self.files.values())

    def _make(self) -> None:
        with seeded(self.seed, "dense"), DeferringExperts():
            self.module: nn.Module = self.code.model(self.vocab, **self.args)
        if not isinstance(self.module, nn.Module):
            raise UnsupportedModel(f"model() must return a torch.nn.Module, not {type(self.module).__name__}")
        self.recipes = settle(self.module.train())
        keep_frequencies(self.module)
        self.named = dict(self.module.named_parameters())
        _check_weights(self.named)

    def _take_apart(self, saves_buffers: bool) -> None:
        vocab, seed, seq_len = self.vocab, self.seed, self.seq_len
        holders = [it for it in self.module.modules() if isinstance(it, Experts) or stacks_experts(it)]
        self._replay_all_but({weight for it in holders for weight in it.parameters()})
        # What the pass prints would pass for that of step 1.
        with (
            seeded(seed, "trace"),
            reporting_to(Report(1, is_open=True)),
            redirect_stdout(None),
            self._finding_head(),
        ):
            inputs_BS, targets_BS = torch.randint(vocab, (2, 1, seq_len))
            trace = Trace(self.module, seq_len, lambda: self.loss(inputs_BS, targets_BS))
        self.layers, self.hidden, first = trace.layers, trace.hidden, trace.layers[0]
        self.router_matrices = [trace.router_matrices.get(it.path) for it in self.layers]
        self.experts, self.top_k = first.count, first.top_k
        self.groups, self.top_groups = first.groups, first.top_groups
        self._check_experts()
        self._find_layouts(inputs_BS, targets_BS)

        of_experts = {weight for layer in self.layers for weight in layer.named.values()}
        self._replay_all_but(of_experts)
        self.state = {
            name: it for name, it in self.module.state_dict(keep_vars=True).items() if isinstance(it, Tensor)
        }
        saved, biases = set(self.state.values()), {layer.bias for layer in self.layers}
        inside = tuple(f"{layer.path}." for layer in self.layers)
        self.dense: dict[str, Tensor] = {
            name: it for name, it in self.named.items() if it not in of_experts and it not in biases
        }
        for layer, rows_TD in zip(self.layers, trace.rows_TD):
            _try_an_expert(layer, rows_TD)
        for name, it in self.module.named_buffers() if saves_buffers else ():
            is_plain = it.dtype == torch.float32 and not it.is_sparse and it.isfinite().all()
            if it in saved and it not in biases and not name.startswith(inside) and is_plain:
                self.dense[name] = it
        self.unsaved = fingerprints(self.module, {*self.dense.values(), *biases})
        self.initial_biases_E = [
            torch.zeros(self.experts) if it.bias is None else it.bias.detach().float().flatten().clone()
            for it in self.layers
        ]
        self._initial: dict[Tensor, Tensor | Recipe] = {it: it.detach() for it in of_experts} | self.recipes

    def route_as_before_the_guard(self, unmasks_gates: bool) -> None:
        """Earlier versions did not see groups that are ranked by their best expert, so their jobs have none.

        A bias or rerouting may then choose an expert that the router has masked. Its gate is zero, unless `unmasks_gates`.
        """
        for layer in self.layers:
            if isinstance(layer, StackedLayer) and layer.ranks_groups_by_best:
                layer.forget_groups(unmasks_gates)
                self.groups = self.top_groups = 1

    def hand_over(self, runtime: Runtime, shows_router_inputs: bool = False) -> None:
        """From now on `runtime` chooses and runs the experts, and adds the selection bias."""
        for number, (layer, matrix) in enumerate(zip(self.layers, self.router_matrices)):
            if shows_router_inputs:
                if not (matrix and isinstance(layer, StackedLayer)):
                    raise UnsupportedModel(
                        f"the router of {layer.path} is no linear layer on this host, and it was one where the job was "
                        "submitted; give both the same package versions"
                    )
                layer.shown_matrix = matrix.weight
            layer.hand_over(number, runtime)

    def viewed_weights(self) -> dict[str, Tensor]:
        """The memory of the trained weights that something else holds too. It is for a model that has not been handed over."""
        viewed = {}
        for name, weight in self.named.items():
            if weight.requires_grad and weight.numel() and 0 not in weight.stride() and type(weight.data) is Tensor:
                storage = weight.untyped_storage()
                holders = torch._C._storage_Use_Count(storage._cdata) - (weight in self._initial)
                # The weight and `storage` are two.
                if holders > 2:
                    viewed[name] = weight.data
        return viewed

    def initial(self, weight: Weight) -> Tensor:
        """The values that `model()` gave one tensor of an expert."""
        values: Tensor | Recipe = weight.part_of(self._initial[weight.source])
        return values.replay() if isinstance(values, Recipe) else values

    def loss(self, inputs_BS: Tensor, targets_BS: Tensor) -> Tensor:
        """Each token's loss, `[B, S]`."""
        if hasattr(self.code, "loss"):
            losses = self.code.loss(self.module, inputs_BS, targets_BS)
            if not isinstance(losses, Tensor) or losses.shape not in (
                targets_BS.shape,
                (targets_BS.numel(),),
            ):
                found = f"shape {list(losses.shape)}" if isinstance(losses, Tensor) else type(losses).__name__
                raise UnsupportedModel(
                    f"loss() returned {found}; it must return each token's loss, in the shape of the targets, "
                    f"{list(targets_BS.shape)}. The job takes their mean"
                )
            return losses.reshape(targets_BS.shape)
        logits = self.logits(inputs_BS)
        return F.cross_entropy(
            logits.flatten(0, 1).float(), targets_BS.flatten(), ignore_index=IGNORED_TARGET, reduction="none"
        ).view(targets_BS.shape)

    def logits(self, inputs_BS: Tensor) -> Tensor:
        is_stock = hasattr(getattr(self.module, "config", None), "use_cache")
        output = self.module(inputs_BS, use_cache=False) if is_stock else self.module(inputs_BS)
        logits = getattr(output, "logits", output)
        if not isinstance(logits, Tensor) or logits.shape[:-1] != inputs_BS.shape:
            raise UnsupportedModel(
                "the model must return logits, [sequences, positions, vocab]; or define loss()"
            )
        if getattr(output, "aux_loss", None) is not None and getattr(
            self.module, "router_aux_loss_coef", True
        ):
            raise UnsupportedModel(
                "the model returns a balance loss over the whole batch, which no host sees. Set output_router_logits "
                'to False; for such a loss, give the job `balance.controller = "aux"`, with router_aux_loss_coef as '
                "its `balance.aux.weight`, or pass each token chunk's to trimtab.torch.add_loss in a loss() of your own"
            )
        return logits

    @contextmanager
    def _finding_head(self) -> Iterator[None]:
        self.head: nn.Module | None = None
        head, seen = getattr(self.module, "lm_head", None), list[tuple[Tensor, int]]()

        def note(_: nn.Module, args: Any, output: Tensor) -> None:
            seen.append((output, output._version))

        def compare(_: nn.Module, args: Any, output: Any) -> None:
            logits = getattr(output, "logits", None)
            if len(seen) == 1 and seen[0][0] is logits and seen[0][1] == logits._version:
                self.head = head if logits.dtype == torch.float32 else None

        with ExitStack() as hooks:
            if type(head) is nn.Linear:
                hooks.enter_context(head.register_forward_hook(note))
                hooks.enter_context(self.module.register_forward_hook(compare))
            yield

    def _find_layouts(self, inputs_BS: Tensor, targets_BS: Tensor) -> None:
        """Two equal sequences give equal rows, whose places show the order of a layer's tokens."""
        pair = inputs_BS.repeat(2, 1), targets_BS.repeat(2, 1)
        with (
            _evaluating(self.module),
            seeded(self.seed, "trace"),
            reporting_to(Report(1)),
            redirect_stdout(None),
        ):
            trace = Trace(self.module, 2 * self.seq_len, lambda: self.loss(*pair))
        if [(it.path, it.top_k) for it in trace.layers] != [(it.path, it.top_k) for it in self.layers]:
            raise UnsupportedModel(
                "an evaluation uses other MoE layers than training does, or another top-k in them; keep those the same"
            )
        for layer, rows_TD in zip(self.layers, trace.rows_TD):
            by_sequence, by_position = (
                (rows_TD[: self.seq_len], rows_TD[self.seq_len :]),
                (rows_TD[0::2], rows_TD[1::2]),
            )
            layer.is_time_major = bool(torch.dist(*by_position) < 0.1 * torch.dist(*by_sequence))

    def _replay_all_but(self, kept: set[nn.Parameter]) -> None:
        for weight in self.recipes.keys() - kept:
            weight.data = self.recipes.pop(weight).replay()

    def _check_experts(self) -> None:
        first, names = self.layers[0], dict[Tensor, list[str]]()
        for name, parameter in self.module.named_parameters(remove_duplicate=False):
            names.setdefault(parameter, []).append(name)

        def shapes(layer: Any, expert: int) -> list[tuple[str, torch.Size]]:
            return [
                (it.name.removeprefix(f"{layer.path}.{expert}"), it.value.shape)
                for it in layer.weights(expert)
            ]

        def sizes(layer: Any) -> tuple[int, ...]:
            parameters = sum(it.value.numel() for it in layer.weights(0))
            groups = layer.groups, layer.top_groups, layer.ranks_groups_by_best
            return layer.count, layer.top_k, *groups, parameters

        for layer in self.layers:
            if sizes(layer) != sizes(first):
                raise UnsupportedModel(
                    f"{layer.path} differs from {first.path}; all layers need the same count, top_k and groups, "
                    "and experts with the same number of parameters"
                )
            for expert in range(layer.count):
                if shapes(layer, expert) != shapes(layer, 0):
                    raise UnsupportedModel(
                        f"experts 0 and {expert} of {layer.path} differ in the names or shapes of their parameters; "
                        "`make` must give all experts of a layer the same"
                    )
                for weight in layer.weights(expert):
                    inside = f"{layer.path}.{expert}." if weight.row is None else f"{layer.path}."
                    if other := next((it for it in names[weight.source] if not it.startswith(inside)), None):
                        raise UnsupportedModel(
                            f"{weight.name} is shared with {other}, and an expert cannot share its weights; "
                            "build each expert anew, or copy the values"
                        )


@contextmanager
def _evaluating(module: nn.Module) -> Iterator[None]:
    attributes, was_training = Attributes(module.modules()), module.training
    try:
        module.eval()
        yield
        # A `train` of the user's may also set something that is no attribute.
        module.train(was_training)
    finally:
        attributes.restore()


def _try_an_expert(layer: Layer, rows_TD: Tensor) -> None:
    """Takes the first expert for all, since running each would take long."""
    if not isinstance(layer, ListedLayer):
        return
    with _evaluating(layer.module[0]), layer.running(0) as expert, seeded(), torch.enable_grad():
        with reporting_to(Report(None)), redirect_stdout(None):
            try:
                try:
                    expert(torch.randn(2, rows_TD.shape[1]))
                except Exception:
                    # It need only accept rows like those that its layer gives it.
                    expert(rows_TD[:2].clone())
            except (AttributeError, LookupError, RuntimeError, TypeError) as error:
                raise UnsupportedModel(
                    f"an expert of {layer.path} fails on two rows by themselves ({type(error).__name__}: {error}). It "
                    "runs apart from the dense layers, so it must map any rows to rows, and use nothing else"
                ) from None


def _check_weights(named: dict[str, nn.Parameter]) -> None:
    starts: dict[int, str] = {}
    for name, weight in named.items():
        if nn.parameter.is_lazy(weight):
            raise UnsupportedModel(f"{name} is lazy, and has no shape yet; give its module all its sizes")
        if weight.dtype != torch.float32:
            raise UnsupportedModel(f"{name} is {weight.dtype}; keep weights in float32, and use autocast")
        if weight.device.type != "cpu":
            raise UnsupportedModel(f"{name} is on {weight.device}; name no device in model()")
        if weight.numel() and starts.setdefault(weight.data_ptr(), name) != name:
            raise UnsupportedModel(
                f"{name} and {starts[weight.data_ptr()]} are two parameters that share their memory; to tie them, "
                "assign the one parameter to both modules, and otherwise use `clone`"
            )
