//! The values of a conversation's record that are neither rendered nor heeded.
//!
//! Invariant: each is named in the source's account, or refused if it could change the training. Its value decides that,
//! together with the words of its key. Every error completes a sentence that starts with the record's place.

use std::collections::BTreeSet;

use super::account::{Ledger, quoted};
use super::dialogue::{self, Dialogue, REASONING_KEYS, decoded, is_answer, present, role};
use super::jinja::{self, Rendered, Value};
use super::layouts::PAIRS;
use crate::special_tokens::ANSWER_ROLES;

/// A key with one of these words may say what has a loss. With the first, true means that something has none.
const EXCLUDING_WORDS: [&str; 6] = ["masked", "skip", "ignore", "exclude", "excluded", "ignored"];
const LOSS_WORDS: [&str; 8] = ["mask", "loss", "weight", "label", "train", "training", "trainable", "kto"];
/// Beside a question or its answer, these hold more of it.
const QUESTION_KEYS: [&str; 4] = ["prompt", "instruction", "input", "query"];
/// These are what any conversation is about.
const PASSAGE_KEYS: [&str; 2] = ["context", "documents"];
/// Beside those of [`PAIRS`], these may hold the answer to a conversation's last question.
const ANSWER_KEYS: [&str; 6] = ["chosen", "answer", "ideal", "ground_truth", "solution", "target"];
const MEDIA_WORDS: [&str; 3] = ["image", "video", "audio"];
/// A text with so many words, or with so many letters of a script without spaces, is no label.
const PROSE_WORDS_MIN: usize = 4;
const PROSE_LETTERS_MIN: usize = 12;

/// In the singular and in lower case.
fn words(key: &str) -> Vec<String> {
    let mut spaced = String::new();
    for (letter, before) in key.chars().zip([' '].into_iter().chain(key.chars())) {
        spaced.extend((letter.is_uppercase() && before.is_lowercase()).then_some(' '));
        spaced.extend(letter.to_lowercase());
    }
    let singular = |word: &str| word.strip_suffix('s').filter(|_| word != "loss").unwrap_or(word).to_owned();
    spaced.split(|it: char| !it.is_alphanumeric()).map(singular).collect()
}

fn has_word(key: &str, among: &[&str]) -> bool {
    words(key).iter().any(|it| among.contains(&it.as_str()))
}

pub(super) fn may_choose_the_loss(key: &str) -> bool {
    has_word(key, &LOSS_WORDS) || has_word(key, &EXCLUDING_WORDS)
}

/// A cell of CSV is always a text.
fn as_number(value: &Value) -> Option<f64> {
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

/// All the texts within a value, but for the roles and the types of messages and their parts.
fn texts<'a>(value: &'a Value) -> Vec<&'a str> {
    match value {
        Value::List(items) => items.iter().flat_map(texts).collect(),
        Value::Map(pairs) => {
            let is_label = |key: &Value| matches!(key.as_text(), Some("role" | "from" | "type"));
            pairs.iter().filter(|it| !is_label(&it.0)).flat_map(|it| texts(&it.1)).collect()
        }
        _ => Vec::from_iter(value.as_text().map(str::trim)),
    }
}

fn is_prose(text: &str) -> bool {
    text.split_whitespace().filter(|it| it.chars().any(char::is_alphabetic)).count() >= PROSE_WORDS_MIN
        || text.chars().filter(|it| it.is_alphabetic() && *it >= '\u{e00}').count() >= PROSE_LETTERS_MIN
}

