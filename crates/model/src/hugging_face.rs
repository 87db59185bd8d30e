//! The model as transformers' stock classes know it: `config.json`, and the names that [`crate::Layout`] does not
//! already give. Softmax gates make it an `Ernie4_5_MoeForCausalLM`, and sigmoid gates a `Glm4MoeForCausalLM`.

use serde_json::{Value, json};

use crate::weights::same_config::is_ignored;
use crate::{Gate, ModelConfig};

/// Keys of published or resaved files that change nothing in the logits of either class.
const IDLE_KEYS: [&str; 16] = [
    "chunk_size_feed_forward",
    "do_sample",
    "gradient_checkpointing",
    "max_length",
    "moe_capacity",
    "moe_gate",
    "moe_use_aux_free",
    "multi_token_pred_lambda",
    "num_mtp_layers",
    "problem_type",
    "repetition_penalty",
    "temperature",
    "tokenizer_class",
    "top_k",
    "top_p",
    "use_rmsnorm",
];

/// A `config.json` that does not describe a model that trimtab trains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error(
    "config.json has {key} = {found}, where trimtab needs {needed}: use a model of the GLM-4.5 or ERNIE 4.5 architecture, or edit the file"
)]
pub struct Unsupported {
    key: String,
    found: String,
    needed: String,
}

impl Unsupported {
    fn at(json: &Value, key: &str, needed: &str) -> Self {
        Self { key: key.into(), found: json[key].to_string(), needed: needed.into() }
    }
}

/// What precedes the names of [`crate::ModelLayout::expert`]. `layer` counts dense layers too.
pub fn expert_prefix(layer: usize, expert: usize) -> String {
    format!("model.layers.{layer}.mlp.experts.{expert}.")
}

/// The name and shape of an MoE layer's routing bias.
pub fn bias_tensor(config: &ModelConfig, moe_layer: usize) -> (String, Vec<usize>) {
    let layer = config.dense_layers + moe_layer;
    let (module, shape) = match config.gate {
        Gate::Softmax => ("moe_statics", vec![1, config.experts]),
        Gate::Sigmoid => ("gate", vec![config.experts]),
    };
    (format!("model.layers.{layer}.mlp.{module}.e_score_correction_bias"), shape)
}

/// The contents of `config.json`.
pub fn config_json(config: &ModelConfig, vocab: usize) -> Value {
    let mut json = mathematics(config, vocab);
    match config.gate {
        Gate::Softmax => {
            json["architectures"] = json!(["Ernie4_5_MoeForCausalLM"]);
            // The class's defaults are ERNIE's own tokens, and its embedding gives a padding token no gradient.
            for key in ["pad_token_id", "bos_token_id", "eos_token_id"] {
                json[key] = Value::Null;
            }
        }
        Gate::Sigmoid => {
            json["architectures"] = json!(["Glm4MoeForCausalLM"]);
            // For older versions of transformers. Newer ones leave it out when they save.
            json["partial_rotary_factor"] = json["rope_parameters"]["partial_rotary_factor"].clone();
        }
    }
    json["dtype"] = json!("float32");
    json["initializer_range"] = json!(config.init_std);
    json
}

