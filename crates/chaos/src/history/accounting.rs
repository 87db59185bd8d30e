//! The promises about tokens: each assignment is processed once or is in the drop log.
//!
//! An expert drops exactly its demand beyond capacity.
//!
//! If the job reroutes, the same holds for what an expert refused, with the rerouted assignments that it received added
//! to its demand. An assignment is then dropped only if the token's other choices are all the experts that have room.

use std::collections::{BTreeMap, BTreeSet};

use super::promise::{Expected, Promise, Sightings, Violation};
use super::{Dropped, Observation, Rerouted, Seen, Step};

/// What one expert may take.
fn capacity(step: &Step, experts: usize, expected: &Expected) -> u64 {
    // In integers, because a float's 1.1 is a little more than 1.1. Test jobs give at most nine decimals.
    let billionths = (expected.capacity_factor * 1e9).round() as u128;
    let capacity = billionths.saturating_mul((step.tokens * expected.top_k).into());
    u64::try_from(capacity.div_ceil(experts as u128 * 1_000_000_000)).unwrap_or(u64::MAX)
}

/// `sum(demand) = tokens * top_k = sum(host_load) + dropped`, and `dropped` is the demand past capacity.
pub(super) fn balance(step: &Step, expected: &Expected) -> Result<(), Violation> {
    if step.layers.is_empty() {
        return Err(Promise::TokensAddUp.broken(format!("step {} has no layers", step.step)));
    }
    let routed = step.tokens * expected.top_k;
    for (index, layer) in step.layers.iter().enumerate() {
        let demand: u64 = layer.demand.iter().sum();
        let processed: u64 = layer.host_load.values().sum();
        let capacity = capacity(step, layer.demand.len(), expected);
        let due: u64 = layer.demand.iter().map(|demand| demand.saturating_sub(capacity)).sum();
        let is_due = match expected.reroutes {
            // An expert that takes rerouted assignments may fill up, and then refuses its own.
            true if due > 0 => (due..=routed).contains(&(layer.dropped + layer.rerouted)),
            _ => layer.dropped == due && layer.rerouted == 0,
        };
        if demand != routed || processed + layer.dropped != routed || !is_due {
            return Err(Promise::TokensAddUp.broken(format!(
                "step {} layer {index}: {routed} routed, {demand} demanded, {processed} processed, \
                 {} dropped, {} rerouted, {due} past capacity",
                step.step, layer.dropped, layer.rerouted
            )));
        }
    }
    Ok(())
}

/// Every listing of the drop log agrees with the records.
pub(super) fn drops_match_log(
    history: &[Observation],
    steps: &Sightings,
    expected: &Expected,
) -> Result<(), Violation> {
    for observation in history {
        if let Seen::Drops { through_step, dropped, rerouted } = &observation.seen {
            drop_log_agrees(dropped, *through_step, steps)
                .and_then(|()| rerouting_agrees(rerouted, dropped, *through_step, steps))
                .and_then(|()| drops_are_due(dropped, rerouted, *through_step, steps, expected))
                .map_err(|detail| Promise::DropsMatchLog.broken(detail))?;
        }
    }
    Ok(())
}

fn drop_log_agrees(drop_log: &[Dropped], through_step: u64, steps: &Sightings) -> Result<(), String> {
    let mut named = BTreeSet::new();
    let mut counts: BTreeMap<(u64, usize), u64> = BTreeMap::new();
    for dropped in drop_log {
        let possible = steps.get(&dropped.step).is_some_and(|step| {
            let layer = step.layers.get(dropped.layer);
            dropped.token < step.tokens && layer.is_some_and(|layer| dropped.expert < layer.demand.len())
        });
        if !possible || dropped.reason.is_empty() {
            return Err(format!("{dropped:?} has no reason, or is no assignment of a saved step"));
        }
        if !named.insert((dropped.step, dropped.layer, dropped.token, dropped.expert)) {
            return Err(format!("{dropped:?} is listed twice"));
        }
        *counts.entry((dropped.step, dropped.layer)).or_default() += 1;
    }
    for (&number, step) in steps.range(..=through_step) {
        for (index, layer) in step.layers.iter().enumerate() {
            let listed = counts.get(&(number, index)).copied().unwrap_or(0);
            if listed != layer.dropped {
                return Err(format!(
                    "step {number} layer {index}: {} published, {listed} listed",
                    layer.dropped
                ));
            }
        }
    }
    Ok(())
}

