//! Putting a prepared data set on S3.
//!
//! The manifest goes last, so an interrupted upload leaves nothing that opens, and may simply be repeated. A data
//! set that is there already is never replaced, and nor is any other object: a prefix must be empty when it is claimed, and
//! only the data set that has claimed it is written there.

use std::fs::{self, File};
use std::io::Read;
use std::path::{Path, PathBuf};

use object_store::multipart::MultipartStore;
use object_store::path::Path as Key;
use object_store::{ObjectStore, ObjectStoreExt, PutMode};
use tempfile::TempDir;

use super::reader::{TRANSFER_RETRY_TIMEOUT, bucket_for_transfer};
use super::{Bucket, S3Dataset, cache};
use crate::manifest::MANIFEST_FILE;
use crate::{DataError, Dataset};

const PART_BYTES_MIN: u64 = 16 << 20;
/// S3's limit.
const PARTS_MAX: u64 = 10_000;
/// Holds the digest of the one data set that may be written under a prefix. It is created first, and stays.
const CLAIM_FILE: &str = ".trimtab-claim";

/// A data set that is made on this machine's disk and then uploaded.
pub(crate) struct Upload {
    url: PathBuf,
    local: TempDir,
}

impl Upload {
    /// Fails at once if the bucket cannot be reached, and not after hours of tokenizing.
    pub fn start(url: &Path) -> Result<Self, DataError> {
        let (bucket, prefix) = bucket_for_transfer(url)?;
        check_is_free(&bucket, &prefix, url)?;
        // Not in /tmp, which is often in memory.
        let root = cache::root();
        let local = fs::create_dir_all(&root).and_then(|()| TempDir::with_prefix_in("upload-", &root));
        Ok(Self { url: url.to_owned(), local: local.map_err(DataError::io(&root))? })
    }

    /// Where to write the data set.
    pub fn folder(&self) -> &Path {
        self.local.path()
    }

    pub fn finish(self, local: &Dataset) -> Result<Dataset, DataError> {
        let open = || S3Dataset::open(&self.url, TRANSFER_RETRY_TIMEOUT).map(Dataset::on_s3);
        match open() {
            Err(DataError::NotPrepared(_)) => {}
            Ok(old) if old.is_whole_copy_of(local.digest(), local.special_tokens()) => return Ok(old),
            Err(error @ DataError::Unreachable { .. }) => return Err(error),
            _ => return Err(crate::writer::holds_another(&self.url)),
        }
        let (bucket, prefix) = Bucket::at(&self.url, TRANSFER_RETRY_TIMEOUT)?;
        check_is_free(&bucket, &prefix, &self.url)?;
        if !claim(&bucket, &prefix, local.digest().to_string())? {
            return Err(crate::writer::holds_another(&self.url));
        }
        for entry in fs::read_dir(self.folder()).map_err(DataError::io(self.folder()))? {
            let name =
                entry.map_err(DataError::io(self.folder()))?.file_name().to_string_lossy().into_owned();
            if name != MANIFEST_FILE {
                put_file(&bucket, &prefix.clone().join(name.as_str()), &self.folder().join(&name))?;
            }
        }
        let (path, key) = (self.folder().join(MANIFEST_FILE), prefix.join(MANIFEST_FILE));
        let json = fs::read(&path).map_err(DataError::io(&path))?;
        let put = bucket.request(&key, async |store, key| {
            match store.put_opts(&key, json.into(), PutMode::Create.into()).await {
                // By a first try whose answer was lost, or by another writer. The digest tells which.
                Err(object_store::Error::AlreadyExists { .. }) => Ok(()),
                answer => answer.map(drop),
            }
        });
        bucket.wait(&key, put)?;
        let uploaded = Some(open()?).filter(|data| data.digest() == local.digest());
        uploaded.ok_or_else(|| crate::writer::holds_another(&self.url))
    }
}

/// Fails if the prefix has objects that are no part of a data set, finished or not. Empty ones may stand for folders.
fn check_is_free(bucket: &Bucket, prefix: &Key, url: &Path) -> Result<(), DataError> {
    let objects = bucket.list(prefix)?;
    let has = |name: &str| objects.iter().any(|object| object.location == prefix.clone().join(name));
    if objects.iter().any(|object| object.size > 0) && !has(MANIFEST_FILE) && !has(CLAIM_FILE) {
        return Err(DataError::bad_input(url, "is not empty; name a new prefix to write into"));
    }
    Ok(())
}

/// Whether the prefix now belongs to the data set with this `digest`.
fn claim(bucket: &Bucket, prefix: &Key, digest: String) -> Result<bool, DataError> {
    let key = prefix.clone().join(CLAIM_FILE);
    let claim = bucket.request(&key, async move |store, key| {
        match store.put_opts(&key, digest.clone().into(), PutMode::Create.into()).await {
            Err(object_store::Error::AlreadyExists { .. }) => {
                let found = store.get(&key).await?.bytes().await?;
                Ok(digest.into_bytes() == found)
            }
            answer => answer.map(|_| true),
        }
    });
    bucket.wait(&key, claim)
}

fn put_file(bucket: &Bucket, key: &Key, path: &Path) -> Result<(), DataError> {
    let file = File::open(path).map_err(DataError::io(path))?;
    let file_bytes = file.metadata().map_err(DataError::io(path))?.len();
    let part_bytes = PART_BYTES_MIN.max(file_bytes.div_ceil(PARTS_MAX));
    let next_part = || {
        let mut part = Vec::new();
        (&file).take(part_bytes).read_to_end(&mut part).map(|_| part).map_err(DataError::io(path))
    };
    if file_bytes <= part_bytes {
        let whole = next_part()?;
        let put = bucket.request(key, async |store, key| store.put(&key, whole.into()).await);
        return bucket.wait(key, put).map(drop);
    }
    let id = bucket.wait(key, bucket.request(key, async |store, key| store.create_multipart(&key).await))?;
    let mut parts = Vec::new();
    for index in 0..file_bytes.div_ceil(part_bytes) as usize {
        let (id, part) = (id.clone(), next_part()?);
        let put = async move |store: std::sync::Arc<object_store::aws::AmazonS3>, key| {
            store.put_part(&key, &id, index, part.into()).await
        };
        parts.push(bucket.wait(key, bucket.request(key, put))?);
    }
    let complete =
        bucket.request(key, async move |store, key| store.complete_multipart(&key, &id, parts).await);
    bucket.wait(key, complete).map(drop)
}
