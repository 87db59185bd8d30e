"""Adapters and frozen weights on real hosts, against PEFT and stock transformers."""

import json
import shutil
import sysconfig
import warnings
from fnmatch import fnmatch
from pathlib import Path

import pytest
import random_models
import torch
from peft import LoraConfig, PeftModel, get_peft_model, get_peft_model_state_dict
from safetensors.torch import load_file
from transformers import AutoModelForCausalLM

import trimtab

STEPS, RATE = 10, 2e-3
OPTIMIZER = {"lr": RATE, "warmup_steps": 0, "schedule": "constant", "weight_decay": 0, "eps": 1e-5}
TOKENS = torch.arange(200)[None]


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("lora")
    trimtab.prepare(root / "data", {"code": Path(sysconfig.get_path("stdlib")) / "asyncio"}, vocab=300)
    return root


@pytest.fixture(scope="module")
def cluster(root):
    cluster = trimtab.Cluster(root / "cluster", hosts=3, data_roots=[root])
    cluster._flags.append(f"--archive={root / 'archive'}")
    with cluster:
        yield cluster


def job_of(root, family, seed=1):
    """A job from a random model in bfloat16, as published ones are."""
    base = root / f"{family}-{seed}"
    if not base.exists():
        model = random_models.load(random_models.save(family, seed, root / "f32"))
        # Every token takes all experts, since two programs may break a near tie differently.
        experts = next(len(it) for name, it in model.named_parameters() if name.endswith("experts.down_proj"))
        text = model.config.get_text_config()
        setattr(text, "top_k_experts" if family == "gemma4" else "num_experts_per_tok", experts)
        if hasattr(model.config, "n_group"):
            model.config.topk_group = model.config.n_group
        model.bfloat16().save_pretrained(base)
    sizes = {"steps": STEPS, "tokens_per_step": 600, "model.seq_len": 150, "eval.tokens": 600}
    return sizes | {"data.path": root / "data", "init.path": base, "optimizer": OPTIMIZER}


def train(model, keys):
    batches = trimtab.Batches({key: it for key, it in keys.items() if key != "init.path"})
    trained = [it for it in model.parameters() if it.requires_grad]
    optimizer = torch.optim.AdamW(trained, lr=RATE, betas=(0.9, 0.95), weight_decay=0, eps=OPTIMIZER["eps"])
    for step in range(1, STEPS + 1):
        tokens = torch.from_numpy(batches.train(step).tokens)
        logits = model(input_ids=tokens[:, :-1]).logits
        loss = torch.nn.functional.cross_entropy(logits.transpose(1, 2), tokens[:, 1:])
        optimizer.zero_grad()
        loss.backward()
        yield loss.item(), torch.nn.utils.clip_grad_norm_(trained, 1.0).item()
        optimizer.step()


def distance(ours, theirs):
    assert ours.keys() == theirs.keys()
    return max(float((ours[name] - it).norm() / it.norm()) for name, it in theirs.items())


@pytest.mark.parametrize(
    "family, targets",
    [(family, None) for family in random_models.BUILT_IN]
    + [
        ("olmoe", ["q_proj", "v_proj"]),
        ("mixtral", ["w2"]),
        ("granitemoe", ["o_proj", "gate_up_proj"]),
        ("glm4_moe", ["gate_proj", "up_proj", "down_proj"]),
    ],
)
def test_adapters_train_as_in_peft_and_export_for_it_or_merged(cluster, root, tmp_path, family, targets):
    plain = job_of(root, family)
    lora = {"rank": 5, "alpha": 8} | ({"targets": targets} if targets else {})
    keys = plain | {"lora": lora, "exchange.precision": "f32"}
    untrained = cluster.submit(keys | {"steps": 1, "optimizer": {"lr": 0}}).wait(timeout=600)
    untrained.export(tmp_path / "first", adapter=True)
    job = cluster.submit(keys, hosts=3).wait(timeout=600)
    job.export(tmp_path / "last", adapter=True)
    job.export(tmp_path / "merged")

    def load(name):
        base = random_models.load(keys["init.path"])
        return PeftModel.from_pretrained(base, tmp_path / name, is_trainable=True)

    model = load("first")
    losses, norms = zip(*train(model, plain), strict=True)
    assert list(job.steps().loss) == pytest.approx(losses, rel=1e-5)
    assert list(job.steps().gradient_norm) == pytest.approx(norms, rel=1e-3)
    ours = load_file(tmp_path / "last" / "adapter_model.safetensors")
    assert distance(ours, get_peft_model_state_dict(model)) < 2e-3
    merged, beside = random_models.load(tmp_path / "merged"), load("last")
    torch.testing.assert_close(merged(TOKENS).logits, beside(input_ids=TOKENS).logits, atol=1e-4, rtol=0)


