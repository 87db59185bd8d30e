//! Whether a folder's `config.json` computes what a job's own model does.
//!
//! Invariant: a key counts unless it is known not to change what the weights compute. A new key of a new class is
//! therefore compared, and at worst refuses a folder that its owner can mend.

use serde_json::{Map, Value};

use crate::weights::base::EOS;

type Keys = Map<String, Value>;

/// These describe the file, generation, initialisation or training, or choose among kernels.
const IGNORED: [&str; 16] = [
    "architectures",
    "auto_map",
    "dtype",
    "torch_dtype",
    "transformers_version",
    "trimtab",
    "use_cache",
    "return_dict",
    "initializer_range",
    "pretraining_tp",
    "num_nextn_predict_layers",
    "num_logits_to_keep",
    "id2label",
    "label2id",
    // Tied weights are compared themselves.
    "tie_word_embeddings",
    // It is compared if it scales RoPE.
    "max_position_embeddings",
];
const ROPE_TABLES: [&str; 2] = ["rope_scaling", "rope_parameters"];
const TOKEN_ID: &str = "_token_id";
const IGNORED_PARTS: [&str; 6] = [TOKEN_ID, "dropout", "pdrop", "jitter", "aux_loss", "z_loss"];

/// Whether a key is known not to change what the weights compute, in any class.
pub(crate) fn is_ignored(key: &str) -> bool {
    IGNORED.contains(&key)
        || key.starts_with('_')
        || key.starts_with("output_") && key.ends_with('s')
        || IGNORED_PARTS.iter().any(|part| key.contains(part))
}

/// Whether the model computes with `eos_token_id`, as Qwen4's n-gram embedding does to keep documents apart.
pub(crate) fn computes_with_eos(config: &Keys) -> bool {
    config.get("ple_layer_ids").and_then(Value::as_array).is_some_and(|layers| !layers.is_empty())
}

