//! Where a fork's data goes on.

use std::sync::Arc;

use trimtab_data::{Dataset, Phase, Position};

use crate::{JobError, JobSpec};

impl JobSpec {
    /// Makes this spec's batches go on from `step` of its `parent`.
    pub(crate) fn take_up_data(
        &mut self,
        parent: &Self,
        step: u64,
        data: &Arc<Dataset>,
    ) -> Result<(), JobError> {
        let has_new_batch = self.tokens_per_step != parent.tokens_per_step;
        let has_new_mixture = self.data.mixture != parent.data.mixture;
        let has_new_skips = self.data.skip_steps != parent.data.skip_steps;
        if !(has_new_batch || has_new_mixture || has_new_skips) {
            return Ok(());
        }
        self.validate_batches()?;
        if self.has_plain_batches() && parent.has_plain_batches() {
            let old_batch = has_new_batch.then(|| parent.batch_layout().sequences as u64);
            self.data.mixture = splice(parent.data.phases(data), self.data.phases(data), step, old_batch);
            return Ok(());
        }

        // The fork's batches are numbered from its step, so what it inherits comes earlier by those that were skipped.
        let skipped = parent.data.skip_steps.batch_of(step) - step;
        if !has_new_skips {
            self.data.skip_steps = parent.data.skip_steps.after(step);
        }
        let inherited = still_to_come(&parent.data.mixture, step, skipped, |it| &mut it.from_step);
        let inherited =
            Vec::from_iter(inherited.into_iter().map(|it| Phase { sequences_per_step: None, ..it }));
        self.data.mixture = match self.data.mixture.first() {
            _ if !has_new_mixture => inherited,
            Some(first) if first.from_step > step + 1 => {
                let in_force = inherited.into_iter().chain(parent.data.phases(data)).take(1);
                in_force.chain(self.data.mixture.clone()).collect()
            }
            _ => still_to_come(&self.data.mixture, step, 0, |it| &mut it.from_step),
        };
        self.data.position = Some(Position { step: step as u32, ..Position::default() });
        self.check_fork()?;
        let (before, after) = (parent.batches(data.clone())?, self.batches(data.clone())?);
        self.data.position = Some(before.position_for(&after, step));
        Ok(())
    }

    /// Whether the mixture's phases alone say what each step has read.
    fn has_plain_batches(&self) -> bool {
        self.data.skip_steps.is_empty() && self.data.position.is_none()
    }
}

/// The phase that is in force after `step`, as the first, and the later ones. All come earlier by the `skipped` batches.
fn still_to_come<T: Clone>(
    phases: &[T],
    step: u64,
    skipped: u64,
    from_step: fn(&mut T) -> &mut u64,
) -> Vec<T> {
    let mut rest = Vec::new();
    for mut phase in phases.iter().cloned() {
        let from_step = from_step(&mut phase);
        *from_step = from_step.saturating_sub(skipped);
        if *from_step <= step + 1 {
            *from_step = 1;
            rest.clear();
        }
        rest.push(phase);
    }
    rest
}

/// The phases of `old` up to `step`, and those of `new` after it. `old_batch` is given if the batch changes there too.
fn splice(old: Vec<Phase>, new: Vec<Phase>, step: u64, old_batch: Option<u64>) -> Vec<Phase> {
    let (begun, future): (Vec<_>, Vec<_>) = new.into_iter().partition(|phase| phase.from_step <= step + 1);
    let in_force = begun.last().or(old.iter().rfind(|phase| phase.from_step <= step + 1));
    let in_force = in_force.expect("a checked mixture begins at step 1").clone();

    let mut phases: Vec<Phase> = old.into_iter().filter(|phase| phase.from_step <= step).collect();
    phases.iter_mut().for_each(|phase| phase.sequences_per_step = phase.sequences_per_step.or(old_batch));
    // Quotas are rounded within a phase, so one that simply goes on must not be cut in two.
    let goes_on = |last: &Phase| {
        last.sequences_per_step.is_none() && last.weights == in_force.weights && in_force.from_step <= step
    };
    if !phases.last().is_some_and(goes_on) {
        phases.push(Phase { from_step: step + 1, ..in_force });
    }
    phases.extend(future);
    phases
}
