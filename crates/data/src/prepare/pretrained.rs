//! A Hugging Face tokenizer's files: `tokenizer.json`, and what `save_pretrained` puts beside it.

use std::collections::BTreeMap;
use std::fs;
use std::io::ErrorKind;
use std::path::{Path, PathBuf};

use serde_json::value::{RawValue, to_raw_value};
use serde_json::{Value, json};

use super::added_tokens::{Declared, entries, text_of};
use crate::{DataError, TOKENIZER_FILE};

/// The types of model for which `AutoTokenizer` takes `tokenizer.json` as it is, whatever class the folder names.
/// `python/tests/test_tokenizer_folders.py` compares them with transformers.
const TYPES_WITHOUT_A_CLASS: &str = "\
    EvollaModel arctic aria beam bigbird_pegasus canary chatlm cohere_asr ernie4_5 ernie4_5_moe flex_olmo fuyu \
    glm glm4 glm4_moe glm4_moe_lite glm4v glm4v_moe glm_image glmasr got_ocr2 gpt_bigcode gradium_phonon_tts \
    granite granitemoe granitemoehybrid granitemoeshared h2ovl_chat hyperclovax hyperclovax_vlm internlm2 \
    internlm3 iquestcoder jamba kimi_k25 kimi_linear kosmos-2 llava llava_next mimo_v2_flash minicpm3 \
    minicpm_ocr minicpmv minicpmv4_6 minicpmv4_7 minimax_m2 ministral ministral3 mistral mistral3 mistral_large4 \
    mixtral modernbert modernbert-decoder molmo molmo2 nemo_speechlm nemotron nvfp4 nystromformer olmo2 olmo3 \
    olmo_hybrid omniasr opencua openvla paddleocr_vl pegasus_x persimmon phi3 phi3_v phimoe pix2struct pixtral \
    pocket_tts smolvlm stablelm step3_vl umt5 vipllava voxtral voxtral_realtime xlm-roberta-xl";
const QWENS_WORDS: &str = r"(?i:'s|'t|'re|'ve|'m|'ll|'d)|[^\r\n\p{L}\p{N}]?\p{L}+|\p{N}| ?[^\s\p{L}\p{N}]+[\r\n]*|\s*[\r\n]+|\s+(?!\S)|\s+";

pub(super) struct Pretrained {
    /// Of `tokenizer.json`.
    pub path: PathBuf,
    /// With the tokens that only the other files declare.
    pub json: Vec<u8>,
    /// The special tokens, by names such as `eos_token`.
    pub tokens: BTreeMap<String, String>,
    pub chat_template: Option<String>,
    pub tool_use_template: Option<String>,
}

impl Pretrained {
    /// `named` is a `tokenizer.json`, or a folder that has one.
    pub fn read(named: &Path) -> Result<Self, DataError> {
        let path = if named.is_dir() { named.join(TOKENIZER_FILE) } else { named.to_owned() };
        let json = fs::read(&path).map_err(DataError::io(&path))?;
        let config = read_json(&path.with_file_name("tokenizer_config.json"))?;
        // Older versions of transformers keep tokens in a file of their own, write each as an object, and write several
        // templates as a list.
        let read_legacy = |name| match config.get("added_tokens_decoder") {
            None => read_json(&path.with_file_name(name)),
            Some(_) => Ok(Value::Null),
        };
        let (legacy, encoder) = (read_legacy("special_tokens_map.json")?, read_legacy("added_tokens.json")?);
        let places = [&config, &legacy].into_iter().flat_map(|file| {
            let among_other_keys = entries(file).filter(|(name, _)| name.ends_with("_token"));
            let own = ["model_specific_special_tokens", "extra_special_tokens"].map(|key| &file[key]);
            among_other_keys.chain(own.into_iter().flat_map(entries))
        });
        // The last place that has a name counts, even if its token is null.
        let named = BTreeMap::from_iter(places);
        let declared = Declared {
            decoder: &config["added_tokens_decoder"],
            encoder: &encoder,
            special: named.values().copied().chain(unnamed_tokens(&config, &legacy)).collect(),
            splits_special: config["split_special_tokens"] == true,
        };
        let json = declared.add_to(json).map_err(|problem| DataError::bad_input(&path, problem))?;
        let json = as_its_class_splits_text(json, &config, &path);
        let tokens =
            named.into_iter().filter_map(|(name, token)| Some((name.clone(), text_of(token)?.to_owned())));
        let templates = &config["chat_template"];
        let listed = |name: &str| {
            let entry = templates.as_array()?.iter().find(|entry| entry["name"] == name)?;
            entry["template"].as_str()
        };
        let file = |name| read_if_present(&path.with_file_name(name));
        let (chat_template, tool_use_template) =
            match (file("chat_template.jinja")?, file("additional_chat_templates/tool_use.jinja")?) {
                (None, None) => {
                    let default = listed("default").or(templates.as_str());
                    (default.map(str::to_owned), listed("tool_use").map(str::to_owned))
                }
                files => files,
            };
        Ok(Self { tokens: tokens.collect(), chat_template, tool_use_template, path, json })
    }
}

