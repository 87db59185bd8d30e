//! The tokens that transformers adds to a `tokenizer.json` on loading it, because the files beside it declare them.
//!
//! Invariants:
//! - A file that lacks nothing keeps its bytes.
//! - A token is added only if its number is certain. Otherwise the folder is refused.

use std::collections::BTreeMap;

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

/// These decide where a token is found in a text.
const MATCHING_KEYS: [&str; 4] = ["single_word", "lstrip", "rstrip", "normalized"];

/// What the files beside a `tokenizer.json` declare.
pub(super) struct Declared<'a> {
    /// `added_tokens_decoder` of `tokenizer_config.json`: tokens by their numbers.
    pub decoder: &'a Value,
    /// The older `added_tokens.json`: numbers by their tokens.
    pub encoder: &'a Value,
    /// Special tokens, which come without numbers. Each is a text, or an object with a `content`.
    pub special: Vec<&'a Value>,
    /// Those that the folder's class has by default. One that the vocabulary lacks is no token of the model, and is left out.
    pub implied: Vec<&'a Value>,
    /// Whether special tokens in a text are tokenized as their spelling, which a `tokenizer.json` cannot say.
    pub splits_special: bool,
}

impl Declared<'_> {
    /// `file` with all these tokens, or what is wrong with it.
    pub fn add_to(&self, file: Vec<u8>) -> Result<Vec<u8>, String> {
        // Whoever loads a damaged file says what is wrong with it.
        let Ok(described @ Value::Object(_)) = serde_json::from_slice(&file) else { return Ok(file) };
        let before = described["added_tokens"].as_array().cloned().unwrap_or_default();
        let vocab = vocabulary(&described);
        let ids = before.iter().filter_map(|token| token["id"].as_u64()).chain(vocab.values().copied());
        let mut next_id = ids.max().map_or(0, |last| last.saturating_add(1));
        let mut added = before.clone();
        let mut places: BTreeMap<String, usize> =
            before.iter().zip(0..).filter_map(|(token, at)| Some((text_of(token)?.into(), at))).collect();

        let numbered = self.numbered(&places).into_iter().map(|(id, token)| (Some(id), token));
        // The export of bytes names a letter as its `eos_token`, and says that it is still to be split.
        let implied =
            self.implied.iter().filter(|it| text_of(it).is_some_and(|text| vocab.contains_key(text)));
        let special = self.special.iter().chain(implied).filter(|_| !self.splits_special);
        let special = special.map(|token| (None, described_fully(token, true)));
        for (declared_id, mut token) in numbered.chain(special) {
            let Some(text) = text_of(&token).filter(|text| !text.is_empty()).map(str::to_owned) else {
                continue;
            };
            if let Some(&at) = places.get(&text) {
                if declared_id.is_some() && MATCHING_KEYS.iter().any(|key| added[at][key] != token[key]) {
                    token["id"] = added[at]["id"].clone();
                    added[at] = token;
                }
                continue;
            }
            let id = vocab.get(&*text).copied().or(declared_id.filter(|id| *id == next_id));
            let id = id.ok_or_else(|| {
                format!(
                    "lacks {text:?}, which the files beside it declare without the next free number; load the folder \
                     with AutoTokenizer, and use what its save_pretrained writes"
                )
            })?;
            next_id = next_id.max(id.saturating_add(1));
            token["id"] = id.into();
            places.insert(text, added.len());
            added.push(token);
        }
        if self.splits_special {
            self.check_none_is_special(&added)?;
        }
        if added == before {
            return Ok(file);
        }
        added.sort_by_key(|token| token["id"].as_u64());
        let added = to_raw_value(&added).expect("it is JSON");
        let mut parts: BTreeMap<String, &RawValue> = serde_json::from_slice(&file).expect("it is an object");
        parts.insert("added_tokens".into(), &added);
        Ok(serde_json::to_vec(&parts).expect("it is JSON"))
    }

    fn check_none_is_special(&self, added: &[Value]) -> Result<(), String> {
        let is_special = |token: &&Value| {
            token["special"] == true || self.special.iter().any(|it| text_of(it) == text_of(token))
        };
        let mut tokens = added.iter().chain(entries(self.decoder).map(|(_, token)| token));
        let Some(token) = tokens.find(is_special) else { return Ok(()) };
        Err(format!(
            "has the special token {}, which trimtab keeps whole; remove split_special_tokens from the \
             tokenizer_config.json beside it",
            token["content"]
        ))
    }

    /// In the order of their numbers. The older file does not change a token that is `present`.
    fn numbered(&self, present: &BTreeMap<String, usize>) -> Vec<(u64, Value)> {
        let newer = entries(self.decoder)
            .filter_map(|(id, token)| Some((id.parse().ok()?, described_fully(token, false))));
        let older = entries(self.encoder).filter(|(text, _)| !present.contains_key(*text));
        let older = older.filter_map(|(text, id)| {
            let is_special = self.special.iter().any(|token| text_of(token) == Some(text));
            Some((id.as_u64()?, described_fully(&json!(text), is_special)))
        });
        let mut numbered = Vec::from_iter(newer.chain(older));
        numbered.sort_by_key(|(id, _)| *id);
        numbered
    }
}

/// The numbers of the tokens in the model of a `tokenizer.json`.
pub(super) fn vocabulary(tokenizer: &Value) -> BTreeMap<&str, u64> {
    match &tokenizer["model"]["vocab"] {
        Value::Array(pieces) => {
            pieces.iter().zip(0..).filter_map(|(piece, id)| Some((piece[0].as_str()?, id))).collect()
        }
        ids => entries(ids).filter_map(|(text, id)| Some((text.as_str(), id.as_u64()?))).collect(),
    }
}

/// With the library's defaults for what `token` leaves out.
fn described_fully(token: &Value, is_special: bool) -> Value {
    let is_special = is_special || token["special"] == true;
    let mut full = json!({ "content": text_of(token), "special": is_special });
    for key in MATCHING_KEYS {
        full[key] = token[key].as_bool().unwrap_or(key == "normalized" && !is_special).into();
    }
    full
}

pub(super) fn text_of(token: &Value) -> Option<&str> {
    token.as_str().or(token["content"].as_str())
}

pub(super) fn entries(object: &Value) -> impl Iterator<Item = (&String, &Value)> {
    object.as_object().into_iter().flatten()
}
