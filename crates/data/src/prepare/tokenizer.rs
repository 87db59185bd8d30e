//! Bytes, a trained BPE or the user's tokenizer. Each comes with a `tokenizer.json` that gives the
//! same tokens in Hugging Face's libraries, so that every export has one.
//!
//! The separator between documents is the end-of-text token if it is a special token, and plain text otherwise.

use std::collections::BTreeMap;
use std::ops::Range;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::Value;
use tokenizers::{EncodeOptions, Override};
use tokenizers_trainer::AddedToken;
use tokenizers_trainer::models::TrainerWrapper;
use tokenizers_trainer::models::bpe::{BPE, BpeTrainer, Vocab};
use tokenizers_trainer::models::wordlevel::WordLevel;
use tokenizers_trainer::pre_tokenizers::byte_level::ByteLevel;
use tokenizers_trainer::pre_tokenizers::whitespace::WhitespaceSplit;

use super::pieces::{DOCUMENT_MARK, Piece};
use super::scores;
use crate::manifest::MANIFEST_FILE;
use crate::pretrained::Pretrained;
use crate::special_tokens::{END_OF_TEXT_SPELLINGS, added_token};
use crate::{DataError, Dataset, SpecialTokens, Token, VOCAB_MAX};

/// Keeps long runs of one character, as in tables and indentation, from using up the vocabulary.
const TOKEN_BYTES_MAX: usize = 64;
/// The separator where there is no end-of-text token.
const NEWLINE: &str = "\n";

pub(super) struct Tokenizer {
    pub vocab: usize,
    pub json: Vec<u8>,
    pub separator: String,
    pub special_tokens: SpecialTokens,
    /// Those that the tokenizer names, if they are known.
    pub named_tokens: Option<BTreeMap<String, String>>,
    /// Without one, each byte is its own token, even where the text is not UTF-8.
    model: Option<tokenizers::Tokenizer>,
    /// Encodes in place of `model` where that would give other tokens than transformers.
    older_model: Option<OffsetTokenizer>,
    /// Whether transformers reads its [`scores`] exactly, if it has any.
    pub has_exact_scores: Option<bool>,
}

impl Tokenizer {
    pub fn bytes(separator: Option<&str>, chat_template: Option<String>) -> Self {
        // Byte-level tokenizers spell a byte as its own character if that is visible, and give the
        // remaining bytes the characters from U+0100 on, in order.
        let (visible, mut spare): (Vec<_>, Vec<_>) =
            ByteLevel::alphabet().into_iter().partition(|c| *c < '\u{100}');
        spare.sort_by(|a, b| b.cmp(a));
        let spell = |byte: u8| {
            let own = visible.contains(&char::from(byte)).then_some(char::from(byte));
            (own.or_else(|| spare.pop()).expect("the alphabet has 256 characters").to_string(), byte.into())
        };
        let vocab: Vocab = (0..=u8::MAX).map(spell).collect();
        let model =
            BPE::builder().vocab_and_merges(vocab, Vec::new()).build().expect("no merges, so none is wrong");
        Self {
            vocab: 256,
            json: to_json(&byte_level(model)),
            separator: separator.unwrap_or(NEWLINE).into(),
            special_tokens: SpecialTokens { chat_template, ..SpecialTokens::default() },
            named_tokens: Some(BTreeMap::new()),
            model: None,
            older_model: None,
            has_exact_scores: None,
        }
    }

    /// For tokens whose tokenizer is unknown. Like Megatron's `NullTokenizer`, it spells each as its number.
    pub fn numbers(vocab: usize) -> Result<Self, DataError> {
        if !(1..=VOCAB_MAX).contains(&vocab) {
            return Err(DataError::invalid("--vocab", format!("is {vocab}; use 1 to {VOCAB_MAX}")));
        }
        let spellings = (0..vocab as u32).map(|token| (token.to_string(), token)).collect();
        let model =
            WordLevel::builder().vocab(spellings).unk_token("0".into()).build().expect("no file is read");
        let mut model = tokenizers_trainer::Tokenizer::new(model);
        model.with_pre_tokenizer(Some(WhitespaceSplit));
        Ok(Self { vocab, json: to_json(&model), ..Self::bytes(None, None) })
    }

