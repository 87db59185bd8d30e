//! Working memory, which is lent by its type and grows to the largest use that it has had.
//!
//! Invariants:
//! - No result depends on what an earlier use left in a room.
//! - A thread keeps only rooms for a tile, a head or an expert chunk. Those for a whole token chunk belong to the process,
//!   so there are only as many as token chunks were ever computed at once.

use std::any::Any;
use std::cell::RefCell;
use std::thread::{self, ThreadId};

use parking_lot::Mutex;

/// Lends `work` a room of the calling thread. A task that preempts another gets a second one.
pub fn with_room<Room: Default + 'static, R>(work: impl FnOnce(&mut Room) -> R) -> R {
    thread_local!(static UNUSED: RefCell<Vec<Box<dyn Any>>> = const { RefCell::new(Vec::new()) });
    let found = UNUSED.with_borrow_mut(|unused| {
        unused.iter().rposition(|room| room.is::<Room>()).and_then(|at| unused.remove(at).downcast().ok())
    });
    let mut room: Box<Room> = found.unwrap_or_default();
    let result = work(&mut room);
    UNUSED.with_borrow_mut(|unused| unused.push(room));
    result
}

/// Those that are not in use, each with the thread that last used it.
static CHUNK_ROOMS: Mutex<Vec<(ThreadId, Box<dyn Any + Send>)>> = Mutex::new(Vec::new());

/// Frees the rooms for whole token chunks that are not in use. A thread's own rooms end with it.
pub fn free_chunk_rooms() {
    CHUNK_ROOMS.lock().clear();
}

/// Lends `work` a room for a whole token chunk, if possible the one that is in the calling thread's cache.
pub fn with_chunk_room<Room: Default + Send + 'static, R>(work: impl FnOnce(&mut Room) -> R) -> R {
    let (me, mut unused) = (thread::current().id(), CHUNK_ROOMS.lock());
    let best = (0..unused.len()).filter(|&at| unused[at].1.is::<Room>()).max_by_key(|&at| unused[at].0 == me);
    let mut room: Box<Room> = best.and_then(|at| unused.remove(at).1.downcast().ok()).unwrap_or_default();
    drop(unused);
    let result = work(&mut room);
    CHUNK_ROOMS.lock().push((me, room));
    result
}
