//! Builds the assignment of each host of a new generation. No I/O.

use std::{collections::BTreeMap, sync::Arc};

use trimtab_checkpoint::JobId;
use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::saved::{Chunk, Shard, copysets, drop_log, history};
use trimtab_protocol::{Assignment, DropLogEnd, GenerationId, Head, HostInfo, LastRank, Source};
use trimtab_train::{HostShape, OwnerHint, Placement};

use crate::jobs::restore::Restored;
use trimtab_recovery::inventory::{HostInventory, Inventory};

/// The assignments by rank. The first of `hosts` are the `trainers`, given with what they did last. The rest may be
/// asked to keep copies.
pub(crate) fn assignments(
    restored: &Restored,
    generation: &GenerationId,
    mesh_id: u128,
    hosts: &[&HostInventory],
    trainers: &[(&HostInfo, Option<&LastRank>)],
) -> Vec<Assignment> {
    let Restored { record, inventory, manifest } = restored;
    let size = trainers.len();
    let job = &record.submission.job;
    let members: Arc<[Peer]> = hosts[..size].iter().map(|host| host.peer.clone()).collect();
    let sites: Vec<&str> = hosts.iter().map(|host| host.domain.as_str()).collect();
    let shards = manifest.as_ref().map_or(&[][..], |manifest| &manifest.shards);
    let hints = owner_hints(&generation.job, trainers, shards, inventory);
    let hint = |chunk| hints.get(&chunk).cloned().unwrap_or_default();
    let placement = Arc::new(Placement::new(job, host_shapes(trainers.iter().map(|&(info, _)| info)), hint));
    let mut sources = sources_by_rank(shards, &placement, &members, inventory);
    let mut head = record.saved.as_ref().zip(manifest.as_ref()).map(|(saved, manifest)| {
        let open = history::still_open(&manifest.records).iter().chain(history::still_open(&manifest.drops));
        let open_segments =
            open.map(|segment| (segment.file.clone(), inventory.sources(&segment.file))).collect();
        Head { id: saved.manifest.clone(), manifest: manifest.clone(), open_segments }
    });
    let drop_log_end = |rank: usize| {
        let log =
            manifest.iter().find_map(|manifest| manifest.drop_logs.get(rank)).map_or(&[][..], Vec::as_slice);
        let open = drop_log::still_open(log).iter().map(|file| (file.clone(), inventory.sources(file)));
        DropLogEnd { bytes: log.iter().map(|file| file.bytes).sum(), open_files: open.collect() }
    };
    let assign = |(rank, copyset): (usize, Vec<usize>)| Assignment {
        generation: generation.clone(),
        mesh_id,
        job: job.clone(),
        members: members.clone(),
        placement: placement.clone(),
        rank,
        copyset: copyset.into_iter().map(|site| hosts[site].peer.clone()).collect(),
        saved_step: record.saved_step(),
        sources: std::mem::take(&mut sources[rank]),
        drop_log: drop_log_end(rank),
        head: head.take(),
        times_quarantined: Vec::new(),
        confirm_step: None,
        reference: record.submission.reference.clone(),
    };
    copysets(&sites, size, job.spec.save.copies).into_iter().enumerate().map(assign).collect()
}

/// What placement needs to know of each host. Hosts share a machine if they listen on the same one, in one failure domain.
pub fn host_shapes<'a>(hosts: impl Iterator<Item = &'a HostInfo>) -> Vec<HostShape> {
    let (mut racks, mut machines) = (BTreeMap::new(), BTreeMap::new());
    let shape = |info: &'a HostInfo| {
        let machine =
            info.peer.address.rsplit_once(':').map_or(&*info.peer.address, |(machine, _port)| machine);
        let (next_rack, next_machine) = (racks.len() as u32, machines.len() as u32);
        HostShape {
            rack: *racks.entry(&info.domain).or_insert(next_rack),
            machine: *machines.entry((&info.domain, machine)).or_insert(next_machine),
            threads: info.threads as u32,
            memory_bytes: info.memory_bytes,
        }
    };
    hosts.map(shape).collect()
}

/// For each chunk, the rank that owned it in the job's latest generation, and the ranks that have it on their disks.
fn owner_hints(
    job: &JobId,
    trainers: &[(&HostInfo, Option<&LastRank>)],
    shards: &[Shard],
    inventory: &Inventory,
) -> BTreeMap<u32, OwnerHint> {
    let mut hints: BTreeMap<u32, OwnerHint> = BTreeMap::new();
    let mut earlier: Vec<(&LastRank, u32)> =
        trainers.iter().zip(0..).filter_map(|(&(_, last), rank)| Some((last?, rank))).collect();
    earlier.retain(|(last, _)| last.generation.job == *job);
    earlier.sort_by_key(|(last, _)| last.generation.number);
    for (last, rank) in earlier {
        last.owned_chunks.iter().for_each(|&chunk| hints.entry(chunk).or_default().last_owner = Some(rank));
    }
    let ranks: BTreeMap<&Peer, u32> = trainers.iter().map(|(info, _)| &info.peer).zip(0..).collect();
    for shard in shards {
        let holders = inventory.sources(&shard.file);
        let on_disk: Vec<u32> = holders.iter().filter_map(|holder| ranks.get(holder).copied()).collect();
        shard
            .chunks
            .iter()
            .for_each(|chunk| hints.entry(chunk.index).or_default().on_disk.clone_from(&on_disk));
    }
    hints
}

/// Each owner reads its own chunks, from its own disk where it can.
fn sources_by_rank(
    shards: &[Shard],
    placement: &Placement,
    members: &[Peer],
    inventory: &Inventory,
) -> Vec<Vec<Source>> {
    let mut sources: Vec<Vec<Source>> = members.iter().map(|_| Vec::new()).collect();
    for shard in shards {
        let mut by_owner: BTreeMap<usize, Vec<Chunk>> = BTreeMap::new();
        for chunk in &shard.chunks {
            let Some(&owner) = placement.owners.get(chunk.index as usize) else { continue };
            by_owner.entry(owner as usize).or_default().push(chunk.clone());
        }
        for (rank, chunks) in by_owner {
            let mut holders = inventory.sources(&shard.file);
            holders.sort_by_key(|holder| *holder != members[rank]);
            sources[rank].push(Source { file: shard.file.clone(), chunks, holders });
        }
    }
    sources
}
