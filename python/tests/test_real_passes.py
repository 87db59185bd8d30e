"""What a worker finds out from its real passes, and what it must let go on. No pool runs here."""

import pytest
import torch
from test_expert_variables import MODEL, PLAIN, admit  # noqa: F401
from test_trial import trial  # noqa: F401
from test_what_a_job_gives import STACKED

from trimtab.torch import UnsupportedModel

# ruff: noqa: F811

# Its last sequence has a run of one token, as no batch of the trial does.
RARE_BS = torch.cat([torch.arange(20, 77), torch.full((7,), 7)]).view(4, 16)
AROUND_THE_BLOCKS = """
    class MyNet(Net):
        def forward(self, tokens):
            x, is_rare = self.embedding(tokens), (tokens == 7).sum(1).max() > 6
            {}
            return self.head(self.norm(self.blocks(x)))
"""


def run_pass(worker, step, tokens_BS=RARE_BS, checks_model=False):
    worker.run_without_host(this := worker.start_pass(1, step, tokens_BS, tokens_BS, True))
    this.checks_model = checks_model
    worker.try_what_is_left(this)
    worker.check_model(this)


@pytest.mark.parametrize(
    "line, sequences",
    [
        ("x = x + is_rare * x.mean(0)", 4),
        ("x = F.dropout(x + is_rare * x.mean(0), 0.1, self.training)", 1),
        ("x = x * (1 + is_rare)", 4),
    ],
)
def test_mixing_on_the_rare_data_of_any_token_chunk_of_a_sampled_step_is_stopped(line, sequences, admit):
    worker = admit(AROUND_THE_BLOCKS.format(line))
    run_pass(worker, 8, RARE_BS[:3])
    with pytest.raises(UnsupportedModel, match="mixes sequences in step 8"):
        run_pass(worker, 8, RARE_BS[-sequences:])


@pytest.mark.parametrize(
    "line",
    [
        "x = F.dropout(x, 0.5, self.training)",
        "x = x.index_put((tokens < 40,), F.dropout(x[tokens < 40], 0.5, self.training))",
        "x = x * (1 + ((tokens == 7).sum(1) > 6)[:, None, None])",
    ],
)
def test_randomness_and_a_sequences_own_rare_data_are_not_taken_for_mixing(line, admit):
    run_pass(admit(AROUND_THE_BLOCKS.format(line)), 8)


def test_a_model_that_is_not_reproducible_is_not_said_to_mix_sequences(admit):
    worker = admit(
        AROUND_THE_BLOCKS.format("import os; x = x + (current_step() == 8) * torch.tensor([*os.urandom(32)])")
    )
    with pytest.raises(UnsupportedModel, match="not reproducible"):
        run_pass(worker, 8)


def test_a_switch_within_one_compiled_graph_is_stopped(admit):
    switch = {"before": "usual = IT; IT = IT + (current_step() == 6)", "after": "IT = usual"}
    worker = admit(
        MODEL.format(**PLAIN | switch | {"first": "torch.ones(())", "forward": "IT"}),
        compile=True,
        sequences=4,
    )
    run_pass(worker, 5, checks_model=True)
    with pytest.raises(UnsupportedModel, match="IT is changed around .* in step 6"):
        run_pass(worker, 6, checks_model=True)


SCHEDULED = """
    SCALE = 1.0

    def scale():
        return SCALE

    class MyExpert(SwiGlu):
        def forward(self, rows):
            return super().forward(rows) * ({expert})

    class MyNet(Net):
        def forward(self, tokens):
            global SCALE
            first = SCALE
            if {when}:
                SCALE = 3.0 if {rare} else 1.0
            {more}
            return SCALE * super().forward(tokens)
"""
OVERWRITTEN = {"expert": 1, "when": True, "rare": "current_step() == 5", "more": "pass"}
OWN_OPTIMIZER = """
    def optimizer(named):
        sgd = torch.optim.SGD([it for _, it in named], 0.1)
        sgd.register_step_pre_hook(lambda it, *_: [one.grad.mul_(SCALE != 3) for one in it.param_groups[0]["params"]] and None)
        return sgd
"""
READ = {
    "by_an_evaluation": SCHEDULED.format(**OVERWRITTEN | {"when": "self.training"}),
    "by_the_next_step": SCHEDULED.format(**OVERWRITTEN | {"when": "current_step() != 6"}),
    "by_a_metric": SCHEDULED.format(
        **OVERWRITTEN | {"more": "if current_step() == 6: log_metric('first', first)"}
    ),
    "by_experts": SCHEDULED.format(**OVERWRITTEN | {"expert": "scale()"}),
    "by_experts_in_an_evaluation": SCHEDULED.format(
        **OVERWRITTEN | {"expert": "1 if self.training else scale()"}
    ),
    "by_experts_with_little_effect": SCHEDULED.format(**OVERWRITTEN | {"expert": "(1 + 1e-5 * scale())"}),
    "by_an_update": SCHEDULED.format(**OVERWRITTEN) + OWN_OPTIMIZER,
}


@pytest.mark.parametrize("name", READ)
def test_a_late_change_is_still_stopped_if_it_is_read(name, admit):
    worker = admit(READ[name])
    with pytest.raises(UnsupportedModel, match="variable SCALE changes in step 5"):
        run_pass(worker, 5)


def run_steered(worker):
    """A pass of step 5, whose router is given its worst experts."""
    this, stops, answer = worker.start_pass(1, 5, RARE_BS, RARE_BS, True), [], []
    while (stop := worker.advance(this, *answer)).layer is not None:
        stops.append(stop[:2])
        first = stop.tensors[0].detach().clone()
        answers = {"scores": [(-first).topk(2).indices], "rows": [first]}
        answer = answers.get(stop.kind, [first, torch.zeros(len(first), 2), torch.zeros(4)])
    return this.this.losses.tolist(), stops, this.report.values()


@pytest.mark.parametrize("when", ["current_step() == 5", "current_step() != 5"])
def test_a_call_like_the_choice_changes_neither_the_pass_nor_what_it_reports(when, admit):
    reports = "add_loss('mean', F.dropout(scores).mean()); log_metric('best', {})"
    best = f"scores.topk(2).values[:, 0] if {when} else scores.amax(-1)"
    found, wanted = (
        run_steered(admit(STACKED.format(before=reports.format(it), more="")))
        for it in (best, "scores.amax(-1)")
    )
    assert found == wanted


@pytest.mark.xfail(strict=True, raises=UnsupportedModel, reason="see docs/known-issues.md")
def test_a_router_may_rank_other_scores_like_its_choice_in_only_some_passes(admit):
    run_steered(admit(STACKED.format(before="if current_step() == 5: scores.square().topk(2)", more="")))


def test_choices_that_were_made_from_other_scores_reach_no_expert(admit):
    worker = admit(STACKED.format(before="if current_step() == 5: (1 - scores).topk(2)", more=""))
    with pytest.raises(UnsupportedModel, match="did not get the choices"):
        worker.run_without_host(worker.start_pass(1, 5, RARE_BS, RARE_BS, True))
