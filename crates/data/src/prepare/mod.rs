//! From folders of text, JSONL and Parquet to a data set.
//!
//! - The result depends on the files' contents and relative paths, and not on the number of cores.
//! - Memory is bounded, whatever the size of the corpus or of a file: one thread reads and cuts
//!   the text into pieces, while all others tokenize the pieces before.

mod files;
mod pieces;
mod text;
mod tokenizer;

use std::path::{Path, PathBuf};
use std::sync::mpsc;
use std::thread;

use rayon::prelude::*;

use self::files::InputFile;
use self::pieces::Pieces;
use self::tokenizer::Tokenizer;
use crate::{DataError, Dataset, DatasetWriter, writer};

/// Text that a BPE is trained on, over all sources.
const SAMPLE_BYTES: usize = 24 << 20;
/// The sample takes at least this much of each file that it visits.
const SAMPLE_FILE_BYTES_MIN: usize = 64 << 10;
const PIECES_PER_THREAD: usize = 8;

/// What to prepare.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// Each source's name, and its folder or single file.
    pub sources: Vec<(String, PathBuf)>,
    /// How text becomes tokens.
    pub vocabulary: Vocabulary,
    /// The field of a JSONL record, or the column of a Parquet file, that holds the text.
    pub field: String,
    /// Follows each file and record that does not already end with it.
    pub separator: String,
}

/// How text becomes tokens.
#[derive(Clone, Debug)]
pub enum Vocabulary {
    /// 256 is bytes; more is a byte-level BPE, trained on an equal sample of each source.
    Size(usize),
    /// A `tokenizer.json`.
    File(PathBuf),
}

/// What [`prepare`] is doing.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// A file is left out, because it is not text.
    Skipped(&'a Path),
    /// A BPE is being trained.
    Training,
    /// Tokenizing begins, with this many bytes of input files ahead.
    Tokenizing(u64),
    /// This many more bytes of input files have been read.
    Read(u64),
}

/// Writes the data set that `recipe` describes to `out`.
pub fn prepare(
    out: &Path,
    recipe: &Recipe,
    report: &(dyn Fn(Progress) + Sync),
) -> Result<Dataset, DataError> {
    writer::check_names(recipe.sources.iter().map(|(name, _)| name.as_str()))?;
    let mut sources = Vec::new();
    for (name, folder) in &recipe.sources {
        sources.push((name, files::list(folder, &|path| report(Progress::Skipped(path)))?));
    }
    sources.sort_by_key(|(name, _)| *name);
    let tokenizer = match &recipe.vocabulary {
        Vocabulary::File(path) => Tokenizer::load(path)?,
        Vocabulary::Size(256) => Tokenizer::bytes(),
        Vocabulary::Size(vocab) => {
            report(Progress::Training);
            let samples =
                sources.iter().map(|(_, files)| sample(files, recipe, SAMPLE_BYTES / sources.len()));
            Tokenizer::train(*vocab, &samples.collect::<Result<Vec<_>, _>>()?.concat())?
        }
    };
    let mut writer = DatasetWriter::create(out, tokenizer.vocab, &tokenizer.json)?;
    report(Progress::Tokenizing(sources.iter().flat_map(|(_, files)| files).map(|file| file.bytes).sum()));
    let on_read = |bytes| report(Progress::Read(bytes));
    for (name, files) in &sources {
        let text = files.iter().flat_map(|file| text::read(file, recipe, &on_read));
        thread::scope(|scope| {
            let (sender, receiver) = mpsc::sync_channel(1);
            scope.spawn(move || send_in_bundles(Pieces::new(text), &sender));
            writer.add_source(name, receiver.into_iter().map(|bundle| tokenize(&tokenizer, &bundle?)))
        })?;
    }
    writer.finish()
}

type Bundle = Result<Vec<Vec<u8>>, DataError>;

fn send_in_bundles(
    mut pieces: impl Iterator<Item = Result<Vec<u8>, DataError>>,
    sender: &mpsc::SyncSender<Bundle>,
) {
    loop {
        let bundle: Bundle = pieces.by_ref().take(PIECES_PER_THREAD * rayon::current_num_threads()).collect();
        let more = bundle.as_ref().is_ok_and(|pieces| !pieces.is_empty());
        if sender.send(bundle).is_err() || !more {
            return;
        }
    }
}

fn tokenize(tokenizer: &Tokenizer, pieces: &[Vec<u8>]) -> Result<Vec<u32>, DataError> {
    let runs: Result<Vec<_>, _> = pieces.par_iter().map(|piece| tokenizer.encode(piece)).collect();
    Ok(runs?.concat())
}

/// About `budget_bytes` of a source: all of a small one, or else the starts of evenly spaced files.
fn sample(files: &[InputFile], recipe: &Recipe, budget_bytes: usize) -> Result<Vec<String>, DataError> {
    let total_bytes: u64 = files.iter().map(|file| file.bytes).sum();
    let per_file_bytes = (total_bytes as usize / files.len()).clamp(1, SAMPLE_FILE_BYTES_MIN);
    let chosen = files.iter().step_by((files.len() * per_file_bytes).div_ceil(budget_bytes));
    // Smallest first, so that what they leave of the budget goes to the larger ones.
    let mut chosen: Vec<_> = chosen.collect();
    chosen.sort_by_key(|file| file.bytes);
    let (mut texts, mut taken_bytes) = (Vec::new(), 0);
    for (index, file) in chosen.iter().enumerate() {
        let until_bytes = taken_bytes + budget_bytes.saturating_sub(taken_bytes) / (chosen.len() - index);
        let mut pieces = Pieces::new(text::read(file, recipe, &|_| ()));
        while taken_bytes < until_bytes
            && let Some(piece) = pieces.next().transpose()?
        {
            taken_bytes += piece.len();
            texts.push(String::from_utf8_lossy(&piece).into_owned());
        }
    }
    Ok(texts)
}
