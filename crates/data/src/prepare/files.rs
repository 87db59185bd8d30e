//! Which files make up a source, in which order, and how each is opened.

use std::fs::File;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use walkdir::WalkDir;

use crate::DataError;

/// As for git, a file is binary if it has a zero byte this early.
const SNIFF_BYTES: u64 = 8000;

#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(super) enum Format {
    Text,
    Jsonl,
    Parquet,
}

#[derive(Clone, Debug)]
pub(super) struct InputFile {
    pub path: PathBuf,
    pub bytes: u64,
    pub format: Format,
}

/// The files under `folder`, by path, without hidden and binary ones.
pub(super) fn list(folder: &Path, on_skip: &dyn Fn(&Path)) -> Result<Vec<InputFile>, DataError> {
    if !folder.exists() {
        return Err(DataError::bad_input(
            folder,
            "does not exist; give --source a folder of text, JSONL or Parquet",
        ));
    }
    let walk = WalkDir::new(folder).follow_links(true).sort_by_file_name().into_iter();
    let mut files = Vec::new();
    for entry in walk
        .filter_entry(|entry| entry.depth() == 0 || !entry.file_name().as_encoded_bytes().starts_with(b"."))
    {
        let entry = match entry {
            Ok(entry) => entry,
            Err(error) if is_broken_link(&error) => {
                on_skip(error.path().unwrap_or(folder));
                continue;
            }
            Err(error) => return Err(DataError::bad_input(folder, format!("cannot be listed: {error}"))),
        };
        if !entry.file_type().is_file() {
            continue;
        }
        let path = entry.into_path();
        let bytes = path.metadata().map_err(DataError::io(&path))?.len();
        let file = InputFile { format: format_of(&path), path, bytes };
        if file.format == Format::Text && file.is_binary()? {
            on_skip(&file.path);
        } else if bytes > 0 {
            files.push(file);
        }
    }
    if files.is_empty() {
        return Err(DataError::bad_input(
            folder,
            "holds no text, JSONL or Parquet files; name another folder",
        ));
    }
    Ok(files)
}

fn is_broken_link(error: &walkdir::Error) -> bool {
    error.loop_ancestor().is_some()
        || error.io_error().is_some_and(|error| error.kind() == io::ErrorKind::NotFound)
}

fn format_of(path: &Path) -> Format {
    let name = path.to_string_lossy().to_lowercase();
    let inner = name.trim_end_matches(".gz").trim_end_matches(".zst");
    // Corpora such as C4 ship JSON lines as `.json.gz`, while a plain `.json` is usually one document.
    let compressed_json = inner != name && inner.ends_with(".json");
    if name.ends_with(".parquet") {
        Format::Parquet
    } else if inner.ends_with(".jsonl") || inner.ends_with(".ndjson") || compressed_json {
        Format::Jsonl
    } else {
        Format::Text
    }
}

impl InputFile {
    /// The file's bytes, decompressed. `on_read` hears how many are taken from the disk.
    pub fn open<'a>(&self, on_read: &'a (dyn Fn(u64) + Sync)) -> io::Result<Box<dyn Read + Send + 'a>> {
        let file = Reporting { file: File::open(&self.path)?, on_read };
        let extension = self.path.extension().map(|extension| extension.to_string_lossy().to_lowercase());
        Ok(match extension.as_deref() {
            Some("gz") => Box::new(flate2::read::MultiGzDecoder::new(file)),
            Some("zst") => Box::new(zstd::Decoder::new(file)?),
            _ => Box::new(file),
        })
    }

    pub fn unreadable(&self, error: impl std::fmt::Display) -> DataError {
        DataError::bad_input(&self.path, format!("cannot be read ({error}); repair it, or move it away"))
    }

    fn is_binary(&self) -> Result<bool, DataError> {
        let mut start = Vec::new();
        let read = self.open(&|_| ()).and_then(|file| file.take(SNIFF_BYTES).read_to_end(&mut start));
        read.map(|_| start.contains(&0)).map_err(|error| self.unreadable(error))
    }
}

struct Reporting<'a> {
    file: File,
    on_read: &'a (dyn Fn(u64) + Sync),
}

impl Read for Reporting<'_> {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        self.file.read(buffer).inspect(|bytes| (self.on_read)(*bytes as u64))
    }
}
