//! The `[model]` and `[optimizer]` sections of the job file.

use std::f64::consts::PI;
use std::path::PathBuf;

use crate::SCALE_BLOCK;
use serde::{Deserialize, Serialize};
use trimtab_numerics::math;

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
    // weighs them; journal/reproducible-arithmetic.md checks their arithmetic.
    pub shared_experts: usize,
    /// How the router's logits become scores.
    pub gate: Gate,
    /// Standard deviation of the initial matrices, except a softmax router's.
    pub init_std: f64,
    /// Key and value heads, for grouped-query attention. They divide `heads`.
    // Fewer heads make the keys and values smaller. The gain was not measured. It is off so that earlier jobs keep
    // their results. Set it to match a published model. See journal/published-models-and-muon.md.
    pub kv_heads: Option<usize>,
    /// Width of a head, if it is not `hidden / heads`.
    pub head_dim: Option<usize>,
    /// Whether each head's queries and keys go through an RMSNorm before RoPE.
    // It bounds attention's logits, and lets a model that has the norm be loaded. Its effect on the loss was not
    // measured. It is off because it needs sigmoid gates, and costs two more projections in the backward pass. Turn it
    // on to match such a model, or if the logits grow. See journal/published-models-and-muon.md.
    pub qk_norm: bool,
    /// Whether the query, key and value projections have biases.
    // It lets a model that has these biases be loaded. No other gain was measured. It is off because it needs sigmoid
    // gates, and so that earlier jobs keep their results. Turn it on to match such a model. See
    // journal/published-models-and-muon.md.
    pub attention_bias: bool,
    /// The base of RoPE's frequencies.
    pub rope_theta: f64,
    /// The leading part of a head that RoPE turns, if not all of it.
    // It lets a model with partial rotation be loaded. No other gain was measured. It is off because it needs sigmoid
    // gates. Set it to match such a model. See journal/published-models-and-muon.md.
    pub rotary_dim: Option<usize>,
    /// The first layers, which have an MLP in place of experts.
    // Such layers route nothing, and many published models begin with some. The gain was not measured. There are none
    // by default, so that earlier jobs keep their results. Set it to match such a model. See
    // journal/published-models-and-muon.md.
    pub dense_layers: usize,
    /// Inner width of those MLPs, if it is not four times `hidden`.
    pub dense_width: Option<usize>,
    /// Multiplies the routed experts' gates.
    pub routed_scaling_factor: f64,
    /// Trains as if the routed experts' gates were multiplied by this. The factor is kept in their `down_proj`, which
    /// starts and moves so many times as far, so the model is the stock one at every step.
    // A factor above 1 makes up for the small gates of a top-1 softmax, and a new job file of that kind gets one;
    // journal/router-projection.md has the losses. It is off for other jobs, for which no gain is recorded, and with
    // `[init]`, whose weights are trained already. Set it if a job's gates are very small.
    pub gate_scale: f64,
    /// Whether each update leaves the routers blind to the mean of their input.
    // It speeds up the router's early learning; journal/router-projection.md has the losses. A new job file turns it
    // on. It is off here so that saved jobs keep their results, and off with `[init]`, whose routers are trained
    // already; the gain there was not measured. Turn it on for such a job if its routers are to be learned anew.
    pub router_projection: bool,
    /// Whether the output projection is the embedding matrix.
    // It saves one matrix of `vocab` by `hidden`, with its optimizer state. Its effect on the loss was not measured. It
    // is off so that earlier jobs keep their results. Turn it on to match a published model, or if the vocabulary is
    // most of a small one. See journal/published-models-and-muon.md.
    pub tie_embeddings: bool,
    /// Added to the mean square in every RMSNorm.
    pub norm_eps: f64,
    /// Rows of the embedding, if it is padded beyond the data's vocabulary.
    pub vocab: Option<usize>,
    /// Whether attention stops at the start of a token's document.
    // With it, no document of a packed sequence changes a bit of the next. Its effect on the loss was not measured, and
    // it saves no time. It is off so that earlier jobs keep their results, and because the data needs an end-of-text
    // token. Turn it on if a sequence holds many unrelated documents or conversations. See
    // journal/published-models-and-muon.md.
    pub document_mask: bool,
    /// The token that ends a document. Binding a job with `document_mask` takes it from the data.
    pub end_of_text: Option<u32>,
    /// A folder with a `model.py`, which takes the place of the built-in model.
    pub code: Option<PathBuf>,
    /// Keyword arguments for that file's `model`.
    #[serde(skip_serializing_if = "toml::Table::is_empty")]
    pub args: toml::Table,
    /// The digest of that folder's files.
    pub digest: Option<String>,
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
            kv_heads: None,
            head_dim: None,
            qk_norm: false,
            attention_bias: false,
            rope_theta: 10_000.0,
            rotary_dim: None,
            dense_layers: 0,
            dense_width: None,
            routed_scaling_factor: 1.0,
            gate_scale: 1.0,
            router_projection: false,
            tie_embeddings: false,
            norm_eps: 1e-5,
            vocab: None,
            document_mask: false,
            end_of_text: None,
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
            ("model.kv_heads", self.kv_heads(), 1, heads),
            ("model.head_dim", self.head_dim.unwrap_or(2), 2, (1 << 16) / heads.max(1)),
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
        if let (Gate::Softmax, Some(key)) = (self.gate, self.key_that_needs_sigmoid()) {
            let remedy = "does not exist in the transformers class of softmax gates: leave it out, or set model.gate to sigmoid";
            return Err(ConfigError { key, remedy: remedy.into() });
        }
        for (key, value, example) in [
            ("model.init_std", init_std, "0.02"),
            ("model.rope_theta", self.rope_theta, "10000"),
            ("model.routed_scaling_factor", self.routed_scaling_factor, "2.5"),
            ("model.gate_scale", self.gate_scale, "16"),
            ("model.norm_eps", self.norm_eps, "1e-5"),
        ] {
            require(
                value > 0.0 && value.is_finite(),
                key,
                format!("is {value}: set it above 0, such as {example}"),
            )?;
        }
        Ok(())
    }

    /// The first key in use that `Glm4MoeForCausalLM` has and `Ernie4_5_MoeForCausalLM` lacks.
    pub fn key_that_needs_sigmoid(&self) -> Option<&'static str> {
        [
            ("model.qk_norm", self.qk_norm),
            ("model.attention_bias", self.attention_bias),
            ("model.rotary_dim", self.rotary_dim.is_some_and(|width| width != self.head_dim())),
            ("model.routed_scaling_factor", self.routed_scaling_factor != 1.0),
        ]
        .into_iter()
        .find_map(|(key, is_used)| is_used.then_some(key))
    }

    /// The `gate_scale` that trains best. A softmax's only gate is a probability, which is small among many experts.
    pub fn best_gate_scale(&self) -> f64 {
        let is_probability = self.gate == Gate::Softmax && self.top_k == 1;
        if is_probability { (self.experts as f64 / 8.0).max(1.0) } else { 1.0 }
    }

    /// The length of a layer's [`Role::RouterInput`](crate::Role::RouterInput). It begins with padding, so that the sums
    /// do not share their scale with the router's gradient.
    pub(crate) fn router_input_values(&self) -> usize {
        (self.experts * self.hidden).wrapping_neg() % SCALE_BLOCK + self.hidden
    }

    /// The values in the model's flat vectors that are no weights.
    pub fn unexported_values(&self) -> u64 {
        if self.router_projection { (self.moe_layers() * self.router_input_values()) as u64 } else { 0 }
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

    /// The leading part of a head that RoPE turns. By default it is all, less the last value of an odd width.
    pub fn rotary_dim(&self) -> usize {
        self.rotary_dim.unwrap_or(self.head_dim() & !1)
    }

    /// Inner width of a dense layer's MLP.
    pub fn dense_width(&self) -> usize {
        self.dense_width.unwrap_or(4 * self.hidden)
    }

    /// Outputs of the query, key and value projections.
    pub fn qkv_widths(&self) -> [usize; 3] {
        [self.heads, self.kv_heads(), self.kv_heads()].map(|heads| heads * self.head_dim())
    }

    /// Standard deviation of the initial routers. A softmax router starts as PyTorch's linear layers do, which gives
    /// its logits the same spread at every width. `journal/softmax-gates.md` has the measurements.
    pub fn router_init_std(&self) -> f64 {
        match self.gate {
            Gate::Softmax => 1.0 / (3.0 * self.hidden as f64).sqrt(),
            Gate::Sigmoid => self.init_std,
        }
    }

    /// Inner width of what every token passes through in `layer`: its MLP, or its shared experts as one wide expert.
    pub fn mlp_width(&self, layer: usize) -> usize {
        if layer < self.dense_layers { self.dense_width() } else { self.shared_experts * self.expert_width }
    }
}

