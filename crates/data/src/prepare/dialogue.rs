//! What a record means as a conversation.
//!
//! Invariant: each of the record's values becomes a message or a variable of the template, or is kept as
//! [unread](super::unread). Every error completes a sentence that starts with the record's place.

use std::sync::LazyLock;

use regex::Regex;

use super::jinja::{self, Value};
use super::keys::{as_flag, may_choose_the_loss};
use super::layouts::PAIRS;
use crate::special_tokens::ANSWER_ROLES;

/// Beside a conversation: the functions that the assistant may call.
const TOOLS_FIELD: &str = "tools";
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
pub(super) const RESERVED_ARGUMENTS: [&str; 4] =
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
    /// Whether the record keeps its question apart from its answer.
    pub is_pair: bool,
    /// The rest of the record.
    pub unread: Vec<(String, Value<'t>)>,
}

/// A record's values that have not been taken yet. None is null or empty.
struct Rest<'t>(Vec<(String, Value<'t>)>);

impl<'t> Rest<'t> {
    fn get(&self, key: &str) -> Option<&Value<'t>> {
        self.0.iter().find(|it| it.0 == key).map(|it| &it.1)
    }

    fn take(&mut self, key: &str) -> Option<Value<'t>> {
        self.0.iter().position(|it| it.0 == key).map(|at| self.0.remove(at).1)
    }
}

impl<'t> Dialogue<'t> {
    pub fn of_record(record: &Value<'t>, field: &str) -> Result<Self, String> {
        let pairs = if let Value::Map(pairs) = record { &pairs[..] } else { &[] };
        let others = pairs.iter().filter_map(|(key, value)| Some((key.as_text()?.to_owned(), value.clone())));
        let mut rest = Rest(others.filter(|(key, value)| key != field && is_present(value)).collect());
        let own = turns(record.field(field).unwrap_or(&Value::None), "assistant")?;
        let mut messages = history(rest.take("history"))?;
        let mut has_loss = Vec::from_iter(messages.iter().map(is_answer));
        let of_preferences = [("prompt", "chosen"), ("prompt", "rejected")];
        let question_key = PAIRS.into_iter().chain(of_preferences).find(|it| it.1 == field).map(|it| it.0);
        // The field may also have the whole conversation. Any answers within a prompt have no loss.
        if let Some(key) = question_key.filter(|_| !own.first().is_some_and(|it| opens_a_dialogue(role(it))))
        {
            messages.extend(question(&mut rest, key, field)?);
            has_loss.resize(messages.len(), false);
        }
        if let Some(system) = system_message(&mut rest, messages.first().or(own.first()))? {
            messages.insert(0, system);
            has_loss.insert(0, false);
        }
        let added = messages.len();
        messages.extend(own);
        let (tools, variables) = (tools(&mut rest, record, field), variables(&mut rest)?);
        let is_pair = question_key.is_some();
        let mut dialogue = Self { messages, has_loss, tools, variables, added, is_pair, unread: rest.0 };
        for index in added..dialogue.messages.len() {
            let has_loss = has_a_loss(&dialogue.messages[index]);
            dialogue.has_loss.push(has_loss.map_err(|problem| dialogue.about(index, problem))?);
        }
        if let Some(at) = dialogue.variables.iter().position(|(name, _)| name == TOOLS_FIELD) {
            dialogue.tools = dialogue.variables.remove(at).1;
        }
        Ok(dialogue)
    }

    /// Names a message, and goes on with `problem`.
    pub fn about(&self, index: usize, problem: impl std::fmt::Display) -> String {
        let number = index.checked_sub(self.added).map(|it| format!(" (number {})", it + 1));
        let (role, number) = (role(&self.messages[index]), number.unwrap_or_default());
        format!("has a message with the role {role:?}{number} {problem}")
    }
}

fn opens_a_dialogue(role: &str) -> bool {
    ["system", "developer", "user", "human"].iter().any(|it| role.trim().eq_ignore_ascii_case(it))
}

/// Whether this key of a message has its text, its reasoning or its calls.
pub(super) fn is_written_by_its_author(key: &str) -> bool {
    ["content", "tool_calls", "function_call"].contains(&key) || REASONING_KEYS.contains(&key)
}

/// Whether [`has_a_loss`] understands this key of a message.
pub(super) fn is_heeded(key: &str) -> bool {
    key == "eot" || LOSS_KEYS.iter().any(|it| it.0 == key)
}

pub(super) fn role<'a>(message: &'a Value) -> &'a str {
    message.field("role").and_then(Value::as_text).unwrap_or_default()
}

pub(super) fn is_answer(message: &Value) -> bool {
    role(message) == "assistant"
}

/// What a map has under `key`, unless that is null or empty, as tables write what is absent.
pub(super) fn present<'a, 't>(map: &'a Value<'t>, key: &str) -> Option<&'a Value<'t>> {
    map.field(key).filter(|value| is_present(value))
}

