//! What differs from one layer of a model to the next: how its tokens see the earlier ones.

use serde::{Deserialize, Serialize};

use crate::config::require;
use crate::{ConfigError, LinearAttention, ModelConfig};

/// An entry of `model.layer_types`, with transformers' names.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum LayerType {
    /// A token sees all earlier ones.
    FullAttention,
    /// It sees `model.sliding_window` tokens, with itself.
    SlidingAttention,
    /// It sees a state into which all earlier ones have written; see [`LinearAttention`].
    LinearAttention,
}

/// The value of `model.full_attention`, whose keys take the place of the model's in the layers with full attention.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct FullAttention {
    /// Width of a head.
    pub head_dim: usize,
    /// Key and value heads.
    pub kv_heads: usize,
    /// The base of RoPE's frequencies.
    pub rope_theta: f64,
    /// The values that RoPE turns. They are the fastest pairs of a RoPE that would turn the whole head.
    pub rotary_dim: usize,
    /// Whether the values come from the projection of the keys.
    pub values_are_keys: bool,
}

impl LayerType {
    /// So many layers, of which every `interval`th has full attention, and the others this type.
    pub(crate) fn between_full_ones(self, interval: usize, layers: usize) -> Vec<Self> {
        // A count that is out of range is refused later.
        let layers = 1..=layers.min(1 << 10);
        layers.map(|it| if it.is_multiple_of(interval) { Self::FullAttention } else { self }).collect()
    }

    /// The same, with full attention in the last layer in any case.
    pub(crate) fn before_full_ones(self, interval: usize, layers: usize) -> Vec<Self> {
        [self.between_full_ones(interval, layers.saturating_sub(1)), vec![Self::FullAttention]].concat()
    }
}

impl ModelConfig {
    /// That of any layer, dense or not.
    pub fn layer_type(&self, layer: usize) -> LayerType {
        self.layer_types.get(layer).copied().unwrap_or(LayerType::FullAttention)
    }

    /// The same model, if all its layers had one type. Its keys for attention are those of such a layer.
    ///
    /// In linear attention a head stands for a whole group, and its query for all of that group's fields.
    pub fn of_type(&self, layer_type: LayerType) -> Self {
        let mut config = Self { layer_types: vec![layer_type; self.layers], ..self.clone() };
        config.drop_keys_of_absent_types();
        if let Some(full) = config.full_attention {
            (config.head_dim, config.kv_heads) = (Some(full.head_dim), Some(full.kv_heads));
            config.rope_theta = full.rope_theta;
        }
        if let Some(linear) = config.linear_attention {
            (config.heads, config.kv_heads, config.rotary_dim) = (linear.key_heads, None, Some(0));
            config.head_dim = Some(linear.start_of(6));
            config.value_head_dim = Some(linear.heads_of_a_group() * linear.value_dim);
        }
        config
    }

    /// The same for the type of `layer`.
    pub fn of_layer(&self, layer: usize) -> Self {
        self.of_type(self.layer_type(layer))
    }

    /// Leaves out the keys of the types that no layer has.
    pub(crate) fn drop_keys_of_absent_types(&mut self) {
        self.sliding_window.take_if(|_| !self.layer_types.contains(&LayerType::SlidingAttention));
        self.linear_attention.take_if(|_| !self.layer_types.contains(&LayerType::LinearAttention));
        self.full_attention.take_if(|_| !self.layer_types.contains(&LayerType::FullAttention));
    }

    pub(crate) fn check_layer_types(&self) -> Result<(), ConfigError> {
        let (listed, layers) = (self.layer_types.len(), self.layers);
        let remedy = format!("has {listed} entries: give it one for each of model.layers ({layers})");
        require(listed == 0 || listed == layers, "model.layer_types", remedy)?;
        require(
            self.linear_attention.is_some() == self.layer_types.contains(&LayerType::LinearAttention),
            "model.linear_attention",
            "must be set if model.layer_types has \"linear_attention\", and be left out otherwise".into(),
        )?;
        self.linear_attention.iter().try_for_each(LinearAttention::validate)?;
        let is_valid = |FullAttention { head_dim, kv_heads, rope_theta, rotary_dim, .. }| {
            self.layer_types.contains(&LayerType::FullAttention)
                && (2..=(1 << 16) / self.heads).contains(&head_dim)
                && (2..=head_dim).contains(&rotary_dim)
                && head_dim.is_multiple_of(2)
                && rotary_dim.is_multiple_of(2)
                && self.heads.is_multiple_of(kv_heads)
                && rope_theta > 0.0
                && rope_theta.is_finite()
        };
        let remedy = "does not fit: it needs \"full_attention\" in model.layer_types, an even head_dim, an even rotary_dim up \
                      to that, kv_heads that divide model.heads, and a rope_theta above 0";
        require(self.full_attention.is_none_or(is_valid), "model.full_attention", remedy.into())?;
        let slides = self.layer_types.contains(&LayerType::SlidingAttention);
        require(
            self.sliding_window.map_or(!slides, |window| slides && (1..=1 << 24).contains(&window)),
            "model.sliding_window",
            "must be from 1 to 16777216 if model.layer_types has \"sliding_attention\", and be left out otherwise"
                .into(),
        )
    }
}
