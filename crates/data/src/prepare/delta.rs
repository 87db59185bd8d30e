//! Which of a folder's Parquet files are part of its Delta table. The folder also keeps those of earlier versions.
//!
//! Invariants:
//! - The table is its last whole checkpoint, with every later commit applied. A log with a gap is refused.
//! - Every file of the last version must be there. A partition that is named alone needs only its own.

use std::collections::{BTreeMap, BTreeSet};
use std::io::BufReader;
use std::panic::{AssertUnwindSafe, catch_unwind};
use std::path::{Path, PathBuf};

use parquet::file::reader::{FileReader, SerializedFileReader};
use parquet::schema::types::Type;
use percent_encoding::percent_decode_str;
use serde::Deserialize;
use serde::de::IgnoredAny;
use serde_json::Value;

use super::files::{Format, InputFile};
use super::listing::{self, Listing};
use super::other_tables::OtherTables;
use crate::DataError;

const LOG_FOLDER: &str = "_delta_log";
const VERSION_DIGITS: usize = 20;

/// One line or row of the log. Its other kinds say nothing about files.
#[derive(Deserialize)]
struct Action {
    add: Option<Named>,
    remove: Option<Named>,
    /// A further file of a checkpoint.
    sidecar: Option<Named>,
    #[serde(rename = "metaData")]
    metadata: Option<Metadata>,
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Metadata {
    schema_string: Option<String>,
}

/// Whether some column of a `schema` has another name in the files.
fn has_renamed_column(schema: &Value) -> bool {
    let in_files = schema["metadata"].get("delta.columnMapping.physicalName");
    let within = schema
        .as_array()
        .into_iter()
        .flatten()
        .chain(schema.as_object().into_iter().flat_map(|it| it.values()));
    in_files.is_some_and(|it| *it != schema["name"]) || within.into_iter().any(has_renamed_column)
}

#[derive(Deserialize)]
#[serde(rename_all = "camelCase")]
struct Named {
    path: String,
    deletion_vector: Option<IgnoredAny>,
}

impl Named {
    fn within(&self, folder: &Path) -> PathBuf {
        folder.join(&*percent_decode_str(&self.path).decode_utf8_lossy())
    }
}

/// Which of a file's rows are in the table.
#[derive(Clone, Copy, PartialEq)]
enum Rows {
    All,
    Some,
    None,
}

/// Every file that a log names, as its last version has it.
type Table = BTreeMap<PathBuf, Rows>;

/// The listed files, without those that a log does not have in its table.
pub(super) fn without_outdated(
    listing: Listing,
    on_skip: &dyn Fn(&Path, &str),
) -> Result<Vec<InputFile>, DataError> {
    let (tables, others) = (tables(&listing)?, OtherTables::find(&listing)?);
    let is_listed = |path: &PathBuf| listing.files.binary_search_by(|it| it.path.cmp(path)).is_ok();
    if let Some((path, _)) =
        tables.values().flatten().find(|(path, rows)| **rows != Rows::None && !is_listed(path))
    {
        let problem = format!(
            "is in the last version of its Delta table, but is missing; copy the table whole, or move {LOG_FOLDER} \
             away to read all files that are there"
        );
        return Err(DataError::bad_input(path, problem));
    }
    let mut current = Vec::new();
    for file in listing.files {
        let has_rows = file.format == Format::Parquet && !file.path.iter().any(|it| it == LOG_FOLDER);
        let table = file.path.ancestors().find_map(|it| tables.get(it)).filter(|_| has_rows);
        // A Delta table may keep the logs of the other kinds too.
        if has_rows && table.is_none() {
            others.refuse_if_theirs(&file.path)?;
        }
        match table.map_or(&Rows::All, |it| it.get(&file.path).unwrap_or(&Rows::None)) {
            Rows::All => current.push(file),
            Rows::None => on_skip(&file.path, "not in the last version of its Delta table"),
            Rows::Some => {
                let problem = "has rows that its Delta table has deleted; remove them with `REORG TABLE ... APPLY (PURGE)`";
                return Err(DataError::bad_input(&file.path, problem));
            }
        }
    }
    Ok(current)
}

/// The tables and the partitions of tables in a source, by their folders.
fn tables(listing: &Listing) -> Result<BTreeMap<PathBuf, Table>, DataError> {
    let logs =
        listing.files.iter().filter_map(|file| file.path.parent()).filter(|it| it.ends_with(LOG_FOLDER));
    let (mut tables, mut outside) = (BTreeMap::new(), BTreeMap::new());
    for folder in BTreeSet::from_iter(logs.filter_map(Path::parent)) {
        let table = replay(folder, &listing.files)?;
        if listing.covers(folder) && !table.is_empty() {
            tables.insert(folder.to_owned(), table);
        }
    }
    for root in listing.roots_with_parquet() {
        for (partition, folder) in listing::above_partitions(root) {
            if partition == folder || root.ancestors().any(|it| tables.contains_key(it)) {
                continue;
            }
            if !outside.contains_key(&folder) {
                // A log that is there and cannot be listed may have removed some of the files.
                let log = folder.join(LOG_FOLDER);
                let entries = if log.is_dir() {
                    listing::list(&log, &|_, _| ())?.files
                } else {
                    listing::outside(&log)?
                };
                outside.insert(folder.clone(), replay(&folder, &entries)?);
            }
            let whole = &outside[&folder];
            if !whole.is_empty() {
                let own = whole
                    .iter()
                    .filter_map(|(path, rows)| Some((root.join(path.strip_prefix(&partition).ok()?), *rows)));
                tables.insert(root.to_owned(), own.collect());
            }
        }
    }
    Ok(tables)
}

fn replay(table: &Path, files: &[InputFile]) -> Result<Table, DataError> {
    let (log, mut named, mut schema) = (table.join(LOG_FOLDER), BTreeMap::new(), None);
    for file in entries(&log, files)? {
        let mut actions = read(file)?;
        let sidecars =
            actions.iter().filter_map(|it| Some(it.sidecar.as_ref()?.within(&log.join("_sidecars"))));
        for path in Vec::from_iter(sidecars) {
            let sidecar = files.iter().find(|it| it.path == path);
            actions.extend(read(sidecar.ok_or_else(|| lacks(&log, path.display()))?)?);
        }
        schema = actions.iter_mut().find_map(|it| it.metadata.take()?.schema_string).or(schema);
        // A commit that changes which rows are deleted both removes and adds the file, in any order.
        named.extend(actions.iter().filter_map(|it| Some((it.remove.as_ref()?.within(table), Rows::None))));
        for added in actions.iter().filter_map(|it| it.add.as_ref()) {
            named.insert(added.within(table), added.deletion_vector.map_or(Rows::All, |_| Rows::Some));
        }
    }
    if schema.and_then(|it| serde_json::from_str(&it).ok()).is_some_and(|it| has_renamed_column(&it)) {
        let problem = "gives columns other names than their files do; export the table's rows to a new folder, and name that";
        return Err(DataError::bad_input(&log, problem));
    }
    Ok(named)
}

/// The files of the last whole checkpoint in `log`, and then the commits after it.
fn entries<'a>(log: &Path, files: &'a [InputFile]) -> Result<Vec<&'a InputFile>, DataError> {
    let (mut commits, mut checkpoints) = (BTreeMap::new(), BTreeMap::<(u64, usize), Vec<_>>::new());
    for file in files.iter().filter(|file| file.path.parent() == Some(log)) {
        let name = file.path.file_name().unwrap_or_default().to_string_lossy();
        let words = Vec::from_iter(name.split('.'));
        let Some(version) = words[0].parse().ok().filter(|_| words[0].len() == VERSION_DIGITS) else {
            continue;
        };
        let parts = match words[1..] {
            ["json"] => {
                commits.insert(version, file);
                continue;
            }
            ["checkpoint", "parquet"] | ["checkpoint", _, "parquet" | "json"] => 1,
            ["checkpoint", _, parts, "parquet"] => parts.parse().unwrap_or(usize::MAX),
            _ => continue,
        };
        checkpoints.entry((version, parts)).or_default().push(file);
    }
    let whole = checkpoints.into_iter().rfind(|((_, parts), files)| files.len() >= *parts);
    let (first, mut entries) =
        whole.map(|((version, _), files)| (version.saturating_add(1), files)).unwrap_or_default();
    for (expected, (version, file)) in (first..=u64::MAX).zip(commits.split_off(&first)) {
        if version != expected {
            return Err(lacks(log, format_args!("the commit {}", version - 1)));
        }
        entries.push(file);
    }
    Ok(entries)
}

