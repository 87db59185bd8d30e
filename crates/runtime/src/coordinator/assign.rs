//! What each host of a new epoch is told. Pure.

use std::{collections::BTreeMap, sync::Arc};

use trimtab_store::{
    files::Peer,
    saved::{Manifest, Piece, Site, copysets, history},
};

use super::{
    restore::Restored,
    survey::{Survey, Surveyed},
};
use crate::{
    protocol::{Assignment, EpochId, Head, Source},
    train::Pieces,
};

/// The assignments by rank. The first `size` of `hosts` train; the rest may be asked to keep copies.
pub(super) fn assignments(
    restored: &Restored,
    epoch: &EpochId,
    mesh_id: u128,
    hosts: &[&Surveyed],
    size: usize,
) -> Vec<Assignment> {
    let Restored { record, survey, manifest } = restored;
    let job = &record.card.job;
    let members: Arc<[Peer]> = hosts[..size].iter().map(|host| host.peer.clone()).collect();
    let sites: Vec<Site<'_>> = hosts.iter().map(|host| Site { domain: &host.domain }).collect();
    let mut sources = sources_by_rank(manifest.as_ref(), &Pieces::of(job), &members, survey);
    let mut head = record.saved.as_ref().zip(manifest.as_ref()).map(|(saved, manifest)| {
        let open =
            history::still_open(&manifest.records).iter().chain(history::still_open(&manifest.ledgers));
        let open_segments =
            open.map(|segment| (segment.file.clone(), survey.sources(&segment.file))).collect();
        Head { id: saved.manifest.clone(), manifest: manifest.clone(), open_segments }
    });
    let assign = |(rank, copyset): (usize, Vec<usize>)| Assignment {
        epoch: epoch.clone(),
        mesh_id,
        job: job.clone(),
        members: members.clone(),
        rank,
        copyset: copyset.into_iter().map(|site| hosts[site].peer.clone()).collect(),
        saved_step: record.saved_step(),
        sources: std::mem::take(&mut sources[rank]),
        head: head.take(),
    };
    copysets(&sites, size, job.spec.save.copies).into_iter().enumerate().map(assign).collect()
}

fn sources_by_rank(
    manifest: Option<&Manifest>,
    pieces: &Pieces,
    members: &[Peer],
    survey: &Survey,
) -> Vec<Vec<Source>> {
    let mut sources: Vec<Vec<Source>> = members.iter().map(|_| Vec::new()).collect();
    for shard in manifest.iter().flat_map(|manifest| &manifest.shards) {
        let mut by_home: BTreeMap<usize, Vec<Piece>> = BTreeMap::new();
        for piece in &shard.pieces {
            by_home.entry(pieces.home(piece.index, members.len())).or_default().push(piece.clone());
        }
        for (rank, pieces) in by_home {
            let mut holders = survey.sources(&shard.file);
            holders.sort_by_key(|holder| *holder != members[rank]);
            sources[rank].push(Source { file: shard.file.clone(), pieces, holders });
        }
    }
    sources
}
