//! The engine for a user's own PyTorch model.

mod config;
mod probe;

pub use config::{Device, Kernels, TorchConfig};
pub use probe::{Costs, Probe, TensorShape};
