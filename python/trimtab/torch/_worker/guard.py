"""Fails a job whose pass changes something that the job would not carry to its next pass.

Every pass begins with the model as it was built, and only the optimizer changes weights. That is what plain PyTorch
computes, unless a pass leaves something behind that a later one reads.

- No pass may change a weight, a buffer, a submodule, or which weights are trained.
- The trial finds the attributes that passes read before they assign them. No pass may change one of those, or a global
  variable or a closure's variable of the user's, unless the trial saw that passes make it anew, as they do a cache.
- The trial of 27ee6b40 saw fewer values. In its jobs, a change to any other is tried in that step and in every later
  one, and fails the job only if it shows. So is, in any job, a change that no trial sees: within TorchScript, to a
  method that every module has, or to the value of a cached property.
- A pass is judged before its last answer, so a step that breaks these rules is never saved.
"""

from __future__ import annotations

import collections
import contextlib
import ctypes
import dataclasses
import functools
import inspect
import itertools
import json
import math
import re
import signal
import sys
import threading
from collections.abc import Callable, Iterable, Iterator
from types import MethodType
from typing import Any

import numpy
import torch
from torch import Tensor, nn

from .._code import ScriptedAttributes, closure_name
from .._experts import UnsupportedModel
from .._layers import Layer, ListedLayer
from .._model import IGNORED_TARGET, Model
from .._reporting import asking_anew
from .._trace import Attributes
from .marks import BOOKKEEPING, CLOSURE, GLOBAL, OF_EVERY_MODULE, SHARED, Marks, Marker, changed, scripted_values, touched

# The first steps of the trial. Its later ones are the job's last.
TRIAL_STEPS = 3
# Of each layer. Looking at all attributes of all experts would take the trial minutes.
_EXPERTS_OBSERVED_MAX = 16
# Of an array that no trial has seen passes write to. It is copied in every turn.
_VALUES_COPIED_MAX = 1 << 16
_SA_SIGINFO = 4

_ABSENT = object()
_CLASS = "__class__"
# Before the name of a cached property, it names the attribute that has what the property computed.
_COMPUTED = "__computed_"
# Before the same name, it names how that value was marked when it was computed, or None if it depends on the step.
_AS_COMPUTED = "__as_computed_"
_METHODS_OF_EVERY_MODULE = {name for name, it in vars(nn.Module).items() if inspect.isfunction(it)}
_here = threading.local()


def changed_weight(name: str) -> UnsupportedModel:
    return UnsupportedModel(
        f"{name} changes in the forward pass, or in train() or eval(). A job carries only the optimizer's changes from "
        "one pass to the next, so compute the value that you need in each pass, or change the weight in the optimizer"
    )


def _pattern(name: str) -> str:
    """Layers and experts that differ only in their number are judged alike."""
    return re.sub(r"\b\d+\b", "*", name)


def _member(kind: type, name: str) -> object:
    return next((vars(it)[name] for it in kind.__mro__ if name in vars(it)), None)


def _is_method(module: nn.Module, name: str) -> bool:
    """Whether its class has a method of any kind or a cached property of this name, which an attribute would hide.

    Those of every module do not count.
    """
    found = _member(type(module), name)
    can_be_hidden = hasattr(type(found), "__get__") and not inspect.isdatadescriptor(found)
    return can_be_hidden and found is not _member(nn.Module, name)


def _is_bound_as_usual(module: nn.Module, name: str, value: object) -> bool:
    """Whether the attribute is the very method that it hides, as after a wrapper has been taken off."""
    found = _member(type(module), name)
    if isinstance(found, staticmethod):
        return value is found.__func__
    function, owner = (found.__func__, type(module)) if isinstance(found, classmethod) else (found, module)
    return isinstance(value, MethodType) and value.__func__ is function and value.__self__ is owner


def _note_what_is_computed(cached: functools.cached_property[Any], mark: Callable[[object], str]) -> None:
    """Its own value can then be told from one that a pass has assigned or written to."""
    compute = cached.func

    def noting(module: nn.Module) -> Any:
        if torch.compiler.is_compiling():
            value = vars(module)[f"{_COMPUTED}{cached.attrname}"] = compute(module)
            return value
        with asking_anew() as report:
            value = vars(module)[f"{_COMPUTED}{cached.attrname}"] = compute(module)
            vars(module)[f"{_AS_COMPUTED}{cached.attrname}"] = None if report.asked_for_step else mark(value)
        return value

    setattr(cached, "func", noting)


