//! Sums of integer vectors across members. Addition wraps, so it is exact in any order.
//!
//! Short vectors go whole through the butterfly, perhaps by way of `heads`. Long ones are cut into shares over
//! the grid, so that each member sends about twice the vector in all, whatever the size of the mesh.

use std::ops::Range;

use bytes::Bytes;

use super::butterfly::Round;
use super::grid::Grid;
use super::lane::Collective;
use super::packing::{pack, unpack};
use super::{Lane, Route};
use crate::MeshError;

/// Above this, the butterfly's extra bytes cost more than the grid's extra messages.
const SHORT_VALUES_MAX: usize = 16 << 10;
/// Up to this size a second dimension saves too few messages to pay for its two rounds.
const FLAT_SIZE_MAX: usize = 10;

/// The result of [`Lane::scan`].
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Scan {
    /// The sum over the lower ranks; zeros at rank 0.
    pub before: Vec<i64>,
    /// The sum over all ranks.
    pub total: Vec<i64>,
}

impl Lane {
    /// Replaces `values` with their sum over all members, who must give equally many.
    pub async fn all_reduce(&mut self, values: &mut [i64]) -> Result<(), MeshError> {
        // Shares spread a sum's bytes evenly, which gains nothing where members share cores.
        if values.len() <= SHORT_VALUES_MAX || self.route() == Route::Hubs {
            self.begin(Collective::ShortSum)?;
            self.sum_whole(values, None).await?;
        } else {
            self.begin(Collective::LongSum)?;
            self.sum_in_shares(values).await?;
        }
        self.end().await
    }

    /// Sums `values` over the lower ranks and over all ranks, in as many rounds as one short all-reduce.
    pub async fn scan(&mut self, values: &[i64]) -> Result<Scan, MeshError> {
        self.scan_and_reduce(values, &mut []).await
    }

    /// A scan of `values` and an all-reduce of `others`, in the same rounds unless those are long.
    pub async fn scan_and_reduce(
        &mut self,
        values: &[i64],
        mut others: &mut [i64],
    ) -> Result<Scan, MeshError> {
        if others.len() > SHORT_VALUES_MAX {
            self.all_reduce(std::mem::take(&mut others)).await?;
        }
        self.begin(Collective::Scan)?;
        let mut scan = Scan { before: vec![0; values.len()], total: [values, others].concat() };
        self.sum_whole(&mut scan.total, Some(&mut scan.before)).await?;
        self.end().await?;
        others.copy_from_slice(&scan.total.split_off(values.len()));
        Ok(scan)
    }

    /// `total` starts as this member's values, and `before` as zeros, for as many of the first as are scanned.
    async fn sum_whole(
        &mut self,
        total: &mut [i64],
        mut before: Option<&mut [i64]>,
    ) -> Result<(), MeshError> {
        let run = self.summing().run_of(self.rank(), self.size());
        let (head, followers) = (run.start, run.start + 1..run.end);
        if self.rank() != head {
            self.send(head, vec![pack(total)]).await?;
            let answer = self.receive(head, 1 + usize::from(before.is_some())).await?;
            self.copy(head, &answer[0], total)?;
            return before.map_or(Ok(()), |before| self.copy(head, &answer[1], before));
        }

        // For a scan: what each follower has before it within the run.
        let mut prefixes = Vec::new();
        for follower in followers.clone() {
            prefixes.extend(before.as_ref().map(|before| total[..before.len()].to_vec()));
            let addend = self.receive(follower, 1).await?;
            self.add(follower, &addend[0], total)?;
        }
        self.sum_among_heads(total, before.as_deref_mut()).await?;
        let mut packed_total = None;
        for (index, follower) in followers.enumerate() {
            let mut answer = vec![packed_total.get_or_insert_with(|| pack(total)).clone()];
            if let Some(before_run) = before.as_deref() {
                let prefix = &mut prefixes[index];
                prefix.iter_mut().zip(before_run).for_each(|(sum, more)| *sum = sum.wrapping_add(*more));
                answer.push(pack(prefix));
            }
            self.send(follower, answer).await?;
        }
        Ok(())
    }

