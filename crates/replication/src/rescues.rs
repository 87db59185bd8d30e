//! The last copies that are under way: what must wait for them, and which are so slow that they are sent again.
//!
//! Invariant: a last copy that lags far behind others, or alone takes half of its sender's time and may be late, is also sent by
//! another route. No other is sent twice, since links that are all narrow would then finish nothing.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::queue::{Rank, Turn};

const LAG_MIN: Duration = Duration::from_secs(1);
/// A copy lags once it has taken so many times as long as one on another route suggests.
const LAG_FACTOR: f64 = 4.0;
const LAGS_PER_FILE_MAX: usize = 3;

/// One last copy that is under way.
pub(crate) struct Rescue {
    pub files: Vec<FileId>,
    pub sender: HostId,
    /// `None` if it is only linked, or no trusted host has room.
    pub target: Option<HostId>,
    pub leavers: Vec<HostId>,
    pub is_paced: bool,
    pub arrived_bytes: Arc<AtomicU64>,
    pub began_at: Instant,
    /// How much had arrived at the last look, and when that was first seen.
    pub progress: (u64, Instant),
}

impl Rescue {
    /// The sender is among them even if it is only being drained, since its link is taken.
    fn hosts(&self) -> impl Iterator<Item = &HostId> {
        self.leavers.iter().chain([&self.sender])
    }

    fn missing_bytes(&self) -> u64 {
        self.files[0].bytes.saturating_sub(self.arrived_bytes.load(Relaxed))
    }

    /// Whether it is advancing, and its mean pace would end it within half of the time that is `left`.
    fn is_on_time(&self, left: Duration, now: Instant) -> bool {
        let (arrived_bytes, advanced_at) = self.progress;
        let needed_s =
            (now - self.began_at).as_secs_f64() * self.missing_bytes() as f64 / arrived_bytes.max(1) as f64;
        now - advanced_at < LAG_MIN && needed_s < left.as_secs_f64() / 2.0
    }
}

/// Those that are counted on, and what became of earlier ones.
#[derive(Default)]
pub struct Rescues {
    under_way: BTreeMap<Turn, Rescue>,
    by_leaver: BTreeMap<HostId, BTreeSet<Turn>>,
    /// For each sender, the target, the size and the time of its latest copy of each order of magnitude.
    timings: BTreeMap<HostId, BTreeMap<u32, (HostId, u64, Duration)>>,
    failed: BTreeSet<FileId>,
    lags_of_targets: BTreeMap<HostId, usize>,
    /// The senders from which each file has lagged.
    lags_of_files: BTreeMap<FileId, Vec<HostId>>,
    /// How much of each leaver's paced copies has arrived whole.
    delivered_bytes: BTreeMap<HostId, u64>,
}

impl Rescues {
    /// How much of the paced copies on `leaver` has arrived elsewhere, whoever has sent it.
    pub fn sent_bytes(&self, leaver: &HostId) -> u64 {
        let arriving = self.awaited_by(leaver).filter(|(_, it)| it.is_paced);
        let arrived = arriving.map(|(_, it)| it.arrived_bytes.load(Relaxed));
        arrived.chain(self.delivered_bytes.get(leaver).copied()).sum()
    }

    /// The sender and the target of each that travels, and the bytes that have yet to.
    pub fn loads(&self) -> impl Iterator<Item = (&HostId, &HostId, u64)> {
        self.under_way.values().filter_map(|it| Some((&it.sender, it.target.as_ref()?, it.missing_bytes())))
    }

    /// How many copies to `target` have lagged.
    pub fn lags_to(&self, target: &HostId) -> usize {
        self.lags_of_targets.get(target).copied().unwrap_or(0)
    }

    /// The host from which `file` has last lagged.
    pub fn lagging_sender(&self, file: &FileId) -> Option<&HostId> {
        self.lags_of_files.get(file)?.last()
    }

    /// Whether a copy of `file` has failed, perhaps through its sender.
    pub fn has_failed(&self, file: &FileId) -> bool {
        self.failed.contains(file)
    }

    fn awaited_by(&self, leaver: &HostId) -> impl Iterator<Item = (&Turn, &Rescue)> {
        self.by_leaver.get(leaver).into_iter().flatten().map(|turn| (turn, &self.under_way[turn]))
    }

