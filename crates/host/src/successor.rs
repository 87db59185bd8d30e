//! A hand-over on one host: a generation's last step leaves its state to the successor, here and on other hosts.
//!
//! Invariants:
//! - The predecessor never depends on its successor. It saves its last step whatever becomes of that.
//! - That save waits until the working copies have left the link, or cannot, since the next step waits for them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::FutureExt;
use futures::future::{OptionFuture, try_join, try_join_all};
use parking_lot::Mutex;
use tokio::sync::{SetOnce, oneshot};
use trimtab_checkpoint::files::Peer;
use trimtab_net::collectives::{Communicator, MeshError, Tag};
use trimtab_protocol::vitals::PYTHON_IS_BLOCKED;
use trimtab_protocol::{Fault, Move, Preparation, Trade};
use trimtab_train::{Inheritance, Parcel, TrainError, Trainer};

use crate::faults::link_fault;
use crate::leader_link::{LeaderLink, Reporter};
use crate::prefault::prefault;
use crate::{Host, generation};

const PYTHON_START_MAX: Duration = Duration::from_secs(12);
const RECEIPT: Tag = Tag { sequence: 0, kind: 1, indices: [0; 3] };

/// The chunks that only pass through this host, each as soon as it has arrived.
type Relayed = BTreeMap<u32, SetOnce<Bytes>>;

/// Says who inherits from a generation on this host. Cheap to clone.
#[derive(Clone, Default)]
pub(super) struct Will(Arc<Mutex<Heir>>);

#[derive(Default)]
enum Heir {
    #[default]
    Nobody,
    Named {
        gives: Vec<Vec<u32>>,
        legacy: oneshot::Sender<Legacy>,
    },
    TooLate,
}

pub(super) struct Legacy {
    kept: Inheritance,
    parcels: Vec<Parcel>,
    /// The last step is saved once this has been dropped.
    holds_back_the_save: oneshot::Sender<()>,
}

impl Will {
    /// Names the successor that `trade` is for, in place of any other. It gets nothing if the last step is over.
    pub fn name_heir(&self, trade: &Trade) -> oneshot::Receiver<Legacy> {
        let ((legacy, receiver), mut heir) = (oneshot::channel(), self.0.lock());
        if !matches!(*heir, Heir::TooLate) {
            let relayed = relayed(trade);
            *heir = Heir::Named {
                gives: trade.gives.iter().map(|it| own_chunks(it, &relayed)).collect(),
                legacy,
            };
        }
        receiver
    }

    /// Takes a trainer after its last step, and returns when that step may be saved.
    pub async fn execute(&self, trainer: Trainer) -> Result<(), TrainError> {
        let Heir::Named { gives, legacy } = std::mem::replace(&mut *self.0.lock(), Heir::TooLate) else {
            return Ok(());
        };
        tracing::debug!(target: "hand_over", stage = "retires");
        let ((kept, parcels), (holds_back_the_save, may_save)) =
            (trainer.retire(&gives).await?, oneshot::channel());
        drop(legacy.send(Legacy { kept, parcels, holds_back_the_save }));
        let _ = may_save.await;
        Ok(())
    }
}

/// Does this host's part in a hand-over, and then in the successor if it has one. A newcomer has no `legacy`.
pub(super) async fn run(
    host: Arc<Host>,
    Preparation { predecessor, mesh_id, role, trade, .. }: Preparation,
    legacy: Option<oneshot::Receiver<Legacy>>,
    leader: LeaderLink,
    will: Will,
) {
    tracing::debug!(target: "hand_over", stage = "prepares");
    let (reporter, (bequeath, bequeathed)) = (leader.reporter.clone(), oneshot::channel());
    let _ = reporter.predecessor.set(predecessor);
    *reporter.preparing.lock() = Some(mesh_id);
    let ready = reporter.clone();
    let inheritance = async move {
        ready.report_readiness(Ok(())).await;
        tracing::debug!(target: "hand_over", stage = "is ready");
        // A trade that fails reports that itself.
        let Ok(inheritance) = bequeathed.await else { return std::future::pending().await };
        *ready.preparing.lock() = None;
        inheritance
    };
    let peers = peers_by_rank(&trade, &host.config.info.peer);
    let communicator = host.join_mesh(trade.mesh_id, trade.rank, &peers).communicator(0);
    communicator.open_links(trade.gives.iter().chain(&trade.takes).map(|it| it.rank));
    let trading = async {
        let newcomer = role.as_ref().filter(|_| legacy.is_none());
        let warming = OptionFuture::from(newcomer.map(|role| prefault(&host, role)));
        let traded = tokio::select! {
            biased;
            traded = exchange(&communicator, &peers, &trade, legacy) => traded,
            never = warming.then(|_| std::future::pending()) => never,
        };
        match traded {
            Ok(inheritance) => drop(bequeath.send(inheritance)),
            Err(fault) => reporter.report_failure(fault).await,
        }
        // Until the last step is committed, a receipt may still be on its way.
        reporter.assignment.wait().await;
        drop(communicator);
    };
    let working = async {
        match role.clone() {
            Some(role) => generation::run(host.clone(), role, Some(inheritance.boxed()), leader, will).await,
            None => drop(inheritance.await),
        }
    };
    futures::join!(trading, working, watch_python(&host, &reporter));
}

