//! The methods of Python's values, and the functions that transformers gives a template.

use std::cell::RefCell;
use std::rc::Rc;

use super::value::{Given, Pairs, find, insert, integer_or, optional, position, required};
use super::{Error, Result, Value, operators, text};

pub(super) const FUNCTIONS: [&str; 8] =
    ["range", "dict", "namespace", "raise_exception", "strftime_now", "cycler", "joiner", "lipsum"];
/// The sandbox's limit.
const RANGE_LENGTH_MAX: usize = 100_000;
/// 1 January 2026, so that the data does not depend on when it was prepared.
const TODAY_UNIX_S: i64 = 1_767_225_600;

pub(super) fn function<'t>(name: &str, given: Given<'t>) -> Result<Value<'t>> {
    match name {
        "range" => range(given),
        "dict" => Ok(Value::Map(pairs(given)?.into())),
        "namespace" => {
            let namespace = Value::Namespace(Rc::new(RefCell::default()));
            pairs(given)?
                .into_iter()
                .try_for_each(|(name, value)| set_attribute(&namespace, name.text()?, value))?;
            Ok(namespace)
        }
        "raise_exception" => Err(Error::new(&*given.only()?.printed()?)),
        "strftime_now" => strftime_now(given.only()?.text()?).map(Value::from),
        _ => Err(Error::unsupported(format!("`{name}`"))),
    }
}

pub(super) fn set_attribute<'t>(namespace: &Value<'t>, name: &str, value: Value<'t>) -> Result<()> {
    match namespace {
        Value::Namespace(pairs) if !name.starts_with('_') => {
            insert(&mut pairs.borrow_mut(), name.into(), value)
        }
        _ => Err(namespace.refusal(&format!("setting `{name}` of"))),
    }
}

fn range(given: Given) -> Result<Value> {
    let (start, stop, step) = match given.bind(["", "", ""])? {
        [stop, None, _] => (0, required(stop)?.integer()?, 1),
        [start, stop, step] => (integer_or(start, 0)?, integer_or(stop, 0)?, integer_or(step, 1)?),
    };
    let items: Rc<[_]> =
        operators::steps(start, stop, step)?.take(RANGE_LENGTH_MAX + 1).map(Value::Integer).collect();
    let printed =
        if step == 1 { format!("range({start}, {stop})") } else { format!("range({start}, {stop}, {step})") };
    (items.len() <= RANGE_LENGTH_MAX)
        .then(|| Value::Range(items, printed.into()))
        .ok_or_else(|| Error::new("a range is too long"))
}

/// Those of Python's `dict`.
fn pairs(Given { positional, named }: Given) -> Result<Pairs> {
    let mut pairs = Vec::new();
    match &positional[..] {
        [] => {}
        [Value::Map(given)] => pairs.clone_from(given),
        [listed @ (Value::List(_) | Value::View(..) | Value::Generator(_))] => {
            for pair in listed.items()?.iter() {
                let [key, value] = &*pair.items()? else {
                    return Err(pair.refusal("in the place of a pair,"));
                };
                insert(&mut pairs, key.clone(), value.clone())?;
            }
        }
        [other, ..] => return Err(other.refusal("making a map from")),
    }
    named.into_iter().try_for_each(|(name, value)| insert(&mut pairs, name.into(), value))?;
    Ok(pairs)
}

fn strftime_now(format: &str) -> Result<String> {
    // In these, chrono agrees with the C library.
    const KNOWN: &str = "%aAbBdDeFHIjmMpSTyY";
    let mut characters = format.chars();
    while characters.any(|it| it == '%') {
        let is_known = match characters.next() {
            Some('-') => characters.next().is_some_and(|it| "dHIm".contains(it)),
            other => other.is_some_and(|it| KNOWN.contains(it)),
        };
        if !is_known {
            return Err(Error::unsupported(format!("the date format {format:?}")));
        }
    }
    let today = chrono::DateTime::from_timestamp(TODAY_UNIX_S, 0).unwrap_or_default();
    (!format.contains('\0'))
        .then(|| today.format(format).to_string())
        .ok_or_else(|| Error::unsupported("a null in a date format"))
}

