//! Gives a model's folder the tokenizer of another model.
//!
//! Invariant: transformers makes the same tokens with both folders. It chooses a tokenizer's class by the type of the
//! model too, so copies of the files alone may not do.

use std::fs::{self, File};
use std::io;
use std::path::Path;

use super::files::{CONFIG_FILE, is_of_a_tokenizer, is_older_vocabulary, names_in};
use super::{Pretrained, pads_left, read_json};
use crate::{DataError, TOKENIZER_FILE};

/// Copies the tokenizer of the folder `from`, if it has one. The folder `to` must have its `config.json` already.
pub fn copy_tokenizer(from: &Path, to: &Path) -> Result<(), DataError> {
    let mut names = names_in(from).map_err(DataError::io(from))?;
    names.retain(|name| is_of_a_tokenizer(name) || is_older_vocabulary(name));
    for name in &names {
        let (from, to) = (from.join(name), to.join(name));
        // `fs::copy` would also copy the permissions of a cache, which may be read-only.
        let mut source = File::open(&from).map_err(DataError::io(&from))?;
        fs::create_dir_all(to.with_file_name(""))
            .and_then(|()| io::copy(&mut source, &mut File::create(&to)?))
            .map_err(DataError::io(&to))?;
    }
    if !names.iter().any(|name| name == TOKENIZER_FILE || is_older_vocabulary(name)) {
        return Ok(());
    }
    let Pretrained { json, tokens, .. } = Pretrained::read(from)?;
    let config = read_json(&from.join(CONFIG_FILE))?;
    let is_left = |folder: &Path| {
        pads_left(folder, &config, &read_json(&folder.join("config.json")).unwrap_or_default(), &json)
    };
    if is_left(from) == is_left(to)
        && Pretrained::read(to).is_ok_and(|copy| copy.json == json && copy.tokens == tokens)
    {
        return Ok(());
    }
    let mut config = config.as_object().cloned().unwrap_or_default();
    if is_left(from) {
        config.entry("padding_side").or_insert("left".into());
    }
    for (name, text) in tokens.into_iter().filter(|(name, _)| name.ends_with("_token")) {
        config.entry(name).or_insert(text.into());
    }
    // Every version of transformers knows this name of the class that takes the file as it is.
    config.insert("tokenizer_class".into(), "PreTrainedTokenizerFast".into());
    config.entry("model_input_names").or_insert(["input_ids", "attention_mask"].into());
    // The file now has the mended pattern, and no code was copied.
    config.retain(|key, _| key != "fix_mistral_regex" && key != "auto_map");
    let config = format!("{:#}\n", serde_json::Value::Object(config)).into_bytes();
    for (name, contents) in [(TOKENIZER_FILE, json), (CONFIG_FILE, config)] {
        fs::write(to.join(name), contents).map_err(DataError::io(&to.join(name)))?;
    }
    Ok(())
}
