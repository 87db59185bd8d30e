//! The request and response types of the HTTP API. Field names are part of the public interface, so they may
//! be added but never renamed.

use std::collections::BTreeMap;
use std::num::NonZeroU32;

use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
pub use trimtab_archive::{Archived, Pruned, PrunedJob};
pub use trimtab_balance::{DropRecord, RerouteRecord};
pub use trimtab_coordinator::{
    Computing, Copies, Departure, HostState, JobState, Leaving, Recovering, Recovery, SuspectSteps,
    Verification,
};
use trimtab_job::JobSpec;
use trimtab_job::placement::MachineSpeeds;
pub use trimtab_job::{Spike, StepRecord};
use trimtab_model::torch::{Code, Probe};
use utoipa::{IntoParams, ToSchema};

/// Which token a client has, in a form that does not give it away.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct AuthorityQuery {
    /// 64 hexadecimal digits that are derived from the token.
    #[serde(default)]
    pub token_id: String,
}

/// How a client knows the pool's servers from whoever else has their address.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct SignedAuthority {
    /// The certificate that has signed theirs (PEM).
    pub authority: String,
    /// Its keyed hash, which only the token's holder and the pool can compute.
    pub signature: String,
}

/// The header in which an answer has the number of a confirmed revision, and a request the highest that its client has seen.
pub const REVISION_HEADER: &str = "trimtab-revision";

/// The header in which an attempt at an order carries its [`NewSequencer`].
pub const SEQUENCER_HEADER: &str = "trimtab-sequencer";

/// What lets the leader refuse an attempt at an order if it arrives after a later one.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct NewSequencer {
    /// Send it as it is, with one attempt.
    pub sequencer: String,
}

/// One line of the queue. Every user of the pool may see it.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobStatus {
    /// Unique in the pool.
    pub id: String,
    /// From the job file.
    pub name: String,
    /// Who submitted it.
    pub user: String,
    /// The job's state.
    pub state: JobState,
    /// Why it waits, stalls, failed, or has fewer hosts than it asked for.
    pub reason: Option<String>,
    /// The newest saved step; 0 before the first.
    pub saved_step: u64,
    /// The digest of that step.
    pub digest: Option<String>,
    /// The newest of its steps that the pool's archive has.
    #[serde(default)]
    pub archived_step: Option<u64>,
    /// When that step was archived, in Unix seconds.
    #[serde(default)]
    pub archived_at: Option<f64>,
    /// How far its hosts have come within the step that they are at.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub computing: Option<Computing>,
    /// The time until its last step is saved, at its present pace. Only a job that is running or done has one.
    #[serde(default)]
    pub seconds_left: Option<f64>,
    /// The step at which it is done.
    pub steps: u64,
    /// Orders the jobs of one user; higher goes first.
    pub priority: i64,
    /// How many hosts it asked for.
    pub hosts_wanted: usize,
    /// The hosts that it has now.
    pub hosts: Vec<String>,
    /// How many it gets before any user's share, if an administrator has reserved some.
    #[serde(default)]
    pub reserved_hosts: usize,
    /// It rises whenever the job is started, stopped or given other hosts. A new leader that adopts the job leaves it as it is.
    #[serde(default)]
    pub generation: u64,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// The name of its sweep, if it has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub sweep: Option<String>,
    /// Only a fork has one.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub parent: Option<Parent>,
    /// The training loss of the newest saved step. Only the queue has it, for jobs that the caller may read.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub loss: Option<f64>,
    /// What its owner should know about a model of their own, such as what was too large to check against plain PyTorch.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub model_notes: Vec<String>,
}

/// Where a fork branched off. The job may since have been deleted.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Parent {
    /// The job that was forked.
    pub id: String,
    /// Steps up to this one are that job's.
    pub step: u64,
}

/// A job in the queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(untagged)]
#[expect(clippy::large_enum_variant, reason = "nearly every entry is of the large kind")]
pub enum QueueEntry {
    /// The usual case, in which the job's status is known.
    Confirmed(JobStatus),
    /// A job whose status the leader cannot confirm yet.
    Unconfirmed(UnconfirmedJob),
}

/// A job that may have saved more steps, or been paused or cancelled, without the leader being able to find
/// out. It therefore has no `saved_step`.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UnconfirmedJob {
    /// Unique in the pool.
    pub id: String,
    /// From the job file.
    pub name: String,
    /// Who submitted it.
    pub user: String,
    /// Distinguishes it from a [`JobStatus`].
    pub state: UnconfirmedState,
    /// What is missing, and what to do.
    pub reason: String,
    /// Unix time in seconds.
    pub submitted_at: f64,
}

