//! The weights that one pass computes with, and the sums that its gradients go to.
//!
//! Each bucket becomes available when it has arrived, so the first layers compute while later ones still travel.
//!
//! Invariant: weights that the engine has arranged are compared, after their last use, with a second arrangement of the
//! same working copies. A checksum of their own would vouch for a bit that flipped while they were being written.

use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use futures::future::join_all;
use tokio::sync::SetOnce;
use trimtab_job::placement::{Bucket, Chunks};
use trimtab_model::{ChunkId, Directions, Engine, EngineError, GradientSums, Parameters, Weights};
use trimtab_numerics::wire::WorkingCopy;

use super::{add_packed_gradient, pack_gradient};
use crate::error::TaskError;

type Arrange = dyn Fn(&Parameters, Directions) -> Result<Arc<dyn Weights>, EngineError> + Send + Sync;

/// A stage's or an expert's weights, with the means to tell whether they have changed.
pub(crate) struct Guarded {
    parameters: Parameters,
    arrange: Box<Arrange>,
    /// `None` if they are arranged for each use, to save memory.
    kept: Option<(Arc<dyn Weights>, Directions)>,
    /// By [`Directions`].
    reference_checksums: [OnceLock<u64>; 3],
}

impl Guarded {
    fn new(
        parameters: Parameters,
        keep: Option<Directions>,
        arrange: Box<Arrange>,
    ) -> Result<Self, TaskError> {
        let kept = keep.map(|directions| arrange(&parameters, directions)).transpose()?.zip(keep);
        parameters.check()?;
        Ok(Self { parameters, arrange, kept, reference_checksums: Default::default() })
    }

    /// Makes the checksum that the last check will need.
    pub fn reference_checksum(&self) -> Result<u64, TaskError> {
        self.reference_for(self.kept.as_ref().map_or(Directions::Both, |kept| kept.1))
    }

    /// The checksum of an arrangement that nothing computes with. The first call makes it.
    fn reference_for(&self, directions: Directions) -> Result<u64, TaskError> {
        let known = &self.reference_checksums[directions as usize];
        if let Some(&checksum) = known.get() {
            return Ok(checksum);
        }
        let checksum = (self.arrange)(&self.parameters, directions)?.checksum();
        self.parameters.check()?;
        Ok(*known.get_or_init(|| checksum))
    }

    /// Fails if the weights that it keeps arranged have changed. Others are checked at each use.
    pub fn check(&self) -> Result<(), TaskError> {
        let Some((kept, directions)) = &self.kept else { return Ok(()) };
        compare(&**kept, self.reference_for(*directions)?)
    }

    pub fn with_weights<Output>(
        &self,
        directions: Directions,
        work: impl FnOnce(&dyn Weights) -> Result<Output, TaskError>,
    ) -> Result<Output, TaskError> {
        if let Some((kept, _)) = &self.kept {
            return work(&**kept);
        }
        // In this order, only one arrangement exists at a time.
        let reference = self.reference_for(directions)?;
        let arranged = (self.arrange)(&self.parameters, directions)?;
        let output = work(&*arranged);
        compare(&*arranged, reference).and(output)
    }
}

fn compare(weights: &dyn Weights, reference_checksum: u64) -> Result<(), TaskError> {
    if weights.checksum() == reference_checksum {
        Ok(())
    } else {
        Err(TaskError::Corrupt("the weights in use"))
    }
}

fn empty_sums(copies: &[Arc<WorkingCopy>]) -> GradientSums {
    GradientSums::new(copies.iter().map(|copy| (copy.parameters(), copy.gradient_exponents())))
}

pub(crate) struct LoadedStage {
    weights: Arc<Guarded>,
    sums: Arc<GradientSums>,
}

impl LoadedStage {
    pub fn new(
        engine: Arc<dyn Engine>,
        stage: usize,
        copies: Vec<Arc<WorkingCopy>>,
        keep: bool,
        has_head: bool,
    ) -> Result<Self, TaskError> {
        let sums = empty_sums(&copies);
        let arrange = Box::new(move |parameters: &_, directions| match has_head {
            true => engine.load_stage(stage, parameters, directions),
            false => engine.load_stage_without_head(stage, parameters, directions),
        });
        let directions = if keep { Directions::Both } else { Directions::Neither };
        let weights = Guarded::new(Parameters::new(copies), Some(directions), arrange)?;
        Ok(Self { weights: Arc::new(weights), sums: Arc::new(sums) })
    }
}

/// A replica of a routed expert, or a shadow of one that spill has brought here.
pub(crate) struct LoadedExpert {
    /// Of its matrices, and of its adapters if it has any. Only the last can have a gradient.
    pub copies: Vec<Arc<WorkingCopy>>,
    pub sums: Arc<GradientSums>,
    pub weights: Arc<Guarded>,
}

