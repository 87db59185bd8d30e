"""Prepared data against the libraries that its formats belong to: NumPy, transformers and lm-eval."""

import json
import math
import os
import subprocess
import sys
from pathlib import Path

import numpy as np
import pandas as pd
import pytest
import torch
from fixed_text import fixed_text
from tokenizers import AddedToken, Tokenizer, models, normalizers, pre_tokenizers, processors, trainers
from transformers import AutoModelForCausalLM, AutoTokenizer, PreTrainedTokenizerFast

import trimtab
from trimtab._program import run

ROOT = Path(__file__).parents[2]
MODEL = "model = { layers = 1, hidden = 16, heads = 2, seq_len = 32, experts = 4, expert_width = 8 }"
# `[` and `]` become the generation tags, or nothing.
CHATML = """{{ bos_token }}
{% if tools is iterable and tools | length %}
    {% for tool in tools %}{{ tool | tojson }}{% endfor %}
{% endif %}
{% for message in messages %}
<|im_start|>{{ message.role }}
    {% if message.role == "assistant" %}
[THINK{{ message.content.strip() }}<|im_end|>
]
    {% else %}
{{ message.content | trim }}<|im_end|>
    {% endif %}
{% endfor %}
{% if add_generation_prompt %}
<|im_start|>assistant
{% endif %}"""
THINKS_IN_THE_LAST_TURN = "{{ '<think></think>' if loop.last }}"


def chatml(tagged, think=""):
    opening, closing = ("{% generation %}", "{% endgeneration %}") if tagged else ("", "{# #}")
    return CHATML.replace("[", opening).replace("]", closing).replace("THINK", think)


def conversations():
    for n in range(60):
        turns = [{"role": "system", "content": "Sé breve."}] * (n % 2)
        for m in range(1 + n % 3):
            turns += [
                {"role": "user", "content": f"{n} + {m}?"},
                {"role": "assistant", "content": f" 是 {n + m}"},
            ]
        yield turns


def write_jsonl(path, records):
    path.write_text("".join(json.dumps(record) + "\n" for record in records))
    return path


def train_and_export(folder, data, *settings):
    (folder / "job.toml").write_text(
        f"name = 'job'\nsteps = 3\ntokens_per_step = 256\n{MODEL}\ndata.path = '{data}'"
    )
    flags = [f"--set={setting}" for setting in settings]
    records = run("run", folder / "job.toml", "--hosts=2", "--threads=1", f"--dir={folder}/run", *flags)
    run("export", "job", folder / "model", f"--dir={folder}/run")
    return records


@pytest.fixture(scope="module")
def tokenizer_file(tmp_path_factory):
    folder = tmp_path_factory.mktemp("tokenizer")
    trimtab.prepare(folder, {"prose": fixed_text("CONTRIBUTING.md")}, vocab=400)
    return folder / "tokenizer.json"


@pytest.fixture
def chat_tokenizer(tokenizer_file):
    tokenizer = PreTrainedTokenizerFast(tokenizer_file=str(tokenizer_file))
    tokenizer.add_special_tokens({"bos_token": "<s>", "eos_token": "<|im_end|>"})
    tokenizer.add_tokens(["<|im_start|>"], special_tokens=True)
    return tokenizer


@pytest.mark.parametrize("dtype", ["<u2", "<i4", ">i8"])
def test_numpy_arrays_are_taken_as_they_are(tmp_path, dtype):
    tokens = np.random.default_rng(0).integers(50_000, size=(30, 20))
    np.save(tmp_path / "0.npy", tokens[:10].astype(dtype))
    np.save(tmp_path / "1.npy", tokens[10:].astype(dtype).ravel())
    trimtab.prepare(tmp_path / "data", {"ids": tmp_path}, vocab=50_000)
    assert np.array_equal(np.fromfile(tmp_path / "data/ids.tokens", "<u2"), tokens.ravel())


@pytest.mark.parametrize(
    ("array", "cut", "complaint"),
    [
        (np.arange(99), 1, "header says 792"),
        (np.arange(99.0), 0, "not integers"),
        (np.arange(99) - 1, 0, "holds the token -1"),
        (np.zeros((9, 11), int).T, 0, "Fortran order"),
    ],
)
def test_a_bad_array_is_named(tmp_path, array, cut, complaint):
    np.save(tmp_path / "a.npy", array)
    os.truncate(tmp_path / "a.npy", (tmp_path / "a.npy").stat().st_size - cut)
    with pytest.raises(trimtab.BadInput, match=f"a.npy: .*{complaint}"):
        trimtab.prepare(tmp_path / "data", {"ids": tmp_path / "a.npy"})


@pytest.mark.parametrize(
    ("tagged", "think", "kind"),
    [
        (True, "", "jsonl"),
        (False, "", "jsonl"),
        (False, THINKS_IN_THE_LAST_TURN, "jsonl"),
        (False, "", "parquet"),
    ],
)
def test_conversations_get_the_tokens_and_the_mask_that_transformers_gives(
    tmp_path, chat_tokenizer, tagged, think, kind
):
    chat_tokenizer.chat_template = chatml(tagged, think)
    chat_tokenizer.save_pretrained(tmp_path / "tokenizer")
    tools = [{"name": "süm", "arguments": ["<a>", 1.5, None]}] if kind == "jsonl" else None
    records = [{"messages": messages, "tools": tools} for messages in conversations()]
    source = tmp_path / f"chat.{kind}"
    write_jsonl(source, records) if kind == "jsonl" else pd.DataFrame(records).to_parquet(source)
    trimtab.prepare(tmp_path / "data", {"chat": source}, tokenizer=tmp_path / "tokenizer")

    options = {"tools": tools, "chat_template": chatml(True, think), "return_assistant_tokens_mask": True}
    expected = [chat_tokenizer.apply_chat_template(messages, **options) for messages in conversations()]
    tokens, mask = (np.concatenate([it[key] for it in expected]) for key in ("input_ids", "assistant_masks"))
    # So few tokens are held out only at the end, and these are the first of the others.
    job = {"steps": 1, "tokens_per_step": 2048, "model": {"seq_len": 64}}
    data = {"path": str(tmp_path / "data"), "order": "sequential", "packing": "wrapped"}
    batches = trimtab.Batches(job | {"data": data})
    assert np.array_equal(batches.train(1).tokens[:, :-1].ravel(), tokens[:2048])
    assert np.array_equal(batches.targets(1).ravel(), np.where(mask, tokens, -100)[1:2049])
    assert 0.1 < mask.mean() < 0.5


