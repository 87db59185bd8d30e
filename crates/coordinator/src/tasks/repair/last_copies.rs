//! Decides which files keep a host with a notice from leaving. No I/O.
//!
//! Invariants:
//! - A copy counts only on a host that stays, and so on none that is draining or has a notice.
//! - A file of which a staying host has confirmed a copy is left to the repairer, so a host that only restarts moves no other.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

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

/// One command that stops a whole pool reaches its hosts within this time.
const NOTICES_TOGETHER_WITHIN: Duration = Duration::from_millis(100);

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

/// Those with a file that only a host which is away could make safe, or the [`spare`] after its restart.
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
            let Some(spare) = spare(state, inventory) else { return Held::default() };
            let mut held = holding(&|file| file.kind.is_state());
            held.hosts.remove(spare);
            held
        }
        None => Held::default(),
    }
}

/// Of a pool whose hosts are all leaving, the stable one that goes first, since it may only be restarting. It lacks some state, and
/// the others have all of its own. Either some job has no state on it, or the notices did not all come together.
fn spare<'a>(state: &State, inventory: &'a Inventory) -> Option<&'a HostId> {
    let (mut counts, mut sole_holders, mut files) = (vec![0; inventory.hosts.len()], BTreeSet::new(), 0);
    let mut holders_of_jobs = BTreeMap::<&JobId, BTreeSet<usize>>::new();
    for (file, leavers) in on_leavers(state, inventory).filter(|(file, _)| file.kind.is_state()) {
        leavers.iter().for_each(|&host| counts[host] += 1);
        sole_holders.extend(leavers.first().copied().filter(|_| leavers.len() == 1));
        holders_of_jobs.entry(&file.job).or_default().extend(leavers);
        files += 1;
    }
    let id_of = |host: usize| &inventory.hosts[host].peer.id;
    let notice_at = |host: usize| state.notice(id_of(host)).map(|it| it.began_at);
    let is_stable =
        |host: usize| state.hosts.get(id_of(host)).is_some_and(|it| it.tenure() == Tenure::Stable);
    let notices_at = || (0..counts.len()).filter_map(notice_at);
    let are_apart = notices_at().min().map(|at| at + NOTICES_TOGETHER_WITHIN) < notices_at().max();
    let stands_apart =
        |host: usize| are_apart || holders_of_jobs.values().any(|holders| !holders.contains(&host));
    let fit = (0..counts.len())
        .filter(|&it| is_stable(it) && counts[it] < files && !sole_holders.contains(&it) && stands_apart(it));
    fit.min_by_key(|&host| (counts[host] > 0, notice_at(host))).map(id_of)
}

/// Each file that may be saved, and of which hosts with a notice have damaged copies, with those hosts.
fn damaged_on_leavers<'a>(
    state: &'a State,
    inventory: &'a Inventory,
) -> impl Iterator<Item = (&'a FileId, Vec<usize>)> {
    inventory.jobs.values().flatten().filter_map(|(file, holders)| {
        let has_notice = |host: &usize| state.notice(&inventory.hosts[*host].peer.id).is_some();
        let leavers = Vec::from_iter(holders.damaged.iter().copied().filter(has_notice));
        (!leavers.is_empty() && !holders.has_unsynced && may_be_saved(state, file)).then_some((file, leavers))
    })
}

/// The leavers with a damaged part of some state that has no good copy yet. Its other chunks may be the last good ones, and the
/// repairer may yet piece them together.
pub(super) fn awaiting_salvage(
    state: &State,
    inventory: &Inventory,
    has_receivers: bool,
) -> BTreeSet<HostId> {
    let may_need_it = |file: &FileId| match has_receivers {
        true => inventory.lasting_holders(file).is_empty(),
        false => !inventory.holders(file).have_its_content(),
    };
    let needed =
        damaged_on_leavers(state, inventory).filter(|(file, _)| file.kind.is_state() && may_need_it(file));
    needed.flat_map(|(_, leavers)| leavers).map(|host| inventory.hosts[host].peer.id.clone()).collect()
}

/// The files of which a leaver has a damaged copy, while the staying ones are unconfirmed. Those may be damaged elsewhere.
pub(super) fn in_doubt(
    state: &State,
    inventory: &Inventory,
    mut is_confirmed: impl FnMut(usize, &FileId) -> bool,
) -> Vec<AtRisk> {
    let judged = damaged_on_leavers(state, inventory).filter_map(|(file, leavers)| {
        let staying = inventory.lasting_holders(file);
        let leavers = leavers.into_iter().map(|host| inventory.hosts[host].peer.id.clone()).collect();
        let at_risk = AtRisk::new(file.clone(), Risk::Unconfirmed, Urgency::NewestStep);
        (!staying.is_empty() && !staying.iter().any(|&host| is_confirmed(host, file))).then_some(AtRisk {
            leavers,
            awaits_repair: true,
            ..at_risk
        })
    });
    judged.collect()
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
