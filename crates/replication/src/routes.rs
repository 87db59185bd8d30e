//! Chooses who sends each missing copy, and who gets it.
//!
//! Invariants:
//! - [`Disks::targets`] alone says which hosts would make a file safe, and of which kind. This only decides between those.
//! - The bytes are spread evenly over senders and over receivers. A small loss is not spread, so that few sets of hosts share files.
//! - The files that hold a chunk's snapshot and its gradients go to the same hosts, which can then continue its log.
//! - A route looks at a few hosts of each kind, unless most lack the room. So a plan's cost does not grow with files times hosts.

use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::saved::Shard;

use crate::disks::Disks;

/// A receiver gets this much before the next one gets any. It passes a link in a fraction of a second.
const BYTES_PER_TURN: u64 = 32 << 20;

/// Hosts, by their indices.
#[derive(Clone, Debug, Default, PartialEq)]
pub struct Route {
    /// `None` if no host has the file.
    pub source: Option<usize>,
    /// Only trusted hosts with room, so they may be too few.
    pub targets: Vec<usize>,
}

/// Some files that are to travel together.
#[derive(Clone, Copy)]
pub struct Lack<'a> {
    /// Their length.
    pub bytes: u64,
    /// How many each should have.
    pub copies: usize,
    /// The hosts whose copies count.
    pub holders: &'a [usize],
    /// The hosts that may send them.
    pub sources: &'a [usize],
    /// The targets that they were given before, which they keep while those are fit.
    pub planned: &'a [usize],
}

/// Open disks that are alike but for their loads: in being spot, spared and unfit. A large failure domain has kinds of its own, since
/// it would take long to pass over.
type Kind<'a> = (bool, bool, u8, Option<&'a str>);

/// What has been planned for each host's link.
pub struct Router<'a> {
    disks: Disks<'a>,
    bytes_per_turn: u64,
    sent_bytes: Vec<u64>,
    received_bytes: Vec<u64>,
    unfitness: Vec<u8>,
    large_domains: BTreeSet<&'a str>,
    /// The receivers of each kind, by the turns that they have had.
    receivers: BTreeMap<Kind<'a>, BTreeMap<u64, BTreeSet<usize>>>,
}

impl<'a> Router<'a> {
    /// For missing copies.
    pub fn new(disks: Disks<'a>) -> Self {
        Self::with_turns(disks, BYTES_PER_TURN)
    }

    /// For last copies, which use every link however few they are.
    pub fn for_last_copies(disks: Disks<'a>) -> Self {
        Self::with_turns(disks, 1)
    }

    fn with_turns(disks: Disks<'a>, bytes_per_turn: u64) -> Self {
        let (hosts, mut sizes) = (disks.all.len(), BTreeMap::<&str, usize>::new());
        disks.all.iter().for_each(|disk| *sizes.entry(disk.site.domain).or_default() += 1);
        let large_domains = sizes.into_iter().filter(|it| it.1 > hosts.isqrt()).map(|it| it.0).collect();
        let (sent_bytes, received_bytes) = (vec![0; hosts], vec![0; hosts]);
        let (unfitness, receivers) = Default::default();
        let mut router =
            Self { disks, bytes_per_turn, sent_bytes, received_bytes, unfitness, large_domains, receivers };
        (0..hosts).for_each(|host| router.list(host));
        router
    }

    /// From now on, targets with a lower `unfitness` come first, whatever their load. If it is empty, all are alike.
    pub fn prefer(&mut self, unfitness: Vec<u8>) {
        if unfitness != self.unfitness {
            (self.unfitness, self.receivers) = (unfitness, BTreeMap::new());
            (0..self.disks.all.len()).for_each(|host| self.list(host));
        }
    }

    /// Plans a route.
    pub fn route(&mut self, lack: Lack<'_>) -> Route {
        let source = lack.sources.iter().copied().min_by_key(|&host| self.sent_bytes[host]);
        let route = Route { source, targets: self.choose(lack, self.shortlist(lack)) };
        self.add(&route, lack.bytes);
        route
    }

    /// Takes in that so many `bytes` have yet to travel on this `route`.
    pub fn add(&mut self, Route { source, targets }: &Route, bytes: u64) {
        for &host in targets {
            let (kind, turn) = self.place(host);
            let by_turn = self.receivers.entry(kind).or_default();
            if by_turn.get_mut(&turn).is_some_and(|hosts| hosts.remove(&host) && hosts.is_empty()) {
                by_turn.remove(&turn);
            }
            self.received_bytes[host] += bytes;
            self.disks.add(host, bytes);
            self.list(host);
        }
        source.iter().for_each(|&host| self.sent_bytes[host] += bytes * targets.len() as u64);
    }