/// How the hidden matrices are updated. All other tensors take AdamW.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum OptimizerKind {
    /// `torch.optim.AdamW`.
    AdamW,
    /// `torch.optim.Muon`, with `adjust_lr_fn="match_rms_adamw"`.
    // Muon orthogonalises each matrix's update. Its gain over AdamW was not measured for a whole model, only for
    // routers (journal/router-projection.md). It is off so that earlier jobs keep their results, and because one matrix
    // is then one thread's work. Choose it to follow a recipe that uses it. See journal/published-models-and-muon.md.
    Muon,
}

/// What the learning rate does after its linear warm-up.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Schedule {
    /// Warmup-stable-decay: it stays flat, and then decays linearly.
    Wsd,
    /// It falls along half a cosine.
    Cosine,
    /// It stays flat.
    Constant,
}

/// The optimizer and its learning rate.
#[derive(Clone, Debug, PartialEq, Serialize, Deserialize)]
#[serde(default, deny_unknown_fields)]
pub struct OptimizerConfig {
    /// The peak learning rate.
    pub lr: f64,
    /// Steps until the peak.
    pub warmup_steps: u64,
    /// The last share of the job's steps, over which the rate of `wsd` decays.
    pub decay_share: f64,
    /// Decay of the first and second moments.
    pub betas: [f64; 2],
    /// Added to the root of the second moment.
    pub eps: f64,
    /// Decoupled weight decay.
    pub weight_decay: f64,
    /// The largest norm of the whole gradient; `inf` never clips.
    pub clip_norm: f64,
    /// How the hidden matrices are updated.
    pub kind: OptimizerKind,
    /// The decay of Muon's momentum.
    pub muon_momentum: f64,
    /// What the rate does after the warm-up.
    pub schedule: Schedule,
    /// The rate that the decay ends at, as a share of `lr`.
    pub min_lr_factor: f64,
    /// Whether weight decay also applies to norms and biases.
    pub decay_norms: bool,
    /// The weight in the loss of each token's squared log-sum-exp of the logits, as in PaLM.
    // It keeps the logits from drifting. That gain was not measured. It is off because it changes the objective, and so
    // the results of earlier jobs. Set it, as to PaLM's 1e-4, if the logits of a long job grow. No journal entry covers
    // it.
    pub z_loss: f64,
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
            kind: OptimizerKind::AdamW,
            muon_momentum: 0.95,
            schedule: Schedule::Wsd,
            min_lr_factor: 0.0,
            decay_norms: true,
            z_loss: 0.0,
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
        let Self { muon_momentum, min_lr_factor, z_loss, .. } = *self;
        check(
            "optimizer.muon_momentum",
            muon_momentum,
            (0.0..1.0).contains(&muon_momentum),
            "from 0 to below 1",
        )?;
        check("optimizer.min_lr_factor", min_lr_factor, (0.0..=1.0).contains(&min_lr_factor), "from 0 to 1")?;
        check("optimizer.z_loss", z_loss, (0.0..=1.0).contains(&z_loss), "from 0 to 1, such as 1e-4")?;
        check("optimizer.clip_norm", clip_norm, clip_norm > 0.0, "above 0, or to inf for no clipping")
    }

    /// What the mean gradient is multiplied by, given its norm.
    pub fn clip_factor(&self, gradient_norm: f64) -> f64 {
        (self.clip_norm / (gradient_norm + 1e-6)).min(1.0)
    }

    /// The rate of `step`, counted from 1, in a job of `steps`. A decay would end one step after the last, so no step's
    /// rate is zero.
    pub fn learning_rate(&self, step: u64, steps: u64) -> f64 {
        let (peak_step, steps_left) = (self.warmup_steps.max(1), (steps.saturating_sub(step) + 1) as f64);
        let decaying = match self.schedule {
            Schedule::Wsd => (steps_left / (self.decay_share * steps as f64).max(1.0)).min(1.0),
            Schedule::Cosine => {
                let steps_past = step.saturating_sub(peak_step) as f64;
                0.5 + 0.5 * math::cos(PI * steps_past / (steps_past + steps_left))
            }
            Schedule::Constant => 1.0,
        };
        let warming = step as f64 / peak_step as f64;
        self.lr * warming.min(self.min_lr_factor + (1.0 - self.min_lr_factor) * decaying)
    }
}
