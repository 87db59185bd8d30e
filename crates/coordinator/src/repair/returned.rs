//! Gives a fork the history that was away when it was made, and that has returned under its parent's name.
//!
//! Invariant: the other name is not removed until a later pass has seen the fork's own, even if the parent is deleted.

use std::collections::{BTreeMap, BTreeSet};

use futures::{StreamExt, stream};
use trimtab_checkpoint::files::{FileId, Kind};

use super::job::JobRepair;
use crate::inventory::Inventory;

const LINKS_AT_ONCE: usize = 8;

/// Links each history file that has no copy to a file with the same content. Returns those, which must stay.
pub(super) async fn link<'a>(jobs: &[JobRepair<'_>], inventory: &'a Inventory) -> BTreeSet<&'a FileId> {
    let mut missing: BTreeMap<_, Vec<&FileId>> = BTreeMap::new();
    for file in jobs.iter().flat_map(|job| &job.needs.wanted).map(|wanted| wanted.file) {
        if matches!(file.kind, Kind::Records | Kind::Drops) && !inventory.holders(file).have_its_content() {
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
    links.into_iter().map(|(_, twin, _)| twin).collect()
}
