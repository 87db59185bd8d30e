//! Adds what only the leader knows to the interruptions that a job's records show. Pure.

use trimtab_history::timeline::{Interruption, Timeline};

use crate::api::{Departure, Leaving, Recovery};

/// A time may be rounded on its way through JSON.
const SAME_TIME_SECONDS: f64 = 1e-4;
/// A host that has handed over its work may stay for the rest of its notice, and clocks differ.
const DEPARTURE_SLACK_SECONDS: f64 = 600.0;
const NAMED_HOSTS_MAX: usize = 4;

/// Adds the recoveries that the leader saw. It knows their causes, and also those that a summary of sealed steps cannot show.
///
/// The leader names the last step of the save that ended a recovery. The steps of one save have the same `saved_at`.
pub(super) fn add_recoveries(timeline: &mut Timeline, seen: &[Recovery], save_every: u64) {
    for seen in seen {
        let (step, cause) = (seen.step, Some(seen.cause.clone()));
        let recomputed_from = |first_step| seen.interrupted_step.map(|it| it.saturating_sub(first_step));
        let is_of_its_save = |found: &&mut Interruption| {
            found.step == step || found.step < step && (found.saved_at - seen.at).abs() < SAME_TIME_SECONDS
        };
        if let Some(found) = timeline.recoveries.iter_mut().find(is_of_its_save) {
            (found.step, found.gap_seconds) = (step, seen.seconds);
            (found.cause, found.recomputed_steps) = (cause, recomputed_from(found.first_step));
        } else if (timeline.from_step..=timeline.to_step).contains(&step) {
            let steps = (step - 1) % save_every + 1;
            let unmarked = Interruption {
                step,
                first_step: step + 1 - steps,
                saved_at: seen.at,
                gap_seconds: seen.seconds,
                hosts: seen.hosts,
                left: Vec::new(),
                joined: Vec::new(),
                cause,
                lost_seconds: (seen.seconds - steps as f64 * timeline.step_seconds(step)).max(0.0),
                recomputed_steps: recomputed_from(step + 1 - steps),
            };
            let place = timeline.recoveries.partition_point(|found| found.step < step);
            timeline.recoveries.insert(place, unmarked);
        }
    }
}

/// Says which of the hosts that left had a notice or were drained. A notice that is too short also ends in a recovery.
pub(super) fn add_departures(timeline: &mut Timeline, departures: &[Departure]) {
    for found in &mut timeline.recoveries {
        let distance = |it: &&Departure| {
            let after_seconds = it.at as f64 - found.saved_at;
            after_seconds.max(-after_seconds - found.gap_seconds).max(0.0)
        };
        let how = |host: &String| {
            let near =
                departures.iter().filter(|it| it.host == *host && distance(it) < DEPARTURE_SLACK_SECONDS);
            near.min_by(|one, other| distance(one).total_cmp(&distance(other))).map(|it| it.how)
        };
        let planned = [(Leaving::Notice, "had been given notice"), (Leaving::Drain, "had been drained")].map(
            |(kind, words)| {
                let hosts = Vec::from_iter(
                    found.left.iter().filter(|host| how(host) == Some(kind)).map(String::as_str),
                );
                match hosts.len() {
                    0 => None,
                    1..=NAMED_HOSTS_MAX => Some(format!("{} {words}", hosts.join(", "))),
                    count => Some(format!("{count} hosts {words}")),
                }
            },
        );
        let causes = planned.into_iter().chain([found.cause.take()]).flatten();
        found.cause = causes.reduce(|first, second| format!("{first}; {second}"));
    }
}
