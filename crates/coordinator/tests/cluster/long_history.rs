//! A job whose records are sealed every few steps: reading, forking, spreading and repairing them, and full disks.

use std::os::unix::fs::MetadataExt;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::Relaxed};
use std::{io, ops::Range};

use async_trait::async_trait;
use bytes::Bytes;
use trimtab_checkpoint::files::{Disk, DiskEntry};
use trimtab_history::timeline::{Span, Summary};

use super::*;

const SEAL_BYTES: u64 = 24 << 10;

impl Cluster {
    async fn start_sealing_host(&mut self, index: usize, change: impl FnOnce(&mut HostConfig)) {
        self.start_odd_host(index, |config| {
            config.machine.seal_bytes = SEAL_BYTES;
            change(config);
        })
        .await;
    }

    fn long_job(&self, steps: u64) -> Job {
        let mut job = self.job(0);
        (job.spec.steps, job.spec.save.keep_every, job.spec.save.every) = (steps, 0, 4);
        (job.spec.tokens_per_step, job.spec.balance.capacity_factor, job.spec.eval.tokens) =
            (32.into(), f64::INFINITY, 16);
        job
    }

    /// The bytes of records on a host, where links count once.
    fn record_bytes(&self, host: usize) -> u64 {
        let records =
            self.files(host).into_iter().filter(|path| path.extension().is_some_and(|it| it == "records"));
        let lengths = records.filter_map(|path| path.metadata().ok()).map(|file| (file.ino(), file.len()));
        BTreeMap::from_iter(lengths).into_values().sum()
    }
}

fn is_safe(view: &JobView) -> bool {
    view.copies.as_ref().is_some_and(|copies| copies.files_short == 0)
}

async fn fork(leader: &Leader, name: &str, step: u64) -> JobId {
    let name: JobId = name.parse().unwrap();
    let fork = leader.begin_fork(&id(), Some(step), &name).await.unwrap();
    let open =
        |path: &std::path::Path| trimtab_data::Dataset::open(path).map_err(trimtab_job::JobError::from);
    let job = fork.parent.fork(fork.point.clone(), &[format!("steps={step}")], open).unwrap();
    fork.finish("ada", job).await.unwrap();
    name
}

#[tokio::test(flavor = "multi_thread")]
async fn sealed_records_are_spread_and_read_back_in_every_way() {
    let mut cluster = Cluster::new();
    let mut job = cluster.long_job(400);
    job.spec.save.keep_every = 110;
    let leader = cluster.start("store", &[]).await;
    for host in 0..4 {
        cluster.start_sealing_host(host, |_| ()).await;
    }
    leader.submit(&id(), "ada", job).await.unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    let from_memory = leader.steps(&id(), 301, 100).await.unwrap();
    until(async || {
        let bytes = Vec::from_iter((0..4).map(|host| cluster.record_bytes(host)));
        bytes.iter().all(|&held| 3 * held < bytes.iter().sum())
    })
    .await;

    let leader = cluster.start_without_store(&[0, 1, 2, 3]).await;
    let records = leader.steps(&id(), 1, 1000).await.unwrap();
    assert_eq!(records[300..], from_memory);
    until(async || leader.verify(&id()).await.unwrap().problems.is_empty()).await;
    assert_eq!(leader.verify_steps(&id(), 150..=170).await.unwrap().history, [150, 170]);

    for names in ["loss,hosts", "loss,layers"] {
        let (fields, mut read) = (names.parse().unwrap(), Vec::new());
        while read.len() < 390 {
            read.extend(
                leader.fields(&id(), 7 + read.len() as u64, 390 - read.len(), &fields).await.unwrap(),
            );
        }
        let expected =
            records[6..396].iter().map(|it| fields.select(&serde_json::to_vec(it).unwrap()).unwrap());
        assert!(read.iter().map(ToString::to_string).eq(expected.map(|it| it.to_string())));
    }

    let peaks = |summary: Summary| {
        let points = summary.timeline(0).points;
        (points.len(), points.iter().map(|point| point.gradient_norm_peak).fold(0.0, f32::max))
    };
    let mut exact = Summary::starting_at(3);
    records[2..].iter().for_each(|record| exact.push(Span::of(record)));
    let (mut points_before, peak) = peaks(exact);
    for steps_per_span_max in [5, 100] {
        let mut summary = Summary::starting_at(3);
        while summary.next_step() <= 400 {
            let spans = leader.spans(&id(), summary.next_step(), 400, steps_per_span_max).await.unwrap();
            spans.into_iter().for_each(|span| summary.push(span));
        }
        let found = peaks(summary);
        assert!(found.0 < points_before && found.1 == peak, "{found:?}");
        points_before = found.0;
    }

    let cut = fork(&leader, "cut", 110).await;
    assert_eq!(leader.steps(&cut, 1, 1000).await.unwrap(), records[..110]);
    until(async || leader.verify(&cut).await.unwrap().problems.is_empty()).await;
}

