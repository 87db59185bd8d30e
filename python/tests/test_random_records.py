"""Random records give the tokens and masks of `datasets` and `apply_chat_template`, or a refusal that names the cause.

`TRIMTAB_TEST_SEED` chooses other files, and `TRIMTAB_RECORD_FILES` sets their number for each kind and format.
"""

import json
import os
import random
import subprocess

import datasets
import numpy as np
import pandas as pd
import pyarrow as pa
import pyarrow.parquet as pq
import pytest
from tokenizers import Tokenizer, decoders, models, pre_tokenizers
from transformers import PreTrainedTokenizerFast

import trimtab
from trimtab._program import find_program

SEED, FILES = os.environ.get("TRIMTAB_TEST_SEED", "0"), int(os.environ.get("TRIMTAB_RECORD_FILES", "16"))
END, ROWS = "<end>", 12
# `[[` and `]]` become the generation tags, or nothing. Like the published ones, it keeps only the reasoning since the
# last question, and its generation prompt is no prefix of an answer.
TEMPLATE = (
    "{{ '<thinks>' if enable_thinking }}{% for m in messages %}<{{ m.role }}>"
    "{% if m.role != 'assistant' %}{{ m.content }}<end>{% else %}[["
    "{% if m.reasoning_content and not messages[loop.index:] | selectattr('role', 'eq', 'user') | list %}"
    "<think>{{ m.reasoning_content }}</think>{% endif %}{{ m.content }}"
    "{% for c in m.tool_calls or [] %}<call>{{ c.function.name }}{{ c.function.arguments | tojson }}{% endfor %}"
    "<end>]]{% endif %}{% endfor %}{{ '<assistant><think></think>' if add_generation_prompt }}"
)
WORDS = ["yes", "Größe", "是", "<b>", '"so"', "a,b", "\n", "{x}", "7", "user", "\\", "<thing>"]
METADATA = {"id": 7, "source": "A page of the web", "score": 0.5, "verified": False}
# Each could change the training, and so must be refused by its key.
HAZARDS = {
    "documents": {"input_ids": [1, 2]},
    "conversations": {"text": "Q A", "context": "Unsaid", "do_train": False, "weight": 0.5, "image": "a.png"},
    "tokens": {"text": "Q A", "keep": [0] * 4 + [1] * 4, "cu_seqlens": [0, 3, 8], "prompt_length": 8},
}


@pytest.fixture(scope="module")
def tokenizer(tmp_path_factory):
    alphabet = {it: token for token, it in enumerate(sorted(pre_tokenizers.ByteLevel.alphabet()))}
    of_bytes = Tokenizer(models.BPE(alphabet, []))
    of_bytes.pre_tokenizer, of_bytes.decoder = pre_tokenizers.ByteLevel(False), decoders.ByteLevel()
    made = PreTrainedTokenizerFast(tokenizer_object=of_bytes, eos_token=END)
    made.chat_template = TEMPLATE.replace("[[", "").replace("]]", "")
    made.save_pretrained(folder := tmp_path_factory.mktemp("tokenizer"))
    made.name_or_path = str(folder)
    return made


def text(draw):
    return " ".join(draw.choices(WORDS, k=draw.randint(1, 4))) + " said."


def said(role, content):
    return {"role": role, "content": content}


def turns(draw):
    messages = [said("system", text(draw))] * draw.randint(0, 1)
    for _ in range(draw.randint(1, 3)):
        messages.append(said("user", text(draw)))
        for is_call in [True] * draw.randint(0, 2) + [False]:
            answer = said("assistant", "" if is_call and draw.random() < 0.5 else text(draw))
            answer |= {
                "reasoning_content": draw.choice([None, text(draw)]),
                "weight": draw.choice([None, 1, 0]),
            }
            call = {"type": "function", "function": {"name": "find", "arguments": {"what": text(draw)}}}
            messages += [answer | {"tool_calls": [call]}, said("tool", text(draw))] if is_call else [answer]
    return messages


def conversation(draw, is_flat):
    layouts = [
        lambda: {"prompt": text(draw), "completion": text(draw)},
        lambda: {"instruction": text(draw), "input": draw.choice([None, text(draw)]), "output": text(draw)},
        lambda: {"query": text(draw), "response": text(draw), "system": draw.choice([None, text(draw)])},
        lambda: {"messages": turns(draw)},
        lambda: {"conversations": [{"from": it, "value": text(draw)} for it in ("human", "gpt")]},
    ]
    return draw.choice(layouts[:3] if is_flat else layouts)() | {
        "enable_thinking": draw.choice([None, True, False])
    }


def token_row(draw):
    ids, mask = [draw.randrange(256) for _ in range(8)], [0, 0, 1, draw.randint(0, 1), 0, 0, 1, 1]
    labels = [it if has_loss else -100 for it, has_loss in zip(ids, mask, strict=True)]
    masks = [{"labels": labels}, {"completion_mask": mask}, {"loss_mask": [float(it) for it in mask]}]
    bounds = [
        {},
        {"seq_lengths": [4, 4]},
        {"position_ids": [0, 1, 2, 3] * 2},
        {"attention_mask": [1] * 7 + [0]},
    ]
    return {"input_ids": ids} | draw.choice(masks) | draw.choice(bounds)


