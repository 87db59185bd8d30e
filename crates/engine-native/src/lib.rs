//! The mathematics of transformers' `Ernie4_5_MoeForCausalLM` (softmax gates) and `Glm4MoeForCausalLM` (sigmoid
//! gates), forward and backward, with AdamW.
//!
//! Every pass is a pure function of one *unit*: a pack of whole sequences, or a block of one expert's rows. It
//! takes the calling thread's [`Scratch`], and allocates nothing once that has grown. The passes of a step:
//!
//! | Unit | Forward | Backward (read upwards) |
//! |---|---|---|
//! | pack | [`Model::embed`] | [`Model::embed_backward`] |
//! | pack | [`Model::layer_forward`], [`Model::router_scores`] | [`Model::layer_backward`] |
//! | block | [`Model::expert_forward`] | [`Model::expert_backward`] |
//! | pack | [`Model::combine`] | [`Model::combine_backward`] |
//! | pack | | [`Model::head_backward`] |
//!
//! These functions are the whole seam between the layers and the runtime, which never looks inside a [`Tape`]
//! or the weights.
//!
//! Rows are row-major `f32`. The `stream` is `[tokens, hidden]`, and whatever goes *by choice* is
//! `[tokens, top_k, ..]`. Losses and gradients are fixed-point sums over tokens; [`AdamW`] takes the mean.
//! A row's forward result depends on its own sequence alone, never on the rest of the unit.

mod config;
mod gradient;
pub mod hugging_face;
mod layers;
mod layout;
mod model;
mod optimizer;
#[cfg(test)]
mod same_bits;
mod weights;

pub use config::{ConfigError, Gate, ModelConfig, OptimizerConfig};
pub use gradient::OutOfRange;
pub use layers::{RoutedGradient, Scratch, Tape};
pub use layout::{Layout, Tensor};
pub use model::Model;
pub use optimizer::{AdamW, SquaredNorm};
pub use trimtab_numerics::Precision;
pub use weights::{DenseWeights, ExpertWeights};

const NORM_EPSILON: f64 = 1e-5;
const ROPE_THETA: f64 = 10_000.0;
