"""A folder, its name on the hub, its upcycling and its export tokenize alike, and a job takes no other tokens."""

import json
import random
import shutil

import mock_hub
import numpy as np
import pytest
import test_upcycle
from test_data import write_jsonl
from test_tokenizer_folders import QWENS_PATTERN
from tokenizers import Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, processors, trainers
from transformers import AutoTokenizer

import trimtab

WORDS = [
    "the",
    " the",
    " class",
    "  ",
    "\n",
    "\n\n",
    " 12345",
    "2027",
    " it's",
    " wo\u0308rld",
    " (中文)",
    ".",
    "<tool>",
]
TURNS = "{% for m in messages %}{{ m.role + ':' }}{% if m.role == 'assistant' %}{% generation %}{{ m.content + eos_token }}"
TURNS += "{% endgeneration %}{% else %}{{ m.content + eos_token }}{% endif %}{{ '\n' }}{% endfor %}"
TOOLS = [{"type": "function", "function": {"name": "search", "description": "the class"}}]
JOB = {"steps": 1, "tokens_per_step": 128, "model.seq_len": 64, "eval.tokens": 64}


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    with trimtab.Cluster(
        tmp_path_factory.mktemp("pool"), hosts=2, data_roots=[tmp_path_factory.getbasetemp()]
    ) as cluster:
        yield cluster


def text(draw, words):
    return "".join(draw.choices(WORDS, k=words))


def trained(draw, style):
    """A tokenizer with the rules of a published one."""
    tokenizer, alphabet = Tokenizer(models.BPE()), pre_tokenizers.ByteLevel.alphabet()
    tokenizer.decoder = decoders.ByteLevel()
    tokenizer.pre_tokenizer = pre_tokenizers.Sequence(
        [pre_tokenizers.Digits(True), pre_tokenizers.ByteLevel(False)]
        if style == "SmolLM2"
        else [
            pre_tokenizers.Split(Regex(QWENS_PATTERN), "isolated"),
            pre_tokenizers.ByteLevel(False, use_regex=False),
        ]
    )
    if style == "Llama 2":
        tokenizer = Tokenizer(models.BPE(unk_token="<unk>", fuse_unk=True, byte_fallback=True))
        tokenizer.pre_tokenizer, alphabet = pre_tokenizers.Metaspace(), [chr(it) for it in range(33, 127)]
    special = ["<unk>", "<s>", "</s>", "<|endoftext|>"]
    trainer = trainers.BpeTrainer(
        vocab_size=295, special_tokens=special, initial_alphabet=alphabet, show_progress=False
    )
    tokenizer.train_from_iterator([text(draw, 2000)], trainer)
    if style == "Llama 2":
        tokenizer.pre_tokenizer = None
        tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
        tokenizer.post_processor = processors.TemplateProcessing("<s> $A", special_tokens=[("<s>", 1)])
    return tokenizer


FOLDERS = [
    ("llama", "Llama 2", "LlamaTokenizer"),
    ("llama", "Llama 2", "LlamaTokenizerFast"),
    ("llama", "SmolLM2", "GPT2Tokenizer"),
    ("llama", "Qwen", "PreTrainedTokenizerFast"),
    ("qwen2", "Qwen", "Qwen2Tokenizer"),
    ("qwen2", "SmolLM2", None),
    ("qwen3", "Qwen", "Qwen2Tokenizer"),
    ("qwen3", "SmolLM2", "GPT2Tokenizer"),
]


def random_folder(seed, folder):
    draw, (kind, style, name) = random.Random(seed), FOLDERS[seed % len(FOLDERS)]
    tokenizer, config = trained(draw, style), {"eos_token": draw.choice(["</s>", "<|endoftext|>"])}
    test_upcycle.save(folder, kind)
    if name and draw.random() < 0.25:
        test_upcycle.edit_config(folder, tokenizer_class=name)
    elif name:
        config["tokenizer_class"] = name
    if name in ("GPT2Tokenizer", "Qwen2Tokenizer") and draw.random() < 0.4:
        tokenizer.model.save(str(folder))
    else:
        tokenizer.save(str(folder / "tokenizer.json"))
    if style == "Llama 2":
        config |= draw.choice([{}, {"legacy": True}, {"add_prefix_space": False}, {"add_bos_token": True}])
    config |= draw.choice([{}, {"pad_token": "<unk>"}, {"bos_token": None}])
    if draw.random() < 0.5:
        config["added_tokens_decoder"] = {
            tokenizer.get_vocab_size(): {"content": "<tool>", "special": True, "normalized": False}
        }
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    (folder / "chat_template.jinja").write_text(TURNS)
    (folder / "additional_chat_templates").mkdir()
    (folder / "additional_chat_templates/tool_use.jinja").write_text(
        "{{ bos_token or '' }}{{ tools | tojson }}" + TURNS
    )
    return folder


