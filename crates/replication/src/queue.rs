//! The repairs that are waiting or running, and which of them may begin. No I/O.
//!
//! Invariants:
//! - The only limits are each host's, so all holders send at once, and one that is stuck holds up no other's files.
//! - A host sends its files in the order of their [`Rank`]. Half of its slots are kept for missing copies that have not failed yet.
//!   While it sends such a copy of a newest step, it begins nothing else, which would share the link.
//! - A repair that has failed waits for its job's backoff, and then comes behind those that have failed less often. The job's
//!   other files do not wait.
//! - No file is repaired twice for one lack, however old the inventory is that shows it.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::files::FileId;
use trimtab_checkpoint::{HostId, JobId};

/// A file is read, sent, hashed and synced in turn, so it takes several to keep a link full.
const SENDS_PER_HOST: usize = 8;
/// A host keeps each file that it receives in memory until that is synced.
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
    EarlierStep,
    ClosedHistory,
    /// No manifest that can be read says.
    Unknown,
    /// The step is safe without it.
    WholeForm,
}

/// The lowest goes first.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord)]
pub struct Rank {
    /// Whether the file is only to be placed more safely, or has a damaged copy besides.
    pub has_its_copies: bool,
    pub urgency: Urgency,
    /// What its job has put before it on the same route. Jobs and targets thus share a sender evenly.
    pub bytes_ahead: u64,
}

/// One content that is to get further copies.
pub struct Repair<Work> {
    /// Its names. It counts toward the job of the first.
    pub files: Vec<FileId>,
    pub rank: Rank,
    /// `None` if the leader supplies it.
    pub source: Option<HostId>,
    pub targets: Vec<HostId>,
    /// When the inventory was begun that shows the lack.
    pub seen_at: Instant,
    pub work: Work,
}

/// The earlier failures, the rank, and a serial number.
type Turn = (u32, Rank, u64);

/// A repair that has begun, and must be given to [`RepairQueue::end`].
pub struct Running<Work> {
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
    ended_at: Option<Instant>,
}

pub struct RepairQueue<Work> {
    waiting: BTreeMap<Option<HostId>, BTreeMap<Turn, Repair<Work>>>,
    serial: u64,
    jobs: BTreeMap<JobId, JobQueue>,
    destinations: BTreeMap<FileId, Destination>,
    sends: BTreeMap<Option<HostId>, BTreeSet<Turn>>,
    incoming_bytes: BTreeMap<HostId, u64>,
}

fn is_pressing((failures, rank, _): &Turn) -> bool {
    *failures == 0 && !rank.has_its_copies
}

fn is_vital(turn: &Turn) -> bool {
    is_pressing(turn) && turn.1.urgency == Urgency::NewestStep
}

impl<Work> Repair<Work> {
    fn incoming_bytes(&self) -> u64 {
        self.files[0].bytes.max(INCOMING_BYTES_EACH_MIN)
    }
}

impl JobQueue {
    fn close(&mut self, turn: &Turn) {
        self.open.entry((is_pressing(turn), turn.1.urgency)).and_modify(|count| *count -= 1);
        self.open.retain(|_, count| *count > 0);
    }
}

impl<Work> Default for RepairQueue<Work> {
    fn default() -> Self {
        let (waiting, serial, jobs, destinations, sends, incoming_bytes) = Default::default();
        Self { waiting, serial, jobs, destinations, sends, incoming_bytes }
    }
}

impl<Work> RepairQueue<Work> {
    /// Puts `repairs`, which are all that an inventory from `seen_at` calls for, in place of those that wait from older ones.
    pub fn replace(&mut self, repairs: Vec<Repair<Work>>, seen_at: Instant, now: Instant) {
        for waiting in self.waiting.values_mut() {
            let older: BTreeMap<_, _>;
            (older, *waiting) =
                std::mem::take(waiting).into_iter().partition(|(_, it)| it.seen_at <= seen_at);
            for (turn, repair) in older {
                self.jobs.entry(repair.files[0].job.clone()).or_default().close(&turn);
                repair.files.iter().for_each(|file| drop(self.destinations.remove(file)));
            }
        }
        let lacking = BTreeSet::from_iter(repairs.iter().map(|repair| &repair.files[0]));
        self.jobs.retain(|_, job| {
            job.failures.retain(|file, _| lacking.contains(file));
            !job.failures.is_empty() || !job.open.is_empty()
        });
        self.destinations.retain(|_, it| it.ended_at.is_none_or(|at| seen_at < at + OUTCOMES_KEPT_FOR));
        self.waiting.retain(|_, waiting| !waiting.is_empty());
        self.sends.retain(|_, sends| !sends.is_empty());
        self.incoming_bytes.retain(|_, bytes| *bytes > 0);
        self.add(repairs, now);
    }

