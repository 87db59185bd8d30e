//! The Parquet file that replaces a run of records, and the parts of it that can be read alone.
//!
//! ```text
//! the table of the records | a table of their scalars | a summary in pieces | the index | Parquet's footer
//! ```
//!
//! Invariants:
//! - Every part is reached through hashes. The manifest has the index's, and the index has the others'.
//! - All but the first table can be worked out from it. A reader that cannot decode a summary reads the records instead.
//! - No file is returned unless its records have been read back from it, because their other copies are then removed.

use std::ops::Range;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::saved::history::Section;
use trimtab_job::StepRecord;

use crate::FormatError::{self, Inconsistent};
use crate::timeline::Span;
use crate::{Fields, fields, table};

/// Raised whenever the layout of [`Span`] changes, or the formula of a figure. In format 1, `busiest_host` may be that of one layer.
const SUMMARY_FORMAT: u32 = 2;
/// A file has this many row groups. Its finer summary has a span for each, for a plot of only a few files.
pub const PIECES: usize = 8;

/// A sealed file.
pub struct Sealed {
    /// Its content.
    pub content: Bytes,
    /// Where its [`Index`] lies.
    pub index: Section,
}

/// Leads to the small parts of a sealed file.
#[derive(Serialize, Deserialize)]
pub struct Index {
    /// For [`scalars`].
    pub scalars: Section,
    /// For [`spans`].
    pub pieces: Section,
    /// For [`spans`] too, which gives one span for the whole file.
    pub summary: Bytes,
}

impl Index {
    /// Reads the part that [`Sealed::index`] names.
    pub fn decode(bytes: &[u8]) -> Result<Self, FormatError> {
        Ok(postcard::from_bytes(bytes)?)
    }

    /// Whether its scalars have those of `fields` as this version would work them out.
    pub fn has_current(&self, fields: &Fields) -> bool {
        !fields.has("busiest_host") || spans(&self.summary).is_some()
    }
}

/// Seals the JSON records of consecutive steps, of which there is at least one.
pub fn seal(records: &[Bytes]) -> Result<Sealed, FormatError> {
    let (mut scalars, mut pieces) = (Vec::new(), Vec::new());
    let rows_per_piece = records.len().div_ceil(PIECES).max(1);
    for piece in records.chunks(rows_per_piece) {
        let mut span = None;
        for json in piece {
            let record: StepRecord = serde_json::from_slice(json)?;
            scalars.push(fields::scalars(&record, json)?);
            span = Some(Span::join(span, Span::of(&record)));
        }
        pieces.extend(span);
    }
    let whole = pieces.iter().cloned().fold(None, |earlier, later| Some(Span::join(earlier, later)));
    let encode = |spans: &[Span]| postcard::to_stdvec(&(SUMMARY_FORMAT, spans));

    let mut file = table::write(records, rows_per_piece)?;
    let mut append = |part: &[u8]| {
        let start = file.bytes_written() as u64;
        file.write_all(part).expect("it writes to memory");
        Section { range: start..start + part.len() as u64, hash: blake3::hash(part) }
    };
    let index = Index {
        scalars: append(&table::write(&scalars, usize::MAX)?.into_inner()?),
        pieces: append(&encode(&pieces)?),
        summary: encode(whole.as_slice())?.into(),
    };
    let index = append(&postcard::to_stdvec(&index)?);
    let content = Bytes::from(file.into_inner()?.into_boxed_slice());
    for (start, piece) in (0..).step_by(rows_per_piece).zip(records.chunks(rows_per_piece)) {
        if self::records(content.clone(), start..start + rows_per_piece)? != piece {
            return Err(Inconsistent("the sealed records do not read back"));
        }
    }
    Ok(Sealed { content, index })
}

/// Those of `rows` that a sealed file has, exactly as they were given to [`seal`].
pub fn records(content: Bytes, rows: Range<usize>) -> Result<Vec<Bytes>, FormatError> {
    table::read(content, rows, |_| true)
}

/// The scalars of `rows`, with at least those of `fields`, from the part that [`Index::scalars`] names.
pub fn scalars(part: Bytes, rows: Range<usize>, fields: &Fields) -> Result<Vec<Bytes>, FormatError> {
    table::read(part, rows, |name| fields.has(name))
}

/// Decodes a summary. `None` if another version wrote it.
pub fn spans(part: &[u8]) -> Option<Vec<Span>> {
    match postcard::take_from_bytes(part).ok()? {
        (SUMMARY_FORMAT, rest) => postcard::from_bytes(rest).ok(),
        _ => None,
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::timeline::Summary;
    use crate::timeline::tests::record;

    #[test]
    fn the_busiest_host_of_an_earlier_format_is_not_used() {
        let Sealed { content, index } = seal(&[serde_json::to_vec(&record(1, 16)).unwrap().into()]).unwrap();
        let mut index = Index::decode(&content[index.range.start as usize..]).unwrap();
        let [busiest, loss] = ["loss,busiest_host", "loss"].map(|it| it.parse().unwrap());
        assert!(index.has_current(&busiest));
        index.summary = [&[1], &index.summary[1..]].concat().into();
        assert!(!index.has_current(&busiest) && index.has_current(&loss) && spans(&index.summary).is_none());
    }

    #[test]
    fn each_part_of_a_sealed_file_says_what_its_records_say() {
        let mut steps =
            Vec::from_iter((5..105).map(|step| StepRecord { loss: 1.0 / step as f64, ..record(step, 16) }));
        steps[40].layers[0].host_load.insert("c".into(), 200);
        steps[70].heldout_loss = Some(2.5);
        // As a later version might write it.
        let encode =
            |record| serde_json::to_string(record).unwrap().replacen('{', r#"{"new":{"x":[1.5]},"#, 1);
        let json = Vec::from_iter(steps.iter().map(|record| Bytes::from(encode(record))));
        let Sealed { content, index } = seal(&json).unwrap();
        let part = |Section { range, hash }: Section| {
            Some(content.slice(range.start as usize..range.end as usize))
                .filter(|it| blake3::hash(it) == hash)
                .unwrap()
        };
        assert_eq!(records(content.clone(), 0..usize::MAX).unwrap(), json);
        assert_eq!(records(content.clone(), 12..27).unwrap(), json[12..27]);

        let (index, fields) =
            (Index::decode(&part(index)).unwrap(), "busiest_host,heldout_loss".parse().unwrap());
        let select = |rows: &[Bytes]| {
            Vec::from_iter(rows.iter().map(|row| Fields::select(&fields, row).unwrap().to_string()))
        };
        let selected = select(&scalars(part(index.scalars), 0..100, &fields).unwrap());
        assert_eq!(selected, select(&json));
        assert_eq!(selected[40], r#"{"step":45,"busiest_host":2.0,"heldout_loss":null}"#);

        let plot = |spans: Vec<Span>| {
            let mut summary = Summary::starting_at(5);
            summary.push(
                spans.into_iter().fold(None, |earlier, later| Some(Span::join(earlier, later))).unwrap(),
            );
            serde_json::to_value(summary.timeline(0)).unwrap()
        };
        let expected = plot(steps.iter().map(Span::of).collect());
        assert_eq!(expected["recoveries"].as_array().unwrap().len(), 2);
        assert_eq!(plot(spans(&index.summary).unwrap()), expected);
        assert_eq!(plot(spans(&part(index.pieces)).unwrap()), expected);
    }
}
