//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::Value;

use crate::{DataError, TOKENIZER_FILE};

pub(super) struct Pretrained {
    /// Of `tokenizer.json`.
    pub path: PathBuf,
    pub json: Vec<u8>,
    pub eos_token: Option<String>,
    pub bos_token: Option<String>,
    pub chat_template: Option<String>,
}

impl Pretrained {
    /// `named` is a `tokenizer.json`, or a folder that has one.
    pub fn read(named: &Path) -> Result<Self, DataError> {
        let path = if named.is_dir() { named.join(TOKENIZER_FILE) } else { named.to_owned() };
        let json = fs::read(&path).map_err(DataError::io(&path))?;
        let config_path = path.with_file_name("tokenizer_config.json");
        let config: Value = serde_json::from_str(read_if_present(&config_path)?.as_deref().unwrap_or("{}"))
            .map_err(|error| {
            DataError::bad_input(&config_path, format!("is not JSON ({error}); repair it"))
        })?;
        // Older versions of transformers write a token as an object, and several templates as a list.
        let token = |key| config[key].as_str().or(config[key]["content"].as_str()).map(str::to_owned);
        let templates = &config["chat_template"];
        let default = templates.as_array().into_iter().flatten().find(|entry| entry["name"] == "default");
        let inline = default.map_or(templates, |entry| &entry["template"]).as_str().map(str::to_owned);
        let chat_template = read_if_present(&path.with_file_name("chat_template.jinja"))?.or(inline);
        Ok(Self { eos_token: token("eos_token"), bos_token: token("bos_token"), chat_template, path, json })
    }
}

fn read_if_present(path: &Path) -> Result<Option<String>, DataError> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => text.map(Some).map_err(DataError::io(path)),
    }
}
