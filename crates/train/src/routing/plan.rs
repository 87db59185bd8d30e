//! From a microbatch's counts to each token holder's dispatch plan. Pure.
//!
//! Capacity is spent in canonical order: round after round, and within a round holder after holder. The assignments
//! that are kept then queue at their expert in the order of their tokens, and spill cuts a queue only between expert
//! chunks. So neither the drops nor the chunks depend on how the hosts share the microbatch.

use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use trimtab_balance::{Leeway, Plan};

/// What one token holder does with its assignments in one layer of one microbatch.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct DispatchPlan {
    /// Where its kept assignments go, by expert and then in the order of their tokens.
    pub runs: Vec<Run>,
    /// Only for the rounds and experts in which it drops some.
    pub quotas: Vec<Quota>,
    /// In the first holder's plan alone, which passes them on to the lenders.
    pub shadows: Vec<Shadow>,
    /// See [`MoeGradient`](trimtab_model::MoeGradient).
    pub aux_e: Option<Vec<f32>>,
}

/// Consecutive assignments to one expert that one host computes.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Run {
    pub expert: u32,
    pub ep_rank: u32,
    pub rows: u32,
}

/// The holder keeps only its first assignments to this expert in this round.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quota {
    pub round: u32,
    pub expert: u32,
    pub kept: u32,
}

/// Spill has given some of an expert's chunks to a host that does not hold it, which needs a shadow of the expert.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(crate) struct Shadow {
    pub expert: u32,
    pub borrower_ep_rank: u32,
}

/// The hosts that compute the microbatch in this layer.
pub(super) struct Hosts<'a> {
    /// The `ep_rank` that holds each expert.
    pub holders_e: &'a [u32],
    /// By `ep_rank`, in any unit.
    pub shares: Vec<u32>,
    /// `None` if this microbatch is levelled by itself.
    pub leeway: Option<&'a Mutex<Leeway>>,
    /// The part of this microbatch that would put one of these hosts at the whole job's mean load.
    pub mean_share: f64,
    /// See [`Plan::in_turns`].
    pub turn: u32,
}

/// `counts` is by round, token holder and expert. Takes what is kept out of `room_e`, and returns the holders' plans
/// and the number of assignments dropped.
pub(super) fn plan_dispatch(
    counts: &[Vec<Vec<i64>>],
    room_e: &mut [u64],
    chunk_rows: usize,
    hosts: &Hosts,
) -> (Vec<DispatchPlan>, u64) {
    let (holders, experts) = (counts[0].len(), room_e.len());
    let mut plans = vec![DispatchPlan::default(); holders];
    let (mut kept_he, mut kept_e, mut dropped) = (vec![vec![0; experts]; holders], vec![0; experts], 0);
    for (round, by_holder) in (0..).zip(counts) {
        for ((counts_e, plan), holder_kept_e) in by_holder.iter().zip(&mut plans).zip(&mut kept_he) {
            for (expert, &count) in counts_e.iter().enumerate() {
                let kept = room_e[expert].min(count as u64);
                room_e[expert] -= kept;
                holder_kept_e[expert] += kept;
                kept_e[expert] += kept;
                if kept < count as u64 {
                    dropped += count as u64 - kept;
                    plan.quotas.push(Quota { round, expert: expert as u32, kept: kept as u32 });
                }
            }
        }
    }

    let (rows, chunk_rows) = (kept_e.iter().sum::<u64>(), chunk_rows as u64);
    let &Hosts { holders_e, ref shares, leeway, mean_share, turn } = hosts;
    let segments = match leeway {
        Some(leeway) => Plan::with_leeway(&kept_e, chunk_rows, holders_e, shares, &mut leeway.lock(), turn),
        None => {
            Plan::in_turns(&kept_e, chunk_rows, holders_e, shares, (rows as f64 * mean_share) as u64, turn)
        }
    };
    for expert in 0..experts as u32 {
        let mut start = 0;
        for (plan, holder_kept_e) in plans.iter_mut().zip(&kept_he) {
            let end = start + holder_kept_e[expert as usize];
            for segment in segments.of_queue(expert) {
                let rows = segment.places.end.min(end).saturating_sub(segment.places.start.max(start)) as u32;
                plan.runs.extend((rows > 0).then_some(Run { expert, ep_rank: segment.host, rows }));
            }
            start = end;
        }
        let spilled =
            segments.of_queue(expert).iter().filter(|it| it.host != hosts.holders_e[expert as usize]);
        plans[0].shadows.extend(spilled.map(|segment| Shadow { expert, borrower_ep_rank: segment.host }));
    }
    (plans, dropped)
}
