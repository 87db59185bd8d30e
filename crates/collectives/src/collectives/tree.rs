//! Gathering to rank 0 and broadcasting from it, over a tree, so that rank 0 hears from a few peers only.
//!
//! A rank's parent is the rank with its lowest non-zero base-4 digit cleared. Every subtree is therefore a
//! run of consecutive ranks, and gathered parts stay in order with no labels.

use bytes::Bytes;

use super::Lane;
use super::lane::Collective;
use crate::MeshError;

const RADIX: usize = 4;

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
pub(super) fn peers(rank: usize, size: usize) -> impl Iterator<Item = usize> {
    let Node { parent, children } = Node::new(rank, size);
    children.into_iter().map(|(child, _)| child).chain(parent)
}

impl Lane {
    /// Returns every member's `part` at rank 0, in order of rank, and `None` elsewhere.
    pub async fn gather(&mut self, part: Bytes) -> Result<Option<Vec<Bytes>>, MeshError> {
        self.begin(Collective::Gather)?;
        let node = Node::new(self.rank(), self.size());
        let mut parts = vec![part];
        for (child, descendants) in node.children {
            parts.extend(self.receive(child, descendants).await?);
        }
        let gathered = match node.parent {
            Some(parent) => self.send(parent, parts).await.map(|()| None)?,
            None => Some(parts),
        };
        self.end().await?;
        Ok(gathered)
    }

    /// Returns rank 0's `part` everywhere; the others' are ignored.
    pub async fn broadcast(&mut self, part: Bytes) -> Result<Bytes, MeshError> {
        Ok(self.broadcast_parts(vec![part], 1).await?.remove(0))
    }

    /// Returns every member's `part` everywhere, in order of rank.
    pub async fn all_gather(&mut self, part: Bytes) -> Result<Vec<Bytes>, MeshError> {
        let gathered = self.gather(part).await?;
        self.broadcast_parts(gathered.unwrap_or_default(), self.size()).await
    }

    async fn broadcast_parts(
        &mut self,
        mut parts: Vec<Bytes>,
        count: usize,
    ) -> Result<Vec<Bytes>, MeshError> {
        self.begin(Collective::Broadcast)?;
        let node = Node::new(self.rank(), self.size());
        if let Some(parent) = node.parent {
            parts = self.receive(parent, count).await?;
        }
        // The deepest subtrees first.
        for &(child, _) in node.children.iter().rev() {
            self.send(child, parts.clone()).await?;
        }
        self.end().await?;
        Ok(parts)
    }
}
