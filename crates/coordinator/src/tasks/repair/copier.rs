//! Carries out the queue of copies, beside the passes, hand-overs and requests that fill it, so that neither ever waits for the other.
//!
//! Invariant: it only adds copies. So it may work from an inventory of any age, and pins no step. A copy of a file that has been
//! superseded meanwhile fails, or is garbage to the next pass.

use std::collections::{BTreeMap, BTreeSet};
use std::convert::Infallible;
use std::ops::DerefMut;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::StreamExt;
use futures::stream::FuturesUnordered;
use parking_lot::Mutex;
use tokio::sync::mpsc::UnboundedSender;
use tokio::sync::{Notify, RwLock};
use tokio::time::{Instant, sleep};
use trimtab_checkpoint::files::{File, FileId, noting_arrival};
use trimtab_checkpoint::{HostId, JobId};
use trimtab_protocol::GenerationId;

use crate::inventory::{Inventory, Preferences};
use crate::state::Event;
use crate::state::shortages::Progress;
use crate::tasks::repair::whole_forms::WholeForm;
use crate::tasks::term::Term;
use trimtab_replication::queue::{Origin, Rank, Repair, RepairQueue, Running, Urgency};
use trimtab_replication::routes::Route;

const RELEASE_POLL: Duration = Duration::from_millis(100);

/// One name of a content that is to be copied.
pub(super) struct Name {
    pub file: FileId,
    pub copies: usize,
    /// If the leader has it.
    pub content: Option<File>,
    /// A later generation of its job may have given the file up, and its copies must not make it look committed then.
    pub only_in_generation: Option<u64>,
}

pub(super) enum Action {
    /// The hosts that have `twin`, or else those that get the first name, make links.
    Copy {
        names: Vec<Name>,
        twin: Option<FileId>,
    },
    Store(Box<WholeForm>),
}

/// Whom a copy is for.
#[derive(Clone)]
pub(super) enum Purpose {
    Pass,
    /// If the route's source is the only one, no other holder is asked when that is late.
    Notice {
        is_only_source: bool,
    },
    /// The caller is told the holders of each file.
    Request(UnboundedSender<(FileId, Vec<usize>)>),
}

pub(crate) struct Work {
    /// The one that it was planned from.
    pub(super) inventory: Arc<Inventory>,
    pub(super) route: Route,
    pub(super) action: Action,
    pub(super) purpose: Purpose,
}

/// What became of one repair.
pub(super) struct Outcome {
    /// Of its first file.
    pub holders: Vec<usize>,
    pub has_failed: bool,
}

#[derive(Default)]
pub(crate) struct Copier {
    queue: Mutex<RepairQueue<Work>>,
    gates: Mutex<BTreeMap<JobId, Weak<RwLock<()>>>>,
    has_work: Notify,
    /// Asks for a pass at once, to count the copies of a job that has no repair left.
    pub(super) has_finished: Notify,
    /// Likewise for the hand-over, once a leaver has nothing left to send.
    pub(super) has_handed_over: Notify,
}

impl Copier {
    /// Each copy of a file of `job` holds this for reading, so none is under way while somebody holds it for writing.
    pub(crate) fn gate(&self, job: &JobId) -> Arc<RwLock<()>> {
        let mut gates = self.gates.lock();
        gates.retain(|_, gate| gate.strong_count() > 0);
        let gate = gates.get(job).and_then(Weak::upgrade).unwrap_or_default();
        gates.insert(job.clone(), Arc::downgrade(&gate));
        gate
    }

    pub(super) fn queue(&self) -> impl DerefMut<Target = RepairQueue<Work>> {
        self.queue.lock()
    }

    pub(super) fn add(&self, repairs: Vec<Repair<Work>>) {
        self.queue.lock().add(repairs, Instant::now());
        self.has_work.notify_one();
    }

    pub(super) fn replace(&self, origin: Origin, repairs: Vec<Repair<Work>>, inventory: &Inventory) {
        self.queue.lock().replace(origin, repairs, inventory.begun_at, Instant::now());
        self.has_work.notify_one();
    }

