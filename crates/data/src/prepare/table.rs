//! The rows of a CSV or TSV file, as RFC 4180 has them.
//!
//! Invariant: quotes that do not pair up are an error. Libraries read on past them, and so merge rows or drop quotes.

use std::io::{self, BufRead};
use std::iter::Peekable;

pub(super) struct Rows<R: BufRead> {
    bytes: Peekable<io::Bytes<R>>,
    delimiter: u8,
    /// Whether the header puts spaces before its cells. It is `None` until that is known.
    pads_cells: Option<bool>,
}

#[derive(Clone, Copy, PartialEq)]
enum Place {
    /// In a cell that has at most spaces.
    Start,
    Bare,
    Quoted,
    AfterQuote,
}

pub(super) enum RowError {
    Unreadable(io::Error),
    /// Completes a sentence that starts with the row's place.
    Malformed(String),
}

impl<R: BufRead> Rows<R> {
    pub fn new(reader: R, delimiter: u8) -> Self {
        Self { bytes: reader.bytes().peekable(), delimiter, pads_cells: None }
    }

    /// The cells of the next row, which may have `bytes_max`.
    pub fn next(&mut self, bytes_max: u64) -> Result<Option<Vec<Vec<u8>>>, RowError> {
        const QUOTING: &str = "put a cell that has quotes between two more, and double those inside it";
        if self.bytes.peek().is_none() {
            return Ok(None);
        }
        let (mut cells, mut cell, mut place) = (Vec::new(), Vec::new(), Place::Start);
        // Programs disagree on whether a quote after spaces opens a cell, so such a quote decides where a row ends only
        // in a file that pads its cells.
        let mut is_spaced = false;
        for _ in 0..bytes_max {
            let byte = self.bytes.next().transpose().map_err(RowError::Unreadable)?;
            place = match (place, byte) {
                (Place::Start, Some(b' ')) if self.delimiter != b'\t' => {
                    self.pads_cells.get_or_insert(true);
                    cell.push(b' ');
                    Place::Start
                }
                (Place::Start, Some(b'"')) => {
                    is_spaced = !std::mem::take(&mut cell).is_empty();
                    Place::Quoted
                }
                (Place::Quoted, Some(b'\n' | b'\r')) if is_spaced && self.pads_cells == Some(false) => {
                    return Err(RowError::Malformed(format!(
                        "has spaces before a quote that its line does not close; remove them, or {QUOTING}"
                    )));
                }
                (Place::Quoted, Some(b'"')) => Place::AfterQuote,
                (Place::Quoted, None) => {
                    return Err(RowError::Malformed(format!("has a quote that is never closed; {QUOTING}")));
                }
                (Place::Quoted, Some(byte)) | (Place::AfterQuote, Some(byte @ b'"')) => {
                    cell.push(byte);
                    Place::Quoted
                }
                (_, None | Some(b'\n' | b'\r')) => {
                    self.bytes.next_if(|next| byte == Some(b'\r') && matches!(next, Ok(b'\n')));
                    self.pads_cells.get_or_insert(false);
                    cells.push(cell);
                    return Ok(Some(cells));
                }
                (_, Some(byte)) if byte == self.delimiter => {
                    cells.push(std::mem::take(&mut cell));
                    Place::Start
                }
                (Place::AfterQuote, _) => {
                    return Err(RowError::Malformed(format!("has text after a closing quote; {QUOTING}")));
                }
                (_, Some(byte)) => {
                    cell.push(byte);
                    Place::Bare
                }
            };
        }
        Err(RowError::Malformed(format!("has more than {bytes_max} bytes; split it")))
    }
}
