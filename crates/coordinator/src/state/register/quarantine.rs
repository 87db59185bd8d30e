//! Hosts that were found to have faulty memory or arithmetic.
//!
//! Invariants:
//! - A quarantined host trains nothing until an administrator readmits it. It still serves its files, which their
//!   readers verify.
//! - Findings and readmissions are only ever added, so two copies of the list merge in any order. The list is part of
//!   the register, and so outlives the leader and the metadata store.
//! - A host on probation trains, and all of its units are computed again, until an administrator readmits it.
//! - Every finding [marks](crate::marks) the jobs that the host has helped compute. Readmitting it does not change that.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::{HostId, JobId};

use crate::cause;

/// A job whose own results are not reproducible accuses one healthy host after another. So one job may keep only one
/// host in this many of the pool in quarantine, or [`QUARANTINED_BY_ONE_JOB_MIN`] if that is more.
const POOL_HOSTS_PER_QUARANTINED: usize = 16;
const QUARANTINED_BY_ONE_JOB_MIN: usize = 2;

/// Every host that was ever found faulty.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quarantine(BTreeMap<HostId, Findings>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Findings {
    /// How often the host was found faulty. The first two fields order copies by age.
    count: u32,
    is_readmitted: bool,
    #[serde(default, skip_serializing_if = "Sanction::is_quarantine")]
    sanction: Sanction,
    /// The job that found it out last, and how.
    job: JobId,
    why: String,
}

/// What follows from a finding, the milder first.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Sanction {
    /// For a failed checksum, since one flipped bit says little about a machine.
    Probation,
    #[default]
    Quarantine,
}

impl Sanction {
    fn is_quarantine(&self) -> bool {
        *self == Self::Quarantine
    }
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Why `host` is quarantined, if it is.
    pub fn reason(&self, host: &HostId) -> Option<String> {
        let Findings { job, why, .. } = self.in_force(host, Sanction::Quarantine)?;
        Some(format!("{why}, in job {job}; test or repair it, then run `trimtab readmit {host}`"))
    }

    /// Why `host` is on probation, if it is.
    pub fn probation(&self, host: &HostId) -> Option<String> {
        let Findings { job, why, .. } = self.in_force(host, Sanction::Probation)?;
        Some(format!(
            "{why}, in job {job}, so all its work is computed twice, which slows its jobs; test it, then run \
             `trimtab readmit {host}` or `trimtab drain {host}`"
        ))
    }

    pub fn holds(&self, host: &HostId) -> bool {
        self.in_force(host, Sanction::Quarantine).is_some()
    }

    fn in_force(&self, host: &HostId, sanction: Sanction) -> Option<&Findings> {
        self.0.get(host).filter(|findings| !findings.is_readmitted && findings.sanction == sanction)
    }

    /// How often `host` was found faulty.
    pub fn count(&self, host: &HostId) -> u32 {
        self.0.get(host).map_or(0, |findings| findings.count)
    }

    pub fn counts(&self) -> BTreeMap<HostId, u32> {
        self.0.iter().map(|(host, findings)| (host.clone(), findings.count)).collect()
    }

    /// Changes with every finding.
    pub fn total_count(&self) -> u32 {
        self.0.values().map(|findings| findings.count).sum()
    }

    /// Changes with every finding in `job`.
    pub fn count_in(&self, job: &JobId) -> u32 {
        self.0.values().filter(|findings| findings.job == *job).map(|findings| findings.count).sum()
    }

    fn add(&mut self, host: &HostId, job: &JobId, sanction: Sanction, mut why: String) {
        cause::shorten(&mut why, cause::BRIEF_BYTES_MAX);
        let sanction = if self.holds(host) { Sanction::Quarantine } else { sanction };
        let findings =
            Findings { count: self.count(host) + 1, is_readmitted: false, sanction, job: job.clone(), why };
        self.0.insert(host.clone(), findings);
    }

    /// Does nothing if `host` has more findings than were `seen`.
    pub fn readmit(&mut self, host: &HostId, seen: u32) {
        self.0.entry(host.clone()).and_modify(|findings| findings.is_readmitted |= findings.count <= seen);
    }

    pub fn merge(&mut self, other: &Self) {
        for (host, theirs) in &other.0 {
            // An earlier version kept the reason whole.
            let mut theirs = theirs.clone();
            cause::shorten(&mut theirs.why, cause::BRIEF_BYTES_MAX);
            if self.0.get(host).is_none_or(|ours| *ours < theirs) {
                self.0.insert(host.clone(), theirs);
            }
        }
    }

