"""A name on the hub gives the model that transformers loads, through the faults and the settings that it copes with."""

import shutil
import subprocess
import sysconfig
import threading
import time
from pathlib import Path

import mock_hub
import pytest
import random_models
import test_upcycle
import torch
from peft import LoraConfig, get_peft_model
from test_data import write_jsonl

import trimtab
from trimtab._job_file import settings
from trimtab._program import find_program

WEIGHTS, TEMPLATE = "model.safetensors", "chat_template.jinja"


@pytest.fixture
def hub(tmp_path, monkeypatch):
    with mock_hub.serving(tmp_path / "cache", monkeypatch) as hub:
        yield hub


@pytest.fixture
def dense(hub, tmp_path):
    hub.models["dense"] = folder = test_upcycle.save(tmp_path / "dense", "llama")
    (folder / TEMPLATE).write_text("{% for m in messages %}{{ m.content }}{% endfor %}")
    return folder


def files(folder):
    return {it.name: it.read_bytes() for it in folder.iterdir()}


def cached(tmp_path):
    return tmp_path / "cache/trimtab/models/lab/dense" / mock_hub.COMMIT


def assert_is_fetched_whole(tmp_path, name="lab/dense"):
    trimtab.upcycle(name, tmp_path / "out", experts=2)
    shutil.rmtree(tmp_path / "out")
    assert files(cached(tmp_path)) == files(tmp_path / "dense")


def fetch_as_an_earlier_release(hub, tmp_path):
    hub.lists_sizes = False
    assert_is_fetched_whole(tmp_path)
    shutil.rmtree(cached(tmp_path).parent / ".whole", ignore_errors=True)