@pytest.mark.parametrize(
    "family, dtype",
    [("ernie4_5_moe", "bfloat16"), ("glm4_moe", "bfloat16"), ("mixtral", "float32"), ("olmoe", "float16")],
)
def test_an_adapter_with_a_base_that_is_finer_than_bfloat16_is_the_merged_model(
    cluster, root, tmp_path, family, dtype
):
    base = root / f"{family}-{dtype}"
    AutoModelForCausalLM.from_pretrained(
        random_models.save(family, 1, tmp_path / "f32"), dtype=dtype
    ).save_pretrained(base)
    keys = job_of(root, family) | {"init.path": base, "lora.rank": 4, "steps": 3}
    job = cluster.submit(keys, hosts=3, id=base.name).wait(timeout=600)
    assert cluster.submit(keys, id=base.name).status().digest == job.status().digest
    fork = job.fork(set={"steps": 4, "hosts": 2}).wait(timeout=600)
    fork.export(tmp_path / "adapter", adapter=True)
    fork.export(tmp_path / "merged")
    theirs = PeftModel.from_pretrained(random_models.load(base), tmp_path / "adapter").merge_and_unload()
    torch.testing.assert_close(
        random_models.load(tmp_path / "merged").state_dict(), theirs.state_dict(), atol=1e-6, rtol=0
    )

    rounded = cluster.submit(keys | {"model.frozen_in_f32": "none"}).wait(timeout=600)
    with pytest.warns(trimtab.TrimtabWarning, match="Round the base's parameters likewise"):
        rounded.export(tmp_path / "of-rounded", adapter=True)
    with pytest.warns(trimtab.TrimtabWarning, match="Round the base's parameters likewise"):
        rounded.fork(set={"steps": 4}).wait(timeout=600).export(tmp_path / "of-its-fork", adapter=True)
    rounded.export(tmp_path / "rounded")
    theirs = random_models.load(base)
    for name, p in theirs.named_parameters():
        if not name.endswith("e_score_correction_bias"):
            p.data = p.data.bfloat16().float()
    theirs = PeftModel.from_pretrained(theirs, tmp_path / "of-rounded").merge_and_unload()
    torch.testing.assert_close(
        random_models.load(tmp_path / "rounded").state_dict(), theirs.state_dict(), atol=1e-6, rtol=0
    )
    routers = [
        it
        for name, it in load_file(tmp_path / "rounded/model.safetensors").items()
        if name.endswith(".gate.weight")
    ]
    assert routers and all(torch.equal(it, it.bfloat16().float()) for it in routers)

    shutil.rmtree(base)
    with pytest.warns(trimtab.TrimtabWarning, match="Round the base's parameters likewise"):
        rounded.export(tmp_path / "without-its-base", adapter=True)
    with warnings.catch_warnings(action="error", category=trimtab.TrimtabWarning):
        job.export(tmp_path / "exact", adapter=True)


def test_a_bias_that_the_controller_moves_cannot_be_frozen(cluster, root):
    keys = job_of(root, "glm4_moe") | {"model.freeze": ["*embed*", "*e_score_correction_bias"], "steps": 1}
    cluster.submit(keys).wait(timeout=600)
    with pytest.raises(trimtab.BadInput, match="matches only the bias"):
        cluster.submit(keys | {"balance.controller": "steer"})
    cluster.submit(keys | {"balance.controller": "steer", "model.freeze": ["*.gate.*"]}).wait(timeout=600)


