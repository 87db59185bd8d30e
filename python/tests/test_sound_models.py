"""Sound models that resemble those which test_what_a_job_gives.py stops, and unsound ones that resemble these."""

import shutil

import pytest
import torch
from research_models import Case
from test_research_models import assert_matches_or_is_stopped, pool, root  # noqa: F401
from test_what_a_job_gives import ALIAS, OTHER_ARGUMENT, STACKED, keys_of

import trimtab
from trimtab.torch import from_pretrained, set_current_step

SKIPS_IDLE_EXPERTS = STACKED.replace(
    "tokens, choices = torch.where", "if not note[number]: continue\n                tokens, choices = torch.where"
)
# Each expert is chosen at some position, also in the pass that builds the model, except for the first in step 5.
IDLE_IN_STEP_5 = (
    "scores = scores + F.one_hot(torch.arange(x.shape[1]).repeat(len(x)) % 4, 4);"
    "scores = scores * torch.tensor([current_step() != 5, 1, 1, 1])"
)
COUNTS = "note=torch.bincount(chosen.flatten(), minlength=4).tolist()"
OWN_OPTIMIZER = """
    import dataclasses

    KEPT = {{}}

    @dataclasses.dataclass(frozen=True, slots=True)
    class Statistics:
        mean: float

    def ramp():
        return KEPT.setdefault(current_step(), min(1.0, current_step() / 6))

    class MyNet(Net):
        def forward(self, tokens):
            logits = super().forward(tokens)
            {}
            return logits

    class Scaled(torch.optim.SGD):
        def step(self):
            for it in self.param_groups[0]["params"]:
                it.grad *= {}
            super().step()

    def optimizer(named):
        return Scaled([it for _, it in named], 0.1)
"""
KEEPS_STATISTICS = "KEPT['last'] = Statistics(logits.std().item())"
MEMOISED = OWN_OPTIMIZER + """
    LAST, LISTED = dict(step=None, value=None), []

    def last_ramp():
        if LAST["step"] != current_step():
            LAST.update(step=current_step(), value=min(1.0, current_step() / 6))
        return LAST["value"]

    def listed_ramp():
        while len(LISTED) <= current_step():
            LISTED.append(min(1.0, len(LISTED) / 6))
        return LISTED[current_step()]
"""
CASES = {
    "counts_with_an_idle_expert": Case(SKIPS_IDLE_EXPERTS.format(before=IDLE_IN_STEP_5, more=COUNTS)),
    "skipping_a_chosen_expert": Case(
        SKIPS_IDLE_EXPERTS.format(before="pass", more="note=[current_step() != 5, 1, 1, 1]"), OTHER_ARGUMENT + "step 5"
    ),
    "buffer_beside_a_weight": Case(
        ALIAS.format("self.head.weight.data, it = torch.ones(2, vocab, 32); self.register_buffer('table', it)", 0.01)
    ),
    "buffer_partly_within_a_weight": Case(
        ALIAS.format(
            "it = torch.ones(vocab + 8, 32); self.head.weight.data = it[8:]; self.register_buffer('table', it[:-8])", 0.01
        ),
        "table shares the memory of head.weight",
    ),
    "alias_that_only_an_evaluation_reads": Case(
        ALIAS.format("self.table = self.head.weight.detach()", "0.01 * (not self.training)"),
        "table shares the memory of head.weight",
    ),
    "frozen_statistics": Case(OWN_OPTIMIZER.format(KEEPS_STATISTICS, 1)),
    "frozen_statistics_that_an_update_reads": Case(
        OWN_OPTIMIZER.format(KEEPS_STATISTICS, "min(1, 1000 / KEPT.get('last', Statistics(1.0)).mean)"),
        "optimizer depends on.*`mean`",
    ),
    "memoised_schedule": Case(OWN_OPTIMIZER.format("logits = logits * ramp()", "ramp()")),
    "schedule_of_the_last_step": Case(MEMOISED.format("logits = logits * last_ramp()", "last_ramp()")),
    "schedule_in_a_list": Case(MEMOISED.format("logits = logits * listed_ramp()", "listed_ramp()")),
    "statistic_beside_a_memoised_schedule": Case(
        MEMOISED.format("KEPT['std'] = last_ramp() * logits.std().item()", "last_ramp() * min(1, 1000 / KEPT.get('std', 1))"),
        "optimizer depends on.*`std`",
    ),
    "statistic_in_the_place_of_a_memoised_schedule": Case(
        MEMOISED.format("LAST.update(step=current_step(), value=ramp() * min(1, 1000 / logits.std().item()))", "last_ramp()"),
        "optimizer depends on.*`value`",
    ),
    "statistics_in_a_list": Case(
        MEMOISED.format("LISTED.append(logits.std().item())", "min(1, 1000 / LISTED[-1])"), "optimizer depends on"
    ),
}


