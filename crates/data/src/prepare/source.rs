//! Which files make up a source, in which order, and whether they hold text, conversations or tokens.
//!
//! A folder and a copy of it on S3 give the same files in the same order.

use std::ffi::OsStr;
use std::io::{self, Read};
use std::path::{Path, PathBuf};

use rayon::prelude::*;
use walkdir::WalkDir;

use super::files::{Format, InputFile};
use super::records::{self, Record};
use super::token_arrays::TokenArray;
use crate::s3::Object;
use crate::{DataError, is_s3};

/// As for git, a file is binary if it has a zero byte this early.
const SNIFF_BYTES: u64 = 8000;
const CHECKED_BYTES_AT_ONCE: u64 = 1 << 20;

pub(super) enum Source {
    Text(Vec<InputFile>),
    Chat(Vec<InputFile>),
    Tokens(Vec<TokenArray>),
}

impl Source {
    /// Looks at what is under `place`. `on_skip` hears of each file that is left out, and why.
    /// With `needs_utf8`, that includes every text file in another encoding.
    pub fn find(
        place: &Path,
        field: Option<&str>,
        needs_utf8: bool,
        on_skip: &dyn Fn(&Path, &str),
    ) -> Result<Self, DataError> {
        let mut files = if is_s3(place) { list_s3(place)? } else { list_local(place, on_skip)? };
        let arrays = if is_tokenized(&files) { TokenArray::take_from(&mut files)? } else { Vec::new() };
        if !arrays.is_empty() {
            // Such a folder often has the corpus that the tokens were made from, too.
            files.iter().for_each(|file| on_skip(&file.path, "the source has token files"));
            return Ok(Self::Tokens(arrays));
        }
        let (empty, files): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| file.bytes == 0);
        if let Some(file) = empty.iter().find(|file| file.has_header()) {
            return Err(file.unreadable("it has no bytes, as after a download that failed"));
        }
        let reasons: Vec<_> = files.par_iter().map(|file| reason_to_skip(file, needs_utf8)).collect();
        let mut readable = Vec::new();
        for (file, reason) in files.into_iter().zip(reasons) {
            match reason? {
                Some(reason) => on_skip(&file.path, &reason),
                None => readable.push(file),
            }
        }
        // These come last, so that they do not crowd out the others where only a few are named.
        empty.iter().for_each(|file| on_skip(&file.path, "empty"));
        if readable.is_empty() {
            let problem =
                "holds no text, JSONL, Parquet, .npy, or Megatron .bin with its .idx; name another folder";
            return Err(DataError::bad_input(place, problem));
        }
        if !starts_with_conversation(&readable, field)? {
            return Ok(Self::Text(readable));
        }
        let (plain, chat): (Vec<_>, _) = readable.into_iter().partition(|file| file.format() == Format::Text);
        plain.iter().for_each(|file| on_skip(&file.path, "the source has conversations"));
        Ok(Self::Chat(chat))
    }

    /// The first file with records, if it was taken for text although it has conversations too.
    pub fn file_with_both_kinds(&self) -> Option<&Path> {
        let Self::Text(files) = self else { return None };
        let file = files.iter().find(|file| file.format() != Format::Text)?;
        let has_both = starts_with_conversation(std::slice::from_ref(file), Some(records::MESSAGES_FIELD));
        has_both.is_ok_and(|it| it).then_some(&file.path)
    }

    /// The bytes of its files.
    pub fn bytes(&self) -> u64 {
        match self {
            Self::Text(files) | Self::Chat(files) => files.iter().map(|file| file.bytes).sum(),
            Self::Tokens(arrays) => arrays.iter().map(TokenArray::bytes).sum(),
        }
    }
}

/// A Megatron folder often holds its JSONL too, and a corpus of text may have a stray array.
fn is_tokenized(files: &[InputFile]) -> bool {
    let is = |file: &InputFile, extensions: &[&str]| {
        file.path.extension().is_some_and(|found| extensions.iter().any(|extension| found == *extension))
    };
    let has_index = files.iter().any(|file| is(file, &["idx"]));
    let (arrays, others): (Vec<_>, Vec<_>) = files.iter().partition(|file| is(file, &["npy", "bin", "idx"]));
    let text = others.into_iter().filter(|file| !has_index || file.format() == Format::Text);
    arrays.iter().map(|file| file.bytes).sum::<u64>() > text.map(|file| file.bytes).sum()
}

fn starts_with_conversation(files: &[InputFile], field: Option<&str>) -> Result<bool, DataError> {
    let structured = files.iter().filter(|file| file.format() != Format::Text);
    let first = structured.flat_map(|file| records::read(file, field, &|_| ())).next().transpose()?;
    Ok(matches!(first, Some((_, Record::Conversation(_)))))
}

/// A text file has to be read to its end to know that it is UTF-8.
fn reason_to_skip(file: &InputFile, needs_utf8: bool) -> Result<Option<String>, DataError> {
    if file.format() != Format::Text {
        return Ok(None);
    }
    let mut reader = file.open(&|_| ()).map_err(|error| file.unreadable(error))?;
    let mut read = |bytes: u64, unchecked: &mut Vec<u8>| {
        reader.by_ref().take(bytes).read_to_end(unchecked).map_err(|error| file.unreadable(error))
    };
    let (mut unchecked, mut checked_bytes) = (Vec::new(), 0);
    read(SNIFF_BYTES, &mut unchecked)?;
    if unchecked.contains(&0) {
        return Ok(Some("not text".into()));
    }
    let mut is_done = !needs_utf8;
    while !is_done {
        is_done = read(CHECKED_BYTES_AT_ONCE, &mut unchecked)? == 0;
        let error = str::from_utf8(&unchecked).err();
        let valid_bytes = error.map_or(unchecked.len(), |error| error.valid_up_to());
        checked_bytes += valid_bytes;
        // The rest of a character may be in the next bytes.
        if error.is_some_and(|error| error.error_len().is_some() || is_done) {
            return Ok(Some(format!("not UTF-8 at byte {checked_bytes}; convert it, or use --vocab 256")));
        }
        unchecked.drain(..valid_bytes);
    }
    Ok(None)
}

fn is_hidden(name: &OsStr) -> bool {
    name.as_encoded_bytes().starts_with(b".")
}

/// The files that a name which is no folder may mean: itself, or a Megatron pair by its prefix or either half.
fn single_files(place: &Path) -> Vec<PathBuf> {
    let name = place.to_string_lossy();
    match name.strip_suffix(".bin").or_else(|| name.strip_suffix(".idx")) {
        Some(prefix) => vec![format!("{prefix}.bin").into(), format!("{prefix}.idx").into()],
        None => vec![place.to_owned(), format!("{name}.bin").into(), format!("{name}.idx").into()],
    }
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
