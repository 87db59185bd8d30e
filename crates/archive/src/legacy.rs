//! What releases wrote before archives had a format number. It is read where it lies.
//!
//! ```text
//! .trimtab-archive  an empty folder, in some archives that are not on S3
//! JOB/STEP.json     an index without the pool's id, and perhaps with a checksum
//! JOB/spare-index   a second copy of the index that was written last, in some archives
//! JOB/spares/NAME   a second copy of a file, which may be the only one
//! ```
//!
//! Their `JOB/claim` and `JOB/removals/` only kept servers of those releases apart, and are not read.

use std::time::SystemTime;

use object_store::path::Path;
use serde_json::Value;
use trimtab_checkpoint::files::FileId;

use crate::catalog::Catalog;
use crate::index::{Index, IndexName};
use crate::lineage::Lineage;
use crate::marker::MARKER;
use crate::objects::path_in;
use crate::{Archive, ArchiveError};

pub(crate) const SPARES: &str = "spares";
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

pub(crate) fn spare_path(file: &FileId) -> Path {
    path_in(SPARES, file)
}

impl Catalog {
    pub fn has_spare(&self, file: &FileId) -> bool {
        self.set_aside.get(file).is_some_and(|paths| paths.contains(&spare_path(file)))
    }
}

/// Writes each such index under today's names too, since it may be the only copy of its job file. It can be repeated.
pub(crate) async fn copy_indices(archive: &Archive) -> Result<Vec<String>, ArchiveError> {
    let mut warnings = Vec::new();
    for id in archive.jobs().await? {
        let copy = async {
            let catalog = archive.catalog(&id).await?;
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
