//! What one file holds, by its name and its first bytes.

use std::io::Read;

use super::account::NO_LEDGER;
use super::files::{Format, InputFile};
use super::layouts::{self, Named};
use super::one_object::{self, Shape};
use super::records;
use super::source::{SIDE_SUFFIXES, is_among};
use super::table::Rows;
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
    /// One such object that may also be a table.
    ObjectOrTable(DataError),
    Text,
    Binary,
}

/// Also settles the file's format, as which it is read if it is taken for records.
pub(super) fn contents(file: &mut InputFile, field: Option<Named>) -> Result<Contents, DataError> {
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
        "csv" => Format::Table(delimiter(first_line, field)),
        // Dumps and Spark's parts have JSON under any name.
        _ if (field.is_some() || !is_among(&suffix, SIDE_SUFFIXES))
            && matches!(first_line.first(), Some(b'{' | b'[')) =>
        {
            json
        }
        _ => return Ok(Contents::Text),
    };
    if is_records {
        return Ok(Contents::Records);
    }
    let mut records = records::read(file, field, &NO_LEDGER, &|_| ()).map(if_readable);
    let Some(Err(error)) = records.next().transpose()? else { return Ok(Contents::Table) };
    if matches!(file.format, Format::Table(delimiter) if names_the_field(first_line, delimiter, field)) {
        return Ok(Contents::Table);
    }
    Ok(match suffix.as_str() {
        "json" if records.next().transpose()?.is_none() => match one_object::shape(file)? {
            Shape::Document => Contents::Object(error),
            Shape::Either => Contents::ObjectOrTable(as_table(error)),
            Shape::Table => Contents::OtherTable(as_table(error)),
        },
        "json" | "csv" | "tsv" => Contents::OtherTable(error),
        // Its name says that it is meant as text, and it has none of the usual fields.
        "txt" if field.is_none() && !error.to_string().contains(layouts::FITS_SEVERAL) => Contents::Text,
        _ if records::starts_with_json_lines(file)? => Contents::OtherTable(error),
        _ => Contents::Text,
    })
}

/// `--field` does not help with a table that is one object.
fn as_table(error: DataError) -> DataError {
    let DataError::BadInput { path, problem } = error else { return error };
    let fault = problem.split(';').next().unwrap_or_default();
    let remedy = r#"it looks like a table in one object, so write it with to_json(orient="records", lines=True), or name it .txt if it is a document"#;
    DataError::BadInput { path, problem: format!("{fault}; {remedy}") }
}

/// Passes an error of reading on, and leaves those that the file's contents have caused.
pub(super) fn if_readable<T>(read: Result<T, DataError>) -> Result<Result<T, DataError>, DataError> {
    match read {
        Err(error @ DataError::Unreadable { .. }) => Err(error),
        read => Ok(read),
    }
}

/// Spreadsheets write semicolons where the comma is the decimal mark, and then leave commas unquoted.
fn delimiter(header: &[u8], field: Option<Named>) -> u8 {
    let mut present = (*b",;\t").into_iter().filter(|it| header.contains(it));
    present.clone().find(|it| names_the_field(header, *it, field)).or(present.next()).unwrap_or(b',')
}

fn names_the_field(header: &[u8], delimiter: u8, field: Option<Named>) -> bool {
    let names = Rows::new(header, delimiter).next(u64::MAX);
    matches!(names, Ok(Some(names)) if records::column_names(&names, field).is_ok())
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

#[cfg(test)]
mod tests {
    use std::io::Write;

    use super::*;

    /// The reader fails within the first record, and after the bytes that are sniffed.
    #[test]
    fn a_failed_read_is_no_sign_of_a_files_kind() {
        let text = String::from_iter((0..50_000).map(|number| format!("{number} ")));
        let (array, table) = (format!(r#"[{{"text": "{text}"}}]"#), format!("text\n{text}"));
        let folder = tempfile::tempdir().unwrap();
        for (name, whole) in [("part-0.gz", array), ("part-0.csv.gz", table)] {
            let mut encoder = flate2::write::GzEncoder::new(Vec::new(), flate2::Compression::fast());
            encoder.write_all(whole.as_bytes()).unwrap();
            let (path, bytes) = (folder.path().join(name), encoder.finish().unwrap());
            std::fs::write(&path, &bytes[..bytes.len() / 2]).unwrap();
            let found = contents(
                &mut InputFile::local(path).unwrap(),
                Some(Named { name: "text", may_be_an_answer: false }),
            );
            assert!(found.is_err_and(|error| error.to_string().contains("cannot be read")), "{name}");
        }
    }
}
