//! Keeping the replicas of the weights in step with their owners.
//!
//! Every host has a replica of the dense weights, and each expert-parallel group has one of every expert. At the start
//! of a pass each owner broadcasts what has changed, bucket by bucket. During the backward pass each bucket's
//! gradients are reduced to the owners as soon as this host's last microbatch has passed it.
//!
//! Invariant: gradients are integers, so an owner ends with the same sum as if it had computed every unit itself.

mod loaded;
mod packed;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::{try_join, try_join_all};
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use trimtab_model::ChunkGradient;
use trimtab_numerics::wire::{CopyShape, WorkingCopy};

pub(crate) use loaded::{LoadedExpert, LoadedModel, Stages};

use self::loaded::LoadedStage;
use self::tree::{Edge, LEVELS, Routes};
pub(crate) use packed::{add_packed_gradient, pack_gradient};

use crate::TrainError;
use crate::context::Context;
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Peers, Phase, Priority, Task, TreeEdge, URGENT};
use trimtab_job::placement::Bucket;

/// No host can compute until the first stage and the first experts have arrived, so each of them has the links to itself.
const URGENT_BUCKETS: usize = 2;

/// By chunk, the rank that sent the change in its working copy, and that change.
type Differences = BTreeMap<u32, SetOnce<(usize, Bytes)>>;

/// Working copies by chunk.
pub(crate) type Copies = BTreeMap<u32, Arc<WorkingCopy>>;

pub(crate) struct Replicas {
    /// By bucket.
    routes: Vec<Routes>,
    /// As of the last broadcast, which the next one is a difference from.
    copies: Mutex<Copies>,
    is_exact: bool,
}

/// Where the next working copy of a chunk comes from.
enum Source {
    Owned(Arc<WorkingCopy>),
    Replica { old: Option<Arc<WorkingCopy>>, shape: CopyShape, difference: Bytes, from: usize },
}

impl Replicas {
    pub fn new(context: &Context) -> Self {
        let routes = context.chunks.buckets().map(|bucket| Routes::new(context, bucket)).collect();
        Self { routes, copies: Mutex::default(), is_exact: context.job.spec.rounds_nothing() }
    }

    /// The hosts that this one trades weights and gradients with.
    pub fn peers(&self) -> BTreeSet<usize> {
        self.routes.iter().flat_map(Routes::peers).collect()
    }

    /// A model for [`Self::broadcast`] to fill.
    pub fn empty_model(&self, context: &Context) -> LoadedModel {
        LoadedModel::empty((0..context.model().moe_layers()).map(Bucket::Experts).map(|bucket| {
            let first = context.chunks.of_bucket(bucket).start;
            self.routes[bucket.index()].held.iter().map(|chunk| chunk - first).collect()
        }))
    }

    /// Sends the changes in the `owned` chunks to their replicas, receives those of the others, and fills `model`.
    pub async fn broadcast(
        &self,
        context: &Context,
        peers: &Peers,
        owned: &Copies,
        model: &LoadedModel,
    ) -> Result<(), TrainError> {
        let arrivals: Vec<SetOnce<()>> = context.chunks.buckets().map(|_| SetOnce::new()).collect();
        let one = async |bucket: Bucket| {
            let routes = &self.routes[bucket.index()];
            let differences = self.pack_differences(context, owned, bucket).await?;
            let trade = async {
                if let Some(earlier) = bucket.index().min(URGENT_BUCKETS).checked_sub(1) {
                    arrivals[earlier].wait().await;
                }
                self.trade_differences(peers, bucket, &differences).await?;
                let _ = arrivals[bucket.index()].set(());
                Ok(())
            };
            // A stage is arranged whole. Experts are loaded as they come, and the owned ones need not wait at all.
            let parts = match bucket {
                Bucket::Experts(_) if crate::lab::EARLY.load(std::sync::atomic::Ordering::Relaxed) => {
                    let own = routes.held.iter().copied().filter(|chunk| owned.contains_key(chunk)).collect();
                    routes.parents.iter().flatten().map(|edge| edge.chunks.clone()).chain([own]).collect()
                }
                _ => vec![routes.held.clone()],
            };
            let load = async |chunks: Vec<u32>| {
                let sources = self.sources(context, owned, &chunks, &differences).await;
                self.load(context, bucket, chunks, sources, model).await
            };
            try_join(trade, try_join_all(parts.into_iter().map(load))).await
        };
        try_join_all(context.chunks.buckets().map(one)).await.map(drop)
    }

