//! Numbers the revisions, so that the highest on any majority of the disks has all that was ever confirmed. No I/O.
//!
//! This is Paxos with the disks as acceptors, in the form of CASPaxos, where each accepted value also prepares the next ballot.
//! A revision's number is its ballot, followed by a count of the attempts in that ballot. Its name also says which ballot it
//! *promises*. A new term asks for a ballot above every promise on a majority of the disks, with a revision that stays in the
//! ballot of the newest one and confirms nothing.
//!
//! Invariants:
//! - No revision enters a ballot before a majority has promised it. Every later term therefore takes a higher one, however many
//!   terms have written to only a few disks, or only to a store.
//! - A revision is confirmed only in a ballot that was promised to its own term, and only under its first number. Any term may
//!   use the others, with revisions that follow from that one, even while its own term lives on with another store.
//! - No disk loses a promise, but for a higher one.

use trimtab_checkpoint::files::FileId;

const NUMBERS_PER_BALLOT: u64 = 1_000_000;

/// What the name of a revision says.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Rank {
    pub number: u64,
    /// The ballot that it asks for, or 0 if it is the first of a promised one.
    pub asks_for: u64,
}

impl Rank {
    pub fn of(file: &FileId) -> Self {
        Self { number: file.step, asks_for: file.generation }
    }

    /// Whether it is confirmed once a majority has it.
    pub fn can_be_confirmed(self) -> bool {
        self.asks_for == 0
    }

    pub fn promise(self) -> u64 {
        self.asks_for.max(self.number / NUMBERS_PER_BALLOT + 1)
    }

    /// Whether a disk that has this revision can do without `other`.
    pub fn replaces(self, other: Self) -> bool {
        self > other && self.promise() >= other.promise()
    }
}

/// The ballot in which a term confirms its next revision.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Ballot {
    pub number: u64,
    is_promised: bool,
}

impl Ballot {
    /// That of a term which has found these revisions in its store and on a majority of the disks.
    pub fn above(found: impl IntoIterator<Item = Rank>) -> Self {
        Self { number: found.into_iter().map(Rank::promise).max().unwrap_or(0) + 1, is_promised: false }
    }

    /// That of a term whose own revision a majority has `taken`.
    pub fn promised_by(taken: Rank) -> Self {
        Self { number: taken.promise(), is_promised: true }
    }

    /// The revision after the one with the number `head`.
    pub fn next(self, head: u64) -> Rank {
        let ballot = head / NUMBERS_PER_BALLOT;
        if self.is_promised && ballot < self.number {
            return Rank { number: self.number * NUMBERS_PER_BALLOT, asks_for: 0 };
        }
        let last = (ballot + 1) * NUMBERS_PER_BALLOT - 1;
        Rank { number: last.min(head + 1), asks_for: self.number.max(ballot + 1) }
    }
}

#[cfg(test)]
mod model;
