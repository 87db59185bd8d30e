//! Text as Python and Jinja treat it, where minijinja would silently give another.
//!
//! What cannot be matched is an error, so that the conversation is refused.

use std::fmt::{self, Write};
use std::sync::Arc;

use minijinja::value::{Enumerator, Kwargs, Object, ObjectRepr, Tuple, ValueKind, from_args};
use minijinja::{Environment, Error, ErrorKind, State, Value};

pub(super) fn add_to(environment: &mut Environment) {
    environment.set_unknown_method_callback(method);
    environment.add_filter("trim", |value: Value, characters: Option<&str>| {
        marked_like(&value, value.to_string().trim_matches(stripped(characters)).to_owned())
    });
    environment.add_filter("string", |value: Value| marked_like(&value, value.to_string()));
    environment.add_filter("title", title_filter);
    environment.add_filter("indent", indent);
    environment.add_filter("sort", sort);
    environment.add_filter("dictsort", dictsort);
    environment.add_filter("escape", escape);
    environment.add_filter("e", escape);
    environment.remove_filter("pprint");
    environment.add_test("sequence", |value: Value| {
        matches!(value.kind(), ValueKind::String | ValueKind::Seq | ValueKind::Map | ValueKind::Undefined)
    });
    // Templates ask this of `tools`, and in Python `None` is not.
    environment.add_test("iterable", |value: Value| !value.is_none() && value.try_iter().is_ok());
}

fn method(state: &mut State, value: &Value, name: &str, arguments: &[Value]) -> Result<Value, Error> {
    let strips = || from_args::<(Option<&str>,)>(arguments).map(|(characters,)| stripped(characters));
    Ok(match (value.as_str(), name, arguments) {
        (Some(text), "strip", _) => text.trim_matches(strips()?).into(),
        (Some(text), "lstrip", _) => text.trim_start_matches(strips()?).into(),
        (Some(text), "rstrip", _) => text.trim_end_matches(strips()?).into(),
        (Some(text), "isspace", []) => (!text.is_empty() && text.chars().all(is_space)).into(),
        (Some(text), "split", _) if arguments.first().is_none_or(Value::is_none) => {
            let (_, splits_max): (Option<Value>, Option<i64>) = from_args(arguments)?;
            words(text, splits_max.and_then(|it| it.try_into().ok())).into_iter().collect()
        }
        (Some(text), "splitlines", _) => {
            let (keeps_ends,): (Option<bool>,) = from_args(arguments)?;
            lines(text, keeps_ends.unwrap_or(false)).into_iter().collect()
        }
        (Some(text), "title", []) => title(text).into(),
        _ => minijinja_contrib::pycompat::unknown_method_callback(state, value, name, arguments)?,
    })
}

fn is_space(character: char) -> bool {
    character.is_whitespace() || ('\x1c'..='\x1f').contains(&character)
}

fn stripped(characters: Option<&str>) -> impl Fn(char) -> bool {
    move |it| characters.map_or(is_space(it), |characters| characters.contains(it))
}

fn words(mut text: &str, splits_max: Option<usize>) -> Vec<&str> {
    let mut words = Vec::new();
    loop {
        text = text.trim_start_matches(is_space);
        let Some((word, rest)) = text.split_once(is_space).filter(|_| Some(words.len()) != splits_max) else {
            words.extend((!text.is_empty()).then_some(text));
            return words;
        };
        words.push(word);
        text = rest;
    }
}

fn lines(mut text: &str, keeps_ends: bool) -> Vec<&str> {
    let is_end = |it| matches!(it, '\n'..='\r' | '\x1c'..='\x1e' | '\u{85}' | '\u{2028}' | '\u{2029}');
    let mut lines = Vec::new();
    while let Some((at, end)) = text.match_indices(is_end).next() {
        let next = at + if text[at..].starts_with("\r\n") { 2 } else { end.len() };
        lines.push(&text[..if keeps_ends { next } else { at }]);
        text = &text[next..];
    }
    lines.extend((!text.is_empty()).then_some(text));
    lines
}

/// A word starts at every letter that follows no other.
fn title(text: &str) -> String {
    text.split_inclusive(|it: char| !it.is_lowercase() && !it.is_uppercase()).map(capitalized).collect()
}

/// Jinja's filter has another rule than Python's method.
fn title_filter(value: Value) -> String {
    value.to_string().split_inclusive(|it| is_space(it) || "-({[<".contains(it)).map(capitalized).collect()
}

fn capitalized(word: &str) -> String {
    let mut characters = word.chars();
    let first = characters.next().into_iter().flat_map(char::to_uppercase);
    String::from_iter(first) + &characters.as_str().to_lowercase()
}

fn indent(
    value: Value,
    width: Option<usize>,
    first: Option<bool>,
    blank: Option<bool>,
    named: Kwargs,
) -> Result<Value, Error> {
    const WIDTH_MAX: usize = 1024;
    let width = width.or(named.get("width")?).unwrap_or(4);
    let (first, blank) = (first.or(named.get("first")?), blank.or(named.get("blank")?));
    named.assert_all_used()?;
    if width > WIDTH_MAX {
        return Err(Error::new(ErrorKind::InvalidOperation, "indent was given too large a width"));
    }
    let indented = |(index, line): (usize, &str)| {
        let is_indented =
            if index == 0 { first == Some(true) } else { blank == Some(true) || !line.is_empty() };
        " ".repeat(if is_indented { width } else { 0 }) + line
    };
    let lines = Vec::from_iter(lines(&format!("{value}\n"), false).into_iter().enumerate().map(indented));
    Ok(marked_like(&value, lines.join("\n")))
}