    /// Records a finding on the word of `job`, unless that job would quarantine too many. Says whether it did.
    pub fn try_add<'a>(
        &mut self,
        host: &HostId,
        job: &JobId,
        sanction: Sanction,
        why: String,
        pool: impl ExactSizeIterator<Item = &'a HostId>,
    ) -> bool {
        let accused_max = (pool.len() / POOL_HOSTS_PER_QUARANTINED).max(QUARANTINED_BY_ONE_JOB_MIN);
        let accused = pool
            .filter(|id| *id != host)
            .filter_map(|id| self.in_force(id, sanction))
            .filter(|it| it.job == *job);
        if sanction.is_quarantine() && accused.count() >= accused_max {
            return false;
        }
        let state = if sanction.is_quarantine() { "quarantined" } else { "on probation" };
        tracing::error!(%host, %job, "{state}: {why}");
        self.add(host, job, sanction, why);
        true
    }
}

/// A job's suspect steps, as last worked out from its manifest.
pub(crate) struct CachedSuspects {
    /// The generation that saved the job's newest step, and the number of findings and accusations. Nothing else changes the answer.
    pub key: (u64, u32),
    pub suspects: Vec<crate::SuspectSteps>,
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_later_of_a_finding_and_a_readmission_wins_whichever_copy_has_it() {
        let (host, job) = ("h1".parse().unwrap(), "job".parse().unwrap());
        let mut list = Quarantine::default();
        for change in 0..4 {
            let mut old = list.clone();
            if change % 2 == 0 {
                list.add(&host, &job, Sanction::Quarantine, "wrong".into())
            } else {
                list.readmit(&host, u32::MAX)
            }
            list.merge(&old);
            old.merge(&list);
            assert_eq!([list.holds(&host), old.holds(&host)], [change % 2 == 0; 2]);
        }
    }

    #[test]
    fn a_repeated_readmission_ends_no_later_quarantine() {
        let (host, job, mut list) = ("h1".parse().unwrap(), "job".parse().unwrap(), Quarantine::default());
        for is_later in [false, true] {
            list.add(&host, &job, Sanction::Quarantine, "wrong".into());
            list.readmit(&host, 1);
            assert_eq!(list.holds(&host), is_later);
        }
    }

    #[test]
    fn one_job_quarantines_few_hosts_but_puts_any_number_on_probation() {
        let pool = ["h0", "h1", "h2", "h3"].map(|name| name.parse::<HostId>().unwrap());
        let counts = [Sanction::Quarantine, Sanction::Probation].map(|sanction| {
            let mut list = Quarantine::default();
            for host in &pool {
                list.try_add(host, &"job".parse().unwrap(), sanction, "wrong".into(), pool.iter());
            }
            list.total_count()
        });
        assert_eq!(counts, [2, 4]);
    }

    #[test]
    #[should_panic(expected = "see docs/known-issues.md")]
    fn a_quarantined_spot_machine_trains_nothing_under_another_id() {
        let mut state = crate::state::tests::pool();
        let [old, new] = ["b", "d"].map(|name| name.parse::<HostId>().unwrap());
        state.hosts.get_mut(&old).unwrap().session.as_mut().unwrap().info.is_spot = true;
        assert!(state.try_sanction(&old, &"j".parse().unwrap(), Sanction::Quarantine, "wrong".into()));
        let mut session = state.hosts.get_mut(&old).unwrap().session.take().unwrap();
        (session.info.peer.id, session.number) = (new.clone(), 9);
        state.handle(crate::state::Event::Joined(session.into(), None, None));
        assert!(!state.trainers().contains(&new), "see docs/known-issues.md");
    }

    #[test]
    fn probation_lasts_until_readmission_and_ends_no_quarantine_and_every_finding_counts_for_good() {
        let (host, job): (HostId, _) = ("h1".parse().unwrap(), "job".parse().unwrap());
        let mut list = Quarantine::default();
        let standing =
            |list: &Quarantine| (list.probation(&host).is_some(), list.holds(&host), list.count(&host));
        list.add(&host, &job, Sanction::Probation, "damaged".into());
        assert_eq!(standing(&list), (true, false, 1));
        list.readmit(&host, u32::MAX);
        assert_eq!(standing(&list), (false, false, 1));
        list.add(&host, &job, Sanction::Quarantine, "wrong".into());
        list.add(&host, &job, Sanction::Probation, "damaged".into());
        assert_eq!(standing(&list), (false, true, 3));
    }
}
