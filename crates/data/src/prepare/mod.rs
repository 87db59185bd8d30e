//! From text, conversations and token arrays, in folders or on S3, to a data set.
//!
//! - The result depends on the files' contents and relative paths, and not on the number of cores.
//! - Memory is bounded, whatever the size of the corpus or of a file: one thread reads and cuts
//!   the text into pieces, while all others tokenize the pieces before.

mod account;
mod card;
mod chat;
mod delta;
mod dialogue;
mod files;
mod jinja;
mod keys;
mod layouts;
mod leftovers;
mod listing;
mod one_object;
mod other_tables;
mod parquet_json;
mod pieces;
mod records;
mod sample;
mod scores;
mod sniff;
mod source;
mod spellings;
mod splits;
mod table;
mod template;
mod text;
mod token_arrays;
mod token_rows;
mod tokenizer;
mod tracers;
mod turns;
mod unread;

use std::fs::File;
use std::path::{Path, PathBuf};
use std::sync::{Arc, mpsc};
use std::{io, thread};

use rayon::prelude::*;

pub use self::account::Account;
use self::account::Ledger;
use self::chat::ChatEncoder;
use self::files::{Format, InputFile, OnRead};
use self::layouts::{Named, PAIRS};
use self::pieces::Pieces;
use self::source::Source;
use self::tokenizer::Tokenizer;
use crate::s3::Upload;
use crate::{DataError, Dataset, DatasetWriter, decoded, is_s3, writer};

const PIECES_PER_THREAD: usize = 8;

/// What to prepare.
#[derive(Clone, Debug)]
pub struct Recipe {
    /// Each source's name, and its folder, single file or `s3://` address.
    pub sources: Vec<(String, PathBuf)>,
    /// How text becomes tokens.
    pub vocabulary: Vocabulary,
    /// The field or column with the text or the messages. By default that of the one usual layout that a record fits.
    pub field: Option<String>,
    /// Which split of each source is read. By default `train`, or the only one. `all` reads every file.
    pub split: Option<String>,
    /// Follows each document that does not already end with it. By default the tokenizer's end-of-text token, or
    /// a newline if it has none.
    pub separator: Option<String>,
    /// A Jinja file, in place of the tokenizer's own chat template.
    pub chat_template: Option<PathBuf>,
}

impl Recipe {
    /// Only the vocabulary of bytes can hold other text as it is.
    fn needs_utf8(&self) -> bool {
        !matches!(self.vocabulary, Vocabulary::Size(256))
            && self.extended().is_none_or(|old| old.vocab() != 256)
    }

    fn named_field(&self) -> Option<Named<'_>> {
        let has_template = || match &self.vocabulary {
            _ if self.chat_template.is_some() => true,
            Vocabulary::Size(_) => false,
            Vocabulary::Dataset(old) => old.special_tokens().chat_template.is_some(),
            Vocabulary::File(path) | Vocabulary::FileWithoutToolUse(path) => {
                Tokenizer::read(path, None, None, true)
                    .is_ok_and(|it| it.special_tokens.chat_template.is_some())
            }
        };
        let name = self.field.as_deref()?;
        Some(Named { name, may_be_an_answer: PAIRS.iter().any(|it| it.1 == name) && has_template() })
    }

    fn extended(&self) -> Option<&Dataset> {
        if let Vocabulary::Dataset(old) = &self.vocabulary { Some(old) } else { None }
    }
}

impl Dataset {
    /// Tokens that came with their own mask have no template.
    fn has_conversations(&self) -> bool {
        self.has_loss_mask() && self.special_tokens().chat_template.is_some()
    }
}

/// How text becomes tokens.
#[derive(Clone, Debug)]
pub enum Vocabulary {
    /// 256 is bytes; more is a byte-level BPE, trained on an equal sample of each source. If all sources are
    /// tokenized already, this is only their bound.
    Size(usize),
    /// A `tokenizer.json`, or a folder that has one.
    File(PathBuf),
    /// The same, but the folder lacks its model's `tool_use` template, so conversations with tools are refused.
    FileWithoutToolUse(PathBuf),
    /// That of this data set, whose sources are all taken over too.
    Dataset(Arc<Dataset>),
}

