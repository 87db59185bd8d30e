//! What a job needs of a host's memory and disk, and how much speed it gives up to fit.
//!
//! Memory does not depend on `tokens_per_step`, apart from the drop records: a host holds only the microbatches that
//! are in flight.

use crate::{BatchLayout, Job, JobSpec};
use serde::{Deserialize, Serialize};
use trimtab_balance::Controller;
use trimtab_model::ModelDescription;

use super::cost::wire_bytes_per_parameter;
use super::stragglers::TOKEN_SHARE_MAX;
use super::{HostShape, MemoryPlan, SavePlan, Speeds};
use trimtab_numerics::wire::RowFormat;

/// A host begins no further microbatch while the next rank has more of its cross-check's samples than this to compute.
pub const UNSETTLED_BYTES_MAX: usize = 8 << 20;
/// A plan that spends memory on speed leaves a little room for a wrong estimate. A job that passes its limit all the
/// same starts again with the leanest plan.
const PLANNED_SHARE: f64 = 0.95;
/// The tokens of the fastest of hosts that are meant to be alike, over an even share.
const TOKEN_SHARE_USUAL_MAX: f64 = 1.2;
/// The program, its sockets and its buffers.
const BASE_BYTES: u64 = 48 << 20;
/// Memory that is spent on more activations where no token leaves its machine.
const SPARE_ACTIVATION_BYTES: u64 = 256 << 20;
/// More microbatches in flight than this hide no more waiting, once every thread has enough token chunks.
const IN_FLIGHT_USEFUL: usize = 4;
/// Between machines, a token chunk waits for the slowest host and link about three times as long as it is computed.
const CHUNKS_PER_THREAD_BETWEEN_MACHINES: usize = 4;
/// The tables that say where an assignment went, at its token's host and at its expert's.
const TABLE_BYTES_PER_ASSIGNMENT: u64 = 32;
/// The saver has four shards on their way to a disk, and a large chunk can double a shard's usual 16 MiB.
const SAVE_BUFFER_BYTES: u64 = 128 << 20;
/// A routing round's statistics for one expert, as they are counted and as they are sent.
const STATISTICS_BYTES_PER_EXPERT: u64 = 1024;
/// A drop record, in a list that may have room for twice as many.
const DROP_RECORD_BYTES: u64 = 2 * size_of::<trimtab_balance::LogRecord>() as u64;
/// The saved steps that stay on the disks beside those of `save.keep_every`, while the next is written.
const SAVED_STEPS_HELD: u64 = 2;

/// A job's size. Memory and disk are for the fullest of equal hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Footprint {
    /// Trained weights in the whole model.
    pub parameters: u64,
    /// The least memory with which a host can take part. With more it may run faster.
    pub memory: MemoryNeed,
    /// The free space that a host needs for its files, the copies that it keeps for others, the steps kept for export and
    /// the history. It leaves a quarter over on the usual host, and is enough for the fullest.
    pub disk_bytes: u64,
    /// The most that its state and the drops that its capacity forces are expected to take on the fullest host.
    pub disk_used_bytes: u64,
    /// The most that the job's files take on one disk after the loss of any one host.
    pub disk_after_loss_bytes: u64,
}

/// Memory that grows with a host's threads, each of which works on a chunk of its own.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryNeed {
    /// What the threads have in common.
    pub shared_bytes: u64,
    /// What each adds. It does not depend on the number of hosts.
    pub thread_bytes: u64,
}

impl MemoryNeed {
    /// On a host with so many threads.
    pub fn bytes(self, threads: usize) -> u64 {
        self.shared_bytes.saturating_add(self.thread_bytes.saturating_mul(threads.max(1) as u64))
    }

    /// The most threads for which `memory_bytes` are enough.
    pub fn threads_within(self, memory_bytes: u64) -> usize {
        (memory_bytes.saturating_sub(self.shared_bytes) / self.thread_bytes.max(1)) as usize
    }
}

