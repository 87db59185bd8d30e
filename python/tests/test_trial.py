"""What the trial of a user's model refuses, and what it must not. It runs in this process, without a pool."""

import json
import textwrap

import pytest
import torch
from test_own_models_at_length import HEADER

from trimtab.torch import UnsupportedModel
from trimtab.torch._worker.probe import describe
from trimtab.torch._worker.worker import Worker, build

JOB = {
    **dict(vocab=256, seed=1, steps=12, seq_len=16, trial_seq_len=16, chunk_sequences=2, args={}),
    **dict(compile=False, has_aux_loss=False, overrides_choices=True, is_trial=True, predates_check=False),
    "memory_bytes": 1 << 32,
    "optimizer": dict(
        kind="adamw", lr=0.01, betas=[0.9, 0.95], eps=1e-8, weight_decay=0.1, decay_norms=False
    ),
}

# Each has the words of its refusal, its code, and perhaps what it changes in the job.
REFUSED = {
    "teacher_that_follows_its_student": ("teacher.weight changes in the forward pass", """
        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.teacher = nn.Linear(32, 256, bias=False).requires_grad_(False)

            def forward(self, tokens):
                self.teacher.weight.data = self.teacher.weight.data.lerp(self.head.weight.data, 0.05)
                return super().forward(tokens)
        """),
    "clamp_that_changes_nothing_yet": ("head.weight changes in the forward pass", """
        class MyNet(Net):
            def forward(self, tokens):
                self.head.weight.data.clamp_(-9, 9)
                return super().forward(tokens)
        """),
    "merge_for_evaluation": (r"head.weight changes .* eval\(\)", """
        class MyNet(Net):
            def train(self, mode=True):
                if mode != self.training:
                    self.head.weight.data += 0.0
                return super().train(mode)
        """),
    "schedule_in_the_experts_attributes": ("attribute blocks.0.experts.0.scale changes in step 11", """
        class MyBlock(Block):
            def forward(self, x):
                for expert in self.experts:
                    expert.scale = min(1.0, 6 / current_step())
                return super().forward(x)
        """),
    "schedule_in_a_global_of_the_experts": ("global variable SLOPE changes", """
        SLOPE = 1.0

        class Leaky(Expert):
            def forward(self, rows):
                return self.down(F.leaky_relu(self.up(rows), SLOPE))

        class MyBlock(Block):
            def __init__(self):
                super().__init__(Leaky)

            def forward(self, x):
                global SLOPE
                SLOPE = min(1.0, 6 / current_step())
                return super().forward(x)
        """),
    "counter_from_another_file": (r"counter\['calls'\] changes from one forward pass to the next", """
        from beside import Counter

        class MyBlock(Block):
            def __init__(self):
                super().__init__()
                self.counter = Counter()

            def forward(self, x):
                self.counter.calls += 1
                return super().forward(x)
        """),
    "schedule_in_a_closure_of_the_experts": (r"variable slope in model\(\).* changes", """
        def model(vocab):
            slope = 1.0

            class Leaky(Expert):
                def forward(self, rows):
                    return self.down(F.leaky_relu(self.up(rows), slope))

            def schedule(*_):
                nonlocal slope
                slope = 1 / current_step()

            net = Net(vocab, [Block(Leaky)])
            net.register_forward_pre_hook(schedule)
            return net
        """),
    "schedule_in_a_class_that_the_experts_read": (r"variable Settings\['slope'\] changes", """
        class Settings:
            slope = 1.0

        class Leaky(Expert):
            def forward(self, rows):
                return self.down(F.leaky_relu(self.up(rows), Settings.slope))

        class MyNet(Net):
            def forward(self, tokens):
                Settings.slope = 1 / current_step()
                return super().forward(tokens)

        MyBlock = lambda: Block(Leaky)
        """),
    "late_mixing_beside_a_term_of_each_chunk": ("mixes sequences in step 12", """
        class MyNet(Net):
            def forward(self, tokens):
                x = self.embedding(tokens)
                add_loss("balance", x.mean((0, 1)).square().sum())
                return self.head(self.blocks(x + x.mean(0) * (current_step() > 5)))
        """),
    "count_in_a_default_argument": (r"default arguments of MyNet.forward\(\).* counts passes", """
        class MyNet(Net):
            def forward(self, tokens, calls=[0]):
                calls[0] += 1
                return super().forward(tokens) * (1 + (calls[0] > 1000))
        """),
    "experts_that_a_schedule_freezes": ("blocks.0.experts.0.down.weight is replaced, frozen or unfrozen", """
        class MyBlock(Block):
            def forward(self, x):
                self.experts.requires_grad_(current_step() <= 5)
                return super().forward(x)
        """),
    "gradient_injected_beside_autocast": ("in float32.*gradient of blocks.1.router.weight.*add_loss", """
        class Inject(torch.autograd.Function):
            forward = staticmethod(lambda ctx, x, loss: x.clone())
            backward = staticmethod(lambda ctx, gradient: (gradient, torch.ones(())))

        def inject(_, args, logits):
            return Inject.apply(logits, 1e-3 * logits.logsumexp(-1).square().mean())

        class MyBlock(Block):
            def __init__(self):
                super().__init__()
                self.router.register_forward_hook(inject)

        def loss(model, inputs, targets):
            x = model.blocks(model.embedding(inputs))
            with torch.autocast("cpu", torch.bfloat16):
                return token_losses(model.head(x).float(), targets)
        """),
    "mixing_beyond_a_short_sequence": ("128 tokens in a sequence.*mixes sequences", """
        class MyNet(Net):
            def forward(self, tokens):
                first, *later = self.embedding(tokens).split(64, 1)
                return self.head(self.blocks(torch.cat([first, *(it - it.mean(0) / 2 for it in later)], 1)))
        """, dict(seq_len=128, trial_seq_len=128)),
    "compiled_step_as_a_key": ("looked up in a dictionary", """
        class MyNet(Net):
            def forward(self, tokens):
                return super().forward(tokens) * {2: 0.5}.get(current_step() // 3, 1.0)
        """, dict(compile=True)),
    "optimizer_state_that_appears_late": ("in step 8, the optimizer's state has other keys", """
        class Averaging(torch.optim.AdamW):
            def step(self):
                super().step()
                for it in self.param_groups[0]["params"]:
                    if self.state[it]["step"] >= 8:
                        self.state[it].setdefault("average", it.detach().clone()).lerp_(it.detach(), 0.1)

        def optimizer(named):
            return Averaging([it for _, it in named])
        """),
    "optimizer_that_counts_in_a_closure": ("in step 7, the optimizer's update depends on something", """
        def optimizer(named):
            made, steps = torch.optim.SGD([it for _, it in named], lr=0.1), itertools.count(1)
            made.register_step_pre_hook(lambda *_: made.param_groups[0].update(lr=0.1 / (1 + (next(steps) > 6))))
            return made
        """),
    "optimizer_that_changes_the_model_late": ("optimizer changes the model's scale", """
        class MyNet(Net):
            scale = 1.0

            def forward(self, tokens):
                return super().forward(tokens) * self.scale

        def optimizer(named):
            made = torch.optim.SGD([it for _, it in named])
            made.register_step_post_hook(lambda *_: current_step() == 6 and setattr(MyNet, "scale", 0.5))
            return made
        """),
    "global_count_that_matters_late": (r"global variable SEEN\['passes'\] counts passes", """
        SEEN = {"passes": 0}

        class MyNet(Net):
            def forward(self, tokens):
                SEEN["passes"] += 1
                return super().forward(tokens) / (1 + (SEEN["passes"] > 1000))
        """),
    "metric_through_an_object_of_another_package": ("metric square depends on the other passes", """
        import collections
        KEPT = collections.UserDict()

        class MyNet(Net):
            def forward(self, tokens):
                KEPT["square"] = (x := self.embedding(tokens)).detach().square().mean()
                logits = self.head(self.blocks(x))
                log_metric("square", KEPT["square"])
                return logits
        """),
}  # fmt: skip

