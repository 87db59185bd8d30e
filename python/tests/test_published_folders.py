"""Folders in the layouts in which models are published, and the exports of jobs that start from them."""

import json
import math
import shutil
import sysconfig
from pathlib import Path

import published
import pytest
import random_models
import torch
import transformers
from peft import LoraConfig, PeftModel, get_peft_model
from safetensors.torch import load_file, save_file

import trimtab
import trimtab.torch

TOKENS = torch.arange(64)[None]
ENGINES = pytest.mark.parametrize(
    "engine", [{}, {"model.code": "transformers:auto"}], ids=["built-in", "pytorch"]
)
FP8 = {"quant_method": "fp8", "fmt": "e4m3", "activation_scheme": "dynamic"}
SIZES = {
    "vocab_size": 320,
    "hidden_size": 64,
    "num_hidden_layers": 2,
    "num_attention_heads": 2,
    "num_key_value_heads": 2,
}
SIZES |= {
    "num_experts_per_tok": 2,
    "initializer_range": 0.1,
    "bos_token_id": 0,
    "eos_token_id": 0,
    "pad_token_id": None,
}
QWEN = SIZES | {
    "head_dim": 32,
    "num_experts": 4,
    "moe_intermediate_size": 16,
    "shared_expert_intermediate_size": 16,
}
VISION = {
    "depth": 1,
    "hidden_size": 32,
    "intermediate_size": 32,
    "num_heads": 2,
    "out_hidden_size": 64,
    "patch_size": 2,
}


