//! How finely gradients are rounded.
//!
//! Each block of a chunk gets a scale that is a small fraction of the gradients that the optimizer has recently seen
//! there. The rounding then adds a fixed, tiny part to the noise that the optimizer divides by anyway, and the
//! integers are about a byte long. If a gradient is too large for its scale, the step is redone with a larger one, as
//! with dynamic loss scaling.
//!
//! Invariant: scales follow from the saved state and from the units' gradients, never from the hosts.

use trimtab_job::Job;
use trimtab_model::{ChunkGradient, ChunkId};

/// One step of the integers, times the square root of the number of units, is at most this part of the gradient's root
/// mean square. Stochastic rounding then adds at most 1% to its variance.
const RESOLUTION: f64 = 1.0 / 4.0;
/// The same for a batch of one partition. It runs on few replicas, so short gradients would save it little.
const RESOLUTION_SMALL_BATCH: f64 = 1.0 / 32.0;
/// The same for a job that rounds nothing else.
const RESOLUTION_EXACT: f64 = 1.0 / (1u64 << 19) as f64;
/// In such a job no block's root mean square counts as less than this part of its chunk's largest. A block without
/// history, such as a new row of the embedding, would otherwise overflow, and the whole chunk would be coarsened with it.
const RMS_SHARE_MIN_EXACT: f32 = 1.0 / 16.0;
/// The finest step, as a mean over the batch. It is a tenth of AdamW's usual epsilon, and leaves a range of 2.
const STEP_MIN: f64 = 1.0 / (1u64 << 30) as f64;
const STEP_MIN_EXACT: f64 = STEP_MIN / 64.0;
/// Where the loss is masked, it is a mean over an unknown part of the tokens, which is taken to be at least this.
const MASKED_SHARE_MIN: f64 = 1.0 / 16.0;
/// The bits of the sums, and those that a step which is redone aims to fill.
const SUM_BITS: u32 = 31;
const SUM_BITS_AIMED: u32 = 29;

#[derive(Clone, Copy)]
pub(crate) struct GradientScales {
    pub is_exact: bool,
    /// Whether the working copies that carry these scales leave the weights as they are.
    pub has_exact_weights: bool,
    /// What turns a root mean square of mean gradients into the step of their sums.
    dense_factor: f64,
    expert_factor: f64,
    step_min: f64,
}

impl GradientScales {
    pub fn new(job: &Job, has_loss_mask: bool) -> Self {
        let (layout, model, is_exact) = (job.batch_layout(), &job.spec.model, job.spec.rounds_nothing());
        let (resolution, step_min) = match layout.partitions {
            _ if is_exact => (RESOLUTION_EXACT, STEP_MIN_EXACT),
            1 => (RESOLUTION_SMALL_BATCH, STEP_MIN),
            _ => (RESOLUTION, STEP_MIN),
        };
        let targets = layout.tokens() as f64 * if has_loss_mask { MASKED_SHARE_MIN } else { 1.0 };
        let expert_rows = layout.tokens() * model.top_k / model.experts / layout.microbatches;
        let expert_units = layout.microbatches * expert_rows.div_ceil(layout.expert_chunk_rows).max(1);
        let factor = |units: usize| targets * resolution / (units as f64).sqrt();
        Self {
            is_exact,
            has_exact_weights: job.spec.has_exact_weights(),
            dense_factor: factor(layout.token_chunks()),
            expert_factor: factor(expert_units),
            step_min: step_min * layout.tokens() as f64,
        }
    }

    /// The exponent of each block's step, given the root mean square of its recent gradients.
    pub fn exponents(&self, chunk: ChunkId, gradient_rms: &[f32]) -> Vec<i16> {
        let factor =
            if matches!(chunk, ChunkId::Expert { .. }) { self.expert_factor } else { self.dense_factor };
        let share_min = if self.is_exact { RMS_SHARE_MIN_EXACT } else { 0.0 };
        let rms_min = share_min * gradient_rms.iter().copied().fold(0.0, f32::max);
        let exponent = |&rms: &f32| {
            let step = (f64::from(rms.max(rms_min)) * factor).max(self.step_min);
            ((step.to_bits() >> 52) as i16 - 1023).min(126)
        };
        gradient_rms.iter().map(exponent).collect()
    }
}

/// By how many bits a chunk's scales must grow for the step to be redone, or `None` if its sums are valid.
/// With `refine`, scales also shrink to use all the bits there are.
pub(crate) fn rescaling(gradient: &ChunkGradient, refine: bool) -> Option<i16> {
    let bits = u64::BITS - gradient.bound.leading_zeros();
    let is_coarse = refine && (1..SUM_BITS_AIMED).contains(&bits);
    (bits > SUM_BITS || is_coarse).then(|| bits as i16 - SUM_BITS_AIMED as i16)
}
