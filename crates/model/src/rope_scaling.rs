//! The ways to stretch RoPE over a longer context than a model was first trained on, with transformers' names and defaults.
//!
//! Invariant: no frequency depends on the length of a sequence. That rules out the `dynamic` and `longrope` types.

use std::f64::consts::TAU;

use serde::{Deserialize, Serialize};
use trimtab_numerics::math;

/// The value of `model.rope_scaling`.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(tag = "rope_type", rename_all = "lowercase", deny_unknown_fields)]
#[allow(missing_docs, reason = "transformers defines the fields")]
pub enum RopeScaling {
    /// Every frequency is divided by `factor`.
    Linear { factor: f64 },
    /// YaRN (arXiv 2309.00071) slows only the pairs that turn few times in the original context, and sharpens attention.
    Yarn {
        factor: f64,
        original_max_position_embeddings: u32,
        #[serde(skip_serializing_if = "Option::is_none")]
        attention_factor: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        beta_fast: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        beta_slow: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        mscale: Option<f64>,
        #[serde(skip_serializing_if = "Option::is_none")]
        mscale_all_dim: Option<f64>,
        #[serde(default = "yes")]
        truncate: bool,
    },
    /// Llama 3.1's, which slows the same pairs along another ramp.
    Llama3 { factor: f64, original_max_position_embeddings: u32, low_freq_factor: f64, high_freq_factor: f64 },
}

fn yes() -> bool {
    true
}

/// transformers takes a zero for a key that is left out.
fn given(value: Option<f64>) -> Option<f64> {
    value.filter(|&value| value != 0.0)
}

fn magnitude(factor: f64, weight: f64) -> f64 {
    0.1 * weight * math::ln(factor) + 1.0
}

impl RopeScaling {
    /// Whether every result below is finite.
    pub(crate) fn is_valid(self, theta: f64) -> bool {
        let within = |least: f64, value: f64| (least..=1e9).contains(&value);
        match self {
            Self::Linear { factor } => within(1.0, factor),
            Self::Yarn {
                factor,
                original_max_position_embeddings: context,
                attention_factor,
                beta_fast,
                beta_slow,
                mscale,
                mscale_all_dim,
                ..
            } => {
                let others = [attention_factor, beta_fast, beta_slow, mscale, mscale_all_dim];
                within(1.0, factor)
                    && context > 0
                    && theta > 1.0
                    && others.into_iter().flat_map(given).all(|it| within(1e-9, it))
            }
            Self::Llama3 { factor, low_freq_factor: low, high_freq_factor: high, .. } => {
                within(1.0, factor) && within(1e-9, low) && within(1e-9, high - low)
            }
        }
    }

    /// The frequency of one of a head's `pairs`, given the `plain` one of a RoPE with the base `theta`.
    pub fn frequency(self, plain: f64, pair: usize, pairs: usize, theta: f64) -> f64 {
        let (factor, slowed_share) = match self {
            Self::Linear { factor } => (factor, 1.0),
            Self::Yarn {
                factor,
                original_max_position_embeddings: context,
                beta_fast,
                beta_slow,
                truncate,
                ..
            } => {
                let pair_with =
                    |turns| pairs as f64 * math::ln(f64::from(context) / (turns * TAU)) / math::ln(theta);
                let (low, high) =
                    (pair_with(given(beta_fast).unwrap_or(32.0)), pair_with(given(beta_slow).unwrap_or(1.0)));
                let (low, high) = if truncate { (low.floor(), high.ceil()) } else { (low, high) };
                let (low, high) = (low.max(0.0), high.min((2 * pairs - 1) as f64));
                (factor, (pair as f64 - low) / if low == high { 0.001 } else { high - low })
            }
            Self::Llama3 {
                factor,
                original_max_position_embeddings: context,
                low_freq_factor: low,
                high_freq_factor: high,
            } => (factor, (high - f64::from(context) * plain / TAU) / (high - low)),
        };
        let slowed_share = f64::clamp(slowed_share, 0.0, 1.0);
        plain / factor * slowed_share + plain * (1.0 - slowed_share)
    }

    /// What the turned parts of queries and keys are multiplied by.
    pub fn amplitude(self) -> f64 {
        let Self::Yarn { factor, attention_factor, mscale, mscale_all_dim, .. } = self else { return 1.0 };
        let (own, all) = given(mscale).zip(given(mscale_all_dim)).unwrap_or((1.0, 0.0));
        attention_factor.unwrap_or(magnitude(factor, own) / magnitude(factor, all))
    }

    /// What latent attention also multiplies its scores by.
    pub fn latent_score_factor(self) -> f64 {
        let Self::Yarn { factor, mscale_all_dim: Some(weight), .. } = self else { return 1.0 };
        magnitude(factor, weight) * magnitude(factor, weight)
    }
}