ACCEPTED = {
    "schedule_that_every_pass_assigns": ("""
        class MyBlock(Block):
            def __init__(self):
                super().__init__()
                self.scale, self.settings, self.dropout = 1.0, {"scale": 1.0}, nn.Dropout(0.0)

            def forward(self, x):
                self.scale = self.settings["scale"] = min(1.0, 6 / current_step())
                self.dropout.p = 0.1 * (current_step() > 5)
                return self.scale * self.settings["scale"] * self.dropout(super().forward(x))
        """,),
    "switch_that_stays_thrown": ("""
        class MyNet(Net):
            scale = 1.0

            def forward(self, tokens):
                if current_step() >= 5:
                    self.scale = 0.5
                return super().forward(tokens) * self.scale
        """,),
    "caches_that_grow_with_the_length": ("""
        MASKS = {}

        class MyBlock(Block):
            def __init__(self):
                super().__init__()
                self.length, self.table = 64, torch.arange(64.0).cos()

            def forward(self, x):
                if (length := x.shape[1]) > self.length:
                    self.length, self.table = length, torch.arange(float(length)).cos()
                mask = MASKS.setdefault(length, torch.ones(length, 1))
                return super().forward(x + mask * self.table[:length, None])
        """, dict(seq_len=128, trial_seq_len=128)),
    "terms_in_a_list_that_each_pass_empties": ("""
        import time

        BEGAN = time.perf_counter_ns()

        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.terms = []

            def forward(self, tokens):
                self.terms.clear()
                x = self.embedding(tokens)
                for block in self.blocks:
                    self.terms.append((x := block(x)).square().mean())
                add_loss("size", 0.01 * sum(self.terms))
                log_metric("clock", time.perf_counter_ns() - BEGAN)
                return self.head(x)
        """,),
    "experts_that_keep_notes_and_follow_the_mode": ("""
        class Noting(Expert):
            cache = None

            def train(self, mode=True):
                self.scale = 1.0 if mode else 0.9
                return super().train(mode)

            def forward(self, rows):
                self.cache = torch.ones(32) if self.cache is None else self.cache
                self.last = rows.detach().norm()
                return super().forward(rows) * self.cache

        MyBlock = lambda: Block(Noting)
        """,),
    "autocast_weight_norm_and_checkpointing": ("""
        from torch.utils.checkpoint import checkpoint

        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.more = nn.utils.parametrizations.weight_norm(nn.Linear(32, 32))
                self.register_buffer("offset", torch.ones(32, dtype=torch.bfloat16))

            def forward(self, tokens):
                with torch.autocast("cpu", torch.bfloat16):
                    x = checkpoint(self.blocks, self.more(self.embedding(tokens)).float(), use_reentrant=False)
                    return self.head(x + self.offset).float()
        """,),
    "global_count_that_is_only_printed": ("""
        PASSES = 0

        class MyNet(Net):
            def forward(self, tokens):
                global PASSES
                print(PASSES := PASSES + 1)
                return super().forward(tokens)
        """,),
    "scripted_and_compiled_parts": ("""
        MyBlock = lambda: nn.Sequential(torch.jit.script(nn.Linear(32, 32)), torch.compile(nn.Linear(32, 32)), Block())
        """,),
    "weight_that_a_schedule_detaches": ("""
        class MyNet(Net):
            def forward(self, tokens):
                weight = self.head.weight if current_step() <= 5 else self.head.weight.detach()
                return F.linear(self.blocks(self.embedding(tokens)), weight)
        """,),
    "schedule_with_dropout_and_a_term_of_each_chunk": ("""
        class MyNet(Net):
            def forward(self, tokens):
                x = self.embedding(tokens) * min(1, current_step() / 4)
                add_loss("balance", x.mean((0, 1)).square().sum())
                return self.head(self.blocks(F.dropout(x, 0.5, self.training)))
        """,),
    "classes_of_every_kind_and_a_cache_in_one": ("""
        import abc, dataclasses, enum, typing

        class Kind(enum.Enum):
            PLAIN, GATED = 1, 2

        class Pair(typing.NamedTuple):
            first: int = 1

        @dataclasses.dataclass(frozen=True, slots=True)
        class Config(abc.ABC):
            kind: Kind = Kind.PLAIN
            pair: Pair = Pair()

        class Same(torch.autograd.Function):
            forward = backward = staticmethod(lambda context, it: it.clone())

        CONFIG = Config()

        class MyNet(Net):
            tables = {}

            def forward(self, tokens):
                table = MyNet.tables.setdefault(tokens.shape[1], torch.arange(tokens.shape[1])[:, None].sin())
                return self.head(self.blocks(Same.apply(self.embedding(tokens)) + CONFIG.pair.first * table))
        """,),
    "compiled_schedule": ("""
        class MyNet(Net):
            def forward(self, tokens):
                return super().forward(tokens) * min(1.0, current_step() / 5) * (1 + (current_step() in (2, 3)))
        """, dict(compile=True)),
    "two_optimizers_of_which_one_is_random": ("""
        def optimizer(named):
            noisy = torch.optim.AdamW([it for _, it in named if it.ndim != 2])

            @torch.no_grad()
            def shake(it, *_):
                for weight in it.param_groups[0]["params"]:
                    weight += 1e-3 * torch.randn_like(weight)

            noisy.register_step_post_hook(shake)
            return [torch.optim.Muon([it for _, it in named if it.ndim == 2]), noisy]
        """,),
}  # fmt: skip


