"""Data that is prepared with a tokenizer's folder, against what transformers makes of that folder."""

import json
import random
import warnings

import numpy as np
import pytest
import tokenizer_classes
import transformers
from test_data import llama_2_style_tokenizer, write_jsonl
from tokenizers import Regex, Tokenizer, decoders, models, normalizers, pre_tokenizers, trainers
from transformers import AutoTokenizer, PreTrainedTokenizerFast
from transformers.models.auto.tokenization_auto import MODELS_WITH_INCORRECT_HUB_TOKENIZER_CLASS, TOKENIZER_MAPPING_NAMES

import trimtab

CHAT = [{"role": "user", "content": "the thing"}, {"role": "assistant", "content": " the class"}]
TEMPLATE = (
    "{% for m in messages %}{{ m.role + ':' + m.content + eos_token }}{% endfor %}"
    "{{ 'assistant:' if add_generation_prompt }}"
)
QWENS_PATTERN = r"[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+"
JOB = {"steps": 1, "tokens_per_step": 128, "eval.tokens": 32}
JOB |= {"model": dict(layers=1, hidden=16, heads=2, seq_len=32, experts=4, expert_width=8)}


def qwen_style_tokenizer(folder, added=()):
    model = Tokenizer(models.BPE())
    words = pre_tokenizers.Split(Regex(QWENS_PATTERN), "isolated")
    model.pre_tokenizer = pre_tokenizers.Sequence([words, pre_tokenizers.ByteLevel(False, use_regex=False)])
    model.decoder, alphabet = decoders.ByteLevel(), pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(special_tokens=["</s>"], initial_alphabet=alphabet, show_progress=False)
    model.train_from_iterator(["中文。\n" * 9], trainer)
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=model, eos_token="</s>", chat_template=TEMPLATE)
    tokenizer.add_tokens(list(added), special_tokens=True)
    tokenizer.save_pretrained(folder)
    return tokenizer


@pytest.fixture(scope="module")
def pool(tmp_path_factory):
    root = tmp_path_factory.getbasetemp()
    with trimtab.Cluster(tmp_path_factory.mktemp("pool"), hosts=2, data_roots=[root]) as cluster:
        yield cluster


@pytest.mark.parametrize("keys", [{}, {"legacy": False}, {"legacy": True}, {"add_prefix_space": False}], ids=str)
@pytest.mark.parametrize("model_type", [None, "llama", "mistral", "mixtral", "phi3", "jamba", "phimoe"])
def test_a_folder_in_the_layout_of_llama_2_gives_the_tokens_of_its_class(model_type, keys, tmp_path):
    llama_2_style_tokenizer(folder := tmp_path / "llama")
    config = {"tokenizer_class": "LlamaTokenizer", "eos_token": "</s>"}
    config["chat_template"] = "{% for m in messages %}{{ m.content + eos_token }}{% endfor %}"
    (folder / "tokenizer_config.json").write_text(json.dumps(config | keys))
    if model_type:
        (folder / "config.json").write_text(json.dumps({"model_type": model_type}))
    assert_chat_has_the_tokens_of_transformers(folder, tmp_path)


def assert_chat_has_the_tokens_of_transformers(folder, tmp_path):
    sources = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": CHAT * 2}] * 9)}
    theirs = AutoTokenizer.from_pretrained(folder)
    vocab = trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)["vocab"]
    wanted = theirs.apply_chat_template(CHAT * 2)["input_ids"]
    tokens = np.fromfile(tmp_path / "data/chat.tokens", "u1" if 2 * vocab <= 256 else "<u2") % vocab
    assert tokens[: len(wanted)].tolist() == wanted


@pytest.mark.parametrize("keys", [{}, {"legacy": True}, {"legacy": True, "add_prefix_space": False}], ids=str)
@pytest.mark.parametrize("start", ["normalizer", "pre_tokenizer", "byte_level"])
@pytest.mark.parametrize(
    "name, file, model_type",
    [
        ("LlamaTokenizerFast", "tokenizer_config.json", "llama"),
        ("LlamaTokenizer", "config.json", "llama"),
        ("LlamaTokenizer", "tokenizer_config.json", "jetmoe"),
        ("LlamaTokenizer", "tokenizer_config.json", "ernie4_5_moe"),
    ],
)
def test_a_folder_that_names_llamas_class_gives_the_tokens_of_transformers(
    name, file, model_type, start, keys, tmp_path
):
    folder = tmp_path / "llama"
    qwen_style_tokenizer(folder) if start == "byte_level" else llama_2_style_tokenizer(folder, start)
    name_class(folder, name, file, model_type, keys)
    assert_chat_has_the_tokens_of_transformers(folder, tmp_path)


