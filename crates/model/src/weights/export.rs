//! The files of an export.
//!
//! They depend on the weights, the model's sizes, its base model's settings and the tokenizer alone: no step, time or
//! job is written into them.

use std::fs;
use std::path::Path;

use safetensors::Dtype;
use safetensors::tensor::{Metadata, TensorInfo};
use serde::de::IgnoredAny;
use serde::{Deserialize, Serialize};
use serde_json::{Value, json};

use crate::hugging_face::add_keys_of_other_readers;
use crate::torch::Code;
use crate::weights::base::EOS;
use crate::weights::import::has_its_tensors;
use crate::weights::same_config::computes_with_eos;
use crate::weights::{BaseModel, TensorList, side_files};

/// For these model types `AutoTokenizer` ignores `tokenizer_class`, and splits text in the family's own way, unless the
/// folder brings a class of its own.
const TYPES_WITH_OWN_TOKENIZER: [&str; 5] =
    ["qwen2", "qwen3_5", "qwen3_5_moe", "qwen3_5_moe_text", "qwen4_exp"];
/// The name and the text of the module that the `auto_map` of an [`ExportFile::TokenizerConfig`] refers to. It is run
/// only with `trust_remote_code`, and transformers otherwise takes `tokenizer_class`. It holds a subclass, because
/// transformers marks the class that it gets from there, and then cannot save any tokenizer of that class.
pub const TOKENIZER_MODULE: (&str, &str) = (
    "plain_tokenizer.py",
    "from transformers import PreTrainedTokenizerFast\n\n\nclass PlainTokenizer(PreTrainedTokenizerFast):\n    pass\n",
);

/// A file of an export.
#[derive(Clone, Copy, Debug, PartialEq, Eq)]
pub enum ExportFile {
    /// The weights and biases.
    Weights,
    /// The [tensors of the base model that are not trained](super::UntrainedFile). The client puts them among the weights.
    Untrained,
    /// The model's sizes.
    Config,
    /// How to generate text. It exists if the base model had it, or if `config.json` cannot hold the stop tokens.
    GenerationConfig,
    /// The data set's tokenizer.
    Tokenizer,
    /// What `AutoTokenizer` needs beside it.
    TokenizerConfig,
    /// The code of a job's own model, packed as it was uploaded. The client unpacks it into a folder of this name.
    Code,
    /// The adapters of a job with `[lora]`, as PEFT loads them.
    AdapterWeights,
    /// What PEFT needs beside them.
    AdapterConfig,
    /// One of the [`side_files`] of the base model, by its name.
    Side(&'static str),
}

impl ExportFile {
    /// The files that every export has.
    pub const ALL: [Self; 4] = [Self::Weights, Self::Config, Self::Tokenizer, Self::TokenizerConfig];

    /// Those, and the ones that only some exports have.
    pub fn possible() -> impl Iterator<Item = Self> {
        let optional =
            [Self::Untrained, Self::GenerationConfig, Self::Code, Self::AdapterWeights, Self::AdapterConfig];
        Self::ALL.into_iter().chain(optional).chain(side_files().map(Self::Side))
    }

    /// Whether it holds trained tensors, and so differs from step to step.
    pub fn has_tensors(self) -> bool {
        matches!(self, Self::Weights | Self::AdapterWeights)
    }

    /// Whether the file at `path`, which is one of this kind, shows that it has its end.
    pub fn is_whole_at(self, path: &Path) -> bool {
        match self {
            Self::Weights | Self::Untrained | Self::AdapterWeights => has_its_tensors(path),
            Self::Code => fs::read_to_string(path).is_ok_and(|text| Code::try_from(text).is_ok()),
            // SentencePiece itself refuses a file that is cut short.
            Self::Side(name) if !name.ends_with(".json") => fs::metadata(path).is_ok_and(|it| it.len() > 0),
            _ => fs::read(path).is_ok_and(|text| serde_json::from_slice::<IgnoredAny>(&text).is_ok()),
        }
    }

    /// The file with this [`name`](Self::name).
    pub fn named(name: &str) -> Option<Self> {
        Self::possible().find(|file| file.name() == name)
    }

    /// The name under which transformers looks for it.
    pub fn name(self) -> &'static str {
        match self {
            Self::Weights => "model.safetensors",
            Self::Untrained => "untrained.safetensors",
            Self::Config => "config.json",
            Self::GenerationConfig => "generation_config.json",
            Self::Tokenizer => "tokenizer.json",
            Self::TokenizerConfig => "tokenizer_config.json",
            Self::Code => "code",
            Self::AdapterWeights => "adapter_model.safetensors",
            Self::AdapterConfig => "adapter_config.json",
            Self::Side(name) => name,
        }
    }
}

/// What the weights of an export are rounded to.
#[derive(Clone, Copy, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum ExportDtype {
    /// As they were trained.
    #[default]
    F32,
    /// The nearest bfloat16, as `model.bfloat16()` gives it.
    Bf16,
}

impl ExportDtype {
    /// The size of one value.
    pub fn bytes(self) -> usize {
        self.in_safetensors().bitsize() / 8
    }

    /// The bytes of `values` in this type.
    pub fn encode(self, values: &[f32]) -> Vec<u8> {
        match self {
            Self::F32 => values.iter().flat_map(|value| value.to_le_bytes()).collect(),
            Self::Bf16 => {
                values.iter().flat_map(|&value| half::bf16::from_f32(value).to_le_bytes()).collect()
            }
        }
    }