/// Estimates the size of `job` on `hosts` hosts.
pub fn footprint(job: &Job, hosts: usize) -> Footprint {
    let (spec, model, hosts) = (&job.spec, job.description(), hosts.max(1));
    let memory = MemoryModel::new(job, &model);
    let share = Share {
        hosts,
        group_size: hosts,
        microbatches: memory.layout.microbatches,
        threads: 1,
        spans_machines: true,
    };
    let leanest = *memory.plans(share).last().expect("there is always a plan");
    let [shared_bytes, with_one_thread] =
        [0, 1].map(|threads| memory.bytes(Share { threads, ..share }, leanest, TOKEN_SHARE_MAX));
    let plan = SavePlan::new(job, hosts);
    let state_disk_bytes =
        if plan.has_log() { logged_disk_bytes(spec, plan, hosts) } else { memory.state_disk_bytes(hosts) };
    let [usual, fullest, disk_after_loss_bytes] =
        state_disk_bytes.map(|bytes| bytes.saturating_add(spec.history_disk_bytes(hosts)));
    Footprint {
        parameters: model.dense_parameters() + model.expert_parameters() - spec.unexported_values(),
        memory: MemoryNeed { shared_bytes, thread_bytes: with_one_thread - shared_bytes },
        disk_used_bytes: state_disk_bytes[1]
            .saturating_add(spec.forced_drops_disk_bytes(hosts) / hosts as u64),
        disk_bytes: usual.saturating_add(usual / 3).max(fullest),
        disk_after_loss_bytes,
    }
}

/// What `job` may hold of a disk even in its reserve, while it runs on `hosts` hosts.
///
/// That is only state, since the estimate of the history grows past any disk as a job loses hosts. So does that of the kept
/// steps. If the job lacks more than one of the hosts that it asks for, those therefore count only as they were admitted.
pub fn guaranteed_disk_bytes(job: &Job, hosts: usize) -> u64 {
    let history_bytes = job.spec.history_disk_bytes(hosts);
    let state_bytes = footprint(job, hosts).disk_after_loss_bytes - history_bytes;
    let wanted =
        job.spec.hosts.filter(|_| job.spec.save.keep_every > 0).map(|it| it.min(super::hosts_max(job)));
    let Some(wanted) = wanted.filter(|&wanted| wanted > hosts + 1) else { return state_bytes };
    let mut unkept = job.clone();
    unkept.spec.save.keep_every = 0;
    let kept_bytes = footprint(job, wanted).disk_bytes.saturating_sub(footprint(&unkept, wanted).disk_bytes);
    let unkept_bytes = footprint(&unkept, hosts).disk_after_loss_bytes - history_bytes;
    state_bytes.min(unkept_bytes.saturating_add(kept_bytes))
}

/// Like [`MemoryModel::state_disk_bytes`], for a job that keeps a gradient log.
fn logged_disk_bytes(spec: &JobSpec, plan: SavePlan, hosts: usize) -> [u64; 3] {
    let (copies, kept_steps) =
        (spec.save.copies.min(hosts), spec.steps.checked_div(spec.save.keep_every).unwrap_or(0));
    let copy_bytes = plan.held_bytes() as f64 + kept_steps as f64 * plan.state_bytes as f64;
    // What a host holds for those that are left over, or that were lost, is spread over its copysets.
    let copies_held = |extra: usize| (copies as f64 + extra as f64 / plan.copysets as f64).min(hosts as f64);
    // After a loss the survivors own more. Their logs move to new partners, and the old files wait for the repairer.
    let after_loss = copies_held(2 * copies) * hosts as f64 / (hosts - 1).max(1) as f64;
    [copies_held(0), copies_held(hosts % copies), after_loss].map(|copies| (copies * copy_bytes) as u64)
}

/// One host's part of a job.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Share {
    hosts: usize,
    group_size: usize,
    /// Its group's, in a step.
    microbatches: usize,
    threads: usize,
    /// Whether its group does.
    spans_machines: bool,
}

pub(super) struct MemoryModel {
    model: ModelDescription,
    layout: BatchLayout,
    spec: JobSpec,
    row_bytes: u64,
    dense_state_bytes: u64,
    dense_replica_bytes: u64,
    /// How all hosts together save.
    saving: SavePlan,
}

