//! A job's engine, and the weights that its `[init]` section names.

use std::sync::Arc;

use trimtab_engine::{ChunkId, Engine, ModelDescription};
use trimtab_engine_native::{ModelLayout, NativeEngine, NativeJob, hugging_face};
use trimtab_weights::{ModelFolder, TensorSum};

use crate::{InitConfig, Job, JobError};

/// A share of the digest of imported weights. Shares add word by word, with wrapping.
pub type ImportSum = [i64; 2];

impl Job {
    /// The model's shape and costs. This is much cheaper than making the engine.
    pub fn description(&self) -> ModelDescription {
        match self.spec.probe() {
            Some(probe) => probe.description(&self.spec.model),
            None => self.native().description(),
        }
    }

    /// The job's model and optimizer.
    pub fn engine(&self) -> Arc<dyn Engine> {
        Arc::new(NativeEngine::new(self.native()))
    }

    /// What the native engine needs to know of this job.
    pub fn native(&self) -> NativeJob<'_> {
        let (spec, vocab) = (&self.spec, self.vocab);
        let (model, optimizer, precision) = (&spec.model, &spec.optimizer, spec.factors());
        NativeJob { model, vocab, precision, optimizer, steps: spec.steps, seed: spec.seed }
    }

    /// Opens the folder of `[init]`, if the job has one. No weights are read yet.
    pub fn import(&self) -> Result<Option<Import>, JobError> {
        let Some(init) = self.spec.init.clone() else { return Ok(None) };
        let folder = init.open(&self.spec.model, self.vocab)?;
        Ok(Some(Import { init, folder, layout: self.native().layout() }))
    }
}

/// Reads a job's initial weights one checkpoint chunk at a time, so that no host holds more than it owns.
#[derive(Debug)]
pub struct Import {
    init: InitConfig,
    folder: ModelFolder,
    layout: ModelLayout,
}

impl Import {
    /// Reads exactly the weights of one chunk.
    pub fn weights(&self, chunk: ChunkId, weights: &mut [f32]) -> Result<ImportSum, JobError> {
        let mut sum = TensorSum::default();
        for part in self.layout.parts_of(chunk) {
            sum += self.folder.read(&part.name, part.shape, part.first, &mut weights[part.in_chunk])?;
        }
        Ok(sum.0)
    }

    /// Reads the routing bias of one MoE layer.
    pub fn bias(&self, layer: usize) -> Result<(Vec<f32>, ImportSum), JobError> {
        let mut bias = vec![0.0; self.folder.config().experts];
        let (name, shape) = hugging_face::bias_tensor(self.folder.config(), layer);
        let sum = self.folder.read(&name, &shape, 0, &mut bias)?;
        Ok((bias, sum.0))
    }

    /// Fails unless `sum`, over every chunk and every bias once, shows that the values read are the job's.
    pub fn check(&self, sum: ImportSum) -> Result<(), JobError> {
        self.init.check_digest(&TensorSum(sum).digest())
    }
}
