//! Models as Hugging Face folders: what an export holds, and how a job's initial weights are read.
//!
//! Neither direction holds a whole model in memory. Exporting what was imported gives the same bytes.

mod adapter_folder;
mod base;
mod digest;
mod export;
mod import;
mod own_model;
mod peft;
mod quantized;
pub(crate) mod same_config;
mod shards;
mod side_files;
mod state_dict;
mod tokenizer_keys;
mod twin;
mod untrained;
mod upcycle;

use std::path::{Path, PathBuf};

use crate::{Layout, ModelConfig, ModelLayout, Role};
pub use adapter_folder::AdapterFolder;
pub use base::{AdaptedFolder, BaseModel, SUSPECT_KEY};
pub use digest::TensorSum;
pub use export::{
    ExportDtype, ExportFile, TOKENIZER_MODULE, config_json, generation_config_json, safetensors_header,
    tokenizer_config_json,
};
pub use import::{FolderFile, INDEX_FILE, ModelFolder, OpenFile, check_needs_no_code, parse_json};
pub use own_model::{OwnModel, OwnModelSizes, TensorPart, Vector};
pub use peft::{AdapterGroup, adapter_config_json, name_in_peft};
pub use shards::ShardWriter;
pub use side_files::{PROCESSOR_FILES, PROCESSOR_TEMPLATE_FILE, side_files};
pub use twin::{twin_tensors, with_twin_experts};
pub use untrained::UntrainedFile;
pub use upcycle::Upcycled;

/// The names and shapes of a model's tensors.
pub type TensorList = Vec<(String, Vec<usize>)>;

/// A folder that cannot be used. The message names the file and the remedy.
#[derive(Debug, thiserror::Error)]
#[error("{path} {problem}")]
pub struct FolderError {
    path: PathBuf,
    problem: String,
    /// Whether the server that has the folder is down.
    pub is_outage: bool,
    /// Whether a file that it needs is not there.
    pub is_missing: bool,
}

impl FolderError {
    fn new(path: &Path, problem: impl Into<String>) -> Self {
        Self { path: path.to_owned(), problem: problem.into(), is_outage: false, is_missing: false }
    }
}

/// The name and shape of every tensor of the native model, in the order of an export: the experts layer by layer, the
/// dense stages, and each layer's bias if the family has one.
pub fn tensors(config: &ModelConfig, vocab: usize) -> TensorList {
    let (layout, layers) = (ModelLayout::new(config, vocab), 0..config.moe_layers());
    let experts =
        layers.clone().flat_map(|layer| layout.expert_parts(layer)).filter(|(_, part)| part.first == 0);
    let dense = layout.stages.iter().flat_map(Layout::tensors).filter(|tensor| {
        tensor.role != Role::RouterInput
            && (config.family().class().tensors.keeps_empty || !tensor.range.is_empty())
    });
    (experts.map(|(_, part)| (part.name, part.shape)))
        .chain(dense.map(|tensor| (tensor.name.clone(), tensor.shape.clone())))
        .chain(layers.filter_map(|layer| layout.bias_tensor(layer)))
        .collect()
}