/// A replica's working copy and its gradient sums.
fn replica_bytes_per_parameter(spec: &JobSpec) -> u64 {
    if spec.has_exact_weights() { 4 + 4 } else { 2 + 4 }
}

impl MemoryModel {
    pub fn new(job: &Job, model: &ModelDescription) -> Self {
        let chunks = model.stages.iter().flat_map(|stage| &stage.chunks);
        let largest_stage = model.stages.iter().map(|stage| stage.parameters() as u64).max().unwrap_or(0);
        Self {
            model: model.clone(),
            layout: job.batch_layout(),
            spec: job.spec.clone(),
            saving: SavePlan::new(job, 1),
            row_bytes: RowFormat::new(job.spec.exchange.precision, model.hidden).bytes() as u64,
            dense_state_bytes: chunks.map(|chunk| 4 * chunk.state_values as u64).sum(),
            dense_replica_bytes: model.dense_parameters() * replica_bytes_per_parameter(&job.spec)
                + model.stages.iter().map(|stage| stage.weights_bytes).sum::<u64>()
                + 4 * largest_stage,
        }
    }

    /// The fastest plan that fits every host, or else the leanest. Also returns the most that any host is expected
    /// to use, and the most by which any could fall short. `counts` are the groups' microbatches.
    pub fn plan(&self, hosts: &[HostShape], groups: &[Vec<u32>], counts: &[usize]) -> (MemoryPlan, u64, u64) {
        let mut shares = Vec::new();
        for (ranks, &microbatches) in groups.iter().zip(counts) {
            let machine = |&rank: &u32| hosts[rank as usize].machine;
            let spans_machines = ranks.iter().any(|rank| machine(rank) != machine(&ranks[0]));
            shares.extend(ranks.iter().map(|&rank| hosts[rank as usize]).map(|host| {
                let threads = host.threads.max(1) as usize;
                (
                    Share {
                        hosts: hosts.len(),
                        group_size: ranks.len(),
                        microbatches,
                        threads,
                        spans_machines,
                    },
                    (host.memory_bytes as f64 * PLANNED_SHARE) as u64,
                )
            }));
        }
        shares.sort_unstable();
        shares.dedup_by_key(|(share, _)| *share);
        let widest = shares
            .iter()
            .map(|&(share, _)| share)
            .max_by_key(|it| (it.spans_machines, it.group_size * it.threads, it.microbatches));
        let threads = Vec::from_iter(hosts.iter().map(|host| host.threads));
        let limited_share = Speeds::new(&threads).limited_token_shares().fold(1.0, f64::max);
        let outcome = |plan: MemoryPlan| {
            let token_share_max = if plan.is_short_of_memory() { limited_share } else { TOKEN_SHARE_MAX };
            let expected = shares
                .iter()
                .map(|&(share, _)| self.bytes(share, plan, token_share_max.min(TOKEN_SHARE_USUAL_MAX)));
            let short = shares
                .iter()
                .map(|&(share, has)| self.bytes(share, plan, token_share_max).saturating_sub(has));
            (plan, expected.max().unwrap_or(0), short.max().unwrap_or(0))
        };
        let outcomes = self.plans(widest.expect("a job has hosts")).into_iter().map(outcome);
        outcomes.min_by_key(|&(_, _, short)| short).expect("there is always a plan")
    }

