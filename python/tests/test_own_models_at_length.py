"""Users' own models in which something happens that three short steps in float32 do not show."""

import json
import textwrap

import pytest
import torch
from own_model_cases import COMMON, OWN, STOCK
from safetensors.torch import load_file
from test_plain_pytorch import EPS, KEYS, RATE, VOCAB, WEIGHT_TOLERANCE, prepare_data

import trimtab
from trimtab.job import table
from trimtab.torch import _reporting
from trimtab.torch._model import import_code

STEPS = 8
HEADER = f"""{COMMON}{OWN}
from trimtab.torch import add_loss, current_step, log_metric

MyBlock, MyNet = Block, Net

def model(vocab):
    net = MyNet(vocab, [MyBlock(), MyBlock()])
    fill(net.named_parameters())
    return net
"""


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("at_length")
    prepare_data(root)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture
def keys_of(root, tmp_path, monkeypatch):
    """Writes a model.py, and returns the keys of a job that neither steers, drops, clips nor rounds."""
    monkeypatch.setattr(_reporting._Now, "step_outside", None)

    def keys_of(code):
        (tmp_path / "code").mkdir()
        (tmp_path / "code" / "model.py").write_text(HEADER + textwrap.dedent(code))
        return KEYS | {"steps": STEPS, "data.path": root / "data", "model.code": tmp_path / "code"}

    return keys_of


def by_default(keys):
    return {key: it for key, it in keys.items() if key not in ("exchange.precision", "balance")}


def assert_as_plain(job, keys, tolerance=WEIGHT_TOLERANCE):
    code, batches = import_code(keys["model.code"]), trimtab.Batches(keys)
    net = code.model(VOCAB)
    before = {name: it.detach().clone() for name, it in net.named_parameters()}
    if make := getattr(code, "optimizer", None) or getattr(code, "as_documented", None):
        made = make(list(net.named_parameters()))
    else:
        made = torch.optim.AdamW(net.parameters(), RATE, (0.9, 0.95), EPS, weight_decay=0)
    for step in range(1, keys["steps"] + 1):
        trimtab.torch.set_current_step(step)
        tokens = torch.from_numpy(batches.train(step).tokens)
        code.token_losses(net(tokens[:, :-1]), tokens[:, 1:]).mean().backward()
        for optimizer in made if isinstance(made, list) else [made]:
            optimizer.step()
        net.zero_grad()
    job.wait().export(folder := keys["model.code"].with_name("export"))
    found = load_file(folder / "model.safetensors")
    for name, wanted in net.named_parameters():
        assert (found[name] - wanted).norm() <= tolerance * (wanted - before[name]).norm() + 1e-6, name


def test_groups_that_are_ranked_by_their_best_expert_give_no_gate_of_zero(pool, keys_of):
    keys = keys_of("""
        import transformers

        def report(_, args, output):
            log_metric("zeros", output[1] == 0)
            log_metric("groups", F.one_hot(output[2] // 4, 8).any(1).sum(1).max())

        def model(vocab):
            net = transformers.DeepseekV2ForCausalLM(transformers.DeepseekV2Config(
                vocab_size=vocab, hidden_size=32, num_hidden_layers=2, num_attention_heads=2, num_key_value_heads=2,
                kv_lora_rank=16, q_lora_rank=16, qk_nope_head_dim=8, qk_rope_head_dim=8, v_head_dim=16,
                moe_intermediate_size=24, n_shared_experts=1, first_k_dense_replace=0, n_routed_experts=32,
                num_experts_per_tok=6, topk_method="group_limited_greedy", n_group=8, topk_group=3))
            for layer in net.model.layers:
                layer.mlp.gate.register_forward_hook(report)
            return net
        """)
    metrics = pool.submit(by_default(keys)).wait().steps().metrics
    assert all(it["zeros"] == 0 and it["groups"] <= 3 for it in metrics)


