//! The last copies that are under way: what must wait for them, and which are so slow that they are sent again.
//!
//! Invariants:
//! - A sender is judged by the bytes a second of all its copies together, since they share its link.
//! - A holder whose link is idle sends a part of a copy that another has begun.
//! - No copy is sent twice while its sender will be done in time at that pace.
//! - Even then, a copy is repeated only over a link that has room for it, since links that are all full would finish nothing.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::sync::Arc;
use std::sync::atomic::{AtomicU64, Ordering::Relaxed};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::queue::{Rank, Turn};

/// A pace is that of so long a time. A shorter one would mistake a burst for the link's width.
const WINDOW: Duration = Duration::from_secs(1);
/// A link has room once it has carried so many times as much as it does now.
const ROOM_FACTOR: f64 = 4.0;
/// A copy that has all arrived only waits for its target's disk, which gets one part in so many of the time that is left.
const SYNC_DIVISOR: u32 = 4;
const LAGS_PER_FILE_MAX: usize = 3;
/// Any less is a single piece.
const HELPED_BYTES_MIN: u64 = 16 << 10;
/// Its target must have had the order for the copy before that to help.
const HELPED_AFTER: Duration = Duration::from_millis(200);

/// One last copy that is under way.
pub(crate) struct Rescue {
    pub files: Vec<FileId>,
    pub sender: HostId,
    /// `None` if it is only linked, or no trusted host has room.
    pub target: Option<HostId>,
    pub leavers: Vec<HostId>,
    pub is_paced: bool,
    /// Whether its target is of a release that does not say how much has arrived.
    pub lacks_reports: bool,
    /// Whether it had begun before, so that its first bytes say nothing of the link.
    pub is_joined: bool,
    pub arrived_bytes: Arc<AtomicU64>,
    pub began_at: Instant,
    /// How much had arrived at the last look, and when that was first seen.
    pub progress: (u64, Instant),
    /// The other holders that have been asked to send a part.
    pub helpers: Vec<HostId>,
}

impl Rescue {
    /// The sender is among them even if it is only being drained, since its link is taken.
    fn hosts(&self) -> impl Iterator<Item = &HostId> {
        self.leavers.iter().chain([&self.sender])
    }

    fn missing_bytes(&self) -> u64 {
        self.files[0].bytes.saturating_sub(self.arrived_bytes.load(Relaxed))
    }

    /// Looks at its progress, and returns the bytes that its link is known to have carried since the last look.
    fn advance(&mut self, now: Instant) -> u64 {
        let (before_bytes, arrived_bytes) = (self.progress.0, self.arrived_bytes.load(Relaxed));
        if arrived_bytes > before_bytes {
            self.progress = (arrived_bytes, now);
        }
        if self.is_joined && before_bytes == 0 { 0 } else { self.progress.0 - before_bytes }
    }

    /// The seconds that it still needs at its mean pace. One that stands still is expected to do so for as long again.
    fn remaining_s(&self, now: Instant) -> f64 {
        let (arrived_bytes, advanced_at) = self.progress;
        let at_its_pace_s = match arrived_bytes {
            0 => 0.0,
            _ => (now - self.began_at).as_secs_f64() * self.missing_bytes() as f64 / arrived_bytes as f64,
        };
        at_its_pace_s.max((now - advanced_at).as_secs_f64())
    }
}

/// What one sender's link has carried.
#[derive(Default)]
struct Link {
    /// Of the copies that have arrived whole, and as far as they were seen to come, of the others.
    carried_bytes: u64,
    /// That count at earlier times. Only the first is a whole window old.
    samples: VecDeque<(Instant, u64)>,
    bytes_per_s: f64,
    peak_bytes_per_s: f64,
    /// The targets that have taken a whole copy.
    served: BTreeSet<HostId>,
}

