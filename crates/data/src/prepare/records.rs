//! The records of a JSON, CSV, TSV or Parquet file: each is a document, a conversation or token ids.
//!
//! Invariant: every format has its records' [layouts] chosen alike, and each record is entered in the ledger.

use std::collections::BTreeMap;
use std::io::{self, BufRead, BufReader, Read};
use std::iter;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::sync::LazyLock;

use parquet::basic::ConvertedType;
use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::reader::RowIter;
use parquet::record::{Field, Row};
use parquet::schema::types::{Type, TypePtr};
use regex::Regex;
use serde_json::Value;
use serde_json::value::RawValue;

use super::account::{Ledger, quoted};
use super::files::{Format, InputFile, OnRead};
use super::layouts::{self, Kind, Layout, Named, TEXT_FIELD, TOKENS_FIELD};
use super::parquet_json::{self, StandIn};
use super::table::{RowError, Rows};
use super::token_rows::{self, TokenRow};
use crate::DataError;

const SPLIT_KEY: &str = "split";
pub(super) const RECORD_BYTES_MAX: u64 = 1 << 28;
/// Stands for the `NaN` and `Infinity` that Python writes. It is valid JSON, and too large for any real number.
pub(super) const NOT_FINITE: &str = "9e99999";
const PARQUET_ROWS_AT_ONCE: usize = 64;

pub(super) enum Record {
    Document(Vec<u8>),
    Conversation(Conversation),
    /// A packed row has several samples.
    Tokens(Vec<TokenRow>),
}

pub(super) struct Conversation {
    /// The whole record. It stays text because templates print objects with their keys in the file's order.
    pub json: String,
    /// The key of its list of messages, or of its only answer.
    pub field: String,
    /// If `json` has [stand-ins](StandIn): the record with others, and why it is refused if that changes its text.
    pub variant: Option<(String, String)>,
}

/// Each record with its line or row, counted from 1. Stop at the first error: what follows it means nothing.
type Records<'a> = Box<dyn Iterator<Item = Result<(u64, Record), DataError>> + Send + 'a>;

pub(super) fn read<'a>(
    file: &'a InputFile,
    field: Option<Named<'a>>,
    ledger: &'a Ledger,
    on_read: OnRead<'a>,
) -> Records<'a> {
    let parser = Parser { named: field, ledger };
    let records = match file.format {
        Format::Parquet => parquet(file, parser, on_read),
        Format::Json => json(file, parser, on_read),
        Format::Table(delimiter) => table(file, delimiter, parser, on_read),
        Format::Jsonl | Format::Text => jsonl(file, parser, on_read),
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

#[derive(Clone, Copy)]
struct Parser<'a> {
    named: Option<Named<'a>>,
    ledger: &'a Ledger,
}

/// Every error completes a sentence that starts with the record's place.
impl<'a> Parser<'a> {
    /// The layout of a record that is not left out, and its field.
    fn choose(
        &self,
        values: &[(&str, Kind)],
        split: Option<&str>,
    ) -> Result<Option<(Layout, &'a str)>, String> {
        let (layout, field) = layouts::choose(values, self.named)?;
        if matches!(layout, Layout::Document | Layout::Empty) {
            let others = values.iter().filter(|(key, kind)| *key != field && !kind.is_empty());
            others.for_each(|(key, _)| self.ledger.ignore_key(key));
        }
        if layout == Layout::Empty {
            self.ledger.leave_out(&format!("have nothing under {}", quoted(field)));
            return Ok(None);
        }
        self.ledger.read(field);
        split.into_iter().for_each(|it| self.ledger.see_split(it));
        Ok(Some((layout, field)))
    }

    fn of_json(&self, json: &[u8]) -> Result<Option<Record>, String> {
        let json = utf8(json)?.trim_start_matches('\u{feff}').trim();
        if json.is_empty() {
            return Ok(None);
        }
        let mut finite = String::new();
        let record: Fields = match serde_json::from_str(json) {
            Ok(record) => record,
            Err(_) => {
                finite = with_finite_numbers(json);
                serde_json::from_str(&finite).map_err(not_json)?
            }
        };
        let values =
            Vec::from_iter(record.iter().map(|(key, value)| (key.as_str(), Kind::of_json(value.get()))));
        let Some((layout, field)) =
            self.choose(&values, record.get(SPLIT_KEY).map(|it| it.get().trim_matches('"')))?
        else {
            return Ok(None);
        };
        if layout == Layout::Conversation && !finite.is_empty() && record[field].get().contains(NOT_FINITE) {
            return Err("has NaN or Infinity in its conversation; replace that with null".into());
        }
        match layout {
            Layout::Conversation => {
                self.with_stand_ins(layout, field, |it| Ok(with_sound_values(&record, field, it)))
            }
            _ => self.of_fields(&record, layout, field),
        }
        .map(Some)
    }