@pytest.mark.parametrize(
    ("template", "complaint"),
    [
        ("{% if %}", "not valid Jinja"),
        ("{{ messages }}{% generation %}{% endgeneration %}", "has nothing to learn from"),
        ("{{ raise_exception('roles must alternate') }}", "line 1 is refused .*roles must alternate"),
        ("{% for m in messages %}{{ m.content }}{{ messages | length }}{% endfor %}", "line 2 .*generation"),
    ],
)
def test_a_template_that_gives_no_clear_mask_is_refused(tmp_path, template, complaint):
    source = write_jsonl(tmp_path / "chat.jsonl", ({"messages": it} for it in conversations()))
    (tmp_path / "template.jinja").write_text(template)
    with pytest.raises(trimtab.BadInput, match=complaint):
        trimtab.prepare(tmp_path / "data", {"chat": source}, chat_template=tmp_path / "template.jinja")


def test_an_answer_whose_role_is_misspelt_is_refused(tmp_path):
    chats = [*conversations(), [{"role": "user", "content": "?"}, {"role": "Assistant", "content": "!"}]]
    source = write_jsonl(tmp_path / "chat.jsonl", ({"messages": it} for it in chats))
    template = ROOT / "examples/chat_template.jinja"
    with pytest.raises(trimtab.BadInput, match='line 61 has a message with the role "Assistant"'):
        trimtab.prepare(tmp_path / "data", {"chat": source}, chat_template=template)


def test_fine_tuning_has_the_loss_and_the_gradient_that_transformers_has_under_the_mask(tmp_path):
    chat = write_jsonl(tmp_path / "chat.jsonl", ({"messages": it} for it in [*conversations()] * 9))
    sources, template = (
        {"chat": chat, "prose": fixed_text("CONTRIBUTING.md")},
        ROOT / "examples/chat_template.jinja",
    )
    data = trimtab.prepare(tmp_path / "data", sources, vocab=300, chat_template=template)
    exact = ["exchange.precision='f32'", "balance.controller='none'", "balance.capacity_factor=inf"]
    train_and_export(tmp_path, data["path"], *exact)
    assert AutoTokenizer.from_pretrained(tmp_path / "model").chat_template == template.read_text()

    def tune(hosts):
        flags = [f"--set={setting}" for setting in [*exact, f"init.path='{tmp_path}/model'"]]
        return run(
            "run",
            tmp_path / "job.toml",
            f"--hosts={hosts}",
            f"--dir={tmp_path}/{hosts}",
            "--threads=1",
            *flags,
        )

    def loss_of(model, tokens, targets):
        logits = model(torch.tensor(tokens[:, :-1])).logits
        return torch.nn.functional.cross_entropy(logits.flatten(0, 1), torch.tensor(targets).flatten())

    records, batches = tune(3), trimtab.Batches(tmp_path / "job.toml")
    assert [record["digest"] for record in records] == [record["digest"] for record in tune(1)]
    assert 0.1 < (batches.targets(1) == -100).mean() < 0.9
    model = AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    loss = loss_of(model, batches.train(1).tokens, batches.targets(1))
    loss.backward()
    norm = torch.nn.utils.get_total_norm([it.grad for it in model.parameters() if it.grad is not None])
    assert (records[0]["loss"], records[0]["gradient_norm"]) == pytest.approx(
        (loss.item(), norm.item()), rel=1e-4
    )

    run("export", "job", tmp_path / "tuned", f"--dir={tmp_path}/3")
    tokens, sources = batches.heldout()
    is_chat = sources == batches.sources.index("chat")
    tuned = AutoModelForCausalLM.from_pretrained(tmp_path / "tuned")
    heldout = loss_of(tuned, tokens[is_chat], batches.heldout_targets()[is_chat])
    assert records[-1]["heldout_by_source"]["chat"] == pytest.approx(heldout.item(), rel=1e-5)


def test_a_step_with_no_targets_has_no_gradient(tmp_path):
    messages = [{"role": "user", "content": "x" * 600}, {"role": "assistant", "content": "y" * 600}]
    chat = write_jsonl(tmp_path / "chat.jsonl", [{"messages": messages}])
    data = trimtab.prepare(
        tmp_path / "data", {"chat": chat}, chat_template=ROOT / "examples/chat_template.jinja"
    )
    records = train_and_export(tmp_path, data["path"], "data.order='sequential'", "data.packing='wrapped'")
    assert [(it["loss"] > 0, it["gradient_norm"] > 0) for it in records] == [(False, False)] * 2 + [
        (True, True)
    ]


@pytest.mark.parametrize("vocab", [256, 400])
def test_lm_eval_scores_an_export_with_no_extra_arguments(tmp_path, vocab):
    data = trimtab.prepare(tmp_path / "data", {"prose": fixed_text()}, vocab=vocab)
    train_and_export(tmp_path, data["path"])
    model = AutoModelForCausalLM.from_pretrained(tmp_path / "model")
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "model")
    assert len(tokenizer) == vocab and model.generation_config.eos_token_id == data["end_of_text"]
    # Ā is also how a byte-level tokenizer spells the zero byte, which stands in where there is no such token.
    text = "Ā step is saved.\n"
    assert tokenizer.decode(tokenizer.encode(text), skip_special_tokens=True) == text

    files = {"test": str(write_jsonl(tmp_path / "task.jsonl", [{"text": text}]))}
    task = {"dataset_path": "json", "dataset_kwargs": {"data_files": files}, "test_split": "test"}
    task |= {"doc_to_text": "text", "doc_to_target": "text"}
    (tmp_path / "tasks").mkdir()
    for name, keys in {
        "score": {"output_type": "loglikelihood_rolling"},
        "write": {"output_type": "generate_until", "generation_kwargs": {"until": ["."], "max_gen_toks": 4}},
    }.items():
        (tmp_path / f"tasks/{name}.yaml").write_text(json.dumps(task | keys | {"task": name}))
    command = ["--model=hf", "--model_args=pretrained=model", "--tasks=tasks", "--output_path=scores"]
    offline = os.environ | {"HF_HUB_OFFLINE": "1", "HF_HOME": str(tmp_path / "hf")}
    subprocess.run(
        [sys.executable, "-m", "lm_eval", *command, "--device=cpu"], cwd=tmp_path, env=offline, check=True
    )

    results = json.loads(next((tmp_path / "scores").rglob("results*.json")).read_text())["results"]
    tokens = torch.tensor([[tokenizer.eos_token_id, *tokenizer.encode(text)]])
    bits = model(tokens, labels=tokens).loss.item() * (tokens.numel() - 1) / math.log(2)
    assert results["score"]["bits_per_byte,none"] == pytest.approx(bits / len(text.encode()), rel=1e-4)
    assert "write" in results


