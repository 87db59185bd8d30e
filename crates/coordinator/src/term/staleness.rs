//! Applies the [`crate::register`]'s decisions to the hosts and jobs of a term.

use std::collections::BTreeMap;

use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::Inventory;
use crate::register::revision::Revision;
use crate::register::staleness::Snapshot;
use crate::register::{Finding, JobRecords};
use crate::term::State;
use crate::term::host::HostEntry;
use crate::term::job::JobEntry;

impl State {
    /// Adds the hosts that the head lists. A forgotten host comes back only if the head is later than the forgetting.
    pub fn add_hosts_of_revision(&mut self) {
        let head = &self.register.head;
        for id in head.hosts() {
            if self.forgotten.get(id).is_none_or(|&forgotten_at| forgotten_at < head.number) {
                self.forgotten.remove(id);
                self.hosts.entry(id.clone()).or_default();
            }
        }
    }

    /// Takes in a revision that did not come from the store.
    pub fn learn_from(&mut self, revision: Revision) {
        match self.register.learn_from(revision) {
            Finding::Consistent => return,
            Finding::Behind => self.add_hosts_of_revision(),
            Finding::Forked => {}
        }
        self.doubt_every_job();
    }

    /// Notes that a disk had a submission which the store lacked. That proves a loss even if no revision shows one.
    pub fn note_lost_submission(&mut self) {
        if !self.register.is_rewound {
            (self.register.is_rewound, self.register.head.resting) = (true, None);
            self.doubt_every_job();
        }
    }

    fn doubt_every_job(&mut self) {
        self.jobs.values_mut().for_each(|entry| entry.live.is_current = false);
    }

    /// Marks the jobs that an inventory of all jobs shows to be current, and says whether there were any new ones.
    pub fn mark_current_jobs(&mut self, inventory: &Inventory, expected_hosts: usize) -> bool {
        self.knows_every_job |= expected_hosts < self.hosts.len() + 2;
        let pool = snapshot(&self.hosts, &self.jobs, inventory, expected_hosts);
        if let Some(number) = self.register.lost_revision(&pool) {
            self.learn_from(Revision { number, resting: None, ..self.register.head.clone() });
        }
        let pool = snapshot(&self.hosts, &self.jobs, inventory, expected_hosts);
        self.register.review(&pool);
        let in_doubt = self.jobs.iter().filter(|(_, entry)| !entry.live.is_current).map(|(id, _)| id);
        let current: Vec<JobId> =
            in_doubt.filter(|id| self.register.job_is_current(id, &pool)).cloned().collect();
        current.iter().for_each(|id| self.job(id).live.is_current = true);
        !current.is_empty()
    }

    /// The pool as it is now, under the number of the newest revision.
    pub fn draft_revision(&self, term_id: u128) -> Revision {
        let (present, away) = self.hosts.keys().cloned().partition(|id| self.hosts[id].session.is_some());
        let draining = self.hosts.keys().filter(|id| self.hosts[id].draining).cloned().collect();
        Revision { present, away, draining, ..self.register.draft(term_id, &records(&self.jobs)) }
    }
}

fn records(jobs: &BTreeMap<JobId, JobEntry>) -> JobRecords<'_> {
    jobs.iter().map(|(id, entry)| (id, &entry.record)).collect()
}

fn snapshot<'a>(
    hosts: &'a BTreeMap<HostId, HostEntry>,
    jobs: &'a BTreeMap<JobId, JobEntry>,
    inventory: &'a Inventory,
    expected_hosts: usize,
) -> Snapshot<'a> {
    // Records were rebuilt by reading from the hosts again, which may have missed the files of one that was lost meanwhile.
    let absent = hosts.keys().filter(|id| !inventory.still_has(id)).collect();
    Snapshot { inventory, records: records(jobs), hosts: hosts.keys().collect(), absent, expected_hosts }
}
