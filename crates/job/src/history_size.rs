//! How much room a job's records and drop log take, estimated from the job file.
//!
//! Drops depend on the data and the controller, so only those that the capacity forces are sure. A job that
//! drops far more than this is stopped by its hosts before it fills a disk.

use crate::JobSpec;
use crate::placement::LoadModel;

/// Drops beyond those that the capacity forces. A controller that works stays well below this.
const UNFORCED_DROP_SHARE: f64 = 0.01;
/// Even with steering, a single step may reroute so many.
const WORST_STEP_SHARE_MIN: f64 = 0.1;
/// A dense run of drops takes a byte for each, and a sparse one about four.
const FORCED_DROP_BYTES: f64 = 2.0;
const UNFORCED_DROP_BYTES: f64 = 4.0;
/// Jobs are often given far more `steps` than they will run, and should not be refused for the records of those.
/// Those move to whichever disks have room, and the job waits if none has.
const USUAL_HISTORY_STEPS_MAX: u64 = 1000;
/// A record is JSON. For each layer it has two figures for each expert and one for each host.
const RECORD_BYTES: u64 = 1024;
const RECORD_BYTES_PER_EXPERT: u64 = 14;
const RECORD_BYTES_PER_HOST: u64 = 24;
/// Beside its name, a source has `"":{"tokens":12345,"dropped":0},` in every record, and 17 digits of loss in an evaluation's.
const RECORD_BYTES_PER_SOURCE: u64 = 32;
const RECORD_BYTES_PER_HELDOUT_LOSS: u64 = 22;
/// An evaluation's record also counts each source's assignments to each expert.
const RECORD_BYTES_PER_SOURCE_COUNT: u64 = 4;
const SEALED_BYTES_PER_SOURCE_COUNT: u64 = 1;
/// A sealed record, as measured with 4 million tokens a step. Smaller batches have smaller counts, and take less.
const SEALED_BYTES: u64 = 512;
const SEALED_BYTES_PER_EXPERT: u64 = 3;
const SEALED_BYTES_PER_HOST: u64 = 3;
const SEALED_BYTES_PER_SOURCE: u64 = 4;
/// Its digits do not compress.
const SEALED_BYTES_PER_HELDOUT_LOSS: u64 = size_of::<f64>() as u64;

impl JobSpec {
    /// The step from which the job goes on. Those up to it are its parent's.
    pub(crate) fn first_step(&self) -> u64 {
        self.fork.as_ref().map_or(0, |fork| fork.step.min(self.steps))
    }

    /// The steps that it computes itself, or one if there are none.
    pub(crate) fn own_steps(&self) -> u64 {
        (self.steps - self.first_step()).max(1)
    }

    /// How many of those `save.keep_every` keeps.
    pub(crate) fn own_kept_steps(&self) -> u64 {
        let kept = |step: u64| step.checked_div(self.save.keep_every).unwrap_or(0);
        kept(self.steps) - kept(self.first_step())
    }

    /// One copy of the records of all the job's steps on `hosts` hosts. Of the last `unsealed_bytes` none is sealed.
    /// A record has figures for each of the data's `sources`, whether or not the mixture names it.
    pub fn records_bytes(&self, hosts: usize, sources: &[&str], unsealed_bytes: u64) -> u64 {
        let (layers, experts) = (self.model.moe_layers() as u64, self.model.experts as u64);
        let evaluations = self.steps.checked_div(self.eval.every).unwrap_or(0).max(1);
        let over_the_job = |each_step: u64, each_evaluation: u64| {
            each_step.saturating_mul(self.steps).saturating_add(each_evaluation.saturating_mul(evaluations))
        };
        let (count, names) =
            (sources.len() as u64, sources.iter().map(|name| name.len() as u64).sum::<u64>());
        let source_counts = self.source_counts(sources.len()) as u64;
        let as_json = over_the_job(
            self.record_bytes(hosts) + names + count * RECORD_BYTES_PER_SOURCE,
            names
                + count * RECORD_BYTES_PER_HELDOUT_LOSS
                + layers * names
                + source_counts * RECORD_BYTES_PER_SOURCE_COUNT,
        );
        let sealed = over_the_job(
            SEALED_BYTES
                + layers * experts * SEALED_BYTES_PER_EXPERT
                + (layers + 1) * hosts as u64 * SEALED_BYTES_PER_HOST
                + count * SEALED_BYTES_PER_SOURCE,
            count * SEALED_BYTES_PER_HELDOUT_LOSS + source_counts * SEALED_BYTES_PER_SOURCE_COUNT,
        );
        as_json.min(sealed.saturating_add(unsealed_bytes))
    }

