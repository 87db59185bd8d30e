//! The interface between the coordinator and the scheduler that decides which job runs where.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_job::placement::MemoryNeed;

/// A user's share of the pool, and their caps.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Limits {
    /// Their weight. It is an integer because two copies of a revision must compare equal, however they were parsed.
    pub weight_thousandths: u32,
    /// The most hosts that all their jobs may have together.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_hosts: Option<usize>,
    /// The most that their jobs' files may take on the stable hosts, with all copies.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub max_disk_bytes: Option<u64>,
}

impl Default for Limits {
    fn default() -> Self {
        Self { weight_thousandths: 1000, max_hosts: None, max_disk_bytes: None }
    }
}

impl Limits {
    /// A user's share is in proportion to this.
    pub fn weight(self) -> f64 {
        f64::from(self.weight_thousandths) / 1000.0
    }
}

/// New values for some of a user's [`Limits`].
#[derive(Clone, Copy, Debug, Default)]
#[expect(missing_docs, reason = "they are the fields of `Limits`")]
pub struct LimitsChange {
    pub weight_thousandths: Option<u32>,
    pub max_hosts: Option<Option<usize>>,
    pub max_disk_bytes: Option<Option<u64>>,
}

impl LimitsChange {
    pub(crate) fn apply(self, old: Limits) -> Limits {
        Limits {
            weight_thousandths: self.weight_thousandths.unwrap_or(old.weight_thousandths),
            max_hosts: self.max_hosts.unwrap_or(old.max_hosts),
            max_disk_bytes: self.max_disk_bytes.unwrap_or(old.max_disk_bytes),
        }
    }
}

/// How much of the stable hosts' disks a job and its owner take.
#[derive(Clone, Copy, Debug, Default)]
pub struct DiskUse {
    /// The files that the job has written itself.
    pub written_bytes: u64,
    /// Its saved step when those were counted.
    pub counted_step: u64,
    /// The files of all its owner's jobs.
    pub user_bytes: u64,
    /// The room that other users have left, and the size of all those disks, if the owner must leave some of that to others.
    pub shared: Option<(u64, u64)>,
    /// How many stable hosts can keep a copy.
    pub stable_hosts: usize,
    /// How many of those train, if the pool has spot hosts too.
    pub stable_trainers: Option<usize>,
}

/// The user whose token the servers are started with.
pub const FIRST_ADMIN: &str = "admin";

/// A job that wants hosts.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Its id.
    pub id: JobId,
    /// Its owner.
    pub user: String,
    /// Those of its owner.
    pub limits: Limits,
    /// The hosts that all its owner's jobs have, whether or not they still want them.
    pub user_hosts: usize,
    /// The hosts that it gets before any user's share.
    pub reserved_hosts: usize,
    /// The room that it has taken so far.
    pub disk: DiskUse,
    /// Its size, priority, and the hosts that it wants and needs.
    pub job: Arc<Job>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// The newest saved step.
    pub saved_step: u64,
    /// The step with which it came to the pool, as a fork or from the archive.
    pub first_step: u64,
    /// Whether the disks hold some of its state, saved or not.
    pub has_state: bool,
    /// Until it saves another, this grows with each generation that fails and each order, since an order may restart it.
    pub setbacks: u32,
    /// Whether its next step is overdue.
    pub is_stalled: bool,
    /// Whether some disks have had no room for it.
    pub has_full_disks: bool,
    /// The offered hosts that it has now, sorted.
    pub held: Vec<HostId>,
    /// How many hosts it has, or had under the last leader. Some of those may not be offered.
    pub hosts_had: usize,
    /// How many hosts the pool has, with those that are away.
    pub hosts_known: usize,
    /// Hosts that it cannot use.
    pub avoid: Vec<HostId>,
}

/// A host that can train.
#[derive(Clone, Debug)]
pub struct Offer {
    /// Its id.
    pub id: HostId,
    /// Its rack or machine.
    pub domain: String,
    /// The memory that a job may use.
    pub memory_bytes: u64,
    /// Its compute threads.
    pub threads: usize,
    /// Its free disk space at the last inventory.
    pub free_bytes: Option<u64>,
    /// For how much longer it is in backoff. It is then only for a job that too few other hosts suit.
    pub backoff: Option<Duration>,
}

/// The policy's answer for one job.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Grant {
    /// Its hosts. Any change of these costs the job about one step.
    pub hosts: Vec<HostId>,
    /// The fewest of them that it could run on, if that is more than its job file says.
    pub min_hosts: usize,
    /// The memory that it needs on each of them.
    pub memory: MemoryNeed,
    /// The size of all its chunks, if that is known.
    pub state_bytes: Option<u64>,
    /// What it may still add to the files that were counted, on all stable hosts together.
    pub disk_bytes: u64,
    /// Why it has fewer than it wants.
    pub reason: Option<String>,
    /// Whether it must save its next step, whatever `save.every` says, because another job waits for that.
    pub must_save: bool,
}

/// Decides which job runs where. It is called a few times a second, and must not block.
pub trait Policy: Send {
    /// A job that the answer leaves out gets no hosts. `now` counts from the start of the term.
    fn decide(&mut self, now: Duration, claims: &[Claim], offers: &[Offer]) -> BTreeMap<JobId, Grant>;

    /// What the next leader's policy needs in order to decide as this one would.
    fn snapshot(&self) -> serde_json::Value {
        serde_json::Value::Null
    }

    /// Takes up a snapshot before the first decision. One that cannot be read is ignored.
    fn restore(&mut self, _snapshot: serde_json::Value) {}
}
