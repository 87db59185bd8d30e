//! The gradient log: a step's state as each chunk's newest snapshot, followed by the gradients that were applied since.
//!
//! Invariants:
//! - A chunk's snapshot is in the newest shard that lists it. The entries that count are those in files of later steps.
//! - A manifest names a file only while some chunk needs it.
//! - The *whole* form of a logged chunk is a shard that holds it alone. Its name follows from the manifest, so any host
//!   can write it later by replay, and the manifest need not change.

use std::collections::BTreeMap;

use blake3::Hash;
use serde::{Deserialize, Serialize};

use super::{Chunk, Manifest, Shard};
use crate::files::{Extent, FileId, Kind, Peer, Source};

/// What a step has beside its shards. It is empty if they hold every chunk as it was after that step.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct GradientLog {
    /// Oldest first. Each of their "chunks" is one chunk's gradients since the previous saved step.
    pub files: Vec<Shard>,
    /// The hash of every chunk after the step, by number.
    pub hashes: Vec<Hash>,
}

impl Manifest {
    /// The shards, and then the files of the log.
    pub fn state(&self) -> impl Iterator<Item = &Shard> {
        self.shards.iter().chain(&self.log.files)
    }

    /// Moves the state on by the files that the hosts have `written`, after which the chunks have these `hashes`.
    pub fn advance(&mut self, written: Vec<Shard>, hashes: Vec<Hash>) {
        let (log, shards): (Vec<_>, Vec<_>) =
            written.into_iter().partition(|it| it.file.kind == Kind::Gradients);
        self.shards.extend(shards);
        self.log.files.extend(log);
        self.log.hashes = hashes;
        self.drop_superseded_files();
    }

    /// Where to read each chunk that is `wanted`, in order of number.
    pub fn sources(
        &self,
        wanted: impl Fn(u32) -> bool,
        holders: impl Fn(&FileId) -> Vec<Peer>,
    ) -> Vec<Source> {
        let mut sources: BTreeMap<u32, Source> = BTreeMap::new();
        for Shard { file, chunks } in self.state() {
            let mut found = None;
            for &Chunk { index, ref range, hash } in chunks.iter().filter(|chunk| wanted(chunk.index)) {
                let earlier = sources.get_mut(&index);
                if earlier.as_ref().is_some_and(|source| source.snapshot.file.step >= file.step) {
                    continue;
                }
                let holders = found.get_or_insert_with(|| holders(file)).clone();
                let extent = Extent { file: file.clone(), range: range.clone(), hash, holders };
                if file.kind == Kind::Shard {
                    let hash = self.log.hashes.get(index as usize).copied().unwrap_or(hash);
                    sources.insert(index, Source { index, hash, snapshot: extent, log: Vec::new() });
                } else if let Some(source) = earlier {
                    source.log.push(extent);
                }
            }
        }
        sources.into_values().collect()
    }

    /// The whole form of each chunk that has entries in the log. `id` is this manifest's name.
    pub fn whole_forms(&self, id: &FileId) -> Vec<Shard> {
        if self.log.files.is_empty() {
            return Vec::new();
        }
        let whole = |Source { index, hash, snapshot, .. }| {
            let bytes = snapshot.range.end - snapshot.range.start;
            Shard {
                file: id.sibling(Kind::Shard, bytes, hash),
                chunks: vec![Chunk { index, range: 0..bytes, hash }],
            }
        };
        self.sources(|_| true, |_| Vec::new())
            .into_iter()
            .filter(|it| !it.log.is_empty())
            .map(whole)
            .collect()
    }

    /// The same step, with the whole form in place of each log where that form `exists`.
    pub fn with_whole_forms(mut self, id: &FileId, exists: impl Fn(&FileId) -> bool) -> Self {
        let whole: Vec<Shard> =
            self.whole_forms(id).into_iter().filter(|shard| exists(&shard.file)).collect();
        if !whole.is_empty() {
            self.shards.extend(whole);
            self.drop_superseded_files();
        }
        self
    }

