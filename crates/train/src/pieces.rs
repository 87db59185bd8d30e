//! How a job's state is cut for saving, and where each piece lives.
//!
//! The cut depends on the job alone. Pieces are numbered experts first, layer by layer, then the chunks of
//! the dense vector, then each layer's controller.

use std::ops::Range;

use trimtab_engine_native::Layout;
use trimtab_job::Job;

use super::districts::Zoning;

/// Dense weights in one piece: small enough that every host saves a like part of them.
const CHUNK_PARAMETERS: usize = 1 << 14;

/// The pieces of one job's state.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct Pieces {
    layers: usize,
    experts: usize,
    dense_parameters: usize,
    zoning: Zoning,
}

/// What a piece holds.
pub(super) enum Piece {
    /// An expert's weights and moments.
    Expert { layer: usize, expert: usize },
    /// A run of the dense vector, with its moments.
    Dense(Range<usize>),
    /// A layer's bias and controller state.
    Controller { layer: usize },
}

impl Pieces {
    /// The cut of `job`'s state.
    pub fn of(job: &Job) -> Self {
        let model = &job.spec.model;
        let dense_parameters = Layout::of_dense(model, job.vocab).parameters();
        Self { layers: model.layers, experts: model.experts, dense_parameters, zoning: Zoning::of(&job.spec) }
    }

    /// Pieces are numbered from 0 up to this.
    pub fn count(&self) -> u32 {
        (self.layers * self.experts + self.dense_chunks() + self.layers) as u32
    }

    /// The rank that saves `piece`, and holds it if it is an expert.
    ///
    /// Dealing pieces round the hosts gives the odd experts of each layer to different hosts. Dealing them
    /// district after district gives every place an equal share to steward, even with more hosts than experts.
    pub fn home(&self, piece: u32, hosts: usize) -> usize {
        self.zoning.districts(hosts).rank_at(piece as usize % hosts)
    }

    /// A name for messages.
    pub fn describe(&self, piece: u32) -> String {
        match self.get(piece) {
            Some(Piece::Expert { layer, expert }) => format!("expert {expert} of layer {layer}"),
            Some(Piece::Dense(Range { start, end })) => format!("dense weights {start} to {end}"),
            Some(Piece::Controller { layer }) => format!("the controller of layer {layer}"),
            None => format!("piece {piece}, which the job does not have"),
        }
    }

    pub(super) fn get(&self, piece: u32) -> Option<Piece> {
        let piece = piece as usize;
        let Some(chunk) = piece.checked_sub(self.layers * self.experts) else {
            return Some(Piece::Expert { layer: piece / self.experts, expert: piece % self.experts });
        };
        let Some(layer) = chunk.checked_sub(self.dense_chunks()) else {
            let start = chunk * CHUNK_PARAMETERS;
            return Some(Piece::Dense(start..self.dense_parameters.min(start + CHUNK_PARAMETERS)));
        };
        (layer < self.layers).then_some(Piece::Controller { layer })
    }

    pub(super) fn of_expert(&self, layer: usize, expert: u32) -> u32 {
        (layer * self.experts) as u32 + expert
    }

    /// The pieces whose home is `rank`, in order.
    pub(super) fn at(self, rank: usize, hosts: usize) -> impl Iterator<Item = (u32, Piece)> {
        let first = self.zoning.districts(hosts).position(rank) as u32;
        (first..).step_by(hosts).map_while(move |number| Some((number, self.get(number)?)))
    }

    /// The home of each expert of a layer.
    pub(super) fn homes(&self, layer: usize, hosts: usize) -> impl Iterator<Item = usize> {
        (0..self.experts as u32).map(move |expert| self.home(self.of_expert(layer, expert), hosts))
    }

    fn dense_chunks(&self) -> usize {
        self.dense_parameters.div_ceil(CHUNK_PARAMETERS)
    }
}
