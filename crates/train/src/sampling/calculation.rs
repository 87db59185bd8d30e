//! The arithmetic between the units, as samples for the cross-check. It needs no weights.
//!
//! Invariant: the first host's result is what it went on with, and the others get theirs from the same functions.

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_balance::{Controller, RoundSetting, SteeringProgress, reroute};
use trimtab_numerics::wire::RowFormat;

use super::{ResultChecksum, from_bytes};
use crate::exec::encode;

/// The kinds of [`Calculation`]. Each is sampled by itself.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, strum::IntoStaticStr, strum::EnumCount)]
pub(crate) enum Kind {
    #[strum(serialize = "a correction of the bias")]
    Bias,
    #[strum(serialize = "a choice among groups of experts")]
    Ranking,
    #[strum(serialize = "the rerouting of tokens")]
    Rerouting,
    #[strum(serialize = "a sum of rows")]
    RowSums,
}

/// A token that met a full expert.
#[derive(Serialize, Deserialize)]
pub(crate) struct Overflow {
    pub scores_e: Vec<f32>,
    pub chosen_k: Vec<u32>,
    pub room_e: Vec<u64>,
}

/// A calculation's input.
#[derive(Serialize, Deserialize)]
pub(crate) enum Calculation {
    Bias {
        progress: SteeringProgress,
        statistics: Vec<i64>,
    },
    Ranking {
        setting: RoundSetting,
        first_token: u64,
        scores_te: Bytes,
    },
    Rerouting {
        bias_e: Vec<f32>,
        tokens: Vec<Overflow>,
    },
    /// For each token, its rows with their factors.
    RowSums {
        first_token: u32,
        rows: Vec<Vec<(Bytes, f32)>>,
    },
}

impl Calculation {
    pub fn kind(&self) -> Kind {
        match self {
            Self::Bias { .. } => Kind::Bias,
            Self::Ranking { .. } => Kind::Ranking,
            Self::Rerouting { .. } => Kind::Rerouting,
            Self::RowSums { .. } => Kind::RowSums,
        }
    }

    /// The checksum of its result, or `None` if its input is damaged. `controller` is that of its layer.
    pub fn repeat(self, controller: &Controller, step: u64, format: RowFormat) -> Option<u32> {
        let shape = controller.shape();
        Some(match self {
            Self::Bias { progress, statistics } => {
                let mut steering = controller.steering(step, 0).resumed(progress);
                steering.correct_bias(&statistics);
                checksum_of(&steering.into_progress())
            }
            Self::Ranking { setting, first_token, scores_te } => {
                let (mut steering, scores_te) = (controller.steering(step, 0), from_bytes(&scores_te));
                steering.adopt(setting);
                let mut experts_tk = vec![0; scores_te.len() / shape.experts * shape.top_k];
                let [mut of_round, mut of_step] =
                    [controller.round_words(), controller.step_words()].map(|words| vec![0; words]);
                steering.choose(&scores_te, first_token, &mut experts_tk, &mut of_round, &mut of_step);
                checksum_of(&experts_tk)
            }
            Self::Rerouting { bias_e, tokens } => {
                let rerouted = tokens.into_iter().map(|Overflow { scores_e, mut chosen_k, mut room_e }| {
                    reroute(&scores_e, &bias_e, shape.group_limit, &mut chosen_k, &mut room_e);
                    chosen_k
                });
                checksum_of(&Vec::from_iter(rerouted))
            }
            Self::RowSums { first_token, rows } => {
                let mut sums_td = vec![0.0; rows.len() * format.hidden];
                for ((token, rows), sums_d) in
                    (first_token..).zip(rows).zip(sums_td.chunks_mut(format.hidden))
                {
                    let term = |at: usize| Some((&rows[at].0[..], rows[at].1));
                    format.add_up(token, term, sums_d, &mut vec![0.0; rows.len()]).ok()?;
                }
                checksum_of_values(&sums_td)
            }
        })
    }
}

pub(crate) fn checksum_of(result: &impl Serialize) -> u32 {
    crc32fast::hash(&encode(result))
}

pub(crate) fn checksum_of_values(values: &[f32]) -> u32 {
    let mut checksum = ResultChecksum::default();
    checksum.add_values(values);
    checksum.finish()
}
