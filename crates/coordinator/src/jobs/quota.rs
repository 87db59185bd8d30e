//! How much of the metadata store each user's jobs take. No I/O.
//!
//! Invariants:
//! - Only a request that adds something is refused. A job that the pool has is always loaded, and can be stopped and deleted.
//! - What was removed counts for a while, because etcd keeps it until it has compacted.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;

use crate::api::leader::LeaderError;
use crate::record::{DesiredState, Submission};

const USER_BYTES_MAX: usize = 128 << 20;
/// etcd's default quota is 2 GiB, and must also hold two minutes of commits.
const POOL_BYTES_MAX: usize = 768 << 20;
/// What a job's record and log count as.
const RECORD_BYTES: usize = 8 << 10;
const DELETED_RECORD_BYTES: usize = 1 << 10;
const COMPACTED_AFTER: Duration = Duration::from_secs(180);

/// What one job takes.
#[derive(Clone)]
pub(crate) struct Charge {
    user: String,
    bytes: usize,
}

impl Charge {
    /// `file_bytes` is the length of the job file, if that is long.
    pub fn new(submission: &Submission, file_bytes: usize) -> Self {
        let code_bytes = submission.job.upload.as_ref().map_or(0, |upload| upload.code.encoded_bytes());
        let bytes = match submission.desired_state {
            DesiredState::Delete => DELETED_RECORD_BYTES,
            _ => RECORD_BYTES + file_bytes + code_bytes,
        };
        Self { user: submission.user.clone(), bytes }
    }
}

#[derive(Default)]
pub(crate) struct Quota {
    kept: BTreeMap<JobId, Charge>,
    /// Oldest first.
    removed: VecDeque<(Instant, Charge)>,
}

impl Quota {
    /// Fails unless the store has room for `new` in place of what the job takes now.
    pub fn check(&self, id: &JobId, new: &Charge) -> Result<(), LeaderError> {
        let limits = [
            (Some(&new.user), USER_BYTES_MAX, "one user's jobs"),
            (None, POOL_BYTES_MAX, "the jobs of all users"),
        ];
        for (user, bytes_max, whose) in limits {
            let bytes = |it: &Charge| if user.is_none_or(|user| *user == it.user) { it.bytes } else { 0 };
            let kept: usize = self.kept.values().map(bytes).sum();
            let added = new.bytes.saturating_sub(self.kept.get(id).map_or(0, bytes));
            if added > 0 && kept + added > bytes_max {
                return Err(LeaderError::Conflict(format!(
                    "{whose} may take {} MiB of the metadata store, with their job files and code; `trimtab delete` some \
                     that have ended",
                    bytes_max >> 20
                )));
            }
            let recent = self.removed.iter().filter(|(at, _)| at.elapsed() < COMPACTED_AFTER);
            if recent.map(|(_, it)| bytes(it)).sum::<usize>() > bytes_max {
                return Err(LeaderError::Unavailable(format!(
                    "the metadata store still holds {} MiB that {whose} have replaced or deleted; try again in three minutes",
                    bytes_max >> 20
                )));
            }
        }
        Ok(())
    }

    /// Notes what the job takes from now on, and returns what it took.
    pub fn replace(&mut self, id: &JobId, new: Option<Charge>) -> Option<Charge> {
        let old = match new {
            Some(new) => self.kept.insert(id.clone(), new),
            None => self.kept.remove(id),
        };
        while self.removed.front().is_some_and(|(at, _)| at.elapsed() >= COMPACTED_AFTER) {
            self.removed.pop_front();
        }
        self.removed.extend(old.clone().map(|old| (Instant::now(), old)));
        old
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn charge(user: &str, mib: usize) -> Charge {
        Charge { user: user.into(), bytes: mib << 20 }
    }

    #[tokio::test(start_paused = true)]
    async fn replacing_a_job_over_and_over_waits_for_compaction_and_holds_up_nobody_else() {
        let (mut quota, id) = (Quota::default(), "job".parse().unwrap());
        while quota.check(&id, &charge("ada", 1)).is_ok() {
            quota.replace(&id, Some(charge("ada", 1)));
            assert!(quota.removed.len() < 200);
        }
        assert!(matches!(quota.check(&id, &charge("ada", 1)), Err(LeaderError::Unavailable(_))));
        quota.check(&"other".parse().unwrap(), &charge("bo", 1)).unwrap();
        tokio::time::advance(COMPACTED_AFTER).await;
        quota.check(&id, &charge("ada", 1)).unwrap();
    }

    #[test]
    fn many_users_cannot_fill_the_store_together() {
        let mut quota = Quota::default();
        for user in ["a", "b", "c", "d", "e", "f"] {
            quota.check(&user.parse().unwrap(), &charge(user, 128)).unwrap();
            quota.replace(&user.parse().unwrap(), Some(charge(user, 128)));
        }
        assert!(quota.check(&"g".parse().unwrap(), &charge("g", 1)).is_err());
    }
}
