"""Small random models with the `config.json` files that were published for GLM-4.5 and ERNIE-4.5-21B-A3B.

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


def save(name, folder):
    """Writes the model in bfloat16 shards, with no norm at one and no bias at zero."""
    folder.mkdir()
    text = json.dumps(CONFIGS[name])
    (folder / "config.json").write_text(text)
    torch.manual_seed(0)
    model = AutoModelForCausalLM.from_config(AutoConfig.from_pretrained(folder))
    for key, tensor in model.state_dict().items():
        tensor.normal_(mean=float("norm" in key), std=0.02 if "e_score" in key else 0.1)
    model.save_pretrained(folder, max_shard_size="200KB")
    (folder / "config.json").write_text(text)
    return folder
