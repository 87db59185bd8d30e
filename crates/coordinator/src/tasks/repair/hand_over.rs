//! Copies files off the hosts that have a notice, from the moment of the notice, and lets each go once nothing depends on it.
//!
//! Invariants:
//! - A host is let go only if an inventory, which was begun after its last duty had ended, shows no last copy on it. Until then
//!   the hand-over is repeated, for as long as the host stays, which may be beyond its notice.
//! - Those inventories fence, so no removal that was decided earlier takes a copy that they count.
//! - Nor while it would leave a copy alone that is not confirmed. If its holder is late in rereading that, the leaver sends its own.
//! - Each host sends its own files, and inventories are taken meanwhile, so none waits for another's copies.
//! - All of it follows from what the hosts report, so a new leader goes on even with the copies that are half sent.
//! - Content that forks share travels once. Its other names become links.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture, join};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::{FileId, Peer};

use crate::inventory::{FailedRoutes, HostInventory, Inventory, Preferences, TIMEOUT, link_key};
use crate::state::{Event, Leaver};
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::repair::last_copies::{Age, AtRisk, Newest, Risk, at_risk, prioritize, receivers};
use crate::tasks::repair::transfers::{Parcel, Routes, Transfer, Transfers};
use crate::tasks::term::Term;
use trimtab_replication::pace::Pace;
use trimtab_replication::rereads::{Copy, Rereads};

const MANIFESTS_AT_ONCE: usize = 16;
/// Manifests only decide the order.
const MANIFESTS_AWAITED_FOR: Duration = Duration::from_secs(1);
/// Without an answer, a copy is at worst made twice.
const ARRIVALS_AWAITED_FOR: Duration = Duration::from_secs(1);
const ARRIVALS_PROTOCOL: u32 = 16;
const LEAVERS_POLL: Duration = Duration::from_millis(50);
const PAUSE_BETWEEN_INVENTORIES: Duration = Duration::from_secs(1);
/// A disk that hangs may cost one part in so many of the time that is left.
const LISTING_DIVISOR: u32 = 3;
const LISTING_AWAITED_MIN: Duration = Duration::from_secs(1);
/// A host that waits only for further copies is let go this long before its notice ends.
const TIME_TO_EXIT: Duration = Duration::from_secs(1);

#[derive(Default)]
struct HandOver {
    /// The hosts as they were when the latest inventory was begun.
    leavers: Vec<Leaver>,
    /// The manifests of the steps whose commits were waiting then.
    unsaved_steps: Vec<FileId>,
    inventory: Option<Arc<Inventory>>,
    /// A file is in the queue of each host that could send it.
    queues: BTreeMap<HostId, VecDeque<Parcel>>,
    /// When the latest copy of each file ended, unless it is under way.
    attempts: BTreeMap<FileId, Option<Instant>>,
    transfers: Transfers,
    rereads: Rereads,
    /// Of the hosts that have last copies of saved steps.
    paces: BTreeMap<HostId, Pace>,
    /// By the name of the manifest.
    newest: BTreeMap<FileId, Arc<Newest>>,
    failed_routes: FailedRoutes,
}

/// What one inventory shows.
struct Survey {
    inventory: Inventory,
    has_receivers: bool,
    files: Vec<AtRisk>,
    /// The confirmed copies that a stable leaver would leave alone.
    confirmed: BTreeSet<Copy>,
    arrivals: Routes,
    newest: BTreeMap<FileId, Arc<Newest>>,
}

/// Runs until no host waits to be let go.
pub(crate) async fn run(term: &Arc<Term>) {
    let (mut work, mut copies) = (HandOver::default(), FuturesUnordered::new());
    let mut rereads = FuturesUnordered::new();
    let (mut surveying, mut is_due_at) = (Box::pin(Fuse::terminated()), Instant::now());
    loop {
        if surveying.is_terminated() {
            let leavers = term.state().leavers();
            if leavers.is_empty() {
                return drop(term.handle(Event::HandOverEnded));
            }
            let unsaved_steps = term.state().steps_to_hand_over();
            if Instant::now() >= is_due_at
                || leavers.iter().any(|it| !work.leavers.contains(it))
                || unsaved_steps.iter().any(|it| !work.unsaved_steps.contains(it))
            {
                (work.leavers, work.unsaved_steps) = (leavers, unsaved_steps);
                surveying.set(work.survey(term).fuse());
                is_due_at = Instant::now() + 2 * TIMEOUT;
            }
        }
        copies.extend(work.begin_copies(term));
        rereads.extend(work.begin_rereads());
        work.judge_paces(term);
        tokio::select! {
            biased;
            survey = &mut surveying => {
                work.take_in(term, survey);
                is_due_at = is_due_at.min(Instant::now() + PAUSE_BETWEEN_INVENTORIES);
            }
            Some((number, has_worked)) = copies.next() => {
                if work.end_copy(number, has_worked) && has_worked {
                    is_due_at = Instant::now();
                }
            }
            Some((copy, is_intact)) = rereads.next() => {
                if work.rereads.end(copy, is_intact) {
                    is_due_at = Instant::now();
                }
            }
            () = sleep(LEAVERS_POLL) => {}
        }
    }
}

