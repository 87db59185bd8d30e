//! A hand-over on one host: a generation's last step leaves its state to the successor, here and on other hosts.
//!
//! Invariants:
//! - The predecessor never depends on its successor. It saves its last step whatever becomes of that.
//! - That save waits until the working copies have left the link, or cannot, since the next step waits for them.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{OptionFuture, try_join, try_join_all};
use parking_lot::Mutex;
use tokio::sync::oneshot;
use trimtab_checkpoint::files::Peer;
use trimtab_net::collectives::{Communicator, MeshError, Tag};
use trimtab_protocol::vitals::PYTHON_IS_BLOCKED;
use trimtab_protocol::{Fault, Move, Preparation, Trade};
use trimtab_train::{Inheritance, Parcel, TrainError, Trainer};

use crate::faults::link_fault;
use crate::leader_link::{LeaderLink, Reporter};
use crate::{Host, generation};

const PYTHON_START_MAX: Duration = Duration::from_secs(12);
const RECEIPT: Tag = Tag { sequence: 0, kind: 1, indices: [0; 3] };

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
            *heir = Heir::Named { gives: trade.gives.iter().map(|it| it.chunks.clone()).collect(), legacy };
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
    *reporter.preparing.lock() = Some((predecessor, mesh_id));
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
        match exchange(&communicator, &peers, &trade, legacy).await {
            Ok(inheritance) => drop(bequeath.send(inheritance)),
            Err(fault) => reporter.report_failure(fault).await,
        }
        // Until the last step is committed, a receipt may still be on its way.
        reporter.assignment.wait().await;
        drop(communicator);
    };
    let working = async {
        match role {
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

async fn exchange(
    communicator: &Communicator,
    peers: &[Peer],
    Trade { gives, takes, .. }: &Trade,
    legacy: Option<oneshot::Receiver<Legacy>>,
) -> Result<Inheritance, Fault> {
    let giving = async {
        let Some(legacy) = OptionFuture::from(legacy).await else { return Ok(Inheritance::default()) };
        let Legacy { kept, parcels, holds_back_the_save } =
            legacy.map_err(|_| Fault::Refused("its predecessor has left it nothing".into()))?;
        let given = gives.iter().zip(parcels).map(|(to, parcel)| give(communicator, to, parcel));
        try_join_all(given).await.map_err(|error| link_fault(peers, &error))?;
        drop(holds_back_the_save);
        Ok(kept)
    };
    let taking = try_join_all(takes.iter().map(|from| take(communicator, from)));
    let (mut inheritance, taken) =
        try_join(giving, taking.map(|it| it.map_err(|error| link_fault(peers, &error)))).await?;
    takes.iter().zip(taken).for_each(|(from, parcel)| inheritance.add(from.chunks.clone(), parcel));
    tracing::debug!(target: "hand_over", stage = "has traded");
    Ok(inheritance)
}

async fn give(communicator: &Communicator, to: &Move, parcel: Parcel) -> Result<(), MeshError> {
    for (index, part) in parcel.into_iter().enumerate() {
        communicator.send(to.rank, part_tag(index), vec![part])?;
    }
    tracing::debug!(target: "hand_over", stage = "has given");
    communicator.receive(to.rank, RECEIPT).await.map(drop)
}

async fn take(communicator: &Communicator, from: &Move) -> Result<Parcel, MeshError> {
    let parts = (0..=from.chunks.len()).map(|index| communicator.receive(from.rank, part_tag(index)));
    let parcel = try_join_all(parts).await?.concat();
    tracing::debug!(target: "hand_over", stage = "has taken");
    communicator.send(from.rank, RECEIPT, Vec::new()).map(|()| parcel)
}

fn part_tag(index: usize) -> Tag {
    Tag { sequence: index as u64, kind: 0, indices: [0; 3] }
}
