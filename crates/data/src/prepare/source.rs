//! Which of a source's files are its corpus, and whether they hold text, conversations or tokens.
//!
//! - The kind with the most bytes decides. Files that by their names only describe a corpus do not count.
//! - What lies beside a corpus never takes its place: if the corpus cannot be read, the source is refused.
//! - Every file that is left out is reported. See journal/decisions/data/finding-the-corpus.md.

use std::collections::BTreeSet;
use std::ops::Range;
use std::path::Path;

use rayon::prelude::*;

use super::account::NO_LEDGER;
use super::card::Chosen;
use super::files::{Format, InputFile};
use super::layouts::Named;
use super::records::{self, Record};
use super::sniff::{self, Contents};
use super::splits::{ALL, Splits};
use super::token_arrays::{TokenArray, is_megatron_index};
use crate::DataError;

/// Hadoop, Spark and Delta Lake keep unfinished parts, logs and past changes in these.
const WORKING_FOLDERS: &str = "_temporary _spark_metadata _delta_log _change_data _symlink_format_manifest";
/// In lower case and without a suffix, the files that describe a corpus.
const SIDE_NAMES: &str = "readme license licence copying notice citation changelog manifest metadata stats \
    checksums md5sums sha1sums sha256sums dataset_info dataset_infos dataset_dict tokenizer tokenizer_config \
    special_tokens_map vocab merges";
/// These lie beside records too, but a corpus of source code consists of them.
pub(super) const SIDE_SUFFIXES: &str = "metadata index idx log lock crc md5 sha1 sha256 yaml yml toml py sh";
/// Binary files that hold a corpus, in formats that are not read.
const FOREIGN_SUFFIXES: &str = "ds bin tokens npz npy pt pkl h5 arrow feather avro orc mds tfrecord tfrecords xlsx xz bz2 lz4 br zip 7z tar tgz";
/// Any binary files are taken for the corpus if they have this many times the bytes of a slight text.
const BINARY_PER_TEXT_MAX: u64 = 100;
/// Of what is taken for a side file although its name does not say so.
const SIDE_FILE_BYTES_MAX: u64 = 64 << 10;
/// Of a table, such as those for training, validation and tests.
const SPLITS_MAX: usize = 4;
const LFS_POINTER_START: &[u8] = b"version https://git-lfs.github.com/spec/";
const LFS_POINTER_BYTES: Range<u64> = 120..1024;
const FORMATS: &str = "text, JSON, CSV, TSV, Parquet, .npy, or Megatron .bin with its .idx";

pub(super) enum Source {
    Text(Vec<InputFile>),
    Chat(Vec<InputFile>),
    Tokens(Vec<TokenArray>),
    TokenRows(Vec<InputFile>),
}

