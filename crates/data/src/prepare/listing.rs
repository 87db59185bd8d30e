//! Which files a `--source` names. A folder and a copy of it on S3 give the same files in the same order.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use super::files::InputFile;
use crate::s3::Object;
use crate::{DataError, is_s3};

/// The files at `place`, sorted by path. `on_skip` hears of each that is left out and not hidden, and why.
pub(super) fn list(place: &Path, on_skip: &dyn Fn(&Path, &str)) -> Result<Vec<InputFile>, DataError> {
    if is_s3(place) { list_s3(place) } else { list_local(place, on_skip) }
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

/// The files that a name which is no folder may mean: itself, or a Megatron pair by its prefix or either half.
fn single_files(place: &Path) -> Vec<PathBuf> {
    let name = place.to_string_lossy();
    let halves =
        if name.ends_with(".BIN") || name.ends_with(".IDX") { [".BIN", ".IDX"] } else { [".bin", ".idx"] };
    let prefix = halves.iter().find_map(|half| name.strip_suffix(half));
    let pair = halves.map(|half| PathBuf::from(format!("{}{half}", prefix.unwrap_or(&name))));
    prefix.is_none().then(|| place.to_owned()).into_iter().chain(pair).collect()
}

fn absent(place: &Path) -> DataError {
    DataError::bad_input(place, "does not exist; give --source a folder of text, JSONL, Parquet or tokens")
}

fn list_local(place: &Path, on_skip: &dyn Fn(&Path, &str)) -> Result<Vec<InputFile>, DataError> {
    if !place.is_dir() {
        let files: Vec<_> = single_files(place).into_iter().filter(|path| path.is_file()).collect();
        return if files.is_empty() {
            Err(absent(place))
        } else {
            files.into_iter().map(InputFile::local).collect()
        };
    }
    let walk = WalkDir::new(place).follow_links(true).sort_by_file_name().into_iter();
    let mut files = Vec::new();
    for entry in walk.filter_entry(|entry| entry.depth() == 0 || !is_hidden(entry.file_name())) {
        match entry {
            Ok(entry) if entry.file_type().is_file() => files.push(InputFile::local(entry.into_path())?),
            Ok(_) => {}
            Err(error) if is_broken_link(&error) => on_skip(error.path().unwrap_or(place), "a broken link"),
            Err(error) => return Err(DataError::bad_input(place, format!("cannot be listed: {error}"))),
        }
    }
    Ok(files)
}

fn is_broken_link(error: &walkdir::Error) -> bool {
    error.loop_ancestor().is_some()
        || error.io_error().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn list_s3(place: &Path) -> Result<Vec<InputFile>, DataError> {
    let mut objects = Object::list(place)?;
    objects.retain(|object| !object.url().iter().skip(place.iter().count()).any(is_hidden));
    if objects.is_empty() {
        for url in single_files(place) {
            objects.extend(Object::find(&url)?);
        }
    }
    let mut files: Vec<_> = objects.into_iter().map(InputFile::on_s3).collect();
    // Paths compare part by part, as a walk of folders does. S3 compares whole names.
    files.sort_by(|a, b| a.path.cmp(&b.path));
    if files.is_empty() { Err(absent(place)) } else { Ok(files) }
}
