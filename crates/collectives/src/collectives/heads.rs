//! Who takes part in the butterfly of a sum: every member, or only the *head* of each run of ranks.
//!
//! The others give their head their values and are told the result, which is about two messages a member in place
//! of ten or fifteen. A run is a row of the grid and the heads are its first column, so this needs no new pairs.

use std::ops::Range;
use std::str::FromStr;

use super::butterfly::{self, Round};
use super::grid::Grid;

/// How whole vectors are summed. It never changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub enum Summing {
    /// Through heads where hundreds of members share a machine, and otherwise by butterfly.
    #[default]
    Auto,
    /// Every member swaps subtotals in every round.
    Butterfly,
    /// Only the head of each run of ranks does.
    Heads,
}

impl Summing {
    /// How many consecutive ranks share a head.
    pub(super) fn run_length(self, size: usize) -> usize {
        if self == Self::Heads { Grid::square(size).columns } else { 1 }
    }

    /// The ranks that share `rank`'s head, which is the first of them.
    pub(super) fn run_of(self, rank: usize, size: usize) -> Range<usize> {
        let length = self.run_length(size);
        let head = rank - rank % length;
        head..size.min(head + length)
    }

    /// The rounds of `rank` in the butterfly; none unless it is a head.
    pub(super) fn rounds(self, rank: usize, size: usize) -> Vec<Round> {
        let length = self.run_length(size);
        if !rank.is_multiple_of(length) {
            return Vec::new();
        }
        let mut rounds = butterfly::rounds(rank / length, size.div_ceil(length));
        for Round { handed_by, hands_to, peers } in &mut rounds {
            handed_by.iter_mut().chain(hands_to).chain(peers).for_each(|head| *head *= length);
        }
        rounds
    }
}

impl FromStr for Summing {
    type Err = String;

    fn from_str(name: &str) -> Result<Self, String> {
        match name {
            "auto" => Ok(Self::Auto),
            "butterfly" => Ok(Self::Butterfly),
            "heads" => Ok(Self::Heads),
            _ => Err(format!("`{name}` is not a way to sum; use auto, butterfly or heads")),
        }
    }
}
