"""Jobs of each built-in family on real hosts, and their exports in stock transformers."""

import sysconfig
from pathlib import Path

import pytest
import random_models
import torch
from safetensors.torch import load_file

import trimtab
from trimtab import _program
from trimtab._job_file import settings

FAMILIES = random_models.BUILT_IN[2:]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    trimtab.prepare(root / "data", {"email": Path(sysconfig.get_path("stdlib")) / "email"}, vocab=300)
    return root


@pytest.fixture(scope="module")
def cluster(root):
    with trimtab.Cluster(root / "cluster", hosts=3, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture
def keys(root):
    return {"tokens_per_step": 4096, "model.seq_len": 64, "eval.tokens": 4096, "data.path": root / "data"}


def batches(keys):
    return trimtab.Batches({key: it for key, it in keys.items() if key not in ("model", "init.path")})


def loss_in_transformers(model, keys):
    tokens = torch.from_numpy(batches(keys).heldout()[0])
    with torch.no_grad():
        logits = model(tokens[:, :-1]).logits
    return float(torch.nn.functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:]))


@pytest.mark.parametrize("family", FAMILIES)
def test_an_untrained_export_equals_its_import(cluster, root, keys, tmp_path, family):
    base = random_models.save(family, 1, root / f"untrained-{family}")
    cluster.submit(keys | {"steps": 1, "init.path": base, "optimizer.lr": 0}).wait(timeout=600).export(
        tmp_path
    )
    ours, theirs = (load_file(folder / "model.safetensors") for folder in (tmp_path, base))
    torch.testing.assert_close(ours, theirs, rtol=0, atol=0)
    ours, theirs = (random_models.load(folder)(torch.arange(200)[None]).logits for folder in (tmp_path, base))
    assert torch.equal(ours, theirs)


@pytest.mark.parametrize(
    "family, more",
    [
        ("deepseek_v3", {"balance.controller": "steer", "optimizer.lr": 0.1}),
        ("gpt_oss", {"lora.rank": 2}),
    ],
    ids=["steered", "adapters"],
)
def test_zero_steps_only_evaluate(cluster, root, keys, tmp_path, family, more):
    base = random_models.save(family, 1, root / f"evaluated-{family}")
    job = cluster.submit(keys | more | {"steps": 0, "init.path": base, "tokens_per_step": 1 << 22})
    steps, theirs = job.wait(timeout=600).steps(), random_models.load(base)
    assert steps.tokens.sum() < 1 << 17
    assert steps.heldout_loss.item() == pytest.approx(
        loss_in_transformers(theirs, keys | {"steps": 1}), rel=5e-4
    )
    job.export(tmp_path)
    torch.testing.assert_close(random_models.load(tmp_path).state_dict(), theirs.state_dict(), rtol=0, atol=0)
    with pytest.raises(trimtab.BadInput, match="only evaluated"):
        job.fork(1, set={"steps": 5})


@pytest.mark.parametrize("family", FAMILIES)
def test_a_steered_job_has_the_digests_of_one_host_and_its_log_replays(cluster, root, keys, tmp_path, family):
    keys |= {"steps": 6, "init.path": random_models.save(family, 3, root / f"steered-{family}")}
    keys |= {"balance.controller": "steer", "optimizer": {"kind": "muon", "lr": 3e-3}}
    sets = [f"--set={it}" for it in settings(keys)]
    alone = _program.run("run", "/dev/null", *sets, f"--dir={tmp_path / 'run'}", "--hosts=1", "--threads=2")

    others = {"save.snapshot_every": 8, "parallelism.recompute": True}
    job = cluster.submit(keys | others, hosts=3).wait(timeout=600)
    steps = job.steps()
    assert list(steps.digest) == [record["digest"] for record in alone]
    assert len(steps.layers[6][0]["host_load"]) == 3
    (verified,) = cluster._run("verify", job.id)
    assert verified["recomputed"] and not verified["problems"]
    job.export(tmp_path / "out")
    assert loss_in_transformers(random_models.load(tmp_path / "out"), keys) == pytest.approx(
        steps.heldout_loss[6], rel=5e-4
    )


@pytest.mark.parametrize(
    ("family", "steer"),
    [*((it, {}) for it in FAMILIES), ("mixtral", {"logits": True, "slack": 0.15})],
    ids=str,
)
def test_a_new_model_routes_evenly_in_transformers_and_has_the_reported_loss(
    cluster, keys, tmp_path, family, steer
):
    keys |= {"steps": 80, "save.every": 80, "model": {"family": family, "experts": 8, "expert_width": 32}}
    job = cluster.submit(keys | {f"balance.steer.{key}": it for key, it in steer.items()}).wait(timeout=600)
    job.export(tmp_path)
    assert loss_in_transformers(random_models.load(tmp_path), keys) == pytest.approx(
        job.steps().heldout_loss[80], rel=5e-4
    )

    model, choices = random_models.load(tmp_path), []
    for name, module in model.named_modules():
        if name.endswith(".experts"):
            module.register_forward_pre_hook(lambda _, inputs: choices.append(inputs[1].flatten()))
    with torch.no_grad():
        model(torch.from_numpy(batches(keys).train(80).tokens)[:, :-1])
    assert len(choices) == 2 and all(it.bincount().max() < 1.25 * len(it) / 8 for it in choices)
