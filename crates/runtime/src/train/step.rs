//! One training step, from top to bottom. Every host runs this same code, in lockstep at each collective.
//!
//! A step is applied to memory only after the all-reduce that ends its backward pass, and it exists only once
//! [`close_books`](super::close_books) has passed it and the saver has committed it.

use std::ops::Range;

use bytes::Bytes;
use trimtab_balance::{Plan, Queues, Tally, capacity, encode_drops};
use trimtab_model::AdamW;

use super::books::{HostReport, Ledger, StepSummary, by_name};
use super::dense::read_packs;
use super::dispatch::{Inbound, Outbound, Schedule, count};
use super::experts::ExpertGradients;
use super::packs::Division;
use super::record::{LayerRecord, StepRecord};
use super::stopwatch::Phase;
use super::totals::Totals;
use super::{TrainError, Trainer};

/// One host's result of a step.
#[derive(Clone, Debug)]
pub struct StepOutput {
    /// Counts from 1.
    pub step: u64,
    /// The pieces whose home is this rank, and where each lies in `bytes`.
    pub pieces: Vec<(u32, Range<usize>)>,
    /// Those pieces, end to end.
    pub bytes: Bytes,
    /// The same on all ranks.
    pub summary: StepSummary,
    /// For rank 0 to close the books with.
    pub report: HostReport,
}

/// The rules for one visit to the experts.
#[derive(Clone, Copy)]
pub(super) struct Limits {
    /// The most assignments that an expert takes from the whole batch.
    pub capacity: u64,
    pub spill: bool,
}

/// A layer's forward visit to the experts, which its backward pass retraces.
pub(super) struct Visit {
    schedule: Schedule,
    pub outbound: Outbound,
    inbound: Inbound,
    /// The experts' outputs for this host's tokens.
    outputs: Vec<Bytes>,
    processed: Tally,
}

impl Trainer {
    /// Takes the next step, together with all other ranks.
    pub async fn step(&mut self) -> Result<StepOutput, TrainError> {
        let (job, step) = (self.job.clone(), self.state.step + 1);
        let (model, balance) = (&job.spec.model, &job.spec.balance);
        let tokens = self.geometry.tokens() as u64;
        let capacity = capacity(balance.capacity_factor, tokens, model.top_k, model.experts);
        let bytes_sent_before = self.peers.bytes_sent();
        self.peers.watch.restart();

        // Take this host's share of the batch.
        let division = Division::new(self.geometry, &self.pace.pack_shares());
        let read = |sequence, tokens: &mut [u32]| self.batches.read(step, sequence, tokens);
        read_packs(&mut self.packs, &self.kernels, &division, self.peers.rank(), read)?;
        let mut ledger = self.open_ledger();

        // Up through the layers.
        let (mut visits, mut statistics) = (Vec::new(), Vec::new());
        for layer in 0..model.layers {
            self.attend(layer).await;
            self.announce("counts");
            statistics.push(self.steer(layer, &division).await?);
            let visit =
                self.visit_experts(layer, &division, Limits { capacity, spill: balance.spill }).await?;
            self.enter_routed(&mut ledger, layer, &visit.outbound.dropped);
            ledger.books[layer].forward = visit.processed;
            visits.push(visit);
        }
        let layers = visits.iter().map(|visit| visit.schedule.figures()).collect();

        // The loss, and back down.
        self.head_backward().await;
        self.announce("backward");
        let mut expert_gradients = ExpertGradients::new();
        for (layer, visit) in visits.into_iter().enumerate().rev() {
            ledger.books[layer].backward = self.layer_backward(visit, &mut expert_gradients).await?;
        }

        // One all-reduce, after which every host makes the same update to all that is replicated.
        let expert_rows = ledger.books.iter().map(|books| books.forward.count as u64).sum();
        let totals = self.sum_over_hosts(&expert_gradients, expert_rows, statistics).await?;
        let optimizer =
            AdamW::new(&self.kernels.model, &job.spec.optimizer, step, job.spec.steps, totals.squared_norm);
        let mut record = StepRecord {
            step,
            tokens,
            loss: self.kernels.model.value_of(totals.loss) / tokens as f64,
            learning_rate: optimizer.learning_rate(),
            gradient_norm: optimizer.gradient_norm(),
            layers,
            ..StepRecord::default()
        };
        self.update_replicated(&optimizer, totals, &mut record.layers)?;
        let not_finite = self.update_experts(&optimizer, &expert_gradients).await;
        self.state.step = step;

        if job.spec.eval.is_due(step, job.spec.steps) {
            self.peers.watch.charge_all_to(Some(Phase::Evaluation));
            let losses = self.evaluate().await?;
            self.peers.watch.charge_all_to(None);
            let weights = self.batches.weights(step);
            record.heldout_loss = Some(losses.iter().zip(weights).map(|(loss, weight)| loss * weight).sum());
            record.heldout_by_source = by_name(&self.source_names, losses);
        }
        Ok(self.hand_over(record, ledger, not_finite, self.peers.bytes_sent() - bytes_sent_before))
    }