    /// Takes those of `repairs` that are not under way, have not ended since their inventory, and are not in backoff.
    pub fn add(&mut self, repairs: Vec<Repair<Work>>, now: Instant) {
        for repair in repairs {
            if repair.files.iter().any(|file| self.destination(file, repair.seen_at).is_some()) {
                continue;
            }
            let job = self.jobs.entry(repair.files[0].job.clone()).or_default();
            let failures = job.failures.get(&repair.files[0]).copied().unwrap_or(0);
            if failures > 0 && job.retry_at.is_some_and(|at| now < at) {
                continue;
            }
            self.serial += 1;
            let turn = (failures, repair.rank, self.serial);
            *job.open.entry((is_pressing(&turn), repair.rank.urgency)).or_default() += 1;
            self.note_destination(&repair.files, &repair.targets, None);
            self.waiting.entry(repair.source.clone()).or_default().insert(turn, repair);
        }
    }

    /// The first repair whose hosts can take it on now.
    pub fn begin(&mut self) -> Option<Running<Work>> {
        let has_room =
            |host: &HostId| self.incoming_bytes.get(host).is_none_or(|it| *it < INCOMING_BYTES_MAX);
        let next_of_each = self.waiting.iter().filter_map(|(source, waiting)| {
            let sends = self.sends.get(source);
            let (count, first) = (sends.map_or(0, BTreeSet::len), sends.and_then(BTreeSet::first));
            let has_slot = |turn: &Turn| {
                count < SENDS_PER_HOST / if is_pressing(turn) { 1 } else { 2 }
                    && (is_vital(turn) || !first.is_some_and(is_vital))
            };
            let mut next = waiting.iter().take(LOOKAHEAD).take_while(|(turn, _)| has_slot(turn));
            next.find(|(_, repair)| repair.targets.iter().all(has_room)).map(|(turn, _)| (*turn, source))
        });
        let (turn, source) = next_of_each.min().map(|(turn, source)| (turn, source.clone()))?;
        let repair = self.waiting.get_mut(&source)?.remove(&turn)?;
        self.sends.entry(source).or_default().insert(turn);
        for target in &repair.targets {
            *self.incoming_bytes.entry(target.clone()).or_default() += repair.incoming_bytes();
        }
        Some(Running { repair, turn })
    }

    /// Takes in that a repair has given its file these `new_holders`, and whether they are too few.
    pub fn end(&mut self, running: &Running<Work>, new_holders: &[HostId], has_failed: bool, now: Instant) {
        let Running { repair, turn } = running;
        self.sends.entry(repair.source.clone()).or_default().remove(turn);
        for target in &repair.targets {
            self.incoming_bytes.entry(target.clone()).and_modify(|bytes| *bytes -= repair.incoming_bytes());
        }
        self.note_destination(&repair.files, new_holders, Some(now));
        let job = self.jobs.entry(repair.files[0].job.clone()).or_default();
        job.close(turn);
        if has_failed {
            job.failures.insert(repair.files[0].clone(), turn.0 + 1);
            if job.retry_at.is_none_or(|at| at <= now) {
                job.backoff = (2 * job.backoff).clamp(BACKOFF_FIRST, BACKOFF_MAX);
                job.retry_at = Some(now + job.backoff);
            }
        }
    }

    /// Forgets every failure, since the pool has other hosts now.
    pub fn end_backoffs(&mut self) {
        for job in self.jobs.values_mut() {
            *job = JobQueue { open: std::mem::take(&mut job.open), ..JobQueue::default() };
        }
    }