@pytest.mark.parametrize("keys", [{}, {"legacy": True}, {"add_prefix_space": False}], ids=str)
def test_a_folder_that_names_code_llamas_class_gives_the_tokens_of_transformers(keys, tmp_path):
    llama_2_style_tokenizer(folder := tmp_path / "llama")
    name_class(folder, "CodeLlamaTokenizer", "tokenizer_config.json", "llama", keys)
    assert_chat_has_the_tokens_of_transformers(folder, tmp_path)


def name_class(folder, name, file, model_type, keys):
    config = {"eos_token": "</s>", "chat_template": "{% for m in messages %}{{ m.content + eos_token }}{% endfor %}"}
    files = {"tokenizer_config.json": config | keys, "config.json": {"model_type": model_type}}
    files[file]["tokenizer_class"] = name
    (folder / "chat_template.jinja").unlink(missing_ok=True)
    for file, content in files.items():
        (folder / file).write_text(json.dumps(content))


def test_the_table_of_classes_is_that_of_transformers():
    assert json.loads(tokenizer_classes.TABLE.read_text()) == tokenizer_classes.table()


@pytest.mark.parametrize("stops", [["，", "。", "。\n"], ["，", "。"], [" of ", " the "]], ids=repr)
def test_a_long_document_is_not_cut_within_a_token(stops, tmp_path):
    """This tokenizer joins a word with what follows it, unless that is a line break."""
    draw, model = random.Random(0), Tokenizer(models.BPE())
    text = "".join(draw.choice(["中文", "大国", "人们"]) + draw.choice(stops) for _ in range(60_000))
    model.pre_tokenizer = pre_tokenizers.Split("\n", "isolated")
    model.train_from_iterator([text[:3000]], trainers.BpeTrainer(vocab_size=40, show_progress=False))
    model.add_special_tokens(["</s>"])
    model.save(str(tmp_path / "tokenizer.json"))
    (tmp_path / "text.txt").write_text(text)
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"}, tokenizer=tmp_path / "tokenizer.json")
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1")[:-1], model.encode(text).ids)


def counting_tokenizer(folder):
    """It splits numbers into threes, as Llama 3's does, and has no normalizer."""
    model, words = Tokenizer(models.BPE()), Regex(QWENS_PATTERN.replace(r"|\p{N}|", r"|\p{N}{1,3}|"))
    steps = [pre_tokenizers.Split(words, "isolated"), pre_tokenizers.ByteLevel(False, use_regex=False)]
    model.pre_tokenizer, model.decoder = pre_tokenizers.Sequence(steps), decoders.ByteLevel()
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(special_tokens=["</s>"], initial_alphabet=alphabet, show_progress=False)
    model.train_from_iterator(map(str, range(1000)), trainer)
    PreTrainedTokenizerFast(tokenizer_object=model, eos_token="</s>").save_pretrained(folder)


def assert_text_has_the_tokens_of_transformers(text, folder, tmp_path, records=1):
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": text}] * records)}
    vocab = trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)["vocab"]
    wanted = AutoTokenizer.from_pretrained(folder)(text, add_special_tokens=False).input_ids
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "u1" if vocab <= 256 else "<u2")[: len(wanted)], wanted)


def test_a_long_number_has_the_tokens_of_transformers(tmp_path):
    counting_tokenizer(folder := tmp_path / "tokenizer")
    text = "".join(random.Random(0).choices("0123456789", k=200_000))
    assert_text_has_the_tokens_of_transformers(text, folder, tmp_path)


OTHER_CLASSES = {"GPT2Tokenizer": "dbrx", "Qwen2Tokenizer": "qwen3_moe", "GPTNeoXTokenizer": "olmoe", "GemmaTokenizer": "gemma"}


