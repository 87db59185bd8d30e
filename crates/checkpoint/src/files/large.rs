//! Files of gigabytes, which hold one large expert each.
//!
//! Invariant: such a file neither keeps the thread that sends heartbeats busy for long, nor shares memory with many others.

use blake3::{Hash, Hasher};

/// Hashing this much takes some milliseconds.
const HASHED_BYTES_AT_ONCE: usize = 32 << 20;
/// What the files in flight may take together, unless a single one is larger.
const IN_FLIGHT_BYTES_MAX: u64 = 1 << 30;

/// How many files of these lengths may be in memory at once, if `most` small ones may.
pub fn files_at_once(most: usize, lengths: impl IntoIterator<Item = u64>) -> usize {
    ((IN_FLIGHT_BYTES_MAX / lengths.into_iter().fold(1, u64::max)) as usize).clamp(1, most)
}

/// Hashes `bytes`, and lets the thread's other tasks run meanwhile.
pub(super) async fn hash(bytes: &[u8]) -> Hash {
    if bytes.len() <= HASHED_BYTES_AT_ONCE {
        return blake3::hash(bytes);
    }
    // A hasher would add two kilobytes to every future that reads a file.
    let mut hasher = Box::new(Hasher::new());
    for piece in bytes.chunks(HASHED_BYTES_AT_ONCE) {
        hasher.update(piece);
        tokio::task::yield_now().await;
    }
    hasher.finalize()
}