impl HandOver {
    fn survey<'a>(&self, term: &'a Term) -> impl Future<Output = Survey> + use<'a> {
        // A host that has outstayed its notice hurries no listing, or a slow disk would keep it for good.
        let time_left =
            self.leavers.iter().filter_map(|it| it.ends_at.checked_duration_since(Instant::now())).min();
        let mut hosts = term.present_hosts();
        hosts.patience =
            time_left.map_or(TIMEOUT, |it| (it / LISTING_DIVISOR).clamp(LISTING_AWAITED_MIN, TIMEOUT));
        hosts.failed_routes = self.failed_routes.clone();
        let (handed_over, mut known) =
            (BTreeSet::from_iter(self.attempts.keys().cloned()), self.newest.clone());
        let leavers = BTreeSet::from_iter(self.leavers.iter().map(|it| it.id.clone()));
        // Once copies are under way nothing waits for a manifest, and each read that is given up wastes their link.
        let manifests_awaited_for =
            if self.attempts.is_empty() { MANIFESTS_AWAITED_FOR } else { hosts.patience };
        let (earlier, confirmed_earlier) = (self.inventory.clone(), self.rereads.confirmed.clone());
        async move {
            let arrivals = async { if earlier.is_none() { arrivals(term).await } else { BTreeMap::new() } };
            let (inventory, arrivals) =
                join(hosts.fill(None, |id| leavers.contains(id), true, false), arrivals).await;
            let receivers = receivers(&term.state());
            let inventory = inventory.counting_only(|host| receivers.contains(&host.peer.id));
            let mut confirmed = BTreeSet::new();
            let is_confirmed = |host: usize, file: &FileId| {
                let HostInventory { peer, session, .. } = &inventory.hosts[host];
                let is_new = |earlier: &Arc<Inventory>| {
                    earlier.host(&peer.id).is_some_and(|it| it.session == *session)
                        && !earlier.sources(file).contains(peer)
                };
                let copy = (peer.id.clone(), file.clone());
                (confirmed_earlier.contains(&copy) || earlier.as_ref().is_some_and(is_new))
                    && confirmed.insert(copy)
            };
            let was_handed_over = |file: &FileId| handed_over.contains(file);
            let mut files = at_risk(&term.state(), &inventory, &receivers, was_handed_over, is_confirmed);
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
                known_step.is_some_and(|step| newest.suffices(step, &inventory))
            };
            let sufficient = known.iter().filter(suffices).map(|(name, _)| &name.job).collect();
            prioritize(
                &mut files,
                &known.iter().map(|(name, it)| (name.job.clone(), &**it)).collect(),
                &sufficient,
            );
            Survey {
                inventory,
                has_receivers: !receivers.is_empty(),
                files,
                confirmed,
                arrivals,
                newest: known,
            }
        }
    }

    /// Replaces the queues, and lets the hosts go that are done.
    fn take_in(&mut self, term: &Arc<Term>, survey: Survey) {
        let Survey { inventory, has_receivers, files, confirmed, arrivals, newest } = survey;
        let lone_copy = |file: &FileId| {
            (inventory.hosts[inventory.lasting_holders(file)[0]].peer.id.clone(), file.clone())
        };
        let unconfirmed = Vec::from_iter(files.iter().filter(|it| it.risk == Risk::Unconfirmed).map(|it| {
            let leavers = self.leavers.iter().filter(|leaver| it.leavers.contains(&leaver.id));
            (
                lone_copy(&it.file),
                leavers.map(|it| it.ends_at - Instant::now()).min().unwrap_or(Duration::ZERO),
            )
        }));
        let reread_meanwhile =
            unconfirmed.iter().map(|it| &it.0).filter(|it| self.rereads.confirmed.contains(it));
        self.rereads.confirmed = reread_meanwhile.cloned().chain(confirmed).collect();
        self.rereads.expect(unconfirmed.into_iter(), Instant::now());
        self.transfers.inherited.extend(arrivals);
        self.transfers.lacks_reports = {
            let state = term.state();
            state.hosts.keys().filter_map(|id| state.session(id)).any(|it| it.protocol < ARRIVALS_PROTOCOL)
        };
        let may_fit = |it: &&AtRisk| {
            let has_room = |host: &HostInventory| {
                !host.draining && host.free_bytes >= it.file.bytes && (it.risk == Risk::Lost || !host.is_spot)
            };
            !inventory.unanswered.is_empty() || inventory.hosts.iter().any(has_room)
        };
        let last_copies = files.iter().filter(|it| it.risk.is_of_a_last_copy());
        // A job that depends on its hosts' return in any case gains nothing by giving up a step.
        let is_vital = |it: &&AtRisk| {
            it.age == Age::Newest
                || term.state().jobs.get(&it.file.job).is_some_and(|job| job.known_step() == 0)
        };
        let stranded = BTreeSet::from_iter(
            last_copies.clone().filter(|it| !may_fit(it) && is_vital(it)).map(|it| &it.file.job),
        );
        let last_copies = Vec::from_iter(
            last_copies.filter(|it| !stranded.contains(&it.file.job) && (it.age != Age::Kept || may_fit(it))),
        );
        let (parcels, paced) =
            (parcels(&files, &inventory), BTreeSet::from_iter(last_copies.iter().map(|it| &it.file)));
        let is_paced =
            |it: &&Parcel| it.is_last_copy_of_a_saved_step() && it.names().any(|name| paced.contains(name));
        self.set_paces(parcels.iter().filter(is_paced));
        let jobs_with_last_copies = |age: Age| {
            BTreeSet::from_iter(last_copies.iter().filter(|it| it.age <= age).map(|it| it.file.job.clone()))
        };
        let (endangered, unfinished) =
            (jobs_with_last_copies(Age::Newest), jobs_with_last_copies(Age::Unsaved));
        let is_safe = |manifest: &&FileId| {
            let state = term.state();
            let is_counted =
                |id: &HostId| state.notice(id).is_none() || inventory.host(id).is_some() || !has_receivers;
            !unfinished.contains(&manifest.job)
                && state.jobs[&manifest.job].live.involved.iter().all(is_counted)
        };
        let safe_steps = self.unsaved_steps.iter().filter(is_safe).cloned().collect();
        term.handle(Event::LastCopiesCounted(endangered, safe_steps));
        self.queues.clear();
        let mut worst_risks = BTreeMap::new();
        for parcel @ Parcel { risk, senders, .. } in &parcels {
            for host in senders {
                worst_risks
                    .entry(host)
                    .and_modify(|worst: &mut Risk| *worst = *risk.min(worst))
                    .or_insert(*risk);
                let awaits_rereading =
                    *risk == Risk::Unconfirmed && !self.rereads.is_late(&lone_copy(&parcel.file).0);
                if *risk != Risk::AwaitsRepair && !awaits_rereading {
                    self.queues.entry(host.clone()).or_default().push_back(parcel.clone());
                }
            }
        }
        let is_done = |Leaver { id, ends_at, is_free, .. }: &Leaver| {
            let is_out_of_time = Instant::now() + PAUSE_BETWEEN_INVENTORIES + TIME_TO_EXIT >= *ends_at;
            *is_free
                && (inventory.host(id).is_some() || !has_receivers)
                && worst_risks.get(id).is_none_or(|risk| is_out_of_time && *risk > Risk::Unconfirmed)
        };
        term.handle(Event::HandedOver(self.leavers.iter().filter(|it| is_done(it)).cloned().collect()));
        self.attempts.retain(|file, ended_at| ended_at.is_none() || !inventory.sources(file).is_empty());
        (self.inventory, self.newest) = (Some(inventory.into()), newest);
    }

    /// Each gives its copy, and whether that is intact. The next inventory shows the damage that it has found.
    fn begin_rereads(&mut self) -> Vec<impl Future<Output = (Copy, bool)> + use<>> {
        let begun = self.rereads.begin(|file| self.attempts.get(file) == Some(&None));
        let reread = |(host, file): Copy| {
            let inventory = self.inventory.clone().expect("an inventory has shown the copy");
            async move {
                let is_intact =
                    inventory.check(inventory.host(&host).expect("it has listed the copy"), &file).await;
                ((host, file), is_intact)
            }
        };
        begun.into_iter().map(reread).collect()
    }

    fn set_paces<'a>(&mut self, last_copies: impl Iterator<Item = &'a Parcel>) {
        let mut due_bytes = BTreeMap::<&HostId, u64>::new();
        for Parcel { file, senders, .. } in last_copies {
            senders.iter().for_each(|host| *due_bytes.entry(host).or_default() += file.bytes);
        }
        self.paces.retain(|host, _| due_bytes.contains_key(host));
        for Leaver { id, last_copies_due_at, .. } in &self.leavers {
            let Some(&bytes) = due_bytes.get(id) else { continue };
            let begin = || Pace::new(*last_copies_due_at, self.transfers.sent_bytes(id));
            self.paces.entry(id.clone()).or_insert_with(begin).expect(bytes);
        }
    }

    fn judge_paces(&self, term: &Arc<Term>) {
        for (host, pace) in &self.paces {
            if pace.is_behind(self.transfers.sent_bytes(host)) {
                term.handle(Event::HandOverIsBehind(host));
            }
        }
    }

    /// Each copy gives its number, and whether it has added a holder.
    fn begin_copies<'a>(&mut self, term: &'a Term) -> Vec<impl Future<Output = (usize, bool)> + use<'a>> {
        let mut copies = Vec::new();
        let Some(inventory) = self.inventory.clone() else { return copies };
        // A copy that lags may be about to arrive. Until its repetition has begun, nothing keeps less urgent ones off its link.
        let mut senders = self.queue_lagging_copies_again(&inventory);
        // Partners take their files by turns.
        senders.extend(self.queues.keys().cloned());
        while let Some(sender) = senders.pop_front() {
            let Some(parcel) = self.next_parcel(&sender, &inventory) else { continue };
            let targets = targets(&inventory, parcel.file.bytes);
            let ((number, transfer), inventory) =
                (self.transfers.begin(&sender, parcel, &targets), inventory.clone());
            copies.push(async move { (number, copy(term, &inventory, transfer).await) });
            senders.push_back(sender);
        }
        copies
    }

    /// Each goes to the next of its senders. Returns those.
    fn queue_lagging_copies_again(&mut self, inventory: &Inventory) -> VecDeque<HostId> {
        let (target_count, mut senders) = (targets(inventory, 0).len(), VecDeque::new());
        for Leaver { id, ends_at, .. } in &self.leavers {
            for parcel in self.transfers.take_lagging(id, *ends_at, target_count) {
                self.attempts.extend(parcel.names().map(|name| (name.clone(), Some(inventory.begun_at))));
                let next = parcel.senders.iter().find(|it| *it > id).unwrap_or(&parcel.senders[0]);
                senders.push_back(next.clone());
                self.queues.entry(next.clone()).or_default().push_front(parcel);
            }
        }
        senders
    }

    fn next_parcel(&mut self, sender: &HostId, inventory: &Inventory) -> Option<Parcel> {
        let queue = self.queues.get_mut(sender)?;
        let is_seen = |ended_at: &Option<Instant>| ended_at.is_some_and(|at| at <= inventory.begun_at);
        let is_due =
            |parcel: &&Parcel| parcel.names().all(|name| self.attempts.get(name).is_none_or(is_seen));
        while !is_due(&queue.front()?) {
            queue.pop_front();
        }
        if !self.transfers.may_begin(sender, queue.front()?)
            || self.transfers.has_its_share(sender, queue.iter().filter(is_due))
        {
            return None;
        }
        let parcel = queue.pop_front()?;
        self.attempts.extend(parcel.names().map(|name| (name.clone(), None)));
        Some(parcel)
    }

    /// Says whether its sender has nothing else of that urgency left, so that a new inventory may show something done.
    fn end_copy(&mut self, number: usize, has_worked: bool) -> bool {
        let Some(Transfer { parcel, sender, .. }) = self.transfers.end(number, has_worked) else {
            return false;
        };
        self.attempts.extend(parcel.names().map(|name| (name.clone(), Some(Instant::now()))));
        self.transfers.is_idle(&sender)
    }
}

