"""As test_research_models.py, for TorchScript, whose modules keep their attributes outside Python."""

import textwrap

import pytest
from research_models import COMMON, Case
from test_research_models import KEYS, STEPS, assert_matches_or_is_stopped, pool, root  # noqa: F401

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
