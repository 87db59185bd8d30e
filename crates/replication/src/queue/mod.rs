//! The copies that are waiting or running, and which of them may begin.
//!
//! Invariants:
//! - The only limits are each host's, so all holders send at once, and one that is stuck holds up no other's files.
//! - A host sends its files in the order of their [`Rank`]. Half of its slots are kept for missing copies that have not failed yet.
//!   While it sends such a copy of a newest step, it begins nothing else but last copies, since that would share the link.
//! - While a last copy is under way, none of its holders begins anything less urgent, and its target takes other copies one at a time.
//! - A last copy that has arrived, and waits for its target's disk, holds neither a slot nor anything less urgent.
//! - Nothing else begins on the link of a host that has just got a notice, until its last copies are known.
//! - When a last copy first fails, the less urgent ones wait for the next inventory, which puts it before them again.
//! - A pass's repair that has failed waits for its job's backoff, and then comes behind those that have failed less often. The job's
//!   other files do not wait.
//! - No file is repaired twice for one lack, however old the inventory is that shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::{HostId, JobId};

use crate::rescues::{Rescue, Rescues};
use crate::rule::Risk;

/// A file is read, sent, hashed and synced in turn, so it takes several to keep a link full.
const SENDS_PER_HOST: usize = 8;
/// With those that have arrived and are being synced, each of which keeps a connection open.
const OPEN_SENDS_PER_HOST: usize = 64;
/// A host keeps each file that it receives in memory until that is synced. Last copies may take as much again.
const INCOMING_BYTES_MAX: u64 = 256 << 20;
/// A smaller file counts as this much, since each takes a connection and a thread.
const INCOMING_BYTES_EACH_MIN: u64 = 4 << 20;
/// So many of a host's next repairs are searched for one whose targets are not busy.
const LOOKAHEAD: usize = 16;
const BACKOFF_FIRST: Duration = Duration::from_millis(500);
const BACKOFF_MAX: Duration = Duration::from_secs(8);
/// Longer than any inventory takes.
const OUTCOMES_KEPT_FOR: Duration = Duration::from_secs(120);

/// What a file is needed for, most urgent first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Urgency {
    /// The job cannot go on without it.
    NewestStep,
    /// In a hand-over, the records and drops that the next step continues, and all history that is smaller than the kept steps.
    OpenHistory,
    /// A step that is kept for good. Only a hand-over tells those from other earlier ones.
    KeptStep,
    /// The rest of the history, and the jobs' logs, in a hand-over. Nothing could compute them again.
    KeptHistory,
    /// Its step waits for it to become saved.
    UnsavedStep,
    /// A step before the newest.
    EarlierStep,
    /// Records and drops that no later step continues.
    ClosedHistory,
    /// No manifest that can be read says.
    Unknown,
    /// The step is safe without it.
    WholeForm,
}

/// Who has asked for a copy.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub enum Origin {
    /// The repairer, for losses and drains. Each pass replaces the last one's.
    Pass,
    /// The hand-over of the hosts that have a notice. Each of its inventories replaces the last one's.
    Notice,
    /// A fork, an import or the adoption of a step, which waits for the outcome.
    Request,
}

/// The lowest goes first: last copies before missing ones, and those before better places.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    class: Risk,
    urgency: Urgency,
    risk: Risk,
    bytes_ahead: u64,
}

impl Rank {
    /// `bytes_ahead` is what its job has put before it on the same route. Jobs and targets thus share a sender evenly.
    pub fn new(risk: Risk, urgency: Urgency, bytes_ahead: u64) -> Self {
        let class = if risk.is_of_a_last_copy() { Risk::Lost } else { risk.max(Risk::Short) };
        Self { class, urgency, risk, bytes_ahead }
    }

    /// What its file is needed for.
    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// What its file lacks.
    pub fn risk(&self) -> Risk {
        self.risk
    }

