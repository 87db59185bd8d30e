"""Conversations are packed whole, and the document mask falls at their ends."""

import json

import numpy as np
import pytest
import torch
from test_data import train_and_export, write_jsonl
from tokenizers import Tokenizer, models, pre_tokenizers
from transformers import AutoModelForCausalLM, PreTrainedTokenizerFast

import trimtab
from trimtab._program import run

JOB = {"steps": 3, "tokens_per_step": 512, "model.seq_len": 128}
EXACT = ["exchange.precision='f32'", "balance.controller='none'", "balance.capacity_factor=inf"]


def prepare(folder, questions):
    """Prepares `folder/data` with ChatML, whose end-of-text token closes every turn.

    Returns each conversation's tokens, with the number of those that are its prompt.
    """
    alphabet = sorted(pre_tokenizers.ByteLevel.alphabet())
    backend = Tokenizer(models.BPE({it: n for n, it in enumerate(alphabet)}, []))
    backend.pre_tokenizer = pre_tokenizers.ByteLevel(add_prefix_space=False)
    backend.add_special_tokens(["<|im_start|>", "<|im_end|>"])
    tokenizer = PreTrainedTokenizerFast(tokenizer_object=backend, eos_token="<|im_end|>")
    tokenizer.chat_template = (
        "{% for m in messages %}<|im_start|>{{ m.role }} {{ m.content }}<|im_end|>{% endfor %}"
        "{% if add_generation_prompt %}<|im_start|>assistant {% endif %}"
    )
    tokenizer.save_pretrained(folder / "tokenizer")
    chats = [[{"role": role, "content": it} for role in ("user", "assistant")] for it in questions]
    source = write_jsonl(folder / "chat.jsonl", ({"messages": it} for it in chats))
    trimtab.prepare(folder / "data", {"chat": source}, tokenizer=folder / "tokenizer")

    def tokens(chat, **options):
        return tuple(tokenizer.apply_chat_template(chat, **options)["input_ids"])

    return {tokens(it): len(tokens(it[:1], add_generation_prompt=True)) for it in chats}


def short_questions():
    return [f"{n}" + "?" * (n * 7 % 23) for n in range(300)]


def unpack(tokens, starts, targets):
    """The documents of a batch that have a loss."""
    for row, row_starts, row_targets in zip(tokens, starts, targets, strict=True):
        for start in np.unique(row_starts[row_targets != -100]):
            last = np.flatnonzero((row_starts == start) & (row_targets != -100))[-1]
            yield tuple(row[start : last + 2].tolist())


def test_under_the_mask_each_conversation_has_the_loss_that_it_has_alone(tmp_path):
    prompts = prepare(tmp_path, short_questions())
    keys = [f"{key}={value}" for key, value in JOB.items()] + ["model.document_mask=true"]
    records = train_and_export(tmp_path, tmp_path / "data", *EXACT, *keys, "model.init_std=0.3")
    batches = trimtab.Batches(JOB | {"data.path": str(tmp_path / "data")})
    assert set(unpack(batches.train(1).tokens, batches.document_starts(1), batches.targets(1))) <= set(
        prompts
    )

    model, losses = AutoModelForCausalLM.from_pretrained(tmp_path / "model"), []
    held_out = list(unpack(batches.heldout().tokens, batches.document_starts(), batches.heldout_targets()))
    assert len(held_out) == 15 > 2 * len(batches.heldout().tokens)
    for conversation in held_out:
        tokens, prompt = torch.tensor(conversation), prompts[conversation]
        logits = model(tokens[None]).logits[0, prompt - 1 : -1]
        losses += torch.nn.functional.cross_entropy(logits, tokens[prompt:], reduction="none").tolist()
    assert records[-1]["heldout_loss"] == pytest.approx(np.mean(losses), rel=1e-5)


def test_long_conversations_lose_their_ends_with_a_warning_and_never_their_prompts(tmp_path):
    prompts = prepare(tmp_path, [f"{n:80}" for n in range(40)])
    batches = trimtab.Batches(job := JOB | {"data.path": str(tmp_path / "data")})
    assert {tuple(it) for it in batches.train(1).tokens.tolist()} <= {it[:129] for it in prompts}
    train_and_export(tmp_path, tmp_path / "data", "model.seq_len=128")
    (report,) = run("status", "job", f"--dir={tmp_path}/run")
    assert any("leaves out up to 28% of a source's tokens" in it for it in report["warnings"])
    with pytest.raises(trimtab.BadInput, match="`model.seq_len` is 64, and no training conversation"):
        trimtab.Batches(job | {"model.seq_len": 64})


def test_data_of_format_2_is_refused_or_wrapped_with_the_bits_that_it_had(tmp_path):
    prepare(tmp_path, short_questions())
    manifest = json.loads((path := tmp_path / "data/dataset.json").read_text())
    del manifest["sources"][0]["index"]
    path.write_text(json.dumps(manifest | {"format": 2}))
    with pytest.raises(trimtab.BadInput, match="does not say where its conversations end"):
        train_and_export(tmp_path, path.parent)
    with pytest.raises(trimtab.BadInput, match="could hide a question from its answer"):
        train_and_export(tmp_path, path.parent, "data.packing=wrapped", "model.document_mask=true")
    assert (
        train_and_export(tmp_path, path.parent, "data.packing=wrapped")[-1]["digest"][:16]
        == "0293aeb1457ce939"
    )
