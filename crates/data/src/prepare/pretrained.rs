//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::Value;

use super::added_tokens::{Declared, entries, text_of};
use super::classes::{Class, with_mistrals_mended_pattern};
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
        // The file may be another program's, and transformers could then not load the folder at all.
        let model = read_json(&path.with_file_name("config.json")).unwrap_or_default();
        let class = Class::of_folder(&config, &model, &json);
        let defaults = class.iter().flat_map(Class::default_tokens);
        let defaults = BTreeMap::from_iter(defaults.filter(|(name, _)| !named.contains_key(name)));
        let unknown = named.iter().chain(&defaults).find(|(name, _)| **name == "unk_token");
        let unknown = unknown.and_then(|(_, token)| text_of(token));
        let declared = Declared {
            decoder: &config["added_tokens_decoder"],
            encoder: &encoder,
            special: named.values().copied().chain(unnamed_tokens(&config, &legacy)).collect(),
            implied: defaults.values().copied().collect(),
            splits_special: config["split_special_tokens"] == true,
        };
        let refuse = |problem| DataError::bad_input(&path, problem);
        let mut json = declared.add_to(json).map_err(refuse)?;
        if let Some(class) = &class {
            json = class.apply_to(json, unknown).map_err(refuse)?;
        }
        if config["fix_mistral_regex"] == true && path.with_file_name("config.json").exists() {
            json = with_mistrals_mended_pattern(&json, &model).unwrap_or(json);
        }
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