@dataclasses.dataclass
class Beginning:
    """How a pass found the model, and what it has done since.

    Attributes:
        kind: Equal for passes that should assign the same attributes.
        added: The items that it has added to a global variable or a closure's.
        all_values: As `attributes`, with those that the job's trial did not see.
        unjudged: Those of the latter that it has changed or added.
        assigned: The attributes that it has assigned. Only the trial knows them.
    """

    step: int
    is_training: bool
    kind: object
    buffers: Marks = dataclasses.field(default_factory=dict)
    attributes: Marks = dataclasses.field(default_factory=dict)
    added: list[str] = dataclasses.field(default_factory=list)
    all_values: Marks = dataclasses.field(default_factory=dict)
    unjudged: list[str] = dataclasses.field(default_factory=list)
    assigned: set[str] = dataclasses.field(default_factory=set)


class Guard:
    """Watches the passes of a model that has been handed over. A job from before this guard has no `observed`.

    Attributes:
        has_schedule: Whether the trial saw a pass ask for the step.
        renews_variables: Whether passes may assign a global variable or a closure's.
        unjudged_since: For each kind of `unjudged` change that this worker has seen, the first one's name and step.
        mixes_masks: Whether the trial saw a sequence's loss change with the others' masks. Only chat data has any.
        constants: The dense tensors that nothing trains, and whose values as built the trial found in a cache or a view.
        watches_views: Whether a view that only some steps read stops the job. An earlier version's job goes on as it was.
        tries_large_batches: Likewise, whether the checks on real tokens do, beyond two short sequences. So it is with
            gradients that are not linear, and with items that come or go around a layer's call.
        hooks_ask_for_step: Whether the trial saw a hook on an expert's weight do so.
    """

    def __init__(self, model: Model, observed: str | None) -> None:
        self._model, self._marker, self._had_trial = model, Marker(model), bool(observed)
        self._prefixes = {it: f"{path}{'.' * bool(path)}" for path, it in model.module.named_modules()}
        self._members = self._find_members()
        self._cached: set[str] = set()
        for kind in {base for it in self._prefixes for base in type(it).__mro__ if base.__module__ in model.files}:
            for member in vars(kind).values():
                if isinstance(member, functools.cached_property):
                    _note_what_is_computed(member, self._mark_whole)
                    self._cached.add(str(member.attrname))
        self._added: set[str] = set()
        self._read_in: dict[Layer, list[tuple[nn.Module, Iterable[str]]]] = {}
        self._marker_of_all = Marker(model, sees_scripts=True)
        self._scripted = {it: path for it, path in self._prefixes.items() if isinstance(it, torch.jit.ScriptModule)}
        self._tried: tuple[tuple[int, bool], set[str]] = (0, True), set()
        self.unjudged_since: dict[str, tuple[str, int]] = {}
        self._adopt(json.loads(observed or "{}"))
        self.renews_variables = not observed or any(it.startswith(SHARED) for it in self._renewed[False])
        outside = self._marker.global_containers() + self._marker.containers(self._prefixes) if observed else []
        self._trial_saw_all = self._marker.sees_methods and not any(isinstance(it, ScriptedAttributes) for it in outside)
        values = self._all_values() if observed else {}
        judged = {id(it) for it, _ in self._attributes().values()} if values else set()
        judged.update(map(id, (*model.module.parameters(), *model.named.values())))
        self._tensors = {
            name: (it, it.detach().clone())
            for name, (it, _) in values.items()
            if isinstance(it, Tensor) and type(it) in (Tensor, nn.Parameter)
            if it.layout == torch.strided and id(it) not in judged
        }

    def _adopt(self, observed: dict[str, Any]) -> None:
        read = observed.get("read_beside_constants", observed.get("read", {}))
        self._read = [(it, read.get(_pattern(prefix), ())) for it, prefix in self._prefixes.items()]
        self._read = [it for it in self._read if it[1]]
        in_training = set(observed.get("renewed", ()))
        self._renewed = {
            True: in_training,
            False: in_training | set(observed.get("renewed_in_evaluation", ())),
        }
        self._variables = {GLOBAL + it for it in observed.get("variables", ())}
        self._variables |= {CLOSURE + it for it in self._model.closures if observed}
        # An earlier version's trial did not note which methods and other such objects passes make anew.
        self._marker.sees_methods = observed.get("sees_methods", not observed)
        self.has_schedule: bool = observed.get("has_schedule", False)
        self.mixes_masks: bool = observed.get("mixes_masks", False)
        self.constants: set[str] = set(observed.get("constants", ()))
        self.watches_views: bool = observed.get("watches_views", False)
        self.tries_large_batches: bool = observed.get("tries_large_batches", False)
        self.hooks_ask_for_step: bool = observed.get("hooks_ask_for_step", False)

    def containers(self, modules: Iterable[nn.Module]) -> list[Any]:
        """Those within the modules' attributes that each pass has for itself."""
        return self._marker.containers(modules)

    def shared_containers(self, modules: Iterable[nn.Module]) -> list[Any]:
        """Those that passes share. In a job of 27ee6b40, they also share a module that lies in an attribute's list."""
        marker = self._marker_of_all
        return marker.global_containers() + ([] if self._marker.sees_methods else marker.containers(modules))

    def admit(self, beginning: Beginning, targets_BS: Tensor) -> None:
        """Comes before all else of a pass."""
        if self.mixes_masks and (targets_BS == IGNORED_TARGET).any():
            raise UnsupportedModel(
                "the loss of one sequence depends on which targets of the others are -100, and a host sees only some "
                "sequences. Let loss() return each token's own loss; the job divides their sum by the targets that count"
            )

    @contextlib.contextmanager
    def keeping_weights(self) -> Iterator[None]:
        """An assignment to `data` moves a weight out of the host's memory."""
        before = [it.data_ptr() for it in self._model.dense.values()]
        yield
        for (name, tensor), address in zip(self._model.dense.items(), before):
            if tensor.data_ptr() != address:
                raise changed_weight(name)

    def observing(self, beginning: Beginning) -> contextlib.AbstractContextManager[None]:
        """For the pass's thread."""
        return contextlib.nullcontext()

    def setting_mode(self) -> contextlib.AbstractContextManager[None]:
        """For `train()`, which may set the experts' attributes while passes are suspended."""
        return contextlib.nullcontext()

    def begin(self, beginning: Beginning) -> None:
        beginning.buffers, beginning.attributes = self._buffers(), self._attributes()
        beginning.all_values = self._all_values()

    def writable_arrays(self, beginning: Beginning) -> list[Any]:
        """The tensors and arrays that passes share, and that one which has begun may write to."""
        if not self._had_trial:
            return self.small_arrays()
        renewed = self._renewed[beginning.is_training]
        return [
            it
            for name, (it, _) in beginning.attributes.items()
            if isinstance(it, Tensor | numpy.ndarray) and name.startswith(SHARED) and _pattern(name) in renewed
        ]

    def small_arrays(self) -> list[Any]:
        """The tensors and arrays that passes share at present, and that are quick to copy."""
        arrays: Iterable[Any] = (it for it, _ in self._marker.globals().values() if type(it) in (Tensor, numpy.ndarray))
        of_host = set(map(id, self._model.dense.values()))
        return [it for it in arrays if math.prod(it.shape) <= _VALUES_COPIED_MAX and id(it) not in of_host]

    def end(self, beginning: Beginning, asked_for_step: bool) -> None:
        self._judge_tensors(beginning)
        before, after = beginning.attributes, self._attributes()
        self._judge(beginning, changed(before, after, by_marks_alone=not self._marker.sees_methods))
        beginning.added = [it for it in after if it not in before and it.startswith(SHARED)]
        before, after = beginning.all_values, self._all_values()
        added = (it for it in after if it not in before and it.startswith(SHARED))
        judged = self._renewed[beginning.is_training] | set(map(_pattern, beginning.added))
        beginning.unjudged = [it for it in (*changed(before, after), *added) if _pattern(it) not in judged]

    def _all_values(self) -> Marks:
        # The trial has seen those that a class overrides, such as `forward`.
        hidden = ((it, vars(it).keys() & _METHODS_OF_EVERY_MODULE) for it in self._prefixes)
        of_every_module = ((it, [name for name in names if not _is_method(it, name)]) for it, names in hidden)
        named = self._values_of(of_every_module), scripted_values(self._scripted), self._caches_that_would_differ()
        unseen = self._marker_of_all.marks(itertools.chain(*named))
        if self._trial_saw_all:
            return unseen
        hiding = (
            (it, [_CLASS, *(name for name in vars(it).keys() - OF_EVERY_MODULE if _is_method(it, name))])
            for it in self._prefixes
        )
        of_modules = self._marker_of_all.marks(self._values_of([*self._read, *hiding]))
        return unseen | of_modules | self._marker_of_all.globals()

    def _mark_whole(self, value: object) -> str:
        return repr([(name, mark) for name, (_, mark) in self._marker.marks([("", value)]).items()])

    def _caches_that_would_differ(self) -> Iterator[tuple[str, object]]:
        """The values of cached properties that the next pass, which computes them again, might not get."""
        for name, (module, prefix) in itertools.product(sorted(self._cached), self._prefixes.items()):
            own = vars(module)
            if _AS_COMPUTED + name in own and own.get(name, _ABSENT) is own[_COMPUTED + name]:
                if own[_AS_COMPUTED + name] != self._mark_whole(own[name]):
                    yield prefix + name, own[name]

    def switched(self, beginning: Beginning, layer: Layer, has_one_mode: bool, of_experts: Marks | None) -> list[str]:
        """The variables, and the watched attributes of a layer's experts, that are not as the pass found them, though it may put them back.

        Without `has_one_mode`, passes in another mode have taken turns with it. If the experts get variables `of_experts`, those are compared instead.
        """
        if layer not in self._read_in:
            modules = set(layer.module.modules())
            self._read_in[layer] = [it for it in self._read if it[0] in modules]
        now = self._marker.marks(self._values_of(self._read_in[layer]))
        before = {name: beginning.attributes[name] for name in now if name in beginning.attributes}
        if self.tries_large_batches:
            owners = {self._prefixes[it] + name for it, names in self._read_in[layer] for name in names}
            before = {name: it for name, it in beginning.attributes.items() if _owner(name) in owners}
        renewed = self._renewed[beginning.is_training]
        names = changed(before, now)
        names = [it for it in names if (has_one_mode if it.endswith(".training") else _pattern(it) not in renewed)]
        shared = of_experts or {name: it for name, it in beginning.attributes.items() if name.startswith(SHARED)}
        now = self.variables()
        # An added item may be a log's, but also the top of a stack that is gone when the pass ends.
        added = now.keys() - shared.keys() if self.tries_large_batches else ()
        return names + sorted({_pattern(it) for it in (*changed(shared, now), *added)})

    def variables(self) -> Marks:
        return self._marker.marks(self._watched_variables())

    def first_of_their_step(self, beginning: Beginning) -> list[str]:
        """The kinds of `unjudged` change, of this pass or an earlier one, that have not been given for its step."""
        if (phase := (beginning.step, beginning.is_training)) != self._tried[0]:
            self._tried = phase, set()
        for name in beginning.unjudged:
            self.unjudged_since.setdefault(_pattern(name), (name, beginning.step))
        first = [it for it in self.unjudged_since if it not in self._tried[1]]
        self._tried[1].update(first)
        return first

    def written_tensors(self) -> list[tuple[Tensor, Tensor]]:
        """Those with an `unjudged` change, each with the values that it was built with."""
        return [it for name, it in self._tensors.items() if _pattern(name) in self.unjudged_since]

    def first_of_their_kind(self, added: list[str]) -> list[str]:
        """Of the items that a pass has added, those unlike any that this was given before."""
        first = [it for it in added if _pattern(it) not in self._added]
        self._added.update(map(_pattern, first))
        return first

    def _find_members(self) -> list[tuple[nn.Module, str, int, object]]:
        return [
            (
                module,
                name,
                id(it),
                getattr(it, "requires_grad", None) if table is module._parameters else None,
            )
            for module in self._prefixes
            for table in (module._parameters, module._modules)
            for name, it in table.items()
        ]

    def _buffers(self) -> Marks:
        named = (
            (prefix + name, it)
            for module, prefix in self._prefixes.items()
            for name, it in module._buffers.items()
        )
        return self._marker.marks(named)

    def _attributes(self) -> Marks:
        return self._marker.marks((*self._values_of(self._read), *self._watched_variables()))

    def _watched_variables(self) -> Iterator[tuple[str, object]]:
        return (it for it in self._marker.variables().items() if it[0] in self._variables)

    def _values_of(self, modules: Iterable[tuple[nn.Module, Iterable[str]]]) -> Iterator[tuple[str, object]]:
        for module, names in modules:
            for name in names:
                value = vars(module).get(name, _ABSENT)
                if name == _CLASS:
                    # The class itself would be looked into, once for each of its modules.
                    value = sys.intern(str(id(type(module))))
                elif value is _ABSENT and not _is_method(module, name):
                    value = getattr(type(module), name, _ABSENT)
                elif value is not _ABSENT and self._hides_nothing(module, name, value):
                    continue
                if value is not _ABSENT:
                    yield self._prefixes[module] + name, value

    def _hides_nothing(self, module: nn.Module, name: str, value: object) -> bool:
        """Whether the class would give the same. A cached container does not count, since a pass may add to it."""
        if value is vars(module).get(_COMPUTED + name, _ABSENT):
            return not self._marker.containers_in([value])
        return callable(value) and _is_bound_as_usual(module, name, value)

    def _judge_tensors(self, beginning: Beginning) -> None:
        if (members := self._find_members()) != self._members:
            differing = sorted(
                set(members) ^ set(self._members), key=lambda it: (self._prefixes[it[0]], it[1])
            )
            if differing:
                raise UnsupportedModel(
                    f"{self._prefixes[differing[0][0]]}{differing[0][1]} is replaced, frozen or unfrozen in step "
                    f"{beginning.step}. A job trains the weights that model() returns as trainable, in all its steps. To "
                    "change them, export the job and start another with init.path"
                )
        for name in changed(beginning.buffers, self._buffers()):
            raise UnsupportedModel(
                f"{name} is a buffer that changes in step {beginning.step}, and a job would not carry that to its next "
                "pass. Keep no running statistics, and compute a mask or a schedule anew in each pass"
            )

    def _judge(self, beginning: Beginning, changes: list[str]) -> None:
        """Fails unless passes make all of them anew."""
        for name in changes:
            if _pattern(name) not in self._renewed[beginning.is_training]:
                raise UnsupportedModel(
                    f"{'' if name.startswith(SHARED) else 'the attribute '}{name} changes in step {beginning.step}, and "
                    "other passes or the experts may read it. Every pass of a job begins with the model as it was built, "
                    "and the experts run apart from it. Assign a module's attribute in every pass before it is read, from "
                    "trimtab.torch.current_step(), and apply an expert's schedule to its rows or gates. To report a value, "
                    "pass it to trimtab.torch.log_metric"
                )


