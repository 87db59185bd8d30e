//! The accusations that count against a job: those of the relatives that its ids lead to, and those of its [`Family`], which
//! holds across the archive too. A fork of an earlier release has only the ids.
//!
//! Invariant: no job passes as sound while the record of a relative may be missing or old.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::{HostId, JobId};

use crate::api::family;
use crate::error::LeaderError;
use crate::state::{JobEntry, State};
use crate::{Family, Marks, Submission};

type Jobs = BTreeMap<JobId, JobEntry>;

/// The marks of the job `id`, with the hosts that its relatives have accused.
pub(super) fn marks_of(State { jobs, register, .. }: &State, id: &JobId) -> Result<Marks, LeaderError> {
    let may_accuse_unseen = |other: &JobId| match jobs.get(other) {
        Some(JobEntry { record, live }) => {
            !live.is_current
                && register.lost_order(other, record).is_some()
                && may_be_akin(&record.submission, &jobs[id].record.submission)
        }
        None => !register.is_settled(),
    };
    if register.listed_jobs().present().any(may_accuse_unseen) {
        return Err(LeaderError::Unavailable(
            "the metadata store is being rebuilt, and a job that may have found a faulty host is not back yet".into(),
        ));
    }
    Ok(known_marks(jobs, id))
}

fn may_be_akin(one: &Submission, other: &Submission) -> bool {
    let names_no_family = |it: &Submission| it.family.is_none() && it.parent_id().is_some();
    Family::of(one).is_akin(&Family::of(other)) || names_no_family(one) || names_no_family(other)
}

fn known_marks(jobs: &Jobs, id: &JobId) -> Marks {
    let mut marks = family::marks_of(jobs, id);
    let ours = BTreeSet::from_iter(Family::of(&jobs[id].record.submission).accusers());
    accusers(jobs)
        .filter(|(name, _)| ours.contains(name))
        .for_each(|(_, theirs)| marks.add_accused_of(theirs));
    marks
}

/// Each accused host, with the name of its accuser.
pub(super) fn all(jobs: &Jobs) -> BTreeSet<(HostId, String)> {
    let hosts = |(name, marks): (String, &Marks)| {
        Vec::from_iter(marks.accused().iter().map(|host| (host.clone(), name.clone())))
    };
    accusers(jobs).flat_map(hosts).collect()
}

fn accusers(jobs: &Jobs) -> impl Iterator<Item = (String, &Marks)> {
    let accusing = jobs.values().map(|it| &it.record.submission).filter(|it| !it.marks.accused().is_empty());
    accusing.map(|it| (Family::of(it).accuser(&it.user), &it.marks))
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::record::JobRecord;
    use crate::record::tests::record_at;

    #[test]
    fn an_accusation_passes_between_restored_jobs_whatever_their_ids() {
        let first = record_at(7);
        let mut fork = first.clone();
        fork.submission.submitted_at = 1.0;
        let stranger = JobRecord {
            submission: Submission { submitted_at: 2.0, ..first.submission.clone() },
            ..fork.clone()
        };
        fork.submission.family = Some(Family::of(&first.submission));
        let records = [("x", &first), ("x-again", &first), ("fork-again", &fork), ("stranger", &stranger)];
        for (accuser, _) in &records[..3] {
            let entry = |(id, record): (&str, &JobRecord)| {
                let hosts = BTreeSet::from_iter((id == *accuser).then(|| "h1".parse().unwrap()));
                (id.parse().unwrap(), JobEntry::new(record.fenced_and_accusing(&hosts)))
            };
            let jobs = Jobs::from(records.map(entry));
            let reached =
                records.map(|(id, _)| !known_marks(&jobs, &id.parse().unwrap()).accused().is_empty());
            assert_eq!(reached, [true, true, true, false]);
        }
    }
}
