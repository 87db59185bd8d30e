//! The model as transformers' stock `Glm4MoeForCausalLM` knows it: `config.json`, and the names that
//! [`crate::Layout`] does not already give.

use serde_json::{Value, json};

use crate::{ModelConfig, NORM_EPSILON, ROPE_THETA};

/// A `config.json` that does not describe a model that trimtab trains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("config.json has {key} = {found}, where trimtab needs {needed}: use a model that trimtab exported")]
pub struct Unsupported {
    key: String,
    found: String,
    needed: String,
}

/// What precedes the names of [`crate::Layout::of_expert`].
pub fn expert_prefix(layer: usize, expert: usize) -> String {
    format!("model.layers.{layer}.mlp.experts.{expert}.")
}

/// The name of a layer's routing bias, of shape `[experts]`.
pub fn bias_name(layer: usize) -> String {
    format!("model.layers.{layer}.mlp.gate.e_score_correction_bias")
}

/// The contents of `config.json`.
pub fn config_json(config: &ModelConfig, vocab: usize) -> Value {
    let mut json = mathematics(config, vocab);
    json["architectures"] = json!(["Glm4MoeForCausalLM"]);
    // For older versions of transformers. Newer ones leave it out when they save.
    json["partial_rotary_factor"] = json["rope_parameters"]["partial_rotary_factor"].clone();
    json["dtype"] = json!("float32");
    json["initializer_range"] = json!(config.init_std);
    json
}

/// The inverse of [`config_json`]: the sizes and the vocabulary.
pub fn parse_config(json: &Value) -> Result<(ModelConfig, usize), Unsupported> {
    let refuse = |key: &str, needed| Unsupported { key: key.into(), found: json[key].to_string(), needed };
    let size = |key| json[key].as_u64().map(|n| n as usize).ok_or_else(|| refuse(key, "a count".into()));
    let config = ModelConfig {
        layers: size("num_hidden_layers")?,
        hidden: size("hidden_size")?,
        heads: size("num_attention_heads")?.max(1),
        seq_len: size("max_position_embeddings")?,
        experts: size("n_routed_experts")?,
        top_k: size("num_experts_per_tok")?,
        expert_width: size("moe_intermediate_size")?,
        shared_experts: size("n_shared_experts")?,
        init_std: json["initializer_range"].as_f64().unwrap_or(ModelConfig::default().init_std),
    };
    let vocab = size("vocab_size")?;
    let needed = mathematics(&config, vocab);
    match needed.as_object().into_iter().flatten().find(|(key, value)| json[key] != **value) {
        Some((key, value)) => Err(refuse(key, value.to_string())),
        None => Ok((config, vocab)),
    }
}

/// The keys that decide what the model computes.
fn mathematics(config: &ModelConfig, vocab: usize) -> Value {
    // transformers truncates `head_dim * factor`, so for an odd width aim between two integers.
    let rotary_factor = ((config.rotary_dim() as f64 + 0.5) / config.head_dim() as f64).min(1.0);
    json!({
        "model_type": "glm4_moe",
        "vocab_size": vocab,
        "hidden_size": config.hidden,
        "num_hidden_layers": config.layers,
        "num_attention_heads": config.heads,
        "num_key_value_heads": config.heads,
        "head_dim": config.head_dim(),
        "max_position_embeddings": config.seq_len,
        "hidden_act": "silu",
        "rms_norm_eps": NORM_EPSILON,
        "moe_intermediate_size": config.expert_width,
        "n_routed_experts": config.experts,
        "num_experts_per_tok": config.top_k,
        "n_shared_experts": config.shared_experts,
        "first_k_dense_replace": 0,
        "n_group": 1,
        "topk_group": 1,
        "norm_topk_prob": config.top_k > 1,
        "routed_scaling_factor": 1.0,
        "use_qk_norm": false,
        "attention_bias": false,
        "tie_word_embeddings": false,
        "rope_parameters": {
            "rope_type": "default",
            "rope_theta": ROPE_THETA,
            "partial_rotary_factor": rotary_factor,
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn config_round_trips_and_other_mathematics_is_refused() {
        let config = ModelConfig { hidden: 50, top_k: 1, shared_experts: 2, ..ModelConfig::default() };
        let mut json = config_json(&config, 300);
        assert_eq!(parse_config(&json), Ok((config, 300)));
        json["use_qk_norm"] = json!(true);
        assert!(parse_config(&json).unwrap_err().to_string().contains("use_qk_norm"));
    }
}
