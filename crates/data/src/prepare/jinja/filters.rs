//! Jinja's filters and tests.

use std::collections::BTreeMap;
use std::hash::{DefaultHasher, Hasher};
use std::rc::Rc;

use super::value::{Given, flag, integer_or, optional, position, required, sorted};
use super::{Error, Result, Value, json, methods, operators, text};

/// Each of them may name `map` again, which takes a thread's stack.
const MAP_ARGUMENTS_MAX: usize = 16;

pub(super) fn filter<'t>(name: &str, value: Value<'t>, given: Given<'t>) -> Result<Value<'t>> {
    let positional = |positional: Vec<Value<'t>>| Given { positional, named: Vec::new() };
    Ok(match name {
        "default" | "d" => {
            let [default, if_false] = given.bind(["default_value", "boolean"])?;
            let is_missing = matches!(value, Value::Undefined) || (flag(if_false)? && !value.is_true()?);
            if is_missing { default.unwrap_or("".into()) } else { value }
        }
        "tojson" => json::dumps(&value, given)?.into(),
        "trim" => {
            let characters = given.bind(["chars"])?.into_iter().flatten().collect();
            value.marking(methods::of_text(&value.printed()?, "strip", positional(characters))?.text()?)
        }
        "upper" | "lower" | "capitalize" => {
            value.marking(methods::of_text(&value.printed()?, name, given)?.text()?)
        }
        "replace" => {
            let [old, new, count] = given.bind(["old", "new", "count"])?;
            let texts = [required(old)?.printed()?, required(new)?.printed()?].map(Value::Text);
            methods::of_text(
                &value.printed()?,
                name,
                positional(texts.into_iter().chain(optional(count)).collect()),
            )?
        }
        "format" if given.named.is_empty() => {
            operators::binary("%", &value, &Value::Tuple(given.positional.into()))?
        }
        "indent" => indent(&value, given)?,
        "int" | "float" => number(name, &value, given)?,
        "round" => match (&value, given.bind(["precision"]).and_then(|[it]| integer_or(it, 0))?) {
            (Value::Integer(_), 0..) => value,
            (Value::Float(float), digits @ 0..=20) => {
                Value::float(format!("{float:.0$}", digits as usize).parse().unwrap_or(f64::NAN))?
            }
            _ => return Err(value.refusal("this rounding of")),
        },
        "join" => {
            let [separator, attribute] = given.bind(["d", "attribute"])?;
            let parts =
                value.items()?.iter().map(|it| at(it, &attribute)?.printed()).collect::<Result<Vec<_>>>()?;
            parts.join(&separator.map_or(Ok("".into()), |it| it.printed())?).into()
        }
        "sum" => {
            let [attribute, start] = given.bind(["attribute", "start"])?;
            if let Some(text @ (Value::Text(_) | Value::Markup(_))) = &start {
                return Err(text.refusal("a sum that starts with"));
            }
            // Versions of Python add floats differently.
            let add = |sum: Value<'t>, item: &Value<'t>| match at(item, &attribute)? {
                item @ Value::List(_) => operators::binary("+", &sum, &item),
                item => {
                    operators::binary("+", &Value::Integer(sum.integer()?), &Value::Integer(item.integer()?))
                }
            };
            value.items()?.iter().try_fold(start.unwrap_or(Value::Integer(0)), add)?
        }
        "map" | "select" | "reject" | "selectattr" | "rejectattr" if !value.is_true()? => {
            Value::generator(Vec::new())
        }
        "map" => Value::generator(map(&value.items()?, given)?),
        "select" | "reject" | "selectattr" | "rejectattr" => {
            Value::generator(select(name, &value.items()?, given)?)
        }
        "sort" | "dictsort" | "unique" | "min" | "max" => by_keys(name, &value, given)?,
        _ => without_arguments(name, value).and_then(|result| given.bind([]).map(|[]| result))?,
    })
}

