//! The text of one file, whatever its format, as a stream of bounded fragments.
//!
//! A text file is one document; so is a JSONL record or a Parquet row. Each ends with the separator.

use std::fs::File;
use std::io::{BufRead, BufReader, Read};
use std::iter;
use std::panic::{AssertUnwindSafe, catch_unwind};

use parquet::errors::ParquetError;
use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::record::Field;
use parquet::record::reader::RowIter;
use parquet::schema::types::Type;
use serde_json::Value;

use super::Recipe;
use super::files::{Format, InputFile};
use crate::DataError;

const FRAGMENT_BYTES: u64 = 64 << 10;
const LINE_BYTES_MAX: u64 = 1 << 28;
const PARQUET_ROWS_AT_ONCE: usize = 64;

type Fragments<'a> = Box<dyn Iterator<Item = Result<Vec<u8>, DataError>> + Send + 'a>;
type OnRead<'a> = &'a (dyn Fn(u64) + Sync);

/// Stop at the first error: what follows it means nothing.
pub(super) fn read<'a>(file: &'a InputFile, recipe: &'a Recipe, on_read: OnRead<'a>) -> Fragments<'a> {
    let open = || file.open(on_read).map_err(|error| file.unreadable(error));
    let fragments = match file.format {
        Format::Text => open().map(|reader| plain(file, reader, recipe)),
        Format::Jsonl => open().map(|reader| jsonl(file, BufReader::new(reader), recipe)),
        Format::Parquet => parquet(file, recipe, on_read),
    };
    fragments.unwrap_or_else(|error| Box::new(iter::once(Err(error))))
}

fn separated(mut document: Vec<u8>, recipe: &Recipe) -> Vec<u8> {
    if !document.is_empty() && !document.ends_with(recipe.separator.as_bytes()) {
        document.extend_from_slice(recipe.separator.as_bytes());
    }
    document
}

fn plain<'a>(file: &'a InputFile, mut reader: impl Read + Send + 'a, recipe: &'a Recipe) -> Fragments<'a> {
    // The last bytes are held back until it is known whether the file ends with the separator.
    let mut held = Some(Vec::new());
    Box::new(iter::from_fn(move || {
        let mut fragment = held.take()?;
        Some(match reader.by_ref().take(FRAGMENT_BYTES).read_to_end(&mut fragment) {
            Err(error) => Err(file.unreadable(error)),
            Ok(0) => Ok(separated(fragment, recipe)),
            Ok(_) => {
                held = Some(fragment.split_off(fragment.len().saturating_sub(recipe.separator.len())));
                Ok(fragment)
            }
        })
    }))
}

fn jsonl<'a>(file: &'a InputFile, mut reader: impl BufRead + Send + 'a, recipe: &'a Recipe) -> Fragments<'a> {
    let mut line = Vec::new();
    Box::new((1u64..).map_while(move |number| {
        line.clear();
        match reader.by_ref().take(LINE_BYTES_MAX).read_until(b'\n', &mut line) {
            Err(error) => Some(Err(file.unreadable(error))),
            Ok(0) => None,
            Ok(_) => Some(match record_text(&line, &recipe.field) {
                Ok(text) => Ok(separated(text.into_bytes(), recipe)),
                Err(problem) => Err(DataError::bad_input(&file.path, format!("line {number} {problem}"))),
            }),
        }
    }))
}

fn record_text(line: &[u8], field: &str) -> Result<String, String> {
    let line = String::from_utf8_lossy(line);
    let line = line.trim_start_matches('\u{feff}').trim();
    if line.is_empty() {
        return Ok(String::new());
    }
    let mut record: Value =
        serde_json::from_str(line).map_err(|error| format!("is not JSON ({error}); repair or remove it"))?;
    match record.get_mut(field).map(Value::take) {
        Some(Value::String(text)) => Ok(text),
        Some(Value::Null) => Ok(String::new()),
        _ => {
            Err(no_such_field(field, record.as_object().into_iter().flatten().map(|(name, _)| name.as_str())))
        }
    }
}

fn no_such_field<'a>(field: &str, present: impl Iterator<Item = &'a str>) -> String {
    let present: Vec<_> = present.take(20).collect();
    format!("has no text under {field:?}; use --field to choose among {present:?}")
}

fn parquet<'a>(
    file: &'a InputFile,
    recipe: &'a Recipe,
    on_read: OnRead<'a>,
) -> Result<Fragments<'a>, DataError> {
    let unreadable = |error: ParquetError| file.unreadable(error);
    let reader = SerializedFileReader::new(File::open(&file.path).map_err(DataError::io(&file.path))?)
        .map_err(unreadable)?;
    let metadata = reader.metadata().file_metadata();
    let (schema, rows) = (metadata.schema(), metadata.num_rows().max(1) as u128);
    let columns = schema.get_fields();
    let missing =
        DataError::bad_input(&file.path, no_such_field(&recipe.field, columns.iter().map(|it| it.name())));
    let column = columns
        .iter()
        .find(|column| column.name() == recipe.field && column.is_primitive())
        .ok_or(missing)?;
    let projection = Type::group_type_builder(schema.name())
        .with_fields(vec![column.clone()])
        .build()
        .map_err(unreadable)?;
    let records = RowIter::from_file_into(Box::new(reader)).with_batch_size(PARQUET_ROWS_AT_ONCE);
    let mut records = records.project(Some(projection)).map_err(unreadable)?;
    // The library panics on some damaged pages, and its caller should hear which file has them.
    let records = iter::from_fn(move || {
        catch_unwind(AssertUnwindSafe(|| records.next()))
            .unwrap_or_else(|_| Some(Err(ParquetError::General("a page is damaged".into()))))
    });
    let bytes_before = move |row: u128| (u128::from(file.bytes) * row / rows) as u64;
    Ok(Box::new((0..).zip(records).map(move |(row, record)| {
        on_read(bytes_before(row + 1) - bytes_before(row));
        let text = match record.map_err(|error| file.unreadable(error))?.into_columns().pop() {
            Some((_, Field::Str(text))) => text.into_bytes(),
            Some((_, Field::Bytes(text))) => text.data().to_vec(),
            Some((_, Field::Null)) => Vec::new(),
            _ => {
                return Err(DataError::bad_input(
                    &file.path,
                    format!("column {:?} is not text; use --field", recipe.field),
                ));
            }
        };
        Ok(separated(text, recipe))
    })))
}
