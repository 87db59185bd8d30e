//! Copies the files of hosts with a notice that would otherwise be lost, or be left on spot hosts alone.
//!
//! Invariant: a file that a staying stable host has is left to the repairer, so a host that only restarts moves no other.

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
    for (index, (file, stays_on_spot)) in files.into_iter().enumerate() {
        let targets = targets.iter().copied().cycle().skip(index % best_count).take(TARGETS_TRIED_MAX);
        let targets = Vec::from_iter(targets.filter(|target| !(stays_on_spot && target.is_spot)));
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

/// The saved files of the sorted `hosts` that need a copy, each with whether a spot host stays that has it. The most urgent come first.
fn last_copies<'a>(state: &State, inventory: &'a Inventory, hosts: &[HostId]) -> Vec<(&'a FileId, bool)> {
    let may_be_saved = |file: &FileId| {
        let is_of_a_step = !matches!(file.kind, Kind::Submission | Kind::Log);
        file.kind != Kind::Register
            && !(is_of_a_step && state.jobs.get(&file.job).is_some_and(|job| file.step > job.known_step()))
    };
    let last =
        inventory.jobs.values().flatten().chain(&inventory.logs).rev().filter_map(|(file, holders)| {
            let holders = || holders.intact.iter().map(|&host| &inventory.hosts[host]);
            let stays = holders().any(|host| !host.has_notice);
            let is_last = holders().all(|host| host.has_notice || host.is_spot)
                && holders()
                    .any(|host| !(stays && host.is_spot) && hosts.binary_search(&host.peer.id).is_ok());
            (is_last && may_be_saved(file)).then_some((file, stays))
        });
    let mut last = Vec::from_iter(last);
    last.sort_by_key(|(_, stays)| *stays);
    last
}
