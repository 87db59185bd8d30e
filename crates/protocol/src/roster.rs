//! How a generation's *roster*, which is its members and its placement, reaches every rank.
//!
//! A roster grows with the hosts, and each of them needs it. So the leader sends it only to the first ranks, and every other
//! rank fetches it from its parent in a tree.
//!
//! Invariants:
//! - Only this file sees an order without its roster.
//! - A host obeys its orders in the order in which they were sent. One that is stopped while it waits for its roster is dropped.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::future::{BoxFuture, FutureExt, OptionFuture};
use serde::{Deserialize, Serialize};
use tokio::sync::watch;
use trimtab_checkpoint::files::Peer;
use trimtab_job::placement::Placement;
use trimtab_net::awake::timeout;
use trimtab_net::{Connection, Endpoint, Purpose, Receiver, Timeouts};

use crate::{Fault, GenerationId, MESSAGE_BYTES_MAX, Order, Report, Role};

/// So many ranks get the roster from the leader, and so many more from each rank.
const FAN_OUT: usize = 32;
/// That of a host's generation, and that of the next.
const ROSTERS_KEPT: usize = 2;

type Roster = (Arc<[Peer]>, Arc<Placement>);

/// An order, or the report that it cannot be obeyed.
pub type Completed = Result<Order, (GenerationId, Report)>;

/// An order as it travels.
#[derive(Serialize, Deserialize)]
pub struct ToHost {
    order: Order,
    /// The hosts to ask for its roster in turn, if that is left out.
    sources: Vec<Peer>,
}

impl Order {
    /// The role that it gives its host, and the generation in whose name faults are reported.
    fn role(&mut self) -> Option<(&GenerationId, &mut Role)> {
        match self {
            Self::Start(assignment) => Some((&assignment.generation, &mut assignment.role)),
            Self::Prepare(preparation) => Some((&preparation.predecessor, preparation.role.as_mut()?)),
            _ => None,
        }
    }
}

impl From<Order> for ToHost {
    fn from(mut order: Order) -> Self {
        let mut sources = Vec::new();
        if let Some((_, Role { rank, members, placement, .. })) = order.role()
            && let rank @ FAN_OUT.. = *rank
        {
            let ranks = [rank / FAN_OUT - 1, rank % FAN_OUT, (rank + FAN_OUT / 2) % FAN_OUT];
            sources.extend(ranks.map(|rank| members[rank].clone()));
            (*members, *placement) = (Arc::default(), placement.without_ranks().into());
        }
        Self { order, sources }
    }
}

/// The newest rosters that a host has, by mesh. Cheap to clone.
#[derive(Clone)]
pub struct Rosters {
    known: watch::Sender<VecDeque<(u128, Roster)>>,
    endpoint: Endpoint,
    /// For one source, which may still be waiting for the roster itself.
    patience: Duration,
}

impl Rosters {
    pub fn new(endpoint: Endpoint, heartbeat_timeout: Duration) -> Self {
        Self {
            known: Default::default(),
            endpoint,
            patience: Timeouts { heartbeat: heartbeat_timeout }.call(),
        }
    }

    /// Serves a connection that was made for [`Purpose::Roster`].
    pub async fn serve(self, connection: Connection) {
        let (mut sender, mut receiver) = connection.split();
        let answer = async {
            let (mesh_id, _) = receiver.receive::<u128>(MESSAGE_BYTES_MAX).await.ok()?;
            self.known.subscribe().wait_for(|known| known.iter().any(|(id, _)| *id == mesh_id)).await.ok()?;
            sender.send(&self.get(mesh_id)?, Bytes::new()).await.ok()
        };
        let _ = timeout(self.patience, answer).await;
    }

    fn get(&self, mesh_id: u128) -> Option<Roster> {
        self.known.borrow().iter().find(|(id, _)| *id == mesh_id).map(|(_, roster)| roster.clone())
    }

    async fn fetch(&self, mesh_id: u128, sources: &[Peer]) -> Option<Roster> {
        for source in sources {
            let ask = async {
                let (mut sender, mut receiver) =
                    self.endpoint.dial(&source.address, Purpose::Roster).await?.split();
                sender.send(&mesh_id, Bytes::new()).await?;
                receiver.receive(MESSAGE_BYTES_MAX).await
            };
            if let Ok(Ok((roster, _))) = timeout(self.patience, ask).await {
                return Some(roster);
            }
        }
        None
    }

    async fn complete(self, ToHost { mut order, sources }: ToHost) -> Completed {
        let is_start = matches!(order, Order::Start(_));
        let Some((generation, &mut Role { mesh_id, ref mut members, ref mut placement, .. })) = order.role()
        else {
            return Ok(order);
        };
        if let Some(known) = self.get(mesh_id) {
            (*members, *placement) = known;
            return Ok(order);
        }
        if let Some(parent) = sources.first() {
            let fault = Fault::Cut(parent.id.clone());
            let cut = || {
                (
                    generation.clone(),
                    if is_start { Report::Failed(fault) } else { Report::Ready(mesh_id, Err(fault)) },
                )
            };
            (*members, *placement) = self.fetch(mesh_id, &sources).await.ok_or_else(cut)?;
        }
        self.known.send_modify(|known| {
            known.push_front((mesh_id, (members.clone(), placement.clone())));
            known.truncate(ROSTERS_KEPT);
        });
        Ok(order)
    }
}

/// The orders of one connection to a leader.
pub struct Orders {
    receiver: Receiver,
    rosters: Rosters,
    /// The oldest, with its generation if it has a roster.
    first: Option<(Option<GenerationId>, BoxFuture<'static, Completed>)>,
    later: VecDeque<ToHost>,
}

impl Orders {
    pub fn new(receiver: Receiver, rosters: Rosters) -> Self {
        Self { receiver, rosters, first: None, later: VecDeque::new() }
    }

    /// `None` once the connection has ended or timed out. Cancel safe.
    pub async fn next(&mut self) -> Option<Completed> {
        loop {
            if self.first.is_none()
                && let Some(mut next) = self.later.pop_front()
            {
                let generation = next.order.role().map(|(generation, _)| generation.clone());
                self.first = Some((generation, self.rosters.clone().complete(next).boxed()));
            }
            tokio::select! {
                biased;
                Some(completed) = OptionFuture::from(self.first.as_mut().map(|(_, order)| order)) => {
                    self.first = None;
                    return Some(completed);
                }
                received = self.receiver.receive::<Option<ToHost>>(MESSAGE_BYTES_MAX) => {
                    let (message, _) = received.ok()?;
                    if let Some(ToHost { order: Order::Stop(id), .. }) = &message {
                        self.first.take_if(|(generation, _)| generation.as_ref() == Some(id));
                    }
                    self.later.extend(message);
                }
            }
        }
    }
}
