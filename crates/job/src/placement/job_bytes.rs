//! What one copy of a job's files takes, on all disks together. Admission, the bounds on users and dry runs go by this.
//!
//! Invariant: only what the job writes itself counts. A fork's earlier steps and frozen weights are its parent's files.

use super::saving::{ROLLBACK_INTERVAL_STEPS, ROLLBACK_STEPS_MAX};
use super::{Chunks, SavePlan};
use crate::Job;

/// What a manifest takes to name one kept step, with an id of the usual length.
const KEPT_NAME_BYTES: u64 = 64;

/// What a manifest takes beside those names and the job's code, and for each chunk.
const MANIFEST_BYTES: u64 = 16 << 10;
const MANIFEST_BYTES_PER_CHUNK: u64 = 256;
/// The manifests that may lie beside those of the kept steps.
const PASSING_MANIFESTS_MAX: u64 = 10;

/// The manifest of each kept step names all that were kept before it.
fn kept_names_bytes(kept_steps: u64) -> u64 {
    kept_steps.saturating_mul(kept_steps).saturating_mul(KEPT_NAME_BYTES / 2)
}

/// The sizes of one copy of a job's files.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct JobBytes {
    /// Its frozen weights, the steps that are being saved or replaced, and its first records.
    held_bytes: u64,
    /// The same at their most, with the steps that a reader or a rollback keeps beside them.
    peak_bytes: u64,
    /// The same on the stable hosts, while the job runs on spot hosts.
    for_spot_hosts_bytes: u64,
    /// What a reader keeps beside that.
    pinned_bytes: u64,
    /// The most that its files can take if every step stayed.
    ever_written_bytes: u64,
    state_bytes: u64,
    manifest_bytes: u64,
    forced_drops_bytes_per_step: u64,
    first_step: u64,
    steps: u64,
    keep_every: u64,
    copies: u64,
}

/// How much of a job's passing files counts.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Extent {
    /// What it cannot run without.
    Needed,
    /// Also what it keeps wherever there is room.
    Peak,
}

impl JobBytes {
    /// For `job` on up to so many hosts, of either kind.
    pub fn new(job: &Job, hosts: usize) -> Self {
        let spec = &job.spec;
        let (first_step, keep_every) = (spec.first_step(), spec.save.keep_every);
        let spot_plan = SavePlan::on_spot_hosts(job, 1);
        let plans = [spot_plan, SavePlan::new(job, hosts).of_all(hosts)];
        let most = |bytes: &dyn Fn(SavePlan) -> u64| bytes(plans[0]).max(bytes(plans[1]));
        let forced_bytes = spec.forced_drops_disk_bytes(1);
        let frozen_bytes = if spec.fork.is_some() { 0 } else { spot_plan.frozen_bytes };
        let lasting_bytes = frozen_bytes + spec.history_disk_bytes(1).saturating_sub(forced_bytes);
        // One step is from before a spike, and the others have had their turn.
        let turns = match keep_every > 0 && ROLLBACK_INTERVAL_STEPS.is_multiple_of(keep_every) {
            true => 0,
            false => spec.steps / ROLLBACK_INTERVAL_STEPS - first_step / ROLLBACK_INTERVAL_STEPS,
        };
        let rollback_steps =
            if spec.save.rollback_share() > 0.0 { ROLLBACK_STEPS_MAX.min(1 + turns) } else { 0 };
        let beside_bytes =
            |plan: SavePlan| plan.written_bytes() + plan.pinned_bytes() + rollback_steps * plan.step_bytes();
        // A generation that goes on from whole forms saves twice before the log that they stand for is given up. Without a log,
        // a save begins before the oldest of three whole steps has been removed.
        let resumed_bytes = spot_plan.state_bytes / spot_plan.snapshot_every;
        let code_bytes = job.upload.as_ref().map_or(0, |upload| upload.code.encoded_bytes() as u64);
        let manifest_bytes =
            MANIFEST_BYTES + code_bytes + MANIFEST_BYTES_PER_CHUNK * u64::from(Chunks::of(job).count());
        Self {
            held_bytes: lasting_bytes + most(&SavePlan::held_bytes),
            peak_bytes: lasting_bytes
                + PASSING_MANIFESTS_MAX * manifest_bytes
                + most(&|plan| plan.held_bytes() + beside_bytes(plan)),
            for_spot_hosts_bytes: lasting_bytes + spot_plan.held_bytes() + resumed_bytes,
            pinned_bytes: spot_plan.pinned_bytes(),
            ever_written_bytes: (most(&|plan| plan.state_bytes + plan.logged_bytes) + manifest_bytes)
                .saturating_mul(spec.own_steps())
                .saturating_add(lasting_bytes + manifest_bytes)
                .saturating_add(kept_names_bytes(spec.own_kept_steps()))
                .saturating_add(forced_bytes),
            manifest_bytes,
            state_bytes: spot_plan.state_bytes,
            forced_drops_bytes_per_step: forced_bytes.div_ceil(spec.own_steps()),
            first_step,
            steps: spec.steps,
            keep_every,
            copies: spec.save.copies as u64,
        }
    }

