//! Sparse upcycling: a dense model becomes one with experts, each a copy of its layer's MLP.
//!
//! Invariants:
//! - A token's gates add up to 1, so the result computes what the dense model does, whatever its random routers choose.
//! - The result is of a built-in family. A key or a tensor for which that has no place is refused, and never dropped.
//! - Only one piece of a tensor is in memory at a time.

use std::collections::BTreeSet;

use serde_json::{Map, Value, json};
use trimtab_numerics::{Random, tiles};

use crate::hugging_face::{self, ConfigReader, Unsupported, joined};
use crate::weights::{ExportDtype, FolderError, ModelFolder, TensorList, safetensors_header, tensors};
use crate::{Family, ModelConfig};

/// With more, the tensors' names would not fit in a header that the safetensors library reads.
const EXPERTS_IN_ALL_LAYERS_MAX: usize = 1 << 17;
const EMBEDDING: &str = "model.embed_tokens.weight";
const HEAD: &str = "lm_head.weight";
const MLP: [&str; 3] = ["gate_proj", "up_proj", "down_proj"];
/// Keys of the dense classes, of which only `false` is implemented.
const UNUSED_OPTIONS: [&str; 3] = ["mlp_bias", "use_mrope", "use_sliding_window"];
/// Keys of published files that then change nothing in transformers.
const IDLE_KEYS: [&str; 6] = [
    "is_llama_config",
    "layer_types",
    "max_window_layers",
    "rope_interleaved",
    "sliding_window",
    "transformers.js_config",
];

/// The model with experts that a dense one becomes.
pub struct Upcycled {
    /// Its family and its sizes.
    pub config: ModelConfig,
    dense: ModelFolder,
    config_json: Value,
    tensors: TensorList,
    /// The narrowest that rounds none of the dense weights.
    dtype: ExportDtype,
}

/// Where a tensor's values come from.
#[derive(PartialEq)]
enum Source {
    Dense(String),
    Router,
    /// A selection bias, or the empty tensors of a class with shared experts.
    Zeros,
}

impl Upcycled {
    /// Checks the folder's keys and the names of its tensors.
    pub fn new(dense: ModelFolder, experts: usize, top_k: usize) -> Result<Self, FolderError> {
        let refuse = |problem: String| dense.error(format!("cannot be upcycled: {problem}"));
        dense.check_unambiguous()?;
        let Value::Object(declared) = dense.config()? else {
            return Err(refuse("it needs the config.json of its model".into()));
        };
        let (config, vocab) =
            with_experts(&declared, experts, top_k).map_err(|it| refuse(it.requirement()))?;
        config.validate().map_err(|error| refuse(error.to_string()))?;
        if config.layers * experts > EXPERTS_IN_ALL_LAYERS_MAX {
            let most = EXPERTS_IN_ALL_LAYERS_MAX / config.layers;
            return Err(refuse(format!("with its {} layers, ask for at most {most} experts", config.layers)));
        }
        let tensors = tensors(&config, vocab);
        let mut used = BTreeSet::new();
        for (name, shape) in &tensors {
            if let Source::Dense(name) = source_of(config.family(), name) {
                if dense.shape_of(&name) != Some(shape) {
                    return Err(refuse(format!(
                        "its config.json calls for a tensor {name} of shape {shape:?}"
                    )));
                }
                used.insert(name);
            }
        }
        if used.insert(HEAD.into())
            && dense.has(HEAD)
            && dense.checksum(HEAD)? != dense.checksum(EMBEDDING)?
        {
            return Err(refuse(format!(
                "its {HEAD} is not its embedding, so set tie_word_embeddings to false"
            )));
        }
        dense.check_has_only(&used)?;
        let token_ids = Map::from_iter(declared.into_iter().filter(|(key, _)| key.ends_with("_token_id")));
        let mut config_json = joined(hugging_face::config_json(&config, vocab), token_ids.into());
        hugging_face::add_keys_of_other_readers(&mut config_json);
        let dtype = if dense.has_only_bf16() { ExportDtype::Bf16 } else { ExportDtype::F32 };
        Ok(Self { config, dense, config_json, tensors, dtype })
    }

    /// How many values its tensors hold.
    pub fn parameters(&self) -> usize {
        self.tensors.iter().map(|(_, shape)| shape.iter().product::<usize>()).sum()
    }

