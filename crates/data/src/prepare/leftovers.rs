//! What downloads, editors and caches leave beside a corpus: unfinished files, and further copies of its own.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::io::Read;
use std::path::Path;
use std::sync::LazyLock;

use regex::Regex;
use serde_json::Value;

use super::account::NO_LEDGER;
use super::files::{Format, InputFile};
use super::layouts::Named;
use super::records::{self, Record};
use super::source::is_among;
use crate::DataError;

const DATA_SUFFIXES: &str = "jsonl ndjson json parquet csv tsv txt gz zst zstd npy bin idx";
/// Browsers and download tools add these until a file is whole.
const UNFINISHED_SUFFIXES: &str = "part partial filepart crdownload download incomplete aria2";
const COPY_SUFFIXES: &str = "bak backup orig old tmp temp";
const COMPARED_BYTES: u64 = 1 << 20;

/// `files` are sorted by path. One that is named alone is always read.
pub(super) fn without_leftovers(
    place: &Path,
    files: Vec<InputFile>,
    on_skip: &dyn Fn(&Path, &str),
) -> Result<Vec<InputFile>, DataError> {
    for file in files.iter().filter(|file| file.path != place) {
        let plain = file.path.with_extension("");
        let has_plain_copy = || files.binary_search_by(|it| it.path.cmp(&plain)).is_ok();
        let problem = if follows_data_suffix(file, UNFINISHED_SUFFIXES) {
            "is a download that has not finished; finish it, or move it away"
        } else if is_hub_blob(&file.path) {
            "is in the hub's cache, which has every revision under other names; give --source one folder of its `snapshots`"
        } else if file.format == Format::Jsonl && file.suffix().1 && has_plain_copy() {
            "lies beside its own decompressed copy; move one of the two away"
        } else if is_numbered_copy(file, &files) {
            "is a copy of the file that has the plain name; move one of the two away"
        } else {
            continue;
        };
        return Err(DataError::bad_input(&file.path, problem));
    }
    let is_copy = |file: &InputFile| {
        let is_editors = file.extension().strip_suffix('~').is_some_and(|it| is_among(it, DATA_SUFFIXES));
        file.path != place && (is_editors || follows_data_suffix(file, COPY_SUFFIXES))
    };
    let (copies, files): (Vec<_>, _) = files.into_iter().partition(is_copy);
    copies.iter().for_each(|file| on_skip(&file.path, "a backup or a temporary copy"));
    Ok(files)
}

/// Data sets are often published in several formats. Reading two would also train on what is held out.
pub(super) fn refuse_conversions(files: &[InputFile], field: Option<Named>) -> Result<(), DataError> {
    let first = |file| -> Result<Option<Value>, DataError> {
        Ok(records::read(file, field, &NO_LEDGER, &|_| ()).next().transpose()?.map(
            |(_, record)| match record {
                Record::Document(text) => String::from_utf8_lossy(&text).into(),
                Record::Conversation(it) => serde_json::from_str::<Value>(&it.json)
                    .map_or(it.json.into(), |mut record| record[it.field].take()),
                Record::Tokens(samples) => samples.into_iter().flatten().map(|it| it.0).collect(),
            },
        ))
    };
    let mut by_stem = BTreeMap::new();
    for file in files.iter().filter(|file| file.format != Format::Text) {
        let plain = if file.suffix().1 { file.path.with_extension("") } else { file.path.clone() };
        if is_among(&file.suffix().0, DATA_SUFFIXES)
            && let Some(other) = by_stem.insert(plain.with_extension(""), file)
            && first(file)?.zip(first(other)?).is_some_and(|(one, other)| one == other)
        {
            let problem = format!("is {} in another format; move one of the two away", other.path.display());
            return Err(DataError::bad_input(&file.path, problem));
        }
    }
    Ok(())
}

/// As a browser or a file manager names one, such as `a (1).jsonl`. Its size and its beginning must be the other's too.
fn is_numbered_copy(file: &InputFile, files: &[InputFile]) -> bool {
    static MARK: LazyLock<Regex> = LazyLock::new(|| {
        Regex::new(r"(?i)(?:[ _-]+copy(?: \d+| \(\d+\))?| ?\((?:\d+|copy)\))(\.|$)|\.\d$|^copy of ")
            .expect("the pattern is constant")
    });
    let name = file.path.file_name().unwrap_or_default().to_string_lossy();
    let Cow::Owned(plain) = MARK.replace(&name, "$1") else { return false };
    let plain = file.path.with_file_name(plain);
    let beginning = |file: &InputFile| {
        let mut bytes = Vec::new();
        file.open(&|_| ()).and_then(|it| it.take(COMPARED_BYTES).read_to_end(&mut bytes)).ok().map(|_| bytes)
    };
    let is_data = is_among(&file.suffix().0, DATA_SUFFIXES) || follows_data_suffix(file, &file.extension());
    let other = files.binary_search_by(|it| it.path.cmp(&plain)).map(|at| &files[at]);
    other.is_ok_and(|other| is_data && other.bytes == file.bytes && beginning(other) == beginning(file))
}

/// As in `a.jsonl.part`.
fn follows_data_suffix(file: &InputFile, suffixes: &str) -> bool {
    let inner =
        || file.path.with_extension("").extension().unwrap_or_default().to_string_lossy().to_lowercase();
    is_among(&file.extension(), suffixes) && is_among(&inner(), DATA_SUFFIXES)
}

fn is_hub_blob(path: &Path) -> bool {
    let repository = path.parent().filter(|it| it.ends_with("blobs")).and_then(|it| it.parent()?.file_name());
    repository.is_some_and(|it| it.as_encoded_bytes().starts_with(b"datasets--"))
}
