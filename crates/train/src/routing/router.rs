//! A token holder's side of routing: score a round's tokens, choose their experts, and report the counts.
//!
//! Scores are computed a few tokens at a time, and are not kept.

use std::sync::Arc;

use trimtab_balance::{RoundSetting, Steering};
use trimtab_collectives::pack;
use trimtab_engine::Pass;
use trimtab_engine::Weights;
use trimtab_job::BatchLayout;
use trimtab_placement::TokenHolder;
use trimtab_wire::RowFormat;

use super::{DispatchPlan, balance_groups, is_steered, statistics_words};
use crate::TrainError;
use crate::batch::{Batch, TokenChunk};
use crate::error::{TaskError, garbled};
use crate::exec::{Kind, Phase};

/// Tokens whose scores fit the cache together.
const SCORED_TOKENS_MAX: usize = 128;

/// What the compute threads need for one round.
struct Round {
    layout: BatchLayout,
    number: usize,
    top_k: usize,
    format: RowFormat,
    stages: Vec<Arc<dyn Weights>>,
    /// Each balance group of this host's sequences, with its bias.
    groups: Vec<(usize, Steering)>,
    is_training: bool,
    empty: Statistics,
}

/// Sums over some of a round's tokens.
#[derive(Clone)]
struct Statistics {
    counts_e: Vec<i64>,
    /// For the next round's bias, by the order of [`Round::groups`].
    by_group: Vec<Vec<i64>>,
    /// For the controller at the end of the step.
    of_step: Vec<i64>,
}

/// Fills in the experts of `chunks`, which have reached `layer`'s router, and returns them with their plan.
pub(crate) async fn route(
    batch: &Batch<'_>,
    (microbatch, layer): (usize, usize),
    holder: &TokenHolder,
    mut chunks: Vec<TokenChunk>,
) -> Result<(Vec<TokenChunk>, DispatchPlan), TrainError> {
    let (Batch { context, layout, peers, .. }, controller) = (batch, &batch.controllers[layer]);
    let leader = batch.schedule.routing_leader(layout.partition_of(microbatch), layer);
    // Only the leader needs to know how many tokens a group has.
    let saved_bias = |group| (group, controller.steering(batch.step, 0));
    let mut groups: Vec<_> = balance_groups(layout, microbatch, holder).into_iter().map(saved_bias).collect();
    let stages = batch.model.stages_to(layer).await.weights;

    for number in 0..layout.rounds {
        let indices = [microbatch, layer, number];
        if is_steered(batch, microbatch, number) {
            let settings: Vec<RoundSetting> = peers.receive_value(leader, Kind::Bias, indices).await?;
            if settings.len() != groups.len() {
                return Err(garbled(leader));
            }
            groups.iter_mut().zip(settings).for_each(|((_, steering), setting)| steering.adopt(setting));
        }
        let empty = Statistics {
            counts_e: vec![0; context.model().experts],
            by_group: vec![vec![0; statistics_words(batch, layer)]; groups.len()],
            of_step: vec![0; controller.step_words()],
        };
        let (top_k, is_training) = (context.model().top_k, batch.is_training);
        let round = Round {
            layout: *layout,
            number,
            top_k,
            format: context.format,
            stages: stages.clone(),
            groups: groups.clone(),
            is_training,
            empty,
        };
        let task = batch.urgent(microbatch, Phase::Routing, "route");
        let shares = split(chunks, context.pool.threads());
        let routed = context.pool.try_map(task, shares, move |chunks| round.route(chunks)).await;
        let (shares, parts): (Vec<_>, Vec<_>) =
            routed.map_err(|error| error.on(context.rank))?.into_iter().unzip();
        chunks = shares.into_iter().flatten().collect();

        let sum = parts.into_iter().reduce(Statistics::plus).expect("a token holder has a chunk");
        add_words(&mut batch.accounts.lock().layers[layer].statistics, &sum.of_step);
        let parts = [&sum.counts_e].into_iter().chain(&sum.by_group).map(|words| pack(words)).collect();
        peers.send(leader, Kind::Counts, indices, parts)?;
    }
    Ok((chunks, peers.receive_value(leader, Kind::Plan, [microbatch, layer, 0]).await?))
}

/// Cuts `items` into at most `count` runs.
fn split<Item>(items: Vec<Item>, count: usize) -> Vec<Vec<Item>> {
    let (each, mut items) = (items.len().div_ceil(count), items.into_iter());
    std::iter::from_fn(|| Some(Vec::from_iter(items.by_ref().take(each))).filter(|run| !run.is_empty()))
        .collect()
}

impl Round {
    fn route(&self, mut chunks: Vec<TokenChunk>) -> Result<(Vec<TokenChunk>, Statistics), TaskError> {
        let mut statistics = self.empty.clone();
        for chunk in &mut chunks {
            for (index, sequence) in chunk.sequences.clone().enumerate() {
                let (positions, offset) =
                    (self.layout.round_positions(sequence, self.number), index * self.layout.seq_len);
                let group =
                    self.groups.partition_point(|&(group, _)| group < self.layout.balance_group_of(sequence));
                for start in positions.clone().step_by(SCORED_TOKENS_MAX) {
                    let tokens = offset + start..offset + positions.end.min(start + SCORED_TOKENS_MAX);
                    let first_token = u64::from(chunk.tokens.start) + tokens.start as u64;
                    let kept_tk = &mut chunk.experts_tk[tokens.start * self.top_k..tokens.end * self.top_k];
                    chunk.pass.route(&self.stages, tokens, &mut |scores_te, experts_tk| {
                        self.choose(group, first_token, scores_te, experts_tk, &mut statistics);
                        kept_tk.copy_from_slice(experts_tk);
                    })?;
                }
            }
            // An engine may name the experts' inputs only once it knows the choices.
            if chunk.rows.is_empty() {
                chunk.rows = self.format.encode_all(chunk.tokens.start, chunk.pass.expert_inputs());
            }
        }
        Ok((chunks, statistics))
    }

    fn choose(
        &self,
        group: usize,
        first_token: u64,
        scores_te: &[f32],
        experts_tk: &mut [u32],
        sums: &mut Statistics,
    ) {
        let (_, steering) = &self.groups[group];
        if self.is_training {
            steering.choose(scores_te, first_token, experts_tk, &mut sums.by_group[group], &mut sums.of_step);
        } else {
            steering.choose_for_evaluation(scores_te, experts_tk);
        }
        experts_tk.iter().for_each(|&expert| sums.counts_e[expert as usize] += 1);
    }
}

impl Statistics {
    fn plus(mut self, other: Self) -> Self {
        add_words(&mut self.counts_e, &other.counts_e);
        self.by_group.iter_mut().zip(&other.by_group).for_each(|(sum, part)| add_words(sum, part));
        add_words(&mut self.of_step, &other.of_step);
        self
    }
}

fn add_words(sums: &mut [i64], part: &[i64]) {
    sums.iter_mut().zip(part).for_each(|(sum, word)| *sum = sum.wrapping_add(*word));
}
