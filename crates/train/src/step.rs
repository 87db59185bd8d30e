//! One training step, from top to bottom. Every host runs this same code, and the hosts meet at each collective.
//!
//! A step is applied to memory only after the all-reduce that ends its backward pass, and it exists only once
//! [`close_books`](super::close_books) has passed it and the saver has committed it.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use trimtab_balance::{Queues, Tally, capacity, encode_drops};
use trimtab_checkpoint::sabotage::TamperSite;
use trimtab_engine_native::AdamW;

use super::baton::Baton;
use super::books::{HostReport, Ledger, StepSummary, by_name};
use super::courier::{Copies, Courier, Depot};
use super::dispatch::{Inbound, Outbound, Schedule};
use super::experts::ExpertGradients;
use super::packs::Division;
use super::record::{LayerRecord, StepRecord};
use super::stopwatch::Phase;
use super::totals::Totals;
use super::wave::{Routed, Wave};
use super::worker::reset_words;
use super::{TrainError, Trainer};

/// One host's result of a step.
#[derive(Clone, Debug)]
pub struct StepOutput {
    /// Counts from 1.
    pub step: u64,
    /// The checkpoint chunks that this rank saves: index, bytes and BLAKE3 hash. The saver drops each as soon as it can.
    pub chunks: Vec<(u32, Bytes, blake3::Hash)>,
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

/// What the waves of a step add up on this host.
pub(super) struct Sums {
    pub layers: Vec<Baton<Routed>>,
    depots: Vec<Depot>,
    pub ledger: Mutex<Ledger>,
    expert_gradients: Mutex<ExpertGradients>,
}

/// A wave's forward visit to one layer's experts, which its backward pass retraces.
pub(super) struct Visit {
    schedule: Schedule,
    copies: Arc<Copies>,
    outbound: Outbound,
    inbound: Inbound,
    /// The experts' outputs for this host's tokens.
    outputs: Vec<Bytes>,
    processed: Tally,
}

impl Trainer {
    /// Takes the next step, together with all other ranks.
    pub async fn step(&mut self) -> Result<StepOutput, TrainError> {
        let (job, step) = (self.job.clone(), self.state.step + 1);
        let tokens = self.geometry.tokens() as u64;
        let bytes_sent_before = self.bytes_sent();
        self.watch.restart(Phase::Dense);
        (self.samples.tamper)(TamperSite::State, bytemuck::cast_slice_mut(&mut self.state.dense.weights));

        // This host's share of the batch goes up and down the layers, in waves side by side. Beside them the courier
        // takes experts to the other districts, if there are any, and brings their gradients home.
        let division = Division::new(self.geometry, self.districts, &self.pace.pack_shares());
        let (sums, mut tracks) = (self.zeroed_sums(&division), std::mem::take(&mut self.tracks));
        let mut courier = self.courier.take().expect("a trainer is spent after a step that did not end");
        let waves = try_join_all(self.waves(&mut tracks, &division).map(|wave| wave.train(&sums)));
        try_join(courier.run(self, &sums.depots, &sums.expert_gradients), waves).await?;
        (self.tracks, self.courier) = (tracks, Some(courier));
        self.verify_weights()?;
        self.cross_check().await?;

        // One all-reduce, after which every host makes the same update to all that is replicated.
        let (ledger, expert_gradients) = (sums.ledger.into_inner(), sums.expert_gradients.into_inner());
        let (statistics, layers) = (sums.layers.into_iter().map(Baton::into_inner).enumerate())
            .map(|(layer, routed)| (self.step_statistics(layer, &routed.groups), routed.record))
            .unzip();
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
            self.watch.charge_all_to(Some(Phase::Evaluation));
            let losses = self.evaluate().await?;
            self.watch.charge_all_to(None);
            let weights = self.batches.weights(step);
            record.heldout_loss = Some(losses.iter().zip(weights).map(|(loss, weight)| loss * weight).sum());
            record.heldout_by_source = by_name(&self.source_names, losses);
        }
        let output = self.hand_over(record, ledger, not_finite, self.bytes_sent() - bytes_sent_before);
        self.state.verify(self.pieces, self.rank).map(|()| output)
    }
}