fn lacks(log: &Path, what: impl std::fmt::Display) -> DataError {
    let problem = format!(
        "lacks {what}, so its table's files are unknown; copy it whole, or move it away to read them all"
    );
    DataError::bad_input(log, problem)
}

fn read(file: &InputFile) -> Result<Vec<Action>, DataError> {
    let read = || -> Result<_, Box<dyn std::error::Error>> {
        if file.format != Format::Parquet {
            let lines = serde_json::Deserializer::from_reader(BufReader::new(file.open(&|_| ())?));
            return Ok(lines.into_iter().collect::<Result<_, _>>()?);
        }
        let reader = SerializedFileReader::new(file.clone())?;
        let schema = reader.metadata().file_metadata().schema();
        let columns = schema
            .get_fields()
            .iter()
            .filter(|it| ["add", "remove", "sidecar", "metaData"].contains(&it.name()));
        let columns =
            Type::group_type_builder(schema.name()).with_fields(columns.cloned().collect()).build()?;
        reader
            .get_row_iter(Some(columns))?
            .map(|row| Ok(serde_json::from_value(row?.to_json_value())?))
            .collect()
    };
    // The library panics on some damaged pages.
    let read = catch_unwind(AssertUnwindSafe(read)).unwrap_or_else(|_| Err("a page is damaged".into()));
    read.map_err(|error| file.unreadable(error))
}