impl Link {
    fn measure(&mut self, now: Instant) {
        self.samples.push_back((now, self.carried_bytes));
        while self.samples.get(1).is_some_and(|(at, _)| now - *at >= WINDOW) {
            self.samples.pop_front();
        }
        let (since, before_bytes) = self.samples[0];
        self.bytes_per_s = (self.carried_bytes - before_bytes) as f64 / WINDOW.max(now - since).as_secs_f64();
        self.peak_bytes_per_s = self.peak_bytes_per_s.max(self.bytes_per_s);
    }

    /// It may carry up to `helps_bytes_per_s` for another sender besides.
    fn has_room(&self, helps_bytes_per_s: f64) -> bool {
        self.peak_bytes_per_s > ROOM_FACTOR * (self.bytes_per_s + helps_bytes_per_s)
    }
}

/// Those that are counted on, and what became of earlier ones.
#[derive(Default)]
pub struct Rescues {
    under_way: BTreeMap<Turn, Rescue>,
    /// These go on, and take their share of their senders' links.
    given_up: BTreeMap<Turn, Rescue>,
    by_leaver: BTreeMap<HostId, BTreeSet<Turn>>,
    links: BTreeMap<HostId, Link>,
    failed: BTreeSet<FileId>,
    lags_of_targets: BTreeMap<HostId, usize>,
    /// The senders from which each file has lagged.
    lags_of_files: BTreeMap<FileId, Vec<HostId>>,
    /// How much of each leaver's paced copies has arrived whole.
    delivered_bytes: BTreeMap<HostId, u64>,
    /// The holders that are helping, each with the sender toward whose link its bytes count.
    helping: BTreeMap<HostId, HostId>,
}

