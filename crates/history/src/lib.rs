//! A job's step records in columns, and their summaries.
//!
//! - `columns` splits JSON records into columns and puts them together again, and `table` keeps those as Parquet.
//! - [`sealed`] is the file that replaces a few hundred records once they are saved, with what spares readers most of it.
//! - [`Fields`] picks some fields of a record, and [`timeline`] reduces any number of records to a plot's points.
//!
//! This crate does no I/O. Rank 0 seals records, and the leader reads them.

mod columns;
mod fields;
pub mod sealed;
mod table;
pub mod timeline;

pub use fields::{Fields, UnknownField};
pub use table::export;

/// Records that cannot be encoded, or a file that cannot be decoded.
#[derive(Debug, thiserror::Error)]
pub enum FormatError {
    /// A record is not the JSON that it should be.
    #[error(transparent)]
    Json(#[from] serde_json::Error),
    /// A table is not valid Parquet.
    #[error(transparent)]
    Parquet(#[from] parquet::errors::ParquetError),
    /// A summary is not in this version's layout.
    #[error(transparent)]
    Summary(#[from] postcard::Error),
    /// The parts of a file do not fit together.
    #[error("{0}")]
    Inconsistent(&'static str),
}
