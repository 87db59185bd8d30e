"""Experts get the global variables of their pass, or the job is stopped. No pool runs here."""

import pytest
import torch
from research_models import COMMON
from test_trial import JOB, trial  # noqa: F401
from test_what_a_job_gives import STACKED

from trimtab.torch import UnsupportedModel
from trimtab.torch._worker import experts
from trimtab.torch._worker.worker import Worker, build

# The experts' output is multiplied by `forward`, and their gradient by `backward`.
MODEL = """
    IT = {first}

    class Scale(torch.autograd.Function):
        @staticmethod
        def forward(ctx, rows):
            return ({forward}) * rows

        @staticmethod
        def backward(ctx, gradient):
            return ({backward}) * gradient

    class MyExpert(SwiGlu):
        def forward(self, rows):
            return Scale.apply(super().forward(rows))

    class MyNet(Net):
        def forward(self, tokens):
            global IT
            x = self.embedding(tokens)
            for layer in range(2):
                {before}
                x = self.blocks[layer](x)
                {after}
            return self.head(self.norm(x))
"""
PLAIN = {"first": 1.0, "forward": 1.0, "backward": 1.0, "before": "pass", "after": "pass"}


@pytest.fixture
def admit(trial):  # noqa: F811
    def admit(code, is_old=False, **keys):
        probe = trial(code, keys, header=COMMON)
        job = (
            JOB
            | keys
            | {
                "is_trial": False,
                "observed": probe["observed"],
                "trial_seq_len": probe["costs"]["trial_seq_len"],
            }
        )
        if is_old:
            job["observed"] = job["observed"].replace('"tries_large_batches":true,', "")
        worker = Worker(build(job), job)
        if job["compile"]:
            worker._loss = torch.compile(worker.model.loss, backend="aot_eager")
        return worker

    yield admit
    torch._dynamo.reset()


def run_pass(worker, step, token=0):
    tokens_BS = torch.full((1, worker.job["seq_len"]), token)
    worker.run_without_host(this := worker.start_pass(1, step, tokens_BS, tokens_BS, True))
    worker.try_what_is_left(this)


def factors(worker, step, layer):
    """By which an expert's output and the gradient of its rows are multiplied."""
    it, rows_RD = worker.model.layers[layer], torch.linspace(-1, 1, 64).view(2, 32).requires_grad_()
    with it.running(0):
        (plain_RD := worker.model.code.SwiGlu.forward(it.module[0], rows_RD)).sum().backward(inputs=rows_RD)
    with worker.expert_variables.given(step, True, layer):
        outputs_RD = experts.forward(it, 0, rows_RD.detach())
    with worker.expert_variables.given(step, True, layer) as begin_backward:
        d_rows_RD = experts.backward(
            it, 0, rows_RD.detach(), torch.ones(2), torch.ones(2, 32), begin_backward
        )[0]
    return pytest.approx(
        [(outputs_RD.norm() / plain_RD.norm()).item(), (d_rows_RD.norm() / rows_RD.grad.norm()).item()],
        rel=1e-5,
    )


# The model, the job's keys, and each layer's factors in step 6.
SOUND = {
    "assigned_after_the_layer": ({"backward": "IT", "after": "IT = current_step() / 2"}, {}, 2 * [[1, 3]]),
    "assigned_its_first_value_again": (
        {"backward": "IT", "after": "IT = 1 if current_step() == 6 else current_step()"},
        {},
        2 * [[1, 1]],
    ),
    "assigned_by_the_backward_pass": (
        {
            "first": "{}",
            "backward": "IT['now']",
            "after": "if self.training: x.register_hook(lambda _, at=layer: IT.update(now=at + 2))",
        },
        {},
        [[1, 2], [1, 3]],
    ),
    "length": (
        {"forward": "IT / 32", "before": "IT = tokens.shape[1]"},
        {"seq_len": 128, "trial_seq_len": 128},
        2 * [[4, 1]],
    ),
    "new_dictionary": (
        {
            "first": "None",
            "forward": "IT['now']",
            "before": "IT = IT if layer else {}; IT['now'] = layer + current_step() / 2",
        },
        {},
        [[3, 1], [4, 1]],
    ),
    "cache_of_the_experts": (
        {
            "first": "{}",
            "forward": "IT.setdefault(len(rows), 2)",
            "backward": "IT[len(gradient)]",
            "before": "IT['step'] = current_step()",
        },
        {},
        2 * [[2, 2]],
    ),
    "compiled": (
        {"first": "torch.ones(())", "forward": "IT", "before": "IT = current_step() / 2"},
        {"compile": True},
        2 * [[3, 1]],
    ),
    "compiled_and_of_each_layer": (
        {"first": "torch.ones(())", "forward": "IT", "before": "IT = current_step() / 2 + layer"},
        {"compile": True},
        [[3, 1], [4, 1]],
    ),
}


@pytest.mark.parametrize("name", SOUND)
def test_experts_get_the_variables_of_a_real_pass(name, admit):
    parts, keys, wanted = SOUND[name]
    worker = admit(MODEL.format(**PLAIN | parts), **keys)
    assert [factors(worker, 6, layer) for layer in range(2)] == wanted
    for step in range(1, 8):
        run_pass(worker, step)
    assert [factors(worker, 6, layer) for layer in range(2)] == wanted


