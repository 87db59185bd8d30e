//! Where each tensor lies in the flat parameter vectors, and how those are cut into checkpoint chunks.
//!
//! There is one vector for each dense stage and one for each routed expert. Tensors lie in them under transformers'
//! names and in its row-major `[out, in]` order, so export is a copy, except for [some experts](ModelLayout::publish). Gradients and AdamW's moments have the same
//! layout. Only [`Role::RouterInput`] is no tensor of transformers, and it ends the chunk of a router that
//! is trained. A chunk is either frozen or trained as a whole.

mod expert;
mod layer;
mod tuning;

use std::ops::Range;

use trimtab_numerics::tiles;

use crate::families::{Stacking, Tensors};
use crate::{Adapter, ChunkId, LoraConfig, ModelConfig};
pub use layer::{
    BottleneckOffsets, DeltaNetOffsets, ExpansionOffsets, LayerOffsets, ProjectionOffsets, QkvOffsets,
    SandwichOffsets,
};
pub use tuning::FrozenInF32;

/// Small enough that every host owns a similar share of a small model's dense parameters.
const CHUNK_PARAMETERS: usize = 1 << 14;
/// A model with this many dense parameters has enough chunks even if they are larger.
const LARGE_MODEL_PARAMETERS: usize = 1 << 24;
const LARGE_CHUNK_PARAMETERS: usize = 1 << 16;
/// Every manifest lists every chunk, so a model that would have more than this many gets larger ones still.
const DENSE_CHUNKS_WANTED: usize = 1 << 15;
/// A frozen weight is a sixth of the size of a trained one, and costs its owner no work.
const FROZEN_CHUNK_FACTOR: usize = 8;

/// One named tensor of a flat vector.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct Tensor {
    /// The Hugging Face name. An expert's is only the end of what [`ModelLayout::parts_of`] gives.
    pub name: String,
    /// `[out, in]`, or `[width]` for a norm or a bias.
    pub shape: Vec<usize>,
    /// Its place in the vector.
    pub range: Range<usize>,
    /// What it is for.
    pub role: Role,
    /// Whether it keeps the values that the job began with.
    pub is_frozen: bool,
    /// Whether it is frozen and held in f32.
    pub is_frozen_in_f32: bool,
}

/// What a tensor is for, which decides how it is initialised and updated.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum Role {
    /// The embedding, or the projection to the vocabulary.
    Vocabulary,
    /// The `down_proj` of a routed expert.
    ExpertOutput,
    /// Any other projection of attention, of an MLP or of an expert.
    Projection,
    /// A router's matrix.
    Router,
    /// No weights, but the place in the gradient where hosts add up a router's inputs, in its last `hidden` values.
    /// Before those, a router that absorbs its bias has an offset for each expert's logit, and a count of the tokens.
    RouterInput,
    /// The weight of an RMSNorm, or other factors that start at one.
    Norm,
    /// The same, if the norm adds one to it.
    CenteredNorm,
    /// That of a norm that only a router reads, whose output is also divided by the root of its width.
    RouterNorm,
    /// A factor that nothing trains.
    Constant,
    /// The weights of a convolution or of a single gate, which take part in no product of matrices.
    Filter,
    /// What is added to something else, and starts at zero, such as the bias of a projection.
    Bias,
    /// The matrix of an [`Adapter`] that reads the inputs.
    AdapterA,
    /// Its other matrix, which starts at zero.
    AdapterB,
}

impl Role {
    /// Whether it is one of an adapter's two matrices.
    pub fn is_of_adapter(self) -> bool {
        matches!(self, Self::AdapterA | Self::AdapterB)
    }

    /// Whether Muon updates such a tensor. The others keep AdamW.
    pub fn suits_muon(self) -> bool {
        matches!(self, Self::Projection | Self::ExpertOutput | Self::Router) || self.is_of_adapter()
    }
}

/// The tensors of a flat vector, in order and without gaps.
#[derive(Clone, Debug, Default)]
pub struct Layout {
    tensors: Vec<Tensor>,
    adapters: Vec<Adapter>,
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