    /// The drops that the capacity forces in all the job's steps, with their copies.
    pub fn forced_drops_disk_bytes(&self, hosts: usize) -> u64 {
        let step_bytes = self.assignments_per_host(1) as f64 * self.forced_drop_share() * FORCED_DROP_BYTES;
        (step_bytes * self.own_steps() as f64 * self.save.copies.min(hosts) as f64) as u64
    }

    /// The room that a job must find to be started: what its forced drops and its first records take on the fullest of `hosts` hosts, copies for others included.
    pub fn history_disk_bytes(&self, hosts: usize) -> u64 {
        let copies = self.save.copies.min(hosts) as u64;
        let forced =
            (self.assignments_per_host(hosts) as f64 * self.forced_drop_share() * FORCED_DROP_BYTES) as u64;
        let usual = self.record_bytes(hosts) + copies * self.drop_bytes(hosts).saturating_sub(forced);
        (copies * forced)
            .saturating_mul(self.own_steps())
            .saturating_add(usual * self.own_steps().min(USUAL_HISTORY_STEPS_MAX))
    }

    /// The memory that history takes on such a host while it waits for the next saved step, and is then written.
    pub(crate) fn history_memory_bytes(&self, hosts: usize) -> u64 {
        3 * (self.record_bytes(hosts) + self.drop_bytes(hosts)) * self.save.every.min(self.steps)
    }

    /// The assignments that one of `hosts` hosts routes in a step, over all layers.
    pub fn assignments_per_host(&self, hosts: usize) -> u64 {
        (self.tokens_per_step.largest() as u64 * (self.model.top_k * self.model.moe_layers()) as u64)
            .div_ceil(hosts as u64)
    }

    /// The drop records that such a host is expected to have waiting when a step is saved.
    pub fn unsaved_drop_bytes(&self, hosts: usize) -> u64 {
        self.drop_bytes(hosts) * self.save.every.min(self.steps)
    }

    /// The assignments that such a host is expected to drop or reroute in its worst step, whether or not its routers `may_collapse`.
    pub(crate) fn logged_per_host(&self, hosts: usize, may_collapse: bool) -> u64 {
        let mut share = LoadModel::of(self).overflow_share().max(WORST_STEP_SHARE_MIN);
        if !self.balance.steers() {
            // If its routers collapse, only the `top_k` experts that all tokens choose accept any.
            let accepted = self.balance.capacity_factor * self.model.top_k as f64 / self.model.experts as f64;
            share = share.max(1.0 - accepted);
        }
        if !may_collapse {
            share = share.min(self.forced_drop_share() + WORST_STEP_SHARE_MIN);
        }
        (self.assignments_per_host(hosts) as f64 * share) as u64
    }

    fn forced_drop_share(&self) -> f64 {
        (1.0 - self.balance.capacity_factor).max(0.0)
    }

    fn drop_bytes(&self, hosts: usize) -> u64 {
        let per_assignment =
            self.forced_drop_share() * FORCED_DROP_BYTES + UNFORCED_DROP_SHARE * UNFORCED_DROP_BYTES;
        (self.assignments_per_host(hosts) as f64 * per_assignment) as u64
    }

    fn record_bytes(&self, hosts: usize) -> u64 {
        let (layers, experts) = (self.model.moe_layers() as u64, self.model.experts as u64);
        RECORD_BYTES
            + layers * experts * RECORD_BYTES_PER_EXPERT
            + (layers + 1) * hosts as u64 * RECORD_BYTES_PER_HOST
    }
}
