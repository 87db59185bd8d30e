//! How a job's state is saved: whole, or as a gradient log after rotating snapshots, and on how many partners.
//!
//! `journal/decisions/saving/gradient-log.md` has the measurements behind the constants.

use serde::{Deserialize, Serialize};

use crate::{Job, JobSpec};
use trimtab_model::{ChunkSize, OptimizerKind};

/// The most steps that a job keeps in case its loss spikes.
pub const ROLLBACK_STEPS_MAX: u64 = 3;
/// One step in so many takes its turn as one of those.
pub const ROLLBACK_INTERVAL_STEPS: u64 = 100;
/// A host with less state saves it whole. That takes fewer files and requests, and its trainer never waits for it.
const LOGGED_STATE_BYTES_MIN: u64 = 64 << 20;
/// A longer log writes less, and takes more room and longer to replay.
const STEPS_BETWEEN_SNAPSHOTS: u64 = 8;
/// Muon's update is about thirty times as slow as AdamW's, and so is its replay.
const STEPS_BETWEEN_SNAPSHOTS_MUON: u64 = 4;
/// The most that one partner should have to send for a lost host. It takes a few seconds on a link of 2 Gbit/s.
const BYTES_PER_PARTNER_MAX: u64 = 640 << 20;
/// Each further copyset is one more combination of simultaneous failures that loses data.
const COPYSETS_MAX: u64 = 8;
/// With so many copysets for each stable host, their loads can match their room within a few percent.
const COPYSETS_PER_TIGHT_DISK: usize = 16;
/// The length of a packed gradient sum, in a job that rounds and in one that rounds nothing.
const LOGGED_BYTES_PER_PARAMETER: f64 = 1.25;
const LOGGED_BYTES_PER_PARAMETER_EXACT: f64 = 3.25;

/// What a packed gradient sum takes beyond AdamW's. Muon's are 8 bits finer, and those of a user's own model up to 17.
pub(super) fn finer_gradient_bytes(spec: &JobSpec) -> f64 {
    match spec.may_magnify_rounding() {
        _ if spec.model.code.is_some() => 2.0,
        true => 1.0,
        false => 0.0,
    }
}

/// The length of one weight's packed gradient sum.
pub fn packed_gradient_bytes(spec: &JobSpec) -> f64 {
    match spec.rounds_nothing() {
        true => LOGGED_BYTES_PER_PARAMETER_EXACT,
        false => LOGGED_BYTES_PER_PARAMETER + finer_gradient_bytes(spec),
    }
}

/// The same at its longest. A step that is redone with finer scales fills nearly all the bits of its sums.
pub(super) fn packed_gradient_bytes_max(spec: &JobSpec) -> f64 {
    let refines = spec.rounds_nothing() || spec.small_gradients_count();
    if refines { size_of::<i32>() as f64 } else { packed_gradient_bytes(spec) }
}

/// How the hosts of one generation save their chunks.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SavePlan {
    /// Saves from one snapshot of a chunk to the next. With 1 there is no log.
    pub snapshot_every: u64,
    /// The copysets that each host spreads its chunks over.
    pub copysets: usize,
    /// The state that one host owns and updates, on average.
    pub state_bytes: u64,
    /// The frozen weights that it owns beside that. They are saved once.
    pub frozen_bytes: u64,
    /// What one save adds to that host's log.
    pub logged_bytes: u64,
}

impl SavePlan {
    /// The plan for `job` on so many hosts.
    pub fn new(job: &Job, hosts: usize) -> Self {
        Self::for_interval(job, hosts, job.spec.save.every)
    }

    /// The plan that it would have with another `save.every`.
    pub fn for_interval(job: &Job, hosts: usize, every: u64) -> Self {
        Self::plan(job, hosts, every, false)
    }

    /// The plan if some of the hosts are spot hosts. A few stable links then carry all their copies, so the size of the whole
    /// state decides whether there is a log.
    pub fn on_spot_hosts(job: &Job, hosts: usize) -> Self {
        Self::plan(job, hosts, job.spec.save.every, true)
    }