impl Source {
    /// Looks at what is under `place`. `on_skip` hears of each file that is left out, and why.
    /// With `needs_utf8`, that includes every text file in another encoding.
    pub fn find(
        place: &Path,
        field: Option<Named>,
        split: Option<&str>,
        needs_utf8: bool,
        on_skip: &dyn Fn(&Path, &str),
    ) -> Result<Self, DataError> {
        let files = super::delta::without_outdated(super::listing::list(place, on_skip)?, on_skip)?;
        let files = without_working_folders(place, files, on_skip);
        let files = super::leftovers::without_leftovers(place, files, on_skip)?;
        let Chosen { mut files, names_splits } =
            super::card::choose(files, Splits { place, asked: split, on_skip })?;
        let asked = if names_splits.is_some() { split } else { Some(ALL) };
        let splits = Splits { place: names_splits.as_deref().unwrap_or(place), asked, on_skip };
        files.par_iter().map(refuse_lfs_pointer).find_first(Result::is_err).transpose()?;
        let arrays =
            if is_tokenized(&files)? { TokenArray::take_from(place, &mut files)? } else { Vec::new() };
        if !arrays.is_empty() {
            files.iter().for_each(|file| on_skip(&file.path, "the source has token files"));
            return Ok(Self::Tokens(splits.choose(arrays, |it| &it.file.path, false)?));
        }
        let (empty, mut files): (Vec<_>, Vec<_>) = files.into_iter().partition(|file| file.bytes == 0);
        if let Some(file) = empty.iter().find(|file| file.has_header()) {
            return Err(file.unreadable("it has no bytes, as after a download that failed"));
        }
        // Collected in two steps, so that the error is the first one on any number of cores.
        let contents: Vec<_> = files.par_iter_mut().map(|file| sniff::contents(file, field)).collect();
        let contents = contents.into_iter().collect::<Result<Vec<_>, _>>()?;
        let (binary, others): (Vec<_>, _) =
            files.into_iter().zip(contents).partition(|(_, contents)| matches!(contents, Contents::Binary));
        let mut unreadable = Vec::from_iter(binary.into_iter().map(|(file, _)| file));
        unreadable.iter().for_each(|file| on_skip(&file.path, "not text"));

        let files = choose(others, field.is_some(), !unreadable.is_empty(), on_skip)?;
        let of_records: u64 = files.iter().filter(|it| it.format != Format::Text).map(|it| it.bytes).sum();
        let is_plain = of_records <= weight(files.iter().filter(|it| it.format == Format::Text));
        let (files, mut readable) = (splits.choose(files, |it| &it.path, is_plain)?, Vec::new());
        let check = |file: &InputFile| {
            if needs_utf8 && file.format == Format::Text {
                sniff::first_byte_not_utf8(file)
            } else {
                Ok(None)
            }
        };
        let bad_bytes: Vec<_> = files.par_iter().map(check).collect();
        for (file, bad_byte) in files.into_iter().zip(bad_bytes) {
            if let Some(byte) = bad_byte? {
                on_skip(&file.path, &format!("not UTF-8 at byte {byte}; convert it, or use --vocab 256"));
                unreadable.push(file);
            } else {
                readable.push(file);
            }
        }
        // These come last, so that they do not crowd out the others where only a few are named.
        empty.iter().for_each(|file| on_skip(&file.path, "empty"));
        check_is_the_corpus(place, &readable, &unreadable)?;
        super::leftovers::refuse_conversions(&readable, field)?;
        let (kind, source): (_, fn(_) -> _) = match first_record(&readable, field)? {
            Some(Record::Conversation(_)) => ("conversations", Self::Chat),
            Some(Record::Tokens(_)) => ("token ids", Self::TokenRows),
            _ => return Ok(Self::Text(readable)),
        };
        let (plain, records): (Vec<_>, _) =
            readable.into_iter().partition(|file| file.format == Format::Text);
        if field.is_none() && weight(plain.iter()) > records.iter().map(|file| file.bytes).sum() {
            let problem = format!(
                "has {kind}, but most of its source is plain text; give --source such files alone, or move it away to read the text"
            );
            return Err(DataError::bad_input(&records[0].path, problem));
        }
        plain.iter().for_each(|file| on_skip(&file.path, &format!("the source has {kind}")));
        Ok(source(records))
    }

    /// The files that are read.
    pub fn files(&self) -> Vec<&InputFile> {
        match self {
            Self::Text(files) | Self::Chat(files) | Self::TokenRows(files) => files.iter().collect(),
            Self::Tokens(arrays) => arrays.iter().map(|array| &array.file).collect(),
        }
    }
}

pub(super) fn is_among(word: &str, words: &str) -> bool {
    words.split_whitespace().any(|it| it == word)
}

pub(super) fn has_side_name(path: &Path) -> bool {
    let stem = path.file_stem().unwrap_or_default().to_string_lossy().to_lowercase();
    // Hadoop and Spark write `_SUCCESS` and the like.
    is_among(&stem, SIDE_NAMES) || (stem.starts_with('_') && path.extension().is_none())
}

