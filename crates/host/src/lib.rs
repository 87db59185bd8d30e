//! The host process. It stores checkpoint files, and trains in whichever generation the leader assigns to it.
//!
//! Invariants:
//! - A host's only durable state is its files, and it removes none on its own view. It can therefore miss any number of
//!   events while it is away, and rejoin without a special recovery.
//! - It works for at most one generation. If it loses its leader it goes on, until the next one stops or adopts that.
//! - It serves its files whether or not there is a leader.
//! - After a notice it goes on as before until the leader lets it leave, even when the time is up. Without a leader it
//!   hands its last copies to its neighbours, and waits for the next one, unless it has neither work nor any job's file.
//! - A job loads, trains and saves in [`job_process`], which the host can kill. Only bounded replays of logs run here.

mod checkup;
mod chunk_reader;
mod data_probe;
mod drop_log;
mod engines;
mod evacuation;
mod faults;
mod generation;
pub mod job_process;
mod last_work;
mod leader_link;
mod machine;
mod manifest_writer;
mod meter;
mod prefault;
mod python;
mod recompute;
mod recovery;
mod replay_service;
mod retention;
mod roll_call;
mod rollback;
mod save_orders;
mod saver;
mod segments;
mod state_writer;
mod successor;
mod vitals;
mod winding_up;

use std::{sync::Arc, time::Duration};

use bytes::Bytes;
use futures::{FutureExt, future::select_all};
use parking_lot::Mutex;
use tokio::{
    sync::{SetOnce, mpsc, watch},
    task::JoinSet,
    time::{Instant, sleep, sleep_until, timeout_at},
};
use trimtab_checkpoint::files::{self, BlobStore, Disk, FileClient, FileId, Kind, Peer};
use trimtab_net::ConnectionError::{NotTrimtab, Version, WrongSecret};
use trimtab_net::awake::timeout;
use trimtab_net::collectives::MeshListener;
use trimtab_net::{Acceptor, ConnectionError, Endpoint, PROTOCOL_VERSION, Purpose, Receiver, Sender};

use trimtab_numerics::NUMERICS_VERSION;
use trimtab_protocol::roster::{Orders, Rosters};
use trimtab_protocol::vitals::FromHost;
use trimtab_protocol::{
    GenerationId, Greeting, Hello, HostInfo, MESSAGE_BYTES_MAX, OUTBOX_MESSAGES, Order, Report,
};

use crate::evacuation::Evacuation;
use crate::last_work::LastWork;
use crate::meter::{Meter, send_with_pulses};
use job_process::{Host, JobConfig, JobProgram, Starter, Supervisor};
pub use machine::{Machine, MemoryMeter};
/// For the benchmark that writes a long history.
#[doc(hidden)]
pub use manifest_writer::ManifestWriter;
pub use python::PythonConfig;

const REDIAL_FIRST: Duration = Duration::from_millis(20);
const REDIAL_MAX: Duration = Duration::from_millis(500);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(5);
/// A server that has lost the lease may not know it yet, and would take the host back.
const REDIAL_DEPOSED_AFTER: Duration = Duration::from_secs(2);
/// Longer than a slow leader may take to repeat its order.
const CALL_STANDBYS_FOR: Duration = Duration::from_secs(5);
/// A host waits so long for the next leader even if its notice runs out. An election takes about half of this.
const LEADER_AWAITED_WITH_NOTICE: Duration = Duration::from_secs(10);
/// After this long without a leader, a generation gives its memory back.
const LEADERLESS_WORK_MAX: Duration = Duration::from_secs(600);
const READINESS_PROTOCOL: u32 = 16;

/// What a host is built from.
pub struct HostConfig {
    /// What it tells the leader about itself.
    pub info: HostInfo,
    /// The control addresses of all servers; at least one.
    pub servers: Vec<String>,
    /// Its network and the pool's secret.
    pub endpoint: Endpoint,
    /// Its disk.
    pub disk: Arc<dyn Disk>,
    /// Its compute threads and clock.
    pub machine: Machine,
    /// What it runs jobs' own code with.
    pub python: PythonConfig,
    /// What starts a job's process. Without it, as in the simulator, jobs run as tasks of this process.
    pub job_program: Option<JobProgram>,
}

