//! What each change of hosts, and each pause in saving, has cost a job.
//!
//! Invariants:
//! - A cost is fixed when its step is summarised, so neither later steps nor the width of a point changes it.
//! - It is the time between two finished steps, less the usual time of those before. Discarded steps have no records, so they
//!   lie in that time. The record of the step after a change says nothing of the usual time, since it may lack kept work.

use std::collections::VecDeque;

use super::{Edge, Gap, Interruption, Span};

/// Enough for a zoom into the early steps of a long job.
const KEPT_MAX: usize = 2000;
/// The leader lists a recovery a moment after its save.
const RECENT_SAVES_MAX: usize = 16;
/// The usual time is the median of so many steps.
const USUAL_STEPS: usize = 3;

/// The interruptions in a run of steps that grows at its end.
#[derive(Default)]
pub(super) struct Changes {
    /// In order.
    pub found: VecDeque<Interruption>,
    /// The start of each of the last saves, in case it turns out to have followed a fault that is too short to show.
    recent_saves: VecDeque<Interruption>,
    /// Of the last steps that followed no change, without their evaluation.
    usual_seconds: VecDeque<f64>,
    /// When the save before the newest step's was made.
    previous_save_at: Option<f64>,
}

impl Changes {
    /// Takes in a span that has been timed against the step `before` it.
    pub fn push(&mut self, before: Option<&Edge>, span: &Span) {
        let (first, bucket) = (&span.first, &span.bucket);
        let evaluation = bucket.seconds_sums.get("evaluation").copied().unwrap_or(0.0);
        let own_seconds = (bucket.seconds_sums.values().sum::<f64>() - evaluation) / bucket.steps as f64;
        let is_one_step = bucket.steps == 1;
        let usual_seconds = match is_one_step {
            true => self.usual().or(before.map(|it| it.work_seconds)).unwrap_or(own_seconds) + evaluation,
            false => own_seconds,
        };
        let begins_a_save = before.filter(|before| before.saved_at != first.saved_at);
        if let Some(before) = begins_a_save {
            self.previous_save_at = Some(before.saved_at);
        }
        let previous_save_at = self.previous_save_at;
        let cost = |gap: Gap| {
            let since = previous_save_at.filter(|_| gap.saved_at == first.saved_at);
            Interruption {
                step: gap.step,
                first_step: gap.step,
                saved_at: gap.saved_at,
                gap_seconds: since.map_or(gap.gap_seconds, |since| gap.saved_at - since),
                hosts: gap.hosts,
                left: gap.left,
                joined: gap.joined,
                cause: gap.cause,
                lost_seconds: (gap.gap_seconds - usual_seconds).max(0.0),
                recomputed_steps: None,
            }
        };
        self.found.extend(span.recoveries.iter().cloned().map(cost));
        self.recent_saves.extend(begins_a_save.map(|before| cost(Gap::between(before, first))));
        if span.recoveries.is_empty() || !is_one_step {
            self.usual_seconds.push_back(own_seconds);
        }
        for list in [&mut self.found, &mut self.recent_saves] {
            let of_this_save = list.iter_mut().rev().take_while(|it| it.saved_at == span.last.saved_at);
            of_this_save.for_each(|it| it.step = span.last.step);
        }
        if span.last.saved_at != first.saved_at {
            self.previous_save_at = None;
        }
        keep_last(&mut self.found, KEPT_MAX);
        keep_last(&mut self.recent_saves, RECENT_SAVES_MAX);
        keep_last(&mut self.usual_seconds, USUAL_STEPS);
    }

    /// Lists the start of the recent save of `step`, unless that save has an interruption already.
    pub fn note_recovery(&mut self, step: u64) {
        let Ok(index) = self.recent_saves.binary_search_by_key(&step, |it| it.step) else { return };
        if let Err(place) = self.found.binary_search_by_key(&step, |it| it.step) {
            self.found.insert(place, self.recent_saves[index].clone());
        }
    }

    fn usual(&self) -> Option<f64> {
        let mut seconds = Vec::from_iter(self.usual_seconds.iter().copied());
        seconds.sort_by(f64::total_cmp);
        // Of two, the first may be a job's slow first step.
        seconds.get(seconds.len().saturating_sub(1) / 2).copied()
    }
}

pub(super) fn keep_last<T>(list: &mut VecDeque<T>, count: usize) {
    list.drain(..list.len().saturating_sub(count));
}

#[cfg(test)]
mod tests {
    use trimtab_job::StepRecord;

    use crate::timeline::tests::record;
    use crate::timeline::{Span, Summary};

    /// Steps of 2 s, of which `late_step` comes `delay` seconds late. The last is saved, and so are the `saves`.
    fn records(saves: &[u64], late_step: u64, delay: f64) -> Vec<StepRecord> {
        let finished_at = |step| 2.0 * step as f64 + if step >= late_step { delay } else { 0.0 };
        let of_step = |step| {
            let saved_at = finished_at(*saves.iter().find(|&&save| save >= step).unwrap());
            StepRecord { saved_at, save_delay_seconds: saved_at - finished_at(step), ..record(step, 4) }
        };
        (1..=*saves.last().unwrap()).map(of_step).collect()
    }

    fn summary(records: &[StepRecord]) -> Summary {
        let mut summary = Summary::starting_at(1);
        records.iter().for_each(|record| summary.push(Span::of(record)));
        summary
    }

    /// The first step, the saved step, the time without a save and the time lost.
    fn rows(summary: &Summary, from_step: u64, to_step: u64) -> Vec<(u64, u64, f64, f64)> {
        let found = summary.interruptions(from_step, to_step).into_iter();
        found.map(|it| (it.first_step, it.step, it.gap_seconds, it.lost_seconds)).collect()
    }

    fn lose_a_host(records: &mut [StepRecord], host: &str) {
        records.iter_mut().for_each(|record| _ = record.layers[0].host_load.remove(host));
    }

    #[test]
    fn work_that_is_kept_through_a_fault_is_no_cost_even_if_each_step_has_one() {
        let mut records = records(&[1, 2, 3, 4, 5, 6], 5, 0.5);
        for (index, host) in [(4, "b"), (5, "a")] {
            lose_a_host(&mut records[index..], host);
            records[index].seconds.dense = 0.25;
        }
        assert_eq!(rows(&summary(&records), 1, 6), [(5, 5, 2.5, 0.5), (6, 6, 2.0, 0.0)]);
    }

    #[test]
    fn a_change_between_two_saves_has_the_next_saved_step_in_every_range_that_touches_that_save() {
        let mut records = records(&[10, 20, 30], 11, 7.0);
        lose_a_host(&mut records[10..], "b");
        let summary = summary(&records);
        for (from_step, to_step) in [(1, 30), (14, 30), (5, 11), (13, 15)] {
            assert_eq!(rows(&summary, from_step, to_step), [(11, 20, 27.0, 7.0)]);
        }
        assert_eq!([rows(&summary, 1, 10), rows(&summary, 21, 30)], [[], []]);
    }

    #[test]
    fn a_short_fault_after_an_unplanned_save_is_timed_by_its_own_steps() {
        let mut summary = summary(&records(&[10, 14, 20, 30], 15, 2.5));
        assert_eq!(rows(&summary, 1, 30), []);
        (0..2).for_each(|_| summary.note_recovery(20));
        assert_eq!(rows(&summary, 1, 30), [(15, 20, 14.5, 2.5)]);
    }
}
