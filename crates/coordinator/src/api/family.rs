//! A job, its forks and theirs share steps, so what one of them has found against a host marks them all.
//!
//! Invariants:
//! - An accusation lies only in the record of the job that made it, and of later forks. It stays there when that job is deleted.
//! - A job's own code can accuse any host, so an accusation reaches only its owner's jobs and the forks of those.

use std::collections::BTreeMap;

use trimtab_checkpoint::JobId;

use crate::state::JobEntry;
use crate::{Marks, Submission, SuspectSteps};

type Jobs = BTreeMap<JobId, JobEntry>;

/// The marks of the job `id`, with the hosts that its family has accused, and those that its initial weights name.
pub(super) fn marks_of(jobs: &Jobs, id: &JobId) -> Marks {
    let submission = |id: &JobId| &jobs[id].record.submission;
    let mut marks = submission(id).marks.clone();
    let of_base = submission(id).job.spec.base.iter().flat_map(|base| base.suspect_hosts());
    marks.inherit(of_base.map(|host| SuspectSteps::of_initial_weights(&host)).collect());
    for (accuser, entry) in jobs.iter().filter(|(_, it)| !it.record.submission.marks.accused().is_empty()) {
        let (ours, theirs) = (descent(jobs, id), &entry.record.submission);
        if ours.last() == descent(jobs, accuser).last()
            && ours.iter().any(|it| submission(it).user == theirs.user)
        {
            marks.add_accused_of(&theirs.marks);
        }
    }
    marks
}

/// The job `id`, its parent, and so on.
fn descent<'a>(jobs: &'a Jobs, id: &'a JobId) -> Vec<&'a JobId> {
    let (mut line, mut next) = (Vec::new(), Some(id));
    while let Some(id) = next.filter(|id| !line.contains(id)) {
        line.push(id);
        next = parent(jobs, &jobs[id].record.submission);
    }
    line
}

/// A fork names its parent by an id, which later jobs may have taken over.
fn parent<'a>(jobs: &'a Jobs, fork: &Submission) -> Option<&'a JobId> {
    let name = fork.parent_id()?;
    let uid = JobId::from_numbered(name).ok()?;
    if uid.first().as_str() != name {
        return jobs.get_key_value(&uid).map(|(id, _)| id);
    }
    let alike = jobs.range(&uid..).take_while(|(id, _)| id.as_str().starts_with(name));
    let namesakes = alike.filter(|(id, _)| id.first() == uid);
    let earlier = namesakes.clone().filter(|(_, it)| it.record.submission.submitted_at <= fork.submitted_at);
    // The clocks of two leaders may differ.
    let found = earlier.max_by_key(|(id, _)| id.number()).or(namesakes.min_by_key(|(id, _)| id.number()));
    found.map(|(id, _)| id)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use trimtab_job::ForkPoint;

    use super::*;
    use crate::DesiredState;
    use crate::record::tests::record_at;

    /// Each job with its owner and its parent, in the order in which they were made.
    const JOBS: [(&str, &str, Option<&str>); 8] = [
        ("x", "ada", None),
        ("child", "ada", Some("x")),
        ("grandchild", "ada", Some("child")),
        ("foreign", "bo", Some("x")),
        ("x-other", "ada", None),
        ("x~2", "ada", None),
        ("of-the-second", "ada", Some("x")),
        ("late", "ada", Some("x~1")),
    ];

    /// The jobs against which an accusation in `accuser` counts, once the jobs `deleted` are gone.
    fn reached_from(accuser: &str, deleted: &[&str]) -> Vec<&'static str> {
        let (mut jobs, first) = (Jobs::new(), record_at(7));
        for ((id, user, parent), at) in JOBS.into_iter().zip(0..) {
            let mut record = first.clone();
            (record.submission.user, record.submission.submitted_at) = (user.into(), f64::from(at));
            Arc::make_mut(&mut record.submission.job).spec.fork =
                parent.map(|job| ForkPoint { job: job.into(), step: 5 });
            if id == accuser {
                record = record.fenced_and_accusing(&["h1".parse().unwrap()].into());
            }
            if deleted.contains(&id) {
                record = record.with_desired_state(DesiredState::Delete);
            }
            jobs.insert(id.parse().unwrap(), JobEntry::new(record));
        }
        let is_reached = |id: &&str| !marks_of(&jobs, &id.parse().unwrap()).accused().is_empty();
        JOBS.iter().map(|it| it.0).filter(is_reached).collect()
    }

    #[test]
    fn an_accusation_reaches_the_whole_family_whichever_jobs_were_deleted() {
        for accuser in ["x", "child", "grandchild"] {
            for deleted in [&[][..], &["x", "child", "grandchild"]] {
                assert_eq!(reached_from(accuser, deleted), ["x", "child", "grandchild", "foreign", "late"]);
            }
        }
        assert_eq!(reached_from("x~2", &["x"]), ["x~2", "of-the-second"]);
    }

    #[test]
    fn another_users_fork_cannot_mark_its_parent() {
        assert_eq!(reached_from("foreign", &[]), ["foreign"]);
    }
}
