//! Where each tensor lies in the flat parameter vectors.
//!
//! There is one *dense* vector, replicated on every host, and one vector for each routed expert. Tensors
//! lie in them under transformers' names and in its row-major `[out, in]` order, so export is a copy.
//! Gradients and AdamW's moments have the same layout.

use std::ops::Range;

use crate::ModelConfig;

/// One named tensor of a flat vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tensor {
    /// The Hugging Face name. An expert's lacks the prefix that [`crate::hugging_face::expert_prefix`] gives.
    pub name: String,
    /// `[out, in]`, or `[width]` for a norm.
    pub shape: Vec<usize>,
    /// Its place in the vector.
    pub range: Range<usize>,
}

/// The tensors of a flat vector, in order and without gaps.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    tensors: Vec<Tensor>,
}

impl Layout {
    /// The tensors, in order.
    pub fn tensors(&self) -> &[Tensor] {
        &self.tensors
    }

    /// The length of the vector.
    pub fn parameters(&self) -> usize {
        self.tensors.last().map_or(0, |tensor| tensor.range.end)
    }

    /// The tensor that holds the value at `offset`.
    pub fn tensor_at(&self, offset: usize) -> &Tensor {
        &self.tensors[self.index_at(offset)]
    }

    pub(crate) fn index_at(&self, offset: usize) -> usize {
        self.tensors.partition_point(|tensor| tensor.range.end <= offset)
    }

    /// The layout of one routed expert.
    pub fn of_expert(config: &ModelConfig) -> Self {
        let mut layout = Self::default();
        layout.push_swiglu("", config.hidden, config.expert_width);
        layout
    }

    /// The layout of everything but the routed experts.
    pub fn of_dense(config: &ModelConfig, vocab: usize) -> Self {
        DenseOffsets::lay_out(config, vocab).1
    }

    fn push(&mut self, name: &str, shape: &[usize]) -> usize {
        let start = self.parameters();
        let range = start..start + shape.iter().product::<usize>();
        self.tensors.push(Tensor { name: format!("{name}.weight"), shape: shape.to_vec(), range });
        start
    }

    fn push_swiglu(&mut self, prefix: &str, hidden: usize, width: usize) -> usize {
        let start = self.push(&format!("{prefix}gate_proj"), &[width, hidden]);
        self.push(&format!("{prefix}up_proj"), &[width, hidden]);
        self.push(&format!("{prefix}down_proj"), &[hidden, width]);
        start
    }
}

/// Where the dense tensors start.
#[derive(Clone, Debug)]
pub(crate) struct DenseOffsets {
    pub embedding: usize,
    pub layers: Vec<LayerOffsets>,
    pub head_norm: usize,
    pub head: usize,
}

#[derive(Clone, Copy, Debug)]
pub(crate) struct LayerOffsets {
    pub attention_norm: usize,
    /// The query, key and value projections, which together are one `[3 * hidden, hidden]` matrix.
    pub qkv: usize,
    pub out: usize,
    pub expert_norm: usize,
    pub router: usize,
    /// The shared experts, laid out as one routed expert is.
    pub shared: usize,
}

impl DenseOffsets {
    pub fn lay_out(config: &ModelConfig, vocab: usize) -> (Self, Layout) {
        let (mut layout, hidden) = (Layout::default(), config.hidden);
        let embedding = layout.push("model.embed_tokens", &[vocab, hidden]);
        let layers = (0..config.layers)
            .map(|layer| {
                let name = |part: &str| format!("model.layers.{layer}.{part}");
                let attention_norm = layout.push(&name("input_layernorm"), &[hidden]);
                let [qkv, _, _, out] = ["q", "k", "v", "o"]
                    .map(|part| layout.push(&name(&format!("self_attn.{part}_proj")), &[hidden, hidden]));
                let expert_norm = layout.push(&name("post_attention_layernorm"), &[hidden]);
                let router = layout.push(&name("mlp.gate"), &[config.experts, hidden]);
                let shared = layout.push_swiglu(&name("mlp.shared_experts."), hidden, config.shared_width());
                LayerOffsets { attention_norm, qkv, out, expert_norm, router, shared }
            })
            .collect();
        let head_norm = layout.push("model.norm", &[hidden]);
        let head = layout.push("lm_head", &[vocab, hidden]);
        (Self { embedding, layers, head_norm, head }, layout)
    }
}
