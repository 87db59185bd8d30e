//! Fits a generation into the room that admission has asked of the stable hosts. No I/O.
//!
//! That is a sum over their disks, and has each file on them once.
//!
//! Invariants:
//! - On tight disks each stable host gets a part of the new files that matches its room, however few the trainers are.
//! - What is saved already is then never stored anew. Its files stay on the hosts that have them, and are copied to those that
//!   lack them. The repairer can remove a surplus copy at once, but a second form of the step only after two more commits.

use std::cmp::Reverse;
use std::collections::{BTreeMap, BTreeSet};

use trimtab_checkpoint::files::{FileId, Source};
use trimtab_checkpoint::saved::{Chunk, Shard, Site, Spread};
use trimtab_job::placement::SavePlan;

use crate::inventory::HostInventory;
use trimtab_replication::disks::Disks;
use trimtab_replication::routes::bundles;

/// Whether some stable site lacks the room for all that the `copysets` may bring it, beside what it has.
pub(super) fn is_tight(
    copysets: &[Vec<Vec<usize>>],
    plan: SavePlan,
    sites: &[Site<'_>],
    room_bytes: &[u64],
) -> bool {
    let mut loads = vec![0; sites.len()];
    copysets.iter().flatten().flatten().for_each(|&site| loads[site] += 1);
    let bytes = (plan.held_bytes() + plan.frozen_bytes) / plan.copysets as u64;
    (0..sites.len()).any(|site| !sites[site].is_spot && loads[site] * bytes > room_bytes[site])
}

/// Changes the stable partners in each member's `copysets`, so that their loads match their `room_bytes`. No set gets less safe.
pub(super) fn deal_by_room(
    copysets: &mut [Vec<Vec<usize>>],
    sites: &[Site<'_>],
    room_bytes: &[u64],
    copies: usize,
) {
    let stable = Vec::from_iter((0..sites.len()).filter(|&site| !sites[site].is_spot));
    let spread = |set: &[usize]| Spread::of(set.iter().map(|&site| sites[site]), copies);
    let mut loads = vec![0_u32; sites.len()];
    // A member with few chunks uses only its first sets, so each round is level by itself.
    for round in 0..copysets[0].len() {
        copysets.iter().for_each(|sets| loads[sets[round][0]] += 1);
        for set in copysets.iter_mut().map(|sets| &mut sets[round]) {
            for place in Vec::from_iter((1..set.len()).filter(|&place| !sites[set[place]].is_spot)) {
                let fullness = |site: usize| f64::from(2 * loads[site] + 1) / room_bytes[site] as f64;
                let (mut changed, planned) = (set.clone(), spread(set));
                for &site in &stable {
                    changed[place] = site;
                    if !set.contains(&site)
                        && fullness(site) < fullness(set[place])
                        && spread(&changed).covers(&planned)
                    {
                        set[place] = site;
                    }
                }
                loads[set[place]] += 1;
            }
        }
    }
}

/// By chunk, which of the `hosts`, whose `disks` these are, are to have the files of the `sources`. That must not depend on a
/// chunk's owner, or a file would be copied for each of its chunks. A chunk stays only on the disks where it `may_stay`.
pub(super) fn holders_by_chunk<'a>(
    sources: &[Source],
    hosts: &[&'a HostInventory],
    mut disks: Disks<'_>,
    copies: usize,
    may_stay: impl Fn(u32, usize) -> bool,
) -> BTreeMap<u32, Vec<&'a HostInventory>> {
    let disk_of = BTreeMap::from_iter(hosts.iter().map(|host| &host.peer).zip(0..));
    let mut files = BTreeMap::<&FileId, (Shard, BTreeSet<usize>)>::new();
    for (index, extent) in sources.iter().flat_map(|it| it.extents().map(|extent| (it.index, extent))) {
        let (shard, _) = files.entry(&extent.file).or_insert_with(|| {
            let having = extent.holders.iter().filter_map(|peer| disk_of.get(peer).copied());
            (Shard { file: extent.file.clone(), chunks: Vec::new() }, having.collect())
        });
        shard.chunks.push(Chunk { index, range: extent.range.clone(), hash: extent.hash });
    }
    let (files, mut holders) = (Vec::from_iter(files.into_values()), BTreeMap::new());
    for bundle in bundles(files.iter().map(|(shard, _)| (&[][..], Some(shard)))) {
        let bundle = Vec::from_iter(bundle.into_iter().map(|index| &files[index]));
        let chunks = BTreeSet::from_iter(bundle.iter().flat_map(|(it, _)| &it.chunks).map(|it| it.index));
        let bytes: u64 = bundle.iter().map(|(shard, _)| shard.file.bytes).sum();
        let mut held_bytes = BTreeMap::<usize, u64>::new();
        for (shard, having) in &bundle {
            having.iter().for_each(|&disk| *held_bytes.entry(disk).or_default() += shard.file.bytes);
        }
        let lacking_bytes = |disk: usize| bytes - held_bytes.get(&disk).unwrap_or(&0);
        let mut having = Vec::from_iter(held_bytes.keys().copied());
        having.retain(|&disk| lacking_bytes(disk) == 0 && chunks.iter().all(|&it| may_stay(it, disk)));
        let mut chosen = disks.keepers(&having, copies);
        let first = chosen.first().copied().unwrap_or(0);
        let mut others = Vec::from_iter((first..hosts.len()).chain(0..first));
        others.retain(|disk| disks.all[*disk].is_open && !chosen.contains(disk));
        others.sort_by_key(|&disk| {
            let (lacking_bytes, is_crowded) = (lacking_bytes(disk), disks.is_crowded(disk));
            let room_bytes = disks.all[disk].room_bytes;
            (room_bytes < lacking_bytes, lacking_bytes, is_crowded.then_some(Reverse(room_bytes)))
        });
        chosen.extend(disks.targets(&chosen, &others, copies));
        if let Some((from, to)) = disks.relief(&chosen, copies, bytes) {
            chosen.retain(|&disk| disk != from);
            chosen.push(to);
        }
        held_bytes.iter().for_each(|(&disk, &bytes)| disks.remove(disk, bytes));
        chosen.iter().for_each(|&disk| disks.add(disk, bytes));
        let chosen = Vec::from_iter(chosen.into_iter().map(|disk| hosts[disk]));
        holders.extend(chunks.into_iter().map(|chunk| (chunk, chosen.clone())));
    }
    holders
}

#[cfg(test)]
mod tests {
    use trimtab_checkpoint::saved::scattered_copysets;

    use super::*;

    #[test]
    fn stable_hosts_get_parts_that_match_their_room() {
        let site = |(domain, index)| Site { domain, is_spot: index < 2 };
        let sites = Vec::from_iter(["a", "b", "c", "d", "e"].into_iter().zip(0..).map(site));
        let mut copysets = scattered_copysets(&sites, 2, 2, 8);
        deal_by_room(&mut copysets, &sites, &[0, 0, 100, 300, 0], 2);
        let load = |site| copysets.iter().flatten().filter(|set| set.contains(&site)).count();
        assert_eq!([0, 1, 2, 3, 4].map(load), [8, 8, 4, 12, 0]);
    }
}
