"""A chat template gives the text that it gives in transformers, or is refused.

`TRIMTAB_TEMPLATES` sets the number of random templates.
"""

import os
import re
import shutil

import numpy as np
import pytest
from random_templates import MESSAGES, template
from test_data import CONTENTS, write_jsonl
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast

import trimtab

pytestmark = pytest.mark.filterwarnings("ignore::DeprecationWarning", "ignore::SyntaxWarning")

TEMPLATES, END = int(os.environ.get("TRIMTAB_TEMPLATES", "300")), "<|end|>"
# A message is refused if it has a text under a key that makes no difference.
EVERY_KEY = "{{ messages | map('length') | list }}"


@pytest.fixture
def texts(tmp_path):
    """A function that gives a template's text in a data set and in transformers. Each is `None` after an error."""
    alphabet = {it: token for token, it in enumerate(sorted(pre_tokenizers.ByteLevel.alphabet()))}
    of_bytes = Tokenizer(models.BPE(alphabet, []))
    of_bytes.pre_tokenizer, of_bytes.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=of_bytes, eos_token=END)
    tokenizer.save_pretrained(tmp_path / "tokenizer")
    options = {"tokenizer": tmp_path / "tokenizer", "chat_template": tmp_path / "template.jinja"}

    def ours(source, messages):
        shutil.rmtree(tmp_path / "data", ignore_errors=True)
        options["chat_template"].write_bytes(source.encode())
        chat = write_jsonl(tmp_path / "chat.jsonl", [{"messages": messages}])
        try:
            trimtab.prepare(tmp_path / "data", {"chat": chat}, **options)
        except trimtab.BadInput as refusal:
            assert re.search("is refused by the chat template|is not valid Jinja", str(refusal))
            return None
        stored = np.fromfile(tmp_path / "data/chat.tokens", "<u2") % len(tokenizer)
        return tokenizer.decode(stored.tolist()).removesuffix(END)

    def theirs(source, messages):
        try:
            return tokenizer.apply_chat_template(messages, chat_template=source, tokenize=False)
        except Exception:
            return None

    return lambda source, messages=MESSAGES: [
        it(source + EVERY_KEY + CONTENTS, messages) for it in (ours, theirs)
    ]


def test_random_templates_give_the_text_of_transformers_or_are_refused(texts):
    found = {seed: texts(template(seed)) for seed in range(TEMPLATES)}
    rendered = {seed: pair for seed, pair in found.items() if None not in pair}
    assert [template(seed) for seed, (ours, theirs) in rendered.items() if ours != theirs] == []
    assert len(rendered) > 0.8 * sum(theirs is not None for _, theirs in found.values()) > 0.4 * TEMPLATES


@pytest.mark.parametrize(
    "source",
    [
        "{{ range(2) }} {{ [missing] }} {{ '\u01c6'.title() }} {{ ['\u00a0'] }} {{ 2.0 / 2**26 }}",
        "{{ messages[1:] is sequence }} {{ ([1] + [2]) is sequence }} {{ [1] | map('string') is sequence }}",
        "{{ 'a' | safe | upper + '<' }} {{ ['a'] | map('e') | first + '<' }}",
        # A map's method hides its key, as in the schema of a tool that takes an array.
        "{{ {'items': {} }.items is mapping }} {{ {}['items'] is defined }}",
        "{% if [] | select %}a generator is true{% endif %}",
        "{% for _ in [1] %}{{ documents }}{% endfor %}{% set documents = 1 %}",
        "{{ {'b': 'é', 'a': 1} | tojson(ensure_ascii=true, sort_keys=true, separators=(',', ':')) }}",
        "{% raw %}{% generation %}{% endraw %}\ufdd0",
    ],
)
def test_a_template_has_pythons_values_and_jinjas_scopes(texts, source):
    ours, theirs = texts(source)
    assert ours == theirs is not None


def test_floats_are_read_and_printed_as_in_python(texts):
    floats = np.random.default_rng(0).integers(2**64, size=2000, dtype=np.uint64).view(float)
    floats = [*floats[np.isfinite(floats)].tolist(), *(2.0**power for power in range(-1074, 1024))]
    ours, theirs = texts("{{ messages[0].floats | tojson }}", [MESSAGES[1] | {"floats": floats}])
    assert ours == theirs is not None


@pytest.mark.parametrize(
    "source",
    [
        # Python prints an address.
        "{{ messages[0].items }}",
        "{{ messages | map('string') }}",
        # A place with a width is no name.
        "{{ '{a:3}'.format(a=1, **{'a:3': 2}) }}",
        # Its newer versions print this emoji as it is, and its older ones escape it.
        "{{ ['\U0001fae8'] }}",
        "{% set roles = messages | map(attribute='role') %}{{ roles | first }}{{ roles | first }}",
    ],
)
def test_what_is_not_rendered_exactly_is_refused(texts, source):
    ours, theirs = texts(source)
    assert ours is None and theirs is not None


def test_a_macro_that_calls_itself_for_ever_is_refused(texts):
    assert texts("{% macro f() %}{{ [f()] | map('trim') | join }}{% endmacro %}{{ f() }}") == [None, None]


def grown(times, first, next):
    """Statements after which `n.x` is `next` of `next` of ... `first`."""
    step = f"{{% set n.x = {next} %}}"
    return f"{{% set n = namespace(x={first}) %}}{{% for _ in range({times}) %}}{step}{{% endfor %}}"


@pytest.mark.parametrize(
    "source",
    [
        grown(10_000, "[]", "[n.x]") + "{{ n.x }}",
        grown(100_000, "1", "{'a': n.x}.items"),
        grown(24, "[1]", "[n.x, n.x]") + "{{ n.x == n.x }}",
        grown(28, "'a'", "n.x ~ n.x"),
        "{{ 'abc' | map(*(['map'] * 3000 + ['trim'])) | list | length }}",
    ],
)
def test_a_value_that_would_exhaust_the_stack_or_the_memory_is_refused(texts, source):
    assert texts(source)[0] is None


@pytest.mark.parametrize(
    "source",
    [
        grown(100, "[]", "[n.x]") + "{{ n.x }}",
        grown(100_000, "none", "namespace(before=n.x)"),
        "{{ range(100000) | unique | list | length }}",
        "{{ [1, 1.0, true, 0, -0.0, none, 'a', 'A' | safe, '', (1, 'a'), (1.0, 'a'), ()] | unique | list }}",
        "{% set a, b = 'aé' * 500000, 'éab' * 400000 %}{% for i in range(100000) %}"
        "{% if a[-i] == b[i] and i % 997 == 0 %}{{ a[i:i + 3] }}{{ b | length }}{% endif %}{% endfor %}",
    ],
)
def test_long_texts_and_lists_are_rendered_as_in_python(texts, source):
    ours, theirs = texts(source)
    assert ours == theirs is not None
