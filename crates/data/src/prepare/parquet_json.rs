//! A Parquet row as the JSON that it was written from.
//!
//! Unlike the library's own JSON, this keeps the order of keys, reads bytes as text, and decodes the JSON type.
//! A struct has the keys of all rows, so its null members are left out.
//! A value whose spelling is lost gets a stand-in. It does no harm if the template gives the same text with another.

use parquet::basic::{ConvertedType, LogicalType};
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::Value;
use serde_json::value::RawValue;

use super::layouts::Kind;
use super::records::utf8;

/// What is written for the values that JSON cannot spell as they were.
pub(super) struct StandIn {
    json: &'static str,
    /// Whether a decimal keeps its value, so that a template which only tests it gives the right text or is refused.
    keeps_decimals: bool,
    /// What is wrong with the first of them. It completes a sentence that starts with the row's place.
    pub problem: Option<String>,
}

impl StandIn {
    /// No number lies outside these two, so a template that prints or compares them tells them apart.
    pub fn both() -> [Self; 2] {
        ["1e308", "-1e308"].map(|json| Self { json, keeps_decimals: json.starts_with('-'), problem: None })
    }

    pub fn because(&mut self, problem: String) -> String {
        self.problem.get_or_insert(problem);
        self.json.into()
    }
}

pub(super) fn is_json(kind: &Type) -> bool {
    kind.get_basic_info().converted_type() == ConvertedType::JSON
}

pub(super) fn kind_of(value: &Field, column: &Type) -> Kind {
    match value {
        Field::Null => Kind::Null,
        Field::Double(number) if number.is_nan() => Kind::Null,
        Field::Str(json) if is_json(column) => Kind::of_json(json.trim()),
        Field::Str(text) => Kind::of_text(text.as_bytes()),
        Field::Bytes(text) => Kind::of_text(text.data()),
        Field::ListInternal(list) => match list.elements().first() {
            None => Kind::Null,
            Some(Field::Group(_) | Field::MapInternal(_)) => Kind::Objects,
            Some(Field::Str(text)) if text.trim_start().starts_with('{') => Kind::Objects,
            Some(Field::Str(_) | Field::Bytes(_) | Field::Bool(_) | Field::Null) => Kind::OtherList,
            Some(_) => Kind::Numbers,
        },
        _ => Kind::Other,
    }
}

/// An error completes a sentence that starts with the row's place.
pub(super) fn of_row(row: &Row, kind: &Type, stand_in: &mut StandIn) -> Result<String, String> {
    let present = row.get_column_iter().filter(|(_, value)| **value != Field::Null);
    object(present.map(|(name, value)| {
        let member = members(kind).iter().find(|member| member.name() == name);
        Ok((name.clone(), of_field(value, member.map_or(kind, |it| it), stand_in)?))
    }))
}

fn of_field(field: &Field, kind: &Type, stand_in: &mut StandIn) -> Result<String, String> {
    match field {
        Field::Str(text) if is_json(kind) => match serde_json::from_str::<&RawValue>(text) {
            Ok(json) => Ok(json.get().to_owned()),
            Err(error) => Err(format!("has a value of the JSON type that is not JSON ({error}); repair it")),
        },
        Field::Bytes(text) => {
            Ok(utf8(text.data()).map_or_else(|it| stand_in.because(it), |it| Value::from(it).to_string()))
        }
        Field::Group(row) => of_row(row, kind, stand_in),
        Field::MapInternal(map) => {
            let values = members(kind).first().and_then(|entry| members(entry).get(1));
            object(map.entries().iter().map(|(key, value)| {
                let key = of_field(key, kind, stand_in)?;
                Ok((
                    serde_json::from_str(&key).unwrap_or(key),
                    of_field(value, values.map_or(kind, |it| it), stand_in)?,
                ))
            }))
        }
        Field::ListInternal(list) => {
            let elements =
                list.elements().iter().map(|element| of_field(element, element_type(kind), stand_in));
            Ok(format!("[{}]", elements.collect::<Result<Vec<_>, _>>()?.join(",")))
        }
        Field::Null => Ok("null".into()),
        _ if has_lost_its_spelling(kind) => {
            let json = stand_in.because(format!(
                "has a time or a decimal under {:?}, whose spelling Parquet has lost; store it as text",
                kind.name()
            ));
            let is_kept = stand_in.keeps_decimals && matches!(field, Field::Decimal(_));
            let number = field.to_string().parse::<f64>().ok().filter(|_| is_kept);
            Ok(number.map_or(json, |it| Value::from(it).to_string()))
        }
        _ => match field.to_json_value() {
            Value::Null => {
                Ok(stand_in.because(format!("has NaN or Infinity under {:?}; store it as text", kind.name())))
            }
            value => Ok(value.to_string()),
        },
    }
}

