//! GLM-4.7-Flash: DeepSeek-V3's computation, in a class that has other defaults and lists the kind of each layer.

use serde_json::{Value, json};

use super::{Class, Keys, deepseek_v3};
use crate::ModelConfig;
use crate::hugging_face::{ConfigReader, Unsupported};

pub(super) static CLASS: Class = Class {
    model_type: "glm4_moe_lite",
    architecture: "Glm4MoeLiteForCausalLM",
    layers: deepseek_v3::LAYERS,
    keys: Keys { experts: &["n_routed_experts", "num_local_experts"], ..Keys::USUAL },
    tensors: deepseek_v3::TENSORS,
    read,
    write,
};

const KINDS: &str = "mlp_layer_types";

fn kinds(config: &ModelConfig) -> impl Iterator<Item = &'static str> {
    (0..config.layers).map(|layer| if layer < config.dense_layers { "dense" } else { "sparse" })
}

fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    deepseek_v3::read(json, config)?;
    let listed: Option<Vec<String>> = json.get(KINDS)?;
    config.dense_layers =
        listed.as_ref().map_or(1, |it| it.iter().take_while(|kind| *kind == "dense").count());
    if listed.is_some_and(|listed| !listed.iter().map(String::as_str).eq(kinds(config))) {
        return Err(json.refuse(KINDS, "an entry for each layer, with the dense ones first"));
    }
    // vLLM reads this key in place of that list.
    json.require("first_k_dense_replace", config.dense_layers)
}

fn write(config: &ModelConfig) -> Value {
    let mut json = deepseek_v3::write(config);
    json[KINDS] = json!(Vec::from_iter(kinds(config)));
    json
}
