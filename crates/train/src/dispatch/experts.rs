//! An expert host's side of one layer of one microbatch: it runs its experts on the rows that it receives.
//!
//! A *segment* is the run of an expert's queue that this host computes. It starts at the start of an expert chunk, and
//! is the token holders' runs end to end. Where spill has brought a segment here, the expert's holder lends a shadow of
//! its weights, and gets their gradient back.
//!
//! Invariant: the counts and checksums are taken from the rows that really went through an expert.

use std::collections::BTreeMap;
use std::ops::Range;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::try_join_all;
use trimtab_balance::AssignmentSum;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_job::placement::Bucket;
use trimtab_model::{Directions, Engine, ExpertUnits, Weights};
use trimtab_numerics::wire::{RowFormat, WrongRow, unpack};
use trimtab_numerics::{Matrix, Random, share, with_room};

use super::{GATE_BYTES, Header};
use crate::TrainError;
use crate::backlog::Backlog;
use crate::batch::{Batch, Direction, Microbatch};
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Phase, Place};
use crate::replicas::LoadedExpert;
use crate::routing::Shadow;
use crate::sampling::{ExpertChunk, Sampling};
use crate::spare::{Kept, Spare};

/// It lives from a layer's forward pass to its backward pass.
pub(crate) struct Experts {
    microbatch: Microbatch,
    layer: usize,
    work: Arc<Work>,
    segments: Vec<Arc<Segment>>,
    /// The experts that this host has lent.
    shadows: Vec<Shadow>,
}

/// What the compute threads need for all segments.
struct Work {
    engine: Arc<dyn Engine>,
    sampling: Arc<Sampling>,
    spare: Arc<Spare>,
    layer: usize,
    format: RowFormat,
    chunk_rows: usize,
    /// 0 for PyTorch, where each further thread would need a copy of the weights.
    shared_macs_per_row: usize,
    step: u64,
    /// `None` in an evaluation.
    unit_keys: Option<Random>,
    /// By token holder.
    inbound: Vec<Inbound>,
}

/// One token holder's dispatch message.
struct Inbound {
    rank: usize,
    header: Header,
    /// By row: the token's index in the batch.
    tokens: Vec<u32>,
    /// By assignment.
    row_of: Vec<u32>,
    inputs: Bytes,
}

/// One token holder's message of output gradients.
#[derive(Default)]
struct InboundGradients {
    /// By row.
    d_outputs: Bytes,
    /// By assignment, and then their checksum.
    gates: Bytes,
}

struct Segment {
    number: u32,
    expert: Arc<LoadedExpert>,
    /// The rank that lent the expert, if this host does not hold it.
    lender: Option<usize>,
    /// Each token holder that has some of it, with those of its assignments.
    runs: Vec<(usize, Range<usize>)>,
    /// Its calls to the engine, if the host's spare memory has room for their values.
    kept: OnceLock<Option<Kept>>,
}

/// One row of a segment.
#[derive(Clone, Copy)]
struct Row {
    holder: u32,
    assignment: u32,
    /// In the holder's messages.
    index: u32,
    token: u32,
}

impl Experts {
    /// Receives the layer's dispatch messages, runs the experts, and sends their outputs back.
    pub async fn forward(
        batch: &Batch<'_>,
        microbatch: Microbatch,
        layer: usize,
    ) -> Result<Self, TrainError> {
        let (context, at) = (batch.context, Place { microbatch: microbatch.number, layer });
        let receive = async |rank| {
            let parts = batch.peers.receive(rank, Address::Dispatch(at)).await?;
            Inbound::open(rank, parts, batch.format(), context.model().experts).ok_or_else(|| garbled(rank))
        };
        let holders = batch.token_holders.of(microbatch.number, layer);
        let mut inbound = try_join_all(holders.iter().map(|holder| receive(holder.rank))).await?;
        let shadows = std::mem::take(&mut inbound[0].header.shadows);
        lend(batch, at, &shadows).await?;
        let segments = segments(batch, at, &inbound).await?;

        let work = Arc::new(Work {
            engine: context.engine.clone(),
            sampling: batch.sampling(layer).clone(),
            spare: context.spare.clone(),
            layer,
            format: batch.format(),
            chunk_rows: batch.layout.expert_chunk_rows,
            shared_macs_per_row: match context.job.spec.torch {
                Some(_) => 0,
                None => context.model().expert_macs_per_row as usize,
            },
            step: batch.step,
            unit_keys: batch.is_training.then(|| batch.unit_keys("expert chunk").fork(layer as u64)),
            inbound,
        });
        let experts = Self { microbatch, layer, work: work.clone(), segments, shadows };
        let processed = experts.run(batch, Direction::Forward, move |segment| work.forward(&segment)).await?;
        let lent = experts.shadows.iter().map(|shadow| shadow.expert);
        context.serving.note(layer, experts.segments.iter().map(|segment| segment.number).chain(lent));
        let mut accounts = batch.lot.accounts(microbatch.number);
        accounts.macs += processed.count as f64 * context.model().expert_macs_per_row as f64;
        let accounts = &mut accounts.layers[layer];
        accounts.assignments.forward.merge(processed);
        accounts.spilled +=
            experts.segments.iter().filter(|it| it.lender.is_some()).map(|it| it.rows() as u64).sum::<u64>();
        Ok(experts)
    }

