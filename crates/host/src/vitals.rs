//! Measures this host's disk and its work for a generation. The leader compares the results between hosts.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::{collections::BTreeMap, convert::Infallible, io, ops::Range, pin::pin, sync::Arc, time::Duration};

use async_trait::async_trait;
use bytes::Bytes;
use parking_lot::Mutex;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{Disk, DiskEntry, Usage};
use trimtab_net::collectives::Mesh;
use trimtab_protocol::Report;
use trimtab_protocol::vitals::{VITALS_EVERY, Vitals};
use trimtab_train::{Compute, ProgressMeter};

use crate::job_process::Host;
use crate::leader_link::Reporter;
use crate::meter::{Meter, Ticker};

/// Reports how a generation's work goes, from when the leader starts it and for as long as it is polled.
pub(super) async fn report(
    reporter: &Reporter,
    mesh: &Mesh,
    meter: &ComputeMeter,
    host: &Host,
) -> Infallible {
    let assignment = reporter.assignment.wait().await;
    let outside = assignment.holders().into_iter().filter(|peer| !assignment.members.contains(peer));
    *host.outside_meters.lock() = outside.map(|peer| (peer.id.clone(), Default::default())).collect();
    _ = (host.disk_meter.take(), meter.calls.take(), meter.take_processor_time());
    let (mut ticker, mut round, mut last_sleep) = (Ticker::new(VITALS_EVERY), 0, None);
    loop {
        let (elapsed, stopped) = ticker.tick().await;
        round += 1;
        // One tensor of the initial weights may take minutes to arrive.
        let is_importing = trimtab_data::S3File::take_has_moved();
        drop(is_importing.then(|| meter.calls.begin()));
        let (compute, processor) = (meter.calls.take(), meter.take_processor_time());
        let sleep = meter.times_asleep_inside_a_poll();
        let is_poll_blocked = std::mem::replace(&mut last_sleep, sleep)
            .is_some_and(|last| sleep == Some(last))
            && !is_importing;
        let vitals = Vitals {
            elapsed,
            stopped,
            compute,
            processor,
            disk: host.disk_meter.take(),
            sync: host.disk_meter.sync_time(),
            is_poll_blocked,
            is_starting_python: host.engines.is_starting_python(),
            is_building_model: host.engines.is_building_model(),
            // A simulated computation is no call, but must not look like a deadlock.
            has_heard_files: host.files.take_has_heard() || (host.config.machine.busy_for)().is_some(),
            progress: meter.progress.read(),
            round_trips: mesh.round_trips(round),
            outside_writes: host
                .outside_meters
                .lock()
                .iter()
                .map(|(id, it)| (id.clone(), it.take()))
                .collect(),
            traffic: host.config.endpoint.take_traffic(),
        };
        reporter.report(Report::Vitals(vitals)).await;
    }
}

/// Measures the threads that train in one generation. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct ComputeMeter {
    calls: Meter,
    /// The processor time of each thread when it was last read, by the kernel's id for it.
    threads: Arc<Mutex<BTreeMap<i32, Duration>>>,
    is_polling: Arc<AtomicBool>,
    progress: ProgressMeter,
}

impl ComputeMeter {
    /// Runs `training`, and counts its tasks and its polls. Its waits for other hosts lie between polls.
    pub async fn measure<Training: Future>(
        self,
        compute: Compute,
        training: impl FnOnce(Compute) -> Training,
    ) -> Training::Output {
        // Without threads of its own, the processor time would be a whole simulation's.
        let (meter, run_task, has_threads) = (self.clone(), compute.run_task, compute.threads > 0);
        let run_task = Arc::new(move |task| meter.count(has_threads, || run_task(task)));
        let mut training = pin!(training(Compute { run_task, progress: self.progress.clone(), ..compute }));
        std::future::poll_fn(|context| {
            self.is_polling.store(has_threads, Relaxed);
            let polled = self.count(has_threads, || training.as_mut().poll(context));
            self.is_polling.store(false, Relaxed);
            polled
        })
        .await
    }

    pub fn progress(&self) -> trimtab_job::StepProgress {
        self.progress.read()
    }

    fn count<T>(&self, has_threads: bool, call: impl FnOnce() -> T) -> T {
        if has_threads {
            self.threads.lock().entry(thread_id()).or_default();
        }
        let _call = self.calls.begin();
        call()
    }

