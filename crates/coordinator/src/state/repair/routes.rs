//! Chooses who sends each missing copy, and who gets it. No I/O.
//!
//! Invariants:
//! - [`Disks::targets`] alone says which hosts would make a file safe, and of which kind. This only decides between those.
//! - The bytes are spread evenly over senders and over receivers. A small loss is not spread, so that few sets of hosts share files.
//! - The files that hold a chunk's snapshot and its gradients go to the same hosts, which can then continue its log.

use std::collections::BTreeMap;

use trimtab_checkpoint::saved::Shard;

use crate::inventory::Inventory;
use trimtab_replication::disks::Disks;

/// A receiver gets this much before the next one gets any. It passes a link in a fraction of a second.
const BYTES_PER_TURN: u64 = 32 << 20;

/// Indices into the inventory's hosts.
#[derive(Clone, Debug, Default)]
pub(crate) struct Route {
    pub source: Option<usize>,
    /// Only trusted hosts with room, so they may be too few.
    pub targets: Vec<usize>,
}

/// What has been planned for each host's link.
pub(crate) struct Router<'a> {
    inventory: &'a Inventory,
    sent_bytes: Vec<u64>,
    received_bytes: Vec<u64>,
    disks: Disks<'a>,
}

impl<'a> Router<'a> {
    pub fn new(inventory: &'a Inventory) -> Self {
        let hosts = inventory.hosts.len();
        let disks = Disks::of((0..hosts).map(|host| inventory.disk(host)));
        Self { inventory, sent_bytes: vec![0; hosts], received_bytes: vec![0; hosts], disks }
    }

    /// Routes so many `bytes` that the hosts `intact` have. Targets with a lower `preference` come first, whatever their load.
    pub fn route(
        &mut self,
        bytes: u64,
        intact: &[usize],
        copies: usize,
        preference: &dyn Fn(usize) -> u8,
    ) -> Route {
        let hosts = &self.inventory.hosts;
        let holders = Vec::from_iter(intact.iter().copied().filter(|&host| !hosts[host].draining));
        let first = holders.first().copied().unwrap_or(0);
        let mut candidates = Vec::from_iter((first..hosts.len()).chain(0..first).filter(|host| {
            let disk = &self.disks.all[*host];
            !intact.contains(host) && disk.is_open && bytes <= disk.room_bytes
        }));
        candidates.sort_by_cached_key(|&host| (preference(host), self.received_bytes[host] / BYTES_PER_TURN));
        let targets = self.disks.targets(&holders, &candidates, copies);
        let source =
            intact.iter().copied().min_by_key(|&host| (hosts[host].in_backoff, self.sent_bytes[host]));
        for &host in &targets {
            self.received_bytes[host] += bytes;
            self.disks.add(host, bytes);
        }
        source.iter().for_each(|&host| self.sent_bytes[host] += bytes * targets.len() as u64);
        Route { source, targets }
    }
}

/// Groups files that have the same holders and, directly or through others, a chunk in common. Each is given with its holders,
/// and with its contents if it must stay beside such others. Returns the indices of each group.
pub(crate) fn bundles<'a>(files: impl Iterator<Item = (&'a [usize], Option<&'a Shard>)>) -> Vec<Vec<usize>> {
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
    use trimtab_checkpoint::files::{File, Kind};
    use trimtab_checkpoint::saved::Chunk;

    use super::*;

    /// What each of fifteen hosts receives when the first four have lost a partner with 64 files of this size.
    fn received(file_bytes: u64) -> Vec<u64> {
        let mut inventory = Inventory::for_test("abcdefghijklmno", &[]);
        inventory.hosts.iter_mut().for_each(|host| host.free_bytes = 1 << 40);
        let mut router = Router::new(&inventory);
        (0..64).for_each(|file| drop(router.route(file_bytes, &[file % 4], 2, &|_| 0)));
        router.received_bytes.iter().map(|bytes| bytes / file_bytes).collect()
    }

    #[test]
    fn a_large_loss_is_spread_over_all_hosts_and_a_small_one_keeps_few_partners() {
        assert!(received(100 << 20).iter().all(|files| (4..=5).contains(files)));
        assert_eq!(received(1000)[..6], [0, 16, 16, 16, 16, 0]);
    }

    #[test]
    fn a_snapshot_travels_with_the_gradients_of_its_chunks() {
        let shard = |chunks: &[u32]| Shard {
            file: File::new("j".parse().unwrap(), 1, 1, Kind::Shard, "".into()).id().clone(),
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
