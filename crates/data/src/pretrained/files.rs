//! Which files of a folder are its tokenizer, and the `tokenizer.json` that stands for older ones.

use std::fs;
use std::io::{self, ErrorKind};
use std::path::Path;

use serde_json::json;
use serde_json::value::RawValue;

use crate::TOKENIZER_FILE;

/// The settings beside a `tokenizer.json`.
pub const CONFIG_FILE: &str = "tokenizer_config.json";
/// A byte-level BPE from before there was a `tokenizer.json`.
pub const BPE_FILES: [&str; 2] = ["vocab.json", "merges.txt"];
/// The other forms of a vocabulary that transformers, or a model's own code, reads. None is read here.
pub const UNREAD_FILES: [&str; 7] = [
    "tokenizer.model",
    "spiece.model",
    "sentencepiece.bpe.model",
    "tiktoken.model",
    "qwen.tiktoken",
    "tekken.json",
    "vocab.txt",
];
/// How a folder gets a `tokenizer.json`.
pub const CONVERSION: &str = "load its tokenizer with AutoTokenizer, and call save_pretrained on the same folder (a tiktoken.model with code of \
     its own, like Kimi's, needs convert_tiktoken_to_fast of transformers)";
pub(super) const TEMPLATE_FILE: &str = "chat_template.jinja";
/// Has the chat templates other than the usual one.
pub const TEMPLATES_FOLDER: &str = "additional_chat_templates/";
/// The template for conversations with tools.
pub const TOOL_USE_FILE: &str = "additional_chat_templates/tool_use.jinja";

/// Whether this is `tokenizer.json`, or a file that transformers reads with it.
pub fn is_of_a_tokenizer(name: &str) -> bool {
    [TOKENIZER_FILE, CONFIG_FILE, "special_tokens_map.json", "added_tokens.json", TEMPLATE_FILE]
        .contains(&name)
        || name.starts_with(TEMPLATES_FOLDER) && name.ends_with(".jinja")
}

/// Whether this file counts only where there is no `tokenizer.json`.
pub fn is_older_vocabulary(name: &str) -> bool {
    BPE_FILES.contains(&name) || UNREAD_FILES.contains(&name)
}

/// The files of a folder and of its subfolder of templates, named as on the hub.
pub fn names_in(folder: &Path) -> io::Result<Vec<String>> {
    let mut names = Vec::new();
    for within in ["", TEMPLATES_FOLDER] {
        let entries = match fs::read_dir(folder.join(within)) {
            Err(error) if error.kind() == ErrorKind::NotFound => continue,
            entries => entries?,
        };
        for entry in entries {
            names.push(format!("{within}{}", entry?.file_name().display()));
        }
    }
    Ok(names)
}

/// The `tokenizer.json` for the texts of [`BPE_FILES`], with GPT-2's rules until a class brings its own.
pub fn from_bpe_files(vocab: &str, merges: &str) -> serde_json::Result<Vec<u8>> {
    let vocab: &RawValue = serde_json::from_str(vocab)?;
    let merges =
        json!(Vec::from_iter(merges.lines().filter(|it| !it.is_empty() && !it.starts_with("#version"))));
    let bytes = r#"{"type":"ByteLevel","add_prefix_space":false,"trim_offsets":true,"use_regex":true}"#;
    let rules =
        format!(r#""normalizer":null,"pre_tokenizer":{bytes},"post_processor":null,"decoder":{bytes}"#);
    let model = format!(r#"{{"type":"BPE","vocab":{vocab},"merges":{merges}}}"#);
    Ok(format!(r#"{{"version":"1.0","added_tokens":[],{rules},"model":{model}}}"#).into_bytes())
}
