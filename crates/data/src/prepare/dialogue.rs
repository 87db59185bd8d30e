//! What a record means as a conversation.
//!
//! Invariant: each key by which OpenAI's format, TRL, Axolotl, LLaMA-Factory, ms-swift, ERNIEKit or torchtune changes a
//! conversation's text or loss is heeded or refused. Every error completes a sentence that starts with the record's place.

use std::sync::LazyLock;

use regex::Regex;

use super::jinja::{self, Value};
use super::records::TOOLS_FIELD;
use crate::special_tokens::ANSWER_ROLES;

/// The keys of a question and its answer: those of TRL and OpenAI, of Alpaca, and of ms-swift.
pub(super) const PAIRS: [(&str, &str); 3] =
    [("prompt", "completion"), ("instruction", "output"), ("query", "response")];
/// The keys of a record that count beside its messages.
pub(super) const KEYS: &[&str] = &[
    TOOLS_FIELD,
    "functions",
    "documents",
    "system",
    "system_prompt",
    "history",
    "prompt",
    "instruction",
    "input",
    "query",
    "chat_template_kwargs",
    "enable_thinking",
    "loss_scale",
];
/// These are only checked, and no template gets them.
pub(super) const CHECKED_KEYS: &[&str] = &[
    "context",
    "label",
    "kto_tag",
    "weight",
    "chosen",
    "completion",
    "output",
    "response",
    LAST_ANSWER_KEYS[0],
    LAST_ANSWER_KEYS[1],
    LAST_ANSWER_KEYS[2],
    LAST_ANSWER_KEYS[3],
    LAST_ANSWER_KEYS[4],
    MASK_KEYS[0],
    MASK_KEYS[1],
    MASK_KEYS[2],
    MASK_KEYS[3],
    MASK_KEYS[4],
    MASK_KEYS[5],
];
/// Beside those of [`PAIRS`], these may hold the answer to a conversation's last question.
const LAST_ANSWER_KEYS: [&str; 5] = ["answer", "ideal", "ground_truth", "solution", "target"];
/// These may have an entry for each message or each answer. NeMo's names the role that has no loss.
const MASK_KEYS: [&str; 6] = ["mask", "loss_mask", "loss_masks", "loss_weight", "loss_weights", "weights"];
/// Beside a question, these hold more of it.
const QUESTION_KEYS: [&str; 4] = ["instruction", "input", "query", "context"];
/// These keys of a record hold what is no text.
pub(super) const MEDIA_KEYS: [&str; 6] = ["image", "images", "video", "videos", "audio", "audios"];
/// A message may have its reasoning under any of these.
pub(super) const REASONING_KEYS: [&str; 4] = ["reasoning_content", "thinking", "reasoning", "thoughts"];
/// The keys that say whether a message has a loss, each with its value for "yes".
const LOSS_KEYS: [(&str, bool); 11] = [
    ("weight", true),
    ("loss_weight", true),
    ("do_train", true),
    ("loss", true),
    ("loss_scale", true),
    ("loss_mask", true),
    ("step_loss_mask", true),
    ("train", true),
    ("training", true),
    ("trainable", true),
    ("masked", false),
];
/// Of those, the ones with which other trainers give a prompt a loss.
const PROMPT_LOSS_KEYS: [&str; 4] = ["train", "training", "trainable", "masked"];
/// `apply_chat_template` takes these for itself, and hands any other to the template.
const RESERVED_ARGUMENTS: [&str; 4] =
    ["messages", "chat_template", "add_generation_prompt", "continue_final_message"];

#[derive(Clone)]
pub(super) struct Dialogue<'t> {
    /// Each is a map with a role.
    pub messages: Vec<Value<'t>>,
    /// For each message, whether it is an answer that has a loss.
    pub has_loss: Vec<bool>,
    pub tools: Value<'t>,
    /// Further variables of the template.
    pub variables: Vec<(String, Value<'t>)>,
    /// How many of the messages stand before the record's own list.
    pub added: usize,
}

