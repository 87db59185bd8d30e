//! Keeps the room on stable hosts for the copies that must lie there.
//!
//! Admission counts only those. A file's last copy may lie on either kind of host, but one on a stable host stays for good,
//! and one on a spot host is placed again when that goes. Left to chance, they would all end on the stable hosts.
//!
//! Invariants:
//! - Such a copy goes to a spot host if those are many, or if the stable disk is *crowded*, which is more than half full.
//! - It leaves a crowded disk for an emptier spot disk, and never moves the other way, so moving ends.
//! - Neither rule costs a file a copy, a failure domain or a stable host that it needs.

use trimtab_checkpoint::saved::{Site, Spread, repair_targets, stable_copies_owed};

/// With fewer spot hosts than one for so many stable ones, a repair would wait for their links.
const STABLE_HOSTS_PER_SPOT_HOST_MAX: usize = 2;

/// One host's disk.
#[derive(Clone, Copy, Debug)]
pub struct Disk<'a> {
    /// Where it is.
    pub site: Site<'a>,
    /// Whether it may be given a copy.
    pub is_open: bool,
    /// What its files take.
    pub stored_bytes: u64,
    /// What it has free beyond its reserve.
    pub room_bytes: u64,
}

impl Disk<'_> {
    /// How full it would be with so many more bytes.
    fn share_with(&self, bytes: u64) -> f64 {
        (self.stored_bytes as f64 + bytes as f64)
            / (self.stored_bytes as f64 + self.room_bytes as f64).max(1.0)
    }
}

/// Some hosts' disks, as they will be once a plan has been carried out.
pub struct Disks<'a> {
    /// By host.
    pub all: Vec<Disk<'a>>,
    open_spot_disks: Vec<usize>,
    has_many_spot_disks: bool,
}

impl<'a> Disks<'a> {
    /// As they are now.
    pub fn of(disks: impl IntoIterator<Item = Disk<'a>>) -> Self {
        let all = Vec::from_iter(disks);
        let (open_spot_disks, stable): (Vec<_>, Vec<_>) =
            (0..all.len()).filter(|&disk| all[disk].is_open).partition(|&disk| all[disk].site.is_spot);
        let has_many_spot_disks = open_spot_disks.len() * STABLE_HOSTS_PER_SPOT_HOST_MAX >= stable.len();
        Self { all, open_spot_disks, has_many_spot_disks }
    }

    /// Plans a copy.
    pub fn add(&mut self, disk: usize, bytes: u64) {
        let Disk { stored_bytes, room_bytes, .. } = &mut self.all[disk];
        (*stored_bytes, *room_bytes) = (stored_bytes.saturating_add(bytes), room_bytes.saturating_sub(bytes));
    }

    /// Plans a removal.
    pub fn remove(&mut self, disk: usize, bytes: u64) {
        let Disk { stored_bytes, room_bytes, .. } = &mut self.all[disk];
        (*stored_bytes, *room_bytes) = (stored_bytes.saturating_sub(bytes), room_bytes.saturating_add(bytes));
    }

    /// Whether it is stable, and should leave to the spot hosts all that they can hold. No save takes half of a disk that was
    /// admitted for it, since that has room for two steps.
    pub fn is_crowded(&self, disk: usize) -> bool {
        let Disk { site, stored_bytes, room_bytes, .. } = self.all[disk];
        !site.is_spot && !self.open_spot_disks.is_empty() && stored_bytes > room_bytes
    }

    /// Whether it gets only the copies that no other could take.
    pub(crate) fn is_spared(&self, disk: usize) -> bool {
        if self.has_many_spot_disks { !self.all[disk].site.is_spot } else { self.is_crowded(disk) }
    }

    /// Those of the `candidates` that a file which `holders` have should go to. The first are preferred, as far as the rules allow.
    pub fn targets(&self, holders: &[usize], candidates: &[usize], copies: usize) -> Vec<usize> {
        let mut order = [holders, candidates].concat();
        order[holders.len()..].sort_by_key(|&disk| self.is_spared(disk));
        self.targets_in_order(holders.len(), &order, copies)
    }

    /// Those of its `holders` that a file should stay on. The fullest stable disks give theirs up first.
    pub fn keepers(&self, holders: &[usize], copies: usize) -> Vec<usize> {
        let mut order = holders.to_vec();
        order.sort_by(|&one, &other| self.share(one).total_cmp(&self.share(other)));
        order.sort_by_key(|&disk| !self.all[disk].site.is_spot);
        self.targets_in_order(0, &order, copies)
    }