/// Runs a host on `acceptor`, which `config.info` advertises, until the future is dropped.
pub async fn serve(config: HostConfig, acceptor: Acceptor) {
    serve_until_notice(config, acceptor, std::future::pending().boxed(), None).await;
}

/// Like [`serve`], but when `notice` yields a time, the host hands over, within that time if it can, and returns.
/// It sets `is_ready` once it has joined, and the copies that were missing then have been made.
pub async fn serve_until_notice(
    config: HostConfig,
    acceptor: Acceptor,
    notice: futures::future::BoxFuture<'static, Duration>,
    is_ready: Option<&SetOnce<()>>,
) {
    let exits_at = notice.map(|notice| Instant::now() + notice).shared();
    let HostConfig { info, servers, endpoint, disk, machine, python, job_program } = config;
    assert!(!servers.is_empty(), "a host needs the address of a server");
    let (disk_meter, mut is_empty) = (Meter::default(), disk.began_empty());
    let metered = vitals::MeteredDisk { disk: disk.clone(), meter: disk_meter.clone() };
    let blob_store = BlobStore::new(info.peer.id.clone(), Arc::new(metered)).on(machine.platform);
    blob_store.begin_incarnation(((machine.platform.unix_time_s)() * 1e9) as u64);
    let config = JobConfig { info: info.clone(), endpoint: endpoint.clone(), disk, machine, python };
    let (starter, mesh_listener) =
        (Starter { config, program: job_program, leftovers: Default::default() }, MeshListener::default());
    let lender = Arc::new(recompute::Lender::new(starter.clone(), mesh_listener.clone()));
    let mut supervisor =
        Supervisor::new(starter.clone(), blob_store.clone(), mesh_listener.clone(), lender.clone());
    let rosters = Rosters::new(endpoint.clone(), info.heartbeat_timeout);
    let files =
        FileClient::new(endpoint.clone(), Some(blob_store.clone())).beside_a_job_of(info.memory_bytes);
    let follow = async {
        let mut neighbours = Vec::new();
        let (last_work, mut deposed) = (&Mutex::new(LastWork::default()), None);
        loop {
            let lost_at = Instant::now();
            // Only the first welcome finds it so.
            let is_empty = std::mem::take(&mut is_empty);
            let hello = || {
                let last_work = last_work.lock();
                Hello {
                    numerics: NUMERICS_VERSION,
                    info: info.clone(),
                    last_rank: last_work.rank.clone(),
                    leaderless_for: Some(lost_at.elapsed()),
                    idle_for: last_work.worked_at().map(|at| at.elapsed()),
                    running: last_work.running().cloned(),
                    is_empty,
                }
            };
            let (endpoint, hello, blob_store, last_leader) = (&endpoint, &hello, &blob_store, deposed.take());
            let calls = servers.iter().enumerate().map(|(index, server)| {
                Box::pin(async move {
                    if last_leader == Some(index) {
                        sleep(REDIAL_DEPOSED_AFTER).await;
                    }
                    connect_until_accepted(endpoint, server, hello, blob_store).await
                })
            });
            let evacuation = Evacuation::new(&info.peer, blob_store, &files, neighbours.clone());
            let ((mut sender, receiver), leader, _) = tokio::select! {
                biased;
                accepted = select_all(calls) => accepted,
                () = work_without_leader(&mut supervisor, last_work, blob_store, evacuation, exits_at.clone()) => return,
            };
            match is_ready.filter(|it| !it.initialized()) {
                // Waiting for a leader that cannot answer would hold up the upgrade that replaces it.
                Some(is_ready) if sender.protocol() < READINESS_PROTOCOL => _ = is_ready.set(()),
                Some(_) => _ = sender.send(&FromHost::AwaitsRepair, Bytes::new()).await,
                None => {}
            }
            let findings = last_work.lock().meet_leader(sender.protocol());
            for (generation, finding) in findings {
                let _ = sender.send(&FromHost::Report(generation, finding), Bytes::new()).await;
            }
            let (reports, outbox) = mpsc::channel(OUTBOX_MESSAGES);
            let (roll_call, hello) = (
                watch::Sender::new(Instant::now()),
                Hello { leaderless_for: None, running: None, ..hello() },
            );
            let standbys = servers.iter().enumerate().filter(|(index, _)| *index != leader);
            let calls = standbys.map(|(_, server)| {
                Box::pin(call_standby(endpoint, server, &hello, blob_store, roll_call.subscribe()))
            });
            let free_bytes = || starter.free_memory_bytes();
            tokio::select! {
                biased;
                () = send_with_pulses(sender, outbox, info.heartbeat_timeout, (&disk_meter, endpoint), free_bytes, exits_at.clone()) => {}
                may_leave = follow_orders(&mut supervisor, Orders::new(receiver, rosters.clone()), reports, last_work, &roll_call, &mut neighbours, is_ready) => if may_leave { return },
                _ = async { select_all(calls).await }, if servers.len() > 1 => deposed = Some(leader),
            }
            last_work.lock().lose_leader();
            supervisor.abandon_successor();
            tracing::info!(host = %info.peer.id, "lost the leading server; looking for one");
        }
    };
    let notice = async {
        let exits_at = exits_at.clone().await;
        blob_store.take_notice();
        files.hold_nothing_back();
        sleep_until(exits_at).await;
        tracing::warn!(
            "the notice has run out, but this host may still have last copies; SIGINT ends it at once"
        );
        std::future::pending().await
    };
    tokio::select! {
        biased;
        () = follow => {}
        () = notice => {}
        () = accept(acceptor, &files, &blob_store, &mesh_listener, &lender, &starter, &rosters) => {}
        () = blob_store.scrub() => {}
    }
}