/// transformers' `LlamaTokenizer` and `CodeLlamaTokenizer` drop the file's normalizer and pre-tokenizer, and mark the
/// start of a text in their own way. This follows `AutoTokenizer` in deciding whether one of them is taken.
fn as_its_class_splits_text(file: Vec<u8>, config: &Value, path: &Path) -> Vec<u8> {
    // The file may be another program's, and transformers could then not load the folder at all.
    let model = read_json(&path.with_file_name("config.json")).unwrap_or_default();
    // The published folders of these types name a wrong class, so `AutoTokenizer` takes that of the type.
    let class = match model["model_type"].as_str().unwrap_or_default() {
        "qwen2" => "Qwen2Tokenizer",
        "qwen3_5" | "qwen3_5_moe" | "qwen3_5_moe_text" | "qwen4_exp" => "Qwen3_5Tokenizer",
        "hyperclovax_vision_v2" => "GPT2Tokenizer",
        "siglip2" => "Siglip2Tokenizer",
        _ => config["tokenizer_class"].as_str().or(model["tokenizer_class"].as_str()).unwrap_or_default(),
    };
    if TYPES_WITHOUT_A_CLASS.split(' ').any(|it| model["model_type"] == it) {
        return file;
    }
    let scheme = match class.trim_end_matches("Fast") {
        "LlamaTokenizer" | "CodeLlamaTokenizer" if config["add_prefix_space"] == false => "never",
        "LlamaTokenizer" if config["legacy"] == true => "always",
        "LlamaTokenizer" | "CodeLlamaTokenizer" => "first",
        other => return with_the_pipeline_of(other, &file, config).unwrap_or(file),
    };
    let Ok(mut parts) = serde_json::from_slice::<BTreeMap<String, &RawValue>>(&file) else { return file };
    let [normalizer, pre_tokenizer, decoder] =
        ["normalizer", "pre_tokenizer", "decoder"].map(|name| parts.get(name).map_or("null", |it| it.get()));
    let metaspace =
        json!({ "type": "Metaspace", "replacement": "▁", "prepend_scheme": scheme, "split": false });
    if [pre_tokenizer, decoder].iter().any(|it| it.contains("\"ByteLevel\""))
        || normalizer == "null"
            && serde_json::from_str::<Value>(pre_tokenizer).is_ok_and(|it| it == metaspace)
    {
        return file;
    }
    let metaspace = to_raw_value(&metaspace).expect("it is JSON");
    parts.extend([("normalizer".into(), RawValue::NULL), ("pre_tokenizer".into(), &*metaspace)]);
    serde_json::to_vec(&parts).expect("it is JSON")
}