    fn push(&mut self, module: &str, role: Role, shape: &[usize]) -> usize {
        let name = format!("{module}.{}", if role == Role::Bias { "bias" } else { "weight" });
        self.push_named(name, role, shape)
    }

    fn push_named(&mut self, name: String, role: Role, shape: &[usize]) -> usize {
        let start = self.parameters();
        let range = start..start + shape.iter().product::<usize>();
        self.tensors.push(Tensor {
            name,
            shape: shape.to_vec(),
            range,
            role,
            is_frozen: false,
            is_frozen_in_f32: false,
        });
        start
    }

    fn push_norm(&mut self, config: &ModelConfig, module: &str, width: usize) -> usize {
        self.push(module, if config.norms_add_one() { Role::CenteredNorm } else { Role::Norm }, &[width])
    }

    fn push_swiglu(
        &mut self,
        prefix: &str,
        names: [&str; 3],
        [width, hidden]: [usize; 2],
        output: Role,
    ) -> usize {
        let [gate, up, down] = names.map(|name| format!("{prefix}{name}"));
        let start = self.push(&gate, Role::Projection, &[width, hidden]);
        self.push(&up, Role::Projection, &[width, hidden]);
        self.push(&down, output, &[hidden, width]);
        start
    }

    /// Its checkpoint chunks. With `whole_matrices`, each of Muon's lies whole in one.
    fn cut(&self, chunk_parameters: usize, whole_matrices: bool) -> Vec<Range<usize>> {
        let cut = |alike: &[Tensor]| match alike[0].is_frozen {
            true => runs(span(alike), FROZEN_CHUNK_FACTOR * chunk_parameters).collect(),
            false if whole_matrices => cut_between_matrices(alike, chunk_parameters),
            false => cut_around_router(alike, chunk_parameters),
        };
        let form = |tensor: &Tensor| (tensor.is_frozen, tensor.is_frozen_in_f32);
        self.tensors.chunk_by(|a, b| form(a) == form(b)).flat_map(cut).collect()
    }
}

/// Chunks of which each is a whole matrix that Muon updates, or a run of one other tensor.
fn cut_between_matrices(tensors: &[Tensor], chunk_parameters: usize) -> Vec<Range<usize>> {
    let mut chunks: Vec<Range<usize>> = Vec::new();
    for Tensor { range, role, .. } in tensors {
        match chunks.last_mut() {
            Some(router) if *role == Role::RouterInput => router.end = range.end,
            _ if role.suits_muon() => chunks.extend(runs(range.clone(), range.len().max(1))),
            _ => chunks.extend(runs(range.clone(), chunk_parameters)),
        }
    }
    chunks
}

/// Chunks of one size, except that a router with its [`Role::RouterInput`] is one by itself.
fn cut_around_router(tensors: &[Tensor], chunk_parameters: usize) -> Vec<Range<usize>> {
    let all = span(tensors);
    let Some([router, input]) = tensors.windows(2).find(|pair| pair[1].role == Role::RouterInput) else {
        return runs(all, chunk_parameters).collect();
    };
    runs(all.start..router.range.start, chunk_parameters)
        .chain(std::iter::once(router.range.start..input.range.end))
        .chain(runs(input.range.end..all.end, chunk_parameters))
        .collect()
}

/// Where some consecutive tensors lie.
fn span(tensors: &[Tensor]) -> Range<usize> {
    tensors[0].range.start..tensors[tensors.len() - 1].range.end
}

fn runs(range: Range<usize>, size: usize) -> impl Iterator<Item = Range<usize>> {
    tiles(range.len(), size).map(move |run| range.start + run.start..range.start + run.end)
}

