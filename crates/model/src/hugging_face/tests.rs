use super::*;
use crate::Gate;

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
    let of = |family| {
        let mut config = ModelConfig { family: Some(family), ..ModelConfig::default() };
        config.fill_in_family(&|_| false);
        config
    };
    for (config, key, value) in [
        (&odd_heads, "attention_dropout", json!(0.1)),
        (&of(Family::Mixtral), "sliding_window", json!(4096)),
        (&of(Family::Mixtral), "router_jitter_noise", json!(0.01)),
        (&of(Family::Olmoe), "clip_qkv", json!(8.0)),
        (&of(Family::Olmoe), "head_dim", json!(8)),
        (&of(Family::GraniteMoe), "attention_bias", json!(true)),
        (&of(Family::GraniteMoe), "shared_intermediate_size", json!(8)),
        (&of(Family::Qwen3Moe), "use_sliding_window", json!(true)),
        (&of(Family::Qwen3Moe), "mlp_only_layers", json!([1])),
        (&of(Family::Qwen3Moe), "decoder_sparse_step", json!(2)),
        (&of(Family::DeepseekV3), "scoring_func", json!("softmax")),
        (&of(Family::DeepseekV3), "rope_interleave", Value::Null),
        (&of(Family::DeepseekV3), "quantization_config", json!({ "fmt": "e4m3" })),
        (&plain, "use_bias", json!(true)),
        (&plain, "moe_layer_interval", json!(2)),
        (&plain, "moe_layer_end_index", json!(0)),
        (&plain, "moe_k", json!("two")),
        (&full, "model_type", json!("llama4")),
        (&full, "rope_scaling", json!({ "type": "yarn" })),
        (&full, "rope_parameters", json!({ "rope_type": "yarn" })),
        (&full, "rope_parameters", json!({ "type": "dynamic", "factor": 4.0 })),
        (&full, "rope_scaling", json!({ "type": "linear", "factor": 4.0, "mscale_all_dim": 1.0 })),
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
