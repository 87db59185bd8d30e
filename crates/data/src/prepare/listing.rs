//! Which files a `--source` names. A folder and a copy of it on S3 give the same files in the same order.

use std::ffi::OsStr;
use std::io;
use std::path::{Path, PathBuf};

use walkdir::{DirEntry, WalkDir};

use super::files::{Format, InputFile};
use crate::s3::Object;
use crate::{DataError, is_s3};

#[derive(Default)]
pub(super) struct Listing {
    /// Sorted by path.
    pub files: Vec<InputFile>,
    /// The files and folders that were left out for their names.
    pub hidden: Vec<PathBuf>,
    /// The folders whose parents were not listed: the source itself, and links.
    roots: Vec<PathBuf>,
}

impl Listing {
    /// Whether all of `folder` was listed.
    pub fn covers(&self, folder: &Path) -> bool {
        self.roots.iter().any(|root| folder.starts_with(root))
    }

    /// Only these can be part of a table whose log lies outside the source.
    pub fn roots_with_parquet(&self) -> impl Iterator<Item = &Path> {
        self.roots.iter().map(PathBuf::as_path).filter(|root| {
            let after = &self.files[self.files.partition_point(|it| it.path.as_path() <= *root)..];
            after.iter().take_while(|it| it.path.starts_with(root)).any(|it| it.format == Format::Parquet)
        })
    }
}

/// What is at `place`. `on_skip` hears of each file that is left out and not hidden, and why.
pub(super) fn list(place: &Path, on_skip: &dyn Fn(&Path, &str)) -> Result<Listing, DataError> {
    if is_s3(place) { list_s3(place) } else { list_local(place, on_skip) }
}

/// The files of a folder that the user has not named. It need not exist, and they need not have access to it.
pub(super) fn outside(folder: &Path) -> Result<Vec<InputFile>, DataError> {
    match list(folder, &|_, _| ()) {
        Err(error) if error.is_outage() => Err(error),
        listing => Ok(listing.unwrap_or_default().files),
    }
}

/// The full paths of `folder`, with and without links. Each comes with what is left of it without partitions such as `day=1`.
pub(super) fn above_partitions(folder: &Path) -> Vec<(PathBuf, PathBuf)> {
    let mut paths = if is_s3(folder) {
        vec![crate::canonical_s3_url(folder)]
    } else {
        vec![folder.canonicalize().ok(), std::path::absolute(folder).ok()]
    };
    paths.dedup();
    let is_partition = |it: &Path| it.file_name().is_some_and(|name| name.as_encoded_bytes().contains(&b'='));
    let with_above = |path: PathBuf| {
        let above = path.ancestors().find(|it| !is_partition(it))?.to_owned();
        Some((path, above))
    };
    paths.into_iter().flatten().filter_map(with_above).collect()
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

fn list_local(place: &Path, on_skip: &dyn Fn(&Path, &str)) -> Result<Listing, DataError> {
    if !place.is_dir() {
        let files: Vec<_> = single_files(place).into_iter().filter(|path| path.is_file()).collect();
        return if files.is_empty() {
            Err(absent(place))
        } else {
            let files = files.into_iter().map(InputFile::local).collect::<Result<_, _>>()?;
            Ok(Listing { files, ..Listing::default() })
        };
    }
    let walk = WalkDir::new(place).follow_links(true).sort_by_file_name().into_iter();
    let (mut files, mut hidden, mut roots) = (Vec::new(), Vec::new(), Vec::new());
    let is_shown = |entry: &DirEntry| {
        let is_shown = entry.depth() == 0 || !is_hidden(entry.file_name());
        if !is_shown {
            hidden.push(entry.path().to_owned());
        }
        is_shown
    };
    for entry in walk.filter_entry(is_shown) {
        match entry {
            Ok(entry) if entry.file_type().is_file() => files.push(InputFile::local(entry.into_path())?),
            Ok(entry) if entry.depth() == 0 || entry.path_is_symlink() => roots.push(entry.into_path()),
            Ok(_) => {}
            Err(error) if is_broken_link(&error) => on_skip(error.path().unwrap_or(place), "a broken link"),
            Err(error) => return Err(DataError::bad_input(place, format!("cannot be listed: {error}"))),
        }
    }
    Ok(Listing { files, hidden, roots })
}

fn is_broken_link(error: &walkdir::Error) -> bool {
    error.loop_ancestor().is_some()
        || error.io_error().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn list_s3(place: &Path) -> Result<Listing, DataError> {
    let mut objects = Object::list(place)?;
    let (depth, mut hidden) = (place.iter().count(), Vec::new());
    objects.retain(|object| {
        let url = object.url();
        let first_hidden = url.iter().skip(depth).position(is_hidden);
        hidden.extend(first_hidden.map(|at| PathBuf::from_iter(url.iter().take(depth + at + 1))));
        first_hidden.is_none()
    });
    if objects.is_empty() {
        for url in single_files(place) {
            objects.extend(Object::find(&url)?);
        }
    }
    let mut files: Vec<_> = objects.into_iter().map(InputFile::on_s3).collect();
    // Paths compare part by part, as a walk of folders does. S3 compares whole names.
    files.sort_by(|a, b| a.path.cmp(&b.path));
    if files.is_empty() {
        Err(absent(place))
    } else {
        Ok(Listing { files, hidden, roots: vec![place.to_owned()] })
    }
}
