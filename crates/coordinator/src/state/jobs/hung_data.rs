//! Keeps a job off a host for as long as reading its data there fails or does not return.
//!
//! The stuck process has been killed, so nothing on the host shows whether the cause has gone. Finding that out by
//! training would stop the whole job again, and could take hosts from another job for nothing. So once a read has hung
//! where the job got stuck, or a host has refused the data, the hosts that it does not have are probed too before it may use them.
//! Invariant: a job has at most one probe on a host, and only while it wants hosts.

use std::collections::btree_map::Entry;

use tokio::time::Instant;
use trimtab_checkpoint::{HostId, JobId};

use crate::state::jobs::suitability::offers;
use crate::state::{Live, Order, State, Task};

const UNTESTED: &str = "it has yet to show that it can read the job's data, which another host could not";

/// Why a host is probed.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Occasion {
    StuckHere,
    RefusedHere,
    UnreadElsewhere,
}

impl State {
    pub fn start_data_probe(&mut self, job: &JobId, host: &HostId, occasion: Occasion) {
        if let Entry::Vacant(probe) = self.job(job).live.data_probes.entry(host.clone()) {
            probe.insert((occasion == Occasion::UnreadElsewhere).then(|| UNTESTED.into()));
            self.order([Order::Start(Task::ProbeData(job.clone(), host.clone(), occasion))]);
        }
    }

    pub fn probe_data_on_other_hosts(&mut self, job: &JobId) {
        for host in offers(self, Instant::now()).into_iter().map(|offer| offer.id) {
            let entry = &self.jobs[job];
            let can_read = self.session(&host).is_none_or(|it| it.can_read(&entry.record.submission.job));
            if can_read && !entry.live.grant.contains(&host) {
                self.start_data_probe(job, &host, Occasion::UnreadElsewhere);
            }
        }
    }
}

impl Live {
    /// The host stays out until its probe passes, and no longer. If the first passes, the data was not the cause, and the
    /// host stays out for as long as it was meant to.
    pub fn note_unread_data(&mut self, host: &HostId, why: String) {
        self.avoid.remove(host);
        self.data_probes.insert(host.clone(), Some(why));
    }
}
