//! A job's engine.

use std::sync::Arc;

use trimtab_engine::{Engine, ModelDescription};
use trimtab_engine_native::{NativeEngine, NativeJob};

use crate::Job;

impl Job {
    /// The model's shape and costs. This is much cheaper than making the engine.
    pub fn description(&self) -> ModelDescription {
        match self.spec.probe() {
            Some(probe) => probe.description(&self.spec.model),
            None => self.native().description(),
        }
    }

    /// The built-in model and its optimizer. A job with `model.code` needs [`Job::torch_engine`].
    pub fn engine(&self) -> Arc<dyn Engine> {
        assert!(self.spec.torch.is_none(), "a job's own model needs a sandbox");
        Arc::new(NativeEngine::new(self.native()))
    }

    /// What the native engine needs to know of this job.
    pub fn native(&self) -> NativeJob<'_> {
        let (spec, vocab) = (&self.spec, self.vocab);
        let (model, optimizer, precision) = (&spec.model, &spec.optimizer, spec.factors());
        NativeJob { model, vocab, precision, optimizer, steps: spec.steps, seed: spec.seed }
    }
}
