//! Checks a history against every promise.
//!
//! A history in which no client saw the job's last step breaks [`Promise::Finishes`], so an empty one does not pass.

use std::collections::BTreeMap;
use std::fmt;

use super::promise::{Expected, Promise, Sightings, Violation};
use super::{Observation, Seen, Step, accounting, load, order};

/// Returns the first violation of each check. An empty list is a pass.
pub fn check(history: &[Observation], expected: &Expected) -> Vec<Violation> {
    let steps = first_sightings(history);
    [
        order::listings_are_whole(history),
        order::never_goes_back(history),
        order::never_changes(history, &steps),
        enough_copies(history, expected.copies),
        steps.values().try_for_each(|step| accounting::balance(step, expected)),
        accounting::drops_match_log(history, &steps, expected),
        same_as_clean_run(&steps, expected),
        same_drops_as_clean_run(history, expected),
        load::hosts_level(&steps.values().copied().collect::<Vec<_>>(), expected),
        finishes(history, &steps, expected.last_step),
    ]
    .into_iter()
    .filter_map(Result::err)
    .collect()
}

fn first_sightings(history: &[Observation]) -> Sightings<'_> {
    let mut steps = BTreeMap::new();
    for record in history.iter().flat_map(|observation| observation.seen.records()) {
        steps.entry(record.step).or_insert(record);
    }
    steps
}

fn enough_copies(history: &[Observation], copies: usize) -> Result<(), Violation> {
    for observation in history {
        if let Seen::Copies { step, scarcest_file, disks } = &observation.seen
            && *disks < copies
        {
            return Err(Promise::EnoughCopies.broken(format!(
                "step {step} was announced with {scarcest_file} on {disks} disks, not {copies}"
            )));
        }
    }
    Ok(())
}

/// The fields of a record that the job file and the data alone decide.
fn outcome(step: &Step) -> impl PartialEq + fmt::Debug {
    let layers: Vec<_> =
        step.layers.iter().map(|layer| (layer.dropped, layer.rerouted, &layer.demand)).collect();
    (&step.digest, step.tokens, step.loss, step.heldout_loss, layers)
}

fn same_as_clean_run(steps: &Sightings, expected: &Expected) -> Result<(), Violation> {
    let Some(clean) = &expected.clean_steps else { return Ok(()) };
    let clean: Sightings = clean.iter().map(|step| (step.step, step)).collect();
    for (number, step) in steps {
        let detail = match clean.get(number) {
            Some(clean) if outcome(clean) == outcome(step) => continue,
            Some(clean) => format!("step {number} is {:?}, not {:?}", outcome(step), outcome(clean)),
            None => format!("the clean run has no step {number}"),
        };
        return Err(Promise::SameAsCleanRun.broken(detail));
    }
    Ok(())
}

fn same_drops_as_clean_run(history: &[Observation], expected: &Expected) -> Result<(), Violation> {
    fn sorted<'a, Record: Ord>(records: impl Iterator<Item = &'a Record>) -> Vec<&'a Record> {
        let mut records = Vec::from_iter(records);
        records.sort();
        records
    }
    let Some((clean_dropped, clean_rerouted)) = &expected.clean_drops else { return Ok(()) };
    for observation in history {
        let Seen::Drops { through_step, dropped, rerouted } = &observation.seen else { continue };
        let dropped =
            [dropped, clean_dropped].map(|log| sorted(log.iter().filter(|it| it.step <= *through_step)));
        let rerouted =
            [rerouted, clean_rerouted].map(|log| sorted(log.iter().filter(|it| it.step <= *through_step)));
        if dropped[0] != dropped[1] || rerouted[0] != rerouted[1] {
            let detail = format!("the drop log through step {through_step} names other assignments");
            return Err(Promise::SameAsCleanRun.broken(detail));
        }
    }
    Ok(())
}

fn finishes(history: &[Observation], steps: &Sightings, last_step: u64) -> Result<(), Violation> {
    let mut statuses = history.iter().filter_map(|observation| observation.seen.status());
    if let Some(failed) = statuses.clone().find(|status| status.state == "failed") {
        return Err(Promise::Finishes.broken(format!("the job failed: {failed:?}")));
    }
    match (1..=last_step).find(|step| !steps.contains_key(step)) {
        None => Ok(()),
        Some(missing) => Err(Promise::Finishes.broken(format!(
            "no client saw step {missing} of {last_step}; the last status was {:?}",
            statuses.next_back()
        ))),
    }
}
