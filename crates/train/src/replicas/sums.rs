//! One host's gradient sums of one bucket, from when it has computed its last unit until they are at their owners.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use trimtab_job::placement::Bucket;
use trimtab_model::ChunkGradient;
use trimtab_numerics::expect_intact;

use super::running::Running;
use super::tree::{Edge, LEVELS};
use super::{LoadedModel, Replicas, add_packed_gradient, on_tree, pack_gradient};
use crate::TrainError;
use crate::context::Context;
use crate::error::garbled;
use crate::exec::{Address, Peers, Phase, Task, URGENT, decode, encode};

pub(crate) struct Sums {
    bucket: Bucket,
    /// By chunk. It has those that the host holds or owns.
    chunks: BTreeMap<u32, Arc<Sum>>,
}

struct Sum {
    parameters: usize,
    weights_checksum: u32,
    gradient: Mutex<Form>,
}

/// A sum is in memory only once, so a share takes the place of the sums that it is made of.
enum Form {
    Plain(ChunkGradient),
    Packed(Bytes),
}

impl Form {
    fn packed(&mut self) -> Bytes {
        let packed = match self {
            Self::Plain(gradient) => pack_gradient(gradient),
            Self::Packed(packed) => packed.clone(),
        };
        *self = Self::Packed(packed.clone());
        packed
    }

    fn plain(&mut self, parameters: usize) -> &mut ChunkGradient {
        if let Self::Packed(packed) = self {
            let mut gradient = ChunkGradient::default();
            expect_intact(add_packed_gradient(&mut gradient, parameters, packed).is_some());
            *self = Self::Plain(gradient);
        }
        let Self::Plain(gradient) = self else { unreachable!("it has just been unpacked") };
        gradient
    }
}

impl Default for Form {
    fn default() -> Self {
        Self::Plain(ChunkGradient::default())
    }
}

/// What one host's units have added to one chunk's gradient.
pub(crate) struct PackedSum {
    pub chunk: u32,
    /// Of the working copy that they computed with, which covers the gradient's scales too.
    pub weights_checksum: u32,
    pub bytes: Bytes,
}

impl PackedSum {
    pub fn total_bytes<'a>(sums: impl IntoIterator<Item = &'a Self>) -> u64 {
        sums.into_iter().map(|sum| sum.bytes.len() as u64).sum()
    }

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
            (
                chunk,
                Arc::new(Sum { parameters, weights_checksum, gradient: Mutex::new(Form::Plain(gradient)) }),
            )
        };
        let mut chunks =
            BTreeMap::from_iter(routes.only_owned.iter().map(|&it| sum(it, 0, ChunkGradient::default())));
        for &chunk in &routes.held {
            let Running { sums, index, weights_checksum } = self.running(context, model, chunk).await;
            chunks.extend([sum(chunk, weights_checksum, sums.take(index))]);
        }
        Sums { bucket, chunks }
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
            let (of_edge, pack) =
                (sums.of(&edge.chunks), |sum: Arc<Sum>| std::mem::take(&mut *sum.gradient.lock()).packed());
            let parts = context
                .pool
                .run(sums.task("pack gradients"), move || of_edge.into_iter().map(pack).collect())
                .await;
            peers.send(edge.peer, address(level, edge), parts)
        };
        let receive = async |level, edge: &Edge| {
            let parts = peers.receive(edge.peer, address(level, edge)).await?;
            sums.add(context, edge.peer, &edge.chunks, parts).await
        };
        for level in 0..LEVELS {
            let sent = try_join_all(routes.parents[level].iter().map(|edge| send(level, edge)));
            try_join(sent, try_join_all(routes.children[level].iter().map(|edge| receive(level, edge))))
                .await?;
        }
        let owned = sums
            .chunks
            .iter()
            .filter(|(chunk, _)| context.placement.owners[**chunk as usize] as usize == context.rank);
        let take = |(chunk, sum): (u32, Arc<Sum>)| {
            (chunk, std::mem::take(sum.gradient.lock().plain(sum.parameters)))
        };
        let owned = Vec::from_iter(owned.map(|(&chunk, sum)| (chunk, sum.clone())));
        // Only a chunk that has no other replica is still packed.
        Ok(match owned.iter().any(|(_, sum)| matches!(*sum.gradient.lock(), Form::Packed(_))) {
            true => context.pool.map(sums.task("add gradients"), owned, take).await,
            false => owned.into_iter().map(take).collect(),
        })
    }
}

impl Sums {
    /// Those that nothing is added to afterwards are not packed again to be sent.
    pub async fn pack(&self, context: &Context) -> Vec<PackedSum> {
        let is_used = |sum: &Sum| *sum.gradient.lock().plain(sum.parameters) != ChunkGradient::default();
        let used =
            self.chunks.iter().filter(|(_, sum)| is_used(sum)).map(|(&chunk, sum)| (chunk, sum.clone()));
        let pack = |(chunk, sum): (u32, Arc<Sum>)| PackedSum {
            chunk,
            weights_checksum: sum.weights_checksum,
            bytes: sum.gradient.lock().packed(),
        };
        context.pool.map(self.task("pack gradients"), used.collect(), pack).await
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
            add_packed_gradient(sum.gradient.lock().plain(sum.parameters), sum.parameters, part).is_some()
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
