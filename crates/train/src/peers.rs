//! The other hosts of the step: one wave's lane of the mesh.

use bytes::Bytes;
use trimtab_collectives::{Lane, MeshError, RowShape, Scan};

use super::districts::Districts;

pub(super) struct Peers {
    lane: Lane,
    bf16_rows: Option<RowShape>,
    #[cfg(test)]
    pub tamper: super::tests::Tamper,
}

impl Peers {
    pub fn new(lane: Lane, bf16_rows: Option<RowShape>) -> Self {
        Self {
            lane,
            bf16_rows,
            #[cfg(test)]
            tamper: Default::default(),
        }
    }

    /// A running total.
    pub fn bytes_sent(&self) -> u64 {
        self.lane.stats().bytes_sent
    }

    /// Trades a parcel with each host of this host's district, by place.
    pub async fn all_to_all(
        &mut self,
        districts: Districts,
        parcels: Vec<Vec<u8>>,
    ) -> Result<Vec<Bytes>, MeshError> {
        #[cfg(test)]
        let parcels = self.tamper.apply(parcels);
        let parcels = parcels.into_iter().map(Bytes::from).collect();
        self.lane.all_to_all_among(districts.count, parcels, self.bf16_rows).await
    }

    pub async fn all_reduce(&mut self, words: &mut [i64]) -> Result<(), MeshError> {
        self.lane.all_reduce(words).await
    }

    pub async fn scan(&mut self, counts: &[i64], statistics: &mut [i64]) -> Result<Scan, MeshError> {
        self.lane.scan_and_reduce(counts, statistics).await
    }

    pub async fn exchange_with(&mut self, outgoing: Vec<(usize, Bytes)>) -> Result<Vec<Bytes>, MeshError> {
        self.lane.exchange_with(outgoing).await
    }
}
