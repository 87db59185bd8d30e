//! What a job needs at least of a host's memory and disk. Admission and the scheduler go by this.

use std::collections::BTreeSet;

use serde::{Deserialize, Serialize};

use super::candidates::{self, Evenness};
use super::group_shape::GroupShape;
use super::memory::{MemoryModel, Share};
use super::owners::StateSizes;
use super::schedule::microbatch_counts;
use super::{LoadModel, SavePlan};
use crate::{Job, JobSpec};

/// The saved steps that stay on the disks beside those of `save.keep_every`, while the next is written.
const SAVED_STEPS_HELD: u64 = 2;
/// More groups need more memory. They are tried only because a few large experts may not divide evenly in one.
const GROUPS_TRIED_MAX: usize = 8;
/// The leanest plan is chosen for hosts of so many threads.
const USUAL_THREADS: usize = 8;

/// A job's size. Memory and disk are for the fullest of equal hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Weights in the whole model, with any that are frozen and any adapters.
    pub parameters: u64,
    /// The least memory with which a host can take part. With more it may run faster.
    pub memory: MemoryNeed,
    /// The free space that a host needs for its files, the copies that it keeps for others, the steps kept for export and
    /// the history. It leaves a quarter over on the usual host, and is enough for the fullest.
    pub disk_bytes: u64,
    /// The most that its files take while a reader, such as the archive, holds on to two earlier steps.
    pub disk_pinned_bytes: u64,
    /// The most that its state and the drops that its capacity forces are expected to take on the fullest host.
    pub disk_used_bytes: u64,
    /// The most that the job's files take on one disk after the loss of any one host.
    pub disk_after_loss_bytes: u64,
}

impl Footprint {
    /// The free space that a host needs.
    pub fn disk_needed_bytes(&self, has_archive: bool) -> u64 {
        self.disk_bytes.max(if has_archive { self.disk_pinned_bytes } else { 0 })
    }
}

/// Memory that grows with a host's threads.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryNeed {
    /// With 1, 2, 4 threads and so on.
    bytes: [u64; 8],
}

impl MemoryNeed {
    /// `bytes` gives the need of a host with so many threads.
    pub fn new(bytes: impl Fn(usize) -> u64) -> Self {
        Self { bytes: std::array::from_fn(|power| bytes(1 << power)) }
    }

    /// On a host with so many threads.
    pub fn bytes(self, threads: usize) -> u64 {
        let power = (threads.max(1).ilog2() as usize).min(self.bytes.len() - 2);
        let each = self.bytes[power + 1].saturating_sub(self.bytes[power]) >> power;
        self.bytes[power].saturating_add(each.saturating_mul(threads.saturating_sub(1 << power) as u64))
    }

    /// The most threads, up to `threads`, for which `memory_bytes` are enough.
    pub fn threads_within(self, threads: usize, memory_bytes: u64) -> usize {
        (1..=threads).take_while(|&threads| self.bytes(threads) <= memory_bytes).count()
    }
}

/// Estimates the size of `job` on `hosts` hosts.
pub fn footprint(job: &Job, hosts: usize) -> Footprint {
    let (spec, memory, hosts) = (&job.spec, MemoryModel::new(job), hosts.max(1));
    let MemoryModel { model, state, frozen, .. } = &memory;
    let plan = SavePlan::new(job, hosts);
    let state_disk_bytes = match plan.has_log() {
        true => logged_disk_bytes(spec, state, plan, hosts),
        false => state_disk_bytes(spec, state, hosts),
    };
    let frozen_disk_bytes = frozen_disk_bytes(spec, frozen, hosts);
    let state_disk_bytes = [0, 1, 2].map(|it| state_disk_bytes[it].saturating_add(frozen_disk_bytes[it]));
    let [usual, fullest, disk_after_loss_bytes] =
        state_disk_bytes.map(|bytes| bytes.saturating_add(spec.history_disk_bytes(hosts)));
    let fullest_states = fullest_states(spec, state, plan, hosts);
    let of_fullest = |bytes: u64| (bytes as f64 * fullest_states) as u64;
    // A repair pass pins the saved step for a moment. A job with a log has room for that in all saves but its last.
    let margin = match plan.has_log() {
        true => uneven_turn_bytes(state, of_fullest(plan.state_bytes), plan.snapshot_every),
        false => of_fullest(plan.state_bytes),
    };
    let most = fullest.saturating_add(margin);
    // That pin also holds the step before, which the job may be done with if it saves faster than the pass lists.
    let beside_a_reader =
        plan.pinned_bytes().saturating_add(if plan.has_log() { 0 } else { plan.state_bytes });
    Footprint {
        parameters: model.sum(|chunk| chunk.parameters as u64) - spec.unexported_values(),
        memory: least_memory(&memory, hosts),
        disk_used_bytes: state_disk_bytes[1]
            .saturating_add(spec.forced_drops_disk_bytes(hosts) / hosts as u64),
        disk_bytes: usual.saturating_add(usual / 3).max(most),
        disk_pinned_bytes: most.saturating_add(of_fullest(beside_a_reader)),
        disk_after_loss_bytes,
    }
}