def test_frozen_tensors_stay_and_the_others_train_as_in_transformers(cluster, root, tmp_path):
    plain, frozen = job_of(root, "qwen3_moe", 2), ["*.layers.0.*", "*.[qk]_proj.*", "*embed*", "*.gate.*"]
    job = cluster.submit(plain | {"model.freeze": frozen, "exchange.precision": "f32"}, hosts=3)
    job.wait(timeout=600).export(tmp_path)

    model, ours = random_models.load(plain["init.path"]), random_models.load(tmp_path).state_dict()
    for name, tensor in model.named_parameters():
        tensor.requires_grad = not any(fnmatch(name, pattern) for pattern in frozen)
        assert torch.equal(ours[name], tensor) != tensor.requires_grad, name
    assert list(job.steps().loss) == pytest.approx([loss for loss, _ in train(model, plain)], rel=1e-5)
    assert distance(ours, model.state_dict()) < 1e-4


def test_a_job_with_adapters_is_verified_forked_archived_and_pruned(cluster, root, tmp_path):
    plain = job_of(root, "deepseek_v3")
    keys = plain | {"lora.rank": 4, "save": {"keep_every": 4, "snapshot_every": 3}}
    job = cluster.submit(keys, hosts=3).wait(timeout=600)
    digests = list(job.steps().digest)
    job.export(tmp_path / "before", step=4, dtype="bf16")

    cluster._run("archive", job.id)
    cluster._run("delete", job.id)
    cluster._run("archive", "prune")
    (restored,) = cluster._run("restore", job.id, "--id=restored")
    job = cluster.job(restored["id"])
    job.export(tmp_path / "after", step=4, dtype="bf16")
    before, after = ((tmp_path / it / "model.safetensors").read_bytes() for it in ("before", "after"))
    assert before == after
    fork = job.fork(step=4).wait(timeout=600)
    assert list(fork.steps().digest) == digests
    (verified,) = cluster._run("verify", fork.id)
    assert verified["recomputed"] and not verified["problems"]
    fork.export(tmp_path / "adapter", adapter=True)
    config = json.loads((tmp_path / "adapter" / "adapter_config.json").read_text())
    assert config["base_model_name_or_path"] == str(plain["init.path"])
    stretched = job.fork(set={"model.rope_theta": 777.0, "steps": STEPS + 1}).wait(timeout=600)
    with pytest.raises(trimtab.TrimtabError, match="rope_theta"):
        stretched.export(tmp_path / "stretched", adapter=True)


@pytest.mark.parametrize(
    "keys, message",
    [
        ({"model.freeze": ["self_attn"]}, "matches no tensor"),
        ({"model.freeze": ["*"]}, "matches every tensor"),
        ({"model.freeze": ["*.experts.1.*"]}, "frozen together"),
        ({"model.freeze": ["[0-"]}, "for any text"),
        ({"model.freeze": ["*.gate.*"], "balance.controller": "steer"}, "those are frozen"),
        ({"model.freeze": ["*.gate.*"], "lora.rank": 4}, "freezes the whole model"),
        ({"lora.rank": 4, "model.code": "transformers:auto"}, "PyTorch engine"),
        ({"lora.rank": 0}, "set it from 1"),
        ({"lora.targets": ["lm_head"]}, "choose among .*q_proj"),
        ({"lora.targets": ["up_proj"]}, "name both"),
    ],
)
def test_keys_that_cannot_be_honoured_are_refused(cluster, root, keys, message):
    with pytest.raises(trimtab.TrimtabError, match=message):
        cluster.submit(job_of(root, "olmoe") | keys)


def test_an_adapter_is_refused_unless_it_holds_all_that_was_trained(cluster, root, tmp_path):
    steered = {"lora.rank": 2, "balance.controller": "steer"}
    for keys, message in [({}, "has no adapters"), (steered, "routers' bias")]:
        job = cluster.submit(job_of(root, "glm4_moe") | keys | {"steps": 1}).wait(timeout=600)
        with pytest.raises(trimtab.TrimtabError, match=message):
            job.export(tmp_path, adapter=True)


