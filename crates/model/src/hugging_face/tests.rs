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

/// The keys are those of the published files, in their older spellings, and the counts are those of their language models.
#[test]
fn the_published_files_with_layers_of_several_types_are_understood() {
    let gpt_oss = r#"{
        "model_type": "gpt_oss", "attention_bias": true, "attention_dropout": 0.0, "experts_per_token": 4, "head_dim": 64,
        "hidden_act": "silu", "hidden_size": 2880, "initial_context_length": 4096, "intermediate_size": 2880,
        "max_position_embeddings": 131072, "num_attention_heads": 64, "num_experts_per_tok": 4, "num_hidden_layers": 24,
        "num_key_value_heads": 8, "num_local_experts": 32, "quantization_config": { "quant_method": "mxfp4" },
        "rope_scaling": { "beta_fast": 32.0, "beta_slow": 1.0, "factor": 32.0, "original_max_position_embeddings": 4096,
            "rope_type": "yarn", "truncate": false },
        "rope_theta": 150000, "sliding_window": 128, "swiglu_limit": 7.0, "vocab_size": 201088 }"#;
    let qwen = r#"{ "model_type": "qwen3_5_moe", "tie_word_embeddings": false, "vision_config": {}, "text_config": {
        "model_type": "qwen3_5_moe_text", "attn_output_gate": true, "full_attention_interval": 4, "head_dim": 256,
        "hidden_size": 2048, "linear_num_value_heads": 32, "mamba_ssm_dtype": "float32", "max_position_embeddings": 262144,
        "mlp_only_layers": [], "moe_intermediate_size": 512, "mtp_num_hidden_layers": 1, "mtp_use_dedicated_embeddings": false,
        "num_attention_heads": 16, "num_experts": 256, "num_experts_per_tok": 8, "num_hidden_layers": 40,
        "num_key_value_heads": 2, "partial_rotary_factor": 0.25, "shared_expert_intermediate_size": 512, "vocab_size": 248320,
        "rope_parameters": { "mrope_interleaved": true, "mrope_section": [11, 11, 10], "rope_type": "default",
            "rope_theta": 10000000, "partial_rotary_factor": 0.25 } } }"#;
    let gemma = r#"{ "model_type": "gemma4", "tie_word_embeddings": true, "audio_config": null, "text_config": {
        "model_type": "gemma4_text", "attention_k_eq_v": true, "enable_moe_block": true, "final_logit_softcapping": 30.0,
        "global_head_dim": 512, "head_dim": 256, "hidden_activation": "gelu_pytorch_tanh", "hidden_size": 2816,
        "hidden_size_per_layer_input": 0, "intermediate_size": 2112, "max_position_embeddings": 262144,
        "moe_intermediate_size": 704, "num_attention_heads": 16, "num_experts": 128, "num_global_key_value_heads": 2,
        "num_hidden_layers": 30, "num_key_value_heads": 8, "num_kv_shared_layers": 0, "sliding_window": 1024,
        "top_k_experts": 8, "use_bidirectional_attention": "vision", "use_double_wide_mlp": false, "vocab_size": 262144,
        "vocab_size_per_layer_input": 262144, "rope_parameters": {
            "full_attention": { "partial_rotary_factor": 0.25, "rope_theta": 1000000.0, "rope_type": "proportional" },
            "sliding_attention": { "rope_theta": 10000.0, "rope_type": "default" } } } }"#;
    for (text, parameters) in [(gpt_oss, 20_914_757_184), (qwen, 34_660_610_688), (gemma, 25_233_141_790)] {
        let json: Value = serde_json::from_str(text).unwrap();
        assert_eq!(check_understood(&json), Ok(()));
        let (config, vocab) = parse_config(&json).unwrap();
        assert_eq!(ModelConfig { seq_len: 4096, ..config.clone() }.validate(), Ok(()));
        let sizes = crate::weights::tensors(&config, vocab)
            .into_iter()
            .map(|(_, shape)| shape.iter().product::<usize>());
        assert_eq!(sizes.sum::<usize>(), parameters);
    }
}
