//! Which tensors `model.freeze` and `[lora]` leave as they are, and where the adapters lie.
//!
//! Invariants:
//! - Adapters follow all other tensors of their vector, which so keep their places.
//! - The routed experts of one layer are frozen together, and those of all layers have the same adapters.

use std::collections::BTreeSet;

use glob::Pattern;
use serde::{Deserialize, Serialize};

use super::expert::STACKED;
use super::{Layout, ModelLayout, Role, Tensor, span};
use crate::config::require;
use crate::families::Tensors;
use crate::lora::{EMBEDDING, HEAD, check_names};
use crate::{Adapter, ChunkId, ConfigError, LoraConfig, ModelConfig, weights};

const FREEZE: &str = "model.freeze";
const TARGETS: &str = "lora.targets";

/// Which frozen weights are held in f32. The others are rounded to bfloat16.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum FrozenInF32 {
    /// None of them.
    #[default]
    None,
    /// The routers and the vectors of linear attention, which some families are published with in f32.
    Routers,
    /// All of them.
    All,
}

impl ModelConfig {
    pub(crate) fn freeze_patterns(&self) -> Result<Vec<Pattern>, ConfigError> {
        check_names(FREEZE, &self.freeze)?;
        let parse = |text: &String| {
            Pattern::new(text).map_err(|_| ConfigError {
                key: FREEZE,
                remedy: format!(
                    "has {text:?}: write * for any text, ? for one character, and [0-9] for one of several"
                ),
            })
        };
        self.freeze.iter().map(parse).collect()
    }
}

/// Whether `target` names `module`, as in PEFT.
fn names(target: &str, module: &str) -> bool {
    module.strip_suffix(target).is_some_and(|rest| rest.is_empty() || rest.ends_with('.'))
}

impl LoraConfig {
    fn names(&self, module: &str) -> bool {
        self.targets.iter().flatten().any(|target| names(target, module))
    }
}

impl Tensor {
    /// Whether [`FrozenInF32::Routers`] covers it.
    fn is_sensitive(&self) -> bool {
        matches!(self.role, Role::Router | Role::RouterInput)
            || self.shape.len() == 1 && self.name.contains(".linear_attn.")
    }

    /// The name of its module, if that can have an adapter.
    fn adaptable_module(&self) -> Option<&str> {
        self.name.strip_suffix(".weight").filter(|_| self.role == Role::Projection && !self.range.is_empty())
    }
}

impl Layout {
    /// The adapters, in order.
    pub fn adapters(&self) -> &[Adapter] {
        &self.adapters
    }

    /// Whether the tensor at `offset` is frozen.
    pub fn is_frozen_at(&self, offset: usize) -> bool {
        self.tensor_at(offset).is_frozen
    }

    pub(crate) fn tensor_at(&self, offset: usize) -> &Tensor {
        &self.tensors[self.tensors.partition_point(|tensor| tensor.range.end <= offset)]
    }

    fn freeze(&mut self, is_named: impl Fn(&str) -> bool, in_f32: FrozenInF32) {
        let mut is_frozen = false;
        for tensor in &mut self.tensors {
            if tensor.role != Role::RouterInput {
                is_frozen = is_named(&tensor.name);
            }
            tensor.is_frozen = is_frozen;
            tensor.is_frozen_in_f32 = is_frozen
                && (in_f32 == FrozenInF32::All || in_f32 == FrozenInF32::Routers && tensor.is_sensitive());
        }
    }

    /// `tensors` are the consecutive rows of one matrix.
    fn push_adapter(&mut self, module: &str, tensors: &[Tensor], rank: usize, lora: &LoraConfig) {
        let (matrix, inputs) = (span(tensors), tensors[0].shape[1]);
        let start = self.push(&format!("{module}.lora_A"), Role::AdapterA, &[rank, inputs]);
        self.push(&format!("{module}.lora_B"), Role::AdapterB, &[matrix.len() / inputs, rank]);
        let (values, scale) = (start..self.parameters(), (lora.alpha() / lora.rank as f64) as f32);
        self.adapters.push(Adapter { module: module.to_owned(), matrix, inputs, rank, scale, values });
    }
}