@pytest.fixture
def trial(tmp_path, monkeypatch):
    def trial(code, changes={}, header=HEADER):
        (tmp_path / "model.py").write_text(header + textwrap.dedent(code))
        (tmp_path / "beside.py").write_text(
            "class Counter:\n    def __init__(self):\n        self.calls = 0\n"
        )
        monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
        job = JOB | changes
        return describe(Worker(build(job), job))["ok"]["probe"]

    return trial


@pytest.mark.parametrize("name", REFUSED)
def test_what_a_job_would_train_wrongly_is_refused_with_its_cause(name, trial):
    words, *case = REFUSED[name]
    with pytest.raises(UnsupportedModel, match=words):
        trial(*case)


@pytest.mark.parametrize("name", ACCEPTED)
def test_what_only_looks_like_that_is_accepted(name, trial):
    trial(*ACCEPTED[name])


@pytest.mark.parametrize("gates, is_sound", [("scores.amax(-1, keepdim=True)", False), ("scores.gather(-1, chosen)", True)])
def test_the_trial_of_a_job_without_a_capacity_says_whether_a_fork_may_have_one(gates, is_sound, trial):
    code = f"""
        class MyBlock(nn.Module):
            def __init__(self):
                super().__init__()
                self.router, self.experts = nn.Linear(32, 4), Experts(Expert, count=4, top_k=1)

            def forward(self, x):
                scores = self.router(x).softmax(-1)
                chosen = self.experts.choose(scores)
                return x + self.experts(x, chosen, {gates})
        """
    bears = json.loads(trial(code, {"overrides_choices": False})["observed"])["bears"]
    assert bears == ["bf16", "int8"] + ["other_choices"] * is_sound


