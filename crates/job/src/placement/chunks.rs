//! How a job's state is cut into checkpoint chunks.
//!
//! The cut depends on the job alone. Chunks are numbered experts first, layer by layer, then the dense stages' chunks
//! in order, then each MoE layer's controller. An expert's adapters come right after it.

use std::ops::Range;
use std::sync::Arc;

use crate::Job;
use trimtab_model::{ChunkId, ModelDescription};
use trimtab_numerics::wire::CopyShape;

/// The checkpoint chunks of one job.
#[derive(Clone, Debug)]
pub struct Chunks {
    description: Arc<ModelDescription>,
    /// The number of each stage's first chunk, and then that of the first controller.
    stage_starts: Arc<[u32]>,
    has_exact_weights: bool,
}

/// What a checkpoint chunk holds.
#[derive(Clone, Copy)]
pub enum Content {
    /// Weights, and the optimizer's state for them.
    Model(ChunkId),
    /// An MoE layer's bias and controller state.
    Controller {
        /// Counts MoE layers only.
        layer: usize,
    },
}

/// The chunks that are needed at one point of the forward pass, and whose gradients are complete at one point of the
/// backward pass. They travel together.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Bucket {
    /// A dense stage.
    Stage(usize),
    /// The routed experts of an MoE layer.
    Experts(usize),
}

impl Bucket {
    /// Its place in the forward pass.
    pub fn index(self) -> usize {
        match self {
            Self::Stage(stage) => 2 * stage,
            Self::Experts(layer) => 2 * layer + 1,
        }
    }

    /// The one with this [`index`](Self::index).
    pub fn at(index: usize) -> Self {
        if index.is_multiple_of(2) { Self::Stage(index / 2) } else { Self::Experts(index / 2) }
    }

    /// The bucket that holds `chunk`.
    pub fn of(chunk: ChunkId) -> Self {
        match chunk {
            ChunkId::Expert { layer, .. } | ChunkId::Adapters { layer, .. } => Self::Experts(layer),
            ChunkId::Dense { stage, .. } => Self::Stage(stage),
        }
    }
}

impl Chunks {
    /// The cut of `job`'s state.
    pub fn of(job: &Job) -> Self {
        let description = job.description();
        let mut stage_starts =
            vec![(description.moe_layers() * description.experts * description.chunks_per_expert()) as u32];
        for (stage, chunks) in description.stages.iter().map(|stage| stage.chunks.len()).enumerate() {
            stage_starts.push(stage_starts[stage] + chunks as u32);
        }
        Self {
            description: Arc::new(description),
            stage_starts: stage_starts.into(),
            has_exact_weights: job.spec.has_exact_weights(),
        }
    }

    /// Chunks are numbered from 0 up to this.
    pub fn count(&self) -> u32 {
        self.controllers().end
    }

    /// A name for messages.
    pub fn describe(&self, chunk: u32) -> String {
        match self.get(chunk) {
            Some(Content::Model(ChunkId::Expert { layer, expert })) => {
                format!("expert {expert} of layer {layer}")
            }
            Some(Content::Model(ChunkId::Adapters { layer, expert })) => {
                format!("the adapters of expert {expert} of layer {layer}")
            }
            Some(Content::Model(ChunkId::Dense { stage, index })) => {
                format!("dense chunk {index} of stage {stage}")
            }
            Some(Content::Controller { layer }) => format!("the controller of layer {layer}"),
            None => format!("chunk {chunk}, which the job does not have"),
        }
    }

    /// The model that is cut.
    pub fn description(&self) -> &ModelDescription {
        &self.description
    }

    /// `None` if the job has no such chunk.
    pub fn get(&self, chunk: u32) -> Option<Content> {
        let (experts, each) = (self.description.experts, self.description.chunks_per_expert());
        match self.stage_starts.partition_point(|&start| start <= chunk).checked_sub(1) {
            None => {
                let (layer, expert) = (chunk as usize / each / experts, chunk as usize / each % experts);
                Some(Content::Model(match chunk as usize % each {
                    0 => ChunkId::Expert { layer, expert },
                    _ => ChunkId::Adapters { layer, expert },
                }))
            }
            Some(stage) => {
                let index = (chunk - self.stage_starts[stage]) as usize;
                let is_dense = stage < self.description.stages.len();
                let content = if is_dense {
                    Content::Model(ChunkId::Dense { stage, index })
                } else {
                    Content::Controller { layer: index }
                };
                (chunk < self.count()).then_some(content)
            }
        }
    }

    /// The part of the model in a chunk that is known to hold one.
    pub fn id(&self, chunk: u32) -> ChunkId {
        match self.get(chunk) {
            Some(Content::Model(id)) => id,
            _ => panic!("{} holds no weights", self.describe(chunk)),
        }
    }

    /// The weights in a chunk that is known to hold some.
    pub fn parameters(&self, chunk: u32) -> usize {
        self.description.size_of(self.id(chunk)).parameters
    }

    /// The weights in any chunk that get a gradient.
    pub fn trained_parameters(&self, chunk: u32) -> u64 {
        let Some(Content::Model(id)) = self.get(chunk) else { return 0 };
        self.description.size_of(id).trained_parameters() as u64
    }

    /// Whether a chunk holds frozen weights.
    pub fn is_frozen(&self, chunk: u32) -> bool {
        matches!(self.get(chunk), Some(Content::Model(id)) if self.description.size_of(id).is_frozen())
    }

    /// The shape of the working copy of a chunk that is known to hold weights.
    pub fn copy_shape(&self, chunk: u32) -> CopyShape {
        let size = self.description.size_of(self.id(chunk));
        CopyShape {
            parameters: size.parameters,
            is_exact: if size.is_frozen() { size.is_frozen_in_f32 } else { self.has_exact_weights },
            is_frozen: size.is_frozen(),
        }
    }

    /// The numbers of a routed expert's chunks.
    pub fn of_expert(&self, layer: usize, expert: usize) -> Range<u32> {
        let (number, each) =
            (layer * self.description.experts + expert, self.description.chunks_per_expert());
        (number * each) as u32..((number + 1) * each) as u32
    }

    /// All buckets, in the order of the forward pass.
    pub fn buckets(&self) -> impl DoubleEndedIterator<Item = Bucket> + use<> {
        (0..=2 * self.description.moe_layers()).map(Bucket::at)
    }

    /// The numbers of a bucket's chunks.
    pub fn of_bucket(&self, bucket: Bucket) -> Range<u32> {
        match bucket {
            Bucket::Stage(stage) => self.stage_starts[stage]..self.stage_starts[stage + 1],
            Bucket::Experts(layer) => self.of_expert(layer, 0).start..self.of_expert(layer + 1, 0).start,
        }
    }

    /// The numbers of the controllers' chunks.
    pub fn controllers(&self) -> Range<u32> {
        let first = self.stage_starts[self.stage_starts.len() - 1];
        first..first + self.description.moe_layers() as u32
    }
}
