//! The code of a job that names only a model folder, whose class the built-in engine does not have.
//!
//! Invariants:
//! - Only the installed transformers runs. Code that the folder brings never does.
//! - The digest of `stock.py` is in the fingerprint of every such job, so that file may never change.

use serde_json::Value;

use super::Code;

/// The value of `model.code` that stands for this code.
pub const STOCK_CODE: &str = "transformers:auto";

impl Code {
    /// The code of [`STOCK_CODE`].
    pub fn stock() -> Self {
        Self::from_files(&[("model.py".into(), include_bytes!("stock.py").into())].into())
            .expect("one small file")
    }
}

/// Its argument `config_json`, given a folder's `config.json`. What describes that folder's files is left out.
pub fn stock_config(config: Value) -> String {
    const OF_FILES: [&str; 6] =
        ["auto_map", "dtype", "quantization_config", "torch_dtype", "transformers_version", "trimtab"];
    let mut config = crate::hugging_face::plain_config(config);
    if let Some(keys) = config.as_object_mut() {
        keys.retain(|key, _| {
            !key.starts_with('_') && !key.ends_with("_implementation") && !OF_FILES.contains(&key.as_str())
        });
    }
    config.to_string()
}

#[cfg(test)]
mod tests {
    #[test]
    fn the_code_never_changes() {
        assert_eq!(
            &super::Code::stock().digest().to_hex()[..16],
            "67d0dc8ef37d9932",
            "no job with it could be submitted again"
        );
    }
}
