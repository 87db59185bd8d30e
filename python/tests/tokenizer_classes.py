"""Asks every class of tokenizer in transformers how it splits text, and writes the table that `data prepare` follows.

    python python/tests/tokenizer_classes.py

crates/data/src/pretrained/classes.rs describes the table. test_tokenizer_folders.py fails if it is out of date.
"""

import contextlib
import inspect
import itertools
import json
import re
from pathlib import Path

import transformers
from transformers.models.auto import tokenization_auto as auto
from transformers.models.auto.configuration_auto import CONFIG_MAPPING_NAMES

TABLE = Path(__file__).parents[2] / "crates/data/src/pretrained/classes.json"
GENERIC = "TokenizersBackend", "PythonBackend", "PreTrainedTokenizer", "MistralCommonBackend"
UNKNOWN, UNKNOWN_ID = "<unknown>", 77
USUAL_TOKENS = "<s> </s> <pad> <unk> <mask> <sep> <cls> [CLS] [SEP] [PAD] [UNK] [MASK]".split()
CHARSMAP = "_spm_precompiled_charsmap"
FLAG = {"absent": ..., "true": True, "false": False, "null": None}
# SentencePiece's form of a map that changes nothing.
EMPTY_CHARSMAP = (1024).to_bytes(4, "little") + bytes(1024)
CHOICES = {CHARSMAP: {"absent": ..., "true": EMPTY_CHARSMAP}}
MATCHING_KEYS = "single_word", "lstrip", "rstrip", "normalized"


def build(cls, **keys):
    """Fails unless the class takes its vocabulary from `tokenizer.json`."""
    pieces = ["a", "b", "ab", *(f"<{it}>" for it in range(3, UNKNOWN_ID)), UNKNOWN, *USUAL_TOKENS]
    kind = cls.model.__name__ if cls.model else re.search(r"(BPE|Unigram|WordPiece)\(", inspect.getsource(cls))[1]
    vocab = [(it, 0.0) for it in pieces] if kind == "Unigram" else {it: number for number, it in enumerate(pieces)}
    keys = {key: it for key, it in keys.items() if it is not ...} | ({"merges": [("a", "b")]} if kind == "BPE" else {})
    keys |= {"tags_dict": {}} if "tags_dict" in inspect.signature(cls).parameters else {}
    tokenizer = cls(vocab=vocab, **keys)
    described = json.loads(tokenizer.backend_tokenizer.to_str())
    assert len(described["model"].pop("vocab")) >= len(pieces) and described["model"].pop("merges", True)
    return tokenizer, described


def pipeline(cls, **keys):
    described = build(cls, unk_token=UNKNOWN, **keys)[1]
    text = json.dumps({part: described[part] for part in ("normalizer", "pre_tokenizer", "model")})
    text = re.sub(r'("precompiled_charsmap": )"[^"]*"', r'\1"$charsmap"', text)
    text = text.replace(f'"unk_id": {UNKNOWN_ID}', '"unk_id": "$unk_id"').replace(UNKNOWN, "$unk_token")
    return json.loads(text.replace('"trim_offsets": false', '"trim_offsets": true'))


def merged(keys, cases):
    """One value that gives each of `cases`, which are by the choices for `keys`. It branches as deep down as it can."""
    first, values = next(iter(cases.values())), cases.values()
    if all(it == first for it in values):
        return first
    if all(isinstance(it, dict) and list(it) == list(first) for it in values):
        return {name: merged(keys, {case: it[name] for case, it in cases.items()}) for name in first}
    if all(isinstance(it, list) and len(it) == len(first) for it in values):
        return [merged(keys, {case: it[at] for case, it in cases.items()}) for at in range(len(first))]
    branches = {
        choice: merged(keys[1:], {case[1:]: it for case, it in cases.items() if case[0] == choice})
        for choice in CHOICES.get(keys[0], FLAG)
        if any(case[0] == choice for case in cases)
    }
    others = {choice: it for choice, it in branches.items() if it != branches["absent"]}
    return {"if": keys[0], "absent": branches["absent"], **others} if others else branches["absent"]


def entry(cls):
    """None for a class that does not tokenize with `tokenizer.json` and the library alone."""
    try:
        assert issubclass(cls, transformers.TokenizersBackend) and cls.__name__ != "RoFormerTokenizer"
        plain = pipeline(cls)
    except AssertionError:
        return None

    def attempt(**keys):
        with contextlib.suppress(Exception):
            return pipeline(cls, **keys)

    parameters = (it for base in cls.__mro__ for it in inspect.signature(base.__init__).parameters.values())
    flags = {it.name for it in parameters if isinstance(it.default, bool) or "bool" in str(it.annotation)}
    flags |= {"legacy", "add_prefix_space", "strip_accents", CHARSMAP}
    choices = {key: CHOICES.get(key, FLAG) for key in sorted(flags)}
    keys = [key for key in choices if any(attempt(**{key: it}) not in (plain, None) for it in choices[key].values())]
    cases = {}
    for case in itertools.product(*(choices[key] for key in keys)):
        if found := attempt(**{key: choices[key][choice] for key, choice in zip(keys, case)}):
            cases[case] = found
    tokens = {}
    for name, token in sorted(build(cls)[0]._special_tokens_map.items()):
        if token:
            flags = {key: True for key in MATCHING_KEYS if getattr(token, key, None) is True}
            tokens[name] = {"content": str(token), **flags} if flags else str(token)
    return merged(keys, cases) | {"tokens": tokens} | ({"pads_left": True} if cls.padding_side == "left" else {})


def table():
    # Without an optional package, transformers leaves out the classes that need it.
    written = dict(re.findall(r'\(\s*"([\w-]+)",\s*"(\w+)" if', inspect.getsource(auto)))
    types = {kind: (name or written[kind]).removesuffix("Fast") for kind, name in auto.TOKENIZER_MAPPING_NAMES.items()}
    types = {kind: GENERIC[0] if name in GENERIC else name for kind, name in sorted(types.items())}
    names = {it for it in dir(transformers) if it.endswith("Tokenizer")} | set(types.values())
    classes = {}
    for name in sorted(names - {*GENERIC, "AutoTokenizer"}):
        cls = auto.tokenizer_class_from_name(name)
        if not issubclass(cls, transformers.TokenizersBackend) or "__init__" in vars(cls):
            classes[name] = entry(cls)
    return {
        "classes": classes,
        "types": types,
        "names_with_a_wrong_class": sorted(auto.MODEL_IDS_TO_TOKENIZERS_BACKEND),
        "types_with_a_wrong_class": sorted(auto.MODELS_WITH_INCORRECT_HUB_TOKENIZER_CLASS),
        "types_without_a_config": sorted(set(types) - set(CONFIG_MAPPING_NAMES)),
    }


def as_text(table):
    """A line for each class and each type."""

    def lines(part):
        if isinstance(part, list):
            return json.dumps(part)
        rows = (f'  "{name}": {json.dumps(it, ensure_ascii=False, separators=(",", ":"))}' for name, it in part.items())
        return "{\n" + ",\n".join(rows) + "\n}"

    return "{\n" + ",\n".join(f'"{name}": {lines(part)}' for name, part in table.items()) + "\n}\n"


if __name__ == "__main__":
    TABLE.write_text(as_text(table()))
