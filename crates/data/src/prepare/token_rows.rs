//! Records that are tokenized already, as `datasets` and TRL write them.
//!
//! - Padding is left out, a token that any of a record's masks excludes has no loss, and packed samples are set apart.
//! - Any other value that tells the tokens with a loss apart, or that looks like the bounds of samples, is refused.
//! - Every error completes a sentence that starts with the record's place.

use std::collections::BTreeSet;

use super::account::{Ledger, NO_LEDGER};
use super::files::{InputFile, OnRead};
use super::jinja::{self, Value};
use super::keys::{self, as_number, has_word};
use super::layouts::{Kind, Named};
use super::records::{self, Fields, Record};
use crate::DataError;

const ATTENTION_MASK: &str = "attention_mask";
/// NeMo gives the tokens before this index no loss.
const ANSWER_START: &str = "answer_start_idx";
/// The collators of transformers take the others for the first.
const LABELS: [&str; 3] = ["labels", "label", "label_ids"];
const MASKS: [&str; 7] = [
    "completion_mask",
    "assistant_masks",
    "assistant_mask",
    "loss_mask",
    "loss_masks",
    "label_mask",
    "labels_mask",
];
/// TRL's lengths of a row's samples.
const LENGTHS: &str = "seq_lengths";
/// They start again with each sample.
const POSITIONS: &str = "position_ids";
/// Tokenizers return these, and no trainer of a language model reads them.
const HARMLESS: [&str; 3] = ["special_tokens_mask", "offset_mapping", "word_ids"];
/// A list with more different texts is no mask.
const KINDS_OF_TOKENS_MAX: usize = 4;
/// The label of a token without a loss.
pub(super) const IGNORED: i64 = -100;

/// Each token, and whether it has a loss.
pub(super) type TokenRow = Vec<(u32, bool)>;

/// The record's samples.
pub(super) fn parse(record: &Fields, field: &str, ledger: &Ledger) -> Result<Vec<TokenRow>, String> {
    let tokens: Vec<u32> = serde_json::from_str(record[field].get()).map_err(|_| {
        format!("has a list under {field:?} that holds neither token ids nor messages; use --field")
    })?;
    let [mut has_loss, mut is_kept, mut is_first] = [true, true, false].map(|it| vec![it; tokens.len()]);
    let mut unread = Vec::new();
    for (key, json) in record.iter().map(|(key, it)| (key.as_str(), it.get())).filter(|it| it.0 != field) {
        let kind = Kind::of_json(json);
        let is_list = json.starts_with('[') || kind == Kind::ListAsText;
        let for_each_token = || {
            let values = numbers(json).filter(|it| it.len() == tokens.len());
            values.ok_or_else(|| {
                format!("has {key:?} without one integer for each token; repair or remove them")
            })
        };
        if is_list && (key == ATTENTION_MASK || LABELS.contains(&key) || MASKS.contains(&key)) {
            let flags = if key == ATTENTION_MASK { &mut is_kept } else { &mut has_loss };
            for ((flag, value), token) in flags.iter_mut().zip(for_each_token()?).zip(&tokens) {
                let (no, yes) =
                    if LABELS.contains(&key) { (IGNORED as f64, f64::from(*token)) } else { (0.0, 1.0) };
                if value != no && value != yes {
                    return Err(format!(
                        "has {value} in {key:?}, where only {no} or {yes} fits its token; repair or remove them"
                    ));
                }
                *flag &= value == yes;
            }
        } else if kind.is_empty() {
        } else if key == ANSWER_START {
            let prompt = index(json).and_then(|start| has_loss.get_mut(..start));
            let problem = || format!("has an {key:?} that is no index of its tokens; repair or remove it");
            prompt.ok_or_else(problem)?.fill(false);
        } else if key == POSITIONS {
            let positions = for_each_token()?;
            (1..tokens.len()).for_each(|at| is_first[at] |= positions[at] <= positions[at - 1]);
        } else if key == LENGTHS {
            let ends =
                numbers(json).and_then(|it| ends_of(&it)).filter(|it| it.last() == Some(&tokens.len()));
            let problem = || format!("has {key:?} that do not add up to its tokens; repair or remove them");
            ends.ok_or_else(problem)?
                .into_iter()
                .filter(|it| *it < tokens.len())
                .for_each(|it| is_first[it] = true);
        } else {
            unread.push((key, json));
        }
    }
    let (mut samples, mut is_trained) = (Vec::<TokenRow>::new(), vec![false; tokens.len()]);
    for at in (0..tokens.len()).filter(|at| is_kept[*at]) {
        match samples.last_mut().filter(|_| !is_first[at]) {
            Some(sample) => {
                is_trained[at] = has_loss[at];
                sample.push((tokens[at], has_loss[at]));
            }
            None => samples.push(vec![(tokens[at], has_loss[at])]),
        }
    }
    // Padding whose positions are all 0 looks like samples of one token, in which nothing is predicted.
    if samples.len() > 1 {
        samples.retain(|it| it.len() > 1);
    }
    samples.retain(|it| it.len() > 1 || it[0].1);
    let row = Row {
        tokens: &tokens,
        is_trained: &is_trained,
        is_first: &is_first,
        kept: is_kept.iter().filter(|it| **it).count(),
    };
    for (key, json) in unread {
        if let Some(value) = (!HARMLESS.contains(&key)).then(|| jinja::parse_json_text(json)).flatten() {
            row.check_unread(key, &value)?;
        }
        ledger.ignore_key(key);
    }
    ledger.check_has_a_loss(&samples.concat());
    Ok(samples)
}

