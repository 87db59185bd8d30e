//! The built-in model's `config.json`. This file has the keys that all [families](crate::Family) share.

mod other_readers;
mod quantization;
mod reader;
mod rope;
#[cfg(test)]
mod tests;

use serde_json::{Value, json};

use crate::{Family, ModelConfig};
pub use other_readers::{add_keys_of_other_readers, setting_that_a_reader_ignores};
pub use quantization::{READABLE_WEIGHTS, check_quantization, fp8_block, plain_config, quantization};
pub(crate) use reader::ConfigReader;
pub use reader::Unsupported;
pub(crate) use rope::rotary_part;

/// The keys of the language model, in a folder with more than text.
pub(crate) const TEXT: &str = "text_config";
const TIES: &str = "tie_word_embeddings";

/// The contents of `config.json`.
pub fn config_json(config: &ModelConfig, vocab: usize) -> Value {
    let class = config.family().class();
    let [activation_key, activation] = class.layers.activation();
    let mut json = json!({
        "vocab_size": config.padded_vocab(vocab),
        "hidden_size": config.hidden,
        "num_hidden_layers": config.layers,
        "num_attention_heads": config.heads,
        "num_key_value_heads": config.kv_heads(),
        "head_dim": config.head_dim(),
        "max_position_embeddings": config.seq_len,
        class.keys.experts[0]: config.experts,
        class.keys.top_k[0]: config.top_k,
        class.keys.expert_width: config.expert_width,
        activation_key: activation,
        "rms_norm_eps": config.norm_eps,
        "initializer_range": config.init_std,
    });
    if config.dense_layers > 0 && json.get("intermediate_size").is_none() {
        json["intermediate_size"] = json!(config.dense_width());
    }
    let json = joined(joined(json, rope::write(config)), (class.write)(config));
    let head = |model_type: &str| json!({ "model_type": model_type, "dtype": "float32", TIES: config.tie_embeddings });
    let whole = joined(head(class.model_type), json!({ "architectures": [class.architecture] }));
    match class.has_text_config() {
        true => joined(whole, json!({ TEXT: joined(head(&format!("{}_text", class.model_type)), json) })),
        false => joined(whole, json),
    }
}

/// The inverse of [`config_json`]: the model and its vocabulary. It also reads the files that were published with each
/// family. An optional key of the model is left unset where it has the value that this implies.
pub fn parse_config(json: &Value) -> Result<(ModelConfig, usize), Unsupported> {
    read(json).map(|(model, _)| model)
}

/// Fails unless transformers is sure to read `json` as [`parse_config`] does. Only a new job has to pass this.
pub fn check_understood(json: &Value) -> Result<(), Unsupported> {
    read(json)?.1.finish()
}

/// Also returns the reader of the language model's keys.
fn read(whole: &Value) -> Result<((ModelConfig, usize), ConfigReader<'_>), Unsupported> {
    check_quantization(whole)?;
    let mut json = ConfigReader::new(whole);
    let Some(family) = json.get::<String>("model_type")?.as_deref().and_then(Family::named) else {
        return Err(
            json.refuse("model_type", &format!("one of {}", Family::ALL.map(Family::name).join(", ")))
        );
    };
    if family.class().has_text_config() {
        let usual = family.class().keys.ties_embeddings;
        let ties = json.or(TIES, usual)?;
        if !whole[TEXT].is_object() {
            return Err(json.refuse(TEXT, "a table"));
        }
        json = ConfigReader::new(&whole[TEXT]);
        json.pass_over(&["model_type"]);
        // Some classes read the one key, and some the other.
        if json.or(TIES, usual)? != ties {
            json.doubt(TIES, "the same value inside and outside text_config");
        }
    }
    Ok((read_model(&mut json, family)?, json))
}

fn read_model(json: &mut ConfigReader, family: Family) -> Result<(ModelConfig, usize), Unsupported> {
    let (keys, layers) = (&family.class().keys, &family.class().layers);
    let mut config = ModelConfig {
        family: Some(family),
        gate: layers.gate,
        qk_norm: layers.always_has_qk_norm,
        layers: json.size("num_hidden_layers")?,
        hidden: json.size("hidden_size")?,
        heads: json.size("num_attention_heads")?.max(1),
        kv_heads: Some(json.size("num_key_value_heads")?),
        head_dim: json.get::<u32>("head_dim")?.or(keys.head_dim).map(|width| width as usize),
        seq_len: json.size("max_position_embeddings")?,
        experts: json.size_of_any(keys.experts)?,
        top_k: json.size_of_any(keys.top_k)?,
        expert_width: json.size(keys.expert_width)?,
        init_std: json.or("initializer_range", 0.02)?,
        tie_embeddings: json.or(TIES, keys.ties_embeddings)?,
        norm_eps: json.or("rms_norm_eps", keys.norm_eps)?,
        ..ModelConfig::default()
    };
    let [activation_key, activation] = layers.activation();
    json.require(activation_key, activation)?;
    json.pass_over(&[quantization::KEY]);
    if !json.or("is_causal", true)? {
        json.doubt("is_causal", "true");
    }
    if keys.head_dim.is_some() && json.is_null("head_dim") {
        json.doubt("head_dim", "a value");
    }
    rope::read(json, &mut config)?;
    (family.class().read)(json, &mut config)?;
    json.pass_over(&["intermediate_size"]);
    if config.dense_layers > 0 {
        config.dense_width = Some(json.size("intermediate_size")?);
    }
    Ok((config.without_implied_keys(), json.size("vocab_size")?))
}

/// Two objects as one. The second's keys replace the first's.
pub(crate) fn joined(mut first: Value, second: Value) -> Value {
    second.as_object().into_iter().flatten().for_each(|(key, value)| first[key] = value.clone());
    first
}
