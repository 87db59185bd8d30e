//! The format number of a pool, and how a folder carries it. docs/internals/formats.md lists all formats.
//!
//! Invariants:
//! - Nothing of a later format is read or changed.
//! - A folder's number is in the name of a file, so damage to that file's content changes nothing.
//! - The number is raised in one step, and only once the migration to it is complete.

use std::fs::{self, File};
use std::io;
use std::path::Path;

/// Raised whenever the last release could misread, or wrongly remove, something that a pool stores.
pub const POOL_FORMAT: u32 = 2;
const MARKER_PREFIX: &str = "_format-";

/// A later release has written this part of a pool.
#[derive(Debug, thiserror::Error)]
#[error(
    "{place} has format {format}, and this trimtab knows formats up to {POOL_FORMAT}; use the later release that wrote it"
)]
pub struct LaterFormat {
    /// What has that format.
    pub place: String,
    /// Its number.
    pub format: u32,
}

/// The format of `folder`, if it has a number and can be listed.
pub fn format_of(folder: &Path) -> Result<Option<u32>, LaterFormat> {
    let number = |entry: fs::DirEntry| entry.file_name().to_str()?.strip_prefix(MARKER_PREFIX)?.parse().ok();
    match fs::read_dir(folder).into_iter().flatten().map_while(Result::ok).filter_map(number).max() {
        Some(format) if format > POOL_FORMAT => {
            Err(LaterFormat { place: folder.display().to_string(), format })
        }
        format => Ok(format),
    }
}

/// Durably gives `folder` the number `format` in place of the one that it `had`.
///
/// A folder that cannot be written must still open, since its files may be the last copies. It is stamped at a later start.
pub fn stamp(folder: &Path, had: Option<u32>, format: u32) {
    let marker = |format| folder.join(format!("{MARKER_PREFIX}{format}"));
    let written: io::Result<()> = match had {
        Some(had) if had == format => return,
        Some(had) => fs::rename(marker(had), marker(format)),
        None => fs::write(marker(format), "This file's name gives the format of its folder.\n"),
    };
    if let Err(error) = written.and_then(|()| File::open(folder)?.sync_all()) {
        tracing::warn!("cannot write the format of {}: {error}", folder.display());
    }
}