def test_a_parquet_page_that_fails_its_checksum_is_refused(tmp_path):
    source, lines = tmp_path / "part.parquet", [f"This is line {n}." for n in range(400)]
    options = {"compression": None, "use_dictionary": False, "write_page_checksum": True}
    pd.DataFrame({"text": lines}).to_parquet(source, **options)
    trimtab.prepare(tmp_path / "sound", {"text": source})
    source.write_bytes(source.read_bytes().replace(b"is line 200", b"is lime 200"))
    with pytest.raises(trimtab.BadInput, match=r"part\.parquet: cannot be read .*checksum"):
        trimtab.prepare(tmp_path / "damaged", {"text": source})


QUESTION = {"role": "user", "content": "What is the class of a thing, and what is the thing made from?"}
ANSWER = {"role": "assistant", "content": "It is made from its class."}
ROLES_AND_CONTENTS = "{% for m in messages %}{{ m.role }}{{ m.content }}{% endfor %}"
RENDERED = f"user{QUESTION['content']}assistant{ANSWER['content']}"


def prepared_chat(folder, tokenizer, template, source, **options):
    """The text of a source's tokens, and that of the tokens which have a loss."""
    tokenizer.chat_template = None
    tokenizer.save_pretrained(folder / "tokenizer")
    (folder / "template.jinja").write_bytes(template.encode())
    options |= {"tokenizer": folder / "tokenizer", "chat_template": folder / "template.jinja"}
    trimtab.prepare(folder / "data", {"chat": source}, **options)
    stored, vocab = np.fromfile(folder / "data/chat.tokens", "<u2"), len(tokenizer)
    return tokenizer.decode((stored % vocab).tolist()), tokenizer.decode(stored[stored < vocab].tolist())


def test_a_conversation_from_parquet_keeps_the_order_of_its_keys_and_its_bytes(tmp_path, chat_tokenizer):
    call = {"call": {"name": "move", "arguments": {"to": "b", "from": "a"}}}
    tools = [{"type": "function", "function": {"name": "move", "description": "Moves a file."}}]
    messages = [QUESTION | call, ANSWER | call]
    binary = [it | {"content": it["content"].encode()} for it in messages]
    pd.DataFrame([{"messages": binary, "tools": tools}]).to_parquet(tmp_path / "chat.parquet")
    template = "{{ tools | tojson }}{% for m in messages %}{{ m.content }}{{ m.call | tojson }}{% endfor %}"
    text, _ = prepared_chat(tmp_path, chat_tokenizer, template, tmp_path / "chat.parquet")
    wanted = chat_tokenizer.apply_chat_template(messages, tools=tools, chat_template=template, tokenize=False)
    assert text == wanted + "<|im_end|>"


@pytest.mark.parametrize("file", ["chat.jsonl", "chat.parquet"])
@pytest.mark.parametrize("text", [None, "", "A text."])
def test_messages_beside_a_text_are_not_dropped(text, file, tmp_path, chat_tokenizer):
    records = [{"text": text, "messages": [QUESTION, ANSWER]}, {"text": None, "messages": []}] * 20
    write_jsonl(tmp_path / "chat.jsonl", records)
    pd.DataFrame(records).to_parquet(tmp_path / "chat.parquet")
    arguments = tmp_path, chat_tokenizer, ROLES_AND_CONTENTS, tmp_path / file
    if text:
        with pytest.raises(trimtab.BadInput, match="--field text or --field messages"):
            prepared_chat(*arguments)
        trimtab.prepare(tmp_path / "plain", {"text": tmp_path / file}, field="text")
        assert (tmp_path / "plain/text.tokens").read_text() == "A text.\n" * 20
    else:
        assert prepared_chat(*arguments)[0] == f"{RENDERED}<|im_end|>" * 20


@pytest.mark.parametrize("file", ["docs.jsonl", "docs.parquet"])
@pytest.mark.parametrize("messages", [[], ["a"], "a"])
def test_documents_with_messages_may_be_prepared_beside_conversations(
    messages, file, tmp_path, chat_tokenizer
):
    records = [{"text": "A text.", "messages": messages}] * 20
    write_jsonl(tmp_path / "docs.jsonl", records)
    pd.DataFrame(records).to_parquet(tmp_path / "docs.parquet")
    chat = write_jsonl(tmp_path / "chat.jsonl", [{"messages": [QUESTION, ANSWER]}] * 20)
    chat_tokenizer.save_pretrained(tmp_path / "tokenizer")
    (template := tmp_path / "template.jinja").write_text(ROLES_AND_CONTENTS)
    sources = {"docs": tmp_path / file, "chat": chat}
    trimtab.prepare(tmp_path / "data", sources, tokenizer=tmp_path / "tokenizer", chat_template=template)
    for name, wanted in {"docs": "A text.", "chat": RENDERED}.items():
        stored = np.fromfile(tmp_path / f"data/{name}.tokens", "<u2") % len(chat_tokenizer)
        assert chat_tokenizer.decode(stored.tolist()).count(wanted) == 20


