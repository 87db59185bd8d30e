//! `steps = 0`: the held-out losses of the initial weights.
//!
//! Invariant: a result exists only in a saved step, and those count from 1. So such a job has one small step, which
//! leaves the weights and the routers' bias as they are.

use toml::{Table, Value};

use crate::{JobError, JobSpec};

/// Their values have to suit the job's own batch.
const KEYS_TIED_TO_THE_BATCH: [&str; 2] = ["microbatch_tokens", "partition_tokens"];

pub(crate) fn rewrite_zero_steps(job: &mut Table) {
    if job.get("steps") != Some(&Value::Integer(0)) {
        return;
    }
    let balance = toml::toml! { controller = "none" capacity_factor = inf };
    job.extend(
        [("steps", 1.into()), ("only_evaluates", true.into()), ("balance", balance.into())]
            .map(|(key, value): (_, Value)| (key.into(), value)),
    );
    if !job
        .get("parallelism")
        .is_some_and(|it| KEYS_TIED_TO_THE_BATCH.iter().any(|key| it.get(key).is_some()))
    {
        job.remove("tokens_per_step");
    }
}

impl JobSpec {
    pub(crate) fn check_only_evaluating(&self) -> Result<(), JobError> {
        if self.only_evaluates && (self.steps != 1 || self.fork.is_some() || self.balance.moves_bias()) {
            let problem = "was 0, so the job has only evaluated and cannot go on; submit your job file again with more steps";
            return Err(JobError::key("steps", problem));
        }
        if self.steps == 0 {
            let problem = "is 0, which only a new job may have; to evaluate a saved step, export it and name that as init.path";
            return Err(JobError::key("steps", problem));
        }
        Ok(())
    }
}
