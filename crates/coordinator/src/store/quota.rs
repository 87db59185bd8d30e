//! How much of the metadata store each user's jobs take. No I/O.
//!
//! Invariants:
//! - Only a request that adds something is refused. A job that the pool has is always loaded, and can be stopped and deleted.
//! - What was removed counts for a while, because etcd keeps it until it has compacted.
//! - A job that may still run counts with the longest record that it can get, since no later write of that can be refused.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_metastore::budget::{JOBS_BYTES_MAX, footprint_bytes};

use crate::error::LeaderError;
use crate::record::{JobRecord, Submission};

const USER_BYTES_MAX: usize = 128 << 20;
/// A record with a short job file, the reason of a failure, its recoveries and a self-test takes less.
const RECORD_BYTES_MAX: usize = 32 << 10;
const COMPACTED_AFTER: Duration = Duration::from_secs(180);

/// What one job takes.
#[derive(Clone)]
pub(crate) struct Charge {
    user: String,
    record_bytes: usize,
    /// Its job file and its code.
    files_bytes: usize,
}

impl Charge {
    /// `file_bytes` is the length of the job file, if that is long.
    pub fn new(submission: &Submission, file_bytes: usize) -> Self {
        let code_bytes = submission.job.upload.as_ref().map_or(0, |upload| upload.code.encoded_bytes());
        let files = [file_bytes, code_bytes].into_iter().filter(|&bytes| bytes > 0);
        let files_bytes = files.map(footprint_bytes).sum();
        Self { user: submission.user.clone(), record_bytes: RECORD_BYTES_MAX, files_bytes }
    }

    fn bytes(&self) -> usize {
        self.record_bytes + self.files_bytes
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
            (None, JOBS_BYTES_MAX, "the jobs of all users"),
        ];
        for (user, bytes_max, whose) in limits {
            let bytes = |it: &Charge| if user.is_none_or(|user| *user == it.user) { it.bytes() } else { 0 };
            let kept: usize = self.kept.values().map(bytes).sum();
            let added = new.bytes().saturating_sub(self.kept.get(id).map_or(0, bytes));
            if added > 0 && kept + added > bytes_max {
                return Err(LeaderError::Conflict(format!(
                    "{whose} may take {} MiB of the metadata store, with their job files and code; `trimtab delete` some \
                     that have ended",
                    bytes_max >> 20
                )));
            }
            let recent = self.removed.iter().filter(|(at, _)| at.elapsed() < COMPACTED_AFTER);
            let recent: usize = recent.map(|(_, it)| bytes(it)).sum();
            // A user's share holds what they keep, and as much again. The pool's must hold both, and a file is written whole.
            let is_full = user.is_none() && recent > 0 && kept + recent + new.bytes() > bytes_max;
            if recent > bytes_max || is_full {
                return Err(LeaderError::Unavailable(format!(
                    "the metadata store still holds {} MiB that {whose} have replaced or deleted; try again in three minutes",
                    recent.div_ceil(1 << 20)
                )));
            }
        }
        Ok(())
    }

    /// Notes the length of the job's record as it is stored. Once the job can never run again, it counts with that.
    pub fn measure(&mut self, id: &JobId, record: &JobRecord, stored_bytes: usize) {
        if let Some(charge) = self.kept.get_mut(id) {
            charge.record_bytes =
                footprint_bytes(stored_bytes).max(if record.is_final() { 0 } else { RECORD_BYTES_MAX });
        }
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
    use crate::record::DesiredState;

    fn charge(user: &str, mib: usize) -> Charge {
        Charge { user: user.into(), record_bytes: 0, files_bytes: mib << 20 }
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

    #[tokio::test(start_paused = true)]
    async fn what_all_users_keep_and_what_they_have_replaced_fit_into_one_share() {
        let (mut quota, mut written_mib) = (Quota::default(), 0);
        for user in ["a", "b", "c", "d", "e", "f"].repeat(2) {
            if quota.check(&user.parse().unwrap(), &charge(user, 100)).is_ok() {
                quota.replace(&user.parse().unwrap(), Some(charge(user, 100)));
                written_mib += 100;
            }
        }
        assert_eq!(written_mib, 700);
        tokio::time::advance(COMPACTED_AFTER).await;
        quota.check(&"f".parse().unwrap(), &charge("f", 100)).unwrap();
    }

    fn new_record() -> JobRecord {
        let spec = trimtab_job::JobSpec::parse("steps = 1\ndata.path = 'data'", &[]).unwrap();
        let job = trimtab_job::Job { spec, vocab: 256, data_digest: blake3::hash(b""), upload: None };
        JobRecord::new(Submission::new("ada", job.into(), 0.0))
    }

    /// What a new job counts as once it has this `record`, and the record's length.
    fn count(quota: &mut Quota, id: &JobId, record: &JobRecord) -> (usize, usize) {
        let stored_bytes = trimtab_metastore::encode(record).len();
        quota.replace(id, Some(Charge::new(&record.submission, 0)));
        quota.measure(id, record, stored_bytes);
        (quota.kept[id].bytes(), stored_bytes)
    }

    #[test]
    fn a_job_counts_from_the_start_with_the_longest_record_that_it_can_get() {
        let (mut quota, id, mut record) = (Quota::default(), "job".parse().unwrap(), new_record());
        let (admitted_bytes, _) = count(&mut quota, &id, &record);
        let text = || "\u{1}".repeat(10_000);
        let recovery = crate::Recovery {
            step: 1,
            at: 0.1,
            cause: text(),
            seconds: 0.1,
            serving_seconds: None,
            hosts: 1,
            interrupted_step: Some(u64::MAX),
        };
        record.recoveries = vec![recovery; crate::state::jobs::recoveries::STORED_MAX].into();
        let platform = text()[..1000].into();
        record.submission.reference = Some(trimtab_job::SelfTest { platform, digest: blake3::hash(b"") });
        let failed = record.with_desired_state(DesiredState::Fail(text())).bounded();
        let (counted_bytes, stored_bytes) = count(&mut quota, &id, &failed);
        assert!(
            stored_bytes + (8 << 10) < admitted_bytes && counted_bytes == admitted_bytes,
            "{stored_bytes}"
        );

        let (counted_bytes, stored_bytes) =
            count(&mut quota, &id, &failed.with_desired_state(DesiredState::Delete).bounded());
        assert!(stored_bytes < counted_bytes && counted_bytes < 4 << 10, "{stored_bytes}, {counted_bytes}");
    }

    #[tokio::test(start_paused = true)]
    #[should_panic(expected = "deleted jobs keep their room for good")]
    async fn a_user_who_has_deleted_all_their_jobs_may_submit_another() {
        let (mut quota, record) = (Quota::default(), new_record());
        let deleted = record.with_desired_state(DesiredState::Delete);
        for number in 0..50_000 {
            count(&mut quota, &format!("job{number}").parse().unwrap(), &deleted);
        }
        tokio::time::advance(1000 * COMPACTED_AFTER).await;
        let outcome = quota.check(&"new".parse().unwrap(), &Charge::new(&record.submission, 0));
        assert!(outcome.is_ok(), "deleted jobs keep their room for good");
    }
}
