//! `tokens_per_step`: one size of batch, or a ramp.
//!
//! Invariant: a step is cut and computed exactly as in a job that has only its size.

use serde::{Deserialize, Serialize};

use crate::{BatchLayout, Job, JobError, JobSpec};

const SIZES_MAX: usize = 64;

/// The sizes of a job's batches, of which there is at least one.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(try_from = "Written", into = "Written")]
pub struct TokensPerStep(pub(crate) Vec<BatchSize>);

#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub(crate) struct BatchSize {
    pub from_step: u64,
    pub tokens: usize,
}

#[derive(Serialize, Deserialize)]
#[serde(
    untagged,
    expecting = "write a whole number, or a list such as [{ from_step = 1, tokens = 4096 }, ...]"
)]
enum Written {
    Constant(usize),
    Ramp(Vec<BatchSize>),
}

impl From<usize> for TokensPerStep {
    fn from(tokens: usize) -> Self {
        Self(vec![BatchSize { from_step: 1, tokens }])
    }
}

impl TryFrom<Written> for TokensPerStep {
    type Error = String;

    fn try_from(written: Written) -> Result<Self, String> {
        match written {
            Written::Constant(tokens) => Ok(tokens.into()),
            Written::Ramp(sizes) if (1..=SIZES_MAX).contains(&sizes.len()) => Ok(Self(sizes)),
            Written::Ramp(_) => Err(format!("a ramp has 1 to {SIZES_MAX} sizes")),
        }
    }
}

impl From<TokensPerStep> for Written {
    fn from(TokensPerStep(sizes): TokensPerStep) -> Self {
        match sizes[..] {
            [BatchSize { from_step: 1, tokens }] => Self::Constant(tokens),
            _ => Self::Ramp(sizes),
        }
    }
}

impl TokensPerStep {
    /// The size for which hosts, memory and disks are planned.
    pub fn largest(&self) -> usize {
        self.sizes().max().unwrap_or(0)
    }

    pub(crate) fn sizes(&self) -> impl Iterator<Item = usize> {
        self.0.iter().map(|size| size.tokens)
    }

    pub(crate) fn check_order(&self) -> Result<(), JobError> {
        if self.0[0].from_step == 1
            && self.0.is_sorted_by(|earlier, later| earlier.from_step < later.from_step)
        {
            return Ok(());
        }
        Err(JobError::key(
            "tokens_per_step.from_step",
            "must be 1 in the first entry, and rise from each to the next",
        ))
    }
}

impl Job {
    /// What a generation that begins after `saved_step` is planned for. It has room for the largest batch, and its groups are
    /// few enough for each batch up to the next saved step.
    pub fn to_plan_after(&self, saved_step: u64) -> Self {
        self.with_batches_from(self.spec.fewest_tokens_after(saved_step))
    }

    /// This job as hosts of `protocol` can be planned for.
    pub fn for_hosts_of(mut self, protocol: u32) -> Self {
        if protocol < crate::placement::WHOLE_LAYERS_PROTOCOL {
            self.spec.parallelism.whole_layers = Some(false);
        }
        self
    }

    /// [`Self::to_plan_after`] for the job's largest steps.
    pub fn to_plan_at_its_largest(&self) -> Self {
        self.with_batches_from(self.spec.tokens_per_step.largest())
    }

    fn with_batches_from(&self, fewest_tokens: usize) -> Self {
        let mut job = self.clone();
        let sizes = &mut job.spec.tokens_per_step.0;
        sizes.iter_mut().for_each(|size| size.tokens = size.tokens.max(fewest_tokens));
        job
    }
}

impl JobSpec {
    /// The tokens in the batch of `step`.
    pub fn tokens_at(&self, step: u64) -> usize {
        let (sizes, batch) = (&self.tokens_per_step.0, self.data.skip_steps.batch_of(step));
        sizes.iter().rfind(|size| size.from_step <= batch).unwrap_or(&sizes[0]).tokens
    }

    /// The tokens in all steps after `step`.
    pub fn tokens_after(&self, mut step: u64) -> f64 {
        let mut tokens = 0.0;
        while step < self.steps {
            let (batch, sizes) = (self.data.skip_steps.batch_of(step + 1), &self.tokens_per_step.0);
            let next_size_from = sizes.iter().map(|size| size.from_step).find(|&from| from > batch);
            // The last step of this size lies in `last..=beyond`.
            let (mut last, mut beyond) = (step + 1, self.steps);
            while last < beyond {
                let middle = beyond - (beyond - last) / 2;
                if next_size_from.is_none_or(|from| self.data.skip_steps.batch_of(middle) < from) {
                    last = middle;
                } else {
                    beyond = middle - 1;
                }
            }
            tokens += (last - step) as f64 * self.tokens_at(last) as f64;
            step = last;
        }
        tokens
    }

    /// Whether `step` has other data or another size than the step before.
    pub fn begins_phase(&self, step: u64) -> bool {
        self.data.begins_phase(step) || self.tokens_at(step) != self.tokens_at(step - 1)
    }

    /// The layout of this job's largest steps.
    pub fn batch_layout(&self) -> BatchLayout {
        self.layout_of(self.tokens_per_step.largest())
    }

    /// The layout of `step`.
    pub fn batch_layout_at(&self, step: u64) -> BatchLayout {
        self.layout_of(self.tokens_at(step))
    }

    /// The smallest batch from `saved_step` to the next step that is saved.
    pub(crate) fn fewest_tokens_after(&self, saved_step: u64) -> usize {
        let steps = saved_step + 1..=self.save.next_after(saved_step, self.steps);
        steps.map(|step| self.tokens_at(step)).fold(self.tokens_per_step.largest(), usize::min)
    }

    /// The layout of each size.
    pub(crate) fn batch_layouts(&self) -> impl Iterator<Item = BatchLayout> {
        self.tokens_per_step.sizes().map(|tokens| self.layout_of(tokens))
    }
}