impl<'t> Dialogue<'t> {
    pub fn of_record(record: &Value<'t>, field: &str) -> Result<Self, String> {
        let own = turns(record.field(field).unwrap_or(&Value::None), "assistant")?;
        let mut messages = history(record)?;
        let mut has_loss = Vec::from_iter(messages.iter().map(is_answer));
        // Any answers within a prompt have no loss.
        if own.first().is_some_and(is_answer) {
            messages.extend(question(record, field)?);
            has_loss.resize(messages.len(), false);
        }
        if let Some(system) = system_message(record, messages.first().or(own.first()))? {
            messages.insert(0, system);
            has_loss.insert(0, false);
        }
        let added = messages.len();
        messages.extend(own);
        let mut dialogue =
            Self { messages, has_loss, tools: tools(record, field), variables: variables(record)?, added };
        for index in added..dialogue.messages.len() {
            let has_loss = has_a_loss(&dialogue.messages[index]);
            dialogue.has_loss.push(has_loss.map_err(|problem| dialogue.about(index, problem))?);
        }
        if let Some(at) = dialogue.variables.iter().position(|(name, _)| name == TOOLS_FIELD) {
            dialogue.tools = dialogue.variables.remove(at).1;
        }
        dialogue.check_is_an_example(record, field).map(|()| dialogue)
    }

    /// Names a message, and goes on with `problem`.
    pub fn about(&self, index: usize, problem: impl std::fmt::Display) -> String {
        let number = index.checked_sub(self.added).map(|it| format!(" (number {})", it + 1));
        let (role, number) = (role(&self.messages[index]), number.unwrap_or_default());
        format!("has a message with the role {role:?}{number} {problem}")
    }

    fn check_is_an_example(&self, record: &Value, field: &str) -> Result<(), String> {
        let answers = self.messages.iter().filter(|it| is_answer(it)).count();
        // Elsewhere than in TRL's layout, a `label` that is a number names a class. ERNIEKit has one for each answer.
        let is_bad = |key: &&str| match record.field(key) {
            Some(Value::List(flags)) => {
                flags.len() == answers && flags.iter().any(|it| is_false(it) || is_zero(it))
            }
            Some(flag) => is_false(flag) || is_zero(flag) && (*key != "label" || field == "completion"),
            None => false,
        };
        if let Some(key) = ["label", "kto_tag", "weight"].into_iter().find(is_bad) {
            return Err(format!("is marked as a bad example by {key:?}; remove such records, or that key"));
        }
        let own = || self.messages.iter().zip(&self.has_loss).skip(self.added);
        let is_off = |flag: &Value| is_false(flag) || is_zero(flag);
        let excludes_an_answer = |key: &&str| match record.field(key).map(decoded) {
            Some(Value::List(flags)) => {
                let by_flag = own().filter(|it| flags.len() == own().count() || is_answer(it.0));
                by_flag.clone().count() == flags.len()
                    && by_flag.zip(flags.iter()).any(|(it, flag)| *it.1 && is_off(flag))
            }
            Some(Value::Text(role)) if ANSWER_ROLES.contains(&role.to_lowercase().as_str()) => true,
            Some(flag) => *key != "mask" && is_off(&flag),
            None => false,
        };
        if let Some(key) = MASK_KEYS.into_iter().find(excludes_an_answer) {
            return Err(format!(
                r#"excludes an answer by {key:?}; remove that key, and give each answer without a loss "weight": 0"#
            ));
        }
        let mut answer_keys = PAIRS.into_iter().map(|it| it.1).chain(["chosen"]).chain(LAST_ANSWER_KEYS);
        if let Some(key) = answer_keys.find(|key| *key != field && present(record, key).is_some())
            && !self.messages.last().is_some_and(is_answer)
        {
            return Err(format!("has its last answer under {key:?}; append that to the messages"));
        }
        match present(record, "loss_scale") {
            Some(scale) if scale.as_text() != Some("default") => {
                Err(r#"has a "loss_scale"; remove it, and give each answer without a loss "weight": 0"#
                    .into())
            }
            _ => Ok(()),
        }
    }
}