    /// Receives the output gradients, and sends the input gradients back. Afterwards the sums of the experts that this
    /// host holds include all of this microbatch, wherever it was computed, but for what is in `backlog`.
    pub async fn backward(self, batch: &Batch<'_>, backlog: Arc<Backlog>) -> Result<(), TrainError> {
        let (work, at) = (self.work.clone(), self.place());
        let receive = async |inbound: &Inbound| {
            if inbound.header.runs.is_empty() {
                return Ok(InboundGradients::default());
            }
            match <[Bytes; 2]>::try_from(
                batch.peers.receive(inbound.rank, Address::OutputGradients(at)).await?,
            ) {
                Ok([d_outputs, gates])
                    if d_outputs.len() == inbound.inputs.len()
                        && gates.split_last_chunk().is_some_and(|(gates, checksum)| {
                            gates.len() == inbound.row_of.len() * GATE_BYTES
                                && crc32fast::hash(gates).to_le_bytes() == *checksum
                        }) =>
                {
                    Ok(InboundGradients { d_outputs, gates })
                }
                _ => Err(garbled(inbound.rank)),
            }
        };
        let mut receiving = Vec::new();
        self.work.inbound.iter().for_each(|inbound| receiving.push(receive(inbound)));
        let gradients = try_join_all(receiving).await?;
        batch.lot.enter(self.microbatch, Bucket::Experts(self.layer)).await;
        let backward = move |segment: Arc<Segment>| work.backward(&segment, &gradients, &backlog);
        let processed = self.run(batch, Direction::Backward, backward).await?;
        batch.lot.accounts(at.microbatch).layers[self.layer].assignments.backward.merge(processed);
        self.return_shadow_gradients(batch).await
    }

    /// Computes every segment, and sends each token holder the rows of its runs.
    async fn run(
        &self,
        batch: &Batch<'_>,
        direction: Direction,
        compute: impl Fn(Arc<Segment>) -> Result<(Bytes, AssignmentSum), TaskError> + Send + Sync + 'static,
    ) -> Result<AssignmentSum, TrainError> {
        let task = batch.task(self.microbatch, direction, Bucket::Experts(self.layer));
        let results = batch.context.pool.try_map(task, self.segments.clone(), compute).await;
        let (mut replies, mut processed) =
            (vec![Vec::new(); self.work.inbound.len()], AssignmentSum::default());
        for (segment, (mut rows, sum)) in
            self.segments.iter().zip(results.map_err(|error| error.on(batch.context.rank))?)
        {
            let row_bytes = rows.len() / segment.rows();
            segment
                .runs
                .iter()
                .for_each(|(holder, run)| replies[*holder].push(rows.split_to(run.len() * row_bytes)));
            processed.merge(sum);
        }
        let reply =
            if matches!(direction, Direction::Forward) { Address::Combine } else { Address::InputGradients };
        for (inbound, parts) in self.work.inbound.iter().zip(replies).filter(|(_, parts)| !parts.is_empty()) {
            batch.peers.send(inbound.rank, reply(self.place()), parts)?;
        }
        Ok(processed)
    }

    fn place(&self) -> Place {
        Place { microbatch: self.microbatch.number, layer: self.layer }
    }

