//! Which hosts an inventory of a hand-over waits for.
//!
//! Invariants:
//! - A host that is left out only causes copies that were not needed. It never lets a leaver go.
//! - The first inventory of a notice waits for no straggler. Later ones wait for the leavers, once for each host that may have or
//!   take their files, and for all while copies fail.

use std::collections::BTreeSet;
use std::future::pending;
use std::time::Duration;

use tokio::sync::mpsc::unbounded_channel;
use tokio::time::{Instant, sleep_until};
use trimtab_checkpoint::HostId;

use crate::inventory::Inventory;

/// Stragglers get one part in so many of the time that is left.
const GRACE_DIVISOR: u32 = 32;
/// A leaver gets more, since its partner would otherwise begin to send what both could.
const LEAVERS_GRACE_DIVISOR: u32 = 8;
const GRACE_MIN: Duration = Duration::from_millis(100);
const GRACE_MAX: Duration = Duration::from_secs(1);

/// Lists the `hosts`. Once all of the `awaited`, one of the `leavers` and receivers with room for it have answered, the others get only a little of
/// the time that is `left`.
pub(super) async fn list(
    mut hosts: Inventory,
    leavers: &BTreeSet<HostId>,
    mut awaited: BTreeSet<HostId>,
    left: Option<Duration>,
) -> Inventory {
    let staying = hosts.hosts.iter().filter(|it| it.stays());
    let has_stable_receivers = staying.clone().any(|it| !it.is_spot);
    let receivers = staying.filter(|it| !(has_stable_receivers && it.is_spot));
    let receivers = BTreeSet::from_iter(receivers.map(|it| it.peer.id.clone()));
    awaited.retain(|id| hosts.host(id).is_some());
    let mut silent_leavers = BTreeSet::from_iter(leavers.iter().filter(|id| hosts.host(id).is_some()));
    let ((ended, mut ends), is_cut_short) = (unbounded_channel(), hosts.is_cut_short.clone());
    hosts.ended_listings = Some(ended);
    let cut_short = async {
        let (began_at, Some(left)) = (Instant::now(), left) else { return pending().await };
        let leavers_due_at = began_at + GRACE_MAX.max(left / LEAVERS_GRACE_DIVISOR);
        let (mut due_bytes, mut room_bytes) = (None, None::<u64>);
        loop {
            let is_enough = due_bytes.is_some() && due_bytes <= room_bytes && awaited.is_empty();
            if is_enough && silent_leavers.is_empty() {
                break;
            }
            let (id, bytes) = tokio::select! {
                biased;
                Some(end) = ends.recv() => end,
                () = sleep_until(leavers_due_at), if is_enough => break,
                else => break,
            };
            match bytes {
                Some((_, stored_bytes)) if leavers.contains(&id) => {
                    due_bytes = due_bytes.max(Some(stored_bytes))
                }
                Some((free_bytes, _)) if receivers.contains(&id) => {
                    room_bytes = Some(room_bytes.unwrap_or(0).saturating_add(free_bytes));
                }
                _ => {}
            }
            silent_leavers.remove(&id);
            awaited.remove(&id);
        }
        sleep_until(
            began_at
                + (left / GRACE_DIVISOR)
                    .max(2 * began_at.elapsed())
                    .clamp(GRACE_MIN, began_at.elapsed() + GRACE_MAX),
        )
        .await;
        is_cut_short.cancel();
        pending().await
    };
    tokio::select! {
        biased;
        inventory = hosts.fill(None, |id| leavers.contains(id), true, false) => inventory,
        never = cut_short => never,
    }
}
