//! Records that are tokenized already, as `datasets` and TRL write them.
//!
//! Invariant: padding is left out, and a token that any of a record's masks excludes has no loss.

use super::files::{InputFile, OnRead};
use super::records::{self, Fields, Record};
use crate::DataError;

const ATTENTION_MASK: &str = "attention_mask";
/// NeMo gives the tokens before this index no loss.
const ANSWER_START: &str = "answer_start_idx";
/// The collators of transformers take the others for the first.
const LABELS: [&str; 3] = ["labels", "label", "label_ids"];
/// The keys of a record that count beside its tokens.
pub(super) const KEYS: &[&str] = &[
    ATTENTION_MASK,
    ANSWER_START,
    LABELS[0],
    LABELS[1],
    LABELS[2],
    "completion_mask",
    "assistant_masks",
    "assistant_mask",
    "loss_mask",
    "loss_masks",
    "label_mask",
    "labels_mask",
];
/// The label of a token without a loss.
pub(super) const IGNORED: i64 = -100;

/// Each token, and whether it has a loss.
pub(super) type TokenRow = Vec<(u32, bool)>;

/// An error completes a sentence that starts with the record's place.
pub(super) fn parse(record: &Fields, field: &str) -> Result<TokenRow, String> {
    let list = |key: &str| record.get(key).map(|it| it.get()).filter(|it| it.starts_with('['));
    let tokens: Vec<u32> = serde_json::from_str(list(field).unwrap_or_default()).map_err(|_| {
        format!("has a list under {field:?} that holds neither token ids nor messages; use --field")
    })?;
    let (mut has_loss, mut is_kept) = (vec![true; tokens.len()], vec![true; tokens.len()]);
    if let Some(json) = record.get(ANSWER_START).map(|it| it.get()).filter(|it| *it != "null") {
        let prompt = json.parse().ok().and_then(|start: usize| has_loss.get_mut(..start));
        prompt
            .ok_or_else(|| {
                format!("has an {ANSWER_START:?} that is no index of its tokens; repair or remove it")
            })?
            .fill(false);
    }
    for (key, json) in
        KEYS.iter().copied().filter(|key| *key != field).filter_map(|key| Some((key, list(key)?)))
    {
        let values = serde_json::from_str::<Vec<i64>>(&json.replace("true", "1").replace("false", "0"));
        let values = values.ok().filter(|it| it.len() == tokens.len());
        let values = values.ok_or_else(|| {
            format!("has {key:?} without one integer for each token; repair or remove them")
        })?;
        let flags = if key == ATTENTION_MASK { &mut is_kept } else { &mut has_loss };
        for ((flag, value), token) in flags.iter_mut().zip(values).zip(&tokens) {
            let (no, yes) = if LABELS.contains(&key) { (IGNORED, i64::from(*token)) } else { (0, 1) };
            if value != no && value != yes {
                return Err(format!(
                    "has {value} in {key:?}, where only {no} or {yes} fits its token; repair or remove them"
                ));
            }
            *flag &= value == yes;
        }
    }
    let is_trained =
        Vec::from_iter(has_loss.iter().zip(&is_kept).map(|(has_loss, is_kept)| *has_loss && *is_kept));
    let mut unknown = record.iter().filter(|(key, _)| *key != field && !KEYS.contains(&key.as_str()));
    if let Some((key, _)) =
        unknown.find(|(key, json)| may_choose_tokens(key) && excludes_more(key, json.get(), &is_trained))
    {
        return Err(format!(
            r#"has {key:?}, which seems to exclude tokens from the loss; write that as "labels" or "loss_mask", or remove that key"#
        ));
    }
    Ok(tokens.into_iter().zip(has_loss).zip(is_kept).filter(|(_, is_kept)| *is_kept).map(|it| it.0).collect())
}

/// Whether a key's name suggests that it says which tokens have a loss.
pub(super) fn may_choose_tokens(key: &str) -> bool {
    let words = ["mask", "label", "weight", "target", "prompt_len", ANSWER_START];
    ![ATTENTION_MASK, "special_tokens_mask"].contains(&key) && words.iter().any(|word| key.contains(word))
}

/// Whether the value of such a key excludes a token that `is_trained`. Its entries may be those of the next tokens.
fn excludes_more(key: &str, json: &str, is_trained: &[bool]) -> bool {
    if key.contains("prompt_len") {
        return json.parse().is_ok_and(|prompt| is_trained.iter().take(prompt).skip(1).any(|it| *it));
    }
    let Ok(values) = serde_json::from_str::<Vec<f64>>(&json.replace("true", "1").replace("false", "0"))
    else {
        return false;
    };
    let excludes =
        |value: f64| if key.contains("mask") || key.contains("weight") { value == 0.0 } else { value < 0.0 };
    let differs = |shift: usize| {
        values
            .iter()
            .skip(1 - shift)
            .zip(is_trained.iter().skip(1))
            .any(|(value, is_trained)| *is_trained && excludes(*value))
    };
    match is_trained.len().checked_sub(values.len()) {
        Some(0) => differs(0) && differs(1),
        Some(1) => differs(1),
        _ => false,
    }
}

/// Whether any token but a record's first, which nothing in that record predicts, has no loss.
pub(super) fn has_mask(files: &[InputFile], field: Option<&str>) -> Result<bool, DataError> {
    for row in files.iter().flat_map(|file| read(file, field, usize::MAX, &|_| ())) {
        if row?.iter().skip(1).any(|(_, has_loss)| !has_loss) {
            return Ok(true);
        }
    }
    Ok(false)
}

/// Stop at the first error: what follows it means nothing.
pub(super) fn read<'a>(
    file: &'a InputFile,
    field: Option<&'a str>,
    vocab: usize,
    on_read: OnRead<'a>,
) -> impl Iterator<Item = Result<TokenRow, DataError>> {
    records::read(file, field, on_read).map(move |record| match record? {
        (number, Record::Tokens(row)) => match row.iter().find(|(token, _)| *token as usize >= vocab) {
            Some((token, _)) => {
                Err(records::refuse(file, number, super::token_arrays::outside(*token, vocab)))
            }
            None => Ok(row),
        },
        (number, _) => Err(records::refuse(
            file,
            number,
            "has no token ids, as others have; give each kind its own --source",
        )),
    })
}