fn without_arguments<'t>(name: &str, value: Value<'t>) -> Result<Value<'t>> {
    Ok(match (name, &value) {
        ("length" | "count", _) => value.length()?.into(),
        ("string", _) => value.marking(&value.printed()?),
        ("safe", _) => Value::Markup(value.printed()?),
        ("escape" | "e", _) => Value::Markup(operators::escaped(&value)?),
        ("title", _) => title(&value.printed()?)?.into(),
        ("abs", Value::Float(float)) => Value::Float(float.abs()),
        ("abs", _) => operators::unary(if value.integer()? < 0 { "-" } else { "+" }, &value)?,
        ("list", _) => Value::List(value.items()?),
        ("items", Value::Undefined) => Value::generator(Vec::new()),
        ("items", Value::Map(_)) => {
            Value::generator(methods::method(&value, "items", Given::default())?.items()?.to_vec())
        }
        ("first", _) => value.items()?.first().cloned().unwrap_or(Value::Undefined),
        ("items", _) | ("last", Value::Generator(_) | Value::Markup(_)) => {
            return Err(value.refusal(&format!("`{name}` of")));
        }
        ("last", _) => value.items()?.last().cloned().unwrap_or(Value::Undefined),
        ("reverse", Value::Text(text) | Value::Markup(text)) => {
            value.marking(&String::from_iter(text.chars().rev()))
        }
        ("reverse", Value::Generator(_)) => Value::List(value.items()?.iter().rev().cloned().collect()),
        ("reverse", _) => Value::generator(value.items()?.iter().rev().cloned().collect()),
        _ => return Err(Error::unsupported(format!("the filter `{name}`"))),
    })
}

/// Jinja's filter has another rule than Python's method.
fn title(whole: &str) -> Result<String> {
    let capitalized = |word: &str| {
        let (first, rest) = word.split_at(word.chars().next().map_or(0, char::len_utf8));
        Ok(text::upper(first)? + &text::lower(rest)?)
    };
    whole.split_inclusive(|it| text::is_space(it) || "-({[<".contains(it)).map(capitalized).collect()
}

fn indent<'t>(value: &Value<'t>, given: Given) -> Result<Value<'t>> {
    let [width, first, blank] = given.bind(["width", "first", "blank"])?;
    let (indentation, first, blank) =
        (json::indentation(width.unwrap_or(Value::Integer(4)))?, flag(first)?, flag(blank)?);
    let indented = |(index, line): (usize, &str)| {
        let is_indented = if index == 0 { first } else { blank || !line.is_empty() };
        [if is_indented { &*indentation } else { "" }, line].concat()
    };
    let whole = format!("{}\n", value.text()?);
    Ok(value.marking(
        &Vec::from_iter(text::lines(&whole, false).into_iter().enumerate().map(indented)).join("\n"),
    ))
}

/// The filters `int` and `float`.
fn number<'t>(name: &str, value: &Value<'t>, given: Given<'t>) -> Result<Value<'t>> {
    let ([default], is_int) = (given.bind(["default"])?, name == "int");
    let refusal = || value.refusal(&format!("`{name}` of such"));
    let found = match value {
        _ if value.is_number() => Some(value.clone()),
        Value::None | Value::List(_) | Value::Tuple(_) | Value::Map(_) => None,
        Value::Text(whole) => {
            let digits = whole.trim_ascii();
            // Python also reads other digits and spaces, and skips underscores.
            let is_unusual = |it: char| it == '_' || !it.is_ascii() || it.is_ascii_control();
            match digits.parse::<f64>() {
                Ok(_) if is_int && !digits.contains(['.', 'e', 'E']) => {
                    Some(Value::Integer(digits.parse().map_err(|_| refusal())?))
                }
                Ok(float) => Some(Value::float(float)?),
                Err(_) if digits.contains(is_unusual) => return Err(refusal()),
                Err(_) => None,
            }
        }
        _ => return Err(refusal()),
    };
    Ok(match (found, is_int) {
        (None, _) => default.unwrap_or(if is_int { Value::Integer(0) } else { Value::Float(0.0) }),
        (Some(Value::Float(float)), true) if float.abs() < i128::MAX as f64 => Value::Integer(float as i128),
        (Some(found), true) => Value::Integer(found.integer()?),
        (Some(found), false) => Value::Float(found.exact_float()?),
    })
}

