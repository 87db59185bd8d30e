//! Gives a step that no running generation has written its copies, before a record names it.
//!
//! Invariant: only a host that still stays once all files are written counts. Its drain or its hand-over begins later, and so finds them.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, timeout_at};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_replication::queue::Urgency;
use trimtab_replication::rule::Rule;

use crate::inventory::{HostInventory, Inventory};
use crate::tasks::repair::copier::Purpose;
use crate::tasks::repair::plan::{Want, repairs};
use crate::tasks::term::Term;

/// The copies may have to wait for more urgent ones. A caller waits so long, and a second for each so many bytes.
const PATIENCE: Duration = Duration::from_secs(60);
const BYTES_PER_S_MIN: u64 = 100_000;

/// Has the job's `files` copied until the hosts that stay meet the `rule` for each, and returns those hosts. The error is a file that
/// lacks some, and how many it has. No further copy is begun once this has returned or is dropped.
pub(crate) async fn ensure<'a>(
    term: &Term,
    inventory: &Inventory,
    job: &JobId,
    files: &'a [FileId],
    rule: Rule,
) -> Result<BTreeSet<HostId>, (&'a FileId, usize)> {
    let stays = |host: &HostInventory| {
        !host.gone.is_cancelled() && term.state().hosts.get(&host.peer.id).is_some_and(|it| !it.is_leaving())
            || planted(Bug::ConfirmsOnLeavingHosts) && !host.draining
    };
    let inventory = Arc::new(inventory.of_job(job).counting_only(stays));
    if let Some(file) = files.iter().find(|file| !inventory.holders(file).have_its_content()) {
        return Err((file, 0));
    }
    let urgency =
        if term.state().jobs.contains_key(job) { Urgency::NewestStep } else { Urgency::UnsavedStep };
    let (reply, mut replies) = unbounded_channel();
    let wants = files.iter().map(|file| Want::of(file, urgency, rule.copies));
    let repairs = repairs(term, &inventory, wants, Purpose::Request(reply));
    let bytes: u64 = repairs.iter().map(|repair| repair.files[0].bytes).sum();
    let deadline = Instant::now() + PATIENCE + Duration::from_secs(bytes / BYTES_PER_S_MIN);
    term.copier.add(repairs);
    let mut holders = BTreeMap::from_iter(files.iter().map(|file| (file, inventory.lasting_holders(file))));
    while let Ok(Some((file, now))) = timeout_at(deadline, replies.recv()).await {
        let (&file, _) = holders.get_key_value(&file).expect("it was asked for");
        if !inventory.meets(rule, &now) {
            return Err((file, now.len()));
        }
        holders.insert(file, now);
    }
    let mut counted = BTreeSet::new();
    for (file, mut holders) in holders {
        holders.retain(|&host| stays(&inventory.hosts[host]));
        if !inventory.meets(rule, &holders) {
            return Err((file, holders.len()));
        }
        counted.extend(holders);
    }
    Ok(counted.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect())
}
