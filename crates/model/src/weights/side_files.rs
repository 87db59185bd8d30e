//! What an export takes over unchanged from the folder of a job's initial weights: how its tokenizer begins and ends a text,
//! and the files that only other programs read.
//!
//! Invariant: an export gets a file as it was at submission, or not at all. A small one is stored with the job. Of a large
//! one the job has only the hash, so the folder must still be there.

use std::collections::{BTreeMap, BTreeSet};
use std::path::PathBuf;

use serde::{Deserialize, Serialize};
use serde_json::Value;
use serde_json::value::RawValue;

use super::import::bytes_in;
use super::untrained::Hashes;
use super::{ExportFile, FolderError, ModelFolder, OpenFile, UntrainedFile};

/// The chat template of a processor, in its older form.
pub const PROCESSOR_TEMPLATE_FILE: &str = "chat_template.json";
/// How a model with more than text prepares its inputs.
pub const PROCESSOR_FILES: [&str; 4] = [
    "processor_config.json",
    "preprocessor_config.json",
    "video_preprocessor_config.json",
    "audio_tokenizer_config.json",
];
/// llama.cpp's converter needs a SentencePiece vocabulary in this form.
const SENTENCEPIECE_FILE: &str = "tokenizer.model";
const GONE: &str = "is gone or has changed since the job was submitted. If it has moved, submit the job again with the new init.path";
/// Real ones have a few hundred.
const POST_PROCESSOR_BYTES_MAX: usize = 8 << 10;
/// Of all files that are stored with a job.
const STORED_BYTES_MAX: usize = 8 << 10;

/// The names of the side files.
pub fn side_files() -> impl Iterator<Item = &'static str> {
    PROCESSOR_FILES.into_iter().chain([PROCESSOR_TEMPLATE_FILE, SENTENCEPIECE_FILE])
}

#[derive(Default, Serialize, Deserialize)]
pub(super) struct SideFiles {
    pub folder: PathBuf,
    /// That of its `tokenizer.json`, as JSON, if it has that file.
    pub post_processor: Option<String>,
    files: BTreeMap<String, Contents>,
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub untrained: Option<Hashes>,
    /// Earlier releases stored only some keys of the folder's `tokenizer_config.json`.
    #[serde(default)]
    pub has_all_tokenizer_keys: bool,
}

#[derive(Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
enum Contents {
    Text(String),
    Blake3(String),
}

impl SideFiles {
    /// `None` if the folder has nothing of the kind. `path` is its canonical one.
    pub fn read(
        folder: &ModelFolder,
        path: PathBuf,
        keeps_template: bool,
    ) -> Result<Option<Self>, FolderError> {
        #[derive(Deserialize)]
        struct Tokenizer<'a> {
            #[serde(borrow)]
            post_processor: Option<&'a RawValue>,
        }
        let post_processor = folder.text_in(ExportFile::Tokenizer.name())?.and_then(|text| {
            let text =
                serde_json::from_str::<Tokenizer>(&text).ok()?.post_processor.map_or("null", RawValue::get);
            let text = Some(text).filter(|it| it.len() <= POST_PROCESSOR_BYTES_MAX)?;
            serde_json::from_str::<Value>(text).ok().map(|it| it.to_string())
        });
        let (mut files, mut room) = (BTreeMap::new(), STORED_BYTES_MAX);
        for name in side_files().filter(|&name| keeps_template || name != PROCESSOR_TEMPLATE_FILE) {
            let Some(bytes) = folder.bytes_in(name)? else { continue };
            let contents = match str::from_utf8(&bytes) {
                Ok(text) if text.len() <= room => {
                    room -= text.len();
                    Contents::Text(text.into())
                }
                _ => Contents::Blake3(blake3::hash(&bytes).to_string()),
            };
            files.insert(name.to_owned(), contents);
        }
        Ok((post_processor.is_some() || !files.is_empty()).then_some(Self {
            folder: path,
            post_processor,
            files,
            untrained: None,
            has_all_tokenizer_keys: true,
        }))
    }

    /// For the folder at this canonical path.
    pub fn none_in(folder: PathBuf) -> Self {
        Self { folder, has_all_tokenizer_keys: true, ..Self::default() }
    }

    /// The file of the untrained tensors, and the hash that it must have. `None` if the folder had none.
    pub fn untrained(
        &self,
        used: &BTreeSet<String>,
        open: OpenFile,
    ) -> Result<Option<(UntrainedFile, String)>, FolderError> {
        let Some(hashes) = &self.untrained else { return Ok(None) };
        let changed = || FolderError::new(&self.folder, GONE);
        let folder = ModelFolder::open_with(&self.folder, open);
        let file = UntrainedFile::of(folder.map_err(|it| if it.is_missing { changed() } else { it })?, used)?;
        let file =
            file.filter(|it| blake3::hash(&it.header).to_string() == hashes.header).ok_or_else(changed)?;
        Ok(Some((file, hashes.file.clone())))
    }

    /// `None` if the folder had no such file.
    pub fn contents(&self, name: &str, open: &OpenFile) -> Result<Option<Vec<u8>>, FolderError> {
        let path = self.folder.join(name);
        match self.files.get(name) {
            None => Ok(None),
            Some(Contents::Text(text)) => Ok(Some(text.clone().into_bytes())),
            Some(Contents::Blake3(hash)) => match bytes_in(&path, open)? {
                Some(bytes) if blake3::hash(&bytes).to_string() == *hash => Ok(Some(bytes)),
                _ => Err(FolderError::new(&path, GONE)),
            },
        }
    }
}
