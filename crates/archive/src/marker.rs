//! Telling an archive in a folder from its bare mount point.
//!
//! Invariant: the metadata store names a folder only once that has a marker. From then on no job is deleted on the strength of a
//! folder at that path which has none.

use std::path::PathBuf;
use std::sync::Arc;
use std::{fs, io};

use trimtab_coordinator::LeaderError;
use trimtab_metastore::MetaStore;

/// No job can have this id.
const MARKER: &str = ".trimtab-archive";

pub(super) struct Marker {
    root: PathBuf,
    key: String,
    store: Arc<dyn MetaStore>,
}

impl Marker {
    /// Servers may have the archive at different paths, so each absolute `root` has a key of its own.
    pub fn new(root: PathBuf, store: Arc<dyn MetaStore>) -> Self {
        let key = format!("archives/{}", blake3::hash(root.as_os_str().as_encoded_bytes()));
        Self { root, key, store }
    }

    /// Marks the folder, unless the pool has marked one at this path before.
    pub async fn place_once(&self) -> io::Result<()> {
        if self.store.get(&self.key).await.map_err(io::Error::other)?.is_some() {
            return Ok(());
        }
        let root = self.root.clone();
        let place = move || {
            fs::create_dir_all(root.join(MARKER))?;
            fs::File::open(root)?.sync_all()
        };
        tokio::task::spawn_blocking(place).await??;
        self.store.swap(&self.key, None, Some(b"marked")).await.map(drop).map_err(io::Error::other)
    }

    /// Fails if the folder lacks the marker that the pool has placed there.
    pub async fn check(&self) -> Result<(), LeaderError> {
        let unavailable = |error: &dyn std::error::Error| LeaderError::Unavailable(error.to_string());
        let (entry, path) = (self.store.get(&self.key).await, self.root.join(MARKER));
        if entry.map_err(|error| unavailable(&error))?.is_none() {
            return Ok(());
        }
        match tokio::fs::try_exists(&path).await {
            Ok(true) => Ok(()),
            Ok(false) => Err(LeaderError::Conflict(format!(
                "the archive lacks {}, which this pool has made, so it may not be mounted; mount it, or make that \
                 folder if the archive has been replaced",
                path.display()
            ))),
            Err(error) => Err(LeaderError::Unavailable(format!("the archive cannot be used: {error}"))),
        }
    }
}