    /// Returns the gradients of the shadows to their lenders, and takes in those of the experts that this host lent.
    async fn return_shadow_gradients(&self, batch: &Batch<'_>) -> Result<(), TrainError> {
        let (context, microbatch) = (batch.context, self.microbatch.number);
        let task = batch.urgent(microbatch, Phase::Exchange, "spill");
        for segment in &self.segments {
            let (Some(lender), shadow) = (segment.lender, segment.expert.clone()) else { continue };
            let packed = context.pool.run(task, move || shadow.pack_sums()).await;
            batch.peers.send(
                lender,
                Address::ShadowGradient { at: self.place(), expert: segment.number },
                vec![packed],
            )?;
        }
        for shadow in &self.shadows {
            let borrower = context.hosts_of(self.layer)[shadow.borrower_ep_rank as usize] as usize;
            let parts = batch
                .peers
                .receive(borrower, Address::ShadowGradient { at: self.place(), expert: shadow.expert })
                .await?;
            let expert = batch.model.experts(self.layer).await[&shadow.expert].clone();
            let add = move || expert.add_packed_sums(parts.first()?);
            context.pool.run(task, add).await.ok_or_else(|| garbled(borrower))?;
        }
        Ok(())
    }
}

async fn lend(
    batch: &Batch<'_>,
    at @ Place { microbatch, layer }: Place,
    shadows: &[Shadow],
) -> Result<(), TrainError> {
    let (context, held) = (batch.context, batch.model.experts(layer).await);
    for shadow in shadows {
        let borrower = context.hosts_of(layer).get(shadow.borrower_ep_rank as usize);
        let (Some(expert), Some(&borrower)) = (held.get(&shadow.expert).cloned(), borrower) else {
            return Err(garbled(batch.token_holders.of(microbatch, layer)[0].rank));
        };
        let pack = move || expert.pack();
        let weights = context.pool.run(batch.urgent(microbatch, Phase::Exchange, "spill"), pack).await;
        let weights = weights.map_err(|error| error.on(context.rank))?;
        batch.peers.send(borrower as usize, Address::ShadowWeights { at, expert: shadow.expert }, weights)?;
    }
    Ok(())
}

/// The segments that the dispatch messages make up, by expert, each with its weights.
async fn segments(
    batch: &Batch<'_>,
    at @ Place { microbatch, layer }: Place,
    inbound: &[Inbound],
) -> Result<Vec<Arc<Segment>>, TrainError> {
    let mut runs: BTreeMap<u32, Vec<(usize, Range<usize>)>> = BTreeMap::new();
    for (holder, inbound) in inbound.iter().enumerate() {
        let mut start = 0;
        for &(expert, rows) in &inbound.header.runs {
            runs.entry(expert).or_default().push((holder, start..start + rows as usize));
            start += rows as usize;
        }
    }
    let (context, held, mut segments) = (batch.context, batch.model.experts(layer).await, Vec::new());
    for (number, runs) in runs {
        let (expert, lender) = match held.get(&number) {
            Some(expert) => (expert.clone(), None),
            None => {
                let lender = context.holders.of_expert(context.group(), layer, number as usize);
                let parts =
                    batch.peers.receive(lender, Address::ShadowWeights { at, expert: number }).await?;
                let (engine, chunks) = (context.engine.clone(), context.chunks.clone());
                let load = move || LoadedExpert::unpack(engine, &chunks, (layer, number), lender, &parts);
                let shadow = context.pool.run(batch.urgent(microbatch, Phase::Exchange, "spill"), load).await;
                (Arc::new(shadow.map_err(|error| error.on(context.rank))?), Some(lender))
            }
        };
        segments.push(Arc::new(Segment { number, expert, lender, runs, kept: OnceLock::new() }));
    }
    Ok(segments)
}

impl Inbound {
    /// `None` unless the parts agree with each other.
    fn open(rank: usize, parts: Vec<Bytes>, format: RowFormat, experts: usize) -> Option<Self> {
        let [header, gaps, row_of, inputs] = <[Bytes; 4]>::try_from(parts).ok()?;
        let header: Header = postcard::from_bytes(&header).ok()?;
        let mut tokens = unpack(&gaps, header.tokens as usize)?;
        tokens.iter_mut().fold(0u32, |last, token| {
            *token = token.wrapping_add(last);
            *token
        });
        let row_of = unpack(&row_of, header.runs.iter().map(|&(_, rows)| rows as usize).sum())?;
        let is_valid = inputs.len() == tokens.len() * format.bytes()
            && row_of.iter().all(|&row| row < header.tokens)
            && header.runs.iter().all(|&(expert, rows)| (expert as usize) < experts && rows > 0)
            && header.runs.is_sorted_by(|a, b| a.0 < b.0);
        is_valid.then_some(Self { rank, header, tokens, row_of, inputs })
    }
}

