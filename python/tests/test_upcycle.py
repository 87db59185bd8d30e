"""`trimtab upcycle` gives a folder that computes what the dense one does, in transformers and in a job."""

import json
import sysconfig
from pathlib import Path

import pytest
import torch
import transformers
from safetensors.torch import load_file, save_file

import trimtab

SIZES = {
    "vocab_size": 300,
    "hidden_size": 48,
    "intermediate_size": 72,
    "num_hidden_layers": 2,
    "num_attention_heads": 4,
    "num_key_value_heads": 2,
    "max_position_embeddings": 256,
    "bos_token_id": 7,
    "eos_token_id": 9,
}
LLAMA_3 = {
    "rope_type": "llama3",
    "rope_theta": 500.0,
    "factor": 8.0,
    "low_freq_factor": 1.0,
    "high_freq_factor": 4.0,
    "original_max_position_embeddings": 32,
}
CLASSES = [
    ("llama", "mixtral", {"tie_word_embeddings": True, "rope_parameters": LLAMA_3}),
    ("qwen2", "glm4_moe", {}),
    ("qwen3", "qwen3_moe", {"head_dim": 16}),
]
TOKENS = torch.arange(200)[None]


def save(folder, kind, dtype=torch.float32, shard_size="1GB", **keys):
    torch.manual_seed(1)
    config = transformers.AutoConfig.for_model(kind, **SIZES | keys)
    model = transformers.AutoModelForCausalLM.from_config(config)
    with torch.no_grad():
        for weight in model.parameters():
            weight += 0.15 * torch.randn_like(weight)
    model.to(dtype).save_pretrained(folder, max_shard_size=shard_size)
    return folder


def logits(folder, tokens=TOKENS):
    model, problems = transformers.AutoModelForCausalLM.from_pretrained(
        folder, dtype=torch.float32, output_loading_info=True
    )
    assert not any(problems.values())
    with torch.no_grad():
        return model(tokens).logits


def edit_config(folder, without=(), **keys):
    config = json.loads((folder / "config.json").read_text()) | keys
    (folder / "config.json").write_text(json.dumps({key: config[key] for key in config.keys() - without}))


def edit_weights(folder, change):
    weights = load_file(folder / "model.safetensors")
    save_file(
        {name: it.clone() for name, it in (weights | change(weights)).items()}, folder / "model.safetensors"
    )


def check_same_logits(dense, out, **options):
    summary = trimtab.upcycle(dense, out, **options)
    torch.testing.assert_close(logits(out), logits(dense), rtol=0, atol=2e-5)
    return summary


@pytest.mark.parametrize("dtype", [torch.float32, torch.bfloat16, torch.float16])
@pytest.mark.parametrize(("kind", "family", "keys"), CLASSES)
def test_transformers_computes_the_same_from_both_folders(tmp_path, kind, family, keys, dtype):
    dense, out = save(tmp_path / "dense", kind, dtype, "50KB", **keys), tmp_path / "out"
    (dense / "chat_template.jinja").write_text("{{ messages }}")
    summary = check_same_logits(dense, out, experts=5, top_k=3)
    weights, config = load_file(out / "model.safetensors"), transformers.AutoConfig.from_pretrained(out)
    parameters = sum(it.numel() for it in weights.values())
    assert summary == {"path": str(out), "family": family, "experts": 5, "top_k": 3, "parameters": parameters}
    assert (config.num_experts_per_tok, config.bos_token_id, config.eos_token_id) == (3, 7, 9)
    assert config.dtype == weights["model.norm.weight"].dtype
    assert config.dtype == (dtype if dtype == torch.bfloat16 else torch.float32)
    for name in ("chat_template.jinja", "generation_config.json"):
        assert (out / name).read_bytes() == (dense / name).read_bytes()


@pytest.mark.parametrize(
    ("kind", "keys"), [("llama", {"num_key_value_heads": 4}), ("qwen2", {}), ("qwen3", {})]
)
def test_an_older_file_gets_the_defaults_of_its_own_class(tmp_path, kind, keys):
    dense = save(tmp_path / "dense", kind, tie_word_embeddings=True, **keys)
    published = {"is_llama_config": True, "rope_interleaved": False, "rope_scaling": None, "use_mrope": False}
    edit_config(dense, {"rope_parameters", "rms_norm_eps", "head_dim", "layer_types", *keys}, **published)
    edit_weights(dense, lambda weights: {"lm_head.weight": weights["model.embed_tokens.weight"]})
    with pytest.warns(trimtab.TrimtabWarning, match="cannot train the routers"):
        check_same_logits(dense, tmp_path / "out", experts=2, top_k=1)


