//! What an export keeps of its base's `tokenizer_config.json`.
//!
//! Invariants:
//! - A key is kept unless it says how to build the tokenizer, which the `tokenizer.json` of the job's data does in an export.
//! - No key that is kept changes a token of a text, and transformers 4 and 5 can both read it.

use std::collections::BTreeSet;

use serde::Deserialize;
use serde_json::{Map, Value};

type Keys = Map<String, Value>;

/// With these, the generic class of transformers would load other files or change the tokenizer.
const BUILDING_KEYS: [&str; 24] = [
    "add_bos_token",
    "add_eos_token",
    "add_prefix_space",
    "added_tokens_decoder",
    "auto_map",
    "backend",
    "fast_tokenizer_files",
    "files_loaded",
    "fix_mistral_regex",
    "from_slow",
    "init_inputs",
    "is_local",
    "legacy",
    "local_files_only",
    "merges",
    "mistral_format",
    "name_or_path",
    "post_processor",
    "split_special_tokens",
    "tokenizer_class",
    "tokenizer_type",
    "use_fast",
    "vocab",
    // It is the token that ends the data's documents.
    "eos_token",
];
/// The special tokens without names, as both versions of transformers spell that key.
pub(super) const UNNAMED: &str = "additional_special_tokens";
/// Those with names of the model's own.
const NAMED: &str = "extra_special_tokens";

/// `config` and `older` are the folder's `tokenizer_config.json` and `special_tokens_map.json`.
pub(super) fn kept(config: Keys, older: Keys, tokenizer_json: &str) -> Keys {
    #[derive(Default, Deserialize)]
    struct Tokenizer {
        added_tokens: Vec<Added>,
    }
    #[derive(Deserialize)]
    struct Added {
        content: String,
    }
    let Tokenizer { added_tokens } = serde_json::from_str(tokenizer_json).unwrap_or_default();
    let added = BTreeSet::from_iter(added_tokens.iter().map(|it| it.content.as_str()));
    // Naming any other text would add it to the tokenizer.
    let known = |token: &Value| text_of(token).filter(|it| added.contains(it)).map(Value::from);
    let mut keys = Keys::new();
    for (key, value) in older.into_iter().chain(config) {
        if BUILDING_KEYS.contains(&key.as_str()) || key.starts_with('_') || key.ends_with("_file") {
            continue;
        }
        match value {
            Value::Null => {}
            // transformers writes 10^30 for a tokenizer without a limit.
            Value::Number(length) if key == "model_max_length" && length.is_f64() => {}
            Value::Array(tokens) if key.ends_with("_special_tokens") => {
                let tokens = Vec::from_iter(tokens.iter().filter_map(known));
                keys.extend((!tokens.is_empty()).then(|| (UNNAMED.into(), tokens.into())));
            }
            Value::Object(tokens) if key.ends_with("_special_tokens") => {
                for (name, token) in tokens.iter().filter_map(|(name, it)| Some((name, known(it)?))) {
                    keys.entry(NAMED).or_insert(Value::Null)[name] = token;
                }
            }
            // The post-processor, which an export keeps too, adds this one.
            token if key == "bos_token" => keys.extend(text_of(&token).map(|it| (key, it.into()))),
            token if key.ends_with("_token") && text_of(&token).is_some() => {
                keys.extend(known(&token).map(|it| (key, it)));
            }
            value => _ = keys.insert(key, value),
        }
    }
    keys
}

/// Sets one of those keys in an export's `config`. A token that the data has named stays, since its chat template has used that.
pub(super) fn add(config: &mut Value, key: &str, value: Value) {
    match value {
        Value::Object(tokens) if key == NAMED => {
            for (name, token) in tokens {
                let own = config.get(&name).or(config[NAMED].get(&name)).cloned();
                config[NAMED][name] = own.unwrap_or(token);
            }
        }
        _ if key.ends_with("_token") && config.get(key).is_some() => {}
        value => config[key] = value,
    }
}

fn text_of(token: &Value) -> Option<&str> {
    token.as_str().or(token["content"].as_str())
}
