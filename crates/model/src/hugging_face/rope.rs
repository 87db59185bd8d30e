//! RoPE's keys in `config.json`. Newer files have them in `rope_parameters`, and older ones in `rope_scaling` and at the top.

use serde_json::{Map, Value, json};

use super::{ConfigReader, Unsupported, joined};
use crate::weights::same_config::are_equal;
use crate::{ModelConfig, RopeScaling};

const THETA: &str = "rope_theta";
const PART: &str = "partial_rotary_factor";

pub(super) fn read(json: &mut ConfigReader, config: &mut ModelConfig) -> Result<(), Unsupported> {
    let class = config.family().class();
    let (newer, older) = (json.get("rope_parameters")?, json.get::<Map<String, Value>>("rope_scaling")?);
    // As in transformers, the older table replaces the newer one whole, and either comes before the keys at the top.
    let (name, mut table) = match older.filter(|table| !table.is_empty()) {
        Some(older) => ("rope_scaling", older),
        None => ("rope_parameters", newer.unwrap_or_default()),
    };
    table.retain(|key, _| !class.keys.idle_in_rope.contains(&key.as_str()));
    json.pass_over(&[THETA, PART]);
    json.require("rope_type", "default")?;
    let name_of_part = if table.contains_key(PART) { name } else { PART };
    let mut number = |key, default| match table.remove(key) {
        None => json.or(key, default),
        Some(Value::Null) => {
            json.doubt(name, "no null");
            json.or(key, default)
        }
        Some(value) => value.as_f64().ok_or_else(|| json.refuse(name, &format!("a number as its {key}"))),
    };
    config.rope_theta = number(THETA, class.keys.rope_theta)?;
    let part = number(PART, class.keys.rotary_part)?;
    if class.layers.has_partial_rope {
        config.rotary_dim = Some((config.head_dim() as f64 * part) as u32 as usize);
        if !config.rotary_dim().is_multiple_of(2) {
            return Err(json.refuse(name_of_part, "an even number of values in each head"));
        }
    } else if part != 1.0 {
        json.doubt(name_of_part, "a RoPE that turns whole heads");
    }

    let older_kind = table.remove("type").unwrap_or("default".into());
    let kind = table.entry("rope_type").or_insert(older_kind).clone();
    if kind == "default" {
        if table.len() > 1 {
            json.doubt(name, "a rope_type that uses these keys");
        }
        return Ok(());
    } else if kind != "linear" {
        table.entry("original_max_position_embeddings").or_insert(json!(config.seq_len));
    }
    let refuse = |error| json.refuse(name, &format!("a scaling that it has ({error})"));
    config.rope_scaling = Some(serde_json::from_value::<RopeScaling>(table.into()).map_err(refuse)?);
    Ok(())
}

pub(super) fn write(config: &ModelConfig) -> Value {
    let scaling = config.rope_scaling.map_or(json!({ "rope_type": "default" }), |scaling| json!(scaling));
    let mut json = json!({ "rope_parameters": joined(scaling, json!({ THETA: config.rope_theta })) });
    if config.family().class().layers.has_partial_rope {
        let part = rotary_part(config.rotary_dim(), config.head_dim());
        json["rope_parameters"][PART] = json!(part);
        // For older versions of transformers. Newer ones leave it out when they save.
        json[PART] = json!(part);
    }
    json
}

/// transformers truncates `head_dim * factor`, so where the plain ratio might fall short, this aims between two integers.
pub(crate) fn rotary_part(rotary_dim: usize, head_dim: usize) -> f64 {
    let is_exact = head_dim.is_multiple_of(rotary_dim) && (head_dim / rotary_dim).is_power_of_two();
    (rotary_dim as f64 + if is_exact { 0.0 } else { 0.5 }) / head_dim as f64
}

/// transformers 4 ignores `rope_parameters`. This spells the table that counts in the older way too.
///
/// In transformers 5, a table in `rope_scaling` hides the newer one and any edit of that. So only a class that
/// `is_in_transformers_4` gets that key. It gets null for no scaling, since its default may be another.
pub(super) fn add_older_keys(keys: &mut Map<String, Value>, is_in_transformers_4: bool) {
    let table = |name| keys.get(name).and_then(Value::as_object).filter(|it| !it.is_empty()).cloned();
    let older = table("rope_scaling");
    let Some(mut table) = older.clone().or(table("rope_parameters")) else { return };
    // The older way has no place for a table for each kind of layer.
    if table.values().any(Value::is_object) {
        return;
    }
    for key in [THETA, PART] {
        let Some(value) = table.remove(key).filter(|it| !it.is_null()) else { continue };
        if keys.get(key).is_none_or(|top| !are_equal(top, &value)) {
            keys.insert(key.into(), value);
        }
    }
    if older.is_none() && is_in_transformers_4 {
        let is_needed = table.iter().any(|(_, value)| value != "default");
        keys.insert("rope_scaling".into(), json!(is_needed.then_some(table)));
    }
}