async fn accept(
    mut acceptor: Acceptor,
    files: &FileClient,
    blob_store: &BlobStore,
    mesh_listener: &MeshListener,
    lender: &Arc<recompute::Lender>,
    starter: &Starter,
    rosters: &Rosters,
) {
    let JobConfig { machine, info, endpoint, .. } = &starter.config;
    let replay = Arc::new(replay_service::ReplayService::new(files.clone(), machine.platform, info.threads));
    let mut services = JoinSet::new();
    for number in 0.. {
        let call = acceptor.next().await;
        while services.try_join_next().is_some() {}
        match call {
            (Purpose::Probe, connection) => {
                let serving = trimtab_protocol::probe::serve(endpoint.clone(), connection);
                services.spawn(async { drop(serving.await) });
            }
            (Purpose::Checkup, connection) => {
                let (endpoint, disk, machine) =
                    (endpoint.clone(), starter.config.disk.clone(), starter.config.machine);
                services.spawn(async move {
                    drop(checkup::serve(connection, number, &endpoint, &*disk, machine).await)
                });
            }
            (Purpose::Files, connection) => {
                services.spawn(files::serve(connection, blob_store.clone(), files.clone(), replay.clone()));
            }
            (Purpose::Recompute, connection) => {
                let serving = lender.clone().serve(connection);
                services.spawn(async { drop(serving.await) });
            }
            (Purpose::DataProbe, connection) => {
                let serving = data_probe::serve(starter.clone(), connection);
                services.spawn(async { drop(serving.await) });
            }
            (Purpose::Roster, connection) => drop(services.spawn(rosters.clone().serve(connection))),
            (Purpose::Control, _) => {}
            (purpose, connection) => mesh_listener.deliver(purpose, connection),
        }
    }
}