impl ModelLayout {
    /// A routed expert of an MoE layer, with its adapters.
    pub fn expert_of(&self, layer: usize) -> &Layout {
        if self.frozen_experts[layer] { &self.frozen_expert } else { &self.expert }
    }

    /// The tensors of an export, without the selection biases, which come last.
    pub fn weights(&self, config: &ModelConfig, vocab: usize) -> weights::TensorList {
        let mut tensors = weights::tensors(config, vocab);
        tensors
            .truncate(tensors.len() - (0..config.moe_layers()).filter_map(|it| self.bias_tensor(it)).count());
        tensors
    }

    /// Those that `model.freeze` names, or all of them in a job that `has_adapters`.
    pub fn frozen_weights(
        &self,
        config: &ModelConfig,
        vocab: usize,
        has_adapters: bool,
    ) -> weights::TensorList {
        let (mut tensors, patterns) =
            (self.weights(config, vocab), config.freeze_patterns().unwrap_or_default());
        tensors.retain(|(name, _)| has_adapters || patterns.iter().any(|it| it.matches(name)));
        tensors
    }

    /// The embedding, and the head unless that is tied.
    pub fn tables(&self) -> impl Iterator<Item = &Tensor> {
        self.dense_tensors().filter(|tensor| tensor.role == Role::Vocabulary)
    }

    /// Those, as far as they are trained.
    pub fn trained_tables(&self) -> impl Iterator<Item = &Tensor> {
        self.tables().filter(|tensor| !tensor.is_frozen)
    }

    /// Whether the head is the embedding.
    pub fn has_tied_head(&self) -> bool {
        self.head == (0, self.embedding)
    }

    /// Whether a chunk holds adapters. It then holds nothing else.
    pub fn is_of_adapters(&self, chunk: ChunkId) -> bool {
        self.places_in(chunk).any(|(tensor, ..)| tensor.role.is_of_adapter())
    }

    /// The tensors that [`FrozenInF32::Routers`] covers.
    pub fn sensitive_tensors(&self) -> impl Iterator<Item = &Tensor> {
        self.dense_tensors().filter(|tensor| tensor.is_sensitive())
    }

    /// The names of those, and of all else in the routers' modules, such as a bias or a scale.
    pub fn names_of_exact_tensors(&self) -> BTreeSet<String> {
        let module_of = |router: &Tensor| {
            let inner = self.names.router.split_once('.').map_or(0, |(_, inner)| inner.len() + 1);
            router.name[..router.name.len() - "weight".len() - inner].to_owned()
        };
        let modules = Vec::from_iter(self.routers().map(module_of));
        let is_exact =
            |it: &&Tensor| it.is_sensitive() || modules.iter().any(|module| it.name.starts_with(module));
        self.dense_tensors().filter(is_exact).map(|it| it.name.clone()).collect()
    }

    /// The routers' matrices.
    pub fn routers(&self) -> impl Iterator<Item = &Tensor> {
        self.dense_tensors().filter(|tensor| tensor.role == Role::Router)
    }

    pub(super) fn freeze(&mut self, is_named: impl Fn(&str) -> bool, in_f32: FrozenInF32) {
        self.stages.iter_mut().for_each(|stage| stage.freeze(&is_named, in_f32));
        self.frozen_expert.freeze(|_| true, in_f32);
        let is_frozen =
            |layer| self.parts_of(ChunkId::Expert { layer, expert: 0 }).any(|it| is_named(&it.name));
        self.frozen_experts = (0..self.frozen_experts.len()).map(is_frozen).collect();
    }

    pub(super) fn add_adapters(&mut self, lora: &LoraConfig) {
        let takes_all = lora.targets.is_none();
        for stage in &mut self.stages {
            for tensor in stage.tensors.clone() {
                if let Some(module) =
                    tensor.adaptable_module().filter(|module| takes_all || lora.names(module))
                {
                    stage.push_adapter(module, std::slice::from_ref(&tensor), lora.rank, lora);
                }
            }
        }
        let [gate, up, down, both] = self.named_in_experts(lora);
        let (gate_and_up, down_proj) = self.expert.tensors[..3].split_at(2);
        if takes_all || both || gate && up {
            // PEFT joins the two adapters in the same way.
            let rank = if gate && up { 2 * lora.rank } else { lora.rank };
            self.frozen_expert.push_adapter(STACKED[0], gate_and_up, rank, lora);
        }
        if takes_all || down {
            self.frozen_expert.push_adapter(STACKED[1], down_proj, lora.rank, lora);
        }
    }