    /// Whether more of a file's `holders` are stable than its `copies` need, and one of them is crowded.
    pub fn has_a_spare_copy_on_a_crowded_disk(&self, holders: &[usize], copies: usize) -> bool {
        let stable = holders.iter().filter(|&&disk| !self.all[disk].site.is_spot);
        stable.count() > stable_copies_owed(copies, usize::MAX)
            && holders.iter().any(|&it| self.is_crowded(it))
    }

    /// From which crowded disk among the `holders` a file of so many `bytes` should move, and to which spot disk.
    pub fn relief(&self, holders: &[usize], copies: usize, bytes: u64) -> Option<(usize, usize)> {
        if !self.has_a_spare_copy_on_a_crowded_disk(holders, copies) {
            return None;
        }
        let mut crowded = Vec::from_iter(holders.iter().copied().filter(|&disk| self.is_crowded(disk)));
        crowded.sort_by(|&one, &other| self.share(other).total_cmp(&self.share(one)));
        crowded.into_iter().find_map(|from| {
            let suits = |&to: &usize| {
                !holders.contains(&to)
                    && self.all[to].room_bytes >= bytes
                    && self.all[to].share_with(bytes) < self.share(from)
                    && self.stays_as_safe(holders, copies, from, Some(to))
            };
            let targets = self.open_spot_disks.iter().copied().filter(suits);
            Some((from, targets.min_by(|&one, &other| self.share(one).total_cmp(&self.share(other)))?))
        })
    }

    /// Whether a file is as safe as on its `holders` once its copy has left `from`, for `to` if that is given.
    pub fn stays_as_safe(&self, holders: &[usize], copies: usize, from: usize, to: Option<usize>) -> bool {
        let after = holders.iter().copied().filter(|&disk| disk != from).chain(to);
        self.spread(after, copies).covers(&self.spread(holders.iter().copied(), copies))
    }

    /// The first so many `holders` of `order` have the file.
    fn targets_in_order(&self, holders: usize, order: &[usize], copies: usize) -> Vec<usize> {
        let sites = Vec::from_iter(order.iter().map(|&disk| self.all[disk].site));
        let targets = repair_targets(&sites, &Vec::from_iter(0..holders), |_| true, copies);
        targets.into_iter().map(|place| order[place]).collect()
    }

    fn spread(&self, holders: impl Iterator<Item = usize>, copies: usize) -> Spread<'a> {
        Spread::of(holders.map(|disk| self.all[disk].site), copies)
    }

    fn share(&self, disk: usize) -> f64 {
        self.all[disk].share_with(0)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// Disks of 100 bytes that hold so many, each in its own domain. The first three are stable.
    fn disks(stored: &[u64]) -> Disks<'static> {
        let disk = |((&stored_bytes, domain), index)| Disk {
            site: Site { domain, is_spot: index >= 3 },
            is_open: true,
            stored_bytes,
            room_bytes: 100 - stored_bytes,
        };
        Disks::of(stored.iter().zip(["a", "b", "c", "d", "e"]).zip(0..).map(disk))
    }

    #[test]
    fn the_last_copy_goes_to_a_spot_host_if_those_are_many_or_the_stable_disks_are_crowded() {
        assert_eq!(disks(&[0; 5]).targets(&[0], &[1, 2, 3, 4], 2), [3]);
        assert_eq!(disks(&[0; 5]).targets(&[0], &[1, 2, 3, 4], 3), [1, 3]);
        assert_eq!(disks(&[0; 5]).targets(&[3], &[4, 1, 2], 2), [1]);
        assert_eq!(disks(&[0; 4]).targets(&[0], &[1, 2, 3], 2), [1]);
        assert_eq!(disks(&[0, 60, 60, 0]).targets(&[0], &[1, 2, 3], 2), [3]);
    }

    #[test]
    fn only_a_copy_that_need_not_be_stable_leaves_a_crowded_disk() {
        let crowded = disks(&[60, 70, 80, 10, 0]);
        assert_eq!(crowded.relief(&[0, 1], 2, 5), Some((1, 4)));
        assert_eq!(crowded.relief(&[0, 1, 2], 3, 5), Some((2, 4)));
        assert_eq!(crowded.relief(&[2, 3], 2, 5), None);
        assert_eq!(crowded.relief(&[1, 2, 3], 3, 5), None);
        assert_eq!(disks(&[40, 50, 80, 0, 0]).relief(&[0, 1], 2, 5), None);
        assert_eq!(disks(&[60, 70, 80, 70, 70]).relief(&[0, 1], 2, 5), None);
    }
}
