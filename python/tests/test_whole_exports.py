"""An export keeps all of its base that training did not replace, and published folders and adapters are taken as they are."""

import json
import shutil

import pytest
import random_models
import torch
import transformers
from peft import LoraConfig, get_peft_model
from safetensors.torch import load_file, save_file
from test_other_readers import config_of
from test_published_folders import first_loss, load_with_vision, with_vision
from test_starting_points import cluster, keys, root  # noqa: F401
from tokenizers import Tokenizer

import trimtab

TABLES = ["embed_tokens", "lm_head"]
RESPONSE = {"start_anchor": "<a>", "fields": {"content": {"close": "<b>", "content": "text"}}}


@pytest.fixture
def still(keys):  # noqa: F811
    """A job that changes no weight."""
    return keys | {"steps": 1, "optimizer.lr": 0, "exchange.precision": "f32"}


def edit_config(folder, change):
    config = config_of(folder)
    change(config)
    (folder / "config.json").write_text(json.dumps(config))


def test_transformers_4_is_told_that_gpt_oss_has_no_scaling_and_its_user_of_another_limit(
    cluster,  # noqa: F811
    still,
    tmp_path,
):
    job = cluster.submit(still | {"model": {"family": "gpt_oss", "swiglu_limit": 3.0}}).wait(timeout=600)
    with pytest.warns(trimtab.TrimtabWarning, match="transformers 4 always clamps"):
        job.export(tmp_path)
    assert config_of(tmp_path)["rope_scaling"] is None
    assert transformers.AutoConfig.from_pretrained(tmp_path).rope_parameters["rope_type"] == "default"


def test_qwen_3_5_keeps_its_stop_token_and_heeds_an_edit_of_its_rope(cluster, root, still, tmp_path):  # noqa: F811
    base = with_vision("qwen3_5_moe", root / "nested")
    (base / "generation_config.json").unlink()
    rope = {"rope_type": "default", "mrope_interleaved": True, "mrope_section": [1, 1, 1]}
    rope["partial_rotary_factor"] = 0.5
    edit_config(base, lambda it: it["text_config"].update(eos_token_id=17, rope_parameters=rope))
    cluster.submit(still | {"init.path": base}).wait(timeout=600).export(tmp_path)

    end = transformers.AutoTokenizer.from_pretrained(tmp_path).eos_token_id
    assert load_with_vision(tmp_path).generation_config.eos_token_id == [end, 17]
    yarn = {"rope_type": "yarn", "factor": 4.0, "original_max_position_embeddings": 64}
    edit_config(tmp_path, lambda it: it["text_config"]["rope_parameters"].update(yarn))
    assert transformers.AutoConfig.from_pretrained(tmp_path).text_config.rope_parameters["factor"] == 4


def test_the_tokenizer_keeps_every_setting_that_changes_no_token(cluster, root, still, tmp_path):  # noqa: F811
    base = random_models.save("olmoe", 1, root / "settings")
    tokenizer = Tokenizer.from_file(str(root / "data/tokenizer.json"))
    tokenizer.add_special_tokens(["<a>", "<b>", "<pad>", "<image>"])
    for folder in base, tmp_path:
        tokenizer.save(str(folder / "tokenizer.json"))
    (tmp_path / "text.txt").write_text("Some words. " * 2000)
    trimtab.prepare(root / "bare", {"text": tmp_path / "text.txt"}, tokenizer=tmp_path / "tokenizer.json")
    kept = {"response_template": RESPONSE, "pad_token": "<pad>", "image_token": "<image>", "novel": [1]}
    others = {"extra_special_tokens": ["<a>", "<b>"], "add_prefix_space": True, "mask_token": "word"}
    (base / "tokenizer_config.json").write_text(json.dumps(kept | others))
    job = cluster.submit(still | {"init.path": base, "data.path": root / "bare"}).wait(timeout=600)
    shutil.rmtree(base)
    job.export(tmp_path / "out")

    written = json.loads((tmp_path / "out/tokenizer_config.json").read_text())
    assert {key: written.get(key) for key in kept} == kept
    # transformers 4 fails on a list under the newer name.
    assert written["additional_special_tokens"] == ["<a>", "<b>"] and not written.keys() & others.keys()
    ours, text = transformers.AutoTokenizer.from_pretrained(tmp_path / "out"), "Some words<a> swords<pad>"
    assert ours(text).input_ids == tokenizer.encode(text).ids
    assert ours.parse_response("yes<b>", prefix="")["content"] == "yes"