/// A disk that takes no records until its gate is open.
struct Gated(LocalDisk, Arc<Gate>);

#[derive(Default)]
struct Gate {
    is_open: AtomicBool,
    records_offered: AtomicU32,
}

#[async_trait]
impl Disk for Gated {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.1.records_offered.fetch_add(u32::from(name.contains(".records")), Relaxed);
        while name.contains(".records") && !self.1.is_open.load(Relaxed) {
            sleep(Duration::from_millis(20)).await;
        }
        self.0.write(name, bytes).await
    }
    async fn sync(&self, name: &str) -> io::Result<()> {
        self.0.sync(name).await
    }
    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.rename(from, to).await
    }
    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.0.link(from, to).await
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
async fn repair_puts_all_weights_before_any_history_and_copies_what_forks_share_once() {
    let mut cluster = Cluster::new();
    let leader = cluster.start("store", &[]).await;
    for host in 0..2 {
        cluster.start_sealing_host(host, |_| ()).await;
    }
    leader.submit(&id(), "ada", cluster.long_job(300)).await.unwrap();
    job_when(&leader, |view| view.state == JobState::Done).await;
    let forks = [fork(&leader, "x", 300).await, fork(&leader, "y", 300).await];
    let last: JobId = "z".parse().unwrap();
    leader.submit(&last, "ada", cluster.job(1)).await.unwrap();
    until(async || leader.jobs().iter().all(|view| view.state == JobState::Done && is_safe(view))).await;
    let shards =
        leader.open(&last, None).await.unwrap().manifest().shard_files().cloned().collect::<Vec<_>>();

    cluster.processes.pop().unwrap().abort();
    until(async || leader.hosts()[1].state == HostState::Down).await;
    assert_eq!(leader.copies(&last).unwrap().fewest, 1);
    let (gate, folder) = (Arc::new(Gate::default()), cluster.disk(3));
    let disk = Arc::new(Gated(LocalDisk::new(folder.clone()), gate.clone()));
    cluster.start_sealing_host(3, |config| config.disk = disk).await;
    until(async || shards.iter().all(|shard| folder.join(shard.to_string()).exists())).await;
    assert_eq!((cluster.record_bytes(3), leader.copies(&id()).unwrap().fewest), (0, 1));
    assert!(gate.records_offered.load(Relaxed) <= 8, "the weights waited for copies of records to time out");

    gate.is_open.store(true, Relaxed);
    until(async || leader.jobs().iter().all(is_safe)).await;
    assert!(cluster.record_bytes(3) <= cluster.record_bytes(0) + SEAL_BYTES);
    assert_eq!(leader.verify(&forks[1]).await.unwrap().problems, [""; 0]);
}

#[tokio::test(flavor = "multi_thread")]
async fn a_job_fills_the_whole_pool_then_waits_and_goes_on_when_a_host_is_added() {
    const DISK_BYTES: u64 = 1200 << 10;
    let mut cluster = Cluster::new();
    let leader = cluster.start("store", &[]).await;
    let add_host = async |cluster: &mut Cluster, index: usize| {
        let disk = Arc::new(LocalDisk::new(cluster.disk(index)).with_capacity(Some(DISK_BYTES)));
        // One rack, or the new host could take copies from only half of the others.
        cluster
            .start_sealing_host(index, |config| (config.disk, config.info.domain) = (disk, "rack".into()))
            .await;
    };
    for host in 0..3 {
        add_host(&mut cluster, host).await;
    }
    let mut job = cluster.long_job(1_000_000);
    (job.spec.save.every, job.spec.model.experts, job.spec.model.layers) = (8, 2, 1);
    leader.submit(&id(), "ada", job).await.unwrap();

    let is_full = || leader.hosts().iter().all(|host| host.stored_bytes > DISK_BYTES / 2);
    let stalled = job_when(&leader, |view| {
        assert!(!view.state.has_ended(), "{:?}", view.reason);
        view.state == JobState::Stalled && is_full()
    })
    .await;
    assert!(stalled.reason.iter().all(|reason| reason.contains("waits for disk space")), "{stalled:?}");
    add_host(&mut cluster, 3).await;
    job_when(&leader, |view| view.saved_step > stalled.saved_step * 9 / 8).await;
    leader.set_desired_state(&id(), DesiredState::Pause).await.unwrap();
    until(async || leader.verify(&id()).await.unwrap().problems.is_empty()).await;
}
