//! Which conversations make up each sequence of a chat source. See journal/decisions/data/packing-conversations.md.
//!
//! - The layout is a pure function of the conversations' lengths and of `seq_len`. Every constant here except
//!   [`KEPT_CONVERSATIONS_MAX`] and [`ENTRIES_AT_ONCE`] is part of the result of saved jobs.
//! - A conversation is in one sequence at most, from its first token on, so no answer is trained without its prompt.
//!   One that is longer than a sequence loses its end, and is left out if no answer remains.
//! - A conversation is trained on or held out as a whole, whatever `seq_len` is.
//! - Neighbouring conversations form a block, which is packed by itself. Reading a sequence needs only its block.

use std::borrow::Cow;
use std::cmp::Reverse;
use std::ops::Range;

use trimtab_numerics::Random;

use crate::split::{HELD_OUT_ONE_IN, Part};
use crate::{DataError, Dataset, Sequence};

/// A block has the tokens of this many sequences, of which the last is half empty on average.
const BLOCK_SEQUENCES: u64 = 128;
const BLOCK_CONVERSATIONS_MAX: usize = 1 << 16;
/// Conversations of which more than this many fit in a sequence keep their order, so that neighbours are read together.
const SHORT_PER_SEQUENCE: u32 = 16;
/// A data set with no more conversations keeps its layout in memory, in 16 bytes for each. A larger one packs a
/// block again for each read.
const KEPT_CONVERSATIONS_MAX: u64 = 1 << 21;
const ENTRIES_AT_ONCE: u64 = 1 << 18;
/// Neighbours are often alike, so a large source holds them out together.
const STRIPE_CONVERSATIONS_MAX: u64 = 32;
const STRIPES_WANTED: u64 = 100;

/// What a source's index has about a conversation: its length, and how many of its tokens precede the first with a loss.
pub(crate) fn index_entry(conversation: &[(u32, bool)]) -> [u32; 2] {
    let first_target = (1..conversation.len()).find(|&position| conversation[position].1);
    [conversation.len(), first_target.unwrap_or(conversation.len())].map(|tokens| tokens as u32)
}

/// One source's conversations, packed into sequences of one length.
#[derive(Debug)]
pub struct PackedSource {
    source: usize,
    /// A sequence's inputs, and its last target.
    width: u32,
    train: Vec<Block>,
    heldout: Vec<Block>,
    /// Of the training conversations that have an answer.
    tokens: u64,
    truncated_tokens: u64,
}

#[derive(Debug)]
struct Block {
    /// The conversations that it has, among those of the other part.
    conversations: Range<u64>,
    first_token: u64,
    sequences: Range<u64>,
    spans: Option<Box<[Span]>>,
}

/// What fits of a conversation.
#[derive(Clone, Copy, Debug)]
struct Span {
    first_token: u64,
    tokens: u32,
    /// Counted within its block.
    sequence: u32,
}

struct Conversation {
    number: u64,
    part: Part,
    first_token: u64,
    tokens: u32,
    prompt_tokens: u32,
}

impl Conversation {
    fn span(&self, width: u32) -> Option<Span> {
        let tokens = self.tokens.min(width);
        (self.prompt_tokens < tokens).then_some(Span { first_token: self.first_token, tokens, sequence: 0 })
    }
}

/// The blocks of one part, while the index is read.
#[derive(Default)]
struct Blocks {
    closed: Vec<Block>,
    conversations: Range<u64>,
    spans: Vec<Span>,
    tokens: u64,
}

impl Blocks {
    fn add(&mut self, number: u64, span: Span, width: u32, keeps_spans: bool) {
        self.conversations =
            if self.spans.is_empty() { number } else { self.conversations.start }..number + 1;
        self.spans.push(span);
        self.tokens += u64::from(span.tokens);
        if self.tokens >= BLOCK_SEQUENCES * u64::from(width) || self.spans.len() == BLOCK_CONVERSATIONS_MAX {
            self.close(width, keeps_spans);
        }
    }

    fn close(&mut self, width: u32, keeps_spans: bool) {
        let Some(&Span { first_token, .. }) = self.spans.first() else { return };
        let first = sequences_in(&self.closed);
        let sequences = first..first + u64::from(pack(&mut self.spans, width));
        let spans = keeps_spans.then(|| self.spans.as_slice().into());
        self.closed.push(Block { conversations: self.conversations.clone(), first_token, sequences, spans });
        self.spans.clear();
        self.tokens = 0;
    }
}

