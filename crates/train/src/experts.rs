//! Running the experts on the rows that this host received, a block at a time.
//!
//! The ledger's tallies are taken here, from the tags of the rows that really went through an expert.

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_balance::Tally;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_engine_native::{AdamW, hugging_face};

use super::courier::Copies;
use super::dispatch::{Inbound, Schedule};
use super::pieces::Piece;
use super::rows::{RowFormat, cut_trailer, tag};
use super::state::Parameters;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::wave::Wave;
use super::worker::{Site, Worker, add_words, drain_words, words};
use super::{TrainError, Trainer};

/// Rows in a task, about. Each task arranges its expert's weights once.
const TASK_ROWS: usize = 2048;

/// The summed gradients of the experts that a host stewards, by piece number.
pub(super) type ExpertGradients = BTreeMap<u32, Vec<i64>>;

/// Whole blocks of one portion, and the rows that answer them.
struct Task<'a, 'parcel> {
    portion: usize,
    expert: u32,
    weights: &'a [f32],
    slots: Range<usize>,
    replies: &'a mut [&'parcel mut [u8]],
}

impl Wave<'_> {
    /// Returns the parcels of outputs, and the tally of the rows processed.
    pub(super) async fn experts_forward(
        &mut self,
        layer: usize,
        inbound: &Inbound,
        copies: &Copies,
    ) -> Result<(Vec<Vec<u8>>, Tally), TrainError> {
        let mut inputs = inbound.seating.rows(&inbound.parcels)?;
        if planted(Bug::RepeatedRow) && inputs.len() > 1 {
            inputs[1] = inputs[0];
        }
        let mut parcels = inbound.seating.blank_parcels(|_| 0);
        let mut replies = inbound.seating.rows_mut(&mut parcels);
        let (kernels, block_rows) = (&self.trainer.kernels, self.trainer.geometry.block_rows);
        let own = |expert| self.trainer.stewarded(copies, layer, expert);
        let (samples, step) = (&self.trainer.samples, self.trainer.state.step + 1);
        let forward = |worker: &mut Worker, task: Task| {
            let Kernels { model, format, .. } = kernels;
            model.load_expert_forward(task.weights, &mut worker.expert);
            for (inputs, replies) in
                inputs[task.slots].chunks(block_rows).zip(task.replies.chunks_mut(block_rows))
            {
                format.read(inputs, &mut worker.values);
                take_in(kernels, worker, task.expert, inputs);
                samples.forward(model, worker, (step, layer, task.expert), task.weights);
                reply(format, worker, replies);
            }
        };
        self.turn.compute(Phase::Experts, tasks(inbound, block_rows, own, &mut replies), forward).await;
        Ok((parcels, self.take_processed()))
    }

    /// Returns the parcels of the inputs' gradients, with borrowed experts' gradients as their trailers, and the
    /// tally of the rows processed. Its own experts' gradients are added to `gradients`.
    pub(super) async fn experts_backward(
        &mut self,
        layer: usize,
        inbound: Inbound,
        copies: &Copies,
        d_outputs: Vec<Bytes>,
        gradients: &Mutex<ExpertGradients>,
    ) -> Result<(Vec<Vec<u8>>, Tally), TrainError> {
        let (pieces, parameters) =
            (self.trainer.pieces, self.trainer.kernels.model.expert_layout().parameters());
        let (inputs, d_outputs) =
            (inbound.seating.rows(&inbound.parcels)?, inbound.seating.rows(&d_outputs)?);
        let loans = || inbound.portions.iter().flat_map(|portion| &portion.borrowed);
        let borrowed_from = |peer| loans().filter(move |loan| loan.steward == peer);
        let mut parcels =
            inbound.seating.blank_parcels(|peer| borrowed_from(peer).count() * parameters * size_of::<i64>());
        let mut replies = inbound.seating.rows_mut(&mut parcels);

        let zeros = || vec![0; parameters];
        let borrowed_sums: Vec<Option<Mutex<Vec<i64>>>> =
            inbound.portions.iter().map(|it| it.borrowed.as_ref().map(|_| Mutex::new(zeros()))).collect();
        let (kernels, block_rows) = (&self.trainer.kernels, self.trainer.geometry.block_rows);
        let own = |expert| self.trainer.stewarded(copies, layer, expert);
        let (samples, step) = (&self.trainer.samples, self.trainer.state.step + 1);
        let backward = |worker: &mut Worker, task: Task| {
            let Kernels { model, format, .. } = kernels;
            model.load_expert(task.weights, &mut worker.expert);
            worker.expert_gradient.resize(parameters, 0);
            let blocks =
                inputs[task.slots.clone()].chunks(block_rows).zip(d_outputs[task.slots].chunks(block_rows));
            for ((inputs, d_outputs), replies) in blocks.zip(task.replies.chunks_mut(block_rows)) {
                format.read(inputs, &mut worker.values);
                format.read(d_outputs, &mut worker.results);
                take_in(kernels, worker, task.expert, d_outputs);
                let outcome = samples.backward(model, worker, (step, layer, task.expert), task.weights);
                worker.note(Site::Expert { layer, expert: task.expert }, outcome);
                reply(format, worker, replies);
            }
            let (piece, part) = (pieces.of_expert(layer, task.expert), &mut worker.expert_gradient);
            match &borrowed_sums[task.portion] {
                Some(sum) => drain_words(&mut sum.lock(), part),
                None => drain_words(gradients.lock().entry(piece).or_insert_with(zeros), part),
            }
        };
        self.turn.compute(Phase::Experts, tasks(&inbound, block_rows, own, &mut replies), backward).await;

        for (loan, sum) in loans().zip(borrowed_sums.into_iter().flatten()) {
            parcels[loan.steward].extend_from_slice(bytemuck::cast_slice(&sum.into_inner()));
        }
        Ok((parcels, self.take_processed()))
    }

    /// Cuts the gradients of the experts that this host lent off `parcels`, and adds them to its own.
    pub(super) fn collect_lent_gradients(
        &self,
        schedule: &Schedule,
        parcels: &mut [Bytes],
        gradients: &Mutex<ExpertGradients>,
    ) -> Result<(), TrainError> {
        let parameters = self.trainer.kernels.model.expert_layout().parameters();
        for (expert, borrower) in schedule.lent().into_iter().rev() {
            let theirs = cut_trailer(parcels, borrower, parameters * size_of::<i64>())?;
            let piece = self.trainer.pieces.of_expert(schedule.layer, expert);
            add_words(gradients.lock().entry(piece).or_insert_with(|| vec![0; parameters]), words(&theirs));
        }
        Ok(())
    }

    /// Call it before the wave's turn ends.
    fn take_processed(&self) -> Tally {
        let mut processed = Tally::default();
        self.trainer
            .crew
            .scratches()
            .for_each(|mut worker| processed.merge(std::mem::take(&mut worker.processed)));
        processed
    }
}

