//! The capacity leader of a layer, which counts the demand of all partitions in the order of their microbatches.

use futures::future::try_join_all;
use trimtab_balance::Overflow;
use trimtab_job::BatchLayout;

use crate::TrainError;
use crate::batch::Batch;
use crate::context::Context;
use crate::dealing::{Entry, STEWARD};
use crate::exec::{Address, Place, decode, encode};

/// Counts the demand in the layers whose capacity leader this host is.
pub(crate) async fn lead_capacity(batch: &Batch<'_>) -> Result<(), TrainError> {
    let layers = (0..batch.context.model().moe_layers()).filter(|_| shares_capacity(batch));
    let led = layers.filter(|&layer| batch.capacity_leader(layer) == batch.context.rank);
    try_join_all(led.map(|layer| share_capacity(batch, layer))).await.map(drop)
}

/// Whether partitions draw on one capacity, and so must wait for each other's counts.
pub(crate) fn shares_capacity(batch: &Batch) -> bool {
    batch.layout.partitions > 1 && batch.capacity < u64::MAX
}

/// Whether a microbatch cannot be routed until `other` has been.
pub(crate) fn waits_for(batch: &Batch, microbatch: usize, other: usize) -> bool {
    microbatch > other
        && (shares_capacity(batch)
            || batch.layout.partition_of(microbatch) == batch.layout.partition_of(other))
}

/// Whether applying the capacity would make one replica group wait for another.
pub(crate) fn waits_for_other_groups(context: &Context, layout: &BatchLayout) -> bool {
    layout.partitions > 1 && context.placement.parallelism.groups.len() > 1
}

/// Tells each microbatch how much room the earlier ones have left in each expert.
///
/// A microbatch that would fit even if every token that is still uncounted chose the fullest expert is told so at once, and can
/// then overtake a late one. Among several groups it waits, since their lots rely on the order.
async fn share_capacity(batch: &Batch<'_>, layer: usize) -> Result<(), TrainError> {
    let mut room_e = vec![batch.capacity; batch.context.model().experts];
    let (layout, may_overtake) = (&batch.layout, !waits_for_other_groups(batch.context, &batch.layout));
    let tokens = |microbatch| (layout.sequences_in(microbatch) * layout.seq_len) as u64;
    let (mut untold, mut uncounted_tokens) = ((0..layout.microbatches).peekable(), 0);
    for microbatch in 0..layout.microbatches {
        let at = Place { microbatch, layer };
        let count = async {
            let least_room = room_e.iter().copied().min().filter(|_| may_overtake).unwrap_or(0);
            while let Some(next) =
                untold.next_if(|&it| it == microbatch || uncounted_tokens + tokens(it) <= least_room)
            {
                uncounted_tokens += tokens(next);
                if !batch.carried.done.microbatches.contains(&next) {
                    tell_room(batch, Place { microbatch: next, layer }, &room_e)?;
                }
            }
            let mut demand_e = demand(batch, at, false).await?;
            if needs_rerouting(batch, &demand_e, &room_e) {
                demand_e = demand(batch, at, true).await?;
            }
            room_e.iter_mut().zip(demand_e).for_each(|(room, demand)| *room = room.saturating_sub(demand));
            uncounted_tokens -= tokens(microbatch);
            Ok(())
        };
        batch.lot.unless_blocked(batch, microbatch, count).await?;
    }
    Ok(())
}

async fn demand(batch: &Batch<'_>, at: Place, is_rerouted: bool) -> Result<Vec<u64>, TrainError> {
    match batch.dealing {
        Some(dealing) => decode(STEWARD, &dealing.book.read(at, Entry::Demand { is_rerouted }).await),
        None => {
            let leader = batch.routing_leader(at.microbatch, at.layer);
            batch.peers.receive_value(leader, Address::Demand { at, is_rerouted }).await
        }
    }
}

fn tell_room(batch: &Batch, at: Place, room_e: &[u64]) -> Result<(), TrainError> {
    let room = encode(&room_e);
    match batch.dealing {
        Some(dealing) => dealing.book.write(&batch.peers, at, Entry::Room, room),
        None => {
            batch.peers.send(batch.routing_leader(at.microbatch, at.layer), Address::Room(at), vec![room])
        }
    }
}

/// Whether a microbatch overflows an expert, and may find room in another.
pub(super) fn needs_rerouting(batch: &Batch, demand_e: &[u64], room_e: &[u64]) -> bool {
    batch.context.job.spec.balance.overflow == Overflow::Reroute
        && demand_e.iter().zip(room_e).any(|(demand, room)| demand > room)
        && room_e.iter().any(|&room| room > 0)
}
