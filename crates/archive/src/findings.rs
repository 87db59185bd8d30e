//! The hosts that each pool has found faulty, so that a job is marked even if its pool had deleted it by then.
//!
//! A finding is the name of an empty object, and nothing removes one. So is an accusation, which counts only in one family.

use std::collections::{BTreeMap, BTreeSet};

use bytes::Bytes;
use object_store::path::Path;
use trimtab_checkpoint::HostId;
use trimtab_coordinator::{Family, Leader, Marks};

use crate::catalog::{Catalog, Entry};
use crate::contributors::Contributors;
use crate::{Archive, ArchiveError, Archiver};

/// Earlier releases take no name with this for a finding.
const ACCUSER_PREFIX: &str = "by-";

/// What a pool knows against its hosts.
#[derive(Default, PartialEq)]
pub(crate) struct Findings {
    /// How often it has found each faulty.
    counts: BTreeMap<HostId, u32>,
    accusations: BTreeSet<(HostId, String)>,
}

impl Findings {
    pub fn of(leader: &Leader) -> Self {
        Self { counts: leader.findings(), accusations: leader.accusations() }
    }

    /// An accusation counts whenever its host has joined.
    fn against(&self, family: &Family) -> BTreeMap<HostId, u32> {
        let accusers = BTreeSet::from_iter(family.accusers());
        let accused = self.accusations.iter().filter(|(_, accuser)| accusers.contains(accuser));
        self.counts.clone().into_iter().chain(accused.map(|(host, _)| (host.clone(), u32::MAX))).collect()
    }
}

impl Archiver {
    pub(crate) async fn publish_findings(&self, findings: &Findings) -> Result<(), ArchiveError> {
        let (archive, folder) = (&self.archive, folder_of(&self.pool_id));
        if *findings == Findings::default() {
            return Ok(());
        }
        archive.check_marker().await?;
        archive.close(folder.clone()).await;
        let published = archive.findings(&self.pool_id).await?;
        let counts = findings.counts.iter().filter(|(host, count)| published.counts.get(host) < Some(count));
        let accusations = findings.accusations.difference(&published.accusations);
        let counts = counts.map(|(host, count)| format!("{host}.{count}"));
        let accusations = accusations.map(|(host, accuser)| format!("{host}.{ACCUSER_PREFIX}{accuser}"));
        for name in Vec::from_iter(counts.chain(accusations)) {
            archive.write_unless_intact(folder.clone().join(name), Bytes::new(), |_| true).await?;
        }
        Ok(())
    }
}

impl Archive {
    /// Gives `entry` the marks that its pools would give it now.
    pub(crate) async fn add_later_marks(
        &self,
        catalog: &Catalog,
        entry: &mut Entry,
    ) -> Result<(), ArchiveError> {
        let lineage = entry.name.lineage;
        if !catalog.marks_of_pruned.lock().contains_key(&lineage) {
            let mut marks = Marks::default();
            for list in self.kept_contributors(catalog, lineage).await? {
                marks.merge(&self.marks_against(catalog, &list).await?);
            }
            catalog.marks_of_pruned.lock().insert(lineage, marks);
        }
        let mut marks = catalog.marks_of_pruned.lock()[&lineage].clone();
        if let Some(own) = Contributors::of(entry) {
            marks.merge(&self.marks_against(catalog, &own).await?);
        }
        entry.index.submission.marks.merge(&marks);
        Ok(())
    }

    async fn marks_against(&self, catalog: &Catalog, list: &Contributors) -> Result<Marks, ArchiveError> {
        if !catalog.findings.lock().contains_key(&list.pool) {
            let findings = self.findings(&list.pool).await?;
            catalog.findings.lock().insert(list.pool.clone(), findings);
        }
        Ok(list.marks(&catalog.findings.lock()[&list.pool].against(&list.family)))
    }

    async fn findings(&self, pool: &str) -> Result<Findings, ArchiveError> {
        let mut findings = Findings::default();
        for object in self.list(&folder_of(pool)).await? {
            let Some((host, what)) = object.location.filename().and_then(|it| it.rsplit_once('.')) else {
                continue;
            };
            let Ok(host) = host.parse::<HostId>() else { continue };
            if let Some(accuser) = what.strip_prefix(ACCUSER_PREFIX) {
                findings.accusations.insert((host, accuser.into()));
            } else if let Ok(count) = what.parse::<u32>() {
                let highest = findings.counts.entry(host).or_default();
                *highest = count.max(*highest);
            }
        }
        Ok(findings)
    }
}

/// No job can have this id.
fn folder_of(pool: &str) -> Path {
    Path::from_iter([format!(".findings-{pool}")])
}
