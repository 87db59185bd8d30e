//! Bytes, a trained BPE or the user's tokenizer. Each comes with a `tokenizer.json` that gives the
//! same tokens in Hugging Face's libraries, so that every export has one.

use std::fs;
use std::path::Path;

use tokenizers::{EncodeOptions, Override};
use tokenizers_trainer::models::TrainerWrapper;
use tokenizers_trainer::models::bpe::{BPE, BpeTrainer, Vocab};
use tokenizers_trainer::pre_tokenizers::byte_level::ByteLevel;

use crate::{DataError, VOCAB_MAX};

/// Keeps long runs of one character, as in tables and indentation, from using up the vocabulary.
const TOKEN_BYTES_MAX: usize = 64;

pub(super) struct Tokenizer {
    pub vocab: usize,
    pub json: Vec<u8>,
    /// Without one, each byte is its own token, even where the text is not UTF-8.
    model: Option<tokenizers::Tokenizer>,
}

impl Tokenizer {
    pub fn bytes() -> Self {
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
        Self { vocab: 256, json: to_json(&byte_level(model)), model: None }
    }

    /// A small sample may yield fewer merges than `vocab` has room for. The rest is then unused.
    pub fn train(vocab: usize, sample: &[String]) -> Result<Self, DataError> {
        if !(256..=VOCAB_MAX).contains(&vocab) {
            let problem = format!("is {vocab}; use 256 for bytes, or up to {VOCAB_MAX} for a byte-level BPE");
            return Err(DataError::invalid("--vocab", problem));
        }
        let trainer = BpeTrainer::builder()
            .vocab_size(vocab)
            .initial_alphabet(ByteLevel::alphabet().into_iter().collect())
            .max_token_length(Some(TOKEN_BYTES_MAX))
            .show_progress(false);
        let mut model = byte_level(BPE::default());
        model
            .train(&mut TrainerWrapper::from(trainer.build()), sample.iter())
            .map_err(|error| DataError::invalid("--vocab", format!("could not be trained: {error}")))?;
        let json = to_json(&model);
        let model = tokenizers::from_bytes(&json).expect("both versions of the library know byte-level BPE");
        Ok(Self { vocab, json, model: Some(model) })
    }

    pub fn load(path: &Path) -> Result<Self, DataError> {
        let refuse =
            |error| DataError::bad_input(path, format!("is not a Hugging Face tokenizer.json ({error})"));
        let json = fs::read(path).map_err(DataError::io(path))?;
        let model = tokenizers::from_bytes(&json).map_err(refuse)?;

        let vocab = model.get_vocab(true).map(|(_, id)| id).max().map_or(0, |last| last as usize + 1);
        if !(1..=VOCAB_MAX).contains(&vocab) {
            return Err(DataError::bad_input(
                path,
                format!("has {vocab} tokens; use one with 1 to {VOCAB_MAX}"),
            ));
        }
        Ok(Self { vocab, json, model: Some(model) })
    }

    pub fn encode(&self, text: &[u8]) -> Result<Vec<u32>, DataError> {
        let Some(model) = &self.model else {
            return Ok(text.iter().map(|byte| u32::from(*byte)).collect());
        };
        let mut options = EncodeOptions::no_specials();
        (options.padding, options.truncation) = (Override::Off, Override::Off);
        let mut tokens = Vec::new();
        model.encode_into(&String::from_utf8_lossy(text), &options, &mut tokens).map_err(|error| {
            DataError::invalid("--tokenizer", format!("cannot encode the text ({error}); use another"))
        })?;
        Ok(tokens.into_iter().map(|token| token.id()).collect())
    }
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
