//! Hosts whose heartbeats go on while their work does not.

use std::{
    io,
    ops::Range,
    sync::atomic::{AtomicBool, Ordering::Relaxed},
};

use bytes::Bytes;
use trimtab_checkpoint::files::{Disk, DiskEntry};

use super::*;

#[tokio::test(flavor = "multi_thread")]
async fn a_job_goes_on_without_a_host_whose_computation_hangs() {
    let mut cluster = Cluster::new();
    let leader = cluster.start_without_store(&[0, 1]).await;
    // The compute thread reads this clock in every step.
    let never = || loop {
        std::thread::park();
    };
    cluster.start_odd_host(2, |config| config.machine.clocks.process = never).await;
    until(async || leader.hosts().len() == 3).await;
    leader.submit(&id(), "ada", cluster.job(0)).await.unwrap();

    let view = job_when(&leader, |view| view.state == JobState::Done).await;
    assert!(view.recoveries[0].cause.contains("on h2, the computation is blocked"), "{:?}", view.recoveries);
}

/// Panics at the first shard that it is given.
struct Treacherous(LocalDisk, AtomicBool);

#[async_trait::async_trait]
impl Disk for Treacherous {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        assert!(!name.contains(".shard") || self.1.swap(true, Relaxed), "a planted panic");
        self.0.write(name, bytes).await
    }
    async fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name).await
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).await
    }
    async fn sync_folder(&self) -> io::Result<()> {
        self.0.sync_folder().await
    }
    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.0.read(name, range).await
    }
    async fn remove(&self, name: &str) -> io::Result<()> {
        self.0.remove(name).await
    }
    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        self.0.list().await
    }
    async fn free_bytes(&self) -> io::Result<u64> {
        self.0.free_bytes().await
    }
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_on_one_host_outlives_a_panic_in_its_saver() {
    let mut cluster = Cluster::new();
    let leader = cluster.start_without_store(&[]).await;
    let disk = Arc::new(Treacherous(LocalDisk::new(cluster.disk(0)), false.into()));
    cluster.start_odd_host(0, |config| config.disk = disk).await;
    let mut job = cluster.job(0);
    (job.spec.hosts, job.spec.save.copies) = (Some(1), 1);
    leader.submit(&id(), "ada", job).await.unwrap();

    let view = job_when(&leader, |view| view.state == JobState::Done).await;
    assert!(view.recoveries[0].cause.contains("crashed"), "{:?}", view.recoveries);
}

/// A pool reads only small data sets whole when it admits a job. Here nothing has read any of it.
#[tokio::test(flavor = "multi_thread")]
async fn no_step_is_saved_from_data_that_changed_after_the_job_was_bound() {
    let mut cluster = Cluster::new();
    let job = cluster.job(0);
    let tokens = job.spec.data.path.join("text.tokens");
    let mut bytes = std::fs::read(&tokens).unwrap();
    bytes.iter_mut().step_by(4096).for_each(|byte| *byte ^= 1);
    std::fs::write(tokens, bytes).unwrap();
    let leader = cluster.start_without_store(&[0, 1]).await;
    leader.submit(&id(), "ada", job).await.unwrap();

    let is_refused = |view: &JobView| view.reason.as_ref().is_some_and(|why| why.contains("has changed"));
    assert_eq!(job_when(&leader, |view| is_refused(view) || view.saved_step > 0).await.saved_step, 0);
}