/// The one state of an [`UnconfirmedJob`].
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum UnconfirmedState {
    /// The `reason` field says why.
    Unconfirmed,
}

/// What the owner of a job may see beyond its line in the queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobReport {
    /// The job file, with every default filled in.
    pub job_file: String,
    /// Figures over the last saved steps.
    pub recent: Option<Recent>,
    /// How well its files were replicated at the last check.
    pub copies: Option<Copies>,
    /// While the job is being verified, the step of its history that has been reached.
    pub verified_step: Option<u64>,
    /// The interruptions that the leading server has seen, oldest first.
    pub recoveries: Vec<Recovery>,
    /// The interruption since the newest saved step, if there is one.
    pub recovering: Option<Recovering>,
    /// Saved steps that a host may have spoiled, each also among the warnings; `None` if that cannot be told now.
    pub suspect: Option<Vec<SuspectSteps>>,
    /// Problems that the owner should know of, each with what to change.
    pub warnings: Vec<String>,
}

/// Figures over a run of saved steps.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Recent {
    /// The first step counted.
    pub from_step: u64,
    /// The last step counted.
    pub to_step: u64,
    /// Training loss of the last step.
    pub loss: f64,
    /// The newest held-out loss, which may be of an earlier step.
    pub heldout_loss: Option<f64>,
    /// The same for each of `eval.sets`.
    #[serde(default)]
    pub heldout_by_set: BTreeMap<String, f64>,
    /// From the median time between saves.
    pub tokens_per_second: Option<f64>,
    /// The busiest host's load in all layers together, over the mean.
    pub busiest_host: f64,
    /// The share of assignments that the router would not have made without the bias.
    pub overridden_share: f64,
    /// The share of assignments that went to another expert, because the one that they chose was full.
    #[serde(default)]
    pub rerouted_share: f64,
    /// Assignments dropped.
    pub dropped: u64,
    /// The share of assignments dropped, from 0 to 1.
    pub dropped_share: f64,
    /// That share in each layer.
    pub dropped_share_by_layer: Vec<f64>,
    /// That share among the tokens of each data source.
    pub dropped_share_by_source: BTreeMap<String, f64>,
    /// The job's latest spike of the loss, however long ago. A fork lacks one that was over before it began.
    #[serde(default)]
    pub spike: Option<Spike>,
    /// How many of these steps made no update, because of `spikes.skip_above`.
    #[serde(default)]
    pub skipped_updates: usize,
}

/// A job to queue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// Sending the same id and job again queues nothing new, and only updates keys that cannot change
    /// the result, such as `hosts` and `priority`. Without an id, the server picks one. For a job with `sweep.keys`,
    /// that is the id of the same job in its sweep, if there is one.
    #[schema(pattern = "^[A-Za-z0-9_-]{1,64}$")]
    pub id: Option<String>,
    /// The job file's TOML. A relative `data.path` is looked up under the pool's data roots.
    #[schema(example = "steps = 10\ndata.path = \"reference\"")]
    pub job_file: String,
    /// The folder that `model.code` names, as `trimtab submit` packs it; see docs/reference/api.md.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub code: Option<String>,
    /// The shape of the model in that code, as `trimtab submit` finds it.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>)]
    pub probe: Option<Probe>,
}

impl Submission {
    /// What queues `spec`, whose model has been probed if it has `code`.
    pub fn new(id: Option<String>, spec: &JobSpec, code: Option<Code>) -> Self {
        Self { id, job_file: spec.to_job_file(), code: code.map(String::from), probe: spec.probe().cloned() }
    }
}

/// A fork to queue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct ForkRequest {
    /// The fork's id. Sending the same request again then makes no second fork. Without one, the server picks it.
    #[schema(pattern = "^[A-Za-z0-9_-]{1,64}$")]
    pub id: Option<String>,
    /// A step whose state is kept. The default is the newest saved step.
    pub step: Option<u64>,
    /// Changes to the parent's job file, each as `KEY=VALUE`.
    #[schema(example = json!(["steps=2000", "optimizer.lr=1e-3"]))]
    pub set: Vec<String>,
    /// Makes the fork even if it would lack for good some history that no host has now.
    pub skip_damaged: bool,
}