/// What [`prepare`] is doing.
#[derive(Clone, Copy, Debug)]
pub enum Progress<'a> {
    /// A file is left out, for this reason.
    Skipped(&'a Path, &'a str),
    /// The source of this name consists of these files.
    Found(&'a str, &'a [&'a Path]),
    /// A BPE is being trained.
    Training,
    /// Tokenizing begins, with this many bytes of input files ahead.
    Tokenizing(u64),
    /// This many more bytes of input files have been read.
    Read(u64),
    /// The source of this name has been read.
    Accounted(&'a str, &'a Account),
    /// The finished data set is being copied to S3.
    Uploading,
}

/// Writes the data set that `recipe` describes to `out`, which is a folder or an `s3://` address.
pub fn prepare(
    out: &Path,
    recipe: &Recipe,
    report: &(dyn Fn(Progress) + Sync),
) -> Result<Dataset, DataError> {
    writer::check_names(recipe.sources.iter().map(|(name, _)| name.as_str()))?;
    let real_out = if is_s3(out) { crate::canonical_s3_url(out) } else { out.canonicalize().ok() };
    if recipe.extended().is_some_and(|old| Some(old.path()) == real_out.as_deref()) {
        let problem = "is the data set in --from, which stays as it is since jobs may read it; name a new folder to write";
        return Err(DataError::bad_input(out, problem));
    }
    let old_names = recipe.extended().map(Dataset::source_names).unwrap_or_default();
    if let Some((name, _)) = recipe.sources.iter().find(|(name, _)| old_names.contains(&name.as_str())) {
        return Err(DataError::invalid(
            format!("--source {name}"),
            "is a source of --from already; give it another name",
        ));
    }
    let upload = is_s3(out).then(|| Upload::start(out)).transpose()?;
    let mut sources = Vec::new();
    let (field, needs_utf8) = (recipe.named_field(), recipe.needs_utf8());
    for (name, place) in &recipe.sources {
        let on_skip = |path: &Path, reason: &str| report(Progress::Skipped(path, reason));
        let source = Source::find(place, field, recipe.split.as_deref(), needs_utf8, &on_skip)?;
        report(Progress::Found(name, &Vec::from_iter(source.files().iter().map(|file| &*file.path))));
        sources.push((name, source));
    }
    let mut files = sources.iter().flat_map(|(_, source)| source.files());
    if recipe.field.is_some() && files.all(|file| file.format == Format::Text) {
        let problem = "is for JSON, CSV, TSV and Parquet, and no source has such records; leave it out, or give each \
                       file the suffix of its format";
        return Err(DataError::invalid("--field", problem));
    }
    let has_chat = sources.iter().any(|(_, source)| matches!(source, Source::Chat(_)));
    sources.sort_by_key(|(name, _)| *name);
    let mut tokenizer =
        choose_tokenizer(recipe, field, &Vec::from_iter(sources.iter().map(|(_, it)| it)), report)?;
    tokenizer.special_tokens.eos_token.take_if(|_| !has_chat);
    if has_chat {
        recipe.extended().into_iter().try_for_each(|old| tokenizer.check_names_are_known(old))?;
        tokenizer.special_tokens.turn_openers = chat::turn_openers(&tokenizer)?;
    }
    if let Some(old) = recipe.extended().filter(|old| old.has_conversations() || !has_chat) {
        let given = tokenizer.special_tokens.chat_template.take().filter(|_| recipe.chat_template.is_some());
        tokenizer.special_tokens = old.special_tokens().clone();
        if given.is_some() && !old.has_conversations() {
            tokenizer.special_tokens.chat_template = given;
            tokenizer.special_tokens.tool_use_template = None;
        }
    }
    let make = |out: &Path| tokenize(out, recipe, field, &sources, &tokenizer, report);
    match upload {
        Some(upload) => {
            upload.finish(hash_inputs(recipe, &sources, &tokenizer), make, || report(Progress::Uploading))
        }
        None => make(out),
    }
}

/// Changes with anything that the data set depends on, without reading the sources.
fn hash_inputs(recipe: &Recipe, sources: &[(&String, Source)], tokenizer: &Tokenizer) -> blake3::Hash {
    let mut hasher = blake3::Hasher::new();
    let Recipe { sources: named, field, separator, .. } = recipe;
    let settings = (named, field, separator, recipe.extended().map(Dataset::digest), tokenizer.vocab);
    hasher
        .update(
            format!("{settings:?} {:?} {:?}", tokenizer.special_tokens, tokenizer.named_tokens).as_bytes(),
        )
        .update(&tokenizer.json);
    // Another build may tokenize differently.
    let program = std::env::current_exe().ok().and_then(|path| InputFile::local(path).ok());
    for file in sources.iter().flat_map(|(_, source)| source.files()).chain(&program) {
        hasher.update(format!("{:?} {} {}\n", file.path, file.bytes, file.version).as_bytes());
    }
    hasher.finalize()
}

fn tokenize(
    out: &Path,
    recipe: &Recipe,
    field: Option<Named>,
    sources: &[(&String, Source)],
    tokenizer: &Tokenizer,
    report: &(dyn Fn(Progress) + Sync),
) -> Result<Dataset, DataError> {
    let has_chat = sources.iter().any(|(_, source)| matches!(source, Source::Chat(_)));
    let refuses_tools =
        matches!(recipe.vocabulary, Vocabulary::FileWithoutToolUse(_)) && recipe.chat_template.is_none();
    let (chat, needs_utf8) =
        (has_chat.then(|| ChatEncoder::new(tokenizer, refuses_tools)).transpose()?, recipe.needs_utf8());
    let mut writer = DatasetWriter::create(out, tokenizer.vocab, &tokenizer.json)?;
    writer.set_special_tokens(tokenizer.special_tokens.clone());
    writer.set_named_tokens(tokenizer.named_tokens.clone());
    if tokenizer.has_exact_scores == Some(true) {
        writer.note_exact_scores();
    }
    recipe.extended().into_iter().try_for_each(|old| writer.add_sources_of(old))?;
    report(Progress::Tokenizing(
        sources.iter().flat_map(|(_, source)| source.files()).map(|file| file.bytes).sum(),
    ));
    let on_read: OnRead = &|bytes| report(Progress::Read(bytes));
    for (name, source) in sources {
        let ledger = Ledger::new();
        match source {
            Source::Text(files) => {
                let text = files.iter().flat_map(|file| {
                    text::read(
                        file,
                        field,
                        &ledger,
                        needs_utf8,
                        &tokenizer.separator,
                        tokenizer.document_mark(),
                        on_read,
                    )
                });
                let end_of_text = tokenizer.end_of_text().map(|token| token.text.as_str());
                let splits_between = |before: &[u8], after: &[u8]| tokenizer.splits_between(before, after);
                let pieces = pieces::in_documents(Pieces::new(text, end_of_text, Some(&splits_between)));
                encode_on_all_cores(
                    pieces,
                    |piece| tokenizer.encode(piece),
                    |runs| writer.add_source(name, runs),
                )
            }
            Source::Chat(files) => {
                let encoder = chat.as_ref().expect("there is an encoder if any source needs one");
                let conversations = files.iter().flat_map(|file| chat::read(file, field, &ledger, on_read));
                let write = |runs: Runs<_>| writer.add_conversations(name, runs);
                encode_on_all_cores(conversations, |conversation| encoder.encode(conversation), write)
            }
            Source::TokenRows(files) => {
                let end_of_text = tokenizer.end_of_text().map(|token| token.id);
                let mut ends = token_rows::Ends::new(end_of_text);
                let rows = files
                    .iter()
                    .flat_map(|file| token_rows::read(file, field, tokenizer.vocab, &ledger, on_read));
                let rows = rows.inspect(|row| row.iter().for_each(|row| ends.see(row)));
                if token_rows::has_mask(files, field)? {
                    writer.add_conversations(name, rows)?;
                    ends.check_mask(&ledger);
                } else {
                    writer.add_source(name, rows.map(|row| Ok(row?.into_iter().map(|it| it.0).collect())))?;
                    if !ends.are_marked(&ledger) {
                        writer.note_unmarked_ends();
                    }
                }
                Ok(())
            }
            Source::Tokens(arrays) => {
                writer.add_source(name, arrays.iter().flat_map(|array| array.read(tokenizer.vocab, on_read)))
            }
        }?;
        let account = ledger.close(recipe.split.as_deref());
        let account = account.map_err(|problem| DataError::invalid(format!("--source {name}"), problem))?;
        report(Progress::Accounted(name, &account));
    }
    writer.finish()
}

fn choose_tokenizer(
    recipe: &Recipe,
    field: Option<Named>,
    sources: &[&Source],
    report: &dyn Fn(Progress),
) -> Result<Tokenizer, DataError> {
    let read = |path: &PathBuf| {
        File::open(path).map(decoded).and_then(io::read_to_string).map_err(DataError::io(path))
    };
    let (separator, chat_template) =
        (recipe.separator.as_deref(), recipe.chat_template.as_ref().map(read).transpose()?);
    let tokenized =
        sources.iter().filter(|source| matches!(source, Source::Tokens(_) | Source::TokenRows(_))).count();
    match recipe.vocabulary {
        Vocabulary::File(ref path) | Vocabulary::FileWithoutToolUse(ref path) => Tokenizer::read(
            path,
            separator,
            chat_template,
            sources.iter().any(|it| matches!(it, Source::Chat(_))),
        ),
        Vocabulary::Dataset(ref old) => {
            Tokenizer::of_dataset(old, separator, chat_template, tokenized == sources.len())
        }
        Vocabulary::Size(256) => Ok(Tokenizer::bytes(separator, chat_template)),
        Vocabulary::Size(vocab) if tokenized == sources.len() => Tokenizer::numbers(vocab),
        Vocabulary::Size(_) if tokenized > 0 => Err(DataError::invalid(
            "--tokenizer",
            "is needed, since some sources are tokenized and others are not; give the one that made the tokens",
        )),
        Vocabulary::Size(vocab) => {
            report(Progress::Training);
            Tokenizer::train(vocab, separator, chat_template, |separator, special_tokens| {
                sample::of_sources(sources, field, separator, special_tokens)
            })
        }
    }
}

type Runs<'a, T> = &'a mut dyn Iterator<Item = Result<Vec<T>, DataError>>;

/// Reads `items` on a thread of its own, encodes them a bundle at a time, and gives `write` the results in order.
fn encode_on_all_cores<I: Send + Sync, T: Send>(
    mut items: impl Iterator<Item = Result<I, DataError>> + Send,
    encode: impl Fn(&I) -> Result<Vec<T>, DataError> + Sync,
    write: impl FnOnce(Runs<T>) -> Result<(), DataError>,
) -> Result<(), DataError> {
    let bundle_items = PIECES_PER_THREAD * rayon::current_num_threads();
    thread::scope(|scope| {
        let (sender, receiver) = mpsc::sync_channel(1);
        scope.spawn(move || {
            loop {
                let bundle: Result<Vec<_>, _> = items.by_ref().take(bundle_items).collect();
                let has_more = bundle.as_ref().is_ok_and(|items| !items.is_empty());
                if sender.send(bundle).is_err() || !has_more {
                    return;
                }
            }
        });
        write(&mut receiver.into_iter().flat_map(|bundle| match bundle {
            Ok(items) => items.par_iter().map(&encode).collect(),
            Err(error) => vec![Err(error)],
        }))
    })
}