/// How many times the state of a mean host the fullest one has, with the copies that it keeps for others.
fn fullest_states(spec: &JobSpec, state: &StateSizes, plan: SavePlan, hosts: usize) -> f64 {
    let copies = spec.save.copies.min(hosts);
    let shares = copies as f64 + (hosts % copies) as f64 / plan.copysets as f64;
    shares.min(hosts as f64) * state.usual_bytes(hosts) as f64 * hosts as f64 / state.usual_bytes(1) as f64
}

/// How much more than an even part of a disk's `state_bytes` may have its snapshots in one of so many `turns`. A hash of each
/// chunk draws those.
fn uneven_turn_bytes(state: &StateSizes, state_bytes: u64, turns: u64) -> u64 {
    const DEVIATIONS: f64 = 3.0;
    let (even_bytes, other_share) = (state_bytes / turns, 1.0 - 1.0 / turns as f64);
    let deviation_bytes = (state.largest_chunk_bytes() as f64 * even_bytes as f64 * other_share).sqrt();
    ((DEVIATIONS * deviation_bytes) as u64).min(state_bytes - even_bytes)
}

/// [`Footprint::memory`] without its reserve for the drop records of collapsed routers. Earlier releases admitted jobs with this much.
pub fn memory_without_reserve(job: &Job, hosts: usize) -> MemoryNeed {
    let mut memory = MemoryModel::new(job);
    memory.may_collapse = false;
    least_memory(&memory, hosts.max(1))
}

/// The memory of the leanest plan among those that keep the load promise.
fn least_memory(memory: &MemoryModel, hosts: usize) -> MemoryNeed {
    let MemoryModel { job, model, layout, .. } = memory;
    let counts = 1..=GROUPS_TRIED_MAX.min(candidates::groups_max(job, hosts));
    let plans = counts.flat_map(|groups| {
        let mut stages =
            candidates::stage_counts(job, model, hosts.div_ceil(groups), layout.microbatches / groups);
        stages.retain(|&stages| stages > 1 || groups == 1);
        let kinds = if stages.is_empty() { BTreeSet::new() } else { equal_groups(job, hosts, groups) };
        stages.into_iter().filter_map(move |stages| {
            let shape = |&(size, count)| (GroupShape::new(model, layout, groups, size, stages), count);
            let shapes = Vec::from_iter(kinds.iter().map(shape));
            let evenness =
                Evenness::of(job, hosts, groups, shapes.iter().map(|(shape, count)| (shape, *count)));
            (!evenness.breaks_promise).then_some(shapes)
        })
    });
    let fullest = |shapes: &[(GroupShape, usize)], threads| {
        let bytes = |&(ref shape, microbatches): &(GroupShape, usize)| {
            memory.least_bytes(Share { hosts, shape, microbatches, threads, spans_machines: true })
        };
        shapes.iter().map(bytes).fold(0, u64::max)
    };
    let leanest = plans.min_by_key(|shapes| fullest(shapes, USUAL_THREADS));
    let leanest = leanest.expect("one group of one stage is always level");
    MemoryNeed::new(|threads| fullest(&leanest, threads))
}

/// The sizes that occur among so many groups of equal hosts, each with its microbatches.
fn equal_groups(job: &Job, hosts: usize, groups: usize) -> BTreeSet<(usize, usize)> {
    let layout = job.batch_layout();
    if groups == 1 {
        return [(hosts, layout.microbatches)].into();
    }
    let sizes = Vec::from_iter((0..groups).map(|it| (it + 1) * hosts / groups - it * hosts / groups));
    let speeds = Vec::from_iter(sizes.iter().map(|&size| size as f64));
    let counts = microbatch_counts(&layout, |_| LoadModel::of(&job.spec), &sizes, &speeds);
    sizes.into_iter().zip(counts).collect()
}

