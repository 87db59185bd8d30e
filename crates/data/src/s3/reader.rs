//! An object as a stream of bytes, for `data prepare`.
//!
//! The stream is a series of range requests for one version of the object, so it goes on where it was after an
//! outage, and never mixes two versions.

use std::collections::BTreeSet;
use std::io::{self, Read};
use std::ops::Range;
use std::path::{Path, PathBuf};
use std::sync::atomic::{AtomicBool, Ordering};
use std::time::Duration;

use bytes::{Buf, Bytes};
use futures::TryStreamExt;
use object_store::path::Path as Key;
use object_store::{ObjectMeta, ObjectStore};

use super::{Bucket, S3Dataset};
use crate::DataError;

/// Preparing may take hours, and should not be lost to a restart of the server.
pub(super) const TRANSFER_RETRY_TIMEOUT: Duration = Duration::from_secs(300);
/// Requests grow from the first size to the second, since many readers want only a header.
const REQUEST_BYTES: Range<u64> = 16 << 10..8 << 20;

/// Like [`Bucket::at`], for requests that wait out an outage. It fails at once if the server has never answered, since
/// its address may then be wrong.
pub(super) fn bucket_for_transfer(url: &Path) -> Result<(Bucket, Key), DataError> {
    // The environment names one server for all buckets.
    static HAS_ANSWERED: AtomicBool = AtomicBool::new(false);
    if !HAS_ANSWERED.load(Ordering::Relaxed) {
        let (bucket, prefix) = Bucket::at(url, Bucket::FIRST_CONTACT_TIMEOUT)?;
        let first = bucket.request(&prefix, async |store, prefix| store.list(Some(&prefix)).try_next().await);
        bucket.wait(&prefix, first)?;
        HAS_ANSWERED.store(true, Ordering::Relaxed);
    }
    Bucket::at(url, TRANSFER_RETRY_TIMEOUT)
}

/// A data set whose reads wait out an outage in the same way.
pub(crate) fn open_for_transfer(url: &Path) -> Result<S3Dataset, DataError> {
    bucket_for_transfer(url)?;
    S3Dataset::open(url, TRANSFER_RETRY_TIMEOUT)
}

#[derive(Clone, Debug)]
pub(crate) struct Object {
    bucket: Bucket,
    meta: ObjectMeta,
}

impl Object {
    /// The objects under `url`, in no order, without the empty ones that stand for folders.
    pub fn list(url: &Path) -> Result<Vec<Self>, DataError> {
        let (bucket, prefix) = bucket_for_transfer(url)?;
        let listed = bucket.list(&prefix)?;
        let keys = listed.iter().map(|meta| meta.location.as_ref());
        let folders =
            BTreeSet::from_iter(keys.flat_map(|key| key.match_indices('/').map(|(at, _)| &key[..at])));
        let mut objects = Vec::new();
        for meta in &listed {
            // The client drops the slash that ends a folder's key, so the key that it gives names nothing.
            let key = &meta.location;
            if meta.size > 0
                || !(folders.contains(key.as_ref()) || Self::head(bucket.clone(), key)?.is_none())
            {
                objects.push(Self { bucket: bucket.clone(), meta: meta.clone() });
            }
        }
        Ok(objects)
    }

    /// The object at `url`, if there is one.
    pub fn find(url: &Path) -> Result<Option<Self>, DataError> {
        let (bucket, key) = bucket_for_transfer(url)?;
        Self::head(bucket, &key)
    }

    fn head(bucket: Bucket, key: &Key) -> Result<Option<Self>, DataError> {
        Ok(bucket.head(key)?.map(|meta| Self { bucket, meta }))
    }

    pub fn url(&self) -> PathBuf {
        self.bucket.url(&self.meta.location)
    }

    pub fn bytes(&self) -> u64 {
        self.meta.size
    }

    /// Changes whenever its contents do.
    pub fn version(&self) -> String {
        format!("{:?} {}", self.meta.e_tag, self.meta.last_modified)
    }

    pub fn read(&self, range: Range<u64>) -> io::Result<Bytes> {
        let read =
            self.bucket.read_version([(&self.meta.location, range)], self.meta.e_tag.as_deref(), || ());
        read.map(|[bytes]| bytes).map_err(io::Error::other)
    }

    pub fn stream_from(&self, position: u64) -> impl Read + Send + use<> {
        Stream { object: self.clone(), position, request_bytes: REQUEST_BYTES.start, fetched: Bytes::new() }
    }
}

struct Stream {
    object: Object,
    /// Of the first byte that has not been fetched.
    position: u64,
    request_bytes: u64,
    fetched: Bytes,
}

impl Read for Stream {
    fn read(&mut self, buffer: &mut [u8]) -> io::Result<usize> {
        if self.fetched.is_empty() {
            let end = self.object.bytes().min(self.position + self.request_bytes);
            self.fetched = self.object.read(self.position..end)?;
            self.position += self.fetched.len() as u64;
            self.request_bytes = REQUEST_BYTES.end.min(self.request_bytes * 8);
        }
        (&mut self.fetched).reader().read(buffer)
    }
}
