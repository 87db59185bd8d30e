//! A small cache of history segments.

use std::collections::VecDeque;

use parking_lot::Mutex;
use trimtab_checkpoint::files::{File, FileId};
use trimtab_checkpoint::saved::history;

const CACHED_BYTES_MAX: u64 = 4 * history::SEGMENT_BYTES_MAX;
const CACHED_SEGMENTS_MAX: usize = 64;

/// The segments read last, since clients page through them.
#[derive(Default)]
pub(crate) struct SegmentCache(Mutex<VecDeque<File>>);

impl SegmentCache {
    pub fn get(&self, id: &FileId) -> Option<File> {
        self.0.lock().iter().find(|file| file.id() == id).cloned()
    }

    pub fn insert(&self, file: File) {
        let mut files = self.0.lock();
        files.push_back(file);
        while files.len() > CACHED_SEGMENTS_MAX
            || files.iter().map(|file| file.id().bytes).sum::<u64>() > CACHED_BYTES_MAX
        {
            files.pop_front();
        }
    }
}