@pytest.mark.parametrize("name, model_type", [*OTHER_CLASSES.items(), ("GPT2Tokenizer", "granitemoe")])
def test_a_file_that_splits_text_otherwise_than_its_class_gives_the_tokens_of_transformers(name, model_type, tmp_path):
    (llama_2_style_tokenizer if model_type == "gemma" else counting_tokenizer)(folder := tmp_path / "tokenizer")
    name_class(folder, name, "tokenizer_config.json", model_type, {})
    text = "the class" if model_type == "gemma" else "the wo\u0308rld 12345"
    assert_text_has_the_tokens_of_transformers(text, folder, tmp_path, records=99)


OVERRULED = sorted(it for it in MODELS_WITH_INCORRECT_HUB_TOKENIZER_CLASS if TOKENIZER_MAPPING_NAMES[it] != "TokenizersBackend")


@pytest.mark.parametrize("model_type", [it for it in OVERRULED if it != "siglip2"])
def test_the_class_of_a_type_whose_folders_name_a_wrong_one_splits_the_text(model_type, tmp_path):
    own, text = TOKENIZER_MAPPING_NAMES[model_type], "नमस्ते दुनिया, the year 2027 (it's)\n\n"
    model = Tokenizer.from_str(getattr(transformers, own)().backend_tokenizer.to_str())
    alphabet = pre_tokenizers.ByteLevel.alphabet()
    trainer = trainers.BpeTrainer(special_tokens=["</s>"], initial_alphabet=alphabet, show_progress=False)
    model.train_from_iterator([text], trainer)
    (folder := tmp_path / "tokenizer").mkdir()
    model.save(str(folder / "tokenizer.json"))
    name_class(folder, "GPT2Tokenizer" if own == "Qwen2Tokenizer" else "Qwen2Tokenizer", "tokenizer_config.json", model_type, {})
    assert_text_has_the_tokens_of_transformers(text, folder, tmp_path, records=99)


def test_a_file_that_splits_text_otherwise_than_a_rarer_class_gives_the_tokens_of_transformers(tmp_path):
    counting_tokenizer(folder := tmp_path / "tokenizer")
    name_class(folder, "CohereTokenizer", "tokenizer_config.json", "cohere", {})
    assert_text_has_the_tokens_of_transformers("the wo\u0308rld 12345", folder, tmp_path, records=99)


CLASSES = json.loads(tokenizer_classes.TABLE.read_text())["classes"]
MIXED = "The wo\u0308rld's  ``ﬁrst'' year,\tनमस्ते 12345 (中文)\n\nThe end. <s> ⁂ The"


def tokenizer_of_the_kind(name, folder, has_charsmap=False):
    """It has the model of that class with other options, and rules that no class has. It lacks one character of `MIXED`."""
    kind = CLASSES[name]["model"]["type"]
    usual = "</s> <unk> <pad> [UNK] [CLS] [SEP] <s> <mask> <|endoftext|> <|startoftext|> en_XX".split()
    model = Tokenizer(models.BPE(ignore_merges=True) if kind == "BPE" else getattr(models, kind)())
    options = {"special_tokens": usual, "show_progress": False} | ({"unk_token": "<unk>"} if kind == "Unigram" else {})
    if "ByteLevel" in json.dumps(CLASSES[name]):
        model.pre_tokenizer = pre_tokenizers.ByteLevel(use_regex=False)
        options["initial_alphabet"] = pre_tokenizers.ByteLevel.alphabet()
    else:
        model.pre_tokenizer = pre_tokenizers.Metaspace()
    if suffix := CLASSES[name]["model"].get("end_of_word_suffix"):
        options["end_of_word_suffix"] = suffix
    texts = [form(MIXED.replace("⁂", "")) for form in (str, str.lower, normalizers.NFKC().normalize_str)]
    model.train_from_iterator(texts * 3, getattr(trainers, f"{kind.replace('BPE', 'Bpe')}Trainer")(**options))
    charsmap = [normalizers.Precompiled(tokenizer_classes.EMPTY_CHARSMAP)] * has_charsmap
    model.normalizer = normalizers.Sequence([*charsmap, normalizers.Replace("e", "a")])
    folder.mkdir()
    model.save(str(folder / "tokenizer.json"))


def assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path):
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": MIXED}] * 99)}
    vocab = trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)["vocab"]
    # Some classes take only words with their places on a page.
    (theirs := AutoTokenizer.from_pretrained(folder).backend_tokenizer).no_padding()
    wanted = theirs.encode(MIXED, add_special_tokens=False).ids
    tokens = np.fromfile(tmp_path / "data/text.tokens", "u1" if vocab <= 256 else "<u2")
    assert tokens[: len(wanted) + 1].tolist() == [*wanted, 0]


