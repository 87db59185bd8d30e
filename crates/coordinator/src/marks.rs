//! Which saved steps of a job a faulty host may have spoiled.
//!
//! Invariants:
//! - Nobody knows when a host began to err, so every step that it helped compute before a finding is suspect.
//! - A mark follows the steps: to a fork, into the archive and to another pool. Nothing removes it.
//! - A finding counts only against hosts of the pool that made it, whatever other pools call theirs.

use std::collections::{BTreeMap, BTreeSet};
use std::fmt;

use serde::{Deserialize, Serialize};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::saved::Manifest;

/// Marks lie in the job's record, which is short. The earliest one says all that an owner needs to know.
const INHERITED_MAX: usize = 3;
const ACCUSED_MAX: usize = 6;
const NAME_CHARS_MAX: usize = 64;
/// Follows the name of a host that is no contributor of the job itself, and may have been in another pool.
const OF_INITIAL_WEIGHTS: &str = " of init.path";

/// Saved steps of a job that a host helped compute before it was found to be faulty.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize, utoipa::ToSchema)]
pub struct SuspectSteps {
    /// The host.
    pub host: String,
    /// The last step before it joined the job; 0 if it was there from the start. Every later step is suspect.
    pub last_step_before: u64,
}

impl SuspectSteps {
    /// For a host that the export which a job began from names. Whoever wrote that folder chose the name.
    pub(crate) fn of_initial_weights(host: &str) -> Self {
        let name = host.trim_end_matches(OF_INITIAL_WEIGHTS).chars().filter(|it| !it.is_control());
        Self { host: String::from_iter(name.take(NAME_CHARS_MAX)) + OF_INITIAL_WEIGHTS, last_step_before: 0 }
    }
}

impl fmt::Display for SuspectSteps {
    fn fmt(&self, formatter: &mut fmt::Formatter<'_>) -> fmt::Result {
        let Self { host, last_step_before: step } = self;
        if let Some(host) = host.strip_suffix(OF_INITIAL_WEIGHTS) {
            return write!(
                formatter,
                "host {host} helped compute the export that this job began from, and was found to compute wrongly, so all \
                 steps may be wrong; to be sure of the result, start again from an export without that mark"
            );
        }
        let remedy = if *step == 0 { "the start" } else { "that step or an earlier one" };
        write!(
            formatter,
            "host {host} helped compute this job and was later found to compute wrongly, so the steps after step \
             {step}, the last before it joined, may be wrong; to be sure of the result, train again from {remedy}"
        )
    }
}

/// What is known against a job, beside the findings that its pool has made against hosts.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(default)]
pub struct Marks {
    /// What it had when it was archived, the earliest first.
    inherited: Vec<SuspectSteps>,
    /// Hosts that have erred in this job, on evidence that does not count against them in the pool.
    accused: BTreeSet<HostId>,
    /// Manifests up to this step name the hosts of another pool.
    foreign_step: u64,
    /// The id of the pool that computed the last of those steps, and the step after which it began.
    #[serde(skip_serializing_if = "Option::is_none")]
    foreign_pool: Option<(String, u64)>,
}

impl Marks {
    /// Whether there is nothing to store.
    pub fn is_empty(&self) -> bool {
        *self == Self::default()
    }

    /// Adds the marks of another copy of the job.
    pub fn merge(&mut self, other: &Self) {
        self.inherit(other.inherited.clone());
    }

    /// Adds the marks that follow from the `findings` of the pool that saved `manifest`.
    pub fn add_findings(&mut self, manifest: &Manifest, findings: &BTreeMap<HostId, u32>) {
        self.inherit(self.suspects(manifest, |host| findings.get(host).copied().unwrap_or(0)));
    }

    /// For a job that leaves `pool` for another with `step` as its saved step. Its hosts stay behind.
    pub fn leave_pool(&mut self, pool: Option<&str>, step: u64) {
        if !self.is_foreign(step) {
            self.foreign_pool = pool.map(|pool| (pool.into(), self.foreign_step));
        }
        (self.accused, self.foreign_step) = (BTreeSet::new(), step);
    }

    /// If no other pool has trained the job since `pool` did, its contributors are that pool's hosts again.
    pub fn enter_pool(&mut self, pool: &str) {
        if let Some((_, step)) = self.foreign_pool.take_if(|(last, _)| last == pool) {
            self.foreign_step = step;
        }
    }

    /// The marks of a job that has only the steps up to `step` from this one.
    pub fn up_to(&self, step: u64) -> Self {
        let mut marks = Self { foreign_step: self.foreign_step.min(step), ..self.clone() };
        marks.inherited.retain(|it| it.last_step_before < step);
        marks.foreign_pool.take_if(|(_, began_after)| *began_after >= step);
        marks
    }