impl Wave<'_> {
    /// Up through the layers, the loss, and back down.
    async fn train(mut self, sums: &Sums) -> Result<(), TrainError> {
        let Trainer { job, batches, state, .. } = self.trainer;
        let (model, balance) = (&job.spec.model, &job.spec.balance);
        let capacity =
            capacity(balance.capacity_factor, job.spec.tokens_per_step as u64, model.top_k, model.experts);
        self.read_packs(|sequence, tokens| batches.read(state.step + 1, sequence, tokens))?;
        sums.ledger.lock().enter_sources(model, self.packs);

        let mut visits = Vec::new();
        for layer in 0..model.layers {
            visits.push(self.layer_forward(layer, Limits { capacity, spill: balance.spill }, sums).await?);
        }
        self.head_backward().await;
        self.announce("backward");
        for visit in visits.into_iter().rev() {
            self.layer_backward(visit, sums).await?;
        }
        Ok(())
    }

    pub(super) async fn layer_forward(
        &mut self,
        layer: usize,
        limits: Limits,
        sums: &Sums,
    ) -> Result<Visit, TrainError> {
        self.attend(layer).await;

        // Earlier waves steer first, and have first claim on capacity.
        let mut routed = self.turn.wait(sums.layers[layer].take(self.number)).await;
        self.announce("counts");
        let mut last_slice = self.steer(layer, &mut routed.groups).await?;
        let schedule = self.schedule(layer, &routed.record.demand, limits, &mut last_slice).await?;
        routed.groups.nudge(&last_slice);
        schedule.add_figures(&mut routed.record);
        drop(routed);

        let copies = self.turn.wait(sums.depots[layer].copies()).await;
        let visit = self.visit_experts(schedule, copies).await?;
        let mut ledger = sums.ledger.lock();
        ledger.enter_routed(&self.trainer.job.spec.model, self.packs, layer, &visit.outbound.dropped);
        ledger.books[layer].forward.merge(visit.processed);
        ledger.spilled[layer] += visit.inbound.spilled_rows();
        Ok(visit)
    }

    /// Counts first. From them, and the demand of `earlier` waves, every host derives the same drops and plan.
    /// `statistics` are summed over the hosts in the same round.
    pub(super) async fn schedule(
        &mut self,
        layer: usize,
        earlier: &[u64],
        limits: Limits,
        statistics: &mut [i64],
    ) -> Result<Schedule, TrainError> {
        let counts = self.count(layer);
        let scan = self.turn.wait(self.peers.scan(&counts, statistics)).await?;
        self.turn.enter(Phase::Steering);
        let zones = self.division.geometry.zones;
        Ok(self.plan(
            layer,
            Queues::new(&scan.before, &scan.total, zones, earlier, limits.capacity),
            limits.spill,
        ))
    }

    /// Then rows, with the weights of any expert that is lent. What comes back is added to the stream.
    pub(super) async fn visit_experts(
        &mut self,
        mut schedule: Schedule,
        copies: Arc<Copies>,
    ) -> Result<Visit, TrainError> {
        let (kernels, layer, districts) = (&self.trainer.kernels, schedule.layer, schedule.districts);
        let (row_bytes, parameters) = (kernels.format.bytes(), kernels.model.expert_layout().parameters());
        self.announce("dispatch");
        self.turn.enter(Phase::Exchange);
        let outbound = schedule.seat(self.packs, &self.division.geometry, row_bytes);
        let parcels = self.dispatch_parcels(&schedule, &outbound, &copies).await;
        let parcels = self.turn.wait(self.peers.all_to_all(districts, parcels)).await?;
        let inbound = schedule.receive(parcels, row_bytes, parameters)?;

        let (outputs, processed) = self.experts_forward(layer, &inbound, &copies).await?;
        self.announce("combine");
        let outputs = self.turn.wait(self.peers.all_to_all(districts, outputs)).await?;
        self.combine(layer, &outbound, &outputs).await?;
        Ok(Visit { schedule, copies, outbound, inbound, outputs, processed })
    }

    /// Retraces a visit, and then the layer's attention.
    async fn layer_backward(&mut self, visit: Visit, sums: &Sums) -> Result<(), TrainError> {
        let Visit { schedule, copies, outbound, inbound, outputs, .. } = visit;
        let (Trainer { state, geometry, .. }, layer, districts) =
            (self.trainer, schedule.layer, schedule.districts);
        let d_outputs = self.combine_backward(layer, &outbound, outputs).await?;
        let d_outputs = self.turn.wait(self.peers.all_to_all(districts, d_outputs)).await?;

        let (d_inputs, processed) =
            self.experts_backward(layer, inbound, &copies, d_outputs, &sums.expert_gradients).await?;
        sums.ledger.lock().books[layer].backward.merge(processed);
        let mut d_inputs = self.turn.wait(self.peers.all_to_all(districts, d_inputs)).await?;
        self.collect_lent_gradients(&schedule, &mut d_inputs, &sums.expert_gradients)?;
        sums.depots[layer].note_wave_done();

        // The controller's coefficients are for the mean loss, and the model's gradients are of the sum.
        let all_routed = self.turn.wait(sums.layers[layer].take(geometry.waves)).await;
        let mut aux = state.controllers[layer].aux_coefficients(&all_routed.record.demand);
        drop(all_routed);
        aux.iter_mut().flatten().for_each(|coefficient| *coefficient *= geometry.tokens() as f32);
        self.attend_backward(layer, &outbound, d_inputs, aux.as_deref()).await
    }

    /// Logs the start of a phase, which fault tests aim their kills at.
    fn announce(&self, phase: &'static str) {
        tracing::debug!(target: "phase", step = self.trainer.state.step + 1, phase);
    }
}

