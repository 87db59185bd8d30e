//! The racks that the pool's stable hosts span, present or not, and how many of them a step needs. No I/O.
//!
//! Invariant: a rack counts until its hosts are draining or forgotten. Revisions name racks, so a new leader knows absent ones.

use std::collections::{BTreeMap, BTreeSet};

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

    /// The same for a fork or a restore, which must not wait for racks that the pool has never had.
    pub fn min_racks_to_import(&self, spec: &JobSpec) -> usize {
        self.min_racks(spec).min(self.racks().len())
    }

    /// The stable hosts that are not draining, as far as their racks are known.
    fn hosts_with_racks(&self) -> impl Iterator<Item = (&HostId, &String)> {
        self.stable_hosts().filter(|(_, host)| !host.draining).filter_map(|(id, host)| {
            let info = host.session.as_ref().map(|session| &session.info).or(host.lost_info.as_ref());
            Some((id, info.map(|info| &info.domain).or_else(|| self.register.head.racks.get(id))?))
        })
    }

    /// The first few.
    fn racks(&self) -> BTreeSet<&String> {
        let mut racks = BTreeSet::new();
        for (_, rack) in self.hosts_with_racks() {
            if racks.insert(rack) && racks.len() == LISTED_RACKS_MAX {
                break;
            }
        }
        racks
    }

    /// All hosts of those racks, since any of them may be the last that is forgotten.
    pub(super) fn listed_racks(&self) -> BTreeMap<HostId, String> {
        let racks = self.racks();
        let listed = self.hosts_with_racks().filter(|(_, rack)| racks.contains(rack));
        listed.map(|(id, rack)| (id.clone(), rack.clone())).collect()
    }
}