@pytest.mark.parametrize("name", CASES)
def test_a_model_is_stopped_only_if_a_job_would_compute_otherwise(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(CASES[name], tmp_path, root, pool)


PARTS_OF_A_TABLE = """
    class Hashed(nn.Embedding):
        def __init__(self, size, place):
            super().__init__(size, 256)
            self.register_buffer("factor", {})
            self.shift = torch.randn(256)

        def forward(self, tokens):
            return super().forward(tokens * self.factor % self.num_embeddings) + self.shift

    class MyNet(Net):
        def forward(self, tokens):
            return super().forward(tokens) + self.parts["small"](tokens) + self.parts["large"](tokens)

    def model(vocab, table):
        torch.manual_seed(7)
        net = MyNet(vocab)
        net.parts = nn.ModuleDict({{name: Hashed(size, place) for place, (name, size) in enumerate(table.items())}})
        return net
"""
TABLE = {"model.args.table": {"small": 31, "large": 101}}


DRAWN = {
    "python": "random.randint(1, 10**6)",
    "numpy": "int(numpy.random.randint(1, 10**6))",
    "list": "[torch.randint(1, 10**6, ()) for _ in range(2)]",
}


def with_factors(factors):
    code = PARTS_OF_A_TABLE.replace('self.register_buffer("factor", {})', "self.factors = {}").format(factors)
    return "\n    import numpy, random" + code.replace("self.factor ", "torch.tensor(self.factors).sum() ")


GENERATORS = """
    import numpy, random

    GENERATOR = numpy.random.default_rng(torch.initial_seed())

    def prime():
        while True:
            number = random.randrange(10**4, 10**6)
            if all(number % it for it in range(2, 1000)):
                return number

    def seeded(seed, place, draw):
        seed(1000 + place)
        return draw(1, 10**6)
"""
RANDOM_BUFFERS = {
    "prime": "torch.tensor(prime())",
    "own_generator": "torch.tensor(int(GENERATOR.integers(1, 10**6)))",
    "many_draws": "torch.tensor([random.randrange(1, 10**6) for _ in range(50257)])[:1]",
}
SEEDED_BUFFERS = {
    "numpy": "torch.tensor(seeded(numpy.random.seed, place, numpy.random.randint))",
    "python": "torch.tensor(seeded(random.seed, place, random.randint))",
}
BUFFERS_OF_A_DRAW_AND_THE_PLACE = {
    "seeded": "seeded(torch.manual_seed, place, lambda *bounds: torch.randint(*bounds, ()))",
    "shifted": "torch.randint(1, 10, ()) + 10 * place",
}


BUFFERS = ["torch.randint(1, 10**6, ())", "torch.tensor(place + 2)", *RANDOM_BUFFERS.values()]
BUFFERS += [*SEEDED_BUFFERS.values(), *BUFFERS_OF_A_DRAW_AND_THE_PLACE.values()]
FACTORS = [*DRAWN.values(), "place + 2", f"place + {DRAWN['python']}", f"{DRAWN['list']} + [torch.tensor(place)]"]
REPORTS_ITS_PARTS = """
    def placed(net):
        return float(sum(it.num_embeddings * place for place, it in enumerate(net.parts.values())))

    unreported = MyNet.forward
    MyNet.forward = lambda self, tokens: (log_metric("placed", placed(self)), unreported(self, tokens))[1]
"""
PARTS = [*map(PARTS_OF_A_TABLE.format, BUFFERS), *map(with_factors, FACTORS)]


@pytest.mark.parametrize("parts", PARTS, ids=range(len(PARTS)))
def test_the_parts_of_a_table_are_built_in_its_order_in_a_job_and_from_its_export(parts, tmp_path, root, pool):
    job = pool.submit(keys_of(GENERATORS + parts + REPORTS_ITS_PARTS, tmp_path, root) | TABLE).wait()
    assert job.steps().metrics[1] == {"placed": 101}
    job.export(tmp_path / "export")
    assert list(from_pretrained(tmp_path / "export").parts) == ["small", "large"]


def test_a_cache_of_a_constant_that_is_loaded_unchanged_is_accepted(tmp_path, root, pool):
    code = """
        class MyNet(Net):
            def __init__(self, vocab):
                super().__init__(vocab)
                self.frequencies, self.cache = nn.Parameter(torch.arange(vocab) / vocab, requires_grad=False), {}

            def forward(self, tokens):
                if "table" not in self.cache:
                    self.cache["table"] = self.frequencies.sin()
                return super().forward(tokens) + self.cache["table"]
    """
    pool.submit(keys := keys_of(code, tmp_path, root)).wait().export(start := root / "constant")
    pool.submit(keys | {"init.path": start}).wait()


def test_a_hook_on_stacked_experts_may_ask_for_the_step_to_print_it(tmp_path, root, pool):
    code = """
    def model(vocab):
        net = fill(MyNet(vocab))
        net.blocks[0].moe.experts.up.register_hook(lambda it: print(current_step(), it.norm()))
        return net
    """
    pool.submit(keys_of(STACKED.format(before="pass", more="") + code, tmp_path, root)).wait()


BEFORE_THE_CHOICE = {
    "in_one_step": "if current_step() == 5: log_metric('best', scores.topk(2).values)",
    "in_evaluation": "log_metric('best', (scores.max(-1) if self.training else scores.topk(2)).values)",
    "in_training": "if self.training: log_metric('best', scores.topk(2).values)",
}


@pytest.mark.parametrize("name", BEFORE_THE_CHOICE)
def test_a_router_may_make_the_same_call_as_its_choice_in_only_some_passes(name, tmp_path, root, pool):
    keys = keys_of(STACKED.format(before=BEFORE_THE_CHOICE[name], more=""), tmp_path, root)
    pool.submit(keys | {"balance": {}, "steps": 8}).wait().export(export := tmp_path / "export")
    shutil.copytree(export, plain := tmp_path / "plain")
    code = plain / "code" / "model.py"
    code.write_text(code.read_text().replace(BEFORE_THE_CHOICE[name], "pass"))
    set_current_step(5)
    assert torch.equal(*(from_pretrained(it)(torch.arange(128).view(4, 32)) for it in (export, plain)))


@pytest.mark.parametrize("when", ["current_step() > 4", "not self.training"])
def test_a_router_may_choose_in_an_earlier_line_in_only_some_passes(when, tmp_path, root, pool):
    before = f"other = (scores * torch.tensor([1, 0.9, 0.8, 0.7])).topk(2) if {when} else None; plain = scores.topk(2)"
    code = STACKED.format(before=before, more="").replace("chosen = scores.topk(2)", "chosen = other or plain")
    pool.submit(keys_of(code, tmp_path, root) | {"steps": 8}).wait()


def test_a_router_may_choose_in_another_line_from_some_step_on(tmp_path, root, pool):
    choice = "if current_step() < 5: gates, chosen = scores.topk(2)\n            if current_step() >= 5: gates, chosen = scores.topk(2)"
    code = STACKED.format(before="pass", more="").replace("gates, chosen = scores.topk(2)", choice)
    pool.submit(keys_of(code, tmp_path, root) | {"balance": {}, "steps": 8}).wait()


def test_a_view_of_a_weight_within_a_numpy_array_is_refused(tmp_path, root, pool):
    code = ALIAS.format("self.array = self.head.weight.detach().numpy()", 0.01)
    code = code.replace("self.table", "torch.from_numpy(self.array)")
    assert_matches_or_is_stopped(Case(code, "shares the memory of head.weight"), tmp_path, root, pool)


KEEPS = """
    import queue

    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            {}

        def forward(self, tokens):
            logits = super().forward(tokens)
            {}
            return logits
"""
PARTIAL = "self.kept = functools.partial(torch.mean, self.head.weight{}, 1)"
OF_THE_HEAD = "shares the memory of head.weight"
VIEWS = {
    "partial": Case(KEEPS.format(PARTIAL.format(".detach()"), "logits = logits + 0.01 * self.kept()"), OF_THE_HEAD),
    "object_of_a_library": Case(
        KEEPS.format(
            "self.kept = queue.Queue(); self.kept.put(memoryview(self.head.weight.detach().numpy()))",
            "logits = logits * (1 + 0.01 * self.kept.queue[0][0, 0])",
        ),
        OF_THE_HEAD,
    ),
    "metric": Case(KEEPS.format(PARTIAL.format(".detach()"), "log_metric('mean', self.kept())"), OF_THE_HEAD),
    "hook": Case(
        KEEPS.format(
            PARTIAL.format(".detach()"), "if self.training: logits.register_hook(lambda it: it * (1 + 0.01 * self.kept()))"
        ),
        OF_THE_HEAD,
    ),
    "last_steps": Case(
        KEEPS.format(PARTIAL.format(".detach()"), "if current_step() > 5: logits = logits + 100 * self.kept()"), OF_THE_HEAD
    ),
    "one_step": Case(
        KEEPS.format(PARTIAL.format(".detach()"), "if current_step() == 5: logits = logits + self.kept()"),
        "in step 5 " + OF_THE_HEAD,
    ),
    "metric_of_one_step": Case(
        KEEPS.format(PARTIAL.format(".detach()"), "if current_step() == 5: log_metric('mean', self.kept())"),
        "in step 5 " + OF_THE_HEAD,
    ),
    "write": Case(
        KEEPS.format(
            "self.kept = functools.partial(self.head.weight.detach().numpy().__imul__, 0.99)",
            "if current_step() > 6: self.kept()",
        ),
        "head.weight changes in the forward pass",
    ),
    "taken_by_an_expert_in_its_first_call": Case(
        """
        class MyExpert(SwiGlu):
            kept = None

            def forward(self, rows):
                if self.kept is None:
                    self.kept = self.down.weight.detach()
                return super().forward(rows) + 0.01 * rows @ self.kept
        """,
        r"shares the memory of blocks.0.moe.experts.\d.down.weight",
    ),
    "optimizer": Case(
        OWN_OPTIMIZER.format("pass", "1 + 0.01 * vars(it).get('kept', lambda: 0)()")
        + """
    def model(vocab):
        net = fill(MyNet(vocab))
        net.head.weight.kept = functools.partial(torch.abs, net.head.weight.detach())
        return net
        """,
        "that the optimizer reads shares the memory of a weight",
    ),
    "taken_by_a_pass": Case(
        KEEPS.format(
            "self.kept = None",
            "self.kept = self.head.weight.detach() if self.kept is None else self.kept; logits = logits + self.kept[:, 0]",
        )
    ),
    "the_weight_itself": Case(KEEPS.format(PARTIAL.format(""), "logits = logits + self.kept()")),
    "copy": Case(KEEPS.format(PARTIAL.format(".detach().clone().fill_(1)"), "logits = logits * self.kept()")),
    "weight_from_an_array": Case(
        KEEPS.format("self.array = torch.ones(32).numpy(); self.norm.weight.data = torch.from_numpy(self.array)", "pass")
    ),
}


@pytest.mark.parametrize("name", VIEWS)
def test_a_view_of_a_weight_is_refused_wherever_it_is_kept(name, tmp_path, root, pool):
    assert_matches_or_is_stopped(VIEWS[name], tmp_path, root, pool)


CONSTANT = """
    class MyNet(Net):
        def __init__(self, vocab):
            super().__init__(vocab)
            self.register_buffer("other", torch.randn(vocab))
            {}

        def forward(self, tokens):
            return super().forward(tokens) + self.other + {}
"""
BUFFER, FROZEN = "self.register_buffer('table', {}); ", "self.table = nn.Parameter({}, requires_grad=False); "
CONSTANTS = {
    "cache_of_a_parameter": (FROZEN + "self.kept = dict()", "self.kept.setdefault(0, self.table.sin())"),
    "cache_of_a_buffer": (BUFFER + "self.kept = dict()", "self.kept.setdefault(0, self.table.sin())"),
    "view_of_a_parameter": (FROZEN + "self.kept = functools.partial(torch.sin, self.table.detach())", "self.kept()"),
    "view_of_a_buffer": (BUFFER + "self.kept = functools.partial(torch.sin, self.table[:])", "self.kept()"),
}


@pytest.mark.parametrize("name", CONSTANTS)
def test_a_job_with_a_cache_or_a_view_of_a_constant_fails_only_if_another_is_loaded(name, tmp_path, root, pool):
    keys, (built, read) = [], CONSTANTS[name]
    for table in ("torch.ones(vocab)", "torch.arange(vocab) / vocab"):
        (folder := tmp_path / str(len(keys))).mkdir()
        keys.append(keys_of(CONSTANT.format(built.format(table), read), folder, root))
    pool.submit(keys[0]).wait().export(start := root / name)
    # The seed changes the other buffer, which is neither cached nor viewed.
    pool.submit(keys[0] | {"init.path": start, "seed": 99}).wait()
    with pytest.raises(trimtab.JobFailed, match="init.path gives table other values") as failure:
        pool.submit(keys[1] | {"init.path": start}).wait()
    assert not failure.value.status.saved_step


def test_a_model_that_compiles_itself_gets_the_step_as_the_trial_gave_it(tmp_path, root, pool):
    code = """
        @torch.compile(backend="eager")
        def scaled(it, scales):
            return it * scales.get(current_step(), 1.0)

        class MyNet(Net):
            def forward(self, tokens):
                log_metric("scale", scaled(torch.ones(()), {2: 3.0}))
                return super().forward(tokens)
    """
    assert pool.submit(keys_of(code, tmp_path, root)).wait().steps().metrics[2] == {"scale": 3}


def test_an_expert_may_call_a_compiled_function(tmp_path, root, pool):
    code = """
        @torch.compile
        def activation(gate, value):
            return F.silu(gate) * value

        class MyExpert(SwiGlu):
            def forward(self, rows):
                return self.down(activation(*self.up(rows).chunk(2, -1)))
    """
    pool.submit(keys_of(code, tmp_path, root)).wait()