/// The layouts of all of a model's vectors.
#[derive(Clone, Debug)]
pub struct ModelLayout {
    /// Stage `s` holds MoE layer `s`, which in stage 0 follows the embedding and the dense layers. The last holds the
    /// final norm, and the head unless that is tied to the embedding.
    pub stages: Vec<Layout>,
    /// Any one routed expert, without adapters.
    pub expert: Layout,
    /// Where the embedding starts in stage 0.
    pub embedding: usize,
    /// Every layer, the dense ones included.
    pub layers: Vec<LayerOffsets>,
    /// Where the final norm starts in the last stage.
    pub head_norm: usize,
    /// The head's stage, and where it starts there.
    pub head: (usize, usize),
    names: &'static Tensors,
    experts: usize,
    dense_layers: usize,
    /// By MoE layer, whether its routed experts have the layout `frozen_expert`.
    pub(crate) frozen_experts: Vec<bool>,
    frozen_expert: Layout,
    /// Each stage's checkpoint chunks, as ranges of its vector.
    pub(crate) chunks: Vec<Vec<Range<usize>>>,
}

/// The values of one tensor that lie in one checkpoint chunk.
#[derive(Clone, Debug, PartialEq, Eq)]
pub struct TensorPart {
    /// The tensor's full Hugging Face name.
    pub name: String,
    /// The shape of the whole tensor.
    pub shape: Vec<usize>,
    /// What the tensor is for.
    pub role: Role,
    /// The index of the part's first value in the tensor.
    pub first: usize,
    /// The part's place in the chunk's weights.
    pub in_chunk: Range<usize>,
}

impl ModelLayout {
    /// `config` must be valid, and `vocab` is the data's. It has no adapters and no chunks: see [`crate::NativeJob::layout`].
    pub fn new(config: &ModelConfig, vocab: usize) -> Self {
        let (last, dense_layers, table) =
            (config.moe_layers(), config.dense_layers, [config.padded_vocab(vocab), config.hidden]);
        let (mut stages, expert) = (vec![Layout::default(); last + 1], Layout::of_expert(config));
        let names = &config.family().class().tensors;
        let embedding = stages[0].push(&format!("{}.embed_tokens", names.root), Role::Vocabulary, &table);
        let layers = (0..config.layers)
            .map(|layer| stages[layer.saturating_sub(dense_layers)].push_layer(config, layer))
            .collect();
        let head_norm = stages[last].push_norm(config, &format!("{}.norm", names.root), config.hidden);
        let head = if config.tie_embeddings {
            (0, embedding)
        } else {
            (last, stages[last].push("lm_head", Role::Vocabulary, &table))
        };
        Self {
            stages,
            frozen_experts: vec![false; last],
            frozen_expert: expert.clone(),
            expert,
            embedding,
            layers,
            head_norm,
            head,
            names,
            experts: config.experts,
            dense_layers,
            chunks: Vec::new(),
        }
    }

    /// The same vectors with what a job freezes and adds, cut into chunks. With `whole_matrices`, each of Muon's lies in one.
    pub fn for_training(
        mut self,
        config: &ModelConfig,
        lora: Option<&LoraConfig>,
        whole_matrices: bool,
    ) -> Self {
        let chunk_parameters = match self.stages.iter().map(Layout::parameters).sum::<usize>() {
            ..LARGE_MODEL_PARAMETERS => CHUNK_PARAMETERS,
            dense => dense.div_ceil(DENSE_CHUNKS_WANTED).next_power_of_two().max(LARGE_CHUNK_PARAMETERS),
        };
        let in_f32 = config.frozen_in_f32.unwrap_or_default();
        if let Some(lora) = lora {
            self.freeze(|name| !lora.saves(name, config.tie_embeddings), in_f32);
            self.add_adapters(lora);
        } else if !config.freeze.is_empty() {
            let patterns = config.freeze_patterns().expect("the configuration is valid");
            self.freeze(|name| patterns.iter().any(|pattern| pattern.matches(name)), in_f32);
        }
        Self {
            chunks: self.stages.iter().map(|stage| stage.cut(chunk_parameters, whole_matrices)).collect(),
            ..self
        }
    }

    fn dense_tensors(&self) -> impl Iterator<Item = &Tensor> {
        self.stages.iter().flat_map(Layout::tensors)
    }

