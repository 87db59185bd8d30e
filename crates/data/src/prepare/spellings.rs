//! Other ways to write the same messages, for a template that does not take them as the record has them.
//!
//! Invariant: no spelling adds, removes or reorders a message or any of its text.

use super::dialogue::{REASONING_KEYS, decoded, is_answer, present, role};
use super::jinja::{self, Value};

pub(super) const THOUGHT_TAGS: [&str; 2] = ["<think>", "</think>"];

/// Takes a message and the template's source. It gives nothing for a message that it would not change.
type Respelling = for<'t> fn(&Value<'t>, &str) -> Option<Value<'t>>;

/// Of each row, at most one is used at a time.
const CHOICES: [&[Respelling]; 4] = [
    &[with_usual_role],
    &[with_content_as_text],
    &[with_arguments_as_objects, with_arguments_as_text],
    &[with_reasoning_under_every_key, with_reasoning_in_its_content],
];

/// Every combination of the choices that apply, but for `messages` themselves.
pub(super) fn others<'t>(messages: &[Value<'t>], template: &str) -> Vec<Vec<Value<'t>>> {
    let mut spellings = vec![messages.to_vec()];
    for choice in CHOICES {
        let respelled =
            choice.iter().flat_map(|it| spellings.iter().filter_map(|old| respell(old, *it, template)));
        let respelled = Vec::from_iter(respelled);
        spellings.extend(respelled);
    }
    spellings.split_off(1)
}

/// If some call has JSON text for its arguments: the messages with objects there, and with those as `tojson` prints them.
pub(super) fn of_encoded_arguments<'t>(messages: &[Value<'t>]) -> Option<[Vec<Value<'t>>; 2]> {
    let is_encoded = |call: &Value| {
        matches!(call.field("function").unwrap_or(call).field("arguments"), Some(Value::Text(_)))
    };
    let has_one = |it: &Value| matches!(it.field("tool_calls"), Some(Value::List(calls)) if calls.iter().any(is_encoded));
    messages.iter().find(|it| has_one(it))?;
    let objects = respell(messages, with_arguments_as_objects, "")?;
    let texts = respell(&objects, with_arguments_as_text, "")?;
    Some([objects, texts])
}

fn respell<'t>(messages: &[Value<'t>], how: Respelling, template: &str) -> Option<Vec<Value<'t>>> {
    let changed = Vec::from_iter(messages.iter().map(|it| how(it, template)));
    let differs = changed.iter().any(Option::is_some);
    differs.then(|| changed.into_iter().zip(messages).map(|(new, old)| new.unwrap_or(old.clone())).collect())
}

/// A template that prints any role would train a format that no server uses, so this spelling is always taken.
pub(super) fn with_standard_role<'t>(message: &Value<'t>, template: &str) -> Option<Value<'t>> {
    let written = role(message);
    let standard = match written.trim().to_ascii_lowercase().as_str() {
        "user" | "human" => "user",
        "system" => "system",
        "tool" => "tool",
        _ => return None,
    };
    let is_known = || ['"', '\''].iter().any(|quote| template.contains(&format!("{quote}{written}{quote}")));
    (written != standard && !is_known()).then(|| message.with("role", standard.into()))
}

fn with_usual_role<'t>(message: &Value<'t>, _: &str) -> Option<Value<'t>> {
    let usual = match role(message) {
        "developer" => "system",
        "function" | "function_response" | "ipython" | "observation" | "tool_response" => "tool",
        _ => return None,
    };
    Some(message.with("role", usual.into()))
}

/// The text of a part such as `{"type": "text", "text": "..."}`. torchtune has it under `content`.
pub(super) fn text_of_part<'a>(part: &'a Value) -> Option<(&'static str, &'a str)> {
    let kind = part.field("type").and_then(Value::as_text);
    let keys = match kind {
        Some("text" | "input_text" | "output_text") => &["text", "content", "value"][..],
        None if matches!(part, Value::Map(pairs) if pairs.len() == 1) => &["text"],
        _ => &[],
    };
    keys.iter().find_map(|key| Some((*key, part.field(key)?.as_text()?)))
}

