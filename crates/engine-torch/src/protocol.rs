//! What a host and its Python processes say to each other.
//!
//! A message is a length and that many bytes of JSON. Each request gets one reply, `{"ok": ...}` or `{"error": text}`.
//! Tensors go through the worker's buffer, which begins with the *gradient window*. A message's arrays follow it one
//! after another, and the host knows their lengths without being told.

use std::collections::BTreeMap;

use serde::{Deserialize, Serialize};
use trimtab_model::OptimizerConfig;
use trimtab_model::torch::{Asked, Kernels};
use trimtab_numerics::RowPrecision;

/// Small enough to stay in the cache between the worker's write and the host's read.
pub const WINDOW_VALUES: usize = 1 << 18;
/// The bits of some kernels depend on the alignment of their operands.
pub const ALIGNMENT_VALUES: usize = 16;

/// The one request to the first process. It travels as TOML, because JSON has no `inf`.
#[derive(Serialize)]
pub struct Build<'a> {
    pub vocab: usize,
    pub seed: u64,
    pub steps: u64,
    pub seq_len: usize,
    pub trial_seq_len: usize,
    pub kernels: Kernels,
    pub compile: bool,
    pub has_aux_loss: bool,
    pub overrides_choices: bool,
    pub moves_bias: bool,
    pub allow_added_bias: bool,
    /// See [`Probe::routers_have_own_inputs`].
    pub sends_router_inputs: bool,
    pub row_precision: RowPrecision,
    /// Whether this is the client's build, which measures the model and checks it against plain PyTorch.
    pub is_trial: bool,
    /// The memory that the check may use.
    pub memory_bytes: u64,
    pub sequences: usize,
    pub chunk_sequences: usize,
    /// See [`Probe::notes`].
    pub predates_check: bool,
    /// See [`Probe::observed`].
    pub observed: Option<&'a str>,
    /// How many the job has, which tells whether they are [`Probe::aligned_chunks`]. It is 0 for a trial.
    pub dense_chunks: usize,
    pub asked: &'a Asked,
    pub args: &'a toml::Table,
    pub key_order: &'a [Vec<String>],
    pub optimizer: &'a OptimizerConfig,
}

/// A request to a worker. `weights` is a place in the host's [`WeightsMemory`](crate::memory::WeightsMemory). A chunk
/// is an expert's `layer` and `index`, or a dense chunk's `index` alone.
#[derive(Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    /// Returns the weights.
    InitialWeights { layer: Option<usize>, index: usize },
    /// Returns the selection bias that the model was built with.
    InitialBias { layer: usize },
    /// Takes the inputs and the targets, and runs a new pass to its first [`Stop`].
    Begin {
        id: u64,
        unit: u64,
        step: u64,
        tokens: usize,
        weights: usize,
        training: bool,
        target_share: f64,
        checks_model: bool,
    },
    /// Takes the answer to a pass's [`Stop`], and runs it to the next.
    Resume { id: u64 },
    /// Frees passes that will not be finished.
    Abandon { ids: Vec<u64> },
    /// Takes the inputs, and returns the outputs and the values to keep.
    ExpertForward(ExpertChunk),
    /// Takes the outputs' gradient, the gates, the inputs and the values that were kept. Returns the gradients of the
    /// inputs and of the gates.
    ExpertBackward(ExpertChunk),
    /// Takes the state and the gradient, and returns the state. `rate_share` is the rate over the schedule's peak.
    /// It skips the tensors that are not `trained`, unless the chunk is an expert that has none.
    Update { layer: Option<usize>, index: usize, step: u64, rate: f64, rate_share: f64, trained: Vec<u16> },
    /// The answer to [`Stop::WindowFull`].
    WindowEmptied,
}

#[derive(Serialize)]
pub struct ExpertChunk {
    pub layer: usize,
    pub expert: usize,
    pub weights: usize,
    pub step: u64,
    pub unit: u64,
    pub rows: usize,
    /// How many values of each row are [kept](crate::kept).
    pub kept: usize,
}

#[derive(Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome<Value> {
    Ok(Value),
    Error(String),
}

/// A worker's reply.
#[derive(Deserialize)]
pub struct Reply {
    pub stop: Stop,
    /// The offset in the flat vector, and the length, of each run of gradients in the window.
    pub gradients: Vec<[usize; 2]>,
    /// The tensors that have got a gradient, each as its chunk in the flat vector and its number there.
    pub trained: Vec<(usize, u16)>,
    /// Of a pass that has ended, each metric's mean over its tokens. `None` if that is not finite.
    pub metrics: BTreeMap<String, Option<f64>>,
}

/// Where a worker has stopped. The numbers are MoE layers. After the forward pass, a pass's last array is each
/// sequence's loss.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Stop {
    /// Has the scores, and wants the choices. With [`Build::sends_router_inputs`], the router's inputs follow them.
    Scores(usize),
    /// Has the experts' inputs and the gates, and wants the layer's output.
    Rows(usize),
    /// Has the gradient of the layer's output, and wants those of the inputs and the gates, and the `aux` weights.
    OutputGradient(usize),
    WindowFull,
    Done,
}
