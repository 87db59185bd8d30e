//! Which job has an id in the archive, while that id has no index yet.
//!
//! Invariant: a claim is created before a job's first file, and replaced only if it is damaged. So of two different jobs whose first
//! copies overlap, only one is archived.

use object_store::path::Path;
use object_store::{Error, ObjectStoreExt, PutMode};
use trimtab_checkpoint::saved::Manifest;
use trimtab_coordinator::JobView;

use super::{Archive, ArchiveError, taken};

impl Archive {
    /// Fails if a different job has claimed the id of `job`, whose saved step is `manifest`.
    pub(super) async fn claim(&self, job: &JobView, manifest: &Manifest) -> Result<(), ArchiveError> {
        let path = Path::from(format!("{}/claim", job.id));
        let ours =
            with_checksum(&format!("{} {} {}", job.submission.user, manifest.fingerprint, manifest.numerics));
        match self.objects.put_opts(&path, ours.clone().into(), PutMode::Create.into()).await {
            Ok(_) | Err(Error::AlreadyExists { .. }) => {}
            // Some file systems have no hard links, and some S3 servers no conditional writes.
            Err(_) => match self.objects.head(&path).await {
                Err(Error::NotFound { .. }) => drop(self.objects.put(&path, ours.clone().into()).await?),
                found => drop(found?),
            },
        }
        let found = String::from_utf8_lossy(&self.objects.get(&path).await?.bytes().await?).into_owned();
        if found.split_once('\n').is_none_or(|(line, _)| with_checksum(line) != found) {
            self.objects.put(&path, ours.into()).await?;
        } else if found != ours {
            return Err(taken(&job.id));
        }
        Ok(())
    }
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{}\n", blake3::hash(line.as_bytes()))
}
