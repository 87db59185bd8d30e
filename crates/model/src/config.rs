//! The `[model]` section of the job file.

use std::ops::Range;
use std::path::PathBuf;

use crate::{Family, FrozenInF32, FullAttention, LayerType, LinearAttention, RopeScaling, SCALE_BLOCK};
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

pub(crate) fn require(holds: bool, key: &'static str, remedy: String) -> Result<(), ConfigError> {
    if holds { Ok(()) } else { Err(ConfigError { key, remedy }) }
}

/// The model's sizes. The vocabulary comes from the data.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct ModelConfig {
    /// Layers, each of attention and a mixture of experts, or in the first `dense_layers` an MLP.
    pub layers: usize,
    /// Width of the residual stream.
    pub hidden: usize,
    /// Query heads. They divide `hidden`, unless `head_dim` is set.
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
    // Shared experts learn what all tokens need, and no token travels to them. The gain in loss was not measured. There
    // are none by default, since each adds work for every token. Add them to match a published model. No journal entry
    // weighs them; journal/decisions/arithmetic/reproducible-arithmetic.md checks their arithmetic.
    pub shared_experts: usize,
    /// Their inner width together, if it is not that of so many routed experts.
    pub shared_width: Option<usize>,
    /// How the router's logits become scores.
    pub gate: Gate,
    /// The architecture, if it is not the usual one for `gate`.
    pub family: Option<Family>,
    /// Standard deviation of the initial matrices, except a softmax router's.
    pub init_std: f64,
    /// Key and value heads, for grouped-query attention. They divide `heads`.
    // Fewer heads make the keys and values smaller. The gain was not measured. It is off so that earlier jobs keep
    // their results. Set it to match a published model. See journal/decisions/models/published-models-and-muon.md.
    pub kv_heads: Option<usize>,
    /// Width of a head, if it is not `hidden / heads`.
    pub head_dim: Option<usize>,
    /// Width of a head's values in latent attention, if it is not that of its keys.
    pub value_head_dim: Option<usize>,
    /// Width of the latent that keys and values are expanded from. It makes attention latent.
    pub kv_lora_rank: Option<usize>,
    /// The same for queries, which otherwise have one projection.
    pub q_lora_rank: Option<usize>,
    /// Whether queries and keys go through an RMSNorm before RoPE.
    // It bounds attention's logits, and lets a model that has the norm be loaded. Its effect on the loss was not
    // measured. It is off because the default family lacks it, and it costs two more projections in the backward pass. Turn it
    // on to match such a model, or if the logits grow. See journal/decisions/models/published-models-and-muon.md.
    pub qk_norm: bool,
    /// Whether the query, key and value projections have biases.
    // It lets a model that has these biases be loaded. No other gain was measured. It is off because it needs sigmoid
    // gates, and so that earlier jobs keep their results. Turn it on to match such a model. See
    // journal/decisions/models/published-models-and-muon.md.
    pub attention_bias: bool,
    /// How each layer attends. Without any, all have full attention.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub layer_types: Vec<LayerType>,
    /// The tokens that sliding attention sees.
    pub sliding_window: Option<usize>,
    /// What sets the layers with full attention apart from the others.
    pub full_attention: Option<FullAttention>,
    /// The sizes of linear attention.
    pub linear_attention: Option<LinearAttention>,
    /// Where gpt-oss's SwiGLU clamps its gate and up values.
    pub swiglu_limit: Option<f64>,
    /// The base of RoPE's frequencies.
    pub rope_theta: f64,
    /// How RoPE is stretched over a longer context.
    pub rope_scaling: Option<RopeScaling>,
    /// Whether RoPE pairs neighbours, and not each value of the first half with one of the second.
    pub rope_interleave: Option<bool>,
    /// The values of a head that RoPE turns.
    // It lets a model with partial rotation be loaded. No other gain was measured. It is off because it needs sigmoid
    // gates. Set it to match such a model. See journal/decisions/models/published-models-and-muon.md.
    pub rotary_dim: Option<usize>,
    /// The first layers, which have an MLP in place of experts.
    // Such layers route nothing, and many published models begin with some. The gain was not measured. There are none
    // by default, so that earlier jobs keep their results. Set it to match such a model. See
    // journal/decisions/models/published-models-and-muon.md.
    pub dense_layers: usize,
    /// Inner width of those MLPs, if it is not four times `hidden`.
    pub dense_width: Option<usize>,
    /// The equal groups that a layer's experts form, for group-limited routing.
    pub expert_groups: usize,
    /// How many of them a token may use.
    pub top_groups: usize,
    /// Whether a token's gates are divided by their sum.
    pub normalize_gates: Option<bool>,
    /// Multiplies the embedding.
    pub embedding_multiplier: f64,
    /// Multiplies attention's scores, in place of one over the root of a head's width.
    pub attention_multiplier: Option<f64>,
    /// Multiplies all that a layer adds to the residual stream.
    pub residual_multiplier: f64,
    /// Divides the logits.
    pub logits_scaling: f64,
    /// Each logit becomes `cap * tanh(logit / cap)`.
    pub logit_softcap: Option<f64>,
    /// Multiplies the routed experts' gates.
    pub routed_scaling_factor: f64,
    /// Trains as if the routed experts' gates were multiplied by this. The factor is kept in their `down_proj`, which
    /// starts and moves so many times as far, so the model is the stock one at every step.
    // A factor above 1 makes up for the small gates of a top-1 softmax, and a new job file of that kind gets one;
    // journal/decisions/balance/router-projection.md has the losses. It is off for other jobs, for which no gain is
    // recorded, and with `[init]`, whose weights are trained already. Set it if a job's gates are very small.
    pub gate_scale: f64,
    /// Whether each update leaves the routers blind to the mean of their input.
    // It speeds up the router's early learning; journal/decisions/balance/router-projection.md has the losses. A new
    // job file turns it on. It is off here so that saved jobs keep their results, and off with `[init]`, whose routers
    // are trained already; the gain there was not measured. Turn it on for such a job if its routers are to be learned
    // anew.
    pub router_projection: bool,
    /// Whether the output projection is the embedding matrix.
    // It saves one matrix of `vocab` by `hidden`, with its optimizer state. Its effect on the loss was not measured. It
    // is off so that earlier jobs keep their results. Turn it on to match a published model, or if the vocabulary is
    // most of a small one. See journal/decisions/models/published-models-and-muon.md.
    pub tie_embeddings: bool,
    /// Added to the mean square in every RMSNorm.
    pub norm_eps: f64,
    /// Rows of the embedding, if it is padded beyond the data's vocabulary.
    pub vocab: Option<usize>,
    /// Whether attention stops at the start of a token's document.
    // With it, no document of a packed sequence changes a bit of the next. Its effect on the loss was not measured, and
    // it saves no time. It is off so that earlier jobs keep their results, and because the data needs an end-of-text
    // token. Turn it on if a sequence holds many unrelated documents or conversations. See
    // journal/decisions/models/published-models-and-muon.md.
    pub document_mask: bool,
    /// The token that ends a document. Binding a job with `document_mask` takes it from the data.
    pub end_of_text: Option<u32>,
    /// Patterns of the names of the tensors that are not trained.
    #[serde(skip_serializing_if = "Vec::is_empty")]
    pub freeze: Vec<String>,
    /// The frozen weights that are not rounded to bfloat16. Binding a new job takes it from the initial weights.
    pub frozen_in_f32: Option<FrozenInF32>,
    /// A folder with a `model.py`, which takes the place of the built-in model.
    pub code: Option<PathBuf>,
    /// Keyword arguments for that file's `model`.
    #[serde(skip_serializing_if = "toml::Table::is_empty")]
    pub args: toml::Table,
    /// The digest of that folder's files.
    pub digest: Option<String>,
}

