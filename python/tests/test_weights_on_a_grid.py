"""A job that tunes published weights reports the loss of its export, although its updates are far below any rounding."""

import random

import pytest
import torch
import transformers
from safetensors.torch import load_file
from test_own_models import mean_loss

import trimtab

BF16_FACTORS = {"numerics.factors": "bf16", "optimizer.lr": 2e-5}
CASES = {
    "bfloat16": (torch.bfloat16, {}),
    "fp8": (torch.float8_e4m3fn, {}),
    "bf16 factors": (torch.float8_e4m3fn, BF16_FACTORS),
    "adapters with bf16 factors": (torch.bfloat16, BF16_FACTORS | {"lora.rank": 8, "optimizer.lr": 1e-4}),
}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    """Its text has so many held-out tokens that the rounding of activations averages out."""
    root, draws = tmp_path_factory.mktemp("grid"), random.Random(0)
    (root / "text.txt").write_text("".join(draws.choices("abcdefgh ", k=400_000)))
    trimtab.prepare(root / "data", {"text": root / "text.txt"}, vocab=256)
    return root


@pytest.fixture(scope="module")
def pool(root):
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield cluster


def job_from(base, grid):
    torch.manual_seed(0)
    sizes = {"hidden_size": 128, "intermediate_size": 128, "num_hidden_layers": 1, "num_local_experts": 2}
    heads = {"num_attention_heads": 2, "num_key_value_heads": 2}
    model = transformers.MixtralForCausalLM(
        transformers.MixtralConfig(vocab_size=256, initializer_range=0.1, **sizes, **heads)
    )
    for weight in model.parameters():
        weight.data = weight.data.to(grid).bfloat16()
    model.save_pretrained(base)
    keys = {"data.path": base.parent / "data", "init.path": base, "steps": 1, "tokens_per_step": 2048}
    keys |= {"optimizer.lr": 2e-6, "optimizer.schedule": "constant", "optimizer.warmup_steps": 0}
    return keys | {"model.seq_len": 32, "eval.tokens": 8192, "exchange.precision": "bf16"}


def loss_of(folder, keys):
    model = transformers.AutoModelForCausalLM.from_pretrained(folder, dtype=torch.float32)
    return mean_loss(model, trimtab.Batches(keys).heldout()).item()


@pytest.mark.parametrize("name", CASES)
def test_a_job_reports_the_gain_of_its_export(root, pool, tmp_path, name):
    keys = job_from(root / tmp_path.name, CASES[name][0]) | CASES[name][1]

    def reported_part(rules):
        before, after = (pool.submit(keys | rules | it).wait() for it in ({"optimizer.lr": 0.0}, {}))
        after.export(folder := tmp_path / after.id)
        gain = before.steps().heldout_loss[1] - after.steps().heldout_loss[1]
        return gain / (loss_of(keys["init.path"], keys) - loss_of(folder, keys))

    assert abs(reported_part({"rules": 0}) - 1) > 0.4, "a job without the rule no longer shows the fault"
    assert reported_part({}) == pytest.approx(1, abs=0.2)


def test_a_second_job_that_freezes_weights_keeps_what_the_first_has_learned(root, pool, tmp_path):
    keys, tuned = job_from(root / tmp_path.name, torch.bfloat16), root / "first-stage"
    pool.submit(keys).wait().export(tuned)
    pool.submit(keys | {"init.path": tuned, "model.freeze": ["*.experts.*"]}).wait().export(tmp_path)
    first, second = (load_file(it / "model.safetensors") for it in (tuned, tmp_path))
    assert all(torch.equal(it, second[name]) == (".experts." in name) for name, it in first.items())


@pytest.mark.parametrize("rules", [{}, {"rules": 0}], ids=["new", "earlier"])
def test_an_export_in_bfloat16_keeps_the_gain(root, pool, tmp_path, rules):
    keys = job_from(root / tmp_path.name, torch.bfloat16) | {"optimizer.lr": 1e-5} | rules
    job = pool.submit(keys).wait()
    for dtype in ("f32", "bf16"):
        job.export(tmp_path / dtype, dtype=dtype)
    base, exact, rounded = (
        loss_of(it, keys) for it in (keys["init.path"], tmp_path / "f32", tmp_path / "bf16")
    )
    assert base - rounded == pytest.approx(base - exact, rel=0.2)
