//! The built-in model's sizes and costs, as the step and the memory estimate need them.
//!
//! Invariant: the sizes follow what `trimtab-engine-native` allocates, so change the two together.

use trimtab_numerics::{
    IntegerFactors, LANES, Path, Precision, Products, Right, Rounding, RowPrecision, SPAN, SavedMatrix,
    SparseMatrix,
};

use crate::scratch::heads_bytes;
use crate::{
    ChunkSize, FrozenInF32, Layout, LoraConfig, ModelConfig, ModelDescription, ModelLayout, OptimizerConfig,
    OptimizerKind, Role, Stage, Tensor,
};

/// A weight, and the optimizer's two moments.
pub const STATE_VALUES_PER_PARAMETER: usize = 3;
/// The head computes its logits in bands of at most 128 MB of bfloat16, give or take a tile.
pub const BAND_LOGITS_MAX: usize = 64 << 20;
/// A word of a sample costs about as much as so many in an exact head, so a smaller vocabulary is not sampled.
pub const WORDS_PER_SAMPLE_MIN: usize = 16;
/// The part of the controller's bias that a router [absorbs](ModelConfig::absorbs_bias) in one step.
pub const ABSORBED_BIAS_SHARE: f32 = 0.1;
const F32_BYTES: usize = size_of::<f32>();
/// The backward pass of a product is two more of the same size.
const PRODUCTS_BOTH_WAYS: usize = 3;
/// In a narrower model, a value is computed as fast as it is written to memory and read again.
const KEPT_HIDDEN_MIN: usize = 256;

/// The cheaper arithmetic that a job has by its rules.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct Shortcuts {
    /// Hidden states and their gradient are rounded to bfloat16, and the backward pass sees gate and up values as bytes.
    pub rounds_activations: bool,
    /// Attention's sums over tokens take integers: 16 bits forward, and `numerics.backward_factors` backward.
    pub integer_attention: bool,
    /// Gate and up values come from `numerics.backward_factors`, except in an evaluation.
    pub gate_and_up_of_bytes: bool,
    /// Factors of 7 bits have one scale for 256 values in the layers' products, but not in attention's sums over tokens.
    pub long_spans: bool,
    /// Sums over a sequence's tokens go tile by tile, and the keys' gradients take those from the last. It is no less exact.
    pub causal_order: bool,
    /// The products with `long_spans` have one scale for 512 values. So have those of 16 bits, and the head's forward product.
    pub longer_spans: bool,
}

/// What the built-in engine needs to know of a job. The configurations must be valid.
#[derive(Clone, Copy, Debug)]
pub struct NativeJob<'a> {
    /// The model's sizes.
    pub model: &'a ModelConfig,
    /// Its adapters.
    pub lora: Option<&'a LoraConfig>,
    /// The data set's vocabulary.
    pub vocab: usize,
    /// What the inputs of matrix products are rounded to.
    pub precision: Precision,
    /// `numerics.head_samples`, or 0.
    pub head_samples: usize,
    /// `numerics.backward_factors`.
    pub backward_factors: IntegerFactors,
    /// `numerics.forward_factors`.
    pub forward_factors: IntegerFactors,
    /// `numerics.logit_factors`.
    pub logit_factors: IntegerFactors,
    /// What its rules allow beyond those keys.
    pub shortcuts: Shortcuts,
    /// What the controller's bias is worth, if that is added to the logits and not to the scores.
    pub logits_per_bias: Option<f32>,
    /// Whether the rounding of weights suits those that began on a grid. See [`trimtab_numerics::round_to_bf16_unbiased`].
    pub rounds_without_bias: bool,
    /// The optimizer's settings.
    pub optimizer: &'a OptimizerConfig,
    /// The length of the learning rate's schedule.
    pub steps: u64,
    /// Keys the initial weights.
    pub seed: u64,
}

