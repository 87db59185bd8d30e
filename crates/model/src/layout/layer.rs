//! The tensors of one decoder layer.
//!
//! Invariant: their order is part of every saved step, so a new tensor may only join the layers of a new key.

use std::array::from_fn;

use super::{Layout, Role};
use crate::families::Tensors;
use crate::{FieldProjection, LayerType, LinearAttention, ModelConfig};

/// Where a layer's tensors start in its stage.
#[derive(Clone, Copy, Debug)]
pub struct LayerOffsets {
    /// The stage that holds the layer.
    pub stage: usize,
    /// How it attends.
    pub layer_type: LayerType,
    /// The norm before attention.
    pub attention_norm: usize,
    /// What makes the queries, keys and values.
    pub projections: ProjectionOffsets,
    /// Attention's output projection.
    pub out: usize,
    /// Its bias.
    pub out_bias: Option<usize>,
    /// A logit for each head.
    pub sinks: Option<usize>,
    /// The norm before the router and the experts.
    pub expert_norm: usize,
    /// Empty in a dense layer.
    pub router: usize,
    /// Where the router's inputs are added up, with `model.router_projection`.
    pub router_input: Option<usize>,
    /// What is added to the router's logits.
    pub router_bias: Option<usize>,
    /// The shared experts or a dense layer's MLP, laid out as one routed expert is.
    pub shared: usize,
    /// The weights of their gate, if they have one.
    pub shared_gate: Option<usize>,
    /// With [`ModelConfig::has_sandwich_norms`].
    pub sandwich: Option<SandwichOffsets>,
}

/// What a layer of Gemma has beside the usual tensors. Its shared experts are its MLP.
#[derive(Clone, Copy, Debug)]
pub struct SandwichOffsets {
    /// The norm of attention's output.
    pub after_attention: usize,
    /// The norms of the MLP's input and of the router's.
    pub before: [usize; 2],
    /// The norms of the MLP's output, of the routed experts', and of the sum of those.
    pub after: [usize; 3],
    /// A factor of each expert's gates.
    pub expert_factors: usize,
    /// A factor of the layer's whole output.
    pub layer_factor: usize,
}

/// What makes a layer's queries, keys and values.
#[derive(Clone, Copy, Debug)]
pub enum ProjectionOffsets {
    /// One projection each.
    Qkv(QkvOffsets),
    /// Latent attention's way to the queries, and its way to the keys and values.
    Latent([BottleneckOffsets; 2]),
    /// All that linear attention has before its output projection.
    DeltaNet(DeltaNetOffsets),
}

/// The tensors of [linear attention](LinearAttention).
#[derive(Clone, Copy, Debug)]
pub struct DeltaNetOffsets {
    /// The first of [`ModelConfig::field_projections`]. The others follow it.
    pub projections: usize,
    /// `[channel, token]`.
    pub convolution: usize,
    /// For each value head, the logarithm of a factor of its rate of decay, and then for each a bias of that rate.
    pub decay: usize,
    /// The norm of a head's outputs.
    pub norm: usize,
}

/// The projections of grouped-query attention.
#[derive(Clone, Copy, Debug)]
pub struct QkvOffsets {
    /// The query, key and value projections.
    pub linears: [usize; 3],
    /// With `model.attention_bias`.
    pub biases: [Option<usize>; 3],
    /// With `model.qk_norm`. Values have none.
    pub norms: [Option<usize>; 3],
}

/// A projection of latent attention, which may pass through a latent.
#[derive(Clone, Copy, Debug)]
pub struct BottleneckOffsets {
    /// The projection of the layer's input.
    pub first: usize,
    /// Its outputs, of which the latent is the first.
    pub first_width: usize,
    /// Without it there is no latent.
    pub expansion: Option<ExpansionOffsets>,
}

/// The way on from a latent.
#[derive(Clone, Copy, Debug)]
pub struct ExpansionOffsets {
    /// The latent's width.
    pub rank: usize,
    /// Its norm.
    pub norm: usize,
    /// Its projection.
    pub second: usize,
    /// The outputs of that.
    pub outputs: usize,
}

impl Layout {
    pub(super) fn push_layer(&mut self, config: &ModelConfig, layer: usize) -> LayerOffsets {
        let config = &config.of_layer(layer);
        let names @ Tensors { root, router, shared, .. } = &config.family().class().tensors;
        let (hidden, is_dense) = (config.hidden, layer < config.dense_layers);
        let name = |part: &str| format!("{root}.layers.{layer}.{part}");
        let (router, mlp_prefix) =
            (names.in_block(layer, router), name(if is_dense { "mlp" } else { shared }) + ".");
        let attention_norm = self.push_norm(config, &name("input_layernorm"), hidden);
        let (projections, out) = match config.linear_attention {
            Some(sizes) => self.push_delta_net(config, sizes, &|part| name(&format!("linear_attn.{part}"))),
            None => self.push_attention(config, &|part| name(&format!("self_attn.{part}"))),
        };
        let expert_norm = if config.has_sandwich_norms() {
            "pre_feedforward_layernorm_2"
        } else {
            "post_attention_layernorm"
        };
        // The order of these fields is the order of the tensors.
        LayerOffsets {
            stage: layer.saturating_sub(config.dense_layers),
            layer_type: config.layer_type(layer),
            attention_norm,
            projections,
            out,
            out_bias: (config.attention_bias && config.has_biases_throughout())
                .then(|| self.push(&name("self_attn.o_proj"), Role::Bias, &[hidden])),
            sinks: (config.family().class().layers.has_sinks)
                .then(|| self.push_named(name("self_attn.sinks"), Role::Bias, &[config.heads])),
            expert_norm: self.push_norm(config, &name(expert_norm), hidden),
            router: if is_dense {
                self.parameters()
            } else {
                self.push(&router, Role::Router, &[config.experts, hidden])
            },
            router_input: (config.sums_router_input() && !is_dense).then(|| {
                self.push(&format!("{router}.input"), Role::RouterInput, &[config.router_input_values()]);
                self.parameters() - hidden
            }),
            router_bias: (config.has_biases_throughout() && !is_dense)
                .then(|| self.push(&router, Role::Bias, &[config.experts])),
            shared: self.push_swiglu(
                &mlp_prefix,
                Tensors::USUAL.expert,
                [config.mlp_width(layer), hidden],
                Role::Projection,
            ),
            shared_gate: (config.has_sigmoid_gates() && !is_dense)
                .then(|| self.push(&name(&format!("{shared}_gate")), Role::Filter, &[1, hidden])),
            sandwich: config.has_sandwich_norms().then(|| self.push_sandwich(config, &name)),
        }
    }

