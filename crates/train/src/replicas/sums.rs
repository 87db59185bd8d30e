//! One host's gradient sums of one bucket, from when it has computed its last unit until they are at their owners.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use trimtab_job::placement::Bucket;
use trimtab_model::ChunkGradient;

use super::running::{Running, borrowed, trained_chunk};
use super::tree::{Edge, LEVELS};
use super::{Debt, LoadedModel, Replicas, add_packed_gradient, on_tree, pack_gradient};
use crate::TrainError;
use crate::context::Context;
use crate::error::garbled;
use crate::exec::{Address, Peers, Phase, Task, URGENT, decode, encode};

pub(crate) struct Sums {
    bucket: Bucket,
    /// By chunk. It has those that the host holds or owns.
    chunks: BTreeMap<u32, Arc<Sum>>,
    /// Those of its shadows, likewise.
    borrowed: BTreeMap<u32, Arc<Sum>>,
    debts: Vec<Debt>,
}

struct Sum {
    parameters: usize,
    weights_checksum: u32,
    /// With its packed form, for as long as that is current.
    gradient: Mutex<(ChunkGradient, Option<Bytes>)>,
}

/// What one host's units have added to one chunk's gradient.
pub(crate) struct PackedSum {
    pub chunk: u32,
    /// Of the working copy that they computed with, which covers the gradient's scales too.
    pub weights_checksum: u32,
    pub bytes: Bytes,
}

impl PackedSum {
    pub fn to_message<'a>(sums: impl Iterator<Item = &'a Self> + Clone) -> Vec<Bytes> {
        let header = encode(&Vec::from_iter(sums.clone().map(|sum| (sum.chunk, sum.weights_checksum))));
        [header].into_iter().chain(sums.map(|sum| sum.bytes.clone())).collect()
    }

    pub fn from_message(from: usize, message: &[Bytes]) -> Result<Vec<Self>, TrainError> {
        let (header, parts) = message.split_first().ok_or_else(|| garbled(from))?;
        let header: Vec<(u32, u32)> = decode(from, header)?;
        if header.len() != parts.len() {
            return Err(garbled(from));
        }
        let sum = |((chunk, weights_checksum), bytes)| Self { chunk, weights_checksum, bytes };
        Ok(header.into_iter().zip(parts.to_vec()).map(sum).collect())
    }
}

impl Replicas {
    /// Call it once this host will compute nothing more with the bucket.
    pub async fn take_sums(&self, context: &Context, model: &LoadedModel, bucket: Bucket) -> Sums {
        let routes = &self.routes[bucket.index()];
        let sum = |chunk, weights_checksum, gradient| {
            let parameters = context.chunks.parameters(chunk);
            (chunk, Arc::new(Sum { parameters, weights_checksum, gradient: Mutex::new((gradient, None)) }))
        };
        let mut chunks =
            BTreeMap::from_iter(routes.only_owned.iter().map(|&it| sum(it, 0, ChunkGradient::default())));
        for &chunk in &routes.held {
            let Running { sums, index, weights_checksum } = self.running(context, model, chunk).await;
            chunks.extend([sum(chunk, weights_checksum, sums.take(index))]);
        }
        let take = |(chunk, it): (u32, Running)| sum(chunk, it.weights_checksum, it.sums.take(it.index));
        let debts = match bucket {
            Bucket::Experts(layer) => model.shadows[layer].debts(),
            Bucket::Stage(_) => Vec::new(),
        };
        Sums {
            bucket,
            chunks,
            borrowed: borrowed(context, model, bucket).into_iter().map(take).collect(),
            debts,
        }
    }