/// The bytes of those files that may be part of a corpus.
fn weight<'a>(files: impl Iterator<Item = &'a InputFile>) -> u64 {
    files.filter(|file| !has_side_name(&file.path)).map(|file| file.bytes).sum()
}

/// A Megatron folder often holds the records that it was made from, and a corpus of text may have a stray array.
fn is_tokenized(files: &[InputFile]) -> Result<bool, DataError> {
    let (arrays, others): (Vec<_>, Vec<_>) =
        files.iter().partition(|file| is_among(&file.extension(), "npy bin idx"));
    if arrays.is_empty() {
        return Ok(false);
    }
    let (indices, arrays): (Vec<_>, Vec<_>) = arrays.into_iter().partition(|file| file.extension() == "idx");
    let bins = arrays.iter().filter(|file| file.extension() == "bin");
    let stems = BTreeSet::from_iter(bins.map(|file| file.path.with_extension("")));
    // An index without a `.bin` is one of lines, unless it has Megatron's header.
    let mut of_tokens = Vec::new();
    for &file in &indices {
        if stems.contains(&file.path.with_extension("")) || is_megatron_index(file)? {
            of_tokens.push(file);
        }
    }
    let text = weight(others.into_iter().filter(|file| of_tokens.is_empty() || is_plain(file)));
    if arrays.iter().chain(&of_tokens).map(|file| file.bytes).sum::<u64>() > text {
        return Ok(true);
    }
    let problem =
        "is a Megatron data set among larger text files; give --source either this file or the text alone";
    for file in indices {
        if is_megatron_index(file)? {
            return Err(DataError::bad_input(&file.path, problem));
        }
    }
    Ok(false)
}

fn refuse_lfs_pointer(file: &InputFile) -> Result<(), DataError> {
    if LFS_POINTER_BYTES.contains(&file.bytes) && file.starts_with(LFS_POINTER_START)? {
        let problem = "is only a pointer of Git LFS; fetch its contents with `git lfs pull`, or move it away";
        return Err(DataError::bad_input(&file.path, problem));
    }
    Ok(())
}

fn without_working_folders(
    place: &Path,
    files: Vec<InputFile>,
    on_skip: &dyn Fn(&Path, &str),
) -> Vec<InputFile> {
    let (working, files): (Vec<_>, _) = files.into_iter().partition(|file| {
        let mut folders = file.path.parent().into_iter().flatten().skip(place.iter().count());
        folders.any(|name| is_among(&name.to_string_lossy(), WORKING_FOLDERS))
    });
    working
        .iter()
        .for_each(|file| on_skip(&file.path, "in a working folder of the program that wrote the source"));
    files
}

/// Whether its name does not suggest records.
fn is_plain(file: &InputFile) -> bool {
    file.format == Format::Text && !is_among(&file.suffix().0, "json csv tsv")
}

/// Tables come as a few splits or as large shards, and documents as many small files.
fn tell_objects_from_tables(files: Vec<(InputFile, Contents)>) -> Vec<(InputFile, Contents)> {
    let is_small = |file: &InputFile| file.bytes <= SIDE_FILE_BYTES_MAX;
    let unclear =
        files.iter().filter(|(file, it)| is_small(file) && matches!(it, Contents::ObjectOrTable(_)));
    let are_many = unclear.count() > SPLITS_MAX;
    let tell = |(file, contents)| match contents {
        Contents::ObjectOrTable(error) if are_many && is_small(&file) => (file, Contents::Object(error)),
        Contents::ObjectOrTable(error) => (file, Contents::OtherTable(error)),
        contents => (file, contents),
    };
    files.into_iter().map(tell).collect()
}

