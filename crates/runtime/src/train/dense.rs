//! The passes over a host's own packs: everything outside the experts, and both ends of the rows' journeys.

use bytes::Bytes;
use trimtab_data::DataError;
use trimtab_model::RoutedGradient;

use super::dispatch::{Outbound, Schedule};
use super::packs::{Division, Pack, PackLayer, with_assignments};
use super::rows::tag;
use super::stopwatch::Phase;
use super::trainer::Kernels;
use super::worker::{Site, Worker, reset_words};
use super::{TrainError, Trainer};

/// Reads this host's part of a batch into `packs`. `read` fills in a sequence's tokens and returns their source.
pub(super) fn read_packs(
    packs: &mut Vec<Pack>,
    kernels: &Kernels,
    division: &Division,
    rank: usize,
    read: impl Fn(usize, &mut [u32]) -> Result<usize, DataError>,
) -> Result<(), DataError> {
    packs.resize_with(division.packs_of(rank).len(), Pack::default);
    let mut numbered = packs.iter_mut().zip(division.packs_of(rank));
    numbered.try_for_each(|(pack, number)| {
        pack.fill(kernels.model.config(), division.geometry.pack(number), &read)
    })
}

impl Trainer {
    /// Attention and the shared experts, after the embedding if this is the first layer.
    pub(super) async fn attend(&mut self, layer: usize) {
        let Kernels { model, dense, .. } = &self.kernels;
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
        self.crew.each(self.packs.iter_mut().collect(), attend).await;
        self.peers.watch.lap(Phase::Dense);
    }

    /// The parcels that take each assignment's input row, and any lent weights, to where they are needed.
    pub(super) async fn dispatch_parcels(
        &mut self,
        schedule: &Schedule,
        outbound: &Outbound,
    ) -> Vec<Vec<u8>> {
        let (layer, format, top_k) = (schedule.layer, self.kernels.format, self.job.spec.model.top_k);
        let mut trailers: Vec<Vec<&[u8]>> =
            outbound.slots.iter().map(|slots| vec![bytemuck::cast_slice(slots)]).collect();
        for portion in schedule.lent_by(self.peers.rank()) {
            let expert = &self.state.experts[&self.pieces.of_expert(layer, portion.expert)];
            trailers[portion.host as usize].push(bytemuck::cast_slice(&expert.weights));
        }
        let mut parcels =
            outbound.seating.blank_parcels(|peer| trailers[peer].iter().map(|part| part.len()).sum());
        let write = |_: &mut Worker, (pack, rows): (&mut Pack, &mut [&mut [u8]])| {
            let by_token = pack.layers[layer].tape.normed().chunks_exact(format.hidden);
            format.write(
                pack.first_assignment..,
                by_token.flat_map(|row| std::iter::repeat_n(row, top_k)),
                rows,
            );
        };
        let mut rows = outbound.seating.rows_mut(&mut parcels);
        self.crew.each(with_assignments(&mut self.packs, &mut rows), write).await;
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
        let kernels = &self.kernels;
        let combine = |worker: &mut Worker, (pack, rows): (&mut Pack, &mut [&[u8]])| {
            read_returned(kernels, worker, pack, rows);
            kernels.model.combine(&pack.layers[layer].scores, &worker.values, &mut pack.stream);
        };
        let mut rows = outbound.seating.rows(outputs)?;
        self.crew.each(with_assignments(&mut self.packs, &mut rows), combine).await;
        self.peers.watch.lap(Phase::Dense);
        self.check_delivery(layer)
    }

    /// The head and its loss, which turn the stream into its gradient and begin the dense gradient.
    pub(super) async fn head_backward(&mut self) {
        let Kernels { model, dense, .. } = &self.kernels;
        for worker in self.crew.scratches() {
            reset_words(&mut worker.dense_gradient, model.dense_layout().parameters());
        }
        let head = |worker: &mut Worker, pack: &mut Pack| {
            let Worker { dense_gradient, scratch, .. } = worker;
            let loss = model.head_backward(dense, &mut pack.stream, &pack.targets, dense_gradient, scratch);
            worker.loss += worker.note(Site::Head, loss);
        };
        self.crew.each(self.packs.iter_mut().collect(), head).await;
        self.peers.watch.lap(Phase::Dense);
    }

    /// Returns parcels with the gradients of the experts' `outputs`, and keeps those of the scores.
    pub(super) async fn combine_backward(
        &mut self,
        layer: usize,
        outbound: &Outbound,
        outputs: Vec<Bytes>,
    ) -> Result<Vec<Vec<u8>>, TrainError> {
        let Kernels { model, format, .. } = &self.kernels;
        let outputs = outbound.seating.rows(&outputs)?;
        let first_assignment = self.packs.first().map_or(0, |pack| pack.first_assignment);
        let backward = |worker: &mut Worker, (pack, rows): (&mut Pack, &mut [&mut [u8]])| {
            let first_row = (pack.first_assignment - first_assignment) as usize;
            format.read(&outputs[first_row..][..rows.len()], &mut worker.values);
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
        self.crew.each(with_assignments(&mut self.packs, &mut rows), backward).await;
        self.peers.watch.lap(Phase::Dense);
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
        let kernels @ Kernels { model, dense, .. } = &self.kernels;
        let backward = |worker: &mut Worker, (pack, rows): (&mut Pack, &mut [&[u8]])| {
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
        self.crew.each(with_assignments(&mut self.packs, &mut rows), backward).await;
        self.peers.watch.lap(Phase::Dense);
        self.check_delivery(layer)
    }

    fn check_delivery(&mut self, layer: usize) -> Result<(), TrainError> {
        if self.crew.scratches().any(|worker| worker.misdelivered) {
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