    fn place(&self, host: usize) -> (Kind<'a>, u64) {
        let (site, unfitness) = (self.disks.all[host].site, self.unfitness.get(host).copied().unwrap_or(0));
        let kind = (
            site.is_spot,
            self.disks.is_spared(host),
            unfitness,
            self.large_domains.get(site.domain).copied(),
        );
        (kind, self.received_bytes[host] / self.bytes_per_turn)
    }

    fn list(&mut self, host: usize) {
        if self.disks.all[host].is_open && self.disks.all[host].room_bytes > 0 {
            let (kind, turn) = self.place(host);
            self.receivers.entry(kind).or_default().entry(turn).or_default().insert(host);
        }
    }

    fn may_take(&self, host: usize, lack: Lack<'_>) -> bool {
        let disk = &self.disks.all[host];
        disk.is_open && lack.bytes.max(1) <= disk.room_bytes && !lack.holders.contains(&host)
    }

    /// The first hosts of each kind, in enough failure domains for all copies.
    fn shortlist(&self, lack: Lack<'_>) -> BTreeSet<usize> {
        let first = lack.holders.first().copied().unwrap_or(0);
        let mut shortlist =
            BTreeSet::from_iter(lack.planned.iter().copied().filter(|&it| self.may_take(it, lack)));
        for ((.., large_domain), by_turn) in &self.receivers {
            let in_turn = by_turn.values().flat_map(|hosts| hosts.range(first..).chain(hosts.range(..first)));
            let mut domains = BTreeSet::new();
            for (&host, count) in in_turn.filter(|&&host| self.may_take(host, lack)).zip(1..) {
                shortlist.insert(host);
                domains.insert(self.disks.all[host].site.domain);
                if lack.copies <= if large_domain.is_some() { count } else { domains.len() } {
                    break;
                }
            }
        }
        shortlist
    }

    /// Among equals, the hosts come in turn from the first holder, so that files which shared their hosts go on doing so.
    fn choose(&self, lack: Lack<'_>, candidates: BTreeSet<usize>) -> Vec<usize> {
        let (first, mut candidates) =
            (lack.holders.first().copied().unwrap_or(0), Vec::from_iter(candidates));
        candidates.sort_by_cached_key(|&host| {
            let ((.., unfitness, _), turn) = self.place(host);
            ((!lack.planned.contains(&host)).then_some(unfitness), turn, host < first)
        });
        self.disks.targets(lack.holders, &candidates, lack.copies)
    }
}

/// Groups files that have the same holders and, directly or through others, a chunk in common. Each is given with its holders,
/// and with its contents if it must stay beside such others. Returns the indices of each group.
pub fn bundles<'a>(files: impl Iterator<Item = (&'a [usize], Option<&'a Shard>)>) -> Vec<Vec<usize>> {
    let root = |parents: &[usize], mut index: usize| {
        while parents[index] != index {
            index = parents[index];
        }
        index
    };
    let (mut parents, mut last_with) = (Vec::new(), BTreeMap::new());
    for (index, (holders, shard)) in files.enumerate() {
        parents.push(index);
        let Some(Shard { file, chunks }) = shard else { continue };
        for other in chunks.iter().filter_map(|it| last_with.insert((it.index, holders, &file.job), index)) {
            let other = root(&parents, other);
            parents[other] = index;
        }
    }
    let mut groups: BTreeMap<usize, Vec<usize>> = BTreeMap::new();
    (0..parents.len()).for_each(|index| groups.entry(root(&parents, index)).or_default().push(index));
    groups.into_values().collect()
}

#[cfg(test)]
mod tests {
    use proptest::prelude::*;
    use trimtab_checkpoint::saved::{Chunk, Site};

    use super::*;
    use crate::disks::Disk;
    use crate::shard;

