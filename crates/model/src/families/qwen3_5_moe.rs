//! Qwen3.5 and Qwen3.6: Qwen3-Next's computation with other projections, as a language model alone or beside a vision tower.

use serde_json::json;

use super::{Class, Keys, Layers, Tensors, qwen3_next};
use crate::hugging_face::{ConfigReader, Unsupported};
use crate::{FieldProjection, ModelConfig};

pub(super) static CLASS: Class = Class {
    model_type: "qwen3_5_moe",
    architecture: "Qwen3_5MoeForConditionalGeneration",
    tensors: Tensors { root: Tensors::NESTED_ROOT, ..TEXT.tensors },
    ..TEXT
};
pub(super) static TEXT_CLASS: Class = TEXT;

const TEXT: Class = Class {
    model_type: "qwen3_5_moe_text",
    architecture: "Qwen3_5MoeForCausalLM",
    layers: Layers { always_normalizes_gates: true, ..qwen3_next::LAYERS },
    // They divide the frequencies among the three axes of a position, which are equal in text.
    keys: Keys { idle_in_rope: &["mrope_section", "mrope_interleaved"], ..qwen3_next::KEYS },
    tensors: Tensors { field_projections: FieldProjection::OF_QWEN3_5, ..qwen3_next::TENSORS },
    read,
    write: qwen3_next::write_layers,
};

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    // The published files have these, and the class does not read them.
    json.pass_over(&["mamba_ssm_dtype", "mtp_num_hidden_layers", "mtp_use_dedicated_embeddings"]);
    json.require("attn_output_gate", true)?;
    json.require("mlp_only_layers", json!([]))?;
    json.require("norm_topk_prob", true)?;
    qwen3_next::read_layers(json, config)
}
