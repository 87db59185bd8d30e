//! What each host of a new generation is told. Pure.

use std::{collections::BTreeMap, sync::Arc};

use trimtab_checkpoint::files::Peer;
use trimtab_checkpoint::saved::{Chunk, Manifest, Site, copysets, history};
use trimtab_protocol::{Assignment, GenerationId, Head, Source};
use trimtab_train::Pieces;

use crate::inventory::{HostInventory, Inventory};
use crate::jobs::restore::Restored;

/// A host reads at most this many even shares of the state from its own disk, which bounds its memory.
const SHARES_READ_MAX: usize = 2;

/// The assignments by rank. The first `size` of `hosts` train; the rest may be asked to keep copies.
pub(crate) fn assignments(
    restored: &Restored,
    generation: &GenerationId,
    mesh_id: u128,
    hosts: &[&HostInventory],
    size: usize,
) -> Vec<Assignment> {
    let Restored { record, inventory, manifest } = restored;
    let job = &record.submission.job;
    let members: Arc<[Peer]> = hosts[..size].iter().map(|host| host.peer.clone()).collect();
    let sites: Vec<Site<'_>> = hosts.iter().map(|host| Site { domain: &host.domain }).collect();
    let mut sources = sources_by_rank(manifest.as_ref(), &Pieces::of(job), &members, inventory);
    let mut head = record.saved.as_ref().zip(manifest.as_ref()).map(|(saved, manifest)| {
        let open =
            history::still_open(&manifest.records).iter().chain(history::still_open(&manifest.ledgers));
        let open_segments =
            open.map(|segment| (segment.file.clone(), inventory.sources(&segment.file))).collect();
        Head { id: saved.manifest.clone(), manifest: manifest.clone(), open_segments }
    });
    let assign = |(rank, copyset): (usize, Vec<usize>)| Assignment {
        generation: generation.clone(),
        mesh_id,
        job: job.clone(),
        members: members.clone(),
        rank,
        copyset: copyset.into_iter().map(|site| hosts[site].peer.clone()).collect(),
        saved_step: record.saved_step(),
        sources: std::mem::take(&mut sources[rank]),
        head: head.take(),
        times_quarantined: Vec::new(),
        confirm_step: None,
    };
    copysets(&sites, size, job.spec.save.copies).into_iter().enumerate().map(assign).collect()
}

/// Who reads which chunks. A member that has a chunk on its own disk reads it there, and the mesh takes it home:
/// were homes to fetch their chunks, nearly every host would call several that it has never talked to.
fn sources_by_rank(
    manifest: Option<&Manifest>,
    chunks: &Pieces,
    members: &[Peer],
    inventory: &Inventory,
) -> Vec<Vec<Source>> {
    let ranks: BTreeMap<&Peer, usize> = members.iter().zip(0..).collect();
    let reads_max = SHARES_READ_MAX * (chunks.count() as usize).div_ceil(members.len());
    let mut reads = vec![0; members.len()];
    let mut sources: Vec<Vec<Source>> = members.iter().map(|_| Vec::new()).collect();
    for shard in manifest.iter().flat_map(|manifest| &manifest.shards) {
        let holders = inventory.sources(&shard.file);
        let holding: Vec<usize> = holders.iter().filter_map(|holder| ranks.get(holder).copied()).collect();
        let mut by_reader: BTreeMap<usize, Vec<Chunk>> = BTreeMap::new();
        for chunk in &shard.chunks {
            let home = chunks.home(chunk.index, members.len());
            let able = holding.iter().copied().filter(|&rank| reads[rank] < reads_max);
            let reader = able.min_by_key(|&rank| (rank != home, reads[rank])).unwrap_or(home);
            reads[reader] += 1;
            by_reader.entry(reader).or_default().push(chunk.clone());
        }
        for (rank, chunks) in by_reader {
            let mut holders = holders.clone();
            holders.sort_by_key(|holder| *holder != members[rank]);
            sources[rank].push(Source { file: shard.file.clone(), chunks, holders });
        }
    }
    sources
}