def write_and_load(path, rows, draw):
    """The rows as `datasets` has them, without their nulls."""
    columns = {key: [it.get(key) for it in rows] for row in rows for key in row}
    if path.suffix == ".parquet":
        pq.write_table(pa.table(columns), path)
    elif path.suffix == ".csv":
        pd.DataFrame(columns).to_csv(path, index=False)
    else:
        nulls = dict.fromkeys(columns if draw.random() < 0.5 else [])
        path.write_text("".join(json.dumps(nulls | it) + "\n" for it in rows))
    load = getattr(datasets.Dataset, "from_" + path.suffix[1:].removesuffix("l"))
    return [without_nulls(it) for it in load(str(path), cache_dir=str(path.parent / "cache"))]


def without_nulls(value):
    if isinstance(value, dict):
        return {key: without_nulls(it) for key, it in value.items() if it is not None}
    return [without_nulls(it) for it in value] if isinstance(value, list) else value


def messages_of(row):
    if "messages" in row:
        return row["messages"]
    if "conversations" in row:
        return [
            said({"human": "user", "gpt": "assistant"}[it["from"]], it["value"])
            for it in row["conversations"]
        ]
    question = "\n".join(row[it] for it in ("prompt", "instruction", "input", "query") if it in row)
    answers = [said("assistant", row[it]) for it in ("completion", "output", "response") if it in row]
    return answers and [said("system", row.get("system"))] * ("system" in row) + [
        said("user", question),
        *answers,
    ]


def samples_of(row, tokenizer):
    """Each has its tokens, with whether they have a loss."""
    if "text" in row:
        return [[(it, True) for it in tokenizer.encode(row["text"] + END)]]
    if "input_ids" in row:
        mask = row.get("completion_mask") or row.get("loss_mask") or [it != -100 for it in row["labels"]]
        pairs = list(zip(row["input_ids"], map(bool, mask), strict=True))[
            : sum(row.get("attention_mask", [8]))
        ]
        return [pairs[:4], pairs[4:]] if {"seq_lengths", "position_ids"} & set(row) else [pairs]
    if not (messages := messages_of(row)):
        return []
    answer = TEMPLATE[TEMPLATE.index("[[") + 2 : TEMPLATE.index("]]")]
    tagged = f"{{% generation %}}{answer}{{% endgeneration %}}"
    tagged = TEMPLATE.replace(
        f"[[{answer}]]", f"{{% if m.weight == 0 %}}{answer}{{% else %}}{tagged}{{% endif %}}"
    )
    options = {"enable_thinking": row.get("enable_thinking"), "return_assistant_tokens_mask": True}
    found = tokenizer.apply_chat_template(messages, chat_template=tagged, **options)
    return [list(zip(found["input_ids"], map(bool, found["assistant_masks"]), strict=True))]


@pytest.mark.parametrize(
    ("kind", "suffix"),
    [(kind, it) for kind in HAZARDS for it in ("jsonl", "parquet", "csv") if (kind, it) != ("tokens", "csv")],
)
def test_random_records_are_stored_exactly_or_refused_for_their_cause(kind, suffix, tokenizer, tmp_path):
    for number in range(FILES):
        draw, folder = random.Random(f"{SEED} {kind} {suffix} {number}"), tmp_path / str(number)
        folder.mkdir()
        make = {
            "documents": lambda draw: {"text": text(draw)},
            "conversations": lambda draw: conversation(draw, suffix == "csv"),
            "tokens": token_row,
        }[kind]
        extras = dict(draw.sample(sorted(METADATA.items()), draw.randint(1, 4)))
        rows = [make(draw) | extras for _ in range(ROWS)]
        hazard = draw.choice(sorted(HAZARDS[kind])) if number % 2 else None
        if hazard:
            draw.choice(rows)[hazard] = HAZARDS[kind][hazard]
        for _ in range(empty := draw.randint(0, 2)):
            rows.insert(draw.randint(0, len(rows)), dict.fromkeys(rows[0]) | extras)
        loaded = write_and_load(source := folder / f"rows.{suffix}", rows, draw)

        command = [
            "data",
            "prepare",
            folder / "data",
            f"--source=a={source}",
            "--tokenizer",
            tokenizer.name_or_path,
        ]
        done = subprocess.run([find_program(), *command], capture_output=True, text=True, check=False)
        told = done.stderr.replace(str(folder), "")
        if hazard:
            assert done.returncode == 2 and (f'"{hazard}"' in told or f"--field {hazard}" in told), (
                number,
                told,
            )
            continue
        assert done.returncode == 0, (number, told)
        assert all(f'"{it}"' in told for it in extras) and (f"left out {empty} " in told) == (empty > 0), told
        wanted = [sample for row in loaded for sample in samples_of(row, tokenizer)]
        stored, vocab = np.fromfile(folder / "data/a.tokens", "<u2").tolist(), len(tokenizer)
        assert [(it % vocab, it < vocab) for it in stored] == [it for sample in wanted for it in sample], (
            number
        )
        if kind != "documents":
            assert np.fromfile(folder / "data/a.index", "<u4")[::2].tolist() == [len(it) for it in wanted]


def test_a_document_mask_is_refused_on_rows_that_no_token_ends(tokenizer, tmp_path):
    (source := tmp_path / "rows.jsonl").write_text('{"input_ids": [1, 2, 3], "id": 7}\n' * 200)
    with pytest.warns(trimtab.TrimtabWarning, match='run into each other|ignored "id"') as caught:
        data = trimtab.prepare(tmp_path / "data", {"a": source}, tokenizer=tokenizer.name_or_path)["path"]
    assert len(caught) == 2
    job = {"data.path": data, "steps": 1, "model.seq_len": 8, "tokens_per_step": 16}
    trimtab.Batches(job)
    with pytest.raises(trimtab.BadInput, match="cannot tell the records of the source a apart"):
        trimtab.Batches(job | {"model.document_mask": True})
