//! A model's shape, as the client found it by building the model. It is submitted and saved with the job.
//!
//! Invariants:
//! - Servers plan a job from this alone, and never run its code. Each host builds the model again, and refuses to
//!   train unless it finds the same.
//! - It comes from a user, so a probe that passes [`Probe::validate`] must be safe to compute with.
//! - All dense parameters belong to stage 0. A compiled model yields its gradients only when its backward pass ends,
//!   and only that stage's sums are open by then.

use crate::{ChunkSize, ConfigError, ModelConfig, ModelDescription, SCALE_BLOCK, Stage};
use serde::{Deserialize, Serialize};

/// A chunk travels whole, with its optimizer state.
const CHUNK_PARAMETERS_MAX: usize = 1 << 26;
const OPTIMIZER_VALUES_MAX: usize = 1 << 28;
/// Every host holds all dense weights.
const DENSE_PARAMETERS_MAX: usize = 1 << 31;
const NOTES_MAX: usize = 8;
const NOTE_BYTES_MAX: usize = 1000;
const COST_MAX: u64 = 1 << 36;
const F32_BYTES: u64 = size_of::<f32>() as u64;
/// The backward pass of a product is two more of the same size.
const PRODUCTS_BOTH_WAYS: u64 = 3;

/// The parameters of a model, and how they are cut into checkpoint chunks.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Probe {
    /// What `model` was called with.
    pub vocab: usize,
    /// The equal groups that a layer's experts form, for group-limited routing.
    pub groups: usize,
    /// How many of them a token may use.
    pub top_groups: usize,
    /// Whether they are ranked by their best expert, as in DeepSeek-V2, and not by their best two.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub ranks_groups_by_best: bool,
    /// The parameters outside the routed experts, in the order of their flat vector.
    pub dense: Vec<TensorShape>,
    /// The parameters of one routed expert, in the order of its flat vector.
    pub expert: Vec<TensorShape>,
    /// For each consecutive run of the dense vector, its parameters and the `f32` values of its optimizer's state.
    pub chunks: Vec<[usize; 2]>,
    /// The `f32` values of one expert's optimizer's state.
    pub expert_optimizer_values: usize,
    /// Whether the model's code has an `optimizer`.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_own_optimizer: bool,
    /// For each MoE layer, the index in `dense` of the matrix that [absorbs its bias](crate::absorption). It is empty
    /// unless the job steers a class of transformers that has no place for a bias.
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    pub absorbing_routers: Vec<usize>,
    /// Whether those get other inputs than their experts, as in Gemma 4. The workers then send those inputs.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub routers_have_own_inputs: bool,
    /// Whether a small batch gets the expert chunks of a large one. Only a job of an earlier release lacks this.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub has_long_expert_chunks: bool,
    /// JSON that tells import and export the model's tensors.
    pub checkpoint: String,
    /// Estimates for planning.
    pub costs: Costs,
    /// What `status` tells the job's owner, such as what was too large to check against plain PyTorch. A job from before
    /// that check has `None`. Its forks still save no buffers, and give every optimizer group the job's rate.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub notes: Option<Vec<String>>,
    /// JSON that tells the workers' guard what the trial's passes read and wrote. A job from before that guard has
    /// `None`. Its forks keep the layout of its optimizer's state, in which no router has Muon and no rate is saved.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub observed: Option<String>,
}

/// One parameter of a module.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct TensorShape {
    /// Its name in `named_parameters()`.
    pub name: String,
    /// Its sizes. Its values are in row-major order.
    pub shape: Vec<usize>,
}

/// What the model costs. It never changes the result.
#[derive(Clone, Copy, Debug, Default, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct Costs {
    /// Multiply-adds in the forward pass, outside the routed experts.
    pub dense_macs_per_token: u64,
    /// What autograd keeps for the backward pass.
    pub activation_bytes_per_token: u64,
    /// A short length of sequence that the model accepts. Hosts check and test the model with it, to start sooner.
    pub trial_seq_len: usize,
    /// What an expert's forward pass can leave for its backward pass, which then has less to repeat.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub kept_values_per_row: Option<usize>,
}

impl TensorShape {
    /// How many values it has, or `usize::MAX` if that is more.
    pub fn values(&self) -> usize {
        self.shape.iter().fold(1, |product, &size| product.saturating_mul(size))
    }
}

