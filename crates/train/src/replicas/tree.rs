//! The tree along which a chunk's gradients are summed towards its owner, and its weights go back out.
//!
//! Replicas on one machine meet first, so each chunk crosses a machine's link once in each direction. Beyond a few
//! machines they then meet in the rows of a grid, and last at the owner. Who stands for a machine or a row follows
//! the owner's position, so the work is spread evenly and a host has few peers however many owners there are.
//! An owner that holds no replica of a chunk is its root all the same.

use std::collections::BTreeMap;
use std::ops::Range;

use trimtab_job::placement::{Bucket, Holders};

use crate::context::Context;

/// A machine, a row of machines, and all rows.
pub(super) const LEVELS: usize = 3;
/// The most peers that a host has on one level, until the grid's side is longer.
const FAN_IN_MAX: usize = 16;
/// Longer messages are cut, so that packing, sending and unpacking overlap and use every thread.
const MESSAGE_PARAMETERS_MAX: usize = 1 << 20;

/// The chunks that travel in one message.
pub(super) struct Edge {
    pub peer: usize,
    /// Counts this peer's messages on this level.
    pub number: usize,
    pub chunks: Vec<u32>,
}

/// One host's place in the trees of one bucket's chunks.
#[derive(Default)]
pub(super) struct Routes {
    /// All the chunks of which it has a replica, ascending.
    pub held: Vec<u32>,
    /// The chunks that it owns without having one.
    pub only_owned: Vec<u32>,
    /// By level.
    pub parents: [Vec<Edge>; LEVELS],
    pub children: [Vec<Edge>; LEVELS],
}

impl Routes {
    pub fn new(context: &Context, bucket: Bucket) -> Self {
        let (placement, chunks) = (&context.placement, context.chunks.of_bucket(bucket));
        let machine = |rank: usize| placement.hosts[rank].machine;
        let replicas_of = replicas_by_chunk(context, &context.holders, bucket);
        let holds_stage = match bucket {
            Bucket::Stage(stage) => context.holders.of_stage(stage).contains(&(context.rank as u32)),
            Bucket::Experts(_) => false,
        };

        let (mut held, mut only_owned) = (Vec::new(), Vec::new());
        let mut by_peer: [[BTreeMap<usize, Vec<u32>>; LEVELS]; 2] = Default::default();
        for (index, chunk) in chunks.enumerate() {
            let index = index / context.model().chunks_per_expert();
            let owner = placement.owners[chunk as usize] as usize;
            let is_held = match bucket {
                Bucket::Stage(_) => holds_stage,
                Bucket::Experts(layer) => context.holders.holds_expert(context.rank, layer, index),
            };
            if !is_held && owner != context.rank {
                continue;
            }
            if is_held { &mut held } else { &mut only_owned }.push(chunk);
            let mut members = replicas_of(chunk);
            if !members.contains(&owner) {
                members.push(owner);
            }
            for (level, (head, others)) in
                Grid::new(members, machine).meetings(context.rank, owner).enumerate()
            {
                let (side, peers) = if head == context.rank { (1, others) } else { (0, vec![head]) };
                peers.into_iter().for_each(|peer| by_peer[side][level].entry(peer).or_default().push(chunk));
            }
        }
        let [parents, children] = by_peer.map(|levels| levels.map(|by_peer| edges(context, by_peer)));
        Self { held, only_owned, parents, children }
    }

    pub fn peers(&self) -> impl Iterator<Item = usize> {
        self.parents.iter().chain(&self.children).flatten().map(|edge| edge.peer)
    }
}

/// Gives the ranks that have a replica of each of the bucket's chunks.
pub(super) fn replicas_by_chunk(
    context: &Context,
    holders: &Holders,
    bucket: Bucket,
) -> impl Fn(u32) -> Vec<usize> {
    let (first, each) = (context.chunks.of_bucket(bucket).start, context.model().chunks_per_expert());
    let of_stage = match bucket {
        Bucket::Stage(stage) => holders.of_stage(stage).into_iter().map(|it| it as usize).collect(),
        Bucket::Experts(_) => Vec::new(),
    };
    move |chunk| match bucket {
        Bucket::Stage(_) => of_stage.clone(),
        Bucket::Experts(layer) => holders.replicas_of_expert(layer, (chunk - first) as usize / each),
    }
}

