//! Has staying hosts reread the copies that leavers will leave alone, since their damage may not be known yet.
//!
//! Invariants:
//! - A copy is *confirmed* only if its holder has reread it, or has been seen to receive it.
//! - A copy that its holder will not have reread in time is *late*, and the leaver sends its own. Rereading goes on meanwhile.

use std::collections::{BTreeMap, BTreeSet, VecDeque};

use tokio::time::Instant;
use trimtab_checkpoint::HostId;
use trimtab_checkpoint::files::FileId;

use crate::pace::Pace;

/// Rereading should take one part in so many of the time that is left. The rest is for the copies that it shows to be needed.
const REREADING_DIVISOR: u32 = 2;

/// A file on one host.
pub type HeldFile = (HostId, FileId);

/// What the hosts have to reread.
#[derive(Default)]
pub struct Rereads {
    confirmed: BTreeSet<HeldFile>,
    failed: BTreeSet<HeldFile>,
    holders: BTreeMap<HostId, Holder>,
    /// Each host reads one file at a time.
    reading: BTreeSet<HostId>,
}

struct Holder {
    unread: VecDeque<FileId>,
    read_bytes: u64,
    pace: Pace,
}

impl Rereads {
    /// Those that a leaver would leave alone, as far as the last inventory has shown.
    pub fn confirmed(&self) -> &BTreeSet<HeldFile> {
        &self.confirmed
    }

    /// Whether the last attempt to reread this one has failed.
    pub fn has_failed(&self, copy: &HeldFile) -> bool {
        self.failed.contains(copy)
    }

    /// Takes in the lone copies that an inventory shows, and returns the late ones. Each of the `unconfirmed` comes with its leaver's
    /// deadline, and the most urgent is first.
    pub fn expect(
        &mut self,
        mut confirmed: BTreeSet<HeldFile>,
        unconfirmed: Vec<(HeldFile, Instant)>,
        now: Instant,
    ) -> BTreeSet<FileId> {
        let files = BTreeSet::from_iter(unconfirmed.iter().map(|((_, file), _)| file));
        self.failed.retain(|(_, file)| files.contains(file));
        let mut by_holder = BTreeMap::<HostId, (Vec<FileId>, Instant)>::new();
        for (copy, ends_at) in unconfirmed {
            if self.confirmed.contains(&copy) {
                confirmed.insert(copy);
                continue;
            }
            let (files, earliest) = by_holder.entry(copy.0).or_insert((Vec::new(), ends_at));
            files.push(copy.1);
            *earliest = ends_at.min(*earliest);
        }
        self.confirmed = confirmed;
        self.holders.retain(|host, _| by_holder.contains_key(host));
        let mut late = BTreeSet::new();
        for (host, (files, ends_at)) in by_holder {
            let has_failed = |file: &FileId| self.failed.contains(&(host.clone(), file.clone()));
            let (failed, untried): (Vec<_>, Vec<_>) = files.into_iter().partition(has_failed);
            let pace = Pace { began_at: now, due_at: ends_at };
            let holder =
                self.holders.entry(host).or_insert(Holder { unread: VecDeque::new(), read_bytes: 0, pace });
            let Pace { began_at, due_at } = &mut holder.pace;
            *due_at = (*began_at + (ends_at - *began_at) / REREADING_DIVISOR).min(*due_at);
            let (reach_bytes, mut bytes) =
                (holder.pace.reach_bytes(holder.read_bytes, now), holder.read_bytes);
            let out_of_reach = untried.iter().filter(|file| {
                bytes += file.bytes.max(1);
                bytes > reach_bytes
            });
            late.extend(out_of_reach.chain(&failed).cloned());
            holder.unread = untried.into_iter().chain(failed).collect();
        }
        late
    }

    /// The next file of each idle host.
    pub fn begin(&mut self) -> Vec<HeldFile> {
        let idle = self.holders.iter_mut().filter(|(host, _)| !self.reading.contains(*host));
        let begun = Vec::from_iter(idle.filter_map(|(host, Holder { unread, .. })| {
            let mut copies = std::iter::from_fn(|| Some((host.clone(), unread.pop_front()?)));
            copies.find(|copy| !self.confirmed.contains(copy))
        }));
        self.reading.extend(begun.iter().map(|(host, _)| host.clone()));
        begun
    }

    /// Says whether that was its holder's last, and is news, so that another inventory may show a leaver done.
    pub fn end(&mut self, copy: HeldFile, is_intact: bool) -> bool {
        self.reading.remove(&copy.0);
        let is_last = self.holders.get_mut(&copy.0).is_some_and(|holder| {
            holder.read_bytes += if is_intact { copy.1.bytes } else { 0 };
            holder.unread.is_empty()
        });
        if is_intact { &mut self.confirmed } else { &mut self.failed }.insert(copy) && is_last
    }
}

#[cfg(test)]
mod tests {
    use std::time::Duration;

    use super::*;
    use crate::shard;

    /// The steps of the late ones among 100 files of a notice of 20 s, once their holder has read so many in so many seconds.
    fn late_after(count: usize, seconds: u64, damaged_step: Option<u64>) -> Vec<u64> {
        let (mut rereads, began_at) = (Rereads::default(), Instant::now());
        let copy = |step| (("a".parse().unwrap(), shard(step, 1000)), began_at + Duration::from_secs(20));
        assert!(rereads.expect(BTreeSet::new(), (0..100).map(copy).collect(), began_at).is_empty());
        for _ in 0..count {
            let [copy] = &rereads.begin()[..] else { panic!("a host reads one file at a time") };
            assert!(rereads.begin().is_empty());
            rereads.end(copy.clone(), Some(copy.1.step) != damaged_step);
        }
        let now = began_at + Duration::from_secs(seconds);
        rereads.expect(BTreeSet::new(), (0..100).map(copy).collect(), now).iter().map(|it| it.step).collect()
    }

    #[test]
    fn a_leaver_sends_only_what_its_partner_will_not_have_reread_in_time() {
        assert_eq!(late_after(20, 2, None), [0; 0]);
        assert_eq!(late_after(30, 2, Some(7)), [7]);
        assert_eq!(late_after(12, 2, None), Vec::from_iter(60..100));
        assert_eq!(late_after(0, 2, None), Vec::from_iter(0..100));
        assert_eq!(late_after(95, 15, None), Vec::from_iter(95..100));
    }
}
