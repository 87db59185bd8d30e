//! The hosts that each pool has found faulty, so that a job is marked even if its pool had deleted it by then.
//!
//! A finding is the name of an empty object, and nothing removes one.

use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::path::Path;
use trimtab_checkpoint::HostId;

use crate::catalog::{Catalog, Entry};
use crate::{Archive, ArchiveError, Archiver};

/// How often a pool has found each host faulty.
pub(crate) type Findings = BTreeMap<HostId, u32>;

impl Archiver {
    pub(crate) async fn publish_findings(&self, findings: &Findings) -> Result<(), ArchiveError> {
        let (archive, folder) = (&self.archive, folder_of(&self.pool_id));
        if findings.is_empty() {
            return Ok(());
        }
        archive.check_marker().await?;
        archive.close(folder.clone()).await;
        let published = archive.findings(&self.pool_id).await?;
        for (host, count) in findings {
            if published.get(host) < Some(count) {
                let path = folder.clone().join(format!("{host}.{count}"));
                archive.write_unless_intact(path, Bytes::new(), |_| true).await?;
            }
        }
        Ok(())
    }
}

impl Archive {
    /// Gives `entry` the marks that its pool would give it now.
    pub(crate) async fn add_later_marks(
        &self,
        catalog: &Catalog,
        entry: &mut Entry,
    ) -> Result<(), ArchiveError> {
        let (Some(pool), Some(manifest)) = (&entry.index.pool, &entry.manifest) else { return Ok(()) };
        if !catalog.findings.lock().contains_key(pool) {
            let findings = self.findings(pool).await?;
            catalog.findings.lock().insert(pool.clone(), findings);
        }
        let findings = &catalog.findings.lock()[pool];
        entry.index.submission.marks.add_findings(manifest, findings);
        Ok(())
    }

    async fn findings(&self, pool: &str) -> Result<Findings, ArchiveError> {
        let parse = |path: &Path| {
            let (host, count) = path.filename()?.rsplit_once('.')?;
            Some((host.parse::<HostId>().ok()?, count.parse::<u32>().ok()?))
        };
        let mut findings = Findings::new();
        for (host, count) in self.list(&folder_of(pool)).await?.iter().filter_map(|it| parse(&it.location)) {
            let highest = findings.entry(host).or_default();
            *highest = count.max(*highest);
        }
        Ok(findings)
    }
}

/// No job can have this id.
fn folder_of(pool: &str) -> Path {
    Path::from_iter([format!(".findings-{pool}")])
}