impl Segment {
    fn rows(&self) -> usize {
        self.runs.iter().map(|(_, run)| run.len()).sum()
    }
}

/// One call's inputs, and its outputs or gradients.
#[derive(Default)]
struct Buffers([Matrix; 2]);

impl Work {
    fn forward(&self, segment: &Segment) -> Result<(Bytes, AssignmentSum), TaskError> {
        let mut rows = self.rows_of(segment);
        if planted(Bug::RepeatedRow) && rows.len() > 1 {
            rows[1] = rows[0];
        }
        let inputs = |holder: usize| &self.inbound[holder].inputs;
        let call = |chunk: ExpertChunk, rows: &[Row], replies: &mut [u8], buffers: &mut Buffers| {
            let [inputs_rd, outputs_rd] =
                buffers.0.each_mut().map(|it| it.flat(rows.len() * self.format.hidden));
            self.decode(rows, inputs, inputs_rd)?;
            chunk.forward(inputs_rd, outputs_rd, || self.gather(rows, inputs))?;
            self.encode(rows, outputs_rd, replies);
            Ok(())
        };
        self.each_call(segment, &rows, Directions::Forward, self.format.bytes(), &call)
    }

    fn backward(
        &self,
        segment: &Segment,
        gradients: &[InboundGradients],
        backlog: &Backlog,
    ) -> Result<(Bytes, AssignmentSum), TaskError> {
        let (rows, row_bytes) = (self.rows_of(segment), self.format.bytes() + GATE_BYTES);
        let gate = |row: &Row| {
            f32::from_le_bytes(gradients[row.holder as usize].gates.as_chunks().0[row.assignment as usize])
        };
        let inputs = |holder: usize| &self.inbound[holder].inputs;
        let d_outputs = |holder: usize| &gradients[holder].d_outputs;
        // A lender waits for its gradient.
        let backlog = segment.lender.is_none().then_some(backlog);
        let call = |chunk: ExpertChunk, rows: &[Row], replies: &mut [u8], buffers: &mut Buffers| {
            let [inputs_rd, d_rows_rd] =
                buffers.0.each_mut().map(|it| it.flat(rows.len() * self.format.hidden));
            self.decode(rows, inputs, inputs_rd)?;
            self.decode(rows, d_outputs, d_rows_rd)?;
            let mut gates_r = Vec::from_iter(rows.iter().map(gate));
            let encoded = || [self.gather(rows, inputs), self.gather(rows, d_outputs)];
            chunk.backward(inputs_rd, d_rows_rd, &mut gates_r, encoded, backlog)?;
            for (reply, d_gate) in replies.chunks_exact_mut(row_bytes).zip(gates_r) {
                reply[row_bytes - GATE_BYTES..].copy_from_slice(&d_gate.to_le_bytes());
            }
            self.encode(rows, d_rows_rd, replies);
            Ok(())
        };
        self.each_call(segment, &rows, Directions::Both, row_bytes, &call)
    }

    /// Has `call` write the replies to a segment's `rows`, which have `row_bytes` each. Idle threads take whole calls, so
    /// a host with few experts, or one hot expert, keeps them all busy.
    fn each_call(
        &self,
        segment: &Segment,
        rows: &[Row],
        directions: Directions,
        row_bytes: usize,
        call: &(impl Fn(ExpertChunk, &[Row], &mut [u8], &mut Buffers) -> Result<(), TaskError> + Sync),
    ) -> Result<(Bytes, AssignmentSum), TaskError> {
        let mut replies = vec![0; rows.len() * row_bytes];
        let mut outcomes = Vec::from_iter(rows.chunks(self.call_rows()).map(|_| Ok(())));
        let units = self.units(segment, rows);
        let calls =
            rows.chunks(self.call_rows()).zip(&*units).zip(replies.chunks_mut(self.call_rows() * row_bytes));
        let compute = |weights: &dyn Weights| {
            let macs = rows.len() * self.shared_macs_per_row;
            share(macs, calls.zip(&mut outcomes), |(((rows, units), replies), outcome)| {
                *outcome = with_room(|room| call(self.chunk(segment, weights, units), rows, replies, room));
            });
            outcomes.into_iter().collect::<Result<(), _>>()
        };
        segment.expert.weights.with_weights(directions, compute)?;
        Ok((replies.into(), sum_processed(segment, rows)))
    }

