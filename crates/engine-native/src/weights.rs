//! Parameters arranged for the kernels. They are derived from the flat vectors, and never saved.

use std::any::Any;
use std::array::from_fn;
use std::sync::Arc;

use trimtab_numerics::{Checksum, Products, Right, View};

use crate::layers::HeadMatrix;
use crate::model::Model;
use trimtab_model::{BottleneckOffsets, LayerOffsets, ProjectionOffsets, QkvOffsets, Weights};

/// In transformers, a latent's norm has this whatever the model's other norms have.
const LATENT_NORM_EPS: f32 = 1e-6;

/// A linear layer `y = x W^T`, packed for both directions.
#[derive(Default)]
pub(crate) struct Linear {
    /// `W^T`.
    pub forward: Right,
    /// `W`, since `dx = dy W`.
    pub backward: Right,
}

impl Linear {
    /// Takes an `[outputs, inputs]` matrix from the start of `parameters`.
    fn load(model: &Model, parameters: &[f32], outputs: usize, inputs: usize) -> Self {
        Self::load_for([model.products, model.backward], parameters, outputs, inputs)
    }

    fn load_for(
        [forward, backward]: [Products; 2],
        parameters: &[f32],
        outputs: usize,
        inputs: usize,
    ) -> Self {
        let (mut linear, matrix) = (Self::default(), View::new(&parameters[..outputs * inputs], inputs));
        linear.forward.pack_transposed(forward, matrix);
        linear.backward.pack(backward, matrix);
        linear
    }

    fn add_to(&self, checksum: &mut Checksum) {
        self.forward.add_to(checksum);
        self.backward.add_to(checksum);
    }
}

/// An RMSNorm.
pub(crate) struct Norm {
    pub weight: Vec<f32>,
    pub eps: f32,
}

impl Norm {
    fn load(model: &Model, weight: &[f32]) -> Self {
        Self { weight: weight.to_vec(), eps: model.config.norm_eps as f32 }
    }
}

/// A routed expert, a layer's shared experts, or a dense layer's MLP.
pub(crate) struct ExpertWeights {
    pub width: usize,
    pub gate: Linear,
    pub up: Linear,
    pub down: Linear,
}

impl ExpertWeights {
    pub fn load(model: &Model, parameters: &[f32], hidden: usize, width: usize) -> Self {
        Self {
            width,
            gate: Linear::load(model, parameters, width, hidden),
            up: Linear::load(model, &parameters[width * hidden..], width, hidden),
            down: Linear::load(model, &parameters[2 * width * hidden..], hidden, width),
        }
    }

    fn add_to(&self, checksum: &mut Checksum) {
        [&self.gate, &self.up, &self.down].into_iter().for_each(|linear| linear.add_to(checksum));
    }
}

impl Weights for ExpertWeights {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        self.add_to(&mut checksum);
        checksum.finish()
    }
}

/// What makes a layer's queries, keys and values.
pub(crate) enum Projections {
    Qkv(Box<QkvWeights>),
    Latent(Box<LatentWeights>),
}

/// The query, key and value projections of grouped-query attention.
pub(crate) struct QkvWeights {
    pub offsets: QkvOffsets,
    pub linears: [Linear; 3],
    pub biases: [Option<Vec<f32>>; 3],
    pub norms: [Option<Norm>; 3],
}

pub(crate) struct LatentWeights {
    pub queries: Bottleneck,
    pub keys_and_values: Bottleneck,
}

/// A projection, and if that leads to a latent, its norm and its own projection.
pub(crate) struct Bottleneck {
    pub offsets: BottleneckOffsets,
    pub first: Linear,
    pub expansion: Option<(Norm, Linear)>,
}