    pub(crate) fn goes_before(&self, other: &Self) -> bool {
        (self.class, self.urgency) < (other.class, other.urgency)
    }
}

/// One content that is to get further copies.
pub struct Repair<Work> {
    /// Its names. It counts toward the job of the first.
    pub files: Vec<FileId>,
    /// Who has asked for it.
    pub origin: Origin,
    /// Its place in its sender's queue.
    pub rank: Rank,
    /// `None` if the leader supplies it.
    pub source: Option<HostId>,
    /// The hosts that are planned to get it.
    pub targets: Vec<HostId>,
    /// The holders that have a notice, and wait for this.
    pub leavers: Vec<HostId>,
    /// Whether it counts toward their pace.
    pub is_paced: bool,
    /// Whether its target is of a release that does not say how much has arrived.
    pub lacks_reports: bool,
    /// Whether its target is getting it already, for a pass or an earlier leader.
    pub is_joined: bool,
    /// Whoever makes a last copy raises this as it arrives.
    pub arrived_bytes: Arc<AtomicU64>,
    /// When the inventory was begun that shows the lack.
    pub seen_at: Instant,
    /// What is needed to carry it out.
    pub work: Work,
}

#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) struct Turn {
    failures: u32,
    pub rank: Rank,
    serial: u64,
}

/// A repair that has begun, and must be given to [`RepairQueue::end`].
pub struct Running<Work> {
    /// What is to be done.
    pub repair: Repair<Work>,
    turn: Turn,
}

/// What a job has in the queue.
#[derive(Default)]
struct JobQueue {
    /// The number of its repairs that are waiting or running, by whether they are pressing and by urgency.
    open: BTreeMap<(bool, Urgency), usize>,
    failures: BTreeMap<FileId, u32>,
    backoff: Duration,
    retry_at: Option<Instant>,
}

/// Where a file is going, or has gone.
struct Destination {
    hosts: Vec<HostId>,
    has_begun: bool,
    ended_at: Option<Instant>,
}

/// All copies that a leader has ordered.
pub struct RepairQueue<Work> {
    waiting: BTreeMap<Option<HostId>, BTreeMap<Turn, Repair<Work>>>,
    serial: u64,
    jobs: BTreeMap<JobId, JobQueue>,
    /// Requests have none.
    destinations: BTreeMap<Origin, BTreeMap<FileId, Destination>>,
    sends: BTreeMap<Option<HostId>, BTreeSet<Turn>>,
    /// The last copies that have arrived, and are being synced.
    arrived: BTreeMap<Option<HostId>, BTreeSet<Turn>>,
    incoming_bytes: BTreeMap<HostId, u64>,
    /// How many copies each host is getting: the others, and the last ones.
    incoming_counts: BTreeMap<HostId, [usize; 2]>,
    rescues: Rescues,
    /// The leavers whose last copies are not known yet.
    uncounted: BTreeSet<HostId>,
}

impl Turn {
    fn is_pressing(&self) -> bool {
        self.failures == 0 && self.rank.risk < Risk::Misplaced
    }

    fn is_vital(&self) -> bool {
        self.is_last_copy() || self.is_pressing() && self.rank.urgency == Urgency::NewestStep
    }

    fn is_last_copy(&self) -> bool {
        self.rank.risk.is_of_a_last_copy()
    }
}

impl<Work> Repair<Work> {
    /// One that no leaver waits for.
    pub fn new(files: Vec<FileId>, origin: Origin, rank: Rank, seen_at: Instant, work: Work) -> Self {
        let (source, targets, leavers, is_paced, lacks_reports, is_joined, arrived_bytes) =
            Default::default();
        Self {
            files,
            origin,
            rank,
            source,
            targets,
            leavers,
            is_paced,
            lacks_reports,
            is_joined,
            arrived_bytes,
            seen_at,
            work,
        }
    }

    fn incoming_bytes(&self) -> u64 {
        self.files[0].bytes.max(INCOMING_BYTES_EACH_MIN)
    }
}