TOOL = {"type": "function", "function": {"name": "move"}}
ENCODED_RECORDS = {
    "tools": {"messages": [QUESTION, ANSWER], "tools": json.dumps([TOOL])},
    "each_tool": {"messages": [QUESTION, ANSWER], "tools": [json.dumps(TOOL)]},
    "messages": {"messages": json.dumps([QUESTION, ANSWER])},
}


@pytest.mark.parametrize("file", ["chat.jsonl", "chat.parquet"])
@pytest.mark.parametrize("name", ENCODED_RECORDS)
def test_messages_and_tools_that_are_json_text_are_refused(name, file, tmp_path, chat_tokenizer):
    write_jsonl(tmp_path / "chat.jsonl", [ENCODED_RECORDS[name]] * 20)
    pd.DataFrame([ENCODED_RECORDS[name]] * 20).to_parquet(tmp_path / "chat.parquet")
    template = (
        "{% for it in tools %}{{ it | tojson }}{% endfor %}{% for m in messages %}{{ m.content }}{% endfor %}"
    )
    with pytest.raises(trimtab.BadInput, match="1 has .*JSON text"):
        prepared_chat(tmp_path, chat_tokenizer, template, tmp_path / file)


@pytest.mark.parametrize("tools", ["[]", "null", "none", json.dumps([TOOL]), [json.dumps(TOOL)]])
def test_tools_that_are_text_are_refused_only_if_they_change_the_conversation(
    tools, tmp_path, chat_tokenizer
):
    source = write_jsonl(tmp_path / "chat.jsonl", [{"messages": [QUESTION, ANSWER], "tools": tools}] * 20)
    template = ROLES_AND_CONTENTS
    with pytest.raises(trimtab.BadInput, match="1 has tools that are not"):
        prepared_chat(tmp_path, chat_tokenizer, "{{ tools | tojson if tools }}" + template, source)
    assert prepared_chat(tmp_path, chat_tokenizer, template, source)[0] == f"{RENDERED}<|im_end|>" * 20


@pytest.mark.parametrize("normalized", [(False, False), (False, True), (True, False), (True, True)])
def test_a_token_that_strips_white_space_keeps_an_added_token_in_it(normalized, tmp_path, chat_tokenizer):
    end = AddedToken("<end>", rstrip=True, normalized=normalized[0])
    chat_tokenizer.add_tokens([end, AddedToken("\n\n", normalized=normalized[1])])
    chat_tokenizer.save_pretrained(tmp_path / "tokenizer")
    text = "a<end>\n\nb<end> \n\n c<end> d"
    source = write_jsonl(tmp_path / "text.jsonl", [{"text": text}] * 20)
    trimtab.prepare(tmp_path / "data", {"text": source}, tokenizer=tmp_path / "tokenizer")
    tokenizer = AutoTokenizer.from_pretrained(tmp_path / "tokenizer")
    wanted = [*tokenizer.encode(text, add_special_tokens=False), tokenizer.eos_token_id] * 20
    assert np.fromfile(tmp_path / "data/text.tokens", "<u2").tolist() == wanted


LINES = "".join(f"Line {n} says that the class of a thing is what it is made from.\n" for n in range(400))


def llama_2_style_tokenizer(folder, start="normalizer"):
    """It marks the start of a text in one of two ways, and its post-processor adds `<s>`."""
    tokenizer = Tokenizer(models.BPE(unk_token="<unk>"))
    if start == "normalizer":
        tokenizer.normalizer = normalizers.Sequence([normalizers.Prepend("▁"), normalizers.Replace(" ", "▁")])
    else:
        tokenizer.pre_tokenizer = pre_tokenizers.Metaspace(prepend_scheme="first", split=False)
    options = {"special_tokens": ["<unk>", "<s>", "</s>"], "initial_alphabet": ["\n"], "show_progress": False}
    tokenizer.train_from_iterator(LINES.split(), trainers.BpeTrainer(vocab_size=150, **options))
    tokenizer.post_processor = processors.TemplateProcessing(single="<s> $A", special_tokens=[("<s>", 1)])
    folder.mkdir()
    tokenizer.save(str(folder / "tokenizer.json"))
    (folder / "tokenizer_config.json").write_text('{"bos_token": "<s>", "eos_token": "</s>"}')
    return tokenizer


@pytest.mark.parametrize("start", ["normalizer", "pre-tokenizer"])
def test_cutting_text_into_pieces_changes_no_token_where_a_tokenizer_marks_the_start(tmp_path, start):
    tokenizer = llama_2_style_tokenizer(tmp_path / "llama", start)
    documents = [LINES * 8, *LINES.splitlines() * 8, "class\n" * 40_000, "thing" * 1000]
    source = write_jsonl(tmp_path / "text.jsonl", ({"text": it} for it in documents))
    trimtab.prepare(tmp_path / "data", {"text": source}, tokenizer=tmp_path / "llama")
    wanted = [token for it in documents for token in [*tokenizer.encode(it, add_special_tokens=False).ids, 2]]
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1"), wanted)


@pytest.mark.parametrize("start", ["normalizer", "pre-tokenizer"])
def test_an_end_of_text_token_within_a_document_does_not_start_another(tmp_path, start):
    tokenizer = llama_2_style_tokenizer(tmp_path / "llama", start)
    documents = ["class</s>thing", "</s>class</s> thing" * 9000, "class"]
    source = write_jsonl(tmp_path / "text.jsonl", ({"text": it} for it in documents))
    trimtab.prepare(tmp_path / "data", {"text": source}, tokenizer=tmp_path / "llama")
    wanted = [token for it in documents for token in [*tokenizer.encode(it, add_special_tokens=False).ids, 2]]
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1"), wanted)


@pytest.mark.parametrize("unit", ["class</s>", "</s></s>c", "a</s>\n</s>s "])
def test_a_cut_beside_a_normalized_end_of_text_token_changes_no_token(tmp_path, unit):
    llama_2_style_tokenizer(tmp_path / "llama")
    file = json.loads((path := tmp_path / "llama/tokenizer.json").read_text())
    file["added_tokens"][2]["normalized"] = True
    path.write_text(json.dumps(file))
    documents = ["s" * shift + unit * 15_000 + "s" for shift in range(len(unit))]
    source = write_jsonl(tmp_path / "text.jsonl", ({"text": it} for it in documents))
    trimtab.prepare(tmp_path / "data", {"text": source}, tokenizer=path)
    encoded = Tokenizer.from_file(str(path)).encode_batch(documents, add_special_tokens=False)
    wanted = [token for it in encoded for token in [*it.ids, 2]]
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1"), wanted)


