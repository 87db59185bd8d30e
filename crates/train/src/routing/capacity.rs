//! The capacity leader of a layer, which counts the demand of all partitions in the order of their microbatches.

use futures::future::try_join_all;
use trimtab_balance::Overflow;
use trimtab_job::BatchLayout;

use crate::TrainError;
use crate::batch::Batch;
use crate::context::Context;
use crate::exec::{Address, Place, encode};

/// Counts the demand in the layers whose capacity leader this host is.
pub(crate) async fn lead_capacity(batch: &Batch<'_>) -> Result<(), TrainError> {
    let layers = (0..batch.context.model().moe_layers()).filter(|_| shares_capacity(batch));
    let led = layers.filter(|&layer| batch.capacity_leader(layer) == batch.context.rank);
    try_join_all(led.map(|layer| share_capacity(batch, layer))).await.map(drop)
}

/// Whether partitions draw on one capacity, and so must wait for each other's counts.
pub(super) fn shares_capacity(batch: &Batch) -> bool {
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
async fn share_capacity(batch: &Batch<'_>, layer: usize) -> Result<(), TrainError> {
    let mut room_e = vec![batch.capacity; batch.context.model().experts];
    for microbatch in 0..batch.layout.microbatches {
        let at = Place { microbatch, layer };
        let leader = batch.routing_leader(microbatch, layer);
        let count = async {
            if !batch.carried.done.microbatches.contains(&microbatch) {
                batch.peers.send(leader, Address::Room(at), vec![encode(&room_e)])?;
            }
            let mut demand_e: Vec<u64> =
                batch.peers.receive_value(leader, Address::Demand { at, is_rerouted: false }).await?;
            if needs_rerouting(batch, &demand_e, &room_e) {
                demand_e =
                    batch.peers.receive_value(leader, Address::Demand { at, is_rerouted: true }).await?;
            }
            room_e.iter_mut().zip(demand_e).for_each(|(room, demand)| *room = room.saturating_sub(demand));
            Ok(())
        };
        batch.lot.unless_blocked(batch, microbatch, count).await?;
    }
    Ok(())
}

/// Whether a microbatch overflows an expert, and may find room in another.
pub(super) fn needs_rerouting(batch: &Batch, demand_e: &[u64], room_e: &[u64]) -> bool {
    batch.context.job.spec.balance.overflow == Overflow::Reroute
        && demand_e.iter().zip(room_e).any(|(demand, room)| demand > room)
        && room_e.iter().any(|&room| room > 0)
}