def test_a_mask_that_a_bias_would_lift_is_refused(pool, keys_of):
    keys = keys_of("""
        class MyBlock(Block):
            def forward(self, x):
                scores = self.router(x).sigmoid()
                scores = scores * (scores > scores.amin(-1, keepdim=True))
                chosen = self.experts.choose(scores)
                return x + self.experts(x, chosen, scores.gather(-1, chosen))
        """)
    with pytest.raises(trimtab.BadInput, match="blocks.0.experts masks some of its experts"):
        pool.submit(by_default(keys))


def test_the_default_precision_rounds_no_buffer_and_no_weight(pool, keys_of):
    keys = keys_of("""
        FREQUENCIES = 10000 ** -(torch.arange(16) / 16)

        class MyBlock(Block):
            def __init__(self):
                super().__init__()
                self.frozen = nn.Parameter(FREQUENCIES.clone(), requires_grad=False)
                self.register_buffer("inv_freq", FREQUENCIES.clone())
                self.register_buffer("mask", torch.full((8, 8), -1e9).triu(1))

            def forward(self, x):
                log_metric("error", (torch.stack([self.inv_freq, self.frozen]) - FREQUENCIES).abs().max())
                return super().forward(x)
        """)
    assert [it["error"] for it in pool.submit(by_default(keys)).wait().steps().metrics] == [0] * STEPS


def test_a_scheduler_on_the_optimizer_is_refused(pool, keys_of):
    keys = keys_of("""
        def optimizer(named):
            made = torch.optim.AdamW([it for _, it in named], lr=0.01)
            warm_up = torch.optim.lr_scheduler.LinearLR(made, start_factor=0.01, total_iters=5)
            made.register_step_post_hook(lambda *_: warm_up.step())
            return made
        """)
    with pytest.raises(trimtab.BadInput, match="attaches a scheduler"):
        pool.submit(keys)


@pytest.mark.parametrize(
    "hook",
    [
        'post_hook(lambda it, *_: it.param_groups[0].update(lr=0.7 * it.param_groups[0]["lr"]))',
        "pre_hook(lambda *_: made.param_groups[0].update(lr=0.01 / current_step()))",
    ],
    ids=["decayed", "through_a_closure"],
)
def test_a_rate_that_the_optimizer_sets_is_kept_whatever_the_jobs_schedule(hook, pool, keys_of):
    keys = keys_of(f"""
        def optimizer(named):
            made = torch.optim.AdamW([it for _, it in named], lr=0.01, eps=1e-4)
            made.register_step_{hook}
            return made
        """)
    assert_as_plain(pool.submit(keys, set={"optimizer.warmup_steps": 4}), keys)


IN_STEP_5 = {
    "attribute": ("self.scale = 0.5", "attribute blocks.0.scale changes in step 5"),
    "new_attribute": ("self.is_late = True", "attribute blocks.0.is_late changes in step 5"),
    "buffer": ("self.mask = 0 * self.mask", "blocks.0.mask is a buffer that changes in step 5"),
    "weight_written": (
        "self.router.weight.data.mul_(0.5)",
        "blocks.0.router.weight changes in the forward pass",
    ),
    "choices": ("chosen = (chosen + 1) % 4", "layer 0 did not get the choices"),
    "second_call": ("self.experts.choose(scores)", "layer 0 was called twice"),
}


@pytest.mark.parametrize("name", IN_STEP_5)
def test_what_the_trial_cannot_see_fails_the_job_by_name_before_its_step_is_saved(name, pool, keys_of):
    change, words = IN_STEP_5[name]
    keys = keys_of(f"""
        class MyBlock(Block):
            scale = 1.0

            def __init__(self):
                super().__init__()
                self.register_buffer("mask", torch.ones(32))

            def forward(self, x):
                scores = self.router(x).sigmoid()
                chosen = self.experts.choose(scores)
                if current_step() == 5:
                    {change}
                rows = self.scale * x * self.mask * (1 + hasattr(self, "is_late"))
                return x + self.experts(rows, chosen, scores.gather(-1, chosen))
        """)
    with pytest.raises(trimtab.JobFailed, match=words) as failure:
        pool.submit(keys).wait()
    assert failure.value.status.saved_step <= 4


