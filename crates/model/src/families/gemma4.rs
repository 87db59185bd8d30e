//! Gemma 4 with experts, as a language model alone or beside a vision tower: sliding and full attention with heads of their own
//! sizes, a norm before and after each part of a layer, an MLP beside the experts, GELU, and capped logits.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::{Value, json};

use super::{Class, Keys, Layers, Stacking, Tensors};
use crate::hugging_face::{ConfigReader, Unsupported, rotary_part};
use crate::{FullAttention, LayerType, ModelConfig};

pub(super) static CLASS: Class = Class {
    model_type: "gemma4",
    architecture: "Gemma4ForConditionalGeneration",
    tensors: Tensors { root: Tensors::NESTED_ROOT, ..TEXT.tensors },
    ..TEXT
};
pub(super) static TEXT_CLASS: Class = TEXT;

const TEXT: Class = Class {
    model_type: "gemma4_text",
    architecture: "Gemma4ForCausalLM",
    layers: Layers {
        always_normalizes_gates: true,
        always_has_qk_norm: true,
        has_gelu: true,
        has_sandwich_norms: true,
        fill_in,
        ..Layers::USUAL
    },
    keys: Keys {
        experts: &["num_experts"],
        top_k: &["top_k_experts"],
        head_dim: Some(256),
        // They are read below.
        idle_in_rope: &["sliding_attention", "full_attention"],
        norm_eps: 1e-6,
        ties_embeddings: true,
        ..Keys::USUAL
    },
    tensors: Tensors {
        shared: "mlp",
        block: "",
        router: "router.proj",
        stacking: Stacking::Parameters,
        ..Tensors::USUAL
    },
    read,
    write,
};

const WINDOW: u32 = 512;
const ROPE: &str = "rope_parameters";
const BY_LAYER: &str = "per_layer_config";
const MLP_WIDTH: &str = "intermediate_size";

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Ropes {
    sliding_attention: Rope,
    full_attention: Rope,
}

#[derive(Deserialize)]
#[serde(deny_unknown_fields)]
struct Rope {
    rope_type: String,
    rope_theta: f64,
    partial_rotary_factor: Option<f64>,
}

/// An entry of [`BY_LAYER`].
#[derive(Clone, Copy, Default, PartialEq, Deserialize)]
#[serde(deny_unknown_fields)]
struct Heads {
    head_dim: Option<u32>,
    num_key_value_heads: Option<u32>,
}

/// The class gives the last layer full attention whatever the file says.
fn usual_types(config: &ModelConfig) -> Vec<LayerType> {
    LayerType::SlidingAttention.before_full_ones(6, config.layers)
}

fn fill_in(config: &mut ModelConfig, is_named: &dyn Fn(&str) -> bool) {
    config.shared_experts = if is_named("shared_experts") { config.shared_experts } else { 1 };
    if !is_named("embedding_multiplier") {
        config.embedding_multiplier = (config.hidden as f64).sqrt();
    }
    config.attention_multiplier.get_or_insert(1.0);
    if config.layer_types.is_empty() {
        config.layer_types = usual_types(config);
    }
    if config.layer_types.contains(&LayerType::SlidingAttention) {
        config.sliding_window.get_or_insert(WINDOW as usize);
    }
    config.full_attention = Some(full_attention(config));
}

/// By default it differs only in its window.
fn full_attention(config: &ModelConfig) -> FullAttention {
    config.full_attention.unwrap_or(FullAttention {
        head_dim: config.head_dim(),
        kv_heads: config.kv_heads(),
        rope_theta: config.rope_theta,
        rotary_dim: config.head_dim(),
        values_are_keys: false,
    })
}

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    config.layer_types = json.layer_types(LayerType::SlidingAttention, usual_types(config))?;
    if config.layer_types.last() != Some(&LayerType::FullAttention) {
        return Err(json.refuse("layer_types", "a list that ends with \"full_attention\""));
    }
    config.sliding_window = Some(json.size_or("sliding_window", WINDOW)?);
    config.shared_width = Some(json.size(MLP_WIDTH)?);
    if config.shared_width == Some(0) {
        return Err(json.refuse(MLP_WIDTH, "above 0"));
    }
    config.logit_softcap = json.get("final_logit_softcapping")?;
    (config.embedding_multiplier, config.attention_multiplier) = ((config.hidden as f64).sqrt(), Some(1.0));
    config.full_attention = Some(read_attention(json, config)?);
    for (key, is_needed) in [
        ("enable_moe_block", json.or("enable_moe_block", false)?),
        ("hidden_size_per_layer_input", json.size_or("hidden_size_per_layer_input", 256)? == 0),
        // Only the tokens of an image see later ones.
        (
            "use_bidirectional_attention",
            json.get::<String>("use_bidirectional_attention")?.is_none_or(|it| it == "vision"),
        ),
    ] {
        if !is_needed {
            return Err(json.refuse(key, "that of Gemma 4 26B-A4B"));
        }
    }
    // Without inputs for each layer and shared keys, nothing reads these.
    json.pass_over(&["vocab_size_per_layer_input", "use_double_wide_mlp"]);
    json.require("num_kv_shared_layers", 0)?;
    json.require("rope_scaling", Value::Null)?;
    json.require_plain_attention()
}