/// transformers heeds these in a class that does not declare them. Each comes with the value that changes nothing.
fn undeclared_keys() -> [(&'static str, Value); 4] {
    [
        ("is_causal", true.into()),
        ("partial_rotary_factor", 1.into()),
        ("per_layer_config", Value::Null),
        ("quantization_config", Value::Null),
    ]
}

/// The first key in which they differ, with the folder's value and the model's. `defaults` holds what the class assumes
/// for a key that is left out, and `aliases` maps other names of a key to its own.
pub(crate) fn first_difference(
    folder: &Keys,
    model: &Keys,
    defaults: &Keys,
    aliases: &Keys,
) -> Option<(String, Value, Value)> {
    let (mut theirs, ours) = (with_rope_at_top(folder), with_rope_at_top(model));
    for (alias, key) in aliases {
        if let (Some(value), Some(key)) = (theirs.get(alias).cloned(), key.as_str()) {
            theirs.entry(key).or_insert(value);
        }
    }
    // A class with several kinds of layers has a table of RoPE's keys for each.
    let our_rope = of_rope(model);
    let our_tables = || our_rope.values().filter_map(Value::as_object);
    let scales_rope = scales_rope(model);
    let counts = |key: &str| !is_ignored(key) || (scales_rope && key == "max_position_embeddings");
    let undeclared = undeclared_keys().into_iter().filter_map(|(key, neutral)| {
        let their = theirs.get(key).filter(|it| !ours.contains_key(key) && !it.is_null())?;
        Some((key.to_owned(), their.clone(), neutral))
    });
    let only_theirs = of_rope(folder).into_iter().flat_map(|(key, their)| match (their, ours.get(&key)) {
        (Value::Object(table), Some(Value::Object(our))) => {
            Vec::from_iter(with_one_spelling(&table).filter(|(key, _)| !our.contains_key(key)))
        }
        (their, None) if !our_tables().any(|it| it.get(&key).is_some_and(|our| are_equal(&their, our))) => {
            vec![(key, their)]
        }
        _ => Vec::new(),
    });
    let only_theirs = only_theirs.filter(|(key, it)| key != "partial_rotary_factor" || *it != 1.0);
    let first_eos = |keys: &Keys| keys.get(EOS).map(|ids| ids.get(0).unwrap_or(ids).clone());
    let eos = (first_eos(&theirs).zip(first_eos(&ours)))
        .filter(|(their, our)| computes_with_eos(model) && their != our)
        .map(|(their, our)| (EOS.to_owned(), their, our));
    let pairs = ours.iter().filter_map(|(key, our)| {
        // A key with no plain default is derived from others if the file leaves it out.
        Some((key.clone(), theirs.get(key).or(defaults.get(key))?.clone(), our.clone()))
    });
    pairs
        .chain(only_theirs.map(|(key, their)| (key, their, Value::Null)))
        .chain(undeclared)
        .find(|(key, their, our)| counts(key) && !are_equal(their, our))
        .or(eos)
}

/// The same for the arguments of a hand-written model. Only its code knows what it does with a token's number, so each counts.
pub(crate) fn first_differing_argument(folder: &Keys, model: &Keys) -> Option<(String, Value, Value)> {
    first_difference(folder, model, &Keys::new(), &Keys::new()).or_else(|| other_token(folder, model))
}

fn other_token(folder: &Keys, model: &Keys) -> Option<(String, Value, Value)> {
    model.iter().find_map(|(key, our)| match (folder.get(key)?, our) {
        (their, our) if key.contains(TOKEN_ID) && !are_equal(their, our) => {
            Some((key.clone(), their.clone(), our.clone()))
        }
        (Value::Object(theirs), Value::Object(ours)) => other_token(theirs, ours),
        _ => None,
    })
}

/// Whether any kind of layer has another RoPE than the plain one.
pub(super) fn scales_rope(config: &Keys) -> bool {
    let (rope, top) = (of_rope(config), with_rope_at_top(config));
    let mut tables = rope.values().filter_map(Value::as_object).chain([&top]);
    tables.any(|keys| keys.get("rope_type").is_some_and(|it| it != "default"))
}

/// Older files have RoPE's keys at the top and in `rope_scaling`.
fn with_rope_at_top(keys: &Keys) -> Keys {
    let mut flat = keys.clone();
    flat.retain(|key, _| !ROPE_TABLES.contains(&key.as_str()));
    flat.extend(of_rope(keys));
    flat
}

fn of_rope(keys: &Keys) -> Keys {
    ROPE_TABLES.iter().filter_map(|table| keys.get(*table)?.as_object()).flat_map(with_one_spelling).collect()
}

fn with_one_spelling(rope: &Keys) -> impl Iterator<Item = (String, Value)> {
    rope.iter().map(|(key, it)| (if key == "type" { "rope_type".into() } else { key.clone() }, it.clone()))
}

pub(crate) fn are_equal(their: &Value, our: &Value) -> bool {
    match (their, our) {
        (Value::Number(their), Value::Number(our)) => their.as_f64() == our.as_f64(),
        (Value::Array(theirs), Value::Array(ours)) => {
            theirs.len() == ours.len() && theirs.iter().zip(ours).all(|(their, our)| are_equal(their, our))
        }
        (Value::Object(theirs), Value::Object(ours)) => {
            first_difference(theirs, ours, &Keys::new(), &Keys::new()).is_none()
        }
        _ => their == our,
    }
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;

    #[test]
    fn only_keys_that_change_the_result_count_however_they_are_spelt() {
        let model = json!({
            "num_experts": 8, "norm_topk_prob": true, "head_dim": 16, "use_cache": true, "attention_dropout": 0.1,
            "rope_parameters": { "rope_type": "default", "rope_theta": 1e6 },
        });
        let defaults =
            json!({ "num_experts": 8, "norm_topk_prob": false, "rope_theta": 1e4, "rope_type": "default" });
        let aliases = json!({ "num_local_experts": "num_experts" });
        let old = json!({ "norm_topk_prob": true, "rope_theta": 1_000_000, "rope_scaling": null, "attention_dropout": 0 });
        let differing = |change: Value| {
            let keys = |it: &Value| it.as_object().unwrap().clone();
            let mut folder = keys(&old);
            for (key, value) in keys(&change) {
                if value.is_null() {
                    folder.remove(&key)
                } else {
                    folder.insert(key, value)
                };
            }
            first_difference(&folder, &keys(&model), &keys(&defaults), &keys(&aliases)).map(|it| it.0)
        };
        assert_eq!(differing(json!({ "use_cache": false, "max_position_embeddings": 9 })), None);
        for (change, key) in [
            (json!({ "norm_topk_prob": null }), "norm_topk_prob"),
            (json!({ "rope_theta": null }), "rope_theta"),
            (json!({ "rope_scaling": { "type": "yarn" } }), "rope_type"),
            (json!({ "rope_parameters": { "partial_rotary_factor": 0.5 } }), "partial_rotary_factor"),
            (json!({ "num_local_experts": 4 }), "num_experts"),
            (json!({ "head_dim": 8 }), "head_dim"),
            (json!({ "is_causal": false }), "is_causal"),
            (json!({ "partial_rotary_factor": 0.5 }), "partial_rotary_factor"),
            (json!({ "quantization_config": { "bits": 4 } }), "quantization_config"),
        ] {
            assert_eq!(differing(change).as_deref(), Some(key));
        }
    }

    fn differing(folder: Value, model: &Value) -> Option<String> {
        let (folder, model, none) = (folder.as_object()?, model.as_object()?, &Keys::new());
        first_difference(folder, model, none, none).map(|it| it.0)
    }

    #[test]
    fn a_key_of_rope_that_the_model_lacks_counts_in_every_layout() {
        let yarn = json!({ "rope_type": "yarn", "factor": 40 });
        let more = json!({ "type": "yarn", "factor": 40, "mscale_all_dim": 1 });
        let flat = json!({ "rope_parameters": yarn });
        let nested = json!({ "rope_parameters": { "full": yarn }, "max_position_embeddings": 8 });
        for model in [&flat, &nested] {
            assert_eq!(differing(model.clone(), model), None);
            assert_eq!(differing(json!({ "rope_scaling": { "type": "yarn", "factor": 40.0 } }), model), None);
            assert_eq!(differing(json!({ "rope_scaling": more }), model).unwrap(), "mscale_all_dim");
        }
        assert_eq!(
            differing(json!({ "rope_parameters": { "full": more } }), &nested).unwrap(),
            "mscale_all_dim"
        );
        assert!(differing(json!({ "max_position_embeddings": 9 }), &nested).is_some());
    }

    #[test]
    fn the_end_of_sequence_token_counts_only_if_the_model_computes_with_it() {
        let model = |layers: &[u8]| json!({ "ple_layer_ids": layers, "eos_token_id": 7 });
        assert_eq!(differing(json!({ "eos_token_id": 0 }), &model(&[])), None);
        assert_eq!(differing(json!({ "eos_token_id": [7, 0] }), &model(&[1])), None);
        assert_eq!(differing(json!({ "eos_token_id": 0 }), &model(&[1])).unwrap(), EOS);
    }
}