HAND_WRITTEN = """
from torch import nn
from trimtab.torch import Experts

class Block(nn.Module):
    def __init__(self):
        super().__init__()
        self.scorer = nn.Sequential(nn.Linear(16, 12), nn.Tanh(), nn.Linear(12, 5))
        self.shared = nn.Linear(16, 16)
        self.experts = Experts(lambda: nn.Linear(16, 16), count=5, top_k=2)

    def forward(self, rows):
        scores = self.scorer(rows).softmax(-1)
        chosen = self.experts.choose(scores)
        return self.shared(rows) + self.experts(rows, chosen, scores.gather(-1, chosen))

def model(vocab):
    return nn.Sequential(nn.Embedding(vocab, 16), Block(), nn.Linear(16, vocab))
"""


@pytest.mark.parametrize(
    ("family", "parts"),
    [
        ("gpt_oss", [".router."]),
        ("gemma4", [".router."]),
        ("qwen3_next", [".mlp.gate.", ".A_log", ".dt_bias", "linear_attn.norm."]),
        ("own", [".scorer.", ".selection_bias"]),
    ],
)
def test_bfloat16_rounds_no_part_of_a_router(cluster, root, still, tmp_path, family, parts):  # noqa: F811
    (tmp_path / "model.py").write_text(HAND_WRITTEN)
    model = {"model.code": tmp_path} if family == "own" else {"model.family": family}
    base = root / f"rounded-{family}"
    cluster.submit(still | model | {"optimizer.lr": 0.01}).wait(timeout=600).export(base, dtype="bf16")
    today = {name: it.clone() for name, it in load_file(base / "model.safetensors").items()}
    exact = {name for name, it in today.items() if it.dtype == torch.float32}
    assert exact == {name for name in today if any(part in name for part in parts)}
    if family != "gpt_oss":
        return

    # A job that began from an earlier release's export takes today's.
    earlier = today | {name: today[name].bfloat16() for name in exact if name.endswith(".bias")}
    save_file(earlier, base / "model.safetensors", metadata={"format": "pt"})
    job = cluster.submit(still | {"init.path": base}).wait(timeout=600)
    save_file(today, base / "model.safetensors", metadata={"format": "pt"})
    cluster.submit(still | {"init.path": base}, id=job.id)
    (verified,) = cluster._run("verify", job.id)
    assert verified["recomputed"] and not verified["problems"]


def test_exports_follow_a_base_that_has_moved(cluster, root, still, tmp_path):  # noqa: F811
    base = with_vision("qwen3_5_moe", root / "here")
    shutil.copy(root / "data/tokenizer.json", base)
    (base / "tokenizer.model").write_bytes(pieces := bytes(range(256)) * 99)
    job = cluster.submit(still | {"init.path": base, "lora.rank": 2}).wait(timeout=600)
    moved = base.rename(root / "there")
    cluster.submit(still | {"init.path": moved, "lora.rank": 2}, id=job.id)
    for it in job, job.fork(set={"steps": 2}).wait(timeout=600):
        it.export(tmp_path / it.id)
        assert (tmp_path / it.id / "tokenizer.model").read_bytes() == pieces
        load_with_vision(tmp_path / it.id)
    job.export(tmp_path / "adapter", adapter=True)
    settings = json.loads((tmp_path / "adapter/adapter_config.json").read_text())
    assert settings["base_model_name_or_path"] == str(moved)


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="docs/known-issues.md")
@pytest.mark.filterwarnings("ignore::trimtab.TrimtabWarning")
def test_an_export_has_the_vision_tower_of_a_base_that_is_gone(cluster, root, still, tmp_path):  # noqa: F811
    job = cluster.submit(still | {"init.path": with_vision("qwen3_5_moe", root / "gone")}).wait(timeout=600)
    shutil.rmtree(root / "gone")
    job.export(tmp_path)
    assert any(".visual." in name for name in load_file(tmp_path / "model.safetensors"))


