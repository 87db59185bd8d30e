//! The `[torch]` section of the job file.

use crate::ConfigError;
use serde::{Deserialize, Serialize};

use super::Probe;

/// How a job's own model is run.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct TorchConfig {
    /// Which of the hosts' Python environments to use.
    pub environment: String,
    /// Which of PyTorch's CPU kernels may be used.
    pub kernels: Kernels,
    /// Whether the dense layers and the loss go through `torch.compile`.
    // It fuses the dense layers' operations. The gain was not measured: there is no clean timing. It is off because
    // hosts need a C++ compiler, and compile again after each restart, for a minute or more. Turn it on for a long job
    // with few faults. See journal/decisions/pytorch/pytorch-engine.md.
    pub compile: bool,
    /// About how many tokens go through the dense layers together.
    pub chunk_tokens: usize,
    /// The longest that one call into the model's code may take.
    pub timeout_seconds: u64,
    /// The most memory that the job may use on a host, if that is less than the host allows.
    pub memory_mib: Option<u64>,
    /// The owner's consent to go on with a job whose trial has left its guard blind to some changes.
    // It lets a job of an early release go on, and gains nothing else. It is off because such a job can differ from plain
    // PyTorch unnoticed. Turn it on if the job's code changes no global state while it trains. See
    // journal/bugs/upgrades/n720-n721-the-guard-in-earlier-jobs.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_weaker_guard: bool,
    /// The owner's consent to steer a class of transformers whose exports then need `trimtab.torch.from_pretrained`.
    // It lets routers that cannot absorb the bias be steered. It is off because stock transformers routes such an export
    // without the bias. Turn it on if only trimtab loads the exports. See journal/bugs/pytorch/e16-a-bias-that-transformers-skips.md.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    pub allow_added_bias: bool,
    /// The keys of each table within `model.args` as they were written, or nothing if all were sorted. The client fills it in.
    /// A job without it gets its tables sorted.
    pub key_order: Option<Vec<Vec<String>>>,
    /// What the client found when it built the model.
    pub probe: Option<Probe>,
}

/// PyTorch's bits depend on the kernels that it picks for the processor. Fewer kernels let more processors agree.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Kernels {
    /// The fastest that the processor has.
    Native,
    /// Those for AVX2.
    // This and `Portable` let hosts with different processors share a job. Neither was timed on a whole job. They are
    // off because they give up the fastest kernels: on a Zen 5, products ran at 104 to 187 GFLOP/s with the native
    // ones, and at 41 to 71 with MKL's for AVX2. Choose one if the pool's processors differ. See
    // journal/decisions/pytorch/pytorch-engine.md.
    Avx2,
    /// Those for AVX2, with the matrix products that MKL keeps equal between Intel and AMD.
    Portable,
}

impl Default for TorchConfig {
    fn default() -> Self {
        Self {
            environment: "default".into(),
            kernels: Kernels::Native,
            compile: false,
            chunk_tokens: 1024,
            timeout_seconds: 600,
            memory_mib: None,
            allow_weaker_guard: false,
            allow_added_bias: false,
            key_order: None,
            probe: None,
        }
    }
}

impl TorchConfig {
    /// Checks every key.
    pub fn validate(&self) -> Result<(), ConfigError> {
        for (key, value, most) in [
            ("torch.chunk_tokens", self.chunk_tokens as u64, 1 << 20),
            ("torch.timeout_seconds", self.timeout_seconds, 3600),
            ("torch.memory_mib", self.memory_mib.unwrap_or(1), 1 << 30),
        ] {
            if !(1..=most).contains(&value) {
                return Err(ConfigError { key, remedy: format!("is {value}: set it from 1 to {most}") });
            }
        }
        self.probe.as_ref().map_or(Ok(()), Probe::validate)
    }

    /// What the job may use on a machine that allows `allowed_bytes`.
    pub fn memory_limit_bytes(&self, allowed_bytes: u64) -> u64 {
        self.memory_mib.map_or(allowed_bytes, |mib| allowed_bytes.min(mib << 20))
    }

    /// This section with the keys that cannot change the result set to fixed values.
    pub fn result_keys(&self) -> Self {
        let blank = |probe: Probe| Probe {
            costs: Default::default(),
            notes: probe.notes.map(|_| Vec::new()),
            observed: probe.observed.map(|_| String::new()),
            ..probe
        };
        let probe = self.probe.clone().map(blank);
        Self {
            environment: String::new(),
            timeout_seconds: 0,
            memory_mib: None,
            allow_weaker_guard: false,
            allow_added_bias: false,
            key_order: self.key_order.clone().filter(|order| !order.is_empty()),
            probe,
            ..self.clone()
        }
    }
}
