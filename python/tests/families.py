"""Small models of every family that a job can train, each with what is special about that family."""

from pathlib import Path

MODELS = Path(__file__).parents[2] / "examples" / "models"

_SIZES = dict(
    hidden_size=32,
    num_hidden_layers=2,
    num_attention_heads=2,
    num_key_value_heads=2,
    intermediate_size=48,
    num_experts_per_tok=2,
    initializer_range=0.1,
    bos_token_id=0,
    eos_token_id=0,
)
_DEEPSEEK = dict(num_hidden_layers=3, first_k_dense_replace=1, n_routed_experts=8, moe_intermediate_size=16)
_SPECIAL = {
    "Qwen3Moe": dict(num_experts=8, moe_intermediate_size=16, norm_topk_prob=True, tie_word_embeddings=True),
    "Olmoe": dict(num_experts=8),
    "Mixtral": dict(num_local_experts=8),
    "GraniteMoe": dict(num_local_experts=8, tie_word_embeddings=True),
    "DeepseekV3": _DEEPSEEK | dict(n_group=4, topk_group=2, q_lora_rank=16, kv_lora_rank=16),
    "Glm4Moe": _DEEPSEEK | dict(head_dim=16),
    "GptOss": dict(num_local_experts=8, head_dim=16, sliding_window=8),
}

# Each family's `model.code` and `model.args`.
FAMILIES = {name: (MODELS / "stock", {"family": name, **_SIZES, **keys}) for name, keys in _SPECIAL.items()}
FAMILIES["handwritten"] = (MODELS / "handwritten", dict(hidden=32, width=48))
