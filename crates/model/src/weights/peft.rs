//! A job's adapters as the files of a PEFT folder.
//!
//! The names are those of transformers 5, which stacks a layer's routed experts in two tensors. PEFT wraps their module once
//! for each of those, and keeps all experts' `A` as `[expert, rank, in]` and their `B` as `[out, rank, expert]`.

use std::path::Path;

use serde_json::{Map, json};

use super::TensorList;
use super::export::pretty;
use crate::{Adapter, Layout, LoraConfig, ModelLayout};

/// The adapters of a dense stage, or those of all routed experts of a layer.
pub struct AdapterGroup<'a> {
    layout: &'a Layout,
    /// How many vectors have that layout.
    vectors: usize,
    /// That of the routed experts.
    module: Option<String>,
    /// See [`ModelLayout::interleaves_gate_and_up`].
    interleaves: bool,
}

impl<'a> AdapterGroup<'a> {
    /// Those of a dense stage.
    pub fn of_stage(model: &'a ModelLayout, stage: usize) -> Self {
        Self { layout: &model.stages[stage], vectors: 1, module: None, interleaves: false }
    }

    /// Those of an MoE layer with so many `experts`.
    pub fn of_experts(model: &'a ModelLayout, layer: usize, experts: usize) -> Self {
        let (module, interleaves) = (Some(model.experts_module(layer)), model.interleaves_gate_and_up());
        Self { layout: model.expert_of(layer), vectors: experts, module, interleaves }
    }

    /// The names and shapes of their tensors.
    pub fn tensors(&self) -> TensorList {
        let adapters = self.layout.adapters();
        let of_adapter = |(index, Adapter { module, matrix, inputs, rank, .. }): (usize, &Adapter)| {
            let wrapped =
                |experts: &String| experts.clone() + &".base_layer".repeat(adapters.len() - 1 - index);
            let (module, rank) = (self.module.as_ref().map_or(module.clone(), wrapped), self.vectors * rank);
            [("A", vec![rank, *inputs]), ("B", vec![matrix.len() / inputs, rank])]
                .map(|(factor, shape)| (format!("base_model.model.{module}.lora_{factor}.weight"), shape))
        };
        adapters.iter().enumerate().flat_map(of_adapter).collect()
    }

    /// The values of those tensors end to end, given the `trained` ones of each vector in turn.
    pub fn values(&self, trained: &[f32]) -> Vec<f32> {
        let (mut values, mut start) = (Vec::with_capacity(trained.len()), 0);
        let vectors = || trained.chunks_exact(trained.len() / self.vectors);
        for adapter in self.layout.adapters() {
            let (middle, end) = (start + adapter.rank * adapter.inputs, start + adapter.values.len());
            values.extend(vectors().flat_map(|vector| &vector[start..middle]));
            let of_b = self.order_of_b(adapter).map(|index| middle + index);
            values.extend(of_b.flat_map(|index| vectors().map(move |vector| vector[index])));
            start = end;
        }
        values
    }

    /// The indices of the values of one vector's `B`, in PEFT's order.
    pub(super) fn order_of_b(&self, adapter: &Adapter) -> impl Iterator<Item = usize> + use<> {
        let (rank, rows) = (adapter.rank, adapter.matrix.len() / adapter.inputs);
        let matrices = if self.interleaves && adapter.matrix.start == 0 { 2 } else { 1 };
        let ours = (0..rows).map(move |row| row % matrices * (rows / matrices) + row / matrices);
        ours.flat_map(move |row| row * rank..(row + 1) * rank)
    }
}

/// What PEFT calls a tensor of the model.
pub fn name_in_peft(name: &str) -> String {
    format!("base_model.model.{name}")
}

/// The contents of [`ExportFile::AdapterConfig`](super::ExportFile::AdapterConfig), for a job that began from the folder `base`.
pub fn adapter_config_json(model: &ModelLayout, lora: &LoraConfig, base: &Path) -> Vec<u8> {
    let modules =
        Vec::from_iter(model.stages.iter().flat_map(Layout::adapters).map(|adapter| &adapter.module));
    let (mut parameters, mut ranks, mut alphas) = (Vec::new(), Map::new(), Map::new());
    for Adapter { module, rank, .. } in model.expert_of(0).adapters() {
        if model.is_nested() {
            // PEFT then fails on the language model alone, where it would otherwise find these and leave them at zero.
            let layers = 0..model.stages.len() - 1;
            parameters.extend(layers.map(|layer| format!("{}.{module}", model.experts_module(layer))));
        } else {
            parameters.push(format!("experts.{module}"));
        }
        if *rank != lora.rank {
            ranks.insert(module.clone(), json!(rank));
            alphas.insert(module.clone(), json!(lora.alpha() * (rank / lora.rank) as f64));
        }
    }
    let mut config = json!({
        "peft_type": "LORA",
        "task_type": "CAUSAL_LM",
        "base_model_name_or_path": base,
        "r": lora.rank,
        "lora_alpha": lora.alpha(),
        "target_modules": modules,
        "target_parameters": parameters,
        "rank_pattern": ranks,
        "alpha_pattern": alphas,
    });
    let saved = Vec::from_iter(model.trained_tables().filter_map(|it| it.name.rsplit('.').nth(1)));
    if !saved.is_empty() {
        (config["modules_to_save"], config["ensure_weight_tying"]) =
            (json!(saved), json!(model.has_tied_head()));
    }
    pretty(&config)
}