    /// Returns the complete gradient of each of the bucket's chunks that this host owns.
    pub async fn reduce(
        &self,
        context: &Context,
        peers: &Peers,
        sums: Sums,
    ) -> Result<Vec<(u32, ChunkGradient)>, TrainError> {
        let (routes, address) = (&self.routes[sums.bucket.index()], |level, edge: &Edge| {
            Address::Gradients(on_tree(sums.bucket, level, edge))
        });
        let send = async |level, edge: &Edge| {
            let parts = sums.take_packed(context, sums.of(&edge.chunks)).await;
            peers.send(edge.peer, address(level, edge), parts)
        };
        let receive = async |level, edge: &Edge| {
            let parts = peers.receive(edge.peer, address(level, edge)).await?;
            sums.add(context, edge.peer, &edge.chunks, parts).await
        };
        try_join_all(Vec::from_iter(sums.debts.iter().map(|&debt| sums.settle(context, peers, debt))))
            .await?;
        for level in 0..LEVELS {
            let sent = try_join_all(routes.parents[level].iter().map(|edge| send(level, edge)));
            try_join(sent, try_join_all(routes.children[level].iter().map(|edge| receive(level, edge))))
                .await?;
        }
        let owned = sums
            .chunks
            .iter()
            .filter(|(chunk, _)| context.placement.owners[**chunk as usize] as usize == context.rank);
        Ok(owned.map(|(&chunk, sum)| (chunk, std::mem::take(&mut sum.gradient.lock().0))).collect())
    }
}

impl Sums {
    /// Those that nothing is added to afterwards are not packed again to be sent.
    pub async fn pack(&self, context: &Context) -> Vec<PackedSum> {
        let is_used = |sum: &Sum| sum.gradient.lock().0 != ChunkGradient::default();
        let used = self
            .chunks
            .iter()
            .chain(&self.borrowed)
            .filter(|(_, sum)| is_used(sum))
            .map(|(&chunk, sum)| (chunk, sum.clone()));
        let pack = |(chunk, sum): (u32, Arc<Sum>)| {
            let (gradient, packed) = &mut *sum.gradient.lock();
            PackedSum {
                chunk,
                weights_checksum: sum.weights_checksum,
                bytes: packed.insert(pack_gradient(gradient)).clone(),
            }
        };
        context.pool.map(self.task("pack gradients"), used.collect(), pack).await
    }

    async fn take_packed(&self, context: &Context, sums: Vec<Arc<Sum>>) -> Vec<Bytes> {
        let pack = |sum: Arc<Sum>| {
            let (gradient, packed) = std::mem::take(&mut *sum.gradient.lock());
            packed.unwrap_or_else(|| pack_gradient(&gradient))
        };
        context.pool.run(self.task("pack gradients"), move || sums.into_iter().map(pack).collect()).await
    }

    /// Moves a shadow's sums to its lender. There are none if they have gone back with a later microbatch.
    async fn settle(&self, context: &Context, peers: &Peers, debt: Debt) -> Result<(), TrainError> {
        let (Debt { expert, borrower, lender }, layer) = (debt, self.bucket.index() / 2);
        let (chunk, address) =
            (trained_chunk(context, layer, expert), Address::OwedGradient { layer, expert });
        if borrower == context.rank {
            let owed = Vec::from_iter(self.borrowed.get(&chunk).cloned());
            return peers.send(lender, address, self.take_packed(context, owed).await);
        }
        let parts = peers.receive(borrower, address).await?;
        if parts.is_empty() { Ok(()) } else { self.add(context, borrower, &[chunk], parts).await }
    }

    async fn add(
        &self,
        context: &Context,
        rank: usize,
        chunks: &[u32],
        parts: Vec<Bytes>,
    ) -> Result<(), TrainError> {
        let sums = self.of(chunks);
        let add_one = |(sum, part): (&Arc<Sum>, &Bytes)| {
            let (gradient, packed) = &mut *sum.gradient.lock();
            *packed = None;
            add_packed_gradient(gradient, sum.parameters, part).is_some()
        };
        let add = move || parts.len() == sums.len() && sums.iter().zip(&parts).all(add_one);
        if context.pool.run(self.task("add gradients"), add).await { Ok(()) } else { Err(garbled(rank)) }
    }

    fn of(&self, chunks: &[u32]) -> Vec<Arc<Sum>> {
        chunks.iter().map(|chunk| self.chunks[chunk].clone()).collect()
    }

    fn task(&self, name: &'static str) -> Task {
        Task { phase: Phase::Exchange, priority: URGENT, name, index: self.bucket.index() }
    }
}
