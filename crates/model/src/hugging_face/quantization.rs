//! The `quantization_config` of a `config.json`. It describes the folder's files, and no job or export keeps it.

use serde_json::Value;

use super::{ConfigReader, Unsupported};
use crate::Family;

pub(super) const KEY: &str = "quantization_config";
/// What to do about any other weights.
pub const READABLE_WEIGHTS: &str = "both engines read only f32, bf16, f16, fp8 with a weight_scale_inv, and gpt-oss's \
                                    MXFP4, so start from a release of the model in one of those";

/// That table, if the file has one.
pub fn quantization(config: &Value) -> Option<&Value> {
    [config, &config["text_config"]].into_iter().map(|keys| &keys[KEY]).find(|table| !table.is_null())
}

/// Fails unless the weights can be dequantized.
pub fn check_quantization(config: &Value) -> Result<(), Unsupported> {
    let Some(table) = quantization(config) else { return Ok(()) };
    if ["fp8", "mxfp4"].iter().any(|method| table["quant_method"] == *method) {
        return Ok(());
    }
    let shown = serde_json::json!({ KEY: { "quant_method": table["quant_method"] } });
    Err(ConfigReader::new(&shown).refuse(KEY, "fp8 or mxfp4"))
}

/// The rows and the columns of weights in fp8 that share a scale.
pub fn fp8_block(config: &Value) -> Option<[usize; 2]> {
    serde::Deserialize::deserialize(&quantization(config)?["weight_block_size"]).ok()
}

/// The file as it would be for the dequantized weights, with the name that transformers has for its class.
pub fn plain_config(mut config: Value) -> Value {
    if quantization(&config).is_some() && check_quantization(&config).is_ok() {
        for table in ["", "/text_config"] {
            config.pointer_mut(table).and_then(Value::as_object_mut).map(|keys| keys.remove(KEY));
        }
    }
    if let Some(family) = config["model_type"].as_str().and_then(Family::named) {
        config["model_type"] = family.name().into();
    }
    config
}