impl NativeJob<'_> {
    /// The model's vectors, cut into chunks that suit the optimizer.
    pub fn layout(&self) -> ModelLayout {
        let whole_matrices = self.optimizer.kind == OptimizerKind::Muon;
        ModelLayout::new(self.model, self.vocab).for_training(self.model, self.lora, whole_matrices)
    }

    /// Whether the head's backward pass takes a sample of the words.
    pub fn samples_head(&self) -> bool {
        (1..=self.model.padded_vocab(self.vocab) / WORDS_PER_SAMPLE_MIN).contains(&self.head_samples)
    }

    /// The factors of the products that give gate and up values.
    pub fn gate_and_up_factors(&self) -> IntegerFactors {
        match self.forward_factors {
            IntegerFactors::Int16 if self.shortcuts.gate_and_up_of_bytes => self.backward_factors,
            named => named,
        }
    }

    /// How such `factors` are rounded in the layers' products with weights, and in the gradients of the experts' weights.
    pub fn rounding_in_layers(&self, factors: IntegerFactors) -> Rounding {
        match factors.rounding(self.precision) {
            Rounding::Int7 if self.shortcuts.longer_spans => Rounding::Int7By512,
            Rounding::Int16 if self.shortcuts.longer_spans => Rounding::Int16By512,
            Rounding::Int7 if self.shortcuts.long_spans => Rounding::Int7By256,
            rounding => rounding,
        }
    }

    /// How the factors of the head's forward product are rounded.
    pub fn rounding_of_logits(&self) -> Rounding {
        match self.logit_factors.rounding(self.precision) {
            Rounding::Int16 if self.shortcuts.longer_spans => Rounding::Int16By512,
            rounding => rounding,
        }
    }

    /// The form in which the backward pass sees gate and up values, whether it has kept them or computes them again.
    pub fn kept_precision(&self) -> RowPrecision {
        if self.shortcuts.rounds_activations { RowPrecision::Int8 } else { RowPrecision::F32 }
    }

    /// As [`crate::Engine::kept_bytes_per_row`].
    pub fn kept_bytes_per_row(&self) -> usize {
        self.kept_bytes(self.model.expert_width)
    }

    /// What a layer's shared experts keep of each token, unless the pass recomputes. The backward pass takes their input
    /// from bfloat16, and cuts a token chunk into tiles as one sequence, so both must be what the forward pass had.
    pub fn kept_shared_bytes_per_token(&self) -> usize {
        let is_alike = self.shortcuts.rounds_activations && self.model.seq_len.is_multiple_of(SPAN);
        if is_alike { self.kept_bytes(self.model.mlp_width(self.model.dense_layers)) } else { 0 }
    }

    fn kept_bytes(&self, width: usize) -> usize {
        if self.model.hidden < KEPT_HIDDEN_MIN { 0 } else { 2 * self.kept_precision().bytes(width) }
    }

    /// The model's shape and costs. It is the same on every processor.
    pub fn description(&self) -> ModelDescription {
        let ModelConfig { hidden, experts, top_k, dense_layers, .. } = *self.model;
        let (layout, vocab, moe_layers) =
            (self.layout(), self.model.padded_vocab(self.vocab), self.model.moe_layers());
        // No path packs weights less tightly than the portable one.
        let products = Products { path: Path::PORTABLE, rounding: self.precision.rounding() };
        // A matrix is packed once for each direction.
        let linear_bytes = |[forward, backward]: [Products; 2], outputs, inputs| {
            Right::bytes(forward, inputs, outputs) + Right::bytes(backward, outputs, inputs)
        };
        let [backward, gate_and_up] = [self.backward_factors, self.gate_and_up_factors()]
            .map(|factors| Products { rounding: self.rounding_in_layers(factors), ..products });
        let row_bytes = hidden * F32_BYTES;
        let tensor_bytes = |Tensor { shape, range, role, .. }: &Tensor| match role {
            _ if range.is_empty() => 0,
            Role::Projection | Role::ExpertOutput => linear_bytes([products, backward], shape[0], shape[1]),
            Role::Router => linear_bytes([products; 2], experts, hidden) + experts * row_bytes,
            Role::Norm
            | Role::CenteredNorm
            | Role::RouterNorm
            | Role::Constant
            | Role::Filter
            | Role::Bias
            | Role::AdapterA
            | Role::AdapterB => range.len() * F32_BYTES,
            Role::Vocabulary | Role::RouterInput => 0,
        };
        let expert_tensor_bytes = |tensor: &Tensor| match tensor.role {
            Role::Projection => linear_bytes([gate_and_up, backward], tensor.shape[0], tensor.shape[1]),
            _ => tensor_bytes(tensor),
        };
        let backward_words =
            if self.samples_head() { WORDS_PER_SAMPLE_MIN * self.head_samples } else { vocab };
        let is_head_frozen = layout.stages[layout.head.0].is_frozen_at(layout.head.1);
        let head_words = (vocab + (products_with(is_head_frozen) - 1) * backward_words) / PRODUCTS_BOTH_WAYS;
        // The outputs of a sandwich's MLP and experts wait with the choices, whether or not the rest is recomputed.
        let outputs = if self.model.has_sandwich_norms() { 2 } else { 0 };
        let choice_bytes =
            top_k * (size_of::<u32>() + F32_BYTES) + outputs * SavedMatrix::row_bytes(self.precision, hidden);
        let saved_layer_bytes = |layer| {
            2 * SavedMatrix::row_bytes(self.precision, hidden)
                + saved_attention_bytes_per_token(&self.model.of_layer(layer), self.precision)
        };
        let head_weights_bytes = linear_bytes([products; 2], vocab, hidden);
        let stage = |stage: usize| {
            let is_head = stage == moe_layers;
            let first = if stage == 0 { 0 } else { dense_layers + stage };
            let layers = || first..dense_layers + stage + usize::from(!is_head);
            let other_macs = layers().map(|it| attention_macs(&self.model.of_layer(it))).sum::<usize>()
                + if is_head { hidden * head_words } else { 0 };
            let saved_bytes: usize = layers().map(saved_layer_bytes).sum();
            let size = |chunk: &std::ops::Range<usize>| match layout.stages[stage].tensor_at(chunk.start) {
                tensor if tensor.is_frozen => ChunkSize::frozen(chunk.len(), tensor.is_frozen_in_f32),
                _ => chunk_size(chunk.len()),
            };
            let weights_bytes = layout.stages[stage].tensors().iter().map(tensor_bytes).sum::<usize>()
                + if stage == layout.head.0 { head_weights_bytes } else { 0 };
            let [scratch_bytes_per_token, scratch_bytes] = match stage {
                _ if is_head => [0, head_scratch_bytes(self, vocab, hidden, is_head_frozen)],
                _ => [layers().map(|it| self.layer_scratch_bytes_per_token(it)).max().unwrap_or(0), 0],
            };
            let [choice_bytes, shared_bytes] =
                if is_head { [0, 0] } else { [choice_bytes, self.kept_shared_bytes_per_token()] };
            Stage {
                chunks: layout.chunks[stage].iter().map(size).collect(),
                weights_bytes: weights_bytes as u64,
                macs_per_token: (matrix_macs(&layout.stages[stage]) + PRODUCTS_BOTH_WAYS * other_macs) as u64,
                activation_bytes_per_token: (choice_bytes + shared_bytes + saved_bytes) as u64,
                recomputed_activation_bytes_per_token: (choice_bytes + layers().len() * row_bytes) as u64,
                scratch_bytes_per_token: scratch_bytes_per_token as u64,
                scratch_bytes: scratch_bytes as u64,
            }
        };
        let stages: Vec<Stage> = (0..=moe_layers).map(stage).collect();
        let adapter_parameters = layout.expert_of(0).parameters() - layout.expert.parameters();
        let expert_macs: usize = (0..moe_layers).map(|layer| matrix_macs(layout.expert_of(layer))).sum();

        ModelDescription {
            hidden,
            experts,
            top_k,
            dense_macs_per_token: stages.iter().map(|stage| stage.macs_per_token).sum(),
            stages,
            head_stage: layout.head.0,
            head_weights_bytes: head_weights_bytes as u64,
            expert: chunk_size(layout.expert.parameters()),
            frozen_experts: layout.frozen_experts.clone(),
            freezes_experts_in_f32: self.model.frozen_in_f32 == Some(FrozenInF32::All),
            expert_adapters: (adapter_parameters > 0).then(|| chunk_size(adapter_parameters)),
            expert_weights_bytes: layout.expert_of(0).tensors().iter().map(expert_tensor_bytes).sum::<usize>()
                as u64,
            expert_macs_per_row: (expert_macs / moe_layers) as u64,
            live_bytes_per_token: ((2 + outputs / 2) * row_bytes) as u64,
            thread_scratch_bytes: self.thread_scratch_bytes() as u64,
        }
    }
}

