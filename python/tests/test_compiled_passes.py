"""A compiled pass does what an eager one does. It runs in this process, and with a backend that generates no code."""

import subprocess
import sys
import textwrap

import pytest
import torch
from research_models import COMMON
from test_trial import JOB, trial  # noqa: F401
from test_what_a_job_gives import STACKED

from trimtab.torch._worker.worker import Worker, build


@pytest.fixture
def run(tmp_path, monkeypatch):
    def run(code, is_compiled, step=5, observed="{}"):
        """The loss, the stops and the dense gradients of one pass, whose router is given its worst experts."""
        (tmp_path / "model.py").write_text(COMMON + textwrap.dedent(code))
        monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
        job, tokens_BS = JOB | {"is_trial": False, "compile": True, "observed": observed}, torch.arange(16)[None]
        worker, stops, answer, gradients = Worker(build(job), job), [], [], []
        worker._loss = torch.compile(worker.model.loss, backend="aot_eager") if is_compiled else worker.model.loss
        worker.take_gradient = lambda weight, first, gradient: gradients.append(gradient)
        this = worker.start_pass(1, step, tokens_BS, tokens_BS, True)
        while (stop := worker.advance(this, *answer)).layer is not None:
            stops.append(stop[:2])
            first = stop.tensors[0].detach().clone()
            answers = {"scores": [(-first).topk(2).indices], "rows": [first]}
            answer = answers.get(stop.kind, [first, torch.zeros(16, 2), torch.zeros(4)])
        return this.this.losses.item(), stops, gradients

    yield run
    torch._dynamo.reset()


def test_a_layer_may_count_down_from_the_step_in_place(run):
    code = """
        class MyMixer(Attention):
            def forward(self, x):
                step = current_step()
                step -= 2
                return (step + 0.0) * super().forward(x)
    """
    assert run(code, is_compiled=True)[0] == pytest.approx(run(code, is_compiled=False)[0], rel=1e-5)


def test_experts_get_their_gradient_if_all_before_them_is_frozen(run):
    code = """
        def model(vocab):
            net = fill(MyNet(vocab))
            for name, weight in net.named_parameters():
                weight.requires_grad_(".experts." in name)
            return net
    """
    assert run(code, is_compiled=True)[1][-2:] == [("output_gradient", 1), ("output_gradient", 0)]


def test_a_compiled_router_may_make_the_same_call_as_its_choice_in_only_some_passes(run):
    code = STACKED.format(before="if current_step() == 5: log_metric('best', scores.topk(2).values)", more="")
    (loss, stops, _), wanted = run(code, is_compiled=True), run(STACKED.format(before="pass", more=""), is_compiled=False)
    assert (loss, stops) == (pytest.approx(wanted[0], rel=1e-5), wanted[1])


@pytest.mark.parametrize(
    "is_accepted",
    [
        pytest.param(True, id="new_job"),
        pytest.param(False, id="saved_job", marks=pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")),
    ],
)
def test_a_metric_with_an_infinite_slope_leaves_the_compiled_gradients_finite(run, trial, is_accepted):
    code = """
        class MyMixer(Attention):
            def forward(self, x):
                mixed = super().forward(x)
                log_metric("size", (mixed - mixed.detach()).square().sum().sqrt())
                return mixed
    """
    observed = trial(code, {"compile": True}, header=COMMON)["observed"]
    # As `JobSpec::accept_running_as_written` does.
    observed = observed.replace("may_detach_metrics", "detaches_metrics") if is_accepted else observed
    assert all(it.isfinite().all() for it in run(code, is_compiled=True, observed=observed)[2])


BREAK_IN_A_LOOP = """
import torch
from trimtab.torch._worker.products import prefer_onednn_on_amd

prefer_onednn_on_amd(hides_from_compiler=True)

def backend(graph, inputs):
    assert "mkldnn" not in graph.code
    return graph

@torch.compile(backend=backend)
def square(x):
    for _ in range(2):
        torch._dynamo.graph_break()
    return x @ x

square(torch.ones(128, 128))
"""


def test_the_compiler_leaves_the_override_of_matrix_products_alone():
    """The override lasts as long as its process, and exists only on AMD's processors with AVX-512."""
    subprocess.run([sys.executable, "-c", BREAK_IN_A_LOOP], check=True)
