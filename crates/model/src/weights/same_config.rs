//! Whether a folder's `config.json` computes what a job's own model does.
//!
//! Invariant: a key counts unless it is known not to change what the weights compute. A new key of a new class is
//! therefore compared, and at worst refuses a folder that its owner can mend.

use serde_json::{Map, Value};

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
const IGNORED_PARTS: [&str; 6] = ["_token_id", "dropout", "pdrop", "jitter", "aux_loss", "z_loss"];

/// Whether a key is known not to change what the weights compute, in any class.
pub(crate) fn is_ignored(key: &str) -> bool {
    IGNORED.contains(&key)
        || key.starts_with('_')
        || key.starts_with("output_") && key.ends_with('s')
        || IGNORED_PARTS.iter().any(|part| key.contains(part))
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
    let scales_rope = ours.get("rope_type").is_some_and(|it| it != "default");
    let counts = |key: &str| !is_ignored(key) || (scales_rope && key == "max_position_embeddings");
    let undeclared = undeclared_keys().into_iter().filter_map(|(key, neutral)| {
        let their = theirs.get(key).filter(|it| !ours.contains_key(key) && !it.is_null())?;
        Some((key.to_owned(), their.clone(), neutral))
    });
    let of_rope =
        |keys: &Keys| keys.get("rope_parameters").and_then(Value::as_object).cloned().unwrap_or_default();
    let only_theirs = of_rope(folder).into_iter().filter(|(key, _)| !ours.contains_key(key));
    let only_theirs =
        only_theirs.filter(|(key, it)| key != "type" && (key != "partial_rotary_factor" || *it != 1.0));
    let pairs = ours.iter().filter_map(|(key, our)| {
        // A key with no plain default is derived from others if the file leaves it out.
        Some((key.clone(), theirs.get(key).or(defaults.get(key))?.clone(), our.clone()))
    });
    pairs
        .chain(only_theirs.map(|(key, their)| (key, their, Value::Null)))
        .chain(undeclared)
        .find(|(key, their, our)| counts(key) && !are_equal(their, our))
}

/// Older files have RoPE's keys at the top and in `rope_scaling`.
fn with_rope_at_top(keys: &Keys) -> Keys {
    let mut flat = keys.clone();
    for table in ["rope_scaling", "rope_parameters"] {
        for (key, value) in flat.remove(table).as_ref().and_then(Value::as_object).into_iter().flatten() {
            flat.insert(if key == "type" { "rope_type".into() } else { key.clone() }, value.clone());
        }
    }
    flat
}

fn are_equal(their: &Value, our: &Value) -> bool {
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
}
