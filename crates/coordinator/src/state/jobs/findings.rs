//! What a failed checksum or cross-check means for the steps that were saved before it. No I/O.
//!
//! Invariants:
//! - Every host that such a fault names gets at least this job marked.
//! - It counts against the host in other jobs only if it names that host alone, and no user's code can have caused it.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{Assignment, Fault};

use crate::state::register::Sanction;
use crate::state::{Duty, Order, State};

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
        assignments.iter_mut().for_each(|assignment| assignment.ranks_on_probation.clone_from(&ranks));
        assignments[0].times_quarantined = members.iter().map(|id| list.count(id)).collect();
        if let Some(head) = assignments[0].head.as_mut().filter(|it| marks.is_foreign(it.manifest.step)) {
            head.manifest.contributors.clear();
        }
    }
}
