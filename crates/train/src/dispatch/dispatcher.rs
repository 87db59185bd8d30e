//! A token holder's side of one layer of one microbatch: it sends rows out, and adds up those that come back.
//!
//! Invariant: a token's rows are added in the order of its choices, and a dropped assignment adds nothing.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use trimtab_balance::{AssignmentSum, DropReason, DropRecord, LogRecord};
use trimtab_numerics::wire::{RowFormat, SHARED_ROWS, WrongRow, pack};
use trimtab_numerics::{MACS_PER_VALUE, share};

use super::permutation::{Destination, Permutation, Slot};
use super::{GATE_BYTES, Header};
use crate::TrainError;
use crate::batch::{Batch, TokenChunk};
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Phase, Place, encode};
use crate::routing::DispatchPlan;
use crate::sampling::Sampling;
use crate::sampling::calculation::{Calculation, Kind, checksum_of_values};

/// Sorting rows into their messages takes as long as so many multiply-adds.
const PERMUTING_MACS_PER_BYTE: usize = 40;

/// It lives from a layer's forward pass to its backward pass.
pub(crate) struct Dispatcher {
    at: Place,
    routes: Arc<Routes>,
}

/// What the compute threads need of a dispatcher.
struct Routes {
    plan: DispatchPlan,
    permutation: Permutation,
    format: RowFormat,
    top_k: usize,
    /// Tokens in every chunk but the batch's last.
    chunk_tokens: usize,
    /// The group's ranks.
    ranks: Vec<u32>,
}

/// The rows that have come back from the experts: their outputs, or the gradients of their inputs.
pub(crate) struct Returned {
    routes: Arc<Routes>,
    by_run: Vec<Bytes>,
    row_bytes: usize,
    layer: usize,
    sampling: Arc<Sampling>,
}

impl Dispatcher {
    /// Sends the rows of `chunks` to the hosts that `plan` names, and accounts for the assignments.
    pub async fn dispatch(
        batch: &Batch<'_>,
        (microbatch, layer): (usize, usize),
        mut chunks: Vec<TokenChunk>,
        plan: DispatchPlan,
    ) -> Result<(Self, Vec<TokenChunk>), TrainError> {
        let (context, layout) = (batch.context, batch.layout);
        let (ranks, format) = (context.expert_hosts(layer), batch.format());
        let (top_k, holders_e) =
            (context.model().top_k, context.holders.of_layer(context.group(), layer).to_vec());
        let macs = permuting_macs(batch, &chunks);
        let permute = move || {
            let permutation = Permutation::new(&layout, &chunks, &plan, holders_e.len(), ranks.len())?;
            let routes = Routes {
                plan,
                permutation,
                format,
                top_k,
                chunk_tokens: layout.chunk_sequences * layout.seq_len,
                ranks,
            };
            let messages: Vec<_> =
                (0..routes.ranks.len()).map(|to| routes.dispatch_message(&chunks, to, &holders_e)).collect();
            chunks.iter_mut().for_each(|chunk| chunk.rows = Vec::new());
            Some((routes, messages, sum_routed(&chunks, top_k), chunks))
        };
        let permuted =
            context.run_soonest(batch.urgent(microbatch, Phase::Exchange, "permute"), macs, permute).await;
        let misfit = || garbled(batch.routing_leader(microbatch, layer));
        let (routes, messages, routed, chunks) = permuted.ok_or_else(misfit)?;

        let dispatcher = Self { at: Place { microbatch, layer }, routes: Arc::new(routes) };
        dispatcher.send(batch, Address::Dispatch(dispatcher.at), messages.into_iter().map(Some).collect())?;
        dispatcher.account(batch, &chunks, routed);
        Ok((dispatcher, chunks))
    }

    /// Sends the gradient of the layer's output, which `chunks` have encoded, along the same routes.
    pub async fn dispatch_gradients(
        &self,
        batch: &Batch<'_>,
        mut chunks: Vec<TokenChunk>,
    ) -> Result<Vec<TokenChunk>, TrainError> {
        let routes = self.routes.clone();
        let macs = permuting_macs(batch, &chunks);
        let permute = move || {
            let gates_tk: Vec<f32> =
                chunks.iter_mut().flat_map(|it| it.gates_tk.pop().expect("one for each layer")).collect();
            let message = |to: &Destination| {
                let gates =
                    to.assignments.iter().flat_map(|&assignment| gates_tk[assignment as usize].to_le_bytes());
                let mut gates = Vec::from_iter(gates);
                gates.extend(crc32fast::hash(&gates).to_le_bytes());
                (!to.runs.is_empty()).then(|| vec![routes.gather_rows(&chunks, to), gates.into()])
            };
            let messages = routes.permutation.destinations.iter().map(message).collect();
            chunks.iter_mut().for_each(|chunk| chunk.rows = Vec::new());
            (messages, chunks)
        };
        let task = batch.urgent(self.at.microbatch, Phase::Exchange, "permute");
        let (messages, chunks) = batch.context.run_soonest(task, macs, permute).await;
        self.send(batch, Address::OutputGradients(self.at), messages).map(|()| chunks)
    }

