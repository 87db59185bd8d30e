//! Decides which files keep a host with a notice from leaving. No I/O.
//!
//! Invariants:
//! - A copy counts only on a host that stays, and so on none that is draining or has a notice.
//! - A file of which a staying host has confirmed a copy is left to the repairer, so a host that only restarts moves no other.

use std::collections::BTreeSet;

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::sabotage::{Bug, planted};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_replication::priorities::AtRisk;
use trimtab_replication::queue::Urgency;
use trimtab_replication::rule::{Risk, Rule};

use crate::inventory::Inventory;
use crate::record::DesiredState;
use crate::state::State;
use crate::state::receivers::{Receivers, Tenure};

/// Each file that hosts with a notice have and that may be saved, with those hosts.
fn on_leavers<'a>(
    state: &'a State,
    inventory: &'a Inventory,
) -> impl Iterator<Item = (&'a FileId, Vec<usize>)> {
    let has_notice = Vec::from_iter(inventory.hosts.iter().map(|it| state.notice(&it.peer.id).is_some()));
    inventory.jobs.values().flatten().chain(&inventory.logs).filter_map(move |(file, holders)| {
        // A disk that cannot sync in time has no copy, and yet may be the only one with the content.
        let having = holders.intact.iter().chain(holders.damaged.iter().filter(|_| holders.has_unsynced));
        let leavers = Vec::from_iter(having.copied().filter(|&host| has_notice[host]));
        (!leavers.is_empty() && may_be_saved(state, file)).then_some((file, leavers))
    })
}

/// The leavers that wait for a host's return, and the jobs whose files make them.
#[derive(Default)]
pub(super) struct Held {
    pub hosts: BTreeSet<HostId>,
    pub jobs: BTreeSet<JobId>,
}

/// Those with a file that only a host which is away could make safe, or a stable leaver without any state after its restart.
pub(super) fn awaiting_a_return(state: &State, inventory: &Inventory, receivers: &Receivers) -> Held {
    let tenure = |host: usize| state.hosts.get(&inventory.hosts[host].peer.id).map(|it| it.tenure());
    let holding = |is_unsafe: &dyn Fn(&FileId) -> bool| {
        let mut held = Held::default();
        for (file, leavers) in on_leavers(state, inventory).filter(|(file, _)| is_unsafe(file)) {
            held.hosts.extend(leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()));
            held.jobs.extend(file.kind.is_state().then(|| file.job.clone()));
        }
        held
    };
    match receivers.awaited() {
        Some(awaited) => {
            holding(&|file| inventory.lasting_holders(file).into_iter().all(|it| tenure(it) < Some(awaited)))
        }
        None if receivers.present.is_empty() && !planted(Bug::CountsOnlyConnectedReceivers) => {
            let held = holding(&|file| file.kind.is_state());
            let mut stable = (0..inventory.hosts.len()).filter(|&host| tenure(host) == Some(Tenure::Stable));
            let has_a_spare = stable.any(|host| !held.hosts.contains(&inventory.hosts[host].peer.id));
            if has_a_spare { held } else { Held::default() }
        }
        None => Held::default(),
    }
}

/// The leavers with a part of some state of which every copy is damaged. The repairer may yet piece that together.
pub(super) fn awaiting_salvage(state: &State, inventory: &Inventory) -> BTreeSet<HostId> {
    let files = inventory.jobs.values().flatten().filter(|(_, holders)| !holders.have_its_content());
    let damaged = files.filter(|(file, _)| file.kind.is_state() && may_be_saved(state, file));
    let holders =
        damaged.flat_map(|(_, holders)| &holders.damaged).map(|&host| &inventory.hosts[host].peer.id);
    holders.filter(|id| state.notice(id).is_some()).cloned().collect()
}

/// The files whose risk the `receivers` could lower. The `inventory` must count those hosts alone.
pub(super) fn at_risk(
    state: &State,
    inventory: &Inventory,
    receivers: &BTreeSet<HostId>,
    was_handed_over: impl Fn(&FileId) -> bool,
    mut is_confirmed: impl FnMut(usize, &FileId) -> bool,
) -> Vec<AtRisk> {
    let stable_receivers = receivers.iter().filter(|id| !state.hosts[*id].is_spot()).count();
    let rule = |copies: usize| match stable_receivers {
        0 => Rule::on_any_hosts(copies.min(receivers.len())),
        _ => Rule::new(copies.min(receivers.len()), stable_receivers),
    };
    let is_spot = |host: &usize| inventory.hosts[*host].is_spot;
    let files = on_leavers(state, inventory).take_while(|_| !receivers.is_empty());
    let judged = files.filter_map(|(file, mut leavers)| {
        let staying = inventory.lasting_holders(file);
        let copies = state.jobs.get(&file.job).map_or(1, |it| it.record.submission.job.spec.save.copies);
        let sites = Vec::from_iter(staying.iter().map(|&host| inventory.hosts[host].site()));
        let has_a_confirmed_copy = || staying.iter().any(|&host| is_confirmed(host, file));
        let risk = rule(copies).risk(&sites, !leavers.iter().all(is_spot), has_a_confirmed_copy)?;
        let awaits_repair = risk == Risk::Short && !was_handed_over(file);
        if risk == Risk::LeftOnSpotHosts {
            leavers.retain(|host| !is_spot(host));
        } else if awaits_repair {
            // A stable host may only be restarting.
            leavers.retain(|host| is_spot(host) && file.kind != Kind::Submission);
        }
        let copies = match risk {
            Risk::Lost | Risk::LeftOnSpotHosts => 1,
            Risk::Unconfirmed => staying.len() + 1,
            Risk::Short | Risk::Misplaced => copies,
        };
        let leavers = leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect();
        let is_unsaved = file.kind != Kind::Submission
            && state.jobs.get(&file.job).is_some_and(|it| file.step > it.known_step());
        let urgency = if is_unsaved { Urgency::UnsavedStep } else { Urgency::NewestStep };
        Some(AtRisk { file: file.clone(), risk, urgency, leavers, copies, awaits_repair, is_paced: false })
    });
    judged.filter(|it| !it.leavers.is_empty()).collect()
}

/// A later step of a job whose record is current becomes saved only on hosts that stay, or that have a duty until it is.
fn may_be_saved(state: &State, file: &FileId) -> bool {
    match (file.kind, state.jobs.get(&file.job)) {
        (Kind::Register, _) => false,
        (Kind::Submission | Kind::Log, _) | (_, None) => true,
        (_, Some(job)) if job.record.submission.desired_state == DesiredState::Delete => false,
        (_, Some(job)) => {
            file.step <= job.known_step()
                || job.live.awaits_hand_over.as_ref().is_some_and(|it| file.step <= it.step)
                || !job.live.is_current
                || job.live.awaits_adoption
                || state.register.floor_above(&file.job, &job.record).is_some()
        }
    }
}
