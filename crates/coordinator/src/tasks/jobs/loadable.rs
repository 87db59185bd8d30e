//! Reads a saved step's manifest, finds out whether the disks have all of that step, and names what they lack.

use bytes::Bytes;
use trimtab_checkpoint::files::{File, FileId, Kind};
use trimtab_checkpoint::saved::{Manifest, Shard};
use trimtab_job::Job;
use trimtab_job::placement::Chunks;
use trimtab_numerics::NUMERICS_VERSION;

use crate::cause::name_some;
use crate::inventory::Inventory;
use crate::tasks::term::Term;

const NAMED_CHUNKS_MAX: usize = 12;

pub(crate) async fn read_manifest(inventory: &Inventory, id: &FileId) -> Result<Manifest, String> {
    Manifest::from_file(&fetch_manifest(inventory, id).await?).map_err(|error| error.to_string())
}

pub(crate) async fn fetch_manifest(inventory: &Inventory, id: &FileId) -> Result<File, String> {
    inventory.fetch(id).await.map_err(|error| match inventory.holders(id).intact.is_empty() {
        true => inventory.describe_missing(id, &describe_file(id)),
        false => format!("the manifest of step {}, and so every expert, is out of reach ({error})", id.step),
    })
}

pub(crate) async fn loadable(
    term: &Term,
    job: &Job,
    id: &FileId,
    inventory: &Inventory,
) -> Result<Manifest, String> {
    let manifest = read_manifest(inventory, id).await?;
    // A job that its guard stops is failed by its driver, which a blocked job never gets.
    if manifest.numerics != NUMERICS_VERSION && job.spec.check_guard().is_ok() {
        return Err(format!(
            "step {} was computed with arithmetic version {} and this trimtab has {NUMERICS_VERSION}, which gives \
             other bits; go on with the older trimtab, or use `trimtab fork {}` to go on with this one",
            id.step, manifest.numerics, id.job
        ));
    }
    check_computed_from(job, &manifest)?;
    with_every_chunk(term, job, manifest, id, inventory).await
}

/// A record that an earlier version wrote has no checksum, so nothing may be trained from it without this check.
pub(crate) fn check_computed_from(job: &Job, manifest: &Manifest) -> Result<(), String> {
    if manifest.fingerprint == job.fingerprint() {
        return Ok(());
    }
    Err(format!(
        "step {} was computed from another job file than the pool's record has, so that record is damaged; `trimtab \
         export` still gives its weights",
        manifest.step
    ))
}

/// The `manifest` with this `id`, if all of its chunks can be read.
pub(crate) async fn with_every_chunk(
    term: &Term,
    job: &Job,
    manifest: Manifest,
    id: &FileId,
    inventory: &Inventory,
) -> Result<Manifest, String> {
    let manifest = prefer_whole_forms(manifest, id, inventory);
    let (mut lost, mut lost_file) = (Vec::new(), None);
    for source in inventory.chunk_sources(&manifest) {
        for extent in source.extents().filter(|extent| inventory.holders(&extent.file).intact.is_empty()) {
            if term.files.fetch_extent(extent).await.is_err() {
                lost.push(source.index);
                lost_file = Some(extent.file.clone());
                break;
            }
        }
    }
    match &lost_file {
        Some(file) => Err(inventory.describe_missing(file, &describe_chunks(job, id.step, lost))),
        None => Ok(manifest),
    }
}

/// The step `id`, read from the whole forms that the repairer has written while its job was at rest.
pub(crate) fn prefer_whole_forms(manifest: Manifest, id: &FileId, inventory: &Inventory) -> Manifest {
    manifest.with_whole_forms(id, |file| !inventory.holders(file).intact.is_empty())
}

/// Reassembles a shard from copies that are each partly damaged, or lists the chunks that are damaged in all.
pub(crate) async fn salvage(inventory: &Inventory, shard: &Shard) -> Result<File, Vec<u32>> {
    let (mut parts, mut lost) = (Vec::<Bytes>::new(), Vec::new());
    for chunk in &shard.chunks {
        match inventory.fetch_part(&shard.file, chunk.range.clone(), chunk.hash).await {
            Ok(bytes) => parts.push(bytes),
            Err(_) => lost.push(chunk.index),
        }
    }
    File::checked(&shard.file, parts.concat().into()).ok_or(lost)
}

/// What a file other than a shard holds, for messages.
pub(crate) fn describe_file(file: &FileId) -> String {
    match file.kind {
        Kind::Manifest => format!("the manifest, and so of every expert, at step {}", file.step),
        Kind::Records => format!("the records of some steps up to step {}", file.step),
        Kind::Drops => format!("the drops of some steps up to step {}", file.step),
        _ => file.to_string(),
    }
}

pub(crate) fn describe_chunks(job: &Job, step: u64, mut lost: Vec<u32>) -> String {
    lost.sort_unstable();
    let chunks = Chunks::of(job);
    format!(
        "{} at step {step}",
        name_some(lost.iter().map(|&chunk| chunks.describe(chunk)), NAMED_CHUNKS_MAX)
    )
}
