//! Gives a step that no running generation has written its copies, before a record names it.
//!
//! Invariant: only a host that still stays once all files are written counts. Its drain or its hand-over begins later, and so finds them.

use std::collections::BTreeSet;

use futures::{StreamExt, TryStreamExt, stream};
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};

use crate::inventory::{HostInventory, Inventory};
use crate::tasks::term::Term;

const FILES_AT_ONCE: usize = 16;

/// Copies the job's `files` until each has so many `copies`, in so many `racks`, on hosts that stay, and returns those hosts. The
/// error is a file that lacks some, and how many it has.
pub(crate) async fn complete_copies<'a>(
    term: &Term,
    inventory: &Inventory,
    job: &JobId,
    files: &'a [FileId],
    (copies, racks): (usize, usize),
) -> Result<BTreeSet<HostId>, (&'a FileId, usize)> {
    let stays = |host: &HostInventory| {
        !host.gone.is_cancelled() && term.state().hosts.get(&host.peer.id).is_some_and(|it| !it.is_leaving())
            || planted(Bug::ConfirmsOnLeavingHosts) && !host.draining
    };
    let inventory = &inventory.of_job(job).counting_only(stays);
    let racks_of =
        |holders: &[usize]| BTreeSet::from_iter(holders.iter().map(|&it| &inventory.hosts[it].domain)).len();
    let enough = |file: &'a FileId, holders: Vec<usize>| match inventory.are_too_few(&holders, copies)
        || racks_of(&holders) < racks
    {
        true => Err((file, holders.len())),
        false => Ok((file, holders)),
    };
    let complete = async |file: &'a FileId| enough(file, inventory.replicate(file, None, copies).await);
    let completions = stream::iter(Vec::from_iter(files.iter().map(complete))).buffered(FILES_AT_ONCE);
    let mut counted = BTreeSet::new();
    for (file, mut holders) in completions.try_collect::<Vec<_>>().await? {
        holders.retain(|&host| stays(&inventory.hosts[host]));
        counted.extend(enough(file, holders)?.1);
    }
    Ok(counted.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect())
}