    /// A separator in angle brackets, such as the default, becomes a special token and counts towards `vocab`.
    /// A small sample may yield fewer merges than `vocab` has room for. The rest is then unused.
    pub fn train(
        vocab: usize,
        separator: Option<&str>,
        chat_template: Option<String>,
        sample: impl FnOnce(&str, &SpecialTokens) -> Result<Vec<String>, DataError>,
    ) -> Result<Self, DataError> {
        if !(256..=VOCAB_MAX).contains(&vocab) {
            let problem = format!("is {vocab}; use 256 for bytes, or up to {VOCAB_MAX} for a byte-level BPE");
            return Err(DataError::invalid("--vocab", problem));
        }
        let separator = separator.unwrap_or(END_OF_TEXT_SPELLINGS[0]);
        let is_special = separator.starts_with('<') && separator.ends_with('>');
        // The trainer numbers special tokens first.
        let end_of_text = is_special.then(|| Token { id: 0, text: separator.into() });
        let special_tokens = SpecialTokens { end_of_text, chat_template, ..SpecialTokens::default() };
        let trainer = BpeTrainer::builder()
            .vocab_size(vocab)
            .special_tokens(Vec::from_iter(is_special.then(|| AddedToken::from(separator, true))))
            .initial_alphabet(ByteLevel::alphabet().into_iter().collect())
            .max_token_length(Some(TOKEN_BYTES_MAX))
            .show_progress(false);
        let sample = sample(separator, &special_tokens)?;
        let documents = sample.iter().flat_map(|text| documents(text, special_tokens.end_of_text.as_ref()));
        let mut model = byte_level(BPE::default());
        model
            .train(&mut TrainerWrapper::from(trainer.build()), documents)
            .map_err(|error| DataError::invalid("--vocab", format!("could not be trained: {error}")))?;
        assert!(!is_special || model.token_to_id(separator) == Some(0));
        let json = to_json(&model);
        let model = tokenizers::from_bytes(&json).expect("both versions of the library know byte-level BPE");
        Ok(Self {
            vocab,
            json,
            separator: separator.into(),
            special_tokens,
            named_tokens: Some(BTreeMap::new()),
            model: Some(model),
            older_model: None,
            has_exact_scores: None,
        })
    }

    pub fn load(
        files: Pretrained,
        separator: Option<&str>,
        chat_template: Option<String>,
    ) -> Result<Self, DataError> {
        let Pretrained { path, json, mut tokens, .. } = files;
        let named_tokens = Some(tokens.clone());
        let (eos_token, bos_token) = (tokens.remove("eos_token"), tokens.remove("bos_token"));
        let refuse =
            |error| DataError::bad_input(&path, format!("is not a Hugging Face tokenizer.json ({error})"));
        let model = tokenizers::from_bytes(&json).map_err(refuse)?;

        let vocab = model.get_vocab(true).map(|(_, id)| id).max().map_or(0, |last| last as usize + 1);
        if !(1..=VOCAB_MAX).contains(&vocab) {
            return Err(DataError::bad_input(
                &path,
                format!("has {vocab} tokens; use one with 1 to {VOCAB_MAX}"),
            ));
        }
        let described: Value = serde_json::from_slice(&json).unwrap_or_default();
        let own_end = eos_token
            .as_deref()
            .into_iter()
            .chain(END_OF_TEXT_SPELLINGS)
            .find_map(|it| added_token(&described, it));
        let end_of_text = separator.map_or(own_end.clone(), |separator| added_token(&described, separator));
        let separator =
            separator.or(end_of_text.as_ref().map(|token| &*token.text)).unwrap_or(NEWLINE).into();
        let tool_use_template = files.tool_use_template.filter(|_| chat_template.is_none());
        let chat_template = chat_template.or(files.chat_template);
        let is_used = |name: &str| chat_template.iter().chain(&tool_use_template).any(|it| it.contains(name));
        tokens.retain(|name, _| is_used(name));
        let bos_token = bos_token.filter(|_| chat_template.is_some());
        let eos_token = eos_token.or(own_end.map(|token| token.text)).filter(|text| {
            (is_used("eos_token") || is_used(text))
                && end_of_text.as_ref().is_none_or(|token| token.text != *text)
        });
        let special_tokens = SpecialTokens {
            end_of_text,
            bos_token,
            eos_token,
            turn_openers: Vec::new(),
            other_tokens: tokens,
            chat_template,
            tool_use_template,
        };
        let has_scores = described["model"]["vocab"].is_array();
        let exact = (has_scores && files.has_class).then(|| scores::exact_model(&json));
        let is_inexact = matches!(exact, Some(None));
        let loaded = Self {
            vocab,
            json,
            separator,
            special_tokens,
            named_tokens,
            model: exact.flatten().or(Some(model)),
            older_model: None,
            has_exact_scores: has_scores.then_some(files.has_class),
        };
        let older_model =
            (is_inexact || may_strip_a_token(&described)).then(|| loaded.with_offsets()).transpose()?;
        Ok(Self { older_model, ..loaded })
    }

