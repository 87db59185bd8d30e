//! The scores of a Unigram model, whose last bits decide between two splits that are equally good.
//!
//! A class of transformers reads them exactly. The wheel of `tokenizers`, like that library's newer version here, rounds a
//! score's digits to a float before it divides them by their power of ten. The older version here reads them exactly.
//! Each function makes one of the two versions read them in the other way.

use serde_json::Value;
use serde_json::value::{RawValue, to_raw_value};

use super::records::Fields;

/// The powers of ten up to this one are floats.
const EXPONENT_MAX: u32 = 22;

/// The newer version with exact scores, unless some score has no spelling that it reads so.
pub(super) fn exact_model(json: &[u8]) -> Option<tokenizers::Tokenizer> {
    let canonical = tokenizers::canonicalize_str(str::from_utf8(json).ok()?).ok()?;
    let exact_spelling = |score: f64| {
        (0..=EXPONENT_MAX).find_map(|exponent| {
            let power = 10u128.pow(exponent) as f64;
            let near = score.abs() * power;
            let digits = [near, near.next_down(), near.next_up()].map(|it| it.round() as u64);
            let digits = digits.into_iter().find(|it| *it as f64 / power == score.abs())?;
            Some(format!("{}{digits}e-{exponent}", if score < 0.0 { "-" } else { "" }))
        })
    };
    tokenizers::from_json(&respelled(canonical.as_bytes(), exact_spelling)?).ok()
}

/// A file from which the older version reads the scores that the wheel has.
pub(super) fn rounded_file(json: &[u8]) -> Option<String> {
    respelled(json, |score| {
        let written = score.to_string();
        let (whole, fraction) = written.split_once('.').unwrap_or((&written, ""));
        let [digits, power] =
            [format!("{whole}{fraction}"), format!("1e{}", fraction.len())].map(|it| it.parse::<f64>());
        Some(Value::from(digits.ok()? / power.ok()?).to_string())
    })
}

fn respelled(json: &[u8], spell: impl Fn(f64) -> Option<String>) -> Option<String> {
    let mut file: Fields = serde_json::from_slice(json).ok()?;
    let mut model: Fields = serde_json::from_str(file.get("model")?.get()).ok()?;
    let pieces: Vec<(&RawValue, f64)> = serde_json::from_str(model.get("vocab")?.get()).ok()?;
    let pieces =
        pieces.into_iter().map(|(piece, score)| Some((piece, RawValue::from_string(spell(score)?).ok()?)));
    let vocab = to_raw_value(&pieces.collect::<Option<Vec<_>>>()?).ok()?;
    model.insert("vocab".into(), &vocab);
    let model = to_raw_value(&model).ok()?;
    file.insert("model".into(), &model);
    serde_json::to_string(&file).ok()
}
