//! What a data set knows about its tokenizer beyond `tokenizer.json`. Exports pass it on to transformers.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

/// Where nothing names a tokenizer's end-of-text token, it is the first of these that the tokenizer has.
pub(crate) const END_OF_TEXT_SPELLINGS: [&str; 5] =
    ["<|endoftext|>", "<|end_of_text|>", "<｜end▁of▁sentence｜>", "</s>", "<eos>"];
/// What data sets call the assistant.
pub(crate) const ANSWER_ROLES: [&str; 11] =
    ["assistant", "gpt", "chatgpt", "bing", "bard", "model", "bot", "chatbot", "ai", "agent", "llm"];
/// Real ones have a few hundred bytes. A longer one is exported as it is.
const POST_PROCESSOR_BYTES_MAX: usize = 1 << 20;
/// How byte-level tokenizers spell the zero byte.
const ZERO_BYTE: &str = "\u{100}";

/// A token and its spelling.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Token {
    /// Its number.
    pub id: u32,
    /// As in `<|endoftext|>`.
    pub text: String,
}

/// The tokens that have a special meaning, and the chat template that uses them.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct SpecialTokens {
    /// Follows each document.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub end_of_text: Option<Token>,
    /// The spelling of the token that the chat template may start with. Plain text does not get it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub bos_token: Option<String>,
    /// The chat template's `eos_token`, if it names or spells one and that is not `end_of_text`.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub eos_token: Option<String>,
    /// If the chat template does not close an answer, the tokens with which the next turn may begin, and so end it.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub turn_openers: Vec<Token>,
    /// The other tokens that the chat template uses, by names such as `pad_token`.
    #[serde(default, skip_serializing_if = "BTreeMap::is_empty")]
    pub other_tokens: BTreeMap<String, String>,
    /// Jinja, as transformers' `apply_chat_template` takes it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub chat_template: Option<String>,
    /// Takes its place for a conversation with tools.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub tool_use_template: Option<String>,
}

impl SpecialTokens {
    /// What the chat template gets as `eos_token`.
    pub fn eos_token(&self) -> Option<&str> {
        self.eos_token.as_deref().or(self.end_of_text.as_ref().map(|token| &*token.text))
    }

    /// The keys that `tokenizer_config.json` needs beside `tokenizer_json`.
    ///
    /// Tools such as lm-eval fail on a tokenizer with no end-of-text token. For data that has none, this names
    /// one that the tokenizer has anyway, or else the zero byte, which text does not contain.
    pub fn tokenizer_config(&self, tokenizer_json: &[u8]) -> Value {
        let Outline { added_tokens, model, .. } = serde_json::from_slice(tokenizer_json).unwrap_or_default();
        let is_added = |text: &&str| added_tokens.iter().any(|added| added.content == *text);
        let unused = || END_OF_TEXT_SPELLINGS.into_iter().find(is_added);
        let has_zero_byte = |vocab: &RawValue| serde_json::from_str::<ZeroByte>(vocab.get()).is_ok();
        let mut config = match self.eos_token().or_else(unused) {
            Some(text) => json!({"eos_token": text}),
            // The spelling is also a letter, which must still be tokenized as that letter's bytes. That
            // would split special tokens too, so a tokenizer that has some is left without an end-of-text token.
            None if model.vocab.is_some_and(has_zero_byte) && !added_tokens.iter().any(|it| it.special) => {
                json!({"eos_token": ZERO_BYTE, "split_special_tokens": true})
            }
            None => json!({}),
        };
        for (key, value) in [("bos_token", &self.bos_token), ("chat_template", &self.chat_template)] {
            value.iter().for_each(|value| config[key] = json!(value));
        }
        for (name, text) in &self.other_tokens {
            let place =
                if name.ends_with("_token") { &mut config } else { &mut config["extra_special_tokens"] };
            place[name] = json!(text);
        }
        if let (Some(default), Some(tool_use)) = (&self.chat_template, &self.tool_use_template) {
            config["chat_template"] =
                json!([{"name": "default", "template": default}, {"name": "tool_use", "template": tool_use}]);
        }
        config
    }

    /// The number of the chat template's `eos_token`, if that is another token than `end_of_text`.
    pub(crate) fn end_of_turn(&self, tokenizer_json: &[u8]) -> Option<u32> {
        let (text, outline) =
            (self.eos_token.as_ref()?, serde_json::from_slice::<Outline>(tokenizer_json).ok()?);
        outline.added_tokens.iter().find(|added| added.content == *text)?.id
    }
}

