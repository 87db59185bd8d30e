//! The values of a conversation's record that are neither rendered nor heeded.
//!
//! Invariant: each is named in the source's account, or refused if it could change the training. Its value decides that,
//! together with the [words of its key](keys). Every error completes a sentence that starts with the record's place.

use std::collections::BTreeSet;

use super::account::{Ledger, quoted};
use super::dialogue::{self, Dialogue, REASONING_KEYS, decoded, is_answer, present, role};
use super::jinja::{self, Rendered, Value};
use super::keys::{self, as_flag, as_number};
use super::layouts::PAIRS;
use crate::special_tokens::ANSWER_ROLES;

/// Beside a question or its answer, these hold more of it.
const QUESTION_KEYS: [&str; 4] = ["prompt", "instruction", "input", "query"];
/// These are what any conversation is about.
const PASSAGE_KEYS: [&str; 2] = ["context", "documents"];
/// Beside those of [`PAIRS`], these may hold the answer to a conversation's last question.
const ANSWER_KEYS: [&str; 6] = ["chosen", "answer", "ideal", "ground_truth", "solution", "target"];
/// A text with so many words, or with so many letters of a script without spaces, is no label.
const PROSE_WORDS_MIN: usize = 4;
const PROSE_LETTERS_MIN: usize = 12;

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
        let name = key.as_str();
        keys::refuse_media(key, value)?;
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
        if keys::about_the_loss(key, value).iter().any(|(key, value)| changes_an_answer(dialogue, key, value))
        {
            return Err(format!(
                r#"excludes or weighs an answer by {key:?}; remove such records or that key, and give each answer without a loss "weight": 0"#
            ));
        }
        keys::see_label(key, value, ledger);
        ledger.ignore_key(key);
    }
    Ok(())
}

fn changes_an_answer(dialogue: &Dialogue, key: &str, value: &Value) -> bool {
    let own = || dialogue.messages.iter().zip(&dialogue.has_loss).skip(dialogue.added);
    match value {
        // It has an entry for each message, or for each answer.
        Value::List(flags) => {
            let changes =
                |flag: &Value| keys::changes_the_loss(key, &as_flag(flag).map_or(flag.clone(), Value::from));
            let by_flag = own().filter(|it| flags.len() == own().count() || is_answer(it.0));
            by_flag.clone().count() == flags.len()
                && by_flag.zip(flags.iter()).any(|(it, flag)| *it.1 && changes(flag))
        }
        // NeMo names the role that has no loss.
        Value::Text(text)
            if keys::has_word(key, "mask") && ANSWER_ROLES.contains(&text.to_lowercase().as_str()) =>
        {
            true
        }
        Value::Text(text) if key == "loss_scale" => &**text != "default",
        _ => keys::changes_the_loss(key, value),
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
        keys::refuse_media(key, value)?;
        let has_objects = |value: &Value| matches!(value, Value::List(items) if items.iter().any(|it| matches!(it, Value::Map(_))));
        let chooses = |(key, value): &(String, Value)| match keys::has_only_words(key, "label") {
            true => is_answer(message) && as_flag(value) == Some(false),
            false => {
                has_objects(value)
                    || is_answer(message) && (as_number(value).is_some() || matches!(value, Value::List(_)))
            }
        };
        let is_metadata = keys::describes(key) || keys::has_only_words(key, "label");
        // A flag that all answers have alike chooses none of them.
        let mut answers = dialogue.messages[dialogue.added..].iter().filter(|it| is_answer(it));
        let tells_answers_apart =
            is_answer(message) && flag(message).is_some() && answers.any(|it| flag(it) != flag(message));
        if keys::about_the_loss(key, value).iter().any(chooses) || tells_answers_apart && !is_metadata {
            let remedy = r#"remove that key, and give each answer without a loss "weight": 0"#;
            return Err(dialogue.about(index, format!("whose {key:?} may choose what has a loss; {remedy}")));
        }
        // Beside an answer, objects are calls, results or thoughts, however short they are.
        let is_structured = has_objects(value) && is_answer(message);
        let loses_text = texts(value).iter().any(|it| (is_structured || is_prose(it)) && !text.contains(it));
        if !is_metadata && (loses_text || is_structured && texts(value).is_empty()) {
            let remedy = "move it into the content, or remove that key";
            return Err(
                dialogue.about(index, format!("whose {key:?} the chat template leaves out; {remedy}"))
            );
        }
    }
    Ok(())
}
