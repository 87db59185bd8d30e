//! The weights that one pass computes with, and the sums that its gradients go to.
//!
//! Each bucket becomes available when it has arrived, so the first layers compute while later ones still travel.
//!
//! Invariant: weights that the engine has arranged are checked against their checksum after their last use.

use std::cell::RefCell;
use std::collections::BTreeMap;
use std::sync::Arc;

use futures::future::join_all;
use tokio::sync::SetOnce;
use trimtab_engine::{Engine, GradientSums, Weights};
use trimtab_placement::Bucket;
use trimtab_wire::WorkingCopy;

use crate::error::TaskError;

/// An engine's weights, with their checksum from when they were made.
#[derive(Clone)]
pub(crate) struct Guarded {
    weights: Arc<dyn Weights>,
    checksum: u64,
}

impl Guarded {
    fn new(weights: Arc<dyn Weights>) -> Self {
        Self { checksum: weights.checksum(), weights }
    }

    pub fn check(&self) -> Result<(), TaskError> {
        if self.weights.checksum() == self.checksum {
            Ok(())
        } else {
            Err(TaskError::Corrupt("the weights in use"))
        }
    }
}

pub(crate) struct LoadedStage {
    weights: Guarded,
    sums: Arc<GradientSums>,
}

impl LoadedStage {
    pub fn new(engine: &dyn Engine, stage: usize, copies: &[Arc<WorkingCopy>]) -> Result<Self, TaskError> {
        let sums =
            GradientSums::new(copies.iter().map(|copy| (copy.parameters(), copy.gradient_exponents())));
        let mut parameters = vec![0.0; copies.iter().map(|copy| copy.parameters()).sum()];
        let mut rest = &mut parameters[..];
        for copy in copies {
            copy.read_weights(rest.split_off_mut(..copy.parameters()).expect("the lengths add up"))?;
        }
        Ok(Self { weights: Guarded::new(engine.load_stage(stage, parameters)?), sums: Arc::new(sums) })
    }
}

/// A replica of a routed expert, or a shadow of one that spill has brought here.
pub(crate) struct LoadedExpert {
    pub copy: Arc<WorkingCopy>,
    pub sums: Arc<GradientSums>,
    layer: usize,
    /// `None` if they are arranged for each use, to save memory.
    weights: Option<Guarded>,
}

impl LoadedExpert {
    pub fn new(
        engine: &dyn Engine,
        layer: usize,
        copy: Arc<WorkingCopy>,
        keep: bool,
    ) -> Result<Self, TaskError> {
        let sums = Arc::new(GradientSums::new([(copy.parameters(), copy.gradient_exponents())]));
        let weights =
            if keep { Some(arrange(engine, layer, &copy)?) } else { copy.check().map(|()| None)? };
        Ok(Self { copy, sums, layer, weights })
    }

    /// Fails if the weights that it keeps arranged have changed. Others are checked at each use.
    pub fn check(&self) -> Result<(), TaskError> {
        self.weights.as_ref().map_or(Ok(()), Guarded::check)
    }

    pub fn with_weights<Output>(
        &self,
        engine: &dyn Engine,
        work: impl FnOnce(&dyn Weights) -> Result<Output, TaskError>,
    ) -> Result<Output, TaskError> {
        match &self.weights {
            Some(kept) => work(&*kept.weights),
            None => {
                let arranged = arrange(engine, self.layer, &self.copy)?;
                let output = work(&*arranged.weights);
                arranged.check().and(output)
            }
        }
    }
}

fn arrange(engine: &dyn Engine, layer: usize, copy: &WorkingCopy) -> Result<Guarded, TaskError> {
    thread_local!(static PARAMETERS: RefCell<Vec<f32>> = RefCell::default());
    PARAMETERS.with_borrow_mut(|parameters| {
        parameters.resize(copy.parameters(), 0.0);
        copy.read_weights(parameters)?;
        Ok(Guarded::new(engine.load_expert(layer, parameters)?))
    })
}

/// The experts of one layer that a host holds, by their index in the layer.
pub(crate) type HeldExperts = BTreeMap<u32, Arc<LoadedExpert>>;

/// The dense stages up to some point of the model.
#[derive(Clone, Default)]
pub(crate) struct Stages {
    pub weights: Vec<Arc<dyn Weights>>,
    pub sums: Vec<Arc<GradientSums>>,
}

pub(crate) struct LoadedModel {
    pub(super) stages: Vec<SetOnce<LoadedStage>>,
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
            let stage = stage.wait().await;
            stages.weights.push(stage.weights.weights.clone());
            stages.sums.push(stage.sums.clone());
        }
        stages
    }

    /// Waits for every stage.
    pub async fn guarded_stages(&self) -> Vec<Guarded> {
        join_all(self.stages.iter().map(async |stage| stage.wait().await.weights.clone())).await
    }

    pub async fn experts(&self, layer: usize) -> &HeldExperts {
        self.experts[layer].wait().await
    }

    /// Where the gradient of a bucket's chunk at `index` is summed, and the chunk's place there.
    pub(super) async fn sums_of(&self, bucket: Bucket, index: u32) -> (Arc<GradientSums>, usize) {
        match bucket {
            Bucket::Stage(stage) => (self.stages[stage].wait().await.sums.clone(), index as usize),
            Bucket::Experts(layer) => (self.experts(layer).await[&index].sums.clone(), 0),
        }
    }

    pub(super) async fn guarded(&self, bucket: Bucket) -> Vec<Guarded> {
        match bucket {
            Bucket::Stage(stage) => vec![self.stages[stage].wait().await.weights.clone()],
            Bucket::Experts(layer) => {
                self.experts(layer).await.values().filter_map(|it| it.weights.clone()).collect()
            }
        }
    }
}
