//! Decodes the files of a job's history, away from the server's threads.

use bytes::Bytes;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::saved::history;
use trimtab_history::sealed;

use crate::ArchiveError;

/// The entries of the segment in `file`, one for each step.
pub(crate) async fn entries(
    file: &FileId,
    content: Bytes,
    is_sealed: bool,
) -> Result<Vec<Bytes>, ArchiveError> {
    if !is_sealed {
        return Ok(history::entries(content).collect());
    }
    let decoded = tokio::task::spawn_blocking(|| sealed::records(content, 0..usize::MAX)).await;
    decoded.ok().and_then(Result::ok).ok_or_else(|| ArchiveError::Damaged(file.to_string()))
}
