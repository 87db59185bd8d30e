//! Taking experts to the districts, and their gradients home, while the waves go up and down the layers.
//!
//! A steward's copy lasts one step and is never saved. Gradients are integers, so a home ends with the same sum as if
//! it had computed every block itself. The courier has a lane of its own, on which it only ever meets the hosts at its
//! own place, give or take the last.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;
use tokio::sync::{Semaphore, SetOnce};
use trimtab_collectives::{Lane, add_packed, pack};

use super::districts::Districts;
use super::experts::ExpertGradients;
use super::pieces::Piece;
use super::rows::wrong_size;
use super::{TrainError, Trainer};

/// The weights of the experts that a host stewards for homes elsewhere, by piece number.
pub(super) type Copies = BTreeMap<u32, Vec<f32>>;

/// Where the courier and the waves meet in one layer.
pub(super) struct Depot {
    copies: SetOnce<Arc<Copies>>,
    waves_done: Semaphore,
}

impl Depot {
    pub fn new(districts: Districts) -> Self {
        Self {
            copies: SetOnce::new_with((districts.count == 1).then(Arc::default)),
            waves_done: Semaphore::new(0),
        }
    }

    pub async fn copies(&self) -> Arc<Copies> {
        self.copies.wait().await.clone()
    }

    /// Says that a wave will add nothing more to the gradients of this layer's experts.
    pub fn note_wave_done(&self) {
        self.waves_done.add_permits(1);
    }
}

pub(super) struct Courier {
    lane: Lane,
    /// The hosts in other districts that steward this host's experts, or whose experts it stewards.
    peers: Vec<Peer>,
}

struct Peer {
    rank: usize,
    is_my_steward: bool,
    is_my_ward: bool,
}

impl Courier {
    pub fn new(lane: Lane, districts: Districts) -> Self {
        let me = lane.rank();
        let peer = |rank| Peer {
            rank,
            is_my_steward: districts.steward(districts.of(rank), me) == rank,
            is_my_ward: districts.steward(districts.of(me), rank) == me,
        };
        let others = (0..lane.size()).filter(|&rank| rank != me).map(peer);
        let peers: Vec<Peer> = others.filter(|peer| peer.is_my_steward || peer.is_my_ward).collect();
        lane.open_links(peers.iter().map(|peer| peer.rank));
        Self { lane, peers }
    }

    /// A running total.
    pub fn bytes_sent(&self) -> u64 {
        self.lane.stats().bytes_sent
    }

    /// One step's errands. Afterwards `gradients` holds this host's own experts alone, complete.
    pub async fn run(
        &mut self,
        trainer: &Trainer,
        depots: &[Depot],
        gradients: &Mutex<ExpertGradients>,
    ) -> Result<(), TrainError> {
        if trainer.districts.count == 1 {
            return Ok(());
        }
        for (layer, depot) in depots.iter().enumerate() {
            let copies = self.trade_weights(trainer, layer).await?;
            assert!(depot.copies.set(Arc::new(copies)).is_ok(), "a depot lasts one step");
        }
        for (layer, depot) in depots.iter().enumerate().rev() {
            let all_done = depot.waves_done.acquire_many(trainer.geometry.waves as u32).await;
            drop(all_done.expect("it is never closed"));
            self.trade_gradients(trainer, layer, gradients).await?;
        }
        Ok(())
    }

    async fn trade_weights(&mut self, trainer: &Trainer, layer: usize) -> Result<Copies, TrainError> {
        let expert_bytes = trainer.kernels.model.expert_layout().parameters() * size_of::<f32>();
        let weights = |piece| bytemuck::cast_slice(&trainer.state.experts[&piece].weights);
        let mine: Vec<&[u8]> = experts_of(trainer, layer, trainer.rank).into_iter().map(weights).collect();
        let mine = Bytes::from(mine.concat());
        let parcel = |peer: &Peer| (peer.rank, if peer.is_my_steward { mine.clone() } else { Bytes::new() });
        let parcels = self.lane.exchange_with(self.peers.iter().map(parcel).collect()).await?;

        let mut copies = Copies::new();
        for (peer, parcel) in self.peers.iter().zip(parcels).filter(|(peer, _)| peer.is_my_ward) {
            let theirs = experts_of(trainer, layer, peer.rank);
            if parcel.len() != theirs.len() * expert_bytes {
                return Err(wrong_size(peer.rank));
            }
            copies.extend(
                theirs.into_iter().zip(parcel.chunks(expert_bytes).map(bytemuck::pod_collect_to_vec)),
            );
        }
        Ok(copies)
    }

    async fn trade_gradients(
        &mut self,
        trainer: &Trainer,
        layer: usize,
        gradients: &Mutex<ExpertGradients>,
    ) -> Result<(), TrainError> {
        let parameters = trainer.kernels.model.expert_layout().parameters();
        let parcel = |peer: &Peer| {
            let theirs = if peer.is_my_ward { experts_of(trainer, layer, peer.rank) } else { Vec::new() };
            // An expert that got no rows in this district has no gradient.
            let packed: Vec<Option<Bytes>> =
                theirs.iter().map(|piece| gradients.lock().remove(piece).map(|sum| pack(&sum))).collect();
            (peer.rank, Bytes::from(postcard::to_stdvec(&packed).expect("bytes always encode")))
        };
        let parcels = self.lane.exchange_with(self.peers.iter().map(parcel).collect()).await?;

        let mine = experts_of(trainer, layer, trainer.rank);
        for (peer, parcel) in self.peers.iter().zip(parcels).filter(|(peer, _)| peer.is_my_steward) {
            let packed = postcard::from_bytes::<Vec<Option<&[u8]>>>(&parcel).ok();
            let packed =
                packed.filter(|packed| packed.len() == mine.len()).ok_or_else(|| wrong_size(peer.rank))?;
            for (&piece, packed) in mine.iter().zip(packed).filter_map(|(piece, it)| Some((piece, it?))) {
                let mut gradients = gradients.lock();
                let sum = gradients.entry(piece).or_insert_with(|| vec![0; parameters]);
                add_packed(packed, sum).ok_or_else(|| wrong_size(peer.rank))?;
            }
        }
        Ok(())
    }
}

/// The pieces of the experts of `layer` whose home is `rank`.
fn experts_of(trainer: &Trainer, layer: usize, rank: usize) -> Vec<u32> {
    let in_layer =
        |(number, piece)| matches!(piece, Piece::Expert { layer: it, .. } if it == layer).then_some(number);
    trainer.pieces.at(rank, trainer.hosts).filter_map(in_layer).collect()
}