/// What `job` may hold of a disk even in its reserve, while it runs on `hosts` hosts.
///
/// That is only state, since the estimate of the history grows past any disk as a job loses hosts. So does that of the kept
/// steps. If the job lacks more than one of the hosts that it asks for, those therefore count only as they were admitted.
pub fn guaranteed_disk_bytes(job: &Job, hosts: usize) -> u64 {
    let history_bytes = job.spec.history_disk_bytes(hosts);
    let most_bytes = |it: Footprint| it.disk_after_loss_bytes.max(it.disk_pinned_bytes) - history_bytes;
    let state_bytes = most_bytes(footprint(job, hosts));
    let wanted =
        job.spec.hosts.filter(|_| job.spec.save.keep_every > 0).map(|it| it.min(super::hosts_max(job)));
    let Some(wanted) = wanted.filter(|&wanted| wanted > hosts + 1) else { return state_bytes };
    let mut unkept = job.clone();
    unkept.spec.save.keep_every = 0;
    let kept_bytes = footprint(job, wanted).disk_bytes.saturating_sub(footprint(&unkept, wanted).disk_bytes);
    let unkept_bytes = most_bytes(footprint(&unkept, hosts));
    state_bytes.min(unkept_bytes.saturating_add(kept_bytes))
}

/// Like [`state_disk_bytes`], for a job that keeps a gradient log.
fn logged_disk_bytes(spec: &JobSpec, state: &StateSizes, plan: SavePlan, hosts: usize) -> [u64; 3] {
    let (copies, kept_steps) = (spec.save.copies.min(hosts), spec.own_kept_steps());
    let copy_bytes = plan.held_bytes() as f64 + kept_steps as f64 * plan.state_bytes as f64;
    // What a host holds for those that are left over, or that were lost, is spread over its copysets.
    let copies_held = |extra: usize| (copies as f64 + extra as f64 / plan.copysets as f64).min(hosts as f64);
    // After a loss the survivors own more. Their logs move to new partners, and the old files wait for the repairer.
    let after_loss = copies_held(2 * copies) * hosts as f64 / (hosts - 1).max(1) as f64;
    // Experts are whole, which matters where each host has only a few.
    let unevenness =
        |hosts: usize| state.usual_bytes(hosts) as f64 * hosts as f64 / state.usual_bytes(1) as f64;
    let fullest = fullest_states(spec, state, plan, hosts);
    // A job stores a step whole only as it ends or pauses, and may then use a disk's reserve.
    let usual = copies_held(0) * (1.0 - plan.state_bytes as f64 / copy_bytes);
    [usual, fullest, after_loss * unevenness((hosts - 1).max(1))].map(|copies| (copies * copy_bytes) as u64)
}

/// Like [`state_disk_bytes`], for the frozen weights, which all saved steps share.
fn frozen_disk_bytes(spec: &JobSpec, frozen: &StateSizes, hosts: usize) -> [u64; 3] {
    let (copies, survivors) = (spec.save.copies, (hosts - 1).max(1));
    let most = |hosts: usize, taken_over| frozen.most_bytes(hosts, copies + hosts % copies + taken_over);
    // An owner writes a lost copy again if the repairer has not replaced it by the next save, so both may arrive.
    [
        copies.min(hosts) as u64 * frozen.usual_bytes(hosts),
        most(hosts, 0),
        most(hosts, copies) + most(survivors, 0),
    ]
}

/// What shards take on the usual disk, on the fullest, and on the fullest after the loss of a host. The hosts are taken
/// to be spread evenly over their failure domains.
fn state_disk_bytes(spec: &JobSpec, state: &StateSizes, hosts: usize) -> [u64; 3] {
    let (save, survivors) = (&spec.save, (hosts - 1).max(spec.min_hosts()).min(hosts));
    // Hosts keep each other's shards in copysets, and those that are left over join one of them.
    let shares = |hosts: usize| save.copies + hosts % save.copies;
    // Repair gives one host all that a lost one held, so that copysets stay few.
    let [held, repaired, next] = [(hosts, 0), (hosts, save.copies), (survivors, 0)]
        .map(|(hosts, taken_over)| state.most_bytes(hosts, shares(hosts) + taken_over));
    let saved_steps = SAVED_STEPS_HELD + spec.own_kept_steps();
    let [usual, fullest, held] = [
        save.copies.min(hosts) as u64 * state.usual_bytes(hosts),
        (shares(hosts) as u64 * state.usual_bytes(hosts)).min(state.usual_bytes(1)),
        held,
    ]
    .map(|bytes| bytes.saturating_mul(saved_steps.saturating_add(1)));
    // The survivors may write all that they would hold anyway before the repairer's next pass. Beside that lie either the
    // lost generation's files with its unfinished step, or the steps that were repaired once those had been removed.
    // A pass also pins the step at which it began, so that stays while the step after the next two is written.
    let written_since = (SAVED_STEPS_HELD + 2) * next;
    let earlier = held.max(fullest).max(repaired.max(next).saturating_mul(saved_steps));
    [usual, fullest, earlier.saturating_add(written_since)]
}
