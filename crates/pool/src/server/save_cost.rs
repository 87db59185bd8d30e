//! What saving would cost a job, roughly, and the `save.every` that makes it cheap. Pure.
//!
//! Saving takes processor time from training. And the next update must wait until the state has left memory, so a save
//! that outlasts a step stalls the job for the difference. `journal/decisions/saving/save-interval.md` has the
//! measurements.

use trimtab_job::Job;
use trimtab_job::placement::SavePlan;

use crate::api::SaveCost;

/// Above this share of a job's time, a longer interval is advised.
const SHARE_MAX: f64 = 0.05;
/// Copying, hashing, sending and writing one copy.
const SAVED_BYTES_PER_CPU_SECOND: f64 = 670e6;
const DISK_BYTES_PER_SECOND: f64 = 500e6;
/// A commit is several synchronous writes in a row.
const COMMIT_SECONDS: f64 = 0.01;
const SECONDS_PER_DAY: f64 = 86_400.0;
const EVERY_MAX: u64 = 1000;

/// For a job on `hosts` hosts with `threads` each, whose steps would take `step_seconds` if none were saved.
pub fn save_cost(job: &Job, hosts: usize, threads: usize, step_seconds: f64) -> SaveCost {
    let (spec, threads) = (&job.spec, threads.max(1) as f64);
    // What a save writes, and the seconds that it and the steps before it take.
    let period = |every: u64| {
        let bytes = SavePlan::for_interval(job, hosts, every).written_bytes() as f64
            * spec.save.copies.min(hosts) as f64;
        let stall_seconds = (COMMIT_SECONDS + bytes / DISK_BYTES_PER_SECOND - step_seconds).max(0.0);
        let save_seconds = (bytes / SAVED_BYTES_PER_CPU_SECOND / threads).max(stall_seconds);
        (bytes, save_seconds, save_seconds + step_seconds * every as f64)
    };
    let share = |every: u64| {
        let (_, save_seconds, seconds) = period(every);
        save_seconds / seconds
    };
    let (every, (bytes, _, seconds)) = (spec.save.every, period(spec.save.every));
    let cheap_every = (every..EVERY_MAX).find(|&every| share(every) <= SHARE_MAX).unwrap_or(EVERY_MAX);
    SaveCost {
        share: share(every),
        written_bytes_per_day: (bytes * SECONDS_PER_DAY / seconds) as u64,
        advised_every: (cheap_every > every).then_some(cheap_every),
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
            save_cost(&job, 4, 1, tokens as f64 * 1e-5)
        };
        assert_eq!(cost(1 << 22, 1).advised_every, None);
        let every = cost(1 << 13, 1).advised_every.unwrap();
        assert!(cost(1 << 13, every).share <= SHARE_MAX && cost(1 << 13, every - 1).share > SHARE_MAX);
        assert_eq!(cost(1 << 13, every).advised_every, None);
    }
}
