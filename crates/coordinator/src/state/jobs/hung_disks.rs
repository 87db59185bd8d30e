//! Keeps a host in backoff for as long as it does not list its files.
//!
//! Every start of a job waits for the hosts' listings, so finding out by a start that a disk still hangs would stop the job
//! again. A probe asks instead.
//!
//! Invariants:
//! - A host is in backoff for this reason exactly while its one probe runs, which ends with its first answer or its session.
//! - Only a host that has had the full time for a listing is probed, and the probe gives it as long. So the shorter time for
//!   hosts in backoff cannot keep one there.
//! - One job's listing never takes a host from another job.

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::jobs::suitability::{needs_stable_hosts_in_backoff, stable_holders};
use crate::state::{Order, State, Task};

/// The hosts that `job` was granted or may need for its stable copies, except for those that are being probed.
pub(crate) fn worth_waiting_for(state: &State, job: &JobId) -> Vec<HostId> {
    let may_answer = |id: &&HostId| state.hosts.get(*id).is_some_and(|host| !host.backoff.has_hung_disk);
    let entry = &state.jobs[job];
    let needs_any = needs_stable_hosts_in_backoff(state, entry, Instant::now());
    let stable = stable_holders(state).filter(|id| needs_any && !entry.live.grant.contains(id));
    entry.live.grant.iter().chain(stable).filter(may_answer).cloned().collect()
}

impl State {
    pub fn start_disk_probes(&mut self, job: &JobId, hosts: Vec<HostId>) {
        for id in hosts {
            let is_taken = self.jobs.iter().any(|(other, it)| other != job && it.live.grant.contains(&id));
            if let Some(host) = self.hosts.get_mut(&id).filter(|it| !is_taken && !it.backoff.has_hung_disk) {
                host.backoff.has_hung_disk = true;
                tracing::info!(host = %id, "left out until it lists its files");
                self.order([Order::Announce, Order::Start(Task::ProbeDisk(job.clone(), id))]);
            }
        }
    }

    pub fn end_disk_probe(&mut self, host: &HostId) {
        self.hosts.entry(host.clone()).and_modify(|host| host.backoff.has_hung_disk = false);
        self.order([Order::Announce]);
    }
}