    /// Of a record that `spell` gives as JSON.
    fn with_stand_ins(
        &self,
        layout: Layout,
        field: &str,
        spell: impl Fn(&mut StandIn) -> Result<String, String>,
    ) -> Result<Record, String> {
        let [mut one, mut other] = StandIn::both();
        let json = spell(&mut one)?;
        if layout != Layout::Conversation {
            return self.of_fields(&serde_json::from_str(&json).map_err(not_json)?, layout, field);
        }
        let variant = one.problem.map(|problem| spell(&mut other).map(|it| (it, problem))).transpose()?;
        Ok(Record::Conversation(Conversation { json, field: field.into(), variant }))
    }

    /// Of a document or of token ids.
    fn of_fields(&self, record: &Fields, layout: Layout, field: &str) -> Result<Record, String> {
        match layout {
            Layout::Tokens => token_rows::parse(record, field, self.ledger).map(Record::Tokens),
            _ => document(serde_json::from_str::<String>(record[field].get()).map_err(not_json)?, field),
        }
    }
}

fn not_json(error: serde_json::Error) -> String {
    format!("is not JSON ({error}); repair or remove it")
}

/// A value beside the conversation may be anything, as long as the template does not get it.
fn with_sound_values(record: &Fields, field: &str, stand_in: &mut StandIn) -> String {
    let entries = record.iter().filter(|(_, value)| value.get() != NOT_FINITE).map(|(key, value)| {
        let json = match key == field || serde_json::from_str::<Value>(value.get()).is_ok() {
            true => value.get().to_owned(),
            false => stand_in.because(format!(
                "has NaN or Infinity, or invalid text, under {key:?}; replace that with null"
            )),
        };
        format!("{}:{json}", Value::from(key.as_str()))
    });
    format!("{{{}}}", Vec::from_iter(entries).join(","))
}

