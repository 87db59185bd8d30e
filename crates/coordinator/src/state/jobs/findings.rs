//! What a failed checksum or cross-check means for the steps that were saved before it. No I/O.
//!
//! Invariants:
//! - Every host that such a fault names gets at least this job marked.
//! - It counts against the host in other jobs only if it names that host alone, and no user's code can have caused it.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::saved::Contribution;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{Assignment, Fault};

use crate::state::register::Sanction;
use crate::state::{Duty, Order, State};

/// Only a host that comes back could still be found faulty, and every manifest lists these again.
const DEPARTED_CONTRIBUTORS_MAX: usize = 4096;

impl State {
    /// Records what `faults` show of hosts' memory and arithmetic, before anything else follows from them.
    pub(super) fn note_findings(&mut self, job: &JobId, faults: &[(HostId, Fault)]) {
        let (mut findings, mut accused) = (BTreeMap::new(), BTreeSet::new());
        for (_, fault) in faults {
            match fault {
                Fault::WrongResult(host, what) => {
                    findings.insert(host, (Sanction::Quarantine, format!("it computed {what} wrongly")));
                }
                Fault::Corrupt(host, what) => {
                    findings
                        .entry(host)
                        .or_insert((Sanction::Probation, format!("{what} failed its checksum")));
                }
                Fault::Disputed { hosts, .. } => accused.extend(hosts.clone()),
                _ => {}
            }
        }
        if findings.is_empty() && accused.is_empty() {
            return;
        }
        let runs_code = self.jobs[job].record.submission.job.runs_code();
        for (host, (sanction, why)) in findings {
            if runs_code || !self.try_sanction(host, job, sanction, why) {
                accused.insert(host.clone());
            }
        }
        self.order([Duty::DiscardUncommittedStep { accused }, Duty::PublishRegister].map(Order::Next));
    }

    pub(super) fn ranks_on_probation(&self, job: &JobId, members: &[HostId]) -> Vec<usize> {
        let (list, marks) = (self.register.quarantine(), &self.jobs[job].record.submission.marks);
        let is_doubted = |id: &HostId| list.probation(id).is_some() || marks.accused().contains(id);
        (0..members.len()).filter(|&rank| is_doubted(&members[rank])).collect()
    }

    /// Tells a generation's hosts whose every unit to check, and rank 0 what to write of them in its manifests.
    pub(super) fn add_findings(&self, job: &JobId, members: &[HostId], assignments: &mut [Assignment]) {
        let (list, marks) = (self.register.quarantine(), &self.jobs[job].record.submission.marks);
        let ranks = self.ranks_on_probation(job, members);
        assignments.iter_mut().for_each(|assignment| assignment.role.ranks_on_probation.clone_from(&ranks));
        assignments[0].times_quarantined = members.iter().map(|id| list.count(id)).collect();
        if let Some(head) = assignments[0].head.as_mut().filter(|it| marks.is_foreign(it.manifest.step)) {
            head.manifest.contributors.clear();
        }
        if let Some(head) = &mut assignments[0].head {
            self.forget_contributors(job, &mut head.manifest.contributors);
        }
    }

    /// Drops the earliest of those that have left the pool with nothing found against them, if they are too many.
    fn forget_contributors(&self, job: &JobId, contributors: &mut BTreeMap<HostId, Contribution>) {
        let accused = self.jobs[job].record.submission.marks.accused();
        let has_left = |id| {
            !self.hosts.contains_key(id) && self.register.quarantine().count(id) == 0 && !accused.contains(id)
        };
        let departed = contributors.iter().filter(|(id, _)| has_left(*id));
        let departed = BTreeSet::from_iter(departed.map(|(id, joined)| (joined.after_step, id.clone())));
        departed.iter().rev().skip(DEPARTED_CONTRIBUTORS_MAX).for_each(|(_, id)| _ = contributors.remove(id));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_manifest_forgets_only_the_earliest_hosts_that_left_without_a_finding() {
        let (mut state, job) = (crate::state::tests::pool(), "j".parse().unwrap());
        let id = |name: &str| name.parse::<HostId>().unwrap();
        assert!(state.try_sanction(&id("gone1"), &job, Sanction::Probation, String::new()));
        let hosts = [id("a")].into_iter().chain((0..5000).map(|number| id(&format!("gone{number}"))));
        let mut contributors = BTreeMap::from_iter(
            hosts.zip((0..).map(|after_step| Contribution { after_step, times_quarantined: 0 })),
        );
        state.forget_contributors(&job, &mut contributors);
        assert_eq!(contributors.len(), DEPARTED_CONTRIBUTORS_MAX + 2);
        assert_eq!(
            ["a", "gone0", "gone1", "gone4999"].map(|name| contributors.contains_key(&id(name))),
            [true, false, true, true]
        );
    }
}
