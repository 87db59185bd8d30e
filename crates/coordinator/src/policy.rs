//! The interface between the coordinator and the scheduler that decides which job runs where.

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use trimtab_checkpoint::{HostId, JobId};
use trimtab_job::Job;
use trimtab_job::placement::MemoryNeed;

/// A job that wants hosts.
#[derive(Clone, Debug)]
pub struct Claim {
    /// Its id.
    pub id: JobId,
    /// Its owner.
    pub user: String,
    /// Its size, priority, and the hosts that it wants and needs.
    pub job: Arc<Job>,
    /// Unix time in seconds.
    pub submitted_at: f64,
    /// The newest saved step.
    pub saved_step: u64,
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
