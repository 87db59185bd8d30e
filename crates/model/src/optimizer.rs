//! The `[optimizer]` section of the job file.

use std::f64::consts::PI;

use serde::{Deserialize, Serialize};
use trimtab_numerics::math;

use crate::config::{ConfigError, require};

/// How the hidden matrices are updated. All other tensors take AdamW.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    /// `torch.optim.AdamW`.
    AdamW,
    /// `torch.optim.Muon`, with `adjust_lr_fn="match_rms_adamw"`.
    // Muon orthogonalises each matrix's update. Its gain over AdamW was not measured for a whole model, only for
    // routers (journal/decisions/balance/router-projection.md). It is off so that earlier jobs keep their results, and
    // because one matrix is then one thread's work. Choose it to follow a recipe that uses it. See
    // journal/decisions/models/published-models-and-muon.md.
    Muon,
}

/// What the learning rate does after its linear warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// Warmup-stable-decay: it stays flat, and then decays linearly.
    Wsd,
    /// It falls along half a cosine.
    Cosine,
    /// It stays flat.
    Constant,
}

/// The optimizer and its learning rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerConfig {
    /// The peak learning rate.
    pub lr: f64,
    /// Steps until the peak.
    pub warmup_steps: u64,
    /// The last share of the job's steps, over which the rate of `wsd` decays.
    pub decay_share: f64,
    /// Decay of the first and second moments.
    pub betas: [f64; 2],
    /// Added to the root of the second moment.
    pub eps: f64,
    /// Decoupled weight decay.
    pub weight_decay: f64,
    /// The largest norm of the whole gradient; `inf` never clips.
    pub clip_norm: f64,
    /// How the hidden matrices are updated.
    pub kind: OptimizerKind,
    /// The decay of Muon's momentum.
    pub muon_momentum: f64,
    /// What the rate does after the warm-up.
    pub schedule: Schedule,
    /// The rate that the decay ends at, as a share of `lr`.
    pub min_lr_factor: f64,
    /// Whether weight decay also applies to norms and biases.
    pub decay_norms: bool,
    /// The weight in the loss of each token's squared log-sum-exp of the logits, as in PaLM.
    // It keeps the logits from drifting. That gain was not measured. It is off because it changes the objective, and so
    // the results of earlier jobs. Set it, as to PaLM's 1e-4, if the logits of a long job grow. No journal entry covers
    // it.
    pub z_loss: f64,
}

impl Default for OptimizerConfig {
    fn default() -> Self {
        Self {
            lr: 3e-3,
            warmup_steps: 20,
            decay_share: 0.2,
            betas: [0.9, 0.95],
            eps: 1e-8,
            weight_decay: 0.01,
            clip_norm: 1.0,
            kind: OptimizerKind::AdamW,
            muon_momentum: 0.95,
            schedule: Schedule::Wsd,
            min_lr_factor: 0.0,
            decay_norms: true,
            z_loss: 0.0,
        }
    }
}

impl OptimizerConfig {
    /// Checks every key.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self { lr, decay_share, betas, eps, weight_decay, clip_norm, .. } = *self;
        let check =
            |key, value: f64, holds, wanted| require(holds, key, format!("is {value}: set it {wanted}"));
        let from_zero = 0.0..f64::INFINITY;
        check("optimizer.lr", lr, from_zero.contains(&lr), "to 0 or more, such as 3e-3")?;
        check("optimizer.decay_share", decay_share, (0.0..=1.0).contains(&decay_share), "from 0 to 1")?;
        for beta in betas {
            check("optimizer.betas", beta, (0.0..1.0).contains(&beta), "from 0 to below 1")?;
        }
        check("optimizer.eps", eps, (1e-30..=1.0).contains(&eps), "from 1e-30 to 1, such as 1e-8")?;
        check("optimizer.weight_decay", weight_decay, from_zero.contains(&weight_decay), "to 0 or more")?;
        let Self { muon_momentum, min_lr_factor, z_loss, .. } = *self;
        check(
            "optimizer.muon_momentum",
            muon_momentum,
            (0.0..1.0).contains(&muon_momentum),
            "from 0 to below 1",
        )?;
        check("optimizer.min_lr_factor", min_lr_factor, (0.0..=1.0).contains(&min_lr_factor), "from 0 to 1")?;
        check("optimizer.z_loss", z_loss, (0.0..=1.0).contains(&z_loss), "from 0 to 1, such as 1e-4")?;
        check("optimizer.clip_norm", clip_norm, clip_norm > 0.0, "above 0, or to inf for no clipping")
    }

    /// What the mean gradient is multiplied by, given its norm.
    pub fn clip_factor(&self, gradient_norm: f64) -> f64 {
        (self.clip_norm / (gradient_norm + 1e-6)).min(1.0)
    }

    /// The rate of `step`, counted from 1, in a job of `steps`. A decay would end one step after the last, so no step's
    /// rate is zero.
    pub fn learning_rate(&self, step: u64, steps: u64) -> f64 {
        let (peak_step, steps_left) = (self.warmup_steps.max(1), (steps.saturating_sub(step) + 1) as f64);
        let decaying = match self.schedule {
            Schedule::Wsd => (steps_left / (self.decay_share * steps as f64).max(1.0)).min(1.0),
            Schedule::Cosine => {
                let steps_past = step.saturating_sub(peak_step) as f64;
                0.5 + 0.5 * math::cos(PI * steps_past / (steps_past + steps_left))
            }
            Schedule::Constant => 1.0,
        };
        let warming = step as f64 / peak_step as f64;
        self.lr * warming.min(self.min_lr_factor + (1.0 - self.min_lr_factor) * decaying)
    }
}