def test_a_weight_that_a_schedule_detaches_is_skipped_in_those_steps(pool, keys_of):
    keys = keys_of("""
        class MyBlock(Block):
            def forward(self, x):
                scores = self.router(x).sigmoid()
                chosen = self.experts.choose(scores)
                if current_step() in (1, 5, 7, 8):
                    scores = scores.detach()
                return x + self.experts(x, chosen, scores.gather(-1, chosen))
        """)
    assert_as_plain(pool.submit(keys), keys)


def test_a_weight_has_no_state_until_its_first_gradient_even_if_that_is_zero(pool, keys_of):
    keys = keys_of("""
        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.late, self.table = nn.Linear(32, 32, bias=False), nn.Embedding(4096, 32)

            def forward(self, tokens):
                x = self.embedding(tokens) + (current_step() > 1) * self.table(tokens)
                return self.head(self.blocks(x + self.late(x) if current_step() > 3 else x))

        def optimizer(named):
            return torch.optim.SGD([it for _, it in named], 0.1, momentum=0.9, dampening=0.5)
        """)
    assert_as_plain(pool.submit(keys), keys)


def test_a_log_of_any_length_passes_the_guard(pool, keys_of):
    keys = keys_of("""
        LOG = []

        class MyNet(Net):
            def forward(self, tokens, by_step={}):
                LOG.extend(range(600 * (current_step() in (4, 5, 6))))
                by_step[current_step()] = "done"
                return super().forward(tokens)
        """)
    assert_as_plain(pool.submit(keys), keys)


def test_a_layer_that_is_skipped_late_is_named(pool, keys_of):
    keys = keys_of("""
        class MyNet(Net):
            def forward(self, tokens):
                return self.head(self.blocks[: 1 if current_step() == 5 else 2](self.embedding(tokens)))
        """)
    with pytest.raises(trimtab.JobFailed, match="layer 1 was skipped"):
        pool.submit(keys).wait()


def test_a_schedule_and_a_periodic_metric_in_attributes_pass_the_guard(pool, keys_of):
    keys = keys_of("""
        class MyBlock(Block):
            scale, size = 1.0, None

            def forward(self, x):
                if current_step() >= 3:
                    self.scale = 0.5
                if current_step() == 5:
                    self.size = x.detach().norm()
                    log_metric("size", self.size)
                return self.scale * super().forward(x)
        """)
    assert_as_plain(pool.submit(keys), keys)


def test_each_pass_has_the_dictionaries_of_its_modules_for_itself(pool, keys_of):
    keys = keys_of("""
        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.statistics = {}

            def forward(self, tokens):
                self.statistics["sum"] = tokens.sum()
                logits = super().forward(tokens)
                log_metric("error", (self.statistics["sum"] - tokens.sum()).abs())
                return logits
        """)
    job = pool.submit(keys, set={"steps": 2, "hosts": 1, "tokens_per_step": 4096, "torch.chunk_tokens": 32})
    assert [it["error"] for it in job.wait().steps().metrics] == [0, 0]


def test_muon_takes_the_routers_and_a_layers_matrix_of_the_vocabularys_size(pool, keys_of):
    keys = keys_of("""
        MyBlock = lambda: nn.Sequential(nn.Linear(32, 256, False), nn.GELU(), nn.Linear(256, 32, False), Block())

        def as_documented(named):
            matrices = {it for name, it in named if name.startswith("blocks.") and it.ndim == 2}
            return [torch.optim.Muon(list(matrices), 0.01, 0.0, 0.95, adjust_lr_fn="match_rms_adamw"),
                    torch.optim.AdamW([it for _, it in named if it not in matrices], 0.01, (0.9, 0.95), 1e-4, 0.0)]
        """) | {"steps": 1}
    # Muon's five rounds are in bfloat16.
    assert_as_plain(pool.submit(keys, set={"optimizer.kind": "muon"}), keys, tolerance=0.2)