/// The inverse of [`config_json`]: the model and its vocabulary. It also reads the files that were published with GLM-4.5
/// and ERNIE 4.5. An optional key of the model is left unset where it has the value that this implies.
pub fn parse_config(json: &Value) -> Result<(ModelConfig, usize), Unsupported> {
    let refuse = |key: &str, needed: &str| Unsupported::at(json, key, needed);
    let gate = match json["model_type"].as_str() {
        Some("glm4_moe") => Gate::Sigmoid,
        Some("ernie4_5_moe") => Gate::Softmax,
        _ => return Err(refuse("model_type", "glm4_moe or ernie4_5_moe")),
    };
    let json = &with_class_defaults(json, gate);
    let size = |key| {
        json[key].as_u64().filter(|&n| n < 1 << 32).map(|n| n as usize).ok_or_else(|| refuse(key, "a count"))
    };
    let number = |key| json[key].as_f64().ok_or_else(|| refuse(key, "a number"));
    let switch = |key| json[key].as_bool().ok_or_else(|| refuse(key, "true or false"));
    let unless = |value: usize, implied: usize| (value != implied).then_some(value);

    let [experts, top_k, shared_experts, dense_layers] = expert_keys(gate);
    let (hidden, heads, dense_layers) =
        (size("hidden_size")?, size("num_attention_heads")?.max(1), size(dense_layers)?);
    let head_dim = if json["head_dim"].is_null() { hidden / heads } else { size("head_dim")? };
    let mut config = ModelConfig {
        layers: size("num_hidden_layers")?,
        hidden,
        heads,
        seq_len: size("max_position_embeddings")?,
        experts: size(experts)?,
        top_k: size(top_k)?,
        expert_width: size("moe_intermediate_size")?,
        shared_experts: size(shared_experts)?,
        gate,
        init_std: number("initializer_range")?,
        kv_heads: unless(size("num_key_value_heads")?, heads),
        head_dim: (head_dim * heads != hidden).then_some(head_dim),
        rope_theta: number("rope_theta")?,
        dense_layers,
        dense_width: if dense_layers > 0 { unless(size("intermediate_size")?, 4 * hidden) } else { None },
        tie_embeddings: switch("tie_word_embeddings")?,
        norm_eps: number("rms_norm_eps")?,
        ..ModelConfig::default()
    };
    let mut required = vec![
        ("hidden_act", json["hidden_act"] == "silu", "silu"),
        ("rope_scaling", json["rope_scaling"].is_null(), "null"),
        ("rope_parameters", json["rope_type"] == "default", "the default rope_type"),
        ("quantization_config", json["quantization_config"].is_null(), "weights that are not quantized"),
    ];
    if gate == Gate::Sigmoid {
        let rotary_dim = (head_dim as f64 * number("partial_rotary_factor")?) as usize;
        config.rotary_dim = unless(rotary_dim, head_dim & !1);
        config.qk_norm = switch("use_qk_norm")?;
        config.attention_bias = switch("attention_bias")?;
        config.routed_scaling_factor = number("routed_scaling_factor")?;
        required.extend([
            ("partial_rotary_factor", rotary_dim.is_multiple_of(2), "an even number of values in each head"),
            (
                "n_group",
                json["n_group"] == json["topk_group"],
                "topk_group, so that every expert may be chosen",
            ),
            (
                "norm_topk_prob",
                switch("norm_topk_prob")? == (config.top_k > 1),
                "true, or false with one expert for each token",
            ),
            ("attention_dropout", number("attention_dropout")? == 0.0, "0"),
        ]);
    } else {
        let (last_layer, norm_min) = (number("moe_layer_end_index")?, number("moe_norm_min")?);
        required.extend([
            ("use_bias", !switch("use_bias")?, "false"),
            ("moe_layer_interval", size("moe_layer_interval")? == 1, "1"),
            (
                "moe_layer_end_index",
                last_layer == -1.0 || last_layer + 1.0 >= config.layers as f64,
                "the last layer",
            ),
            (
                "moe_norm_min",
                if config.top_k > 1 { norm_min <= 1e-9 } else { norm_min == 1.0 },
                "at most 1e-9, or 1 with one expert for each token",
            ),
        ]);
    }
    match required.into_iter().find(|(_, holds, _)| !holds) {
        Some((key, _, needed)) => Err(refuse(key, needed)),
        None => Ok((config, size("vocab_size")?)),
    }
}

/// Fails unless transformers is sure to read `json` as [`parse_config`] does. Only a new job has to pass this.
pub fn check_understood(json: &Value) -> Result<(), Unsupported> {
    let (config, _) = parse_config(json)?;
    first_key_not_understood(json, &config)
        .map_or(Ok(()), |(key, needed)| Err(Unsupported::at(json, key, needed)))
}

