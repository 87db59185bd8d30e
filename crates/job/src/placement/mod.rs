//! Which host does what. Everything here is a pure function, and nothing here can change a bit of the result.
//!
//! The hosts are divided into *replica groups*. Each group holds a replica of the model and computes its own
//! microbatches, so tokens never leave their group. With one group only tokens travel; with a group for each host
//! only weights and gradients do. Within a group, each layer has its own hosts: all of them, or a stage of a pipeline.
//! Those hosts share the layer's experts, or else each holds the *whole layer* and computes some of its microbatches.
//! Apart from that, each checkpoint chunk has one *owner*, which keeps its optimizer state, updates it and saves it.

mod candidates;
mod chunks;
mod cost;
mod footprint;
mod group_shape;
mod holders;
mod job_bytes;
mod kept;
mod lanes;
mod links;
mod load;
mod memory;
mod owners;
mod pipeline;
mod postponed;
mod resident;
mod saving;
mod schedule;
mod step_time;
mod stragglers;
mod whole_layers;

use std::cmp::Ordering;

use crate::{Job, JobSpec};
use serde::{Deserialize, Serialize};
use trimtab_net::Since;

pub use chunks::{Bucket, Chunks, Content};
pub use cost::Candidate;
pub use footprint::{Footprint, MemoryNeed, footprint, guaranteed_disk_bytes, memory_without_reserve};
pub use holders::{Coordinates, Holders, Span};
pub use job_bytes::{Extent, JobBytes, stable_disk_bytes};
pub use kept::KeptShares;
pub use lanes::lane_count;
pub use load::LoadModel;
pub use memory::{PLANNED_ONE_IN_MIN, book_bytes, unsettled_bytes_max};
pub use owners::OwnerHint;
pub use pipeline::{Part, Pipeline};
pub use postponed::{POSTPONED_CHUNKS, postponed_bytes_wanted};
pub use resident::resident_bytes;
pub use saving::{ROLLBACK_INTERVAL_STEPS, ROLLBACK_STEPS_MAX, SavePlan, packed_gradient_bytes};
pub use schedule::{Done, LOAD_MAX, Schedule, TokenHolder, TokenHolders};
pub use step_time::{MachineSpeeds, StepWork};
pub use stragglers::Speeds;
pub use whole_layers::{Budget, Replica, WAITING_GRADIENTS, WholeLayers};

/// The first protocol whose hosts can hold whole layers.
pub const WHOLE_LAYERS_PROTOCOL: u32 = 16;

/// The steps that a lost host costs where sums are delivered within a step. It is mostly the time to fill the pipeline again
/// (`journal/decisions/step/deliveries.md`).
const DELIVERED_LOSS_STEPS: f64 = 0.2;

/// What placement needs to know about one host.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct HostShape {
    /// Hosts with equal numbers share a rack's uplink.
    pub rack: u32,
    /// Hosts with equal numbers share a machine and its network link.
    pub machine: u32,
    /// Its compute threads.
    pub threads: u32,
    /// The memory that the job may use on it.
    pub memory_bytes: u64,
    /// Whether it may be taken back at any time.
    pub is_spot: bool,
}

impl HostShape {
    /// `count` equal hosts with memory to spare, `per_machine` on each machine.
    pub fn uniform(count: usize, per_machine: usize, threads: u32) -> Vec<Self> {
        let host = |rank| Self {
            rack: 0,
            machine: (rank / per_machine) as u32,
            threads,
            memory_bytes: u64::MAX,
            is_spot: false,
        };
        (0..count).map(host).collect()
    }
}

