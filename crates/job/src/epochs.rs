//! `epochs`: the length of a job in passes over its data.
//!
//! Invariant: a bound job has only `steps`, so it is the same job as one whose file names that number.

use toml::Table;
use trimtab_data::{DataConfig, Dataset, Packing};

use crate::{JobError, JobSpec};

/// A job file has one of these.
pub(crate) const LENGTH_KEYS: [&str; 2] = ["steps", "epochs"];

/// Gives a job file with `epochs` a number of steps that stands in until the data is known.
pub(crate) fn add_provisional_steps(job: &mut Table) -> Result<(), JobError> {
    if job.contains_key("epochs") && job.insert("steps".into(), 1.into()).is_some() {
        return Err(JobError::key("epochs", "takes the place of `steps`; leave out one of the two"));
    }
    Ok(())
}

impl JobSpec {
    pub(crate) fn check_epochs(&self) -> Result<(), JobError> {
        match self.epochs {
            Some(epochs) if !(epochs > 0.0 && epochs.is_finite()) => {
                Err(JobError::key("epochs", format!("is {epochs}: set it above 0, such as 1 or 2.5")))
            }
            _ => Ok(()),
        }
    }

    /// Replaces `epochs` by the fewest steps that have as many sequences as so many passes over the job's sources.
    pub fn settle_epochs(&mut self, data: &Dataset) -> Result<(), JobError> {
        let Some(epochs) = self.epochs else { return Ok(()) };
        let packing = self.data.packing.or(data.has_loss_mask().then_some(Packing::Whole));
        let by_source =
            DataConfig { packing, ..self.data.clone() }.sequences_in_epoch(data, self.model.seq_len)?;
        let in_pass: u64 = by_source.iter().map(|(_, sequences)| sequences).sum();
        let (mut wanted, sizes) = ((epochs * in_pass as f64).ceil() as u64, &self.tokens_per_step.0);
        self.steps = 0;
        for (index, size) in sizes.iter().enumerate() {
            let sequences = (size.tokens / self.model.seq_len) as u64;
            let steps_max = sizes.get(index + 1).map_or(u64::MAX, |next| next.from_step - size.from_step);
            let steps = wanted.div_ceil(sequences).min(steps_max);
            (self.steps, wanted) =
                (self.steps.saturating_add(steps), wanted.saturating_sub(steps.saturating_mul(sequences)));
        }
        self.epochs = None;
        let too_many =
            |_| JobError::key("epochs", format!("is {epochs}, which takes too many steps: lower it"));
        self.validate().map_err(too_many)
    }
}