/// What a job would need.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    /// The number of trainable parameters.
    pub parameters: u64,
    /// What each host needs when the job has all the hosts that it asks for.
    pub wanted: HostNeeds,
    /// What each host needs when the job has the fewest hosts that it can run on, with their memory.
    pub fewest: HostNeeds,
    /// The history of all its steps, with its copies. It is spread over the pool, and each host's `disk_bytes` has an
    /// even share of it. Drops that the capacity does not force come on top.
    #[serde(default)]
    pub history_bytes: u64,
    /// What saving would cost on the hosts that it asks for.
    pub saving: SaveCost,
    /// How it would run on those hosts.
    pub plan: ParallelPlan,
    /// How long a step would take there, with its part of saving.
    #[serde(default)]
    pub step_seconds: f64,
    /// How long all its steps would take, with what `churn` costs.
    #[serde(default)]
    pub total_seconds: f64,
    /// Its speed in that time.
    #[serde(default)]
    pub tokens_per_second: f64,
    /// The room that all stable hosts together need.
    #[serde(default)]
    pub stable_disk_bytes: u64,
    /// The same in a pool with an archive, which holds on to the steps that it copies.
    #[serde(default)]
    pub stable_disk_with_archive_bytes: u64,
    /// What it counts toward its owner's cap on disk: all copies of its files, at their most.
    #[serde(default)]
    pub counted_disk_bytes: u64,
    /// What lost hosts would cost, if some are spot hosts.
    #[serde(default)]
    pub churn: Option<Churn>,
    /// The machines that all of this is for.
    #[serde(default)]
    pub fleet: Fleet,
    /// The best plans with other numbers of pipeline stages, which lost to `plan`.
    #[serde(default)]
    pub alternatives: Vec<Alternative>,
}

/// What it costs a job if 6% of its spot hosts are replaced each hour.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Churn {
    /// The hosts that it loses.
    pub losses_per_hour: f64,
    /// The share of its time that this takes, from 0 to 1.
    pub lost_share: f64,
}

/// The machines that an estimate is for.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Fleet {
    /// Each may run several hosts.
    pub machines: usize,
    /// How many of the hosts are spot hosts.
    pub spot_hosts: usize,
    /// Of the smallest host.
    pub threads: usize,
    /// What a thread reaches in matrix products.
    pub thread_gflops: f64,
    /// What a machine sends to the others.
    pub link_mb_per_s: f64,
}

/// A plan that was considered, and what spoke against it.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Alternative {
    /// If it does not fit, this is its leanest form.
    pub plan: ParallelPlan,
    /// How long a step would take.
    pub step_seconds: f64,
    /// Whether every host has the memory for it, even if that host turns out to be fast and gets more work.
    pub fits_memory: bool,
    /// Whether no host would get more than 1.3 times the mean host's expert work.
    pub keeps_hosts_level: bool,
}

/// How fast a pool's machines are, for the estimate of a step's time. Each default is that of an ordinary virtual machine.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct SpeedsQuery {
    /// The GFLOP/s that one thread reaches in matrix products while all are busy. Default 120.
    #[param(value_type = Option<u32>, minimum = 1)]
    pub thread_gflops: Option<NonZeroU32>,
    /// The MB/s that one machine sends while it exchanges with many others. Default 250.
    #[param(value_type = Option<u32>, minimum = 1)]
    pub link_mb_per_s: Option<NonZeroU32>,
}

impl From<SpeedsQuery> for MachineSpeeds {
    fn from(query: SpeedsQuery) -> Self {
        let scaled = |given: Option<NonZeroU32>, unit: f64| given.map(|value| f64::from(value.get()) * unit);
        Self {
            thread_flop_per_s: scaled(query.thread_gflops, 1e9).unwrap_or(Self::ORDINARY.thread_flop_per_s),
            link_bytes_per_s: scaled(query.link_mb_per_s, 1e6).unwrap_or(Self::ORDINARY.link_bytes_per_s),
        }
    }
}

