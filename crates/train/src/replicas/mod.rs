//! Keeping the replicas of the weights in step with their owners.
//!
//! A host has a replica of its layers' dense weights, and each replica group has one of every expert, or with whole
//! layers one on each of the layer's hosts. At the start
//! of a pass each owner broadcasts what has changed, bucket by bucket. During the backward pass each bucket's
//! gradients are reduced to the owners as soon as this host's last microbatch has passed it.
//!
//! Invariant: gradients are integers, so an owner ends with the same sum as if it had computed every unit itself.

mod loaded;
mod packed;
mod running;
mod sums;
mod tree;

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use bytes::Bytes;
use futures::future::try_join_all;
use parking_lot::Mutex;
use tokio::sync::SetOnce;
use trimtab_numerics::wire::{CopyShape, WorkingCopy};

pub(crate) use loaded::{LoadedExpert, LoadedModel, Stages};
pub(crate) use sums::PackedSum;

use self::loaded::LoadedStage;
use self::tree::{Edge, LEVELS, Routes, replicas_by_chunk};
pub(crate) use packed::{add_packed_gradient, pack_gradient};

use crate::TrainError;
use crate::context::Context;
use crate::error::{TaskError, garbled};
use crate::exec::{Address, Peers, Phase, Priority, Task, TreeEdge, URGENT};
use trimtab_job::placement::{Bucket, Holders};

/// No host can compute until the first stage and the first experts have arrived, so each of them has the links to itself.
const URGENT_BUCKETS: usize = 2;

/// By chunk, the rank that sent the change in its working copy, and that change.
type Differences = BTreeMap<u32, (usize, Bytes)>;

/// Working copies by chunk.
pub(crate) type Copies = BTreeMap<u32, Arc<WorkingCopy>>;

pub(crate) struct Replicas {
    /// By bucket.
    routes: Vec<Routes>,
    /// As of the last broadcast, which the next one is a difference from.
    copies: Mutex<Copies>,
}

/// Where the next working copy of a chunk comes from.
enum Source {
    Owned(Arc<WorkingCopy>),
    Replica { old: Option<Arc<WorkingCopy>>, shape: CopyShape, difference: Bytes, from: usize },
}

impl Replicas {
    pub fn new(context: &Context) -> Self {
        let routes = context.chunks.buckets().map(|bucket| Routes::new(context, bucket)).collect();
        Self { routes, copies: Mutex::default() }
    }

    /// After the cuts have moved from where the `earlier` holders had them, leaves its `successor` the copies that no host
    /// lacks which now needs them. All hosts decide alike, so those chunks go on travelling as differences.
    pub fn hand_over(self, context: &Context, earlier: &Holders, successor: &Self) {
        let (mut copies, mut kept) = (self.copies.into_inner(), successor.copies.lock());
        for (bucket, routes) in context.chunks.buckets().zip(&successor.routes) {
            let [before, after] =
                [earlier, &context.holders].map(|it| replicas_by_chunk(context, it, bucket));
            for &chunk in routes.held.iter().chain(&routes.only_owned) {
                let (had_it, owner) = (before(chunk), context.placement.owners[chunk as usize] as usize);
                if after(chunk).iter().all(|rank| *rank == owner || had_it.contains(rank)) {
                    kept.extend(copies.remove_entry(&chunk));
                }
            }
        }
    }

    /// The hosts that this one trades weights and gradients with.
    pub fn peers(&self) -> BTreeSet<usize> {
        self.routes.iter().flat_map(Routes::peers).collect()
    }

    /// Whether this host has a replica of any of the bucket's chunks.
    pub fn holds_any(&self, bucket: Bucket) -> bool {
        !self.routes[bucket.index()].held.is_empty()
    }

    /// The trained weights of those replicas.
    pub fn held_weights(&self, context: &Context, bucket: Bucket) -> u64 {
        self.routes[bucket.index()].held.iter().map(|&chunk| context.chunks.trained_parameters(chunk)).sum()
    }

    /// Sends the changes in the `owned` chunks to their replicas, receives those of the others, and fills `model`.
    pub async fn broadcast<Owned: Future<Output = Copies>>(
        &self,
        context: &Context,
        peers: &Peers,
        owned: impl Fn(Bucket) -> Owned,
        model: &LoadedModel,
    ) -> Result<(), TrainError> {
        let arrivals: Vec<SetOnce<()>> = context.chunks.buckets().map(|_| SetOnce::new()).collect();
        let one = async |bucket: Bucket| {
            let owned = &owned(bucket).await;
            let differences = self.pack_differences(context, owned, bucket).await?;
            if let Some(earlier) = bucket.index().min(URGENT_BUCKETS).checked_sub(1) {
                arrivals[earlier].wait().await;
            }
            let sources = self.trade_differences(context, peers, owned, bucket, differences).await?;
            let _ = arrivals[bucket.index()].set(());
            self.load(context, bucket, sources, model).await
        };
        try_join_all(context.chunks.buckets().map(one)).await.map(drop)
    }