/// How a job runs on some hosts, apart from who owns what.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Parallelism {
    /// The ranks of each replica group.
    pub groups: Vec<Vec<u32>>,
    /// Into how many stages each group is cut, if it has so many hosts.
    pub pipeline_stages: usize,
    /// The greatest [`Pipeline::busiest_load`] that the load promise leaves to cuts which follow the hosts' speeds.
    /// With whole layers, it is the most rows that a host is dealt, over the mean.
    pub stage_load_max: f64,
    /// How a host trades memory for speed.
    pub memory: MemoryPlan,
    /// The estimated peak memory of the fullest host.
    pub memory_bytes: u64,
    /// What a host may use to deliver its sums within a step. 0 if it does not deliver them.
    pub delivery_bytes: u64,
    /// The estimated bytes of tokens that a host sends in a step.
    pub token_bytes: u64,
    /// The estimated bytes of weights and gradients that a host sends in a step.
    pub weight_bytes: u64,
    /// What a step's duration is estimated from.
    pub work: StepWork,
    /// Present if each host holds all experts of its layers. There is then one group, with a stage for each host.
    #[serde(with = "Since::<WHOLE_LAYERS_PROTOCOL>")]
    pub whole_layers: Option<WholeLayers>,
}

/// The choices that trade memory for speed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct MemoryPlan {
    /// Microbatches that a group works on at once.
    pub microbatches_in_flight: usize,
    /// Whether activations are recomputed in the backward pass.
    pub recompute: bool,
    /// Whether experts stay arranged for the kernels throughout a step, or are arranged for each use.
    pub keep_experts_loaded: bool,
    /// The most token chunks that a host computes at one moment. Each needs its own scratch, and other threads help them.
    pub chunks_at_once: usize,
}

impl MemoryPlan {
    /// Such a plan also gives a fast host few extra tokens, since every host must have room for their activations.
    pub(crate) fn is_short_of_memory(self) -> bool {
        !self.keep_experts_loaded
    }

    /// Whether the dense stages stay arranged for the kernels. Only the leanest plans arrange them for each use, and that
    /// would save nothing in a pipeline, whose hosts have few.
    pub fn keeps_stages_loaded(self, is_pipeline: bool) -> bool {
        self.keep_experts_loaded || !self.recompute || is_pipeline
    }
}

/// Who does what in one generation. The coordinator makes it, and gives the same to every host.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
pub struct Placement {
    /// By rank.
    pub hosts: Vec<HostShape>,
    /// The groups.
    pub parallelism: Parallelism,
    /// The rank that owns each checkpoint chunk.
    pub owners: Vec<u32>,
}

impl Parallelism {
    /// The share of a job's time that goes into work that is done again, if so many hosts are lost in the time of one step.
    pub fn share_lost(&self, losses_per_step: f64) -> f64 {
        let slowdown = match (self.delivery_bytes, self.groups.len()) {
            _ if self.has_whole_layers() => 1.0 + losses_per_step * cost::WHOLE_LAYERS_LOST_STEPS,
            // A step ends only once it has run through without a loss.
            (0, 1) if losses_per_step > 0.0 => losses_per_step.exp_m1() / losses_per_step,
            (0, groups) => 1.0 + losses_per_step / 2.0 / groups as f64,
            _ => 1.0 + losses_per_step * DELIVERED_LOSS_STEPS,
        };
        1.0 - slowdown.recip()
    }

    /// The cheapest way to run `job` on `hosts` that fits their memory and keeps their loads even.
    pub fn choose(job: &Job, hosts: &[HostShape]) -> Self {
        Self::candidates(job, hosts).swap_remove(0).parallelism
    }

    /// The best way with each number of stages that was tried. The first is the chosen one.
    pub fn candidates(job: &Job, hosts: &[HostShape]) -> Vec<Candidate> {
        cost::ranked(job, hosts)
    }

    /// Whether a microbatch passes each layer on one host.
    pub fn has_whole_layers(&self) -> bool {
        self.whole_layers.is_some()
    }
}

impl Placement {
    /// `hint` says where each chunk has been until now. Chunks stay there as far as an even share allows.
    pub fn new(job: &Job, hosts: Vec<HostShape>, hint: impl Fn(u32) -> OwnerHint) -> Self {
        let parallelism = Parallelism::choose(job, &hosts);
        let owners =
            owners::StateSizes::new(&job.spec, &job.description()).assign(&parallelism.groups.concat(), hint);
        Self { hosts, parallelism, owners }
    }

