//! Whether a new job's data has the tokens of the model in its `init.path`.
//!
//! Invariants:
//! - A tokenizer that cannot be compared is refused. Only a folder without any takes all data.
//! - Two spellings of one tokenizer are the same. A server does this, so the merges are never all in memory.

use std::{fmt, io};

use serde::de::{Error, SeqAccess, Visitor};
use serde::{Deserialize, Deserializer};
use serde_json::Value;
use serde_json::value::RawValue;
use trimtab_data::TOKENIZER_FILE;
use trimtab_data::pretrained::{self, BPE_FILES, CONFIG_FILE, CONVERSION, UNREAD_FILES};
use trimtab_model::weights::{ModelFolder, parse_json};

use crate::JobError;

/// The error for data whose tokenizer is not that of the initial weights.
pub(crate) fn other_tokenizer() -> JobError {
    let problem = "was prepared with another tokenizer than the model in `init`; prepare it again, with \
                   --tokenizer and that model's folder";
    JobError::key("data.path", problem)
}

/// `ours` is the `tokenizer.json` of the data.
pub(crate) fn check(folder: &ModelFolder, ours: &[u8]) -> Result<(), JobError> {
    if folder.has_other_added_tokens(ours)? {
        return Err(other_tokenizer());
    }
    let unreadable =
        |error| JobError::key("init.path", format!("has a tokenizer that cannot be read ({error})"));
    let ours = Outline::of(ours).unwrap_or_default();
    let theirs = match folder.text_in(TOKENIZER_FILE)? {
        Some(text) => text.into_bytes(),
        // Token files that came without a tokenizer are how such a folder's own gets used.
        None if ours.spells_only_numbers() => return Ok(()),
        None => match folder.text_in(BPE_FILES[0])?.zip(folder.text_in(BPE_FILES[1])?) {
            Some((vocab, merges)) => {
                pretrained::from_bpe_files(&vocab, &merges).map_err(|error| unreadable(error.into()))?
            }
            None => return check_has_no_vocabulary(folder),
        },
    };
    let theirs = Outline::of(&theirs).map_err(unreadable)?;
    let config = folder.text_in(CONFIG_FILE)?.and_then(|text| parse_json(text.as_bytes()).ok());
    let is_same = ours.merges == theirs.merges
        && ours.rest["model"]["vocab"] == theirs.rest["model"]["vocab"]
        && pretrained::has_rules_of(&ours.rest, &theirs.rest, &config.unwrap_or_default(), &folder.config()?);
    if is_same { Ok(()) } else { Err(other_tokenizer()) }
}

/// Whether the class of the folder's tokenizer pads on the left by default. That of an export does not.
pub(crate) fn pads_left(folder: &ModelFolder) -> Result<bool, JobError> {
    let Some(file) = folder.text_in(TOKENIZER_FILE)? else { return Ok(false) };
    let config = folder.text_in(CONFIG_FILE)?.and_then(|text| parse_json(text.as_bytes()).ok());
    Ok(pretrained::pads_left(folder.path(), &config.unwrap_or_default(), &folder.config()?, file.as_bytes()))
}

fn check_has_no_vocabulary(folder: &ModelFolder) -> Result<(), JobError> {
    for name in UNREAD_FILES.into_iter().chain(BPE_FILES) {
        if folder.has_file(name)? {
            let problem = format!(
                "has {name} and no {TOKENIZER_FILE}, so its tokenizer cannot be compared with the data's; {CONVERSION}"
            );
            return Err(JobError::key("init.path", problem));
        }
    }
    Ok(())
}

/// A `tokenizer.json`, with a hash in place of its merges.
#[derive(Default)]
struct Outline {
    merges: Option<blake3::Hash>,
    rest: Value,
}

impl Outline {
    fn of(json: &[u8]) -> io::Result<Self> {
        #[derive(Deserialize)]
        struct Tokenizer<'a> {
            #[serde(borrow)]
            model: Option<Model<'a>>,
        }
        #[derive(Deserialize)]
        struct Model<'a> {
            #[serde(borrow)]
            merges: Option<&'a RawValue>,
        }
        let merges = serde_json::from_slice::<Tokenizer>(json)?.model.and_then(|model| model.merges);
        let Some(merges) = merges.map(RawValue::get) else {
            return Ok(Self { merges: None, rest: parse_json(json)? });
        };
        // `merges` is a part of the file.
        let start = merges.as_ptr().addr() - json.as_ptr().addr();
        Ok(Self {
            merges: Some(serde_json::Deserializer::from_str(merges).deserialize_seq(HashOfMerges)?),
            rest: parse_json(&[&json[..start], b"[]", &json[start + merges.len()..]].concat())?,
        })
    }

    fn spells_only_numbers(&self) -> bool {
        let vocab = self.rest["model"]["vocab"].as_object();
        vocab.is_some_and(|vocab| vocab.iter().all(|(text, id)| text.parse().ok() == id.as_u64()))
    }
}

/// A merge is a pair, or in older files one text with a space in it.
struct HashOfMerges;

impl<'de> Visitor<'de> for HashOfMerges {
    type Value = blake3::Hash;

    fn expecting(&self, formatter: &mut fmt::Formatter) -> fmt::Result {
        formatter.write_str("a list of merges")
    }

    fn visit_seq<A: SeqAccess<'de>>(self, mut merges: A) -> Result<Self::Value, A::Error> {
        let mut hasher = blake3::Hasher::new();
        while let Some(merge) = merges.next_element::<&RawValue>()? {
            let text = match merge.get() {
                pair if pair.starts_with('[') => {
                    serde_json::from_str(pair).map(|it: [String; 2]| it.join(" "))
                }
                text => serde_json::from_str(text),
            };
            // No text has this byte.
            hasher.update(text.map_err(A::Error::custom)?.as_bytes()).update(&[0xff]);
        }
        Ok(hasher.finalize())
    }
}
