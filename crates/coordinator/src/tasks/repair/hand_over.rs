//! Queues copies off the hosts that have a notice, from the moment of the notice, and lets each go once nothing depends on it.
//!
//! Invariants:
//! - A host is let go only if an inventory, which was begun after its last duty had ended, shows no last copy on it. Until then
//!   the hand-over is repeated, for as long as the host stays, which may be beyond its notice.
//! - Those inventories fence, so no removal that was decided earlier takes a copy that they count. They count none on a host whose
//!   listing shows a notice, even if the leader has not heard that yet.
//! - Nor before a staying host has confirmed a copy of each of its files. If that is late in rereading it, the leaver sends its own.
//! - A host that is away counts as a receiver, so a leaver that needs it stays until its notice ends. If all hosts are leaving, the
//!   first that could take files after a restart goes, and the others wait for it.
//! - Each host sends its own files, and inventories are taken meanwhile, so none waits for another's copies.
//! - All of it follows from what the hosts report, so a new leader goes on even with the copies that are half sent.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture, join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{FileId, Peer};
use trimtab_replication::pace::Pace;
use trimtab_replication::priorities::{AtRisk, Newest, prioritize};
use trimtab_replication::queue::{Origin, Urgency};
use trimtab_replication::rereads::{HeldFile, Rereads};
use trimtab_replication::rule::{Releases, Risk};

use crate::inventory::{FailedRoutes, HostInventory, Inventory, TIMEOUT};
use crate::state::receivers::Receivers;
use crate::state::{Event, Leaver};
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::repair::last_copies::{Held, at_risk, awaiting_a_return, awaiting_salvage, in_doubt};
use crate::tasks::repair::plan::{Arrivals, hand_overs, reports_arrivals};
use crate::tasks::repair::stragglers;
use crate::tasks::term::Term;

const MANIFESTS_AT_ONCE: usize = 16;
/// Manifests only decide the order.
const MANIFESTS_AWAITED_FOR: Duration = Duration::from_secs(1);
/// Without an answer, a copy is at worst made twice.
const ARRIVALS_AWAITED_FOR: Duration = Duration::from_secs(1);
/// After a silence of its sender, the reports of a copy may take so long to come again.
const REPORTS_RESUME_WITHIN: Duration = Duration::from_millis(450);
const LEAVERS_POLL: Duration = Duration::from_millis(50);
const PAUSE_BETWEEN_INVENTORIES: Duration = Duration::from_secs(1);
/// A disk that hangs may cost one part in so many of the time that is left.
const LISTING_DIVISOR: u32 = 3;
const LISTING_AWAITED_MIN: Duration = Duration::from_secs(1);
const HELP_PROTOCOL: u32 = 18;

#[derive(Default)]
struct HandOver {
    /// The hosts as they were when the latest inventory was begun.
    leavers: Vec<Leaver>,
    /// The sessions of the stable hosts that could take files then.
    stable_receivers: BTreeSet<(HostId, u64)>,
    /// The leavers that the last finished inventory was taken for.
    counted: BTreeSet<HostId>,
    /// The manifests of the steps whose commits were waiting when the latest was begun.
    unsaved_steps: Vec<FileId>,
    inventory: Option<Arc<Inventory>>,
    /// What it shows that the leavers must send.
    due: Vec<AtRisk>,
    /// The last copies that have been among those. They get all their copies next.
    handed_over: BTreeSet<FileId>,
    arrivals: Arrivals,
    rereads: Rereads,
    /// Of the hosts that have last copies of saved steps.
    paces: BTreeMap<HostId, Sending>,
    /// By the name of the manifest.
    newest: BTreeMap<FileId, Arc<Newest>>,
    failed_routes: FailedRoutes,
    /// The hosts that an inventory has waited for in vain.
    overdue: BTreeSet<HostId>,
    /// When each leaver was last heard, and when its latest silence ended.
    heard_at: BTreeMap<HostId, (Instant, Option<Instant>)>,
}

/// What one host has to send. It shares its link with jobs only while its mean pace so far would do.
struct Sending {
    pace: Pace,
    /// It grows if a partner gets a notice too.
    due_bytes: u64,
    sent_before_bytes: u64,
}

