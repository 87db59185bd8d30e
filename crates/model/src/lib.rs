//! What a model is, without computing one: its keys, its tensors, and the interface between the training step and it.
//!
//! [`ModelLayout`] and [`NativeJob`] describe the built-in model, and [`torch`] a user's own. [`weights`] reads and writes either
//! as a Hugging Face folder.
//!
//! An [`Engine`] owns a model's layers, activations and optimizer. The step owns everything else: routing control,
//! capacity, dispatch, gradient sums, saving and recovery. It knows a model only by its [`ModelDescription`].
//!
//! The step cuts a model at its MoE layers. With `L` of them there are `L + 1` dense *stages*: stage 0 runs from the
//! embedding to the first router, stage `s` from the output of MoE layer `s - 1` to router `s`, and stage `L` ends in
//! the loss. Layers without experts are simply part of a stage.
//!
//! Tensors are row-major `f32`, and their names end in their dimensions, as in torchtitan: `t` tokens, `d` hidden
//! size, `e` experts, `k` choices of a token, `r` rows of one expert.

pub mod absorption;
mod config;
mod description;
mod engine;
mod families;
mod gradient;
pub mod hugging_face;
mod layer_types;
mod layout;
mod linear_attention;
mod lora;
mod metrics;
mod native;
mod optimizer;
mod parameters;
mod preemption;
mod rope_scaling;
mod same_model;
mod scratch;
pub mod torch;
pub mod weights;
mod worker_time;

pub use config::{Activation, ConfigError, Gate, ModelConfig};
pub use description::{ChunkId, ChunkSize, ModelDescription, Stage};
pub use engine::{
    EVALUATION_UNIT, Engine, EngineError, Examples, ExpertUnits, IGNORED_TARGET, MoeGradient, Pass,
    PassOptions, RunUpdate, Weights, chosen_scores,
};
pub use families::Family;
pub use gradient::{
    Addition, Allowance, ChunkGradient, Claim, GradientSums, Lender, Postponed, SCALE_BLOCK,
    SuspendedGradient, UnitGradient, comparable_bits,
};
pub use layer_types::{FullAttention, LayerType};
pub use layout::{
    BottleneckOffsets, DeltaNetOffsets, ExpansionOffsets, FrozenInF32, LayerOffsets, Layout, ModelLayout,
    ProjectionOffsets, QkvOffsets, Role, SandwichOffsets, Tensor, TensorPart,
};
pub use linear_attention::{FieldProjection, LinearAttention};
pub use lora::{Adapter, LoraConfig};
pub use metrics::{METRICS_MAX, MetricSums};
pub use native::{
    ABSORBED_BIAS_SHARE, BAND_LOGITS_MAX, NativeJob, STATE_VALUES_PER_PARAMETER, Shortcuts,
    WORDS_PER_SAMPLE_MIN,
};
pub use optimizer::{OptimizerConfig, OptimizerKind, Schedule};
pub use parameters::{Directions, Parameters};
pub use preemption::{preemption_point, set_preemption_handler};
pub use rope_scaling::RopeScaling;
pub use worker_time::{note_worker_time, worker_time};
