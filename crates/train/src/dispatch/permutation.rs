//! Where each of a token holder's assignments goes, or that it is dropped. Pure.
//!
//! A holder numbers its tokens from 0, chunk after chunk, and its assignments `token * top_k + choice`.

use std::collections::BTreeMap;
use std::ops::Range;

use trimtab_job::BatchLayout;

use crate::batch::TokenChunk;
use crate::routing::DispatchPlan;

/// The place of one assignment's row among those that come back.
#[derive(Clone, Copy)]
pub(super) struct Slot {
    /// An index of the plan's runs, or `u32::MAX` if it is dropped.
    pub run: u32,
    pub row: u32,
}

/// What goes to one host of the group.
#[derive(Default)]
pub(super) struct Destination {
    /// Indices of the plan's runs, ascending.
    pub runs: Vec<u32>,
    /// The tokens that it gets, ascending.
    pub tokens: Vec<u32>,
    /// Its assignments, run after run.
    pub assignments: Vec<u32>,
    /// For each of those, the index of its token in `tokens`.
    pub rows: Vec<u32>,
}

pub(super) struct Permutation {
    /// By assignment.
    pub slots: Vec<Slot>,
    /// By `ep_rank`.
    pub destinations: Vec<Destination>,
    /// Each dropped assignment, with its expert.
    pub dropped: Vec<(u32, u32)>,
}

impl Permutation {
    /// `None` unless the plan has a place for exactly the assignments that `chunks` have made.
    pub fn new(
        layout: &BatchLayout,
        chunks: &[TokenChunk],
        plan: &DispatchPlan,
        experts: usize,
        hosts: usize,
    ) -> Option<Self> {
        let mut destinations: Vec<Destination> = (0..hosts).map(|_| Destination::default()).collect();
        // Where each run starts among its destination's assignments, and the slot that each expert fills next.
        let mut starts = Vec::with_capacity(plan.runs.len());
        let mut next_e = vec![Slot { run: u32::MAX, row: 0 }; experts];
        for (index, run) in (0..).zip(&plan.runs) {
            let destination = destinations.get_mut(run.ep_rank as usize)?;
            starts.push(destination.assignments.len());
            destination.runs.push(index);
            destination.assignments.resize(destination.assignments.len() + run.rows as usize, 0);
            let next = next_e.get_mut(run.expert as usize)?;
            next.run = next.run.min(index);
        }
        destinations.iter_mut().for_each(|it| it.rows = vec![0; it.assignments.len()]);
        let mut quotas: BTreeMap<_, _> =
            plan.quotas.iter().map(|it| ((it.round as usize, it.expert), it.kept)).collect();

        let (mut slots, mut dropped) = (Vec::new(), Vec::new());
        for (round, tokens, experts_tk) in runs_of_tokens(layout, chunks) {
            let top_k = experts_tk.len() / tokens.len();
            for (token, experts_k) in tokens.zip(experts_tk.chunks_exact(top_k)) {
                for &expert in experts_k {
                    let assignment = slots.len() as u32;
                    if let Some(left) = quotas.get_mut(&(round, expert)) {
                        if *left == 0 {
                            slots.push(Slot { run: u32::MAX, row: 0 });
                            dropped.push((assignment, expert));
                            continue;
                        }
                        *left -= 1;
                    }
                    let slot = next_e[expert as usize];
                    let run = plan.runs.get(slot.run as usize).filter(|run| run.expert == expert)?;
                    let is_last = slot.row + 1 == run.rows;
                    next_e[expert as usize] = if is_last {
                        Slot { run: slot.run + 1, row: 0 }
                    } else {
                        Slot { row: slot.row + 1, ..slot }
                    };
                    slots.push(slot);

                    let destination = &mut destinations[run.ep_rank as usize];
                    if destination.tokens.last() != Some(&token) {
                        destination.tokens.push(token);
                    }
                    let at = starts[slot.run as usize] + slot.row as usize;
                    *destination.assignments.get_mut(at)? = assignment;
                    destination.rows[at] = destination.tokens.len() as u32 - 1;
                }
            }
        }
        let planned: usize = destinations.iter().map(|it| it.assignments.len()).sum();
        (planned + dropped.len() == slots.len()).then_some(Self { slots, destinations, dropped })
    }
}

/// The holder's tokens in order, in runs that were each routed in one round: the round, the tokens and their experts.
fn runs_of_tokens<'a>(
    layout: &'a BatchLayout,
    chunks: &'a [TokenChunk],
) -> impl Iterator<Item = (usize, Range<u32>, &'a [u32])> {
    chunks.iter().enumerate().flat_map(move |(number, chunk)| {
        let (first, top_k) =
            (number * layout.chunk_sequences * layout.seq_len, chunk.experts_tk.len() / chunk.tokens.len());
        let rounds = chunk
            .sequences
            .clone()
            .flat_map(|sequence| (0..layout.rounds).map(move |round| (sequence, round)));
        rounds.filter_map(move |(sequence, round)| {
            let (positions, offset) = (
                layout.round_positions(sequence, round),
                (sequence - chunk.sequences.start) * layout.seq_len,
            );
            let (start, end) = (offset + positions.start, offset + positions.end);
            (start < end).then(|| {
                (
                    round,
                    (first + start) as u32..(first + end) as u32,
                    &chunk.experts_tk[start * top_k..end * top_k],
                )
            })
        })
    })
}
