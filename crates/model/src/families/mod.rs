//! The classes of transformers that the built-in engine trains.
//!
//! A family's file says which keys of [`ModelConfig`] its class has, how its `config.json` spells them, and what its
//! tensors are called. It holds no arithmetic: the engine's layers read only those keys.
//!
//! Invariant: a model belongs to a family only if the `config.json` that is written for it reads back as that model.

mod deepseek_v3;
mod ernie4_5_moe;
mod glm4_moe;
mod glm4_moe_lite;
mod granitemoe;
mod mixtral;
mod olmoe;
mod qwen3_moe;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::hugging_face::{ConfigReader, Unsupported};
use crate::{Gate, ModelConfig};

/// An architecture, by its `model_type` in transformers.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Family {
    /// ERNIE 4.5.
    #[serde(rename = "ernie4_5_moe")]
    Ernie45Moe,
    /// GLM-4.5.
    Glm4Moe,
    /// Qwen3's models with experts.
    Qwen3Moe,
    /// OLMoE.
    Olmoe,
    /// Mixtral.
    Mixtral,
    /// Granite's models with experts.
    #[serde(rename = "granitemoe")]
    GraniteMoe,
    /// DeepSeek-V3, and the models that share its class.
    DeepseekV3,
    /// GLM-4.7-Flash.
    Glm4MoeLite,
}

impl Family {
    /// Every family.
    pub const ALL: [Self; 8] = [
        Self::Ernie45Moe,
        Self::Glm4Moe,
        Self::Qwen3Moe,
        Self::Olmoe,
        Self::Mixtral,
        Self::GraniteMoe,
        Self::DeepseekV3,
        Self::Glm4MoeLite,
    ];

    /// The family of a model that names none.
    pub fn usual_for(gate: Gate) -> Self {
        match gate {
            Gate::Softmax => Self::Ernie45Moe,
            Gate::Sigmoid => Self::Glm4Moe,
        }
    }

    /// The family with this `model_type`.
    pub fn named(name: &str) -> Option<Self> {
        // Kimi K2 was published with DeepSeek-V3's class, and transformers has no other for it.
        let name = if name == "kimi_k2" { Self::DeepseekV3.name() } else { name };
        Self::ALL.into_iter().find(|family| family.name() == name)
    }

    /// Its `model_type`, which is also the value of `model.family`.
    pub fn name(self) -> &'static str {
        self.class().model_type
    }

    pub(crate) fn class(self) -> &'static Class {
        match self {
            Self::Ernie45Moe => &ernie4_5_moe::CLASS,
            Self::Glm4Moe => &glm4_moe::CLASS,
            Self::Qwen3Moe => &qwen3_moe::CLASS,
            Self::Olmoe => &olmoe::CLASS,
            Self::Mixtral => &mixtral::CLASS,
            Self::GraniteMoe => &granitemoe::CLASS,
            Self::DeepseekV3 => &deepseek_v3::CLASS,
            Self::Glm4MoeLite => &glm4_moe_lite::CLASS,
        }
    }
}

/// All that sets one family apart.
pub(crate) struct Class {
    pub model_type: &'static str,
    pub architecture: &'static str,
    pub layers: Layers,
    pub keys: Keys,
    pub tensors: Tensors,
    /// Reads the keys of `config.json` that not every family has.
    pub read: fn(&mut ConfigReader, &mut ModelConfig) -> Result<(), Unsupported>,
    /// Writes those keys.
    pub write: fn(&ModelConfig) -> Value,
}

/// What a class computes where no key says.
pub(crate) struct Layers {
    pub gate: Gate,
    /// Whether even a token's only gate is divided by itself.
    pub always_normalizes_gates: bool,
    pub always_has_qk_norm: bool,
    /// Whether that norm takes all heads together.
    pub qk_norm_spans_heads: bool,
    pub interleaves_rope: bool,
    /// Whether `partial_rotary_factor` lets RoPE turn only the leading part of a head.
    pub has_partial_rope: bool,
    pub has_latent_attention: bool,
}

impl Layers {
    const USUAL: Self = Self {
        gate: Gate::Softmax,
        always_normalizes_gates: false,
        always_has_qk_norm: false,
        qk_norm_spans_heads: false,
        interleaves_rope: false,
        has_partial_rope: false,
        has_latent_attention: false,
    };
}

/// The names and the defaults of the keys that every family's `config.json` has.
pub(crate) struct Keys {
    /// The first name is the one that is written.
    pub experts: &'static [&'static str],
    pub top_k: &'static [&'static str],
    pub expert_width: &'static str,
    pub rope_theta: f64,
    pub norm_eps: f64,
    pub ties_embeddings: bool,
}

impl Keys {
    const USUAL: Self = Self {
        experts: &["num_experts", "num_local_experts"],
        top_k: &["num_experts_per_tok"],
        expert_width: "moe_intermediate_size",
        rope_theta: 10_000.0,
        norm_eps: 1e-5,
        ties_embeddings: false,
    };
}

/// The names of an MoE layer's tensors, as `save_pretrained` writes them.
#[derive(Debug)]
pub(crate) struct Tensors {
    /// The module that holds all of the others.
    pub block: &'static str,
    pub router: &'static str,
    /// An expert's gate, up and down projections. Those with one name are the consecutive rows of one tensor.
    pub expert: [&'static str; 3],
    /// Whether each of those tensors holds all experts of a layer.
    pub stacks_experts: bool,
    /// The selection bias, if the class has one, and the sizes that its shape has before the number of experts.
    pub bias: Option<(&'static str, &'static [usize])>,
    /// Whether a model without shared experts has empty tensors for them.
    pub keeps_empty: bool,
}

impl Tensors {
    pub(crate) const USUAL: Self = Self {
        block: "mlp",
        router: "gate",
        expert: ["gate_proj", "up_proj", "down_proj"],
        stacks_experts: false,
        bias: None,
        keeps_empty: false,
    };
}