/// Jinja's order for texts, unless `named` asks for another. minijinja ignores the case of ASCII letters alone.
fn sorted_texts(value: &Value, named: &Kwargs) -> Option<Vec<Value>> {
    let mut texts = Vec::from_iter(value.try_iter().ok()?);
    texts.sort_by_cached_key(|text| text.as_str().map(str::to_lowercase));
    (named.args().next().is_none() && texts.iter().all(|text| text.as_str().is_some())).then_some(texts)
}

fn sort(state: &State, value: Value, named: Kwargs) -> Result<Value, Error> {
    match sorted_texts(&value, &named) {
        Some(texts) => Ok(printed_as_in_python(texts.into())),
        None => minijinja::filters::sort(state, value, named),
    }
}

fn dictsort(value: &Value, named: Kwargs) -> Result<Value, Error> {
    match sorted_texts(value, &named).filter(|_| value.kind() == ValueKind::Map) {
        Some(keys) => keys
            .into_iter()
            .map(|key| Ok(Value::from(Tuple::from([key.clone(), value.get_item(&key)?]))))
            .collect(),
        None => minijinja::filters::dictsort(value, named),
    }
}

/// Jinja escapes a text that `+` adds to the result of `safe` or `escape`, and minijinja cannot. If `source` has such
/// a filter, this is an environment in which that addition is an error. What it renders is of no use.
pub(super) fn refusing_sums_with_markup(
    environment: &Environment<'static>,
    source: &str,
) -> Option<Environment<'static>> {
    const FILTERS: [&str; 3] = ["safe", "escape", "e"];
    // `map` takes a filter's name as a text, so every word counts.
    source.split(|it: char| !it.is_alphanumeric() && it != '_').any(|word| FILTERS.contains(&word)).then(
        || {
            let mut environment = environment.clone();
            for name in FILTERS {
                environment.add_filter(name, |value: Value| Value::from_object(Markup(value.to_string())));
            }
            environment
        },
    )
}

/// `text`, which counts as escaped if the `original` that it was made from does.
fn marked_like(original: &Value, text: String) -> Value {
    match original.downcast_object_ref::<Markup>() {
        Some(_) => Value::from_object(Markup(text)),
        None if original.is_safe() => Value::from_safe_string(text),
        None => text.into(),
    }
}

struct Markup(String);

impl fmt::Debug for Markup {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl Object for Markup {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn is_true(self: &Arc<Self>) -> bool {
        !self.0.is_empty()
    }

    fn render(self: &Arc<Self>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.0)
    }
}

fn escape(value: Value) -> Value {
    if value.is_safe() {
        return value;
    }
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('\'', "&#39;"), ('"', "&#34;")];
    Value::from_safe_string(
        entities.iter().fold(value.to_string(), |text, &(it, entity)| text.replace(it, entity)),
    )
}

/// A list or a map that prints the texts in it as Python does.
pub(super) fn printed_as_in_python(container: Value) -> Value {
    Value::from_object(Container(container))
}

struct Container(Value);

impl fmt::Debug for Container {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let is_map = self.0.kind() == ValueKind::Map;
        f.write_char(if is_map { '{' } else { '[' })?;
        for (index, item) in self.0.try_iter().into_iter().flatten().enumerate() {
            f.write_str(if index > 0 { ", " } else { "" })?;
            write_repr(&item, f)?;
            if is_map {
                f.write_str(": ")?;
                write_repr(&self.0.get_item(&item).unwrap_or_default(), f)?;
            }
        }
        f.write_char(if is_map { '}' } else { ']' })
    }
}

impl Object for Container {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        if self.0.kind() == ValueKind::Map { ObjectRepr::Map } else { ObjectRepr::Seq }
    }

    fn get_value(self: &Arc<Self>, key: &Value) -> Option<Value> {
        self.0.as_object()?.get_value(key)
    }

    fn enumerate(self: &Arc<Self>) -> Enumerator {
        self.0.as_object().map_or(Enumerator::Empty, |it| it.enumerate())
    }

    fn render(self: &Arc<Self>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        fmt::Debug::fmt(self, f)
    }
}

fn write_repr(value: &Value, f: &mut fmt::Formatter<'_>) -> fmt::Result {
    let Some(text) = value.as_str() else { return write!(f, "{value}") };
    let quote = if text.contains('\'') && !text.contains('"') { '"' } else { '\'' };
    // Rust has Python's rule for what is printable, but also escapes an accent that opens a text.
    let is_printable = |it: char| String::from_iter(['a', it]).escape_debug().count() == 2;
    f.write_char(quote)?;
    for character in text.chars() {
        match (character, u32::from(character)) {
            ('\\' | '\n' | '\r' | '\t', _) => write!(f, "{}", character.escape_default()),
            _ if character == quote => write!(f, "\\{quote}"),
            _ if character.is_ascii_graphic() || is_printable(character) => f.write_char(character),
            (_, code @ ..=0xff) => write!(f, "\\x{code:02x}"),
            (_, code @ ..=0xffff) => write!(f, "\\u{code:04x}"),
            (_, code) => write!(f, "\\U{code:08x}"),
        }?;
    }
    f.write_char(quote)
}