    /// What has changed in those of the bucket's `owned` chunks that have replicas elsewhere.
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
            Ok::<_, TaskError>((chunk, (rank, new.difference_from(old.as_deref())?)))
        };
        let packed =
            context.pool.try_map(task, changed.collect(), pack).await.map_err(|error| error.on(rank))?;
        Ok(BTreeMap::from_iter(packed))
    }

    /// Returns the source of each chunk of the bucket that this host holds.
    async fn trade_differences(
        &self,
        context: &Context,
        peers: &Peers,
        owned: &Copies,
        bucket: Bucket,
        mut differences: Differences,
    ) -> Result<Vec<Source>, TrainError> {
        let routes = &self.routes[bucket.index()];
        for level in (0..LEVELS).rev() {
            let address = |edge: &Edge| Address::Weights(on_tree(bucket, level, edge));
            for edge in &routes.children[level] {
                let parts = edge.chunks.iter().map(|chunk| differences[chunk].1.clone()).collect();
                peers.send(edge.peer, address(edge), parts)?;
            }
            for edge in &routes.parents[level] {
                let parts = peers.receive(edge.peer, address(edge)).await?;
                if parts.len() != edge.chunks.len() {
                    return Err(garbled(edge.peer));
                }
                differences
                    .extend(edge.chunks.iter().copied().zip(parts.into_iter().map(|part| (edge.peer, part))));
            }
        }

        let mut copies = self.copies.lock();
        copies.extend(routes.only_owned.iter().map(|&chunk| (chunk, owned[&chunk].clone())));
        let source = |chunk: &u32| match (copies.remove(chunk), owned.get(chunk)) {
            (_, Some(new)) => Source::Owned(new.clone()),
            (old, None) => {
                let (from, difference) = differences.remove(chunk).expect("every replica has a parent");
                Source::Replica { old, shape: context.chunks.copy_shape(*chunk), difference, from }
            }
        };
        Ok(routes.held.iter().map(source).collect())
    }

    async fn load(
        &self,
        context: &Context,
        bucket: Bucket,
        sources: Vec<Source>,
        model: &LoadedModel,
    ) -> Result<(), TrainError> {
        let (held, engine, here) =
            (&self.routes[bucket.index()].held, context.engine.clone(), |it: TaskError| it.on(context.rank));
        // This puts it just ahead of the first microbatches' work on the same bucket.
        let priority = Priority::Dense(1 + 2 * bucket.index() as u64);
        let task = Task { phase: Phase::Exchange, priority, name: "load weights", index: bucket.index() };
        let (copies, is_first): (Vec<Arc<WorkingCopy>>, bool) = match bucket {
            Bucket::Stage(stage) if !context.holders.of_stage(stage).contains(&(context.rank as u32)) => {
                (Vec::new(), model.stages[stage].set(None).is_ok())
            }
            Bucket::Stage(stage) => {
                let copies = context.pool.try_map(task, sources, Source::into_copy).await.map_err(here)?;
                let (all, plan) = (copies.clone(), &context.placement.parallelism);
                let keep = plan.memory.keeps_stages_loaded(plan.pipeline_stages > 1);
                let has_head =
                    context.holders.of_stage(context.model().moe_layers()).contains(&(context.rank as u32));
                let load = move || LoadedStage::new(engine, stage, all, keep, has_head);
                let loaded = context.pool.run(task, load).await;
                (copies, model.stages[stage].set(Some(loaded.map_err(here)?)).is_ok())
            }
            Bucket::Experts(layer) => {
                let keep = match context.holders.budget(context.rank) {
                    Some(budget) => !budget.unloaded_layers.contains(&layer),
                    None => context.placement.parallelism.memory.keep_experts_loaded,
                };
                let load = move |(expert, sources): (u32, Vec<Source>)| {
                    let copies = sources.into_iter().map(Source::into_copy).collect::<Result<_, _>>()?;
                    LoadedExpert::new(engine.clone(), (layer, expert), copies, keep)
                        .map(|it| (expert, Arc::new(it)))
                };
                let (first, each) =
                    (context.chunks.of_bucket(bucket).start, context.model().chunks_per_expert());
                let mut sources = sources.into_iter();
                let of_expert = |chunks: &[u32]| {
                    ((chunks[0] - first) / each as u32, sources.by_ref().take(each).collect())
                };
                let sources = held.chunks(each).map(of_expert).collect();
                let experts = context.pool.try_map(task, sources, load).await.map_err(here)?;
                let copies = experts.iter().flat_map(|(_, it)| it.copies.clone()).collect();
                (copies, model.experts[layer].set(experts.into_iter().collect()).is_ok())
            }
        };
        assert!(is_first, "a loaded model serves one pass");
        self.copies.lock().extend(held.iter().copied().zip(copies));
        Ok(())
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