    /// How often its threads have gone to sleep. `None` between polls, and while any of them runs.
    fn times_asleep_inside_a_poll(&self) -> Option<u64> {
        let ids = Vec::from_iter(self.threads.lock().keys().copied());
        self.is_polling.load(Relaxed).then(|| ids.into_iter().map(times_asleep_of).sum())?
    }

    /// The kernel is asked, because a thread that is inside a long call cannot read its own clock.
    fn take_processor_time(&self) -> Duration {
        let ids = Vec::from_iter(self.threads.lock().keys().copied());
        let since_last_time = |id: i32| {
            let used = processor_time_of(id)?;
            Some(used.saturating_sub(self.threads.lock().insert(id, used)?))
        };
        ids.into_iter().filter_map(since_last_time).sum()
    }
}

fn thread_id() -> i32 {
    thread_local!(static THREAD_ID: i32 = rustix::thread::gettid().as_raw_nonzero().get());
    THREAD_ID.with(|id| *id)
}

/// How often a thread has gone to sleep, unless it is running.
fn times_asleep_of(thread_id: i32) -> Option<u64> {
    let status = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/status")).ok()?;
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).map(str::trim);
    field("State:").filter(|state| !state.starts_with('R'))?;
    field("voluntary_ctxt_switches:")?.parse().ok()
}

fn processor_time_of(thread_id: i32) -> Option<Duration> {
    let stat = std::fs::read_to_string(format!("/proc/self/task/{thread_id}/stat")).ok()?;
    // After the name come eleven other fields, and then the times in user and kernel mode.
    let times = stat.rsplit_once(')')?.1.split_whitespace().skip(11).take(2);
    let ticks: u64 = times.map(|ticks| ticks.parse::<u64>().ok()).sum::<Option<u64>>()?;
    Some(Duration::from_secs_f64(ticks as f64 / rustix::param::clock_ticks_per_second() as f64))
}

/// A disk whose reads and writes are counted.
pub(super) struct MeteredDisk {
    pub disk: Arc<dyn Disk>,
    pub meter: Meter,
}

impl MeteredDisk {
    async fn count<T>(&self, call: impl Future<Output = T>) -> T {
        let _call = self.meter.begin();
        call.await
    }
}

#[async_trait]
#[deny(clippy::missing_trait_methods, reason = "a default would hide what the disk within does")]
impl Disk for MeteredDisk {
    async fn write(&self, name: &str, bytes: Bytes) -> io::Result<()> {
        self.count(self.disk.write(name, bytes)).await
    }

    async fn sync(&self, name: &str) -> io::Result<()> {
        let _timer = self.meter.time_sync();
        self.count(self.disk.sync(name)).await
    }

    async fn rename(&self, from: &str, to: &str) -> io::Result<()> {
        self.count(self.disk.rename(from, to)).await
    }

    async fn link(&self, from: &str, to: &str) -> io::Result<()> {
        self.count(self.disk.link(from, to)).await
    }

    async fn sync_folder(&self) -> io::Result<()> {
        let _timer = self.meter.time_sync();
        self.count(self.disk.sync_folder()).await
    }

    async fn read(&self, name: &str, range: Range<u64>) -> io::Result<Bytes> {
        self.count(self.disk.read(name, range)).await
    }

    async fn evict(&self, name: &str) -> io::Result<()> {
        self.disk.evict(name).await
    }

    async fn remove(&self, name: &str) -> io::Result<()> {
        self.count(self.disk.remove(name)).await
    }

    async fn list(&self) -> io::Result<Vec<DiskEntry>> {
        self.disk.list().await
    }

    fn file_count(&self) -> u64 {
        self.disk.file_count()
    }

    fn began_empty(&self) -> bool {
        self.disk.began_empty()
    }

    async fn usage(&self, job: &JobId) -> io::Result<Option<Usage>> {
        self.disk.usage(job).await
    }

    async fn free_bytes(&self) -> io::Result<u64> {
        self.disk.free_bytes().await
    }

    async fn is_sealed(&self) -> io::Result<bool> {
        self.disk.is_sealed().await
    }

    async fn seal(&self) -> io::Result<()> {
        self.disk.seal().await
    }
}
