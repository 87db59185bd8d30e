//! Stores the newest step of a paused, cancelled or failed job whole, and every kept step, so that reading them takes no replay.
//!
//! A later version of trimtab may have another optimizer, and must still be able to export and fork those steps.
//!
//! Invariant: the log stays as it is. The step is safe without its whole forms, so a failure here only costs a retry.

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use trimtab_checkpoint::files::{FileId, Source};
use trimtab_checkpoint::saved::Shard;
use trimtab_protocol::replay::encode_job;

use super::job::{JobFiles, LoggedStep};
use crate::inventory::Inventory;
use crate::term::Term;

const CHUNKS_AT_ONCE: usize = 16;

/// Gives each whole form its copies. Those of the newest step get them only for as long as the job stays at rest.
pub(super) async fn store(term: &Term, inventory: &Inventory, files: &JobFiles) {
    for step in files.logged_steps.iter().filter(|step| step.is_kept || !files.snapshot.record.wants_hosts())
    {
        store_step(term, inventory, files, step).await;
    }
}

async fn store_step(term: &Term, inventory: &Inventory, files: &JobFiles, step: &LoggedStep) {
    let (record, LoggedStep { manifest, whole_forms: forms, is_kept }) = (&files.snapshot.record, step);
    let (encoded_job, copies) = (encode_job(&record.submission.job), files.copies());
    let store = async |(Shard { file, .. }, source): (&Shard, Source)| {
        if !is_kept && term.state().jobs[&file.job].record.wants_hosts() {
            return;
        }
        if inventory.holders(file).intact.is_empty() {
            replay_on_holders(term, inventory, &encoded_job, &source, file, copies).await;
        } else {
            inventory.replicate(file, None, copies).await;
        }
    };
    let logged = inventory.chunk_sources(manifest).into_iter().filter(|it| !it.log.is_empty());
    stream::iter(Vec::from_iter(forms.iter().zip(logged).map(store))).buffered(CHUNKS_AT_ONCE).count().await;
}

/// Has up to `copies` hosts that hold a chunk's snapshot replay it, and store the result as `name`. The next inventory
/// shows which of them did.
pub(crate) async fn replay_on_holders(
    term: &Term,
    inventory: &Inventory,
    encoded_job: &Bytes,
    source: &Source,
    name: &FileId,
    copies: usize,
) {
    let holders = source.snapshot.holders.iter().filter_map(|peer| inventory.host(&peer.id)).take(copies);
    join_all(holders.map(|host| async move {
        let source = source.clone().nearest_first(&host.peer);
        let replay = term.files.replay(&host.peer, encoded_job, vec![source], Some(name));
        if let Some(Err(error)) = host.gone.run_until_cancelled(replay).await {
            tracing::debug!(file = %name, "a replay failed: {error}");
        }
    }))
    .await;
}
