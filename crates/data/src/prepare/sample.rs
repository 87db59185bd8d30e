//! The text that a BPE is trained on: an equal share of each source, from evenly spaced files.

use super::account::NO_LEDGER;
use super::chat::{self, ChatFormat};
use super::files::InputFile;
use super::layouts::Named;
use super::pieces::Pieces;
use super::source::Source;
use super::text;
use crate::{DataError, SpecialTokens};

/// Over all sources.
const SAMPLE_BYTES: usize = 24 << 20;
/// The sample takes at least this much of each file that it visits.
const SAMPLE_FILE_BYTES_MIN: usize = 64 << 10;

pub(super) fn of_sources(
    sources: &[&Source],
    field: Option<Named>,
    separator: &str,
    special_tokens: &SpecialTokens,
) -> Result<Vec<String>, DataError> {
    let budget_bytes = SAMPLE_BYTES / sources.len();
    let end_of_text = special_tokens.end_of_text.as_ref().map(|token| token.text.as_str());
    let of_source = |source: &&Source| match source {
        Source::Text(files) => of_files(files, budget_bytes, |file| {
            Pieces::new(
                text::read(file, field, &NO_LEDGER, true, separator, None, &|_| ()),
                end_of_text,
                None,
            )
        }),
        Source::Chat(files) => {
            let format = ChatFormat::new(special_tokens, separator)?;
            of_files(files, budget_bytes, |file| {
                chat::read(file, field, &NO_LEDGER, &|_| ())
                    .map(|record| Ok(format.render(&record?)?.text.into_bytes()))
            })
        }
        Source::Tokens(_) | Source::TokenRows(_) => Ok(Vec::new()),
    };
    Ok(sources.iter().map(of_source).collect::<Result<Vec<_>, _>>()?.concat())
}

/// About `budget_bytes` of a source: all of a small one, or else the starts of evenly spaced files.
fn of_files<'a, I: Iterator<Item = Result<Vec<u8>, DataError>>>(
    files: &'a [InputFile],
    budget_bytes: usize,
    read: impl Fn(&'a InputFile) -> I,
) -> Result<Vec<String>, DataError> {
    let total_bytes: u64 = files.iter().map(|file| file.bytes).sum();
    let per_file_bytes = (total_bytes as usize / files.len()).clamp(1, SAMPLE_FILE_BYTES_MIN);
    let chosen = files.iter().step_by((files.len() * per_file_bytes).div_ceil(budget_bytes));
    // Smallest first, so that what they leave of the budget goes to the larger ones.
    let mut chosen: Vec<_> = chosen.collect();
    chosen.sort_by_key(|file| file.bytes);
    let (mut texts, mut taken_bytes) = (Vec::new(), 0);
    for (index, file) in chosen.iter().enumerate() {
        let until_bytes = taken_bytes + budget_bytes.saturating_sub(taken_bytes) / (chosen.len() - index);
        let mut pieces = read(file);
        while taken_bytes < until_bytes
            && let Some(piece) = pieces.next().transpose()?
        {
            taken_bytes += piece.len();
            texts.push(String::from_utf8(piece).map_err(|error| file.unreadable(error))?);
        }
    }
    Ok(texts)
}
