//! Cuts a stream of text into pieces that can be tokenized apart.
//!
//! - The pieces, end to end, are the stream. Where it is cut does not depend on how it arrived.
//! - A cut falls before a space that follows a visible character, where tokenizers split anyway, or else after a letter
//!   that white space or a Chinese or Japanese stop follows.
//!   Text that has none is cut between two characters, but never inside the end-of-text token.
//! - [`in_documents`] then moves each cut back to the end of a document, if the piece has one.

use crate::DataError;

const PIECE_BYTES: usize = 64 << 10;
const STOPS: [char; 5] = ['。', '、', '，', '！', '？'];

pub(super) struct Pieces<I> {
    fragments: std::iter::Fuse<I>,
    buffer: Vec<u8>,
    /// Bytes of `buffer` that have been handed out.
    taken: usize,
    /// Empty if there is no such token.
    end_of_text: Vec<u8>,
    is_sample: bool,
}

impl<I: Iterator> Pieces<I> {
    pub fn new(fragments: I, end_of_text: Option<&str>) -> Self {
        let end_of_text = end_of_text.unwrap_or_default().into();
        Self { fragments: fragments.fuse(), buffer: Vec::new(), taken: 0, end_of_text, is_sample: false }
    }

    /// For training a BPE. It makes no cut after a letter, so that the same text keeps giving the same vocabulary.
    pub fn of_sample(fragments: I, end_of_text: Option<&str>) -> Self {
        Self { is_sample: true, ..Self::new(fragments, end_of_text) }
    }
}

impl<I: Iterator<Item = Result<Vec<u8>, DataError>>> Iterator for Pieces<I> {
    type Item = Result<Vec<u8>, DataError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.buffer.len() - self.taken <= PIECE_BYTES + self.end_of_text.len() {
            self.buffer.drain(..std::mem::take(&mut self.taken));
            match self.fragments.next() {
                Some(Ok(fragment)) => self.buffer.extend(fragment),
                Some(Err(error)) => return Some(Err(error)),
                None => return (!self.buffer.is_empty()).then(|| Ok(std::mem::take(&mut self.buffer))),
            }
        }
        let text = &self.buffer[self.taken..];
        let at = cut(&text[..=PIECE_BYTES], self.is_sample);
        let mut nearby = at.saturating_sub(self.end_of_text.len()).max(1)..at;
        let piece =
            text[..nearby.find(|at| text[*at..].starts_with(&self.end_of_text)).unwrap_or(at)].to_vec();
        self.taken += piece.len();
        Some(Ok(piece))
    }
}

/// A piece, and whether it goes on with the document in which the one before ended.
pub(super) struct Piece {
    pub text: Vec<u8>,
    pub is_continuation: bool,
}

/// Hands what follows a piece's last end-of-text token to the next piece, so that only long documents are cut.
pub(super) fn in_documents(
    mut pieces: impl Iterator<Item = Result<Vec<u8>, DataError>>,
    end_of_text: Option<&str>,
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
        let end = end_of_text.filter(|token| !token.is_empty()).and_then(|token| {
            Some(text.windows(token.len()).rposition(|found| found == token.as_bytes())? + token.len())
        });
        rest = text.split_off(end.unwrap_or(text.len()));
        Some(Ok(Piece { text, is_continuation: std::mem::replace(&mut is_inside_document, end.is_none()) }))
    })
}

/// The last good place to cut `text`, in its second half.
fn cut(text: &[u8], is_sample: bool) -> usize {
    let last = |good: &dyn Fn(usize) -> bool| (text.len() / 2..text.len()).rev().find(|at| good(*at));
    let is_continuation = |byte: u8| byte & 0xc0 == 0x80;
    // Many tokenizers join a stop with the line break after it.
    let ends_word = |at: usize| {
        let first_char =
            |from: usize| text[from..text.len().min(from + 4)].utf8_chunks().next()?.valid().chars().next();
        let before = || first_char((at.saturating_sub(4)..at).rfind(|at| !is_continuation(text[*at]))?);
        first_char(at).is_some_and(|it| it.is_ascii_whitespace() || STOPS.contains(&it))
            && before().is_some_and(char::is_alphabetic)
    };
    last(&|at| text[at] == b' ' && text[at - 1].is_ascii_graphic())
        .or_else(|| if is_sample { None } else { last(&ends_word) })
        .or_else(|| last(&|at| text[at].is_ascii_whitespace() && !text[at - 1].is_ascii_whitespace()))
        .or_else(|| last(&|at| !is_continuation(text[at])))
        .unwrap_or(text.len() - 1)
}