/// The products in which a matrix takes part, forward and backward.
fn products_with(is_frozen: bool) -> usize {
    PRODUCTS_BOTH_WAYS - usize::from(is_frozen)
}

/// Multiply-adds for one token in a vector's matrices, apart from the head.
fn matrix_macs(layout: &Layout) -> usize {
    let matrices = layout.tensors().iter().filter(|it| it.shape.len() == 2 && it.role != Role::Vocabulary);
    matrices.map(|matrix| products_with(matrix.is_frozen) * matrix.range.len()).sum()
}

fn chunk_size(parameters: usize) -> ChunkSize {
    ChunkSize::trained(parameters, parameters * STATE_VALUES_PER_PARAMETER)
}

/// The exponentials and, if they take several bands, the head's gradient, for a token chunk of a thousand tokens or one sequence.
fn head_scratch_bytes(job: &NativeJob, vocab: usize, hidden: usize, is_frozen: bool) -> usize {
    let tokens = job.model.seq_len.max(1024);
    let backward_bytes = match job.samples_head() {
        // The sample by token, with room to grow, and by word.
        true => tokens * 3 * (job.head_samples + LANES) * SparseMatrix::ENTRY_BYTES,
        false if vocab * tokens > BAND_LOGITS_MAX && !is_frozen => vocab * hidden * F32_BYTES,
        false => 0,
    };
    // A band also has its inputs and their gradient, each in two forms.
    (SavedMatrix::row_bytes(job.precision, vocab) + 4 * hidden * F32_BYTES)
        * tokens.min(BAND_LOGITS_MAX / vocab)
        + backward_bytes
}

