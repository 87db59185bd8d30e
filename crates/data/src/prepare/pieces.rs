//! Cuts a stream of text into pieces that can be tokenized apart.
//!
//! - The pieces, end to end, are the stream. Where it is cut does not depend on how it arrived.
//! - A cut falls before a space that follows a visible character, where tokenizers split anyway.
//!   Text that has none is cut between two characters, but never inside the end-of-text token.

use crate::DataError;

const PIECE_BYTES: usize = 64 << 10;

pub(super) struct Pieces<I> {
    fragments: std::iter::Fuse<I>,
    buffer: Vec<u8>,
    /// Bytes of `buffer` that have been handed out.
    taken: usize,
    /// Empty if there is no such token.
    end_of_text: Vec<u8>,
}

impl<I: Iterator> Pieces<I> {
    pub fn new(fragments: I, end_of_text: Option<&str>) -> Self {
        let end_of_text = end_of_text.unwrap_or_default().into();
        Self { fragments: fragments.fuse(), buffer: Vec::new(), taken: 0, end_of_text }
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
        let at = cut(&text[..=PIECE_BYTES]);
        let mut nearby = at.saturating_sub(self.end_of_text.len()).max(1)..at;
        let piece =
            text[..nearby.find(|at| text[*at..].starts_with(&self.end_of_text)).unwrap_or(at)].to_vec();
        self.taken += piece.len();
        Some(Ok(piece))
    }
}

/// The last good place to cut `text`, in its second half.
fn cut(text: &[u8]) -> usize {
    let last = |good: &dyn Fn(usize) -> bool| (text.len() / 2..text.len()).rev().find(|at| good(*at));
    let is_continuation = |byte: u8| byte & 0xc0 == 0x80;
    last(&|at| text[at] == b' ' && text[at - 1].is_ascii_graphic())
        .or_else(|| last(&|at| text[at].is_ascii_whitespace() && !text[at - 1].is_ascii_whitespace()))
        .or_else(|| last(&|at| !is_continuation(text[at])))
        .unwrap_or(text.len() - 1)
}