@pytest.mark.parametrize("keys", [{}, {"add_prefix_space": True, "do_lower_case": False}], ids=["plain", "with_keys"])
@pytest.mark.parametrize("name", [name for name, entry in CLASSES.items() if entry])
def test_every_class_that_is_followed_gives_the_tokens_of_transformers(name, keys, tmp_path):
    tokenizer_of_the_kind(name, folder := tmp_path / "tokenizer", has_charsmap=bool(keys))
    if name.startswith(("Cohere", "Qwen")):
        # The library refuses a space before each of several pieces.
        keys = keys | {"add_prefix_space": False}
    name_class(folder, name, "tokenizer_config.json", "", keys | ({"tags_dict": {}} if "Markup" in name else {}))
    assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path)


OWN_CODE = {"auto_map": {"AutoTokenizer": [None, "own.Own"]}}


@pytest.mark.parametrize(
    "name, model_type, keys",
    [
        (None, "qwen3_moe", {}),
        (None, "nllb", {}),
        ("Qwen2Tokenizer", "qwen3_5_moe", {}),
        ("Qwen2Tokenizer", "qwen3_5_moe", OWN_CODE),
        ("Qwen2Tokenizer", "qwen2", OWN_CODE),
        ("Qwen2Tokenizer", "qwen2_moe", {"auto_map": {"AutoProcessor": "own.Own"}}),
        ("GPT2Tokenizer", "granitemoe", OWN_CODE),
        ("PreTrainedTokenizerFast", "qwen2", OWN_CODE),
        ("LlamaTokenizerFast", "qwen2", {}),
    ],
)
def test_the_class_is_chosen_as_in_transformers(name, model_type, keys, tmp_path):
    tokenizer_of_the_kind("Qwen2Tokenizer", folder := tmp_path / "tokenizer")
    name_class(folder, name, "tokenizer_config.json", model_type, keys)
    assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path)


@pytest.mark.parametrize("name", ["ByT5Tokenizer", "T5Tokenizer", "GemmaTokenizer"])
def test_a_file_with_which_its_class_does_not_tokenize_is_refused(name, tmp_path):
    counting_tokenizer(folder := tmp_path / "tokenizer")
    name_class(folder, name, "tokenizer_config.json", "", {})
    with pytest.raises(trimtab.BadInput, match=f"transformers takes {name}"):
        assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path)
    name_class(folder, "TokenizersBackend", "tokenizer_config.json", "", {})
    assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path)


def test_a_vocabulary_that_its_class_numbers_anew_is_refused(tmp_path):
    tokenizer_of_the_kind("MBart50Tokenizer", folder := tmp_path / "tokenizer")
    (folder / "tokenizer.json").write_text((folder / "tokenizer.json").read_text().replace("en_XX", "<other>"))
    name_class(folder, "MBart50Tokenizer", "tokenizer_config.json", "", {})
    with pytest.raises(trimtab.BadInput, match="transformers takes MBart50Tokenizer"):
        assert_mixed_text_has_the_tokens_of_transformers(folder, tmp_path)


def test_a_class_follows_merges_that_the_file_would_ignore(tmp_path):
    counting_tokenizer(folder := tmp_path / "tokenizer")
    file = json.loads((folder / "tokenizer.json").read_text())
    file["model"] |= {"ignore_merges": True, "vocab": file["model"]["vocab"] | {"the": len(file["model"]["vocab"])}}
    (folder / "tokenizer.json").write_text(json.dumps(file))
    name_class(folder, "GPT2Tokenizer", "tokenizer_config.json", "dbrx", {})
    assert_text_has_the_tokens_of_transformers("the class", folder, tmp_path, records=99)


def test_a_default_token_of_the_class_is_kept_whole(tmp_path):
    llama_2_style_tokenizer(folder := tmp_path / "tokenizer")
    file = json.loads((folder / "tokenizer.json").read_text())
    (folder / "tokenizer.json").write_text(json.dumps(file | {"added_tokens": []}))
    name_class(folder, "LlamaTokenizer", "tokenizer_config.json", "llama", {})
    assert_text_has_the_tokens_of_transformers("the <s> class", folder, tmp_path, records=99)


