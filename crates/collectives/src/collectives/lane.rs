//! A lane, and the rounds that its collectives are made of.
//!
//! Every member must call the same collectives on a lane in the same order. A collective returns only when
//! the network has taken all that it sent. One that is cancelled leaves the lane out of step with its peers,
//! so the next call fails the mesh.

use std::collections::BTreeSet;
use std::sync::Arc;

use bytes::Bytes;
use tokio_util::task::AbortOnDropHandle;

use super::butterfly::Round;
use super::{Route, Summing};
use crate::mesh::{Member, Message};
use crate::{Mesh, MeshError, MeshErrorKind, MeshOptions};

/// An ordered sequence of collectives among the members of a mesh. It keeps the mesh's links open.
pub struct Lane {
    member: Arc<Member>,
    index: usize,
    /// Above 1 only during [`Lane::all_to_all_among`], when ranks and size are those of a part of the mesh.
    pub(super) stride: usize,
    pub(super) butterfly: Arc<[Round]>,
    running: Option<Collective>,
    unflushed_peers: BTreeSet<usize>,
    stats: LaneStats,
    supervisor: Option<Arc<AbortOnDropHandle<()>>>,
}

/// What a lane has done since it was made. What a member sends to itself is not counted.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct LaneStats {
    /// Messages sent, those relayed included.
    pub messages_sent: u64,
    /// Payload sent, what was relayed included.
    pub bytes_sent: u64,
    /// Payload received.
    pub bytes_received: u64,
}

#[derive(Clone, Copy)]
pub(super) enum Collective {
    DirectAllToAll,
    TwoHopAllToAll,
    HubAllToAll,
    ShortSum,
    LongSum,
    Scan,
    Gather,
    Broadcast,
    Neighbours,
}

impl Lane {
    pub(crate) fn new(
        member: Arc<Member>,
        index: usize,
        supervisor: Option<Arc<AbortOnDropHandle<()>>>,
    ) -> Self {
        Self {
            butterfly: member.options.summing.rounds(member.rank, member.size).into(),
            member,
            index,
            stride: 1,
            running: None,
            unflushed_peers: BTreeSet::new(),
            stats: LaneStats::default(),
            supervisor,
        }
    }

    /// The lane of a mesh of one. It needs no network and no runtime.
    pub fn solo() -> Self {
        Self::new(Arc::new(Member::new(0, 1, MeshOptions::default())), 0, None)
    }

    /// One lane for each member of a mesh inside this process, in order of rank.
    pub async fn in_process(size: usize) -> Vec<Self> {
        Mesh::in_process(size, MeshOptions::default()).await.iter().map(|mesh| mesh.lane(0)).collect()
    }

    /// Takes lane `index` of the same mesh, as [`Mesh::lane`] would.
    pub fn sibling(&self, index: usize) -> Self {
        self.member.claim_lane(index);
        Self::new(self.member.clone(), index, self.supervisor.clone())
    }

    /// This member's place, from 0.
    pub fn rank(&self) -> usize {
        self.member.rank / self.stride
    }

    /// How many members there are.
    pub fn size(&self) -> usize {
        (self.member.size - self.member.rank % self.stride).div_ceil(self.stride)
    }

    /// Running totals; subtract two to measure a step.
    pub fn stats(&self) -> LaneStats {
        self.stats
    }

    /// Sends each listed peer its bytes, and returns what each sent back, in the same order. Whoever is listed
    /// must list this member too; members with nobody to list need not call. A member may list itself.
    pub async fn exchange_with(&mut self, outgoing: Vec<(usize, Bytes)>) -> Result<Vec<Bytes>, MeshError> {
        self.begin(Collective::Neighbours)?;
        let peers: Vec<usize> = outgoing.iter().map(|(peer, _)| *peer).collect();
        let incoming = self.swap(outgoing, &peers).await?;
        self.end().await?;
        Ok(incoming)
    }

    /// Starts to open the links to `peers`, as [`Mesh::open_links`] does for those of the collectives.
    pub fn open_links(&self, peers: impl IntoIterator<Item = usize>) {
        self.member.open_links(peers);
    }

