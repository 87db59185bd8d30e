//! The copies that a hand-over has under way: where each goes, and which are so slow that they are made again. No I/O.
//!
//! Invariants:
//! - A last copy that lags far behind others, or alone takes half of its sender's time, is also sent by another route. No other
//!   is sent twice, since links that are all narrow would then finish nothing.
//! - While a last copy is under way, none of its holders sends anything less urgent. They may share a link.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::tasks::membership::last_copies::{Age, Risk};

const COPIES_AT_ONCE_PER_HOST: usize = 8;
const LAG_MIN: Duration = Duration::from_secs(1);
/// A copy lags once it has taken so many times as long as one on another route suggests.
const LAG_FACTOR: f64 = 4.0;
const LAGS_PER_FILE_MAX: usize = 3;

/// A file that is to be sent.
#[derive(Clone)]
pub(super) struct Parcel {
    pub file: FileId,
    pub risk: Risk,
    pub age: Age,
    /// The hosts that have it and wait for this.
    pub senders: Vec<HostId>,
}

/// One copy that is under way.
#[derive(Clone)]
pub(super) struct Transfer {
    pub parcel: Parcel,
    pub sender: HostId,
    /// Without one, the repairer's rules choose.
    pub target: Option<HostId>,
    /// Whether a copy of this file has failed before, perhaps through its sender.
    pub follows_a_failure: bool,
    began_at: Instant,
}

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
}

impl Transfers {
    fn of(&self, sender: &HostId) -> impl Iterator<Item = &Transfer> {
        self.under_way.values().filter(move |it| it.sender == *sender)
    }

    fn awaited_by(&self, host: &HostId) -> impl Iterator<Item = &Transfer> {
        self.under_way.values().filter(move |it| it.parcel.senders.contains(host))
    }

    pub fn is_idle(&self, sender: &HostId) -> bool {
        self.of(sender).next().is_none()
    }

    pub fn may_begin(&self, sender: &HostId, next: &Parcel) -> bool {
        let goes_first = |Parcel { risk, age, .. }: &Parcel| {
            risk.is_of_a_last_copy() && (*risk, *age) < (next.risk, next.age)
        };
        self.of(sender).count() < COPIES_AT_ONCE_PER_HOST
            && !self.awaited_by(sender).any(|it| goes_first(&it.parcel))
    }

    /// A last copy goes to whichever of the `targets` has lagged least and has the least on its way, and among equals by turns.
    pub fn begin(&mut self, sender: &HostId, parcel: Parcel, targets: &[&HostId]) -> (usize, Transfer) {
        self.begun += 1;
        let load = |id: &HostId| self.under_way.values().filter(|it| it.target.as_ref() == Some(id)).count();
        let in_turn = targets.iter().cycle().skip(self.begun % targets.len().max(1)).take(targets.len());
        let target = in_turn.min_by_key(|id| (self.lags_of_targets.get(**id), load(id)));
        let target = target.filter(|_| parcel.risk.is_of_a_last_copy()).map(|&id| id.clone());
        let follows_a_failure = self.failed.contains(&parcel.file);
        let transfer =
            Transfer { parcel, sender: sender.clone(), target, follows_a_failure, began_at: Instant::now() };
        self.under_way.insert(self.begun, transfer.clone());
        (self.begun, transfer)
    }

    /// `None` if that copy has lagged.
    pub fn end(&mut self, number: usize, has_worked: bool) -> Option<Transfer> {
        let transfer = self.under_way.remove(&number)?;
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
        let lags = |Transfer { parcel, target, began_at, .. }: &Transfer| {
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
                    || time > ends_at - Instant::now() && is_last_target())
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
