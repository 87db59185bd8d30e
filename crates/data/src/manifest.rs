//! `dataset.json`: the one file that names everything else in a data set.
//!
//! - It is written last, so a folder that has it is complete.
//! - It holds the hash of every other file, so its own hash is the data set's digest.
//! - What a format added is left out where it is unused, so a data set of an earlier format keeps its digest.
//! - `turn_openers` is no part of the digest, since earlier versions ignore that key. It follows from the template.
//! - Nor are a source's `preparer` and `has_unmarked_ends`, so the same tokens are the same data set whichever release made them.

use std::collections::BTreeMap;
use std::io::{ErrorKind, Read};
use std::path::Path;

use serde::{Deserialize, Serialize};

use crate::encoding::Encoding;
use crate::{DataError, Opener, SpecialTokens};

/// The tokenizer's file in a data set, in the format of Hugging Face's `tokenizers`.
pub const TOKENIZER_FILE: &str = "tokenizer.json";
/// The largest vocabulary.
pub const VOCAB_MAX: usize = 1 << 20;

pub(crate) const MANIFEST_FILE: &str = "dataset.json";
/// Format 2 added special tokens and loss masks, and format 3 the index of a source's conversations.
const FORMAT_MAX: u32 = 3;
/// The version of the rules by which files become tokens. Raise it with each fix to those, and say in `doubts.rs` what it was.
pub(crate) const PREPARER: u32 = 2;
pub(crate) const SOURCES_MAX: usize = 1024;
/// The fewest tokens that leave a held-out token and its successor.
pub(crate) const SOURCE_TOKENS_MIN: u64 = 40;
const SOURCE_TOKENS_MAX: u64 = 1 << 50;
/// As for the files of a model folder.
pub(crate) const TOKENIZER_BYTES_MAX: u64 = 100_000_000;
pub(crate) const MANIFEST_BYTES_MAX: u64 = 1 << 20;

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct Manifest {
    pub format: u32,
    pub vocab: usize,
    #[serde(with = "hex")]
    pub tokenizer_blake3: blake3::Hash,
    /// Sorted by name, so that the order of `--source` flags changes nothing.
    pub sources: Vec<SourceEntry>,
    #[serde(flatten)]
    pub special_tokens: SpecialTokens,
    /// All that the user's tokenizer names, as in `pad_token`, whether or not this data uses them. The digest leaves them out,
    /// and earlier releases did not record them.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub named_tokens: Option<BTreeMap<String, String>>,
    /// Whether the scores of its Unigram tokenizer were read exactly, so that further sources can be. It is no part of the digest.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_exact_scores: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct SourceEntry {
    pub name: String,
    pub tokens: u64,
    #[serde(with = "hex")]
    pub blake3: blake3::Hash,
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub loss_mask: bool,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub index: Option<IndexEntry>,
    /// The [`PREPARER`] that made it. Earlier releases recorded none.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub preparer: Option<u32>,
    /// Whether it was made of records that no token sets apart.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_unmarked_ends: bool,
}

/// The file with an [`index_entry`](crate::packing::index_entry) for each of a source's conversations.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub(crate) struct IndexEntry {
    pub conversations: u64,
    #[serde(with = "hex")]
    pub blake3: blake3::Hash,
}

/// A file of integers, and the file with the checksums of its pages.
#[derive(Clone, Debug)]
pub(crate) struct Array {
    pub name: String,
    pub sums_name: String,
    pub encoding: Encoding,
    pub values: u64,
    pub blake3: blake3::Hash,
}

impl Array {
    /// A source's tokens, before any is written.
    pub fn tokens(source: &str, encoding: Encoding) -> Self {
        let (name, sums_name) = (format!("{source}.tokens"), format!("{source}.sums"));
        Self { name, sums_name, encoding, values: 0, blake3: blake3::hash(&[]) }
    }

    /// A source's index, likewise.
    pub fn index(source: &str) -> Self {
        let name = format!("{source}.index");
        Self { name: name.clone(), ..Self::tokens(&name, Encoding::WORDS) }
    }

    pub fn bytes(&self) -> u64 {
        self.values * self.encoding.token_bytes() as u64
    }
}

impl Manifest {
    pub fn read(folder: &Path, opener: &Opener) -> Result<Self, DataError> {
        let path = folder.join(MANIFEST_FILE);
        if !opener.is_file(&path) {
            return Err(DataError::NotPrepared(folder.to_owned()));
        }
        let mut json = Vec::new();
        let read = opener.open(&path).and_then(|file| file.take(MANIFEST_BYTES_MAX).read_to_end(&mut json));
        read.map_err(|error| match error.kind() {
            ErrorKind::NotFound => DataError::NotPrepared(folder.to_owned()),
            _ => DataError::damaged(&path, format!("cannot be read ({error})")),
        })?;
        Self::parse(&json, &path)
    }

