//! Stores the newest step of a paused, cancelled or failed job whole, and every kept step, so that reading them takes no replay.
//!
//! A later version of trimtab may have another optimizer, and must still be able to export and fork those steps.
//!
//! Invariant: the log stays as it is. The step is safe without its whole forms, so they come last in the queue, take none of a
//! disk's reserve, and a failure only costs a retry.

use std::sync::Arc;

use bytes::Bytes;
use futures::future::join_all;
use trimtab_checkpoint::files::{DiskLimit, FileId, Source};
use trimtab_protocol::replay::encode_job;

use crate::inventory::Inventory;
use crate::tasks::repair::copier::{Action, Outcome, Purpose, Work};
use crate::tasks::repair::job::{JobFiles, LoggedStep};
use crate::tasks::term::Term;
use trimtab_replication::queue::{Rank, Repair, Urgency};
use trimtab_replication::routes::Route;
use trimtab_replication::rule::Risk;

/// One that lacks copies.
pub(super) struct WholeForm {
    pub file: FileId,
    source: Source,
    encoded_job: Bytes,
    copies: usize,
    is_kept: bool,
}

/// A repair for each whole form that needs one. Those of the newest step are stored only while the job is at rest.
pub(super) fn repairs(inventory: &Inventory, files: &JobFiles) -> Vec<Repair<Work>> {
    let (record, copies) = (&files.snapshot.record, files.copies());
    let (mut repairs, mut shared, mut bytes_ahead) = (Vec::new(), None, 0);
    for &LoggedStep { ref manifest, ref whole_forms, is_kept } in
        files.logged_steps.iter().filter(|step| step.is_kept || !record.wants_hosts())
    {
        let logged = inventory.chunk_sources(manifest).into_iter().filter(|it| !it.log.is_empty());
        for (shard, source) in whole_forms.iter().zip(logged) {
            if !inventory.needs_repair(&shard.file, copies) {
                continue;
            }
            let first_holder = |file| inventory.holders(file).intact.first().copied();
            let worker = first_holder(&shard.file).or_else(|| first_holder(&source.snapshot.file));
            let share = || {
                (encode_job(&record.submission.job), Arc::new(inventory.of_job(&files.id).sparing_reserves()))
            };
            let (encoded_job, inventory) = shared.get_or_insert_with(share).clone();
            let whole_form = WholeForm { file: shard.file.clone(), source, encoded_job, copies, is_kept };
            let work = Work {
                inventory,
                route: Route { source: worker, targets: Vec::new() },
                action: Action::Store(whole_form.into()),
                purpose: Purpose::Pass,
            };
            repairs.push(work.ranked(Rank::new(Risk::Misplaced, Urgency::WholeForm, bytes_ahead)));
            bytes_ahead += shard.file.bytes;
        }
    }
    repairs
}

impl WholeForm {
    pub async fn store(&self, term: &Term, inventory: &Inventory) -> Outcome {
        let &Self { ref file, ref source, ref encoded_job, copies, is_kept } = self;
        let is_wanted = {
            let record = &term.state().jobs[&file.job].record;
            is_kept || !record.wants_hosts() && record.saved_step() == file.step
        };
        let stored = if !is_wanted {
            copies
        } else if inventory.holders(file).intact.is_empty() {
            replay_on_holders(term, inventory, encoded_job, source, file, copies).await
        } else {
            inventory.replicate(file, None, copies).await.len()
        };
        let has_failed = is_wanted && stored <= inventory.lasting_holders(file).len();
        Outcome { holders: Vec::new(), has_failed }
    }
}

/// Has up to `copies` hosts that hold a chunk's snapshot replay it, and store the result as `name`. Returns how many
/// did. None takes any of its disk's reserve.
pub(crate) async fn replay_on_holders(
    term: &Term,
    inventory: &Inventory,
    encoded_job: &Bytes,
    source: &Source,
    name: &FileId,
    copies: usize,
) -> usize {
    let holders = source.snapshot.holders.iter().filter_map(|peer| inventory.host(&peer.id)).take(copies);
    let files = &term.files.within(DiskLimit { estimate_bytes: 0 });
    let outcomes = join_all(holders.map(|host| async move {
        let source = source.clone().nearest_first(&host.peer);
        let replay = files.replay(&host.peer, encoded_job, vec![source], Some(name));
        let outcome = host.gone.run_until_cancelled(replay).await?;
        outcome.inspect_err(|error| tracing::debug!(file = %name, "a replay failed: {error}")).ok()
    }));
    outcomes.await.into_iter().flatten().count()
}
