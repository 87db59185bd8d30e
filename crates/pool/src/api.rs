//! What travels over the HTTP API. Field names are part of the public interface: add, never rename.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
pub use trimtab_runtime::train::{DropRecord, StepRecord};
use utoipa::{IntoParams, ToSchema};

/// Where a job is in its life.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum JobState {
    /// Waiting for hosts.
    Queued,
    /// Training.
    Running,
    /// It cannot save steps for now, and goes on by itself when it can.
    Stalled,
    /// Held until it is resumed.
    Paused,
    /// Its last step is saved.
    Done,
    /// It cannot go on. Its saved steps remain.
    Failed,
    /// Stopped for good. Its saved steps remain.
    Cancelled,
}

impl JobState {
    /// Whether the job will save no more steps.
    pub fn has_ended(self) -> bool {
        matches!(self, Self::Done | Self::Failed | Self::Cancelled)
    }
}

impl fmt::Display for JobState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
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
    /// Where it is in its life.
    pub state: JobState,
    /// Why it waits, stalls, failed, or has fewer hosts than it asked for.
    pub reason: Option<String>,
    /// The newest saved step; 0 before the first.
    pub saved_step: u64,
    /// The digest of that step.
    pub digest: Option<String>,
    /// The step at which it is done.
    pub steps: u64,
    /// Orders the jobs of one user; higher goes first.
    pub priority: i64,
    /// How many hosts it asked for.
    pub hosts_wanted: usize,
    /// The hosts that it has now.
    pub hosts: Vec<String>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// Equal for jobs that compute the same result.
    pub fingerprint: String,
}

/// What the owner of a job may see beyond its line in the queue.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct JobReport {
    /// The job file, with every default filled in.
    pub job_file: String,
    /// Figures over the last saved steps.
    pub recent: Option<Recent>,
    /// How safely its saved state is kept.
    pub copies: Copies,
    /// What deserves the owner's attention, each with what to change.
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
    /// The newest held-out loss among these steps.
    pub heldout_loss: Option<f64>,
    /// From the median time between saves.
    pub tokens_per_second: Option<f64>,
    /// The busiest host's load over the mean, in the worst layer.
    pub busiest_host: f64,
    /// Assignments dropped.
    pub dropped: u64,
    /// The share of assignments dropped, from 0 to 1.
    pub dropped_share: f64,
    /// That share in each layer.
    pub dropped_share_by_layer: Vec<f64>,
    /// That share among the tokens of each data source.
    pub dropped_share_by_source: BTreeMap<String, f64>,
}

/// How safely a job's saved state is kept.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Copies {
    /// `save.copies`.
    pub wanted: usize,
    /// Failure domains among the pool's live hosts.
    pub failure_domains: usize,
}

impl fmt::Display for Copies {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        match (self.wanted, self.failure_domains) {
            (1, _) => write!(formatter, "one only, because the pool has one host"),
            (wanted, 1) => write!(formatter, "{wanted}, on different hosts, but all in one failure domain"),
            (wanted, domains) => {
                write!(formatter, "{wanted}, across {} failure domains", domains.min(wanted))
            }
        }
    }
}

/// A job to queue.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub struct Submission {
    /// Sending the same id and job again queues nothing new, and only updates keys that cannot change
    /// the result, such as `hosts` and `priority`. Without an id, the server picks one.
    #[schema(pattern = "^[A-Za-z0-9_-]{1,64}$")]
    pub id: Option<String>,
    /// The job file's TOML. A relative `data.path` is looked up under the pool's data roots.
    #[schema(example = "steps = 10\ndata.path = \"reference\"")]
    pub job_file: String,
}

/// What a job would need.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct Estimate {
    /// Trained values in the model.
    pub parameters: u64,
    /// Needs on the hosts that it asks for.
    pub wanted: HostNeeds,
    /// Needs on the fewest hosts that it would go on with.
    pub fewest: HostNeeds,
}

/// What each host needs when a job runs on so many.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct HostNeeds {
    /// How many hosts.
    pub hosts: usize,
    /// Memory on each.
    pub memory_bytes: u64,
    /// Disk on each, copies included.
    pub disk_bytes: u64,
}

/// Which step records to fetch.
#[derive(Clone, Copy, Debug, Default, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct StepsQuery {
    /// The page starts with the step after this one. Default 0.
    pub after: Option<u64>,
    /// The most records to return. The server may return fewer.
    pub limit: Option<u32>,
    /// While there is no such step, wait this long for it or for a change of state. At most 10,000 count.
    pub wait_ms: Option<u32>,
}

/// Consecutive saved steps.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct StepsPage {
    /// The job when the page was read. There is more to fetch while its `saved_step` is past the page's end.
    pub job: JobStatus,
    /// In order, with no gap.
    #[schema(value_type = Vec<Object>)]
    pub steps: Vec<StepRecord>,
}

/// A place in a job's drop ledger.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema, IntoParams)]
#[into_params(parameter_in = Query)]
pub struct DropsQuery {
    /// The first step to list.
    #[param(minimum = 1)]
    pub from_step: u64,
    /// The last step to list. It must be saved.
    #[param(minimum = 1)]
    pub to_step: u64,
    /// Records of the first step to leave out.
    pub skip: Option<u64>,
}

/// Dropped assignments.
#[derive(Clone, Debug, Serialize, Deserialize, ToSchema)]
pub struct DropsPage {
    /// In the order of their steps.
    #[schema(value_type = Vec<Object>)]
    pub drops: Vec<DropRecord>,
    /// The query for the next page, if there is one.
    pub next: Option<DropsQuery>,
}

/// Whether a host takes work.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
pub enum HostState {
    /// Ready for a job.
    Idle,
    /// In a job.
    Busy,
    /// Connected, but kept out of jobs for now.
    Resting,
    /// Its copies are being moved away.
    Draining,
    /// Nothing depends on it; it may be stopped.
    Drained,
    /// Not connected.
    Lost,
}

impl fmt::Display for HostState {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        formatter.pad(&format!("{self:?}").to_lowercase())
    }
}

/// One host of the pool.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize, ToSchema)]
pub struct HostStatus {
    /// The process id that step records use.
    pub id: String,
    /// Whether it takes work.
    pub state: HostState,
    /// Why it takes none.
    pub reason: Option<String>,
    /// The job that it trains.
    pub job: Option<String>,
    /// Where other hosts reach it.
    pub address: String,
    /// Its machine or rack.
    pub failure_domain: String,
    /// Memory that a job may use.
    pub memory_bytes: u64,
    /// Free space on its disk.
    pub disk_free_bytes: u64,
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

/// The body of every answer that is not a success.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, ToSchema)]
pub struct Problem {
    /// What went wrong, and what to do about it.
    pub error: String,
}