/// A list of numbers or of flags, which may be stored as text.
fn numbers(json: &str) -> Option<Vec<f64>> {
    let list = Some(json.trim_matches('"')).filter(|it| it.starts_with('['))?.to_ascii_lowercase();
    serde_json::from_str(&list.replace("true", "1").replace("false", "0")).ok()
}

/// pandas makes floats of a column that has a null.
fn index(json: &str) -> Option<usize> {
    json.parse().ok().and_then(whole)
}

fn whole(number: f64) -> Option<usize> {
    (number >= 0.0 && number.fract() == 0.0 && number < f64::from(u32::MAX)).then_some(number as usize)
}

fn ends_of(lengths: &[f64]) -> Option<Vec<usize>> {
    let add = |end: &mut usize, length: &f64| {
        Some(whole(*length).map(|length| std::mem::replace(end, *end + length) + length))
    };
    lengths.iter().scan(0, add).collect()
}

/// What the known keys say of a record.
struct Row<'a> {
    tokens: &'a [u32],
    is_trained: &'a [bool],
    is_first: &'a [bool],
    /// The number of tokens that are no padding.
    kept: usize,
}

impl Row<'_> {
    fn check_unread(&self, key: &str, value: &Value) -> Result<(), String> {
        keys::refuse_media(key, value)?;
        let mut chooses =
            keys::about_the_loss(key, value).iter().any(|(key, it)| keys::changes_the_loss(key, it));
        for (inner, value) in keys::flattened(key, value) {
            // A tokenizer gives a batch of one.
            let items = match &value {
                Value::List(items) => match &items[..] {
                    [Value::List(only)] if only.len() != 2 => only,
                    _ => items,
                },
                _ => {
                    chooses |= self.is_end_of_prompt(&inner, &value);
                    continue;
                }
            };
            if items.len() != self.tokens.len() && self.are_bounds(&inner, items) {
                return Err(format!(
                    r#"has {key:?}, which seems to bound packed samples, whose masks may be about the next token; write a record for each, or {LENGTHS:?} with "labels", or remove that key"#
                ));
            }
            chooses |= self.tells_tokens_apart(&inner, items);
        }
        match chooses {
            true => Err(format!(
                r#"has {key:?}, which seems to exclude tokens from the loss; write that as "labels" or "loss_mask", or remove that key"#
            )),
            false => Ok(()),
        }
    }

    fn is_end_of_prompt(&self, key: &str, value: &Value) -> bool {
        let is_a_place = has_word(key, "prompt prefix") && has_word(key, "len length end token size")
            || has_word(key, "answer response completion assistant loss target label")
                && has_word(key, "start begin offset");
        let prompt = as_number(value).and_then(whole).and_then(|it| self.is_trained.get(..it));
        is_a_place && prompt.is_some_and(|it| it.contains(&true))
    }

    /// Whether a list has an entry for each token, or for each next token, and those with a loss differ in it.
    fn tells_tokens_apart(&self, key: &str, items: &[Value]) -> bool {
        let (count, is_about_loss) = (self.tokens.len(), keys::may_choose_the_loss(key));
        if items.len() != count && items.len() + 1 != count {
            return is_about_loss && has_word(key, "mask loss span") && !items.is_empty();
        }
        let trained = |shift: usize| {
            (1..count).filter(|at| self.is_trained[*at]).map(move |at| (&items[at - shift], self.tokens[at]))
        };
        if items.iter().all(|it| it.as_text().is_some()) {
            // The tokens' spellings are as many as the tokens.
            let texts = || trained(count - items.len()).map(|(text, token)| (text.as_text(), token));
            let kinds = BTreeSet::from_iter(texts().map(|it| it.0)).len();
            return (2..=KINDS_OF_TOKENS_MAX).contains(&kinds)
                && 2 * kinds <= BTreeSet::from_iter(texts().map(|it| it.1)).len();
        }
        let number =
            |item: &Value| if matches!(item, Value::None) { Some(IGNORED as f64) } else { as_number(item) };
        let is_harmless = |shift: usize| {
            let first = trained(shift).next().and_then(|it| number(it.0));
            let is_off = first.is_some_and(|it| it < 0.0 || it == 0.0 && (shift > 0 || is_about_loss));
            trained(shift).all(|(item, token)| number(item) == Some(f64::from(token)))
                || !is_off && trained(shift).all(|(item, _)| number(item) == first)
        };
        !(items.len() == count && is_harmless(0) || is_harmless(1))
    }

    /// Whether these are the lengths, the starts, the ends or the spans of samples, and other ones than those that are known.
    fn are_bounds(&self, key: &str, items: &[Value]) -> bool {
        let flat = items.iter().flat_map(|it| match it {
            Value::List(span) if span.len() == 2 => &span[..],
            _ => std::slice::from_ref(it),
        });
        let number = |it: &Value| as_number(it).filter(|_| matches!(it, Value::Integer(_) | Value::Float(_)));
        let Some(values) = flat.map(number).collect::<Option<Vec<_>>>() else { return false };
        let (count, are_spans) = (self.tokens.len(), values.len() > items.len());
        let as_lengths =
            ends_of(&values).filter(|it| it.last().is_some_and(|end| [count, self.kept].contains(end)));
        let as_places = values.iter().map(|it| whole(*it)).collect::<Option<Vec<_>>>().filter(|it| {
            let reaches_an_end =
                it.first() == Some(&0) || it.last().is_some_and(|last| last + 1 >= self.kept);
            it.is_sorted_by(|a, b| a < b || are_spans && a == b)
                && it.last().is_some_and(|last| *last <= count)
                && reaches_an_end
        });
        let is_new =
            |places: Vec<usize>| places.iter().any(|at| (1..self.kept).contains(at) && !self.is_first[*at]);
        // NeMo's only start still says that its mask is about the next token.
        values == [0.0] && has_word(key, "start")
            || values.len() > 1 && as_lengths.or(as_places).is_some_and(is_new)
    }
}

