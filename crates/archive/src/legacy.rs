//! What releases wrote before archives had a format number. It is read where it lies.
//!
//! ```text
//! .trimtab-archive  an empty folder, in some archives that are not on S3
//! JOB/STEP.json     an index without the pool's id, and perhaps with a checksum
//! JOB/spare-index   a second copy of the index that was written last, in some archives
//! JOB/spares/NAME   a second copy of a file, which may be the only one
//! JOB/claim         which job has the id, for as long as that has no such index
//! JOB/removals/X    says that a server is writing such an index, or removing files
//! ```
//!
//! A server of 14289529 removes from `JOB/files` what no such index leads to. It leaves a folder alone that has none of those
//! and another job's claim, and it never removes a spare. So a writer first replaces the claim, and adds spares if it then sees
//! that such a server has got in before it.

use std::time::SystemTime;

use object_store::path::Path;
use serde_json::Value;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::FileId;

use crate::catalog::Catalog;
use crate::index::{Index, IndexName};
use crate::lineage::Lineage;
use crate::marker::MARKER;
use crate::objects::{folder_of, path_in};
use crate::{Archive, ArchiveError};

pub(crate) const SPARES: &str = "spares";
pub(crate) const REMOVALS: &str = "removals";
const SPARE_INDEX: &str = "spare-index";
/// Such an index comes before every other of its step.
const SERIAL: u64 = 0;

pub(crate) async fn has_marker(archive: &Archive) -> Result<bool, ArchiveError> {
    let Some(root) = &archive.folder else { return Ok(false) };
    Ok(tokio::fs::try_exists(root.join(MARKER)).await?)
}

/// Enters the index at `path`, if it is one, under the name that it would have today.
pub(crate) async fn enter(
    archive: &Archive,
    path: Path,
    written_at: SystemTime,
    catalog: &mut Catalog,
) -> Result<(), ArchiveError> {
    let file = path.filename().unwrap_or_default();
    let step: Option<u64> = file.strip_suffix(".json").and_then(|step| step.parse().ok());
    if step.is_none() && file != SPARE_INDEX {
        return Ok(());
    }
    match archive.index_bytes(&path).await?.and_then(|bytes| decode(&bytes)) {
        Some(index) => {
            let name = IndexName::new(&index, SERIAL, Lineage::of(&index.submission));
            catalog.add_copy(name, path, written_at);
            catalog.unnumbered.insert(name, index);
        }
        None => catalog.damaged_unnumbered_step = catalog.damaged_unnumbered_step.max(step),
    }
    Ok(())
}

fn decode(bytes: &[u8]) -> Option<Index> {
    let mut fields: Value = serde_json::from_slice(bytes).ok()?;
    let checksum = fields.as_object_mut()?.remove("checksum");
    let is_intact =
        checksum.is_none_or(|stored| stored == blake3::hash(fields.to_string().as_bytes()).to_string());
    serde_json::from_value(fields).ok().filter(|_| is_intact)
}

/// Keeps servers of 14289529 out of the folder of `id`, unless they have an index there.
pub(crate) async fn claim(archive: &Archive, id: &JobId) -> Result<(), ArchiveError> {
    let line = "a later release";
    let content = format!("{line}\n{}\n", blake3::hash(line.as_bytes()));
    archive.write_unless_intact(folder_of(id).join("claim"), content.into(), |_| true).await
}

pub(crate) fn spare_path(file: &FileId) -> Path {
    path_in(SPARES, file)
}

impl Catalog {
    /// Whether a server of an earlier release may remove files, in spite of a [`claim`] that was written before this listing.
    pub fn may_be_swept(&self) -> bool {
        self.has_removals || !self.unnumbered.is_empty() || self.damaged_unnumbered_step.is_some()
    }

    /// Such a server gives up a step that it has an index of only for one that has more.
    pub fn needs_spares(&self, manifest: &FileId) -> bool {
        self.may_be_swept() && self.unnumbered.values().all(|index| index.manifest != *manifest)
    }

    pub fn has_spare(&self, file: &FileId) -> bool {
        self.set_aside.get(file).is_some_and(|paths| paths.contains(&spare_path(file)))
    }
}

/// Writes each such index under today's names too, since it may be the only copy of its job file. It also claims the jobs
/// of 1e2aad9c. It can be repeated.
pub(crate) async fn copy_indices(archive: &Archive) -> Result<Vec<String>, ArchiveError> {
    let mut warnings = Vec::new();
    for id in archive.jobs().await? {
        let copy = async {
            let catalog = archive.catalog(&id).await?;
            if catalog.indices.len() > catalog.unnumbered.len() {
                claim(archive, &id).await?;
            }
            for (name, index) in catalog.unnumbered {
                archive.write_index(&id, name, index.encode()).await?;
            }
            Ok::<_, ArchiveError>(())
        };
        // The folder may be another account's, and the other jobs do not depend on it.
        if let Err(error) = copy.await {
            warnings.push(format!("the archived job {id} may have only one copy of its index: {error}"));
        }
    }
    Ok(warnings)
}
