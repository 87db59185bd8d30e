//! Which job an id means, and which uid a new job gets. See [`JobId`].
//!
//! Invariants:
//! - No job gets a uid under which another may have written a step.
//! - The uid depends only on the id and on the register, so a request that is repeated finds the job that it made.
//! - An id means the latest job that has had it. If an earlier one is in the pool too, it means neither.

use trimtab_checkpoint::JobId;

use crate::error::LeaderError;
use crate::state::State;

impl State {
    /// Whether this is the uid of a job that the pool has lost.
    pub fn is_spent(&self, uid: &JobId) -> bool {
        !self.jobs.contains_key(uid) && self.register.proposed(uid).is_none() && self.register.has_used(uid)
    }

    /// `uid` itself, or else that of the job which takes the lost one's place.
    pub fn unspent_uid(&self, uid: &JobId) -> JobId {
        let mut uid = uid.clone();
        while self.is_spent(&uid) {
            uid = uid.successor();
        }
        uid
    }

    /// The job that the id of `uid` means.
    pub fn holder_of_id(&self, uid: &JobId) -> Result<JobId, LeaderError> {
        let (first, successors) = (uid.first(), self.jobs.range(uid.successors_of_first()));
        let known = successors.clone().map(|(uid, _)| uid).chain(self.register.successors(uid));
        let Some(latest) = known.max_by_key(|uid| uid.number()) else { return Ok(first) };
        let mut namesakes = self.jobs.get_key_value(&first).into_iter().chain(successors);
        match namesakes.find(|(uid, it)| *uid != latest && !it.record.submission.desired_state.is_deleted()) {
            None => Ok(latest.clone()),
            Some((earlier, _)) => Err(LeaderError::Conflict(format!(
                "two jobs have had the id {first}, and the one that was lost has returned; give {} for that one, or {}",
                earlier.numbered(),
                latest.numbered()
            ))),
        }
    }

    /// What users call the job `uid`.
    pub fn shown_id(&self, uid: &JobId) -> String {
        if self.holder_of_id(uid).as_ref() == Ok(uid) { uid.first().to_string() } else { uid.numbered() }
    }
}
