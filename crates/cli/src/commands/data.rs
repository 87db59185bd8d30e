//! `trimtab data`: turns text into a data set, and checks a copy of one.

use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicUsize, Ordering};
use std::sync::mpsc;
use std::time::Duration;

use indicatif::{HumanCount, ProgressBar, ProgressStyle};
use serde_json::json;
use trimtab_data::prepare::{Account, Progress, Recipe, Vocabulary, prepare};
use trimtab_data::{DataError, Dataset};
use trimtab_launcher::failure::{Failure, Outcome};

use crate::hub::HubName;
use crate::output::Output;

const SKIPPED_NAMED_MAX: usize = 5;
const READ_NAMED_MAX: usize = 10;

#[derive(clap::Subcommand)]
pub enum Command {
    /// Tokenize text or conversations, or take in token files, holding out a twentieth of each
    Prepare(PrepareArgs),
    /// Check every byte of a data set against its digest, and describe it
    Verify {
        /// A folder or s3://BUCKET/PREFIX written by `trimtab data prepare`
        path: PathBuf,
    },
}

#[derive(clap::Args)]
pub struct PrepareArgs {
    /// The folder or s3://BUCKET/PREFIX to write
    out: PathBuf,
    /// A named folder, file or s3://BUCKET/PREFIX of text, JSON, JSONL, CSV, TSV (each may be .gz or .zst), Parquet,
    /// .npy tokens, or Megatron .bin and .idx
    #[arg(long = "source", value_name = "NAME=FOLDER", required = true, num_args = 1.., value_parser = parse_source)]
    sources: Vec<(String, PathBuf)>,
    /// 256 is bytes; more trains a byte-level BPE, one token of which is <|endoftext|>
    #[arg(long, value_name = "N", default_value_t = 256, conflicts_with = "tokenizer")]
    vocab: usize,
    /// Use this Hugging Face tokenizer, or that of this folder or model on the hub, with its end-of-text token and chat template
    #[arg(long, value_name = "tokenizer.json")]
    tokenizer: Option<PathBuf>,
    /// Add the sources to those of this data set, with its tokenizer. It stays as it is, and its files are linked
    #[arg(long, value_name = "DATA", conflicts_with_all = ["vocab", "tokenizer"])]
    from: Option<PathBuf>,
    /// The field or column that holds the text, the messages or the token ids [default: that of the usual layout which a record fits]
    #[arg(long, value_name = "NAME")]
    field: Option<String>,
    /// Which split of each source to read, such as validation, or all [default: train, or the only one]
    #[arg(long, value_name = "NAME")]
    split: Option<String>,
    /// What ends each file and record [default: the end-of-text token, or a newline if there is none]
    #[arg(long, value_name = "TEXT")]
    separator: Option<String>,
    /// Render conversations with this Jinja file, in place of the tokenizer's own template
    #[arg(long, value_name = "FILE")]
    chat_template: Option<PathBuf>,
}

fn parse_source(argument: &str) -> Result<(String, PathBuf), &'static str> {
    const USAGE: &str =
        "write NAME=FOLDER, such as docs=/usr/share/doc; the folder to write goes before --source";
    let (name, folder) = argument.split_once('=').ok_or(USAGE)?;
    Ok((name.to_owned(), folder.into()))
}

pub fn run(command: Command, output: Output) -> Outcome {
    let data = match command {
        Command::Prepare(args) => prepare_with_bar(vocabulary(&args)?, args, output),
        Command::Verify { path } => {
            Dataset::open_for_transfer(&path).and_then(|data| data.verify_all().map(|()| data))
        }
    };
    describe(&data.map_err(failure)?, output)
}

pub(super) fn failure(error: DataError) -> Failure {
    if error.is_bad_input() { Failure::BadInput(error.into()) } else { error.into() }
}

fn vocabulary(args: &PrepareArgs) -> Outcome<Vocabulary> {
    if let Some(old) = &args.from {
        return Ok(Vocabulary::Dataset(Dataset::open_for_transfer(old).map_err(failure)?.into()));
    }
    let Some(path) = &args.tokenizer else { return Ok(Vocabulary::Size(args.vocab)) };
    let name = HubName::of(path).filter(|_| path.extension().is_none_or(|it| it != "json"));
    Ok(match name.map(|name| name.fetch()).transpose()? {
        Some(model) if model.lacks_tool_use_template() => Vocabulary::FileWithoutToolUse(model.folder),
        Some(model) => Vocabulary::File(model.folder),
        None => Vocabulary::File(path.clone()),
    })
}