/// How a job's steps would be divided among its hosts. The hosts that it gets may differ, and the plan with them.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct ParallelPlan {
    /// Microbatches in a step.
    pub microbatches: usize,
    /// Parts of the batch that steer by their own counts.
    pub partitions: usize,
    /// Groups of hosts that each hold a replica of every expert.
    pub expert_parallel_groups: usize,
    /// The hosts of the largest such group.
    pub expert_parallel_size: usize,
    /// The runs of layers into which each group is cut. With 1, all of its hosts compute all layers.
    #[serde(default)]
    pub pipeline_stages: usize,
    /// Whether each host holds all experts of its layers. There is then one group, with a stage for each host.
    #[serde(default)]
    pub whole_layers: bool,
    /// Microbatches that a group works on at once.
    pub microbatches_in_flight: usize,
    /// Whether activations are recomputed in the backward pass.
    pub recompute: bool,
    /// Whether hosts would spill although `balance.spill` is false, since they could otherwise not be kept level.
    #[serde(default)]
    pub forced_spill: bool,
    /// The memory that the fullest host would use under this plan, with the host's own process.
    pub memory_bytes: u64,
    /// The bytes of activations that a host sends in a step.
    pub token_bytes: u64,
    /// The bytes of weights and gradients that a host sends in a step.
    pub weight_bytes: u64,
}

/// A rough estimate of what saving costs a job.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct SaveCost {
    /// What each host writes to its disk in a day, copies for others included.
    #[serde(default)]
    pub written_bytes_per_day: u64,
    /// The share of the job's time, from 0 to 1.
    pub share: f64,
    /// If that is over 5%, the `save.every` that would bring it down to 5%.
    pub advised_every: Option<u64>,
}

/// What each host needs when a job runs on a given number of hosts.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostNeeds {
    /// How many hosts.
    pub hosts: usize,
    /// The least memory with which each could take part, with its threads. The plan uses more, if the hosts have it.
    pub memory_bytes: u64,
    /// Free disk space on each, copies included.
    pub disk_bytes: u64,
    /// The same in a pool with an archive.
    #[serde(default)]
    pub disk_with_archive_bytes: u64,
    /// The most that the job's files are expected to take on each.
    #[serde(default)]
    pub disk_used_bytes: u64,
    /// The most that the loss of another host can raise that to.
    #[serde(default)]
    pub disk_after_loss_bytes: u64,
}

/// Which step records to fetch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StepsQuery {
    /// The page starts with the step after this one. Default 0.
    pub after: Option<u64>,
    /// The most records to return. The server may return fewer.
    pub limit: Option<u32>,
    /// If there is no such step yet, wait this long for one or for a change of state. The limit is 10,000.
    pub wait_ms: Option<u32>,
}

/// Consecutive saved steps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StepsPage {
    /// The job when the page was read. There is more to fetch while its `saved_step` is past the page's end.
    pub job: JobStatus,
    /// In order, with no gap.
    pub steps: Vec<StepRecord>,
}

/// Which fields of each step to fetch.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct FieldsQuery {
    /// With commas between: any top-level fields of a record, `dropped`, `dropped_share`, `rerouted_share`, `busiest_host`,
    /// `hottest_expert` and `hosts`. All but `layers`, `host_speed` and `sources` are quick to read for a whole job.
    #[param(example = "loss,heldout_loss")]
    pub names: String,
}

/// Some fields of consecutive saved steps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct FieldsPage {
    /// The job when the page was read.
    pub job: JobStatus,
    /// The next page begins after this step.
    pub last_step: u64,
    /// In order, with no gap. Each has `step`, and then the fields that were asked for.
    #[schema(value_type = Vec<Object>)]
    pub steps: Vec<Box<RawValue>>,
}

/// Which steps' history to verify. The state of the newest step is verified in any case.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct VerifyQuery {
    /// Default 1.
    #[param(minimum = 1)]
    pub from_step: Option<u64>,
    /// Default the newest saved step.
    #[param(minimum = 1)]
    pub to_step: Option<u64>,
}

/// A position in a job's drop log.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DropsQuery {
    /// The first step to list.
    #[param(minimum = 1)]
    pub from_step: u64,
    /// The last step to list. It must be saved.
    #[param(minimum = 1)]
    pub to_step: u64,
    /// How many records of the first step to skip.
    pub skip: Option<u64>,
}

/// The header that says which step an exported file is of.
pub const EXPORTED_STEP_HEADER: &str = "trimtab-step";
/// Comes with adapters that belong to their folder's weights only after those are rounded to bfloat16, and names one such weight.
pub const ROUNDED_BASE_HEADER: &str = "trimtab-rounded-base";
/// Comes with `untrained.safetensors`. If the file has another hash, the folder that it is made from has changed.
pub const EXPECTED_HASH_HEADER: &str = "trimtab-blake3";