/// Dials `server` until it accepts this host. All servers are dialled at once, so a frozen one causes no
/// delay.
async fn connect_until_accepted(
    endpoint: &Endpoint,
    server: &str,
    hello: impl Fn() -> Hello,
    blob_store: &BlobStore,
) -> (Sender, Receiver) {
    let (heartbeat_timeout, mut pause) = (hello().info.heartbeat_timeout, REDIAL_FIRST);
    loop {
        match timeout(heartbeat_timeout, call(endpoint, server, &hello, blob_store)).await {
            Ok(Ok(Ok(connection))) => return connection,
            Ok(Ok(Err(why))) => {
                tracing::error!("{server} refuses this host: {why}");
                sleep(REDIAL_AFTER_REFUSAL).await;
            }
            Ok(Err(error @ (WrongSecret | Version { .. } | NotTrimtab))) => {
                tracing::error!("cannot join {server}: {error}");
                sleep(REDIAL_AFTER_REFUSAL).await;
            }
            Ok(Err(error)) => tracing::debug!("no welcome from {server}: {error}"),
            Err(_) => tracing::debug!("no answer from {server}"),
        }
        sleep(pause).await;
        pause = (pause * 3 / 2).min(REDIAL_MAX);
    }
}

/// Calls a standby until each time that arrives on `roll_call`. Returns if that server has taken the lead.
async fn call_standby(
    endpoint: &Endpoint,
    server: &str,
    hello: &Hello,
    blob_store: &BlobStore,
    mut roll_call: watch::Receiver<Instant>,
) {
    while roll_call.changed().await.is_ok() {
        while Instant::now() < *roll_call.borrow_and_update() {
            let answer =
                timeout(hello.info.heartbeat_timeout, call(endpoint, server, || hello.clone(), blob_store))
                    .await;
            if matches!(answer, Ok(Ok(Ok(_)))) {
                return;
            }
            sleep(REDIAL_MAX).await;
        }
    }
}

/// The inner error is the server's reason to refuse this host.
async fn call(
    endpoint: &Endpoint,
    server: &str,
    hello: impl Fn() -> Hello,
    blob_store: &BlobStore,
) -> Result<Result<(Sender, Receiver), String>, ConnectionError> {
    let (mut sender, mut receiver) = endpoint.dial(server, Purpose::Control).await?.split();
    if sender.protocol() < PROTOCOL_VERSION && !may_follow(sender.protocol(), blob_store).await {
        return Ok(Err(
            "a later release has led this host's pool, and that server would drop its orders; upgrade it"
                .into(),
        ));
    }
    let hello = hello();
    sender.set_timeout(Some(hello.info.heartbeat_timeout));
    receiver.set_timeout(Some(hello.info.heartbeat_timeout));
    sender.send(&hello, Bytes::new()).await?;
    let (greeting, _) = receiver.receive::<Greeting>(MESSAGE_BYTES_MAX).await?;
    Ok(greeting.map(|()| (sender, receiver)))
}

/// Whether the revisions on this disk allow a leader of that `protocol`. A server whose store is empty cannot know that itself.
async fn may_follow(protocol: u32, blob_store: &BlobStore) -> bool {
    #[derive(serde::Deserialize)]
    struct Revision {
        oldest_leader: u32,
    }
    let revisions = blob_store.survey(|entries| {
        Vec::from_iter(
            entries
                .iter()
                .filter_map(|entry| FileId::parse(&entry.name))
                .filter(|it| it.kind == Kind::Register),
        )
    });
    for file in revisions.await.unwrap_or_default() {
        let content = blob_store.read(&file, 0..file.bytes).await.unwrap_or_default();
        if serde_json::from_slice(&content).is_ok_and(|it: Revision| protocol < it.oldest_leader) {
            return false;
        }
    }
    true
}

