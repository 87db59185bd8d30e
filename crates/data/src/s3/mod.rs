//! Data in an S3-compatible store, named as `s3://BUCKET/PREFIX`.
//!
//! - Nothing from the server or from the cache is used before it has matched the data set's checksums.
//! - A data set that this machine has cached opens and reads with no server.
//! - Every wait is bounded. See journal/decisions/data/data-on-s3.md.

#[cfg(feature = "prepare")]
mod abandoned;
mod bucket;
mod cache;
mod dataset;
mod file;
#[cfg(feature = "prepare")]
mod outbox;
mod per_process;
#[cfg(feature = "prepare")]
mod reader;
mod replies;
#[cfg(feature = "prepare")]
mod upload;

use std::path::Path;

pub use self::bucket::s3_settings;
pub use self::file::S3File;
pub(crate) use self::{bucket::Bucket, dataset::S3Dataset};
#[cfg(feature = "prepare")]
pub(crate) use self::{
    reader::{Object, open_for_transfer},
    upload::Upload,
};

/// Whether a path is an `s3://` address, and so not a path of this machine.
pub fn is_s3(path: &Path) -> bool {
    path.as_os_str().as_encoded_bytes().starts_with(b"s3://")
}

/// The one spelling of an `s3://` address, or `None` if it is malformed or has a part such as `..`.
pub fn canonical_s3_url(url: &Path) -> Option<std::path::PathBuf> {
    let (bucket, key) = bucket::parse(url)?;
    Some(bucket::url_of(bucket, &key))
}
