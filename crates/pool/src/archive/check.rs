//! Finds corrupted files in the archive while the pool can still replace them.
//!
//! Nobody waits for a background check, so it reads one file at a time and limits its rate.

use std::collections::BTreeSet;
use std::time::Duration;

use futures::{StreamExt, TryStreamExt, stream};
use object_store::ObjectStoreExt;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;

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

    /// Whether the `error` of a read is about `file` alone, as that of a bad sector is, while the archive still answers. That
    /// is reason enough to write the file again, but not to remove anything.
    pub(super) async fn is_fault_of(&self, file: &FileId, error: &ArchiveError) -> bool {
        error.is_missing_or_damaged() || self.objects.head(&file_path(file)).await.is_ok()
    }
}