/// The same for the other common classes. `None` if the file splits text as its class does, or is of another kind.
fn with_the_pipeline_of(class: &str, file: &[u8], config: &Value) -> Option<Vec<u8>> {
    let bytes = |use_regex: bool| {
        let add_prefix_space = config["add_prefix_space"] == true;
        json!({ "type": "ByteLevel", "add_prefix_space": add_prefix_space, "trim_offsets": true, "use_regex": use_regex })
    };
    let nfc = json!({ "type": "NFC" });
    let wanted = match class {
        "GPT2Tokenizer" => [Value::Null, bytes(true)],
        "GPTNeoXTokenizer" => [nfc, bytes(true)],
        "Qwen2Tokenizer" => {
            let words = json!({ "type": "Split", "pattern": { "Regex": QWENS_WORDS }, "behavior": "Isolated", "invert": false });
            [nfc, json!({ "type": "Sequence", "pretokenizers": [words, bytes(false)] })]
        }
        // It also splits at spaces, of which this leaves none.
        "GemmaTokenizer" => {
            [json!({ "type": "Replace", "pattern": { "String": " " }, "content": "▁" }), Value::Null]
        }
        _ => return None,
    };
    fn essence(part: &Value) -> Value {
        match part["type"].as_str() {
            Some("ByteLevel") => json!([part["add_prefix_space"] == true, part["use_regex"] != false]),
            Some("Split") if part["pattern"]["String"] == " " => Value::Null,
            Some("Sequence") => {
                let lists =
                    ["normalizers", "pretokenizers"].into_iter().filter_map(|key| part[key].as_array());
                let mut steps = Vec::from_iter(lists.flatten().map(essence));
                if steps.len() > 1 { steps.into() } else { steps.pop().unwrap_or_default() }
            }
            _ => part.clone(),
        }
    }
    const NAMES: [&str; 2] = ["normalizer", "pre_tokenizer"];
    let mut parts = serde_json::from_slice::<BTreeMap<String, &RawValue>>(file).ok()?;
    let texts = NAMES.map(|name| parts.get(name).map_or("null", |it| it.get()));
    let found = texts.map(|text| essence(&serde_json::from_str(text).unwrap_or_default()));
    // An `auto_map` names other code than the class's.
    if !config["auto_map"].is_null()
        || texts[1].contains("\"ByteLevel\"") == wanted[1].is_null()
        || found == wanted.each_ref().map(essence)
    {
        return None;
    }
    let wanted = wanted.map(|part| to_raw_value(&part).expect("it is JSON"));
    parts.extend(NAMES.map(String::from).into_iter().zip(wanted.iter().map(|part| &**part)));
    serde_json::to_vec(&parts).ok()
}

/// The special tokens without names. Of the four lists that the files may have, transformers heeds only some.
fn unnamed_tokens<'a>(config: &'a Value, legacy: &'a Value) -> Vec<&'a Value> {
    let lists =
        |file: &'a Value| ["extra_special_tokens", "additional_special_tokens"].map(|key| file.get(key));
    let ([extra, additional], [legacy_extra, legacy_additional]) = (lists(config), lists(legacy));
    let items = |list: Option<&'a Value>| list.and_then(Value::as_array).into_iter().flatten();
    let has_extra = extra.is_some_and(|it| entries(it).next().is_some()) || items(extra).next().is_some();
    let (extra, additional) = if has_extra { (extra, additional) } else { (additional.or(extra), None) };
    // An object holds named tokens, and leaves the place of the list to the older key.
    match legacy_extra.or(extra) {
        Some(Value::Array(_)) => items(extra).chain(items(legacy_extra)).collect(),
        Some(Value::Object(_)) | None => items(legacy_additional.or(additional)).collect(),
        Some(_) => Vec::new(),
    }
}

fn read_json(path: &Path) -> Result<Value, DataError> {
    serde_json::from_str(read_if_present(path)?.as_deref().unwrap_or("{}"))
        .map_err(|error| DataError::bad_input(path, format!("is not JSON ({error}); repair it")))
}

fn read_if_present(path: &Path) -> Result<Option<String>, DataError> {
    match fs::read_to_string(path) {
        Err(error) if error.kind() == ErrorKind::NotFound => Ok(None),
        text => text.map(Some).map_err(DataError::io(path)),
    }
}
