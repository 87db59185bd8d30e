//! Manifests of earlier formats. A manifest is named by its hash, so it is converted whenever it is read, and never rewritten.

use std::collections::BTreeMap;

use blake3::Hash;
use serde::Deserialize;

use super::{Chunk, Contribution, Manifest, Segment, Shard};
use crate::HostId;
use crate::files::{FileId, FileIdV2};

/// The manifest whose `bytes` follow the number `format`.
pub(super) fn decode(format: u32, bytes: &[u8]) -> Option<Manifest> {
    match format {
        2 => postcard::from_bytes::<FirstFields<FileIdV2>>(bytes).ok().map(Manifest::from),
        3 => {
            let ManifestV3 { first, contributors, drop_logs } = postcard::from_bytes(bytes).ok()?;
            Some(Manifest { contributors, drop_logs, ..first.into() })
        }
        // It lacks only some fields at the end. A zero encodes each as empty, and zeros that are left over are not read.
        4 => postcard::from_bytes(&[bytes, &[0; 16]].concat()).ok(),
        _ => None,
    }
}

/// All of format 2, and the beginning of format 3.
#[derive(Deserialize)]
struct FirstFields<Id> {
    numerics: u32,
    fingerprint: Hash,
    step: u64,
    shards: Vec<(Id, Vec<Chunk>)>,
    records: Vec<(u64, Id)>,
    drops: Vec<(u64, Id)>,
    chain: Hash,
    previous: Option<Id>,
    kept: Vec<Id>,
}

#[derive(Deserialize)]
struct ManifestV3 {
    first: FirstFields<FileId>,
    contributors: BTreeMap<HostId, Contribution>,
    drop_logs: Vec<Vec<FileId>>,
}

impl<Id: Into<FileId>> From<FirstFields<Id>> for Manifest {
    fn from(old: FirstFields<Id>) -> Self {
        let segment = |(first_step, file): (u64, Id)| Segment { first_step, file: file.into(), index: None };
        Self {
            step: old.step,
            shards: old
                .shards
                .into_iter()
                .map(|(file, chunks)| Shard { file: file.into(), chunks })
                .collect(),
            records: old.records.into_iter().map(segment).collect(),
            drops: old.drops.into_iter().map(segment).collect(),
            chain: old.chain,
            previous: old.previous.map(Id::into),
            kept: old.kept.into_iter().map(Id::into).collect(),
            ..Self::before_first_step(old.numerics, old.fingerprint)
        }
    }
}