impl JobQueue {
    fn close(&mut self, turn: &Turn) {
        self.open.entry((turn.is_pressing(), turn.rank.urgency)).and_modify(|count| *count -= 1);
        self.open.retain(|_, count| *count > 0);
    }
}

impl<Work> Default for RepairQueue<Work> {
    fn default() -> Self {
        let (waiting, serial, jobs, destinations, sends, rescues) = Default::default();
        let (arrived, incoming_bytes, incoming_counts, uncounted) = Default::default();
        Self {
            waiting,
            serial,
            jobs,
            destinations,
            sends,
            arrived,
            incoming_bytes,
            incoming_counts,
            rescues,
            uncounted,
        }
    }
}

impl<Work> RepairQueue<Work> {
    /// Puts `repairs`, which are all that an inventory from `seen_at` calls for, in place of those of their `origin` that wait from
    /// older ones.
    pub fn replace(&mut self, origin: Origin, repairs: Vec<Repair<Work>>, seen_at: Instant, now: Instant) {
        self.withdraw(origin, seen_at);
        let lacking = BTreeSet::from_iter(repairs.iter().map(|repair| &repair.files[0]));
        self.jobs.retain(|_, job| {
            job.failures.retain(|file, _| origin != Origin::Pass || lacking.contains(file));
            !job.failures.is_empty() || !job.open.is_empty()
        });
        for destinations in self.destinations.values_mut() {
            destinations.retain(|_, it| it.ended_at.is_none_or(|at| seen_at < at + OUTCOMES_KEPT_FOR));
        }
        self.sends.retain(|_, sends| !sends.is_empty());
        self.arrived.retain(|_, arrived| !arrived.is_empty());
        self.incoming_bytes.retain(|_, bytes| *bytes > 0);
        self.incoming_counts.retain(|_, counts| *counts != [0; 2]);
        self.add(repairs, now);
    }

    /// Drops the repairs of this `origin` that wait from an inventory of that time, or from an older one.
    pub fn withdraw(&mut self, origin: Origin, seen_at: Instant) {
        self.withdraw_where(origin, |repair| repair.seen_at <= seen_at);
    }

    fn withdraw_where(&mut self, origin: Origin, goes: impl Fn(&Repair<Work>) -> bool) {
        let destinations = self.destinations.entry(origin).or_default();
        self.waiting.retain(|_, waiting| {
            waiting.retain(|turn, repair| {
                let stays = repair.origin != origin || !goes(repair);
                if !stays {
                    self.jobs.entry(repair.files[0].job.clone()).or_default().close(turn);
                    repair.files.iter().for_each(|file| drop(destinations.remove(file)));
                }
                stays
            });
            !waiting.is_empty()
        });
    }

    /// Takes those of `repairs` that are not made already, and are not in backoff.
    pub fn add(&mut self, repairs: Vec<Repair<Work>>, now: Instant) {
        for repair in repairs {
            if self.is_made_already(&repair) {
                self.rescues.note_leavers(&repair.files[0], &repair.leavers);
                continue;
            }
            let job = self.jobs.entry(repair.files[0].job.clone()).or_default();
            let failures = job.failures.get(&repair.files[0]).filter(|_| repair.origin == Origin::Pass);
            let failures = failures.copied().unwrap_or(0);
            if failures > 0 && job.retry_at.is_some_and(|at| now < at) {
                continue;
            }
            self.serial += 1;
            let turn = Turn { failures, rank: repair.rank, serial: self.serial };
            *job.open.entry((turn.is_pressing(), repair.rank.urgency)).or_default() += 1;
            self.note_destination(&repair, &repair.targets, false, None);
            self.waiting.entry(repair.source.clone()).or_default().insert(turn, repair);
        }
    }

