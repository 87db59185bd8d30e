//! What the folder of a job's initial weights declared beside them, such as its context length and how to generate text.
//!
//! Invariants:
//! - It is read once, when the job is submitted, and is stored with the job. Only a large side file is not.
//! - An export keeps every key, except those that describe the folder's own files and those that the job has changed.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};
use serde_json::{Map, Value, json};

use crate::RopeScaling;
use crate::hugging_face::{TEXT, joined, plain_config};
use crate::weights::export::pretty;
use crate::weights::same_config::scales_rope;
use crate::weights::side_files::SideFiles;
use crate::weights::untrained::PREDICTION_KEYS;
use crate::weights::{
    ExportFile, FolderError, ModelFolder, OpenFile, UntrainedFile, parse_json, tokenizer_keys,
};

type Keys = Map<String, Value>;

/// A quarter of what a stored job file may hold.
const BYTES_MAX: usize = 64 << 10;
const TEMPLATE_FILE: &str = "chat_template.jinja";
/// The names that published models give their chat templates. A data set stores the first two.
const DEFAULT: &str = "default";
const TOOL_USE: &str = "tool_use";
const RAG: &str = "rag";
const TEMPLATE: &str = "chat_template";
/// In the `config.json` of an export, the hosts that helped compute its weights and were found faulty. Like every key that
/// begins with an underscore, it is compared with nothing, and no export takes it over from its base.
pub const SUSPECT_KEY: &str = "_trimtab_suspect_hosts";
const CONTEXT: &str = "max_position_embeddings";
pub(super) const EOS: &str = "eos_token_id";
/// These describe the files of a folder, and not its model.
const FILE_KEYS: [&str; 6] =
    ["architectures", "auto_map", "dtype", "tie_word_embeddings", "transformers_version", "trimtab"];

/// The settings of the model that a job starts from. Each is the text of a JSON object, since TOML has no null.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct BaseModel {
    config: Option<String>,
    generation_config: Option<String>,
    tokenizer_config: Option<String>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    side_files: Option<String>,
    /// Only for a job with adapters.
    pub adapted: Option<AdaptedFolder>,
}

/// The model that exported adapters are loaded into.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct AdaptedFolder {
    /// Where it was.
    pub path: PathBuf,
    /// Its base of RoPE, which a fork may change.
    pub rope_theta: f64,
    /// Its scaling of RoPE, as a list of none or one, once a fork has changed that.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub rope_scaling: Option<Vec<RopeScaling>>,
}

