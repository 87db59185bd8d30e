"""Small random models with the `config.json` files that were published for the built-in families.

Only the sizes are smaller. The files keep the older spelling of their keys, such as `rope_theta` at the top.
"""

import json

import torch
from transformers import AutoConfig, AutoModelForCausalLM

# The vocabulary is padded beyond the tests' tokenizers, as both published ones are.
COMMON = dict(
    hidden_act="silu",
    hidden_size=48,
    initializer_range=0.02,
    intermediate_size=136,
    max_position_embeddings=131072,
    moe_intermediate_size=24,
    num_nextn_predict_layers=1,
    rms_norm_eps=1e-5,
    rope_scaling=None,
    torch_dtype="bfloat16",
    vocab_size=320,
)
CONFIGS = {
    "glm-4.5": COMMON
    | dict(
        architectures=["Glm4MoeForCausalLM"],
        model_type="glm4_moe",
        attention_bias=True,
        attention_dropout=0.0,
        first_k_dense_replace=3,
        head_dim=16,
        n_group=1,
        n_routed_experts=20,
        n_shared_experts=1,
        norm_topk_prob=True,
        num_attention_heads=12,
        num_experts_per_tok=8,
        num_hidden_layers=5,
        num_key_value_heads=2,
        partial_rotary_factor=0.5,
        rope_theta=1000000,
        routed_scaling_factor=2.5,
        tie_word_embeddings=False,
        topk_group=1,
        use_qk_norm=True,
    ),
    "ernie-4.5": COMMON
    | dict(
        architectures=["Ernie4_5_MoeForCausalLM"],
        model_type="ernie4_5_moe",
        moe_k=6,
        moe_layer_end_index=2,
        moe_layer_interval=1,
        moe_layer_start_index=1,
        moe_num_experts=16,
        moe_num_shared_experts=2,
        num_attention_heads=6,
        num_hidden_layers=3,
        num_key_value_heads=2,
        pad_token_id=0,
        rope_theta=500000.0,
        tie_word_embeddings=True,
        use_bias=False,
    ),
}
_PLAIN = {key: it for key, it in COMMON.items() if key not in ("moe_intermediate_size", "num_nextn_predict_layers")}
_PLAIN |= dict(
    attention_dropout=0.0, num_attention_heads=6, num_experts_per_tok=8, num_hidden_layers=2, num_key_value_heads=2,
    output_router_logits=False, router_aux_loss_coef=0.001, tie_word_embeddings=False, use_cache=True,
)  # fmt: skip
OTHER_FAMILIES = {
    "qwen3-30b-a3b": _PLAIN | dict(
        model_type="qwen3_moe", attention_bias=False, decoder_sparse_step=1, head_dim=16, max_window_layers=2,
        mlp_only_layers=[], moe_intermediate_size=24, norm_topk_prob=True, num_experts=16, rms_norm_eps=1e-6,
        rope_theta=1000000.0, sliding_window=None, use_sliding_window=False,
    ),
    "olmoe-1b-7b": _PLAIN | dict(
        model_type="olmoe", attention_bias=False, clip_qkv=None, norm_topk_prob=False, num_experts=16,
        num_key_value_heads=6, pad_token_id=1, rope_theta=10000.0,
    ),
    "mixtral-8x7b": _PLAIN | dict(
        model_type="mixtral", num_experts_per_tok=2, num_local_experts=8, rope_theta=1000000.0, sliding_window=None,
    ),
    "granite-3.1-1b-a400m": _PLAIN | dict(
        model_type="granitemoe", attention_bias=False, attention_multiplier=0.015625, embedding_multiplier=12.0,
        logits_scaling=6.0, num_local_experts=16, pad_token_id=0, residual_multiplier=0.22, rope_theta=1500000.0,
        tie_word_embeddings=True,
    ),
    "deepseek-v3": _PLAIN | dict(
        model_type="deepseek_v3", attention_bias=False, aux_loss_alpha=0.001, ep_size=1, first_k_dense_replace=1,
        kv_lora_rank=16, moe_intermediate_size=24, moe_layer_freq=1, n_group=8, n_routed_experts=32,
        n_shared_experts=1, norm_topk_prob=True, num_key_value_heads=6, num_nextn_predict_layers=1, pretraining_tp=1,
        q_lora_rank=24, qk_nope_head_dim=32, qk_rope_head_dim=16, rms_norm_eps=1e-6, rope_theta=10000,
        routed_scaling_factor=2.5, scoring_func="sigmoid", seq_aux=True, topk_group=4, topk_method="noaux_tc",
        v_head_dim=32, max_position_embeddings=163840,
        rope_scaling=dict(
            type="yarn", factor=40, beta_fast=32, beta_slow=1, mscale=1.0, mscale_all_dim=1.0,
            original_max_position_embeddings=4096,
        ),
    ),
}  # fmt: skip


def save(name, folder):
    """Writes the model in bfloat16 shards, with no norm at one and no bias at zero."""
    folder.mkdir()
    text = json.dumps((CONFIGS | OTHER_FAMILIES)[name])
    (folder / "config.json").write_text(text)
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(folder))
    for key, tensor in model.state_dict().items():
        tensor.normal_(mean=float("norm" in key), std=0.02 if "e_score" in key else 0.1)
    model.save_pretrained(folder, max_shard_size="200KB")
    (folder / "config.json").write_text(text)
    return folder
