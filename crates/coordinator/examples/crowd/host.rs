//! A stand-in for a host. All that passes between it and the leader is real, and goes over TCP.

use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use bytes::Bytes;
use tokio::sync::mpsc;
use tokio::task::JoinSet;
use tokio::time::sleep;
use trimtab_checkpoint::files::{self, BlobStore, FileClient, Peer};
use trimtab_net::{Acceptor, Purpose};
use trimtab_protocol::roster::{Orders, Rosters};
use trimtab_protocol::vitals::{FromHost, Pulse, Usage, VITALS_EVERY, Vitals};
use trimtab_protocol::{
    Assignment, BEATS_PER_TIMEOUT, Greeting, Hello, HostInfo, MESSAGE_BYTES_MAX, Order, Report, probe,
};

use crate::disk::{MemoryDisk, NoReplay};
use crate::{Crowd, Outcome};

const MEMORY_BYTES: u64 = 28 << 30;
const RACKS: usize = 100;
const ROUND_TRIPS: usize = 4;

pub async fn run(
    crowd: Arc<Crowd>,
    number: usize,
    is_spot: bool,
    notice: impl Future<Output = Duration>,
) -> Outcome {
    let from_leader = crowd.tcp.listen("127.0.0.1:0").await?;
    let peer = Peer { id: format!("h{number}").parse()?, address: from_leader.address().into() };
    let from_hosts = crowd.pipes.listen(&peer.address).await?;
    let disk = Arc::new(MemoryDisk::default());
    crowd.disks.lock().insert(peer.id.clone(), Arc::downgrade(&disk));
    let store = BlobStore::new(peer.id.clone(), disk).on(crate::INLINE);
    let info = HostInfo {
        peer,
        domain: format!("rack{}", number % RACKS),
        is_spot,
        memory_bytes: MEMORY_BYTES,
        threads: 8,
        heartbeat_timeout: HostInfo::DEFAULT_HEARTBEAT_TIMEOUT,
        python: Default::default(),
    };
    let rosters = &Rosters::new(crowd.pipes.clone(), info.heartbeat_timeout);
    tokio::select! {
        () = accept(&crowd, from_leader, &store, rosters) => Ok(()),
        () = accept(&crowd, from_hosts, &store, rosters) => Ok(()),
        outcome = follow(&crowd, rosters, info, notice) => outcome,
    }
}

async fn accept(crowd: &Crowd, mut acceptor: Acceptor, store: &BlobStore, rosters: &Rosters) {
    let (mut services, client) = (JoinSet::new(), FileClient::new(crowd.pipes.clone(), None));
    loop {
        let ((purpose, connection), endpoint) = (acceptor.next().await, crowd.pipes.clone());
        while services.try_join_next().is_some() {}
        match purpose {
            Purpose::Files => {
                services.spawn(files::serve(connection, store.clone(), client.clone(), Arc::new(NoReplay)))
            }
            Purpose::Probe => services.spawn(async { drop(probe::serve(endpoint, connection).await) }),
            Purpose::Roster => services.spawn(rosters.clone().serve(connection)),
            _ => continue,
        };
    }
}

/// Returns once the leader lets it leave.
async fn follow(
    crowd: &Arc<Crowd>,
    rosters: &Rosters,
    info: HostInfo,
    notice: impl Future<Output = Duration>,
) -> Outcome {
    let (mut sender, mut receiver) = crowd.tcp.dial(&crowd.leader, Purpose::Control).await?.split();
    let beat = info.heartbeat_timeout / BEATS_PER_TIMEOUT;
    let hello = Hello {
        numerics: trimtab_numerics::NUMERICS_VERSION,
        info,
        last_rank: None,
        leaderless_for: Some(Duration::ZERO),
        idle_for: None,
        running: None,
        is_empty: false,
    };
    sender.send(&hello, Bytes::new()).await?;
    receiver.receive::<Greeting>(MESSAGE_BYTES_MAX).await?.0?;
    let (outbox, mut to_send) = mpsc::unbounded_channel();
    let send = async {
        while let Some(message) = to_send.recv().await {
            sender.send(&message, Bytes::new()).await?;
        }
        Ok(())
    };
    let pulse = async {
        let pulse = Pulse { elapsed: beat, memory_bytes: MEMORY_BYTES, ..Pulse::default() };
        while outbox.send(FromHost::Pulse(pulse)).is_ok() {
            sleep(beat).await;
        }
    };
    let announce = async { outbox.send(FromHost::Leaving(notice.await)) };
    let obey = async {
        let (mut work, mut orders) = (JoinSet::new(), Orders::new(receiver, rosters.clone()));
        loop {
            match orders.next().await.ok_or("the leader has hung up")? {
                Err((id, failure)) => outbox.send(FromHost::Report(id, failure))?,
                Ok(Order::Prepare(it)) => {
                    outbox.send(FromHost::Report(it.predecessor, Report::Ready(it.mesh_id, Ok(()))))?
                }
                Ok(Order::EndAfterStep(id)) => crowd.ending_generation.store(id.number, Relaxed),
                Ok(Order::Abandon(_)) => crowd.ending_generation.store(0, Relaxed),
                Ok(Order::Start(assignment)) => {
                    work = JoinSet::new();
                    work.spawn(send_vitals(&assignment, outbox.clone()));
                    work.spawn(crate::training::take_part(crowd.clone(), assignment, outbox.clone()));
                }
                Ok(Order::Stop(_)) => work = JoinSet::new(),
                Ok(Order::Committed(_, ack)) => drop(crowd.saved_step.send_replace(ack.step)),
                Ok(Order::Leave) => return Ok(()),
                _ => {}
            }
            while work.try_join_next().transpose()?.is_some() {}
        }
    };
    tokio::select! {
        outcome = send => outcome,
        outcome = obey => outcome,
        _ = async { tokio::join!(pulse, announce) } => Ok(()),
    }
}

fn send_vitals(
    assignment: &Assignment,
    outbox: mpsc::UnboundedSender<FromHost>,
) -> impl Future<Output = ()> + use<> {
    let (id, rank, size) = (assignment.generation.clone(), assignment.rank, assignment.members.len());
    let vitals = Vitals {
        elapsed: VITALS_EVERY,
        compute: Usage { busy: VITALS_EVERY, total: VITALS_EVERY, finished_calls: 100 },
        processor: VITALS_EVERY,
        round_trips: (1..=ROUND_TRIPS).map(|hop| ((rank + hop) % size, Duration::from_millis(1))).collect(),
        ..Vitals::default()
    };
    async move {
        let mut report = Report::Serving;
        while outbox.send(FromHost::Report(id.clone(), report)).is_ok() {
            sleep(VITALS_EVERY).await;
            report = Report::Vitals(vitals.clone());
        }
    }
}