/// How the router's logits become scores.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Gate {
    /// A softmax over all experts.
    Softmax,
    /// A sigmoid for each expert.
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

/// What an expert or an MLP makes of its gate and up values.
#[derive(Clone, Copy, Debug, PartialEq)]
pub enum Activation {
    /// `silu(gate) * up`.
    Silu,
    /// `gate * sigmoid(1.702 * gate) * (up + 1)`, once `gate` is at most this limit and `up` is within it.
    Clamped(f32),
    /// `gelu(gate) * up`, in the approximation with tanh.
    Gelu,
}

impl Activation {
    /// With this factor, a sigmoid is close to the normal distribution's integral.
    pub const CLAMPED_GAIN: f64 = 1.702;
}

impl Default for ModelConfig {
    fn default() -> Self {
        Self {
            family: None,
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
            kv_heads: None,
            head_dim: None,
            value_head_dim: None,
            kv_lora_rank: None,
            q_lora_rank: None,
            qk_norm: false,
            attention_bias: false,
            layer_types: Vec::new(),
            sliding_window: None,
            full_attention: None,
            logit_softcap: None,
            linear_attention: None,
            shared_width: None,
            swiglu_limit: None,
            rope_theta: 10_000.0,
            rope_scaling: None,
            rope_interleave: None,
            rotary_dim: None,
            dense_layers: 0,
            dense_width: None,
            expert_groups: 1,
            top_groups: 1,
            normalize_gates: None,
            embedding_multiplier: 1.0,
            attention_multiplier: None,
            residual_multiplier: 1.0,
            logits_scaling: 1.0,
            routed_scaling_factor: 1.0,
            gate_scale: 1.0,
            router_projection: false,
            tie_embeddings: false,
            norm_eps: 1e-5,
            vocab: None,
            document_mask: false,
            end_of_text: None,
            freeze: Vec::new(),
            frozen_in_f32: None,
            code: None,
            args: toml::Table::new(),
            digest: None,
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
            ("model.shared_width", self.shared_width.unwrap_or(1), 1, 1 << 17),
            ("model.kv_heads", self.kv_heads(), 1, heads),
            ("model.head_dim", self.head_dim.unwrap_or(2), 2, (1 << 16) / heads.max(1)),
            ("model.value_head_dim", self.value_head_dim.unwrap_or(1), 1, (1 << 16) / heads.max(1)),
            ("model.kv_lora_rank", self.kv_lora_rank.unwrap_or(1), 1, 1 << 15),
            ("model.q_lora_rank", self.q_lora_rank.unwrap_or(1), 1, 1 << 15),
            ("model.expert_groups", self.expert_groups, 1, (experts / 2).max(1)),
            ("model.top_groups", self.top_groups, 1, self.expert_groups),
            ("model.dense_layers", self.dense_layers, 0, self.layers.saturating_sub(1)),
            ("model.dense_width", self.dense_width.unwrap_or(1), 1, 1 << 17),
            ("model.vocab", self.vocab.unwrap_or(1), 1, 1 << 24),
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
            self.head_dim.is_some() || (hidden % heads == 0 && hidden / heads >= 2),
            "model.heads",
            format!(
                "is {heads}: choose a number that cuts model.hidden ({hidden}) into equal parts of 2 or more"
            ),
        )?;
        let layers = &self.family().class().layers;
        require(
            layers.has_partial_rope || layers.has_latent_attention || self.head_dim().is_multiple_of(2),
            if self.family.is_some() { "model.family" } else { "model.gate" },
            format!(
                "makes the model one of the family {}, which needs heads of even width, and these are {} wide: \
                 change it, or change model.heads",
                self.family().name(),
                self.head_dim()
            ),
        )?;
        require(
            experts.is_multiple_of(self.expert_groups)
                && experts / self.expert_groups * self.top_groups >= top_k,
            "model.expert_groups",
            format!(
                "is {}: choose a number that divides model.experts ({experts}), and leaves model.top_k experts in \
                 model.top_groups groups",
                self.expert_groups
            ),
        )?;
        require(
            heads.is_multiple_of(self.kv_heads()),
            "model.kv_heads",
            format!("is {}: choose a number that divides model.heads ({heads})", self.kv_heads()),
        )?;
        let (rotary_dim, head_dim) = (self.rotary_dim(), self.head_dim());
        require(
            rotary_dim.is_multiple_of(2) && (2..=head_dim).contains(&rotary_dim),
            "model.rotary_dim",
            format!("is {rotary_dim}: choose an even number from 2 to the width of a head ({head_dim})"),
        )?;
        for (key, value, example) in [
            ("model.init_std", init_std, "0.02"),
            ("model.rope_theta", self.rope_theta, "10000"),
            ("model.routed_scaling_factor", self.routed_scaling_factor, "2.5"),
            ("model.gate_scale", self.gate_scale, "16"),
            ("model.norm_eps", self.norm_eps, "1e-5"),
            ("model.embedding_multiplier", self.embedding_multiplier, "12"),
            ("model.attention_multiplier", self.attention_multiplier.unwrap_or(1.0), "0.125"),
            ("model.residual_multiplier", self.residual_multiplier, "0.22"),
            ("model.logits_scaling", self.logits_scaling, "6"),
            ("model.swiglu_limit", self.swiglu_limit.unwrap_or(1.0), "7"),
            ("model.logit_softcap", self.logit_softcap.unwrap_or(1.0), "30"),
        ] {
            require(
                value > 0.0 && value.is_finite(),
                key,
                format!("is {value}: set it above 0, such as {example}"),
            )?;
        }
        require(
            self.rope_scaling.is_none_or(|scaling| scaling.is_valid(self.rope_theta)),
            "model.rope_scaling",
            "is out of range: give it a factor of 1 or more, other numbers above 0, and a low_freq_factor below its high_freq_factor".into(),
        )?;
        self.check_layer_types()?;
        self.freeze_patterns()?;
        self.check_family()
    }

