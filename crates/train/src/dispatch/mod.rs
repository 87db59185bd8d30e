//! Tokens on their way to the experts and back, among the hosts of one layer in one replica group.
//!
//! In each layer of each microbatch a token holder and an expert host exchange four messages:
//!
//! | Message | Rows |
//! |---|---|
//! | dispatch | each token's input once, however many of its experts that host computes |
//! | combine | the output of each assignment |
//! | output gradients | the gradient of each token's MoE output once, and each assignment's gate |
//! | input gradients | the gradient of each assignment's input and gate |
//!
//! A token's outputs come back separately, because a sum over the experts of one host would depend on the placement.

mod dispatcher;
mod experts;
mod permutation;

use serde::{Deserialize, Serialize};

pub(crate) use dispatcher::{Dispatcher, Returned};
pub(crate) use experts::Experts;

use crate::routing::Shadow;

/// A row of input gradients ends with the gradient of its gate.
const GATE_BYTES: usize = size_of::<f32>();

/// The first part of a dispatch message. The others are the packed gaps between its tokens' indices, the packed row
/// of each assignment, and the rows.
#[derive(Default, Serialize, Deserialize)]
struct Header {
    tokens: u32,
    /// Each expert with its number of assignments, in the order of the assignments.
    runs: Vec<(u32, u32)>,
    /// The experts that the receiver is to lend.
    shadows: Vec<Shadow>,
}