    /// `path` is where `json` came from, for messages.
    pub fn parse(json: &[u8], path: &Path) -> Result<Self, DataError> {
        // serde would quote the start of any other file, and a link may lead a host to one that the job's owner must not read.
        if !json.trim_ascii_start().starts_with(b"{") {
            return Err(DataError::damaged(path, "is not a data set's manifest"));
        }
        let manifest: Self = serde_json::from_slice(json)
            .map_err(|error| DataError::damaged(path, format!("is not a data set's manifest ({error})")))?;
        if manifest.format > FORMAT_MAX {
            let problem =
                format!("has format {}, and this program reads formats up to {FORMAT_MAX}", manifest.format);
            return Err(DataError::damaged(path, problem));
        }
        if !manifest.is_plausible() {
            return Err(DataError::damaged(path, "has been changed"));
        }
        Ok(manifest)
    }

    /// The oldest format that can say all this. Older programs refuse a newer one, and so never ignore a mask.
    pub fn oldest_format(&self) -> u32 {
        let is_plain = self.special_tokens == SpecialTokens::default()
            && self.sources.iter().all(|source| !source.loss_mask);
        let has_index = self.sources.iter().any(|source| source.index.is_some());
        if has_index {
            3
        } else if is_plain {
            1
        } else {
            2
        }
    }

    /// Each source's tokens, under its own number, and then the indices of those that have one.
    pub fn arrays(&self) -> Vec<Array> {
        let tokens = self.sources.iter().map(|source| {
            let empty = Array::tokens(&source.name, Encoding::new(self.vocab, source.loss_mask));
            Array { values: source.tokens, blake3: source.blake3, ..empty }
        });
        let indices = self.sources.iter().filter_map(|source| {
            let &IndexEntry { conversations, blake3 } = source.index.as_ref()?;
            Some(Array { values: 2 * conversations, blake3, ..Array::index(&source.name) })
        });
        tokens.chain(indices).collect()
    }

    /// The place of a source's index among [`Self::arrays`].
    pub fn index_array(&self, source: usize) -> usize {
        self.sources.len() + self.sources[..source].iter().filter(|it| it.index.is_some()).count()
    }

    fn is_plausible(&self) -> bool {
        (1..=VOCAB_MAX).contains(&self.vocab)
            && (1..=SOURCES_MAX).contains(&self.sources.len())
            && self.format == self.oldest_format()
            && self.special_tokens.end_of_text.as_ref().is_none_or(|token| (token.id as usize) < self.vocab)
            && self.sources.is_sorted_by(|a, b| a.name < b.name)
            && self.sources.iter().all(|source| {
                is_source_name(&source.name)
                    && (SOURCE_TOKENS_MIN..=SOURCE_TOKENS_MAX).contains(&source.tokens)
                    && source
                        .index
                        .as_ref()
                        .is_none_or(|it| source.loss_mask && (1..=source.tokens).contains(&it.conversations))
            })
    }

    pub fn to_json(&self) -> String {
        serde_json::to_string_pretty(self).expect("a manifest holds only strings and integers") + "\n"
    }

    pub fn digest(&self) -> blake3::Hash {
        let mut hashed = Self { named_tokens: None, has_exact_scores: false, ..self.clone() };
        hashed.special_tokens.turn_openers.clear();
        hashed
            .sources
            .iter_mut()
            .for_each(|source| (source.preparer, source.has_unmarked_ends) = (None, false));
        blake3::hash(hashed.to_json().as_bytes())
    }
}

/// Names become file names and TOML keys, so they keep to what both take bare.
pub(crate) fn is_source_name(name: &str) -> bool {
    (1..=64).contains(&name.len()) && name.bytes().all(|c| c.is_ascii_alphanumeric() || b"-_".contains(&c))
}

/// Fails unless a tokenizer of this size may be read into memory.
pub(crate) fn check_tokenizer_size(path: &Path, bytes: u64) -> Result<(), DataError> {
    if bytes <= TOKENIZER_BYTES_MAX {
        return Ok(());
    }
    Err(DataError::bad_input(
        path,
        format!("has more than {TOKENIZER_BYTES_MAX} bytes; use a smaller tokenizer"),
    ))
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
