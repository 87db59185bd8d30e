//! Where the sums lie with which the routers of a user's model [absorb their bias](crate::absorption).
//!
//! Invariants:
//! - A chunk is updated by itself, so each one that holds a part of a router has that router's sums, behind its weights.
//! - Workers, imports and exports see only the weights.

use std::ops::Range;

use super::Probe;
use crate::SCALE_BLOCK;

/// The part of a router's matrix that lies in one dense chunk.
#[derive(Clone, Debug, PartialEq)]
pub struct RouterPart {
    /// The MoE layer.
    pub layer: usize,
    /// The chunk's index.
    pub chunk: usize,
    /// The index of its first value in the matrix.
    pub first: usize,
    /// Its place in the chunk.
    pub weights: Range<usize>,
    /// That of the sums, which share their scales with no weight.
    pub sums: Range<usize>,
}

impl Probe {
    /// Whether [`Self::absorbing_routers`] names nothing, or another matrix of the right shape for each layer.
    pub fn routers_suit(&self, layers: usize, experts: usize, hidden: usize) -> bool {
        let has_shape = |it: &&usize| self.dense.get(**it).is_some_and(|it| it.shape == [experts, hidden]);
        let routers = std::collections::BTreeSet::from_iter(self.absorbing_routers.iter().filter(has_shape));
        routers.len() == self.absorbing_routers.len() && (routers.is_empty() || routers.len() == layers)
    }

    /// The length of each dense chunk with its sums, and the parts that those are for.
    pub fn chunks_with_sums(&self) -> (Vec<usize>, Vec<RouterPart>) {
        let (mut lengths, mut parts) = (Vec::from_iter(self.chunks.iter().map(|it| it[0])), Vec::new());
        let (chunks, tensors) =
            (ranges(lengths.iter().copied()), ranges(self.dense.iter().map(|it| it.values())));
        for (layer, &tensor) in self.absorbing_routers.iter().enumerate() {
            let (router, sums) = (&tensors[tensor], self.dense[tensor].shape.iter().sum::<usize>() + 1);
            let held = chunks.partition_point(|it| it.end <= router.start)
                ..chunks.partition_point(|it| it.start < router.end);
            for (chunk, &Range { start, end }) in held.clone().zip(&chunks[held]) {
                let (from, at) = (start.max(router.start), lengths[chunk].next_multiple_of(SCALE_BLOCK));
                let weights = from - start..end.min(router.end) - start;
                parts.push(RouterPart {
                    layer,
                    chunk,
                    first: from - router.start,
                    weights,
                    sums: at..at + sums,
                });
                lengths[chunk] = at + sums;
            }
        }
        (lengths, parts)
    }
}

fn ranges(lengths: impl Iterator<Item = usize>) -> Vec<Range<usize>> {
    lengths.scan(0, |end, length| Some(std::mem::replace(end, *end + length)..*end)).collect()
}