/// What one inventory shows.
struct Survey {
    inventory: Inventory,
    receivers: Receivers,
    /// The leavers that need a host which is away.
    held: Held,
    /// The hosts that were waited for.
    awaited: BTreeSet<HostId>,
    files: Vec<AtRisk>,
    /// The confirmed copies of the files that leavers have.
    confirmed: BTreeSet<HeldFile>,
    arrivals: Arrivals,
    newest: BTreeMap<FileId, Arc<Newest>>,
}

/// Runs until no host waits to be let go.
pub(crate) async fn run(term: &Arc<Term>) {
    let (mut work, mut rereads) = (HandOver::default(), FuturesUnordered::new());
    let (mut surveying, mut is_due_at) = (Box::pin(Fuse::terminated()), Instant::now());
    let (mut helps, mut began_at, mut is_patient) = (FuturesUnordered::new(), Instant::now(), false);
    loop {
        let is_held_up = !surveying.is_terminated() && began_at.elapsed() >= PAUSE_BETWEEN_INVENTORIES;
        if surveying.is_terminated()
            || is_held_up
                && (is_patient && work.has_new(&term.state().leavers()) || work.has_new_receiver(term))
        {
            let leavers = term.state().leavers();
            if leavers.is_empty() {
                term.copier.end_hand_over();
                return drop(term.handle(Event::HandOverEnded));
            }
            let unsaved_steps = term.state().steps_to_hand_over();
            let has_new_receiver = work.has_new_receiver(term);
            let is_due = Instant::now() >= is_due_at
                || has_new_receiver
                || leavers.iter().any(|it| !work.leavers.contains(it))
                || unsaved_steps.iter().any(|it| !work.unsaved_steps.contains(it));
            if is_due && !(work.due.is_empty() && term.state().are_hosts_calling_back()) {
                // If every inventory were hurried, a leaver with a slow disk would be in none.
                let is_hurried =
                    has_new_receiver || work.has_new(&leavers) && (work.inventory.is_none() || is_patient);
                (work.leavers, work.unsaved_steps) = (leavers, unsaved_steps);
                work.stable_receivers = stable_receivers(term);
                surveying.set(work.survey(term, is_hurried).fuse());
                (began_at, is_patient) = (Instant::now(), !is_hurried);
                is_due_at = Instant::now() + 2 * TIMEOUT;
            }
        }
        work.keep_links_free(term);
        helps.extend(work.begin_helps(term));
        work.repeat_lagging_copies(term);
        rereads.extend(work.begin_rereads());
        work.judge_paces(term);
        tokio::select! {
            biased;
            survey = &mut surveying => {
                let is_partial = !is_patient && !survey.inventory.unanswered.is_empty();
                work.take_in(term, survey);
                let pause = if is_partial { Duration::ZERO } else { PAUSE_BETWEEN_INVENTORIES };
                is_due_at = is_due_at.min(Instant::now() + pause);
            }
            () = term.copier.has_handed_over.notified() => is_due_at = Instant::now(),
            Some((copy, is_intact)) = rereads.next() => {
                if work.rereads.end(copy, is_intact) {
                    is_due_at = Instant::now();
                }
            }
            Some(helper) = helps.next() => term.copier.queue().end_help(&helper),
            () = sleep(LEAVERS_POLL) => {}
        }
    }
}

impl HandOver {
    fn has_new(&self, leavers: &[Leaver]) -> bool {
        let known = BTreeSet::from_iter(self.leavers.iter().map(|it| &it.id));
        leavers.iter().any(|it| !known.contains(&it.id))
    }

    /// An inventory that lacks such a host is not worth waiting for.
    fn has_new_receiver(&self, term: &Term) -> bool {
        !stable_receivers(term).is_subset(&self.stable_receivers)
    }

    fn keep_links_free(&self, term: &Term) {
        let state = term.state();
        let uncounted =
            state.hosts.keys().filter(|id| state.notice(id).is_some() && !self.counted.contains(*id));
        let uncounted = uncounted.cloned().collect();
        drop(state);
        term.copier.keep_links_free(uncounted);
    }