/// What can be refused without the template.
pub(super) fn check_record(dialogue: &Dialogue, ledger: &Ledger) -> Result<(), String> {
    let said = Vec::from_iter(dialogue.messages.iter().flat_map(texts));
    let is_said = |text: &&str| said.iter().any(|it| it.contains(text));
    let has_question = dialogue.messages.iter().any(|it| !is_answer(it) && role(it) != "system");
    for (key, value) in &dialogue.unread {
        let (name, key_words) = (key.as_str(), words(key));
        if matches!(&key_words[..], [only] if MEDIA_WORDS.contains(&only.as_str())) {
            return Err(format!(
                "has {key:?} beside its conversation; only text is trained, so remove such records, or that key"
            ));
        }
        // Trainers differ in where they put these, and a prompt has often been built from them already.
        let is_a_part = QUESTION_KEYS.contains(&name) && !has_question
            || dialogue.is_pair && (QUESTION_KEYS.contains(&name) || REASONING_KEYS.contains(&name));
        let lacks = |value: &Value| match texts(value)[..] {
            [] => is_a_part && !jinja::to_json(value).is_ok_and(|it| is_said(&&*it)),
            ref texts => !texts.iter().all(is_said),
        };
        if (is_a_part || PASSAGE_KEYS.contains(&name)) && lacks(value) && lacks(&decoded(value)) {
            return Err(format!(
                "has text under {key:?} that its messages lack; join the two, or remove that key"
            ));
        }
        let is_an_answer = PAIRS.iter().any(|it| it.1 == name) || ANSWER_KEYS.contains(&name);
        if is_an_answer && !dialogue.messages.last().is_some_and(is_answer) {
            return Err(format!("has its last answer under {key:?}; append that to the messages"));
        }
        if may_choose_the_loss(key) {
            check_loss_of_record(dialogue, key, value, ledger)?;
        }
        ledger.ignore_key(key);
    }
    Ok(())
}

fn check_loss_of_record(
    dialogue: &Dialogue,
    key: &str,
    value: &Value,
    ledger: &Ledger,
) -> Result<(), String> {
    let excludes = |value: &Value| as_flag(value) == Some(has_word(key, &EXCLUDING_WORDS));
    let weighs = |value: &Value| {
        let is_weight =
            words(key).iter().all(|it| ["weight", "loss", "sample", "scale"].contains(&it.as_str()));
        is_weight && key != "loss" && as_number(value).is_some_and(|it| it != 1.0)
    };
    let is_spelt_as_number = |it: &Value| {
        !matches!(it, Value::Boolean(_)) && it.as_text().is_none_or(|it| it.trim().parse::<f64>().is_ok())
    };
    let own = || dialogue.messages.iter().zip(&dialogue.has_loss).skip(dialogue.added);
    let changes_the_loss = match decoded(value) {
        // It has an entry for each message, or for each answer.
        Value::List(flags) => {
            let by_flag = own().filter(|it| flags.len() == own().count() || is_answer(it.0));
            by_flag.clone().count() == flags.len()
                && by_flag.zip(flags.iter()).any(|(it, flag)| *it.1 && (excludes(flag) || weighs(flag)))
        }
        // NeMo names the role that has no loss.
        Value::Text(text)
            if has_word(key, &["mask"]) && ANSWER_ROLES.contains(&text.to_lowercase().as_str()) =>
        {
            true
        }
        Value::Text(text) if key == "loss_scale" => &*text != "default",
        _ if key == "label" && is_spelt_as_number(value) => {
            as_number(value).into_iter().for_each(|it| ledger.see_class_or_flag(key, it));
            false
        }
        _ => excludes(value) || weighs(value),
    };
    match changes_the_loss {
        true => Err(format!(
            r#"excludes or weighs an answer by {key:?}; remove such records or that key, and give each answer without a loss "weight": 0"#
        )),
        false => Ok(()),
    }
}

/// `whole` is what the template, whose text is `source`, makes of the dialogue.
pub(super) fn check_rendering<'t>(
    dialogue: &Dialogue<'t>,
    whole: &Rendered,
    source: &str,
    render: &dyn Fn(&Dialogue<'t>) -> Option<Rendered>,
    ledger: &Ledger,
) -> Result<(), String> {
    let is_same =
        |it: Option<Rendered>| it.is_some_and(|it| it.text == whole.text && it.assistant == whole.assistant);
    for variable @ (key, _) in dialogue.unread.iter().filter(|it| !it.0.is_empty() && source.contains(&it.0))
    {
        let is_own = dialogue::RESERVED_ARGUMENTS.contains(&key.as_str()) || key == "tools";
        let variables = [&dialogue.variables[..], std::slice::from_ref(variable)].concat();
        let with_it = render(&Dialogue { variables, ..dialogue.clone() }).filter(|_| !is_own);
        if with_it.is_some() && !is_same(with_it) {
            return Err(format!(
                r#"has {key:?}, which the chat template reads; move it into "chat_template_kwargs", or remove it"#
            ));
        }
    }
    let tools = dialogue::is_present(&dialogue.tools).then_some(("tools", &dialogue.tools));
    for (name, value) in dialogue.variables.iter().map(|(name, value)| (name.as_str(), value)).chain(tools) {
        // A flag that makes no difference may just be the template's default.
        let mut without = dialogue.clone();
        without.variables.retain(|it| it.0 != name);
        if name == "tools" {
            without.tools = Value::None;
        }
        if !source.contains(name) || matches!(value, Value::List(_)) && is_same(render(&without)) {
            let is_lost = |text: &&str| is_prose(text) && !whole.text.contains(text);
            if PASSAGE_KEYS.contains(&name) && texts(value).iter().any(is_lost) {
                return Err(format!(
                    "has {name:?}, which the chat template leaves out; put them into a message, or remove that key"
                ));
            }
            ledger.ignore(format!("{}, which the chat template does not print", quoted(name)));
        }
    }
    if dialogue.messages.iter().flat_map(thoughts).any(|it| !whole.text.contains(it.trim())) {
        ledger.ignore("earlier reasoning or text beside a call, which the chat template leaves out".into());
    }
    let further = BTreeSet::from_iter(dialogue.messages.iter().flat_map(further_keys));
    let is_unread = |keys: &[&str]| {
        let messages = dialogue.messages.iter().map(|it| it.without(keys)).collect();
        is_same(render(&Dialogue { messages, ..dialogue.clone() }))
    };
    let are_all_unread = further.len() > 1 && is_unread(&Vec::from_iter(further.iter().copied()));
    for key in further.into_iter().filter(|key| are_all_unread || is_unread(&[key])) {
        check_key_of_messages(dialogue, key, &whole.text)?;
        ledger.ignore(format!("{} of messages", quoted(key)));
    }
    Ok(())
}

