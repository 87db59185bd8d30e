//! Models as Hugging Face folders: what an export holds, and how a job's initial weights are read.
//!
//! Neither direction holds a whole model in memory. Exporting what was imported gives the same bytes.

mod base;
mod digest;
mod export;
mod import;
mod own_model;
pub(crate) mod same_config;
mod twin;

use std::path::{Path, PathBuf};

use crate::{Gate, Layout, ModelConfig, ModelLayout, Role, hugging_face};
pub use base::BaseModel;
pub use digest::TensorSum;
pub use export::{
    ExportFile, TOKENIZER_MODULE, config_json, generation_config_json, safetensors_header,
    tokenizer_config_json,
};
pub use import::{ModelFolder, OpenFile};
pub use own_model::{OwnModel, OwnModelSizes, TensorPart, Vector};
pub use twin::{twin_tensors, with_twin_experts};

/// The names and shapes of a model's tensors.
pub type TensorList = Vec<(String, Vec<usize>)>;

/// A folder that cannot be used. The message names the file and the remedy.
#[derive(Debug, thiserror::Error)]
#[error("{path} {problem}")]
pub struct FolderError {
    path: PathBuf,
    problem: String,
}

impl FolderError {
    fn new(path: &Path, problem: impl Into<String>) -> Self {
        Self { path: path.to_owned(), problem: problem.into() }
    }
}

/// The name and shape of every tensor of the native model, in the order of an export: the experts layer by layer, the
/// dense stages, and each layer's bias. A saved step's chunks come in the same order.
pub fn tensors(config: &ModelConfig, vocab: usize) -> TensorList {
    let mut tensors = Vec::new();
    let mut add = |prefix: &str, layout: &Layout| {
        let weights = layout.tensors().iter().filter(|it| it.role != Role::RouterInput);
        tensors.extend(weights.map(|it| (format!("{prefix}{}", it.name), it.shape.clone())));
    };
    let layout = ModelLayout::new(config, vocab);
    for layer in config.dense_layers..config.layers {
        (0..config.experts)
            .for_each(|expert| add(&hugging_face::expert_prefix(layer, expert), &layout.expert));
    }
    layout.stages.iter().for_each(|stage| add("", stage));
    tensors.extend((0..config.moe_layers()).map(|layer| hugging_face::bias_tensor(config, layer)));
    if config.gate == Gate::Softmax {
        // Without shared experts, Glm4Moe expects empty tensors for them and Ernie4_5_Moe expects none.
        tensors.retain(|(_, shape)| !shape.contains(&0));
    }
    tensors
}
