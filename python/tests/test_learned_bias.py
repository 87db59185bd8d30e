"""In both engines, a router whose class has no bias learns it through its gradient, and so cannot run away."""

import random
import string

import pytest
import torch
import transformers
from safetensors.torch import load_file
from test_absorbed_bias import heldout_loss_in_transformers

import trimtab

pytestmark = pytest.mark.parametrize(
    "engine", [{}, {"model.code": "transformers:auto"}], ids=["built-in", "PyTorch"]
)

RULE, RATE = 16384, 2e-3
LETTERS = string.ascii_letters + string.digits


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """No letter of its text is an expert's share by itself, so a router can be level without any dither."""
    root = tmp_path_factory.mktemp("learned")
    (root / "text.txt").write_text("".join(random.Random(0).choices(LETTERS, k=100_000)))
    trimtab.prepare(root / "data", {"text": root / "text.txt"}, vocab=256)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster


def opposed_job(root, name):
    """A quarter of the letters, which are four shares, point away from all others, and the first expert has them.

    Mixtral's only gate is 1, so the loss gives its router no gradient, and only the bias moves it.
    """
    torch.manual_seed(0)
    sizes = {"hidden_size": 32, "num_hidden_layers": 1, "intermediate_size": 8, "num_local_experts": 16}
    heads = {"num_attention_heads": 2, "num_key_value_heads": 2}
    start = transformers.MixtralForCausalLM(
        transformers.MixtralConfig(vocab_size=256, num_experts_per_tok=1, **sizes, **heads)
    )
    # Embeddings of this size outweigh all that training adds to the router's input.
    start.model.embed_tokens.weight.data.normal_(std=200)[:, 0] = 1000
    start.model.embed_tokens.weight.data[list(LETTERS[::4].encode()), 0] = -1000
    start.model.layers[0].mlp.gate.weight.data[0, 0] = -0.5
    start.save_pretrained(root / name)
    keys = {"data.path": root / "data", "init.path": root / name, "steps": 20, "tokens_per_step": 512}
    keys |= {"model.seq_len": 32, "balance.controller": "steer", "exchange.precision": "f32", "hosts": 1}
    optimizer = {"lr": RATE, "schedule": "constant", "warmup_steps": 0, "weight_decay": 0.0}
    return keys | {"optimizer": optimizer, "eval.tokens": 1024}


def router_in(folder):
    return next(it for name, it in load_file(folder / "model.safetensors").items() if ".gate." in name)


def exported_router(job, folder):
    job.wait().export(folder)
    return router_in(folder)


def test_a_busy_expert_whose_tokens_point_away_from_the_mean_does_not_run_away(root, pool, tmp_path, engine):
    keys = opposed_job(root, tmp_path.name) | engine
    earlier = pool.submit(keys | {"rules": 0})
    ran_away = exported_router(earlier, tmp_path / "earlier")
    assert ran_away[0, 0] < -1, "a job without the rule no longer shows the fault"

    fork = earlier.fork(set={"steps": 40, "rules": RULE})
    for name, job, before in [
        ("new", pool.submit(keys), router_in(keys["init.path"])),
        ("fork", fork, ran_away),
    ]:
        moves = exported_router(job, tmp_path / name) - before
        assert moves.abs().max() < 2 * 20 * RATE, name
        assert moves[0, 0] > 0 or name == "fork"


def test_the_export_is_level_without_the_bias_and_has_the_jobs_loss(root, pool, tmp_path, engine):
    keys = (
        opposed_job(root, tmp_path.name) | engine | {"steps": 150, "save.keep_every": 148, "save.every": 74}
    )
    keys["optimizer"] |= {"lr": 0.02, "schedule": "cosine"}
    job = pool.submit(keys).wait()
    assert job.fork(148, hosts=2, set={"min_hosts": 2}).wait().status().digest == job.status().digest
    job.export(tmp_path)
    loss = heldout_loss_in_transformers(keys, tmp_path)
    assert loss == pytest.approx(job.steps().heldout_loss[150], rel=1e-5)

    def over_capacity(folder):
        tokens = torch.from_numpy(trimtab.Batches(keys).heldout().tokens)
        model = transformers.AutoModelForCausalLM.from_pretrained(folder)
        loads = model(tokens, output_router_logits=True).router_logits[0].argmax(1).bincount(minlength=16)
        return (loads / loads.sum() - 1.25 / 16).clamp(min=0).sum()

    assert over_capacity(tmp_path) < over_capacity(keys["init.path"]) / 2
