//! The copies that a hand-over has under way: where each goes, and which are so slow that they are made again. No I/O.
//!
//! Invariants:
//! - A last copy that lags far behind others, or alone takes half of its sender's time and may be late, is also sent by another route.
//!   No other is sent twice, since links that are all narrow would then finish nothing.
//! - While a last copy is under way, none of its holders sends anything less urgent. They may share a link.
//! - No host takes on more than its share of what it and its partners have left, so they end at about the same time.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::tasks::repair::last_copies::{Age, Risk, urgency};

const COPIES_AT_ONCE_PER_HOST: usize = 8;
const LAG_MIN: Duration = Duration::from_secs(1);
/// A copy lags once it has taken so many times as long as one on another route suggests.
const LAG_FACTOR: f64 = 4.0;
const LAGS_PER_FILE_MAX: usize = 3;
/// Listings, the leader's reads and what waits in sockets load partners unequally by more than a smaller lead.
const LEAD_BYTES_MIN: u64 = 64 << 10;

/// A file that is to be sent.
#[derive(Clone)]
pub(super) struct Parcel {
    pub file: FileId,
    /// Further names of its content, as forks have. They become links wherever it arrives.
    pub other_names: Vec<FileId>,
    /// A name under which a staying stable host has that content already, so that nothing travels.
    pub twin: Option<FileId>,
    pub risk: Risk,
    pub age: Age,
    /// The hosts that have it and wait for this.
    pub senders: Vec<HostId>,
}

impl Parcel {
    pub fn is_last_copy_of_a_saved_step(&self) -> bool {
        self.risk.is_of_a_last_copy() && self.age <= Age::Kept && self.twin.is_none()
    }

    pub fn names(&self) -> impl Iterator<Item = &FileId> {
        std::iter::once(&self.file).chain(&self.other_names)
    }
}

/// One copy that is under way.
#[derive(Clone)]
pub(super) struct Transfer {
    pub parcel: Parcel,
    pub sender: HostId,
    /// Without one, the repairer's rules choose.
    pub target: Option<HostId>,
    /// Not if a copy of this file has failed before, perhaps through its sender, or if it joins one that has several.
    pub has_one_source: bool,
    pub arrived_bytes: Arc<AtomicU64>,
    began_at: Instant,
    /// How much had arrived at the last look, and when that was first seen.
    progress: (u64, Instant),
}

impl Transfer {
    fn note_progress(&mut self) {
        let arrived_bytes = self.arrived_bytes.load(Relaxed);
        if arrived_bytes > self.progress.0 {
            self.progress = (arrived_bytes, Instant::now());
        }
    }

    /// Whether it is advancing, and its mean pace would end it within half of the time that is `left`.
    fn is_on_time(&self, left: Duration) -> bool {
        let (arrived_bytes, advanced_at) = self.progress;
        let missing_bytes = self.parcel.file.bytes.saturating_sub(arrived_bytes);
        let needed_s =
            self.began_at.elapsed().as_secs_f64() * missing_bytes as f64 / arrived_bytes.max(1) as f64;
        advanced_at.elapsed() < LAG_MIN && needed_s < left.as_secs_f64() / 2.0
    }
}

/// The sources and the target of some copies.
pub(super) type Routes = BTreeMap<FileId, (Vec<HostId>, HostId)>;

/// The copies that are counted on, by number.
#[derive(Default)]
pub(super) struct Transfers {
    under_way: BTreeMap<usize, Transfer>,
    begun: usize,
    /// For each sender, the target, the size and the time of its latest copy of each order of magnitude.
    timings: BTreeMap<HostId, BTreeMap<u32, (HostId, u64, Duration)>>,
    failed: BTreeSet<FileId>,
    lags_of_targets: BTreeMap<HostId, usize>,
    lags_of_files: BTreeMap<FileId, usize>,
    /// How much of each host's last copies of saved steps has arrived whole.
    delivered_bytes: BTreeMap<HostId, u64>,
    /// The copies that an earlier leader or the repairer had under way.
    pub inherited: Routes,
    /// Whether some host is of a release that does not say how much has arrived. A copy then counts from its beginning.
    pub lacks_reports: bool,
}

impl Transfers {
    fn of(&self, sender: &HostId) -> impl Iterator<Item = &Transfer> {
        self.under_way.values().filter(move |it| it.sender == *sender)
    }

    fn awaited_by(&self, host: &HostId) -> impl Iterator<Item = &Transfer> {
        self.under_way.values().filter(move |it| it.parcel.senders.contains(host))
    }

    /// How much of the last copies of saved steps on `host` has arrived elsewhere, whoever has sent it.
    pub fn sent_bytes(&self, host: &HostId) -> u64 {
        let arriving = self.awaited_by(host).filter(|it| it.parcel.is_last_copy_of_a_saved_step());
        arriving.map(|it| it.arrived_bytes.load(Relaxed)).chain(self.delivered_bytes.get(host).copied()).sum()
    }

