//! How uneven a pipeline's hosts may get before spill levels them.
//!
//! A pipeline has large experts, and lending one delays its microbatch by more than the rows that move would take.
//!
//! Invariant: only what the placement leaves of the load promise is given away.

use parking_lot::Mutex;
use trimtab_balance::Leeway;
use trimtab_job::placement::{Schedule, TokenHolders};

use crate::context::Context;

/// Over the mean host's. The promise is 1.3, and the rest is for spill's tolerance and for what groups drop.
const UNSPILLED_LOAD_MAX: f64 = 1.18;

/// By layer, for the microbatches whose routing this host leads. A job without pipelines has none.
pub(crate) fn leeways(context: &Context, schedule: &Schedule, holders: &TokenHolders) -> Vec<Mutex<Leeway>> {
    let (group, placement) = (context.group(), &context.placement);
    let own = &schedule.microbatches_of[group];
    let group_load = (own.len() * placement.hosts.len()) as f64
        / (schedule.microbatches_of.iter().map(Vec::len).sum::<usize>().max(1)
            * placement.parallelism.groups[group].len()) as f64;
    let excess_max =
        (UNSPILLED_LOAD_MAX / (group_load.max(1.0) * context.holders.busiest_load(group)) - 1.0).max(0.0);
    let of_layer = |layer| {
        let led = own.iter().filter(|&&it| holders.routing_leader(it, layer) == context.rank);
        Leeway::new(led.count(), excess_max).into()
    };
    (0..context.model().moe_layers()).filter(|_| context.has_pipelines()).map(of_layer).collect()
}
