//! An object that is read in ranges, as the files of a model folder are.
//!
//! Nothing here is checked or cached. A job's digest covers the weights that it reads.

use std::io;
use std::path::Path;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::Duration;

use object_store::path::Path as Key;

use super::Bucket;
use crate::DataError;

const READ_RETRY_TIMEOUT: Duration = Duration::from_secs(30);

static HAS_MOVED: AtomicBool = AtomicBool::new(false);

/// An open object. An outage of its server is an error of the kind `HostUnreachable`.
#[derive(Debug)]
pub struct S3File {
    bucket: Bucket,
    key: Key,
    bytes: u64,
}

impl S3File {
    pub(crate) fn open(url: &Path) -> io::Result<Self> {
        let (bucket, key) = Bucket::at(url, Bucket::FIRST_CONTACT_TIMEOUT).map_err(io::Error::other)?;
        let meta = bucket.head(&key).map_err(io_error)?.ok_or(io::ErrorKind::NotFound)?;
        let (bucket, key) = Bucket::at(url, READ_RETRY_TIMEOUT).map_err(io::Error::other)?;
        Ok(Self { bucket, key, bytes: meta.size })
    }

    /// Its size when it was opened.
    pub fn bytes(&self) -> u64 {
        self.bytes
    }

    /// Fills `buffer` with the bytes from `offset` on.
    pub fn read_exact_at(&self, buffer: &mut [u8], offset: u64) -> io::Result<()> {
        let part = (&self.key, offset..offset + buffer.len() as u64);
        let [bytes] =
            self.bucket.read_version([part], None, || HAS_MOVED.store(true, Relaxed)).map_err(io_error)?;
        io::Read::read_exact(&mut &bytes[..], buffer)
    }

    /// Whether any byte of any such object has reached this process since the last call.
    pub fn take_has_moved() -> bool {
        HAS_MOVED.swap(false, Relaxed)
    }
}

fn io_error(error: DataError) -> io::Error {
    io::Error::new(
        if error.is_outage() { io::ErrorKind::HostUnreachable } else { io::ErrorKind::Other },
        error,
    )
}
