//! A pass of the repairer may compute for a long time.

use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::SeqCst};

use async_trait::async_trait;
use trimtab_metastore::{Entry, MetaStoreError};

use super::*;

/// Only the repairer reads the record of a job that is done. That read stands in for a computation, which lasts until the
/// lease has been renewed twice.
struct Computing {
    store: Embedded,
    renewals: AtomicU64,
    is_armed: AtomicBool,
    was_renewed: watch::Sender<Option<bool>>,
}

#[async_trait]
impl MetaStore for Computing {
    async fn get(&self, key: &str) -> Result<Option<Entry>, MetaStoreError> {
        if key.starts_with("jobs/") && self.is_armed.swap(false, SeqCst) {
            let (began, before) = (std::time::Instant::now(), self.renewals.load(SeqCst));
            let was_renewed = || self.renewals.load(SeqCst) >= before + 2;
            while !was_renewed() && began.elapsed() < Duration::from_secs(60) {
                std::thread::sleep(Duration::from_millis(10));
            }
            self.was_renewed.send_replace(Some(was_renewed()));
        }
        self.store.get(key).await
    }

    async fn list(&self, prefix: &str) -> Result<Vec<(String, Entry)>, MetaStoreError> {
        self.store.list(prefix).await
    }

    async fn swap(&self, key: &str, old: Option<&[u8]>, new: Option<&[u8]>) -> Result<bool, MetaStoreError> {
        self.renewals.fetch_add(u64::from(key == "leader"), SeqCst);
        self.store.swap(key, old, new).await
    }
}

/// N848.
#[tokio::test(flavor = "multi_thread")]
async fn the_lease_is_renewed_while_the_repairer_computes() {
    let mut cluster = Cluster::new();
    let (was_renewed, mut outcome) = watch::channel(None);
    let store = Embedded::open(&cluster.folder.path().join("store")).unwrap();
    let store = Arc::new(Computing { store, renewals: 0.into(), is_armed: false.into(), was_renewed });
    let leader = cluster.start_on(store.clone(), &[0, 1]).await;
    leader.submit(&id(), "ada", cluster.job(0)).await.unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    store.is_armed.store(true, SeqCst);
    // This write comes after the arming, however slow the machine is, and the repairer reads it back.
    leader.set_desired_state(&id(), DesiredState::Delete).await.unwrap();
    let outcome = tokio::time::timeout(TIMEOUT, outcome.wait_for(Option::is_some)).await;
    assert_eq!(*outcome.unwrap().unwrap(), Some(true));
}
