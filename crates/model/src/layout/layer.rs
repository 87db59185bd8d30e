//! The tensors of one decoder layer.
//!
//! Invariant: their order is part of every saved step, so a new tensor may only join the layers of a new key.

use std::array::from_fn;

use super::{Layout, Role};
use crate::ModelConfig;
use crate::families::Tensors;

/// Where a layer's tensors start in its stage.
#[derive(Clone, Copy, Debug)]
pub struct LayerOffsets {
    /// The stage that holds the layer.
    pub stage: usize,
    /// The norm before attention.
    pub attention_norm: usize,
    /// What makes the queries, keys and values.
    pub projections: ProjectionOffsets,
    /// Attention's output projection.
    pub out: usize,
    /// The norm before the router and the experts.
    pub expert_norm: usize,
    /// Empty in a dense layer.
    pub router: usize,
    /// Where the router's inputs are added up, with `model.router_projection`.
    pub router_input: Option<usize>,
    /// The shared experts or a dense layer's MLP, laid out as one routed expert is.
    pub shared: usize,
}

/// What makes a layer's queries, keys and values.
#[derive(Clone, Copy, Debug)]
pub enum ProjectionOffsets {
    /// One projection each.
    Qkv(QkvOffsets),
    /// Latent attention's way to the queries, and its way to the keys and values.
    Latent([BottleneckOffsets; 2]),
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
        let (hidden, name) = (config.hidden, |part: &str| format!("model.layers.{layer}.{part}"));
        let (Tensors { block, router, .. }, is_dense) =
            (&config.family().class().tensors, layer < config.dense_layers);
        let (router, mlp_prefix) =
            (name(&format!("{block}.{router}")), name(if is_dense { "mlp." } else { "mlp.shared_experts." }));
        let attention_norm = self.push(&name("input_layernorm"), Role::Norm, &[hidden]);
        let (projections, out) = self.push_attention(config, &|part| name(&format!("self_attn.{part}")));
        // The order of these fields is the order of the tensors.
        LayerOffsets {
            stage: layer.saturating_sub(config.dense_layers),
            attention_norm,
            projections,
            out,
            expert_norm: self.push(&name("post_attention_layernorm"), Role::Norm, &[hidden]),
            router: if is_dense {
                self.parameters()
            } else {
                self.push(&router, Role::Router, &[config.experts, hidden])
            },
            router_input: (config.sums_router_input() && !is_dense).then(|| {
                self.push(&format!("{router}.input"), Role::RouterInput, &[config.router_input_values()]);
                self.parameters() - hidden
            }),
            shared: self.push_swiglu(
                &mlp_prefix,
                Tensors::USUAL.expert,
                [config.mlp_width(layer), hidden],
                Role::Projection,
            ),
        }
    }

    /// Also returns where the output projection starts.
    fn push_attention(
        &mut self,
        config: &ModelConfig,
        name: &dyn Fn(&str) -> String,
    ) -> (ProjectionOffsets, usize) {
        let (hidden, widths) = (config.hidden, config.qkv_widths());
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
            (config.qk_norm && index < 2).then(|| self.push(&name(index, "norm"), Role::Norm, &[width]))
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