    /// The placement of a job that has saved nothing, or whose chunks can be read equally well anywhere.
    pub fn fresh(job: &Job, hosts: Vec<HostShape>) -> Self {
        Self::new(job, hosts, |_| OwnerHint::default())
    }

    /// The same without its lists, which grow with the hosts.
    pub fn without_ranks(&self) -> Self {
        Self {
            hosts: Vec::new(),
            parallelism: Parallelism {
                groups: Vec::new(),
                whole_layers: self.parallelism.whole_layers.clone(),
                ..self.parallelism
            },
            owners: Vec::new(),
        }
    }

    /// [`Self::owned_by`] for every rank at once.
    pub fn chunks_by_owner(&self) -> Vec<Vec<u32>> {
        let mut by_owner = vec![Vec::new(); self.hosts.len()];
        (0..).zip(&self.owners).for_each(|(chunk, &owner)| by_owner[owner as usize].push(chunk));
        by_owner
    }

    /// The chunks that `rank` owns, in order.
    pub fn owned_by(&self, rank: usize) -> impl Iterator<Item = u32> {
        (0..).zip(&self.owners).filter(move |&(_, &owner)| owner as usize == rank).map(|(chunk, _)| chunk)
    }
}

/// How the number of replica groups that a ramp allows so many `hosts` changes from one saved step to a later one.
pub fn change_in_groups(job: &Job, hosts: usize, saved_steps: [u64; 2]) -> Ordering {
    let [before, after] = saved_steps.map(|step| job.spec.fewest_tokens_after(step));
    if before == after || saved_steps[1] >= job.spec.steps {
        return Ordering::Equal;
    }
    let [before, after] = saved_steps.map(|step| candidates::groups_max(&job.to_plan_after(step), hosts));
    after.cmp(&before)
}

/// The most hosts among which `job`'s expert work can be levelled to within the promised 1.3 times the mean.
pub fn hosts_max(job: &Job) -> usize {
    level_hosts_max(&job.spec)
}

fn level_hosts_max(spec: &JobSpec) -> usize {
    /// Spill moves whole expert chunks, so a host may end one chunk above the mean.
    const EXPERT_CHUNKS_PER_HOST_MIN: usize = 4;
    let layout = spec.batch_layout();
    let rows = layout.tokens() * spec.model.top_k / layout.microbatches;
    let most = layout.microbatches * (rows / layout.expert_chunk_rows / EXPERT_CHUNKS_PER_HOST_MIN).max(1);
    most.min(hosts_taking_turns_max(spec))
}

/// The most hosts that a job may insist on. A few are level over 100 steps with fewer expert chunks than many are.
pub(crate) fn min_hosts_max(spec: &JobSpec) -> usize {
    const FEW_HOSTS: usize = 8;
    level_hosts_max(spec).max(hosts_taking_turns_max(spec).min(FEW_HOSTS))
}

/// One for each expert chunk that a step keeps.
fn hosts_taking_turns_max(spec: &JobSpec) -> usize {
    /// So few can take turns even at a single chunk.
    const ALWAYS_LEVEL: usize = 3;
    LoadModel::of(spec).kept_chunks(&spec.batch_layout(), spec.model.experts).max(ALWAYS_LEVEL)
}

/// Whether a job's hosts take over expert chunks from each other even while none is at its ceiling. Without `balance.spill`,
/// they do so only if nothing is likely to keep the experts level, or if so many hosts cannot hold about equally many.
pub fn spills(spec: &JobSpec, hosts: usize) -> bool {
    /// With fewer assignments for an expert, a batch partition has too few to steer by.
    const STEERED_SHARE_MIN: usize = 16;
    let experts = spec.model.experts;
    let busiest = (experts.div_ceil(hosts) * hosts) as f64 / experts as f64;
    let layout = spec.batch_layout();
    let is_steered = spec.balance.steers_unhindered()
        && layout.tokens() / layout.partitions * spec.model.top_k >= STEERED_SHARE_MIN * experts;
    spec.balance.spill || !is_steered || busiest > candidates::PLANNED_LOAD_MAX
}