@pytest.fixture(scope="module")
def root(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    trimtab.prepare(root / "data", {"json": Path(sysconfig.get_path("stdlib")) / "json"}, vocab=300)
    return root


@pytest.fixture(scope="module")
def cluster(root):
    with trimtab.Cluster(root / "cluster", hosts=3, data_roots=[root]) as cluster:
        yield cluster


@pytest.fixture
def keys(root):
    sizes = {"steps": 1, "tokens_per_step": 256, "model.seq_len": 32, "eval.tokens": 64}
    return sizes | {"data.path": root / "data", "optimizer.lr": 0, "exchange.precision": "f32"}


def config_of(folder):
    return json.loads((folder / "config.json").read_text())


def tensors_of(folder):
    return {name: it for file in folder.glob("*.safetensors") for name, it in load_file(file).items()}


def rewrite(folder, tensors, **config):
    for file in folder.glob("model*.safetensors*"):
        file.unlink()
    save_file(
        {name: it.clone().contiguous() for name, it in tensors.items()},
        folder / "model.safetensors",
        {"format": "pt"},
    )
    (folder / "config.json").write_text(json.dumps(config_of(folder) | config))


def first_loss(model, keys, step=1):
    tokens = torch.from_numpy(trimtab.Batches(keys).train(step).tokens)
    with torch.no_grad():
        logits = model(input_ids=tokens[:, :-1]).logits
    return pytest.approx(float(torch.nn.functional.cross_entropy(logits.mT, tokens[:, 1:])), rel=2e-5)


def dequantized_by_transformers(folder):
    load = transformers.AutoModelForCausalLM.from_pretrained
    model = load(folder, dtype=torch.bfloat16, experts_implementation="eager")
    return {name: it.float() for name, it in model.state_dict().items()}


def in_fp8(tensors, block):
    """Returns a folder's tensors, with every code that is a number, and the values that those stand for."""
    stored, values = dict(tensors), dict(tensors)
    for name, weight in tensors.items():
        if "_proj" in name:
            codes = torch.randint(127, weight.shape) + 128 * torch.randint(2, weight.shape)
            stored[name] = codes.to(torch.uint8).view(torch.float8_e4m3fn)
            grid = [math.ceil(size / it) for size, it in zip(weight.shape[-2:], block)]
            stored[f"{name}_scale_inv"] = scales = (1 + torch.rand(*weight.shape[:-2], *grid)) / 1500
            scales = scales.repeat_interleave(block[0], -2).repeat_interleave(block[1], -1)
            values[name] = (
                stored[name].float() * scales[..., : weight.shape[-2], : weight.shape[-1]]
            ).bfloat16()
    return stored, values


def deepseek(folder):
    """With a layer for multi-token prediction."""
    tensors = {name: it.bfloat16() for name, it in tensors_of(published.save("deepseek-v3", folder)).items()}
    last = config_of(folder)["num_hidden_layers"]
    return tensors | {
        f"model.layers.{last}.eh_proj.weight": torch.randn(16, 24).bfloat16(),
        f"model.layers.{last}.enorm.weight": torch.randn(8).bfloat16(),
        f"model.layers.{last}.mlp.gate.e_score_correction_bias": torch.randn(32),
    }


@pytest.mark.parametrize("block, model_type", [([8, 4], "deepseek_v3"), ([10, 20], "kimi_k2")])
def test_fp8_is_dequantized_and_the_export_has_every_tensor(cluster, root, keys, tmp_path, block, model_type):
    base = root / f"fp8-{model_type}"
    stored, values = in_fp8(deepseek(base), block)
    rewrite(base, stored, model_type=model_type, quantization_config=FP8 | {"weight_block_size": block})
    job = cluster.submit(keys | {"init.path": base, "lora.rank": 2}, hosts=3).wait(timeout=600)
    assert "frozen_in_f32" not in cluster._run("status", job.id)[0]["job_file"]
    job.export(tmp_path, max_shard_size="100KB")

    torch.testing.assert_close(tensors_of(tmp_path), values, rtol=0, atol=0, check_dtype=False)
    config = config_of(tmp_path)
    assert "quantization_config" not in config and config["num_nextn_predict_layers"] == 1
    model = transformers.AutoModelForCausalLM.from_pretrained(tmp_path, experts_implementation="eager")
    assert job.steps().loss[1] == first_loss(model, keys)
    # transformers takes neither partial blocks nor Kimi's name.
    if model_type == "deepseek_v3":
        torch.testing.assert_close(model.state_dict(), dequantized_by_transformers(base), rtol=0, atol=0)


@ENGINES
def test_mxfp4_is_dequantized_as_in_transformers(cluster, root, keys, tmp_path, engine):
    base = root / tmp_path.name
    config = transformers.GptOssConfig(**SIZES, head_dim=32, intermediate_size=160, num_local_experts=4)
    transformers.GptOssForCausalLM(config).bfloat16().save_pretrained(base)
    tensors = tensors_of(base)
    for name in [it for it in tensors if it.endswith(("experts.gate_up_proj", "experts.down_proj"))]:
        experts, inputs, outputs = tensors.pop(name).shape
        tensors[f"{name}_blocks"] = torch.randint(
            256, (experts, outputs, inputs // 32, 16), dtype=torch.uint8
        )
        tensors[f"{name}_scales"] = torch.randint(
            118, 123, (experts, outputs, inputs // 32), dtype=torch.uint8
        )
    rewrite(
        base, tensors, quantization_config={"quant_method": "mxfp4", "modules_to_not_convert": ["lm_head"]}
    )
    job = cluster.submit(keys | engine | {"init.path": base}).wait(timeout=600)
    job.export(tmp_path, max_shard_size="300KB")

    model = random_models.load(tmp_path)
    torch.testing.assert_close(model.state_dict(), dequantized_by_transformers(base), rtol=0, atol=0)
    assert job.steps().loss[1] == first_loss(model, keys)
    if engine:
        torch.testing.assert_close(
            trimtab.torch.from_pretrained(tmp_path)(TOKENS).logits, model(TOKENS).logits
        )


@ENGINES
def test_a_language_model_below_a_text_config_trains_and_its_export_keeps_the_rest(
    cluster, root, keys, tmp_path, engine
):
    base, whole = root / tmp_path.name, transformers.Qwen3_5MoeForConditionalGeneration
    text = QWEN | {"layer_types": ["linear_attention", "full_attention"], "mtp_num_hidden_layers": 1}
    text |= {
        "linear_key_head_dim": 8,
        "linear_value_head_dim": 8,
        "linear_num_key_heads": 2,
        "linear_num_value_heads": 2,
    }
    # The published experts are stacked.
    whole(whole.config_class(text_config=text, vision_config=VISION)).bfloat16().save_pretrained(
        base, save_original_format=False
    )
    rewrite(base, tensors_of(base) | {"mtp.fc.weight": torch.randn(64, 128).bfloat16()})
    job = cluster.submit(keys | engine | {"init.path": base}).wait(timeout=600)
    job.export(tmp_path)

    assert job.steps().loss[1] == first_loss(random_models.load(base), keys)
    ours, loading = whole.from_pretrained(tmp_path, output_loading_info=True)
    assert not any(loading.values()) and ours.config.text_config.mtp_num_hidden_layers == 1
    theirs = whole.from_pretrained(base, dtype=torch.float32)
    torch.testing.assert_close(ours.state_dict(), theirs.state_dict(), rtol=0, atol=0)
    assert torch.equal(tensors_of(tmp_path)["mtp.fc.weight"], tensors_of(base)["mtp.fc.weight"])
    assert transformers.AutoModelForCausalLM.from_pretrained(tmp_path).dtype == torch.float32
    if engine:
        assert job.steps().loss[1] == first_loss(trimtab.torch.from_pretrained(tmp_path), keys)


def with_vision(family, folder):
    """A random model in bfloat16 beside a vision tower, with the keys that only the published files have."""
    if family == "gemma4":
        text = random_models.random_config(family, 1).text_config.to_diff_dict()
        vision = {"hidden_size": 32, "intermediate_size": 32, "num_hidden_layers": 1, "head_dim": 16}
        vision |= {"num_attention_heads": 2, "num_key_value_heads": 2, "position_embedding_size": 16}
        text["use_bidirectional_attention"] = "vision"
    else:
        text, vision = random_models.random_config(f"{family}_text", 1).to_diff_dict(), VISION
        text |= {"attn_output_gate": True, "mamba_ssm_dtype": "float32", "mlp_only_layers": []}
        text["rope_parameters"] |= {"mrope_interleaved": True, "mrope_section": [1, 1, 1]}
    config = transformers.AutoConfig.for_model(
        family,
        text_config=text | {"initializer_range": 0.15},
        vision_config=vision,
        tie_word_embeddings=text["tie_word_embeddings"],
    )
    torch.manual_seed(0)
    model = transformers.AutoModelForImageTextToText.from_config(config).bfloat16()
    for name, weight in model.named_parameters():
        if name.endswith("A_log"):
            weight.data = weight.data.float() + 1e-3
    model.save_pretrained(folder, save_original_format=False)
    return folder


def load_with_vision(folder):
    model, loading = transformers.AutoModelForImageTextToText.from_pretrained(
        folder, dtype=torch.float32, experts_implementation="eager", output_loading_info=True
    )
    assert not any(loading.values()), loading
    return model


@pytest.mark.parametrize("family", ["qwen3_5_moe", "gemma4"])
def test_adapters_and_forks_of_a_model_with_a_vision_tower_load_in_its_class(
    cluster, root, keys, tmp_path, family
):
    base = with_vision(family, root / f"vision-{family}")
    tuning = {"init.path": base, "lora.rank": 2, "optimizer": {"lr": 0.01, "warmup_steps": 0}}
    job = cluster.submit({key: it for key, it in keys.items() if key != "optimizer.lr"} | tuning).wait(
        timeout=600
    )
    assert 'frozen_in_f32 = "all"' not in cluster._run("status", job.id)[0]["job_file"]
    job.export(tmp_path / "adapter", adapter=True)
    job.export(tmp_path / "merged")

    assert job.steps().loss[1] == first_loss(load_with_vision(base), keys)
    merged = load_with_vision(tmp_path / "merged")
    beside = PeftModel.from_pretrained(load_with_vision(base), tmp_path / "adapter").merge_and_unload()
    torch.testing.assert_close(merged.state_dict(), beside.state_dict(), atol=1e-6, rtol=0)

    fork = job.fork(set={"steps": 2, "model.rope_theta": 3.0, "optimizer.lr": 0}).wait(timeout=600)
    fork.export(tmp_path / "fork")
    assert fork.steps().loss[2] == first_loss(
        load_with_vision(tmp_path / "fork"), keys | {"steps": 2}, step=2
    )


def test_a_job_goes_on_from_an_adapter_of_the_language_model_alone_and_exports_it_for_the_whole(
    cluster, root, keys, tmp_path
):
    base, adapter = with_vision("qwen3_5_moe", root / "whole"), root / "adapter-of-text"
    targets = {"target_modules": ["q_proj", "in_proj_z"], "target_parameters": ["experts.down_proj"]}
    model = get_peft_model(random_models.load(base), LoraConfig(r=2, init_lora_weights=False, **targets))
    model.save_pretrained(adapter)
    job = cluster.submit(keys | {"init.path": base, "init.adapter": adapter}).wait(timeout=600)
    job.export(tmp_path, adapter=True)

    assert job.steps().loss[1] == first_loss(model, keys)
    assert job.steps().loss[1] == first_loss(
        PeftModel.from_pretrained(load_with_vision(base), tmp_path), keys
    )
    with pytest.raises(ValueError, match="target"):
        PeftModel.from_pretrained(random_models.load(base), tmp_path)


def test_glm_4_7_flash_is_built_in_and_keeps_its_class(cluster, root, keys, tmp_path):
    base, sizes = root / "glm-lite", random_models.random_config("deepseek_v3", 1).to_diff_dict()
    for key in "model_type", "first_k_dense_replace", "routed_scaling_factor", "rms_norm_eps":
        del sizes[key]
    model = transformers.Glm4MoeLiteForCausalLM(
        transformers.Glm4MoeLiteConfig(**sizes | {"initializer_range": 0.2})
    )
    model.save_pretrained(base)
    declared = config_of(base)
    for key in "mlp_layer_types", "routed_scaling_factor", "rms_norm_eps":
        del declared[key]
    (base / "config.json").write_text(
        json.dumps(declared | {"first_k_dense_replace": 1, "use_grouped_mm": True})
    )
    job = cluster.submit(keys | {"init.path": base, "lora.rank": 2}).wait(timeout=600)
    job.export(tmp_path)
    ours, theirs = random_models.load(tmp_path), random_models.load(base)
    assert type(ours) is type(model) and torch.equal(ours(TOKENS).logits, theirs(TOKENS).logits)
    assert job.steps().loss[1] == first_loss(theirs, keys)


def test_untrained_tensors_are_exported_as_they_were_or_not_at_all(cluster, root, keys, tmp_path):
    base = root / "changing"
    tensors = deepseek(base)
    rewrite(base, tensors)
    fork = (
        cluster.submit(keys | {"init.path": base}).wait(timeout=600).fork(set={"steps": 2}).wait(timeout=600)
    )
    fork.export(tmp_path / "whole", dtype="bf16")
    assert tensors_of(tmp_path / "whole").keys() == tensors.keys()
    changed = next(it for it in tensors if "enorm" in it)
    for number, change in enumerate(
        [lambda: rewrite(base, tensors | {changed: -tensors[changed]}), lambda: shutil.rmtree(base)]
    ):
        change()
        with pytest.warns(trimtab.TrimtabWarning, match="lacks the base model's layers.*changed"):
            fork.export(out := tmp_path / str(number))
        assert len(tensors_of(out)) == len(tensors) - 3 and config_of(out)["num_nextn_predict_layers"] == 0
        random_models.load(out)


def test_shards_have_the_tensors_of_one_file_and_give_a_job_the_same_digest(cluster, root, keys):
    job = cluster.submit(keys).wait(timeout=600)
    job.export(one := root / "one")
    job.export(many := root / "many", max_shard_size="200KiB")
    index = json.loads((many / "model.safetensors.index.json").read_text())
    shards = {it.name: load_file(it) for it in many.glob("*.safetensors")}
    assert index["weight_map"] == {name: file for file, it in shards.items() for name in it}
    sizes = [sum(tensor.nbytes for tensor in it.values()) for it in shards.values()]
    assert len(sizes) > 2 and max(sizes) <= 200 << 10 and sum(sizes) == index["metadata"]["total_size"]
    torch.testing.assert_close(*(random_models.load(it).state_dict() for it in (one, many)), rtol=0, atol=0)
    assert (
        len(
            {cluster.submit(keys | {"init.path": it}).wait(timeout=600).status().digest for it in (one, many)}
        )
        == 1
    )
    with pytest.raises(trimtab.BadInput, match="such as 5GB"):
        job.export(root / "none", max_shard_size="0")


def test_refusals_say_what_can_be_done(cluster, root, keys):
    base = root / "refused"
    stored, values = in_fp8(deepseek(base), [8, 4])
    name, fp8 = next(it for it in stored if it.endswith("_scale_inv")), FP8 | {"weight_block_size": [8, 4]}
    for tensors, config, complaint in [
        (stored | {name: stored[name][:, :-1]}, {"quantization_config": fp8}, f"{name} that do not fit"),
        (stored | {name: stored[name] * math.inf}, {}, "not finite"),
        ({key: it for key, it in stored.items() if key != name}, {}, "as F8_E4M3, and has no scales"),
        (values, {}, "no weights with scales; remove that key"),
        (values, {"quantization_config": {"quant_method": "awq"}}, "awq.*both engines read only"),
        (values, {"model_type": "gpt_oss"}, "awq.*both engines read only"),
        (
            values,
            {"model_type": "novel", "quantization_config": None},
            "transformers does not know its model_type",
        ),
        (values, {"model_type": "qwen3_vl_moe", "rope_scaling": None}, "has no causal language model"),
    ]:
        rewrite(base, tensors, **config)
        with pytest.raises(trimtab.BadInput, match=complaint) as refusal:
            cluster.submit(keys | {"init.path": base})
        assert "init.path" in str(refusal.value)
        assert "Traceback" not in str(refusal.value) and "model.code" not in str(refusal.value)


@pytest.mark.parametrize("name", ["glm-4.5", "deepseek-v3"])
def test_a_fork_stretches_rope_with_yarn(cluster, root, keys, tmp_path, name):
    base = published.save(name, root / f"short-{name}")
    parent = cluster.submit(keys | {"init.path": base, "lora.rank": 2}).wait(timeout=600)
    yarn = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 64}
    fork = parent.fork(set={"steps": 2, "model.rope_scaling": yarn}).wait(timeout=600)
    fork.export(tmp_path / "out")
    model, tokens = (
        random_models.load(tmp_path / "out"),
        torch.from_numpy(trimtab.Batches(keys | {"steps": 2}).train(2).tokens),
    )
    assert model.config.rope_parameters.items() >= yarn.items()
    loss = torch.nn.functional.cross_entropy(model(tokens[:, :-1]).logits.mT, tokens[:, 1:])
    assert fork.steps().loss[2] == pytest.approx(loss.item(), rel=2e-5)
    with pytest.raises(trimtab.TrimtabError, match="`model.rope_scaling` has changed"):
        fork.export(tmp_path / "adapter", adapter=True)


def test_epochs_are_the_fewest_steps_that_read_every_sequence_so_often(cluster, root, keys):
    del keys["steps"]
    keys |= {"tokens_per_step": 8192, "data.order": "sequential"}
    job = cluster.submit(keys | {"epochs": 2}).wait(timeout=600)
    steps, batches = len(job.steps()), trimtab.Batches(keys | {"epochs": 2})
    stream = torch.cat(
        [torch.from_numpy(batches.train(it).tokens[:, :-1]).flatten() for it in range(1, steps + 1)]
    )
    in_pass = int((stream.unfold(0, 512, 1) == stream[:512]).all(1).nonzero()[1])
    assert steps == math.ceil(2 * (in_pass // 32) / 256)
    assert cluster.submit(keys | {"steps": steps}, id=job.id).status().digest == job.status().digest
    (root / "both.toml").write_text('steps = 1\nepochs = 1\ndata.path = "data"')
    with pytest.raises(trimtab.BadInput, match="`epochs` takes the place of `steps`"):
        cluster.submit(root / "both.toml")
    for epochs in 0, -1, math.nan, 1e300:
        with pytest.raises(trimtab.BadInput, match="`epochs` is"):
            cluster.submit(keys | {"epochs": epochs})
