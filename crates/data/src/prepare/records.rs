//! The records of a JSON, CSV, TSV or Parquet file: each is a document, a conversation or token ids. Empty ones are left out.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};
use std::iter;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use parquet::basic::Type as Physical;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use regex::Regex;
use serde_json::Value;
use serde_json::value::RawValue;

use super::dialogue::{CHECKED_KEYS, KEYS, MEDIA_KEYS, PAIRS};
use super::files::{Format, InputFile, OnRead};
use super::parquet_json::{self, StandIn};
use super::table::{RowError, Rows};
use super::token_rows::{self, TokenRow};
use crate::DataError;

pub(super) const MESSAGES_FIELD: &str = "messages";
/// Without `--field`, the first of these that a record has. A conversation also takes the place of an empty text.
pub(super) const DEFAULT_FIELDS: [&str; 2] = ["text", MESSAGES_FIELD];
/// Where a record has none of those: ShareGPT's, and then after the [`PAIRS`] that of tokenizers.
const SHAREGPT_FIELDS: [&str; 2] = ["conversations", "conversation"];
const TOKENS_FIELD: &str = "input_ids";
pub(super) const TO_HEED_A_MASK: &str = "give --field input_ids to heed that";
/// Beside a conversation: the functions that the assistant may call.
pub(super) const TOOLS_FIELD: &str = "tools";
pub(super) const RECORD_BYTES_MAX: u64 = 1 << 28;
/// Stands for the `NaN` and `Infinity` that Python writes. It is valid JSON, and too large for any real number.
const NOT_FINITE: &str = "9e99999";
const PARQUET_ROWS_AT_ONCE: usize = 64;

pub(super) enum Record {
    Document(Vec<u8>),
    Conversation(Conversation),
    Tokens(TokenRow),
}

pub(super) struct Conversation {
    /// The whole record. It stays text because templates print objects with their keys in the file's order.
    pub json: String,
    /// The key of its list of messages, or of its only answer.
    pub field: String,
    /// If `json` has [stand-ins](StandIn): the record with others, and why it is refused if that changes its text.
    pub variant: Option<(String, String)>,
}

impl Conversation {
    pub fn new(json: String, field: &str) -> Self {
        Self { json, field: field.into(), variant: None }
    }
}

/// Each record with its line or row, counted from 1. Stop at the first error: what follows it means nothing.
type Records<'a> = Box<dyn Iterator<Item = Result<(u64, Record), DataError>> + Send + 'a>;

pub(super) fn read<'a>(file: &'a InputFile, field: Option<&'a str>, on_read: OnRead<'a>) -> Records<'a> {
    let records = match file.format {
        Format::Parquet => parquet(file, field, on_read),
        Format::Json => json(file, field, on_read),
        Format::Table(delimiter) => table(file, delimiter, field, on_read),
        Format::Jsonl | Format::Text => jsonl(file, field, on_read),
    };
    records.unwrap_or_else(|error| Box::new(iter::once(Err(error))))
}

/// An error about one record.
pub(super) fn refuse(file: &InputFile, number: u64, problem: impl std::fmt::Display) -> DataError {
    let unit = match file.format {
        Format::Parquet | Format::Table(_) => "row",
        Format::Json => "record",
        Format::Jsonl | Format::Text => "line",
    };
    DataError::bad_input(&file.path, format!("{unit} {number} {problem}"))
}

/// An error completes a sentence that starts with the record's place.
pub(super) fn utf8(text: &[u8]) -> Result<&str, String> {
    str::from_utf8(text).map_err(|error| format!("is not UTF-8 at byte {}; convert it", error.valid_up_to()))
}

fn choose_field<'a>(given: Option<&'a str>, present: &[&str]) -> Result<&'a str, String> {
    let answers = PAIRS.into_iter().filter(|(question, _)| present.contains(question)).map(|it| it.1);
    let mut usual = DEFAULT_FIELDS.into_iter().chain(SHAREGPT_FIELDS).chain(answers).chain([TOKENS_FIELD]);
    let default = usual.find(|field| present.contains(field));
    let field = given.or(default).unwrap_or(DEFAULT_FIELDS[0]);
    check_no_mask_is_lost(given, field, present)?;
    if present.contains(&field) { Ok(field) } else { Err(no_text(field, present)) }
}