/// Also sets the base of sliding attention's RoPE.
fn read_attention(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<FullAttention, Unsupported> {
    let values_are_keys = json.or("attention_k_eq_v", false)?;
    let mut heads = Heads {
        head_dim: Some(json.or("global_head_dim", 512)?),
        num_key_value_heads: json.get("num_global_key_value_heads")?.filter(|_| values_are_keys),
    };
    if json.is_null(BY_LAYER) {
        heads = Heads::default();
    } else if let Some(listed) = json.get::<BTreeMap<String, Heads>>(BY_LAYER)? {
        let of = |layer: usize| {
            listed.iter().find(|(key, _)| key.parse() == Ok(layer)).map(|it| *it.1).unwrap_or_default()
        };
        heads = of(config.layers - 1);
        let expected =
            |layer_type| if layer_type == LayerType::FullAttention { heads } else { Heads::default() };
        if config.layer_types.iter().enumerate().any(|(layer, &it)| of(layer) != expected(it)) {
            return Err(
                json.refuse(BY_LAYER, "the same entry for each layer with full attention, and no other")
            );
        }
    }
    let head_dim = heads.head_dim.map_or(config.head_dim(), |it| it as usize);
    let (sliding_theta, rope_theta, part) = match json.get(ROPE)? {
        None => (1e4, 1e6, 0.25),
        Some(Ropes { sliding_attention: sliding, full_attention: full }) => {
            let is_plain = |it: &Rope| it.rope_type == "default" && it.partial_rotary_factor.is_none();
            if !(is_plain(&sliding) && (is_plain(&full) || full.rope_type == "proportional")) {
                return Err(json.refuse(ROPE, "the default type, or for full attention the proportional one"));
            }
            (sliding.rope_theta, full.rope_theta, full.partial_rotary_factor.unwrap_or(1.0))
        }
    };
    config.rope_theta = sliding_theta;
    Ok(FullAttention {
        head_dim,
        kv_heads: heads.num_key_value_heads.map_or(config.kv_heads(), |it| it as usize),
        rope_theta,
        rotary_dim: (head_dim as f64 * part) as u32 as usize & !1,
        values_are_keys,
    })
}

fn write(config: &ModelConfig) -> Value {
    let full = full_attention(config);
    let mut json = json!({
        "enable_moe_block": true,
        "hidden_size_per_layer_input": 0,
        MLP_WIDTH: config.shared_width(),
        "layer_types": config.layer_types,
        "sliding_window": config.sliding_window.unwrap_or(WINDOW as usize),
        "final_logit_softcapping": config.logit_softcap,
        "attention_k_eq_v": full.values_are_keys,
        "global_head_dim": full.head_dim,
        "num_global_key_value_heads": full.kv_heads,
        ROPE: {
            "sliding_attention": { "rope_type": "default", "rope_theta": config.rope_theta },
            "full_attention": {
                "rope_type": "proportional",
                "rope_theta": full.rope_theta,
                "partial_rotary_factor": rotary_part(full.rotary_dim, full.head_dim),
            },
        },
        // The class's defaults are Gemma's own tokens. Beside a vision tower it cannot run without one for padding.
        "bos_token_id": null,
        "eos_token_id": null,
    });
    if !full.values_are_keys && full.kv_heads != config.kv_heads() {
        let layers = (0..config.layers).filter(|&it| config.layer_type(it) == LayerType::FullAttention);
        let heads = json!({ "head_dim": full.head_dim, "num_key_value_heads": full.kv_heads });
        json[BY_LAYER] = layers.map(|layer| (layer.to_string(), heads.clone())).collect();
    }
    json
}