@pytest.mark.parametrize("has_bos", [False, True])
def test_an_export_encodes_text_as_its_data_has_it(tmp_path, has_bos):
    tokenizer = llama_2_style_tokenizer(tmp_path / "llama")
    wanted = tokenizer.encode(LINES, add_special_tokens=has_bos).ids
    source = tmp_path / ("tokens.npy" if has_bos else "text.txt")
    np.save(source, wanted) if has_bos else source.write_text(LINES)
    data = trimtab.prepare(tmp_path / "data", {"text": source}, tokenizer=tmp_path / "llama")
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1")[: len(wanted)], wanted)
    train_and_export(tmp_path, data["path"])
    assert AutoTokenizer.from_pretrained(tmp_path / "model")(LINES).input_ids == wanted


TURNS = "{% for m in messages %}<{{ m.role }}>{{ m.content }}END{% endfor %}"
PROMPT = "{{ '<assistant>' if add_generation_prompt else CLOSE }}"
ALTERNATES = "{{ raise_exception('no') if messages[1] is defined and messages[1].role == messages[0].role }}"
OLMO_3_END = "{{ eos_token if loop.last and m.role == 'assistant' else '<end>' }}"


@pytest.mark.parametrize(
    ("start", "end", "close", "opens", "targets"),
    [
        ("system<end>", OLMO_3_END, "''", False, "A<end>A<|im_end|>"),
        ("", "<end>", "eos_token", False, "A<end>A<end><|im_end|>"),
        (ALTERNATES, "<end>", "eos_token", False, "A<end>A<end><|im_end|>"),
        ("system", "<end>", "''", True, "A<end>A<end>A<end><|im_end|>"),
        ("{{ messages[0].role }}", "<end>", "''", True, "A<end>A<end>A<end><|im_end|>"),
    ],
    ids=["olmo-3", "phi", "phi-alternating", "opening", "opening-no-empty"],
)
def test_every_answer_has_a_loss_to_the_end_of_its_turn(
    tmp_path, chat_tokenizer, start, end, close, opens, targets
):
    chat_tokenizer.add_tokens(["<user>", "<assistant>", "<end>"], special_tokens=True)
    template = start + TURNS.replace("END", end) + PROMPT.replace("CLOSE", close)
    source = write_jsonl(tmp_path / "chat.jsonl", [{"messages": [ANSWER] * opens + [QUESTION, ANSWER] * 2}])
    _, found = prepared_chat(tmp_path, chat_tokenizer, template, source)
    assert found == targets.replace("A", ANSWER["content"])


NUMBERS = [1e-05, -1.5e-7, 1e16, 1.25e100, 1e15, 0.0001, 2.0, -0.0, 2**64, -(2**70), 10**50, 7]
EVERY_WAY_TO_PRINT = """{% for m in messages %}{{ m | tojson }}{{ m | tojson(indent=2) }}{{ m.numbers }}
{% for n in m.numbers %}{{ n }} {{ n | string }} {{ '=' ~ n }} {{ n is number }} {{ n is float }}
{% endfor %}{% endfor %}"""
ENDED_TURNS = "{% for m in messages %}{{ m.role }}: {{ m.content }}{{ eos_token }}{% endfor %}"


@pytest.mark.parametrize(
    ("template", "separator"),
    [
        ("{% for m in messages %}\r\n<{{ m.role }}>\r{{ m.content }}\r\n{% endfor %}", None),
        (EVERY_WAY_TO_PRINT, None),
        (ENDED_TURNS, "\n\n"),
        (ENDED_TURNS, "<|endoftext|>"),
    ],
    ids=["line-ends", "numbers", "plain-separator", "special-separator"],
)
def test_a_template_gives_the_same_text_as_in_transformers(tmp_path, chat_tokenizer, template, separator):
    more = {"numbers": NUMBERS, "more": {"z": [], "é\n": {}, "a": [None, True, {"b": "\x7f\x01"}]}}
    messages = [QUESTION | more, ANSWER | more]
    source = write_jsonl(tmp_path / "chat.jsonl", [{"messages": messages}] * 20)
    text, _ = prepared_chat(tmp_path, chat_tokenizer, template, source, separator=separator)
    wanted = chat_tokenizer.apply_chat_template(messages, chat_template=template, tokenize=False)
    assert text == (wanted + (separator or "<|im_end|>")) * 20
    if separator:
        train_and_export(tmp_path, tmp_path / "data", "model.seq_len=256")
        exported = AutoTokenizer.from_pretrained(tmp_path / "model")
        assert exported.apply_chat_template(messages, tokenize=False) == wanted


def test_null_keys_and_reasoning_reach_a_template_as_in_transformers(tmp_path, chat_tokenizer):
    messages = [
        {"role": "user", "content": "Why?", "tool_calls": None, "thinking": None},
        {"role": "assistant", "content": None, "reasoning": "Hm."},
        {"role": "assistant", "reasoning_content": "One.", "content": "So.", "thinking": "Two."},
    ]
    source, template = (
        tmp_path / "chat.jsonl",
        "{% for m in messages %}{{ m | tojson }}{{ m.content }}{% endfor %}",
    )
    source.write_text(json.dumps({"messages": messages}) + "\n")
    text, _ = prepared_chat(tmp_path, chat_tokenizer, template, source)
    assert text.startswith(
        chat_tokenizer.apply_chat_template(messages, chat_template=template, tokenize=False)
    )


CONTENTS = "{% for m in messages %}{% generation %}{{ m.content }}{% endgeneration %}{% endfor %}"
TEXTS = ["\x1f it's a\u00a0b_c\r\n\nd\u2028e\u200b \x1c", "<\"&'>", "\u0301x\U000e0001\n", ""]