/// A cell of CSV is always a text.
fn is_false(value: &Value) -> bool {
    matches!(value, Value::Boolean(false))
        || value.as_text().is_some_and(|it| it.eq_ignore_ascii_case("false"))
}

fn is_zero(value: &Value) -> bool {
    matches!(value, Value::Integer(0) | Value::Float(0.0))
        || value.as_text().is_some_and(|it| it.parse() == Ok(0.0))
}

pub(super) fn role<'a>(message: &'a Value) -> &'a str {
    message.field("role").and_then(Value::as_text).unwrap_or_default()
}

pub(super) fn is_answer(message: &Value) -> bool {
    role(message) == "assistant"
}

/// What a map has under `key`, unless that is null or empty, as tables write what is absent.
pub(super) fn present<'a, 't>(map: &'a Value<'t>, key: &str) -> Option<&'a Value<'t>> {
    map.field(key).filter(|value| match value {
        Value::None => false,
        Value::Text(text) => !text.is_empty(),
        Value::List(items) => !items.is_empty(),
        _ => true,
    })
}

pub(super) fn message<'t>(role: &str, content: Value<'t>) -> Value<'t> {
    Value::Map(vec![("role".into(), role.into()), ("content".into(), content)].into())
}

/// Tables often keep a list or a map as JSON text.
pub(super) fn decoded<'t>(value: &Value<'t>) -> Value<'t> {
    value.as_text().and_then(jinja::parse_json_text).unwrap_or_else(|| value.clone())
}

/// A list of messages, or the content of one by `author`.
fn turns<'t>(value: &Value<'t>, author: &str) -> Result<Vec<Value<'t>>, String> {
    match value {
        Value::List(messages) => messages.iter().map(|it| normalized(&of_sharegpt(it)?)).collect(),
        Value::Text(text) if spells_messages(text, author) => {
            Err("has a list of messages as text; decode it, so that it is a list".into())
        }
        content => Ok(vec![message(author, content.clone())]),
    }
}

/// As JSON or as Python prints them. An answer may well be a dialogue that was asked for, but that begins with no answer.
fn spells_messages(text: &str, author: &str) -> bool {
    static FIRST_ROLE: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r#"(?s)^\s*\[\s*\{.*?["'](?:role|from)["']\s*:\s*["'](\w+)["'].*\}\s*\]\s*$"#)
            .expect("the pattern is constant")
    });
    FIRST_ROLE.captures(text).is_some_and(|it| author == "user" || ANSWER_ROLES.contains(&&it[1]))
}

/// What the answer under `field` replies to, if the record keeps that apart.
fn question<'t>(record: &Value<'t>, field: &str) -> Result<Vec<Value<'t>>, String> {
    let of_preferences = [("prompt", "chosen"), ("prompt", "rejected")];
    let Some((key, _)) = PAIRS.into_iter().chain(of_preferences).find(|(_, answer)| *answer == field) else {
        return Ok(Vec::new());
    };
    // Alpaca's `input` follows its instruction on a line of its own, as in LLaMA-Factory and ms-swift.
    let input = present(record, "input").filter(|_| key == "instruction");
    let question = match (present(record, key), input) {
        (Some(Value::Text(first)), Some(Value::Text(second))) => format!("{first}\n{second}").into(),
        (Some(question), None) | (None, Some(question)) => question.clone(),
        (Some(_), Some(_)) => {
            return Err(r#"has an "instruction" or an "input" that is no text; repair it"#.into());
        }
        (None, None) => {
            return Err(format!("has an answer under {field:?}, but no {key:?}; repair or remove it"));
        }
    };
    // Trainers differ in where they put these, and a prompt has often been built from them already.
    let is_left_out = |other: &&str| {
        let more = record.field(other).and_then(Value::as_text);
        question.as_text().zip(more).is_some_and(|(question, more)| !question.contains(more.trim()))
    };
    match QUESTION_KEYS.into_iter().find(is_left_out) {
        Some(other) => {
            Err(format!("has text under {other:?} that its {key:?} lacks; join the two, or remove that key"))
        }
        None => turns(&question, "user"),
    }
}