/// For one token in the forward pass of [one type of layer](ModelConfig::of_type), beside its projections.
fn attention_macs(config: &ModelConfig) -> usize {
    if let Some(linear) = config.linear_attention {
        return linear.macs();
    }
    // Without a window, a query meets half of the keys and half of the values, on average.
    let (seq_len, window) = (config.seq_len, config.sliding_window.unwrap_or(usize::MAX).min(config.seq_len));
    (2 * window - window * window / seq_len) * (config.qkv_widths()[0] + config.result_width()) / 2
}

/// What the heads have, two numbers of each one's softmax or else their states, and the start of the token's document.
fn saved_attention_bytes_per_token(config: &ModelConfig, precision: Precision) -> usize {
    heads_bytes(config, precision)
        + config.linear_attention.map_or(config.heads * 2 * F32_BYTES, |it| it.saved_bytes(config.seq_len))
        + if config.document_mask || config.sliding_window.is_some() { size_of::<u32>() } else { 0 }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::{ChunkId, Family};

    /// Its update adds the offsets to the first rows of its chunk.
    #[test]
    fn a_router_that_absorbs_its_bias_is_a_chunk_by_itself_without_the_projection() {
        let model = ModelConfig { family: Some(Family::Mixtral), ..Default::default() };
        let layout = ModelLayout::new(&model, 300).for_training(&model, None, false);
        let last = ChunkId::Dense { stage: 1, index: layout.chunks[1].len() - 1 };
        assert_eq!(
            Vec::from_iter(layout.parts_of(last).map(|part| part.role)),
            [Role::Router, Role::RouterInput]
        );
    }
}
