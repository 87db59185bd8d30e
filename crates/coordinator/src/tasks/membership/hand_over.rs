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

use crate::inventory::{FailedRoutes, Inventory, Preferences, TIMEOUT};
use crate::state::{Event, Leaver};
use crate::tasks::jobs::loadable::read_manifest;
use crate::tasks::membership::last_copies::{AtRisk, Newest, Risk, at_risk, prioritize, receivers};
use crate::tasks::term::Term;

const COPIES_AT_ONCE_PER_HOST: usize = 8;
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

/// One host's part of the work.
#[derive(Default)]
struct Sender {
    /// A file is in the queue of each host that could send it.
    queue: VecDeque<(FileId, Risk)>,
    under_way: usize,
}

#[derive(Default)]
struct HandOver {
    /// The hosts as they were when the latest inventory was begun.
    leavers: Vec<Leaver>,
    inventory: Option<Arc<Inventory>>,
    senders: BTreeMap<HostId, Sender>,
    /// When the latest copy of each file ended, unless it is under way.
    attempts: BTreeMap<FileId, Option<Instant>>,
    begun_copies: usize,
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
            if Instant::now() >= is_due_at || leavers.iter().any(|it| !work.leavers.contains(it)) {
                work.leavers = leavers;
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
            Some((host, file, has_worked)) = copies.next() => {
                if work.end_copy(&host, file) && has_worked {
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
        self.senders.retain(|_, sender| {
            sender.queue.clear();
            sender.under_way > 0
        });
        let mut worst_risks = BTreeMap::new();
        for AtRisk { file, risk, leavers } in files {
            for host in leavers {
                worst_risks.entry(host.clone()).or_insert(risk);
                if risk != Risk::AwaitsRepair {
                    self.senders.entry(host).or_default().queue.push_back((file.clone(), risk));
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

    /// Each copy gives its sender, its file, and whether it has added a holder.
    fn begin_copies<'a>(
        &mut self,
        term: &'a Term,
    ) -> Vec<impl Future<Output = (HostId, FileId, bool)> + use<'a>> {
        let mut copies = Vec::new();
        let Some(inventory) = &self.inventory else { return copies };
        for (host, sender) in &mut self.senders {
            while sender.under_way < COPIES_AT_ONCE_PER_HOST
                && let Some((file, risk)) = sender.queue.pop_front()
            {
                let is_seen =
                    |ended_at: &Option<Instant>| ended_at.is_some_and(|at| at <= inventory.begun_at);
                if self.attempts.get(&file).is_none_or(is_seen) {
                    self.attempts.insert(file.clone(), None);
                    (sender.under_way, self.begun_copies) = (sender.under_way + 1, self.begun_copies + 1);
                    let (inventory, host, turn) = (inventory.clone(), host.clone(), self.begun_copies);
                    copies.push(async move {
                        let has_worked = copy(term, &inventory, &host, &file, risk, turn).await;
                        (host, file, has_worked)
                    });
                }
            }
        }
        copies
    }

    /// Says whether that host has nothing left to send.
    fn end_copy(&mut self, host: &HostId, file: FileId) -> bool {
        self.attempts.insert(file, Some(Instant::now()));
        let sender = self.senders.get_mut(host).expect("a sender stays while it has a copy under way");
        sender.under_way -= 1;
        sender.under_way == 0 && sender.queue.is_empty()
    }
}

/// The stable hosts take first copies by `turn`.
async fn copy(
    term: &Term,
    inventory: &Inventory,
    from: &HostId,
    file: &FileId,
    risk: Risk,
    turn: usize,
) -> bool {
    let Ok(_copying) = term.copier.gate(&file.job).try_read_owned() else { return false };
    let hosts = &inventory.hosts;
    let stable = Vec::from_iter((0..hosts.len()).filter(|&it| !hosts[it].draining && !hosts[it].is_spot));
    let (copies, target) = match risk {
        Risk::ShortOf(copies) => (copies, None),
        _ => (1, turn.checked_rem(stable.len()).map(|place| stable[place])),
    };
    let source = hosts.iter().position(|host| host.peer.id == *from);
    let preferences = Preferences { twin: None, source, targets: target.as_slice() };
    inventory.replicate_with(file, None, copies, preferences).await.len()
        > inventory.lasting_holders(file).len()
}