class TrialGuard(Guard):
    """Sees what passes read and assign, and judges them all in `finish`."""

    # Whether `constants` has a parameter that a cache depends on.
    caches_parameters = False

    def __init__(self, model: Model) -> None:
        super().__init__(model, "{}")
        listed = (it.module for it in model.layers if isinstance(it, ListedLayer))
        left_out = {
            it for layer in listed for one in list(layer)[_EXPERTS_OBSERVED_MAX:] for it in one.modules()
        }
        self._observed = dict.fromkeys(it for it in self._prefixes if it not in left_out)
        # See `Probe::bears` in crates/model/src/torch/probe.rs.
        self.bears = {"other_choices", "int8", "bf16"}
        self._reads: set[tuple[str, str]] = set()
        self._reads_of_experts: set[tuple[str, str]] = set()
        self._renewed_by_experts: set[str] = set()
        self._ended: list[tuple[Beginning, list[str], set[str]]] = []
        self._names_of_classes: dict[type, set[str]] = {}
        self._globals_as_built, self._phase = Attributes((), self._marker.global_containers()), (1, True)

    def admit(self, beginning: Beginning, targets_BS: Tensor) -> None:
        """Any step and any evaluation of a job may be the first of a new worker."""
        if (phase := (beginning.step, beginning.is_training)) != self._phase:
            self._globals_as_built.restore()
            self._phase = phase

    def left_behind(self) -> list[str]:
        """What passes have changed so far, and others may have read."""
        read = {prefix + name for prefix, name in self._reads}
        names = {it for _, changes, _ in self._ended for it in changes}
        attributes = (f"the attribute {it}" for it in names if _owner(_pattern(it)) in read)
        return sorted([*attributes, *(it for it in names if it.startswith(SHARED))])

    def _attributes(self) -> Marks:
        return self._marks_of(self._observed)

    def _all_values(self) -> Marks:
        return {}

    def _marks_of(self, modules: Iterable[nn.Module]) -> Marks:
        named = [(it, sorted({*vars(it), *self._names_of(type(it)), _CLASS} - BOOKKEEPING)) for it in modules]
        return self._marker.marks(self._values_of(named)) | self._marker.globals()

    def _names_of(self, kind: type) -> set[str]:
        """The class's attributes that hold values, as opposed to methods and properties."""
        if kind not in self._names_of_classes:
            members = ((name, it) for base in kind.__mro__ for name, it in vars(base).items())
            self._names_of_classes[kind] = {
                name for name, it in members if not name.startswith("__") and not hasattr(it, "__get__")
            }
        return self._names_of_classes[kind]

    @contextlib.contextmanager
    def installed(self) -> Iterator[None]:
        """Within it, a thread that is `observing` has its use of the modules' attributes noted."""
        assign = nn.Module.__setattr__

        def noting_reads(module: nn.Module, name: str) -> Any:
            if name not in BOOKKEEPING and name[:2] != "__" and (notes := getattr(_here, "notes", None)):
                reads, assigned = notes
                if (prefix := self._prefixes.get(module)) is not None and prefix + name not in assigned:
                    if self._holds_value(module, name):
                        reads.add((_pattern(prefix), name))
                    if prefix + _CLASS not in assigned:
                        reads.add((_pattern(prefix), _CLASS))
            return object.__getattribute__(module, name)

        def noting_writes(module: nn.Module, name: str, value: Any) -> None:
            if (notes := getattr(_here, "notes", None)) and module in self._prefixes:
                notes[1].add(self._prefixes[module] + name)
            assign(module, name, value)

        setattr(nn.Module, "__getattribute__", noting_reads)
        setattr(nn.Module, "__setattr__", noting_writes)
        try:
            yield
        finally:
            delattr(nn.Module, "__getattribute__")
            setattr(nn.Module, "__setattr__", assign)

    def _holds_value(self, module: nn.Module, name: str) -> bool:
        """An attribute that is missing counts too, since a later pass may find it. So does a method, which one may hide."""
        own = vars(module)
        if name in own or name in self._names_of(type(module)) or _is_method(module, name):
            return True
        # A traced module, and a subclass of `ScriptModule`, keeps its members in another.
        tables = vars(own.get("_actual_script_module", module))
        is_member = any(name in tables[it] for it in ("_parameters", "_buffers", "_modules"))
        return not is_member and not hasattr(type(module), name)

    @contextlib.contextmanager
    def _noting(self, reads: set[tuple[str, str]], assigned: set[str]) -> Iterator[None]:
        _here.notes = reads, assigned
        try:
            yield
        finally:
            _here.notes = None

    def observing(self, beginning: Beginning) -> contextlib.AbstractContextManager[None]:
        return self._noting(self._reads, beginning.assigned)

    @contextlib.contextmanager
    def watching_optimizer(self) -> Iterator[None]:
        """An update runs in any worker, and passes never see what it does to the model."""
        before = self._attributes() | self._buffers()
        yield
        for name in changed(before, self._attributes() | self._buffers()):
            if not name.startswith(SHARED):
                raise UnsupportedModel(
                    f"the optimizer changes the model's {name}, and a job carries only weights from an update to the next "
                    "pass. Compute that value in the forward pass, from trimtab.torch.current_step()"
                )

    def observing_experts(self, module: nn.Module) -> contextlib.AbstractContextManager[None]:
        """For an expert's forward and backward pass."""
        return self._apart_from_passes([module], self._reads_of_experts)

    def setting_mode(self) -> contextlib.AbstractContextManager[None]:
        return self._apart_from_passes([it.module for it in self._model.layers], set())

    @contextlib.contextmanager
    def _apart_from_passes(self, experts: list[nn.Module], reads: set[tuple[str, str]]) -> Iterator[None]:
        modules = [it for expert in experts for it in expert.modules() if it in self._observed]
        before = self._marks_of(modules)
        with self._noting(reads, set()):
            yield
        self._renewed_by_experts |= {_pattern(it) for it in touched(before, self._marks_of(modules))}

    def end(self, beginning: Beginning, asked_for_step: bool) -> None:
        self.has_schedule |= asked_for_step
        self._judge_tensors(beginning)
        before, after = beginning.attributes, self._attributes()
        renewed = touched(before, after) | {it for it in before | after if _owner(it) in beginning.assigned}
        self.renews_variables |= any(it.startswith(SHARED) for it in renewed)
        self._ended.append((beginning, changed(before, after), set(map(_pattern, renewed))))
        beginning.attributes = beginning.buffers = {}

    def finish(self) -> dict[str, Any]:
        """Returns what a job's `Guard` must know."""
        by_kind: dict[tuple[bool, object], set[str]] = {}
        renewed = {True: set[str](), False: set[str]()}
        for beginning, _, names in self._ended:
            key = beginning.is_training, beginning.kind
            by_kind[key] = by_kind.get(key, names) & names
            # A global variable stays as an earlier pass has left it, so not every pass changes it.
            renewed[True] |= {it for it in names if it.startswith(SHARED)}
        for (is_training, _), names in by_kind.items():
            renewed[is_training] |= names
        of_experts = {prefix + name for prefix, name in self._reads_of_experts} | self._globals_of_experts()
        read = collections.defaultdict(list)
        for prefix, name in sorted(self._reads | self._reads_of_experts):
            read[prefix].append(name)
        watched = {prefix + name for prefix, names in read.items() for name in names}

        def counts(name: str) -> bool:
            return name.startswith(SHARED) or _owner(name) in watched

        def listed(names: set[str]) -> list[str]:
            return sorted(
                filter(
                    counts, {it for it in names if _owner(it) not in of_experts} | self._renewed_by_experts
                )
            )

        observed = {
            "read": read,
            "variables": [
                it.removeprefix(GLOBAL) for it in self._marker.variables() if it.startswith(GLOBAL)
            ],
            "renewed": listed(renewed[True]),
            "renewed_in_evaluation": listed(renewed[False]),
            "has_schedule": self.has_schedule,
            "mixes_masks": self.mixes_masks,
            "sees_methods": True,
            "constants": sorted(self.constants),
            "watches_views": self.has_schedule,
            "tries_large_batches": True,
            "hooks_ask_for_step": self.hooks_ask_for_step,
            "bears": sorted(self.bears),
            # Only an offer. See `JobSpec::accept_running_as_written` in crates/job/src/own_model.rs.
            "may_run_as_written": True,
        }
        if self.caches_parameters:
            # A worker of 70367e43 would not check `constants`, and its trial refused such a model. This makes it fail.
            observed |= {"read": None, "read_beside_constants": read}
        self._adopt(observed)
        for beginning, changes, _ in self._ended:
            self._judge(beginning, [it for it in changes if counts(_pattern(it))])
        return observed

    def _globals_of_experts(self) -> set[str]:
        """The global variables and those of closures that the methods of the experts' classes name."""
        holders = (it.module for it in self._model.layers)
        classes = {base for holder in holders for it in holder.modules() for base in type(it).__mro__}
        methods = [
            it
            for kind in classes
            for name, it in vars(kind).items()
            if inspect.isfunction(it) and name != "__init__"
        ]
        return {CLOSURE + closure_name(it, name) for it in methods for name in it.__code__.co_freevars} | {
            self._marker.global_name(it.__module__, name) for it in methods for name in it.__code__.co_names
        }