fn with_content_as_text<'t>(message: &Value<'t>, _: &str) -> Option<Value<'t>> {
    let text = match message.field("content") {
        Some(Value::Text(_)) => return None,
        Some(content) => {
            let texts = |parts: &[Value]| -> Option<String> {
                parts.iter().map(|it| Some(text_of_part(it)?.1)).collect()
            };
            let joined = if let Value::List(parts) = content { texts(parts) } else { None };
            let is_data = role(message) == "tool" || !matches!(content, Value::List(_) | Value::Map(_));
            joined.or_else(|| jinja::to_json(content).ok().filter(|_| is_data))?.into()
        }
        None => match ["value", "text", "refusal"].into_iter().find_map(|key| present(message, key)) {
            Some(text) => text.as_text()?.into(),
            None if is_answer(message) && has_calls_or_reasoning(message) => "".into(),
            None => return None,
        },
    };
    Some(message.with("content", text))
}

fn has_calls_or_reasoning(message: &Value) -> bool {
    ["tool_calls", "function_call"].iter().chain(&REASONING_KEYS).any(|key| present(message, key).is_some())
}

fn with_arguments_as_objects<'t>(message: &Value<'t>, _: &str) -> Option<Value<'t>> {
    with_arguments(message, |it| match it.as_text().map(str::trim) {
        Some("") => Some(Value::Map(Vec::new().into())),
        _ => Some(decoded(it)),
    })
}

fn with_arguments_as_text<'t>(message: &Value<'t>, _: &str) -> Option<Value<'t>> {
    with_arguments(message, |it| match it {
        Value::Text(_) => Some(it.clone()),
        _ => jinja::to_json(it).ok().map(Value::from),
    })
}

/// With its calls in OpenAI's present format.
fn with_arguments<'t>(
    message: &Value<'t>,
    spell: impl Fn(&Value<'t>) -> Option<Value<'t>>,
) -> Option<Value<'t>> {
    let calls = match present(message, "tool_calls").map(decoded) {
        Some(Value::List(calls)) => calls,
        Some(_) => return None,
        None => [decoded(present(message, "function_call")?)].into(),
    };
    let respell = |call: &Value<'t>| {
        let function = call.field("function").unwrap_or(call);
        let function = match function.field("arguments") {
            Some(arguments) => function.with("arguments", spell(arguments)?),
            None => function.with("arguments", spell(&Value::Map(Vec::new().into()))?),
        };
        Some(call.with("type", "function".into()).with("function", function))
    };
    let calls = Value::List(calls.iter().map(respell).collect::<Option<_>>()?);
    Some(message.without(&["function_call"]).with("tool_calls", calls))
}

fn reasoning<'a, 't>(message: &'a Value<'t>) -> Option<&'a Value<'t>> {
    REASONING_KEYS.into_iter().find_map(|key| present(message, key))
}

/// Also takes it out of a content that starts with `<think>`.
fn with_reasoning_under_every_key<'t>(message: &Value<'t>, _: &str) -> Option<Value<'t>> {
    let (message, reasoning) = match reasoning(message) {
        Some(reasoning) => (message.clone(), reasoning.clone()),
        None => {
            let content = message.field("content").filter(|_| is_answer(message))?.as_text()?;
            let (reasoning, answer) = content.trim_start().strip_prefix("<think>")?.split_once("</think>")?;
            let answer = message.with("content", answer.trim_start_matches('\n').into());
            (answer, reasoning.trim_matches('\n').into())
        }
    };
    Some(REASONING_KEYS.into_iter().fold(message, |message, key| message.with(key, reasoning.clone())))
}

/// Only a template that knows these tags gets them.
fn with_reasoning_in_its_content<'t>(message: &Value<'t>, template: &str) -> Option<Value<'t>> {
    let reasoning = reasoning(message)?.as_text().filter(|_| template.contains("</think>"))?;
    let answer = message.field("content")?.as_text().filter(|it| !it.contains("</think>"))?;
    let content = format!("<think>\n{}\n</think>\n\n{answer}", reasoning.trim_matches('\n'));
    Some(message.without(&REASONING_KEYS).with("content", content.into()))
}