/// Looks after the job's process while there is no leader. Returns if the host has a notice, and is to wait no longer.
async fn work_without_leader(
    supervisor: &mut Supervisor,
    last_work: &Mutex<LastWork>,
    blob_store: &BlobStore,
    evacuation: Evacuation<'_>,
    exits_at: impl Future<Output = Instant>,
) {
    let (lost_at, mut needs_its_link) = (Instant::now(), evacuation.needs_its_link.subscribe());
    let mut leaving = std::pin::pin!(async {
        let deadline = exits_at.await.max(lost_at + LEADER_AWAITED_WITH_NOTICE);
        // Even a server that does not answer may be restarting, and only a leader knows which copies are the last.
        let has_nothing_to_lose = async {
            while last_work.lock().is_training() {
                sleep(REDIAL_FIRST).await;
            }
            if may_have_files_of_jobs(blob_store).await {
                std::future::pending().await
            }
        };
        let may_exit = async {
            if timeout_at(deadline, has_nothing_to_lose).await.is_err() {
                let _ = evacuation.is_busy.subscribe().wait_for(|is_busy| !is_busy).await;
            }
        };
        tokio::select! {
            biased;
            () = may_exit => {}
            never = evacuation.run() => match never {},
        }
    });
    loop {
        let is_running = last_work.lock().running().is_some();
        let must_stop = async {
            let _ = timeout_at(lost_at + LEADERLESS_WORK_MAX, needs_its_link.wait_for(|it| *it)).await;
        };
        tokio::select! {
            biased;
            () = &mut leaving => return supervisor.stop(),
            () = must_stop, if is_running => {
                supervisor.stop();
                last_work.lock().end();
            }
            (id, report) = supervisor.next_report() => { last_work.lock().note_report(&id, &report); }
        }
    }
}

async fn may_have_files_of_jobs(blob_store: &BlobStore) -> bool {
    let has_one = blob_store.survey(|entries| {
        let mut files = entries.iter().filter_map(|entry| FileId::parse(&entry.name));
        files.any(|file| !matches!(file.kind, Kind::Register | Kind::JobList | Kind::Drain))
    });
    has_one.await.unwrap_or(true)
}

/// Passes the leader's orders to the job's process, and its reports back, until the connection ends or times out. Says whether
/// the leader has let this host leave.
async fn follow_orders(
    supervisor: &mut Supervisor,
    mut orders: Orders,
    reports: mpsc::Sender<(GenerationId, Report)>,
    last_work: &Mutex<LastWork>,
    roll_call: &watch::Sender<Instant>,
    neighbours: &mut Vec<Peer>,
    is_ready: Option<&SetOnce<()>>,
) -> bool {
    loop {
        tokio::select! {
            biased;
            order = orders.next() => match order {
                None => return false,
                Some(Err(failure)) => drop(reports.send(failure).await),
                Some(Ok(Order::Leave)) => {
                    tracing::debug!(target: "hand_over", may_leave = true);
                    return true;
                }
                Some(Ok(Order::Neighbours(peers))) => *neighbours = peers,
                Some(Ok(Order::Ready)) => _ = is_ready.map(|it| it.set(())),
                Some(Ok(Order::CallStandbys)) => _ = roll_call.send_replace(Instant::now() + CALL_STANDBYS_FOR),
                Some(Ok(Order::Adopt(id, saved_step))) => {
                    let Some(repeated) = last_work.lock().adopt(&id, saved_step) else { return false };
                    for report in repeated {
                        drop(reports.send((id.clone(), report)).await);
                    }
                }
                Some(Ok(order)) => {
                    last_work.lock().note_order(&order);
                    supervisor.obey(order);
                }
            },
            (id, report) = supervisor.next_report() => {
                if last_work.lock().note_report(&id, &report) {
                    drop(reports.send((id, report)).await);
                }
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::{File, LocalDisk};

    use super::*;

    #[tokio::test]
    async fn a_host_follows_an_earlier_release_only_until_a_later_one_has_led() {
        let folder = std::env::temp_dir().join(format!("trimtab-revisions-{}", std::process::id()));
        std::fs::create_dir_all(&folder).unwrap();
        let blob_store = BlobStore::new("h0".parse().unwrap(), Arc::new(LocalDisk::new(folder.clone())));
        for (number, content, followed) in
            [(1, "{}", [true; 2]), (2, r#"{"oldest_leader":16}"#, [false, true])]
        {
            let revision = File::new("_pool".parse().unwrap(), number, 0, Kind::Register, content.into());
            blob_store.put(&revision, None).await.unwrap();
            assert_eq!([may_follow(15, &blob_store).await, may_follow(16, &blob_store).await], followed);
        }
        std::fs::remove_dir_all(folder).unwrap();
    }
}