    /// What has changed in those of the bucket's `owned` chunks that have replicas elsewhere, and a place for the rest.
    async fn pack_differences(
        &self,
        context: &Context,
        owned: &Copies,
        bucket: Bucket,
    ) -> Result<Differences, TrainError> {
        let routes = &self.routes[bucket.index()];
        let wanted: BTreeSet<u32> =
            routes.children.iter().flatten().flat_map(|edge| &edge.chunks).copied().collect();
        let changed = wanted.into_iter().filter_map(|chunk| {
            Some((chunk, owned.get(&chunk)?.clone(), self.copies.lock().get(&chunk).cloned()))
        });
        let task =
            Task { phase: Phase::Exchange, priority: URGENT, name: "pack weights", index: bucket.index() };
        let rank = context.rank;
        let pack = move |(chunk, new, old): (u32, Arc<WorkingCopy>, Option<Arc<WorkingCopy>>)| {
            Ok::<_, TaskError>((chunk, SetOnce::from((rank, new.difference_from(old.as_deref())?))))
        };
        let packed =
            context.pool.try_map(task, changed.collect(), pack).await.map_err(|error| error.on(rank))?;
        let awaited = routes.parents.iter().flatten().flat_map(|edge| &edge.chunks);
        Ok(awaited.map(|&chunk| (chunk, SetOnce::new())).chain(packed).collect())
    }

    /// Receives the bucket's differences, and passes each message on as soon as its own chunks are here.
    async fn trade_differences(
        &self,
        peers: &Peers,
        bucket: Bucket,
        differences: &Differences,
    ) -> Result<(), TrainError> {
        let routes = &self.routes[bucket.index()];
        let address = |level, edge| Address::Weights(on_tree(bucket, level, edge));
        let send = async |(level, edge): (usize, _)| {
            let Edge { peer, chunks, .. }: &Edge = edge;
            let mut parts = Vec::with_capacity(chunks.len());
            for chunk in chunks {
                parts.push(differences[chunk].wait().await.1.clone());
            }
            peers.send(*peer, address(level, edge), parts)
        };
        let receive = async |(level, edge): (usize, _)| {
            let Edge { peer, chunks, .. }: &Edge = edge;
            let parts = peers.receive(*peer, address(level, edge)).await?;
            if parts.len() != chunks.len() {
                return Err(garbled(*peer));
            }
            for (chunk, part) in chunks.iter().zip(parts) {
                differences[chunk].set((*peer, part)).expect("a replica has one parent");
            }
            Ok(())
        };
        let (mut sends, mut receipts) = (Vec::new(), Vec::new());
        for level in (0..LEVELS).rev() {
            routes.children[level].iter().for_each(|edge| sends.push(send((level, edge))));
            routes.parents[level].iter().for_each(|edge| receipts.push(receive((level, edge))));
        }
        try_join(try_join_all(sends), try_join_all(receipts)).await.map(drop)
    }

    /// Waits for the differences of those `chunks` that other hosts own.
    async fn sources(
        &self,
        context: &Context,
        owned: &Copies,
        chunks: &[u32],
        differences: &Differences,
    ) -> Vec<Source> {
        let mut sources = Vec::with_capacity(chunks.len());
        for chunk in chunks {
            sources.push(match owned.get(chunk) {
                Some(new) => Source::Owned(new.clone()),
                None => {
                    let (from, difference) = differences[chunk].wait().await.clone();
                    let shape =
                        CopyShape { parameters: context.chunks.parameters(*chunk), is_exact: self.is_exact };
                    Source::Replica { old: self.copies.lock().remove(chunk), shape, difference, from }
                }
            });
        }
        sources
    }

    async fn load(
        &self,
        context: &Context,
        bucket: Bucket,
        chunks: Vec<u32>,
        sources: Vec<Source>,
        model: &LoadedModel,
    ) -> Result<(), TrainError> {
        let (engine, here) = (context.engine.clone(), |it: TaskError| it.on(context.rank));
        // This puts it just ahead of the first microbatches' work on the same bucket.
        let priority = Priority::Dense(1 + 2 * bucket.index() as u64);
        let task = Task { phase: Phase::Exchange, priority, name: "load weights", index: bucket.index() };
        let (copies, is_first): (Vec<Arc<WorkingCopy>>, bool) = match bucket {
            Bucket::Stage(stage) => {
                let copies = context.pool.try_map(task, sources, Source::into_copy).await.map_err(here)?;
                let all = copies.clone();
                let loaded = context.pool.run(task, move || LoadedStage::new(engine, stage, all)).await;
                (copies, model.stages[stage].set(loaded.map_err(here)?).is_ok())
            }
            Bucket::Experts(layer) => {
                let keep = context.placement.parallelism.memory.keep_experts_loaded;
                let load = move |(expert, source): (u32, Source)| {
                    LoadedExpert::new(engine.clone(), (layer, expert), source.into_copy()?, keep)
                        .map(Arc::new)
                };
                let first = context.chunks.of_bucket(bucket).start;
                let numbers = || chunks.iter().map(|chunk| chunk - first);
                let sources: Vec<_> = numbers().zip(sources).collect();
                let experts = context.pool.try_map(task, sources, load).await.map_err(here)?;
                let copies = experts.iter().map(|it| it.copy.clone()).collect();
                let set = |(number, expert)| model.experts[layer][&number].set(expert).is_ok();
                (copies, numbers().zip(experts).all(set))
            }
        };
        assert!(is_first, "a loaded model serves one pass");
        self.copies.lock().extend(chunks.into_iter().zip(copies));
        Ok(())
    }