@pytest.mark.parametrize(
    "family, settings",
    [
        ("qwen3_moe", {"target_modules": ["q_proj", "v_proj"]}),
        ("olmoe", {"target_modules": ["o_proj", "gate_proj", "up_proj", "down_proj"]}),
        ("mixtral", {"target_modules": ["k_proj"], "target_parameters": ["experts.down_proj"]}),
        (
            "gpt_oss",
            {"target_modules": [], "target_parameters": ["experts.gate_up_proj", "experts.down_proj"]},
        ),
        ("granitemoe", {"target_modules": [], "target_parameters": ["experts.gate_up_proj"]}),
        ("ernie4_5_moe", {"target_modules": ["q_proj"], "modules_to_save": ["embed_tokens", "lm_head"]}),
        (
            "glm4_moe",
            {"target_modules": ["q_proj"], "modules_to_save": ["embed_tokens"], "ensure_weight_tying": True},
        ),
    ],
)
def test_a_job_goes_on_from_an_adapter_of_peft(cluster, root, tmp_path, family, settings):
    plain, adapter = job_of(root, family), root / f"adapter-{family}"
    model = get_peft_model(random_models.load(plain["init.path"]), LoraConfig(r=3, lora_alpha=5, **settings))
    for weight in (it for it in model.parameters() if it.requires_grad):
        weight.detach().normal_(std=0.1)
    model.save_pretrained(adapter)
    keys = plain | {"init.adapter": adapter, "exchange.precision": "f32"}
    job = cluster.submit(keys, hosts=3).wait(timeout=600)
    job.export(tmp_path / "last", adapter=True)
    job.export(tmp_path / "merged")

    losses, _ = zip(*train(model, plain), strict=True)
    assert list(job.steps().loss) == pytest.approx(losses, rel=1e-5)
    assert (
        distance(load_file(tmp_path / "last" / "adapter_model.safetensors"), get_peft_model_state_dict(model))
        < 2e-3
    )
    beside = PeftModel.from_pretrained(random_models.load(plain["init.path"]), tmp_path / "last")
    merged = random_models.load(tmp_path / "merged")
    torch.testing.assert_close(merged(TOKENS).logits, beside(input_ids=TOKENS).logits, atol=1e-4, rtol=0)
    shutil.rmtree(adapter)
    assert cluster.submit(keys, id=job.id).status().digest == job.status().digest


def test_an_adapter_that_peft_would_apply_otherwise_is_refused(cluster, root):
    keys, adapter = job_of(root, "olmoe") | {"steps": 1}, root / "own-adapter"
    cluster.submit(keys | {"lora.rank": 2}).wait(timeout=600).export(adapter, adapter=True)
    keys["init.adapter"] = adapter
    job = cluster.submit(keys).wait(timeout=600)
    for other, complaint in [
        ({"lora.alpha": 3}, "needs lora.rank = 2 and lora.alpha = 2"),
        ({"lora.targets": ["q_proj"]}, "which the job's adapters lack; set lora.targets"),
        ({"init.path": job_of(root, "olmoe", seed=2)["init.path"]}, "has no tensor .* name its own base"),
        ({"init.path": adapter}, "holds an adapter; name it in init.adapter"),
        ({"init.adapter": keys["init.path"]}, "`init.adapter`: .*adapter_config.json cannot be read"),
    ]:
        with pytest.raises(trimtab.BadInput, match=complaint):
            cluster.submit(keys | other)
    weights, settings = adapter / "adapter_model.safetensors", adapter / "adapter_config.json"
    whole, declared = weights.read_bytes(), json.loads(settings.read_text())
    weights.write_bytes(whole[:-4] + bytes(4))
    with pytest.raises(trimtab.TrimtabError):
        cluster.submit(keys, id=job.id)
    weights.write_bytes(whole[:-4])
    with pytest.raises(trimtab.BadInput, match="adapter_model.safetensors cannot be read"):
        cluster.submit(keys)
    weights.write_bytes(whole)
    changes = {"use_dora": True, "use_rslora": True, "init_lora_weights": "pissa", "bias": "all", "novel": 1}
    for key, value in (changes | {"alpha_pattern": {"q_proj": 9}, "peft_type": "IA3"}).items():
        settings.write_text(json.dumps(declared | {key: value}))
        with pytest.raises(trimtab.BadInput, match=f"has {key} = .*merge it"):
            cluster.submit(keys)