def test_a_folder_that_asks_for_mistrals_mended_pattern_gets_it(tmp_path):
    counting_tokenizer(folder := tmp_path / "tokenizer")
    file = json.loads((folder / "tokenizer.json").read_text())
    file["model"]["vocab"] |= {f"<{it}>": it for it in range(len(file["model"]["vocab"]), 100_001)}
    (folder / "tokenizer.json").write_text(json.dumps(file))
    name_class(folder, "PreTrainedTokenizerFast", "tokenizer_config.json", "mistral", {"fix_mistral_regex": True})
    sources = {"text": write_jsonl(tmp_path / "text.jsonl", [{"text": "12345"}] * 99)}
    trimtab.prepare(tmp_path / "data", sources, tokenizer=folder)
    wanted = AutoTokenizer.from_pretrained(folder)("12345").input_ids
    assert np.fromfile(tmp_path / "data/text.tokens", "<u4")[: len(wanted)].tolist() == wanted


@pytest.mark.parametrize("name", OTHER_CLASSES)
def test_a_file_that_agrees_with_its_class_is_kept_as_it_is(name, tmp_path):
    (llama_2_style_tokenizer if "Gemma" in name else counting_tokenizer)(folder := tmp_path / "tokenizer")
    name_class(folder, name, "tokenizer_config.json", OTHER_CLASSES[name], {})
    AutoTokenizer.from_pretrained(folder).save_pretrained(folder)
    assert_text_has_the_tokens_of_transformers("the class", folder, tmp_path, records=99)
    assert (tmp_path / "data/tokenizer.json").read_bytes() == (folder / "tokenizer.json").read_bytes()


def test_a_long_document_without_spaces_has_the_tokens_of_transformers(tmp_path):
    theirs, text = qwen_style_tokenizer(tmp_path / "qwen"), "中文。\n" * 30_000
    (tmp_path / "text.txt").write_text(text)
    trimtab.prepare(tmp_path / "data", {"text": tmp_path / "text.txt"}, tokenizer=tmp_path / "qwen")
    assert np.array_equal(np.fromfile(tmp_path / "data/text.tokens", "<u2")[:-1], theirs(text).input_ids)


def prepare_chat(folder, added, **options):
    tokenizer = qwen_style_tokenizer(folder / "tokenizer", added)
    sources = {"chat": write_jsonl(folder / "chat.jsonl", [{"messages": CHAT}] * 200)}
    trimtab.prepare(folder / "data", sources, tokenizer=folder / "tokenizer", **options)
    return tokenizer


@pytest.mark.parametrize("separator", ["\n", "<end>"])
def test_generation_stops_at_the_end_of_a_turn_whatever_the_separator(separator, pool, tmp_path):
    tokenizer = prepare_chat(tmp_path, ["<end>"], separator=separator)
    model, _ = pool.submit(JOB | {"data.path": tmp_path / "data"}).wait().load()
    wanted = 0 if separator == "\n" else [0, tokenizer.convert_tokens_to_ids(separator)]
    assert model.generation_config.eos_token_id == wanted


def test_generation_stops_at_the_end_of_a_turn_that_the_template_spells(pool, tmp_path):
    tokenizer = qwen_style_tokenizer(tmp_path / "tokenizer")
    tokenizer.chat_template = TEMPLATE.replace("eos_token", "'</s>'")
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    sources = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": CHAT}] * 200)}
    trimtab.prepare(tmp_path / "data", sources, tokenizer=tmp_path / "tokenizer", separator="\n")
    model, _ = pool.submit(JOB | {"data.path": tmp_path / "data"}).wait().load()
    assert model.generation_config.eos_token_id == tokenizer.eos_token_id