    fn rows_of(&self, segment: &Segment) -> Vec<Row> {
        let mut rows = Vec::with_capacity(segment.rows());
        for (holder, run) in &segment.runs {
            let Inbound { tokens, row_of, .. } = &self.inbound[*holder];
            rows.extend(run.clone().map(|assignment| {
                let index = row_of[assignment];
                Row {
                    holder: *holder as u32,
                    assignment: assignment as u32,
                    index,
                    token: tokens[index as usize],
                }
            }));
        }
        rows
    }

    fn call_rows(&self) -> usize {
        (self.engine.expert_rows_together() / self.chunk_rows).max(1) * self.chunk_rows
    }

    /// For each call to the engine with a segment's `rows`.
    fn units(&self, segment: &Segment, rows: &[Row]) -> Arc<[ExpertUnits]> {
        // An expert chunk is named by its expert and its first token.
        let key = |rows: &[Row]| {
            self.unit_keys.map_or(trimtab_model::EVALUATION_UNIT, |keys| {
                keys.fork(u64::from(segment.number)).bits(u64::from(rows[0].token))
            })
        };
        let units = |keeps: bool| {
            let of_call = |rows: &[Row]| ExpertUnits {
                step: self.step,
                keys: rows.chunks(self.chunk_rows).map(key).collect(),
                rows: self.chunk_rows,
                kept: keeps.then(OnceLock::new),
            };
            rows.chunks(self.call_rows()).map(of_call).collect()
        };
        let bytes = self.unit_keys.map_or(0, |_| (rows.len() * self.engine.kept_bytes_per_row()) as u64);
        let kept =
            segment.kept.get_or_init(|| (bytes > 0).then(|| self.spare.keep(bytes, || units(true)))?);
        kept.as_ref().and_then(Kept::units).unwrap_or_else(|| units(false))
    }

    fn chunk<'a>(
        &'a self,
        segment: &'a Segment,
        weights: &'a dyn Weights,
        units: &'a ExpertUnits,
    ) -> ExpertChunk<'a> {
        let (Self { engine, sampling, layer, .. }, Segment { number, expert, .. }) = (self, segment);
        ExpertChunk { engine: &**engine, sampling, layer: *layer, number: *number, expert, weights, units }
    }

    /// The encoded rows end to end. `message` is as for [`Self::decode`].
    fn gather<'a>(&self, rows: &[Row], message: impl Fn(usize) -> &'a Bytes) -> Bytes {
        let row_bytes = self.format.bytes();
        let bytes = |row: &Row| &message(row.holder as usize)[row.index as usize * row_bytes..][..row_bytes];
        Vec::from_iter(rows.iter().map(bytes)).concat().into()
    }

    /// `message` gives a token holder's encoded rows.
    fn decode<'a>(
        &self,
        rows: &[Row],
        message: impl Fn(usize) -> &'a Bytes,
        values_rd: &mut [f32],
    ) -> Result<(), TaskError> {
        let row_bytes = self.format.bytes();
        let bytes = |row: &Row| &message(row.holder as usize)[row.index as usize * row_bytes..][..row_bytes];
        let decoded = self.format.decode(|at| (rows[at].token, bytes(&rows[at])), values_rd);
        decoded
            .map_err(|WrongRow(at)| TaskError::Garbled { from: self.inbound[rows[at].holder as usize].rank })
    }

    fn encode(&self, rows: &[Row], values_rd: &[f32], replies: &mut [u8]) {
        self.format.encode(rows.iter().map(|row| row.token), values_rd, replies);
    }
}

fn sum_processed(segment: &Segment, rows: &[Row]) -> AssignmentSum {
    let mut processed = AssignmentSum::default();
    rows.iter().for_each(|row| processed.add(u64::from(row.token), segment.number));
    processed
}
