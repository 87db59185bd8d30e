//! The memory in which a host's file service holds files. A large one waits its turn for that, so the service's memory does not
//! grow with the number of its callers, and neither does the number of transfers that share its link.
//!
//! Invariants:
//! - Each use has a room of its own, so that a recovery never waits behind a save.
//! - In each, every job has a corner of its own, so that another job's slow links cannot stop it.
//! - Whoever has a turn in one room waits for no other, on any host, except to read a file. So no waits form a cycle.
//! - The caller keeps its place only by asking again every second. However many callers vanish, they delay the others once.

use std::collections::BTreeMap;
use std::sync::{Arc, Weak};
use std::time::Duration;

use futures::FutureExt;
use futures::future::{BoxFuture, MaybeDone, OptionFuture, maybe_done};
use parking_lot::Mutex;
use serde::{Deserialize, Serialize};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::files_at_once;
use crate::JobId;

/// A smaller file needs no turn, which would take longer than sending it.
pub(super) const TURN_BYTES_MIN: u64 = 256 << 10;
/// A caller that has a turn or a place loses it after such a silence.
pub(super) const TURN_SILENCE_MAX: Duration = Duration::from_secs(10);
/// Each room has this part of what the host's job may use, within these bounds. A job leaves a fifth of its machine.
const JOB_MEMORY_ONE_IN: u64 = 32;
const ROOM_BYTES: [u64; 2] = [128 << 20, 1 << 30];
/// A corner holds this much, or one longer file.
const CORNER_BYTES: u64 = 16 << 20;
/// So many files of a job fit whatever their length, up to gigabytes. One is then on the disk's way while others are on the link.
const FILES_AT_ONCE_MIN: usize = 3;

/// What a file is in memory for.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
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
    /// Those that are in use.
    corners: Mutex<BTreeMap<(Use, JobId), Weak<Semaphore>>>,
}

/// A file's memory, until this is dropped.
pub(super) type Turn = Option<OwnedSemaphorePermit>;
/// A place in the queue for a turn.
pub(super) type Place = MaybeDone<BoxFuture<'static, Turn>>;

impl Rooms {
    pub fn beside(job_memory_bytes: u64) -> Self {
        let room_bytes = (job_memory_bytes / JOB_MEMORY_ONE_IN).clamp(ROOM_BYTES[0], ROOM_BYTES[1]);
        Self {
            free: std::array::from_fn(|_| Arc::new(Semaphore::new(room_bytes as usize))),
            room_bytes,
            corners: Mutex::default(),
        }
    }

    /// Turns are given in the order in which these are first polled.
    pub fn turn(&self, used_for: Use, job: &JobId, bytes: u64) -> impl Future<Output = Turn> + use<> {
        let in_room = files_at_once(FILES_AT_ONCE_MIN, [bytes]) as u64 - 1;
        // Files of gigabytes come one at a time, whatever their job.
        let corner = (bytes >= TURN_BYTES_MIN && in_room > 0).then(|| self.corner(used_for, job));
        let in_corner = corner.map(|it| it.acquire_many_owned(bytes.min(CORNER_BYTES) as u32));
        let room = self.free[used_for as usize].clone();
        let in_room = room.acquire_many_owned(bytes.min(self.room_bytes / in_room.max(1)) as u32);
        async move {
            tokio::select! {
                biased;
                () = async {}, if bytes < TURN_BYTES_MIN => None,
                Some(turn) = OptionFuture::from(in_corner) => turn.ok(),
                turn = in_room => turn.ok(),
            }
        }
    }

    pub fn place(&self, used_for: Use, job: &JobId, bytes: u64) -> Place {
        maybe_done(self.turn(used_for, job, bytes).boxed())
    }

    fn corner(&self, used_for: Use, job: &JobId) -> Arc<Semaphore> {
        let mut corners = self.corners.lock();
        corners.retain(|_, corner| corner.strong_count() > 0);
        let known = corners.entry((used_for, job.clone())).or_default();
        known.upgrade().unwrap_or_else(|| {
            let corner = Arc::new(Semaphore::new(CORNER_BYTES as usize));
            *known = Arc::downgrade(&corner);
            corner
        })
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
