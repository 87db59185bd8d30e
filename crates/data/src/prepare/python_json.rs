//! JSON as Python reads and writes it, for chat templates.
//!
//! - Objects keep the order of their keys.
//! - A number is printed as Python prints it, by `tojson` and by every other way of turning a value into text.

use std::fmt;
use std::sync::Arc;

use minijinja::value::{Kwargs, Object, ObjectRepr, ValueKind};
use minijinja::{Environment, Error, ErrorKind, Value};
use serde::de::{Deserializer, MapAccess, Visitor};
use serde_json::value::RawValue;

use super::python_text::printed_as_in_python;

/// A number that minijinja would spell differently: a float with an exponent, or an integer of over 128 bits.
struct Spelled {
    text: String,
    is_float: bool,
}

impl fmt::Debug for Spelled {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

impl Object for Spelled {
    fn repr(self: &Arc<Self>) -> ObjectRepr {
        ObjectRepr::Plain
    }

    fn render(self: &Arc<Self>, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str(&self.text)
    }
}

/// Adds `tojson`, and the tests for which a [`Spelled`] is a number.
pub(super) fn add_to(environment: &mut Environment) {
    use minijinja::tests::{is_float, is_integer, is_number};
    let spells_float = |value: &Value| value.downcast_object_ref::<Spelled>().map(|it| it.is_float);
    environment.add_test("number", move |value: Value| is_number(&value) || spells_float(&value).is_some());
    environment.add_test("float", move |value: Value| is_float(&value) || spells_float(&value) == Some(true));
    environment
        .add_test("integer", move |value: Value| is_integer(&value) || spells_float(&value) == Some(false));
    environment.add_filter("tojson", to_json);
}

/// Python's `json.loads`. The caller has bounded the depth of `json`, by parsing or writing it.
pub(super) fn parse(json: &str) -> Result<Value, serde_json::Error> {
    Ok(match json.as_bytes().first() {
        Some(b'{') => serde_json::Deserializer::from_str(json).deserialize_map(InOrder)?,
        Some(b'[') => {
            let items =
                serde_json::from_str::<Vec<&RawValue>>(json)?.into_iter().map(|item| parse(item.get()));
            printed_as_in_python(Value::from(items.collect::<Result<Vec<_>, _>>()?))
        }
        Some(b'-' | b'0'..=b'9') if json.contains(['.', 'e', 'E']) => {
            let float = serde_json::from_str(json)?;
            match repr(float) {
                text if text.contains('e') => Value::from_object(Spelled { text, is_float: true }),
                _ => Value::from(float),
            }
        }
        Some(b'-' | b'0'..=b'9') => match (json.parse::<i64>(), json.parse::<i128>()) {
            (Ok(integer), _) => Value::from(integer),
            (_, Ok(integer)) => Value::from(integer),
            _ => Value::from_object(Spelled { text: json.into(), is_float: false }),
        },
        _ => serde_json::from_str(json)?,
    })
}

struct InOrder;

impl<'de> Visitor<'de> for InOrder {
    type Value = Value;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("an object")
    }

    fn visit_map<A: MapAccess<'de>>(self, mut map: A) -> Result<Value, A::Error> {
        let mut pairs = Vec::new();
        while let Some((key, value)) = map.next_entry::<String, &RawValue>()? {
            pairs.push((key, parse(value.get()).map_err(serde::de::Error::custom)?));
        }
        Ok(printed_as_in_python(Value::from_pairs(pairs)))
    }
}

/// Python's `repr`. Rust's `Debug` takes the same digits and an exponent in the same cases, but spells that shorter.
fn repr(float: f64) -> String {
    let text = format!("{float:?}");
    match text.split_once('e').and_then(|(digits, exponent)| Some((digits, exponent.parse::<i32>().ok()?))) {
        Some((digits, exponent)) => format!("{digits}e{exponent:+03}"),
        None => text,
    }
}

/// Python's `json.dumps`, which transformers puts in the place of Jinja's filter.
fn to_json(value: &Value, options: Kwargs) -> Result<String, Error> {
    let (indent, ensure_ascii): (Option<usize>, Option<bool>) =
        (options.get("indent")?, options.get("ensure_ascii")?);
    options.assert_all_used()?;
    if ensure_ascii == Some(true) {
        return Err(Error::new(ErrorKind::InvalidOperation, "tojson(ensure_ascii=True) is not supported"));
    }
    dump(value, indent, 0)
}

fn dump(value: &Value, indent: Option<usize>, depth: usize) -> Result<String, Error> {
    const DEPTH_MAX: usize = 256;
    let invalid = |problem: String| Error::new(ErrorKind::InvalidOperation, problem);
    if depth > DEPTH_MAX {
        return Err(invalid("tojson was given a value that is nested too deeply".into()));
    }
    if let Some(number) = value.downcast_object_ref::<Spelled>() {
        return Ok(number.text.clone());
    }
    let (open, close) = match value.kind() {
        ValueKind::Map => ('{', '}'),
        ValueKind::Seq | ValueKind::Iterable => ('[', ']'),
        ValueKind::Number if !value.is_integer() => return Ok(repr(value.clone().try_into()?)),
        _ => return serde_json::to_string(value).map_err(|error| invalid(error.to_string())),
    };
    let entry = |item: Value| {
        if value.kind() != ValueKind::Map {
            return dump(&item, indent, depth + 1);
        }
        let key = item.as_str().map_or_else(|| dump(&item, None, depth + 1), |key| Ok(key.into()))?;
        Ok(format!("{}: {}", serde_json::Value::from(key), dump(&value.get_item(&item)?, indent, depth + 1)?))
    };
    let entries = value.try_iter()?.map(entry).collect::<Result<Vec<_>, Error>>()?;
    Ok(match indent.filter(|_| !entries.is_empty()) {
        Some(spaces) => {
            let [outer, inner] = [depth, depth + 1].map(|depth| format!("\n{}", " ".repeat(spaces * depth)));
            format!("{open}{inner}{}{outer}{close}", entries.join(&format!(",{inner}")))
        }
        None => format!("{open}{}{close}", entries.join(", ")),
    })
}