fn jsonl<'a>(file: &'a InputFile, parser: Parser<'a>, on_read: OnRead<'a>) -> Result<Records<'a>, DataError> {
    let mut reader = BufReader::new(file.open(on_read).map_err(|error| file.unreadable(error))?);
    let mut line = Vec::new();
    let lines = (1u64..).map_while(move |number| {
        line.clear();
        match reader.by_ref().take(RECORD_BYTES_MAX).read_until(b'\n', &mut line) {
            Err(error) => Some(Err(file.unreadable(error))),
            Ok(0) => None,
            Ok(_) => Some(match parser.of_json(&line) {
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
fn json<'a>(file: &'a InputFile, parser: Parser<'a>, on_read: OnRead<'a>) -> Result<Records<'a>, DataError> {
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
        let record = parser.of_json(&object).map_err(|problem| refuse(file, number, problem))?;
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
    parser: Parser<'a>,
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
    let names = column_names(&header, parser.named).map_err(|problem| refuse(file, number, problem))?;
    let columns = header.len();
    let parse = move |mut cells: Vec<Vec<u8>>| {
        if cells.len() != columns {
            let (found, delimiter) = (cells.len(), char::from(delimiter));
            return Err(format!(
                "has {found} cells, and the header has {columns}; quote each cell that holds {delimiter:?} or a line break"
            ));
        }
        let values =
            Vec::from_iter(names.iter().map(String::as_str).zip(cells.iter().map(|it| Kind::of_text(it))));
        let column = |name: &str| names.iter().position(|it| it == name);
        let split = column(SPLIT_KEY).and_then(|it| str::from_utf8(&cells[it]).ok());
        let Some((layout, field)) = parser.choose(&values, split)? else { return Ok(None) };
        if let Some(column) = column(field).filter(|_| layout == Layout::Document) {
            utf8(&cells[column])?;
            return document(cells.swap_remove(column), field).map(Some);
        }
        let spell = |stand_in: &mut StandIn| {
            let mut record = serde_json::Map::new();
            for (name, cell) in
                names.iter().zip(&cells).filter(|(name, cell)| *name == field || !cell.is_empty())
            {
                let value =
                    utf8(cell).map(Value::from).or_else(|it| serde_json::from_str(&stand_in.because(it)));
                if record.insert(name.clone(), value.map_err(not_json)?).is_some() && !name.is_empty() {
                    return Err(several_columns(name));
                }
            }
            Ok(Value::from(record).to_string())
        };
        parser.with_stand_ins(layout, field, spell).map(Some)
    };
    Ok(Box::new(rows.filter_map(move |(number, row)| {
        let record = row.and_then(|cells| parse(cells).map_err(RowError::Malformed)).transpose()?;
        Some(record.map(|record| (number, record)).map_err(|error| explain(number, error)))
    })))
}

/// In lower case, but for the one that `--field` names. An error completes a sentence that starts with the header's place.
pub(super) fn column_names(header: &[Vec<u8>], named: Option<Named>) -> Result<Vec<String>, String> {
    let written = Vec::from_iter(header.iter().map(|name| String::from_utf8_lossy(name)));
    let written = Vec::from_iter(written.iter().map(|name| name.trim()));
    let field = named.map_or(TEXT_FIELD, |it| it.name);
    let usual = |name: &&str| match name.eq_ignore_ascii_case(field) {
        true if written.contains(&field) => (*name).to_owned(),
        true => field.to_owned(),
        false => name.to_lowercase(),
    };
    let names = Vec::from_iter(written.iter().map(usual));
    let keys = Vec::from_iter(names.iter().map(String::as_str));
    let fields = Vec::from_iter(layouts::candidates(&keys, named).map(|it| it.0));
    if fields.is_empty() {
        return Err(layouts::no_text(field, &written) + ", or put the header first");
    }
    match fields.into_iter().find(|field| keys.iter().filter(|it| *it == field).count() > 1) {
        Some(field) => Err(several_columns(field)),
        None => Ok(names),
    }
}

fn several_columns(name: &str) -> String {
    format!("names several columns {name:?}; rename all but one")
}

/// Data sets often store a conversation as JSON text. Under another name, such text may be a document like any other.
fn document(text: impl Into<Vec<u8>>, field: &str) -> Result<Record, String> {
    let text = text.into();
    let names_conversations = ["messages", "conversation"].iter().any(|name| field.contains(name));
    if names_conversations && serde_json::from_slice::<Vec<serde_json::Map<String, Value>>>(&text).is_ok() {
        return Err(format!("has JSON text under {field:?}; decode it, so that it is a list of messages"));
    }
    if names_conversations && text.starts_with(b"[{'") || field == TOKENS_FIELD && text.starts_with(b"[") {
        return Err(format!("has a list as text under {field:?}; decode it"));
    }
    Ok(Record::Document(text))
}

fn parquet<'a>(
    file: &'a InputFile,
    parser: Parser<'a>,
    on_read: OnRead<'a>,
) -> Result<Records<'a>, DataError> {
    let unreadable = |error: ParquetError| file.unreadable(error);
    let reader = SerializedFileReader::new(file.clone()).map_err(unreadable)?;
    let metadata = reader.metadata().file_metadata();
    let (schema, stated_rows) = (metadata.schema(), metadata.num_rows());
    let present: Vec<_> = schema.get_fields().iter().map(|column| column.name()).collect();
    let fields = Vec::from_iter(layouts::candidates(&present, parser.named));
    if fields.is_empty() {
        let problem = layouts::no_text(parser.named.map_or(TEXT_FIELD, |it| it.name), &present);
        return Err(DataError::bad_input(&file.path, problem));
    }
    let is_field = |column: &&TypePtr| fields.iter().any(|it| it.0 == column.name());
    let is_plain = fields.iter().all(|(_, question)| question.is_none())
        && schema.get_fields().iter().filter(is_field).all(|it| !it.is_group() && !parquet_json::is_json(it));
    // Beside plain text, no other column is fetched. The library cannot read an interval.
    let is_read = |column: &TypePtr| {
        let mut leaves =
            metadata.schema_descr().columns().iter().filter(|it| it.path().parts()[0] == column.name());
        is_field(&column)
            || (!is_plain || column.name() == SPLIT_KEY)
                && leaves.all(|it| it.converted_type() != ConvertedType::INTERVAL)
    };
    let (columns, unread): (Vec<_>, _) = schema.get_fields().iter().cloned().partition(is_read);
    unread.iter().for_each(|it| parser.ledger.ignore_key(it.name()));
    let projection =
        Type::group_type_builder(schema.name()).with_fields(columns).build().map_err(unreadable)?;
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
        let record = parse_row(&row, &columns, parser);
        Ok(record.map_err(|problem| refuse(file, number, problem))?.map(|record| (number, record)))
    });
    Ok(Box::new(records.filter_map(Result::transpose)))
}

fn parse_row(row: &Row, columns: &Type, parser: Parser) -> Result<Option<Record>, String> {
    let cells = || row.get_column_iter().zip(columns.get_fields());
    let values = Vec::from_iter(
        cells().map(|((name, value), column)| (name.as_str(), parquet_json::kind_of(value, column))),
    );
    let text = |key: &str| match cells()
        .find(|((name, _), column)| *name == key && !parquet_json::is_json(column))
    {
        Some(((_, Field::Str(text)), _)) => Some(text.as_bytes()),
        Some(((_, Field::Bytes(text)), _)) => Some(text.data()),
        _ => None,
    };
    let Some((layout, field)) =
        parser.choose(&values, text(SPLIT_KEY).and_then(|it| str::from_utf8(it).ok()))?
    else {
        return Ok(None);
    };
    match text(field).filter(|_| layout == Layout::Document) {
        Some(text) => document(text, field),
        None => parser.with_stand_ins(layout, field, |it| parquet_json::of_row(row, columns, it)),
    }
    .map(Some)
}