FAULTS = {
    "cut": lambda request, body: request.reply(200, body[: len(body) // 2], {"Content-Length": len(body)}),
    "cut without a length": lambda request, body: request.reply(
        200, body[: len(body) // 2], {"Content-Length": None}
    ),
    "whole without a length": lambda request, body: request.reply(200, body, {"Content-Length": None}),
    "no reply": lambda request, body: None,
    "too many requests": lambda request, body: request.reply(429, headers={"Retry-After": 1}),
    "unavailable": lambda request, body: request.reply(503),
}


@pytest.mark.parametrize("lists_sizes", [True, False])
@pytest.mark.parametrize("fault", FAULTS)
def test_a_fetch_outlasts_a_fault(hub, dense, tmp_path, fault, lists_sizes):
    hub.faults, hub.lists_sizes = (
        {name: [FAULTS[fault]] for name in ("listing", TEMPLATE, WEIGHTS)},
        lists_sizes,
    )
    assert_is_fetched_whole(tmp_path)
    assert not any(hub.faults.values())
    if fault.startswith("cut"):
        assert hub.requests[-1][:2] == (WEIGHTS, (dense / WEIGHTS).stat().st_size // 2)


@pytest.mark.parametrize("name", [TEMPLATE, WEIGHTS, "config.json"])
def test_a_file_that_an_earlier_release_cut_short_is_fetched_again(hub, dense, tmp_path, name):
    fetch_as_an_earlier_release(hub, tmp_path)
    (cached(tmp_path) / name).write_bytes((dense / name).read_bytes()[:-12])
    assert_is_fetched_whole(tmp_path)


def test_a_cache_without_sizes_keeps_its_edits_and_needs_no_hub(hub, dense, tmp_path):
    fetch_as_an_earlier_release(hub, tmp_path)
    (cached(tmp_path) / TEMPLATE).write_text("{{ messages }}")
    hub.faults[TEMPLATE], hub.requests = [FAULTS["unavailable"]], []
    for number in range(3):
        trimtab.upcycle("lab/dense", out := tmp_path / str(number), experts=2)
        assert (out / TEMPLATE).read_text() == "{{ messages }}"
    assert len(hub.requests) == 2


@pytest.mark.parametrize("is_earlier", [False, True])
@pytest.mark.parametrize("edited", ["{{ messages }}", "{{ messages }}\n", "{{ messages }}\n<"])
def test_a_template_whose_end_was_deleted_is_never_lost(hub, dense, tmp_path, recwarn, is_earlier, edited):
    (dense / TEMPLATE).write_text(whole := "{{ messages }}\n<think>")
    fetch_as_an_earlier_release(hub, tmp_path) if is_earlier else assert_is_fetched_whole(tmp_path)
    (cached(tmp_path) / TEMPLATE).write_text(edited)
    trimtab.upcycle("lab/dense", out := tmp_path / "out", experts=2)
    looks_cut = is_earlier and edited.endswith("<")
    assert (out / TEMPLATE).read_text() == (whole if looks_cut else edited)
    kept = cached(tmp_path).with_suffix(f".{TEMPLATE}") if looks_cut else cached(tmp_path) / TEMPLATE
    assert kept.read_text() == edited
    assert any(TEMPLATE in str(it.message) for it in recwarn) == is_earlier


def test_weights_with_another_hash_are_fetched_again(hub, dense, tmp_path):
    hub.faults[WEIGHTS] = [lambda request, body: request.reply(200, body[:-4] + bytes(4))]
    assert_is_fetched_whole(tmp_path)


def test_a_fetch_goes_on_where_one_that_was_killed_stopped(hub, dense, tmp_path):
    is_killed, half = threading.Event(), (dense / WEIGHTS).stat().st_size // 2
    hub.faults[WEIGHTS] = [lambda request, body: (FAULTS["cut"](request, body), is_killed.wait())]
    with subprocess.Popen(
        [find_program(), "upcycle", "lab/dense", tmp_path / "first", "--experts=2"]
    ) as first:
        while not any(
            it.stat().st_size == half for it in cached(tmp_path).glob(".*") if not hub.faults[WEIGHTS]
        ):
            assert first.poll() is None
            time.sleep(0.05)
        first.kill()
    is_killed.set()
    assert_is_fetched_whole(tmp_path)
    assert hub.requests[-1][:2] == (WEIGHTS, half)


def test_commands_that_fetch_one_model_at_once_fetch_each_file_once(hub, dense, tmp_path):
    commands = [
        [find_program(), "upcycle", "lab/dense", tmp_path / f"out{it}", "--experts=2"] for it in range(4)
    ]
    assert [it.wait() for it in list(map(subprocess.Popen, commands))] == [0] * 4
    assert files(cached(tmp_path)) == files(dense)
    assert sorted(name for name, *_ in hub.requests if name != "listing") == sorted(files(dense))


@pytest.mark.parametrize("place", ["HF_TOKEN", "HF_TOKEN_PATH", "HF_HOME", "XDG_CACHE_HOME"])
def test_the_token_is_found_as_in_transformers(hub, dense, tmp_path, monkeypatch, place):
    home = tmp_path / ("cache/huggingface" if place == "XDG_CACHE_HOME" else "elsewhere")
    home.mkdir(parents=True)
    (home / "token").write_text("made-up\n")
    values = {
        "HF_TOKEN": "made-up\r\n",
        "HF_TOKEN_PATH": home / "token",
        "HF_HOME": home,
        "XDG_CACHE_HOME": home.parent,
    }
    monkeypatch.setenv(place, str(values[place]))
    assert_is_fetched_whole(tmp_path)
    assert {token for *_, token in hub.requests} == {"Bearer made-up"}


def test_a_revision_may_have_slashes(hub, dense, tmp_path):
    assert_is_fetched_whole(tmp_path, "lab/dense@refs/pr/1")
    hub.requests.clear()
    assert_is_fetched_whole(tmp_path, "lab/dense@refs/pr/1")
    assert not hub.requests


@pytest.mark.parametrize("has_weights", [True, False])
def test_offline_a_model_comes_from_the_cache_of_transformers(hub, dense, tmp_path, monkeypatch, has_weights):
    home = tmp_path / "cache/huggingface/hub/models--lab--dense"
    (snapshot := home / "snapshots" / mock_hub.COMMIT).mkdir(parents=True)
    (home / "refs").mkdir()
    (home / "refs/main").write_text(mock_hub.COMMIT)
    for file in dense.iterdir():
        if has_weights or file.name != WEIGHTS:
            (snapshot / file.name).symlink_to(file)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    (marks := home / ".no_exist" / mock_hub.COMMIT).mkdir(parents=True)
    for name in ("tokenizer_config.json", "tokenizer.json"):
        with pytest.raises(trimtab.BadInput, match=f"lab/dense without its {name}.*{snapshot}"):
            assert_is_fetched_whole(tmp_path)
        (marks / name).touch()
    if not has_weights:
        with pytest.raises(trimtab.BadInput, match=f"HF_HUB_OFFLINE forbids fetching .*{WEIGHTS}"):
            assert_is_fetched_whole(tmp_path)
        monkeypatch.delenv("HF_HUB_OFFLINE")
    assert_is_fetched_whole(tmp_path)
    assert [name for name, *_ in hub.requests] == ([] if has_weights else ["listing", WEIGHTS])


def test_a_job_that_has_begun_goes_on_offline_without_a_file_that_was_not_fetched(hub, tmp_path, monkeypatch):
    trimtab.prepare(tmp_path / "data", {"json": Path(sysconfig.get_path("stdlib")) / "json"}, vocab=300)
    hub.models["dense"] = random_models.save("mixtral", 1, tmp_path / "mixtral")
    (hub.models["dense"] / TEMPLATE).write_text("{{ messages }}")
    keys = {"steps": 1, "tokens_per_step": 64, "model.seq_len": 32, "eval.tokens": 64}
    sets = [
        f"--set={it}" for it in settings(keys | {"data.path": tmp_path / "data", "init.path": "lab/dense"})
    ]

    def run_in(folder):
        return subprocess.run(
            [find_program(), "run", "/dev/null", *sets, f"--dir={tmp_path / folder}"], check=False
        ).returncode

    assert run_in("begun") == 0
    (cached(tmp_path) / TEMPLATE).unlink()
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")
    assert (run_in("begun"), run_in("new")) == (0, 2)


def test_offline_only_tools_need_the_template_that_an_earlier_release_left_out(hub, tmp_path, monkeypatch):
    text = {"json": Path(sysconfig.get_path("stdlib")) / "json"}
    trimtab.prepare(tmp_path / "first", text, vocab=300)
    hub.models["dense"] = model = random_models.save("mixtral", 1, tmp_path / "mixtral")
    shutil.copy(tmp_path / "first/tokenizer.json", model)
    (model / TEMPLATE).write_text("{% for m in messages %}{{ m.content }}{% endfor %}")
    (model / "additional_chat_templates").mkdir()
    (model / "additional_chat_templates/tool_use.jinja").write_text(
        "{{ tools }}" + (model / TEMPLATE).read_text()
    )
    trimtab.prepare(tmp_path / "online", text, tokenizer="lab/dense")
    shutil.rmtree(cached(tmp_path) / "additional_chat_templates")
    shutil.copytree(model, cached(tmp_path), ignore=shutil.ignore_patterns("add*"), dirs_exist_ok=True)
    monkeypatch.setenv("HF_HUB_OFFLINE", "1")

    def prepare_chat(name, **others):
        record = {"messages": [{"role": it, "content": "Yes"} for it in ("user", "assistant")], **others}
        source = write_jsonl(tmp_path / "chat.jsonl", [record] * 200)
        trimtab.prepare(tmp_path / name, {"chat": source}, tokenizer="lab/dense")

    with pytest.warns(trimtab.TrimtabWarning, match="tool_use.jinja"):
        prepare_chat("data")
    keys = {
        "steps": 1,
        "tokens_per_step": 64,
        "model.seq_len": 32,
        "eval.tokens": 64,
        "init.path": "lab/dense",
    }
    sets = [f"--set={it}" for it in settings(keys | {"data.path": tmp_path / "data"})]
    subprocess.run([find_program(), "run", "/dev/null", *sets, f"--dir={tmp_path / 'new'}"], check=True)
    with pytest.raises(trimtab.BadInput, match="line 1 .*tool_use"):
        prepare_chat("tools", tools=[{"name": "f"}])
    monkeypatch.delenv("HF_HUB_OFFLINE")
    prepare_chat("tools", tools=[{"name": "f"}])


def test_one_file_of_weights_comes_before_shards_as_in_transformers(hub, dense, tmp_path):
    older = test_upcycle.save(tmp_path / "older", "llama", dtype=torch.bfloat16, shard_size="50KB")
    for file in older.glob("model*"):
        shutil.copy(file, dense)
    trimtab.upcycle("lab/dense", tmp_path / "out", experts=2)
    torch.testing.assert_close(
        test_upcycle.logits(tmp_path / "out"), test_upcycle.logits(dense), atol=1e-4, rtol=0
    )


def test_an_adapter_beside_the_weights_is_not_left_out(hub, dense, tmp_path):
    get_peft_model(random_models.load(dense), LoraConfig(init_lora_weights=False)).save_pretrained(dense)
    with pytest.raises(trimtab.BadInput, match="merge the adapter"):
        trimtab.upcycle("lab/dense", tmp_path / "out", experts=2)


def test_every_command_takes_a_name_with_the_keys_that_its_folder_may_have(hub, tmp_path, monkeypatch):
    trimtab.prepare(tmp_path / "data", {"email": Path(sysconfig.get_path("stdlib")) / "email"}, vocab=300)
    sizes = {
        "num_experts": 4,
        "num_experts_per_tok": 2,
        "moe_intermediate_size": 16,
        "shared_expert_intermediate_size": 16,
    }
    hub.models["qwen"] = test_upcycle.save(tmp_path / "qwen", "qwen2_moe", **sizes)
    hub.models["mixtral"] = random_models.save("mixtral", 1, tmp_path / "of-the-pool/mixtral")
    keys = {
        "steps": 1,
        "tokens_per_step": 512,
        "model.seq_len": 32,
        "eval.tokens": 64,
        "data.path": tmp_path / "data",
    }
    of_torch = keys | {"init.path": "lab/qwen", "torch.timeout_seconds": 900}
    sets = [f"--set={it}" for it in settings(of_torch)]
    subprocess.run([find_program(), "run", "/dev/null", *sets, "--dry-run"], check=True)
    monkeypatch.setenv("TRIMTAB_MODEL_CACHE", str(tmp_path / "fetched"))
    with trimtab.Cluster(tmp_path / "pool", hosts=2, data_roots=[tmp_path]) as cluster:
        cluster._run("submit", "/dev/null", *sets, "--dry-run")
        sets = [f"--set={it}" for it in settings(keys)]
        runs = cluster._run("sweep", "/dev/null", *sets, "--vary=init.path=of-the-pool/mixtral,lab/mixtral")
    assert [it["state"] for it in runs] == ["done"] * 2