pub(super) fn method<'t>(value: &Value<'t>, name: &'static str, given: Given<'t>) -> Result<Value<'t>> {
    Ok(match (value, name) {
        (Value::Text(text), _) => of_text(text, name, given)?,
        (Value::Map(pairs), "get") => {
            let [key, default] = given.bind(["", ""])?;
            find(pairs, &required(key)?)?.cloned().or(default).unwrap_or(Value::None)
        }
        (Value::Map(pairs), "keys" | "values" | "items") => {
            let item = |(key, value): (Value<'t>, Value<'t>)| match name {
                "keys" => key,
                "values" => value,
                _ => Value::Tuple([key, value].into()),
            };
            given.bind([]).map(|[]| Value::View(name, pairs.iter().cloned().map(item).collect()))?
        }
        (Value::Map(_) | Value::List(_), "copy") => given.bind([]).map(|[]| value.clone())?,
        (Value::List(items) | Value::Tuple(items), "count") => {
            let wanted = given.only()?;
            items.iter().map(|it| it.equals(&wanted).map(usize::from)).sum::<Result<usize>>()?.into()
        }
        (Value::List(items) | Value::Tuple(items), "index") => {
            let wanted = given.only()?;
            position(items.iter(), |it| it.equals(&wanted))?
                .ok_or_else(|| Error::new("`index` finds nothing"))?
                .into()
        }
        (Value::Loop(state), "cycle") if given.named.is_empty() && !given.positional.is_empty() => {
            given.positional[state.index0() % given.positional.len()].clone()
        }
        _ => return Err(value.refusal(&format!("this call of `{name}` of"))),
    })
}

pub(super) fn of_text<'t>(whole: &str, name: &str, given: Given<'t>) -> Result<Value<'t>> {
    let listed = |parts: Vec<&str>| Value::List(parts.into_iter().map(Value::from).collect());
    let count_max = |count| integer_or(count, -1).map(|it| usize::try_from(it).unwrap_or(usize::MAX));
    let refusal = || Error::unsupported(format!("this call of `{name}` of a text"));
    Ok(match name {
        "strip" | "lstrip" | "rstrip" => {
            let [characters] = given.bind([""])?.map(optional);
            let characters = characters.as_ref().map(Value::text).transpose()?;
            let strips = |it| characters.map_or(text::is_space(it), |characters| characters.contains(it));
            let rest = if name == "rstrip" { whole } else { whole.trim_start_matches(strips) };
            if name == "lstrip" { rest } else { rest.trim_end_matches(strips) }.into()
        }
        "split" | "rsplit" => {
            let [separator, splits] = given.bind(["sep", "maxsplit"])?;
            let (separator, splits) = (optional(separator), count_max(splits)?);
            listed(match (name, separator.as_ref().map(Value::text).transpose()?) {
                (_, Some("")) => return Err(refusal()),
                ("split", Some(separator)) => whole.splitn(splits.saturating_add(1), separator).collect(),
                (_, Some(separator)) => Vec::from_iter(whole.rsplitn(splits.saturating_add(1), separator))
                    .into_iter()
                    .rev()
                    .collect(),
                _ if name == "split" || splits == usize::MAX => text::words(whole, splits),
                _ => return Err(refusal()),
            })
        }
        "splitlines" => {
            let [keeps_ends] = given.bind(["keepends"])?;
            listed(text::lines(whole, integer_or(keeps_ends, 0)? != 0))
        }
        "replace" => {
            let [old, new, count] = given.bind(["", "", ""])?;
            whole.replacen(required(old)?.text()?, required(new)?.text()?, count_max(count)?).into()
        }
        "startswith" | "endswith" => {
            let ends = match given.only()? {
                Value::Tuple(ends) => ends,
                end => [end].into(),
            };
            let has =
                |end: &str| if name == "startswith" { whole.starts_with(end) } else { whole.ends_with(end) };
            position(ends.iter(), |end| end.text().map(has))?.is_some().into()
        }
        "join" => {
            let parts = given.only()?.items()?;
            parts.iter().map(Value::text).collect::<Result<Vec<_>>>()?.join(whole).into()
        }
        "format" => formatted(whole, given)?.into(),
        "count" | "find" | "rfind" | "index" | "rindex" | "removeprefix" | "removesuffix" | "partition"
        | "rpartition" => {
            let Value::Text(part) = given.only()? else { return Err(refusal()) };
            search(whole, name, &part).ok_or_else(refusal)?
        }
        _ => {
            let is_all = |holds: fn(char) -> bool| Value::from(!whole.is_empty() && whole.chars().all(holds));
            let has = |holds: fn(char) -> bool| whole.chars().any(holds);
            given.bind([])?;
            match name {
                "upper" => text::upper(whole)?.into(),
                "lower" => text::lower(whole)?.into(),
                "capitalize" => text::capitalized(whole)?.into(),
                "title" => text::title(whole)?.into(),
                "isspace" => is_all(text::is_space),
                "isascii" => whole.is_ascii().into(),
                _ if !whole.is_ascii() => return Err(refusal()),
                "isdigit" | "isdecimal" | "isnumeric" => is_all(char::is_numeric),
                "isalpha" => is_all(char::is_alphabetic),
                "isalnum" => is_all(char::is_alphanumeric),
                "islower" => (has(char::is_lowercase) && !has(char::is_uppercase)).into(),
                "isupper" => (has(char::is_uppercase) && !has(char::is_lowercase)).into(),
                _ => return Err(refusal()),
            }
        }
    })
}

