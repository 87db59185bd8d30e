//! Cuts a stream of text into pieces that can be tokenized apart.
//!
//! - The pieces, end to end, are the stream. Where it is cut does not depend on how it arrived.
//! - A cut falls before a space that follows a visible character, where tokenizers split anyway.
//!   Text that has none is cut between two characters.

use crate::DataError;

const PIECE_BYTES: usize = 64 << 10;

pub(super) struct Pieces<I> {
    fragments: std::iter::Fuse<I>,
    buffer: Vec<u8>,
    /// Bytes of `buffer` that have been handed out.
    taken: usize,
}

impl<I: Iterator> Pieces<I> {
    pub fn new(fragments: I) -> Self {
        Self { fragments: fragments.fuse(), buffer: Vec::new(), taken: 0 }
    }
}

impl<I: Iterator<Item = Result<Vec<u8>, DataError>>> Iterator for Pieces<I> {
    type Item = Result<Vec<u8>, DataError>;

    fn next(&mut self) -> Option<Self::Item> {
        while self.buffer.len() - self.taken <= PIECE_BYTES {
            self.buffer.drain(..std::mem::take(&mut self.taken));
            match self.fragments.next() {
                Some(Ok(fragment)) => self.buffer.extend(fragment),
                Some(Err(error)) => return Some(Err(error)),
                None => return (!self.buffer.is_empty()).then(|| Ok(std::mem::take(&mut self.buffer))),
            }
        }
        let text = &self.buffer[self.taken..][..=PIECE_BYTES];
        let piece = text[..cut(text)].to_vec();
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
