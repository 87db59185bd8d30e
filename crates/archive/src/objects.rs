//! Where the archive's objects lie, and how they are read and written.

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use futures::{FutureExt, TryStreamExt};
use object_store::aws::AmazonS3ConfigKey;
use object_store::local::LocalFileSystem;
use object_store::path::{Path, PathPart};
use object_store::prefix::PrefixStore;
use object_store::{ClientConfigKey, ObjectMeta, ObjectStore, ObjectStoreExt, RetryConfig};
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::Manifest;

use crate::{ArchiveError, Turn, folder, if_intact, legacy};

pub(crate) const CONTRIBUTORS: &str = "contributors";
pub(crate) const FILES: &str = "files";
pub(crate) const INDICES: &str = "indices";
pub(crate) const LEASES: &str = "leases";
pub(crate) const PRUNED: &str = "pruned";
/// Ends the name of an empty object beside a file that is being set aside.
pub(crate) const PENDING: &str = ".pending";
/// A file may take this long, and the time of its bytes at that rate.
const TRANSFER_TIMEOUT: Duration = Duration::from_secs(60);
const TRANSFER_BYTES_PER_SECOND_MIN: u64 = 25_000;

pub(crate) fn transfer_limit(bytes: u64) -> Duration {
    TRANSFER_TIMEOUT + Duration::from_secs(bytes / TRANSFER_BYTES_PER_SECOND_MIN)
}

/// The place of an archive. It is cheap to clone.
#[derive(Clone)]
pub struct Archive {
    /// As the user has named it.
    pub(crate) place: Arc<str>,
    pub(crate) objects: Arc<dyn ObjectStore>,
    /// The same, with no limit on the time of a request. It carries the files, whose limits follow from their sizes.
    pub(crate) unhurried: Arc<dyn ObjectStore>,
    /// The same, for requests that are sent only once. A retry would hide that an attempt may still be on its way.
    pub(crate) without_retries: Arc<dyn ObjectStore>,
    /// Unless it is on S3.
    pub(crate) folder: Option<Arc<std::path::Path>>,
    /// The turn in which it writes, if it is a server's.
    pub(crate) turn: Option<Turn>,
}

impl Archive {
    /// Opens `s3://BUCKET/PREFIX`, with the usual `AWS_*` variables, or a folder. It creates nothing.
    pub fn open(place: &str) -> Result<Self, Box<dyn std::error::Error>> {
        if place.starts_with("s3://") {
            let (builder, prefix) = trimtab_data::s3_settings(place.as_ref())?;
            let unhurried =
                builder.clone().with_config(AmazonS3ConfigKey::Client(ClientConfigKey::Timeout), "7d");
            let once = builder.clone().with_retry(RetryConfig { max_retries: 0, ..RetryConfig::default() });
            return Ok(Self {
                without_retries: Arc::new(PrefixStore::new(once.build()?, prefix.clone())),
                unhurried: Arc::new(PrefixStore::new(unhurried.build()?, prefix.clone())),
                ..Self::on(place, PrefixStore::new(builder.build()?, prefix))
            });
        }
        if place.contains("://") {
            return Err("give a folder, or s3://BUCKET/PREFIX".into());
        }
        let root = std::path::Path::new(place);
        // A store with a root of its own would look at that now, and its mount may hang.
        let absolute = folder::open(root)?;
        let prefix = Path::from_absolute_path(&absolute)?;
        let objects = PrefixStore::new(LocalFileSystem::new().with_fsync(true), prefix);
        Ok(Self { folder: Some(absolute.into()), ..Self::on(place, objects) })
    }

    pub(crate) fn on(place: &str, objects: impl ObjectStore) -> Self {
        let objects = Arc::new(objects);
        Self {
            place: place.into(),
            unhurried: objects.clone(),
            without_retries: objects.clone(),
            objects,
            folder: None,
            turn: None,
        }
    }

    /// A write cannot be taken back. So it runs to its end, and keeps the turn, even if its caller gives up.
    pub(crate) async fn to_its_end(
        &self,
        write: impl Future<Output = Result<(), ArchiveError>> + Send + 'static,
    ) -> Result<(), ArchiveError> {
        let turn = self.turn.clone();
        tokio::spawn(write.inspect(move |_| drop(turn))).await.map_err(std::io::Error::from)?
    }

