//! `dataset.json`: the one file that names everything else in a data set.
//!
//! - It is written last, so a folder that has it is complete.
//! - It holds the hash of every other file, so its own hash is the data set's digest.

use std::fs::File;
use std::io::{self, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::DataError;

/// The tokenizer's file in a data set, in the format of Hugging Face's `tokenizers`.
pub const TOKENIZER_FILE: &str = "tokenizer.json";
/// The largest vocabulary.
pub const VOCAB_MAX: usize = 1 << 20;

pub(crate) const MANIFEST_FILE: &str = "dataset.json";
pub(crate) const FORMAT: u32 = 1;
pub(crate) const SOURCES_MAX: usize = 1024;
/// The fewest tokens that leave a held-out token and its successor.
pub(crate) const SOURCE_TOKENS_MIN: u64 = 40;
const SOURCE_TOKENS_MAX: u64 = 1 << 50;
const MANIFEST_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub format: u32,
    pub vocab: usize,
    #[serde(with = "hex")]
    pub tokenizer_blake3: blake3::Hash,
    /// Sorted by name, so that the order of `--source` flags changes nothing.
    pub sources: Vec<SourceEntry>,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SourceEntry {
    pub name: String,
    pub tokens: u64,
    #[serde(with = "hex")]
    pub blake3: blake3::Hash,
}

impl Manifest {
    pub fn read(folder: &Path) -> Result<Self, DataError> {
        let path = folder.join(MANIFEST_FILE);
        if !path.is_file() {
            return Err(DataError::NotPrepared(folder.to_owned()));
        }
        let text = File::open(&path).and_then(|file| io::read_to_string(file.take(MANIFEST_BYTES_MAX)));
        let text = text.map_err(|error| DataError::damaged(&path, format!("cannot be read ({error})")))?;
        let manifest: Self = serde_json::from_str(&text)
            .map_err(|error| DataError::damaged(&path, format!("is not a data set's manifest ({error})")))?;
        if manifest.format != FORMAT {
            let problem = format!("has format {}, and this program reads format {FORMAT}", manifest.format);
            return Err(DataError::damaged(&path, problem));
        }
        if !manifest.is_plausible() {
            return Err(DataError::damaged(&path, "has been changed"));
        }
        Ok(manifest)
    }

    fn is_plausible(&self) -> bool {
        (1..=VOCAB_MAX).contains(&self.vocab)
            && (1..=SOURCES_MAX).contains(&self.sources.len())
            && self.sources.is_sorted_by(|a, b| a.name < b.name)
            && self.sources.iter().all(|source| {
                is_source_name(&source.name)
                    && (SOURCE_TOKENS_MIN..=SOURCE_TOKENS_MAX).contains(&source.tokens)
            })
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a manifest holds only strings and integers") + "\n"
    }

    pub fn digest(&self) -> blake3::Hash {
        blake3::hash(self.to_json().as_bytes())
    }
}

/// Names become file names and TOML keys, so they keep to what both take bare.
pub(crate) fn is_source_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c))
}

mod hex {
    use serde::{Deserialize, Deserializer, Serializer, de::Error};

    pub fn serialize<S: Serializer>(hash: &blake3::Hash, serializer: S) -> Result<S::Ok, S::Error> {
        serializer.serialize_str(&hash.to_hex())
    }

    pub fn deserialize<'de, D: Deserializer<'de>>(deserializer: D) -> Result<blake3::Hash, D::Error> {
        String::deserialize(deserializer)?.parse().map_err(D::Error::custom)
    }
}
