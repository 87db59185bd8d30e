//! What the step, the scheduler and the memory estimate know about a model.
//!
//! A description depends on the job file and the vocabulary alone, and is cheap to make.

use trimtab_numerics::Precision;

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
    /// The part of that stage's [`Stage::weights_bytes`] that only the last stage's hosts need.
    pub head_weights_bytes: u64,
    /// Each routed expert that is trained is one chunk of this size.
    pub expert: ChunkSize,
    /// By MoE layer, whether its routed experts are frozen.
    pub frozen_experts: Vec<bool>,
    /// Whether those that are frozen are held in f32.
    pub freezes_experts_in_f32: bool,
    /// The second chunk of every routed expert, if they have adapters.
    pub expert_adapters: Option<ChunkSize>,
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
    /// Its weights.
    pub parameters: usize,
    /// `f32` values in the whole state. The optimizer's values start as zeros. A frozen chunk has none.
    pub state_values: usize,
    /// Whether it is frozen and held in f32. Other frozen weights are bfloat16.
    pub is_frozen_in_f32: bool,
}

impl ChunkSize {
    /// A chunk that gets a gradient.
    pub fn trained(parameters: usize, state_values: usize) -> Self {
        Self { parameters, state_values, is_frozen_in_f32: false }
    }

    /// A chunk that gets no gradient, and never changes.
    pub fn frozen(parameters: usize, is_frozen_in_f32: bool) -> Self {
        Self { parameters, state_values: 0, is_frozen_in_f32 }
    }

    /// The type in which its weights are saved.
    pub fn precision(self) -> Precision {
        if self.is_frozen() && !self.is_frozen_in_f32 { Precision::Bf16 } else { Precision::F32 }
    }

    /// Whether it is such a chunk.
    pub fn is_frozen(self) -> bool {
        self.state_values < self.parameters
    }

    /// The weights that get a gradient.
    pub fn trained_parameters(self) -> usize {
        if self.is_frozen() { 0 } else { self.parameters }
    }

    /// Its length when it is saved.
    pub fn bytes(self) -> u64 {
        self.state_bytes() + self.frozen_bytes()
    }

    /// That length if it is trained, or else 0.
    pub fn state_bytes(self) -> u64 {
        (self.state_values * size_of::<f32>()) as u64
    }

    /// That length if it is frozen, or else 0.
    pub fn frozen_bytes(self) -> u64 {
        (self.parameters - self.trained_parameters()) as u64 * self.precision().value_bytes() as u64
    }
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
    /// The adapters of a routed expert. They follow its matrices in one flat vector.
    Adapters {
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
            ChunkId::Expert { layer, .. } if self.frozen_experts[layer] => {
                ChunkSize::frozen(self.expert.parameters, self.freezes_experts_in_f32)
            }
            ChunkId::Expert { .. } => self.expert,
            ChunkId::Adapters { .. } => self.expert_adapters.expect("the experts have adapters"),
            ChunkId::Dense { stage, index } => self.stages[stage].chunks[index],
        }
    }

    /// How many chunks each routed expert has.
    pub fn chunks_per_expert(&self) -> usize {
        1 + usize::from(self.expert_adapters.is_some())
    }

    /// The sum of `amount` over the chunks of one routed expert of `layer`.
    pub fn sum_in_expert(&self, layer: usize, amount: fn(ChunkSize) -> u64) -> u64 {
        amount(self.size_of(ChunkId::Expert { layer, expert: 0 })) + self.expert_adapters.map_or(0, amount)
    }

    /// The sum of `amount` over the dense chunks, and that over the routed experts' chunks.
    pub fn sums(&self, amount: fn(ChunkSize) -> u64) -> [u64; 2] {
        let of_layers: u64 = (0..self.moe_layers()).map(|layer| self.sum_in_expert(layer, amount)).sum();
        [
            self.stages.iter().flat_map(|stage| &stage.chunks).copied().map(amount).sum(),
            self.experts as u64 * of_layers,
        ]
    }

    /// The sum of `amount` over all chunks.
    pub fn sum(&self, amount: fn(ChunkSize) -> u64) -> u64 {
        self.sums(amount).iter().sum()
    }

    /// Weights outside the routed experts.
    pub fn dense_parameters(&self) -> u64 {
        self.stages.iter().map(|stage| stage.parameters() as u64).sum()
    }

    /// Weights of all routed experts, without their adapters.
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
