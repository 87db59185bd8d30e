"""What the guard stops in steps that the trial does not try, in new jobs and in those of 27ee6b40. No pool runs here."""

import json

import pytest
import torch
from test_own_models_at_length import HEADER
from test_trial import JOB

from trimtab.torch import UnsupportedModel
from trimtab.torch._worker.probe import describe
from trimtab.torch._worker.worker import Worker, build

PARTS = """
import functools

class Scale(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale = 1.0

    def forward(self, logits):
        return self.scale * logits

class Sharp(Scale):
    def forward(self, logits):
        return 3 * logits

class Members(nn.Module):
    static = staticmethod(torch.positive)

    @classmethod
    def of_class(cls, logits):
        return logits

    @functools.cache
    def remembered(self):
        return 1.0

    @functools.cached_property
    def cached(self):
        return torch.ones(())

    @functools.cached_property
    def cached_early(self):
        return 1.0

    def forward(self, logits):
        early = self.cached_early if current_step() == 1 else 1.0
        return self.static(self.of_class(logits)) * self.remembered() * self.cached * early

def plain(logits):
    return logits

def sharp(logits):
    return 3 * logits

def nested(module, depth):
    return nested(nn.Sequential(module), depth - 1) if depth else module

class MyNet(Net):
    def __init__(self, *args):
        super().__init__(*args)
        self.last, self.members = Scale(), Members()
        self.hidden, self.finish = [Scale()], functools.partial(torch.mul, other=1.0)

    def forward(self, tokens):
        global it
        {change}
        return self.finish(self.hidden[0](it(self.last(self.members(super().forward(tokens))))))
"""
MEMBERS = "static", "of_class", "remembered", "cached", "cached_early"
IN_STEP_4 = "if current_step() == 4: "

# What the global `it` is, what step 4 does, and the name that the failure gives.
WITHIN_MODULES = {
    "attribute": ("Scale()", "it.scale = 3.0", r"it\['scale'\]"),
    "stock_module": ("nn.LeakyReLU(1.0)", "it.negative_slope = 0.0", r"it\['negative_slope'\]"),
    "mode": ("nn.Dropout(0.5).eval()", "it.train()", r"it\['training'\]"),
    "deep_submodule": ("nested(Scale(), 7)", "[*it.modules()][-1].scale = 3.0", r"\['0'\]\['scale'\]"),
    "replaced_submodule": ("nn.Sequential(nn.Tanh())", "it[0] = nn.ReLU()", r"it\['0'\]\['__class__'\]"),
    "added_submodule": ("nn.Sequential(nn.Tanh())", "it.append(nn.ReLU())", r"it\['1'\]"),
    "replaced_parameter": ("nn.PReLU()", "it.weight = nn.Parameter(torch.ones(1))", r"it\['weight'\]"),
    "module_in_a_list": ("plain", "self.hidden[0].scale = 3.0", r"hidden\[0\]\['scale'\]"),
}
IN_PLACE = {
    "parameter": ("nn.Linear(256, 256)", "it.weight.data.mul_(3)", r"it\['weight'\]"),
    "buffer": ("Scale(); it.register_buffer('shift', torch.ones(1))", "it.shift += 1", r"it\['shift'\]"),
}
OF_FUNCTIONS = {
    "global_function": ("lambda logits: plain(logits)", "globals()['plain'] = sharp", "variable plain"),
    "method": ("Scale()", "Scale.forward = lambda _, logits: 3 * logits", r"Scale\['forward'\]"),
    "partial_in_an_attribute": ("plain", "self.finish = functools.partial(torch.mul, other=3.0)", "finish"),
}
OF_THE_MODEL = {
    "hidden_method": ("plain", "self.last.forward = sharp", "last.forward"),
    "class_of_a_module": ("plain", "self.last.__class__ = Sharp", "last.__class__"),
    "static_method": ("plain", "self.members.static = sharp", "members.static"),
    "class_method": ("plain", "self.members.of_class = sharp", "members.of_class"),
    "cached_method": ("plain", "self.members.remembered = lambda: 3.0", "members.remembered"),
    "cached_property": ("plain", "self.members.cached = 3.0", "members.cached"),
}
# What `it` is, and what every pass does.
SOUND = {
    "teacher": ("nn.Sequential(nn.Linear(256, 256), nn.LayerNorm(256))", "it.eval()"),
    "mode_that_follows_the_model": ("nn.Dropout(0.1)", "it.train(self.training)"),
    "schedule": ("Scale()", "it.scale = 1 + current_step() / 9; it.last = tokens"),
    "schedule_in_a_list": ("plain", "self.hidden[0].scale = 1 + current_step() / 9"),
    "method_that_every_pass_hides": ("plain", "self.last.forward = sharp if current_step() > 3 else plain"),
    "method_from_some_step_on": ("plain", "if current_step() > 3: self.last.forward = sharp"),
    "class_from_some_step_on": ("plain", "if current_step() > 3: self.last.__class__ = Sharp"),
    "methods_that_are_put_back": (
        "plain",
        IN_STEP_4 + "m = self.members; m.forward, m.static, m.of_class = m.forward, m.static, m.of_class",
    ),
    "count": ("Scale(); it.calls = 0", "it.calls += 1"),
    "module_that_holds_itself": ("Scale(); it.parent = it", "pass"),
    "module_that_holds_the_model": ("Scale()", "it.net, it.weight = self, self.head.weight"),
}
# 27ee6b40 trained these correctly, and its trial noted nothing of them.
SOUND_IF_TRIED = {
    "tensor_that_every_pass_fills": (
        "Scale(); it.scale = nn.Parameter(torch.ones(1), False)",
        "if current_step() > 3: it.scale.data.fill_(current_step())",
    ),
    "late_count": ("Scale(); it.calls = 0", IN_STEP_4 + "it.calls += 1"),
    "function_that_every_pass_assigns": ("plain", "it = Scale(); Scale.forward = lambda _, logits: logits"),
    "attribute_that_is_put_back": (
        "plain",
        "if current_step() > 3: self.finish = functools.partial(torch.mul, other=1 + (current_step() < 6))",
    ),
}