/// One parcel for each content among the `files`, in the place of its first name.
fn parcels(files: &[AtRisk], inventory: &Inventory) -> Vec<Parcel> {
    let stable_holders = |file| {
        let holders = inventory.lasting_holders(file).into_iter();
        holders.filter(|&host| !inventory.hosts[host].is_spot && !inventory.hosts[host].in_backoff).count()
    };
    let mut safest_names = BTreeMap::from_iter(files.iter().map(|it| (link_key(&it.file), &it.file)));
    for file in inventory.jobs.values().flat_map(BTreeMap::keys) {
        if let Some(safest) = safest_names.get_mut(&link_key(file))
            && stable_holders(file) > stable_holders(safest)
        {
            *safest = file;
        }
    }
    let (mut parcels, mut places) = (Vec::<Parcel>::new(), BTreeMap::new());
    for &AtRisk { ref file, risk, age, ref leavers } in files {
        let place = *places.entry((link_key(file), risk, leavers)).or_insert(parcels.len());
        if let Some(parcel) = parcels.get_mut(place) {
            parcel.other_names.push(file.clone());
            continue;
        }
        let twin =
            Some(safest_names[&link_key(file)]).filter(|twin| stable_holders(twin) > stable_holders(file));
        let (file, twin, senders) = (file.clone(), twin.cloned(), leavers.clone());
        parcels.push(Parcel { file, other_names: Vec::new(), twin, risk, age, senders });
    }
    parcels
}

