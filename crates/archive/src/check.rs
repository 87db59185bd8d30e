//! Finds corrupted files in the archive while the pool can still replace them.
//!
//! Nobody waits for a background check, so it reads one file at a time and limits its rate.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use object_store::path::Path;
use rustix::fs::{Advice, fadvise};
use trimtab_checkpoint::files::{File, FileId};

use crate::objects::file_path;
use crate::{Archive, ArchiveError, FILES_AT_ONCE};

const LIMITED_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Clone, Copy, PartialEq)]
pub(crate) enum ReadRate {
    Unlimited,
    Limited,
}

impl Archive {
    /// Those of `files` that have the wrong content, or that cannot be read. It passes over those that are missing.
    pub(crate) async fn damaged_files(
        &self,
        files: Vec<FileId>,
        rate: ReadRate,
    ) -> Result<BTreeSet<FileId>, ArchiveError> {
        let checks = Vec::from_iter(files.into_iter().map(|file| self.if_damaged(file, rate)));
        let at_once = if rate == ReadRate::Unlimited { FILES_AT_ONCE } else { 1 };
        let found: Vec<_> = stream::iter(checks).buffer_unordered(at_once).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn if_damaged(&self, file: FileId, rate: ReadRate) -> Result<Option<FileId>, ArchiveError> {
        if rate == ReadRate::Limited {
            tokio::time::sleep(Duration::from_secs_f64(file.bytes as f64 / LIMITED_BYTES_PER_SECOND)).await;
        }
        self.evict(&file_path(&file)).await;
        match self.read_at(&file_path(&file), &file).await {
            Ok(_) | Err(ArchiveError::Missing(_)) => Ok(None),
            Err(error) if self.is_fault_of(&file_path(&file), &error).await => {
                let why = if error.is_missing_or_damaged() { String::new() } else { format!(": {error}") };
                tracing::warn!("the archive's copy of {file} is damaged{why}");
                Ok(Some(file))
            }
            Err(error) => Err(error),
        }
    }

    /// The page cache may have a good copy of what is damaged on the device. The next read reports any error.
    pub(crate) async fn evict(&self, path: &Path) {
        if let Some(path) = self.folder.as_ref().map(|root| root.join(path.as_ref())) {
            let evict =
                move || Ok::<_, io::Error>(fadvise(fs::File::open(path)?, 0, None, Advice::DontNeed)?);
            let _ = tokio::task::spawn_blocking(evict).await;
        }
    }

    /// Gives `None` if `file` is damaged or gone, or if a folder twice gives an error for it alone. Any other error of S3
    /// may be the network's.
    pub(crate) async fn read_unless_lost(&self, file: &FileId) -> Result<Option<File>, ArchiveError> {
        let outcome = match self.read(file).await {
            Err(error) if !error.is_missing_or_damaged() => self.read(file).await,
            outcome => outcome,
        };
        match outcome {
            Err(error) if error.is_missing_or_damaged() => Ok(None),
            Err(error) if self.folder.is_some() && self.is_fault_of(&file_path(file), &error).await => {
                Ok(None)
            }
            outcome => outcome.map(Some),
        }
    }

    /// Whether the `error` of a read is about `path` alone, as that of a bad sector is, while the archive still answers. That
    /// is reason enough to write the file again, but not to remove anything.
    pub(crate) async fn is_fault_of(&self, path: &Path, error: &ArchiveError) -> bool {
        error.is_missing_or_damaged() || self.objects.head(path).await.is_ok()
    }
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use object_store::memory::InMemory;
    use object_store::throttle::{ThrottleConfig, ThrottledStore};
    use trimtab_checkpoint::files::Kind;

    use super::*;

    #[tokio::test(start_paused = true)]
    async fn a_file_whose_connection_goes_silent_is_not_given_up() {
        let mut archive = Archive::on("memory", InMemory::new());
        let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "weights".into());
        assert!(archive.read_unless_lost(file.id()).await.unwrap().is_none());
        archive.write(file.id(), file.bytes().clone()).await.unwrap();
        let silent = ThrottleConfig { wait_get_per_call: Duration::from_secs(3600), ..Default::default() };
        archive.unhurried = Arc::new(ThrottledStore::new(archive.objects.clone(), silent));
        assert!(archive.read_unless_lost(file.id()).await.is_err(), "an intact file is given up");
    }
}
