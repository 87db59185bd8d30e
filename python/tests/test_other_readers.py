"""An export is the same model to programs other than transformers 5, and keeps what its base had beside the weights."""

import json
import shutil
import warnings

import pytest
import random_models
import test_upcycle
import transformers
from families import FAMILIES
from safetensors.torch import load_file
from test_data import LINES, llama_2_style_tokenizer
from test_starting_points import cluster, keys, root  # noqa: F401

import trimtab
from trimtab import _program
from trimtab.torch import from_pretrained

YARN = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 8}


def config_of(folder):
    return json.loads((folder / "config.json").read_text())


def assert_the_older_keys_say_the_same(folder):
    """transformers 5 reads the older keys as transformers 4 does, if they are the only ones."""
    config, wanted = config_of(folder), transformers.AutoConfig.from_pretrained(folder).rope_parameters
    assert config.pop("rope_parameters").items() <= wanted.items()
    assert config["rope_theta"] == wanted["rope_theta"] and config["torch_dtype"] == config["dtype"]
    assert transformers.AutoConfig.for_model(**config).rope_parameters == wanted


@pytest.mark.parametrize(
    "model",
    [
        {},
        {"family": "glm4_moe", "rotary_dim": 4, "rope_theta": 50.0, "rope_scaling": YARN},
        {"family": "deepseek_v3"},
    ],
)
def test_a_new_model_has_the_keys_of_transformers_4_and_vllm(cluster, keys, tmp_path, model):  # noqa: F811
    cluster.submit(keys | {"model": model}).wait(timeout=600).export(tmp_path)
    assert_the_older_keys_say_the_same(tmp_path)
    if model.get("family") == "deepseek_v3":
        assert config_of(tmp_path).items() >= {("scoring_func", "sigmoid"), ("topk_method", "noaux_tc")}


def test_an_upcycled_model_has_them_too(tmp_path):
    dense = test_upcycle.save(tmp_path / "dense", "llama", rope_parameters=test_upcycle.LLAMA_3)
    _program.run("upcycle", dense, tmp_path / "sparse", "--experts=2")
    assert_the_older_keys_say_the_same(tmp_path / "sparse")


def test_an_export_warns_of_gates_that_vllm_would_normalize(cluster, keys, tmp_path):  # noqa: F811
    with pytest.warns(trimtab.TrimtabWarning, match="vLLM always normalizes"):
        cluster.submit(keys | {"model.top_k": 1}).wait(timeout=600).export(tmp_path)


@pytest.mark.xfail(strict=True, raises=trimtab.TrimtabWarning, reason="docs/known-issues.md")
def test_vllm_has_every_setting_of_a_new_top_1_model(cluster, keys, tmp_path):  # noqa: F811
    job = cluster.submit(keys | {"model.top_k": 1}).wait(timeout=600)
    with warnings.catch_warnings(action="error", category=trimtab.TrimtabWarning):
        job.export(tmp_path)


def test_an_unsteered_class_gets_no_added_tensor(cluster, root, keys, tmp_path):  # noqa: F811
    code, args = FAMILIES["Qwen3Moe"]
    own = {"model.code": code, "model.args": args, "balance.controller": "none", "steps": 1}
    cluster.submit(keys | own).wait(timeout=600).export(tmp_path)
    assert not [name for name in load_file(tmp_path / "model.safetensors") if "steering" in name]
    random_models.load(tmp_path), from_pretrained(tmp_path)
    assert_the_older_keys_say_the_same(tmp_path)
    assert config_of(tmp_path)["num_experts"] == args["num_experts"]


@pytest.mark.parametrize("has_bos", [True, False])
def test_an_export_keeps_the_tokenizer_and_the_side_files_of_its_base(cluster, root, keys, tmp_path, has_bos):  # noqa: F811
    home = root / f"side-files-{has_bos}"
    home.mkdir()
    tokenizer, base = llama_2_style_tokenizer(home / "base"), random_models.save("mixtral", 1, home / "base")
    (home / "text.txt").write_text(LINES)
    trimtab.prepare(home / "data", {"text": home / "text.txt"}, tokenizer=base)
    if not has_bos:
        tokenizer.post_processor = None
        tokenizer.save(str(base / "tokenizer.json"))
    side = {"preprocessor_config.json": b'{"size": 7}', "tokenizer.model": bytes(range(256)) * 999}
    for name, contents in side.items():
        (base / name).write_bytes(contents)
    theirs = transformers.AutoTokenizer.from_pretrained(base)
    job = cluster.submit(keys | {"init.path": base, "data.path": home / "data"}).wait(timeout=600)
    fork = job.fork(set={"steps": 3}).wait(timeout=600)

    fork.export(tmp_path / "whole")
    assert {name: (tmp_path / "whole" / name).read_bytes() for name in side} == side
    shutil.rmtree(base)
    with pytest.warns(trimtab.TrimtabWarning, match="no tokenizer.model"):
        fork.export(tmp_path / "later")
    assert (tmp_path / "later/preprocessor_config.json").read_bytes() == side["preprocessor_config.json"]
    ours = transformers.AutoTokenizer.from_pretrained(tmp_path / "later")
    assert ours("The class").input_ids == theirs("The class").input_ids
    assert (ours("The class").input_ids[0] == ours.bos_token_id) == has_bos and ours.bos_token == "<s>"