fn values_in(tensors: &[TensorShape]) -> usize {
    tensors.iter().map(TensorShape::values).fold(0, usize::saturating_add)
}

fn are_short_lines(notes: &[String]) -> bool {
    notes.len() <= NOTES_MAX
        && notes.iter().all(|it| it.len() <= NOTE_BYTES_MAX && !it.contains(char::is_control))
}

impl Probe {
    /// Whether the two have the same flat vectors. Names, estimates and texts may differ between versions and machines.
    pub fn has_layout_of(&self, other: &Self) -> bool {
        let sizes = |it: &Self| {
            let expert: Vec<_> = it.expert.iter().map(|tensor| tensor.shape.clone()).collect();
            (it.vocab, it.groups, it.top_groups, it.ranks_groups_by_best, expert, it.expert_optimizer_values)
        };
        sizes(self) == sizes(other) && (&self.dense, &self.chunks) == (&other.dense, &other.chunks)
    }

    /// Whether the trial noted all that the workers' guard needs in order to judge every change of state.
    pub fn has_whole_guard(&self) -> bool {
        self.observation("sees_methods") == true
    }

    /// Whether the trial found the model sound with `other_choices` than its routers', or with rows in `int8` or `bf16`.
    /// The trials of earlier releases tried only what their own job needed.
    pub fn bears(&self, what: &str) -> Option<bool> {
        Some(self.observation("bears").as_array()?.iter().any(|it| it == what))
    }

    /// Whether the model's own optimizer trains the [`Self::absorbing_routers`] whatever the job's rate is.
    pub fn absorbs_at_own_rate(&self) -> bool {
        self.observation("absorbs_at_own_rate") == true
    }

    /// Whether compiled passes keep their metrics out of the backward pass.
    pub fn detaches_metrics(&self) -> bool {
        self.observation("detaches_metrics") == true
    }

    /// Null if there is none.
    fn observation(&self, name: &str) -> serde_json::Value {
        let observed =
            self.observed.as_ref().and_then(|it| serde_json::from_str::<serde_json::Value>(it).ok());
        observed.and_then(|it| it.get(name).cloned()).unwrap_or_default()
    }

    /// Another choice for `chunks`, in which no matrix shares a block of gradient scales with another tensor. The trial
    /// offers it within `observed`, which earlier servers pass over, and binding the job decides.
    pub fn aligned_chunks(&self) -> Option<Vec<[usize; 2]>> {
        #[derive(Deserialize)]
        struct Observed {
            aligned_chunks: Vec<[usize; 2]>,
        }
        serde_json::from_str::<Observed>(self.observed.as_ref()?).ok().map(|it| it.aligned_chunks)
    }

