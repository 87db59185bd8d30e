//! Which job runs on which hosts. No clock and no I/O: time is an argument.
//!
//! A round has three parts: `history` notes what happened since the last, `shares` works out how many
//! hosts each job deserves, and `moves` goes as far toward that as is worth its cost.
//!
//! Invariants of every round:
//! - A host is in at most one job, and only in a job that it suits.
//! - A host in backoff suits only a job that would be below its `min_hosts` without it, whatever other jobs need.
//! - A job has no hosts, or between `min_hosts` and `hosts_wanted`. One with fewer than it wants has a reason.
//! - A job loses a host only to another job, and only once it has settled since its last change, or if it can run on
//!   and the other would stop for a lost host. Only its user's cap can take one that no job is ready for.
//! - A job gets no more hosts by a reservation than were ordered, whatever its job file says.
//! - A user's jobs never have more hosts than the user's cap, counting those that they are still giving up.
//! - History only tunes fairness. A new leader takes up the users' recent use, and nothing but fairness suffers if that is lost.

pub(crate) mod disk_bounds;
pub(crate) mod fair_share;
mod history;
mod moves;
mod reason;
mod shares;
#[cfg(test)]
mod tests;
pub(crate) mod workers;

use std::time::Duration;

pub(crate) use self::fair_share::fits_in_memory;
use self::history::History;
pub(crate) use self::reason::Reason;

/// A host that can take work.
#[derive(Clone, Debug)]
pub(crate) struct Host {
    /// Its machine or rack.
    pub failure_domain: String,
    /// The memory and disk space that a job may use.
    pub room: Room,
    /// Whether it has made generations fail or slow lately.
    pub is_in_backoff: bool,
}

/// Memory and disk on one host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Room {
    /// Memory.
    pub memory_bytes: u64,
    /// The threads that would share it.
    pub threads: usize,
    /// Disk.
    pub disk_bytes: u64,
}

/// What a job needs of each host.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub(crate) struct Need {
    pub memory: trimtab_job::placement::MemoryNeed,
    pub disk_bytes: u64,
}

impl Room {
    /// Whether there is room for `need`.
    pub fn holds(self, need: Need) -> bool {
        self.memory_bytes >= need.memory.bytes(self.threads) && self.disk_bytes >= need.disk_bytes
    }
}

/// A job that wants to run. Hosts are named by their index in the round's list.
#[derive(Clone, Debug)]
pub(crate) struct Claim {
    /// The job's id.
    pub id: String,
    /// The user whose fair share it counts against.
    pub user: String,
    /// That user's weight.
    pub weight: f64,
    /// The most hosts that all jobs of that user may have.
    pub user_cap: Option<usize>,
    /// The hosts that this user's jobs still have although they are no claims, such as one that is saving its last step.
    pub user_hosts_elsewhere: usize,
    /// The hosts that it gets before any user's share.
    pub reserved: usize,
    /// How many hosts it is running on, with those that it has only until its next saved step.
    pub hosts_had: usize,
    /// Orders the jobs of one user; higher goes first.
    pub priority: i64,
    /// The most hosts that it can use.
    pub hosts_wanted: usize,
    /// The fewest that it can run on; at least one.
    pub min_hosts: usize,
    /// What it needs of each host.
    pub need: Need,
    /// If it has yet to be promised room on the disks: what it would add, and what its user has left for all such jobs.
    pub unpromised_bytes: Option<(u64, u64)>,
    /// Whether some disks have had no room for it.
    pub has_full_disks: bool,
    /// The hosts that it has now.
    pub held: Vec<usize>,
    /// Hosts that it must not get.
    pub avoid: std::collections::BTreeSet<usize>,
    /// The hosts in backoff that it cannot run without.
    pub last_resorts: Vec<usize>,
    /// Its newest saved step, which shows whether it is making progress.
    pub saved_step: u64,
    /// Grows with each failure or restart since then.
    pub failures: u32,
    /// Whether its next step is overdue.
    pub is_stalled: bool,
}

impl Claim {
    fn suits(&self, index: usize, host: &Host) -> bool {
        if host.is_in_backoff { self.last_resorts.contains(&index) } else { self.fits(index, host) }
    }

    /// Gives up the hosts `in_backoff`, except for as few of the first as bring it to its `min_hosts`.
    fn choose_last_resorts(&mut self, hosts: &[Host], in_backoff: &[usize]) {
        let is_trusted = |(index, host): &(usize, &Host)| !host.is_in_backoff && self.fits(*index, host);
        let lacking =
            self.min_hosts - hosts.iter().enumerate().filter(is_trusted).take(self.min_hosts).count();
        let fitting = in_backoff.iter().copied().filter(|&index| self.fits(index, &hosts[index]));
        self.last_resorts = fitting.take(lacking).collect();
        self.held.retain(|index| !hosts[*index].is_in_backoff || self.last_resorts.contains(index));
    }

    fn fits(&self, index: usize, host: &Host) -> bool {
        // A host that the job already has needs no free room, because the job's own files may be what fills
        // its disk.
        (host.room.holds(self.need) || self.held.contains(&index)) && !self.avoid.contains(&index)
    }
}

/// What one job gets.
#[derive(Clone, Debug, PartialEq, Eq)]
pub(crate) struct Grant {
    /// Its hosts. Those that it keeps come first, in their old order.
    pub hosts: Vec<usize>,
    /// Why that is fewer than it wants.
    pub reason: Option<Reason>,
    /// Whether another job waits for it to save a step.
    pub must_save: bool,
}

/// Returns one grant for each claim. `claims` must be oldest first, and `now` must never decrease.
fn decide(history: &mut History, now: Duration, claims: &[Claim], hosts: &[Host]) -> Vec<Grant> {
    history.observe(now, claims);
    let shares = shares::divide(claims, hosts, history);
    let mut grants = moves::toward(&shares, claims, hosts, history);
    history.record(claims, &shares, &grants, hosts.len());
    let is_any_short =
        grants.iter().zip(&shares.deserved).any(|(grant, &deserved)| grant.hosts.len() < deserved);
    for (grant, claim) in grants.iter_mut().zip(claims) {
        grant.must_save = is_any_short && history.owes_a_step(claim);
    }
    grants
}