impl LoadedExpert {
    pub fn new(
        engine: Arc<dyn Engine>,
        (layer, expert): (usize, u32),
        copies: Vec<Arc<WorkingCopy>>,
        keep: bool,
    ) -> Result<Self, TaskError> {
        let sums = empty_sums(&copies);
        let arrange = Box::new(move |parameters: &_, directions| {
            engine.load_expert(layer, expert as usize, parameters, directions)
        });
        let weights =
            Guarded::new(Parameters::new(copies.clone()), keep.then_some(Directions::Both), arrange)?;
        Ok(Self { copies, sums: Arc::new(sums), weights: Arc::new(weights) })
    }

    /// Its weights, for a host that lacks them.
    pub fn pack(&self) -> Result<Vec<Bytes>, TaskError> {
        self.copies.iter().map(|copy| Ok(copy.difference_from(None)?)).collect()
    }

    /// A shadow, from the `parts` that rank `from` has packed.
    pub fn unpack(
        engine: Arc<dyn Engine>,
        chunks: &Chunks,
        (layer, expert): (usize, u32),
        from: usize,
        parts: &[Bytes],
    ) -> Result<Self, TaskError> {
        let copy = |(index, chunk)| {
            WorkingCopy::after(None, chunks.copy_shape(chunk), parts.get::<usize>(index)?).map(Arc::new)
        };
        let copies: Option<_> = chunks.of_expert(layer, expert as usize).enumerate().map(copy).collect();
        Self::new(engine, (layer, expert), copies.ok_or(TaskError::Garbled { from })?, false)
    }

    /// Removes a shadow's sums, for its lender.
    pub fn pack_sums(&self) -> Bytes {
        pack_gradient(&self.sums.take(self.copies.len() - 1))
    }

    /// `None` unless that is what `packed` holds.
    pub fn add_packed_sums(&self, packed: &[u8]) -> Option<()> {
        let last = self.copies.len() - 1;
        self.sums.with(last, |sum| add_packed_gradient(sum, self.copies[last].parameters(), packed))
    }
}

/// The experts of one layer that a host holds, by their index in the layer.
pub(crate) type HeldExperts = BTreeMap<u32, Arc<LoadedExpert>>;

/// Stands for the weights of a stage that this host does not hold.
struct Absent;

impl Weights for Absent {
    fn checksum(&self) -> u64 {
        0
    }
}

/// The dense stages up to some point of the model.
#[derive(Clone, Default)]
pub(crate) struct Stages {
    pub weights: Vec<Arc<dyn Weights>>,
    pub sums: Vec<Arc<GradientSums>>,
}

pub(crate) struct LoadedModel {
    /// `None` for a stage that this host does not hold.
    pub(super) stages: Vec<SetOnce<Option<LoadedStage>>>,
    pub(super) experts: Vec<SetOnce<HeldExperts>>,
}

impl LoadedModel {
    pub fn empty(moe_layers: usize) -> Self {
        let stages = (0..=moe_layers).map(|_| SetOnce::new()).collect();
        Self { stages, experts: (0..moe_layers).map(|_| SetOnce::new()).collect() }
    }

    /// Waits for `stage` and all earlier ones.
    pub async fn stages_to(&self, stage: usize) -> Stages {
        let mut stages = Stages::default();
        for stage in &self.stages[..=stage] {
            let (weights, sums) = match stage.wait().await {
                Some(stage) => {
                    (stage.weights.kept.clone().expect("a stage arranges itself").0, stage.sums.clone())
                }
                None => (Arc::new(Absent) as Arc<dyn Weights>, Arc::new(GradientSums::new([]))),
            };
            stages.weights.push(weights);
            stages.sums.push(sums);
        }
        stages
    }

    /// Waits for every stage that this host holds.
    pub async fn guarded_stages(&self) -> Vec<Arc<Guarded>> {
        join_all((0..self.stages.len()).map(|stage| self.guarded(Bucket::Stage(stage)))).await.concat()
    }

    pub async fn experts(&self, layer: usize) -> &HeldExperts {
        self.experts[layer].wait().await
    }

    /// The sums that have a chunk which this host holds, and the chunk's place in them.
    pub(super) async fn sums(&self, chunk: ChunkId) -> (Arc<GradientSums>, usize) {
        match chunk {
            ChunkId::Dense { stage, index } => {
                (self.stages[stage].wait().await.as_ref().expect("it is held").sums.clone(), index)
            }
            ChunkId::Expert { layer, expert } => {
                (self.experts(layer).await[&(expert as u32)].sums.clone(), 0)
            }
            ChunkId::Adapters { layer, expert } => {
                (self.experts(layer).await[&(expert as u32)].sums.clone(), 1)
            }
        }
    }

    pub(super) async fn guarded(&self, bucket: Bucket) -> Vec<Arc<Guarded>> {
        match bucket {
            Bucket::Stage(stage) => {
                self.stages[stage].wait().await.iter().map(|it| it.weights.clone()).collect()
            }
            Bucket::Experts(layer) => {
                self.experts(layer).await.values().map(|it| it.weights.clone()).collect()
            }
        }
    }
}