/// Which step to export, and how.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ExportQuery {
    /// A step that `save.keep_every` kept. Default: the newest saved step.
    pub step: Option<u64>,
    /// What the weights are rounded to: `f32`, the default, or `bf16`.
    #[serde(default)]
    #[param(value_type = Option<String>)]
    pub dtype: trimtab_model::weights::ExportDtype,
    /// Whether `config.json` is for weights that the tensors of `untrained.safetensors` have been added to.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub with_untrained: bool,
}

/// Dropped assignments.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DropsPage {
    /// Each has `step`, `layer`, `token`, `expert` and `reason`. They are in the order of their steps.
    #[schema(value_type = Vec<Object>)]
    pub drops: Vec<DropRecord>,
    /// The query for the next page, if there is one.
    pub next: Option<DropsQuery>,
}

/// Rerouted assignments.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct ReroutedPage {
    /// Each has `step`, `layer`, `token`, `expert` and `to`. They are in the order of their steps.
    #[schema(value_type = Vec<Object>)]
    pub rerouted: Vec<RerouteRecord>,
    /// The query for the next page, if there is one.
    pub next: Option<DropsQuery>,
}

/// One host of the pool.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStatus {
    /// The process id that step records use.
    pub id: String,
    /// Whether it takes work.
    pub state: HostState,
    /// Why it takes no work, if it does not.
    pub reason: Option<String>,
    /// Present only while too few hosts have reported to the leader. The list of hosts may then lack some, or have forgotten ones.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub may_be_stale: bool,
    /// The job that it trains.
    pub job: Option<String>,
    /// Where other hosts reach it.
    pub address: Option<String>,
    /// Its machine or rack.
    pub failure_domain: Option<String>,
    /// Whether it is a spot host, which may vanish with its disk.
    pub spot: bool,
    /// The newest protocol that it speaks. During an upgrade, a job uses the hosts of one.
    pub protocol: Option<u32>,
    /// Memory that a job may use.
    pub memory_bytes: Option<u64>,
    /// Free space on its disk.
    pub disk_free_bytes: Option<u64>,
    /// The size of the files that it keeps.
    pub stored_bytes: u64,
    /// How often it was found faulty.
    #[serde(default)]
    pub findings: u32,
}

/// Which quarantine to end.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct ReadmitQuery {
    /// The host's `findings`. If there have been more since, the answer is 409.
    pub findings: Option<u32>,
}

/// What a user may do.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum Role {
    /// Sees the queue and the hosts; submits jobs, and reads and controls those.
    #[default]
    Owner,
    /// Also reads and controls every job, and manages users and hosts.
    Admin,
}

/// A user of the pool.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct User {
    /// The user's name.
    pub user: String,
    /// What the user may do.
    pub role: Role,
}

/// A user, with what they may have of the pool and what they have now.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct UserStatus {
    /// The user's name.
    pub user: String,
    /// What the user may do.
    pub role: Role,
    /// Their share of the hosts is in proportion to this.
    #[serde(default = "default_weight")]
    pub weight: f64,
    /// The most hosts that their jobs may have together.
    pub max_hosts: Option<usize>,
    /// The most that their jobs' files may take on the stable hosts.
    pub max_disk_bytes: Option<u64>,
    /// The hosts that their jobs have.
    #[serde(default)]
    pub hosts: usize,
    /// What their jobs' files take on the stable hosts, with all copies.
    #[serde(default)]
    pub disk_bytes: u64,
}

fn default_weight() -> f64 {
    trimtab_coordinator::Limits::default().weight()
}

/// New limits for a user. One that is left out stays as it is, and a cap of `null` is removed.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, ToSchema)]
#[serde(default, deny_unknown_fields)]
pub struct NewLimits {
    /// Their share of the hosts is in proportion to this. It begins at 1.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(minimum = 0.001, maximum = 1000)]
    pub weight: Option<f64>,
    /// The most hosts that their jobs may have together.
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub max_hosts: Option<Option<usize>>,
    /// The most that their jobs' files may take on the stable hosts, with all copies.
    #[serde(deserialize_with = "present", skip_serializing_if = "Option::is_none")]
    pub max_disk_bytes: Option<Option<u64>>,
}

/// Tells `null` from a field that is left out.
fn present<'de, T: Deserialize<'de>, D: serde::Deserializer<'de>>(field: D) -> Result<Option<T>, D::Error> {
    T::deserialize(field).map(Some)
}

/// The hosts that a job gets before any user's share.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Reservation {
    /// 0 ends the reservation.
    pub hosts: usize,
}