fn is_of_sharegpt(message: &Value) -> bool {
    present(message, "role").is_none() && present(message, "from").is_some()
}

/// ShareGPT has `from` and `value`, and names of its own for the roles. Any other message stays as it is.
fn of_sharegpt<'t>(message: &Value<'t>) -> Result<Value<'t>, String> {
    let Some(from) = message.field("from").and_then(Value::as_text).filter(|_| is_of_sharegpt(message))
    else {
        return Ok(message.clone());
    };
    let (value, rest) =
        (message.field("value").cloned().unwrap_or(Value::None), message.without(&["from", "value"]));
    let role = match from.trim().to_ascii_lowercase().as_str() {
        "human" => "user",
        "observation" => "tool",
        "function_call" => {
            let functions = match decoded(&value) {
                Value::List(functions) => functions,
                function @ Value::Map(_) => [function].into(),
                _ => {
                    return Err(
                        r#"has a "function_call" whose value is not JSON; repair or remove it"#.into()
                    );
                }
            };
            let calls = Value::List(functions.iter().map(as_tool).collect());
            return Ok(rest
                .with("role", "assistant".into())
                .with("content", "".into())
                .with("tool_calls", calls));
        }
        name if ANSWER_ROLES.contains(&name) => "assistant",
        _ => from,
    };
    Ok(rest.with("role", role.into()).with("content", value))
}

/// A message as transformers hands it to a template: without the keys that are null, as Parquet's absent ones are, and
/// with its reasoning under the names that templates read.
fn normalized<'t>(message: &Value<'t>) -> Result<Value<'t>, String> {
    let (Value::Map(pairs), Some(Value::Text(_))) = (message, message.field("role")) else {
        return Err(r#"has a message with no role; write each as {"role": "user", "content": "..."}"#.into());
    };
    let is_present = |value: &&Value| !matches!(value, Value::None);
    let reasoning = REASONING_KEYS[..3].iter().find_map(|key| message.field(key).filter(is_present));
    let alias = |key: &str| reasoning.map(|text| (key.into(), text.clone()));
    // An empty content would hide the refusal that takes its place.
    let has_only_a_refusal = present(message, "refusal").is_some() && present(message, "content").is_none();
    let counts = |key: &Value| !has_only_a_refusal || key.as_text() != Some("content");
    let own = pairs.iter().filter(|(key, value)| is_present(&value) && counts(key)).cloned();
    Value::map(alias("thinking").into_iter().chain(own).chain(alias("reasoning_content")))
        .map_err(|error| error.to_string())
}

/// LLaMA-Factory and ms-swift keep earlier turns as pairs of a question and an answer.
fn history<'t>(record: &Value<'t>) -> Result<Vec<Value<'t>>, String> {
    let refusal = || r#"has a "history" that is no list of pairs of texts; repair or remove it"#.to_owned();
    let turns = |pair: &Value<'t>| match pair {
        Value::List(pair) if pair.len() == 2 && pair.iter().all(|it| it.as_text().is_some()) => {
            Ok([message("user", pair[0].clone()), message("assistant", pair[1].clone())])
        }
        _ => Err(refusal()),
    };
    match present(record, "history").map(decoded) {
        None => Ok(Vec::new()),
        Some(Value::List(pairs)) => Ok(pairs.iter().map(turns).collect::<Result<Vec<_>, _>>()?.concat()),
        Some(_) => Err(refusal()),
    }
}

