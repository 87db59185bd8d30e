//! From the results that hosts got for one unit, to which of them is wrong. Pure.
//!
//! Invariant: a host is named only if it contradicts itself, or if two other hosts agree against it.

use serde::{Deserialize, Serialize};

use crate::TrainError;

/// What each host has made of one unit so far.
#[derive(Serialize, Deserialize)]
pub(crate) struct Results {
    /// Damage to the input on its way must not be taken for an error of the first host.
    input_checksum: u32,
    first: (usize, u32),
    /// The ranks that disagreed with an earlier one. Each has computed the unit twice.
    later: Vec<(usize, [u32; 2])>,
}

impl Results {
    pub fn new(input_checksum: u32, rank: usize, result: u32) -> Self {
        Self { input_checksum, first: (rank, result), later: Vec::new() }
    }

    pub fn all_equal(&self, result: u32) -> bool {
        self.later.is_empty() && self.first.1 == result
    }

    pub fn add(&mut self, rank: usize, results: [u32; 2]) {
        self.later.push((rank, results));
    }

    /// Fails with the finding, unless a third host must decide. `input` is what the last host computed from.
    pub fn judge(&self, input: &[u8], step: u64, what: String) -> Result<(), TrainError> {
        let (first_rank, first) = self.first;
        let Some(&(last_rank, [last, repeated])) = self.later.last() else { return Ok(()) };
        if crc32fast::hash(input) != self.input_checksum {
            return Err(TrainError::Corrupt { rank: last_rank, what: format!("its copy of {what}") });
        }
        let culprit = match self.later[..] {
            _ if last != repeated || (last_rank == first_rank && last != first) => last_rank,
            [_] => return Ok(()),
            [(_, [second, _]), ..] if last == second => first_rank,
            // On two hosts the third is the first again, and its word does not count twice.
            [(second_rank, _), ..] if last == first && last_rank != first_rank => second_rank,
            _ => return Err(TrainError::Disputed { step, ranks: [first_rank, self.later[0].0], what }),
        };
        Err(TrainError::WrongResult { culprit, what })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Rank 4 got 1 from "input".
    fn judge(later: &[(usize, [u32; 2])], input: &str) -> Result<(), String> {
        let results = Results { later: later.to_vec(), ..Results::new(crc32fast::hash(b"input"), 4, 1) };
        results.judge(input.as_bytes(), 9, String::new()).map_err(|error| match error {
            TrainError::WrongResult { culprit, .. } => format!("culprit {culprit}"),
            TrainError::Disputed { ranks, .. } => format!("disputed {ranks:?}"),
            TrainError::Corrupt { rank, .. } => format!("corrupt {rank}"),
            other => other.to_string(),
        })
    }

    #[test]
    fn a_host_is_named_only_by_itself_or_by_two_others() {
        let with_third = |rank, result| judge(&[(5, [2, 2]), (rank, [result; 2])], "input").unwrap_err();
        assert_eq!(judge(&[(5, [2, 2])], "input"), Ok(()));
        assert_eq!(
            [with_third(6, 2), with_third(6, 1), with_third(6, 3)],
            ["culprit 4", "culprit 5", "disputed [4, 5]"]
        );
        assert_eq!([with_third(4, 1), with_third(4, 2)], ["disputed [4, 5]", "culprit 4"]);
        assert_eq!(judge(&[(5, [2, 1])], "input").unwrap_err(), "culprit 5");
        assert_eq!(judge(&[(4, [2, 2])], "input").unwrap_err(), "culprit 4");
    }

    #[test]
    fn a_sample_that_was_damaged_on_its_way_convicts_nobody() {
        assert_eq!(judge(&[(5, [2, 2]), (6, [2, 2])], "inpux").unwrap_err(), "corrupt 6");
    }
}
