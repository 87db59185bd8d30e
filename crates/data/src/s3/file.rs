//! An object that is read in ranges, as the files of a model folder are.
//!
//! Nothing here is checked or cached. A job's digest covers the weights that it reads.

use std::io;
use std::path::Path;
use std::time::Duration;

use object_store::ObjectStoreExt;
use object_store::path::Path as Key;

use super::Bucket;

const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(30);

/// An open object.
#[derive(Debug)]
pub struct S3File {
    bucket: Bucket,
    key: Key,
    bytes: u64,
}

impl S3File {
    pub(crate) fn open(url: &Path) -> io::Result<Self> {
        let (bucket, key) = Bucket::at(url, Bucket::FIRST_CONTACT_TIMEOUT).map_err(io::Error::other)?;
        let head = bucket.request(&key, async |store, key| match store.head(&key).await {
            Err(object_store::Error::NotFound { .. }) => Ok(None),
            answer => answer.map(Some),
        });
        let meta = bucket.wait(&key, head).map_err(io::Error::other)?.ok_or(io::ErrorKind::NotFound)?;
        let (bucket, key) = Bucket::at(url, READ_RETRY_TIMEOUT).map_err(io::Error::other)?;
        Ok(Self { bucket, key, bytes: meta.size })
    }

    /// Its size when it was opened.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fills `buffer` with the bytes from `offset` on.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        if buffer.is_empty() {
            return Ok(());
        }
        let [bytes] = self
            .bucket
            .read([(&self.key, offset..offset + buffer.len() as u64)])
            .map_err(io::Error::other)?;
        io::Read::read_exact(&mut &bytes[..], buffer)
    }
}
