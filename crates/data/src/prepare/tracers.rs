//! Whether all of a conversation's text reaches its rendering.
//!
//! - A copy of the messages gets a numbered word, a tracer, at both ends of each text. A template may trim or escape a
//!   text, and its tracers still come through. One that it drops or cuts loses a tracer.
//! - Tags such as `</think>` split a text, so a template that looks for them treats the copy like the original.
//! - Only the reasoning of earlier turns may be dropped. See journal/decisions/data/whole-conversations.md.

use std::collections::BTreeMap;
use std::fmt::Write;
use std::ops::Range;
use std::sync::LazyLock;

use regex::Regex;

use super::dialogue::{Dialogue, REASONING_KEYS, is_answer, present, role};
use super::jinja::Value;
use super::spellings::text_of_part;

/// A tracer is this, its number and a `q`. Escaping changes none of its characters.
const STEM: &str = "zqxj";
/// A template may change the case of its text.
static TRACER: LazyLock<Regex> = LazyLock::new(|| {
    Regex::new(&format!("(?:{STEM}|Zqxj|ZQXJ)([0-9]+)[qQ]")).expect("the pattern is constant")
});
pub(super) static TAG: LazyLock<Regex> =
    LazyLock::new(|| Regex::new(r"<[^<> \n]{1,24}>|\[/?THINK\]").expect("the pattern is constant"));
/// These keys of a message are no part of its text.
const LABELS: [&str; 5] = ["role", "name", "id", "tool_call_id", "type"];

