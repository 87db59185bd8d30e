"""A job gives a model rounded rows, sorted arguments, dense gradients and no bias, and must see where that matters."""

import textwrap

import pytest
from research_models import COMMON, Case
from test_research_models import KEYS, assert_matches_or_is_stopped, pool, root  # noqa: F401

import trimtab


def keys_of(code, folder, root):
    (folder / "code").mkdir()
    (folder / "code" / "model.py").write_text(COMMON + textwrap.dedent(code))
    return KEYS | {"steps": 2, "data.path": root / "data", "model.code": folder / "code"}


LOGS_BIAS = """
    class MyMoe(Moe):
        def forward(self, rows):
            log_metric("bias", self.experts.selection_bias.std())
            return super().forward(rows)
"""
STOCK_MODEL = """
    import transformers

    def model(vocab):
        net = transformers.Glm4MoeForCausalLM(transformers.Glm4MoeConfig(
            vocab_size=vocab, hidden_size=32, num_hidden_layers=1, num_attention_heads=2, num_key_value_heads=2,
            n_routed_experts=8, num_experts_per_tok=2, moe_intermediate_size=32, first_k_dense_replace=0,
            n_group=2, topk_group=1))
        net.model.layers[0].mlp.gate.register_forward_hook(lambda gate, _, output: log_metric("it", {}))
        return net
"""
BIASED_GATES = """
    class MyMoe(Moe):
        def forward(self, rows):
            chosen = self.experts.choose(scores := self.scores(rows))
            return self.experts(rows, chosen, (scores + self.experts.selection_bias).gather(-1, chosen))
"""
READS_BIAS = {
    "metric": (LOGS_BIAS, "the metric bias"),
    "stock": (STOCK_MODEL.format("gate.e_score_correction_bias.abs().max()"), "the metric it"),
    "gates": (BIASED_GATES, "a gate of blocks.0.moe.experts"),
}


@pytest.mark.parametrize("name", READS_BIAS)
def test_a_model_that_reads_its_steered_bias_is_refused(name, tmp_path, root, pool):
    code, cause = READS_BIAS[name]
    with pytest.raises(trimtab.BadInput, match=f"{cause} depends on the routers' selection bias"):
        pool.submit(keys_of(code, tmp_path, root) | {"balance": {}})


def test_a_model_may_report_a_bias_that_stays_zero(tmp_path, root, pool):
    assert pool.submit(keys_of(LOGS_BIAS, tmp_path, root)).wait().steps().metrics[2] == {"bias": 0}


def test_a_model_may_report_the_gates_of_a_router_with_a_bias(tmp_path, root, pool):
    pool.submit(keys_of(STOCK_MODEL.format("output[1].max()"), tmp_path, root) | {"balance": {}}).wait()


TOLD_THE_TOKEN = """
    class Told(SwiGlu):
        def __init__(self):
            super().__init__()
            self.table = nn.Embedding(256, 32)

        def forward(self, rows):
            ids = rows[:, 32]{rounding}.long()
            return F.pad(super().forward({values}) * (1 + 4 * self.table(ids)), (0, 32))

    class MyNet(nn.Module):
        def __init__(self, vocab):
            super().__init__()
            self.embedding, self.head = nn.Embedding(vocab, 32), nn.Linear(32, vocab)
            self.router, self.experts = nn.Linear(32, 4), Experts(Told, count=4, top_k=2)

        def forward(self, tokens):
            x = self.embedding(tokens)
            chosen = self.experts.choose(scores := self.router(x).softmax(-1))
            rows = torch.cat([x, tokens[..., None].float(), x[..., 1:]], -1)
            return self.head(x + self.experts(rows, chosen, scores.gather(-1, chosen))[..., :32])
"""
RUINED = {
    "neighbours_of_an_id": TOLD_THE_TOKEN.format(rounding=".round()", values="F.pad(rows[:, 33:], (1, 0))"),
    "id_that_arrives_too_low": TOLD_THE_TOKEN.format(rounding="", values="rows[:, :32]"),
}


@pytest.mark.parametrize("name", RUINED)
def test_rows_that_the_exchange_would_ruin_are_refused_until_it_rounds_nothing(name, tmp_path, root, pool):
    keys = keys_of(RUINED[name], tmp_path, root)
    with pytest.raises(trimtab.BadInput, match='rounded to int8.*Set exchange.precision to "f32"'):
        pool.submit(keys)
    pool.submit(keys | {"exchange.precision": "f32"}).wait()