    /// The kept steps and the drops that come after `step`, and stay.
    fn lasting_bytes_after(self, extent: Extent, step: u64) -> u64 {
        let step = step.max(self.first_step).min(self.steps);
        let kept = |step: u64| step.checked_div(self.keep_every).unwrap_or(0);
        let kept_steps = kept(self.steps) - kept(step);
        // Like later records, their manifests refuse no job, since many have far more `steps` than they will run.
        let manifests_bytes = match extent {
            Extent::Peak => {
                self.manifest_bytes.saturating_mul(kept_steps).saturating_add(kept_names_bytes(kept_steps))
            }
            Extent::Needed => 0,
        };
        (self.state_bytes.saturating_mul(kept_steps).saturating_add(manifests_bytes))
            .saturating_add(self.forced_drops_bytes_per_step.saturating_mul(self.steps - step))
    }

    /// What so many `copies` may still add, if those of the files that it had written by `step` took `written_bytes`.
    ///
    /// Its earlier steps may have been kept under another `save.keep_every`, so only its passing files make up for a difference.
    pub fn growth_bytes(self, extent: Extent, copies: f64, step: u64, written_bytes: u64) -> u64 {
        let passing_bytes = if extent == Extent::Peak { self.peak_bytes } else { self.held_bytes };
        let all_bytes =
            passing_bytes.saturating_add(self.lasting_bytes_after(extent, 0)).min(self.ever_written_bytes);
        let [passing_bytes, all_bytes, to_come_bytes] =
            [passing_bytes, all_bytes, self.lasting_bytes_after(extent, step)]
                .map(|bytes| (bytes as f64 * copies) as u64);
        all_bytes
            .saturating_sub(written_bytes)
            .clamp(to_come_bytes, to_come_bytes.saturating_add(passing_bytes))
    }

    /// The most that all its copies take at any time. That is what a cap on its owner's disk must allow.
    pub fn peak_bytes(self) -> u64 {
        self.growth_bytes(Extent::Peak, self.copies as f64, 0, 0)
    }

    /// The room that all stable hosts together need while it runs on spot hosts. An archive holds steps while it copies them.
    pub fn stable_bytes(self, has_archive: bool) -> u64 {
        let pinned_bytes = if has_archive { self.pinned_bytes } else { 0 };
        let copy_bytes = (self.for_spot_hosts_bytes + pinned_bytes)
            .saturating_add(self.lasting_bytes_after(Extent::Needed, 0));
        // All spot hosts together count for one copy.
        copy_bytes.saturating_mul(self.copies.saturating_sub(1).max(1))
    }
}

/// [`JobBytes::stable_bytes`] in a pool without an archive.
pub fn stable_disk_bytes(job: &Job) -> u64 {
    JobBytes::new(job, 1).stable_bytes(false)
}