impl Rescues {
    /// How much of the paced copies on `leaver` has arrived elsewhere, whoever has sent it. A copy without reports counts from its end,
    /// or from its beginning if it `is_trusted`.
    pub fn sent_bytes(&self, leaver: &HostId, is_trusted: bool) -> u64 {
        let arrived = self.awaited_by(leaver).filter(|(_, it)| it.is_paced).map(|(_, it)| {
            if it.lacks_reports && is_trusted { it.files[0].bytes } else { it.arrived_bytes.load(Relaxed) }
        });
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

    /// Whether `host` has a last copy on a link that goes before one of this `rank`. Partners may share a link, and may have to
    /// repeat each other's copies.
    pub(crate) fn hold_up(&self, host: &HostId, rank: &Rank) -> bool {
        let mut on_the_link = self.awaited_by(host).filter(|(_, it)| it.missing_bytes() > 0);
        on_the_link.next().is_some_and(|(turn, _)| turn.rank.goes_before(rank))
    }

    /// Chooses the file and the target of a copy that an idle `helper` is to send a part of. The one with most left is first.
    pub(crate) fn begin_help(&mut self, helper: &HostId, now: Instant) -> Option<(FileId, HostId)> {
        let may_be_helped = |it: &Rescue| {
            it.sender != *helper
                && it.target.is_some()
                && !it.helpers.contains(helper)
                && it.missing_bytes() >= HELPED_BYTES_MIN
                && now - it.began_at >= HELPED_AFTER
        };
        let open =
            self.awaited_by(helper).filter(|(_, it)| may_be_helped(it) && !self.helping.contains_key(helper));
        let (&turn, _) = open.min_by_key(|(turn, it)| (turn.rank.urgency(), Reverse(it.missing_bytes())))?;
        let rescue = self.under_way.get_mut(&turn)?;
        rescue.helpers.push(helper.clone());
        self.helping.insert(helper.clone(), rescue.sender.clone());
        Some((rescue.files[0].clone(), rescue.target.clone()?))
    }

    pub(crate) fn end_help(&mut self, helper: &HostId) {
        self.helping.remove(helper);
    }

    pub(crate) fn begin(&mut self, turn: Turn, rescue: Rescue) {
        rescue.hosts().for_each(|id| _ = self.by_leaver.entry(id.clone()).or_default().insert(turn));
        let link = self.links.entry(rescue.sender.clone()).or_default();
        link.samples.extend(link.samples.is_empty().then_some((rescue.began_at, 0)));
        self.under_way.insert(turn, rescue);
    }

    /// Takes in that these `leavers` have `file`. Some may not have been listed yet when its copy began.
    pub(crate) fn note_leavers(&mut self, file: &FileId, leavers: &[HostId]) {
        let mut awaited = leavers.iter().flat_map(|it| self.awaited_by(it));
        let Some(turn) = awaited.find_map(|(turn, it)| it.files.contains(file).then_some(*turn)) else {
            return;
        };
        drop(awaited);
        let rescue = self.under_way.get_mut(&turn).expect("it is under way");
        for leaver in leavers {
            if self.by_leaver.entry(leaver.clone()).or_default().insert(turn) {
                rescue.leavers.push(leaver.clone());
            }
        }
    }

    fn take(&mut self, turn: &Turn) -> Option<Rescue> {
        let rescue = self.under_way.remove(turn)?;
        rescue.hosts().for_each(|id| _ = self.by_leaver.get_mut(id).map(|it| it.remove(turn)));
        Some(rescue)
    }

    pub(crate) fn end(&mut self, turn: &Turn, has_worked: bool) {
        self.given_up.remove(turn);
        let Some(Rescue { files, sender, target, leavers, is_paced, is_joined, progress, .. }) =
            self.take(turn)
        else {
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
            let link = self.links.entry(sender).or_default();
            link.carried_bytes +=
                if is_joined && progress.0 == 0 { 0 } else { bytes.saturating_sub(progress.0) };
            link.served.insert(target);
        }
    }

    /// Stops counting on the copies of `sender` that lag, if one of so many `targets` or another holder may do better before it
    /// `ends_at`. It has `waiting_bytes` to send besides.
    pub(crate) fn take_lagging(
        &mut self,
        sender: &HostId,
        waiting_bytes: impl FnOnce() -> u64,
        ends_at: Instant,
        targets: usize,
        now: Instant,
    ) -> Vec<(Turn, HostId, Vec<FileId>)> {
        // A sender without a notice has no deadline, so the leavers that wait for it judge its copies.
        let is_own = |it: &Rescue| it.sender == *sender || !it.leavers.contains(&it.sender);
        let own = self.awaited_by(sender).filter(|(_, it)| is_own(it) && it.target.is_some());
        let mut own = Vec::from_iter(own.map(|it| *it.0));
        let bytes_per_s = self.measure(sender, &own, now);
        let missing_bytes: u64 = own.iter().map(|turn| self.under_way[turn].missing_bytes().max(1)).sum();
        if own.is_empty()
            || (missing_bytes + waiting_bytes()) as f64 <= bytes_per_s * (ends_at - now).as_secs_f64()
        {
            return Vec::new();
        }
        let mut repeated_bytes = 0;
        own.retain(|turn| {
            let rescue = &self.under_way[turn];
            let lags = self.may_be_repeated(rescue, ends_at - now, now)
                && (self.has_a_faster_route(rescue, repeated_bytes, targets, now)
                    || repeated_bytes == 0 && self.needs_an_untried_route(rescue, ends_at, targets, now));
            repeated_bytes += if lags { rescue.files[0].bytes } else { 0 };
            lags
        });
        let take = |turn: Turn| {
            let rescue = self.take(&turn)?;
            let (files, sender) = (rescue.files.clone(), rescue.sender.clone());
            self.lags_of_files.entry(files[0].clone()).or_default().push(sender.clone());
            *self.lags_of_targets.entry(rescue.target.clone()?).or_default() += 1;
            self.given_up.insert(turn, rescue);
            Some((turn, sender, files))
        };
        own.into_iter().filter_map(take).collect()
    }

    /// Takes in how far these copies of a `leaver` have come, and returns the bytes a second of their senders.
    fn measure(&mut self, leaver: &HostId, turns: &[Turn], now: Instant) -> f64 {
        let mut senders = BTreeSet::from([leaver.clone()]);
        for turn in turns {
            let rescue = self.under_way.get_mut(turn).expect("it is under way");
            self.links.entry(rescue.sender.clone()).or_default().carried_bytes += rescue.advance(now);
            senders.insert(rescue.sender.clone());
        }
        for rescue in self.given_up.values_mut().filter(|it| senders.contains(&it.sender)) {
            self.links.entry(rescue.sender.clone()).or_default().carried_bytes += rescue.advance(now);
        }
        let measure = |sender: &HostId| {
            let link = self.links.get_mut(sender)?;
            link.measure(now);
            Some(link.bytes_per_s)
        };
        senders.iter().filter_map(measure).sum()
    }

    fn sent_by<'a>(&'a self, sender: &'a HostId) -> impl Iterator<Item = &'a Rescue> {
        self.awaited_by(sender).map(|(_, it)| it).filter(move |it| it.sender == *sender)
    }

    fn may_be_repeated(&self, rescue: &Rescue, left: Duration, now: Instant) -> bool {
        now - rescue.began_at >= WINDOW
            && self.lags_of_files.get(&rescue.files[0]).map_or(0, Vec::len) < LAGS_PER_FILE_MAX
            && (rescue.missing_bytes() > 0 || now - rescue.progress.1 > WINDOW.max(left / SYNC_DIVISOR))
    }

    /// Whether a holder's link is known to have the room to end it sooner, behind so many other `repeated_bytes`.
    fn has_a_faster_route(&self, rescue: &Rescue, repeated_bytes: u64, targets: usize, now: Instant) -> bool {
        let is_faster = |holder: &HostId| {
            let is_another = *holder != rescue.sender;
            let ahead_bytes: u64 =
                self.sent_by(holder).filter(|_| is_another).map(Rescue::missing_bytes).sum();
            let bytes = (ahead_bytes + repeated_bytes + rescue.files[0].bytes) as f64;
            let helps_bytes_per_s = self.helping.get(holder).map_or(0.0, |it| self.links[it].bytes_per_s);
            self.links.get(holder).is_some_and(|link| {
                link.has_room(helps_bytes_per_s) && bytes < link.peak_bytes_per_s * rescue.remaining_s(now)
            }) && (is_another || targets > 1)
        };
        !rescue.lacks_reports && rescue.hosts().any(is_faster)
    }

    /// Whether it has taken half of its sender's time and will be too late, while a route of unknown width is open.
    fn needs_an_untried_route(
        &self,
        rescue: &Rescue,
        ends_at: Instant,
        targets: usize,
        now: Instant,
    ) -> bool {
        let Rescue { files, sender, target, leavers, began_at, progress, .. } = rescue;
        let (left, stands_still) = (ends_at - now, now - progress.1 >= WINDOW);
        // If a partner is no faster to another target, the targets are not what is slow.
        let is_no_faster_elsewhere = |partner: &HostId| {
            self.sent_by(partner).any(|it| it.target != *target)
                && self.links[partner].bytes_per_s < ROOM_FACTOR * self.links[sender].bytes_per_s
        };
        let has_one_target = targets > 1
            && self.sent_by(sender).all(|it| it.target == *target)
            && (stands_still || !leavers.iter().any(is_no_faster_elsewhere));
        let has_an_idle_holder = leavers
            .iter()
            .any(|it| self.sent_by(it).next().is_none() && (stands_still || !self.helping.contains_key(it)));
        let is_too_late = match rescue.lacks_reports {
            true => has_one_target && self.links[sender].served.iter().any(|it| Some(it) != target.as_ref()),
            // A repetition that advances began too late to be on time, and another would share the link of the first attempt.
            false if self.lags_of_files.contains_key(&files[0]) => stands_still,
            false => stands_still || rescue.remaining_s(now) > left.as_secs_f64(),
        };
        now < ends_at && now - *began_at > left && is_too_late && (has_one_target || has_an_idle_holder)
    }
}
