//! Chooses the earlier steps that stay on the disks in case the loss spikes. No I/O.
//!
//! They are steps that were saved anyway, so nothing more is written for them.
//!
//! Invariants:
//! - There are at most [`ROLLBACK_STEPS_MAX`]: one from before the latest spike, one that is old enough for the next, and
//!   one that will soon be.
//! - A manifest names only steps that the one before it retains, or that one itself. No removed file is needed again.

use std::ops::RangeInclusive;

use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::saved::Manifest;
use trimtab_job::placement::{ROLLBACK_INTERVAL_STEPS as INTERVAL_STEPS, ROLLBACK_STEPS_MAX};
use trimtab_job::{JobSpec, Spike};

/// A spike builds up for a while before the loss shows it.
const MARGIN_STEPS: u64 = 20;

#[derive(Default)]
pub(crate) struct Rollback {
    /// Whether the disks have room for more steps than they retain already.
    pub has_room: bool,
    /// From each step that has been given up to the last step that named it.
    given_up: Vec<RangeInclusive<u64>>,
}

impl Rollback {
    /// Gives `manifest`, which is still that of the `newest` saved step, the rollback steps of the next saved `step`. Returns
    /// the step that stays from before the latest `spike`.
    pub fn advance(
        &mut self,
        spec: &JobSpec,
        (manifest, newest): (&mut Manifest, Option<&FileId>),
        step: u64,
        spike: Option<Spike>,
    ) -> Option<u64> {
        let passing = manifest.previous.iter().chain(newest).filter(|_| self.has_room);
        let held = manifest.rollback_steps.iter().chain(passing).filter(|_| spec.save.rollback_share() > 0.0);
        let mut offered = Vec::from_iter(manifest.kept.iter().chain(held));
        offered.sort_by_key(|it| it.step);

        let before_spike = spike.and_then(|Spike { first_step, .. }| {
            let well_before = offered.iter().rfind(|it| it.step + MARGIN_STEPS <= first_step);
            well_before.or(offered.first().filter(|it| it.step < first_step)).copied()
        });
        let is_kept = |it: &FileId| manifest.kept.binary_search(it).is_ok();
        let is_spoiled = |it: &FileId| {
            spike.is_some_and(|spike| {
                (spike.first_step - 1..spike.last_step.unwrap_or(step)).contains(&it.step)
            })
        };
        let has_turn = |it: &FileId| it.step / INTERVAL_STEPS > it.previous_saved_step() / INTERVAL_STEPS;
        offered.retain(|it| {
            self.has_room && step < spec.steps && (has_turn(it) || is_kept(it)) && !is_spoiled(it)
        });
        let (old, young) = offered.split_at(offered.partition_point(|it| it.step + MARGIN_STEPS <= step));

        let chosen = [before_spike, old.last().copied(), young.last().copied()].into_iter().flatten();
        let mut chosen = Vec::from_iter(chosen.filter(|it| !is_kept(it)).cloned());
        chosen.sort_by_key(|it| it.step);
        chosen.dedup();
        debug_assert!(chosen.len() as u64 <= ROLLBACK_STEPS_MAX);
        let kept_step = before_spike.map(|it| it.step);
        let given_up = manifest.rollback_steps.iter().filter(|it| !chosen.contains(it));
        self.given_up.extend(given_up.map(|it| it.step..=manifest.step));
        manifest.rollback_steps = chosen;
        kept_step
    }

    /// Adds to the steps that readers have `pinned` the rollback steps of those, and of the newest `manifest`.
    pub fn pin(&mut self, manifest: &Manifest, pinned: &mut Vec<u64>) {
        self.given_up.retain(|named_by| pinned.iter().any(|pin| named_by.contains(pin)));
        pinned.extend(self.given_up.iter().map(|named_by| *named_by.start()));
        pinned.extend(manifest.rollback_steps.iter().map(|it| it.step));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The rollback steps, and the step from before the spike, once a job of 1,000 steps has saved `last_step`.
    fn held(last_step: u64, spike_steps: RangeInclusive<u64>, has_room: bool) -> (Vec<u64>, Option<u64>) {
        let spec = JobSpec::parse("steps = 1000\ndata.path = 'data'", &[]).unwrap();
        let mut rollback = Rollback { has_room, ..Rollback::default() };
        let (mut manifest, mut newest, mut kept_step) =
            (Manifest::before_first_step(0, blake3::hash(b"")), None, None);
        for step in 1..=last_step {
            let (first_step, last_step) =
                (*spike_steps.start(), Some(*spike_steps.end()).filter(|&it| it < step));
            let spike = Spike { first_step, last_step, usual_loss: 1.0, peak_loss: 9.0, kept_step };
            let spike = Some(spike).filter(|_| step >= first_step);
            kept_step = rollback.advance(&spec, (&mut manifest, newest.as_ref()), step, spike);
            (manifest.previous, manifest.step) = (newest, step);
            newest = Some(manifest.to_file("job".parse().unwrap(), 1).id().clone());
        }
        (manifest.rollback_steps.iter().map(|it| it.step).collect(), kept_step)
    }

    #[test]
    fn a_step_from_well_before_a_spike_stays_and_the_others_pass() {
        assert_eq!(held(99, 999..=999, true), (vec![], None));
        assert_eq!(held(310, 999..=999, true), (vec![200, 300], None));
        assert_eq!(held(320, 999..=999, true), (vec![300], None));
        assert_eq!(held(450, 305..=410, true), (vec![200, 300], Some(200)));
        assert_eq!(held(610, 305..=410, true), (vec![200, 500, 600], Some(200)));
        assert_eq!(held(1000, 305..=410, true), (vec![200], Some(200)));
        assert_eq!(held(60, 40..=41, true), (vec![38], Some(38)));
        assert_eq!(held(450, 305..=410, false), (vec![], None));
    }
}
