//! Finds corrupted files in the archive while the pool can still replace them.
//!
//! Nobody waits for a background check, so it reads one file at a time and limits its rate.

use std::collections::BTreeSet;
use std::time::Duration;
use std::{fs, io};

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use rustix::fs::{Advice, fadvise};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};

use super::{Archive, ArchiveError, FILES_AT_ONCE, file_path};

const LIMITED_BYTES_PER_SECOND: f64 = 4e6;

#[derive(Clone, Copy, PartialEq)]
pub(super) enum ReadRate {
    Unlimited,
    Limited,
}

impl Archive {
    /// The job's files that have the right size and the wrong content, or that cannot be read.
    pub(super) async fn damaged_files(
        &self,
        id: &JobId,
        rate: ReadRate,
    ) -> Result<BTreeSet<FileId>, ArchiveError> {
        let checks: Vec<_> =
            self.files(id).await?.into_iter().map(|file| self.if_damaged(file, rate)).collect();
        let at_once = if rate == ReadRate::Unlimited { FILES_AT_ONCE } else { 1 };
        let found: Vec<_> = stream::iter(checks).buffer_unordered(at_once).try_collect().await?;
        Ok(found.into_iter().flatten().collect())
    }

    async fn if_damaged(&self, file: FileId, rate: ReadRate) -> Result<Option<FileId>, ArchiveError> {
        if rate == ReadRate::Limited {
            tokio::time::sleep(Duration::from_secs_f64(file.bytes as f64 / LIMITED_BYTES_PER_SECOND)).await;
        }
        if let Some(root) = &self.folder {
            // The page cache may have a good copy of what is damaged on the device. The read reports any error.
            let path = root.join(file_path(&file).as_ref());
            let evict =
                move || Ok::<_, io::Error>(fadvise(fs::File::open(path)?, 0, None, Advice::DontNeed)?);
            let _ = tokio::task::spawn_blocking(evict).await;
        }
        match self.read_at(&file_path(&file), &file).await {
            // A newer step may have replaced it since it was listed.
            Ok(_) | Err(ArchiveError::Store(object_store::Error::NotFound { .. })) => Ok(None),
            Err(error) if self.is_fault_of(&file, &error).await => {
                let why = if error.is_missing_or_damaged() { String::new() } else { format!(": {error}") };
                tracing::warn!("the archive's copy of {file} is damaged{why}");
                Ok(Some(file))
            }
            Err(error) => Err(error),
        }
    }

    /// Gives `None` if `file` is damaged or gone, or if a folder twice gives an error for it alone. Any other error of S3
    /// may be the network's.
    pub(super) async fn read_unless_lost(&self, file: &FileId) -> Result<Option<File>, ArchiveError> {
        let outcome = match self.read(file).await {
            Err(error) if !error.is_missing_or_damaged() => self.read(file).await,
            outcome => outcome,
        };
        match outcome {
            Err(error) if error.is_missing_or_damaged() => Ok(None),
            Err(error) if self.folder.is_some() && self.is_fault_of(file, &error).await => Ok(None),
            outcome => outcome.map(Some),
        }
    }

    /// Whether the `error` of a read is about `file` alone, as that of a bad sector is, while the archive still answers. That
    /// is reason enough to write the file again, but not to remove anything.
    async fn is_fault_of(&self, file: &FileId, error: &ArchiveError) -> bool {
        error.is_missing_or_damaged() || self.objects.head(&file_path(file)).await.is_ok()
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
        let mut archive = Archive::on(InMemory::new());
        let file = File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "weights".into());
        assert!(archive.read_unless_lost(file.id()).await.unwrap().is_none());
        archive.write_at(&file_path(file.id()), file.id(), file.bytes().clone()).await.unwrap();
        let silent = ThrottleConfig { wait_get_per_call: Duration::from_secs(3600), ..Default::default() };
        archive.unhurried = Arc::new(ThrottledStore::new(archive.objects.clone(), silent));
        assert!(archive.read_unless_lost(file.id()).await.is_err(), "an intact file is given up");
    }
}