/// What an argument such as `attribute="function.name"` picks from `item`.
fn at<'t>(item: &Value<'t>, attribute: &Option<Value<'t>>) -> Result<Value<'t>> {
    at_or(item, attribute, &None)
}

fn at_or<'t>(
    item: &Value<'t>,
    attribute: &Option<Value<'t>>,
    default: &Option<Value<'t>>,
) -> Result<Value<'t>> {
    let key = |part: &str| match part.chars().all(char::is_numeric) && !part.is_empty() {
        true => part.parse().map(Value::Integer).map_err(|_| Error::unsupported(format!("the index {part}"))),
        false => Ok(part.into()),
    };
    let keys = match attribute {
        None | Some(Value::None) => Vec::new(),
        Some(Value::Text(path)) => path.split('.').map(key).collect::<Result<_>>()?,
        Some(index) => vec![Value::Integer(index.integer()?)],
    };
    keys.iter().try_fold(item.clone(), |item, key| {
        Ok(match (operators::item(unchanging(&item)?, key)?, default) {
            (Value::Undefined, Some(default)) => default.clone(),
            (found, _) => found,
        })
    })
}

/// Python runs a generator only when it is read, by which time these may have changed.
fn unchanging<'a, 't>(item: &'a Value<'t>) -> Result<&'a Value<'t>> {
    if matches!(item, Value::Namespace(_) | Value::Loop(_)) {
        Err(item.refusal("among a filter's items,"))
    } else {
        Ok(item)
    }
}

fn map<'t>(items: &[Value<'t>], mut given: Given<'t>) -> Result<Vec<Value<'t>>> {
    if given.positional.is_empty() {
        let [attribute, default] = given.bind(["attribute", "default"])?;
        let (attribute, default) = (Some(required(attribute)?), optional(default));
        return items.iter().map(|it| at_or(it, &attribute, &default)).collect();
    }
    if given.positional.len() > MAP_ARGUMENTS_MAX {
        return Err(Error::unsupported("`map` with so many arguments"));
    }
    let name = given.positional.remove(0);
    items.iter().map(|it| filter(name.text()?, unchanging(it)?.clone(), given.clone())).collect()
}

fn select<'t>(name: &str, items: &[Value<'t>], mut given: Given<'t>) -> Result<Vec<Value<'t>>> {
    let mut next = || (!given.positional.is_empty()).then(|| given.positional.remove(0));
    let attribute = name.ends_with("attr").then(|| required(next())).transpose()?;
    let (test_name, mut kept) = (next(), Vec::new());
    for item in items {
        let tested = at(unchanging(item)?, &attribute)?;
        let holds = test_name
            .as_ref()
            .map_or_else(|| tested.is_true(), |it| test(it.text()?, &tested, given.clone()))?;
        kept.extend((holds == name.starts_with("select")).then(|| item.clone()));
    }
    Ok(kept)
}

