//! A user's own PyTorch model, as a job holds it: its code, its keys and its shape. Nothing here runs that code.

mod code;
mod config;
mod probe;
mod routers;
mod stock;

use serde::{Deserialize, Serialize};
use trimtab_numerics::RowPrecision;

pub use code::{Code, CodeError, Files, write_files};
pub use config::{Kernels, TorchConfig};
pub use probe::{Costs, Probe, TensorShape};
pub use routers::RouterPart;
pub use stock::{STOCK_CODE, stock_config};

use crate::{ModelConfig, OptimizerConfig};

/// What the PyTorch engine needs to know of a job.
#[derive(Clone, Debug)]
pub struct TorchJob {
    /// The `[model]` section.
    pub model: ModelConfig,
    /// The `[torch]` section.
    pub torch: TorchConfig,
    /// The `[optimizer]` section.
    pub optimizer: OptimizerConfig,
    /// What `model` is called with.
    pub vocab: usize,
    /// The job's last step.
    pub steps: u64,
    /// The job's seed.
    pub seed: u64,
    /// The sequences in a step.
    pub sequences: usize,
    /// The most sequences in a token chunk.
    pub chunk_sequences: usize,
    /// The most rows in an expert chunk.
    pub expert_chunk_rows: usize,
    /// Whether the balance controller adds a term to the gradient.
    pub has_aux_loss: bool,
    /// Whether a bias or a capacity may give a token other experts than its router would.
    pub overrides_choices: bool,
    /// Whether the balance controller changes the routers' bias.
    pub moves_bias: bool,
    /// Whether routers absorb the bias through their gradient, so that the host adds nothing to their weights.
    pub learns_bias: bool,
    /// What the rows that travel to the experts are rounded to.
    pub row_precision: RowPrecision,
    /// Only the client's trial has this.
    pub asked: Asked,
}

/// How the user has asked for a job, where its keys do not show that.
#[derive(Clone, Debug, Default, Serialize)]
pub struct Asked {
    /// Whether the job has `init.path`.
    pub loads_weights: bool,
    /// Whether Python has written the keys of a table in `model.args`, and some were not strings.
    pub has_other_keys: bool,
    /// Whether an id was given, under which an earlier version may have begun the job.
    pub has_id: bool,
    /// Whether the pool has steps or a record under that id. It then accepts only the job that it has admitted before.
    pub is_admitted: bool,
}

impl TorchJob {
    /// The length of sequence with which hosts check and test the model.
    pub fn trial_seq_len(&self) -> usize {
        let found = self.torch.probe.as_ref().map(|probe| probe.costs.trial_seq_len);
        found.unwrap_or(usize::MAX).clamp(1, self.model.seq_len)
    }

    /// The shape that the client found.
    pub fn probed(&self) -> &Probe {
        self.torch.probe.as_ref().expect("a bound job has its probe")
    }
}

/// What building a model found.
#[derive(Clone, Debug, PartialEq, Deserialize)]
pub struct Report {
    /// Layers that have routed experts.
    pub layers: usize,
    /// The width of the experts' rows.
    pub hidden: usize,
    /// Routed experts in each layer.
    pub experts: usize,
    /// Experts that each token chooses.
    pub top_k: usize,
    /// Its tensors and chunks.
    pub probe: Probe,
}