@pytest.mark.parametrize(
    "expression",
    [
        "text | trim ~ text.strip() ~ text.lstrip() ~ text.rstrip() ~ text.strip('<>')",
        "text.split() | tojson ~ text.splitlines() | tojson ~ text.splitlines(true) | tojson",
        "text.title() ~ text | indent(2) ~ text | indent(first=true)",
        "text | e ~ text | safe | e ~ (text | safe == text) ~ ('<' in text | safe)",
        "text | e | trim | e ~ text | e | indent | e ~ text | e | string | e",
        "text | title ~ (text ~ 'a\\x1fb') | title",
        "text.split(none) | tojson ~ text.split(none, 1) | tojson ~ text.split(none, -1) | tojson",
        "messages[0].texts ~ messages[0]",
        "[text is sequence, messages[0] is sequence, 1 is sequence]",
        "messages[0].map | dictsort ~ messages[0].map | sort",
        "documents is none",
    ],
)
def test_a_template_treats_text_as_python_does(tmp_path, chat_tokenizer, expression):
    messages = [QUESTION | {"texts": TEXTS, "map": {"Я": 1, "б": [None], "a": True}}, ANSWER]
    write_jsonl(source := tmp_path / "chat.jsonl", [{"messages": messages}])
    template = f"{{% for text in messages[0].texts %}}[{{{{ {expression} }}}}]{{% endfor %}}{CONTENTS}"
    text, _ = prepared_chat(tmp_path, chat_tokenizer, template, source)
    wanted = chat_tokenizer.apply_chat_template(messages, chat_template=template, tokenize=False)
    assert text == wanted + "<|im_end|>"


@pytest.mark.parametrize(
    "expression", ["range(2)", "'\u01c6'.title()", "messages[1:] is sequence", "text | safe | upper + '<'"]
)
def test_a_template_prints_a_range_and_a_digraph_as_python_does(tmp_path, chat_tokenizer, expression):
    test_a_template_treats_text_as_python_does(tmp_path, chat_tokenizer, expression)


@pytest.mark.parametrize(
    "expression",
    [
        "'a' | safe + '<'",
        "'a' | safe | trim + '<'",
        "'a' | safe | string + '<'",
        "['a'] | map('e') | first + '<'",
    ],
)
def test_text_that_a_template_adds_to_safe_text_is_escaped(tmp_path, chat_tokenizer, expression):
    test_a_template_treats_text_as_python_does(tmp_path, chat_tokenizer, expression)


@pytest.mark.parametrize("expression", ["messages | pprint"])
def test_a_template_that_would_give_another_text_than_in_python_is_refused(
    tmp_path, chat_tokenizer, expression
):
    write_jsonl(source := tmp_path / "chat.jsonl", [{"messages": [QUESTION, ANSWER]}])
    with pytest.raises(trimtab.BadInput, match=r"chat\.jsonl: line 1 is refused by the chat template"):
        prepared_chat(tmp_path, chat_tokenizer, f"{{{{ {expression} }}}}{CONTENTS}", source)


@pytest.mark.parametrize("is_legacy", [False, True])
def test_all_of_a_tokenizers_special_tokens_and_its_template_for_tools_are_used(
    tmp_path, tokenizer_file, is_legacy
):
    tokens = {"bos_token": "<s>", "eos_token": "</s>", "pad_token": "<pad>", "image_token": "<image>"}
    tokenizer = PreTrainedTokenizerFast(tokenizer_file=str(tokenizer_file), **tokens)
    folder = tmp_path / "tokenizer"
    tokenizer.chat_template = {
        "default": "{{ bos_token ~ pad_token }}" + CONTENTS + "{{ eos_token }}",
        "tool_use": "{{ image_token ~ tools | tojson }}" + CONTENTS + "{{ eos_token }}",
    }
    tokenizer.save_pretrained(folder)
    if is_legacy:
        (folder / "chat_template.jinja").unlink()
        (folder / "additional_chat_templates/tool_use.jinja").unlink()
        templates = [{"name": name, "template": it} for name, it in tokenizer.chat_template.items()]
        config = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": templates}
        (folder / "tokenizer_config.json").write_text(json.dumps(config))
        (folder / "special_tokens_map.json").write_text(json.dumps(tokens))
    records = [{"messages": [QUESTION, ANSWER], "tools": it} for it in (None, [{"name": "move"}])] * 20
    write_jsonl(tmp_path / "chat.jsonl", records)
    data = trimtab.prepare(tmp_path / "data", {"chat": tmp_path / "chat.jsonl"}, tokenizer=folder)["path"]
    train_and_export(tmp_path, data)

    stored = np.fromfile(tmp_path / "data/chat.tokens", "<u2") % len(tokenizer)
    for theirs in map(AutoTokenizer.from_pretrained, [folder, tmp_path / "model"]):
        texts = [theirs.apply_chat_template(it["messages"], it["tools"], tokenize=False) for it in records]
        assert tokenizer.decode(stored.tolist()) == "".join(texts)


def test_a_token_of_any_name_reaches_a_template_and_one_that_was_set_to_null_does_not(
    tmp_path, tokenizer_file
):
    tokens = {"eos_token": "</s>", "pad_token": "<pad>", "extra_special_tokens": {"opening": "<open>"}}
    tokenizer = PreTrainedTokenizerFast(tokenizer_file=str(tokenizer_file), **tokens)
    tokenizer.chat_template = "{{ opening ~ pad_token }}" + CONTENTS + "{{ eos_token }}"
    tokenizer.save_pretrained(folder := tmp_path / "tokenizer")
    config = {"tokenizer_class": "PreTrainedTokenizerFast"} | tokens
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    (folder / "special_tokens_map.json").write_text(json.dumps({"pad_token": None}))
    write_jsonl(tmp_path / "chat.jsonl", [{"messages": [QUESTION, ANSWER]}] * 40)
    data = trimtab.prepare(tmp_path / "data", {"chat": tmp_path / "chat.jsonl"}, tokenizer=folder)["path"]
    train_and_export(tmp_path, data)

    stored = np.fromfile(tmp_path / "data/chat.tokens", "<u2") % len(tokenizer)
    for theirs in map(AutoTokenizer.from_pretrained, [folder, tmp_path / "model"]):
        text = theirs.apply_chat_template([QUESTION, ANSWER], tokenize=False)
        assert tokenizer.decode(stored.tolist()) == 40 * text