/// The files to read, each with the format to read it in.
fn choose(
    files: Vec<(InputFile, Contents)>,
    has_field: bool,
    has_binary: bool,
    on_skip: &dyn Fn(&Path, &str),
) -> Result<Vec<InputFile>, DataError> {
    let files = tell_objects_from_tables(files);
    let of_kind =
        |is: fn(&Contents) -> bool| files.iter().filter(move |(_, it)| is(it)).map(|(file, _)| file);
    let records: u64 =
        of_kind(|it| matches!(it, Contents::Records | Contents::Table)).map(|it| it.bytes).sum();
    let other_tables = weight(of_kind(|it| matches!(it, Contents::OtherTable(_))));
    let objects = weight(of_kind(|it| matches!(it, Contents::Object(_))));
    let text = weight(of_kind(|it| matches!(it, Contents::Text)));
    // Without a field to look for, a folder of JSON objects is one of documents. But one object alone is a table of some shape.
    let counted = of_kind(|it| matches!(it, Contents::Object(_))).filter(|it| !has_side_name(&it.path));
    let are_tables = has_field || text == 0 && !has_binary && counted.count() == 1;
    let (other_tables, text) =
        if are_tables { (other_tables + objects, text) } else { (other_tables, text + objects) };
    let is_of_records = records + other_tables > text;
    let mut chosen = Vec::new();
    for (file, contents) in files {
        let is_minor = || has_side_name(&file.path) || file.bytes < records / 10;
        match contents {
            Contents::Records => chosen.push(file),
            Contents::Table if is_of_records || has_field => chosen.push(file),
            Contents::OtherTable(error) | Contents::Object(error) if is_of_records => {
                // A shard that is damaged, or has other columns, must not pass for a side file.
                if !is_minor() || (file.bytes > SIDE_FILE_BYTES_MAX && !has_side_name(&file.path)) {
                    return Err(error);
                }
                on_skip(&file.path, "the source has records, and this file lacks their field");
            }
            Contents::Text
                if is_of_records
                    && (has_side_name(&file.path) || is_among(&file.suffix().0, SIDE_SUFFIXES)) =>
            {
                on_skip(&file.path, "the source has records");
            }
            _ => chosen.push(InputFile { format: Format::Text, ..file }),
        }
    }
    Ok(chosen)
}

/// Fails if the `readable` files only accompany the others.
fn check_is_the_corpus(
    place: &Path,
    readable: &[InputFile],
    unreadable: &[InputFile],
) -> Result<(), DataError> {
    if readable.is_empty() {
        return Err(DataError::bad_input(place, format!("holds no {FORMATS}; name another folder")));
    }
    let counts = |file: &&InputFile| file.format != Format::Text || !has_side_name(&file.path);
    let text: u64 = readable.iter().filter(counts).map(|file| file.bytes).sum();
    let is_foreign = |file: &&InputFile| is_among(&file.suffix().0, FOREIGN_SUFFIXES);
    let foreign = weight(unreadable.iter().filter(is_foreign));
    // Records or a longer text are a corpus beside any number of images or programs.
    let is_slight = text <= SIDE_FILE_BYTES_MAX && readable.iter().all(|file| file.format == Format::Text);
    let is_outweighed =
        foreign > text || (is_slight && weight(unreadable.iter()) / BINARY_PER_TEXT_MAX > text);
    let Some(largest) =
        unreadable.iter().max_by_key(|file| (is_foreign(file), file.bytes)).filter(|_| is_outweighed)
    else {
        return Ok(());
    };
    let problem = format!(
        "is mostly files that cannot be read, such as {}; convert them to {FORMATS}, or move them away if files such as {} \
         are the corpus",
        largest.path.display(),
        readable[0].path.display()
    );
    Err(DataError::bad_input(place, problem))
}

fn first_record(files: &[InputFile], field: Option<Named>) -> Result<Option<Record>, DataError> {
    let structured = files.iter().filter(|file| file.format != Format::Text);
    let first =
        structured.flat_map(|file| records::read(file, field, &NO_LEDGER, &|_| ())).next().transpose()?;
    Ok(first.map(|(_, record)| record))
}