    /// The parameters of the largest matrix outside the routed experts that Muon would update.
    pub fn largest_muon_matrix(&self) -> usize {
        let matrices = self.dense_tensors().filter(|tensor| tensor.role.suits_muon());
        matrices.map(|tensor| tensor.range.len()).max().unwrap_or(0)
    }

    /// The vector that a chunk is a part of, and its place there.
    pub fn place_of(&self, chunk: ChunkId) -> (&Layout, Range<usize>) {
        match chunk {
            ChunkId::Expert { layer, .. } => (self.expert_of(layer), 0..self.expert.parameters()),
            ChunkId::Adapters { .. } => {
                (&self.frozen_expert, self.expert.parameters()..self.frozen_expert.parameters())
            }
            ChunkId::Dense { stage, index } => (&self.stages[stage], self.chunks[stage][index].clone()),
        }
    }

    /// The values at the end of a chunk that are no weights, and so are not exported.
    pub fn unexported_in(&self, chunk: ChunkId) -> usize {
        self.places_in(chunk)
            .filter(|(tensor, ..)| tensor.role == Role::RouterInput)
            .map(|it| it.1.len())
            .sum()
    }

    /// What a chunk holds, in order, as parts of the tensors of a model folder, once it is [published](Self::publish). No part is empty.
    pub fn parts_of(&self, chunk: ChunkId) -> impl Iterator<Item = TensorPart> {
        self.places_in(chunk).map(move |(tensor, in_chunk, first)| {
            let Tensor { name, shape, role, .. } = tensor.clone();
            let mut part = TensorPart { name, shape, role, first, in_chunk };
            if let ChunkId::Expert { layer, expert } = chunk {
                self.place_in_layer(expert, tensor, &mut part);
                part.name = self.in_block(layer, &part.name);
            } else if let ChunkId::Adapters { layer, expert } = chunk {
                part.name = self.in_block(layer, &format!("experts.{expert}.{}", part.name));
            }
            part
        })
    }

    /// The parts of an MoE layer's experts, each with its expert's number, in an order in which no tensor is interrupted.
    pub fn expert_parts(&self, layer: usize) -> Vec<(usize, TensorPart)> {
        let parts_of =
            |expert| self.parts_of(ChunkId::Expert { layer, expert }).map(move |part| (expert, part));
        let mut parts = Vec::from_iter((0..self.experts).flat_map(parts_of));
        if self.names.stacking != Stacking::None {
            parts.sort_by(|(_, a), (_, b)| a.name.cmp(&b.name));
        }
        parts
    }

    /// The name and shape of an MoE layer's selection bias, if the family has one.
    pub fn bias_tensor(&self, layer: usize) -> Option<(String, Vec<usize>)> {
        let (name, leading) = self.names.bias?;
        Some((self.in_block(layer, name), [leading, &[self.experts]].concat()))
    }

    /// Whether the language model is one part of a class with more than text.
    pub(crate) fn is_nested(&self) -> bool {
        self.names.root == Tensors::NESTED_ROOT
    }

    /// The module that holds an MoE layer's routed experts once transformers has loaded them.
    pub(crate) fn experts_module(&self, moe_layer: usize) -> String {
        let block =
            if self.names.stacking == Stacking::None { Tensors::USUAL.block } else { self.names.block };
        Tensors { block, ..*self.names }.in_block(self.dense_layers + moe_layer, "experts")
    }

    fn in_block(&self, moe_layer: usize, name: &str) -> String {
        self.names.in_block(self.dense_layers + moe_layer, name)
    }

    /// Each tensor with values in a chunk, their place in the chunk, and the index of the first of them in the tensor.
    pub fn places_in(&self, chunk: ChunkId) -> impl Iterator<Item = (&Tensor, Range<usize>, usize)> {
        let (layout, range) = self.place_of(chunk);
        layout.tensors.iter().filter_map(move |tensor| {
            let (start, end) = (tensor.range.start.max(range.start), tensor.range.end.min(range.end));
            (start < end)
                .then(|| (tensor, start - range.start..end - range.start, start - tensor.range.start))
        })
    }
}
