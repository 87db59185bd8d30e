//! The host process. It stores checkpoint files, and trains in whichever generation the leader assigns to it.
//!
//! Invariants:
//! - A host's only durable state is its files, and it makes no decisions. It can therefore miss any number of
//!   events while it is away, and rejoin without a special recovery.
//! - It works for at most one generation, and abandons it as soon as it loses its connection to the leader.
//! - It serves its files whether or not there is a leader.

mod disk_limit;
mod drop_log;
mod engines;
mod faults;
mod generation;
mod leader_link;
mod manifest_writer;
mod memory_limit;
mod python;
mod recompute;
mod retention;
mod saver;

use std::{
    sync::{Arc, Weak},
    time::Duration,
};

use bytes::Bytes;
use futures::future::select_all;
use parking_lot::Mutex;
use tokio::{
    sync::{mpsc, watch},
    task::JoinSet,
    time::{sleep, timeout},
};
use tokio_util::task::AbortOnDropHandle;
use trimtab_checkpoint::files::{self, BlobStore, Disk, FileClient};
use trimtab_collectives::MeshListener;
use trimtab_net::ConnectionError::{NotTrimtab, Version, WrongSecret};
use trimtab_net::{Acceptor, Endpoint, Purpose, Receiver, Sender};

use trimtab_protocol::watchdog::Watchdog;
use trimtab_protocol::{
    CommitAck, GenerationId, Greeting, Hello, HostInfo, LastRank, MESSAGE_BYTES_MAX, OUTBOX_MESSAGES, Order,
    Platform, Report, send_with_beats,
};
use trimtab_train::NUMERICS_VERSION;

pub use python::PythonConfig;

const REDIAL_FIRST: Duration = Duration::from_millis(20);
const REDIAL_MAX: Duration = Duration::from_millis(500);
const REDIAL_AFTER_REFUSAL: Duration = Duration::from_secs(5);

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
    pub platform: Platform,
    /// What it runs jobs' own code with.
    pub python: PythonConfig,
}

struct Host {
    config: HostConfig,
    files: FileClient,
    engines: engines::Engines,
    is_training: watch::Sender<bool>,
    /// Held while it computes a step for `trimtab verify`.
    recomputing: tokio::sync::Mutex<()>,
    mesh_listener: MeshListener,
    /// Refers to the compute thread of an earlier generation, for as long as that thread hangs.
    hung: Mutex<Weak<Watchdog>>,
}

/// The generation that this host is working on. Dropping it stops the work.
struct Current {
    id: GenerationId,
    commit_acks: mpsc::Sender<CommitAck>,
    _work: AbortOnDropHandle<()>,
}

/// Runs a host on `acceptor`, which `config.info` advertises, until the future is dropped.
pub async fn serve(config: HostConfig, acceptor: Acceptor) {
    assert!(!config.servers.is_empty(), "a host needs the address of a server");
    let blob_store = BlobStore::new(config.info.peer.id.clone(), config.disk.clone());
    let files = FileClient::new(config.endpoint.clone(), Some(blob_store.clone()));
    let host = Arc::new(Host {
        config,
        files,
        engines: Default::default(),
        is_training: Default::default(),
        recomputing: Default::default(),
        mesh_listener: MeshListener::default(),
        hung: Mutex::default(),
    });
    let follow = async {
        let mut last_rank = None;
        loop {
            let hello = Hello {
                numerics: NUMERICS_VERSION,
                info: host.config.info.clone(),
                last_rank: last_rank.clone(),
            };
            let calls = host
                .config
                .servers
                .iter()
                .map(|server| Box::pin(connect_until_accepted(&host, server, &hello)));
            let ((sender, receiver), ..) = select_all(calls).await;
            let (reports, outbox) = mpsc::channel(OUTBOX_MESSAGES);
            tokio::select! {
                biased;
                () = send_with_beats(sender, outbox, host.config.info.heartbeat_timeout) => {}
                () = follow_orders(&host, receiver, reports, &mut last_rank) => {}
            }
            tracing::info!(host = %host.config.info.peer.id, "lost the leading server; looking for one");
        }
    };
    tokio::select! {
        biased;
        () = follow => {}
        () = accept(&host, &blob_store, acceptor) => {}
        () = blob_store.scrub() => {}
    }
}

async fn accept(host: &Arc<Host>, blob_store: &BlobStore, mut acceptor: Acceptor) {
    let mut services = JoinSet::new();
    loop {
        let call = acceptor.next().await;
        while services.try_join_next().is_some() {}
        match call {
            (Purpose::Probe, connection) => {
                let serving = trimtab_protocol::probe::serve(host.config.endpoint.clone(), connection);
                services.spawn(async { drop(serving.await) });
            }
            (Purpose::Files, connection) => {
                services.spawn(files::serve(connection, blob_store.clone(), host.files.clone()));
            }
            (Purpose::Recompute, connection) => {
                let serving = recompute::serve(host.clone(), connection);
                services.spawn(async { drop(serving.await) });
            }
            (Purpose::Control, _) => {}
            (purpose, connection) => host.mesh_listener.deliver(purpose, connection),
        }
    }
}

/// Dials `server` until it accepts this host. All servers are dialled at once, so a frozen one causes no
/// delay.
async fn connect_until_accepted(host: &Host, server: &str, hello: &Hello) -> (Sender, Receiver) {
    let heartbeat_timeout = hello.info.heartbeat_timeout;
    let call = async || {
        let (mut sender, mut receiver) = host.config.endpoint.dial(server, Purpose::Control).await?.split();
        sender.set_timeout(Some(heartbeat_timeout));
        receiver.set_timeout(Some(heartbeat_timeout));
        sender.send(hello, Bytes::new()).await?;
        let (greeting, _) = receiver.receive::<Greeting>(MESSAGE_BYTES_MAX).await?;
        Ok::<_, trimtab_net::ConnectionError>(greeting.map(|()| (sender, receiver)))
    };
    let mut pause = REDIAL_FIRST;
    loop {
        match timeout(heartbeat_timeout, call()).await {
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

/// Carries out the leader's orders until the connection ends or times out.
async fn follow_orders(
    host: &Arc<Host>,
    mut receiver: Receiver,
    reports: mpsc::Sender<(GenerationId, Report)>,
    last_rank: &mut Option<LastRank>,
) {
    let mut current: Option<Current> = None;
    while let Ok((order, _)) = receiver.receive::<Option<Order>>(MESSAGE_BYTES_MAX).await {
        match order {
            None => {}
            Some(Order::Start(assignment)) => {
                let id = assignment.generation.clone();
                *last_rank = Some(assignment.last_rank());
                // At most one commit is outstanding at a time.
                let (commit_acks, inbox) = mpsc::channel(1);
                let leader = leader_link::LeaderLink {
                    generation: id.clone(),
                    reports: reports.clone(),
                    commit_acks: inbox,
                };
                let work = tokio::spawn(generation::run(host.clone(), *assignment, leader));
                current = Some(Current { id, commit_acks, _work: AbortOnDropHandle::new(work) });
            }
            Some(Order::Stop(id)) => drop(current.take_if(|current| current.id == id)),
            Some(Order::Committed(id, commit_ack)) => {
                if let Some(current) = current.as_ref().filter(|current| current.id == id) {
                    let _ = current.commit_acks.try_send(commit_ack);
                }
            }
        }
        host.is_training.send_replace(current.is_some());
    }
}