/// The methods that look for a `part`. `None` stands for Python's error.
fn search<'t>(whole: &str, name: &str, part: &str) -> Option<Value<'t>> {
    let found = if name.starts_with('r') { whole.rfind(part) } else { whole.find(part) };
    let index = found.map(|at| Value::from(whole[..at].chars().count()));
    Some(match name {
        "count" => whole.matches(part).count().into(),
        "find" | "rfind" => index.unwrap_or(Value::Integer(-1)),
        "index" | "rindex" => index?,
        "removeprefix" => whole.strip_prefix(part).unwrap_or(whole).into(),
        "removesuffix" => whole.strip_suffix(part).unwrap_or(whole).into(),
        _ => {
            let parts = match found {
                _ if part.is_empty() => return None,
                Some(at) => [&whole[..at], part, &whole[at + part.len()..]],
                None if name == "partition" => [whole, "", ""],
                None => ["", "", whole],
            };
            Value::Tuple(parts.map(Value::from).into())
        }
    })
}

/// `str.format`, for places that have at most a number or a name.
fn formatted(mut format: &str, Given { positional, named }: Given) -> Result<String> {
    let (mut text, mut next, mut is_numbered) = (String::new(), 0, false);
    while let Some(at) = format.find(['{', '}']) {
        let (before, rest) = format.split_at(at);
        text += before;
        if rest.starts_with("{{") || rest.starts_with("}}") {
            (text, format) = (text + &rest[..1], &rest[2..]);
            continue;
        }
        let (place, after) = rest.strip_prefix('{').and_then(|it| it.split_once('}')).unwrap_or((rest, ""));
        let value = match place.as_bytes() {
            [] => positional.get(next).inspect(|_| next += 1),
            [digit @ b'0'..=b'9'] => {
                positional.get(usize::from(digit - b'0')).inspect(|_| is_numbered = true)
            }
            [b'0'..=b'9', ..] => None,
            _ if place.contains(['.', '[', '!', ':', '{']) => None,
            _ => named.iter().find(|(name, _)| *name == place).map(|(_, value)| value),
        };
        let value = value.filter(|_| !is_numbered || next == 0);
        text += &value
            .ok_or_else(|| Error::unsupported(format!("the place {place:?} in a format")))?
            .printed()?;
        format = after;
    }
    Ok(text + format)
}
