//! The records of a JSONL or Parquet file: each is a document or a conversation. Empty ones are left out.

use std::io::{BufRead, BufReader, Read};
use std::iter;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::Type;
use serde_json::Value;

use super::files::{Format, InputFile, OnRead};
use crate::DataError;

pub(super) const MESSAGES_FIELD: &str = "messages";
/// Without `--field`, the first of these that a record has. A conversation also takes the place of an empty text.
const DEFAULT_FIELDS: [&str; 2] = ["text", MESSAGES_FIELD];
/// Beside a conversation: the functions that the assistant may call.
pub(super) const TOOLS_FIELD: &str = "tools";
const LINE_BYTES_MAX: u64 = 1 << 28;
const PARQUET_ROWS_AT_ONCE: usize = 64;

pub(super) enum Record {
    Document(Vec<u8>),
    Conversation(Conversation),
}

pub(super) struct Conversation {
    /// The whole record. It stays text because templates print objects with their keys in the file's order.
    pub json: String,
    /// The key of its list of messages.
    pub field: String,
}

/// Each record with its line or row, counted from 1. Stop at the first error: what follows it means nothing.
type Records<'a> = Box<dyn Iterator<Item = Result<(u64, Record), DataError>> + Send + 'a>;

pub(super) fn read<'a>(file: &'a InputFile, field: Option<&'a str>, on_read: OnRead<'a>) -> Records<'a> {
    let records = match file.format() {
        Format::Parquet => parquet(file, field, on_read),
        _ => jsonl(file, field, on_read),
    };
    records.unwrap_or_else(|error| Box::new(iter::once(Err(error))))
}

/// An error about one record.
pub(super) fn refuse(file: &InputFile, number: u64, problem: impl std::fmt::Display) -> DataError {
    let unit = if file.format() == Format::Parquet { "row" } else { "line" };
    DataError::bad_input(&file.path, format!("{unit} {number} {problem}"))
}

/// An error completes a sentence that starts with the record's place.
pub(super) fn utf8(text: &[u8]) -> Result<&str, String> {
    str::from_utf8(text).map_err(|error| format!("is not UTF-8 at byte {}; convert it", error.valid_up_to()))
}

fn choose_field<'a>(given: Option<&'a str>, present: &[&str]) -> Result<&'a str, String> {
    let default = DEFAULT_FIELDS.into_iter().find(|field| present.contains(field));
    let field = given.or(default).unwrap_or(DEFAULT_FIELDS[0]);
    if present.contains(&field) { Ok(field) } else { Err(no_text(field, present)) }
}

fn no_text(field: &str, present: &[&str]) -> String {
    let present = &present[..present.len().min(20)];
    format!("has no text or messages under {field:?}; use --field to choose among {present:?}")
}

fn jsonl<'a>(
    file: &'a InputFile,
    field: Option<&'a str>,
    on_read: OnRead<'a>,
) -> Result<Records<'a>, DataError> {
    let mut reader = BufReader::new(file.open(on_read).map_err(|error| file.unreadable(error))?);
    let mut line = Vec::new();
    let lines = (1u64..).map_while(move |number| {
        line.clear();
        match reader.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line) {
            Err(error) => Some(Err(file.unreadable(error))),
            Ok(0) => None,
            Ok(_) => Some(match parse_line(&line, field) {
                Ok(record) => Ok(record.map(|record| (number, record))),
                Err(problem) => Err(refuse(file, number, problem)),
            }),
        }
    });
    Ok(Box::new(lines.filter_map(Result::transpose)))
}

fn parse_line(line: &[u8], field: Option<&str>) -> Result<Option<Record>, String> {
    let line = utf8(line)?.trim_start_matches('\u{feff}').trim();
    if line.is_empty() {
        return Ok(None);
    }
    let record: Value =
        serde_json::from_str(line).map_err(|error| format!("is not JSON ({error}); repair or remove it"))?;
    let present: Vec<_> = record.as_object().into_iter().flatten().map(|(name, _)| name.as_str()).collect();
    let parse = |field: &str| match &record[field] {
        Value::String(text) => document(text.as_bytes(), field),
        Value::Null => Ok(None),
        Value::Array(_) => {
            Ok(Some(Record::Conversation(Conversation { json: line.into(), field: field.into() })))
        }
        _ => Err(no_text(field, &present)),
    };
    match parse(choose_field(field, &present)?)? {
        None if field.is_none() && may_be_conversation(&record[MESSAGES_FIELD]) => parse(MESSAGES_FIELD),
        found => Ok(found),
    }
}

/// Whether this is a list of objects, or such a list as JSON text. A plain corpus may have other things by that name.
fn may_be_conversation(messages: &Value) -> bool {
    let decoded = messages.as_str().and_then(|text| serde_json::from_str::<Value>(text).ok());
    decoded.as_ref().unwrap_or(messages)[0].is_object()
}

