//! One sequence of a batch or of the held-out sample.

use crate::encoding::{NO_LOSS, remove_mask};

/// `seq_len` inputs, with what the model is to predict after each.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Sequence {
    /// The number of its source.
    pub source: usize,
    /// The inputs, and the token after the last of them.
    pub tokens: Vec<u32>,
    /// The token after each input, or [`NO_LOSS`] where the model is not to learn it. That may hold for all of them.
    pub targets: Vec<u32>,
    /// Where each conversation ends. It is empty unless the sequence is packed from whole conversations.
    conversation_ends: Vec<usize>,
}

impl Sequence {
    pub(crate) fn new(
        source: usize,
        mut stored: Vec<u32>,
        vocab: usize,
        conversation_ends: Vec<usize>,
    ) -> Self {
        let target = |&value: &u32| if value < vocab as u32 { value } else { NO_LOSS };
        let mut targets = Vec::from_iter(stored[1..].iter().map(target));
        // Nothing in a conversation predicts the next one, or the padding.
        if let Some((last, others)) = conversation_ends.split_last() {
            others.iter().for_each(|end| targets[end - 1] = NO_LOSS);
            targets[last - 1..].fill(NO_LOSS);
        }
        remove_mask(&mut stored, vocab);
        Self { source, tokens: stored, targets, conversation_ends }
    }

    /// All tokens but the last.
    pub fn inputs(&self) -> &[u32] {
        &self.tokens[..self.targets.len()]
    }

    /// How many of its targets have a loss.
    pub fn targets_with_loss(&self) -> usize {
        self.targets.iter().filter(|&&target| target != NO_LOSS).count()
    }

    /// For each input, the position at which its document starts. A document ends with `end_of_text`, but a packed
    /// conversation is one document whatever it holds, since many chat templates close every turn with that token.
    pub fn document_starts(&self, end_of_text: Option<u32>) -> impl Iterator<Item = u32> {
        let end_of_text = end_of_text.filter(|_| self.conversation_ends.is_empty());
        let (mut ends, mut next_start) = (self.conversation_ends.iter().peekable(), 0);
        (1..).zip(self.inputs()).map(move |(next_position, &token)| {
            let start = next_start;
            if Some(token) == end_of_text || ends.next_if_eq(&&next_position).is_some() {
                next_start = next_position as u32;
            }
            start
        })
    }
}
