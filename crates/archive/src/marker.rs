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
const FORMAT: u32 = 2;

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
        self.mark().await?;
        Ok((is_new, legacy::copy_indices(self).await?))
    }

    /// Its folder, if that does not exist. A mount point exists, and so does a link that leads nowhere.
    pub fn absent_folder(&self) -> Option<&std::path::Path> {
        let root = self.folder.clone()?;
        let error = trimtab_data::within_time(move || fs::symlink_metadata(root)).err()?;
        self.folder.as_deref().filter(|_| error.kind() == io::ErrorKind::NotFound)
    }

    /// Keeps out the releases whose prunes could remove what this one is about to write.
    pub(crate) async fn raise_format(&self) -> Result<(), ArchiveError> {
        if self.format().await?.ok_or_else(|| self.unmarked())? < FORMAT
            // The marker may be another account's, and a job is better archived than not.
            && let Err(error) = self.mark().await
        {
            tracing::warn!(
                "earlier releases can still prune {0}; run `trimtab archive init {0}`: {error}",
                self.place
            );
        }
        Ok(())
    }

    async fn mark(&self) -> Result<(), ArchiveError> {
        let path = Path::from(format!("{MARKER}/{FORMAT_PREFIX}{FORMAT}"));
        Ok(self.objects.put(&path, "This is an archive of trimtab.\n".into()).await.map(drop)?)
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

    /// The refusal of a place without a marker.
    pub fn unmarked(&self) -> ArchiveError {
        ArchiveError::Unmarked(self.place.to_string())
    }

    /// Fails if the marker is that of a later format.
    pub(crate) async fn is_marked(&self) -> Result<bool, ArchiveError> {
        Ok(self.format().await?.is_some())
    }

    async fn format(&self) -> Result<Option<u32>, ArchiveError> {
        let objects = self.list(&MARKER.into()).await?;
        let formats =
            objects.iter().filter_map(|it| it.location.filename()?.strip_prefix(FORMAT_PREFIX)?.parse().ok());
        match formats.max() {
            Some(known @ ..=FORMAT) => Ok(Some(known)),
            Some(later) => Err(ArchiveError::LaterFormat(later)),
            None => Ok(legacy::has_marker(self).await?.then_some(0)),
        }
    }
}