/// A key of `json` that `config` does not account for, and what it would have to be. transformers heeds keys that a
/// class does not declare, so one that is unknown here may change the model.
fn first_key_not_understood<'a>(json: &'a Value, config: &ModelConfig) -> Option<(&'a str, &'static str)> {
    let [experts, top_k, ..] = expert_keys(config.gate);
    let (written, assumed) = (mathematics(config, 1), with_class_defaults(&Value::Null, config.gate));
    let is_plain_rope = |(key, value): (&String, &Value)| match key.as_str() {
        _ if value.is_null() => false,
        "type" | "rope_type" => value == "default",
        "partial_rotary_factor" => config.gate == Gate::Sigmoid || value == 1.0,
        _ => key == "rope_theta",
    };
    json.as_object()?.iter().find_map(|(key, value)| {
        let (holds, needed) = match key.as_str() {
            "is_causal" => (value == true, "true"),
            // transformers assumes a default only for a key that is left out.
            key if value.is_null() => {
                (assumed.get(key).is_none() || !json["rope_parameters"][key].is_null(), "a value")
            }
            "rope_parameters" => {
                (value.as_object().is_some_and(|it| it.iter().all(is_plain_rope)), "RoPE that is not scaled")
            }
            "rope_type" | "partial_rotary_factor" => (is_plain_rope((key, value)), "RoPE that is not scaled"),
            // These are other names of the same keys, and transformers prefers them.
            "num_experts" | "num_local_experts" => (*value == json[experts], "one number of experts"),
            "num_experts_per_tok" => (*value == json[top_k], "one number of experts for each token"),
            key => {
                let is_read = key == "intermediate_size" || written.get(key).or(assumed.get(key)).is_some();
                (is_read || is_ignored(key) || IDLE_KEYS.contains(&key), "no key that it does not know")
            }
        };
        (!holds).then_some((key.as_str(), needed))
    })
}

/// `json` with the keys of `rope_parameters` at the top, where older files have them, and with what the class assumes
/// for the keys that are left out. Sizes are never assumed.
fn with_class_defaults(json: &Value, gate: Gate) -> Value {
    let mut all = match gate {
        Gate::Softmax => json!({
            "rope_theta": 500_000.0,
            "tie_word_embeddings": true,
            "use_bias": false,
            "moe_layer_start_index": 1,
            "moe_layer_end_index": -1,
            "moe_layer_interval": 1,
            "moe_norm_min": 1e-12,
        }),
        Gate::Sigmoid => json!({
            "rope_theta": 10_000.0,
            "tie_word_embeddings": false,
            "partial_rotary_factor": 0.5,
            "attention_bias": false,
            "attention_dropout": 0.0,
            "use_qk_norm": false,
            "first_k_dense_replace": 1,
            "n_group": 1,
            "topk_group": 1,
            "norm_topk_prob": true,
            "routed_scaling_factor": 1.0,
        }),
    };
    let common = json!({ "hidden_act": "silu", "rope_type": "default", "rms_norm_eps": 1e-5, "initializer_range": 0.02 });
    let given = [&common, json, &json["rope_parameters"]].into_iter().filter_map(Value::as_object).flatten();
    given.filter(|(_, value)| !value.is_null()).for_each(|(key, value)| all[key] = value.clone());
    all
}

/// What the class calls the numbers of routed experts, of a token's choices, of shared experts and of dense layers.
fn expert_keys(gate: Gate) -> [&'static str; 4] {
    match gate {
        Gate::Softmax => ["moe_num_experts", "moe_k", "moe_num_shared_experts", "moe_layer_start_index"],
        Gate::Sigmoid => {
            ["n_routed_experts", "num_experts_per_tok", "n_shared_experts", "first_k_dense_replace"]
        }
    }
}

/// The keys that decide what the model computes.
fn mathematics(config: &ModelConfig, vocab: usize) -> Value {
    let mut json = match config.gate {
        Gate::Softmax => ernie_keys(config),
        Gate::Sigmoid => glm_keys(config),
    };
    let [experts, top_k, shared_experts, dense_layers] = expert_keys(config.gate);
    for (key, size) in [
        ("vocab_size", config.padded_vocab(vocab)),
        ("hidden_size", config.hidden),
        ("num_hidden_layers", config.layers),
        ("num_attention_heads", config.heads),
        ("num_key_value_heads", config.kv_heads()),
        ("head_dim", config.head_dim()),
        ("max_position_embeddings", config.seq_len),
        ("moe_intermediate_size", config.expert_width),
        (experts, config.experts),
        (top_k, config.top_k),
        (shared_experts, config.shared_experts),
        (dense_layers, config.dense_layers),
    ] {
        json[key] = json!(size);
    }
    if config.dense_layers > 0 {
        json["intermediate_size"] = json!(config.dense_width());
    }
    json["hidden_act"] = json!("silu");
    json["rms_norm_eps"] = json!(config.norm_eps);
    json["tie_word_embeddings"] = json!(config.tie_embeddings);
    json
}