@pytest.mark.parametrize(
    "ends_graph, other",
    [
        (True, "0"),
        (False, "0"),
        # It stands for a random value, which a compiled pass draws otherwise.
        pytest.param(
            True,
            "float(torch.compiler.is_compiling())",
            marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md"),
        ),
    ],
)
def test_a_saved_job_keeps_the_compilers_rounding_of_a_value_that_reached_its_experts(
    ends_graph, other, admit
):
    before = (
        "IT = current_step() / 4 + 2**-22 * torch.compiler.is_compiling()"
        + "; torch._dynamo.graph_break()" * ends_graph
    )
    code = MODEL.format(**PLAIN | {"first": "torch.ones(())", "forward": "IT"})
    worker = admit(
        code.replace("global IT", f"global IT, OTHER; OTHER = current_step() / 2 + {other}; {before}"),
        is_old=True,
        compile=True,
        chunk_sequences=1,
    )
    for step in (5, 6, 7):
        with worker.expert_variables.given(step, True, 0):
            assert worker.model.code.IT == step / 4 + 2**-22 * ends_graph
        run_pass(worker, step)


RARE = "current_step() / 2 + (tokens == 7).all()"
OF_RARE_DATA = {
    "before_the_layers": ({"forward": "IT", "before": f"IT = {RARE}"}, {}),
    "at_the_second_layer": (
        {"forward": "1 + (IT > 99)", "before": "IT = tokens.sum() / 1e4 + 100 * layer * (tokens == 7).all()"},
        {},
    ),
    "after_the_layers": (
        {"backward": "IT", "before": "IT = current_step() / 2", "after": f"IT = float({RARE})"},
        {},
    ),
    "compiled": ({"forward": "IT", "before": f"IT = {RARE}"}, {"compile": True}),
}


@pytest.mark.parametrize("name", OF_RARE_DATA)
def test_a_pass_is_stopped_if_its_experts_would_get_other_variables(name, admit):
    parts, keys = OF_RARE_DATA[name]
    worker = admit(MODEL.format(**PLAIN | parts), **keys)
    run_pass(worker, 5)
    with pytest.raises(UnsupportedModel, match="the global variable IT is changed around .* in step 6"):
        run_pass(worker, 6, token=7)


IN_PLACE = {"first": "torch.ones(())", "forward": "IT", "before": "if current_step() == 6: IT.mul_(2)"}


def test_a_pass_is_stopped_if_it_writes_to_a_tensor_of_its_experts_and_puts_that_back(admit):
    worker = admit(MODEL.format(**PLAIN | IN_PLACE | {"after": "if current_step() == 6: IT.div_(2)"}))
    with pytest.raises(UnsupportedModel, match="the global variable IT is changed around .* in step 6"):
        run_pass(worker, 6)


def test_experts_do_not_see_a_write_that_the_guard_has_yet_to_judge(admit):
    """Two hosts would then disagree about them, and the job would fail with a false cause."""
    worker, tokens_BS = admit(MODEL.format(**PLAIN | IN_PLACE)), torch.arange(16)[None]
    worker.advance(this := worker.start_pass(1, 6, tokens_BS, tokens_BS, True))
    assert factors(worker, 6, 0) == [1, 1]
    worker.abandon(this)


def test_a_pass_that_switches_an_attribute_of_experts_is_stopped_before_they_get_its_rows(admit):
    switch = "for it in self.blocks[layer].moe.experts if current_step() == 6 else (): it.up.factor = 3.0"
    code = MODEL.format(**PLAIN | {"before": switch})
    worker = admit(code.replace("forward(rows))", "forward(rows)) * getattr(self.up, 'factor', 1.0)"))
    tokens_BS = torch.arange(16)[None]
    (scores_TE,) = worker.advance(this := worker.start_pass(1, 6, tokens_BS, tokens_BS, True)).tensors
    with pytest.raises(UnsupportedModel, match="factor is changed around"):
        worker.advance(this, scores_TE.topk(2).indices)


def test_a_hook_on_stacked_experts_reads_what_is_assigned_after_their_layer(admit):
    code = """
    NOW = dict(step=0)

    def model(vocab):
        net = fill(MyNet(vocab))
        net.register_forward_hook(lambda *_: NOW.update(step=current_step()))
        net.blocks[0].moe.experts.up.register_hook(lambda it: it * (NOW["step"] != 6))
        return net
    """
    worker, is_trained = admit(STACKED.format(before="pass", more="") + code), []
    layer = worker.model.layers[0]
    for it in layer.weights(0):
        it.value.data = torch.randn(it.value.shape)
    for step in (5, 6, 7):
        run_pass(worker, step)
        with worker.expert_variables.given(step, True, 0) as begin_backward:
            gradients = experts.backward(
                layer, 0, torch.ones(2, 32), torch.ones(2), torch.ones(2, 32), begin_backward
            )[2]
        is_trained += [bool(gradients[it.value].any()) for it in layer.weights(0) if it.name.endswith(".up")]
    assert is_trained == [True, False, True]