    /// Empty disks, of which so many at the beginning are stable.
    fn disks(domains: &[String], stable: usize) -> Disks<'_> {
        let site = |(index, domain)| Site { domain: String::as_str(domain), is_spot: index >= stable };
        let disk = |site| Disk { site, is_open: true, stored_bytes: 0, room_bytes: 1 << 40 };
        Disks::of(domains.iter().enumerate().map(site).map(disk))
    }

    fn names(hosts: usize, racks: usize) -> Vec<String> {
        (0..hosts).map(|host| (host * racks / hosts).to_string()).collect()
    }

    fn second_copy(bytes: u64, holders: &[usize]) -> Lack<'_> {
        Lack { bytes, copies: 2, holders, sources: holders, planned: &[] }
    }

    /// What each of fifteen hosts receives when the first four have lost a partner with 64 files of this size.
    fn received(file_bytes: u64) -> Vec<u64> {
        let names = names(15, 15);
        let mut router = Router::new(disks(&names, 15));
        (0..64).for_each(|file| drop(router.route(second_copy(file_bytes, &[file % 4]))));
        router.received_bytes.iter().map(|bytes| bytes / file_bytes).collect()
    }

    #[test]
    fn a_large_loss_is_spread_over_all_hosts_and_a_small_one_keeps_few_partners() {
        assert!(received(100 << 20).iter().all(|files| (4..=5).contains(files)));
        assert_eq!(received(1000)[..6], [0, 16, 16, 16, 16, 0]);
    }

    #[test]
    fn partners_that_leave_send_equal_parts_to_all_stable_hosts() {
        let names = names(8, 8);
        let mut router = Router::for_last_copies(disks(&names, 5));
        router.add(&Route { source: Some(0), targets: vec![0] }, 2000);
        for _ in 0..8 {
            router.route(Lack { bytes: 1000, copies: 1, holders: &[], sources: &[0, 1], planned: &[] });
        }
        assert_eq!(router.sent_bytes[..2], [5000; 2]);
        assert_eq!(router.received_bytes, [2000, 2000, 2000, 2000, 2000, 0, 0, 0]);
    }

    #[test]
    fn a_route_looks_at_few_of_a_thousand_hosts_and_spares_the_stable_ones() {
        for racks in [1, 2, 50, 1000] {
            let names = names(1000, racks);
            let mut router = Router::new(disks(&names, 16));
            for file in 0..2000 {
                let holders = [file % 16];
                assert!(router.shortlist(second_copy(64 << 20, &holders)).len() <= 40);
                router.route(second_copy(64 << 20, &holders));
            }
            assert_eq!(router.received_bytes[..16], [0; 16]);
            assert!(router.received_bytes.iter().all(|&bytes| bytes <= 4 * (64 << 20)));
        }
    }

    proptest! {
        #[test]
        fn the_shortlist_gives_the_targets_that_all_hosts_would(
            hosts in prop::collection::vec(("a|a|a|[b-h]", any::<bool>(), 0..9_u8, 0..300_u64, 0..3_u8), 4..40),
            files in prop::collection::vec((0..40_u64, 1..5_usize, prop::collection::btree_set(0..4_usize, 0..3), 0..4_usize), 0..60),
        ) {
            let disks = Disks::of(hosts.iter().map(|&(ref domain, is_spot, odds, room_bytes, _)| {
                Disk { site: Site { domain, is_spot }, is_open: odds > 0, stored_bytes: 50, room_bytes }
            }));
            let mut router = Router::with_turns(disks, 30);
            router.prefer(hosts.iter().map(|host| host.4).collect());
            for (bytes, copies, holders, planned) in files {
                let (holders, planned) = (Vec::from_iter(holders), Vec::from_iter(planned..2));
                let lack = Lack { bytes, copies, holders: &holders, sources: &holders, planned: &planned };
                let of_all = router.choose(lack, (0..hosts.len()).filter(|&it| router.may_take(it, lack)).collect());
                prop_assert_eq!(router.route(lack).targets, of_all);
            }
        }
    }

    #[test]
    fn a_snapshot_travels_with_the_gradients_of_its_chunks() {
        let shard = |chunks: &[u32]| Shard {
            file: shard(1, 0),
            chunks: chunks
                .iter()
                .map(|&index| Chunk { index, range: 0..0, hash: blake3::hash(b"") })
                .collect(),
        };
        let shards = [&[0][..], &[1], &[2], &[0, 1], &[2], &[1]].map(shard);
        let holders = [[0], [0], [0], [0], [0], [1]];
        let found = bundles(holders.iter().zip(&shards).map(|(holders, shard)| (&holders[..], Some(shard))));
        assert_eq!(found, [&[0, 1, 3][..], &[2, 4], &[5]]);
    }
}
