"""Users' own models in which something happens that three short steps in float32 do not show."""

import textwrap

import pytest
import torch
from own_model_cases import COMMON, OWN
from safetensors.torch import load_file
from test_plain_pytorch import EPS, KEYS, RATE, VOCAB, WEIGHT_TOLERANCE, prepare_data

import trimtab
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
