//! Where each tensor lies in the flat parameter vectors, and how those are cut into checkpoint chunks.
//!
//! There is one vector for each dense stage and one for each routed expert. Tensors lie in them under transformers'
//! names and in its row-major `[out, in]` order, so export is a copy. Gradients and AdamW's moments have the same
//! layout.

use std::ops::Range;

use trimtab_engine::ChunkId;
use trimtab_numerics::tiles;

use crate::ModelConfig;
use crate::hugging_face::expert_prefix;

/// Small enough that every host owns a similar share of a small model's dense parameters.
const CHUNK_PARAMETERS: usize = 1 << 14;
/// A model with this many dense parameters has enough chunks even if they are larger.
const LARGE_MODEL_PARAMETERS: usize = 1 << 24;
const LARGE_CHUNK_PARAMETERS: usize = 1 << 16;

/// One named tensor of a flat vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tensor {
    /// The Hugging Face name. An expert's lacks the prefix that [`expert_prefix`] gives.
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

    fn push_layer(&mut self, config: &ModelConfig, layer: usize) -> LayerOffsets {
        let (hidden, name) = (config.hidden, |part: &str| format!("model.layers.{layer}.{part}"));
        let attention_norm = self.push(&name("input_layernorm"), &[hidden]);
        let [query, key, value, out] = ["q", "k", "v", "o"]
            .map(|part| self.push(&name(&format!("self_attn.{part}_proj")), &[hidden, hidden]));
        let expert_norm = self.push(&name("post_attention_layernorm"), &[hidden]);
        let router = self.push(&name("mlp.gate"), &[config.experts, hidden]);
        let shared = self.push_swiglu(&name("mlp.shared_experts."), hidden, config.shared_width());
        LayerOffsets { attention_norm, qkv: [query, key, value], out, expert_norm, router, shared }
    }
}

/// The layouts of all of a model's vectors.
#[derive(Clone, Debug)]
pub struct ModelLayout {
    /// Stage `s` holds layer `s`, which in stage 0 follows the embedding. The last holds the final norm and the head.
    pub stages: Vec<Layout>,
    /// Any one routed expert.
    pub expert: Layout,
    pub(crate) embedding: usize,
    pub(crate) layers: Vec<LayerOffsets>,
    pub(crate) head_norm: usize,
    pub(crate) head: usize,
    chunk_parameters: usize,
}

/// Where a layer's tensors start in its stage.
#[derive(Clone, Copy, Debug)]
pub(crate) struct LayerOffsets {
    pub attention_norm: usize,
    /// The query, key and value projections.
    pub qkv: [usize; 3],
    pub out: usize,
    pub expert_norm: usize,
    pub router: usize,
    /// The shared experts, laid out as one routed expert is.
    pub shared: usize,
}

/// The values of one tensor that lie in one checkpoint chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorPart<'a> {
    /// The tensor's full Hugging Face name.
    pub name: String,
    /// The shape of the whole tensor.
    pub shape: &'a [usize],
    /// The index of the part's first value in the tensor.
    pub first: usize,
    /// The part's place in the chunk's weights.
    pub in_chunk: Range<usize>,
}

impl ModelLayout {
    /// `config` must be valid.
    pub fn new(config: &ModelConfig, vocab: usize) -> Self {
        let (mut stages, mut expert) = (vec![Layout::default(); config.layers + 1], Layout::default());
        expert.push_swiglu("", config.hidden, config.expert_width);
        let embedding = stages[0].push("model.embed_tokens", &[vocab, config.hidden]);
        let layers = (0..config.layers).map(|layer| stages[layer].push_layer(config, layer)).collect();
        let head_norm = stages[config.layers].push("model.norm", &[config.hidden]);
        let head = stages[config.layers].push("lm_head", &[vocab, config.hidden]);
        let large = stages.iter().map(Layout::parameters).sum::<usize>() >= LARGE_MODEL_PARAMETERS;
        let chunk_parameters = if large { LARGE_CHUNK_PARAMETERS } else { CHUNK_PARAMETERS };
        Self { stages, expert, embedding, layers, head_norm, head, chunk_parameters }
    }

    /// The checkpoint chunks of a stage, as ranges of its vector.
    pub(crate) fn chunks_of(&self, stage: usize) -> impl Iterator<Item = Range<usize>> {
        tiles(self.stages[stage].parameters(), self.chunk_parameters)
    }

    /// What a chunk holds, in order. No part is empty.
    pub fn parts_of(&self, chunk: ChunkId) -> impl Iterator<Item = TensorPart<'_>> {
        let (layout, prefix, range) = match chunk {
            ChunkId::Expert { layer, expert } => {
                (&self.expert, expert_prefix(layer, expert), 0..self.expert.parameters())
            }
            ChunkId::Dense { stage, index } => {
                let start = index * self.chunk_parameters;
                (&self.stages[stage], String::new(), start..start + self.chunk_parameters)
            }
        };
        layout.tensors.iter().filter_map(move |tensor| {
            let (start, end) = (tensor.range.start.max(range.start), tensor.range.end.min(range.end));
            (start < end).then(|| TensorPart {
                name: format!("{prefix}{}", tensor.name),
                shape: &tensor.shape,
                first: start - tensor.range.start,
                in_chunk: start - range.start..end - range.start,
            })
        })
    }
}