fn ernie_keys(config: &ModelConfig) -> Value {
    json!({
        "model_type": "ernie4_5_moe",
        "moe_layer_end_index": config.layers.saturating_sub(1),
        "moe_layer_interval": 1,
        // Gates are divided by their sum or by this, whichever is larger. So 1 leaves a single gate as it is.
        "moe_norm_min": if config.top_k > 1 { 1e-20 } else { 1.0 },
        "use_bias": false,
        "rope_parameters": { "rope_type": "default", "rope_theta": config.rope_theta },
    })
}

fn glm_keys(config: &ModelConfig) -> Value {
    // transformers truncates `head_dim * factor`, so where the plain ratio might fall short, aim between two integers.
    let (rotary_dim, head_dim) = (config.rotary_dim() as f64, config.head_dim() as f64);
    let rotary_factor = if config.head_dim().is_multiple_of(config.rotary_dim())
        && (config.head_dim() / config.rotary_dim()).is_power_of_two()
    {
        rotary_dim / head_dim
    } else {
        (rotary_dim + 0.5) / head_dim
    };
    json!({
        "model_type": "glm4_moe",
        "n_group": 1,
        "topk_group": 1,
        "norm_topk_prob": config.top_k > 1,
        "routed_scaling_factor": config.routed_scaling_factor,
        "use_qk_norm": config.qk_norm,
        "attention_bias": config.attention_bias,
        "rope_parameters": {
            "rope_type": "default",
            "rope_theta": config.rope_theta,
            "partial_rotary_factor": rotary_factor,
        },
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn config_round_trips_and_other_mathematics_is_refused() {
        let plain = ModelConfig { top_k: 1, shared_experts: 2, ..ModelConfig::default() };
        let odd_heads = ModelConfig { gate: Gate::Sigmoid, hidden: 50, ..plain.clone() };
        let full = ModelConfig {
            layers: 4,
            hidden: 69,
            heads: 6,
            kv_heads: Some(2),
            head_dim: Some(34),
            qk_norm: true,
            attention_bias: true,
            rope_theta: 500.0,
            rotary_dim: Some(10),
            dense_layers: 2,
            dense_width: Some(140),
            routed_scaling_factor: 2.5,
            tie_embeddings: true,
            norm_eps: 1e-3,
            top_k: 3,
            init_std: 0.1,
            ..odd_heads.clone()
        };
        for (config, key, value) in [
            (&odd_heads, "n_group", json!(8)),
            (&odd_heads, "norm_topk_prob", json!(true)),
            (&plain, "use_bias", json!(true)),
            (&plain, "moe_layer_interval", json!(2)),
            (&plain, "moe_layer_end_index", json!(0)),
            (&plain, "moe_k", json!("two")),
            (&full, "model_type", json!("mixtral")),
            (&full, "rope_scaling", json!({ "type": "yarn" })),
            (&full, "rope_parameters", json!({ "rope_type": "yarn" })),
            (&full, "rope_parameters", json!({ "type": "linear", "factor": 4.0 })),
            (&plain, "rope_parameters", json!({ "partial_rotary_factor": 0.5 })),
            (&plain, "is_causal", json!(false)),
            (&plain, "is_causal", Value::Null),
            (&plain, "num_experts_per_tok", json!(3)),
            (&full, "num_local_experts", json!(3)),
            (&full, "sliding_window", json!(4)),
            (&plain, "tie_word_embeddings", Value::Null),
            (&full, "rope_parameters", json!({ "partial_rotary_factor": null })),
        ] {
            let mut json = config_json(config, 300);
            assert_eq!(parse_config(&json), Ok((config.clone(), 300)));
            assert_eq!(check_understood(&json), Ok(()));
            json[key] = value;
            assert_eq!(check_understood(&json).unwrap_err().key, key);
        }
    }

    #[test]
    fn a_null_rotary_factor_is_refused_unless_the_rope_parameters_give_one() {
        let mut json = config_json(&ModelConfig { gate: Gate::Sigmoid, ..ModelConfig::default() }, 300);
        json["partial_rotary_factor"] = Value::Null;
        assert_eq!(check_understood(&json), Ok(()));
        json["rope_parameters"] = json!({ "rope_theta": 50.0 });
        assert_eq!(check_understood(&json).unwrap_err().key, "partial_rotary_factor");
    }
}