    pub async fn outputs(&self, batch: &Batch<'_>) -> Result<Returned, TrainError> {
        self.receive(batch, Address::Combine(self.at), self.routes.format.bytes()).await
    }

    pub async fn input_gradients(&self, batch: &Batch<'_>) -> Result<Returned, TrainError> {
        self.receive(batch, Address::InputGradients(self.at), self.routes.format.bytes() + GATE_BYTES).await
    }

    /// `messages` is by `ep_rank`.
    fn send(
        &self,
        batch: &Batch,
        address: Address,
        messages: Vec<Option<Vec<Bytes>>>,
    ) -> Result<(), TrainError> {
        let mut addressed: Vec<_> = self.routes.ranks.iter().zip(messages).collect();
        // Everyone starts with the host after themselves, so that no host is everyone's first.
        let own = self.routes.ranks.iter().position(|&rank| rank as usize == batch.context.rank);
        addressed.rotate_left(own.map_or(0, |it| it + 1));
        let mut addressed = addressed.into_iter().filter_map(|(&rank, parts)| Some((rank as usize, parts?)));
        addressed.try_for_each(|(rank, parts)| batch.peers.send(rank, address, parts))
    }

    async fn receive(
        &self,
        batch: &Batch<'_>,
        address: Address,
        row_bytes: usize,
    ) -> Result<Returned, TrainError> {
        let Routes { plan, permutation, ranks, .. } = &*self.routes;
        let used = || {
            ranks
                .iter()
                .map(|&rank| rank as usize)
                .zip(&permutation.destinations)
                .filter(|(_, it)| !it.runs.is_empty())
        };
        let receiving: Vec<_> = used().map(|(rank, _)| batch.peers.receive(rank, address)).collect();
        let messages = try_join_all(receiving).await?;
        let mut by_run = vec![Bytes::new(); plan.runs.len()];
        for ((rank, destination), parts) in used().zip(messages) {
            let expected =
                destination.runs.iter().map(|&run| plan.runs[run as usize].rows as usize * row_bytes);
            if !expected.eq(parts.iter().map(Bytes::len)) {
                return Err(garbled(rank));
            }
            destination.runs.iter().zip(parts).for_each(|(&run, part)| by_run[run as usize] = part);
        }
        let (layer, sampling) = (self.at.layer, batch.sampling(self.at.layer).clone());
        Ok(Returned { routes: self.routes.clone(), by_run, row_bytes, layer, sampling })
    }

    fn account(&self, batch: &Batch, chunks: &[TokenChunk], routed: AssignmentSum) {
        let (Routes { permutation, top_k, chunk_tokens, .. }, layer) = (&*self.routes, self.at.layer);
        let mut accounts = batch.lot.accounts(self.at.microbatch);
        accounts.layers[layer].assignments.routed.merge(routed);
        chunks.iter().for_each(|chunk| accounts.note_choices(layer, chunk));
        for &(assignment, expert) in &permutation.dropped {
            let (chunk, offset) = (
                &chunks[assignment as usize / top_k / chunk_tokens],
                assignment as usize / top_k % chunk_tokens,
            );
            accounts.sources[chunk.sources[offset / batch.layout.seq_len]].dropped += 1;
            let token = u64::from(chunk.tokens.start) + offset as u64;
            let drop = DropRecord {
                step: batch.step,
                layer: layer as u32,
                token,
                expert,
                reason: DropReason::Capacity,
            };
            accounts.drop_log.push(LogRecord::Dropped(drop));
        }
    }
}

fn permuting_macs(batch: &Batch, chunks: &[TokenChunk]) -> usize {
    let assignments: usize = chunks.iter().map(|chunk| chunk.experts_tk.len()).sum();
    assignments * batch.format().bytes() * PERMUTING_MACS_PER_BYTE
}

fn sum_routed(chunks: &[TokenChunk], top_k: usize) -> AssignmentSum {
    let mut routed = AssignmentSum::default();
    for (token, experts_k) in
        chunks.iter().flat_map(|it| it.tokens.clone().zip(it.experts_tk.chunks_exact(top_k)))
    {
        experts_k.iter().for_each(|&expert| routed.add(u64::from(token), expert));
    }
    routed
}

impl Routes {
    fn dispatch_message(&self, chunks: &[TokenChunk], ep_rank: usize, holders_e: &[u32]) -> Vec<Bytes> {
        let to = &self.permutation.destinations[ep_rank];
        let is_lender = |expert: u32| holders_e.get(expert as usize) == Some(&(ep_rank as u32));
        let header = Header {
            tokens: to.tokens.len() as u32,
            runs: to
                .runs
                .iter()
                .map(|&run| self.plan.runs[run as usize])
                .map(|run| (run.expert, run.rows))
                .collect(),
            shadows: self.plan.shadows.iter().filter(|shadow| is_lender(shadow.expert)).copied().collect(),
        };
        let indices = self.locate(to).map(|(chunk, offset)| chunks[chunk].tokens.start + offset as u32);
        let gaps: Vec<u32> =
            indices.scan(0, |last, index| Some(index - std::mem::replace(last, index))).collect();
        vec![encode(&header), pack(&gaps), pack(&to.rows), self.gather_rows(chunks, to)]
    }

