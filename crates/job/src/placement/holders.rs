//! Which host of each expert-parallel group holds each expert's replica.
//!
//! Invariants:
//! - In the owner's own group, the owner holds it.
//! - Elsewhere it is held at the owner's position within the group, as far as an even share allows. A host then
//!   trades weights and gradients with few others.

use super::Placement;
use crate::placement::Chunks;

/// A host's group, and its position there.
#[derive(Clone, Copy, Default)]
pub struct Coordinates {
    /// An index of the groups.
    pub group: usize,
    /// An index of that group's ranks.
    pub ep_rank: usize,
}

/// The holder of every expert in every group.
pub struct Holders {
    /// By rank.
    pub coordinates: Vec<Coordinates>,
    /// For each group, the `ep_rank` that holds each expert chunk.
    ep_ranks: Vec<Vec<u32>>,
    experts: usize,
}

impl Holders {
    /// Every host derives the same holders from the same placement.
    pub fn new(placement: &Placement, chunks: &Chunks) -> Self {
        let (groups, experts) = (&placement.parallelism.groups, chunks.description().experts);
        let mut coordinates = vec![Coordinates::default(); placement.hosts.len()];
        for (group, ranks) in groups.iter().enumerate() {
            for (ep_rank, &rank) in ranks.iter().enumerate() {
                coordinates[rank as usize] = Coordinates { group, ep_rank };
            }
        }
        let owners = &placement.owners[..chunks.description().moe_layers() * experts];
        let owners: Vec<Coordinates> = owners.iter().map(|&owner| coordinates[owner as usize]).collect();
        let of_group = |(group, ranks): (usize, &Vec<u32>)| {
            owners.chunks(experts).flat_map(|layer| spread(layer, group, ranks.len())).collect()
        };
        Self { ep_ranks: groups.iter().enumerate().map(of_group).collect(), coordinates, experts }
    }

    /// The layer and index of each expert that `rank` holds.
    pub fn held_by(&self, rank: usize) -> impl Iterator<Item = (usize, u32)> {
        let Coordinates { group, ep_rank } = self.coordinates[rank];
        let held =
            self.ep_ranks[group].iter().enumerate().filter(move |&(_, &holder)| holder as usize == ep_rank);
        held.map(|(chunk, _)| (chunk / self.experts, (chunk % self.experts) as u32))
    }

    /// The `ep_rank` that holds each expert of a layer in `group`.
    pub fn of_layer(&self, group: usize, layer: usize) -> &[u32] {
        &self.ep_ranks[group][layer * self.experts..][..self.experts]
    }
}

/// The holders of one layer's experts in a group of `size` hosts.
fn spread(owners: &[Coordinates], group: usize, size: usize) -> Vec<u32> {
    let (share, mut held) = (owners.len().div_ceil(size), vec![0; size]);
    owners.iter().filter(|owner| owner.group == group).for_each(|owner| held[owner.ep_rank] += 1);
    let at_position = |owner: &Coordinates| {
        let has_room = owner.group != group && held.get(owner.ep_rank).is_some_and(|&held| held < share);
        if has_room {
            held[owner.ep_rank] += 1;
        }
        (has_room || owner.group == group).then_some(owner.ep_rank)
    };
    let holders: Vec<Option<usize>> = owners.iter().map(at_position).collect();
    let mut emptiest = || {
        let ep_rank = (0..size).min_by_key(|&ep_rank| held[ep_rank]).expect("a group has hosts");
        held[ep_rank] += 1;
        ep_rank
    };
    holders.into_iter().map(|holder| holder.unwrap_or_else(&mut emptiest) as u32).collect()
}