    /// The tokenizer that made `old`, for further sources.
    pub fn of_dataset(
        old: &Dataset,
        separator: Option<&str>,
        chat_template: Option<String>,
        are_tokenized: bool,
    ) -> Result<Self, DataError> {
        let (json, special, vocab) = (old.tokenizer_json()?, old.special_tokens().clone(), old.vocab());
        if old.has_conversations() && chat_template.is_some() && chat_template != special.chat_template {
            let problem = "differs from that of the conversations in --from; leave it out";
            return Err(DataError::invalid("--chat-template", problem));
        }
        let named_tokens = old.named_tokens().cloned();
        let bytes = Self::bytes(separator, chat_template.clone().or(special.chat_template.clone()));
        if are_tokenized || json == bytes.json {
            return Ok(Self { vocab, json, named_tokens, ..bytes });
        }
        if json == Self::numbers(vocab)?.json {
            return Err(DataError::invalid(
                "--from",
                "has tokens and no tokenizer, so only token files can be added",
            ));
        }
        let (files, end_of_text) = (files_of(old, json), special.end_of_text);
        let separator = separator.or(end_of_text.as_ref().map(|token| &*token.text)).unwrap_or(NEWLINE);
        let loaded = Self::load(files, Some(separator), chat_template)?;
        if loaded.special_tokens.end_of_text != end_of_text {
            return Err(DataError::invalid(
                "--separator",
                "does not end the documents in --from; leave it out",
            ));
        }
        Ok(Self { vocab, named_tokens, ..loaded })
    }

    /// That of `--tokenizer`. In a data set's folder only the manifest names the special tokens and the template.
    pub fn read(
        path: &Path,
        separator: Option<&str>,
        chat_template: Option<String>,
        has_chat: bool,
    ) -> Result<Self, DataError> {
        let files = Pretrained::read(path)?;
        let data = files
            .path
            .parent()
            .filter(|it| it.join(MANIFEST_FILE).is_file())
            .and_then(|it| Dataset::open(it).ok());
        let Some(data) = data.filter(|it| it.tokenizer_json().is_ok_and(|json| json == files.json)) else {
            return Self::load(files, separator, chat_template);
        };
        let separator = separator.or(data.special_tokens().end_of_text.as_ref().map(|token| &*token.text));
        let files = Pretrained { has_class: data.manifest().has_exact_scores, ..files };
        Self::load(if has_chat { files_of(&data, files.json) } else { files }, separator, chat_template)
    }

