//! Python's operators, and the attributes and items that Jinja's sandbox lets a template see.

use std::rc::Rc;

use super::value::{find, position};
use super::{Error, Result, Value, text};

/// Of a text or list that `*` makes.
const REPEATED_LENGTH_MAX: usize = 1 << 24;
// A method hides a map's key from `map.name`, and stands in for a missing one in `map[name]`.
const TEXT_METHODS: &str = "capitalize casefold center count encode endswith expandtabs find format format_map index \
    isalnum isalpha isascii isdecimal isdigit isidentifier islower isnumeric isprintable isspace istitle isupper join \
    ljust lower lstrip maketrans partition removeprefix removesuffix replace rfind rindex rjust rpartition rsplit rstrip \
    split splitlines startswith strip swapcase title translate upper zfill";
const MAP_METHODS: &str = "copy fromkeys get items keys values";
/// The sandbox makes these undefined.
const CHANGING_MAP_METHODS: &str = "clear pop popitem setdefault update";
/// Those of numbers and of markup, and two methods of lists that not every version of the sandbox hides.
const UNKNOWN_ATTRIBUTES: &str = "as_integer_ratio bit_count bit_length conjugate denominator from_bytes from_number \
    fromhex hex imag is_integer numerator real to_bytes escape striptags unescape clear pop";

pub(super) fn unary<'t>(operator: &str, value: &Value<'t>) -> Result<Value<'t>> {
    match (operator, value) {
        ("not", _) => Ok((!value.is_true()?).into()),
        ("-", Value::Float(float)) => Ok(Value::Float(-float)),
        ("+", Value::Float(_)) => Ok(value.clone()),
        _ => on_integers(operator, 0, value.integer()?),
    }
}

pub(super) fn binary<'t>(operator: &str, left: &Value<'t>, right: &Value<'t>) -> Result<Value<'t>> {
    use Value::{Boolean, Integer, List, Markup, Text, Tuple};
    Ok(match (operator, left, right) {
        ("~", ..) => [left.printed()?, right.printed()?].concat().into(),
        ("+", Text(left), Text(right)) => [&**left, right].concat().into(),
        ("+", Text(_) | Markup(_), Text(_) | Markup(_)) => {
            Markup([escaped(left)?, escaped(right)?].concat().into())
        }
        ("+", List(left), List(right)) => List([&**left, right].concat().into()),
        ("+", Tuple(left), Tuple(right)) => Tuple([&**left, right].concat().into()),
        ("*", repeated @ (Text(_) | List(_)), times @ (Integer(_) | Boolean(_)))
        | ("*", times @ (Integer(_) | Boolean(_)), repeated @ (Text(_) | List(_))) => {
            repeat(repeated, times.integer()?)?
        }
        ("%", Text(format), Tuple(values)) => interpolated(format, values)?.into(),
        ("%", Text(format), value) => interpolated(format, std::slice::from_ref(value))?.into(),
        _ if left.is_number() && right.is_number() => match left.as_integer().zip(right.as_integer()) {
            Some((left, right)) if operator != "/" => on_integers(operator, left, right)?,
            _ => on_floats(operator, left.exact_float()?, right.exact_float()?)?,
        },
        _ => return Err(right.refusal(&format!("`{operator}` between {} and", left.kind()))),
    })
}

fn on_integers<'t>(operator: &str, left: i128, right: i128) -> Result<Value<'t>> {
    // Python rounds a quotient down.
    let rounds_up = || left.checked_rem(right).map(|rest| rest != 0 && (rest < 0) != (right < 0));
    let result = match operator {
        "+" => left.checked_add(right),
        "-" => left.checked_sub(right),
        "*" => left.checked_mul(right),
        "//" => rounds_up().map(|it| left / right - i128::from(it)),
        "%" => rounds_up().map(|it| left % right + i128::from(it) * right),
        // Jinja drops the brackets around a negative constant.
        _ => right.try_into().ok().filter(|_| left >= 0).and_then(|power| left.checked_pow(power)),
    };
    result.map(Value::Integer).ok_or_else(|| Error::unsupported(format!("`{left} {operator} {right}`")))
}