    /// From the fastest to the leanest.
    fn plans(&self, share: Share) -> Vec<MemoryPlan> {
        let in_flight_for = |per_thread: usize| {
            (per_thread * share.threads * share.group_size).div_ceil(self.layout.chunks_in(0))
        };
        // Every thread needs a token chunk, and a second microbatch gives a host work while the first one's tokens travel.
        let needed = in_flight_for(1).max(2);
        let wanted = if share.spans_machines {
            in_flight_for(CHUNKS_PER_THREAD_BETWEEN_MACHINES).max(IN_FLIGHT_USEFUL)
        } else {
            // A host with much state can afford more, and with only one chunk for each thread some threads always wait.
            let spare_bytes = SPARE_ACTIVATION_BYTES.max(self.state_bytes(share.hosts));
            let is_cheap =
                |&count: &usize| self.activation_bytes(share, count, false, TOKEN_SHARE_MAX) <= spare_bytes;
            (needed..=IN_FLIGHT_USEFUL.max(2 * needed)).rfind(is_cheap).unwrap_or(needed)
        };
        let asked = &self.spec.parallelism;
        let plan = |(in_flight, recompute, keep_experts_loaded)| MemoryPlan {
            microbatches_in_flight: asked.microbatches_in_flight.unwrap_or(in_flight),
            recompute: asked.recompute.unwrap_or(recompute),
            keep_experts_loaded,
        };
        // A count is wasted if a smaller one takes the group's microbatches in as many turns.
        let turns = |count: usize| share.microbatches.div_ceil(count);
        let fewer =
            (needed..wanted).rev().filter(|&count| count == needed || turns(count - 1) > turns(count));
        let stored =
            [wanted].into_iter().chain(fewer).flat_map(|count| [(count, false, true), (count, false, false)]);
        let recomputed = [needed, needed.div_ceil(2), 1].map(|count| (count, true, false));
        stored.chain(recomputed).map(plan).collect()
    }

    /// `token_share` is the host's tokens over an even share of its group's.
    fn bytes(&self, share: Share, plan: MemoryPlan, token_share: f64) -> u64 {
        let Self { model, layout, .. } = self;
        let state_bytes = self.state_bytes(share.hosts);
        let loaded =
            if plan.keep_experts_loaded { self.experts_held(share) } else { 0 } + share.threads as u64;
        let replica_bytes = model.expert.parameters as u64 * replica_bytes_per_parameter(&self.spec);
        let expert_bytes = self.experts_held(share) * replica_bytes + loaded * model.expert_weights_bytes;
        let (experts, hidden) = (model.experts as u64, model.hidden as u64);
        let chunk_tokens = (layout.chunk_sequences * layout.seq_len) as u64;
        let scratch_bytes = chunk_tokens * (model.scratch_bytes_per_token + 8 * hidden)
            + 16 * layout.expert_chunk_rows as u64 * hidden
            + 8 * layout.seq_len as u64 * experts
            + 8 * model.expert.state_values as u64;
        // One token chunk that is computed again, and the samples that wait here and at the next rank.
        let dense = if plan.recompute {
            model.recomputed_activation_bytes_per_token
        } else {
            model.activation_bytes_per_token
        };
        let cross_check_bytes =
            chunk_tokens * (dense + 16 * hidden * model.moe_layers() as u64) + 2 * UNSETTLED_BYTES_MAX as u64;
        let routers = (plan.microbatches_in_flight.min(share.microbatches) + model.moe_layers())
            * layout.balance_groups;
        // In one group every expert stays with its owner, so none is on the wire.
        let experts_sent = if share.group_size == share.hosts { 0 } else { self.experts_held(share) };
        let sent_parameters = model.dense_parameters() + experts_sent * model.expert.parameters as u64;
        let wire_bytes = (sent_parameters as f64 * wire_bytes_per_parameter(&self.spec)) as u64;
        let save_bytes =
            (2 * state_bytes).min(SAVE_BUFFER_BYTES) + self.saving.logged_bytes / share.hosts as u64;
        // Weights travel before there are any gradients, and gradients once the activations are being freed. The save and
        // the cross-check run in between.
        let transient_bytes = wire_bytes.max(save_bytes + cross_check_bytes);
        BASE_BYTES
            + state_bytes
            + transient_bytes
            + self.dense_replica_bytes
            + expert_bytes
            + self.activation_bytes(share, plan.microbatches_in_flight, plan.recompute, token_share)
            + share.threads as u64 * scratch_bytes
            + routers as u64 * experts * STATISTICS_BYTES_PER_EXPERT
            + self.spec.drops_per_host(share.hosts) * DROP_RECORD_BYTES
            + self.spec.history_memory_bytes(share.hosts)
    }