    /// Gives up on S3 if `work`, which reads or writes `file`, is slower than any link that is of use.
    pub(crate) async fn transfer<T>(
        &self,
        file: &FileId,
        work: impl Future<Output = Result<T, ArchiveError>>,
    ) -> Result<T, ArchiveError> {
        if self.folder.is_some() {
            return work.await;
        }
        let limit = transfer_limit(file.bytes);
        let source = || format!("{file} was not transferred within {} s", limit.as_secs()).into();
        let outcome = tokio::time::timeout(limit, work).await;
        outcome.map_err(|_| object_store::Error::Generic { store: "S3", source: source() })?
    }

    pub(crate) async fn write(&self, file: &FileId, bytes: Bytes) -> Result<(), ArchiveError> {
        self.write_at(file_path(file), file, bytes).await
    }

    pub(crate) async fn write_at(&self, path: Path, file: &FileId, bytes: Bytes) -> Result<(), ArchiveError> {
        // A folder may be unmounted in the middle of an update.
        if self.folder.is_some() {
            self.check_marker().await?;
        }
        let (archive, file) = (self.clone(), file.clone());
        self.to_its_end(async move {
            let put = async { Ok(archive.unhurried.put(&path, bytes.into()).await.map(drop)?) };
            archive.transfer(&file, put).await
        })
        .await
    }

    /// Reads a file from its place, or from wherever it has been set aside.
    pub(crate) async fn read(&self, id: &FileId) -> Result<File, ArchiveError> {
        if let Some(file) = if_intact(self.read_at(&file_path(id), id).await)? {
            return Ok(file);
        }
        for part in [PRUNED, legacy::SPARES] {
            for object in self.list(&folder_of(&id.job).join(part)).await? {
                if file_in(&object).as_ref() == Some(id)
                    && let Some(file) = if_intact(self.read_at(&object.location, id).await)?
                {
                    return Ok(file);
                }
            }
        }
        // It may have been put back meanwhile.
        self.read_at(&file_path(id), id).await
    }

    pub(crate) async fn read_at(&self, path: &Path, id: &FileId) -> Result<File, ArchiveError> {
        let reading = async {
            let object = self.unhurried.get(path).await?;
            let damaged = || ArchiveError::Damaged(id.to_string());
            if object.meta.size != id.bytes {
                return Err(damaged());
            }
            File::checked_in_pieces(id, object.bytes().await?).await.ok_or_else(damaged)
        };
        self.transfer(id, reading).await
    }

    pub(crate) async fn manifest_if_intact(&self, name: &FileId) -> Result<Option<Manifest>, ArchiveError> {
        Ok(Box::pin(self.read_unless_lost(name)).await?.as_ref().map(Manifest::from_file).transpose()?)
    }

    /// A manifest that names the files which the archive has of its step.
    pub(crate) async fn whole_manifest(&self, name: &FileId) -> Result<Option<Manifest>, ArchiveError> {
        Ok(self.manifest_if_intact(name).await?.map(|manifest| manifest.with_whole_forms(name, |_| true)))
    }

    pub(crate) async fn list(&self, folder: &Path) -> Result<Vec<ObjectMeta>, ArchiveError> {
        Ok(self.objects.list(Some(folder)).try_collect().await?)
    }

    /// The ids that have a folder.
    pub(crate) async fn jobs(&self) -> Result<Vec<JobId>, ArchiveError> {
        let folders = self.objects.list_with_delimiter(None).await?.common_prefixes;
        Ok(folders.iter().filter_map(|folder| folder.filename()?.parse().ok()).collect())
    }

    /// Keeps other accounts out of one of the archive's folders.
    pub(crate) async fn close(&self, part: Path) {
        if let Some(root) = self.folder.clone() {
            let closing = tokio::task::spawn_blocking(move || folder::close_job(&root, part.as_ref()));
            let _ = self.to_its_end(closing.map(|_| Ok(()))).await;
        }
    }
}

/// It goes by the job's id, which is all that the user of another pool knows.
pub(crate) fn folder_of(id: &JobId) -> Path {
    Path::from(id.first().as_str())
}

pub(crate) fn file_path(file: &FileId) -> Path {
    path_in(FILES, file)
}

pub(crate) fn path_in(part: &str, file: &FileId) -> Path {
    folder_of(&file.job).join(part).join(PathPart::parse(&file.to_string()).expect("a file's name is plain"))
}

/// The file that `object` is named after, if it has that file's length.
pub(crate) fn file_in(object: &ObjectMeta) -> Option<FileId> {
    FileId::parse(object.location.filename()?).filter(|file| file.bytes == object.size)
}