    /// Takes the routed tokens of one layer to their experts, and adds what comes back to the stream.
    pub(super) async fn visit_experts(
        &mut self,
        layer: usize,
        division: &Division,
        limits: Limits,
    ) -> Result<Visit, TrainError> {
        let (geometry, experts) = (&division.geometry, self.job.spec.model.experts);
        let (rank, row_bytes) = (self.peers.rank(), self.kernels.format.bytes());

        // Counts first. From them every host derives the same drops and the same plan.
        let scan = self.peers.scan(&count(&self.packs, layer, geometry, experts)).await?;
        let queues = Queues::new(&scan.before, &scan.total, experts, limits.capacity);
        let homes = self.pieces.homes(layer, self.peers.hosts());
        let plan = Plan::new(
            queues.kept(),
            geometry.block_rows as u64,
            &homes,
            &self.pace.block_shares(),
            limits.spill,
        );
        let mut schedule = Schedule { layer, queues, plan, homes };
        self.peers.watch.lap(Phase::Steering);

        // Then rows, with the weights of any expert that is lent.
        self.announce("dispatch");
        let outbound = schedule.seat(&self.packs, geometry, row_bytes);
        let parcels = self.dispatch_parcels(&schedule, &outbound).await;
        let parcels = self.peers.all_to_all(parcels).await?;
        let inbound =
            schedule.receive(rank, parcels, row_bytes, self.kernels.model.expert_layout().parameters())?;

        let (outputs, processed) = self.experts_forward(layer, &inbound).await?;
        self.announce("combine");
        let outputs = self.peers.all_to_all(outputs).await?;
        self.combine(layer, &outbound, &outputs).await?;
        Ok(Visit { schedule, outbound, inbound, outputs, processed })
    }

    /// Retraces a visit, and returns the tally of the rows that this host's experts processed.
    async fn layer_backward(
        &mut self,
        visit: Visit,
        gradients: &mut ExpertGradients,
    ) -> Result<Tally, TrainError> {
        let Visit { schedule, outbound, inbound, outputs, .. } = visit;
        let layer = schedule.layer;
        let d_outputs = self.combine_backward(layer, &outbound, outputs).await?;
        let d_outputs = self.peers.all_to_all(d_outputs).await?;

        let (d_inputs, processed) = self.experts_backward(&schedule, inbound, d_outputs, gradients).await?;
        let mut d_inputs = self.peers.all_to_all(d_inputs).await?;
        self.collect_lent_gradients(&schedule, &mut d_inputs, gradients)?;

        // The controller's coefficients are for the mean loss, and the model's gradients are of the sum.
        let mut aux = self.state.controllers[layer].aux_coefficients(schedule.queues.demand());
        aux.iter_mut().flatten().for_each(|coefficient| *coefficient *= self.geometry.tokens() as f32);
        self.attend_backward(layer, &outbound, d_inputs, aux.as_deref()).await?;
        Ok(processed)
    }

    /// Updates dense weights, controllers and speeds, and completes each layer's figures.
    fn update_replicated(
        &mut self,
        optimizer: &AdamW,
        totals: Totals,
        layers: &mut [LayerRecord],
    ) -> Result<(), TrainError> {
        let (step, model) = (self.state.step + 1, &self.kernels.model);
        self.state.dense.update(optimizer, &totals.dense_gradient).map_err(|offset| {
            TrainError::Diverged { step, tensor: model.dense_layout().tensor_at(offset).name.clone() }
        })?;
        model.load_dense(&self.state.dense.weights, &mut self.kernels.dense);
        self.peers.watch.lap(Phase::Dense);

        for ((controller, statistics), layer) in
            self.state.controllers.iter_mut().zip(&totals.statistics).zip(layers)
        {
            layer.overridden = controller.finish_step(step, &layer.demand, statistics);
            layer.bias_e4 = controller.bias().iter().map(|bias| (bias * 1e4).round() as i32).collect();
        }
        self.pace.observe(&totals.rates);
        self.peers.watch.lap(Phase::Steering);
        Ok(())
    }

    fn hand_over(
        &mut self,
        record: StepRecord,
        ledger: Ledger,
        not_finite: Option<(u32, String)>,
        bytes_sent: u64,
    ) -> StepOutput {
        let (step, Ledger { books, drops, sources }) = (record.step, ledger);
        let (pieces, bytes) = self.state.encode(self.pieces, self.peers.rank(), self.peers.hosts());
        let (drops, replica_hash) = (encode_drops(drops).into(), self.state.replica_hash());
        self.peers.watch.lap(Phase::Saving);
        let seconds = self.peers.watch.take();
        let report =
            HostReport { step, books, drops, sources, replica_hash, not_finite, seconds, bytes_sent };
        let summary = StepSummary {
            record,
            source_names: self.source_names.clone(),
            speeds: self.pace.speeds().to_vec(),
        };
        StepOutput { step, pieces, bytes, summary, report }
    }

    /// Logs the start of a phase, which fault tests aim their kills at.
    fn announce(&self, phase: &'static str) {
        tracing::debug!(target: "phase", step = self.state.step + 1, phase);
    }
}