    /// The rank in the whole mesh of a peer in the running collective.
    pub(super) fn mesh_rank(&self, peer: usize) -> usize {
        peer * self.stride + self.member.rank % self.stride
    }

    pub(super) fn route(&self) -> Route {
        self.member.options.route
    }

    pub(super) fn summing(&self) -> Summing {
        self.member.options.summing
    }

    pub(super) fn shrinks(&self) -> bool {
        self.member.options.shrink_rows == Some(true)
    }

    pub(super) fn begin(&mut self, collective: Collective) -> Result<(), MeshError> {
        match self.running.replace(collective) {
            None => Ok(()),
            Some(_) => Err(self.blame(self.rank())),
        }
    }

    pub(super) async fn end(&mut self) -> Result<(), MeshError> {
        for peer in std::mem::take(&mut self.unflushed_peers) {
            let link = self.member.link(peer)?;
            self.block_on(peer, link.flush(self.index)).await?;
        }
        self.running = None;
        Ok(())
    }

    /// One round. Returns the parts from each source in turn, of which there must be `parts_each`.
    pub(super) async fn round(
        &mut self,
        mut outgoing: Vec<(usize, Vec<Bytes>)>,
        sources: &[usize],
        parts_each: impl Fn(usize) -> usize,
    ) -> Result<Vec<Vec<Bytes>>, MeshError> {
        let (rank, size) = (self.rank(), self.size());
        // Everyone starts with the rank after their own, so that no member is everyone's first.
        outgoing.sort_by_key(|(peer, _)| (peer + size - rank) % size);
        let mut own = Vec::new();
        for (peer, parts) in outgoing {
            if peer == rank {
                own = parts;
            } else {
                self.send(peer, parts).await?;
            }
        }
        let mut incoming = Vec::with_capacity(sources.len());
        for &peer in sources {
            let parts = if peer == rank {
                std::mem::take(&mut own)
            } else {
                self.receive(peer, parts_each(peer)).await?
            };
            incoming.push(parts);
        }
        Ok(incoming)
    }

    /// A round in which every message has one part.
    pub(super) async fn swap(
        &mut self,
        outgoing: Vec<(usize, Bytes)>,
        sources: &[usize],
    ) -> Result<Vec<Bytes>, MeshError> {
        let outgoing = outgoing.into_iter().map(|(peer, part)| (peer, vec![part])).collect();
        Ok(self.round(outgoing, sources, |_| 1).await?.into_iter().flatten().collect())
    }

    pub(super) async fn send(&mut self, peer: usize, parts: Vec<Bytes>) -> Result<(), MeshError> {
        let message = Message { tag: self.tag(), parts };
        self.stats.messages_sent += 1;
        self.stats.bytes_sent += message.bytes() as u64;
        let peer = self.mesh_rank(peer);
        self.unflushed_peers.insert(peer);
        let link = self.member.link(peer)?;
        self.block_on(peer, link.send(self.index, message)).await
    }

    pub(super) async fn receive(&mut self, peer: usize, parts: usize) -> Result<Vec<Bytes>, MeshError> {
        let link = self.member.link(self.mesh_rank(peer))?;
        let message = self.block_on(link.peer, link.receive(self.index)).await?;
        if message.tag != self.tag() || message.parts.len() != parts {
            return Err(self.blame(peer));
        }
        self.stats.bytes_received += message.bytes() as u64;
        Ok(message.parts)
    }

    /// Fails the mesh because `peer` broke the protocol.
    pub(super) fn blame(&self, peer: usize) -> MeshError {
        self.member.fail(MeshError { peer: self.mesh_rank(peer), kind: MeshErrorKind::Protocol })
    }

    async fn block_on<T>(
        &mut self,
        peer: usize,
        operation: impl Future<Output = Result<T, MeshErrorKind>>,
    ) -> Result<T, MeshError> {
        operation.await.map_err(|kind| self.member.fail(MeshError { peer, kind }))
    }

    /// Members that disagree on the collective, on heads or on shrinking, find out from the first message.
    fn tag(&self) -> u8 {
        let collective = self.running.expect("rounds happen between begin and end") as u8;
        collective | u8::from(self.summing() == Summing::Heads) << 6 | u8::from(self.shrinks()) << 7
    }
}