def test_the_trial_offers_detached_metrics_only_to_a_compiled_job(trial):
    offers = [json.loads(trial("", {"compile": it})["observed"]).get("may_detach_metrics") for it in (True, False)]
    assert offers == [True, None]


SETS_ITS_RATE = """
def optimizer(named):
    made = torch.optim.SGD([it for _, it in named], momentum=0.9)
    made.register_step_pre_hook(lambda it, *_: it.param_groups[0].update(lr=0.1 / current_step()))
    return made
"""


@pytest.mark.parametrize(
    "code, layout",
    [("", ([[16704, 33414]], 2048)), (SETS_ITS_RATE, ([[16704, 16704]], 2048))],
    ids=["muon", "own"],
)
def test_a_job_from_before_the_guard_keeps_the_layout_that_4fcd48e_found(code, layout, trial):
    job = dict(is_trial=False, optimizer=JOB["optimizer"] | dict(kind="muon", muon_momentum=0.95))
    old, new = trial(code, job), trial(code, job | dict(observed="{}"))
    assert (old["chunks"], old["expert_optimizer_values"]) == layout and new["chunks"] != old["chunks"]


@pytest.mark.parametrize("has_guard", [True, False])
@pytest.mark.parametrize(
    "first, assign, read",
    [
        ("1.0", "KEPT = factor", "KEPT"),
        ("{}", "KEPT['factor'] = factor", "KEPT['factor']"),
        ("[]", "KEPT.append(factor)", "len(KEPT) * KEPT.pop(0)"),
        ("torch.ones(())", "KEPT.fill_(factor)", "KEPT"),
        ("torch.ones(()).numpy()", "KEPT.fill(factor)", "float(KEPT)"),
    ],
)
def test_passes_that_take_turns_each_read_the_global_variable_that_they_assigned(first, assign, read, has_guard, trial, monkeypatch):
    code = f"""
        from trimtab.torch import current_step
        KEPT = {first}

        class MyNet(Net):
            def forward(self, tokens):
                global KEPT
                factor = current_step() / 4
                {assign}
                logits = super().forward(tokens)
                return {read} * logits
        """
    observed, tokens_BS = trial(code)["observed"], torch.arange(16)[None]
    job = JOB | {"is_trial": False} | ({"observed": observed} if has_guard else {})
    worker = Worker(build(job), job)
    alone, interrupted, other = (worker.start_pass(1, it, tokens_BS, tokens_BS, False) for it in (3, 3, 4))
    worker.run_without_host(alone)
    advance = worker.advance

    def advance_with_a_turn_of_the_other(*arguments):
        monkeypatch.setattr(worker, "advance", advance)
        stop = advance(*arguments)
        worker.run_without_host(other)
        return stop

    monkeypatch.setattr(worker, "advance", advance_with_a_turn_of_the_other)
    worker.run_without_host(interrupted)
    assert interrupted.this.losses == alone.this.losses != other.this.losses


