//! The promises about time: saved steps only grow, and never change.
//!
//! A step that is shown before it is saved is computed again after the next fault. Its digest comes out the
//! same, but its `saved_at` does not, so whole records are compared.

use std::collections::BTreeMap;

use super::promise::{Promise, Sightings, Violation};
use super::{Observation, Seen};

/// Listings run from step 1 without a gap, and so does each client's stream.
pub(super) fn listings_are_whole(history: &[Observation]) -> Result<(), Violation> {
    let mut followed: BTreeMap<&str, u64> = BTreeMap::new();
    for observation in history {
        let client = observation.client.as_str();
        let mut listed = 0;
        let last = match observation.seen {
            Seen::Followed(_) => followed.entry(client).or_default(),
            _ => &mut listed,
        };
        for record in observation.seen.records() {
            if record.step != *last + 1 {
                let detail = format!("{client} was given step {} after step {last}", record.step);
                return Err(Promise::NeverGoesBack.broken(detail));
            }
            *last = record.step;
        }
    }
    Ok(())
}

/// The newest step that an answer shows to be saved.
fn newest_shown(seen: &Seen) -> Option<u64> {
    match seen {
        Seen::Steps(steps) => Some(steps.last().map_or(0, |step| step.step)),
        Seen::Followed(step) => Some(step.step),
        Seen::Status(status) => Some(status.saved_step),
        Seen::Drops { .. } | Seen::Copies { .. } => None,
    }
}

/// No status or listing is older than an answer that any client held before it was asked for.
pub(super) fn never_goes_back(history: &[Observation]) -> Result<(), Violation> {
    let mut answers: Vec<(&Observation, u64)> = history
        .iter()
        .filter_map(|observation| Some((observation, newest_shown(&observation.seen)?)))
        .collect();
    answers.sort_by(|a, b| a.0.answered_at.total_cmp(&b.0.answered_at));
    let mut newest_so_far = answers.clone();
    for index in 1..newest_so_far.len() {
        if newest_so_far[index].1 <= newest_so_far[index - 1].1 {
            newest_so_far[index] = newest_so_far[index - 1];
        }
    }
    // A stream may lag: it claims that a step is saved, never that it is the newest.
    for (later, step) in
        answers.iter().filter(|(observation, _)| !matches!(observation.seen, Seen::Followed(_)))
    {
        let before = answers.partition_point(|(earlier, _)| earlier.answered_at < later.asked_at);
        if let Some((earlier, newest)) = newest_so_far[..before].last()
            && newest > step
        {
            return Err(Promise::NeverGoesBack.broken(format!(
                "{} saw step {newest} at {:.3}, and {}, asking at {:.3}, was told that the newest is {step}",
                earlier.client, earlier.answered_at, later.client, later.asked_at
            )));
        }
    }
    Ok(())
}

/// Every sighting of a step, in a record or a status, agrees with the first.
pub(super) fn never_changes(history: &[Observation], steps: &Sightings) -> Result<(), Violation> {
    for observation in history {
        let Observation { client, answered_at, .. } = observation;
        if let Some(record) = observation.seen.records().iter().find(|record| steps[&record.step] != *record)
        {
            let first = steps[&record.step];
            return Err(Promise::NeverChanges.broken(format!(
                "step {} was first shown as {} saved at {:.3}; at {answered_at:.3} {client} saw another record, \
                 {} saved at {:.3}",
                record.step, first.digest, first.saved_at, record.digest, record.saved_at
            )));
        }
        if let Seen::Status(status) = &observation.seen
            && status.saved_step > 0
            && steps.get(&status.saved_step).map(|step| &step.digest) != status.digest.as_ref()
        {
            let detail = format!("at {answered_at:.3} {client} saw {status:?}, which no record bears out");
            return Err(Promise::NeverChanges.broken(detail));
        }
    }
    Ok(())
}
