//! What transformers 4 and vLLM need of a `config.json`, beside the keys that transformers 5 reads.
//!
//! Both pass over a key that they do not know, and assume a default for the one that they look for.
//!
//! Invariant: no key that is added here changes what transformers 5 or [`parse_config`](super::parse_config) reads.

use serde_json::{Map, Value, json};

use super::rope;
use crate::Family;

/// The classes with experts and RoPE in transformers 4.57, which was its last release.
const IN_TRANSFORMERS_4: &str = "
    aria aria_text dbrx deepseek_v2 deepseek_v3 doge dots1 ernie4_5_moe flex_olmo glm4_moe glm4v_moe gpt_oss granitemoe
    granitemoehybrid granitemoeshared hunyuan_v1_moe jetmoe llama4 llama4_text longcat_flash minimax mixtral olmoe phimoe
    qwen2_moe qwen3_moe qwen3_next qwen3_omni_moe qwen3_vl_moe";

/// Repeats settings under the names that other readers know.
pub fn add_keys_of_other_readers(config: &mut Value) {
    let is_in_transformers_4 = IN_TRANSFORMERS_4.split_whitespace().any(|it| config["model_type"] == it);
    add_to_part(config, is_in_transformers_4);
}

fn add_to_part(config: &mut Value, is_in_transformers_4: bool) {
    let Some(keys) = config.as_object_mut() else { return };
    rope::add_older_keys(keys, is_in_transformers_4);
    add_older_names(keys);
    // A model with several parts has a table for each.
    for (_, part) in keys.iter_mut().filter(|(key, _)| key.ends_with("_config")) {
        add_to_part(part, is_in_transformers_4);
    }
}

fn add_older_names(keys: &mut Map<String, Value>) {
    if let Some(dtype) = keys.get("dtype").filter(|it| !it.is_null()).cloned() {
        keys.insert("torch_dtype".into(), dtype);
    }
    match keys.get("model_type").and_then(Value::as_str).and_then(Family::named) {
        Some(Family::DeepseekV3 | Family::Glm4MoeLite) => {
            keys.entry("scoring_func").or_insert(json!("sigmoid"));
            keys.entry("topk_method").or_insert(json!("noaux_tc"));
        }
        Some(Family::Qwen3Moe) => {
            if let Some(experts) = keys.get("num_local_experts").cloned() {
                keys.insert("num_experts".into(), experts);
            }
        }
        _ => {}
    }
}

/// A program whose class has no key for a setting, so that it computes another model, and what it does instead.
pub fn setting_that_a_reader_ignores(config: &Value) -> Option<&'static str> {
    let scaling = config["rope_parameters"]["rope_type"].as_str().unwrap_or("default");
    match Family::named(config["model_type"].as_str()?)? {
        Family::Ernie45Moe if config["moe_norm_min"].as_f64()? > 1e-9 => Some(
            "vLLM always normalizes ERNIE's gates, and this model's moe_norm_min leaves them as they are",
        ),
        Family::DeepseekV3 | Family::Glm4MoeLite if config["rope_interleave"] == false => {
            Some("vLLM always interleaves DeepSeek's RoPE, and this model's rope_interleave is false")
        }
        Family::DeepseekV3 | Family::Glm4MoeLite if !["default", "yarn"].contains(&scaling) => {
            Some("vLLM takes every scaling of DeepSeek's RoPE for YaRN, and this model has another rope_type")
        }
        Family::GptOss if config["swiglu_limit"].as_f64()? != 7.0 => Some(
            "transformers 4 always clamps gpt-oss's experts at 7, and this model has another swiglu_limit",
        ),
        _ => None,
    }
}