    /// Gives the keys that a job file has not named the values that its family needs.
    pub fn fill_in_family(&mut self, is_named: &dyn Fn(&str) -> bool) {
        if !is_named("gate") {
            self.gate = self.family.map_or_else(|| self.best_gate(), |family| family.class().layers.gate);
        }
        let layers = &self.family().class().layers;
        self.qk_norm |= layers.always_has_qk_norm && !is_named("qk_norm");
        if layers.has_latent_attention {
            self.kv_lora_rank.get_or_insert(self.hidden.div_ceil(4));
        }
        (layers.fill_in)(self, is_named);
    }

    /// Softmax trains better, but its usual family has no heads of odd width, and lacks some keys.
    fn best_gate(&self) -> Gate {
        let needs_sigmoid = self.qk_norm
            || self.attention_bias
            || self.rotary_dim() != self.head_dim()
            || self.routed_scaling_factor != 1.0
            || self.expert_groups != 1;
        if needs_sigmoid { Gate::Sigmoid } else { Gate::Softmax }
    }

    /// The architecture.
    pub fn family(&self) -> Family {
        self.family.unwrap_or(Family::usual_for(self.gate))
    }

    /// Whether a token's gates are divided by their sum. A single one usually is not, or the router would get no gradient.
    pub fn normalizes_gates(&self) -> bool {
        self.normalize_gates.unwrap_or(self.top_k > 1 || self.family().class().layers.always_normalizes_gates)
    }