impl BaseModel {
    /// The data's chat templates take the place of the folder's of those names. `path` is where the job finds the folder, and
    /// `pads_left` is the default of its tokenizer's class. `template_files` are the names in its subfolder of templates.
    pub fn read(
        folder: &ModelFolder,
        path: &Path,
        data_has_template: bool,
        pads_left: bool,
        template_files: &[String],
    ) -> Result<Self, FolderError> {
        let older = folder.text_in("special_tokens_map.json")?;
        let mut tokenizer = tokenizer_keys::kept(
            folder.keys_in(ExportFile::TokenizerConfig)?.unwrap_or_default(),
            keys(&older),
            &folder.text_in(ExportFile::Tokenizer.name())?.unwrap_or_default(),
        );
        if pads_left {
            tokenizer.entry("padding_side").or_insert(json!("left"));
        }
        // A bucket may forbid listing, so the usual names are always tried.
        let listed = BTreeSet::from_iter(template_files.iter().filter_map(|it| it.strip_suffix(".jinja")));
        let others =
            [TOOL_USE, RAG].into_iter().chain(listed.into_iter().filter(|it| ![TOOL_USE, RAG].contains(it)));
        let others = others.map(|name| (name, format!("additional_chat_templates/{name}.jinja")));
        let mut named = Vec::new();
        for (name, file) in [(DEFAULT, TEMPLATE_FILE.to_owned())].into_iter().chain(others) {
            named.extend(folder.text_in(&file)?.map(|it| json!({"name": name, "template": it})));
        }
        match &named[..] {
            [] => {}
            [only] if only["name"] == DEFAULT => {
                _ = tokenizer.insert(TEMPLATE.into(), only["template"].clone())
            }
            _ => _ = tokenizer.insert(TEMPLATE.into(), json!(named)),
        }
        if data_has_template && let Some(Value::Array(mut named)) = tokenizer.remove(TEMPLATE) {
            named.retain(|it| it["name"] != DEFAULT && it["name"] != TOOL_USE);
            tokenizer.extend((!named.is_empty()).then(|| (TEMPLATE.into(), json!(named))));
        }
        // `tokenizer.json` marks these as special too, so a long list is no reason to refuse the folder.
        if tokenizer.get(tokenizer_keys::UNNAMED).is_some_and(|it| it.to_string().len() > BYTES_MAX / 8) {
            tokenizer.remove(tokenizer_keys::UNNAMED);
        }
        let texts = [
            folder
                .keys_in(ExportFile::Config)?
                .and_then(|keys| plain_config(keys.into()).as_object().cloned()),
            folder.keys_in(ExportFile::GenerationConfig)?,
            Some(tokenizer).filter(|keys| !keys.is_empty()),
        ]
        .map(|keys| keys.map(|keys| Value::Object(keys).to_string()));
        let bytes: usize = texts.iter().flatten().map(String::len).sum();
        if bytes > BYTES_MAX {
            return Err(folder.error(format!(
                "has {bytes} bytes in its config.json, generation_config.json and tokenizer's settings, and a job keeps at \
                 most {BYTES_MAX} for its exports; shorten them"
            )));
        }
        let [config, generation_config, tokenizer_config] = texts;
        let side_files =
            SideFiles::read(folder, path.into(), !data_has_template)?.map(|it| json!(it).to_string());
        Ok(Self { config, generation_config, tokenizer_config, side_files, adapted: None })
    }

    /// Reads the untrained tensors of the folder at the canonical `path`, so that exports can have them.
    pub fn note_untrained(&mut self, file: Option<UntrainedFile>, path: &Path) -> Result<(), FolderError> {
        let stored = self.side_files.as_ref().map(|_| self.stored_side_files());
        let mut side_files = stored.unwrap_or_else(|| SideFiles::none_in(path.into()));
        side_files.untrained = file.map(UntrainedFile::hashes).transpose()?;
        self.side_files = Some(json!(side_files).to_string());
        Ok(())
    }

    /// The file of those tensors, if there were any, and the hash that it must have. The job's model has those that are `used`.
    pub fn untrained(
        &self,
        used: &BTreeSet<String>,
        open: OpenFile,
    ) -> Result<Option<(UntrainedFile, String)>, FolderError> {
        self.stored_side_files().untrained(used, open)
    }

    /// The `config.json` of an export that has those tensors, given that of one without them.
    pub fn with_prediction_layers(&self, config_json: &[u8]) -> Vec<u8> {
        let (mut config, declared) =
            (parse_json(config_json).unwrap_or_default(), Value::from(keys(&self.config)));
        for key in PREDICTION_KEYS.iter().flat_map(|key| [format!("/{key}"), format!("/{TEXT}/{key}")]) {
            if let Some((ours, theirs)) = config.pointer_mut(&key).zip(declared.pointer(&key)) {
                ours.clone_from(theirs);
            }
        }
        pretty(&config)
    }

    /// Whether it has stored anything of the tokenizer's post-processor or of side files. Earlier releases did not.
    pub fn has_side_files(&self) -> bool {
        self.side_files.is_some()
    }

    /// The faulty hosts that its `config.json` names.
    pub fn suspect_hosts(&self) -> Vec<String> {
        let hosts = self.config.as_ref().filter(|text| text.contains(SUSPECT_KEY));
        let hosts = hosts.and_then(|_| keys(&self.config).remove(SUSPECT_KEY));
        hosts.and_then(|it| serde_json::from_value(it).ok()).unwrap_or_default()
    }