/// `datasets` keeps a text or a conversation beside the tokens that were made of it, and only those have the mask.
fn check_no_mask_is_lost(given: Option<&str>, chosen: &str, present: &[&str]) -> Result<(), String> {
    let has_both = given.is_none() && chosen != TOKENS_FIELD && present.contains(&TOKENS_FIELD);
    let other = || match is_an_answer(given, chosen) {
        true => format!("remove {TOKENS_FIELD:?} to train on the answers"),
        false => format!("--field {chosen} to ignore it"),
    };
    match present.iter().find(|key| has_both && token_rows::may_choose_tokens(key)) {
        Some(mask) => Err(format!(
            "has {chosen:?}, and also {TOKENS_FIELD:?} with {mask:?}; {TO_HEED_A_MASK}, or {}",
            other()
        )),
        None => Ok(()),
    }
}

/// Whether the `chosen` field holds the answer to a question. A text under a `given` one is a document.
fn is_an_answer(given: Option<&str>, chosen: &str) -> bool {
    given.is_none() && PAIRS.iter().any(|(_, answer)| *answer == chosen)
}

fn no_answer(field: &str) -> String {
    format!("has no answer under {field:?}; give it one, or remove the record")
}

fn no_text(field: &str, present: &[&str]) -> String {
    let present = Vec::from_iter(present.iter().take(20).map(|name| format!("{name:.80}")));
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
        match reader.by_ref().take(RECORD_BYTES_MAX).read_until(b'\n', &mut line) {
            Err(error) => Some(Err(file.unreadable(error))),
            Ok(0) => None,
            Ok(_) => Some(match parse_json(&line, field) {
                Ok(record) => Ok(record.map(|record| (number, record))),
                Err(problem) => Err(refuse(file, number, problem)),
            }),
        }
    });
    Ok(Box::new(lines.filter_map(Result::transpose)))
}

/// Whether its first two lines are JSON objects, whatever their fields.
pub(super) fn starts_with_json_lines(file: &InputFile) -> Result<bool, DataError> {
    let first_two = |text| BufReader::new(Read::take(text, RECORD_BYTES_MAX)).split(b'\n').take(2).collect();
    let lines: Vec<Vec<u8>> =
        file.open(&|_| ()).and_then(first_two).map_err(|error| file.unreadable(error))?;
    Ok(lines.iter().filter(|line| serde_json::from_slice::<Fields>(line).is_ok()).count() == 2)
}

/// The elements of an array, or values that follow each other. One is in memory at a time.
fn json<'a>(
    file: &'a InputFile,
    field: Option<&'a str>,
    on_read: OnRead<'a>,
) -> Result<Records<'a>, DataError> {
    let unreadable = |error| file.unreadable(error);
    let mut reader = BufReader::new(file.open(on_read).map_err(unreadable)?);
    let mut is_in_array = false;
    let mut next = move |number| {
        loop {
            match reader.fill_buf().map_err(unreadable)?.first() {
                None if is_in_array => {
                    return Err(DataError::bad_input(
                        &file.path,
                        "its array is never closed; repair it, or move it away",
                    ));
                }
                None => return Ok(None),
                Some(b'[') if !is_in_array => is_in_array = true,
                Some(b']') if is_in_array => is_in_array = false,
                Some(b',' | b' ' | b'\t' | b'\r' | b'\n') => {}
                Some(b'{') => break,
                Some(_) => {
                    return Err(refuse(
                        file,
                        number,
                        r#"is not a JSON object; write each as {"text": "..."}"#,
                    ));
                }
            }
            reader.consume(1);
        }
        let object = read_object((&mut reader).take(RECORD_BYTES_MAX)).map_err(unreadable)?;
        let record = parse_json(&object, field).map_err(|problem| refuse(file, number, problem))?;
        Ok(Some(record.map(|record| (number, record))))
    };
    Ok(Box::new((1..).map_while(move |number| next(number).transpose()).filter_map(Result::transpose)))
}

/// The text up to the brace that closes the first, or all that there is.
fn read_object(reader: impl BufRead) -> io::Result<Vec<u8>> {
    let (mut object, mut depth, mut is_in_string, mut is_escaped) = (Vec::new(), 0, false, false);
    for byte in reader.bytes() {
        let byte = byte?;
        object.push(byte);
        match byte {
            _ if is_escaped => is_escaped = false,
            b'\\' => is_escaped = true,
            b'"' => is_in_string = !is_in_string,
            b'{' if !is_in_string => depth += 1,
            b'}' if !is_in_string && depth == 1 => break,
            b'}' if !is_in_string => depth -= 1,
            _ => {}
        }
    }
    Ok(object)
}