    fn plan(job: &Job, hosts: usize, every: u64, shares_links: bool) -> Self {
        let (spec, model, hosts) = (&job.spec, job.description(), hosts.max(1) as u64);
        let [state_bytes, frozen_bytes] =
            [ChunkSize::state_bytes, ChunkSize::frozen_bytes].map(|bytes| model.sum(bytes).div_ceil(hosts));
        let bytes_per_link = if shares_links { state_bytes * hosts } else { state_bytes };
        let steps = match spec.optimizer.kind {
            _ if spec.torch.is_some() || bytes_per_link < LOGGED_STATE_BYTES_MIN => 1,
            OptimizerKind::Muon => STEPS_BETWEEN_SNAPSHOTS_MUON,
            _ => STEPS_BETWEEN_SNAPSHOTS,
        };
        let snapshot_every = spec.save.snapshot_every.unwrap_or(steps / every).max(1);
        if snapshot_every == 1 {
            return Self { snapshot_every, copysets: 1, state_bytes, frozen_bytes, logged_bytes: 0 };
        }
        let parameters = model.sum(|chunk| chunk.trained_parameters() as u64).div_ceil(hosts);
        let copysets =
            (state_bytes + frozen_bytes).div_ceil(BYTES_PER_PARTNER_MAX).clamp(1, COPYSETS_MAX) as usize;
        Self {
            snapshot_every,
            copysets,
            state_bytes,
            frozen_bytes,
            logged_bytes: (parameters as f64 * packed_gradient_bytes(spec)) as u64 * every,
        }
    }

    /// The same plan for so many `hosts`, with enough copysets to fill so many `stable_hosts` evenly.
    pub fn spread_finely(self, hosts: usize, stable_hosts: usize) -> Self {
        let copysets = (COPYSETS_PER_TIGHT_DISK * stable_hosts).div_ceil(hosts).min(COPYSETS_MAX as usize);
        Self { copysets: copysets.max(self.copysets), ..self }
    }

    /// Whether gradients are logged.
    pub fn has_log(self) -> bool {
        self.snapshot_every > 1
    }

    /// Whether a save counts on the files of earlier ones, and so must know where those lie.
    pub fn builds_on_earlier_files(self) -> bool {
        self.has_log() || self.frozen_bytes > 0
    }

    /// What one save writes for one copy of a host's state.
    pub fn written_bytes(self) -> u64 {
        self.state_bytes / self.snapshot_every + self.logged_bytes
    }

    /// The same plan, with the bytes of all its `hosts` together.
    pub(super) fn of_all(self, hosts: usize) -> Self {
        let [state_bytes, frozen_bytes, logged_bytes] =
            [self.state_bytes, self.frozen_bytes, self.logged_bytes].map(|bytes| bytes * hosts.max(1) as u64);
        Self { state_bytes, frozen_bytes, logged_bytes, ..self }
    }

    /// What the files of one saved step take.
    pub(super) fn step_bytes(self) -> u64 {
        self.state_bytes + self.logged_bytes * self.snapshot_every / 2
    }

    /// What a reader keeps on the disks while the job goes on: a step and the one before it.
    pub(super) fn pinned_bytes(self) -> u64 {
        self.step_bytes() + self.written_bytes()
    }

    /// The most that the rollback steps of one host take on each disk of one of its copysets.
    pub fn rollback_bytes(self) -> u64 {
        ROLLBACK_STEPS_MAX * self.step_bytes() / self.copysets as u64
    }

    /// The most that one copy of a host's state takes on a disk, beside kept steps. With a log, that is while a step is
    /// being stored whole, and the two steps before it still need their snapshots and entries.
    pub fn held_bytes(self) -> u64 {
        2 * self.state_bytes
            + self.state_bytes / self.snapshot_every
            + self.logged_bytes * (self.snapshot_every + 3) / 2
    }

    /// A chunk gets a snapshot in the saves whose number leaves this remainder. It does not depend on the chunk's owner, so
    /// the chunks that share a file are superseded together.
    pub fn turn_of(self, chunk: u32) -> u64 {
        // Owners are dealt their chunks in strides, so the remainder of the number itself would give a host only a few turns.
        const GOLDEN_RATIO: u32 = 0x9e37_79b9;
        let mixed = (chunk ^ chunk >> 3).wrapping_mul(GOLDEN_RATIO);
        (u64::from(mixed) * self.snapshot_every) >> u32::BITS
    }
}
