//! The racks that the pool's stable hosts span, present or not, and how many of them a step needs. No I/O.
//!
//! Invariant: a rack counts until its hosts are draining or forgotten. Revisions name racks, so a new leader knows absent ones.

use std::collections::BTreeMap;

use trimtab_checkpoint::HostId;
use trimtab_job::JobSpec;

use crate::state::State;

/// A pool of so many racks still has two when it has lost one.
const RACKS_WITH_ONE_TO_SPARE: usize = 3;
/// A revision names only so many, which leaves enough when the hosts of some are forgotten.
const LISTED_RACKS_MAX: usize = 8;

impl State {
    /// The fewest racks that the holders of a job's next step must span.
    pub fn min_racks(&self, spec: &JobSpec) -> usize {
        let default =
            || if self.racks().len() >= RACKS_WITH_ONE_TO_SPARE { spec.save.copies.min(2) } else { 1 };
        spec.save.min_racks.unwrap_or_else(default)
    }

    /// The first few racks, each with one of its hosts.
    pub(super) fn racks(&self) -> BTreeMap<&String, &HostId> {
        let mut racks = BTreeMap::new();
        for (id, host) in self.stable_hosts().filter(|(_, host)| !host.draining) {
            let info = host.session.as_ref().map(|session| &session.info).or(host.lost_info.as_ref());
            if let Some(rack) = info.map(|info| &info.domain).or_else(|| self.register.head.racks.get(id)) {
                racks.entry(rack).or_insert(id);
            }
            if racks.len() == LISTED_RACKS_MAX {
                break;
            }
        }
        racks
    }
}