fn on_floats<'t>(operator: &str, left: f64, right: f64) -> Result<Value<'t>> {
    Value::float(match operator {
        "+" => left + right,
        "-" => left - right,
        "*" => left * right,
        "/" => left / right,
        _ => return Err(Error::unsupported(format!("`{operator}` with a float"))),
    })
}

pub(super) fn repeat<'t>(value: &Value<'t>, times: i128) -> Result<Value<'t>> {
    let length = value.length()?.max(1);
    let times =
        usize::try_from(times.max(0)).ok().filter(|it| it.saturating_mul(length) <= REPEATED_LENGTH_MAX);
    let times = times.ok_or_else(|| value.refusal("so many repetitions of"))?;
    Ok(match value {
        Value::List(items) => Value::List(items.iter().cycle().take(times * items.len()).cloned().collect()),
        _ => value.text()?.repeat(times).into(),
    })
}

pub(super) fn escaped(value: &Value) -> Result<Rc<str>> {
    if let Value::Markup(text) = value {
        return Ok(text.clone());
    }
    let entities = [('&', "&amp;"), ('<', "&lt;"), ('>', "&gt;"), ('\'', "&#39;"), ('"', "&#34;")];
    Ok(entities
        .iter()
        .fold(value.printed()?.to_string(), |text, &(it, entity)| text.replace(it, entity))
        .into())
}

/// `format % values`.
fn interpolated(mut format: &str, values: &[Value]) -> Result<String> {
    let (mut text, mut values) = (String::new(), values.iter());
    let mismatch = || Error::new("a format has other places than values");
    while let Some((before, rest)) = format.split_once('%') {
        let end = rest.find(|it: char| !it.is_ascii_digit() && it != '.').unwrap_or(rest.len());
        let place = rest.get(..=end).unwrap_or(rest);
        let mut value = || values.next().ok_or_else(mismatch);
        text += before;
        text += &match place.as_bytes() {
            b"%" => "%".into(),
            b"s" => value()?.printed()?.to_string(),
            b"r" => value()?.repr()?,
            b"d" => value()?.integer()?.to_string(),
            [b'0', width @ b'1'..=b'9', b'd'] => {
                format!("{:01$}", value()?.integer()?, usize::from(width - b'0'))
            }
            [b'.', digits @ b'0'..=b'9', b'f'] => {
                format!("{:.1$}", value()?.exact_float()?, usize::from(digits - b'0'))
            }
            _ => return Err(Error::unsupported(format!("the format `%{place}`"))),
        };
        format = &rest[place.len()..];
    }
    values.next().map_or(Ok(text + format), |_| Err(mismatch()))
}

pub(super) fn compare<'t>(operator: &str, left: &Value<'t>, right: &Value<'t>) -> Result<bool> {
    Ok(match operator {
        "==" => left.equals(right)?,
        "!=" => !left.equals(right)?,
        "<" => left.order(right)?.is_lt(),
        "<=" => left.order(right)?.is_le(),
        ">" => left.order(right)?.is_gt(),
        ">=" => left.order(right)?.is_ge(),
        _ => contains(right, left)? == (operator == "in"),
    })
}

fn contains<'t>(whole: &Value<'t>, part: &Value<'t>) -> Result<bool> {
    Ok(match whole {
        Value::Text(text) | Value::Markup(text) => text.contains(part.text()?),
        Value::Map(pairs) => find(pairs, part)?.is_some(),
        Value::View("keys" | "items", _) if !part.is_hashable() => return Err(part.refusal("as a key,")),
        _ => position(whole.items()?.iter(), |it| it.equals(part))?.is_some(),
    })
}

/// `value.name`.
pub(super) fn attribute<'t>(value: &Value<'t>, name: &str) -> Result<Value<'t>> {
    Ok(own_attribute(value, name)?.or_else(|| value.field(name).cloned()).unwrap_or(Value::Undefined))
}