fn rerouting_agrees(
    rerouted: &[Rerouted],
    drop_log: &[Dropped],
    through_step: u64,
    steps: &Sightings,
) -> Result<(), String> {
    let mut named = BTreeSet::from_iter(drop_log.iter().map(|it| (it.step, it.layer, it.token, it.expert)));
    let mut counts: BTreeMap<(u64, usize), u64> = BTreeMap::new();
    for moved @ &Rerouted { step, layer, token, expert, to } in rerouted {
        let possible = steps.get(&step).is_some_and(|step| {
            token < step.tokens
                && step.layers.get(layer).is_some_and(|layer| expert.max(to) < layer.demand.len())
        });
        if !possible || !named.insert((step, layer, token, expert)) || !named.insert((step, layer, token, to))
        {
            return Err(format!(
                "{moved:?} is no assignment of a saved step, or its token has an expert twice"
            ));
        }
        *counts.entry((step, layer)).or_default() += 1;
    }
    for (&number, step) in steps.range(..=through_step) {
        for (index, layer) in step.layers.iter().enumerate() {
            let (published, listed) = (layer.rerouted, counts.get(&(number, index)).copied().unwrap_or(0));
            if listed != published {
                return Err(format!("step {number} layer {index}: {published} rerouted, {listed} listed"));
            }
        }
    }
    Ok(())
}

/// What each expert refused, which has been found to be of saved steps, is what its limits call for.
fn drops_are_due(
    drop_log: &[Dropped],
    rerouted: &[Rerouted],
    through_step: u64,
    steps: &Sightings,
    expected: &Expected,
) -> Result<(), String> {
    if let Some(dropped) = drop_log.iter().find(|dropped| dropped.reason != "capacity") {
        return Err(format!("{dropped:?} should have the reason capacity"));
    }
    let mut refused: BTreeMap<(u64, usize, usize), u64> = BTreeMap::new();
    let dropped = drop_log.iter().map(|it| (it.step, it.layer, it.expert));
    for key in dropped.chain(rerouted.iter().map(|it| (it.step, it.layer, it.expert))) {
        *refused.entry(key).or_default() += 1;
    }
    let mut received: BTreeMap<(u64, usize, usize), u64> = BTreeMap::new();
    rerouted.iter().for_each(|it| *received.entry((it.step, it.layer, it.to)).or_default() += 1);
    for (&number, step) in steps.range(..=through_step) {
        for (index, layer) in step.layers.iter().enumerate() {
            let (capacity, mut with_room) = (capacity(step, layer.demand.len(), expected), 0);
            for (expert, demand) in layer.demand.iter().enumerate() {
                let count = refused.remove(&(number, index, expert)).unwrap_or_default();
                let demand = demand + received.get(&(number, index, expert)).unwrap_or(&0);
                if count != demand.saturating_sub(capacity) {
                    return Err(format!(
                        "step {number} layer {index}: expert {expert} refused {count} of {demand}, and its capacity is {capacity}"
                    ));
                }
                with_room += u64::from(demand < capacity);
            }
            if expected.reroutes
                && !expected.limits_groups
                && layer.dropped > 0
                && with_room >= expected.top_k
            {
                return Err(format!(
                    "step {number} layer {index} dropped although {with_room} experts had room"
                ));
            }
        }
    }
    Ok(())
}