impl Trainer {
    pub(super) fn zeroed_sums(&self, division: &Division) -> Sums {
        for mut worker in self.crew.scratches() {
            reset_words(&mut worker.dense_gradient, self.kernels.model.dense_layout().parameters());
        }
        let ledger = Ledger::new(self.state.step + 1, self.job.spec.model.layers, self.source_names.len());
        let depots = (0..self.job.spec.model.layers).map(|_| Depot::new(self.districts)).collect();
        Sums {
            layers: self.batons(division),
            depots,
            ledger: Mutex::new(ledger),
            expert_gradients: Mutex::default(),
        }
    }

    fn verify_weights(&self) -> Result<(), TrainError> {
        self.state.verify(self.pieces, self.rank)?;
        let damaged =
            || TrainError::Corrupt { rank: self.rank, what: "the working copy of the dense weights".into() };
        self.kernels.dense.matches(&self.state.dense.weights).then_some(()).ok_or_else(damaged)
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

        self.watch.enter(Phase::Steering);
        for ((controller, statistics), layer) in
            self.state.controllers.iter_mut().zip(&totals.statistics).zip(layers)
        {
            layer.overridden = controller.finish_step(step, &layer.demand, statistics);
            layer.bias_e4 = controller.bias().iter().map(|bias| (bias * 1e4).round() as i32).collect();
        }
        self.pace.observe(&totals.rates);
        Ok(())
    }

    fn hand_over(
        &mut self,
        record: StepRecord,
        ledger: Ledger,
        not_finite: Option<(u32, String)>,
        bytes_sent: u64,
    ) -> StepOutput {
        self.watch.enter(Phase::Saving);
        let (step, Ledger { books, spilled, drops, sources, .. }) = (record.step, ledger);
        let (pieces, hashes, mut bytes) = self.state.encode(self.pieces, self.rank, self.hosts);
        (self.samples.tamper)(TamperSite::Snapshot, &mut bytes);
        let bytes = Bytes::from(bytes);
        let chunks = pieces
            .into_iter()
            .zip(hashes)
            .map(|((index, at), hash)| (index, bytes.slice(at), hash))
            .collect();
        let (drops, replica_hash) = (encode_drops(drops).into(), self.state.replica_hash());
        let seconds = self.watch.take();
        let report = HostReport {
            step,
            books,
            spilled,
            drops,
            sources,
            replica_hash,
            not_finite,
            seconds,
            bytes_sent,
        };
        let summary = StepSummary {
            record,
            source_names: self.source_names.clone(),
            speeds: self.pace.speeds().to_vec(),
        };
        StepOutput { step, chunks, summary, report }
    }

    /// A running total.
    fn bytes_sent(&self) -> u64 {
        let waves = self.tracks.iter().map(|track| track.peers.bytes_sent());
        waves.chain(self.courier.as_ref().map(Courier::bytes_sent)).sum()
    }
}
