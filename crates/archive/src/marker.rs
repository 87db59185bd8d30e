//! The marker, which tells an archive from a bare mount point or a mistyped place, and gives its format.
//!
//! The format is in the name of an object, so no damage to that object's content can lock an archive.

use std::{fs, io};

use object_store::ObjectStoreExt;
use object_store::path::Path;

use crate::{Archive, ArchiveError, folder, legacy};

/// No job can have this id.
pub(crate) const MARKER: &str = ".trimtab-archive";
const FORMAT_PREFIX: &str = "format-";
/// Raised whenever this version could misread, or prune wrongly, what a later one writes.
const FORMAT: u32 = 1;

impl Archive {
    /// Makes this place an archive, and returns whether it was none before, with any warnings. The jobs that are there stay.
    pub async fn init(&self) -> Result<(bool, Vec<String>), ArchiveError> {
        let is_new = !self.is_marked().await?;
        if let Some(root) = self.folder.clone() {
            let create = move || {
                folder::create(&root)?;
                // Not every parent can be opened.
                root.ancestors().flat_map(fs::File::open).for_each(|folder| drop(folder.sync_all()));
                Ok::<_, io::Error>(())
            };
            tokio::task::spawn_blocking(create).await.map_err(io::Error::from)?.map_err(|error| {
                ArchiveError::conflict(format!("cannot make the folder {}: {error}", self.place))
            })?;
        }
        let path = Path::from(format!("{MARKER}/{FORMAT_PREFIX}{FORMAT}"));
        self.objects.put(&path, "This is an archive of trimtab.\n".into()).await?;
        Ok((is_new, legacy::copy_indices(self).await?))
    }

    /// Whether this is a folder that does not exist, in one that has other entries. A mount point exists, and so does a link
    /// that leads nowhere. Below a bare mount point, the parent is empty or missing.
    pub fn is_absent_folder(&self) -> bool {
        let Some(root) = self.folder.clone() else { return false };
        let look = move || {
            let is_absent = fs::symlink_metadata(&root).is_err_and(|it| it.kind() == io::ErrorKind::NotFound);
            Ok(is_absent && fs::read_dir(root.parent().unwrap_or(&root))?.next().is_some())
        };
        trimtab_data::within_time(look).unwrap_or(false)
    }

    /// Why servers will refuse to write here, if the storage says so within a few seconds. A mount that hangs keeps no program
    /// from ending.
    pub fn refusal(&self) -> Option<ArchiveError> {
        let archive = self.clone();
        let check = move || {
            Ok(tokio::runtime::Builder::new_current_thread()
                .enable_all()
                .build()?
                .block_on(archive.check_marker()))
        };
        trimtab_data::within_time(check).ok()?.err().filter(|error| !error.is_outage())
    }

    /// Fails unless this is an archive that this version may write to.
    pub(crate) async fn check_marker(&self) -> Result<(), ArchiveError> {
        if self.is_marked().await? { Ok(()) } else { Err(self.unmarked()) }
    }

    pub(crate) fn unmarked(&self) -> ArchiveError {
        ArchiveError::Unmarked(self.place.to_string())
    }

    /// Fails if the marker is that of a later format.
    pub(crate) async fn is_marked(&self) -> Result<bool, ArchiveError> {
        let objects = self.list(&MARKER.into()).await?;
        let formats =
            objects.iter().filter_map(|it| it.location.filename()?.strip_prefix(FORMAT_PREFIX)?.parse().ok());
        match formats.max() {
            Some(..=FORMAT) => Ok(true),
            Some(later) => Err(ArchiveError::LaterFormat(later)),
            None => legacy::has_marker(self).await,
        }
    }
}