/// The copies that are on their way to stable hosts.
async fn arrivals(term: &Term) -> Routes {
    let present = term.present_hosts();
    let ask = async |host: &HostInventory| {
        let routes = term.files.arriving_at(&host.peer).await.unwrap_or_default();
        let route =
            |holders: Vec<Peer>| (holders.into_iter().map(|it| it.id).collect(), host.peer.id.clone());
        Vec::from_iter(routes.into_iter().map(|(file, holders)| (file, route(holders))))
    };
    let may_have_some = |host: &&HostInventory| {
        let can_say = term.state().session(&host.peer.id).is_some_and(|it| it.protocol >= ARRIVALS_PROTOCOL);
        can_say && host.stays() && !host.is_spot
    };
    let answers = FuturesUnordered::from_iter(present.hosts.iter().filter(may_have_some).map(ask));
    answers.take_until(sleep(ARRIVALS_AWAITED_FOR)).concat().await.into_iter().collect()
}

/// The hosts that are first choice for a last copy of so many bytes.
fn targets(inventory: &Inventory, bytes: u64) -> Vec<&HostId> {
    let stable = inventory
        .hosts
        .iter()
        .zip(0..)
        .filter(|(host, _)| !host.draining && !host.is_spot && !host.in_backoff);
    stable.filter(|(_, index)| inventory.room_bytes(*index) >= bytes).map(|(host, _)| &host.peer.id).collect()
}