    fn gather_rows(&self, chunks: &[TokenChunk], to: &Destination) -> Bytes {
        let row_bytes = self.format.bytes();
        let mut rows = Vec::with_capacity(to.tokens.len() * row_bytes);
        for (chunk, offset) in self.locate(to) {
            rows.extend_from_slice(&chunks[chunk].rows[offset * row_bytes..][..row_bytes]);
        }
        rows.into()
    }

    /// The chunk of each of a destination's tokens, and its offset there.
    fn locate(&self, to: &Destination) -> impl Iterator<Item = (usize, usize)> {
        let chunk_tokens = self.chunk_tokens as u32;
        to.tokens.iter().map(move |&token| ((token / chunk_tokens) as usize, (token % chunk_tokens) as usize))
    }
}

impl Returned {
    /// The layer's output for the holder's chunk at `index`: for each token, the sum of gate times expert output.
    pub fn combine(
        &self,
        index: usize,
        chunk: &TokenChunk,
        gates_tk: &[f32],
        output_td: &mut Vec<f32>,
    ) -> Result<(), TaskError> {
        self.add_rows(index, chunk, output_td, |assignment| gates_tk[assignment]).map(drop)
    }

    /// Writes the gradient of the experts' inputs for the holder's chunk at `index`, and returns that of its gates.
    pub fn gradients(
        &self,
        index: usize,
        chunk: &TokenChunk,
        d_inputs_td: &mut Vec<f32>,
    ) -> Result<Vec<f32>, TaskError> {
        self.add_rows(index, chunk, d_inputs_td, |_| 1.0)
    }

    pub fn aux_e(&self) -> Option<&[f32]> {
        self.routes.plan.aux_e.as_deref()
    }

    /// `factor` is given each kept assignment of the chunk. Returns the `f32` that ends each one's row, which in the
    /// backward pass is its gate's gradient.
    fn add_rows(
        &self,
        index: usize,
        chunk: &TokenChunk,
        sums_td: &mut Vec<f32>,
        factor: impl Fn(usize) -> f32 + Sync,
    ) -> Result<Vec<f32>, TaskError> {
        let Routes { plan, permutation, format, top_k, chunk_tokens, ranks } = &*self.routes;
        let slots = &permutation.slots[index * chunk_tokens * top_k..][..chunk.experts_tk.len()];
        let row_at = |slot: &Slot| {
            Some(&self.by_run.get(slot.run as usize)?[slot.row as usize * self.row_bytes..][..self.row_bytes])
        };
        let first_token = chunk.tokens.start;
        let add_run = |run: usize, sums_td: &mut [f32], ends_tk: &mut [f32]| {
            let first = run * SHARED_ROWS;
            let term = |at: usize| Some((row_at(&slots[first * top_k + at])?, factor(first * top_k + at)));
            format.add_up(first_token + first as u32, term, sums_td, ends_tk).map_err(|WrongRow(at)| {
                ranks[plan.runs[slots[first * top_k + at].run as usize].ep_rank as usize] as usize
            })
        };
        let sample = |first: usize, tokens: usize| {
            let term = |at: usize| Some((Bytes::copy_from_slice(row_at(&slots[at])?), factor(at)));
            let of_token = |offset: usize| (offset * top_k..(offset + 1) * top_k).filter_map(term).collect();
            let rows = (first..first + tokens).map(of_token).collect();
            Calculation::RowSums { first_token: first_token + first as u32, rows }
        };
        sums_td.resize(chunk.tokens.len() * format.hidden, 0.0);
        let (mut ends_tk, macs) = (vec![0.0; slots.len()], sums_td.len() * MACS_PER_VALUE);
        let mut outcomes = Vec::from_iter(chunk.tokens.clone().step_by(SHARED_ROWS).map(|_| Ok(())));
        let runs =
            sums_td.chunks_mut(SHARED_ROWS * format.hidden).zip(ends_tk.chunks_mut(SHARED_ROWS * top_k));
        share(macs, runs.enumerate().zip(&mut outcomes), |((run, (sums_td, ends_tk)), outcome)| {
            let added = add_run(run, sums_td, ends_tk);
            self.sampling.tamper_with(Kind::RowSums, sums_td);
            if added.is_ok() && self.sampling.picks_calculation(Kind::RowSums) {
                let sample = sample(run * SHARED_ROWS, sums_td.len() / format.hidden);
                self.sampling.submit_calculation(self.layer, &sample, checksum_of_values(sums_td));
            }
            *outcome = added.map_err(|from| TaskError::Garbled { from });
        });
        outcomes.into_iter().collect::<Result<(), _>>().map(|()| ends_tk)
    }
}