    /// Whether it declares another type for its weights than bfloat16.
    pub fn declares_finer_weights(&self) -> bool {
        let config = keys(&self.config);
        ["dtype", "torch_dtype"]
            .iter()
            .filter_map(|key| config.get(*key)?.as_str())
            .any(|it| it != "bfloat16")
    }

    /// Whether it may lack something that earlier releases did not store.
    pub fn may_be_incomplete(&self) -> bool {
        !self.stored_side_files().has_all_tokenizer_keys
    }

    /// With that, if `again` was read from the folder of the same model.
    pub fn completed_from(&self, again: Self) -> Option<Self> {
        let mut tokenizer = keys(&again.tokenizer_config);
        tokenizer.extend(keys(&self.tokenizer_config));
        let tokenizer_config = Some(Value::Object(tokenizer).to_string());
        let side_files = self.side_files.clone().or(again.side_files);
        (again.config == self.config).then(|| Self { tokenizer_config, side_files, ..self.clone() })
    }

    /// Where its folder is, if an export needs to know.
    pub fn folder(&self) -> Option<PathBuf> {
        let of_side_files = self.side_files.as_ref().map(|_| self.stored_side_files().folder);
        of_side_files.or_else(|| Some(self.adapted.as_ref()?.path.clone()))
    }

    /// For a folder that now has this canonical `path`. What is read there must still have its hash.
    pub fn move_to(&mut self, path: &Path) {
        if self.folder().is_none_or(|folder| folder == path) {
            return;
        }
        if self.side_files.is_some() {
            let mut side_files = self.stored_side_files();
            side_files.folder = path.into();
            self.side_files = Some(json!(side_files).to_string());
        }
        self.adapted.iter_mut().for_each(|adapted| adapted.path = path.into());
    }

    /// The JSON of its tokenizer's post-processor, which puts tokens such as BOS around a text, if it has a tokenizer.
    pub fn post_processor(&self) -> Option<String> {
        self.stored_side_files().post_processor
    }

    /// The contents of one of its [side files](super::side_files), if it had that.
    pub fn side_file(&self, name: &str, open: &OpenFile) -> Result<Option<Vec<u8>>, FolderError> {
        self.stored_side_files().contents(name, open)
    }

    fn stored_side_files(&self) -> SideFiles {
        self.side_files.as_ref().and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
    }

    /// For a fork that changes RoPE's base, wherever this version of `config.json` has that.
    pub fn set_rope_theta(&mut self, theta: f64) {
        let mut config = Value::Object(self.keys_of_language_model());
        let by_type = ["/rope_parameters/sliding_attention"];
        let has_types = config.pointer(by_type[0]).is_some();
        for table in if has_types { &by_type[..] } else { &["/rope_parameters", "/rope_scaling", ""] } {
            if let Some(Value::Object(table)) = config.pointer_mut(table) {
                table.insert("rope_theta".into(), json!(theta));
            }
        }
        self.set_keys_of_language_model(config);
    }

    fn keys_of_language_model(&self) -> Keys {
        let whole = keys(&self.config);
        whole.get(TEXT).and_then(Value::as_object).cloned().unwrap_or(whole)
    }

    fn set_keys_of_language_model(&mut self, config: Value) {
        let mut whole = Value::Object(keys(&self.config));
        *(if whole[TEXT].is_object() { &mut whole[TEXT] } else { &mut whole }) = config;
        self.config = Some(whole.to_string());
    }