    /// Fails if the template uses a token whose name `old` may have lost, because an earlier release prepared it from text alone.
    pub fn check_names_are_known(&self, old: &Dataset) -> Result<(), DataError> {
        static NAME: LazyLock<Regex> = LazyLock::new(|| {
            Regex::new(r"\b(bos|eos|pad|unk|sep|cls|mask)_token\b").expect("the pattern is constant")
        });
        let described: Value = serde_json::from_slice(&self.json).unwrap_or_default();
        let added = described["added_tokens"].as_array().map_or(&[][..], Vec::as_slice);
        if old.named_tokens().is_some() || old.has_conversations() || added.is_empty() {
            return Ok(());
        }
        let SpecialTokens { chat_template, tool_use_template, bos_token, other_tokens, .. } =
            &self.special_tokens;
        let has_only_the_separator = added.iter().all(|it| it["content"] == self.separator);
        let is_known = |name: &str| match name {
            "bos_token" => bos_token.is_some(),
            "eos_token" => has_only_the_separator,
            _ => other_tokens.contains_key(name),
        };
        let mut used = chat_template.iter().chain(tool_use_template).flat_map(|it| NAME.find_iter(it));
        let Some(name) = used.find(|name| !is_known(name.as_str())) else { return Ok(()) };
        let problem = format!(
            "does not record its tokenizer's {}, which the chat template uses; prepare its sources again with \
             --tokenizer, in a new folder",
            name.as_str()
        );
        Err(DataError::invalid("--from", problem))
    }

    pub fn end_of_text(&self) -> Option<&Token> {
        self.special_tokens.end_of_text.as_ref()
    }

    /// What [`Self::encode`] expects after each document.
    pub fn document_mark(&self) -> Option<u8> {
        self.end_of_text().map(|_| DOCUMENT_MARK)
    }

    pub fn encode(&self, Piece { text, is_continuation }: &Piece) -> Result<Vec<u32>, DataError> {
        let Some(model) = &self.model else {
            return Ok(text.iter().map(|byte| u32::from(*byte)).collect());
        };
        let mut options = EncodeOptions::no_specials();
        (options.padding, options.truncation) = (Override::Off, Override::Off);
        let (mut tokens, mut encoded) = (Vec::new(), Vec::new());
        let mut encode = |text: &str| -> Result<Vec<u32>, DataError> {
            if let Some(model) = &self.older_model {
                return Ok(model.encode(text)?.into_iter().map(|(token, _)| token).collect());
            }
            model.encode_into(text, &options, &mut encoded).map_err(cannot_encode)?;
            Ok(encoded.drain(..).map(|token| token.id()).collect())
        };
        // Each document alone, since some tokenizers treat the start of a text specially.
        for (number, document) in text.split_inclusive(|byte| *byte == DOCUMENT_MARK).enumerate() {
            let whole = document.strip_suffix(&[DOCUMENT_MARK]);
            let document = str::from_utf8(whole.unwrap_or(document)).map_err(cannot_encode)?;
            let ended = whole
                .and(self.end_of_text())
                .and_then(|it| Some((document.strip_suffix(&it.text)?, Some(it.id))));
            let (document, end) = ended.unwrap_or((document, None));
            tokens.extend(match number == 0 && *is_continuation {
                true => encode_continuation(document, &mut encode)?,
                false => encode(document)?,
            });
            tokens.extend(end);
        }
        Ok(tokens)
    }

    /// Whether two texts have the same tokens as pieces of their own as they have together.
    pub fn splits_between(&self, before: &[u8], after: &[u8]) -> bool {
        let encode = |text, is_continuation| self.encode(&Piece { text, is_continuation }).ok();
        let apart = encode(before.to_vec(), false).zip(encode(after.to_vec(), true));
        apart.map(|(before, after)| [before, after].concat()) == encode([before, after].concat(), false)
    }

    pub fn with_offsets(&self) -> Result<OffsetTokenizer, DataError> {
        if self.model.is_none() {
            return Ok(OffsetTokenizer(None));
        }
        let rounded =
            (self.has_exact_scores == Some(false)).then(|| scores::rounded_file(&self.json)).flatten();
        let mut model = tokenizers_trainer::Tokenizer::from_bytes(
            rounded.as_ref().map_or(&self.json[..], String::as_bytes),
        )
        .map_err(cannot_encode)?;
        model.with_padding(None).with_truncation(None).map_err(cannot_encode)?;
        Ok(OffsetTokenizer(Some(model)))
    }
}

