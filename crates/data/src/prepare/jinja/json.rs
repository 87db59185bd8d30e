//! JSON as Python reads and writes it. Objects keep the order of their keys.

use std::collections::BTreeMap;
use std::fmt;
use std::rc::Rc;

use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::value::{DEPTH_MAX, Given, flag, optional, sorted};
use super::{Error, Result, Value, operators};

/// Python's `json.loads`. The caller has bounded the depth of `json`, by parsing or writing it.
pub fn parse<'t>(json: &str) -> Result<Value<'t>> {
    let invalid = |error: serde_json::Error| Error::new(error.to_string());
    Ok(match json.as_bytes().first() {
        Some(b'{') => {
            let pairs = serde_json::Deserializer::from_str(json).deserialize_map(InOrder).map_err(invalid)?;
            let pairs = pairs.into_iter().map(|(key, value)| Ok((key.into(), parse(value.get())?)));
            Value::Map(Rc::new(pairs.collect::<Result<_>>()?))
        }
        Some(b'[') => {
            let items: Vec<&RawValue> = serde_json::from_str(json).map_err(invalid)?;
            Value::List(items.into_iter().map(|item| parse(item.get())).collect::<Result<_>>()?)
        }
        Some(b'"') => serde_json::from_str::<String>(json).map_err(invalid)?.into(),
        Some(b'n') => Value::None,
        Some(first @ (b't' | b'f')) => (*first == b't').into(),
        // The standard library finds the nearest float, which serde_json may miss.
        _ if json.contains(['.', 'e', 'E']) => Value::float(json.parse().unwrap_or(f64::NAN))?,
        _ => json.parse().map_or_else(|_| Value::Digits(json.into()), Value::Integer),
    })
}

/// The same for any text, which need not be JSON.
pub fn parse_text<'t>(text: &str) -> Option<Value<'t>> {
    serde_json::from_str::<serde_json::Value>(text).ok().and_then(|_| parse(text.trim()).ok())
}

/// What the filter `tojson` gives.
pub fn to_json(value: &Value) -> Result<String> {
    dumps(value, Given::default())
}

struct InOrder;

impl<'de> Visitor<'de> for InOrder {
    type Value = Vec<(String, &'de RawValue)>;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> std::result::Result<Self::Value, A::Error> {
        let (mut pairs, mut places) = (Self::Value::new(), BTreeMap::new());
        while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
            let place = *places.entry(key.clone()).or_insert(pairs.len());
            match pairs.get_mut(place) {
                Some((_, earlier)) => *earlier = value,
                None => pairs.push((key, value)),
            }
        }
        Ok(pairs)
    }
}

/// Python's `json.dumps`, which transformers puts in the place of Jinja's filter.
pub(super) fn dumps(value: &Value, given: Given) -> Result<String> {
    let [ensure_ascii, indent, separators, sort_keys] =
        given.bind(["ensure_ascii", "indent", "separators", "sort_keys"])?;
    let indent = optional(indent).map(indentation).transpose()?;
    let separators = match optional(separators).map(|it| it.items()).transpose()?.as_deref() {
        Some([comma, colon]) => [comma.text()?, colon.text()?].map(String::from),
        Some(_) => return Err(Error::new("`separators` is no pair")),
        None => [if indent.is_some() { "," } else { ", " }, ": "].map(String::from),
    };
    Style { is_ascii: flag(ensure_ascii)?, indent, separators, sorts_keys: flag(sort_keys)? }.dump(value, 0)
}

/// A text, or so many spaces.
pub(super) fn indentation(width: Value) -> Result<Rc<str>> {
    match width {
        Value::Text(text) => Ok(text),
        _ => operators::repeat(&" ".into(), width.integer()?)?.printed(),
    }
}

struct Style {
    is_ascii: bool,
    indent: Option<Rc<str>>,
    separators: [String; 2],
    sorts_keys: bool,
}

impl Style {
    fn dump(&self, value: &Value, depth: usize) -> Result<String> {
        let [comma, colon] = &self.separators;
        let (open, close, entries): (_, _, Result<Vec<_>>) = match value {
            _ if depth > DEPTH_MAX => return Err(Error::unsupported("`tojson` of so deep a nesting")),
            Value::List(items) | Value::Tuple(items) => {
                ('[', ']', items.iter().map(|it| self.dump(it, depth + 1)).collect())
            }
            Value::Map(pairs) => {
                let pairs = match self.sorts_keys {
                    true => sorted(pairs.iter().map(|pair| (pair.0.clone(), pair)).collect(), false)?,
                    false => pairs.iter().collect(),
                };
                let entry = |(key, value): &(Value, Value)| {
                    let key = key.as_text().map_or_else(|| scalar(key), |key| Ok(key.into()))?;
                    Ok(self.quoted(&key) + colon + &self.dump(value, depth + 1)?)
                };
                ('{', '}', pairs.into_iter().map(entry).collect())
            }
            _ => return value.as_text().map_or_else(|| scalar(value), |text| Ok(self.quoted(text))),
        };
        let entries = entries?;
        let indent = self.indent.as_ref().filter(|_| !entries.is_empty());
        let [outer, inner] = [depth, depth + 1]
            .map(|depth| indent.map_or(String::new(), |it| format!("\n{}", it.repeat(depth))));
        Ok(format!("{open}{inner}{}{outer}{close}", entries.join(&format!("{comma}{inner}"))))
    }

    fn quoted(&self, text: &str) -> String {
        let quoted = serde_json::Value::from(text).to_string();
        let in_ascii =
            |unit: u16| if unit < 0x7f { char::from(unit as u8).into() } else { format!("\\u{unit:04x}") };
        if self.is_ascii { quoted.encode_utf16().map(in_ascii).collect() } else { quoted }
    }
}

fn scalar(value: &Value) -> Result<String> {
    match value {
        Value::None => Ok("null".into()),
        Value::Boolean(boolean) => Ok(boolean.to_string()),
        _ if value.is_number() => value.repr(),
        _ => Err(value.refusal("`tojson` of")),
    }
}