    /// Whether `host` has a last copy under way that goes before one of this `rank`. Partners may share a link, and may have to
    /// repeat each other's copies.
    pub(crate) fn hold_up(&self, host: &HostId, rank: &Rank) -> bool {
        self.awaited_by(host).next().is_some_and(|(turn, _)| turn.rank.goes_before(rank))
    }

    pub(crate) fn begin(&mut self, turn: Turn, rescue: Rescue) {
        rescue.hosts().for_each(|id| _ = self.by_leaver.entry(id.clone()).or_default().insert(turn));
        self.under_way.insert(turn, rescue);
    }

    fn take(&mut self, turn: &Turn) -> Option<Rescue> {
        let rescue = self.under_way.remove(turn)?;
        rescue.hosts().for_each(|id| _ = self.by_leaver.get_mut(id).map(|it| it.remove(turn)));
        Some(rescue)
    }

    pub(crate) fn end(&mut self, turn: &Turn, has_worked: bool, now: Instant) {
        let Some(Rescue { files, sender, target, leavers, is_paced, began_at, .. }) = self.take(turn) else {
            return;
        };
        if !has_worked {
            return self.failed.extend(files);
        }
        let bytes = files[0].bytes.max(1);
        for host in BTreeSet::from_iter(leavers.iter().chain([&sender])).into_iter().filter(|_| is_paced) {
            *self.delivered_bytes.entry(host.clone()).or_default() += bytes;
        }
        if let Some(target) = target {
            self.timings.entry(sender).or_default().insert(bytes.ilog2(), (target, bytes, now - began_at));
        }
    }

    /// Stops counting on the copies of `sender` that lag, if one of so many `targets` may do better before it `ends_at`.
    pub(crate) fn take_lagging(
        &mut self,
        sender: &HostId,
        ends_at: Instant,
        targets: usize,
        now: Instant,
    ) -> Vec<(Turn, HostId, Vec<FileId>)> {
        // A sender without a notice has no deadline, so the leavers that wait for it judge its copies.
        let is_own = |it: &Rescue| it.sender == *sender || !it.leavers.contains(&it.sender);
        let mut own = Vec::from_iter(self.awaited_by(sender).filter(|(_, it)| is_own(it)).map(|it| *it.0));
        for turn in &own {
            let Rescue { arrived_bytes, progress, .. } =
                self.under_way.get_mut(turn).expect("it is under way");
            if arrived_bytes.load(Relaxed) > progress.0 {
                *progress = (arrived_bytes.load(Relaxed), now);
            }
        }
        own.retain(|turn| self.lags(&self.under_way[turn], ends_at, targets, now));
        let take = |turn: Turn| {
            let Rescue { files, sender, target, .. } = self.take(&turn)?;
            self.lags_of_files.entry(files[0].clone()).or_default().push(sender.clone());
            *self.lags_of_targets.entry(target?).or_default() += 1;
            Some((turn, sender, files))
        };
        own.into_iter().filter_map(take).collect()
    }

    fn lags(&self, rescue: &Rescue, ends_at: Instant, targets: usize, now: Instant) -> bool {
        let Rescue { files, sender, target: Some(target), leavers, began_at, .. } = rescue else {
            return false;
        };
        let time = now - *began_at;
        let is_far_behind = |other: &HostId| {
            self.timings.get(other).into_iter().flat_map(BTreeMap::values).any(|(to, bytes, took)| {
                let scale = (files[0].bytes as f64 / *bytes as f64).max(1.0);
                (other, to) != (sender, target)
                    && time.as_secs_f64() > LAG_FACTOR * scale * took.as_secs_f64()
            })
        };
        // A repetition that advances began too late to be on time, and another would share the link of the first attempt.
        let is_a_sound_repetition =
            self.lags_of_files.contains_key(&files[0]) && now - rescue.progress.1 < LAG_MIN;
        let may_be_late = |left: Duration| {
            time > left
                && !is_a_sound_repetition
                && !rescue.is_on_time(left, now)
                && self.awaited_by(sender).all(|(_, it)| it.target.as_ref() == Some(target))
        };
        time >= LAG_MIN
            && targets * BTreeSet::from_iter(rescue.hosts()).len() > 1
            && self.lags_of_files.get(&files[0]).map_or(0, Vec::len) < LAGS_PER_FILE_MAX
            && (leavers.iter().any(is_far_behind)
                || ends_at.checked_duration_since(now).is_some_and(may_be_late))
    }
}
