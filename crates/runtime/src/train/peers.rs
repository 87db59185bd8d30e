//! The other hosts of the step: a lane of the mesh, with every collective timed.

use bytes::Bytes;
use trimtab_exchange::{Lane, MeshError, RowShape, Scan};

use super::stopwatch::Stopwatch;

pub(super) struct Peers {
    lane: Lane,
    bf16_rows: Option<RowShape>,
    pub watch: Stopwatch,
    #[cfg(test)]
    pub tamper: super::tests::Tamper,
}

impl Peers {
    pub fn new(lane: Lane, bf16_rows: Option<RowShape>) -> Self {
        Self {
            lane,
            bf16_rows,
            watch: Stopwatch::new(),
            #[cfg(test)]
            tamper: Default::default(),
        }
    }

    pub fn rank(&self) -> usize {
        self.lane.rank()
    }

    pub fn hosts(&self) -> usize {
        self.lane.size()
    }

    /// A running total.
    pub fn bytes_sent(&self) -> u64 {
        self.lane.stats().bytes_sent
    }

    pub async fn all_to_all(&mut self, parcels: Vec<Vec<u8>>) -> Result<Vec<Bytes>, MeshError> {
        #[cfg(test)]
        let parcels = self.tamper.apply(parcels);
        let parcels = parcels.into_iter().map(Bytes::from).collect();
        match self.bf16_rows {
            Some(shape) => self.watch.collective(self.lane.all_to_all_rows(parcels, shape)).await,
            None => self.watch.collective(self.lane.all_to_all(parcels)).await,
        }
    }

    pub async fn all_reduce(&mut self, words: &mut [i64]) -> Result<(), MeshError> {
        self.watch.collective(self.lane.all_reduce(words)).await
    }

    pub async fn scan(&mut self, counts: &[i64]) -> Result<Scan, MeshError> {
        self.watch.collective(self.lane.scan(counts)).await
    }

    pub async fn exchange_with(&mut self, outgoing: Vec<(usize, Bytes)>) -> Result<Vec<Bytes>, MeshError> {
        self.watch.collective(self.lane.exchange_with(outgoing)).await
    }
}
