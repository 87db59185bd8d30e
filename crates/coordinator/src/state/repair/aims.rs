//! Finds the hosts on which a new copy of a job's state is of most use. No I/O.
//!
//! A copy is safe on any host. But a gradient log goes on only where all of it lies, and a chunk's next owner has to get
//! its files anyway. A copy that goes elsewhere makes the same bytes travel again.

use std::collections::BTreeMap;

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::saved::Shard;
use trimtab_protocol::Role;

use crate::inventory::Inventory;

/// By index into the inventory's hosts.
type BytesByHost = BTreeMap<usize, u64>;

/// For each chunk with a file that lacks a copy, how much of its other files each host has.
pub(crate) struct PartialLogs<'a>(BTreeMap<(&'a JobId, u32), BytesByHost>);

impl<'a> PartialLogs<'a> {
    /// Takes the files of the newest steps that are `lacking` a copy, and those that are `whole`.
    pub fn new(
        inventory: &Inventory,
        lacking: impl Iterator<Item = &'a Shard>,
        whole: impl Iterator<Item = &'a Shard>,
    ) -> Self {
        let mut logs = BTreeMap::from_iter(lacking.flat_map(parts).map(|(key, _)| (key, BytesByHost::new())));
        for shard in whole.take(if logs.is_empty() { 0 } else { usize::MAX }) {
            for (key, bytes) in parts(shard) {
                let Some(held) = logs.get_mut(&key) else { continue };
                for host in inventory.lasting_holders(&shard.file) {
                    *held.entry(host).or_default() += bytes;
                }
            }
        }
        Self(logs)
    }

    /// The host that has most of the rest of the logs in `bundle`, beside those that have the bundle `intact`.
    pub fn holder(&self, bundle: &[&'a Shard], intact: &[usize]) -> Option<usize> {
        let held = bundle.iter().copied().flat_map(parts).filter_map(|(key, _)| self.0.get(&key)).flatten();
        let held = held.map(|(&host, &bytes)| (host, bytes)).filter(|(host, _)| !intact.contains(host));
        with_most(held).map(|(host, _)| host)
    }
}

/// The host that will own most of `bundle` in the `successor`, if that is at least half.
pub(crate) fn next_owner(inventory: &Inventory, bundle: &[&Shard], successor: &Role) -> Option<usize> {
    let parts = || bundle.iter().copied().flat_map(parts);
    let owner =
        |((_, chunk), bytes)| Some((*successor.placement.owners.get(chunk as usize)? as usize, bytes));
    let (rank, owned_bytes) = with_most(parts().filter_map(owner))?;
    let is_most = 2 * owned_bytes >= parts().map(|(_, bytes)| bytes).sum();
    inventory.index_of(&successor.members[rank].id).filter(|_| is_most)
}

fn parts(shard: &Shard) -> impl Iterator<Item = ((&JobId, u32), u64)> {
    shard.chunks.iter().map(|it| ((&shard.file.job, it.index), it.range.end.saturating_sub(it.range.start)))
}

fn with_most(parts: impl Iterator<Item = (usize, u64)>) -> Option<(usize, u64)> {
    let mut sums = BytesByHost::new();
    parts.for_each(|(host, bytes)| *sums.entry(host).or_default() += bytes);
    sums.into_iter().max_by_key(|&(_, bytes)| bytes)
}
