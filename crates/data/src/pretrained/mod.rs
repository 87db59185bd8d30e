//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

mod added_tokens;
mod classes;
mod copy;
mod files;

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::Value;

use self::added_tokens::{Declared, entries, text_of};
pub use self::classes::has_rules_of;
use self::classes::{Class, with_mistrals_mended_pattern};
pub use self::copy::copy_tokenizer;
use self::files::TEMPLATE_FILE;
pub use self::files::{
    BPE_FILES, CONFIG_FILE, CONVERSION, TEMPLATES_FOLDER, TOOL_USE_FILE, UNREAD_FILES, from_bpe_files,
    is_of_a_tokenizer, is_older_vocabulary, names_in,
};
use crate::special_tokens::added_token;
use crate::{DataError, TOKENIZER_FILE};

#[cfg_attr(not(feature = "prepare"), allow(dead_code, reason = "only preparing data reads every field"))]
pub(crate) struct Pretrained {
    /// Of `tokenizer.json`.
    pub path: PathBuf,
    /// With the tokens that only the other files declare.
    pub json: Vec<u8>,
    /// The special tokens, by names such as `eos_token`.
    pub tokens: BTreeMap<String, String>,
    pub chat_template: Option<String>,
    pub tool_use_template: Option<String>,
    /// Whether transformers builds it anew by a class, and so reads its numbers as Python does.
    pub has_class: bool,
}

impl Pretrained {
    /// `named` is a `tokenizer.json`, or a folder that has one or the older files of a BPE.
    pub fn read(named: &Path) -> Result<Self, DataError> {
        let path = if named.is_dir() { named.join(TOKENIZER_FILE) } else { named.to_owned() };
        let config = read_json(&path.with_file_name(CONFIG_FILE))?;
        // The file may be another program's, and transformers could then not load the folder at all.
        let model = read_json(&path.with_file_name("config.json")).unwrap_or_default();
        let json = match fs::read(&path) {
            Err(error) if error.kind() == ErrorKind::NotFound && named.is_dir() => {
                from_older_files(named, &config, &model)?.ok_or(error)
            }
            read => read,
        };
        let json = json.map_err(DataError::io(&path))?;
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
        let class = class_at(&path, &config, &model, &json);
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
        let described: Value = serde_json::from_slice(&json).unwrap_or_default();
        let is_added =
            |token: &Value| text_of(token).is_some_and(|text| added_token(&described, text).is_some());
        let tokens = named.into_iter().chain(defaults.into_iter().filter(|(_, token)| is_added(token)));
        let tokens = tokens.filter_map(|(name, token)| Some((name.clone(), text_of(token)?.to_owned())));
        let templates = &config["chat_template"];
        let listed = |name: &str| {
            let entry = templates.as_array()?.iter().find(|entry| entry["name"] == name)?;
            entry["template"].as_str()
        };
        let file = |name: &str| read_if_present(&path.with_file_name(name));
        let (chat_template, tool_use_template) = match (file(TEMPLATE_FILE)?, file(TOOL_USE_FILE)?) {
            (None, None) => {
                let default = listed("default").or(templates.as_str());
                (default.map(str::to_owned), listed("tool_use").map(str::to_owned))
            }
            files => files,
        };
        Ok(Self {
            tokens: tokens.collect(),
            chat_template,
            tool_use_template,
            has_class: class.is_some(),
            path,
            json,
        })
    }
}

/// The class that transformers takes for the tokenizer `json` at `path`, unless it takes that as it is.
fn class_at<'a>(path: &Path, config: &'a Value, model: &'a Value, json: &[u8]) -> Option<Class<'a>> {
    // transformers learns the name only through the model's configuration.
    let name = model.get("model_type").map(|_| name_in_transformers(path)).unwrap_or_default();
    Class::of_folder(config, model, json).filter(|it| !it.is_overruled_for(&name))
}

/// Whether the class of `folder` pads on the left by default, given its `tokenizer_config.json`, `config.json` and `tokenizer.json`.
pub fn pads_left(folder: &Path, config: &Value, model: &Value, json: &[u8]) -> bool {
    class_at(&folder.join(TOKENIZER_FILE), config, model, json).is_some_and(|class| class.pads_left())
}

/// What `from_pretrained` would be given for the folder of `file`. The cache of models has it in `OWNER/NAME/COMMIT`.
fn name_in_transformers(file: &Path) -> String {
    let folder = file.parent().unwrap_or(file).to_string_lossy();
    match Vec::from_iter(folder.split('/'))[..] {
        [.., owner, name, commit]
            if commit.len() == 40 && commit.bytes().all(|it| it.is_ascii_hexdigit()) =>
        {
            format!("{owner}/{name}")
        }
        _ => folder.into_owned(),
    }
}

/// What stands for the `tokenizer.json` that `folder` lacks. `None` if it has no vocabulary at all.
fn from_older_files(folder: &Path, config: &Value, model: &Value) -> Result<Option<Vec<u8>>, DataError> {
    let Some(older) = BPE_FILES.into_iter().chain(UNREAD_FILES).find(|name| folder.join(name).exists())
    else {
        return Ok(None);
    };
    let [vocab, merges] = BPE_FILES.map(|name| read_if_present(&folder.join(name)));
    let json = vocab?.zip(merges?).and_then(|(vocab, merges)| from_bpe_files(&vocab, &merges).ok());
    // Only a class says how such files split text, and only with them does transformers heed these keys.
    let adds_tokens = ["add_bos_token", "add_eos_token"].iter().any(|key| config[key] == true);
    let json = json.filter(|json| Class::of_folder(config, model, json).is_some() && !adds_tokens);
    let refusal =
        || DataError::bad_input(folder, format!("has {older} and no {TOKENIZER_FILE}; {CONVERSION}"));
    json.map(Some).ok_or_else(refusal)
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
