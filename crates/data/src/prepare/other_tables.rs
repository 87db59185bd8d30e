//! Refuses the files of Iceberg and Hudi tables. Their folders also keep removed rows, and their logs are not read.

use std::collections::BTreeMap;
use std::path::{Path, PathBuf};

use super::files::InputFile;
use super::listing::{self, Listing};
use crate::DataError;

const ICEBERG_LOG_FOLDER: &str = "metadata";
const ICEBERG_DATA_FOLDER: &str = "data";
/// Each partition has this file, with or without a suffix. So has a table without partitions.
const HUDI_MARK: &str = ".hoodie_partition_metadata";
const HUDI_LOG_FOLDER: &str = ".hoodie";

/// The folders of a source that are such a table or a part of one, each with its kind.
pub(super) struct OtherTables(BTreeMap<PathBuf, &'static str>);

impl OtherTables {
    pub fn find(listing: &Listing) -> Result<Self, DataError> {
        let is_mark = |path: &&PathBuf| {
            path.ends_with(HUDI_LOG_FOLDER) || path.file_stem().is_some_and(|it| it == HUDI_MARK)
        };
        let hudi = listing.hidden.iter().filter(is_mark).filter_map(|it| it.parent());
        let mut tables = BTreeMap::from_iter(hudi.map(|it| (it.to_owned(), "a Hudi")));
        tables.extend(listing.files.iter().filter_map(iceberg_table).map(|it| (it.to_owned(), "an Iceberg")));
        for root in listing.roots_with_parquet() {
            for (_, above) in listing::above_partitions(root) {
                // A bucket of that name has no folder beside it.
                if above.ends_with(ICEBERG_DATA_FOLDER) && above.parent() != Some(Path::new("s3://")) {
                    let log = listing::outside(&above.with_file_name(ICEBERG_LOG_FOLDER))?;
                    tables
                        .extend(log.iter().find_map(iceberg_table).map(|_| (root.to_owned(), "an Iceberg")));
                }
            }
        }
        Ok(Self(tables))
    }

    pub fn refuse_if_theirs(&self, file: &Path) -> Result<(), DataError> {
        let Some(kind) = file.ancestors().find_map(|it| self.0.get(it)) else { return Ok(()) };
        let problem = format!(
            "belongs to {kind} table, whose files may still hold removed rows; export the table's rows to a new \
             folder as Parquet, and name that"
        );
        Err(DataError::bad_input(file, problem))
    }
}

/// The folder of the table of which `file` describes a version.
fn iceberg_table(file: &InputFile) -> Option<&Path> {
    let is_version = file.path.to_string_lossy().trim_end_matches(".gz").ends_with(".metadata.json");
    file.path.parent().filter(|it| is_version && it.ends_with(ICEBERG_LOG_FOLDER))?.parent()
}
