//! The text of one file, whatever its format, as a stream of bounded fragments.
//!
//! A text file is one document; so is a JSON record or a row of a table. Each ends with the separator.

use std::io::Read;
use std::iter;

use super::account::Ledger;
use super::files::{Format, InputFile, OnRead};
use super::layouts::Named;
use super::records::{self, Record};
use crate::DataError;

const FRAGMENT_BYTES: u64 = 64 << 10;

type Fragments<'a> = Box<dyn Iterator<Item = Result<Vec<u8>, DataError>> + Send + 'a>;

/// Stop at the first error: what follows it means nothing. Any `mark` follows each document's separator.
pub(super) fn read<'a>(
    file: &'a InputFile,
    field: Option<Named<'a>>,
    ledger: &'a Ledger,
    needs_utf8: bool,
    separator: &'a str,
    mark: Option<u8>,
    on_read: OnRead<'a>,
) -> Fragments<'a> {
    if file.format == Format::Text {
        return match file.open(on_read) {
            Ok(reader) => plain(file, reader, separator, mark),
            Err(error) => Box::new(iter::once(Err(file.unreadable(error)))),
        };
    }
    Box::new(records::read(file, field, ledger, on_read).map(move |record| match record? {
        (number, Record::Document(text)) => {
            if needs_utf8 {
                records::utf8(&text).map_err(|problem| records::refuse(file, number, problem))?;
            }
            Ok(separated(text, separator, mark))
        }
        (number, Record::Tokens(_)) => Err(records::refuse(
            file,
            number,
            "has token ids among documents; give each kind its own --source",
        )),
        (number, Record::Conversation(_)) => Err(records::refuse(
            file,
            number,
            "is a conversation among documents; give each kind its own --source",
        )),
    }))
}

fn separated(mut document: Vec<u8>, separator: &str, mark: Option<u8>) -> Vec<u8> {
    if !document.is_empty() && !document.ends_with(separator.as_bytes()) {
        document.extend_from_slice(separator.as_bytes());
    }
    document.extend(mark.filter(|_| !document.is_empty()));
    document
}

fn plain<'a>(
    file: &'a InputFile,
    mut reader: impl Read + Send + 'a,
    separator: &'a str,
    mark: Option<u8>,
) -> Fragments<'a> {
    // The last bytes are held back until it is known whether the file ends with the separator.
    let mut held = Some(Vec::new());
    Box::new(iter::from_fn(move || {
        let mut fragment = held.take()?;
        Some(match reader.by_ref().take(FRAGMENT_BYTES).read_to_end(&mut fragment) {
            Err(error) => Err(file.unreadable(error)),
            Ok(0) => Ok(separated(fragment, separator, mark)),
            Ok(_) => {
                held = Some(fragment.split_off(fragment.len().saturating_sub(separator.len())));
                Ok(fragment)
            }
        })
    }))
}
