//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::{DataError, TOKENIZER_FILE};

pub(super) struct Pretrained {
    /// Of `tokenizer.json`.
    pub path: PathBuf,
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
        let legacy = match config.get("added_tokens_decoder") {
            None => read_json(&path.with_file_name("special_tokens_map.json"))?,
            Some(_) => Value::Null,
        };
        let places = [&config, &legacy].into_iter().flat_map(|file| {
            let among_other_keys = entries(file).filter(|(name, _)| name.ends_with("_token"));
            let own = ["model_specific_special_tokens", "extra_special_tokens"].map(|key| &file[key]);
            among_other_keys.chain(own.into_iter().flat_map(entries))
        });
        // The last place that has a name counts, even if its token is null.
        let tokens = BTreeMap::from_iter(places).into_iter().filter_map(|(name, token)| {
            let text = token.as_str().or(token["content"].as_str())?;
            Some((name.clone(), text.to_owned()))
        });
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

fn entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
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
