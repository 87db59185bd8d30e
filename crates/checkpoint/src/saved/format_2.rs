//! Manifests as trimtab wrote them before `save.every` and the hosts' own drop logs. They are only ever read.

use blake3::Hash;
use serde::Deserialize;

use super::{Chunk, Manifest, Segment, Shard};
use crate::files::FileIdV2;

#[derive(Deserialize)]
pub(super) struct ManifestV2 {
    numerics: u32,
    fingerprint: Hash,
    step: u64,
    shards: Vec<(FileIdV2, Vec<Chunk>)>,
    records: Vec<(u64, FileIdV2)>,
    drops: Vec<(u64, FileIdV2)>,
    chain: Hash,
    previous: Option<FileIdV2>,
    kept: Vec<FileIdV2>,
}

impl From<ManifestV2> for Manifest {
    fn from(old: ManifestV2) -> Self {
        let segments = |old: Vec<(u64, FileIdV2)>| {
            old.into_iter()
                .map(|(first_step, file)| Segment { first_step, file: file.into(), index: None })
                .collect()
        };
        Self {
            step: old.step,
            shards: old
                .shards
                .into_iter()
                .map(|(file, chunks)| Shard { file: file.into(), chunks })
                .collect(),
            records: segments(old.records),
            drops: segments(old.drops),
            chain: old.chain,
            previous: old.previous.map(Into::into),
            kept: old.kept.into_iter().map(Into::into).collect(),
            ..Self::before_first_step(old.numerics, old.fingerprint)
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::{File, Kind};

    #[test]
    fn a_manifest_that_an_older_version_wrote_is_read() {
        let bytes = bytes::Bytes::from_static(include_bytes!("format_2.manifest"));
        let manifest =
            Manifest::from_file(&File::new("j".parse().unwrap(), 3, 1, Kind::Manifest, bytes)).unwrap();
        assert_eq!(&manifest.digest().to_hex()[..16], "86058bba456eae1a");
        assert_eq!(manifest.earlier().map(|file| file.step).collect::<Vec<_>>(), [1, 2]);
        assert_eq!(
            manifest.history_files().map(|file| file.previous_saved_step()).collect::<Vec<_>>(),
            [1, 2, 1, 2]
        );
    }
}
