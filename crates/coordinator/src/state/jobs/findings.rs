//! What a failed checksum or cross-check means for the steps that were saved before it. No I/O.
//!
//! Invariants:
//! - Every host that such a fault names gets at least this job marked.
//! - A finding counts whatever has ended its generation. Its host repeats it until it is in the job's record and the register.
//! - It counts against the host in other jobs only if it names that host alone, and no user's code can have caused it.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::saved::Contribution;
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::{self as protocol, Assignment, Fault, GenerationId};

use crate::state::jobs::generation::Ending;
use crate::state::register::Sanction;
use crate::state::{Duty, JobEntry, Order, State};

/// Only a host that comes back could still be found faulty, and every manifest lists these again.
const DEPARTED_CONTRIBUTORS_MAX: usize = 4096;

/// What a job's hosts have found, apart from its generations.
#[derive(Default)]
pub(crate) struct Findings {
    /// With their reporters and their generations, until they end one or a driver is started for them.
    waiting: Vec<(HostId, GenerationId, Fault)>,
    /// Those that are being recorded.
    taken: Vec<(HostId, GenerationId)>,
    /// The latest that are on record, and the last generation whose work they have discarded.
    recorded: (Vec<Fault>, u64),
}

impl Findings {
    pub fn are_waiting(&self) -> bool {
        !self.waiting.is_empty()
    }

    /// Whether a `fault` in that `generation` says of the same hosts what is on record already.
    fn is_echo(&self, generation: u64, fault: &Fault) -> bool {
        let says_as_much = |known: &Fault| match (known, fault) {
            (Fault::WrongResult(one, _), Fault::WrongResult(other, _) | Fault::Corrupt(other, _))
            | (Fault::Corrupt(one, _), Fault::Corrupt(other, _)) => one == other,
            // A dispute names nobody for certain.
            (_, Fault::Disputed { .. }) => true,
            _ => false,
        };
        generation <= self.recorded.1 && self.recorded.0.iter().any(says_as_much)
    }
}

impl State {
    pub fn hear_of_finding(&mut self, reporter: &HostId, generation: GenerationId, fault: Fault) {
        match self.jobs.get_mut(&generation.job).map(|entry| &mut entry.live.findings) {
            Some(findings) if !findings.is_echo(generation.number, &fault) => {
                findings.waiting.push((reporter.clone(), generation, fault));
                self.order([Order::Announce]);
            }
            _ => self.order([Order::Tell(reporter.clone(), protocol::Order::Noted(generation))]),
        }
    }

    /// The `ending` with the findings that wait, which no other cause may hide.
    pub(super) fn with_findings(&mut self, job: &JobId, ending: Ending) -> Ending {
        let Findings { waiting, taken, .. } = &mut self.job(job).live.findings;
        if waiting.is_empty() {
            return ending;
        }
        let mut faults = if let Ending::Faults(faults) = ending { faults } else { Vec::new() };
        for (reporter, generation, fault) in waiting.drain(..) {
            taken.push((reporter.clone(), generation));
            faults.retain(|(_, known)| *known != fault);
            faults.push((reporter, fault));
        }
        Ending::Faults(faults)
    }

    /// Call it once the duties that followed from them are done.
    pub fn acknowledge_findings(&mut self, job: &JobId) {
        for (reporter, generation) in std::mem::take(&mut self.job(job).live.findings.taken) {
            self.order([Order::Tell(reporter, protocol::Order::Noted(generation))]);
        }
    }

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
        let JobEntry { record, live } = self.job(job);
        live.findings.recorded = (
            faults.iter().map(|(_, it)| it).filter(|it| it.is_finding()).cloned().collect(),
            record.generation,
        );
        let runs_code = record.submission.job.runs_code();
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
        let findings = list.count_in(job) + marks.accused().len() as u32;
        for assignment in assignments.iter_mut() {
            assignment.role.ranks_on_probation.clone_from(&ranks);
            assignment.findings = findings;
        }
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