def test_a_folder_that_its_class_respells_trains_in_the_pytorch_engine(cluster, root, still):  # noqa: F811
    base = with_vision("gemma4", root / "respelt")
    edit_config(base, lambda it: it["vision_config"]["rope_parameters"].update(rope_type="default"))
    job = cluster.submit(still | {"init.path": base, "model.code": "transformers:auto"}).wait(timeout=600)
    assert job.steps().loss[1] == first_loss(load_with_vision(base), still)


def with_adapter(model, folder, **settings):
    model = get_peft_model(model, LoraConfig(r=2, **{"target_modules": ["o_proj"]} | settings))
    for weight in (it for it in model.parameters() if it.requires_grad):
        weight.detach().normal_(std=0.1)
    model.save_pretrained(folder)
    return model


@pytest.mark.filterwarnings("ignore:Setting `save_embedding_layers`")
@pytest.mark.parametrize(
    ("is_tied", "saved"), [(False, TABLES), (False, ["lm_head"]), (False, None), (True, TABLES), (True, None)]
)
def test_a_job_goes_on_from_an_adapter_with_new_tokens(cluster, root, still, tmp_path, is_tied, saved):  # noqa: F811
    home = root / tmp_path.name
    model = random_models.load(random_models.save("qwen3_moe", 1 if is_tied else 2, home / "published"))
    assert model.config.tie_word_embeddings == is_tied
    model.resize_token_embeddings(330, mean_resizing=False)
    model.save_pretrained(home / "base")
    model = with_adapter(
        model, home / "adapter", modules_to_save=saved, ensure_weight_tying=is_tied and bool(saved)
    )
    tuning = still | {"init.path": home / "base", "init.adapter": home / "adapter"}
    assert cluster.submit(tuning).wait(timeout=600).steps().loss[1] == first_loss(model, still)

    if saved != TABLES:
        # PEFT would put its own copy of the embedding in the place of this one.
        other = random_models.load(home / "published")
        other.resize_token_embeddings(330, mean_resizing=False)
        other.save_pretrained(home / "other")
        with pytest.raises(
            trimtab.BadInput, match="has other values in .* name the model that it was trained"
        ):
            cluster.submit(tuning | {"init.path": home / "other"})


def test_a_job_goes_on_from_an_adapter_that_names_its_embedding_by_a_whole_path(cluster, root, still):  # noqa: F811
    base, adapter = with_vision("gemma4", root / "whole-path"), root / "whole-path-adapter"
    saved = ["model.language_model.embed_tokens", "lm_head", "classifier"]
    targets = r".*language_model.*o_proj"
    model = with_adapter(
        load_with_vision(base),
        adapter,
        target_modules=targets,
        modules_to_save=saved,
        ensure_weight_tying=True,
    )
    job = cluster.submit(still | {"init.path": base, "init.adapter": adapter}).wait(timeout=600)
    assert job.steps().loss[1] == first_loss(model, still)


@pytest.fixture
def all_linear(root, still, tmp_path):  # noqa: F811
    base, adapter = root / "models/qwen", root / tmp_path.name
    with_adapter(random_models.load(base), adapter, target_modules="all-linear")
    return still | {"init.path": base, "init.adapter": adapter}


def test_an_adapter_of_the_routers_is_refused_with_a_remedy(cluster, all_linear):  # noqa: F811
    with pytest.raises(trimtab.BadInput, match="mlp.gate.*merge it into its base"):
        cluster.submit(all_linear)


@pytest.mark.xfail(strict=True, raises=trimtab.BadInput, reason="docs/known-issues.md")
def test_a_job_goes_on_from_an_adapter_of_all_linear_layers(cluster, all_linear):  # noqa: F811
    cluster.submit(all_linear)
