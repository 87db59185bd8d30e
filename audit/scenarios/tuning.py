"""Conversations, and the exports of every family. They need transformers and the same build's package."""

import json
import random
import re
from collections.abc import Iterator
from pathlib import Path

from .cluster import Cluster
from .references import exported, losses, prepare, submit, write_job

SIZES = {"hidden_size": 32, "num_hidden_layers": 2, "num_attention_heads": 4, "num_key_value_heads": 4}
SIZES |= {"intermediate_size": 16, "num_experts_per_tok": 2, "max_position_embeddings": 777}
LATENT = {
    "kv_lora_rank": 16,
    "q_lora_rank": 16,
    "qk_rope_head_dim": 4,
    "qk_nope_head_dim": 8,
    "v_head_dim": 8,
}
FAMILIES = {
    "qwen3_moe": {"num_experts": 8, "moe_intermediate_size": 16, "num_key_value_heads": 2},
    "olmoe": {"num_experts": 8},
    "mixtral": {"num_local_experts": 8},
    "granitemoe": {"num_local_experts": 8},
    "deepseek_v3": {"n_routed_experts": 8, "moe_intermediate_size": 16, "first_k_dense_replace": 1}
    | {"n_group": 2, "topk_group": 1, **LATENT},
}


def tuned_families_export_their_loss(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    """Each job starts from a folder that transformers wrote, and is steered."""
    import torch
    from transformers import AutoConfig, AutoModelForCausalLM

    import trimtab

    prepare(cluster, "text", "/usr/share/common-licenses", "--vocab=300")
    heldout, _ = trimtab.Batches(write_job(cluster, "any", data=cluster.folder / "root/text")).heldout()
    for family, keys in FAMILIES.items():
        config = AutoConfig.for_model(
            family, vocab_size=300, eos_token_id=2, initializer_range=0.2, **SIZES | keys
        )
        base = AutoModelForCausalLM.from_config(config)
        base.generation_config.repetition_penalty = 1.25
        base.save_pretrained(folder := cluster.folder / "root" / f"base-{family}")
        (file := cluster.folder / f"{family.replace('_', '-')}.toml").write_text(f"""steps = 12
            tokens_per_step = 1152
            model.seq_len = 24
            data.path = "{cluster.folder}/root/text"
            init.path = "{folder}"
            balance.controller = "steer"
            exchange.precision = "f32"
            optimizer.lr = 0.002""")
        assert submit(cluster, file) == 0, family
        model = exported(cluster, file.stem)
        with torch.no_grad():
            loss = losses(model, heldout).mean().item()
        error = abs(loss - cluster("steps", file.stem)[1][-1]["heldout_loss"])
        yield error < 1e-3, f"the export of {family} has the job's held-out loss, to {error:.1e}"
        kept = model.config.max_position_embeddings, model.generation_config.repetition_penalty
        yield kept == (777, 1.25), f"it has the base's context length and generation settings: {kept}"


def no_answer_is_cut_from_its_question(cluster: Cluster) -> Iterator[tuple[bool, str]]:
    """A question and its answer have the same number."""
    from tokenizers import Tokenizer

    import trimtab

    draw, source = random.Random(5), cluster.folder / "chat.jsonl"
    with source.open("w") as lines:
        for number in range(2000):
            texts = {"user": f"Q{number}?" + " tide" * draw.randint(0, 12), "assistant": f"A{number}!"}
            messages = [{"role": role, "content": text} for role, text in texts.items()]
            print(json.dumps({"messages": messages}), file=lines)
    template = Path(__file__).parents[2] / "examples/chat_template.jinja"
    assert prepare(cluster, "chat", source, "--vocab=300", f"--chat-template={template}")[0] == 0
    data = cluster.folder / "root/chat"
    tokenizer = Tokenizer.from_file(str(data / "tokenizer.json"))
    batches = trimtab.Batches(write_job(cluster, "chat", data=data), {"model.seq_len": 96, "steps": 40})
    answers, cut = [], []
    for step in range(1, 41):
        for tokens, targets in zip(batches.train(step).tokens, batches.targets(step), strict=True):
            asked = re.findall(r"Q(\d+)\?", tokenizer.decode(tokens.tolist()))
            scored = tokenizer.decode([it for it in targets.tolist() if it != -100])
            answers += (numbers := re.findall(r"A(\d+)!", scored))
            if scored != "".join(f"A{number}!" for number in asked[: len(numbers)]):
                cut.append(scored)
    yield len(answers) > 500 and not cut, f"{len(answers)} answers follow their questions: {cut[:3]}"
    yield len(set(answers[:1500])) == len(answers[:1500]), "none is trained twice in the first pass"


SCENARIOS = [tuned_families_export_their_loss, no_answer_is_cut_from_its_question]
