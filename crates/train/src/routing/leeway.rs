//! How uneven the hosts of a layer may get before spill levels them.
//!
//! A pipeline has large experts, and lending one delays its microbatch by more than the rows that move would take.
//! A job without `balance.spill` lends none until a host is at its ceiling.
//!
//! Invariant: only what the placement leaves of the load promise is given away.

use parking_lot::Mutex;
use trimtab_balance::Leeway;
use trimtab_job::placement::{LOAD_MAX, Schedule, TokenHolders, spills};

use crate::context::Context;

/// Over the mean host's. The promise is 1.3, and the rest is for spill's tolerance and for what groups drop.
const UNSPILLED_LOAD_MAX: f64 = 1.18;

/// By layer, for the microbatches whose routing this host leads. There are none where every microbatch is levelled.
pub(crate) fn leeways(
    context: &Context,
    schedule: &Schedule,
    token_holders: &TokenHolders,
    is_training: bool,
) -> Vec<Mutex<Leeway>> {
    let (Context { placement, holders, job, .. }, group) = (context, context.group());
    // Without spill, one popular expert could fill its host's memory during an evaluation.
    let spills = spills(&job.spec, placement.hosts.len()) || !is_training;
    if spills && !context.has_pipelines() || context.has_whole_layers() {
        return Vec::new();
    }
    let group_room = schedule.mean_shares[group] * placement.parallelism.groups[group].len() as f64;
    let room = group_room.min(1.0) / holders.busiest_load(group);
    let excess_max = spills.then_some((UNSPILLED_LOAD_MAX * room - 1.0).max(0.0));
    let of_layer = |layer| {
        let own = schedule.microbatches_of[group].iter();
        let led = own.filter(|&&it| token_holders.routing_leader(it, layer) == context.rank).count();
        // Drops fall on the late microbatches.
        let like_the_first = led as f64 * holders.kept.of_layer(layer);
        Leeway::new(like_the_first, holders.even_shares(group, layer), LOAD_MAX * room, excess_max).into()
    };
    (0..context.model().moe_layers()).map(of_layer).collect()
}
