//! Applying logged gradients to a snapshot, away from any trainer.
//!
//! Invariant: a replay calls the same update with the same values as the chunk's owner did, so it gives the same bits.

use std::sync::Arc;

use bytes::Bytes;
use trimtab_job::Job;
use trimtab_job::placement::{Chunks, Content};
use trimtab_model::{ChunkId, Engine};
use trimtab_numerics::wire::LoggedGradient;

use super::owned::{SKIPPED_UPDATE, share};
use super::two_updates::mean_gradient;

/// The optimizer of a job with the built-in model.
pub struct Replayer {
    engine: Arc<dyn Engine>,
    chunks: Chunks,
}

/// One chunk on its way from a snapshot to a later step.
pub struct Replaying<'a> {
    engine: &'a dyn Engine,
    id: ChunkId,
    values: Vec<f32>,
}

impl Replayer {
    /// `engine` is the built-in one. A job with its own code keeps no log.
    pub fn new(job: &Job, engine: Arc<dyn Engine>) -> Self {
        Self { engine, chunks: Chunks::of(job) }
    }

    /// Begins at `snapshot`, or else at the seed. `None` unless that fits a chunk of the model.
    pub fn begin(&self, chunk: u32, snapshot: Option<&[u8]>) -> Option<Replaying<'_>> {
        let Content::Model(id) = self.chunks.get(chunk)? else { return None };
        let (engine, size) = (&*self.engine, self.engine.description().size_of(id));
        let mut values = vec![0.0; size.state_values];
        match snapshot {
            _ if size.is_frozen() => return None,
            Some(bytes) if bytes.len() != size_of_val(&values[..]) => return None,
            Some(bytes) => bytemuck::cast_slice_mut(&mut values).copy_from_slice(bytes),
            None => engine.initial_weights(id, &mut values[..size.parameters]).ok()?,
        }
        Some(Replaying { engine, id, values })
    }
}

impl Replaying<'_> {
    /// Applies every gradient in one entry of the log. `None` if it holds anything else.
    pub fn apply(&mut self, mut entry: &[u8]) -> Option<()> {
        let parameters = self.engine.description().size_of(self.id).parameters;
        while !entry.is_empty() {
            let gradient = LoggedGradient::decode(&mut entry, parameters)?;
            if gradient.factor == SKIPPED_UPDATE {
                continue;
            }
            let mean = mean_gradient(&gradient, 0..parameters);
            self.engine
                .update_trained(
                    self.id,
                    gradient.step,
                    gradient.skipped,
                    &mean,
                    &Default::default(),
                    &mut self.values,
                )
                .ok()?;
        }
        Some(())
    }

    /// The chunk as it would have been saved whole.
    pub fn finish(self) -> Bytes {
        share(Arc::new(self.values), ())
    }
}