    /// The butterfly. `total` starts as the sum of this head's run.
    async fn sum_among_heads(
        &mut self,
        total: &mut [i64],
        mut before: Option<&mut [i64]>,
    ) -> Result<(), MeshError> {
        let rank = self.rank();
        for Round { handed_by, hands_to, peers } in self.butterfly.clone().iter() {
            if let Some(giver) = *handed_by {
                let subtotal = self.receive(giver, 1).await?.remove(0);
                self.add(giver, &subtotal, total)?;
                self.swap(hands_to.iter().map(|&peer| (peer, subtotal.clone())).collect(), &[]).await?;
            } else {
                self.swap(to_each(hands_to, total), &[]).await?;
            }
            for (&peer, subtotal) in peers.iter().zip(self.swap(to_each(peers, total), peers).await?) {
                // What a lower peer adds to the total, it adds to the prefix too.
                let before = before.as_deref_mut().filter(|_| peer < rank).unwrap_or_default();
                before.iter_mut().zip(&*total).for_each(|(sum, old)| *sum = sum.wrapping_sub(*old));
                self.add(peer, &subtotal, total)?;
                before.iter_mut().zip(&*total).for_each(|(sum, new)| *sum = sum.wrapping_add(*new));
            }
        }
        Ok(())
    }

    /// Each column sums one share of the vector and each of its members a share of that; then the sums
    /// retrace those two hops.
    async fn sum_in_shares(&mut self, values: &mut [i64]) -> Result<(), MeshError> {
        let (rank, size) = (self.rank(), self.size());
        let grid = if size <= FLAT_SIZE_MAX { Grid::flat(size) } else { Grid::square(size) };
        let relays = (0..grid.columns).map(|column| grid.relay(rank, column)).collect();
        let my_column = grid.column(grid.column_of(rank));
        let along_row = Hop::new(rank, 0..values.len(), relays, grid.sources(rank));
        let along_column = Hop::new(rank, along_row.own.clone(), my_column.clone(), my_column);

        for hop in [&along_row, &along_column] {
            for (owner, share) in &hop.others {
                self.send(*owner, vec![pack(&values[share.clone()])]).await?;
            }
            for &source in &hop.sources {
                let addend = self.receive(source, 1).await?;
                self.add(source, &addend[0], &mut values[hop.own.clone()])?;
            }
        }
        for hop in [&along_column, &along_row] {
            self.swap(to_each(&hop.sources, &values[hop.own.clone()]), &[]).await?;
            for (owner, share) in &hop.others {
                let sum = self.receive(*owner, 1).await?;
                self.copy(*owner, &sum[0], &mut values[share.clone()])?;
            }
        }
        Ok(())
    }

    fn add(&self, peer: usize, packed: &[u8], values: &mut [i64]) -> Result<(), MeshError> {
        unpack(packed, values, i64::wrapping_add).ok_or_else(|| self.blame(peer))
    }

    fn copy(&self, peer: usize, packed: &[u8], values: &mut [i64]) -> Result<(), MeshError> {
        unpack(packed, values, |_, new| new).ok_or_else(|| self.blame(peer))
    }
}

fn to_each(peers: &[usize], values: &[i64]) -> Vec<(usize, Bytes)> {
    let mut packed = None;
    peers.iter().map(|&peer| (peer, packed.get_or_insert_with(|| pack(values)).clone())).collect()
}

/// A range of the vector, split evenly among some owners of whom this member is one.
struct Hop {
    own: Range<usize>,
    /// The other owners and their shares, starting after this member.
    others: Vec<(usize, Range<usize>)>,
    /// The other members that contribute to `own`.
    sources: Vec<usize>,
}

impl Hop {
    fn new(rank: usize, range: Range<usize>, owners: Vec<usize>, mut sources: Vec<usize>) -> Self {
        let edge = |index: usize| range.start + range.len() * index / owners.len();
        let share = |index: usize| edge(index)..edge(index + 1);
        let place =
            owners.iter().position(|&owner| owner == rank).expect("a member is in its row and column");
        let others = (place + 1..owners.len()).chain(0..place).map(|index| (owners[index], share(index)));
        sources.retain(|&source| source != rank);
        Self { own: share(place), others: others.collect(), sources }
    }
}