/// What a model's folder would say of the tokenizer of `data`.
fn files_of(data: &Dataset, json: Vec<u8>) -> Pretrained {
    let special = data.special_tokens();
    let mut tokens = special.other_tokens.clone();
    let named = [("bos_token", special.bos_token.as_deref()), ("eos_token", special.eos_token())];
    tokens.extend(named.into_iter().filter_map(|(name, text)| Some((name.into(), text?.into()))));
    Pretrained {
        path: data.path().into(),
        json,
        tokens: data.named_tokens().cloned().unwrap_or(tokens),
        chat_template: special.chat_template.clone(),
        tool_use_template: special.tool_use_template.clone(),
        has_class: data.manifest().has_exact_scores,
    }
}

/// Also says which bytes each token came from, which only the library's older and slower version can do.
pub(super) struct OffsetTokenizer(Option<tokenizers_trainer::Tokenizer>);

impl OffsetTokenizer {
    pub fn encode(&self, text: &str) -> Result<Vec<(u32, Range<usize>)>, DataError> {
        let Some(model) = &self.0 else {
            return Ok(text.bytes().enumerate().map(|(at, byte)| (byte.into(), at..at + 1)).collect());
        };
        let encoding = model.encode(text, false).map_err(cannot_encode)?;
        let ranges = encoding.get_offsets().iter().map(|(start, end)| *start..*end);
        Ok(encoding.get_ids().iter().copied().zip(ranges).collect())
    }
}

/// Whether an added token may begin in the white space that an `rstrip` token takes. The library's older version, which
/// transformers uses, still finds it there. Normalized tokens are found in a pass of their own.
fn may_strip_a_token(described: &Value) -> bool {
    let added = || described["added_tokens"].as_array().into_iter().flatten();
    let is_space =
        |token: &&Value| token["content"].as_str().is_some_and(|it| it.starts_with(char::is_whitespace));
    added()
        .filter(is_space)
        .any(|space| added().any(|it| it["rstrip"] == true && it["normalized"] == space["normalized"]))
}

/// The tokens of `text` in the middle of a document. Whatever the tokenizer adds to the start of a text goes to a
/// character that is put before it, and is then left out together with that character.
fn encode_continuation(
    text: &str,
    encode: &mut impl FnMut(&str) -> Result<Vec<u32>, DataError>,
) -> Result<Vec<u32>, DataError> {
    // Each may merge with what follows, but hardly all.
    for lead in ["a", "0", "\n", "."] {
        // A tokenizer may have no token for it.
        let Ok(lead_tokens) = encode(lead) else { continue };
        let tokens = encode(&[lead, text].concat())?;
        if let Some(tokens) = tokens.strip_prefix(&lead_tokens[..]).filter(|_| !lead_tokens.is_empty()) {
            return Ok(tokens.to_vec());
        }
    }
    encode(text)
}

/// What lies between end-of-text tokens.
fn documents<'a>(
    text: &'a str,
    end_of_text: Option<&'a Token>,
) -> Box<dyn Iterator<Item = &'a str> + Send + 'a> {
    match end_of_text {
        Some(token) => Box::new(text.split(token.text.as_str())),
        None => Box::new(std::iter::once(text)),
    }
}

fn cannot_encode(error: impl std::fmt::Display) -> DataError {
    DataError::invalid("--tokenizer", format!("cannot encode the text ({error}); use another"))
}

fn byte_level(model: BPE) -> tokenizers_trainer::Tokenizer {
    let bytes = ByteLevel::default().add_prefix_space(false);
    let mut tokenizer = tokenizers_trainer::Tokenizer::new(model);
    tokenizer.with_pre_tokenizer(Some(bytes)).with_decoder(Some(bytes));
    tokenizer
}

fn to_json(tokenizer: &tokenizers_trainer::Tokenizer) -> Vec<u8> {
    tokenizer.to_string(false).expect("a BPE holds only strings and integers").into_bytes()
}