fn sequences_in(blocks: &[Block]) -> u64 {
    blocks.last().map_or(0, |block| block.sequences.end)
}

impl PackedSource {
    /// Reads the source's index once, and none of its tokens.
    pub(crate) fn new(data: &Dataset, source: usize, seq_len: usize) -> Result<Self, DataError> {
        let all: u64 = (0..data.source_names().len()).filter_map(|source| data.conversations(source)).sum();
        Self::keeping_spans(all <= KEPT_CONVERSATIONS_MAX, data, source, seq_len as u32 + 1)
    }

    fn keeping_spans(
        keeps_spans: bool,
        data: &Dataset,
        source: usize,
        width: u32,
    ) -> Result<Self, DataError> {
        let (mut train, mut heldout, mut tokens, mut truncated_tokens) =
            (Blocks::default(), Blocks::default(), 0, 0);
        for_each_conversation(data, source, 0..u64::MAX, 0, |conversation| {
            let (span, is_trained) = (conversation.span(width), conversation.part == Part::Train);
            if is_trained && conversation.prompt_tokens < conversation.tokens {
                tokens += u64::from(conversation.tokens);
                truncated_tokens += u64::from(conversation.tokens - span.map_or(0, |span| span.tokens));
            }
            if let Some(span) = span {
                let blocks = if is_trained { &mut train } else { &mut heldout };
                blocks.add(conversation.number, span, width, keeps_spans);
            }
        })?;
        let [train, heldout] = [train, heldout].map(|mut blocks| {
            blocks.close(width, keeps_spans);
            blocks.closed
        });
        Ok(Self { source, width, train, heldout, tokens, truncated_tokens })
    }

    /// The share of its training tokens that is left out, because conversations are longer than a sequence.
    pub fn truncated_share(&self) -> f64 {
        self.truncated_tokens as f64 / self.tokens.max(1) as f64
    }

    /// The sequences in one pass over its training conversations.
    pub fn train_sequences(&self) -> u64 {
        sequences_in(&self.train)
    }

    pub(crate) fn heldout_sequences(&self) -> u64 {
        sequences_in(&self.heldout)
    }

    /// The first training sequence that begins no earlier in the source than `sequence` of `other` does, which is the same
    /// source at another length.
    pub(crate) fn sequence_like(
        &self,
        data: &Dataset,
        other: &Self,
        sequence: u64,
    ) -> Result<u64, DataError> {
        let Some(block) =
            other.train.iter().find(|block| block.sequences.contains(&sequence)).filter(|_| sequence > 0)
        else {
            return Ok(0);
        };
        let (spans, within) = (other.spans(data, Part::Train, block)?, sequence - block.sequences.start);
        let token = spans[spans.partition_point(|span| u64::from(span.sequence) < within)].first_token;
        let Some(block) = self.train.iter().rfind(|block| block.first_token <= token) else { return Ok(0) };
        let spans = self.spans(data, Part::Train, block)?;
        let begun =
            spans.chunk_by(|a, b| a.sequence == b.sequence).take_while(|spans| spans[0].first_token < token);
        Ok(block.sequences.start + begun.count() as u64)
    }

    pub(crate) fn read(&self, data: &Dataset, part: Part, sequence: u64) -> Result<Sequence, DataError> {
        let blocks = if part == Part::Train { &self.train } else { &self.heldout };
        let block = &blocks[blocks.partition_point(|block| block.sequences.end <= sequence)];
        let (spans, sequence) = (self.spans(data, part, block)?, (sequence - block.sequences.start) as u32);
        let [from, to] = [sequence, sequence + 1].map(|it| spans.partition_point(|span| span.sequence < it));
        let (mut stored, mut ends, mut filled) = (vec![0; self.width as usize], Vec::new(), 0);
        for neighbours in
            spans[from..to].chunk_by(|a, b| a.first_token + u64::from(a.tokens) == b.first_token)
        {
            let start = filled;
            for span in neighbours {
                filled += span.tokens as usize;
                ends.push(filled);
            }
            data.read_array(self.source, neighbours[0].first_token, &mut stored[start..filled])?;
        }
        // Padding is routed like any token. One token over and over would flood its experts, so the text is repeated.
        for position in filled..stored.len() {
            stored[position] = stored[position - filled];
        }
        Ok(Sequence::new(self.source, stored, data.vocab(), ends))
    }

