//! Taking saved pieces from the ranks that read them to the ranks that need them, over the mesh's own links.

use std::collections::BTreeMap;

use bytes::Bytes;
use trimtab_collectives::Lane;
use trimtab_job::Job;

use super::TrainError;
use super::pieces::{Piece, Pieces};
use super::state::missing;

/// Returns this rank's experts, and all the dense and controller pieces.
pub(super) async fn deal(
    job: &Job,
    lane: &mut Lane,
    read: Vec<(u32, Bytes)>,
) -> Result<BTreeMap<u32, Bytes>, TrainError> {
    let (pieces, rank, hosts) = (Pieces::of(job), lane.rank(), lane.size());
    let (mut by_home, mut replicated) = (vec![Vec::new(); hosts], Vec::new());
    for (number, bytes) in read {
        match pieces.get(number) {
            Some(Piece::Expert { .. }) => by_home[pieces.home(number, hosts)].push((number, bytes)),
            _ => replicated.push((number, bytes)),
        }
    }
    let mut saved = BTreeMap::from_iter(std::mem::take(&mut by_home[rank]));
    let experts = lane.all_to_all(by_home.into_iter().map(encode).collect()).await?;
    let replicated = lane.all_gather(encode(replicated)).await?;
    for (sender, parcel) in experts.iter().enumerate().chain(replicated.iter().enumerate()) {
        let unreadable = |_| TrainError::Refused(format!("rank {sender} sent pieces that cannot be read"));
        let parts: Vec<(u32, &[u8])> = postcard::from_bytes(parcel).map_err(unreadable)?;
        saved.extend(parts.into_iter().map(|(number, bytes)| (number, parcel.slice_ref(bytes))));
    }
    match pieces.at(rank, hosts).find(|(number, _)| !saved.contains_key(number)) {
        Some((number, _)) => Err(missing(&pieces, number)),
        None => Ok(saved),
    }
}

fn encode(pieces: Vec<(u32, Bytes)>) -> Bytes {
    postcard::to_stdvec(&pieces).expect("bytes always encode").into()
}
