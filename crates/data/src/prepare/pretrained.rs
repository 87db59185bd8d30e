//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::added_tokens::{Declared, entries, text_of};
use crate::{DataError, TOKENIZER_FILE};

pub(super) struct Pretrained {
    /// Of `tokenizer.json`.
    pub path: PathBuf,
    /// With the tokens that only the other files declare.
    pub json: Vec<u8>,
    /// The special tokens, by names such as `eos_token`.
    pub tokens: BTreeMap<String, String>,
    pub chat_template: Option<String>,
    pub tool_use_template: Option<String>,
}

impl Pretrained {
    /// `named` is a `tokenizer.json`, or a folder that has one.
    pub fn read(named: &Path) -> Result<Self, DataError> {
        let path = if named.is_dir() { named.join(TOKENIZER_FILE) } else { named.to_owned() };
        let json = fs::read(&path).map_err(DataError::io(&path))?;
        let config = read_json(&path.with_file_name("tokenizer_config.json"))?;
        // Older versions of transformers keep tokens in a file of their own, write each as an object, and write several
        // templates as a list.
        let read_legacy = |name| match config.get("added_tokens_decoder") {
            None => read_json(&path.with_file_name(name)),
            Some(_) => Ok(Value::Null),
        };
        let (legacy, encoder) = (read_legacy("special_tokens_map.json")?, read_legacy("added_tokens.json")?);
        let places = [&config, &legacy].into_iter().flat_map(|file| {
            let among_other_keys = entries(file).filter(|(name, _)| name.ends_with("_token"));
            let own = ["model_specific_special_tokens", "extra_special_tokens"].map(|key| &file[key]);
            among_other_keys.chain(own.into_iter().flat_map(entries))
        });
        // The last place that has a name counts, even if its token is null.
        let named = BTreeMap::from_iter(places);
        let declared = Declared {
            decoder: &config["added_tokens_decoder"],
            encoder: &encoder,
            special: named.values().copied().chain(unnamed_tokens(&config, &legacy)).collect(),
            splits_special: config["split_special_tokens"] == true,
        };
        let json = declared.add_to(json).map_err(|problem| DataError::bad_input(&path, problem))?;
        let json = as_its_class_splits_text(json, &config, &path)?;
        let tokens =
            named.into_iter().filter_map(|(name, token)| Some((name.clone(), text_of(token)?.to_owned())));
        let templates = &config["chat_template"];
        let listed = |name: &str| {
            let entry = templates.as_array()?.iter().find(|entry| entry["name"] == name)?;
            entry["template"].as_str()
        };
        let file = |name| read_if_present(&path.with_file_name(name));
        let (chat_template, tool_use_template) =
            match (file("chat_template.jinja")?, file("additional_chat_templates/tool_use.jinja")?) {
                (None, None) => {
                    let default = listed("default").or(templates.as_str());
                    (default.map(str::to_owned), listed("tool_use").map(str::to_owned))
                }
                files => files,
            };
        Ok(Self { tokens: tokens.collect(), chat_template, tool_use_template, path, json })
    }
}

/// transformers' `LlamaTokenizer` replaces the normalizer of Llama 2's file, which marks the start of a text after every
/// special token. The model's type decides whether `AutoTokenizer` takes that class.
fn as_its_class_splits_text(file: Vec<u8>, config: &Value, path: &Path) -> Result<Vec<u8>, DataError> {
    let is_llama =
        matches!(config["tokenizer_class"].as_str(), Some("LlamaTokenizer" | "LlamaTokenizerFast"));
    let parts = is_llama.then(|| serde_json::from_slice::<BTreeMap<String, &RawValue>>(&file).ok()).flatten();
    let Some(mut parts) = parts else { return Ok(file) };
    let normalizer: Value =
        parts.get("normalizer").and_then(|it| serde_json::from_str(it.get()).ok()).unwrap_or_default();
    if !normalizer["normalizers"].as_array().into_iter().flatten().any(|it| it["type"] == "Prepend") {
        return Ok(file);
    }
    match read_json(&path.with_file_name("config.json"))?["model_type"].as_str() {
        None | Some("llama") => {}
        Some("mistral" | "mixtral" | "phi3" | "jamba") => return Ok(file),
        Some(_) => {
            let problem = "has a normalizer that transformers may replace for this type of model; load the folder with \
                           AutoTokenizer, and use what its save_pretrained writes";
            return Err(DataError::bad_input(path, problem));
        }
    }
    let scheme = match (config["add_prefix_space"] == false, config["legacy"] == true) {
        (true, _) => "never",
        (false, true) => "always",
        (false, false) => "first",
    };
    let metaspace =
        json!({ "type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": false });
    let metaspace = to_raw_value(&metaspace).expect("it is JSON");
    parts.extend([("normalizer".into(), RawValue::NULL), ("pre_tokenizer".into(), &*metaspace)]);
    Ok(serde_json::to_vec(&parts).expect("it is JSON"))
}

/// The special tokens without names. Of the four lists that the files may have, transformers heeds only some.
fn unnamed_tokens<'a>(config: &'a Value, legacy: &'a Value) -> Vec<&'a Value> {
    let lists =
        |file: &'a Value| ["extra_special_tokens", "additional_special_tokens"].map(|key| file.get(key));
    let ([extra, additional], [legacy_extra, legacy_additional]) = (lists(config), lists(legacy));
    let items = |list: Option<&'a Value>| list.and_then(Value::as_array).into_iter().flatten();
    let has_extra = extra.is_some_and(|it| entries(it).next().is_some()) || items(extra).next().is_some();
    let (extra, additional) = if has_extra { (extra, additional) } else { (additional.or(extra), None) };
    // An object holds named tokens, and leaves the place of the list to the older key.
    match legacy_extra.or(extra) {
        Some(Value::Array(_)) => items(extra).chain(items(legacy_extra)).collect(),
        Some(Value::Object(_)) | None => items(legacy_additional.or(additional)).collect(),
        Some(_) => Vec::new(),
    }
}

fn read_json(path: &Path) -> Result<Value, DataError> {
    serde_json::from_str(read_if_present(path)?.as_deref().unwrap_or("{}"))
        .map_err(|error| DataError::bad_input(path, format!("is not JSON ({error}); repair it")))
}

fn read_if_present(path: &Path) -> Result<Option<String>, DataError> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => text.map(Some).map_err(DataError::io(path)),
    }
}
