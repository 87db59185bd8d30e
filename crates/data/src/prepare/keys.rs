//! What the words of an unknown key suggest. They decide only where its value alone could as well be metadata.

use super::account::Ledger;
use super::dialogue::decoded;
use super::jinja::Value;

/// A key with one of these may say what has a loss, whatever its other words are.
const SURE_WORDS: &str = "mask masked loss kto";
/// With one of these it may if it has no words but those here, so `skip_turn` does and `skip_formatting` does not.
const LOSS_WORDS: &str = "weight label train training trainable target learn supervise supervised";
const EXCLUDING_WORDS: &str = "masked skip ignore ignored exclude excluded no";
const FILLING_WORDS: &str = "is do use should for in on from this sample example message turn step token answer \
    assistant response completion prompt input shift flag detail span";
/// A key that ends in one of these describes its message.
const DESCRIBING_WORDS: &str = "id name source url title author model language timestamp time date at country state \
    header meta metadata redacted toxic synthetic";
const MEDIA_WORDS: &str = "image video audio pixel attachment";
const STORING_WORDS: &str = "path file data byte base64 value";

/// In the singular and in lower case.
fn words(key: &str) -> Vec<String> {
    let mut spaced = String::new();
    for (letter, before) in key.chars().zip([' '].into_iter().chain(key.chars())) {
        spaced.extend((letter.is_uppercase() && before.is_lowercase()).then_some(' '));
        spaced.extend(letter.to_lowercase());
    }
    let singular = |word: &str| {
        let is_plural = word.len() > 2 && !["loss", "this"].contains(&word);
        word.strip_suffix('s').filter(|_| is_plural).unwrap_or(word).to_owned()
    };
    spaced.split(|it: char| !it.is_alphanumeric()).filter(|it| !it.is_empty()).map(singular).collect()
}

fn is_in(word: &str, lists: &[&str]) -> bool {
    lists.iter().any(|it| super::source::is_among(word, it))
}

pub(super) fn has_word(key: &str, among: &str) -> bool {
    words(key).iter().any(|it| is_in(it, &[among]))
}

pub(super) fn has_only_words(key: &str, among: &str) -> bool {
    words(key).iter().all(|it| is_in(it, &[among]))
}

pub(super) fn may_choose_the_loss(key: &str) -> bool {
    let words = words(key);
    has_word(key, SURE_WORDS)
        || words.iter().any(|it| it != "no" && is_in(it, &[LOSS_WORDS, EXCLUDING_WORDS]))
            && words.iter().all(|it| is_in(it, &[LOSS_WORDS, EXCLUDING_WORDS, FILLING_WORDS]))
}

pub(super) fn describes(key: &str) -> bool {
    words(key).last().is_some_and(|it| is_in(it, &[DESCRIBING_WORDS]))
}

/// An error completes a sentence that starts with the record's place.
pub(super) fn refuse_media(key: &str, value: &Value) -> Result<(), String> {
    let words = words(key);
    let is_stored = |word: &String| is_in(word, &[STORING_WORDS]) || words[0] == "image" && word == "url";
    match words.split_first() {
        Some((first, rest))
            if is_in(first, &[MEDIA_WORDS]) && rest.iter().all(is_stored) && as_flag(value).is_none() =>
        {
            Err(format!("has {key:?}; only text is trained, so remove such records, or that key"))
        }
        _ => Ok(()),
    }
}

/// A cell of CSV is always a text.
pub(super) fn as_number(value: &Value) -> Option<f64> {
    match value {
        Value::Boolean(flag) => Some(f64::from(u8::from(*flag))),
        Value::Integer(number) => Some(*number as f64),
        Value::Float(number) => Some(*number),
        Value::Text(text) => match text.trim().to_ascii_lowercase().as_str() {
            "true" => Some(1.0),
            "false" => Some(0.0),
            number => number.parse().ok().filter(|it: &f64| it.is_finite()),
        },
        _ => None,
    }
}

pub(super) fn as_flag(value: &Value) -> Option<bool> {
    as_number(value).filter(|it| [0.0, 1.0].contains(it)).map(|it| it == 1.0)
}

/// Whether this flag or number takes the loss from what it is about, or weighs that.
pub(super) fn changes_the_loss(key: &str, value: &Value) -> bool {
    let is_weight = has_only_words(key, "weight loss sample scale") && has_word(key, "weight scale");
    // Beside a whole record, these name its answer or its class.
    let is_a_number = has_only_words(key, "target label")
        && !matches!(decoded(value), Value::Boolean(_))
        && value.as_text().is_none_or(|it| !it.eq_ignore_ascii_case("false"));
    may_choose_the_loss(key)
        && !is_a_number
        && (as_flag(value) == Some(has_word(key, EXCLUDING_WORDS))
            || is_weight && as_number(value).is_some_and(|it| it != 1.0))
}

/// Only the whole source shows whether a `label` is a class.
pub(super) fn see_label(key: &str, value: &Value, ledger: &Ledger) {
    if let Some(number) = as_number(value).filter(|_| key == "label") {
        ledger.see_class_or_flag(key, number);
    }
}

/// The value itself, or else those within its objects, each with its own key.
pub(super) fn flattened<'t>(key: &str, value: &Value<'t>) -> Vec<(String, Value<'t>)> {
    let is_encoded = value.as_text().is_some_and(|it| it.starts_with(['{', '[']));
    match if is_encoded { decoded(value) } else { value.clone() } {
        Value::Map(pairs) => {
            pairs.iter().flat_map(|(key, it)| flattened(key.as_text().unwrap_or_default(), it)).collect()
        }
        value => vec![(key.to_owned(), value)],
    }
}

/// The same, but of those within objects only the ones that are surely about the loss. Metadata has any others.
pub(super) fn about_the_loss<'t>(key: &str, value: &Value<'t>) -> Vec<(String, Value<'t>)> {
    let counts = |(inner, value): &(String, Value)| {
        may_choose_the_loss(inner)
            && (inner == key || has_word(inner, "mask") || matches!(value, Value::Boolean(_)))
    };
    flattened(key, value).into_iter().filter(counts).collect()
}