/// How a source's samples end.
#[derive(Default)]
pub(super) struct Ends {
    end_of_text: Option<u32>,
    samples: u64,
    /// The longest sample's tokens, and how many are so long.
    longest: (usize, u64),
    is_open: bool,
    has_unmarked_end: bool,
    has_end_within: bool,
    /// Whether an end-of-text token has no loss right after a token that has one, and whether any has a loss.
    has_masked_end: bool,
    has_trained_end: bool,
}

impl Ends {
    pub fn new(end_of_text: Option<u32>) -> Self {
        Self { end_of_text, ..Self::default() }
    }

    pub fn see(&mut self, sample: &TokenRow) {
        let Some(end) = self.end_of_text else { return };
        let is_end = |token: &(u32, bool)| token.0 == end;
        self.samples += 1;
        let (tokens, so_long) = self.longest;
        self.longest = if sample.len() > tokens {
            (sample.len(), 1)
        } else {
            (tokens, so_long + u64::from(sample.len() == tokens))
        };
        self.has_unmarked_end |= self.is_open && !sample.first().is_some_and(is_end);
        self.is_open = !sample.last().is_some_and(is_end);
        self.has_end_within |= sample.windows(3).any(|it| is_end(&it[1]));
        self.has_masked_end |= sample.windows(2).any(|it| it[0].1 && it[1] == (end, false));
        self.has_trained_end |= sample.contains(&(end, true));
    }

    /// Whether the end-of-text token shows where each document ends. It does in a stream that was cut into equal blocks.
    pub fn are_marked(&self, ledger: &Ledger) -> bool {
        let are_blocks = self.has_end_within && self.longest.1 * 10 >= self.samples * 9;
        let are_marked = !self.has_unmarked_end || are_blocks;
        if !are_marked {
            ledger.warn("records do not all end with the end-of-text token, so they run into each other, and no job on them can have model.document_mask; append that token".into());
        }
        are_marked
    }

    pub fn check_mask(&self, ledger: &Ledger) {
        if self.has_masked_end && !self.has_trained_end {
            ledger.warn(r#"masks exclude the end-of-text token after every answer, so a model does not learn to stop; if a "loss_mask" is about the next token, shift it"#.into());
        }
    }
}

/// Whether any token but a sample's first, which nothing in that sample predicts, has no loss.
pub(super) fn has_mask(files: &[InputFile], field: Option<Named>) -> Result<bool, DataError> {
    for row in files.iter().flat_map(|file| read(file, field, usize::MAX, &NO_LEDGER, &|_| ())) {
        if row?.iter().skip(1).any(|(_, has_loss)| !has_loss) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Each sample. Stop at the first error: what follows it means nothing.
pub(super) fn read<'a>(
    file: &'a InputFile,
    field: Option<Named<'a>>,
    vocab: usize,
    ledger: &'a Ledger,
    on_read: OnRead<'a>,
) -> impl Iterator<Item = Result<TokenRow, DataError>> {
    let samples = records::read(file, field, ledger, on_read).map(move |record| match record? {
        (number, Record::Tokens(samples)) => match samples.iter().flatten().find(|it| it.0 as usize >= vocab)
        {
            Some((token, _)) => {
                Err(records::refuse(file, number, super::token_arrays::outside(*token, vocab)))
            }
            None => Ok(samples),
        },
        (number, _) => Err(records::refuse(
            file,
            number,
            "has no token ids, as others have; give each kind its own --source",
        )),
    });
    samples.flat_map(|it| {
        it.map_or_else(|error| vec![Err(error)], |samples| samples.into_iter().map(Ok).collect())
    })
}
