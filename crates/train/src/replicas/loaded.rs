//! The weights that one pass computes with, and the sums that its gradients go to.
//!
//! Each bucket becomes available when it has arrived, so the first layers compute while later ones still travel.
//!
//! Invariant: weights that the engine has arranged are compared, after their last use, with a second arrangement of the
//! same working copies. A checksum of their own would vouch for a bit that flipped while they were being written.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::{Arc, OnceLock};

use futures::future::join_all;
use tokio::sync::SetOnce;
use trimtab_job::placement::Bucket;
use trimtab_model::{ChunkGradient, Engine, GradientSums, Weights};
use trimtab_numerics::wire::WorkingCopy;

use crate::error::TaskError;

type Arranged = Result<Arc<dyn Weights>, TaskError>;

/// A stage's or an expert's weights, with the means to tell whether they have changed.
pub(crate) struct Guarded {
    arrange: Box<dyn Fn() -> Arranged + Send + Sync>,
    /// `None` if they are arranged for each use, to save memory.
    kept: Option<Arc<dyn Weights>>,
    reference_checksum: OnceLock<u64>,
}

impl Guarded {
    fn new(keep: bool, arrange: impl Fn() -> Arranged + Send + Sync + 'static) -> Result<Self, TaskError> {
        let kept = keep.then(&arrange).transpose()?;
        Ok(Self { arrange: Box::new(arrange), kept, reference_checksum: OnceLock::new() })
    }

    /// The checksum of an arrangement that nothing computes with. The first call makes it.
    pub fn reference_checksum(&self) -> Result<u64, TaskError> {
        if let Some(&checksum) = self.reference_checksum.get() {
            return Ok(checksum);
        }
        let checksum = (self.arrange)()?.checksum();
        Ok(*self.reference_checksum.get_or_init(|| checksum))
    }

    /// Fails if the weights that it keeps arranged have changed. Others are checked at each use.
    pub fn check(&self) -> Result<(), TaskError> {
        self.kept.as_deref().map_or(Ok(()), |kept| self.compare(kept))
    }

    pub fn with_weights<Output>(
        &self,
        work: impl FnOnce(&dyn Weights) -> Result<Output, TaskError>,
    ) -> Result<Output, TaskError> {
        if let Some(kept) = &self.kept {
            return work(&**kept);
        }
        let arranged = (self.arrange)()?;
        let output = work(&*arranged);
        self.compare(&*arranged).and(output)
    }

    fn compare(&self, weights: &dyn Weights) -> Result<(), TaskError> {
        let is_sound = weights.checksum() == self.reference_checksum()?;
        if is_sound { Ok(()) } else { Err(TaskError::Corrupt("the weights in use")) }
    }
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
    ) -> Result<Self, TaskError> {
        let sums =
            GradientSums::new(copies.iter().map(|copy| (copy.parameters(), copy.gradient_exponents())));
        let arrange = move || {
            let mut parameters = vec![0.0; copies.iter().map(|copy| copy.parameters()).sum()];
            let mut rest = &mut parameters[..];
            for copy in &copies {
                copy.read_weights(rest.split_off_mut(..copy.parameters()).expect("the lengths add up"))?;
            }
            Ok(engine.load_stage(stage, parameters)?)
        };
        Ok(Self { weights: Arc::new(Guarded::new(true, arrange)?), sums: Arc::new(sums) })
    }
}

/// A replica of a routed expert, or a shadow of one that spill has brought here.
pub(crate) struct LoadedExpert {
    pub copy: Arc<WorkingCopy>,
    pub sums: Arc<GradientSums>,
    pub weights: Arc<Guarded>,
}

impl LoadedExpert {
    pub fn new(
        engine: Arc<dyn Engine>,
        (layer, expert): (usize, u32),
        copy: Arc<WorkingCopy>,
        keep: bool,
    ) -> Result<Self, TaskError> {
        thread_local!(static PARAMETERS: RefCell<Vec<f32>> = RefCell::default());
        if !keep {
            copy.check()?;
        }
        let (sums, source) =
            (GradientSums::new([(copy.parameters(), copy.gradient_exponents())]), copy.clone());
        let arrange = move || {
            PARAMETERS.with_borrow_mut(|parameters| {
                parameters.resize(source.parameters(), 0.0);
                source.read_weights(parameters)?;
                Ok(engine.load_expert(layer, expert as usize, parameters)?)
            })
        };
        Ok(Self { copy, sums: Arc::new(sums), weights: Arc::new(Guarded::new(keep, arrange)?) })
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
                    (stage.weights.kept.clone().expect("a stage is always kept"), stage.sums.clone())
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

    /// Removes what this host has added to the gradient of a bucket's chunk at `index`, which it holds.
    pub(super) async fn take_sums(&self, bucket: Bucket, index: u32) -> ChunkGradient {
        match bucket {
            Bucket::Stage(stage) => {
                self.stages[stage].wait().await.as_ref().expect("it is held").sums.take(index as usize)
            }
            Bucket::Experts(layer) => self.experts(layer).await[&index].sums.take(0),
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