    /// For a fork that changes the scaling of RoPE from `old`, and trains on sequences of `seq_len`.
    pub fn set_rope_scaling(&mut self, old: Option<RopeScaling>, new: Option<RopeScaling>, seq_len: usize) {
        let mut config = self.keys_of_language_model();
        let scaling = new.map_or(json!({ "rope_type": "default" }), |it| json!(it));
        for name in ["rope_parameters", "rope_scaling"] {
            // The export has its own in place of an empty one.
            let Some(Value::Object(mut table)) = config.remove(name).filter(|it| *it != json!({})) else {
                continue;
            };
            table.retain(|key, _| {
                ["rope_theta", "partial_rotary_factor"].contains(&key.as_str()) || key.starts_with("mrope_")
            });
            config.insert(name.into(), joined(table.into(), scaling.clone()));
        }
        let stretched = scaling["original_max_position_embeddings"].as_f64().zip(scaling["factor"].as_f64());
        let stretched = stretched.map_or(0, |(context, factor)| (context * factor) as u64);
        let declared = config.get(CONTEXT).and_then(Value::as_u64).unwrap_or(0);
        config.insert(CONTEXT.into(), json!(declared.max(stretched).max(seq_len as u64)));
        self.set_keys_of_language_model(config.into());
        if let Some(adapted) = &mut self.adapted {
            adapted.rope_scaling.get_or_insert(Vec::from_iter(old));
        }
    }

    /// Adds to the `config.json` of a job that trains on sequences of `seq_len`. Submission has checked that the two
    /// compute the same, if they are of one class.
    pub(super) fn add_to_config(&self, config: &mut Value, seq_len: usize) {
        Self::add_keys(keys(&self.config), config, seq_len);
    }

    fn add_keys(mut declared: Keys, config: &mut Value, seq_len: usize) {
        if let Some(Value::Object(text)) = declared.remove(TEXT) {
            // The job's class may be only the language model of the folder's.
            if config.get(TEXT).is_none() && text.get("model_type") == config.get("model_type") {
                return Self::add_keys(text, config, seq_len);
            } else if let Some(ours) = config.get_mut(TEXT).filter(|it| it.is_object()) {
                Self::add_keys(text, ours, seq_len);
            }
        }
        let is_same_class = declared.get("model_type") == config.get("model_type");
        // A scaled RoPE may derive its frequencies from the context length.
        let trained_len = if scales_rope(&declared) { 0 } else { seq_len as u64 };
        for (key, value) in declared {
            let is_ours = FILE_KEYS.contains(&key.as_str())
                || key.starts_with('_')
                || config.pointer("/trimtab/args").is_some_and(|args| args.get(&key).is_some());
            if is_ours || !(is_same_class || key == CONTEXT || key.ends_with("_token_id")) {
                continue;
            }
            config[&key] = match key.as_str() {
                CONTEXT => value.as_u64().map_or(value, |length| json!(length.max(trained_len))),
                "torch_dtype" => json!("float32"),
                key if PREDICTION_KEYS.contains(&key) && !value.is_null() => {
                    config.get(key).cloned().unwrap_or(json!(0))
                }
                _ => value,
            };
        }
    }

    /// The keys of its `generation_config.json`, if it has that file.
    pub(super) fn generation_config(&self) -> Option<Value> {
        self.generation_config.is_some().then(|| keys(&self.generation_config).into())
    }

    /// The value of `eos_token_id` in its `config.json`. As in transformers, the language model's counts if the top has none.
    pub(super) fn stop_tokens(&self) -> Value {
        let of_top = keys(&self.config).remove(EOS).filter(|it| !it.is_null());
        of_top.or_else(|| self.keys_of_language_model().remove(EOS)).unwrap_or_default()
    }

    pub(super) fn add_to_tokenizer_config(&self, config: &mut Value) {
        for (key, value) in keys(&self.tokenizer_config) {
            match (key.as_str(), value, config.get(&key)) {
                (TEMPLATE, Value::Array(others), Some(own))
                    if others.iter().all(|it| it["name"] != DEFAULT) =>
                {
                    let alone = || vec![json!({"name": DEFAULT, "template": own})];
                    config[key] = json!([own.as_array().cloned().unwrap_or_else(alone), others].concat());
                }
                (_, value, _) => tokenizer_keys::add(config, &key, value),
            }
        }
    }
}

fn keys(text: &Option<String>) -> Keys {
    text.as_ref().and_then(|text| serde_json::from_str(text).ok()).unwrap_or_default()
}