def test_a_rope_that_follows_the_length_leaves_a_stock_class_its_bits(tmp_path, monkeypatch):
    code = """
        import transformers

        def model(vocab, kind):
            sizes = dict(hidden_size=32, num_hidden_layers=1, num_experts=8, intermediate_size=32, num_attention_heads=2)
            rope = dict(rope_type=kind, factor=1.0, rope_theta=1e4)
            config = transformers.OlmoeConfig(vocab_size=vocab, eos_token_id=0, rope_parameters=rope, **sizes)
            return transformers.OlmoeForCausalLM(config)
        """
    (tmp_path / "model.py").write_text(textwrap.dedent(code))
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))

    def gradients(kind):
        job, found = JOB | {"is_trial": False, "observed": "{}", "args": {"kind": kind}}, []
        worker, tokens_BS = Worker(build(job), job), torch.arange(16)[None]
        worker.take_gradient = lambda weight, first, gradient: found.append(gradient.to_dense().flatten())
        worker.run_without_host(worker.start_pass(1, 1, tokens_BS, tokens_BS, True))
        return torch.cat(found)

    assert torch.equal(gradients("dynamic"), gradients("linear"))


def test_a_global_switch_around_the_experts_is_stopped(trial):
    code = """
        FACTOR = 1.0

        class Scaled(Expert):
            def forward(self, rows):
                return FACTOR * super().forward(rows)

        class MyBlock(Block):
            def __init__(self):
                super().__init__(Scaled)

            def forward(self, x):
                global FACTOR
                usual, FACTOR = FACTOR, 3.0 if current_step() == 7 else FACTOR
                x, FACTOR = super().forward(x), usual
                return x
        """
    job = JOB | {"is_trial": False, "observed": trial(code)["observed"]}
    worker, tokens_BS = Worker(build(job), job), torch.arange(16)[None]
    worker.run_without_host(worker.start_pass(1, 6, tokens_BS, tokens_BS, True))
    with pytest.raises(UnsupportedModel, match="the global variable FACTOR is changed around"):
        worker.run_without_host(worker.start_pass(1, 7, tokens_BS, tokens_BS, True))


READ_BY_EXPERTS = """
    FACTOR = {first}

    def scaled(rows):
        return {read} * rows

    class Scaled(Expert):
        def forward(self, rows):
            return scaled(super().forward(rows))

    class MyBlock(Block):
        def __init__(self):
            super().__init__(Scaled)

        def forward(self, x):
            global FACTOR
            {assign}
            return super().forward(x)
    """