/// Says so if Python does not start, since a successor sends no vitals that would show it.
async fn watch_python(host: &Host, reporter: &Reporter) {
    tokio::time::sleep(PYTHON_START_MAX).await;
    if host.engines.is_starting_python() {
        let why = format!("{PYTHON_IS_BLOCKED} for {} s", PYTHON_START_MAX.as_secs());
        reporter.report_readiness(Err(Fault::Stuck(why))).await;
    }
}

/// The ranks that this host has nothing to do with get its `own` address, which is never dialled.
fn peers_by_rank(trade: &Trade, own: &Peer) -> Vec<Peer> {
    let moves = || trade.gives.iter().chain(&trade.takes);
    let mut peers = vec![own.clone(); 1 + moves().map(|it| it.rank).fold(trade.rank, usize::max)];
    moves().for_each(|it| peers[it.rank] = it.peer.clone());
    peers
}

fn relayed(Trade { gives, takes, .. }: &Trade) -> Relayed {
    let taken = BTreeSet::from_iter(takes.iter().flat_map(|it| &it.chunks));
    let given = gives.iter().flat_map(|it| &it.chunks);
    given.filter(|chunk| taken.contains(chunk)).map(|&chunk| (chunk, SetOnce::new())).collect()
}

/// Those that this host has owned, or is to own.
fn own_chunks(Move { chunks, .. }: &Move, relayed: &Relayed) -> Vec<u32> {
    chunks.iter().copied().filter(|chunk| !relayed.contains_key(chunk)).collect()
}

async fn exchange(
    communicator: &Communicator,
    peers: &[Peer],
    trade @ Trade { gives, takes, .. }: &Trade,
    legacy: Option<oneshot::Receiver<Legacy>>,
) -> Result<Inheritance, Fault> {
    let relayed = &relayed(trade);
    let giving = async {
        let Some(legacy) = OptionFuture::from(legacy).await else { return Ok(Inheritance::default()) };
        let Legacy { kept, parcels, holds_back_the_save } =
            legacy.map_err(|_| Fault::Refused("its predecessor has left it nothing".into()))?;
        let given = gives.iter().zip(parcels).map(|(to, parcel)| give(communicator, to, parcel, relayed));
        try_join_all(given).await.map_err(|error| link_fault(peers, &error))?;
        drop(holds_back_the_save);
        Ok(kept)
    };
    let taking = try_join_all(takes.iter().map(|from| take(communicator, from, relayed)));
    let (mut inheritance, taken) =
        try_join(giving, taking.map(|it| it.map_err(|error| link_fault(peers, &error)))).await?;
    takes.iter().zip(taken).for_each(|(from, parcel)| inheritance.add(own_chunks(from, relayed), parcel));
    tracing::debug!(target: "hand_over", stage = "has traded");
    Ok(inheritance)
}

async fn give(
    communicator: &Communicator,
    to: &Move,
    parcel: Parcel,
    relayed: &Relayed,
) -> Result<(), MeshError> {
    let (mut own, mut parts) = (parcel.into_iter(), parts(to, relayed));
    // Its own go first, since relays could otherwise wait for each other.
    parts.sort_by_key(|(_, place)| place.is_some());
    for (tag, place) in parts {
        let part = match place {
            Some(place) => place.wait().await.clone(),
            None => own.next().expect("the parcel was packed for this move"),
        };
        communicator.send(to.rank, tag, vec![part])?;
    }
    tracing::debug!(target: "hand_over", stage = "has given");
    communicator.receive(to.rank, RECEIPT).await.map(drop)
}

async fn take(communicator: &Communicator, from: &Move, relayed: &Relayed) -> Result<Parcel, MeshError> {
    let receive = async |(tag, place): (Tag, Option<&SetOnce<Bytes>>)| {
        let mut received = communicator.receive(from.rank, tag).await?;
        if let Some(place) = place {
            // The new owner refuses a part that is not whole.
            let _ = place.set(std::mem::take(&mut received).pop().unwrap_or_default());
        }
        Ok(received)
    };
    let parcel = try_join_all(parts(from, relayed).into_iter().map(receive)).await?.concat();
    tracing::debug!(target: "hand_over", stage = "has taken");
    communicator.send(from.rank, RECEIPT, Vec::new()).map(|()| parcel)
}

/// The header and then the chunks, each with its place if it is relayed.
fn parts<'a>(Move { chunks, .. }: &Move, relayed: &'a Relayed) -> Vec<(Tag, Option<&'a SetOnce<Bytes>>)> {
    let tags = (0..).map(|sequence| Tag { sequence, kind: 0, indices: [0; 3] });
    tags.zip([None].into_iter().chain(chunks.iter().map(|chunk| relayed.get(chunk)))).collect()
}