#[derive(Clone, Copy, PartialEq)]
enum Rule {
    /// It must come through. This completes "whose".
    Kept(&'static str),
    /// The same, but only while its message is the last. gpt-oss takes the text beside a call for reasoning.
    KeptWhileLast,
    /// One such tracer of its message must come through, since the message has no content.
    StandsIn,
    /// It comes through only if a part is printed as an object.
    Hidden,
    /// It opens the first key of JSON text, so a backslash before its quote shows a second encoding.
    EncodedOnce,
}

struct Tracers {
    /// By number, with the index of their message.
    rules: Vec<(usize, Rule)>,
    message: usize,
    /// By the number of a name's tracer, the id of its call, if that has the name in it.
    ids: BTreeMap<usize, String>,
}

/// `render` gives the text of some messages. An error completes a sentence that starts with the record's place.
pub(super) fn check<'t>(
    dialogue: &Dialogue<'t>,
    render: &impl Fn(&[Value<'t>]) -> Result<String, String>,
) -> Result<(), String> {
    let mut tracers = Tracers { rules: Vec::new(), message: 0, ids: BTreeMap::new() };
    let last_turn = dialogue.messages.iter().rposition(|it| is_answer(it) || role(it) == "user");
    let mut traced = Vec::new();
    for (index, message) in dialogue.messages.iter().enumerate() {
        tracers.message = index;
        let keeps_reasoning = Some(index) == last_turn && dialogue.has_loss[index];
        traced.push(tracers.in_message(message, keeps_reasoning).map_err(|it| dialogue.about(index, it))?);
    }
    let rules = &tracers.rules;
    let text = render(&traced)?;
    let mut places = find(&text, rules.len());
    // Kimi's template prints only an id such as `functions.weather:0`.
    for (number, id) in &tracers.ids {
        places[*number] = places[*number].or_else(|| text.find(id));
    }
    // Those of a message are neighbours.
    let mut number = 0;
    for of_message in rules.chunk_by(|a, b| a.0 == b.0) {
        let (index, numbers) = (of_message[0].0, number..number + of_message.len());
        number = numbers.end;
        let with_rule = |rule| numbers.clone().filter(move |it| rules[*it].1 == rule);
        let lost = |what| {
            let remedy = "correct the message, or give a --chat-template that prints it";
            Err(dialogue.about(index, format!("whose {what} the chat template leaves out; {remedy}")))
        };
        for (&(_, rule), place) in of_message.iter().zip(&places[numbers.clone()]) {
            match (rule, *place) {
                (Rule::Kept(what), None) => return lost(what),
                (Rule::EncodedOnce, None) => return lost("tool call"),
                (Rule::EncodedOnce, Some(at)) if text[..at].ends_with("\\\"") => {
                    return Err(dialogue.about(index, "whose arguments would be encoded twice; decode them"));
                }
                (Rule::Hidden, Some(_)) => {
                    return Err(
                        dialogue.about(index, "whose content would be printed as a list; make it a text")
                    );
                }
                _ => {}
            }
        }
        if with_rule(Rule::KeptWhileLast).any(|it| places[it].is_none()) {
            let places = find(&render(&traced[..=index])?, rules.len());
            if with_rule(Rule::KeptWhileLast).any(|it| places[it].is_none()) {
                return lost("content");
            }
        }
        if with_rule(Rule::StandsIn).count() > 0 && with_rule(Rule::StandsIn).all(|it| places[it].is_none()) {
            return Err(dialogue.about(index, r#"that has no "content"; give it one, or remove it"#));
        }
    }
    Ok(())
}

/// Where each tracer is in `text`.
fn find(text: &str, count: usize) -> Vec<Option<usize>> {
    let mut places = vec![None; count];
    for (number, found) in find_all(text) {
        places.get_mut(number).into_iter().for_each(|it| *it = Some(found.start));
    }
    places
}

/// Each tracer in `text`, with its number.
pub(super) fn find_all(text: &str) -> impl Iterator<Item = (usize, Range<usize>)> {
    let number = |found: regex::Match| text[found.start() + STEM.len()..found.end() - 1].parse().ok();
    TRACER.find_iter(text).filter_map(move |found| Some((number(found)?, found.range())))
}

/// With a tracer at both ends of the words between its tags. `next` gives their numbers.
pub(super) fn around_words(text: &str, next: &mut dyn FnMut() -> usize) -> String {
    let (mut traced, mut start) = (String::with_capacity(text.len() + 32), 0);
    for tag in TAG.find_iter(text).map(|it| it.range()).chain(std::iter::once(text.len()..text.len())) {
        let piece = &text[start..tag.start];
        let (words, spaces) = (piece.trim(), piece.len() - piece.trim_start().len());
        traced.push_str(&piece[..spaces]);
        if !words.is_empty() {
            let _ = write!(traced, "{STEM}{}q{words}{STEM}{}q", next(), next());
        }
        traced.push_str(&text[start + spaces + words.len()..tag.end]);
        start = tag.end;
    }
    traced
}

impl Tracers {
    fn next(&mut self, rule: Rule) -> usize {
        self.rules.push((self.message, rule));
        self.rules.len() - 1
    }

    fn one(&mut self, rule: Rule) -> String {
        format!("{STEM}{}q", self.next(rule))
    }

    /// An error completes [`Dialogue::about`].
    fn in_message<'t>(&mut self, message: &Value<'t>, keeps_reasoning: bool) -> Result<Value<'t>, String> {
        let (mut traced, has_calls) = (message.clone(), present(message, "tool_calls").is_some());
        let drops_reasoning = is_answer(message) && !keeps_reasoning;
        if let Some(content) = message.field("content") {
            let rule = if has_calls && drops_reasoning { Rule::KeptWhileLast } else { Rule::Kept("content") };
            traced = traced.with("content", self.in_content(content, rule, drops_reasoning)?);
        }
        let reasoning = REASONING_KEYS.into_iter().find_map(|key| present(message, key)?.as_text());
        if let Some(reasoning) = reasoning.filter(|_| keeps_reasoning) {
            let reasoning = Value::from(self.in_text(reasoning, Rule::Kept("reasoning")));
            for key in REASONING_KEYS.into_iter().filter(|key| present(message, key).is_some()) {
                traced = traced.with(key, reasoning.clone());
            }
        }
        if let Some(calls) = present(message, "tool_calls") {
            traced = traced.with("tool_calls", self.in_calls(calls));
        } else if let Some(call) = present(message, "function_call") {
            traced = traced.with("function_call", self.in_calls(call));
        } else if message.field("content").is_none() && reasoning.is_none() {
            // No rendering has this one, so a message with no other keys is refused too.
            self.one(Rule::StandsIn);
            traced = self.in_data(message, Rule::StandsIn);
        }
        Ok(traced)
    }

    fn in_content<'t>(
        &mut self,
        content: &Value<'t>,
        rule: Rule,
        drops_reasoning: bool,
    ) -> Result<Value<'t>, String> {
        Ok(match content {
            Value::Text(text) => {
                let (reasoning, rest) =
                    text.split_at(if drops_reasoning { end_of_reasoning(text) } else { 0 });
                let rule = if end_of_reasoning(rest) > 0 { Rule::Kept("reasoning or content") } else { rule };
                (reasoning.to_owned() + &self.in_text(rest, rule)).into()
            }
            Value::List(parts) => {
                let parts = parts.iter().map(|part| self.in_part(part, rule, drops_reasoning));
                Value::List(parts.collect::<Result<_, _>>()?)
            }
            Value::Map(_) => self.in_data(content, rule),
            // A template may treat a number otherwise than a text, so this shows only that it is no text.
            _ => {
                self.one(rule);
                content.clone()
            }
        })
    }