    fn drop_superseded_files(&mut self) {
        let mut snapshot_steps: BTreeMap<u32, u64> = BTreeMap::new();
        for shard in &self.shards {
            for chunk in &shard.chunks {
                let step = snapshot_steps.entry(chunk.index).or_default();
                *step = shard.file.step.max(*step);
            }
        }
        let oldest =
            |shard: &Shard| shard.chunks.iter().map(|chunk| snapshot_steps.get(&chunk.index).copied()).min();
        self.shards.retain(|shard| oldest(shard) == Some(Some(shard.file.step)));
        self.log.files.retain(|entries| oldest(entries) < Some(Some(entries.file.step)));
        if self.log.files.is_empty() {
            self.log.hashes.clear();
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::File;
    use crate::saved::{pack_shards, state_digest};

    fn content(index: u32, step: u64) -> bytes::Bytes {
        format!("chunk {index} after step {step}").into()
    }

    fn hashes(step: u64) -> Vec<Hash> {
        (0..3).map(|index| blake3::hash(&content(index, step))).collect()
    }

    /// A step of three chunks, each of which gets an entry. Those in `snapshots` get one shard together.
    fn advance(manifest: &mut Manifest, snapshots: &[u32]) {
        manifest.step += 1;
        let step = manifest.step;
        let pack = |kind, indices: &[u32]| {
            let chunks =
                indices.iter().map(|&index| (index, content(index, step), hashes(step)[index as usize]));
            let to_file = |bytes| File::new("j".parse().unwrap(), step, 1, kind, bytes);
            Vec::from_iter(pack_shards(chunks.collect(), to_file).map(|packed| packed.unwrap().0))
        };
        manifest.advance(
            [pack(Kind::Gradients, &[0, 1, 2]), pack(Kind::Shard, snapshots)].concat(),
            hashes(step),
        );
        assert_eq!(manifest.digest(), state_digest(step, (0..).zip(hashes(step))));
    }

    fn steps_read(manifest: &Manifest) -> Vec<Vec<u64>> {
        let sources = manifest.sources(|_| true, |_| Vec::new());
        assert!(sources.iter().map(|source| source.hash).eq(hashes(manifest.step)));
        sources.iter().map(|source| source.extents().map(|extent| extent.file.step).collect()).collect()
    }

    fn after(snapshots: &[&[u32]]) -> Manifest {
        let mut manifest = Manifest::before_first_step(0, blake3::hash(b""));
        snapshots.iter().for_each(|snapshots| advance(&mut manifest, snapshots));
        manifest
    }

    #[test]
    fn a_file_stays_until_the_last_of_its_chunks_has_a_newer_snapshot() {
        let steps_named = |manifest: &Manifest| Vec::from_iter(manifest.shard_files().map(|file| file.step));
        let mut manifest = after(&[&[0, 1, 2], &[0], &[1]]);
        assert_eq!(steps_read(&manifest), [&[2, 3][..], &[3], &[1, 2, 3]]);
        assert_eq!(steps_named(&manifest), [1, 2, 3, 2, 3]);
        advance(&mut manifest, &[2]);
        assert_eq!(steps_named(&manifest), [2, 3, 4, 3, 4]);
        advance(&mut manifest, &[0, 1, 2]);
        assert_eq!((steps_named(&manifest), manifest.log), (vec![5], GradientLog::default()));
    }

    #[test]
    fn whole_forms_have_the_names_of_their_content_and_leave_the_digest_alone() {
        let manifest = after(&[&[0, 1, 2], &[0], &[1]]);
        let id = manifest.to_file("j".parse().unwrap(), 1).id().clone();
        let whole = manifest.whole_forms(&id);
        assert_eq!(whole.len(), 2);
        assert!(File::checked(&whole[1].file, content(2, 3)).is_some());

        let partly = manifest.clone().with_whole_forms(&id, |file| *file == whole[1].file);
        assert_eq!(steps_read(&partly), [&[2, 3][..], &[3], &[3]]);
        let wholly = partly.with_whole_forms(&id, |_| true);
        assert_eq!((wholly.digest(), wholly.log), (manifest.digest(), GradientLog::default()));
    }
}