    /// Whether its copy is waiting, is under way, or has ended since its inventory. A leaver does not count on a pass, which may be
    /// in backoff or have its link to wait for.
    fn is_made_already(&self, Repair { files, origin, seen_at, .. }: &Repair<Work>) -> bool {
        files.iter().any(|file| match origin {
            Origin::Pass => self.destination(file, *seen_at).is_some(),
            Origin::Notice => self.destination_for(Origin::Notice, file, *seen_at).is_some(),
            Origin::Request => false,
        })
    }

    /// All repairs whose hosts can take them on now, the most urgent first.
    pub fn begin(&mut self, now: Instant) -> Vec<Running<Work>> {
        let next_of_each =
            self.waiting.keys().filter_map(|source| Some((self.next_of(source)?, source.clone())));
        let (mut next_of_each, mut begun) = (BTreeSet::from_iter(next_of_each), Vec::new());
        while let Some((turn, source)) = next_of_each.pop_first() {
            // Another sender may have taken its target's room.
            if self.next_of(&source) == Some(turn) {
                begun.extend(self.start(&source, turn, now));
            }
            next_of_each.extend(self.next_of(&source).map(|turn| (turn, source)));
        }
        begun
    }

    fn next_of(&self, source: &Option<HostId>) -> Option<Turn> {
        let sends = self.sends.get(source);
        let (count, first) = (sends.map_or(0, BTreeSet::len), sends.and_then(BTreeSet::first));
        let open_count = count + self.arrived.get(source).map_or(0, BTreeSet::len);
        let has_slot = |turn: &Turn| {
            open_count < OPEN_SENDS_PER_HOST
                && count < SENDS_PER_HOST / if turn.is_pressing() { 1 } else { 2 }
                && (turn.is_vital() || !first.is_some_and(Turn::is_vital))
        };
        let may_begin = |(turn, repair): &(&Turn, &Repair<Work>)| {
            let incoming_bytes_max = INCOMING_BYTES_MAX * if turn.is_last_copy() { 2 } else { 1 };
            let has_room = |host| {
                self.incoming_bytes.get(host).is_none_or(|it| *it < incoming_bytes_max)
                    && (turn.is_last_copy()
                        || self.incoming_counts.get(host).is_none_or(|it| it.contains(&0)))
            };
            // A further copy may be read from any holder.
            let mut senders = source.iter().chain(repair.leavers.iter().filter(|_| !turn.is_last_copy()));
            let is_taken = |host| {
                self.rescues.hold_up(host, &turn.rank)
                    || repair.origin != Origin::Notice && self.uncounted.contains(host)
            };
            repair.targets.iter().all(|host| has_room(host) && !is_taken(host)) && !senders.any(is_taken)
        };
        let mut next =
            self.waiting.get(source)?.iter().take(LOOKAHEAD).take_while(|(turn, _)| has_slot(turn));
        next.find(may_begin).map(|(turn, _)| *turn)
    }

    fn start(&mut self, source: &Option<HostId>, turn: Turn, now: Instant) -> Option<Running<Work>> {
        let repair = self.waiting.get_mut(source)?.remove(&turn)?;
        self.sends.entry(source.clone()).or_default().insert(turn);
        self.note_destination(&repair, &repair.targets, true, None);
        for target in &repair.targets {
            *self.incoming_bytes.entry(target.clone()).or_default() += repair.incoming_bytes();
            self.incoming_counts.entry(target.clone()).or_default()[usize::from(turn.is_last_copy())] += 1;
        }
        if let Some(sender) = source.clone().filter(|_| turn.is_last_copy()) {
            let rescue = Rescue {
                files: repair.files.clone(),
                sender,
                target: repair.targets.first().cloned(),
                leavers: repair.leavers.clone(),
                is_paced: repair.is_paced,
                lacks_reports: repair.lacks_reports,
                is_joined: repair.is_joined,
                arrived_bytes: repair.arrived_bytes.clone(),
                began_at: now,
                progress: (0, now),
                helpers: Vec::new(),
            };
            self.rescues.begin(turn, rescue);
        }
        Some(Running { repair, turn })
    }