def test_an_expert_with_jumps_may_have_its_rows_rounded(tmp_path, root, pool):
    code = """
        class MyExpert(SwiGlu):
            def forward(self, rows):
                value = self.up(rows)[:, :32]
                return self.down(value + (value.sign() - value).detach())
    """
    pool.submit(keys_of(code, tmp_path, root)).wait()


TAKES_A_TABLE = """
    class MyNet(Net):
        def forward(self, tokens):
            logits = super().forward(tokens)
            for it in self.scales:
                logits = (it * logits).tanh()
            log_metric("scales", sum(self.scales))
            return logits

    def model(vocab, table={{"default": 9.0}}):
        net = MyNet(vocab)
        net.unused = nn.ModuleDict({{str(it).replace(".", ""): nn.Linear(2, 2) for it in table}})
        net.scales = {}
        return net
"""


def test_a_table_that_would_arrive_otherwise_is_refused_if_that_matters(tmp_path, root, pool):
    keys = keys_of(TAKES_A_TABLE.format("[table.get(1, 1.0)]"), tmp_path, root)
    with pytest.raises(trimtab.BadInput, match="another model from model.args.table as you wrote it"):
        pool.submit(keys | {"model.args.table": {1: 4.0}})


def test_the_order_of_a_table_in_a_job_file_counts_too(tmp_path, root, pool):
    keys = keys_of(TAKES_A_TABLE.format("list(table.values())[:1]"), tmp_path, root)
    (tmp_path / "job.toml").write_text("[model.args.table]\nb = 3.0\na = 0.5")
    assert pool.submit(tmp_path / "job.toml", set=keys, id="ordered").wait().steps().metrics[1] == {"scales": 3.0}
    (tmp_path / "job.toml").write_text("[model.args.table]\na = 0.5\nb = 3.0")
    with pytest.raises(trimtab.TrimtabError, match="another job"):
        pool.submit(tmp_path / "job.toml", set=keys, id="ordered")


@pytest.mark.parametrize(
    "table, scales, total",
    [
        ({2: 3.0, 1: 0.5}, "[table[it] for it in sorted(table, key=int)]", 3.5),
        ({"blocks.1": 4.0}, "[table.get('blocks.1', 1.0)]", 4.0),
        ({}, "[1.0, *table.values()]", 1.0),
    ],
    ids=["no_matter", "dot", "empty"],
)
def test_any_other_table_arrives_as_it_was_written(table, scales, total, tmp_path, root, pool):
    keys = keys_of(TAKES_A_TABLE.format(scales), tmp_path, root) | {"model.args.table": table}
    assert pool.submit(keys).wait().steps().metrics[1] == {"scales": total}


ONCE_REFUSED_FALSELY = {
    "optimizer_that_keeps_the_last_gradient": Case("""
        class Mars(torch.optim.Optimizer):
            @torch.no_grad()
            def step(self):
                for group in self.param_groups:
                    for it in group["params"]:
                        it -= group["lr"] * (1.5 * it.grad - 0.5 * self.state[it].get("last", it.grad))
                        self.state[it]["last"] = it.grad

        def optimizer(named):
            return Mars([it for _, it in named], dict(lr=0.05))
        """),
    "gradient_within_a_layer": Case("""
        class MyMixer(Attention):
            def forward(self, x):
                return super().forward(x - 0.1 * torch.func.grad(lambda x: x.tanh().square().sum())(x))
        """),
    "sparse_adam": Case("""
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.embedding.sparse = True

        def optimizer(named):
            return [torch.optim.SparseAdam([named[0][1]]), torch.optim.Adam([it for _, it in named[1:]])]
        """, cause="SparseAdam needs sparse gradients, and a job sums all gradients as dense"),
}


