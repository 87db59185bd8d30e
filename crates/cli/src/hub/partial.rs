//! A file of the cache while it is being written.
//!
//! Invariant: each file has one partial form, which one process at a time writes, and with which the next one goes on.

use std::fs::{self, File};
use std::io;
use std::os::unix::fs::MetadataExt;
use std::path::{Path, PathBuf};

pub struct Partial {
    /// It is locked, and open for appending.
    pub file: File,
    path: PathBuf,
    whole: PathBuf,
}

impl Partial {
    /// `None` if the file `whole` exists. It waits for any other process that is writing that file.
    pub fn of(whole: &Path) -> io::Result<Option<Self>> {
        let path =
            whole.with_file_name(format!(".{}.partial", whole.file_name().unwrap_or_default().display()));
        while !whole.exists() {
            fs::create_dir_all(whole.with_file_name(""))?;
            let file = File::options().read(true).append(true).create(true).open(&path)?;
            // Some network file systems have no locks. A file's size and hash still show that two have written to it.
            let _ = file.lock();
            // The last holder of the lock may have renamed it.
            if fs::metadata(&path).ok().map(|it| it.ino()) != Some(file.metadata()?.ino()) {
                continue;
            } else if !whole.exists() {
                return Ok(Some(Self { file, path, whole: whole.to_owned() }));
            }
            fs::remove_file(&path)?;
        }
        Ok(None)
    }

    pub fn finish(self) -> io::Result<()> {
        self.file.sync_all()?;
        fs::rename(self.path, self.whole)
    }
}