fn thoughts<'a>(message: &'a Value) -> impl Iterator<Item = &'a str> {
    let content = message.field("content").filter(|_| is_answer(message)).and_then(Value::as_text);
    let within =
        content.and_then(|it| it.split_once("</think>")).map(|it| it.0.trim().trim_start_matches("<think>"));
    // gpt-oss takes the text beside a call for reasoning.
    let beside_a_call =
        content.filter(|it| within.is_none() && present(message, "tool_calls").is_some() && !it.is_empty());
    REASONING_KEYS
        .into_iter()
        .filter_map(|key| message.field(key)?.as_text())
        .chain(within)
        .chain(beside_a_call)
}

/// Those whose meaning only a template can know.
fn further_keys<'a>(message: &'a Value) -> Vec<&'a str> {
    let Value::Map(pairs) = message else { return Vec::new() };
    let is_known = |key: &str, value: &Value| match REASONING_KEYS.contains(&key) {
        true => value.as_text().is_some(),
        false => key == "role" || dialogue::is_written_by_its_author(key) || dialogue::is_heeded(key),
    };
    let keys = pairs.iter().filter_map(|(key, value)| Some((key.as_text()?, value)));
    keys.filter(|(key, value)| dialogue::is_present(value) && !is_known(key, value)).map(|it| it.0).collect()
}

fn check_key_of_messages(dialogue: &Dialogue, key: &str, text: &str) -> Result<(), String> {
    let flag = |message: &Value| match message.field(key) {
        Some(Value::Boolean(flag)) => Some(*flag),
        _ => None,
    };
    for (index, message) in dialogue.messages.iter().enumerate() {
        let Some(value) = present(message, key) else { continue };
        // Beside an answer, these are calls, results or thoughts, however short they are.
        let has_objects = matches!(value, Value::List(items) if items.iter().any(|it| matches!(it, Value::Map(_))))
            && (is_answer(message) || may_choose_the_loss(key));
        let chooses = match may_choose_the_loss(key) {
            true if key == "label" => is_answer(message) && as_flag(value) == Some(false),
            true => {
                has_objects || is_answer(message) && (as_number(value).is_some() || value.as_text().is_none())
            }
            // One that all messages have alike chooses none of them.
            false => {
                let mut own = dialogue.messages[dialogue.added..].iter();
                is_answer(message) && flag(message).is_some() && own.any(|it| flag(it) != flag(message))
            }
        };
        if chooses {
            let remedy = r#"remove that key, and give each answer without a loss "weight": 0"#;
            return Err(dialogue.about(index, format!("whose {key:?} may choose what has a loss; {remedy}")));
        }
        if texts(value).iter().any(|it| (has_objects || is_prose(it)) && !text.contains(it))
            || has_objects && texts(value).is_empty()
        {
            let remedy = "move it into the content, or remove that key";
            return Err(
                dialogue.about(index, format!("whose {key:?} the chat template leaves out; {remedy}"))
            );
        }
    }
    Ok(())
}
