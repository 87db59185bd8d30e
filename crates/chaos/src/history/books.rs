//! The promises about tokens: each assignment is processed once or is in the ledger.

use std::collections::{BTreeMap, BTreeSet};

use super::check::{Expected, Promise, Sightings, Violation};
use super::{Dropped, Observation, Seen, Step};

/// `sum(demand) = tokens * top_k = sum(host_load) + dropped`, and `dropped` is the demand past capacity.
pub(super) fn balance(step: &Step, expected: &Expected) -> Result<(), Violation> {
    if step.layers.is_empty() {
        return Err(Promise::BooksBalance.broken(format!("step {} has no layers", step.step)));
    }
    let routed = step.tokens * expected.top_k;
    for (index, layer) in step.layers.iter().enumerate() {
        let demand: u64 = layer.demand.iter().sum();
        let processed: u64 = layer.host_load.values().sum();
        let capacity = (expected.capacity_factor * routed as f64 / layer.demand.len() as f64).ceil() as u64;
        let past_capacity: u64 = layer.demand.iter().map(|demand| demand.saturating_sub(capacity)).sum();
        if demand != routed || processed + layer.dropped != routed || layer.dropped != past_capacity {
            return Err(Promise::BooksBalance.broken(format!(
                "step {} layer {index}: {routed} routed, {demand} demanded, {processed} processed, \
                 {} dropped, {past_capacity} past capacity",
                step.step, layer.dropped
            )));
        }
    }
    Ok(())
}

/// Every listing of the ledger agrees with the records.
pub(super) fn drops_match_ledger(history: &[Observation], steps: &Sightings) -> Result<(), Violation> {
    for observation in history {
        if let Seen::Drops { through_step, dropped } = &observation.seen {
            ledger_agrees(dropped, *through_step, steps)
                .map_err(|detail| Promise::DropsMatchLedger.broken(detail))?;
        }
    }
    Ok(())
}

fn ledger_agrees(ledger: &[Dropped], through_step: u64, steps: &Sightings) -> Result<(), String> {
    let mut named = BTreeSet::new();
    let mut counts: BTreeMap<(u64, usize), u64> = BTreeMap::new();
    for dropped in ledger {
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