/// A user to add.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct NewUser {
    /// The user's name.
    #[schema(pattern = "^[A-Za-z0-9][A-Za-z0-9._-]{0,63}$")]
    pub user: String,
    /// What the user may do.
    #[serde(default)]
    pub role: Role,
    /// Random digits to make the token from, so that the request can be repeated if its answer is lost.
    #[schema(pattern = "^[0-9a-fA-F]{64}$")]
    pub secret: Option<String>,
}

/// A new user's token. The pool cannot show it again.
#[derive(Clone, Serialize, Deserialize, ToSchema)]
pub struct Credentials {
    /// The user's name.
    pub user: String,
    /// For `TRIMTAB_TOKEN`, or an `Authorization: Bearer` header.
    pub token: String,
}

/// Begins a `{job}` that is an id and never a name. No name has a colon.
pub const ID_PREFIX: &str = "id:";
/// Begins the refusal of a fork that wants more copies than there are hosts. Their number follows.
pub const FORK_NEEDS_HOSTS: &str = "the fork needs ";

/// Ends the 404 for the deletion of an id that a job has had.
pub const WAS_DELETED: &str = "; the job with that id was deleted";

/// The word that means the job with this id, whoever asks and whatever other jobs are named.
pub fn by_id(id: &str) -> String {
    format!("{ID_PREFIX}{id}")
}

/// Identifies a long task, so that repeating the request polls that task instead of starting another.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct Ticket {
    /// Any text that this user has not recently used for this kind of task.
    #[param(max_length = 64)]
    pub ticket: String,
}

/// Lets the checks of a job take longer than a request may. They read all the weights of its `init.path`.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct OptionalTicket {
    /// Makes the request a long task. Any text that this user has not recently used for one of this kind.
    #[param(max_length = 64)]
    pub ticket: Option<String>,
}

/// How to delete a job.
#[derive(Clone, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DeleteQuery {
    /// In a pool with an archive, delete the job without first archiving it.
    #[serde(default)]
    #[param(required = false)]
    pub force: bool,
    /// Answer only once the present hosts have removed the job's files, or after 20 s.
    #[serde(default)]
    #[param(required = false)]
    pub wait: bool,
    /// With a ticket, the answer is 202 while the job is being archived, as for any long task. Without one it is 503.
    #[param(max_length = 64)]
    pub ticket: Option<String>,
}

/// How to restore a job.
#[derive(Clone, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct RestoreQuery {
    /// The job's id in this pool, if not the one that it had.
    #[param(pattern = "^[A-Za-z0-9_-]{1,64}$")]
    pub id: Option<String>,
    /// Leave out the archived files that are damaged or gone. The job then lacks the steps or the history that were in them.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[param(required = false)]
    pub skip_damaged: bool,
    /// The step to restore it at, if not the newest.
    pub step: Option<u64>,
    /// The file under the job's `indices` to begin from, if not the newest.
    #[param(max_length = 128)]
    pub index: Option<String>,
    /// The body is a submission, as for `POST /v1/jobs`, to use if none of the job's indices is intact.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    #[param(required = false)]
    pub with_job_file: bool,
}

/// How to prune the archive.
#[derive(Clone, Copy, Debug, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct PruneQuery {
    /// Only say what would be removed.
    #[serde(default)]
    #[param(required = false)]
    pub dry_run: bool,
}

/// The health of one server.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Health {
    /// `leading`, `following` or `electing`.
    pub role: String,
    /// Its version of trimtab.
    pub version: String,
}

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What went wrong, and what to do about it.
    pub error: String,
}

/// Which lines of a job's log to fetch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct LogsQuery {
    /// Only lines with a higher `number`.
    pub after: Option<u64>,
}

/// Lines of a job's log, oldest first.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct LogsPage {
    /// The job, no later than the lines.
    pub job: JobStatus,
    /// At most the newest 200.
    pub lines: Vec<LogLine>,
}

/// One thing that happened to a job.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct LogLine {
    /// Higher than that of every earlier line of the job.
    pub number: u64,
    /// Unix time in seconds.
    pub at: f64,
    /// `info`, `warn` or `error`; or `model`, for what the job's own code printed.
    pub level: String,
    /// For people; its wording may change.
    pub message: String,
}

#[cfg(test)]
mod tests {
    use super::*;

    /// A body is parsed on the threads that commit steps, so unpacking must wait for the user's turn.
    #[test]
    fn parsing_a_submission_does_not_unpack_its_code() {
        serde_json::from_str::<Submission>(r#"{"job_file": "", "code": "not even base64"}"#).unwrap();
    }
}