def test_an_optimizer_may_move_a_tensor_within_its_state(pool, keys_of):
    keys = keys_of("""
        class Stale(torch.optim.Optimizer):
            @torch.no_grad()
            def step(self):
                for it in self.param_groups[0]["params"]:
                    state = self.state[it]
                    state["past"] = [it.grad.clone(), *state.get("past", [0 * it] * 4)[:-1]]
                    it -= self.param_groups[0]["lr"] * state["past"][-1]

        def optimizer(named):
            return Stale([it for _, it in named], {"lr": 0.2})
        """)
    assert_as_plain(pool.submit(keys), keys)


def test_a_hook_in_a_stock_class_may_use_its_head_in_any_step(pool, keys_of):
    keys = keys_of(
        STOCK
        + textwrap.dedent("""
        def model(vocab):
            net = stock(vocab)

            def logit_lens(_, args, hidden):
                if current_step() == 5:
                    log_metric("error", (net.lm_head(hidden) - F.linear(hidden, net.lm_head.weight)).abs())
                    add_loss("early", 0.01 * F.linear(hidden, net.lm_head.weight).logsumexp(-1))

            net.model.layers[0].register_forward_hook(logit_lens)
            return net
        """)
    )
    assert pool.submit(keys).wait().steps().metrics[5]["error"] == 0


def test_a_model_cannot_change_its_number_of_threads(pool, keys_of):
    keys = keys_of("torch.set_num_threads(2)\nassert torch.get_num_threads() == 1")
    pool.submit(keys, set={"steps": 1, "tokens_per_step": 8192}).wait()


def test_a_buffer_that_no_job_saves_is_built_again_or_refused(pool, keys_of, root):
    keys = keys_of("""
        import numpy

        class MyNet(Net):
            def __init__(self, *args):
                super().__init__(*args)
                self.register_buffer("table", torch.from_numpy(numpy.random.permutation(256)))

            def forward(self, tokens):
                return super().forward(self.table[tokens])
        """) | {"steps": 1}
    job, export = pool.submit(keys).wait(), root / "with_a_table"
    job.export(export)
    tokens = torch.from_numpy(trimtab.Batches(keys).heldout().tokens)
    logits = trimtab.torch.from_pretrained(export)(tokens[:, :-1])
    loss = torch.nn.functional.cross_entropy(logits.mT, tokens[:, 1:])
    assert loss.item() == pytest.approx(job.steps().heldout_loss[1], abs=1e-4)

    with pytest.raises(trimtab.BadInput, match="other values in table"):
        pool.submit(keys, set={"init.path": export, "seed": 2})
    pool.submit(keys, set={"init.path": export}).wait()
    code = export / "code" / "model.py"
    code.write_text(code.read_text().replace("permutation(256)", "permutation(256)[::-1].copy()"))
    with pytest.raises(ValueError, match="other values in table"):
        trimtab.torch.from_pretrained(export)


def test_an_argument_may_be_infinite_and_cannot_be_none(pool, keys_of):
    keys = keys_of("""
        def model(vocab, cap=1.0, build=model):
            assert cap == float("inf")
            return build(vocab)
        """) | {"steps": 1}
    with pytest.raises(trimtab.BadInput, match="`model.args.cap` is None"):
        pool.submit(keys | {"model.args": {"cap": None}})
    pool.submit(keys | {"model.args": {"cap": float("inf")}}).wait().load()


def test_a_table_has_the_columns_of_all_its_rows():
    assert list(table([{"id": 1}, {"id": 2, "parent": 1}], index="id").columns) == ["parent"]