@pytest.mark.parametrize("seed", range(3 * len(FOLDERS)))
def test_every_route_to_a_model_gives_the_tokens_of_transformers(seed, pool, tmp_path, monkeypatch):
    draw, dense = random.Random(seed), random_folder(seed, tmp_path / "dense")
    document, chat = (
        text(draw, 200),
        [{"role": it, "content": text(draw, 9)} for it in ("user", "assistant") * 2],
    )
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": document}] * 40)}
    chats = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": chat, "tools": TOOLS}] * 40)}

    def in_transformers(folder):
        tokenizer = AutoTokenizer.from_pretrained(folder)
        of_chat = tokenizer.apply_chat_template(chat, tools=TOOLS)["input_ids"]
        return {
            "text": tokenizer(document, add_special_tokens=False).input_ids,
            "chat": of_chat,
        }, (tokenizer.pad_token, tokenizer.padding_side)

    with mock_hub.serving(tmp_path / "cache", monkeypatch) as hub:
        hub.models["dense"] = dense
        trimtab.upcycle(draw.choice([dense, "lab/dense"]), sparse := tmp_path / "sparse", experts=2)
        trimtab.prepare(tmp_path / "data", sources, tokenizer=draw.choice([dense, "lab/dense", sparse]))
        job = pool.submit(JOB | {"init.path": sparse, "data.path": tmp_path / "data"}).wait(timeout=600)
        job.export(export := tmp_path / "export")
        pool.submit(JOB | {"init.path": export, "data.path": tmp_path / "data"}).wait(timeout=600)
        wanted = in_transformers(dense)
        assert in_transformers(sparse) == in_transformers(export) == wanted
        before, after = map(AutoTokenizer.from_pretrained, (dense, sparse))
        assert after(document) == before(document) and after.special_tokens_map == before.special_tokens_map
        for number, route in enumerate([dense, "lab/dense", sparse, export]):
            vocab = trimtab.prepare(data := tmp_path / str(number), sources | chats, tokenizer=route)["vocab"]
            for source, tokens in wanted[0].items():
                stored = np.fromfile(
                    data / f"{source}.tokens", "u1" if vocab * (1 + (source == "chat")) <= 256 else "<u2"
                )
                assert (stored[: len(tokens)] % vocab).tolist() == tokens, route


@pytest.mark.parametrize("name", ["Salesforce/blip2-opt-2.7b", "Salesforce/another"])
def test_a_class_is_overruled_by_the_name_of_its_repository_as_in_transformers(name, tmp_path, monkeypatch):
    draw, dense = random.Random(0), test_upcycle.save(tmp_path / "hub" / name, "llama")
    trained(draw, "Qwen").save(str(dense / "tokenizer.json"))
    (dense / "tokenizer_config.json").write_text('{"tokenizer_class": "GPT2Tokenizer", "eos_token": "</s>"}')
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": (document := text(draw, 200))}] * 40)}

    def in_transformers(folder):
        return AutoTokenizer.from_pretrained(folder)(document, add_special_tokens=False).input_ids

    with mock_hub.serving(tmp_path / "cache", monkeypatch) as hub:
        hub.models[dense.name] = dense
        trimtab.prepare(tmp_path / "data", sources, tokenizer=name)
        trimtab.upcycle(name, tmp_path / "sparse", experts=2)
    monkeypatch.chdir(tmp_path / "hub")
    wanted = in_transformers(name)
    assert (wanted == in_transformers(dense)) == name.endswith("another")
    assert np.fromfile(tmp_path / "data/text.tokens", "<u2")[: len(wanted)].tolist() == wanted
    assert in_transformers(tmp_path / "sparse") == wanted