impl Projections {
    fn load(model: &Model, offsets: ProjectionOffsets, parameters: &[f32]) -> Self {
        let (config, widths) = (&model.config, model.config.qkv_widths());
        let vector = |offset: usize, width: usize| &parameters[offset..][..width];
        let linear =
            |offset: usize, outputs, inputs| Linear::load(model, &parameters[offset..], outputs, inputs);
        match offsets {
            ProjectionOffsets::Qkv(offsets) => Self::Qkv(Box::new(QkvWeights {
                offsets,
                linears: from_fn(|index| linear(offsets.linears[index], widths[index], config.hidden)),
                biases: from_fn(|index| Some(vector(offsets.biases[index]?, widths[index]).to_vec())),
                norms: from_fn(|index| {
                    Some(Norm::load(
                        model,
                        vector(offsets.norms[index]?, config.qk_norm_width(widths[index])),
                    ))
                }),
            })),
            ProjectionOffsets::Latent(offsets) => {
                let [queries, keys_and_values] = offsets.map(|offsets| Bottleneck {
                    offsets,
                    first: linear(offsets.first, offsets.first_width, config.hidden),
                    expansion: offsets.expansion.map(|it| {
                        let norm = Norm { weight: vector(it.norm, it.rank).to_vec(), eps: LATENT_NORM_EPS };
                        (norm, linear(it.second, it.outputs, it.rank))
                    }),
                });
                Self::Latent(Box::new(LatentWeights { queries, keys_and_values }))
            }
        }
    }

    fn add_to(&self, checksum: &mut Checksum) {
        match self {
            Self::Qkv(weights) => {
                weights.linears.iter().for_each(|linear| linear.add_to(checksum));
                weights.biases.iter().flatten().for_each(|bias| checksum.add(bias));
                weights.norms.iter().flatten().for_each(|norm| checksum.add(&norm.weight));
            }
            Self::Latent(weights) => {
                for Bottleneck { first, expansion, .. } in [&weights.queries, &weights.keys_and_values] {
                    first.add_to(checksum);
                    if let Some((norm, second)) = expansion {
                        checksum.add(&norm.weight);
                        second.add_to(checksum);
                    }
                }
            }
        }
    }
}

/// One decoder layer. A dense layer has an empty router, and its MLP as `shared`.
pub(crate) struct LayerWeights {
    /// Where its gradients go.
    pub offsets: LayerOffsets,
    pub attention_norm: Norm,
    pub projections: Projections,
    pub out: Linear,
    pub expert_norm: Norm,
    pub router: Linear,
    /// `[experts, hidden]`, for the backward pass, which reads only the rows of the chosen experts.
    pub router_rows: Vec<f32>,
    pub shared: Option<ExpertWeights>,
}

impl LayerWeights {
    fn load(model: &Model, layer: usize, parameters: &[f32]) -> Self {
        let (products, offsets, config) = (model.products, model.layout.layers[layer], &model.config);
        let (hidden, mlp_width) = (config.hidden, config.mlp_width(layer));
        let norm = |offset: usize, width: usize| Norm::load(model, &parameters[offset..][..width]);
        let linear =
            |offset: usize, outputs, inputs| Linear::load(model, &parameters[offset..], outputs, inputs);
        Self {
            offsets,
            attention_norm: norm(offsets.attention_norm, hidden),
            projections: Projections::load(model, offsets.projections, parameters),
            out: linear(offsets.out, hidden, config.result_width()),
            expert_norm: norm(offsets.expert_norm, hidden),
            router: if layer < config.dense_layers {
                Linear::default()
            } else {
                Linear::load_for([products; 2], &parameters[offsets.router..], config.experts, hidden)
            },
            router_rows: if layer < config.dense_layers {
                Vec::new()
            } else {
                parameters[offsets.router..][..config.experts * hidden].to_vec()
            },
            shared: (mlp_width > 0)
                .then(|| ExpertWeights::load(model, &parameters[offsets.shared..], hidden, mlp_width)),
        }
    }