    pub(super) fn keep_links_free(&self, uncounted: BTreeSet<HostId>) {
        if self.queue.lock().keep_links_free(uncounted) {
            self.has_work.notify_one();
        }
    }

    pub(super) fn end_hand_over(&self) {
        self.queue.lock().end_hand_over(Instant::now());
        self.has_work.notify_one();
    }
}

/// Makes copies until the term ends.
pub(crate) async fn run(term: &Arc<Term>) -> Infallible {
    let (copier, mut running) = (&term.copier, FuturesUnordered::new());
    loop {
        let begun = copier.queue.lock().begin(Instant::now());
        running.extend(begun.into_iter().map(|repair| carry_out(term, repair)));
        tokio::select! {
            biased;
            Some(()) = running.next() => {}
            () = copier.has_work.notified() => {}
        }
    }
}

/// Tells a generation's `rank_0` that it may train, once its saved step has its copies, for as long as it `waits`. A process that
/// is still starting would miss a single order.
pub(crate) async fn release(term: &Arc<Term>, generation: &GenerationId, rank_0: &HostId, waits: Duration) {
    let deadline = Instant::now() + waits;
    while Instant::now() < deadline {
        sleep(RELEASE_POLL).await;
        if term.copier.queue().most_pressing(&generation.job) != Some(Urgency::NewestStep) {
            term.handle(Event::Repair(&generation.job, Progress::MayTrain(rank_0, generation)));
        }
    }
}

async fn carry_out(term: &Arc<Term>, running: Running<Work>) {
    let Repair { files, origin, rank, source, arrived_bytes, work, .. } = &running.repair;
    let (file, inventory) = (&files[0], &*work.inventory);
    let arrived_bytes = rank.risk().is_of_a_last_copy().then_some(&**arrived_bytes);
    tracing::debug!(target: "copies", %file, ?origin, ?source, targets = ?running.repair.targets, ?rank, "begins");
    let is_withdrawn = async {
        let Purpose::Request(reply) = &work.purpose else { return std::future::pending().await };
        reply.closed().await
    };
    let outcome = async {
        match &work.action {
            Action::Copy { names, twin } => copy(term, work, names, twin.as_ref(), arrived_bytes).await,
            Action::Store(whole_form) => whole_form.store(term, inventory).await,
        }
    };
    let has_arrived = || arrived_bytes.is_some_and(|it| it.load(Relaxed) >= file.bytes);
    let outcome = noting_arrival(outcome, has_arrived, || {
        term.copier.queue().note_arrival(&running);
        term.copier.has_work.notify_one();
    });
    let Outcome { mut holders, has_failed } = tokio::select! {
        biased;
        () = is_withdrawn => Outcome { holders: Vec::new(), has_failed: true },
        outcome = outcome => outcome,
    };
    tracing::debug!(target: "copies", %file, ?origin, has_failed, "ends");
    let before = inventory.holders(file).intact;
    holders.retain(|host| !before.contains(host));
    if *origin == Origin::Pass && !holders.is_empty() && rank.urgency() < Urgency::Unknown {
        let (bytes, is_of_newest_step) =
            (file.bytes * holders.len() as u64, rank.urgency() == Urgency::NewestStep);
        let copied = Progress::Copied { bytes, is_of_newest_step, source: source.as_ref() };
        term.handle(Event::Repair(&file.job, copied));
    }
    let mut queue = term.copier.queue.lock();
    let was_pressed = queue.most_pressing(&file.job).is_some();
    let is_news = !holders.is_empty() || rank.risk().is_of_a_last_copy() && !queue.rescues().has_failed(file);
    queue.end(&running, &work.ids(&holders), has_failed, Instant::now());
    if *origin == Origin::Notice && is_news && queue.is_idle(source) {
        term.copier.has_handed_over.notify_one();
    }
    if *origin == Origin::Pass
        && !has_failed
        && (!queue.has_work_for(&file.job) || was_pressed && queue.most_pressing(&file.job).is_none())
    {
        term.copier.has_finished.notify_one();
    }
}

