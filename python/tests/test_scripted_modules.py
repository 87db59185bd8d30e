"""As test_research_models.py, for TorchScript, whose modules keep their attributes outside Python."""

import textwrap

import pytest
from research_models import COMMON, Case
from test_research_models import KEYS, STEPS, assert_matches_or_is_stopped, pool, root  # noqa: F401
from test_what_a_job_gives import STACKED, keys_of

import trimtab

pytestmark = pytest.mark.filterwarnings("ignore:`torch.jit")

SCALE = """
class Scale(nn.Module):
    def __init__(self):
        super().__init__()
        self.scale, self.calls = 1.0, 0

    def forward(self, logits):
        {scripted}
        return self.scale * logits

outside = torch.jit.script(Scale())

class MyNet(Net):
    def __init__(self, vocab):
        super().__init__(vocab)
        self.last = torch.jit.script(Scale())

    def forward(self, tokens):
        {change}
        return {module}(super().forward(tokens))
"""


def case(scripted="pass", change="pass", module="self.last", cause=None):
    return Case(SCALE.format(scripted=scripted, change=change, module=module), cause)


CASES = {
    # Dropout depends on the mode in this way, but could not be compared.
    "mode": case("logits = logits * (3 if self.training else 1)"),
    "schedule": case(change="self.last.scale = 1 + current_step() / 4"),
    "schedule_outside_the_model": case(change="outside.scale = 1 + current_step() / 4", module="outside"),
    "count_that_nothing_reads": case("self.calls += 1"),
    "count": case("self.calls += 1; logits = logits * (3 if self.calls > 40 else 1)", cause="calls.* counts passes"),
    "change_in_one_step": case(change="if current_step() == 4: self.last.scale = 3.0", cause="last.scale changes in step 4"),
    "change_outside_the_model": case(
        change="if current_step() == 4: outside.scale = 3.0", module="outside", cause=r"outside\['scale'\] changes in step 4"
    ),
    "replaced_call": case(
        change="if current_step() == 4: self.norm._call_impl = lambda x: 3 * x", cause="norm._call_impl changes in step 4"
    ),
    "call_that_every_pass_replaces": case(change="if current_step() > 3: self.norm._call_impl = lambda x: x / 2"),
}


@pytest.mark.parametrize("name", CASES)
def test_a_scripted_module_matches_plain_pytorch_or_is_stopped(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(CASES[name], tmp_path, root, pool)


@pytest.mark.parametrize("name", ["mode", "schedule", "count", "change_in_one_step", "change_outside_the_model"])
def test_a_subclass_of_script_module_matches_plain_pytorch_or_is_stopped(name, tmp_path, root, pool):
    code = CASES[name].code.replace("torch.jit.script(Scale())", "Scale()").replace("(nn.Module)", "(torch.jit.ScriptModule)")
    code = code.replace("def forward(self, logits)", "@torch.jit.script_method\n    def forward(self, logits)")
    # The message may name the attribute by two paths.
    cause = CASES[name].cause and CASES[name].cause.replace(" changes", ".* changes")
    assert_matches_or_is_stopped(Case(code, cause), tmp_path, root, pool)


DROPOUT = """
    outside = nn.Dropout(0.5)

    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            self.inside = torch.jit.script(nn.Dropout(0.5))

        def train(self, mode=True):
            outside.train(mode)
            return super().train(mode)

        def forward(self, tokens):
            log_metric("dropped", {}(torch.ones(4096)) == 0)
            return super().forward(tokens)
"""


@pytest.mark.parametrize("module", ["self.inside", "outside"])
def test_dropout_whose_mode_is_no_attribute_of_the_model_is_on_in_every_step(module, tmp_path, root, pool):
    (tmp_path / "model.py").write_text(COMMON + textwrap.dedent(DROPOUT.format(module)))
    job = pool.submit(KEYS | {"data.path": root / "data", "model.code": tmp_path, "eval.every": 2})
    assert [it["dropped"] for it in job.wait().steps().metrics] == pytest.approx([0.5] * STEPS, abs=0.05)


SCRIPTED_CLASS = """
    class Scale(torch.jit.ScriptModule):
        def __init__(self):
            super().__init__()
            self.weight = nn.Parameter(torch.eye(32))

        @torch.jit.script_method
        def forward(self, x):
            return x @ self.weight
"""
WITH_NORM = """
    def model(vocab):
        net = fill(MyNet(vocab))
        net.norm = {}
        return net
"""
FORMS = {
    "traced": Case(WITH_NORM.format("torch.jit.trace(nn.LayerNorm(32), torch.ones(1, 4, 32))")),
    "traced_with_children": Case(WITH_NORM.format("torch.jit.trace(fill(SwiGlu()), torch.ones(1, 4, 32))")),
    "traced_function": Case("""
        squash = torch.jit.trace(lambda x: x.tanh() * 2, torch.ones(3))

        class MyNet(Net):
            def forward(self, tokens):
                return squash(super().forward(tokens))
        """),
    "subclass": Case(SCRIPTED_CLASS + WITH_NORM.format("Scale()")),
    "traced_convolution": Case(
        WITH_NORM.format("nn.Sequential(torch.jit.trace(fill(nn.Conv1d(32, 32, 1, bias=False)), torch.ones(1, 32, 32)), net.norm)")
    ),
    "scripted_experts": Case("MyExpert = lambda: torch.jit.script(SwiGlu())"),
    "traced_experts": Case("MyExpert = lambda: torch.jit.trace(SwiGlu(), torch.ones(2, 32))"),
    "scripted_part_of_an_expert": Case("""
        class MyExpert(SwiGlu):
            def __init__(self):
                super().__init__()
                self.down = torch.jit.script(self.down)
        """),
    "experts_of_a_subclass": Case(SCRIPTED_CLASS + "\n    MyExpert = Scale"),
    "scripted_router": Case("""
        class MyMoe(Moe):
            def __init__(self):
                super().__init__()
                self.router = torch.jit.script(self.router)
        """),
}


@pytest.mark.parametrize("name", FORMS)
def test_any_form_of_torchscript_matches_plain_pytorch(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(FORMS[name], tmp_path, root, pool)


OF_STACKED = STACKED.format(before="pass", more="")
IN_EACH_BLOCK = """
    def model(vocab):
        net = fill(MyNet(vocab))
        for block in net.blocks:
            {}
        return net
"""
TRACED_LAYER = IN_EACH_BLOCK.format("block.moe = torch.jit.trace(block.moe, torch.randn(1, 32, 32), check_trace=False)")
OUT_OF_REACH = {
    "layer": (TRACED_LAYER, "blocks.0.moe.experts is scripted or traced"),
    "layer_of_stacked_experts": (OF_STACKED + TRACED_LAYER, "blocks.0.moe.experts is scripted or traced"),
    "stacked_experts": (
        OF_STACKED.replace("width=64, note=None", "width: int = 64")
        + IN_EACH_BLOCK.format("block.moe.experts = torch.jit.script(block.moe.experts)"),
        "blocks.0.moe.experts is scripted or traced",
    ),
    "choice": (
        OF_STACKED.replace("scores.topk(2)", "best(scores)") + "\n    best = torch.jit.trace(lambda it: it.topk(2), torch.ones(2, 4))",
        "not within TorchScript",
    ),
}


@pytest.mark.parametrize("name", OUT_OF_REACH)
def test_routing_within_torchscript_is_refused_with_that_cause(name, tmp_path, root, pool):
    code, cause = OUT_OF_REACH[name]
    with pytest.raises(trimtab.BadInput, match=cause):
        pool.submit(keys_of(code, tmp_path, root))
