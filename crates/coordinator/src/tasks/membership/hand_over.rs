//! Copies files off the hosts that have a notice, from the moment of the notice, and lets each go once nothing depends on it.
//!
//! Invariants:
//! - A host is let go only if an inventory, which was begun after its last duty had ended, shows no last copy on it. Until then
//!   the hand-over is repeated, for as long as the host stays.
//! - Those inventories fence, so no removal that was decided earlier takes a copy that they count.
//! - Each host sends its own files, and inventories are taken meanwhile, so none waits for another's copies.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::time::Duration;

use futures::future::{Fuse, FusedFuture};
use futures::stream::FuturesUnordered;
use futures::{FutureExt, StreamExt, stream};
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::inventory::{FailedRoutes, HostInventory, Inventory, Preferences, TIMEOUT};
use crate::state::{Event, Leaver};
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::membership::last_copies::{Age, AtRisk, Newest, Risk, at_risk, prioritize, receivers};
use crate::tasks::membership::transfers::{Parcel, Transfer, Transfers};
use crate::tasks::term::Term;

const MANIFESTS_AT_ONCE: usize = 16;
/// Manifests only decide the order.
const MANIFESTS_AWAITED_FOR: Duration = Duration::from_secs(1);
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
    /// By the name of the manifest.
    newest: BTreeMap<FileId, Arc<Newest>>,
    failed_routes: FailedRoutes,
}

/// What one inventory shows.
struct Survey {
    inventory: Inventory,
    has_receivers: bool,
    files: Vec<AtRisk>,
    newest: BTreeMap<FileId, Arc<Newest>>,
}

/// Runs until no host waits to be let go.
pub(crate) async fn run(term: &Arc<Term>) {
    let (mut work, mut copies) = (HandOver::default(), FuturesUnordered::new());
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
            () = sleep(LEAVERS_POLL) => {}
        }
    }
}