/// The little that an export needs of a tokenizer. A server reads this, and all of a user's file could take gigabytes.
#[derive(Default, Deserialize)]
#[serde(default)]
struct Outline<'a> {
    added_tokens: Vec<Added>,
    #[serde(borrow)]
    model: Model<'a>,
    #[serde(borrow)]
    post_processor: Option<&'a RawValue>,
}

#[derive(Deserialize)]
struct Added {
    #[serde(default)]
    id: Option<u32>,
    content: String,
    #[serde(default)]
    special: bool,
}

#[derive(Default, Deserialize)]
struct Model<'a> {
    #[serde(borrow)]
    vocab: Option<&'a RawValue>,
}

/// A vocabulary that has [`ZERO_BYTE`].
#[derive(Deserialize)]
struct ZeroByte {
    #[serde(rename = "\u{100}")]
    _id: u64,
}

/// The part of a tokenizer that adds tokens around each text.
pub(crate) struct PostProcessor {
    /// What it puts first, if anything.
    pub first_token: Option<u32>,
    /// The tokenizer's file, with nothing that adds tokens.
    pub json_without: Vec<u8>,
}

impl PostProcessor {
    pub fn that_adds_tokens(tokenizer_json: &[u8]) -> Option<Self> {
        let text = serde_json::from_slice::<Outline>(tokenizer_json).ok()?.post_processor?.get();
        let whole: Value =
            serde_json::from_str(Some(text).filter(|it| it.len() <= POST_PROCESSOR_BYTES_MAX)?).ok()?;
        let parts = whole["processors"].as_array().map_or(std::slice::from_ref(&whole), Vec::as_slice);
        let (adding, others): (Vec<_>, Vec<_>) = parts.iter().partition(|part| {
            let mut template = part["single"].as_array().into_iter().flatten();
            part["cls"].is_array() || template.any(|piece| piece["SpecialToken"].is_object())
        });
        let outermost = adding.last()?;
        let first_token = match outermost["single"][0]["SpecialToken"]["id"].as_str() {
            Some(name) => &outermost["special_tokens"][name]["ids"][0],
            None => &outermost["cls"][1],
        };
        let rest =
            if others.is_empty() { Value::Null } else { json!({"type": "Sequence", "processors": others}) };
        let json_without = with_post_processor(tokenizer_json, &rest.to_string())?;
        let first_token = first_token.as_u64().and_then(|id| id.try_into().ok());
        Some(Self { first_token, json_without })
    }
}

/// A `tokenizer.json` with this JSON as its post-processor. `None` if it has no such key.
pub fn with_post_processor(tokenizer_json: &[u8], post_processor: &str) -> Option<Vec<u8>> {
    #[derive(Deserialize)]
    struct Tokenizer<'a> {
        #[serde(borrow)]
        post_processor: &'a RawValue,
    }
    let old = serde_json::from_slice::<Tokenizer>(tokenizer_json).ok()?.post_processor.get();
    let parsed = |text| serde_json::from_str::<Value>(text).ok();
    let is_same = old.len() <= POST_PROCESSOR_BYTES_MAX && parsed(old) == parsed(post_processor);
    let new = if is_same { old } else { post_processor };
    // `old` is a part of the file.
    let start = old.as_ptr().addr() - tokenizer_json.as_ptr().addr();
    Some([&tokenizer_json[..start], new.as_bytes(), &tokenizer_json[start + old.len()..]].concat())
}

/// The token that a `tokenizer.json` keeps whole wherever it finds `text`.
pub(crate) fn added_token(tokenizer: &Value, text: &str) -> Option<Token> {
    let added = tokenizer["added_tokens"].as_array()?.iter().find(|added| added["content"] == text)?;
    Some(Token { id: added["id"].as_u64()?.try_into().ok()?, text: text.to_owned() })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn only_the_post_processor_of_a_tokenizer_is_rewritten() {
        let file =
            |processor: &str| format!(r#"{{ "z": [ 1 ], "post_processor": {processor} , "model": {{}} }}"#);
        let found = PostProcessor::that_adds_tokens(file(r#"{"cls": ["[CLS]", 7]}"#).as_bytes()).unwrap();
        assert_eq!((found.first_token, found.json_without), (Some(7), file("null").into_bytes()));
        assert!(PostProcessor::that_adds_tokens(file("null").as_bytes()).is_none());
    }
}
