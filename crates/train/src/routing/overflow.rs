//! A token holder's side of rerouting, which happens only if a microbatch's counts pass some expert's room.
//!
//! The leader may ask for a round several times, with better guesses of the room. Each try starts from the router's
//! own choices, and scores again only the tokens that meet a full expert.

use std::sync::Arc;

use serde::{Deserialize, Serialize};
use trimtab_balance::{GroupLimit, LayerAssignments, LogRecord, RerouteRecord, on_scale_of_bias, reroute};
use trimtab_job::BatchLayout;
use trimtab_model::{Pass, Weights, chosen_scores};
use trimtab_numerics::{Path, twice};

use super::tokens_of_round;
use crate::batch::TokenChunk;
use crate::sampling::Sampling;
use crate::sampling::calculation::{Calculation, Kind, Overflow, checksum_of};

/// A matrix product of so many rows costs little more than one of a single row.
const RESCORED_TOKENS_MAX: usize = 32;

/// Asks a holder to reroute its tokens of one round, which start with this room.
#[derive(Debug, Serialize, Deserialize)]
pub(super) struct RoundRoom {
    pub round: usize,
    pub room_e: Vec<u64>,
}

/// What it takes to reroute a holder's token chunks in one layer.
pub(super) struct Rerouter {
    pub layout: BatchLayout,
    pub limit: Option<GroupLimit>,
    pub is_on_logits: bool,
    pub stages: Vec<Arc<dyn Weights>>,
    /// By round: each of the holder's balance groups, ascending, with its bias.
    pub biases: Vec<Vec<(usize, Vec<f32>)>>,
    /// By chunk: the experts and their scores before any rerouting.
    pub first_choices: Vec<(Vec<u32>, Vec<f32>)>,
    pub layer: usize,
    pub sampling: Arc<Sampling>,
}

impl Rerouter {
    /// Returns the round's new count for each expert.
    pub fn reroute(&self, chunks: &mut [TokenChunk], RoundRoom { round, mut room_e }: RoundRoom) -> Vec<u64> {
        let (biases, mut counts_e) = (&self.biases[round], vec![0; room_e.len()]);
        for (chunk, (first_tk, first_scores_tk)) in chunks.iter_mut().zip(&self.first_choices) {
            let top_k = first_tk.len() / chunk.tokens.len();
            let choices = |token: u32| token as usize * top_k..(token as usize + 1) * top_k;
            for (group, tokens) in tokens_of_round(&self.layout, chunk.sequences.clone(), round) {
                let (_, bias_e) = &biases[biases.partition_point(|&(it, _)| it < group)];
                let (mut scored, mut scores_te) = (Vec::new(), Vec::new());
                // It is drawn at the first token that is rerouted.
                let (mut is_sample, mut overflowed, mut rerouted) = (None, Vec::new(), Vec::new());
                for (index, &token) in tokens.iter().enumerate() {
                    chunk.experts_tk[choices(token)].copy_from_slice(&first_tk[choices(token)]);
                    chunk.scores_tk[choices(token)].copy_from_slice(&first_scores_tk[choices(token)]);
                    let overflows =
                        |&token: &u32| first_tk[choices(token)].iter().any(|&it| room_e[it as usize] == 0);
                    if !overflows(&token) {
                        first_tk[choices(token)].iter().for_each(|&expert| room_e[expert as usize] -= 1);
                    } else if room_e.iter().any(|&room| room > 0) {
                        let row = scored.binary_search(&token).unwrap_or_else(|_| {
                            // A full expert stays full, so the later ones of these will need their scores too.
                            scored = tokens[index..]
                                .iter()
                                .copied()
                                .filter(overflows)
                                .take(RESCORED_TOKENS_MAX)
                                .collect();
                            scores_te.resize(scored.len() * bias_e.len(), 0.0);
                            chunk.pass.score(&self.stages, &scored, &mut scores_te);
                            0
                        });
                        let scores_e = &scores_te[row * bias_e.len()..][..bias_e.len()];
                        let ranked_e = || on_scale_of_bias(Path::chosen(), self.is_on_logits, scores_e);
                        let experts_k = &mut chunk.experts_tk[choices(token)];
                        if *is_sample.get_or_insert_with(|| self.sampling.picks_calculation(Kind::Rerouting))
                        {
                            let (scores_e, chosen_k) = (ranked_e().to_vec(), experts_k.to_vec());
                            overflowed.push(Overflow { scores_e, chosen_k, room_e: room_e.clone() });
                        }
                        let mut chosen_k;
                        (chosen_k, room_e) = twice(|| {
                            let (mut chosen_k, mut room_e) = (experts_k.to_vec(), room_e.clone());
                            reroute(&ranked_e(), bias_e, self.limit, &mut chosen_k, &mut room_e);
                            (chosen_k, room_e)
                        });
                        self.sampling.tamper_with(Kind::Rerouting, &mut chosen_k);
                        experts_k.copy_from_slice(&chosen_k);
                        rerouted.extend((is_sample == Some(true)).then_some(chosen_k));
                        let scores_k = chunk.scores_tk[choices(token)].iter_mut();
                        scores_k
                            .zip(chosen_scores(scores_e, experts_k, top_k))
                            .for_each(|(it, score)| *it = score);
                    }
                    chunk.experts_tk[choices(token)]
                        .iter()
                        .for_each(|&expert| counts_e[expert as usize] += 1);
                }
                if is_sample == Some(true) {
                    let sample = Calculation::Rerouting { bias_e: bias_e.clone(), tokens: overflowed };
                    self.sampling.submit_calculation(self.layer, &sample, checksum_of(&rerouted));
                }
            }
        }
        counts_e
    }

    /// The drop log's records of what was rerouted, and the sums that the token accounting checks them against.
    pub fn account(
        &self,
        chunks: &[TokenChunk],
        step: u64,
        layer: u32,
    ) -> (Vec<LogRecord>, LayerAssignments) {
        let (mut records, mut sums) = (Vec::new(), LayerAssignments::default());
        for (chunk, (first_tk, _)) in chunks.iter().zip(&self.first_choices) {
            let top_k = first_tk.len() / chunk.tokens.len();
            for (at, (&expert, &to)) in first_tk.iter().zip(&chunk.experts_tk).enumerate() {
                let token = u64::from(chunk.tokens.start) + (at / top_k) as u64;
                sums.before_rerouting.add(token, expert);
                sums.after_rerouting.add(token, to);
                if expert != to {
                    records.push(LogRecord::Rerouted(RerouteRecord { step, layer, token, expert, to }));
                }
            }
        }
        (records, sums)
    }
}