@pytest.fixture
def train(tmp_path, monkeypatch):
    def train(value, change, is_old=False):
        """One pass of each step, as a host asks for it."""
        code = HEADER + PARTS.format(change=change) + f"\nit = {value}\n"
        (tmp_path / "model.py").write_text(code)
        monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
        observed = json.loads(describe(Worker(build(JOB), JOB))["ok"]["probe"]["observed"])
        if is_old:
            del observed["sees_methods"]
            observed["variables"] = [it for it in observed["variables"] if it not in ("plain", "sharp")]
            observed["renewed"] = [it for it in observed["renewed"] if "[" not in it and "last." not in it]
            for names in observed["read"].values():
                names[:] = [it for it in names if it not in ("forward", "__class__", *MEMBERS)]
        job = JOB | {"is_trial": False, "observed": json.dumps(observed)}
        worker, tokens_BS = Worker(build(job), job), torch.arange(16)[None]
        for step in range(1, 8):
            this = worker.start_pass(1, step, tokens_BS, tokens_BS, True)
            worker.run_without_host(this)
            worker.try_what_is_left(this)

    return train


@pytest.mark.parametrize("name", WITHIN_MODULES | IN_PLACE)
def test_a_change_within_a_module_outside_the_model_is_stopped(name, train):
    value, change, cause = (WITHIN_MODULES | IN_PLACE)[name]
    with pytest.raises(UnsupportedModel, match=f"{cause}.* in step 4"):
        train(value, IN_STEP_4 + change)


@pytest.mark.parametrize("name", OF_THE_MODEL)
def test_a_module_that_gets_another_method_or_class_in_one_step_is_stopped(name, train):
    value, change, cause = OF_THE_MODEL[name]
    with pytest.raises(UnsupportedModel, match=f"attribute {cause} changes in step 4"):
        train(value, IN_STEP_4 + change)


@pytest.mark.parametrize("name", WITHIN_MODULES | OF_FUNCTIONS | OF_THE_MODEL)
def test_a_job_of_27ee6b40_is_stopped_if_a_later_step_reads_what_its_trial_did_not_see(name, train):
    value, change, cause = (WITHIN_MODULES | OF_FUNCTIONS | OF_THE_MODEL)[name]
    with pytest.raises(UnsupportedModel, match=f"{cause}.* changes in step 4, and step 5 depends"):
        train(value, IN_STEP_4 + change, is_old=True)


@pytest.mark.parametrize("is_old", [False, True])
@pytest.mark.parametrize("name", SOUND)
def test_a_module_outside_the_model_may_be_used_soundly(name, is_old, train):
    train(*SOUND[name], is_old)