@pytest.mark.parametrize("closing", ["", "<end>"])
def test_an_answer_that_nothing_closes_ends_with_the_token_that_opens_the_next_turn(closing, pool, tmp_path):
    """GLM's template closes none."""
    tokenizer = qwen_style_tokenizer(tmp_path / "tokenizer", ["<user>", "<assistant>", "<tool>", "<end>"])
    turns = "{% for m in messages %}{{ '<' + m.role + '>' + m.content }}" + closing + "{% endfor %}"
    tokenizer.chat_template = turns + "{{ '<assistant>' if add_generation_prompt }}"
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    roles = "user assistant tool assistant user assistant".split()
    messages = [{"role": role, "content": str(number)} for number, role in enumerate(roles)]
    sources = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": messages}] * 200)}
    trimtab.prepare(tmp_path / "data", sources, tokenizer=tmp_path / "tokenizer")
    stored = np.fromfile(tmp_path / "data/chat.tokens", "<u2")
    targets = tokenizer.decode(stored[stored < len(tokenizer)].tolist())
    assert targets.startswith("1<end>3<end>5<end></s>" if closing else "1<tool>3<user>5</s>")
    model, _ = pool.submit(JOB | {"data.path": tmp_path / "data"}).wait().load()
    wanted = 0 if closing else tokenizer.convert_tokens_to_ids(["</s>", "<user>", "<tool>"])
    assert model.generation_config.eos_token_id == wanted


def test_generation_stops_where_a_generation_block_opens_the_next_turn(pool, tmp_path):
    """TRL's templates for GLM have this layout."""
    tokenizer = qwen_style_tokenizer(tmp_path / "tokenizer", ["<user>", "<assistant>", "<tool>"])
    answer = "{% generation %}{{ m.content + ('<tool>' if m.tool_calls else '<user>') }}{% endgeneration %}"
    turn = "{% if m.role == 'assistant' %}<assistant>" + answer + "{% else %}{{ m.content }}{% endif %}"
    tokenizer.chat_template = "<user>{% for m in messages %}" + turn + "{% endfor %}"
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    sources = {"chat": write_jsonl(tmp_path / "chat.jsonl", [{"messages": CHAT}] * 200)}
    trimtab.prepare(tmp_path / "data", sources, tokenizer=tmp_path / "tokenizer")
    model, _ = pool.submit(JOB | {"data.path": tmp_path / "data"}).wait().load()
    assert model.generation_config.eos_token_id == tokenizer.convert_tokens_to_ids(["</s>", "<user>", "<tool>"])


@pytest.mark.parametrize("file", ["tokenizer_config.json", "added_tokens.json"])
def test_weights_are_refused_if_the_files_beside_their_tokenizer_have_other_numbers(file, pool, tmp_path):
    for name, added in dict(same=["<a>", "<b>"], swapped=["<b>", "<a>"]).items():
        prepare_chat(tmp_path / name, added)
    pool.submit(JOB | {"data.path": tmp_path / "same/data"}).wait().export(folder := tmp_path / "export")
    tokenizer = json.loads((folder / "tokenizer.json").read_text())
    added = [tokenizer["added_tokens"].pop() for _ in range(2)]
    (folder / "tokenizer.json").write_text(json.dumps(tokenizer))
    declared = {it["content"]: it["id"] for it in added}
    if file == "tokenizer_config.json":
        declared = {"added_tokens_decoder": {it.pop("id"): it for it in added}}
    (folder / file).write_text(json.dumps(declared))
    pool.submit(JOB | {"init.path": folder, "data.path": tmp_path / "same/data"}).wait()
    with pytest.raises(trimtab.BadInput, match="another tokenizer"):
        pool.submit(JOB | {"init.path": folder, "data.path": tmp_path / "swapped/data"})


def test_weights_are_refused_for_data_that_gives_added_tokens_other_numbers(pool, tmp_path):
    for name, added in dict(same=["<a>", "<b>"], swapped=["<b>", "<a>"], renamed=["<a>", "<c>"]).items():
        prepare_chat(tmp_path / name, added)
    pool.submit(JOB | {"data.path": tmp_path / "same/data"}).wait().export(tmp_path / "export")
    keys = JOB | {"init.path": tmp_path / "export"}
    pool.submit(keys | {"data.path": tmp_path / "renamed/data"}).wait()
    with pytest.raises(trimtab.BadInput, match="another tokenizer"):
        pool.submit(keys | {"data.path": tmp_path / "swapped/data"})


def test_a_cluster_whose_warning_is_an_error_is_stopped(tmp_path, monkeypatch):
    cluster, commands = trimtab.Cluster(tmp_path, hosts=2), []
    run = cluster._run
    monkeypatch.setattr(cluster, "_run", lambda *arguments: commands.append(arguments[1]) or run(*arguments))
    try:
        with warnings.catch_warnings(), pytest.raises(trimtab.TrimtabWarning):
            warnings.simplefilter("error")
            with cluster:
                pass
    finally:
        run("cluster", "down")
    assert commands == ["up", "down"]
