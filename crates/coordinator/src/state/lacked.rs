//! The hosts that leaders lacked when they could not load or confirm a job. No I/O.
//!
//! A leader cannot know which absent host has what a job needs. So a standby that has any of them gets one try, and each
//! leader hands over what it has found.
//!
//! Invariant: while a job stays at one step and cannot go on, this only grows. So servers do not take turns over lost data.

use std::collections::{BTreeMap, BTreeSet};

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::state::{JobEntry, State};

/// With more, a server that finds nothing no longer counts that against itself, and so stays.
const SETS_MAX: usize = 8;

#[derive(Clone, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Lacked {
    /// The job's saved step.
    step: u64,
    /// It cannot go on without some host of each set.
    sets: Vec<BTreeSet<HostId>>,
}

impl Lacked {
    /// Whether a job that is at `step` is known not to go on with these `hosts`.
    pub fn rules_out(&self, step: u64, hosts: &BTreeSet<&HostId>) -> bool {
        self.step == step && self.sets.iter().any(|set| !set.iter().any(|id| hosts.contains(id)))
    }

    /// About how much room it takes, in names. That is 0 if it says nothing of `step`.
    pub fn size(&self, step: u64) -> usize {
        self.sets.iter().filter(|_| self.step == step).map(|set| 1 + set.len()).sum()
    }

    fn note(&mut self, step: u64, away: BTreeSet<HostId>, can_go_on: bool) {
        if self.step != step {
            *self = Self { step, sets: Vec::new() };
        }
        if can_go_on {
            self.sets.retain(|set| !set.is_subset(&away));
        } else if !self.sets.iter().any(|set| set.is_subset(&away)) {
            self.sets.retain(|set| !away.is_subset(set));
            self.sets.extend((self.sets.len() < SETS_MAX).then_some(away));
        }
    }
}

/// The known hosts that were not connected when `inventory` was taken.
pub(crate) fn away(state: &State, inventory: &Inventory) -> BTreeSet<HostId> {
    let is_away = |id: &&HostId| !inventory.still_has(id) && !inventory.unanswered.contains(id);
    state.hosts.keys().filter(is_away).cloned().collect()
}

impl JobEntry {
    /// Whether its saved step cannot be loaded, or its record is not known to be current.
    pub fn lacks_files(&self) -> bool {
        self.live.blocked.is_some() || !self.live.is_current
    }
}

impl State {
    /// Notes whether the job could be loaded while these hosts were `away`.
    pub fn note_lacked(&mut self, job: &JobId, away: BTreeSet<HostId>, is_loadable: bool) {
        let JobEntry { record, live } = self.job(job);
        if !is_loadable || live.is_current {
            live.lacked.note(record.saved_step(), away, is_loadable);
        }
    }

    pub fn note_handed_over(&mut self, lacked: &BTreeMap<JobId, Lacked>) {
        for (id, JobEntry { live, .. }) in &mut self.jobs {
            live.lacked_in_handover = lacked.get(id).cloned().unwrap_or_default();
        }
    }

    /// Notes the jobs that an inventory of all jobs could not confirm.
    pub fn note_unconfirmed_jobs(&mut self, inventory: &Inventory) {
        let away = away(self, inventory);
        if self.register.has_quorum() && !away.is_empty() {
            for JobEntry { record, live } in self.jobs.values_mut() {
                if !live.is_current && record.wants_hosts() {
                    live.lacked.note(record.saved_step(), away.clone(), false);
                }
            }
        }
    }
}
