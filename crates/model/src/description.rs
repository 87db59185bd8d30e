//! What the step, the scheduler and the memory estimate know about a model.
//!
//! A description depends on the job file and the vocabulary alone, and is cheap to make.

/// A model's shape and costs.
#[derive(Clone, Debug, PartialEq)]
pub struct ModelDescription {
    /// The width of the rows that go to the experts and come back.
    pub hidden: usize,
    /// Routed experts in each MoE layer.
    pub experts: usize,
    /// Experts that each token chooses.
    pub top_k: usize,
    /// The dense stages, one more than there are MoE layers.
    pub stages: Vec<Stage>,
    /// The stage whose weights the head computes with, beside those of the last. It is the first if embeddings are tied.
    pub head_stage: usize,
    /// Each routed expert is one chunk of this size.
    pub expert: ChunkSize,
    /// The size of one expert's [`Weights`](crate::Weights).
    pub expert_weights_bytes: u64,
    /// Multiply-adds for one token in all dense stages, forward and backward.
    pub dense_macs_per_token: u64,
    /// Multiply-adds for one row in one expert, forward and backward.
    pub expert_macs_per_row: u64,
    /// What a [`Pass`](crate::Pass) holds for each token while it is at work, beside what its stages keep.
    pub live_bytes_per_token: u64,
    /// The working memory of each compute thread, beside that of the token chunks on which it works.
    pub thread_scratch_bytes: u64,
}

/// The dense parameters that are first used between two MoE layers. They form one flat vector.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Stage {
    /// How that vector is cut for the optimizer and for saving. A stage without parameters has no chunks.
    pub chunks: Vec<ChunkSize>,
    /// The size of the stage's [`Weights`](crate::Weights).
    pub weights_bytes: u64,
    /// Its part of [`ModelDescription::dense_macs_per_token`].
    pub macs_per_token: u64,
    /// What a [`Pass`](crate::Pass) keeps of it for each token until the backward pass.
    pub activation_bytes_per_token: u64,
    /// The same when it recomputes activations.
    pub recomputed_activation_bytes_per_token: u64,
    /// The working memory for computing it on one token chunk: a part for each token, and a fixed one. All stages but the
    /// last use the same memory.
    pub scratch_bytes_per_token: u64,
    /// See [`Self::scratch_bytes_per_token`].
    pub scratch_bytes: u64,
}

/// The size of a checkpoint chunk, whose *state* is its weights followed by the optimizer's values for them.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub struct ChunkSize {
    /// Trained weights.
    pub parameters: usize,
    /// `f32` values in the whole state. The optimizer's values start as zeros.
    pub state_values: usize,
}

/// A part of the model that one host owns, updates and saves.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum ChunkId {
    /// A routed expert.
    Expert {
        /// Counts MoE layers only.
        layer: usize,
        /// Its index in that layer.
        expert: usize,
    },
    /// A run of a stage's parameters.
    Dense {
        /// The stage.
        stage: usize,
        /// Its index in [`Stage::chunks`].
        index: usize,
    },
}

impl ModelDescription {
    /// Layers that have routed experts.
    pub fn moe_layers(&self) -> usize {
        self.stages.len() - 1
    }

    /// The size of one chunk.
    pub fn size_of(&self, chunk: ChunkId) -> ChunkSize {
        match chunk {
            ChunkId::Expert { .. } => self.expert,
            ChunkId::Dense { stage, index } => self.stages[stage].chunks[index],
        }
    }

    /// Weights outside the routed experts.
    pub fn dense_parameters(&self) -> u64 {
        self.stages.iter().map(|stage| stage.parameters() as u64).sum()
    }

    /// Weights of all routed experts.
    pub fn expert_parameters(&self) -> u64 {
        (self.moe_layers() * self.experts) as u64 * self.expert.parameters as u64
    }
}

impl Stage {
    /// The length of the stage's flat vector.
    pub fn parameters(&self) -> usize {
        self.chunks.iter().map(|chunk| chunk.parameters).sum()
    }
}