    pub(crate) fn inherit(&mut self, suspects: Vec<SuspectSteps>) {
        self.inherited = earliest_of_each_host([std::mem::take(&mut self.inherited), suspects].concat());
        self.inherited.truncate(INHERITED_MAX);
    }

    pub(crate) fn accuse(&mut self, hosts: &BTreeSet<HostId>) {
        let new = hosts.difference(&self.accused).take(ACCUSED_MAX.saturating_sub(self.accused.len()));
        self.accused.extend(Vec::from_iter(new.cloned()));
        // A host for which there is no room may have been there from the start.
        let others = hosts.difference(&self.accused);
        self.inherit(
            others.map(|host| SuspectSteps { host: host.to_string(), last_step_before: 0 }).collect(),
        );
    }

    pub(crate) fn add_accused_of(&mut self, other: &Self) {
        self.accused.extend(other.accused.iter().cloned());
    }

    pub(crate) fn accused(&self) -> &BTreeSet<HostId> {
        &self.accused
    }

    /// Whether the contributors in the manifest of `step` are hosts of another pool.
    pub fn is_foreign(&self, step: u64) -> bool {
        step <= self.foreign_step
    }

    /// The suspect steps up to that of `manifest`, the earliest first. `findings` counts the pool's against a host.
    pub(crate) fn suspects(
        &self,
        manifest: &Manifest,
        findings: impl Fn(&HostId) -> u32,
    ) -> Vec<SuspectSteps> {
        let found = (manifest.contributors.iter().filter(|_| !self.is_foreign(manifest.step)))
            .filter(|(host, joined)| findings(host) > joined.times_quarantined || self.accused.contains(host))
            .map(|(host, joined)| SuspectSteps {
                host: host.to_string(),
                last_step_before: joined.after_step,
            });
        earliest_of_each_host(found.chain(self.up_to(manifest.step).inherited).collect())
    }
}

fn earliest_of_each_host(mut suspects: Vec<SuspectSteps>) -> Vec<SuspectSteps> {
    let mut seen = BTreeSet::new();
    suspects.sort_by_key(|it| (it.last_step_before, it.host.clone()));
    suspects.retain(|it| seen.insert(it.host.clone()));
    suspects
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::saved::Contribution;

    use super::*;

    /// The steps before the marks at `step`, if h1 joined after step 7 with one finding against it and now has `findings`.
    fn marked(marks: &Marks, step: u64, findings: u32) -> Vec<u64> {
        let mut manifest = Manifest { step, ..Manifest::before_first_step(0, [0; 32].into()) };
        manifest
            .contributors
            .insert("h1".parse().unwrap(), Contribution { after_step: 7, times_quarantined: 1 });
        marks.suspects(&manifest, |_| findings).iter().map(|it| it.last_step_before).collect()
    }

    #[test]
    fn a_finding_marks_the_jobs_that_its_host_had_joined_in_this_pool() {
        let mut marks = Marks::default();
        assert_eq!([marked(&marks, 9, 1), marked(&marks, 9, 2)], [vec![], vec![7]]);
        marks.accuse(&["h1".parse().unwrap()].into());
        assert_eq!(marked(&marks, 9, 1), [7]);
        marks.leave_pool(None, 9);
        assert_eq!([marked(&marks, 9, 2), marked(&marks, 10, 2)], [vec![], vec![7]]);
    }

    #[test]
    fn a_pools_findings_count_again_for_a_job_that_returns_untrained() {
        let back_in_a = |step_in_b: u64, restored_at: u64| {
            let mut marks = Marks::default();
            for (from, to, step) in [("a", "b", 9), ("b", "c", step_in_b), ("c", "a", restored_at)] {
                marks = marks.up_to(step);
                marks.leave_pool(Some(from), step);
                marks.enter_pool(to);
            }
            marked(&marks, restored_at, 2)
        };
        assert_eq!([back_in_a(9, 9), back_in_a(9, 8), back_in_a(12, 12)], [vec![7], vec![7], vec![]]);
    }

    #[test]
    fn a_host_that_is_accused_after_many_others_still_marks_the_job() {
        let mut marks = Marks::default();
        marks.accuse(&(0..ACCUSED_MAX).map(|number| format!("x{number}").parse().unwrap()).collect());
        marks.accuse(&["h1".parse().unwrap()].into());
        assert_eq!(marked(&marks, 9, 1), [0]);
    }

    #[test]
    fn the_earliest_of_many_marks_stays_but_not_in_a_fork_from_before_it() {
        let mut marks = Marks::default();
        let mark = |step: u64| SuspectSteps { host: format!("x{step}"), last_step_before: step };
        marks.inherit((3..100).rev().map(mark).collect());
        assert_eq!(marked(&marks, 200, 1), [3, 4, 5]);
        assert_eq!([marked(&marks.up_to(4), 200, 1), marked(&marks.up_to(3), 200, 1)], [vec![3], vec![]]);
    }
}
