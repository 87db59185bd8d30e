//! The classes of transformers that the built-in engine trains.
//!
//! A family's file says which keys of [`ModelConfig`] its class has, how its `config.json` spells them, and what its
//! tensors are called. It holds no arithmetic: the engine's layers read only those keys.
//!
//! Invariant: a model belongs to a family only if the `config.json` that is written for it reads back as that model.

mod deepseek_v3;
mod ernie4_5_moe;
mod gemma4;
mod glm4_moe;
mod glm4_moe_lite;
mod gpt_oss;
mod granitemoe;
mod mixtral;
mod olmoe;
mod qwen3_5_moe;
mod qwen3_moe;
mod qwen3_next;

use serde::{Deserialize, Serialize};
use serde_json::Value;

use crate::hugging_face::{ConfigReader, Unsupported};
use crate::{FieldProjection, Gate, ModelConfig};

/// An architecture, by its `model_type` in transformers. One that was added later is greater.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// gpt-oss.
    GptOss,
    /// Qwen3-Next.
    Qwen3Next,
    /// Qwen3.5's and Qwen3.6's models with experts, as they are published.
    #[serde(rename = "qwen3_5_moe")]
    Qwen35Moe,
    /// The same without a vision tower.
    #[serde(rename = "qwen3_5_moe_text")]
    Qwen35MoeText,
    /// Gemma 4's model with experts, as it is published.
    Gemma4,
    /// The same without a vision tower.
    Gemma4Text,
}

impl Family {
    /// Every family.
    pub const ALL: [Self; 14] = [
        Self::Ernie45Moe,
        Self::Glm4Moe,
        Self::Qwen3Moe,
        Self::Olmoe,
        Self::Mixtral,
        Self::GraniteMoe,
        Self::DeepseekV3,
        Self::Glm4MoeLite,
        Self::GptOss,
        Self::Qwen3Next,
        Self::Qwen35Moe,
        Self::Qwen35MoeText,
        Self::Gemma4,
        Self::Gemma4Text,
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
            Self::GptOss => &gpt_oss::CLASS,
            Self::Qwen3Next => &qwen3_next::CLASS,
            Self::Qwen35Moe => &qwen3_5_moe::CLASS,
            Self::Qwen35MoeText => &qwen3_5_moe::TEXT_CLASS,
            Self::Gemma4 => &gemma4::CLASS,
            Self::Gemma4Text => &gemma4::TEXT_CLASS,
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

impl Class {
    pub fn has_text_config(&self) -> bool {
        self.tensors.root == Tensors::NESTED_ROOT
    }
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
    /// Whether each head's softmax has one more, learned logit, which has no value.
    pub has_sinks: bool,
    /// See [`ModelConfig::has_biases_throughout`].
    pub has_biases_throughout: bool,
    /// See [`ModelConfig::norms_add_one`].
    pub norms_add_one: bool,
    /// See [`ModelConfig::has_sigmoid_gates`].
    pub has_sigmoid_gates: bool,
    pub has_gelu: bool,
    /// See [`ModelConfig::has_sandwich_norms`].
    pub has_sandwich_norms: bool,
    /// Gives the keys that a job file has not named the values that only this family needs.
    pub fill_in: fn(&mut ModelConfig, &IsNamed),
}

/// Whether a job file has a key of `[model]`.
type IsNamed<'a> = dyn Fn(&str) -> bool + 'a;

impl Layers {
    const USUAL: Self = Self {
        gate: Gate::Softmax,
        always_normalizes_gates: false,
        always_has_qk_norm: false,
        qk_norm_spans_heads: false,
        interleaves_rope: false,
        has_partial_rope: false,
        has_latent_attention: false,
        has_sinks: false,
        has_biases_throughout: false,
        norms_add_one: false,
        has_sigmoid_gates: false,
        has_gelu: false,
        has_sandwich_norms: false,
        fill_in: |_, _| {},
    };

    /// Its key in `config.json`, and the only value that is built.
    pub fn activation(&self) -> [&'static str; 2] {
        if self.has_gelu { ["hidden_activation", "gelu_pytorch_tanh"] } else { ["hidden_act", "silu"] }
    }
}

/// The names and the defaults of the keys that every family's `config.json` has.
pub(crate) struct Keys {
    /// The first name is the one that is written.
    pub experts: &'static [&'static str],
    pub top_k: &'static [&'static str],
    pub expert_width: &'static str,
    /// Without it, heads divide the hidden size.
    pub head_dim: Option<u32>,
    pub rope_theta: f64,
    /// `partial_rotary_factor`.
    pub rotary_part: f64,
    /// Keys of RoPE's table that change nothing.
    pub idle_in_rope: &'static [&'static str],
    pub norm_eps: f64,
    pub ties_embeddings: bool,
}

impl Keys {
    const USUAL: Self = Self {
        experts: &["num_experts", "num_local_experts"],
        top_k: &["num_experts_per_tok"],
        expert_width: "moe_intermediate_size",
        head_dim: None,
        rope_theta: 10_000.0,
        rotary_part: 1.0,
        idle_in_rope: &[],
        norm_eps: 1e-5,
        ties_embeddings: false,
    };
}

/// The names of a model's tensors, as `save_pretrained` writes them.
#[derive(Debug)]
pub(crate) struct Tensors {
    /// The module that holds all but the head.
    pub root: &'static str,
    /// A layer's shared experts.
    pub shared: &'static str,
    /// Those of linear attention.
    pub field_projections: &'static [FieldProjection],
    /// The module of an MoE layer that holds the following ones, or nothing if the layer itself does.
    pub block: &'static str,
    pub router: &'static str,
    /// An expert's gate, up and down projections. Those with one name are the consecutive rows of one tensor.
    pub expert: [&'static str; 3],
    pub stacking: Stacking,
    /// The selection bias, if the class has one, and the sizes that its shape has before the number of experts.
    pub bias: Option<(&'static str, &'static [usize])>,
    /// Whether a model without shared experts has empty tensors for them.
    pub keeps_empty: bool,
}

/// How tensors hold all experts of a layer.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub(crate) enum Stacking {
    /// They do not: each expert has its own.
    None,
    /// As the weights of the modules that [`Tensors::expert`] names.
    Modules,
    /// As `experts.gate_up_proj` and `experts.down_proj`.
    Parameters,
    /// The same with matrices of `[in, out]` in which gate and up values take turns.
    TransposedParameters,
}

impl Tensors {
    /// The root in a class with more than text, whose `config.json` has the language model's keys in `text_config`.
    pub(crate) const NESTED_ROOT: &str = "model.language_model";
    /// The full name of something in the block of a layer.
    pub(crate) fn in_block(&self, layer: usize, name: &str) -> String {
        let Self { root, block, .. } = self;
        format!("{root}.layers.{layer}.{block}{}{name}", if block.is_empty() { "" } else { "." })
    }

    pub(crate) const USUAL: Self = Self {
        root: "model",
        shared: "mlp.shared_experts",
        field_projections: &[],
        block: "mlp",
        router: "gate",
        expert: ["gate_proj", "up_proj", "down_proj"],
        stacking: Stacking::None,
        bias: None,
        keeps_empty: false,
    };
}