impl Trainer {
    /// The weights of an expert that this host stewards.
    pub(super) fn stewarded<'a>(&'a self, copies: &'a Copies, layer: usize, expert: u32) -> &'a [f32] {
        let piece = self.pieces.of_expert(layer, expert);
        copies.get(&piece).unwrap_or_else(|| &self.state.experts[&piece].weights)
    }

    /// Updates this host's experts, and returns the first tensor that is no longer finite, with its piece.
    pub(super) async fn update_experts(
        &mut self,
        optimizer: &AdamW,
        gradients: &ExpertGradients,
    ) -> Option<(u32, String)> {
        self.watch.enter(Phase::Experts);
        let layout = self.kernels.model.expert_layout();
        let (idle, failures) = (vec![0; layout.parameters()], Mutex::new(Vec::new()));
        let update = |_: &mut Worker, (&piece, expert): (&u32, &mut Parameters)| {
            if let Err(offset) = expert.update(optimizer, gradients.get(&piece).unwrap_or(&idle)) {
                failures.lock().push((piece, offset));
            }
        };
        self.crew.each(self.state.experts.iter_mut().collect(), update).await;
        let (piece, offset) = failures.into_inner().into_iter().min()?;
        let Piece::Expert { layer, expert } = self.pieces.get(piece)? else { return None };
        Some((piece, hugging_face::expert_prefix(layer, expert) + &layout.tensor_at(offset).name))
    }
}

/// Cuts a host's portions into tasks. `own` gives the weights of an expert that it stewards.
fn tasks<'a, 'parcel>(
    inbound: &'a Inbound,
    block_rows: usize,
    own: impl Fn(u32) -> &'a [f32],
    mut replies: &'a mut [&'parcel mut [u8]],
) -> Vec<Task<'a, 'parcel>> {
    let task_rows = TASK_ROWS.next_multiple_of(block_rows);
    let mut tasks = Vec::new();
    for (index, portion) in inbound.portions.iter().enumerate() {
        let weights = portion.borrowed.as_ref().map_or_else(|| own(portion.expert), |loan| &loan.weights);
        for start in portion.slots.clone().step_by(task_rows) {
            let slots = start..portion.slots.end.min(start + task_rows);
            let replies = replies.split_off_mut(..slots.len()).expect("a reply for each slot");
            tasks.push(Task { portion: index, expert: portion.expert, weights, slots, replies });
        }
    }
    tasks
}

/// Tallies a block's rows and keeps their tags for the replies, while the rows are still in the cache.
fn take_in(kernels: &Kernels, worker: &mut Worker, expert: u32, rows: &[&[u8]]) {
    let top_k = kernels.model.config().top_k as u32;
    worker.tags.clear();
    worker.tags.extend(rows.iter().filter_map(|row| tag(row)));
    worker.tags.iter().for_each(|assignment| worker.processed.add(u64::from(assignment / top_k), expert));
}

/// Answers the block that was taken in with `worker.results`.
fn reply(format: &RowFormat, worker: &Worker, replies: &mut [&mut [u8]]) {
    format.write(worker.tags.iter().copied(), worker.results.chunks_exact(format.hidden), replies);
}