/// Values stay text, so that one which is never read cannot be at fault.
pub(super) type Fields<'a> = BTreeMap<String, &'a RawValue>;

fn parse_json(json: &[u8], field: Option<&str>) -> Result<Option<Record>, String> {
    let json = utf8(json)?.trim_start_matches('\u{feff}').trim();
    if json.is_empty() {
        return Ok(None);
    }
    let not_json = |error| format!("is not JSON ({error}); repair or remove it");
    let mut finite = String::new();
    let record: Fields = match serde_json::from_str(json) {
        Ok(record) => record,
        Err(_) => {
            finite = with_finite_numbers(json);
            serde_json::from_str(&finite).map_err(not_json)?
        }
    };
    let present = Vec::from_iter(record.keys().map(String::as_str));
    let value_of = |field: &str| record.get(field).map_or("null", |value| value.get());
    let given = field;
    let parse = |field: &str| match value_of(field) {
        "null" | NOT_FINITE if is_an_answer(given, field) => Err(no_answer(field)),
        // pandas has NaN for a missing text.
        "null" | NOT_FINITE => Ok(None),
        list if list.strip_prefix('[').is_some_and(|it| {
            it.trim_start().starts_with(|it: char| it.is_ascii_digit() || "-[".contains(it))
                || field == TOKENS_FIELD
        }) =>
        {
            token_rows::parse(&record, field).map(|row| (!row.is_empty()).then_some(Record::Tokens(row)))
        }
        text if text.starts_with('"') && !is_an_answer(given, field) => {
            document(serde_json::from_str::<String>(text).map_err(not_json)?, field)
        }
        messages if messages.starts_with('[') || is_an_answer(given, field) => {
            let is_present = |key: &&str| !["null", NOT_FINITE, "[]", "\"\""].contains(&value_of(key));
            MEDIA_KEYS.into_iter().find(is_present).map_or(Ok(()), refuse_media)?;
            let checked =
                CHECKED_KEYS.iter().filter(|key| finite.is_empty() || !value_of(key).contains(NOT_FINITE));
            let others = KEYS
                .iter()
                .chain(checked)
                .filter(|key| **key != field && !["null", NOT_FINITE].contains(&value_of(key)));
            let others = String::from_iter(others.map(|key| format!(r#","{key}":{}"#, value_of(key))));
            let json = format!("{{{}:{messages}{others}}}", Value::from(field));
            if !finite.is_empty() && json.contains(NOT_FINITE) {
                return Err("has NaN or Infinity in its conversation; replace that with null".into());
            }
            Ok(Some(Record::Conversation(Conversation::new(json, field))))
        }
        _ => Err(no_text(field, &present)),
    };
    let has_conversation =
        || serde_json::from_str(value_of(MESSAGES_FIELD)).is_ok_and(|it| may_be_conversation(&it));
    match parse(choose_field(field, &present)?)? {
        None if field.is_none() && has_conversation() => parse(MESSAGES_FIELD),
        found => Ok(found),
    }
}

fn refuse_media(key: &str) -> Result<(), String> {
    Err(format!(
        "has {key:?} beside its conversation; only text is trained, so remove such records, or that key"
    ))
}

pub(super) fn with_finite_numbers(json: &str) -> String {
    static STRING_OR_NOT_FINITE: LazyLock<Regex> =
        LazyLock::new(|| Regex::new(r#""(?:[^"\\]|\\.)*"|NaN|-?Infinity"#).expect("the pattern is constant"));
    let (mut finite, mut copied) = (String::new(), 0);
    for found in STRING_OR_NOT_FINITE.find_iter(json).filter(|found| !found.as_str().starts_with('"')) {
        finite.extend([&json[copied..found.start()], NOT_FINITE]);
        copied = found.end();
    }
    finite + &json[copied..]
}

/// The first row that is not empty names the columns.
fn table<'a>(
    file: &'a InputFile,
    delimiter: u8,
    field: Option<&'a str>,
    on_read: OnRead<'a>,
) -> Result<Records<'a>, DataError> {
    let text = BufReader::new(file.open(on_read).map_err(|error| file.unreadable(error))?);
    let mut rows = Rows::new(text, delimiter);
    let mut rows =
        (1..).map_while(move |number| Some((number, rows.next(RECORD_BYTES_MAX).transpose()?))).filter(
            |(_, row)| !row.as_ref().is_ok_and(|cells| cells.iter().all(|it| it.trim_ascii().is_empty())),
        );
    // Excel's line `sep=;` only names the delimiter.
    let header = rows.find(|(_, row)| !row.as_ref().is_ok_and(|cells| cells[0] == b"sep="));
    let Some((number, header)) = header else { return Ok(Box::new(iter::empty())) };
    let explain = |number, error| match error {
        RowError::Unreadable(error) => file.unreadable(error),
        RowError::Malformed(problem) => refuse(file, number, problem),
    };
    let header = header.map_err(|error| explain(number, error))?;
    let names = Vec::from_iter(header.iter().map(|name| String::from_utf8_lossy(name).trim().to_lowercase()));
    let answer = answer_column(&header, field);
    let column = find_column(&header, field).map_err(|problem| refuse(file, number, problem))?;
    let present = Vec::from_iter(names.iter().map(String::as_str));
    check_no_mask_is_lost(field, answer.unwrap_or(DEFAULT_FIELDS[0]), &present)
        .map_err(|problem| refuse(file, number, problem))?;
    let (field, columns) = (field.unwrap_or(DEFAULT_FIELDS[0]), header.len());
    let parse = move |mut cells: Vec<Vec<u8>>| {
        if cells.len() != columns {
            let (found, delimiter) = (cells.len(), char::from(delimiter));
            return Err(format!(
                "has {found} cells, and the header has {columns}; quote each cell that holds {delimiter:?} or a line break"
            ));
        }
        if let Some(answer) = answer {
            let counted = names.iter().zip(&cells).filter(|(name, _)| {
                *name == answer || KEYS.iter().chain(CHECKED_KEYS).any(|key| key == name)
            });
            let record: Result<serde_json::Map<_, _>, String> =
                counted.map(|(name, cell)| Ok((name.clone(), utf8(cell)?.into()))).collect();
            return Ok(Some(Record::Conversation(Conversation::new(
                Value::from(record?).to_string(),
                answer,
            ))));
        }
        utf8(&cells[column])?;
        document(cells.swap_remove(column), field)
    };
    Ok(Box::new(rows.filter_map(move |(number, row)| {
        let record = row.and_then(|cells| parse(cells).map_err(RowError::Malformed)).transpose()?;
        Some(record.map(|record| (number, record)).map_err(|error| explain(number, error)))
    })))
}

/// An error completes a sentence that starts with the header's place.
pub(super) fn find_column(header: &[Vec<u8>], field: Option<&str>) -> Result<usize, String> {
    let names = Vec::from_iter(header.iter().map(|name| String::from_utf8_lossy(name)));
    let names = Vec::from_iter(names.iter().map(|name| name.trim()));
    let field = field.or(answer_column(header, field)).unwrap_or(DEFAULT_FIELDS[0]);
    let is_exact = names.contains(&field);
    let is_named = |name: &str| name == field || (!is_exact && name.eq_ignore_ascii_case(field));
    match Vec::from_iter((0..names.len()).filter(|column| is_named(names[*column])))[..] {
        [] => Err(no_text(field, &names) + ", or put the header first"),
        [column] => Ok(column),
        _ => Err(format!("names several columns {field:?}; rename all but one")),
    }
}

/// The name of the answers, in a table of questions and answers.
fn answer_column(header: &[Vec<u8>], given: Option<&str>) -> Option<&'static str> {
    let names = Vec::from_iter(header.iter().map(|name| String::from_utf8_lossy(name).trim().to_lowercase()));
    let chosen = choose_field(None, &Vec::from_iter(names.iter().map(String::as_str))).ok();
    chosen.filter(|it| is_an_answer(given, it))
}

/// Whether this is a list of objects, or such a list as JSON text. A plain corpus may have other things by that name.
fn may_be_conversation(messages: &Value) -> bool {
    let decoded = messages.as_str().and_then(|text| serde_json::from_str::<Value>(text).ok());
    decoded.as_ref().unwrap_or(messages)[0].is_object()
}

/// Data sets often store a conversation as JSON text. Under another name, such text may be a document like any other.
fn document(text: impl Into<Vec<u8>>, field: &str) -> Result<Option<Record>, String> {
    let text = text.into();
    let names_conversations = ["messages", "conversation"].iter().any(|name| field.contains(name));
    if names_conversations && serde_json::from_slice::<Vec<serde_json::Map<String, Value>>>(&text).is_ok() {
        return Err(format!("has JSON text under {field:?}; decode it, so that it is a list of messages"));
    }
    if names_conversations && text.starts_with(b"[{'") || field == TOKENS_FIELD && text.starts_with(b"[") {
        return Err(format!("has a list as text under {field:?}; decode it"));
    }
    Ok((!text.is_empty()).then_some(Record::Document(text)))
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
    let (given, fallback) = (field, field.unwrap_or(MESSAGES_FIELD));
    let field = choose_field(field, &present).map_err(|problem| DataError::bad_input(&file.path, problem))?;
    let is_read = |column: &&TypePtr| [field, fallback].contains(&column.name());
    // Beside plain text, no other column is fetched.
    let has_lists =
        schema.get_fields().iter().filter(is_read).any(|it| it.is_group() || parquet_json::is_json(it));
    let is_pair = is_an_answer(given, field);
    let is_beside = |name| {
        (has_lists || is_pair)
            && KEYS
                .iter()
                .chain(CHECKED_KEYS)
                .chain(&MEDIA_KEYS)
                .chain(token_rows::KEYS)
                .any(|key| *key == name)
    };
    let leaves = metadata.schema_descr().columns().iter().filter(|it| it.path().parts()[0] == field);
    let has_tokens =
        leaves.map(|it| it.physical_type()).all(|it| matches!(it, Physical::INT32 | Physical::INT64));
    let is_beside = |name| is_beside(name) || has_tokens && token_rows::may_choose_tokens(name);
    let columns = schema.get_fields().iter().filter(|column| is_read(column) || is_beside(column.name()));
    let projection = Type::group_type_builder(schema.name())
        .with_fields(columns.cloned().collect())
        .build()
        .map_err(unreadable)?;
    let columns = projection.clone();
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
        let record = match parse_row(&row, &columns, field, is_pair) {
            Ok(None) if row.get_column_iter().any(is_fallback) => parse_row(&row, &columns, fallback, false),
            record => record,
        };
        Ok(record.map_err(|problem| refuse(file, number, problem))?.map(|record| (number, record)))
    });
    Ok(Box::new(records.filter_map(Result::transpose)))
}