@pytest.mark.parametrize("is_legacy", [False, True])
def test_tokens_that_only_the_files_beside_a_tokenizer_declare_are_added(tmp_path, tokenizer_file, is_legacy):
    (folder := tmp_path / "tokenizer").mkdir()
    (folder / "tokenizer.json").write_bytes(tokenizer_file.read_bytes())
    size = Tokenizer.from_file(str(tokenizer_file)).get_vocab_size()
    ids = {"<|im_start|>": size, "<|im_end|>": size + 1}
    config = {"tokenizer_class": "PreTrainedTokenizerFast", "chat_template": chatml(tagged=False)}
    # The vocabulary has `e`, but not as a token that is kept whole.
    config |= {"eos_token": "<|im_end|>", "additional_special_tokens": ["e"]}
    if is_legacy:
        (folder / "added_tokens.json").write_text(json.dumps(ids))
    else:
        entries = {id: {"content": text, "special": True, "lstrip": True} for text, id in ids.items()}
        config["added_tokens_decoder"] = entries
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    write_jsonl(tmp_path / "chat.jsonl", [{"messages": [QUESTION, ANSWER]}] * 40)
    (tmp_path / "text.txt").write_text(text := "the tree <|im_start|> here\n" * 99)
    sources = {"chat": tmp_path / "chat.jsonl", "text": tmp_path / "text.txt"}
    summary = trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)
    assert (summary["vocab"], summary["end_of_text"]) == (size + 2, size + 1)
    train_and_export(tmp_path, summary["path"], "model.seq_len=256")

    chat, plain = (np.fromfile(tmp_path / f"data/{it}.tokens", "<u2") % (size + 2) for it in sources)
    for theirs in map(AutoTokenizer.from_pretrained, [folder, tmp_path / "model"]):
        wanted = theirs.apply_chat_template([QUESTION, ANSWER])["input_ids"]
        assert chat[: len(wanted)].tolist() == wanted and plain[:-1].tolist() == theirs(text).input_ids

    (folder / "tokenizer_config.json").write_text(json.dumps(config | {"pad_token": "<nowhere>"}))
    with pytest.raises(trimtab.BadInput, match='lacks "<nowhere>"'):
        trimtab.prepare(tmp_path / "other", sources, tokenizer=folder)


def write_tokenizer_folder(folder, tokenizer_file, config, legacy):
    folder.mkdir()
    (folder / "tokenizer.json").write_bytes(tokenizer_file.read_bytes())
    config = {"tokenizer_class": "PreTrainedTokenizerFast"} | config
    (folder / "tokenizer_config.json").write_text(json.dumps(config))
    (folder / "special_tokens_map.json").write_text(json.dumps(legacy))
    return folder


@pytest.mark.parametrize("extra", [None, [], ["r"], {}, {"own": "r"}])
@pytest.mark.parametrize("legacy_key", [None, "additional_special_tokens", "extra_special_tokens"])
def test_only_the_lists_of_special_tokens_that_transformers_heeds_count(
    tmp_path, tokenizer_file, extra, legacy_key
):
    config = {"additional_special_tokens": ["e"]} | ({} if extra is None else {"extra_special_tokens": extra})
    legacy = {legacy_key: ["t"]} if legacy_key else {}
    folder = write_tokenizer_folder(tmp_path / "tokenizer", tokenizer_file, config, legacy)
    (tmp_path / "text.txt").write_text(LINES)
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"}, tokenizer=folder)
    ours = Tokenizer.from_file(str(tmp_path / "data/tokenizer.json")).get_added_tokens_decoder()
    assert ours == AutoTokenizer.from_pretrained(folder).added_tokens_decoder