def test_a_tensor_of_several_pieces_is_whole_and_the_seed_changes_only_the_routers(tmp_path):
    dense = save(tmp_path / "dense", "llama", vocab_size=50_000)
    for seed in (1, 2):
        check_same_logits(dense, tmp_path / str(seed), experts=4, seed=seed)
    first, second = (load_file(tmp_path / seed / "model.safetensors") for seed in "12")
    changed = {name for name in first if not torch.equal(first[name], second[name])}
    assert changed == {f"model.layers.{layer}.block_sparse_moe.gate.weight" for layer in (0, 1)}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    root = tmp_path_factory.mktemp("root")
    trimtab.prepare(root / "data", {"email": Path(sysconfig.get_path("stdlib")) / "email"}, vocab=300)
    with trimtab.Cluster(root / "cluster", hosts=2, data_roots=[root]) as cluster:
        yield root, cluster


@pytest.mark.parametrize(("kind", "family", "keys"), CLASSES)
def test_a_job_begins_at_the_dense_loss_and_its_experts_come_to_differ(pool, tmp_path, kind, family, keys):
    root, cluster = pool
    dense = save(tmp_path / "dense", kind, **keys)
    trimtab.upcycle(dense, root / family, experts=4)
    settings = {"steps": 2, "tokens_per_step": 1024, "model.seq_len": 64, "data.path": root / "data"}
    job = cluster.submit(settings | {"init.path": root / family, "eval.tokens": 1024}).wait(timeout=600)
    tokens = torch.from_numpy(trimtab.Batches(settings).train(1).tokens)
    loss = torch.nn.functional.cross_entropy(logits(dense, tokens[:, :-1]).transpose(1, 2), tokens[:, 1:])
    assert job.steps()["loss"].iloc[0] == pytest.approx(float(loss), rel=1e-3)
    job.export(tmp_path / "tuned")
    experts = [
        it for name, it in load_file(tmp_path / "tuned/model.safetensors").items() if ".experts." in name
    ]
    assert len({it.numpy().tobytes() for it in experts}) == 2 * 4 * 3


@pytest.mark.parametrize(
    ("keys", "tensors", "options", "message"),
    [
        ({"model_type": "mixtral"}, {}, {}, "model_type must be llama, qwen2 or qwen3"),
        ({"mlp_bias": True}, {}, {}, "mlp_bias must be false"),
        ({"attention_bias": True}, {}, {}, "attention_bias must be false"),
        ({"hidden_act": "gelu"}, {}, {}, "hidden_act"),
        ({"use_sliding_window": True}, {}, {}, "use_sliding_window"),
        ({"layer_types": ["sliding_attention"] * 2}, {}, {}, "layer_types"),
        ({"logit_cap": 30}, {}, {}, "logit_cap"),
        ({"intermediate_size": 64}, {}, {}, "calls for a tensor model.layers.0.mlp.gate_proj.weight"),
        ({"num_hidden_layers": 1}, {}, {}, "model.layers.1"),
        ({"tie_word_embeddings": True}, {}, {}, "is not its embedding"),
        ({}, {"model.norm.weight": torch.full([48], torch.nan)}, {}, "not finite"),
        ({}, {}, {"top_k": 5}, "above --experts"),
        ({}, {}, {"experts": 1}, "--experts"),
        ({"num_hidden_layers": 200}, {}, {"experts": 60_000}, "at most 655 experts"),
    ],
)
def test_bad_input_is_named_and_leaves_nothing(tmp_path, keys, tensors, options, message):
    dense = save(tmp_path / "dense", "llama")
    edit_config(dense, **keys)
    edit_weights(dense, lambda _: tensors)
    with pytest.raises(trimtab.BadInput, match=message):
        trimtab.upcycle(dense, tmp_path / "out", **{"experts": 4} | options)
    assert list(tmp_path.iterdir()) == [dense]


def test_it_needs_a_model_and_overwrites_nothing(tmp_path):
    dense = save(tmp_path / "dense", "llama")
    before = {file: file.read_bytes() for file in dense.iterdir()}
    with pytest.raises(trimtab.BadInput, match=r"has no config\.json"):
        trimtab.upcycle(tmp_path / "missing", tmp_path / "out", experts=4)
    with pytest.raises(trimtab.BadInput):
        trimtab.upcycle(dense, dense, experts=4)
    assert {file: file.read_bytes() for file in dense.iterdir()} == before
