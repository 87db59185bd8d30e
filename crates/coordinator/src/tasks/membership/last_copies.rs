//! Copies the files that only hosts with a notice have, before those exit.
//!
//! Invariant: a file that any staying host has is left to the repairer, so a host that only restarts moves nothing.

use std::sync::Arc;

use futures::{StreamExt, stream};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{FileId, Kind};

use crate::inventory::Inventory;
use crate::state::{Event, State};
use crate::tasks::term::Term;

const COPIES_AT_ONCE_PER_HOST: usize = 8;
/// A file that so many hosts could not take is probably at fault itself.
const TARGETS_TRIED_MAX: usize = 3;

pub(crate) async fn hand_over(term: &Arc<Term>, hosts: Vec<HostId>) {
    let inventory = &term.inventory(None).await;
    let files = last_copies(&term.state(), inventory, &hosts);
    let mut targets = Vec::from_iter(inventory.hosts.iter().filter(|host| !host.has_notice));
    targets.sort_by_key(|host| (host.draining, host.is_spot, host.in_backoff));
    let best_count = targets.iter().filter(|it| !(it.draining || it.is_spot || it.in_backoff)).count().max(1);
    let mut copies = Vec::new();
    for (index, file) in files.into_iter().enumerate() {
        let targets =
            Vec::from_iter(targets.iter().copied().cycle().skip(index % best_count).take(TARGETS_TRIED_MAX));
        copies.push(async move {
            for target in targets {
                if inventory.write(target, file, None).await {
                    return;
                }
            }
        });
    }
    stream::iter(copies).buffer_unordered(COPIES_AT_ONCE_PER_HOST * hosts.len()).count().await;
    term.handle(Event::HandedOver(hosts));
}

/// The saved files of `hosts` that no host without a notice has, newest first.
fn last_copies<'a>(state: &State, inventory: &'a Inventory, hosts: &[HostId]) -> Vec<&'a FileId> {
    let may_be_saved = |file: &FileId| {
        let is_of_a_step = !matches!(file.kind, Kind::Submission | Kind::Log);
        file.kind != Kind::Register
            && !(is_of_a_step && state.jobs.get(&file.job).is_some_and(|job| file.step > job.known_step()))
    };
    let last = inventory.jobs.values().flatten().chain(&inventory.logs).filter(|(file, holders)| {
        let holders = || holders.intact.iter().map(|&host| &inventory.hosts[host]);
        holders().all(|host| host.has_notice)
            && holders().any(|host| hosts.contains(&host.peer.id))
            && may_be_saved(file)
    });
    last.map(|(file, _)| file).rev().collect()
}