/// The message that the record's `system` stands for, unless `first` is that already. A `system_prompt` gives way to both.
fn system_message<'t>(record: &Value<'t>, first: Option<&Value>) -> Result<Option<Value<'t>>, String> {
    let first = first.filter(|it| role(it) == "system");
    let prompt = present(record, "system_prompt").filter(|it| first.is_none() && it.as_text().is_some());
    let Some(system) = present(record, "system").or(prompt) else { return Ok(None) };
    let text = system.as_text().ok_or(r#"has a "system" that is no text; repair or remove it"#)?;
    match first.map(|it| it.field("content").and_then(Value::as_text)) {
        None => Ok(Some(message("system", system.clone()))),
        Some(Some(own)) if own.trim() == text.trim() => Ok(None),
        Some(_) => Err(r#"has both a "system" and another system message; remove one of them"#.into()),
    }
}

/// OpenAI's earlier format has bare `functions`, and ShareGPT has such `tools` as JSON text.
fn tools<'t>(record: &Value<'t>, field: &str) -> Value<'t> {
    let is_sharegpt =
        matches!(record.field(field), Some(Value::List(it)) if it.first().is_some_and(is_of_sharegpt));
    let bare = match present(record, TOOLS_FIELD) {
        None => present(record, "functions"),
        tools => tools.filter(|_| is_sharegpt),
    };
    match bare.map(decoded) {
        Some(Value::List(functions)) => Value::List(functions.iter().map(as_tool).collect()),
        _ => record.field(TOOLS_FIELD).cloned().unwrap_or(Value::None),
    }
}

fn as_tool<'t>(function: &Value<'t>) -> Value<'t> {
    match function.field("function") {
        None => {
            Value::Map(vec![("type".into(), "function".into()), ("function".into(), function.clone())].into())
        }
        Some(_) => function.clone(),
    }
}

fn variables<'t>(record: &Value<'t>) -> Result<Vec<(String, Value<'t>)>, String> {
    let mut variables =
        Vec::from_iter(present(record, "enable_thinking").map(|it| ("enable_thinking".into(), it.clone())));
    if let Some(documents @ Value::List(_)) = present(record, "documents").map(decoded) {
        variables.push(("documents".into(), documents));
    }
    match present(record, "chat_template_kwargs").map(decoded) {
        None => {}
        Some(Value::Map(pairs)) => {
            let given = pairs.iter().filter(|(_, value)| !matches!(value, Value::None));
            variables.extend(given.filter_map(|(name, it)| Some((name.as_text()?.to_owned(), it.clone()))));
        }
        Some(_) => return Err(r#"has "chat_template_kwargs" that are no object; repair them"#.into()),
    }
    match variables.iter().find(|(name, _)| RESERVED_ARGUMENTS.contains(&name.as_str())) {
        Some((name, _)) => Err(format!(r#"has {name:?} among its "chat_template_kwargs"; remove it"#)),
        None => Ok(variables),
    }
}

/// An error completes [`Dialogue::about`].
fn has_a_loss(message: &Value) -> Result<bool, String> {
    let parts = if let Some(Value::List(parts)) = message.field("content") { parts } else { &[][..] };
    let of_parts = LOSS_KEYS
        .iter()
        .map(|it| it.0)
        .find(|key| parts.iter().any(|part| present(part, "type").is_some() && present(part, key).is_some()));
    let details = ["train_detail", "training_detail"].into_iter().find(|key| present(message, key).is_some());
    if let Some(key) = details.or(of_parts) {
        return Err(format!(
            r#"in which {key:?} chooses parts for the loss; remove it, or exclude the whole answer with "weight": 0"#
        ));
    }
    let mut has_loss = is_answer(message);
    if has_loss && matches!(message.field("eot"), Some(Value::Boolean(false))) {
        return Err(r#"whose "eot" leaves its turn open; join it to the next, or write "tool_calls""#.into());
    }
    if has_loss && message.field("label").is_some_and(is_false) {
        return Err(r#"whose "label" marks it as bad; remove that key, and write "weight": 0"#.into());
    }
    for (key, yes) in LOSS_KEYS {
        let is_wanted = match present(message, key) {
            None => continue,
            Some(Value::Boolean(value)) => *value == yes,
            Some(Value::Integer(value @ (0 | 1))) => (*value == 1) == yes,
            Some(Value::Float(value)) if [0.0, 1.0].contains(value) => (*value == 1.0) == yes,
            Some(_) => return Err(format!("whose {key:?} is not 0, 1, true or false; write one of those")),
        };
        if is_wanted && !is_answer(message) && PROMPT_LOSS_KEYS.contains(&key) {
            return Err(format!("whose {key:?} asks for a loss, which only answers have; remove that key"));
        }
        has_loss &= is_wanted;
    }
    Ok(has_loss)
}