async fn copy(
    term: &Term,
    inventory: &Inventory,
    Transfer { parcel, sender, target, has_one_source, arrived_bytes, .. }: Transfer,
) -> bool {
    let Parcel { file, risk, .. } = &parcel;
    let Ok(_copying) = term.copier.gate(&file.job).try_read_owned() else { return false };
    let index_of = |id: HostId| inventory.hosts.iter().position(|host| host.peer.id == id);
    let copies = match risk {
        Risk::ShortOf(copies) => *copies,
        Risk::Unconfirmed => 2,
        _ => 1,
    };
    let target = target.and_then(index_of);
    let is_only_source = target.is_some() && has_one_source;
    let twin = parcel.twin.as_ref().map(|twin| (twin, inventory.lasting_holders(twin)));
    let preferences = Preferences {
        twin: twin.as_ref().map(|(twin, holders)| (*twin, &holders[..])),
        source: index_of(sender),
        is_only_source,
        targets: target.as_slice(),
        arrived_bytes: risk.is_of_a_last_copy().then_some(&*arrived_bytes),
    };
    let holders = inventory.replicate_with(file, None, copies, preferences).await;
    if holders.len() <= inventory.lasting_holders(file).len() {
        return false;
    }
    for name in &parcel.other_names {
        if let Ok(_copying) = term.copier.gate(&name.job).try_read_owned() {
            let as_a_link = Preferences { twin: Some((file, &holders)), ..Preferences::default() };
            inventory.replicate_with(name, None, copies, as_a_link).await;
        }
    }
    true
}
