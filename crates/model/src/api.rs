//! The signatures of the passes, ahead of their bodies.
//!
//! All rows are row-major f32. `stream` is `[tokens, hidden]` for one pack of whole sequences. Anything
//! "by choice" is `[tokens, top_k, ..]`. Gradients are fixed-point sums over tokens, not yet divided.

use crate::*;

/// Sizes and tables; immutable and shared by threads.
pub struct Model;
/// The dense vector, arranged for the kernels. Load it once a step.
#[derive(Default)]
pub struct DenseWeights;
/// One expert's vector, arranged for the kernels. Loading costs about as much as 20 rows, so one for each thread will do.
#[derive(Default)]
pub struct ExpertWeights;
/// One thread's working memory.
#[derive(Default)]
pub struct Scratch;
/// What the backward pass of one layer needs of one pack. Reuse it from step to step.
#[derive(Default)]
pub struct Tape;

impl Tape {
    /// `[tokens, hidden]`: the input of router and experts.
    pub fn normed(&self) -> &[f32] {
        todo!()
    }
}

/// A value was too large or not finite. `code` is small, above 0 and the same on all hosts; `Model::describe` names the tensor.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct OutOfRange {
    pub code: u32,
}

/// What came back to a pack from its experts, by choice.
pub struct RoutedGradient<'a> {
    pub experts: &'a [u32],
    /// Raw scores of the chosen experts, dropped or not.
    pub scores: &'a [f32],
    /// From `combine_backward`.
    pub d_scores: &'a [f32],
    /// From `expert_backward`; zeros where dropped.
    pub d_inputs: &'a [f32],
    /// `[experts]`: adds `sum_t sum_e c_e s_te / sum_e' s_te'` to the SUM of the tokens' losses.
    pub aux: Option<&'a [f32]>,
}

impl Model {
    /// `tokens_per_step` sets the fixed point.
    pub fn new(config: &ModelConfig, vocab: usize, tokens_per_step: u64, precision: Precision) -> Self {
        todo!()
    }
    pub fn config(&self) -> &ModelConfig {
        todo!()
    }
    pub fn dense_layout(&self) -> &Layout {
        todo!()
    }
    pub fn expert_layout(&self) -> &Layout {
        todo!()
    }
    pub fn initial_dense(&self, seed: u64) -> Vec<f32> {
        todo!()
    }
    pub fn initial_expert(&self, seed: u64, layer: usize, expert: usize) -> Vec<f32> {
        todo!()
    }
    pub fn load_dense(&self, parameters: &[f32], weights: &mut DenseWeights) {
        todo!()
    }
    pub fn load_expert(&self, parameters: &[f32], weights: &mut ExpertWeights) {
        todo!()
    }
    /// Codes lie in `1..self.range_codes()`.
    pub fn range_codes(&self) -> u32 {
        todo!()
    }
    pub fn describe(&self, error: OutOfRange) -> String {
        todo!()
    }
    /// The value of a fixed-point sum (of losses or gradients). Divide by the tokens for a mean.
    pub fn value_of(&self, sum: i64) -> f64 {
        todo!()
    }

    pub fn embed(&self, weights: &DenseWeights, tokens: &[u32], stream: &mut [f32]) {
        todo!()
    }
    /// Adds attention and the shared experts to `stream`, and fills `tape`.
    pub fn layer_forward(
        &self,
        weights: &DenseWeights,
        layer: usize,
        stream: &mut [f32],
        tape: &mut Tape,
        scratch: &mut Scratch,
    ) {
        todo!()
    }
    /// `[rows, experts]` sigmoid scores for any run of rows of `tape.normed()`.
    pub fn router_scores(
        &self,
        weights: &DenseWeights,
        layer: usize,
        normed: &[f32],
        scores: &mut [f32],
        scratch: &mut Scratch,
    ) {
        todo!()
    }
    /// Any number of rows.
    pub fn expert_forward(
        &self,
        weights: &ExpertWeights,
        inputs: &[f32],
        outputs: &mut [f32],
        scratch: &mut Scratch,
    ) {
        todo!()
    }
    /// Adds the gated `outputs` (by choice; zeros where dropped) to `stream`. Any run of tokens.
    pub fn combine(&self, scores: &[f32], outputs: &[f32], stream: &mut [f32]) {
        todo!()
    }
    /// Turns `stream` into its gradient, and returns the pack's fixed-point sum of losses.
    pub fn head_backward(
        &self,
        weights: &DenseWeights,
        stream: &mut [f32],
        targets: &[u32],
        gradient: &mut [i64],
        scratch: &mut Scratch,
    ) -> Result<i64, OutOfRange> {
        todo!()
    }
    /// Turns `outputs` (as given to `combine`) into their gradient, and fills `d_scores`. Any run of tokens.
    pub fn combine_backward(
        &self,
        scores: &[f32],
        d_stream: &[f32],
        outputs: &mut [f32],
        d_scores: &mut [f32],
    ) {
        todo!()
    }
    /// One block. Recomputes from `inputs`, and turns `d_rows` from the outputs' gradient into the inputs'.
    pub fn expert_backward(
        &self,
        weights: &ExpertWeights,
        inputs: &[f32],
        d_rows: &mut [f32],
        gradient: &mut [i64],
        scratch: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        todo!()
    }
    /// Router, shared experts and attention of one pack.
    pub fn layer_backward(
        &self,
        weights: &DenseWeights,
        layer: usize,
        tape: &Tape,
        routed: &RoutedGradient,
        d_stream: &mut [f32],
        gradient: &mut [i64],
        scratch: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        todo!()
    }
    pub fn embed_backward(
        &self,
        tokens: &[u32],
        d_stream: &[f32],
        gradient: &mut [i64],
    ) -> Result<(), OutOfRange> {
        todo!()
    }
    /// Evaluation: writes each sequence's fixed-point sum of losses.
    pub fn head_losses(
        &self,
        weights: &DenseWeights,
        stream: &[f32],
        targets: &[u32],
        losses: &mut [i64],
        scratch: &mut Scratch,
    ) -> Result<(), OutOfRange> {
        todo!()
    }
    /// `[tokens, vocab]`.
    pub fn logits(&self, weights: &DenseWeights, stream: &[f32], scratch: &mut Scratch) -> Vec<f32> {
        todo!()
    }

    /// Of one whole expert's summed gradient, or of the whole dense one after the all-reduce.
    pub fn squared_norm(&self, gradient: &[i64]) -> SquaredNorm {
        todo!()
    }
}

/// An exact sum of squares. Add with `+=`, or all-reduce its limbs.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq)]
pub struct SquaredNorm(pub [i64; 4]);

impl std::ops::AddAssign for SquaredNorm {
    fn add_assign(&mut self, other: Self) {
        todo!()
    }
}

/// One step of AdamW, with its schedule and clipping settled.
pub struct AdamW;

impl AdamW {
    /// `norm` covers dense and all experts; `step` counts from 1.
    pub fn new(model: &Model, config: &OptimizerConfig, step: u64, steps: u64, norm: SquaredNorm) -> Self {
        todo!()
    }
    pub fn learning_rate(&self) -> f64 {
        todo!()
    }
    /// Of the mean gradient, before clipping.
    pub fn gradient_norm(&self) -> f64 {
        todo!()
    }
    /// Updates any run of a vector. `Err(offset)` in that run if a weight is no longer finite: see `Layout::tensor_at`.
    pub fn update(
        &self,
        gradient: &[i64],
        weights: &mut [f32],
        first_moment: &mut [f32],
        second_moment: &mut [f32],
    ) -> Result<(), usize> {
        todo!()
    }
}
