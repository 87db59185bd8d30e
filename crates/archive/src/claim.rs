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
        let job_file = format!("{} {} {}", job.submission.user, manifest.fingerprint, manifest.numerics);
        // A fork's job file does not say what its parent had computed. Earlier versions left that out.
        let start = job.submission.initial_step.as_ref().filter(|_| job.submission.job.spec.fork.is_some());
        let ours =
            with_checksum(&start.map_or(job_file.clone(), |start| format!("{job_file} {}", start.digest)));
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
        } else if found != ours && found != with_checksum(&job_file) {
            return Err(taken(&job.id));
        }
        Ok(())
    }
}

fn with_checksum(line: &str) -> String {
    format!("{line}\n{}\n", blake3::hash(line.as_bytes()))
}
