//! Stores the newest step of a paused, cancelled or failed job whole, and every kept step, so that reading them takes no replay.
//!
//! A later version of trimtab may have another optimizer, and must still be able to export and fork those steps.
//!
//! Invariants:
//! - The log stays as it is. The step is safe without its whole forms, so a failure here only costs a retry.
//! - A pass begins none after a while, and the next goes on from there. So they keep no lost copy waiting for long, and
//!   those that always fail keep no others from their turn.

use bytes::Bytes;
use futures::future::join_all;
use futures::{StreamExt, stream};
use tokio::time::Instant;
use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::{DiskLimit, FileId, Source};
use trimtab_protocol::replay::encode_job;

use crate::inventory::Inventory;
use crate::tasks::repair::job::{JobFiles, LoggedStep};
use crate::tasks::repair::queue::COPYING_TIME;
use crate::tasks::term::Term;

const CHUNKS_AT_ONCE: usize = 16;

/// The job, and the number of its whole forms, with which a pass that ran out of time is to be continued.
pub(super) type Position = (JobId, usize);

/// Gives each whole form its copies. Those of the newest step get them only for as long as the job stays at rest.
///
/// The `jobs` are sorted by id. It begins at `from`, and returns where to go on if it has not come to the end.
pub(super) async fn store(
    term: &Term,
    inventory: &Inventory,
    jobs: &[JobFiles],
    from: Option<Position>,
) -> Option<Position> {
    let deadline = Instant::now() + COPYING_TIME;
    for files in jobs {
        let first = match &from {
            Some((id, _)) if files.id < *id => continue,
            Some((id, first)) if files.id == *id => *first,
            _ => 0,
        };
        if let Some(next) = store_job(term, inventory, files, first, deadline).await {
            return Some((files.id.clone(), next));
        }
    }
    None
}

/// Returns the number of the first whole form for which there was no time.
async fn store_job(
    term: &Term,
    inventory: &Inventory,
    files: &JobFiles,
    first: usize,
    deadline: Instant,
) -> Option<usize> {
    let (record, mut forms) = (&files.snapshot.record, Vec::new());
    for LoggedStep { manifest, whole_forms, is_kept } in
        files.logged_steps.iter().filter(|step| step.is_kept || !record.wants_hosts())
    {
        let logged = inventory.chunk_sources(manifest).into_iter().filter(|it| !it.log.is_empty());
        forms.extend(whole_forms.iter().zip(logged).map(|(shard, source)| (&shard.file, source, *is_kept)));
    }
    if forms.is_empty() {
        return None;
    }
    let (encoded_job, copies) = (encode_job(&record.submission.job), files.copies());
    let store = async |(number, (file, source, is_kept)): (usize, (&FileId, Source, bool))| {
        if Instant::now() >= deadline {
            return Some(number);
        }
        if !is_kept && term.state().jobs[&file.job].record.wants_hosts() {
            return None;
        }
        if inventory.holders(file).intact.is_empty() {
            replay_on_holders(term, inventory, &encoded_job, &source, file, copies).await;
        } else {
            inventory.replicate(file, None, copies).await;
        }
        None
    };
    let stores = Vec::from_iter(forms.into_iter().enumerate().skip(first).map(store));
    let left: Vec<_> = stream::iter(stores).buffered(CHUNKS_AT_ONCE).collect().await;
    left.into_iter().flatten().next()
}

/// Has up to `copies` hosts that hold a chunk's snapshot replay it, and store the result as `name`. The next inventory
/// shows which of them did. None takes any of its disk's reserve.
pub(crate) async fn replay_on_holders(
    term: &Term,
    inventory: &Inventory,
    encoded_job: &Bytes,
    source: &Source,
    name: &FileId,
    copies: usize,
) {
    let holders = source.snapshot.holders.iter().filter_map(|peer| inventory.host(&peer.id)).take(copies);
    let files = &term.files.within(DiskLimit { estimate_bytes: 0 });
    join_all(holders.map(|host| async move {
        let source = source.clone().nearest_first(&host.peer);
        let replay = files.replay(&host.peer, encoded_job, vec![source], Some(name));
        if let Some(Err(error)) = host.gone.run_until_cancelled(replay).await {
            tracing::debug!(file = %name, "a replay failed: {error}");
        }
    }))
    .await;
}
