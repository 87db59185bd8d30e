//! Cuts a stream of text into pieces that can be tokenized apart.
//!
//! - The pieces, end to end, are the stream. Where it is cut does not depend on how it arrived.
//! - A cut falls before a space that follows a visible character, or else before other white space, or else between two
//!   characters, but never inside the end-of-text token. A place where it would change the tokens is passed over.
//! - [`in_documents`] then moves each cut back to the end of a document, if the piece has one.

use crate::DataError;

/// Follows the end-of-text token that ends a document, unlike one within it. No UTF-8 has this byte.
pub(super) const DOCUMENT_MARK: u8 = 0xff;
const PIECE_BYTES: usize = 64 << 10;
/// How much of the text on each side of a cut is tokenized to check it.
const CONTEXT_BYTES: usize = 256;
/// Of each kind of place, so that a text without a good one does not take long.
const CUTS_CHECKED_MAX: usize = 32;

/// Whether two texts have the same tokens apart as together.
pub(super) type SplitsBetween<'a> = &'a (dyn Fn(&[u8], &[u8]) -> bool + Sync);

pub(super) struct Pieces<'a, I> {
    fragments: std::iter::Fuse<I>,
    buffer: Vec<u8>,
    /// Bytes of `buffer` that have been handed out.
    taken: usize,
    /// Empty if there is no such token.
    end_of_text: Vec<u8>,
    /// A sample for training a BPE has no tokenizer yet.
    splits_between: Option<SplitsBetween<'a>>,
}

impl<'a, I: Iterator> Pieces<'a, I> {
    pub fn new(fragments: I, end_of_text: Option<&str>, splits_between: Option<SplitsBetween<'a>>) -> Self {
        let end_of_text = end_of_text.unwrap_or_default().into();
        Self { fragments: fragments.fuse(), buffer: Vec::new(), taken: 0, end_of_text, splits_between }
    }
}

impl<I: Iterator<Item = Result<Vec<u8>, DataError>>> Iterator for Pieces<'_, I> {
    type Item = Result<Vec<u8>, DataError>;

    fn next(&mut self) -> Option<Self::Item> {
        let ahead_bytes = self.end_of_text.len() + self.splits_between.map_or(0, |_| CONTEXT_BYTES);
        while self.buffer.len() - self.taken <= PIECE_BYTES + ahead_bytes {
            self.buffer.drain(..std::mem::take(&mut self.taken));
            match self.fragments.next() {
                Some(Ok(fragment)) => self.buffer.extend(fragment),
                Some(Err(error)) => return Some(Err(error)),
                None => return (!self.buffer.is_empty()).then(|| Ok(std::mem::take(&mut self.buffer))),
            }
        }
        let text = &self.buffer[self.taken..];
        let at = cut(&text[..=PIECE_BYTES + ahead_bytes], &self.end_of_text, self.splits_between);
        let piece = text[..start_of_token(text, &self.end_of_text, at).unwrap_or(at)].to_vec();
        self.taken += piece.len();
        Some(Ok(piece))
    }
}

/// A piece, and whether it goes on with the document in which the one before ended.
pub(super) struct Piece {
    pub text: Vec<u8>,
    pub is_continuation: bool,
}

/// Hands what follows a piece's last [`DOCUMENT_MARK`] to the next piece, so that only long documents are cut.
pub(super) fn in_documents(
    mut pieces: impl Iterator<Item = Result<Vec<u8>, DataError>>,
) -> impl Iterator<Item = Result<Piece, DataError>> {
    let (mut rest, mut is_inside_document) = (Vec::new(), false);
    std::iter::from_fn(move || {
        let mut text = std::mem::take(&mut rest);
        match pieces.next() {
            Some(Ok(piece)) => text.extend(piece),
            Some(Err(error)) => return Some(Err(error)),
            None if text.is_empty() => return None,
            None => {}
        }
        let end = text.iter().rposition(|byte| *byte == DOCUMENT_MARK).map(|at| at + 1);
        rest = text.split_off(end.unwrap_or(text.len()));
        Some(Ok(Piece { text, is_continuation: std::mem::replace(&mut is_inside_document, end.is_none()) }))
    })
}

/// Where the `token` begins that a cut `at` would divide or directly follow.
fn start_of_token(text: &[u8], token: &[u8], at: usize) -> Option<usize> {
    (at.saturating_sub(token.len()).max(1)..at).find(|at| text[*at..].starts_with(token))
}

/// The last good place to cut `text`, in the second half of a piece.
fn cut(text: &[u8], end_of_text: &[u8], splits_between: Option<SplitsBetween>) -> usize {
    let starts_char = |at: usize| text[at] & 0xc0 != 0x80;
    let kinds: [&dyn Fn(usize) -> bool; 3] = [
        &|at| text[at] == b' ' && text[at - 1].is_ascii_graphic(),
        &|at| text[at].is_ascii_whitespace() && !text[at - 1].is_ascii_whitespace(),
        &starts_char,
    ];
    // Such a cut would be moved to a place that has not been checked.
    let stays = |at: &usize| splits_between.is_none() || start_of_token(text, end_of_text, *at).is_none();
    let places = || {
        let latest_first = || (PIECE_BYTES / 2..=PIECE_BYTES).rev();
        kinds
            .iter()
            .flat_map(move |is| latest_first().filter(move |at| is(*at)).filter(stays).take(CUTS_CHECKED_MAX))
    };
    let keeps_tokens = |from: usize, at: usize| {
        splits_between.is_none_or(|splits_between| {
            let start = (from..at).find(|at| starts_char(*at)).unwrap_or(at);
            let end = (at..at + CONTEXT_BYTES).rfind(|at| starts_char(*at)).unwrap_or(at);
            splits_between(&text[start..at], &text[at..end])
        })
    };
    // A rule that counts, as Llama 3's for digits does, is followed only from the start of its run, or of the piece.
    let counted = |at: usize| {
        let is_in_run = |byte: &u8| byte.is_ascii_digit() || !byte.is_ascii();
        text[..at].iter().rposition(|byte| !is_in_run(byte)).unwrap_or(0).min(at - CONTEXT_BYTES)
    };
    let is_in_number = |at: usize| {
        let first = text[at..].utf8_chunks().next().and_then(|chunk| chunk.valid().chars().next());
        first.is_some_and(char::is_numeric)
    };
    let from = |at: usize| if is_in_number(at) { counted(at) } else { at - CONTEXT_BYTES };
    places().find(|&at| keeps_tokens(from(at), at)).or_else(|| places().next()).unwrap_or(PIECE_BYTES)
}