    fn state_bytes(&self, hosts: usize) -> u64 {
        let experts = (self.model.moe_layers() * self.model.experts.div_ceil(hosts)) as u64;
        let controllers = self.model.moe_layers() as u64
            * Controller::saved_bytes_max(&self.spec.balance, self.model.experts);
        experts * 4 * self.model.expert.state_values as u64
            + (self.dense_state_bytes + controllers).div_ceil(hosts as u64)
    }

    /// What shards take on the usual disk, on the fullest, and on the fullest after the loss of a host. The hosts are taken
    /// to be spread evenly over their failure domains.
    fn state_disk_bytes(&self, hosts: usize) -> [u64; 3] {
        let (save, survivors) = (&self.spec.save, (hosts - 1).max(self.spec.min_hosts()).min(hosts));
        // Hosts keep each other's shards in copysets, and those that are left over join one of them.
        let shares = |hosts: usize| save.copies + hosts % save.copies;
        // Repair gives one host all that a lost one held, so that copysets stay few.
        let [held, repaired, next] = [(hosts, 0), (hosts, save.copies), (survivors, 0)]
            .map(|(hosts, taken_over)| self.largest_shares_bytes(hosts, shares(hosts) + taken_over));
        let saved_steps = SAVED_STEPS_HELD + self.spec.steps.checked_div(save.keep_every).unwrap_or(0);
        let [usual, fullest, held] = [
            save.copies.min(hosts) as u64 * self.state_bytes(hosts),
            (shares(hosts) as u64 * self.state_bytes(hosts)).min(self.state_bytes(1)),
            held,
        ]
        .map(|bytes| bytes.saturating_mul(saved_steps.saturating_add(1)));
        // The survivors may write all that they would hold anyway before the repairer's next pass. Beside that lie either the
        // lost generation's files with its unfinished step, or the steps that were repaired once those had been removed.
        let written_since = (SAVED_STEPS_HELD + 1) * next;
        let earlier = held.max(fullest).max(repaired.max(next).saturating_mul(saved_steps));
        [usual, fullest, earlier.saturating_add(written_since)]
    }

    /// The most state that `count` of so many hosts own together. Chunks are dealt by number, so those may have the largest.
    fn largest_shares_bytes(&self, hosts: usize, count: usize) -> u64 {
        let Self { model, spec, .. } = self;
        let dense = model.stages.iter().flat_map(|stage| &stage.chunks).map(|it| 4 * it.state_values as u64);
        let controller_bytes = Controller::saved_bytes_max(&spec.balance, model.experts);
        let mut others =
            Vec::from_iter(dense.chain(std::iter::repeat_n(controller_bytes, model.moe_layers())));
        others.sort_unstable();
        let experts = model.moe_layers() * model.experts.min(count * model.experts.div_ceil(hosts));
        let others_bytes: u64 = others.iter().rev().take(count * others.len().div_ceil(hosts)).sum();
        experts as u64 * 4 * model.expert.state_values as u64 + others_bytes
    }

    fn experts_held(&self, share: Share) -> u64 {
        (self.model.moe_layers() * self.model.experts.div_ceil(share.group_size)) as u64
    }

    fn activation_bytes(&self, share: Share, in_flight: usize, recompute: bool, token_share: f64) -> u64 {
        let Self { model, layout, row_bytes, .. } = self;
        let in_group = in_flight.min(share.microbatches) * layout.chunks_in(0);
        let chunks =
            ((in_group as f64 * token_share / share.group_size as f64).ceil() as usize).min(in_group);
        let (layers, top_k) = (model.moe_layers() as u64, model.top_k as u64);
        let dense = if recompute {
            model.recomputed_activation_bytes_per_token
        } else {
            model.activation_bytes_per_token
        };
        // Experts keep their inputs for the backward pass. Their outputs exist for one layer at a time, at both ends.
        let kept =
            layers * (top_k.min(share.group_size as u64) * row_bytes + top_k * TABLE_BYTES_PER_ASSIGNMENT);
        (chunks * layout.chunk_sequences * layout.seq_len) as u64 * (dense + kept + 3 * top_k * row_bytes)
    }
}
