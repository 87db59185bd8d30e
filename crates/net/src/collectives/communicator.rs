//! Tagged messages between the members of a mesh.
//!
//! Invariants:
//! - Sending never waits, and messages may be received in any order. The caller's own protocol must bound how far one
//!   member runs ahead of another. A member that passes the link's limit all the same fails the mesh.
//! - A tag is used once between two members, in each direction.
//! - Waiting for a message ends with it, or with an error that names a peer.

use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU64, Ordering::Relaxed};

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use crate::collectives::mesh::{Breach, Envelope, Member};
use crate::collectives::{Mesh, MeshError, MeshErrorKind, MeshOptions, Priority, Tag};

/// One member's end of a channel of a mesh. Clones share it, and keep the mesh's links open.
#[derive(Clone)]
pub struct Communicator {
    member: Arc<Member>,
    channel: u8,
    pub(crate) counters: Arc<Counters>,
    _supervisor: Option<Arc<AbortOnDropHandle<()>>>,
}

#[derive(Default)]
pub(crate) struct Counters {
    bytes_sent: AtomicU64,
    /// Collectives begun, and whether the last has yet to end.
    pub collectives: AtomicU64,
    pub in_collective: AtomicBool,
}

impl Communicator {
    pub(crate) fn new(
        member: Arc<Member>,
        channel: u8,
        supervisor: Option<Arc<AbortOnDropHandle<()>>>,
    ) -> Self {
        Self { member, channel, counters: Arc::default(), _supervisor: supervisor }
    }

    /// The communicator of a mesh of one. It needs no network and no runtime.
    pub fn solo() -> Self {
        Self::new(Arc::new(Member::new(0, 1, MeshOptions::default())), 0, None)
    }

    /// One communicator for each member of a mesh inside this process, in order of rank.
    pub async fn in_process(size: usize) -> Vec<Self> {
        Mesh::in_process(size).await.iter().map(|mesh| mesh.communicator(0)).collect()
    }

    /// This member's place, from 0.
    pub fn rank(&self) -> usize {
        self.member.rank
    }

    /// How many members there are.
    pub fn size(&self) -> usize {
        self.member.size
    }

    /// The payload sent to other members on this channel so far.
    pub fn bytes_sent(&self) -> u64 {
        self.counters.bytes_sent.load(Relaxed)
    }

    /// Whether bulk messages of any channel are waiting for room in the network.
    pub fn has_backlog(&self) -> bool {
        self.member.uplink.has_backlog()
    }

    /// Starts to open the links to `peers`, as [`Mesh::open_links`] does for those of the collectives.
    pub fn open_links(&self, peers: impl IntoIterator<Item = usize>) {
        self.member.open_links(peers);
    }

    /// Queues a short message for `peer`, which may be this member. Its parts arrive as they are, without being joined.
    pub fn send(&self, peer: usize, tag: Tag, parts: Vec<Bytes>) -> Result<(), MeshError> {
        self.send_with(Priority::Control, peer, tag, parts)
    }

    /// Like [`Self::send`], for a message of any length.
    pub fn send_with(
        &self,
        priority: Priority,
        peer: usize,
        tag: Tag,
        parts: Vec<Bytes>,
    ) -> Result<(), MeshError> {
        let (link, envelope) = (self.member.link(peer)?, Envelope { channel: self.channel, tag });
        let outcome = if peer == self.rank() {
            link.deliver(envelope, parts)
        } else {
            self.counters.bytes_sent.fetch_add(parts.iter().map(|part| part.len() as u64).sum(), Relaxed);
            link.send(envelope, priority, parts)
        };
        outcome.map_err(|kind| self.member.fail(MeshError { peer, kind }))
    }

    /// Waits for the message from `peer` that has `tag`.
    pub async fn receive(&self, peer: usize, tag: Tag) -> Result<Vec<Bytes>, MeshError> {
        let outcome = self.member.link(peer)?.receive(Envelope { channel: self.channel, tag }).await;
        outcome.map_err(|kind| self.member.fail(MeshError { peer, kind }))
    }

    /// Drops what is left of exchanges whose sequence `is_earlier`: messages that nobody asked for, and waits that were cancelled.
    pub fn discard_earlier(&self, is_earlier: impl Fn(u64) -> bool) {
        let is_stale = |Envelope { channel, tag }| {
            channel == self.channel && tag.kind != Tag::COLLECTIVE && is_earlier(tag.sequence)
        };
        let links = self.member.links().into_iter().chain(self.member.link(self.rank()));
        links.for_each(|link| link.discard(is_stale));
    }

    /// Lets the links of all channels fail singly, or ends that. The mesh then fails if any of them has.
    pub fn set_tolerant(&self, is_tolerant: bool) {
        self.member.set_tolerant(is_tolerant);
    }

    /// Breaks the link to `peer` for good. Only a tolerant member goes on.
    pub fn exclude(&self, peer: usize) {
        self.member.exclude(peer);
    }

    /// Whether the link to `peer` has ended while the mesh goes on.
    pub fn is_broken(&self, peer: usize) -> bool {
        !self.member.failure.initialized() && self.member.broken.borrow().contains_key(&peer)
    }

    /// Whether that is because of [`Self::exclude`].
    pub fn is_excluded(&self, peer: usize) -> bool {
        !self.member.failure.initialized()
            && self.member.broken.borrow().get(&peer) == Some(&Breach::Excluded)
    }

    /// Waits until `peer` is excluded, or the mesh has failed.
    pub async fn exclusion(&self, peer: usize) {
        let mut changes = self.member.broken.subscribe();
        tokio::select! {
            biased;
            _ = self.failure() => {}
            _ = changes.wait_for(|broken| broken.get(&peer) == Some(&Breach::Excluded)) => {}
        }
    }

    /// Waits until the broken links to peers that are not excluded differ from those `known`, and returns them.
    pub async fn outages(&self, known: &[MeshError]) -> Vec<MeshError> {
        let (mut changes, mut outages) = (self.member.broken.subscribe(), Vec::new());
        let changed = changes.wait_for(|broken| {
            let failed = broken.iter().filter(|(_, breach)| **breach != Breach::Excluded);
            outages = failed.map(|(&peer, breach)| breach.error(peer)).collect();
            outages != known
        });
        drop(changed.await);
        outages
    }

    /// Names the peers whose links are to stay open if the mesh fails because of any other.
    pub fn set_circle(&self, peers: impl IntoIterator<Item = usize>) {
        self.member.set_circle(peers);
    }

    /// Fails the mesh, but for the links within this member's circle.
    pub fn cut_off(&self) {
        self.member.cut_off();
    }

    /// Whether the mesh has failed, and left this member with its circle.
    pub fn is_cut_off(&self) -> bool {
        self.member.failure.initialized() && self.member.spares(self.rank())
    }

    /// Waits for the mesh to fail.
    pub async fn failure(&self) -> MeshError {
        *self.member.failure.wait().await
    }

    /// [`Mesh::close`], which ends every channel.
    pub async fn close(&self) {
        self.member.close().await;
    }

    /// Fails the mesh because `peer` broke the protocol.
    pub(crate) fn blame(&self, peer: usize) -> MeshError {
        self.member.fail(MeshError { peer, kind: MeshErrorKind::Protocol })
    }
}