    /// Takes in that all bytes of a last copy have reached its target.
    pub fn note_arrival(&mut self, Running { repair, turn }: &Running<Work>) {
        if self.sends.entry(repair.source.clone()).or_default().remove(turn) {
            self.arrived.entry(repair.source.clone()).or_default().insert(*turn);
        }
    }

    /// Says whether `source` still counted on that copy.
    fn close_send(&mut self, source: &Option<HostId>, turn: &Turn) -> bool {
        [&mut self.sends, &mut self.arrived]
            .into_iter()
            .any(|open| open.get_mut(source).is_some_and(|it| it.remove(turn)))
    }

    /// Takes in that a repair has given its file these `new_holders`, and whether they are too few.
    pub fn end(&mut self, running: &Running<Work>, new_holders: &[HostId], has_failed: bool, now: Instant) {
        let Running { repair, turn } = running;
        // One that has lagged has given its slot and its file to another.
        if self.close_send(&repair.source, turn) {
            self.note_destination(repair, new_holders, true, Some(now));
        }
        for target in &repair.targets {
            self.incoming_bytes.entry(target.clone()).and_modify(|bytes| *bytes -= repair.incoming_bytes());
            self.incoming_counts.entry(target.clone()).or_default()[usize::from(turn.is_last_copy())] -= 1;
        }
        if turn.is_last_copy() && new_holders.is_empty() && !self.rescues.has_failed(&repair.files[0]) {
            let shares_a_link =
                |it: &Repair<Work>| it.source.as_ref().is_some_and(|id| repair.leavers.contains(id));
            self.withdraw_where(Origin::Notice, |it| turn.rank.goes_before(&it.rank) && shares_a_link(it));
        }
        self.rescues.end(turn, !new_holders.is_empty());
        let job = self.jobs.entry(repair.files[0].job.clone()).or_default();
        job.close(turn);
        if has_failed && repair.origin == Origin::Pass {
            job.failures.insert(repair.files[0].clone(), turn.failures + 1);
            if job.retry_at.is_none_or(|at| at <= now) {
                job.backoff = (2 * job.backoff).clamp(BACKOFF_FIRST, BACKOFF_MAX);
                job.retry_at = Some(now + job.backoff);
            }
        }
    }

    /// Stops counting on the last copies of `sender` that lag, if one of so many `targets` may do better before it `ends_at`. Says
    /// whether there were any. They go on, but may be asked for again.
    pub fn give_up_lagging(
        &mut self,
        sender: &HostId,
        ends_at: Instant,
        targets: usize,
        now: Instant,
    ) -> bool {
        let waiting = self.waiting.get(&Some(sender.clone())).into_iter().flat_map(BTreeMap::values);
        let waiting_bytes = || waiting.filter(|it| it.is_paced).map(|it| it.files[0].bytes).sum();
        let lagging = self.rescues.take_lagging(sender, waiting_bytes, ends_at, targets, now);
        for (turn, sender, files) in &lagging {
            self.close_send(&Some(sender.clone()), turn);
            let destinations = self.destinations.entry(Origin::Notice).or_default();
            files.iter().for_each(|file| drop(destinations.remove(file)));
        }
        !lagging.is_empty()
    }

    /// Keeps the links of these leavers free, in place of the last ones'. Says whether that is news.
    pub fn keep_links_free(&mut self, uncounted: BTreeSet<HostId>) -> bool {
        std::mem::replace(&mut self.uncounted, uncounted) != self.uncounted
    }

    /// If `helper` is idle, a last copy of which it is to send a part, and its target. [`Self::end_help`] must follow.
    pub fn begin_help(&mut self, helper: &HostId, now: Instant) -> Option<(FileId, HostId)> {
        self.sends
            .get(&Some(helper.clone()))
            .is_none_or(BTreeSet::is_empty)
            .then(|| self.rescues.begin_help(helper, now))?
    }

