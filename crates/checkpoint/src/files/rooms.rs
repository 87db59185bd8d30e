//! The memory in which a host's file service holds files. A large one waits its turn for that, so the service's memory does not
//! grow with the number of its callers, and neither does the number of transfers that share its link.
//!
//! Invariants:
//! - Each use has a room of its own, so that a recovery never waits behind a save.
//! - Whoever has a turn in one room waits for no other, on any host, except to read a file. So no waits form a cycle.
//! - The caller keeps its place only by asking again every second. However many callers vanish, they delay the others once.

use std::sync::Arc;
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, maybe_done};
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::files_at_once;

/// A smaller file needs no turn, which would take longer than sending it.
pub(super) const TURN_BYTES_MIN: u64 = 256 << 10;
/// A caller that has a turn or a place loses it after such a silence.
pub(super) const TURN_SILENCE_MAX: Duration = Duration::from_secs(10);
/// Each room has this part of what the host's job may use, within these bounds. A job leaves a fifth of its machine.
const JOB_MEMORY_ONE_IN: u64 = 32;
const ROOM_BYTES: [u64; 2] = [128 << 20, 1 << 30];
/// So many files fit whatever their length, up to gigabytes. One is then on the disk's way while others are on the link.
const FILES_AT_ONCE_MIN: usize = 3;

/// What a file is in memory for.
#[derive(Clone, Copy, Debug, PartialEq, Serialize, Deserialize)]
pub(super) enum Use {
    Put,
    Copy,
    Replay,
    /// It is read for a generation that waits for it.
    Load,
    /// It is read for any other purpose.
    Read,
}

pub(super) struct Rooms {
    /// By use, with a permit for each byte.
    free: [Arc<Semaphore>; 5],
    room_bytes: u64,
}

/// A file's memory, until this is dropped.
pub(super) type Turn = Option<OwnedSemaphorePermit>;
/// A place in the queue for a turn.
pub(super) type Place = MaybeDone<BoxFuture<'static, Turn>>;

impl Rooms {
    pub fn beside(job_memory_bytes: u64) -> Self {
        let room_bytes = (job_memory_bytes / JOB_MEMORY_ONE_IN).clamp(ROOM_BYTES[0], ROOM_BYTES[1]);
        Self { free: std::array::from_fn(|_| Arc::new(Semaphore::new(room_bytes as usize))), room_bytes }
    }

    /// Turns are given in the order in which these are first polled.
    pub fn turn(&self, used_for: Use, bytes: u64) -> impl Future<Output = Turn> + use<> {
        let charged = bytes.min(self.room_bytes / files_at_once(FILES_AT_ONCE_MIN, [bytes]) as u64);
        let free = self.free[used_for as usize].clone();
        async move {
            if bytes < TURN_BYTES_MIN { None } else { free.acquire_many_owned(charged as u32).await.ok() }
        }
    }

    pub fn place(&self, used_for: Use, bytes: u64) -> Place {
        maybe_done(self.turn(used_for, bytes).boxed())
    }

    /// From now on no read waits. The leader paces those of a host that leaves.
    pub fn admit_all_reads(&self) {
        [Use::Load, Use::Read].into_iter().for_each(|it| self.free[it as usize].close());
    }
}

impl Default for Rooms {
    fn default() -> Self {
        Self::beside(0)
    }
}