async fn copy(
    term: &Term,
    Work { inventory, route, purpose, .. }: &Work,
    names: &[Name],
    twin: Option<&FileId>,
    arrived_bytes: Option<&AtomicU64>,
) -> Outcome {
    let mut twin = twin.map(|twin| (twin, inventory.lasting_holders(twin)));
    let (mut first_holders, mut has_failed) = (None, false);
    let may_stay_damaged =
        |host: usize| matches!(purpose, Purpose::Notice { .. }) && inventory.hosts[host].draining;
    for Name { file, copies, content, only_in_generation } in names {
        if only_in_generation.is_some_and(|it| it != term.state().jobs[&file.job].record.generation) {
            continue;
        }
        let (is_last_copy, has_notice) = {
            let (state, holders) = (term.state(), inventory.holders(file).intact);
            let has_notice = |&host: &usize| state.notice(&inventory.hosts[host].peer.id).is_some();
            let all_go = holders.iter().all(|host| inventory.hosts[*host].draining || has_notice(host));
            let is_last_copy = file.kind.is_state() && !holders.is_empty() && all_go;
            (is_last_copy && matches!(purpose, Purpose::Pass), holders.iter().any(has_notice))
        };
        // The hand-over sends such a file, and needs the link for that.
        let gate =
            term.copier.gate(&file.job).try_read_owned().ok().filter(|_| !(is_last_copy && has_notice));
        let Some(_copying) = gate else {
            has_failed = true;
            continue;
        };
        // Their notices may yet come, so hosts that all go send one copy of everything before any second.
        let copies = if is_last_copy { &1 } else { copies };
        let content = match content {
            // Its only holder is in no inventory, so no target can be told to ask that.
            None if !inventory.holders(file).have_its_content() => inventory.fetch(file).await.ok(),
            known => known.clone(),
        };
        // It travels in pieces then, which their hand-over would join.
        let unwatched_bytes = is_last_copy.then(AtomicU64::default);
        let preferences = Preferences {
            is_only_source: matches!(purpose, Purpose::Notice { is_only_source: true }),
            first: 0,
            twin: twin.as_ref().map(|(twin, holders)| (*twin, &holders[..])),
            source: route.source,
            targets: &route.targets,
            arrived_bytes: arrived_bytes.or(unwatched_bytes.as_ref()),
        };
        let holders = inventory.replicate_with(file, content.as_ref(), *copies, preferences).await;
        has_failed |= inventory.are_too_few(&holders, *copies)
            || inventory.are_too_close(&holders, *copies)
            || inventory
                .holders(file)
                .damaged
                .iter()
                .any(|host| !holders.contains(host) && !may_stay_damaged(*host));
        first_holders.get_or_insert_with(|| holders.clone());
        if let Purpose::Request(reply) = purpose {
            let _ = reply.send((file.clone(), holders.clone()));
        }
        if twin.as_ref().is_none_or(|(_, having)| having.len() <= holders.len()) {
            twin = Some((file, holders));
        }
    }
    Outcome { holders: first_holders.unwrap_or_default(), has_failed }
}

impl Work {
    pub(super) fn ranked(self, rank: Rank) -> Repair<Self> {
        let files = match &self.action {
            Action::Copy { names, .. } => names.iter().map(|name| name.file.clone()).collect(),
            Action::Store(whole_form) => vec![whole_form.file.clone()],
        };
        let (source, targets) = (self.ids(self.route.source.as_slice()).pop(), self.ids(&self.route.targets));
        let origin = match self.purpose {
            Purpose::Pass => Origin::Pass,
            Purpose::Notice { .. } => Origin::Notice,
            Purpose::Request(_) => Origin::Request,
        };
        Repair { source, targets, ..Repair::new(files, origin, rank, self.inventory.begun_at, self) }
    }

    fn ids(&self, hosts: &[usize]) -> Vec<HostId> {
        hosts.iter().map(|&host| self.inventory.hosts[host].peer.id.clone()).collect()
    }
}