@pytest.mark.parametrize(
    ("name", "side"), [("deepseek-ai/DeepSeek-R1-Distill-Llama-8B", "right"), ("deepseek-ai/another", "left")]
)
def test_a_class_that_is_overruled_does_not_choose_the_side_of_padding(name, side, tmp_path, monkeypatch):
    dense = test_upcycle.save(tmp_path / "hub" / name, "llama")
    trained(random.Random(0), "Llama 2").save(str(dense / "tokenizer.json"))
    (dense / "tokenizer_config.json").write_text('{"tokenizer_class": "LlamaTokenizerFast"}')
    with mock_hub.serving(tmp_path / "cache", monkeypatch) as hub:
        hub.models[dense.name] = dense
        trimtab.upcycle(name, sparse := tmp_path / "sparse", experts=2)
    monkeypatch.chdir(tmp_path / "hub")
    assert [AutoTokenizer.from_pretrained(it).padding_side for it in (name, sparse)] == [side, side]


def respell(file):
    file["model"]["merges"] = [" ".join(it) for it in file["model"]["merges"]]
    file["model"]["continuing_subword_prefix"] = ""
    del file["model"]["ignore_merges"]


CHANGES = {
    "merges": lambda file: file["model"]["merges"].pop(),
    "order of merges": lambda file: file["model"]["merges"].reverse(),
    "numbers": lambda file: (vocab := file["model"]["vocab"]).update(a=vocab["e"], e=vocab["a"]),
    "normalizer": lambda file: file.update(normalizer={"type": "Lowercase"}),
    "pre-tokenizer": lambda file: file["pre_tokenizer"]["pretokenizers"].pop(0),
    "option": lambda file: file["model"].update(ignore_merges=True),
}


@pytest.mark.parametrize("has_only_older_files", [False, True])
def test_a_job_takes_only_the_tokens_of_its_model(has_only_older_files, pool, tmp_path):
    draw = random.Random(0)
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": text(draw, 200)}] * 40)}
    base = test_upcycle.save(
        tmp_path / "base", "qwen3_moe", num_experts=4, num_experts_per_tok=2, moe_intermediate_size=8
    )
    trained(draw, "Qwen").model.save(str(base))
    AutoTokenizer.from_pretrained(base).save_pretrained(tmp_path / "converted")
    if not has_only_older_files:
        shutil.copytree(tmp_path / "converted", base, dirs_exist_ok=True)

    def train(name, change):
        change(file := json.loads((tmp_path / "converted/tokenizer.json").read_text()))
        (tmp_path / "tokenizer.json").write_text(json.dumps(file))
        trimtab.prepare(tmp_path / name, sources, tokenizer=tmp_path / "tokenizer.json")
        pool.submit(JOB | {"init.path": base, "data.path": tmp_path / name}).wait(timeout=600)

    train("same", respell)
    for name, change in CHANGES.items():
        with pytest.raises(trimtab.BadInput, match="another tokenizer"):
            train(name, change)


def test_a_tokenizer_that_cannot_be_read_is_not_taken_on_trust(pool, tmp_path):
    dense = test_upcycle.save(tmp_path / "dense", "llama")
    trimtab.upcycle(dense, sparse := tmp_path / "sparse", experts=2)
    for folder in (dense, sparse):
        (folder / "tokenizer.model").write_bytes(b"\n\x03\n\x01a")
    with pytest.raises(trimtab.BadInput, match="save_pretrained"):
        trimtab.upcycle(dense, tmp_path / "other", experts=2)
    trimtab.prepare(
        tmp_path / "bytes",
        {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": "the class"}] * 999)},
        vocab=256,
    )
    with pytest.raises(trimtab.BadInput, match="cannot be compared"):
        pool.submit(JOB | {"init.path": sparse, "data.path": tmp_path / "bytes"})
    np.save(tmp_path / "tokens.npy", np.arange(9000, dtype="<u2") % 300)
    trimtab.prepare(tmp_path / "tokens", {"tokens": tmp_path / "tokens.npy"}, vocab=300)
    pool.submit(JOB | {"init.path": sparse, "data.path": tmp_path / "tokens"}).wait(timeout=600)