    fn push_sandwich(&mut self, config: &ModelConfig, name: &dyn Fn(&str) -> String) -> SandwichOffsets {
        let mut norm = |module: &str| self.push_norm(config, &name(module), config.hidden);
        let (after_attention, before_mlp) =
            (norm("post_attention_layernorm"), norm("pre_feedforward_layernorm"));
        SandwichOffsets {
            after_attention,
            after: ["_1", "_2", ""].map(|it| norm(&format!("post_feedforward_layernorm{it}"))),
            before: [before_mlp, self.push_named(name("router.scale"), Role::RouterNorm, &[config.hidden])],
            expert_factors: self.push_named(name("router.per_expert_scale"), Role::Norm, &[config.experts]),
            layer_factor: self.push_named(name("layer_scalar"), Role::Constant, &[1]),
        }
    }

    /// Also returns where the output projection starts.
    fn push_delta_net(
        &mut self,
        config: &ModelConfig,
        sizes: LinearAttention,
        name: &dyn Fn(&str) -> String,
    ) -> (ProjectionOffsets, usize) {
        let projections = self.parameters();
        for &projection in config.field_projections() {
            self.push(&name(projection.name), Role::Projection, &[sizes.outputs(projection), config.hidden]);
        }
        let out = self.push(&name("out_proj"), Role::Projection, &[config.hidden, config.result_width()]);
        let channels = sizes.outputs(FieldProjection::CONVOLVED);
        let convolution = self.push(&name("conv1d"), Role::Filter, &[channels, 1, sizes.conv_kernel]);
        let [decay, _] =
            ["A_log", "dt_bias"].map(|it| self.push_named(name(it), Role::Bias, &[sizes.value_heads]));
        let norm = self.push(&name("norm"), Role::Norm, &[sizes.value_dim]);
        (ProjectionOffsets::DeltaNet(DeltaNetOffsets { projections, convolution, decay, norm }), out)
    }

    /// Also returns where the output projection starts.
    fn push_attention(
        &mut self,
        config: &ModelConfig,
        name: &dyn Fn(&str) -> String,
    ) -> (ProjectionOffsets, usize) {
        let (hidden, widths) = (config.hidden, config.projected_widths());
        let push_out = |layout: &mut Self| {
            layout.push(&name("o_proj"), Role::Projection, &[hidden, config.result_width()])
        };
        if config.kv_lora_rank.is_some() {
            return (ProjectionOffsets::Latent(self.push_latent(config, name)), push_out(self));
        }
        let name = |index: usize, kind| name(&format!("{}_{kind}", ["q", "k", "v"][index]));
        let linears =
            from_fn(|index| self.push(&name(index, "proj"), Role::Projection, &[widths[index], hidden]));
        let out = push_out(self);
        let biases = from_fn(|index| {
            config.attention_bias.then(|| self.push(&name(index, "proj"), Role::Bias, &[widths[index]]))
        });
        let norms = from_fn(|index| {
            let width = config.qk_norm_width(widths[index]);
            (config.qk_norm && index < 2).then(|| self.push_norm(config, &name(index, "norm"), width))
        });
        (ProjectionOffsets::Qkv(QkvOffsets { linears, biases, norms }), out)
    }

    fn push_latent(&mut self, config: &ModelConfig, name: &dyn Fn(&str) -> String) -> [BottleneckOffsets; 2] {
        let mut push = |[first, norm, second]: [&str; 3], rank: Option<usize>, bypassing, outputs| {
            let first_width = rank.unwrap_or(outputs) + bypassing;
            BottleneckOffsets {
                first: self.push(&name(first), Role::Projection, &[first_width, config.hidden]),
                first_width,
                expansion: rank.map(|rank| ExpansionOffsets {
                    rank,
                    norm: self.push(&name(norm), Role::Norm, &[rank]),
                    second: self.push(&name(second), Role::Projection, &[outputs, rank]),
                    outputs,
                }),
            }
        };
        let to_queries = if config.q_lora_rank.is_some() { "q_a_proj" } else { "q_proj" };
        let expanded = config.heads * config.rotary_range().start + config.result_width();
        [
            push([to_queries, "q_a_layernorm", "q_b_proj"], config.q_lora_rank, 0, config.qkv_widths()[0]),
            push(
                ["kv_a_proj_with_mqa", "kv_a_layernorm", "kv_b_proj"],
                config.kv_lora_rank,
                config.rotary_dim(),
                expanded,
            ),
        ]
    }
}
