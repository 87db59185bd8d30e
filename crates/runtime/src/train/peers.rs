//! The other hosts of the step: a lane of the mesh, with every collective timed.

use std::time::Duration;

use bytes::Bytes;
use trimtab_exchange::{Lane, MeshError, RowShape, Scan};

use super::stopwatch::Stopwatch;

pub(super) struct Peers {
    lane: Lane,
    bf16_rows: Option<RowShape>,
    pub watch: Stopwatch,
    /// How much of the lane's waiting has been charged.
    waited: Duration,
    #[cfg(test)]
    pub tamper: super::tests::Tamper,
}

impl Peers {
    pub fn new(lane: Lane, bf16_rows: Option<RowShape>) -> Self {
        Self {
            waited: lane.stats().waited,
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
        let received = match self.bf16_rows {
            Some(shape) => self.lane.all_to_all_rows(parcels, shape).await,
            None => self.lane.all_to_all(parcels).await,
        };
        self.timed(received)
    }

    pub async fn all_reduce(&mut self, words: &mut [i64]) -> Result<(), MeshError> {
        let outcome = self.lane.all_reduce(words).await;
        self.timed(outcome)
    }

    pub async fn scan(&mut self, counts: &[i64]) -> Result<Scan, MeshError> {
        let scan = self.lane.scan(counts).await;
        self.timed(scan)
    }

    pub async fn exchange_with(&mut self, outgoing: Vec<(usize, Bytes)>) -> Result<Vec<Bytes>, MeshError> {
        let received = self.lane.exchange_with(outgoing).await;
        self.timed(received)
    }

    fn timed<T>(&mut self, outcome: T) -> T {
        let waited = self.lane.stats().waited;
        self.watch.lap_collective(waited - std::mem::replace(&mut self.waited, waited));
        outcome
    }
}