    /// The names of the routed experts' gate, up and down projections, and of the first two together.
    fn expert_modules(&self) -> [[String; 2]; 4] {
        std::array::from_fn(|index| {
            [self.names, &Tensors::USUAL].map(|family| {
                format!("{}.experts.{}", family.block, family.expert.get(index).unwrap_or(&STACKED[0]))
            })
        })
    }

    fn named_in_experts(&self, lora: &LoraConfig) -> [bool; 4] {
        self.expert_modules().map(|modules| modules.iter().any(|module| lora.names(module)))
    }

    /// Fails unless every target names something that can have an adapter.
    pub fn check_targets(&self, lora: &LoraConfig) -> Result<(), ConfigError> {
        let of_experts = self.expert_modules();
        let dense = self.dense_tensors().filter_map(Tensor::adaptable_module);
        let modules = Vec::from_iter(dense.chain(of_experts.iter().flatten().map(String::as_str)));
        if let Some(target) =
            lora.targets.iter().flatten().find(|it| !modules.iter().any(|module| names(it, module)))
        {
            let known = BTreeSet::from_iter(modules.iter().filter_map(|it| it.rsplit('.').next()));
            let known = Vec::from_iter(known).join(", ");
            let remedy = match target.rsplit('.').next() {
                Some(EMBEDDING | HEAD) => {
                    format!("train it whole with lora.modules_to_save, or choose among {known}")
                }
                _ => format!("choose among {known}"),
            };
            let remedy = format!("has {target:?}, which is no projection of this model: {remedy}");
            return Err(ConfigError { key: TARGETS, remedy });
        }
        let [gate, up, ..] = self.named_in_experts(lora);
        let remedy = "names only one of the routed experts' gate and up projections, which share an adapter: name both, or \
                      gate_up_proj";
        require(gate == up, TARGETS, remedy.into())
    }

    /// For a job whose controller moves the selection bias: fails if a pattern of `model.freeze` names nothing else.
    pub fn check_bias_is_not_named(&self, config: &ModelConfig, vocab: usize) -> Result<(), ConfigError> {
        let others = self.weights(config, vocab);
        config.freeze_patterns()?.iter().try_for_each(|pattern| {
            let remedy = format!(
                "has {:?}, which matches only the bias that balance.controller moves: set that key to \"none\"",
                pattern.as_str()
            );
            require(others.iter().any(|(name, _)| pattern.matches(name)), FREEZE, remedy)
        })
    }

    /// Fails unless `model.freeze` has frozen exactly what it names, and left something to train. It reads every expert's names.
    pub fn check_frozen(&self, config: &ModelConfig, vocab: usize) -> Result<(), ConfigError> {
        let (patterns, tensors) = (config.freeze_patterns()?, weights::tensors(config, vocab));
        if let Some(idle) = patterns.iter().find(|it| !tensors.iter().any(|(name, _)| it.matches(name))) {
            let (idle, example) = (idle.as_str(), &tensors[0].0);
            let remedy = format!(
                "has {idle:?}, which matches no tensor: a pattern covers a whole name, such as {example}"
            );
            return Err(ConfigError { key: FREEZE, remedy });
        }
        for (layer, &is_frozen) in self.frozen_experts.iter().enumerate() {
            let is_named = |name: &str| patterns.iter().any(|pattern| pattern.matches(name));
            let remedy = format!(
                "matches only a part of the routed experts of layer {}, which are frozen together: match all of their tensors",
                self.dense_layers + layer
            );
            require(
                self.expert_parts(layer).iter().all(|(_, it)| is_named(&it.name) == is_frozen),
                FREEZE,
                remedy,
            )?;
        }
        let trains = self.frozen_experts.contains(&false)
            || self.dense_tensors().any(|tensor| !tensor.is_frozen && !tensor.range.is_empty());
        require(trains, FREEZE, "matches every tensor: leave some to train, or use [lora]".into())
    }
}