    /// Call it once this host will compute nothing more with the bucket. Returns the complete gradient of each of the
    /// bucket's chunks that this host owns.
    pub async fn reduce(
        &self,
        context: &Context,
        peers: &Peers,
        model: &LoadedModel,
        bucket: Bucket,
    ) -> Result<Vec<(u32, ChunkGradient)>, TrainError> {
        let (routes, first) = (&self.routes[bucket.index()], context.chunks.of_bucket(bucket).start);
        let task = |name| Task { phase: Phase::Exchange, priority: URGENT, name, index: bucket.index() };
        let sums_of = async |edge: &Edge| {
            let mut sums = Vec::with_capacity(edge.chunks.len());
            for &chunk in &edge.chunks {
                sums.push((model.sums_of(bucket, chunk - first).await, context.chunks.parameters(chunk)));
            }
            sums
        };
        let send = async |level, edge: &Edge| {
            let sums = sums_of(edge).await;
            let pack =
                move || sums.iter().map(|((sums, index), _)| pack_gradient(&sums.take(*index))).collect();
            let parts = context.pool.run(task("pack gradients"), pack).await;
            peers.send(edge.peer, Address::Gradients(on_tree(bucket, level, edge)), parts)
        };
        let receive = async |level, edge: &Edge| {
            let parts = peers.receive(edge.peer, Address::Gradients(on_tree(bucket, level, edge))).await?;
            let sums = sums_of(edge).await;
            let add = move || {
                let add = |(((sums, index), parameters), part): (
                    &((Arc<trimtab_model::GradientSums>, usize), usize),
                    &Bytes,
                )| {
                    sums.with(*index, |sum| add_packed_gradient(sum, *parameters, part)).is_some()
                };
                parts.len() == sums.len() && sums.iter().zip(&parts).all(add)
            };
            if context.pool.run(task("add gradients"), add).await { Ok(()) } else { Err(garbled(edge.peer)) }
        };
        let all_levels = async {
            for level in 0..LEVELS {
                let sent = try_join_all(routes.parents[level].iter().map(|edge| send(level, edge)));
                try_join(sent, try_join_all(routes.children[level].iter().map(|edge| receive(level, edge))))
                    .await?;
            }
            Ok(())
        };
        try_join(all_levels, self.check(context, model, bucket)).await?;

        let mut gradients = Vec::new();
        for &chunk in routes
            .held
            .iter()
            .filter(|&&chunk| context.placement.owners[chunk as usize] as usize == context.rank)
        {
            let (sums, index) = model.sums_of(bucket, chunk - first).await;
            gradients.push((chunk, sums.take(index)));
        }
        Ok(gradients)
    }

    /// Prepares [`Self::check`] while a thread is idle, so that the end of the step does not have to.
    pub async fn prepare_check(
        &self,
        context: &Context,
        model: &LoadedModel,
        bucket: Bucket,
    ) -> Result<(), TrainError> {
        let (task, guarded) = (checking(bucket), model.guarded(bucket).await);
        let prepared = context.pool.try_map(task, guarded, |weights| weights.reference_checksum()).await;
        prepared.map(drop).map_err(|error| error.on(context.rank))
    }

    /// Fails if the bucket's weights in memory are not what their working copies give.
    pub async fn check(
        &self,
        context: &Context,
        model: &LoadedModel,
        bucket: Bucket,
    ) -> Result<(), TrainError> {
        let (task, guarded) = (checking(bucket), model.guarded(bucket).await);
        let checked = context.pool.try_map(task, guarded, |weights| weights.check()).await;
        checked.map(drop).map_err(|error| error.on(context.rank))
    }
}

/// Nobody waits for it until the end of the step, so it fills time that would be idle.
fn checking(bucket: Bucket) -> Task {
    Task {
        phase: Phase::Checking,
        priority: Priority::WhenIdle,
        name: "check weights",
        index: bucket.index(),
    }
}

impl Source {
    fn into_copy(self) -> Result<Arc<WorkingCopy>, TaskError> {
        match self {
            Self::Owned(copy) => Ok(copy),
            Self::Replica { old, shape, difference, from } => {
                let copy = WorkingCopy::after(old.map(Arc::unwrap_or_clone), shape, &difference);
                copy.map(Arc::new).ok_or(TaskError::Garbled { from })
            }
        }
    }
}

fn on_tree(bucket: Bucket, level: usize, edge: &Edge) -> TreeEdge {
    TreeEdge { bucket: bucket.index(), level, batch: edge.number }
}