pub(super) fn is_present(value: &Value) -> bool {
    match value {
        Value::None => false,
        Value::Text(text) => !text.is_empty(),
        Value::List(items) => !items.is_empty(),
        Value::Map(pairs) => !pairs.is_empty(),
        _ => true,
    }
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
        Value::Map(_) => {
            Err("has an object for its question or its answer; write a text, or a list of messages".into())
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
    FIRST_ROLE
        .captures(text)
        .is_some_and(|it| author == "user" || ANSWER_ROLES.contains(&&it[1]) || &it[1] == "tool")
}

/// What the answer under `field` replies to, which the record has under `key`.
fn question<'t>(rest: &mut Rest<'t>, key: &str, field: &str) -> Result<Vec<Value<'t>>, String> {
    // Alpaca's `input` follows its instruction on a line of its own, as in LLaMA-Factory and ms-swift.
    let input = if key == "instruction" { rest.take("input") } else { None };
    let question = match (rest.take(key), input) {
        (Some(Value::Text(first)), Some(Value::Text(second))) => format!("{first}\n{second}").into(),
        (Some(question), None) | (None, Some(question)) => question,
        (Some(_), Some(_)) => {
            return Err(r#"has an "instruction" or an "input" that is no text; repair it"#.into());
        }
        (None, None) => {
            return Err(format!("has an answer under {field:?}, but no {key:?}; repair or remove it"));
        }
    };
    turns(&question, "user")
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
fn history<'t>(history: Option<Value<'t>>) -> Result<Vec<Value<'t>>, String> {
    let refusal = || r#"has a "history" that is no list of pairs of texts; repair or remove it"#.to_owned();
    let turns = |pair: &Value<'t>| match pair {
        Value::List(pair) if pair.len() == 2 && pair.iter().all(|it| it.as_text().is_some()) => {
            Ok([message("user", pair[0].clone()), message("assistant", pair[1].clone())])
        }
        _ => Err(refusal()),
    };
    match history.as_ref().map(decoded) {
        None => Ok(Vec::new()),
        Some(Value::List(pairs)) => Ok(pairs.iter().map(turns).collect::<Result<Vec<_>, _>>()?.concat()),
        Some(_) => Err(refusal()),
    }
}

/// The message that the record's `system` stands for, unless `first` is that already. A `system_prompt` gives way to both.
fn system_message<'t>(rest: &mut Rest<'t>, first: Option<&Value>) -> Result<Option<Value<'t>>, String> {
    let first = first.filter(|it| role(it) == "system");
    let has_prompt = first.is_none() && rest.get("system_prompt").is_some_and(|it| it.as_text().is_some());
    let system = rest.take("system").or_else(|| has_prompt.then(|| rest.take("system_prompt"))?);
    let Some(system) = system else { return Ok(None) };
    let text = system.as_text().ok_or(r#"has a "system" that is no text; repair or remove it"#)?;
    match first.map(|it| it.field("content").and_then(Value::as_text)) {
        None => Ok(Some(message("system", system.clone()))),
        Some(Some(own)) if own.trim() == text.trim() => Ok(None),
        Some(_) => Err(r#"has both a "system" and another system message; remove one of them"#.into()),
    }
}

/// OpenAI's earlier format has bare `functions`, and ShareGPT has such `tools` as JSON text.
fn tools<'t>(rest: &mut Rest<'t>, record: &Value<'t>, field: &str) -> Value<'t> {
    let is_sharegpt =
        matches!(record.field(field), Some(Value::List(it)) if it.first().is_some_and(is_of_sharegpt));
    let bare = match rest.take(TOOLS_FIELD) {
        None if matches!(rest.get("functions").map(decoded), Some(Value::List(_))) => rest.take("functions"),
        tools => tools.filter(|_| is_sharegpt),
    };
    match bare.as_ref().map(decoded) {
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

fn variables<'t>(rest: &mut Rest<'t>) -> Result<Vec<(String, Value<'t>)>, String> {
    let mut variables = Vec::from_iter(rest.take("enable_thinking").map(|it| ("enable_thinking".into(), it)));
    if let Some(documents @ Value::List(_)) = rest.get("documents").map(decoded) {
        rest.take("documents");
        variables.push(("documents".into(), documents));
    }
    match rest.take("chat_template_kwargs").as_ref().map(decoded) {
        None => {}
        Some(Value::Map(pairs)) => {
            let given = pairs.iter().filter(|(_, value)| !matches!(value, Value::None));
            variables.extend(given.filter_map(|(name, it)| Some((name.as_text()?.to_owned(), it.clone()))));
        }
        Some(_) => return Err(r#"has "chat_template_kwargs" that are no object; repair them"#.into()),
    }
    // Tables have a word or a number for a flag, and a template would take any word for true.
    for (name, value) in &mut variables {
        let is_a_word = |word: &str| value.as_text().is_some_and(|it| it.trim().eq_ignore_ascii_case(word));
        if name == "enable_thinking" || is_a_word("true") || is_a_word("false") {
            let problem = || format!("has an {name:?} that is neither true nor false; write one of those");
            *value = as_flag(value).ok_or_else(problem)?.into();
        }
    }
    match variables.iter().find(|(name, _)| RESERVED_ARGUMENTS.contains(&name.as_str())) {
        Some((name, _)) => Err(format!(r#"has {name:?} among its "chat_template_kwargs"; remove it"#)),
        None => Ok(variables),
    }
}

/// An error completes [`Dialogue::about`].
fn has_a_loss(message: &Value) -> Result<bool, String> {
    let parts = if let Some(Value::List(parts)) = message.field("content") { parts } else { &[][..] };
    let typed = parts.iter().filter(|part| present(part, "type").is_some());
    let pairs = typed.flat_map(|part| if let Value::Map(pairs) = part { &pairs[..] } else { &[] });
    let mut keys = pairs.filter(|it| is_present(&it.1)).filter_map(|it| it.0.as_text());
    if let Some(key) = keys.find(|key| may_choose_the_loss(key)) {
        return Err(format!(
            r#"in which {key:?} chooses parts for the loss; remove it, or exclude the whole answer with "weight": 0"#
        ));
    }
    let mut has_loss = is_answer(message);
    if has_loss && matches!(message.field("eot"), Some(Value::Boolean(false))) {
        return Err(r#"whose "eot" leaves its turn open; join it to the next, or write "tool_calls""#.into());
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
