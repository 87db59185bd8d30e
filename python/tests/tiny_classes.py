"""Every MoE class of transformers that is a causal language model, with the arguments for a tiny one."""

import dataclasses
import re
from pathlib import Path

import transformers
from transformers.models.auto.configuration_auto import model_type_to_module_name
from transformers.models.auto.modeling_auto import MODEL_FOR_CAUSAL_LM_MAPPING_NAMES

# The first pattern that matches a key of a class's configuration gives its value.
_SIZES = {
    r"hidden_size|d_model": 32,
    r"num_hidden_layers|n_layers|num_layers": 4,
    r"(n_routed|num|num_local|moe_num)_experts": 8,
    r"num_experts_per_tok(en)?|moe_k|moe_topk|top_k_experts": 2,
    r"(swa_)?num_(attention|key_value)_heads|n_heads|index(er)?_n(um)?_heads|linear_num_.*heads": 2,
    r".*intermediate_size|.*ffn_hidden_size": 24,
    r"qk_(rope|nope)_head_dim|rotary_dim|.*_d_state|ssm_state_size|.*chunk_size|(index_)?block_size": 8,
    r"(swa_|v_|index(er)?_|linear_.*)?head_dim|kv_channels|.*_lora_rank|hc_lowrank|sliding_window(_size)?|router_hidden_size": 16,
    r"n_group|n_groups|o_groups": 2,
    r"topk_group|n_shared_experts|first_k_dense_replace": 1,
    r"max_position_embeddings|max_seq_len|unpadded_vocab_size|vocab_size_per_layer_input": 256,
    r"(bos|eos|pad)_token_id": 0,
    r"initializer_range": 0.1,
    r".*(dropout|jitter_noise|pdrop)": 0.0,
}
# What a class needs beside, or in place of, those. None leaves a key at its default.
_SPECIAL = {
    "Dbrx": dict(
        attn_config=dict(rope_theta=1e4, kv_n_heads=2, clip_qkv=8.0),
        ffn_config=dict(hidden_size=32, ffn_hidden_size=32, moe_num_experts=8, moe_top_k=2),
    ),
    "Doge": dict(is_moe=True, num_experts=16),
    "Dots3Note": dict(layer_types=["full_attention"] * 4),
    # With larger weights, plain PyTorch itself gives other losses when the batch is summed in another order.
    "Gemma4": dict(
        initializer_range=0.02, enable_moe_block=True, hidden_size_per_layer_input=8, global_head_dim=16
    ),
    "GraniteMoeHybrid": dict(mamba_n_heads=4, layer_types=["mamba", "attention"] * 2),
    "Kolibri1_1": dict(num_attention_heads=8, index_num_heads=1),
    "Lfm2Moe": dict(layer_types=["conv", "full_attention"] * 2),
    "LongcatFlash": dict(head_dim=8, zero_expert_num=2),
    "MiMoV2Flash": dict(num_key_value_heads=1, head_dim=24),
    "NemotronH": dict(mamba_num_heads=4, mamba_head_dim=16),
    "Qwen4Exp": dict(indexer_kv_heads=1, indexer_budget=16, indexer_compress_ratio=4),
    # With the usual weights two scores of a token tie, and plain PyTorch itself gives another loss on other kernels.
    "Qwen4Moe": dict(initializer_range=0.09),
    "Zaya": dict(num_experts_per_tok=1),
}

# The routing of a family's published models, where that is not its class's default.
_PUBLISHED = {
    "DeepseekV2": dict(topk_method="group_limited_greedy", routed_scaling_factor=16.0),
    "Cohere2Moe": dict(expert_selection_fn="sigmoid"),
    "Dots1": dict(norm_topk_prob=True),
    "Qwen3Moe": dict(norm_topk_prob=True),
}
# Several of several groups, as in DeepSeek's large models.
_GROUPS = dict(
    n_routed_experts=16, num_experts=16, num_local_experts=16, n_group=4, topk_group=2, num_experts_per_tok=3
)


def families():
    """The names of the classes, without `ForCausalLM`."""
    found = {"Doge"}
    for model_type, name in MODEL_FOR_CAUSAL_LM_MAPPING_NAMES.items():
        module = model_type_to_module_name(model_type)
        source = Path(transformers.__file__).parent / "models" / module / f"modeling_{module}.py"
        if (
            name.endswith("ForCausalLM")
            and source.exists()
            and re.search(r"\nclass \w*Experts\(", source.read_text())
        ):
            found.add(name.removesuffix("ForCausalLM"))
    return sorted(found)


def tiny(family):
    """The `model.args` for examples/models/stock."""
    keys = {}
    for field in dataclasses.fields(getattr(transformers, f"{family}ForCausalLM").config_class):
        keys[field.name] = next((it for key, it in _SIZES.items() if re.fullmatch(key, field.name)), None)
    return {"family": family} | {
        key: it for key, it in (keys | _SPECIAL.get(family, {})).items() if it is not None
    }


def published(family):
    """The same with the family's published routing, or None if `tiny` has that."""
    keys, default = tiny(family), getattr(transformers, f"{family}ForCausalLM").config_class
    changes = _PUBLISHED.get(family, {})
    if "topk_method" in changes or (getattr(default, "n_group", None) or 1) > 1:
        changes = changes | {key: it for key, it in _GROUPS.items() if key in keys}
    return keys | changes if changes else None
