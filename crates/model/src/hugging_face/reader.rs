//! Reads the keys of a `config.json`, and remembers which it has read.
//!
//! Invariant: no key is ignored unless it is known to change nothing. transformers heeds keys that a class does not
//! declare, so one that is unknown here may change the model.

use std::collections::BTreeSet;

use serde::de::DeserializeOwned;
use serde_json::{Value, json};

use super::quantization;
use crate::LayerType;
use crate::torch::STOCK_CODE;
use crate::weights::same_config::{are_equal, is_ignored};

/// Keys of published or resaved files that change nothing in the logits of any family.
const IDLE_KEYS: [&str; 14] = [
    "chunk_size_feed_forward",
    "do_sample",
    "gradient_checkpointing",
    "max_length",
    "num_mtp_layers",
    "problem_type",
    "repetition_penalty",
    "temperature",
    "tokenizer_class",
    "top_k",
    "top_p",
    "unsloth_fixed",
    "unsloth_version",
    "use_grouped_mm",
];
const ONLY_KNOWN_KEYS: &str = "no key that it does not know";

/// A `config.json` that does not describe a model that the built-in engine trains.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("config.json has {key} = {found:.200}{}", self.remedy())]
pub struct Unsupported {
    pub(super) key: String,
    found: String,
    needed: String,
}

impl Unsupported {
    fn remedy(&self) -> String {
        if self.key == quantization::KEY {
            return format!("; {}", quantization::READABLE_WEIGHTS);
        }
        format!(
            ", where the built-in engine needs {}: edit the file, or use the PyTorch engine with model.code = \
             \"{STOCK_CODE}\"",
            self.needed
        )
    }

    /// What the class asks for, without the remedy for a file.
    pub(crate) fn requirement(&self) -> String {
        if self.key == quantization::KEY {
            return format!("it has a {}{}", self.key, self.remedy());
        } else if self.needed == ONLY_KNOWN_KEYS {
            return format!(
                "its {} is a key that trimtab does not know; remove it if it changes nothing",
                self.key
            );
        }
        format!("its {} must be {}", self.key, self.needed)
    }
}

pub(crate) struct ConfigReader<'a> {
    json: &'a Value,
    read: BTreeSet<&'static str>,
    /// The first key that transformers may read otherwise.
    doubt: Option<Unsupported>,
}

impl<'a> ConfigReader<'a> {
    pub fn new(json: &'a Value) -> Self {
        Self { json, read: IDLE_KEYS.into(), doubt: None }
    }

    pub fn refuse(&self, key: &str, needed: &str) -> Unsupported {
        Unsupported { key: key.into(), found: self.json[key].to_string(), needed: needed.into() }
    }

    /// Refuses the file for a new job only.
    pub fn doubt(&mut self, key: &str, needed: &str) {
        self.doubt = self.doubt.take().or_else(|| Some(self.refuse(key, needed)));
    }

    /// Accepts any values of keys that change nothing in this family.
    pub fn pass_over(&mut self, keys: &[&'static str]) {
        self.read.extend(keys);
    }

    /// Whether the file has the key, with null as its value.
    pub fn is_null(&mut self, key: &'static str) -> bool {
        self.read.insert(key);
        self.json.get(key).is_some_and(Value::is_null)
    }

    /// `None` if the key is left out or null.
    pub fn get<T: DeserializeOwned>(&mut self, key: &'static str) -> Result<Option<T>, Unsupported> {
        self.read.insert(key);
        serde::Deserialize::deserialize(&self.json[key])
            .map_err(|_| self.refuse(key, "a value of another type"))
    }

    /// transformers assumes a default only for a key that is left out, so null is in doubt.
    pub fn or<T: DeserializeOwned>(&mut self, key: &'static str, default: T) -> Result<T, Unsupported> {
        if self.is_null(key) {
            self.doubt(key, "a value");
        }
        Ok(self.get(key)?.unwrap_or(default))
    }

    /// A size that is never assumed.
    pub fn size(&mut self, key: &'static str) -> Result<usize, Unsupported> {
        let size = self.get::<u32>(key).ok().flatten();
        size.map(|size| size as usize).ok_or_else(|| self.refuse(key, "a count"))
    }

    pub fn size_or(&mut self, key: &'static str, default: u32) -> Result<usize, Unsupported> {
        Ok(self.or(key, default)? as usize)
    }

    /// A size that has several names. Those that the file has must agree.
    pub fn size_of_any(&mut self, names: &[&'static str]) -> Result<usize, Unsupported> {
        let first = names.iter().find(|name| self.json.get(name).is_some()).unwrap_or(&names[0]);
        let size = self.size(first)?;
        self.pass_over(names);
        if let Some(other) = names.iter().find(|name| self.json.get(name).is_some_and(|it| *it != size)) {
            self.doubt(other, &format!("the value of {first}"));
        }
        Ok(size)
    }

    /// For a class whose layers have full attention or one `other` type, and are the `usual` ones unless the file lists them.
    pub fn layer_types(
        &mut self,
        other: LayerType,
        usual: Vec<LayerType>,
    ) -> Result<Vec<LayerType>, Unsupported> {
        let Some(listed) = self.get::<Vec<LayerType>>("layer_types")? else { return Ok(usual) };
        if listed.len() == usual.len()
            && listed.iter().all(|it| [LayerType::FullAttention, other].contains(it))
        {
            return Ok(listed);
        }
        Err(self.refuse("layer_types", &format!("\"full_attention\" or {} for each layer", json!(other))))
    }

    /// For a key of which only the default is implemented.
    pub fn require(&mut self, key: &'static str, default: impl Into<Value>) -> Result<(), Unsupported> {
        let default = default.into();
        let found = if default.is_null() {
            self.get(key)?.unwrap_or_default()
        } else {
            self.or(key, default.clone())?
        };
        if are_equal(&found, &default) { Ok(()) } else { Err(self.refuse(key, &default.to_string())) }
    }

    /// For a class whose `attention_bias` also gives the output projection a bias.
    pub fn require_plain_attention(&mut self) -> Result<(), Unsupported> {
        self.require("attention_bias", false)?;
        self.require("attention_dropout", 0.0)
    }

    /// Fails if a key is in doubt, or has not been read.
    pub fn finish(self) -> Result<(), Unsupported> {
        let mut keys = self
            .json
            .as_object()
            .into_iter()
            .flatten()
            .filter(|(_, value)| !value.is_null())
            .map(|(key, _)| key.as_str());
        let unknown = keys.find(|key| !self.read.contains(key) && !is_ignored(key));
        let unknown = unknown.map(|key| self.refuse(key, ONLY_KNOWN_KEYS));
        self.doubt.or(unknown).map_or(Ok(()), Err)
    }
}