    /// Has each idle leaver send a part of a partner's copy. Each gives that leaver.
    fn begin_helps<'a>(&self, term: &'a Term) -> Vec<impl Future<Output = HostId> + use<'a>> {
        let Some(inventory) = &self.inventory else { return Vec::new() };
        let help = |leaver: &Leaver| {
            let helper = inventory.host(&leaver.id)?.peer.clone();
            let (file, target) = term.copier.queue().begin_help(&helper.id, Instant::now())?;
            let takes_help = term.state().session(&target).is_some_and(|it| it.protocol >= HELP_PROTOCOL);
            let target = inventory.host(&target).filter(|_| takes_help).cloned();
            Some(async move {
                if let Some(HostInventory { peer, gone, .. }) = target {
                    tracing::debug!(target: "copies", %file, helper = %helper.id, "is helped");
                    gone.run_until_cancelled(term.files.help(&peer, &file, &helper)).await;
                }
                helper.id
            })
        };
        self.leavers.iter().filter_map(help).collect()
    }

    /// The hosts without which the next inventory would be of little use.
    fn awaited(&self, term: &Term, is_hurried: bool) -> BTreeSet<HostId> {
        let Some(inventory) = &self.inventory else { return BTreeSet::new() };
        let leavers = self.leavers.iter().map(|it| &it.id);
        if is_hurried {
            return leavers.filter(|id| inventory.host(id).is_some()).cloned().collect();
        }
        let has_failed = |due: &AtRisk| term.copier.queue().rescues().has_failed(&due.file);
        if self.due.iter().any(has_failed) {
            return term.state().hosts.keys().cloned().collect();
        }
        let may_help = |id: &&HostId| {
            let may_take_some =
                !self.due.is_empty() && term.state().hosts.get(*id).is_some_and(|it| !it.is_spot());
            let listing = inventory.last_listings.lock().get(*id).cloned();
            may_take_some
                || term.state().has_duty(id)
                || listing.is_none_or(|it| self.due.iter().any(|due| it.has(&due.file)))
        };
        let answered = inventory.hosts.iter().map(|it| &it.peer.id);
        let others = answered.chain(inventory.unanswered.iter().filter(may_help));
        others.filter(|id| !self.overdue.contains(*id)).chain(leavers).cloned().collect()
    }

    fn survey<'a>(&self, term: &'a Term, is_hurried: bool) -> impl Future<Output = Survey> + use<'a> {
        // A host that has outstayed its notice hurries no listing, or a slow disk would keep it for good.
        let time_left =
            self.leavers.iter().filter_map(|it| it.ends_at.checked_duration_since(Instant::now())).min();
        let mut hosts = term.present_hosts();
        hosts.patience =
            time_left.map_or(TIMEOUT, |it| (it / LISTING_DIVISOR).clamp(LISTING_AWAITED_MIN, TIMEOUT));
        (hosts.failed_routes, hosts.hurries_leavers) = (self.failed_routes.clone(), true);
        let (handed_over, mut known) = (self.handed_over.clone(), self.newest.clone());
        let leavers = BTreeSet::from_iter(self.leavers.iter().map(|it| it.id.clone()));
        // Once copies are under way nothing waits for a manifest, and each read that is given up wastes their link.
        let manifests_awaited_for =
            if self.handed_over.is_empty() { MANIFESTS_AWAITED_FOR } else { hosts.patience };
        let (earlier, confirmed_earlier) = (self.inventory.clone(), self.rereads.confirmed().clone());
        let awaited = self.awaited(term, is_hurried);
        async move {
            let arrivals = async { if earlier.is_none() { arrivals(term).await } else { BTreeMap::new() } };
            let (inventory, arrivals) =
                join(stragglers::list(hosts, &leavers, awaited.clone(), time_left), arrivals).await;
            let receivers = term.state().receivers();
            let inventory = inventory.counting_only(|host| {
                receivers.present.contains(&host.peer.id) && !host.has_notice && !host.gone.is_cancelled()
            });
            let held = awaiting_a_return(&term.state(), &inventory, &receivers);
            let mut confirmed = BTreeSet::new();
            let mut is_confirmed = |host: usize, file: &FileId| {
                let HostInventory { peer, session, .. } = &inventory.hosts[host];
                let is_new = |earlier: &Arc<Inventory>| {
                    earlier.host(&peer.id).is_some_and(|it| it.session == *session)
                        && !earlier.sources(file).contains(peer)
                };
                let copy = (peer.id.clone(), file.clone());
                let is_confirmed = confirmed_earlier.contains(&copy) || earlier.as_ref().is_some_and(is_new);
                confirmed.extend(is_confirmed.then_some(copy));
                is_confirmed
            };
            let was_handed_over = |file: &FileId| handed_over.contains(file);
            let mut files =
                at_risk(&term.state(), &inventory, &receivers.present, was_handed_over, &mut is_confirmed);
            files.extend(in_doubt(&term.state(), &inventory, is_confirmed));
            let manifests = BTreeSet::from_iter({
                let (state, jobs) = (term.state(), BTreeSet::from_iter(files.iter().map(|it| &it.file.job)));
                let saved = jobs.into_iter().filter_map(|job| state.jobs.get(job)?.record.saved.as_ref());
                Vec::from_iter(saved.map(|saved| saved.manifest.clone()))
            });
            known.retain(|name, _| manifests.contains(name));
            let read = async |name: &FileId| {
                Some((name.clone(), Arc::new(Newest::of(&read_manifest(&inventory, name).await.ok()?))))
            };
            let reads = Vec::from_iter(manifests.iter().filter(|name| !known.contains_key(name)).map(read));
            let reads = stream::iter(reads).buffer_unordered(MANIFESTS_AT_ONCE);
            let read = reads.take_until(sleep(manifests_awaited_for)).collect::<Vec<_>>().await;
            known.extend(read.into_iter().flatten());
            let suffices = |(name, newest): &(&FileId, &Arc<Newest>)| {
                let known_step = term.state().jobs.get(&name.job).map(|job| job.known_step());
                known_step
                    .is_some_and(|step| newest.suffices(step, |it| inventory.holders(it).have_its_content()))
            };
            let sufficient = known.iter().filter(suffices).map(|(name, _)| &name.job).collect();
            prioritize(
                &mut files,
                &known.iter().map(|(name, it)| (name.job.clone(), &**it)).collect(),
                &sufficient,
            );
            Survey { inventory, receivers, held, awaited, files, confirmed, arrivals, newest: known }
        }
    }

    /// Replaces the queues, and lets the hosts go that are done.
    fn take_in(&mut self, term: &Arc<Term>, survey: Survey) {
        let Survey { inventory, receivers, held, awaited, mut files, confirmed, arrivals, newest } = survey;
        let (inventory, now) = (Arc::new(inventory), Instant::now());
        let has_receivers = !receivers.present.is_empty();
        tracing::debug!(target: "copies", at_risk = files.len(), unanswered = ?inventory.unanswered, held = ?held.hosts, "surveyed");
        self.arrivals.extend(arrivals);
        self.overdue.retain(|id| inventory.host(id).is_none());
        self.overdue.extend(inventory.unanswered.iter().filter(|id| awaited.contains(*id)).cloned());
        let may_fit = |it: &AtRisk| {
            let has_room = |host: &HostInventory| {
                !host.draining && host.free_bytes >= it.file.bytes && (it.risk == Risk::Lost || !host.is_spot)
            };
            receivers.expects_any()
                || !inventory.unanswered.is_empty()
                || inventory.hosts.iter().any(has_room)
        };
        let last_copies = files.iter().filter(|it| it.risk.is_of_a_last_copy());
        // A job that depends on its hosts' return in any case gains nothing by giving up a step.
        let is_vital = |it: &&AtRisk| {
            it.urgency == Urgency::NewestStep
                || term.state().jobs.get(&it.file.job).is_some_and(|job| job.known_step() == 0)
        };
        let stranded = BTreeSet::from_iter(
            last_copies.filter(|it| !may_fit(it) && is_vital(it)).map(|it| it.file.job.clone()),
        );
        let is_awaited = |it: &AtRisk| {
            it.risk.is_of_a_last_copy()
                && !stranded.contains(&it.file.job)
                && (!(Urgency::OpenHistory..=Urgency::KeptHistory).contains(&it.urgency) || may_fit(it))
        };
        let jobs_with_last_copies = |urgency: Urgency| {
            let last_copies = files.iter().filter(|it| it.urgency <= urgency && is_awaited(it));
            BTreeSet::from_iter(last_copies.map(|it| it.file.job.clone()))
        };
        let (mut endangered, unfinished) =
            (jobs_with_last_copies(Urgency::OpenHistory), jobs_with_last_copies(Urgency::UnsavedStep));
        endangered.extend(held.jobs.into_iter().filter(|_| receivers.expects_a_better_one()));
        let is_safe = |manifest: &&FileId| {
            let state = term.state();
            let is_counted =
                |id: &HostId| state.notice(id).is_none() || inventory.host(id).is_some() || !has_receivers;
            !unfinished.contains(&manifest.job)
                && !receivers.expects_a_better_one()
                && state.jobs[&manifest.job].live.involved.iter().all(is_counted)
        };
        let safe_steps = self.unsaved_steps.iter().filter(is_safe).cloned().collect();
        term.handle(Event::LastCopiesCounted(endangered, safe_steps));

        let (mut releases, mut unconfirmed) = (Releases::default(), Vec::new());
        let ends_at = BTreeMap::from_iter(self.leavers.iter().map(|it| (&it.id, it.ends_at)));
        for it in &mut files {
            it.is_paced = it.urgency <= Urgency::KeptHistory && is_awaited(it);
            releases.note(it.leavers.iter().cloned(), it.risk);
            if it.risk == Risk::Unconfirmed {
                let holders =
                    inventory.lasting_holders(&it.file).into_iter().map(|host| &inventory.hosts[host]);
                let copies = holders.map(|host| ((host.peer.id.clone(), it.file.clone()), host.is_spot));
                let best = copies.min_by_key(|(copy, is_spot)| (self.rereads.has_failed(copy), *is_spot));
                let earliest = it.leavers.iter().filter_map(|id| ends_at.get(id)).min();
                unconfirmed.extend(best.map(|(copy, _)| copy).zip(earliest.copied()));
            }
        }
        let is_any_held = !held.hosts.is_empty();
        releases.hold_until_their_deadlines(held.hosts);
        for host in awaiting_salvage(&term.state(), &inventory, has_receivers) {
            releases.hold_until_their_deadlines([host]);
            term.repair.notify_one();
        }
        let ids = self.leavers.iter().map(|it| it.id.clone());
        let unlisted = ids.clone().filter(|id| inventory.host(id).is_none());
        if has_receivers {
            releases.note(unlisted, Risk::Lost);
        } else if receivers.awaited().is_some() {
            releases.hold_until_their_deadlines(unlisted);
        } else if !is_any_held && !self.leavers.iter().all(|it| it.is_free) {
            // The pool stops as a whole. If some hosts went first, the others would wait for their return.
            releases.hold_until_their_deadlines(ids);
        }
        let is_done = |it: &&Leaver| it.is_free && releases.may_release(&it.id, Some(it.ends_at), now);
        term.handle(Event::HandedOver(self.leavers.iter().filter(is_done).cloned().collect()));

        let late = self.rereads.expect(confirmed, unconfirmed, now);
        files.retain(|it| !it.awaits_repair && (it.risk != Risk::Unconfirmed || late.contains(&it.file)));
        self.handed_over.retain(|file| !inventory.sources(file).is_empty());
        self.handed_over
            .extend(files.iter().filter(|it| it.risk.is_of_a_last_copy()).map(|it| it.file.clone()));
        (self.inventory, self.due, self.newest) = (Some(inventory), files, newest);
        self.counted = self.leavers.iter().map(|it| it.id.clone()).collect();
        self.queue_copies(term);
    }

    /// Replaces what the leavers have in the queue.
    fn queue_copies(&mut self, term: &Term) {
        let Some(inventory) = &self.inventory else { return };
        let (repairs, mut due_bytes) =
            (hand_overs(term, inventory, &self.due, &self.arrivals), BTreeMap::new());
        for repair in &repairs {
            for host in repair.leavers.iter().filter(|_| repair.is_paced) {
                *due_bytes.entry(host).or_default() += repair.files[0].bytes;
            }
        }
        self.paces.retain(|host, _| due_bytes.contains_key(host));
        for Leaver { id, last_copies_due_at, .. } in &self.leavers {
            let Some(&bytes) = due_bytes.get(id) else { continue };
            let sending = self.paces.entry(id.clone()).or_insert_with(|| Sending {
                pace: Pace { began_at: Instant::now(), due_at: *last_copies_due_at },
                due_bytes: 0,
                sent_before_bytes: term.copier.queue().rescues().sent_bytes(id, false),
            });
            sending.due_bytes = sending.due_bytes.max(bytes);
        }
        term.copier.replace(Origin::Notice, repairs, inventory);
    }

    fn repeat_lagging_copies(&mut self, term: &Term) {
        let Some(inventory) = &self.inventory else { return };
        let is_target = |host: &&HostInventory| !host.draining && !host.is_spot && !host.in_backoff;
        let targets = inventory.hosts.iter().filter(is_target).take(2).count();
        let mut has_lags = false;
        for Leaver { id, ends_at, .. } in &self.leavers {
            // A copy also seems to stand still if this server is cut off, so it is judged only as its sender is heard.
            let Some((heard_at, beats_apart)) = term.state().last_heartbeat(id) else { continue };
            let (before, resumed_at) = self.heard_at.entry(id.clone()).or_insert((heard_at, None));
            let gap = heard_at - std::mem::replace(before, heard_at);
            *resumed_at = (gap > 2 * beats_apart).then_some(heard_at).or(*resumed_at);
            has_lags |= !gap.is_zero()
                && resumed_at.is_none_or(|at| at.elapsed() >= REPORTS_RESUME_WITHIN)
                && term.copier.queue().give_up_lagging(id, *ends_at, targets, Instant::now());
        }
        if has_lags {
            self.queue_copies(term);
        }
    }

    /// Each gives its copy, and whether that is intact. The next inventory shows the damage that it has found.
    fn begin_rereads(&mut self) -> Vec<impl Future<Output = (HeldFile, bool)> + use<>> {
        let reread = |(host, file): HeldFile| {
            let inventory = self.inventory.clone().expect("an inventory has shown the copy");
            async move {
                let is_intact =
                    inventory.check(inventory.host(&host).expect("it has listed the copy"), &file).await;
                ((host, file), is_intact)
            }
        };
        self.rereads.begin().into_iter().map(reread).collect()
    }

    fn judge_paces(&self, term: &Arc<Term>) {
        for (host, Sending { pace, due_bytes, sent_before_bytes }) in &self.paces {
            let sent_bytes =
                term.copier.queue().rescues().sent_bytes(host, pace.trusts_silence(Instant::now()));
            if pace.reach_bytes(sent_bytes.saturating_sub(*sent_before_bytes), Instant::now()) < *due_bytes {
                term.handle(Event::HandOverIsBehind(host));
            }
        }
    }
}

fn stable_receivers(term: &Term) -> BTreeSet<(HostId, u64)> {
    let state = term.state();
    let staying = state.hosts.iter().filter(|(_, host)| !host.is_spot() && !host.is_leaving());
    staying.filter_map(|(id, host)| Some((id.clone(), host.session.as_ref()?.number))).collect()
}

/// The copies that are on their way to stable hosts.
async fn arrivals(term: &Term) -> Arrivals {
    let present = term.present_hosts();
    let ask = async |host: &HostInventory| {
        let routes = term.files.arriving_at(&host.peer).await.unwrap_or_default();
        let route =
            |holders: Vec<Peer>| (holders.into_iter().map(|it| it.id).collect(), host.peer.id.clone());
        Vec::from_iter(routes.into_iter().map(|(file, holders)| (file, route(holders))))
    };
    let may_have_some = |host: &&HostInventory| {
        reports_arrivals(&term.state(), &host.peer.id) && host.stays() && !host.is_spot
    };
    let answers = FuturesUnordered::from_iter(present.hosts.iter().filter(may_have_some).map(ask));
    answers.take_until(sleep(ARRIVALS_AWAITED_FOR)).concat().await.into_iter().collect()
}
