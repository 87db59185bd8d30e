"""Small models of each built-in family, with random configurations and weights."""

import random

import torch
from transformers import AutoConfig, AutoModelForCausalLM

BUILT_IN = ["ernie4_5_moe", "glm4_moe", "qwen3_moe", "olmoe", "mixtral", "granitemoe", "deepseek_v3"]
BUILT_IN += ["gpt_oss", "qwen3_next", "qwen3_5_moe_text", "gemma4"]
# It is padded beyond the tests' tokenizers.
VOCAB = 320


def random_rope(draw, number):
    stretched = {
        "factor": draw.choice([2.0, 8.0]),
        "original_max_position_embeddings": draw.choice([32, 512]),
    }
    return {"rope_theta": draw.choice([100.0, 1e4, 1e6])} | [
        {"rope_type": "default"},
        dict(rope_type="yarn", mscale=1.0, mscale_all_dim=0.707, beta_fast=8, truncate=False, **stretched),
        {"rope_type": "linear", "factor": 4.0},
        dict(rope_type="yarn", **stretched),
        dict(rope_type="llama3", low_freq_factor=1.0, high_freq_factor=4.0, **stretched),
        dict(rope_type="yarn", attention_factor=1.3, beta_slow=2, **stretched),
    ][number % 6]


def random_config(family, seed):
    draw = random.Random(f"{family} {seed}")
    kv_heads, head_dim, layers = draw.randint(1, 2), 2 * draw.randint(4, 20), draw.randint(2, 3)
    heads, groups, dense_layers = kv_heads * draw.randint(1, 3), draw.randint(2, 3), draw.randint(0, 1)
    experts, top_k, is_odd = groups * draw.randint(3, 4), draw.randint(1, 3), seed % 2 == 1
    keys = {
        "vocab_size": VOCAB,
        "hidden_size": draw.randint(24, 70),
        "intermediate_size": draw.randint(9, 140),
        "num_hidden_layers": layers,
        "num_attention_heads": heads,
        "num_key_value_heads": kv_heads,
        "head_dim": head_dim,
        "num_experts_per_tok": top_k,
        "rms_norm_eps": draw.choice([1e-6, 1e-3]),
        "tie_word_embeddings": draw.random() < 0.5,
        "rope_parameters": random_rope(draw, seed + BUILT_IN.index(family)),
        # transformers gives this token's embedding no gradient.
        "pad_token_id": None,
    }
    width, shared = {"moe_intermediate_size": draw.randint(9, 50)}, draw.randint(1, 2)
    grouped = width | {
        "n_routed_experts": experts,
        "n_shared_experts": shared,
        "first_k_dense_replace": dense_layers,
        "n_group": groups,
        "topk_group": draw.randint(1, groups - 1),
        "routed_scaling_factor": draw.uniform(1, 3),
        "norm_topk_prob": is_odd,
    }
    # A generator of its own leaves the other families' models as they are.
    more = random.Random(f"{family} {seed} more")
    hybrid = width | {
        "num_experts": experts,
        "shared_expert_intermediate_size": more.randint(9, 50),
        "head_dim": 2 * head_dim,
        "partial_rotary_factor": 0.5,
        # With less, the norm of a head's first outputs is nearly a sign, and transformers strays from itself in float64.
        "rms_norm_eps": 1e-3,
        "layer_types": ["linear_attention", "full_attention", "linear_attention"][:layers],
        "linear_num_key_heads": kv_heads,
        "linear_num_value_heads": heads,
        "linear_key_head_dim": more.randint(5, 40),
        "linear_value_head_dim": more.randint(5, 70),
        "linear_conv_kernel_dim": more.randint(2, 4),
    }
    keys |= {
        "ernie4_5_moe": width
        | {
            "moe_num_experts": experts,
            "moe_num_shared_experts": shared,
            "moe_layer_start_index": dense_layers,
        },
        "glm4_moe": grouped | {"head_dim": 2 * head_dim, "use_qk_norm": is_odd, "attention_bias": not is_odd},
        "qwen3_moe": width
        | {"num_experts": experts, "norm_topk_prob": is_odd, "mlp_only_layers": [0] * dense_layers},
        "olmoe": {"num_experts": experts, "norm_topk_prob": is_odd, "hidden_size": heads * head_dim},
        "mixtral": {"num_local_experts": experts},
        "granitemoe": {
            "num_local_experts": experts,
            "embedding_multiplier": draw.uniform(2, 12),
            "attention_multiplier": draw.uniform(0.05, 0.5),
            "residual_multiplier": draw.uniform(0.2, 0.8),
            "logits_scaling": draw.uniform(2, 6),
        },
        "deepseek_v3": grouped
        | {
            "num_key_value_heads": heads,
            "qk_rope_head_dim": head_dim,
            "qk_nope_head_dim": draw.randint(3, 30),
            "v_head_dim": draw.randint(3, 40),
            "kv_lora_rank": draw.randint(8, 30),
            "q_lora_rank": draw.randint(8, 30) if is_odd else None,
            "rope_interleave": seed % 3 != 0,
        },
        "gpt_oss": {
            "num_local_experts": experts,
            "sliding_window": draw.randint(2, 30),
            "swiglu_limit": 2.5,
            "attention_bias": is_odd,
        },
        "qwen3_next": hybrid | {"norm_topk_prob": is_odd, "mlp_only_layers": [0] * dense_layers},
        "qwen3_5_moe_text": hybrid,
        "gemma4": width
        | {
            "enable_moe_block": True,
            "hidden_size_per_layer_input": 0,
            "num_experts": experts,
            "top_k_experts": top_k,
            "sliding_window": more.randint(2, 30),
            "attention_k_eq_v": is_odd,
            "global_head_dim": 2 * more.randint(4, 20),
            "num_global_key_value_heads": 1,
            "final_logit_softcapping": 3.0 if is_odd else None,
            "rope_parameters": None,
            "pad_token_id": 0,
        },
    }[family]
    if family == "gemma4":
        del keys["num_experts_per_tok"]
        return AutoConfig.for_model(family, text_config=keys, tie_word_embeddings=keys["tie_word_embeddings"])
    return AutoConfig.for_model(family, **keys)


def save(family, seed, folder, is_sharp=False):
    """Writes the model with no norm at one and no bias at zero.

    A sharp one has heads that forget at once or that attend to few tokens, and the usual epsilon. It magnifies rounding in every step.
    """
    torch.manual_seed(seed)
    config = random_config(family, seed)
    if is_sharp:
        config.get_text_config().rms_norm_eps = 1e-6
    model = AutoModelForCausalLM.from_config(config)
    for key, tensor in model.state_dict().items():
        # Factors begin at one, but for the norms that add one to their weights.
        is_factor = bool((tensor == 1).all()) and not key.endswith("dt_bias")
        tensor.normal_(mean=float(is_factor), std=0.02 if "e_score" in key else 0.15)
        if is_sharp:
            continue
        # States then last for many tokens, and Gemma's scores, which have no other factor, get the usual size.
        if key.endswith("A_log"):
            tensor -= 2
        elif family == "gemma4" and "q_norm" in key:
            tensor /= len(tensor) ** 0.5
    model.save_pretrained(folder)
    return folder


def load(folder):
    """Loads a folder that has every tensor and no other. The default, grouped, experts refuse odd widths."""
    model, loading = AutoModelForCausalLM.from_pretrained(
        folder, experts_implementation="eager", dtype=torch.float32, output_loading_info=True
    )
    assert not any(loading.values()), loading
    return model