/// Data sets often store a conversation as JSON text. Under another name, such text may be a document like any other.
fn document(text: &[u8], field: &str) -> Result<Option<Record>, String> {
    let names_conversations = ["messages", "conversation"].iter().any(|name| field.contains(name));
    if names_conversations && serde_json::from_slice::<Vec<serde_json::Map<String, Value>>>(text).is_ok() {
        return Err(format!("has JSON text under {field:?}; decode it, so that it is a list of messages"));
    }
    Ok((!text.is_empty()).then(|| Record::Document(text.to_vec())))
}

fn parquet<'a>(
    file: &'a InputFile,
    field: Option<&'a str>,
    on_read: OnRead<'a>,
) -> Result<Records<'a>, DataError> {
    let unreadable = |error: ParquetError| file.unreadable(error);
    let reader = SerializedFileReader::new(file.clone()).map_err(unreadable)?;
    let metadata = reader.metadata().file_metadata();
    let (schema, stated_rows) = (metadata.schema(), metadata.num_rows());
    let present: Vec<_> = schema.get_fields().iter().map(|column| column.name()).collect();
    let fallback = field.unwrap_or(MESSAGES_FIELD);
    let field = choose_field(field, &present).map_err(|problem| DataError::bad_input(&file.path, problem))?;
    let columns =
        schema.get_fields().iter().filter(|column| [field, fallback, TOOLS_FIELD].contains(&column.name()));
    let projection = Type::group_type_builder(schema.name())
        .with_fields(columns.cloned().collect())
        .build()
        .map_err(unreadable)?;
    let records = RowIter::from_file_into(Box::new(reader)).with_batch_size(PARQUET_ROWS_AT_ONCE);
    let mut records = records.project(Some(projection)).map_err(unreadable)?;
    // The library panics on some damaged pages, and its caller should hear which file has them.
    let mut read_rows = 0;
    let records = iter::from_fn(move || {
        let damaged = |problem: String| Some(Err(ParquetError::General(problem)));
        let row = catch_unwind(AssertUnwindSafe(|| records.next()))
            .unwrap_or_else(|_| damaged("a page is damaged".into()));
        if row.is_none() && read_rows != stated_rows {
            let found = std::mem::replace(&mut read_rows, stated_rows);
            return damaged(format!("it has {found} rows, and its footer says {stated_rows}"));
        }
        read_rows += i64::from(row.is_some());
        row
    });
    let rows = stated_rows.max(1) as u128;
    let bytes_before = move |row: u64| (u128::from(file.bytes) * u128::from(row) / rows) as u64;
    let records = (1..).zip(records).map(move |(number, row)| {
        on_read(bytes_before(number) - bytes_before(number - 1));
        let row = row.map_err(|error| file.unreadable(error))?;
        let is_fallback = |(name, value): (&String, &Field)| {
            name == fallback && may_be_conversation(&value.to_json_value())
        };
        let record = match parse_row(&row, field) {
            Ok(None) if row.get_column_iter().any(is_fallback) => parse_row(&row, fallback),
            record => record,
        };
        Ok(record.map_err(|problem| refuse(file, number, problem))?.map(|record| (number, record)))
    });
    Ok(Box::new(records.filter_map(Result::transpose)))
}

fn parse_row(row: &Row, field: &str) -> Result<Option<Record>, String> {
    match row.get_column_iter().find(|(name, _)| *name == field).map(|(_, value)| value) {
        Some(Field::Str(text)) => document(text.as_bytes(), field),
        Some(Field::Bytes(text)) => document(text.data(), field),
        Some(Field::Null) => Ok(None),
        Some(Field::ListInternal(_)) => {
            let json = object_json(row.get_column_iter().map(|(name, value)| Ok((name.clone(), value))))?;
            Ok(Some(Record::Conversation(Conversation { json, field: field.into() })))
        }
        _ => Err(format!("has neither text nor messages in column {field:?}; use --field")),
    }
}

/// Unlike the library's own JSON, this keeps the order of keys, and reads bytes as text.
fn to_json(field: &Field) -> Result<String, String> {
    match field {
        Field::Bytes(text) => Ok(Value::from(utf8(text.data())?).to_string()),
        Field::Group(row) => {
            object_json(row.get_column_iter().map(|(name, value)| Ok((name.clone(), value))))
        }
        Field::MapInternal(map) => object_json(map.entries().iter().map(|(key, value)| {
            let key = to_json(key)?;
            Ok((serde_json::from_str(&key).unwrap_or(key), value))
        })),
        Field::ListInternal(list) => {
            Ok(format!("[{}]", list.elements().iter().map(to_json).collect::<Result<Vec<_>, _>>()?.join(",")))
        }
        _ => Ok(field.to_json_value().to_string()),
    }
}

fn object_json<'a>(
    entries: impl Iterator<Item = Result<(String, &'a Field), String>>,
) -> Result<String, String> {
    let entry = |(key, value)| Ok(format!("{}:{}", Value::from(key), to_json(value)?));
    let entries: Result<Vec<_>, String> = entries.map(|found| found.and_then(entry)).collect();
    Ok(format!("{{{}}}", entries?.join(",")))
}