def unigram_with_ties(tmp_path, tokenizer_class):
    """A tokenizer's folder, and a text that it can split in equally good ways."""
    scores = -np.random.default_rng(0).uniform(8, 12, (26, 2)).astype(np.float32)
    letters = dict(zip("abcdefghijklmnopqrstuvwxyz", scores.tolist(), strict=True))
    pieces = [[it * count, pair[count // 2]] for it, pair in letters.items() for count in (1, 3)]
    pieces = [["<pad>", 0.0], ["</s>", 0.0], ["<unk>", 0.0], ["▁", -2.012], *pieces]
    backend = Tokenizer(models.Unigram([tuple(it) for it in pieces], unk_id=2))
    backend.pre_tokenizer = pre_tokenizers.Metaspace()
    backend.add_special_tokens(["<pad>", "</s>", "<unk>"])
    backend.save(str(tmp_path / "tokenizer.json"))
    config = {
        "tokenizer_class": tokenizer_class,
        "eos_token": "</s>",
        "extra_ids": 0,
        "chat_template": CONTENTS,
    }
    folder = write_tokenizer_folder(tmp_path / "tokenizer", tmp_path / "tokenizer.json", config, {})
    return folder, " ".join(it * count for it in letters for count in range(1, 30))


@pytest.mark.parametrize("kind", ["text", "chat"])
@pytest.mark.parametrize("tokenizer_class", ["T5Tokenizer", "TokenizersBackend"])
def test_ties_between_unigram_splits_fall_as_in_transformers(tmp_path, tokenizer_class, kind):
    folder, text = unigram_with_ties(tmp_path, tokenizer_class)
    record = {"text": text} if kind == "text" else {"messages": [ANSWER | {"content": text}]}
    trimtab.prepare(tmp_path / "data", {"a": write_jsonl(tmp_path / "a.jsonl", [record])}, tokenizer=folder)
    wanted = AutoTokenizer.from_pretrained(folder)(text, add_special_tokens=False).input_ids
    assert np.fromfile(tmp_path / "data/a.tokens", "u1")[:-1].tolist() == wanted
    for way in ("from_", "tokenizer"):
        trimtab.prepare(tmp_path / f"by_{way}", {"b": tmp_path / "a.jsonl"}, **{way: tmp_path / "data"})
        assert np.fromfile(tmp_path / f"by_{way}/b.tokens", "u1")[:-1].tolist() == wanted


@pytest.mark.xfail(strict=True, raises=AssertionError, reason="see docs/known-issues.md")
def test_an_export_breaks_the_ties_of_a_unigram_class_as_its_data_does(tmp_path):
    folder, text = unigram_with_ties(tmp_path, "T5Tokenizer")
    source = write_jsonl(tmp_path / "a.jsonl", [{"text": text}])
    train_and_export(tmp_path, trimtab.prepare(tmp_path / "data", {"a": source}, tokenizer=folder)["path"])
    theirs = AutoTokenizer.from_pretrained(tmp_path / "model")(text, add_special_tokens=False).input_ids
    assert np.fromfile(tmp_path / "data/a.tokens", "u1")[:-1].tolist() == theirs


def test_special_tokens_are_never_split(tmp_path):
    (tmp_path / "text.txt").write_text(LINES)
    sources = {"text": tmp_path / "text.txt"}
    trimtab.prepare(tmp_path / "bytes", sources, vocab=256)
    config = {"added_tokens_decoder": {"256": {"content": "<a>", "special": True}}}
    folder = write_tokenizer_folder(tmp_path / "tokenizer", tmp_path / "bytes/tokenizer.json", config, {})
    train_and_export(tmp_path, trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)["path"])
    assert AutoTokenizer.from_pretrained(tmp_path / "model")("<a>").input_ids == [256]

    (folder / "tokenizer_config.json").write_text(json.dumps(config | {"split_special_tokens": True}))
    with pytest.raises(trimtab.BadInput, match="remove split_special_tokens"):
        trimtab.prepare(tmp_path / "other", sources, tokenizer=folder)


def test_the_programs_warnings_are_python_warnings(tmp_path):
    (source := tmp_path / "source").mkdir()
    (source / "good.txt").write_text(LINES)
    (source / "latin.txt").write_bytes(b"caf\xe9")
    with pytest.warns(trimtab.TrimtabWarning, match="skipping .*latin.txt: not UTF-8") as caught:
        data = trimtab.prepare(tmp_path / "data", {"text": source}, vocab=300)["path"]
    assert [it.filename for it in caught] == [__file__]
    train_and_export(tmp_path, data)
    os.rename(data, tmp_path / "moved")
    with pytest.warns(trimtab.TrimtabWarning, match="no tokenizer"):
        with pytest.raises(trimtab.TrimtabError, match="kept with the job's data"):
            trimtab.Pool(tmp_path / "run").job("job").load()


def test_the_export_of_one_expert_with_sigmoid_gates_runs_in_transformers_and_starts_a_job(tmp_path):
    (tmp_path / "text.txt").write_text(LINES)
    data = trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"})["path"]
    keys = ["model.experts=1", "model.top_k=1", "model.gate=sigmoid", "model.layers=2", "model.init_std=0.3"]
    keys.append("exchange.precision=f32")
    train_and_export(tmp_path, data, *keys)
    (again := tmp_path / "again").mkdir()
    first, *_ = train_and_export(again, data, *keys, f"init.path={tmp_path / 'model'}")

    job = {"steps": 3, "tokens_per_step": 256, "model": {"seq_len": 32}, "data": {"path": data}}
    tokens = torch.as_tensor(trimtab.Batches(job).train(1).tokens.astype(np.int64))
    logits = AutoModelForCausalLM.from_pretrained(tmp_path / "model")(tokens[:, :-1]).logits
    loss = torch.nn.functional.cross_entropy(logits.flatten(0, 1), tokens[:, 1:].flatten())
    assert loss.item() == pytest.approx(first["loss"], rel=1e-4)


@pytest.mark.parametrize("kind", ["csv", "parquet"])
def test_a_table_of_instructions_gives_conversations(tmp_path, chat_tokenizer, kind):
    table = pd.DataFrame(
        [{"instruction": QUESTION["content"], "input": None, "output": ANSWER["content"]}] * 20
    )
    getattr(table, f"to_{kind}")(source := tmp_path / f"alpaca.{kind}")
    assert (
        prepared_chat(tmp_path, chat_tokenizer, ROLES_AND_CONTENTS, source)[0] == f"{RENDERED}<|im_end|>" * 20
    )


def test_a_column_of_token_ids_is_taken_as_it_is(tmp_path):
    rows = np.random.default_rng(0).integers(50_000, size=(30, 20))
    columns = {"input_ids": rows.tolist(), "labels": rows.tolist(), "attention_mask": [[1] * 19 + [0]] * 30}
    pd.DataFrame(columns).to_parquet(tmp_path / "rows.parquet")
    trimtab.prepare(tmp_path / "data", {"ids": tmp_path / "rows.parquet"}, vocab=50_000)
    assert np.array_equal(np.fromfile(tmp_path / "data/ids.tokens", "<u2"), rows[:, :19].ravel())


def test_a_value_that_no_template_gets_may_be_infinite_or_binary(tmp_path):
    turns = {"messages": [{"role": "user", "content": "Q"}, {"role": "assistant", "content": "A"}]}
    (tmp_path / "t.jinja").write_text("{% for m in messages %}{{ m.role + m.content }}{% endfor %}")
    (tmp_path / "plain.jsonl").write_text(f"{json.dumps(turns)}\n" * 9)
    (tmp_path / "scored.jsonl").write_text(f"{json.dumps(turns | {'response': [float('-inf')]})}\n" * 9)
    pd.DataFrame([turns | {"context": b"\xff"}] * 9).to_parquet(tmp_path / "binary.parquet")
    sources = {it.stem: it for it in tmp_path.iterdir() if it.suffix != ".jinja"}
    trimtab.prepare(tmp_path / "data", sources, chat_template=tmp_path / "t.jinja")
    assert len({(tmp_path / f"data/{name}.tokens").read_bytes() for name in sources}) == 1

    turns = {"messages": [it | {"content": b"\xff"} for it in turns["messages"]]}
    pd.DataFrame([turns] * 9).to_parquet(sources["binary"])
    with pytest.raises(trimtab.BadInput, match="not UTF-8"):
        trimtab.prepare(tmp_path / "other", sources, chat_template=tmp_path / "t.jinja")