@pytest.mark.parametrize("name", SOUND_IF_TRIED)
def test_a_job_of_27ee6b40_goes_on_after_a_change_that_no_later_step_reads(name, train):
    train(*SOUND_IF_TRIED[name], is_old=True)


def test_a_job_of_27ee6b40_is_stopped_if_only_its_experts_read_such_a_change(train):
    value = "plain; SCALE = Scale(); Expert.forward = lambda self, rows: SCALE(self.down(self.up(rows)))"
    with pytest.raises(UnsupportedModel, match=r"SCALE\['scale'\].* in step 4"):
        train(value, IN_STEP_4 + "SCALE.scale = 3.0")
    with pytest.raises(UnsupportedModel, match=r"SCALE\['scale'\].* in step 4"):
        train(value, IN_STEP_4 + "SCALE.scale = 3.0", is_old=True)


@pytest.mark.parametrize("name", IN_PLACE)
def test_a_job_of_27ee6b40_is_stopped_if_a_later_step_reads_a_tensor_that_was_written_in_place(name, train):
    value, change, cause = IN_PLACE[name]
    value += "; it.forward = lambda logits: logits * it.shift" * (name == "buffer")
    with pytest.raises(UnsupportedModel, match=f"{cause}.* changes in step 4, and step 5 depends"):
        train(value, IN_STEP_4 + change, is_old=True)


def test_a_job_of_27ee6b40_is_stopped_if_one_of_its_experts_gets_another_method(train):
    change = "[one for one in self.modules() if isinstance(one, Expert)][1].forward = sharp"
    with pytest.raises(UnsupportedModel, match=r"forward changes in step 4, and the expert .*\.1 depends"):
        train("plain", IN_STEP_4 + change, is_old=True)


@pytest.mark.parametrize("is_old", [False, True])
def test_an_added_item_that_only_the_experts_read_is_stopped(is_old, train):
    value = "plain; KNOBS = {}; Expert.forward = lambda self, rows: KNOBS.get('scale', 1) * self.down(self.up(rows))"
    with pytest.raises(UnsupportedModel, match=r"KNOBS\['scale'\] appears in step 4, and the expert"):
        train(value, IN_STEP_4 + "KNOBS['scale'] = 3.0", is_old)


# Step 2 changes what only step 6 reads.
READ_LATE = "lambda logits: SCALE(logits) if current_step() == 6 else logits; SCALE = Scale()"
IN_STEP_2 = "if current_step() == 2 and tokens.shape == (1, 16) and tokens[0, 15] == 15: SCALE.scale = 3.0"


def test_a_job_of_27ee6b40_is_stopped_if_only_a_much_later_step_reads_such_a_change(train):
    with pytest.raises(UnsupportedModel, match=r"SCALE\['scale'\] changes in step 2, and step 6 depends"):
        train(READ_LATE, IN_STEP_2, is_old=True)


def test_a_cached_tensor_that_one_step_writes_to_is_stopped(train):
    with pytest.raises(UnsupportedModel, match="members.cached changes in step 4, and step 5 depends"):
        train("plain", IN_STEP_4 + "self.members.cached.data.fill_(0.5)")


def test_a_cached_value_of_the_step_that_the_next_step_reads_is_stopped(train):
    value = "plain; Members.began = functools.cached_property(lambda _: current_step()); Members.began.attrname = 'began'"
    change = "self.last.scale = 1.0 + current_step() - self.members.began if current_step() in (5, 6) else 1.0"
    with pytest.raises(UnsupportedModel, match="members.began changes in step 5, and step 6 depends"):
        train(value, change)


def test_every_pass_may_fill_a_cached_tensor(train):
    train("plain", "self.members.cached.data.fill_(current_step())")


# Ways to read the global `it` or `Scale.it` that do not fail if the name is missing.
FORGIVING_READS = {
    "dictionary": "globals().get('it', plain)",
    "default": "getattr(Scale, 'it', plain)",
}


@pytest.mark.parametrize("name", FORGIVING_READS)
def test_a_function_that_every_pass_assigns_is_stopped_if_a_late_step_reads_it_first(name, train):
    """Any fix of N681 must still stop these."""
    read = f"self.finish = {FORGIVING_READS[name]} if current_step() == 6 else plain"
    with pytest.raises(UnsupportedModel, match="changes in step 5"):
        train("Scale.it = plain", f"{read}; it = Scale.it = sharp if current_step() == 5 else plain")
