//! The hosts of one generation, joined by links that open when a message first needs them.
//!
//! - All I/O runs in tasks on the runtime where [`Mesh::join`] was called. Communicators only move messages in and out
//!   of queues, so they may be awaited from any thread, and a host that computes still answers pings.
//! - Messages leave in order of [`Priority`]. Those that the network has no room for wait here, and not in the network.
//! - A mesh fails once and for good. Every call then returns the first error, and every link closes, which in turn
//!   fails the members that wait for this one.
//! - A member may name a *circle* of peers. If the failure begins outside it, the links to those stay open.
//! - While a member is *tolerant*, a link that closes or goes silent is *broken* by itself, for good, and the others go on.
//! - A peer that closes its link is an error only when something more is needed from it.

mod acquaintances;
mod assembly;
mod echo;
mod establish;
mod link;
mod listener;
mod liveness;
mod member;
mod outbox;
mod pump;
mod supervisor;
mod uplink;
mod window;

use std::sync::Arc;
use std::time::Duration;

use serde::{Deserialize, Serialize};
use tokio_util::task::AbortOnDropHandle;

pub use link::Tag;
pub(crate) use link::{Envelope, Link};
pub use listener::{MeshListener, Registration};
pub(crate) use member::{Breach, Member};
pub use outbox::Priority;

use crate::{Endpoint, InMemory, Secret, Timeouts};

use crate::collectives::{Communicator, tree};

/// A member's settings. All the members of a mesh must have the same timeouts.
#[derive(Clone, Copy, Debug)]
pub struct MeshOptions {
    /// A peer that is waited for, and sends no byte though pinged, is [`MeshErrorKind::Silent`] after their
    /// [silence](Timeouts::silence), or later if it [echoes](Mesh::ask_for_echoes).
    pub timeouts: Timeouts,
    /// A peer that sends more than this before it is asked for is an [`MeshErrorKind::Overrun`].
    pub unrequested_bytes_max: u64,
}

impl Default for MeshOptions {
    fn default() -> Self {
        Self { timeouts: Timeouts::DEFAULT, unrequested_bytes_max: 128 << 20 }
    }
}

/// The first thing that went wrong in a mesh, as this member saw it.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
#[error("rank {peer} {kind}")]
pub struct MeshError {
    /// The rank at the other end of the link.
    pub peer: usize,
    /// What it did.
    pub kind: MeshErrorKind,
}

/// How a link failed.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize, thiserror::Error)]
pub enum MeshErrorKind {
    /// The peer died or left. It may be healthy, and have left because of a failure elsewhere.
    #[error("closed its link")]
    Closed,
    /// The peer is frozen, or the network between the two is cut in at least one direction.
    #[error("went silent")]
    Silent,
    /// No link could be made: the peer's process does not answer, or it never joined.
    #[error("could not be reached")]
    Unreachable,
    /// The peer sent a damaged message, or one that it should not have sent.
    #[error("sent a damaged or unexpected message")]
    Protocol,
    /// The peer ran so far ahead that its messages would not have fitted in this member's memory.
    #[error("sent more than could be held until it was needed")]
    Overrun,
}

/// This process's place in a mesh. Its links close when it and all its communicators have been dropped.
pub struct Mesh {
    member: Arc<Member>,
    supervisor: Arc<AbortOnDropHandle<()>>,
}

impl Mesh {
    /// Takes place `rank` among the processes listening at `addresses`. Returns at once: members may join
    /// in any order. `id` must never have been used for another mesh.
    pub fn join(
        endpoint: &Endpoint,
        mesh_listener: &MeshListener,
        id: u128,
        rank: usize,
        addresses: Vec<String>,
        options: MeshOptions,
    ) -> Self {
        assert!(rank < addresses.len(), "rank {rank} is outside a mesh of {}", addresses.len());
        let member = Arc::new(Member::new(rank, addresses.len(), options));
        let caller = establish::Caller::new(
            endpoint.clone(),
            mesh_listener.acquaintances.clone(),
            id,
            rank,
            addresses,
            options.timeouts,
        );
        let task = tokio::spawn(supervisor::run(member.clone(), caller, mesh_listener.register(id, rank)));
        Self { member, supervisor: Arc::new(AbortOnDropHandle::new(task)) }
    }

    /// All the members of a mesh inside this process, in order of rank.
    pub async fn in_process(size: usize) -> Vec<Self> {
        let endpoint = Endpoint::new(Arc::new(InMemory::default()), Secret::generate(), false);
        let addresses: Vec<String> = (0..size).map(|rank| rank.to_string()).collect();
        // Members share threads here, so one that computes can keep another from answering.
        let timeouts = Timeouts { heartbeat: Duration::from_secs(24 * 3600) };
        let options = MeshOptions { timeouts, unrequested_bytes_max: u64::MAX };
        let mut meshes = Vec::with_capacity(size);
        for (rank, address) in addresses.iter().enumerate() {
            let acceptor = endpoint.listen(address).await.expect("the addresses of a new network are free");
            let mesh_listener = MeshListener::default();
            let Self { member, supervisor } =
                Self::join(&endpoint, &mesh_listener, 0, rank, addresses.clone(), options);
            let task = tokio::spawn(async move {
                let _supervisor = supervisor;
                mesh_listener.serve(acceptor).await;
            });
            meshes.push(Self { member, supervisor: Arc::new(AbortOnDropHandle::new(task)) });
        }
        meshes
    }

    /// Has a peer whose link falls silent waited for while `echo` of its rank yields true. That must use a connection of its own,
    /// since congestion can starve one connection for many seconds. Only the first call counts.
    pub fn ask_for_echoes<Echoed: Future<Output = bool> + Send + 'static>(
        &self,
        echo: impl Fn(usize) -> Echoed + Send + Sync + 'static,
    ) {
        let _ = self.member.echo.set(Box::new(move |peer| Box::pin(echo(peer))));
    }

    /// The communicator of `channel`, which may be taken once. Channels share links, and nothing else.
    pub fn communicator(&self, channel: u8) -> Communicator {
        self.member.claim_channel(channel);
        Communicator::new(self.member.clone(), channel, Some(self.supervisor.clone()))
    }

    /// Starts to open every link that the collectives will need. Left to them, each round of the first step would
    /// wait for its own slowest first contact. These links are pinged when idle, or a long wait for one of them,
    /// or a long step, would let the network forget the paths of all the others.
    pub fn open_links(&self) {
        self.member.open_links(tree::peers(self.member.rank, self.member.size));
    }

    /// The round trips that have been timed since the last call, by peer. Each call starts to time a few more.
    pub fn round_trips(&self, round: usize) -> Vec<(usize, Duration)> {
        echo::collect_and_send(&self.member, round)
    }

    /// How many peers this member has needed a link to.
    pub fn links(&self) -> usize {
        self.member.links().len()
    }

    /// Leaves once the peers have read all that was sent, or after their [silence](Timeouts::silence). Merely dropping a mesh lets
    /// the operating system discard what it has not delivered yet.
    pub async fn close(self) {
        self.member.close().await;
    }
}