    /// Whether the gates are a softmax's probabilities, and so depend on the logits of experts that were not chosen.
    pub fn gates_are_probabilities(&self) -> bool {
        self.gate == Gate::Softmax && !self.normalizes_gates()
    }

    /// Whether the routers take over the controller's bias as they train, because the family's class has no place for it.
    pub fn absorbs_bias(&self) -> bool {
        self.family().class().tensors.bias.is_none()
    }

    /// Whether the routers, the routed experts and, with `attention_bias`, attention's output have biases.
    pub fn has_biases_throughout(&self) -> bool {
        self.family().class().layers.has_biases_throughout
    }

    /// Whether an RMSNorm multiplies by one more than its weight. That of linear attention never does.
    pub fn norms_add_one(&self) -> bool {
        self.family().class().layers.norms_add_one
    }

    /// Whether its layers are [Gemma's](crate::SandwichOffsets), which also norm attention's values.
    pub fn has_sandwich_norms(&self) -> bool {
        self.family().class().layers.has_sandwich_norms
    }

    /// Whether the shared experts' output, and each result of softmax attention, is multiplied by a sigmoid.
    pub fn has_sigmoid_gates(&self) -> bool {
        self.family().class().layers.has_sigmoid_gates
    }

    /// Whether the query projection of [one type of layer](Self::of_type) also gives the logits of such gates, head by head.
    pub fn gates_results(&self) -> bool {
        self.has_sigmoid_gates() && self.linear_attention.is_none()
    }

    /// The outputs of the query, key and value projections of such a layer. One that it lacks has none.
    pub fn projected_widths(&self) -> [usize; 3] {
        match self.qkv_widths() {
            [fields, ..] if self.linear_attention.is_some() => [fields, 0, 0],
            [queries, keys, _] if self.full_attention.is_some_and(|it| it.values_are_keys) => {
                [queries, keys, 0]
            }
            [queries, keys, values] => [queries * (1 + usize::from(self.gates_results())), keys, values],
        }
    }

    /// That of the experts and the MLPs.
    pub fn activation(&self) -> Activation {
        let usual = if self.family().class().layers.has_gelu { Activation::Gelu } else { Activation::Silu };
        self.swiglu_limit.map_or(usual, |limit| Activation::Clamped(limit as f32))
    }

    /// Whether each router has a [`Role::RouterInput`](crate::Role::RouterInput), and so is one checkpoint chunk.
    pub fn sums_router_input(&self) -> bool {
        self.router_projection || self.absorbs_bias()
    }

    /// The `gate_scale` that trains best. A softmax's only gate is a probability, which is small among many experts.
    pub fn best_gate_scale(&self) -> f64 {
        let is_probability = self.gates_are_probabilities() && self.top_k == 1;
        if is_probability { (self.experts as f64 / 8.0).max(1.0) } else { 1.0 }
    }