    /// The same model as `4fcd48e` described it, before the guard. The trial offers the sizes within `observed`.
    pub fn before_the_guard(&self) -> Option<Self> {
        #[derive(Deserialize)]
        struct Observed {
            before_the_guard: (Vec<[usize; 2]>, usize),
        }
        let observed = serde_json::from_str::<Observed>(self.observed.as_ref()?).ok()?;
        let (chunks, expert_optimizer_values) = observed.before_the_guard;
        // The text counts in the fingerprint as it is, so it is not parsed and written again.
        let (start, rest) = self.checkpoint.rsplit_once(r#","unsaved":{"#)?;
        let end = &rest[rest.find(r#","adds_bias":"#)?..];
        let (groups, top_groups) =
            if self.ranks_groups_by_best { (1, 1) } else { (self.groups, self.top_groups) };
        Some(Self {
            groups,
            top_groups,
            ranks_groups_by_best: false,
            chunks,
            expert_optimizer_values,
            has_own_optimizer: false,
            checkpoint: format!("{start}{end}"),
            observed: None,
            ..self.as_of_earlier_releases()
        })
    }

    /// The same model without the choices that earlier releases did not make.
    pub fn as_of_earlier_releases(&self) -> Self {
        Self { has_long_expert_chunks: false, ..self.without_absorbing() }
    }

    /// The same model as `79db17ff` described it, if that was otherwise.
    pub fn before_own_inputs(&self) -> Option<Self> {
        self.routers_have_own_inputs.then(|| self.without_absorbing())
    }

    fn without_absorbing(&self) -> Self {
        Self { absorbing_routers: Vec::new(), routers_have_own_inputs: false, ..self.clone() }
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let refuse = |remedy: String| Err(ConfigError { key: "model.code", remedy });
        let (dense, expert) = (values_in(&self.dense), values_in(&self.expert));
        if !(1..=DENSE_PARAMETERS_MAX).contains(&dense) {
            return refuse(format!(
                "makes {dense} parameters outside the routed experts. Every host holds all of those, so more hosts do not \
                 help: make from 1 to {DENSE_PARAMETERS_MAX}, with fewer layers or smaller sizes in model.args"
            ));
        }
        for &[parameters, optimizer_values] in
            self.chunks.iter().chain([&[expert, self.expert_optimizer_values]])
        {
            if !(1..=CHUNK_PARAMETERS_MAX).contains(&parameters) || optimizer_values > OPTIMIZER_VALUES_MAX {
                return refuse(format!(
                    "makes an expert or a tensor of {parameters} parameters and {optimizer_values} values of optimizer \
                     state, which one host must update whole: make from 1 to {CHUNK_PARAMETERS_MAX} parameters, and at \
                     most {OPTIMIZER_VALUES_MAX} such values"
                ));
            }
        }
        let Costs { dense_macs_per_token, activation_bytes_per_token, .. } = self.costs;
        if self.chunks.iter().map(|[parameters, _]| parameters).sum::<usize>() != dense
            || self.notes.as_deref().is_some_and(|notes| !are_short_lines(notes))
            || dense_macs_per_token.max(activation_bytes_per_token) > COST_MAX
            || self.kept_values_per_row()
                > self.expert.iter().flat_map(|it| &it.shape).copied().max().unwrap_or(0).min(expert)
        {
            let remedy = "does not describe a model; submit the job with `trimtab submit`".into();
            return Err(ConfigError { key: "torch.probe", remedy });
        }
        Ok(())
    }

    /// The parameters outside the routed experts.
    pub fn dense_parameters(&self) -> usize {
        values_in(&self.dense)
    }

    /// The parameters of one routed expert.
    pub fn expert_parameters(&self) -> usize {
        values_in(&self.expert)
    }

    /// See [`Costs::kept_values_per_row`].
    pub fn kept_values_per_row(&self) -> usize {
        self.costs.kept_values_per_row.unwrap_or(0)
    }

    /// The model's shape and costs. `model` holds the sizes that the probe found.
    pub fn description(&self, model: &ModelConfig) -> ModelDescription {
        let (dense, expert) = (values_in(&self.dense) as u64, self.expert_parameters());
        let mut stages = vec![Stage::default(); model.layers + 1];
        let dense_macs_per_token = PRODUCTS_BOTH_WAYS * self.costs.dense_macs_per_token.max(1);
        stages[0] = Stage {
            chunks: self
                .chunks_with_sums()
                .0
                .into_iter()
                .zip(&self.chunks)
                .map(|(length, it)| chunk_size([length, it[1]]))
                .collect(),
            weights_bytes: F32_BYTES * dense,
            macs_per_token: dense_macs_per_token,
            activation_bytes_per_token: self.costs.activation_bytes_per_token
                + F32_BYTES * (model.layers * model.top_k * self.kept_values_per_row()) as u64,
            // Outside the experts, activation checkpointing is the model's own choice.
            recomputed_activation_bytes_per_token: self.costs.activation_bytes_per_token,
            // The logits, and their gradient.
            scratch_bytes_per_token: 2 * F32_BYTES * self.vocab as u64,
            scratch_bytes: 0,
        };
        ModelDescription {
            hidden: model.hidden,
            experts: model.experts,
            top_k: model.top_k,
            stages,
            head_stage: 0,
            head_weights_bytes: 0,
            expert: chunk_size([expert, self.expert_optimizer_values]),
            frozen_experts: vec![false; model.layers],
            freezes_experts_in_f32: false,
            expert_adapters: None,
            expert_weights_bytes: F32_BYTES * expert as u64,
            dense_macs_per_token,
            // An expert's forward pass is repeated before its backward pass.
            expert_macs_per_row: (PRODUCTS_BOTH_WAYS + 1) * expert as u64,
            live_bytes_per_token: 0,
            thread_scratch_bytes: 0,
        }
    }
}

/// A chunk's state is its weights, the optimizer's values, and the mean square of each block's recent gradients.
fn chunk_size([parameters, optimizer_values]: [usize; 2]) -> ChunkSize {
    ChunkSize::trained(parameters, parameters + optimizer_values + parameters.div_ceil(SCALE_BLOCK))
}