    pub fn is_idle(&self, sender: &HostId) -> bool {
        self.of(sender).next().is_none()
    }

    pub fn may_begin(&self, sender: &HostId, next: &Parcel) -> bool {
        let goes_first = |Parcel { risk, age, .. }: &Parcel| {
            risk.is_of_a_last_copy() && urgency(*risk, *age) < urgency(next.risk, next.age)
        };
        // A further copy may be read from any holder.
        let can_wait = !next.risk.is_of_a_last_copy() || next.age == Age::Older;
        let holders = next.senders.iter().filter(|it| can_wait || *it == sender);
        self.of(sender).count() < COPIES_AT_ONCE_PER_HOST
            && !holders.flat_map(|it| self.awaited_by(it)).any(|it| goes_first(&it.parcel))
    }

    /// Whether the first of the `queue` of `sender` is better left to a partner that has less to send.
    pub fn has_its_share<'a>(&self, sender: &HostId, queue: impl Iterator<Item = &'a Parcel>) -> bool {
        let mut queue = queue.peekable();
        let Some(&next) = queue.peek().filter(|it| it.risk.is_of_a_last_copy() && it.twin.is_none()) else {
            return false;
        };
        let left_bytes = |host| -> u64 {
            let sent = self.of(host).filter(|it| it.parcel.twin.is_none());
            sent.map(|it| it.parcel.file.bytes.saturating_sub(it.arrived_bytes.load(Relaxed))).sum()
        };
        let lead_bytes =
            left_bytes(sender).saturating_sub(next.senders.iter().map(left_bytes).min().unwrap_or(0));
        let mut as_urgent = queue.take_while(|it| (it.risk, it.age) == (next.risk, next.age));
        let mut waiting_bytes = 0;
        lead_bytes >= LEAD_BYTES_MIN
            && !as_urgent.any(|it| {
                waiting_bytes += it.file.bytes;
                waiting_bytes >= lead_bytes + next.file.bytes
            })
    }

    /// A last copy goes to whichever of the `targets` has lagged least and has the least on its way, and among equals by turns.
    pub fn begin(&mut self, sender: &HostId, mut parcel: Parcel, targets: &[&HostId]) -> (usize, Transfer) {
        self.begun += 1;
        let load = |id: &HostId| self.under_way.values().filter(|it| it.target.as_ref() == Some(id)).count();
        let in_turn = targets.iter().cycle().skip(self.begun % targets.len().max(1)).take(targets.len());
        let target = in_turn.min_by_key(|id| (self.lags_of_targets.get(**id), load(id)));
        let target =
            target.filter(|_| parcel.risk.is_of_a_last_copy() && parcel.twin.is_none()).map(|&id| id.clone());
        if let Some(name) = parcel.other_names.iter_mut().find(|name| self.inherited.contains_key(name)) {
            std::mem::swap(name, &mut parcel.file);
        }
        let (sender, target, has_one_source) = match self.inherited.remove(&parcel.file) {
            Some((from, to))
                if from.first().is_some_and(|it| parcel.senders.contains(it)) && targets.contains(&&to) =>
            {
                (from[0].clone(), Some(to), from.len() == 1)
            }
            _ => (sender.clone(), target, !self.failed.contains(&parcel.file)),
        };
        let assumed_bytes = if self.lacks_reports { parcel.file.bytes } else { 0 };
        let (arrived_bytes, began_at) = (Arc::new(assumed_bytes.into()), Instant::now());
        let progress = (assumed_bytes, began_at);
        let transfer = Transfer { parcel, sender, target, has_one_source, arrived_bytes, began_at, progress };
        self.under_way.insert(self.begun, transfer.clone());
        (self.begun, transfer)
    }

    /// `None` if that copy has lagged.
    pub fn end(&mut self, number: usize, has_worked: bool) -> Option<Transfer> {
        let transfer = self.under_way.remove(&number)?;
        if has_worked && transfer.parcel.is_last_copy_of_a_saved_step() {
            for host in &transfer.parcel.senders {
                *self.delivered_bytes.entry(host.clone()).or_default() += transfer.parcel.file.bytes;
            }
        }
        if !has_worked {
            self.failed.insert(transfer.parcel.file.clone());
        } else if let Some(target) = transfer.target.clone() {
            let (bytes, timings) =
                (transfer.parcel.file.bytes.max(1), self.timings.entry(transfer.sender.clone()).or_default());
            timings.insert(bytes.ilog2(), (target, bytes, transfer.began_at.elapsed()));
        }
        Some(transfer)
    }

    /// Stops counting on the copies of `sender` that lag, if another route may do better before it `ends_at`.
    pub fn take_lagging(&mut self, sender: &HostId, ends_at: Instant, target_count: usize) -> Vec<Parcel> {
        self.under_way.values_mut().filter(|it| it.sender == *sender).for_each(Transfer::note_progress);
        let lags = |transfer @ Transfer { parcel, target, began_at, .. }: &Transfer| {
            let (Some(target), time) = (target, began_at.elapsed()) else { return false };
            let is_far_behind = |other: &HostId| {
                self.timings.get(other).into_iter().flat_map(BTreeMap::values).any(|(to, bytes, took)| {
                    let scale = (parcel.file.bytes as f64 / *bytes as f64).max(1.0);
                    (other, to) != (sender, target)
                        && time.as_secs_f64() > LAG_FACTOR * scale * took.as_secs_f64()
                })
            };
            let is_last_target = || self.awaited_by(sender).all(|it| it.target.as_ref() == Some(target));
            time >= LAG_MIN
                && target_count * parcel.senders.len() > 1
                && self.lags_of_files.get(&parcel.file) < Some(&LAGS_PER_FILE_MAX)
                && (parcel.senders.iter().any(is_far_behind)
                    || ends_at
                        .checked_duration_since(Instant::now())
                        .is_some_and(|left| time > left && !transfer.is_on_time(left))
                        && is_last_target())
        };
        let own = self.under_way.iter().filter(|(_, it)| it.sender == *sender);
        let numbers = Vec::from_iter(own.filter(|(_, it)| lags(it)).map(|(number, _)| *number));
        let lagging = Vec::from_iter(numbers.iter().filter_map(|number| self.under_way.remove(number)));
        for Transfer { parcel, target, .. } in &lagging {
            *self.lags_of_files.entry(parcel.file.clone()).or_default() += 1;
            target.iter().for_each(|id| *self.lags_of_targets.entry(id.clone()).or_default() += 1);
        }
        lagging.into_iter().map(|it| it.parcel).collect()
    }
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::files::{File, Kind};

    use super::*;
    use trimtab_replication::pace::Pace;

    fn last_copy(step: u64, bytes: usize, senders: &[&HostId]) -> Parcel {
        Parcel {
            file: File::new("job".parse().unwrap(), step, 1, Kind::Shard, vec![0; bytes].into()).id().clone(),
            other_names: Vec::new(),
            twin: None,
            risk: Risk::Lost,
            age: Age::Newest,
            senders: senders.iter().map(|&id| id.clone()).collect(),
        }
    }

    #[tokio::test(start_paused = true)]
    async fn the_silence_of_an_earlier_release_does_not_put_a_host_behind() {
        let [sender, target]: [HostId; 2] = ["a", "b"].map(|id| id.parse().unwrap());
        let parcel = last_copy(1, 1000, &[&sender]);
        for lacks_reports in [false, true] {
            let mut transfers = Transfers { lacks_reports, ..Transfers::default() };
            let mut pace = Pace::new(Instant::now() + Duration::from_secs(20), 0);
            pace.expect(1000);
            transfers.begin(&sender, parcel.clone(), &[&target]);
            tokio::time::advance(Duration::from_secs(3)).await;
            assert_eq!(pace.is_behind(transfers.sent_bytes(&sender)), !lacks_reports);
        }
    }

    #[tokio::test(start_paused = true)]
    async fn a_copy_that_is_about_to_arrive_is_sent_again_only_once_it_stands_still() {
        let [sender, target]: [HostId; 2] = ["a", "b"].map(|id| id.parse().unwrap());
        let (mut transfers, ends_at) = (Transfers::default(), Instant::now() + Duration::from_secs(25));
        let (_, transfer) = transfers.begin(&sender, last_copy(1, 1000, &[&sender]), &[&target]);
        tokio::time::advance(Duration::from_secs(15)).await;
        transfer.arrived_bytes.store(950, Relaxed);
        assert!(transfers.take_lagging(&sender, ends_at, 2).is_empty());
        tokio::time::advance(LAG_MIN).await;
        assert_eq!(transfers.take_lagging(&sender, ends_at, 2).len(), 1);
    }

    #[tokio::test]
    async fn a_host_that_is_the_first_to_have_room_leaves_half_of_the_rest_to_its_partner() {
        let [one, other, target]: [HostId; 3] = ["a", "b", "c"].map(|id| id.parse().unwrap());
        let parcel = |step| last_copy(step, 2 << 20, &[&one, &other]);
        let (mut transfers, mut queue) = (Transfers::default(), Vec::from_iter((1..=6).map(parcel)));
        for sender in [&one, &other] {
            while !queue.is_empty() && !transfers.has_its_share(sender, queue.iter()) {
                transfers.begin(sender, queue.remove(0), &[&target]);
            }
        }
        assert_eq!([&one, &other].map(|sender| transfers.of(sender).count()), [3, 3]);
    }
}
