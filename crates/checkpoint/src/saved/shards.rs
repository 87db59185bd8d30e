//! Packing one host's checkpoint chunks into shard files.
//!
//! Invariants:
//! - A shard is made only when it is taken, and its chunks are then released. So a state of any size is saved in
//!   the memory of a few shards, and the trainer gets its buffers back as early as possible.
//! - Every chunk of a shard matches the hash that it was handed over with. That is checked after the file has got
//!   its own hash, so a bit that flips at any time fails one of the two.

use blake3::Hash;
use bytes::Bytes;

use super::{Chunk, Shard};
use crate::files::File;

/// Small enough that hashing or repairing one shard holds nothing else up for long. A larger chunk gets a shard
/// to itself, and is not copied.
pub const SHARD_BYTES_TARGET: usize = 16 << 20;

/// A chunk's index, its bytes, and the BLAKE3 hash that they had when the trainer last checked them.
pub type HashedChunk = (u32, Bytes, Hash);

/// The chunk with this index changed in memory after it was hashed.
#[derive(Debug, PartialEq, Eq)]
pub struct ChangedChunk(pub u32);

/// Packs `chunks` into shards, in order. `to_file` names a shard's content.
pub fn pack_shards(
    chunks: Vec<HashedChunk>,
    to_file: impl Fn(Bytes) -> File,
) -> impl Iterator<Item = Result<(Shard, File), ChangedChunk>> {
    let mut rest = chunks.into_iter().peekable();
    std::iter::from_fn(move || {
        let (mut chunks, mut parts, mut end) = (Vec::new(), Vec::new(), 0);
        while let Some((index, bytes, hash)) =
            rest.next_if(|(_, bytes, _)| parts.is_empty() || end + bytes.len() <= SHARD_BYTES_TARGET)
        {
            chunks.push(Chunk { index, range: end as u64..(end + bytes.len()) as u64, hash });
            end += bytes.len();
            parts.push(bytes);
        }
        let content = match &parts[..] {
            [] => return None,
            [alone] if alone.len() > SHARD_BYTES_TARGET => alone.clone(),
            _ => parts.concat().into(),
        };
        let file = to_file(content);
        let has_changed = |chunk: &&Chunk| {
            blake3::hash(&file.bytes()[chunk.range.start as usize..chunk.range.end as usize]) != chunk.hash
        };
        Some(match chunks.iter().find(has_changed) {
            Some(changed) => Err(ChangedChunk(changed.index)),
            None => Ok((Shard { file: file.id().clone(), chunks }, file)),
        })
    })
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::files::Kind;

    fn chunks(lengths: &[usize]) -> Vec<HashedChunk> {
        let chunk = |(index, &length): (u32, &usize)| {
            let bytes = Bytes::from(vec![index as u8; length]);
            (index, bytes.clone(), blake3::hash(&bytes))
        };
        (0..).zip(lengths).map(chunk).collect()
    }

    fn to_file(content: Bytes) -> File {
        File::new("j".parse().unwrap(), 3, 1, Kind::Shard, content)
    }

    #[test]
    fn chunks_are_released_shard_by_shard() {
        let half = SHARD_BYTES_TARGET / 2;
        let chunks = chunks(&[half, half, 1, 3 * half, 0, 7]);
        let held: Vec<Bytes> = chunks.iter().map(|(_, bytes, _)| bytes.clone()).collect();
        let mut shards = pack_shards(chunks, to_file).map(Result::unwrap);
        let (first, _being_written) = shards.next().unwrap();
        assert_eq!([0, 1, 2, 5].map(|index| held[index].is_unique()), [true, true, false, false]);

        let indices = |shard: Shard| shard.chunks.iter().map(|chunk| chunk.index).collect::<Vec<_>>();
        let packed: Vec<_> = [first].into_iter().chain(shards.map(|(shard, _)| shard)).map(indices).collect();
        assert_eq!(packed, [&[0, 1][..], &[2], &[3], &[4, 5]]);
    }

    #[test]
    fn a_chunk_that_no_longer_matches_its_hash_is_refused() {
        let mut chunks = chunks(&[5, 5]);
        chunks[1].1 = Bytes::from_static(&[1, 1, 3, 1, 1]);
        assert_eq!(pack_shards(chunks, to_file).next().unwrap().err(), Some(ChangedChunk(1)));
    }
}