    fn add_to(&self, checksum: &mut Checksum) {
        for values in [&self.attention_norm.weight, &self.expert_norm.weight, &self.router_rows] {
            checksum.add(values);
        }
        self.projections.add_to(checksum);
        [&self.out, &self.router].into_iter().for_each(|linear| linear.add_to(checksum));
        self.shared.iter().for_each(|shared| shared.add_to(checksum));
    }
}

/// Any stage but the last.
pub(crate) struct StageWeights {
    /// `[vocab, hidden]` in stage 0, and empty in the others.
    pub embedding: Vec<f32>,
    /// Empty except in stage 0.
    pub dense_layers: Vec<LayerWeights>,
    pub moe_layer: LayerWeights,
    head: Option<HeadMatrix>,
}

impl StageWeights {
    pub fn load(model: &Model, stage: usize, mut parameters: Vec<f32>) -> Self {
        let (load, dense_layers) =
            (|layer| LayerWeights::load(model, layer, &parameters), model.config.dense_layers);
        Self {
            dense_layers: (0..if stage == 0 { dense_layers } else { 0 }).map(load).collect(),
            moe_layer: load(dense_layers + stage),
            head: load_head(model, stage, &parameters),
            embedding: {
                // The embedding is all that precedes the layers, so it can stay where it is.
                parameters.truncate(if stage == 0 { model.vocab * model.config.hidden } else { 0 });
                parameters.shrink_to_fit();
                parameters
            },
        }
    }
}

impl Weights for StageWeights {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        checksum.add(&self.embedding);
        self.dense_layers.iter().chain([&self.moe_layer]).for_each(|layer| layer.add_to(&mut checksum));
        self.head.iter().for_each(|head| head.add_to(&mut checksum));
        checksum.finish()
    }
}

/// The last stage.
pub(crate) struct LastStage {
    /// Its weight is divided by `model.logits_scaling`, which so reaches every logit.
    norm: Norm,
    head: Option<HeadMatrix>,
}

impl LastStage {
    pub fn load(model: &Model, parameters: &[f32]) -> Self {
        let mut norm = Norm::load(model, &parameters[model.layout.head_norm..][..model.config.hidden]);
        norm.weight.iter_mut().for_each(|weight| *weight /= model.config.logits_scaling as f32);
        Self { norm, head: load_head(model, model.config.moe_layers(), parameters) }
    }
}

impl Weights for LastStage {
    fn checksum(&self) -> u64 {
        let mut checksum = Checksum::default();
        checksum.add(&self.norm.weight);
        self.head.iter().for_each(|head| head.add_to(&mut checksum));
        checksum.finish()
    }
}

/// The projection to the vocabulary, if it lies in `stage`. It does in the last, or with tied embeddings in the first.
fn load_head(model: &Model, stage: usize, parameters: &[f32]) -> Option<HeadMatrix> {
    let ((head_stage, offset), hidden) = (model.layout.head, model.config.hidden);
    (stage == head_stage)
        .then(|| HeadMatrix::load(model, View::new(&parameters[offset..][..model.vocab * hidden], hidden)))
}

/// What turns the last hidden states into logits.
pub(crate) struct HeadWeights<'a> {
    pub norm: &'a Norm,
    pub head: &'a HeadMatrix,
}

impl<'a> HeadWeights<'a> {
    pub fn among(model: &Model, stages: &'a [Arc<dyn Weights>]) -> Self {
        let last: &LastStage = stage(stages, model.config.moe_layers());
        let head = last.head.as_ref().or_else(|| stage::<StageWeights>(stages, 0).head.as_ref());
        Self { norm: &last.norm, head: head.expect("the first or the last stage holds the head") }
    }
}

/// Weights as the type that this engine loaded them as.
pub(crate) fn downcast<T: Weights>(weights: &dyn Weights) -> &T {
    (weights as &dyn Any).downcast_ref().expect("the step passes back the weights that this engine loaded")
}

pub(crate) fn stage<T: Weights>(stages: &[Arc<dyn Weights>], stage: usize) -> &T {
    downcast(&*stages[stage])
}
