//! Gather, broadcast and all-reduce, over a tree whose root is rank 0. They are for short messages.
//!
//! A rank's parent is the rank with its lowest non-zero digit cleared. Every subtree is therefore a run of consecutive
//! ranks, and gathered parts stay in order with no labels.
//!
//! Invariant: all members call the same collectives on a channel in the same order, one at a time. One that is cancelled
//! leaves the member out of step with its peers, so its next one fails the mesh. A collective returns only when the
//! network has taken all that it sent, so a member may then leave.

use std::sync::atomic::Ordering::Relaxed;

use bytes::Bytes;

use crate::collectives::{Communicator, MeshError, Tag, add_packed, pack};

/// A message costs its sender and its receiver about an eighth of what a hop does.
const RADIX: usize = 8;

#[derive(Clone, Copy)]
enum Collective {
    Gather,
    Broadcast,
    AllReduce,
}

struct Node {
    parent: Option<usize>,
    /// Each child in order, with the size of its subtree.
    children: Vec<(usize, usize)>,
}

impl Node {
    fn new(rank: usize, size: usize) -> Self {
        let (mut children, mut span) = (Vec::new(), 1);
        while span < size && rank.is_multiple_of(span * RADIX) {
            let ranks = (1..RADIX).map(|digit| rank + digit * span).filter(|&child| child < size);
            children.extend(ranks.map(|child| (child, span.min(size - child))));
            span *= RADIX;
        }
        Self { parent: (rank != 0).then(|| rank - rank % (span * RADIX)), children }
    }
}

/// The parent and the children of `rank`.
pub(crate) fn peers(rank: usize, size: usize) -> impl Iterator<Item = usize> {
    let Node { parent, children } = Node::new(rank, size);
    children.into_iter().map(|(child, _)| child).chain(parent)
}

impl Communicator {
    /// Returns every member's `part` at rank 0, in order of rank, and `None` elsewhere.
    pub async fn gather(&self, part: Bytes) -> Result<Option<Vec<Bytes>>, MeshError> {
        let (mut round, mut parts) = (Round::begin(self, Collective::Gather)?, vec![part]);
        for &(child, descendants) in &round.node.children {
            parts.extend(round.receive(child, descendants).await?);
        }
        let gathered = match round.node.parent {
            Some(parent) => round.send(parent, parts).map(|()| None)?,
            None => Some(parts),
        };
        round.end(gathered).await
    }

    /// Returns rank 0's `part` everywhere. The others' are ignored.
    pub async fn broadcast(&self, part: Bytes) -> Result<Bytes, MeshError> {
        Ok(Round::begin(self, Collective::Broadcast)?.descend(vec![part], 1).await?.remove(0))
    }

    /// Returns every member's `part` everywhere, in order of rank.
    pub async fn all_gather(&self, part: Bytes) -> Result<Vec<Bytes>, MeshError> {
        let gathered = self.gather(part).await?;
        Round::begin(self, Collective::Broadcast)?.descend(gathered.unwrap_or_default(), self.size()).await
    }

    /// Replaces `values` by their wrapping sums over all members.
    pub async fn all_reduce(&self, values: &mut [i64]) -> Result<(), MeshError> {
        let mut round = Round::begin(self, Collective::AllReduce)?;
        for &(child, _) in &round.node.children {
            add_packed(&round.receive(child, 1).await?[0], values).ok_or_else(|| self.blame(child))?;
        }
        let (parent, sums) = (round.node.parent, vec![pack(values)]);
        parent.map_or(Ok(()), |parent| round.send(parent, sums.clone()))?;
        let totals = round.descend(sums, 1).await?;
        values.fill(0);
        add_packed(&totals[0], values).ok_or_else(|| self.blame(parent.unwrap_or(0)))
    }
}

/// One member's part in one collective.
struct Round<'a> {
    communicator: &'a Communicator,
    node: Node,
    tag: Tag,
    /// The first part of each message, so that members who disagree fail instead of misreading.
    label: Bytes,
    sent_to: Vec<usize>,
}

impl<'a> Round<'a> {
    fn begin(communicator: &'a Communicator, collective: Collective) -> Result<Self, MeshError> {
        if communicator.counters.in_collective.swap(true, Relaxed) {
            return Err(communicator.blame(communicator.rank()));
        }
        let sequence = communicator.counters.collectives.fetch_add(1, Relaxed);
        Ok(Self {
            communicator,
            node: Node::new(communicator.rank(), communicator.size()),
            tag: Tag { sequence, kind: Tag::COLLECTIVE, indices: [0; 3] },
            label: vec![collective as u8].into(),
            sent_to: Vec::new(),
        })
    }

    fn send(&mut self, peer: usize, mut parts: Vec<Bytes>) -> Result<(), MeshError> {
        self.sent_to.push(peer);
        parts.insert(0, self.label.clone());
        self.communicator.send(peer, self.tag, parts)
    }

    async fn receive(&self, peer: usize, count: usize) -> Result<Vec<Bytes>, MeshError> {
        let mut parts = self.communicator.receive(peer, self.tag).await?;
        if parts.len() != 1 + count || parts.remove(0) != self.label {
            return Err(self.communicator.blame(peer));
        }
        Ok(parts)
    }

    /// Takes the root's `parts`, of which there are `count`, to every member, and ends the collective.
    async fn descend(mut self, mut parts: Vec<Bytes>, count: usize) -> Result<Vec<Bytes>, MeshError> {
        if let Some(parent) = self.node.parent {
            parts = self.receive(parent, count).await?;
        }
        // The deepest subtrees come first.
        self.node
            .children
            .clone()
            .into_iter()
            .rev()
            .try_for_each(|(child, _)| self.send(child, parts.clone()))?;
        self.end(parts).await
    }

    async fn end<Output>(self, output: Output) -> Result<Output, MeshError> {
        for &peer in &self.sent_to {
            self.communicator.receive(peer, self.tag.of_written()).await?;
        }
        self.communicator.counters.in_collective.store(false, Relaxed);
        Ok(output)
    }
}