fn prepare_with_bar(vocabulary: Vocabulary, args: PrepareArgs, output: Output) -> Result<Dataset, DataError> {
    let PrepareArgs { sources, field, split, separator, chat_template, .. } = args;
    let recipe = Recipe { sources, vocabulary, field, split, separator, chat_template };
    let bar = ProgressBar::new_spinner().with_message("listing files");
    bar.enable_steady_tick(Duration::from_millis(100));
    let skipped = AtomicUsize::new(0);
    let (found, read) = mpsc::channel();
    let data = prepare(&args.out, &recipe, &|progress| match progress {
        Progress::Skipped(path, reason) => {
            if skipped.fetch_add(1, Ordering::Relaxed) < SKIPPED_NAMED_MAX {
                bar.suspend(|| output.note(format_args!("warning: skipping {}: {reason}", path.display())));
            }
        }
        Progress::Found(name, files) => drop(found.send(format!("{name}: read {}", listed(files)))),
        Progress::Accounted(name, account) => {
            lines(name, account, output).for_each(|it| drop(found.send(it)))
        }
        Progress::Training => bar.set_message("training the tokenizer"),
        Progress::Tokenizing(bytes) => {
            let template = "tokenizing {wide_bar} {bytes}/{total_bytes}, {bytes_per_sec}, {eta} left";
            bar.set_style(ProgressStyle::with_template(template).expect("the template is constant"));
            bar.set_length(bytes);
            bar.reset();
        }
        Progress::Read(bytes) => bar.inc(bytes),
        Progress::Uploading => {
            bar.set_style(ProgressStyle::default_spinner());
            bar.set_message("uploading");
        }
    });
    bar.finish_and_clear();
    if let unnamed @ 1.. = skipped.into_inner().saturating_sub(SKIPPED_NAMED_MAX) {
        output.note(format_args!("warning: skipped {unnamed} more files"));
    }
    if recipe.chat_template.is_some() && data.as_ref().is_ok_and(|it| !it.has_loss_mask()) {
        output.note(
            "warning: no source has conversations, so --chat-template is only stored and all text has a loss",
        );
    }
    data.inspect(|_| read.try_iter().for_each(|line| output.note(line)))
}

fn lines(name: &str, account: &Account, output: Output) -> impl Iterator<Item = String> {
    let Account { read, left_out, without_a_loss, ignored, ignores_more, warnings } = account;
    let read =
        read.iter().map(|(field, count)| format!("{name}: took {field:?} of {} records", HumanCount(*count)));
    // A script, such as the Python package, passes on only warnings.
    let level = if output.json { "warning: " } else { "" };
    let more = if *ignores_more { "; and more" } else { "" };
    let ignored = (!ignored.is_empty()).then(|| {
        format!(
            "{level}{name}: ignored {}{more}",
            Vec::from_iter(ignored.iter().map(String::as_str)).join("; ")
        )
    });
    let left_out = left_out
        .iter()
        .map(|(reason, count)| format!("left out {} records that {reason}", HumanCount(*count)));
    let untrained = (*without_a_loss > 0)
        .then(|| format!("no token has a loss in {} records", HumanCount(*without_a_loss)));
    let warnings = left_out.chain(untrained).chain(warnings.iter().map(|it| format!("its {it}")));
    Vec::from_iter(read.chain(ignored).chain(warnings.map(|it| format!("warning: {name}: {it}")))).into_iter()
}

fn listed(files: &[&Path]) -> String {
    let named = Vec::from_iter(files.iter().take(READ_NAMED_MAX).map(|it| it.display().to_string()));
    match files.len() - named.len() {
        0 => named.join(", "),
        more => format!("{} and {more} more files", named.join(", ")),
    }
}

fn describe(data: &Dataset, output: Output) -> Outcome {
    let (path, digest) = (data.path().display().to_string(), data.digest().to_hex());
    let mut text = format!("{path}: vocabulary {}, digest {digest:.16}", data.vocab());
    if let Some(token) = &data.special_tokens().end_of_text {
        text += &format!("\n  documents end with {} (token {})", token.text, token.id);
    }
    if let Some(doubt) = data.doubt() {
        output.note(format_args!("warning: an earlier release prepared the data set, and it {doubt}"));
    }
    let mut sources = serde_json::Map::new();
    for (source, name) in data.source_names().into_iter().enumerate() {
        let (train, heldout) = (data.train_tokens(source), data.heldout_tokens(source));
        sources.insert(name.to_owned(), json!({"train_tokens": train, "heldout_tokens": heldout}));
        let [train, heldout] = [train, heldout].map(|tokens| HumanCount(tokens).to_string());
        text += &format!("\n  {name:<16} {train:>15} tokens, and {heldout} held out");
    }
    output.result(
        &json!({"path": path, "digest": digest.as_str(), "vocab": data.vocab(), "end_of_text": data.end_of_text(), "sources": sources}),
        text,
    )
}
