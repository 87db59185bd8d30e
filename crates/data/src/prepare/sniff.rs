//! What one file holds, by its name and its first bytes.

use std::io::Read;

use super::files::{Format, InputFile};
use super::records;
use crate::DataError;

/// As for git, a file is binary if it has a zero byte this early.
const SNIFF_BYTES: u64 = 8000;
const CHECKED_BYTES_AT_ONCE: u64 = 1 << 20;

pub(super) enum Contents {
    /// JSONL, compressed JSON or Parquet by its name, which is never taken for text.
    Records,
    /// JSON, CSV or TSV that has the field. Among source code it may still be a text like the others.
    Table,
    /// The same without the field, for this reason.
    OtherTable(DataError),
    /// One JSON object without the field, as settings are.
    Object(DataError),
    Text,
    Binary,
}

/// Also settles the file's format, as which it is read if it is taken for records.
pub(super) fn contents(file: &mut InputFile, field: Option<&str>) -> Result<Contents, DataError> {
    if file.format == Format::Parquet {
        return Ok(Contents::Records);
    }
    let mut start = Vec::new();
    let read = file.open(&|_| ()).and_then(|reader| reader.take(SNIFF_BYTES).read_to_end(&mut start));
    read.map_err(|error| file.unreadable(error))?;
    let (suffix, is_compressed) = file.suffix();
    if start.contains(&0) && file.format == Format::Text && suffix != "csv" && suffix != "tsv" {
        return Ok(Contents::Binary);
    }
    let first_line = start.trim_ascii_start().split(|byte| b"\r\n".contains(byte)).next().unwrap_or_default();
    let is_json_line = first_line.starts_with(b"{") && first_line.trim_ascii() != b"{";
    let json = if is_json_line { Format::Jsonl } else { Format::Json };
    let is_records = file.format == Format::Jsonl || (suffix == "json" && is_compressed);
    file.format = match suffix.as_str() {
        _ if file.format == Format::Jsonl && !first_line.starts_with(b"[") => Format::Jsonl,
        _ if is_records => json,
        "json" => json,
        "tsv" => Format::Table(b'\t'),
        // Spreadsheets write semicolons where the comma is the decimal mark.
        "csv" => Format::Table(*b",;\t".iter().find(|it| first_line.contains(it)).unwrap_or(&b',')),
        // Dumps and Spark's parts have JSON under any name.
        _ if field.is_some() && matches!(first_line.first(), Some(b'{' | b'[')) => json,
        _ => return Ok(Contents::Text),
    };
    if is_records {
        return Ok(Contents::Records);
    }
    let mut records = records::read(file, field, &|_| ());
    let Some(Err(error)) = records.next() else { return Ok(Contents::Table) };
    Ok(match suffix.as_str() {
        "json" if records.next().is_none() => Contents::Object(error),
        "json" | "csv" | "tsv" => Contents::OtherTable(error),
        _ if records::starts_with_json_lines(file) => Contents::OtherTable(error),
        _ => Contents::Text,
    })
}

/// Where a text file stops being UTF-8. It has to be read to its end to know that it does not.
pub(super) fn first_byte_not_utf8(file: &InputFile) -> Result<Option<usize>, DataError> {
    let mut reader = file.open(&|_| ()).map_err(|error| file.unreadable(error))?;
    let (mut unchecked, mut checked_bytes) = (Vec::new(), 0);
    loop {
        let read = reader.by_ref().take(CHECKED_BYTES_AT_ONCE).read_to_end(&mut unchecked);
        let is_done = read.map_err(|error| file.unreadable(error))? == 0;
        let error = str::from_utf8(&unchecked).err();
        let valid_bytes = error.map_or(unchecked.len(), |error| error.valid_up_to());
        checked_bytes += valid_bytes;
        // The rest of a character may be in the next bytes.
        if is_done || error.is_some_and(|error| error.error_len().is_some()) {
            return Ok(error.map(|_| checked_bytes));
        }
        unchecked.drain(..valid_bytes);
    }
}
