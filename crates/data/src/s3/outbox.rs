//! The folder in which a data set waits until it is on S3, with a record of what has been sent.
//!
//! - Once it holds a whole data set, it stays until that is uploaded, or until other inputs are prepared for its address.
//! - One process uses it at a time. Another that writes to the same address meanwhile gets a folder of its own.
//! - A record that is lost or torn only costs work: the data set is checked before it is used again.

use std::collections::BTreeMap;
use std::fs::{self, File, TryLockError};
use std::io;
use std::path::{Path, PathBuf};

use serde::{Deserialize, Serialize};

use super::cache;
use crate::{DataError, Dataset};

const INPUTS_FILE: &str = "inputs";
const SENT_FILE: &str = "sent.json";

pub(super) struct Outbox {
    folder: PathBuf,
    _locked: File,
    /// By the name of each file.
    pub sent: BTreeMap<String, Sent>,
    /// Whether the folder outlives this value.
    pub is_kept: bool,
}

#[derive(Clone, Serialize, Deserialize)]
pub(super) enum Sent {
    Parts { upload_id: String, entity_tags: Vec<String> },
    Whole,
}

impl Outbox {
    /// It is in the cache's folder and not in /tmp, which is often in memory.
    pub fn for_address(url: &Path) -> Result<Self, DataError> {
        let address = blake3::hash(url.as_os_str().as_encoded_bytes()).to_hex();
        let lock = || {
            let (_root, mut writers) = (cache::lock_root()?, 0);
            loop {
                let folder = cache::root().join(format!("upload-{address:.16}-{writers}"));
                fs::create_dir_all(&folder)?;
                let locked = File::open(&folder)?;
                match locked.try_lock() {
                    Err(TryLockError::WouldBlock) => writers += 1,
                    other => return io::Result::Ok((folder, other.map(|()| locked)?)),
                }
            }
        };
        let (folder, _locked) = lock().map_err(DataError::io(&cache::root()))?;
        let sent = fs::read(folder.join(SENT_FILE)).ok().and_then(|json| serde_json::from_slice(&json).ok());
        let is_kept = folder.join(INPUTS_FILE).exists();
        Ok(Self { folder, _locked, sent: sent.unwrap_or_default(), is_kept })
    }

    /// Where the data set is written.
    pub fn data_folder(&self) -> PathBuf {
        self.folder.join("data")
    }

    /// The data set that an earlier run made of these `inputs`, if it is sound. Otherwise the folder is emptied.
    pub fn reuse(&mut self, inputs: blake3::Hash) -> Result<Option<Dataset>, DataError> {
        let path = self.folder.join(INPUTS_FILE);
        if fs::read(&path).is_ok_and(|earlier| earlier == inputs.as_bytes())
            && let Ok(data) = Dataset::open(self.data_folder())
            && data.verify_all().is_ok()
        {
            return Ok(Some(data));
        }
        (self.sent, self.is_kept) = (BTreeMap::new(), false);
        self.empty()
            .and_then(|()| fs::write(path, inputs.as_bytes()))
            .map_err(DataError::io(&self.folder))?;
        Ok(None)
    }

    pub fn note(&mut self, name: &str, sent: Sent) {
        self.sent.insert(name.to_owned(), sent);
        let json = serde_json::to_vec(&self.sent).expect("it holds only strings");
        // A full disk must not stop the upload that would free it.
        let _ = fs::write(self.folder.join(SENT_FILE), json);
    }

    fn empty(&self) -> io::Result<()> {
        fs::read_dir(&self.folder)?.try_for_each(|entry| {
            let path = entry?.path();
            if path.is_dir() { fs::remove_dir_all(path) } else { fs::remove_file(path) }
        })
    }
}

impl Drop for Outbox {
    fn drop(&mut self) {
        if !self.is_kept {
            let _ =
                self.empty().and_then(|()| cache::lock_root()).and_then(|_root| fs::remove_dir(&self.folder));
        }
    }
}
