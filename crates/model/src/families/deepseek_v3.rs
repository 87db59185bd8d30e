//! DeepSeek-V3: latent attention, and sigmoid gates with a selection bias, shared experts and group-limited routing.

use serde_json::{Value, json};

use super::{Class, Keys, Layers, Tensors};
use crate::hugging_face::{ConfigReader, Unsupported, joined};
use crate::{Family, Gate, ModelConfig};

pub(super) static CLASS: Class = Class {
    model_type: "deepseek_v3",
    architecture: "DeepseekV3ForCausalLM",
    layers: LAYERS,
    keys: Keys { experts: &["n_routed_experts", "num_local_experts"], norm_eps: 1e-6, ..Keys::USUAL },
    tensors: TENSORS,
    read,
    write,
};

pub(super) const LAYERS: Layers =
    Layers { gate: Gate::Sigmoid, interleaves_rope: true, has_latent_attention: true, ..Layers::USUAL };
pub(super) const TENSORS: Tensors =
    Tensors { bias: Some(("gate.e_score_correction_bias", &[])), keeps_empty: true, ..Tensors::USUAL };

pub(super) fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    let rotary_dim = json.size("qk_rope_head_dim")?;
    let head_dim = json.size("qk_nope_head_dim")? + rotary_dim;
    (config.head_dim, config.rotary_dim) = (Some(head_dim), Some(rotary_dim));
    config.value_head_dim = Some(json.size("v_head_dim")?);
    config.kv_lora_rank = Some(json.size("kv_lora_rank")?);
    config.q_lora_rank = if json.is_null("q_lora_rank") { None } else { Some(json.size("q_lora_rank")?) };
    config.rope_interleave = Some(json.or("rope_interleave", true)?);
    json.require("head_dim", rotary_dim)?;
    json.require("qk_head_dim", head_dim)?;
    json.require("num_key_value_heads", config.heads)?;
    // Only the code that was published with the weights reads these.
    json.pass_over(&["ep_size", "seq_aux"]);
    json.require("moe_layer_freq", 1)?;
    json.require("scoring_func", "sigmoid")?;
    json.require("topk_method", "noaux_tc")?;
    json.require_plain_attention()?;
    read_experts(json, config)
}

pub(super) fn read_experts(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    let (dense_layers, groups, top_groups, scaling) = match config.family() {
        Family::DeepseekV3 => (3, 8, 4, 2.5),
        Family::Glm4MoeLite => (1, 1, 1, 1.8),
        _ => (1, 1, 1, 1.0),
    };
    config.shared_experts = json.size("n_shared_experts")?;
    config.dense_layers = json.size_or("first_k_dense_replace", dense_layers)?;
    config.expert_groups = json.size_or("n_group", groups)?;
    config.top_groups = json.size_or("topk_group", top_groups)?;
    config.routed_scaling_factor = json.or("routed_scaling_factor", scaling)?;
    config.normalize_gates = Some(json.or("norm_topk_prob", true)?);
    Ok(())
}

pub(super) fn write(config: &ModelConfig) -> Value {
    let attention = json!({
        "num_key_value_heads": config.heads,
        "head_dim": config.rotary_dim(),
        "qk_rope_head_dim": config.rotary_dim(),
        "qk_nope_head_dim": config.head_dim() - config.rotary_dim(),
        "v_head_dim": config.value_head_dim(),
        "kv_lora_rank": config.kv_lora_rank,
        "q_lora_rank": config.q_lora_rank,
        "rope_interleave": config.interleaves_rope(),
    });
    joined(attention, write_experts(config))
}

pub(super) fn write_experts(config: &ModelConfig) -> Value {
    json!({
        "n_shared_experts": config.shared_experts,
        "first_k_dense_replace": config.dense_layers,
        "n_group": config.expert_groups,
        "topk_group": config.top_groups,
        "routed_scaling_factor": config.routed_scaling_factor,
        "norm_topk_prob": config.normalizes_gates(),
    })
}
