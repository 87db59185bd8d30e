//! Weights and optimizer state that arrive while their first step is already under way.
//!
//! A step's passes need only a chunk's working copy, which is an eighth of it. The rest is first needed by the update.
//!
//! Invariant: a chunk is accepted only if it has the saved step's hash, and yields the very working copy that the step has used.

use std::collections::BTreeMap;
use std::sync::Arc;

use tokio::sync::mpsc;
use trimtab_model::{ChunkId, Engine};

use super::owned::OwnedChunk;
use super::{GradientScales, State};
use crate::TrainError;
use crate::context::Context;

/// The chunks that are late, each with the hash of its packed working copy.
pub(super) type Awaited = BTreeMap<u32, (ChunkId, blake3::Hash)>;

pub(super) type Arrival = (u32, Result<OwnedChunk, Flaw>);

/// Why a saved chunk cannot be trained on.
pub(super) enum Flaw {
    Size,
    Hash,
    WorkingCopy,
}

impl Flaw {
    pub fn of(self, chunk: u32, context: &Context) -> TrainError {
        let name = context.chunks.describe(chunk);
        match self {
            Self::Size => TrainError::BadChunk(format!("{name} does not fit the job")),
            Self::Hash => {
                TrainError::Corrupt { rank: context.rank, what: format!("the restored copy of {name}") }
            }
            Self::WorkingCopy => {
                TrainError::Refused(format!("{name} was handed over with other weights than were saved"))
            }
        }
    }
}

/// Takes the chunks that a trainer's first update waits for. If it is dropped before it has had them all, that update fails.
pub struct LateChunks {
    engine: Arc<dyn Engine>,
    scales: GradientScales,
    step: u64,
    awaited: Awaited,
    arrivals: mpsc::Sender<Arrival>,
}

impl LateChunks {
    /// Whether the chunk is one of them.
    pub fn contains(&self, chunk: u32) -> bool {
        self.awaited.contains_key(&chunk)
    }

    /// Call it once for each, with the manifest's `hash`. It computes on the caller's thread, and leaves any error to the trainer.
    pub fn deliver(&self, chunk: u32, bytes: &[u8], hash: blake3::Hash) {
        let (id, used) = self.awaited[&chunk];
        let restored = OwnedChunk::restore(&*self.engine, self.scales, id, self.step, bytes, hash);
        let compare = |owned: OwnedChunk| match owned.working.difference_from(None) {
            Ok(packed) if blake3::hash(&packed) == used => Ok(owned),
            Ok(_) => Err(Flaw::WorkingCopy),
            Err(_) => Err(Flaw::Hash),
        };
        // The trainer may have ended.
        let _ = self.arrivals.try_send((chunk, restored.and_then(compare)));
    }
}

impl State {
    pub fn late_chunks(&mut self, context: &Context) -> LateChunks {
        let (arrivals, receiver) = mpsc::channel(self.awaited.len().max(1));
        self.arrivals = Some(receiver);
        let (engine, awaited) = (context.engine.clone(), self.awaited.clone());
        LateChunks { engine, scales: self.scales, step: self.step, awaited, arrivals }
    }

    pub(super) async fn await_late_chunks(&mut self, context: &Context) -> Result<(), TrainError> {
        let timer = &context.pool.timer;
        while !self.awaited.is_empty() {
            let since = timer.now();
            let arrival = match &mut self.arrivals {
                Some(arrivals) => arrivals.recv().await,
                None => None,
            };
            timer.note_save_wait(timer.now() - since);
            let (chunk, arrived) =
                arrival.ok_or_else(|| TrainError::BadChunk("some of it never arrived".into()))?;
            let arrived = arrived.map_err(|flaw| flaw.of(chunk, context))?;
            self.awaited.remove(&chunk);
            self.owned.get_mut(&chunk).expect("a late chunk has its working copy").complete(arrived);
        }
        Ok(())
    }
}