    fn spans<'a>(&self, data: &Dataset, part: Part, block: &'a Block) -> Result<Cow<'a, [Span]>, DataError> {
        if let Some(spans) = &block.spans {
            return Ok(Cow::Borrowed(spans));
        }
        let mut spans = Vec::new();
        for_each_conversation(data, self.source, block.conversations.clone(), block.first_token, |it| {
            spans.extend(it.span(self.width).filter(|_| it.part == part));
        })?;
        pack(&mut spans, self.width);
        Ok(spans.into())
    }
}

/// Visits those of the source's conversations that have these `numbers`. The first of them starts at `first_token`.
fn for_each_conversation(
    data: &Dataset,
    source: usize,
    numbers: Range<u64>,
    mut first_token: u64,
    mut visit: impl FnMut(Conversation),
) -> Result<(), DataError> {
    let count = data.conversations(source).unwrap_or(0);
    let (end, mut entries) = (numbers.end.min(count), Vec::new());
    for first in (numbers.start..end).step_by(ENTRIES_AT_ONCE as usize) {
        entries.resize((end - first).min(ENTRIES_AT_ONCE) as usize, [0; 2]);
        data.read_index(source, first, first_token, &mut entries)?;
        for (number, &[tokens, prompt_tokens]) in (first..).zip(&entries) {
            visit(Conversation { number, part: part_of(number, count), first_token, tokens, prompt_tokens });
            first_token += u64::from(tokens);
        }
    }
    Ok(())
}

/// One stripe of every twenty is held out. Its place varies, in case the source repeats a pattern.
fn part_of(number: u64, conversations: u64) -> Part {
    let per_stripe = (conversations / (HELD_OUT_ONE_IN * STRIPES_WANTED)).clamp(1, STRIPE_CONVERSATIONS_MAX);
    let (period, stripe) = (number / per_stripe / HELD_OUT_ONE_IN, number / per_stripe % HELD_OUT_ONE_IN);
    let held_out = Random::new(0, "held out").below(period, conversations.min(HELD_OUT_ONE_IN));
    if stripe == held_out && conversations > 1 { Part::Heldout } else { Part::Train }
}

/// Best fit decreasing: gives each of a block's spans its sequence, sorts them by that, and returns the number of
/// sequences. Those are in the order of their first conversations.
fn pack(spans: &mut [Span], width: u32) -> u32 {
    let size = |span: &Span| Reverse(span.tokens.max(width / SHORT_PER_SEQUENCE));
    let mut longest_first = Vec::from_iter(spans.iter().map(size).zip(0u32..));
    longest_first.sort_unstable();
    // What is free of each sequence, and its number, from the fullest on.
    let mut rooms: Vec<(u32, u32)> = Vec::new();
    for (_, index) in longest_first {
        let span = &mut spans[index as usize];
        let best = rooms.partition_point(|&(free, _)| free < span.tokens);
        if best == rooms.len() {
            rooms.push((width, best as u32));
        }
        let free = rooms[best].0 - span.tokens;
        span.sequence = rooms[best].1;
        let place = rooms[..best].partition_point(|other| other.0 < free);
        rooms.copy_within(place..best, place + 1);
        rooms[place] = (free, span.sequence);
    }
    let (mut numbers, mut unused) = (vec![None; rooms.len()], 0..);
    for span in spans.iter_mut() {
        let number = &mut numbers[span.sequence as usize];
        span.sequence = *number.get_or_insert_with(|| unused.next().expect("the range has no end"));
    }
    spans.sort_by_key(|span| span.sequence);
    rooms.len() as u32
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::DatasetWriter;

    #[test]
    fn a_block_that_is_packed_again_gives_the_sequences_of_one_that_is_kept() {
        let folder = tempfile::tempdir().unwrap();
        let mut writer = DatasetWriter::create(folder.path(), 30_000, b"{}").unwrap();
        let conversation = |number: u32| {
            let tokens = 1 + Random::new(0, "lengths").below(number.into(), 50);
            Ok(Vec::from_iter((0..tokens).map(|position| (number, position >= tokens * 7 / 8))))
        };
        writer.add_conversations("chat", (0..9000).map(conversation)).unwrap();
        let data = writer.finish().unwrap();
        let [kept, again] = [true, false].map(|it| PackedSource::keeping_spans(it, &data, 0, 41).unwrap());
        assert!(kept.heldout.len() > 1);
        for (part, sequences) in
            [(Part::Train, kept.train_sequences()), (Part::Heldout, kept.heldout_sequences())]
        {
            for sequence in 0..sequences {
                let [kept, again] = [&kept, &again].map(|it| it.read(&data, part, sequence).unwrap());
                assert_eq!(kept, again);
            }
        }
    }
}
