//! What a host computes with a job's own model before it may train it.

use serde::{Deserialize, Serialize};

/// Hosts with equal self-tests are taken to compute the same bits. Cross-checks keep testing that during training.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct SelfTest {
    /// The versions of Python and of the packages that the model imports, and the kind of processor.
    pub platform: String,
    /// Of a fixed forward pass, backward pass and update.
    pub digest: blake3::Hash,
}