    /// The contents of [`ExportFile::Config`] for weights of this type, given those for [`Self::F32`].
    pub fn declared_in(self, config_json: Vec<u8>) -> Vec<u8> {
        if self == Self::F32 {
            return config_json;
        }
        let mut config: Value = serde_json::from_slice(&config_json).unwrap_or_default();
        for key in ["/dtype", "/torch_dtype", "/text_config/dtype", "/text_config/torch_dtype"] {
            config.pointer_mut(key).into_iter().for_each(|it| *it = json!("bfloat16"));
        }
        pretty(&config)
    }

    fn in_safetensors(self) -> Dtype {
        match self {
            Self::F32 => Dtype::F32,
            Self::Bf16 => Dtype::BF16,
        }
    }
}

/// The start of [`ExportFile::Weights`], and the size of the whole file. The values of `tensors` follow it, end to end,
/// so the file can be streamed. `dtype_of` takes a tensor's index.
pub fn safetensors_header(tensors: TensorList, dtype_of: impl Fn(usize) -> ExportDtype) -> (Vec<u8>, u64) {
    let typed = |(index, (name, shape))| (name, shape, dtype_of(index).in_safetensors());
    header_of(tensors.into_iter().enumerate().map(typed))
}

/// The same for tensors of any types.
pub(super) fn header_of(tensors: impl IntoIterator<Item = (String, Vec<usize>, Dtype)>) -> (Vec<u8>, u64) {
    let mut end = 0;
    let describe = |(name, shape, dtype): (String, Vec<usize>, Dtype)| {
        let start = end;
        end += shape.iter().product::<usize>() * dtype.bitsize() / 8;
        (name, TensorInfo { dtype, shape, data_offsets: (start, end) })
    };
    let tensors = tensors.into_iter().map(describe).collect();
    let metadata = Metadata::new(Some([("format".into(), "pt".into())].into()), tensors);
    let mut json = serde_json::to_vec(&metadata.expect("the offsets are contiguous")).expect("plain data");
    json.resize(json.len().next_multiple_of(8), b' ');
    let header = [&(json.len() as u64).to_le_bytes(), &json[..]].concat();
    let file_bytes = (header.len() + end) as u64;
    (header, file_bytes)
}

/// The contents of [`ExportFile::Config`], given the model's keys, the length of the job's sequences, and the tokens at
/// which its data stops generation.
///
/// The class of a job's own model may compute with `eos_token_id`, or take only one. They are then `trimtab.end_of_text`.
pub fn config_json(mut json: Value, base: &BaseModel, seq_len: usize, stop_tokens: &[u32]) -> Vec<u8> {
    base.add_to_config(&mut json, seq_len);
    let declared = base.stop_tokens();
    let all = with_stop_tokens(&declared, stop_tokens);
    let is_own = json.get("trimtab").is_some_and(Value::is_object);
    let keeps_eos = is_own && json.as_object().is_some_and(computes_with_eos);
    let first_of_several = all.get(0).filter(|_| is_own && !declared.is_array());
    if !keeps_eos {
        json[EOS] = first_of_several.unwrap_or(&all).clone();
    }
    if keeps_eos || first_of_several.is_some() {
        json["trimtab"]["end_of_text"] = all;
    }
    add_keys_of_other_readers(&mut json);
    pretty(&json)
}

/// The contents of [`ExportFile::GenerationConfig`], if the export has one, given those of [`ExportFile::Config`].
pub fn generation_config_json(config_json: &[u8], base: &BaseModel, stop_tokens: &[u32]) -> Option<Vec<u8>> {
    let config: Value = serde_json::from_slice(config_json).unwrap_or_default();
    let set_aside = config.pointer("/trimtab/end_of_text");
    let mut json = base.generation_config().or(set_aside.map(|_| json!({})))?;
    // Where this file exists, transformers takes no stop token from `config.json`.
    let declared = json.get(EOS).filter(|it| !it.is_null()).or(set_aside).unwrap_or(&config[EOS]);
    let all = with_stop_tokens(declared, stop_tokens);
    if !all.is_null() {
        json[EOS] = all;
    }
    Some(pretty(&json))
}

/// A value of `eos_token_id` that has `tokens` too. It is `declared` itself if that lacks none.
fn with_stop_tokens(declared: &Value, tokens: &[u32]) -> Value {
    let old = declared.as_array().map_or(std::slice::from_ref(declared), Vec::as_slice);
    let new = Vec::from_iter(tokens.iter().map(|token| json!(token)));
    if new.iter().all(|token| old.contains(token)) {
        return declared.clone();
    }
    let others = old.iter().filter(|token| !token.is_null() && !new.contains(token));
    match Vec::from_iter(new.iter().chain(others))[..] {
        [only] => only.clone(),
        ref all => json!(all),
    }
}

/// The contents of [`ExportFile::TokenizerConfig`], given the keys that name special tokens and the contents of
/// [`ExportFile::Config`].
pub fn tokenizer_config_json(mut special_tokens: Value, config_json: &[u8], base: &BaseModel) -> Vec<u8> {
    special_tokens["clean_up_tokenization_spaces"] = json!(false);
    special_tokens["model_input_names"] = json!(["input_ids", "attention_mask"]);
    base.add_to_tokenizer_config(&mut special_tokens);
    let config: Value = serde_json::from_slice(config_json).unwrap_or_default();
    if TYPES_WITH_OWN_TOKENIZER.iter().any(|name| config["model_type"] == *name) {
        special_tokens["auto_map"] = json!({ "AutoTokenizer": [null, "plain_tokenizer.PlainTokenizer"] });
    }
    special_tokens["tokenizer_class"] = json!("PreTrainedTokenizerFast");
    pretty(&special_tokens)
}

pub(super) fn pretty(json: &Value) -> Vec<u8> {
    format!("{json:#}\n").into_bytes()
}
