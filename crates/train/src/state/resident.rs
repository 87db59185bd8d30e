//! The chunks that a trainer leaves in memory, so that the next generation need not read them from a disk.
//!
//! Invariant: they may be of any step, or damaged. Whoever takes them must check each against the manifest's hash.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use parking_lot::Mutex;

/// Shares one trainer's state between its updates, and outlives it. It is empty during an update.
#[derive(Clone, Default)]
pub struct Resident(Arc<Mutex<BTreeMap<u32, Bytes>>>);

impl Resident {
    /// Removes and returns the chunks, by number.
    pub fn take(&self) -> BTreeMap<u32, Bytes> {
        std::mem::take(&mut self.0.lock())
    }

    /// The chunk with this number, which stays here.
    pub fn get(&self, index: u32) -> Option<Bytes> {
        self.0.lock().get(&index).cloned()
    }

    /// Adds or replaces a chunk.
    pub fn insert(&self, index: u32, chunk: Bytes) {
        self.0.lock().insert(index, chunk);
    }

    pub(super) fn fill(&self, chunks: BTreeMap<u32, Bytes>) {
        *self.0.lock() = chunks;
    }
}
