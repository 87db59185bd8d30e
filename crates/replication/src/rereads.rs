//! Has staying hosts reread the copies that leavers will leave alone, since their damage may not be known yet. No I/O.
//!
//! Invariants:
//! - A copy is *confirmed* only if its holder has reread it, or has been seen to receive it.
//! - A holder that will not be done in time is *late*, so that the leavers send their own copies. It goes on rereading meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};
use std::time::Duration;

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::pace::Pace;

/// Rereading should take one part in so many of the time that is left. The rest is for the copies that it shows to be needed.
const REREADING_DIVISOR: u32 = 3;

/// A file on one host.
pub type Copy = (HostId, FileId);

#[derive(Default)]
pub struct Rereads {
    pub confirmed: BTreeSet<Copy>,
    holders: BTreeMap<HostId, Holder>,
    /// Each host reads one file at a time.
    reading: BTreeSet<HostId>,
}

struct Holder {
    unread: VecDeque<FileId>,
    read_bytes: u64,
    pace: Pace,
    has_failed: bool,
}

impl Rereads {
    /// Replaces what is to be reread. Each copy comes with the time that its leaver has left, and the most urgent is first.
    pub fn expect(&mut self, copies: impl Iterator<Item = (Copy, Duration)>, now: Instant) {
        let mut by_holder = BTreeMap::<HostId, (VecDeque<FileId>, Duration)>::new();
        for ((host, file), left) in copies.filter(|(copy, _)| !self.confirmed.contains(copy)) {
            let (files, least_left) = by_holder.entry(host).or_insert((VecDeque::new(), left));
            files.push_back(file);
            *least_left = left.min(*least_left);
        }
        self.holders.retain(|host, _| by_holder.contains_key(host));
        for (host, (unread, left)) in by_holder {
            let pace = Pace::new(now + left / REREADING_DIVISOR, 0);
            let new = Holder { unread: VecDeque::new(), read_bytes: 0, pace, has_failed: false };
            let holder = self.holders.entry(host).or_insert(new);
            holder.pace.expect(holder.read_bytes + unread.iter().map(|file| file.bytes).sum::<u64>());
            holder.unread = unread;
        }
    }

    /// The next file of each idle host, apart from those that are `being_sent`.
    pub fn begin(&mut self, being_sent: impl Fn(&FileId) -> bool) -> Vec<Copy> {
        let idle = self.holders.iter_mut().filter(|(host, _)| !self.reading.contains(*host));
        let begun = Vec::from_iter(idle.filter_map(|(host, Holder { unread, .. })| {
            let copies = std::iter::from_fn(|| unread.pop_front()).map(|file| (host.clone(), file));
            { copies }.find(|copy| !being_sent(&copy.1) && !self.confirmed.contains(copy))
        }));
        self.reading.extend(begun.iter().map(|(host, _)| host.clone()));
        begun
    }

    /// Says whether that was the last of a holder whose reads all work, so that a new inventory may show a leaver done.
    pub fn end(&mut self, (host, file): Copy, is_intact: bool) -> bool {
        self.reading.remove(&host);
        let is_done = self.holders.get_mut(&host).is_some_and(|holder| {
            holder.read_bytes += if is_intact { file.bytes } else { 0 };
            holder.has_failed |= !is_intact;
            holder.unread.is_empty() && !holder.has_failed
        });
        self.confirmed.extend(is_intact.then_some((host, file)));
        is_done
    }

    pub fn is_late(&self, host: &HostId) -> bool {
        self.holders.get(host).is_some_and(|it| it.has_failed || it.pace.is_behind(it.read_bytes))
    }
}