    /// The length of a layer's [`Role::RouterInput`](crate::Role::RouterInput). It begins with padding, so that the sums
    /// do not share their scale with the router's gradient.
    pub(crate) fn router_input_values(&self) -> usize {
        let offsets = if self.absorbs_bias() { self.experts + 1 } else { 0 };
        (self.experts * self.hidden).wrapping_neg() % SCALE_BLOCK + offsets + self.hidden
    }

    /// The values in the model's flat vectors that are no weights.
    pub fn unexported_values(&self) -> u64 {
        if self.sums_router_input() { (self.moe_layers() * self.router_input_values()) as u64 } else { 0 }
    }

    /// Layers that have routed experts.
    pub fn moe_layers(&self) -> usize {
        self.layers - self.dense_layers
    }

    /// Rows of the embedding, for data with `vocab` tokens.
    pub fn padded_vocab(&self, vocab: usize) -> usize {
        self.vocab.unwrap_or(vocab)
    }

    /// Key and value heads.
    pub fn kv_heads(&self) -> usize {
        self.kv_heads.unwrap_or(self.heads)
    }

    /// Width of one attention head.
    pub fn head_dim(&self) -> usize {
        self.head_dim.unwrap_or(self.hidden / self.heads.max(1))
    }

    /// Width of one head's values.
    pub fn value_head_dim(&self) -> usize {
        self.value_head_dim.unwrap_or(self.head_dim())
    }

    /// How many values of a head RoPE turns. By default it is all that have a partner, or half in latent attention.
    pub fn rotary_dim(&self) -> usize {
        let most = if self.kv_lora_rank.is_some() { (self.head_dim() / 2).max(2) } else { self.head_dim() };
        self.rotary_dim.unwrap_or(most & !1)
    }

    /// Those values. They begin a head, or end it in latent attention.
    pub fn rotary_range(&self) -> Range<usize> {
        let start = if self.kv_lora_rank.is_some() { self.head_dim() - self.rotary_dim() } else { 0 };
        start..start + self.rotary_dim()
    }

    /// Whether RoPE pairs neighbours.
    pub fn interleaves_rope(&self) -> bool {
        self.rope_interleave.unwrap_or(self.family().class().layers.interleaves_rope)
    }

    pub(crate) fn usual_attention_multiplier(&self) -> f64 {
        1.0 / (self.head_dim() as f64).sqrt()
    }

    /// What attention's scores are multiplied by.
    pub fn score_scale(&self) -> f32 {
        let scaling = self.rope_scaling.filter(|_| self.kv_lora_rank.is_some());
        let plain = self.attention_multiplier.map_or(1.0 / (self.head_dim() as f32).sqrt(), |it| it as f32);
        plain * scaling.map_or(1.0, RopeScaling::latent_score_factor) as f32
    }

    /// Width of the norm of a projection to `outputs` queries or keys.
    pub fn qk_norm_width(&self, outputs: usize) -> usize {
        if self.family().class().layers.qk_norm_spans_heads { outputs } else { self.head_dim() }
    }

    /// Inputs of attention's output projection.
    pub fn result_width(&self) -> usize {
        self.heads * self.value_head_dim()
    }

    /// Inner width of a dense layer's MLP.
    pub fn dense_width(&self) -> usize {
        self.dense_width.unwrap_or(4 * self.hidden)
    }

    /// Widths of a token's queries, keys and values.
    pub fn qkv_widths(&self) -> [usize; 3] {
        [
            self.heads * self.head_dim(),
            self.kv_heads() * self.head_dim(),
            self.kv_heads() * self.value_head_dim(),
        ]
    }

    /// Standard deviation of the initial routers. A softmax router starts as PyTorch's linear layers do, which gives
    /// its logits the same spread at every width. `journal/decisions/balance/softmax-gates.md` has the measurements.
    pub fn router_init_std(&self) -> f64 {
        match self.gate {
            Gate::Softmax => 1.0 / (3.0 * self.hidden as f64).sqrt(),
            Gate::Sigmoid => self.init_std,
        }
    }

    /// Inner width of a layer's shared experts together.
    pub fn shared_width(&self) -> usize {
        self.shared_width.unwrap_or(self.shared_experts * self.expert_width)
    }

    /// Inner width of what every token passes through in `layer`: its MLP, or its shared experts as one wide expert.
    pub fn mlp_width(&self, layer: usize) -> usize {
        if layer < self.dense_layers { self.dense_width() } else { self.shared_width() }
    }
}
