//! Gives a fork the history that was away when it was made, and that has returned under its parent's name.
//!
//! Invariant: the other name is not removed until a later pass has seen the fork's own, even if the parent is deleted.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use trimtab_checkpoint::files::{FileId, Kind};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::tasks::repair::job::JobRepair;

const LINKS_AT_ONCE: usize = 8;

fn is_history(file: &FileId) -> bool {
    matches!(file.kind, Kind::Records | Kind::Drops)
}

/// Links each history file that has no copy to a file with the same content. Returns those, which must stay, and all history of
/// deleted jobs while a fork's manifest cannot be read.
pub(super) async fn link<'a>(jobs: &[JobRepair<'_>], inventory: &'a Inventory) -> BTreeSet<&'a FileId> {
    let mut missing: BTreeMap<_, Vec<&FileId>> = BTreeMap::new();
    for file in jobs.iter().flat_map(|job| &job.needs.wanted).map(|wanted| wanted.file) {
        if is_history(file) && !inventory.holders(file).have_its_content() {
            missing.entry(*file.hash().as_bytes()).or_default().push(file);
        }
    }
    let mut links = Vec::new();
    for (twin, holders) in inventory.jobs.values().flatten().take_while(|_| !missing.is_empty()) {
        for &file in missing.get(twin.hash().as_bytes()).into_iter().flatten() {
            links.extend(holders.intact.iter().map(|&host| (host, twin, file)));
        }
    }
    let link = async |&(host, twin, file): &(usize, &FileId, &FileId)| {
        inventory.check_unless_hung(host, twin).await
            && inventory.link(&inventory.hosts[host], Some(twin), file).await
    };
    stream::iter(Vec::from_iter(links.iter().map(link))).buffer_unordered(LINKS_AT_ONCE).count().await;
    let is_deleted =
        |job: &&JobRepair<'_>| job.files.snapshot.record.submission.desired_state == DesiredState::Delete;
    let is_unread_fork = |job: &JobRepair<'_>| {
        !is_deleted(&job)
            && job.files.snapshot.record.submission.job.spec.fork.is_some()
            && job.files.newest().is_none()
    };
    let is_in_doubt = jobs.iter().any(is_unread_fork);
    let deleted = jobs.iter().filter(|job| is_in_doubt && is_deleted(job));
    let in_doubt = deleted.flat_map(|job| inventory.files(&job.files.id)).filter(|file| is_history(file));
    links.into_iter().map(|(_, twin, _)| twin).chain(in_doubt).collect()
}
