//! Layers with their backward passes, the optimizer and Hugging Face names.

#[allow(unused, missing_docs, clippy::all)]
mod api;
mod config;
pub mod hugging_face;
#[allow(dead_code)]
mod layout;

pub use api::*;
pub use config::{ConfigError, ModelConfig, OptimizerConfig};
pub use layout::{Layout, Tensor};
pub use trimtab_numerics::Precision;

const NORM_EPSILON: f64 = 1e-5;
const ROPE_THETA: f64 = 10_000.0;