fn edges(context: &Context, by_peer: BTreeMap<usize, Vec<u32>>) -> Vec<Edge> {
    let mut edges = Vec::new();
    for (peer, chunks) in by_peer {
        let per_message = (MESSAGE_PARAMETERS_MAX / context.chunks.parameters(chunks[0])).max(1);
        let messages = chunks.chunks(per_message).enumerate();
        edges.extend(messages.map(|(number, chunks)| Edge { peer, number, chunks: chunks.to_vec() }));
    }
    // Everyone starts with the rank after their own, so that no host is everyone's first.
    edges.sort_by_key(|edge| (edge.number, edge.peer < context.rank));
    edges
}

/// The hosts that have a replica of some chunk, and its owner.
struct Grid {
    ranks: Vec<usize>,
    /// Runs of `ranks` that share a machine.
    cells: Vec<Range<usize>>,
    /// Cells in a row.
    width: usize,
}

impl Grid {
    /// `ranks` come machine after machine.
    fn new(ranks: Vec<usize>, machine: impl Fn(usize) -> u32) -> Self {
        let runs = ranks.chunk_by(|&a, &b| machine(a) == machine(b)).flat_map(|run| run.chunks(FAN_IN_MAX));
        let cells: Vec<Range<usize>> = runs
            .scan(0, |end, run| {
                *end += run.len();
                Some(*end - run.len()..*end)
            })
            .collect();
        let width = if cells.len() <= FAN_IN_MAX { 1 } else { (cells.len() - 1).isqrt() + 1 };
        Self { ranks, cells, width }
    }

    /// For each level on which `rank` takes part: the host that stands for the others there, and those others.
    fn meetings(&self, rank: usize, owner: usize) -> impl Iterator<Item = (usize, Vec<usize>)> + use<> {
        let locate = |rank| {
            let index = self.ranks.iter().position(|&it| it == rank).expect("it has a replica");
            let cell = self.cells.partition_point(|cell| cell.end <= index);
            (cell, index - self.cells[cell].start)
        };
        let ((cell, _), (owner_cell, owner_position)) = (locate(rank), locate(owner));
        let cell_head =
            |cell: usize| self.ranks[self.cells[cell].start + owner_position % self.cells[cell].len()];
        let row = |row: usize| row * self.width..self.cells.len().min((row + 1) * self.width);
        let row_head = |number| cell_head(row(number).start + owner_cell % self.width % row(number).len());

        let levels: [(usize, Vec<usize>); LEVELS] = [
            (cell_head(cell), self.ranks[self.cells[cell].clone()].to_vec()),
            (row_head(cell / self.width), row(cell / self.width).map(cell_head).collect()),
            (owner, (0..self.cells.len().div_ceil(self.width)).map(row_head).collect()),
        ];
        let takes_part = move |(_, members): &(usize, Vec<usize>)| members.contains(&rank);
        levels.into_iter().take_while(takes_part).map(|(head, mut members)| {
            members.retain(|&member| member != head);
            (head, members)
        })
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn every_replica_reaches_the_owner_once_through_few_peers() {
        for (hosts, per_machine) in [(1, 1), (7, 1), (13, 4), (128, 1), (127, 8), (300, 300), (1000, 8)] {
            let grid = Grid::new((0..hosts).collect(), |rank| (rank / per_machine) as u32);
            let mut peers_of_first = BTreeSet::new();
            for owner in (0..hosts).step_by(hosts / 50 + 1) {
                let (mut reached, mut crossings) = (vec![1; hosts], 0);
                for level in 0..LEVELS {
                    for rank in 0..hosts {
                        let Some((head, others)) = grid.meetings(rank, owner).nth(level) else { continue };
                        if head != rank {
                            assert!(others.contains(&rank));
                            assert_eq!(grid.meetings(head, owner).nth(level), Some((head, others)));
                            reached[head] += std::mem::take(&mut reached[rank]);
                            crossings += usize::from(head / per_machine != rank / per_machine);
                            peers_of_first.extend((rank == 0).then_some(head));
                        }
                    }
                }
                assert_eq!((reached[owner], crossings), (hosts, hosts.div_ceil(per_machine) - 1));
            }
            assert!(peers_of_first.len() <= 32, "{hosts} hosts");
        }
    }
}