@pytest.mark.parametrize(
    "first, assign, read, factors",
    [
        ("1.0", "FACTOR = current_step() / 2", "FACTOR", [3.0, 2.5, 1.0]),
        ("{}", "FACTOR['now'] = current_step() / 2", "FACTOR.get('now', 1)", [3.0, 2.5, 1.0]),
        ("torch.ones(())", "FACTOR.fill_(current_step() / 2)", "float(FACTOR)", [3.0, 2.5, 1.0]),
        ("True", "FACTOR = self.training", "(1 if FACTOR else 4)", [1.0, 4.0, 1.0]),
    ],
)
def test_experts_read_what_a_pass_of_their_step_assigns_in_a_worker_that_has_run_none(first, assign, read, factors, trial):
    code = READ_BY_EXPERTS.format(first=first, assign=assign, read=read)
    job = JOB | {"is_trial": False, "observed": trial(code)["observed"]}
    worker, found = Worker(build(job), job), []
    for step, is_training in 2 * [(6, True), (5, False), (2, True)]:
        with worker.expert_variables.given(step, is_training, 0):
            found.append(worker.model.code.scaled(1.0))
    assert found == 2 * factors


def test_the_backward_pass_of_experts_reads_what_is_assigned_after_their_layer(trial):
    code = """
        GAIN = 1.0
        class Gain(torch.autograd.Function):
            @staticmethod
            def forward(ctx, rows):
                return rows.clone()
            @staticmethod
            def backward(ctx, gradient):
                return GAIN * gradient
        class Scaled(Expert):
            def forward(self, rows):
                return super().forward(Gain.apply(rows))
        class MyBlock(Block):
            def __init__(self):
                super().__init__(Scaled)
            def forward(self, x):
                global GAIN
                y = super().forward(x)
                GAIN = current_step() / 2
                return y
        """
    job = JOB | {"is_trial": False, "observed": trial(code)["observed"]}
    worker = Worker(build(job), job)
    with worker.expert_variables.given(6, True, 0) as begin_backward:
        begin_backward()
        assert worker.model.code.GAIN == 3.0


def test_experts_that_read_what_only_some_passes_of_a_step_assign_are_stopped(trial):
    assign = "FACTOR = current_step() / 2 + (len(x) == 5)"
    code = READ_BY_EXPERTS.format(first="1.0", assign=assign, read="FACTOR")
    job = JOB | {"is_trial": False, "observed": trial(code)["observed"]}
    worker, tokens_BS = Worker(build(job), job), torch.arange(80).view(5, 16)
    worker.run_without_host(worker.start_pass(1, 3, tokens_BS[:4], tokens_BS[:4], True))
    with pytest.raises(UnsupportedModel, match="the global variable FACTOR is changed around"):
        worker.run_without_host(worker.start_pass(1, 3, tokens_BS, tokens_BS, True))


def test_a_job_whose_trial_did_not_see_methods_may_still_choose_one_late(tmp_path, monkeypatch):
    code = """
        class Kernels:
            def finish(logits):
                Kernels.finish = lambda logits: logits
                return logits

        class MyNet(Net):
            def forward(self, tokens):
                return Kernels.finish(super().forward(tokens))
        """
    (tmp_path / "model.py").write_text(HEADER + textwrap.dedent(code))
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))
    job, tokens_BS = JOB | {"is_trial": False, "observed": '{"variables":["Kernels"]}'}, torch.arange(16)[None]
    worker = Worker(build(job), job)
    worker.run_without_host(worker.start_pass(1, 1, tokens_BS, tokens_BS, False))


def test_only_a_job_whose_trial_did_not_see_methods_may_replace_an_object_with_its_like(
    tmp_path, monkeypatch
):
    code = """
        import datetime
        LAST = datetime.datetime(2000, 1, 1)

        class MyNet(Net):
            def forward(self, tokens):
                global LAST
                LAST += datetime.timedelta(seconds=1)
                return super().forward(tokens)
        """
    (tmp_path / "model.py").write_text(HEADER + textwrap.dedent(code))
    monkeypatch.setenv("TRIMTAB_CODE", str(tmp_path))

    def run_a_pass(observed):
        job, tokens_BS = JOB | {"is_trial": False, "observed": observed}, torch.arange(16)[None]
        worker = Worker(build(job), job)
        worker.run_without_host(worker.start_pass(1, 1, tokens_BS, tokens_BS, False))

    run_a_pass('{"variables":["LAST"]}')
    with pytest.raises(UnsupportedModel, match="variable LAST changes in step 1"):
        run_a_pass('{"variables":["LAST"],"sees_methods":true}')
