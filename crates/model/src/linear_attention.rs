//! The sizes of a gated delta net (arXiv 2412.06464), which is the linear attention of Qwen3-Next and Qwen3.5.
//!
//! A *group* is a key head with the value heads that share it. For each token it has six *fields*: a query, a key, and for
//! those heads their values, their output gates, their rates of writing and their rates of decay.

use serde::{Deserialize, Serialize};
use trimtab_numerics::SPAN;

use crate::config::require;
use crate::{ConfigError, ModelConfig};

/// The value of `model.linear_attention`.
#[derive(Clone, Copy, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
pub struct LinearAttention {
    /// Heads of queries and keys.
    pub key_heads: usize,
    /// Heads of values, each with a state. They are a multiple of those.
    pub value_heads: usize,
    /// Width of a query or a key.
    pub key_dim: usize,
    /// Width of a value.
    pub value_dim: usize,
    /// The tokens that the convolution before them sees.
    pub conv_kernel: usize,
}

/// One of the projections that give the fields.
#[derive(Clone, Copy, Debug)]
pub struct FieldProjection {
    /// That of its module.
    pub name: &'static str,
    /// The fields that it gives, by their numbers.
    pub fields: [usize; 2],
    /// Whether its outputs go group by group, and not field by field.
    pub is_by_group: bool,
}

const fn projection(name: &'static str, fields: [usize; 2], is_by_group: bool) -> FieldProjection {
    FieldProjection { name, fields, is_by_group }
}

impl FieldProjection {
    /// The queries, keys and values in the order of the convolution's channels.
    pub const CONVOLVED: Self = projection("in_proj_qkv", [0, 3], false);
    pub(crate) const OF_QWEN3_NEXT: &[Self] =
        &[projection("in_proj_qkvz", [0, 4], true), projection("in_proj_ba", [4, 6], true)];
    pub(crate) const OF_QWEN3_5: &[Self] = &[
        Self::CONVOLVED,
        projection("in_proj_z", [3, 4], false),
        projection("in_proj_b", [4, 5], false),
        projection("in_proj_a", [5, 6], false),
    ];
}

impl LinearAttention {
    /// The value heads of a group.
    pub fn heads_of_a_group(&self) -> usize {
        self.value_heads / self.key_heads
    }

    /// Where a field begins among those of a group. Number 6 is their end.
    pub fn start_of(&self, field: usize) -> usize {
        let (heads, values) = (self.heads_of_a_group(), self.heads_of_a_group() * self.value_dim);
        [self.key_dim, self.key_dim, values, values, heads, heads][..field].iter().sum()
    }

    /// The outputs of a projection.
    pub fn outputs(&self, FieldProjection { fields: [first, end], .. }: FieldProjection) -> usize {
        self.key_heads * (self.start_of(end) - self.start_of(first))
    }

    /// For each field of a `group` that a projection gives: where it begins in that one's outputs and in the group, and its width.
    pub fn runs(&self, projection: FieldProjection, group: usize) -> impl Iterator<Item = [usize; 3]> {
        let [first, end] = projection.fields;
        (first..end).map(move |field| {
            let (start, width) = (self.start_of(field), self.start_of(field + 1) - self.start_of(field));
            let before = start - self.start_of(first);
            match projection.is_by_group {
                true => [group * self.outputs(projection) / self.key_heads + before, start, width],
                false => [self.key_heads * before + group * width, start, width],
            }
        })
    }

    /// The values in the states of all heads.
    pub fn state_values(&self) -> usize {
        self.value_heads * self.key_dim * self.value_dim
    }

    /// Those, and the earlier tokens' values that the convolution sees.
    pub fn memory_values(&self) -> usize {
        self.state_values() + (self.conv_kernel - 1) * self.outputs(FieldProjection::CONVOLVED)
    }

    /// What the rule costs a token in the forward pass, in multiply-adds of a product with weights. It has a mean of seven
    /// of floats for each value of the state and each product, which are run twice and take twice as long.
    pub(crate) fn macs(&self) -> usize {
        28 * self.state_values()
    }

    /// The bytes of such memories that wait for the backward pass, for each token of a sequence.
    pub(crate) fn saved_bytes(&self, seq_len: usize) -> usize {
        self.memory_values() * size_of::<f32>() * seq_len.div_ceil(SPAN) / seq_len
    }

    pub(crate) fn validate(&self) -> Result<(), ConfigError> {
        let Self { key_heads, value_heads, key_dim, value_dim, conv_kernel } = *self;
        let holds = [key_heads, value_heads, key_dim, value_dim].iter().all(|it| (1..=1 << 10).contains(it))
            && value_heads.is_multiple_of(key_heads)
            && (1..=16).contains(&conv_kernel);
        let remedy = "is out of range: give it sizes from 1 to 1024, value_heads that are a multiple of key_heads, and a \
                      conv_kernel from 1 to 16";
        require(holds, "model.linear_attention", remedy.into())
    }
}

impl ModelConfig {
    /// The projections of its linear attention.
    pub fn field_projections(&self) -> &'static [FieldProjection] {
        self.family().class().tensors.field_projections
    }
}
