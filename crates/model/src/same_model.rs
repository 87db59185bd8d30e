//! Whether two configurations describe one model, and whether a model is one of its family's.

use toml::{Table, Value};

use crate::hugging_face::{config_json, parse_config};
use crate::{ConfigError, Family, ModelConfig};

/// The keys that decide which tensors a model has and what they compute, apart from the vocabulary.
const DEFINING_KEYS: &str = "
    model.family model.gate model.layers model.hidden model.heads model.kv_heads model.head_dim model.value_head_dim
    model.kv_lora_rank model.q_lora_rank model.qk_norm model.attention_bias model.rotary_dim model.rope_theta
    model.rope_scaling model.rope_interleave model.experts model.top_k model.expert_width model.shared_experts
    model.expert_groups model.top_groups model.normalize_gates model.routed_scaling_factor model.dense_layers
    model.dense_width model.tie_embeddings model.norm_eps model.embedding_multiplier model.attention_multiplier
    model.residual_multiplier model.logits_scaling model.layer_types model.sliding_window model.swiglu_limit
    model.linear_attention model.shared_width model.full_attention model.logit_softcap";

impl ModelConfig {
    /// The same model with one spelling for each key: none where it has the value that the others imply.
    pub(crate) fn without_implied_keys(mut self) -> Self {
        let (head_dim, multiplier) = (self.head_dim(), self.usual_attention_multiplier());
        let usual = Self { normalize_gates: None, rope_interleave: None, ..self.clone() };
        self.family.take_if(|family| *family == Family::usual_for(self.gate));
        self.kv_heads.take_if(|heads| *heads == self.heads);
        self.head_dim.take_if(|width| *width * self.heads == self.hidden);
        self.value_head_dim.take_if(|width| *width == head_dim);
        self.dense_width.take_if(|width| *width == 4 * self.hidden || self.dense_layers == 0);
        self.normalize_gates.take_if(|it| *it == usual.normalizes_gates());
        self.rope_interleave.take_if(|it| *it == usual.interleaves_rope());
        self.attention_multiplier.take_if(|it| *it == multiplier);
        let usual_rotary_dim = Self { rotary_dim: None, ..usual }.rotary_dim();
        self.rotary_dim.take_if(|width| *width == usual_rotary_dim);
        if let Some(width) = self.shared_width {
            let whole = (0..=64).find(|experts| experts * self.expert_width == width);
            (self.shared_experts, self.shared_width) = whole.map_or((1, Some(width)), |it| (it, None));
        }
        self.drop_keys_of_absent_types();
        if self.expert_groups == self.top_groups {
            (self.expert_groups, self.top_groups) = (1, 1);
        }
        self
    }

    /// The dotted keys by which `other` is another model, each with its value there if it has one.
    pub fn differences(&self, other: &Self) -> Vec<(&'static str, Option<Value>)> {
        let [ours, mut theirs] = [self, other].map(|config| {
            Table::try_from(config.clone().without_implied_keys()).expect("sizes that TOML can hold")
        });
        let difference = |key: &'static str| {
            let name = key.trim_start_matches("model.");
            (ours.get(name) != theirs.get(name)).then(|| (key, theirs.remove(name)))
        };
        DEFINING_KEYS.split_whitespace().filter_map(difference).collect()
    }

    /// Fails unless the family's class computes this very model from its export. The sizes must be in range.
    pub(crate) fn check_family(&self) -> Result<(), ConfigError> {
        let family = self.family().name();
        let (exported, _) = parse_config(&config_json(self, 1)).map_err(|unsupported| ConfigError {
            key: "model.family",
            remedy: format!("is {family}, and {}: change the model's sizes", unsupported.requirement()),
        })?;
        let mut differences =
            self.differences(&exported).into_iter().filter(|(key, _)| *key != "model.family");
        differences.next().map_or(Ok(()), |(key, _)| {
            let remedy = format!("does not exist with this value in the family {family}: leave it out, or set another model.family");
            Err(ConfigError { key, remedy })
        })
    }
}
