//! The engine that a host trains with.
//!
//! A job's own model takes seconds to start, so the newest such engine outlives its generation.

use std::sync::Arc;

use parking_lot::Mutex;
use trimtab_engine::Engine;
use trimtab_engine_torch::{TorchEngine, support_files};
use trimtab_job::Job;
use trimtab_sandbox::{Code, Contents, Environment, Isolation, Limits, Sandbox};

#[derive(Default)]
pub(crate) struct Engines {
    warm: Mutex<Option<(Job, Arc<TorchEngine>)>>,
}

impl Engines {
    pub fn for_job(&self, job: &Job, threads: usize) -> Result<Arc<dyn Engine>, Box<dyn std::error::Error>> {
        let mut warm = self.warm.lock();
        warm.take_if(|(of, engine)| of != job || engine.has_failed());
        let Some(folder) = &job.spec.model.code else { return Ok(job.engine()) };
        if warm.is_none() {
            let environment = Environment::inspect("python3")?;
            let contents = Contents { code: Code::pack(folder)?, support: support_files() };
            let limits = Limits { memory_bytes: 1 << 36, cores: threads, cuda: false };
            let sandbox = Sandbox::new(environment.clone(), Isolation::best(&environment), contents, limits)?;
            *warm = Some((job.clone(), Arc::new(job.torch_engine(Arc::new(sandbox), threads)?)));
        }
        Ok(warm.as_ref().expect("it was just set").1.clone())
    }
}