    /// Takes in that it has no further part of that copy to send.
    pub fn end_help(&mut self, helper: &HostId) {
        self.rescues.end_help(helper);
    }

    /// The last copies that have begun.
    pub fn rescues(&self) -> &Rescues {
        &self.rescues
    }

    /// Forgets all that leavers have asked for, since none is left.
    pub fn end_hand_over(&mut self, now: Instant) {
        self.withdraw(Origin::Notice, now);
        (self.rescues, self.uncounted) = Default::default();
    }

    /// Forgets every failure, since the pool has other hosts now.
    pub fn end_backoffs(&mut self) {
        for job in self.jobs.values_mut() {
            *job = JobQueue { open: std::mem::take(&mut job.open), ..JobQueue::default() };
        }
    }

    /// The hosts that are to get `file`, or have got it since an inventory was begun at `seen_at`.
    pub fn destination(&self, file: &FileId, seen_at: Instant) -> Option<&[HostId]> {
        [Origin::Notice, Origin::Pass]
            .into_iter()
            .find_map(|origin| Some(&self.destination_for(origin, file, seen_at)?.hosts[..]))
    }

    /// Whether a leaver is sending `file`, or has sent it since an inventory was begun at `seen_at`.
    pub fn has_begun(&self, file: &FileId, seen_at: Instant) -> bool {
        self.destination_for(Origin::Notice, file, seen_at).is_some_and(|it| it.has_begun)
    }

    fn destination_for(&self, origin: Origin, file: &FileId, seen_at: Instant) -> Option<&Destination> {
        // A leaver tries again at once, or less urgent files would take its link.
        let counts =
            |it: &Destination, at| seen_at <= at && (origin != Origin::Notice || !it.hosts.is_empty());
        self.destinations.get(&origin)?.get(file).filter(|it| it.ended_at.is_none_or(|at| counts(it, at)))
    }

    /// Whether all that `source` has sent has been stored.
    pub fn is_idle(&self, source: &Option<HostId>) -> bool {
        [&self.sends, &self.arrived].iter().all(|open| open.get(source).is_none_or(BTreeSet::is_empty))
    }

    /// Whether `job` has any repair that is waiting or running.
    pub fn has_work_for(&self, job: &JobId) -> bool {
        self.jobs.get(job).is_some_and(|job| !job.open.is_empty())
    }

    /// That of the most urgent copy which `job` lacks, and which is being tried for the first time.
    pub fn most_pressing(&self, job: &JobId) -> Option<Urgency> {
        self.jobs.get(job)?.open.keys().find(|(is_pressing, _)| *is_pressing).map(|(_, urgency)| *urgency)
    }

    /// Whether any job has such a copy.
    pub fn has_pressing_work(&self) -> bool {
        self.jobs.keys().any(|job| self.most_pressing(job).is_some())
    }

    /// Those with a missing copy that is being made, or is to be tried again.
    pub fn jobs_in_repair(&self) -> BTreeSet<JobId> {
        let lacks_a_copy = |(id, job): &(&JobId, &JobQueue)| {
            self.most_pressing(id).is_some_and(|it| it != Urgency::WholeForm) || !job.failures.is_empty()
        };
        self.jobs.iter().filter(lacks_a_copy).map(|(id, _)| id.clone()).collect()
    }

    fn note_destination(
        &mut self,
        repair: &Repair<Work>,
        hosts: &[HostId],
        has_begun: bool,
        ended_at: Option<Instant>,
    ) {
        if repair.origin != Origin::Request {
            let destination =
                |file: &FileId| (file.clone(), Destination { hosts: hosts.to_vec(), has_begun, ended_at });
            self.destinations.entry(repair.origin).or_default().extend(repair.files.iter().map(destination));
        }
    }
}

#[cfg(test)]
mod tests;