/// The filters that compare items, by default without regard to case.
fn by_keys<'t>(name: &str, value: &Value<'t>, given: Given<'t>) -> Result<Value<'t>> {
    let (items, [reverse, is_exact, attribute]) = match name {
        "sort" => (value.items()?, given.bind(["reverse", "case_sensitive", "attribute"])?),
        "dictsort" => {
            let [is_exact, by, reverse] = given.bind(["case_sensitive", "by", "reverse"])?;
            let by = by.as_ref().map_or(Ok("key"), Value::text)?;
            let place = ["key", "value"]
                .iter()
                .position(|it| *it == by)
                .ok_or_else(|| Error::unsupported(format!("sorting by {by}")))?;
            (
                methods::method(value, "items", Given::default())?.items()?,
                [reverse, is_exact, Some(place.into())],
            )
        }
        _ => {
            let [is_exact, attribute] = given.bind(["case_sensitive", "attribute"])?;
            (value.items()?, [None, is_exact, attribute])
        }
    };
    let (is_reversed, is_exact) = (integer_or(reverse, (name == "max").into())? != 0, flag(is_exact)?);
    let part = |item: &Value<'t>, attribute: &Option<Value<'t>>| {
        let key = at(item, attribute)?;
        key.as_text().filter(|_| !is_exact).map_or(Ok(key.clone()), |it| text::lower(it).map(Value::from))
    };
    let key = |item: &Value<'t>| match (name, &attribute) {
        ("sort", Some(Value::Text(paths))) => paths
            .split(',')
            .map(|it| part(item, &Some(it.into())))
            .collect::<Result<Rc<_>>>()
            .map(Value::List),
        ("sort", _) => Ok(Value::List([part(item, &attribute)?].into())),
        _ => part(item, &attribute),
    };
    let keyed = items.iter().map(|item| Ok((key(item)?, item.clone()))).collect::<Result<Vec<_>>>()?;
    Ok(match name {
        "sort" | "dictsort" => Value::List(sorted(keyed, is_reversed)?.into()),
        "min" | "max" => sorted(keyed, is_reversed)?.into_iter().next().unwrap_or(Value::Undefined),
        _ => {
            let (mut firsts, mut keys_by_hash) = (Vec::new(), BTreeMap::<u64, Vec<Value>>::new());
            for (key, item) in keyed {
                if !key.is_hashable() {
                    return Err(key.refusal("in `unique`,"));
                }
                let mut hasher = DefaultHasher::new();
                key.add_to(&mut hasher);
                let keys = keys_by_hash.entry(hasher.finish()).or_default();
                if position(keys.iter(), |it| it.equals(&key))?.is_none() {
                    keys.push(key);
                    firsts.push(item);
                }
            }
            Value::generator(firsts)
        }
    })
}

pub(super) fn test<'t>(name: &str, value: &Value<'t>, given: Given<'t>) -> Result<bool> {
    let operator = match name {
        "==" | "!=" | "<" | "<=" | ">" | ">=" | "in" => name,
        "eq" | "equalto" => "==",
        "ne" => "!=",
        "lt" | "lessthan" => "<",
        "le" => "<=",
        "gt" | "greaterthan" => ">",
        "ge" => ">=",
        "divisibleby" => return is_multiple(value, given.only()?.integer()?),
        "sameas" => {
            return match (value, &given.only()?) {
                (Value::None, Value::None) => Ok(true),
                (Value::Boolean(left), Value::Boolean(right)) => Ok(left == right),
                (Value::None | Value::Boolean(_), _) | (_, Value::None | Value::Boolean(_)) => Ok(false),
                _ => Err(value.refusal("`sameas` of")),
            };
        }
        _ => return is(name, value).and_then(|holds| given.bind([]).map(|[]| holds)),
    };
    operators::compare(operator, value, &given.only()?)
}

fn is_multiple(value: &Value, divisor: i128) -> Result<bool> {
    Ok(!operators::binary("%", &Value::Integer(value.integer()?), &Value::Integer(divisor))?.is_true()?)
}

fn is(name: &str, value: &Value) -> Result<bool> {
    use Value::*;
    let is_sequence =
        matches!(value, Undefined | Text(_) | Markup(_) | List(_) | Tuple(_) | Map(_) | Range(..));
    Ok(match name {
        "defined" | "undefined" => matches!(value, Undefined) == (name == "undefined"),
        "none" => matches!(value, None),
        "boolean" => matches!(value, Boolean(_)),
        "true" => matches!(value, Boolean(true)),
        "false" => matches!(value, Boolean(false)),
        "integer" => matches!(value, Integer(_) | Digits(_)),
        "float" => matches!(value, Float(_)),
        "number" => value.is_number(),
        "string" => value.as_text().is_some(),
        "escaped" => matches!(value, Markup(_)),
        "mapping" => matches!(value, Map(_)),
        "sequence" if matches!(value, Loop(_)) => return Err(value.refusal("`sequence` of")),
        "sequence" => is_sequence,
        "iterable" => is_sequence || matches!(value, View(..) | Generator(_) | Loop(_)),
        "callable" => matches!(value, Undefined | Loop(_) | Macro(..) | Function(_) | Method(..)),
        "even" | "odd" => is_multiple(value, 2)? == (name == "even"),
        "lower" | "upper" => {
            methods::of_text(&value.printed()?, &format!("is{name}"), Given::default())?.is_true()?
        }
        _ => return Err(Error::unsupported(format!("the test `{name}`"))),
    })
}