@pytest.fixture(scope="module")
def chat(root):
    """The keys for conversations with long prompts, and the size of their vocabulary."""
    words = (root / "text" / "license.txt").read_text().split()

    def conversation(at):
        asked, answered = " ".join(words[at : at + 1 + at % 37]), " ".join(words[at + 40 : at + 41 + at % 7])
        return {"messages": [{"role": "user", "content": asked}, {"role": "assistant", "content": answered}]}

    (root / "chat.jsonl").write_text("\n".join(json.dumps(conversation(at)) for at in range(1200)))
    (root / "chat.jinja").write_text(
        "{% for it in messages %}{% if it.role == 'assistant' %}{% generation %}{{ it.content }}{{ eos_token }}"
        "{% endgeneration %}{% else %}{{ it.content }}{% endif %}{% endfor %}"
    )
    made = trimtab.prepare(
        root / "chat", {"chat": root / "chat.jsonl"}, vocab=300, chat_template=root / "chat.jinja"
    )
    return {"data.path": root / "chat", "steps": 1, "tokens_per_step": 512, "torch.chunk_tokens": 32}, made[
        "vocab"
    ]


def test_a_term_of_the_loss_is_a_mean_over_all_tokens_where_few_are_targets(pool, keys_of, chat, tmp_path):
    keys = chat[0] | {"model.code": keys_of("""
        def term(model, inputs):
            return 0.1 * model.blocks[0].router(model.embedding(inputs)).logsumexp(-1).square()

        def loss(model, inputs, targets):
            add_loss("z", term(model, inputs))
            return token_losses(model(inputs), targets)

        def optimizer(named):
            return torch.optim.SGD([it for _, it in named], lr=1.0)
        """)["model.code"]}  # fmt: skip
    pool.submit(keys := KEYS | keys).wait().export(tmp_path / "export")
    found = load_file(tmp_path / "export" / "model.safetensors")["blocks.0.router.weight"]
    code, batches = import_code(keys["model.code"]), trimtab.Batches(keys)
    inputs, targets = torch.from_numpy(batches.train(1).tokens[:, :-1]), torch.from_numpy(batches.targets(1))
    net = code.model(chat[1])
    (
        code.loss(net, inputs, targets).sum() / (targets != -100).sum() + code.term(net, inputs).mean()
    ).backward()
    router = net.blocks[0].router.weight
    assert (router - router.grad - found).norm() < 1e-3 * router.grad.norm()


def test_a_loss_where_there_is_no_target_fails_the_job(pool, keys_of, chat):
    keys = keys_of("""
        def loss(model, inputs, targets):
            logits = model(inputs)
            return token_losses(logits, targets) + 0.01 * logits.logsumexp(-1).square()
        """)
    with pytest.raises(trimtab.JobFailed, match="not zero where the target is -100"):
        pool.submit(keys | chat[0]).wait()


def test_a_loss_that_is_divided_by_its_batchs_targets_fails_the_job_on_chat_data(pool, keys_of, chat):
    keys = keys_of("""
        def loss(model, inputs, targets):
            return token_losses(model(inputs), targets) * targets.numel() / (targets != -100).sum().clamp(min=1)
        """)
    with pytest.raises(trimtab.JobFailed, match="depends on which targets of the others are -100"):
        pool.submit(keys | chat[0]).wait()
    pool.submit(keys | {"steps": 1}).wait()


def test_experts_follow_a_global_schedule_in_workers_that_run_no_pass(root, tmp_path, keys_of):
    keys = keys_of("""
        FACTOR = 1.0

        def scaled(rows):
            return FACTOR * rows

        class Scaled(Expert):
            def forward(self, rows):
                return scaled(super().forward(rows))

        class MyBlock(Block):
            def __init__(self):
                super().__init__(Scaled)

            def forward(self, x):
                global FACTOR
                FACTOR = 1 + current_step() / 4
                return super().forward(x)
        """)
    pool = trimtab.Cluster(tmp_path / "cluster", hosts=2, data_roots=[root])
    pool._flags.append("--threads=2")
    with pool:
        assert_as_plain(pool.submit(keys | {"checks.one_in": 1}), keys)
