//! The tensors of a published folder that no job trains: its layers for multi-token prediction, and its vision tower.
//!
//! Invariant: an export gets them as they were at submission, or not at all. The job stores only the hash of a file that
//! holds them, which is made again from the folder, and is checked by whoever receives it.

use std::collections::BTreeSet;

use safetensors::Dtype;
use serde::{Deserialize, Serialize};
use serde_json::Value;
use trimtab_numerics::tiles;

use super::export::header_of;
use super::import::READ_VALUES;
use super::{ExportDtype, FolderError, ModelFolder};

/// These count the layers for multi-token prediction.
pub(super) const PREDICTION_KEYS: [&str; 3] =
    ["num_nextn_predict_layers", "num_mtp_layers", "mtp_num_hidden_layers"];
/// These classes ignore such layers, and their files need not declare them.
const UNDECLARED_PREDICTION: [&str; 2] = ["qwen3_next", "qwen3_5"];
/// The modules beside the language model in a folder that has a `text_config`.
const OTHER_MODALITIES: [&str; 7] = [
    "visual",
    "vision_tower",
    "vision_model",
    "embed_vision",
    "multi_modal_projector",
    "audio_tower",
    "embed_audio",
];

/// Whether the language model that a `config.json` describes computes without a tensor of its folder.
pub(super) fn is_untrained(config: &Value, name: &str) -> bool {
    let text = config.get("text_config").filter(|it| it.is_object());
    let count = |key: &str| text.unwrap_or(config)[key].as_u64().unwrap_or(0);
    let (layers, predicting) =
        (count("num_hidden_layers"), PREDICTION_KEYS.map(count).into_iter().max().unwrap_or(0));
    let class = config["model_type"].as_str().unwrap_or_default();
    let mut parts = name.split('.').skip_while(|it| ["model", "language_model"].contains(it));
    match parts.next().unwrap_or_default() {
        "layers" => (parts.next().and_then(|it| it.parse::<u64>().ok()))
            .is_some_and(|layer| layer >= layers && layer - layers < predicting),
        module if module.starts_with("mtp") => {
            predicting > 0 || UNDECLARED_PREDICTION.iter().any(|it| class.starts_with(it))
        }
        module => text.is_some() && OTHER_MODALITIES.contains(&module),
    }
}

/// What a job stores of the file of its untrained tensors.
#[derive(Clone, Serialize, Deserialize)]
pub(super) struct Hashes {
    pub header: String,
    pub file: String,
}

/// A safetensors file of a folder's untrained tensors. They keep their bytes, except that quantized ones become bfloat16.
pub struct UntrainedFile {
    folder: ModelFolder,
    tensors: Vec<(String, Vec<usize>, Dtype)>,
    pub(super) header: Vec<u8>,
    /// Its size.
    pub bytes: u64,
}

impl UntrainedFile {
    /// `None` if the folder has no such tensor but those that the job's model has too, which are `used`.
    pub fn of(folder: ModelFolder, used: &BTreeSet<String>) -> Result<Option<Self>, FolderError> {
        let config = folder.config()?;
        let is_carried = |name: &String| !used.contains(name) && is_untrained(&config, name);
        let mut tensors = Vec::from_iter(folder.described().filter(|(name, ..)| is_carried(name)));
        // Each value is then aligned.
        tensors.sort_by_key(|(.., dtype)| std::cmp::Reverse(dtype.bitsize()));
        let (header, bytes) = header_of(tensors.clone());
        Ok((!tensors.is_empty()).then_some(Self { folder, tensors, header, bytes }))
    }

    /// The whole file, piece by piece.
    pub fn pieces(self) -> impl Iterator<Item = Result<Vec<u8>, FolderError>> + Send {
        let Self { folder, tensors, header, .. } = self;
        let pieces = tensors.into_iter().flat_map(|(name, shape, dtype)| {
            let bytes = shape.iter().product::<usize>() * dtype.bitsize() / 8;
            tiles(bytes, READ_VALUES).map(move |piece| (name.clone(), shape.clone(), piece))
        });
        [Ok(header)].into_iter().chain(pieces.map(move |(name, shape, piece)| {
            if !folder.is_quantized(&name) {
                return folder.bytes_of(&name, piece);
            }
            let mut values = vec![0.0; piece.len() / 2];
            folder.read_values(&name, &shape, piece.start / 2, &mut values)?;
            Ok(ExportDtype::Bf16.encode(&values))
        }))
    }

    pub(super) fn hashes(self) -> Result<Hashes, FolderError> {
        let (header, mut hasher) = (blake3::hash(&self.header).to_string(), blake3::Hasher::new());
        self.pieces().try_for_each(|piece| piece.map(|it| _ = hasher.update(&it)))?;
        Ok(Hashes { header, file: hasher.finalize().to_string() })
    }
}
