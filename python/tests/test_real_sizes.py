"""Dry runs of published models at their real sizes, from folders whose weights are holes in a sparse file."""

import json
import math
import struct
import sysconfig
from pathlib import Path

import pytest
import torch
import transformers

import trimtab
from trimtab import _program

GEMMA = {"hidden_size": 2816, "intermediate_size": 2112, "num_hidden_layers": 30, "sliding_window": 1024}
GEMMA |= {"num_attention_heads": 16, "num_key_value_heads": 8, "num_global_key_value_heads": 2}
GEMMA |= {"enable_moe_block": True, "num_experts": 128, "top_k_experts": 8, "moe_intermediate_size": 704}
GEMMA |= {"attention_k_eq_v": True, "hidden_size_per_layer_input": 0, "final_logit_softcapping": 30.0}
MODELS = {
    "gpt-oss-20b": ("GptOssForCausalLM", {"num_hidden_layers": 24, "num_local_experts": 32}, 20_914_757_184),
    "Qwen3.6-35B-A3B": ("Qwen3_5MoeForConditionalGeneration", {}, 34_660_610_688),
    "Gemma 4 26B-A4B": ("Gemma4ForCausalLM", GEMMA, 25_233_141_790),
}


def save_holes(shapes, file):
    header, end = {}, 0
    for name, shape in shapes.items():
        start, end = end, end + 2 * math.prod(shape)
        header[name] = {"dtype": "BF16", "shape": list(shape), "data_offsets": [start, end]}
    text = json.dumps(header).encode()
    with file.open("wb") as out:
        out.write(struct.pack("<Q", len(text)) + text)
        out.truncate(8 + len(text) + end)
        # A dry run that reads all weights refuses this NaN, which lies at the end of the last tensor.
        out.seek(-2, 2)
        out.write(b"\xff\x7f")


@pytest.mark.parametrize("name", MODELS)
def test_a_dry_run_for_128_hosts_of_25_gib_checks_the_shapes_and_reads_no_whole_tensor(tmp_path, name):
    class_name, sizes, parameters = MODELS[name]
    kind = getattr(transformers, class_name)
    config = kind.config_class(architectures=[class_name], **sizes)
    config.save_pretrained(base := tmp_path / "base")
    with torch.device("meta"):
        shapes = {key: it.shape for key, it in kind(config).state_dict().items()}
    if config.tie_word_embeddings:
        del shapes["lm_head.weight"]
    trimtab.prepare(tmp_path / "data", {"email": Path(sysconfig.get_path("stdlib")) / "email"})
    keys = ["steps=100", "tokens_per_step=4194304", "model.seq_len=4096", f"init.path='{base}'"]
    words = ["run", "/dev/null", *(f"--set={it}" for it in [*keys, f"data.path='{tmp_path / 'data'}'"])]
    words += ["--dry-run", "--hosts=128", "--threads=8", "--memory-mib=25600", "--thread-gflops=100"]

    save_holes(shapes, base / "model.safetensors")
    (estimate,) = _program.run(*words)
    assert estimate["parameters"] == parameters

    last = next(reversed(shapes))
    save_holes(shapes | {last: (3,)}, base / "model.safetensors")
    with pytest.raises(trimtab.BadInput, match=last):
        _program.run(*words)
