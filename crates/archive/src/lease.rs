//! A restore that a prune has overtaken takes a lease, and later prunes leave its job alone meanwhile.
//!
//! Nothing but that restore's progress depends on it. So it is no error if the archive cannot be written to, and clocks may differ.

use std::time::Duration;

use bytes::Bytes;
use object_store::ObjectStoreExt;
use object_store::path::Path;
use tokio::sync::oneshot;
use tokio::time::timeout;
use trimtab_checkpoint::JobId;

use crate::objects::{LEASES, folder_of};
use crate::{Archive, ArchiveError};

/// From its last renewal. It ends so if its server dies, or has no right to delete.
pub(crate) const LEASE_LASTS: Duration = Duration::from_secs(3600);
const RENEWAL: Duration = Duration::from_secs(300);

/// It is given back when this is dropped.
pub(crate) struct Lease(#[expect(dead_code, reason = "only its lifetime matters")] oneshot::Sender<()>);

impl Archive {
    pub(crate) async fn lease(&self, id: &JobId) -> Lease {
        let path = folder_of(id).join(LEASES).join(format!("{:016x}", getrandom::u64().unwrap_or_default()));
        let (archive, (lease, mut dropped)) = (self.clone(), oneshot::channel());
        archive.renew(&path).await;
        tokio::spawn(async move {
            while timeout(RENEWAL, &mut dropped).await.is_err() {
                archive.renew(&path).await;
            }
            let _ = archive.objects.delete(&path).await;
        });
        Lease(lease)
    }

    async fn renew(&self, path: &Path) {
        let write = async {
            self.check_marker().await?;
            Ok::<_, ArchiveError>(self.objects.put(path, Bytes::new().into()).await?)
        };
        if let Err(error) = write.await {
            tracing::warn!(
                "prunes may keep a restore from finishing, since {path} cannot be written: {error}"
            );
        }
    }
}
