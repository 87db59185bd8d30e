//! Keeps the last step that spanned two racks, for as long as the saved step does not.
//!
//! A pool of two racks goes on in one while the other is away. When that returns, its old files are all that would outlast the first.
//!
//! Invariant: once all hosts answer, at most one such step is kept for a job. None is if the saved step needs the room.

use trimtab_checkpoint::files::{FileId, Kind};
use trimtab_checkpoint::saved::Manifest;

use crate::inventory::Inventory;
use crate::tasks::jobs::loadable::read_manifest;

/// A rack has the step that was saved when it went, the one before, and perhaps one that it had just written.
const CANDIDATES_MAX: usize = 3;

/// The files of that step, if all copies of some part of the `saved` one share a rack.
pub(super) async fn last_step(inventory: &Inventory, id: &FileId, saved: &Manifest) -> Vec<FileId> {
    let only_rack = |file: &FileId| {
        let racks =
            Vec::from_iter(inventory.holders(file).intact.into_iter().map(|it| &inventory.hosts[it].domain));
        (racks.len() > 1 && racks.iter().all(|rack| *rack == racks[0])).then(|| racks[0])
    };
    let exposed = Vec::from_iter(saved.shard_files().chain([id]).filter(|file| only_rack(file).is_some()));
    let Some(rack) = exposed.first().and_then(|file| only_rack(file)) else { return Vec::new() };
    let elsewhere = |host: &usize| inventory.hosts[*host].domain != *rack && !inventory.hosts[*host].draining;
    let room_bytes: u64 =
        (0..inventory.hosts.len()).filter(elsewhere).map(|host| inventory.room_bytes(host)).sum();
    if room_bytes < exposed.iter().map(|file| file.bytes).sum() {
        return Vec::new();
    }
    let is_elsewhere = |file: &FileId| inventory.holders(file).intact.iter().any(elsewhere);
    if !inventory.is_complete() {
        // A host that is away may have the rest of any step.
        return inventory
            .files(&id.job)
            .filter(|it| it.kind != Kind::Submission && is_elsewhere(it))
            .cloned()
            .collect();
    }
    let earlier = inventory.files(&id.job).rev().filter(|it| it.kind == Kind::Manifest && it.step < id.step);
    for name in Vec::from_iter(earlier.filter(|it| is_elsewhere(it)).take(CANDIDATES_MAX)) {
        let read = read_manifest(inventory, name).await.ok();
        if let Some(manifest) = read.filter(|it| it.shard_files().all(is_elsewhere)) {
            return manifest.files().chain([name]).cloned().collect();
        }
    }
    Vec::new()
}