@pytest.mark.parametrize("name", ONCE_REFUSED_FALSELY)
def test_a_sound_model_matches_plain_pytorch_or_is_told_the_true_cause(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(ONCE_REFUSED_FALSELY[name], tmp_path, root, pool)


STACKED = """
    class Stacked(nn.Module):
        def __init__(self):
            super().__init__()
            self.up, self.down = nn.Parameter(torch.zeros(4, 32, 64)), nn.Parameter(torch.zeros(4, 64, 32))

        def forward(self, rows, chosen, gates, width=64, note=None):
            output = torch.zeros_like(rows)
            for number in range(4):
                tokens, choices = torch.where(chosen == number)
                hidden = F.gelu(rows[tokens] @ self.up[number, :, :width])
                output = output.index_add(0, tokens, hidden @ self.down[number, :width] * gates[tokens, choices, None])
            return output

    class MyMoe(nn.Module):
        def __init__(self):
            super().__init__()
            self.router, self.experts = nn.Linear(32, 4, bias=False), Stacked()

        def forward(self, x):
            scores = self.router(rows := x.flatten(0, 1)).softmax(-1)
            {before}
            gates, chosen = scores.topk(2)
            return self.experts(rows, chosen, gates, {more}).view_as(x)
"""
OTHER_ARGUMENT = "an argument besides its rows, choices and gates, which is another in "
ARGUMENTS = {
    "in_one_step": ("width=8 if current_step() == 5 else 64", OTHER_ARGUMENT + "step 5"),
    "only_in_one_step": ("*[8][: current_step() == 5]", OTHER_ARGUMENT + "step 5"),
    "in_evaluation": ("width=8 if self.training else 64", OTHER_ARGUMENT + "the evaluation"),
    "constant": ("width=8", None),
    "unused": ("note=(current_step(), x.shape)", None),
}


@pytest.mark.parametrize("name", ARGUMENTS)
def test_stacked_experts_are_not_run_with_other_arguments_than_a_pass_gave(name, tmp_path, root, pool):
    more, cause = ARGUMENTS[name]
    assert_matches_or_is_stopped(Case(STACKED.format(before="pass", more=more), cause), tmp_path, root, pool)


@pytest.mark.parametrize("when", ["current_step() == 2", "current_step() != 2 and self.training"])
@pytest.mark.parametrize("largest", ["scores.max(-1).values", "scores.topk(3).values[:, 0]"])
def test_a_router_may_rank_its_scores_for_a_metric_in_only_some_passes(when, largest, tmp_path, root, pool):
    before = f"""if {when}: log_metric("error", ({largest} - scores.amax(-1)).abs() + 0 * scores.max())"""
    keys = keys_of(STACKED.format(before=before, more=""), tmp_path, root) | {"balance": {}, "steps": 3}
    assert {it["error"] for it in pool.submit(keys).wait().iter_steps() for it in [it.get("metrics")] if it} == {0}


def test_a_router_may_choose_with_another_function_in_an_evaluation(tmp_path, root, pool):
    choice = "gates, chosen = scores.topk(2) if self.training else (it[:, :2] for it in scores.sort(-1, True))"
    code = STACKED.format(before="pass", more="").replace("gates, chosen = scores.topk(2)", choice)
    pool.submit(keys_of(code, tmp_path, root) | {"balance": {}}).wait()


SWITCHED = """
    class MyExpert(SwiGlu):
        factor = 1.0

        def forward(self, rows):
            return {} * super().forward(rows)

    class MyMoe(Moe):
        def forward(self, rows):
            for it in self.experts if current_step() == 5 and self.training else ():
                {}
            output = super().forward(rows)
            for it in self.experts:
                it.factor = 1.0
                it.train(self.training)
            return output
"""
CLIPS_BY_A_LOGIT = """
    STATISTICS = {{}}

    class MyMixer(Attention):
        def attend(self, q, k, v):
            {0}["largest"] = (q @ k.mT).max().item()
            return super().attend(q, k, v)

    class Clip(torch.optim.SGD):
        def step(self):
            super().step()
            for weight in self.param_groups[0]["params"]:
                weight.data *= min(1, {2} / {1}.get("largest", 1))

    def optimizer(named):
        return Clip([it for _, it in named], 0.1)
"""
ALIAS = """
    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            {}

        def forward(self, tokens):
            return super().forward(tokens) + {} * self.table[tokens] @ self.table.T
"""
APART = {
    "switch": Case(SWITCHED.format("self.factor", "it.factor = 3.0"), r"factor is changed around .* in step 5"),
    "mode": Case(SWITCHED.format("(1 + self.training)", "it.eval()"), r"training is changed around .* in step 5"),
    "switch_that_makes_no_difference": Case(SWITCHED.format("min(1, self.factor)", "it.factor = 3.0")),
    "statistic_on_a_parameter": Case(
        CLIPS_BY_A_LOGIT.format("vars(self.qkv.weight)", "vars(weight)", 1000), "optimizer depends on.*`largest`"
    ),
    "global_statistic": Case(CLIPS_BY_A_LOGIT.format("STATISTICS", "STATISTICS", 1000), "optimizer depends on.*`largest`"),
    "statistic_that_no_update_reads": Case(CLIPS_BY_A_LOGIT.format("STATISTICS", "{}", 1000)),
    "hook_with_a_schedule": Case(
        STACKED.format(before="pass", more="")
        + """
    def model(vocab):
        net = fill(MyNet(vocab))
        net.blocks[0].moe.experts.up.register_hook(lambda it: it * (current_step() not in (4, 5)))
        return net
""",
        "a hook on a weight of blocks.0.moe.experts uses current_step",
    ),
    "alias": Case(ALIAS.format("self.table = self.head.weight.detach()", 0.01), "table shares the memory of head.weight"),
    "alias_in_a_buffer": Case(
        ALIAS.format("self.register_buffer('table', self.head.weight.data)", 0.01), "table shares the memory of head.weight"
    ),
    "parameter_within_another": Case(
        ALIAS.format("self.table = nn.Parameter(self.head.weight.data[:, 16:])", 0.01), "shares the memory of table"
    ),
    "parameters_side_by_side": Case("""
        def model(vocab):
            net = MyNet(vocab)
            net.embedding.weight.data, net.head.weight.data = torch.zeros(2, vocab, 32)
            return fill(net)
        """),
    "alias_that_makes_no_difference": Case(ALIAS.format("self.table = self.head.weight.detach()", 0)),
}


@pytest.mark.parametrize("name", APART)
def test_what_experts_updates_and_views_would_miss_is_stopped_if_it_matters(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(APART[name], tmp_path, root, pool)


def test_gates_that_do_not_follow_the_choices_are_refused_only_if_the_job_may_choose_otherwise(tmp_path, root, pool):
    choice = "gates, chosen = scores.amax(-1, keepdim=True), scores.argmax(-1, keepdim=True)"
    keys = keys_of(STACKED.format(before="pass", more="").replace("gates, chosen = scores.topk(2)", choice), tmp_path, root)
    with pytest.raises(trimtab.BadInput, match="best scores, whichever experts are chosen"):
        pool.submit(keys | {"balance": {}})
    pool.submit(keys).wait()


CACHES = """
    CACHE = {{}}

    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            self.cache = {{}}
            self.head.requires_grad_(False)

        def forward(self, tokens):
            if "kept" not in {0}:
                {0}["kept"] = {1}
            return super().forward(tokens) + {0}["kept"]
"""


def test_a_cache_of_the_first_tokens_is_refused(tmp_path, root, pool):
    code = CACHES.format("CACHE", "torch.bincount(tokens.flatten(), minlength=256)")
    with pytest.raises(trimtab.BadInput, match="the first pass leaves something .*`kept`"):
        pool.submit(keys_of(code, tmp_path, root))


def test_a_cache_of_a_frozen_weight_is_refused_only_if_another_is_loaded(tmp_path, root, pool):
    keys = keys_of(CACHES.format("self.cache", "self.head.weight.sum(1) + torch.randn(256)"), tmp_path, root)
    pool.submit(keys).wait().export(start := root / "cached")
    # With another seed, model() gives the frozen weight other values than the export has.
    with pytest.raises(trimtab.JobFailed, match="init.path gives head.weight other values") as failure:
        pool.submit(keys | {"init.path": start, "seed": 99}).wait()
    assert not failure.value.status.saved_step


def test_a_cache_of_a_trained_weight_is_refused_if_any_is_loaded(tmp_path, root, pool):
    keys = keys_of(CACHES.format("self.cache", "self.embedding.weight.detach().sum(1)"), tmp_path, root)
    pool.submit(keys).wait().export(start := root / "trained")
    with pytest.raises(trimtab.BadInput, match="the first pass leaves something .*`kept`"):
        pool.submit(keys | {"init.path": start})