/// Times in nanoseconds have only a logical type, and files of older writers only a converted one.
fn has_lost_its_spelling(kind: &Type) -> bool {
    use ConvertedType::{DECIMAL, TIME_MICROS, TIME_MILLIS, TIMESTAMP_MICROS, TIMESTAMP_MILLIS};
    let info = kind.get_basic_info();
    matches!(info.logical_type_ref(), Some(LogicalType::Timestamp { .. } | LogicalType::Time { .. }))
        || [DECIMAL, TIME_MICROS, TIME_MILLIS, TIMESTAMP_MICROS, TIMESTAMP_MILLIS]
            .contains(&info.converted_type())
}

fn members(kind: &Type) -> &[TypePtr] {
    if kind.is_group() { kind.get_fields() } else { &[] }
}

/// A list has three levels, but older writers leave out one or two.
fn element_type(list: &Type) -> &Type {
    let ([repeated], ConvertedType::LIST) = (members(list), list.get_basic_info().converted_type()) else {
        return list;
    };
    match members(repeated) {
        [element] if repeated.name() != "array" && !repeated.name().ends_with("_tuple") => element,
        _ => repeated,
    }
}

fn object(entries: impl Iterator<Item = Result<(String, String), String>>) -> Result<String, String> {
    let entries = entries.map(|entry| entry.map(|(key, json)| format!("{}:{json}", Value::from(key))));
    Ok(format!("{{{}}}", entries.collect::<Result<Vec<_>, _>>()?.join(",")))
}

#[cfg(test)]
mod tests {
    use parquet::schema::parser::parse_message_type;

    use super::*;

    #[test]
    fn a_value_that_json_cannot_spell_is_refused() {
        let schema = "message row { required int64 at (TIMESTAMP(NANOS,false)); required int64 count; required double share; }";
        let schema = parse_message_type(schema).unwrap();
        let [at, count, share] = schema.get_fields() else { panic!() };
        let of_field = |field, kind| {
            let [mut stand_in, _] = StandIn::both();
            let json = of_field(field, kind, &mut stand_in);
            stand_in.problem.map_or(json, Err)
        };
        assert!(of_field(&Field::Long(7), at).unwrap_err().contains("a time"));
        assert_eq!(of_field(&Field::Long(7), count).unwrap(), "7");
        assert!(of_field(&Field::Double(f64::INFINITY), share).unwrap_err().contains("Infinity"));
    }

    #[test]
    fn one_of_the_two_renderings_has_a_decimals_own_value() {
        let schema = parse_message_type("message row { required int32 weight (DECIMAL(4,2)); }").unwrap();
        for (unscaled, scale, value) in [(0, 0, "0.0"), (1, 0, "1.0"), (0, 2, "0.0"), (-150, 2, "-1.5")] {
            let field = Field::Decimal(parquet::data_type::Decimal::from_i32(unscaled, 4, scale));
            let both =
                StandIn::both().map(|mut it| of_field(&field, &schema.get_fields()[0], &mut it).unwrap());
            assert_eq!(both.iter().filter(|it| *it == value).count(), 1, "{both:?}");
        }
    }
}
