//! Each job's newest archived step, as the leader knows it, and when the next one is due.
//!
//! Invariants:
//! - The archive itself says when a job was last copied, so neither a restart nor a change of leader puts the next copy off.
//! - Asking what is known never touches the archive, which may hang.

use std::collections::BTreeMap;
use std::time::{Duration, SystemTime};

use tokio::sync::{Notify, watch};
use trimtab_checkpoint::JobId;
use trimtab_coordinator::{JobView, Leader};

use crate::catalog::Catalog;
use crate::lineage::{Lineage, has_job_file};
use crate::{Archive, ArchiveError, Archiver};

/// The promise is a step every six hours, and this leaves one of them for the copy.
const COPY_AFTER: Duration = Duration::from_secs(5 * 3600);
/// A job that ends within this time of its first save is copied only once.
const FIRST_COPY_AFTER: Duration = Duration::from_secs(20);

/// A job's newest step in the archive.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct NewestStep {
    /// Its number.
    pub step: u64,
    /// When its first index was written.
    pub archived_at: SystemTime,
}

impl Catalog {
    /// A store's clock that is ahead must not put the next copy off.
    pub fn dated(&self, lineage: Lineage, step: u64) -> NewestStep {
        let of_step = self.written_at.iter().filter(|(name, _)| (name.lineage, name.step) == (lineage, step));
        NewestStep { step, archived_at: of_step.map(|(_, &at)| at).fold(SystemTime::now(), SystemTime::min) }
    }
}

impl Archive {
    /// Passes over other runs under the job's id, and over steps that it has not saved, as after the restore of an earlier one.
    async fn newest_step(&self, job: &JobView) -> Result<Option<NewestStep>, ArchiveError> {
        let catalog = self.catalog(&job.id).await?;
        for &name in catalog.indices.keys().rev().filter(|name| name.step <= job.saved_step) {
            if let Some(index) = self.index(&catalog, name).await?
                && has_job_file(job, &index.submission)
                && index.submission.submitted_at == job.submission.submitted_at
            {
                return Ok(Some(catalog.dated(name.lineage, name.step)));
            }
        }
        Ok(None)
    }
}

/// What one term of this server has found or written. Another leader may have archived more before the next.
#[derive(Default)]
struct Term {
    leader: Option<Leader>,
    jobs: BTreeMap<JobId, Option<NewestStep>>,
}

impl Term {
    fn get(&self, leader: &Leader, id: &JobId) -> Option<Option<NewestStep>> {
        self.jobs.get(id).copied().filter(|_| self.is_of(leader))
    }

    fn is_of(&self, leader: &Leader) -> bool {
        self.leader.as_ref().is_some_and(|known| known.is_same_term(leader))
    }
}

#[derive(Default)]
pub(crate) struct NewestSteps {
    term: watch::Sender<Term>,
    /// Tells that somebody waits for a job to be looked up.
    pub wanted: Notify,
}

impl NewestSteps {
    /// Gives `None` until the job has been looked up.
    pub fn get(&self, leader: &Leader, id: &JobId) -> Option<Option<NewestStep>> {
        self.term.borrow().get(leader, id)
    }

    pub fn note(&self, leader: &Leader, id: &JobId, found: Option<NewestStep>) {
        self.term.send_modify(|term| {
            if !term.is_of(leader) {
                *term = Term { leader: Some(leader.clone()), jobs: BTreeMap::new() };
            }
            let known = term.jobs.entry(id.clone()).or_default();
            if found.map(|it| it.step) > known.map(|it| it.step) {
                *known = found;
            }
        });
    }

    /// Lets go of the term's state, which its leader keeps alive.
    pub fn forget(&self) {
        self.term.send_replace(Term::default());
    }
}

impl Archiver {
    /// The newest step that the archive is known to have of a job.
    pub fn newest_step(&self, leader: &Leader, id: &JobId) -> Option<NewestStep> {
        self.newest.get(leader, id).flatten()
    }

    /// Waits until this term has looked the job up, which a broken archive can prevent for ever.
    pub async fn await_look_up(&self, leader: &Leader, id: &JobId) {
        if self.newest.get(leader, id).is_none() {
            self.newest.wanted.notify_one();
            let _ = self.newest.term.subscribe().wait_for(|term| term.get(leader, id).is_some()).await;
        }
    }

    pub(crate) async fn look_up(&self, leader: &Leader, job: &JobView) -> Result<(), ArchiveError> {
        self.archive.check_marker().await?;
        self.newest.note(leader, &job.id, self.archive.newest_step(job).await?);
        Ok(())
    }
}

/// How long a job may have had steps of its own, if this server first saw one `seen_for` ago. One that is older than its term
/// counts from its submission, or leaders that all die young would never copy it.
pub(crate) fn trained_for(
    seen_for: Duration,
    submitted_at: SystemTime,
    term_began_at: SystemTime,
    now: SystemTime,
) -> Duration {
    let age = now.duration_since(submitted_at).ok().filter(|_| submitted_at < term_began_at);
    seen_for.max(age.unwrap_or_default())
}

/// Whether it is time to copy a job that has had steps of its own for `trained_for`.
pub(crate) fn is_copy_due(
    saved_step: u64,
    trained_for: Duration,
    newest: Option<NewestStep>,
    now: SystemTime,
) -> bool {
    newest.map_or(trained_for >= FIRST_COPY_AFTER, |NewestStep { step, archived_at }| {
        step < saved_step && archived_at + COPY_AFTER <= now
    })
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_new_leader_does_not_begin_the_wait_for_a_first_copy_again() {
        let at = |seconds| SystemTime::UNIX_EPOCH + Duration::from_secs(seconds);
        let is_due = |submitted, term_began| {
            let trained_for = trained_for(Duration::ZERO, at(submitted), at(term_began), at(100));
            is_copy_due(1, trained_for, None, at(100))
        };
        assert!(is_due(70, 99));
        assert!(!is_due(90, 99));
        // This one has waited in the queue of the same leader.
        assert!(!is_due(70, 60));
    }
}