fn own_attribute<'t>(value: &Value<'t>, name: &str) -> Result<Option<Value<'t>>> {
    use Value::{Boolean, Digits, Float, Integer, List, Map, Markup, Method, Text, Tuple};
    let among = |names: &'static str| names.split(' ').find(|it| *it == name);
    let method = |names| among(names).map(|name| Method(value.clone().into(), name));
    let refusal = || Err(value.refusal(&format!("`{name}` of")));
    Ok(match value {
        _ if name.starts_with("__") => return refusal(),
        Map(_) if among(CHANGING_MAP_METHODS).is_some() => Some(Value::Undefined),
        Map(_) => method(MAP_METHODS),
        Text(_) => method(TEXT_METHODS),
        Tuple(_) => method("count index"),
        Value::None | Method(..) => None,
        Value::Namespace(pairs) if !name.starts_with('_') => find(&pairs.borrow(), &name.into())?.cloned(),
        Value::Loop(state) => Some(state.attribute(name)?),
        _ if among(UNKNOWN_ATTRIBUTES).is_some() => return refusal(),
        Markup(_) => method(TEXT_METHODS),
        List(_) => method("copy count index"),
        Boolean(_) | Integer(_) | Digits(_) | Float(_) => None,
        _ => return refusal(),
    })
}

/// `value[key]`.
pub(super) fn item<'t>(value: &Value<'t>, key: &Value<'t>) -> Result<Value<'t>> {
    use Value::{Boolean, Integer, List, Map, Markup, Range, Text, Tuple};
    let at = |length: usize| {
        let index = key.as_integer()?;
        usize::try_from(if index < 0 { index + length as i128 } else { index }).ok()
    };
    let found = match (value, key) {
        (Value::Undefined, _) => return Err(value.refusal("an item of")),
        (Map(pairs), _) if key.is_hashable() => find(pairs, key)?.cloned(),
        (List(items) | Tuple(items) | Range(items, _), Integer(_) | Boolean(_)) => {
            at(items.len()).and_then(|at| items.get(at).cloned())
        }
        (Text(whole) | Markup(whole), Integer(_) | Boolean(_)) => {
            let boundaries = text::boundaries(whole);
            let ends = at(boundaries.len() - 1).and_then(|at| boundaries.windows(2).nth(at));
            ends.map(|it| value.marking(&whole[it[0]..it[1]]))
        }
        _ => None,
    };
    match (found, key.as_text()) {
        (None, Some(name)) => Ok(own_attribute(value, name)?.unwrap_or(Value::Undefined)),
        (found, _) => Ok(found.unwrap_or(Value::Undefined)),
    }
}

/// `value[start:stop:step]`.
pub(super) fn slice<'t>(value: &Value<'t>, [start, stop, step]: [Value; 3]) -> Result<Value<'t>> {
    let given = |bound: Value| (!matches!(bound, Value::None)).then(|| bound.integer()).transpose();
    let (length, step) = (value.length()? as i128, given(step)?.unwrap_or(1));
    let (first, last) = if step > 0 { (0, length) } else { (length - 1, -1) };
    let within = |at: i128| (if at < 0 { at + length } else { at }).clamp(first.min(last), first.max(last));
    let (start, stop) = (given(start)?.map_or(first, within), given(stop)?.map_or(last, within));
    let places = steps(start, stop, step)?.map(|at| at as usize);
    Ok(match value {
        Value::List(items) => Value::List(places.map(|at| items[at].clone()).collect()),
        Value::Tuple(items) => Value::Tuple(places.map(|at| items[at].clone()).collect()),
        Value::Text(whole) | Value::Markup(whole) => {
            let boundaries = text::boundaries(whole);
            value.marking(&String::from_iter(places.map(|at| &whole[boundaries[at]..boundaries[at + 1]])))
        }
        _ => return Err(value.refusal("a slice of")),
    })
}

/// The items of Python's `range`.
pub(super) fn steps(start: i128, stop: i128, step: i128) -> Result<impl Iterator<Item = i128>> {
    let all = std::iter::successors(Some(start), move |at| at.checked_add(step));
    let before_stop = all.take_while(move |&at| if step > 0 { at < stop } else { at > stop });
    (step != 0).then_some(before_stop).ok_or_else(|| Error::new("a step is zero"))
}
