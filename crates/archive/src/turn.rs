//! A server's updates of one job take turns, with each other and with the job's deletion.
//!
//! Invariant: a turn lasts until every write that was begun in it has ended. An update looks the job up in its turn, so after a
//! deletion that has had a turn, this server writes nothing of the job.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};

use tokio::sync::{Mutex, OwnedMutexGuard};
use trimtab_checkpoint::JobId;

/// While this or a clone of it lives, nothing else in this server writes the job to the archive.
#[derive(Clone)]
pub struct Turn(#[expect(dead_code, reason = "only its lifetime matters")] Arc<OwnedMutexGuard<()>>);

#[derive(Default)]
pub(crate) struct Turns(parking_lot::Mutex<BTreeMap<JobId, Weak<Mutex<()>>>>);

impl Turns {
    pub async fn take(&self, id: &JobId) -> Turn {
        Turn(self.lock_of(id).lock_owned().await.into())
    }

    pub fn take_if_free(&self, id: &JobId) -> Option<Turn> {
        Some(Turn(self.lock_of(id).try_lock_owned().ok()?.into()))
    }

    fn lock_of(&self, id: &JobId) -> Arc<Mutex<()>> {
        let mut locks = self.0.lock();
        locks.retain(|_, lock| lock.strong_count() > 0);
        let lock = locks.get(id).and_then(Weak::upgrade).unwrap_or_default();
        locks.insert(id.clone(), Arc::downgrade(&lock));
        lock
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use trimtab_checkpoint::files::{File, Kind};

    use super::*;
    use crate::Archive;

    #[tokio::test(start_paused = true)]
    async fn a_turn_lasts_until_a_write_that_was_given_up_has_ended() {
        let slow = ThrottleConfig { wait_put_per_call: Duration::from_secs(9), ..Default::default() };
        let archive = Archive::on("memory", ThrottledStore::new(InMemory::new(), slow));
        let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "weights".into());
        let (turns, id) = (Turns::default(), file.id());
        let update = async {
            let archive = Archive { turn: Some(turns.take(&id.job).await), ..archive.clone() };
            archive.write(id, file.bytes().clone()).await
        };
        assert!(tokio::time::timeout(Duration::from_secs(1), update).await.is_err());
        assert!(turns.take_if_free(&id.job).is_none());
        turns.take(&id.job).await;
        assert!(archive.read(id).await.is_ok());
    }
}
