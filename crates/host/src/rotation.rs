//! Decides which of a host's gradient logs a save ends with a snapshot. No I/O.
//!
//! Invariants:
//! - A chunk gets a snapshot at its turn, unless the save is hurried. Later saves make up for that, with half a turn each at most.
//! - No log grows to twice the length of a rotation, however many saves are hurried.

use std::cmp::Reverse;
use std::collections::BTreeSet;

use trimtab_job::placement::SavePlan;

/// Each of `logs` is a chunk, and the number of the save that made its snapshot. Returns the chunks that get one in this `save`.
pub(super) fn due_chunks(plan: SavePlan, save: u64, logs: &[(u32, u64)], is_hurried: bool) -> BTreeSet<u32> {
    let (turns, mut due, mut late) = (plan.snapshot_every, BTreeSet::new(), Vec::new());
    for &(chunk, began) in logs {
        let (age, since_turn) =
            (save.saturating_sub(began), (save % turns + turns - plan.turn_of(chunk)) % turns);
        if age / 2 >= turns || since_turn == 0 && !is_hurried {
            due.insert(chunk);
        } else if since_turn < age && !is_hurried {
            late.push((Reverse(age), chunk));
        }
    }
    late.sort_unstable();
    let half_a_turn = (logs.len() as u64).div_ceil(turns).div_ceil(2);
    due.extend(late.into_iter().take(half_a_turn as usize).map(|(_, chunk)| chunk));
    due
}

#[cfg(test)]
mod tests {
    use super::*;

    /// For each of 80 saves of 256 chunks, the number of snapshots and the longest log that is left.
    fn saves(is_hurried: fn(u64) -> bool) -> Vec<(usize, u64)> {
        let plan =
            SavePlan { snapshot_every: 8, copysets: 1, state_bytes: 0, frozen_bytes: 0, logged_bytes: 0 };
        let mut logs = Vec::from_iter((0..256).map(|chunk| (chunk, 0)));
        let save = |save| {
            let due = due_chunks(plan, save, &logs, is_hurried(save));
            due.iter().for_each(|&chunk| logs[chunk as usize].1 = save);
            (due.len(), logs.iter().map(|(_, began)| save - began).max().unwrap())
        };
        (0..80).map(save).collect()
    }

    #[test]
    fn a_hurried_save_makes_no_snapshot_and_the_next_ones_catch_up_gently() {
        let (calm, once) = (saves(|_| false), saves(|save| save == 20));
        assert!(calm.iter().all(|&(_, longest)| longest <= 7));
        assert_eq!(once[20], (0, 8));
        assert!(once.iter().zip(&calm).skip(24).all(|(once, calm)| once.0 == calm.0 && once.1 <= 7));
        assert!(once.iter().zip(&calm).all(|(once, calm)| once.0 <= calm.0 + 16));
        assert!(saves(|save| save % 3 == 0).iter().step_by(3).all(|&(snapshots, _)| snapshots == 0));
    }

    #[test]
    fn logs_stay_bounded_if_every_save_is_hurried() {
        assert_eq!(saves(|save| save > 8).iter().map(|it| it.1).max(), Some(15));
    }
}