    fn in_part<'t>(
        &mut self,
        part: &Value<'t>,
        rule: Rule,
        drops_reasoning: bool,
    ) -> Result<Value<'t>, String> {
        if let Some((key, text)) = text_of_part(part) {
            let text = self.in_content(&text.into(), rule, drops_reasoning)?;
            return Ok(part.with(key, text).with("tracer", self.one(Rule::Hidden).into()));
        }
        let kind = part.field("type").and_then(Value::as_text).unwrap_or_default();
        if ["image", "audio", "video", "file"].iter().any(|it| kind.contains(it)) {
            return Err(format!(
                "that has a part of the type {kind:?}; only text is trained, so remove such records"
            ));
        }
        let is_dropped = drops_reasoning && (kind.contains("think") || kind.contains("reasoning"));
        Ok(if is_dropped { part.clone() } else { self.in_data(part, rule) })
    }

    fn in_text(&mut self, text: &str, rule: Rule) -> String {
        around_words(text, &mut || self.next(rule))
    }

    /// With a tracer in the place of each value that is no label.
    fn in_data<'t>(&mut self, value: &Value<'t>, rule: Rule) -> Value<'t> {
        match value {
            Value::None => Value::None,
            Value::List(items) => Value::List(items.iter().map(|it| self.in_data(it, rule)).collect()),
            Value::Map(pairs) => {
                let is_label = |key: &Value| key.as_text().is_some_and(|it| LABELS.contains(&it));
                let pairs = pairs.iter().map(|(key, value)| {
                    (key.clone(), if is_label(key) { value.clone() } else { self.in_data(value, rule) })
                });
                Value::Map(Vec::from_iter(pairs).into())
            }
            _ => self.one(rule).into(),
        }
    }

    fn in_calls<'t>(&mut self, calls: &Value<'t>) -> Value<'t> {
        let rule = Rule::Kept("tool call");
        match calls {
            Value::List(calls) => Value::List(calls.iter().map(|it| self.in_calls(it)).collect()),
            Value::Map(_) => {
                let name = calls.field("function").unwrap_or(calls).field("name").and_then(Value::as_text);
                let id = calls
                    .field("id")
                    .and_then(Value::as_text)
                    .filter(|id| name.is_some_and(|it| id.contains(it)));
                self.ids.extend(id.map(|id| (self.rules.len(), id.to_owned())));
                if let Some(function @ Value::Map(_)) = calls.field("function") {
                    return calls.with("function", self.in_calls(function));
                }
                let mut call = calls.clone();
                if let Some(name) = calls.field("name").and_then(Value::as_text) {
                    call = call.with("name", (name.to_owned() + &self.one(rule)).into());
                }
                match calls.field("arguments") {
                    Some(Value::Text(_)) => call.with("arguments", self.json_text()),
                    Some(arguments) => call.with("arguments", self.in_arguments(arguments, rule)),
                    None => call,
                }
            }
            _ => self.json_text(),
        }
    }

    fn in_arguments<'t>(&mut self, arguments: &Value<'t>, rule: Rule) -> Value<'t> {
        let Value::Map(pairs) = arguments else { return self.in_data(arguments, rule) };
        Value::Map(Vec::from_iter(pairs.iter().map(|(key, it)| (key.clone(), self.in_data(it, rule)))).into())
    }

    fn json_text<'t>(&mut self) -> Value<'t> {
        format!(r#"{{"{}": 1}}"#, self.one(Rule::EncodedOnce)).into()
    }
}

/// Where an answer goes on after any reasoning within its content.
fn end_of_reasoning(text: &str) -> usize {
    let is_of_reasoning = |tag: &regex::Match| {
        ["think", "THINK", "thought", "channel"].iter().any(|it| tag.as_str().contains(it))
    };
    match TAG.find_iter(text).filter(is_of_reasoning).last() {
        Some(tag) if tag.as_str() == "<think>" => text.len(),
        tag => tag.map_or(0, |it| it.end()),
    }
}
