//! Hosts that were found to compute wrongly, and the jobs that they may have spoiled.
//!
//! Invariants:
//! - A quarantined host trains nothing until an administrator readmits it. It still serves its files, which their
//!   readers verify.
//! - Findings and readmissions are only ever added, so two copies of the list merge in any order. The list is part of
//!   the register, and so outlives the leader and the metadata store.
//! - Only a sample of units is checked, so every step that a host helped compute before a finding is suspect.
//!   Readmitting the host does not change that.

use std::collections::BTreeMap;
use std::fmt;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::saved::Contribution;
use trimtab_checkpoint::{HostId, JobId};

use crate::cause;

/// A job whose own results are not reproducible accuses one healthy host after another. So one job may keep only one
/// host in this many of the pool in quarantine, or [`QUARANTINED_BY_ONE_JOB_MIN`] if that is more.
const POOL_HOSTS_PER_QUARANTINED: usize = 16;
const QUARANTINED_BY_ONE_JOB_MIN: usize = 2;

/// Every host that was ever quarantined.
#[derive(Clone, Debug, Default, PartialEq, Serialize, Deserialize)]
pub(crate) struct Quarantine(BTreeMap<HostId, Findings>);

#[derive(Clone, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
struct Findings {
    /// How often the host was quarantined. The first two fields order copies by age.
    count: u32,
    is_readmitted: bool,
    /// The job that found it out last, and how.
    job: JobId,
    why: String,
}

/// Saved steps of a job that a host helped compute before it was found to compute wrongly.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SuspectSteps {
    /// The host.
    pub host: String,
    /// The last step before it joined the job; 0 if it was there from the start. Every later step is suspect.
    pub last_step_before: u64,
}

impl fmt::Display for SuspectSteps {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, last_step_before: step } = self;
        let remedy = if *step == 0 { "the start" } else { "that step or an earlier one" };
        write!(
            formatter,
            "host {host} helped compute this job and was later found to compute wrongly, so the steps after step \
             {step}, the last before it joined, may be wrong; to be sure of the result, train again from {remedy}"
        )
    }
}

impl Quarantine {
    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Why `host` is quarantined, if it is.
    pub fn reason(&self, host: &HostId) -> Option<String> {
        let Findings { job, why, .. } = self.in_force(host)?;
        Some(format!("{why}, in job {job}; test or repair it, then run `trimtab readmit {host}`"))
    }

    pub fn holds(&self, host: &HostId) -> bool {
        self.in_force(host).is_some()
    }

    fn in_force(&self, host: &HostId) -> Option<&Findings> {
        self.0.get(host).filter(|findings| !findings.is_readmitted)
    }

    /// How often `host` was quarantined.
    pub fn count(&self, host: &HostId) -> u32 {
        self.0.get(host).map_or(0, |findings| findings.count)
    }

    /// Changes with every finding.
    pub fn total_count(&self) -> u32 {
        self.0.values().map(|findings| findings.count).sum()
    }

    fn add(&mut self, host: &HostId, job: &JobId, mut why: String) {
        cause::shorten(&mut why, cause::BRIEF_BYTES_MAX);
        let findings = Findings { count: self.count(host) + 1, is_readmitted: false, job: job.clone(), why };
        self.0.insert(host.clone(), findings);
    }

    pub fn readmit(&mut self, host: &HostId) {
        self.0.entry(host.clone()).and_modify(|findings| findings.is_readmitted = true);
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

    /// The contributors that were quarantined after they joined, the earliest first.
    pub fn suspects(&self, contributors: &BTreeMap<HostId, Contribution>) -> Vec<SuspectSteps> {
        let mut suspects: Vec<SuspectSteps> = (contributors.iter())
            .filter(|(host, joined)| self.count(host) > joined.times_quarantined)
            .map(|(host, joined)| SuspectSteps {
                host: host.to_string(),
                last_step_before: joined.after_step,
            })
            .collect();
        suspects.sort_by_key(|suspect| suspect.last_step_before);
        suspects
    }

    /// Quarantines `host` on the word of `job`, unless that job has accused too many. Says whether it did.
    pub fn try_add<'a>(
        &mut self,
        host: &HostId,
        job: &JobId,
        why: String,
        pool: impl ExactSizeIterator<Item = &'a HostId>,
    ) -> bool {
        let accused_max = (pool.len() / POOL_HOSTS_PER_QUARANTINED).max(QUARANTINED_BY_ONE_JOB_MIN);
        let accused = pool.filter_map(|id| self.in_force(id)).filter(|it| it.job == *job);
        if accused.count() >= accused_max {
            return false;
        }
        tracing::error!(%host, %job, "quarantined: {why}");
        self.add(host, job, why);
        true
    }
}

/// A job's suspect steps, as last worked out from its manifest.
pub(crate) struct CachedSuspects {
    /// The generation that saved the job's newest step, and the number of findings. Nothing else changes the answer.
    pub key: (u64, u32),
    pub suspects: Vec<SuspectSteps>,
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
                list.add(&host, &job, "wrong".into())
            } else {
                list.readmit(&host)
            }
            list.merge(&old);
            old.merge(&list);
            assert_eq!([list.holds(&host), old.holds(&host)], [change % 2 == 0; 2]);
        }
    }

    #[test]
    fn readmission_clears_the_jobs_that_a_host_joins_later_and_no_others() {
        let (host, job): (HostId, _) = ("h1".parse().unwrap(), "job".parse().unwrap());
        let mut list = Quarantine::default();
        let joined =
            |times_quarantined| [(host.clone(), Contribution { after_step: 7, times_quarantined })].into();
        list.add(&host, &job, "wrong".into());
        list.readmit(&host);
        assert_eq!(list.suspects(&joined(0)), [SuspectSteps { host: "h1".into(), last_step_before: 7 }]);
        assert_eq!(list.suspects(&joined(1)), []);
        list.add(&host, &job, "wrong again".into());
        assert_eq!(list.suspects(&joined(1)).len(), 1);
    }
}
