//! The `[model]` and `[optimizer]` sections of the job file.

use serde::{Deserialize, Serialize};

/// A key of the job file whose value cannot be used.
#[derive(Clone, Debug, PartialEq, Eq, thiserror::Error)]
#[error("{key} {remedy}")]
pub struct ConfigError {
    /// The dotted key.
    pub key: &'static str,
    /// What is wrong with it, and what to write instead.
    pub remedy: String,
}

fn require(holds: bool, key: &'static str, remedy: String) -> Result<(), ConfigError> {
    if holds { Ok(()) } else { Err(ConfigError { key, remedy }) }
}

/// The model's sizes. The vocabulary comes from the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// Layers, each of attention and a mixture of experts.
    pub layers: usize,
    /// Width of the residual stream.
    pub hidden: usize,
    /// Attention heads; they divide `hidden`.
    pub heads: usize,
    /// Tokens in a sequence.
    pub seq_len: usize,
    /// Routed experts in each layer.
    pub experts: usize,
    /// Experts that each token chooses.
    pub top_k: usize,
    /// Inner width of an expert.
    pub expert_width: usize,
    /// Experts that every token passes through, on its own host.
    pub shared_experts: usize,
    /// How the router's logits become scores.
    pub gate: Gate,
    /// Standard deviation of the initial matrices, except a softmax router's.
    pub init_std: f64,
}

/// How the router's logits become scores. The choice also decides which transformers class the model is.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Gate {
    /// A softmax over all experts, as in `Ernie4_5_MoeForCausalLM`.
    Softmax,
    /// A sigmoid for each expert, as in `Glm4MoeForCausalLM`.
    Sigmoid,
}

impl Gate {
    /// The value of `model.gate` in a job file.
    pub fn name(self) -> &'static str {
        match self {
            Self::Softmax => "softmax",
            Self::Sigmoid => "sigmoid",
        }
    }
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self {
            layers: 2,
            hidden: 64,
            heads: 2,
            seq_len: 128,
            experts: 32,
            top_k: 2,
            expert_width: 256,
            shared_experts: 0,
            gate: Gate::Softmax,
            init_std: 0.02,
        }
    }
}

impl ModelConfig {
    /// Checks every key. The upper bounds keep all products of sizes far from overflow.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self { hidden, heads, experts, top_k, init_std, .. } = *self;
        for (key, value, least, most) in [
            ("model.layers", self.layers, 1, 256),
            ("model.hidden", hidden, 2, 1 << 15),
            ("model.heads", heads, 1, 1 << 10),
            ("model.seq_len", self.seq_len, 1, 1 << 16),
            ("model.experts", experts, 1, (1 << 16) - 1),
            ("model.top_k", top_k, 1, 64),
            ("model.expert_width", self.expert_width, 1, 1 << 17),
            ("model.shared_experts", self.shared_experts, 0, 64),
        ] {
            require(
                (least..=most).contains(&value),
                key,
                format!("is {value}: set it from {least} to {most}"),
            )?;
        }
        require(
            top_k <= experts,
            "model.top_k",
            format!("is {top_k}, above model.experts ({experts}): lower it, or add experts"),
        )?;
        require(
            hidden % heads == 0 && hidden / heads >= 2,
            "model.heads",
            format!(
                "is {heads}: choose a number that cuts model.hidden ({hidden}) into equal parts of 2 or more"
            ),
        )?;
        require(
            self.gate == Gate::Sigmoid || self.head_dim().is_multiple_of(2),
            "model.gate",
            format!(
                "is softmax, whose transformers class needs heads of even width, and these are {} wide: \
                 set it to sigmoid, or change model.heads",
                self.head_dim()
            ),
        )?;
        require(
            init_std > 0.0 && init_std.is_finite(),
            "model.init_std",
            format!("is {init_std}: set it above 0, such as 0.02"),
        )
    }

    /// Width of one attention head.
    pub fn head_dim(&self) -> usize {
        self.hidden / self.heads
    }

    /// The leading part of a head that RoPE turns: all of it, less the last value of an odd width.
    pub(crate) fn rotary_dim(&self) -> usize {
        self.head_dim() & !1
    }

    /// Standard deviation of the initial routers. A softmax router starts as PyTorch's linear layers do, which gives
    /// its logits the same spread at every width. `journal/softmax-gates.md` has the measurements.
    pub(crate) fn router_init_std(&self) -> f64 {
        match self.gate {
            Gate::Softmax => 1.0 / (3.0 * self.hidden as f64).sqrt(),
            Gate::Sigmoid => self.init_std,
        }
    }

    /// Shared experts act as one wide expert.
    pub(crate) fn shared_width(&self) -> usize {
        self.shared_experts * self.expert_width
    }
}

/// AdamW, with a rate that warms up linearly, stays flat and decays linearly.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerConfig {
    /// The peak learning rate.
    pub lr: f64,
    /// Steps until the peak.
    pub warmup_steps: u64,
    /// The last share of the job's steps, over which the rate decays.
    pub decay_share: f64,
    /// Decay of the first and second moments.
    pub betas: [f64; 2],
    /// Added to the root of the second moment.
    pub eps: f64,
    /// Decoupled weight decay, on every trained tensor.
    pub weight_decay: f64,
    /// The largest norm of the whole gradient; `inf` never clips.
    pub clip_norm: f64,
}

impl Default for OptimizerConfig {
    fn default() -> Self {
        Self {
            lr: 3e-3,
            warmup_steps: 20,
            decay_share: 0.2,
            betas: [0.9, 0.95],
            eps: 1e-8,
            weight_decay: 0.01,
            clip_norm: 1.0,
        }
    }
}

impl OptimizerConfig {
    /// Checks every key.
    pub fn validate(&self) -> Result<(), ConfigError> {
        let Self { lr, decay_share, betas, eps, weight_decay, clip_norm, .. } = *self;
        let check =
            |key, value: f64, holds, wanted| require(holds, key, format!("is {value}: set it {wanted}"));
        let from_zero = 0.0..f64::INFINITY;
        check("optimizer.lr", lr, from_zero.contains(&lr), "to 0 or more, such as 3e-3")?;
        check("optimizer.decay_share", decay_share, (0.0..=1.0).contains(&decay_share), "from 0 to 1")?;
        for beta in betas {
            check("optimizer.betas", beta, (0.0..1.0).contains(&beta), "from 0 to below 1")?;
        }
        check("optimizer.eps", eps, (1e-30..=1.0).contains(&eps), "from 1e-30 to 1, such as 1e-8")?;
        check("optimizer.weight_decay", weight_decay, from_zero.contains(&weight_decay), "to 0 or more")?;
        check("optimizer.clip_norm", clip_norm, clip_norm > 0.0, "above 0, or to inf for no clipping")
    }

    /// The rate of `step`, counted from 1, in a job of `steps`. No step's rate is zero.
    pub fn learning_rate(&self, step: u64, steps: u64) -> f64 {
        let warming = step as f64 / self.warmup_steps.max(1) as f64;
        let decaying = (steps.saturating_sub(step) + 1) as f64 / (self.decay_share * steps as f64).max(1.0);
        self.lr * warming.min(decaying).min(1.0)
    }
}