def _owner(name: str) -> str:
    """The attribute or the variable in which a value lies."""
    return name.partition("[")[0]


class _SignalAction(ctypes.Structure):
    """Linux's `struct sigaction`."""

    _fields_ = [
        ("handler", ctypes.c_void_p),
        ("mask", ctypes.c_byte * 128),
        ("flags", ctypes.c_int),
        ("restorer", ctypes.c_void_p),
    ]


_handlers: list[object] = []


def name_writes(
    weights: Callable[[], Iterable[tuple[str, Tensor]]], report: Callable[[Exception], None]
) -> None:
    """The host's weights are read-only, so a write to one is a segmentation fault. `report` is then told its name."""
    libc, before = ctypes.CDLL(None), _SignalAction()

    def on_fault(number: int, information: Any, _: object) -> None:
        # Any other fault, and a second one in here, ends the process as it would have.
        libc.sigaction(number, ctypes.byref(before), None)
        address = information[2] or 0
        for name, tensor in weights():
            if 0 <= address - tensor.data_ptr() < tensor.nbytes:
                report(changed_weight(name))
        signal.pthread_kill(threading.get_ident(), number)

    handler = ctypes.CFUNCTYPE(None, ctypes.c_int, ctypes.POINTER(ctypes.c_void_p), ctypes.c_void_p)(on_fault)
    _handlers.append(handler)
    action = _SignalAction(handler=ctypes.cast(handler, ctypes.c_void_p), flags=_SA_SIGINFO)
    libc.sigaction(signal.SIGSEGV, ctypes.byref(action), ctypes.byref(before))