    /// The contents of its `config.json`.
    pub fn config_json(&self) -> Vec<u8> {
        self.dtype.declared_in(format!("{:#}\n", self.config_json).into_bytes())
    }

    /// The size of its `model.safetensors`, and that file piece by piece. `seed` keys the routers.
    pub fn weights(&self, seed: u64) -> (u64, impl Iterator<Item = Result<Vec<u8>, FolderError>>) {
        let (header, file_bytes) =
            safetensors_header(self.tensors.clone(), |index| self.dtype_of(&self.tensors[index].0));
        let pieces = self.tensors.iter().flat_map(move |(name, shape)| {
            tiles(shape.iter().product(), super::import::READ_VALUES).map(move |piece| {
                let mut values = vec![0.0; piece.len()];
                match source_of(self.config.family(), name) {
                    Source::Dense(name) => _ = self.dense.read(&name, shape, piece.start, &mut values)?,
                    Source::Router => {
                        let std = self.config.router_init_std() as f32;
                        Random::new(seed, name).fill_normal(piece.start as u64, std, &mut values);
                    }
                    Source::Zeros => {}
                }
                Ok(self.dtype_of(name).encode(&values))
            })
        });
        (file_bytes, [Ok(header)].into_iter().chain(pieces))
    }

    fn dtype_of(&self, name: &str) -> ExportDtype {
        if source_of(self.config.family(), name) == Source::Zeros { ExportDtype::F32 } else { self.dtype }
    }
}

/// The model and its vocabulary, in the family whose attention is that of the dense class.
fn with_experts(
    declared: &Map<String, Value>,
    experts: usize,
    top_k: usize,
) -> Result<(ModelConfig, usize), Unsupported> {
    let json = Value::Object(declared.clone());
    let mut dense = ConfigReader::new(&json);
    let width = dense.size("intermediate_size")?;
    // What the dense classes assume for keys that are left out.
    let mut defaults = json!({ "rms_norm_eps": 1e-6, "rope_theta": 1e4 });
    let (family, added) = match dense.get::<String>("model_type")?.as_deref() {
        Some("llama") => {
            defaults["num_key_value_heads"] = json!(dense.size("num_attention_heads")?);
            (Family::Mixtral, json!({}))
        }
        Some("qwen2") => {
            dense.require("partial_rotary_factor", 1.0)?;
            let added = json!({
                "moe_intermediate_size": width,
                "attention_bias": true,
                "partial_rotary_factor": 1.0,
                "n_shared_experts": 0,
                "first_k_dense_replace": 0,
            });
            (Family::Glm4Moe, added)
        }
        Some("qwen3") => {
            defaults["head_dim"] = json!(128);
            (Family::Qwen3Moe, json!({ "moe_intermediate_size": width, "norm_topk_prob": true }))
        }
        _ => return Err(dense.refuse("model_type", "llama, qwen2 or qwen3")),
    };
    UNUSED_OPTIONS.into_iter().try_for_each(|key| dense.require(key, false))?;
    if dense.get::<Vec<String>>("layer_types")?.iter().flatten().any(|kind| kind != "full_attention") {
        return Err(dense.refuse("layer_types", "full_attention throughout"));
    }
    let mut kept = declared.clone();
    kept.retain(|key, _| !UNUSED_OPTIONS.iter().chain(&IDLE_KEYS).any(|it| it == key));
    let keys = &family.class().keys;
    let sizes = json!({ "model_type": family.name(), keys.experts[0]: experts, keys.top_k[0]: top_k });
    let json = [kept.into(), added, sizes].into_iter().fold(defaults, joined);
    hugging_face::check_understood(&json)?;
    let (config, vocab) = hugging_face::parse_config(&json)?;
    if config.rotary_dim() != config.head_dim() {
        return Err(dense.refuse("partial_rotary_factor", "1.0"));
    }
    Ok((config, vocab))
}

fn source_of(family: Family, name: &str) -> Source {
    let names = &family.class().tensors;
    let Some((layer, within)) = name.split_once(&format!(".{}.", names.block)) else {
        return Source::Dense(name.into());
    };
    let module = within.strip_suffix(".weight").and_then(|path| path.rsplit('.').next());
    match names.expert.iter().position(|&projection| Some(projection) == module) {
        Some(index) if within.starts_with("experts.") => {
            Source::Dense(format!("{layer}.mlp.{}.weight", MLP[index]))
        }
        _ if module == Some(names.router) => Source::Router,
        _ => Source::Zeros,
    }
}
