//! Charges an order that adds files by itself, such as more copies, to its user's bound on disk. The scheduler never sees those.
//!
//! Invariant: the room is taken before the order changes anything, and until an inventory has counted its files.

use std::collections::BTreeMap;

use parking_lot::Mutex;
use tokio::time::Instant;
use trimtab_checkpoint::JobId;

use crate::api::leader::Leader;
use crate::error::LeaderError;
use crate::scheduler::disk_bounds::Bound;

pub(super) type Promises = Mutex<BTreeMap<JobId, Promise>>;

pub(super) struct Promise {
    user: String,
    /// What the job will take in all.
    bytes: u64,
    /// `None` while its order is under way.
    ended_at: Option<Instant>,
}

/// Lives while the order is under way.
pub(super) struct TakenRoom<'a>(&'a Promises, JobId);

impl Drop for TakenRoom<'_> {
    fn drop(&mut self) {
        self.0.lock().entry(self.1.clone()).and_modify(|promise| promise.ended_at = Some(Instant::now()));
    }
}

impl Leader {
    /// Fails unless `user` has the room for job `id` to take so much more.
    pub(super) fn take_room(
        &self,
        id: &JobId,
        user: &str,
        added_bytes: u64,
    ) -> Result<Option<TakenRoom<'_>>, LeaderError> {
        if added_bytes == 0 {
            return Ok(None);
        }
        let (mut promises, state) = (self.promises.lock(), self.term.state());
        let is_uncounted =
            |id: &JobId, ended_at| state.jobs.get(id).is_some_and(|it| it.live.stored.counted_at <= ended_at);
        promises.retain(|id, it| it.ended_at.is_none() || is_uncounted(id, it.ended_at));
        let disk = state.disk_census().of_user(user);
        let Some(bound) = Bound::of(state.register.sharing.limits(user), disk) else { return Ok(None) };
        let charged_bytes = |id: &JobId| state.jobs.get(id).map_or(0, |entry| entry.charged_bytes());
        let promised_bytes =
            |id: &JobId| promises.get(id).map_or(0, |it| it.bytes.saturating_sub(charged_bytes(id)));
        // An attempt that is still under way is this very order.
        let counts = |other: &JobId, it: &Promise| it.user == user && (other != id || it.ended_at.is_some());
        let uncounted =
            promises.iter().filter(|(other, it)| counts(other, it)).map(|(other, _)| promised_bytes(other));
        let needed_bytes = uncounted.fold(disk.user_bytes.saturating_add(added_bytes), u64::saturating_add);
        if let Some(reason) = bound.refusal(needed_bytes) {
            return Err(LeaderError::Conflict(reason.to_string()));
        }
        let earlier_bytes = promises.get(id).filter(|it| counts(id, it)).map_or(0, |_| promised_bytes(id));
        let bytes = charged_bytes(id).saturating_add(earlier_bytes).saturating_add(added_bytes);
        promises.insert(id.clone(), Promise { user: user.into(), bytes, ended_at: None });
        Ok(Some(TakenRoom(&self.promises, id.clone())))
    }

    /// What the disks' free space will soon gain, because jobs have been deleted.
    pub fn bytes_being_freed(&self) -> u64 {
        self.term.state().bytes_being_freed()
    }
}

/// The copies that a job gains. Every job is due a second one, whatever its user has.
pub(super) fn added_copies(old: usize, new: usize) -> u64 {
    new.saturating_sub(old.max(2)) as u64
}