impl HandOver {
    fn survey<'a>(&self, term: &'a Term) -> impl Future<Output = Survey> + use<'a> {
        let time_left = self.leavers.iter().map(|it| it.ends_at - Instant::now()).min().unwrap_or_default();
        let mut hosts = term.present_hosts();
        hosts.patience = (time_left / LISTING_DIVISOR).clamp(LISTING_AWAITED_MIN, TIMEOUT);
        hosts.failed_routes = self.failed_routes.clone();
        let (handed_over, mut known) =
            (BTreeSet::from_iter(self.attempts.keys().cloned()), self.newest.clone());
        let leavers = BTreeSet::from_iter(self.leavers.iter().map(|it| it.id.clone()));
        async move {
            let inventory = hosts.fill(None, |id| leavers.contains(id), true, false).await;
            let receivers = receivers(&term.state());
            let inventory = inventory.counting_only(|host| receivers.contains(&host.peer.id));
            let mut files = at_risk(&term.state(), &inventory, &receivers, |file| handed_over.contains(file));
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
            let read = reads.take_until(sleep(MANIFESTS_AWAITED_FOR)).collect::<Vec<_>>().await;
            known.extend(read.into_iter().flatten());
            prioritize(&mut files, &known.iter().map(|(name, it)| (name.job.clone(), &**it)).collect());
            Survey { inventory, has_receivers: !receivers.is_empty(), files, newest: known }
        }
    }

    /// Replaces the queues, and lets the hosts go that are done.
    fn take_in(&mut self, term: &Arc<Term>, Survey { inventory, has_receivers, files, newest }: Survey) {
        let may_fit = |it: &&AtRisk| {
            let has_room = |host: &HostInventory| !host.draining && host.free_bytes >= it.file.bytes;
            !inventory.unanswered.is_empty() || inventory.hosts.iter().any(has_room)
        };
        let last_copies = files.iter().filter(|it| it.risk == Risk::Lost);
        // A job that depends on its hosts' return in any case gains nothing by giving up a step.
        let is_vital = |it: &&AtRisk| {
            it.age == Age::Newest
                || term.state().jobs.get(&it.file.job).is_some_and(|job| job.known_step() == 0)
        };
        let stranded = BTreeSet::from_iter(
            last_copies.clone().filter(|it| !may_fit(it) && is_vital(it)).map(|it| &it.file.job),
        );
        let jobs_with_last_copies = |age: Age| {
            let counts = |it: &&AtRisk| {
                it.age <= age && !stranded.contains(&it.file.job) && (it.age != Age::Kept || may_fit(it))
            };
            BTreeSet::from_iter(last_copies.clone().filter(counts).map(|it| it.file.job.clone()))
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
        for AtRisk { file, risk, age, leavers } in files {
            for host in &leavers {
                worst_risks.entry(host.clone()).or_insert(risk);
                if risk != Risk::AwaitsRepair {
                    self.queues.entry(host.clone()).or_default().push_back(Parcel {
                        file: file.clone(),
                        risk,
                        age,
                        senders: leavers.clone(),
                    });
                }
            }
        }
        let is_done = |Leaver { id, ends_at, is_free, .. }: &Leaver| {
            let is_out_of_time = Instant::now() + PAUSE_BETWEEN_INVENTORIES + TIME_TO_EXIT >= *ends_at;
            *is_free
                && (inventory.host(id).is_some() || !has_receivers)
                && worst_risks.get(id).is_none_or(|risk| is_out_of_time && !risk.is_of_a_last_copy())
        };
        term.handle(Event::HandedOver(self.leavers.iter().filter(|it| is_done(it)).cloned().collect()));
        self.attempts.retain(|file, ended_at| ended_at.is_none() || !inventory.sources(file).is_empty());
        (self.inventory, self.newest) = (Some(inventory.into()), newest);
    }

    /// Each copy gives its number, and whether it has added a holder.
    fn begin_copies<'a>(&mut self, term: &'a Term) -> Vec<impl Future<Output = (usize, bool)> + use<'a>> {
        let mut copies = Vec::new();
        let Some(inventory) = self.inventory.clone() else { return copies };
        self.queue_lagging_copies_again(&inventory);
        // Partners take their files by turns.
        let mut senders = VecDeque::from_iter(self.queues.keys().cloned());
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

    /// Each goes to the next of its senders.
    fn queue_lagging_copies_again(&mut self, inventory: &Inventory) {
        let target_count = targets(inventory, 0).len();
        for Leaver { id, ends_at, .. } in &self.leavers {
            for parcel in self.transfers.take_lagging(id, *ends_at, target_count) {
                self.attempts.insert(parcel.file.clone(), Some(inventory.begun_at));
                let next = parcel.senders.iter().find(|it| *it > id).unwrap_or(&parcel.senders[0]);
                self.queues.entry(next.clone()).or_default().push_front(parcel);
            }
        }
    }

    fn next_parcel(&mut self, sender: &HostId, inventory: &Inventory) -> Option<Parcel> {
        let queue = self.queues.get_mut(sender)?;
        let is_seen = |ended_at: &Option<Instant>| ended_at.is_some_and(|at| at <= inventory.begun_at);
        while self.transfers.may_begin(sender, queue.front()?) {
            let parcel = queue.pop_front()?;
            if self.attempts.get(&parcel.file).is_none_or(is_seen) {
                self.attempts.insert(parcel.file.clone(), None);
                return Some(parcel);
            }
        }
        None
    }

    /// Says whether its sender has nothing else of that urgency left, so that a new inventory may show something done.
    fn end_copy(&mut self, number: usize, has_worked: bool) -> bool {
        let Some(Transfer { parcel, sender, .. }) = self.transfers.end(number, has_worked) else {
            return false;
        };
        self.attempts.insert(parcel.file, Some(Instant::now()));
        self.transfers.is_idle(&sender)
    }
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
    Transfer { parcel, sender, target, follows_a_failure, .. }: Transfer,
) -> bool {
    let Parcel { file, risk, .. } = &parcel;
    let Ok(_copying) = term.copier.gate(&file.job).try_read_owned() else { return false };
    let index_of = |id: HostId| inventory.hosts.iter().position(|host| host.peer.id == id);
    let (copies, target) =
        (if let Risk::ShortOf(copies) = risk { *copies } else { 1 }, target.and_then(index_of));
    let is_only_source = target.is_some() && !follows_a_failure;
    let preferences =
        Preferences { twin: None, source: index_of(sender), is_only_source, targets: target.as_slice() };
    inventory.replicate_with(file, None, copies, preferences).await.len()
        > inventory.lasting_holders(file).len()
}
