//! The passes over a wave's packs: everything outside the experts, and both ends of the rows' journeys.

use bytes::Bytes;
use trimtab_data::DataError;
use trimtab_engine_native::RoutedGradient;

use super::TrainError;
use super::courier::Copies;
use super::dispatch::{Outbound, Schedule};
use super::packs::{Pack, PackLayer, WithRows, with_assignments};
use super::rows::tag;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::wave::Wave;
use super::worker::{Site, Worker};

impl Wave<'_> {
    /// Reads this host's part of the wave. `read` fills in a sequence's tokens and returns their source.
    pub(super) fn read_packs(
        &mut self,
        read: impl Fn(usize, &mut [u32]) -> Result<usize, DataError>,
    ) -> Result<(), DataError> {
        self.turn.enter(Phase::Dense);
        let geometry = &self.division.geometry;
        let mine =
            self.division.packs_of(self.trainer.rank).filter(|&pack| geometry.wave_of(pack) == self.number);
        self.packs.resize_with(mine.clone().count(), Pack::default);
        let config = self.trainer.kernels.model.config();
        self.packs
            .iter_mut()
            .zip(mine)
            .try_for_each(|(pack, number)| pack.fill(config, geometry.pack(number), &read))
    }

    /// Attention and the shared experts, after the embedding if this is the first layer.
    pub(super) async fn attend(&mut self, layer: usize) {
        let Kernels { model, dense, .. } = &self.trainer.kernels;
        let attend = |worker: &mut Worker, pack: &mut Pack| {
            if layer == 0 {
                model.embed(dense, &pack.inputs, &mut pack.stream);
            }
            model.layer_forward(
                dense,
                layer,
                &mut pack.stream,
                &mut pack.layers[layer].tape,
                &mut worker.scratch,
            );
        };
        self.turn.compute(Phase::Dense, self.packs.iter_mut().collect(), attend).await;
    }

    /// The parcels that take each assignment's input row, and any lent weights, to where they are needed.
    pub(super) async fn dispatch_parcels(
        &mut self,
        schedule: &Schedule,
        outbound: &Outbound,
        copies: &Copies,
    ) -> Vec<Vec<u8>> {
        let (layer, format, top_k) =
            (schedule.layer, self.trainer.kernels.format, self.trainer.job.spec.model.top_k);
        let mut trailers: Vec<Vec<&[u8]>> =
            outbound.slots.iter().map(|slots| vec![bytemuck::cast_slice(slots)]).collect();
        for (expert, borrower) in schedule.lent() {
            trailers[borrower].push(bytemuck::cast_slice(self.trainer.stewarded(copies, layer, expert)));
        }
        let mut parcels =
            outbound.seating.blank_parcels(|peer| trailers[peer].iter().map(|part| part.len()).sum());
        let write = |_: &mut Worker, (pack, rows): WithRows<&mut [u8]>| {
            let by_token = pack.layers[layer].tape.normed().chunks_exact(format.hidden);
            format.write(
                pack.first_assignment..,
                by_token.flat_map(|row| std::iter::repeat_n(row, top_k)),
                rows,
            );
        };
        let mut rows = outbound.seating.rows_mut(&mut parcels);
        self.turn.hurry(Phase::Exchange, with_assignments(self.packs, &mut rows), write).await;
        for (parcel, trailer) in parcels.iter_mut().zip(trailers) {
            trailer.into_iter().for_each(|part| parcel.extend_from_slice(part));
        }
        parcels
    }

    /// Adds the experts' gated outputs to the stream.
    pub(super) async fn combine(
        &mut self,
        layer: usize,
        outbound: &Outbound,
        outputs: &[Bytes],
    ) -> Result<(), TrainError> {
        let kernels = &self.trainer.kernels;
        let combine = |worker: &mut Worker, (pack, rows): WithRows<&[u8]>| {
            read_returned(kernels, worker, pack, rows);
            kernels.model.combine(&pack.layers[layer].scores, &worker.values, &mut pack.stream);
        };
        let mut rows = outbound.seating.rows(outputs)?;
        self.turn.compute(Phase::Dense, with_assignments(self.packs, &mut rows), combine).await;
        self.check_delivery(layer)
    }

    /// The head and its loss, which turn the stream into its gradient.
    pub(super) async fn head_backward(&mut self) {
        let Kernels { model, dense, .. } = &self.trainer.kernels;
        let head = |worker: &mut Worker, pack: &mut Pack| {
            let Worker { dense_gradient, scratch, .. } = worker;
            let loss = model.head_backward(dense, &mut pack.stream, &pack.targets, dense_gradient, scratch);
            worker.loss += worker.note(Site::Head, loss);
        };
        self.turn.compute(Phase::Dense, self.packs.iter_mut().collect(), head).await;
    }

    /// Returns parcels with the gradients of the experts' `outputs`, and keeps those of the scores.
    pub(super) async fn combine_backward(
        &mut self,
        layer: usize,
        outbound: &Outbound,
        outputs: Vec<Bytes>,
    ) -> Result<Vec<Vec<u8>>, TrainError> {
        let Kernels { model, format, .. } = &self.trainer.kernels;
        let outputs = outbound.seating.rows(&outputs)?;
        // Only a batch's last pack may be short.
        let outputs = outputs.chunks(self.packs.first().map_or(1, Pack::assignments));
        let backward = |worker: &mut Worker, ((pack, rows), outputs): (WithRows<&mut [u8]>, &[&[u8]])| {
            format.read(outputs, &mut worker.values);
            model.combine_backward(
                &pack.layers[layer].scores,
                &pack.stream,
                &mut worker.values,
                &mut pack.d_scores,
            );
            format.write(pack.first_assignment.., worker.values.chunks_exact(format.hidden), rows);
        };
        let mut parcels = outbound.seating.blank_parcels(|_| 0);
        let mut rows = outbound.seating.rows_mut(&mut parcels);
        let tasks = with_assignments(self.packs, &mut rows).into_iter().zip(outputs).collect();
        self.turn.compute(Phase::Dense, tasks, backward).await;
        Ok(parcels)
    }

    /// Router, shared experts and attention, then the embedding if this is the first layer.
    pub(super) async fn attend_backward(
        &mut self,
        layer: usize,
        outbound: &Outbound,
        d_inputs: Vec<Bytes>,
        aux: Option<&[f32]>,
    ) -> Result<(), TrainError> {
        let kernels @ Kernels { model, dense, .. } = &self.trainer.kernels;
        let backward = |worker: &mut Worker, (pack, rows): WithRows<&[u8]>| {
            read_returned(kernels, worker, pack, rows);
            let PackLayer { tape, experts, scores } = &pack.layers[layer];
            let Worker { values, dense_gradient, scratch, .. } = worker;
            let routed = RoutedGradient { experts, scores, d_scores: &pack.d_scores, d_inputs: values, aux };
            let outcome =
                model.layer_backward(dense, layer, tape, &routed, &mut pack.stream, dense_gradient, scratch);
            worker.note(Site::Dense { layer }, outcome);
            if layer == 0 {
                let outcome = model.embed_backward(&pack.inputs, &pack.stream, &mut worker.dense_gradient);
                worker.note(Site::Embedding, outcome);
            }
        };
        let mut rows = outbound.seating.rows(&d_inputs)?;
        self.turn.compute(Phase::Dense, with_assignments(self.packs, &mut rows), backward).await;
        self.check_delivery(layer)
    }

    fn check_delivery(&self, layer: usize) -> Result<(), TrainError> {
        if self.trainer.crew.scratches().any(|worker| worker.misdelivered) {
            return Err(TrainError::Refused(format!(
                "a row of layer {layer} came back in the place of another"
            )));
        }
        Ok(())
    }
}

/// Decodes the rows that came back to a pack into `worker.values`, checking that each is the one expected.
fn read_returned(kernels: &Kernels, worker: &mut Worker, pack: &Pack, rows: &[&[u8]]) {
    kernels.format.read(rows, &mut worker.values);
    let mut expected = rows.iter().zip(pack.first_assignment..);
    worker.misdelivered |= expected.any(|(row, assignment)| tag(row).is_some_and(|tag| tag != assignment));
}