    /// The hosts that are to get `file`, or have got it since an inventory was begun at `seen_at`.
    pub fn destination(&self, file: &FileId, seen_at: Instant) -> Option<&[HostId]> {
        let Destination { hosts, ended_at } = self.destinations.get(file)?;
        ended_at.is_none_or(|at| seen_at <= at).then_some(hosts)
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

    fn note_destination(&mut self, files: &[FileId], hosts: &[HostId], ended_at: Option<Instant>) {
        let destination = |file: &FileId| (file.clone(), Destination { hosts: hosts.to_vec(), ended_at });
        self.destinations.extend(files.iter().map(destination));
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::{File, Kind};

    use super::*;

    const SECOND: Duration = Duration::from_secs(1);

    /// So many shards of a job, from one host to another.
    fn shards(job: &str, steps: std::ops::Range<u64>, route: [&str; 2], urgency: Urgency) -> Vec<Repair<()>> {
        let repair = |step| {
            let mut file = File::new(job.parse().unwrap(), step, 1, Kind::Shard, "".into()).id().clone();
            file.bytes = 16 << 20;
            Repair {
                files: vec![file],
                rank: Rank { has_its_copies: urgency == Urgency::WholeForm, urgency, bytes_ahead: 0 },
                source: route[0].parse().ok(),
                targets: vec![route[1].parse().unwrap()],
                seen_at: Instant::now(),
                work: (),
            }
        };
        steps.map(repair).collect()
    }

    fn begin_all(queue: &mut RepairQueue<()>) -> Vec<Running<()>> {
        std::iter::from_fn(|| queue.begin()).collect()
    }

    #[test]
    fn the_limits_are_those_of_each_sender_and_each_receiver() {
        for (targets, at_once) in [(20, 160), (2, 32)] {
            let mut queue = RepairQueue::default();
            for host in 0..20 {
                let route = [&format!("s{host}")[..], &format!("t{}", host % targets)];
                queue.add(
                    shards("j", 100 * host..100 * host + 50, route, Urgency::NewestStep),
                    Instant::now(),
                );
            }
            assert_eq!(begin_all(&mut queue).len(), at_once);
        }
    }

    #[test]
    fn a_new_loss_waits_for_nothing_less_urgent() {
        let (mut queue, now, route) = (RepairQueue::default(), Instant::now(), ["a", "b"]);
        queue.add(shards("paused", 0..20, route, Urgency::WholeForm), now);
        assert_eq!(begin_all(&mut queue).len(), 4);
        queue.add(shards("j", 0..20, route, Urgency::EarlierStep), now);
        queue.add(shards("j", 20..23, route, Urgency::NewestStep), now);
        let begun = begin_all(&mut queue);
        assert!(begun.iter().map(|it| it.repair.files[0].step).eq([20, 21, 22]));
        begun[..3].iter().for_each(|running| queue.end(running, &[], false, now));
        assert_eq!(queue.most_pressing(&"j".parse().unwrap()), Some(Urgency::EarlierStep));
        assert_eq!(begin_all(&mut queue).len(), 4);
    }

    #[tokio::test(start_paused = true)]
    async fn an_old_inventory_neither_repeats_a_copy_nor_cancels_one() {
        let (mut queue, then) = (RepairQueue::default(), Instant::now());
        let old = || shards("j", 0..2, ["a", "b"], Urgency::NewestStep);
        let late = old();
        queue.add(old(), then);
        let first = queue.begin().unwrap();
        tokio::time::advance(SECOND).await;
        queue.end(&first, &[], false, Instant::now());
        queue.add(shards("j", 7..8, ["c", "b"], Urgency::EarlierStep), Instant::now());
        queue.replace(late, then, Instant::now());
        assert!(begin_all(&mut queue).iter().map(|it| it.repair.files[0].step).eq([1, 7]));
    }

    #[tokio::test(start_paused = true)]
    async fn only_what_has_failed_waits_for_its_jobs_backoff() {
        let (mut queue, mut tried_at) = (RepairQueue::default(), Vec::new());
        for second in 1..=30 {
            let lacking =
                [0..1, second..second + 1].map(|it| shards("j", it, ["a", "b"], Urgency::NewestStep));
            queue.replace(lacking.into_iter().flatten().collect(), Instant::now(), Instant::now());
            assert!(queue.has_pressing_work(), "the file that has not failed is held back too");
            while let Some(running) = queue.begin() {
                let fails = running.repair.files[0].step == 0;
                tried_at.extend(fails.then_some(second));
                queue.end(&running, &[], fails, Instant::now());
            }
            if second == 28 {
                queue.end_backoffs();
            }
            tokio::time::advance(SECOND).await;
        }
        assert_eq!(tried_at, [1, 2, 3, 5, 9, 17, 25, 29, 30]);
    }
}
