//! What saving would cost a job, roughly, and the `save.every` that makes it cheap. Pure.
//!
//! Saving takes processor time from training. And the next update must wait until the state has left memory, so a save
//! that outlasts a step stalls the job for the difference. `journal/save-interval.md` has the measurements.

use trimtab_job::Job;

use crate::api::SaveCost;

/// Above this share of a job's time, a longer interval is advised.
const SHARE_MAX: f64 = 0.05;
const FLOPS_PER_THREAD: f64 = 60e9;
/// What a token costs in each layer beside matrix products: routing, dispatch and normalisation.
const SECONDS_PER_TOKEN_AND_LAYER: f64 = 3e-6;
/// What a step costs for each parameter that a host owns, whatever the batch: the update and its checksums.
const SECONDS_PER_PARAMETER: f64 = 18e-9;
/// Copying, hashing, sending and writing one copy.
const SAVED_BYTES_PER_CPU_SECOND: f64 = 670e6;
const DISK_BYTES_PER_SECOND: f64 = 500e6;
/// A commit is several synchronous writes in a row.
const COMMIT_SECONDS: f64 = 0.01;
const EVERY_MAX: f64 = 1000.0;

/// For a job on `hosts` hosts with `threads` each.
pub fn save_cost(job: &Job, hosts: usize, threads: usize) -> SaveCost {
    let (spec, model, threads) = (&job.spec, job.description(), threads.max(1) as f64);
    let (layers, parameters) = (model.moe_layers(), model.dense_parameters() + model.expert_parameters());
    let macs_per_token =
        model.dense_macs_per_token + (layers * model.top_k) as u64 * model.expert_macs_per_row;
    let token_seconds =
        2.0 * macs_per_token as f64 / FLOPS_PER_THREAD + layers as f64 * SECONDS_PER_TOKEN_AND_LAYER;
    let step_seconds = (spec.tokens_per_step as f64 * token_seconds
        + parameters as f64 * SECONDS_PER_PARAMETER)
        / hosts as f64
        / threads;

    let dense_values: usize =
        model.stages.iter().flat_map(|stage| &stage.chunks).map(|chunk| chunk.state_values).sum();
    let state_bytes = (dense_values + layers * model.experts * model.expert.state_values) * size_of::<f32>();
    let bytes = state_bytes as f64 * spec.save.copies.min(hosts) as f64 / hosts as f64;
    let stall_seconds = (COMMIT_SECONDS + bytes / DISK_BYTES_PER_SECOND - step_seconds).max(0.0);
    let save_seconds = (bytes / SAVED_BYTES_PER_CPU_SECOND / threads).max(stall_seconds);
    let share = save_seconds / (save_seconds + step_seconds * spec.save.every as f64);
    let cheap_every =
        (save_seconds * (1.0 - SHARE_MAX) / (SHARE_MAX * step_seconds)).ceil().min(EVERY_MAX) as u64;
    SaveCost {
        share,
        advised_every: (share > SHARE_MAX && cheap_every > spec.save.every).then_some(cheap_every),
    }
}

#[cfg(test)]
mod tests {
    use trimtab_job::JobSpec;

    use super::*;

    #[test]
    fn the_advised_interval_is_the_shortest_that_is_cheap() {
        let folder = tempfile::tempdir().unwrap();
        let data =
            trimtab_data::write_synthetic(&folder.path().join("data"), 256, &[("text", 40_000)]).unwrap();
        let cost = |tokens: u64, every: u64| {
            let file = format!(
                "steps = 9999\ndata.path = 'data'\nmodel.experts = 512\ntokens_per_step = {tokens}\nsave.every = {every}"
            );
            let job = Job::bind(JobSpec::parse(&file, &[]).unwrap(), &data).unwrap();
            save_cost(&job, 4, 1)
        };
        assert_eq!(cost(1 << 22, 1).advised_every, None);
        let every = cost(1 << 13, 1).advised_every.unwrap();
        assert!(cost(1 << 13, every).share <= SHARE_MAX && cost(1 << 13, every - 1).share > SHARE_MAX);
        assert_eq!(cost(1 << 13, every).advised_every, None);
    }
}
