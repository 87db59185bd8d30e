//! A Parquet row as the JSON that it was written from.
//!
//! Unlike the library's own JSON, this keeps the order of keys, reads bytes as text, and decodes the JSON type.
//! A struct has the keys of all rows, so its null members are left out.

use parquet::basic::ConvertedType;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use serde_json::Value;
use serde_json::value::RawValue;

use super::records::utf8;

pub(super) fn is_json(kind: &Type) -> bool {
    kind.get_basic_info().converted_type() == ConvertedType::JSON
}

/// An error completes a sentence that starts with the row's place.
pub(super) fn of_row(row: &Row, kind: &Type) -> Result<String, String> {
    let present = row.get_column_iter().filter(|(_, value)| **value != Field::Null);
    object(present.map(|(name, value)| {
        let member = members(kind).iter().find(|member| member.name() == name);
        Ok((name.clone(), of_field(value, member.map_or(kind, |it| it))?))
    }))
}

fn of_field(field: &Field, kind: &Type) -> Result<String, String> {
    match field {
        Field::Str(text) if is_json(kind) => match serde_json::from_str::<&RawValue>(text) {
            Ok(json) => Ok(json.get().to_owned()),
            Err(error) => Err(format!("has a value of the JSON type that is not JSON ({error}); repair it")),
        },
        Field::Bytes(text) => Ok(Value::from(utf8(text.data())?).to_string()),
        Field::Group(row) => of_row(row, kind),
        Field::MapInternal(map) => {
            let values = members(kind).first().and_then(|entry| members(entry).get(1));
            object(map.entries().iter().map(|(key, value)| {
                let key = of_field(key, kind)?;
                Ok((
                    serde_json::from_str(&key).unwrap_or(key),
                    of_field(value, values.map_or(kind, |it| it))?,
                ))
            }))
        }
        Field::ListInternal(list) => {
            let elements = list.elements().iter().map(|element| of_field(element, element_type(kind)));
            Ok(format!("[{}]", elements.collect::<Result<Vec<_>, _>>()?.join(",")))
        }
        Field::TimestampMillis(_)
        | Field::TimestampMicros(_)
        | Field::TimeMillis(_)
        | Field::TimeMicros(_)
        | Field::Decimal(_) => Err(format!(
            "has a time or a decimal under {:?}, whose spelling Parquet has lost; store it as text",
            kind.name()
        )),
        _ => Ok(field.to_json_value().to_string()),
    }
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
