//! Manifests as trimtab wrote them before the gradient log and sealed records. They are only ever read.

use std::collections::BTreeMap;

use blake3::Hash;
use serde::Deserialize;

use super::{Contribution, Manifest, Segment, Shard};
use crate::{HostId, files::FileId};

#[derive(Deserialize)]
pub(super) struct ManifestV3 {
    numerics: u32,
    fingerprint: Hash,
    step: u64,
    shards: Vec<Shard>,
    records: Vec<(u64, FileId)>,
    drops: Vec<(u64, FileId)>,
    chain: Hash,
    previous: Option<FileId>,
    kept: Vec<FileId>,
    contributors: BTreeMap<HostId, Contribution>,
    drop_logs: Vec<Vec<FileId>>,
}

impl From<ManifestV3> for Manifest {
    fn from(old: ManifestV3) -> Self {
        let segments = |old: Vec<(u64, FileId)>| {
            old.into_iter().map(|(first_step, file)| Segment { first_step, file, index: None }).collect()
        };
        Self {
            step: old.step,
            shards: old.shards,
            records: segments(old.records),
            drops: segments(old.drops),
            chain: old.chain,
            previous: old.previous,
            kept: old.kept,
            contributors: old.contributors,
            drop_logs: old.drop_logs,
            ..Self::before_first_step(old.numerics, old.fingerprint)
        }
    }
}
