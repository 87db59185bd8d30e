//! Who computed a pool's steps of a job, once a prune has removed that pool's last index.
//!
//! The manifests of the next pool list only its own hosts, but the first may yet find one of its hosts faulty.
//!
//! Invariant: a list is written before its index is removed, and nothing removes it.

use std::collections::BTreeMap;

use bytes::Bytes;
use object_store::path::Path;
use serde::{Deserialize, Serialize};
use trimtab_checkpoint::saved::{Contribution, Manifest};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_coordinator::{Family, Marks};

use crate::catalog::{Catalog, Entry};
use crate::lineage::Lineage;
use crate::objects::{CONTRIBUTORS, folder_of};
use crate::{Archive, ArchiveError};

#[derive(Serialize, Deserialize)]
pub(crate) struct Contributors {
    pub pool: String,
    pub family: Family,
    step: u64,
    hosts: BTreeMap<HostId, Contribution>,
}

impl Contributors {
    /// `None` unless the pool of `entry` has computed its step.
    pub fn of(Entry { index, manifest, .. }: &Entry) -> Option<Self> {
        let is_own =
            |it: &&Manifest| !index.submission.marks.is_foreign(it.step) && !it.contributors.is_empty();
        let Manifest { step, contributors, .. } = manifest.as_ref().filter(is_own)?;
        let (pool, family) = (index.pool.clone()?, Family::of(&index.submission));
        Some(Self { pool, family, step: *step, hosts: contributors.clone() })
    }

    /// The marks that follow from their pool's `findings`.
    pub fn marks(&self, findings: &BTreeMap<HostId, u32>) -> Marks {
        let (mut marks, empty) = (Marks::default(), Manifest::before_first_step(0, [0; 32].into()));
        marks
            .add_findings(&Manifest { step: self.step, contributors: self.hosts.clone(), ..empty }, findings);
        marks
    }
}

impl Archive {
    pub(crate) async fn keep_contributors(
        &self,
        id: &JobId,
        lineage: Lineage,
        contributors: &Contributors,
    ) -> Result<(), ArchiveError> {
        let content = Bytes::from(serde_json::to_vec(contributors).expect("its keys are strings"));
        let path = folder_of(id).join(CONTRIBUTORS).join(name(lineage, &content));
        self.write_unless_intact(path, content, |_| true).await
    }

    /// The intact lists that prunes have kept.
    pub(crate) async fn kept_contributors(
        &self,
        catalog: &Catalog,
        lineage: Lineage,
    ) -> Result<Vec<Contributors>, ArchiveError> {
        let mut lists = Vec::new();
        for path in &catalog.contributors {
            let is_intact = |path: &Path, content: &[u8]| path.filename() == Some(&name(lineage, content));
            let content = self.index_bytes(path).await?.filter(|content| is_intact(path, content));
            lists.extend(content.and_then(|content| serde_json::from_slice::<Contributors>(&content).ok()));
        }
        Ok(lists)
    }
}

fn name(lineage: Lineage, content: &[u8]) -> String {
    format!("{lineage}.{}", &blake3::hash(content).to_hex()[..32])
}