fn parse_row(row: &Row, columns: &Type, field: &str, is_pair: bool) -> Result<Option<Record>, String> {
    let [mut one, mut other] = StandIn::both();
    let mut record = parse_row_with(row, columns, field, is_pair, &mut one)?;
    if let (Some(Record::Conversation(conversation)), Some(problem)) = (&mut record, one.problem) {
        let Some(Record::Conversation(variant)) = parse_row_with(row, columns, field, is_pair, &mut other)?
        else {
            return Err(problem);
        };
        conversation.variant = Some((variant.json, problem));
    }
    Ok(record)
}

fn parse_row_with(
    row: &Row,
    columns: &Type,
    field: &str,
    is_pair: bool,
    stand_in: &mut StandIn,
) -> Result<Option<Record>, String> {
    let is_json = columns.get_fields().iter().any(|it| it.name() == field && parquet_json::is_json(it));
    match row.get_column_iter().find(|(name, _)| *name == field).map(|(_, value)| value) {
        Some(Field::Null) if is_pair => return Err(no_answer(field)),
        Some(Field::Null) => return Ok(None),
        _ if is_json || is_pair => {}
        Some(Field::ListInternal(_)) => {}
        Some(Field::Str(text)) => return document(text.as_bytes(), field),
        Some(Field::Bytes(text)) => return document(text.data(), field),
        _ => return Err(format!("has neither text nor messages in column {field:?}; use --field")),
    }
    let is_present = |value: &Field| match value {
        Field::ListInternal(list) => list.len() > 0,
        Field::Str(text) => !text.is_empty(),
        value => *value != Field::Null,
    };
    // Their bytes have no form in JSON.
    let mut media =
        row.get_column_iter().filter(|(name, it)| MEDIA_KEYS.contains(&name.as_str()) && is_present(it));
    media.next().map_or(Ok(()), |(name, _)| refuse_media(name))?;
    parse_json(parquet_json::of_row(row, columns, stand_in)?.as_bytes(), Some(field).filter(|_| !is_pair))
}
