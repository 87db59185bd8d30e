//! What outlives a generation in memory, so that its successor can begin the next step at once.
//!
//! A chunk that stays with its owner is neither copied nor hashed. Of one that moves, only the working copy travels, in a
//! *parcel*. The rest of it, unless it is frozen, is [late](super::late).

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use serde::{Deserialize, Serialize};
use trimtab_job::placement::Content;
use trimtab_numerics::wire::WorkingCopy;

use super::owned::OwnedChunk;
use super::start::Share;
use crate::context::Context;
use crate::error::TaskError;
use crate::exec::{Phase, Task, URGENT, encode};
use crate::routing::Speculation;
use crate::{TrainError, Trainer};

const TASK: Task = Task { phase: Phase::Exchange, priority: URGENT, name: "hand over", index: 0 };

/// All that one host takes from a generation into the next. A newcomer's is empty but for its parcels.
#[derive(Default)]
pub struct Inheritance {
    kept: Share,
    /// Each with the chunks that it holds.
    parcels: Vec<(Vec<u32>, Parcel)>,
}

/// A short header, and then one part for each chunk.
pub type Parcel = Vec<Bytes>;

/// What all hosts of a generation know alike, apart from the controllers and each other's speeds.
#[derive(Clone, Copy, Default, Serialize, Deserialize)]
pub(crate) struct Common {
    pub step: u64,
    pub speculation: Speculation,
    pub expert_time_share: f64,
}

impl Trainer {
    /// Ends the trainer between two steps. Returns what its host keeps, and a parcel for each of the lists of chunks that it `gives`.
    pub async fn retire(self, gives: &[Vec<u32>]) -> Result<(Inheritance, Vec<Parcel>), TrainError> {
        let Self { context, mut state, speeds, speculation, replicas, .. } = self;
        drop(replicas);
        let common = Common { step: state.step, speculation, expert_time_share: speeds.expert_time_share() };
        let mut controllers = BTreeMap::new();
        for chunk in context.placement.owned_by(context.rank) {
            if let Some(Content::Controller { layer }) = context.chunks.get(chunk) {
                controllers.insert(chunk, (layer, state.controllers[layer].to_bytes()));
            }
        }
        let mut given = Vec::new();
        for chunk in gives.iter().flatten() {
            state.hashes.remove(chunk);
            given.push(match (state.owned.remove(chunk), controllers.remove(chunk)) {
                (Some(owned), _) => Given::Weights(owned.working),
                (_, Some((_, bytes))) => Given::Controller(bytes),
                _ => return Err(misfit()),
            });
        }
        let pack = |given| match given {
            Given::Weights(copy) => copy.difference_from(None).map_err(TaskError::from),
            Given::Controller(bytes) => Ok(Bytes::from(bytes)),
        };
        let parts = context.pool.try_map(TASK, given, pack).await.map_err(|error| error.on(context.rank))?;
        let mut parts = parts.into_iter();
        let parcel = |chunks: &Vec<u32>| {
            [encode(&common)].into_iter().chain(parts.by_ref().take(chunks.len())).collect()
        };
        let parcels = gives.iter().map(parcel).collect();
        let kept = Share {
            common: Some(common),
            speed: Some(speeds.measured()[context.rank]),
            owned: state.owned,
            controllers: controllers.into_values().collect(),
            hashes: state.hashes,
            released: state.released,
            awaited: BTreeMap::new(),
        };
        Ok((Inheritance { kept, parcels: Vec::new() }, parcels))
    }
}

enum Given {
    Weights(Arc<WorkingCopy>),
    Controller(Vec<u8>),
}

impl Inheritance {
    /// Takes in what another host's [`Trainer::retire`] has made of these `chunks`.
    pub fn add(&mut self, chunks: Vec<u32>, parcel: Parcel) {
        self.parcels.push((chunks, parcel));
    }

    pub(super) async fn unpack(self, context: &Context) -> Result<Share, TrainError> {
        let (Self { kept: mut share, parcels }, mut copies) = (self, Vec::new());
        for (chunks, parcel) in parcels {
            let (header, parts) = parcel.split_first().ok_or_else(misfit)?;
            let common: Common = postcard::from_bytes(header).map_err(|_| misfit())?;
            if share.common.get_or_insert(common).step != common.step {
                return Err(misfit());
            }
            for (chunk, part) in chunks.into_iter().zip(parts) {
                match context.chunks.get(chunk).ok_or_else(misfit)? {
                    Content::Model(id) => copies.push((chunk, id, part.clone())),
                    Content::Controller { layer } => {
                        share.controllers.push((layer, part.to_vec()));
                        share.hashes.insert(chunk, blake3::hash(part));
                    }
                }
            }
        }
        let chunks = context.chunks.clone();
        let unpack = move |(chunk, id, part): (u32, _, Bytes)| {
            let copy = WorkingCopy::after(None, chunks.copy_shape(chunk), &part)?;
            let owned = if copy.is_frozen() { OwnedChunk::frozen } else { OwnedChunk::awaited }(id, copy);
            let hash = owned.frozen_hash.unwrap_or_else(|| blake3::hash(&part));
            Some((chunk, owned, hash))
        };
        for unpacked in context.pool.map(TASK, copies, unpack).await {
            let (chunk, owned, hash) = unpacked.ok_or_else(misfit)?;
            if owned.working.is_frozen() {
                share.hashes.insert(chunk, hash);
            } else {
                share.awaited.insert(chunk, (owned.id, hash));
            }
            share.owned.insert(chunk, owned);
        }
        let mut present = Vec::from_iter(share.hashes.keys().chain(share.awaited.keys()).copied());
        present.sort_unstable();
        if context.placement.owned_by(context.rank).eq(present) { Ok(share) } else { Err(misfit()) }
    }
}

fn misfit() -> TrainError {
    TrainError::Refused("what was handed over does not fit the placement".into())
}
